//! Restores the boundaries of the salvaged transactions from which an earlier release has deleted positioned rows.
//!
//! Such a transaction looks like one with a destroyed row. It is intact if no write that was still pending can have been
//! in the gap.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{ActorId, Version, knowledge::VersionVector};
use rusqlite::Connection;

use crate::{Result, store::pending};

/// What shows which writes had a pending row.
pub(super) struct PendingEvidence<'a> {
    /// The last pending write of each actor, as of one commit.
    pub pending: VersionVector,
    /// Writes that the cloud has.
    pub confirmed: VersionVector,
    /// The entries that are left of the index of `pending`.
    pub row_ids: &'a BTreeMap<Version, i64>,
    /// Otherwise an id in `row_ids` may be outdated.
    pub has_current_ids: bool,
    /// The table or its index is then complete, and shows each actor's first pending write.
    pub is_one_page_damaged: bool,
}

/// A salvaged row without its write.
#[derive(Clone, Copy, PartialEq)]
struct RowBoundaries {
    id: i64,
    version: Version,
    starts_transaction: bool,
    ends_transaction: bool,
}

impl PendingEvidence<'_> {
    /// Returns exclusive bounds of the row ids of the destroyed writes.
    fn list_destroyed_ranges(&self, rows: &[RowBoundaries]) -> Vec<(i64, i64)> {
        let (ids, mut ranges) = (BTreeMap::from_iter(rows.iter().map(|row| (row.version, row.id))), Vec::new());
        for last in self.pending.iter() {
            let build_version = |sequence| Version { sequence, ..last };
            let versions = build_version(0)..=last;
            let first_sequences =
                [&ids, self.row_ids].map(|ids| ids.range(versions.clone()).next().map(|(version, _)| version.sequence));
            let first_sequence = first_sequences.into_iter().flatten().fold(last.sequence, u64::min);
            // An acknowledged or rewound write is confirmed and pending, and so may be any earlier one.
            let confirmed_sequence = match self.is_one_page_damaged {
                true => first_sequence.saturating_sub(1),
                false => self.confirmed.get_sequence(last.actor),
            };
            let mut previous = (if confirmed_sequence < first_sequence { confirmed_sequence } else { 0 }, i64::MIN);
            let salvaged = ids.range(versions).map(|(version, id)| (version.sequence, *id));
            for (sequence, id) in salvaged.chain([(last.sequence + 1, i64::MAX)]) {
                let (previous_sequence, previous_id) = std::mem::replace(&mut previous, (sequence, id));
                let destroyed_count = sequence - previous_sequence - 1;
                let indexed = self.row_ids.range(build_version(previous_sequence + 1)..build_version(sequence));
                if self.has_current_ids && indexed.clone().count() as u64 == destroyed_count {
                    ranges.extend(indexed.map(|(_, id)| (id.saturating_sub(1), id.saturating_add(1))));
                } else if destroyed_count > 0 {
                    ranges.push(if previous_id < id { (previous_id, id) } else { (i64::MIN, i64::MAX) });
                }
            }
        }
        ranges
    }

    /// Gives consecutive ids and both boundary flags to each salvaged transaction that has lost no pending write.
    pub fn restore_boundaries(&self, connection: &Connection) -> Result<()> {
        let stored_rows = list_rows(connection)?;
        let destroyed_ranges = self.list_destroyed_ranges(&stored_rows);
        close_gaps(connection, &stored_rows, destroyed_ranges, |version| self.pending.contains(version))
    }
}

/// As [`PendingEvidence::restore_boundaries`], if every page of the pending table passes its check. Returns `false` if that
/// lacks one of `expected_versions`, as it may after a lost write of a page.
pub(super) fn restore_all_boundaries(
    connection: &Connection,
    mut expected_versions: impl Iterator<Item = Version>,
) -> Result<bool> {
    let rows = list_rows(connection)?;
    let versions = BTreeSet::from_iter(rows.iter().map(|row| row.version));
    if !expected_versions.all(|version| versions.contains(&version)) {
        return Ok(false);
    }
    close_gaps(connection, &rows, Vec::new(), |_| true).map(|()| true)
}

/// Closes each gap between `stored_rows` that overlaps none of `destroyed_ranges`. A row that `is_listed` rejects is of a
/// later commit than the evidence, and so of another transaction.
fn close_gaps(
    connection: &Connection,
    stored_rows: &[RowBoundaries],
    mut destroyed_ranges: Vec<(i64, i64)>,
    is_listed: impl Fn(Version) -> bool,
) -> Result<()> {
    destroyed_ranges.sort_unstable_by_key(|range| std::cmp::Reverse(*range));
    let (mut rows, mut destroyed_end) = (stored_rows.to_vec(), i64::MIN);
    for index in 0..=rows.len() {
        let previous_id = stored_rows[..index].last().map_or(i64::MIN, |row| row.id);
        let next_id = stored_rows.get(index).map_or(i64::MAX, |row| row.id);
        while let Some((_, end)) = destroyed_ranges.pop_if(|(start, _)| *start < next_id) {
            destroyed_end = destroyed_end.max(end);
        }
        if destroyed_end > previous_id && previous_id + 1 != next_id {
            continue;
        }
        let (earlier, later) = rows.split_at_mut(index);
        let is_covered = |row: &&mut RowBoundaries| is_listed(row.version);
        match (earlier.last_mut().filter(is_covered), later.first_mut().filter(is_covered)) {
            (Some(previous), Some(next)) if !previous.ends_transaction && !next.starts_transaction => {
                next.id = previous.id + 1
            }
            (previous, next) => {
                previous.into_iter().for_each(|row| row.ends_transaction = true);
                next.into_iter().for_each(|row| row.starts_transaction = true);
            }
        }
    }
    let changed = rows.iter().zip(stored_rows).filter(|(row, stored)| row != stored);
    store_rows(connection, &changed.map(|(row, _)| (row.version, *row)).collect())
}

fn list_rows(connection: &Connection) -> Result<Vec<RowBoundaries>> {
    const QUERY: &str = "SELECT id, actor, sequence, starts_transaction, ends_transaction FROM salvaged ORDER BY id";
    let mut statement = connection.prepare(QUERY)?;
    let rows = statement.query_map([], |row| {
        let version = Version { actor: ActorId(row.get::<_, i64>(1)? as u64), sequence: row.get(2)? };
        Ok(RowBoundaries { id: row.get(0)?, version, starts_transaction: row.get(3)?, ends_transaction: row.get(4)? })
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

fn store_rows(connection: &Connection, rows: &BTreeMap<Version, RowBoundaries>) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    pending::scan_salvaged(connection, |mut row| {
        let Some(changed) = rows.get(&row.version) else { return Ok(()) };
        (row.id, row.starts_transaction, row.ends_transaction) =
            (changed.id, changed.starts_transaction, changed.ends_transaction);
        row.insert_salvaged(connection)
    })
}

#[cfg(test)]
mod tests;
