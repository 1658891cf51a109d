//! An immutable sorted map from bytes to bytes, in prefix-compressed blocks.
//!
//! An entry is the length shared with the previous key, the suffix length, the value length, the
//! suffix and the value. The root block lists each block with a lower bound of its keys.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use homestate_core::batch::varint;

use super::{
    append_serialized,
    compression::Compression,
    file::{Block, FileId, FileSet, FileWriter},
};
use crate::Result;

pub struct TableWriter {
    block_bytes: usize,
    compression: Compression,
    block: Vec<u8>,
    /// The shortest prefix of the block's first key that is above the previous block's last key.
    lower_bound: Vec<u8>,
    last_key: Vec<u8>,
    root: Vec<u8>,
}

impl TableWriter {
    pub fn new(block_bytes: usize, compression: Compression) -> Self {
        Self {
            block_bytes,
            compression: if compression == Compression::Enabled { Compression::TableColumns } else { compression },
            block: Vec::new(),
            lower_bound: Vec::new(),
            last_key: Vec::new(),
            root: Vec::new(),
        }
    }

    /// Appends an entry whose key is greater than the previous one.
    pub fn push(&mut self, output: &mut FileWriter, key: &[u8], value: &[u8]) -> Result<()> {
        let mut shared_length = get_shared_length(key, &self.last_key);
        if self.block.is_empty() {
            self.lower_bound = key[..key.len().min(shared_length + 1)].to_vec();
            shared_length = 0;
        }
        let suffix = &key[shared_length..];
        for length in [shared_length, suffix.len(), value.len()] {
            varint::write_unsigned(&mut self.block, length as u64);
        }
        self.block.extend_from_slice(suffix);
        self.block.extend_from_slice(value);
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);
        if self.block.len() >= self.block_bytes {
            self.finish_block(output)?;
        }
        Ok(())
    }

    /// Returns the root block, or `None` if the table is empty.
    pub fn finish(mut self, output: &mut FileWriter) -> Result<Option<Block>> {
        if !self.block.is_empty() {
            self.finish_block(output)?;
        }
        (!self.root.is_empty()).then(|| output.write_block(&self.root, Compression::Disabled)).transpose()
    }

    fn finish_block(&mut self, output: &mut FileWriter) -> Result<()> {
        append_serialized(&mut self.root, &(&self.lower_bound, output.write_block(&self.block, self.compression)?));
        self.block.clear();
        Ok(())
    }
}

/// Returns the bytes of an entry's three lengths, and the lengths of its suffix and its value.
fn take_lengths<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], usize, usize)> {
    let start = *input;
    varint::read_length(input)?;
    let (suffix_length, value_length) = (varint::read_length(input)?, varint::read_length(input)?);
    Some((&start[..start.len() - input.len()], suffix_length, value_length))
}

/// Returns the lengths, the suffixes and the values of a block's entries.
pub(super) fn split_columns(mut block: &[u8]) -> Option<[Vec<u8>; 3]> {
    let mut columns = [(); 3].map(|()| Vec::with_capacity(block.len()));
    while !block.is_empty() {
        let (lengths, suffix_length, value_length) = take_lengths(&mut block)?;
        columns[0].extend_from_slice(lengths);
        columns[1].extend_from_slice(block.split_off(..suffix_length)?);
        columns[2].extend_from_slice(block.split_off(..value_length)?);
    }
    Some(columns)
}

pub(super) fn join_columns([mut all_lengths, mut suffixes, mut values]: [&[u8]; 3]) -> Option<Vec<u8>> {
    let mut block = Vec::with_capacity(all_lengths.len() + suffixes.len() + values.len());
    while !all_lengths.is_empty() {
        let (lengths, suffix_length, value_length) = take_lengths(&mut all_lengths)?;
        block.extend_from_slice(lengths);
        block.extend_from_slice(suffixes.split_off(..suffix_length)?);
        block.extend_from_slice(values.split_off(..value_length)?);
    }
    Some(block)
}

