//! Keeps the last message of a staged catch-up unchanged for a receiver that needs several sessions for it.
//!
//! A [`CatchUpEnd`] describes the log at its head, so each write changes it, and a changed message cannot be
//! resumed. Once a session has ended within one, the sender stores the next one that it builds. The catch-up
//! then ends at that head, and the later writes follow as an ordinary download.

use serde::{Deserialize, Serialize};

use crate::{Position, system::SystemValue, wire::CatchUpEnd};

/// Bounds the storage. A receiver whose entry was dropped starts the message again.
const MAX_ENTRY_COUNT: usize = 4;
/// The entries are one item, which must fit a batch.
const MAX_ENCODED_BYTES: usize = crate::limits::MAX_TRANSACTION_BYTES;

/// Each end with the visible position of its receiver, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatchUpEndCache(Vec<(Position, CatchUpEnd)>);

impl SystemValue for CatchUpEndCache {}

impl CatchUpEndCache {
    pub(crate) fn iter_ends(&self, visible_position: Position) -> impl Iterator<Item = &CatchUpEnd> {
        self.0.iter().filter(move |(position, _)| *position == visible_position).map(|(_, end)| end)
    }

    pub(crate) fn insert_end(&mut self, visible_position: Position, end: CatchUpEnd) {
        self.0.push((visible_position, end));
        while self.0.len() > MAX_ENTRY_COUNT || self.count_encoded_bytes() > MAX_ENCODED_BYTES {
            self.0.remove(0);
        }
    }

    fn count_encoded_bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_ends_are_dropped_until_the_rest_fit_a_batch() {
        let mut pinned = CatchUpEndCache::default();
        for (visible_position, byte_count, expected_count) in
            [(1, 3 << 20, 1), (2, 3 << 20, 2), (3, 3 << 20, 2), (4, 9 << 20, 0)]
        {
            let (actors, required_writes, writes, head) = Default::default();
            let live_positions = vec![0; byte_count].into();
            pinned.insert_end(visible_position, CatchUpEnd { live_positions, actors, required_writes, writes, head });
            assert_eq!(pinned.0.len(), expected_count);
        }
    }
}
