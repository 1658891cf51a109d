//! Finds this device's recent commits that a newly received write contests.
//!
//! [`WriteHeader::contests`](homestate_core::batch::WriteHeader::contests) is the rule, as at the authority. It is applied
//! to superseded writes too. Where the evidence is missing, the [cause](causes) is unverifiable: after a
//! [cloud restore](lost_logs), after a [loss of the reads](lost_reads), and for a write that a download has omitted.

pub(crate) mod acknowledgements;
mod causes;
mod changes;
pub(crate) mod commit_positions;
mod lost_logs;
pub(super) mod lost_reads;
mod refusals;
mod retention;
mod single_stores;

use std::{cell::LazyCell, collections::BTreeMap};

use homestate_core::{
    Knowledge, Position,
    contract::{ActionId, ActionRecord, ContestedCause, ContestingWrites, Submission, have_stores_coexisted},
    erasure::Erasures,
    knowledge::VersionVector,
    view::ItemView,
};

use self::{
    acknowledgements::Acknowledger,
    causes::Comparison,
    changes::{Change, ChangesByKey},
    refusals::Refusals,
    retention::Retention,
};
use super::{
    entry::LocalTime,
    erasure::has_erased_read,
    own_actors::{delete_own_actors, record_own_actor},
    watch_index::{SelectorId, Watch, WatchIndex, WatchKind, list_watches, read_watch, visit_unseen_watches},
};
use crate::{Result, StoreTransaction, store::rewind::is_reuploading};

const CHECKED_POSITION_DOCUMENT: &str = "action/checked-position";
/// Present until the watches have been compared with a leaf's smaller subscription.
const UNSUBSCRIPTION_DOCUMENT: &str = "action/unsubscription";
/// Bounds the writes that the next process checks again.
const MAX_UNSAVED_WRITES: u64 = 16_384;

/// The request ids of newly contested commits, each with its cause.
pub(super) type Contested = Vec<(String, ContestedCause)>;
/// By request id.
pub(super) type WritesByAction = BTreeMap<String, ContestingWrites>;

/// Call it when a leaf drops keys, whose later writes it will not see.
pub(crate) fn record_unsubscription(transaction: &StoreTransaction<'_>) -> Result<()> {
    transaction.write_document(UNSUBSCRIPTION_DOCUMENT, &())
}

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
    /// The cursor at the load, until the first step has compared the store with its guard.
    loaded_position: Option<Position>,
    /// [`super::report::read_data_loss`] at the load.
    data_loss: Option<bool>,
    erased: Contested,
    refusals: Refusals,
    retention: Retention,
    pub acknowledger: Acknowledger,
}

