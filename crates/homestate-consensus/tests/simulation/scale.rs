//! A node's background traffic levels off as the cluster grows, and an added node moves only its share.

use std::collections::BTreeSet;

use homestate_consensus::simulation::{World, build_node_info};
use homestate_consensus::{ClusterChange, ClusterMap, NodeId, NodeInfo, Options, ShardId, node::Request, placement};

const SHARDS_PER_NODE: u64 = 8;

fn list_replicas(world: &mut World) -> BTreeSet<(NodeId, ShardId)> {
    let reports = world.build_reports();
    reports.iter().flat_map(|report| report.replicas.iter().map(|replica| (report.node, replica.shard))).collect()
}

fn check_cluster(node_count: u64) {
    let mut world = World::start(1, node_count, (SHARDS_PER_NODE * node_count) as u32, Options::default());
    world.run_for(4_000);
    world.machines.values_mut().for_each(|machine| (machine.sent_packet_count, machine.sent_bytes) = (0, 0));
    world.run_for(1_000);
    let packet_counts = || world.machines.values().map(|machine| machine.sent_packet_count);
    let (mean_count, max_count) = (packet_counts().sum::<u64>() / node_count, packet_counts().max().unwrap());
    let mean_bytes = world.machines.values().map(|machine| machine.sent_bytes).sum::<u64>() / node_count;

    let (before, added) = (list_replicas(&mut world), node_count + 1);
    world.start_node(added);
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(build_node_info(added)))).unwrap();
    world.wait_until_settled();
    let after = list_replicas(&mut world);
    let moved: Vec<_> = after.difference(&before).collect();
    println!(
        "{node_count} nodes: {mean_count} packets/s (at most {max_count}) and {mean_bytes} bytes/s per idle node; \
         an added node moved {} of {} replicas",
        moved.len(),
        after.len()
    );
    // Each of a node's replicas has 2 peers, and it has 4 ring neighbors. Each peer gets 10 packets a second.
    assert!(mean_count <= 10 * (2 * 3 * SHARDS_PER_NODE + 4));
    assert!(moved.iter().all(|(node, _)| *node == added));
    assert!((1..=2 * 3 * SHARDS_PER_NODE as usize).contains(&moved.len()));
}

#[test]
fn clusters_of_6_to_48_nodes() {
    [6, 12, 48].into_iter().for_each(check_cluster);
}

#[test]
#[ignore = "takes minutes; run it with --release"]
fn clusters_of_100_to_1000_nodes() {
    [100, 300, 1_000].into_iter().for_each(check_cluster);
}

#[test]
fn placement_separates_zones_and_follows_weights() {
    let nodes = (1..=12).map(|id| NodeInfo { weight: if id <= 3 { 3 } else { 1 }, ..build_node_info(id) });
    let map = ClusterMap::new(nodes.collect(), 6_000, 3).unwrap();
    let (mut cache, mut replica_counts, mut leader_counts) = (placement::Placement::default(), [0u32; 13], [0u32; 13]);
    for shard in 0..map.shard_count {
        let targets = cache.get_targets(&map, shard);
        assert_eq!(targets.iter().map(|node| node % 3).collect::<BTreeSet<_>>().len(), 3);
        targets.iter().for_each(|node| replica_counts[*node as usize] += 1);
        leader_counts[targets[0] as usize] += 1;
    }
    for (node, record) in &map.nodes {
        let expected = 1_000 * record.info.weight;
        assert!(replica_counts[*node as usize].abs_diff(expected) < expected / 10, "{replica_counts:?}");
        assert!(leader_counts[*node as usize].abs_diff(expected / 3) < expected / 100, "{leader_counts:?}");
    }
}

#[test]
fn placement_is_stable_across_releases() {
    let map = ClusterMap::new((1..=12).map(build_node_info).collect(), 2, 3).unwrap();
    assert_eq!([0, 1].map(|shard| placement::select_nodes(&map, shard)), [[4, 9, 5], [3, 7, 5]]);
}
