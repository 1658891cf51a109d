//! Random clusters and faults.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{Disk, Network, Setup, World, build_node_info};
use crate::{ClusterChange, ClusterMap, NodeId, Options, StateMachine as _, node::Request};

const MAX_NODE_ID: NodeId = 7;
const GENERAL_FAULT_COUNT: u32 = 30;

/// The seed also chooses the cluster size, and shrinks limits so that rare paths run.
pub fn generate_world(seed: u64) -> World {
    generate_world_with(seed, Setup::default())
}

pub fn generate_world_with(seed: u64, setup: Setup) -> World {
    let mut random = SmallRng::seed_from_u64(!seed);
    let mut choose = |values: &[u64]| *values.choose(&mut random).unwrap();
    let options = Options {
        repair_delay_ms: choose(&[1_500, 4_000, 300_000]),
        leader_return_delay_ms: choose(&[0, 1_000]),
        max_bulk_bytes: choose(&[100, 256 << 10]) as usize,
        max_queued_bytes: choose(&[1_000, 1 << 20]) as usize,
        max_message_bytes: choose(&[200, 1_000, 256 << 10]) as usize,
        checkpoint_bytes: choose(&[1, 2_000, 1 << 20]),
        retained_log_bytes: choose(&[0, 2_000, 1 << 30]),
        max_snapshot_count: choose(&[1, 4]) as usize,
        ..Options::default()
    };
    let (replication_factor, spare_count) = (choose(&[3, 3, 3, 5]), choose(&[0, 0, 1, 2]));
    let nodes = (1..=replication_factor + spare_count).map(build_node_info).collect();
    let map = ClusterMap::new(nodes, choose(&[1, 3]) as u32, replication_factor as u8).unwrap();
    World::with_setup(seed, map, options, Setup { wal_segment_bytes: choose(&[1 << 10, 16 << 10]), ..setup })
}

/// Starts or ends a random fault, or changes the cluster. Only `victim` gets an old, empty or corrupt disk,
/// so change it only after [`World::wait_until_settled`]. `backups` collects the copies of its disk.
pub fn inject_fault(world: &mut World, victim: NodeId, backups: &mut BTreeMap<NodeId, Vec<Disk>>) {
    let nodes = world.list_nodes();
    let [node, other] = [(); 2].map(|()| *nodes.choose(&mut world.random).unwrap());
    let shard = world.random.random_range(0..world.map.shard_count);
    let mut change = None;
    match world.random.random_range(0..GENERAL_FAULT_COUNT) {
        0 => world.kill_node(node),
        1 => world.cut_power(node),
        2 => world.restart_with_disk(node, &world.machines[&node].disk.clone()),
        3..=7 => {
            world.start_node(node);
            world.set_paused(node, false);
        }
        8 => world.set_paused(node, true),
        9 => world.isolate_node(node),
        10 => drop(world.network.blocked.insert((node, other))),
        11..=13 => world.network.blocked.clear(),
        14 => world.get_machine(node).sync_delay_ms = *[0, 0, 30, 300].choose(&mut world.random).unwrap(),
        15 | 16 => backups.entry(victim).or_default().push(world.machines[&victim].disk.copy_durable_state()),
        17..=19 => {
            let disks = backups.entry(victim).or_insert_with(|| vec![Disk::default()]);
            let disk = if world.random.random() { disks.last() } else { disks.choose(&mut world.random) };
            world.restart_with_disk(victim, disk.unwrap());
        }
        20 if world.random.random() => world.restart_with_disk(victim, &Disk::default()),
        20 if world.get_replica(victim, shard).is_some_and(|replica| replica.term > 0) => {
            world.machines[&victim].disk.state_machine.mark_corrupt(shard);
        }
        21 | 22 => {
            let added = world.random.random_range(1..=MAX_NODE_ID);
            world.start_node(added);
            change = Some(ClusterChange::AddNode(build_node_info(added)));
        }
        23 | 24 => change = Some(ClusterChange::DrainNode(other)),
        25 if world.map.shard_count < 5 => change = Some(ClusterChange::SetShardCount(world.map.shard_count + 1)),
        26 => {
            for leader in world.list_leaders(shard) {
                world.submit_request(leader.node, Request::TransferLeadership { shard, node });
            }
        }
        27 => {
            if let Some(Err(error)) = world.get_state_machine(node).map(|state_machine| state_machine.checkpoint()) {
                assert!(
                    world.has_disk_fault(node),
                    "a checkpoint failed on node {node}, whose disk has no fault: {error}"
                );
            }
            world.crash_if_stopped(node);
        }
        28 => {
            let (disk, is_full) = (&world.machines[&node].disk, world.random.random_bool(0.3));
            disk.state_machine.set_disk_full(is_full);
            disk.file_system.set_full(is_full);
        }
        29 if world.random.random_bool(0.3) => {
            nodes.iter().for_each(|node| world.cut_power(*node));
            nodes.iter().for_each(|node| world.start_node(*node));
        }
        _ => {}
    }
    if let Some(change) = change {
        world.submit_request(node, Request::ChangeCluster(change));
    }
    inject_file_fault(world, victim);
}

/// These come on top of the general faults, so that they make none of those rarer.
fn inject_file_fault(world: &mut World, victim: NodeId) {
    let node = *world.list_nodes().choose(&mut world.random).unwrap();
    let shard = world.random.random_range(0..world.map.shard_count);
    match world.random.random_range(0..GENERAL_FAULT_COUNT) {
        0 if world.get_replica(victim, shard).is_some() => {
            world.machines[&victim].disk.state_machine.mark_part_damaged(shard, node);
        }
        1 | 2 => world.machines[&node].disk.file_system.stop_after(world.random.random_range(0..30)),
        3 => world.machines[&node].disk.file_system.fail_sync_after(world.random.random_range(0..10)),
        _ => {}
    }
}

impl World {
    /// Reports whether an injected fault, or damage that the node has found, explains an error of its storage.
    pub fn has_disk_fault(&self, node: NodeId) -> bool {
        let Disk { file_system, state_machine } = &self.machines[&node].disk;
        file_system.has_stopped()
            || file_system.has_failed_sync()
            || file_system.are_descriptors_exhausted()
            || state_machine.get_health().is_disk_full
            || self.get_state_machine(node).is_some_and(|state| !state.get_health().damaged_parts.is_empty())
    }
}

pub fn end_faults(world: &mut World) {
    world.network = Network::default();
    for node in world.list_nodes() {
        world.machines[&node].disk.file_system.end_faults();
        world.start_node(node);
        world.set_paused(node, false);
        let machine = world.get_machine(node);
        (machine.sync_delay_ms, machine.installation_delay_ms) = (0, 0);
        machine.disk.state_machine.set_capacity(None);
        world.machines[&node].disk.state_machine.set_disk_full(false);
    }
}

pub fn degrade_network(world: &mut World) {
    world.network.max_extra_delay_ms = *[0, 3, 30].choose(&mut world.random).unwrap();
    world.network.loss_share = *[0.0, 0.01, 0.15].choose(&mut world.random).unwrap();
    world.network.duplicate_share = *[0.0, 0.0, 0.02].choose(&mut world.random).unwrap();
}
