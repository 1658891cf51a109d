//! Finds this device's recent commits that a newly received write contests.
//!
//! [`WriteHeader::contests`] is the rule, as at the authority. It is applied to superseded writes too. A sender may
//! omit those, so a write also contests if it supersedes a version that this replica never received.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    Knowledge, Position, Version,
    batch::WriteHeader,
    contract::{ActionId, ActionRecord, MAX_WATCHED_ACTIONS, Submission, WATCH_DURATION_MS, get_record_position},
    knowledge::VersionVector,
    token::{Read, ReadSet, Selector, is_under_prefix},
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::entry::{LocalTime, build_document_name, parse_document_id};
use crate::{Result, StoreTransaction};

pub(super) const WATCH_PREFIX: &str = "action/watch/";
const CHECKED_POSITION_DOCUMENT: &str = "action/checked-position";
/// Bounds the writes that the next process checks again.
const MAX_UNSAVED_WRITES: u64 = 16_384;

#[derive(Serialize, Deserialize)]
pub(super) struct Watch {
    pub request_id: String,
    pub kind: String,
    pub reads: ReadSet,
    /// The log prefix against which the reads were checked.
    pub position: Position,
    pub is_gated: bool,
    pub committed_at: LocalTime,
}

pub(super) struct Watches {
    /// Oldest first.
    watches: BTreeMap<u64, Watch>,
    /// Every write through this position has been compared with every watch.
    checked_position: Position,
    /// No write under a watched read lies between it and `received_position`. `None` in a store of version 1.
    saved_position: Option<Position>,
    /// So has every write without a position that this covers.
    checked_unpositioned: VersionVector,
    /// The cursor at the last check. A gap in the log before it may come from this store's own compaction.
    received_position: Position,
    selectors: WatchedSelectors,
}

/// How many reads of all watches name each key and each prefix.
#[derive(Default)]
struct WatchedSelectors {
    key_counts: FxHashMap<Box<[u8]>, u32>,
    prefix_counts: BTreeMap<String, u32>,
}

impl WatchedSelectors {
    fn add_reads(&mut self, reads: &ReadSet) {
        for read in reads.iter() {
            match &read.selector {
                Selector::Key { key, .. } => *self.key_counts.entry(key.as_bytes().into()).or_default() += 1,
                Selector::Prefix(prefix) => *self.prefix_counts.entry(prefix.clone()).or_default() += 1,
            }
        }
    }

    fn remove_reads(&mut self, reads: &ReadSet) {
        let release = |count: &mut u32| {
            *count -= 1;
            *count == 0
        };
        for read in reads.iter() {
            match &read.selector {
                Selector::Key { key, .. } if self.key_counts.get_mut(key.as_bytes()).is_some_and(release) => {
                    self.key_counts.remove(key.as_bytes());
                }
                Selector::Prefix(prefix) if self.prefix_counts.get_mut(prefix).is_some_and(release) => {
                    self.prefix_counts.remove(prefix);
                }
                _ => {}
            }
        }
    }

    fn matches(&self, key: &[u8]) -> bool {
        self.key_counts.contains_key(key) || self.prefix_counts.keys().any(|prefix| is_under_prefix(key, prefix))
    }
}

/// A received write under a watched read.
struct Change {
    key: String,
    /// Its `key` is empty.
    header: WriteHeader<'static>,
    position: Option<Position>,
}

impl Watches {
    pub fn load(transaction: &mut StoreTransaction<'_>) -> Result<Self> {
        let documents = transaction.list_documents::<Watch>(WATCH_PREFIX)?.into_iter();
        let watches: BTreeMap<_, _> =
            documents.filter_map(|(name, watch)| Some((parse_document_id(&name)?, watch))).collect();
        let head = transaction.get_knowledge()?.cursor.position;
        let saved_position: Option<Position> = transaction.read_document(CHECKED_POSITION_DOCUMENT)?;
        let oldest_position = watches.values().map(|watch| watch.position).min().unwrap_or(Position::MAX);
        let checked_position = oldest_position.max(saved_position.unwrap_or(0)).min(head);
        // The last process may have ended between storing a download and checking it.
        let received_position = if saved_position.is_some() { checked_position } else { head };
        let mut selectors = WatchedSelectors::default();
        watches.values().for_each(|watch| selectors.add_reads(&watch.reads));
        let checked_unpositioned = VersionVector::default();
        Ok(Self { watches, checked_position, saved_position, checked_unpositioned, received_position, selectors })
    }

