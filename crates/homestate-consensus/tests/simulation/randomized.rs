//! Random faults under load. Set `CONSENSUS_SEEDS=first..end` to run other seeds.
//!
//! A run has several epochs. In each, any node may crash, pause or be cut off, while one node may also get an old,
//! empty or corrupt disk. Then all faults end, and the cluster must become healthy and converge.

use std::{collections::BTreeMap, hash::Hasher, ops::Range, panic};

use homestate_consensus::{
    ClusterChange, ClusterMap, METADATA_SHARD, Options, Priority, ReplicaStatus,
    node::Request,
    simulation::{
        Checker, Disk, Network, World, build_node_info, degrade_network, end_faults, generate_world, inject_fault,
    },
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

fn submit_load(world: &mut World) {
    let shard = world.random.random_range(0..world.map.shard_count);
    for leader in world.list_leaders(shard) {
        match world.random.random_range(0..4) {
            0 => world.submit_request(leader.node, Request::ReadBarrier { shard, term: leader.term }),
            1 => world.propose(shard, leader, 150, Priority::Bulk),
            _ => world.propose(shard, leader, 8, Priority::Interactive),
        };
    }
}

fn run_seed(seed: u64) -> World {
    run_faults(seed, generate_world(seed))
}

pub fn run_faults(seed: u64, mut world: World) -> World {
    world.machines.values_mut().for_each(|machine| machine.write_period_ms = seed % 3 * 2);
    let mut backups = BTreeMap::new();
    for _ in 0..4 {
        let victim = *world.list_nodes().choose(&mut world.random).unwrap();
        degrade_network(&mut world);
        let fault_share = *[0.02, 0.06, 0.2].choose(&mut world.random).unwrap();
        for _ in 0..1_000 {
            submit_load(&mut world);
            if world.random.random_bool(fault_share) {
                inject_fault(&mut world, victim, &mut backups);
            }
            let delay_ms = world.random.random_range(0..20);
            world.run_for(delay_ms);
        }
        end_faults(&mut world);
        // Delayed packets arrive, and requested cluster changes commit or time out.
        world.run_for(11_000);
        world.wait_until_settled();
        for shard in 0..world.map.shard_count {
            world.commit_entry(shard, 8);
        }
        world.check_convergence();
    }
    world
}

pub fn get_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("CONSENSUS_SEEDS") else { return default };
    let (first, end) = text.split_once("..").expect("CONSENSUS_SEEDS has the form first..end");
    first.parse().unwrap()..end.parse().unwrap()
}

/// One node or zone is lost for the whole run. The survivors have every other fault, and one after another gets an old or
/// empty disk, each as soon as the previous one has caught up.
fn run_outage_seed(seed: u64) -> World {
    let mut random = SmallRng::seed_from_u64(seed);
    let (node_count, replication_factor) = *[(3, 3), (4, 3), (6, 3), (6, 3), (5, 5)].choose(&mut random).unwrap();
    let map = ClusterMap::new((1..=node_count).map(build_node_info).collect(), 2, replication_factor).unwrap();
    let options = Options { repair_delay_ms: u64::MAX, ..generate_world(seed).options };
    let mut world = World::new(seed, map, options);
    world.wait_until_settled();
    let (lost_nodes, survivors): (Vec<_>, Vec<_>) = (1..=node_count).partition(|node| node % 3 == 2);
    let mut backups: BTreeMap<_, _> = survivors.iter().map(|node| (*node, vec![Disk::default()])).collect();
    lost_nodes.iter().for_each(|node| world.cut_power(*node));
    world.run_for(2_000);
    for _ in 0..6 {
        let victim = *survivors.choose(&mut random).unwrap();
        degrade_network(&mut world);
        for _ in 0..400 {
            submit_load(&mut world);
            let [node, other] = [(); 2].map(|()| *survivors.choose(&mut random).unwrap());
            match random.random_range(0..200) {
                0 => world.kill_node(node),
                1 => world.cut_power(node),
                2 => drop(world.network.blocked.insert((node, other))),
                3 => world.network.blocked.clear(),
                4 => world.restart_with_disk(victim, backups[&victim].choose(&mut random).unwrap()),
                5..=7 => backups.get_mut(&node).unwrap().push(world.machines[&node].disk.copy_durable_state()),
                8..=12 => world.start_node(node),
                _ => {}
            }
            world.run_for(random.random_range(0..20));
        }
        world.network = Network::default();
        survivors.iter().for_each(|node| world.start_node(*node));
        // Faults that overlap a change of voters may stall a group until the lost nodes return.
        let has_caught_up = |_| {
            world.run_for(100);
            crate::outages::has_caught_up(&mut world, &lost_nodes)
        };
        if !(0..100).any(has_caught_up) {
            break;
        }
    }
    end_faults(&mut world);
    world.wait_until_settled();
    (0..2).for_each(|shard| _ = world.commit_entry(shard, 8));
    world.check_convergence();
    world
}

