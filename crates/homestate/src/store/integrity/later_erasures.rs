//! The erasures that a repair has downloaded and that the [former log](super::former_log) lacks. No read and no export shows
//! a write that they have removed.

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{
    DeviceId, Position, Version,
    batch::Operation,
    erasure::{self, ErasedWrites, Erasures, LoggedErasure},
    item::{Item, LiveVersion},
    restore::get_copy_version,
    system::{self, is_system_key},
    view::ItemView,
};

use super::{completion::update_document, former_log};
use crate::{
    Result, Store, StoreTransaction,
    store::{index::IndexRow, pending},
};

/// Has the [`Records`], because another rebuild or a restore may discard the download.
const RECORDS_DOCUMENT: &str = "repair/log/erasures";
/// Exists while the former log may have erased values. It has the position through which that log equals the rebuilt one.
const UNCLEARED_DOCUMENT: &str = "repair/log/uncleared";

/// The version, the position in the rebuilt log and the value of each erasure's record, by key.
type Records = BTreeMap<String, (Version, Position, Bytes)>;

/// Returns the stored records, and those of the rebuilt log that follow `position`.
fn list_records(transaction: &mut StoreTransaction<'_>, position: Position) -> Result<Records> {
    let mut records: Records = transaction.read_document(RECORDS_DOCUMENT)?.unwrap_or_default();
    // Only a session may read the rebuilt log.
    let was_in_session = std::mem::replace(&mut transaction.is_in_session, true);
    let items = transaction.list_items(erasure::RECORD_PREFIX, None, usize::MAX);
    transaction.is_in_session = was_in_session;
    for Item { key, versions } in items? {
        let later = versions.into_iter().filter(|live| live.position > Some(position));
        let record = later.filter_map(|live| Some((live.version, live.position?, live.value?))).next();
        records.extend(record.map(|record| (key, record)));
    }
    Ok(records)
}

/// Stores the erasures of the rebuilt log after `shared_position`, through which it equals the former log.
pub(super) fn record_later_erasures(transaction: &mut StoreTransaction<'_>, shared_position: Position) -> Result<()> {
    let stored: Records = transaction.read_document(RECORDS_DOCUMENT)?.unwrap_or_default();
    let records = list_records(transaction, shared_position)?;
    if records == stored {
        return Ok(());
    }
    transaction.write_document(RECORDS_DOCUMENT, &records)?;
    update_document(transaction, UNCLEARED_DOCUMENT, &shared_position)
}

pub(super) struct LaterErasures {
    prefixes: Erasures,
    extents: ErasedWrites,
}

impl LaterErasures {
    /// `former_rows` is the former index. The transaction must not show the former items yet.
    pub fn load(transaction: &mut StoreTransaction<'_>, former_rows: &BTreeMap<String, IndexRow>) -> Result<Self> {
        let mut records = list_records(transaction, 0)?;
        records.retain(|key, _| former_rows.get(key).is_none_or(|row| row.entries.is_empty()));
        Self::from_records(records)
    }

    fn from_records(records: Records) -> Result<Self> {
        let (mut prefixes, mut items) = (Erasures::default(), Vec::new());
        for (key, (version, position, value)) in records {
            prefixes.insert(LoggedErasure { position, version }, system::decode_value(&value)?);
            let (device, value, position) = (DeviceId::CLOUD, Some(value), Some(position));
            let live = LiveVersion { version, device, value, position, read_position: 0, timestamp_ms: 0 };
            items.push(Item::new(key, vec![live]));
        }
        Ok(Self { prefixes, extents: ErasedWrites::from_items(&items, None, |_| true) })
    }

    /// Reports whether an erasure has removed the write `version` of `key`, which had `position` in the former log.
    pub fn contains(&self, key: &str, version: Version, position: Option<Position>) -> bool {
        let is_listed = |version| self.extents.contains(key, version, None);
        self.prefixes.find_last(key).is_some_and(|erasure| {
            position.is_some_and(|position| position < erasure.position)
                || is_listed(version)
                || is_listed(get_copy_version(version))
        })
    }
}

impl Store {
    /// Removes the erased writes of the former log, of the salvaged rows and of the download from the files, while the repair waits. The former
    /// index still names them, so they count as damaged.
    pub(super) fn clear_erased_writes(&self) -> Result<()> {
        let Some(shared_position) = self.read(|transaction| transaction.read_document(UNCLEARED_DOCUMENT))? else {
            return Ok(());
        };
        self.clear_files(|transaction| {
            let erasures =
                LaterErasures::from_records(transaction.read_document(RECORDS_DOCUMENT)?.unwrap_or_default())?;
            // A later write is of a lost log, and may be the only copy of one that is concurrent with the erasure.
            former_log::delete_writes(transaction.connection, |position, header| {
                position <= shared_position
                    && !is_system_key(header.key)
                    && erasures.contains(header.key, header.version, Some(position))
            })?;
            pending::scan_salvaged(transaction.connection, |row| {
                let header = row.decode_header()?;
                let is_user_put = header.operation == Operation::Put && !is_system_key(header.key);
                if is_user_put && erasures.contains(header.key, header.version, None) {
                    row.retire_salvaged(transaction.connection)?;
                }
                Ok(())
            })?;
            transaction.delete_document(UNCLEARED_DOCUMENT)
        })
    }
}
