//! The log of a deleted household stays, hidden, until the archive has it, so that a restore returns every write.

use std::sync::Arc;

use homestate_core::{HouseholdId, Position};

use crate::{
    HouseholdHandle, Storage,
    household::Household,
    storage::{Node, ShardState},
};

/// The `restore_attempt` that hides a deleted log. No restore uses it.
const DELETED_LOG_ATTEMPT: u64 = u64::MAX;

impl ShardState {
    fn get_deleted_log(&self, id: HouseholdId) -> Option<&Arc<Household>> {
        self.households.get(&id).filter(|household| household.state.lock().restore_attempt == Some(DELETED_LOG_ATTEMPT))
    }

    /// Removes the deleted logs among `ids` that no session will archive. The caller retires them.
    pub fn discard_deleted_logs(&mut self, mut ids: Vec<HouseholdId>) -> Vec<Arc<Household>> {
        ids.retain(|id| self.get_deleted_log(*id).is_some() && !self.record.is_deletion_unarchived(*id));
        ids.iter().for_each(|id| self.record.remove_archived_position(*id));
        self.changed_households.extend(&ids);
        ids.iter().filter_map(|id| self.households.remove(id)).collect()
    }
}

impl Storage {
    /// Reports whether an unfinished restore has left a hidden log of `id`. A deletion discards it.
    pub fn has_partial_restore(&self, id: HouseholdId) -> bool {
        let Some(shard) = self.node.find_shard(id.shard) else { return false };
        let state = shard.state.lock();
        state.households.contains_key(&id) && !state.is_visible(id) && state.get_deleted_log(id).is_none()
    }
}

impl Node {
    /// Deletes the household by the Raft entry at `index`, and returns whether it existed.
    pub fn apply_deletion(&self, shard: &mut ShardState, id: HouseholdId, index: u64) -> bool {
        if shard.get_deleted_log(id).is_some() {
            return false;
        }
        if !shard.record.has_archive() || !shard.is_visible(id) {
            return shard.delete_household(id, index).map(|household| self.retire_household(household)).is_some();
        }
        shard.record.add_tombstone(id, index);
        shard.is_record_changed = true;
        shard.changed_households.insert(id);
        let mut state = shard.households[&id].state.lock();
        state.restore_attempt = Some(DELETED_LOG_ATTEMPT);
        // The catalog follows written frames.
        let byte_count = state.push_metadata(Default::default());
        drop(state);
        self.signals.charge_buffer(byte_count, &self.options);
        true
    }

    /// Returns the deleted log of `id` if its head is above `archived_position`. A damaged one delays no deletion.
    pub fn find_unarchived_deleted_log(
        self: &Arc<Self>,
        shard: &ShardState,
        id: HouseholdId,
        archived_position: Position,
    ) -> Option<HouseholdHandle> {
        let household = shard.get_deleted_log(id).filter(|_| !self.is_damaged(id))?.clone();
        let head = household.state.lock().head.position;
        (head > archived_position).then(|| HouseholdHandle { node: self.clone(), household })
    }
}
