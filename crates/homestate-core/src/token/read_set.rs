//! The check of whether a set of reads is still current.
//!
//! A read is current if the checking replica has no write under its selector that the reader had
//! not seen. The check scans the changes after the reader's cursor, so its cost does not depend on
//! the size of the state. Where the scan cannot decide a key, its live versions are compared.

use std::{borrow::Cow, collections::BTreeSet};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{MAX_CHANGED_KEYS, Read, ReadToken, Selector, SelectorSet, translate_lost_cursor};
use crate::{
    Knowledge, Result, Version,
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
        let mut group_points = Vec::new();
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
            match group_points.iter().rposition(|known| *known == point) {
                Some(index) => groups[index].1.push(read),
                None => {
                    groups.push((point.resolve_knowledge(view)?, vec![read]));
                    group_points.push(point);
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
    /// is below the purge horizon, or `view` lacks what the reader saw) is reported itself.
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
        let mut stale_keys = BTreeSet::new();
        if self.groups.is_empty() {
            return Ok(Vec::new());
        }
        let ignored = &ignored.iter().copied().collect();
        let (purge_horizon, current) = (get_purge_horizon(view)?, view.get_knowledge()?);
        for (knowledge, reads) in &self.groups {
            let has_prefix = reads.iter().any(|read| matches!(read.selector, Selector::Prefix(_)));
            let translated = if has_prefix { translate_lost_cursor(view, knowledge)? } else { None };
            let knowledge = translated.as_ref().unwrap_or(knowledge);
            let is_scannable = knowledge.cursor.position >= purge_horizon && has_seen(view, knowledge)?;
            let changed_keys = if is_scannable && *knowledge != current {
                find_unseen_changes(view, knowledge, reads, ignored)?
            } else {
                BTreeSet::new()
            };
            // A reupload can bring back a write that the reader had already superseded and compacted.
            let precedes_reupload = !changed_keys.is_empty() && knowledge.cursor.position < get_repair_horizon(view)?;
            for read in reads {
                match &read.selector {
                    Selector::Prefix(prefix) if !is_scannable => stale_keys.extend([prefix.clone()]),
                    Selector::Prefix(prefix) => stale_keys.extend(
                        changed_keys
                            .range(prefix.clone()..)
                            .take_while(|key| key.starts_with(prefix))
                            .take(MAX_CHANGED_KEYS)
                            .cloned(),
                    ),
                    Selector::Key { key, versions, is_absent } => {
                        let is_scannable = is_scannable && translated.is_none();
                        if is_scannable && !changed_keys.contains(key) {
                            continue;
                        }
                        // An unseen write may leave an absent item absent. A lookup costs far more than the scan.
                        let is_proven_stale = is_scannable && !is_absent && !precedes_reupload;
                        if is_proven_stale
                            || !has_versions(view, versions.iter().copied())?
                            || !is_item_current(&view.get_item(key)?, versions, *is_absent, ignored)
                        {
                            stale_keys.insert(key.clone());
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

fn find_unseen_changes(
    view: &mut (impl ItemView + ?Sized),
    knowledge: &Knowledge,
    reads: &[Read],
    ignored: &FxHashSet<Version>,
) -> Result<BTreeSet<String>> {
    let selectors = SelectorSet::for_reads(reads);
    let mut changed_keys = BTreeSet::new();
    view.scan_changes(knowledge.cursor.position, &selectors, &mut |key, version| {
        if !knowledge.unpositioned.contains(version) && !ignored.contains(&version) && !changed_keys.contains(key) {
            changed_keys.insert(key.to_owned());
        }
    })?;
    Ok(changed_keys)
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
