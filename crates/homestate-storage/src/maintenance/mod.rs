//! Deferred work on one household: indexing its tail, then compacting its segments.
//!
//! A job writes new files and installs a new manifest in memory. The next checkpoint makes the
//! job durable and deletes the files that it replaced. Appends and reads continue throughout.
//! A compaction that is large for the free disk space takes several such steps, with a checkpoint after each.

mod compaction;
mod deferral;
mod indexing;
mod policy;
mod retention;
mod shortage;
mod steps;
mod tombstones;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use homestate_core::restore;
use roaring::RoaringTreemap;

pub use self::policy::{is_indexing_due, is_indexing_postponable};
use self::{retention::Retention, steps::CompactionPlan};
use crate::{
    Result, StorageError,
    background::get_unix_time_s,
    erasure::DUE_TIME_S,
    error::PathContext,
    format::{
        catalog::{LogState, TailFile},
        compression::Compression,
        file::FileExtent,
        manifest::Manifest,
    },
    household::{Household, open_truncated},
    reader::LogCache,
    storage::Node,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// Indexes the tail and compacts the segments that the policy selects, or defers the user keys and compacts nothing.
    Index,
    /// Also removes every superseded value from the files.
    Erase,
    /// As `Erase`, but it merges only the index runs that `Index` would. So it frees space without needing that of an index.
    Reclaim,
}

impl Job {
    fn get_compression(self) -> Compression {
        match self {
            Self::Index => Compression::Disabled,
            Self::Erase | Self::Reclaim => Compression::Enabled,
        }
    }
}

impl Node {
    pub(crate) fn maintain_household(&self, household: &Arc<Household>, job: Job) -> Result<()> {
        self.compact_without(household, job, RoaringTreemap::new())
    }

    /// Also drops the live writes at `dropped_positions`. Only an event segment has any, because the index keeps them.
    pub(crate) fn compact_without(
        &self,
        household: &Arc<Household>,
        job: Job,
        dropped_positions: RoaringTreemap,
    ) -> Result<()> {
        self.maintain_tail_prefix(household, job, dropped_positions, u64::MAX)
    }

    /// Indexes only the oldest tail files within `max_tail_bytes`, and at least one.
    fn maintain_tail_prefix(
        &self,
        household: &Arc<Household>,
        job: Job,
        dropped_positions: RoaringTreemap,
        max_tail_bytes: u64,
    ) -> Result<()> {
        let mut maintenance = household.maintenance.lock();
        let erasure_count = household.state.lock().erasure_count;
        let mut log = self.seal_tail(household)?;
        let file_count = shortage::count_prefix_files(&log, max_tail_bytes);
        let (is_prefix, retention) = (file_count < log.tail.len(), Retention::for_dropped(dropped_positions));
        log.tail.truncate(file_count);
        let result = self
            .run_step(household, || self.run_job(household, &log, is_prefix, job, retention))
            .and_then(|plan| plan.map_or(Ok(()), |plan| self.finish_compaction(household, plan, &mut maintenance)));
        let mut writer = self.writer.lock();
        writer.schedule_cleanup(household);
        let mut state = household.state.lock();
        if state.erasure_count != erasure_count {
            state.written.modified_since_s = Some(DUE_TIME_S);
        } else if job == Job::Erase && result.is_ok() {
            let written = &mut state.written;
            written.modified_since_s = (written.get_tail_bytes() > 0).then(|| get_unix_time_s(&self.directory));
        }
        drop(state);
        self.mark_dirty();
        result.map_err(|error| self.report_error(household.id, error))
    }

    /// Deletes what `step` has written if it fails, because the next checkpoint may need that space.
    fn run_step<T>(&self, household: &Household, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let directory = self.get_household_directory(household);
        let paths = directory.list_directory().with_committed_path(&directory)?;
        step().inspect_err(|_| {
            if let Err(error) = self.delete_other_files(household, paths.into_iter().collect()) {
                self.report_cleanup_error(household.id, error);
            }
        })
    }

