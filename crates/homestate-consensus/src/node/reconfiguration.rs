//! Each leader moves its own group toward the target placement, one member at a time, and hands leadership to the
//! preferred node or away from a slow or full disk, a slow network or a cut link.

use super::{
    LogEntry, context::Context, durable::encode_payload, membership::MembershipChange, peers::get_peer_bit,
    replica::Replica,
};
use crate::{Error, NodeId, ReplicaId, Result};

/// A leader's sync latency or round trip must be this many times a peer's to count as slow.
const SLOWNESS_RATIO: u64 = 4;
const TRANSFER_RETRY_MS: u64 = 2_000;
/// A node that started this recently has few clients, so it gives up its shards without pacing.
const STARTUP_MS: u64 = 10_000;

/// Proposals are held during a transfer, so that those in the log complete and the others fail without effect.
pub(super) struct Transfer {
    target: ReplicaId,
    started_ms: u64,
}

impl Replica {
    pub fn has_pending_membership(&self) -> bool {
        self.raft.has_pending_membership()
    }

    pub fn matches_targets(&self, targets: &[NodeId]) -> bool {
        let membership = &self.membership;
        membership.learners.is_empty()
            && membership.previous_voters.is_empty()
            && membership.voters.len() == targets.len()
            && membership.voters.iter().all(|voter| targets.contains(&voter.get_node()))
    }

    /// Returns whether the membership or the leader differs from the placement.
    pub fn tick_reconfiguration(&mut self, context: &mut Context) -> bool {
        if !self.is_ready_leader() || self.advance_transfer(context) || self.has_pending_membership() {
            return true;
        }
        let targets = context.get_targets(self.shard);
        let now_ms = context.get_now_ms();
        let is_map_current = !targets.is_empty() && !context.peers.has_later_map(context.map.version);
        let successor = self.select_successor(&self.list_preferred_leaders(&targets, context), context);
        let leadership = self.leadership.as_ref().expect("checked above");
        if let Some((target, is_urgent)) = successor.filter(|_| now_ms >= leadership.next_transfer_ms) {
            let delay_ms = context.options.leader_return_delay_ms;
            let is_stable = leadership.ready_since_ms.is_some_and(|since_ms| now_ms - since_ms >= delay_ms)
                && context.peers.get_uptime_ms(target.get_node(), now_ms) >= Some(delay_ms)
                && is_map_current
                && context.peers.get_header(target.get_node()).map_version == context.map.version;
            if is_urgent
                || is_stable && now_ms >= context.next_transfer_ms && self.is_return_due(target.get_node(), context)
            {
                context.next_transfer_ms = now_ms + context.options.tick_interval_ms / 2;
                self.start_transfer(target, context);
                return true;
            }
        }
        if !is_map_current {
            return true;
        }
        if let Some(change) = self.plan_membership_change(&targets, context) {
            self.propose_membership(change);
            return true;
        }
        !self.matches_targets(&targets) || targets.first() != Some(&context.node) || !context.accepts_leadership()
    }

    /// The shards that prefer `node` return to it one at a time, in turn. Their leaders agree on the
    /// turns without messages, because they all saw the node become reachable at about the same time.
    fn is_return_due(&self, node: NodeId, context: &mut Context) -> bool {
        let (now_ms, interval_ms) = (context.get_now_ms(), context.options.leader_return_interval_ms);
        if interval_ms == 0 || now_ms - context.started_ms < STARTUP_MS {
            return true;
        }
        let Some((index, turn_count)) = context.placement.find_turn(&context.map, self.shard, node) else {
            return true;
        };
        let uptime_ms = context.peers.get_uptime_ms(node, now_ms).unwrap_or(0);
        uptime_ms.saturating_sub(context.options.leader_return_delay_ms) / interval_ms % turn_count == index
    }

    /// The voters of which one must leave: those that are no targets, in the zone with the most voters.
    fn list_surplus_voters(&self, targets: &[NodeId], context: &Context) -> Vec<ReplicaId> {
        let voters = &self.membership.voters;
        let get_zone = |voter: &ReplicaId| context.map.get_node(voter.get_node()).map(|info| &info.zone);
        let count_zone_voters = |voter: &ReplicaId| match get_zone(voter) {
            None => usize::MAX,
            zone => voters.iter().filter(|other| get_zone(other) == zone).count(),
        };
        let surplus =
            voters.iter().filter(|voter| voters.len() > targets.len() && !targets.contains(&voter.get_node()));
        let highest_count = surplus.clone().map(count_zone_voters).max();
        surplus.filter(|voter| Some(count_zone_voters(voter)) == highest_count).copied().collect()
    }

