//! The index's sorted map, as two levels of [`super::blocks`]: a base and its recent changes.
//!
//! A batch of random keys touches nearly every block of a level, and each touched page is written
//! to the WAL and again at the checkpoint. So a batch goes to the small recent level, unless that
//! would outgrow a share of the base, or cost more than a merge. Then one pass merges both into the base, and fills its blocks.

use std::ops::ControlFlow;

use rusqlite::Connection;

use super::{
    blocks::{BASE_TABLE, BlockEditor, BlockReader, RECENT_TABLE},
    database::run_statement,
};
use crate::Result;

/// In the recent level, the value of a removed key. No real value is this short.
const TOMBSTONE: &[u8] = &[0];
/// The recent level holds at most one block for this many in the base.
const RECENT_SHARE_DIVISOR: usize = 3;
/// A smaller base is edited directly.
const MIN_BASE_BLOCK_COUNT: usize = 32;
/// For keys of about 32 bytes.
const ENTRIES_PER_BLOCK: usize = 75;

fn filter_tombstone(value: &[u8]) -> Option<&[u8]> {
    (value != TOMBSTONE).then_some(value)
}

/// Finds the values of increasing keys.
pub(super) struct MapReader<'a>([BlockReader<'a>; 2]);

impl<'a> MapReader<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self([&RECENT_TABLE, &BASE_TABLE].map(|table| BlockReader::new(connection, table)))
    }

    pub fn find_value(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        for level in &mut self.0 {
            if let Some(value) = level.find_value(key)? {
                return Ok(filter_tombstone(value));
            }
        }
        Ok(None)
    }
}

/// Calls `visit` in key order with each key in `start..end` and its value.
pub(super) fn scan_entries(
    connection: &Connection,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut recent = BlockReader::open_at(connection, &RECENT_TABLE, start)?;
    let mut base = BlockReader::open_at(connection, &BASE_TABLE, start)?;
    loop {
        let (recent_key, base_key) = (recent.get_key().unwrap_or(end), base.get_key().unwrap_or(end));
        let order = recent_key.cmp(base_key);
        let (key, reader) = if order.is_le() { (recent_key, &recent) } else { (base_key, &base) };
        if key >= end {
            return Ok(());
        }
        if let Some(value) = filter_tombstone(reader.get_value())
            && visit(key, value)?.is_break()
        {
            return Ok(());
        }
        if order.is_le() {
            recent.advance()?;
        }
        if order.is_ge() {
            base.advance()?;
        }
    }
}

/// Rewrites every block, so that no bound is a removed key.
pub(super) fn pack_blocks(connection: &Connection) -> Result<()> {
    MapEditor::new(connection, usize::MAX)?.finish()?;
    BlockEditor::new_packing(connection, &BASE_TABLE)?.finish()
}

/// The first two arguments are numbers of blocks.
fn should_merge(base_count: usize, recent_count: usize, edit_count: usize) -> bool {
    let added_count = edit_count / ENTRIES_PER_BLOCK;
    // Each batch of this size rewrites most of the recent level. Merging is cheapest overall once those rewrites have
    // added up to more than a merge costs.
    let rewritten_count = (edit_count >= recent_count / 2).then(|| recent_count.pow(2) / (2 * added_count.max(1)));
    base_count < MIN_BASE_BLOCK_COUNT
        || recent_count + added_count > base_count / RECENT_SHARE_DIVISOR
        || rewritten_count > Some(2 * base_count)
}

/// Changes the values of increasing keys. The last changes are stored by [`Self::finish`].
pub(super) struct MapEditor<'a> {
    connection: &'a Connection,
    /// Edits the base if `is_merging`, and otherwise the recent level.
    editor: BlockEditor<'a>,
    other_level: BlockReader<'a>,
    is_merging: bool,
    has_recent_blocks: bool,
}

impl<'a> MapEditor<'a> {
    /// `edit_count` is an estimate. `usize::MAX` forces a merge.
    pub fn new(connection: &'a Connection, edit_count: usize) -> Result<Self> {
        let sql = "SELECT (SELECT count(*) FROM base_blocks), (SELECT count(*) FROM recent_blocks)";
        let (base_count, recent_count): (usize, usize) =
            connection.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
        let is_merging = should_merge(base_count, recent_count, edit_count);
        let (edited_table, other_level) = match (is_merging, recent_count) {
            (false, _) => (&RECENT_TABLE, BlockReader::new(connection, &BASE_TABLE)),
            (true, 0) => (&BASE_TABLE, BlockReader::new(connection, &RECENT_TABLE)),
            (true, _) => (&BASE_TABLE, BlockReader::open_at(connection, &RECENT_TABLE, &[])?),
        };
        let editor = if is_merging && base_count >= MIN_BASE_BLOCK_COUNT {
            BlockEditor::new_packing(connection, edited_table)?
        } else {
            BlockEditor::new(connection, edited_table)
        };
        Ok(Self { connection, editor, other_level, is_merging, has_recent_blocks: recent_count > 0 })
    }

