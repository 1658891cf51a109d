//! The SQLite file: its schema, format version and connection settings.

use std::time::Duration;

use rusqlite::Connection;

use crate::{Error, Result};

/// Stored as SQLite's `user_version`. Any change to a table or a stored document changes it.
pub const FORMAT_VERSION: u32 = 4;
/// The WAL is checkpointed after this many pages, and truncated if it has twice as many.
pub(super) const CHECKPOINT_PAGE_COUNT: u32 = 96;
/// A commit checkpoints a WAL of this many pages without waiting for maintenance.
pub(super) const MAX_WAL_PAGE_COUNT: u32 = 4096;
/// How long a checkpoint waits for the read connection.
const CHECKPOINT_BUSY_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a transaction waits for it. A reader briefly takes SQLite's write lock when it races
/// with a commit, and its thread may be descheduled meanwhile.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// The copy that [`rewrite_pages`] makes of a larger database is a temporary file.
const MAX_MEMORY_COPY_BYTES: u64 = 64 << 20;

const SCHEMA: &str = "
    CREATE TABLE state (id INTEGER PRIMARY KEY, document BLOB NOT NULL);
    CREATE TABLE epochs (first_position INTEGER PRIMARY KEY, id INTEGER NOT NULL);
    CREATE TABLE actors (
        actor INTEGER PRIMARY KEY, device INTEGER NOT NULL, sequence INTEGER NOT NULL, position INTEGER NOT NULL);
    CREATE TABLE records (
        last_position INTEGER PRIMARY KEY, ends_transaction INTEGER NOT NULL, value_bytes INTEGER NOT NULL,
        header BLOB NOT NULL, value_column BLOB NOT NULL);
    CREATE TABLE pending (
        id INTEGER PRIMARY KEY, actor INTEGER NOT NULL, sequence INTEGER NOT NULL,
        ends_transaction INTEGER NOT NULL, header BLOB NOT NULL, value BLOB NOT NULL, UNIQUE (actor, sequence));
";
/// The tables that version 2 added or changed.
pub(super) const SCHEMA_2: &str = "
    CREATE TABLE documents (name TEXT PRIMARY KEY, document BLOB NOT NULL, checksum INTEGER NOT NULL);
    ALTER TABLE state ADD COLUMN checksum INTEGER;
    ALTER TABLE pending ADD COLUMN starts_transaction INTEGER;
    ALTER TABLE pending ADD COLUMN checksum INTEGER;
    CREATE TABLE salvaged (
        id, actor, sequence, ends_transaction, header, value, starts_transaction, checksum, UNIQUE (actor, sequence));
    CREATE TABLE journal (id INTEGER PRIMARY KEY, actor INTEGER NOT NULL, sequence INTEGER NOT NULL);
";
pub(super) const INDEX_SCHEMA: &str = "
    CREATE TABLE base_blocks (upper_bound BLOB NOT NULL UNIQUE, entries BLOB NOT NULL);
    CREATE TABLE recent_blocks (upper_bound BLOB NOT NULL UNIQUE, entries BLOB NOT NULL);
    CREATE TABLE conflict_keys (key BLOB PRIMARY KEY) WITHOUT ROWID;
";

pub(super) fn configure_connection(connection: &Connection, cache_kib: u32) -> Result<()> {
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(64);
    // On Apple platforms only `fullfsync` flushes the drive's cache. It has no effect elsewhere.
    Ok(connection.execute_batch(&format!(
        "PRAGMA cache_size = -{cache_kib}; PRAGMA secure_delete = ON; PRAGMA wal_autocheckpoint = 0;
         PRAGMA temp_store = MEMORY; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
    ))?)
}

pub(super) fn set_sync_to_disk(connection: &Connection, is_enabled: bool) -> Result<()> {
    Ok(connection.pragma_update(None, "synchronous", if is_enabled { "FULL" } else { "OFF" })?)
}

pub(super) fn enable_wal(connection: &Connection) -> Result<()> {
    run_statement(connection, "PRAGMA journal_mode = WAL")
}

