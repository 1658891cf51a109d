//! The nodes' production storage on simulated file systems: its limits, its background work and its damage.

use std::{any::Any, path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use homestate_consensus::{
    NodeId,
    simulation::{Disk, Setup, World},
};
use homestate_core::{HouseholdId, log::HouseholdLog, memory_log::MemoryLog};
use homestate_fs::Damage;
use homestate_server::{NodeResult, state_machine::StorageStateMachine};
use homestate_storage::{Storage, StorageOptions};
use rand::{Rng as _, rngs::SmallRng, seq::IndexedRandom};

use super::{choose, cluster::Cluster};

/// Shrinks the limits, so that a small household is indexed, compacted, evicted and purged.
pub fn draw_storage_options(random: &mut SmallRng) -> StorageOptions {
    let production = StorageOptions::default();
    StorageOptions {
        checkpoint_interval: None,
        cache_bytes: choose(random, &[2_000, production.cache_bytes, production.cache_bytes]),
        max_tail_writes: choose(random, &[16, 64, production.max_tail_writes]),
        max_tail_records: choose(random, &[8, 32, production.max_tail_records]),
        segment_bytes: choose(random, &[8 << 10, production.segment_bytes]),
        record_bytes: choose(random, &[100, production.record_bytes]),
        block_bytes: choose(random, &[100, production.block_bytes]),
        retained_tombstone_count: choose(
            random,
            &[1, production.retained_tombstone_count, production.retained_tombstone_count],
        ),
        retained_tombstones_per_item: 0,
        min_tombstone_age: Duration::ZERO,
        max_read_bytes: choose(random, &[1, 500, production.max_read_bytes]),
        min_filtered_write_count: choose(random, &[1, production.min_filtered_write_count]),
        ..production
    }
}

pub fn build_setup(options: &StorageOptions, wall_origin_ms: u64) -> Setup {
    let options = options.clone();
    let open_state_machine = Arc::new(move |disk: &Disk| {
        let options = StorageOptions { file_system: Arc::new(disk.file_system.clone()), ..options.clone() };
        Ok(Arc::new(StorageStateMachine {
            is_stopping: Arc::default(),
            expired_indexes: Arc::default(),
            storage: Storage::open("/storage", options)?,
            backlog_bytes: usize::MAX,
            disk_reserve: Arc::default(),
        }) as _)
    });
    Setup { open_state_machine, wall_origin_ms, ..Setup::default() }
}

/// Returns the storage of a running or paused node.
pub fn get_storage(world: &World, node: NodeId) -> Option<Storage> {
    let state_machine: &dyn Any = &**world.get_state_machine(node)?;
    Some(state_machine.downcast_ref::<StorageStateMachine>()?.storage.clone())
}

/// A household that does not exist has an empty log.
pub fn with_log<T>(
    storage: Option<&Storage>,
    household: HouseholdId,
    operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>,
) -> NodeResult<T> {
    match storage.and_then(|storage| storage.get_household(household)) {
        Some(handle) => Ok(operation(&mut handle.lock()?)?),
        None => Ok(operation(&mut MemoryLog::default())?),
    }
}

impl Cluster {
    /// Runs `work` unless the node is stopped or paused. It may fail only on a disk with a fault.
    fn try_storage_work(&mut self, node: NodeId, work: impl FnOnce(&Storage) -> Result<()>) -> Result<()> {
        let Some(storage) = get_storage(&self.world, node).filter(|_| !self.world.is_paused(node)) else {
            return Ok(());
        };
        if let Err(error) = work(&storage) {
            ensure!(self.world.has_disk_fault(node) || self.damaged_node == Some(node), "node {node}: {error}");
        }
        let damaged = storage.list_damaged_households();
        ensure!(damaged.is_empty() || self.damaged_node == Some(node), "node {node} reports {damaged:?} as damaged");
        self.world.crash_if_stopped(node);
        Ok(())
    }

    fn run_storage_work(&mut self, node: NodeId, work: impl FnOnce(&Storage)) -> Result<()> {
        self.try_storage_work(node, |storage| {
            work(storage);
            Ok(())
        })
    }

    /// Does at most one step of one node's background threads.
    pub fn run_background_work(&mut self) -> Result<()> {
        let node = choose_node(&mut self.world);
        match self.world.random.random_range(0..40) {
            number @ 0..6 => self.run_storage_work(node, |storage| storage.run_write_step(number < 2)),
            6 | 7 => self.try_storage_work(node, |storage| Ok(storage.run_maintenance()?)),
            8 if self.damaged_node == Some(node) => self.run_storage_work(node, Storage::scrub_files),
            _ => Ok(()),
        }
    }

    /// Compacts the household on the nodes that serve it.
    pub fn compact_household(&mut self, household: HouseholdId) -> Result<()> {
        self.list_serving_nodes(household.shard).into_iter().try_for_each(|node| {
            self.try_storage_work(node, |storage| {
                Ok(storage.get_household(household).map_or(Ok(()), |handle| storage.compact_household(&handle))?)
            })
        })
    }

    /// Flips a bit of one of the node's files, or cuts or removes the file. It is usually a household's.
    pub fn damage_file(&mut self, node: NodeId) -> Result<()> {
        let directory = choose(&mut self.world.random, &["/storage/households", "/storage/households", "/"]);
        let file_system = self.world.get_machine(node).disk.file_system.clone();
        if let Some(path) = file_system.list_files(Path::new(directory)).choose(&mut self.world.random) {
            let damage = choose(
                &mut self.world.random,
                &[Damage::FlippedBit, Damage::FlippedBit, Damage::Truncation, Damage::Removal],
            );
            file_system.damage_file(path, damage)?;
            self.damaged_node = Some(node);
        }
        Ok(())
    }

    /// Makes a random node unable to open a file, or able again.
    pub fn toggle_descriptor_limit(&mut self) {
        let node = choose_node(&mut self.world);
        let file_system = &self.world.machines[&node].disk.file_system;
        file_system.set_descriptors_exhausted(!file_system.are_descriptors_exhausted());
    }

    /// Reports whether a read of the node's files may fail.
    pub fn may_be_unreadable(&self, node: NodeId) -> bool {
        self.damaged_node == Some(node) || self.world.machines[&node].disk.file_system.are_descriptors_exhausted()
    }

    /// Does what the operator's manual says after the faults: restarts a node after a failed sync, and empties a disk
    /// that is too damaged to open. Each node then scrubs its files.
    pub fn repair_nodes(&mut self) -> Result<()> {
        for node in
            self.world.list_nodes().into_iter().filter(|node| !self.retired_nodes.contains(node)).collect::<Vec<_>>()
        {
            if self.world.machines[&node].disk.file_system.has_failed_sync() {
                self.world.kill_node(node);
                self.world.start_node(node);
            }
            if let Some(error) = &self.world.machines[&node].start_error {
                ensure!(self.damaged_node == Some(node), "node {node} cannot start: {error}");
                self.world.restart_with_disk(node, &Disk::default());
            }
            self.run_storage_work(node, |storage| storage.run_write_step(true))?;
            self.run_storage_work(node, Storage::scrub_files)?;
        }
        Ok(())
    }
}

pub fn choose_node(world: &mut World) -> NodeId {
    let index = world.random.random_range(0..world.machines.len());
    *world.machines.keys().nth(index).expect("the index is in range")
}
