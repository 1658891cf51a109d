//! The only module that uses the `raft` crate. Its methods take and return this crate's types.
//!
//! The instance is never ticked, and gets no proposal message: entries are appended directly. Several methods write
//! fields that `raft` exposes but does not document, so an upgrade of it starts here.
//!
//! The library's `Ready` is not used. After each call, its new entries move to the [`Log`] and its messages to the
//! group's own queue, so it never holds either. That lets `steady` replicate without it between two changes of state.

mod convert;
mod log;
mod members;
mod progress;
mod steady;

use std::{collections::VecDeque, ops::RangeInclusive};

use raft::{
    GetEntriesContext, RaftState, RawNode, StateRole, Storage as _,
    eraftpb::{ConfState, HardState},
};

pub(super) use self::{
    log::{ENTRY_OVERHEAD_BYTES, Log},
    progress::{Progress, ReplicationState},
};
use super::{LogEntry, LogPosition, Membership, RaftMessage, ReplicaRecord};
use crate::{ReplicaId, ShardId};

/// The vote of a term in which the replica may have voted before its start. It matches no candidate.
const UNKNOWN_VOTE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// The work that the instance has accumulated. Its new entries are already in the [`Log`].
pub(super) struct Ready {
    pub entries: Vec<LogEntry>,
    /// There are new entries, or the term or the vote has changed.
    pub must_write: bool,
    /// The commit index has passed a membership entry since the last write.
    pub commits_membership: bool,
    /// The messages are a leader's, and wait only for its term and vote to be durable. Others wait for every write.
    pub are_messages_early: bool,
    /// Committed, durable here, and not applied.
    pub committed_indexes: RangeInclusive<u64>,
}

pub(super) struct RaftGroup {
    pub shard: ShardId,
    raw: RawNode<Log>,
    /// The end of the log that no [`Ready`] has included.
    new_entries: Vec<LogEntry>,
    /// The caller sends and removes them with each [`Ready`].
    pub messages: Vec<RaftMessage>,
    /// At the last [`Ready`].
    ready_commit_index: u64,
    /// Write sequence numbers, each with the index through which it makes the current log durable.
    unpersisted: VecDeque<(u64, u64)>,
}

impl RaftGroup {
    pub fn new(
        mut log: Log,
        record: &ReplicaRecord,
        applied_index: u64,
        max_message_bytes: usize,
        window_length: usize,
    ) -> Self {
        let hard_state =
            HardState { term: record.term, vote: record.vote, commit: record.commit_index, ..Default::default() };
        let Membership { voters, learners, .. } = &record.membership;
        let members = ConfState::from((voters.iter().map(|voter| voter.0), learners.iter().map(|learner| learner.0)));
        log.stored_state = RaftState::new(hard_state, members);
        let config = raft::Config {
            applied: applied_index,
            max_size_per_msg: max_message_bytes as u64,
            max_inflight_msgs: window_length,
            pre_vote: true,
            // With no ticks, this makes a replica that knows a leader ignore vote requests.
            check_quorum: true,
            // The next append or tick carries the commit index.
            skip_bcast_commit: true,
            ..raft::Config::new(record.replica.0)
        };
        let (shard, logger) = (log.shard, slog::Logger::root(slog::Discard, slog::o!()));
        let mut group = Self {
            shard,
            raw: RawNode::new(&config, log, &logger).expect("the configuration and the membership are valid"),
            new_entries: Vec::new(),
            messages: Vec::new(),
            ready_commit_index: record.commit_index,
            unpersisted: VecDeque::new(),
        };
        group.enter_swap(&record.membership);
        group
    }

