//! The intact parts of a damaged store's log and index. A rebuild keeps them as documents until the repair ends,
//! because a restored cloud may lack their writes.

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, Position, Version,
    batch::{Batch, Operation, ValueColumn, WriteHeader},
    knowledge::{Epoch, EpochHistory, VersionVector},
    record::Record,
    restore::RestoreId,
};
use rusqlite::{
    Connection,
    types::ValueRef::{Blob, Integer, Null},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    cells::{self, Row, Tables},
    former_items::READABLE_DOCUMENT,
    image::PageSource,
    page::Condition,
    salvage::Salvage,
};
use crate::{
    Result,
    store::{
        database::get_blob,
        documents,
        index::{self, IndexEntry, IndexRow},
        pending,
        records::{RecordHeader, StoredRecord},
        revocations::{self, Revocations},
        rewind,
        state::State,
    },
};

/// It is also the prefix of the other documents.
pub(super) const DOCUMENT_NAME: &str = "repair/log";
const RECORD_PREFIX: &str = "repair/log/records/";
/// Has the log's purge horizon, whose write may be damaged.
pub(super) const PURGE_HORIZON_DOCUMENT: &str = "repair/log/purge-horizon";
/// Has the restore for which the repair last started a reupload.
pub(super) const REUPLOAD_DOCUMENT: &str = "repair/log/reupload";
const BLOCK_PREFIX: &str = "repair/log/blocks/";
/// A lookup tries this many records, because outdated ones may overlap the current one.
const MAX_OVERLAP_COUNT: u32 = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct FormerLog {
    /// `None` if the state was lost.
    pub cursor: Option<Cursor>,
    pub was_reuploading: bool,
    pub restore_id: RestoreId,
    pub epochs: EpochHistory,
    /// The highest sequences that had a position.
    pub positioned: VersionVector,
    pub devices: BTreeMap<ActorId, DeviceId>,
    /// Those that a rewind had made pending included.
    pub has_all_records: bool,
    /// The blocks are those of the base and then of the recent level. Otherwise any may be missing or outdated.
    pub has_all_blocks: bool,
    /// The sequences that the current reupload passes, although it neither has them nor knows them to be superseded.
    /// Another store may deliver them first, so they count as live, and the log is downloaded again afterwards.
    pub uncertain_sequences: BTreeMap<ActorId, Bytes>,
    /// A reupload has kept a version that this log may have superseded.
    pub has_uncertain_item: bool,
    /// The live writes that neither the store nor the restored cloud had, with their keys.
    pub lost_writes: BTreeMap<Version, String>,
}

