//! Saves a third of the WAL syncs of bulk entries.
//!
//! A quorum of three needs one follower. So the leader marks a large append to the other as *surplus*, and that follower
//! writes it with its next WAL write for any group, or at its next tick. It acknowledges only after that write, as
//! always. If the first follower stalls, the commit is late by at most a tick. See `journal/reconnect-accounting.md`.

use smallvec::SmallVec;

use super::{RaftMessage, context::Context, replica::Replica};
use crate::ReplicaId;

/// An append of up to this fraction (1/n) of `max_message_bytes` commits with whichever follower is first.
const SMALL_APPEND_DIVISOR: usize = 16;
/// Followers whose round trip and latest sync together differ by no more than this are equally fast.
const DELAY_TOLERANCE_MS: u64 = 2;

impl Replica {
    /// On a leader: reports whether `append` is large, and faster followers that have every earlier entry form a quorum.
    pub fn is_append_surplus(&self, append: &RaftMessage, context: &Context) -> bool {
        let is_small = append.get_payload_bytes() <= context.options.max_message_bytes / SMALL_APPEND_DIVISOR;
        if is_small || !self.membership.witnesses.is_empty() {
            return false;
        }
        let get_delay_ms = |id: ReplicaId| {
            context.peers.get_round_trip_ms(id.get_node()) + context.peers.get_header(id.get_node()).last_sync_ms
        };
        let current_voters = self.iter_followers().filter(|(id, follower, progress)| {
            follower.is_live
                && progress.matched_index == append.position.index
                && self.membership.voters.contains(id)
                && context.peers.is_reachable(id.get_node())
                && !context.has_full_disk(id.get_node())
        });
        let delays_ms: SmallVec<[_; 4]> = current_voters.map(|(id, ..)| (id, get_delay_ms(id))).collect();
        let Some(min_delay_ms) = delays_ms.iter().map(|(_, delay_ms)| *delay_ms).min() else { return false };
        // Equally fast nodes follow in ring order, so that each leader prefers another.
        let get_rank = |id: ReplicaId, delay_ms: u64| {
            (delay_ms.max(min_delay_ms + DELAY_TOLERANCE_MS), id.get_node().wrapping_sub(context.node))
        };
        let recipient_rank = get_rank(append.to, get_delay_ms(append.to));
        let is_faster = |voter| delays_ms.iter().any(|&(id, ms)| id == voter && get_rank(id, ms) < recipient_rank);
        self.membership.has_quorum(|voter| voter == self.id || is_faster(voter))
    }
}
