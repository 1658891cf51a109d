//! Which voter should lead: the preferred node, unless it has a slow or full disk, a slow or lossy network, or a cut link.

use super::{
    context::Context, leader::STALL_TIMEOUT_MS, peers::get_peer_bit, planner::MembershipPlanner, replica::Replica,
};
use crate::{NodeId, ReplicaId};

/// A leader's sync latency, round trip or loss count must be this many times a peer's to count as slow.
const SLOWNESS_RATIO: u64 = 4;
/// A node with more recent [losses](super::packet_loss) is lossy.
pub(super) const MAX_LOSS_COUNT: u64 = 6;

pub(super) struct Successor {
    pub voter: ReplicaId,
    pub reason: Reason,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    /// The placement prefers the successor.
    Placement,
    /// The current leader's disk is much slower than the successor's, which may be a short burst of writes.
    SlowDisk,
    /// The current leader is unfit to lead.
    Unfit,
}

/// The nodes of the preferred zones come first. A voter that is no target counts if it is in such a zone and cannot
/// leave yet, or if `leader` is the one that must leave.
fn list_preferred_leaders(
    leader: &Replica,
    targets: &[NodeId],
    surplus: &[ReplicaId],
    context: &Context,
) -> Vec<NodeId> {
    let zones = context.map.list_leader_zones(context.map.get_placements().get_rule(leader.shard));
    let is_preferred = |node: &NodeId| context.map.get_node(*node).is_some_and(|info| zones.contains(&info.zone));
    let remaining = leader.membership.iter_full_voters().filter(|voter| !surplus.contains(voter));
    let others = remaining.map(ReplicaId::get_node).filter(|node| surplus == [leader.id] || is_preferred(node));
    let mut nodes: Vec<_> = targets.iter().copied().chain(others).collect();
    nodes.sort_by_key(|node| !is_preferred(node));
    nodes
}

/// The full voter that should lead instead of `leader`.
pub(super) fn select_successor(leader: &Replica, targets: &[NodeId], context: &Context) -> Option<Successor> {
    let planner = MembershipPlanner::new(leader, targets, context);
    let surplus = planner.list_surplus_voters();
    let preferred_nodes = list_preferred_leaders(leader, targets, &surplus, context);
    let get_rank =
        |voter: ReplicaId| preferred_nodes.iter().position(|node| *node == voter.get_node()).unwrap_or(usize::MAX);
    let accepts_leadership = |voter: ReplicaId| context.peers.get_header(voter.get_node()).accepts_leadership;
    let ready =
        leader.membership.iter_full_voters().filter(|voter| *voter != leader.id && leader.is_member_ready(*voter));
    if leader.is_witness {
        let voter = ready.min_by_key(|voter| (!accepts_leadership(*voter), get_rank(*voter)))?;
        return Some(Successor { voter, reason: Reason::Unfit });
    }
    let is_fit = context.accepts_leadership() && context.wal.get_latency_ms(context.get_now_ms()) < STALL_TIMEOUT_MS;
    let evaluate = |voter: ReplicaId| {
        let Comparison { is_healthy, reason } = compare_health(leader, voter.get_node(), context);
        let is_urgent = reason != Reason::Placement;
        // Only the next leader can remove this one, so it takes over however slow it is, and then keeps the shard.
        let may_replace = is_healthy || surplus == [leader.id] && leader.can_member_append(voter, context);
        let is_leaving = surplus.contains(&voter) && planner.may_remove_surplus_voter(voter) && is_fit;
        (!is_leaving && (is_urgent || may_replace && get_rank(voter) < get_rank(leader.id)))
            .then_some((!is_urgent && !is_healthy, Successor { voter, reason }))
    };
    let candidates = ready.filter(|voter| accepts_leadership(*voter)).filter_map(evaluate);
    candidates.min_by_key(|(is_slow, next)| (*is_slow, get_rank(next.voter))).map(|(_, next)| next)
}

/// The gap between the thresholds of the two fields prevents leadership from oscillating.
struct Comparison {
    /// The peer is not much worse than this node.
    is_healthy: bool,
    /// Any other than [`Reason::Placement`] means that this node is much worse than the peer.
    reason: Reason,
}

