//! What the `homestate` commands of one store have last shown of each key and prefix. Each command is a process, so the
//! reads are in a file. It is not the store's database, so a read neither waits for a write nor needs an intact store.
//!
//! A key without a row counts as never shown, and is overwritten. So a row precedes the first byte of a command's output, and
//! each change is synced. Wherever a row may be missing, such a key counts as a read that saw nothing: under an erased prefix, and
//! everywhere once [`MARKER_NAME`] exists.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use homestate_core::{
    Cursor,
    erasure::{Erasure, Erasures},
    token::{Coverage, ReadToken, Selector, is_under_prefix},
    view::ItemView,
};
use rusqlite::{Connection, ErrorCode, ToSql, TransactionBehavior, params};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Caller,
    read_table::{build_key_token, build_token},
};
use crate::{
    Result, Store, platform,
    store::{files::create_private_file, integrity::vfs::open_derived},
};

const FILE_NAME: &str = "command-reads.sqlite";
const JOURNAL_NAME: &str = "command-reads.sqlite-journal";
/// An empty file, which exists once a read may have been lost.
const MARKER_NAME: &str = "command-reads.incomplete";
/// Becomes the marker on a disk that has no room for another file.
const RESERVED_MARKER_NAME: &str = "command-reads.reserved";
const MARKER_CONSEQUENCE: &str = "a command now replaces another writer's version only after a command has shown it";
/// A request with more keys loads the whole file.
const MAX_KEY_QUERIES: usize = 8;
/// How long a command waits for the disk syncs of the others.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// An erasure finds its rows by `name`. That is null until a read has shown a version, so that the file has no name that the
/// store never had. `erasures` has those that have removed a row.
const SCHEMA: &str = "CREATE TABLE reads (
    kind INTEGER, name_bytes INTEGER, hash INTEGER, token TEXT NOT NULL, name TEXT,
    PRIMARY KEY (kind, name_bytes, hash)) WITHOUT ROWID;
    CREATE TABLE erasures (erasure BLOB PRIMARY KEY) WITHOUT ROWID";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RowKind {
    Key,
    Prefix,
    /// The start of a listing that may have ended early. It counts only for a key that has no other read.
    UnfinishedPrefix,
}

fn open_file(path: &Path) -> rusqlite::Result<Connection> {
    let connection = open_derived(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(connection)
}

/// The journal's truncation is synced. Its deletion would not be, and a power loss could then undo a commit.
fn open_for_write(path: &Path) -> rusqlite::Result<Connection> {
    let connection = open_file(path)?;
    connection.execute_batch("PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
    Ok(connection)
}

/// The file appears with its tables, so one that lacks them is damaged. The first commit syncs its directory.
fn create_file(directory: &Path) -> Result<()> {
    let temporary = tempfile::Builder::new().prefix(FILE_NAME).tempfile_in(directory)?.into_temp_path();
    open_derived(&temporary)?.execute_batch(&format!("PRAGMA journal_mode = OFF; BEGIN; {SCHEMA}; COMMIT"))?;
    match temporary.persist_noclobber(directory.join(FILE_NAME)) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error.into()),
        _ => Ok(()),
    }
}

fn is_damage(error: &rusqlite::Error) -> bool {
    // `Unknown` is a missing table.
    matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown))
        || matches!(
            error.sqlite_extended_error_code(),
            Some(rusqlite::ffi::SQLITE_IOERR_DATA | rusqlite::ffi::SQLITE_IOERR_READ)
        )
}

fn create_marker(directory: &Path) -> io::Result<()> {
    let path = directory.join(MARKER_NAME);
    if let Err(error) = create_private_file(&path) {
        platform::rename_file(directory.join(RESERVED_MARKER_NAME), path).map_err(|_| error)?;
    }
    platform::sync_directory(directory)
}

