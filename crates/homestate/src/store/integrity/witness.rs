//! The record of a store's last confirmed commit, which is kept outside SQLite's files.
//!
//! SQLite takes a damaged, truncated or missing WAL for an earlier end of the log, and recovers a commit whose sync
//! failed. So a commit succeeds only once the lock file durably names its last frame, and a checkpoint only once that
//! file says that the WAL is obsolete. A copy, which is synced only at the first commit of each WAL, replaces a lock
//! file that is damaged or missing.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use homestate_core::{Position, knowledge::VersionVector};
use serde::{Deserialize, Serialize};

use super::wal::WalEnd;

pub(super) const COPY_FILE: &str = "store.commit";
/// One sector, which is written whole or not at all.
const RECORD_BYTES: usize = 512;
/// Of [`CommitRecord::wal`] and its digest, which have their own checksum because an earlier release writes zeros there.
const WAL_STATUS_OFFSET: usize = 472;

/// A summary of the last commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witness {
    pub commit_count: u64,
    pub head: Position,
    /// The last versions of the actors that have a pending write, or of those that wrote last.
    pub pending: VersionVector,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum WalStatus {
    /// The database file has every confirmed commit.
    Obsolete,
    /// The confirmed commits end here.
    Required(WalEnd),
}

#[derive(Clone, Debug, Default)]
pub(super) struct CommitRecord {
    pub witness: Witness,
    /// `None` if `witness` may lag the last confirmed commit.
    pub wal: Option<WalStatus>,
    /// See [`super::wal_frames`].
    pub wal_digest: u64,
    /// A page has failed its check since the last repair.
    pub is_damaged: bool,
}

impl CommitRecord {
    /// Returns `None` if neither file has an intact record.
    pub fn load(lock_file: &File, copy_path: &Path) -> Option<Self> {
        let copy = File::open(copy_path).ok().and_then(|file| Self::read_file(&file));
        match (Self::read_file(lock_file), copy) {
            (Some(record), copy) if !copy.as_ref().is_some_and(|copy| copy.extends(&record)) => Some(record),
            (_, copy) => copy.map(|copy| Self { wal: None, ..copy }),
        }
    }

    /// Reports whether this record names a later commit in the same WAL as `other`.
    fn extends(&self, other: &Self) -> bool {
        matches!((self.wal, other.wal), (Some(WalStatus::Required(end)), Some(WalStatus::Required(other_end)))
            if end.salt == other_end.salt && end.frame_count > other_end.frame_count)
    }

    fn read_file(file: &File) -> Option<Self> {
        let mut bytes = [0; RECORD_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let (witness, is_damaged) = super::decode_checked(&bytes)?;
        let (wal, wal_digest) = super::decode_checked(&bytes[WAL_STATUS_OFFSET..]).unwrap_or_default();
        Some(Self { witness, wal, wal_digest, is_damaged })
    }

    pub fn write_file(&self, file: &File, sync_to_disk: bool) -> io::Result<()> {
        let mut bytes = super::encode_checked(&(&self.witness, self.is_damaged)).map_err(io::Error::other)?;
        assert!(bytes.len() <= WAL_STATUS_OFFSET, "a witness of at most 17 actors has {} bytes", bytes.len());
        bytes.resize(WAL_STATUS_OFFSET, 0);
        bytes.extend(super::encode_checked(&(self.wal, self.wal_digest)).map_err(io::Error::other)?);
        bytes.resize(RECORD_BYTES, 0);
        file.write_all_at(&bytes, 0)?;
        if sync_to_disk { file.sync_data() } else { Ok(()) }
    }

    /// The store works without the copy, so a failure only removes it.
    pub fn write_copy(&self, path: &Path, sync_to_disk: bool) {
        let file = File::options().create(true).truncate(false).write(true).mode(0o600).open(path);
        if let Err(error) = file.and_then(|file| self.write_file(&file, sync_to_disk)) {
            tracing::debug!(%error, "cannot write {COPY_FILE}");
            let _ = fs::remove_file(path);
        }
    }
}
