//! Restarts while a node or a zone is lost. Node `n` is in zone `n % 3`.

use std::collections::BTreeMap;

use homestate_consensus::{
    ClusterChange, ClusterMap, Leader, METADATA_SHARD, NodeId, Options, Priority, ReplicaStatus, ShardId,
    node::{Request, RequestId},
    simulation::{Disk, World, build_node_info},
};
use rand::{Rng, seq::SliceRandom};

/// Keeps one proposal outstanding in each shard, and records the longest wait for a commit.
#[derive(Default)]
pub struct Load {
    /// By shard: when the wait began, and the requests that may end it.
    waits: BTreeMap<ShardId, (u64, Vec<(Leader, RequestId)>)>,
    pub max_wait_ms: u64,
}

impl Load {
    pub fn run_for(&mut self, world: &mut World, duration_ms: u64) {
        let end_ms = world.now_ms + duration_ms;
        while world.now_ms < end_ms {
            for shard in 0..world.map.shard_count {
                let (since_ms, attempts) = self.waits.entry(shard).or_insert((world.now_ms, Vec::new()));
                self.max_wait_ms = self.max_wait_ms.max(world.now_ms - *since_ms);
                attempts.retain(|(.., request_id)| !matches!(world.replies.get(request_id), Some(Err(_))));
                if attempts.iter().any(|(.., request_id)| world.replies.contains_key(request_id)) {
                    (*since_ms, *attempts) = (world.now_ms, Vec::new());
                }
                for leader in world.list_leaders(shard) {
                    if attempts.iter().all(|(tried, _)| *tried != leader) {
                        attempts.push((leader, world.propose(shard, leader, 8, Priority::Interactive)));
                    }
                }
            }
            world.run_for(10);
        }
    }

    /// Runs until every group has a leader to which each member outside `lost_nodes` is a ready voter.
    pub fn run_until_caught_up(&mut self, world: &mut World, lost_nodes: &[NodeId]) {
        let deadline_ms = world.now_ms + 60_000;
        while !has_caught_up(world, lost_nodes) {
            assert!(world.now_ms < deadline_ms, "no catch-up: {:?}", world.get_status());
            self.run_for(world, 50);
        }
    }
}

pub fn get_group(world: &mut World, shard: ShardId) -> Option<ReplicaStatus> {
    let leader = world.list_leaders(shard).into_iter().max_by_key(|leader| leader.term)?;
    world.get_replica(leader.node, shard)
}

pub fn has_caught_up(world: &mut World, lost_nodes: &[NodeId]) -> bool {
    world.get_status().stalled_shards.is_empty()
        && (0..world.map.shard_count).chain([METADATA_SHARD]).all(|shard| {
            let Some(group) = get_group(world, shard) else { return false };
            let mut targets = world.map.get_layout().get_targets(shard).to_vec();
            targets.retain(|node| !lost_nodes.contains(node));
            group.voters == group.ready_voters
                && group.previous_voters.is_empty()
                && targets.iter().all(|node| group.voters.contains(node))
                && group.learners.iter().all(|node| lost_nodes.contains(node))
        })
}

fn start_world(seed: u64, node_count: u64, shard_count: u32, replication_factor: u8, round_trip_ms: u64) -> World {
    let map = ClusterMap::new((1..=node_count).map(build_node_info).collect(), shard_count, replication_factor);
    let mut world = World::new(seed, map.unwrap(), Options::default());
    world.network.node_delays_ms = (1..=node_count).map(|node| (node, round_trip_ms / 2 - 1)).collect();
    world.wait_until_settled();
    world
}

