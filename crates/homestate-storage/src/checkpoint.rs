//! Writes buffered records to their files, commits them through the catalog, and deletes the files
//! that the catalog no longer names.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use homestate_fs::AlignedBuffer;

use crate::{
    Result, StorageError,
    error::PathContext,
    format::{
        catalog::{Catalog, ShardEntry, TailFile},
        frame::Frame,
    },
    household::{Household, list_files},
    maintenance::{Job, is_indexing_due},
    shard_record::ShardRecord,
    storage::{Node, Shard},
    writeback::UnsyncedPaths,
};

/// The state behind the node's writer lock. Only its holder changes a household's written state.
#[derive(Default)]
pub struct Writer {
    pub unsynced_paths: UnsyncedPaths,
    /// The households whose directories may hold files that the next catalog does not name.
    cleanup_queue: Vec<Arc<Household>>,
    buffer: AlignedBuffer,
}

impl Writer {
    pub fn schedule_cleanup(&mut self, household: &Arc<Household>) {
        self.cleanup_queue.push(household.clone());
    }
}

impl Node {
    /// Writes every buffered record, without a sync.
    pub(crate) fn flush(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        writer.cleanup_queue.extend(self.take_removed_households());
        self.list_shards().iter().try_for_each(|(_, shard)| self.flush_shard(&mut writer, shard).map(drop))
    }

    /// Writes the shard's buffered records. Returns a Raft index, the shard's record at it, and the households,
    /// whose written state is exactly that of the index for as long as the caller holds the writer lock.
    pub(crate) fn flush_shard(
        &self,
        writer: &mut Writer,
        shard: &Shard,
    ) -> Result<(u64, ShardRecord, Vec<Arc<Household>>)> {
        let state = shard.state.lock();
        let (applied_index, households) = (state.applied_index, state.households.values().cloned().collect::<Vec<_>>());
        let writes: Vec<_> = households
            .iter()
            .filter_map(|household| Some((household, household.state.lock().capture_pending()?)))
            .collect();
        let record = state.record.clone();
        drop(state);

        for (household, write) in writes {
            let Writer { buffer, unsynced_paths, .. } = writer;
            let mut write_pending =
                || household.write_pending(&self.households_directory, &write, buffer, unsynced_paths);
            match write_pending() {
                // A new tail file takes the records, so that a damaged household delays no checkpoint.
                Err(error @ StorageError::Corrupt { .. }) => {
                    self.report_error(household.id, error);
                    household.state.lock().written.tail.push(TailFile::generate(&self.directory));
                    write_pending()?;
                }
                result => result?,
            }
            self.signals.release_buffer(write.frames.iter().map(Frame::get_memory_bytes).sum());
            if is_indexing_due(&household.state.lock().written, &self.options) {
                self.signals.queue_job(household, Job::Index);
            }
        }
        Ok((applied_index, record, households))
    }

    pub(crate) fn checkpoint(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        let change_count = self.change_count.load(Ordering::SeqCst);
        if change_count == self.committed_change_count.load(Ordering::SeqCst) {
            return Ok(());
        }
        // A household is listed here only after it has left its shard, so the catalog lacks it.
        writer.cleanup_queue.extend(self.take_removed_households());
        let (shards, mut catalog) = (self.list_shards(), Catalog::default());
        for (number, shard) in &shards {
            let (applied_index, record, households) = self.flush_shard(&mut writer, shard)?;
            let households = households.iter().map(|household| household.get_entry()).collect();
            catalog.shards.push(ShardEntry { shard: *number, applied_index, households, record });
        }
        writer.unsynced_paths.sync_all()?;
        catalog.write(&self.directory)?;
        for ((_, shard), entry) in shards.iter().zip(&catalog.shards) {
            let previous_index = shard.durable_index.swap(entry.applied_index, Ordering::Release);
            assert!(
                previous_index <= entry.applied_index,
                "the durable index of shard {} fell from {previous_index}",
                entry.shard
            );
        }
        let is_committed = |household: &Household| {
            let shard = catalog.shards.iter().find(|entry| entry.shard == household.id.shard);
            shard.is_some_and(|shard| {
                shard
                    .households
                    .iter()
                    .any(|entry| (entry.id, entry.generation) == (household.id, household.generation))
            })
        };
        writer.cleanup_queue.retain(|household| {
            let result = self.delete_unused_files(household, is_committed(household));
            !result.unwrap_or_else(|error| {
                tracing::warn!(household = %household.id, %error, "cannot delete unused files");
                self.report_error(household.id, error);
                true
            })
        });
        if !writer.cleanup_queue.is_empty() {
            self.mark_dirty();
        }
        self.committed_change_count.store(change_count, Ordering::SeqCst);
        Ok(())
    }

    /// Deletes what the catalog just written does not name. Returns `false` if the files are in use.
    fn delete_unused_files(&self, household: &Household, is_committed: bool) -> Result<bool> {
        let Some(_maintenance) = household.maintenance.try_lock() else { return Ok(false) };
        let [Some(first_slot), Some(second_slot)] = household.caches.each_ref().map(|cache| cache.try_lock()) else {
            return Ok(false);
        };
        let state = household.state.lock();
        let (log, is_pinned) = (state.written.clone(), state.pin_count > 0);
        drop(state);
        if is_pinned {
            return Ok(false);
        }
        for mut slot in [first_slot, second_slot] {
            if !is_committed || slot.log.as_ref().is_some_and(|cache| cache.manifest_file != log.manifest) {
                self.cache_budget.clear_slot(&mut slot);
            }
        }

        let directory = self.get_household_directory(household);
        if !is_committed {
            return directory.remove_directory().map(|()| true).with_path(&directory);
        }
        let used_paths: BTreeSet<_> =
            list_files(&directory, &log)?.iter().map(|file| file.id.get_path(&directory)).collect();
        for path in directory.list_directory().with_path(&directory)? {
            if !used_paths.contains(&path) {
                path.remove_file().with_path(&path)?;
            }
        }
        Ok(true)
    }
}
