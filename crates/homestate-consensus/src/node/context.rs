//! The state that all replicas of a node share: time, peers, the map, the WAL queue and the outbox.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    ClusterClock, Header, Lane, LogReader, Message, Output, Packet, PeerIdentity, Reply, RequestId, Time, WalOperation,
    admission::BulkBudget, catch_up::CatchUpWindow, clock::MemberClocks, fencing::ForeignPeer,
    leader::STALL_TIMEOUT_MS, peers::Peers,
};
use crate::{
    ClusterMap, DiskIdentity, Leader, METADATA_SHARD, NodeId, NodeState, Options, Result, ShardId, StateMachineHealth,
    map_records::VoterRegistration, peer_filter::PeerFilter, placement::Placement,
};

/// The sync latency is the minimum of this many writes, so that only sustained slowness counts.
const LATENCY_SAMPLE_COUNT: usize = 8;
/// An outstanding write of this age counts as the sync latency.
const STALLED_WRITE_MS: u64 = 500;

/// Group commit: operations accumulate while one write is outstanding. Writes are numbered from 1.
#[derive(Default)]
pub(super) struct WalQueue {
    operations: Vec<WalOperation>,
    pub queued_bytes: usize,
    pub durable_sequence: u64,
    /// No write starts.
    pub is_deferred: bool,
    /// False while all of `operations` are [surplus](super::surplus) appends that arrived since the last tick.
    pub is_due: bool,
    outstanding_since_ms: Option<u64>,
    latencies_ms: VecDeque<u64>,
}

impl WalQueue {
    /// Returns the sequence number of the write that will include `operation`.
    pub fn push_operation(&mut self, operation: WalOperation) -> u64 {
        if let WalOperation::Update { entries, .. } | WalOperation::Append { entries, .. } = &operation {
            self.queued_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        }
        self.operations.push(operation);
        self.is_due = true;
        self.durable_sequence + 1 + u64::from(self.outstanding_since_ms.is_some())
    }

    pub fn has_pending_write(&self) -> bool {
        !self.operations.is_empty() || self.outstanding_since_ms.is_some()
    }

    fn start_write(&mut self, clock: &mut ClusterClock, now_ms: u64, options: &Options) -> Option<Vec<WalOperation>> {
        let may_wait = !self.is_due && (1..=options.max_bulk_bytes).contains(&self.queued_bytes);
        if self.is_deferred || may_wait || self.outstanding_since_ms.is_some() {
            return None;
        }
        self.is_due = false;
        // First, so that no entry is durable without it.
        let time_ms = clock.take_time_to_store(!self.operations.is_empty(), now_ms);
        self.operations.splice(..0, time_ms.map(WalOperation::SetTime));
        if self.operations.is_empty() {
            return None;
        }
        (self.outstanding_since_ms, self.queued_bytes) = (Some(now_ms), 0);
        Some(std::mem::take(&mut self.operations))
    }

    pub fn complete_write(&mut self, now_ms: u64) {
        let started_ms = self.outstanding_since_ms.take().expect("complete_write follows Output::Write");
        self.durable_sequence += 1;
        self.latencies_ms.truncate(LATENCY_SAMPLE_COUNT - 1);
        self.latencies_ms.push_front(now_ms - started_ms);
    }

    fn get_last_latency_ms(&self, now_ms: u64) -> u64 {
        self.latencies_ms.front().copied().max(self.outstanding_since_ms.map(|since| now_ms - since)).unwrap_or(0)
    }

    pub fn get_latency_ms(&self, now_ms: u64) -> u64 {
        let is_sampled = self.latencies_ms.len() == LATENCY_SAMPLE_COUNT;
        let recent_ms = self.latencies_ms.iter().copied().min().filter(|_| is_sampled);
        let stalled_ms = self.outstanding_since_ms.map(|since| now_ms - since).filter(|age| *age >= STALLED_WRITE_MS);
        recent_ms.max(stalled_ms).unwrap_or(0)
    }
}

pub(super) struct DeferredMessage {
    to: NodeId,
    /// The message is dropped if the recipient restarts before it leaves.
    recipient_boot_id: u64,
    message: Message,
}