    /// Directs later appends to a new file, and returns the log that precedes it.
    fn seal_tail(&self, household: &Household) -> Result<LogState> {
        let _writer = self.writer.lock();
        let mut state = household.state.lock();
        if state.is_removed {
            return Err(StorageError::HouseholdRemoved(household.id));
        }
        if state.written.tail.last().is_none_or(|tail| tail.file.length > 0) {
            state.written.tail.push(TailFile::generate(&self.directory));
        }
        let mut log = state.written.clone();
        log.tail.pop();
        Ok(log)
    }

    /// Returns the compaction that remains after the first step. If `log` `is_prefix`, its head follows its tail files.
    fn run_job(
        &self,
        household: &Household,
        log: &LogState,
        is_prefix: bool,
        job: Job,
        mut retention: Retention,
    ) -> Result<Option<CompactionPlan>> {
        let directory = self.get_household_directory(household);
        for file in log.iter_tail_files() {
            open_truncated(&file.id.get_path(&directory), file.length)?;
        }
        let mut cache = LogCache::load(directory, log)?;
        if is_prefix {
            let indexed_position = cache.manifest.runs.last().map_or(0, |run| run.last_position);
            cache.head = cache
                .epochs
                .get_cursor(cache.tail.last().map_or(indexed_position, |record| record.positions.get_last()));
        }
        let log = &LogState { head: cache.head, ..log.clone() };
        if !household.are_user_keys_read.swap(false, Relaxed)
            && job == Job::Index
            && let Some(deferred) = deferral::defer_tail(&mut cache, log, &self.options)?
        {
            let merged = deferral::merge_tiny_records(&mut cache, log, &self.options)?;
            let manifest =
                indexing::index_system_keys(&mut cache, merged.as_ref().unwrap_or(log), &self.options, deferred)?;
            let new_files =
                merged.iter().flat_map(LogState::iter_tail_files).chain(manifest.runs.last().map(|run| run.file));
            return self
                .install_manifest(household, &manifest, &new_files.collect::<Vec<_>>(), log.tail.len())
                .map(|()| None);
        }
        let restore_item = cache.get_item(restore::RESTORE_KEY)?;
        let max_merge_bytes = self.compute_max_merge_bytes()?;
        let (manifest, skip_error) = indexing::index_tail(&mut cache, log, &self.options, job, max_merge_bytes)?;
        let max_range_bytes = self.compute_max_range_bytes()?;
        let select_segments =
            |manifest: &Manifest| policy::select_segments(manifest, &self.options, job != Job::Index, max_range_bytes);
        let mut ranges = select_segments(&retention.count_as_live(&manifest));
        if !ranges.is_empty() && restore::is_hold_item(&restore_item) {
            retention =
                Retention::load(&mut LogCache::load(self.get_household_directory(household), log)?, &restore_item)?;
            ranges = select_segments(&retention.count_as_live(&manifest));
        }
        let plan = CompactionPlan::new(job, manifest, cache.files, ranges, &retention, skip_error)?;
        self.start_compaction(household, plan, log.tail.len())
    }

    fn install_manifest(
        &self,
        household: &Household,
        manifest: &Manifest,
        new_files: &[FileExtent],
        indexed_tail_count: usize,
    ) -> Result<()> {
        let directory = self.get_household_directory(household);
        let manifest_file = manifest.write(&directory)?;
        let mut writer = self.writer.lock();
        for file in new_files.iter().chain([&manifest_file]) {
            writer.unsynced_paths.insert_file(file.id.get_path(&directory), 0..file.length);
        }
        writer.unsynced_paths.insert_directory(directory);
        *writer.job_output_bytes.entry(household.id).or_default() +=
            new_files.iter().map(|file| file.length).sum::<u64>();
        let written = &mut household.state.lock().written;
        written.manifest = Some(manifest_file);
        written.indexed_bytes = manifest_file.length + manifest.iter_files().map(|file| file.length).sum::<u64>();
        written.indexed_key_count = manifest.item_count + manifest.tombstone_count + manifest.deferred.write_count;
        written.tail.drain(..indexed_tail_count);
        Ok(())
    }
}
