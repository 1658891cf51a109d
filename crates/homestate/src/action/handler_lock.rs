//! Shows that an effect's handler is running, even if the process that started it has ended.
//!
//! A device that passes an effect to another process creates the file first, and removes it if the effect ends unlocked. So a
//! handler either has its lock before a report of `failed` or `not_run`, or finds no file and does not start.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use sha2::{Digest, Sha256};

/// A lock on an empty file in the store's directory. It lasts until the file is removed, or every process has closed
/// the descriptor.
#[doc(hidden)]
pub struct HandlerLock {
    path: PathBuf,
    file: File,
}

fn build_path(store_directory: &Path, request_id: &str) -> PathBuf {
    let digest = Sha256::digest(request_id);
    store_directory
        .join(format!("handler-{:032x}.lock", u128::from_be_bytes(std::array::from_fn(|index| digest[index]))))
}

impl HandlerLock {
    /// `request_id` is that of the [`super::Effect`].
    pub fn acquire(store_directory: &Path, request_id: &str) -> io::Result<Self> {
        let path = build_path(store_directory, request_id);
        loop {
            let file = File::create(&path)?;
            file.lock_shared()?;
            // `revoke` may have removed the file before the lock.
            if path.try_exists()? {
                return Ok(Self { path, file });
            }
        }
    }

    /// Creates the file for [`Self::acquire_existing`], and returns its absolute path.
    pub fn create_file(store_directory: &Path, request_id: &str) -> io::Result<PathBuf> {
        let path = std::path::absolute(build_path(store_directory, request_id))?;
        File::create(&path).map(|_| path)
    }

    /// Fails with [`io::ErrorKind::NotFound`] after [`Self::revoke`]. The handler must then not start.
    pub fn acquire_existing(store_directory: &Path, request_id: &str) -> io::Result<Self> {
        let path = build_path(store_directory, request_id);
        let file = File::open(&path)?;
        match file.try_lock_shared() {
            Ok(()) => fs::metadata(&path).map(|_| Self { path, file }),
            Err(TryLockError::WouldBlock) => Err(io::ErrorKind::NotFound.into()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Returns the path of the locked file.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the locked file, for a child process to inherit.
    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Removes the file, so that no handler starts later. Returns false, and changes nothing, while a handler has the lock.
    pub fn revoke(store_directory: &Path, request_id: &str) -> bool {
        let path = build_path(store_directory, request_id);
        let Ok(file) = File::open(&path) else { return true };
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return false;
        }
        let _ = fs::remove_file(path);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_the_lock_or_the_revocation_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let path = HandlerLock::create_file(directory, "pay").unwrap();
        let lock = HandlerLock::acquire_existing(directory, "pay").unwrap();
        assert!(!HandlerLock::revoke(directory, "pay") && path.exists());
        // Another test's child process has a copy of the descriptor until its `exec`.
        #[cfg(unix)]
        lock.get_file().unlock().unwrap();
        drop(lock);
        assert!(HandlerLock::revoke(directory, "pay"));
        let error = HandlerLock::acquire_existing(directory, "pay").err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
    }
}