    /// Calls the library, and takes the entries and messages that it has produced.
    fn call_library(&mut self, call: impl FnOnce(&mut RawNode<Log>)) {
        call(&mut self.raw);
        let unstable = &mut self.raw.raft.raft_log.unstable;
        if !unstable.entries.is_empty() {
            let (first_index, entries) = (unstable.offset, std::mem::take(&mut unstable.entries));
            unstable.entries_size = 0;
            self.new_entries.retain(|entry| entry.position.index < first_index);
            self.unpersisted.iter_mut().for_each(|(_, index)| *index = (first_index - 1).min(*index));
            self.store_entries(entries.into_iter().map(convert::read_entry).collect());
        }
        let messages = std::mem::take(&mut self.raw.raft.msgs).into_iter();
        self.messages.extend(messages.filter_map(|message| convert::read_message(self.shard, message)));
    }

    /// Replaces the log from the first index of `entries` on.
    fn store_entries(&mut self, mut entries: Vec<LogEntry>) {
        let log = &mut self.raw.raft.raft_log;
        log.store.append_entries(&entries);
        log.unstable.offset = log.store.get_last_index() + 1;
        if self.new_entries.is_empty() { self.new_entries = entries } else { self.new_entries.append(&mut entries) }
    }

    pub fn get_log(&self) -> &Log {
        self.raw.store()
    }

    pub fn get_log_mut(&mut self) -> &mut Log {
        self.raw.mut_store()
    }

    pub fn get_term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn get_vote(&self) -> u64 {
        self.raw.raft.vote
    }

    pub fn get_role(&self) -> Role {
        match self.raw.raft.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    /// A leader names itself.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        Some(self.raw.raft.leader_id).filter(|id| *id != raft::INVALID_ID).map(ReplicaId)
    }

    pub fn get_last_index(&self) -> u64 {
        self.get_log().get_last_index()
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_log().get_last_position()
    }