/// Returns 0 for a database without a schema.
pub(super) fn read_format_version(connection: &Connection) -> Result<u32> {
    check_format_version(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

pub(super) fn check_format_version(version: u32) -> Result<u32> {
    match version {
        version @ 0..=FORMAT_VERSION => Ok(version),
        found => Err(Error::UnsupportedFormat { found, supported: FORMAT_VERSION }),
    }
}

/// Creates the schema and calls `initialize` in one transaction.
pub(super) fn create_schema(connection: &Connection, initialize: impl FnOnce() -> Result<()>) -> Result<()> {
    connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
    enable_wal(connection)?;
    // The VFS confirms a commit at its sync.
    set_sync_to_disk(connection, true)?;
    let transaction = connection.unchecked_transaction()?;
    connection.execute_batch(SCHEMA)?;
    connection.execute_batch(SCHEMA_2)?;
    connection.execute_batch(INDEX_SCHEMA)?;
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    initialize()?;
    Ok(transaction.commit()?)
}

/// Runs a statement without parameters to completion, discarding its rows.
pub(super) fn run_statement(connection: &Connection, sql: &str) -> Result<()> {
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.raw_query();
    while rows.next()?.is_some() {}
    Ok(())
}

pub(super) fn query_count(connection: &Connection, sql: &str) -> Result<u64> {
    Ok(connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
}

/// Borrows a blob column.
pub(super) fn get_blob<'a>(row: &'a rusqlite::Row<'_>, column_index: usize) -> Result<&'a [u8]> {
    row.get_ref(column_index)?.as_blob().map_err(Error::from_corruption)
}

/// Checkpoints a WAL of `page_count` pages, and returns whether no reader prevented that. A short
/// file is reused, because a write that does not extend a file syncs faster; a long one is
/// truncated, together with the database's free pages.
pub(super) fn reset_wal(connection: &Connection, page_count: u32) -> Result<bool> {
    if page_count < 2 * CHECKPOINT_PAGE_COUNT { restart_wal(connection) } else { release_disk_space(connection) }
}

/// Returns whether no reader prevented it.
pub(super) fn restart_wal(connection: &Connection) -> Result<bool> {
    run_checkpoint(connection, "PRAGMA wal_checkpoint(RESTART)")
}

fn run_checkpoint(connection: &Connection, statement: &str) -> Result<bool> {
    connection.busy_timeout(CHECKPOINT_BUSY_TIMEOUT)?;
    let busy_count = query_count(connection, statement);
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(busy_count? == 0)
}

/// Returns whether no reader prevented it.
pub(super) fn truncate_wal(connection: &Connection) -> Result<bool> {
    run_checkpoint(connection, "PRAGMA wal_checkpoint(TRUNCATE)")
}

/// Rewrites every page. SQLite zeroes a deleted row, but not the copies that rebalancing has left in unused parts of pages.
pub(super) fn rewrite_pages(connection: &Connection) -> Result<()> {
    let byte_count = query_count(connection, "PRAGMA page_count")? * query_count(connection, "PRAGMA page_size")?;
    connection.pragma_update(None, "temp_store", if byte_count > MAX_MEMORY_COPY_BYTES { "FILE" } else { "MEMORY" })?;
    let result = connection.execute_batch("VACUUM");
    Ok(result.and(connection.pragma_update(None, "temp_store", "MEMORY"))?)
}

/// Removes the free pages and the WAL's contents from the files, and frees the page cache.
pub(super) fn release_disk_space(connection: &Connection) -> Result<bool> {
    run_statement(connection, "PRAGMA incremental_vacuum")?;
    let is_complete = truncate_wal(connection)?;
    connection.release_memory()?;
    Ok(is_complete)
}

#[cfg(test)]
mod tests {
    use super::CHECKPOINT_BUSY_TIMEOUT;
    use crate::{DeviceId, Options, Principal, Role, Store, action::MemoryGuard};

    #[test]
    fn a_write_waits_for_a_lock_that_another_connection_holds() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: std::sync::Arc::new(MemoryGuard::default()), ..Options::default() };
        let store = Store::create(directory.path(), principal, &options).unwrap();
        store.writer.lock().get_idle_connection().unwrap();
        let other = store.files.as_ref().unwrap().connect(64).unwrap();
        other.execute_batch("BEGIN IMMEDIATE").unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(10 * CHECKPOINT_BUSY_TIMEOUT);
            drop(other);
        });
        store.put("seat", "aisle").unwrap();
        assert!(!store.get("seat").unwrap().item.is_absent());
    }
}
