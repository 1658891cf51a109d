//! Import and export as JSON Lines.
//!
//! A line is `{"key", "value"}`. A value that is not UTF-8 is `"value_base64"`. An item in conflict
//! has one line per version, each with `"conflict": true`, its `"version"` and `"device"`, and
//! `"deleted": true` for a delete. Importing those lines recreates the conflict. A line with
//! `"replaces_conflict": true` also supersedes the versions of a conflict that the importer has.

mod records;

use std::{
    io::{self, BufRead},
    sync::Arc,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    DeviceId, Knowledge, Version,
    contract::JsonText,
    item::{CausalContext, Item, LiveVersion, PreparedWrite},
    limits,
    token::ReadToken,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use self::records::RecordReader;
use super::{Caller, Store, StoreTransaction, Write, index::RowFilter, integrity::SalvagedItems};
use crate::{Error, Result};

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

/// The state between the lines of one item.
struct ItemImport {
    /// The first line takes its `supersedes`.
    basis: CausalContext,
    /// If the item was in conflict before the import, its versions that no line has superseded.
    remaining_versions: Vec<LiveVersion>,
    /// The size of the item's lines in the open transaction.
    transaction_bytes: usize,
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

    /// Saves every line of `input`, or none if one is invalid, and returns their number. The lines of one item
    /// replicate as one transaction, as far as they fit one.
    pub fn import(&self, input: impl BufRead) -> Result<u64> {
        self.import_as(None, input)
    }

    /// As [`Self::import`]. The writes are those of `caller`, or of this handle if it is `None`.
    pub fn import_as(&self, caller: Option<Arc<Caller>>, input: impl BufRead) -> Result<u64> {
        self.write(|transaction| {
            transaction.caller = caller;
            let (mut records, mut write_count) = (RecordReader::new(input, MAX_LINE_BYTES), 0);
            let mut conflict: Option<(String, ItemImport)> = None;
            while let Some((line_number, line)) = records.read_record::<Line>()? {
                let build_error = |cause| Error::from_invalid_input(format!("line {line_number}: {cause}"));
                let continued = conflict.take().filter(|(key, _)| line.conflict && *key == line.key);
                let (is_conflict, replaces_conflict) = (line.conflict, line.replaces_conflict);
                let write = line.into_write().map_err(build_error)?;
                let mut import = match continued {
                    Some((_, import)) => import,
                    None => transaction.begin_item_import(&write, is_conflict, replaces_conflict)?,
                };
                let conflict_key = is_conflict.then(|| write.key.clone());
                transaction.import_write(write, &mut import)?;
                conflict = conflict_key.map(|key| (key, import));
                write_count += 1;
            }
            Ok(write_count)
        })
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
            if let Some(salvaged) = transaction.read_salvaged_items()? {
                let token = ReadToken::for_prefix("", false, Knowledge::default());
                return Ok((write_salvaged_items(&salvaged, &mut output)?, token));
            }
            transaction.read_ahead = Some(Default::default());
            let token = transaction.get_prefix_token("")?;
            let (mut after_key, mut line_count) = (None, 0);
            loop {
                let (mut items, is_exhausted) = transaction.find_items(
                    "",
                    after_key.as_deref(),
                    EXPORT_PAGE_ITEMS,
                    limits::MAX_PAGE_VALUE_BYTES,
                    RowFilter::All,
                )?;
                for item in &items {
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

impl StoreTransaction<'_> {
    fn begin_item_import(&mut self, write: &Write, is_conflict: bool, replaces_conflict: bool) -> Result<ItemImport> {
        self.end_local_transaction()?;
        let mut import = ItemImport {
            basis: self.prepare_write(write)?.basis,
            remaining_versions: Vec::new(),
            transaction_bytes: 0,
        };
        if is_conflict || replaces_conflict {
            let item = self.get_item(&write.key)?;
            if item.is_conflict() && replaces_conflict {
                import.basis =
                    CausalContext { supersedes: item.get_version_ids(), read_position: self.state.head.position };
            } else if item.is_conflict() {
                let is_remaining = |live: &LiveVersion| !import.basis.supersedes.contains(&live.version);
                import.remaining_versions = item.versions.into_iter().filter(is_remaining).collect();
            }
        }
        Ok(import)
    }

    /// The line also supersedes the remaining versions that have its value, which it would otherwise repeat.
    fn import_write(&mut self, Write { key, value, .. }: Write, import: &mut ItemImport) -> Result<()> {
        let mut supersedes = std::mem::take(&mut import.basis.supersedes);
        supersedes
            .extend(import.remaining_versions.extract_if(.., |live| live.value == value).map(|live| live.version));
        supersedes.sort_unstable();
        let basis = CausalContext { supersedes, read_position: import.basis.read_position };
        let write_bytes = key.len() + value.as_ref().map_or(0, Bytes::len) + limits::WRITE_OVERHEAD_BYTES;
        import.transaction_bytes += write_bytes;
        if import.transaction_bytes > limits::MAX_TRANSACTION_BYTES {
            self.end_local_transaction()?;
            import.transaction_bytes = write_bytes;
        }
        self.add_permitted_write(PreparedWrite { key, value, basis }).map(drop)
    }
}
