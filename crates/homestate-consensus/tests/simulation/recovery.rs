//! The rule for an old or empty disk. Each test has one shard.

use homestate_consensus::simulation::{Disk, Network, World, build_node_info};
use homestate_consensus::{
    ClusterChange, ClusterMap, Error, NodeId, Options, Priority, ReplicaRole,
    node::{Message, Packet, RaftMessageKind, Reply, Request},
};

/// Returns the leader and the two followers.
fn start_world() -> (World, [NodeId; 3]) {
    let mut world = World::start(1, 3, 1, Options::default());
    world.commit_entry(0, 8);
    world.check_convergence();
    let leader = world.get_leader(0).node;
    (world, [leader, leader % 3 + 1, (leader + 1) % 3 + 1])
}

/// Commits an entry on the leader and `victim` only, then restarts `victim` from `disk` with the leader dead.
fn lose_one_of_two_copies(world: &mut World, [leader, victim, lagging]: [NodeId; 3], disk: &Disk) {
    world.isolate_node(lagging);
    world.commit_entry(0, 8);
    world.cut_power(leader);
    world.restart_with_disk(victim, disk);
    world.network.blocked.clear();
}

#[test]
fn old_or_empty_disk_cannot_elect_a_leader_that_lacks_a_committed_entry() {
    for is_empty in [false, true] {
        let (mut world, nodes) = start_world();
        let disk = if is_empty { Disk::default() } else { world.machines[&nodes[1]].disk.copy_durable_state() };
        lose_one_of_two_copies(&mut world, nodes, &disk);
        world.captured = Some(Vec::new());
        world.run_for(20_000);
        assert_eq!(world.list_leaders(0), []);
        assert!(world.get_status().stalled_shards.contains(&0));
        let mut messages = world.captured.take().unwrap().into_iter();
        assert!(!messages.any(|(from, _, message)| from == nodes[1] && matches!(message, Message::Raft(_))));

        world.start_node(nodes[0]);
        world.commit_entry(0, 8);
        world.wait_until_settled();
        world.check_convergence();
    }
}

#[test]
fn recovered_replica_supports_no_candidate_below_the_log_floor() {
    let (mut world, nodes @ [leader, victim, lagging]) = start_world();
    let disk = world.machines[&victim].disk.copy_durable_state();
    lose_one_of_two_copies(&mut world, nodes, &disk);
    // The only complete copy answers the query, but cannot recover itself, and then dies again.
    world.network.blocked.insert((lagging, leader));
    world.start_node(leader);
    world.wait_until("recovery", 1, |world| world.get_replica(victim, 0).unwrap().role == ReplicaRole::Follower);
    world.cut_power(leader);
    world.run_for(20_000);
    assert_eq!(world.list_leaders(0), []);

    world.network.blocked.clear();
    world.start_node(leader);
    world.commit_entry(0, 8);
    world.check_convergence();
}

#[test]
fn replies_to_the_query_of_an_earlier_boot_complete_no_recovery() {
    let (mut world, nodes @ [leader, victim, lagging]) = start_world();
    let disk = world.machines[&victim].disk.copy_durable_state();
    world.kill_node(victim);
    world.network.delayed.extend([leader, lagging].map(|node| ((node, victim), Vec::new())));
    world.start_node(victim);
    world.run_for(300);
    let old_packets = std::mem::take(&mut world.network.delayed);
    world.wait_until_settled();

    lose_one_of_two_copies(&mut world, nodes, &disk);
    for ((from, to), packets) in old_packets {
        let mut messages = packets.iter().flat_map(|packet| &packet.messages);
        assert!(messages.any(|message| matches!(message, Message::QueryReply { shard: 0, nonce: 1.., .. })));
        world.deliver_packets(from, to, packets);
    }
    world.run_for(20_000);
    assert_eq!(world.get_replica(victim, 0).unwrap().role, ReplicaRole::Recovering);
    assert_eq!(world.list_leaders(0), []);
    world.start_node(leader);
    world.commit_entry(0, 8);
    world.check_convergence();
}

