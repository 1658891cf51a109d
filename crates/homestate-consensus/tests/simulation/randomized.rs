//! Random faults under load. Set `CONSENSUS_SEEDS=first..end` to run other seeds.
//!
//! A run has several epochs. In each, any node may crash, pause or be cut off, while one node may also get an old,
//! empty or corrupt disk. Then all faults end, and the cluster must become healthy and converge.

use std::{collections::BTreeMap, hash::Hasher, ops::Range, panic};

use homestate_consensus::{
    Priority,
    node::Request,
    simulation::{World, degrade_network, end_faults, generate_world, inject_fault},
};
use rand::{Rng, seq::IndexedRandom};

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
    let mut world = generate_world(seed);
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

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CONSENSUS_SEEDS") else { return 0..100 };
    let (first, end) = text.split_once("..").expect("CONSENSUS_SEEDS has the form first..end");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    let (mut failed_seeds, mut totals) = (Vec::new(), [0; 3]);
    for seed in get_seeds() {
        match panic::catch_unwind(|| run_seed(seed)) {
            Ok(world) => {
                let counts = [world.checker.commit_count, world.checker.barrier_count, world.snapshot_bytes];
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            }
            Err(_) => {
                println!("seed {seed} failed");
                failed_seeds.push(seed);
            }
        }
    }
    println!("commits, barriers, snapshot bytes: {totals:?}");
    assert_eq!(failed_seeds, [0; 0], "these seeds failed");
    assert!(totals.iter().all(|total| *total > 0));
}

#[test]
fn seed_reproduces_its_trace() {
    let compute_hash = |seed| run_seed(seed).trace.finish();
    assert_eq!(compute_hash(1), compute_hash(1));
    assert_ne!(compute_hash(1), compute_hash(2));
}
