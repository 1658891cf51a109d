//! What the `homestate` commands of one store have last shown of each key and prefix. Each command is a process, so the
//! reads are in a file. It is not the store's database, so a read neither waits for a write nor needs an intact store.
//!
//! A row has the hash of its key or prefix, because the file outlasts an erasure.

use std::path::{Path, PathBuf};

use homestate_core::{
    Cursor,
    token::{Coverage, ReadToken, Selector, is_under_prefix},
};
use rusqlite::{Connection, ErrorCode, OptionalExtension, params};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::read_table::{build_key_token, build_token};
use crate::store::integrity::vfs::open_derived;

const FILE_NAME: &str = "command-reads.sqlite";
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS reads (
    kind INTEGER, name_bytes INTEGER, hash INTEGER, token TEXT NOT NULL, PRIMARY KEY (kind, name_bytes, hash)) WITHOUT ROWID";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RowKind {
    Key,
    Prefix,
    /// The start of a listing that may have ended early. It counts only for a key that has no other read.
    UnfinishedPrefix,
}

fn hash_name(name: &[u8]) -> i64 {
    xxh3_64(name).cast_signed()
}

/// A read syncs nothing. The pages have checksums, so one that a power loss has torn fails its read.
fn open_file(path: &Path) -> rusqlite::Result<Connection> {
    let connection = open_derived(path)?;
    connection.pragma_update(None, "synchronous", "OFF").map(|()| connection)
}

/// Opens the file at its first use. It serves one request.
pub(super) struct CommandReads {
    path: PathBuf,
    /// `Some(None)` if no command has read anything.
    reader: Option<Option<Reader>>,
}

struct Reader {
    connection: Connection,
    has_keys: bool,
    /// The lengths of the prefixes, and their rows. A write needs no query for the others.
    prefix_lengths: Vec<usize>,
    prefixes: FxHashSet<(u8, i64)>,
}

impl CommandReads {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(FILE_NAME), reader: None }
    }

    /// A read must work on a full disk too, so a failure is only logged.
    pub fn record_reads(&mut self, tokens: &[&ReadToken]) {
        if tokens.is_empty() {
            return;
        }
        self.reader = None;
        let mut result = insert_rows(&self.path, tokens);
        let is_damage = |error: &rusqlite::Error| {
            matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
                || error.sqlite_extended_error_code() == Some(rusqlite::ffi::SQLITE_IOERR_DATA)
        };
        if result.as_ref().is_err_and(is_damage) && std::fs::remove_file(&self.path).is_ok() {
            result = insert_rows(&self.path, tokens);
        }
        if let Err(error) = result {
            tracing::warn!("this read is not remembered, so pass its token to a write with --replaces: {error}");
        }
    }

    /// Returns the last reads that cover `key`. The caller sets their origin. If the file is unreadable, that is a read which
    /// saw nothing.
    pub fn find_reads(&mut self, key: &str) -> Vec<ReadToken> {
        self.query_reads(key).unwrap_or_else(|error| {
            tracing::debug!("cannot read {}: {error}", self.path.display());
            vec![build_key_token(key, &[], Cursor::default())]
        })
    }

    fn query_reads(&mut self, key: &str) -> rusqlite::Result<Vec<ReadToken>> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            unopened => unopened.insert(self.path.exists().then(|| Reader::open(&self.path)).transpose()?),
        };
        let Some(reader) = reader else { return Ok(Vec::new()) };
        let mut tokens = reader.find_listings(RowKind::Prefix, key)?;
        if reader.has_keys {
            tokens.extend(reader.find_row(RowKind::Key, key)?);
        }
        if tokens.is_empty() { reader.find_listings(RowKind::UnfinishedPrefix, key) } else { Ok(tokens) }
    }
}

impl Reader {
    fn open(path: &Path) -> rusqlite::Result<Self> {
        let connection = open_file(path)?;
        connection.execute_batch(SCHEMA)?;
        let has_keys = connection.prepare("SELECT 1 FROM reads WHERE kind = ?")?.exists([RowKind::Key as u8])?;
        let rows: Vec<(u8, u16, i64)> = connection
            .prepare("SELECT kind, name_bytes, hash FROM reads WHERE kind > ?")?
            .query_map([RowKind::Key as u8], |row| row.try_into())?
            .collect::<rusqlite::Result<_>>()?;
        let prefix_lengths = FxHashSet::from_iter(rows.iter().map(|row| usize::from(row.1))).into_iter().collect();
        let prefixes = rows.into_iter().map(|(kind, _, hash)| (kind, hash)).collect();
        Ok(Self { connection, has_keys, prefix_lengths, prefixes })
    }

    fn find_listings(&self, kind: RowKind, key: &str) -> rusqlite::Result<Vec<ReadToken>> {
        let prefixes = self.prefix_lengths.iter().filter_map(|&length| key.get(..length));
        prefixes
            .filter(|prefix| is_under_prefix(key.as_bytes(), prefix))
            .filter(|prefix| self.prefixes.contains(&(kind as u8, hash_name(prefix.as_bytes()))))
            .filter_map(|prefix| self.find_row(kind, prefix).transpose())
            .collect()
    }

    fn find_row(&self, kind: RowKind, name: &str) -> rusqlite::Result<Option<ReadToken>> {
        let mut select =
            self.connection.prepare_cached("SELECT token FROM reads WHERE kind = ? AND name_bytes = ? AND hash = ?")?;
        let row = params![kind as u8, name.len() as i64, hash_name(name.as_bytes())];
        let text: Option<String> = select.query_row(row, |row| row.get(0)).optional()?;
        Ok(text.map(|text| {
            let empty_read = || build_token(Selector::Prefix(String::new()), Cursor::default());
            rename_token(&text.parse().unwrap_or_else(|_| empty_read()), name)
        }))
    }
}

fn rename_token(token: &ReadToken, name: &str) -> ReadToken {
    match &token.read.selector {
        Selector::Key { versions, .. } => build_key_token(name, versions, Cursor::default()),
        Selector::Prefix(_) => ReadToken::for_prefix(name, false, token.point.clone()),
    }
}

/// Writes nothing if no row changes.
fn insert_rows(path: &Path, tokens: &[&ReadToken]) -> rusqlite::Result<()> {
    const UPSERT: &str = "INSERT INTO reads VALUES (?, ?, ?, ?)
        ON CONFLICT DO UPDATE SET token = excluded.token WHERE token != excluded.token AND ?";
    let mut connection = open_file(path)?;
    let transaction = connection.transaction_with_behavior(rusqlite::TransactionBehavior::Immediate)?;
    transaction.execute_batch(SCHEMA)?;
    for token in tokens {
        let kind = match (&token.read.selector, token.read.coverage) {
            (Selector::Key { .. }, _) => RowKind::Key,
            (Selector::Prefix(_), Coverage::AllItems) => RowKind::Prefix,
            (Selector::Prefix(_), _) => RowKind::UnfinishedPrefix,
        };
        let (name, text) = (token.read.get_name().as_bytes(), rename_token(token, "").to_string());
        let row = params![kind as u8, name.len() as i64, hash_name(name), text, kind != RowKind::UnfinishedPrefix];
        transaction.prepare_cached(UPSERT)?.execute(row)?;
    }
    transaction.commit()
}