impl FormerLog {
    /// Copies the log of `source`, which ends at `head`, to `target`. `state` is that of the last commit, if it is intact.
    pub fn salvage(
        source: &dyn PageSource,
        state: Option<&State>,
        head: Position,
        target: &Connection,
    ) -> Result<Self> {
        let tables = Tables::find(source, target)?;
        let revocations = documents::read_document::<Revocations>(target, revocations::DOCUMENT_NAME)?;
        let mut log = Self {
            restore_id: revocations.unwrap_or_default().restore_id,
            cursor: state.map(|state| state.head),
            has_all_blocks: tables.is_intact("base_blocks")? && tables.is_intact("recent_blocks")?,
            ..Self::default()
        };
        let (mut block_count, mut record_count, mut epochs) = (0u32, 0u32, BTreeMap::new());
        let mut copy_block = |row: Row<'_>| {
            let &[Blob(_), Blob(block)] = row.columns else { return Ok(()) };
            block_count += 1;
            documents::write_document(target, &format!("{BLOCK_PREFIX}{block_count:08x}"), &block)
        };
        if log.has_all_blocks {
            tables.walk("base_blocks", &mut copy_block)?;
            tables.walk("recent_blocks", &mut copy_block)?;
        }
        cells::scan_rows(source, |row| {
            match (row.id.filter(|_| row.is_checked), row.columns) {
                (Some(position), &[Null, Integer(ends), Integer(value_bytes), Blob(header), Blob(values)])
                    if position as Position <= head =>
                {
                    record_count += 1;
                    let name = format!("{RECORD_PREFIX}{position:016x}/{record_count:08x}");
                    documents::write_document(target, &name, &(ends != 0, value_bytes as u64, header, values))?;
                }
                (Some(position), &[Null, Integer(id)]) => drop(epochs.insert(position as Position, EpochId(id as u64))),
                (Some(actor), &[Null, Integer(device), Integer(sequence), Integer(_)]) => {
                    let version = Version { actor: ActorId(actor as u64), sequence: sequence as u64 };
                    log.add_version(version, DeviceId(device as u64));
                }
                (Some(_), _) if !log.has_all_blocks => copy_block(row)?,
                _ => {}
            }
            Ok(())
        })?;
        epochs.into_iter().for_each(|(first_position, id)| log.epochs.push(Epoch { id, first_position }));
        for entry in state.iter().flat_map(|state| state.actors.get_recent_entries()) {
            log.add_version(Version { actor: entry.actor, sequence: entry.sequence }, entry.device);
        }
        visit_records(target, |stored| {
            stored.record.batch.versions.iter().for_each(|(version, device)| log.add_version(version, device));
            Ok(())
        })?;
        state
            .map_or(Ok(()), |state| documents::write_document(target, PURGE_HORIZON_DOCUMENT, &state.purge_horizon))?;
        let rewound = rewind::read_lost_positions(target)?;
        log.was_reuploading = state.map_or(!log.positioned.contains_all(&rewound), |state| state.is_reuploading);
        log.positioned.extend(rewound.iter());
        log.has_all_records = tables.is_intact("records")? && (!log.was_reuploading || tables.is_intact("pending")?);
        pending::scan_salvaged(target, |row| {
            log.devices.insert(row.version.actor, row.decode_header()?.device);
            Ok(())
        })?;
        let mut has_damaged_page = false;
        source.visit_pages(&mut |_, condition| {
            has_damaged_page |= condition == Condition::Damaged;
            Ok(())
        })?;
        if has_damaged_page && source.is_current() && !log.was_reuploading && tables.is_intact("epochs")? {
            documents::write_document(target, READABLE_DOCUMENT, &())?;
        }
        Ok(log)
    }

    /// Reports whether the log had positions after `fork`.
    pub fn is_forked(&self, salvage: &Salvage, fork: Position) -> bool {
        self.was_reuploading || Some(fork) < salvage.head
    }

    pub fn may_lack_rewound_writes(&self) -> bool {
        self.was_reuploading && !self.has_all_records
    }

    fn add_version(&mut self, version: Version, device: DeviceId) {
        self.positioned.insert(version);
        self.devices.insert(version.actor, device);
    }

    /// Returns the newest row of each key, without the entries that were staged after `head`.
    pub fn read_index(&self, connection: &Connection, head: Position) -> Result<BTreeMap<String, IndexRow>> {
        let mut rows = BTreeMap::<String, IndexRow>::new();
        visit_documents(connection, BLOCK_PREFIX, |block: Vec<u8>| {
            for (key, mut row) in index::list_block_rows(&block) {
                row.entries.retain(|entry| entry.get_position() <= Some(head));
                let known = rows.entry(key).or_default();
                if self.has_all_blocks || find_last_position(&row) >= find_last_position(known) {
                    *known = row;
                }
            }
            Ok(())
        })?;
        Ok(rows)
    }
}

/// The row reflects at least the log through this position.
pub(super) fn find_last_position(row: &IndexRow) -> Option<Position> {
    row.entries.iter().filter_map(IndexEntry::get_position).max()
}

