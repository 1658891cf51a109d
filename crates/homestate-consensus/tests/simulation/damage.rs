//! Damaged parts and entries, and snapshots that are slower than the log's growth.

use homestate_consensus::{
    ClusterMap, NodeId, Options, ReplicaRole, StateMachine,
    simulation::{Disk, World, build_node_info, end_faults},
};

fn count_damaged_parts(world: &World) -> usize {
    world.machines.values().map(|machine| machine.disk.state_machine.get_health().damaged_parts.len()).sum()
}

/// Returns the leader and the two followers.
fn start_world(options: Options) -> (World, [NodeId; 3]) {
    let mut world = World::start(1, 3, 1, options);
    (0..20).for_each(|_| _ = world.commit_entry(0, 1_000));
    let leader = world.get_leader(0).node;
    (world, [leader, leader % 3 + 1, (leader + 1) % 3 + 1])
}

#[test]
fn replicas_that_are_damaged_in_different_parts_repair_each_other_and_an_empty_disk() {
    let (mut world, [leader, damaged, emptied]) = start_world(Options { max_message_bytes: 500, ..Options::default() });
    let term = world.get_leader(0).term;
    world.machines[&leader].disk.state_machine.mark_part_damaged(0, 1);
    world.machines[&damaged].disk.state_machine.mark_part_damaged(0, 2);
    world.restart_with_disk(emptied, &Disk::default());
    world.wait_until("the repair", 1, |world| {
        assert!(world.commit_entry(0, 8) < 50);
        count_damaged_parts(world) == 0
    });
    world.wait_until_settled();
    world.check_convergence();
    assert_eq!(world.get_leader(0).term, term);
}

#[test]
fn part_that_no_replica_has_delays_no_commit_and_no_other_repair() {
    let (mut world, nodes) = start_world(Options { max_snapshot_count: 1, ..Options::default() });
    nodes.iter().for_each(|node| world.machines[node].disk.state_machine.mark_part_damaged(0, 1));
    world.machines[&nodes[0]].disk.state_machine.mark_part_damaged(0, 2);
    world.run_for(5_000);
    assert_eq!(count_damaged_parts(&world), 3);
    assert!(world.commit_entry(0, 8) < 50);
    assert_eq!(world.get_status().degraded_shards, [0]);
}

#[test]
fn slow_snapshot_under_steady_writes_is_sent_once() {
    let options = Options {
        snapshot_bytes_per_second: 2_000,
        max_message_bytes: 500,
        checkpoint_bytes: 1,
        retained_log_bytes: 100,
        ..Options::default()
    };
    let (mut world, [_, emptied, _]) = start_world(options);
    world.restart_with_disk(emptied, &Disk::default());
    world.wait_until("the rebuilt replica", 100, |world| {
        world.commit_entry(0, 100);
        world.get_replica(emptied, 0).is_some_and(|replica| replica.role == ReplicaRole::Follower)
    });
    assert!((20_000..30_000).contains(&world.snapshot_bytes), "{} bytes", world.snapshot_bytes);
}

#[test]
fn follower_that_needs_a_damaged_entry_gets_a_snapshot_from_the_same_leader() {
    let (mut world, [leader, lagging, other]) = start_world(Options::default());
    let term = world.get_leader(0).term;
    world.cut_power(lagging);
    world.commit_entry(0, 8);
    let index = world.get_replica(leader, 0).unwrap().last_index;
    world.run_for(1_000);
    world.damage_entry(leader, 0, index);
    world.start_node(lagging);
    world.check_convergence();
    assert!(world.snapshot_bytes > 0);
    world.cut_power(other);
    world.commit_entry(0, 8);
    assert_eq!(world.get_leader(0).term, term);
}

#[test]
fn voter_whose_installation_failed_in_its_checkpoint_keeps_its_vote() {
    let options = Options { checkpoint_bytes: 1, retained_log_bytes: 100, ..Options::default() };
    let (mut world, [leader, lagging, other]) = start_world(options);
    world.cut_power(lagging);
    (0..10).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(5_000);
    let state_machine = world.machines[&lagging].disk.state_machine.clone();
    let expected_index = world.get_replica(leader, 0).unwrap().applied_index;
    state_machine.set_checkpoint_failing(true);
    world.start_node(lagging);
    world.wait_until("the replaced shard", 1, |_| state_machine.get_applied_index(0) == expected_index);
    assert!(world.snapshot_bytes > 0);
    world.cut_power(other);
    world.run_for(5_000);
    assert!(world.get_replica(lagging, 0).unwrap().applied_index < expected_index);
    state_machine.set_checkpoint_failing(false);
    world.commit_entry(0, 8);
}

