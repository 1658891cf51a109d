//! This store's identity as an escrow holder, its standing with the rollback guard, and what it
//! knows about the authority's clock.

mod debits;
mod retention;

use std::{io, path::PathBuf};

use homestate_core::{
    DeviceId, Position,
    contract::{self, ActionId, Fingerprint, GuardedSpends, Submission},
    escrow::{self, GuardCapacity, GuardState, GuardedTransfers, HolderId, MIN_GUARDED_COMMITS},
    membership::sync_time,
    restore,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use self::debits::DebitIntent;
pub(super) use self::debits::{Debit, TransferReceipt};
use super::{
    RollbackGuard,
    clock_history::ClockHistory,
    download_count::DownloadCount,
    guard::{Candidates, FileIdentity, GuardLocation, GuardWrite, RelatedGuards, Search, related::is_first_holder},
    lost_submissions::LostSubmissions,
    report,
    unguarded_debits::{has_unguarded_debit, mark_unguarded_debit, retain_replaced_debit},
};
use crate::{
    BootTime, Error, Result, Store, StoreTransaction,
    store::integrity::completion::{read_losses, take_salvage_marker, update_document},
};

const DOCUMENT_NAME: &str = "holder";
const REPLACED_DOCUMENT_NAME: &str = "replaced_holder";
/// Has the sequence of a store that only its repair has put behind the guard, until a sync merges the guard.
const REPAIRED_DOCUMENT_NAME: &str = "repaired_sequence";
/// Has the id of a successor that has not synchronized, and the sequence that its guard has reached by then.
const UNSYNCED_DOCUMENT_NAME: &str = "unsynced_sequence";
/// Has the [`FileIdentity`] of the store's database at the last load.
const IDENTITY_DOCUMENT_NAME: &str = "database_identity";
/// Absent from a store of an earlier release until its next sync.
const ANNOUNCED_DOCUMENT_NAME: &str = "is_holder_announced";
/// The monotonic clock is assumed to lose at most one part in this many against the authority's.
pub(super) const MAX_DRIFT_DIVISOR: u64 = 1000;
/// Covers the difference between the median clocks of two leaders.
pub(super) const CLOCK_MARGIN_MS: u64 = 1000;

/// A reading of the authority's clock that was taken after the local time `requested_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClockReading {
    pub cloud_ms: i64,
    pub requested_at: BootTime,
}

impl ClockReading {
    /// Returns the time of the request by the device's wall clock, which also sets the birth times of files. That clock
    /// shows `wall_time_ms` at `now`. After a reboot it is the authority's clock, or the device's `recorded_sync_ms` if
    /// that is earlier, because a late estimate hides a copy.
    fn estimate_wall_time_ms(self, now: BootTime, wall_time_ms: i64, recorded_sync_ms: Option<i64>) -> i64 {
        match now.get_elapsed_ms(self.requested_at) {
            Some(elapsed_ms) => wall_time_ms.saturating_sub_unsigned(elapsed_ms),
            None => self.cloud_ms.saturating_add_unsigned(CLOCK_MARGIN_MS).min(recorded_sync_ms.unwrap_or(i64::MAX)),
        }
    }
}

/// The stored part of [`Holder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HolderDocument {
    pub id: HolderId,
    /// Equals the guard's sequence, unless a crash or a restore came between the two.
    sequence: u64,
    /// The guard lacks it after a crash between the two writes.
    last_commit: Option<Fingerprint>,
    /// No action record through this position has an effect that the store has forgotten. `None`
    /// until the first sync of a new device.
    pub audited_position: Option<Position>,
    /// When the last exchange began that a quorum confirmed.
    pub confirmed_at: Option<BootTime>,
    pub clock_reading: Option<ClockReading>,
    /// The cloud closed a session because this device was removed.
    pub is_removed: bool,
}

impl HolderDocument {
    fn find_guard(&self, transaction: &mut StoreTransaction<'_>, candidates: &Candidates<'_>) -> io::Result<Search> {
        let synced_at_ms = self.estimate_sync_time_ms(transaction);
        candidates.find_guard(transaction.get_store(), self.id, self.sequence, synced_at_ms)
    }

    fn estimate_sync_time_ms(&self, transaction: &mut StoreTransaction<'_>) -> Option<i64> {
        let (reading, device) = (self.clock_reading?, transaction.get_store().get_principal().device);
        // A damaged store may be unable to read it.
        let recorded_sync_ms = sync_time::get_sync_time_ms(transaction, device).ok().flatten();
        let clock = transaction.get_store().get_clock();
        Some(reading.estimate_wall_time_ms(clock.get_boot_time(), clock.get_wall_time_ms(), recorded_sync_ms))
    }
}

