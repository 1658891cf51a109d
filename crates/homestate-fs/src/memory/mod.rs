//! A deterministic file system in memory, with the faults that POSIX allows.
//!
//! A power loss keeps any subset of each file's unsynced sectors and of each directory's unsynced changes. A failed
//! sync does the same to a file, whose lost bytes stay readable until the next power loss. Locks always succeed.

mod inode;
#[cfg(test)]
mod tests;

use std::{
    ffi::OsString,
    fmt,
    io::{self, ErrorKind},
    path::{Component, Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng, rngs::SmallRng};

use self::inode::{DirectoryData, FileData, Inode, InodeId};
use crate::{DiskSpace, File, FileHandle, FileSystem, Location, OpenMode};

const ROOT: InodeId = 0;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlippedBit,
    Truncation,
    Removal,
}

#[derive(Clone)]
struct State {
    inodes: Vec<Inode>,
    random: SmallRng,
    /// The changes that succeed before the machine stops. After that every change fails.
    remaining_change_count: Option<u32>,
    has_stopped: bool,
    /// The syncs that succeed before one fails.
    remaining_sync_count: Option<u32>,
    has_failed_sync: bool,
    is_full: bool,
    /// Bounds the total length of the files that have a name.
    capacity_bytes: Option<usize>,
    /// Bounds the files and directories that have a name.
    max_inode_count: Option<usize>,
    /// A file, and how many more of its reads fail.
    read_failures: Option<(InodeId, u32)>,
    /// A file that only the page cache can still deliver.
    cached_only_inode: Option<InodeId>,
    /// Opening this file fails with `EIO`.
    unopenable_path: Option<PathBuf>,
    time: SystemTime,
    are_descriptors_exhausted: bool,
}

/// Clones share the files.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

struct MemoryFile {
    state: Arc<Mutex<State>>,
    inode: InodeId,
}

impl fmt::Debug for MemoryFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemoryFileSystem")
    }
}

impl Default for MemoryFileSystem {
    fn default() -> Self {
        Self::from_inodes(vec![Inode::Directory(DirectoryData::default())], 0)
    }
}

impl MemoryFileSystem {
    fn from_inodes(inodes: Vec<Inode>, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            inodes,
            random: SmallRng::seed_from_u64(seed),
            remaining_change_count: None,
            has_stopped: false,
            remaining_sync_count: None,
            has_failed_sync: false,
            is_full: false,
            capacity_bytes: None,
            max_inode_count: None,
            read_failures: None,
            cached_only_inode: None,
            unopenable_path: None,
            time: SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1_800_000_000),
            are_descriptors_exhausted: false,
        })))
    }

    /// Two file systems with one seed generate the same ids.
    pub fn set_seed(&self, seed: u64) {
        self.0.lock().random = SmallRng::seed_from_u64(seed);
    }

    pub fn get_location(&self, path: impl Into<PathBuf>) -> Location {
        Location::new(Arc::new(self.clone()), path)
    }

    /// Returns an independent copy, without faults, of what the next process finds if this one is killed.
    pub fn copy_after_kill(&self, seed: u64) -> Self {
        Self::from_inodes(self.0.lock().inodes.clone(), seed)
    }

    /// As [`Self::copy_after_kill`], for a power loss.
    pub fn copy_after_power_loss(&self, seed: u64) -> Self {
        let copy = self.copy_after_kill(seed);
        let mut state = copy.0.lock();
        let State { inodes, random, .. } = &mut *state;
        inodes.iter_mut().for_each(|inode| inode.lose_power(random));
        drop(state);
        copy
    }

    /// Makes every change after the next `change_count` fail, so that a copy shows a crash at that point.
    pub fn stop_after(&self, change_count: u32) {
        self.0.lock().remaining_change_count = Some(change_count);
    }

    /// Reports whether a change has failed because of [`Self::stop_after`].
    pub fn has_stopped(&self) -> bool {
        self.0.lock().has_stopped
    }

    /// Makes the sync after the next `sync_count` fail.
    pub fn fail_sync_after(&self, sync_count: u32) {
        self.0.lock().remaining_sync_count = Some(sync_count);
    }

    pub fn has_failed_sync(&self) -> bool {
        self.0.lock().has_failed_sync
    }

    /// While it is full, nothing can be created and no file can grow.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Limits the inodes to those in use and `free_count` more.
    pub fn set_free_inode_count(&self, free_count: usize) {
        let mut state = self.0.lock();
        state.max_inode_count = Some(state.count_used_inodes(ROOT) + free_count);
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.0.lock().capacity_bytes = Some(capacity_bytes);
    }

    pub fn count_used_bytes(&self) -> usize {
        self.0.lock().count_used_bytes(ROOT)
    }

    /// Makes the reads of the file that bypass the page cache fail with `EIO`.
    pub fn fail_uncached_reads(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.cached_only_inode = Some(state.find_inode(path)?);
        Ok(())
    }

    /// Makes opening the file at `path` fail with `EIO`. `None` ends that.
    pub fn set_unopenable_file(&self, path: Option<PathBuf>) {
        self.0.lock().unopenable_path = path;
    }

    /// Makes the next `read_count` reads of the file fail with `EIO`.
    pub fn fail_reads(&self, path: &Path, read_count: u32) -> io::Result<()> {
        let mut state = self.0.lock();
        state.read_failures = Some((state.find_inode(path)?, read_count));
        Ok(())
    }

    pub fn set_time(&self, time: SystemTime) {
        self.0.lock().time = time;
    }

    /// While they are, no file or directory can be opened.
    pub fn set_descriptors_exhausted(&self, are_exhausted: bool) {
        self.0.lock().are_descriptors_exhausted = are_exhausted;
    }

    pub fn are_descriptors_exhausted(&self) -> bool {
        self.0.lock().are_descriptors_exhausted
    }

    /// Cancels the faults that have not occurred, and frees space and descriptors.
    pub fn end_faults(&self) {
        let mut state = self.0.lock();
        (state.remaining_change_count, state.remaining_sync_count, state.is_full) = (None, None, false);
        state.are_descriptors_exhausted = false;
    }

    /// Lists the files under `directory`, at any depth.
    pub fn list_files(&self, directory: &Path) -> Vec<PathBuf> {
        let Ok(names) = self.0.lock().list_names(directory) else {
            return self.0.lock().find_inode(directory).map(|_| directory.to_owned()).into_iter().collect();
        };
        names.iter().flat_map(|name| self.list_files(&directory.join(name))).collect()
    }

    /// Damages the file at a random offset, in the cache and on the disk.
    pub fn damage_file(&self, path: &Path, damage: Damage) -> io::Result<()> {
        let state = &mut *self.0.lock();
        let (inode, (parent, name)) = (state.find_inode(path)?, state.find_parent(path)?);
        let length = state.get_file(inode)?.visible.len();
        let (offset, mask) = (state.random.random_range(0..length.max(1)), 1 << state.random.random_range(0..8));
        let file = state.get_file(inode)?;
        for bytes in [&mut file.visible, &mut file.durable] {
            match damage {
                Damage::FlippedBit => bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= mask),
                Damage::Truncation | Damage::Removal => bytes.truncate(offset),
            }
        }
        if let Damage::Removal = damage {
            let directory = state.get_directory(parent)?;
            _ = (directory.visible.remove(&name), directory.durable.remove(&name));
        }
        Ok(())
    }
}

