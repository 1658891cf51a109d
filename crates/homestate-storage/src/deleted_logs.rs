//! The log of a deleted household stays, hidden, until the archive has it, so that a restore returns every write.

use std::sync::Arc;

use homestate_core::{HouseholdId, Position};

use crate::{
    HouseholdHandle, Storage,
    household::Household,
    storage::{Node, Shard, ShardState},
};

/// The `restore_attempt` that hides a deleted log. No restore uses it.
const DELETED_LOG_ATTEMPT: u64 = u64::MAX;

impl ShardState {
    pub fn get_deleted_log(&self, id: HouseholdId) -> Option<&Arc<Household>> {
        self.households.get(&id).filter(|household| household.state.lock().restore_attempt == Some(DELETED_LOG_ATTEMPT))
    }

    /// Removes the deleted logs among `ids` whose deletion is archived, or all with `is_forced`. The caller retires them.
    pub fn discard_deleted_logs(&mut self, mut ids: Vec<HouseholdId>, is_forced: bool) -> Vec<Arc<Household>> {
        ids.retain(|id| self.get_deleted_log(*id).is_some() && (is_forced || !self.record.is_deletion_unarchived(*id)));
        ids.iter().for_each(|id| self.record.remove_archived_position(*id));
        self.changed_households.extend(&ids);
        ids.iter().filter_map(|id| self.households.remove(id)).collect()
    }
}

impl Storage {
    /// Returns the households of `shard` that are not deleted, and for which [`Self::has_partial_restore`] holds.
    pub fn list_unrestored_households(&self, shard: u32) -> Vec<HouseholdId> {
        let Some(shard) = self.node.find_shard(shard) else { return Vec::new() };
        let mut ids = Vec::from_iter(shard.state.lock().households.keys().copied());
        ids.retain(|id| self.has_partial_restore(*id) && !self.is_deleted(*id));
        ids
    }

    /// Reports whether an unfinished restore has left a hidden log of `id`. A deletion discards it.
    pub fn has_partial_restore(&self, id: HouseholdId) -> bool {
        let Some(shard) = self.node.find_shard(id.shard) else { return false };
        let state = shard.state.lock();
        state.households.contains_key(&id) && !state.is_visible(id) && state.get_deleted_log(id).is_none()
    }
}

impl Node {
    /// Discards the logs that a release without deleted logs has received in a snapshot, and kept beyond their archiving.
    pub fn discard_archived_logs(&self, shard: &Shard) {
        let mut state = shard.state.lock();
        let ids = state.households.keys().copied().collect();
        let removed = state.discard_deleted_logs(ids, false);
        drop(state);
        removed.into_iter().for_each(|household| self.retire_household(household));
    }

    /// Deletes the household by the Raft entry at `index`, and returns whether it existed.
    pub fn apply_deletion(&self, shard: &mut ShardState, id: HouseholdId, index: u64) -> bool {
        if shard.get_deleted_log(id).is_some() {
            return false;
        }
        self.record_erasure(id.shard);
        if !shard.record.has_had_archive() || !shard.is_visible(id) {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RestoreEntry, RestoreStep};

    #[test]
    fn opening_discards_a_deleted_log_whose_deletion_is_archived() {
        let (directory, id) = (tempfile::tempdir().unwrap(), HouseholdId { shard: 0, suffix: 1 });
        let storage = Storage::open(directory.path(), Default::default()).unwrap();
        storage.apply_restore(1, id, RestoreEntry { attempt: DELETED_LOG_ATTEMPT, step: RestoreStep::Begin }).unwrap();
        storage.checkpoint().unwrap();
        drop(storage);
        Storage::open(directory.path(), Default::default()).unwrap().run_maintenance().unwrap();
        assert_eq!(std::fs::read_dir(directory.path().join("households")).unwrap().count(), 0);
    }
}