#[test]
fn damaged_entry_that_is_retained_for_a_stopped_node_does_not_block_reclamation() {
    let mut world = World::start(1, 4, 8, Options { checkpoint_bytes: 1, ..Options::default() });
    let layout = world.map.get_layout();
    let mut shards = (0..8).filter(|shard| layout.get_targets(*shard).contains(&2));
    let idle = shards.clone().find(|shard| layout.get_targets(*shard).contains(&4)).unwrap();
    let busy = shards.find(|shard| !layout.get_targets(*shard).contains(&4)).unwrap();
    world.run_for(10_000);
    world.kill_node(4);
    world.commit_entry(idle, 100);
    world.run_for(100);
    let index = world.get_replica(2, idle).unwrap().last_index;
    // Each write rewrites the last page.
    world.commit_entry(busy, 10_000);
    world.run_for(100);
    world.damage_entry(2, idle, index);
    for _ in 0..300 {
        world.commit_entry(busy, 10_000);
        world.run_for(100);
    }
    let file_count = world.machines[&2].disk.file_system.list_files("/wal".as_ref()).len();
    assert!(file_count < 40, "{file_count} files");
}

#[test]
fn part_whose_verification_takes_minutes_is_repaired() {
    let (mut world, [leader, ..]) = start_world(Options::default());
    world.machines.values_mut().for_each(|machine| machine.verification_delay_ms = 100_000);
    world.machines[&leader].disk.state_machine.mark_part_damaged(0, 1);
    world.run_for(600_000);
    assert_eq!(count_damaged_parts(&world), 0);
}

#[test]
fn follower_that_cannot_append_is_not_counted_for_a_safe_stop() {
    for is_disk_full in [true, false] {
        let (mut world, [_, failing, other]) = start_world(Options::default());
        world.machines[&failing].disk.state_machine.set_disk_full(is_disk_full);
        if !is_disk_full {
            world.machines[&failing].disk.file_system.set_full(true);
            world.commit_entry(0, 100_000);
        }
        world.run_for(if is_disk_full { 500 } else { 5_500 });
        for _ in 0..100 {
            world.run_for(50);
            let status = world.get_status();
            assert!(!status.healthy && !status.nodes[other as usize - 1].safe_to_stop, "{status:?}");
            assert!(status.nodes[failing as usize - 1].safe_to_stop, "{status:?}");
        }
        end_faults(&mut world);
        world.wait_until_settled();
    }
}

#[test]
fn node_with_a_full_disk_occupies_no_snapshot_slot() {
    let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options { max_snapshot_count: 1, ..Options::default() });
    world.wait_until_settled();
    let leader = world.get_leader(0).node;
    let (full, emptied) = (leader % 5 + 1, (leader + 1) % 5 + 1);
    world.restart_with_disk(full, &Disk::default());
    world.machines[&full].disk.state_machine.set_disk_full(true);
    world.run_for(5_000);
    world.restart_with_disk(emptied, &Disk::default());
    world.wait_until("the rebuilt replica", 100, |world| world.get_replica(emptied, 0).is_some());
}

