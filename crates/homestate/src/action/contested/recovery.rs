//! Adds the watches that a restore, a rollback or a repair of the store has lost, from the reads in the log.

use homestate_core::{
    Position,
    contract::{ActionId, CommittedReads, get_record, have_stores_coexisted},
    knowledge::VersionVector,
    restore,
};

use crate::{
    Result,
    action::{coordinator::Step, entry::Entry, watch_index::Watch},
};

/// Call it when a sync is confirmed, before the audited position advances.
pub(in crate::action) fn recover_watches(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<()> {
    let (device, is_restored) = (step.principal.device, step.holder.is_restored);
    let position = step.holder.document.audited_position.unwrap_or(0);
    let mut request_ids = CommittedReads::list_request_ids(step.transaction, device, position)?;
    // The decision of a held entry adds its watch.
    entries
        .iter()
        .filter(|entry| entry.is_held())
        .for_each(|entry| _ = request_ids.remove(&entry.submission.request_id));
    // The other store watches its own commits.
    if request_ids.is_empty() || (!is_restored && have_stores_coexisted(step.transaction, device, Position::MAX)?) {
        return Ok(());
    }
    step.watches.index.remove_watched_ids(step.transaction, &mut request_ids)?;
    let mut lost_watches = Vec::new();
    for request_id in request_ids {
        lost_watches.extend(rebuild_watch(step, request_id)?);
    }
    lost_watches.sort_by_key(|watch| watch.position);
    let Some(oldest) = lost_watches.first() else { return Ok(()) };
    let watches = &mut *step.watches;
    lost_watches.iter().try_for_each(|watch| watches.insert_watch(step.transaction, watch))?;
    watches.index.sort_local_watches(step.transaction)?;
    watches.received_position = watches.received_position.min(oldest.position);
    watches.checked_unpositioned = VersionVector::default();
    watches.save_position(step.transaction, true)
}

/// Returns the watch of the commit `request_id`, unless that is contested, expired or from before a cloud restore.
fn rebuild_watch(step: &mut Step<'_, '_>, request_id: String) -> Result<Option<Watch>> {
    let id = ActionId::new(&request_id, step.principal.device);
    let Some(record) = get_record(step.transaction, &id)? else { return Ok(None) };
    if record.get_commit().is_none_or(|commit| commit.is_contested)
        || record.precedes_restore(step.transaction)?
        || Some(record.position) < restore::get_restore_position(step.transaction)?
    {
        return Ok(None);
    }
    let now_ms = step.holder.get_latest_cloud_ms(step.now.boot_time).unwrap_or(step.now.wall_ms);
    let watch = CommittedReads::read_item(step.transaction, &id)?.map(|stored| Watch {
        request_id,
        reads: stored.reads,
        position: record.position,
        is_gated: record.decided_at_ms.is_some(),
        committed_at: step.now.subtract_age(now_ms.saturating_sub(stored.committed_at_ms).try_into().unwrap_or(0)),
        is_from_log: true,
    });
    Ok(watch.filter(|watch| !watch.is_expired(step.now)))
}
