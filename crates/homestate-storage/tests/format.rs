//! Files written by each format version stay readable.

mod support;

use std::{
    fs,
    path::{Path, PathBuf},
};

use homestate_core::{memory_log::MemoryLog, record::Append};
use homestate_storage::{Storage, StorageOptions};
use support::*;
use tempfile::TempDir;

fn get_fixture_directory(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}"))
}

fn build_history() -> (MemoryLog, Vec<Append>) {
    let (mut log, mut appends) = (MemoryLog::default(), Vec::new());
    for (round, write_count) in [(1, 60), (2, 14), (3, 3)] {
        let writes = (0..write_count).map(|number: u64| {
            let key = format!("{}a/{:04}", if number.is_multiple_of(7) { "\0" } else { "" }, number * round % 50);
            let write = if number % 3 == 1 {
                Write::put(key, format!("value {round} ").repeat(20))
            } else {
                Write::delete(key)
            };
            Write { actor: round + number % 2, supersedes_mask: (number % 5) as u8, ..write }
        });
        appends.push(build_append(&mut log, round, &[writes.collect()]));
        log.apply(appends.last().unwrap()).unwrap();
    }
    (log, appends)
}

#[test]
fn version_1_is_readable() {
    check_fixture(get_fixture_directory(1));
}

#[test]
fn catalog_version_2_is_readable() {
    check_fixture(get_fixture_directory(1).with_file_name("catalog-v2"));
}

fn check_fixture(source: PathBuf) {
    let directory = TempDir::new().unwrap();
    for path in list_files(&source) {
        let copy = directory.path().join(path.strip_prefix(&source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    assert_eq!(storage.get_durable_index(SHARD), 3);
    assert_eq!(storage.list_outbox_candidates(SHARD).households, [(HOUSEHOLD, true)]);
    let mut expected = build_history().0;
    let keys: Vec<_> = expected.iter_items().map(|item| item.key).collect();
    assert_logs_match(&mut storage.get_household(HOUSEHOLD).unwrap().lock().unwrap(), &mut expected, &keys);
}

#[test]
#[ignore = "writes the fixture of a new format version"]
fn write_fixture() {
    let directory = get_fixture_directory(homestate_storage::FORMAT_VERSION);
    assert!(!directory.exists(), "the fixture of an existing version must not change");
    let storage = Storage::open(&directory, StorageOptions { block_bytes: 400, ..build_tiny_options() }).unwrap();
    for (index, append) in (1..).zip(build_history().1) {
        storage.apply(SHARD, index, HOUSEHOLD, append).unwrap();
        if index == 1 {
            storage.compact_household(&storage.get_household(HOUSEHOLD).unwrap()).unwrap();
        }
        storage.run_maintenance().unwrap();
    }
    fs::remove_file(directory.join("lock")).unwrap();
}
