//! The writes of a lost commit that a leaf has returned. A leaf has no record of another device's action, so the gate decides
//! that action again. Its own first writes must not make its reads stale.

use super::{
    HoldIndex, Submission,
    gate::GateInput,
    hold::{Content, get_held_submission},
};
use crate::{
    DeviceId, Result, Version,
    model::record::select_records,
    restore::{self, ReturnedWrite},
    view::ItemView,
};

/// Returns the returned writes that equal a write of `submission`, with their originals.
fn find_equal_writes(
    view: &mut dyn ItemView,
    submitter: DeviceId,
    submission: &Submission,
) -> Result<Vec<(Version, Version)>> {
    let mut found = Vec::new();
    for write in &submission.writes {
        for live in view.get_item(&write.key)?.versions {
            if (live.device, &live.value) == (submitter, &write.value) {
                found
                    .extend(ReturnedWrite::find_original(view, live.version)?.map(|original| (live.version, original)));
            }
        }
    }
    Ok(found)
}

/// Returns the live writes that a lost commit of the action of `input` has made, or one of a held action that
/// depends on it.
/// Of two actions with equal writes from before the restore, the first to commit takes them, and makes the other stale.
pub(super) fn find_returned_writes(
    view: &mut dyn ItemView,
    input: &GateInput,
    submitted_at_ms: i64,
) -> Result<Vec<Version>> {
    let GateInput { id, content: Content { principal, submission }, .. } = input;
    // The authority also makes the plain puts of a submitter without a store, and those are no commit's.
    if !principal.has_store()
        || !ReturnedWrite::may_exist(view)?
        || submitted_at_ms > restore::get_state(view)?.start_time_ms
    {
        return Ok(Vec::new());
    }
    let mut found = find_equal_writes(view, id.device, submission)?;
    for other_id in HoldIndex::load(view)?.iter_ids().filter(|other| other.device == id.device) {
        if let Some(other) = get_held_submission(view, other_id)?
            && other.extension.relations.depends_on.contains(&id.request_id)
        {
            found.extend(find_equal_writes(view, id.device, &other)?);
        }
    }
    if !found.is_empty() {
        for (_, record) in select_records(view, |other, _| other.device == id.device)? {
            let recorded = record.get_commit().map(|commit| commit.get_write_versions()).unwrap_or_default();
            found.retain(|(_, original)| !recorded.contains(original));
        }
    }
    Ok(found.into_iter().map(|(version, _)| version).collect())
}
