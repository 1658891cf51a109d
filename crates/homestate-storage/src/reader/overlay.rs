//! Finds what the unindexed tail has done to a key or to the keys under a prefix.
//!
//! System keys are folded into a sorted map when a lookup needs one of the new records. A gate commit only looks up a
//! key that no record has, which a set of hashes shows. User keys are found by scanning the key columns, until the scans
//! have cost as much as folding them would.

use std::{borrow::Cow, collections::BTreeMap, ops::Bound};

use homestate_core::token::is_under_prefix;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::LogCache;
use crate::{
    Result,
    format::{file::FileSet, key_filter::KeyHash, lazy_record::KeyKinds, manifest::TableKind, table::BlockCaching},
    index::{IndexCursor, versions::KeyChange},
};

/// Relative costs, roughly in nanoseconds.
const SCAN_COST_PER_RECORD: usize = 40;
const SCAN_COST_PER_WRITE: usize = 3;
const FOLD_COST_PER_WRITE: usize = 400;
const ENTRY_MEMORY_BYTES: usize = 224;
const HASH_MEMORY_BYTES: usize = 10;

/// Most keys are inline, so that a search does not miss the processor's cache at each comparison.
type Key = SmallVec<[u8; 64]>;
pub type KeyChanges = BTreeMap<Key, KeyChange>;

#[derive(Default)]
pub struct Overlay {
    changes: KeyChanges,
    /// The tail records that `changes` reflects.
    record_count: usize,
    key_bytes: usize,
    /// The cost of the scans since `changes` was last extended.
    scan_cost: usize,
    /// Of the system keys in the `hashed_count` records that follow those of `changes`.
    hashes: FxHashSet<KeyHash>,
    hashed_count: usize,
}

impl Overlay {
    pub fn get_memory_bytes(&self) -> usize {
        self.changes.len() * ENTRY_MEMORY_BYTES + self.key_bytes + self.hashes.capacity() * HASH_MEMORY_BYTES
    }
}

#[derive(Clone, Copy)]
pub enum KeyRange<'a> {
    Key(&'a str),
    /// The keys under `prefix` that are at least `start`.
    Prefix {
        prefix: &'a str,
        start: &'a str,
    },
}

impl<'a> KeyRange<'a> {
    pub fn iter_matches(self, changes: &'a KeyChanges) -> impl Iterator<Item = (&'a Key, &'a KeyChange)> {
        let (Self::Key(start) | Self::Prefix { start, .. }) = self;
        let range = changes.range::<[u8], _>((Bound::Included(start.as_bytes()), Bound::Unbounded));
        range.take_while(move |(key, _)| self.matches(key))
    }

    fn matches(self, key: &[u8]) -> bool {
        match self {
            Self::Key(expected_key) => key == expected_key.as_bytes(),
            Self::Prefix { prefix, start } => is_under_prefix(key, prefix) && key >= start.as_bytes(),
        }
    }
}

impl LogCache {
    /// Returns a map that has all of the tail's changes to the keys that `filter` selects, and a
    /// cursor over the index that they apply to. For one user key, the deferred writes come between the two.
    pub(super) fn open_keys(
        &mut self,
        filter: KeyRange<'_>,
        caching: BlockCaching,
    ) -> Result<(Cow<'_, KeyChanges>, IndexCursor, &mut FileSet)> {
        let (KeyRange::Key(name) | KeyRange::Prefix { prefix: name, .. }) = filter;
        let kind = TableKind::for_key(name);
        let hash = if let KeyRange::Key(key) = filter { Some(KeyHash::new(key.as_bytes())) } else { None };
        if kind == TableKind::UserKeys && hash.is_none() {
            self.load_deferred_records()?;
        }
        // A scan for a page would collect most of the keys, which is as much work as folding them.
        let is_page = matches!(filter, KeyRange::Prefix { prefix, start } if prefix.is_empty() || start != prefix);
        let is_unchanged = match hash {
            Some(hash) if kind == TableKind::SystemKeys => !self.may_have_unfolded_key(hash)?,
            _ => false,
        };
        if !is_unchanged {
            self.update_overlay(kind, !is_page)?;
        }
        let files = &mut self.files;
        let cursor = IndexCursor::open(files, &self.manifest.runs, kind, caching)?;
        let overlay = if kind == TableKind::SystemKeys { &mut self.system_overlay } else { &mut self.user_overlay };
        if is_unchanged || overlay.record_count == self.tail.len() {
            return Ok((Cow::Borrowed(&overlay.changes), cursor, files));
        }
        let folded_changes = filter.iter_matches(&overlay.changes);
        let mut changes: KeyChanges = folded_changes.map(|(key, change)| (key.clone(), change.clone())).collect();
        for record in &mut self.tail[overlay.record_count..] {
            if hash.is_none_or(|hash| record.may_contain(hash)) && record.load_keys(files)?.may_contain(name) {
                for (position, entry) in record.find_entries(|_, key| filter.matches(key)) {
                    get_or_insert_change(&mut changes, entry.header.key).push(position, &entry);
                }
            }
        }
        overlay.scan_cost += changes.len() * FOLD_COST_PER_WRITE;
        Ok((Cow::Owned(changes), cursor, files))
    }

    /// Returns `false` only if no record after those of the system overlay writes the key of `hash`.
    fn may_have_unfolded_key(&mut self, hash: KeyHash) -> Result<bool> {
        let overlay = &mut self.system_overlay;
        for record in &mut self.tail[overlay.record_count + overlay.hashed_count..] {
            record.load_writes(&mut self.files, KeyKinds::System)?;
            let writes = record.iter_writes(KeyKinds::System);
            overlay.hashes.extend(writes.map(|(_, entry)| KeyHash::new(entry.header.key.as_bytes())));
            overlay.hashed_count += 1;
        }
        Ok(overlay.hashes.contains(&hash))
    }

    /// Extends the overlay of `kind` over the whole tail, unless `may_scan` and a scan is cheaper.
    fn update_overlay(&mut self, kind: TableKind, may_scan: bool) -> Result<()> {
        let is_system = kind == TableKind::SystemKeys;
        let overlay = if is_system { &mut self.system_overlay } else { &mut self.user_overlay };
        let records = &mut self.tail[overlay.record_count..];
        if !is_system && may_scan {
            let write_count: usize = records.iter().map(|record| record.versions.get_write_count()).sum();
            overlay.scan_cost += records.len() * SCAN_COST_PER_RECORD + write_count * SCAN_COST_PER_WRITE;
            if overlay.scan_cost < write_count * FOLD_COST_PER_WRITE {
                return Ok(());
            }
            overlay.scan_cost = 0;
        }
        (overlay.hashes, overlay.hashed_count) = Default::default();
        let kinds = if is_system { KeyKinds::System } else { KeyKinds::User };
        for record in records {
            record.load_writes(&mut self.files, kinds)?;
            for (position, entry) in record.iter_writes(kinds) {
                let key_count = overlay.changes.len();
                get_or_insert_change(&mut overlay.changes, entry.header.key).push(position, &entry);
                overlay.key_bytes += (overlay.changes.len() - key_count) * entry.header.key.len();
            }
            overlay.record_count += 1;
        }
        Ok(())
    }
}

fn get_or_insert_change<'a>(changes: &'a mut KeyChanges, key: &str) -> &'a mut KeyChange {
    changes.entry(Key::from_slice(key.as_bytes())).or_default()
}
