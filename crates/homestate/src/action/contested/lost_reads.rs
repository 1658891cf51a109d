//! Watches again the commits whose watches a restore or a repair of the store has lost.
//!
//! Their reads come from the rollback guard or from a resubmission. Without those the keys that a related guard has logged are
//! watched, or else every key, and a concurrent write to one makes the commit unverifiable.

use std::collections::BTreeSet;

use homestate_core::{
    Knowledge, Position,
    contract::{
        ACTION_PREFIX, ActionId, ActionRecord, ContestState, Decision, Submission, WATCH_DURATION_MS,
        get_record_or_hold, have_stores_coexisted,
    },
    erasure::Erasures,
    knowledge::VersionVector,
    membership::synced_position::{get_synced_position, request_positions},
    restore::{get_awaited_devices, get_state},
    token::{Read, ReadSet},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{Watches, lost_logs::clear_checked_versions};
use crate::{
    Result, StoreTransaction,
    action::{
        entry::LocalTime,
        erasure::has_erased_read,
        holder::Holder,
        own_actors::{ACTOR_PREFIX, recover_own_actors},
        watch_index::{Watch, WatchKind, find_watch, list_watches},
    },
    store::integrity::completion::{read_losses, update_document},
};

/// Has the position after which a commit of this device may lack its watch, until the [`Search`] ends.
const UNWATCHED_POSITION_DOCUMENT: &str = "action/unwatched-position";
const SEARCH_DOCUMENT: &str = "action/unwatched-search";
/// Has the position that every other device must have received before the search ends.
const AWAITED_POSITION_DOCUMENT: &str = "action/unwatched-awaited";
/// From this age a search asks the other devices for their positions, so that one which syncs daily does not prolong it.
const REQUEST_AGE_MS: i64 = WATCH_DURATION_MS / 2;

/// The search for the commits that lack a watch. Each confirmed sync continues it, because a peer, a report to a restored
/// cloud or a session of the lost store may deliver one later.
#[derive(Serialize, Deserialize)]
struct Search {
    /// The records through it have been examined.
    position: Position,
    started_at: LocalTime,
}

/// Reports whether every other device has synchronized since the search began, and so has uploaded the commits that it had
/// from the former store. Otherwise it asks them to.
fn have_peers_synced(transaction: &mut StoreTransaction<'_>, search_age_ms: i64) -> Result<bool> {
    let (device, cursor_position) =
        (transaction.get_store().get_principal().device, transaction.get_knowledge()?.cursor.position);
    let position = transaction.read_document(AWAITED_POSITION_DOCUMENT)?.unwrap_or(Position::MAX).min(cursor_position);
    update_document(transaction, AWAITED_POSITION_DOCUMENT, &position)?;
    if search_age_ms <= REQUEST_AGE_MS {
        return Ok(false);
    }
    if get_synced_position(transaction, device)? >= position {
        return Ok(true);
    }
    request_positions(transaction, position)?;
    transaction.end_local_transaction().map(|()| false)
}

impl Search {
    /// Outside a restore hold it lasts as long as a watch, unless the former store turns out to exist.
    fn has_ended(&self, transaction: &mut StoreTransaction<'_>, now: LocalTime) -> Result<bool> {
        let device = transaction.get_store().get_principal().device;
        let age_ms = now.estimate_age_ms(self.started_at);
        Ok(get_awaited_devices(transaction)?.is_none()
            && (have_stores_coexisted(transaction, device, Position::MAX)?
                || (have_peers_synced(transaction, age_ms)? && age_ms > WATCH_DURATION_MS)))
    }
}

pub(in crate::action) fn read_unwatched_position(transaction: &StoreTransaction<'_>) -> Result<Option<Position>> {
    transaction.read_document(UNWATCHED_POSITION_DOCUMENT)
}

/// Reports whether a pass through `examined_position` has seen the decision of `record`, which the gate made in this log.
fn was_examined(
    transaction: &mut StoreTransaction<'_>,
    record: &ActionRecord,
    examined_position: Position,
) -> Result<bool> {
    Ok(record.position < examined_position && record.decided_at_ms > Some(get_state(transaction)?.start_time_ms))
}

/// Reports whether a later pass of the search may take `watch` for lost, if that ended now.
pub(super) fn would_count_as_lost(transaction: &mut StoreTransaction<'_>, watch: &Watch) -> Result<bool> {
    let Some(position) = read_unwatched_position(transaction)? else { return Ok(false) };
    let Some(search) = transaction.read_document::<Search>(SEARCH_DOCUMENT)? else { return Ok(true) };
    let id = watch.build_action_id(transaction);
    let Some(record) = get_record_or_hold(transaction, &id)? else { return Ok(false) };
    Ok(record.position >= position && !was_examined(transaction, &record, search.position)?)
}

/// A rewind to `fork` lowers that position too, and restarts the search.
pub(super) fn rewind_unwatched_position(transaction: &StoreTransaction<'_>, fork: Position) -> Result<()> {
    transaction.delete_document(SEARCH_DOCUMENT)?;
    match read_unwatched_position(transaction)? {
        Some(position) if position > fork => transaction.write_document(UNWATCHED_POSITION_DOCUMENT, &fork),
        _ => Ok(()),
    }
}

/// Returns reads of every key of every scope.
pub(in crate::action) fn build_universal_reads() -> [Read; 2] {
    ["", homestate_core::scope_id::KEY_MARKER].map(|prefix| Read::for_prefix(prefix, false))
}

impl Watches {
    /// Call it in each step that follows a sync, before the check of the received writes.
    pub fn record_possible_loss(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        holder: &Holder,
        now: LocalTime,
    ) -> Result<()> {
        let position = self.loaded_position.take().filter(|_| holder.is_restored || holder.is_salvaged);
        let Some(mut position) = position else { return Ok(()) };
        let losses = read_losses(transaction)?;
        if self.data_loss == Some(false) && losses.is_empty() {
            return Ok(());
        }
        if holder.is_salvaged
            && (losses.is_incomplete || losses.records.iter().any(|name| name.starts_with(ACTOR_PREFIX)))
        {
            recover_own_actors(transaction, 0)?;
        }
        // The repair's download has moved the cursor beyond the commits that the damage, or a restore before it, has lost.
        if holder.is_salvaged {
            let device = transaction.get_store().get_principal().device;
            position = get_synced_position(transaction, device)?;
        }
        transaction.delete_document(AWAITED_POSITION_DOCUMENT)?;
        if read_unwatched_position(transaction)?.is_none_or(|recorded| position < recorded) {
            transaction.delete_document(SEARCH_DOCUMENT)?;
            return transaction.write_document(UNWATCHED_POSITION_DOCUMENT, &position);
        }
        // A new search would watch again the commits whose watches have ended since an earlier loss.
        let Some(search) = transaction.read_document::<Search>(SEARCH_DOCUMENT)? else { return Ok(()) };
        transaction
            .write_document(SEARCH_DOCUMENT, &Search { position: search.position.min(position), started_at: now })
    }

    /// Adds the watches that the guard's log has brought back.
    pub fn add_lost_watches(&mut self, transaction: &mut StoreTransaction<'_>, mut watches: Vec<Watch>) -> Result<()> {
        watches.sort_by_key(|watch| watch.position);
        let Some(oldest) = watches.first() else { return Ok(()) };
        watches.iter().try_for_each(|watch| self.insert_watch(transaction, watch))?;
        self.index.sort_local_watches(transaction)?;
        // The backup of a leaf may lack a subscription that it had at the commit.
        if transaction.get_store().is_leaf() {
            super::record_unsubscription(transaction)?;
        }
        recover_own_actors(transaction, oldest.position)?;
        clear_checked_versions(transaction)?;
        self.checked_unpositioned = VersionVector::default();
        self.save_position(transaction, true)
    }

    /// Watches the commits and holds of this device whose reads the store has lost. Call it after a confirmed sync.
    /// `has_reads` selects the request ids whose reads it keeps elsewhere, and `find_reads` returns those that another store
    /// has logged. Returns whether it added a watch.
    pub fn watch_without_reads(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        has_reads: impl Fn(&str) -> bool,
        find_reads: impl Fn(&str, &ActionRecord) -> Option<ReadSet>,
        now: LocalTime,
    ) -> Result<bool> {
        let Some(position) = read_unwatched_position(transaction)? else { return Ok(false) };
        let earlier: Option<Search> = transaction.read_document(SEARCH_DOCUMENT)?;
        let started_at = earlier.as_ref().map_or(now, |search| search.started_at);
        let search = Search { position: transaction.get_knowledge()?.cursor.position, started_at };
        if search.has_ended(transaction, now)? {
            [UNWATCHED_POSITION_DOCUMENT, SEARCH_DOCUMENT, AWAITED_POSITION_DOCUMENT]
                .into_iter()
                .try_for_each(|name| transaction.delete_document(name))?;
        } else {
            update_document(transaction, SEARCH_DOCUMENT, &search)?;
        }
        // A report may rewrite the record of an older commit, whose watch has ended.
        let (start_position, min_decision_position, examined_position) =
            earlier.map_or((position, 0, 0), |search| (search.position, position, search.position));
        let (device, mut request_ids) = (transaction.get_store().get_principal().device, BTreeSet::new());
        let is_record = |key: &[u8]| key.starts_with(ACTION_PREFIX.as_bytes());
        transaction.scan_headers(start_position, &VersionVector::default(), is_record, |header, _| {
            request_ids
                .extend(ActionId::parse_key(header.key).filter(|id| id.device == device).map(|id| id.request_id));
        })?;
        if request_ids.is_empty() {
            return Ok(false);
        }
        list_watches(transaction)?.iter().for_each(|(_, watch)| _ = request_ids.remove(&watch.request_id));
        let mut watches = Vec::new();
        for request_id in request_ids.into_iter().filter(|request_id| !has_reads(request_id)) {
            let Some(record) = get_record_or_hold(transaction, &ActionId::new(&request_id, device))? else { continue };
            // Its watch has ended, and is not lost.
            if record.position < min_decision_position || was_examined(transaction, &record, examined_position)? {
                continue;
            }
            let may_be_contested = match &record.decision {
                Decision::Committed(commit) => commit.contest == ContestState::Uncontested,
                decision => matches!(decision, Decision::Held(_)),
            };
            if may_be_contested {
                let erasures = Erasures::load_after(transaction, 0)?;
                let logged = find_reads(&request_id, &record)
                    .filter(|reads| !reads.groups.is_empty() && !has_erased_read(reads, &erasures));
                let reads = logged.unwrap_or_else(|| ReadSet {
                    groups: vec![(Knowledge::default(), build_universal_reads().into())],
                });
                watches.push(Watch {
                    request_id,
                    reads,
                    position,
                    kind: WatchKind::WithoutReads,
                    committed_at: now,
                    is_approximate: false,
                });
            }
        }
        let has_new_watch = !watches.is_empty();
        self.add_lost_watches(transaction, watches).map(|()| has_new_watch)
    }

    /// Watches a resubmitted commit whose reads the store has lost. Returns whether it had.
    pub fn recover_watch(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        submission: &Submission,
        record: &ActionRecord,
        now: LocalTime,
    ) -> Result<bool> {
        let (request_id, Some(read)) = (&submission.request_id, submission.reads.iter().next()) else {
            return Ok(false);
        };
        let is_lost = record.get_commit().is_some_and(|commit| !commit.contest.is_contested())
            // The position of such a record may be in a lost log.
            && !record.precedes_restore(transaction)?
            && find_watch(transaction, request_id, read)?.is_none_or(|(_, watch)| watch.kind == WatchKind::WithoutReads);
        if is_lost {
            // The device's own writes are compared only when the decision arrives.
            let new_watch_count = self.new_gated_watches.len();
            for read in [read, &build_universal_reads()[0]] {
                self.remove_watch_without_reads(transaction, request_id, read)?;
            }
            self.add_action(transaction, submission, record, now)?;
            self.new_gated_watches.truncate(new_watch_count);
            recover_own_actors(transaction, record.position)?;
            clear_checked_versions(transaction)?;
            self.checked_unpositioned = VersionVector::default();
            self.save_position(transaction, true)?;
        }
        Ok(is_lost)
    }

    /// Removes the watch of `request_id` that covers `read`, if [`Self::watch_without_reads`] has added it.
    fn remove_watch_without_reads(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        request_id: &str,
        read: &Read,
    ) -> Result<()> {
        match find_watch(transaction, request_id, read)? {
            Some((id, watch)) if watch.kind == WatchKind::WithoutReads => {
                self.index.remove_watch(transaction, id, &watch)
            }
            _ => Ok(()),
        }
    }
}
