//! The directory's lock, and what a store knows about its files from outside them.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::{Mutex, MutexGuard, RwLock};

use super::{
    page_table::PageTable,
    wal::WalEnd,
    wal_frames::WalFrames,
    witness::{COPY_FILE, CommitRecord, WalStatus, Witness},
};
use crate::{Error, Result, platform::LockFile};

pub const LOCK_FILE: &str = "store.lock";

#[derive(Default)]
struct Commits {
    /// `None` if the lock file and its copy are both damaged or missing.
    confirmed: Option<CommitRecord>,
    /// A write of the lock file has failed, so it may hold another record than `confirmed`.
    is_file_outdated: bool,
    /// The process that wrote the loaded record may have been killed before its sync.
    is_file_unsynced: bool,
    /// The copy was removed to free its inode, and is due at the close.
    is_copy_removed: bool,
    /// Of the commit in progress, unless that leaves the state unchanged.
    next_witness: Option<Witness>,
}

impl Commits {
    fn is_damaged(&self) -> bool {
        self.confirmed.as_ref().is_some_and(|record| record.is_damaged)
    }
}

pub struct Monitor {
    /// Its mutex is taken after that of `commits`.
    lock_file: Mutex<LockFile>,
    copy_path: PathBuf,
    sync_to_disk: AtomicBool,
    commits: Mutex<Commits>,
    /// A copy of the record's flag, readable during a sync.
    is_damaged: AtomicBool,
    has_failed_read: AtomicBool,
    /// See [`crate::Options::accept_loss`].
    pub accepts_loss: AtomicBool,
    pub(super) wal_frames: Mutex<WalFrames>,
    pub(super) page_table: RwLock<PageTable>,
    first_page_lock: Mutex<()>,
}

impl Monitor {
    /// Takes the store's advisory lock. The kernel releases it when the file closes or the process dies.
    pub fn lock_directory(directory: &Path, sync_to_disk: bool) -> Result<Self> {
        let copy_path = std::path::absolute(directory.join(COPY_FILE))?;
        let (lock_file, commits) = load_commits(directory, &copy_path, sync_to_disk)?;
        Ok(Self {
            lock_file: Mutex::new(lock_file),
            copy_path,
            sync_to_disk: sync_to_disk.into(),
            is_damaged: commits.is_damaged().into(),
            commits: Mutex::new(commits),
            has_failed_read: false.into(),
            accepts_loss: false.into(),
            wal_frames: Mutex::default(),
            first_page_lock: Mutex::new(()),
            page_table: RwLock::new(PageTable::new(&std::path::absolute(directory)?)),
        })
    }

    /// Releases the lock and forgets the record, so that nothing writes it. No connection may be open.
    pub fn unlock_directory(&self) -> io::Result<()> {
        let mut commits = self.commits.lock();
        if let Some(record) = commits.confirmed.as_ref().filter(|_| commits.is_copy_removed) {
            record.write_copy(&self.copy_path, &Default::default(), false);
        }
        if let Err(error) = self.discard_outdated_file(&mut commits) {
            tracing::warn!(%error, "{LOCK_FILE} may name a failed commit");
        }
        *commits = Commits::default();
        self.lock_file.lock().unlock()
    }

    /// Undoes [`Self::unlock_directory`]. Another process may have changed or replaced any file.
    pub fn relock_directory(&self, directory: &Path) -> Result<()> {
        let (lock_file, commits) = load_commits(directory, &self.copy_path, self.is_sync_enabled())?;
        *self.wal_frames.lock() = WalFrames::default();
        self.page_table.write().clear_entries();
        self.has_failed_read.store(false, SeqCst);
        self.is_damaged.store(commits.is_damaged(), SeqCst);
        *self.lock_file.lock() = lock_file;
        *self.commits.lock() = commits;
        Ok(())
    }

    pub fn is_sync_enabled(&self) -> bool {
        self.sync_to_disk.load(SeqCst)
    }

    pub fn set_sync_enabled(&self, is_enabled: bool) {
        self.sync_to_disk.store(is_enabled, SeqCst);
    }

    pub(super) fn get_record(&self) -> Option<CommitRecord> {
        self.commits.lock().confirmed.clone()
    }

    /// Returns `None` if the store cannot show which commit it confirmed last.
    pub fn get_witness(&self) -> Option<Witness> {
        self.get_record().map(|record| record.witness)
    }

    /// Fails while the loaded record is not durable, because a retry that changes nothing would confirm its commit.
    pub fn sync_loaded_record(&self) -> io::Result<()> {
        let mut commits = self.commits.lock();
        if let Some(record) = commits.confirmed.as_ref().filter(|_| commits.is_file_unsynced) {
            record.write_file(&self.lock_file.lock(), true)?;
            commits.is_file_unsynced = false;
        }
        Ok(())
    }

