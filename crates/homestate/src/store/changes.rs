//! The change feed. Its cursor is a read token, so it costs no storage and survives a restart.

use std::{collections::BTreeSet, ops::ControlFlow};

use homestate_core::{
    Cursor, DeviceId, Knowledge, Version,
    batch::{Operation, WriteHeader},
    limits,
    scope::{Scope, ScopeId, Scopes},
    system,
    token::{self, Coverage, ReadToken, Selector},
    view::ItemView,
};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::{Store, StoreTransaction, history, pending, records};
use crate::{Error, Result, store::integrity::completion::check_complete};

/// A put or delete that became visible on this device. Read the item for its current versions.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Change {
    /// The key that was written.
    pub key: String,
    /// The write's version.
    pub version: Version,
    /// The write's author.
    pub device: DeviceId,
    /// The write is a delete, and not a put.
    pub is_delete: bool,
}

/// The result of [`Store::read_changes`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangePage {
    /// In causal order. A write that was superseded and compacted may be omitted.
    pub changes: Vec<Change>,
    /// Resumes after these changes.
    pub token: ReadToken,
    /// Further changes follow `token`.
    pub has_more: bool,
    /// The changes are unknown, because the cursor is below the purge horizon or a store or the
    /// cloud was restored. List the prefix again.
    pub is_reset: bool,
}

impl Store {
    /// Returns the token from which [`Self::read_changes`] reports future changes under `prefix`.
    pub fn get_change_token(&self, prefix: &str) -> Result<ReadToken> {
        limits::validate_prefix(prefix)?;
        self.read(|transaction| {
            transaction.begin_item_access()?;
            transaction.check_subscribed(prefix)?;
            Ok(transaction.get_prefix_token(prefix)?.with_coverage(Coverage::NoItems))
        })
    }

    /// Returns the writes under a prefix that the `list` or earlier call which returned `since` had
    /// not seen. A page ends at the first batch boundary after `limit` changes.
    pub fn read_changes(&self, since: &ReadToken, limit: usize) -> Result<ChangePage> {
        let Selector::Prefix(prefix) = &since.read.selector else {
            let key = since.read.get_name();
            return Err(Error::from_invalid_input(format!("the token is of key {key:?}; changes need a prefix token")));
        };
        self.read(|transaction| {
            transaction.begin_item_access()?;
            transaction.check_subscribed(prefix)?;
            let scope = match ScopeId::from_key(prefix) {
                None => Some(Scope::default()),
                id => Scopes::load(transaction)?.find_scope(id),
            };
            let scope = scope.ok_or_else(|| Error::from_invalid_input("the token is of an unreadable scope"))?;
            let mut page = ChangePage {
                changes: Vec::new(),
                token: transaction.get_prefix_token(prefix)?.with_coverage(Coverage::NoItems),
                has_more: false,
                is_reset: false,
            };
            let Some(seen) = transaction.find_prefix_change_start(since, prefix)? else {
                return Ok(ChangePage { is_reset: true, ..page });
            };
            let resumption = transaction.scan_unseen_writes(&seen, |header, is_at_boundary| {
                if is_at_boundary && page.changes.len() >= limit.max(1) {
                    return ControlFlow::Break(());
                }
                page.changes.extend(build_change(header, prefix, scope));
                ControlFlow::Continue(())
            })?;
            if let Some(knowledge) = resumption {
                (page.token.point.knowledge, page.token.point.journal_range, page.has_more) = (knowledge, None, true);
            }
            Ok(page)
        })
    }
}

