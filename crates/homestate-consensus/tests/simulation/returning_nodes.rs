//! Nodes that return after a restore, a recreation or a move has superseded them.

use bytes::Bytes;
use homestate_consensus::{
    ClusterChange, ClusterMap, METADATA_SHARD, NodeId, Options, ShardId,
    node::{Message, Reply, Request},
    simulation::{Disk, World, build_node_info},
};

fn change_cluster(world: &mut World, node: NodeId, change: ClusterChange) {
    world.call(node, Request::ChangeCluster(change)).unwrap();
}

fn set_record(world: &mut World, node: NodeId, value: u8) {
    change_cluster(world, node, ClusterChange::SetRecord { key: "setting".into(), value: Some(vec![value]) });
}

/// Raises the terms, the log length and the map version above those of a new cluster.
fn age_cluster(world: &mut World) {
    for value in 0..10 {
        let leader = world.get_leader(0).node;
        world.kill_node(leader);
        world.start_node(leader);
        world.commit_entry(0, 8);
        set_record(world, 1, value);
        world.wait_until_settled();
    }
    world.run_for(10_000);
}

fn recreate_groups(world: &mut World, node: NodeId, shards: &[ShardId]) {
    for &shard in shards {
        let first_entry = Bytes::from(format!("recreated {shard} at {}", world.now_ms));
        world.call(node, Request::RecreateGroup { shard, first_entry }).unwrap();
    }
}

/// Starts `node` with `disk`, and checks that it changes neither the cluster nor its own copy of shard 0.
fn run_with_foreign_disk(world: &mut World, node: NodeId, disk: &Disk) {
    let map = world.map.clone();
    world.get_machine(node).has_foreign_disk = true;
    world.restart_with_disk(node, disk);
    for _ in 0..10 {
        world.run_for(1_000);
        world.commit_entry(0, 8);
    }
    assert_eq!(world.map, map);
    assert_eq!(world.machines[&node].disk.state_machine.get_payloads(0), disk.state_machine.get_payloads(0));
}

#[track_caller]
fn assert_stopped(world: &World, node: NodeId, expected_reason: &str) {
    let reason = &world.machines[&node].start_error;
    assert!(reason.as_ref().is_some_and(|reason| reason.contains(expected_reason)), "{reason:?}");
}

