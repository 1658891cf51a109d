//! What the `homestate` commands of one store have last shown of each key and prefix. Each command is a process, so the
//! reads are in a file. It is not the store's database, so a read neither waits for a write nor needs an intact store.
//!
//! A row has the hash of its key or prefix, because the file outlasts an erasure. The file also has the versions that the
//! commands have written, as one range for each transaction.

use std::path::{Path, PathBuf};

use homestate_core::{
    ActorId, Cursor, Version,
    token::{Coverage, ReadToken, Selector, is_under_prefix},
};
use rusqlite::{Connection, ErrorCode, params};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    VersionRange,
    read_table::{build_key_token, build_token},
};
use crate::store::{files::create_private_file, integrity::vfs::open_derived};

const FILE_NAME: &str = "command-reads.sqlite";
/// A request with more keys loads the whole file.
const MAX_KEY_QUERIES: usize = 8;
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS reads (
    kind INTEGER, name_bytes INTEGER, hash INTEGER, token TEXT NOT NULL, PRIMARY KEY (kind, name_bytes, hash)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS writes (actor INTEGER, first_sequence INTEGER, last_sequence INTEGER);
    CREATE INDEX IF NOT EXISTS writes_by_actor ON writes (actor)";
/// The write of an older range conflicts with the next one, if the last read of its key is older still.
const MAX_WRITE_RANGES: i64 = 65_536;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RowKind {
    Key,
    Prefix,
    /// The start of a listing that may have ended early. It counts only for a key that has no other read.
    UnfinishedPrefix,
}

/// A read syncs nothing. The pages have checksums, so one that a power loss has torn fails its read.
fn open_file(path: &Path) -> rusqlite::Result<Connection> {
    if !path.exists() {
        // SQLite reports the cause of a failure.
        let _ = create_private_file(path);
    }
    let connection = open_derived(path)?;
    connection.pragma_update(None, "synchronous", "OFF").map(|()| connection)
}

/// By the kind, the length of the name, and its hash.
type RowId = (u8, u16, i64);

fn build_row_id(kind: RowKind, name: &str) -> RowId {
    (kind as u8, name.len() as u16, xxh3_64(name.as_bytes()).cast_signed())
}

/// Serves one request. It keeps the file open only for a query, because an open file is locked against the other commands.
pub(super) struct CommandReads {
    path: PathBuf,
    /// The tokens of all prefixes, and of the keys that were asked for.
    rows: FxHashMap<RowId, ReadToken>,
    prefix_lengths: FxHashSet<u16>,
    /// The keys that were asked for. With more than [`MAX_KEY_QUERIES`], `rows` has all keys.
    queried_keys: Vec<RowId>,
    /// The ranges of the actors that were asked for.
    writes: FxHashMap<ActorId, Vec<VersionRange>>,
}

impl CommandReads {
    pub fn new(directory: &Path) -> Self {
        let (rows, prefix_lengths, queried_keys, writes) = Default::default();
        Self { path: directory.join(FILE_NAME), rows, prefix_lengths, queried_keys, writes }
    }

    /// A prefix token without items is the start of a listing. A read must work on a full disk too, so a failure is only logged.
    pub fn record_reads(&mut self, tokens: &[ReadToken]) {
        if tokens.is_empty() {
            return;
        }
        self.queried_keys.clear();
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

    /// Call it after the commit. A range that is not stored can cause a conflict, but no overwrite.
    pub fn record_write(&mut self, range: VersionRange) {
        self.writes.remove(&range.first.actor);
        if let Err(error) = insert_range(&self.path, range) {
            tracing::debug!("cannot write {}: {error}", self.path.display());
        }
    }

    /// Reports whether a command has written `version`.
    pub fn has_written(&mut self, version: Version) -> bool {
        let load_ranges = || select_ranges(&self.path, version.actor).unwrap_or_default();
        self.writes.entry(version.actor).or_insert_with(load_ranges).iter().any(|range| range.contains(version))
    }

    fn query_reads(&mut self, key: &str) -> rusqlite::Result<Vec<ReadToken>> {
        let id = build_row_id(RowKind::Key, key);
        if self.queried_keys.len() <= MAX_KEY_QUERIES && !self.queried_keys.contains(&id) {
            self.load_rows((self.queried_keys.len() < MAX_KEY_QUERIES).then_some(id))?;
            self.queried_keys.push(id);
        }
        let tokens = Vec::from_iter(self.iter_listings(RowKind::Prefix, key).chain(self.find_row(RowKind::Key, key)));
        Ok(if tokens.is_empty() { self.iter_listings(RowKind::UnfinishedPrefix, key).collect() } else { tokens })
    }

    /// Loads the prefixes, and the key `id` or else all keys.
    fn load_rows(&mut self, id: Option<RowId>) -> rusqlite::Result<()> {
        if !self.path.exists() {
            return Ok(());
        }
        let connection = open_file(&self.path)?;
        connection.execute_batch(SCHEMA)?;
        let condition = id.map_or("TRUE".to_owned(), |(kind, name_bytes, hash)| {
            format!("kind > {kind} OR (kind = {kind} AND name_bytes = {name_bytes} AND hash = {hash})")
        });
        let mut select =
            connection.prepare(&format!("SELECT kind, name_bytes, hash, token FROM reads WHERE {condition}"))?;
        for row in select.query_map([], |row| row.try_into())? {
            let (kind, name_bytes, hash, token): (u8, u16, i64, String) = row?;
            self.prefix_lengths.extend((kind != RowKind::Key as u8).then_some(name_bytes));
            let build_empty_read = |_| build_token(Selector::Prefix(String::new()), Cursor::default());
            self.rows.insert((kind, name_bytes, hash), token.parse().unwrap_or_else(build_empty_read));
        }
        Ok(())
    }

    fn iter_listings(&self, kind: RowKind, key: &str) -> impl Iterator<Item = ReadToken> {
        let prefixes = self.prefix_lengths.iter().filter_map(move |&length| key.get(..usize::from(length)));
        prefixes
            .filter(move |prefix| is_under_prefix(key.as_bytes(), prefix))
            .filter_map(move |prefix| self.find_row(kind, prefix))
    }

    fn find_row(&self, kind: RowKind, name: &str) -> Option<ReadToken> {
        Some(rename_token(self.rows.get(&build_row_id(kind, name))?, name))
    }
}

fn rename_token(token: &ReadToken, name: &str) -> ReadToken {
    match &token.read.selector {
        Selector::Key { versions, .. } => build_key_token(name, versions, Cursor::default()),
        Selector::Prefix(_) => ReadToken::for_prefix(name, false, token.point.clone()),
    }
}

/// Writes nothing if no row changes.
fn insert_rows(path: &Path, tokens: &[ReadToken]) -> rusqlite::Result<()> {
    const UPSERT: &str = "INSERT INTO reads VALUES (?, ?, ?, ?)
        ON CONFLICT DO UPDATE SET token = excluded.token WHERE token != excluded.token AND ?";
    let mut connection = open_file(path)?;
    let transaction = connection.transaction_with_behavior(rusqlite::TransactionBehavior::Immediate)?;
    transaction.execute_batch(SCHEMA)?;
    for token in tokens {
        let kind = match (&token.read.selector, token.read.coverage) {
            (Selector::Key { .. }, _) => RowKind::Key,
            (Selector::Prefix(_), Coverage::AllItems) => RowKind::Prefix,
            (Selector::Prefix(_), Coverage::NoItems) => RowKind::UnfinishedPrefix,
            (Selector::Prefix(_), Coverage::Conflicts) => continue,
        };
        let ((code, name_bytes, hash), text) =
            (build_row_id(kind, token.read.get_name()), rename_token(token, "").to_string());
        let row = params![code, name_bytes, hash, text, kind != RowKind::UnfinishedPrefix];
        transaction.prepare_cached(UPSERT)?.execute(row)?;
    }
    transaction.commit()
}

fn insert_range(path: &Path, VersionRange { first, last_sequence }: VersionRange) -> rusqlite::Result<()> {
    let mut connection = open_file(path)?;
    let transaction = connection.transaction_with_behavior(rusqlite::TransactionBehavior::Immediate)?;
    transaction.execute_batch(SCHEMA)?;
    transaction.execute(
        "INSERT INTO writes VALUES (?, ?, ?)",
        [first.actor.0, first.sequence, last_sequence].map(u64::cast_signed),
    )?;
    transaction.execute("DELETE FROM writes WHERE rowid <= ?", [transaction.last_insert_rowid() - MAX_WRITE_RANGES])?;
    transaction.commit()
}

fn select_ranges(path: &Path, actor: ActorId) -> rusqlite::Result<Vec<VersionRange>> {
    let connection = open_file(path)?;
    let mut select = connection.prepare("SELECT first_sequence, last_sequence FROM writes WHERE actor = ?")?;
    let convert_row = |row: &rusqlite::Row<'_>| {
        let [sequence, last_sequence] = [row.get(0)?, row.get(1)?].map(i64::cast_unsigned);
        Ok(VersionRange { first: Version { actor, sequence }, last_sequence })
    };
    select.query_map([actor.0.cast_signed()], convert_row)?.collect()
}