    /// Starts watching the reads of a committed action.
    pub fn add_action(
        &mut self,
        transaction: &StoreTransaction<'_>,
        submission: &Submission,
        record: &ActionRecord,
        now: LocalTime,
    ) -> Result<()> {
        if submission.reads.groups.is_empty() || record.get_commit().is_none() {
            return Ok(());
        }
        let id = self.watches.last_key_value().map_or(0, |(id, _)| id + 1);
        while let Some(evicted_id) = self.find_evictable_watch(now) {
            self.remove_watch(transaction, evicted_id)?;
        }
        let watch = Watch {
            request_id: submission.request_id.clone(),
            kind: submission.kind.clone(),
            reads: submission.reads.clone(),
            position: record.position,
            is_gated: record.decided_at_ms.is_some(),
            committed_at: now,
        };
        transaction.write_document(&build_document_name(WATCH_PREFIX, id), &watch)?;
        self.selectors.add_reads(&watch.reads);
        self.watches.insert(id, watch);
        self.checked_position = self.checked_position.min(record.position);
        // The reader of a local commit has seen whatever was checked, or the commit would have been refused.
        if record.decided_at_ms.is_some() {
            self.checked_unpositioned = VersionVector::default();
        }
        self.save_position(transaction, false)
    }

    /// Returns an expired watch, or at the limit the oldest of the most frequent kind, so that timers displace no booking.
    fn find_evictable_watch(&self, now: LocalTime) -> Option<u64> {
        let (&oldest_id, oldest) = self.watches.first_key_value()?;
        if oldest.is_expired(now) || self.watches.len() < MAX_WATCHED_ACTIONS {
            return oldest.is_expired(now).then_some(oldest_id);
        }
        let mut kinds = BTreeMap::<&str, (usize, u64)>::new();
        self.watches.iter().for_each(|(&id, watch)| kinds.entry(&watch.kind).or_insert((0, id)).0 += 1);
        kinds.into_values().max_by_key(|&(count, id)| (count, std::cmp::Reverse(id))).map(|(_, id)| id)
    }

    /// Returns the request ids of the newly contested actions, and stops watching them.
    pub fn take_contested(&mut self, transaction: &mut StoreTransaction<'_>, now: LocalTime) -> Result<Vec<String>> {
        let Knowledge { cursor, unpositioned } = transaction.get_knowledge()?;
        let (mut contested, mut has_changes) = (Vec::new(), false);
        if self.watches.values().any(|watch| !watch.is_expired(now)) {
            let changes = self.collect_changes(transaction, cursor.position)?;
            has_changes = changes.iter().any(|change| change.position.is_some());
            let mut contested_ids = Vec::new();
            for (&id, watch) in self.watches.iter().filter(|(_, watch)| !changes.is_empty() && !watch.is_expired(now)) {
                if watch.is_contested(transaction, &changes)? {
                    contested_ids.push(id);
                    contested.push(watch.request_id.clone());
                }
            }
            contested_ids.into_iter().try_for_each(|id| self.remove_watch(transaction, id))?;
        }
        (self.checked_position, self.received_position) = (cursor.position, cursor.position);
        self.checked_unpositioned = unpositioned;
        self.save_position(transaction, has_changes)?;
        Ok(contested)
    }

