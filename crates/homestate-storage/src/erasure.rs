//! Removes what a household has erased or deleted from the node's files.
//!
//! A write of the [horizon](homestate_core::erasure) makes its household due for [`Job::Erase`] at once. The catalog and
//! snapshots carry that, as a modification time of [`DUE_TIME_S`]. The node's driver clears the shard's events and its Raft log.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{HouseholdId, erasure, scope::ScopeId};
use roaring::RoaringTreemap;

use crate::{
    Storage, StorageError, StoredEvent, format::frame::Frame, is_event_segment, maintenance::Job, storage::Node,
};

pub(crate) const DUE_TIME_S: u64 = 0;
const EVENT_PAGE_LENGTH: usize = 16_384;

pub(crate) fn may_raise_horizon(frame: &Frame) -> bool {
    matches!(frame, Frame::Record(record) if record.batch.keys.may_contain(erasure::HORIZON_KEY))
}

impl Node {
    pub(crate) fn record_erasure(&self, shard: u32) {
        self.erased_shards.lock().insert(shard);
    }
}

impl Storage {
    /// Returns the shards that have had an erasure, a household's deletion or a copy from another node since the last call.
    pub fn take_erased_shards(&self) -> BTreeSet<u32> {
        std::mem::take(&mut self.node.erased_shards.lock())
    }

    /// Frees the disk space of the writes that a running erasure of `id` has retired so far, and of its retirements.
    pub fn reclaim_retired_writes(&self, id: HouseholdId) -> crate::Result<()> {
        self.node.flush()?;
        let household = self.with_shard(id.shard, |shard| shard.households.get(&id).cloned());
        let result = household.map_or(Ok(()), |household| {
            self.node.reclaim_long_tail(&household)?;
            self.node.maintain_household(&household, Job::Reclaim)
        });
        self.checkpoint().and(result)
    }

    /// Does now what the applied erasures of `id` have left to do. Returns whether no file has their writes any more.
    pub fn clear_erased_writes(&self, id: HouseholdId) -> homestate_core::Result<bool> {
        self.checkpoint()?;
        let household = self.with_shard(id.shard, |shard| shard.households.get(&id).cloned());
        let is_due = || household.iter().any(|household| household.state.lock().is_erase_requested());
        if let Some(household) = household.as_ref().filter(|_| is_due()) {
            self.node.maintain_household(household, Job::Erase)?;
        }
        // A second scan confirms what the first has dropped.
        let has_events = self.clear_events(id.shard)? && self.clear_events(id.shard)?;
        self.checkpoint()?;
        let is_affected = |other: HouseholdId| other == id || (other.shard == id.shard && is_event_segment(other));
        let is_damaged = self.node.is_damaged(id) || self.has_abandoned_files(id.shard);
        Ok(!has_events && !is_due() && !is_damaged && !self.node.writer.lock().has_cleanup(is_affected))
    }

    /// Drops the events of deleted households and deleted scopes from the feed of `shard`. The others keep their offsets.
    /// The next checkpoint deletes the replaced files. Returns whether the feed had any.
    pub fn clear_events(&self, shard: u32) -> homestate_core::Result<bool> {
        let (log, mut deletions) = (self.get_event_log(shard), BTreeMap::new());
        let (offsets, mut dropped_offsets) = (log.get_offsets(), Vec::new());
        let mut offset = offsets.start;
        while offset < offsets.end {
            let (events, next_offset) = log.read_events(offset, EVENT_PAGE_LENGTH)?;
            for (offset, StoredEvent { household, event, .. }) in events {
                let is_deleted = match deletions.get(&(household, event.scope)) {
                    Some(is_deleted) => *is_deleted,
                    None => self.check_deletion(household, event.scope)?,
                };
                deletions.insert((household, event.scope), is_deleted);
                dropped_offsets.extend(is_deleted.then_some(offset));
            }
            offset = next_offset;
        }
        for (segment, offsets) in log.iter_segments() {
            let dropped = dropped_offsets.iter().filter(|offset| offsets.contains(offset));
            let positions = RoaringTreemap::from_iter(dropped.map(|offset| offset - offsets.start + 1));
            if !positions.is_empty() {
                self.node.flush()?;
                match self.node.compact_without(segment, Job::Erase, positions) {
                    Ok(()) | Err(StorageError::HouseholdRemoved(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(!dropped_offsets.is_empty())
    }

    fn check_deletion(&self, household: HouseholdId, scope: Option<ScopeId>) -> homestate_core::Result<bool> {
        match scope.zip(self.get_household(household)) {
            Some((id, handle)) => Ok(erasure::DeletedScope::load(&mut handle.lock_for_query()?, id)?.is_some()),
            None => Ok(self.is_deleted(household)),
        }
    }
}
