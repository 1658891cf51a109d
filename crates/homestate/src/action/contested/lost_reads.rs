//! Watches again the commits whose watches a restore or a repair of the store has lost.
//!
//! Their reads come from the rollback guard or from a resubmission. Without those every key is watched, so that any
//! concurrent write makes the commit unverifiable.

use std::collections::BTreeSet;

use homestate_core::{
    Knowledge, Position,
    contract::{ACTION_PREFIX, ActionId, ActionRecord, ContestState, Decision, Submission, get_record_or_hold},
    knowledge::VersionVector,
    membership::synced_position::get_synced_position,
    token::{Read, ReadSet},
};

use super::Watches;
use crate::{
    Result, StoreTransaction,
    action::{
        entry::LocalTime,
        holder::Holder,
        own_actors::recover_own_actors,
        watch_index::{WATCH_PREFIX, Watch, WatchKind, find_watch, list_watches},
    },
    store::integrity::completion::{read_losses, update_document},
};

/// Has the position after which a commit of this device may lack its watch, until the store's next confirmed sync.
const UNWATCHED_POSITION_DOCUMENT: &str = "action/unwatched-position";

/// A rewind to `fork` lowers that position too.
pub(super) fn rewind_unwatched_position(transaction: &StoreTransaction<'_>, fork: Position) -> Result<()> {
    match transaction.read_document::<Position>(UNWATCHED_POSITION_DOCUMENT)? {
        Some(position) if position > fork => transaction.write_document(UNWATCHED_POSITION_DOCUMENT, &fork),
        _ => Ok(()),
    }
}

fn build_universal_read() -> Read {
    Read::for_prefix("", false)
}

impl Watches {
    /// Call it in each step that follows a sync, before the check of the received writes.
    pub fn record_possible_loss(&mut self, transaction: &mut StoreTransaction<'_>, holder: &Holder) -> Result<()> {
        let position = self.loaded_position.take().filter(|_| holder.is_restored || holder.is_salvaged);
        let Some(mut position) = position else { return Ok(()) };
        let losses = read_losses(transaction)?;
        let has_lost_watch = losses.is_incomplete || losses.records.iter().any(|name| name.starts_with(WATCH_PREFIX));
        if holder.is_salvaged && has_lost_watch {
            let device = transaction.get_store().get_principal().device;
            position = get_synced_position(transaction, device)?;
        }
        let recorded: Option<Position> = transaction.read_document(UNWATCHED_POSITION_DOCUMENT)?;
        update_document(
            transaction,
            UNWATCHED_POSITION_DOCUMENT,
            &recorded.map_or(position, |known| known.min(position)),
        )
    }

    /// Adds the watches that the guard's log has brought back.
    pub fn add_lost_watches(&mut self, transaction: &mut StoreTransaction<'_>, mut watches: Vec<Watch>) -> Result<()> {
        watches.sort_by_key(|watch| watch.position);
        let Some(oldest) = watches.first() else { return Ok(()) };
        watches.iter().try_for_each(|watch| self.insert_watch(transaction, watch))?;
        self.index.sort_local_watches(transaction)?;
        recover_own_actors(transaction, oldest.position)?;
        self.checked_unpositioned = VersionVector::default();
        self.save_position(transaction, true)
    }

    /// Watches the commits and holds of this device whose reads the store has lost. Call it after a confirmed sync.
    /// `has_reads` selects the request ids whose reads it keeps elsewhere. Returns whether it added a watch.
    pub fn watch_without_reads(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        has_reads: impl Fn(&str) -> bool,
        now: LocalTime,
    ) -> Result<bool> {
        let Some(position) = transaction.read_document(UNWATCHED_POSITION_DOCUMENT)? else { return Ok(false) };
        transaction.delete_document(UNWATCHED_POSITION_DOCUMENT)?;
        let (device, mut request_ids) = (transaction.get_store().get_principal().device, BTreeSet::new());
        let is_record = |key: &[u8]| key.starts_with(ACTION_PREFIX.as_bytes());
        transaction.scan_headers(position, &VersionVector::default(), is_record, |header, _| {
            request_ids
                .extend(ActionId::parse_key(header.key).filter(|id| id.device == device).map(|id| id.request_id));
        })?;
        list_watches(transaction)?.iter().for_each(|(_, watch)| _ = request_ids.remove(&watch.request_id));
        let mut watches = Vec::new();
        for request_id in request_ids.into_iter().filter(|request_id| !has_reads(request_id)) {
            let record = get_record_or_hold(transaction, &ActionId::new(&request_id, device))?;
            let may_be_contested = record.is_some_and(|record| match record.decision {
                Decision::Committed(commit) => commit.contest == ContestState::Uncontested,
                decision => matches!(decision, Decision::Held(_)),
            });
            if may_be_contested {
                let reads = ReadSet { groups: vec![(Knowledge::default(), vec![build_universal_read()])] };
                watches.push(Watch { request_id, reads, position, kind: WatchKind::WithoutReads, committed_at: now });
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
            self.remove_watch_without_reads(transaction, request_id)?;
            self.add_action(transaction, submission, record, now)?;
            self.new_gated_watches.truncate(new_watch_count);
            self.checked_unpositioned = VersionVector::default();
            self.save_position(transaction, true)?;
        }
        Ok(is_lost)
    }

    /// Removes the watch of `request_id` if it has no reads.
    fn remove_watch_without_reads(&mut self, transaction: &mut StoreTransaction<'_>, request_id: &str) -> Result<()> {
        match find_watch(transaction, request_id, &build_universal_read())? {
            Some((id, watch)) if watch.kind == WatchKind::WithoutReads => {
                self.index.remove_watch(transaction, id, &watch)
            }
            _ => Ok(()),
        }
    }
}
