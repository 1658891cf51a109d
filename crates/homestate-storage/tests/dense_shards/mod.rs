//! Snapshots of a shard with many small households.

use homestate_core::{HouseholdId, memory_log::MemoryLog, view::ItemView};
use homestate_fs::MemoryFileSystem;
use homestate_storage::{Result, ShardExport, Storage};

use crate::{open_in_memory, support::*};

/// More than one group of syncs.
const HOUSEHOLD_COUNT: u64 = 300;

fn create_source() -> Storage {
    let storage = open_in_memory(&MemoryFileSystem::default());
    for suffix in 1..=HOUSEHOLD_COUNT {
        let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put(suffix.to_string(), "value")]]);
        assert!(storage.apply(SHARD, suffix, HouseholdId { shard: SHARD, suffix }, append).unwrap());
    }
    storage
}

/// Returns the number of chunks.
fn install_snapshot(export: &ShardExport, target: &Storage) -> Result<usize> {
    let (mut import, mut chunk_count) = (target.import_shard(SHARD), 0);
    while import.get_offset() < export.get_length() {
        import.write_chunk(import.get_offset(), &export.read_chunk(import.get_offset(), 1 << 20)?)?;
        chunk_count += 1;
    }
    import.finish().map(|_| chunk_count)
}

fn assert_shard_is_whole(storage: &Storage) {
    assert_eq!(storage.get_durable_index(SHARD), HOUSEHOLD_COUNT);
    storage.scrub_files();
    assert_eq!(storage.list_damaged_households(), []);
    for suffix in 1..=HOUSEHOLD_COUNT {
        let household = storage.get_household(HouseholdId { shard: SHARD, suffix }).unwrap();
        assert!(!household.lock().unwrap().get_item(&suffix.to_string()).unwrap().is_absent());
    }
}

#[test]
fn one_chunk_carries_many_households() {
    let target = open_in_memory(&MemoryFileSystem::default());
    assert_eq!(install_snapshot(&create_source().export_shard(SHARD).unwrap(), &target).unwrap(), 3);
    assert_shard_is_whole(&target);
}

#[test]
fn power_loss_during_a_snapshot_leaves_the_whole_shard_or_none_of_it() {
    let (source, mut absent_count) = (create_source(), 0);
    let export = source.export_shard(SHARD).unwrap();
    for change_count in (0..).step_by(97) {
        let disk = MemoryFileSystem::default();
        let target = open_in_memory(&disk);
        disk.stop_after(change_count);
        let is_installed = install_snapshot(&export, &target).is_ok();
        for seed in 0..3 {
            let restarted = open_in_memory(&disk.copy_after_power_loss(seed));
            if is_installed || restarted.get_durable_index(SHARD) > 0 {
                assert_shard_is_whole(&restarted);
            } else {
                assert_eq!(restarted.list_households(SHARD), []);
                absent_count += 1;
            }
        }
        if is_installed {
            break;
        }
    }
    assert!(absent_count > 10, "absent_count is {absent_count}");
}
