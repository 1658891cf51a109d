//! The actors with which this store has written while it watched a commit. They tell its writes from those of a copy.

use std::collections::BTreeSet;

use homestate_core::{
    ActorId, Position, Version, batch::WriteHeader, contract, knowledge::VersionVector, view::ItemView,
};

use super::{entry::build_document_name, watch_index::has_watches};
use crate::{Result, StoreTransaction};

const ACTOR_PREFIX: &str = "action/own-actor/";

/// Call it for each new actor of this store, and for the current one when a watch begins.
pub(crate) fn record_own_actor(transaction: &StoreTransaction<'_>, actor: ActorId) -> Result<()> {
    let name = build_document_name(ACTOR_PREFIX, actor.0);
    if has_watches(transaction)? && transaction.read_document::<()>(&name)?.is_none() {
        transaction.write_document(&name, &())?;
    }
    Ok(())
}

pub(super) fn delete_own_actors(transaction: &StoreTransaction<'_>) -> Result<()> {
    transaction.list_documents::<()>(ACTOR_PREFIX)?.iter().try_for_each(|(name, ())| transaction.delete_document(name))
}

/// Records the actors of the device's writes after `position`, which a restore has lost, unless it has another store.
pub(super) fn recover_own_actors(transaction: &mut StoreTransaction<'_>, position: Position) -> Result<()> {
    let (device, mut actors) = (transaction.get_store().get_principal().device, BTreeSet::new());
    if !contract::have_stores_coexisted(transaction, device, Position::MAX)? {
        let add_actor =
            |header: &WriteHeader<'_>, _| actors.extend((header.device == device).then_some(header.version.actor));
        transaction.scan_headers(position, &VersionVector::default(), |_| true, add_actor)?;
    }
    actors.into_iter().try_for_each(|actor| record_own_actor(transaction, actor))
}

/// Reports whether another store has uploaded this device's write `version`, or this one before it watched anything.
pub(super) fn is_write_of_copy(
    transaction: &mut StoreTransaction<'_>,
    version: Version,
    position: Option<Position>,
) -> Result<bool> {
    let device = transaction.get_store().get_principal().device;
    Ok(contract::has_had_copies(transaction, device)?
        && transaction.read_document::<()>(&build_document_name(ACTOR_PREFIX, version.actor.0))?.is_none()
        && !transaction.is_requested_write(version, device, position)?)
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
