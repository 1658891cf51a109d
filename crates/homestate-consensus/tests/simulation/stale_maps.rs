//! Membership changes by a leader whose map is absent or old, and the steps of a planned move.

use std::collections::BTreeSet;

use homestate_consensus::{
    ClusterChange, ClusterStatus, METADATA_SHARD, NodeId, Options, ShardId,
    node::{Message, Request},
    simulation::{Disk, World, build_node_info},
};

/// Runs for `duration_ms` while `node` receives everything but the maps that it requests.
fn run_without_maps(world: &mut World, node: NodeId, duration_ms: u64) {
    for _ in 0..duration_ms / 5 {
        for peer in world.list_nodes() {
            let mut packets = world.network.delayed.insert((peer, node), Vec::new()).unwrap_or_default();
            for packet in &mut packets {
                packet.messages.retain(|message| !matches!(message, Message::Map(_)));
            }
            world.deliver_packets(peer, node, packets);
        }
        world.run_for(5);
    }
}

fn list_holders(world: &mut World, shard: ShardId) -> BTreeSet<NodeId> {
    world.list_nodes().into_iter().filter(|node| world.get_replica(*node, shard).is_some()).collect()
}

/// The cause of the simulator's seed 74303175.
#[test]
fn node_whose_map_lacks_a_shard_removes_none_of_its_voters() {
    let mut world = World::start(1, 4, 1, Options::default());
    world.call(1, Request::ChangeCluster(ClusterChange::SetShardCount(12))).unwrap();
    world.wait_until_settled();
    (0..12).for_each(|shard| _ = world.commit_entry(shard, 8));
    let emptied = (1..=4).find(|node| world.get_replica(*node, METADATA_SHARD).is_none()).unwrap();
    let list_other_holders = |world: &mut World| {
        Vec::from_iter((0..12).map(|shard| &list_holders(world, shard) - &BTreeSet::from([emptied])))
    };
    let expected = list_other_holders(&mut world);
    world.restart_with_disk(emptied, &Disk::default());
    run_without_maps(&mut world, emptied, 30_000);
    assert_eq!(list_other_holders(&mut world), expected);
    world.network.delayed.clear();
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn leader_with_an_older_map_does_not_move_its_shard_back_to_a_drained_node() {
    let mut world = World::start(1, 6, 12, Options::default());
    let metadata_nodes = list_holders(&mut world, METADATA_SHARD);
    let stale = (1..=6).find(|node| !metadata_nodes.contains(node)).unwrap();
    let shard = (0..12).find(|shard| world.get_replica(stale, *shard).is_some_and(|own| own.leader != Some(stale)));
    let (shard, leader) = (shard.unwrap(), world.get_leader(shard.unwrap()).node);
    let drained = list_holders(&mut world, shard).into_iter().find(|node| ![stale, leader].contains(node)).unwrap();
    world.submit_request(leader, Request::ChangeCluster(ClusterChange::DrainNode(drained)));
    run_without_maps(&mut world, stale, 20_000);
    let expected = list_holders(&mut world, shard);
    assert!(expected.contains(&stale) && !expected.contains(&drained), "{expected:?}");
    world.submit_request(world.get_leader(shard).node, Request::TransferLeadership { shard, node: stale });
    run_without_maps(&mut world, stale, 900);
    let term = world.get_replica(stale, shard).unwrap().term;
    assert_eq!(list_holders(&mut world, shard), expected);
    // The node was elected with its older map, and is announced once it has the current one.
    world.network.delayed.clear();
    world.wait_until("the shard has a leader", 5, |world| !world.list_leaders(shard).is_empty());
    let leader = world.get_leader(shard);
    assert_eq!((leader.node, leader.term, list_holders(&mut world, shard)), (stale, term, expected));
}

#[test]
fn growth_keeps_each_shard_in_three_zones_while_only_one_new_node_runs() {
    for started in 4..=6 {
        let mut world = World::start(1, 3, 24, Options::default());
        for node in 4..=6 {
            world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(node)))).unwrap();
        }
        world.start_node(started);
        for _ in 0..300 {
            world.run_for(100);
            for replica in world.build_reports().into_iter().flat_map(|report| report.replicas) {
                let zones = BTreeSet::from_iter(replica.voters.iter().map(|voter| build_node_info(*voter).zone));
                assert_eq!(zones.len(), 3, "{replica:?}");
            }
        }
        for shard in 0..24 {
            let (holders, layout) = (list_holders(&mut world, shard), world.map.get_layout());
            assert_eq!((holders.len(), holders.contains(&started)), (3, layout.get_targets(shard).contains(&started)));
        }
    }
}

