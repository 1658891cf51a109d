//! Converts the unfinished actions of 0.3.0, which stored an unreleased action as cancelling, beside a marker document.

use serde::Deserialize;

use super::{
    entry::{Entry, LocalTime, Progress, SendRestriction, parse_document_id},
    phase::Phase,
};
use crate::{Result, StoreTransaction};

const MARKER_PREFIX: &str = "action/unreleased/";

#[derive(Deserialize)]
struct UnreleasedMarker {
    /// Of the process that submitted the action.
    nonce: u64,
    submitted_at: LocalTime,
    is_sent: bool,
}

/// Replaces each marker by the phase for which it stands. 0.2.0 ignored the markers, so it may have sent the cancellation
/// or reused the entry's id.
pub(super) fn migrate_unreleased_markers(transaction: &StoreTransaction<'_>, entries: &mut [Entry]) -> Result<()> {
    for (name, marker) in transaction.list_documents::<UnreleasedMarker>(MARKER_PREFIX)? {
        transaction.delete_document(&name)?;
        if let Some(entry) = entries.iter_mut().find(|entry| Some(entry.id) == parse_document_id(&name))
            && entry.progress.submitted_at == marker.submitted_at
            && entry.progress.senders.iter().flatten().all(|nonce| *nonce == marker.nonce)
            && let Phase::Cancelling(cause) = entry.progress.phase.clone()
        {
            let phase = if marker.is_sent { Phase::Sent(cause) } else { Phase::Unsent(cause) };
            let restriction = Some(SendRestriction::Unreleased);
            entry.save(transaction, Progress { phase, restriction, ..(*entry.progress).clone() })?;
        }
    }
    Ok(())
}
