//! Keeps the last message of a staged catch-up unchanged for a receiver that needs several sessions for it.
//!
//! A [`CatchUpEnd`] describes the log at its head, so each write changes it, and a changed message cannot be
//! resumed. Once a session has ended within one, the sender stores the next one that it builds. The catch-up
//! then ends at that head, and the later writes follow as an ordinary download.

use serde::{Deserialize, Serialize};

use crate::{Position, system::SystemValue, wire::CatchUpEnd};

/// Bounds the storage. A receiver whose entry was dropped starts the message again.
const MAX_ENTRY_COUNT: usize = 4;

/// Each end with the visible position of its receiver, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PinnedEnds(Vec<(Position, CatchUpEnd)>);

impl SystemValue for PinnedEnds {}

impl PinnedEnds {
    pub(super) fn iter_ends(&self, visible_position: Position) -> impl Iterator<Item = &CatchUpEnd> {
        self.0.iter().filter(move |(position, _)| *position == visible_position).map(|(_, end)| end)
    }

    pub(super) fn insert_end(&mut self, visible_position: Position, end: CatchUpEnd) {
        if self.0.len() >= MAX_ENTRY_COUNT {
            self.0.remove(0);
        }
        self.0.push((visible_position, end));
    }
}
