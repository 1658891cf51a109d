//! Which writes an erasure has removed.
//!
//! A restore can lose an erasure. An intact store's report shows each version that it retired, but a damaged store's may have
//! only the record. So the record also says which writes its log had. Each process is an actor, so a record lists only the
//! actors that have written since an earlier record, its *base*.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Erasure, RECORD_PREFIX,
    records::{BranchHash, iter_branch_hashes},
};
use crate::{
    Cursor, Position, Result, Version,
    item::Item,
    knowledge::{EpochHistory, VersionVector},
    system::{self, SystemValue},
    view::ItemView,
};

/// Bounds a record, which every replica keeps.
const MAX_EPOCH_COUNT: usize = 64;
/// A record lists the actors that wrote last even if its base does, because damage may destroy that.
const MIN_ACTOR_COUNT: usize = 256;
/// Keeps a record below the limit of a value.
const MAX_ACTOR_COUNT: usize = 65_536;

/// The whole value of a record. A reader that needs only the prefix decodes its first field as an [`Erasure`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureExtent {
    erasure: Erasure,
    /// The end of the erasure's log, and its last epochs. They identify the writes that a restore has kept.
    position: Position,
    epochs: EpochHistory,
    /// The last versions of the actors that wrote since `base`, and of those that wrote under the prefix. They identify the writes
    /// that a restore has lost.
    versions: VersionVector,
    /// One for each `/` of the prefix. It is a trailer, which the records of release 0.4.0 lack.
    #[serde(skip)]
    pub(super) branches: Option<Vec<BranchHash>>,
    /// The end of the log of an earlier record, whose writes all precede this erasure too. It is in the trailer.
    #[serde(skip)]
    base: Option<Cursor>,
}

impl SystemValue for ErasureExtent {
    fn append_trailer(&self, bytes: &mut Vec<u8>) -> Result<()> {
        Ok(self
            .branches
            .iter()
            .try_for_each(|branches| crate::encoding::append_document(bytes, &(branches, self.base)))?)
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        let (extent, trailer): (Self, _) = postcard::take_from_bytes(document)?;
        if trailer.is_empty() {
            return Ok(extent);
        }
        let (branches, base) = postcard::from_bytes(trailer)?;
        Ok(Self { branches: Some(branches), base, ..extent })
    }
}

impl ErasureExtent {
    /// `actors` has each actor's last version with its position, in the log that ends at `position`. `earlier` has that
    /// log's records.
    pub fn new(
        erasure: Erasure,
        position: Position,
        mut epochs: EpochHistory,
        mut actors: Vec<(Position, Version)>,
        earlier: &ErasedWrites,
    ) -> Self {
        // A record of release 0.4.0 lacks actors, and one of a lost log may list writes that this log lacks.
        let is_base =
            |extent: &&Self| extent.branches.is_some() && epochs.get_cursor(extent.position) == extent.get_end();
        let candidates = earlier.iter().filter(|extent| extent.position < position).filter(is_base);
        let base = candidates.max_by_key(|extent| extent.position).map(Self::get_end);
        let new_count = actors.iter().filter(|(position, _)| base.is_none_or(|base| *position > base.position)).count();
        epochs.retain_recent(position, MAX_EPOCH_COUNT);
        actors.sort_unstable();
        let last_actors = actors.into_iter().rev().take(new_count.clamp(MIN_ACTOR_COUNT, MAX_ACTOR_COUNT));
        let versions = last_actors.map(|(_, version)| version).collect();
        Self { erasure, position, epochs, versions, branches: None, base }
    }

