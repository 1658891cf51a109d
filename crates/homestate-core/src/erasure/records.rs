//! The records of a household's erasures. Each has a prefix's length and salted hash, and never the prefix.

use std::{collections::BTreeMap, sync::OnceLock};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::ErasureExtent;
use crate::{
    Position, Result, Version,
    scope_id::{KEY_PREFIX_BYTES, ScopeId},
    system,
    token::{Read, Selector, is_under_prefix},
    view::ItemView,
};

/// Followed by the name of the request.
pub const RECORD_PREFIX: &str = "\0erasure/record/";

type PrefixHash = [u8; 16];
/// The start of the hash of a prefix through one of its `/`. It is short, so that it confirms no guess of that part.
pub(super) type BranchHash = [u8; 2];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub(super) salt: u64,
    scope: Option<ScopeId>,
    /// Of the stored prefix.
    byte_count: usize,
    hash: PrefixHash,
    /// Of the first `/`. It spares the listings of other prefixes. The [`ErasureExtent`] has those of all.
    branch: Option<BranchHash>,
}

impl system::SystemValue for Erasure {}

fn hash_prefix(salt: u64, prefix: &[u8]) -> PrefixHash {
    let digest = Sha256::new().chain_update(salt.to_le_bytes()).chain_update(prefix).finalize();
    std::array::from_fn(|index| digest[index])
}

/// Hashes the first `byte_count` bytes of the stored key or prefix `name`. The empty prefix has only the default scope.
fn hash_start(salt: u64, byte_count: usize, name: &str) -> Option<PrefixHash> {
    let is_in_scope = byte_count > 0 || is_under_prefix(name.as_bytes(), "");
    Some(hash_prefix(salt, name.as_bytes().get(..byte_count).filter(|_| is_in_scope)?))
}

pub(super) fn iter_branch_hashes(salt: u64, prefix: &str) -> impl Iterator<Item = BranchHash> {
    let start = if ScopeId::from_key(prefix).is_some() { KEY_PREFIX_BYTES } else { 0 };
    prefix[start..].match_indices('/').map(move |(index, _)| {
        let [first, second, ..] = hash_prefix(salt, &prefix.as_bytes()[..=start + index]);
        [first, second]
    })
}

impl Erasure {
    pub fn new(salt: u64, prefix: &str) -> Self {
        let (hash, branch) = (hash_prefix(salt, prefix.as_bytes()), iter_branch_hashes(salt, prefix).next());
        Self { salt, scope: ScopeId::from_key(prefix), byte_count: prefix.len(), hash, branch }
    }

    pub fn has_key(&self, key: &str) -> bool {
        hash_start(self.salt, self.byte_count, key) == Some(self.hash)
    }

    /// Returns `false` only if the erased prefix does not extend `prefix`.
    fn may_extend(&self, prefix: &str) -> bool {
        self.scope == ScopeId::from_key(prefix)
            && self.byte_count > prefix.len()
            && iter_branch_hashes(self.salt, prefix).next().is_none_or(|branch| self.branch == Some(branch))
    }
}

/// The write of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoggedErasure {
    /// [`Position::MAX`] if a rewind has taken it.
    pub position: Position,
    pub version: Version,
}

#[derive(Clone, Debug)]
struct Record {
    logged: LoggedErasure,
    erasure: Erasure,
    /// The encoded [`ErasureExtent`], or empty. Few lookups need its branches.
    value: Bytes,
    branches: OnceLock<Option<Vec<BranchHash>>>,
}

impl Record {
    /// As [`Erasure::may_extend`], with the hashes of all branches if the record has them.
    fn may_extend(&self, prefix: &str) -> bool {
        let decode_branches = || system::decode_value::<ErasureExtent>(&self.value).ok()?.branches;
        self.erasure.may_extend(prefix)
            && self.branches.get_or_init(decode_branches).as_ref().is_none_or(|branches| {
                let mut hashes = iter_branch_hashes(self.erasure.salt, prefix).enumerate();
                hashes.all(|(index, hash)| branches.get(index) == Some(&hash))
            })
    }
}

/// A set of records. A lookup costs one hash for each length of a prefix.
#[derive(Clone, Debug, Default)]
pub struct Erasures {
    records: Vec<Record>,
    /// By salt and length, and then by hash: the last erasure of each prefix.
    prefixes: BTreeMap<(u64, usize), FxHashMap<PrefixHash, LoggedErasure>>,
}

impl Erasures {
    /// Returns the erasures that follow `position`. It reads no record unless the horizon does.
    pub fn load_after(view: &mut (impl ItemView + ?Sized), position: Position) -> Result<Self> {
        let mut erasures = Self::default();
        if super::get_horizon(view)? <= position {
            return Ok(erasures);
        }
        for live in view.list_items(RECORD_PREFIX, None, usize::MAX)?.iter().flat_map(|item| &item.versions) {
            let logged = LoggedErasure { position: live.position.unwrap_or(Position::MAX), version: live.version };
            if let Some(value) = live.value.as_ref().filter(|_| logged.position > position) {
                erasures.insert_record(logged, system::decode_value(value)?, value.clone());
            }
        }
        Ok(erasures)
    }

