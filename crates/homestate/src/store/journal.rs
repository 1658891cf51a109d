//! Keeps tokens small when many actors have writes without a position.
//!
//! Each open that writes is an actor, so a device that is offline may collect thousands. A token
//! lists only the few that wrote last, and names the others by a range of rows of the table `journal`.

use homestate_core::{ActorId, Version, knowledge::VersionVector, token::JournalRange};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::database::query_count;
use crate::Result;

const MAX_TOKEN_ACTORS: usize = 16;
/// The rows that are kept before the current range. A prefix token that needs an older one is stale.
const RETAINED_ROW_COUNT: u64 = 1 << 16;

/// `range` and `recent` together cover every pending write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Journal {
    range: Option<JournalRange>,
    /// At most [`MAX_TOKEN_ACTORS`] actors. Empty without a range.
    recent: VersionVector,
}

fn is_small(versions: &VersionVector) -> bool {
    versions.iter().nth(MAX_TOKEN_ACTORS).is_none()
}

fn extend_checksum(checksum: u64, Version { actor, sequence }: Version) -> u64 {
    xxh3_64_with_seed([actor.0.to_le_bytes(), sequence.to_le_bytes()].as_flattened(), checksum)
}

impl Journal {
    /// Returns the two parts by which a token names `unpositioned`.
    pub fn summarize_versions(&self, unpositioned: &VersionVector) -> (VersionVector, Option<JournalRange>) {
        match self.range {
            Some(range) if !is_small(unpositioned) => (self.recent.clone(), Some(range)),
            _ => (unpositioned.clone(), None),
        }
    }

    /// Records a new pending write, which `unpositioned` already covers.
    pub fn add_version(
        &mut self,
        connection: &Connection,
        unpositioned: &VersionVector,
        version: Version,
    ) -> Result<()> {
        let Some(range) = self.range.filter(|_| !is_small(unpositioned)) else {
            return self.restart_range(connection, unpositioned);
        };
        self.recent.insert(version);
        if !is_small(&self.recent) {
            self.range = Some(append_rows(connection, range, &std::mem::take(&mut self.recent))?);
        }
        Ok(())
    }

    /// Makes the journal cover exactly `unpositioned`.
    pub fn restart_range(&mut self, connection: &Connection, unpositioned: &VersionVector) -> Result<()> {
        *self = Self::default();
        if !is_small(unpositioned) {
            let last_index = query_count(connection, "SELECT coalesce(max(id), 0) FROM journal")?;
            let mut statement = connection.prepare_cached("DELETE FROM journal WHERE id < ?")?;
            statement.execute([last_index.saturating_sub(RETAINED_ROW_COUNT)])?;
            let empty_range = JournalRange { first_index: last_index + 1, last_index, checksum: 0 };
            self.range = Some(append_rows(connection, empty_range, unpositioned)?);
        }
        Ok(())
    }
}

fn append_rows(connection: &Connection, mut range: JournalRange, versions: &VersionVector) -> Result<JournalRange> {
    let mut statement = connection.prepare_cached("INSERT INTO journal VALUES (?, ?, ?)")?;
    for version in versions.iter() {
        (range.last_index, range.checksum) = (range.last_index + 1, extend_checksum(range.checksum, version));
        statement.execute((range.last_index, version.actor.0 as i64, version.sequence))?;
    }
    Ok(range)
}

/// Returns `None` unless the table has the rows for which `range` was issued.
pub(super) fn read_range(connection: &Connection, range: &JournalRange) -> Result<Option<VersionVector>> {
    let mut statement =
        connection.prepare_cached("SELECT actor, sequence FROM journal WHERE id BETWEEN ? AND ? ORDER BY id")?;
    let rows = statement.query_map((range.first_index as i64, range.last_index as i64), |row| {
        Ok(Version { actor: ActorId(row.get::<_, i64>(0)? as u64), sequence: row.get(1)? })
    })?;
    let versions = rows.collect::<Result<Vec<_>, _>>()?;
    let checksum = versions.iter().copied().fold(0, extend_checksum);
    Ok((checksum == range.checksum).then(|| versions.into_iter().collect()))
}
