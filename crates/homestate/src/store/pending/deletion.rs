//! Deletes the pending writes that have received positions, and keeps each remaining transaction recognizable.
//!
//! The writes of a merged transaction may get their positions separately. A repair takes a transaction for intact only if
//! its rows have consecutive ids, the first starts it and the last ends it.

use homestate_core::Version;
use rusqlite::{Connection, OptionalExtension, Params};

use super::{end_transaction, row::rewrite_row};
use crate::{
    Result, Store,
    store::{
        database::{query_count, run_statement},
        revocations::read_revocations,
    },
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
        close_gaps(connection, open_ids)
    }

    /// As [`Self::finish`], for the rows that an earlier release has deleted.
    fn restore_boundaries(connection: &Connection) -> Result<()> {
        let mut statement =
            connection.prepare("SELECT id, starts_transaction, ends_transaction FROM pending ORDER BY id")?;
        let rows: Vec<(i64, bool, bool)> = statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
        let (mut open_id, mut open_ids) = (None, Vec::new());
        for (id, starts_transaction, ends_transaction) in rows {
            match (open_id, starts_transaction) {
                (None, true) => {}
                (None, false) => rewrite_row(connection, id, id, true)?,
                (Some(previous_id), _) if previous_id + 1 == id => {}
                (Some(previous_id), true) => end_transaction(connection, previous_id)?,
                (Some(previous_id), false) => open_ids.push(previous_id),
            }
            open_id = (!ends_transaction).then_some(id);
        }
        open_id.map_or(Ok(()), |id| end_transaction(connection, id))?;
        close_gaps(connection, open_ids)
    }
}

impl Store {
    /// Call it before the revocations are initialized: a store of an earlier release has none.
    pub(in crate::store) fn upgrade_pending_rows(&self) {
        let result = self.write_without_maintenance(|transaction| match read_revocations(transaction)? {
            None => Deletion::restore_boundaries(transaction.connection),
            Some(_) => Ok(()),
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot restore the boundaries of the pending transactions");
        }
    }
}

/// `open_ids` is ascending, and has the rows that precede a gap within their transaction.
fn close_gaps(connection: &Connection, open_ids: Vec<i64>) -> Result<()> {
    let mut renumbered_end = i64::MIN;
    for id in open_ids {
        if id > renumbered_end {
            renumbered_end = renumber_rows(connection, id)?;
        }
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use crate::{DeviceId, Options, Principal, Role, Store, Write, action::MemoryGuard, store::revocations};

    /// Returns the id, the sequence and the two boundary flags of each pending row.
    fn list_rows(store: &Store) -> Vec<(i64, u32, bool, bool)> {
        const QUERY: &str = "SELECT id, sequence, starts_transaction, ends_transaction FROM pending ORDER BY id";
        let rows = store.read(|transaction| {
            Ok(transaction.connection.prepare(QUERY)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
        });
        rows.unwrap()
    }

    #[test]
    fn the_first_open_restores_the_boundaries_of_transactions_from_which_an_earlier_release_deleted_rows() {
        for deleted_mask in 0..64 {
            let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
            let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
            let store = Store::create_in_memory(principal, &options).unwrap();
            for keys in [["a", "b", "c"], ["d", "e", "f"]] {
                store.save_transaction(&keys.map(|key| Write::put(key, "value"))).unwrap();
            }
            let result = store.write(|transaction| {
                transaction
                    .connection
                    .execute("DELETE FROM pending WHERE (? >> (sequence - 1)) & 1", [deleted_mask])?;
                transaction.delete_document(revocations::DOCUMENT_NAME)
            });
            result.unwrap();
            let rows = list_rows(&store.copy_to_memory(&options).unwrap());
            assert!(rows.iter().map(|row| row.1).eq(list_rows(&store).iter().map(|row| row.1)));
            assert!(rows.first().is_none_or(|row| row.2) && rows.last().is_none_or(|row| row.3), "{rows:?}");
            for &[(id, sequence, _, ends), (next_id, next_sequence, next_starts, _)] in rows.array_windows() {
                assert_eq!(ends, next_starts, "{rows:?}");
                assert!(if ends { sequence <= 3 && next_sequence > 3 } else { next_id == id + 1 }, "{rows:?}");
            }
        }
    }
}