#[test]
fn new_leader_serves_only_with_the_map_of_its_quorum() {
    let mut world = World::start(1, 4, 8, Options::default());
    let node = (1..=4).find(|node| world.get_replica(*node, METADATA_SHARD).is_none()).unwrap();
    let is_followed =
        |shard: &ShardId| world.get_replica(node, *shard).is_some() && world.get_leader(*shard).node != node;
    let shard = (0..8).find(is_followed).unwrap();
    let previous = world.get_leader(shard);
    run_without_maps(&mut world, node, 100);
    let change = ClusterChange::SetRecord { key: "paused".to_owned(), value: Some(vec![1]) };
    world.submit_request(previous.node, Request::ChangeCluster(change));
    run_without_maps(&mut world, node, 1_000);
    world.submit_request(previous.node, Request::TransferLeadership { shard, node });
    for _ in 0..200 {
        run_without_maps(&mut world, node, 5);
        assert!(world.list_leaders(shard).iter().all(|leader| leader.node != node));
    }
    assert!(world.get_replica(node, shard).unwrap().term > previous.term);
    world.network.delayed.clear();
    world.wait_until("the node leads", 5, |world| world.list_leaders(shard).iter().any(|leader| leader.node == node));
}

#[test]
fn map_counts_for_a_shard_only_once_its_quorum_keeps_it_through_a_power_loss() {
    let mut world = World::start(1, 6, 24, Options::default());
    let metadata_nodes = list_holders(&mut world, METADATA_SHARD);
    let find_others = |shard| Some((shard, &list_holders(&mut world, shard) - &metadata_nodes));
    let (shard, others) = (0..24).filter_map(find_others).find(|(_, others)| others.len() >= 2).unwrap();
    others.iter().for_each(|node| world.get_machine(*node).sync_delay_ms = 3_000);
    let change = ClusterChange::SetRecord { key: "paused".to_owned(), value: Some(vec![1]) };
    world.call(*metadata_nodes.first().unwrap(), Request::ChangeCluster(change)).unwrap();
    let version = world.map.version;
    world.run_for(1_000);
    assert!(world.get_status().min_map_versions[shard as usize] < version);
    world.run_for(10_000);
    assert!(world.get_status().min_map_versions[shard as usize] >= version);
}

#[test]
fn map_does_not_count_for_a_partitioned_shard_through_the_voters_of_an_old_disk() {
    let mut world = World::start(1, 3, 1, Options::default());
    let old_disk = world.machines[&1].disk.copy_durable_state();
    for node in 1..=3 {
        world.start_node(node + 3);
        for change in [ClusterChange::AddNode(build_node_info(node + 3)), ClusterChange::DrainNode(node)] {
            world.call(node, Request::ChangeCluster(change)).unwrap();
        }
        world.wait_until_settled();
    }
    let mut reports = world.build_reports();
    reports.retain(|report| report.node <= 3);
    (1..=6).for_each(|node| world.kill_node(node));
    world.restart_with_disk(1, &old_disk);
    reports[0].replicas = vec![world.get_replica(1, 0).unwrap()];
    assert_eq!(*ClusterStatus::from_reports(&world.map, &reports).min_map_versions, [0]);
}
