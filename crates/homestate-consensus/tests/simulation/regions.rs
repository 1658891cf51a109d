//! Replicas spread over regions, and those of a placement stay in its regions. The checker inspects every packet for that.

use std::collections::BTreeSet;

use homestate_consensus::{
    ClusterChange, ClusterMap, NodeId, NodeInfo, NodeState, Options, RepairDeferral, ShardId,
    node::Request,
    placement::{ClusterUsage, PlacementRule, ShardUsage, plan_moves},
    simulation::{World, build_node_info, generate_world},
};
use rand::{Rng as _, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::randomized::{check_seeds, run_faults};

const NINE_ZONES: [&str; 9] = ["eu/a", "eu/b", "eu/c", "us/a", "us/b", "us/c", "ap/a", "ap/b", "ap/c"];
const DEFAULT_SHARD_COUNT: u32 = 6;
const SHARD_COUNT: u32 = 12;
const PLACED_SHARDS: std::ops::Range<ShardId> = DEFAULT_SHARD_COUNT..SHARD_COUNT;
const REPAIR_DELAY_MS: u64 = 3_000;

fn build_rule(regions: &[&str], leader_region: Option<&str>) -> PlacementRule {
    let (name, regions) = (regions.join("-"), regions.iter().map(|region| region.to_string()).collect());
    PlacementRule { name, regions, leader_region: leader_region.map(str::to_owned) }
}

fn build_map(zones: &[&str], shard_count: u32, replication_factor: u8) -> ClusterMap {
    let nodes = (1..).zip(zones).map(|(id, zone)| NodeInfo { zone: zone.to_string(), ..build_node_info(id) });
    ClusterMap::new(nodes.collect(), shard_count, replication_factor).unwrap()
}

fn get_region(map: &ClusterMap, node: NodeId) -> &str {
    map.nodes[&node].info.get_region().unwrap()
}

/// Regions are 80 ms apart.
fn start_world(zones: &[&str], rule: PlacementRule) -> World {
    let options = Options { repair_delay_ms: REPAIR_DELAY_MS, ..Options::default() };
    let mut world = World::new(1, build_map(zones, DEFAULT_SHARD_COUNT, 3), options);
    for (from, to) in world.map.nodes.keys().flat_map(|from| world.map.nodes.keys().map(move |to| (*from, *to))) {
        if get_region(&world.map, from) != get_region(&world.map, to) {
            world.network.link_delays_ms.insert((from, to), 40);
        }
    }
    world.wait_until_settled();
    world.call(1, Request::ChangeCluster(ClusterChange::AddPlacedShards(SHARD_COUNT, rule))).unwrap();
    world.wait_until_settled();
    (0..SHARD_COUNT).for_each(|shard| _ = world.commit_entry(shard, 1_000));
    world
}

fn list_placed_leaders(world: &World) -> Vec<(NodeId, u64)> {
    PLACED_SHARDS.map(|shard| world.get_leader(shard)).map(|leader| (leader.node, leader.term)).collect()
}

fn check_layout(map: &ClusterMap) {
    let (layout, placements, pinned_shards) = (map.get_layout(), map.get_placements(), map.list_pinned_shards());
    for shard in 0..map.shard_count {
        let (targets, rule) = (layout.get_targets(shard), placements.get_rule(shard));
        let active = map.nodes.values().filter(|record| record.state == NodeState::Active).map(|record| &record.info);
        let (used, unused): (Vec<_>, Vec<_>) =
            active.filter(|node| rule.allows_node(node)).partition(|node| targets.contains(&node.id));
        assert_eq!([used.len(), targets.len()], [usize::from(map.replication_factor); 2], "{targets:?} {rule:?}");
        if pinned_shards.contains(&shard) {
            continue;
        }
        let count_region =
            |node: &NodeInfo| used.iter().filter(|other| other.get_region() == node.get_region()).count();
        let count_zone = |node: &NodeInfo| used.iter().filter(|other| other.zone == node.zone).count();
        for (replica, spare) in used.iter().flat_map(|replica| unused.iter().map(move |spare| (replica, spare))) {
            assert!(count_region(replica) <= count_region(spare) + 1, "{used:?} {spare:?}");
            let is_same_region = replica.get_region() == spare.get_region();
            assert!(!is_same_region || count_zone(replica) <= count_zone(spare) + 1, "{used:?} {spare:?}");
        }
        let leader_region = rule.leader_region.as_deref();
        if leader_region.is_some() && used.iter().chain(&unused).any(|node| node.get_region() == leader_region) {
            assert_eq!(Some(get_region(map, targets[0])), leader_region, "{used:?}");
        }
    }
}

#[test]
fn any_changes_keep_shards_in_their_regions_and_spread_over_them() {
    let (mut placed_count, mut move_count) = (0, 0);
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let regions = &["eu", "eu-west", "us", "ap"][..random.random_range(1..5)];
        let build_node = |id, random: &mut SmallRng| NodeInfo {
            zone: format!("{}/{}", regions.iter().choose(random).unwrap(), random.random_range(0..3)),
            weight: [1, 1, 2, 50][random.random_range(0..4)],
            ..build_node_info(id)
        };
        let nodes = (1..=random.random_range(9..16)).map(|id| build_node(id, &mut random)).collect();
        let mut map = ClusterMap::new(nodes, random.random_range(1..20), [1, 3, 3, 5][seed as usize % 4]).unwrap();
        for id in 20..50 {
            let (node, total) =
                (*map.nodes.keys().choose(&mut random).unwrap(), map.shard_count + random.random_range(1..9));
            let change = match random.random_range(0..9) {
                0 => ClusterChange::AddNode(build_node(id, &mut random)),
                1 => ClusterChange::DrainNode(node),
                2 => ClusterChange::MarkDown(node),
                3 => ClusterChange::MarkUp(node),
                4 => ClusterChange::MoveNode(build_node(node, &mut random)),
                5 => ClusterChange::SetShardCount(total),
                6 => {
                    let nodes = map.nodes.keys().copied().choose_multiple(&mut random, map.replication_factor.into());
                    ClusterChange::PinShard(random.random_range(0..map.shard_count), nodes)
                }
                7 => {
                    let draw_usage = |_| ShardUsage {
                        stored_bytes: random.random_range(0..1 << 34),
                        entries_per_second: 0.0,
                        requests_per_second: random.random_range(0.0..1e4),
                    };
                    let shards = (0..map.shard_count).map(draw_usage).collect();
                    let usable_disk_bytes = map.nodes.keys().map(|node| (*node, u64::MAX)).collect();
                    let moves = plan_moves(&map, &ClusterUsage { shards, usable_disk_bytes, ..Default::default() });
                    move_count += moves.len();
                    ClusterChange::BalanceShards(moves)
                }
                _ => {
                    let selected = &regions[random.random_range(0..regions.len())..];
                    ClusterChange::AddPlacedShards(total, build_rule(selected, (seed % 3 > 0).then_some(selected[0])))
                }
            };
            let is_balanced = map.records.contains_key("moved_shards");
            _ = map.apply_change(&change);
            // The balancer's moves stay while they are as tolerant as the lines, whichever nodes have been added since.
            if is_balanced && !matches!(change, ClusterChange::BalanceShards(_) | ClusterChange::PinShard(..)) {
                let (layout, placements) = (map.get_layout(), map.get_placements());
                let is_allowed = |shard, node| placements.get_rule(shard).allows_node(&map.nodes[node].info);
                assert!(
                    (0..map.shard_count)
                        .all(|shard| layout.get_targets(shard).iter().all(|node| is_allowed(shard, node)))
                );
                map.records.remove("moved_shards");
            }
            check_layout(&map);
        }
        placed_count += map.get_placements().iter_rules().count();
    }
    assert!(placed_count > 100 && move_count > 100, "{placed_count} placements, {move_count} moves");
}

