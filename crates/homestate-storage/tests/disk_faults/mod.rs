//! Small disks, read errors and wrong clocks, on a simulated file system.

use std::{ops::Range, path::Path, sync::Arc, time::Duration};

use homestate_core::{HouseholdId, batch::Operation, memory_log::MemoryLog, view::ItemView};
use homestate_fs::{FileSystem, MemoryFileSystem};
use homestate_storage::{ShardExport, Storage, StorageError, StorageOptions};

use crate::support::*;

const VALUE_BYTES: usize = 4 << 10;
const DAY: Duration = Duration::from_secs(24 * 3600);
const OTHER: HouseholdId = HouseholdId { shard: SHARD, suffix: 8 };

struct Replica {
    disk: MemoryFileSystem,
    storage: Storage,
    /// Of `HOUSEHOLD`.
    expected: MemoryLog,
}

fn open_storage(disk: &MemoryFileSystem) -> Storage {
    let file_system = Arc::new(disk.clone());
    Storage::open("/storage", StorageOptions { file_system, segment_bytes: 32 << 10, ..build_tiny_options() }).unwrap()
}

fn generate_value(number: u64) -> Vec<u8> {
    generate_bytes(number, VALUE_BYTES)
}

fn has_value(disk: &MemoryFileSystem, number: u64) -> bool {
    let value = generate_value(number);
    disk.list_files(Path::new("/storage"))
        .into_iter()
        .any(|path| disk.get_location(path).read_file().unwrap().windows(32).any(|window| window == &value[..32]))
}

impl Replica {
    fn create(item_count: u64) -> Self {
        let disk = MemoryFileSystem::default();
        let mut replica = Self { storage: open_storage(&disk), disk, expected: MemoryLog::default() };
        for first in (0..item_count).step_by(8) {
            replica.put_items(first..item_count.min(first + 8));
            replica.storage.compact_household(&replica.storage.get_household(HOUSEHOLD).unwrap()).unwrap();
        }
        replica.storage.run_maintenance().unwrap();
        replica
    }

    fn get_next_index(&self) -> u64 {
        self.storage.get_applied_index(SHARD) + 1
    }

    fn apply_writes(&mut self, writes: Vec<Write>) {
        let append = build_append(&mut self.expected, 1, &[writes]);
        self.expected.apply(&append).unwrap();
        assert!(self.storage.apply(SHARD, self.get_next_index(), HOUSEHOLD, append).unwrap());
    }

    fn put_items(&mut self, numbers: Range<u64>) {
        self.apply_writes(numbers.map(|number| Write::put(format!("a/{number}"), generate_value(number))).collect());
    }

    fn delete_items(&mut self, numbers: impl Iterator<Item = u64>) {
        self.apply_writes(numbers.map(|number| Write::delete(format!("a/{number}"))).collect());
    }

    fn create_other_household(&self) {
        let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", generate_value(u64::MAX))]]);
        assert!(self.storage.apply(SHARD, self.get_next_index(), OTHER, append).unwrap());
    }

    fn set_free_bytes(&self, free_bytes: usize) {
        self.disk.set_capacity(self.disk.count_used_bytes() + free_bytes);
    }

    fn assert_snapshot_is_refused(&self, export: &ShardExport) {
        let result = self.storage.import_shard(SHARD).write_chunk(0, &export.read_chunk(0, usize::MAX).unwrap());
        assert!(matches!(result, Err(StorageError::NoSpace { .. })), "expected NoSpace, got {result:?}");
    }

    fn assert_items(&mut self, storage: &Storage) {
        let household = storage.get_household(HOUSEHOLD).unwrap();
        assert_logs_match(&mut household.lock().unwrap(), &mut self.expected, &[]);
        assert_eq!(storage.list_damaged_households(), []);
    }
}

