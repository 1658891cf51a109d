//! The members of one Raft group. A membership entry holds the whole new membership and changes at most one voter.
//!
//! A move promotes the new replica before it removes the old one, and one zone then has half of the voters. So the promotion
//! starts a *swap*, in which a quorum is a majority of the old voters and one of the new voters. The voters that remain
//! form such a quorum without that zone. Any majority of all voters does too.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ReplicaId};

/// Ordered as Raft orders logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// A node has at most one replica among `voters` and `learners`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// 0 for the initial membership, and one more with each change.
    pub version: u32,
    /// The entry that holds this membership.
    pub position: LogPosition,
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    /// The voters before a voter change. A replica that does not know that the change is committed can still win
    /// an election among them, so recovery must cover them until the next membership entry, which clears this.
    pub previous_voters: Vec<ReplicaId>,
    /// The voters and learners that store only the log. A replica never changes its kind.
    pub witnesses: Vec<ReplicaId>,
    /// During a swap: the voter that the last of `voters` replaces.
    pub leaving_voter: Option<ReplicaId>,
}

/// A [`Membership`] as releases 0.1.0 to 0.3.0 stored it. Release 0.4.0 appended the witnesses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LegacyMembership {
    version: u32,
    position: LogPosition,
    voters: Vec<ReplicaId>,
    learners: Vec<ReplicaId>,
    previous_voters: Vec<ReplicaId>,
}

