//! Keeps the position of a watched local commit, which is that of the first version of its record.
//!
//! An outcome, a report or a summary supersedes that version, and a compaction then drops it.

use std::collections::BTreeMap;

use homestate_core::{
    Cursor, Position, Version,
    contract::{ACTION_PREFIX, ActionId},
    knowledge::VersionVector,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use crate::{Result, StoreTransaction, action::watch_index::list_watches};

/// Followed by a watched commit's request id.
const DOCUMENT_PREFIX: &str = "action/watch-commit/";

#[derive(Serialize, Deserialize)]
pub(in crate::action) struct CommitWrite {
    pub version: Version,
    pub position: Position,
    /// A head of the log to which `position` belongs.
    cursor: Cursor,
}

/// Returns the first version of the record of `request_id`, if it was saved and no restore has lost its position.
pub(in crate::action) fn read_commit_write(
    transaction: &mut StoreTransaction<'_>,
    request_id: &str,
) -> Result<Option<CommitWrite>> {
    match transaction.read_document::<CommitWrite>(&format!("{DOCUMENT_PREFIX}{request_id}"))? {
        Some(write) if transaction.contains_cursor(write.cursor)? => Ok(Some(write)),
        _ => Ok(None),
    }
}

/// Call it before a compaction. It also deletes what ended watches have left.
pub(crate) fn save_commit_positions(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let watches = list_watches(transaction)?.into_iter().filter(|(_, watch)| watch.kind.is_local());
    let mut unsaved = BTreeMap::from_iter(watches.map(|(_, watch)| (watch.request_id, watch.position)));
    for (name, write) in transaction.list_documents::<CommitWrite>(DOCUMENT_PREFIX)? {
        if !transaction.contains_cursor(write.cursor)? || unsaved.remove(&name[DOCUMENT_PREFIX.len()..]).is_none() {
            transaction.delete_document(&name)?;
        }
    }
    let Some(&after) = unsaved.values().min() else { return Ok(()) };
    let (device, cursor) = (transaction.get_store().get_principal().device, transaction.get_knowledge()?.cursor);
    let (is_record, mut writes) = (|key: &[u8]| key.starts_with(ACTION_PREFIX.as_bytes()), Vec::new());
    transaction.scan_headers(after, &VersionVector::default(), is_record, |header, position| {
        if let Some(position) = position.filter(|_| header.supersedes.is_empty() && header.device == device)
            && let Some(id) = ActionId::parse_key(header.key).filter(|id| id.device == device)
            && unsaved.remove(&id.request_id).is_some()
        {
            writes.push((id.request_id, CommitWrite { version: header.version, position, cursor }));
        }
    })?;
    writes.iter().try_for_each(|(request_id, write)| {
        transaction.write_document(&format!("{DOCUMENT_PREFIX}{request_id}"), write)
    })
}