#[test]
fn recovered_replica_adopts_the_term_that_deposed_the_old_leader() {
    let (mut world, [_, first, second]) = start_world();
    let deposed = world.get_leader(0);
    let disks = [first, second].map(|node| world.machines[&node].disk.copy_durable_state());
    world.set_paused(deposed.node, true);
    world.isolate_node(deposed.node);
    world.commit_entry(0, 8);
    let leader = world.get_leader(0).node;
    let (victim, disk) = if leader == first { (second, &disks[1]) } else { (first, &disks[0]) };
    world.network.blocked = [(leader, deposed.node), (deposed.node, leader)].into();
    world.network.query_only.insert((leader, victim));
    world.set_paused(deposed.node, false);
    world.restart_with_disk(victim, disk);
    let request_id = world.propose(0, deposed, 8, Priority::Interactive);
    assert_eq!(world.wait_for_reply(request_id), Err(Error::OutcomeUnknown { shard: 0 }));
}

#[test]
fn leader_resends_what_a_rolled_back_follower_had_acknowledged() {
    let (mut world, [leader, victim, _]) = start_world();
    let disk = world.machines[&victim].disk.copy_durable_state();
    world.commit_entry(0, 8);
    world.check_convergence();
    let term = world.get_leader(0).term;
    world.restart_with_disk(victim, &disk);
    world.check_convergence();
    assert_eq!((world.get_leader(0).node, world.get_leader(0).term), (leader, term));
}

#[test]
fn follower_that_was_rolled_back_by_many_entries_catches_up_and_counts_again() {
    let (mut world, [leader, victim, other]) = start_world();
    let disk = world.machines[&victim].disk.copy_durable_state();
    // Each needs an append of its own, whose acknowledgement is below the index that the leader had matched.
    (0..10).for_each(|_| _ = world.commit_entry(0, Options::default().max_message_bytes));
    world.check_convergence();
    world.restart_with_disk(victim, &disk);
    world.run_for(100);
    world.cut_power(other);
    let request_id = world.propose(0, world.get_leader(0), 8, Priority::Interactive);
    world.run_for(100);
    assert!(matches!(world.replies.get(&request_id), Some(Ok(_))), "node {leader} has no quorum");
}

#[test]
fn empty_or_corrupt_replica_rejoins_under_a_new_id() {
    for is_corrupt in [false, true] {
        let (mut world, [victim, ..]) = start_world();
        match is_corrupt {
            true => world.machines[&victim].disk.state_machine.mark_corrupt(0),
            false => world.restart_with_disk(victim, &Disk::default()),
        }
        world.run_for(100);
        world.captured = Some(Vec::new());
        world.wait_until_settled();
        world.check_convergence();
        let senders = world.captured.take().unwrap().into_iter().filter_map(|(from, _, message)| match message {
            Message::Raft(message) if from == victim && message.shard == 0 => Some((message.from, message.kind)),
            _ => None,
        });
        let senders: Vec<_> = senders.collect();
        assert_eq!(senders[0].1, RaftMessageKind::AppendReply);
        assert!(senders.iter().all(|(replica, _)| replica.get_membership_version() > 0), "{senders:?}");
    }
}

#[test]
fn restart_before_the_demotion_of_a_dead_node_stalls_until_the_disk_is_confirmed() {
    let (mut world, [leader, restarted, dead]) = start_world();
    world.kill_node(dead);
    world.run_for(500);
    assert!(!world.get_status().nodes[restarted as usize - 1].safe_to_stop);
    world.kill_node(restarted);
    world.start_node(restarted);
    world.run_for(10_000);
    assert_eq!(world.get_replica(restarted, 0).unwrap().role, ReplicaRole::Recovering);
    assert!(world.get_status().stalled_shards.contains(&0));

    assert_eq!(world.call(leader, Request::ConfirmDisk), Ok(Reply::Shards(vec![])));
    assert!(matches!(world.call(restarted, Request::ConfirmDisk), Ok(Reply::Shards(shards)) if shards.contains(&0)));
    world.commit_entry(0, 8);
    world.check_convergence();
}

#[test]
fn two_empty_disks_do_not_recreate_the_group() {
    let (mut world, [survivor, first, second]) = start_world();
    world.isolate_node(survivor);
    world.restart_with_disk(first, &Disk::default());
    world.restart_with_disk(second, &Disk::default());
    world.run_for(5_000);
    world.network.blocked.clear();
    world.run_for(5_000);
    assert_eq!((world.get_replica(first, 0), world.get_replica(second, 0)), (None, None));
}

