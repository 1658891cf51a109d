//! Cancellations of actions whose entries a restore has removed. Each applies when a sync delivers the action's record.

use std::collections::BTreeSet;

use homestate_core::contract::{self, ActionId, ActionStatus, Fingerprint, Reason};

use super::{
    coordinator::Step,
    entry::Entry,
    operations::{cancel_known_action, find_entry},
};
use crate::{Result, store::rewind::is_reuploading};

/// Has the request ids.
const DOCUMENT_NAME: &str = "lost_cancellations";

fn read_request_ids(step: &Step<'_, '_>) -> Result<BTreeSet<String>> {
    Ok(step.transaction.read_document(DOCUMENT_NAME)?.unwrap_or_default())
}

pub(super) fn save_cancellation(step: &mut Step<'_, '_>, request_id: &str) -> Result<()> {
    let mut request_ids = read_request_ids(step)?;
    request_ids.insert(request_id.to_owned());
    step.output.needs_session = true;
    step.transaction.write_document(DOCUMENT_NAME, &request_ids)
}

/// Saves the cancellations that only the guard lists. Call it when a restored store has the cloud's log.
pub(super) fn recover_cancellations(step: &mut Step<'_, '_>) -> Result<()> {
    for id in contract::list_unrefused_actions(step.transaction, step.principal.device)? {
        let fingerprint = Fingerprint::for_cancellation_request(&id.request_id);
        if step.holder.is_guarded(step.transaction, fingerprint)? {
            save_cancellation(step, &id.request_id)?;
        }
    }
    Ok(())
}

/// Cancels the commits that this process would claim if it had their entries, and so their payloads.
fn cancel_forgotten_effects(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<()> {
    if step.holder.is_restored || is_reuploading(step.transaction) {
        return Ok(());
    }
    let (is_tracked, has_handler) = (|request_id: &str| find_entry(entries, request_id).is_some(), step.get_capacity());
    let find_position = |request_id: &str| step.holder.lost_submissions.find_position(request_id);
    if contract::stop_forgotten_effects(
        step.transaction,
        (step.principal.device, step.process.holder),
        is_tracked,
        find_position,
        has_handler,
    )? {
        step.transaction.end_local_transaction()?;
        step.output.needs_session = true;
    }
    Ok(())
}

/// Returns the status of a lost commit, with its cancellation.
pub(super) fn read_lost_status(step: &mut Step<'_, '_>, id: &ActionId, kind: &str) -> Result<ActionStatus> {
    let mut status = contract::get_lost_commit_status(step.transaction, id, kind)?;
    // The effect may be pending.
    if step.holder.awaits_record(step.transaction, id)? {
        let detail = "the gate committed the action, and the next sync delivers its record to this store";
        (status.outcome, status.detail) = (None, Some(detail.to_owned()));
    }
    if read_request_ids(step)?.contains(&id.request_id) || has_requested_cancellation(step, id)? {
        status.reason = Some(Reason::NotCancelled);
    }
    Ok(status)
}

pub(super) fn has_requested_cancellation(step: &mut Step<'_, '_>, id: &ActionId) -> Result<bool> {
    step.holder.has_recorded(step.transaction, id.device, Fingerprint::for_cancellation_request(&id.request_id))
}

pub(super) fn apply_cancellations(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    let mut request_ids = read_request_ids(step)?;
    for request_id in request_ids.clone() {
        let id = ActionId::new(&request_id, step.principal.device);
        if contract::get_record_or_hold(step.transaction, &id)?.is_some() {
            cancel_known_action(step, entries, &id)?;
            request_ids.remove(&request_id);
            step.transaction.write_document(DOCUMENT_NAME, &request_ids)?;
            step.transaction.end_local_transaction()?;
            step.output.needs_session = true;
        }
    }
    cancel_forgotten_effects(step, entries)
}
