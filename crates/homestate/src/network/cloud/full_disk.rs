//! Keeps a device with a full disk from downloading again what it cannot store.

use std::time::Duration;

use homestate_core::knowledge::VersionVector;

use crate::{Store, platform::FreeSpace};

/// A compaction frees pages inside the database, which the file system does not show. So an attempt is due after this time.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(15 * 60);
/// A smaller gain of free space would be filled by the first chunk.
const MIN_FREED_BYTES: u64 = 256 << 10;

/// What a store had when a session found its disk full.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct DiskState {
    free_bytes: u64,
    has_inode: bool,
    pending_writes: VersionVector,
}

impl DiskState {
    /// Returns `None` if the state is unknown.
    pub fn read(store: &Store) -> Option<Self> {
        let FreeSpace { byte_count, has_inode } = FreeSpace::read_for_directory(store.get_directory()?).ok()?;
        let pending_writes = store.read(|transaction| Ok(transaction.get_unpositioned_versions().clone())).ok()?;
        Some(Self { free_bytes: byte_count, has_inode, pending_writes })
    }

    /// Reports whether a session in the state `current` can store more, or has a new write to upload.
    pub fn allows_retry(&self, current: &Self) -> bool {
        current.free_bytes >= self.free_bytes.saturating_add(MIN_FREED_BYTES)
            || (current.has_inode && !self.has_inode)
            || !self.pending_writes.contains_all(&current.pending_writes)
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{ActorId, Version};

    use super::*;

    #[test]
    fn only_freed_space_or_a_new_write_allows_a_retry() {
        let full = DiskState { free_bytes: 4096, has_inode: false, pending_writes: VersionVector::default() };
        let pending_writes = [Version { actor: ActorId(1), sequence: 1 }].into_iter().collect();
        let states = [
            full.clone(),
            DiskState { free_bytes: 100_000, ..full.clone() },
            DiskState { free_bytes: 1 << 20, ..full.clone() },
            DiskState { has_inode: true, ..full.clone() },
            DiskState { pending_writes, ..full.clone() },
        ];
        assert_eq!(states.map(|state| full.allows_retry(&state)), [false, false, true, true, true]);
    }
}
