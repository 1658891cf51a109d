//! Which membership change a leader proposes next. Each changes at most one voter.
//!
//! A recovery needs an answer from every voter, so a silent voter is demoted to a learner, which fences it. Before that
//! leaves two voters, the leader adds [witnesses](super::witness) if it has spare nodes. Otherwise the group moves toward
//! its targets in the cluster map.

use super::{
    Membership, context::Context, membership::MembershipChange, peers::get_peer_bit, replica::Replica,
    witness::find_copied_index,
};
use crate::{NodeId, ReplicaId};

/// A member is silent once it has been unreachable for this many peer timeouts.
const SILENCE_TIMEOUT_COUNT: u64 = 2;
/// A demotion waits for a witness until the voter has been unreachable for this many peer timeouts.
const WITNESS_TIMEOUT_COUNT: u64 = 8;
/// With fewer voters, a group stalls while any of them is down.
pub(super) const TOLERANT_VOTER_COUNT: usize = 3;

pub(super) struct MembershipPlanner<'a> {
    replica: &'a Replica,
    membership: &'a Membership,
    targets: &'a [NodeId],
    context: &'a Context,
}

impl<'a> MembershipPlanner<'a> {
    pub fn new(replica: &'a Replica, targets: &'a [NodeId], context: &'a Context) -> Self {
        Self { replica, membership: &replica.membership, targets, context }
    }

    fn is_unreachable_for(&self, node: NodeId, timeout_count: u64) -> bool {
        let (peers, replica) = (&self.context.peers, self.replica);
        // A voter that another one reaches can still form a quorum with it.
        let reaches_node = |voter: ReplicaId| {
            voter != replica.id
                && replica.is_member_ready(voter)
                && peers.get_header(voter.get_node()).lost_peer_bits & get_peer_bit(node) == 0
        };
        let is_voter = || self.membership.voters.iter().any(|voter| voter.get_node() == node);
        peers.get_unreachable_ms(node) >= timeout_count * self.context.options.peer_timeout_ms
            && !(is_voter() && self.membership.iter_full_voters().any(reaches_node))
    }

    fn is_silent(&self, member: ReplicaId) -> bool {
        self.is_unreachable_for(member.get_node(), SILENCE_TIMEOUT_COUNT)
    }

    fn is_target(&self, member: ReplicaId) -> bool {
        self.targets.contains(&member.get_node())
    }

    fn is_absent(&self, member: ReplicaId) -> bool {
        self.replica.iter_followers().any(|(id, follower, _)| id == member && follower.is_absent)
    }

    fn is_heard(&self, node: NodeId) -> bool {
        self.context.peers.get_uptime_ms(node, self.context.get_now_ms()).is_some()
    }

    fn keeps_quorum(&self, removed: ReplicaId, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        let others = || self.membership.voters.iter().copied().filter(|voter| *voter != removed);
        others().filter(|voter| is_counted(*voter)).count() > others().count() / 2
    }

    /// Whether `voter` may stop voting: the others have a ready quorum, and `copy_count` of them store the state and
    /// every committed entry. A witness needs no such check, because the remaining voters commit its removal.
    fn may_remove_voter(&self, voter: ReplicaId, copy_count: usize) -> bool {
        let has_copies =
            || find_copied_index(self.replica, copy_count, Some(voter)) >= Some(self.replica.raft.get_commit_index());
        voter != self.replica.id
            && self.keeps_quorum(voter, |other| self.replica.is_member_ready(other))
            && (self.membership.is_witness(voter) || has_copies())
    }

    pub fn may_remove_surplus_voter(&self, voter: ReplicaId) -> bool {
        self.may_remove_voter(voter, (self.membership.iter_full_voters().count() - 1).min(2))
    }

