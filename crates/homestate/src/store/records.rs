//! The positioned log: one row per record, with its values still compressed.
//!
//! Rows cover disjoint ranges of positions. A received record gets one row per zstd frame, so
//! that reading one value is fast. A large transaction spans several rows.

use std::ops::ControlFlow;

use bytes::Bytes;
use homestate_core::{
    Position,
    batch::{self, Batch, BatchBuilder, Entry, KeyColumn, ValueColumn, VersionColumn, WriteHeader},
    record::{Positions, Record},
};
use rusqlite::{Connection, Row};
use serde::{Deserialize, Serialize};

use super::database::get_blob;
use crate::{Error, Result};

/// A received record of one frame with more raw bytes is encoded again.
const MAX_RECORD_BYTES: usize = 384 << 10;
/// Records with fewer raw bytes are merged.
pub(super) const MIN_RECORD_BYTES: usize = 8 << 10;
/// The raw size of the records that the store builds itself.
pub(super) const TARGET_RECORD_BYTES: usize = 64 << 10;

/// A record without its values.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RecordHeader {
    pub positions: Positions,
    pub versions: VersionColumn,
    pub keys: KeyColumn,
}

impl RecordHeader {
    pub fn iter_entries(&self) -> impl Iterator<Item = (Position, Entry<'_>)> {
        self.positions.iter().zip(batch::iter_entries(&self.versions, &self.keys))
    }
}

#[derive(Debug)]
pub(super) struct StoredRecord {
    pub record: Record,
    /// If `false`, the record's last transaction continues in the next row.
    pub ends_transaction: bool,
}

