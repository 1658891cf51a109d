//! Finds this device's recent commits that a newly received write contests.
//!
//! [`WriteHeader::contests`] is the rule, as at the authority. It is applied to superseded writes too. A sender may
//! omit those, so a write also contests if it supersedes a version that this replica never received.

mod acknowledgements;
mod moved_commits;
mod refusals;

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    DeviceId, Knowledge, Position, Version,
    batch::{Operation, WriteHeader},
    contract::{ACTION_PREFIX, ActionId, ActionRecord, Submission, get_record, have_stores_coexisted},
    knowledge::VersionVector,
    restore::{self, Reuploads},
    token::{Read, SeenCommits, Selector},
    view::ItemView,
};
use rustc_hash::FxHashSet;

use self::{
    acknowledgements::{Acknowledgements, Acknowledger, is_reply_inherited},
    moved_commits::MovedCommits,
    refusals::Refusals,
};
use super::{
    entry::LocalTime,
    own_actors::{delete_own_actors, is_write_of_copy, list_gate_actors, recover_own_actors},
    watch_index::{SelectorId, Watch, WatchIndex, has_watch, list_watches, read_watch, visit_unseen_watches},
};
use crate::{Result, StoreTransaction, store::Rewind};

const CHECKED_POSITION_DOCUMENT: &str = "action/checked-position";
/// Bounds the writes that the next process checks again.
const MAX_UNSAVED_WRITES: u64 = 16_384;

pub(super) struct Watches {
    index: WatchIndex,
    /// Every write through this position has been compared with every watch.
    checked_position: Position,
    /// No write under a watched read lies between it and `received_position`. `None` in a store of version 1.
    saved_position: Option<Position>,
    /// So has every write without a position that this covers.
    checked_unpositioned: VersionVector,
    /// The cursor at the last check. A gap in the log before it may come from this store's own compaction.
    received_position: Position,
    /// The gated commits that were received since the last check. This device's own writes so far had not seen them.
    new_gated_watches: Vec<Watch>,
    /// The replica showed several stores of this device at the last check.
    had_several_stores: bool,
    /// See [`MovedCommits::unlocated_commits`].
    has_unlocated_commits: bool,
    refusals: Refusals,
    pub acknowledger: Acknowledger,
}

/// A received write that may fall under a watched read.
struct Change {
    key: String,
    /// Its `key` is empty.
    header: WriteHeader<'static>,
    position: Option<Position>,
    /// Present if a reupload brought it. A greater `read_position` is then of a lost log.
    fork: Option<Position>,
    /// Another store of this device has made it.
    is_from_copy: bool,
}

impl Watches {
    pub fn load(transaction: &mut StoreTransaction<'_>) -> Result<Self> {
        let index = WatchIndex::load(transaction)?;
        let head = transaction.get_knowledge()?.cursor.position;
        let saved_position: Option<Position> = transaction.read_document(CHECKED_POSITION_DOCUMENT)?;
        let checked_position = if index.is_empty() { head } else { saved_position.unwrap_or(0).min(head) };
        // The last process may have ended between storing a download and checking it.
        let received_position = if saved_position.is_some() { checked_position } else { head };
        let checked_unpositioned = VersionVector::default();
        Ok(Self {
            index,
            checked_position,
            saved_position,
            checked_unpositioned,
            received_position,
            new_gated_watches: Vec::new(),
            had_several_stores: false,
            has_unlocated_commits: !MovedCommits::load(transaction)?.unlocated_commits.is_empty(),
            refusals: Refusals::load(transaction)?,
            acknowledger: Acknowledger::default(),
        })
    }

    /// Starts watching the reads of a committed action, or keeps those of a refused one.
    pub fn add_action(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
        record: &ActionRecord,
        now: LocalTime,
    ) -> Result<()> {
        if submission.reads.groups.is_empty() {
            return Ok(());
        }
        let build_watch = || Watch {
            request_id: submission.request_id.clone(),
            reads: submission.reads.clone(),
            position: record.position,
            is_gated: record.decided_at_ms.is_some(),
            committed_at: now,
        };
        let watch = build_watch();
        if record.get_commit().is_none() {
            return self.refusals.add_watch(transaction, submission, watch);
        }
        if self.has_passed_fork_of_commit(transaction, submission, record)? {
            self.refusals.add_watch(transaction, submission, build_watch())?;
        }
        self.index.remove_expired(transaction, now)?;
        self.insert_watch(transaction, &watch)?;
        // The reader of a local commit has seen whatever was checked, or the commit would have been refused.
        if watch.is_gated {
            self.checked_unpositioned = VersionVector::default();
            self.new_gated_watches.push(watch);
        }
        Ok(())
    }

