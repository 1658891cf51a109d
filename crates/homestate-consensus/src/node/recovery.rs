//! The rule for an old or empty disk.
//!
//! A node cannot see that its disk was rolled back, so after every start a replica neither votes, campaigns nor
//! acknowledges until the other voters have answered a query. Whatever it promised before the start is then known
//! to one of them. Answers that intersect every quorum are not enough: a silent leader or candidate may hold the
//! promise, and complete its quorum afterwards. It adopts the highest term heard as
//! already voted in, and supports no candidate whose log is behind the most advanced one heard: the *log floor*.
//!
//! A sole voter may have added others since its disk was copied, so it waits for its learners and the shard's targets.
//! So does a voter if half of the voters [abstain](super::abstention), and one of those is no target: that node would not
//! have been rebuilt, so its loss may be older than this replica's rollback.
//!
//! The floor may include an entry that was never synced and is later lost. So a replica that is still behind it
//! and has no leader queries again, and replaces the floor.

use std::collections::{BTreeMap, BTreeSet};

use super::{LogPosition, Membership, Message, ReplicaState, context::Context, replica::Replica};
use crate::{NodeId, ReplicaId, ShardId};

const MAX_QUERY_INTERVAL_MS: u64 = 1_000;

struct QueryRound {
    nonce: u64,
    /// `None` is a node with no state for the shard.
    replies: BTreeMap<NodeId, Option<ReplicaState>>,
    attempt_count: u32,
    next_attempt_ms: u64,
}

pub(super) struct Recovery {
    pub is_complete: bool,
    /// `None` once the replica's own log has reached it.
    pub log_floor: Option<LogPosition>,
    round: Option<QueryRound>,
    /// The operator has vouched for the disk, so a round ends without the unreachable voters.
    pub is_disk_confirmed: bool,
    /// The operator has made this replica the only voter in this boot.
    pub is_recreated: bool,
    /// The last node that sent a Raft message during recovery. It may be the only known current member.
    contact: Option<NodeId>,
}

impl Recovery {
    pub fn new(context: &mut Context) -> Self {
        let mut recovery = Self {
            is_complete: false,
            log_floor: None,
            round: None,
            is_disk_confirmed: false,
            is_recreated: false,
            contact: None,
        };
        recovery.start_round(context);
        recovery
    }

    /// Does nothing if a round is in progress.
    pub fn start_round(&mut self, context: &mut Context) {
        self.round.get_or_insert_with(|| QueryRound {
            nonce: context.generate_nonce(),
            replies: BTreeMap::new(),
            attempt_count: 0,
            next_attempt_ms: 0,
        });
    }

    pub fn add_contact(&mut self, node: NodeId) {
        self.contact = Some(node);
    }

    pub fn retry_now(&mut self) {
        if let Some(round) = &mut self.round {
            round.next_attempt_ms = 0;
        }
    }

    pub fn release_log_floor(&mut self, last_position: LogPosition) {
        if self.log_floor.take_if(|floor| last_position >= *floor).is_some() {
            self.round = None;
        }
    }

    /// Returns whether the replica was waiting for a round.
    pub fn confirm_disk(&mut self) -> bool {
        self.is_disk_confirmed |= self.round.is_some();
        self.retry_now();
        self.round.is_some()
    }
}

/// The voter sets in which the replica may have been counted: the newest committed membership that was heard,
/// its predecessor, and the uncommitted successors in the most advanced log.
fn list_voter_sets<'a>(states: &[&'a ReplicaState]) -> Vec<&'a [ReplicaId]> {
    let committed = states.iter().map(|state| &state.membership).max_by_key(|membership| membership.version);
    let committed = committed.expect("the replica's own state is included");
    let most_advanced = states.iter().max_by_key(|state| state.last_position).expect("not empty");
    let pending = most_advanced.pending_memberships.iter().filter(|pending| pending.version > committed.version);
    [committed].into_iter().chain(pending).flat_map(Membership::iter_voter_sets).collect()
}

/// The other nodes that a sole voter with `state` may have promoted since, if its map is current.
fn list_possible_voters(shard: ShardId, state: &ReplicaState, context: &mut Context) -> Vec<NodeId> {
    let mut nodes = context.get_targets(shard);
    nodes.extend(state.membership.learners.iter().map(|learner| learner.get_node()));
    nodes.retain(|node| *node != context.node);
    nodes
}

impl QueryRound {
    /// Returns the nodes of `voters` that have answered and do not know of their replicas, if those are half of them.
    fn list_absent_half(&self, own_id: ReplicaId, voters: &[ReplicaId]) -> Vec<NodeId> {
        let is_absent = |voter: &&ReplicaId| {
            let reply = self.replies.get(&voter.get_node()).filter(|_| **voter != own_id);
            reply.is_some_and(|state| {
                state.as_ref().map(|state| state.membership.version) < Some(voter.get_membership_version())
            })
        };
        let nodes: Vec<_> = voters.iter().filter(is_absent).map(|voter| voter.get_node()).collect();
        if voters.contains(&own_id) && 2 * nodes.len() == voters.len() { nodes } else { Vec::new() }
    }

