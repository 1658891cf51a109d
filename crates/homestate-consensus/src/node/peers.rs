//! The failure detector: one heartbeat per peer node, shared by all groups.
//!
//! A peer is *monitored* if this node needs it or it requests heartbeats. It is *reachable* while packets arrive
//! from it and its headers say that ours arrive too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{Header, Lane, Time, packet_loss::PacketLoss, round_trip::RoundTrip, transit::Transit};
use crate::{
    ClusterMap, NodeId, NodeInfo,
    options::{MAX_RECONNECT_TIMEOUT_COUNT, RECONNECT_TIMEOUT_COUNT},
};

/// A peer that is not needed is forgotten after this many peer timeouts of silence.
const EXPIRY_TIMEOUT_COUNT: u64 = 10;
/// A peer that has been unreachable for this many peer timeouts is lost to every other node too, unless a link is cut.
const LOST_TIMEOUT_COUNT: u64 = 2;
/// On a congested network, a peer that has stalled gets this many times as long. A failover restarts its shards' sessions,
/// so there each false one causes more.
const STALL_TIMEOUT_FACTOR: u64 = 3;
/// A stall, which is an answer after a timeout, counts for this long.
const STALL_MEMORY_MS: u64 = 60_000;
/// Bounds what a round trip adds to a timeout.
const MAX_ROUND_TRIP_MS: u64 = 10_000;
/// Long enough for the peers to report a delay that affects them too, unless the round trip is longer.
const SUSTAINED_MS: u64 = 600;
/// Smaller changes of a peer's clock offset are network jitter.
const CLOCK_TOLERANCE_MS: u64 = 20;

#[derive(Default)]
pub(super) struct Peer {
    /// The latest header. All zero until the first packet.
    pub header: Header,
    /// Advanced by ticks, so it excludes time in which this node was itself paused.
    pub silence_ms: u64,
    /// For how long it has been unreachable, counted likewise.
    unreachable_ms: u64,
    /// For how much longer its last stall counts, counted likewise.
    stall_memory_ms: u64,
    /// The stall before that one still counted when it ended.
    has_stalled_again: bool,
    /// It has stalled, and so has another peer at another time. One node or zone that stalls is no congestion.
    is_congested: bool,
    /// The bits that have left its [`Header::lost_peer_bits`] so recently that this node may not have reconnected yet.
    pub regained_peer_bits: u64,
    /// For how much longer they count, in the time of `silence_ms`.
    regain_memory_ms: u64,
    /// For how long its headers have reported a full disk.
    pub disk_full_ms: u64,
    /// The peer's wall clock minus this node's monotonic clock.
    pub clock_offset_ms: Option<i64>,
    round_trip: RoundTrip,
    packet_loss: PacketLoss,
    transit: Transit,
    sent_packet_count: u64,
    is_needed: bool,
    /// The last live header to it said so. Without one that revokes that, it would report this node as lost.
    is_asked_for_heartbeats: bool,
    /// A peer is presumed reachable when monitoring begins.
    is_unreachable: bool,
    reachable_since_ms: u64,
    next_reconnect_ms: Option<u64>,
}

impl Peer {
    pub fn is_monitored(&self) -> bool {
        self.is_needed || self.header.requests_heartbeats
    }

    pub fn needs_heartbeat(&self) -> bool {
        self.is_monitored() || self.is_asked_for_heartbeats
    }

    /// What congestion adds to `timeout_ms`.
    pub fn get_extension_ms(&self, timeout_ms: u64) -> u64 {
        if self.is_congested { (STALL_TIMEOUT_FACTOR - 1) * timeout_ms } else { 0 }
    }

    fn has_timed_out(&self, timeout_ms: u64) -> bool {
        self.silence_ms >= timeout_ms + self.get_extension_ms(timeout_ms)
    }
}

pub(super) fn get_peer_bit(node: NodeId) -> u64 {
    1 << (node % 64)
}

/// One bad link of two says nothing about this node.
fn find_lower_median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}