    /// Runs `commit`, whose result `witness` summarizes.
    pub fn run_commit(&self, witness: Witness, commit: impl FnOnce() -> Result<()>) -> Result<()> {
        self.commits.lock().next_witness = Some(witness);
        let result = commit();
        self.commits.lock().next_witness = None;
        result
    }

    /// Confirms the synced commit that ends at `end`. If that fails, the commit must fail.
    pub(super) fn confirm_commit(&self, end: WalEnd) -> io::Result<()> {
        let mut commits = self.commits.lock();
        let witness = commits.next_witness.take();
        self.store_record(&mut commits, witness, WalStatus::Required(end))
    }

    /// Records that the database file is synced and has every commit. If that fails, the WAL must stay.
    pub(super) fn confirm_checkpoint(&self) -> io::Result<()> {
        self.store_page_table()?;
        self.store_record(&mut self.commits.lock(), None, WalStatus::Obsolete)
    }

    /// Records what an open has recovered, unless both files have that. A full disk postpones it to the first write.
    pub fn confirm_recovery(&self, witness: Witness, end: Option<WalEnd>, wal_path: &Path) {
        let mut commits = self.commits.lock();
        let is_current =
            |record: &CommitRecord| record.wal.is_some() && record.witness.commit_count == witness.commit_count;
        if commits.confirmed.as_ref().is_some_and(is_current) && self.copy_path.exists() {
            return;
        }
        // A killed process may not have synced its last commit.
        let result = end
            .filter(|_| self.is_sync_enabled())
            .map_or(Ok(()), |_| File::options().write(true).open(wal_path)?.sync_data());
        let status = end.map_or(WalStatus::Obsolete, WalStatus::Required);
        if let Err(error) = result.and_then(|()| self.store_record(&mut commits, Some(witness), status)) {
            tracing::debug!(%error, "the witness in {LOCK_FILE} stays behind the database");
        }
    }

    /// A `witness` of `None` keeps the current one.
    fn store_record(&self, commits: &mut Commits, witness: Option<Witness>, wal: WalStatus) -> io::Result<()> {
        let previous = commits.confirmed.clone().unwrap_or_default();
        let requires_wal = matches!(wal, WalStatus::Required(_));
        let witness = witness.unwrap_or(previous.witness);
        let (wal_digest, page_hashes) = match wal {
            WalStatus::Required(end) => self.wal_frames.lock().summarize_pages(end.frame_count),
            WalStatus::Obsolete => Default::default(),
        };
        let record = CommitRecord {
            witness,
            wal: Some(wal),
            wal_digest,
            replaced_salt: None,
            is_damaged: self.is_damaged(),
            is_inconsistent: previous.is_inconsistent,
            obsolete_document_hash: previous.obsolete_document_hash,
        };
        let result = record.write_file(&self.lock_file.lock(), self.is_sync_enabled());
        if let Err(error) = result {
            commits.is_file_outdated = true;
            let _ = self.rewrite_outdated_file(commits);
            return Err(error);
        }
        record.write_copy(&self.copy_path, &page_hashes, requires_wal && self.is_sync_enabled());
        (commits.confirmed, commits.is_file_outdated) = (Some(record), false);
        Ok(())
    }

    /// Fails while the lock file may name a failed commit, whose frames the next write would overwrite.
    pub(super) fn prepare_wal_write(&self) -> io::Result<()> {
        self.rewrite_outdated_file(&mut self.commits.lock())
    }

    fn rewrite_outdated_file(&self, commits: &mut Commits) -> io::Result<()> {
        if let Some(record) = commits.confirmed.as_ref().filter(|_| commits.is_file_outdated) {
            record.write_file(&self.lock_file.lock(), self.is_sync_enabled())?;
            commits.is_file_outdated = false;
        }
        Ok(())
    }

    /// Leaves only the copy if the lock file still names a failed commit, whose frames the close of the database has deleted.
    fn discard_outdated_file(&self, commits: &mut Commits) -> io::Result<()> {
        let path = self.copy_path.with_file_name(LOCK_FILE);
        match self.rewrite_outdated_file(commits) {
            // Without a copy the store would have no record at all, and the failed write may have changed nothing.
            Err(_) if CommitRecord::read_copy(&self.copy_path).is_ok_and(|copy| copy.is_none()) => {
                Err(io::Error::other(format!("it cannot be written, and {COPY_FILE} is missing or damaged")))
            }
            result => result.or_else(|_| self.lock_file.lock().set_len(0)).or_else(|_| fs::remove_file(path)),
        }
    }

