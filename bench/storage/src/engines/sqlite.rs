//! Records and a per-write key index in SQLite, with one transaction between checkpoints.

use std::path::Path;

use anyhow::Result;
use homestate_core::{
    ActorId, Position, Version,
    record::{Append, Record},
};
use rusqlite::{Connection, OptionalExtension};

use super::{CACHE_BYTES, Engine};

pub struct Sqlite {
    connection: Connection,
    has_index: bool,
}

impl Sqlite {
    pub fn open(directory: &Path, has_index: bool) -> Result<Self> {
        let connection = Connection::open(directory.join("database"))?;
        // A rollback journal writes appended pages once, where a WAL would write them twice.
        connection.execute_batch(&format!(
            "PRAGMA page_size = 16384; PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE;
             PRAGMA synchronous = FULL; PRAGMA cache_size = -{};
             CREATE TABLE IF NOT EXISTS log (id INTEGER PRIMARY KEY, record BLOB);
             CREATE TABLE IF NOT EXISTS items (household, key, actor, sequence, position, PRIMARY KEY (household, key)) WITHOUT ROWID;
             BEGIN;",
            CACHE_BYTES / 1024
        ))?;
        Ok(Self { connection, has_index })
    }
}

fn build_row_id(household: u64, position: Position) -> i64 {
    (household << 32 | position) as i64
}

impl Engine for Sqlite {
    fn apply(&mut self, household: u64, append: Append) -> Result<()> {
        let mut insert_record = self.connection.prepare_cached("INSERT INTO log VALUES (?, ?)")?;
        let mut insert_item = self.connection.prepare_cached("INSERT OR REPLACE INTO items VALUES (?, ?, ?, ?, ?)")?;
        for record in append.records {
            insert_record
                .execute((build_row_id(household, record.positions.get_last()), postcard::to_stdvec(&record)?))?;
            for (position, entry) in record.iter_entries().take_while(|_| self.has_index) {
                let (key, Version { actor, sequence }) = (entry.header.key, entry.header.version);
                insert_item.execute((household as i64, key, actor.0 as i64, sequence as i64, position as i64))?;
            }
        }
        Ok(())
    }

    fn read_records(&mut self, household: u64, after: Position) -> Result<Vec<Record>> {
        let mut statement = self.connection.prepare_cached("SELECT record FROM log WHERE id > ? AND id < ?")?;
        let range = (build_row_id(household, after), build_row_id(household + 1, 0));
        statement.query_and_then(range, |row| Ok(postcard::from_bytes(row.get_ref(0)?.as_blob()?)?))?.collect()
    }

    fn find_version(&mut self, household: u64, key: &str) -> Result<Option<Version>> {
        let mut statement =
            self.connection.prepare_cached("SELECT actor, sequence FROM items WHERE household = ? AND key = ?")?;
        let row = statement.query_row((household as i64, key), |row| <(i64, i64)>::try_from(row)).optional()?;
        Ok(row.map(|(actor, sequence)| Version { actor: ActorId(actor as u64), sequence: sequence as u64 }))
    }

    fn settle(&mut self) -> Result<()> {
        Ok(self.connection.execute_batch("COMMIT; BEGIN;")?)
    }
}
