//! Deletes the pending writes that have received positions, and keeps each remaining transaction recognizable.
//!
//! The writes of a merged transaction may get their positions separately. A repair takes a transaction for intact only if
//! its rows have consecutive ids, the first starts it and the last ends it.

use homestate_core::Version;
use rusqlite::{Connection, OptionalExtension, Params};

use super::{end_transaction, row::rewrite_row};
use crate::{
    Result,
    store::database::{query_count, run_statement},
};

const PREVIOUS_ROW_QUERY: &str = "SELECT id, ends_transaction FROM pending WHERE id < ? ORDER BY id DESC LIMIT 1";
const NEXT_ROW_QUERY: &str = "SELECT id, ends_transaction FROM pending WHERE id > ? ORDER BY id LIMIT 1";
const NEXT_START_QUERY: &str = "SELECT id, starts_transaction FROM pending WHERE id > ? ORDER BY id LIMIT 1";

/// Call [`Self::finish`] before the store's transaction commits.
#[derive(Debug, Default)]
pub(in crate::store) struct Deletion {
    /// The id of each deleted row, and whether it ended its transaction.
    rows: Vec<(i64, bool)>,
}

impl Deletion {
    /// Returns whether the write was pending.
    pub fn delete_write(&mut self, connection: &Connection, version: Version) -> Result<bool> {
        Ok(self.delete_range(connection, (version.actor.0 as i64, version.sequence, version.sequence))? > 0)
    }

    /// Deletes the actor's writes through `version`, and returns their number.
    pub fn delete_writes_through(&mut self, connection: &Connection, version: Version) -> Result<usize> {
        self.delete_range(connection, (version.actor.0 as i64, 0, version.sequence))
    }

    /// Deletes the writes of a run, `found_count` of which [`super::scan_run`] has visited.
    pub fn delete_run(
        &mut self,
        connection: &Connection,
        first: Version,
        count: usize,
        found_count: usize,
    ) -> Result<()> {
        // SQLite empties a whole table without rebalancing it after each row.
        const SPAN_QUERY: &str = "SELECT (SELECT max(id) FROM pending) - (SELECT min(id) FROM pending) + 1";
        if found_count > 1 && query_count(connection, SPAN_QUERY)? == found_count as u64 {
            return run_statement(connection, "DELETE FROM pending");
        }
        self.delete_range(connection, (first.actor.0 as i64, first.sequence, first.sequence + count as u64 - 1))
            .map(drop)
    }

    fn delete_range(&mut self, connection: &Connection, parameters: impl Params) -> Result<usize> {
        let mut statement = connection.prepare_cached(
            "DELETE FROM pending WHERE actor = ? AND sequence BETWEEN ? AND ? RETURNING id, ends_transaction",
        )?;
        let initial_count = self.rows.len();
        for row in statement.query_map(parameters, |row| row.try_into())? {
            self.rows.push(row?);
        }
        Ok(self.rows.len() - initial_count)
    }

    /// Gives each transaction that has lost rows its boundaries and consecutive ids.
    pub fn finish(mut self, connection: &Connection) -> Result<()> {
        self.rows.sort_unstable();
        let ranges = || self.rows.chunk_by(|(left_id, _), (right_id, _)| left_id + 1 == *right_id);
        let mut open_ids = Vec::new();
        for range in ranges() {
            let mut previous = find_row(connection, PREVIOUS_ROW_QUERY, range[0].0)?;
            if let Some((id, _)) = previous.take_if(|_| range.iter().any(|(_, ends_transaction)| *ends_transaction)) {
                end_transaction(connection, id)?;
            }
            match (previous, find_row(connection, NEXT_START_QUERY, range[0].0)?) {
                (Some((id, false)), _) => open_ids.push(id),
                (_, Some((id, false))) => rewrite_row(connection, id, id, true)?,
                _ => {}
            }
        }
        let mut renumbered_end = i64::MIN;
        for id in open_ids {
            if id > renumbered_end {
                renumbered_end = renumber_rows(connection, id)?;
            }
        }
        Ok(())
    }
}

/// Gives the rest of the transaction of row `id` the ids that follow it, and returns the former id of its last row.
fn renumber_rows(connection: &Connection, id: i64) -> Result<i64> {
    let mut former_id = id;
    let mut is_open = matches!(find_row(connection, PREVIOUS_ROW_QUERY, id + 1)?, Some((_, false)));
    for new_id in id + 1.. {
        let Some((next_id, ends_transaction)) = find_row(connection, NEXT_ROW_QUERY, former_id)?.filter(|_| is_open)
        else {
            break;
        };
        rewrite_row(connection, next_id, new_id, false)?;
        (former_id, is_open) = (next_id, !ends_transaction);
    }
    Ok(former_id)
}

fn find_row(connection: &Connection, query: &str, id: i64) -> Result<Option<(i64, bool)>> {
    Ok(connection.prepare_cached(query)?.query_row([id], |row| row.try_into()).optional()?)
}
