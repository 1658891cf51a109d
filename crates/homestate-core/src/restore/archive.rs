//! What a household's authority knows about the archive.

use crate::Position;

/// A store that has had no session for this long is deactivated, so that a restore does not await it.
pub const DEFAULT_STORE_IDLE_TIMEOUT_MS: u64 = 7 * 24 * 3_600_000;

/// How much of a household's log a restore would bring back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveProgress {
    /// The cluster has no archive. Every position counts as archived, and no store is activated.
    #[default]
    Disabled,
    /// Every later restore includes this log through the position. A lower bound is safe, 0 included.
    Through(Position),
}

impl ArchiveProgress {
    /// Returns the highest position that counts as archived.
    pub fn get_position(self) -> Position {
        match self {
            Self::Disabled => Position::MAX,
            Self::Through(position) => position,
        }
    }
}
