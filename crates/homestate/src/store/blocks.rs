//! A sorted map in SQLite, packed into prefix-compressed blocks of at most one page.
//!
//! An SQL statement costs about a microsecond, and an entry of a block some tens of nanoseconds, so
//! a batch of changes runs two statements per block instead of two per key. A block holds the keys
//! above the previous block's `upper_bound`, through its own. An entry is three lengths (of the
//! prefix shared with the previous key, the rest of the key, and the value) and those bytes.

use std::collections::BTreeMap;

use homestate_core::batch::varint;
use rusqlite::Connection;

use super::database::get_blob;
use crate::{Error, Result};

/// With its bound, a larger block would need an overflow page.
const MAX_BLOCK_BYTES: usize = 3900;
/// The bound of the last block. The byte 0xff occurs in no UTF-8 text.
const MAX_BOUND: &[u8] = &[0xff];

/// The statements of one table of blocks.
pub(super) struct BlockTable {
    select: &'static str,
    insert: &'static str,
    update: &'static str,
    replace: &'static str,
    delete: &'static str,
}

macro_rules! build_table {
    ($name:literal) => {
        BlockTable {
            select: concat!("SELECT entries, upper_bound, rowid FROM ", $name, " WHERE upper_bound >= ? ORDER BY 2"),
            insert: concat!("INSERT OR FAIL INTO ", $name, " VALUES (?, ?)"),
            update: concat!("UPDATE OR FAIL ", $name, " SET entries = ? WHERE rowid = ?"),
            replace: concat!("UPDATE OR FAIL ", $name, " SET upper_bound = ?, entries = ? WHERE rowid = ?"),
            delete: concat!("DELETE FROM ", $name, " WHERE rowid = ?"),
        }
    };
}

pub(super) const BASE_TABLE: BlockTable = build_table!("base_blocks");
pub(super) const RECENT_TABLE: BlockTable = build_table!("recent_blocks");

/// A position in a block.
#[derive(Default)]
struct BlockCursor {
    key: Vec<u8>,
    /// The current entry's value is at `value_start..end`, and the next entry starts at `end`.
    value_start: usize,
    end: usize,
}

/// The last entry that a seek has passed.
struct Skipped {
    /// Its end in the block.
    end: usize,
    /// The length of the prefix that its key shares with the target.
    common_length: usize,
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    std::iter::zip(left, right).take_while(|(left, right)| left == right).count()
}

fn build_block_error() -> Error {
    Error::from_corruption("an index block is malformed")
}

impl BlockCursor {
    /// Moves to the next entry of `block`, and returns whether there is one.
    fn advance(&mut self, block: &[u8]) -> Result<bool> {
        if self.end == block.len() {
            return Ok(false);
        }
        let (shared_length, suffix) =
            self.decode_entry(block).filter(|(length, _)| *length <= self.key.len()).ok_or_else(build_block_error)?;
        self.key.truncate(shared_length);
        self.key.extend_from_slice(suffix);
        Ok(true)
    }

    /// Moves from an entry below `target` to the first that is not, without building the keys between.
    fn seek(&mut self, block: &[u8], target: &[u8]) -> Result<Skipped> {
        let mut common_length = count_common_prefix(&self.key, target);
        loop {
            let end = self.end;
            if end == block.len() {
                return Ok(Skipped { end, common_length });
            }
            let (shared_length, suffix) = self.decode_entry(block).ok_or_else(build_block_error)?;
            // This key repeats the byte that put its predecessor below the target.
            if shared_length > common_length {
                continue;
            }
            let (prefix, target_suffix) = target.split_at(shared_length);
            let length = count_common_prefix(suffix, target_suffix);
            if suffix.get(length) >= target_suffix.get(length) {
                prefix.clone_into(&mut self.key);
                self.key.extend_from_slice(suffix);
                return Ok(Skipped { end, common_length });
            }
            common_length = shared_length + length;
        }
    }

    /// Moves the offsets to the next entry, and returns the length of its shared prefix and the rest of its key.
    #[inline]
    fn decode_entry<'a>(&mut self, block: &'a [u8]) -> Option<(usize, &'a [u8])> {
        let mut input = &block[self.end..];
        let shared_length = varint::read_length(&mut input)?;
        let (suffix_length, value_length) = (varint::read_length(&mut input)?, varint::read_length(&mut input)?);
        let suffix = input.split_off(..suffix_length)?;
        self.value_start = block.len() - input.len();
        self.end = self.value_start + input.get(..value_length)?.len();
        Some((shared_length, suffix))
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
        let shared_length = count_common_prefix(key, &self.last_key);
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

/// Reads a table forward, one block at a time.
pub(super) struct BlockReader<'a> {
    connection: &'a Connection,
    table: &'static BlockTable,
    block: Vec<u8>,
    /// Empty until a block is loaded.
    upper_bound: Vec<u8>,
    /// `None` past the last block.
    row_id: Option<i64>,
    cursor: BlockCursor,
    /// The cursor is at an entry.
    has_entry: bool,
}

