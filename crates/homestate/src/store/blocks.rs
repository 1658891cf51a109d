//! A sorted map in SQLite, packed into prefix-compressed blocks of at most one page.
//!
//! An SQL statement costs about a microsecond, and an entry of a block some tens of nanoseconds, so
//! a batch of changes runs two statements per block instead of two per key. A block holds the keys
//! above the previous block's `upper_bound`, through its own. An entry is three lengths (of the
//! prefix shared with the previous key, the rest of the key, and the value) and those bytes.

use std::ops::ControlFlow;

use homestate_core::batch::varint;
use rusqlite::Connection;

use super::database::get_blob;
use crate::{Error, Result};

/// With its bound, a larger block would need an overflow page.
const MAX_BLOCK_BYTES: usize = 3900;
/// The bound of the last block. The byte 0xff occurs in no UTF-8 text.
const MAX_BOUND: &[u8] = &[0xff];
const SELECT_BLOCKS: &str =
    "SELECT entries, upper_bound, rowid FROM index_blocks WHERE upper_bound >= ? ORDER BY upper_bound";

/// A position in a block.
#[derive(Default)]
struct BlockCursor {
    key: Vec<u8>,
    /// The current entry's value is at `value_start..end`, and the next entry starts at `end`.
    value_start: usize,
    end: usize,
}

impl BlockCursor {
    /// Moves to the next entry of `block`, and returns whether there is one.
    fn advance(&mut self, block: &[u8]) -> Result<bool> {
        if self.end == block.len() {
            return Ok(false);
        }
        self.decode_entry(block).ok_or_else(|| Error::from_corruption("an index block is malformed"))?;
        Ok(true)
    }

    fn decode_entry(&mut self, block: &[u8]) -> Option<()> {
        let mut input = &block[self.end..];
        let shared_length = varint::read_length(&mut input).filter(|length| *length <= self.key.len())?;
        let (suffix_length, value_length) = (varint::read_length(&mut input)?, varint::read_length(&mut input)?);
        self.key.truncate(shared_length);
        self.key.extend_from_slice(input.split_off(..suffix_length)?);
        self.value_start = block.len() - input.len();
        self.end = self.value_start + input.get(..value_length)?.len();
        Some(())
    }

    fn get_value<'a>(&self, block: &'a [u8]) -> &'a [u8] {
        &block[self.value_start..self.end]
    }
}

#[derive(Default)]
struct BlockBuilder {
    bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl BlockBuilder {
    fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared_length = std::iter::zip(key, &self.last_key).take_while(|(left, right)| left == right).count();
        let suffix = &key[shared_length..];
        for length in [shared_length, suffix.len(), value.len()] {
            varint::write_unsigned(&mut self.bytes, length as u64);
        }
        self.bytes.extend_from_slice(suffix);
        self.bytes.extend_from_slice(value);
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.last_key.clear();
    }
}

