//! A leader proposes the changes of the [planner](super::planner), one at a time, and starts
//! [transfers](super::transfer) between them.

use super::{
    LogEntry,
    context::Context,
    durable::encode_payload,
    membership::MembershipChange,
    planner::MembershipPlanner,
    replica::Replica,
    transfer::{advance_transfer, start_due_transfer},
    witness::{list_spare_nodes, start_witnesses},
};
use crate::{NodeId, ReplicaId};

impl Replica {
    /// The voters of the last membership in the log, which may be uncommitted.
    pub fn get_latest_voters(&self) -> &[ReplicaId] {
        let logged = self.raft.get_log().memberships.back();
        &logged.filter(|logged| logged.version > self.membership.version).unwrap_or(&self.membership).voters
    }

    fn may_change_membership(&self) -> bool {
        self.is_ready_leader()
            && self.leadership.as_ref().is_some_and(|leadership| leadership.transfer.is_none())
            && !self.raft.has_pending_membership()
    }

    /// Returns whether the membership or the leader differs from the placement.
    pub fn tick_reconfiguration(&mut self, context: &mut Context) -> bool {
        start_witnesses(self, context);
        // `raft` then repeats the request of a transfer in progress, which a lossy leader may have lost.
        self.raft.abort_transfer();
        if advance_transfer(self, context) || !self.is_witness && !self.may_change_membership() {
            return true;
        }
        if let Some(change) = self.plan_takeover_promotion() {
            self.propose_membership(change);
            return true;
        }
        let targets = context.get_targets(self.shard);
        let is_map_current = !targets.is_empty() && !context.peers.has_later_map(context.map.version);
        if start_due_transfer(self, &targets, is_map_current, context)
            || self.is_witness
            || self.propose_outage_change(&targets, context)
            || !is_map_current
        {
            return true;
        }
        let change = match self.membership.previous_voters.is_empty() {
            true => MembershipPlanner::new(self, &targets, context).plan_placement_change(),
            false => Some(MembershipChange::ClearPreviousVoters),
        };
        if let Some(change) = change {
            self.propose_membership(change);
            return true;
        }
        let mut members = self.membership.iter_members();
        !self.membership.matches_targets(&targets)
            || members.any(|member| !context.peers.is_reachable(member.get_node()))
            || targets.first() != Some(&context.node)
            || !context.accepts_leadership()
    }

    /// Takes the steps that must not wait for a tick: a witness's transfer, and the rest of a response to an outage. Call
    /// it after the held proposals were appended. Returns whether `raft` may have new work.
    pub fn advance_reconfiguration(&mut self, context: &mut Context) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        if leadership.transfer.is_some() {
            return advance_transfer(self, context);
        }
        if context.get_now_ms() >= leadership.urgent_until_ms && !self.is_witness {
            return false;
        }
        start_witnesses(self, context);
        let targets = context.get_targets(self.shard);
        if self.is_witness {
            start_due_transfer(self, &targets, true, context);
        } else if self.may_change_membership()
            && !self.propose_outage_change(&targets, context)
            && !self.membership.previous_voters.is_empty()
        {
            self.propose_membership(MembershipChange::ClearPreviousVoters);
        }
        true
    }

    fn propose_outage_change(&mut self, targets: &[NodeId], context: &mut Context) -> bool {
        let spare_nodes = list_spare_nodes(self, targets, context);
        let change = MembershipPlanner::new(self, targets, context).plan_outage_change(&spare_nodes);
        let Some(change) = change else { return false };
        let leadership = self.leadership.as_mut().expect("checked by the caller");
        leadership.urgent_until_ms = context.get_now_ms() + 2 * context.options.peer_timeout_ms;
        self.propose_membership(change);
        true
    }

    pub fn remove_outdated_member(&mut self, member: ReplicaId, context: &Context) {
        let change = MembershipPlanner::new(self, &[], context).plan_outdated_removal(member);
        if let Some(change) = change.filter(|_| self.may_change_membership()) {
            let (shard, node) = (self.shard, member.get_node());
            tracing::warn!(shard, node, "rebuilding a replica that has no room for a snapshot");
            self.propose_membership(change);
        }
    }

    fn propose_membership(&mut self, change: MembershipChange) {
        let position = self.raft.get_next_position();
        let (current, next) = (&self.membership, self.membership.apply_change(change, position));
        // Without a ready majority, a further voter or the end of a swap would only make a stall longer.
        let raises_quorum = current.voters.len() > 2
            && (next.voters.len() > current.voters.len()
                || next.voters == current.voters && next.leaving_voter != current.leaving_voter);
        if raises_quorum && !current.has_majority(|voter| self.is_member_ready(voter)) {
            return;
        }
        tracing::debug!(shard = self.shard, membership = ?next, "changing the membership");
        self.raft.append_entries(vec![LogEntry { position, is_membership: true, data: encode_payload(&next) }]);
        self.update_commit_rule();
    }

    /// A change from three voters to two commits only once both hold it. Otherwise the leaving voter's acknowledgement
    /// could commit it, and the leader's disk would be the only copy among the voters.
    pub fn update_commit_rule(&mut self) {
        let pair = <[ReplicaId; 2]>::try_from(self.get_latest_voters()).ok();
        self.raft.require_acknowledgements(
            pair.filter(|_| self.membership.voters.len() > 2 && !self.counts_latest_learner()),
        );
    }
}