/// Loses `lost_nodes`, and from 2 s later restarts each other node twice, with its own, an old or an empty disk. Returns the
/// longest wait for a commit.
fn restart_survivors(mut world: World, lost_nodes: &[NodeId], downtime_ms: u64) -> u64 {
    let mut load = Load::default();
    let mut survivors = world.list_nodes();
    survivors.retain(|node| !lost_nodes.contains(node));
    let copy_disk = |world: &World, node: NodeId| world.machines[&node].disk.copy_durable_state();
    let mut backups: BTreeMap<_, _> = survivors.iter().map(|node| (*node, copy_disk(&world, *node))).collect();
    let delay_ms = world.random.random_range(300..400);
    load.run_for(&mut world, delay_ms);
    lost_nodes.iter().for_each(|node| world.cut_power(*node));
    load.run_for(&mut world, 2_000);
    for _ in 0..2 {
        survivors.shuffle(&mut world.random);
        for &node in &survivors {
            let old_disk = backups.insert(node, copy_disk(&world, node)).unwrap();
            if world.random.random() {
                world.kill_node(node)
            } else {
                world.cut_power(node)
            }
            load.run_for(&mut world, downtime_ms);
            match world.random.random_range(0..3) {
                0 => world.start_node(node),
                1 => world.restart_with_disk(node, &old_disk),
                _ => world.restart_with_disk(node, &Disk::default()),
            }
            load.run_for(&mut world, 1_000);
            load.run_until_caught_up(&mut world, lost_nodes);
        }
    }
    lost_nodes.iter().for_each(|node| world.start_node(*node));
    load.run_for(&mut world, 3_000);
    world.wait_until_settled();
    world.check_convergence();
    load.max_wait_ms
}

fn measure_max_wait_ms(name: &str, run_seed: impl Fn(u64) -> u64) -> u64 {
    let (wait_ms, seed) = crate::randomized::get_seeds(0..4).map(|seed| (run_seed(seed), seed)).max().unwrap();
    println!("{name}: the longest wait was {wait_ms} ms, with seed {seed}");
    wait_ms
}

#[test]
fn survivors_of_a_zone_loss_restart_without_a_stall() {
    for (node_count, round_trip_ms, downtime_ms) in [(6, 44, 1_000), (6, 80, 3_000), (9, 2, 100)] {
        let lost_nodes: Vec<_> = (2..=node_count).step_by(3).collect();
        let run_seed =
            |seed| restart_survivors(start_world(seed, node_count, 6, 3, round_trip_ms), &lost_nodes, downtime_ms);
        assert!(measure_max_wait_ms(&format!("{node_count} nodes, {round_trip_ms} ms"), run_seed) <= 2_000);
    }
}

#[test]
fn one_spare_node_or_five_replicas_survive_restarts_beside_a_dead_node() {
    for (node_count, replication_factor) in [(4, 3), (5, 5)] {
        let run_seed = |seed| restart_survivors(start_world(seed, node_count, 4, replication_factor, 8), &[2], 1_000);
        assert!(measure_max_wait_ms(&format!("{node_count} nodes"), run_seed) <= 2_000);
    }
}

#[test]
fn three_nodes_stall_only_while_the_restarted_node_is_down() {
    let run_seed = |seed| restart_survivors(start_world(seed, 3, 3, 3, 8), &[2], 1_000);
    assert!(measure_max_wait_ms("3 nodes", run_seed) <= 1_000 + 2_000);
}

#[test]
fn killed_node_delays_no_commit_by_more_than_400_ms() {
    let run_seed = |seed| {
        let (mut world, mut load) = (start_world(seed, 6, 12, 3, 44), Load::default());
        world.kill_node(seed % 6 + 1);
        load.run_for(&mut world, 5_000);
        load.max_wait_ms
    };
    assert!(measure_max_wait_ms("one killed node", run_seed) <= 400);
}

#[test]
fn survivors_of_a_zone_loss_recover_from_a_power_loss_of_all() {
    for seed in 0..5 {
        let (mut world, mut load) = (start_world(seed, 6, 6, 3, 44), Load::default());
        [2, 5].into_iter().for_each(|node| world.cut_power(node));
        load.run_for(&mut world, 2_000);
        [1, 3, 4, 6].into_iter().for_each(|node| world.cut_power(node));
        [1, 3, 4, 6].into_iter().for_each(|node| world.start_node(node));
        load.run_for(&mut world, 4_000);
        assert!(load.max_wait_ms <= 2_000, "seed {seed}: {} ms", load.max_wait_ms);
        world.call(1, Request::ChangeCluster(ClusterChange::Read)).unwrap();
    }
}