impl<'a> BlockReader<'a> {
    pub fn new(connection: &'a Connection, table: &'static BlockTable) -> Self {
        let (block, upper_bound, cursor) = Default::default();
        Self { connection, table, block, upper_bound, row_id: None, cursor, has_entry: false }
    }

    /// Returns a reader at the first key that is not below `start`.
    pub fn open_at(connection: &'a Connection, table: &'static BlockTable, start: &[u8]) -> Result<Self> {
        let mut reader = Self::new(connection, table);
        reader.find_value(start)?;
        reader.leave_finished_block()?;
        Ok(reader)
    }

    /// Returns the value of `key`, which is not below the key of an earlier call.
    pub fn find_value(&mut self, key: &[u8]) -> Result<Option<&[u8]>> {
        if !self.covers_key(key) {
            self.load_block(key)?;
        }
        if self.get_key().is_some_and(|current_key| current_key < key) {
            self.seek_in_block(key)?;
        }
        Ok((self.get_key() == Some(key)).then(|| self.get_value()))
    }

    pub fn get_key(&self) -> Option<&[u8]> {
        self.has_entry.then_some(&self.cursor.key)
    }

    /// Returns the value of [`Self::get_key`].
    pub fn get_value(&self) -> &[u8] {
        self.cursor.get_value(&self.block)
    }

    pub fn advance(&mut self) -> Result<()> {
        self.advance_in_block()?;
        self.leave_finished_block()
    }

    fn advance_in_block(&mut self) -> Result<()> {
        self.has_entry = self.cursor.advance(&self.block)?;
        Ok(())
    }

    fn seek_in_block(&mut self, target: &[u8]) -> Result<Skipped> {
        let skipped = self.cursor.seek(&self.block, target)?;
        self.has_entry = skipped.end < self.block.len();
        Ok(skipped)
    }

    fn leave_finished_block(&mut self) -> Result<()> {
        if self.has_entry || self.upper_bound == MAX_BOUND {
            return Ok(());
        }
        self.load_block(&[&self.upper_bound[..], &[0]].concat())
    }

    fn covers_key(&self, key: &[u8]) -> bool {
        !self.upper_bound.is_empty() && *key <= *self.upper_bound
    }

    /// Moves to the first entry of the block that would hold `key`. No stored block is empty.
    fn load_block(&mut self, key: &[u8]) -> Result<()> {
        let mut statement = self.connection.prepare_cached(self.table.select)?;
        let mut rows = statement.query([key])?;
        let (block, upper_bound, row_id) = match rows.next()? {
            Some(row) => (get_blob(row, 0)?, get_blob(row, 1)?, Some(row.get(2)?)),
            None => (&[][..], MAX_BOUND, None),
        };
        block.clone_into(&mut self.block);
        upper_bound.clone_into(&mut self.upper_bound);
        (self.row_id, self.cursor.end) = (row_id, 0);
        self.advance_in_block()
    }
}

/// Changes the values of increasing keys. The last changes are stored by [`Self::finish`].
pub(super) struct BlockEditor<'a> {
    /// At the first entry that is not in `output` yet.
    input: BlockReader<'a>,
    output: BlockBuilder,
    value: Vec<u8>,
    /// Present if every block is rewritten. The rows that have been read and can be reused, by their bounds.
    spent_rows: Option<BTreeMap<Vec<u8>, i64>>,
}

impl<'a> BlockEditor<'a> {
    pub fn new(connection: &'a Connection, table: &'static BlockTable) -> Self {
        Self {
            input: BlockReader::new(connection, table),
            output: BlockBuilder::default(),
            value: Vec::new(),
            spent_rows: None,
        }
    }

    /// Returns an editor that also rewrites the whole table into full blocks.
    pub fn new_packing(connection: &'a Connection, table: &'static BlockTable) -> Result<Self> {
        let mut editor = Self { spent_rows: Some(BTreeMap::new()), ..Self::new(connection, table) };
        editor.input.load_block(&[])?;
        Ok(editor)
    }

