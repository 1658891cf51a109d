//! Import and export as JSON Lines.
//!
//! A line is `{"key", "value"}`. A value that is not UTF-8 is `"value_base64"`. An item in conflict
//! has one line per version, each with `"conflict": true`, its `"version"` and `"device"`, and
//! `"deleted": true` for a delete. Importing those lines recreates the conflict. A line with
//! `"replaces_conflict": true` also supersedes the versions of a conflict that the importer has.

mod import;
mod records;

use std::{io, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    DeviceId, Knowledge, Version,
    contract::JsonText,
    item::{Item, LiveVersion},
    limits,
    token::ReadToken,
};
use serde::{Deserialize, Serialize};

pub use self::import::ImportSummary;
use super::{Caller, Store, Write, index::RowFilter, integrity::SalvagedItems, loader::find_items};
use crate::{Error, Result, store::integrity::salvaged_items::read_salvaged_items};

/// JSON escapes a control character in six bytes.
const MAX_LINE_BYTES: usize = 7 * limits::MAX_VALUE_BYTES;
const EXPORT_PAGE_ITEMS: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
struct Line {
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
        limits::validate_transaction([(self.key.as_str(), value.as_deref())]).map_err(|error| error.to_string())?;
        Ok(Write { key: self.key, value, replaces: None })
    }
}

fn write_lines(item: &Item, replaces_conflict: bool, output: &mut impl io::Write) -> io::Result<()> {
    item.versions.iter().try_for_each(|live| {
        serde_json::to_writer(&mut *output, &Line { replaces_conflict, ..Line::from_version(item, live) })?;
        output.write_all(b"\n")
    })
}

/// Returns the number of lines. Fails after the last one if a write is known to be missing.
fn write_salvaged_items(salvaged: &SalvagedItems, output: &mut impl io::Write) -> Result<u64> {
    salvaged.items.iter().try_for_each(|item| write_lines(item, false, output))?;
    output.flush()?;
    if salvaged.damaged_write_count > 0 {
        let count = salvaged.damaged_write_count;
        return Err(Error::Damaged(format!("the export has its intact items, and lacks {count} damaged writes")));
    }
    if salvaged.is_incomplete {
        tracing::warn!("the store was damaged, so the export of its intact items may lack writes");
    }
    Ok(salvaged.items.iter().map(|item| item.versions.len() as u64).sum())
}

impl Store {
    /// Writes the lines that an export has for `item`.
    pub fn write_export_lines(item: &Item, output: &mut impl io::Write) -> io::Result<()> {
        write_lines(item, false, output)
    }

    /// As [`Self::write_export_lines`]. Importing these lines also replaces a conflict.
    pub fn write_undo_lines(item: &Item, output: &mut impl io::Write) -> io::Result<()> {
        write_lines(item, true, output)
    }

    /// Writes one snapshot of all items to `output`, and returns the number of lines. A slow `output` delays no
    /// read or write of the store, but [`Self::compact`], [`Self::verify`] and a repair wait for it.
    pub fn export(&self, output: impl io::Write) -> Result<u64> {
        self.export_as(None, output)
    }

    /// As [`Self::export`]. It is a read of every item by `caller`, or by this handle if that is `None`.
    pub fn export_as(&self, caller: Option<Arc<Caller>>, output: impl io::Write) -> Result<u64> {
        let (line_count, token) = self.export_with_token(output)?;
        caller.as_deref().unwrap_or(&self.caller).record_read(&token);
        Ok(line_count)
    }

    /// As [`Self::export`], but it is no read until the returned token is passed to [`Caller::record_read`].
    pub fn export_with_token(&self, mut output: impl io::Write) -> Result<(u64, ReadToken)> {
        self.read_snapshot(|transaction| {
            if let Some(salvaged) = read_salvaged_items(transaction)? {
                let token = ReadToken::for_prefix("", false, Knowledge::default());
                return Ok((write_salvaged_items(&salvaged, &mut output)?, token));
            }
            transaction.read_ahead = Some(Default::default());
            let token = transaction.get_prefix_token("")?;
            let (leaf, mut after_key, mut line_count) = (super::leaf::LeafState::load(transaction)?, None, 0);
            loop {
                let (mut items, is_exhausted) = find_items(
                    transaction,
                    "",
                    after_key.as_deref(),
                    EXPORT_PAGE_ITEMS,
                    limits::MAX_PAGE_VALUE_BYTES,
                    RowFilter::All,
                )?;
                // A leaf's own unsent write stays exportable after it has unsubscribed.
                let is_own = |item: &Item| item.versions.iter().any(|live| live.device == self.principal.device);
                let is_held = |item: &&Item| leaf.as_ref().is_none_or(|leaf| leaf.holds(&item.key) || is_own(item));
                for item in items.iter().filter(is_held) {
                    Self::write_export_lines(item, &mut output)?;
                    line_count += item.versions.len() as u64;
                }
                match items.pop().filter(|_| !is_exhausted) {
                    Some(last) => after_key = Some(last.key),
                    None => break,
                }
            }
            output.flush()?;
            Ok((line_count, token))
        })
    }
}