    /// The changes that respond to silent members. They need no current map. `spare_nodes` may host witnesses.
    pub fn plan_outage_change(&self, spare_nodes: &[NodeId]) -> Option<MembershipChange> {
        let membership = self.membership;
        let is_silent = |node: &NodeId| self.is_unreachable_for(*node, SILENCE_TIMEOUT_COUNT);
        let mut nodes = membership.iter_members().map(ReplicaId::get_node).chain(self.targets.iter().copied());
        if !nodes.any(|node| is_silent(&node)) {
            return self.plan_early_promotion();
        }
        let witness_learners = || membership.learners.iter().copied().filter(|id| membership.is_witness(*id));
        if let Some(witness) = witness_learners().find(|witness| self.is_silent(*witness)) {
            return Some(MembershipChange::Remove(witness));
        }
        let is_demotable = |voter: &ReplicaId| {
            self.is_silent(*voter)
                && self.may_remove_voter(*voter, 2)
                && self.keeps_quorum(*voter, |other| self.replica.can_member_append(other, self.context))
        };
        // The demotion of any other voter must first end a swap, which takes a majority of all voters.
        let swapped = membership.get_swap().into_iter().flat_map(|(joining, leaving)| [leaving, joining]);
        let demoted = swapped.chain(membership.voters.iter().copied()).find(is_demotable);
        let demotion = demoted.map(|voter| match membership.is_witness(voter) {
            true => MembershipChange::Remove(voter),
            false => MembershipChange::Demote(voter),
        });
        let ready_witness = witness_learners().find(|witness| self.replica.is_member_ready(*witness));
        if demoted.is_some() && membership.voters.len() > TOLERANT_VOTER_COUNT {
            // The second witness goes first, or two voters of one zone would be a quorum in between.
            let is_second = membership.voters.len() == TOLERANT_VOTER_COUNT + 1
                && membership.iter_full_voters().count() == TOLERANT_VOTER_COUNT
                && self.needs_witnesses();
            return ready_witness.filter(|_| is_second).map(MembershipChange::Promote).or(demotion);
        }
        let is_late = demoted.is_some_and(|voter| self.is_unreachable_for(voter.get_node(), WITNESS_TIMEOUT_COUNT));
        let awaits_witness = witness_learners().next().is_some() && !is_late;
        (ready_witness.filter(|_| self.needs_witnesses()).map(MembershipChange::Promote))
            .or_else(|| self.select_witness_nodes(spare_nodes).map(MembershipChange::AddWitnesses))
            .or(demotion.filter(|_| !awaits_witness))
            .or_else(|| self.plan_early_promotion())
    }

    /// A third voter raises no quorum, so it is promoted once it answers, before it has caught up.
    fn plan_early_promotion(&self) -> Option<MembershipChange> {
        let mut followers = self.replica.iter_followers().filter(|_| self.membership.voters.len() == 2);
        let (learner, ..) = followers.find(|(id, follower, _)| {
            follower.has_replied && self.membership.learners.contains(id) && self.is_target(*id)
        })?;
        (!self.membership.is_witness(learner)).then_some(MembershipChange::Promote(learner))
    }

    fn needs_witnesses(&self) -> bool {
        let voters = self.membership.iter_full_voters();
        voters.filter(|voter| self.replica.is_member_ready(*voter)).count()
            < TOLERANT_VOTER_COUNT.min(self.targets.len())
    }

    /// One witness suffices if no zone then has a majority of the running voters. Otherwise a second one may achieve that.
    fn select_witness_nodes(&self, spare_nodes: &[NodeId]) -> Option<Vec<NodeId>> {
        let membership = self.membership;
        let running = membership.iter_full_voters().filter(|voter| !self.is_silent(*voter));
        let witnesses = membership.witnesses.iter().copied().filter(|witness| !self.is_silent(*witness));
        let mut nodes: Vec<_> = running.map(ReplicaId::get_node).collect();
        // A witness starts at an index that two full voters hold.
        if nodes.len() != 2 || self.targets.len() < TOLERANT_VOTER_COUNT {
            return None;
        }
        nodes.extend(witnesses.map(ReplicaId::get_node));
        let map = &self.context.map;
        let is_balanced =
            |nodes: &[NodeId]| nodes.iter().all(|node| 2 * map.count_domain_nodes(nodes, *node).1 <= nodes.len());
        let is_usable = |node: &NodeId| {
            membership.find_member(*node).is_none()
                && self.is_heard(*node)
                && self.context.peers.get_header(*node).disk_allowance_bytes.is_none()
                && !self.context.has_full_disk(*node)
        };
        let member_count = nodes.len();
        while nodes.len() < TOLERANT_VOTER_COUNT || nodes.len() == TOLERANT_VOTER_COUNT && !is_balanced(&nodes) {
            let usable = spare_nodes.iter().copied().filter(|node| is_usable(node) && !nodes.contains(node));
            let Some(node) = usable.min_by_key(|node| map.count_domain_nodes(&nodes, *node)) else { break };
            nodes.push(node);
        }
        if nodes.len() > TOLERANT_VOTER_COUNT.max(member_count) && !is_balanced(&nodes) {
            nodes.pop();
        }
        Some(nodes.split_off(member_count)).filter(|added| !added.is_empty())
    }

