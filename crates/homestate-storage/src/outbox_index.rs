//! The households of a shard that may have a pending effect, so that a new leader reads no other.
//!
//! An entry that writes a household's outbox or its schedule's marker adds it, which needs only the entry's keys. The leader reads the outboxes
//! of the listed households, and removes those that are empty with [`ShardChange::ClearOutboxes`](crate::ShardChange).

use std::{cmp::Reverse, collections::BTreeMap};

use homestate_core::{HouseholdId, contract::OUTBOX_KEY};

use crate::{Storage, format::frame::Frame, storage::ShardState};

/// Each household with the Raft index of the last write to its outbox. That is 0 for the households of a catalog that
/// has no index.
pub(crate) type OutboxIndex = BTreeMap<HouseholdId, u64>;

pub struct OutboxCandidates {
    /// The shard's applied index when the list was taken.
    pub index: u64,
    /// Latest write first. Each with whether it is only listed because an earlier release kept no index.
    pub households: Vec<(HouseholdId, bool)>,
}

pub(crate) fn may_write_outbox(frame: &Frame) -> bool {
    matches!(frame, Frame::Record(record) if record.batch.keys.may_contain(OUTBOX_KEY))
}

impl ShardState {
    pub fn record_outbox_write(&mut self, household: HouseholdId, index: u64) {
        self.outbox_index.insert(household, index);
        self.is_outbox_index_changed = true;
    }

    /// Removes those of `households` whose outbox has had no write after `index`.
    pub fn clear_outboxes(&mut self, index: u64, households: &[HouseholdId]) {
        for household in households {
            if self.outbox_index.get(household).is_some_and(|write_index| *write_index <= index) {
                self.outbox_index.remove(household);
                self.is_outbox_index_changed = true;
            }
        }
    }
}

impl Storage {
    /// Returns every household of `shard` that has a pending effect, and some others. It does no I/O.
    pub fn list_outbox_candidates(&self, shard: u32) -> OutboxCandidates {
        let (index, outbox_index) = self.with_shard(shard, |state| (state.applied_index, state.outbox_index.clone()));
        let mut entries = Vec::from_iter(outbox_index);
        entries.sort_by_key(|(_, write_index)| Reverse(*write_index));
        let households = entries.into_iter().map(|(household, write_index)| (household, write_index == 0)).collect();
        OutboxCandidates { index, households }
    }
}
