//! Deletes the [`Predecessors`] that refusals have retained, once no held action can lead the gate to them.

use homestate_core::contract::{ActionId, Predecessors};

use super::{coordinator::Step, entry::Entry, kept_payloads::keep_payload};
use crate::Result;

/// The document's name appends the request id, which is also its content.
const RETAINED_PREFIX: &str = "retained-predecessors/";

/// Deletes `entry`, and records whether its action has left its predecessors behind.
pub(super) fn delete_entry(step: &mut Step<'_, '_>, entry: &Entry) -> Result<()> {
    let id = entry.get_action_id(step.principal.device);
    if entry.key_mask != 0 && Predecessors::are_retained(step.transaction, &id)? {
        step.transaction.write_document(&format!("{RETAINED_PREFIX}{}", id.request_id), &id.request_id)?;
    }
    keep_payload(step, &entry.submission)?;
    entry.delete(step.transaction)
}

/// Call it after [`delete_entry`], with the remaining `entries`.
pub(super) fn release_predecessors(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<()> {
    if entries.iter().any(|entry| entry.is_held() && entry.key_mask != 0) {
        return Ok(());
    }
    for (name, request_id) in step.transaction.list_documents::<String>(RETAINED_PREFIX)? {
        Predecessors::delete_retained(step.transaction, &ActionId::new(&request_id, step.principal.device))?;
        step.transaction.end_local_transaction()?;
        step.transaction.delete_document(&name)?;
        step.output.needs_session = true;
    }
    Ok(())
}