impl LegacyMembership {
    pub fn upgrade(self, witnesses: Vec<ReplicaId>) -> Membership {
        let Self { version, position, voters, learners, previous_voters } = self;
        Membership { version, position, voters, learners, previous_voters, witnesses, leaving_voter: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum MembershipChange {
    AddLearner(NodeId),
    /// Adds them as learners.
    AddWitnesses(Vec<NodeId>),
    Promote(ReplicaId),
    /// Promotes `joining`, and starts a swap.
    Swap {
        joining: ReplicaId,
        leaving: ReplicaId,
    },
    Demote(ReplicaId),
    Remove(ReplicaId),
    ClearPreviousVoters,
}

impl Membership {
    pub(super) fn new(nodes: &[NodeId]) -> Self {
        Self {
            version: 0,
            position: LogPosition::default(),
            voters: nodes.iter().map(|node| ReplicaId::new(*node, 0)).collect(),
            learners: Vec::new(),
            previous_voters: Vec::new(),
            witnesses: Vec::new(),
            leaving_voter: None,
        }
    }

    /// Decodes the payload of a membership entry of any release.
    pub(super) fn decode(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data).ok().or_else(|| {
            let (legacy, rest) = postcard::take_from_bytes::<LegacyMembership>(data).ok()?;
            Some(legacy.upgrade(if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? }))
        })
    }

    pub(super) fn iter_members(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub(super) fn is_witness(&self, replica: ReplicaId) -> bool {
        self.witnesses.contains(&replica)
    }

    pub(super) fn iter_full_voters(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.voters.iter().copied().filter(|voter| !self.is_witness(*voter))
    }

    pub(super) fn matches_targets(&self, targets: &[NodeId]) -> bool {
        self.learners.is_empty()
            && self.previous_voters.is_empty()
            && self.witnesses.is_empty()
            && self.voters.len() == targets.len()
            && self.voters.iter().all(|voter| targets.contains(&voter.get_node()))
    }

    pub(super) fn find_member(&self, node: NodeId) -> Option<ReplicaId> {
        self.iter_members().find(|member| member.get_node() == node)
    }

    /// Whether `replica` was added and then removed.
    pub(super) fn has_retired(&self, replica: ReplicaId) -> bool {
        self.version >= replica.get_membership_version() && self.iter_members().all(|member| member != replica)
    }

    /// Returns the joining and the leaving voter.
    pub(super) fn get_swap(&self) -> Option<(ReplicaId, ReplicaId)> {
        self.voters.last().copied().zip(self.leaving_voter)
    }

    /// The voters before the swap. It is empty without one.
    fn get_outgoing_voters(&self) -> &[ReplicaId] {
        self.leaving_voter.and(self.voters.split_last()).map_or(&[], |(_, voters)| voters)
    }

    /// Each quorum of this membership, and of an earlier one that can still elect a leader, is a majority of one of these.
    pub(super) fn iter_voter_sets(&self) -> impl Iterator<Item = &[ReplicaId]> {
        [&self.voters, &self.previous_voters, self.get_outgoing_voters()].into_iter().filter(|set| !set.is_empty())
    }

    pub(super) fn has_majority(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        self.voters.iter().filter(|voter| is_counted(**voter)).count() > self.voters.len() / 2
    }

    pub(super) fn has_quorum(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        let has_majority_without = |excluded: ReplicaId| {
            let others = self.voters.iter().filter(|voter| **voter != excluded && is_counted(**voter));
            others.count() > (self.voters.len() - 1) / 2
        };
        match self.get_swap() {
            Some((joining, leaving)) => has_majority_without(joining) && has_majority_without(leaving),
            None => self.has_majority(&is_counted),
        }
    }

    /// During a swap, a change of another voter only ends the swap, and must be proposed again. A majority of the changed
    /// voters could otherwise be disjoint from a quorum of the swap.
    pub(super) fn apply_change(&self, change: MembershipChange, position: LogPosition) -> Self {
        let mut next = Self { version: self.version + 1, position, previous_voters: Vec::new(), ..self.clone() };
        if let MembershipChange::Swap { leaving, .. } = change {
            next.leaving_voter = Some(leaving);
        }
        match change {
            MembershipChange::AddLearner(node) => next.learners.push(ReplicaId::new(node, next.version)),
            MembershipChange::AddWitnesses(nodes) => {
                let witnesses = nodes.into_iter().map(|node| ReplicaId::new(node, next.version));
                next.learners.extend(witnesses.clone());
                next.witnesses.extend(witnesses);
            }
            MembershipChange::Demote(replica) => {
                next.voters.retain(|voter| *voter != replica);
                next.learners.push(replica);
            }
            MembershipChange::Promote(replica) | MembershipChange::Swap { joining: replica, .. } => {
                next.learners.retain(|learner| *learner != replica);
                next.voters.push(replica);
            }
            MembershipChange::Remove(replica) => {
                next.learners.retain(|learner| *learner != replica);
                next.voters.retain(|voter| *voter != replica);
                next.witnesses.retain(|witness| *witness != replica);
            }
            MembershipChange::ClearPreviousVoters => {}
        }
        if next.voters == self.voters {
            return next;
        }
        next.previous_voters.clone_from(&self.voters);
        match self.get_swap() {
            None => next,
            Some((joining, leaving)) if next.voters.contains(&joining) && next.voters.contains(&leaving) => {
                let previous_voters = self.get_outgoing_voters().to_vec();
                Self { version: next.version, position, previous_voters, leaving_voter: None, ..self.clone() }
            }
            Some(_) => Self { leaving_voter: None, ..next },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_of_each_release_is_decoded() {
        let membership = Membership { voters: vec![ReplicaId(1), ReplicaId(2)], ..Membership::new(&[]) };
        let decode = |suffix: &[u8]| Membership::decode(&[&[0, 0, 0, 2, 1, 2, 0, 0], suffix].concat());
        assert_eq!(decode(&[]), Some(membership.clone()));
        assert_eq!(decode(&[1, 2]), Some(Membership { witnesses: vec![ReplicaId(2)], ..membership.clone() }));
        assert_eq!(decode(&[0, 1, 1]), Some(Membership { leaving_voter: Some(ReplicaId(1)), ..membership }));
    }

    #[test]
    fn quorums_of_a_swap_intersect_those_of_each_successor() {
        let (initial, position) = (Membership::new(&[1, 2, 3]), LogPosition::default());
        let with_learners = [4, 5].map(MembershipChange::AddLearner).into_iter();
        let before = with_learners.fold(initial, |membership, change| membership.apply_change(change, position));
        let (joining, leaving) = (before.learners[0], before.voters[0]);
        let swap = before.apply_change(MembershipChange::Swap { joining, leaving }, position);
        assert!(swap.has_quorum(|voter| [2, 3].contains(&voter.get_node())));
        let changes = swap.voters.iter().flat_map(|id| [MembershipChange::Demote(*id), MembershipChange::Remove(*id)]);
        let changes = changes.chain([MembershipChange::Promote(swap.learners[0]), MembershipChange::AddLearner(6)]);
        for other in changes.map(|change| swap.apply_change(change, position)).chain([before]) {
            for node_bits in 0..64 {
                let is_included = |voter: ReplicaId| node_bits >> voter.get_node() & 1 == 1;
                assert!(!(swap.has_quorum(is_included) && other.has_quorum(|voter| !is_included(voter))), "{other:?}");
            }
        }
    }
}
