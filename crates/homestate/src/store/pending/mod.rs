//! Pending writes: those without a position, one row each, in the order of their arrival.

mod deletion;
mod row;

use std::ops::ControlFlow;

use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    knowledge::VersionVector,
};
use rusqlite::{Connection, OptionalExtension, Row};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(super) use self::{
    deletion::Deletion,
    row::{PendingRow, add_checksums, get_last_salvaged_id, read_salvaged, scan_salvaged},
};
use super::database::get_blob;
use crate::Result;

#[derive(Serialize, Deserialize)]
struct StoredHeader<'a> {
    key: &'a str,
    device: DeviceId,
    operation: Operation,
    supersedes: SmallVec<[Version; 2]>,
    read_position: Position,
    timestamp_ms: i64,
}

/// Adds a write after all others, or with `id` if it is given.
pub(super) fn insert_write(
    connection: &Connection,
    id: Option<i64>,
    header: &WriteHeader<'_>,
    value: &[u8],
) -> Result<i64> {
    let (&WriteHeader { version, ends_transaction, .. }, stored) = (header, encode_header(header)?);
    let mut statement =
        connection.prepare_cached("SELECT id, ends_transaction FROM pending WHERE id < ? ORDER BY id DESC LIMIT 1")?;
    let previous: Option<(i64, bool)> =
        statement.query_row([id.unwrap_or(i64::MAX)], |row| row.try_into()).optional()?;
    let (previous_id, starts_transaction) = previous.unwrap_or((0, true));
    let id = id.unwrap_or(previous_id + 1);
    let (header, value) = (stored.into(), value.into());
    PendingRow { id, version, starts_transaction, ends_transaction, header, value }
        .insert(connection, "INSERT INTO pending VALUES (?, ?, ?, ?, ?, ?, ?, ?)")?;
    Ok(id)
}

fn encode_header(header: &WriteHeader<'_>) -> Result<Vec<u8>> {
    let &WriteHeader { device, operation, key, read_position, timestamp_ms, .. } = header;
    let supersedes = header.supersedes.clone();
    Ok(postcard::to_stdvec(&StoredHeader { key, device, operation, supersedes, read_position, timestamp_ms })?)
}

pub(super) fn end_transaction(connection: &Connection, id: i64) -> Result<()> {
    let sql = "UPDATE pending SET ends_transaction = 1, checksum = ~checksum WHERE id = ? AND NOT ends_transaction";
    connection.prepare_cached(sql)?.execute([id])?;
    Ok(())
}

fn decode_header<'a>(row: &'a Row<'_>) -> Result<WriteHeader<'a>> {
    let version = Version { actor: ActorId(row.get::<_, i64>(0)? as u64), sequence: row.get(1)? };
    build_header(version, get_blob(row, 3)?, row.get(2)?)
}

fn build_header(version: Version, stored: &[u8], ends_transaction: bool) -> Result<WriteHeader<'_>> {
    let StoredHeader { key, device, operation, supersedes, read_position, timestamp_ms } =
        postcard::from_bytes(stored)?;
    Ok(WriteHeader { version, device, operation, key, supersedes, read_position, timestamp_ms, ends_transaction })
}

/// Calls `read` with the write and its value if it is pending.
pub(super) fn read_write<T>(
    connection: &Connection,
    version: Version,
    read: impl FnOnce(WriteHeader<'_>, &[u8]) -> T,
) -> Result<Option<T>> {
    let mut statement = connection.prepare_cached(
        "SELECT actor, sequence, ends_transaction, header, value FROM pending WHERE actor = ? AND sequence = ?",
    )?;
    let mut rows = statement.query((version.actor.0 as i64, version.sequence))?;
    rows.next()?.map(|row| Ok(read(decode_header(row)?, get_blob(row, 4)?))).transpose()
}

/// Calls `visit` with the pending writes among the `count` consecutive versions from `first`.
pub(super) fn scan_run(
    connection: &Connection,
    first: Version,
    count: usize,
    mut visit: impl FnMut(WriteHeader<'_>, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "SELECT actor, sequence, ends_transaction, header, value FROM pending
         WHERE actor = ?1 AND sequence >= ?2 AND sequence < ?2 + ?3 ORDER BY sequence",
    )?;
    let mut rows = statement.query((first.actor.0 as i64, first.sequence, count))?;
    while let Some(row) = rows.next()? {
        visit(decode_header(row)?, get_blob(row, 4)?)?;
    }
    Ok(())
}

/// Calls `visit` in arrival order with the writes that `excluded` does not cover. `unpositioned`
/// covers all pending writes. The cost follows the writes after the first one visited.
pub(super) fn scan_writes(
    connection: &Connection,
    unpositioned: &VersionVector,
    excluded: &VersionVector,
    mut visit: impl FnMut(WriteHeader<'_>, &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut first_id = i64::MAX;
    for Version { actor, .. } in unpositioned.iter().filter(|version| !excluded.contains(*version)) {
        let mut statement = connection
            .prepare_cached("SELECT id FROM pending WHERE actor = ? AND sequence > ? ORDER BY sequence LIMIT 1")?;
        let id = statement.query_row((actor.0 as i64, excluded.get_sequence(actor)), |row| row.get(0)).optional()?;
        first_id = first_id.min(id.unwrap_or(i64::MAX));
    }
    if first_id == i64::MAX {
        return Ok(());
    }
    let mut statement = connection.prepare_cached(
        "SELECT actor, sequence, ends_transaction, header, value FROM pending WHERE id >= ? ORDER BY id",
    )?;
    let mut rows = statement.query([first_id])?;
    while let Some(row) = rows.next()? {
        let header = decode_header(row)?;
        if !excluded.contains(header.version) && visit(header, get_blob(row, 4)?)?.is_break() {
            break;
        }
    }
    Ok(())
}

/// Counts the actor's writes after `version`.
pub(super) fn count_writes_after(connection: &Connection, version: Version) -> Result<u64> {
    let mut statement = connection.prepare_cached("SELECT count(*) FROM pending WHERE actor = ? AND sequence > ?")?;
    Ok(statement.query_row((version.actor.0 as i64, version.sequence), |row| row.get(0))?)
}

pub(super) fn get_first_id(connection: &Connection) -> Result<i64> {
    Ok(connection.query_row("SELECT coalesce(min(id), 0) FROM pending", [], |row| row.get(0))?)
}

pub(super) fn get_last_id(connection: &Connection) -> Result<i64> {
    Ok(connection.query_row("SELECT coalesce(max(id), 0) FROM pending", [], |row| row.get(0))?)
}
