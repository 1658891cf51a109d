//! Failover times, leader placement, bounds on bulk, and the cost of idle groups.

use homestate_consensus::simulation::World;
use homestate_consensus::{
    Error, NodeId, Options, Priority,
    node::{Lane, Message, Reply, Request},
};

fn list_leader_nodes(world: &World) -> Vec<NodeId> {
    (0..world.map.shard_count).map(|shard| world.get_leader(shard).node).collect()
}

#[test]
fn failover_takes_under_600_ms_and_leaders_return() {
    type Fault = fn(&mut World, NodeId);
    let faults: [(&str, Fault); 5] = [
        ("kill", World::kill_node),
        ("power loss", World::cut_power),
        ("pause", |world, node| world.set_paused(node, true)),
        ("inbound partition", |world, node| world.network.blocked.extend((1..=6).map(|peer| (peer, node)))),
        ("outbound partition", |world, node| world.network.blocked.extend((1..=6).map(|peer| (node, peer)))),
    ];
    for (name, inject_fault) in faults {
        let mut longest_ms = 0;
        for seed in 0..20 {
            let mut world = World::start(seed, 6, 48, Options::default());
            let (preferred, failed, started_ms) = (list_leader_nodes(&world), seed % 6 + 1, world.now_ms);
            inject_fault(&mut world, failed);
            world.wait_until("new leaders", 1, |world| {
                (0..48).all(|shard| world.list_leaders(shard).iter().any(|leader| leader.node != failed))
            });
            longest_ms = longest_ms.max(world.now_ms - started_ms);
            world.network.blocked.clear();
            world.start_node(failed);
            world.set_paused(failed, false);
            world.run_for(200);
            world.wait_until_settled();
            assert_eq!(list_leader_nodes(&world), preferred);
        }
        println!("{name}: every shard had a leader within {longest_ms} ms");
        assert!(longest_ms < 600, "{name}: {longest_ms} ms");
    }
}

#[test]
fn paused_follower_or_one_broken_link_changes_no_term() {
    let mut world = World::start(1, 3, 1, Options::default());
    let leader = world.get_leader(0);
    let follower = leader.node % 3 + 1;
    world.set_paused(follower, true);
    world.run_for(3_000);
    world.set_paused(follower, false);
    world.run_for(3_000);
    world.network.blocked.insert((leader.node, follower));
    world.run_for(10_000);
    assert_eq!(world.list_leaders(0), [leader]);
}

#[test]
fn deposed_leader_fails_its_barrier() {
    let mut world = World::start(1, 3, 1, Options::default());
    let deposed = world.get_leader(0);
    world.set_paused(deposed.node, true);
    world.isolate_node(deposed.node);
    world.commit_entry(0, 8);
    world.set_paused(deposed.node, false);
    assert!(world.list_leaders(0).contains(&deposed));
    let result = world.call(deposed.node, Request::ReadBarrier { shard: 0, term: deposed.term });
    assert_eq!(result, Err(Error::NotLeader { shard: 0 }));
}

#[test]
fn slow_full_or_resigning_node_gives_up_leadership() {
    for cause in ["slow", "stalled", "full", "resigning"] {
        let mut world = World::start(1, 3, 6, Options::default());
        match cause {
            "slow" => world.get_machine(1).sync_delay_ms = 40,
            "stalled" => world.get_machine(1).sync_delay_ms = 3_600_000,
            "full" => world.get_machine(1).disk.state_machine.set_disk_full(true),
            _ => assert_eq!(world.call(1, Request::Resign), Ok(Reply::Done)),
        }
        for round in 0..100 {
            let duration_ms = (0..6).map(|shard| world.commit_entry(shard, 8)).max().unwrap();
            assert!(duration_ms < if round < 10 { 1_000 } else { 20 }, "{cause}: {duration_ms} ms in round {round}");
            world.run_for(50);
        }
        assert!(!list_leader_nodes(&world).contains(&1), "{cause}");
    }
}