/// The holder whose guard was not found, until its successor has synchronized. The guard may only be
/// out of reach, as on a volume that is not mounted, so each open looks for it again.
#[derive(Serialize, Deserialize)]
struct ReplacedHolder {
    document: HolderDocument,
    is_guard_damaged: bool,
}

pub(super) struct Holder {
    pub document: HolderDocument,
    pub clock_history: ClockHistory,
    pub download_count: DownloadCount,
    pub related_guards: RelatedGuards,
    pub lost_submissions: LostSubmissions,
    /// The document as the store has it. The clock fields are saved only now and then.
    saved: Option<HolderDocument>,
    location: GuardLocation,
    capacity: GuardCapacity,
    guarded: GuardState,
    pub spends: GuardedSpends,
    transfers: GuardedTransfers,
    replaced: Option<ReplacedHolder>,
    /// See [`Debit::complete_interrupted`].
    interrupted_debit: Option<DebitIntent>,
    /// The guard is ahead of the store, or the store is a copy, until a sync merges the guard.
    pub is_restored: bool,
    /// The holder of the store from which this one was copied, if this is the first load of the copy.
    pub original_id: Option<HolderId>,
    /// This is the first load after a repair.
    pub is_salvaged: bool,
    /// The transaction in progress must be mirrored in the guard.
    is_guard_due: bool,
    /// Whether the next write of the guard has a debit. A load sets it, which ends an earlier failure, unless that
    /// debit is of a holder whose guard is missing.
    has_new_debit: Option<bool>,
    /// It holds the guard's lock across the store's commit.
    prepared_write: Option<GuardWrite>,
    /// The stored guard lists commits that `guarded` has dropped.
    has_dropped_commits: bool,
}

impl Holder {
    /// Returns the stored id, without consulting the guard.
    pub fn read_id(transaction: &StoreTransaction<'_>) -> Result<Option<HolderId>> {
        Ok(transaction.read_document(DOCUMENT_NAME)?.map(|document: HolderDocument| document.id))
    }

    /// Returns the wall time of a sync of `holder`, if that is the stored one.
    pub fn read_sync_time_ms(transaction: &mut StoreTransaction<'_>, holder: HolderId) -> Result<Option<i64>> {
        let saved = transaction.read_document::<HolderDocument>(DOCUMENT_NAME)?.filter(|saved| saved.id == holder);
        Ok(saved.and_then(|saved| saved.estimate_sync_time_ms(transaction)))
    }

    /// Returns the stored id if its guard belongs to this store. It also works during a repair.
    pub fn read_guarded_id(transaction: &mut StoreTransaction<'_>) -> Result<Option<HolderId>> {
        let store = transaction.get_store();
        let candidates = Candidates::load(transaction, &*store.actions.guard)?;
        let saved = transaction.read_document(DOCUMENT_NAME)?;
        let has_guard =
            |saved: &HolderDocument| matches!(saved.find_guard(transaction, &candidates), Ok(Search::Found(..)));
        Ok(saved.filter(has_guard).map(|saved| saved.id))
    }