pub(super) struct Context {
    pub node: NodeId,
    pub boot_id: u64,
    pub time: Time,
    pub clock: ClusterClock,
    pub options: Options,
    pub random: SmallRng,
    pub log_reader: Arc<dyn LogReader>,
    pub map: Arc<ClusterMap>,
    pub placement: Placement,
    pub peers: Peers,
    pub filter: PeerFilter,
    pub has_booted_empty: bool,
    /// Identifies this disk in a [`VoterRegistration`]. It is 0 until one needs it.
    pub disk_id: u64,
    pub foreign_peers: BTreeMap<NodeId, ForeignPeer>,
    pub wal: WalQueue,
    pub bulk: BulkBudget,
    pub catch_ups: CatchUpWindow,
    pub health: StateMachineHealth,
    pub disk_allowance_bytes: Option<u64>,
    /// The state machine's value at the last tick, less the entries that were accepted since.
    pub usable_disk_bytes: u64,
    /// The logs exceed what the node retains for a reachable follower.
    pub is_log_oversized: bool,
    /// See [`Header::reaches_archive`].
    pub reaches_archive: Option<bool>,
    pub is_resigning: bool,
    /// The operator has recreated a group on this node in this boot, and so given up the nodes that are absent.
    pub has_recreated_group: bool,
    /// A part is still damaged after its repair was refused for lack of disk space.
    pub has_refused_repair: bool,
    /// The known ready leader of each shard.
    pub leaders: BTreeMap<ShardId, Leader>,
    /// The bytes applied since the last checkpoint request, and the time of the last apply.
    pub applied_bytes: u64,
    pub last_apply_ms: u64,
    /// Leadership transfers are spread out, because each one restarts the shard's sessions.
    pub next_transfer_ms: u64,
    pub started_ms: u64,
    pub last_tick_ms: u64,
    pub has_membership_change: bool,
    pub has_leadership_change: bool,
    pub outputs: Vec<Output>,
    pub loopback: VecDeque<Message>,
    pub outbox: BTreeMap<(NodeId, Lane), Vec<Message>>,
    /// Messages by the sequence number of the write that they wait for.
    pub deferred: BTreeMap<u64, Vec<DeferredMessage>>,
}

impl Context {
    pub fn get_now_ms(&self) -> u64 {
        self.time.monotonic_ms
    }

    pub fn follow_median_clock(&mut self, is_leader: bool) {
        self.peers.clock_offsets_ms.insert(self.node, self.time.wall_ms as i64 - self.time.monotonic_ms as i64);
        let offsets_ms = self.peers.table.values().filter_map(|peer| peer.clock_offset_ms);
        let list_member_clocks = || {
            let clocks = self.peers.list_member_clocks(&self.map);
            let is_lost =
                |node: NodeId| self.has_recreated_group || self.map.get_node_state(node) == Some(NodeState::Down);
            let lost_count = clocks.iter().filter(|(node, offset_ms)| offset_ms.is_none() && is_lost(**node)).count();
            MemberClocks { offsets_ms: clocks.into_values().collect(), lost_count }
        };
        self.clock.follow_median(offsets_ms, list_member_clocks, is_leader, self.options.max_downtime_ms, self.time);
        if self.clock.has_followed_median() && !self.clock.needs_member_clocks() {
            // Nothing renews the other samples, so they must not support a later step.
            let (node, table) = (self.node, &self.peers.table);
            self.peers.clock_offsets_ms.retain(|member, _| *member == node || table.contains_key(member));
        }
    }

    /// Queries the members whose clocks a step or a downtime needs. The metadata leader queries all, and any other
    /// node one at a time, so that a large cluster does not connect every node to every other.
    pub fn request_clock_samples(&mut self) {
        if !self.clock.needs_member_clocks() {
            return;
        }
        let mut nodes: Vec<_> = self.peers.list_member_clocks(&self.map).into_keys().collect();
        nodes.retain(|node| *node != self.node && !self.peers.table.contains_key(node));
        if self.leaders.get(&METADATA_SHARD).is_none_or(|leader| leader.node != self.node) {
            nodes.retain(|node| !self.peers.clock_offsets_ms.contains_key(node));
            nodes = nodes.choose(&mut self.random).copied().into_iter().collect();
        }
        nodes.into_iter().for_each(|node| self.send(node, Message::Query { shard: METADATA_SHARD, nonce: 1 }));
    }

    /// Returns the sequence number of the write, which also stores the generations that `map` lacks.
    pub fn store_map(&mut self, map: &ClusterMap) -> u64 {
        let needs_disk_id =
            |registration| self.has_booted_empty || matches!(registration, VoterRegistration::Pending { .. });
        if self.disk_id == 0 && map.list_registrations(self.node).into_values().any(needs_disk_id) {
            self.disk_id = self.boot_id;
        }
        let generations = self.filter.list_uncommitted_generations(map);
        let stored = map.copy_with_local_records(&generations, self.disk_id);
        self.wal.push_operation(WalOperation::SetMap(Arc::new(stored)))
    }

    /// Never 0.
    pub fn generate_nonce(&mut self) -> u64 {
        self.random.random::<u64>() | 1
    }

    /// A time from `minimum_ms` to twice that from now.
    pub fn generate_deadline_ms(&mut self, minimum_ms: u64) -> u64 {
        self.get_now_ms() + self.random.random_range(minimum_ms..=2 * minimum_ms)
    }

    pub fn get_targets(&mut self, shard: ShardId) -> Vec<NodeId> {
        self.placement.get_targets(&self.map, shard).to_vec()
    }

    pub fn accepts_leadership(&self) -> bool {
        !self.is_resigning
            && !self.has_refused_repair
            && !self.peers.is_own_port_closed
            && !self.health.is_disk_full
            && !self.map.has_different_settings(self.node)
    }

