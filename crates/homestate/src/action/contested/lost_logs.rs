//! Moves the watches whose positions a cloud restore has lost to its fork. Nothing reconstructs the lost log.

use std::collections::BTreeMap;

use homestate_core::{
    Position,
    contract::{ActionId, ActionRecord, get_record},
    knowledge::VersionVector,
    restore::{self, Reuploads},
};

use super::{Watches, lost_reads::rewind_unwatched_position};
use crate::{
    Result, StoreTransaction,
    action::watch_index::{Watch, WatchKind, find_commit_position, list_watches, move_watch, read_watch},
    store::{
        Rewind,
        rewind::{save_rewind, take_rewind},
    },
};

const CHECKED_VERSIONS_DOCUMENT: &str = "action/checked-versions";
/// Release 0.3.0 followed the commits from a lost log in these.
const LOST_POSITIONS_DOCUMENT: &str = "action/lost-positions";
const RECORD_POSITIONS_DOCUMENT: &str = "action/lost-record-positions";

/// Returns the writes that this store has received in lost logs. It has compared them with its commits there.
pub(super) fn read_checked_versions(transaction: &StoreTransaction<'_>) -> Result<VersionVector> {
    Ok(transaction.read_document(CHECKED_VERSIONS_DOCUMENT)?.unwrap_or_default())
}

/// Call it when a lost watch is resumed. A write of a lost log may have contested its commit, and that result may be lost too.
pub(super) fn clear_checked_versions(transaction: &StoreTransaction<'_>) -> Result<()> {
    if let Some(rewind) = take_rewind(transaction)? {
        save_rewind(transaction, &Rewind { versions: VersionVector::default(), ..rewind })?;
    }
    transaction.delete_document(CHECKED_VERSIONS_DOCUMENT)
}

/// Moves the watches whose commits release 0.3.0 had yet to find in a restored log.
pub(super) fn migrate_unlocated_watches(transaction: &StoreTransaction<'_>) -> Result<()> {
    type Document = (BTreeMap<(String, Position), Position>, BTreeMap<u64, String>);
    let Some((_, request_ids)) = transaction.read_document::<Document>(LOST_POSITIONS_DOCUMENT)? else { return Ok(()) };
    for (id, request_id) in request_ids {
        if let Some(watch) = read_watch(transaction, id)?.filter(|watch| watch.request_id == request_id) {
            move_watch(transaction, id, watch, Position::MAX)?;
        }
    }
    [LOST_POSITIONS_DOCUMENT, RECORD_POSITIONS_DOCUMENT]
        .into_iter()
        .try_for_each(|name| transaction.delete_document(name))
}

/// Returns the fork of the lost log in which the gate committed `record`, if that is not this log.
pub(super) fn find_fork_of_commit(
    transaction: &mut StoreTransaction<'_>,
    id: &ActionId,
    record: &ActionRecord,
) -> Result<Option<Position>> {
    let restore_position = restore::get_restore_position(transaction)?.filter(|_| record.decided_at_ms.is_some());
    let Some(restore_position) = restore_position else { return Ok(None) };
    let position = find_commit_position(transaction, id)?;
    let is_lost = position > restore_position && record.precedes_restore(transaction)?;
    let fork = Reuploads::load(transaction)?.find_fork(position).or(is_lost.then_some(restore_position));
    Ok(fork.filter(|fork| *fork <= record.position))
}

/// Moves `watch`, whose decision has arrived during a rewind, unless the gate made that in this log.
pub(super) fn locate_new_watch(transaction: &mut StoreTransaction<'_>, watch: &mut Watch) -> Result<()> {
    let id = watch.build_action_id(transaction);
    let fork = match get_record(transaction, &id)? {
        Some(record) => find_fork_of_commit(transaction, &id, &record)?,
        None => restore::get_restore_position(transaction)?,
    };
    if let Some(fork) = fork {
        (watch.position, watch.kind) = (watch.position.min(fork), WatchKind::Moved);
    }
    Ok(())
}

impl Watches {
    /// Applies the restore that has lost positions since the last check, if any.
    pub(super) fn apply_rewind(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<bool> {
        let fork = match take_rewind(transaction)? {
            Some(Rewind { fork, mut versions }) => {
                versions.extend(read_checked_versions(transaction)?.iter());
                transaction.write_document(CHECKED_VERSIONS_DOCUMENT, &versions)?;
                Some(fork)
            }
            None => self.find_fork_of_replies(transaction)?,
        };
        let Some(fork) = fork else { return Ok(false) };
        for (id, watch) in list_watches(transaction)?.into_iter().filter(|(_, watch)| watch.position >= fork) {
            move_watch(transaction, id, watch, fork)?;
        }
        rewind_unwatched_position(transaction, fork)?;
        (self.checked_position, self.received_position) =
            (self.checked_position.min(fork), self.received_position.min(fork));
        self.retention = Default::default();
        Ok(true)
    }

    /// A store that knew a commit only from the gate's reply may have had no log to rewind.
    fn find_fork_of_replies(&self, transaction: &mut StoreTransaction<'_>) -> Result<Option<Position>> {
        if self.index.is_empty() {
            return Ok(None);
        }
        let Some(fork) = restore::get_restore_position(transaction)?.filter(|fork| self.checked_position <= *fork)
        else {
            return Ok(None);
        };
        // The gate commits nothing during a hold, whatever the clocks say.
        let is_held = restore::get_awaited_devices(transaction)?.is_some();
        for (_, watch) in list_watches(transaction)? {
            let id = watch.build_action_id(transaction);
            if watch.kind == WatchKind::Gated
                && watch.position >= fork
                && let Some(record) = get_record(transaction, &id)?
                && (is_held || record.precedes_restore(transaction)?)
            {
                return Ok(Some(fork));
            }
        }
        Ok(None)
    }
}
