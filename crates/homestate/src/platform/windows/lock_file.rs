//! A file whose lock ends with the process that took it.
//!
//! Windows enforces locks, so [`File::lock`] would keep a backup program from reading the file. This lock covers one byte
//! far beyond its end.

use std::{
    fs::{File, OpenOptions, TryLockError},
    io,
    ops::Deref,
    os::windows::io::AsRawHandle,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use windows_sys::Win32::{
    Foundation::ERROR_LOCK_VIOLATION,
    Storage::FileSystem::{LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, LockFileEx, UnlockFile},
    System::IO::OVERLAPPED,
};

use super::{check_result, files::build_private_options};

/// The upper 32 bits of the locked byte's offset.
const LOCK_OFFSET_HIGH: u32 = 1 << 30;
/// A directory cannot be locked, so this file in it is.
const DIRECTORY_LOCK_NAME: &str = "lock";

pub(crate) struct LockFile {
    file: File,
    /// Windows refuses a repeated unlock.
    is_locked: AtomicBool,
}

impl LockFile {
    /// Opens `path` without locking it.
    pub fn open(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        options.open(path).map(|file| Self { file, is_locked: false.into() })
    }

    /// Opens the lock of the existing directory at `path`, without locking it.
    pub fn open_directory(path: &Path) -> io::Result<Self> {
        Self::open(&path.join(DIRECTORY_LOCK_NAME), &build_private_options())
    }

    pub fn lock(&self) -> io::Result<()> {
        self.lock_byte(LOCKFILE_EXCLUSIVE_LOCK)
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.lock_byte(LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY).map_err(|error| {
            let is_locked = error.raw_os_error() == Some(ERROR_LOCK_VIOLATION as i32);
            if is_locked { TryLockError::WouldBlock } else { TryLockError::Error(error) }
        })
    }

    pub fn unlock(&self) -> io::Result<()> {
        if !self.is_locked.swap(false, SeqCst) {
            return Ok(());
        }
        // SAFETY: the handle is open.
        check_result(unsafe { UnlockFile(self.file.as_raw_handle(), 0, LOCK_OFFSET_HIGH, 1, 0) })
    }

    fn lock_byte(&self, flags: u32) -> io::Result<()> {
        let mut position = OVERLAPPED::default();
        position.Anonymous.Anonymous.OffsetHigh = LOCK_OFFSET_HIGH;
        // SAFETY: the handle is open and synchronous, so the call does not use `position` after it returns.
        check_result(unsafe { LockFileEx(self.file.as_raw_handle(), flags, 0, 1, 0, &mut position) })?;
        self.is_locked.store(true, SeqCst);
        Ok(())
    }
}

impl Deref for LockFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

impl Drop for LockFile {
    fn drop(&mut self) {
        // After a close alone, Windows may release the lock later.
        let _ = self.unlock();
    }
}
