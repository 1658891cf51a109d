//! Import and export as JSON Lines.
//!
//! A line is `{"key", "value"}`. A value that is not UTF-8 is `"value_base64"`. An item in conflict
//! has one line per version, each with `"conflict": true`, its `"version"` and `"device"`, and
//! `"deleted": true` for a delete. Importing those lines recreates the conflict. A line with
//! `"replaces_conflict": true` supersedes every version that the importer has. The lines of a
//! named scope have `"scope"`, and an import into the default scope refuses them.

mod import;
mod records;

use std::{collections::BTreeMap, io, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    DeviceId, Knowledge, Version,
    contract::JsonText,
    item::{Item, LiveVersion},
    limits,
    scope::{DecodedItem, Scope, ScopeId},
    token::ReadToken,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

pub use self::import::ImportSummary;
use super::{Caller, Store, StoreTransaction, Write, index::RowFilter, integrity::SalvagedItems, loader::find_items};
use crate::{Error, Result, ScopedStore, store::integrity::salvaged_items::read_salvaged_items};

/// JSON escapes a control character in six bytes.
const MAX_LINE_BYTES: usize = 7 * limits::MAX_VALUE_BYTES;
const EXPORT_PAGE_ITEMS: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
struct Line {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    scope: Option<String>,
    key: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    value: Option<JsonText>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    deleted: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    conflict: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    replaces_conflict: bool,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    version: Option<Version>,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    device: Option<DeviceId>,
}

impl Line {
    fn from_version(item: &Item, live: &LiveVersion) -> Self {
        let mut line = Self { key: item.key.clone(), ..Self::default() };
        match live.value.as_deref().map(|value| std::str::from_utf8(value).map_err(|_| value)) {
            Some(Ok(text)) => line.value = Some(serde_json::Value::from(text).into()),
            Some(Err(binary)) => line.value_base64 = Some(STANDARD.encode(binary)),
            None => line.deleted = true,
        }
        if item.is_conflict() {
            (line.conflict, line.version, line.device) = (true, Some(live.version), Some(live.device));
        }
        line
    }

    fn into_write(self) -> Result<Write, String> {
        let value: Option<Bytes> = match (self.value, self.value_base64, self.deleted) {
            (Some(text), None, false) => text.into_item_value().map_err(|error| format!("value: {error}"))?,
            (None, Some(encoded), false) => {
                Some(STANDARD.decode(encoded).map_err(|error| format!("value_base64: {error}"))?.into())
            }
            (None, None, true) => None,
            _ => return Err("expected exactly one of value, value_base64 and deleted".to_owned()),
        };
        Ok(Write { key: self.key, value, replaces: None })
    }
}

pub(super) fn write_lines(
    item: &Item,
    scope: Option<&str>,
    replaces_conflict: bool,
    output: &mut impl io::Write,
) -> io::Result<()> {
    item.versions.iter().try_for_each(|live| {
        let line = Line { scope: scope.map(str::to_owned), replaces_conflict, ..Line::from_version(item, live) };
        serde_json::to_writer(&mut *output, &line)?;
        output.write_all(b"\n")
    })
}

/// Fails if a write is known to be missing.
fn check_salvage(salvaged: &SalvagedItems) -> Result<()> {
    if salvaged.damaged_write_count > 0 {
        let count = salvaged.damaged_write_count;
        return Err(Error::Damaged(format!("the export has its intact items, and lacks {count} damaged writes")));
    }
    if salvaged.is_incomplete {
        tracing::warn!("the store was damaged, so the export of its intact items may lack writes");
    }
    Ok(())
}

impl Store {
    /// Writes the lines that an export has for `item`.
    pub fn write_export_lines(item: &Item, output: &mut impl io::Write) -> io::Result<()> {
        write_lines(item, None, false, output)
    }

    /// As [`Self::write_export_lines`], for an item of `scope`. Importing these lines also replaces a conflict.
    pub fn write_undo_lines(item: &Item, scope: Option<&str>, output: &mut impl io::Write) -> io::Result<()> {
        write_lines(item, scope, true, output)
    }

    /// Writes one snapshot of all items of the default scope to `output`, and returns the number of lines. A slow `output` delays no
    /// read or write of the store, but [`Self::compact`], [`Self::verify`] and a repair wait for it.
    pub fn export(&self, output: impl io::Write) -> Result<u64> {
        self.export_as(None, output)
    }

    /// As [`Self::export`]. It is a read of every item by `caller`, or by this handle if that is `None`.
    pub fn export_as(&self, caller: Option<Arc<Caller>>, output: impl io::Write) -> Result<u64> {
        let caller = caller.as_deref().unwrap_or(&self.caller);
        let (line_count, tokens) =
            self.open_scope(None)?.export_snapshot(output, |tokens| caller.begin_reads(tokens, false))?;
        caller.record_reads(&tokens);
        Ok(line_count)
    }

    /// As [`Self::export`], but it is no read until the returned tokens are passed to [`Caller::record_reads`]. A leaf returns
    /// one for each subscribed prefix.
    pub fn export_with_tokens(&self, output: impl io::Write) -> Result<(u64, Vec<ReadToken>)> {
        self.open_scope(None)?.export_with_tokens(output)
    }
}

impl ScopedStore<'_> {
    /// As [`Store::export`]. It fails after the last line if it has omitted a value that fails authentication, or if
    /// the store is a leaf that lacks this named scope.
    pub fn export(&self, output: impl io::Write) -> Result<u64> {
        let (line_count, tokens) =
            self.export_snapshot(output, |tokens| self.store.caller.begin_reads(tokens, false))?;
        self.store.caller.record_reads(&tokens);
        Ok(line_count)
    }

    /// As [`Store::export_with_tokens`].
    pub fn export_with_tokens(&self, output: impl io::Write) -> Result<(u64, Vec<ReadToken>)> {
        self.export_snapshot(output, |_| Ok(()))
    }

    /// `on_start` gets the tokens before `output` gets a line.
    pub(super) fn export_snapshot(
        &self,
        mut output: impl io::Write,
        on_start: impl Fn(&[ReadToken]) -> io::Result<()>,
    ) -> Result<(u64, Vec<ReadToken>)> {
        let (scope, prefix) = (self.scope, &self.scope.encode_prefix("")?);
        let scope_name = scope.get_id().map(|id| self.find_scope_name(id)).transpose()?;
        let (mut line_count, mut unreadable_count) = (0, 0);
        let mut write_item = |item| {
            let Some(DecodedItem { mut item, unreadable_versions }) = scope.decode_item(item) else { return Ok(()) };
            item.versions.retain(|live| !unreadable_versions.contains(&live.version));
            line_count += item.versions.len() as u64;
            unreadable_count += unreadable_versions.len();
            write_lines(&item, scope_name.as_deref(), false, &mut output)
        };
        let (tokens, salvaged) = self.store.read_snapshot(|transaction| {
            if let Some(mut salvaged) = read_salvaged_items(transaction)? {
                let tokens = vec![ReadToken::for_prefix(prefix, false, Knowledge::default())];
                on_start(&tokens)?;
                salvaged.items.drain(..).try_for_each(&mut write_item)?;
                return Ok((tokens, Some(salvaged)));
            }
            transaction.begin_item_access()?;
            transaction.read_ahead = Some(Default::default());
            let leaf = super::leaf::LeafState::load(transaction)?;
            let prefixes = leaf.as_ref().map_or_else(|| vec![prefix.clone()], |leaf| leaf.list_held_prefixes(prefix));
            let tokens =
                prefixes.iter().map(|prefix| transaction.get_prefix_token(prefix)).collect::<Result<Vec<_>>>()?;
            on_start(&tokens)?;
            // A leaf's own unsent write stays exportable after it has unsubscribed. An erased store has only unsent writes.
            let is_own = |item: &Item| item.versions.iter().any(|live| live.device == self.store.principal.device);
            visit_sorted_items(transaction, scope, prefix, |item| {
                let is_held =
                    self.store.is_erased() || leaf.as_ref().is_none_or(|leaf| leaf.holds(&item.key) || is_own(&item));
                if is_held { write_item(item) } else { Ok(()) }
            })?;
            Ok((tokens, None))
        })?;
        output.flush()?;
        salvaged.iter().try_for_each(check_salvage)?;
        if salvaged.is_none() && scope_name.is_some() && self.store.is_leaf() && !self.store.is_erased() {
            self.store.read(|transaction| Ok(transaction.check_subscribed(prefix)?))?;
        }
        if unreadable_count > 0 {
            let message = format!("the export lacks {unreadable_count} values that fail authentication");
            return Err(homestate_core::Error::Malformed(message).into());
        }
        Ok((line_count, tokens))
    }

    /// Returns the id if a restore has lost the scope's record since it was opened.
    fn find_scope_name(&self, id: ScopeId) -> Result<String> {
        let record = self.store.list_scopes()?.into_iter().find(|record| record.id == id);
        Ok(record.map_or_else(|| id.to_string(), |record| record.name))
    }
}