fn get_shared_length(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// A decoded root block.
pub struct TableIndex {
    bytes: Bytes,
    /// Each block, and the range of its lower bound in `bytes`.
    blocks: Vec<(Range<usize>, Block)>,
}

impl TableIndex {
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (mut input, mut blocks) = (&bytes[..], Vec::new());
        while !input.is_empty() {
            let length = varint::read_length(&mut input)?;
            let start = bytes.len() - input.len();
            let (block, rest) = postcard::take_from_bytes(input.get(length..)?).ok()?;
            blocks.push((start..start + length, block));
            input = rest;
        }
        Some(Self { bytes, blocks })
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = Block> + '_ {
        self.blocks.iter().map(|(_, block)| *block)
    }

    /// Returns the number of blocks whose lower bound is at most `key`.
    fn count_blocks_through(&self, key: &[u8]) -> usize {
        self.blocks.partition_point(|(lower_bound, _)| &self.bytes[lower_bound.clone()] <= key)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlockCaching {
    Enabled,
    /// For a pass over a whole table, which would only displace other blocks.
    Disabled,
}

/// Moves forward through a table. It has no entry until the first `seek`.
pub struct TableCursor {
    file: FileId,
    index: Arc<TableIndex>,
    caching: BlockCaching,
    next_block_index: usize,
    block: Bytes,
    key: Vec<u8>,
    /// The current value within `block`. The next entry starts at its end.
    value: Range<usize>,
    has_entry: bool,
}

impl TableCursor {
    pub fn open(files: &mut FileSet, file: FileId, root: Block, caching: BlockCaching) -> Result<Self> {
        let index = files.read_table_index(file, root)?;
        let key = Vec::with_capacity(64);
        Ok(Self { file, index, caching, next_block_index: 0, block: Bytes::new(), key, value: 0..0, has_entry: false })
    }

    pub fn get_key(&self) -> Option<&[u8]> {
        self.has_entry.then_some(&self.key)
    }

    pub fn get_value(&self) -> &[u8] {
        &self.block[self.value.clone()]
    }

    /// Moves to the first entry whose key is at least `key`, but never backward.
    pub fn seek(&mut self, files: &mut FileSet, key: &[u8]) -> Result<()> {
        if self.has_entry && self.key.as_slice() >= key {
            return Ok(());
        }
        let next_block = self.index.blocks.get(self.next_block_index);
        if next_block.is_some_and(|(lower_bound, _)| &self.index.bytes[lower_bound.clone()] <= key) {
            self.next_block_index = self.index.count_blocks_through(key) - 1;
            (self.block, self.value) = (Bytes::new(), 0..0);
        }
        // An entry that shares more with its predecessor than that one does with `key` is also
        // below `key`, so most entries need no comparison.
        let mut matched_length = usize::MAX;
        while let Some(shared_length) = self.read_entry(files)? {
            if shared_length <= matched_length {
                matched_length = get_shared_length(&self.key, key);
                if self.key.get(matched_length) >= key.get(matched_length) {
                    break;
                }
            }
        }
        Ok(())
    }

    pub fn advance(&mut self, files: &mut FileSet) -> Result<()> {
        self.read_entry(files).map(drop)
    }

    /// Moves to the next entry and returns the length that its key shares with the previous one.
    #[inline]
    fn read_entry(&mut self, files: &mut FileSet) -> Result<Option<usize>> {
        if self.value.end == self.block.len() {
            let Some(&(_, block)) = self.index.blocks.get(self.next_block_index) else {
                self.has_entry = false;
                return Ok(None);
            };
            self.block = match self.caching {
                BlockCaching::Enabled => files.read_cached_block(self.file, block)?,
                BlockCaching::Disabled => files.read_block(self.file, block)?,
            };
            (self.next_block_index, self.value) = (self.next_block_index + 1, 0..0);
        }
        self.has_entry = true;
        self.decode_entry().map(Some).ok_or_else(|| files.build_corrupt(self.file, "a table entry does not decode"))
    }

    #[inline]
    fn decode_entry(&mut self) -> Option<usize> {
        let mut input = &self.block[self.value.end..];
        let shared_length = varint::read_length(&mut input)?;
        let suffix_length = varint::read_length(&mut input)?;
        let value_length = varint::read_length(&mut input)?;
        self.key.truncate(shared_length);
        self.key.extend_from_slice(input.split_off(..suffix_length)?);
        let value_start = self.block.len() - input.len();
        self.value = value_start..value_start + input.get(..value_length)?.len();
        Some(shared_length)
    }
}