#[test]
fn acknowledgement_that_a_rollback_undid_loses_no_entry_among_five_voters() {
    let map = ClusterMap::new((1..=5).map(build_node_info).collect(), 1, 5).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    let leader = world.get_leader(0);
    let [victim, late, third, fourth] = [1, 2, 3, 4].map(|offset| (leader.node + offset - 1) % 5 + 1);
    let disk = world.machines[&victim].disk.copy_durable_state();
    world.network.query_only.extend([late, third, fourth].map(|node| (leader.node, node)));
    let request_id = world.propose(0, leader, 8, Priority::Interactive);
    world.run_for(20);
    // Three voters that lack the entry answer the victim. They intersect every quorum, but none has formed yet.
    world.network.blocked.extend([(victim, leader.node), (leader.node, victim)]);
    world.restart_with_disk(victim, &disk);
    world.run_for(50);
    world.network.query_only.remove(&(leader.node, late));
    world.wait_for_reply(request_id).unwrap();

    [leader.node, late].into_iter().for_each(|node| world.cut_power(node));
    world.network = Network::default();
    world.run_for(20_000);
    assert_eq!(world.list_leaders(0), []);
    [leader.node, late].into_iter().for_each(|node| world.start_node(node));
    world.commit_entry(0, 8);
    world.check_convergence();
}

/// Makes `candidate` campaign, and returns its vote request to `voter`. Its packets stay delayed.
fn capture_vote_request(world: &mut World, [leader, candidate, voter]: [NodeId; 3]) -> Vec<Packet> {
    world.call(leader, Request::TransferLeadership { shard: 0, node: candidate }).unwrap();
    world.network.delayed.extend([leader, voter].map(|node| ((candidate, node), Vec::new())));
    world.run_for(20);
    let is_vote =
        |message: &Message| matches!(message, Message::Raft(message) if message.kind == RaftMessageKind::Vote);
    let mut packets = world.network.delayed[&(candidate, voter)].clone();
    packets.retain(|packet| packet.messages.iter().any(is_vote));
    assert_eq!(packets.len(), 1);
    packets
}

#[test]
fn vote_for_an_earlier_boot_elects_nobody() {
    let (mut world, nodes @ [_, candidate, voter]) = start_world();
    let disk = world.machines[&candidate].disk.copy_durable_state();
    let old_request = capture_vote_request(&mut world, nodes);
    let term = world.get_replica(candidate, 0).unwrap().term;
    world.cut_power(candidate);
    world.network.delayed.clear();
    // The leader gives up the transfer.
    world.run_for(3_000);
    world.restart_with_disk(candidate, &disk);
    world.run_for(100);
    let new_request = capture_vote_request(&mut world, nodes);
    assert_eq!(world.get_replica(candidate, 0).unwrap().term, term);

    let has_led = |world: &World| {
        let mut messages = world.network.delayed[&(candidate, voter)].iter().flat_map(|packet| &packet.messages);
        messages.any(|message| matches!(message, Message::Raft(message) if message.kind == RaftMessageKind::Append))
    };
    // The voter compares its log with one that the candidate may have lost.
    world.deliver_packets(candidate, voter, old_request);
    world.run_for(10);
    assert!(!has_led(&world));
    world.deliver_packets(candidate, voter, new_request);
    world.run_for(10);
    assert!(has_led(&world));
}

#[test]
fn recovery_waits_for_a_removed_voter_that_can_still_campaign() {
    let (mut world, [_, restarted, removed]) = start_world();
    world.start_node(4);
    world.call(restarted, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4)))).unwrap();
    world.call(restarted, Request::ChangeCluster(ClusterChange::DrainNode(removed))).unwrap();
    world.wait_until("the removal", 1, |world| {
        let leaders = world.list_leaders(0);
        leaders.iter().any(|leader| !world.get_replica(leader.node, 0).unwrap().voters.contains(&removed))
    });
    // No later entry commits, so a voter that missed the commit may still count the old voters.
    world.network.query_only.extend((1..=4).flat_map(|from| (1..=4).map(move |to| (from, to))));
    world.isolate_node(removed);
    world.restart_with_disk(restarted, &world.machines[&restarted].disk.clone());
    world.run_for(3_000);
    assert_eq!(world.get_replica(restarted, 0).unwrap().role, ReplicaRole::Recovering);

    world.network.blocked.clear();
    world.run_for(3_000);
    assert_ne!(world.get_replica(restarted, 0).unwrap().role, ReplicaRole::Recovering);
}

