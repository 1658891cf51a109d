//! The records of a household's erasures. Each has a prefix's length and salted hash, and never the prefix.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub(super) salt: u64,
    scope: Option<ScopeId>,
    /// Of the stored prefix.
    byte_count: usize,
    hash: PrefixHash,
    /// Two bytes of the hash of the prefix through its first `/`. They spare the listings of other prefixes.
    branch: Option<[u8; 2]>,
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

fn hash_branch(salt: u64, prefix: &str) -> Option<[u8; 2]> {
    let start = if ScopeId::from_key(prefix).is_some() { KEY_PREFIX_BYTES } else { 0 };
    let [first, second, ..] = hash_prefix(salt, &prefix.as_bytes()[..=start + prefix[start..].find('/')?]);
    Some([first, second])
}

impl Erasure {
    pub fn new(salt: u64, prefix: &str) -> Self {
        let (hash, branch) = (hash_prefix(salt, prefix.as_bytes()), hash_branch(salt, prefix));
        Self { salt, scope: ScopeId::from_key(prefix), byte_count: prefix.len(), hash, branch }
    }

    pub(super) fn has_key(&self, key: &str) -> bool {
        hash_start(self.salt, self.byte_count, key) == Some(self.hash)
    }

    /// Returns `false` only if the erased prefix does not extend `prefix`.
    fn may_extend(&self, prefix: &str) -> bool {
        self.scope == ScopeId::from_key(prefix)
            && self.byte_count > prefix.len()
            && hash_branch(self.salt, prefix).is_none_or(|branch| self.branch == Some(branch))
    }
}

/// The write of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoggedErasure {
    /// [`Position::MAX`] if a rewind has taken it.
    pub position: Position,
    pub version: Version,
}

/// A set of records. A lookup costs one hash for each length of a prefix.
#[derive(Clone, Debug, Default)]
pub struct Erasures {
    records: Vec<(LoggedErasure, Erasure)>,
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
                erasures.insert(logged, system::decode_value(value)?);
            }
        }
        Ok(erasures)
    }

    pub fn insert(&mut self, logged: LoggedErasure, erasure: Erasure) {
        let last = self.prefixes.entry((erasure.salt, erasure.byte_count)).or_default().entry(erasure.hash);
        last.and_modify(|last| *last = logged.max(*last)).or_insert(logged);
        self.records.push((logged, erasure));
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

    /// Returns every erasure of a prefix of `name`. It costs a hash for each record.
    pub fn iter_covering(&self, name: &str) -> impl Iterator<Item = LoggedErasure> {
        self.records.iter().filter(move |(_, erasure)| erasure.has_key(name)).map(|(logged, _)| *logged)
    }

    /// Reports whether an erasure after `position` has a prefix of `name`.
    pub fn covers(&self, name: &str, position: Position) -> bool {
        self.find_last(name).is_some_and(|logged| logged.position > position)
    }

    /// Returns `false` only if no erasure after `position` has removed a key that `read` selects.
    pub fn may_affect(&self, read: &Read, position: Position) -> bool {
        self.covers(read.get_name(), position)
            || matches!(&read.selector, Selector::Prefix(prefix)
                if self.records.iter().any(|(logged, erasure)| logged.position > position && erasure.may_extend(prefix)))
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
}
