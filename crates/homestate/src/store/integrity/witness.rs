//! The record of a store's last confirmed commit, which is kept outside SQLite's files.
//!
//! SQLite takes a damaged, truncated or missing WAL for an earlier end of the log, and recovers a commit whose sync
//! failed. So a commit succeeds only once the lock file durably names its last frame, and a checkpoint only once that
//! file says that the WAL is obsolete. A copy, which is also synced at each commit, replaces a lock file that is
//! damaged or missing. After its record, the copy lists the pages of the WAL.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use homestate_core::{Position, knowledge::VersionVector};
use serde::{Deserialize, Serialize};

use super::{
    read_errors::read_bytes_at,
    wal::{Salt, WalEnd},
    wal_frames::PageHashes,
};
use crate::platform::{FileExt, build_private_options};

pub(super) const COPY_FILE: &str = "store.commit";
/// One sector, which is written whole or not at all.
const RECORD_BYTES: usize = 512;
/// Of [`CommitRecord::wal`] and its digest, which have their own checksum because an earlier release writes zeros there.
const WAL_STATUS_OFFSET: usize = 472;
/// Of [`CommitRecord::is_inconsistent`], which has its own checksum for the same reason.
const INCONSISTENCY_OFFSET: usize = 460;
/// Of [`CommitRecord::obsolete_document_hash`], likewise.
const OBSOLETE_HASH_OFFSET: usize = 444;

/// A summary of the last commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witness {
    pub commit_count: u64,
    pub head: Position,
    /// The last versions of the actors that have a pending write, or of those that wrote last.
    pub pending: VersionVector,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The WAL that the copy names, if an earlier release's lock file has been restored beside it.
    pub replaced_salt: Option<Salt>,
    /// A page has failed its check since the last repair.
    pub is_damaged: bool,
    /// Pages that pass their checks have contradicted each other since the last rebuild.
    pub is_inconsistent: bool,
    /// See [`crate::Store::mark_document_obsolete`].
    pub obsolete_document_hash: [u8; 8],
}

impl CommitRecord {
    /// Returns `None` if both files are damaged or missing. Fails if neither has a record and one cannot be read.
    pub fn load(lock_file: &File, copy_path: &Path) -> io::Result<Option<Self>> {
        Ok(match (Self::read_file(lock_file), Self::read_copy(copy_path)) {
            (Ok(Some(record)), Ok(Some(copy))) if !copy.extends(&record) => match (record.wal, copy.wal) {
                (None, Some(WalStatus::Required(end))) => Some(Self { replaced_salt: Some(end.salt), ..record }),
                _ => Some(record),
            },
            (_, Ok(Some(copy))) => Some(Self { wal: None, ..copy }),
            (Ok(Some(record)), _) => Some(record),
            (record, copy) => record.and(copy)?,
        })
    }

    /// Reports whether the copy has this record. It is written after the lock file's sync, so the record is then durable.
    pub fn is_copied(&self, copy_path: &Path) -> bool {
        let is_same = |copy: Self| copy.wal == self.wal && copy.witness.commit_count == self.witness.commit_count;
        self.wal.is_some() && Self::read_copy(copy_path).is_ok_and(|copy| copy.is_some_and(is_same))
    }

    /// Reports whether this record names a later commit in the same WAL as `other`.
    fn extends(&self, other: &Self) -> bool {
        matches!((self.wal, other.wal), (Some(WalStatus::Required(end)), Some(WalStatus::Required(other_end)))
            if end.salt == other_end.salt && end.frame_count > other_end.frame_count)
    }

    pub fn read_copy(path: &Path) -> io::Result<Option<Self>> {
        super::open_existing(path)?.as_ref().map_or(Ok(None), Self::read_file)
    }

    fn read_file(file: &File) -> io::Result<Option<Self>> {
        let mut bytes = [0; RECORD_BYTES];
        read_bytes_at(file, &mut bytes, 0)?;
        let (wal, wal_digest) = super::decode_checked(&bytes[WAL_STATUS_OFFSET..]).unwrap_or_default();
        let is_inconsistent = super::decode_checked(&bytes[INCONSISTENCY_OFFSET..]).unwrap_or(false);
        let obsolete_document_hash = super::decode_checked(&bytes[OBSOLETE_HASH_OFFSET..]).unwrap_or_default();
        let build_record = |(witness, is_damaged)| Self {
            witness,
            wal,
            wal_digest,
            replaced_salt: None,
            is_damaged,
            is_inconsistent,
            obsolete_document_hash,
        };
        Ok(super::decode_checked(&bytes).map(build_record))
    }

    pub fn write_file(&self, file: &File, sync_to_disk: bool) -> io::Result<()> {
        let mut bytes = super::encode_checked(&(&self.witness, self.is_damaged)).map_err(io::Error::other)?;
        assert!(bytes.len() <= OBSOLETE_HASH_OFFSET, "a witness of at most 17 actors has {} bytes", bytes.len());
        bytes.resize(OBSOLETE_HASH_OFFSET, 0);
        bytes.extend(super::encode_checked(&self.obsolete_document_hash).map_err(io::Error::other)?);
        bytes.resize(INCONSISTENCY_OFFSET, 0);
        bytes.extend(super::encode_checked(&self.is_inconsistent).map_err(io::Error::other)?);
        bytes.resize(WAL_STATUS_OFFSET, 0);
        bytes.extend(super::encode_checked(&(self.wal, self.wal_digest)).map_err(io::Error::other)?);
        bytes.resize(RECORD_BYTES, 0);
        file.write_all_at(&bytes, 0)?;
        if sync_to_disk { file.sync_data() } else { Ok(()) }
    }

    /// The store works without the copy, so a failure only removes it.
    pub fn write_copy(&self, path: &Path, page_hashes: &PageHashes, sync_to_disk: bool) {
        let file = build_private_options().open(path);
        let result = file.and_then(|file| self.write_file(&file, sync_to_disk).map(|()| file));
        let result = result.inspect_err(|_| drop(fs::remove_file(path)));
        if let Err(error) = result.and_then(|file| self.write_page_hashes(&file, page_hashes)) {
            tracing::debug!(%error, "cannot write {COPY_FILE}");
        }
    }

    fn write_page_hashes(&self, copy: &File, page_hashes: &PageHashes) -> io::Result<()> {
        if page_hashes.is_empty() {
            return copy.set_len(RECORD_BYTES as u64);
        }
        let bytes = super::encode_checked(&(self.wal_digest, page_hashes)).map_err(io::Error::other)?;
        copy.write_all_at(&bytes, RECORD_BYTES as u64)
    }

    /// Returns `None` unless the copy lists the pages of exactly this record's WAL.
    pub fn read_page_hashes(&self, copy_path: &Path) -> Option<PageHashes> {
        let (wal_digest, page_hashes): (u64, _) =
            super::decode_checked(fs::read(copy_path).ok()?.get(RECORD_BYTES..)?)?;
        (wal_digest == self.wal_digest).then_some(page_hashes)
    }
}
