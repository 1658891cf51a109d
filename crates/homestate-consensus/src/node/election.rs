//! Elections, started by the failure detector.
//!
//! A follower forgets its leader when that node becomes unreachable, restarts, or stops listing the shard.
//! Voters then campaign in placement order, so that split votes are rare and the preferred node usually wins.
//! Pre-votes need a majority that has forgotten the leader, so one node's false suspicion changes nothing.

use super::{
    Message, RaftMessage, RaftMessageKind, abstention::Abstentions, adapter::Role, context::Context, replica::Replica,
};
use crate::{NodeId, ReplicaId};

/// Pre-votes are retried at every tick this many times, and after that at the peer timeout.
const FAST_ATTEMPT_COUNT: u32 = 10;
const QUERY_INTERVAL_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Election {
    deadline_ms: u64,
    /// Campaigns since a leader was last known.
    attempt_count: u32,
    /// Terms since a leader was last known. The wait for votes grows with it, for slow disks and links.
    term_count: u64,
    observed_term: u64,
    next_query_ms: u64,
    /// A pre-vote that arrived while a leader was known. It is answered if that leader is forgotten soon after.
    early_request: Option<(u64, RaftMessage)>,
    /// The last leader, if it became unreachable and this replica has followed no other since.
    pub lost_leader: Option<NodeId>,
    pub abstentions: Abstentions,
}

/// The reachable voters that campaign before this replica.
fn count_preferred_voters(replica: &Replica, excluded: Option<NodeId>, context: &mut Context) -> u64 {
    let targets = context.get_targets(replica.shard);
    let get_order = |voter: ReplicaId| {
        let rank = targets.iter().position(|target| *target == voter.get_node()).unwrap_or(usize::MAX);
        (replica.membership.is_witness(voter), rank, voter.get_node())
    };
    let is_eligible = |node: NodeId| Some(node) != excluded && context.peers.is_reachable(node);
    let eligible = replica.membership.voters.iter().filter(|voter| is_eligible(voter.get_node()));
    let count = eligible.filter(|voter| get_order(**voter) < get_order(replica.id)).count() as u64;
    if context.accepts_leadership() { count } else { count + replica.membership.voters.len() as u64 }
}

/// The median sync latency of the voters, which is what a quorum waits for.
fn get_sync_latency_ms(replica: &Replica, context: &Context) -> u64 {
    let get_latency = |voter: &ReplicaId| match *voter == replica.id {
        true => context.wal.get_latency_ms(context.get_now_ms()),
        false => context.peers.get_header(voter.get_node()).sync_latency_ms,
    };
    let mut latencies: Vec<_> = replica.membership.voters.iter().map(get_latency).collect();
    latencies.sort_unstable();
    latencies[latencies.len() / 2].min(QUERY_INTERVAL_MS)
}

/// The time that one step of an election gets: a tick, or more if round trips to the voters are longer than that.
fn get_step_ms(replica: &Replica, context: &Context) -> u64 {
    let tick_ms = context.options.tick_interval_ms;
    2 * replica.find_longest_round_trip_ms(context).max(tick_ms) - tick_ms
}

impl Replica {
    pub fn find_longest_round_trip_ms(&self, context: &Context) -> u64 {
        let nodes = self.membership.voters.iter().map(|voter| voter.get_node());
        nodes.map(|node| context.peers.get_round_trip_ms(node)).max().unwrap_or(0)
    }

    pub fn may_campaign(&self) -> bool {
        // A sole voter wins at once, and `raft` requires a new leader's log to be durable.
        self.is_participating()
            && self.recovery.log_floor.is_none()
            && self.raft.is_voter()
            && (self.membership.voters.len() > 1 || !self.has_unpersisted_state())
    }

    pub fn get_followed_node(&self) -> Option<NodeId> {
        self.raft.get_leader().filter(|_| self.raft.get_role() == Role::Follower).map(ReplicaId::get_node)
    }

    /// A new term means a vote in progress, which needs two WAL syncs and a round trip.
    pub fn update_election_deadline(&mut self, context: &mut Context) {
        let is_new_term = std::mem::replace(&mut self.election.observed_term, self.raft.get_term()) != self.get_term();
        if self.raft.get_leader().is_some() {
            (self.election.attempt_count, self.election.term_count) = (0, 0);
            self.election.lost_leader = self.election.lost_leader.filter(|_| self.leadership.is_some());
            self.election.deadline_ms = context.get_now_ms() + context.options.peer_timeout_ms;
            self.election.next_query_ms = self.election.deadline_ms;
        } else if is_new_term {
            let timeout_ms = context.options.tick_interval_ms << self.election.term_count.min(5);
            let timeout_ms = timeout_ms.max(get_step_ms(self, context));
            self.election.term_count += 1;
            self.election.deadline_ms =
                context.generate_deadline_ms(timeout_ms + 2 * get_sync_latency_ms(self, context));
        }
    }

