//! The follower that a quorum does not need shares the WAL write of a large append with later ones.

use homestate_consensus::{Options, Priority, simulation::World};
use rand::Rng;

const SHARD_COUNT: u32 = 6;
const LARGE_BYTES: usize = 100 << 10;

/// Commits 120 entries of `length` bytes, one every 10 ms. Returns the WAL writes of all nodes for each.
fn count_writes_per_entry(length: usize) -> f64 {
    let mut world = World::start(1, 3, SHARD_COUNT, Options::default());
    world.run_for(15_000);
    let count_writes = |world: &World| world.machines.values().map(|machine| machine.write_count).sum::<u64>();
    let initial_count = count_writes(&world);
    for shard in (0..SHARD_COUNT).cycle().take(120) {
        let request_id = world.propose(shard, world.get_leader(shard), length, Priority::Bulk);
        world.run_for(10);
        assert!(matches!(world.replies.get(&request_id), Some(Ok(_))), "an entry of shard {shard} has not committed");
    }
    let write_count = count_writes(&world) - initial_count;
    world.run_for(1_000);
    world.check_convergence();
    write_count as f64 / 120.0
}

#[test]
fn only_large_entries_take_fewer_than_three_writes() {
    let (small_count, large_count) = (count_writes_per_entry(100), count_writes_per_entry(LARGE_BYTES));
    assert!(small_count >= 3.0 && large_count < 2.4, "{small_count} and {large_count} writes for each entry");
}

#[test]
fn large_entry_commits_within_a_tick_whichever_follower_stalls() {
    for offset in [1, 2] {
        let mut world = World::start(1, 3, 1, Options::default());
        world.run_for(15_000);
        world.set_paused((world.get_leader(0).node - 1 + offset) % 3 + 1, true);
        let delays_ms = [(); 2].map(|()| world.commit_entry(0, LARGE_BYTES));
        assert!(delays_ms[0] <= world.options.tick_interval_ms + 10 && delays_ms[1] <= 10, "{delays_ms:?}");
    }
}

#[test]
fn no_entry_of_a_mixed_load_waits_for_a_tick() {
    for (seed, entries_per_second) in [(1, 50), (2, 300), (3, 900)] {
        let mut world = World::start(seed, 6, 24, Options::default());
        world.run_for(15_000);
        let mut pending = Vec::new();
        for _ in 0..3_000 {
            if world.random.random_ratio(entries_per_second, 1_000) {
                let (shard, length) = (world.random.random_range(0..24), 1 << world.random.random_range(6..18));
                let priority = if length > 16 << 10 { Priority::Bulk } else { Priority::Interactive };
                pending.push((world.propose(shard, world.get_leader(shard), length, priority), world.now_ms));
            }
            world.run_for(1);
            pending.retain(|(request_id, _)| !matches!(world.replies.remove(request_id), Some(Ok(_))));
            let delay_ms = pending.first().map_or(0, |(_, start_ms)| world.now_ms - start_ms);
            assert!(delay_ms <= 20, "an entry has waited {delay_ms} ms at {entries_per_second} entries a second");
        }
    }
}
