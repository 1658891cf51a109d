//! The leader's view of its followers: flow control, retransmission and the quorum check.

use std::collections::BTreeMap;

use super::{
    Message, RaftMessage, RaftMessageKind,
    adapter::{Progress, ReplicationState},
    admission::Requests,
    context::Context,
    reconfiguration::Transfer,
    replica::Replica,
};
use crate::{METADATA_SHARD, NodeId, ReplicaId, ShardId, options::MAX_ENTRY_BYTES};

/// The unacknowledged appends to a live follower. One that is catching up has 1, so that its appends can change
/// lanes without being reordered.
pub(super) const LIVE_WINDOW: usize = 64;
/// A leader steps down if its oldest request waits this long, although a quorum of nodes is reachable.
const STALL_TIMEOUT_MS: u64 = 5_000;
/// A large append is sent again only after the time that it takes at this rate.
const MIN_LINK_BYTES_PER_MS: u64 = 2_000;
/// An append of more than this many times `max_message_bytes` is large.
const LARGE_APPEND_FACTOR: usize = 4;

/// A follower that has installed a snapshot keeps the log for as long as its lag shrinks within this time.
const CATCH_UP_TIMEOUT_MS: u64 = 60_000;

/// The log that the recipient of a snapshot needs, which no size limit truncates.
#[derive(Clone, Copy)]
pub(super) struct Retention {
    /// The snapshot includes at least the entries through this index.
    pub index: u64,
    /// The fewest entries that the follower has lacked since the installation, and when.
    min_lag: (u64, u64),
}

#[derive(Default)]
pub(super) struct Follower {
    pub retention: Option<Retention>,
    is_live: bool,
    /// The node says that it does not have this replica.
    pub is_absent: bool,
    /// It has answered an append since it last restarted or was unreachable.
    pub has_replied: bool,
    /// For a witness: when its starting position may be sent again.
    pub next_start_ms: u64,
    pub confirmed_round: u64,
    /// While entries are unacknowledged: the matched index, and when it was first observed.
    stall: Option<(u64, u64)>,
    /// The matched index at which an append last timed out.
    timed_out_index: Option<u64>,
    /// The last index and the bytes of the large appends that are not acknowledged.
    large_appends: Option<(u64, u64)>,
}

pub(super) struct Leadership {
    pub term: u64,
    /// Set once the first entry of the term is applied, and the node has its quorum's map.
    pub ready_since_ms: Option<u64>,
    pub followers: BTreeMap<ReplicaId, Follower>,
    pub requests: Requests,
    pub transfer: Option<Transfer>,
    pub next_transfer_ms: u64,
    /// Until then, the next response to an outage does not wait for a tick.
    pub urgent_until_ms: u64,
    /// The witnesses retain too much log, so proposals are refused.
    pub is_log_full: bool,
    /// While work is outstanding: the applied index and confirmed round, and when they were first observed.
    stall: Option<((u64, u64), u64)>,
}

impl Leadership {
    pub fn fail_requests(self, shard: ShardId, context: &mut Context) {
        if context.leaders.get(&shard).is_some_and(|leader| leader.node == context.node) {
            context.set_leader(shard, None);
        }
        context.has_leadership_change = true;
        self.requests.fail_all(shard, context);
    }
}

/// Returns for how long `value` has been the same.
fn measure_stall_ms<T: PartialEq + Copy>(stall: &mut Option<(T, u64)>, value: T, now_ms: u64) -> u64 {
    stall.take_if(|(observed, _)| *observed != value);
    now_ms - stall.get_or_insert((value, now_ms)).1
}

impl Replica {
    pub fn begin_leadership(&mut self, context: &mut Context) {
        self.leadership = Some(Box::new(Leadership {
            term: self.get_term(),
            ready_since_ms: None,
            followers: BTreeMap::new(),
            requests: Requests::default(),
            transfer: None,
            next_transfer_ms: 0,
            urgent_until_ms: 0,
            is_log_full: false,
            stall: None,
        }));
        context.has_leadership_change = true;
        // What the state machine holds is committed. A quorum may need it as a snapshot before anything else commits.
        self.raft.commit_index(self.skip_index.min(self.raft.get_last_index() - 1));
        self.synchronize_followers(context);
    }

