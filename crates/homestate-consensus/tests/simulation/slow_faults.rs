//! One slow link, disk or node stops no shard and no operation.

use std::collections::BTreeSet;

use homestate_consensus::{
    ClusterChange, NodeState, Options, Priority,
    node::{Message, Request},
    simulation::{Disk, World},
};

use crate::congestion::count_terms;

/// 4 Mbit/s.
const SLOW_BYTES_PER_MS: u64 = 500;

fn count_sent_bytes(world: &World) -> u64 {
    world.machines.values().map(|machine| machine.sent_bytes).sum()
}

/// Counts the captured snapshots of data shards.
fn count_transfers(world: &World) -> usize {
    let transfers = world.captured.iter().flatten().filter_map(|(.., message)| match message {
        Message::SnapshotChunk { header, .. } if header.map.is_none() => Some(header.transfer_id),
        _ => None,
    });
    transfers.collect::<BTreeSet<_>>().len()
}

#[test]
fn large_entry_crosses_each_slow_link_once() {
    const ENTRY_BYTES: u64 = 8 << 20;
    let mut world = World::start(1, 3, 1, Options::default());
    world.network.lane_bytes_per_ms = Some(SLOW_BYTES_PER_MS);
    let (term_count, sent_bytes) = (count_terms(&mut world), count_sent_bytes(&world));
    let request_id = world.propose(0, world.get_leader(0), ENTRY_BYTES as usize, Priority::Interactive);
    world.wait_for_reply(request_id).unwrap();
    assert!(world.commit_entry(0, 8) < 1_000);
    world.wait_until_settled();
    assert_eq!(count_terms(&mut world), term_count);
    assert!(count_sent_bytes(&world) - sent_bytes < 3 * ENTRY_BYTES);
}

#[test]
fn rebuild_on_a_slow_link_takes_less_than_twice_the_time_of_its_bytes() {
    const ENTRY_BYTES: usize = 1 << 20;
    let mut world = World::start(1, 3, 1, Options::default());
    (0..12).for_each(|_| _ = world.commit_entry(0, ENTRY_BYTES));
    world.run_for(10_000);
    world.network.lane_bytes_per_ms = Some(SLOW_BYTES_PER_MS);
    let started_ms = world.now_ms;
    world.restart_with_disk(3, &Disk::default());
    world.wait_until_settled();
    assert!(world.snapshot_bytes > 12 * ENTRY_BYTES as u64);
    let duration_ms = world.now_ms - started_ms;
    assert!(duration_ms < 2 * 12 * ENTRY_BYTES as u64 / SLOW_BYTES_PER_MS, "{duration_ms} ms");
}

#[test]
fn damaged_part_is_repaired_over_a_slow_link() {
    let mut world = World::start(1, 3, 1, Options::default());
    (0..3).for_each(|_| _ = world.commit_entry(0, 1_000_000));
    world.run_for(10_000);
    world.network.lane_bytes_per_ms = Some(SLOW_BYTES_PER_MS / 5);
    world.machines[&3].disk.state_machine.mark_part_damaged(0, 0);
    world.run_for(1_000);
    assert!(!world.get_status().healthy);
    world.wait_until_settled();
}

