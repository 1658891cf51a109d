//! The follower that a quorum does not need shares the WAL write of a large append with later ones.

use homestate_consensus::{Options, Priority, simulation::World};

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