#[test]
fn compaction_and_erasure_of_more_than_the_free_space_complete() {
    for (deleted_share, age) in [(5, Duration::ZERO), (1, 7 * DAY)] {
        let mut replica = Replica::create(256);
        replica.set_free_bytes(100 << 10);
        replica.delete_items((0..256).filter(|number| number % 8 < deleted_share));
        replica.storage.checkpoint().unwrap();
        replica.disk.set_time(replica.disk.get_time() + age);
        replica.storage.run_maintenance().unwrap();
        assert!(![0, 120, 248].into_iter().any(|number| has_value(&replica.disk, number)));
        replica.assert_items(&open_storage(&replica.disk.copy_after_power_loss(0)));
    }
}

#[test]
fn compaction_without_room_leaves_the_free_space_and_resumes_later() {
    for (free_bytes, is_pinned) in [(6 << 10, false), (30 << 10, false), (100 << 10, true)] {
        let mut replica = Replica::create(256);
        replica.delete_items((0..256).filter(|number| number % 8 < 5));
        replica.storage.checkpoint().unwrap();
        replica.set_free_bytes(free_bytes);
        let export = is_pinned.then(|| replica.storage.export_shard(SHARD).unwrap());
        _ = replica.storage.run_maintenance();
        replica.create_other_household();
        replica.storage.checkpoint().unwrap();

        drop(export);
        let disk = replica.disk.copy_after_kill(1);
        let storage = open_storage(&disk);
        storage.run_maintenance().unwrap();
        assert!(!has_value(&disk, 0), "{free_bytes} bytes were free");
        replica.assert_items(&storage);
    }
}

#[test]
fn start_deletes_the_files_that_a_crash_during_an_erasure_has_left() {
    for change_count in 0.. {
        let mut replica = Replica::create(8);
        replica.delete_items(0..1);
        replica.storage.checkpoint().unwrap();
        let erase_time = replica.disk.get_time() + 7 * DAY;
        replica.disk.set_time(erase_time);
        replica.disk.stop_after(change_count);
        _ = replica.storage.run_maintenance();

        let disk = replica.disk.copy_after_kill(1);
        disk.set_full(true);
        let storage = open_storage(&disk);
        let paths = disk.list_files(Path::new("/storage/households")).into_iter();
        let file_bytes: usize = paths.map(|path| disk.get_location(path).read_file().unwrap().len()).sum();
        assert_eq!(file_bytes as u64, storage.get_stored_bytes(), "after {change_count} changes");
        disk.end_faults();
        disk.set_time(erase_time);
        storage.run_maintenance().unwrap();
        assert!(!has_value(&disk, 0), "after {change_count} changes");
        replica.assert_items(&storage);
        if !replica.disk.has_stopped() {
            break;
        }
    }
}

#[test]
fn deletion_of_a_household_frees_a_disk_that_has_no_room_for_a_checkpoint() {
    let replica = Replica::create(16);
    replica.set_free_bytes(0);
    replica.create_other_household();
    assert!(replica.storage.delete_household(replica.get_next_index(), HOUSEHOLD));
    replica.storage.checkpoint().or_else(|_| replica.storage.checkpoint()).unwrap();
    assert_eq!(open_storage(&replica.disk.copy_after_power_loss(0)).list_households(SHARD), [OTHER]);
}

#[test]
fn snapshot_without_room_for_both_copies_is_refused_and_deletes_no_acknowledged_entry() {
    let (mut source, mut target) = (Replica::create(72), Replica::create(64));
    target.put_items(64..66);
    target.set_free_bytes(100 << 10);
    let export = source.storage.export_shard(SHARD).unwrap();
    target.assert_snapshot_is_refused(&export);

    target.put_items(66..67);
    target.storage.checkpoint().unwrap();
    target.assert_items(&target.storage.clone());
    target.assert_items(&open_storage(&target.disk.copy_after_power_loss(0)));

    target.set_free_bytes(1 << 20);
    let mut import = target.storage.import_shard(SHARD);
    copy_stream(&export, &mut import);
    import.finish().unwrap();
    source.assert_items(&target.storage);
}

