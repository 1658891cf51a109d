//! Writes buffered records to their files, commits them through the catalog, and deletes the files
//! that the catalog no longer names.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak, atomic::Ordering},
};

use homestate_core::HouseholdId;
use homestate_fs::AlignedBuffer;
use parking_lot::MutexGuard;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Result, StorageError,
    erasure::{DUE_TIME_S, may_raise_horizon},
    error::PathContext,
    format::{
        catalog::{ShardUpdate, TailFile},
        catalog_file::CatalogFile,
        frame::Frame,
    },
    household::{Household, PendingWrite, list_files},
    maintenance::{Job, is_indexing_due},
    storage::{Node, Shard, ShardState},
    writeback::UnsyncedPaths,
};

/// The state behind the node's writer lock. Only its holder changes a household's written state.
#[derive(Default)]
pub struct Writer {
    pub unsynced_paths: UnsyncedPaths,
    /// With the shards that it has. `None` if the next checkpoint must write a whole catalog.
    pub catalog: Option<(CatalogFile, Vec<Weak<Shard>>)>,
    /// The households whose entries in the catalog may be outdated.
    changed_households: BTreeSet<HouseholdId>,
    /// The households whose directories may hold files that the next catalog does not name.
    cleanup_queue: Vec<Arc<Household>>,
    /// What the jobs of each household in `cleanup_queue` have written. The files that it replaces still exist.
    pub job_output_bytes: FxHashMap<HouseholdId, u64>,
    pub buffer: AlignedBuffer,
}

impl Writer {
    pub fn schedule_cleanup(&mut self, household: &Arc<Household>) {
        self.cleanup_queue.push(household.clone());
    }

    pub(crate) fn schedule_removed_households(&mut self, node: &Node) {
        self.cleanup_queue.extend(node.take_removed_households());
    }

    /// Reports whether the directory of a selected household may hold files that the catalog does not name.
    pub fn has_cleanup(&self, is_selected: impl Fn(HouseholdId) -> bool) -> bool {
        self.cleanup_queue.iter().any(|household| is_selected(household.id))
    }
}

impl Node {
    /// Returns about the number of files that a checkpoint would sync.
    pub(crate) fn count_changed_households(&self) -> usize {
        let count_unflushed = |state: &ShardState| state.changed_households.len().max(state.retained_households.len());
        let unflushed_count = self.list_shards().iter().map(|(_, shard)| count_unflushed(&shard.state.lock())).sum();
        self.writer.lock().changed_households.len().max(unflushed_count)
    }

    /// Writes every buffered record, without a sync.
    pub(crate) fn flush(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        writer.schedule_removed_households(self);
        self.list_shards().iter().try_for_each(|(_, shard)| self.flush_shard(&mut writer, shard, |_, _| ()))
    }

    /// Writes the shard's buffered records, through the Raft index at which it calls `capture` with the shard and the
    /// node's changed households. Their written state is that of the index while the caller holds the writer lock.
    pub(crate) fn flush_shard<T>(
        &self,
        writer: &mut Writer,
        shard: &Shard,
        capture: impl FnOnce(&mut ShardState, &BTreeSet<HouseholdId>) -> T,
    ) -> Result<T> {
        let mut state = shard.state.lock();
        self.seal_events(&mut state);
        let mut retained_households = std::mem::take(&mut state.retained_households);
        state.changed_households.append(&mut retained_households);
        self.write_changed_households(writer, shard, state, capture)
    }

    /// As [`Self::flush_shard`], for only the `changed_households` of `state`, which is that of `shard`.
    pub(crate) fn write_changed_households<T>(
        &self,
        writer: &mut Writer,
        shard: &Shard,
        mut state: MutexGuard<'_, ShardState>,
        capture: impl FnOnce(&mut ShardState, &BTreeSet<HouseholdId>) -> T,
    ) -> Result<T> {
        let ids = std::mem::take(&mut state.changed_households);
        let households = ids.iter().filter_map(|id| state.households.get(id));
        let writes: Vec<_> = households
            .filter_map(|household| Some((household.clone(), household.state.lock().capture_pending()?)))
            .collect();
        writer.changed_households.extend(&ids);
        let captured = capture(&mut state, &writer.changed_households);
        drop(state);
        let result =
            writes.into_iter().try_for_each(|(household, write)| self.write_household(writer, &household, write));
        if result.is_err() {
            shard.state.lock().changed_households.extend(ids);
        }
        result.map(|()| captured)
    }

