//! The directory's lock, and what a store knows about its files from outside them.
//!
//! SQLite takes a damaged, truncated or missing WAL for an earlier end of the log. So each commit
//! also leaves a [`Witness`] in the lock file, after the commit's sync and without one of its own. A
//! witness can therefore lag the database, and is ahead of it only if the database has lost a commit.

use std::{
    fs::{File, TryLockError},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use homestate_core::{Position, knowledge::VersionVector};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::page::{self, Condition, Page};
use crate::{Error, Result};

pub const LOCK_FILE: &str = "store.lock";
/// One sector, which is written whole or not at all.
const WITNESS_BYTES: usize = 512;

/// A summary of the last commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witness {
    pub commit_count: u64,
    pub head: Position,
    /// The last versions of the actors that have a pending write, or of those that wrote last.
    pub pending: VersionVector,
}

pub struct Monitor {
    lock_file: File,
    witness: Mutex<Witness>,
    /// A page has failed its check since the last repair. It is stored with the witness.
    is_damaged: AtomicBool,
    /// By frame.
    wal_checksums: Mutex<Vec<Option<u64>>>,
}

impl Monitor {
    /// Takes the store's advisory lock. The kernel releases it when the file closes or the process dies.
    pub fn lock_directory(directory: &Path) -> Result<Self> {
        let path = directory.join(LOCK_FILE);
        let lock_file = File::options().create(true).truncate(false).read(true).write(true).open(path)?;
        match lock_file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked { directory: directory.to_owned() }),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        let mut bytes = [0; WITNESS_BYTES];
        let stored = lock_file.read_exact_at(&mut bytes, 0).ok().and_then(|()| super::decode_checked(&bytes));
        let (witness, is_damaged) = stored.unwrap_or_default();
        let (witness, is_damaged) = (Mutex::new(witness), AtomicBool::new(is_damaged));
        Ok(Self { lock_file, witness, is_damaged, wal_checksums: Mutex::default() })
    }

    pub fn get_witness(&self) -> Witness {
        self.witness.lock().clone()
    }

    pub fn record_commit(&self, witness: Witness) {
        *self.witness.lock() = witness;
        self.try_store_witness();
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(SeqCst)
    }

    pub fn set_damaged(&self, is_damaged: bool) {
        if self.is_damaged.swap(is_damaged, SeqCst) != is_damaged {
            self.try_store_witness();
        }
    }

    /// Durably forgets the files, which are closed and about to be replaced.
    pub fn reset_files(&self) -> Result<()> {
        (*self.witness.lock(), *self.wal_checksums.lock()) = Default::default();
        self.is_damaged.store(false, SeqCst);
        if self.lock_file.metadata()?.len() > 0 {
            self.lock_file.set_len(0)?;
            self.lock_file.sync_all()?;
        }
        Ok(())
    }

    fn try_store_witness(&self) {
        let witness = self.witness.lock();
        let result = super::encode_checked(&(&*witness, self.is_damaged())).and_then(|mut bytes| {
            bytes.resize(WITNESS_BYTES, 0);
            Ok(self.lock_file.write_all_at(&bytes, 0)?)
        });
        if let Err(error) = result {
            tracing::debug!(%error, "the witness in {LOCK_FILE} stays behind the database");
        }
    }

    /// `page` is `None` after a failed write.
    pub(super) fn record_wal_page(&self, index: usize, page: Option<&Page>) {
        let checksum = page.map(|page| page::compute_checksum(page, 0));
        let mut checksums = self.wal_checksums.lock();
        if checksums.len() <= index {
            checksums.resize(index + 1, None);
        }
        checksums[index] = checksum;
    }

    /// The first read of a frame from an earlier process is SQLite's recovery, which checks it.
    pub(super) fn check_wal_page(&self, index: usize, page: &mut Page) -> Condition {
        let expected = self.wal_checksums.lock().get(index).copied().flatten();
        match expected {
            Some(expected) => page::check_bytes(page, 0, expected),
            None => {
                self.record_wal_page(index, Some(page));
                Condition::Intact
            }
        }
    }
}

impl Drop for Monitor {
    /// Closing is not enough: a child process shares the descriptor between its fork and its exec.
    fn drop(&mut self) {
        let _ = self.lock_file.unlock();
    }
}
