//! A discrete-event simulation of machines, disks and the network.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash},
    sync::Arc,
};

use crate::{ClusterMap, Leader, NodeId, NodeInfo, Options, Result, ShardId, node::*};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{Checker, Disk, Setup, SimulatedStateMachine, checker::check_residency};
use crate::driver::wal::Wal;

const WRITE_RETRY_INTERVAL_MS: u64 = 200;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "nearly all are packets, which a box would cost an allocation")]
pub(super) enum Event {
    Packet(NodeId, Packet),
    Disconnect(NodeId),
    Tick,
    WriteCompleted,
    /// Only causes a flush.
    WriteDue,
    Task(Task),
}

pub(super) struct Process {
    pub node: Node,
    pub wal: Wal,
    pub state_machine: Arc<dyn SimulatedStateMachine>,
    pub boot_number: u64,
    pub runner: TaskRunner,
    pub last_task_ms: u64,
    pub write: Vec<WalOperation>,
    pub leaders: BTreeMap<ShardId, Leader>,
    pub clock: ClusterClock,
    /// The events that arrived during a pause.
    pub backlog: Option<Vec<Event>>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub sync_delay_ms: u64,
    /// The time that the state machine takes to open a part for a repair.
    pub verification_delay_ms: u64,
    /// The time that the state machine takes to store the last chunk of a transfer.
    pub installation_delay_ms: u64,
    /// If it is not 0, writes are deferred until a multiple of it, as in the driver's cycles.
    pub write_period_ms: u64,
    pub clock_offset_ms: u64,
    /// Added to the wall clock too.
    pub clock_error_ms: i64,
    /// Added to the monotonic clock.
    pub monotonic_offset_ms: u64,
    /// The disk is from another history, so the checker ignores what the node replays from it. It must never lead.
    pub has_foreign_disk: bool,
    /// That of the credentials with which the node starts.
    pub generation: u64,
    /// Replaces the cluster's initial map, as the map of an empty disk.
    pub initial_map: Option<Arc<ClusterMap>>,
    /// Why the last start failed, or why the node has stopped by itself.
    pub start_error: Option<String>,
    pub sent_packet_count: u64,
    pub sent_bytes: u64,
    pub write_count: u64,
    pub(super) process: Option<Process>,
}

pub type MessageFilter = dyn Fn(NodeId, NodeId, &Message) -> bool;

#[derive(Default)]
pub struct Network {
    pub max_extra_delay_ms: u64,
    /// Added to each packet that the node sends.
    pub node_delays_ms: BTreeMap<NodeId, u64>,
    /// Added to each packet from the first node to the second.
    pub link_delays_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The bandwidth of each lane of each link, whose packets then arrive in order.
    pub lane_bytes_per_ms: Option<u64>,
    /// A node, and the bytes per millisecond that replace `lane_bytes_per_ms` for the packets to it.
    pub slow_node: Option<(NodeId, u64)>,
    lanes_busy_until_ms: BTreeMap<(NodeId, NodeId, Lane), u64>,
    pub loss_share: f64,
    /// The share of each node's packets that are lost, in addition.
    pub node_loss_shares: BTreeMap<NodeId, f64>,
    /// A packet that `node_loss_shares` selects arrives after this time instead, and its lane waits for it, as over TCP.
    pub retransmission_delay_ms: Option<u64>,
    /// The share of packets of which a second copy arrives up to 3 s later.
    pub duplicate_share: f64,
    /// Links on which only queries and their replies arrive.
    pub query_only: BTreeSet<(NodeId, NodeId)>,
    /// Returns whether a message from the first node to the second arrives.
    pub message_filter: Option<Box<MessageFilter>>,
    /// Links whose packets are collected, for [`World::deliver_packets`].
    pub delayed: BTreeMap<(NodeId, NodeId), Vec<Packet>>,
    /// Directed links.
    pub blocked: BTreeSet<(NodeId, NodeId)>,
}

