//! Changes of the cluster map, automatic repair, snapshots and leader lookup.

use homestate_consensus::simulation::{Disk, World, build_node_info};
use homestate_consensus::{
    ClusterChange, Error, METADATA_SHARD, NodeId, NodeState, Options,
    node::{Message, RaftMessageKind, Reply, Request},
};

fn change_cluster(world: &mut World, node: NodeId, change: ClusterChange) {
    world.call(node, Request::ChangeCluster(change)).unwrap();
}

#[test]
fn dead_node_is_repaired_and_later_rejoins() {
    let mut world = World::start(1, 6, 12, Options { repair_delay_ms: 5_000, ..Options::default() });
    (0..12).for_each(|shard| _ = world.commit_entry(shard, 1_000));
    let replica_count = world.get_status().nodes[0].replica_count;
    world.cut_power(1);
    world.run_for(4_000);
    assert_eq!(world.map.get_node_state(1), Some(NodeState::Active));
    world.wait_until("repair", 100, |world| world.get_status().degraded_shards.is_empty());
    assert_eq!(world.map.get_node_state(1), Some(NodeState::Down));
    assert_eq!(world.get_status().nodes.iter().map(|node| node.replica_count).sum::<usize>(), 36);
    world.start_node(1);
    world.wait_until("the return", 100, |world| world.map.get_node_state(1) == Some(NodeState::Active));
    world.wait_until_settled();
    world.check_convergence();
    assert_eq!(world.get_status().nodes[0].replica_count, replica_count);
}

#[test]
fn one_broken_link_marks_no_node_down() {
    let mut world = World::start(1, 6, 12, Options { repair_delay_ms: 1_000, ..Options::default() });
    let leader = world.get_leader(METADATA_SHARD).node;
    let (first, second) = (leader % 6 + 1, (leader + 1) % 6 + 1);
    let version = world.map.version;
    world.network.blocked.extend([(first, second), (second, first)]);
    world.run_for(30_000);
    assert_eq!(world.map.version, version);
}

#[test]
fn data_shards_commit_while_the_metadata_group_is_down() {
    let mut world = World::start(1, 12, 24, Options::default());
    let dead = world.map.get_layout().get_targets(METADATA_SHARD)[..2].to_vec();
    dead.iter().for_each(|node| world.kill_node(*node));
    let live = (1..=12).find(|node| !dead.contains(node)).unwrap();
    let result = world.call(live, Request::ChangeCluster(ClusterChange::SetShardCount(25)));
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
    let stalled = world.get_status().stalled_shards;
    assert!(stalled.contains(&METADATA_SHARD) && stalled.len() < 8, "{stalled:?}");
    for shard in (0..24).filter(|shard| !stalled.contains(shard)) {
        world.commit_entry(shard, 8);
        assert_eq!(world.call(live, Request::FindLeader { shard }), Ok(Reply::Leader(world.get_leader(shard))));
    }
}

#[test]
fn added_shards_and_records_reach_every_node() {
    let mut world = World::start(1, 5, 2, Options::default());
    change_cluster(&mut world, 4, ClusterChange::SetShardCount(10));
    change_cluster(&mut world, 5, ClusterChange::SetRecord { key: "directive".into(), value: Some(vec![7]) });
    world.wait_until_settled();
    (0..10).for_each(|shard| _ = world.commit_entry(shard, 8));
    assert_eq!(world.map.records["directive"], [7]);
    for change in [ClusterChange::SetShardCount(9), ClusterChange::RemoveNode(1), ClusterChange::DrainNode(9)] {
        assert!(matches!(world.call(1, Request::ChangeCluster(change)), Err(Error::InvalidChange(_))));
    }
}

#[test]
fn old_disk_whose_whole_group_has_moved_is_removed() {
    let mut world = World::start(1, 3, 2, Options::default());
    let disk = world.machines[&1].disk.copy_durable_state();
    for node in 4..=6 {
        world.start_node(node);
        change_cluster(&mut world, 1, ClusterChange::AddNode(build_node_info(node)));
        change_cluster(&mut world, 1, ClusterChange::DrainNode(node - 3));
    }
    world.commit_entry(0, 8);
    world.wait_until_settled();
    world.restart_with_disk(1, &disk);
    world.wait_until_settled();
    world.check_convergence();
    assert_eq!(world.get_replica(1, 0), None);
}

