//! Bounds what a leaf keeps about other devices: their pending writes, and their entries in the actor table.

use std::ops::ControlFlow;

use homestate_core::{
    self as core,
    batch::Batch,
    knowledge::VersionVector,
    leaf::{MAX_ACTOR_CHANGES, MAX_RELAYED_BYTES, find_actor_horizon},
    limits::WRITE_OVERHEAD_BYTES,
    log::{ActorEntry, Replica},
    view::ItemView,
};
use rustc_hash::FxHashSet;

use crate::{
    Result, StoreTransaction,
    store::{
        index::{self, KeyRange, RowFilter},
        pending,
    },
};

/// See [`Replica::count_relayable_writes`].
pub fn count_relayable_writes(transaction: &mut StoreTransaction<'_>, batch: &Batch) -> Result<usize> {
    let (device, mut relayed_bytes) = (transaction.store.get_principal().device, 0);
    pending::scan_writes(
        transaction.connection,
        &transaction.state.unpositioned,
        &VersionVector::default(),
        |header, value| {
            relayed_bytes +=
                if header.device == device { 0 } else { header.key.len() + value.len() + WRITE_OVERHEAD_BYTES };
            Ok(ControlFlow::Continue(()))
        },
    )?;
    let mut write_count = 0;
    for entry in batch.iter_entries() {
        let header = &entry.header;
        if header.device != device && transaction.get_highest_sequence(header.version.actor)? < header.version.sequence
        {
            relayed_bytes += header.key.len() + entry.value_range.len() + WRITE_OVERHEAD_BYTES;
            if relayed_bytes > MAX_RELAYED_BYTES {
                return Ok(write_count);
            }
        }
        if header.ends_transaction {
            write_count = entry.index + 1;
        }
    }
    Ok(batch.get_write_count())
}

/// Fails if a leaf has no room for the `writes` without which a catch-up must not become visible.
pub fn check_required_writes(transaction: &mut StoreTransaction<'_>, writes: &Batch) -> Result<()> {
    match count_relayable_writes(transaction, writes)? == writes.get_write_count() {
        true => Ok(()),
        false => Err(build_required_writes_error().into()),
    }
}

pub fn build_required_writes_error() -> core::Error {
    core::Error::InvalidInput(format!(
        "the peer's log needs more than {MAX_RELAYED_BYTES} bytes of its unsent writes, the limit of a leaf; sync the \
         peer with the cloud"
    ))
}

/// Adds the entries that a leaf lacks for the actors of `batch`. The sender's cursor is at or past the leaf's actor
/// horizon, so an actor's earlier writes that are not pending here have positions before that.
pub fn add_omitted_actors(transaction: &mut StoreTransaction<'_>, batch: &Batch) -> Result<()> {
    for range in batch.versions.get_actors() {
        let is_pending = transaction.state.unpositioned.get_sequence(range.actor) > 0;
        if !is_pending && transaction.get_highest_sequence(range.actor)? + 1 < range.first_sequence {
            let Some(position) = transaction.find_actor_horizon()?.checked_sub(1) else { continue };
            let entry =
                ActorEntry { actor: range.actor, device: range.device, sequence: range.first_sequence - 1, position };
            transaction.state.actors.raise_entry(transaction.connection, &entry)?;
        }
    }
    Ok(())
}

/// Drops the entries before the actor horizon, except the leaf's own and those of its pending writes and live versions.
pub fn trim_actors(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let entries = transaction.state.actors.read_entries(transaction.connection, 0)?;
    let (horizon, device) =
        (find_actor_horizon(entries.iter().map(|entry| entry.position)), transaction.store.get_principal().device);
    let is_old = |entry: &&ActorEntry| entry.position < horizon && entry.device != device;
    if transaction.state.is_repairing || entries.iter().filter(is_old).count() < MAX_ACTOR_CHANGES {
        return Ok(());
    }
    transaction.flush_index()?;
    let mut kept_actors = FxHashSet::from_iter(transaction.state.unpositioned.iter().map(|version| version.actor));
    index::scan_rows(transaction.connection, &KeyRange::for_all_keys(), RowFilter::All, |_, row, _| {
        kept_actors.extend(row.entries.iter().map(|entry| entry.version.actor));
        ControlFlow::Continue(())
    })?;
    let mut dropped = entries.iter().filter(is_old).filter(|entry| !kept_actors.contains(&entry.actor));
    dropped.try_for_each(|entry| transaction.state.actors.delete_entry(transaction.connection, entry.actor))
}
