//! Frees the space of superseded values while the disk is below its reserve.
//!
//! The [policy](super::policy) waits for a tail to grow, which the reserve prevents, and it only estimates what a delete
//! frees. So a shortage compacts each household that has changed since it last did so.

use std::sync::Arc;

use super::{Job, deferral::estimate_superseded_bytes};
use crate::{
    Result, StorageError, disk_space::INDEX_INODE_COUNT, format::catalog::LogState, household::Household,
    reader::LogCache, storage::Node,
};

/// Returns how many of the oldest tail files of `log` are within `max_bytes`. They include the first that is not empty.
pub(super) fn count_prefix_files(log: &LogState, max_bytes: u64) -> usize {
    let mut byte_count = 0;
    let is_within = |length: &u64| {
        byte_count += length;
        *length == 0 || byte_count == *length || byte_count <= max_bytes
    };
    log.tail.iter().map(|tail| tail.file.length).take_while(is_within).count()
}

impl Node {
    /// Reclaims the oldest files of a tail whose one run may not fit, until that of the rest does. Each frees the space for
    /// the next only if it has retirements, so call it only during an erasure.
    pub(crate) fn reclaim_long_tail(&self, household: &Arc<Household>) -> Result<()> {
        // Appends add further files meanwhile.
        let file_count = household.state.lock().written.tail.len();
        for _ in 0..file_count {
            let (log, max_bytes) = (household.state.lock().written.clone(), self.read_free_space()?.free_bytes / 2);
            if count_prefix_files(&log, max_bytes) == log.tail.len() {
                break;
            }
            match self.maintain_tail_prefix(household, Job::Reclaim, Default::default(), max_bytes) {
                // The run is installed, and a later step compacts what this one had no space for.
                Err(StorageError::NoSpace { .. }) if household.state.lock().written.manifest != log.manifest => {}
                result => result?,
            }
            // The readers of the previous manifest end first.
            household.caches.iter().for_each(|cache| drop(cache.lock()));
            self.checkpoint()?;
        }
        Ok(())
    }

    pub(crate) fn queue_reclaims(&self) {
        if !self.read_free_space().is_ok_and(|space| space.free_bytes < space.reserve_bytes) {
            return;
        }
        for household in self.list_all_households() {
            let state = household.state.lock();
            let stored_bytes = state.written.get_stored_bytes();
            // The files that a snapshot has pinned would stay, so they must be the smaller part.
            let is_due = state.written.modified_since_s.is_some()
                && state.written.head.position != state.reclaimed_position
                && stored_bytes >= self.options.get_small_tail_bytes() as u64
                && state.pinned_logs.iter().all(|log| 2 * log.get_stored_bytes() <= stored_bytes);
            drop(state);
            if is_due {
                self.signals.queue_job(&household, Job::Reclaim);
            }
        }
    }

    pub(crate) fn reclaim_household(&self, household: &Arc<Household>) -> Result<()> {
        let log = household.state.lock().written.clone();
        if self.may_free_space(household, &log) {
            self.maintain_household(household, Job::Reclaim)?;
        }
        household.state.lock().reclaimed_position = log.head.position;
        Ok(())
    }

    /// A first index costs a small household several files, so it must have something to gain. The job reports any error.
    fn may_free_space(&self, household: &Household, log: &LogState) -> bool {
        if log.manifest.is_some() || log.get_stored_bytes() >= self.options.get_small_file_bytes() {
            return true;
        }
        let _maintenance = household.maintenance.lock();
        LogCache::load(self.get_household_directory(household), log)
            .and_then(|mut cache| estimate_superseded_bytes(&mut cache))
            .map_or(true, |byte_count| byte_count >= self.options.get_small_tail_bytes() as u64)
    }

    /// Only an erasure, or the freeing of scarce bytes, may take reserved inodes for a household's first index.
    pub(crate) fn check_inodes(&self, household: &Household) -> Result<()> {
        let state = household.state.lock();
        let is_exempt = state.written.manifest.is_some() || state.is_erase_requested();
        drop(state);
        if !is_exempt && self.read_inode_counts()?.is_some_and(|inodes| inodes.free_count < inodes.reserve_count) {
            return Err(StorageError::NoInodes { required_count: INDEX_INODE_COUNT, usable_count: 0 });
        }
        Ok(())
    }
}