pub struct World {
    pub now_ms: u64,
    pub random: SmallRng,
    pub options: Options,
    pub network: Network,
    pub machines: BTreeMap<NodeId, Machine>,
    pub checker: Checker,
    /// The newest map of any node.
    pub map: Arc<ClusterMap>,
    pub replies: BTreeMap<RequestId, Result<Reply>>,
    pub trace: DefaultHasher,
    pub snapshot_bytes: u64,
    /// When set, every message is recorded with its sender and lane.
    pub captured: Option<Vec<(NodeId, Lane, Message)>>,
    pub setup: Setup,
    pub(super) initial_map: Arc<ClusterMap>,
    /// By time: the recipient, the boot that a local event belongs to, and the event.
    events: BTreeMap<u64, Vec<(NodeId, Option<u64>, Event)>>,
    pub(super) next_id: u64,
}

pub fn build_node_info(id: NodeId) -> NodeInfo {
    let address = String::new;
    NodeInfo {
        id,
        zone: (id % 3).to_string(),
        weight: 1,
        peer_address: address(),
        address: address(),
        http_address: address(),
    }
}

impl World {
    pub fn new(seed: u64, initial_map: ClusterMap, options: Options) -> Self {
        Self::with_setup(seed, initial_map, options, Setup::default())
    }

    pub fn with_setup(seed: u64, initial_map: ClusterMap, options: Options, setup: Setup) -> Self {
        let map = Arc::new(initial_map);
        let mut world = Self {
            now_ms: 0,
            random: SmallRng::seed_from_u64(seed),
            options,
            network: Network::default(),
            machines: BTreeMap::new(),
            checker: Checker::default(),
            map: map.clone(),
            replies: BTreeMap::new(),
            trace: DefaultHasher::new(),
            snapshot_bytes: 0,
            captured: None,
            setup,
            initial_map: map.clone(),
            events: BTreeMap::new(),
            next_id: 0,
        };
        map.nodes.keys().for_each(|node| world.start_node(*node));
        world
    }

    /// A healthy cluster with replication factor 3.
    pub fn start(seed: u64, node_count: u64, shard_count: u32, options: Options) -> Self {
        let map = ClusterMap::new((1..=node_count).map(build_node_info).collect(), shard_count, 3).unwrap();
        let mut world = Self::new(seed, map, options);
        world.wait_until_settled();
        world
    }