    /// As [`BlockEditor::edit_value`]. A value has at least two bytes.
    pub fn edit_value(
        &mut self,
        key: &[u8],
        change: impl FnOnce(Option<&[u8]>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        if !self.is_merging {
            return self.editor.edit_value(key, |recent_value, new_value| {
                let value = match recent_value {
                    Some(value) => Some(value),
                    None => self.other_level.find_value(key)?,
                };
                change(value.and_then(filter_tombstone), new_value)?;
                if new_value.is_empty() && value.is_some() {
                    new_value.extend_from_slice(TOMBSTONE);
                }
                Ok(())
            });
        }
        self.merge_recent_entries(Some(key))?;
        if self.other_level.get_key() != Some(key) {
            return self.editor.edit_value(key, change);
        }
        self.editor
            .edit_value(key, |_, new_value| change(filter_tombstone(self.other_level.get_value()), new_value))?;
        self.other_level.advance()
    }

    pub fn finish(mut self) -> Result<()> {
        if self.is_merging && self.has_recent_blocks {
            self.merge_recent_entries(None)?;
            run_statement(self.connection, "DELETE FROM recent_blocks")?;
        }
        self.editor.finish()
    }

    /// Copies the recent entries before `end`, or all of them, to the base.
    fn merge_recent_entries(&mut self, end: Option<&[u8]>) -> Result<()> {
        while let Some(key) = self.other_level.get_key().filter(|key| end.is_none_or(|end| *key < end)) {
            self.editor.edit_value(key, |_, new_value| {
                new_value.extend_from_slice(filter_tombstone(self.other_level.get_value()).unwrap_or_default());
                Ok(())
            })?;
            self.other_level.advance()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::store::database::{INDEX_SCHEMA, query_count};

    #[test]
    fn random_edits_match_a_sorted_map() {
        let (connection, mut random) = (Connection::open_in_memory().unwrap(), StdRng::seed_from_u64(1));
        connection.execute_batch(INDEX_SCHEMA).unwrap();
        let (mut expected, mut recent_block_counts) = (BTreeMap::<Vec<u8>, Vec<u8>>::new(), Vec::new());
        let format_key = |index: u32| format!("{}{index}", "k".repeat(index as usize % 3 * 150)).into_bytes();
        for round in 0..400 {
            let removes_all = round % 100 == 99;
            let edit_count = [1, 20, 200, 500, 1500][random.random_range(0..5)];
            let mut keys: BTreeSet<_> = (0..edit_count).map(|_| format_key(random.random_range(0..4000))).collect();
            keys.extend(expected.keys().filter(|_| removes_all).cloned());
            let mut editor = MapEditor::new(&connection, if round == 399 { usize::MAX } else { edit_count }).unwrap();
            for key in keys {
                let value_length = if random.random_bool(0.01) { 5000 } else { random.random_range(2..80) };
                let new_value = (!removes_all && random.random_bool(0.7)).then(|| vec![random.random(); value_length]);
                let change = |value: Option<&[u8]>, output: &mut Vec<u8>| {
                    assert_eq!(value, expected.remove(&key).as_deref());
                    output.extend(new_value.iter().flatten());
                    Ok(())
                };
                editor.edit_value(&key, change).unwrap();
                expected.extend(new_value.map(|value| (key, value)));
            }
            editor.finish().unwrap();
            let mut bounds = [(); 2].map(|()| format_key(random.random_range(0..4000)));
            bounds.sort();
            let mut reader = MapReader::new(&connection);
            for key in &bounds {
                assert_eq!(reader.find_value(key).unwrap(), expected.get(key).map(Vec::as_slice));
            }
            let [start, end] = if round % 2 == 0 { [vec![], vec![0xff]] } else { bounds };
            let mut remaining = expected.range(start.clone()..end.clone());
            scan_entries(&connection, &start, &end, |key, value| {
                assert_eq!(remaining.next().map(|(key, value)| (&key[..], &value[..])), Some((key, value)));
                Ok(ControlFlow::Continue(()))
            })
            .unwrap();
            assert_eq!(remaining.next(), None);
            recent_block_counts.push(query_count(&connection, "SELECT count(*) FROM recent_blocks").unwrap());
        }
        let merge_count = recent_block_counts.windows(2).filter(|counts| counts[0] > 1 && counts[1] == 0).count();
        assert!(merge_count > 10, "{recent_block_counts:?}");
        assert_eq!(query_count(&connection, "SELECT count(*) FROM base_blocks").unwrap(), 0);
    }
}
