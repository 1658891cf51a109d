//! Read tokens: what a `get` or `list` saw, and what a write that names it supersedes.

mod lost_log;
mod newer_reads;
mod point;
mod read_set;
mod selector_map;
mod text;
mod unseen_changes;

use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::selector_map::SelectorMap;
pub use self::{
    lost_log::{LostLog, translate_lost_cursor},
    newer_reads::{NEWER_READ_PREFIX, NewerReads},
    point::{JournalRange, Origin, ReadPoint},
    read_set::{ReadSet, has_seen},
};
use crate::{
    Cursor, Error, Knowledge, Position, Result, Version,
    erasure::Erasures,
    item::{CausalContext, Item, LiveVersion, OnUnread, UNKNOWN_READ_POSITION},
    scope_id::{FIRST_DEFAULT_KEY, KEY_MARKER},
    system::get_purge_horizon,
    view::ItemView,
};

/// Bounds the keys that [`ReadSet::find_stale_keys`] reports.
pub const MAX_CHANGED_KEYS: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selector {
    Key {
        key: String,
        /// The live versions read, tombstones included, in order.
        versions: SmallVec<[Version; 1]>,
        is_absent: bool,
    },
    Prefix(String),
}

/// Which of the items under its selector a read returned to its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Coverage {
    AllItems,
    /// A listing of the conflicts.
    Conflicts,
    /// A cursor of the change feed, or of a page.
    NoItems,
}

/// One declared read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub selector: Selector,
    /// The item, or an item under the prefix, was in conflict.
    pub is_flagged: bool,
    /// Only [`Coverage::AllItems`] satisfies a policy's `required_reads`.
    pub coverage: Coverage,
}

impl Read {
    pub fn for_prefix(prefix: &str, is_flagged: bool) -> Self {
        Self { selector: Selector::Prefix(prefix.to_owned()), is_flagged, coverage: Coverage::AllItems }
    }

    pub(crate) fn covers_key(&self, key: &str) -> bool {
        match &self.selector {
            Selector::Key { key: read_key, .. } => read_key == key,
            Selector::Prefix(prefix) => is_under_prefix(key.as_bytes(), prefix),
        }
    }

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
    pub point: ReadPoint,
    /// Where the last page of a list was read, if the prefix had changed since `point`. Its pages may show those changes.
    pub last_page_point: Option<Box<ReadPoint>>,
}

impl ReadToken {
    pub fn new(read: Read, point: ReadPoint) -> Self {
        Self { read, point, last_page_point: None }
    }

    /// Reports whether `view` has every write that the last page of this list may have shown.
    pub fn is_last_page_covered_by(&self, view: &mut (impl ItemView + ?Sized)) -> Result<bool> {
        self.last_page_point.as_ref().map_or(Ok(true), |point| point.is_covered_by(view))
    }

    pub fn for_item(item: &Item, point: impl Into<ReadPoint>) -> Self {
        let versions = item.versions.iter().map(|live| live.version).collect();
        let selector = Selector::Key { key: item.key.clone(), versions, is_absent: item.is_absent() };
        Self::new(Read { selector, is_flagged: item.is_conflict(), coverage: Coverage::AllItems }, point.into())
    }

    pub fn for_prefix(prefix: &str, is_flagged: bool, point: impl Into<ReadPoint>) -> Self {
        Self::new(Read::for_prefix(prefix, is_flagged), point.into())
    }

    pub fn with_coverage(mut self, coverage: Coverage) -> Self {
        self.read.coverage = coverage;
        self
    }

    /// Returns the position of this read in the log of `view`, and the position through which the reader has missed no
    /// write to `item` if the item's versions are still those that it read.
    fn get_positions(&self, view: &mut (impl ItemView + ?Sized), item: &Item) -> Result<(Position, Position)> {
        let read_position = find_read_position(view, self.point.knowledge.cursor)?.unwrap_or(UNKNOWN_READ_POSITION);
        // An absent item may have had a delete that the reader never saw and that was purged since.
        // So may an item with a device's own delete marker, whose version (sequence 0) never changes.
        let has_local_marker = item.versions.iter().any(|live| live.version.sequence == 0);
        // A listing names no versions, so it may have returned one that was erased since.
        let is_listing = matches!(self.read.selector, Selector::Prefix(_));
        let is_unverifiable = (item.is_absent() || has_local_marker)
            && (read_position < get_purge_horizon(view)?
                || (is_listing && Erasures::load_after(view, read_position)?.covers(&item.key, read_position)));
        Ok((read_position, if is_unverifiable { read_position } else { view.get_knowledge()?.cursor.position }))
    }