impl Watches {
    pub fn load(transaction: &mut StoreTransaction<'_>) -> Result<Self> {
        lost_logs::migrate_unlocated_watches(transaction)?;
        let index = WatchIndex::load(transaction)?;
        let head = transaction.get_knowledge()?.cursor.position;
        let saved_position: Option<Position> = transaction.read_document(CHECKED_POSITION_DOCUMENT)?;
        let checked_position = if index.is_empty() { head } else { saved_position.unwrap_or(0).min(head) };
        // The last process may have ended between storing a download and checking it.
        let received_position = if saved_position.is_some() { checked_position } else { head };
        Ok(Self {
            index,
            checked_position,
            saved_position,
            checked_unpositioned: VersionVector::default(),
            received_position,
            new_gated_watches: Vec::new(),
            had_several_stores: false,
            loaded_position: Some(head),
            data_loss: super::report::read_data_loss(transaction)?,
            erased: Contested::new(),
            refusals: Refusals::load(transaction)?,
            retention: Retention::default(),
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
        let mut watch = Watch {
            request_id: submission.request_id.clone(),
            reads: submission.reads.clone(),
            position: record.position,
            kind: WatchKind::for_record(record),
            committed_at: now,
            is_approximate: false,
        };
        if record.get_commit().is_none() {
            return self.refusals.add_watch(transaction, submission, watch);
        }
        let id = ActionId::new(&submission.request_id, transaction.get_store().get_principal().device);
        if let Some(fork) = lost_logs::find_fork_of_commit(transaction, &id, record)? {
            (watch.position, watch.kind) = (fork, WatchKind::Moved);
        }
        self.insert_watch(transaction, &watch)?;
        // The reader of a local commit has seen whatever was checked, or the commit would have been refused.
        if !watch.kind.is_local() {
            self.checked_unpositioned = VersionVector::default();
            self.new_gated_watches.push(watch);
        }
        Ok(())
    }

    fn insert_watch(&mut self, transaction: &StoreTransaction<'_>, watch: &Watch) -> Result<()> {
        let is_first = self.index.is_empty();
        self.index.insert_watch(transaction, watch)?;
        if is_first {
            delete_own_actors(transaction)?;
        }
        transaction.get_local_actor().map_or(Ok(()), |actor| record_own_actor(transaction, actor))?;
        self.checked_position = self.checked_position.min(watch.position);
        self.save_position(transaction, is_first)
    }

    /// Returns the newly contested actions, oldest first, and stops watching them. It adds the causes to `writes`.
    pub fn take_contested(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        now: LocalTime,
        writes: &mut WritesByAction,
    ) -> Result<Contested> {
        let Knowledge { cursor, unpositioned } = transaction.get_knowledge()?;
        if is_reuploading(transaction) {
            return Ok(Contested::new());
        }
        let (mut contested, mut new_watches) = (Contested::new(), std::mem::take(&mut self.new_gated_watches));
        let mut has_changes = self.apply_rewind(transaction)?;
        if has_changes {
            new_watches.iter_mut().try_for_each(|watch| lost_logs::locate_new_watch(transaction, watch))?;
        }
        for watch in self.refusals.take_committed(transaction, now)? {
            if list_watches(transaction)?.iter().all(|(_, known)| known.request_id != watch.request_id) {
                self.add_lost_watches(transaction, vec![watch])?;
            }
        }
        let unsubscribed = self.remove_unsubscribed(transaction, !new_watches.is_empty())?;
        if !self.index.is_empty() {
            self.recheck_for_new_copy(transaction)?;
            let (changes, own_changes) = self.collect_changes(transaction, cursor.position, !new_watches.is_empty())?;
            has_changes |= changes.iter().any(|change| change.position.is_some());
            contested = self.remove_contested(transaction, &changes, writes)?;
            if cursor.position != self.received_position {
                contested.extend(self.remove_unverifiable(transaction)?);
            }
            if !own_changes.is_empty() {
                let comparison = Comparison::load(transaction, &own_changes)?;
                for watch in new_watches {
                    let cause = comparison.find_own_cause(
                        transaction,
                        &watch,
                        &own_changes,
                        writes.entry(watch.request_id.clone()).or_default(),
                    )?;
                    contested.extend(cause.map(|cause| (watch.request_id, cause)));
                }
            }
        }
        (self.checked_position, self.received_position) = (cursor.position, cursor.position);
        self.checked_unpositioned = unpositioned;
        contested.extend(unsubscribed.into_iter().chain(self.erased.drain(..)));
        self.end_old_watches(transaction, &mut contested, now)?;
        self.index.limit_chunks(transaction)?;
        self.save_position(transaction, has_changes).map(|()| contested)
    }

    /// Removes a leaf's watches with a read that it does not hold, if it has unsubscribed or `has_new_watch`.
    fn remove_unsubscribed(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        has_new_watch: bool,
    ) -> Result<Contested> {
        let mut contested = Contested::new();
        if !transaction.get_store().is_leaf()
            || !(has_new_watch || transaction.read_document::<()>(UNSUBSCRIPTION_DOCUMENT)?.is_some())
        {
            return Ok(contested);
        }
        for (id, watch) in list_watches(transaction)? {
            if watch.reads.iter().any(|read| transaction.check_subscribed(read.get_name()).is_err()) {
                self.end_watch(transaction, id, &watch)?;
                contested.push((watch.request_id, ContestedCause::Unverifiable));
            }
        }
        transaction.delete_document(UNSUBSCRIPTION_DOCUMENT).map(|()| contested)
    }

    /// Removes the watches with a read that an erasure since has covered, or may have changed. [`Self::take_contested`]
    /// returns their commits.
    pub fn remove_erased(&mut self, transaction: &mut StoreTransaction<'_>, erasures: &Erasures) -> Result<()> {
        for (id, watch) in list_watches(transaction)? {
            if has_erased_read(&watch.reads, erasures)
                || watch.reads.iter().any(|read| erasures.may_affect(read, watch.position))
            {
                self.end_watch(transaction, id, &watch)?;
                self.erased.push((watch.request_id, ContestedCause::Unverifiable));
            }
        }
        self.refusals.remove_erased(transaction, erasures)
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

    /// Removes the watches that `changes` contest.
    fn remove_contested(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        changes: &[Change],
        writes: &mut WritesByAction,
    ) -> Result<Contested> {
        let filter = self.index.load_filter(transaction)?;
        let mut groups = BTreeMap::<SelectorId, Vec<&Change>>::new();
        for change in changes {
            let selectors = filter.iter_selectors(change.key.as_bytes());
            selectors.for_each(|selector| groups.entry(selector).or_default().push(change));
        }
        let mut candidates = BTreeMap::<u64, Vec<&[&Change]>>::new();
        for (&selector, group) in &groups {
            let oldest_read = group.iter().map(|change| change.get_oldest_read()).fold(Position::MAX, Position::min);
            let last_position = group.iter().map(|change| change.get_sort_position()).fold(0, Position::max);
            visit_unseen_watches(transaction, selector, oldest_read, last_position, |_, id| {
                candidates.entry(id).or_default().push(group);
                Ok(true)
            })?;
        }
        let mut contested = Contested::new();
        if candidates.is_empty() {
            return Ok(contested);
        }
        let mut comparison = Comparison::load(transaction, changes)?;
        let changes_by_key = LazyCell::new(|| ChangesByKey::new(changes));
        for (id, groups) in candidates {
            if let Some(watch) = read_watch(transaction, id)?
                && let covered = watch.is_large().then(|| changes_by_key.select_changes(&watch.reads))
                && let groups = covered.as_deref().map_or(groups, |covered| vec![covered])
                && let writes = writes.entry(watch.request_id.clone()).or_default()
                && let Some(cause) =
                    comparison.find_cause(transaction, &watch, groups.into_iter().flatten().copied(), writes)?
            {
                self.end_watch(transaction, id, &watch)?;
                contested.push((watch.request_id, cause));
            }
        }
        Ok(contested)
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