    /// The nodes of the preferred zones come first. A voter that is no target counts if it is in such a zone and cannot
    /// leave yet, or if this leader is the one that must leave.
    pub fn list_preferred_leaders(&self, targets: &[NodeId], context: &Context) -> Vec<NodeId> {
        let (surplus, zones) = (self.list_surplus_voters(targets, context), context.map.get_leader_zones());
        let is_preferred = |node: &NodeId| context.map.get_node(*node).is_some_and(|info| zones.contains(&info.zone));
        let remaining = self.membership.voters.iter().filter(|voter| !surplus.contains(voter));
        let others = remaining.map(|voter| voter.get_node()).filter(|node| surplus == [self.id] || is_preferred(node));
        let mut nodes: Vec<_> = targets.iter().copied().chain(others).collect();
        nodes.sort_by_key(|node| !is_preferred(node));
        nodes
    }

    fn plan_membership_change(&self, targets: &[NodeId], context: &Context) -> Option<MembershipChange> {
        let membership = &self.membership;
        if !membership.previous_voters.is_empty() {
            return Some(MembershipChange::ClearPreviousVoters);
        }
        let is_target = |member: &ReplicaId| targets.contains(&member.get_node());
        let keeps_quorum = |removed: &ReplicaId| {
            let others = || membership.voters.iter().filter(|voter| *voter != removed);
            others().filter(|voter| self.is_member_ready(**voter)).count() > others().count() / 2
        };
        let absent = self.iter_followers().filter(|(_, follower, _)| follower.is_absent).map(|(id, _, _)| id);
        let lost_voter = absent.filter(|id| membership.voters.contains(id)).find(keeps_quorum);
        let unneeded_learner = membership.learners.iter().copied().find(|learner| !is_target(learner));
        if let Some(member) = lost_voter.or(unneeded_learner) {
            return Some(MembershipChange::Remove(member));
        }
        if membership.voters.len() > targets.len() {
            // A leader never removes itself: it is not a target, so it transfers leadership first.
            let surplus = self.list_surplus_voters(targets, context).into_iter().filter(|voter| *voter != self.id);
            let removed = surplus.filter(keeps_quorum).min_by_key(|voter| self.is_member_ready(*voter));
            return removed.map(MembershipChange::Remove);
        }
        if let Some(learner) = membership.learners.iter().find(|learner| self.is_member_ready(**learner)) {
            return Some(MembershipChange::Promote(*learner));
        }
        let is_addable = |node: &&NodeId| {
            membership.find_member(**node).is_none()
                && context.peers.get_uptime_ms(**node, context.get_now_ms()).is_some()
        };
        targets.iter().find(is_addable).map(|node| MembershipChange::AddLearner(*node))
    }

    /// Removes a member that the log can no longer catch up, if at least two voters remain and all of them are current.
    pub fn remove_outdated_member(&mut self, member: ReplicaId, context: &Context) {
        let truncated_index = self.raft.get_log().truncated.index;
        let is_outdated = self.iter_followers().any(|(id, follower, progress)| {
            id == member && !follower.is_absent && progress.matched_index < truncated_index
        });
        let mut others = self.membership.voters.iter().filter(|voter| **voter != member);
        let is_stable = self.leadership.as_ref().is_some_and(|leadership| leadership.transfer.is_none())
            && self.is_ready_leader()
            && !self.has_pending_membership()
            && self.membership.previous_voters.is_empty();
        if is_outdated
            && is_stable
            && others.clone().count() >= 2
            && others.all(|id| self.can_member_append(*id, context))
        {
            tracing::warn!(
                shard = self.shard,
                node = member.get_node(),
                "rebuilding a replica that has no room for a snapshot"
            );
            self.propose_membership(MembershipChange::Remove(member));
        }
    }

    fn propose_membership(&mut self, change: MembershipChange) {
        tracing::debug!(shard = self.shard, ?change, "changing the membership");
        let position = self.raft.get_next_position();
        let data = encode_payload(&self.membership.apply_change(change, position));
        self.raft.append_entries(vec![LogEntry { position, is_membership: true, data }]);
    }

