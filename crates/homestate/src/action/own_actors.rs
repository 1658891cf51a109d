//! The actors with which this store has written while it watched a commit. They tell its writes from those of a copy.

use std::collections::BTreeSet;

use homestate_core::{
    ActorId, Position, Version, batch::WriteHeader, contract, knowledge::VersionVector, view::ItemView,
};

use super::{entry::build_document_name, watch_index::has_watches};
use crate::{Result, StoreTransaction};

pub(super) const ACTOR_PREFIX: &str = "action/own-actor/";
/// Lists the actors with [`AuthorStore::Unknown`]. It extends [`ACTOR_PREFIX`], so both lists are deleted together.
const UNKNOWN_ACTOR_PREFIX: &str = "action/own-actor/unknown/";

/// Which of this device's stores has made a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AuthorStore {
    /// This store, or the gate for an action.
    Own,
    /// Another store, or this one before it watched anything.
    Copy,
    /// The device has several stores, and this one has lost the list of its actors.
    Unknown,
}

/// Call it for each new actor of this store, and for the current one when a watch begins.
pub(crate) fn record_own_actor(transaction: &StoreTransaction<'_>, actor: ActorId) -> Result<()> {
    record_actor(transaction, ACTOR_PREFIX, actor)
}

fn record_actor(transaction: &StoreTransaction<'_>, prefix: &str, actor: ActorId) -> Result<()> {
    if !has_actor(transaction, prefix, actor)? && has_watches(transaction)? {
        transaction.write_document(&build_document_name(prefix, actor.0), &())?;
    }
    Ok(())
}

fn has_actor(transaction: &StoreTransaction<'_>, prefix: &str, actor: ActorId) -> Result<bool> {
    Ok(transaction.read_document::<()>(&build_document_name(prefix, actor.0))?.is_some())
}

pub(super) fn delete_own_actors(transaction: &StoreTransaction<'_>) -> Result<()> {
    transaction.list_documents::<()>(ACTOR_PREFIX)?.iter().try_for_each(|(name, ())| transaction.delete_document(name))
}

/// Records the actors of the device's writes after `position`, whose list a restore or a repair may have lost. They are
/// this store's unless the device has another.
pub(super) fn recover_own_actors(transaction: &mut StoreTransaction<'_>, position: Position) -> Result<()> {
    let (device, mut actors) = (transaction.get_store().get_principal().device, BTreeSet::new());
    let add_actor =
        |header: &WriteHeader<'_>, _| actors.extend((header.device == device).then_some(header.version.actor));
    transaction.scan_headers(position, &VersionVector::default(), |_| true, add_actor)?;
    let has_other_store = contract::have_stores_coexisted(transaction, device, Position::MAX)?;
    let prefix = if has_other_store { UNKNOWN_ACTOR_PREFIX } else { ACTOR_PREFIX };
    actors.into_iter().try_for_each(|actor| record_actor(transaction, prefix, actor))
}

/// `version` is a write of this device.
pub(super) fn find_author_store(
    transaction: &mut StoreTransaction<'_>,
    version: Version,
    position: Option<Position>,
) -> Result<AuthorStore> {
    let device = transaction.get_store().get_principal().device;
    if !contract::has_had_copies(transaction, device)?
        || has_actor(transaction, ACTOR_PREFIX, version.actor)?
        || transaction.is_requested_write(version, device, position)?
    {
        return Ok(AuthorStore::Own);
    }
    let is_unknown = has_actor(transaction, UNKNOWN_ACTOR_PREFIX, version.actor)?;
    Ok(if is_unknown { AuthorStore::Unknown } else { AuthorStore::Copy })
}

/// Returns the actors with which a gate made the writes of this device's actions that have a record after `position`.
pub(super) fn list_gate_actors(
    transaction: &mut StoreTransaction<'_>,
    position: Position,
) -> Result<BTreeSet<ActorId>> {
    let (device, mut ids, mut actors) =
        (transaction.get_store().get_principal().device, BTreeSet::new(), BTreeSet::new());
    let is_record = |key: &[u8]| key.starts_with(contract::ACTION_PREFIX.as_bytes());
    transaction.scan_headers(position, &VersionVector::default(), is_record, |header, _| {
        ids.extend(contract::ActionId::parse_key(header.key).filter(|id| id.device == device));
    })?;
    for id in ids {
        let record = contract::get_record(transaction, &id)?.filter(|record| record.decided_at_ms.is_some());
        actors.extend(record.and_then(|record| record.get_commit()?.writes).map(|(last, _)| last.actor));
    }
    Ok(actors)
}
