//! Lets the demoted replica of a group with two voters replace the one that has failed, at the operator's request.
//!
//! Two voters need each other. A replica that the operator has confirmed counts all three members as voters instead, until
//! the promotion is committed. Any two such quorums intersect, so this is safe even if the silent voter still runs, or is
//! confirmed as well.
//!
//! It cannot be automatic. The silent voter misses the commits, and takes the other voter's answer for complete when that
//! one returns with an old or empty disk. So it counts as the group's one old disk until it has caught up.
//!
//! A learner that has lost its disk gets an empty replica under its id, which recovers and votes as an old disk does. Its
//! abstention is not enough, because both voters may be confirmed and get one.

use std::borrow::Cow;

use super::{
    LogPosition, Membership, Message, SnapshotHeader, context::Context, membership::MembershipChange, replica::Replica,
};
use crate::ReplicaId;

/// It is not stored, so a restart ends it.
#[derive(Clone, Copy)]
pub(super) struct Takeover {
    learner: ReplicaId,
    silent_voter: ReplicaId,
    /// Of the membership that has the two voters.
    version: u32,
}

impl Replica {
    /// The applied membership, in which a takeover counts the learner as a voter. `raft` uses it.
    pub fn get_counted_membership(&self) -> Cow<'_, Membership> {
        match self.takeover.filter(|takeover| self.membership.learners.contains(&takeover.learner)) {
            Some(Takeover { learner, .. }) => {
                Cow::Owned(self.membership.apply_change(MembershipChange::Promote(learner), self.membership.position))
            }
            None => Cow::Borrowed(&self.membership),
        }
    }

    /// The applied membership and the later ones in the log.
    fn iter_current_memberships(&self) -> impl Iterator<Item = &Membership> {
        let logged = self.raft.get_log().memberships.iter();
        [&self.membership].into_iter().chain(logged.filter(|logged| logged.version > self.membership.version))
    }

    /// The [voter sets](Membership::iter_voter_sets) of the applied membership and of the later ones in the log.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = &[ReplicaId]> {
        self.iter_current_memberships().flat_map(Membership::iter_voter_sets)
    }

    /// All current memberships must have the same three full members, so that no two replicas count different ones.
    fn find_takeover(&self, context: &Context) -> Option<Takeover> {
        let has_same_members = |membership: &Membership| {
            membership.witnesses.is_empty()
                && membership.iter_members().count() == 3
                && membership.iter_members().all(|id| self.membership.find_member(id.get_node()) == Some(id))
        };
        let pair = self.iter_current_memberships().filter(|membership| membership.voters.len() == 2).last()?;
        let is_silent = |id: &ReplicaId| {
            *id != self.id && context.peers.get_uptime_ms(id.get_node(), context.get_now_ms()).is_none()
        };
        let (learner, silent_voter) = (*pair.learners.first()?, pair.voters.iter().copied().find(is_silent)?);
        (self.iter_current_memberships().all(has_same_members) && pair.iter_members().filter(is_silent).count() == 1)
            .then_some(Takeover { learner, silent_voter, version: pair.version })
    }

    /// Only the votes and acknowledgements of a later term count, because a learner's earlier ones may be rolled back.
    fn set_takeover(&mut self, takeover: Option<Takeover>, context: &mut Context) {
        self.step_down(self.get_term(), context);
        let previous = self.get_counted_membership().into_owned();
        self.takeover = takeover;
        let next = self.get_counted_membership().into_owned();
        self.raft.change_members(&previous, &next);
    }

    /// Returns whether the group needs a takeover.
    pub fn start_takeover(&mut self, context: &mut Context) -> bool {
        let takeover = self.find_takeover(context).filter(|_| self.has_usable_state());
        if takeover.is_some() && self.takeover.is_none() {
            self.set_takeover(takeover, context);
        }
        takeover.is_some()
    }

    /// `learner` has abstained. It is left alone if it may have been a voter, and so may have committed without this replica.
    pub fn start_absent_learner(&self, learner: ReplicaId, context: &mut Context) {
        let voters = &self.membership.voters;
        let is_stable = self.iter_voter_sets().all(|set| set == voters);
        if is_stable && voters.contains(&self.id) && self.takeover.is_some_and(|takeover| takeover.learner == learner) {
            let header = SnapshotHeader::new(self, 0, learner, LogPosition::default(), 0, context);
            context.send(learner.get_node(), Message::StartLearner(Box::new(header)));
        }
    }

    /// Call it when a membership was applied, before `raft` gets that.
    pub fn complete_takeover(&mut self) {
        let Membership { version, learners, .. } = &self.membership;
        self.takeover.take_if(|takeover| *version >= takeover.version && *learners != [takeover.learner]);
    }

    /// Ends the takeover once the silent voter is back, so that it cannot apply to a later failure.
    pub fn tick_takeover(&mut self, context: &mut Context) {
        let has_returned = |takeover: Takeover| {
            context.peers.get_uptime_ms(takeover.silent_voter.get_node(), context.get_now_ms()).is_some()
        };
        if self.takeover.is_some_and(has_returned) {
            self.set_takeover(None, context);
        }
    }

    /// Whether a takeover counts the learner of the latest membership, which then commits without both of its voters.
    pub fn counts_latest_learner(&self) -> bool {
        let latest = self.iter_current_memberships().last();
        self.takeover.zip(latest).is_some_and(|(takeover, latest)| latest.learners == [takeover.learner])
    }

    pub fn plan_takeover_promotion(&self) -> Option<MembershipChange> {
        let learner = self.takeover?.learner;
        self.membership.learners.contains(&learner).then_some(MembershipChange::Promote(learner))
    }
}
