//! The index of the households that may have a pending effect.

mod support;

use homestate_core::{HouseholdId, contract::OUTBOX_KEY, memory_log::MemoryLog};
use homestate_storage::{ShardChange, Storage};
use support::*;

fn list_suffixes(storage: &Storage) -> Vec<u64> {
    storage.list_outbox_candidates(SHARD).households.iter().map(|(household, _)| household.suffix).collect()
}

#[test]
fn household_is_listed_from_a_write_to_its_outbox_until_a_later_read_clears_it() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_storage = |index: usize| Storage::open(directories[index].path(), build_manual_options()).unwrap();
    let (storage, mut logs) = (open_storage(0), [(); 4].map(|()| MemoryLog::default()));
    let build_id = |suffix| HouseholdId { shard: SHARD, suffix };
    for (index, (suffix, key)) in
        (1..).zip([(0, "a"), (1, OUTBOX_KEY), (2, OUTBOX_KEY), (3, OUTBOX_KEY), (1, OUTBOX_KEY)])
    {
        let append = build_append(&mut logs[suffix], 1, &[vec![Write::put(key, "value")]]);
        logs[suffix].apply(&append).unwrap();
        assert!(storage.apply(SHARD, index, build_id(suffix as u64), append).unwrap());
        storage.checkpoint().unwrap();
    }
    assert_eq!(list_suffixes(&storage), [1, 3, 2]);
    // The second write of household 1 has overtaken the read.
    storage.apply_shard_change(SHARD, 6, ShardChange::ClearOutboxes(4, vec![build_id(1), build_id(2)]));
    assert_eq!(list_suffixes(&storage), [1, 3]);

    let mut import = open_storage(1).import_shard(SHARD);
    copy_stream(&storage.export_shard(SHARD).unwrap(), &mut import);
    import.finish().unwrap();
    storage.checkpoint().unwrap();
    drop(storage);
    assert_eq!([0, 1].map(|index| list_suffixes(&open_storage(index))), [[1, 3]; 2]);
}
