//! Divides a compaction into steps that fit the free disk space.

use std::{ops::Range, sync::Arc};

use parking_lot::MutexGuard;
use roaring::RoaringTreemap;

use super::{
    Job, compaction::compact_segments, indexing::MaxMergeBytes, policy::get_live_file_bytes, retention::Retention,
};
use crate::{
    FreeSpace, Result, StorageError,
    format::{
        file::{FileExtent, FileSet},
        manifest::{Manifest, Segment},
    },
    household::Household,
    index::read_live_positions,
    storage::Node,
};

/// The jobs of a node write this fraction (1/n) of the free space before they delete what they have replaced.
const STEP_DIVISOR: u64 = 8;

pub(super) struct CompactionPlan {
    job: Job,
    manifest: Manifest,
    files: FileSet,
    /// In both, the writes that a restore hold retains count as live.
    live_positions: RoaringTreemap,
    planned_segments: Vec<Segment>,
    /// The last range goes first, so that the indexes of the others stay valid.
    ranges: Vec<Range<usize>>,
    /// About a range or an index that was too large for the free space.
    skip_error: Option<StorageError>,
}

impl Node {
    pub(super) fn compute_max_range_bytes(&self) -> Result<u64> {
        Ok(self.options.segment_bytes.min(self.read_free_space()?.free_bytes / STEP_DIVISOR))
    }

    pub(super) fn compute_max_merge_bytes(&self) -> Result<MaxMergeBytes> {
        let FreeSpace { free_bytes, usable_bytes, .. } = self.read_free_space()?;
        Ok(MaxMergeBytes { whole_index: usable_bytes.max(free_bytes / 2), recent_runs: free_bytes / STEP_DIVISOR })
    }

    /// Runs the first step, which also installs the last run of `manifest`. Returns what remains.
    pub(super) fn start_compaction(
        &self,
        household: &Household,
        mut plan: CompactionPlan,
        indexed_tail_count: usize,
    ) -> Result<Option<CompactionPlan>> {
        let mut new_files: Vec<_> = plan.manifest.runs.last().map(|run| run.file).into_iter().collect();
        new_files.extend(self.compact_ranges(&mut plan)?);
        self.install_manifest(household, &plan.manifest, &new_files, indexed_tail_count)?;
        Ok((!plan.ranges.is_empty() || plan.skip_error.is_some()).then_some(plan))
    }

    /// Runs the later steps, each after a checkpoint has deleted what the previous one replaced. If it fails or the
    /// process ends, the household is due for an erase.
    pub(super) fn finish_compaction(
        &self,
        household: &Arc<Household>,
        mut plan: CompactionPlan,
        maintenance: &mut MutexGuard<'_, ()>,
    ) -> Result<()> {
        let replace_modification_time = |time_s| {
            let _writer = self.writer.lock();
            std::mem::replace(&mut household.state.lock().written.modified_since_s, time_s)
        };
        let modified_since_s = replace_modification_time(Some(0));
        while !plan.ranges.is_empty() {
            let (manifest_file, range_count) = (household.state.lock().written.manifest, plan.ranges.len());
            plan.files.close_descriptors();
            self.writer.lock().schedule_cleanup(household);
            MutexGuard::unlocked(maintenance, || {
                // The readers of the previous manifest end first.
                household.caches.iter().for_each(|cache| drop(cache.lock()));
                self.mark_dirty();
                self.checkpoint()
            })?;
            let state = household.state.lock();
            if state.is_removed || state.written.manifest != manifest_file {
                return Err(StorageError::HouseholdRemoved(household.id));
            }
            drop(state);
            self.run_step(household, || {
                let new_files = self.compact_ranges(&mut plan)?;
                match plan.ranges.last().filter(|_| plan.ranges.len() == range_count) {
                    // A snapshot still uses the replaced files.
                    Some(range) => {
                        Err(StorageError::NoSpace { required_bytes: plan.estimate_bytes(range), usable_bytes: 0 })
                    }
                    None => self.install_manifest(household, &plan.manifest, &new_files, 0),
                }
            })?;
        }
        plan.skip_error.map_or(Ok(()), Err)?;
        replace_modification_time(modified_since_s.or(Some(0)));
        Ok(())
    }

    /// Compacts the ranges of one step, and returns the new files. One range may exceed the step, up to half of the
    /// free space, if no other output waits for a checkpoint.
    fn compact_ranges(&self, plan: &mut CompactionPlan) -> Result<Vec<FileExtent>> {
        let (free_bytes, mut new_files) = (self.read_free_space()?.free_bytes, Vec::new());
        let mut output_bytes: u64 = self.writer.lock().job_output_bytes.values().sum();
        while let Some(range) = plan.ranges.last().cloned() {
            let required_bytes = plan.estimate_bytes(&range);
            if output_bytes > 0 && required_bytes > 0 && output_bytes + required_bytes > free_bytes / STEP_DIVISOR {
                break;
            }
            plan.ranges.pop();
            if required_bytes > free_bytes / 2 {
                plan.skip_error = Some(StorageError::NoSpace { required_bytes, usable_bytes: free_bytes / 2 });
                continue;
            }
            let CompactionPlan { job, manifest, files, live_positions, planned_segments, .. } = plan;
            let segments = &planned_segments[range.clone()];
            let mut compaction =
                compact_segments(files, segments, live_positions, &self.options, job.get_compression())?;
            if let Some(segment) = &mut compaction.segment {
                segment.live_bytes = manifest.segments[range.clone()].iter().map(|input| input.live_bytes).sum();
            }
            let file = compaction.segment.as_ref().map(|segment| segment.file);
            output_bytes += file.map_or(0, |file| file.length);
            new_files.extend(file);
            manifest.compaction_horizon = manifest.compaction_horizon.max(compaction.last_dropped_position);
            manifest.segments.splice(range, compaction.segment);
        }
        Ok(new_files)
    }
}

impl CompactionPlan {
    pub fn new(
        job: Job,
        manifest: Manifest,
        mut files: FileSet,
        ranges: Vec<Range<usize>>,
        retention: &Retention,
        skip_error: Option<StorageError>,
    ) -> Result<Self> {
        let mut live_positions = read_live_positions(&mut files, if ranges.is_empty() { &[] } else { &manifest.runs })?;
        retention.add_positions(&mut live_positions);
        let planned_segments = if ranges.is_empty() { Vec::new() } else { retention.count_as_live(&manifest).segments };
        Ok(Self { job, manifest, files, live_positions, planned_segments, ranges, skip_error })
    }

    fn estimate_bytes(&self, range: &Range<usize>) -> u64 {
        self.planned_segments[range.clone()].iter().map(get_live_file_bytes).sum::<f64>() as u64
    }
}