    fn intersects_every_quorum(&self, voters: &[ReplicaId], own_node: NodeId, is_new_group: bool) -> bool {
        let replies = || voters.iter().filter_map(|voter| self.replies.get(&voter.get_node()));
        let empty_count = replies().filter(|reply| reply.is_none()).count();
        if is_new_group {
            // A voter with no state may be unable to create its replica after the first election.
            let other_count = voters.iter().filter(|voter| voter.get_node() != own_node).count();
            return empty_count == 0 && replies().count() == other_count;
        }
        // An empty disk answers for its retired replica, but only one disk or a minority can be empty.
        let max_empty_count = if voters.len() == 2 { 1 } else { (voters.len() - 1) / 2 };
        let counted = replies().count() - empty_count + empty_count.min(max_empty_count);
        let is_only_voter = matches!(voters, [voter] if voter.get_node() == own_node);
        voters.len() - counted <= voters.len() / 2 || is_only_voter
    }
}

impl Replica {
    /// Returns whether a round is in progress.
    pub fn tick_recovery(&mut self, context: &mut Context) -> bool {
        let is_due = |round: &QueryRound| context.get_now_ms() >= round.next_attempt_ms;
        if !self.is_damaged && self.recovery.round.as_ref().is_some_and(is_due) {
            self.evaluate_round(true, context);
        }
        self.recovery.round.is_some()
    }

    pub fn receive_recovery_reply(
        &mut self,
        from: NodeId,
        nonce: u64,
        state: Option<ReplicaState>,
        context: &mut Context,
    ) {
        if let Some(round) = self.recovery.round.as_mut().filter(|round| round.nonce == nonce) {
            // A reordered reply must not hide a later one.
            let reply = round.replies.entry(from).or_default();
            let get_order = |state: &ReplicaState| (state.term, state.membership.version);
            if reply.as_ref().map(get_order) < state.as_ref().map(get_order) {
                *reply = state;
            }
            if self.has_usable_state() {
                self.evaluate_round(false, context);
            }
        }
    }

    fn evaluate_round(&mut self, is_retry_due: bool, context: &mut Context) {
        let own_state = self.get_state();
        let round = self.recovery.round.as_mut().expect("checked by the caller");
        let states: Vec<_> = round.replies.values().flatten().chain([&own_state]).collect();
        let term = states.iter().map(|state| state.term).max().unwrap_or(0);
        let voter_sets = list_voter_sets(&states);
        let mut queried: BTreeSet<_> = voter_sets.concat().iter().map(|voter| voter.get_node()).collect();
        let is_sole_voter =
            !self.recovery.is_recreated && voter_sets[0] == [self.id] && context.map.replication_factor > 1;
        let absent_nodes = round.list_absent_half(self.id, voter_sets[0]);
        let is_unconfirmed =
            is_sole_voter || absent_nodes.iter().any(|node| !context.get_targets(self.shard).contains(node));
        let possible_voters =
            if is_unconfirmed { list_possible_voters(self.shard, &own_state, context) } else { Vec::new() };
        queried.extend(&possible_voters);
        queried.remove(&context.node);

        let has_replied = |voter: &ReplicaId| *voter == self.id || round.replies.contains_key(&voter.get_node());
        let has_all_replies = |voters: &&[ReplicaId]| !voters.contains(&self.id) || voters.iter().all(has_replied);
        let is_covered = voter_sets.iter().all(|voters| round.intersects_every_quorum(voters, context.node, term == 0))
            && voter_sets.iter().all(has_all_replies)
            && possible_voters.iter().all(|node| round.replies.contains_key(node))
            && !((is_sole_voter || !absent_nodes.is_empty()) && context.peers.has_later_map(context.map.version));
        // A former voter may not be monitored, so a node counts as silent unless it has been heard.
        let is_silent = |node: NodeId| context.peers.get_uptime_ms(node, context.get_now_ms()).is_none();
        let is_overridden = self.recovery.is_disk_confirmed
            && queried.iter().all(|node| round.replies.contains_key(node) || is_silent(*node));
        if is_covered || is_overridden {
            // The whole log of a replica that cannot campaign would block every election. Its committed entries count,
            // because a leader that has committed its own removal may be their only remaining copy.
            let get_floor =
                |state: &&ReplicaState| if state.is_electable { state.last_position } else { state.commit_position };
            let floor = states.iter().map(get_floor).max();
            return self.complete_round(term, floor, context);
        }
        if is_retry_due {
            if round.attempt_count > 0 {
                queried.extend(self.recovery.contact.into_iter().chain(context.get_targets(self.shard)));
                queried.remove(&context.node);
            }
            // A voter that has answered may have demoted a silent one since.
            for node in queried {
                context.send(node, Message::Query { shard: self.shard, nonce: round.nonce });
            }
            let interval_ms = context.options.tick_interval_ms << round.attempt_count.min(8);
            round.next_attempt_ms = context.get_now_ms() + interval_ms.min(MAX_QUERY_INTERVAL_MS);
            round.attempt_count += 1;
        }
    }

    /// For a replica that no earlier boot of this node can have had.
    pub fn skip_recovery(&mut self, context: &mut Context) {
        self.complete_round(0, None, context);
    }

    fn complete_round(&mut self, term: u64, floor: Option<LogPosition>, context: &mut Context) {
        self.recovery.round = None;
        self.recovery.log_floor = floor.filter(|floor| *floor > self.get_last_position());
        if !std::mem::replace(&mut self.recovery.is_complete, true) {
            if term > 0 {
                self.raft.become_follower_that_has_voted(term);
            }
            self.synchronize_role(context);
            self.schedule_first_election(context);
        }
    }
}