    /// Calls `change` with the value of `key` and an empty buffer for its new value. Leaving the
    /// buffer empty removes the key.
    pub fn edit_value(
        &mut self,
        key: &[u8],
        change: impl FnOnce(Option<&[u8]>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        while self.spent_rows.is_some() && !self.input.covers_key(key) {
            self.pack_block()?;
        }
        if !self.input.covers_key(key) {
            self.store_block()?;
            self.output.clear();
            self.input.load_block(key)?;
        }
        self.copy_entries_before(key)?;
        let has_key = self.input.get_key() == Some(key);
        self.value.clear();
        change(has_key.then(|| self.input.get_value()), &mut self.value)?;
        if has_key {
            self.input.advance_in_block()?;
        }
        if !self.value.is_empty() {
            self.output.push(key, &self.value);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        while self.spent_rows.is_some() && self.input.upper_bound != MAX_BOUND {
            self.pack_block()?;
        }
        self.store_block()?;
        for (_, row_id) in self.spent_rows.into_iter().flatten() {
            self.input.connection.prepare_cached(self.input.table.delete)?.execute([row_id])?;
        }
        Ok(())
    }

    /// Moves the rest of the input block to the output, stores the full blocks of that, and loads the next.
    fn pack_block(&mut self) -> Result<()> {
        self.copy_entries_before(MAX_BOUND)?;
        let next_key = [&self.input.upper_bound[..], &[0]].concat();
        let spent_row = self.input.row_id.map(|row_id| (self.input.upper_bound.clone(), row_id));
        self.spent_rows.get_or_insert_default().extend(spent_row);
        self.split_output(MAX_BLOCK_BYTES)?;
        self.input.load_block(&next_key)
    }

    /// Only the first of these entries can have a new predecessor, so the others are copied as they are.
    fn copy_entries_before(&mut self, end_key: &[u8]) -> Result<()> {
        let Self { input, output, .. } = self;
        let Some(first_key) = input.get_key().filter(|key| *key < end_key) else { return Ok(()) };
        output.push(first_key, input.get_value());
        let start = input.cursor.end;
        let Skipped { end, common_length } = input.seek_in_block(end_key)?;
        // No later key shares more than this with the last one copied.
        end_key[..common_length].clone_into(&mut output.last_key);
        output.bytes.extend_from_slice(&input.block[start..end]);
        Ok(())
    }

    fn store_block(&mut self) -> Result<()> {
        if let Some(key) = self.input.get_key() {
            self.output.push(key, self.input.get_value());
            self.output.bytes.extend_from_slice(&self.input.block[self.input.cursor.end..]);
        }
        if self.output.bytes.len() > MAX_BLOCK_BYTES {
            let byte_count = self.output.bytes.len();
            self.split_output(byte_count / byte_count.div_ceil(MAX_BLOCK_BYTES * 15 / 16))?;
        }
        let (BlockReader { connection, table, upper_bound, row_id, .. }, block) = (&self.input, &self.output.bytes);
        match (row_id, block.is_empty()) {
            (None, true) => 0,
            (None, false) => connection.prepare_cached(table.insert)?.execute((upper_bound, block))?,
            (Some(row_id), true) => connection.prepare_cached(table.delete)?.execute([row_id])?,
            (Some(row_id), false) => connection.prepare_cached(table.update)?.execute((block, row_id))?,
        };
        Ok(())
    }

    /// Stores the output in blocks of about `part_bytes`, but for the last part.
    fn split_output(&mut self, part_bytes: usize) -> Result<()> {
        let (block, mut cursor) = (std::mem::take(&mut self.output).bytes, BlockCursor::default());
        loop {
            let start = cursor.end;
            if !cursor.advance(&block)? {
                return Ok(());
            }
            let byte_count = self.output.bytes.len();
            if byte_count >= part_bytes || (byte_count > 0 && byte_count + cursor.end - start > MAX_BLOCK_BYTES) {
                self.store_part()?;
            }
            self.output.push(&cursor.key, cursor.get_value(&block));
        }
    }

    /// Stores the output as a block that ends at its last key.
    fn store_part(&mut self) -> Result<()> {
        let (BlockReader { connection, table, .. }, BlockBuilder { bytes, last_key }) = (&self.input, &self.output);
        // Bounds are unique, so a row that has this one must be the one reused.
        let spent_row =
            self.spent_rows.as_mut().and_then(|rows| rows.remove_entry(last_key).or_else(|| rows.pop_first()));
        match spent_row {
            Some((_, row_id)) => connection.prepare_cached(table.replace)?.execute((last_key, bytes, row_id))?,
            None => connection.prepare_cached(table.insert)?.execute((last_key, bytes))?,
        };
        self.output.clear();
        Ok(())
    }
}