pub(super) struct Peers {
    pub table: BTreeMap<NodeId, Peer>,
    /// The last [`Peer::clock_offset_ms`] of this node and its peers, and of earlier peers while a step needs them.
    pub clock_offsets_ms: BTreeMap<NodeId, i64>,
    /// The nodes to whose client port this node cannot connect.
    pub closed_port_nodes: BTreeSet<NodeId>,
    /// A peer that is heard cannot connect to this node's client port, as of the last tick.
    pub is_own_port_closed: bool,
    timeout_ms: u64,
    /// As in [`Header`], at the last tick.
    pub round_trip_ms: Option<u64>,
    /// The same from the peers' latest samples, with no allowance for distance.
    pub latest_round_trip_ms: u64,
    pub loss_count: u64,
    pub lost_peer_bits: u64,
    /// `round_trip_ms` at each recent tick, with its time, the newest first.
    recent_round_trips_ms: VecDeque<(u64, u64)>,
}

impl Peers {
    pub fn new(timeout_ms: u64) -> Self {
        Self {
            table: BTreeMap::new(),
            clock_offsets_ms: BTreeMap::new(),
            closed_port_nodes: BTreeSet::new(),
            is_own_port_closed: false,
            timeout_ms,
            round_trip_ms: None,
            latest_round_trip_ms: 0,
            loss_count: 0,
            lost_peer_bits: 0,
            recent_round_trips_ms: Default::default(),
        }
    }