    /// The voter that should lead instead of this replica, and whether this node is unfit to lead.
    pub fn select_successor(&self, targets: &[NodeId], context: &Context) -> Option<(ReplicaId, bool)> {
        let own_latency_ms = context.wal.get_latency_ms(context.get_now_ms());
        let (slow_ms, slow_round_trip_ms) = (context.options.slow_sync_ms, context.options.slow_round_trip_ms);
        let (peers, voter_nodes) = (&context.peers, || self.membership.voters.iter().map(|voter| voter.get_node()));
        let count_lost_voters = |bits: u64| voter_nodes().filter(|node| bits & get_peer_bit(*node) != 0).count();
        // By now every voter would have reported a dead node as lost.
        let is_link_cut = voter_nodes().any(|node| {
            peers.table.get(&node).is_some_and(|peer| peer.silence_ms >= 3 * context.options.peer_timeout_ms)
        });
        let get_rank =
            |voter: ReplicaId| targets.iter().position(|node| *node == voter.get_node()).unwrap_or(usize::MAX);
        let evaluate = |voter: ReplicaId| {
            let header = context.peers.get_header(voter.get_node());
            let is_slower = |own_ms: u64, other_ms: u64, slow_ms: u64| {
                own_ms > slow_ms.max(other_ms.saturating_mul(SLOWNESS_RATIO))
            };
            // The gap between the two thresholds prevents leadership from oscillating.
            let is_fast_enough = |own_ms: u64, other_ms: u64, slow_ms: u64| other_ms <= (slow_ms / 2).max(2 * own_ms);
            let has_good_disk = is_fast_enough(own_latency_ms, header.sync_latency_ms, slow_ms);
            let (lost_count, own_lost_count) =
                (count_lost_voters(header.lost_peer_bits), count_lost_voters(peers.lost_peer_bits));
            let own_round_trip_ms = peers.round_trip_ms.or(header.round_trip_ms).unwrap_or(0);
            let round_trip_ms = header.round_trip_ms.unwrap_or(own_round_trip_ms);
            let has_good_network =
                is_fast_enough(own_round_trip_ms, round_trip_ms, slow_round_trip_ms) && lost_count <= own_lost_count;
            let has_better_network = is_slower(peers.get_sustained_round_trip_ms(), round_trip_ms, slow_round_trip_ms)
                || lost_count < own_lost_count && is_link_cut;
            let has_space = header.disk_allowance_bytes != Some(0);
            let is_healthy =
                has_good_disk && has_good_network && (has_space || context.disk_allowance_bytes == Some(0));
            let is_urgent = is_slower(own_latency_ms, header.last_sync_ms, slow_ms)
                || has_better_network && is_healthy
                || context.usable_disk_bytes == 0 && context.disk_allowance_bytes == Some(0) && has_space
                || !context.accepts_leadership();
            let is_preferred = get_rank(voter) < get_rank(self.id) && is_healthy;
            (header.accepts_leadership && (is_urgent || is_preferred)).then_some((voter, is_urgent))
        };
        let voters = self.membership.voters.iter().copied();
        let ready = voters.filter(|voter| *voter != self.id && self.is_member_ready(*voter));
        ready.filter_map(evaluate).min_by_key(|(voter, _)| get_rank(*voter))
    }

    pub fn request_transfer(&mut self, node: NodeId, context: &mut Context) -> Result<()> {
        let shard = self.shard;
        if !self.is_ready_leader() {
            return Err(Error::NotLeader { shard });
        }
        let voter = self.membership.voters.iter().find(|voter| voter.get_node() == node);
        let target = *voter.ok_or(Error::NotVoter { shard, node })?;
        if target != self.id {
            self.start_transfer(target, context);
        }
        Ok(())
    }

    fn start_transfer(&mut self, target: ReplicaId, context: &mut Context) {
        tracing::debug!(shard = self.shard, ?target, "transferring leadership");
        self.raft.abort_transfer();
        let leadership = self.leadership.as_mut().expect("checked by the caller");
        leadership.transfer = Some(Transfer { target, started_ms: context.get_now_ms() });
        self.advance_transfer(context);
    }

    /// Returns whether a transfer is in progress.
    pub fn advance_transfer(&mut self, context: &Context) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let Some(transfer) = &leadership.transfer else { return false };
        let elapsed_ms = context.get_now_ms() - transfer.started_ms;
        if elapsed_ms > context.options.peer_timeout_ms {
            self.raft.abort_transfer();
            (leadership.transfer, leadership.next_transfer_ms) = (None, context.get_now_ms() + TRANSFER_RETRY_MS);
            return false;
        }
        // A leader with a stalled disk never finishes applying, so the wait for that is limited.
        let is_drained = self.applied_index == self.raft.get_last_index();
        if is_drained || elapsed_ms >= context.options.tick_interval_ms {
            self.raft.transfer_leadership(transfer.target);
        }
        true
    }
}