    pub fn synchronize_followers(&mut self, context: &mut Context) {
        let state = self.leadership.is_some().then(|| self.get_state());
        let Some((leadership, state)) = self.leadership.as_mut().zip(state) else { return };
        for (removed, _) in leadership.followers.extract_if(.., |id, _| self.membership.has_retired(*id)) {
            let state = Some(Box::new(state.clone()));
            context.send(removed.get_node(), Message::QueryReply { shard: self.shard, nonce: 0, is_new: false, state });
        }
        for member in self.membership.iter_members().filter(|member| *member != self.id) {
            leadership.followers.entry(member).or_insert_with(|| {
                self.raft.set_window(member, 1);
                Follower::default()
            });
        }
        self.update_commit_rule();
    }

    fn get_follower_mut(&mut self, id: ReplicaId) -> Option<(&mut Follower, Progress)> {
        self.leadership.as_mut()?.followers.get_mut(&id).zip(self.raft.get_progress(id))
    }

    pub fn iter_followers(&self) -> impl Iterator<Item = (ReplicaId, &Follower, Progress)> {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        followers.filter_map(|(id, follower)| Some((*id, follower, self.raft.get_progress(*id)?)))
    }

    pub fn is_catching_up(&self, id: ReplicaId) -> bool {
        self.iter_followers().any(|(other, follower, _)| other == id && !follower.is_live)
    }

    /// Whether `id` is this leader, or a follower that is reachable, recovered and caught up.
    pub fn is_member_ready(&self, id: ReplicaId) -> bool {
        id == self.id || self.iter_followers().any(|(other, follower, _)| other == id && follower.is_live)
    }

    /// Whether `id` is ready and stores new entries. A follower that drops them still answers probes, and so is live.
    pub fn can_member_append(&self, id: ReplicaId, context: &Context) -> bool {
        let has_timed_out = |(other, follower, progress): (_, &Follower, Progress)| {
            other == id && follower.timed_out_index == Some(progress.matched_index)
        };
        self.is_member_ready(id)
            && !self.iter_followers().any(has_timed_out)
            && context.peers.get_header(id.get_node()).sync_latency_ms < STALL_TIMEOUT_MS
            && (self.shard == METADATA_SHARD || !context.has_full_disk(id.get_node()))
    }

    /// Returns whether `message` is a large append, which would delay the heartbeats on the live lane, or an append
    /// that must not overtake one.
    pub fn track_large_append(&mut self, message: &RaftMessage, context: &Context) -> bool {
        let leadership = self.leadership.as_mut().filter(|_| message.kind == RaftMessageKind::Append);
        let Some(follower) = leadership.and_then(|leadership| leadership.followers.get_mut(&message.to)) else {
            return false;
        };
        let get_matched_index = || self.raft.get_progress(message.to).map(|progress| progress.matched_index);
        follower.large_appends.take_if(|(index, _)| get_matched_index() >= Some(*index));
        let (payload_bytes, last_index) =
            (message.get_payload_bytes(), message.position.index + message.entries.len() as u64);
        let (known_index, known_bytes) = follower.large_appends.unwrap_or_default();
        if payload_bytes > LARGE_APPEND_FACTOR * context.options.max_message_bytes && last_index > known_index {
            follower.large_appends =
                Some((last_index, (known_bytes + payload_bytes as u64).min(MAX_ENTRY_BYTES as u64)));
        }
        follower.large_appends.is_some()
    }

    /// Payloads after this index may still be sent to a live follower.
    pub fn get_lowest_live_index(&self) -> u64 {
        let live = self.iter_followers().filter(|(_, follower, _)| follower.is_live);
        live.map(|(_, _, progress)| progress.next_index - 1).min().unwrap_or(u64::MAX)
    }

