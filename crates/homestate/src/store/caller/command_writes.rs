//! The versions that the `homestate` commands of one store have written, as one range for each transaction.
//!
//! A lost range can cause a conflict, but no overwrite. So the file is never synced, and a damaged one is replaced.

use std::path::{Path, PathBuf};

use homestate_core::{ActorId, Version};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use super::{VersionRange, command_reads::is_damage};
use crate::store::{files::create_private_file, integrity::vfs::open_derived};

const FILE_NAME: &str = "command-writes.sqlite";
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS writes (actor INTEGER, first_sequence INTEGER, last_sequence INTEGER);
    CREATE INDEX IF NOT EXISTS writes_by_actor ON writes (actor)";
/// The write of an older range conflicts with the next one, if the last read of its key is older still.
const MAX_WRITE_RANGES: i64 = 65_536;

/// Serves one request. It keeps the file open only for a query, because an open file is locked against the other commands.
pub(super) struct CommandWrites {
    path: PathBuf,
    /// The ranges of the actors that were asked for.
    ranges: FxHashMap<ActorId, Vec<VersionRange>>,
}

impl CommandWrites {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(FILE_NAME), ranges: FxHashMap::default() }
    }

    /// Call it after the commit.
    pub fn record_write(&mut self, range: VersionRange) {
        self.ranges.remove(&range.first.actor);
        let mut result = insert_range(&self.path, range);
        if result.as_ref().is_err_and(is_damage) && std::fs::remove_file(&self.path).is_ok() {
            result = insert_range(&self.path, range);
        }
        if let Err(error) = result {
            tracing::debug!("cannot write {}: {error}", self.path.display());
        }
    }

    /// Reports whether a command has written `version`.
    pub fn has_written(&mut self, version: Version) -> bool {
        let load_ranges = || select_ranges(&self.path, version.actor).unwrap_or_default();
        self.ranges.entry(version.actor).or_insert_with(load_ranges).iter().any(|range| range.contains(version))
    }
}

/// The pages have checksums, so one that a power loss has torn fails its read.
fn open_file(path: &Path) -> rusqlite::Result<Connection> {
    if !path.exists() {
        // SQLite reports the cause of a failure.
        let _ = create_private_file(path);
    }
    let connection = open_derived(path)?;
    connection.pragma_update(None, "synchronous", "OFF").map(|()| connection)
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
