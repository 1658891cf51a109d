//! The layout keeps zones apart, balances nodes and bounds their peers, through any changes of the map.

use std::collections::{BTreeMap, BTreeSet};

use homestate_consensus::{ClusterChange, ClusterMap, NodeId, NodeInfo, NodeState, simulation::build_node_info};
use rand::{
    Rng as _, SeedableRng,
    rngs::SmallRng,
    seq::{IteratorRandom, SliceRandom},
};

#[derive(Default)]
struct Usage {
    replica_count: u32,
    leader_count: u32,
    peers: BTreeSet<NodeId>,
}

fn build_map(node_count: u64, shard_count: u64) -> ClusterMap {
    ClusterMap::new((1..=node_count).map(build_node_info).collect(), shard_count as u32, 3).unwrap()
}

fn list_targets(map: &ClusterMap) -> Vec<Vec<NodeId>> {
    let layout = map.get_layout();
    (0..map.shard_count).map(|shard| layout.get_targets(shard).to_vec()).collect()
}

fn iter_active_nodes(map: &ClusterMap) -> impl Iterator<Item = &NodeInfo> {
    map.nodes.values().filter(|record| record.state == NodeState::Active).map(|record| &record.info)
}

fn measure_usage(map: &ClusterMap) -> BTreeMap<NodeId, Usage> {
    let mut usages: BTreeMap<_, _> = iter_active_nodes(map).map(|node| (node.id, Usage::default())).collect();
    for targets in list_targets(map) {
        for (index, node) in targets.iter().enumerate() {
            let usage = usages.get_mut(node).expect("a target is active");
            usage.replica_count += 1;
            usage.leader_count += u32::from(index == 0);
            usage.peers.extend(targets.iter().filter(|peer| *peer != node));
        }
    }
    usages
}

fn assert_balanced(count: u32, expected_count: f64) {
    let deviation = (f64::from(count) - expected_count).abs();
    assert!(deviation < 1.0 || deviation <= expected_count / 10.0 + 1e-6, "{count} for {expected_count}");
}

/// Each of the three zones holds every shard once.
fn assert_three_zones_balanced(map: &ClusterMap) {
    let (usages, shard_count) = (measure_usage(map), f64::from(map.shard_count));
    let sum_weights = |zone: Option<&str>| -> f64 {
        iter_active_nodes(map)
            .filter(|node| zone.is_none_or(|zone| zone == node.zone))
            .map(|node| f64::from(node.weight))
            .sum()
    };
    for node in iter_active_nodes(map) {
        let weighted_count = shard_count * f64::from(node.weight);
        assert_balanced(usages[&node.id].replica_count, weighted_count / sum_weights(Some(&node.zone)));
        assert_balanced(usages[&node.id].leader_count, weighted_count / sum_weights(None));
    }
}

/// Returns the number of replicas of existing shards that move.
fn apply_change(map: &mut ClusterMap, change: ClusterChange) -> usize {
    let before = list_targets(map);
    map.apply_change(&change).unwrap();
    let count_moves = |(old, new): (&Vec<NodeId>, Vec<NodeId>)| new.iter().filter(|node| !old.contains(node)).count();
    before.iter().zip(list_targets(map)).map(count_moves).sum()
}