#[test]
fn uneven_replica_goes_to_an_unused_zone_and_then_to_the_leader_region() {
    let count_eu_replicas = |zones: &[&str], leader_region| {
        let mut map = build_map(zones, 1, 3);
        map.apply_change(&ClusterChange::AddPlacedShards(41, build_rule(&["eu", "us"], leader_region))).unwrap();
        let layout = map.get_layout();
        let count = |shard| layout.get_targets(shard).iter().filter(|node| get_region(&map, **node) == "eu").count();
        BTreeSet::from_iter((1..41).map(count))
    };
    assert_eq!(count_eu_replicas(&NINE_ZONES, None), [1, 2].into());
    assert_eq!(count_eu_replicas(&NINE_ZONES, Some("eu")), [2].into());
    assert_eq!(count_eu_replicas(&["eu/a", "eu/a", "us/a", "us/b"], Some("eu")), [1].into());
}

#[test]
fn invalid_placements_and_moves_are_refused_and_a_repetition_is_not() {
    let (mut map, rule) = (build_map(&NINE_ZONES, 3, 3), build_rule(&["eu"], None));
    (0..2).for_each(|_| map.apply_change(&ClusterChange::AddPlacedShards(5, rule.clone())).unwrap());
    let changed_rule = PlacementRule { name: rule.name.clone(), ..build_rule(&["eu", "us"], None) };
    for (change, expected) in [
        (ClusterChange::AddPlacedShards(6, changed_rule), "cannot change"),
        (ClusterChange::AddPlacedShards(5, build_rule(&["us"], None)), "must exceed"),
        (ClusterChange::AddPlacedShards(6, build_rule(&["us"], Some("eu"))), "not one of its regions"),
        (ClusterChange::AddPlacedShards(6, build_rule(&["mars"], None)), "have 0 active nodes"),
        (ClusterChange::AddPlacedShards(6, PlacementRule::default()), "its name"),
        (ClusterChange::PinShard(4, vec![1, 2, 4]), "outside the regions"),
        (ClusterChange::PinShard(0, vec![1, 2, 4]), "in one region"),
        (ClusterChange::DrainNode(1), "fewer active nodes"),
        (ClusterChange::MoveNode(NodeInfo { zone: "us/a".into(), ..build_node_info(1) }), "fewer active nodes"),
    ] {
        let previous = map.clone();
        let error = map.apply_change(&change).unwrap_err().to_string();
        assert!(error.contains(expected) && map == previous, "{change:?}: {error}");
    }
}

