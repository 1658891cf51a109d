//! Keeps this device's writes that reached the cloud after the deletion of their scope, or not at all, as export lines.

use std::io;

use homestate_core::{
    Version,
    erasure::DeletedScope,
    item::{Item, LiveVersion},
    knowledge::VersionVector,
    log::ActorEntry,
    scope::{DecodedItem, Scope, ScopeId, ScopeRecord, get_scope},
    token::ReadToken,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{Store, StoreTransaction, erasure::delete_documents, transfer::write_lines};
use crate::{Result, scopes::keys::read_key};

/// Followed by the scope's id.
const SUMMARY_PREFIX: &str = "erasure/kept/";
/// Followed by the scope's id and the index of a page.
const PAGE_PREFIX: &str = "erasure/kept-lines/";
/// Followed by the id of a scope that a restore has lost, which is also the value.
const LOST_PREFIX: &str = "erasure/kept-lost/";
pub(super) const PAGE_ITEM_COUNT: usize = 1000;

/// This device's writes to a deleted scope that the scope never had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptWrites {
    /// The scope's name. If another scope has that name, `~` and the id follow it.
    pub scope: String,
    /// The number of lines in the export.
    pub write_count: u64,
}

/// Stores the [`KeptWrites`] of one scope. If there are any, they replace the earlier ones.
pub(super) struct KeptWriter<'r> {
    record: &'r ScopeRecord,
    scope: Scope,
    write_count: u64,
}

impl<'r> KeptWriter<'r> {
    /// Returns `None` if the store lacks the scope's key.
    pub fn open(transaction: &StoreTransaction<'_>, record: &'r ScopeRecord) -> Result<Option<Self>> {
        let scope = Scope::new(record.id, read_key(transaction, record.id)?);
        Ok(scope.map(|scope| Self { record, scope, write_count: 0 }))
    }

    /// `items` are in their stored form, and have only the versions to keep.
    pub fn write_page(
        &mut self,
        transaction: &StoreTransaction<'_>,
        items: impl IntoIterator<Item = Item>,
    ) -> Result<()> {
        let (mut lines, first_index) = (Vec::new(), self.write_count);
        for DecodedItem { item, .. } in items.into_iter().filter_map(|item| self.scope.decode_item(item)) {
            self.write_count += item.versions.len() as u64;
            write_lines(&item, Some(&self.record.name), false, &mut lines)?;
        }
        if lines.is_empty() {
            return Ok(());
        }
        let prefix = format!("{PAGE_PREFIX}{}/", self.record.id);
        if first_index == 0 {
            delete_documents(transaction, &prefix)?;
        }
        transaction.write_document(&format!("{prefix}{first_index:016x}"), &lines)
    }

    pub fn write_summary(self, transaction: &StoreTransaction<'_>) -> Result<()> {
        if self.write_count == 0 {
            return Ok(());
        }
        let summary = KeptWrites { scope: self.record.name.clone(), write_count: self.write_count };
        transaction.delete_document(&format!("{LOST_PREFIX}{}", self.record.id))?;
        transaction.write_document(&format!("{SUMMARY_PREFIX}{}", self.record.id), &summary)
    }

    /// As [`Self::write_summary`], for writes that the log has too. See [`Store::discard_returned_writes`].
    pub fn write_lost_summary(self, transaction: &StoreTransaction<'_>) -> Result<()> {
        let (id, is_empty) = (self.record.id, self.write_count == 0);
        self.write_summary(transaction)?;
        if is_empty { Ok(()) } else { transaction.write_document(&format!("{LOST_PREFIX}{id}"), &id) }
    }
}

fn delete_kept_writes(transaction: &StoreTransaction<'_>, id: impl std::fmt::Display) -> Result<()> {
    delete_documents(transaction, &format!("{PAGE_PREFIX}{id}/"))?;
    transaction.delete_document(&format!("{LOST_PREFIX}{id}"))?;
    transaction.delete_document(&format!("{SUMMARY_PREFIX}{id}"))
}

/// Lists the lost scopes with kept writes whose record or deletion the log has again.
pub(super) fn list_returned_scopes(transaction: &mut StoreTransaction<'_>) -> Result<Vec<ScopeId>> {
    let mut ids = Vec::new();
    for (_, id) in transaction.list_documents::<ScopeId>(LOST_PREFIX)? {
        if get_scope(transaction, id)?.is_some() || DeletedScope::load(transaction, id)?.is_some() {
            ids.push(id);
        }
    }
    Ok(ids)
}

