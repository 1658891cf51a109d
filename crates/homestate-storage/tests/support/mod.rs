//! Builds appends, and compares a stored household with the in-memory reference log.

#![allow(dead_code, reason = "each test binary uses a subset")]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, HouseholdId, Position, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    log::{HouseholdLog, LogSource},
    memory_log::MemoryLog,
    record::{Append, Positions, Record},
    token::SelectorSet,
    view::ItemView,
};
use homestate_storage::{ShardExport, ShardImport, StorageOptions};

pub const SHARD: u32 = 3;
pub const HOUSEHOLD: HouseholdId = HouseholdId { shard: SHARD, suffix: 7 };

/// Returns the default options without background threads.
pub fn build_manual_options() -> StorageOptions {
    StorageOptions { checkpoint_interval: None, ..StorageOptions::default() }
}

/// Returns options under which a few dozen writes reach every background path.
pub fn build_tiny_options() -> StorageOptions {
    StorageOptions {
        max_tail_writes: 12,
        max_tail_records: 8,
        segment_bytes: 16 << 10,
        record_bytes: 1500,
        block_bytes: 96,
        retained_tombstone_count: 1,
        min_tombstone_age: std::time::Duration::ZERO,
        ..build_manual_options()
    }
}

#[derive(Clone, Debug)]
pub struct Write {
    pub key: String,
    pub operation: Operation,
    pub value: Vec<u8>,
    pub actor: u64,
    /// Bit `i` selects the key's `i`th live version.
    pub supersedes_mask: u8,
    pub ends_transaction: bool,
}

impl Write {
    pub fn put(key: impl Into<String>, value: impl Into<Vec<u8>>) -> Self {
        let (key, value) = (key.into(), value.into());
        Self { key, operation: Operation::Put, value, actor: 1, supersedes_mask: u8::MAX, ends_transaction: true }
    }

    pub fn delete(key: impl Into<String>) -> Self {
        Self { operation: Operation::Delete, ..Self::put(key, []) }
    }
}

