//! Records which writes the store had before its last catch-up, which therefore has not omitted them.

use homestate_core::{Cursor, Position, Version, knowledge::VersionVector, log::ActorEntry, view::ItemView};

use super::StoreTransaction;
use crate::Result;

/// The head before the catch-up, and the sequences at that head of the actors that it has changed.
pub(super) const DOCUMENT_NAME: &str = "catch-up-start";

/// Call it before a catch-up moves the head and applies `changed_actors`.
pub(super) fn record_catch_up_start(
    transaction: &mut StoreTransaction<'_>,
    changed_actors: &[ActorEntry],
) -> Result<()> {
    if transaction.state.head.position == 0 {
        return Ok(());
    }
    let mut versions = VersionVector::default();
    for &ActorEntry { actor, .. } in changed_actors {
        let sequence = transaction.state.actors.read_sequence(transaction.connection, actor)?;
        let sequence = sequence.max(transaction.state.unpositioned.get_sequence(actor));
        if sequence > 0 {
            versions.insert(Version { actor, sequence });
        }
    }
    transaction.write_document(DOCUMENT_NAME, &(transaction.state.head, versions))
}

/// Returns the head before the last catch-up, and the writes that the store knew then.
pub(crate) fn read_catch_up_start(transaction: &mut StoreTransaction<'_>) -> Result<(Position, VersionVector)> {
    let start: Option<(Cursor, VersionVector)> = transaction.read_document(DOCUMENT_NAME)?;
    let Some((head, mut versions)) = start else { return Ok(Default::default()) };
    if !transaction.contains_cursor(head)? {
        return Ok(Default::default());
    }
    for ActorEntry { actor, sequence, position, .. } in
        transaction.state.actors.read_entries(transaction.connection, 0)?
    {
        if position <= head.position {
            versions.insert(Version { actor, sequence });
        }
    }
    Ok((head.position, versions))
}
