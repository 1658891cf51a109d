//! Decides when a peer may discard a staged catch-up that it cannot resume.
//!
//! Two senders that always did so would never finish. The cloud always may, and so may the first peer. Each further
//! takeover by a peer needs one more attempt in a row that finds the catch-up unchanged. So a sender that keeps
//! delivering finishes however slow it is, one that has left delays a peer by a few attempts, and no clock is needed.

use serde::{Deserialize, Serialize};

use crate::Cursor;

/// The attempts of all peers since the replica's visible log last changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Takeovers {
    head: Cursor,
    takeover_count: u32,
    /// The end of the staged catch-up at the last attempt, if that was refused.
    staged_end: Option<Cursor>,
    /// The later attempts that have found the same `staged_end`.
    unchanged_count: u32,
}

impl Takeovers {
    /// Returns whether the peer may discard the catch-up from `head` to `staged_end`.
    pub(crate) fn record_attempt(&mut self, head: Cursor, staged_end: Cursor) -> bool {
        if self.head != head {
            *self = Self { head, ..Self::default() };
        }
        let is_unchanged = self.staged_end.replace(staged_end) == Some(staged_end);
        self.unchanged_count = if is_unchanged { self.unchanged_count + 1 } else { 0 };
        let is_allowed = self.unchanged_count >= self.takeover_count;
        if is_allowed {
            *self = Self { head, takeover_count: self.takeover_count + 1, ..Self::default() };
        }
        is_allowed
    }
}