    /// Whether this node's map has `shard`, and is of the history to which `peer` belongs.
    pub fn knows_shard(&self, shard: ShardId, peer: NodeId) -> bool {
        let is_unidentified = self.filter.disk == DiskIdentity::Empty && self.peers.get_header(peer).map_version > 0;
        !is_unidentified && self.map.contains_shard(shard)
    }

    pub fn has_full_disk(&self, node: NodeId) -> bool {
        if node == self.node { self.health.is_disk_full } else { self.peers.get_header(node).is_disk_full }
    }

    /// Whether a write to the WAL of the peer `node` has taken so long that no leader would wait for it.
    pub fn has_hung_disk(&self, node: NodeId) -> bool {
        self.peers.get_header(node).sync_latency_ms >= STALL_TIMEOUT_MS
    }

    pub fn reply(&mut self, request_id: RequestId, result: Result<Reply>) {
        self.outputs.push(Output::Reply { request_id, result });
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_on_lane(to, Lane::Live, message);
    }

    /// Returns the number for [`Peers::is_in_transit`].
    pub fn send_in_background(&mut self, to: NodeId, message: Message) -> u64 {
        self.send_on_lane(to, Lane::Background, message);
        self.peers.number_background_message(to)
    }

    fn send_on_lane(&mut self, to: NodeId, lane: Lane, message: Message) {
        if to == self.node {
            self.loopback.push_back(message);
        } else {
            self.outbox.entry((to, lane)).or_default().push(message);
        }
    }

    pub fn send_after_write(&mut self, write_sequence: u64, to: NodeId, message: Message) {
        if write_sequence <= self.wal.durable_sequence {
            return self.send(to, message);
        }
        self.wal.is_due = true;
        let recipient_boot_id = self.peers.get_header(to).boot_id;
        self.deferred.entry(write_sequence).or_default().push(DeferredMessage { to, recipient_boot_id, message });
    }

    pub fn release_deferred_messages(&mut self) {
        for deferred in self.deferred.remove(&self.wal.durable_sequence).unwrap_or_default() {
            if deferred.recipient_boot_id == self.peers.get_header(deferred.to).boot_id {
                self.send(deferred.to, deferred.message);
            }
        }
    }

    pub fn set_leader(&mut self, shard: ShardId, leader: Option<Leader>) {
        let previous = match leader {
            Some(leader) => self.leaders.insert(shard, leader),
            None => self.leaders.remove(&shard),
        };
        if previous != leader {
            self.outputs.push(Output::LeaderChanged { shard, leader });
        }
    }

    /// Turns the WAL queue and the outbox into outputs.
    pub fn emit_io(&mut self) {
        let now_ms = self.get_now_ms();
        self.outputs.extend(self.wal.start_write(&mut self.clock, now_ms, &self.options).map(Output::Write));
        let header = Header {
            boot_id: self.boot_id,
            map_version: self.map.version,
            wall_time_ms: self.time.wall_ms,
            cluster_time_ms: self.clock.get_time_ms(now_ms),
            has_followed_median: self.clock.has_followed_median(),
            sync_latency_ms: self.wal.get_latency_ms(now_ms),
            last_sync_ms: self.wal.get_last_latency_ms(now_ms),
            sent_ms: now_ms,
            round_trip_ms: self.peers.round_trip_ms,
            loss_count: self.peers.loss_count,
            lost_peer_bits: self.peers.lost_peer_bits,
            accepts_leadership: self.accepts_leadership(),
            disk_allowance_bytes: self.disk_allowance_bytes,
            has_partial_clock_step: self.clock.has_partial_step(),
            is_downtime_recent: self.clock.is_downtime_recent(now_ms),
            is_disk_full: self.health.is_disk_full,
            reaches_archive: self.reaches_archive,
            ..Header::default()
        };
        for ((to, lane), mut messages) in std::mem::take(&mut self.outbox) {
            let identity = PeerIdentity {
                is_recipient_foreign: self.foreign_peers.contains_key(&to),
                knows_leader: !self.leaders.is_empty(),
                ..self.filter.build_identity(to)
            };
            loop {
                let rest = messages.split_off(count_packet_messages(&messages, self.options.max_message_bytes));
                let header = self.peers.address_header(to, lane, messages.len(), Header { identity, ..header });
                self.outputs.push(Output::Send { to, lane, packet: Packet { header, messages } });
                messages = rest;
                if messages.is_empty() {
                    break;
                }
            }
        }
    }

    pub fn update_clock(&mut self) {
        let is_leader = self.leaders.values().any(|leader| leader.node == self.node);
        self.follow_median_clock(is_leader);
    }
}

/// The length of the longest prefix within `max_bytes`, and at least 1 unless `messages` is empty.
fn count_packet_messages(messages: &[Message], max_bytes: usize) -> usize {
    let mut total_bytes = 0;
    let exceeds_limit = |message: &Message| {
        total_bytes += message.get_payload_bytes();
        total_bytes > max_bytes
    };
    messages.iter().position(exceeds_limit).map_or(messages.len(), |index| index.max(1))
}