    /// Reports whether the position of `record` is of a lost log whose fork precedes the last check.
    fn has_passed_fork_of_commit(
        &self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
        record: &ActionRecord,
    ) -> Result<bool> {
        if record.decided_at_ms.is_none() || !record.precedes_restore(transaction)? {
            return Ok(false);
        }
        let Some(fork) = restore::get_restore_position(transaction)? else { return Ok(false) };
        let id = ActionId::new(&submission.request_id, transaction.get_store().get_principal().device);
        let versions = transaction.get_item(&id.build_key(ACTION_PREFIX))?.versions;
        let is_kept = versions.iter().all(|live| live.position.is_some_and(|position| position <= fork))
            && get_record(transaction, &id)?.is_some_and(|stored| stored.get_commit().is_some());
        Ok(!is_kept && fork <= record.position && fork < self.checked_position)
    }

    fn insert_watch(&mut self, transaction: &StoreTransaction<'_>, watch: &Watch) -> Result<()> {
        let is_first = self.index.is_empty();
        self.index.insert_watch(transaction, watch)?;
        if is_first {
            delete_own_actors(transaction)?;
        }
        transaction.get_local_actor().map_or(Ok(()), |actor| transaction.record_own_actor(actor))?;
        self.checked_position = self.checked_position.min(watch.position);
        self.save_position(transaction, is_first)
    }

    /// Adds the watches that a restore or a repair of the store has lost.
    pub fn add_lost_watches(&mut self, transaction: &mut StoreTransaction<'_>, mut watches: Vec<Watch>) -> Result<()> {
        watches.sort_by_key(|watch| watch.position);
        let Some(oldest) = watches.first() else { return Ok(()) };
        watches.iter().try_for_each(|watch| self.insert_watch(transaction, watch))?;
        self.index.sort_local_watches(transaction)?;
        recover_own_actors(transaction, oldest.position)?;
        self.checked_unpositioned = VersionVector::default();
        self.save_position(transaction, true)
    }

    /// Watches a resubmitted commit whose watch a restore or a repair of the store has lost. Returns whether it had.
    pub fn recover_watch(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
        record: &ActionRecord,
        now: LocalTime,
    ) -> Result<bool> {
        let Some(read) = submission.reads.iter().next() else { return Ok(false) };
        let is_lost = record.get_commit().is_some_and(|commit| !commit.contest.is_contested())
            // The position of such a record may be in a lost log.
            && !record.precedes_restore(transaction)?
            && !has_watch(transaction, &submission.request_id, read)?;
        if is_lost {
            // The device's own writes are compared only when the decision arrives.
            let new_watch_count = self.new_gated_watches.len();
            self.add_action(transaction, submission, record, now)?;
            self.new_gated_watches.truncate(new_watch_count);
            self.checked_unpositioned = VersionVector::default();
            self.save_position(transaction, true)?;
        }
        Ok(is_lost)
    }

    /// Returns the request ids of the newly contested actions, and stops watching them.
    pub fn take_contested(&mut self, transaction: &mut StoreTransaction<'_>, now: LocalTime) -> Result<Vec<String>> {
        let Knowledge { cursor, unpositioned } = transaction.get_knowledge()?;
        let (mut contested, mut has_changes) = (Vec::new(), false);
        let new_watches = std::mem::take(&mut self.new_gated_watches);
        if transaction.is_reuploading() {
            return Ok(contested);
        }
        self.index.remove_expired(transaction, now)?;
        if let Some(rewind) = self.take_rewind(transaction)? {
            let (fork, rewound) = (rewind.fork, &rewind.versions);
            (self.checked_position, self.received_position) = (self.checked_position.min(fork), cursor.position);
            let (mut changes, _) = self.collect_changes(transaction, cursor.position, false)?;
            changes.retain(|change| change.get_sort_position() <= fork || !rewound.contains(change.header.version));
            contested = self.move_lost_watches(transaction, rewind, &changes, now)?;
            contested.extend(self.remove_contested(transaction, &changes, now)?);
            has_changes = true;
        } else if !self.index.is_empty() {
            self.recheck_for_new_copy(transaction)?;
            let (changes, own_changes) = self.collect_changes(transaction, cursor.position, !new_watches.is_empty())?;
            has_changes = changes.iter().any(|change| change.position.is_some());
            contested = self.move_unlocated_watches(transaction, &changes, now)?;
            contested.extend(self.remove_contested(transaction, &changes, now)?);
            for watch in new_watches {
                if !contested.contains(&watch.request_id)
                    && has_concurrent_own_write(transaction, &watch, &own_changes)?
                {
                    contested.push(watch.request_id);
                }
            }
        }
        for (watch, lost_position) in self.refusals.take_committed(transaction, now)? {
            if !contested.contains(&watch.request_id) {
                contested.extend(self.add_reported_watch(transaction, watch, lost_position, now)?);
            }
            has_changes = true;
        }
        (self.checked_position, self.received_position) = (cursor.position, cursor.position);
        self.checked_unpositioned = unpositioned;
        self.save_position(transaction, has_changes)?;
        Ok(contested)
    }