    fn write_household(&self, writer: &mut Writer, household: &Arc<Household>, write: PendingWrite) -> Result<()> {
        let Writer { buffer, unsynced_paths, .. } = writer;
        let mut write_pending = || household.write_pending(&self.households_directory, &write, buffer, unsynced_paths);
        match write_pending().map_err(|error| self.report_error(household.id, error)) {
            // A new tail file takes the records, so that a damaged household delays no checkpoint.
            Err(StorageError::Corrupt { .. }) => {
                household.state.lock().written.tail.push(TailFile::generate(&self.directory));
                write_pending()?;
            }
            result => result?,
        }
        let retained_bytes = std::mem::take(&mut household.state.lock().retained_bytes);
        self.signals.release_buffer(write.frames.iter().map(Frame::get_memory_bytes).sum(), retained_bytes);
        if write.frames.iter().any(may_raise_horizon) {
            let mut state = household.state.lock();
            (state.written.modified_since_s, state.erasure_count) = (Some(DUE_TIME_S), state.erasure_count + 1);
            drop(state);
            self.record_erasure(household.id.shard);
            self.signals.queue_job(household, Job::Erase);
        } else if is_indexing_due(&household.state.lock().written, &self.options) {
            self.signals.queue_job(household, Job::Index);
        }
        Ok(())
    }

    /// Flushes the shard, and returns what the catalog lacks of it or, if `is_whole`, everything.
    fn prepare_update(&self, writer: &mut Writer, number: u32, shard: &Shard, is_whole: bool) -> Result<ShardUpdate> {
        let (update, households) = self.flush_shard(writer, shard, |state, changed_households| {
            let has_record = std::mem::take(&mut state.is_record_changed) || is_whole;
            let (applied_index, record) = (state.applied_index, has_record.then(|| state.record.clone()));
            let has_outbox_index = std::mem::take(&mut state.is_outbox_index_changed) || is_whole;
            let outbox_index = has_outbox_index.then(|| state.outbox_index.clone());
            let mut update =
                ShardUpdate { shard: number, applied_index, record, outbox_index, ..ShardUpdate::default() };
            if is_whole {
                return (update, Vec::from_iter(state.households.values().cloned()));
            }
            let [first, last] = [0, u64::MAX].map(|suffix| HouseholdId { shard: number, suffix });
            let mut households = Vec::new();
            for id in changed_households.range(first..=last) {
                match state.households.get(id) {
                    Some(household) => households.push(household.clone()),
                    None => update.removed_households.push(*id),
                }
            }
            (update, households)
        })?;
        Ok(ShardUpdate { households: households.iter().map(|household| household.get_entry()).collect(), ..update })
    }

    pub(crate) fn checkpoint(&self) -> Result<()> {
        self.delete_abandoned_directories(|shard| self.find_shard(shard).is_some());
        let writer = &mut *self.writer.lock();
        let result = self.write_checkpoint(writer);
        self.has_failed_sync.fetch_or(matches!(result, Err(StorageError::SyncFailed(_))), Ordering::Relaxed);
        if result.is_err() && self.is_out_of_space() {
            // The checkpoint may need the space of the removed households. After a crash each is damaged, until the
            // Raft log or a snapshot removes it again.
            for household in writer.cleanup_queue.iter().filter(|household| household.state.lock().is_removed) {
                if let Err(error) = self.delete_unused_files(household, false) {
                    self.report_cleanup_error(household.id, error);
                }
            }
        }
        result
    }

