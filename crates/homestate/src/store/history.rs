//! The two tables that are never compacted: the log's epochs and each actor's highest positioned sequence.

use homestate_core::{
    ActorId, DeviceId, EpochId, Position, Version,
    knowledge::{Epoch, EpochHistory},
    log::ActorEntry,
};
use rusqlite::{Connection, OptionalExtension, Row};
use serde::{Deserialize, Serialize};

use crate::Result;

const MAX_RECENT_ACTORS: usize = 16;

pub(super) fn insert_epochs(connection: &Connection, epochs: &[Epoch]) -> Result<()> {
    for epoch in epochs {
        let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO epochs VALUES (?, ?)")?;
        statement.execute((epoch.first_position, epoch.id.0 as i64))?;
    }
    Ok(())
}

pub(super) fn delete_epochs_after(connection: &Connection, position: Position) -> Result<()> {
    connection.prepare_cached("DELETE FROM epochs WHERE first_position > ?")?.execute([position])?;
    Ok(())
}

pub(super) fn read_epochs(connection: &Connection, through: Position) -> Result<EpochHistory> {
    let mut statement =
        connection.prepare_cached("SELECT first_position, id FROM epochs WHERE first_position <= ? ORDER BY 1")?;
    let (mut rows, mut history) = (statement.query([through])?, EpochHistory::default());
    while let Some(row) = rows.next()? {
        history.push(Epoch { first_position: row.get(0)?, id: EpochId(row.get::<_, i64>(1)? as u64) });
    }
    Ok(history)
}

/// Returns the epoch that contains `position`.
pub(super) fn find_epoch(connection: &Connection, position: Position) -> Result<EpochId> {
    let mut statement = connection
        .prepare_cached("SELECT id FROM epochs WHERE first_position <= ? ORDER BY first_position DESC LIMIT 1")?;
    let id: Option<i64> = statement.query_row([position], |row| row.get(0)).optional()?;
    Ok(EpochId(id.unwrap_or(0) as u64))
}

/// Each actor's highest positioned sequence. The entries that changed last are part of the store's
/// state, which every commit rewrites anyway, and the others are rows of the table `actors`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ActorTable {
    /// Oldest change first. An entry overrides the actor's row.
    recent_entries: Vec<ActorEntry>,
    has_rows: bool,
}

fn decode_actor(row: &Row<'_>) -> rusqlite::Result<ActorEntry> {
    Ok(ActorEntry {
        actor: ActorId(row.get::<_, i64>(0)? as u64),
        device: DeviceId(row.get::<_, i64>(1)? as u64),
        sequence: row.get(2)?,
        position: row.get(3)?,
    })
}

impl ActorTable {
    fn read_entry(&self, connection: &Connection, actor: ActorId) -> Result<Option<ActorEntry>> {
        let recent_entry = self.recent_entries.iter().find(|entry| entry.actor == actor);
        if recent_entry.is_some() || !self.has_rows {
            return Ok(recent_entry.copied());
        }
        let mut statement = connection.prepare_cached("SELECT * FROM actors WHERE actor = ?")?;
        Ok(statement.query_row([actor.0 as i64], decode_actor).optional()?)
    }

    pub fn get_recent_entries(&self) -> &[ActorEntry] {
        &self.recent_entries
    }

    /// Iterates over the highest sequences of the actors that changed last.
    pub fn iter_recent_versions(&self) -> impl Iterator<Item = Version> + '_ {
        self.recent_entries.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence })
    }

    /// Returns the actor's highest sequence that has a position, or 0.
    pub fn read_sequence(&self, connection: &Connection, actor: ActorId) -> Result<u64> {
        Ok(self.read_entry(connection, actor)?.map_or(0, |entry| entry.sequence))
    }

    /// Returns the entries whose position is greater than `after`.
    pub fn read_entries(&self, connection: &Connection, after: Position) -> Result<Vec<ActorEntry>> {
        let mut entries = Vec::new();
        if self.has_rows {
            let mut statement = connection.prepare_cached("SELECT * FROM actors WHERE position > ?")?;
            entries = statement.query_map([after], decode_actor)?.collect::<Result<Vec<_>, _>>()?;
            entries.retain(|entry| self.recent_entries.iter().all(|recent| recent.actor != entry.actor));
        }
        entries.extend(self.recent_entries.iter().filter(|entry| entry.position > after));
        entries.retain(|entry| entry.sequence > 0);
        Ok(entries)
    }

    /// Raises the actor's sequence and position to those of `entry`.
    pub fn raise_entry(&mut self, connection: &Connection, entry: &ActorEntry) -> Result<()> {
        let known = self.read_entry(connection, entry.actor)?.unwrap_or(*entry);
        let (sequence, position) = (known.sequence.max(entry.sequence), known.position.max(entry.position));
        self.replace_entry(connection, &ActorEntry { sequence, position, ..known })
    }

    pub fn delete_entry(&mut self, connection: &Connection, actor: ActorId) -> Result<()> {
        self.recent_entries.retain(|recent| recent.actor != actor);
        connection.prepare_cached("DELETE FROM actors WHERE actor = ?")?.execute([actor.0 as i64])?;
        Ok(())
    }

    /// A sequence of 0 means that no write of the actor has a position.
    pub fn replace_entry(&mut self, connection: &Connection, entry: &ActorEntry) -> Result<()> {
        self.recent_entries.retain(|recent| recent.actor != entry.actor);
        self.recent_entries.push(*entry);
        if self.recent_entries.len() > MAX_RECENT_ACTORS {
            let ActorEntry { actor, device, sequence, position } = self.recent_entries.remove(0);
            let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO actors VALUES (?, ?, ?, ?)")?;
            statement.execute((actor.0 as i64, device.0 as i64, sequence, position))?;
            self.has_rows = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::store::database::create_schema;

    #[test]
    fn recent_entries_and_rows_together_match_a_map() {
        let (connection, mut random) = (Connection::open_in_memory().unwrap(), StdRng::seed_from_u64(1));
        create_schema(&connection, || Ok(())).unwrap();
        let (mut table, mut expected) = (ActorTable::default(), BTreeMap::<ActorId, ActorEntry>::new());
        for _ in 0..2000 {
            let [actor, sequence, position, after] = [40, 20, 100, 100].map(|end| random.random_range(0..end));
            let entry = ActorEntry { actor: ActorId(actor), device: DeviceId(actor), sequence, position };
            let known = expected.entry(entry.actor).or_insert(entry);
            if random.random_bool(0.3) {
                table.replace_entry(&connection, &entry).unwrap();
                *known = entry;
            } else {
                table.raise_entry(&connection, &entry).unwrap();
                (known.sequence, known.position) = (known.sequence.max(sequence), known.position.max(position));
            }
            assert_eq!(table.read_sequence(&connection, entry.actor).unwrap(), known.sequence);
            let mut entries = table.read_entries(&connection, after).unwrap();
            entries.sort_by_key(|entry| entry.actor);
            assert!(entries.iter().eq(expected.values().filter(|entry| entry.sequence > 0 && entry.position > after)));
        }
    }
}
