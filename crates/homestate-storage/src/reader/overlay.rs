//! Finds what the unindexed tail has done to a key or to the keys under a prefix.
//!
//! System keys are folded into a sorted map as records arrive, because every gate commit reads
//! some. User keys are found by scanning the key columns, until the scans have cost as much as
//! folding them would.

use std::{collections::BTreeMap, ops::Bound};

use homestate_core::token::is_under_prefix;

use super::LogCache;
use crate::{Result, format::manifest::TableKind, index::versions::KeyChange};

/// Relative costs, roughly in nanoseconds.
const SCAN_COST_PER_RECORD: usize = 40;
const SCAN_COST_PER_WRITE: usize = 3;
const FOLD_COST_PER_WRITE: usize = 400;
const ENTRY_MEMORY_BYTES: usize = 192;

pub type KeyChanges = BTreeMap<Box<str>, KeyChange>;

#[derive(Default)]
pub struct Overlay {
    changes: KeyChanges,
    /// The tail records that `changes` reflects.
    record_count: usize,
    key_bytes: usize,
    /// The cost of the scans since `changes` was last extended.
    scan_cost: usize,
}

impl Overlay {
    pub fn get_memory_bytes(&self) -> usize {
        self.changes.len() * ENTRY_MEMORY_BYTES + self.key_bytes
    }

    fn iter_from<'a>(
        &'a self,
        start: &str,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a Box<str>, &'a KeyChange)> + use<'a> {
        let range = self.changes.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        range.take_while(move |(key, _)| key.starts_with(prefix))
    }
}

#[derive(Clone, Copy)]
pub enum KeyFilter<'a> {
    Key(&'a str),
    /// The keys under `prefix` that are at least `start`.
    Prefix {
        prefix: &'a str,
        start: &'a str,
    },
}

impl LogCache {
    /// Returns the tail's changes to the keys that `filter` selects.
    pub(super) fn find_tail_changes(&mut self, filter: KeyFilter<'_>) -> Result<KeyChanges> {
        let (KeyFilter::Key(name) | KeyFilter::Prefix { prefix: name, .. }) = filter;
        let overlay = self.update_overlay(TableKind::for_key(name))?;
        let clone_entry = |(key, change): (&Box<str>, &KeyChange)| (key.clone(), change.clone());
        let mut changes: KeyChanges = match filter {
            KeyFilter::Key(key) => overlay.changes.get_key_value(key).map(clone_entry).into_iter().collect(),
            KeyFilter::Prefix { prefix, start } => overlay.iter_from(start, prefix).map(clone_entry).collect(),
        };
        let first_index = overlay.record_count;
        for record in &mut self.tail[first_index..] {
            if !record.load_keys(&mut self.files)?.may_contain(name) {
                continue;
            }
            let entries = record.find_entries(|_, key| match filter {
                KeyFilter::Key(expected_key) => key == expected_key.as_bytes(),
                KeyFilter::Prefix { prefix, start } => is_under_prefix(key, prefix) && key >= start.as_bytes(),
            });
            for (position, entry) in entries {
                get_or_insert_change(&mut changes, entry.header.key).push(position, &entry);
                self.user_overlay.scan_cost +=
                    if matches!(filter, KeyFilter::Key(_)) { 0 } else { FOLD_COST_PER_WRITE };
            }
        }
        Ok(changes)
    }

    /// Extends the overlay of `kind` over the whole tail, unless a scan is cheaper.
    fn update_overlay(&mut self, kind: TableKind) -> Result<&Overlay> {
        let is_system = kind == TableKind::SystemKeys;
        let overlay = if is_system { &mut self.system_overlay } else { &mut self.user_overlay };
        let records = &mut self.tail[overlay.record_count..];
        if !is_system {
            let write_count: usize = records.iter().map(|record| record.versions.get_write_count()).sum();
            overlay.scan_cost += records.len() * SCAN_COST_PER_RECORD + write_count * SCAN_COST_PER_WRITE;
            if overlay.scan_cost < write_count * FOLD_COST_PER_WRITE {
                return Ok(overlay);
            }
            overlay.scan_cost = 0;
        }
        for record in records {
            if record.has_system_key || !is_system {
                record.load_keys(&mut self.files)?;
                for (position, entry) in record.find_entries(|_, key| (key.first() == Some(&0)) == is_system) {
                    let key_count = overlay.changes.len();
                    get_or_insert_change(&mut overlay.changes, entry.header.key).push(position, &entry);
                    overlay.key_bytes += (overlay.changes.len() - key_count) * entry.header.key.len();
                }
            }
            overlay.record_count += 1;
        }
        Ok(overlay)
    }
}

fn get_or_insert_change<'a>(changes: &'a mut KeyChanges, key: &str) -> &'a mut KeyChange {
    changes.entry(key.into()).or_default()
}