/// Call it when a catch-up with `actors` has become visible, and has yet to drop the writes that it omits.
/// `former_scopes` are those from before it.
pub(super) fn keep_late_writes(
    transaction: &mut StoreTransaction<'_>,
    former_scopes: &[ScopeRecord],
    actors: &[ActorEntry],
) -> Result<()> {
    let device = transaction.store.get_principal().device;
    transaction.item_cache.clear();
    for record in former_scopes {
        let Some(deleted) = DeletedScope::load(transaction, record.id)? else { continue };
        let Some(mut writer) = KeptWriter::open(transaction, record)? else { continue };
        let positioned = VersionVector::from_iter(
            actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence }),
        );
        let is_kept = |live: &LiveVersion| {
            live.device == device
                && live.value.is_some()
                && (deleted.is_late_write(live.version)
                    || (live.position.is_none() && !positioned.contains(live.version)))
        };
        let mut after_key = None;
        loop {
            let (mut items, is_last) =
                transaction.fetch_items(&record.id.build_prefix(), after_key.as_deref(), PAGE_ITEM_COUNT)?;
            after_key = items.last().map(|item| item.key.clone());
            items.iter_mut().for_each(|item| item.versions.retain(|live| is_kept(live)));
            writer.write_page(transaction, items)?;
            if is_last {
                break;
            }
        }
        writer.write_summary(transaction)?;
    }
    Ok(())
}

/// Returns each with the id of its scope.
fn list_summaries(transaction: &mut StoreTransaction<'_>) -> Result<Vec<(String, KeptWrites)>> {
    let mut summaries = transaction.list_documents::<KeptWrites>(SUMMARY_PREFIX)?;
    if summaries.is_empty() {
        return Ok(summaries);
    }
    let mut names = Vec::from_iter(summaries.iter().map(|(_, kept)| kept.scope.clone()));
    if !transaction.state.is_repairing {
        names.extend(homestate_core::scope::list_scopes(transaction)?.into_iter().map(|record| record.name));
    }
    for (id, kept) in &mut summaries {
        id.drain(..SUMMARY_PREFIX.len());
        if names.iter().filter(|name| **name == kept.scope).count() > 1 {
            kept.scope = format!("{}~{id}", kept.scope);
        }
    }
    Ok(summaries)
}

fn find_scope_id(transaction: &mut StoreTransaction<'_>, scope: &str) -> Result<String> {
    let summary = list_summaries(transaction)?.into_iter().find(|(_, kept)| kept.scope == scope);
    let error = || homestate_core::Error::NotFound(format!("a deleted scope {scope:?} with kept writes")).into();
    summary.map(|(id, _)| id).ok_or_else(error)
}

impl Store {
    /// Lists the deleted scopes to which this device had unsent writes. It keeps those until [`Self::discard_kept_writes`].
    pub fn list_kept_writes(&self) -> Result<Vec<KeptWrites>> {
        self.read(|transaction| Ok(list_summaries(transaction)?.into_iter().map(|(_, kept)| kept).collect()))
    }

    /// Exports the [`KeptWrites`] that have the name `scope`, or else that scope, as [`Self::export_with_tokens`].
    /// `on_start` gets the tokens before `output` gets a line.
    #[doc(hidden)]
    pub fn export_scope(
        &self,
        scope: Option<&str>,
        output: impl io::Write,
        on_start: impl Fn(&[ReadToken]) -> io::Result<()>,
    ) -> Result<Vec<ReadToken>> {
        match scope {
            Some(name) if self.list_kept_writes()?.iter().any(|kept| kept.scope == name) => {
                self.export_kept_writes(name, output).map(|_| Vec::new())
            }
            _ => self.open_scope(scope)?.export_snapshot(output, on_start).map(|(_, tokens)| tokens),
        }
    }

    /// As [`Self::export`], for the [`KeptWrites`] of `scope`.
    pub fn export_kept_writes(&self, scope: &str, mut output: impl io::Write) -> Result<u64> {
        self.read_snapshot(|transaction| {
            let (prefix, mut names) = (format!("{PAGE_PREFIX}{}/", find_scope_id(transaction, scope)?), Vec::new());
            transaction.visit_document_names(&prefix, |name| names.push(name.to_owned()))?;
            names.sort_unstable();
            let mut line_count = 0;
            for name in names {
                let lines: Vec<u8> = transaction.read_document(&name)?.unwrap_or_default();
                line_count += lines.iter().filter(|byte| **byte == b'\n').count() as u64;
                output.write_all(&lines)?;
            }
            Ok(output.flush().map(|()| line_count)?)
        })
    }

    /// Removes the [`KeptWrites`] of `scope` from the store's files.
    pub fn discard_kept_writes(&self, scope: &str) -> Result<()> {
        self.clear_files(|transaction| {
            let id = find_scope_id(transaction, scope)?;
            delete_kept_writes(transaction, id)
        })
    }

    /// Removes the copies that were kept for the result of [`list_returned_scopes`], which no erasure would reach.
    pub(super) fn discard_returned_writes(&self, ids: &[ScopeId]) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        self.clear_files(|transaction| ids.iter().try_for_each(|id| delete_kept_writes(transaction, id)))
    }
}
