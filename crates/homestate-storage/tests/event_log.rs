//! A shard's events: their numbers and their retention, through maintenance and restarts.

mod support;

use homestate_core::{HouseholdId, events::Event, memory_log::MemoryLog, restore::Generation};
use homestate_storage::{ShardChange, Storage};
use support::*;

const DAY_MS: i64 = 86_400_000;

fn read_positions(storage: &Storage) -> (u64, Vec<u64>) {
    let (log, mut positions) = (storage.get_event_log(SHARD), Vec::new());
    let offsets = log.get_offsets();
    while offsets.start + (positions.len() as u64) < offsets.end {
        let (events, _) = log.read_events(offsets.start + positions.len() as u64, 7).unwrap();
        let events: Vec<_> = events.into_iter().map(|(_, event)| event).collect();
        assert!((1..=7).contains(&events.len()) && events.iter().all(|event| event.household == HOUSEHOLD));
        positions.extend(events.iter().map(|event| event.position));
    }
    (offsets.start, positions)
}

#[test]
fn events_are_kept_until_their_second_following_day_with_events() {
    let (directory, mut reference) = (tempfile::tempdir().unwrap(), MemoryLog::default());
    let mut storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
    let mut index = 0;
    // The clock steps back once, which starts no segment.
    for (day, expected_start) in [(20_000, 0), (20_005, 0), (20_001, 0), (20_006, 80), (20_007, 240)] {
        for _ in 0..40 {
            let append = build_append(&mut reference, 1, &[vec![Write::put("key", "value")]]);
            reference.apply(&append).unwrap();
            for is_applied in [true, false] {
                index += 1;
                let events = vec![Event::HOUSEHOLD_CHANGED; 2];
                let result = storage.apply_with_events(index, HOUSEHOLD, append.clone(), events, day * DAY_MS);
                assert_eq!(result.unwrap(), is_applied);
            }
        }
        let expected = (expected_start, Vec::from_iter((expected_start..index).map(|offset| offset / 2 + 1)));
        assert_eq!(read_positions(&storage), expected);
        storage.run_maintenance().unwrap();
        drop(storage);
        storage = Storage::open(directory.path(), build_tiny_options()).unwrap();
        assert_eq!(read_positions(&storage), expected);
        assert_eq!(storage.list_households(SHARD), [HOUSEHOLD]);
    }
    storage.apply_shard_change(SHARD, index + 1, ShardChange::BeginRestore(Generation(1)));
    assert_eq!(read_positions(&storage), (0, Vec::new()));
}

#[test]
fn events_that_share_a_record_survive_a_repair_at_any_index() {
    let (directory, mut reference) = (tempfile::tempdir().unwrap(), MemoryLog::default());
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    let mut apply_entries = |count| {
        for _ in 0..count {
            let append = build_append(&mut reference, 1, &[vec![Write::put("key", "value")]]);
            reference.apply(&append).unwrap();
            let index = storage.get_applied_index(SHARD) + 1;
            assert!(storage.apply_with_events(index, HOUSEHOLD, append, vec![Event::HOUSEHOLD_CHANGED], 0).unwrap());
        }
    };
    let segment = homestate_core::HouseholdId { shard: SHARD, suffix: 0xfeed_feed_feed_0000 };
    apply_entries(500);
    let mut repair = storage.start_repair(segment).unwrap();
    apply_entries(3);
    let export = storage.export_household(segment).unwrap();
    apply_entries(3);
    copy_stream(&export, &mut repair.import);
    repair.finish().unwrap();
    apply_entries(3);
    storage.checkpoint().unwrap();
    drop((export, storage));
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    assert_eq!(read_positions(&storage), (0, Vec::from_iter(1..=509)));
}

#[test]
fn each_deletion_drops_its_events_from_a_segment() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open(directory.path(), build_manual_options()).unwrap();
    let households = Vec::from_iter((1..=3).map(|suffix| HouseholdId { shard: SHARD, suffix }));
    for (index, household) in (1..).zip(&households) {
        let append = build_append(&mut MemoryLog::default(), 1, &[vec![Write::put("key", "value")]]);
        storage.apply_with_events(index, *household, append, vec![Event::HOUSEHOLD_CHANGED], DAY_MS).unwrap();
    }
    for deleted_count in 1..=2 {
        let deleted = households[deleted_count - 1];
        storage.delete_household(storage.get_applied_index(SHARD) + 1, deleted);
        assert!(storage.clear_erased_writes(deleted).unwrap());
        let (events, _) = storage.get_event_log(SHARD).read_events(0, 3).unwrap();
        assert_eq!(Vec::from_iter(events.iter().map(|(_, event)| event.household)), households[deleted_count..]);
    }
}