    /// Call it after `raft` has received a reply of this term. `acknowledged_index` is `None` for a rejection.
    pub fn record_reply(&mut self, id: ReplicaId, acknowledged_index: Option<u64>) {
        let last_index = self.raft.get_last_index();
        let Some((follower, progress)) = self.get_follower_mut(id) else { return };
        follower.has_replied = true;
        // `raft` ends probing only when the matched index grows, which it cannot in an idle group.
        if progress.state == ReplicationState::Probe
            && acknowledged_index == Some(progress.matched_index)
            && acknowledged_index == Some(last_index)
        {
            self.raft.start_replication(id);
        }
    }

    /// Call it after a change of the follower's progress.
    pub fn update_follower_window(&mut self, id: ReplicaId) {
        let last_index = self.raft.get_last_index();
        let Some((follower, progress)) = self.get_follower_mut(id) else { return };
        let is_live = progress.state == ReplicationState::Replicate
            && if follower.is_live { !progress.is_window_full } else { progress.next_index > last_index };
        follower.is_absent &= progress.state != ReplicationState::Replicate;
        if std::mem::replace(&mut follower.is_live, is_live) != is_live {
            self.raft.set_window(id, if is_live { LIVE_WINDOW } else { 1 });
        }
    }

    /// Forgets what the follower has acknowledged: its disk may have been rolled back.
    pub fn reset_follower(&mut self, id: ReplicaId, is_absent: bool) {
        let Some((follower, _)) = self.get_follower_mut(id) else { return };
        let Follower { retention, next_start_ms, .. } = *follower;
        *follower = Follower { is_absent, retention, next_start_ms, ..Follower::default() };
        self.raft.reset_progress(id);
    }

    /// A reply to an append from before the current membership may predate the creation of the replica.
    pub fn receive_absent(&mut self, id: ReplicaId, commit_index: u64) {
        let is_current = commit_index >= self.membership.position.index;
        if is_current
            && self.get_follower_mut(id).is_some_and(|(_, progress)| progress.state != ReplicationState::Snapshot)
        {
            self.reset_follower(id, true);
        }
    }

    /// Pauses replication for a snapshot.
    pub fn begin_snapshot(&mut self, id: ReplicaId, now_ms: u64) {
        let retention = Retention { index: self.applied_index, min_lag: (u64::MAX, now_ms) };
        if let Some((follower, _)) = self.get_follower_mut(id) {
            follower.retention = Some(retention);
            self.raft.pause_for_snapshot(id);
        }
        self.update_follower_window(id);
    }

    pub fn end_snapshot(&mut self, id: ReplicaId, context: &mut Context) {
        self.reset_follower(id, false);
        self.probe_follower(id, context);
    }

    /// Ends the retention for each follower that has caught up, or has stopped catching up.
    pub fn expire_retentions(&mut self, now_ms: u64) {
        let raft = &self.raft;
        for (id, follower) in self.leadership.iter_mut().flat_map(|leadership| &mut leadership.followers) {
            let Some((retention, progress)) = follower.retention.as_mut().zip(raft.get_progress(*id)) else { continue };
            let lag = raft.get_last_index() - progress.matched_index;
            if progress.state == ReplicationState::Snapshot {
                retention.min_lag = (u64::MAX, now_ms);
            } else if lag < retention.min_lag.0 {
                retention.min_lag = (lag, now_ms);
            }
            if follower.is_live || now_ms - retention.min_lag.1 > CATCH_UP_TIMEOUT_MS {
                follower.retention = None;
            }
        }
    }

    /// Whether every ready voter has stored that the current membership is committed. Until then, a restart may
    /// have to wait for a removed voter.
    pub fn is_membership_durable(&self, context: &Context) -> bool {
        let index = self.membership.position.index;
        self.membership_write_sequence <= context.wal.durable_sequence
            && self.iter_followers().all(|(_, follower, progress)| !follower.is_live || progress.commit_index >= index)
    }

    /// Sends an append, which also tells the follower who leads.
    pub fn probe_follower(&mut self, id: ReplicaId, context: &Context) {
        if self.get_follower_mut(id).is_some() && context.peers.is_reachable(id.get_node()) {
            self.raft.send_probe(id);
        }
    }