#[test]
fn shards_return_to_a_restarted_node_one_at_a_time() {
    let mut world = World::start(1, 6, 48, Options::default());
    let preferred = list_leader_nodes(&world);
    world.kill_node(1);
    world.run_for(15_000);
    world.start_node(1);
    let count_led = |world: &World| {
        (0..48).filter(|&shard| world.list_leaders(shard).iter().any(|leader| leader.node == 1)).count()
    };
    for _ in 0..40 {
        let led_count = count_led(&world);
        world.run_for(500);
        assert!(count_led(&world) <= led_count + 1);
    }
    assert_eq!(list_leader_nodes(&world), preferred);
}

#[test]
fn equally_slow_disks_keep_their_leaders() {
    let mut world = World::start(1, 3, 3, Options::default());
    (1..=3).for_each(|node| world.get_machine(node).sync_delay_ms = 200);
    let leaders = [0, 1, 2].map(|shard| world.get_leader(shard));
    for round in 0..60 {
        world.commit_entry(round % 3, 8);
    }
    assert_eq!([0, 1, 2].map(|shard| world.get_leader(shard)), leaders);
    world.kill_node(1);
    (0..3).for_each(|shard| assert!(world.commit_entry(shard, 8) < 5_000));
}

#[test]
fn interactive_entry_follows_at_most_256_kib_of_bulk() {
    let mut world = World::start(1, 3, 6, Options::default());
    let leader = world.get_leader(0);
    let shards: Vec<_> = (0..6).filter(|shard| world.get_leader(*shard).node == leader.node).collect();
    assert_eq!(shards.len(), 2);
    let bulk: Vec<_> = (0..100)
        .map(|index| world.propose(shards[index % 2], world.get_leader(shards[index % 2]), 100 << 10, Priority::Bulk))
        .collect();
    world.commit_entry(0, 8);
    assert!(bulk.iter().filter(|request_id| world.replies.contains_key(request_id)).count() <= 2);
    bulk.into_iter().for_each(|request_id| assert!(world.wait_for_reply(request_id).is_ok()));
}

#[test]
fn catch_up_uses_the_background_lane_and_then_the_log_empties() {
    let mut world = World::start(1, 3, 1, Options::default());
    let follower = world.get_leader(0).node % 3 + 1;
    world.kill_node(follower);
    (0..50).for_each(|_| _ = world.commit_entry(0, 100 << 10));
    world.run_for(10_000);
    world.captured = Some(Vec::new());
    world.start_node(follower);
    world.check_convergence();
    let count_live_bytes = |(_, lane, message): (_, Lane, Message)| match message {
        Message::Raft(message) if lane == Lane::Live => message.entries.iter().map(|entry| entry.data.len()).sum(),
        _ => 0,
    };
    assert!(world.captured.take().unwrap().into_iter().map(count_live_bytes).sum::<usize>() <= 256 << 10);
    assert_eq!(world.snapshot_bytes, 0);
    world.run_for(10_000);
    assert!((1..=3).all(|node| world.get_replica(node, 0).unwrap().log_bytes == 0));
}

#[test]
fn idle_groups_send_no_packets_and_write_nothing() {
    let measure = |shard_count| {
        let mut world = World::start(1, 3, shard_count, Options::default());
        world.run_for(10_000);
        (world.get_machine(1).sent_packet_count, world.get_machine(1).write_count) = (0, 0);
        world.run_for(10_000);
        (world.machines[&1].sent_packet_count, world.machines[&1].write_count)
    };
    assert_eq!([measure(1), measure(500)], [(200, 0); 2]);
}

/// Returns a world whose node 3 has room for 100 kB, after 300 kB were committed.
fn overfill_third_node() -> World {
    let mut world = World::start(1, 3, 1, Options::default());
    world.get_machine(3).disk.state_machine.set_capacity(Some(100_000));
    for _ in 0..300 {
        world.commit_entry(0, 1_000);
        world.run_for(50);
    }
    world
}

