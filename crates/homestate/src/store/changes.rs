//! The change feed. Its cursor is a read token, so it costs no storage and survives a restart.

use std::ops::ControlFlow;

use homestate_core::{
    Cursor, DeviceId, Version,
    batch::{Operation, WriteHeader},
    limits,
    token::{self, Coverage, ReadToken, Selector},
    view::ItemView,
};

use super::{Store, history, pending, records};
use crate::{Error, Result};

/// A put or delete that became visible on this device. Read the item for its current versions.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Change {
    pub key: String,
    pub version: Version,
    pub device: DeviceId,
    pub is_delete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangePage {
    /// In causal order. A write that was superseded and compacted may be omitted.
    pub changes: Vec<Change>,
    /// Resumes after these changes.
    pub token: ReadToken,
    pub has_more: bool,
    /// The changes are unknown, because the cursor is below the purge horizon or the store or the
    /// cloud was restored. List the prefix again.
    pub is_reset: bool,
}

impl Store {
    /// Returns the token from which [`Self::read_changes`] reports future changes under `prefix`.
    pub fn get_change_token(&self, prefix: &str) -> Result<ReadToken> {
        limits::validate_prefix(prefix)?;
        self.read(|transaction| Ok(transaction.get_prefix_token(prefix)?.with_coverage(Coverage::NoItems)))
    }

    /// Returns the writes under a prefix that the `list` or earlier call which returned `since` had
    /// not seen. A page ends at the first batch boundary after `limit` changes.
    pub fn read_changes(&self, since: &ReadToken, limit: usize) -> Result<ChangePage> {
        let Selector::Prefix(prefix) = &since.read.selector else {
            let key = since.read.get_name();
            return Err(Error::from_invalid_input(format!("the token is of key {key:?}; changes need a prefix token")));
        };
        self.read(|transaction| {
            let mut page = ChangePage {
                changes: Vec::new(),
                token: transaction.get_prefix_token(prefix)?.with_coverage(Coverage::NoItems),
                has_more: false,
                is_reset: false,
            };
            let since = since.point.resolve_knowledge(transaction)?;
            let (mut seen, after) = (since.clone(), since.cursor.position);
            if after < transaction.state.purge_horizon.min(transaction.state.head.position)
                || !transaction.contains_cursor(seen.cursor)?
            {
                return Ok(ChangePage { is_reset: true, ..page });
            }
            let (connection, state) = (transaction.connection, &transaction.state);
            let mut position = after;
            records::scan_headers(connection, after, state.head.position, |record, _| {
                page.has_more = page.changes.len() >= limit.max(1);
                if page.has_more {
                    return ControlFlow::Break(());
                }
                position = record.positions.get_last();
                let entries = record.iter_entries().filter(|(position, _)| *position > after);
                let unseen = entries.filter(|(_, entry)| !seen.unpositioned.contains(entry.header.version));
                page.changes.extend(unseen.filter_map(|(_, entry)| build_change(&entry.header, prefix)));
                ControlFlow::Continue(())
            })?;
            seen.cursor = Cursor { epoch: history::find_epoch(connection, position)?, position };
            if !page.has_more {
                seen.cursor = state.head;
                let mut is_at_boundary = true;
                pending::scan_writes(connection, &state.unpositioned, &since.unpositioned, |header, _| {
                    page.has_more = is_at_boundary && page.changes.len() >= limit.max(1);
                    if page.has_more {
                        return Ok(ControlFlow::Break(()));
                    }
                    is_at_boundary = header.ends_transaction;
                    seen.unpositioned.insert(header.version);
                    page.changes.extend(build_change(&header, prefix));
                    Ok(ControlFlow::Continue(()))
                })?;
            }
            if page.has_more {
                (page.token.point.knowledge, page.token.point.journal_range) = (seen, None);
            }
            Ok(page)
        })
    }
}

fn build_change(header: &WriteHeader<'_>, prefix: &str) -> Option<Change> {
    (header.operation != Operation::Retire && token::is_under_prefix(header.key.as_bytes(), prefix)).then(|| Change {
        key: header.key.to_owned(),
        version: header.version,
        device: header.device,
        is_delete: header.operation == Operation::Delete,
    })
}
