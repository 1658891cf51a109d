//! The protocol of one node, for all its Raft groups, with no I/O, clock or randomness of its own.
//!
//! A driver calls [`Node::set_time`], feeds any number of inputs, and then handles what [`Node::flush`] returns.
//! The inputs are packets, requests, ticks, and completions of WAL writes and tasks. The same seed and inputs
//! produce the same outputs.

mod abstention;
mod adapter;
mod admission;
mod balancer;
mod bootstrap;
mod catch_up;
mod clock;
mod context;
mod dead_nodes;
mod disk_space;
mod dispatch;
mod durable;
mod election;
mod fencing;
mod followers;
mod io;
mod leader;
mod lifecycle;
mod membership;
mod message;
mod metadata;
mod packet_loss;
mod peers;
mod planner;
mod reconfiguration;
mod recovery;
mod recreation;
mod relay;
mod repair;
mod replica;
mod replicas;
mod report;
mod round_trip;
mod routing;
mod shard_set;
mod snapshot;
mod snapshot_sender;
mod successor;
mod surplus;
mod takeover;
mod task;
mod transfer;
mod transit;
mod truncation;
mod witness;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

pub(crate) use self::membership::LegacyMembership;
pub use self::{
    clock::ClusterClock,
    durable::{EntrySummary, LogEntry, LogReader, ReplicaRecord, StoredReplica, StoredState, Tombstone, WalOperation},
    io::{Output, Reply, Request, RequestId, Time},
    membership::{LogPosition, Membership},
    message::{
        Header, Lane, LedShard, Message, Packet, PeerIdentity, RaftMessage, RaftMessageKind, RepairChunk,
        RepairRequest, ReplicaState, SnapshotHeader, SnapshotProgress,
    },
    task::{Task, TaskResult, TaskRunner},
};
use self::{context::Context, peers::Peers, replica::Replica, replicas::Replicas};
use crate::{
    ClusterMap, METADATA_SHARD, NodeId, Options, ReplicaId, Result, ShardId, StateMachine, peer_filter::PeerFilter,
};

/// Leader lists, truncation and automatic map changes run once in this many ticks.
const MAINTENANCE_TICK_COUNT: u64 = 5;

pub struct NodeConfig {
    pub node: NodeId,
    /// See [`crate::Config::generation`].
    pub generation: u64,
    /// Must differ at every start: the boot id and all nonces derive from it.
    pub seed: u64,
    pub options: Options,
    pub initial_map: Arc<ClusterMap>,
    pub log_reader: Arc<dyn LogReader>,
}

pub struct Node {
    context: Context,
    replicas: Replicas,
    bootstraps: bootstrap::Bootstraps,
    snapshot_sender: snapshot_sender::SnapshotSender,
    snapshot_receiver: snapshot::SnapshotReceiver,
    repairs: repair::Repairs,
    fencing: fencing::Fencing,
    metadata: metadata::Metadata,
    dead_nodes: dead_nodes::DeadNodes,
    balancer: balancer::Balancer,
    /// A recent result of [`StateMachine::list_shard_bytes`].
    shard_bytes: BTreeMap<ShardId, u64>,
    router: routing::Router,
    collections: report::Collections,
    /// `Resign` requests with their times.
    resignations: Vec<(RequestId, u64)>,
    is_checkpointing: bool,
    published_clock: ClusterClock,
    tick_count: u64,
}