    pub fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.entry(node).or_default()
    }

    pub(super) fn get_time(&self, node: NodeId) -> Time {
        let machine = &self.machines[&node];
        let wall_ms = self.setup.wall_origin_ms + self.now_ms + machine.clock_offset_ms;
        let monotonic_ms = self.now_ms + machine.monotonic_offset_ms;
        Time { monotonic_ms, wall_ms: wall_ms.saturating_add_signed(machine.clock_error_ms) }
    }

    pub(super) fn schedule(&mut self, delay_ms: u64, node: NodeId, boot_number: Option<u64>, event: Event) {
        self.events.entry(self.now_ms + delay_ms).or_default().push((node, boot_number, event));
    }

    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        let Some(process) = &mut self.get_machine(node).process else { return };
        if is_paused {
            process.backlog.get_or_insert_default();
        } else {
            process.backlog.take().into_iter().flatten().for_each(|event| self.deliver_event(node, event));
            self.flush_node(node);
        }
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.machines[&node].process.as_ref().is_some_and(|process| process.backlog.is_some())
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        self.network.blocked.extend(self.machines.keys().flat_map(|peer| [(node, *peer), (*peer, node)]));
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    pub(super) fn get_running(&self, node: NodeId) -> Option<&Process> {
        self.machines.get(&node)?.process.as_ref().filter(|process| process.backlog.is_none())
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while let Some(entry) = self.events.first_entry().filter(|entry| *entry.key() <= end_ms) {
            let (time_ms, events) = entry.remove_entry();
            self.now_ms = time_ms;
            let mut nodes = BTreeSet::new();
            for (node, boot_number, event) in events {
                let process = self.machines.get(&node).and_then(|machine| machine.process.as_ref());
                if process.is_some_and(|process| boot_number.is_none_or(|number| number == process.boot_number)) {
                    self.deliver_event(node, event);
                    nodes.insert(node);
                }
            }
            nodes.into_iter().for_each(|node| self.flush_node(node));
        }
        self.now_ms = end_ms;
    }

    fn deliver_event(&mut self, node: NodeId, event: Event) {
        let time = self.get_time(node);
        let Some(Machine { process: Some(process), .. }) = self.machines.get_mut(&node) else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(event);
        }
        process.node.set_time(time);
        match event {
            Event::Packet(from, packet) => process.node.receive_packet(from, packet),
            Event::Disconnect(from) => process.node.handle_disconnect(from),
            Event::WriteCompleted if process.wal.write_operations(&process.write).is_err() => {
                let boot_number = process.boot_number;
                self.schedule(WRITE_RETRY_INTERVAL_MS, node, Some(boot_number), Event::WriteCompleted);
            }
            Event::WriteCompleted => {
                process.write.clear();
                process.node.complete_write();
                // The WAL's thread logs these errors and continues.
                _ = match self.random.random_range(0..200) {
                    0 => process.wal.start_erasure(),
                    number => process.wal.reclaim_space(number < 20),
                };
            }
            Event::WriteDue => {}
            Event::Task(task) => {
                if let Some(result) = process.runner.run_task(task, &*process.state_machine) {
                    process.node.complete_task(result);
                }
            }
            Event::Tick => {
                process.node.tick(&*process.state_machine);
                let boot_number = process.boot_number;
                self.schedule(self.options.tick_interval_ms, node, Some(boot_number), Event::Tick);
            }
        }
    }

    pub(super) fn flush_node(&mut self, node: NodeId) {
        self.crash_if_stopped(node);
        let now_ms = self.now_ms;
        let Machine { process: Some(process), write_period_ms, .. } = self.get_machine(node) else { return };
        let boot_number = Some(process.boot_number);
        let write_delay_ms = now_ms.next_multiple_of((*write_period_ms).max(1)) - now_ms;
        process.node.set_write_deferred(write_delay_ms > 0);
        let outputs = process.node.flush();
        if write_delay_ms > 0 && process.node.has_pending_write() {
            self.schedule(write_delay_ms, node, boot_number, Event::WriteDue);
        }
        for output in outputs {
            let machine = self.machines.get_mut(&node).unwrap();
            let process = machine.process.as_mut().unwrap();
            match output {
                Output::Apply { shard, entries } if machine.has_foreign_disk => {
                    process.state_machine.apply(shard, &entries).unwrap();
                }
                Output::MapChanged(_) if machine.has_foreign_disk => {}
                Output::LeaderChanged { shard, leader: Some(leader) } if machine.has_foreign_disk => {
                    panic!("node {node} has a foreign disk, and names {leader:?} for shard {shard}")
                }
                Output::Send { to, lane, packet } => self.send_packet(node, to, lane, packet),
                Output::Write(operations) => {
                    assert!(std::mem::replace(&mut process.write, operations).is_empty(), "two outstanding writes");
                    machine.write_count += 1;
                    let delay_ms = machine.sync_delay_ms + self.random.random_range(1..=2);
                    self.schedule(delay_ms, node, boot_number, Event::WriteCompleted);
                }
                Output::Apply { shard, entries } => {
                    self.checker.check_apply(node, shard, &entries);
                    process.state_machine.apply(shard, &entries).unwrap();
                }
                Output::Task(task) => {
                    process.last_task_ms = process.last_task_ms.max(self.now_ms + self.random.random_range(1..=5));
                    process.last_task_ms += match task {
                        Task::OpenPart { .. } => machine.verification_delay_ms,
                        Task::WriteChunk { is_last: true, .. } => machine.installation_delay_ms,
                        _ => 0,
                    };
                    let delay_ms = process.last_task_ms - self.now_ms;
                    self.schedule(delay_ms, node, boot_number, Event::Task(task));
                }
                Output::Reply { request_id, result } => {
                    self.checker.check_reply(request_id, &result, &*process.state_machine);
                    assert!(self.replies.insert(request_id, result).is_none(), "two replies to one request");
                }
                Output::LeaderChanged { shard, leader: Some(leader) } => drop(process.leaders.insert(shard, leader)),
                Output::LeaderChanged { shard, leader: None } => drop(process.leaders.remove(&shard)),
                Output::MapChanged(map) => {
                    self.map = std::cmp::max_by_key(map.clone(), self.map.clone(), |map| map.version);
                    self.checker.check_map(map);
                }
                Output::ClockChanged(clock) => process.clock = clock,
                Output::Reconnect(_) => {}
                Output::Stop(reason) => {
                    machine.start_error = Some(reason);
                    return self.kill_node(node);
                }
            }
        }
    }

    fn send_packet(&mut self, from: NodeId, to: NodeId, lane: Lane, mut packet: Packet) {
        self.checker.check_packet(&packet);
        check_residency(&self.map, to, &packet);
        let length = postcard::experimental::serialized_size(&packet).unwrap() as u64;
        (self.now_ms, from, to, length).hash(&mut self.trace);
        let machine = self.get_machine(from);
        machine.sent_packet_count += 1;
        machine.sent_bytes += length;
        for message in &packet.messages {
            if let Message::SnapshotChunk { data, .. } = message {
                self.snapshot_bytes += data.len() as u64;
            }
            self.captured.iter_mut().for_each(|captured| captured.push((from, lane, message.clone())));
        }
        if self.network.blocked.contains(&(from, to)) || self.random.random_bool(self.network.loss_share) {
            return;
        }
        if self.network.node_loss_shares.get(&from).is_some_and(|share| self.random.random_bool(*share)) {
            let Some(delay_ms) = self.network.retransmission_delay_ms else { return };
            let busy_until_ms = self.network.lanes_busy_until_ms.entry((from, to, lane)).or_default();
            *busy_until_ms = (self.now_ms + delay_ms).max(*busy_until_ms);
        }
        if let Some(packets) = self.network.delayed.get_mut(&(from, to)) {
            return packets.push(packet);
        }
        if self.network.query_only.contains(&(from, to)) {
            packet.messages.retain(|message| matches!(message, Message::Query { .. } | Message::QueryReply { .. }));
        }
        if let Some(filter) = &self.network.message_filter {
            packet.messages.retain(|message| filter(from, to, message));
        }
        if self.random.random_bool(self.network.duplicate_share) {
            let delay_ms = self.random.random_range(1..3_000);
            self.schedule(delay_ms, to, None, Event::Packet(from, packet.clone()));
        }
        let node_delay_ms = self.network.node_delays_ms.get(&from).unwrap_or(&0);
        let link_delay_ms = self.network.link_delays_ms.get(&(from, to)).unwrap_or(&0);
        let delay_ms =
            1 + node_delay_ms + link_delay_ms + self.random.random_range(0..=self.network.max_extra_delay_ms);
        let slow_link = self.network.slow_node.filter(|(node, _)| *node == to);
        let bytes_per_ms = slow_link.map(|(_, bytes_per_ms)| bytes_per_ms).or(self.network.lane_bytes_per_ms);
        let busy_until_ms = self.network.lanes_busy_until_ms.entry((from, to, lane)).or_default();
        *busy_until_ms = self.now_ms.max(*busy_until_ms) + bytes_per_ms.map_or(0, |bytes_per_ms| length / bytes_per_ms);
        let transmission_ms = *busy_until_ms - self.now_ms;
        self.schedule(delay_ms + transmission_ms, to, None, Event::Packet(from, packet));
    }

    pub fn deliver_packets(&mut self, from: NodeId, to: NodeId, packets: Vec<Packet>) {
        packets.into_iter().for_each(|packet| self.schedule(1, to, None, Event::Packet(from, packet)));
    }

    /// A node that is not running never replies.
    pub fn submit_request(&mut self, node: NodeId, request: Request) -> RequestId {
        self.next_id += 1;
        if self.get_running(node).is_some() {
            let (time, request_id) = (self.get_time(node), self.next_id);
            self.checker.record_request(request_id, &request);
            let process = self.get_machine(node).process.as_mut().unwrap();
            process.node.set_time(time);
            process.node.submit_request(request_id, request);
            self.flush_node(node);
        }
        self.next_id
    }
}