#[test]
fn refused_snapshot_frees_only_the_households_that_were_deleted_before_its_index() {
    let (source, mut target) = (Replica::create(64), Replica::create(64));
    let export_before_creation = source.storage.export_shard(SHARD).unwrap();
    source.create_other_household();
    target.create_other_household();
    target.storage.checkpoint().unwrap();
    target.set_free_bytes(100 << 10);
    target.assert_snapshot_is_refused(&export_before_creation);
    assert_eq!((target.storage.list_damaged_households(), has_value(&target.disk, u64::MAX)), (vec![], true));

    assert!(source.storage.delete_household(source.get_next_index(), OTHER));
    target.assert_snapshot_is_refused(&source.storage.export_shard(SHARD).unwrap());
    target.storage.checkpoint().unwrap();
    assert!(!has_value(&target.disk, u64::MAX));
    let deletion_index = target.get_next_index();
    for storage in [target.storage.clone(), open_storage(&target.disk.copy_after_power_loss(0))] {
        assert!(storage.get_household(OTHER).unwrap().lock().is_err());
        assert!(storage.delete_household(deletion_index, OTHER));
        target.assert_items(&storage);
    }
}

#[test]
fn full_replica_refuses_a_larger_snapshot_and_takes_one_without_the_deleted_household() {
    let (source, mut target) = (Replica::create(64), Replica::create(16));
    target.set_free_bytes(0);
    target.put_items(16..48);
    let (export, used_bytes) = (source.storage.export_shard(SHARD).unwrap(), target.disk.count_used_bytes());
    assert!(target.storage.import_shard(SHARD).write_chunk(0, &export.read_chunk(0, usize::MAX).unwrap()).is_err());
    assert_eq!(target.disk.count_used_bytes(), used_bytes);
    target.assert_items(&target.storage.clone());

    source.create_other_household();
    source.storage.delete_household(source.get_next_index(), HOUSEHOLD);
    let mut import = target.storage.import_shard(SHARD);
    copy_stream(&source.storage.export_shard(SHARD).unwrap(), &mut import);
    import.verify_files().unwrap();
    import.finish().unwrap();
    assert_eq!((target.storage.list_households(SHARD), has_value(&target.disk, 0)), (vec![OTHER], false));
}

#[test]
fn scrub_finds_damage_under_the_page_cache() {
    let mut replica = Replica::create(8);
    replica.put_items(8..9);
    replica.storage.checkpoint().unwrap();
    for path in replica.disk.list_files(Path::new("/storage/households")) {
        let disk = replica.disk.copy_after_kill(1);
        let storage = open_storage(&disk);
        disk.fail_uncached_reads(&path).unwrap();
        storage.scrub_files();
        assert_eq!(storage.list_damaged_households(), [HOUSEHOLD], "{path:?}");
    }

    let path = Path::new("/storage/catalog");
    replica.disk.fail_uncached_reads(path).unwrap();
    replica.storage.scrub_files();
    replica.storage.checkpoint().unwrap();
    replica.disk.open_file(path, homestate_fs::OpenMode::Read).unwrap().read_uncached(0, 1).unwrap();
}

#[test]
fn read_error_is_damage_only_if_it_persists() {
    let mut replica = Replica::create(8);
    replica.put_items(8..9);
    replica.storage.checkpoint().unwrap();
    for path in replica.disk.list_files(Path::new("/storage/households")) {
        for (read_count, is_scrub) in [(1, false), (1, true), (u32::MAX, false), (u32::MAX, true)] {
            let disk = replica.disk.copy_after_kill(1);
            let storage = open_storage(&disk);
            disk.fail_reads(&path, read_count).unwrap();
            if is_scrub {
                storage.scrub_files();
            } else {
                let household = storage.get_household(HOUSEHOLD).unwrap();
                assert!(
                    !household
                        .lock()
                        .is_ok_and(|mut reader| reader.get_item("a/0").and(reader.list_items("", None, 100)).is_ok()),
                    "{path:?}"
                );
            }
            assert_eq!(storage.list_damaged_households().len(), usize::from(read_count > 1), "{path:?}");
        }
    }
}

