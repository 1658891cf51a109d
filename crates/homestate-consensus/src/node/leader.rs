//! The start and the end of a leadership, and the quorum check.

use super::{
    Message,
    adapter::{Progress, ReplicationState},
    admission::Requests,
    context::Context,
    followers::Follower,
    replica::Replica,
    transfer::Transfer,
};
use crate::{METADATA_SHARD, NodeId, ReplicaId, ShardId};

/// A leader steps down if its oldest request waits this long, although a quorum of nodes is reachable.
pub(super) const STALL_TIMEOUT_MS: u64 = 5_000;
/// The same for a leader that is not ready, and whose followers store nothing.
const UNREADY_TIMEOUT_MS: u64 = 60_000;

pub(super) struct Leadership {
    pub term: u64,
    /// Set once the first entry of the term is applied, and the node has its quorum's map.
    pub ready_since_ms: Option<u64>,
    pub requests: Requests,
    pub transfer: Option<Transfer>,
    pub next_transfer_ms: u64,
    /// Until then, the next response to an outage does not wait for a tick.
    pub urgent_until_ms: u64,
    /// The witnesses retain too much log, so proposals are refused.
    pub is_log_full: bool,
    /// While work is outstanding: the applied index and the followers' progress, and when they were first observed.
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
pub(super) fn measure_stall_ms<T: PartialEq + Copy>(stall: &mut Option<(T, u64)>, value: T, now_ms: u64) -> u64 {
    stall.take_if(|(observed, _)| *observed != value);
    now_ms - stall.get_or_insert((value, now_ms)).1
}

impl Replica {
    pub fn begin_leadership(&mut self, context: &mut Context) {
        self.leadership = Some(Box::new(Leadership {
            term: self.get_term(),
            ready_since_ms: None,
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
        let Some(state) = self.leadership.is_some().then(|| self.get_state()) else { return };
        for (removed, _) in self.followers.by_id.extract_if(.., |id, _| self.membership.has_retired(*id)) {
            let state = Some(Box::new(state.clone()));
            context.send(removed.get_node(), Message::QueryReply { shard: self.shard, nonce: 0, is_new: false, state });
        }
        for member in self.membership.iter_members().filter(|member| *member != self.id) {
            self.followers.by_id.entry(member).or_insert_with(|| {
                self.raft.set_window(member, 1);
                Follower::default()
            });
        }
        self.update_commit_rule();
    }

    pub fn iter_followers(&self) -> impl Iterator<Item = (ReplicaId, &Follower, Progress)> {
        self.followers.by_id.iter().filter_map(|(id, follower)| Some((*id, follower, self.raft.get_progress(*id)?)))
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
            && !context.has_hung_disk(id.get_node())
            && (self.shard == METADATA_SHARD || !context.has_full_disk(id.get_node()))
    }

    /// Whether every ready voter has stored that the current membership is committed. Until then, a restart may
    /// have to wait for a removed voter.
    pub fn is_membership_durable(&self, context: &Context) -> bool {
        let index = self.membership.position.index;
        self.membership_write_sequence <= context.wal.durable_sequence
            && self.iter_followers().all(|(_, follower, progress)| !follower.is_live || progress.commit_index >= index)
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
            self.followers.reset_progress(&mut self.raft, id, false);
        } else {
            self.followers.suspend_replication(&mut self.raft, id);
        }
        self.followers.send_probe(&mut self.raft, id, context);
    }

    /// Returns whether the leader has work in progress.
    pub fn tick_leader(&mut self, context: &mut Context) -> bool {
        let (now_ms, last_index) = (context.get_now_ms(), self.raft.get_last_index());
        let timeout_ms = STALL_TIMEOUT_MS + 2 * self.find_longest_round_trip_ms(context);
        let voters = || self.iter_followers().filter(|(id, ..)| self.membership.voters.contains(id));
        let awaits_link = voters().any(|(id, follower, _)| follower.has_append_in_transit(id, context));
        let awaits_snapshot = voters().any(|(.., progress)| progress.state == ReplicationState::Snapshot);
        let matched_index_sum = voters().map(|(.., progress)| progress.matched_index).sum();
        let has_quorum = self.get_counted_membership().has_quorum(|voter| context.peers.is_reachable(voter.get_node()));
        let leadership = self.leadership.as_mut().expect("checked by the caller");
        let is_waiting = self.applied_index < last_index || leadership.requests.has_barriers();
        // A leader that is not ready has no requests to fail, and may be sending the snapshot that its quorum needs.
        let (is_ready, is_applying) =
            (leadership.ready_since_ms.is_some(), self.applied_index < self.raft.get_commit_index());
        let is_timed = is_applying || is_waiting && !awaits_link && (is_ready || !awaits_snapshot);
        let (timeout_ms, replication_progress) = match is_ready || is_applying {
            true => (timeout_ms, leadership.requests.confirmed_round),
            false => (UNREADY_TIMEOUT_MS, matched_index_sum),
        };
        leadership.stall = leadership.stall.filter(|_| is_timed);
        let progress = (self.applied_index, replication_progress);
        let is_stalled = is_timed && measure_stall_ms(&mut leadership.stall, progress, now_ms) > timeout_ms;
        if is_stalled || !has_quorum {
            self.step_down(self.get_term(), context);
            return true;
        }
        let followers: Vec<_> = self.followers.by_id.keys().copied().collect();
        let mut is_active = is_waiting || leadership.requests.has_proposals();
        self.retransmit_barrier(context);
        for id in followers {
            is_active |= self.followers.tick(&mut self.raft, id, context);
        }
        self.send_appends_needed_for_quorum(context);
        is_active | self.tick_reconfiguration(context)
    }
}