    /// Frees an inode for the WAL until the close, unless only the copy has the record. Returns whether it did.
    pub fn remove_copy(&self) -> bool {
        let mut commits = self.commits.lock();
        commits.is_copy_removed = commits.confirmed.as_ref().is_some_and(|record| record.wal.is_some())
            && fs::remove_file(&self.copy_path).is_ok();
        commits.is_copy_removed
    }

    /// The repair reads the page again, and rebuilds the store only if that fails too.
    pub(super) fn record_failed_read(&self) {
        self.has_failed_read.store(true, SeqCst);
        self.set_damaged(true);
    }

    /// Takes the `error` of a transaction. Corruption that no check of a page has found also needs a rebuild.
    pub fn record_error(&self, error: &Error) {
        if error.is_corruption() && !self.is_damaged() {
            self.commits.lock().confirmed.iter_mut().for_each(|record| record.is_inconsistent = true);
            self.set_damaged(true);
        }
    }

    /// SQLite reports `EIO` as corruption.
    pub fn has_failed_read(&self) -> bool {
        self.has_failed_read.load(SeqCst)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(SeqCst)
    }

    pub fn set_damaged(&self, is_damaged: bool) {
        if self.is_damaged.swap(is_damaged, SeqCst) != is_damaged
            && let Some(record) = &mut self.commits.lock().confirmed
        {
            record.is_damaged = self.is_damaged();
            // A lost flag would make the next sync skip the repair.
            if let Err(error) = record.write_file(&self.lock_file.lock(), is_damaged && self.is_sync_enabled()) {
                tracing::debug!(%error, "cannot store the damage flag in {LOCK_FILE}");
            }
        }
    }

    pub(super) fn get_obsolete_document_hash(&self) -> Option<[u8; 8]> {
        self.commits.lock().confirmed.as_ref().map(|record| record.obsolete_document_hash)
    }

    /// Writes `hash` to the lock file without a sync. Returns whether it has done so.
    pub(super) fn set_obsolete_document_hash(&self, hash: [u8; 8]) -> bool {
        self.commits.lock().confirmed.as_mut().is_some_and(|record| {
            record.obsolete_document_hash = hash;
            record.write_file(&self.lock_file.lock(), false).is_ok()
        })
    }

    /// Excludes other accesses to the page. A new connection reads the first page before it takes the WAL's locks, so a
    /// checkpoint may write it meanwhile. SQLite's locks protect the other pages.
    pub(super) fn lock_page(&self, page_number: u32) -> Option<MutexGuard<'_, ()>> {
        (page_number == 1).then(|| self.first_page_lock.lock())
    }

    /// The store works without the table's file, so a failure only removes it.
    fn store_page_table(&self) -> io::Result<()> {
        let commit_count = self.get_witness().map_or(0, |witness| witness.commit_count);
        let file = self.page_table.write().write_file(commit_count);
        file.and_then(|file| if self.is_sync_enabled() { file.sync_data() } else { Ok(()) }).or_else(|error| {
            tracing::debug!(%error, "cannot store the page table");
            self.page_table.write().remove_file()
        })
    }

    pub(super) fn clear_page_table(&self) -> io::Result<()> {
        let mut table = self.page_table.write();
        table.clear_entries();
        table.remove_file()
    }

    /// Durably forgets the files, which are closed and about to be replaced.
    pub fn reset_files(&self) -> Result<()> {
        *self.wal_frames.lock() = WalFrames::default();
        self.clear_page_table()?;
        self.is_damaged.store(false, SeqCst);
        let mut commits = self.commits.lock();
        commits.confirmed.iter_mut().for_each(|record| record.is_inconsistent = false);
        Ok(self.store_record(&mut commits, Some(Witness::default()), WalStatus::Obsolete)?)
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        // Closing the file releases the lock too.
        let _ = self.unlock_directory();
    }
}

