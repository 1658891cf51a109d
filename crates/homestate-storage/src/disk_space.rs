//! The node's free disk space, and the deletions that free some without a checkpoint.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use homestate_core::HouseholdId;
use homestate_fs::Location;

use crate::{
    Result, Storage, StorageError,
    error::PathContext,
    format::{
        catalog::LogState,
        file::{FileExtent, FileId, FileKind},
        frame::Frame,
    },
    household::{Household, list_files},
    storage::Node,
};

/// The default reserve is a quarter of the file system, up to this.
const MAX_DEFAULT_RESERVE_BYTES: u64 = 1 << 30;
/// Catch-ups and snapshots leave this fraction (1/n) of the reserve, or of the largest default one.
const MIN_FREE_DIVISOR: u64 = 4;
/// The reserve of inodes is a quarter of the file system's, up to this.
const MAX_RESERVE_INODE_COUNT: u64 = 1 << 16;
/// A household's first checkpoint creates its directory and a tail file.
const INITIAL_INODE_COUNT: u64 = 2;
/// Its indexing adds a manifest, a segment and a run, however little it writes.
pub(crate) const INDEX_INODE_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub struct FreeInodes {
    pub free_count: u64,
    /// At least this many remain once every household is written and indexed.
    pub uncommitted_count: u64,
    pub reserve_count: u64,
}

impl FreeInodes {
    /// What a new household takes from `uncommitted_count`.
    pub const HOUSEHOLD_COUNT: u64 = INITIAL_INODE_COUNT + INDEX_INODE_COUNT;
}

#[derive(Clone, Copy, Debug)]
pub struct FreeSpace {
    /// What remains once the buffered records are written.
    pub free_bytes: u64,
    pub reserve_bytes: u64,
    /// The part of `free_bytes` that a catch-up or another snapshot may take.
    pub usable_bytes: u64,
}

impl Storage {
    pub fn read_free_space(&self) -> Result<FreeSpace> {
        self.node.read_free_space()
    }

    /// Returns `None` if the file system does not limit its inodes.
    pub fn read_free_inodes(&self) -> Result<Option<FreeInodes>> {
        let mut committed_count = 0;
        for (_, shard) in self.node.list_shards() {
            let state = shard.state.lock();
            let unwritten_count =
                state.households.len().min(state.changed_households.len() + state.retained_households.len());
            // A deleted household still counts as indexed until the checkpoint that frees its inodes.
            let unindexed_count = (state.households.len() as u64).saturating_sub(shard.indexed_count.load(Relaxed));
            committed_count += INDEX_INODE_COUNT * unindexed_count + INITIAL_INODE_COUNT * unwritten_count as u64;
        }
        Ok(self.node.read_inode_counts()?.map(|inodes| FreeInodes {
            uncommitted_count: inodes.free_count.saturating_sub(committed_count),
            ..inodes
        }))
    }
}

impl Node {
    /// As [`Storage::read_free_inodes`], with none counted as committed.
    pub fn read_inode_counts(&self) -> Result<Option<FreeInodes>> {
        let space = self.directory.get_file_system().read_disk_space(&self.directory).with_path(&self.directory)?;
        Ok((space.total_inode_count > 0).then(|| FreeInodes {
            free_count: space.available_inode_count,
            uncommitted_count: space.available_inode_count,
            reserve_count: MAX_RESERVE_INODE_COUNT.min(space.total_inode_count / 4),
        }))
    }

    /// Returns the inodes that another snapshot may take.
    pub fn count_usable_inodes(&self) -> Result<u64> {
        Ok(self.read_inode_counts()?.map_or(u64::MAX, |inodes| {
            let min_free_count = inodes.reserve_count / MIN_FREE_DIVISOR;
            inodes.free_count.saturating_sub(min_free_count + self.incoming_inode_count.load(Relaxed))
        }))
    }

    /// Reports whether the bytes or the inodes are at the minimum that snapshots leave.
    pub fn is_out_of_space(&self) -> bool {
        self.read_free_space().is_ok_and(|space| space.usable_bytes == 0)
            || self.count_usable_inodes().is_ok_and(|count| count == 0)
    }

    pub fn read_free_space(&self) -> Result<FreeSpace> {
        let space = self.directory.get_file_system().read_disk_space(&self.directory).with_path(&self.directory)?;
        let reserve_bytes = self.options.reserve_bytes.unwrap_or(MAX_DEFAULT_RESERVE_BYTES.min(space.total_bytes / 4));
        let unwritten_bytes = self.signals.get_buffered_bytes() + self.signals.get_retained_bytes();
        let free_bytes = space.available_bytes.saturating_sub(unwritten_bytes as u64);
        let min_free_bytes = reserve_bytes.min(MAX_DEFAULT_RESERVE_BYTES) / MIN_FREE_DIVISOR;
        let usable_bytes = free_bytes.saturating_sub(min_free_bytes + self.incoming_bytes.load(Relaxed));
        Ok(FreeSpace { free_bytes, reserve_bytes, usable_bytes })
    }