/// Three nodes crash, pause and lose links, always with their own disks, and the operator confirms any disk at any time.
fn run_takeover_seed(seed: u64) -> World {
    let mut world = World::start(seed, 3, 2, generate_world(seed).options);
    for _ in 0..12 {
        degrade_network(&mut world);
        let demoted = world.random.random_range(1..=3);
        let lost = (demoted + world.random.random_range(0..2)) % 3 + 1;
        let (loss_step, return_step) = (world.random.random_range(90..200), world.random.random_range(90..200));
        world.isolate_node(demoted);
        for step in 0..500 {
            submit_load(&mut world);
            if step == loss_step {
                world.isolate_node(lost);
            }
            if step == return_step {
                let is_kept = |node| node == lost && step >= loss_step;
                world.network.blocked.retain(|(from, to)| is_kept(*from) || is_kept(*to));
            }
            let [node, other] = [(); 2].map(|()| world.random.random_range(1..=3));
            match world.random.random_range(0..300) {
                0 => world.cut_power(node),
                1..=3 => world.network.blocked.retain(|link| ![(node, other), (other, node)].contains(link)),
                4..=20 => world.start_node(node),
                21..=40 => drop(world.submit_request(node, Request::ConfirmDisk)),
                _ => {}
            }
            let delay_ms = world.random.random_range(0..20);
            world.run_for(delay_ms);
        }
        end_faults(&mut world);
        world.wait_until_settled();
        (0..2).for_each(|shard| _ = world.commit_entry(shard, 8));
        world.check_convergence();
    }
    world
}

/// One zone of three is lost. The survivors crash and lose links, and once in each epoch a second zone loses both disks.
fn run_empty_zone_seed(seed: u64) -> World {
    let options = Options { repair_delay_ms: u64::MAX, ..generate_world(seed).options };
    let mut world = World::start(seed, 6, 2, options);
    for _ in 0..4 {
        [2, 5].into_iter().for_each(|node| world.cut_power(node));
        world.run_for(2_000);
        let victims = *[[1, 4], [3, 6]].choose(&mut world.random).unwrap();
        let (mut loss_step, return_step) = (world.random.random_range(0..100), world.random.random_range(0..400));
        degrade_network(&mut world);
        for step in 0..400 {
            submit_load(&mut world);
            // Until every survivor knows that only these four vote, the victims may be a majority.
            let has_two_witnesses = |shard| {
                let is_current = |replica: ReplicaStatus| {
                    replica.voters.len() == 4 && replica.witnesses.len() == 2 && replica.previous_voters.is_empty()
                };
                crate::outages::get_group(&mut world, shard).is_some_and(|group| group.ready_voters.len() == 4)
                    && [1, 3, 4, 6].into_iter().all(|node| world.get_replica(node, shard).is_some_and(is_current))
            };
            if step == loss_step && ![0, 1, METADATA_SHARD].into_iter().all(has_two_witnesses) {
                loss_step += 1;
            } else if step == loss_step {
                victims.iter().for_each(|victim| world.restart_with_disk(*victim, &Disk::default()));
            }
            if step == loss_step + return_step {
                [2, 5].into_iter().for_each(|node| world.start_node(node));
            }
            let [node, other] = [(); 2].map(|()| *[1, 3, 4, 6].choose(&mut world.random).unwrap());
            match world.random.random_range(0..200) {
                0 => world.cut_power(node),
                1 => drop(world.network.blocked.insert((node, other))),
                2 | 3 => world.network.blocked.clear(),
                4..=12 => world.start_node(node),
                _ => {}
            }
            let delay_ms = world.random.random_range(0..20);
            world.run_for(delay_ms);
        }
        end_faults(&mut world);
        world.wait_until_settled();
        (0..2).for_each(|shard| _ = world.commit_entry(shard, 8));
        world.check_convergence();
    }
    world
}

/// Nodes are added and drained all the time, while zones fail and one node gets old or empty disks.
fn run_move_seed(seed: u64) -> World {
    let mut world = generate_world(seed);
    let mut backups = BTreeMap::new();
    for _ in 0..6 {
        let victim = *world.list_nodes().choose(&mut world.random).unwrap();
        let drained = *world.map.get_layout().get_targets(0).to_vec().choose(&mut world.random).unwrap();
        let added = (drained + 2) % 9 + 1;
        world.start_node(added);
        for change in [ClusterChange::AddNode(build_node_info(added)), ClusterChange::DrainNode(drained)] {
            _ = world.call(victim, Request::ChangeCluster(change));
        }
        let is_swapping = |world: &mut World| {
            world.run_for(1);
            crate::outages::get_group(world, 0).is_some_and(|group| group.voters.len() % 2 == 0)
        };
        _ = (0..2_000).any(|_| is_swapping(&mut world));
        let zone = world.random.random_range(0..3);
        world.list_nodes().into_iter().filter(|node| node % 3 == zone).for_each(|node| world.isolate_node(node));
        degrade_network(&mut world);
        for _ in 0..300 {
            submit_load(&mut world);
            if world.random.random_bool(0.05) {
                inject_fault(&mut world, victim, &mut backups);
            }
            let delay_ms = world.random.random_range(0..20);
            world.run_for(delay_ms);
        }
        end_faults(&mut world);
        world.run_for(11_000);
        world.wait_until_settled();
        (0..world.map.shard_count).for_each(|shard| _ = world.commit_entry(shard, 8));
        world.check_convergence();
    }
    world
}

