//! Disk space, erased values, tombstones and memory follow the live data and the active households.

mod support;

use std::{fs, time::Duration};

use homestate_authority::begin_generation;
use homestate_core::{
    ActorId, DeviceId, EpochId, HouseholdId, Role, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    log::{HouseholdLog, LogSource},
    membership::DeviceRecord,
    memory_log::MemoryLog,
    record::{Append, Positions, Record},
    restore::{Generation, RESTORE_KEY, RestoreSource},
    system,
    view::ItemView,
};
use homestate_storage::{HouseholdHandle, Storage, StorageOptions};
use support::*;
use tempfile::TempDir;

struct Fixture {
    directory: TempDir,
    storage: Storage,
}

impl Fixture {
    fn new(options: StorageOptions) -> Self {
        let directory = TempDir::new().unwrap();
        Self { storage: Storage::open(directory.path(), options).unwrap(), directory }
    }

    fn get_household(&self) -> HouseholdHandle {
        self.storage.get_household(HOUSEHOLD).unwrap()
    }

    fn apply_append(&self, household: HouseholdId, append: Append) {
        assert!(self.storage.apply(SHARD, self.storage.get_applied_index(SHARD) + 1, household, append).unwrap());
    }

    fn write_batch(&self, writes: impl IntoIterator<Item = Write>) {
        let batches = [writes.into_iter().collect()];
        let append = match self.storage.get_household(HOUSEHOLD) {
            Some(household) => build_append(&mut household.lock().unwrap(), 1, &batches),
            None => build_append(&mut MemoryLog::default(), 1, &batches),
        };
        self.apply_append(HOUSEHOLD, append);
        self.storage.run_maintenance().unwrap();
    }

    fn contains_bytes(&self, bytes: &[u8]) -> bool {
        let paths = list_files(self.directory.path());
        paths.iter().any(|path| fs::read(path).unwrap().windows(bytes.len()).any(|window| window == bytes))
    }
}

#[test]
fn omitted_values_are_read_singly_until_a_compaction_drops_them() {
    let fixture = Fixture::new(build_tiny_options());
    (0..4).for_each(|number| fixture.write_batch([Write::put(format!("{number}"), vec![number; 1_000])]));
    let household = fixture.get_household();
    let mut reader = household.lock_for_query().unwrap();
    reader.set_max_item_bytes(999, true);
    let mut items = reader.list_items("", None, 3).unwrap();
    assert!(items.iter().all(|item| item.iter_values().eq([""]) && reader.count_value_bytes(item) == 1_000));
    let omitted = reader.list_omitted_values();
    drop(reader);
    (0..).zip(&mut items).for_each(|(number, item)| item.versions[0].value = Some(vec![number; 1_000].into()));
    assert_eq!(household.lock_for_query().unwrap().list_items("", None, 3).unwrap(), items);

    fixture.write_batch([Write::delete("1".to_owned())]);
    fixture.storage.compact_household(&household).unwrap();
    for item in items {
        let value = omitted.iter().find(|value| value.version == item.versions[0].version).unwrap();
        let expected = item.versions[0].value.clone().filter(|_| item.key != "1");
        assert_eq!(household.lock_for_query().unwrap().read_omitted_value(*value).unwrap(), expected);
    }
}

#[test]
fn record_above_the_batch_limit_is_read_and_compacted() {
    let fixture = Fixture::new(build_tiny_options());
    let build_value = |number: u8| vec![number; if number == 19 { 17 << 20 } else { 1_000_000 }];
    let build_write =
        |number| Write { ends_transaction: false, ..Write::put(format!("{number}"), build_value(number)) };
    fixture.write_batch((0..20).map(build_write));
    fixture.write_batch((0..18).map(|number| Write::delete(format!("{number}"))));

    let household = fixture.get_household();
    fixture.storage.compact_household(&household).unwrap();
    let mut reader = household.lock().unwrap();
    assert_eq!(reader.get_compaction_horizon().unwrap(), 18);
    for number in [18, 19] {
        assert!(reader.get_item(&format!("{number}")).unwrap().iter_values().eq([&build_value(number)]));
    }
}

