//! Applies the household's erasures to what the store keeps outside its log, and removes the bytes from the files.
//!
//! A catch-up has already dropped the erased writes from the index. See [`homestate_core::erasure`].

use std::{collections::BTreeSet, ops::ControlFlow, sync::atomic::Ordering};

use homestate_core::{
    Cursor, Knowledge, Version,
    erasure::{Erasures, HORIZON_KEY},
    knowledge::VersionVector,
    log::Replica,
    scope::{ScopeId, ScopeRecord},
    token::{ReadPoint, ReadToken},
    view::ItemView,
    wire::CloseReason,
};

use super::{
    Store, StoreTransaction,
    caller::{authorship, command_reads},
    database, history,
    integrity::completion::clear_lost_keys,
    kept_writes::list_returned_scopes,
    levels, pending,
    replica::rewrite_keyed_index,
};
use crate::{Result, scopes::keys};

/// Has the versions of the horizon whose erasures have been applied.
const APPLIED_DOCUMENT: &str = "erasure/applied";
/// Exists once the store of a removed device is erased. It has no `/`, so the spare has a copy.
pub(super) const ERASED_DOCUMENT: &str = "is_store_erased";
/// The documents about finished actions and writes. An unfinished action stays, so that its caller learns its status.
const CONTENT_DOCUMENT_PREFIXES: [&str; 6] =
    ["action/watch", "authorship/", "refused-watch/", "lost-submission/", "payload/", "request-id/"];

fn read_horizon_versions(transaction: &mut StoreTransaction<'_>) -> Result<Vec<Version>> {
    Ok(transaction.get_item(HORIZON_KEY)?.get_version_ids())
}

pub(super) fn delete_documents(transaction: &StoreTransaction<'_>, prefix: &str) -> Result<()> {
    let mut names = Vec::new();
    transaction.visit_document_names(prefix, |name| names.push(name.to_owned()))?;
    names.iter().try_for_each(|name| transaction.delete_document(name))
}

impl Store {
    /// Applies the erasures that have arrived since the last call, and returns whether there were any. Returns `None`
    /// while the log is incomplete.
    pub(crate) fn apply_erasures(&self) -> Result<Option<bool>> {
        let (mut is_complete, mut returned_scopes) = (false, Vec::new());
        let found = self.read(|transaction| {
            let state = &transaction.state;
            is_complete = !state.is_repairing && !state.is_reuploading && state.staged.is_none();
            if !is_complete {
                return Ok(None);
            }
            returned_scopes = list_returned_scopes(transaction)?;
            let versions = read_horizon_versions(transaction)?;
            if versions.is_empty() || transaction.read_document(APPLIED_DOCUMENT)?.as_ref() == Some(&versions) {
                return Ok(None);
            }
            Ok(Some((versions, Erasures::load_after(transaction, 0)?)))
        })?;
        self.discard_returned_writes(&returned_scopes)?;
        let Some((versions, erasures)) = found else { return Ok(is_complete.then_some(false)) };
        // Suspended actions must not stop the sync. The next erasure clears their records.
        if let Err(error) = self.clear_erased_reads(&erasures) {
            tracing::warn!(%error, "the records of actions may still name erased keys");
        }
        self.clear_command_reads(&erasures)?;
        self.clear_files(|transaction| {
            authorship::clear_origins(transaction, &erasures)?;
            clear_lost_keys(transaction, &erasures)?;
            let deleted_scopes = homestate_core::erasure::list_deleted_scopes(transaction)?;
            for scope in &deleted_scopes {
                crate::scopes::request_ids::record_scope_request_ids(transaction, scope.id)?;
            }
            keys::retain_keys(transaction, |id| deleted_scopes.iter().all(|scope| scope.id != id))
        })?;
        self.write(|transaction| transaction.write_document(APPLIED_DOCUMENT, &versions))?;
        Ok(Some(true))
    }

