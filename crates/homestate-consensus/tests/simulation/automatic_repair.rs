//! When the replicas of silent nodes are rebuilt. Node `n` is in zone `n % 3`.

use homestate_consensus::{
    ClusterChange, NodeId, NodeState, Options, RepairDeferral, StateMachine as _, node::Request, simulation::World,
};

const REPAIR_DELAY_MS: u64 = 2_000;
const SHARD_COUNT: u32 = 12;

fn start_world(node_count: u64) -> World {
    let mut world =
        World::start(1, node_count, SHARD_COUNT, Options { repair_delay_ms: REPAIR_DELAY_MS, ..Options::default() });
    (0..SHARD_COUNT).for_each(|shard| _ = world.commit_entry(shard, 10_000));
    world.check_convergence();
    world
}

fn list_down_nodes(world: &World) -> Vec<NodeId> {
    world.map.nodes.iter().filter(|(_, record)| record.state == NodeState::Down).map(|(node, _)| *node).collect()
}

fn get_deferral(world: &mut World, node: NodeId) -> Option<RepairDeferral> {
    world.get_status().nodes[node as usize - 1].repair_deferral.clone()
}

fn wait_until_repaired(world: &mut World) {
    world.wait_until("the repair", 100, |world| {
        let status = world.get_status();
        status.stalled_shards.is_empty() && status.degraded_shards.is_empty()
    });
}

#[test]
fn zone_outage_starts_no_rebuild_and_the_zone_catches_up_from_the_log() {
    let mut world = start_world(9);
    [2, 5, 8].into_iter().for_each(|node| world.cut_power(node));
    world.run_for(30 * REPAIR_DELAY_MS);
    (0..SHARD_COUNT).for_each(|shard| _ = world.commit_entry(shard, 8));
    let expected = RepairDeferral::ZoneOutage { zone: "2".to_owned(), silent_count: 3, node_count: 3 };
    assert_eq!((list_down_nodes(&world), get_deferral(&mut world, 5)), (vec![], Some(expected)));
    [2, 5, 8].into_iter().for_each(|node| world.start_node(node));
    world.wait_until_settled();
    world.check_convergence();
    assert_eq!((world.snapshot_bytes, get_deferral(&mut world, 5)), (0, None));
}

#[test]
fn node_that_stays_dead_after_its_zone_returns_is_rebuilt_in_that_zone() {
    let mut world = start_world(9);
    [2, 5, 8].into_iter().for_each(|node| world.cut_power(node));
    world.run_for(10 * REPAIR_DELAY_MS);
    [2, 5].into_iter().for_each(|node| world.start_node(node));
    wait_until_repaired(&mut world);
    assert_eq!(list_down_nodes(&world), [8]);
    let status = world.get_status();
    assert_eq!(status.nodes[1].replica_count + status.nodes[4].replica_count, SHARD_COUNT as usize);
}

#[test]
fn lost_zone_is_rebuilt_after_a_long_delay_or_a_drain() {
    for is_drained in [false, true] {
        let mut world = start_world(6);
        [2, 5].into_iter().for_each(|node| world.cut_power(node));
        world.run_for(if is_drained { 5 } else { 70 } * REPAIR_DELAY_MS);
        assert_eq!(world.snapshot_bytes, 0);
        for node in [2, 5].into_iter().filter(|_| is_drained) {
            world.call(1, Request::ChangeCluster(ClusterChange::DrainNode(node))).unwrap();
        }
        wait_until_repaired(&mut world);
        assert!(world.get_status().nodes.iter().all(|node| node.witness_count == 0));
    }
}

#[test]
fn rebuild_waits_until_its_recipient_has_room() {
    let mut world = start_world(6);
    let state_machine = world.machines[&5].disk.state_machine.clone();
    let stored_bytes = state_machine.get_stored_bytes();
    // Node 5 would take over all of node 2's replicas, which are as large as its own.
    state_machine.set_capacity(Some(stored_bytes * 21 / 10));
    world.cut_power(2);
    world.run_for(10 * REPAIR_DELAY_MS);
    assert!(matches!(get_deferral(&mut world, 2), Some(RepairDeferral::NoCapacity { node: 5, .. })));
    assert_eq!((list_down_nodes(&world), world.snapshot_bytes), (vec![], 0));
    state_machine.set_capacity(Some(stored_bytes * 5));
    wait_until_repaired(&mut world);
    assert_eq!(list_down_nodes(&world), [2]);
}