#[test]
fn any_changes_keep_the_replicas_of_a_shard_in_different_nodes_and_zones() {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (zone_count, replication_factor) = (random.random_range(1..7), [1, 3, 3, 5][seed as usize % 4]);
        let build_node = |id, random: &mut SmallRng| NodeInfo {
            zone: random.random_range(0..zone_count).to_string(),
            weight: [1, 1, 2, 50][random.random_range(0..4)],
            ..build_node_info(id)
        };
        let nodes = (1..=random.random_range(1..12)).map(|id| build_node(id, &mut random)).collect();
        let mut map = ClusterMap::new(nodes, random.random_range(1..40), replication_factor).unwrap();
        for id in 20..40 {
            let node = *map.nodes.keys().choose(&mut random).unwrap();
            _ = map.apply_change(&match random.random_range(0..5) {
                0 => ClusterChange::AddNode(build_node(id, &mut random)),
                1 => ClusterChange::DrainNode(node),
                2 => ClusterChange::MarkDown(node),
                3 => ClusterChange::MarkUp(node),
                _ => ClusterChange::SetShardCount(map.shard_count + random.random_range(0..10)),
            });
            for targets in list_targets(&map) {
                let count_targets =
                    |zone: &str| targets.iter().filter(|node| map.nodes[node].info.zone == zone).count();
                let max_count = iter_active_nodes(&map).map(|node| count_targets(&node.zone)).max().unwrap();
                let unused: Vec<_> = iter_active_nodes(&map).filter(|node| !targets.contains(&node.id)).collect();
                let active_count = iter_active_nodes(&map).count();
                assert_eq!(targets.len(), active_count.min(replication_factor.into()), "seed {seed}");
                assert_eq!(unused.len() + targets.len(), active_count, "seed {seed}");
                assert!(unused.iter().all(|node| count_targets(&node.zone) + 1 >= max_count), "seed {seed}");
            }
        }
    }
}

#[test]
fn nodes_are_balanced_and_have_few_peers_while_the_cluster_changes() {
    for (node_count, shard_count) in [(6, 48), (48, 384), (100, 3_000), (1_000, 8_000)] {
        let mut map = build_map(node_count, shard_count);
        let additions = (1..=6).map(|index| ClusterChange::AddNode(build_node_info(node_count + index)));
        let growth = ClusterChange::SetShardCount(shard_count as u32 * 3 / 2);
        for change in additions.chain([growth, ClusterChange::MarkDown(1), ClusterChange::MarkUp(1)]) {
            assert_three_zones_balanced(&map);
            let max_peer_count = measure_usage(&map).values().map(|usage| usage.peers.len()).max().unwrap();
            let moved_count = apply_change(&mut map, change);
            assert!(max_peer_count <= 20, "{max_peer_count} peers among {node_count} nodes");
            assert!(moved_count as u64 <= 5 * 3 * u64::from(map.shard_count) / node_count, "{moved_count} moves");
        }
    }
}

#[test]
fn layout_follows_weights() {
    let nodes = (1..=12).map(|id| NodeInfo { weight: if id <= 3 { 3 } else { 1 }, ..build_node_info(id) });
    assert_three_zones_balanced(&ClusterMap::new(nodes.collect(), 6_000, 3).unwrap());
}

#[test]
fn five_zones_share_the_replicas_evenly() {
    let nodes = (1..=20).map(|id| NodeInfo { zone: (id % 5).to_string(), ..build_node_info(id) });
    let map = ClusterMap::new(nodes.collect(), 160, 3).unwrap();
    assert!(measure_usage(&map).values().all(|usage| (usage.replica_count, usage.leader_count) == (24, 8)));
}

#[test]
fn no_node_succeeds_to_more_than_half_of_another_nodes_shards() {
    let mut shard_counts = BTreeMap::<_, u32>::new();
    list_targets(&build_map(6, 48)).iter().for_each(|nodes| *shard_counts.entry(nodes[..2].to_vec()).or_default() += 1);
    assert!(shard_counts.values().all(|count| *count <= 4), "{shard_counts:?}");
}

#[test]
fn no_two_of_six_nodes_share_more_than_a_quarter_of_the_shards() {
    let targets = list_targets(&build_map(6, 48));
    for (left, right) in (1..=6).flat_map(|left| (1..left).map(move |right| (left, right))) {
        assert!(targets.iter().filter(|nodes| nodes.contains(&left) && nodes.contains(&right)).count() <= 12);
    }
}