    /// Compares the store with its guard.
    pub fn load(transaction: &mut StoreTransaction<'_>, configured: &dyn RollbackGuard) -> Result<Self> {
        let candidates = Candidates::load(transaction, configured)?;
        let mut saved: Option<HolderDocument> = transaction.read_document(DOCUMENT_NAME)?;
        let mut salvaged_sequence = None;
        // A salvaged store may have lost any counter or start record. Behind its guard, it counts as restored.
        let is_salvaged = take_salvage_marker(transaction)?;
        if is_salvaged && let Some(document) = &mut saved {
            salvaged_sequence = Some(std::mem::take(&mut document.sequence));
            // An entry that the last audit found may be lost too.
            document.audited_position = Some(0);
            transaction.delete_document(REPLACED_DOCUMENT_NAME)?;
            transaction.write_document(DOCUMENT_NAME, document)?;
        }
        let mut replaced = transaction.read_document(REPLACED_DOCUMENT_NAME)?;
        if let Some(saved) = &saved
            && transaction.read_document::<bool>(ANNOUNCED_DOCUMENT_NAME)?.is_none()
        {
            let first = replaced.as_ref().map_or(saved, |replaced: &ReplacedHolder| &replaced.document);
            RelatedGuards::record_first_holder(transaction, first.id)?;
        }
        let (document, location, mut guarded) = find_holder(transaction, &candidates, saved.as_ref(), &mut replaced)?;
        // A successor's list is from the holder that it replaced, whose counters it does not merge.
        let spends = Some(GuardedSpends::detach_from(&mut guarded.commits)).filter(|_| replaced.is_none());
        let mut transfers = GuardedTransfers::detach_from(&mut guarded.counters);
        candidates.record_location(transaction, &location)?;
        let stored = GuardState::read(transaction, document.id, document.sequence)?;
        let interrupted_debit = DebitIntent::load(transaction, &document, &guarded, is_salvaged)?;
        let is_restored = interrupted_debit.is_none() && guarded.is_ahead_of(&stored);
        if let Some(sequence) = salvaged_sequence.max(transaction.read_document(REPAIRED_DOCUMENT_NAME)?) {
            let was_restored = guarded.sequence > sequence || replaced.is_some();
            if was_restored || salvaged_sequence.is_some() {
                report::record_salvage(transaction, was_restored || !read_losses(transaction)?.is_empty())?;
            }
            match is_restored && !was_restored {
                true => update_document(transaction, REPAIRED_DOCUMENT_NAME, &sequence)?,
                false => transaction.delete_document(REPAIRED_DOCUMENT_NAME)?,
            }
        }
        let is_guard_due = !is_restored && guarded.sequence < stored.sequence;
        let has_new_debit = is_guard_due && stored.counters.has_debit_beyond(&guarded.counters);
        if has_new_debit {
            transfers = GuardedTransfers::read(transaction, document.id)?;
        }
        if is_guard_due {
            guarded = GuardState { commits: guarded.commits, ..stored };
            guarded.commits.extend(document.last_commit.filter(|last| !guarded.commits.contains(last)));
        }
        let clock_history = ClockHistory::load(transaction)?;
        let download_count = location.with_guard(configured, |guard| {
            DownloadCount::load(transaction, guard, document.id, salvaged_sequence.is_some())
        })?;
        let related_guards =
            RelatedGuards::load(transaction, document.id, candidates.list_locations(transaction, &location)?)?;
        let is_same_database = update_database_identity(transaction)?;
        let mut holder = Self {
            original_id: replaced.as_ref().filter(|_| !is_same_database).map(|replaced| replaced.document.id),
            related_guards,
            lost_submissions: LostSubmissions::load(transaction)?,
            document,
            clock_history,
            download_count,
            saved,
            capacity: location.with_guard(configured, |guard| guard.get_capacity()),
            location,
            guarded,
            spends: spends.unwrap_or_default(),
            replaced,
            interrupted_debit,
            is_restored,
            is_salvaged,
            is_guard_due,
            transfers,
            has_new_debit: Some(has_new_debit),
            prepared_write: None,
            has_dropped_commits: false,
        };
        // A write whose sync has failed can still be read.
        if !is_restored && !has_new_debit && has_unguarded_debit(transaction)? {
            holder.record_revertible_change(transaction)?;
            holder.has_new_debit = Some(true);
        }
        if is_restored && retain_replaced_debit(transaction, holder.document.id)? {
            holder.has_new_debit = None;
        }
        holder.mark_new_debit(transaction)?;
        holder.save(transaction)?;
        Ok(holder)
    }

    /// Records the debit that the next write of the guard has, if any, because the process may end before that write.
    fn mark_new_debit(&self, transaction: &StoreTransaction<'_>) -> Result<()> {
        if self.has_new_debit != Some(true) {
            return Ok(());
        }
        let (sequence, counters) = (self.guarded.sequence, self.guarded.counters.clone());
        let state = GuardState { sequence, counters, commits: self.document.last_commit.into_iter().collect() };
        mark_unguarded_debit(transaction, self.document.id, state)
    }

    pub fn save(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        if self.saved.as_ref() != Some(&self.document) {
            transaction.write_document(DOCUMENT_NAME, &self.document)?;
            self.saved = Some(self.document.clone());
        }
        Ok(())
    }

    /// Saves the clock fields if the stored ones are more than `tolerance_ms` older.
    pub fn save_clocks(&mut self, transaction: &mut StoreTransaction<'_>, tolerance_ms: u64) -> Result<()> {
        let get_times = |document: &HolderDocument| {
            [document.confirmed_at, document.clock_reading.map(|reading| reading.requested_at)]
        };
        let saved_times = self.saved.as_ref().map(get_times).unwrap_or_default();
        let is_outdated = get_times(&self.document).into_iter().zip(saved_times).any(|(current, saved)| {
            current.is_some_and(|current| {
                saved.and_then(|saved| current.get_elapsed_ms(saved)).is_none_or(|age_ms| age_ms > tolerance_ms)
            })
        });
        if is_outdated { self.save(transaction) } else { Ok(()) }
    }

    /// Counts a change that leaves a successor free to return to the guard that it replaced: a refusal, a cancellation
    /// or a request. That guard's holder then finds the change among its related guards.
    pub fn record_revertible_change(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        let is_unused = self.replaced.is_some() && is_successor_unused(transaction, self.document.id, &self.guarded)?;
        self.record_guarded_change(transaction)?;
        if is_unused {
            transaction.write_document(UNSYNCED_DOCUMENT_NAME, &(self.document.id, self.guarded.sequence))?;
        }
        Ok(())
    }