#[test]
fn dropping_a_superseding_write_does_not_revive_a_held_one() {
    let fixture = Fixture::new(build_tiny_options());
    let stable_writes = (0..30).map(|number| Write::put(format!("stable/{number}"), generate_bytes(number, 500)));
    fixture.write_batch(stable_writes.chain([Write::put("key", "first")]));
    fixture.write_batch((0..30).map(|number| Write::put("key", format!("overwrite {number}"))));

    let household = fixture.get_household();
    let mut reader = household.lock().unwrap();
    let records = reader.read_records(30, usize::MAX).unwrap();
    let held_positions: Vec<_> =
        records.iter().flat_map(|record| record.positions.iter()).filter(|position| *position > 30).collect();
    assert_eq!((held_positions, reader.get_compaction_horizon().unwrap()), (vec![31, 61], 60));
    assert!(reader.get_item("key").unwrap().iter_values().eq(["overwrite 29"]));
    assert!(reader.get_live_positions().unwrap().iter().eq((1..=30).chain([61])));
}

#[test]
fn deleted_values_leave_the_files_after_the_erase_interval() {
    let secrets = [("secret", generate_bytes(1000, 32)), ("\0secret", generate_bytes(1001, 32))];
    for (erase_interval, is_erased) in [(Duration::from_secs(3600), false), (Duration::ZERO, true)] {
        let fixture = Fixture::new(StorageOptions { erase_interval, ..build_tiny_options() });
        let stable_writes = (0..30).map(|number| Write::put(format!("stable/{number}"), generate_bytes(number, 500)));
        fixture.write_batch(stable_writes.chain(secrets.iter().map(|(key, value)| Write::put(*key, value.clone()))));
        fixture.write_batch(secrets.iter().map(|(key, _)| Write::delete(*key)));
        assert!(secrets.iter().all(|(_, value)| fixture.contains_bytes(value) != is_erased));
    }
}

fn begin_restore_hold(fixture: &Fixture) {
    let device = DeviceId(1);
    let (name, member, key_hash) = ("phone".to_owned(), "kim".to_owned(), [1; 32]);
    let record =
        DeviceRecord { device, name, member, role: Role::Owner, key_hash, enrolled_at_ms: 0, removed_at_ms: None };
    fixture.write_batch([Write::put(format!("\0device/{device}"), system::encode_value(&record).unwrap())]);
    let household = fixture.get_household();
    let append =
        begin_generation(&mut household.lock().unwrap(), Generation(1), RestoreSource::Snapshot, EpochId(1), 0);
    fixture.apply_append(HOUSEHOLD, append.unwrap().unwrap());
}

#[test]
fn superseded_values_stay_until_a_restore_hold_ends() {
    let fixture = Fixture::new(StorageOptions { erase_interval: Duration::ZERO, ..build_tiny_options() });
    let value = generate_bytes(1000, 32);
    fixture.write_batch([Write::put("rule", value.clone())]);
    begin_restore_hold(&fixture);
    fixture.write_batch([Write::delete("rule")]);
    assert!(fixture.contains_bytes(&value));
    fixture.write_batch([Write::delete(RESTORE_KEY)]);
    assert!(!fixture.contains_bytes(&value));
}

