//! The catalog: the durable state of every shard and household on the node.

use std::collections::BTreeMap;

use homestate_core::{Cursor, HouseholdId};
use homestate_fs::Location;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::file::{FileExtent, FileId, FileKind};
use crate::{outbox_index::OutboxIndex, shard_record::ShardRecord};

pub type Catalog = BTreeMap<u32, ShardEntry>;

#[derive(Debug, Default)]
pub struct ShardEntry {
    /// The households reflect exactly the Raft entries through this index.
    pub applied_index: u64,
    pub households: BTreeMap<HouseholdId, HouseholdEntry>,
    pub record: ShardRecord,
    pub outbox_index: OutboxIndex,
}

/// What a checkpoint changes in a [`ShardEntry`]. In version 2 of the catalog, `Index` is `()`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardUpdate<Index = Option<OutboxIndex>> {
    pub shard: u32,
    pub applied_index: u64,
    pub households: Vec<HouseholdEntry>,
    pub removed_households: Vec<HouseholdId>,
    pub record: Option<ShardRecord>,
    pub outbox_index: Index,
}

impl<Index> ShardUpdate<Index> {
    /// Returns the shard's entry and `outbox_index`, which it has not applied.
    pub fn apply_to(self, catalog: &mut Catalog) -> (&mut ShardEntry, Index) {
        let entry = catalog.entry(self.shard).or_default();
        entry.applied_index = self.applied_index;
        self.removed_households.iter().for_each(|id| _ = entry.households.remove(id));
        entry.households.extend(self.households.into_iter().map(|household| (household.id, household)));
        if let Some(record) = self.record {
            entry.record = record;
        }
        (entry, self.outbox_index)
    }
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
