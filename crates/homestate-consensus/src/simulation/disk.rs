//! A machine's disk, and the starts and crashes of its process.

use std::{any::Any, collections::BTreeMap, sync::Arc};

use homestate_fs::{MemoryFileSystem, OpenMode};
use rand::Rng as _;

use super::{
    World,
    world::{Event, Machine, Process},
};
use crate::{
    NodeId, ShardId, StateMachine, StateMachineError,
    driver::wal::Wal,
    memory::MemoryStateMachine,
    node::{ClusterClock, Node, NodeConfig, TaskRunner},
};

pub trait SimulatedStateMachine: StateMachine + Any {
    fn get_applied_index(&self, shard: ShardId) -> u64;
}

impl SimulatedStateMachine for MemoryStateMachine {
    fn get_applied_index(&self, shard: ShardId) -> u64 {
        self.get_applied_index(shard)
    }
}

pub type OpenStateMachine = dyn Fn(&Disk) -> Result<Arc<dyn SimulatedStateMachine>, StateMachineError>;

/// What all machines share.
#[derive(Clone)]
pub struct Setup {
    pub open_state_machine: Arc<OpenStateMachine>,
    pub wal_segment_bytes: u64,
    /// The true wall time at the world's time 0.
    pub wall_origin_ms: u64,
}

impl Default for Setup {
    fn default() -> Self {
        let open_state_machine = Arc::new(|disk: &Disk| Ok(Arc::new(disk.state_machine.clone()) as _));
        Self { open_state_machine, wal_segment_bytes: 16 << 10, wall_origin_ms: 0 }
    }
}

/// Clones share the contents.
#[derive(Clone, Default)]
pub struct Disk {
    pub file_system: MemoryFileSystem,
    /// Unused if the [`Setup`] opens another one.
    pub state_machine: MemoryStateMachine,
}

impl Disk {
    /// Returns what a power loss might leave now.
    pub fn copy_durable_state(&self) -> Self {
        self.copy_after_crash(true, homestate_fs::FileSystem::generate_id(&self.file_system))
    }

    fn copy_after_crash(&self, is_power_loss: bool, seed: u64) -> Self {
        let copy =
            if is_power_loss { MemoryFileSystem::copy_after_power_loss } else { MemoryFileSystem::copy_after_kill };
        Self { file_system: copy(&self.file_system, seed), state_machine: self.state_machine.copy_durable_state() }
    }
}

impl World {
    /// Does nothing if the node is running. A failure is left in [`Machine::start_error`].
    pub fn start_node(&mut self, node: NodeId) {
        if self.get_machine(node).process.is_some() {
            return;
        }
        let boot_number = self.random.random();
        let result = self.open_process(node, boot_number);
        let machine = self.get_machine(node);
        machine.start_error = result.as_ref().err().map(ToString::to_string);
        machine.process = result.ok();
        let delay_ms = self.random.random_range(1..=self.options.tick_interval_ms);
        self.schedule(delay_ms, node, Some(boot_number), Event::Tick);
        self.flush_node(node);
    }

    fn open_process(&self, node: NodeId, boot_number: u64) -> Result<Process, StateMachineError> {
        let disk = &self.machines[&node].disk;
        disk.file_system.set_seed(boot_number);
        let state_machine = (self.setup.open_state_machine)(disk)?;
        let (mut wal, stored) = Wal::open(&disk.file_system.get_location("/wal"), self.setup.wal_segment_bytes)?;
        wal.set_spare_bytes(boot_number % 4 * self.setup.wal_segment_bytes);
        let Machine { generation, ref initial_map, .. } = self.machines[&node];
        let (options, initial_map) = (self.options.clone(), initial_map.as_ref().unwrap_or(&self.initial_map).clone());
        let config =
            NodeConfig { node, generation, seed: boot_number, options, initial_map, log_reader: wal.get_reader() };
        Ok(Process {
            node: Node::new(config, stored, &*state_machine, self.get_time(node))?,
            wal,
            state_machine,
            boot_number,
            runner: TaskRunner::default(),
            last_task_ms: 0,
            write: Vec::new(),
            leaders: BTreeMap::new(),
            clock: ClusterClock::default(),
            backlog: None,
        })
    }

    /// The outstanding write of the WAL is interrupted at a random point.
    fn crash_node(&mut self, node: NodeId, is_power_loss: bool) {
        let machine = self.machines.get_mut(&node).unwrap();
        let mut process = machine.process.take();
        if let Some(Process { wal, write, .. }) = process.as_mut().filter(|process| !process.write.is_empty()) {
            machine.disk.file_system.stop_after(self.random.random_range(0..4));
            _ = wal.write_operations(write);
        }
        // Copied before the process is dropped, which would delete its temporary files.
        machine.disk = machine.disk.copy_after_crash(is_power_loss, self.random.random());
    }

    /// Peers get no signal, and any part of what was not synced is lost.
    pub fn cut_power(&mut self, node: NodeId) {
        self.crash_node(node, true);
    }

    /// The peers' connections close, and the page cache survives.
    pub fn kill_node(&mut self, node: NodeId) {
        self.crash_node(node, false);
        for peer in self.list_nodes() {
            self.schedule(1, peer, None, Event::Disconnect(node));
        }
    }

    /// Ends a process whose file system has reached its [`MemoryFileSystem::stop_after`], before it acts on the error.
    pub fn crash_if_stopped(&mut self, node: NodeId) {
        if self.get_machine(node).disk.file_system.has_stopped() {
            if self.random.random() { self.cut_power(node) } else { self.kill_node(node) }
        }
    }

    pub fn restart_with_disk(&mut self, node: NodeId, disk: &Disk) {
        self.cut_power(node);
        self.get_machine(node).disk = disk.copy_after_crash(true, self.random.random());
        self.start_node(node);
    }

    /// Stops every node, and starts a new cluster on the initial nodes with empty disks, as a restore does.
    pub fn replace_cluster(&mut self) {
        self.list_nodes().into_iter().for_each(|node| self.cut_power(node));
        // The packets in flight are lost.
        self.run_for(5_000);
        (self.checker, self.map) = (Default::default(), self.initial_map.clone());
        for node in self.initial_map.clone().nodes.keys() {
            self.restart_with_disk(*node, &Disk::default());
        }
        self.wait_until_settled();
    }

    /// Returns the state machine of a running or paused node.
    pub fn get_state_machine(&self, node: NodeId) -> Option<&Arc<dyn SimulatedStateMachine>> {
        Some(&self.machines.get(&node)?.process.as_ref()?.state_machine)
    }

    /// Overwrites the start of the entry's payload in the WAL of a running node.
    pub fn damage_entry(&mut self, node: NodeId, shard: ShardId, index: u64) {
        let process = self.get_running(node).expect("the node is running");
        let (path, offset) = process.wal.locate_payload(shard, index).expect("the WAL has the entry");
        path.open_file(OpenMode::Write).and_then(|file| file.write_all_at(b"damage", offset)).unwrap();
    }
}
