//! The two tables that are never compacted: the log's epochs and each actor's highest positioned sequence.

use homestate_core::{
    ActorId, DeviceId, EpochId, Position,
    knowledge::{Epoch, EpochHistory},
    log::ActorEntry,
};
use rusqlite::{Connection, OptionalExtension};

use crate::Result;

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

/// Returns the actor's highest sequence that has a position, or 0.
pub(super) fn read_sequence(connection: &Connection, actor: ActorId) -> Result<u64> {
    let mut statement = connection.prepare_cached("SELECT sequence FROM actors WHERE actor = ?")?;
    Ok(statement.query_row([actor.0 as i64], |row| row.get(0)).optional()?.unwrap_or(0))
}

/// Raises the actor's sequence and position to those of `entry`.
pub(super) fn raise_actor(connection: &Connection, entry: &ActorEntry) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO actors VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE
         SET sequence = max(sequence, excluded.sequence), position = max(position, excluded.position)",
    )?;
    statement.execute((entry.actor.0 as i64, entry.device.0 as i64, entry.sequence, entry.position))?;
    Ok(())
}

pub(super) fn replace_actor(connection: &Connection, entry: &ActorEntry) -> Result<()> {
    connection.prepare_cached("DELETE FROM actors WHERE actor = ?")?.execute([entry.actor.0 as i64])?;
    if entry.sequence > 0 { raise_actor(connection, entry) } else { Ok(()) }
}

/// Returns the entries whose position is greater than `after`.
pub(super) fn read_actors(connection: &Connection, after: Position) -> Result<Vec<ActorEntry>> {
    let mut statement =
        connection.prepare_cached("SELECT actor, device, sequence, position FROM actors WHERE position > ?")?;
    let entries = statement.query_map([after], |row| {
        Ok(ActorEntry {
            actor: ActorId(row.get::<_, i64>(0)? as u64),
            device: DeviceId(row.get::<_, i64>(1)? as u64),
            sequence: row.get(2)?,
            position: row.get(3)?,
        })
    })?;
    Ok(entries.collect::<Result<_, _>>()?)
}
