//! Shows that an effect's handler is running, even if the process that started it has ended.

use std::{
    fs::{File, TryLockError},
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
        let file = File::create(&path)?;
        file.lock_shared()?;
        Ok(Self { path, file })
    }

    /// Returns the path of the locked file.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the locked file, for a child process to inherit.
    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub(super) fn is_held(store_directory: &Path, request_id: &str) -> bool {
        let file = File::open(build_path(store_directory, request_id));
        file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }
}
