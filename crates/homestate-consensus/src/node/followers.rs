//! The leader's view of its followers: flow control and retransmission. Every method ignores an id that is no follower.

use std::collections::BTreeMap;

use super::{
    Message, RaftMessage, RaftMessageKind,
    adapter::{Progress, RaftGroup, ReplicationState},
    context::Context,
    leader::measure_stall_ms,
};
use crate::{ReplicaId, options::MAX_ENTRY_BYTES};

/// The unacknowledged appends to a live follower. One that is catching up has 1, so that its appends can change
/// lanes without being reordered.
pub(super) const LIVE_WINDOW: usize = 64;
/// A large append that has arrived is sent again only after the time that storing it takes at this rate.
const MIN_STORED_BYTES_PER_MS: u64 = 2_000;
/// An append of more than this many times `max_message_bytes` is large.
const LARGE_APPEND_FACTOR: usize = 4;

/// A follower that has installed a snapshot keeps the log for as long as its lag shrinks within this time.
const CATCH_UP_TIMEOUT_MS: u64 = 60_000;

/// The log that the recipient of a snapshot needs. It may exceed `retained_log_bytes`, up to the snapshot's length.
#[derive(Clone, Copy)]
pub(super) struct Retention {
    /// The snapshot includes at least the entries through this index.
    pub index: u64,
    /// The length of the snapshot, once it is open. A follower that lacks more log than this falls further behind.
    pub max_bytes: u64,
    /// The fewest entries that the follower has lacked since the installation, and when.
    min_lag: (u64, u64),
}

#[derive(Default)]
pub(super) struct Follower {
    pub retention: Option<Retention>,
    pub is_live: bool,
    /// The node says that it does not have this replica.
    pub is_absent: bool,
    /// It has answered an append since it last restarted or was unreachable.
    pub has_replied: bool,
    /// For a witness: when its starting position may be sent again.
    pub next_start_ms: u64,
    /// The first index of the last [relay](super::relay) request, and when that may be repeated.
    pub relay_request: (u64, u64),
    pub confirmed_round: u64,
    /// While entries are unacknowledged: the matched index, and when it was first observed.
    stall: Option<(u64, u64)>,
    /// The matched index at which an append last timed out.
    pub timed_out_index: Option<u64>,
    /// The last index and the bytes of the large appends that are not acknowledged.
    large_appends: Option<(u64, u64)>,
    /// The [number](super::transit) of the last append on the background lane.
    background_number: u64,
    /// It waits for the node's [window](super::catch_up).
    pub waiting_append: Option<Box<RaftMessage>>,
}

impl Follower {
    pub fn send_in_background(&mut self, message: RaftMessage, context: &mut Context) {
        self.background_number = context.send_in_background(message.to.get_node(), Message::Raft(message));
    }

    pub fn has_append_in_transit(&self, id: ReplicaId, context: &Context) -> bool {
        context.peers.is_in_transit(id.get_node(), self.background_number)
    }
}

/// Empty unless the replica leads.
#[derive(Default)]
pub(super) struct Followers {
    pub by_id: BTreeMap<ReplicaId, Follower>,
}

impl Followers {
    fn get_follower_mut(&mut self, raft: &RaftGroup, id: ReplicaId) -> Option<(&mut Follower, Progress)> {
        self.by_id.get_mut(&id).zip(raft.get_progress(id))
    }

    pub fn is_catching_up(&self, id: ReplicaId) -> bool {
        self.by_id.get(&id).is_some_and(|follower| !follower.is_live)
    }