    /// Returns the basis of a write to `item` that supersedes exactly what this read saw. The read
    /// is of the item's key or of a prefix of it, and `view` must have every version that it saw.
    pub fn get_basis(&self, view: &mut (impl ItemView + ?Sized), item: &Item) -> Result<CausalContext> {
        let (name, key) = (self.read.get_name(), &item.key);
        let problem = if !self.point.check_origin(view)? {
            format!("the token of {name:?} is from an earlier release and names no household; read {key:?} again")
        } else if !self.read.covers_key(key) {
            format!("the token is of {name:?} and does not cover key {key:?}")
        } else if !self.is_seen_by(view)? {
            format!("the token of {name:?} names writes that this replica has not received")
        } else if let Some(mut basis) = self.find_basis(view, item)? {
            if view.get_leaf_device().is_some() {
                retain_received_versions(view, &mut basis.supersedes)?;
            }
            return Ok(basis);
        } else {
            format!("the read of {name:?} did not return key {key:?}; pass the token of a get or list")
        };
        Err(Error::InvalidInput(problem))
    }

    /// Reports whether `view` has every version that this read saw.
    pub(crate) fn is_seen_by(&self, view: &mut (impl ItemView + ?Sized)) -> Result<bool> {
        if let Selector::Key { versions, .. } = &self.read.selector {
            // A leaf drops the actors of old superseded versions.
            return Ok(read_set::has_versions(view, versions.iter().copied())?
                || (view.get_leaf_device().is_some() && self.point.is_covered_by(view)?));
        }
        for point in [&self.point].into_iter().chain(self.last_page_point.as_deref()) {
            let knowledge = translate_point(view, point)?;
            if !has_seen(view, &knowledge)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// As [`Self::get_basis`] for a read that covers the key of `item`, without checking that `view` has what the read
    /// saw. Returns `None` if the read did not return the item.
    pub(crate) fn find_basis(&self, view: &mut (impl ItemView + ?Sized), item: &Item) -> Result<Option<CausalContext>> {
        let (read_position, cursor_position) = self.get_positions(view, item)?;
        if let Selector::Key { versions, .. } = &self.read.selector {
            return Ok(Some(item.get_read_basis(versions, read_position, cursor_position)));
        }
        let knowledge = translate_point(view, &self.point)?;
        let seen_position = if view.contains_cursor(knowledge.cursor)? { knowledge.cursor.position } else { 0 };
        let is_seen = |live: &&LiveVersion| {
            knowledge.unpositioned.contains(live.version)
                || live.position.is_some_and(|position| position <= seen_position)
        };
        let versions: Vec<Version> = item.versions.iter().filter(is_seen).map(|live| live.version).collect();
        let is_returned = match self.read.coverage {
            Coverage::AllItems => true,
            Coverage::Conflicts => versions.len() >= 2,
            Coverage::NoItems => false,
        };
        Ok(is_returned.then(|| item.get_read_basis(&versions, read_position, cursor_position)))
    }
}

/// Returns what the reader at `point` had seen, in the log of `view` if a restore has lost the reader's.
fn translate_point(view: &mut (impl ItemView + ?Sized), point: &ReadPoint) -> Result<Knowledge> {
    let knowledge = point.resolve_knowledge(view)?;
    Ok(translate_lost_cursor(view, &knowledge)?.unwrap_or(knowledge))
}

/// Returns a position through which a reader at `cursor` had seen the log of `view`, if `view` can tell. The cursor may be of
/// a newer replica, or of a log that a restore has lost.
pub fn find_read_position(view: &mut (impl ItemView + ?Sized), cursor: Cursor) -> Result<Option<Position>> {
    if view.contains_cursor(cursor)? {
        return Ok(Some(cursor.position));
    }
    let head = view.get_knowledge()?.cursor;
    if cursor.epoch == head.epoch && cursor.position > head.position {
        return Ok(Some(head.position));
    }
    let translated = translate_lost_cursor(view, &Knowledge { cursor, ..Knowledge::default() })?;
    Ok(translated.map(|knowledge| knowledge.cursor.position))
}

/// Drops the `versions` that `view` lacks. One that arrives later must be live on every replica.
pub(crate) fn retain_received_versions(view: &mut (impl ItemView + ?Sized), versions: &mut Vec<Version>) -> Result<()> {
    for version in std::mem::take(versions) {
        versions.extend((version.sequence <= view.get_highest_sequence(version.actor)?).then_some(version));
    }
    Ok(())
}

/// What a request states about its writes that have no token of their own. It is no part of the request's content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BasisOptions {
    pub on_unread: OnUnread,
    /// Reads of the caller that the gate does not check, oldest first. A write supersedes what the last read of its key saw.
    pub session_reads: Arc<[ReadToken]>,
}

impl From<OnUnread> for BasisOptions {
    fn from(on_unread: OnUnread) -> Self {
        Self { on_unread, ..Self::default() }
    }
}

/// The keys and prefixes that a scan looks for.
#[derive(Debug, Default)]
pub struct SelectorSet<'a> {
    pub keys: FxHashSet<&'a [u8]>,
    /// In order, and none is under another.
    pub prefixes: Vec<&'a str>,
}