#[test]
fn follower_with_a_hung_disk_retains_a_bounded_log() {
    const RETAINED_BYTES: u64 = 100_000;
    let options = Options { retained_log_bytes: RETAINED_BYTES, checkpoint_bytes: 10_000, ..Options::default() };
    let mut world = World::start(1, 3, 1, options);
    let leader = world.get_leader(0).node;
    let hung = world.get_machine(leader % 3 + 1);
    (hung.sync_delay_ms, hung.installation_delay_ms) = (100_000, 100_000);
    for _ in 0..800 {
        world.commit_entry(0, 10_000);
        world.run_for(100);
        let log_bytes = world.get_replica(leader, 0).unwrap().log_bytes;
        assert!(log_bytes < 7 * RETAINED_BYTES, "{log_bytes} bytes");
    }
    let hung = world.get_machine(leader % 3 + 1);
    (hung.sync_delay_ms, hung.installation_delay_ms) = (0, 0);
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn node_that_alone_reaches_both_others_is_not_safe_to_stop() {
    let mut world = World::start(1, 3, 3, Options::default());
    world.network.blocked.extend([(2, 3), (3, 2)]);
    world.run_for(15_000);
    assert!(!world.get_status().nodes[0].safe_to_stop);
    world.network.blocked.clear();
    world.wait_until("a node that is safe to stop", 100, |world| world.get_status().nodes[0].safe_to_stop);
}

#[test]
fn graceful_restart_waits_for_the_demotion_of_a_voter_that_has_not_timed_out() {
    for (peer_timeout_ms, restarted) in [(350, 1), (350, 3), (3_000, 1), (3_000, 3)] {
        let mut world = World::start(1, 3, 1, Options { peer_timeout_ms, ..Options::default() });
        world.cut_power(2);
        world.call(restarted, Request::Resign).unwrap();
        world.kill_node(restarted);
        world.start_node(restarted);
        world.run_for(20_000);
        assert_eq!(world.get_status().stalled_shards, [0; 0], "node {restarted}, timeout {peer_timeout_ms} ms");
    }
}

#[test]
fn drain_of_the_node_with_the_fastest_disk_ends() {
    for sync_delay_ms in [10, 60] {
        let mut world = World::start(1, 4, 4, Options::default());
        (2..=4).for_each(|node| world.get_machine(node).sync_delay_ms = sync_delay_ms);
        (0..40).for_each(|index| _ = world.commit_entry(index % 4, 8));
        world.call(2, Request::ChangeCluster(ClusterChange::DrainNode(1))).unwrap();
        world.wait_until("the end of the drain", 100, |world| world.get_status().nodes[0].dependent_group_count == 0);
    }
}

#[test]
fn pin_outlasts_an_outage() {
    let mut world = World::start(1, 4, 4, Options { repair_delay_ms: 4_000, ..Options::default() });
    let targets = vec![1, 2, 3];
    world.call(1, Request::ChangeCluster(ClusterChange::PinShard(1, targets.clone()))).unwrap();
    world.wait_until_settled();
    for node in [1, 2] {
        world.kill_node(node);
        world.wait_until("a down node", 100, |world| world.map.get_node_state(node) == Some(NodeState::Down));
        assert!(!world.map.get_layout().get_targets(1).contains(&node));
        world.start_node(node);
        world.wait_until("an active node", 100, |world| world.map.get_node_state(node) == Some(NodeState::Active));
        world.wait_until_settled();
        assert!(world.map.list_pinned_shards().contains(&1));
        assert_eq!(world.map.get_layout().get_targets(1), targets);
    }
}

#[test]
fn shard_whose_disks_are_all_full_commits_what_the_reserve_admits() {
    let mut world = World::start(1, 3, 1, Options::default());
    for machine in world.machines.values() {
        machine.disk.state_machine.set_disk_full(true);
        machine.disk.state_machine.set_capacity(Some(0));
    }
    world.run_for(2_000);
    world.commit_entry(0, 8);
}

#[test]
fn only_a_node_that_alone_cannot_reach_the_archive_hands_over_its_shards() {
    let mut world = World::start(1, 3, 3, Options::default());
    let mut count_led_shards = |results: [Option<bool>; 3]| {
        for (node, is_reachable) in (1..).zip(results) {
            world.call(node, Request::ReportArchive { is_reachable }).unwrap();
        }
        world.run_for(15_000);
        (0..3).filter(|shard| world.get_leader(*shard).node == 1).count()
    };
    let results = [[Some(false), None, None], [Some(false); 3], [Some(false), Some(true), Some(true)], [None; 3]];
    assert_eq!(results.map(&mut count_led_shards), [1, 1, 0, 1]);
}

#[test]
fn follower_behind_a_slow_link_retains_no_more_log_than_its_snapshot_has_bytes() {
    const RETAINED_BYTES: u64 = 50_000;
    const ENTRY_BYTES: u64 = 10_000;
    let options = Options { retained_log_bytes: RETAINED_BYTES, checkpoint_bytes: 10_000, ..Options::default() };
    let mut world = World::start(1, 3, 1, options);
    let leader = world.get_leader(0).node;
    world.network.slow_node = Some((leader % 3 + 1, 10));
    for entry_count in 1..=800 {
        world.commit_entry(0, ENTRY_BYTES as usize);
        world.run_for(100);
        // This state machine keeps every entry, so a snapshot has all the bytes that precede the log.
        let log_bytes = world.get_replica(leader, 0).unwrap().log_bytes;
        assert!(log_bytes < entry_count * ENTRY_BYTES * 6 / 10 + 5 * RETAINED_BYTES, "{log_bytes} bytes");
    }
    world.network.slow_node = None;
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn nodes_that_are_short_of_disk_space_retain_little_log_for_a_dead_follower() {
    let mut world = World::start(1, 3, 1, Options::default());
    world.kill_node(3);
    (0..20).for_each(|_| _ = world.commit_entry(0, 1 << 20));
    world.run_for(5_000);
    let count_log_bytes = |world: &mut World| [1, 2].map(|node| world.get_replica(node, 0).unwrap().log_bytes);
    assert!(count_log_bytes(&mut world).iter().all(|bytes| *bytes > 20 << 20));
    (1..=2).for_each(|node| world.machines[&node].disk.state_machine.set_capacity(Some(21 << 20)));
    world.run_for(1_000);
    assert_eq!(count_log_bytes(&mut world), [0, 0]);
    world.start_node(3);
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn snapshot_that_waits_for_a_slot_is_not_abandoned() {
    let mut world = World::start(1, 3, 3, Options { max_snapshot_count: 1, ..Options::default() });
    (0..3).for_each(|shard| _ = world.commit_entry(shard, 8));
    world.get_machine(3).installation_delay_ms = 100_000;
    world.captured = Some(Vec::new());
    world.restart_with_disk(3, &Disk::default());
    world.run_for(300_000);
    world.wait_until_settled();
    assert_eq!(count_transfers(&world), 3);
}

#[test]
fn shortage_of_the_leader_ends_one_slow_transfer_and_the_next_completes() {
    let mut world = World::start(1, 3, 1, Options::default());
    (0..4).for_each(|_| _ = world.commit_entry(0, 1 << 20));
    let leader = world.get_leader(0).node;
    world.network.slow_node = Some((leader % 3 + 1, 100));
    world.captured = Some(Vec::new());
    world.restart_with_disk(leader % 3 + 1, &Disk::default());
    world.run_for(10_000);
    world.machines[&leader].disk.state_machine.set_capacity(Some(5 << 20));
    world.wait_until_settled();
    assert_eq!(count_transfers(&world), 2);
}