/// An external id has its directories in 15 consecutive shards, and a creation needs 8 of them.
#[test]
fn no_two_of_six_nodes_share_most_of_15_consecutive_shards_whatever_their_ids_and_history() {
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (first_id, initial_count) = (random.random_range(1..20), [3, 6][seed as usize % 2]);
        let mut zones = [0, 1, 2, 0, 1, 2];
        zones[..initial_count].shuffle(&mut random);
        zones[initial_count..].shuffle(&mut random);
        let nodes: Vec<_> = (first_id..)
            .zip(zones)
            .map(|(id, zone)| NodeInfo { zone: zone.to_string(), ..build_node_info(id) })
            .collect();
        let mut map = ClusterMap::new(nodes[..initial_count].to_vec(), 8 * initial_count as u32, 3).unwrap();
        for node in &nodes[initial_count..] {
            apply_change(&mut map, ClusterChange::AddNode(node.clone()));
        }
        let targets = list_targets(&map);
        for (left, right) in
            map.nodes.keys().flat_map(|left| map.nodes.range(..left).map(move |(right, _)| (left, right)))
        {
            for first_shard in 0..targets.len() {
                let directories = targets.iter().cycle().skip(first_shard).take(15);
                let shared_count = directories.filter(|nodes| nodes.contains(left) && nodes.contains(right)).count();
                assert!(shared_count < 8, "seed {seed}: nodes {left} and {right} share {shared_count}");
            }
        }
    }
}

#[test]
fn preferred_zones_get_the_leaders_and_their_first_successors() {
    let mut map = build_map(12, 96);
    assert_eq!(apply_change(&mut map, ClusterChange::SetLeaderZones(vec!["0".into(), "1".into()])), 0);
    assert!(list_targets(&map).iter().all(|targets| targets[2] % 3 == 2));
    measure_usage(&map)
        .iter()
        .filter(|(node, _)| *node % 3 != 2)
        .for_each(|(_, usage)| assert_balanced(usage.leader_count, 12.0));
    assert!(map.apply_change(&ClusterChange::SetLeaderZones(vec!["mars".into()])).is_err());
    assert_eq!(apply_change(&mut map, ClusterChange::SetLeaderZones(Vec::new())), 0);
    assert_three_zones_balanced(&map);
}

/// Every node of a new cluster computes it, and so does each that has a map of release 0.1.0.
#[test]
fn initial_layout_is_stable_across_releases() {
    let searched = ClusterMap::new((7..=12).map(build_node_info).collect(), 4, 3).unwrap();
    assert_eq!(list_targets(&searched), [[12, 7, 11], [9, 10, 8], [7, 9, 8], [10, 12, 11]]);
    let mut map = build_map(12, 2);
    assert_eq!(list_targets(&map), [[12, 7, 2], [9, 10, 5]]);
    let stored = map.get_layout();
    map.records.clear();
    assert_eq!(map.get_layout(), stored);
}

/// Prints the figures of `docs/consensus.md`.
#[test]
#[ignore = "a measurement"]
fn measure_layouts() {
    for (node_count, shard_count) in [(6, 48), (48, 384), (300, 2_400), (300, 10_000), (1_000, 8_000), (1_000, 10_000)]
    {
        let (mut map, started) = (build_map(node_count - 3, shard_count), std::time::Instant::now());
        let additions = (node_count - 2..=node_count).map(|node| ClusterChange::AddNode(build_node_info(node)));
        let added_count = additions.map(|change| apply_change(&mut map, change)).sum::<usize>() / 3;
        let (duration, usages) = (started.elapsed() / 3, measure_usage(&map));
        let get_range = |get: fn(&Usage) -> usize| {
            (usages.values().map(get).min().unwrap(), usages.values().map(get).max().unwrap())
        };
        let pair_count = usages.values().map(|usage| usage.peers.len()).sum::<usize>() as f64;
        println!(
            "{node_count} nodes, {shard_count} shards: replicas {:?}, leaders {:?}, peers {:?}, {:.1}% of pairs share a shard, \
             an addition moves {added_count} and takes {duration:?}, a failure moves {}",
            get_range(|usage| usage.replica_count as usize),
            get_range(|usage| usage.leader_count as usize),
            get_range(|usage| usage.peers.len()),
            100.0 * pair_count / (node_count * (node_count - 1)) as f64,
            apply_change(&mut map, ClusterChange::MarkDown(2)),
        );
    }
}
