//! Simulates a power loss by discarding everything that a process wrote but did not sync.
//!
//! SIGKILL keeps the page cache, so it cannot show a missing `fsync`. A process that is started
//! with `LD_PRELOAD` set to [`install_library`]'s result logs how to undo each change under a
//! [`TrackedDirectory`]. After a power loss:
//!
//! - a file has the contents and size of its last `fsync`, `fdatasync`, `O_DSYNC` write or `syncfs`;
//! - a new file or directory exists if it, its parent or something in it was synced, as on ext4,
//!   XFS and Btrfs;
//! - a rename or an unlink persists only if its directory was synced.
//!
//! Limits: one process writes a tracked directory at a time. `rmdir` is durable at once. `syncfs`
//! counts only on a descriptor under the directory. Writes through `mmap`, `io_uring` or raw
//! system calls are not intercepted. The undo log, and the space of removed files, grow until the
//! next power loss.

mod log;
mod undo;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/intercept.so"));
const LIBRARY_NAME: &str = "libhomestate_powerloss.so";

/// Seeds a missing `fsync`, to test a test: if the writer's environment has this variable, no sync
/// counts in a tracked directory whose path contains its value.
pub const IGNORE_SYNCS_VARIABLE: &str = "HOMESTATE_POWERLOSS_IGNORE_SYNCS";

/// A power loss could not be prepared or applied.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("power loss simulation requires 64-bit Linux with glibc")]
    UnsupportedPlatform,
    #[error("{path}: {source}")]
    Io { path: PathBuf, source: io::Error },
}

fn run_io<T>(path: &Path, operation: impl FnOnce() -> io::Result<T>) -> Result<T, Error> {
    operation().map_err(|source| Error::Io { path: path.to_owned(), source })
}

/// Writes the intercepting library into `directory` and returns the value for `LD_PRELOAD`.
pub fn install_library(directory: &Path) -> Result<PathBuf, Error> {
    if LIBRARY.is_empty() {
        return Err(Error::UnsupportedPlatform);
    }
    run_io(directory, || {
        fs::create_dir_all(directory)?;
        let path = directory.canonicalize()?.join(LIBRARY_NAME);
        // Running processes may have an earlier copy mapped, so it is replaced and not rewritten.
        let temporary_path = path.with_extension(format!("{}.tmp", std::process::id()));
        fs::write(&temporary_path, LIBRARY)?;
        fs::rename(temporary_path, &path)?;
        Ok(path)
    })
}

/// Returns the value for `LD_PRELOAD` that adds `library` to those of this process's environment.
pub fn build_preload_list(library: &Path) -> OsString {
    let mut list = library.as_os_str().to_owned();
    if let Some(inherited) = std::env::var_os("LD_PRELOAD") {
        list.extend([":".into(), inherited]);
    }
    list
}

/// Reports whether process `pid` has the library. The loader only warns if it cannot preload it,
/// and a power loss then discards nothing.
pub fn is_library_loaded(pid: u32) -> Result<bool, Error> {
    let path = PathBuf::from(format!("/proc/{pid}/maps"));
    run_io(&path, || Ok(String::from_utf8_lossy(&fs::read(&path)?).contains(LIBRARY_NAME)))
}

/// What a power loss discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiscardSummary {
    /// Changes and syncs that were logged. It is 0 if the writer ran without the library.
    pub intercepted_count: u64,
    /// Bytes that were restored or truncated.
    pub discarded_bytes: u64,
    /// Creations, renames and unlinks that were reverted.
    pub reverted_entry_count: u64,
}

/// A directory whose changes are logged in its sibling `<directory>.undo`, until this is dropped.
#[derive(Debug)]
pub struct TrackedDirectory {
    directory: PathBuf,
    undo_directory: PathBuf,
}

impl TrackedDirectory {
    /// Starts tracking, also in running processes. The current contents count as synced.
    pub fn start(directory: &Path) -> Result<Self, Error> {
        run_io(directory, || {
            fs::create_dir_all(directory)?;
            let directory = directory.canonicalize()?;
            let mut undo_directory = directory.clone().into_os_string();
            undo_directory.push(".undo");
            let tracked = Self { directory, undo_directory: undo_directory.into() };
            tracked.reset_log()?;
            Ok(tracked)
        })
    }

    /// Makes every later change and sync under the directory fail with `EIO`. Use it for a store
    /// inside a process that keeps running, then close the store.
    pub fn cut_power(&self) -> Result<(), Error> {
        run_io(&self.undo_directory, || fs::write(self.undo_directory.join("powered-off"), []))
    }

    /// Reverts the unsynced changes and restores power. Tracking continues.
    ///
    /// The writer must have exited or, after [`Self::cut_power`], closed its files.
    pub fn discard_unsynced_writes(&self) -> Result<DiscardSummary, Error> {
        run_io(&self.directory, || {
            let log_path = self.undo_directory.join("log");
            let log = fs::read(&log_path)?;
            // This process may have the library loaded, which must not log the undo itself.
            fs::remove_file(log_path)?;
            let records = log::decode_records(&log)?;
            let summary = undo::revert_unsynced_changes(&self.directory, &self.undo_directory, &records)?;
            self.reset_log()?;
            Ok(summary)
        })
    }

    /// Counts the syncs under the directory since the last power loss or reset.
    pub fn count_syncs(&self) -> Result<usize, Error> {
        run_io(&self.undo_directory, || {
            let log = fs::read(self.undo_directory.join("log"))?;
            let is_sync =
                |record: &&log::Record| matches!(record.change, log::Change::Sync { .. } | log::Change::SyncAll { .. });
            Ok(log::decode_records(&log)?.iter().filter(is_sync).count())
        })
    }

    /// Forgets all logged changes. Call it after deleting or replacing the directory.
    pub fn reset(&self) -> Result<(), Error> {
        run_io(&self.undo_directory, || self.reset_log())
    }

    fn reset_log(&self) -> io::Result<()> {
        if self.undo_directory.exists() {
            fs::remove_dir_all(&self.undo_directory)?;
        }
        fs::create_dir(&self.undo_directory)?;
        fs::write(self.undo_directory.join("log"), [])
    }
}

impl Drop for TrackedDirectory {
    fn drop(&mut self) {
        // A leftover undo directory only costs space, and the next `start` replaces it.
        let _ = fs::remove_dir_all(&self.undo_directory);
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/checker.md")]
struct CheckerPage;