/// A read must work on a full disk too, so it continues after `error`. It fails if nothing can be stored, as on a read-only file system.
fn record_lost_read(directory: &Path, error: crate::Error) -> io::Result<()> {
    create_marker(directory).map_err(|cause| {
        let message = format!(
            "cannot record this read in {} ({cause}), so a later command could overwrite a version that it does not show; \
             make that directory writable, or read through the HTTP API",
            directory.display()
        );
        io::Error::new(cause.kind(), message)
    })?;
    tracing::warn!("this read is not remembered, so {MARKER_CONSEQUENCE}: {error}");
    Ok(())
}

impl Caller {
    /// Reports whether it is from [`Self::for_commands`].
    #[doc(hidden)]
    pub fn is_command(&self) -> bool {
        matches!(self.identity, super::Identity::Commands(..))
    }

    /// Allocates the file with which the commands of the store in `directory` record a lost read, if the disk has room.
    #[doc(hidden)]
    pub fn reserve_command_files(directory: &Path) {
        let path = directory.join(RESERVED_MARKER_NAME);
        if !path.exists() {
            let _ = create_private_file(&path);
        }
    }
}

/// Deletes the reads of the store in `directory`.
pub(in crate::store) fn delete_reads(directory: &Path) -> io::Result<()> {
    if !directory.join(FILE_NAME).exists() {
        return Ok(());
    }
    create_marker(directory)?;
    [JOURNAL_NAME, FILE_NAME].into_iter().try_for_each(|name| match std::fs::remove_file(directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

/// By the kind, the length of the name, and its hash.
type RowId = (u8, u16, i64);

fn build_row_id(kind: RowKind, name: &str) -> RowId {
    (kind as u8, name.len() as u16, xxh3_64(name.as_bytes()).cast_signed())
}

/// Serves one request. It keeps the file open only for a query, because an open file is locked against the other commands.
pub(super) struct CommandReads {
    directory: PathBuf,
    /// The tokens of all prefixes, and of the keys that were asked for.
    rows: FxHashMap<RowId, ReadToken>,
    prefix_lengths: FxHashSet<u16>,
    /// The keys that were asked for. With more than [`MAX_KEY_QUERIES`], `rows` has all keys.
    queried_keys: Vec<RowId>,
    erasures: Vec<Erasure>,
    is_incomplete: bool,
}

impl CommandReads {
    pub fn new(directory: &Path) -> Self {
        let (rows, prefix_lengths, queried_keys, erasures, is_incomplete) = Default::default();
        Self { directory: directory.to_owned(), rows, prefix_lengths, queried_keys, erasures, is_incomplete }
    }

    /// Records those of `tokens` whose keys a command would otherwise overwrite, so it never adds a version to a basis.
    pub fn begin_reads(&mut self, tokens: &[ReadToken], is_empty: bool) -> io::Result<()> {
        let ids = Vec::from_iter(tokens.iter().map(|token| build_row_id(RowKind::Key, token.read.get_name())));
        if !ids.is_empty()
            && let Err(error) = self.load_rows(Some(&ids))
        {
            return record_lost_read(&self.directory, error.into());
        }
        let convert_first_read = |token: &ReadToken| match &token.read.selector {
            Selector::Key { key, .. } => self.list_loaded_reads(key).is_empty().then(|| token.clone()),
            Selector::Prefix(prefix) => (!self.is_incomplete && self.find_row(RowKind::Prefix, prefix).is_none())
                .then(|| token.clone().with_coverage(Coverage::NoItems)),
        };
        let first_reads = Vec::from_iter(tokens.iter().filter_map(convert_first_read));
        self.record_reads(&first_reads, is_empty)
    }

    /// A prefix token without items is the start of a listing. With `is_empty`, the reads have shown nothing.
    pub fn record_reads(&mut self, tokens: &[ReadToken], is_empty: bool) -> io::Result<()> {
        if tokens.is_empty() {
            return Ok(());
        }
        self.queried_keys.clear();
        let (directory, path) = (&self.directory, self.directory.join(FILE_NAME));
        let store_rows = || -> Result<()> {
            if path.exists() {
                match insert_rows(&path, tokens, is_empty) {
                    Err(error) if is_damage(&error) => {
                        tracing::warn!("{FILE_NAME} is damaged, so {MARKER_CONSEQUENCE}: {error}");
                        delete_reads(directory)?;
                    }
                    result => return Ok(result?),
                }
            }
            create_file(directory)?;
            Ok(insert_rows(&path, tokens, is_empty)?)
        };
        store_rows().or_else(|error| record_lost_read(directory, error))
    }

    /// Returns groups of reads that cover `key`. A write supersedes only what every group has seen. The caller sets their origin.
    /// If the file is unreadable, that is a read which saw nothing.
    pub fn find_reads(&mut self, key: &str) -> Vec<Vec<ReadToken>> {
        self.query_reads(key).unwrap_or_else(|error| {
            tracing::debug!("cannot read {FILE_NAME}: {error}");
            vec![vec![build_key_token(key, &[], Cursor::default())]]
        })
    }

    fn query_reads(&mut self, key: &str) -> rusqlite::Result<Vec<Vec<ReadToken>>> {
        let id = build_row_id(RowKind::Key, key);
        if self.queried_keys.len() <= MAX_KEY_QUERIES && !self.queried_keys.contains(&id) {
            self.load_rows((self.queried_keys.len() < MAX_KEY_QUERIES).then_some(&[id]))?;
            self.queried_keys.push(id);
        }
        Ok(self.list_loaded_reads(key))
    }

    fn list_loaded_reads(&self, key: &str) -> Vec<Vec<ReadToken>> {
        let tokens = Vec::from_iter(self.iter_listings(RowKind::Prefix, key).chain(self.find_row(RowKind::Key, key)));
        if !tokens.is_empty() {
            vec![tokens]
        } else if self.is_incomplete || self.erasures.iter().any(|erasure| erasure.has_key(key)) {
            vec![vec![build_key_token(key, &[], Cursor::default())]]
        } else {
            // Any one of them may be the only one that has shown the key.
            self.iter_listings(RowKind::UnfinishedPrefix, key).map(|token| vec![token]).collect()
        }
    }

    /// Loads the prefixes, and the keys `ids` or else all keys.
    fn load_rows(&mut self, ids: Option<&[RowId]>) -> rusqlite::Result<()> {
        let path = self.directory.join(FILE_NAME);
        let connection = path.exists().then(|| open_file(&path)).transpose()?;
        // The marker precedes the deletion of the file.
        self.is_incomplete = self.directory.join(MARKER_NAME).exists();
        let Some(connection) = connection else { return Ok(()) };
        let mut load = |condition: &str, parameters: &[&dyn ToSql]| -> rusqlite::Result<()> {
            let mut select = connection
                .prepare_cached(&format!("SELECT kind, name_bytes, hash, token FROM reads WHERE {condition}"))?;
            for row in select.query_map(parameters, |row| row.try_into())? {
                let (kind, name_bytes, hash, token): (u8, u16, i64, String) = row?;
                self.prefix_lengths.extend((kind != RowKind::Key as u8).then_some(name_bytes));
                let build_empty_read = |_| build_token(Selector::Prefix(String::new()), Cursor::default());
                self.rows.insert((kind, name_bytes, hash), token.parse().unwrap_or_else(build_empty_read));
            }
            Ok(())
        };
        connection.execute_batch("BEGIN")?;
        load("kind >= ?", params![if ids.is_some() { RowKind::Prefix } else { RowKind::Key } as u8])?;
        for (kind, name_bytes, hash) in ids.unwrap_or_default() {
            load("kind = ? AND name_bytes = ? AND hash = ?", params![kind, name_bytes, hash])?;
        }
        self.erasures.clear();
        for bytes in
            connection.prepare("SELECT erasure FROM erasures")?.query_map([], |row| row.get::<_, Vec<u8>>(0))?
        {
            let erasure = postcard::from_bytes(&bytes?).ok();
            self.is_incomplete |= erasure.is_none();
            self.erasures.extend(erasure);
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
fn insert_rows(path: &Path, tokens: &[ReadToken], is_empty: bool) -> rusqlite::Result<()> {
    const UPSERT: &str = "INSERT INTO reads VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
        SET token = excluded.token, name = coalesce(name, excluded.name) WHERE token != excluded.token AND ?";
    let mut connection = open_for_write(path)?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    for token in tokens {
        let kind = match (&token.read.selector, token.read.coverage) {
            (Selector::Key { .. }, _) => RowKind::Key,
            (Selector::Prefix(_), Coverage::AllItems) => RowKind::Prefix,
            (Selector::Prefix(_), Coverage::NoItems) => RowKind::UnfinishedPrefix,
            (Selector::Prefix(_), Coverage::Conflicts) => continue,
        };
        let ((code, name_bytes, hash), text) =
            (build_row_id(kind, token.read.get_name()), rename_token(token, "").to_string());
        let is_empty =
            is_empty || matches!(&token.read.selector, Selector::Key { versions, .. } if versions.is_empty());
        let name = (!is_empty).then(|| token.read.get_name());
        let row = params![code, name_bytes, hash, text, name, kind != RowKind::UnfinishedPrefix];
        transaction.prepare_cached(UPSERT)?.execute(row)?;
    }
    transaction.commit()
}

impl Store {
    /// Removes the reads of the keys and prefixes that `erasures` have emptied. If that fails, it removes all reads.
    pub(in crate::store) fn clear_command_reads(&self, erasures: &Erasures) -> Result<()> {
        let Some(directory) = self.get_directory().filter(|directory| directory.join(FILE_NAME).exists()) else {
            return Ok(());
        };
        self.delete_erased_rows(&directory.join(FILE_NAME), erasures).or_else(|error| {
            tracing::warn!("cannot remove erased keys from {FILE_NAME}, so {MARKER_CONSEQUENCE}: {error}");
            Ok(delete_reads(directory)?)
        })
    }

    fn delete_erased_rows(&self, path: &Path, erasures: &Erasures) -> Result<()> {
        let (mut connection, mut covered) = (open_for_write(path)?, Vec::new());
        let mut select = connection.prepare("SELECT kind, name FROM reads WHERE name IS NOT NULL")?;
        for row in select.query_map([], |row| row.try_into())? {
            let (kind, name): (u8, String) = row?;
            if let Some(erasure) = erasures.find_covering(&name) {
                covered.push((kind, name, erasure));
            }
        }
        drop(select);
        // A write may wait for the file, so that is not locked during a read of the store.
        let erased = self.read(|view| {
            let mut erased = Vec::new();
            for (kind, name, erasure) in &covered {
                let is_empty = match *kind == RowKind::Key as u8 {
                    true => view.get_versions(name)?.versions.is_empty(),
                    false => view.list_items(name, None, 1)?.is_empty(),
                };
                erased.extend(is_empty.then_some((*kind, name, *erasure)));
            }
            Ok(erased)
        })?;
        if erased.is_empty() {
            return Ok(());
        }
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        for (kind, name, erasure) in erased {
            let (_, name_bytes, hash) = build_row_id(RowKind::Key, name);
            let mut delete =
                transaction.prepare_cached("DELETE FROM reads WHERE kind = ? AND name_bytes = ? AND hash = ?")?;
            delete.execute(params![kind, name_bytes, hash])?;
            transaction
                .prepare_cached("INSERT OR IGNORE INTO erasures VALUES (?)")?
                .execute([postcard::to_stdvec(erasure)?])?;
        }
        transaction.commit()?;
        // The unused parts of a page may have copies of moved rows.
        Ok(connection.execute_batch("PRAGMA temp_store = MEMORY; VACUUM")?)
    }
}
