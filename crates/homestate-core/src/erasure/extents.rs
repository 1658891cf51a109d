//! Which writes an erasure has removed.
//!
//! A restore can lose an erasure. An intact store's report shows each version that it retired, but a damaged store's may have
//! only the record. So the record also says which writes its log had.

use serde::{Deserialize, Serialize};

use super::{
    Erasure, RECORD_PREFIX,
    records::{BranchHash, iter_branch_hashes},
};
use crate::{
    Position, Result, Version,
    item::Item,
    knowledge::{EpochHistory, VersionVector},
    system::{self, SystemValue},
    view::ItemView,
};

/// Bounds a record, which every replica keeps.
const MAX_EPOCH_COUNT: usize = 64;
const MAX_ACTOR_COUNT: usize = 256;

/// The whole value of a record. A reader that needs only the prefix decodes its first field as an [`Erasure`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureExtent {
    erasure: Erasure,
    /// The end of the erasure's log, and its last epochs. They identify the writes that a restore has kept.
    position: Position,
    epochs: EpochHistory,
    /// The last versions of the actors that wrote last, and of those that wrote under the prefix. They identify the writes that
    /// a restore has lost.
    versions: VersionVector,
    /// One for each `/` of the prefix. It is a trailer, which the records of release 0.4.0 lack.
    #[serde(skip)]
    pub(super) branches: Option<Vec<BranchHash>>,
}

impl SystemValue for ErasureExtent {
    fn append_trailer(&self, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.extend(self.branches.as_ref().map(postcard::to_stdvec).transpose()?.unwrap_or_default());
        Ok(())
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        let (extent, trailer): (Self, _) = postcard::take_from_bytes(document)?;
        Ok(Self { branches: (!trailer.is_empty()).then(|| postcard::from_bytes(trailer)).transpose()?, ..extent })
    }
}

impl ErasureExtent {
    /// `actors` has each actor's last version with its position, in the log that ends at `position`.
    pub fn new(
        erasure: Erasure,
        position: Position,
        mut epochs: EpochHistory,
        mut actors: Vec<(Position, Version)>,
    ) -> Self {
        epochs.retain_recent(position, MAX_EPOCH_COUNT);
        actors.sort_unstable();
        let versions = actors.into_iter().rev().take(MAX_ACTOR_COUNT).map(|(_, version)| version).collect();
        Self { erasure, position, epochs, versions, branches: None }
    }

    /// Adds the last write of each actor under the prefix.
    pub fn with_authors(mut self, authors: &VersionVector) -> Self {
        self.versions.extend(authors.iter());
        self
    }

    /// `prefix` is the erased one, in its stored form.
    pub fn with_branches(self, prefix: &str) -> Self {
        Self { branches: Some(iter_branch_hashes(self.erasure.salt, prefix).collect()), ..self }
    }

    pub fn get_salt(&self) -> u64 {
        self.erasure.salt
    }

    /// Returns the end of what the log with `epochs` shares with the erasure's, or 0 if the record does not show that.
    fn find_shared_position(&self, epochs: &EpochHistory) -> Position {
        let fork = epochs.find_fork(&self.epochs, self.position);
        if epochs.get_cursor(fork) == self.epochs.get_cursor(fork) { fork } else { 0 }
    }
}

/// The extents of a log's erasures, each with the end of what its log shares with this one, and the time of its record.
#[derive(Debug, Default)]
pub struct ErasedWrites(Vec<(ErasureExtent, Position, i64)>);

impl ErasedWrites {
    /// `epochs` are those of `view`. Without them the result identifies writes only by their versions.
    pub fn load(view: &mut (impl ItemView + ?Sized), epochs: Option<&EpochHistory>) -> Result<Self> {
        Ok(Self::from_items(&view.list_items(RECORD_PREFIX, None, usize::MAX)?, epochs))
    }

    /// As [`Self::load`], for the records among `items`.
    pub fn from_items(items: &[Item], epochs: Option<&EpochHistory>) -> Self {
        let extents = items.iter().flat_map(|item| &item.versions).filter_map(|live| {
            // A decoding error would repeat in each round of a merge, and block the household.
            let extent: ErasureExtent = system::decode_value(live.value.as_ref()?).ok()?;
            let position = epochs.map_or(0, |epochs| extent.find_shared_position(epochs));
            Some((extent, position, live.timestamp_ms))
        });
        Self(extents.collect())
    }

    /// Reports whether the stored `key` was erased after `time_ms`.
    pub fn has_erasure_after(&self, key: &str, time_ms: i64) -> bool {
        self.0.iter().any(|(extent, _, erased_at_ms)| time_ms < *erased_at_ms && extent.erasure.has_key(key))
    }

    pub fn iter(&self) -> impl Iterator<Item = &ErasureExtent> {
        self.0.iter().map(|(extent, ..)| extent)
    }

    /// Reports whether an erasure of the stored `key` has followed its write `version`, which may have a `position`.
    pub fn contains(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        self.0.iter().any(|(extent, shared_position, _)| {
            (extent.versions.contains(version) || position.is_some_and(|position| position <= *shared_position))
                && extent.erasure.has_key(key)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, EpochId, knowledge::Epoch};

    fn build_epochs(starts: &[(u64, Position)]) -> EpochHistory {
        let mut epochs = EpochHistory::default();
        starts.iter().for_each(|&(id, first_position)| epochs.push(Epoch { id: EpochId(id), first_position }));
        epochs
    }

    #[test]
    fn extent_has_only_the_positions_that_its_log_provably_shares() {
        let starts = Vec::from_iter((1..=100).map(|id| (id, 10 * id)));
        let extent = ErasureExtent::new(Erasure::new(7, "a"), 1005, build_epochs(&starts), Vec::new());
        let find_position = |shared_count: usize, fork: Position| {
            extent.find_shared_position(&build_epochs(&[&starts[..shared_count], &[(500, fork + 1)]].concat()))
        };
        // The record lacks the epochs before the 37th.
        assert_eq!(
            [(100, 2000), (100, 1002), (50, 503), (20, 203)].map(|(count, fork)| find_position(count, fork)),
            [1005, 1002, 503, 0]
        );
    }

    #[test]
    fn record_decodes_as_its_prefix_and_lists_the_last_actors() {
        let build_version = |actor| Version { actor: ActorId(actor), sequence: 5 };
        let actors = Vec::from_iter((1..=300).map(|actor| (actor, build_version(actor))));
        let extent = ErasureExtent::new(Erasure::new(7, "a"), 300, EpochHistory::default(), actors);
        assert_eq!(system::decode_value(&system::encode_value(&extent).unwrap()), Ok(Erasure::new(7, "a")));
        let erased = ErasedWrites(vec![(extent, 0, 0)]);
        let later = Version { sequence: 6, ..build_version(300) };
        let writes = [("ab", build_version(300)), ("b", build_version(300)), ("ab", later), ("ab", build_version(1))];
        assert_eq!(writes.map(|(key, version)| erased.contains(key, version, None)), [true, false, false, false]);
    }
}
