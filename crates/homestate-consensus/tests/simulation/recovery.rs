//! The rule for an old or empty disk. Each test has three nodes and one shard.

use homestate_consensus::simulation::{Disk, World};
use homestate_consensus::{
    Error, NodeId, Options, Priority, ReplicaRole,
    node::{Message, RaftMessageKind, Reply, Request},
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
fn restart_with_a_dead_node_stalls_until_the_disk_is_confirmed() {
    let (mut world, [leader, restarted, dead]) = start_world();
    world.kill_node(dead);
    world.run_for(1_000);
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