    /// Assumes that the appends in flight are lost.
    fn suspend_follower(&mut self, id: ReplicaId) {
        let Some((follower, _)) = self.get_follower_mut(id) else { return };
        (follower.stall, follower.has_replied) = (None, false);
        self.raft.suspend_replication(id);
        self.update_follower_window(id);
    }

    pub fn handle_peer_change(&mut self, node: NodeId, has_restarted: bool, context: &mut Context) {
        let is_reachable = context.peers.is_reachable(node);
        if is_reachable {
            self.recovery.retry_now();
            self.tick_recovery(context);
        }
        if has_restarted || !is_reachable {
            self.forget_leader(node, context);
        }
        let Some(id) = self.membership.find_member(node).filter(|_| self.leadership.is_some()) else { return };
        if has_restarted {
            self.reset_follower(id, false);
        } else {
            self.suspend_follower(id);
        }
        self.probe_follower(id, context);
    }

    /// Returns whether the leader has work in progress.
    pub fn tick_leader(&mut self, context: &mut Context) -> bool {
        let (now_ms, last_index) = (context.get_now_ms(), self.raft.get_last_index());
        let leadership = self.leadership.as_mut().expect("checked by the caller");
        let is_waiting = self.applied_index < last_index || leadership.requests.has_barriers();
        // A leader that is not ready has no requests to fail, and may be sending the snapshot that its quorum needs.
        let is_timed =
            is_waiting && leadership.ready_since_ms.is_some() || self.applied_index < self.raft.get_commit_index();
        leadership.stall = leadership.stall.filter(|_| is_timed);
        let progress = (self.applied_index, leadership.requests.confirmed_round);
        let is_stalled = is_timed && measure_stall_ms(&mut leadership.stall, progress, now_ms) > STALL_TIMEOUT_MS;
        if is_stalled || !self.membership.has_quorum(|voter| context.peers.is_reachable(voter.get_node())) {
            self.step_down(self.get_term(), context);
            return true;
        }
        let followers: Vec<_> = leadership.followers.keys().copied().collect();
        let mut is_active = is_waiting || leadership.requests.has_proposals();
        self.retransmit_barrier(context);
        for id in followers {
            is_active |= self.tick_follower(id, context);
        }
        is_active | self.tick_reconfiguration(context)
    }

    /// Returns whether the follower is reachable and lacks entries or the commit index.
    fn tick_follower(&mut self, id: ReplicaId, context: &mut Context) -> bool {
        if !context.peers.is_reachable(id.get_node()) {
            self.suspend_follower(id);
            return false;
        }
        let (last_index, commit_index) = (self.raft.get_last_index(), self.raft.get_commit_index());
        let Some((follower, progress)) = self.get_follower_mut(id) else { return false };
        if progress.state == ReplicationState::Snapshot {
            return true;
        }
        if progress.matched_index == last_index && progress.state == ReplicationState::Replicate {
            follower.stall = None;
            let lacks_commit_index = progress.commit_index < commit_index;
            if lacks_commit_index {
                self.probe_follower(id, context);
            }
            return lacks_commit_index;
        }
        // A follower with a long WAL queue is slow, not lossy, so the timeout is longer than a failover.
        let timeout_ms = if follower.is_live { 2 } else { 1 } * context.options.peer_timeout_ms
            + 4 * context.peers.get_header(id.get_node()).sync_latency_ms
            + follower.large_appends.map_or(0, |(_, byte_count)| byte_count / MIN_LINK_BYTES_PER_MS);
        let stall_ms = measure_stall_ms(&mut follower.stall, progress.matched_index, context.get_now_ms());
        if stall_ms >= timeout_ms {
            follower.timed_out_index = Some(progress.matched_index).filter(|index| *index < last_index);
            self.suspend_follower(id);
            self.probe_follower(id, context);
            context.send(id.get_node(), Message::Query { shard: self.shard, nonce: 0 });
        } else if progress.state == ReplicationState::Probe && !progress.is_paused {
            self.probe_follower(id, context);
        }
        self.update_follower_window(id);
        true
    }
}