    /// A new copy's writes arrive ahead of its record, and count as this store's until then.
    fn recheck_for_new_copy(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        let device = transaction.get_store().get_principal().device;
        let has_several_stores = have_stores_coexisted(transaction, device, Position::MAX)?;
        if !std::mem::replace(&mut self.had_several_stores, has_several_stores) && has_several_stores {
            self.checked_position = self.saved_position.into_iter().fold(self.checked_position, Position::min);
        }
        Ok(())
    }

    /// Returns the restore that has lost positions of the watches since the last check. A store that knew a commit only
    /// from the gate's reply may have had no log to rewind.
    fn take_rewind(&self, transaction: &mut StoreTransaction<'_>) -> Result<Option<Rewind>> {
        let rewind = transaction.take_rewind()?;
        if self.index.is_empty() || rewind.is_some() {
            return Ok(rewind.filter(|_| !self.index.is_empty()));
        }
        let Some(fork) = restore::get_restore_position(transaction)?.filter(|fork| self.checked_position <= *fork)
        else {
            return Ok(None);
        };
        let device = transaction.get_store().get_principal().device;
        // The gate commits nothing during a hold, whatever the clocks say.
        let is_held = restore::get_awaited_devices(transaction)?.is_some();
        for (_, watch) in list_watches(transaction)?.into_iter().filter(|(_, watch)| watch.position >= fork) {
            if let Some(record) = get_record(transaction, &ActionId::new(&watch.request_id, device))?
                && ((watch.is_gated && is_held) || record.precedes_restore(transaction)?)
            {
                return Ok(Some(Rewind { fork, ..Rewind::default() }));
            }
        }
        Ok(None)
    }

    /// Removes the watches that `changes` contest, and returns their request ids, oldest first.
    fn remove_contested(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        changes: &[Change],
        now: LocalTime,
    ) -> Result<Vec<String>> {
        let filter = self.index.load_filter(transaction)?;
        let mut groups = BTreeMap::<SelectorId, Vec<&Change>>::new();
        for change in changes {
            let selectors = filter.iter_selectors(change.key.as_bytes());
            selectors.for_each(|selector| groups.entry(selector).or_default().push(change));
        }
        let mut candidates = BTreeMap::<u64, Vec<&[&Change]>>::new();
        let has_reupload = changes.iter().any(|change| change.fork.is_some());
        let seen = if has_reupload { SeenCommits::load(transaction)? } else { SeenCommits::default() };
        for (&selector, group) in &groups {
            // A reuploaded write may have read a log that left this one before the fork of its reupload.
            let read_positions = group.iter().flat_map(|Change { header, fork, .. }| {
                [Some(header.read_position), *fork, seen.find_fork(header.version)]
            });
            let oldest_read = read_positions.flatten().fold(Position::MAX, Position::min);
            let last_position = group.iter().map(|change| change.get_sort_position()).fold(0, Position::max);
            visit_unseen_watches(transaction, selector, oldest_read, last_position, |_, id| {
                candidates.entry(id).or_default().push(group);
                Ok(true)
            })?;
        }
        let mut contested = Vec::new();
        if candidates.is_empty() {
            return Ok(contested);
        }
        let mut moved = MovedCommits::load(transaction)?;
        moved.load_seen_commits(transaction)?;
        let (keys, mut cache) = (changes.iter().map(|change| change.key.as_bytes()).collect(), None);
        for (id, groups) in candidates {
            let Some(watch) = read_watch(transaction, id)? else { continue };
            if watch.is_expired(now) {
                self.index.remove_watch(transaction, id, &watch)?;
            } else if is_contested(
                transaction,
                &watch,
                &moved,
                groups.into_iter().flatten().copied(),
                &keys,
                &mut cache,
            )? {
                self.index.remove_watch(transaction, id, &watch)?;
                contested.push(watch.request_id);
            }
        }
        Ok(contested)
    }

