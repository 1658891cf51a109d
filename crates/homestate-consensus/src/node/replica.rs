//! One replica: a Raft instance, and the processing of its ready state.
//!
//! The instance is never ticked. The node's failure detector replaces Raft's heartbeats and timers, so a replica
//! with no work in progress costs nothing.

use std::ops::RangeInclusive;

use super::{
    LogEntry, LogPosition, Membership, Message, Output, RaftMessage, RaftMessageKind, ReplicaRecord, ReplicaState,
    StoredReplica, WalOperation,
    adapter::{ENTRY_OVERHEAD_BYTES, Log, RaftGroup, Role},
    context::Context,
    disk_space::{claim_disk_space, is_refusing_entries},
    election::Election,
    followers::{Followers, LIVE_WINDOW},
    leader::Leadership,
    recovery::Recovery,
    takeover::Takeover,
};
use crate::{CommittedEntry, Error, Leader, METADATA_SHARD, ReplicaId, Result, ShardId};

/// Larger appends are dropped while the state machine is backlogged.
const SMALL_APPEND_BYTES: usize = 16 << 10;
/// In a catch-up, appends above this fraction of `max_message_bytes` use the background lane.
const CATCH_UP_APPEND_DIVISOR: usize = 16;
/// Appends are dropped while this much waits for the WAL. The leader retransmits them.
const MAX_WAL_QUEUE_BYTES: usize = 64 << 20;

pub(super) struct Replica {
    pub shard: ShardId,
    pub id: ReplicaId,
    /// The replica stores only the log, and applies nothing to the state machine.
    pub is_witness: bool,
    pub raft: RaftGroup,
    /// The newest applied membership.
    pub membership: Membership,
    pub applied_index: u64,
    /// The state machine already includes the entries up to this index. It can exceed the stored commit index.
    pub skip_index: u64,
    /// The highest committed index that two full voters are known to have held. It advances only beside witnesses.
    pub copied_index: u64,
    /// The replica takes no part in Raft, and its stored data is left alone until a snapshot replaces it.
    pub is_damaged: bool,
    /// A snapshot is being installed, so nothing may change.
    pub is_frozen: bool,
    pub recovery: Recovery,
    pub takeover: Option<Takeover>,
    pub election: Election,
    pub leadership: Option<Box<Leadership>>,
    pub followers: Followers,
    /// The record must be written even if `raft` has no change.
    pub needs_write: bool,
    /// All that `raft` has ready is from [surplus](super::surplus) appends.
    is_ready_surplus: bool,
    /// The last whole record that this instance wrote.
    written_record: Option<ReplicaRecord>,
    pub last_write_sequence: u64,
    /// The write that holds the current term and vote.
    vote_write_sequence: u64,
    /// The write that holds the commit of the newest membership.
    pub membership_write_sequence: u64,
    /// Applied entries of the metadata group, for the node to adopt.
    pub applied_map: Option<bytes::Bytes>,
}

impl Replica {
    /// `durable_index` is the state machine's. It fails if the WAL cannot be read for a reason other than damage.
    pub fn load(shard: ShardId, stored: StoredReplica, durable_index: u64, context: &mut Context) -> Result<Self> {
        let StoredReplica { mut record, entries } = stored;
        let mut is_damaged = durable_index < record.truncated.index;
        let applied_index = durable_index.min(record.commit_index).max(record.truncated.index);
        let mut log = Log::new(shard, context.log_reader.clone(), record.truncated);
        let has_damaged_entry = match log.load_entries(entries, applied_index) {
            Err(Error::DamagedEntry { .. }) => true,
            result => result.map(|()| false)?,
        };
        if has_damaged_entry || log.get_last_index() < record.commit_index {
            log = Log::new(shard, context.log_reader.clone(), record.truncated);
            (is_damaged, record.commit_index) = (true, record.truncated.index);
        }
        if is_damaged {
            tracing::error!(shard, durable_index, "the log is unreadable or the state machine is behind it");
        }
        let applied_index = applied_index.min(record.commit_index);
        let applied_memberships = log.memberships.iter().filter(|entry| entry.position.index <= applied_index);
        record.membership = applied_memberships
            .chain([&record.membership])
            .max_by_key(|entry| entry.version)
            .expect("not empty")
            .clone();
        context.has_membership_change = true;
        Ok(Self {
            shard,
            id: record.replica,
            is_witness: record.membership.is_witness(record.replica),
            raft: RaftGroup::new(log, &record, applied_index, context.options.max_message_bytes, LIVE_WINDOW),
            membership: record.membership,
            applied_index,
            skip_index: durable_index,
            copied_index: 0,
            is_damaged,
            is_frozen: false,
            recovery: Recovery::new(context),
            takeover: None,
            election: Election::default(),
            leadership: None,
            followers: Followers::default(),
            needs_write: false,
            is_ready_surplus: false,
            written_record: None,
            last_write_sequence: 0,
            vote_write_sequence: 0,
            membership_write_sequence: 0,
            applied_map: None,
        })
    }