    /// Runs `clear`, and then rewrites the files without anything that the store has dropped.
    pub(super) fn clear_files(&self, clear: impl FnOnce(&mut StoreTransaction<'_>) -> Result<()>) -> Result<()> {
        {
            // A running pass would count as the requested one.
            let mut pass = self.compaction.lock();
            *pass = None;
            self.write_without_maintenance(|transaction| {
                clear(transaction)?;
                transaction.flush_index()?;
                transaction.state.request_erasure();
                levels::pack_blocks(transaction.connection)
            })?;
        }
        self.finish_maintenance();
        if self.files.is_some() {
            // The next erasure repeats it, so a full disk does not stop the sync.
            if let Err(error) = self.writer.lock().get_idle_connection().and_then(database::rewrite_pages) {
                tracing::warn!(%error, "the unused parts of the store's pages may still hold erased bytes");
            }
        }
        self.truncate_wal()
    }

    /// Empties the WAL. If a reader prevents that, the next maintenance does.
    pub(crate) fn truncate_wal(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        writer.is_release_due = true;
        let result = writer.limit_wal();
        self.is_maintenance_due.fetch_or(writer.is_release_due, Ordering::Relaxed);
        result
    }

    /// Returns a read of the stored `prefix` at its last erasure, which shows no item.
    pub(crate) fn find_erasure_token(&self, prefix: &str) -> Result<Option<ReadToken>> {
        self.read(|transaction| {
            let logged = Erasures::load_after(transaction, 0)?.find_last(prefix).map(|logged| logged.position);
            let Some(position) = logged.filter(|position| *position <= transaction.state.head.position) else {
                return Ok(None);
            };
            let cursor = Cursor { epoch: history::find_epoch(transaction.connection, position)?, position };
            let point = ReadPoint::new(transaction.get_household(), Knowledge { cursor, ..Knowledge::default() });
            Ok(Some(ReadToken { point, ..transaction.get_prefix_token(prefix)? }))
        })
    }

    /// Reports whether the cloud has told this removed device to erase what it had received. Only its export then works.
    pub fn is_erased(&self) -> bool {
        self.is_erased.load(Ordering::SeqCst)
    }

    pub(crate) fn check_not_erased(&self) -> Result<()> {
        if self.is_erased() { Err(CloseReason::DeviceRemoved.into()) } else { Ok(()) }
    }

    /// Drops the log. The pending writes stay, with the records and the keys of their scopes.
    #[doc(hidden)]
    pub fn erase_received_data(&self) -> Result<()> {
        self.clear_logged_submissions();
        // No session may offer the incomplete log, even if the commit fails.
        self.is_erased.store(true, Ordering::SeqCst);
        let result = self.clear_files(|transaction| {
            transaction.discard_staged()?;
            let (mut scopes, all_writes) = (BTreeSet::new(), VersionVector::default());
            pending::scan_writes(transaction.connection, &transaction.state.unpositioned, &all_writes, |header, _| {
                scopes.extend(ScopeId::from_key(header.key));
                Ok(ControlFlow::Continue(()))
            })?;
            let record_keys = BTreeSet::from_iter(scopes.iter().map(|id| ScopeRecord::build_key(*id)));
            rewrite_keyed_index(transaction, |key, row| {
                row.entries.retain(|entry| entry.get_position().is_none() || record_keys.contains(key))
            })?;
            keys::retain_keys(transaction, |id| scopes.contains(&id))?;
            CONTENT_DOCUMENT_PREFIXES.into_iter().try_for_each(|prefix| delete_documents(transaction, prefix))?;
            transaction.delete_document(crate::join::INITIAL_POLICY_DOCUMENT)?;
            transaction.state.out_of_band_ledgers.clear();
            transaction.may_change_revocations = true;
            transaction.write_document(ERASED_DOCUMENT, &())
        });
        self.reload_actions();
        result.and(Ok(self.get_directory().map_or(Ok(()), command_reads::delete_reads)?))
    }
}