    /// Returns the other stores' unchecked writes that may fall under a watched read. One that supersedes an omitted
    /// version has the `read_position` 0. With `includes_own`, the second list has this store's.
    fn collect_changes(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        head: Position,
        includes_own: bool,
    ) -> Result<(Vec<Change>, Vec<Change>)> {
        let device = transaction.get_store().get_principal().device;
        let (mut changes, mut own_changes, mut device_changes) = (Vec::new(), Vec::new(), Vec::new());
        let filter = self.index.load_filter(transaction)?;
        let (after, is_watched) = (self.checked_position, |key: &[u8]| filter.iter_selectors(key).next().is_some());
        let write_count =
            transaction.scan_headers(after, &self.checked_unpositioned, is_watched, |header, position| {
                let changes = if header.device == device { &mut device_changes } else { &mut changes };
                let key = header.key.to_owned();
                let header = WriteHeader { key: "", supersedes: header.supersedes.clone(), ..*header };
                changes.push(Change { key, header, position, fork: None, is_from_copy: false });
            })?;
        let mut copy_actors = BTreeMap::new();
        for mut change in device_changes {
            let version = change.header.version;
            change.is_from_copy = match copy_actors.get(&version.actor) {
                Some(&is_from_copy) => is_from_copy,
                None => is_write_of_copy(transaction, version, change.position)?,
            };
            copy_actors.insert(version.actor, change.is_from_copy);
            if change.is_from_copy {
                changes.push(change);
            } else if includes_own {
                own_changes.push(change);
            }
        }
        if !changes.is_empty() {
            let reuploads = Reuploads::load(transaction)?;
            for change in &mut changes {
                change.fork = change.position.and_then(|position| reuploads.find_fork(position));
            }
            // A write that the gate had made for this device no longer has the epoch of its position as its actor.
            if let Some(fork) =
                changes.iter().filter(|change| change.is_from_copy).filter_map(|change| change.fork).min()
            {
                let gate_actors = list_gate_actors(transaction, fork)?;
                changes.retain(|change| !gate_actors.contains(&change.header.version.actor));
            }
        }
        if write_count != head.saturating_sub(after) {
            let is_new = |change: &&mut Change| change.position > Some(self.received_position);
            mark_omitted_versions(transaction, changes.iter_mut().filter(is_new).collect(), self.received_position)?;
        }
        Ok((changes, own_changes))
    }

    /// With `has_changes`, the next process would take what this store has compacted since for omitted writes.
    fn save_position(&mut self, transaction: &StoreTransaction<'_>, has_changes: bool) -> Result<()> {
        let is_recent = |saved: Position| (saved..saved + MAX_UNSAVED_WRITES).contains(&self.checked_position);
        if !self.index.is_empty() && (has_changes || !self.saved_position.is_some_and(is_recent)) {
            transaction.write_document(CHECKED_POSITION_DOCUMENT, &self.checked_position)?;
            self.saved_position = Some(self.checked_position);
        }
        Ok(())
    }
}

impl Change {
    fn build_header(&self) -> WriteHeader<'_> {
        WriteHeader { key: &self.key, ..self.header.clone() }
    }

    fn contests(&self, device: DeviceId, watch: &Watch, commit_position: Position) -> bool {
        let header = self.build_header();
        // No write of a copy has the device `CLOUD`, so none is exempt as the submitter's.
        let device = if self.is_from_copy { DeviceId::CLOUD } else { device };
        watch.reads.groups.iter().any(|(knowledge, reads)| {
            !knowledge.unpositioned.contains(header.version) && header.contests(device, reads, commit_position)
        })
    }

    /// A write without a position follows the whole log.
    fn get_sort_position(&self) -> Position {
        self.position.unwrap_or(Position::MAX)
    }
}