/// Calls `visit` with each stored item of `scope`, whose stored prefix is `prefix`, in the order of the caller's keys.
fn visit_sorted_items(
    transaction: &mut StoreTransaction<'_>,
    scope: Scope,
    prefix: &str,
    mut visit: impl FnMut(Item) -> io::Result<()>,
) -> Result<()> {
    let mut fetch = |after_key: Option<&str>, limit| {
        find_items(transaction, prefix, after_key, limit, limits::MAX_PAGE_VALUE_BYTES, RowFilter::All)
    };
    if scope.is_private() {
        let mut stored_keys = BTreeMap::new();
        scope.visit_items(fetch, |key, item| _ = stored_keys.insert(key, item.key))?;
        let (keys, mut offset) = (Vec::from_iter(stored_keys.into_values()), 0);
        while offset < keys.len() {
            let items = transaction.fetch_keys(&keys[offset..keys.len().min(offset + EXPORT_PAGE_ITEMS)])?;
            offset += items.len();
            items.into_iter().try_for_each(&mut visit)?;
        }
        return Ok(());
    }
    let mut after_key = None;
    loop {
        let (items, is_exhausted) = fetch(after_key.as_deref(), EXPORT_PAGE_ITEMS)?;
        after_key = items.last().map(|item| item.key.clone());
        items.into_iter().try_for_each(&mut visit)?;
        if is_exhausted {
            return Ok(());
        }
    }
}
