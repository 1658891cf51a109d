//! Commits with many reads take little space on their device, and are still compared exactly.

use homestate::action::Action;
use homestate_core::contract::ContestedCause;

use crate::world::*;

const KEY_COUNT: usize = 600;

fn build_key(index: usize) -> String {
    format!("{}/{:016x}", ["memory", "rule", "note"][index % 3], (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The laptop's commit `index` has read the first `KEY_COUNT - index` keys, and every device has them.
fn create_world_with_commits(kind: &str, commit_count: usize) -> World {
    let mut world = World::create();
    (0..KEY_COUNT).for_each(|index| _ = world.get_store(PHONE).put(&build_key(index), "value").unwrap());
    (0..2).for_each(|_| world.sync_all());
    let tokens =
        Vec::from_iter((0..KEY_COUNT).map(|index| world.get_store(LAPTOP).get(&build_key(index)).unwrap().token));
    for index in 0..commit_count {
        let action = Action { reads: tokens[..KEY_COUNT - index].into(), ..Action::new(index.to_string(), kind) };
        assert_committed(&world.submit_and_sync(LAPTOP, action));
    }
    world
}

fn count_documents(world: &World) -> u64 {
    world.get_store(LAPTOP).read(|transaction| transaction.count_documents("action/watch")).unwrap()
}

#[test]
fn documents_do_not_grow_with_the_reads_and_end_with_the_watches() {
    let mut world = create_world_with_commits("book", 20);
    assert!(count_documents(&world) < 20 * 16, "{} documents", count_documents(&world));
    for _ in 0..12 {
        world.advance_time(DAY_MS);
        world.sync_all();
    }
    assert_eq!(count_documents(&world), 0);
}

#[test]
fn only_a_concurrent_write_of_a_read_key_contests() {
    for flags in 0..8 {
        let [is_local, is_repaired, is_compacted] = [1, 2, 4].map(|flag| flags & flag != 0);
        let mut world = create_world_with_commits(if is_local { "timer" } else { "book" }, 3);
        if is_repaired {
            world.damage_device(LAPTOP, |_| {});
            (0..2).for_each(|_| world.sync(LAPTOP));
        }
        for key in [build_key(KEY_COUNT - 1), "memory/0".into(), build_key(1) + "0"] {
            world.get_store(PHONE).put(&key, "concurrent").unwrap();
        }
        world.sync(PHONE);
        world.get_store(PHONE).put(&build_key(5), "later").unwrap();
        world.sync(PHONE);
        if is_compacted {
            world.log.compact().unwrap();
        }
        world.restart_device(LAPTOP);
        world.sync(LAPTOP);
        let causes = ["0", "1", "2"].map(|request_id| world.get_status(LAPTOP, request_id).contested_cause);
        assert_eq!(causes, [Some(ContestedCause::Write), None, None], "{flags}");
        // The other commits keep the chunks that they shared with the contested one.
        world.get_store(WATCH).put(&build_key(0), "concurrent").unwrap();
        [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(["1", "2"].iter().all(|request_id| world.get_status(LAPTOP, request_id).contested), "{flags}");
    }
}

#[test]
fn unrelated_read_sets_stay_within_their_limit_and_the_oldest_are_still_watched() {
    const COMMIT_COUNT: usize = 30;
    let mut world = World::create();
    let store = world.get_store(LAPTOP);
    let generate_name = || String::from_iter((0..60).map(|_| format!("{:016x}", store.get_random().generate_u64())));
    // Each set of absent keys takes about 300 KB.
    let key_sets = Vec::from_iter(
        (0..COMMIT_COUNT).map(|index| Vec::from_iter((0..KEY_COUNT).map(|_| format!("{index}/{}", generate_name())))),
    );
    for (index, keys) in key_sets.iter().enumerate() {
        let reads = keys.iter().map(|key| world.get_store(LAPTOP).get(key).unwrap().token).collect();
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new(index.to_string(), "book") }));
    }
    // A chunk has two documents, and about 3 KB.
    assert!(count_documents(&world) < 3500, "{} documents", count_documents(&world));
    world.damage_device(LAPTOP, |_| {});
    (0..2).for_each(|_| world.sync(LAPTOP));
    for key in [&key_sets[0][7], &key_sets[COMMIT_COUNT - 1][7], &format!("{}0", key_sets[COMMIT_COUNT - 2][7])] {
        world.get_store(PHONE).put(key, "concurrent").unwrap();
    }
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    let causes = [0, 1, COMMIT_COUNT - 2, COMMIT_COUNT - 1]
        .map(|index| world.get_status(LAPTOP, &index.to_string()).contested_cause);
    assert_eq!(causes, [Some(ContestedCause::Unverifiable), None, None, Some(ContestedCause::Write)]);
    for _ in 0..12 {
        world.advance_time(DAY_MS);
        world.sync_all();
    }
    assert_eq!(count_documents(&world), 0);
}