/// Takes the lock of `directory`, and reads its record.
fn load_commits(directory: &Path, copy_path: &Path, sync_to_disk: bool) -> Result<(LockFile, Commits)> {
    let path = directory.join(LOCK_FILE);
    let lock_file = LockFile::open(&path, File::options().create(true).truncate(false).read(true).write(true))?;
    match lock_file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Err(Error::Locked { directory: directory.to_owned() }),
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    let confirmed = CommitRecord::load(&lock_file, copy_path)?;
    let is_file_unsynced = sync_to_disk
        && confirmed.as_ref().is_some_and(|record| !record.is_copied(copy_path))
        && lock_file.sync_data().is_err();
    Ok((lock_file, Commits { confirmed, is_file_unsynced, ..Commits::default() }))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        fs::File,
        mem::ManuallyDrop,
        os::fd::{AsRawFd, FromRawFd, OwnedFd},
        sync::Arc,
    };

    use crate::{DeviceId, Options, Principal, Role, Store, action::MemoryGuard};

    #[test]
    fn a_commit_fails_unsaved_if_the_lock_file_cannot_be_synced() {
        let (directory, killed_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let store = Store::create(directory.path(), principal, &options).unwrap();
        let assert_keys = |expected: &[&str]| {
            for entry in directory.path().read_dir().unwrap().map(Result::unwrap) {
                std::fs::copy(entry.path(), killed_directory.path().join(entry.file_name())).unwrap();
            }
            for store in [&store, &Store::open(&killed_directory, &options).unwrap()] {
                assert_eq!(Vec::from_iter(store.list("").unwrap().items.into_iter().map(|item| item.key)), expected);
            }
        };
        let lock_file = || store.files.as_ref().unwrap().monitor.lock_file.lock();
        // SAFETY: the descriptor is open until the end of the test, and only `lock_file` closes it.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(lock_file().as_raw_fd()) });
        let mut redirect = |file: &File| rustix::io::dup2(file, &mut descriptor).unwrap();
        store.put("before", "saved").unwrap();
        let original = lock_file().try_clone().unwrap();
        // It accepts writes, and fails every sync.
        redirect(&File::create("/dev/null").unwrap());
        store.put("failed", "unsaved").unwrap_err();
        assert_keys(&["before"]);
        redirect(&original);
        store.put("later", "saved").unwrap();
        assert_keys(&["before", "later"]);
    }

    #[test]
    fn a_write_without_changes_fails_until_the_loaded_record_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        Store::create(directory.path(), principal, &options).unwrap().put("before", "saved").unwrap();
        // The record is then that of the copy. A FIFO fails every sync, and no other process shares its lock.
        let path = directory.path().join(super::LOCK_FILE);
        std::fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let store = Store::open(&directory, &options).unwrap();
        assert_eq!(store.list("").unwrap().items.len(), 1);
        let lock_file = || store.files.as_ref().unwrap().monitor.lock_file.lock();
        // SAFETY: the descriptor is open until the end of the test, and only `lock_file` closes it.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(lock_file().as_raw_fd()) });
        // It accepts writes, and fails every sync.
        rustix::io::dup2(File::create("/dev/null").unwrap(), &mut descriptor).unwrap();
        assert!(matches!(store.write(|_| Ok(())), Err(crate::Error::Io(_))));
        rustix::io::dup2(tempfile::tempfile().unwrap(), &mut descriptor).unwrap();
        store.write(|_| Ok(())).unwrap();
        assert_eq!(lock_file().metadata().unwrap().len(), 512);
    }

    #[test]
    fn a_lock_file_that_cannot_be_written_stays_if_it_has_no_copy() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        Store::create(directory.path(), principal, &options).unwrap().put("before", "saved").unwrap();
        let store = Store::open(&directory, &options).unwrap();
        // A full disk has failed the write of the copy, and now fails those of the lock file.
        let monitor = &store.files.as_ref().unwrap().monitor;
        std::fs::remove_file(&monitor.copy_path).unwrap();
        // SAFETY: the descriptor is open until the store is dropped, and only `lock_file` closes it.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(monitor.lock_file.lock().as_raw_fd()) });
        monitor.lock_file.lock().unlock().unwrap();
        rustix::io::dup2(File::create("/dev/full").unwrap(), &mut descriptor).unwrap();
        store.put("failed", "unsaved").unwrap_err();
        drop(store);
        let items = Store::open(&directory, &options).unwrap().list("").unwrap().items;
        assert_eq!(Vec::from_iter(items.into_iter().map(|item| item.key)), ["before"]);
    }

    #[test]
    fn a_lock_file_that_names_a_failed_commit_does_not_outlive_the_close() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let store = Store::create(directory.path(), principal, &options).unwrap();
        store.put("before", "saved").unwrap();
        drop(store);
        let store = Store::open(&directory, &options).unwrap();
        // The next commit's record is written, and its sync and every later write fail.
        let monitor = &store.files.as_ref().unwrap().monitor;
        let mut record = monitor.get_record().unwrap();
        record.witness.commit_count += 1;
        record.write_file(&monitor.lock_file.lock(), false).unwrap();
        // SAFETY: the descriptor is open until the store is dropped, and only `lock_file` closes it.
        let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(monitor.lock_file.lock().as_raw_fd()) });
        monitor.lock_file.lock().unlock().unwrap();
        rustix::io::dup2(File::create("/dev/full").unwrap(), &mut descriptor).unwrap();
        store.put("failed", "unsaved").unwrap_err();
        drop(store);
        let items = Store::open(&directory, &options).unwrap().list("").unwrap().items;
        assert_eq!(Vec::from_iter(items.into_iter().map(|item| item.key)), ["before"]);
    }
}