    /// Counts a commit or an effect start. Call it after the counters changed.
    pub fn record_guarded_change(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        (self.is_guard_due, self.has_dropped_commits) = (true, false);
        let stored = GuardState::read(transaction, self.document.id, self.document.sequence)?;
        if stored.counters.has_debit_beyond(&self.guarded.counters) && !self.is_restored {
            (self.has_new_debit, self.transfers) = (Some(true), GuardedTransfers::read(transaction, self.document.id)?);
        }
        self.guarded.advance(stored);
        self.guarded.drop_excess_tags(self.capacity);
        // A restored store must stay behind its guard, so that the next open sees the restore too.
        if !self.is_restored {
            self.document.sequence = self.guarded.sequence;
        } else if transaction.read_document::<u64>(REPAIRED_DOCUMENT_NAME)?.is_some() {
            transaction.write_document(REPAIRED_DOCUMENT_NAME, &self.guarded.sequence)?;
        }
        self.save(transaction)
    }

    /// Call it before a process first sends an action, so that no restored snapshot takes that action for unsent.
    /// The guard lists one that could run locally, in case the store loses it while the request is on its way.
    pub fn record_send(&mut self, transaction: &mut StoreTransaction<'_>, submission: &Submission) -> Result<()> {
        let (principal, fingerprint) = (transaction.get_store().get_principal(), Fingerprint::for_request(submission));
        let is_listed = self.has_room_for_request() && !contract::is_gated(transaction, principal, submission)?;
        if is_listed {
            self.add_commit(fingerprint);
            retention::count_entry_without_write(transaction)?;
        }
        if is_listed || !self.is_restored { self.record_revertible_change(transaction) } else { Ok(()) }
    }

    /// Adds the cancellation of an action that the gate may have to the guard, in place of the request for `submission`.
    /// Returns `false` if the guard has no room.
    pub fn record_cancellation_request(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        request_id: &str,
        submission: Option<&Submission>,
    ) -> Result<bool> {
        let fingerprint = Fingerprint::for_cancellation_request(request_id);
        if self.guarded.commits.contains(&fingerprint) {
            return Ok(true);
        }
        let request = submission.map(Fingerprint::for_request);
        self.guarded.commits.retain(|known| Some(*known) != request);
        if !self.has_room_for_request() {
            return Ok(false);
        }
        self.add_commit(fingerprint);
        retention::count_entry_without_write(transaction)?;
        self.record_revertible_change(transaction).map(|()| true)
    }

    /// Call it before a request for a held action. If another store on this machine has committed that action locally, it
    /// writes the duplicate record, which is uploaded before the request.
    pub fn record_related_commit(&mut self, transaction: &mut StoreTransaction<'_>, request_id: &str) -> Result<()> {
        let store = transaction.get_store();
        let commit = Fingerprint::find(self.related_guards.read_commits(store)?, request_id);
        if let Some(commit) = commit.filter(|commit| !commit.is_gate_commit(request_id)) {
            contract::record_lost_commits(transaction, store.get_principal().device, [&commit])?;
        }
        Ok(())
    }