#[test]
fn restore_recreates_the_placements_or_is_refused() {
    let (empty, rule) = (build_map(&NINE_ZONES, 2, 3), build_rule(&["eu"], None));
    let mut source = empty.clone();
    for change in [
        ClusterChange::AddPlacedShards(4, rule.clone()),
        ClusterChange::SetShardCount(5),
        ClusterChange::AddPlacedShards(7, rule),
    ] {
        source.apply_change(&change).unwrap();
    }
    let (placements, mut restored) = (source.get_placements(), empty.clone());
    empty.plan_shard_restore(&placements, 7).unwrap().iter().for_each(|change| restored.apply_change(change).unwrap());
    assert_eq!((restored.plan_shard_restore(&placements, 7).unwrap(), restored), (vec![], source));
    assert!(build_map(&NINE_ZONES[1..], 2, 3).plan_shard_restore(&placements, 7).is_err());
    assert!(build_map(&NINE_ZONES, 3, 3).plan_shard_restore(&placements, 7).is_err());
}

#[test]
fn placement_without_a_spare_node_gets_neither_a_witness_nor_a_rebuild_elsewhere() {
    let mut world = start_world(&NINE_ZONES, build_rule(&["eu"], None));
    world.cut_power(2);
    world.run_for(10 * REPAIR_DELAY_MS);
    (0..SHARD_COUNT).for_each(|shard| _ = world.commit_entry(shard, 8));
    let expected = RepairDeferral::NoSpareNode { placement: "eu".to_owned() };
    assert_eq!(world.get_status().nodes[1].repair_deferral, Some(expected));
    let request = Request::RecreateGroup { shard: SHARD_COUNT - 1, first_entry: "first".into() };
    assert!(world.call(4, request).unwrap_err().to_string().contains("needs a running node in the regions"));

    world.start_node(10);
    let added = NodeInfo { zone: "eu/b".to_owned(), ..build_node_info(10) };
    world.call(1, Request::ChangeCluster(ClusterChange::AddNode(added))).unwrap();
    world.wait_until("the repair", 100, |world| {
        PLACED_SHARDS.into_iter().all(|shard| world.get_replica(10, shard).is_some_and(|replica| !replica.is_witness))
    });
    world.start_node(2);
    world.wait_until_settled();
    world.check_convergence();
}

