//! The only module that uses the `raft` crate. Its methods take and return this crate's types.
//!
//! The instance is never ticked, and gets no proposal message: entries are appended directly. Several methods write
//! fields that `raft` exposes but does not document, so an upgrade of it starts here.

mod convert;
mod log;
mod progress;

use raft::{
    RaftState, RawNode, StateRole,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, EntryType, HardState},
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
    /// For [`RaftGroup::complete_ready`].
    pub number: u64,
    pub entries: Vec<LogEntry>,
    /// There are new entries, or the term or the vote has changed.
    pub must_write: bool,
    /// The commit index has passed a membership entry since the last write.
    pub commits_membership: bool,
    /// A leader's messages, which wait only for its term and vote to be durable.
    pub early_messages: Vec<RaftMessage>,
    /// They wait for every write so far.
    pub late_messages: Vec<RaftMessage>,
    pub committed_entries: Vec<LogEntry>,
}

pub(super) struct RaftGroup {
    shard: ShardId,
    raw: RawNode<Log>,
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
        Self {
            shard,
            raw: RawNode::new(&config, log, &logger).expect("the configuration and the membership are valid"),
        }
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
        self.raw.raft.raft_log.last_index()
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.raw.raft.raft_log.last_term(), index: self.get_last_index() }
    }

    pub fn get_commit_index(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    pub fn contains_position(&self, LogPosition { term, index }: LogPosition) -> bool {
        self.raw.raft.raft_log.match_term(index, term)
    }

    pub fn is_voter(&self) -> bool {
        self.raw.raft.promotable()
    }

    /// Whether an entry has been appended since the last [`Ready`].
    pub fn has_new_entries(&self) -> bool {
        !self.raw.raft.raft_log.unstable_entries().is_empty()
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
        let log = &self.raw.raft.raft_log;
        let stable = log.store.memberships.iter().filter(|entry| entry.position.index < log.unstable.offset).cloned();
        let unstable = log.unstable_entries().iter().filter(|entry| entry.entry_type != EntryType::EntryNormal);
        stable.chain(unstable.filter_map(|entry| postcard::from_bytes(&entry.data).ok()))
    }

    pub fn receive_message(&mut self, message: RaftMessage) {
        // The only error is a reply from a replica that is no longer a member.
        let _ = self.raw.step(convert::build_message(message));
    }

    pub fn start_campaign(&mut self) {
        self.raw.campaign().expect("campaigning does not fail");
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

    /// On a leader: appends consecutive entries from [`Self::get_next_position`], and sends them.
    pub fn append_entries(&mut self, entries: impl Iterator<Item = LogEntry>) {
        let mut entries: Vec<_> = entries.map(convert::build_entry).collect();
        let raft = &mut self.raw.raft;
        assert!(raft.append_entry(&mut entries), "max_uncommitted_size is unlimited");
        if let Some(membership) = entries.iter().rfind(|entry| entry.entry_type != EntryType::EntryNormal) {
            raft.pending_conf_index = membership.index;
        }
        raft.bcast_append();
    }

    /// Appends to a follower's log, outside the protocol.
    pub fn force_entry(&mut self, entry: LogEntry) {
        self.raw.raft.raft_log.append(&[convert::build_entry(entry)]);
    }

    /// Additions go first, so that a voter always remains.
    pub fn change_members(&mut self, previous: &Membership, next: &Membership) {
        let voters = next.voters.iter().filter(|id| !previous.voters.contains(id));
        let learners = next.learners.iter().filter(|id| !previous.learners.contains(id));
        let removed = previous.iter_members().filter(|id| next.iter_members().all(|member| member != *id));
        let changes = (voters.map(|id| (ConfChangeType::AddNode, *id)))
            .chain(learners.map(|id| (ConfChangeType::AddLearnerNode, *id)))
            .chain(removed.map(|id| (ConfChangeType::RemoveNode, id)));
        for (change_type, replica) in changes {
            let change = ConfChangeSingle { change_type, node_id: replica.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raw.apply_conf_change(&change).expect("each change affects one member and leaves a voter");
        }
    }

    pub fn transfer_leadership(&mut self, target: ReplicaId) {
        self.raw.transfer_leader(target.0);
    }

    pub fn abort_transfer(&mut self) {
        self.raw.raft.abort_leader_transfer();
    }

    pub fn has_ready(&self) -> bool {
        self.raw.has_ready()
    }

    pub fn take_ready(&mut self) -> Ready {
        let (mut ready, shard) = (self.raw.ready(), self.shard);
        let entries: Vec<_> = ready.take_entries().into_iter().map(convert::read_entry).collect();
        let commit_index = self.get_commit_index();
        let log = self.raw.mut_store();
        log.append_entries(&entries);
        let unstored = log.stored_state.hard_state.commit + 1..=commit_index;
        let read_messages = |messages: Vec<_>| {
            messages.into_iter().filter_map(|message| convert::read_message(shard, message)).collect()
        };
        let result = Ready {
            number: ready.number(),
            entries,
            must_write: ready.must_sync(),
            commits_membership: log.memberships.iter().any(|membership| unstored.contains(&membership.position.index)),
            early_messages: read_messages(ready.take_messages()),
            late_messages: read_messages(ready.take_persisted_messages()),
            committed_entries: ready.take_committed_entries().into_iter().map(convert::read_entry).collect(),
        };
        self.raw.advance_append_async(ready);
        result
    }

    /// Notes that the current term, vote and commit index are being written, and returns whether the term or the vote
    /// differs from the previous write's.
    pub fn mark_state_written(&mut self) -> bool {
        let current = self.raw.raft.hard_state();
        let (term, vote) = (current.term, current.vote);
        let previous = std::mem::replace(&mut self.raw.mut_store().stored_state.hard_state, current);
        (previous.term, previous.vote) != (term, vote)
    }

    /// Everything through the [`Ready`] with `number` is durable.
    pub fn complete_ready(&mut self, number: u64) {
        self.raw.on_persist_ready(number);
    }

    pub fn record_applied_index(&mut self, index: u64) {
        self.raw.advance_apply_to(index);
    }
}