    /// Returns what this holder's guard lists, and then what the related guards do.
    fn iterate_commits(&mut self, store: &Store) -> Result<impl Iterator<Item = &Fingerprint> + use<'_>> {
        Ok(self.guarded.commits.iter().chain(self.related_guards.read_commits(store)?))
    }

    /// Reports whether this holder's guard or a related one has `fingerprint`.
    pub fn is_guarded(&mut self, transaction: &StoreTransaction<'_>, fingerprint: Fingerprint) -> Result<bool> {
        Ok(self.iterate_commits(transaction.get_store())?.any(|known| *known == fingerprint))
    }

    /// Makes room in the guard, before a submission is evaluated.
    pub fn drop_confirmed_commits(&mut self, transaction: &StoreTransaction<'_>) -> Result<()> {
        // A restored store lacks writes that its guard lists, so its count proves nothing.
        if !self.is_restored && self.guarded.commits.len() > MIN_GUARDED_COMMITS {
            let commit_count = self.guarded.commits.len();
            self.guarded.drop_confirmed_commits(retention::count_required_entries(transaction)?);
            self.has_dropped_commits |= self.guarded.commits.len() < commit_count;
        }
        Ok(())
    }

    pub fn is_guard_full(&self) -> bool {
        self.has_reached_count(self.capacity.commit_count)
    }

    fn has_room_for_request(&self) -> bool {
        !self.has_reached_count(self.capacity.commit_count + GuardState::RESERVED_REQUEST_COUNT)
    }

    /// Reports whether the guard has at least `limit` entries besides the refusals and the request tags.
    fn has_reached_count(&self, limit: usize) -> bool {
        self.guarded.commits.len() >= limit && self.guarded.count_limited_entries() >= limit
    }

    /// Fails if the guard has no room for a refusal by the device.
    pub fn check_refusal_capacity(&self) -> Result<()> {
        if self.guarded.count_refusals() < self.capacity.refusal_count {
            return Ok(());
        }
        Err(Error::from_invalid_input(format!(
            "this device cannot commit the action, and {} of its refusals may not have reached the \
             cloud; synchronize, then submit it again",
            self.capacity.refusal_count
        )))
    }

    pub fn find_lost_refusal(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        device: DeviceId,
        submission: &Submission,
    ) -> Result<Option<contract::Reason>> {
        let guarded = self.iterate_commits(transaction.get_store())?;
        Ok(Fingerprint::find_refusal(transaction, device, submission, guarded)?)
    }

    /// Adds a decision of the device to the guard. Call [`Self::record_guarded_change`] in the same step.
    pub fn add_commit(&mut self, fingerprint: Fingerprint) {
        self.document.last_commit = Some(fingerprint);
        self.guarded.commits.push_back(fingerprint);
    }

    /// As [`Self::add_commit`], for the device's refusal of `submission`.
    pub fn add_refusal(&mut self, submission: &Submission, reason: contract::Reason) {
        self.guarded.commits.push_back(Fingerprint::for_refusal_content(submission));
        self.add_commit(Fingerprint::for_refusal(submission, reason));
    }

    /// Call it directly before the commit of the stored `id` is added to the guard.
    pub fn add_request_tag(&mut self, transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<()> {
        self.guarded.commits.extend(homestate_core::scope::RequestTag::find_fingerprint(transaction, id)?);
        Ok(())
    }

    /// Adds a commit of the gate to the guard, in case a cloud restore and a loss of this store's data both lose it.
    pub fn record_gate_commit(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
    ) -> Result<()> {
        if self.is_guard_full() {
            return Ok(());
        }
        let device = transaction.get_store().get_principal().device;
        self.add_request_tag(transaction, &ActionId::new(&submission.request_id, device))?;
        self.guarded.commits.push_back(Fingerprint::for_gate_commit(submission));
        retention::count_entry_without_write(transaction)?;
        self.record_guarded_change(transaction)
    }

    /// Reports whether the guard lists a cancellation of the action, or another refusal by the device.
    pub fn has_cancelled(&mut self, transaction: &mut StoreTransaction<'_>, submission: &Submission) -> Result<bool> {
        Ok(contains_cancellation(self.guarded.commits.iter(), submission)
            || self.has_related_cancellation(transaction, submission)?)
    }

    /// As [`Self::has_cancelled`], for the guards of the device's other stores on this machine only.
    pub fn has_related_cancellation(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
    ) -> Result<bool> {
        Ok(contains_cancellation(self.related_guards.read_commits(transaction.get_store())?, submission)
            || self.related_guards.has_orphan_entry(transaction, submission, Fingerprint::for_cancellation)?)
    }

    /// Reports whether the guard has `fingerprint`, or had it at a restore.
    pub fn has_recorded(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        device: DeviceId,
        fingerprint: Fingerprint,
    ) -> Result<bool> {
        Ok(self.is_guarded(transaction, fingerprint)?
            || contract::has_lost_fingerprint(transaction, device, fingerprint)?)
    }

    /// Returns the commit of an action that has no record, if a restore has lost that.
    pub fn find_lost_commit(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        id: &ActionId,
    ) -> Result<Option<Fingerprint>> {
        let guarded = self.iterate_commits(transaction.get_store())?;
        Ok(contract::get_lost_commit(transaction, id)?.or_else(|| Fingerprint::find(guarded, &id.request_id)))
    }

    /// Fails if a lost commit has the request id of the stored `id` in another scope.
    pub fn check_unique_id(&mut self, transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<()> {
        let has_unrecorded_commits =
            self.is_restored || self.related_guards.read_commits(transaction.get_store())?.next().is_some();
        if has_unrecorded_commits || contract::may_have_lost_commits(transaction)? {
            if let Some(tag) = homestate_core::scope::RequestTag::find(transaction, id)?
                && self.has_recorded(transaction, id.device, tag.get_fingerprint())?
            {
                return Err(id.build_content_error().into());
            }
            for form in homestate_core::scope::Scopes::list_other_forms(transaction, id)? {
                if self.find_lost_commit(transaction, &form)?.is_some() {
                    return Err(id.build_content_error().into());
                }
            }
        }
        Ok(())
    }

    /// Reports whether the lost commit `id` is the gate's, and no sync has shown yet that the cloud lacks its record.
    pub fn awaits_record(&mut self, transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<bool> {
        let is_by_gate =
            self.find_lost_commit(transaction, id)?.is_some_and(|lost| lost.is_gate_commit(&id.request_id));
        let is_related = Fingerprint::find(&self.guarded.commits, &id.request_id).is_none();
        Ok(is_by_gate && (self.is_restored || is_related) && contract::get_lost_commit(transaction, id)?.is_none())
    }

    /// Call it last in a transaction, which must not commit if a copy of the store has used the guard since the load.
    pub fn prepare_guard(&mut self, transaction: &StoreTransaction<'_>, configured: &dyn RollbackGuard) -> Result<()> {
        if self.is_guard_due {
            self.mark_new_debit(transaction)?;
            let (holder, directory) = (self.document.id, transaction.get_store().get_directory());
            let state = self.build_guard_state()?;
            self.prepared_write = self.location.with_guard(configured, |guard| {
                match self.download_count.prepare_write(guard, holder, directory, &state)? {
                    None => guard.prepare_state(holder, directory, &state),
                    write => Ok(write),
                }
            })?;
        }
        Ok(())
    }

    fn build_guard_state(&mut self) -> Result<GuardState> {
        let mut state = self.spends.attach_to(&self.guarded, self.capacity)?;
        self.transfers.attach_to(&mut state.counters);
        Ok(state)
    }

    fn write_guard_state(&mut self, store: &Store, configured: &dyn RollbackGuard) -> Result<()> {
        let is_guard_due = std::mem::take(&mut self.is_guard_due);
        if let Some(write) = self.prepared_write.take() {
            write()?;
            self.download_count.confirm_prepared_count();
        } else if is_guard_due {
            let (holder, directory, state) = (self.document.id, store.get_directory(), self.build_guard_state()?);
            self.location.with_guard(configured, |guard| guard.store_state(holder, directory, &state))?;
        }
        Ok(())
    }

    /// Mirrors the transaction that has just committed.
    pub fn write_guard(&mut self, store: &Store, configured: &dyn RollbackGuard) -> Result<()> {
        self.write_guard_for_step(store, configured, false)
    }

    /// As [`Self::write_guard`]. With `starts_effect`, the commit of an outcome follows.
    pub fn write_guard_for_step(
        &mut self,
        store: &Store,
        configured: &dyn RollbackGuard,
        starts_effect: bool,
    ) -> Result<()> {
        let result = self.write_guard_state(store, configured);
        match self.has_new_debit.take() {
            Some(true) if starts_effect && result.is_ok() => store.clear_unguarded_debit_lazily(),
            Some(has_new_debit) => store.set_unguarded_debit(has_new_debit && result.is_err()),
            None => {}
        }
        result?;
        self.related_guards.unlock_index();
        self.location.with_guard(configured, |guard| self.download_count.write_guard(store, guard, self.document.id));
        Ok(())
    }

    /// Records that the copy was current at `time`, and ends a restore by merging the guard into the log.
    /// Returns whether it wrote an item for another reason.
    pub fn record_confirmation(&mut self, transaction: &mut StoreTransaction<'_>, time: BootTime) -> Result<bool> {
        // A held cloud may lack confirmed writes.
        if restore::get_awaited_devices(transaction)?.is_none()
            && self.document.confirmed_at.is_none_or(|known| known.get_elapsed_ms(time).is_none())
        {
            self.document.confirmed_at = Some(time);
        }
        report::update_data_loss(transaction, self.document.id, self.is_restored)?;
        let logged_counters = escrow::get_counters(transaction, self.document.id)?;
        escrow::merge_counters(transaction, self.document.id, self.guarded.counters.clone())?;
        let device = transaction.get_store().get_principal().device;
        let has_written = self.record_store_sync(transaction)? | contract::merge_lost_reports(transaction, device)?;
        // Later writes raise the count of unconfirmed ones, so the guard must be shortened now.
        self.drop_confirmed_commits(transaction)?;
        if self.has_dropped_commits {
            self.record_guarded_change(transaction)?;
        }
        self.lost_submissions.is_check_due = true;
        if std::mem::take(&mut self.is_restored) {
            match self.with_guard(transaction.get_store(), |guard| guard.load_submissions(self.document.id)) {
                Ok(entries) => self.lost_submissions.add_entries(transaction, &entries)?,
                Err(error) => tracing::warn!(%error, "the submissions in the rollback guard cannot be read"),
            }
            let guarded = Vec::from_iter(self.iterate_commits(transaction.get_store())?.copied());
            write_in_parts(transaction, &guarded, |transaction, part| {
                contract::record_lost_commits(transaction, device, part)
            })?;
            transaction.delete_document(UNSYNCED_DOCUMENT_NAME)?;
            self.spends.infer_missing_spend(
                transaction,
                (device, self.document.id),
                &self.guarded,
                &logged_counters,
            )?;
            write_in_parts(transaction, &guarded[..self.guarded.commits.len()], |transaction, part| {
                self.spends.record_lost_spends(transaction, (device, self.document.id), &self.guarded, part)
            })?;
            self.transfers.record_lost_transfers(transaction, self.document.id)?;
            self.document.last_commit = None;
            transaction.delete_document(REPAIRED_DOCUMENT_NAME)?;
            if let Some(replaced) = self.replaced.take() {
                escrow::discard_unused_counters(transaction, replaced.document.id)?;
                transaction.delete_document(REPLACED_DOCUMENT_NAME)?;
            }
            self.drop_confirmed_commits(transaction)?;
            self.record_guarded_change(transaction)?;
        }
        Ok(has_written)
    }

    /// See [`contract::record_store_sync`]. A restored store must have the cloud's log.
    pub fn record_store_sync(&self, transaction: &mut StoreTransaction<'_>) -> Result<bool> {
        let store = transaction.get_store();
        let (device, clock) = (store.get_principal().device, store.get_clock());
        let cloud_ms = self.get_latest_cloud_ms(clock.get_boot_time());
        let last_reading_ms = self.document.clock_reading.map_or(i64::MIN, |reading| reading.cloud_ms);
        let time = (cloud_ms.unwrap_or_else(|| clock.get_wall_time_ms().max(last_reading_ms)), cloud_ms.is_some());
        // A repair deletes the document of the replaced holder, also before its successor's first sync.
        let is_replacement = self.is_restored
            && (self.replaced.is_some()
                || !is_first_holder(transaction, self.document.id)?
                    && is_successor_unused(transaction, self.document.id, &self.guarded)?);
        let is_unannounced = transaction.read_document::<bool>(ANNOUNCED_DOCUMENT_NAME)?.is_none();
        if is_unannounced {
            contract::announce_store(transaction, device, self.document.id)?;
            transaction.write_document(ANNOUNCED_DOCUMENT_NAME, &true)?;
        }
        Ok(contract::record_store_sync(transaction, (device, self.document.id), time, is_replacement)?
            || is_unannounced)
    }

    pub fn with_guard<T>(&self, store: &Store, access: impl FnOnce(&dyn RollbackGuard) -> T) -> T {
        self.location.with_guard(&*store.actions.guard, access)
    }

    pub fn get_guard_directory(&self) -> Option<PathBuf> {
        self.location.0.clone()
    }

    pub fn is_guard_damaged(&self) -> bool {
        self.is_restored && self.replaced.as_ref().is_some_and(|replaced| replaced.is_guard_damaged)
    }

    /// Explains why the store runs no local or escrow action until its next sync, if that is so.
    pub fn describe_restore(&self) -> Option<&'static str> {
        self.is_restored.then_some(match &self.replaced {
            Some(replaced) if replaced.is_guard_damaged => "the rollback guard is damaged",
            Some(_) => "the rollback guard is missing, was restored or copied as a file, or belongs to another copy of this store",
            None => "the store is older than its rollback guard",
        })
    }

    /// Returns the age of the copy, which is unknown after a reboot.
    pub fn get_staleness_ms(&self, now: BootTime) -> Option<u64> {
        now.get_elapsed_ms(self.document.confirmed_at?)
    }

    /// Returns an upper bound of the authority's clock, if the monotonic clock proves one.
    pub fn get_latest_cloud_ms(&self, now: BootTime) -> Option<i64> {
        let reading = self.document.clock_reading?;
        let elapsed_ms = now.get_elapsed_ms(reading.requested_at)?;
        reading.cloud_ms.checked_add_unsigned(elapsed_ms + elapsed_ms / MAX_DRIFT_DIVISOR + CLOCK_MARGIN_MS)
    }
}

/// Calls `write`, which writes at most one item for each of `entries`, with parts that each fit a replicated transaction.
fn write_in_parts(
    transaction: &mut StoreTransaction<'_>,
    entries: &[Fingerprint],
    mut write: impl FnMut(&mut StoreTransaction<'_>, &[Fingerprint]) -> homestate_core::Result<()>,
) -> Result<()> {
    for (index, part) in entries.chunks(GuardState::MAX_ENTRY_COUNT).enumerate() {
        if index > 0 {
            transaction.end_local_transaction()?;
        }
        write(transaction, part)?;
    }
    Ok(())
}

/// Returns whether the database is the file of the last load, which tells a store that has only lost its guard from a copy.
/// A store of an earlier release has recorded no file, and sends its held actions as that release would.
fn update_database_identity(transaction: &StoreTransaction<'_>) -> Result<bool> {
    let Some(directory) = transaction.get_store().get_directory() else { return Ok(false) };
    let identity = FileIdentity::read_from_path(&directory.join("store.sqlite"))?;
    let previous: Option<FileIdentity> = transaction.read_document(IDENTITY_DOCUMENT_NAME)?;
    if previous != Some(identity) {
        transaction.write_document(IDENTITY_DOCUMENT_NAME, &identity)?;
    }
    Ok(previous.is_none_or(|previous| previous.is_same_file(identity)))
}

/// Reports whether `commits` has a cancellation of `submission`, or another refusal by the device.
fn contains_cancellation<'a>(commits: impl Iterator<Item = &'a Fingerprint> + Clone, submission: &Submission) -> bool {
    let request_id = &submission.request_id;
    let cancellations = [Fingerprint::for_cancellation(submission), Fingerprint::for_cancellation_request(request_id)];
    commits.clone().any(|known| cancellations.contains(known))
        || Fingerprint::find_guarded_refusal(commits, request_id).is_some()
}

/// Reports whether the successor `holder`, whose guard has the state `guarded`, has neither synchronized nor run anything.
/// A backup may be from before its first sync, which only that guard shows.
fn is_successor_unused(transaction: &StoreTransaction<'_>, holder: HolderId, guarded: &GuardState) -> Result<bool> {
    let unsynced: Option<(HolderId, u64)> = transaction.read_document(UNSYNCED_DOCUMENT_NAME)?;
    Ok(guarded.sequence <= unsynced.filter(|(id, _)| *id == holder).map_or(1, |(_, sequence)| sequence))
}

/// Returns the holder whose guard exists: the `replaced` one, else the `saved` one, else a new one.
fn find_holder(
    transaction: &mut StoreTransaction<'_>,
    candidates: &Candidates<'_>,
    saved: Option<&HolderDocument>,
    replaced: &mut Option<ReplacedHolder>,
) -> Result<(HolderDocument, GuardLocation, GuardState)> {
    let Some(saved) = saved else { return create_holder(transaction, candidates, None) };
    let current = saved.find_guard(transaction, candidates)?;
    if let Some(ReplacedHolder { document, is_guard_damaged: false }) = replaced
        && match &current {
            Search::Found(_, guarded) => is_successor_unused(transaction, saved.id, guarded)?,
            Search::Lost { .. } => true,
        }
        && let Search::Found(location, guarded) = document.find_guard(transaction, candidates)?
    {
        // A successor that has not synchronized has run nothing, and has no money.
        let document = HolderDocument { is_removed: saved.is_removed, ..document.clone() };
        *replaced = None;
        transaction.delete_document(REPLACED_DOCUMENT_NAME)?;
        return Ok((document, location, guarded));
    }
    match current {
        Search::Found(location, guarded) => Ok((saved.clone(), location, guarded)),
        Search::Lost { state, is_damaged } => {
            RelatedGuards::record_first_holder(transaction, saved.id)?;
            let original = ReplacedHolder { document: saved.clone(), is_guard_damaged: is_damaged };
            transaction.write_document(REPLACED_DOCUMENT_NAME, replaced.get_or_insert(original))?;
            create_holder(transaction, candidates, Some((saved, state.unwrap_or_default())))
        }
    }
}

/// Starts the holder of a new device, or of a store that has the `original` document and what remains of its guard.
fn create_holder(
    transaction: &mut StoreTransaction<'_>,
    candidates: &Candidates<'_>,
    original: Option<(&HolderDocument, GuardState)>,
) -> Result<(HolderDocument, GuardLocation, GuardState)> {
    let (store, mut guarded) = (transaction.get_store(), GuardState::default());
    let mut document = HolderDocument {
        id: HolderId(store.get_random().generate_u64()),
        sequence: 0,
        last_commit: None,
        audited_position: None,
        confirmed_at: None,
        clock_reading: None,
        is_removed: false,
    };
    if let Some((original, remains)) = original {
        // The original may have run actions since the copy was made. A guard that starts ahead makes
        // the copy a restored store, which runs none until a sync has delivered their records.
        guarded.sequence = 1;
        guarded.commits = remains.commits;
        document.audited_position = Some(transaction.get_knowledge()?.cursor.position);
        document.is_removed = original.is_removed;
    } else {
        transaction.write_document(ANNOUNCED_DOCUMENT_NAME, &true)?;
    }
    let location = candidates.create_guard(store, document.id, &guarded)?;
    Ok((document, location, guarded))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_time_within_one_boot_ignores_the_offset_of_the_cloud_clock() {
        let [requested_at, now] = [1_000, 3_000].map(|uptime_ms| BootTime { boot_id: 1, uptime_ms });
        for cloud_ms in [40_000, 100_000, 160_000] {
            assert_eq!(ClockReading { cloud_ms, requested_at }.estimate_wall_time_ms(now, 102_000, None), 100_000);
        }
    }

    #[test]
    fn sync_time_after_a_reboot_is_by_the_slower_clock() {
        let [requested_at, now] = [1, 2].map(|boot_id| BootTime { boot_id, uptime_ms: 1_000 });
        let estimate_time_ms =
            |cloud_ms| ClockReading { cloud_ms, requested_at }.estimate_wall_time_ms(now, 102_000, Some(100_000));
        assert_eq!([40_000, 160_000].map(estimate_time_ms), [41_000, 100_000]);
    }
}
