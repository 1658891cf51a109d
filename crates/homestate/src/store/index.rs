//! The key index: one row per key, listing where its live versions are stored.
//!
//! A row overlays the pending writes on the positioned log. A positioned write that only a pending
//! write supersedes stays in the row as *shadowed*, because the log must remain self-contained for
//! peers. An entry whose position is above the head is staged, so moving the head reveals a whole
//! catch-up at once. Updates are buffered and applied in key order, which visits each block once.
//!
//! The rows are in [`levels`]. The keys of those in conflict are also in the table `conflict_keys`.

use std::{
    hash::BuildHasher,
    ops::{ControlFlow, Range},
};

use homestate_core::{
    Position, Version,
    batch::{Operation, WriteHeader},
    limits::WRITE_OVERHEAD_BYTES,
    scope_id::FIRST_DEFAULT_KEY,
};
use rusqlite::Connection;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    database::get_blob,
    levels::{self, MapEditor, MapReader},
    state::State,
};
use crate::{Error, Result};

/// Bounds the memory of buffered updates to about 3 MB.
const MAX_BUFFERED_UPDATES: usize = 16_384;

/// A row with this many entries and updates finds each update's entries by their versions.
const MIN_INDEXED_COUNT: usize = 32;

/// Stands for the `read_position` of a pending put that gets a marker whatever the purge horizon.
const FLAGGED_READ_POSITION: Position = Position::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Location {
    Log { position: Position, is_shadowed: bool },
    Pending { read_position: Position },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexEntry {
    pub version: Version,
    pub location: Location,
    /// `None` for a delete.
    pub value_bytes: Option<u32>,
}

impl IndexEntry {
    pub fn get_position(&self) -> Option<Position> {
        match self.location {
            Location::Log { position, .. } => Some(position),
            Location::Pending { .. } => None,
        }
    }

    pub fn get_raw_bytes(&self, key: &str) -> u64 {
        key.len() as u64 + u64::from(self.value_bytes.unwrap_or(0))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexRow {
    pub entries: SmallVec<[IndexEntry; 2]>,
}

impl IndexRow {
    pub fn iter_visible(&self, head: Position) -> impl Iterator<Item = &IndexEntry> {
        self.entries.iter().filter(move |entry| match entry.location {
            Location::Log { position, is_shadowed } => position <= head && !is_shadowed,
            Location::Pending { .. } => true,
        })
    }

    pub fn count_value_bytes(&self, head: Position) -> usize {
        self.iter_visible(head).filter_map(|entry| entry.value_bytes).map(|bytes| bytes as usize).sum()
    }

    pub fn is_absent(&self, state: &State) -> bool {
        self.iter_visible(state.head.position).all(|entry| entry.value_bytes.is_none())
    }

    /// Reports whether a pending put from below the purge horizon or an erasure supersedes no live put, so that
    /// the authority will flag it with a delete marker.
    pub fn needs_delete_marker(&self, state: &State) -> bool {
        let mut puts = self.entries.iter().filter(|entry| entry.value_bytes.is_some()).map(|entry| entry.location);
        puts.clone()
            .any(|put| matches!(put, Location::Pending { read_position } if read_position < state.purge_horizon || read_position == FLAGGED_READ_POSITION))
            && !puts.any(
                |put| matches!(put, Location::Log { position, is_shadowed: true } if position <= state.head.position),
            )
    }

    pub fn is_conflict(&self, state: &State) -> bool {
        (self.iter_visible(state.head.position).count() > 1 && !self.is_absent(state))
            || self.needs_delete_marker(state)
    }

    /// As [`Self::apply_update`] for each of `updates`, in time that is linear in their number and that of the entries.
    fn apply_updates<'a>(&mut self, mut updates: impl ExactSizeIterator<Item = &'a Update>, head: Position) {
        while self.entries.len().min(updates.len()) < MIN_INDEXED_COUNT {
            let Some(update) = updates.next() else { return };
            self.apply_update(update, head);
        }
        // The entries of each version, with their indexes in the order of the row.
        let mut groups = FxHashMap::<Version, SmallVec<[(usize, IndexEntry); 1]>>::default();
        let entry_count = self.entries.len();
        self.entries.drain(..).enumerate().for_each(|pair| groups.entry(pair.1.version).or_default().push(pair));
        for (next_index, update) in (entry_count..).zip(updates) {
            let restored = if let Placement::Restored(entry) = &update.placement { Some(&entry.version) } else { None };
            let versions = update.supersedes.iter().chain([&update.version]).chain(restored);
            let mut affected = Vec::from_iter(versions.filter_map(|version| groups.remove(version)).flatten());
            affected.sort_unstable_by_key(|(index, _)| *index);
            self.entries.extend(affected.iter().map(|(_, entry)| *entry));
            self.apply_update(update, head);
            // An update retains the order of the entries, and may append one.
            let mut earlier = affected.iter();
            for entry in self.entries.drain(..) {
                let kept =
                    earlier.find(|(_, old)| (old.version, old.get_position()) == (entry.version, entry.get_position()));
                groups.entry(entry.version).or_default().push((kept.map_or(next_index, |(index, _)| *index), entry));
            }
        }
        let mut entries = Vec::from_iter(groups.into_values().flatten());
        entries.sort_unstable_by_key(|(index, _)| *index);
        self.entries.extend(entries.into_iter().map(|(_, entry)| entry));
    }

    /// Changes only the entries of the update's version, and of those that it supersedes or restores.
    fn apply_update(&mut self, update: &Update, head: Position) {
        #[cfg(test)]
        tests::VISITED_ENTRY_COUNT.set(tests::VISITED_ENTRY_COUNT.get() + self.entries.len());
        let superseded =
            (update.supersedes.len() >= MIN_INDEXED_COUNT).then(|| FxHashSet::from_iter(&update.supersedes));
        let is_superseded = |IndexEntry { version, .. }: &IndexEntry| {
            superseded.as_ref().map_or_else(|| update.supersedes.contains(version), |set| set.contains(version))
        };
        let location = match update.placement {
            Placement::Pending { .. } | Placement::Reapplied => {
                self.entries.retain(|entry| match (is_superseded(entry), &mut entry.location) {
                    (false, _) => true,
                    (true, Location::Pending { .. }) => false,
                    (true, Location::Log { is_shadowed, .. }) => {
                        *is_shadowed = true;
                        true
                    }
                });
                let Placement::Pending { read_position } = update.placement else { return };
                Location::Pending { read_position }
            }
            Placement::Log { position, was_pending } => {
                // A pending write without an entry was superseded by another pending write.
                let is_shadowed = was_pending && self.entries.iter().all(|entry| entry.version != update.version);
                self.entries.retain(|entry| !is_superseded(entry) && entry.version != update.version);
                Location::Log { position, is_shadowed }
            }
            Placement::Staged { position } => {
                self.entries.retain(|entry| !is_superseded(entry) || entry.get_position() <= Some(head));
                Location::Log { position, is_shadowed: false }
            }
            Placement::Restored(restored) => {
                self.entries.retain(|entry| entry.version != restored.version);
                return self.entries.push(restored);
            }
            Placement::MissedErasure | Placement::NeedsMarker => {
                let entries = self.entries.iter_mut().filter(|entry| entry.version == update.version);
                let location = Location::Pending { read_position: FLAGGED_READ_POSITION };
                return entries
                    .filter(|entry| entry.get_position().is_none())
                    .for_each(|entry| entry.location = location);
            }
            Placement::Unstaged { position } => {
                return self.entries.retain(|entry| entry.get_position() != Some(position));
            }
        };
        if update.operation != Operation::Retire {
            let value_bytes = (update.operation == Operation::Put).then_some(update.value_bytes);
            self.entries.push(IndexEntry { version: update.version, location, value_bytes });
        }
    }
}

/// What happened to a write.
#[derive(Clone, Copy, Debug)]
pub(super) enum Placement {
    Pending {
        read_position: Position,
    },
    /// The write is still pending, and supersedes again what it names.
    Reapplied,
    /// The writer of this pending put had not seen an erasure of its key.
    MissedErasure,
    /// This pending put is forbidden, and supersedes nothing that could stay beside it.
    NeedsMarker,
    /// The pending write is forbidden, so this entry stays as it was before.
    Restored(IndexEntry),
    Log {
        position: Position,
        was_pending: bool,
    },
    Staged {
        position: Position,
    },
    Unstaged {
        position: Position,
    },
}

#[derive(Debug)]
struct Update {
    key_range: Range<usize>,
    version: Version,
    operation: Operation,
    value_bytes: u32,
    supersedes: SmallVec<[Version; 1]>,
    placement: Placement,
}

/// Index updates that are not in the table yet.
#[derive(Debug, Default)]
pub(super) struct UpdateBuffer {
    keys: String,
    updates: Vec<Update>,
    key_hashes: FxHashSet<u64>,
    /// The keys and values of `updates`.
    pub raw_bytes: u64,
}

impl UpdateBuffer {
    pub fn push(&mut self, header: &WriteHeader<'_>, value_bytes: usize, placement: Placement) {
        let key_start = self.keys.len();
        self.keys.push_str(header.key);
        self.raw_bytes += (header.key.len() + value_bytes) as u64;
        self.key_hashes.insert(FxBuildHasher.hash_one(header.key));
        self.updates.push(Update {
            key_range: key_start..self.keys.len(),
            version: header.version,
            operation: header.operation,
            value_bytes: value_bytes as u32,
            supersedes: SmallVec::from_slice(&header.supersedes),
            placement,
        });
    }

    pub fn may_contain(&self, key: &str) -> bool {
        self.key_hashes.contains(&FxBuildHasher.hash_one(key))
    }

    pub fn is_nearly_full(&self) -> bool {
        self.updates.len() >= MAX_BUFFERED_UPDATES / 8 * 7
    }

    pub fn is_full(&self) -> bool {
        self.updates.len() >= MAX_BUFFERED_UPDATES
    }

    /// Applies the updates, those of one key in their order. `state.head` covers every `Placement::Log`.
    pub fn flush(&mut self, connection: &Connection, state: &mut State) -> Result<()> {
        if self.updates.is_empty() {
            return Ok(());
        }
        let mut order: Vec<(&str, usize)> = self
            .updates
            .iter()
            .enumerate()
            .map(|(index, update)| (&self.keys[update.key_range.clone()], index))
            .collect();
        order.sort_unstable();
        let mut writer = RowWriter::new(connection, order.len())?;
        let head = state.head.position;
        for group in order.chunk_by(|left, right| left.0 == right.0) {
            let key = group[0].0;
            let apply_updates =
                |row: &mut IndexRow| row.apply_updates(group.iter().map(|&(_, index)| &self.updates[index]), head);
            writer.update_row(key, state, apply_updates)?;
            for &(_, index) in group {
                let update = &self.updates[index];
                if matches!(update.placement, Placement::Log { .. } | Placement::Staged { .. }) {
                    state.reclaimable_bytes +=
                        (key.len() + WRITE_OVERHEAD_BYTES) as u64 + u64::from(update.value_bytes);
                }
            }
        }
        writer.finish(state)?;
        self.keys.clear();
        self.key_hashes.clear();
        self.updates.clear();
        self.raw_bytes = 0;
        Ok(())
    }
}

/// Changes the rows of increasing keys, and keeps the byte counts of the [`State`] in step.
pub(super) struct RowWriter<'a> {
    connection: &'a Connection,
    editor: MapEditor<'a>,
    /// The change in the size of the log's live writes.
    live_log_bytes_delta: i64,
}

impl<'a> RowWriter<'a> {
    pub fn new(connection: &'a Connection, row_count: usize) -> Result<Self> {
        Ok(Self { connection, editor: MapEditor::new(connection, row_count)?, live_log_bytes_delta: 0 })
    }

    pub fn update_row(&mut self, key: &str, state: &mut State, change: impl FnOnce(&mut IndexRow)) -> Result<()> {
        self.editor.edit_value(key.as_bytes(), |value, new_value| {
            let (was_conflict, mut row) = value.map(decode_row).transpose()?.unwrap_or_default();
            self.live_log_bytes_delta += count_row(key, &row, -1, state);
            change(&mut row);
            self.live_log_bytes_delta += count_row(key, &row, 1, state);
            let is_conflict = row.is_conflict(state);
            if !row.entries.is_empty() {
                *new_value = postcard::to_extend(&(is_conflict, &row), std::mem::take(new_value))?;
            }
            let sql = match (was_conflict, is_conflict) {
                (false, true) => "INSERT OR FAIL INTO conflict_keys VALUES (?)",
                (true, false) => "DELETE FROM conflict_keys WHERE key = ?",
                _ => return Ok(()),
            };
            self.connection.prepare_cached(sql)?.execute([key.as_bytes()])?;
            Ok(())
        })
    }

    /// What the log gained and its live writes did not is reclaimable.
    pub fn finish(self, state: &mut State) -> Result<()> {
        state.reclaimable_bytes = state.reclaimable_bytes.saturating_add_signed(-self.live_log_bytes_delta);
        self.editor.finish()
    }
}

/// Adds `sign` times the row to `state.live_bytes`, and returns `sign` times its size in the log.
fn count_row(key: &str, row: &IndexRow, sign: i64, state: &mut State) -> i64 {
    let mut log_bytes = 0;
    for entry in &row.entries {
        let raw_bytes = entry.get_raw_bytes(key) as i64;
        state.live_bytes = state.live_bytes.saturating_add_signed(sign * raw_bytes);
        if matches!(entry.location, Location::Log { is_shadowed: true, .. }) {
            state.shadowed_bytes = state.shadowed_bytes.saturating_add_signed(sign * raw_bytes);
        }
        if entry.get_position().is_some() {
            log_bytes += raw_bytes + WRITE_OVERHEAD_BYTES as i64;
        }
    }
    sign * log_bytes
}

/// Returns the stored conflict flag and the row.
fn decode_row(value: &[u8]) -> Result<(bool, IndexRow)> {
    Ok(postcard::from_bytes(value)?)
}

fn decode_key(key: &[u8]) -> Result<&str> {
    std::str::from_utf8(key).map_err(Error::from_corruption)
}

/// Returns the keys and rows of one block. A removed key has an empty row.
pub(super) fn list_block_rows(block: &[u8]) -> Vec<(String, IndexRow)> {
    let (mut cursor, mut rows) = (super::blocks::BlockCursor::default(), Vec::new());
    while cursor.advance(block).unwrap_or(false) {
        let (_, row) = decode_row(cursor.get_value(block)).unwrap_or_default();
        rows.push((String::from_utf8_lossy(&cursor.key).into_owned(), row));
    }
    rows
}

pub(super) fn read_row(connection: &Connection, key: &str) -> Result<IndexRow> {
    find_row(&mut MapReader::new(connection), key)
}

/// `key` is not below that of an earlier call with `reader`.
pub(super) fn find_row(reader: &mut MapReader<'_>, key: &str) -> Result<IndexRow> {
    Ok(reader.find_value(key.as_bytes())?.map(decode_row).transpose()?.unwrap_or_default().1)
}

/// A half-open range of keys.
pub(super) struct KeyRange(Vec<u8>, Vec<u8>);

impl KeyRange {
    /// The byte 0xff occurs in no UTF-8 text.
    pub fn for_all_keys() -> Self {
        Self(Vec::new(), vec![0xff])
    }

    /// The keys under `prefix` that are greater than `after_key`. The empty prefix has only those of the default scope.
    pub fn for_prefix(prefix: &str, after_key: Option<&str>) -> Self {
        let start = if prefix.is_empty() { FIRST_DEFAULT_KEY } else { prefix }.as_bytes().to_vec();
        let after = after_key.map(|key| [key.as_bytes(), &[0]].concat()).unwrap_or_default();
        Self(start.max(after), [prefix.as_bytes(), &[0xff]].concat())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RowFilter {
    All,
    Conflicts,
}

/// Calls `visit` with each key, its row and its stored conflict flag, in key order.
pub(super) fn scan_rows(
    connection: &Connection,
    range: &KeyRange,
    filter: RowFilter,
    mut visit: impl FnMut(&str, IndexRow, bool) -> ControlFlow<()>,
) -> Result<()> {
    if filter == RowFilter::All {
        return levels::scan_entries(connection, &range.0, &range.1, |key, value| {
            let (is_conflict, row) = decode_row(value)?;
            Ok(visit(decode_key(key)?, row, is_conflict))
        });
    }
    let mut statement =
        connection.prepare_cached("SELECT key FROM conflict_keys WHERE key >= ? AND key < ? ORDER BY key")?;
    let (mut rows, mut reader) = (statement.query((&range.0, &range.1))?, MapReader::new(connection));
    while let Some(row) = rows.next()? {
        let key = decode_key(get_blob(row, 0)?)?;
        if visit(key, find_row(&mut reader, key)?, true).is_break() {
            break;
        }
    }
    Ok(())
}

/// Counts the keys in `range`, up to `limit`.
pub(super) fn count_keys(connection: &Connection, range: &KeyRange, limit: usize) -> Result<usize> {
    let mut key_count = 0;
    levels::scan_entries(connection, &range.0, &range.1, |_, _| {
        key_count += 1;
        Ok(if key_count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(key_count)
}

/// Counts the conflicts in `range`, up to `limit`.
pub(super) fn count_conflicts(connection: &Connection, range: &KeyRange, limit: u32) -> Result<u64> {
    let mut statement = connection
        .prepare_cached("SELECT count(*) FROM (SELECT 1 FROM conflict_keys WHERE key >= ? AND key < ? LIMIT ? + 0)")?;
    Ok(statement.query_row((&range.0, &range.1, limit), |row| row.get(0))?)
}

#[cfg(test)]
mod tests {
    use homestate_core::ActorId;

    use super::*;

    fn build_update(sequence: u64, superseded: &[u64], placement: Placement) -> Update {
        let build_version = |sequence: &u64| Version { actor: ActorId(1), sequence: *sequence };
        let (version, supersedes) = (build_version(&sequence), superseded.iter().map(build_version).collect());
        Update { key_range: 0..0, version, operation: Operation::Put, value_bytes: 1, supersedes, placement }
    }

    #[test]
    fn indexed_updates_equal_single_ones() {
        let build_step = |sequence: u64| {
            let superseded = &[sequence * 7 % 331, sequence * 13 % 499][..(sequence % 3) as usize];
            match sequence % 8 {
                0..=2 => build_update(sequence, superseded, Placement::Pending { read_position: 0 }),
                3 => build_update(sequence - 2, superseded, Placement::Log { position: sequence, was_pending: true }),
                4 | 5 => build_update(sequence, superseded, Placement::Staged { position: sequence }),
                6 => build_update(sequence - 1, &[], Placement::Unstaged { position: sequence - 1 }),
                _ => build_update(sequence - 5, &[], Placement::NeedsMarker),
            }
        };
        let (updates, mut row, mut expected) =
            (Vec::from_iter((0..1000).map(build_step)), IndexRow::default(), IndexRow::default());
        updates.iter().for_each(|update| expected.apply_update(update, 300));
        row.apply_updates(updates.iter(), 300);
        assert!(row.entries.len() > 4 * MIN_INDEXED_COUNT);
        assert_eq!(row, expected);
    }

    #[test]
    fn an_update_of_a_large_conflict_visits_no_other_entry() {
        let place_write = |sequence| Placement::Log { position: sequence, was_pending: false };
        let updates = Vec::from_iter((1..=5000).map(|sequence| build_update(sequence, &[], place_write(sequence))));
        let mut row = IndexRow::default();
        row.apply_updates(updates.iter(), 5000);
        assert_eq!(row.entries.len(), 5000);
        assert!(VISITED_ENTRY_COUNT.get() < 5000, "{}", VISITED_ENTRY_COUNT.get());
    }

    thread_local! {
        pub(super) static VISITED_ENTRY_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    }
}
