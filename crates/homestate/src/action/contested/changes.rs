//! Collects the received writes that may fall under a watched read.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    knowledge::VersionVector,
    restore::Reuploads,
    token::{NEWER_READ_PREFIX, NewerReads, Read, ReadSet, Selector},
};
use rustc_hash::FxHashSet;

use super::{Watches, lost_logs::read_checked_versions};
use crate::{
    Result, StoreTransaction,
    action::{
        own_actors::{AuthorStore, find_author_store, list_gate_actors},
        watch_index::{SelectorFilter, Watch, read_watch, visit_unseen_watches},
    },
    store::catch_up_start::read_catch_up_start,
};

pub(super) struct Change {
    pub key: String,
    /// Its `key` is empty.
    pub header: WriteHeader<'static>,
    pub position: Option<Position>,
    /// Present if a reupload brought it. A greater `read_position` is then of a lost log.
    pub fork: Option<Position>,
    /// `None` for a write of another device.
    pub author_store: Option<AuthorStore>,
    /// Present if it supersedes a write that this store never received. It is what that write may have been.
    pub omitted_operation: Option<Operation>,
}

impl Change {
    pub fn may_be_from_copy(&self) -> bool {
        matches!(self.author_store, Some(AuthorStore::Copy | AuthorStore::Unknown))
    }

    /// Reports whether it changes a read of `watch`, and its author had not read through `commit_position`. The writes of
    /// `submitter` are exempt, unless they are a copy's.
    pub fn contests(&self, submitter: DeviceId, watch: &Watch, commit_position: Position) -> bool {
        self.contests_as(self.header.clone(), submitter, watch, commit_position)
    }

    /// As [`Self::contests`], for the omitted write that it supersedes, whose `read_position` is unknown.
    pub fn may_hide_contest(&self, submitter: DeviceId, watch: &Watch) -> bool {
        self.omitted_operation.is_some_and(|operation| {
            self.contests_as(WriteHeader { operation, ..self.header.clone() }, submitter, watch, Position::MAX)
        })
    }

    fn contests_as(&self, header: WriteHeader<'_>, submitter: DeviceId, watch: &Watch, position: Position) -> bool {
        let header = WriteHeader { key: &self.key, ..header };
        // No write of a copy has the device `CLOUD`, so none is exempt as the submitter's.
        let submitter = if self.may_be_from_copy() { DeviceId::CLOUD } else { submitter };
        watch.reads.groups.iter().any(|(knowledge, reads)| {
            !knowledge.unpositioned.contains(header.version) && header.contests(submitter, reads, position)
        })
    }

    /// Returns a lower bound of the position through which its author, and that of an omitted write, had read this log.
    pub fn get_oldest_read(&self) -> Position {
        let read_position = if self.omitted_operation.is_some() { 0 } else { self.header.read_position };
        self.fork.map_or(read_position, |fork| fork.min(read_position))
    }

    /// A write without a position follows the whole log.
    pub fn get_sort_position(&self) -> Position {
        self.position.unwrap_or(Position::MAX)
    }
}

/// Finds the changes under the reads of a large watch, whose selectors in the index cover further keys.
pub(super) struct ChangesByKey<'a> {
    changes: &'a [Change],
    /// Into `changes`, in order of key.
    indexes: Vec<usize>,
}

impl<'a> ChangesByKey<'a> {
    pub fn new(changes: &'a [Change]) -> Self {
        let mut indexes = Vec::from_iter(0..changes.len());
        indexes.sort_by_key(|index| &changes[*index].key);
        Self { changes, indexes }
    }

    /// Returns them in their original order.
    pub fn select_changes(&self, reads: &ReadSet) -> Vec<&'a Change> {
        let mut selected = BTreeSet::new();
        for read in reads.iter() {
            let (name, is_prefix) = (read.get_name(), matches!(read.selector, Selector::Prefix(_)));
            let start = self.indexes.partition_point(|index| self.changes[*index].key.as_str() < name);
            selected.extend(self.indexes[start..].iter().copied().take_while(|index| {
                self.changes[*index].key.strip_prefix(name).is_some_and(|suffix| is_prefix || suffix.is_empty())
            }));
        }
        selected.into_iter().map(|index: usize| &self.changes[index]).collect()
    }
}