impl StoreTransaction<'_> {
    /// As [`Self::find_prefix_change_start`], for the keys of any scope.
    pub(super) fn find_change_start(&mut self, since: &ReadToken) -> Result<Option<Knowledge>> {
        let horizon = homestate_core::erasure::get_horizon(self)?.min(self.state.head.position);
        Ok(self.find_prefix_change_start(since, "")?.filter(|seen| seen.cursor.position >= horizon))
    }

    /// Returns what the read `since` saw, or `None` if the later changes under the stored `prefix` are no longer known.
    fn find_prefix_change_start(&mut self, since: &ReadToken, prefix: &str) -> Result<Option<Knowledge>> {
        let seen = since.point.resolve_knowledge(self)?;
        let is_known = system::has_all_changes(self, prefix, seen.cursor.position)?
            && token::has_seen(self, &seen)?
            && since.is_last_page_covered_by(self)?;
        Ok(is_known.then_some(seen))
    }

    /// Returns the first `limit` stored keys under `prefix` that have a write which the cloud has not confirmed, and the number
    /// of all.
    pub fn list_unsynced_keys(&mut self, prefix: &str, limit: usize) -> Result<(Vec<String>, usize)> {
        let confirmed = Knowledge { cursor: self.state.head, unpositioned: self.state.acknowledged.clone() };
        let (mut first_keys, mut key_hashes) = (BTreeSet::<String>::new(), FxHashSet::default());
        self.scan_unseen_writes(&confirmed, |header, _| {
            if is_change(header, prefix)
                && key_hashes.insert(xxh3_64(header.key.as_bytes()))
                && (first_keys.len() < limit || first_keys.last().is_some_and(|last| header.key < last.as_str()))
            {
                first_keys.insert(header.key.to_owned());
                if first_keys.len() > limit {
                    first_keys.pop_last();
                }
            }
            ControlFlow::Continue(())
        })?;
        Ok((first_keys.into_iter().collect(), key_hashes.len()))
    }

    /// Calls `visit`, in causal order, with each write that `seen` does not cover, and with whether it is the first of
    /// those in its record or pending transaction. If `visit` breaks, returns the knowledge that resumes at that write.
    pub(super) fn scan_unseen_writes(
        &self,
        seen: &Knowledge,
        mut visit: impl FnMut(&WriteHeader<'_>, bool) -> ControlFlow<()>,
    ) -> Result<Option<Knowledge>> {
        if self.former_items.is_some() {
            return self.scan_unseen_former_writes(seen, visit);
        }
        check_complete(self)?;
        let (connection, state, after) = (self.connection, &self.state, seen.cursor.position);
        let mut next_position = None;
        records::scan_headers(connection, after, state.head.position, |record, _| {
            let entries = record.iter_entries().filter(|(position, _)| *position > after);
            let unseen = entries.filter(|(_, entry)| !seen.unpositioned.contains(entry.header.version));
            unseen.enumerate().try_for_each(|(index, (position, entry))| {
                visit(&entry.header, index == 0).map_break(|()| next_position = Some(position))
            })
        })?;
        if let Some(position) = next_position.map(|position| position - 1) {
            let cursor = Cursor { epoch: history::find_epoch(connection, position)?, position };
            return Ok(Some(Knowledge { cursor, ..seen.clone() }));
        }
        let mut visited = Knowledge { cursor: state.head, ..seen.clone() };
        let (mut is_at_boundary, mut is_stopped) = (true, false);
        pending::scan_writes(connection, &state.unpositioned, &seen.unpositioned, |header, _| {
            let flow = visit(&header, std::mem::replace(&mut is_at_boundary, header.ends_transaction));
            is_stopped = flow.is_break();
            visited.unpositioned.extend((!is_stopped).then_some(header.version));
            Ok(flow)
        })?;
        Ok(is_stopped.then_some(visited))
    }
}

pub(super) fn is_change(header: &WriteHeader<'_>, prefix: &str) -> bool {
    header.operation != Operation::Retire && token::is_under_prefix(header.key.as_bytes(), prefix)
}

fn build_change(header: &WriteHeader<'_>, prefix: &str, scope: Scope) -> Option<Change> {
    Some(Change {
        key: scope.decode_key(is_change(header, prefix).then_some(header.key)?)?,
        version: header.version,
        device: header.device,
        is_delete: header.operation == Operation::Delete,
    })
}