    /// The changes that move the group toward its targets.
    pub fn plan_placement_change(&self) -> Option<MembershipChange> {
        let membership = self.membership;
        let is_ready = |member: ReplicaId| self.replica.is_member_ready(member);
        // The second of two voters cannot be removed without its own acknowledgement, so it gets a snapshot instead.
        let is_lost = |voter: &ReplicaId| {
            membership.voters.len() > 2 && self.is_absent(*voter) && self.keeps_quorum(*voter, is_ready)
        };
        let lost_voter = membership.voters.iter().copied().find(is_lost);
        // A demoted voter may have the only intact copy of a part, so it stays until it is replaced.
        let is_replaced =
            self.targets.iter().all(|node| membership.iter_full_voters().any(|id| id.get_node() == *node));
        let full_learners = || membership.learners.iter().copied().filter(|learner| !membership.is_witness(*learner));
        let unneeded_learner = full_learners().find(|id| !self.is_target(*id) && (is_replaced || self.is_absent(*id)));
        let unneeded_witness = self.find_removable_witness(|_| !self.needs_witnesses());
        if let Some(member) = lost_voter.or(unneeded_learner).or(unneeded_witness) {
            return Some(MembershipChange::Remove(member));
        }
        let full_count = membership.iter_full_voters().count();
        if full_count > self.targets.len() {
            // A leader never removes itself: it is not a target, so it transfers leadership first.
            let surplus = self.list_surplus_voters().into_iter();
            let removable = surplus.filter(|voter| self.may_remove_surplus_voter(*voter));
            return removable.min_by_key(|voter| is_ready(*voter)).map(MembershipChange::Remove);
        }
        let is_useful = |learner: ReplicaId| self.is_target(learner) || full_count < self.targets.len();
        if let Some(learner) = full_learners().find(|learner| is_ready(*learner) && is_useful(*learner)) {
            return Some(self.plan_promotion(learner));
        }
        let is_addable = |node: &&NodeId| membership.find_member(**node).is_none() && self.is_heard(**node);
        if let Some(node) = self.targets.iter().find(is_addable) {
            return Some(MembershipChange::AddLearner(*node));
        }
        // A node has one replica of a shard, so a witness on a target leaves, once no other replica is being built.
        let is_building = full_learners().any(|learner| self.is_heard(learner.get_node()));
        self.find_removable_witness(|witness| self.is_target(witness) && !is_building).map(MembershipChange::Remove)
    }

    /// A promotion that makes a voter surplus, and their number even, starts a swap.
    fn plan_promotion(&self, joining: ReplicaId) -> MembershipChange {
        let promoted = self.membership.apply_change(MembershipChange::Promote(joining), self.membership.position);
        let is_swap = promoted.voters.len() > TOLERANT_VOTER_COUNT
            && promoted.voters.len().is_multiple_of(2)
            && promoted.iter_full_voters().count() == promoted.voters.len();
        let surplus = MembershipPlanner { membership: &promoted, ..*self }.list_surplus_voters().into_iter();
        let leaving = surplus.filter(|voter| is_swap && *voter != joining);
        match leaving.min_by_key(|voter| (self.replica.is_member_ready(*voter), *voter == self.replica.id)) {
            Some(leaving) => MembershipChange::Swap { joining, leaving },
            None => MembershipChange::Promote(joining),
        }
    }

    fn find_removable_witness(&self, is_selected: impl Fn(ReplicaId) -> bool) -> Option<ReplicaId> {
        let voters = &self.membership.voters;
        let is_removable =
            |witness| !voters.contains(&witness) || voters.len() > 2 && self.may_remove_voter(witness, 0);
        self.membership.witnesses.iter().copied().find(|witness| is_selected(*witness) && is_removable(*witness))
    }

    /// The full voters of which one must leave: those that are no targets, in the region and zone with the most full voters.
    /// A swap has already chosen among them.
    pub fn list_surplus_voters(&self) -> Vec<ReplicaId> {
        let voters = || self.membership.iter_full_voters();
        if voters().count() <= self.targets.len() {
            return Vec::new();
        }
        let (map, nodes) = (&self.context.map, Vec::from_iter(voters().map(ReplicaId::get_node)));
        let count_domain_voters = |voter: ReplicaId| match map.get_node(voter.get_node()) {
            None => (usize::MAX, usize::MAX),
            Some(info) => map.count_domain_nodes(&nodes, info.id),
        };
        let surplus = || voters().filter(|voter| !self.is_target(*voter));
        let highest_count = surplus().map(count_domain_voters).max();
        let candidates: Vec<_> = surplus().filter(|voter| Some(count_domain_voters(*voter)) == highest_count).collect();
        self.membership.leaving_voter.filter(|voter| candidates.contains(voter)).map_or(candidates, |voter| vec![voter])
    }

    /// Removes a member that the log can no longer catch up, if at least two full voters remain and all voters are current.
    pub fn plan_outdated_removal(&self, member: ReplicaId) -> Option<MembershipChange> {
        let (replica, truncated_index) = (self.replica, self.replica.raft.get_log().truncated.index);
        let is_outdated = replica.iter_followers().any(|(id, follower, progress)| {
            id == member && !follower.is_absent && progress.matched_index < truncated_index
        });
        let mut others = self.membership.voters.iter().filter(|voter| **voter != member);
        let is_removable = is_outdated
            && self.membership.previous_voters.is_empty()
            && find_copied_index(replica, 2, Some(member)) >= Some(replica.raft.get_commit_index())
            && others.all(|voter| replica.can_member_append(*voter, self.context));
        is_removable.then_some(MembershipChange::Remove(member))
    }
}