/// Sets the `read_position` to 0 in each change that supersedes a version that is not in the log and that no watch read.
fn mark_omitted_versions(
    transaction: &mut StoreTransaction<'_>,
    changes: Vec<&mut Change>,
    received_position: Position,
) -> Result<()> {
    let superseded = changes.iter().flat_map(|change| change.header.supersedes.iter().copied());
    // A device's own delete marker has the sequence 0, and is never sent.
    let mut omitted: FxHashSet<Version> = superseded.filter(|version| version.sequence > 0).collect();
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
    let (catch_up_start, known_versions) = transaction.read_catch_up_start()?;
    let mut examined_ids = FxHashSet::default();
    for change in changes {
        let has_omitted = |omitted: &FxHashSet<_>| change.header.supersedes.iter().any(|old| omitted.contains(old));
        if has_omitted(&omitted) {
            let selector = SelectorId::for_key(change.key.as_bytes());
            visit_unseen_watches(transaction, selector, 0, Position::MAX, |transaction, id| {
                if examined_ids.insert(id)
                    && let Some(watch) = read_watch(transaction, id)?
                {
                    watch.reads.iter().flat_map(get_read_versions).for_each(|version| _ = omitted.remove(version));
                }
                Ok(has_omitted(&omitted))
            })?;
        }
        if has_omitted(&omitted) {
            change.header.read_position = 0;
            let is_known = |old: Version| {
                checked_versions.contains(old)
                    || (change.position > Some(catch_up_start) && known_versions.contains(old))
            };
            // An omitted write that is new to this store may be a put, which changes the read of an absent key.
            if change.header.operation == Operation::Delete
                && change.header.supersedes.iter().any(|old| omitted.contains(old) && !is_known(*old))
            {
                change.header.operation = Operation::Put;
            }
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

/// Reports whether the gate decided `watch` without one of the `own_changes` that this store had saved by then.
fn has_concurrent_own_write(
    transaction: &mut StoreTransaction<'_>,
    watch: &Watch,
    own_changes: &[Change],
) -> Result<bool> {
    for change in own_changes.iter().filter(|change| change.get_sort_position() > watch.position) {
        // No change has the device `CLOUD`, so none is exempt as the submitter's.
        if change.contests(DeviceId::CLOUD, watch, watch.position + 1)
            && !transaction.is_requested_write(change.header.version, change.header.device, change.position)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `cache` is shared by the calls with the same `changed_keys`, which include those of `changes`.
fn is_contested<'a>(
    transaction: &mut StoreTransaction<'_>,
    watch: &Watch,
    moved: &MovedCommits,
    changes: impl Iterator<Item = &'a Change>,
    changed_keys: &BTreeSet<&[u8]>,
    cache: &mut Option<Acknowledgements>,
) -> Result<bool> {
    let device = transaction.get_store().get_principal().device;
    let is_contested_by = |change: &Change, commit_position| {
        change.contests(device, watch, moved.translate_position(device, watch, commit_position, change))
    };
    let changes = Vec::from_iter(changes.filter(|change| change.get_sort_position() > watch.position));
    let mut commit_position = watch.get_commit().find_position(transaction)?;
    if watch.is_gated {
        let includes_copies = !is_reply_inherited(transaction, &ActionId::new(&watch.request_id, device))?
            || have_stores_coexisted(transaction, device, watch.position)?;
        let mut changes = changes.iter().filter(|change| includes_copies || !change.is_from_copy);
        return Ok(changes.any(|change| is_contested_by(change, commit_position)));
    }
    let acknowledgements = match cache.take().filter(|known| known.start_position <= watch.position) {
        Some(known) => cache.insert(known),
        None => cache.insert(Acknowledgements::scan_writes(transaction, watch.position, changed_keys)?),
    };
    commit_position =
        acknowledgements.find_commit_position(&watch.request_id).into_iter().fold(commit_position, Position::min);
    // A store that was copied after the commit has it without a position. No older store was.
    let copy_position = if acknowledgements.is_inherited(&watch.request_id) { watch.position } else { Position::MAX };
    let includes_copies = have_stores_coexisted(transaction, device, copy_position)?;
    for change in changes.into_iter().filter(|change| includes_copies || !change.is_from_copy) {
        if is_contested_by(change, commit_position)
            && !acknowledgements.covers_write(transaction, &watch.request_id, &change.header, change.position)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
