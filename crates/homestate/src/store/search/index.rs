//! One index file: an FTS5 table without content, the keys of its rows, and the token of the writes that it covers.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, Result};

use crate::store::integrity::vfs::open_derived;

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS cursor (id INTEGER PRIMARY KEY, token TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS keys (id INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE);
    CREATE VIRTUAL TABLE IF NOT EXISTS words USING fts5(
        text, content = '', contentless_delete = 1, tokenize = \"unicode61 remove_diacritics 2 categories 'L* N* Co M*'\");
";

pub(crate) struct SearchIndex(Connection);

impl SearchIndex {
    /// Without a `path`, the index is empty and in memory.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let connection = path.map_or_else(Connection::open_in_memory, open_derived)?;
        connection.execute_batch("PRAGMA temp_store = MEMORY").map(|()| Self(connection))
    }

    /// Starts a transaction. Drop the index unless [`Self::commit`] succeeds.
    pub fn begin(&self) -> Result<()> {
        self.0.execute_batch("BEGIN").and_then(|()| self.0.execute_batch(SCHEMA))
    }

    pub fn read_token(&self) -> Result<Option<String>> {
        self.0.query_row("SELECT token FROM cursor", [], |row| row.get(0)).optional()
    }

    pub fn clear(&self) -> Result<()> {
        self.0.execute_batch("DELETE FROM keys; INSERT INTO words (words) VALUES ('delete-all')")
    }

    /// Replaces the text of the stored `key`, or removes it.
    pub fn replace_text(&self, key: &str, text: Option<&str>) -> Result<()> {
        // A statement with `RETURNING` would open a savepoint, at which FTS5 writes a segment.
        let mut find_id = self.0.prepare_cached("SELECT id FROM keys WHERE key = ?")?;
        if let Some(id) = find_id.query_row([key], |row| row.get::<_, i64>(0)).optional()? {
            self.0.prepare_cached("DELETE FROM keys WHERE id = ?")?.execute([id])?;
            self.0.prepare_cached("DELETE FROM words WHERE rowid = ?")?.execute([id])?;
        }
        let Some(text) = text else { return Ok(()) };
        let id = self.0.prepare_cached("INSERT INTO keys (key) VALUES (?)")?.insert([key])?;
        self.0.prepare_cached("INSERT INTO words (rowid, text) VALUES (?, ?)")?.execute((id, text)).map(drop)
    }

    pub fn write_token(&self, token: &str) -> Result<()> {
        self.0.execute("INSERT OR REPLACE INTO cursor VALUES (1, ?)", [token]).map(drop)
    }

    /// Returns the `limit` best keys that match the FTS5 `expression`, under `prefix` if there is one. Of equally good
    /// keys, the one that changed later is first.
    pub fn find_keys(&self, expression: &str, prefix: Option<&str>, limit: usize) -> Result<Vec<String>> {
        let mut statement = self.0.prepare(
            "SELECT key FROM (
                SELECT rowid AS hit, bm25(words) AS score FROM words WHERE words MATCH ?1
                    AND (?2 IS NULL OR (SELECT substr(key, 1, length(?2)) = ?2 FROM keys WHERE id = words.rowid))
                ORDER BY score, hit DESC LIMIT ?3)
            JOIN keys ON id = hit ORDER BY score, hit DESC",
        )?;
        statement.query_map((expression, prefix, i64::try_from(limit).unwrap_or(i64::MAX)), |row| row.get(0))?.collect()
    }

    pub fn commit(&self) -> Result<()> {
        self.0.execute_batch("COMMIT")
    }
}