    fn write_checkpoint(&self, writer: &mut Writer) -> Result<()> {
        let change_count = self.change_count.load(Ordering::SeqCst);
        if change_count == self.committed_change_count.load(Ordering::SeqCst) {
            return Ok(());
        }
        // A household is listed here only after it has left its shard, so the catalog lacks it.
        writer.schedule_removed_households(self);
        writer.changed_households.extend(writer.cleanup_queue.iter().map(|household| household.id));
        let shards = self.list_shards();
        let references: Vec<_> = shards.iter().map(|(_, shard)| Arc::downgrade(shard)).collect();
        // It is put back only on success, so the checkpoint after a failed one writes a whole catalog.
        let file = writer.catalog.take().filter(|(file, previous)| {
            !file.is_rewrite_due(&self.directory)
                && previous.iter().map(Weak::as_ptr).eq(references.iter().map(Weak::as_ptr))
        });
        let is_whole = file.is_none();
        let updates = shards.iter().map(|(number, shard)| self.prepare_update(writer, *number, shard, is_whole));
        let updates = updates.collect::<Result<Vec<_>>>()?;
        writer.unsynced_paths.sync_all()?;
        let file = match file {
            Some((file, _)) => file.append_updates(&self.directory, &updates)?,
            None => CatalogFile::create(&self.directory, &updates)?,
        };
        writer.catalog = Some((file, references));
        writer.changed_households.clear();
        for ((number, shard), update) in shards.iter().zip(&updates) {
            if !update.households.is_empty() || !update.removed_households.is_empty() || is_whole {
                shard.measure_households();
            }
            let previous_index = shard.durable_index.swap(update.applied_index, Ordering::Release);
            assert!(
                previous_index <= update.applied_index,
                "the durable index of shard {number} fell from {previous_index}"
            );
        }
        let entries = updates.iter().flat_map(|update| &update.households);
        let committed: FxHashSet<_> = entries.map(|entry| (entry.id, entry.generation)).collect();
        let is_committed = |household: &Household| committed.contains(&(household.id, household.generation));
        writer.cleanup_queue.retain(|household| {
            let result = self.delete_unused_files(household, is_committed(household));
            !result.unwrap_or_else(|error| {
                self.report_cleanup_error(household.id, error);
                true
            })
        });
        let queued_ids: FxHashSet<_> = writer.cleanup_queue.iter().map(|household| household.id).collect();
        let pinned = writer.cleanup_queue.iter().filter(|household| !household.state.lock().pinned_logs.is_empty());
        let pinned_ids: FxHashSet<_> = pinned.map(|household| household.id).collect();
        // Above the reserve, a snapshot must not stop the compaction of what is written while it runs.
        let has_room =
            !pinned_ids.is_empty() && self.read_free_space().is_ok_and(|space| space.free_bytes >= space.reserve_bytes);
        writer.job_output_bytes.retain(|id, _| queued_ids.contains(id) && !(has_room && pinned_ids.contains(id)));
        if !writer.cleanup_queue.is_empty() {
            self.mark_dirty();
        }
        self.committed_change_count.store(change_count, Ordering::SeqCst);
        Ok(())
    }

    /// Deletes what the catalog just written does not name. Returns `false` if some of those files are in use.
    fn delete_unused_files(&self, household: &Household, is_committed: bool) -> Result<bool> {
        let Some(_maintenance) = household.maintenance.try_lock() else { return Ok(false) };
        let slots = household.caches.each_ref().map(|cache| cache.try_lock());
        let state = household.state.lock();
        let (log, cached_manifests) = (state.written.clone(), state.cached_manifests);
        let pinned_logs = state.pinned_logs.clone();
        drop(state);
        // A reader of the current manifest uses no other file, so constant reads delay nothing.
        let has_outdated_reader = (slots.iter().zip(cached_manifests))
            .any(|(slot, manifest)| slot.is_none() && (!is_committed || manifest != log.manifest));
        if has_outdated_reader || !is_committed && !pinned_logs.is_empty() {
            return Ok(false);
        }
        for mut slot in slots.into_iter().flatten() {
            if !is_committed || slot.log.as_ref().is_some_and(|cache| cache.manifest_file != log.manifest) {
                self.cache_budget.clear_slot(&mut slot);
            }
        }

        let directory = self.get_household_directory(household);
        if !is_committed {
            return directory.remove_directory().map(|()| true).with_path(&directory);
        }
        let mut used_files = list_files(&directory, &log)?;
        for pinned_log in &pinned_logs {
            // The reader of the pinned files reports their damage.
            let Ok(files) = list_files(&directory, pinned_log) else { return Ok(false) };
            used_files.extend(files);
        }
        self.delete_other_files(household, used_files.iter().map(|file| file.id.get_path(&directory)).collect())?;
        Ok(pinned_logs.is_empty())
    }
}