impl<'a> SelectorSet<'a> {
    /// Matches the keys of every scope, and no system key.
    pub fn for_user_keys() -> Self {
        Self { prefixes: vec!["", KEY_MARKER], ..Self::default() }
    }

    pub fn for_reads(reads: impl IntoIterator<Item = &'a Read>) -> Self {
        let (mut selectors, reads) = (Self::default(), reads.into_iter());
        selectors.keys.reserve(reads.size_hint().0);
        for read in reads {
            match &read.selector {
                Selector::Key { key, .. } => selectors.keys.extend([key.as_bytes()]),
                Selector::Prefix(prefix) => selectors.prefixes.push(prefix),
            }
        }
        Self { keys: selectors.keys, ..Self::for_prefixes(selectors.prefixes) }
    }

    pub fn for_prefixes(prefixes: impl IntoIterator<Item = &'a str>) -> Self {
        let mut selectors = Self { prefixes: prefixes.into_iter().collect(), ..Self::default() };
        selectors.prefixes.sort_unstable();
        if selectors.prefixes.first() == Some(&"") {
            selectors.prefixes.retain(|prefix| *prefix < FIRST_DEFAULT_KEY);
        }
        selectors.prefixes.dedup_by(|prefix, earlier| is_under_prefix(prefix.as_bytes(), earlier));
        selectors
    }

    /// The empty prefix matches only the keys of the default scope.
    #[inline]
    pub fn matches(&self, key: &[u8]) -> bool {
        self.keys.contains(key) || is_under_any_prefix(key, &self.prefixes)
    }
}

/// `prefixes` are those of a [`SelectorSet`].
#[inline]
pub fn is_under_any_prefix(key: &[u8], prefixes: &[impl AsRef<str>]) -> bool {
    // The prefixes of system keys and of named scopes sort between the empty prefix and its keys.
    let Some((first, others)) = prefixes.split_first() else { return false };
    let candidates = &others[..others.partition_point(|prefix| prefix.as_ref().as_bytes() <= key)];
    is_under_prefix(key, first.as_ref()) || candidates.last().is_some_and(|last| is_under_prefix(key, last.as_ref()))
}

/// Reports whether `key` starts with `prefix`. The empty prefix matches only the keys of the default scope.
#[inline]
pub fn is_under_prefix(key: &[u8], prefix: &str) -> bool {
    if prefix.is_empty() { !matches!(key.first(), Some(0 | 1)) } else { key.starts_with(prefix.as_bytes()) }
}