    /// Returns whether `message` is a large append, which would delay the heartbeats on the live lane, or an append
    /// that must not overtake one.
    pub fn track_large_append(&mut self, raft: &RaftGroup, message: &RaftMessage, context: &Context) -> bool {
        let Some(follower) = self.by_id.get_mut(&message.to).filter(|_| message.kind == RaftMessageKind::Append) else {
            return false;
        };
        let get_matched_index = || raft.get_progress(message.to).map(|progress| progress.matched_index);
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

    /// `message` replaces an append that is still waiting.
    pub fn queue_catch_up_append(&mut self, message: RaftMessage, context: &mut Context) {
        let (shard, id) = (message.shard, message.to);
        if self.by_id.get_mut(&id).is_some_and(|follower| follower.waiting_append.replace(Box::new(message)).is_none())
        {
            context.catch_ups.enqueue_follower(shard, id);
        }
    }

    /// Payloads after this index may still be sent to a live follower.
    pub fn get_lowest_live_index(&self, raft: &RaftGroup) -> u64 {
        let live = self.by_id.iter().filter(|(_, follower)| follower.is_live);
        live.filter_map(|(id, _)| Some(raft.get_progress(*id)?.next_index - 1)).min().unwrap_or(u64::MAX)
    }

    /// Call it after `raft` has received a reply of this term. `acknowledged_index` is `None` for a rejection.
    pub fn record_reply(&mut self, raft: &mut RaftGroup, id: ReplicaId, acknowledged_index: Option<u64>) {
        let last_index = raft.get_last_index();
        let Some((follower, progress)) = self.get_follower_mut(raft, id) else { return };
        follower.has_replied = true;
        // `raft` ends probing only when the matched index grows, which it cannot in an idle group.
        if progress.state == ReplicationState::Probe
            && acknowledged_index == Some(progress.matched_index)
            && acknowledged_index == Some(last_index)
        {
            raft.start_replication(id);
        }
    }

    /// Call it after a change of the follower's progress.
    pub fn update_window(&mut self, raft: &mut RaftGroup, id: ReplicaId) {
        let last_index = raft.get_last_index();
        let Some((follower, progress)) = self.get_follower_mut(raft, id) else { return };
        let is_live = progress.state == ReplicationState::Replicate
            && if follower.is_live { !progress.is_window_full } else { progress.next_index > last_index };
        follower.is_absent &= progress.state != ReplicationState::Replicate;
        if std::mem::replace(&mut follower.is_live, is_live) != is_live {
            raft.set_window(id, if is_live { LIVE_WINDOW } else { 1 });
        }
    }

    /// Forgets what the follower has acknowledged: its disk may have been rolled back.
    pub fn reset_progress(&mut self, raft: &mut RaftGroup, id: ReplicaId, is_absent: bool) {
        let Some((follower, _)) = self.get_follower_mut(raft, id) else { return };
        let Follower { retention, next_start_ms, .. } = *follower;
        *follower = Follower { is_absent, retention, next_start_ms, ..Follower::default() };
        raft.reset_progress(id);
    }

    pub fn receive_absent(&mut self, raft: &mut RaftGroup, id: ReplicaId) {
        if self.get_follower_mut(raft, id).is_some_and(|(_, progress)| progress.state != ReplicationState::Snapshot) {
            self.reset_progress(raft, id, true);
        }
    }

    /// Pauses replication for a snapshot.
    pub fn begin_snapshot(&mut self, raft: &mut RaftGroup, id: ReplicaId, applied_index: u64, now_ms: u64) {
        let retention = Retention { index: applied_index, max_bytes: u64::MAX, min_lag: (u64::MAX, now_ms) };
        if let Some((follower, _)) = self.get_follower_mut(raft, id) {
            follower.retention = Some(retention);
            raft.pause_for_snapshot(id);
        }
        self.update_window(raft, id);
    }

    pub fn end_snapshot(&mut self, raft: &mut RaftGroup, id: ReplicaId, context: &mut Context) {
        self.reset_progress(raft, id, false);
        self.send_probe(raft, id, context);
    }

    /// Ends the retention for each follower that has caught up, or has stopped catching up.
    pub fn expire_retentions(&mut self, raft: &RaftGroup, now_ms: u64) {
        for (id, follower) in &mut self.by_id {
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

    /// Sends an append, which also tells the follower who leads, unless one of a catch-up is on its way.
    pub fn send_probe(&mut self, raft: &mut RaftGroup, id: ReplicaId, context: &Context) {
        let is_due = self.get_follower_mut(raft, id).is_some_and(|(follower, _)| {
            follower.waiting_append.is_none() && !follower.has_append_in_transit(id, context)
        });
        if is_due && !context.catch_ups.is_unanswered(raft.shard, id) && context.peers.is_reachable(id.get_node()) {
            raft.send_probe(id);
        }
    }

    /// Assumes that the appends in flight are lost.
    pub fn suspend_replication(&mut self, raft: &mut RaftGroup, id: ReplicaId) {
        let Some((follower, _)) = self.get_follower_mut(raft, id) else { return };
        (follower.stall, follower.has_replied, follower.waiting_append) = (None, false, None);
        raft.suspend_replication(id);
        self.update_window(raft, id);
    }

    /// Returns whether the follower is reachable and lacks entries or the commit index.
    pub fn tick(&mut self, raft: &mut RaftGroup, id: ReplicaId, context: &mut Context) -> bool {
        if !context.peers.is_reachable(id.get_node()) {
            self.suspend_replication(raft, id);
            return false;
        }
        let (last_index, commit_index) = (raft.get_last_index(), raft.get_commit_index());
        let Some((follower, progress)) = self.get_follower_mut(raft, id) else { return false };
        if progress.state == ReplicationState::Snapshot
            || follower.waiting_append.is_some()
            || follower.has_append_in_transit(id, context)
        {
            follower.stall = None;
            return true;
        }
        if progress.matched_index == last_index && progress.state == ReplicationState::Replicate {
            follower.stall = None;
            let lacks_commit_index = progress.commit_index < commit_index;
            if lacks_commit_index {
                self.send_probe(raft, id, context);
            }
            return lacks_commit_index;
        }
        // A follower with a long WAL queue is slow, not lossy, so the timeout is longer than a failover.
        let timeout_ms = if follower.is_live { 2 } else { 1 } * context.options.peer_timeout_ms
            + 2 * context.peers.get_round_trip_ms(id.get_node())
            + 4 * context.peers.get_header(id.get_node()).sync_latency_ms
            + follower.large_appends.map_or(0, |(_, byte_count)| byte_count / MIN_STORED_BYTES_PER_MS);
        let stall_ms = measure_stall_ms(&mut follower.stall, progress.matched_index, context.get_now_ms());
        if stall_ms >= timeout_ms {
            follower.timed_out_index = Some(progress.matched_index).filter(|index| *index < last_index);
            self.suspend_replication(raft, id);
            self.send_probe(raft, id, context);
            context.send(id.get_node(), Message::Query { shard: raft.shard, nonce: 0 });
        } else if progress.state == ReplicationState::Probe && !progress.is_paused {
            self.send_probe(raft, id, context);
        }
        self.update_window(raft, id);
        true
    }
}
