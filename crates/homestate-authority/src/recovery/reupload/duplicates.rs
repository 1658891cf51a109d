//! Removes one copy of each transaction that the cloud service repeated after a hold had ended without the report of the
//! original.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    Position, Result, Version,
    contract::{RepeatedTransaction, WriteId},
    limits::MAX_KEY_BYTES,
    token::SelectorSet,
    view::ItemView,
};

use super::ReportMerge;
use crate::overlay::Overlay;

/// `restore_position` is where the restore began, and the upload that `repair` has applied follows `upload_position`.
/// Returns `false` if a later round must call it again.
pub(super) fn retire_duplicate_writes(
    overlay: &mut Overlay<'_>,
    report_merge: &ReportMerge,
    restore_position: Position,
    upload_position: Position,
) -> Result<bool> {
    let max_write_count = overlay.count_free_bytes() as usize / MAX_KEY_BYTES;
    let is_seen = |version| report_merge.is_seen_on_device(version);
    let was_seen = |version| report_merge.was_seen_before_download(version);
    let transactions =
        WriteId::take_repeated_transactions(overlay, upload_position, max_write_count, is_seen, was_seen)?;
    if transactions.is_empty() {
        return Ok(true);
    }
    let (user_keys, mut keys) = (SelectorSet::for_user_keys(), BTreeMap::new());
    // A repetition may precede the last restore if an earlier hold was overridden.
    let start_positions = transactions.iter().map(|transaction| transaction.start_position);
    let scan_position = start_positions.fold(restore_position.min(upload_position), Position::min);
    let pairs = transactions.iter().flat_map(|transaction| &transaction.version_pairs);
    let versions: BTreeSet<_> = pairs.flat_map(|(original, repetition)| [*original, *repetition]).collect();
    overlay.scan_changes(scan_position, &user_keys, &mut |key, version, _| {
        keys.extend(versions.contains(&version).then(|| (version, key.to_owned())));
    })?;
    for RepeatedTransaction { uploaded_receipt, version_pairs, .. } in transactions {
        uploaded_receipt.into_iter().try_for_each(|(key, version)| overlay.retire(&key, version))?;
        for (original, repetition) in version_pairs {
            let Some(key) = keys.get(&original).or(keys.get(&repetition)) else { continue };
            let item = overlay.get_versions(key)?;
            let find_position = |version| item.versions.iter().find(|live| live.version == version)?.position;
            if find_position(original).is_some() {
                overlay.retire(key, original)?;
            } else if let Some(position) = find_position(repetition) {
                // The lost log superseded the original. The repetition stays, flagged, if it replaced anything more.
                let supersedes = read_supersedes(overlay, position)?;
                let was_superseded = |version| report_merge.find_liveness_before_download(version) == Some(false);
                if supersedes.is_some_and(|versions| versions.into_iter().all(was_superseded)) {
                    overlay.retire(key, repetition)?;
                }
            }
        }
    }
    overlay.record_retirement().map(|()| false)
}

fn read_supersedes(overlay: &mut Overlay<'_>, position: Position) -> Result<Option<Vec<Version>>> {
    let records = overlay.log.read_records(position - 1, 1)?;
    let entry = records.iter().flat_map(|record| record.iter_entries()).find(|(other, _)| *other == position);
    Ok(entry.map(|(_, entry)| entry.header.supersedes.to_vec()))
}
