//! Lets half of an even number of voters continue after the others have lost their replicas.
//!
//! Half of the voters intersect every quorum, so together they hold every committed entry and every counted vote. A node
//! that lacks its replica *abstains* from an election, and the remaining half then elects a leader unanimously. That leader
//! can commit nothing, so it rebuilds the absent voters under their ids, and they recover as old disks do.
//!
//! During a change of voters, that half may miss a quorum of the previous or the next ones. It then needs the votes of the
//! learners that are among those.

use std::collections::BTreeSet;

use super::{LogPosition, Message, RaftMessage, RaftMessageKind, adapter::Role, context::Context, replica::Replica};
use crate::ReplicaId;

/// The voters that have abstained from one request or its repetitions, in the order of their answers.
#[derive(Default)]
pub(super) struct Abstentions {
    request: Option<RaftMessage>,
    voters: Vec<ReplicaId>,
    supporting_learners: BTreeSet<ReplicaId>,
}

fn get_reply_kind(request: &RaftMessage) -> RaftMessageKind {
    if request.kind == RaftMessageKind::PreVote { RaftMessageKind::PreVoteReply } else { RaftMessageKind::VoteReply }
}

impl Replica {
    /// Whether `absent` are half of the voters, and the others have the state and intersect every quorum that may have
    /// committed since the applied membership. `is_supporting` selects the learners that count.
    fn may_continue_without(&self, absent: &[ReplicaId], is_supporting: impl Fn(ReplicaId) -> bool) -> bool {
        let membership = &self.membership;
        let is_present =
            |id: &ReplicaId| if membership.voters.contains(id) { !absent.contains(id) } else { is_supporting(*id) };
        // A swap has a quorum of half of the voters, in which one abstention would replace a vote.
        membership.leaving_voter.is_none()
            && 2 * absent.len() == membership.voters.len()
            && membership.iter_full_voters().any(|id| is_present(&id))
            && self
                .iter_voter_sets()
                .all(|voters| 2 * voters.iter().filter(|id| is_present(id)).count() >= voters.len())
    }

    /// On a leader: whether an absent voter is rebuilt under its id, because nothing commits without it. During a change to
    /// two voters the third must hold that change, which shows that no later leader has committed anything.
    pub fn rebuilds_absent_voter(&self) -> bool {
        let (voters, latest_voters) = (&self.membership.voters, self.get_latest_voters());
        let is_current = |id| {
            self.raft.get_progress(id).is_some_and(|progress| progress.matched_index == self.raft.get_last_index())
        };
        let is_half_absent = || {
            let followers = self.iter_followers().filter(|(id, follower, _)| follower.is_absent && voters.contains(id));
            let absent: Vec<_> = followers.map(|(id, ..)| id).collect();
            self.may_continue_without(&absent, |learner| self.is_member_ready(learner))
                && voters.iter().all(|id| absent.contains(id) || self.is_member_ready(*id))
        };
        voters.len() == 2
            || latest_voters.len() == 2 && voters.iter().all(|id| latest_voters.contains(id) || is_current(*id))
            || is_half_absent()
    }

    /// The node of `request.to` does not have that replica.
    pub fn receive_abstention(&mut self, request: RaftMessage, context: &mut Context) {
        let is_current = self.get_awaited_request() == Some((request.kind, request.term))
            && (request.from, request.position) == (self.id, self.get_last_position());
        if !is_current {
            return;
        }
        let (voters, latest_voters) = (&self.membership.voters, self.get_latest_voters());
        if !voters.contains(&request.to) {
            return self.start_absent_learner(request.to, context);
        }
        if voters.len() == 2 && latest_voters != voters && latest_voters.contains(&self.id) {
            // The absent voter may have committed this change, after which the new voters can elect without this replica.
            // No leader can replace an entry of either of two voters, so it counts as committed.
            let position = self.raft.get_log().memberships.back().expect("the latest voters are in the log").position;
            self.raft.commit_position(position);
            return self.step_down(self.get_term(), context);
        }
        let abstentions = &mut self.election.abstentions;
        let get_key = |request: &RaftMessage| (request.kind, request.term, request.position, request.commit);
        if abstentions.request.as_ref().map(get_key) != Some(get_key(&request)) {
            *abstentions = Abstentions { request: Some(request.clone()), ..Abstentions::default() };
        }
        if !abstentions.voters.contains(&request.to) {
            abstentions.voters.push(request.to);
        }
        if !self.count_abstentions(context)
            && 2 * self.election.abstentions.voters.len() == self.membership.voters.len()
        {
            for &to in self.membership.learners.iter().filter(|id| self.iter_voter_sets().any(|set| set.contains(id))) {
                context.send(to.get_node(), Message::Raft(RaftMessage { to, ..request.clone() }));
            }
        }
    }

    /// Call it for each reply to a vote request. `raft` counts none of a learner.
    pub fn record_learner_vote(&mut self, reply: &RaftMessage, context: &mut Context) {
        let is_granted = |request: &RaftMessage| {
            (get_reply_kind(request), request.term, None) == (reply.kind, reply.term, reply.rejection)
                && self.get_awaited_request() == Some((request.kind, request.term))
        };
        if self.election.abstentions.request.as_ref().is_some_and(is_granted)
            && self.membership.learners.contains(&reply.from)
        {
            self.election.abstentions.supporting_learners.insert(reply.from);
            self.count_abstentions(context);
        }
    }

    /// The kind and the term of this replica's vote requests, while it campaigns.
    fn get_awaited_request(&self) -> Option<(RaftMessageKind, u64)> {
        match self.raft.get_role() {
            _ if !self.may_campaign() => None,
            Role::PreCandidate => Some((RaftMessageKind::PreVote, self.get_term() + 1)),
            Role::Candidate => Some((RaftMessageKind::Vote, self.get_term())),
            Role::Follower | Role::Leader => None,
        }
    }

    /// Counts the first abstention as a vote, so that the quorum needs every remaining voter. Returns whether it may.
    fn count_abstentions(&mut self, context: &mut Context) -> bool {
        let Abstentions { request, voters: absent, supporting_learners } = &self.election.abstentions;
        let (request, voters) = (request.clone().expect("set with the first abstention"), &self.membership.voters);
        let is_allowed = voters.len() == 2 && voters.contains(&self.id)
            || self.may_continue_without(absent, |learner| supporting_learners.contains(&learner));
        if is_allowed {
            let (kind, from, to, commit) = (get_reply_kind(&request), absent[0], self.id, LogPosition::default());
            self.step_raft(RaftMessage { kind, from, to, commit, ..request }, context);
        }
        is_allowed
    }
}