/// Returns the append that adds one record for each element of `batches` to `log`.
pub fn build_append(log: &mut dyn HouseholdLog, epoch: u64, batches: &[Vec<Write>]) -> Append {
    let mut next_position = log.get_head().unwrap().position + 1;
    let (mut sequences, mut live_versions) = (BTreeMap::new(), BTreeMap::new());
    let mut records = Vec::new();
    for writes in batches {
        let mut builder = BatchBuilder::default();
        for write in writes {
            let actor = ActorId(write.actor.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let sequence = sequences.entry(actor).or_insert_with(|| log.get_highest_sequence(actor).unwrap());
            *sequence += 1;
            let version = Version { actor, sequence: *sequence };
            let live =
                live_versions.entry(&write.key).or_insert_with(|| log.get_item(&write.key).unwrap().get_version_ids());
            let selected = live.iter().enumerate().filter(|(index, _)| write.supersedes_mask >> (index % 8) & 1 == 1);
            let header = WriteHeader {
                version,
                device: DeviceId(write.actor + 100),
                operation: write.operation,
                key: &write.key,
                supersedes: selected.map(|(_, version)| *version).collect(),
                read_position: next_position / 2,
                timestamp_ms: version.sequence as i64 * 1000 - 5000,
                ends_transaction: write.ends_transaction,
            };
            live.retain(|version| !header.supersedes.contains(version));
            live.extend((write.operation != Operation::Retire).then_some(version));
            builder.push(&header, if write.operation == Operation::Put { &write.value } else { &[] });
        }
        records.push(Record {
            positions: Positions::new_contiguous(next_position, writes.len()),
            batch: builder.finish(),
        });
        next_position += writes.len() as u64;
    }
    Append { epoch: EpochId(epoch), records }
}

/// Returns bytes that do not compress, the same for the same `seed`.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

pub fn get_household_file_bytes(directory: &Path) -> u64 {
    list_files(&directory.join("households")).iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Returns each write after `after` as text, and whether it ends a transaction.
fn read_writes(log: &mut dyn HouseholdLog, after: Position, max_bytes: usize) -> BTreeMap<Position, (String, bool)> {
    let (mut writes, mut cursor) = (BTreeMap::new(), after);
    loop {
        let records = log.read_records(cursor, max_bytes).unwrap();
        if records.is_empty() {
            return writes;
        }
        for record in records {
            assert!(record.positions.get_last() > cursor, "a record ends at or before {cursor}");
            let result = record.visit_writes(|position, entry, value| {
                let header = WriteHeader { ends_transaction: true, ..entry.header.clone() };
                let text = format!("{header:?} {}", crc32fast::hash(value));
                if position > cursor {
                    writes.insert(position, (text, entry.header.ends_transaction));
                }
                Ok::<_, homestate_core::Error>(())
            });
            result.unwrap();
            cursor = record.positions.get_last();
        }
    }
}

fn scan_versions(log: &mut dyn HouseholdLog, after: Position, selectors: &SelectorSet<'_>) -> BTreeSet<Version> {
    let mut versions = BTreeSet::new();
    log.scan_changes(after, selectors, &mut |_, version, _| assert!(versions.insert(version))).unwrap();
    versions
}

/// Checks every method of `actual` against `expected`, which was never compacted.
pub fn assert_logs_match(actual: &mut dyn HouseholdLog, expected: &mut MemoryLog, keys: &[String]) {
    let head = expected.get_head().unwrap();
    assert_eq!(actual.get_knowledge(), expected.get_knowledge());
    assert_eq!(actual.get_epochs(), expected.get_epochs());
    let live_positions = expected.get_live_positions().unwrap();
    // Reading the live positions loads the deferred records, so the items are read in both ways.
    for _ in 0..2 {
        for key in keys {
            assert_eq!(actual.get_item(key), expected.get_item(key), "key {key:?}");
        }
        assert_eq!(actual.get_live_positions().unwrap(), live_positions);
    }
    let after_keys = [None, keys.first(), keys.get(keys.len() / 2), keys.last()];
    for (index, prefix) in ["", "a/", "b/1", "\0", "\0a/", "missing"].into_iter().enumerate() {
        for (after_key, limit) in after_keys.iter().zip([usize::MAX, 3, 1 + index, 0]) {
            let after_key = after_key.map(String::as_str);
            assert_eq!(actual.list_items(prefix, after_key, limit), expected.list_items(prefix, after_key, limit));
        }
    }

    for live in expected.iter_items().flat_map(|item| item.versions.clone()).take(50) {
        let origin = actual.find_write_origin(live.position.unwrap()).unwrap();
        assert_eq!(origin, Some((live.device, live.timestamp_ms)), "the origin of {}", live.version);
    }

    let horizon = actual.get_compaction_horizon().unwrap();
    assert!(horizon <= head.position);
    let live_versions: BTreeSet<_> = expected.iter_items().flat_map(|item| item.get_version_ids()).collect();
    for after in [0, head.position / 2, horizon, head.position.saturating_sub(2), head.position] {
        let cursor = expected.get_epochs().unwrap().get_cursor(after);
        assert!(actual.contains_cursor(cursor).unwrap());
        assert!(!actual.contains_cursor(Cursor { epoch: EpochId(u64::MAX), ..cursor }).unwrap());

        let actual_writes = read_writes(actual, after, after as usize % 3 * 700);
        let expected_writes = read_writes(expected, after, usize::MAX);
        assert!(actual_writes.keys().all(|position| expected_writes.contains_key(position)));
        for (position, (text, ends_transaction)) in &expected_writes {
            match actual_writes.get(position) {
                Some(write) => assert!(write.0 == *text && (*position <= horizon || write.1 == *ends_transaction)),
                None => assert!(*position <= horizon && !live_positions.contains(*position), "{position} is missing"),
            }
        }

        let selected_keys = keys.iter().step_by(3).map(|key| key.as_bytes()).collect();
        let selectors = SelectorSet { keys: selected_keys, prefixes: vec!["a/"] };
        let (actual_scan, expected_scan) =
            (scan_versions(actual, after, &selectors), scan_versions(expected, after, &selectors));
        assert!(actual_scan.is_subset(&expected_scan));
        assert!(expected_scan.intersection(&live_versions).all(|version| actual_scan.contains(version)));

        let actual_actors = actual.get_actor_changes(after).unwrap();
        assert!(actual_actors.iter().all(|entry| entry.position > after && entry.position <= head.position));
        for entry in expected.get_actor_changes(after).unwrap() {
            let found = actual_actors.iter().find(|other| other.actor == entry.actor).expect("an actor is missing");
            assert!(
                (found.device, found.sequence) == (entry.device, entry.sequence) && found.position >= entry.position
            );
            assert_eq!(actual.get_highest_sequence(entry.actor).unwrap(), entry.sequence);
        }
        actual.is_mostly_superseded(after).unwrap();
    }
    assert!(!actual.contains_cursor(Cursor { position: head.position + 1, ..head }).unwrap());
    // Storage counts 12 bytes for each write's version and lengths.
    assert_eq!(actual.count_live_bytes(0).unwrap(), expected.count_live_bytes(0).unwrap() + 12 * live_positions.len());
    assert_eq!(actual.get_highest_sequence(ActorId(12345)).unwrap(), 0);

    let tombstones = actual.find_purgeable_tombstones(usize::MAX).unwrap();
    assert!(tombstones.is_sorted_by_key(|tombstone| tombstone.position));
    for tombstone in tombstones {
        let item = expected.get_item(&tombstone.key).unwrap();
        let identity = (tombstone.version, Some(tombstone.position));
        assert!(item.is_absent() && item.versions.iter().any(|live| (live.version, live.position) == identity));
    }
}

pub fn copy_stream(export: &ShardExport, import: &mut ShardImport) {
    while import.get_offset() < export.get_length() {
        let offset = import.get_offset();
        import.write_chunk(offset, &export.read_chunk(offset, 1 << 20).unwrap()).unwrap();
    }
}
