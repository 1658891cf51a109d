//! The balance of bytes and load, and an operator's moves.

use std::collections::BTreeSet;

use homestate_consensus::{
    ClusterChange, ClusterMap, NodeId, NodeState, Options, Priority, ShardId,
    node::Request,
    placement::{ClusterUsage, ShardUsage, plan_moves},
    simulation::{World, build_node_info, end_faults, inject_fault},
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

const INTERVAL_MS: u64 = 2_000;
const GIB: u64 = 1 << 30;

fn start_world(seed: u64, node_count: u64, shard_count: u32) -> World {
    World::start(seed, node_count, shard_count, Options { balance_interval_ms: INTERVAL_MS, ..Options::default() })
}

fn list_targets(map: &ClusterMap) -> Vec<Vec<NodeId>> {
    let layout = map.get_layout();
    (0..map.shard_count).map(|shard| layout.get_targets(shard).to_vec()).collect()
}

/// Returns the shards that `node` has among the first `target_count` targets.
fn list_shards(map: &ClusterMap, node: NodeId, target_count: usize) -> Vec<ShardId> {
    let shards = (0..).zip(list_targets(map));
    shards.filter(|(_, targets)| targets[..target_count].contains(&node)).map(|(shard, _)| shard).collect()
}

fn list_counts(map: &ClusterMap) -> Vec<[usize; 2]> {
    map.nodes.keys().map(|node| [3, 1].map(|target_count| list_shards(map, *node, target_count).len())).collect()
}

fn assert_targets_are_valid(map: &ClusterMap) {
    let active = || map.nodes.values().filter(|record| record.state == NodeState::Active);
    let zone_count = BTreeSet::from_iter(active().map(|record| &record.info.zone)).len();
    for targets in list_targets(map) {
        let zones = active().filter(|record| targets.contains(&record.info.id)).map(|record| &record.info.zone);
        assert_eq!((zones.clone().count(), BTreeSet::from_iter(zones).len()), (3, zone_count), "{targets:?}");
    }
}

/// Returns valid targets in three zones, unless a node is inactive.
fn draw_targets(map: &ClusterMap, random: &mut SmallRng) -> Vec<NodeId> {
    let first_zone: u64 = random.random_range(0..3);
    let draw_node =
        |zone: u64| map.nodes.keys().copied().filter(|node| node % 3 == (first_zone + zone) % 3).choose(random);
    (0..3).filter_map(draw_node).collect()
}

/// Gives each shard of node 1 the size of 1 GiB.
fn fill_first_node(world: &mut World) -> Vec<ShardId> {
    let large_shards = list_shards(&world.map, 1, 3);
    world.machines.values().for_each(|machine| machine.disk.state_machine.set_size_scale(GIB / 1_000));
    large_shards.iter().for_each(|shard| _ = world.commit_entry(*shard, 1_000));
    large_shards
}

/// Proposes 200 entries a second to each of `shards`.
fn run_load(world: &mut World, shards: &[ShardId], duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        for &shard in shards {
            for leader in world.list_leaders(shard) {
                (0..10).for_each(|_| _ = world.propose(shard, leader, 8, Priority::Interactive));
            }
        }
        world.run_for(50);
    }
}

#[test]
fn replicas_leave_a_node_with_too_many_bytes_and_then_stay() {
    let mut world = start_world(1, 6, 24);
    let (counts, large_shards) = (list_counts(&world.map), fill_first_node(&mut world));
    world.run_for(60 * INTERVAL_MS);
    world.wait_until_settled();
    for report in world.build_reports() {
        let large_count = report.replicas.iter().filter(|replica| large_shards.contains(&replica.shard)).count();
        assert!(large_count as f64 <= 1.2 * large_shards.len() as f64 / 2.0, "node {}: {large_count}", report.node);
    }
    assert_eq!(list_counts(&world.map), counts);
    assert_targets_are_valid(&world.map);
    let version = world.map.version;
    world.run_for(30 * INTERVAL_MS);
    assert_eq!(world.map.version, version);
    world.check_convergence();
}

#[test]
fn sustained_load_moves_leaderships_and_a_burst_moves_nothing() {
    let mut world = start_world(1, 3, 12);
    let (busy_shards, targets) = (list_shards(&world.map, 2, 1)[1..].to_vec(), list_targets(&world.map));
    world.run_for(3 * INTERVAL_MS);
    run_load(&mut world, &busy_shards, INTERVAL_MS / 4);
    world.run_for(3 * INTERVAL_MS);
    assert_eq!(list_targets(&world.map), targets);
    run_load(&mut world, &busy_shards, 15 * INTERVAL_MS);
    assert_eq!(BTreeSet::from_iter(busy_shards.iter().map(|shard| world.get_leader(*shard).node)).len(), 3);
    assert_eq!(list_counts(&world.map), [[12, 4]; 3]);
    let version = world.map.version;
    run_load(&mut world, &busy_shards, 15 * INTERVAL_MS);
    assert_eq!(world.map.version, version);
}

#[test]
fn nothing_is_balanced_while_a_node_is_down() {
    let mut world = start_world(1, 6, 24);
    let targets = list_targets(&world.map);
    fill_first_node(&mut world);
    world.kill_node(2);
    world.run_for(10 * INTERVAL_MS);
    assert_eq!(list_targets(&world.map), targets);
}