    pub fn insert(&mut self, logged: LoggedErasure, erasure: Erasure) {
        self.insert_record(logged, erasure, Bytes::new());
    }

    fn insert_record(&mut self, logged: LoggedErasure, erasure: Erasure, value: Bytes) {
        let last = self.prefixes.entry((erasure.salt, erasure.byte_count)).or_default().entry(erasure.hash);
        last.and_modify(|last| *last = logged.max(*last)).or_insert(logged);
        self.records.push(Record { logged, erasure, value, branches: OnceLock::new() });
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Returns the last erasure of a prefix of the stored key or prefix `name`.
    pub fn find_last(&self, name: &str) -> Option<LoggedErasure> {
        let found = self
            .prefixes
            .iter()
            .filter_map(|(&(salt, byte_count), hashes)| hashes.get(&hash_start(salt, byte_count, name)?));
        found.max().copied()
    }

    /// As [`Self::find_last`], but returns the prefix's hash.
    pub fn find_covering(&self, name: &str) -> Option<&Erasure> {
        let logged = self.find_last(name)?;
        self.records.iter().find(|record| record.logged == logged).map(|record| &record.erasure)
    }

    /// Returns every erasure of a prefix of `name`. It costs a hash for each record.
    pub fn iter_covering(&self, name: &str) -> impl Iterator<Item = LoggedErasure> {
        self.records.iter().filter(move |record| record.erasure.has_key(name)).map(|record| record.logged)
    }

    /// Reports whether an erasure after `position` has a prefix of `name`.
    pub fn covers(&self, name: &str, position: Position) -> bool {
        self.find_last(name).is_some_and(|logged| logged.position > position)
    }

    /// Returns `false` only if no erasure after `position` has removed a key that `read` selects.
    pub fn may_affect(&self, read: &Read, position: Position) -> bool {
        self.covers(read.get_name(), position)
            || matches!(&read.selector, Selector::Prefix(prefix)
                if self.records.iter().any(|record| record.logged.position > position && record.may_extend(prefix)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_erasures(prefixes: &[&str]) -> Erasures {
        let mut erasures = Erasures::default();
        for (position, prefix) in (10..).zip(prefixes) {
            erasures.insert(LoggedErasure { position, version: Version::default() }, Erasure::new(7, prefix));
        }
        erasures
    }

    #[test]
    fn erasure_covers_exactly_the_keys_under_its_prefix() {
        let erasures = build_erasures(&["notes/é", "a"]);
        for (key, is_covered) in [("notes/é", true), ("notes/éa", true), ("notes/è", false), ("notes/", false)] {
            assert_eq!(erasures.covers(key, 9), is_covered, "{key}");
        }
        assert!(!erasures.covers("notes/é", 10) && erasures.covers("ab", 10));
    }

    #[test]
    fn empty_prefix_covers_no_system_key_and_no_scope() {
        let (erasures, scope_prefix) = (build_erasures(&[""]), ScopeId::new(4, false).build_prefix());
        assert!(erasures.covers("a", 0));
        assert!(!erasures.covers("\0policy", 0) && !erasures.covers(&format!("{scope_prefix}a"), 0));
        assert!(!erasures.may_affect(&Read::for_prefix(&scope_prefix, false), 0));
        assert!(!build_erasures(&[&scope_prefix]).may_affect(&Read::for_prefix("", false), 0));
    }

    #[test]
    fn erasure_affects_the_listings_that_overlap_it_and_none_of_another_first_segment() {
        let erasures = build_erasures(&["notes/2026/"]);
        for (prefix, is_affected) in
            [("", true), ("no", true), ("notes/", true), ("notes/2026/a", true), ("rule/", false)]
        {
            assert_eq!(erasures.may_affect(&Read::for_prefix(prefix, false), 9), is_affected, "{prefix}");
        }
        assert!(!erasures.may_affect(&Read::for_prefix("notes/", false), 10));
    }

    #[test]
    fn record_with_branches_spares_the_listing_of_a_sibling_and_one_without_does_not() {
        let (prefix, logged) = ("rule/food/allergy", LoggedErasure { position: 10, version: Version::default() });
        let old_extent =
            ErasureExtent::new(Erasure::new(7, prefix), 9, Default::default(), Vec::new(), &Default::default());
        for (extent, has_branches) in [(old_extent.clone(), false), (old_extent.with_branches(prefix), true)] {
            let (value, mut erasures) = (system::encode_value(&extent).unwrap(), Erasures::default());
            erasures.insert_record(logged, system::decode_value(&value).unwrap(), value);
            let may_affect = |listed| erasures.may_affect(&Read::for_prefix(listed, false), 9);
            assert_eq!(["", "rule/", "rule/fo", "rule/food/", "rule/food/a"].map(may_affect), [true; 5]);
            assert_eq!(["rule/travel/", "rule/food/a/", "rule/a/b"].map(may_affect), [!has_branches; 3]);
        }
    }
}
