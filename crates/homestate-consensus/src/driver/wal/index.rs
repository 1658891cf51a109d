//! What the WAL's frames add up to, and where each live item is. Writes and replay update it the same way.

use std::{collections::BTreeMap, sync::Arc};

use super::frame::{self, Record};
use crate::{
    ClusterMap, ShardId,
    node::{EntrySummary, StoredReplica, StoredState},
};

/// The number in a segment's file name. A file is reused for many segments.
pub(super) type FileId = u64;

/// An estimate of the bytes that an entry takes beyond its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 32;

#[derive(Clone, Copy)]
pub(super) struct EntryLocation {
    pub file: FileId,
    pub offset: u64,
    pub checksum: u32,
    pub summary: EntrySummary,
}

#[derive(Default)]
struct ShardIndex {
    /// The latest `Replica` or `Tombstone` record.
    state: Option<(FileId, Record)>,
    entries: BTreeMap<u64, EntryLocation>,
}

#[derive(Default)]
pub(super) struct Index {
    shards: BTreeMap<ShardId, ShardIndex>,
    map: Option<(FileId, Arc<ClusterMap>)>,
    time_ms: Option<(FileId, u64)>,
    /// The bytes of the live entries in each file. A file with none has no key.
    pub live_bytes: BTreeMap<FileId, u64>,
    /// The tombstones that have replaced a replica.
    pub removal_count: u64,
}

fn release_entry(live_bytes: &mut BTreeMap<FileId, u64>, location: EntryLocation) {
    let bytes = live_bytes.get_mut(&location.file).expect("a live entry is counted");
    *bytes -= u64::from(location.summary.length) + ENTRY_OVERHEAD_BYTES;
    if *bytes == 0 {
        live_bytes.remove(&location.file);
    }
}

impl Index {
    /// `body` is at `offset` in `file`. Returns `None` if it is malformed.
    pub fn apply_frame(&mut self, file: FileId, offset: u64, body: &[u8]) -> Option<()> {
        let mut remaining = body;
        while !remaining.is_empty() {
            let (record, payload, rest) = frame::decode_record(remaining)?;
            self.apply_record(record, file, offset + (body.len() - rest.len() - payload.len()) as u64, payload);
            remaining = rest;
        }
        Some(())
    }

    fn apply_record(&mut self, record: Record, file: FileId, offset: u64, payload: &[u8]) {
        let (shard, truncated_index) = match record {
            Record::Map(map) => return self.map = Some((file, map)),
            Record::Time(time_ms) => return self.time_ms = Some((file, time_ms)),
            Record::Commit { shard, index } => {
                let state = self.shards.get_mut(&shard).and_then(|contents| contents.state.as_mut());
                if let Some((_, Record::Replica { record, .. })) = state {
                    record.commit_index = index;
                }
                return;
            }
            Record::Entry { shard, position, is_membership, is_relocated, length } => {
                let entries = &mut self.shards.entry(shard).or_default().entries;
                if entries.last_key_value().is_some_and(|(last_index, _)| *last_index >= position.index) {
                    let replaced = position.index..=if is_relocated { position.index } else { u64::MAX };
                    let replaced = entries.extract_if(replaced, |_, _| true);
                    replaced.for_each(|(_, old)| release_entry(&mut self.live_bytes, old));
                }
                let summary = EntrySummary { term: position.term, length, is_membership };
                entries.insert(
                    position.index,
                    EntryLocation { file, offset, checksum: crc32fast::hash(payload), summary },
                );
                return *self.live_bytes.entry(file).or_default() += u64::from(length) + ENTRY_OVERHEAD_BYTES;
            }
            Record::Replica { shard, is_reset: false, ref record } => (shard, record.truncated.index),
            Record::Replica { shard, .. } | Record::Tombstone { shard, .. } => (shard, u64::MAX),
            Record::LegacyReplica { .. }
            | Record::LegacyTombstone { .. }
            | Record::Format3Replica { .. }
            | Record::Format3Tombstone { .. } => unreachable!("converted when decoded"),
        };
        let ShardIndex { state, entries } = self.shards.entry(shard).or_default();
        while let Some(first) = entries.first_entry().filter(|first| *first.key() <= truncated_index) {
            release_entry(&mut self.live_bytes, first.remove());
        }
        let was_replica = matches!(state, Some((_, Record::Replica { .. })));
        self.removal_count += u64::from(was_replica && matches!(record, Record::Tombstone { .. }));
        let record = match record {
            // A relocated copy of this record must keep the entries that were appended after it.
            Record::Replica { shard, record, .. } => Record::Replica { shard, is_reset: false, record },
            other => other,
        };
        *state = Some((file, record));
    }

    pub fn find_truncated_index(&self, shard: ShardId) -> Option<u64> {
        match &self.shards.get(&shard)?.state {
            Some((_, Record::Replica { record, .. })) => Some(record.truncated.index),
            _ => None,
        }
    }

    pub fn find_entry(&self, shard: ShardId, index: u64) -> Option<EntryLocation> {
        self.shards.get(&shard)?.entries.get(&index).copied()
    }

    /// The live records other than entries in `files`.
    pub fn list_records(&self, files: &[FileId]) -> Vec<Record> {
        let map = self.map.clone().map(|(file, map)| (file, Record::Map(map)));
        let time = self.time_ms.map(|(file, time_ms)| (file, Record::Time(time_ms)));
        let records = self.shards.values().filter_map(|shard| shard.state.as_ref()).chain(&map).chain(&time);
        records.filter(|(file, _)| files.contains(file)).map(|(_, record)| record.clone()).collect()
    }

    pub fn list_entries(&self, file: FileId) -> Vec<(ShardId, u64, EntryLocation)> {
        let entries = self
            .shards
            .iter()
            .flat_map(|(shard, contents)| contents.entries.iter().map(|(index, location)| (*shard, *index, *location)));
        entries.filter(|(_, _, location)| location.file == file).collect()
    }

    /// Returns `None` if a log has a gap.
    pub fn build_stored_state(&self) -> Option<StoredState> {
        let mut stored = StoredState {
            map: self.map.clone().map(|(_, map)| map),
            time_ms: self.time_ms.map(|(_, time_ms)| time_ms),
            ..StoredState::default()
        };
        for (&shard, contents) in &self.shards {
            match contents.state.clone()?.1 {
                Record::Replica { record, .. } => {
                    let indexes = (record.truncated.index + 1..).take(contents.entries.len());
                    let entries =
                        indexes.map(|index| Some(contents.entries.get(&index)?.summary)).collect::<Option<_>>()?;
                    stored.replicas.insert(shard, StoredReplica { record, entries });
                }
                Record::Tombstone { tombstone, .. } => drop(stored.tombstones.insert(shard, tombstone)),
                _ => unreachable!("not stored as a shard's state"),
            }
        }
        Some(stored)
    }
}
