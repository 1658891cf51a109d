//! The error type of the storage engine.

use std::{
    fmt::Display,
    io,
    path::{Path, PathBuf},
};

use homestate_core::HouseholdId;
use homestate_fs::{FileSystem, OpenMode, is_medium_error};

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    /// Data that a checkpoint made durable is missing or damaged. The household must be repaired.
    #[error("{path} is corrupt: {cause}")]
    Corrupt { path: PathBuf, cause: String },
    #[error("{path} has format version {version}, which this release does not read")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("another process has opened {path}")]
    Locked { path: PathBuf },
    /// After a failed sync the kernel may have discarded written data, so only a restart is safe.
    #[error("a disk sync failed earlier ({0}); a restart of the node replays the Raft log")]
    SyncFailed(String),
    #[error("household {0} was deleted or replaced on this node")]
    HouseholdRemoved(HouseholdId),
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
    #[error("the values of an item have {0} bytes, which exceeds the limit of this read")]
    ItemTooLarge(usize),
    #[error("it needs {required_bytes} bytes of disk space, and may use only {usable_bytes}")]
    NoSpace { required_bytes: u64, usable_bytes: u64 },
    #[error("it needs {required_count} inodes, and may use only {usable_count}")]
    NoInodes { required_count: u64, usable_count: u64 },
    #[error("the maintenance of household {0} panicked")]
    Panic(HouseholdId),
}

impl StorageError {
    /// For an error about a household's file. The catalog's version covers those, so another one is a damaged header.
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::UnsupportedVersion { .. })
    }

    /// Turns an error of the medium into damage if reading the file again fails in the same way.
    pub(crate) fn confirm_damage(self, file_system: &dyn FileSystem) -> Self {
        match &self {
            Self::Io { path, source }
                if is_medium_error(source)
                    && reread_file(file_system, path).is_err_and(|error| is_medium_error(&error)) =>
            {
                Self::build_corrupt(path, source)
            }
            _ => self,
        }
    }

    pub(crate) fn build_corrupt(path: &Path, cause: impl Display) -> Self {
        Self::Corrupt { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// Bypasses the page cache, which may still have what the disk has lost.
fn reread_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    const STEP_BYTES: u64 = 1 << 20;
    let file = file_system.open_file(path, OpenMode::Read)?;
    let length = file.get_length()?;
    let mut offsets = (0..length).step_by(STEP_BYTES as usize);
    offsets.try_for_each(|offset| file.read_uncached(offset, STEP_BYTES.min(length - offset) as usize).map(drop))
}

impl From<StorageError> for homestate_core::Error {
    /// The result may reach a device or an HTTP client, so only the log gets a file's directory.
    fn from(mut error: StorageError) -> Self {
        use StorageError::*;
        let logged = error.to_string();
        if let Io { path, .. } | Corrupt { path, .. } | UnsupportedVersion { path, .. } | Locked { path } = &mut error {
            tracing::warn!("storage failure: {logged}");
            *path = path.file_name().unwrap_or_default().into();
        }
        Self::Storage(error.to_string())
    }
}

pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T>;

    /// For a file that the catalog names, so that missing bytes are corruption.
    fn with_committed_path(self, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|source| StorageError::Io { path: path.to_owned(), source })
    }

    fn with_committed_path(self, path: &Path) -> Result<T> {
        match self {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                Err(StorageError::build_corrupt(path, format_args!("the file is missing or truncated ({error})")))
            }
            other => other.with_path(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_for_a_client_names_no_directory() {
        let error = StorageError::build_corrupt(Path::new("/var/lib/homestate/catalog"), "a checksum differs");
        assert_eq!(
            homestate_core::Error::from(error),
            homestate_core::Error::Storage("catalog is corrupt: a checksum differs".into())
        );
    }
}