    /// True for this node itself, and for a node that is not monitored.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.table.get(&node).is_none_or(|peer| !peer.is_unreachable)
    }

    pub fn get_unreachable_ms(&self, node: NodeId) -> u64 {
        self.table.get(&node).filter(|peer| peer.is_unreachable).map_or(0, |peer| peer.unreachable_ms)
    }

    /// The sustained round trip to `node`, or 0 if it is unknown or the node is unreachable. Timeouts grow with it.
    pub fn get_round_trip_ms(&self, node: NodeId) -> u64 {
        let peer = self.table.get(&node).filter(|peer| !peer.is_unreachable);
        peer.and_then(|peer| peer.round_trip.get_estimate_ms()).unwrap_or(0).min(MAX_ROUND_TRIP_MS)
    }

    /// How long `node` has been reachable in its current boot, or `None` if it has not been heard.
    pub fn get_uptime_ms(&self, node: NodeId, now_ms: u64) -> Option<u64> {
        let peer = self.table.get(&node).filter(|peer| !peer.is_unreachable && peer.header.boot_id != 0)?;
        Some(now_ms - peer.reachable_since_ms)
    }

    /// Whether `node` keeps stalling by itself, so that each shard that returned to it would fail over again.
    pub fn is_flapping(&self, node: NodeId) -> bool {
        self.table
            .get(&node)
            .is_some_and(|peer| peer.has_stalled_again && peer.stall_memory_ms > 0 && !peer.is_congested)
    }

    pub fn list_monitored(&self) -> Vec<NodeId> {
        self.table.iter().filter(|(_, peer)| peer.is_monitored()).map(|(node, _)| *node).collect()
    }

    pub fn get_header(&self, node: NodeId) -> Header {
        self.table.get(&node).map(|peer| peer.header).unwrap_or_default()
    }

    /// The clock offset of each member that is not revoked, or `None` if it has not been heard.
    pub fn list_member_clocks(&self, map: &ClusterMap) -> BTreeMap<NodeId, Option<i64>> {
        let revoked_nodes = map.list_revoked_nodes();
        let members = map.nodes.keys().filter(|node| !revoked_nodes.contains(node));
        members.map(|node| (*node, self.clock_offsets_ms.get(node).copied())).collect()
    }

    /// Whether a peer that was heard recently has a map above `version`.
    pub fn has_later_map(&self, version: u64) -> bool {
        let mut recent = self.table.values().filter(|peer| peer.silence_ms < EXPIRY_TIMEOUT_COUNT * self.timeout_ms);
        recent.any(|peer| peer.header.map_version > version)
    }

    pub fn set_needed(&mut self, needed: &BTreeSet<NodeId>) {
        for node in needed {
            self.table.entry(*node).or_default();
        }
        for (node, peer) in &mut self.table {
            if !peer.is_monitored() && needed.contains(node) {
                (peer.silence_ms, peer.is_unreachable) = (0, false);
            }
            peer.is_needed = needed.contains(node);
        }
    }

    /// Returns the new reachability if it changed.
    pub fn record_packet(&mut self, node: NodeId, mut header: Header, boot_id: u64, time: Time) -> Option<bool> {
        let peer = self.table.entry(node).or_default();
        if peer.header.boot_id == header.boot_id {
            // A reordered packet must not hide a later map.
            header.map_version = header.map_version.max(peer.header.map_version);
            // A bulk packet may be seconds older than the last live one.
            if header.packet_number == 0 {
                header.is_receiving = peer.header.is_receiving;
            }
            let stall_range_ms = self.timeout_ms..EXPIRY_TIMEOUT_COUNT * self.timeout_ms;
            if peer.is_monitored() && stall_range_ms.contains(&peer.silence_ms) {
                (peer.has_stalled_again, peer.stall_memory_ms) = (peer.stall_memory_ms > 0, STALL_MEMORY_MS);
            }
        } else {
            (peer.packet_loss, peer.stall_memory_ms) = (PacketLoss::default(), 0);
            peer.transit.received_number = 0;
        }
        peer.transit.record_packet(&header, header.recipient_boot_id == boot_id);
        if header.packet_number > 0 {
            peer.packet_loss.record_packet(header.packet_number, header.sent_ms, time.monotonic_ms);
        }
        let regained_bits = peer.header.lost_peer_bits & !header.lost_peer_bits;
        if regained_bits != 0 {
            peer.regained_peer_bits |= regained_bits;
            peer.regain_memory_ms = MAX_RECONNECT_TIMEOUT_COUNT * self.timeout_ms;
        }
        let was_reachable = !peer.is_unreachable;
        if !was_reachable || peer.header.boot_id != header.boot_id {
            peer.reachable_since_ms = time.monotonic_ms;
        }
        let echo_ms = header.echo_ms.filter(|_| header.recipient_boot_id == boot_id);
        peer.round_trip.record_packet(header.sent_ms, echo_ms, time.monotonic_ms);
        (peer.header, peer.silence_ms, peer.is_unreachable) = (header, 0, !header.is_receiving);
        match (was_reachable, header.is_receiving) {
            (true, false) => tracing::warn!(peer = node, cause = "it receives nothing from this node", "lost a peer"),
            (false, true) => tracing::info!(peer = node, "a peer is reachable again"),
            _ => {}
        }
        (was_reachable != header.is_receiving).then_some(header.is_receiving)
    }

    /// It postpones a timeout, and ends none: only a header says whether the peer receives.
    pub fn record_partial_packet(&mut self, node: NodeId) {
        if let Some(peer) = self.table.get_mut(&node).filter(|peer| !peer.is_unreachable) {
            peer.silence_ms = 0;
        }
    }

    /// Returns the number of the next message to `node` on the background lane.
    pub fn number_background_message(&mut self, node: NodeId) -> u64 {
        self.table.get_mut(&node).map_or(0, |peer| {
            peer.transit.queued_number += 1;
            peer.transit.queued_number
        })
    }

    /// Whether a slow link still holds the background message `number`, so that its timeout must not run.
    pub fn is_in_transit(&self, node: NodeId, number: u64) -> bool {
        self.table.get(&node).is_some_and(|peer| self.is_lane_delayed(peer) && peer.transit.may_arrive(number))
    }

    /// Whether `node` has sent background messages that have yet to arrive.
    pub fn has_incoming_transit(&self, node: NodeId) -> bool {
        let peer = self.table.get(&node).filter(|peer| !peer.is_unreachable);
        peer.is_some_and(|peer| peer.header.background_number > peer.transit.received_number)
    }

    fn is_lane_delayed(&self, peer: &Peer) -> bool {
        peer.is_monitored() && !peer.is_unreachable && peer.transit.is_delayed(self.timeout_ms / 2)
    }

    pub fn iter_delayed_lanes(&self) -> impl Iterator<Item = NodeId> {
        self.table.iter().filter(|(_, peer)| self.is_lane_delayed(peer)).map(|(node, _)| *node)
    }

    /// Call it after [`Self::record_packet`].
    pub fn record_clock(&mut self, node: NodeId, wall_time_ms: u64, monotonic_ms: u64) {
        let offset_ms = (wall_time_ms as i64).wrapping_sub(monotonic_ms as i64);
        if let Some(peer) = self.table.get_mut(&node)
            && peer.clock_offset_ms.is_none_or(|known| known.abs_diff(offset_ms) > CLOCK_TOLERANCE_MS)
        {
            peer.clock_offset_ms = Some(offset_ms);
            self.clock_offsets_ms.insert(node, offset_ms);
        }
    }

    pub fn clear_clock_offsets(&mut self) {
        self.table.values_mut().for_each(|peer| peer.clock_offset_ms = None);
        self.clock_offsets_ms.clear();
    }

    /// Returns whether the peer became unreachable.
    pub fn record_disconnect(&mut self, node: NodeId) -> bool {
        let Some(peer) = self.table.get_mut(&node).filter(|peer| peer.is_monitored()) else { return false };
        (peer.silence_ms, peer.stall_memory_ms) = (peer.silence_ms.max(self.timeout_ms), 0);
        if !peer.is_unreachable {
            tracing::warn!(peer = node, cause = "its connection closed", "lost a peer");
        }
        !std::mem::replace(&mut peer.is_unreachable, true)
    }

    /// Returns the peers that became unreachable.
    pub fn advance_silence(&mut self, elapsed_ms: u64) -> Vec<NodeId> {
        let mut timed_out = Vec::new();
        let memories_ms = || self.table.values().map(|peer| peer.stall_memory_ms).filter(|memory_ms| *memory_ms > 0);
        let is_congested = memories_ms().max() > memories_ms().min().map(|memory_ms| memory_ms + self.timeout_ms);
        self.table.retain(|node, peer| {
            peer.silence_ms += elapsed_ms;
            peer.transit.advance_time(elapsed_ms);
            peer.stall_memory_ms = peer.stall_memory_ms.saturating_sub(elapsed_ms);
            peer.regain_memory_ms = peer.regain_memory_ms.saturating_sub(elapsed_ms);
            peer.regained_peer_bits = if peer.regain_memory_ms > 0 { peer.regained_peer_bits } else { 0 };
            peer.is_congested = is_congested && peer.stall_memory_ms > 0;
            peer.unreachable_ms = if peer.is_unreachable { peer.unreachable_ms + elapsed_ms } else { 0 };
            peer.disk_full_ms = if peer.header.is_disk_full { peer.disk_full_ms + elapsed_ms } else { 0 };
            if peer.is_monitored() && peer.has_timed_out(self.timeout_ms) && !peer.is_unreachable {
                // An extended timeout does not postpone the demotion.
                (peer.is_unreachable, peer.unreachable_ms) = (true, peer.get_extension_ms(self.timeout_ms));
                tracing::warn!(peer = node, cause = "peer_timeout_ms has passed", "lost a peer");
                timed_out.push(*node);
            }
            peer.is_needed || peer.silence_ms < EXPIRY_TIMEOUT_COUNT * self.timeout_ms
        });
        timed_out
    }

    pub fn get_sustained_round_trip_ms(&self) -> u64 {
        self.recent_round_trips_ms.iter().map(|(_, round_trip_ms)| *round_trip_ms).min().unwrap_or(0)
    }

    /// The node's round trip is that to its nearest peer in another zone. A median would depend on how many of its peers
    /// are in each zone, which an outage changes. Distance is no fault, so a third of the peer timeout is subtracted from a round trip to another region.
    pub fn update_network_health(&mut self, now_ms: u64, map: &ClusterMap, own_node: NodeId) {
        self.table.values_mut().for_each(|peer| peer.packet_loss.expire_losses(now_ms));
        let monitored = || self.table.iter().filter(|(_, peer)| peer.is_monitored());
        let reachable = || monitored().map(|(_, peer)| peer).filter(|peer| !peer.is_unreachable);
        let get_region = |node| map.get_node(node).and_then(NodeInfo::get_region);
        let get_zone = |node| map.get_node(node).map(|info| &info.zone);
        let is_remote = |node: NodeId| get_zone(node) != get_zone(own_node);
        let has_remote_peer = monitored().any(|(node, _)| is_remote(*node));
        let measured =
            || monitored().filter(|(node, peer)| !peer.is_unreachable && is_remote(**node) == has_remote_peer);
        self.latest_round_trip_ms = measured().filter_map(|(_, peer)| peer.round_trip.latest_ms).min().unwrap_or(0);
        let round_trips_ms = measured().filter_map(|(node, peer)| {
            let allowance_ms = if get_region(*node) == get_region(own_node) { 0 } else { self.timeout_ms / 3 };
            Some(peer.round_trip.get_estimate_ms()?.saturating_sub(allowance_ms))
        });
        self.round_trip_ms = round_trips_ms.min();
        self.loss_count = find_lower_median(reachable().map(|peer| peer.header.recipient_loss_count)).unwrap_or(0);
        let round_trip_ms = self.round_trip_ms.unwrap_or(0);
        let duration_ms = (2 * round_trip_ms).clamp(SUSTAINED_MS, MAX_ROUND_TRIP_MS);
        self.recent_round_trips_ms.push_front((now_ms, round_trip_ms));
        self.recent_round_trips_ms.retain(|(time_ms, _)| now_ms - time_ms < duration_ms);
        let lost = monitored().filter(|(_, peer)| {
            // A peer that receives nothing says so after one timeout.
            peer.is_unreachable
                && (peer.silence_ms >= LOST_TIMEOUT_COUNT * self.timeout_ms
                    || peer.unreachable_ms >= (LOST_TIMEOUT_COUNT - 1) * self.timeout_ms)
        });
        self.lost_peer_bits = lost.fold(0, |bits, (node, _)| bits | get_peer_bit(*node));
        let mut heard = self.table.values().filter(|peer| peer.silence_ms < self.timeout_ms);
        self.is_own_port_closed = heard.any(|peer| peer.header.is_recipient_port_closed);
    }

    /// Returns the peers whose connections should be replaced now.
    pub fn list_stuck_peers(&mut self, now_ms: u64) -> Vec<NodeId> {
        let mut stuck = Vec::new();
        for (node, peer) in &mut self.table {
            if !peer.is_unreachable {
                peer.next_reconnect_ms = None;
            } else if peer.next_reconnect_ms.is_none_or(|due_ms| now_ms >= due_ms) {
                let previous = peer.next_reconnect_ms.replace(now_ms + RECONNECT_TIMEOUT_COUNT * self.timeout_ms);
                stuck.extend(previous.map(|_| *node));
            }
        }
        stuck
    }

    /// Completes `header` with the fields that depend on the recipient.
    pub fn address_header(&mut self, node: NodeId, lane: Lane, message_count: usize, header: Header) -> Header {
        if let Some(Peer { transit, .. }) = self.table.get_mut(&node).filter(|_| lane == Lane::Background) {
            transit.sent_number = transit.queued_number.min(transit.sent_number + message_count as u64);
        }
        let packet_number = self.table.get_mut(&node).filter(|_| lane == Lane::Live).map_or(0, |peer| {
            peer.is_asked_for_heartbeats = peer.is_needed;
            peer.sent_packet_count += 1;
            peer.sent_packet_count
        });
        let peer = self.table.get(&node);
        Header {
            packet_number,
            is_background: lane == Lane::Background,
            background_number: peer.map_or(0, |peer| peer.transit.sent_number),
            received_background_number: peer.map_or(0, |peer| peer.transit.received_number),
            recipient_loss_count: peer.map_or(0, |peer| peer.packet_loss.get_count()),
            recipient_boot_id: peer.map_or(0, |peer| peer.header.boot_id),
            is_receiving: peer.is_none_or(|peer| !peer.is_monitored() || !peer.has_timed_out(self.timeout_ms)),
            echo_ms: peer.and_then(|peer| peer.round_trip.get_echo_ms(header.sent_ms)),
            is_recipient_port_closed: self.closed_port_nodes.contains(&node),
            requests_heartbeats: peer.is_some_and(|peer| peer.is_needed),
            ..header
        }
    }
}