#[test]
fn pinned_shard_moves_outlasts_a_drain_and_returns_when_it_is_released() {
    let mut world = start_world(1, 9, 9);
    let change_cluster = |world: &mut World, change| world.call(1, Request::ChangeCluster(change)).map(drop);
    let get_nodes = |world: &mut World| {
        world.wait_until_settled();
        let status = world.get_status().shards[5].clone().unwrap();
        (status.leader, BTreeSet::from_iter(status.nodes))
    };
    world.commit_entry(5, 1_000);
    let targets = Vec::from_iter(list_targets(&world.map)[5].iter().map(|node| (node + 2) % 9 + 1));
    for invalid_targets in [vec![1, 2], vec![1, 2, 2], vec![1, 2, 4], vec![1, 2, 12], vec![1, 2, 3, 4]] {
        assert!(change_cluster(&mut world, ClusterChange::PinShard(5, invalid_targets)).is_err());
    }
    assert!(change_cluster(&mut world, ClusterChange::PinShard(9, targets.clone())).is_err());
    change_cluster(&mut world, ClusterChange::PinShard(5, targets.clone())).unwrap();
    world.run_for(1_000);
    assert_eq!(get_nodes(&mut world), (targets[0], targets.iter().copied().collect()));

    change_cluster(&mut world, ClusterChange::DrainNode(targets[1])).unwrap();
    world.run_for(1_000);
    let (leader, nodes) = get_nodes(&mut world);
    assert!(leader == targets[0] && nodes.contains(&targets[2]) && !nodes.contains(&targets[1]), "{nodes:?}");
    assert_targets_are_valid(&world.map);

    change_cluster(&mut world, ClusterChange::PinShard(5, Vec::new())).unwrap();
    world.run_for(1_000);
    assert!(world.map.list_pinned_shards().is_empty());
    assert_ne!(get_nodes(&mut world), (leader, nodes));
    world.check_convergence();
}

#[test]
fn shards_move_during_faults_and_lose_no_entry() {
    for seed in 0..20 {
        let (mut world, mut backups) = (start_world(seed, 6, 8), Default::default());
        fill_first_node(&mut world);
        let victim = seed % 6 + 1;
        for round in 0..20 {
            let shard = world.random.random_range(0..8);
            match round % 4 {
                0 => {
                    let targets = draw_targets(&world.map.clone(), &mut world.random);
                    world.submit_request(
                        victim % 6 + 1,
                        Request::ChangeCluster(ClusterChange::PinShard(shard, targets)),
                    );
                }
                3 => end_faults(&mut world),
                _ => inject_fault(&mut world, victim, &mut backups),
            }
            run_load(&mut world, &[shard], 200);
            world.run_for(INTERVAL_MS);
        }
        end_faults(&mut world);
        world.wait_until_settled();
        world.check_convergence();
        assert_targets_are_valid(&world.map);
    }
}

#[test]
fn steps_end_keep_every_count_and_leave_valid_targets_through_any_changes() {
    let mut step_count = 0;
    for seed in 0..50 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut map = ClusterMap::new((1..=9).map(build_node_info).collect(), 72, 3).unwrap();
        let draw_usage = |_| {
            let [size, writes, reads] = [(); 3].map(|()| random.random::<f64>().powi(6));
            let (entries_per_second, requests_per_second) = (writes * 1e3, (writes + reads) * 1e3);
            ShardUsage { stored_bytes: (size * 1e10) as u64, entries_per_second, requests_per_second }
        };
        let shards = (0..72).map(draw_usage).collect();
        let usable_disk_bytes = (1..20).map(|node| (node, if node == 2 { 0 } else { u64::MAX })).collect();
        let usage = ClusterUsage { shards, usable_disk_bytes, ..ClusterUsage::default() };
        for new_node in 10..20 {
            let (node, shard) = (*map.nodes.keys().choose(&mut random).unwrap(), random.random_range(0..72));
            _ = map.apply_change(&match random.random_range(0..5) {
                0 => ClusterChange::AddNode(build_node_info(new_node)),
                1 => ClusterChange::MarkDown(node),
                2 => ClusterChange::MarkUp(node),
                3 => ClusterChange::DrainNode(node),
                _ => ClusterChange::PinShard(shard, draw_targets(&map, &mut random)),
            });
            let (previous, mut round_count) = (map.clone(), 0);
            while let moves @ [_, ..] = &plan_moves(&map, &usage)[..] {
                let change = ClusterChange::BalanceShards(moves.to_vec());
                map.apply_change(&change).unwrap();
                let layout = map.get_layout();
                assert!(moves.iter().all(|step| layout.get_targets(step.shard) == step.targets), "seed {seed}");
                map.apply_change(&change).unwrap();
                assert_eq!(map.get_layout(), layout, "seed {seed}");
                (round_count, step_count) = (round_count + 1, step_count + moves.len() / 2);
                assert!(round_count < 30, "seed {seed}");
            }
            assert_targets_are_valid(&map);
            assert_eq!(list_counts(&map), list_counts(&previous), "seed {seed}");
            assert_eq!(list_shards(&map, 2, 3), list_shards(&previous, 2, 3), "node 2 has no space; seed {seed}");
            for shard in map.list_pinned_shards() {
                assert_eq!(map.get_layout().get_targets(shard), previous.get_layout().get_targets(shard));
            }
        }
    }
    assert!(step_count > 100, "step_count is {step_count}");
}