#[test]
fn restore_hold_erases_what_was_deleted_before_it_and_keeps_what_its_writes_replace() {
    let fixture = Fixture::new(build_manual_options());
    let [deleted, replaced, intermediate] = [1, 2, 3].map(|seed| generate_bytes(seed, 32));
    fixture.write_batch([Write::put("secret", deleted.clone()), Write::put("rule", replaced.clone())]);
    fixture.write_batch([Write::delete("secret")]);
    begin_restore_hold(&fixture);
    fixture.write_batch([Write::put("rule", intermediate.clone())]);
    fixture.write_batch([Write::delete("rule")]);
    let list_stored =
        |fixture: &Fixture| [&deleted, &replaced, &intermediate].map(|value| fixture.contains_bytes(value));
    assert_eq!(list_stored(&fixture), [true; 3]);
    let Fixture { directory, storage } = fixture;
    drop(storage);
    let options = StorageOptions { erase_interval: Duration::ZERO, ..build_manual_options() };
    let fixture = Fixture { storage: Storage::open(directory.path(), options).unwrap(), directory };
    for _ in 0..2 {
        fixture.write_batch([Write::put("other", "value")]);
        assert_eq!(list_stored(&fixture), [false, true, true]);
    }
    fixture.write_batch([Write::delete(RESTORE_KEY)]);
    assert_eq!(list_stored(&fixture), [false; 3]);
}

#[test]
fn deleting_large_values_or_the_household_returns_disk_space() {
    let fixture = Fixture::new(build_manual_options());
    (0..20).for_each(|number| {
        fixture.write_batch([Write::put(format!("large/{number}"), generate_bytes(number, 1 << 20))])
    });
    fixture.write_batch((1..20).map(|number| Write::delete(format!("large/{number}"))));
    let file_bytes = get_household_file_bytes(fixture.directory.path());
    assert!(file_bytes < 3 << 19, "{file_bytes} bytes hold one value of 1 MiB");
    assert_eq!(fixture.storage.get_stored_bytes(), file_bytes);

    assert!(fixture.storage.delete_household(100, HOUSEHOLD));
    fixture.storage.checkpoint().unwrap();
    assert_eq!(fs::read_dir(fixture.directory.path().join("households")).unwrap().count(), 0);
}