    /// Discards the files of `deleted_households`, in order, until a copy of `required_bytes` fits, and fails if it
    /// does not fit then.
    ///
    /// A committed entry must have deleted each of them. The transfer can be abandoned, and this replica still counts
    /// for the quorum of every entry that it has acknowledged.
    pub fn free_space_for_copy(&self, required_bytes: u64, deleted_households: &[Arc<Household>]) -> Result<()> {
        let count_bytes = |household: &Arc<Household>| {
            let state = household.state.lock();
            state.written.get_stored_bytes() + state.iter_unwritten().map(Frame::get_memory_bytes).sum::<usize>() as u64
        };
        let usable_bytes =
            self.read_free_space()?.usable_bytes.saturating_add(deleted_households.iter().map(count_bytes).sum());
        for household in deleted_households {
            if required_bytes < self.read_free_space()?.usable_bytes {
                break;
            }
            self.discard_files(household)?;
        }
        if required_bytes > usable_bytes {
            return Err(StorageError::NoSpace { required_bytes, usable_bytes });
        }
        Ok(())
    }

    /// Leaves `household` damaged, with its head. It names a manifest that does not exist, so that nothing can read it
    /// after a restart either.
    fn discard_files(&self, household: &Household) -> Result<()> {
        let _maintenance = household.maintenance.lock();
        let slots = household.caches.each_ref().map(|cache| cache.lock());
        let mut writer = self.writer.lock();
        let directory = self.get_household_directory(household);
        let mut state = household.state.lock();
        let manifest = Some(FileExtent { id: FileId::generate(&directory, FileKind::Manifest), length: 0 });
        state.written =
            LogState { head: state.head, restore_attempt: state.restore_attempt, manifest, ..LogState::default() };
        let (byte_count, retained_bytes) = state.discard_unwritten();
        drop(state);
        self.signals.release_buffer(byte_count, retained_bytes);
        slots.into_iter().for_each(|mut slot| self.cache_budget.clear_slot(&mut slot));
        writer.catalog = None;
        self.mark_dirty();
        self.report_error(household.id, StorageError::build_corrupt(&directory, "a newer copy needs its disk space"));
        directory.remove_directory().with_path(&directory)
    }

    /// Returns each household with its manifest. At the start those are the catalog's.
    pub fn list_manifests(&self) -> Vec<(Arc<Household>, Option<FileExtent>)> {
        let get_manifest = |household: &Household| household.state.lock().written.manifest;
        self.list_all_households().iter().map(|household| (household.clone(), get_manifest(household))).collect()
    }

    /// Deletes the files that the last process left and that the catalog, which has `manifest`, does not name.
    pub fn delete_leftover_files(&self, household: &Arc<Household>, manifest: Option<FileExtent>) {
        let _maintenance = household.maintenance.lock();
        let state = household.state.lock();
        // A job or a removal has scheduled its own cleanup.
        if state.written.manifest != manifest || state.is_removed {
            return;
        }
        let (log, directory) = (state.written.clone(), self.get_household_directory(household));
        drop(state);
        let result = list_files(&directory, &log).and_then(|files| {
            self.delete_other_files(household, files.iter().map(|file| file.id.get_path(&directory)).collect())
        });
        if let Err(error) = result {
            self.report_cleanup_error(household.id, error);
        }
    }

    /// Keeps `retained_paths` and the tail files. The caller holds the household's maintenance lock.
    pub fn delete_other_files(&self, household: &Household, mut retained_paths: BTreeSet<Location>) -> Result<()> {
        let directory = self.get_household_directory(household);
        // A tail file is named before it is created, so the directory is listed first.
        let paths = directory.list_directory().with_path(&directory)?;
        retained_paths.extend(household.state.lock().written.tail.iter().map(|tail| tail.file.id.get_path(&directory)));
        let mut other_paths = paths.iter().filter(|path| !retained_paths.contains(*path));
        other_paths.try_for_each(|path| path.remove_file().with_path(path))
    }

    pub fn report_cleanup_error(&self, household: HouseholdId, error: StorageError) {
        tracing::warn!(%household, %error, "cannot delete unused files");
        self.report_error(household, error);
    }
}

/// Returns a lower bound of the inodes that the files of `log` take.
pub(crate) fn count_min_inodes(log: &LogState) -> u64 {
    let file_count = log.iter_tail_files().count() as u64 + log.manifest.map_or(0, |_| INDEX_INODE_COUNT);
    file_count + u64::from(file_count > 0)
}
