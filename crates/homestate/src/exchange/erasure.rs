//! When a session applies erasures to its store.

use homestate_core::Position;

use super::Event;
use crate::{Result, Store};

#[derive(Debug, Default)]
pub(super) struct ErasureProgress {
    /// The end of the log at the last search for erasures.
    checked_position: Option<Position>,
    /// An erasure was applied, and the refusals of the held actions that name its keys may have followed.
    is_truncation_due: bool,
    /// The cloud has sent [`homestate_core::wire::Message::EraseStore`].
    pub is_store_erasure_due: bool,
}

impl ErasureProgress {
    pub fn apply_erasures(&mut self, store: &Store, position: Position) -> Result<()> {
        if self.checked_position != Some(position)
            && let Some(has_applied) = store.apply_erasures()?
        {
            self.checked_position = Some(position);
            self.is_truncation_due |= has_applied;
        }
        Ok(())
    }

    pub fn finish_step(&mut self, store: &Store, events: &[Event]) -> Result<()> {
        if self.is_truncation_due && events.contains(&Event::SyncCompleted) {
            self.is_truncation_due = false;
            store.truncate_wal()?;
        }
        Ok(())
    }
}
