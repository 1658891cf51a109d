//! Recreates a household from a backup through the Raft log, so that every replica builds it alike.
//!
//! The household is hidden until the last entry, which also appends the restore hold. So no device
//! and no gate ever sees a partial household, or a restored one that is not held.

use homestate_core::{
    HouseholdId, Position,
    events::Event,
    knowledge::{Epoch, EpochHistory},
    log::ActorEntry,
    record::{Append, Record},
};
use serde::{Deserialize, Serialize};

use crate::{
    HouseholdHandle, Result, ShardPhase, Storage,
    format::{
        catalog::LogState,
        frame::{Frame, Metadata},
    },
    household::{Household, HouseholdState},
    storage::{Node, ShardState},
};

/// One Raft entry of a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreEntry {
    /// Random. It fences the entries of an interrupted attempt.
    pub attempt: u64,
    pub step: RestoreStep,
}

/// The steps, in order. A step applies only if the hidden log ends at its `after`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Discards any earlier attempt. It does not apply if the household exists.
    Begin,
    /// Each write is live, or is superseded by another of these records.
    Records {
        after: Position,
        records: Vec<Record>,
    },
    End {
        after: Position,
        head: Position,
        epochs: EpochHistory,
        actors: Vec<ActorEntry>,
    },
    Publish {
        after: Position,
        append: Option<Append>,
    },
    /// As `Begin`, but it also discards the household if that exists, and the record of its deletion.
    Replace,
    /// Consecutive writes from the archive, with the epochs that start among them. It follows `End`, if there is one.
    Tail {
        after: Position,
        records: Vec<Record>,
        epochs: Vec<Epoch>,
    },
}

impl Storage {
    /// As [`Storage::apply`], for an entry of a restore.
    pub fn apply_restore(&self, index: u64, household: HouseholdId, entry: RestoreEntry) -> Result<bool> {
        Ok(self.apply_restores(household.shard, index, vec![(household, entry)]))
    }

    /// As [`Self::apply_restore`], for the steps of any households of `shard` in one Raft entry. Returns whether all applied.
    pub fn apply_restores(&self, shard: u32, index: u64, entries: Vec<(HouseholdId, RestoreEntry)>) -> bool {
        self.node.signals.wait_for_buffer(&self.node.options);
        let is_applied = self.node.apply_entry(shard, index, |state| {
            entries.into_iter().fold(true, |is_applied, (household, entry)| {
                (household.shard == shard && self.node.push_restore_entry(state, index, household, entry)) && is_applied
            })
        });
        is_applied == Some(true)
    }

    /// Returns the hidden household that `attempt` is restoring.
    pub fn get_restoring_household(&self, id: HouseholdId, attempt: u64) -> Option<HouseholdHandle> {
        self.find_household(id, Some(attempt))
    }
}

impl Node {
    fn push_restore_entry(&self, shard: &mut ShardState, index: u64, id: HouseholdId, entry: RestoreEntry) -> bool {
        let RestoreEntry { attempt, step } = entry;
        match step {
            RestoreStep::Begin if shard.is_visible(id) => return false,
            RestoreStep::Begin => {}
            RestoreStep::Replace => shard.record.remove_tombstone(id),
            step => {
                let is_applied = self.push_to_household(shard, index, id, |state| {
                    (state.restore_attempt == Some(attempt)).then(|| state.push_restore_step(step)).flatten()
                });
                // A consumer may have seen the restore's reset while the household was hidden.
                if is_applied && shard.get_status().phase == ShardPhase::Serving && shard.is_visible(id) {
                    self.push_events(shard, id, vec![Event::HOUSEHOLD_CHANGED], None);
                }
                return is_applied;
            }
        }
        shard.record.remove_archived_position(id);
        shard.is_record_changed = true;
        let log = LogState { restore_attempt: Some(attempt), ..LogState::default() };
        let new = Household::generate(&self.directory, id, log);
        let byte_count = new.state.lock().push_metadata(Metadata::default());
        self.signals.charge_buffer(byte_count, &self.options);
        if let Some(old) = shard.insert_household(new) {
            self.retire_household(old);
        }
        true
    }
}

impl HouseholdState {
    fn push_restore_step(&mut self, step: RestoreStep) -> Option<usize> {
        match step {
            RestoreStep::Records { after, records } if after == self.head.position => {
                self.head.position = find_last_position(after, &records)?;
                Some(self.push_frames(records.into_iter().map(Frame::Record)))
            }
            RestoreStep::Tail { after, records, epochs } if after == self.head.position => {
                self.head.position = find_last_position(after, &records)?;
                self.head.epoch = epochs.last().map_or(self.head.epoch, |epoch| epoch.id);
                let metadata_bytes = self.push_metadata(Metadata { epochs, ..Metadata::default() });
                Some(metadata_bytes + self.push_frames(records.into_iter().map(Frame::Record)))
            }
            RestoreStep::End { after, head, epochs, actors } if after == self.head.position && head >= after => {
                self.head = epochs.get_cursor(head);
                let epochs = epochs.get_range(0, head).to_vec();
                Some(self.push_metadata(Metadata { epochs, actors, compaction_horizon: head }))
            }
            RestoreStep::Publish { after, append } if after == self.head.position => {
                let attempt = self.restore_attempt.take();
                // A frame is pushed in either case, because the catalog follows written frames.
                let byte_count = match append {
                    Some(append) => self.push_append(append),
                    None => Some(self.push_metadata(Metadata::default())),
                };
                self.restore_attempt = attempt.filter(|_| byte_count.is_none());
                byte_count
            }
            _ => None,
        }
    }

    pub(crate) fn push_metadata(&mut self, metadata: Metadata) -> usize {
        self.push_frames([Frame::Metadata(metadata)].into_iter())
    }
}

/// Returns `None` unless the positions of `records` are valid, increasing and above `after`.
fn find_last_position(after: Position, records: &[Record]) -> Option<Position> {
    records.iter().try_fold(after, |previous, record| {
        record.positions.validate(record.batch.get_write_count()).ok()?;
        (record.positions.get_first() > previous).then_some(record.positions.get_last())
    })
}
