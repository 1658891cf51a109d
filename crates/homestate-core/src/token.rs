//! Read tokens, and the check of whether a set of reads is still current.
//!
//! A read is current if the checking replica has no write under its selector that the reader had
//! not seen. The check scans the changes after the reader's cursor, so its cost does not depend on
//! the size of the state. Where the scan cannot decide a key, its live versions are compared.

use std::{collections::BTreeSet, fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Knowledge, Position, Result, Version,
    item::{Basis, Item, LiveVersion},
    limits,
    system::{get_purge_horizon, get_repair_horizon, is_system_key},
    view::ItemView,
};

/// Starts every token, and names its format version.
const TOKEN_PREFIX: &str = "r1";
/// Bounds the keys that [`ReadSet::find_stale_keys`] reports.
pub const MAX_CHANGED_KEYS: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selector {
    Key {
        key: String,
        /// The live versions read, tombstones included, in order.
        versions: Vec<Version>,
        is_absent: bool,
    },
    Prefix(String),
}

/// One declared read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Read {
    pub selector: Selector,
    /// The item, or an item under the prefix, was in conflict.
    pub is_flagged: bool,
}

impl Read {
    /// Returns the key or the prefix.
    pub fn get_name(&self) -> &str {
        match &self.selector {
            Selector::Key { key, .. } => key,
            Selector::Prefix(prefix) => prefix,
        }
    }
}

/// What one `get` or `list` saw. Its text form is opaque and carries a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadToken {
    pub read: Read,
    pub knowledge: Knowledge,
}

impl ReadToken {
    pub fn for_item(item: &Item, knowledge: Knowledge) -> Self {
        let selector =
            Selector::Key { key: item.key.clone(), versions: item.get_version_ids(), is_absent: item.is_absent() };
        Self { read: Read { selector, is_flagged: item.is_conflict() }, knowledge }
    }

    pub fn for_prefix(prefix: &str, is_flagged: bool, knowledge: Knowledge) -> Self {
        Self { read: Read { selector: Selector::Prefix(prefix.to_owned()), is_flagged }, knowledge }
    }

    /// Returns the position of this read in the log of `view`, and the position through which the reader has missed no
    /// write to `item` if the item's versions are still those that it read.
    pub(crate) fn get_positions(
        &self,
        view: &mut (impl ItemView + ?Sized),
        item: &Item,
    ) -> Result<(Position, Position)> {
        let (cursor, head) = (self.knowledge.cursor, view.get_knowledge()?.cursor.position);
        // A cursor of a restored cloud's lost log says nothing about the positions of this one.
        let read_position = if view.contains_cursor(cursor)? { cursor.position } else { 0 };
        // An absent item may have had a delete that the reader never saw and that was purged since.
        // So may an item with a device's own delete marker, whose version (sequence 0) never changes.
        let has_local_marker = item.versions.iter().any(|live| live.version.sequence == 0);
        let is_unverifiable = (item.is_absent() || has_local_marker) && read_position < get_purge_horizon(view)?;
        Ok((read_position, if is_unverifiable { read_position } else { head }))
    }

    /// Returns the basis of a write to `item` that supersedes exactly what this read saw. The read
    /// is of the item's key or of a prefix of it, and `view` must have every version that it saw.
    pub fn get_basis(&self, view: &mut (impl ItemView + ?Sized), item: &Item) -> Result<Basis> {
        let Self { read, knowledge } = self;
        let (name, key) = (read.get_name(), &item.key);
        let build_unseen_error =
            || Error::InvalidInput(format!("the token of {name:?} names writes that this replica has not received"));
        let (read_position, cursor_position) = self.get_positions(view, item)?;
        match &read.selector {
            Selector::Key { versions, .. } if name == key => {
                for version in versions {
                    if view.get_highest_sequence(version.actor)? < version.sequence {
                        return Err(build_unseen_error());
                    }
                }
                Ok(item.get_read_basis(versions, read_position, cursor_position))
            }
            Selector::Prefix(prefix) if is_under_prefix(key.as_bytes(), prefix) => {
                if !has_seen(view, knowledge)? {
                    return Err(build_unseen_error());
                }
                let is_seen = |live: &&LiveVersion| {
                    knowledge.unpositioned.contains(live.version)
                        || live.position.is_some_and(|position| position <= read_position)
                };
                let versions: Vec<Version> = item.versions.iter().filter(is_seen).map(|live| live.version).collect();
                // With no version left, the reader may have seen one that was deleted and purged since.
                let cursor_position = if versions.is_empty() { read_position } else { cursor_position };
                Ok(item.get_read_basis(&versions, read_position, cursor_position))
            }
            _ => Err(Error::InvalidInput(format!("the token is of {name:?} and does not cover key {key:?}"))),
        }
    }
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(&(&self.read, &self.knowledge)).map_err(|_| fmt::Error)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(formatter, "{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for ReadToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(TOKEN_PREFIX)?).ok()?;
            let (document, checksum) = bytes.split_last_chunk()?;
            (crc32fast::hash(document) == u32::from_le_bytes(*checksum)).then_some(())?;
            postcard::from_bytes::<(Read, Knowledge)>(document).ok()
        };
        let (read, knowledge) = decode().ok_or_else(|| {
            Error::InvalidInput(format!(
                "read token {:?} is damaged; pass the token of a get or list unchanged",
                text.chars().take(40).collect::<String>()
            ))
        })?;
        limits::validate_prefix(read.get_name())?;
        Ok(Self { read, knowledge })
    }
}