/// Links are slow for large entries, and disks hang or run short of space. No operator acts when that ends.
fn run_slow_fault_seed(seed: u64) -> World {
    let mut world = generate_world(seed);
    world.options.max_queued_bytes = 8 << 20;
    world.options.max_message_bytes = world.options.max_message_bytes.max(16 << 10);
    for node in world.list_nodes() {
        world.kill_node(node);
        world.start_node(node);
    }
    world.wait_until_settled();
    for _ in 0..3 {
        for _ in 0..600 {
            submit_load(&mut world);
            let node = *world.list_nodes().choose(&mut world.random).unwrap();
            let bytes_per_ms = *[20, 125, 500].choose(&mut world.random).unwrap();
            let delay_ms = *[0, 0, 2_000, 20_000, 70_000].choose(&mut world.random).unwrap();
            let capacity_bytes =
                *[None, None, Some(0), Some(1 << 20), Some(4 << 20)].choose(&mut world.random).unwrap();
            match world.random.random_range(0..300) {
                0 => world.network.lane_bytes_per_ms = Some(bytes_per_ms),
                1 | 2 => world.network.slow_node = Some((node, bytes_per_ms)),
                3 | 4 => world.network = Network::default(),
                5 | 6 => world.get_machine(node).sync_delay_ms = delay_ms,
                7 => world.get_machine(node).installation_delay_ms = delay_ms,
                8 | 9 => world.machines[&node].disk.state_machine.set_capacity(capacity_bytes),
                10 => world.machines[&node].disk.state_machine.set_disk_full(capacity_bytes.is_some()),
                11 => world.cut_power(node),
                12..=20 => world.start_node(node),
                21..=23 => {
                    let (shard, length) = (world.random.random_range(0..world.map.shard_count), 1 << 20);
                    let length = world.random.random_range(length / 16..length);
                    for leader in world.list_leaders(shard) {
                        world.propose(shard, leader, length, Priority::Bulk);
                    }
                }
                _ => {}
            }
            let delay_ms = world.random.random_range(0..200);
            world.run_for(delay_ms);
        }
        end_faults(&mut world);
        let end_ms = world.now_ms;
        world.wait_for_started_tasks();
        // One slow installation for each shard and for the map, and one slow sync.
        let (wait_ms, max_wait_ms) = (world.now_ms - end_ms, (u64::from(world.map.shard_count) + 2) * 70_000);
        assert!(wait_ms <= max_wait_ms, "the queued tasks took {wait_ms} ms, above {max_wait_ms} ms");
        world.wait_until_settled();
        (0..world.map.shard_count).for_each(|shard| _ = world.commit_entry(shard, 8));
        world.check_convergence();
    }
    world
}

#[test]
fn takeovers_at_any_time_lose_nothing_and_heal() {
    let totals = run_seeds(run_takeover_seed, 0..20);
    assert!(totals[..3].iter().all(|total| *total > 0));
}

#[test]
fn empty_zone_during_an_outage_loses_nothing_and_heals() {
    check_seeds(run_empty_zone_seed, 0..20);
}

#[test]
fn zone_faults_during_moves_lose_nothing_and_heal() {
    check_seeds(run_move_seed, 0..20);
}

#[test]
fn slow_links_and_hung_or_full_disks_lose_nothing_and_heal() {
    let totals = run_seeds(run_slow_fault_seed, 0..20);
    assert!(totals[..4].iter().all(|total| *total > 0));
}

#[test]
fn successive_rollbacks_during_an_outage_lose_nothing_and_heal() {
    check_seeds(run_outage_seed, 0..50);
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    check_seeds(run_seed, 0..100);
}

pub fn check_seeds(run_seed: fn(u64) -> World, default_seeds: Range<u64>) {
    assert!(run_seeds(run_seed, default_seeds).iter().all(|total| *total > 0));
}

/// Returns the commits, barriers, snapshot bytes, witness starts and abstentions of all seeds.
fn run_seeds(run_seed: fn(u64) -> World, default_seeds: Range<u64>) -> [u64; 5] {
    let (mut failed_seeds, mut totals) = (Vec::new(), [0; 5]);
    for seed in get_seeds(default_seeds) {
        match panic::catch_unwind(|| run_seed(seed)) {
            Ok(world) => {
                let Checker { commit_count, barrier_count, witness_start_count, abstention_count, .. } = world.checker;
                let counts = [commit_count, barrier_count, world.snapshot_bytes, witness_start_count, abstention_count];
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            }
            Err(_) => {
                println!("seed {seed} failed");
                failed_seeds.push(seed);
            }
        }
    }
    println!("commits, barriers, snapshot bytes, witness starts, abstentions: {totals:?}");
    assert_eq!(failed_seeds, [0; 0], "these seeds failed");
    totals
}

#[test]
fn seed_reproduces_its_trace() {
    let compute_hash = |seed| run_seed(seed).trace.finish();
    assert_eq!(compute_hash(1), compute_hash(1));
    assert_ne!(compute_hash(1), compute_hash(2));
}