impl StoredRecord {
    /// As [`Record::visit_writes`], with the true transaction boundaries.
    pub fn visit_writes(&self, mut visit: impl FnMut(Position, &WriteHeader<'_>, &[u8]) -> Result<()>) -> Result<()> {
        self.record.visit_writes(|position, mut entry, value| {
            entry.header.ends_transaction &= self.ends_transaction || position != self.record.positions.get_last();
            visit(position, &entry.header, value)
        })
    }
}

pub(super) fn get_raw_bytes(record: &Record) -> usize {
    record.batch.keys.get_encoded_bytes() + record.batch.values.get_raw_length() as usize
}

/// Stores a valid record, as several rows if it is large.
pub(super) fn insert_frames(connection: &Connection, record: &Record) -> Result<()> {
    let parts = record.batch.split_at_frames();
    let Some(parts) = parts else { return insert_bounded(connection, record.clone(), true) };
    let mut positions = record.positions.iter();
    parts.into_iter().try_for_each(|(batch, ends_transaction)| {
        let positions: Vec<Position> = positions.by_ref().take(batch.get_write_count()).collect();
        let positions = Positions::from_sorted(&positions).expect("a part has a write, and each write a position");
        insert_bounded(connection, Record { positions, batch }, ends_transaction)
    })
}

fn insert_bounded(connection: &Connection, record: Record, ends_transaction: bool) -> Result<()> {
    if get_raw_bytes(&record) <= MAX_RECORD_BYTES {
        return insert_record(connection, &record, ends_transaction);
    }
    let mut builder = RecordBuilder::default();
    StoredRecord { record, ends_transaction }
        .visit_writes(|position, header, value| builder.store_write(connection, position, header, value))?;
    builder.flush(connection)
}

fn insert_record(connection: &Connection, record: &Record, ends_transaction: bool) -> Result<()> {
    let Record { positions, batch: Batch { versions, keys, values } } = record;
    let header = postcard::to_stdvec(&(positions, versions, keys))?;
    let mut statement = connection.prepare_cached("INSERT INTO records VALUES (?, ?, ?, ?, ?)")?;
    let stored_values: &[u8] = values.get_stored_bytes();
    statement.execute((positions.get_last(), ends_transaction, values.get_raw_length(), header, stored_values))?;
    Ok(())
}

pub(super) fn delete_record(connection: &Connection, last_position: Position) -> Result<()> {
    connection.prepare_cached("DELETE FROM records WHERE last_position = ?")?.execute([last_position])?;
    Ok(())
}

fn decode_record(row: &Row<'_>) -> Result<StoredRecord> {
    let RecordHeader { positions, versions, keys } = postcard::from_bytes(get_blob(row, 0)?)?;
    let values = ValueColumn::from_parts(row.get(1)?, Bytes::copy_from_slice(get_blob(row, 2)?));
    Ok(StoredRecord {
        record: Record { positions, batch: Batch { versions, keys, values } },
        ends_transaction: row.get(3)?,
    })
}

/// Returns the first record that has a position greater than `after`.
pub(super) fn read_next_record(connection: &Connection, after: Position) -> Result<Option<StoredRecord>> {
    let mut statement = connection.prepare_cached(
        "SELECT header, value_bytes, value_column, ends_transaction FROM records
         WHERE last_position > ? ORDER BY last_position LIMIT 1",
    )?;
    statement.query([after])?.next()?.map(decode_record).transpose()
}

/// Calls `visit` with the header and the raw value size of each record that ends in `(after, through]`.
pub(super) fn scan_headers(
    connection: &Connection,
    after: Position,
    through: Position,
    mut visit: impl FnMut(RecordHeader, usize) -> ControlFlow<()>,
) -> Result<()> {
    if after >= through {
        return Ok(());
    }
    let mut statement = connection.prepare_cached(
        "SELECT header, value_bytes FROM records WHERE last_position > ? AND last_position <= ? ORDER BY last_position",
    )?;
    let mut rows = statement.query((after, through))?;
    while let Some(row) = rows.next()? {
        if visit(postcard::from_bytes(get_blob(row, 0)?)?, row.get(1)?).is_break() {
            break;
        }
    }
    Ok(())
}

/// Returns the records that end in `(after, head]`, each ending at a transaction boundary, until
/// their size reaches `max_bytes`. Below `compaction_horizon` a record may end with any row: that part
/// is sent only as a staged catch-up, and its boundaries may be missing.
pub(super) fn read_transactions(
    connection: &Connection,
    mut after: Position,
    head: Position,
    compaction_horizon: Position,
    max_bytes: usize,
) -> Result<Vec<Record>> {
    let (mut records, mut total_bytes) = (Vec::new(), 0);
    let mut joined = RecordBuilder::default();
    while after < head && (records.is_empty() || total_bytes < max_bytes || !joined.is_empty()) {
        let Some(mut stored) = read_next_record(connection, after)? else { break };
        after = stored.record.positions.get_last();
        if after > head {
            break;
        }
        stored.ends_transaction |= after < compaction_horizon;
        total_bytes += stored.record.batch.get_encoded_bytes();
        if stored.ends_transaction && joined.is_empty() {
            records.push(stored.record);
            continue;
        }
        stored.visit_writes(|position, header, value| {
            joined.push(position, header, value);
            if header.ends_transaction && joined.get_raw_bytes() >= TARGET_RECORD_BYTES {
                records.extend(joined.take_record());
            }
            Ok(())
        })?;
        if stored.ends_transaction {
            records.extend(joined.take_record());
        }
    }
    records.extend(joined.take_record());
    Ok(records)
}

/// How much of a record one read has used.
pub(super) struct RecordUse {
    pub last_position: Position,
    pub raw_bytes: usize,
    pub write_count: usize,
    pub used_write_count: usize,
}

/// Calls `visit` with the index in `positions` (which increase), the header and the value of each
/// of those writes. Each record is decompressed once, and passed to `count_use`.
pub(super) fn read_writes(
    connection: &Connection,
    positions: &[Position],
    mut count_use: impl FnMut(RecordUse),
    mut visit: impl FnMut(usize, &WriteHeader<'_>, &[u8]),
) -> Result<()> {
    let mut next_index = 0;
    while let Some(&position) = positions.get(next_index) {
        let build_error = || Error::from_corruption(format!("the log lacks the live write at position {position}"));
        let record = read_next_record(connection, position - 1)?.ok_or_else(build_error)?.record;
        let Record { positions: record_positions, batch } = &record;
        let (last_position, write_count) = (record_positions.get_last(), batch.get_write_count());
        let count = positions[next_index..].partition_point(|&position| position <= last_position);
        count_use(RecordUse { last_position, raw_bytes: get_raw_bytes(&record), write_count, used_write_count: count });
        let (mut stored, mut requested) = (record_positions.iter(), positions[next_index..].iter().peekable());
        let entries: Vec<Entry<'_>> = batch::find_entries(&batch.versions, &batch.keys, |_| {
            stored.next().is_some_and(|position| requested.next_if_eq(&&position).is_some())
        })
        .take(count)
        .collect();
        let mut visit_entries = |values: &[u8]| {
            entries.iter().enumerate().try_for_each(|(index, entry)| {
                let value = if entry.value_range.is_empty() { &[] } else { values.get(entry.value_range.clone())? };
                visit(next_index + index, &entry.header, value);
                Some(())
            })
        };
        let has_values = entries.iter().any(|entry| !entry.value_range.is_empty());
        let result = if has_values { batch.values.with_stored_values(visit_entries)? } else { visit_entries(&[]) };
        result.filter(|()| entries.len() == count).ok_or_else(build_error)?;
        next_index += count;
    }
    Ok(())
}