/// Calls `visit` with the writes of the intact records. An outdated record repeats writes of another.
pub(super) fn visit_writes(
    connection: &Connection,
    mut visit: impl FnMut(Position, &WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    visit_records(connection, |stored| stored.visit_writes(&mut visit))
}

/// Calls `visit` with the intact puts that follow the position `after`, or were pending.
pub(super) fn visit_puts(
    connection: &Connection,
    after: Position,
    mut visit: impl FnMut(&WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut visit_put = |position, header: &WriteHeader<'_>, value: &[u8]| {
        if position > after && header.operation == Operation::Put { visit(header, value) } else { Ok(()) }
    };
    visit_writes(connection, &mut visit_put)?;
    pending::scan_salvaged(connection, |row| visit_put(Position::MAX, &row.decode_header()?, &row.value))
}

/// Calls `visit` with each write of `versions` that is intact, with its position.
pub(super) fn read_writes(
    connection: &Connection,
    mut versions: BTreeMap<Position, Version>,
    mut visit: impl FnMut(Position, &WriteHeader<'_>, &[u8]),
) -> Result<()> {
    let sql = "SELECT document FROM documents WHERE name >= ? AND name < ? ORDER BY name LIMIT ?";
    let (mut statement, end) = (connection.prepare_cached(sql)?, format!("{RECORD_PREFIX}g"));
    while let Some((&first_position, _)) = versions.first_key_value() {
        // A record's name has its last position.
        let mut rows = statement.query((format!("{RECORD_PREFIX}{first_position:016x}"), &end, MAX_OVERLAP_COUNT))?;
        while versions.contains_key(&first_position)
            && let Some(row) = rows.next()?
        {
            decode_record(postcard::from_bytes(get_blob(row, 0)?)?)?.visit_writes(|position, header, value| {
                if versions.get(&position) == Some(&header.version) {
                    versions.remove(&position);
                    visit(position, header, value);
                }
                Ok(())
            })?;
        }
        versions.remove(&first_position);
    }
    Ok(())
}

/// Deletes the writes that `is_selected` accepts from the records.
pub(super) fn delete_writes(
    connection: &Connection,
    is_selected: impl Fn(Position, &WriteHeader<'_>) -> bool,
) -> Result<()> {
    let mut statement = connection.prepare("SELECT name FROM documents WHERE name GLOB ?")?;
    let names = statement.query_map([format!("{RECORD_PREFIX}*")], |row| row.get(0))?;
    for name in names.collect::<rusqlite::Result<Vec<String>>>()? {
        let Some(document) = documents::read_document(connection, &name)? else { continue };
        let StoredRecord { record, ends_transaction } = decode_record(document)?;
        if !record.iter_entries().any(|(position, entry)| is_selected(position, &entry.header)) {
            continue;
        }
        let Some(Record { positions, batch }) =
            record.filter(|position, entry| !is_selected(position, &entry.header))?
        else {
            connection.execute("DELETE FROM documents WHERE name = ?", [&name])?;
            continue;
        };
        let header = postcard::to_stdvec(&RecordHeader { positions, versions: batch.versions, keys: batch.keys })?;
        let (value_bytes, values) = (batch.values.get_raw_length(), batch.values.get_stored_bytes());
        documents::write_document(connection, &name, &(ends_transaction, value_bytes, header, values))?;
    }
    Ok(())
}

fn decode_record((ends_transaction, value_bytes, header, values): (bool, u32, Bytes, Bytes)) -> Result<StoredRecord> {
    let RecordHeader { positions, versions, keys } = postcard::from_bytes(&header)?;
    let batch = Batch { versions, keys, values: ValueColumn::from_parts(value_bytes, values) };
    Ok(StoredRecord { record: Record { positions, batch }, ends_transaction })
}

fn visit_records(connection: &Connection, mut visit: impl FnMut(StoredRecord) -> Result<()>) -> Result<()> {
    visit_documents(connection, RECORD_PREFIX, |document| visit(decode_record(document)?))
}

fn visit_documents<T: DeserializeOwned>(
    connection: &Connection,
    prefix: &str,
    mut visit: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let mut statement = connection.prepare("SELECT document FROM documents WHERE name GLOB ? ORDER BY name")?;
    let mut rows = statement.query([format!("{prefix}*")])?;
    while let Some(row) = rows.next()? {
        visit(postcard::from_bytes(get_blob(row, 0)?)?)?;
    }
    Ok(())
}

pub(super) fn delete_documents(connection: &Connection) -> Result<()> {
    connection.execute("DELETE FROM documents WHERE name GLOB ?", [format!("{DOCUMENT_NAME}*")])?;
    Ok(())
}
