//! The catalog: the durable state of every shard and household on the node.

use std::{io::ErrorKind, path::Path};

use homestate_core::{Cursor, HouseholdId};
use homestate_fs::Location;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    decode_document, decode_versioned_document, encode_versioned_document,
    file::{FileExtent, FileId, FileKind},
};
use crate::{Result, StorageError, error::PathContext, shard_record::ShardRecord};

pub const CATALOG_FILE_NAME: &str = "catalog";
const CATALOG_VERSION: u32 = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub shards: Vec<ShardEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ShardEntry {
    pub shard: u32,
    /// The households reflect exactly the Raft entries through this index.
    pub applied_index: u64,
    pub households: Vec<HouseholdEntry>,
    pub record: ShardRecord,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HouseholdEntry {
    pub id: HouseholdId,
    /// Distinguishes the directory from that of a deleted or replaced copy of the household.
    pub generation: u32,
    pub log: LogState,
}

/// The part of a household's log that has been written to its files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogState {
    pub head: Cursor,
    /// Present, and the household hidden, until its restore is published.
    pub restore_attempt: Option<u64>,
    pub manifest: Option<FileExtent>,
    /// The total length of the manifest and its files.
    pub indexed_bytes: u64,
    /// The items and tombstones in the index.
    pub indexed_key_count: u64,
    /// Oldest first. Only the last is appended to; the others are being indexed.
    pub tail: SmallVec<[TailFile; 1]>,
    /// The Unix time of the first write since superseded values were last erased.
    pub modified_since_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TailFile {
    /// A file of length 0 may not exist.
    pub file: FileExtent,
    pub frame_count: u64,
    pub write_count: u64,
}

impl TailFile {
    pub fn generate(directory: &Location) -> Self {
        Self {
            file: FileExtent { id: FileId::generate(directory, FileKind::Log), length: 0 },
            frame_count: 0,
            write_count: 0,
        }
    }
}

impl LogState {
    pub fn iter_tail_files(&self) -> impl Iterator<Item = FileExtent> + '_ {
        self.tail.iter().map(|tail| tail.file).filter(|file| file.length > 0)
    }

    pub fn get_tail_bytes(&self) -> u64 {
        self.iter_tail_files().map(|file| file.length).sum()
    }

    pub fn get_tail_frame_count(&self) -> u64 {
        self.tail.iter().map(|tail| tail.frame_count).sum()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.indexed_bytes + self.get_tail_bytes()
    }
}

impl Catalog {
    pub fn read(directory: &Location) -> Result<Option<Self>> {
        let path = directory.join(CATALOG_FILE_NAME);
        match path.read_file() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Self::decode(&path, &bytes.with_path(&path)?).map(Some),
        }
    }

    fn decode(path: &Path, bytes: &[u8]) -> Result<Self> {
        match decode_versioned_document(CATALOG_VERSION, path, bytes) {
            Err(StorageError::UnsupportedVersion { version: 1, .. }) => {
                let shards: Vec<(u32, u64, Vec<HouseholdEntry>)> = decode_document(path, bytes)?;
                let shards = shards.into_iter().map(|(shard, applied_index, households)| ShardEntry {
                    shard,
                    applied_index,
                    households,
                    record: ShardRecord::default(),
                });
                Ok(Self { shards: shards.collect() })
            }
            result => result,
        }
    }

    /// Replaces the catalog atomically and durably.
    pub fn write(&self, directory: &Location) -> Result<()> {
        let path = directory.join(CATALOG_FILE_NAME);
        let temporary_path = directory.join(format!("{CATALOG_FILE_NAME}.new"));
        let replace = || {
            temporary_path.write_file(&encode_versioned_document(CATALOG_VERSION, self))?.sync_data()?;
            temporary_path.rename_file(&path)?;
            directory.sync_directory()
        };
        replace().with_path(&path)
    }
}