impl Node {
    /// Only the non-blocking getters of `state_machine` are called, here and in [`tick`](Self::tick).
    pub fn new(config: NodeConfig, stored: StoredState, state_machine: &dyn StateMachine, time: Time) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(config.seed);
        let has_booted_empty = stored.map.is_none() && stored.replicas.is_empty() && stored.tombstones.is_empty();
        let stored_map = stored.map.unwrap_or(config.initial_map);
        let map = Arc::new(stored_map.copy_with_local_records(&BTreeMap::new(), 0));
        let context = Context {
            clock: ClusterClock::new(stored.time_ms, time.monotonic_ms),
            node: config.node,
            boot_id: random.random::<u64>() | 1,
            time,
            random,
            log_reader: config.log_reader,
            placement: Default::default(),
            peers: Peers::new(config.options.peer_timeout_ms),
            filter: PeerFilter::new(config.generation, &stored_map),
            has_booted_empty,
            disk_id: stored_map.get_disk_id(),
            foreign_peers: BTreeMap::new(),
            options: config.options,
            wal: Default::default(),
            bulk: Default::default(),
            catch_ups: Default::default(),
            health: Default::default(),
            disk_allowance_bytes: None,
            usable_disk_bytes: state_machine.get_usable_disk_bytes(),
            is_log_oversized: false,
            reaches_archive: None,
            is_resigning: false,
            has_recreated_group: false,
            has_refused_repair: false,
            leaders: BTreeMap::new(),
            applied_bytes: 0,
            last_apply_ms: time.monotonic_ms,
            next_transfer_ms: 0,
            started_ms: time.monotonic_ms,
            last_tick_ms: time.monotonic_ms,
            has_membership_change: true,
            has_leadership_change: false,
            outputs: vec![Output::MapChanged(map.clone())],
            map,
            loopback: Default::default(),
            outbox: BTreeMap::new(),
            deferred: BTreeMap::new(),
        };
        let mut node = Self {
            context,
            replicas: Replicas { tombstones: stored.tombstones, ..Replicas::default() },
            bootstraps: Default::default(),
            snapshot_sender: Default::default(),
            snapshot_receiver: Default::default(),
            repairs: Default::default(),
            fencing: Default::default(),
            metadata: Default::default(),
            dead_nodes: Default::default(),
            balancer: Default::default(),
            shard_bytes: state_machine.list_shard_bytes(),
            router: Default::default(),
            collections: Default::default(),
            resignations: Vec::new(),
            is_checkpointing: false,
            published_clock: ClusterClock::default(),
            tick_count: 0,
        };
        for (shard, stored) in stored.replicas {
            let durable_index =
                match shard == METADATA_SHARD || stored.record.membership.is_witness(stored.record.replica) {
                    true => stored.record.truncated.index,
                    false => state_machine.get_durable_index(shard),
                };
            let replica = Replica::load(shard, stored, durable_index, &mut node.context)?;
            node.insert_replica(replica);
        }
        node.context.check_own_generation(node.context.filter.get_generation(config.node));
        node.bootstraps.plan_bootstraps(&node.replicas, &mut node.context);
        Ok(node)
    }

    pub fn set_time(&mut self, time: Time) {
        let previous_ms = std::mem::replace(&mut self.context.time, time).monotonic_ms;
        if self.context.clock.observe_monotonic_clock(previous_ms, time.monotonic_ms) {
            self.context.peers.clear_clock_offsets();
        }
    }

    /// The driver has computed `time_ms` from a [`ClusterClock`], which may have been outdated. Call it before the
    /// flush of a request that depends on that time.
    pub fn report_used_time(&mut self, time_ms: u64) {
        self.context.clock.raise_time(time_ms, false, self.context.get_now_ms());
    }

    /// Call it every `Options::tick_interval_ms`.
    pub fn tick(&mut self, state_machine: &dyn StateMachine) {
        let (now_ms, interval_ms) = (self.context.get_now_ms(), self.context.options.tick_interval_ms);
        // A late tick means that this node was paused or starved, which says nothing about its peers.
        let elapsed_ms = (now_ms - std::mem::replace(&mut self.context.last_tick_ms, now_ms)).min(interval_ms);
        for node in self.context.peers.advance_silence(elapsed_ms) {
            self.handle_peer_change(node, false);
        }
        self.context.wal.is_due = true;
        self.update_health(state_machine);
        self.replicas.update_disk_allowances(state_machine, &mut self.context);
        self.context.update_clock();
        self.context.peers.update_network_health(now_ms, &self.context.map, self.context.node);
        self.context.catch_ups.tick(self.context.peers.latest_round_trip_ms, now_ms);
        let mut active_shards = std::mem::take(&mut self.replicas.active_shards);
        while let Some(shard) = active_shards.pop_first() {
            if let Some(replica) = self.replicas.by_shard.get_mut(&shard) {
                self.replicas.active_shards.extend(replica.tick(&mut self.context).then_some(shard));
                self.replicas.dirty_shards.insert(shard);
            }
        }
        let get_durable_index = |shard| state_machine.get_durable_index(shard);
        self.request_registration();
        self.tick_bootstraps(&get_durable_index);
        self.snapshot_receiver.expire_incoming(&mut self.context);
        self.snapshot_sender.tick_outgoing(elapsed_ms, &self.repairs, &mut self.replicas, &mut self.context);
        self.repairs.tick_repairs(&self.snapshot_receiver, &self.replicas, &mut self.context);
        self.tick_changes();
        self.router.tick_lookups(self.metadata.has_pending_changes(), &self.replicas, &mut self.context);
        self.send_deferred_reports();
        self.collections.advance_collections(&mut self.dead_nodes, &mut self.context);
        self.complete_resignations();
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(MAINTENANCE_TICK_COUNT) {
            self.replicas.broadcast_leader_list(&mut self.context);
            self.truncate_logs(&get_durable_index);
            self.replicas.query_orphans(&|shard| state_machine.has_stored_data(shard), &mut self.context);
            self.shard_bytes = state_machine.list_shard_bytes();
            self.request_automatic_changes();
            self.tick_balancer();
            self.request_fencing_changes();
            self.report_replicated_shards();
            self.context.expire_foreign_peers();
            self.context.request_clock_samples();
        }
        self.context.outputs.extend(self.context.peers.list_stuck_peers(now_ms).into_iter().map(Output::Reconnect));
        let monitored = self.context.peers.table.iter().filter(|(_, peer)| peer.needs_heartbeat());
        for node in monitored.map(|(node, _)| node).chain(&self.context.peers.closed_port_nodes) {
            self.context.outbox.entry((*node, Lane::Live)).or_default();
        }
        for node in self.context.peers.iter_delayed_lanes() {
            self.context.outbox.entry((node, Lane::Background)).or_default();
        }
    }

    fn update_health(&mut self, state_machine: &dyn StateMachine) {
        let mut health = state_machine.get_health();
        for shard in std::mem::take(&mut health.corrupt_shards) {
            self.report_corruption(shard);
        }
        let is_slow = self.context.wal.get_latency_ms(self.context.get_now_ms()) > self.context.options.slow_sync_ms;
        let peers = &self.context.peers;
        let has_bad_network = peers.round_trip_ms > Some(self.context.options.slow_round_trip_ms)
            || peers.loss_count > successor::MAX_LOSS_COUNT
            || peers.lost_peer_bits != 0
            || peers.is_own_port_closed;
        if is_slow || has_bad_network || health.is_disk_full || self.context.has_refused_repair {
            self.replicas.activate_all();
        }
        self.context.health = health;
    }

    /// The state machine's copy of `shard` is unusable.
    pub fn report_corruption(&mut self, shard: ShardId) {
        self.replicas.update(shard, &mut self.context, |replica, context| {
            // The state beside a witness is an orphan.
            if !replica.is_frozen && (shard == METADATA_SHARD || !replica.is_witness) {
                replica.mark_damaged(context);
            }
        });
    }

    /// An [`Output::Apply`] has failed. A snapshot that has frozen the replica since may fail too, so it is no exception.
    pub fn report_apply_failure(&mut self, shard: ShardId) {
        self.replicas.update(shard, &mut self.context, |replica, context| {
            if !replica.is_witness {
                replica.mark_damaged(context);
            }
        });
    }

    /// The connection from `node` was closed, which fails over sooner than the timeout.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        if self.context.peers.record_disconnect(node) {
            self.handle_peer_change(node, false);
        }
    }

    /// More of a packet from `node` has arrived. On a slow link, a large one delays the heartbeats.
    pub fn handle_partial_packet(&mut self, node: NodeId) {
        self.context.peers.record_partial_packet(node);
    }

    fn handle_peer_change(&mut self, node: NodeId, has_restarted: bool) {
        // The spare nodes that a leader monitors depend on its members' reachability.
        self.context.has_membership_change = true;
        if has_restarted || !self.context.peers.is_reachable(node) {
            self.context.forget_hints(node, |_| false);
        }
        for bootstrap in self.bootstraps.by_shard.values_mut().filter(|bootstrap| bootstrap.unanswered.contains(&node))
        {
            bootstrap.next_query_ms = 0;
        }
        let shared = self.replicas.values().filter(|replica| {
            replica.membership.find_member(node).is_some() || replica.get_followed_node() == Some(node)
        });
        for shard in shared.map(|replica| replica.shard).collect::<Vec<_>>() {
            self.replicas.update(shard, &mut self.context, |replica, context| {
                replica.handle_peer_change(node, has_restarted, context)
            });
        }
    }

    /// While it is set, [`Self::flush`] starts no [`Output::Write`], so that more operations share one.
    pub fn set_write_deferred(&mut self, is_deferred: bool) {
        self.context.wal.is_deferred = is_deferred;
    }

    /// Reports whether a write is outstanding or deferred.
    pub fn has_pending_write(&self) -> bool {
        self.context.wal.has_pending_write()
    }

    /// The outstanding [`Output::Write`] is durable.
    pub fn complete_write(&mut self) {
        self.context.wal.complete_write(self.context.get_now_ms());
        while let Some(shard) = self.replicas.writing_shards.pop_first() {
            self.replicas.update(shard, &mut self.context, |replica, context| replica.complete_write(context));
        }
        self.context.release_deferred_messages();
        self.replicas.complete_removals(&self.snapshot_receiver, &mut self.context);
    }

    pub fn complete_task(&mut self, result: TaskResult) {
        self.is_checkpointing &= result != TaskResult::CheckpointEnded;
        if let Some(result) =
            self.repairs.complete_repair_task(result, &self.snapshot_receiver, &self.replicas, &mut self.context)
        {
            self.complete_snapshot_task(result);
        }
    }

    /// Processes the inputs so far. More inputs per flush mean larger WAL writes and packets.
    pub fn flush(&mut self) -> Vec<Output> {
        self.process_pending_work();
        std::mem::take(&mut self.context.outputs)
    }

    fn process_pending_work(&mut self) {
        loop {
            while let Some(shard) = self.replicas.dirty_shards.pop_first() {
                self.process_replica(shard);
            }
            self.replicas.admit_bulk_proposals(&mut self.context);
            self.metadata.advance_changes(&mut self.dead_nodes, &mut self.replicas, &mut self.context);
            if let Some(message) = self.context.loopback.pop_front() {
                self.receive_message(self.context.node, message, true);
            } else if self.replicas.dirty_shards.is_empty() {
                break;
            }
        }
        let has_leadership_change = std::mem::take(&mut self.context.has_leadership_change);
        if std::mem::take(&mut self.context.has_membership_change) || has_leadership_change {
            self.update_needed_peers();
        }
        if has_leadership_change {
            self.replicas.broadcast_leader_list(&mut self.context);
        }
        self.replicas.send_catch_up_appends(&mut self.context);
        self.context.emit_io();
        let clock = self.context.clock.copy_for_readers();
        if std::mem::replace(&mut self.published_clock, clock) != clock {
            // First, so that the time is current when a new leadership is announced.
            self.context.outputs.retain(|output| !matches!(output, Output::ClockChanged(_)));
            self.context.outputs.insert(0, Output::ClockChanged(clock));
        }
    }

    fn process_replica(&mut self, shard: ShardId) {
        let Some(replica) = self.replicas.by_shard.get_mut(&shard) else { return };
        replica.process_ready(&mut self.context);
        if !replica.membership.has_retired(replica.id) && replica.advance_reconfiguration(&mut self.context) {
            replica.process_ready(&mut self.context);
        }
        if replica.has_unpersisted_state() {
            self.replicas.writing_shards.insert(shard);
        }
        let is_leader = replica.is_ready_leader();
        let replaced = replica.election.lost_leader.take_if(|_| is_leader);
        let applied_map = replica.applied_map.take();
        if replica.membership.has_retired(replica.id) {
            let membership = replica.membership.clone();
            self.remove_replica(shard, membership);
        }
        replaced.into_iter().for_each(|node| self.router.spread_replacement(node, &self.replicas, &mut self.context));
        match applied_map.map(|data| postcard::from_bytes(&data)) {
            Some(Ok(map)) => self.adopt_map(Arc::new(map)),
            Some(Err(_)) => self.report_corruption(shard),
            None => {}
        }
    }

    fn update_needed_peers(&mut self) {
        let context = &mut self.context;
        let mut needed: BTreeSet<_> = self.dead_nodes.iter_suspects().collect();
        for replica in self.replicas.values() {
            needed.extend(replica.membership.iter_members().map(ReplicaId::get_node));
            if replica.leadership.is_some() {
                let targets = context.get_targets(replica.shard);
                needed.extend(witness::list_spare_nodes(replica, &targets, context));
                needed.extend(targets);
            }
        }
        needed.extend(self.bootstraps.by_shard.values().flat_map(|bootstrap| &bootstrap.unanswered));
        needed.extend(context.placement.get_ring_successors(&context.map, context.node));
        needed.remove(&context.node);
        context.peers.set_needed(&needed);
    }
}