    /// Returns the other devices' unchecked writes under the watched reads. One that supersedes an omitted version has
    /// the `read_position` 0.
    fn collect_changes(&self, transaction: &StoreTransaction<'_>, head: Position) -> Result<Vec<Change>> {
        let (device, mut changes) = (transaction.get_store().get_principal().device, Vec::new());
        let (after, is_watched) = (self.checked_position, |key: &[u8]| self.selectors.matches(key));
        let write_count =
            transaction.scan_headers(after, &self.checked_unpositioned, is_watched, |header, position| {
                if header.device != device {
                    let copy = WriteHeader { key: "", supersedes: header.supersedes.clone(), ..*header };
                    changes.push(Change { key: header.key.to_owned(), header: copy, position });
                }
            })?;
        let is_new = |change: &Change| change.position > Some(self.received_position);
        if write_count == head.saturating_sub(after) || !changes.iter().any(is_new) {
            return Ok(changes);
        }
        let mut omitted: FxHashSet<Version> = changes
            .iter()
            .filter(|change| is_new(change))
            .flat_map(|change| change.header.supersedes.clone())
            .collect();
        let read_versions = self.watches.values().flat_map(|watch| watch.reads.iter()).flat_map(get_read_versions);
        read_versions.for_each(|version| _ = omitted.remove(version));
        // A device's own delete marker has the sequence 0, and is never sent.
        omitted.retain(|version| version.sequence > 0);
        if !omitted.is_empty() {
            let keys: BTreeSet<&[u8]> = changes.iter().map(|change| change.key.as_bytes()).collect();
            let is_changed = |key: &[u8]| keys.contains(key);
            transaction.scan_headers(0, &VersionVector::default(), is_changed, |header, _| {
                omitted.remove(&header.version);
            })?;
        }
        for change in changes.iter_mut().filter(|change| is_new(change)) {
            if change.header.supersedes.iter().any(|version| omitted.contains(version)) {
                change.header.read_position = 0;
            }
        }
        Ok(changes)
    }

    /// With `has_changes`, the next process would take what this store has compacted since for omitted writes.
    fn save_position(&mut self, transaction: &StoreTransaction<'_>, has_changes: bool) -> Result<()> {
        let is_recent = |saved: Position| (saved..saved + MAX_UNSAVED_WRITES).contains(&self.checked_position);
        if !self.watches.is_empty() && (has_changes || !self.saved_position.is_some_and(is_recent)) {
            transaction.write_document(CHECKED_POSITION_DOCUMENT, &self.checked_position)?;
            self.saved_position = Some(self.checked_position);
        }
        Ok(())
    }

    fn remove_watch(&mut self, transaction: &StoreTransaction<'_>, id: u64) -> Result<()> {
        self.watches.remove(&id).into_iter().for_each(|watch| self.selectors.remove_reads(&watch.reads));
        transaction.delete_document(&build_document_name(WATCH_PREFIX, id))
    }
}

fn get_read_versions(read: &Read) -> &[Version] {
    match &read.selector {
        Selector::Key { versions, .. } => versions,
        Selector::Prefix(_) => &[],
    }
}

impl Watch {
    fn is_expired(&self, now: LocalTime) -> bool {
        now.estimate_age_ms(self.committed_at) > WATCH_DURATION_MS
    }

    fn is_contested(&self, transaction: &mut StoreTransaction<'_>, changes: &[Change]) -> Result<bool> {
        let device = transaction.get_store().get_principal().device;
        // A local commit is visible to others from the position of its record on.
        let commit_position = match self.is_gated {
            true => self.position + 1,
            false => {
                get_record_position(transaction, &ActionId::new(&self.request_id, device))?.unwrap_or(Position::MAX)
            }
        };
        let mut later_changes =
            changes.iter().filter(|change| change.position.is_none_or(|later| later > self.position));
        Ok(later_changes.any(|change| {
            let header = WriteHeader { key: &change.key, ..change.header.clone() };
            self.reads.groups.iter().any(|(knowledge, reads)| {
                !knowledge.unpositioned.contains(header.version) && header.contests(device, reads, commit_position)
            })
        }))
    }
}