#[test]
fn removed_replica_keeps_its_data_until_its_tombstone_is_durable() {
    let mut world = World::start(1, 4, 1, Options::default());
    world.commit_entry(0, 8);
    let leader = world.get_leader(0).node;
    let removed = (1..=4).find(|node| *node != leader && world.get_replica(*node, 0).is_some()).unwrap();
    world.get_machine(removed).sync_delay_ms = 300;
    change_cluster(&mut world, leader, ClusterChange::DrainNode(removed));
    world.wait_until("the removal", 1, |world| world.get_replica(removed, 0).is_none());
    let get_applied_index = |world: &World| world.machines[&removed].disk.state_machine.get_applied_index(0);
    world.run_for(100);
    assert_ne!(get_applied_index(&world), 0);
    world.run_for(1_000);
    assert_eq!(get_applied_index(&world), 0);
}

#[test]
fn snapshot_is_rate_limited_and_resumes_after_a_partition() {
    let options = Options { snapshot_bytes_per_second: 1 << 20, max_message_bytes: 16 << 10, ..Options::default() };
    let mut world = World::start(1, 3, 1, options);
    (0..40).for_each(|_| _ = world.commit_entry(0, 100 << 10));
    let (follower, started_ms) = (world.get_leader(0).node % 3 + 1, world.now_ms);
    world.restart_with_disk(follower, &Disk::default());
    world.wait_until("half of the snapshot", 1, |world| world.snapshot_bytes >= 2 << 20);
    assert!(world.now_ms - started_ms >= 1_900);
    world.isolate_node(follower);
    world.run_for(10_000);
    world.network.blocked.clear();
    world.wait_until_settled();
    world.check_convergence();
    assert!(world.snapshot_bytes < (4_000 + 200) << 10, "{} bytes", world.snapshot_bytes);
}

#[test]
fn empty_disk_creates_a_new_shard_although_it_heard_a_term_that_a_power_loss_undid() {
    const NEW_SHARD: u32 = 1;
    let mut world = World::start(1, 3, 1, Options::default());
    world.submit_request(1, Request::ChangeCluster(ClusterChange::SetShardCount(2)));
    // The last durable state of each node from before the first election.
    let mut disks = Vec::new();
    let find_candidate =
        |world: &mut World| (1..=3).find(|node| world.get_replica(*node, NEW_SHARD).is_some_and(|new| new.term > 0));
    world.wait_until("the first campaign", 1, |world| {
        disks = world.machines.values().map(|machine| machine.disk.copy_durable_state()).collect();
        let has_candidate = find_candidate(world).is_some();
        if has_candidate {
            world.machines.values_mut().for_each(|machine| machine.sync_delay_ms = 60_000);
        }
        has_candidate
    });
    let erased = find_candidate(&mut world).unwrap() % 3 + 1;
    world.get_machine(erased).sync_delay_ms = 0;
    world.restart_with_disk(erased, &Disk::default());
    world.run_for(3_000);
    for node in (1..=3).filter(|node| *node != erased) {
        world.get_machine(node).sync_delay_ms = 0;
        world.restart_with_disk(node, &disks[node as usize - 1]);
    }
    world.wait_until_settled();
    world.commit_entry(NEW_SHARD, 8);
}

