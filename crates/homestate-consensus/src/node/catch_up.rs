//! Congestion control for the log that a node sends to followers that are catching up.
//!
//! When a zone returns, every shard has such a follower. Sent at once, their appends would fill the node's link, and delay
//! its heartbeats and live appends until leaders fail over. So they share one window, which shrinks when the round trip of
//! the live packets grows. A follower that its group needs for a quorum does not wait.

use std::collections::{BTreeMap, VecDeque};

use super::{context::Context, replica::Replica, replicas::Replicas};
use crate::{METADATA_SHARD, ReplicaId, ShardId};

/// The window halves while the round trip exceeds its recent minimum by this much.
const MAX_QUEUE_DELAY_MS: u64 = 50;
/// That minimum is over this time, so a round trip that stays longer slows a catch-up for no longer.
const BASELINE_MS: u64 = 10_000;
/// An append counts as lost after this long without a reply.
const REPLY_TIMEOUT_MS: u64 = 500;

#[derive(Default)]
pub(super) struct CatchUpWindow {
    /// The followers that have a waiting append, and some that had one.
    waiting: VecDeque<(ShardId, ReplicaId)>,
    /// When each unanswered append was sent.
    sent_times_ms: BTreeMap<(ShardId, ReplicaId), u64>,
    /// How many appends may be unanswered, beyond the first.
    extra_count: usize,
    /// Since the window last grew. A queue shows in the round trip only once packets have passed it, so growth awaits them.
    reply_count: usize,
    /// The round trip at each recent tick, with its time.
    round_trips_ms: VecDeque<(u64, u64)>,
}

impl CatchUpWindow {
    pub fn enqueue_follower(&mut self, shard: ShardId, id: ReplicaId) {
        self.waiting.push_back((shard, id));
    }

    pub fn is_unanswered(&self, shard: ShardId, id: ReplicaId) -> bool {
        self.sent_times_ms.contains_key(&(shard, id))
    }

    pub fn record_reply(&mut self, shard: ShardId, id: ReplicaId) {
        self.reply_count += usize::from(self.sent_times_ms.remove(&(shard, id)).is_some());
    }

    pub fn tick(&mut self, round_trip_ms: u64, now_ms: u64) {
        self.sent_times_ms.retain(|_, sent_ms| now_ms - *sent_ms < REPLY_TIMEOUT_MS + 2 * round_trip_ms);
        while self.round_trips_ms.pop_front_if(|(time_ms, _)| now_ms - *time_ms >= BASELINE_MS).is_some() {}
        self.round_trips_ms.push_back((now_ms, round_trip_ms));
        let is_idle = self.waiting.is_empty() && self.sent_times_ms.is_empty();
        if is_idle || self.round_trips_ms.iter().any(|(_, past_ms)| round_trip_ms > past_ms + MAX_QUEUE_DELAY_MS) {
            (self.extra_count, self.reply_count) = (self.extra_count / 2, 0);
        } else if !self.waiting.is_empty() && self.reply_count > self.extra_count {
            (self.extra_count, self.reply_count) = (self.extra_count + 1, 0);
        }
    }
}

impl Replica {
    /// Sends the waiting appends outside the window if the live followers no longer form a quorum.
    pub fn send_appends_needed_for_quorum(&mut self, context: &mut Context) {
        if self.membership.has_quorum(|voter| self.is_member_ready(voter)) {
            return;
        }
        for follower in self.followers.by_id.values_mut() {
            if let Some(message) = follower.waiting_append.take() {
                follower.send_in_background(*message, context);
            }
        }
    }
}

impl Replicas {
    /// Sends the waiting appends for which the window has room, the oldest first.
    pub fn send_catch_up_appends(&mut self, context: &mut Context) {
        while context.catch_ups.sent_times_ms.len() <= context.catch_ups.extra_count
            && let Some((shard, id)) = context.catch_ups.waiting.pop_front()
        {
            let follower = self.get_mut(&shard).and_then(|replica| replica.followers.by_id.get_mut(&id));
            // A node with a full disk drops the append without a reply, so it would occupy the window until its timeout.
            if let Some(follower) = follower
                && let Some(message) = follower.waiting_append.take()
                && (shard == METADATA_SHARD || !context.has_full_disk(id.get_node()))
            {
                context.catch_ups.sent_times_ms.insert((shard, id), context.get_now_ms());
                follower.send_in_background(*message, context);
            }
        }
    }
}