#[test]
fn disk_use_follows_live_data_over_a_million_create_and_delete_cycles() {
    const CYCLES_PER_APPEND: u64 = 2000;
    let options = StorageOptions { min_tombstone_age: Duration::ZERO, ..build_manual_options() };
    let (fixture, actor) = (Fixture::new(options), ActorId(1));
    fixture.write_batch([Write::put("stable", "value")]);
    let household = fixture.get_household();
    let (mut sequence, mut max_file_bytes) = (0, 0);
    for first_cycle in (0..1_000_000).step_by(CYCLES_PER_APPEND as usize) {
        let mut builder = BatchBuilder::default();
        let mut push_write = |operation, key: &str, superseded: Option<Version>, value: &[u8]| {
            sequence += 1;
            let version = Version { actor, sequence };
            let header = WriteHeader {
                version,
                device: DeviceId(1),
                operation,
                key,
                supersedes: superseded.into_iter().collect(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: true,
            };
            builder.push(&header, value);
            version
        };
        for tombstone in household.lock().unwrap().find_purgeable_tombstones(usize::MAX).unwrap() {
            push_write(Operation::Retire, &tombstone.key, Some(tombstone.version), &[]);
        }
        for cycle in first_cycle..first_cycle + CYCLES_PER_APPEND {
            let key = format!("item/{cycle:08}");
            let version = push_write(Operation::Put, &key, None, &generate_bytes(cycle, 64));
            push_write(Operation::Delete, &key, Some(version), &[]);
        }
        let positions = Positions::new_contiguous(household.get_head().position + 1, builder.get_write_count());
        let records = vec![Record { positions, batch: builder.finish() }];
        fixture.apply_append(HOUSEHOLD, Append { epoch: EpochId(1), records });
        fixture.storage.run_maintenance().unwrap();
        max_file_bytes = max_file_bytes.max(get_household_file_bytes(fixture.directory.path()));
    }
    assert!(max_file_bytes < 6_000_000, "the files reached {max_file_bytes} bytes");
    let live_count = household.lock().unwrap().get_live_positions().unwrap().len();
    assert!((50_001..70_000).contains(&live_count), "{live_count} writes are live");
}

#[test]
fn young_tombstones_are_purgeable_only_beyond_the_largest_count() {
    for (max_tombstone_count, expected) in [(20, 1..1), (15, 1..6)] {
        let min_tombstone_age = StorageOptions::default().min_tombstone_age;
        let fixture = Fixture::new(StorageOptions { min_tombstone_age, max_tombstone_count, ..build_tiny_options() });
        fixture.write_batch((0..20).rev().map(|number| Write::delete(format!("deleted/{number}"))));
        let tombstones = fixture.get_household().lock().unwrap().find_purgeable_tombstones(100).unwrap();
        assert!(tombstones.iter().map(|tombstone| tombstone.position).eq(expected), "{tombstones:?}");
    }
}

#[test]
fn tombstones_beyond_the_item_count_are_purgeable_oldest_first() {
    let fixture = Fixture::new(build_tiny_options());
    let conflict = [Write::put("conflict", "value"), Write { supersedes_mask: 0, ..Write::delete("conflict") }];
    let deletes = (0..20).rev().map(|number| Write::delete(format!("deleted/{number}")));
    fixture.write_batch(conflict.into_iter().chain([Write::put("item", "value")]).chain(deletes));
    let find_positions = |limit| -> Vec<_> {
        let tombstones = fixture.get_household().lock().unwrap().find_purgeable_tombstones(limit).unwrap();
        tombstones.iter().map(|tombstone| tombstone.position).collect()
    };
    assert_eq!(find_positions(100), Vec::from_iter(4..=21));
    fixture.write_batch([Write { supersedes_mask: 0, ..Write::put("deleted/18", "value") }]);
    assert_eq!(find_positions(2), [4, 6]);
}

#[test]
fn a_tail_of_overwrites_is_mostly_superseded() {
    for (key_count, is_expected) in [(50, true), (700, false)] {
        let fixture = Fixture::new(build_manual_options());
        fixture.write_batch((0..1000).map(|number| Write::put(format!("status/{}", number % key_count), "value")));
        assert_eq!(fixture.get_household().lock().unwrap().is_mostly_superseded(0).unwrap(), is_expected);
    }
}

#[test]
fn compacted_positions_do_not_hide_a_superseded_tail() {
    let fixture = Fixture::new(build_manual_options());
    for write_count in [20_000, 1000] {
        fixture.write_batch((0..write_count).map(|number| Write::put(format!("status/{}", number % 50), "value")));
        let is_filtered = fixture.get_household().lock().unwrap().is_mostly_superseded(1).unwrap();
        assert_eq!(is_filtered, write_count == 1000);
    }
}

#[test]
fn user_keys_are_indexed_only_after_a_read_or_beyond_eight_tails() {
    for (append_count, is_read) in [(7, false), (7, true), (8, false)] {
        let (fixture, mut expected) = (Fixture::new(build_tiny_options()), MemoryLog::default());
        for append_index in 0..append_count {
            let user_writes = (0..11).map(|number| Write::put(format!("{append_index}/{number}/user-suffix"), "value"));
            let writes = user_writes.chain([Write::put(format!("\0system/{append_index}"), "value")]).collect();
            let append = build_append(&mut expected, 1, &[writes]);
            expected.apply(&append).unwrap();
            fixture.apply_append(HOUSEHOLD, append);
            assert_eq!(fixture.get_household().lock().unwrap().get_item("\0system/0"), expected.get_item("\0system/0"));
            fixture.storage.run_maintenance().unwrap();
        }
        let key = "0/0/user-suffix";
        if is_read {
            assert_eq!(fixture.get_household().lock().unwrap().get_item(key), expected.get_item(key));
        }
        fixture.storage.run_maintenance().unwrap();
        let mut paths = list_files(fixture.directory.path());
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "index"));
        let is_indexed =
            paths.iter().any(|path| fs::read(path).unwrap().windows(key.len()).any(|run| run == key.as_bytes()));
        assert_eq!(is_indexed, is_read || append_count == 8, "after {append_count} appends");
        assert_logs_match(&mut fixture.get_household().lock().unwrap(), &mut expected, &[key.to_owned()]);
    }
}

