//! Rewrites the blocks that a sorted batch of changes touches.

use std::collections::BTreeMap;

use rusqlite::Connection;

use super::{
    BlockReader, BlockTable, MAX_BOUND,
    encoding::{BlockBuilder, BlockCursor, Skipped},
};
use crate::Result;

/// With its bound, a larger block would need an overflow page.
const MAX_BLOCK_BYTES: usize = 3900;

/// Changes the values of increasing keys. The last changes are stored by [`Self::finish`].
pub(in crate::store) struct BlockEditor<'a> {
    /// At the first entry that is not in `output` yet.
    input: BlockReader<'a>,
    output: BlockBuilder,
    value: Vec<u8>,
    /// Present if every block is rewritten. The rows that have been read and can be reused, by their bounds.
    reusable_rows: Option<BTreeMap<Vec<u8>, i64>>,
}

impl<'a> BlockEditor<'a> {
    pub fn new(connection: &'a Connection, table: &'static BlockTable) -> Self {
        Self {
            input: BlockReader::new(connection, table),
            output: BlockBuilder::default(),
            value: Vec::new(),
            reusable_rows: None,
        }
    }

    /// Returns an editor that also rewrites the whole table into full blocks.
    pub fn new_packing(connection: &'a Connection, table: &'static BlockTable) -> Result<Self> {
        let mut editor = Self { reusable_rows: Some(BTreeMap::new()), ..Self::new(connection, table) };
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
        while self.reusable_rows.is_some() && !self.input.covers_key(key) {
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
        while self.reusable_rows.is_some() && self.input.upper_bound != MAX_BOUND {
            self.pack_block()?;
        }
        self.store_block()?;
        for (_, row_id) in self.reusable_rows.into_iter().flatten() {
            self.input.connection.prepare_cached(self.input.table.delete)?.execute([row_id])?;
        }
        Ok(())
    }

    /// Moves the rest of the input block to the output, stores the full blocks of that, and loads the next.
    fn pack_block(&mut self) -> Result<()> {
        self.copy_entries_before(MAX_BOUND)?;
        let next_key = [&self.input.upper_bound[..], &[0]].concat();
        let reusable_row = self.input.row_id.map(|row_id| (self.input.upper_bound.clone(), row_id));
        self.reusable_rows.get_or_insert_default().extend(reusable_row);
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
        let reusable_row =
            self.reusable_rows.as_mut().and_then(|rows| rows.remove_entry(last_key).or_else(|| rows.pop_first()));
        match reusable_row {
            Some((_, row_id)) => connection.prepare_cached(table.replace)?.execute((last_key, bytes, row_id))?,
            None => connection.prepare_cached(table.insert)?.execute((last_key, bytes))?,
        };
        self.output.clear();
        Ok(())
    }
}