/// Returns a cluster in which node 4 has replaced node 3 until `is_done`, and then all nodes have lost power and only
/// node 3 has not returned.
fn replace_node_and_restart(seed: u64, is_done: impl FnMut(&mut World) -> bool) -> World {
    let mut world = World::start(seed, 3, 24, Options::default());
    world.start_node(4);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4)))).unwrap();
    world.wait_until_settled();
    world.call(1, Request::ChangeCluster(ClusterChange::DrainNode(3))).unwrap();
    world.run_for(10);
    world.wait_until("the removal", 1, is_done);
    (1..=4).for_each(|node| world.cut_power(node));
    [1, 2, 4].into_iter().for_each(|node| world.start_node(node));
    world.run_for(5_000);
    world
}

#[test]
fn restart_right_after_a_healthy_status_does_not_wait_for_the_removed_node() {
    for seed in 0..5 {
        let mut world = replace_node_and_restart(seed, |world| world.get_status().healthy);
        assert_eq!(world.get_status().stalled_shards, [0; 0], "seed {seed}");
    }
}

#[test]
fn confirmed_disk_ends_the_wait_for_a_removed_voter() {
    let mut world = replace_node_and_restart(1, |world| {
        let reports = world.build_reports();
        let mut replicas = reports.iter().flat_map(|report| &report.replicas);
        replicas.any(|replica| replica.is_changing_membership && !replica.voters.contains(&3))
    });
    assert_ne!(world.get_status().stalled_shards, [0; 0]);
    [1, 2, 4].into_iter().for_each(|node| drop(world.call(node, Request::ConfirmDisk).unwrap()));
    world.run_for(5_000);
    assert_eq!(world.get_status().stalled_shards, [0; 0]);
}

#[test]
fn no_other_node_is_safe_to_stop_before_the_leader_has_noticed_a_restart() {
    let mut world = World::start(1, 3, 1, Options::default());
    let leaders = [0, homestate_consensus::METADATA_SHARD].map(|shard| world.get_leader(shard).node);
    let follower = (1..=3).find(|node| !leaders.contains(node)).unwrap();
    world.kill_node(follower);
    world.start_node(follower);
    let status = world.get_status();
    let safe_nodes: Vec<_> = status.nodes.iter().filter(|node| node.safe_to_stop).map(|node| node.id).collect();
    assert_eq!((status.healthy, safe_nodes), (false, vec![follower]));
}

#[test]
fn learner_is_safe_to_stop_only_if_its_promotion_leaves_a_quorum() {
    for (has_dead_voter, delay_ms) in (0..300).step_by(10).flat_map(|delay_ms| [(false, delay_ms), (true, delay_ms)]) {
        let mut world = World::start(1, 3, 1, Options::default());
        if has_dead_voter {
            world.kill_node(3);
        }
        world.start_node(4);
        world.run_for(3_000);
        for change in [ClusterChange::AddNode(build_node_info(4)), ClusterChange::DrainNode(3)] {
            world.call(1, Request::ChangeCluster(change)).unwrap();
        }
        world.wait_until("a learner", 1, |world| world.get_status().nodes[3].dependent_group_count > 0);
        world.run_for(delay_ms);
        let is_safe_to_stop = world.get_status().nodes[3].safe_to_stop;
        assert!(is_safe_to_stop || has_dead_voter, "delay_ms {delay_ms}");
        if is_safe_to_stop {
            world.cut_power(4);
            world.run_for(5_000);
            assert_eq!(
                world.get_status().stalled_shards,
                [0; 0],
                "has_dead_voter {has_dead_voter}, delay_ms {delay_ms}"
            );
        }
    }
}
