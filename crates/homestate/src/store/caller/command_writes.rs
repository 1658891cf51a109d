//! The versions that the `homestate` commands of one store have written, as ranges of consecutive ones.
//!
//! A lost range can cause a conflict, but no overwrite. So the file is never synced, and a damaged one is replaced.

use std::path::{Path, PathBuf};

use homestate_core::{ActorId, Version};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use super::{VersionRange, command_reads::is_damage};
use crate::store::{files::create_private_file, integrity::vfs::open_derived};

const FILE_NAME: &str = "command-writes.sqlite";
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS writes (actor INTEGER, first_sequence INTEGER, last_sequence INTEGER,
    PRIMARY KEY (actor, first_sequence)) WITHOUT ROWID";
/// A request with more versions of one actor loads all its ranges.
const MAX_VERSION_QUERIES: usize = 8;

/// Serves one request. It keeps the file open only for a query, because an open file is locked against the other commands.
pub(super) struct CommandWrites {
    path: PathBuf,
    /// The number of queries of each actor, and the ranges that the last one has returned, latest first.
    ranges: FxHashMap<ActorId, (usize, Vec<VersionRange>)>,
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
        let contains_version = |ranges: &[VersionRange]| {
            let index = ranges.partition_point(|range| range.first.sequence > version.sequence);
            ranges.get(index).is_some_and(|range| range.contains(version))
        };
        let (query_count, ranges) = self.ranges.entry(version.actor).or_default();
        if *query_count <= MAX_VERSION_QUERIES && !contains_version(ranges) {
            *query_count += 1;
            let sequence = (*query_count <= MAX_VERSION_QUERIES).then_some(version.sequence);
            *ranges = select_ranges(&self.path, version.actor, sequence).unwrap_or_default();
        }
        contains_version(ranges)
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
    const EXTEND: &str = "UPDATE writes SET last_sequence = ?3 WHERE actor = ?1 AND last_sequence = ?2 - 1
        AND first_sequence = (SELECT max(first_sequence) FROM writes WHERE actor = ?1)";
    let row = [first.actor.0, first.sequence, last_sequence].map(u64::cast_signed);
    if transaction.execute(EXTEND, row)? == 0 {
        transaction.execute("INSERT OR REPLACE INTO writes VALUES (?, ?, ?)", row)?;
    }
    transaction.commit()
}

/// Returns the ranges of `actor`, latest first, or only the one that may contain `sequence`.
fn select_ranges(path: &Path, actor: ActorId, sequence: Option<u64>) -> rusqlite::Result<Vec<VersionRange>> {
    let connection = open_file(path)?;
    let mut select = connection.prepare(
        "SELECT first_sequence, last_sequence FROM writes WHERE actor = ? AND first_sequence <= ?
        ORDER BY first_sequence DESC LIMIT ?",
    )?;
    let (max_sequence, limit) = sequence.map_or((i64::MAX, -1), |sequence| (sequence.cast_signed(), 1));
    let convert_row = |row: &rusqlite::Row<'_>| {
        let [sequence, last_sequence] = [row.get(0)?, row.get(1)?].map(i64::cast_unsigned);
        Ok(VersionRange { first: Version { actor, sequence }, last_sequence })
    };
    select.query_map([actor.0.cast_signed(), max_sequence, limit], convert_row)?.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_later_writes_evicts_a_range() {
        let directory = tempfile::tempdir().unwrap();
        let (mut writes, build_version) =
            (CommandWrites::new(directory.path()), |sequence| Version { actor: ActorId(1), sequence });
        writes.record_write(VersionRange::from_version(build_version(1)));
        let insert_rows = "WITH RECURSIVE even (n) AS (SELECT 4 UNION ALL SELECT n + 2 FROM even WHERE n < 140000)
            INSERT INTO writes SELECT 1, n, n FROM even";
        open_file(&writes.path).unwrap().execute_batch(insert_rows).unwrap();
        [140_001, 140_003]
            .into_iter()
            .for_each(|sequence| writes.record_write(VersionRange::from_version(build_version(sequence))));
        // The later rounds use the loaded ranges.
        for _ in 0..3 {
            let results = [1, 2, 4, 5, 140_000, 140_001, 140_002, 140_003]
                .map(|sequence| writes.has_written(build_version(sequence)));
            assert_eq!(results, [true, false, true, false, true, true, false, true]);
        }
    }
}
