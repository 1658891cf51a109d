//! The versions that an action's writes have superseded.
//!
//! A dependency's write does not make its dependent's read stale, but a write that it has superseded does. Compaction drops
//! that write, so the dependency's record and the receipt of its `writes_on_success` name it.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{Position, Result, Version, item::PreparedWrite, knowledge::VersionVector, view::ItemView};

/// Bounds the size of a record. The newest are kept, since a reader has most likely seen the others.
const MAX_LISTED_REPLACEMENTS: usize = 64;

/// A version that was live when a write superseded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    /// Of the superseding write in its transaction.
    write_index: u32,
    pub version: Version,
    pub position: Option<Position>,
}

/// What the writes of one transaction have superseded. The default describes no write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacements {
    /// The last write and their count, as in [`super::Commit::writes`].
    writes: Option<(Version, u32)>,
    listed: Vec<Replacement>,
    /// The last position of a version that `listed` omits.
    pub omitted_position: Position,
    /// Covers the omitted versions that had no position.
    pub omitted_unpositioned: VersionVector,
}

impl Replacements {
    /// Call it just before `writes` are applied, and [`Self::for_versions`] afterwards.
    pub(crate) fn collect(view: &mut dyn ItemView, writes: &[PreparedWrite]) -> Result<Self> {
        let mut listed = Vec::new();
        for (write_index, write) in (0..).zip(writes).filter(|(_, write)| !write.basis.supersedes.is_empty()) {
            let versions = view.get_versions(&write.key)?.versions.into_iter();
            // A device's own delete marker has the sequence 0, and is no write.
            let replaced =
                versions.filter(|live| live.version.sequence > 0 && write.basis.supersedes.contains(&live.version));
            listed.extend(replaced.map(|live| Replacement {
                write_index,
                version: live.version,
                position: live.position,
            }));
        }
        let get_position = |replacement: &Replacement| replacement.position.unwrap_or(Position::MAX);
        listed.sort_by_key(|replacement| std::cmp::Reverse(get_position(replacement)));
        let omitted = listed.split_off(listed.len().min(MAX_LISTED_REPLACEMENTS));
        let omitted_position = omitted.iter().filter_map(|replacement| replacement.position).fold(0, Position::max);
        let unpositioned = omitted.iter().filter(|replacement| replacement.position.is_none());
        let omitted_unpositioned = unpositioned.map(|replacement| replacement.version).collect();
        Ok(Self { writes: None, listed, omitted_position, omitted_unpositioned })
    }

    pub(crate) fn for_versions(self, writes: Option<(Version, u32)>) -> Option<Box<Self>> {
        writes.map(|_| Self { writes, ..self }.into())
    }

    /// Returns the listed versions that `write` has superseded, or `None` if it is of another transaction.
    pub(crate) fn find_replaced(&self, write: Version) -> Option<impl Iterator<Item = &Replacement>> {
        let (last, count) = self.writes.filter(|(last, _)| last.actor == write.actor)?;
        let index = u64::from(count).checked_sub(last.sequence.checked_sub(write.sequence)?)?.checked_sub(1)?;
        Some(self.listed.iter().filter(move |replacement| u64::from(replacement.write_index) == index))
    }
}

/// Decodes the last field of a document, which ends before it if it has no writes or is from before 0.5.0.
pub(crate) fn deserialize_trailer<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Box<Replacements>>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}
