//! A whole row of the table `pending`, or of `salvaged`, which has the same columns.
//!
//! A pending write may have no other copy, so its row has a checksum of its own, by which it is
//! recognized in a damaged page.

use std::borrow::Cow;

use homestate_core::{
    ActorId, Version,
    batch::{Operation, WriteHeader},
};
use rusqlite::{
    Connection, OptionalExtension, Statement,
    types::ValueRef::{self, Blob, Integer},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Error, Result, store::database::get_blob};

pub(in crate::store) struct PendingRow<'a> {
    pub id: i64,
    pub version: Version,
    /// Shows whether the write before it, if that is lost, was part of its transaction.
    pub starts_transaction: bool,
    pub ends_transaction: bool,
    pub(super) header: Cow<'a, [u8]>,
    pub value: Cow<'a, [u8]>,
}

impl<'a> PendingRow<'a> {
    /// Returns a row that starts a transaction, and has no id.
    pub fn from_write(header: &WriteHeader<'_>, value: &[u8]) -> Result<Self> {
        let &WriteHeader { version, ends_transaction, .. } = header;
        let (header, value) = (super::encode_header(header)?.into(), value.to_vec().into());
        Ok(Self { id: 0, version, starts_transaction: true, ends_transaction, header, value })
    }

    /// Ending the transaction inverts the checksum, which SQL can do without reading the value.
    fn compute_checksum(&self) -> i64 {
        let Version { actor, sequence } = self.version;
        let fields = [self.id as u64, actor.0, sequence, self.starts_transaction.into()].map(u64::to_le_bytes);
        let checksum = xxh3_64_with_seed(&self.value, xxh3_64_with_seed(&self.header, xxh3_64(fields.as_flattened())));
        (if self.ends_transaction { !checksum } else { checksum }) as i64
    }

    pub(super) fn insert(&self, connection: &Connection, sql: &str) -> Result<()> {
        let Self { id, version, starts_transaction, ends_transaction, header, value } = self;
        let (actor, checksum) = (version.actor.0 as i64, self.compute_checksum());
        let columns =
            (id, actor, version.sequence, ends_transaction, &**header, &**value, starts_transaction, checksum);
        connection.prepare_cached(sql)?.execute(columns)?;
        Ok(())
    }

    pub fn insert_salvaged(&self, connection: &Connection) -> Result<()> {
        self.insert(connection, "INSERT OR REPLACE INTO salvaged VALUES (?, ?, ?, ?, ?, ?, ?, ?)")
    }

    pub fn replace_salvaged_header(&self, connection: &Connection, header: &WriteHeader<'_>) -> Result<()> {
        let (header, value) = (super::encode_header(header)?.into(), Cow::Borrowed(&*self.value));
        PendingRow { header, value, ..*self }.insert_salvaged(connection)
    }

    /// Drops the value. The write keeps its sequence, and what it supersedes.
    pub fn retire_salvaged(&self, connection: &Connection) -> Result<()> {
        let header = super::encode_header(&WriteHeader { operation: Operation::Retire, ..self.decode_header()? })?;
        PendingRow { header: header.into(), value: Cow::Borrowed(&[]), ..*self }.insert_salvaged(connection)
    }

    pub fn delete_salvaged(&self, connection: &Connection) -> Result<()> {
        let mut statement = connection.prepare_cached("DELETE FROM salvaged WHERE actor = ? AND sequence = ?")?;
        statement.execute((self.version.actor.0 as i64, self.version.sequence))?;
        Ok(())
    }

    /// Returns the row that `columns` form, and whether it is intact. A null first column stands for `row_id`.
    pub fn parse_columns(row_id: i64, columns: &[ValueRef<'a>]) -> Option<(Self, bool)> {
        let &[
            id,
            Integer(actor),
            Integer(sequence),
            Integer(ends),
            Blob(header),
            Blob(value),
            Integer(starts),
            Integer(checksum),
        ] = columns
        else {
            return None;
        };
        let row = Self {
            id: id.as_i64().unwrap_or(row_id),
            version: Version { actor: ActorId(actor as u64), sequence: sequence as u64 },
            starts_transaction: starts != 0,
            ends_transaction: ends != 0,
            header: header.into(),
            value: value.into(),
        };
        let is_intact = row.compute_checksum() == checksum;
        Some((row, is_intact))
    }

    pub fn decode_header(&self) -> Result<WriteHeader<'_>> {
        super::build_header(self.version, &self.header, self.ends_transaction)
    }
}