#[test]
fn log_is_kept_for_a_follower_with_a_full_disk_for_six_hours() {
    let mut world = World::start(1, 3, 1, Options { checkpoint_bytes: 1, ..Options::default() });
    let leader = world.get_leader(0).node;
    let state_machine = world.machines[&(leader % 3 + 1)].disk.state_machine.clone();
    state_machine.set_disk_full(true);
    world.run_for(5_000);
    world.commit_entry(0, 1_000);
    world.run_for(60_000);
    assert!(world.get_replica(leader, 0).unwrap().log_bytes >= 1_000);
    world.run_for(6 * 3_600_000);
    assert_eq!(world.get_replica(leader, 0).unwrap().log_bytes, 0);
    state_machine.set_disk_full(false);
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn snapshot_includes_a_damaged_part_only_once_no_voter_may_have_it_intact() {
    for is_last_copy_intact in [true, false] {
        let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
        let mut world = World::new(1, map, Options::default());
        world.wait_until_settled();
        let leader = world.get_leader(0).node;
        let (isolated, emptied) = (leader % 5 + 1, (leader + 1) % 5 + 1);
        world.restart_with_disk(emptied, &Disk::default());
        world.isolate_node(isolated);
        for node in (1..=5).filter(|node| *node != emptied && (*node != isolated || !is_last_copy_intact)) {
            world.machines[&node].disk.state_machine.mark_part_damaged(0, 1);
        }
        world.run_for(30_000);
        assert_eq!(world.get_replica(emptied, 0), None);
        world.network.blocked.clear();
        world.run_for(60_000);
        assert_eq!(world.get_replica(emptied, 0).unwrap().role, ReplicaRole::Follower);
        assert_eq!(count_damaged_parts(&world), if is_last_copy_intact { 0 } else { 5 });
    }
}

#[test]
fn snapshot_with_damage_does_not_replace_a_copy_that_was_repaired_during_a_partition() {
    let options = Options { checkpoint_bytes: 1_000, retained_log_bytes: 1_000, ..Options::default() };
    let (mut world, nodes @ [_, repaired, _]) = start_world(options);
    world.run_for(5_000);
    let intact_disk = world.machines[&repaired].disk.copy_durable_state();
    nodes.iter().for_each(|node| world.machines[node].disk.state_machine.mark_part_damaged(0, 1));
    world.run_for(60_000);
    world.isolate_node(repaired);
    world.restart_with_disk(repaired, &intact_disk);
    (0..50).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(2_000);
    world.network.blocked.clear();
    world.run_for(60_000);
    assert_eq!(world.machines[&repaired].disk.state_machine.get_health().damaged_parts.len(), 0);
}

#[test]
fn voter_that_missed_the_creation_of_an_unrepairable_part_gets_a_snapshot() {
    let options = Options { checkpoint_bytes: 1_000, retained_log_bytes: 1_000, ..Options::default() };
    let (mut world, [leader, lagging, follower]) = start_world(options);
    world.run_for(5_000);
    world.isolate_node(lagging);
    let state_machine = world.machines[&lagging].disk.state_machine.clone();
    state_machine.set_creation_index(0, 1, state_machine.get_applied_index(0) + 10);
    (0..50).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(30_000);
    [leader, follower].iter().for_each(|node| world.machines[node].disk.state_machine.mark_part_damaged(0, 1));
    world.run_for(2_000);
    world.network.blocked.clear();
    world.run_for(60_000);
    assert_eq!(state_machine.get_applied_index(0), world.machines[&leader].disk.state_machine.get_applied_index(0));
}

#[test]
fn paused_follower_that_is_short_of_space_catches_up_from_the_log() {
    for seed in 0..10 {
        let mut world = World::start(seed, 3, 1, Options::default());
        let paused = world.get_leader(0).node % 3 + 1;
        world.commit_entry(0, 20_000);
        world.machines[&paused].disk.state_machine.set_capacity(Some(30_000));
        world.run_for(1_000);
        world.set_paused(paused, true);
        world.commit_entry(0, 8);
        world.run_for(15_000 + 10 * seed);
        world.get_machine(paused).sync_delay_ms = 150;
        world.set_paused(paused, false);
        world.run_for(5_000);
        world.check_convergence();
        assert_eq!(world.snapshot_bytes, 0, "seed {seed}");
    }
}

#[test]
fn voter_that_fails_during_a_rebuild_stalls_the_shard_only_until_it_returns() {
    for is_leader_failing in [false, true] {
        let options = Options { snapshot_bytes_per_second: 2_000, max_message_bytes: 500, ..Options::default() };
        let (mut world, [leader, emptied, other]) = start_world(options);
        let failing = if is_leader_failing { leader } else { other };
        world.restart_with_disk(emptied, &Disk::default());
        world.wait_until("the first chunk", 1, |world| world.snapshot_bytes > 0);
        world.cut_power(failing);
        world.run_for(30_000);
        assert_eq!(world.list_leaders(0), []);
        world.start_node(failing);
        world.wait_until_settled();
        world.commit_entry(0, 8);
        world.check_convergence();
    }
}

#[test]
fn snapshot_with_damage_does_not_replace_a_copy_that_was_repaired_during_its_transfer() {
    for has_restarted in [false, true] {
        let (mut world, nodes @ [leader, repaired, _]) = start_world(Options {
            snapshot_bytes_per_second: 10_000,
            max_message_bytes: 500,
            checkpoint_bytes: 1_000,
            retained_log_bytes: 1_000,
            ..Options::default()
        });
        world.run_for(5_000);
        let intact_disk = world.machines[&repaired].disk.copy_durable_state();
        nodes.iter().for_each(|node| world.machines[node].disk.state_machine.mark_part_damaged(0, 1));
        world.isolate_node(repaired);
        (0..50).for_each(|_| _ = world.commit_entry(0, 1_000));
        world.run_for(2_000);
        world.network.blocked.clear();
        world.wait_until("the first chunks", 1, |world| world.snapshot_bytes > 10_000);
        if has_restarted {
            world.restart_with_disk(repaired, &intact_disk);
        } else {
            world.machines[&repaired].disk.state_machine.mark_part_intact(0, 1);
        }
        world.run_for(60_000);
        assert_eq!(count_damaged_parts(&world), 2, "has_restarted={has_restarted}");

        world.machines[&leader].disk.state_machine.mark_part_intact(0, 1);
        world.wait_until_settled();
        world.check_convergence();
    }
}