    fn get_end(&self) -> Cursor {
        self.epochs.get_cursor(self.position)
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

#[derive(Debug)]
struct LoggedExtent {
    extent: ErasureExtent,
    /// The end of what its log shares with this one.
    shared_position: Position,
    erased_at_ms: i64,
    /// Otherwise it serves only as a base.
    is_selected: bool,
    /// Lower than its own index.
    base_index: Option<usize>,
}

/// The extents of a log's erasures, in the order of their positions.
#[derive(Debug, Default)]
pub struct ErasedWrites(Vec<LoggedExtent>);

impl ErasedWrites {
    /// `epochs` are those of `view`. Without them the result identifies writes only by their versions.
    pub fn load(view: &mut (impl ItemView + ?Sized), epochs: Option<&EpochHistory>) -> Result<Self> {
        Ok(Self::from_items(&view.list_items(RECORD_PREFIX, None, usize::MAX)?, epochs, |_| true))
    }

    /// As [`Self::load`], for those of the records `items` whose keys `is_selected` accepts.
    pub fn from_items(items: &[Item], epochs: Option<&EpochHistory>, is_selected: impl Fn(&str) -> bool) -> Self {
        let versions = items.iter().flat_map(|item| item.versions.iter().map(move |live| (item, live)));
        let mut extents = Vec::from_iter(versions.filter_map(|(item, live)| {
            // A decoding error would repeat in each round of a merge, and block the household.
            let extent: ErasureExtent = system::decode_value(live.value.as_ref()?).ok()?;
            let shared_position = epochs.map_or(0, |epochs| extent.find_shared_position(epochs));
            let (erased_at_ms, is_selected) = (live.timestamp_ms, is_selected(&item.key));
            Some(LoggedExtent { extent, shared_position, erased_at_ms, is_selected, base_index: None })
        }));
        extents.sort_by_key(|logged| logged.extent.position);
        for index in 0..extents.len() {
            let Some(base) = extents[index].extent.base else { continue };
            extents[index].base_index = extents[..index].iter().rposition(|earlier| earlier.extent.get_end() == base);
        }
        Self(extents)
    }

    fn iter_selected(&self) -> impl Iterator<Item = &LoggedExtent> {
        self.0.iter().filter(|logged| logged.is_selected)
    }

    /// Reports whether the stored `key` was erased after `time_ms`.
    pub fn has_erasure_after(&self, key: &str, time_ms: i64) -> bool {
        self.iter_selected().any(|logged| time_ms < logged.erased_at_ms && logged.extent.erasure.has_key(key))
    }

    pub fn iter(&self) -> impl Iterator<Item = &ErasureExtent> {
        self.iter_selected().map(|logged| &logged.extent)
    }

    /// Reports whether an erasure of the stored `key` has followed its write `version`, which may have a `position`.
    pub fn contains(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        // By index: whether that extent or one of its bases lists `version`.
        let mut are_listed = SmallVec::<[bool; 64]>::new();
        self.0.iter().any(|logged| {
            let is_listed =
                logged.extent.versions.contains(version) || logged.base_index.is_some_and(|index| are_listed[index]);
            are_listed.push(is_listed);
            logged.is_selected
                && (is_listed || position.is_some_and(|position| position <= logged.shared_position))
                && logged.extent.erasure.has_key(key)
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
        let extent =
            ErasureExtent::new(Erasure::new(7, "a"), 1005, build_epochs(&starts), Vec::new(), &Default::default());
        let find_position = |shared_count: usize, fork: Position| {
            extent.find_shared_position(&build_epochs(&[&starts[..shared_count], &[(500, fork + 1)]].concat()))
        };
        // The record lacks the epochs before the 37th.
        assert_eq!(
            [(100, 2000), (100, 1002), (50, 503), (20, 203)].map(|(count, fork)| find_position(count, fork)),
            [1005, 1002, 503, 0]
        );
    }

    fn build_version(actor: u64) -> Version {
        Version { actor: ActorId(actor), sequence: 5 }
    }

    /// Erases `prefix` in the log of `epochs`, in which the actors 1 to `position` have each written at that position.
    fn add_record(erased: &mut ErasedWrites, prefix: &str, position: Position, epochs: EpochHistory) -> usize {
        let actors = Vec::from_iter((1..=position).map(|actor| (actor, build_version(actor))));
        let extent =
            ErasureExtent::new(Erasure::new(7, prefix), position, epochs, actors, erased).with_branches(prefix);
        let value = system::encode_value(&extent).unwrap();
        assert_eq!(system::decode_value(&value), Ok(Erasure::new(7, prefix)));
        assert_eq!(system::decode_value(&value).as_ref(), Ok(&extent));
        let (actor_count, base) = (extent.versions.iter().count(), extent.base);
        let base_index = erased.0.iter().position(|earlier| Some(earlier.extent.get_end()) == base);
        erased.0.push(LoggedExtent { extent, shared_position: 0, erased_at_ms: 0, is_selected: true, base_index });
        actor_count
    }

    #[test]
    fn record_decodes_as_its_prefix_and_covers_every_actor_through_its_bases() {
        let mut erased = ErasedWrites::default();
        let actor_counts = [("c", 1000), ("d", 1300), ("a", 1301)]
            .map(|(prefix, position)| add_record(&mut erased, prefix, position, build_epochs(&[(1, 1)])));
        assert_eq!(actor_counts, [1000, 300, MIN_ACTOR_COUNT]);
        let later = Version { sequence: 6, ..build_version(1301) };
        let writes = [("ab", 1301), ("ab", 1), ("ab", 1001), ("b", 1301), ("c", 1001)];
        assert_eq!(
            writes.map(|(key, actor)| erased.contains(key, build_version(actor), None)),
            [true, true, true, false, false]
        );
        assert!(!erased.contains("ab", later, None));
    }

    #[test]
    fn record_of_a_lost_log_is_no_base() {
        let mut erased = ErasedWrites::default();
        add_record(&mut erased, "c", 1000, build_epochs(&[(1, 1)]));
        assert_eq!(add_record(&mut erased, "a", 1001, build_epochs(&[(1, 1), (2, 900)])), 1001);
    }
}