fn count_costs(world: &World) -> [u64; 3] {
    let entry_count = world.checker.logs.values().map(Vec::len).sum::<usize>() as u64;
    let machines = || world.machines.values();
    [
        entry_count,
        machines().map(|machine| machine.write_count).sum(),
        machines().map(|machine| machine.sent_bytes).sum(),
    ]
}

#[test]
fn flapping_node_costs_a_bounded_number_of_entries_and_no_snapshot() {
    for (downtime_ms, max_entry_count) in [(600, 0), (2_000, 12)] {
        let mut world = start_world(1, 6, 1, 3, 44);
        let (leader, mut load) = (world.get_leader(0), Load::default());
        let flapping = *world.map.get_layout().get_targets(0).last().unwrap();
        for _ in 0..10 {
            world.set_paused(flapping, true);
            load.run_for(&mut world, downtime_ms);
            world.set_paused(flapping, false);
            load.run_for(&mut world, 1_500);
        }
        let entry_count = world.checker.logs[&0].iter().filter(|data| data.is_empty()).count() - 1;
        println!("{downtime_ms} ms: {entry_count} membership entries, longest wait {} ms", load.max_wait_ms);
        assert!(entry_count <= 10 * max_entry_count && load.max_wait_ms <= 150);
        assert_eq!((world.get_leader(0), world.snapshot_bytes), (leader, 0));
    }
}

#[test]
fn thousands_of_shards_reconfigure_at_once() {
    const SHARD_COUNT: u32 = 2_000;
    let mut world = start_world(1, 6, SHARD_COUNT, 3, 44);
    let (before, start) = (count_costs(&world), std::time::Instant::now());
    [2, 5].into_iter().for_each(|node| world.cut_power(node));
    world.run_for(2_000);
    let (after, elapsed) = (count_costs(&world), start.elapsed());
    let [entry_count, write_count, sent_bytes] = [0, 1, 2].map(|index| after[index] - before[index]);
    println!("{entry_count} entries, {write_count} WAL writes, {sent_bytes} bytes sent, {elapsed:?} for all nodes");
    let reports = world.build_reports();
    let leaders = reports.iter().flat_map(|report| &report.replicas).filter(|replica| !replica.ready_voters.is_empty());
    let protected = leaders.filter(|leader| leader.ready_voters.len() == 4 && leader.previous_voters.is_empty());
    assert_eq!(protected.count(), SHARD_COUNT as usize + 1);
    assert!(entry_count <= 6 * u64::from(SHARD_COUNT) && write_count <= 1_000);
}

#[test]
fn graceful_restart_right_after_a_loss_waits_for_the_demotion() {
    for (node_count, restarted) in [3, 4].into_iter().flat_map(|count| [(count, 1), (count, 3)]) {
        let mut world = start_world(1, node_count, 6, 3, 8);
        world.kill_node(2);
        world.run_for(2);
        world.call(restarted, Request::Resign).unwrap();
        world.kill_node(restarted);
        world.start_node(restarted);
        world.run_for(3_000);
        assert_eq!(world.get_status().stalled_shards, [0; 0], "node {restarted} of {node_count}");
    }
}

#[test]
fn restart_during_an_outage_moves_no_leadership_of_another_node() {
    for seed in 0..5 {
        let mut world = start_world(seed, 6, 24, 3, 44);
        [2, 5].into_iter().for_each(|node| world.cut_power(node));
        world.run_for(15_000);
        let leaders = (0..24).map(|shard| (shard, world.get_leader(shard)));
        let others: Vec<_> = leaders.filter(|(_, leader)| leader.node != 1).collect();
        world.kill_node(1);
        world.run_for(2_000);
        world.start_node(1);
        world.run_for(900);
        assert!(others.iter().all(|(shard, leader)| world.list_leaders(*shard) == [*leader]), "seed {seed}");
    }
}