#[test]
fn new_leader_learns_from_a_tombstone_that_a_removal_is_committed() {
    let mut world = World::start(1, 4, 1, Options::default());
    let leader = world.get_leader(0);
    let voters = world.get_replica(leader.node, 0).unwrap().voters;
    let [removed, successor] = Vec::from_iter(voters.iter().copied().filter(|node| *node != leader.node))[..] else {
        panic!("expected three voters, found {voters:?}")
    };
    let erased = (1..=4).find(|node| !voters.contains(node)).unwrap();
    world.submit_request(leader.node, Request::ChangeCluster(ClusterChange::DrainNode(removed)));
    let links = [(leader.node, successor), (erased, successor), (removed, successor), (successor, removed)];
    // Only heartbeats and the election pass these links once the removal is committed.
    let mut is_committed = false;
    world.wait_until("the tombstone and the next leader", 1, |world| {
        if !is_committed && !world.get_replica(leader.node, 0).unwrap().voters.contains(&removed) {
            is_committed = true;
            world.submit_request(leader.node, Request::TransferLeadership { shard: 0, node: successor });
        }
        for (from, to) in links {
            let mut packets = world.network.delayed.insert((from, to), Vec::new()).unwrap_or_default();
            for packet in packets.iter_mut().filter(|_| is_committed) {
                let kinds = [RaftMessageKind::TimeoutNow, RaftMessageKind::VoteReply];
                packet.messages.retain(|message| matches!(message, Message::Raft(raft) if kinds.contains(&raft.kind)));
            }
            world.deliver_packets(from, to, packets);
        }
        let replica = world.get_replica(successor, 0).unwrap();
        // Neither the removal nor the first entry of its term is applied.
        let is_elected = replica.term > leader.term && replica.last_index == replica.applied_index + 2;
        is_elected && replica.voters.len() == 4 && world.get_replica(removed, 0).is_none()
    });
    world.network.delayed.clear();
    world.restart_with_disk(erased, &Disk::default());
    world.commit_entry(0, 8);
    world.wait_until_settled();
}

#[test]
fn dead_node_is_drained_after_a_repair_has_taken_the_spare() {
    let mut world = World::start(1, 4, 4, Options { repair_delay_ms: 5_000, ..Options::default() });
    world.cut_power(1);
    world.run_for(60_000);
    assert_eq!(world.map.get_node_state(1), Some(NodeState::Down));
    let result = world.call(3, Request::ChangeCluster(ClusterChange::DrainNode(2)));
    assert!(matches!(result, Err(Error::InvalidChange(_))), "{result:?}");
    world.cut_power(2);
    world.run_for(20_000);
    change_cluster(&mut world, 3, ClusterChange::DrainNode(2));
    world.run_for(20_000);
    assert_eq!([1, 2].map(|node| world.map.get_node_state(node).unwrap()), [NodeState::Active, NodeState::Draining]);
    (0..4).for_each(|shard| _ = world.commit_entry(shard, 8));
}

#[test]
fn snapshot_whose_installation_outlasts_the_transfer_timeout_is_sent_once() {
    let mut world = World::start(1, 3, 1, Options::default());
    world.commit_entry(0, 1_000);
    let node = world.get_leader(0).node % 3 + 1;
    (world.get_machine(node).installation_delay_ms, world.captured) = (70_000, Some(Vec::new()));
    world.restart_with_disk(node, &Disk::default());
    world.run_for(69_000);
    assert!(world.get_replica(node, 0).is_none());
    world.wait_until_settled();
    world.check_convergence();
    let transfer_ids = world.captured.iter().flatten().filter_map(|(_, _, message)| match message {
        Message::SnapshotChunk { header, .. } if header.shard == 0 => Some(header.transfer_id),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(transfer_ids).len(), 1);
}

#[test]
fn snapshot_has_several_chunks_in_flight_and_sends_none_twice_although_packets_overtake_each_other() {
    const CHUNK_COUNT: u64 = 100;
    let mut world = World::start(1, 3, 1, Options { max_message_bytes: 1 << 10, ..Options::default() });
    (0..CHUNK_COUNT).for_each(|_| _ = world.commit_entry(0, 4 << 10));
    let follower = world.get_leader(0).node % 3 + 1;
    (world.network.node_delays_ms, world.network.max_extra_delay_ms) = ([(1, 15), (2, 15), (3, 15)].into(), 8);
    world.restart_with_disk(follower, &Disk::default());
    world.wait_until("the first chunk", 1, |world| world.snapshot_bytes > 0);
    let started_ms = world.now_ms;
    world.wait_until("the installation", 1, |world| world.get_replica(follower, 0).is_some());
    // A round trip takes about 40 ms.
    assert!(world.now_ms - started_ms < CHUNK_COUNT * 40 / 2, "{} ms", world.now_ms - started_ms);
    assert!(world.snapshot_bytes < (CHUNK_COUNT + 1) * (4 << 10), "{} bytes", world.snapshot_bytes);
    world.wait_until_settled();
    world.check_convergence();
}