impl State {
    fn get_file(&mut self, inode: InodeId) -> io::Result<&mut FileData> {
        let Inode::File(file) = &mut self.inodes[inode] else { return Err(ErrorKind::IsADirectory.into()) };
        Ok(file)
    }

    fn get_directory(&mut self, inode: InodeId) -> io::Result<&mut DirectoryData> {
        let Inode::Directory(directory) = &mut self.inodes[inode] else { return Err(ErrorKind::NotADirectory.into()) };
        Ok(directory)
    }

    fn find_inode(&mut self, path: &Path) -> io::Result<InodeId> {
        let (mut ancestors, mut inode) = (Vec::new(), ROOT);
        for component in path.components() {
            match component {
                Component::Normal(name) => {
                    ancestors.push(inode);
                    inode = *self.get_directory(inode)?.visible.get(name).ok_or(ErrorKind::NotFound)?;
                }
                Component::ParentDir => inode = ancestors.pop().unwrap_or(ROOT),
                _ => {}
            }
        }
        Ok(inode)
    }

    fn find_parent(&mut self, path: &Path) -> io::Result<(InodeId, OsString)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.find_inode(parent)?, name.to_owned()))
    }

    fn list_names(&mut self, path: &Path) -> io::Result<Vec<OsString>> {
        let inode = self.find_inode(path)?;
        Ok(self.get_directory(inode)?.visible.keys().cloned().collect())
    }

    fn count_used_bytes(&self, inode: InodeId) -> usize {
        match &self.inodes[inode] {
            Inode::File(file) => file.visible.len(),
            Inode::Directory(directory) => directory.visible.values().map(|child| self.count_used_bytes(*child)).sum(),
        }
    }

    fn count_used_inodes(&self, inode: InodeId) -> usize {
        let Inode::Directory(directory) = &self.inodes[inode] else { return 1 };
        1 + directory.visible.values().map(|child| self.count_used_inodes(*child)).sum::<usize>()
    }

    fn count_available_inodes(&self) -> Option<usize> {
        Some(self.max_inode_count?.saturating_sub(self.count_used_inodes(ROOT)))
    }

    fn count_available_bytes(&self) -> usize {
        self.capacity_bytes.map_or(usize::MAX, |capacity| capacity.saturating_sub(self.count_used_bytes(ROOT)))
    }

    fn check_descriptors(&self) -> io::Result<()> {
        if self.are_descriptors_exhausted { Err(io::Error::from_raw_os_error(libc::EMFILE)) } else { Ok(()) }
    }

    fn begin_change(&mut self) -> io::Result<()> {
        self.has_stopped |= self.remaining_change_count == Some(0);
        self.remaining_change_count = self.remaining_change_count.map(|count| count.saturating_sub(1));
        if self.has_stopped { Err(io::Error::other("the machine has stopped")) } else { Ok(()) }
    }

    fn create_inode(&mut self, path: &Path, inode: Inode) -> io::Result<InodeId> {
        if self.find_inode(path).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let ((parent, name), id) = (self.find_parent(path)?, self.inodes.len());
        self.begin_change()?;
        if self.is_full || self.count_available_inodes() == Some(0) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.get_directory(parent)?.change_names(vec![(name, Some(id))]);
        self.inodes.push(inode);
        Ok(id)
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        let mut state = self.0.lock();
        state.check_descriptors()?;
        if state.unopenable_path.as_deref() == Some(path) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let inode = match (state.find_inode(path), mode) {
            (result, OpenMode::Read | OpenMode::Write) | (result @ Ok(_), OpenMode::Create | OpenMode::Durable) => {
                result?
            }
            (Ok(inode), OpenMode::Truncate) => {
                state.begin_change()?;
                state.get_file(inode)?.set_length(0);
                inode
            }
            _ => state.create_inode(path, Inode::File(FileData::default()))?,
        };
        Ok(Box::new(MemoryFile { state: self.0.clone(), inode }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.lock().create_inode(path, Inode::Directory(DirectoryData::default())).map(drop)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let mut state = self.0.lock();
        state.check_descriptors()?;
        state.list_names(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let (inode, (source_parent, source_name)) = (state.find_inode(source)?, state.find_parent(source)?);
        let (target_parent, target_name) = state.find_parent(target)?;
        state.begin_change()?;
        let mut change = vec![(source_name, None), (target_name, Some(inode))];
        if source_parent != target_parent {
            state.get_directory(target_parent)?.change_names(change.split_off(1));
        }
        state.get_directory(source_parent)?.change_names(change);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.find_inode(path)?;
        let (parent, name) = state.find_parent(path)?;
        state.begin_change()?;
        state.get_directory(parent)?.change_names(vec![(name, None)]);
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        for child in self.list_directory(path)?.iter().map(|name| path.join(name)) {
            self.remove_directory(&child).or_else(|_| self.remove_file(&child))?;
        }
        self.remove_file(path)
    }

    fn get_modified_time(&self, path: &Path) -> io::Result<SystemTime> {
        let mut state = self.0.lock();
        state.find_inode(path).map(|_| state.time)
    }

    /// [`MemoryFileSystem::set_full`] does not show here, like a quota.
    fn read_disk_space(&self, _: &Path) -> io::Result<DiskSpace> {
        let state = self.0.lock();
        let total_bytes = state.capacity_bytes.unwrap_or(usize::MAX) as u64;
        Ok(DiskSpace {
            available_bytes: state.count_available_bytes() as u64,
            total_bytes,
            available_inode_count: state.count_available_inodes().unwrap_or(0) as u64,
            total_inode_count: state.max_inode_count.unwrap_or(0) as u64,
        })
    }

    /// The clock stands still.
    fn get_time(&self) -> SystemTime {
        self.0.lock().time
    }

    fn generate_id(&self) -> u64 {
        self.0.lock().random.random()
    }
}

impl FileHandle for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (mut state, range) = (self.state.lock(), offset as usize..offset as usize + buffer.len());
        if let Some((inode, remaining_count @ 1..)) = &mut state.read_failures
            && *inode == self.inode
        {
            *remaining_count -= 1;
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        buffer.copy_from_slice(state.get_file(self.inode)?.visible.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<bytes::Bytes> {
        if self.state.lock().cached_only_inode == Some(self.inode) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut state, offset) = (self.state.lock(), offset as usize);
        state.begin_change()?;
        let growth_bytes = if state.is_full { 0 } else { state.count_available_bytes() };
        let room_bytes = state.get_file(self.inode)?.visible.len().saturating_add(growth_bytes).saturating_sub(offset);
        if room_bytes > 0 {
            state.get_file(self.inode)?.write_bytes(&bytes[..bytes.len().min(room_bytes)], offset);
        }
        if room_bytes < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.state.lock().get_file(self.inode)?.visible.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.begin_change()?;
        state.get_file(self.inode)?.set_length(length as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.begin_change()?;
        let has_failed = state.remaining_sync_count == Some(0);
        state.remaining_sync_count = state.remaining_sync_count.and_then(|count| count.checked_sub(1));
        state.has_failed_sync |= has_failed;
        match (&mut state.inodes[self.inode], has_failed) {
            (Inode::File(file), false) => file.store_all(),
            (Inode::File(file), true) => file.store_some(&mut state.random),
            (Inode::Directory(directory), false) => directory.store_changes(|| true),
            (Inode::Directory(_), true) => {}
        }
        if has_failed { Err(io::Error::other("the sync failed")) } else { Ok(()) }
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(())
    }
}