#[test]
fn household_is_intact_again_when_its_read_errors_have_ended() {
    let replica = Replica::create(8);
    replica.storage.checkpoint().unwrap();
    for path in replica.disk.list_files(Path::new("/storage/households")) {
        let disk = replica.disk.copy_after_kill(1);
        let storage = open_storage(&disk);
        disk.fail_reads(&path, u32::MAX).unwrap();
        (0..2).for_each(|_| storage.scrub_files());
        assert_eq!(storage.list_damaged_households(), [HOUSEHOLD], "{path:?}");
        disk.fail_reads(&path, 0).unwrap();
        storage.scrub_files();
        assert_eq!(storage.list_damaged_households(), [], "{path:?}");
        assert!(!storage.get_household(HOUSEHOLD).unwrap().lock().unwrap().get_item("a/0").unwrap().is_absent());
    }
}

#[test]
fn household_is_intact_again_after_an_outage_that_a_checkpoint_has_met() {
    let mut replica = Replica::create(8);
    replica.apply_writes(vec![Write::put("before", "value")]);
    replica.storage.checkpoint().unwrap();
    let mut damage_count = 0;
    for path in replica.disk.list_files(Path::new("/storage/households")) {
        replica.apply_writes(vec![Write::put("during", "value")]);
        replica.disk.set_unopenable_file(Some(path));
        replica.storage.checkpoint().unwrap();
        damage_count += replica.storage.list_damaged_households().len();
        replica.disk.set_unopenable_file(None);
        replica.storage.scrub_files();
        assert_eq!(replica.storage.list_damaged_households(), []);
    }
    assert_eq!(damage_count, 1);
    for key in ["before", "during"] {
        assert!(!replica.storage.get_household(HOUSEHOLD).unwrap().lock().unwrap().get_item(key).unwrap().is_absent());
    }
}

#[test]
fn write_under_a_clock_that_was_ahead_delays_no_erasure() {
    let mut replica = Replica::create(64);
    let correct_time = replica.disk.get_time();
    replica.disk.set_time(correct_time + 365 * DAY);
    replica.apply_writes(vec![Write::put("key", "value")]);
    replica.storage.checkpoint().unwrap();
    replica.disk.set_time(correct_time);
    replica.delete_items(0..1);
    replica.storage.checkpoint().unwrap();
    replica.disk.set_time(correct_time + 6 * DAY);
    replica.storage.run_maintenance().unwrap();
    assert!(!has_value(&replica.disk, 0));
}

#[test]
fn erasure_is_compacted_although_a_reclaim_has_done_the_queued_indexing() {
    let mut replica = Replica::create(1);
    replica.put_items(1..20);
    // It queues the indexing, which the next writes postpone.
    replica.storage.checkpoint().unwrap();
    let retire = |number| Write { operation: Operation::Retire, ..Write::delete(format!("a/{number}")) };
    replica.apply_writes((0..20).map(retire).collect());
    replica.storage.reclaim_retired_writes(HOUSEHOLD).unwrap();
    replica.apply_writes(vec![Write::put("a/20", &generate_value(20)[..32])]);
    replica.apply_writes(vec![retire(20), Write::put(homestate_core::erasure::HORIZON_KEY, [1, 7])]);
    replica.storage.run_maintenance().unwrap();
    assert!(!has_value(&replica.disk, 20));
}