/// Collects writes, in position order, into records.
#[derive(Debug, Default)]
pub(super) struct RecordBuilder {
    batch: BatchBuilder,
    positions: Vec<Position>,
    ends_transaction: bool,
}

impl RecordBuilder {
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn get_raw_bytes(&self) -> usize {
        self.batch.get_raw_bytes()
    }

    fn push(&mut self, position: Position, header: &WriteHeader<'_>, value: &[u8]) {
        self.batch.push(header, value);
        self.positions.push(position);
        self.ends_transaction = header.ends_transaction;
    }

    fn take_record(&mut self) -> Option<Record> {
        let Self { batch, positions, .. } = std::mem::take(self);
        Positions::from_sorted(&positions).map(|positions| Record { positions, batch: batch.finish() })
    }

    /// Adds a write, first storing the collected ones if they fill a record.
    pub fn store_write(
        &mut self,
        connection: &Connection,
        position: Position,
        header: &WriteHeader<'_>,
        value: &[u8],
    ) -> Result<()> {
        if self.get_raw_bytes() >= TARGET_RECORD_BYTES {
            self.flush(connection)?;
        }
        self.push(position, header, value);
        Ok(())
    }

    /// Accounts for a dropped write, which may have ended the transaction of the previous one, here or in a stored row.
    pub fn skip_write(&mut self, connection: &Connection, position: Position, header: &WriteHeader<'_>) -> Result<()> {
        if !header.ends_transaction || std::mem::replace(&mut self.ends_transaction, true) {
            return Ok(());
        }
        self.batch.end_transaction();
        if self.is_empty() {
            let mut statement = connection.prepare_cached(
                "UPDATE records SET ends_transaction = 1 WHERE NOT ends_transaction
                 AND last_position = (SELECT max(last_position) FROM records WHERE last_position < ?)",
            )?;
            statement.execute([position])?;
        }
        Ok(())
    }

    pub fn flush(&mut self, connection: &Connection) -> Result<()> {
        let ends_transaction = self.ends_transaction;
        self.take_record().map_or(Ok(()), |record| insert_record(connection, &record, ends_transaction))
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{ActorId, DeviceId, Principal, Role, Version, batch::Operation};

    use super::*;
    use crate::{Options, Store, action::MemoryGuard};

    fn build_header(sequence: u64, ends_transaction: bool) -> WriteHeader<'static> {
        WriteHeader {
            version: Version { actor: ActorId(1), sequence },
            device: DeviceId(1),
            operation: Operation::Put,
            key: "key",
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction,
        }
    }

    /// Stores rows at the positions 1, 3 and 5 that end no transaction, drops the transaction ends at
    /// `dropped_positions`, and returns where the records end that a sender reads.
    fn list_record_ends(dropped_positions: &[Position], compaction_horizon: Position) -> Vec<Position> {
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: std::sync::Arc::new(MemoryGuard::default()), ..Options::default() };
        let records = Store::create_in_memory(principal, &options).unwrap().write_without_maintenance(|transaction| {
            for position in [1, 3, 5] {
                let mut builder = RecordBuilder::default();
                builder.store_write(transaction.connection, position, &build_header(position, false), b"value")?;
                builder.flush(transaction.connection)?;
            }
            for &position in dropped_positions {
                RecordBuilder::default().skip_write(transaction.connection, position, &build_header(position, true))?;
            }
            read_transactions(transaction.connection, 0, 5, compaction_horizon, usize::MAX)
        });
        records.unwrap().iter().map(|record| record.positions.get_last()).collect()
    }

    #[test]
    fn dropped_write_ends_the_transaction_of_a_row_that_is_not_rewritten() {
        assert_eq!(list_record_ends(&[4], 0), [3, 5]);
    }

    #[test]
    fn rows_below_the_compaction_horizon_are_not_joined() {
        assert_eq!(list_record_ends(&[], 3), [1, 5]);
    }
}