    pub fn schedule_first_election(&mut self, context: &mut Context) {
        let delay_ms = count_preferred_voters(self, None, context) * context.options.peer_timeout_ms;
        (self.election.deadline_ms, self.election.next_query_ms) = (context.get_now_ms() + delay_ms, 0);
        self.tick_election(context);
    }

    /// Does nothing unless the replica follows `node`.
    pub fn forget_leader(&mut self, node: NodeId, context: &mut Context) {
        if self.get_followed_node() == Some(node) {
            self.raft.forget_leader();
            self.election.lost_leader = Some(node).filter(|node| !context.peers.is_reachable(*node));
            let delay_ms = count_preferred_voters(self, Some(node), context) * get_step_ms(self, context);
            self.election.deadline_ms = context.get_now_ms() + delay_ms;
            if let Some((expiry_ms, request)) = self.election.early_request.take()
                && context.get_now_ms() <= expiry_ms
            {
                self.receive_raft_message(request, context);
            }
            self.tick_election(context);
        }
    }

    /// Returns whether the replica has no leader.
    pub fn tick_election(&mut self, context: &mut Context) -> bool {
        if let Some(node) = self.get_followed_node().filter(|node| !context.peers.is_reachable(*node)) {
            self.forget_leader(node, context);
        }
        if self.raft.get_leader().is_some() {
            return false;
        }
        let now_ms = context.get_now_ms();
        if now_ms >= self.election.next_query_ms && (self.recovery.is_complete || self.is_damaged) {
            // A leader answers with an append, and any member tells a removed replica of its removal.
            self.election.next_query_ms = now_ms + QUERY_INTERVAL_MS;
            let mut nodes = context.get_targets(self.shard);
            nodes.retain(|node| self.membership.find_member(*node).is_none());
            nodes.extend(self.membership.iter_members().map(ReplicaId::get_node));
            nodes.retain(|node| *node != context.node);
            for node in nodes {
                context.send(node, Message::Query { shard: self.shard, nonce: 0 });
            }
        }
        if now_ms >= self.election.deadline_ms {
            self.election.attempt_count += 1;
            let is_fast = self.election.attempt_count <= FAST_ATTEMPT_COUNT && self.may_campaign();
            let step_ms = get_step_ms(self, context);
            let retry_ms = if is_fast { step_ms / 2 } else { context.options.peer_timeout_ms.max(step_ms) };
            self.election.deadline_ms = context.generate_deadline_ms(retry_ms);
            if self.may_campaign() {
                self.raft.start_campaign();
                self.synchronize_role(context);
            } else if self.recovery.log_floor.is_some() {
                self.recovery.start_round(context);
            }
        }
        true
    }

    pub fn receive_vote_request(&mut self, request: RaftMessage, context: &mut Context) {
        if self.leadership.is_some() {
            self.followers.send_probe(&mut self.raft, request.from, context);
        } else if self.raft.get_leader() == Some(request.from) && request.term > self.get_term() {
            self.raft.forget_leader();
        } else if request.kind == RaftMessageKind::PreVote && self.get_followed_node().is_some() {
            let expiry_ms = context.get_now_ms() + 2 * get_step_ms(self, context);
            self.election.early_request = Some((expiry_ms, request.clone()));
        }
        if self.recovery.log_floor.is_some_and(|floor| request.position < floor) {
            return;
        }
        let is_contested = request.kind == RaftMessageKind::PreVote
            && request.term > self.get_term()
            && self.raft.get_leader().is_none()
            && self.raft.get_role() != Role::Candidate
            && self.election.attempt_count <= FAST_ATTEMPT_COUNT;
        if is_contested {
            let is_pre_candidate = self.raft.get_role() == Role::PreCandidate;
            let last_position = self.get_last_position();
            if request.position < last_position {
                if self.election.term_count == 0 && !is_pre_candidate {
                    self.election.deadline_ms = 0;
                    self.tick_election(context);
                }
            } else if is_pre_candidate && request.position == last_position && self.id < request.from {
                // Of two simultaneous pre-candidates, only the one with the lower id proceeds.
                return;
            } else {
                if is_pre_candidate {
                    self.step_down(self.get_term(), context);
                }
                self.election.attempt_count += 1;
                self.election.deadline_ms = context.generate_deadline_ms(get_step_ms(self, context));
            }
        }
        self.step_raft(request, context);
    }
}