#[test]
fn leaders_leave_a_lost_leader_region_and_return_once() {
    // Most peers of a node in `eu` are far away, and most of one in `us` are near.
    let zones = ["eu/a", "eu/b", "us/a", "us/b", "us/c", "us/a", "us/b", "us/c", "ap/a", "ap/b"];
    let mut world = start_world(&zones, build_rule(&["eu", "us", "ap"], Some("eu")));
    let assert_stable = |world: &mut World, is_in_leader_region: bool| {
        let leaders = list_placed_leaders(world);
        assert!(leaders.iter().all(|(node, _)| (*node <= 2) == is_in_leader_region), "{leaders:?}");
        world.run_for(10 * REPAIR_DELAY_MS);
        assert_eq!(list_placed_leaders(world), leaders);
    };
    assert_stable(&mut world, true);

    let snapshot_bytes = world.snapshot_bytes;
    [1, 2].into_iter().for_each(|node| world.cut_power(node));
    assert!((0..SHARD_COUNT).all(|shard| world.commit_entry(shard, 8) < 1_500));
    world.run_for(5_000);
    assert_stable(&mut world, false);
    let expected = RepairDeferral::RegionOutage { region: "eu".to_owned(), silent_count: 2, node_count: 2 };
    assert_eq!(world.get_status().nodes[0].repair_deferral, Some(expected));
    let outage_leaders = list_placed_leaders(&world);
    [1, 2].into_iter().for_each(|node| world.start_node(node));
    world.run_for(20_000);
    world.wait_until_settled();
    assert_stable(&mut world, true);
    assert!(list_placed_leaders(&world).iter().zip(outage_leaders).all(|(last, earlier)| last.1 == earlier.1 + 1));
    assert_eq!(world.snapshot_bytes, snapshot_bytes);

    world.network.node_delays_ms.extend([(1, 200), (2, 200)]);
    world.run_for(10_000);
    assert_stable(&mut world, false);
}

#[test]
fn witness_replaces_a_silent_voter_in_its_own_region() {
    let mut world = start_world(&NINE_ZONES, build_rule(&["eu", "us", "ap"], None));
    world.cut_power(7);
    world.run_for(REPAIR_DELAY_MS - 500);
    let witness_counts = Vec::from_iter(world.get_status().nodes.iter().map(|node| node.witness_count));
    assert!(witness_counts[..7] == [0; 7] && witness_counts[7..] != [0; 2], "{witness_counts:?}");
}

/// The random faults add nodes without a region, whose ids are below these.
fn run_placed_seed(seed: u64) -> World {
    let zones = ["eu/a", "eu/b", "uk/a", "uk/b", "us/a", "us/b"];
    let nodes = (11..).zip(zones).map(|(id, zone)| NodeInfo { zone: zone.to_owned(), ..build_node_info(id) });
    let mut world = World::new(seed, ClusterMap::new(nodes.collect(), 1, 3).unwrap(), generate_world(seed).options);
    world.wait_until_settled();
    let rule = build_rule(&["eu", "uk"], seed.is_multiple_of(2).then_some("eu"));
    world.call(11, Request::ChangeCluster(ClusterChange::AddPlacedShards(3, rule))).unwrap();
    world.wait_until_settled();
    run_faults(seed, world)
}

#[test]
fn random_faults_send_nothing_outside_a_placement_and_heal() {
    check_seeds(run_placed_seed, 0..20);
}
