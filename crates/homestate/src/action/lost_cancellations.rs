//! Cancellations of commits that only the guard lists. Each applies when a sync delivers the action's record.

use std::collections::BTreeSet;

use homestate_core::contract::{self, ActionId, ActionStatus, Reason};

use super::{coordinator::Step, progress::record_late_cancellation};
use crate::Result;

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

/// Returns the status of a lost commit, with its cancellation.
pub(super) fn read_lost_status(step: &mut Step<'_, '_>, id: &ActionId, kind: &str) -> Result<ActionStatus> {
    let mut status = contract::get_lost_commit_status(step.transaction, id, kind)?;
    if read_request_ids(step)?.contains(&id.request_id) {
        status.reason = Some(Reason::NotCancelled);
    }
    Ok(status)
}

pub(super) fn apply_cancellations(step: &mut Step<'_, '_>) -> Result<()> {
    let mut request_ids = read_request_ids(step)?;
    for request_id in request_ids.clone() {
        let id = ActionId::new(&request_id, step.principal.device);
        if let Some(record) = contract::get_record(step.transaction, &id)? {
            record_late_cancellation(step, &id, record)?;
            request_ids.remove(&request_id);
            step.transaction.write_document(DOCUMENT_NAME, &request_ids)?;
            step.transaction.end_local_transaction()?;
            step.output.needs_session = true;
        }
    }
    Ok(())
}