/// Calls `visit` with the salvaged writes in the order of their arrival.
pub(in crate::store) fn scan_salvaged(
    connection: &Connection,
    mut visit: impl FnMut(PendingRow<'static>) -> Result<()>,
) -> Result<()> {
    // Sorting the ids alone keeps the values out of memory.
    let mut statement = connection.prepare("SELECT rowid FROM salvaged ORDER BY id")?;
    let row_ids = statement.query_map([], |row| row.get(0))?.collect::<Result<Vec<i64>, _>>()?;
    let mut statement = connection.prepare("SELECT * FROM salvaged WHERE rowid = ?")?;
    for row_id in row_ids {
        let row = read_intact_row(&mut statement, row_id)?;
        visit(row.ok_or_else(|| Error::from_corruption("a salvaged write fails its checksum"))?)?;
    }
    Ok(())
}

/// Returns `None` if the write `version` was not salvaged.
pub(in crate::store) fn read_salvaged(
    connection: &Connection,
    version: Version,
) -> Result<Option<PendingRow<'static>>> {
    let mut statement = connection.prepare_cached("SELECT rowid FROM salvaged WHERE actor = ? AND sequence = ?")?;
    let row_id = statement.query_row((version.actor.0 as i64, version.sequence), |row| row.get(0)).optional()?;
    let mut statement = connection.prepare_cached("SELECT * FROM salvaged WHERE rowid = ?")?;
    row_id.map_or(Ok(None), |row_id| read_intact_row(&mut statement, row_id))
}

/// `last_version` is that of the last salvaged write, if the caller knows it. That spares a scan.
pub(in crate::store) fn get_last_salvaged_id(connection: &Connection, last_version: Option<Version>) -> Result<i64> {
    match last_version.map(|version| read_salvaged(connection, version)).transpose()?.flatten() {
        Some(row) => Ok(row.id),
        None => Ok(connection.query_row("SELECT coalesce(max(id), 0) FROM salvaged", [], |row| row.get(0))?),
    }
}

/// Returns `None` if the row that `statement` selects fails its checksum.
fn read_intact_row(statement: &mut Statement<'_>, row_id: i64) -> Result<Option<PendingRow<'static>>> {
    Ok(statement.query_row([row_id], |row| {
        let columns = (0..8).map(|index| row.get_ref(index)).collect::<Result<Vec<_>, _>>()?;
        Ok(PendingRow::parse_columns(row_id, &columns).filter(|(_, is_intact)| *is_intact).map(|(row, _)| PendingRow {
            header: row.header.into_owned().into(),
            value: row.value.into_owned().into(),
            ..row
        }))
    })?)
}

/// Replaces the pending row `id` by one with `new_id` and `starts_transaction`.
pub(super) fn rewrite_row(connection: &Connection, id: i64, new_id: i64, starts_transaction: bool) -> Result<()> {
    let row = read_intact_row(&mut *connection.prepare_cached("SELECT * FROM pending WHERE id = ?")?, id)?;
    let row = row.ok_or_else(|| Error::from_corruption("a pending write fails its checksum"))?;
    connection.prepare_cached("DELETE FROM pending WHERE id = ?")?.execute([id])?;
    PendingRow { id: new_id, starts_transaction, ..row }
        .insert(connection, "INSERT INTO pending VALUES (?, ?, ?, ?, ?, ?, ?, ?)")
}

/// Fills the columns that format version 2 added.
pub(in crate::store) fn add_checksums(connection: &Connection) -> Result<()> {
    let transaction = connection.unchecked_transaction()?;
    let mut select = connection.prepare("SELECT * FROM pending WHERE id > ? ORDER BY id LIMIT 1")?;
    let (mut id, mut starts_transaction) = (i64::MIN, true);
    while let Some(row) = select.query([id])?.next()? {
        id = row.get(0)?;
        let version = Version { actor: ActorId(row.get::<_, i64>(1)? as u64), sequence: row.get(2)? };
        let (ends_transaction, header, value) = (row.get(3)?, get_blob(row, 4)?.into(), get_blob(row, 5)?.into());
        let checksum =
            PendingRow { id, version, starts_transaction, ends_transaction, header, value }.compute_checksum();
        let sql = "UPDATE pending SET starts_transaction = ?, checksum = ? WHERE id = ?";
        connection.prepare_cached(sql)?.execute((starts_transaction, checksum, id))?;
        starts_transaction = ends_transaction;
    }
    Ok(transaction.commit()?)
}
