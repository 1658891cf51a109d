//! What the store holds and how much of it the cloud has.

use std::ops::ControlFlow;

use homestate_core::{
    Cursor, Knowledge, Position, Version, knowledge::VersionVector, log::LogSource, quota, restore,
    system::is_system_key, token::SelectorSet, view::ItemView,
};

use super::{
    Store, StoreTransaction, files,
    index::{self, KeyRange, RowFilter},
    pending,
};
use crate::Result;

/// The result of [`Store::get_status`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Status {
    /// The writes, relayed ones included, that the cloud has not confirmed.
    pub unsynced_writes: u64,
    /// This device's actions that have no decision.
    pub held_actions: u64,
    /// The items that have several live versions.
    pub conflict_count: u64,
    /// The size of the database file and its WAL.
    pub stored_bytes: u64,
    /// The keys and values of the live versions, system items included.
    pub live_bytes: u64,
    /// The part of `live_bytes` that counts against `quota_bytes`. A leaf adds the items that it lacks.
    pub used_bytes: u64,
    /// The household's storage quota.
    pub quota_bytes: u64,
    /// The end of the visible part of the household log.
    pub position: Position,
    /// The end of a catch-up that is not visible yet.
    pub staged_position: Option<Position>,
}

/// The highest sequence of every actor. Its size follows the number of opens that wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VersionSummary {
    /// The writes that reads of this store reflect.
    pub visible: VersionVector,
    /// The visible writes that the cloud durably has.
    pub confirmed: VersionVector,
}

impl Store {
    /// Returns the store's counts and sizes. During a repair they describe the items that the store shows.
    pub fn get_status(&self) -> Result<Status> {
        self.read(|transaction| transaction.begin_item_access().and_then(|()| self.read_status(transaction)))
    }

    /// As [`Self::get_status`], but it fails during a repair, with what that waits for.
    pub(crate) fn get_repaired_status(&self) -> Result<Status> {
        self.read(|transaction| self.read_status(transaction))
    }

    fn read_status(&self, transaction: &mut StoreTransaction<'_>) -> Result<Status> {
        let held_actions = crate::action::count_held_actions(transaction)?;
        let relayed_count = count_unconfirmed_log_writes(transaction)?;
        let quota_bytes = quota::get_quota_bytes(transaction)?;
        let (connection, state) = (transaction.connection, &transaction.state);
        let (pending_count, conflict_count) = if transaction.former_items.is_some() {
            let conflicts = transaction.list_former_rows(("", None), RowFilter::Conflicts, |_| false)?;
            (transaction.count_unsynced_former_writes()?, conflicts.len() as u64)
        } else {
            let unsynced_counts = state.unpositioned.iter().map(|Version { actor, .. }| {
                pending::count_writes_after(
                    connection,
                    Version { actor, sequence: state.acknowledged.get_sequence(actor) },
                )
            });
            let conflict_count = index::count_conflicts(connection, &KeyRange::for_prefix("", None), u32::MAX)?;
            (unsynced_counts.sum::<Result<u64>>()?, conflict_count)
        };
        Ok(Status {
            unsynced_writes: pending_count + relayed_count,
            held_actions,
            conflict_count,
            stored_bytes: self.get_stored_bytes(),
            live_bytes: state.live_bytes,
            used_bytes: super::quota::count_used_bytes(transaction)?,
            quota_bytes,
            position: state.head.position,
            staged_position: state.staged.map(|staged| staged.through.position),
        })
    }

    /// Reports whether a write or an action waits for the cloud.
    pub(crate) fn has_pending_work(&self) -> Result<bool> {
        Ok(self.has_unacknowledged_writes()?
            || self.read(|transaction| {
                Ok(transaction.state.is_repairing || crate::action::count_held_actions(transaction)? > 0)
            })?)
    }

    pub(crate) fn has_unacknowledged_writes(&self) -> Result<bool> {
        self.read(|transaction| Ok(!transaction.state.acknowledged.contains_all(&transaction.state.unpositioned)))
    }

    /// Returns the size of the database file and its WAL, or 0 for a store in memory.
    pub fn get_stored_bytes(&self) -> u64 {
        let get_file_bytes = |name| Some(self.get_directory()?.join(name).metadata().ok()?.len());
        [files::DATABASE_FILE, files::WAL_FILE].into_iter().filter_map(get_file_bytes).sum()
    }

    /// Reports whether the write `version` has reached the cloud, and is not only saved.
    pub fn is_confirmed(&self, version: Version) -> Result<bool> {
        self.read(|transaction| {
            Ok(transaction.is_confirmed(version)?
                && list_unconfirmed_actors(transaction)?.get_sequence(version.actor) == 0)
        })
    }

    /// Returns which writes the store shows, and which the cloud has confirmed.
    pub fn get_version_summary(&self) -> Result<VersionSummary> {
        self.read(|transaction| {
            let entries = transaction.state.actors.read_entries(transaction.connection, 0)?;
            let mut visible: VersionVector =
                entries.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence }).collect();
            let mut confirmed = visible.clone();
            visible.extend(transaction.state.unpositioned.iter());
            confirmed.extend(transaction.state.acknowledged.iter().map(|Version { actor, sequence }| Version {
                actor,
                sequence: sequence.min(visible.get_sequence(actor)),
            }));
            let unconfirmed = list_unconfirmed_actors(transaction)?;
            confirmed.retain(|version| unconfirmed.get_sequence(version.actor) == 0);
            Ok(VersionSummary { visible, confirmed })
        })
    }
}

/// Returns the actors that have written to the log during the hold after a cloud restore, with their last sequences
/// there. The cloud relays those writes, and confirms them only when the hold ends.
fn list_unconfirmed_actors(transaction: &mut StoreTransaction<'_>) -> Result<VersionVector> {
    let Some(limit) = restore::get_confirmation_limit(transaction)? else { return Ok(VersionVector::default()) };
    let entries = transaction.get_actor_changes(limit)?.into_iter();
    Ok(entries.map(|entry| Version { actor: entry.actor, sequence: entry.sequence }).collect())
}

fn count_unconfirmed_log_writes(transaction: &mut StoreTransaction<'_>) -> Result<u64> {
    let Some(limit) = restore::get_confirmation_limit(transaction)? else { return Ok(0) };
    if transaction.former_items.is_some() {
        let cursor = Cursor { position: limit, ..Cursor::default() };
        let (seen, mut write_count) = (Knowledge { cursor, unpositioned: transaction.state.unpositioned.clone() }, 0);
        transaction.scan_unseen_writes(&seen, |header, _| {
            write_count += u64::from(!is_system_key(header.key));
            ControlFlow::Continue(())
        })?;
        return Ok(write_count);
    }
    let (positioned, mut write_count) = (list_unconfirmed_actors(transaction)?, 0);
    let user_keys = SelectorSet::for_user_keys();
    transaction
        .scan_changes(limit, &user_keys, &mut |_, version, _| write_count += u64::from(positioned.contains(version)))?;
    Ok(write_count)
}