#[test]
fn retirement_of_an_index_that_exceeds_the_free_space_completes() {
    let mut replica = Replica::create(1);
    let build_key = |number| String::from_iter(generate_bytes(number, 250).iter().map(|byte| format!("{byte:02x}")));
    let build_step = |first: u64| (first..first + 20).map(build_key);
    for first in (0..4000).step_by(20) {
        replica.apply_writes(build_step(first).map(|key| Write::put(key, "seen")).collect());
        replica.storage.run_maintenance().unwrap();
    }
    let (household, initial_bytes) =
        (replica.storage.get_household(HOUSEHOLD).unwrap(), replica.disk.count_used_bytes());
    replica.set_free_bytes(400 << 10);
    for first in (0..4000).step_by(20) {
        let build_retirement = |key| Write { operation: Operation::Retire, ..Write::delete(key) };
        replica.apply_writes(build_step(first).map(build_retirement).collect());
        replica.storage.reclaim_retired_writes(HOUSEHOLD).unwrap();
        assert!(replica.disk.count_used_bytes() < initial_bytes + (100 << 10), "at item {first}");
        if first == 0 {
            let result = replica.storage.compact_household(&household);
            assert!(matches!(result, Err(StorageError::NoSpace { .. })), "expected NoSpace, got {result:?}");
        }
    }
    replica.storage.compact_household(&household).unwrap();
    replica.storage.checkpoint().unwrap();
    assert!(replica.disk.count_used_bytes() < initial_bytes / 10);
    assert_logs_match(&mut household.lock().unwrap(), &mut replica.expected, &[]);
}

#[test]
fn unindexed_retirements_are_reclaimed_although_their_run_takes_most_of_the_free_space() {
    check_unindexed_retirements(1200);
}

#[test]
fn unindexed_retirements_are_reclaimed_although_their_run_exceeds_the_free_space() {
    check_unindexed_retirements(3600);
}

fn check_unindexed_retirements(retired_count: u64) {
    let mut replica = Replica::create(1);
    let build_key = |number| String::from_iter(generate_bytes(number, 250).iter().map(|byte| format!("{byte:02x}")));
    let build_step = |first: u64| (first..first + 20).map(build_key);
    for first in (0..4000).step_by(20) {
        replica.apply_writes(build_step(first).map(|key| Write::put(key, "seen")).collect());
        replica.storage.run_maintenance().unwrap();
    }
    let initial_bytes = replica.disk.count_used_bytes();
    // Release 0.4.0 left such a tail.
    for first in (0..retired_count).step_by(20) {
        if first > 0 && first % 1200 == 0 {
            // Each failed job starts another tail file.
            replica.storage.checkpoint().unwrap();
            replica.set_free_bytes(50 << 10);
            replica.storage.reclaim_retired_writes(HOUSEHOLD).unwrap_err();
            replica.set_free_bytes(100 << 20);
        }
        let build_retirement = |key| Write { operation: Operation::Retire, ..Write::delete(key) };
        replica.apply_writes(build_step(first).map(build_retirement).collect());
    }
    replica.storage.checkpoint().unwrap();
    replica.set_free_bytes(500 << 10);
    replica.storage.reclaim_retired_writes(HOUSEHOLD).unwrap();
    assert!(replica.disk.count_used_bytes() < initial_bytes);
    for storage in [replica.storage.clone(), open_storage(&replica.disk.copy_after_power_loss(0))] {
        assert_logs_match(&mut storage.get_household(HOUSEHOLD).unwrap().lock().unwrap(), &mut replica.expected, &[]);
    }
}

#[test]
fn shortage_frees_large_values_that_were_deleted_among_small_items() {
    let disk = MemoryFileSystem::default();
    let options = StorageOptions { file_system: Arc::new(disk.clone()), ..build_manual_options() };
    let mut replica =
        Replica { storage: Storage::open("/storage", options).unwrap(), disk, expected: MemoryLog::default() };
    replica.apply_writes((0..5_000).map(|number| Write::put(format!("b/{number}"), "small")).collect());
    replica.put_items(0..400);
    replica.storage.compact_household(&replica.storage.get_household(HOUSEHOLD).unwrap()).unwrap();
    replica.delete_items(0..400);
    replica.storage.run_maintenance().unwrap();
    assert!(has_value(&replica.disk, 0));
    replica.set_free_bytes(replica.disk.count_used_bytes() / 4);
    replica.storage.run_maintenance().unwrap();
    assert!(!has_value(&replica.disk, 0));
    replica.assert_items(&replica.storage.clone());
}

