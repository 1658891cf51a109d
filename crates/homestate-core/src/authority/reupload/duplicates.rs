//! Removes one copy of each transaction that the cloud service repeated after a restore, before a store reported the
//! original. Refusing such requests instead would stop the service's writes for as long as a store is awaited.

use std::collections::BTreeMap;

use super::Repair;
use crate::{
    Position, Result, Version,
    authority::overlay::Overlay,
    contract::{RepeatedTransaction, WriteId},
    token::SelectorSet,
    view::ItemView,
};

/// `restore_position` is where the restore began, and the upload that `repair` has applied follows `upload_position`.
pub(super) fn retire_duplicate_writes(
    overlay: &mut Overlay<'_>,
    repair: &Repair,
    restore_position: Position,
    upload_position: Position,
) -> Result<()> {
    let transactions = WriteId::find_repeated_transactions(overlay, upload_position)?;
    if transactions.is_empty() {
        return Ok(());
    }
    let (user_keys, mut keys) = (SelectorSet { prefixes: vec![""], ..Default::default() }, BTreeMap::new());
    // A repetition precedes its receipt, and may precede the last restore if an earlier hold was overridden.
    let mut scan_position = restore_position.min(upload_position);
    for RepeatedTransaction { receipt_key, version_pairs, .. } in &transactions {
        for position in overlay.get_item(receipt_key)?.versions.iter().filter_map(|live| live.position) {
            scan_position = scan_position.min(position.saturating_sub(version_pairs.len() as Position + 1));
        }
    }
    overlay.scan_changes(scan_position, &user_keys, &mut |key, version| {
        keys.insert(version, key.to_owned());
    })?;
    for RepeatedTransaction { receipt_key, uploaded_receipt, version_pairs } in transactions {
        overlay.retire(&receipt_key, uploaded_receipt)?;
        for (original, repetition) in version_pairs {
            let Some(key) = keys.get(&original).or(keys.get(&repetition)) else { continue };
            let item = overlay.get_item(key)?;
            let find_position = |version| item.versions.iter().find(|live| live.version == version)?.position;
            if find_position(original).is_some() {
                overlay.retire(key, original)?;
            } else if let Some(position) = find_position(repetition) {
                // The lost log superseded the original. The repetition stays, flagged, if it replaced anything more.
                let supersedes = read_supersedes(overlay, position)?;
                if supersedes
                    .is_some_and(|versions| versions.into_iter().all(|version| repair.is_superseded_on_device(version)))
                {
                    overlay.retire(key, repetition)?;
                }
            }
        }
    }
    Ok(())
}

fn read_supersedes(overlay: &mut Overlay<'_>, position: Position) -> Result<Option<Vec<Version>>> {
    let records = overlay.log.read_records(position - 1, 1)?;
    let entry = records.iter().flat_map(|record| record.iter_entries()).find(|(other, _)| *other == position);
    Ok(entry.map(|(_, entry)| entry.header.supersedes.to_vec()))
}
