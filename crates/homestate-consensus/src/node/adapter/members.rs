//! Brings the library's configuration in line with a [`Membership`].
//!
//! A swap is a joint configuration, which the library can only leave. So a change goes through the plain majority of the
//! swap's voters, each of whose quorums is one of the swap too.

use raft::{
    Changer,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2},
};

use super::RaftGroup;
use crate::{ReplicaId, node::Membership};

enum RoleChange {
    Simple(ConfChangeSingle),
    EnterJoint([ConfChangeSingle; 2]),
    LeaveJoint,
}

fn build_change(change_type: ConfChangeType, replica: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: replica.0, ..Default::default() }
}

impl RaftGroup {
    /// Additions go first, so that a voter always remains.
    pub fn change_members(&mut self, previous: &Membership, next: &Membership) {
        if let Some((_, leaving)) = previous.get_swap() {
            self.change_roles(RoleChange::LeaveJoint);
            self.change_roles(RoleChange::Simple(build_change(ConfChangeType::AddNode, leaving)));
        }
        let voters = next.voters.iter().filter(|id| !previous.voters.contains(id));
        let learners = next.learners.iter().filter(|id| !previous.learners.contains(id));
        let removed = previous.iter_members().filter(|id| next.iter_members().all(|member| member != *id));
        let changes = (voters.map(|id| (ConfChangeType::AddNode, *id)))
            .chain(learners.map(|id| (ConfChangeType::AddLearnerNode, *id)))
            .chain(removed.map(|id| (ConfChangeType::RemoveNode, id)));
        for (change_type, replica) in changes {
            let change =
                ConfChangeV2 { changes: vec![build_change(change_type, replica)].into(), ..Default::default() };
            self.call_library(|raw| {
                raw.apply_conf_change(&change).expect("each change affects one member and leaves a voter");
            });
        }
        self.enter_swap(next);
    }

    /// The library's configuration must be the plain majority of the voters of `membership`.
    pub(super) fn enter_swap(&mut self, membership: &Membership) {
        let Some((joining, leaving)) = membership.get_swap() else { return };
        let demote = |replica| build_change(ConfChangeType::AddLearnerNode, replica);
        self.change_roles(RoleChange::Simple(demote(joining)));
        self.change_roles(RoleChange::EnterJoint([build_change(ConfChangeType::AddNode, joining), demote(leaving)]));
        self.call_library(|raw| _ = raw.raft.post_conf_change());
    }

    /// Changes the configuration, and commits nothing under it.
    fn change_roles(&mut self, change: RoleChange) {
        let mut changer = Changer::new(self.raw.raft.prs());
        let result = match change {
            RoleChange::Simple(change) => changer.simple(&[change]),
            RoleChange::EnterJoint(changes) => changer.enter_joint(false, &changes),
            RoleChange::LeaveJoint => changer.leave_joint(),
        };
        let (configuration, added_or_removed) = result.expect("both replicas of a swap are members");
        let next_index = self.get_last_index();
        self.raw.raft.mut_prs().apply_conf(configuration, added_or_removed, next_index);
    }
}