#[test]
fn tiny_records_are_merged_without_indexing_their_user_keys() {
    let options = StorageOptions { max_tail_records: 64, ..build_manual_options() };
    let (fixture, mut expected) = (Fixture::new(options), MemoryLog::default());
    let keys: Vec<_> =
        (0..192).map(|number| format!("{}{}/suffix", if number % 20 == 0 { "\0" } else { "" }, number % 170)).collect();
    for (index, key) in (0..).zip(&keys) {
        let append = build_append(
            &mut expected,
            1 + index / 50,
            &[vec![Write { actor: index % 3, ..Write::put(key, "value") }]],
        );
        expected.apply(&append).unwrap();
        fixture.apply_append(HOUSEHOLD, append);
        fixture.storage.run_maintenance().unwrap();
    }
    let mut paths = list_files(fixture.directory.path());
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "index"));
    assert!(paths.iter().all(|path| !fs::read(path).unwrap().windows(8).any(|run| run == b"1/suffix")));
    let household = fixture.get_household();
    assert!(household.lock().unwrap().read_records(0, usize::MAX).unwrap().len() < 10);
    assert_logs_match(&mut household.lock().unwrap(), &mut expected, &keys);
}

#[test]
fn overwrites_that_nothing_reads_are_compacted() {
    let (fixture, mut expected) = (Fixture::new(build_manual_options()), MemoryLog::default());
    for seed in 0..12 {
        let inserts = (0..50).map(|number| Write::put(format!("small/{seed}/{number}"), "value"));
        let writes = inserts.chain([Write::put("large", generate_bytes(seed, 1 << 20))]).collect();
        let append = build_append(&mut expected, 1, &[writes]);
        expected.apply(&append).unwrap();
        fixture.apply_append(HOUSEHOLD, append);
        fixture.storage.run_maintenance().unwrap();
        let file_bytes = get_household_file_bytes(fixture.directory.path());
        assert!(file_bytes < 3 << 19, "{file_bytes} bytes hold one value of 1 MiB");
    }
}

#[test]
fn an_erase_copies_the_records_that_lost_no_write() {
    let fixture = Fixture::new(build_manual_options());
    let build_write = |number: u64| Write::put(format!("item/{number:04}"), generate_bytes(number, 100).repeat(3));
    fixture.write_batch((0..2000).map(build_write));
    let erase_item = |number| {
        fixture.write_batch([Write::delete(build_write(number).key)]);
        fixture.storage.compact_household(&fixture.get_household()).unwrap();
        assert!(!fixture.contains_bytes(&generate_bytes(number, 100)[..32]));
        fixture.get_household().lock().unwrap().read_records(0, usize::MAX).unwrap()
    };
    let (earlier, later) = (erase_item(0), erase_item(1000));
    let changed = later.iter().filter(|record| !earlier.contains(record));
    let changed_count: usize = changed.map(|record| record.batch.get_write_count()).sum();
    assert!((1..100).contains(&changed_count), "{changed_count} writes were compressed again");
}

#[test]
fn a_query_and_the_authority_read_at_the_same_time() {
    let fixture = Fixture::new(build_tiny_options());
    fixture.write_batch((0..30).map(|number| Write::put(format!("item/{number}"), "first")));
    let household = fixture.get_household();
    let mut query = household.lock_for_query().unwrap();
    fixture.write_batch((0..30).map(|number| Write::put(format!("item/{number}"), "second")));
    assert!(household.lock().unwrap().get_item("item/7").unwrap().iter_values().eq(["second"]));
    assert!(query.get_item("item/7").unwrap().iter_values().eq(["first"]));
}

