//! The check of whether a set of reads is still current.
//!
//! A read is current if the checking replica has no write under its selector that the reader had
//! not seen. The check scans the changes after the oldest cursor once, so its cost does not depend on
//! the size of the state. Where the scan cannot decide a key, its live versions are compared.

use std::{borrow::Cow, collections::hash_map::Entry};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{MAX_CHANGED_KEYS, Read, ReadToken, Selector, translate_lost_cursor, unseen_changes::UnseenChanges};
use crate::{
    Knowledge, Position, Result, Version,
    erasure::Erasures,
    item::Item,
    system::{get_purge_horizon, get_repair_horizon},
    view::ItemView,
};

/// The declared reads of an action, grouped so that each distinct knowledge is stored once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadSet {
    pub groups: Vec<(Knowledge, Vec<Read>)>,
}

impl ReadSet {
    /// Fails if a token is of another household. A read that `view` cannot interpret is stale.
    pub fn from_tokens(view: &mut (impl ItemView + ?Sized), tokens: &[ReadToken]) -> Result<Self> {
        let mut groups: Vec<(Knowledge, Vec<Read>)> = Vec::new();
        let mut group_indexes = FxHashMap::<_, usize>::default();
        for token in tokens {
            let mut read = token.read.clone();
            if !token.point.check_origin(view)? {
                // A key's versions would be compared, and an absent key is absent in any household.
                read.selector = Selector::Prefix(read.get_name().to_owned());
            }
            let mut point = Cow::Borrowed(&token.point);
            if !token.is_last_page_covered_by(view)? {
                point.to_mut().invalidate();
            }
            match group_indexes.entry(point) {
                Entry::Occupied(entry) => groups[*entry.get()].1.push(read),
                Entry::Vacant(entry) => {
                    groups.push((entry.key().resolve_knowledge(view)?, vec![read]));
                    entry.insert(groups.len() - 1);
                }
            }
        }
        Ok(Self { groups })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.groups.iter().flat_map(|(_, reads)| reads)
    }

    /// Returns, in order, up to [`MAX_CHANGED_KEYS`] keys that changed since they were read. An
    /// empty result means that every read is current. A prefix that cannot be checked (its cursor
    /// is below the purge horizon or an erasure, or `view` lacks what the reader saw) is reported itself.
    pub fn find_stale_keys(&self, view: &mut (impl ItemView + ?Sized)) -> Result<Vec<String>> {
        self.find_stale_keys_except(view, &[])
    }

    /// As [`Self::find_stale_keys`], treating the `ignored` writes as seen by the reader. This is
    /// the recheck of a committed action, which must ignore the action's own writes.
    pub fn find_stale_keys_except(
        &self,
        view: &mut (impl ItemView + ?Sized),
        ignored: &[Version],
    ) -> Result<Vec<String>> {
        Ok(self.find_changes(view, ignored)?.into_iter().map(|(key, _)| key).collect())
    }

    /// As [`Self::find_stale_keys_except`], with the position of each key's last unseen write if the scan has found one.
    pub(crate) fn find_changes(
        &self,
        view: &mut (impl ItemView + ?Sized),
        ignored: &[Version],
    ) -> Result<Vec<(String, Option<Position>)>> {
        if self.groups.is_empty() {
            return Ok(Vec::new());
        }
        let ignored = &ignored.iter().copied().collect();
        let (purge_horizon, current) = (get_purge_horizon(view)?, view.get_knowledge()?);
        let mut groups = Vec::with_capacity(self.groups.len());
        for (knowledge, reads) in &self.groups {
            let has_prefix = reads.iter().any(|read| matches!(read.selector, Selector::Prefix(_)));
            let translated = if has_prefix { translate_lost_cursor(view, knowledge)? } else { None };
            let knowledge = translated.as_ref().unwrap_or(knowledge);
            let is_scannable = knowledge.cursor.position >= purge_horizon && has_seen(view, knowledge)?;
            groups.push((translated, is_scannable));
        }
        let mut scanned_reads = Vec::new();
        for ((knowledge, reads), (translated, is_scannable)) in self.groups.iter().zip(&groups) {
            let knowledge = translated.as_ref().unwrap_or(knowledge);
            if *is_scannable && *knowledge != current {
                scanned_reads.extend(reads.iter().map(|read| (read, knowledge)));
            }
        }
        let mut changes = UnseenChanges::scan_log(view, scanned_reads, ignored)?;
        let repair_horizon = if changes.has_key_writes() { get_repair_horizon(view)? } else { 0 };
        let mut stale_keys = std::mem::take(&mut changes.listed_keys);
        let cursors = self
            .groups
            .iter()
            .zip(&groups)
            .map(|((own, _), (translated, _))| translated.as_ref().unwrap_or(own).cursor);
        let erasures = Erasures::load_after(view, cursors.map(|cursor| cursor.position).min().unwrap_or_default())?;
        for ((knowledge, reads), (translated, is_scannable)) in self.groups.iter().zip(groups) {
            let position = translated.as_ref().unwrap_or(knowledge).cursor.position;
            for read in reads {
                let is_scannable = is_scannable && (erasures.is_empty() || !erasures.may_affect(read, position));
                match &read.selector {
                    Selector::Prefix(prefix) => stale_keys.extend((!is_scannable).then(|| (prefix.clone(), None))),
                    Selector::Key { key, versions, is_absent } => {
                        let is_scannable = is_scannable && translated.is_none();
                        let unseen_position = changes.find_unseen_write(key, knowledge);
                        if is_scannable && unseen_position.is_none() {
                            continue;
                        }
                        // A reupload can bring back a write that the reader had already superseded and compacted.
                        let precedes_reupload = knowledge.cursor.position < repair_horizon;
                        // An unseen write may leave an absent item absent. A lookup costs far more than the scan.
                        let is_proven_stale = is_scannable && !is_absent && !precedes_reupload;
                        if is_proven_stale
                            || !has_versions(view, versions.iter().copied())?
                            || !is_item_current(&view.get_versions(key)?, versions, *is_absent, ignored)
                        {
                            stale_keys.insert(key.clone(), unseen_position.filter(|_| is_proven_stale));
                        }
                    }
                }
            }
        }
        Ok(stale_keys.into_iter().take(MAX_CHANGED_KEYS).collect())
    }
}

/// Reports whether `view` has every write that `knowledge` covers.
pub fn has_seen(view: &mut (impl ItemView + ?Sized), knowledge: &Knowledge) -> Result<bool> {
    Ok(has_versions(view, knowledge.unpositioned.iter())? && view.contains_cursor(knowledge.cursor)?)
}

/// Reports whether `view` has received each of `versions`, live or superseded.
pub(super) fn has_versions(
    view: &mut (impl ItemView + ?Sized),
    versions: impl Iterator<Item = Version>,
) -> Result<bool> {
    for version in versions {
        if view.get_highest_sequence(version.actor)? < version.sequence {
            return Ok(false);
        }
    }
    Ok(true)
}

fn is_item_current(item: &Item, versions: &[Version], was_absent: bool, ignored: &FxHashSet<Version>) -> bool {
    let live_versions = item.versions.iter().map(|live| &live.version);
    if live_versions.clone().any(|version| ignored.contains(version)) {
        return item.versions.iter().all(|live| {
            ignored.contains(&live.version) || versions.contains(&live.version) || (was_absent && live.value.is_none())
        });
    }
    if was_absent { item.is_absent() } else { live_versions.eq(versions) }
}