fn compare_health(leader: &Replica, node: NodeId, context: &Context) -> Comparison {
    let (peers, header) = (&context.peers, context.peers.get_header(node));
    let (slow_ms, slow_round_trip_ms) = (context.options.slow_sync_ms, context.options.slow_round_trip_ms);
    let is_worse = |own: u64, other: u64, threshold: u64| own > threshold.max(other.saturating_mul(SLOWNESS_RATIO));
    let is_good_enough = |own: u64, other: u64, threshold: u64| other <= (threshold / 2).max(2 * own);

    // Learners count, so that leadership does not return to a node whose cut link has caused a demotion.
    let membership = &leader.membership;
    let members =
        || membership.iter_members().filter(|member| !membership.is_witness(*member)).map(ReplicaId::get_node);
    let count_lost_members = |bits: u64| members().filter(|member| bits & get_peer_bit(*member) != 0).count();
    let (lost_count, own_lost_count) =
        (count_lost_members(header.lost_peer_bits), count_lost_members(peers.lost_peer_bits));
    // By then the peer would have reported a dead node as lost, unless it has only just started. A lossy node's links fail
    // at random. After an outage, the links to a member return at different times.
    let cut_ms = 3 * context.options.peer_timeout_ms;
    let recently_lost_bits = header.lost_peer_bits | peers.table.get(&node).map_or(0, |peer| peer.regained_peer_bits);
    let is_reached_only_by_peer = |member: NodeId| {
        recently_lost_bits & get_peer_bit(member) == 0
            && peers.table.get(&member).is_some_and(|peer| {
                peer.silence_ms >= cut_ms + peer.get_extension_ms(context.options.peer_timeout_ms)
                    && peer.header.loss_count <= MAX_LOSS_COUNT
            })
    };
    let is_link_cut =
        peers.get_uptime_ms(node, context.get_now_ms()) >= Some(cut_ms) && members().any(is_reached_only_by_peer);
    let own_round_trip_ms = peers.round_trip_ms.or(header.round_trip_ms).unwrap_or(0);
    let round_trip_ms = header.round_trip_ms.unwrap_or(own_round_trip_ms);
    let has_good_network = is_good_enough(own_round_trip_ms, round_trip_ms, slow_round_trip_ms)
        && is_good_enough(peers.loss_count, header.loss_count, MAX_LOSS_COUNT / 2)
        && lost_count <= own_lost_count;
    let has_better_network = is_worse(peers.get_sustained_round_trip_ms(), round_trip_ms, slow_round_trip_ms)
        || is_worse(peers.loss_count, header.loss_count, MAX_LOSS_COUNT)
        || lost_count < own_lost_count && is_link_cut;

    let own_latency_ms = context.wal.get_latency_ms(context.get_now_ms());
    let (has_space, is_full) = (header.disk_allowance_bytes != Some(0), context.disk_allowance_bytes == Some(0));
    let is_healthy =
        is_good_enough(own_latency_ms, header.sync_latency_ms, slow_ms) && has_good_network && (has_space || is_full);
    // The leader syncs while its append travels, and after a handover its sessions' relays add a second round trip.
    let has_slower_disk =
        is_worse(own_latency_ms.saturating_sub(2 * peers.get_round_trip_ms(node)), header.last_sync_ms, slow_ms);
    let is_unfit = has_better_network && is_healthy
        || context.usable_disk_bytes == 0 && is_full && has_space
        || !context.accepts_leadership();
    let (is_healthy, is_unfit, has_slower_disk) = match (context.reaches_archive, header.reaches_archive) {
        (Some(false), Some(true)) => {
            (is_healthy, is_unfit || header.sync_latency_ms < STALL_TIMEOUT_MS, has_slower_disk)
        }
        (None | Some(true), Some(false)) => {
            (false, !context.accepts_leadership() || own_latency_ms >= STALL_TIMEOUT_MS, false)
        }
        _ => (is_healthy, is_unfit, has_slower_disk),
    };
    let reason = match (is_unfit, has_slower_disk) {
        (true, _) => Reason::Unfit,
        (false, true) => Reason::SlowDisk,
        (false, false) => Reason::Placement,
    };
    Comparison { is_healthy, reason }
}