impl Serialize for ReadToken {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ReadToken {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// The keys and prefixes that a scan looks for.
#[derive(Debug, Default)]
pub struct SelectorSet<'a> {
    pub keys: FxHashSet<&'a [u8]>,
    pub prefixes: Vec<&'a str>,
}

impl<'a> SelectorSet<'a> {
    pub fn for_reads(reads: impl IntoIterator<Item = &'a Read>) -> Self {
        let mut selectors = Self::default();
        for read in reads {
            match &read.selector {
                Selector::Key { key, .. } => selectors.keys.extend([key.as_bytes()]),
                Selector::Prefix(prefix) => selectors.prefixes.push(prefix),
            }
        }
        selectors.prefixes.sort_unstable();
        selectors.prefixes.dedup();
        selectors
    }

    /// The empty prefix matches every user key and no system key.
    #[inline]
    pub fn matches(&self, key: &[u8]) -> bool {
        self.keys.contains(key) || self.prefixes.iter().any(|prefix| is_under_prefix(key, prefix))
    }
}

/// Reports whether `key` starts with `prefix`. System keys match only a system prefix.
#[inline]
pub fn is_under_prefix(key: &[u8], prefix: &str) -> bool {
    key.starts_with(prefix.as_bytes()) && (is_system_key(prefix) || key.first() != Some(&0))
}

/// The declared reads of an action, grouped so that each distinct knowledge is stored once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadSet {
    pub groups: Vec<(Knowledge, Vec<Read>)>,
}

impl FromIterator<ReadToken> for ReadSet {
    fn from_iter<I: IntoIterator<Item = ReadToken>>(tokens: I) -> Self {
        let mut groups: Vec<(Knowledge, Vec<Read>)> = Vec::new();
        for token in tokens {
            match groups.iter_mut().rev().find(|(knowledge, _)| *knowledge == token.knowledge) {
                Some((_, reads)) => reads.push(token.read),
                None => groups.push((token.knowledge, vec![token.read])),
            }
        }
        Self { groups }
    }
}

impl ReadSet {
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
        let purge_horizon = get_purge_horizon(view)?;
        for (knowledge, reads) in &self.groups {
            let is_scannable = knowledge.cursor.position >= purge_horizon && has_seen(view, knowledge)?;
            let changed_keys =
                if is_scannable { find_unseen_changes(view, knowledge, reads, ignored)? } else { BTreeSet::new() };
            // A recovery can bring back a write that the reader had already superseded and compacted.
            let precedes_recovery = !changed_keys.is_empty() && knowledge.cursor.position < get_repair_horizon(view)?;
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
                        if is_scannable && !changed_keys.contains(key) {
                            continue;
                        }
                        // An unseen write may leave an absent item absent. A lookup costs far more than the scan.
                        let is_proven_stale = is_scannable && !is_absent && !precedes_recovery;
                        if is_proven_stale || !is_item_current(&view.get_item(key)?, versions, *is_absent, ignored) {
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
    for version in knowledge.unpositioned.iter() {
        if view.get_highest_sequence(version.actor)? < version.sequence {
            return Ok(false);
        }
    }
    view.contains_cursor(knowledge.cursor)
}

fn find_unseen_changes(
    view: &mut (impl ItemView + ?Sized),
    knowledge: &Knowledge,
    reads: &[Read],
    ignored: &[Version],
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

fn is_item_current(item: &Item, versions: &[Version], was_absent: bool, ignored: &[Version]) -> bool {
    let mut live_versions = item.versions.iter().map(|live| &live.version);
    if live_versions.clone().any(|version| ignored.contains(version)) {
        return live_versions.all(|version| ignored.contains(version) || versions.contains(version));
    }
    if was_absent { item.is_absent() } else { live_versions.eq(versions) }
}