fn get_applied_index(world: &mut World, node: u64) -> u64 {
    world.get_machine(node).disk.state_machine.get_applied_index(0)
}

#[test]
fn replica_takes_no_more_than_its_disk_holds_and_catches_up_once_it_has_room() {
    let mut world = overfill_third_node();
    world.run_for(120_000);
    assert!(get_applied_index(&mut world, 3) < 110);
    world.get_machine(3).disk.state_machine.set_capacity(None);
    world.wait_until("node 3 has caught up", 100, |world| get_applied_index(world, 3) >= 300);
}

#[test]
fn replica_that_can_write_no_entry_takes_a_snapshot_that_fits() {
    let mut world = World::start(1, 3, 1, Options::default());
    (0..10).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(1_000);
    let state_machine = world.get_machine(3).disk.state_machine.clone();
    state_machine.set_capacity(Some(15_000));
    state_machine.set_disk_full(true);
    world.run_for(1_000);
    world.commit_entry(0, 8);
    world.run_for(1_000);
    let expected_index = get_applied_index(&mut world, 1);
    assert!(get_applied_index(&mut world, 3) < expected_index);
    world.wait_until("node 3 has caught up", 100, |world| get_applied_index(world, 3) == expected_index);
}

#[test]
fn node_without_room_for_a_repair_does_not_lead_until_it_is_repaired() {
    let mut world = World::start(1, 3, 1, Options::default());
    (0..10).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(30_000);
    let damaged_node = world.get_leader(0).node;
    let state_machine = world.get_machine(damaged_node).disk.state_machine.clone();
    state_machine.set_max_transfer_bytes(Some(5_000));
    state_machine.mark_part_damaged(0, 1);
    world.run_for(5_000);
    for _ in 0..120 {
        assert_ne!(world.get_leader(0).node, damaged_node);
        world.run_for(1_000);
    }
    state_machine.set_max_transfer_bytes(None);
    world.wait_until("the repaired node leads", 100, |world| {
        world.list_leaders(0).iter().any(|leader| leader.node == damaged_node)
    });
    world.wait_until_settled();
}

/// Returns a world whose follower is behind the truncated log, with room for `max_transfer_bytes` of the shard.
fn start_world_with_outdated_follower(max_transfer_bytes: u64) -> (World, [NodeId; 2]) {
    let mut world = World::start(1, 3, 1, Options { retained_log_bytes: 2_000, ..Options::default() });
    (0..40).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(30_000);
    let follower = world.get_leader(0).node % 3 + 1;
    world.kill_node(follower);
    (0..10).for_each(|_| _ = world.commit_entry(0, 1_000));
    world.run_for(30_000);
    let state_machine = &world.get_machine(follower).disk.state_machine;
    state_machine.set_max_transfer_bytes(Some(max_transfer_bytes));
    state_machine.share_transfer_space();
    (world, [follower, follower % 3 + 1])
}

#[test]
fn follower_without_room_for_two_copies_is_rebuilt() {
    let (mut world, [follower, _]) = start_world_with_outdated_follower(70_000);
    world.start_node(follower);
    world.wait_until_settled();
    assert!(world.get_machine(follower).disk.state_machine.get_applied_index(0) > 50);
}

#[test]
fn outdated_copy_stays_if_the_snapshot_cannot_fit_or_another_voter_is_down() {
    for (max_transfer_bytes, is_other_down) in [(45_000, false), (70_000, true)] {
        let (mut world, [follower, other]) = start_world_with_outdated_follower(max_transfer_bytes);
        world.start_node(follower);
        if is_other_down {
            world.isolate_node(other);
        }
        world.run_for(60_000);
        assert!((40..50).contains(&world.get_machine(follower).disk.state_machine.get_applied_index(0)));
    }
}