/// Calls `visit` in key order with each key from `start` on, and its value.
pub(super) fn scan_entries(
    connection: &Connection,
    start: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let mut statement = connection.prepare_cached(SELECT_BLOCKS)?;
    let mut rows = statement.query([start])?;
    while let Some(row) = rows.next()? {
        let (block, mut cursor) = (get_blob(row, 0)?, BlockCursor::default());
        while cursor.advance(block)? {
            if *cursor.key >= *start && visit(&cursor.key, cursor.get_value(block))?.is_break() {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Changes the values of increasing keys. The last changes are stored by [`Self::finish`].
pub(super) struct BlockEditor<'a> {
    connection: &'a Connection,
    /// Of the block being edited. Empty if there is none.
    upper_bound: Vec<u8>,
    /// `None` if that block is new.
    row_id: Option<i64>,
    input: Vec<u8>,
    cursor: BlockCursor,
    /// The cursor is at an entry, which is not in `output` yet.
    has_entry: bool,
    output: BlockBuilder,
    value: Vec<u8>,
}

impl<'a> BlockEditor<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        let (upper_bound, input, cursor, output, value) = Default::default();
        Self { connection, upper_bound, row_id: None, input, cursor, has_entry: false, output, value }
    }

    /// Calls `change` with the value of `key` and an empty buffer for its new value. Leaving the
    /// buffer empty removes the key.
    pub fn edit_value(
        &mut self,
        key: &[u8],
        change: impl FnOnce(Option<&[u8]>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        if self.upper_bound.is_empty() || *key > *self.upper_bound {
            self.store_block()?;
            self.load_block(key)?;
        }
        self.copy_entries_before(key)?;
        let has_key = self.has_entry && self.cursor.key == key;
        self.value.clear();
        change(has_key.then(|| self.cursor.get_value(&self.input)), &mut self.value)?;
        if has_key {
            self.has_entry = self.cursor.advance(&self.input)?;
        }
        if !self.value.is_empty() {
            self.output.push(key, &self.value);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.store_block()
    }

    fn load_block(&mut self, key: &[u8]) -> Result<()> {
        let mut statement = self.connection.prepare_cached(SELECT_BLOCKS)?;
        let mut rows = statement.query([key])?;
        let (block, upper_bound, row_id) = match rows.next()? {
            Some(row) => (get_blob(row, 0)?, get_blob(row, 1)?, Some(row.get(2)?)),
            None => (&[][..], MAX_BOUND, None),
        };
        block.clone_into(&mut self.input);
        upper_bound.clone_into(&mut self.upper_bound);
        (self.row_id, self.cursor.end) = (row_id, 0);
        self.output.clear();
        self.has_entry = self.cursor.advance(&self.input)?;
        Ok(())
    }

    /// Only the first of these entries can have a new predecessor, so the others are copied as they are.
    fn copy_entries_before(&mut self, key: &[u8]) -> Result<()> {
        if !self.has_entry || *self.cursor.key >= *key {
            return Ok(());
        }
        self.output.push(&self.cursor.key, self.cursor.get_value(&self.input));
        let (start, mut end) = (self.cursor.end, self.cursor.end);
        loop {
            self.has_entry = self.cursor.advance(&self.input)?;
            if !self.has_entry || *self.cursor.key >= *key {
                break;
            }
            self.output.last_key.clone_from(&self.cursor.key);
            end = self.cursor.end;
        }
        self.output.bytes.extend_from_slice(&self.input[start..end]);
        Ok(())
    }

    fn store_block(&mut self) -> Result<()> {
        if self.upper_bound.is_empty() {
            return Ok(());
        }
        if self.has_entry {
            self.output.push(&self.cursor.key, self.cursor.get_value(&self.input));
            self.output.bytes.extend_from_slice(&self.input[self.cursor.end..]);
        }
        if self.output.bytes.len() > MAX_BLOCK_BYTES {
            self.split_output()?;
        }
        let (connection, block) = (self.connection, &self.output.bytes);
        match (self.row_id, block.is_empty()) {
            (None, true) => {}
            (None, false) => insert_block(connection, &self.upper_bound, block)?,
            (Some(row_id), true) => {
                connection.prepare_cached("DELETE FROM index_blocks WHERE rowid = ?")?.execute([row_id])?;
            }
            (Some(row_id), false) => {
                let sql = "UPDATE OR FAIL index_blocks SET entries = ? WHERE rowid = ?";
                connection.prepare_cached(sql)?.execute((block, row_id))?;
            }
        }
        Ok(())
    }

    /// Divides the output into equal parts, and inserts all but the last as new blocks.
    fn split_output(&mut self) -> Result<()> {
        let (block, mut cursor) = (std::mem::take(&mut self.output).bytes, BlockCursor::default());
        let part_bytes = block.len() / block.len().div_ceil(MAX_BLOCK_BYTES * 7 / 8);
        while cursor.advance(&block)? {
            if self.output.bytes.len() >= part_bytes {
                insert_block(self.connection, &self.output.last_key, &self.output.bytes)?;
                self.output.clear();
            }
            self.output.push(&cursor.key, cursor.get_value(&block));
        }
        Ok(())
    }
}

fn insert_block(connection: &Connection, upper_bound: &[u8], block: &[u8]) -> Result<()> {
    connection.prepare_cached("INSERT OR FAIL INTO index_blocks VALUES (?, ?)")?.execute((upper_bound, block))?;
    Ok(())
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
        let (mut expected, mut block_counts) = (BTreeMap::<Vec<u8>, Vec<u8>>::new(), Vec::new());
        let format_key = |index: u32| format!("{}{index}", "k".repeat(index as usize % 3 * 150)).into_bytes();
        for round in 0..300 {
            let removes_all = round % 100 == 99;
            let edit_count = [1, 20, 1500][round % 3];
            let mut keys: BTreeSet<_> = (0..edit_count).map(|_| format_key(random.random_range(0..3000))).collect();
            keys.extend(expected.keys().filter(|_| removes_all).cloned());
            let mut editor = BlockEditor::new(&connection);
            for key in keys {
                let value_length = if random.random_bool(0.01) { 5000 } else { random.random_range(1..40) };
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
            let start = if round % 2 == 0 { Vec::new() } else { format_key(random.random_range(0..3000)) };
            let mut remaining = expected.range(start.clone()..);
            scan_entries(&connection, &start, |key, value| {
                assert_eq!(remaining.next().map(|(key, value)| (&key[..], &value[..])), Some((key, value)));
                Ok(ControlFlow::Continue(()))
            })
            .unwrap();
            assert_eq!(remaining.next(), None);
            block_counts.push(query_count(&connection, "SELECT count(*) FROM index_blocks").unwrap());
        }
        assert!(block_counts[298] > 20 && block_counts[299] == 0, "{block_counts:?}");
    }
}