#[test]
fn disk_from_before_a_cluster_restore_is_refused_until_it_is_emptied() {
    let mut world = World::start(1, 3, 1, Options::default());
    age_cluster(&mut world);
    let disk = world.machines[&3].disk.copy_durable_state();
    world.replace_cluster();
    world.commit_entry(0, 8);
    run_with_foreign_disk(&mut world, 3, &disk);
    assert_stopped(&world, 3, "another incarnation");
    world.get_machine(3).has_foreign_disk = false;
    world.restart_with_disk(3, &Disk::default());
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn added_node_of_the_lost_cluster_spreads_its_map_to_no_node() {
    let mut world = World::start(1, 3, 4, Options::default());
    world.start_node(4);
    change_cluster(&mut world, 1, ClusterChange::AddNode(build_node_info(4)));
    world.wait_until_settled();
    age_cluster(&mut world);
    world.replace_cluster();
    let disk = world.machines[&4].disk.copy_durable_state();
    run_with_foreign_disk(&mut world, 4, &disk);
}

#[test]
fn changes_after_a_recreation_of_the_metadata_group_outlast_the_lost_nodes_maps() {
    let mut world = World::start(1, 3, 1, Options::default());
    world.kill_node(3);
    (0..20).for_each(|value| set_record(&mut world, 1, value));
    [1, 2].into_iter().for_each(|node| world.kill_node(node));
    restore_from_survivor(&mut world, 3);
    set_record(&mut world, 3, 100);
    change_cluster(&mut world, 3, ClusterChange::SetShardCount(4));
    [1, 2].into_iter().for_each(|node| world.start_node(node));
    world.wait_until_settled();
    assert_eq!((&world.map.records["setting"][..], world.map.shard_count), (&[100][..], 4));
    (0..4).for_each(|shard| _ = world.commit_entry(shard, 8));
    world.check_convergence();
}

/// Starts the stopped `survivor`, and recreates the metadata group alone. The checker forgets the lost maps.
fn restore_from_survivor(world: &mut World, survivor: NodeId) {
    world.run_for(1_000);
    let logs = std::mem::take(&mut world.checker).logs;
    world.checker.logs = logs;
    world.start_node(survivor);
    world.run_for(1_000);
    recreate_groups(world, survivor, &[METADATA_SHARD]);
    world.run_for(2_000);
}

#[test]
fn shard_recreated_without_a_replica_outranks_its_earlier_recreations_whatever_the_clocks() {
    let mut world = World::start(1, 6, 12, Options::default());
    let layout = world.map.get_layout();
    let metadata_nodes = layout.get_targets(METADATA_SHARD);
    let count_shared = |shard| layout.get_targets(shard).iter().filter(|node| metadata_nodes.contains(node)).count();
    let shard = (0..12).find(|shard| count_shared(*shard) <= 1).unwrap();
    let voters = layout.get_targets(shard);
    voters[1..].iter().for_each(|node| world.kill_node(*node));
    world.get_machine(voters[0]).clock_error_ms = 86_400_000;
    world.run_for(1_000);
    recreate_groups(&mut world, voters[0], &[shard]);
    world.get_machine(voters[0]).clock_error_ms = 0;
    voters.iter().for_each(|node| world.start_node(*node));
    world.wait_until_settled();
    world.run_for(10_000);

    voters.iter().for_each(|node| world.kill_node(*node));
    world.run_for(1_000);
    world.checker.logs.remove(&shard);
    recreate_groups(&mut world, (1..=6).find(|node| !voters.contains(node)).unwrap(), &[shard]);
    world.commit_entry(shard, 8);
    voters.iter().for_each(|node| world.start_node(*node));
    world.wait_until_settled();
    world.commit_entry(shard, 8);
    world.check_convergence();
}

#[test]
fn node_with_shards_that_the_recreated_map_never_had_is_refused_and_keeps_them() {
    let mut world = World::start(1, 3, 1, Options::default());
    world.kill_node(3);
    change_cluster(&mut world, 1, ClusterChange::SetShardCount(2));
    world.run_for(5_000);
    [1, 2].into_iter().for_each(|node| world.kill_node(node));
    world.map = ClusterMap { version: 0, ..ClusterMap::clone(&world.map) }.into();
    restore_from_survivor(&mut world, 3);
    let surviving_count = world.get_replica(3, 0).unwrap().last_index as usize;
    world.checker.logs.get_mut(&0).unwrap().truncate(surviving_count);
    recreate_groups(&mut world, 3, &[0]);
    world.restart_with_disk(2, &Disk::default());
    world.run_for(10_000);
    let disk = world.machines[&1].disk.copy_durable_state();
    run_with_foreign_disk(&mut world, 1, &disk);
    assert_stopped(&world, 1, "another incarnation");
}

#[test]
fn former_host_stops_also_after_its_peers_have_restarted() {
    for restarts_peers in [false, true] {
        let mut world = World::start(1, 3, 1, Options::default());
        let disk = world.machines[&1].disk.copy_durable_state();
        world.get_machine(1).generation = 1;
        world.restart_with_disk(1, &disk);
        world.run_for(if restarts_peers { 5_000 } else { 200 });
        assert_eq!(world.map.list_node_generations().contains_key(&1), restarts_peers);
        world.cut_power(1);
        let moved_disk = world.machines[&1].disk.clone();
        for peer in [2, 3].into_iter().filter(|_| restarts_peers) {
            world.cut_power(peer);
            world.start_node(peer);
        }
        world.get_machine(1).generation = 0;
        world.restart_with_disk(1, &disk);
        world.run_for(1_000);
        assert_stopped(&world, 1, "reissued credentials");
        world.get_machine(1).generation = 1;
        world.restart_with_disk(1, &moved_disk);
        world.wait_until_settled();
    }
}

#[test]
fn upgraded_cluster_admits_an_unmarked_disk_only_until_its_node_has_had_the_lineage() {
    // An empty disk gets this map, which is that of a cluster of release 0.2.0.
    let map = ClusterMap { version: 5, ..ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap() };
    let mut world = World::new(1, map, Options::default());
    world.run_for(5_000);
    world.wait_until_settled();
    run_with_foreign_disk(&mut world, 3, &Disk::default());
    assert_stopped(&world, 3, "another incarnation");
}

/// Returns a map of release 0.2.0.
fn build_unmarked_map(version: u64, cluster_id: Option<u8>) -> ClusterMap {
    let mut map = ClusterMap { version, ..ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap() };
    map.records.extend(cluster_id.map(|id| ("cluster_id".to_owned(), vec![id])));
    map
}

fn get_map_version(world: &mut World, node: NodeId) -> Option<u64> {
    world.build_reports().iter().find(|report| report.node == node).map(|report| report.map_version)
}

#[test]
fn member_that_missed_the_upgrade_is_refused_without_the_cluster_id() {
    for cluster_id in [None, Some(2), Some(1)] {
        let mut world = World::new(1, build_unmarked_map(5, Some(1)), Options::default());
        let node = world.map.get_layout().get_targets(METADATA_SHARD)[2];
        // Its disk stays unmarked, because its report never reaches the metadata leader.
        world.network.message_filter =
            Some(Box::new(move |from, _, message| from != node || !matches!(message, Message::ChangeRequest { .. })));
        world.run_for(5_000);
        world.wait_until_settled();
        let machine = world.get_machine(node);
        let is_foreign = cluster_id != Some(1);
        machine.has_foreign_disk = is_foreign;
        machine.initial_map = Some(build_unmarked_map(3, cluster_id).into());
        world.restart_with_disk(node, &Disk::default());
        world.run_for(1_500);
        world.commit_entry(0, 8);
        let is_accepted = world.call(node % 3 + 1, Request::GetClusterStatus).is_ok_and(|reply| match reply {
            Reply::ClusterStatus(status) => status.nodes[node as usize - 1].up,
            _ => false,
        });
        assert_eq!(is_accepted, !is_foreign, "cluster_id: {cluster_id:?}");
    }
}

#[test]
fn disk_without_the_cluster_id_is_refused_before_the_lineage_is_stored() {
    let mut world = World::new(1, build_unmarked_map(5, Some(1)), Options::default());
    let machine = world.get_machine(3);
    (machine.initial_map, machine.has_foreign_disk) = (Some(build_unmarked_map(3, None).into()), true);
    world.restart_with_disk(3, &Disk::default());
    world.run_for(5_000);
    assert_eq!(get_map_version(&mut world, 3), Some(3));
}

#[test]
fn empty_disk_takes_no_map_from_a_superseded_node_that_it_hears_first() {
    let mut world = World::start(1, 3, 1, Options::default());
    age_cluster(&mut world);
    let disk = world.machines[&3].disk.copy_durable_state();
    world.replace_cluster();
    world.commit_entry(0, 8);
    world.isolate_node(1);
    world.get_machine(3).has_foreign_disk = true;
    world.restart_with_disk(3, &disk);
    world.restart_with_disk(2, &Disk::default());
    world.run_for(5_000);
    assert_eq!(get_map_version(&mut world, 2), Some(0));
}

#[test]
fn peers_remember_a_generation_that_is_not_committed_across_their_restart() {
    let mut world = World::start(1, 3, 1, Options::default());
    let disk = world.machines[&1].disk.copy_durable_state();
    world.get_machine(1).generation = 1;
    world.restart_with_disk(1, &disk);
    world.run_for(200);
    (1..=3).for_each(|node| world.cut_power(node));
    assert!(world.map.list_node_generations().is_empty());
    // The packets in flight are lost.
    world.run_for(1_000);
    world.get_machine(1).generation = 0;
    world.restart_with_disk(1, &disk);
    (2..=3).for_each(|node| world.start_node(node));
    world.run_for(1_000);
    assert_stopped(&world, 1, "reissued credentials");
}
