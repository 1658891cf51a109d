//! The members of one Raft group. A membership entry holds the whole new membership and changes at most one voter.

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
}

/// A [`Membership`] as releases 0.1.0 to 0.3.0 stored it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LegacyMembership {
    version: u32,
    position: LogPosition,
    voters: Vec<ReplicaId>,
    learners: Vec<ReplicaId>,
    previous_voters: Vec<ReplicaId>,
}

impl From<LegacyMembership> for Membership {
    fn from(LegacyMembership { version, position, voters, learners, previous_voters }: LegacyMembership) -> Self {
        Self { version, position, voters, learners, previous_voters, witnesses: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum MembershipChange {
    AddLearner(NodeId),
    /// Adds them as learners.
    AddWitnesses(Vec<NodeId>),
    Promote(ReplicaId),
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
        }
    }

    /// Decodes the payload of a membership entry of any release.
    pub(super) fn decode(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data).or_else(|_| postcard::from_bytes::<LegacyMembership>(data).map(Self::from)).ok()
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

    pub(super) fn has_quorum(&self, is_counted: impl Fn(ReplicaId) -> bool) -> bool {
        self.voters.iter().filter(|voter| is_counted(**voter)).count() > self.voters.len() / 2
    }

    pub(super) fn apply_change(&self, change: MembershipChange, position: LogPosition) -> Self {
        let mut next = Self { version: self.version + 1, position, previous_voters: Vec::new(), ..self.clone() };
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
            MembershipChange::Promote(replica) => {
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
        if next.voters != self.voters {
            next.previous_voters.clone_from(&self.voters);
        }
        next
    }
}
