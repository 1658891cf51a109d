//! Which records a flush leaves in memory, and that they stay readable and reach the next checkpoint.

mod support;

use homestate_core::{HouseholdId, memory_log::MemoryLog};
use homestate_storage::{Storage, StorageOptions};
use support::*;

#[test]
fn flush_retains_small_tails_up_to_the_limit_and_a_checkpoint_writes_them() {
    let directory = tempfile::tempdir().unwrap();
    let options = StorageOptions { max_retained_bytes: 2_000, ..build_manual_options() };
    let storage = Storage::open(directory.path(), options.clone()).unwrap();
    let mut logs = [(); 4].map(|()| MemoryLog::default());
    let get_id = |index: usize| HouseholdId { shard: SHARD, suffix: index as u64 };
    // The household that gets a value, the value's size, and the households that have a file after the flush.
    let steps: [(usize, usize, &[usize]); 6] =
        [(0, 10, &[]), (1, 40_000, &[1]), (2, 10, &[1]), (3, 10, &[1, 3]), (0, 10, &[0, 1, 3]), (2, 10, &[0, 1, 3])];
    for (entry_index, (index, value_bytes, expected)) in (1..).zip(steps) {
        let writes = vec![Write::put("key", generate_bytes(entry_index, value_bytes))];
        let append = build_append(&mut logs[index], 1, &[writes]);
        logs[index].apply(&append).unwrap();
        assert!(storage.apply(SHARD, entry_index, get_id(index), append).unwrap());
        storage.run_write_step(false);
        let has_file =
            |index: &usize| storage.get_household(get_id(*index)).is_some_and(|log| log.get_stored_bytes() > 0);
        assert_eq!((&Vec::from_iter((0..4).filter(has_file))[..], storage.get_buffered_bytes()), (expected, 0));
        let household = storage.get_household(get_id(index)).unwrap();
        assert_logs_match(&mut household.lock().unwrap(), &mut logs[index], &["key".to_owned()]);
    }
    assert!(storage.get_retained_bytes() > 0);
    storage.checkpoint().unwrap();
    assert_eq!((storage.get_retained_bytes(), storage.get_buffered_bytes()), (0, 0));
    drop(storage);
    let storage = Storage::open(directory.path(), options).unwrap();
    for (index, log) in logs.iter_mut().enumerate() {
        assert_logs_match(&mut storage.get_household(get_id(index)).unwrap().lock().unwrap(), log, &["key".to_owned()]);
    }
}