impl Watches {
    /// Returns the other stores' unchecked writes that may fall under a watched read. With `includes_own`, the second
    /// list has this store's.
    pub(super) fn collect_changes(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        head: Position,
        includes_own: bool,
    ) -> Result<(Vec<Change>, Vec<Change>)> {
        let device = transaction.get_store().get_principal().device;
        let (mut changes, mut own_changes, mut device_changes) = (Vec::new(), Vec::new(), Vec::new());
        let filter = self.index.load_filter(transaction)?;
        let (after, mut newer_reads) = (self.checked_position, NewerReads::default());
        let is_watched =
            |key: &[u8]| key.starts_with(NEWER_READ_PREFIX.as_bytes()) || filter.iter_selectors(key).next().is_some();
        let write_count =
            transaction.scan_headers(after, &self.checked_unpositioned, is_watched, |header, position| {
                if newer_reads.add_declaration(header) {
                    return;
                }
                let changes = if header.device == device { &mut device_changes } else { &mut changes };
                let key = header.key.to_owned();
                let header = WriteHeader { key: "", supersedes: header.supersedes.clone(), ..*header };
                changes.push(Change { key, header, position, fork: None, author_store: None, omitted_operation: None });
            })?;
        let get_seen_position = newer_reads.resolve_positions(transaction)?;
        for change in changes.iter_mut().chain(&mut device_changes) {
            change.header.read_position = get_seen_position(&change.header);
        }
        let mut author_stores = BTreeMap::new();
        for mut change in device_changes {
            let version = change.header.version;
            let author_store = match author_stores.get(&version.actor) {
                Some(&author_store) => author_store,
                None => find_author_store(transaction, version, change.position)?,
            };
            author_stores.insert(version.actor, author_store);
            change.author_store = Some(author_store);
            if change.may_be_from_copy() {
                changes.push(change);
            } else if includes_own {
                own_changes.push(change);
            }
        }
        if !changes.is_empty() || !own_changes.is_empty() {
            let reuploads = Reuploads::load(transaction)?;
            for change in changes.iter_mut().chain(&mut own_changes) {
                change.fork = change.position.and_then(|position| reuploads.find_fork(position));
            }
            // A write that the gate had made for this device no longer has the epoch of its position as its actor.
            if let Some(fork) =
                changes.iter().filter(|change| change.may_be_from_copy()).filter_map(|change| change.fork).min()
            {
                let gate_actors = list_gate_actors(transaction, fork)?;
                changes.retain(|change| !gate_actors.contains(&change.header.version.actor));
            }
        }
        if write_count != head.saturating_sub(after) {
            let is_new = |change: &&mut Change| change.position > Some(self.received_position);
            let new_changes = changes.iter_mut().filter(is_new).collect();
            mark_omitted_versions(transaction, filter, new_changes, self.received_position)?;
        }
        Ok((changes, own_changes))
    }
}

/// Sets [`Change::omitted_operation`] in each change that supersedes a version that is not in the log and that no watch read.
fn mark_omitted_versions(
    transaction: &mut StoreTransaction<'_>,
    filter: &SelectorFilter,
    changes: Vec<&mut Change>,
    received_position: Position,
) -> Result<()> {
    let superseded = changes.iter().flat_map(|change| change.header.supersedes.iter().copied());
    // A device's own delete marker has the sequence 0, and is never sent.
    let mut omitted: FxHashSet<Version> = superseded.filter(|version| version.sequence > 0).collect();
    if !omitted.is_empty() {
        // This store has received these in a lost log. A reupload lacks those that were superseded.
        let lost_versions = read_checked_versions(transaction)?;
        omitted.retain(|version| !lost_versions.contains(*version));
    }
    if omitted.is_empty() {
        return Ok(());
    }
    let keys: BTreeSet<&[u8]> = changes.iter().map(|change| change.key.as_bytes()).collect();
    let is_changed = |key: &[u8]| keys.contains(key);
    // The checked writes of those keys and what they supersede, which a repair downloads again.
    let mut checked_versions = VersionVector::default();
    transaction.scan_headers(0, &VersionVector::default(), is_changed, |header, position| {
        omitted.remove(&header.version);
        if position.is_some_and(|position| position <= received_position) {
            checked_versions.extend(header.supersedes.iter().copied().chain([header.version]));
        }
    })?;
    let (catch_up_start, known_versions) = read_catch_up_start(transaction)?;
    let (mut examined_ids, mut visited_selectors, mut exhausted_selectors) =
        (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
    for change in changes {
        let has_omitted = |omitted: &FxHashSet<_>| change.header.supersedes.iter().any(|old| omitted.contains(old));
        // A large watch has the read of a key under a prefix. The second visit of a selector covers all its watches.
        for selector in filter.iter_selectors(change.key.as_bytes()) {
            if !has_omitted(&omitted) || exhausted_selectors.contains(&selector) {
                continue;
            }
            let is_exhaustive = !visited_selectors.insert(selector) && exhausted_selectors.insert(selector);
            visit_unseen_watches(transaction, selector, 0, Position::MAX, |transaction, id| {
                if examined_ids.insert(id)
                    && let Some(watch) = read_watch(transaction, id)?
                {
                    watch.reads.iter().flat_map(get_read_versions).for_each(|version| _ = omitted.remove(version));
                }
                Ok(is_exhaustive || has_omitted(&omitted))
            })?;
        }
        if has_omitted(&omitted) {
            let is_known = |old: Version| {
                checked_versions.contains(old)
                    || (change.position > Some(catch_up_start) && known_versions.contains(old))
            };
            // An omitted write that is new to this store may be a put, which changes the read of an absent key.
            let may_be_put = change.header.supersedes.iter().any(|old| omitted.contains(old) && !is_known(*old));
            change.omitted_operation = Some(if may_be_put { Operation::Put } else { change.header.operation });
        }
    }
    Ok(())
}

fn get_read_versions(read: &Read) -> &[Version] {
    match &read.selector {
        Selector::Key { versions, .. } => versions,
        Selector::Prefix(_) => &[],
    }
}