#[test]
fn pages_show_the_writes_that_follow_their_read_ahead() {
    let (fixture, mut expected) = (Fixture::new(build_tiny_options()), MemoryLog::default());
    let write_items = |expected: &mut MemoryLog, writes| {
        let append = build_append(expected, 1, &[writes]);
        expected.apply(&append).unwrap();
        fixture.apply_append(HOUSEHOLD, append);
    };
    let format_key = |number: u64| format!("item/{:03}", number * 37 % 500);
    write_items(&mut expected, (0..500).map(|number| Write::put(format_key(number), [number as u8; 400])).collect());
    fixture.storage.run_maintenance().unwrap();
    let mut last_key = None;
    for number in 0.. {
        let mut items = fixture.get_household().lock().unwrap().list_items("item/", last_key.as_deref(), 7).unwrap();
        assert_eq!(items, expected.list_items("item/", last_key.as_deref(), 7).unwrap());
        let Some(item) = items.pop() else { break };
        last_key = Some(item.key);
        write_items(
            &mut expected,
            vec![Write::put(format_key(number), "new"), Write::delete(format_key(number + 250))],
        );
    }
}

#[test]
fn memory_and_descriptors_stay_bounded_after_touching_every_household() {
    for (cache_bytes, max_open_files) in [(200_000, 1000), (1 << 30, 10)] {
        let fixture = Fixture::new(StorageOptions { cache_bytes, max_open_files, ..build_manual_options() });
        let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", generate_bytes(1, 20_000))]]);
        (0..100).for_each(|suffix| fixture.apply_append(HouseholdId { shard: SHARD, suffix }, append.clone()));
        fixture.storage.checkpoint().unwrap();
        assert_eq!((fixture.storage.get_cache_bytes(), fixture.storage.get_buffered_bytes()), (0, 0));
        for id in fixture.storage.list_households(SHARD) {
            let household = fixture.storage.get_household(id).unwrap();
            assert!(!household.lock().unwrap().get_item("key").unwrap().is_absent());
            assert!(household.is_cached());
            assert!(fixture.storage.get_cache_bytes() <= cache_bytes);
            assert!(fixture.storage.get_open_file_count() <= max_open_files);
        }
    }
}

#[test]
fn pages_are_equal_with_and_without_disk_space_for_their_read_ahead() {
    let disk = homestate_fs::MemoryFileSystem::default();
    let options = StorageOptions { file_system: std::sync::Arc::new(disk.clone()), ..build_tiny_options() };
    let (storage, mut expected) = (Storage::open("/storage", options).unwrap(), MemoryLog::default());
    // The items fill several steps of a pass, and several windows.
    let build_write = |number: u64| Write::put(format!("{:04}", number * 37 % 3_000), generate_bytes(number, 4_000));
    let batches = Vec::from_iter((0..30).map(|batch| (100 * batch..100 * (batch + 1)).map(build_write).collect()));
    let append = build_append(&mut expected, 1, &batches);
    expected.apply(&append).unwrap();
    storage.apply(SHARD, 1, HOUSEHOLD, append).unwrap();
    storage.run_maintenance().unwrap();
    let (household, paths) = (storage.get_household(HOUSEHOLD).unwrap(), disk.list_files("/storage".as_ref()));
    for is_full in [false, true] {
        disk.set_full(is_full);
        let mut last_key = None;
        loop {
            let mut items = household.lock_for_query().unwrap().list_items("", last_key.as_deref(), 20).unwrap();
            assert!(items == expected.list_items("", last_key.as_deref(), 20).unwrap(), "after {last_key:?}");
            assert_eq!(disk.list_files("/storage".as_ref()), paths);
            let Some(item) = items.pop() else { break };
            last_key = Some(item.key);
        }
    }
}