    /// A replica with an empty log, which replaces whatever the WAL holds for the shard.
    pub fn create(shard: ShardId, record: ReplicaRecord, context: &mut Context) -> Self {
        let operation = WalOperation::Update { shard, is_reset: true, record: record.clone(), entries: Vec::new() };
        let durable_index = record.truncated.index;
        let mut replica = Self::load(shard, StoredReplica { record, entries: Vec::new() }, durable_index, context)
            .expect("an empty log is not read");
        replica.last_write_sequence = context.wal.push_operation(operation);
        replica.vote_write_sequence = replica.last_write_sequence;
        replica
    }

    pub fn get_term(&self) -> u64 {
        self.raft.get_term()
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.raft.get_last_position()
    }

    /// The last entry that the state machine includes.
    pub fn get_state_index(&self) -> u64 {
        self.applied_index.max(self.skip_index)
    }

    pub fn has_usable_state(&self) -> bool {
        !self.is_damaged && !self.is_frozen
    }

    /// Whether the replica may vote and acknowledge.
    pub fn is_participating(&self) -> bool {
        self.recovery.is_complete && self.has_usable_state()
    }

    pub fn is_ready_leader(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.ready_since_ms.is_some())
    }

    pub fn has_unpersisted_state(&self) -> bool {
        self.raft.has_unpersisted_state()
    }

    pub fn get_state(&self) -> ReplicaState {
        let mut membership = self.membership.clone();
        let mut pending_memberships = Vec::new();
        for entry in self.raft.iter_memberships() {
            if entry.version > membership.version && entry.position.index <= self.raft.get_commit_index() {
                membership = entry;
            } else if entry.version > membership.version {
                pending_memberships.push(entry);
            }
        }
        ReplicaState {
            term: self.get_term(),
            last_position: self.get_last_position(),
            commit_position: self.raft.get_commit_position(),
            is_electable: !self.is_damaged && membership.voters.contains(&self.id),
            is_ready_leader: self.is_ready_leader(),
            membership,
            pending_memberships,
        }
    }

    pub fn receive_raft_message(&mut self, mut message: RaftMessage, context: &mut Context) {
        if !self.is_participating() {
            return self.recovery.add_contact(message.from.get_node());
        }
        let (kind, from) = (message.kind, message.from);
        if kind == RaftMessageKind::AppendReply {
            context.catch_ups.record_reply(self.shard, from);
        }
        let is_surplus = (std::mem::take(&mut self.is_ready_surplus) || !self.raft.has_ready()) && message.is_surplus;
        match kind {
            RaftMessageKind::Append => {
                let payload_bytes = message.get_payload_bytes();
                let is_full = is_refusing_entries(self, context) || context.wal.queued_bytes > MAX_WAL_QUEUE_BYTES;
                if is_full && payload_bytes > 0 || context.health.is_backlogged && payload_bytes > SMALL_APPEND_BYTES {
                    return;
                }
                if !claim_disk_space(self, payload_bytes, context) {
                    return;
                }
                match self.raft.receive_steady_append(&mut message) {
                    true => {
                        self.is_ready_surplus = is_surplus;
                        self.synchronize_role(context);
                    }
                    false => self.step_raft(message, context),
                }
            }
            RaftMessageKind::AppendReply if self.raft.receive_steady_reply(&message) => {
                self.followers.update_window(&mut self.raft, from)
            }
            RaftMessageKind::AppendReply => {
                let is_current = message.term == self.get_term();
                let acknowledged_index = message.rejection.is_none().then_some(message.position.index);
                self.step_raft(message, context);
                if is_current {
                    self.followers.record_reply(&mut self.raft, from, acknowledged_index);
                }
                self.followers.update_window(&mut self.raft, from);
            }
            RaftMessageKind::PreVote | RaftMessageKind::Vote => self.receive_vote_request(message, context),
            RaftMessageKind::TimeoutNow if !self.may_campaign() => {}
            RaftMessageKind::TimeoutNow if !context.accepts_leadership() && !self.membership.is_witness(from) => {}
            RaftMessageKind::TimeoutNow => self.step_raft(message, context),
            RaftMessageKind::PreVoteReply | RaftMessageKind::VoteReply => {
                self.record_learner_vote(&message, context);
                self.step_raft(message, context);
            }
        }
    }

    pub fn step_raft(&mut self, message: RaftMessage, context: &mut Context) {
        self.raft.receive_message(message);
        self.synchronize_role(context);
    }

    /// Brings `leadership` and `election` in line with `raft`. Call it after anything that can change the role.
    pub fn synchronize_role(&mut self, context: &mut Context) {
        let (term, is_leader) = (self.get_term(), self.raft.get_role() == Role::Leader);
        if let Some(leadership) = self.leadership.take_if(|leadership| !is_leader || leadership.term != term) {
            leadership.fail_requests(self.shard, context);
            self.followers = Followers::default();
        }
        if is_leader && self.leadership.is_none() {
            self.begin_leadership(context);
        }
        if context.leaders.get(&self.shard).is_some_and(|leader| leader.term < term) {
            context.set_leader(self.shard, None);
        }
        self.update_election_deadline(context);
    }

    pub fn step_down(&mut self, term: u64, context: &mut Context) {
        self.raft.become_follower(term);
        self.synchronize_role(context);
    }

    pub fn mark_damaged(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_damaged, true) {
            tracing::error!(shard = self.shard, "the replica is damaged and will be rebuilt from its peers");
            self.step_down(self.get_term(), context);
        }
    }

    pub fn complete_write(&mut self, context: &Context) {
        self.raft.complete_writes(context.wal.durable_sequence);
    }

    /// Turns what `raft` has ready into WAL operations, messages and applied entries.
    pub fn process_ready(&mut self, context: &mut Context) {
        if !self.has_usable_state() {
            return;
        }
        self.recovery.release_log_floor(self.get_last_position());
        let may_wait = std::mem::take(&mut self.is_ready_surplus) && !self.needs_write && !context.wal.is_due;
        loop {
            self.submit_requests(context);
            if !self.raft.has_ready() && !self.needs_write {
                break;
            }
            let ready = self.raft.take_ready();
            // The commit index is otherwise stored only with the next entry, which an idle group never gets.
            if std::mem::take(&mut self.needs_write) || ready.must_write || ready.commits_membership {
                self.write_update(ready.entries, context);
            }
            if ready.commits_membership {
                self.membership_write_sequence = self.last_write_sequence;
            }
            let write_sequence =
                if ready.are_messages_early { self.vote_write_sequence } else { self.last_write_sequence };
            let mut messages = std::mem::take(&mut self.raft.messages);
            messages.drain(..).for_each(|message| self.send_raft_message(message, write_sequence, context));
            self.raft.messages = messages;
            self.raft.record_write(self.last_write_sequence);
            self.complete_write(context);
            self.apply_entries(ready.committed_indexes, context);
            if self.membership.has_retired(self.id) {
                return;
            }
            self.complete_requests(context);
        }
        context.wal.is_due &= !may_wait;
        self.complete_requests(context);
        if self.raft.get_log().get_first_cached_index() <= self.applied_index {
            let needed_index = self.followers.get_lowest_live_index(&self.raft);
            self.raft.get_log_mut().evict_payloads(self.applied_index.min(needed_index));
        }
        self.publish_followed_leader(context);
    }

    fn write_update(&mut self, entries: Vec<LogEntry>, context: &mut Context) {
        let (shard, commit_index) = (self.shard, self.raft.get_commit_index());
        let (term, vote, truncated) = (self.raft.get_term(), self.raft.get_vote(), self.raft.get_log().truncated);
        let is_unchanged = |record: &ReplicaRecord| {
            (record.term, record.vote, record.truncated) == (term, vote, truncated)
                && record.membership == self.membership
        };
        let operation = if self.written_record.as_ref().is_some_and(is_unchanged) {
            WalOperation::Append { shard, commit_index, entries }
        } else {
            let membership = self.membership.clone();
            let record = ReplicaRecord { replica: self.id, term, vote, commit_index, truncated, membership };
            self.written_record = Some(record.clone());
            WalOperation::Update { shard, is_reset: false, record, entries }
        };
        self.last_write_sequence = context.wal.push_operation(operation);
        if self.raft.mark_state_written() {
            self.vote_write_sequence = self.last_write_sequence;
        }
    }

    fn send_raft_message(&mut self, mut message: RaftMessage, write_sequence: u64, context: &mut Context) {
        message.is_surplus = self.is_append_surplus(&message, context);
        let node = message.to.get_node();
        let is_large = self.followers.track_large_append(&self.raft, &message, context);
        let is_catch_up = message.get_payload_bytes() > context.options.max_message_bytes / CATCH_UP_APPEND_DIVISOR
            && self.followers.is_catching_up(message.to);
        if !is_large && !is_catch_up || write_sequence > context.wal.durable_sequence {
            context.send_after_write(write_sequence, node, Message::Raft(message));
        } else if !is_large && self.membership.has_quorum(|voter| self.is_member_ready(voter)) {
            self.followers.queue_catch_up_append(message, context);
        } else if let Some(follower) = self.followers.by_id.get_mut(&message.to) {
            follower.send_in_background(message, context);
        }
    }

    fn apply_entries(&mut self, indexes: RangeInclusive<u64>, context: &mut Context) {
        let mut entries = Vec::with_capacity(indexes.clone().count());
        for index in indexes {
            let (is_membership, mut data) = self.raft.get_log().get_unapplied_entry(index);
            self.applied_index = index;
            if is_membership {
                let membership = Membership::decode(&std::mem::take(&mut data)).expect("validated on receipt");
                self.apply_membership(membership, context);
            }
            if self.shard == METADATA_SHARD {
                self.applied_map = Some(data).filter(|data| !data.is_empty()).or(self.applied_map.take());
            } else if index > self.skip_index && !self.is_witness {
                context.applied_bytes += data.len() as u64 + ENTRY_OVERHEAD_BYTES;
                entries.push(CommittedEntry { index, data });
            }
        }
        self.raft.record_applied_index(self.applied_index);
        if !entries.is_empty() {
            context.last_apply_ms = context.get_now_ms();
            context.outputs.push(Output::Apply { shard: self.shard, entries });
        }
    }

    fn apply_membership(&mut self, membership: Membership, context: &mut Context) {
        if membership.version <= self.membership.version || self.membership.has_retired(self.id) {
            return;
        }
        let previous = self.get_counted_membership().into_owned();
        self.membership = membership;
        context.has_membership_change = true;
        if self.membership.has_retired(self.id) {
            return;
        }
        self.complete_takeover();
        let next = self.get_counted_membership().into_owned();
        self.raft.change_members(&previous, &next);
        // A leader may inherit its own demotion, after which `raft` leaves it the leader.
        if self.leadership.is_some() && !self.raft.is_voter() {
            self.step_down(self.get_term(), context);
        }
        self.synchronize_followers(context);
    }

    /// A follower names its leader once an entry of the leader's term is committed, unless that is a witness.
    fn publish_followed_leader(&self, context: &mut Context) {
        if let Some(node) = self.get_followed_node()
            && context.leaders.get(&self.shard).is_none_or(|known| known.term < self.get_term())
            && self.raft.has_committed_in_term()
            && self.membership.iter_full_voters().any(|voter| voter.get_node() == node)
        {
            context.set_leader(self.shard, Some(Leader { node, term: self.get_term() }));
        }
    }

    /// Returns whether the replica needs further ticks.
    pub fn tick(&mut self, context: &mut Context) -> bool {
        if self.is_frozen {
            return true;
        }
        self.tick_takeover(context);
        let is_active = match self.leadership.is_some() {
            true => self.tick_leader(context),
            false => self.tick_recovery(context) | self.tick_election(context),
        };
        is_active || self.takeover.is_some()
    }
}
