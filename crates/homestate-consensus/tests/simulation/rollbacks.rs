//! Two successive rollbacks of different disks, in a group with four voters.

use homestate_consensus::{
    ClusterChange, ClusterMap, NodeId, Options, Priority, ReplicaRole,
    node::{Message, RaftMessageKind, Request},
    simulation::{Network, World, build_node_info},
};

/// Delivers the Raft messages of shard 0 only if `is_delivered`, given the sender, the recipient and the kind.
pub fn filter_raft_messages(
    world: &mut World,
    is_delivered: impl Fn(NodeId, NodeId, RaftMessageKind) -> bool + 'static,
) {
    world.network.message_filter = Some(Box::new(move |from, to, message| match message {
        Message::Raft(message) if message.shard == 0 => is_delivered(from, to, message.kind),
        _ => true,
    }));
}

pub fn has_recovered(world: &mut World, node: NodeId) -> bool {
    world.get_replica(node, 0).is_some_and(|replica| replica.role != ReplicaRole::Recovering)
}

#[test]
fn half_of_an_even_voter_set_completes_no_recovery() {
    let map = ClusterMap::new((1..=4).map(build_node_info).collect(), 1, 4).unwrap();
    let mut world = World::new(1, map, Options::default());
    world.wait_until_settled();
    let leader = world.get_leader(0);
    let [first, second, lagging] = [0, 1, 2].map(|offset| (leader.node + offset) % 4 + 1);
    let disks = [first, second].map(|node| world.machines[&node].disk.copy_durable_state());
    filter_raft_messages(&mut world, move |_, to, _| to == first || to == leader.node);
    let request_id = world.propose(0, leader, 8, Priority::Interactive);
    world.run_for(20);
    // The leader still counts the acknowledgement of `first`, which hears only voters that lack the entry.
    world.network.blocked.extend([(first, leader.node), (leader.node, first)]);
    world.restart_with_disk(first, &disks[0]);
    world.run_for(50);
    let has_recovered_early = has_recovered(&mut world, first);
    filter_raft_messages(&mut world, move |_, to, _| to != lagging);
    world.wait_for_reply(request_id).unwrap();

    world.cut_power(leader.node);
    world.network = Network::default();
    // A second rollback is within the fault bound only once the first disk has recovered.
    if has_recovered_early {
        world.restart_with_disk(second, &disks[1]);
    }
    world.run_for(5_000);
    world.start_node(leader.node);
    world.commit_entry(0, 8);
    world.wait_until_settled();
    world.check_convergence();
    assert!(!has_recovered_early);
}

#[test]
fn log_floor_includes_the_commit_of_a_leader_that_removed_itself() {
    use RaftMessageKind::Append;
    let mut world = World::start(1, 3, 1, Options::default());
    let old_leader = world.get_leader(0).node;
    let [second, removed] = [0, 1].map(|offset| (old_leader + offset) % 3 + 1);
    world.start_node(4);
    // One change of the map, so that the group needs exactly one promotion and one removal.
    world.submit_request(old_leader, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(4))));
    world.submit_request(old_leader, Request::ChangeCluster(ClusterChange::DrainNode(removed)));
    let mut last_index = 0;
    world.wait_until("four voters", 1, |world| {
        let replica = world.get_replica(old_leader, 0).unwrap();
        last_index = replica.last_index;
        replica.voters.len() == 4 && replica.previous_voters.is_empty()
    });
    world.run_for(20);
    let disks = [old_leader, second].map(|node| world.machines[&node].disk.copy_durable_state());
    let get_last_index = |world: &mut World, node| world.get_replica(node, 0).unwrap().last_index;

    // Only the voter that it removes gets the next entry. That voter then wins an election.
    filter_raft_messages(&mut world, move |from, to, kind| {
        kind != Append || [from, to].contains(&removed) && [from, to].contains(&old_leader)
    });
    world.wait_until("the removal's entry", 1, |world| get_last_index(world, removed) > last_index);
    world.call(old_leader, Request::TransferLeadership { shard: 0, node: removed }).unwrap();
    world.wait_until("the new term's entry", 1, |world| get_last_index(world, old_leader) == last_index + 2);
    world.run_for(10);

    // The old leader forgets its acknowledgement, and hears the two voters that lack both entries.
    world.network.blocked.extend([(old_leader, removed), (removed, old_leader)]);
    world.restart_with_disk(old_leader, &disks[0]);
    world.run_for(20);
    world.network.message_filter = Some(Box::new(move |from, to, message| match message {
        Message::Raft(message) if message.shard == 0 => {
            [from, to] == [removed, second] || [from, to] == [second, removed]
        }
        Message::QueryReply { shard: 0, .. } => false,
        _ => true,
    }));
    world.wait_until("the removal", 1, |world| world.get_replica(removed, 0).is_none());
    assert_eq!(world.checker.logs[&0].len() as u64, last_index + 2);
    world.network.blocked.clear();
    world.network.message_filter = Some(Box::new(move |from, _, message| match message {
        Message::Raft(message) => message.shard != 0,
        Message::QueryReply { shard: 0, .. } => from == removed,
        _ => true,
    }));
    world.wait_until("the recovery", 1, |world| has_recovered(world, old_leader));

    // Only the tombstone now shows that the entries are committed.
    let current_disk = world.machines[&second].disk.copy_durable_state();
    world.restart_with_disk(second, &disks[1]);
    world.network = Network::default();
    world.run_for(5_000);
    assert_eq!(world.list_leaders(0), [], "a leader lacks a committed entry");
    world.restart_with_disk(second, &current_disk);
    world.commit_entry(0, 8);
    world.wait_until_settled();
    world.check_convergence();
}