#[test]
fn deletion_of_a_household_frees_a_disk_that_has_no_inodes_for_a_checkpoint() {
    let replica = Replica::create(16);
    replica.disk.set_free_inode_count(0);
    replica.create_other_household();
    assert!(replica.storage.checkpoint().is_err());
    assert!(replica.storage.delete_household(replica.get_next_index(), HOUSEHOLD));
    replica.storage.checkpoint().or_else(|_| replica.storage.checkpoint()).unwrap();
    assert_eq!(open_storage(&replica.disk.copy_after_power_loss(0)).list_households(SHARD), [OTHER]);
}

#[test]
fn first_index_and_snapshot_leave_the_last_inodes() {
    let (replica, source) = (Replica::create(64), Replica::create(64));
    replica.create_other_household();
    replica.storage.checkpoint().unwrap();
    replica.disk.set_time(replica.disk.get_time() + 7 * DAY);
    replica.disk.set_free_inode_count(3);
    let count_free_inodes = || replica.storage.read_free_inodes().unwrap().unwrap().free_count;
    replica.storage.run_maintenance().unwrap();
    assert_eq!(count_free_inodes(), 3);
    let stream = source.storage.export_shard(SHARD).unwrap().read_chunk(0, usize::MAX).unwrap();
    let result = replica.storage.import_shard(SHARD).write_chunk(0, &stream);
    assert!(matches!(result, Err(StorageError::NoInodes { .. })), "expected NoInodes, got {result:?}");

    replica.disk.set_free_inode_count(100);
    replica.storage.run_maintenance().unwrap();
    assert!(count_free_inodes() < 100);
    replica.storage.import_shard(SHARD).write_chunk(0, &stream).unwrap();
}

#[test]
fn inodes_are_committed_to_an_index_only_until_it_exists() {
    let replica = Replica::create(64);
    replica.create_other_household();
    replica.storage.checkpoint().unwrap();
    replica.disk.set_free_inode_count(1_000);
    let count_committed_inodes = || {
        let inodes = replica.storage.read_free_inodes().unwrap().unwrap();
        inodes.free_count - inodes.uncommitted_count
    };
    assert!(count_committed_inodes() >= 3);
    replica.disk.set_time(replica.disk.get_time() + 7 * DAY);
    replica.storage.run_maintenance().unwrap();
    replica.storage.checkpoint().unwrap();
    assert_eq!(count_committed_inodes(), 0);
}

#[test]
fn snapshot_keeps_only_the_files_that_it_has_pinned() {
    let mut replica = Replica::create(16);
    let export = replica.storage.export_shard(SHARD).unwrap();
    let stream = export.read_chunk(0, usize::MAX).unwrap();
    replica.delete_items(0..16);
    for number in [100, 101] {
        replica.apply_writes(vec![Write::put("key", generate_value(number))]);
        replica.storage.compact_household(&replica.storage.get_household(HOUSEHOLD).unwrap()).unwrap();
        replica.storage.checkpoint().unwrap();
    }
    assert_eq!([0, 100, 101].map(|number| has_value(&replica.disk, number)), [true, false, true]);
    assert_eq!(export.read_chunk(0, usize::MAX).unwrap(), stream);
    drop(export);
    replica.storage.checkpoint().unwrap();
    assert!(!has_value(&replica.disk, 0));
    replica.assert_items(&open_storage(&replica.disk.copy_after_power_loss(0)));
}