    pub fn get_commit_index(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    pub fn get_commit_position(&self) -> LogPosition {
        let index = self.get_commit_index();
        LogPosition { term: self.get_log().find_term(index).expect("only committed entries are truncated"), index }
    }

    /// Returns as many committed entries from `first_index` on as fit into a message, and the position before them.
    pub fn read_committed_entries(&self, first_index: u64) -> Option<(LogPosition, Vec<LogEntry>)> {
        let (log, index) = (self.get_log(), first_index.checked_sub(1)?);
        let (end_index, max_bytes) = (self.get_commit_index() + 1, self.raw.raft.max_msg_size);
        let entries = log.entries(first_index, end_index, max_bytes, GetEntriesContext::empty(false)).ok();
        let entries = entries.filter(|entries| !entries.is_empty())?.into_iter().map(convert::read_entry);
        Some((LogPosition { term: log.find_term(index)?, index }, entries.collect()))
    }

    pub fn contains_position(&self, LogPosition { term, index }: LogPosition) -> bool {
        self.raw.raft.raft_log.match_term(index, term)
    }

    pub fn is_voter(&self) -> bool {
        self.raw.raft.promotable()
    }

    pub fn has_unpersisted_state(&self) -> bool {
        !self.unpersisted.is_empty() || !self.new_entries.is_empty()
    }

    pub fn has_committed_in_term(&self) -> bool {
        self.raw.raft.commit_to_current_term()
    }

    pub fn has_applied_in_term(&self) -> bool {
        self.raw.raft.apply_to_current_term()
    }

    /// On a leader: a membership entry may be unapplied.
    pub fn has_pending_membership(&self) -> bool {
        self.raw.raft.has_pending_conf()
    }

    /// The membership entries that are not truncated, in order.
    pub fn iter_memberships(&self) -> impl Iterator<Item = Membership> {
        self.get_log().memberships.iter().cloned()
    }

    pub fn receive_message(&mut self, message: RaftMessage) {
        // The only error is a reply from a replica that is no longer a member.
        self.call_library(|raw| _ = raw.step(convert::build_message(message)));
    }

    pub fn start_campaign(&mut self) {
        self.call_library(|raw| raw.campaign().expect("campaigning does not fail"));
    }

    pub fn become_follower(&mut self, term: u64) {
        self.raw.raft.become_follower(term, raft::INVALID_ID);
    }

    /// As [`Self::become_follower`], and refuses every candidate of `term`.
    pub fn become_follower_that_has_voted(&mut self, term: u64) {
        self.become_follower(term);
        self.raw.raft.vote = UNKNOWN_VOTE;
    }

    pub fn forget_leader(&mut self) {
        self.raw.raft.leader_id = raft::INVALID_ID;
    }

    /// The caller knows that the entry at `index` of this log is committed.
    pub fn commit_index(&mut self, index: u64) {
        self.raw.raft.raft_log.commit_to(index);
    }

    /// Commits the entry at `position` if the log has it, and returns whether that advanced the commit index.
    pub fn commit_position(&mut self, LogPosition { term, index }: LogPosition) -> bool {
        term > 0 && self.raw.raft.raft_log.maybe_commit(index, term)
    }

    pub fn get_next_position(&self) -> LogPosition {
        LogPosition { term: self.get_term(), index: self.get_last_index() + 1 }
    }

    /// Appends to a follower's log, outside the protocol.
    pub fn force_entry(&mut self, entry: LogEntry) {
        self.store_entries(vec![entry]);
    }

    pub fn transfer_leadership(&mut self, target: ReplicaId) {
        self.call_library(|raw| raw.transfer_leader(target.0));
    }

    pub fn abort_transfer(&mut self) {
        self.raw.raft.abort_leader_transfer();
    }

    fn has_unwritten_vote(&self) -> bool {
        let stored = &self.get_log().stored_state.hard_state;
        (stored.term, stored.vote) != (self.get_term(), self.get_vote())
    }

    fn get_committed_indexes(&self) -> RangeInclusive<u64> {
        let log = &self.raw.raft.raft_log;
        log.applied + 1..=log.committed.min(log.persisted)
    }

    pub fn has_ready(&self) -> bool {
        !self.messages.is_empty()
            || !self.new_entries.is_empty()
            || self.ready_commit_index != self.get_commit_index()
            || !self.get_committed_indexes().is_empty()
            || self.has_unwritten_vote()
    }

    /// Call [`Self::record_write`] and [`Self::record_applied_index`] before the next one.
    pub fn take_ready(&mut self) -> Ready {
        self.ready_commit_index = self.get_commit_index();
        let log = self.get_log();
        let unstored = log.stored_state.hard_state.commit + 1..=self.ready_commit_index;
        Ready {
            must_write: !self.new_entries.is_empty() || self.has_unwritten_vote(),
            commits_membership: log.memberships.iter().any(|membership| unstored.contains(&membership.position.index)),
            are_messages_early: self.get_role() == Role::Leader,
            committed_indexes: self.get_committed_indexes(),
            entries: std::mem::take(&mut self.new_entries),
        }
    }

    /// Notes that the current term, vote and commit index are being written, and returns whether the term or the vote
    /// differs from the previous write's.
    pub fn mark_state_written(&mut self) -> bool {
        let current = self.raw.raft.hard_state();
        let (term, vote) = (current.term, current.vote);
        let previous = std::mem::replace(&mut self.raw.mut_store().stored_state.hard_state, current);
        (previous.term, previous.vote) != (term, vote)
    }

    /// The write `sequence` completes the last [`Ready`].
    pub fn record_write(&mut self, sequence: u64) {
        self.unpersisted.pop_back_if(|(other, _)| *other == sequence);
        self.unpersisted.push_back((sequence, self.get_last_index()));
    }

    /// Every write through `durable_sequence` is durable.
    pub fn complete_writes(&mut self, durable_sequence: u64) {
        while let Some((_, index)) = self.unpersisted.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            if index > self.raw.raft.raft_log.persisted {
                let term = self.get_log().find_term(index).expect("only durable entries are truncated");
                self.call_library(|raw| raw.raft.on_persist_entries(index, term));
            }
        }
    }

    pub fn record_applied_index(&mut self, index: u64) {
        self.raw.advance_apply_to(index);
    }
}
