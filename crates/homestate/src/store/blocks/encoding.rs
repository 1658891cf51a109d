//! The bytes of one block. An entry is three lengths (of the prefix shared with the previous key,
//! the rest of the key, and the value) and those bytes.

use homestate_core::batch::varint;

use crate::{Error, Result};

/// A position in a block.
#[derive(Default)]
pub(in crate::store) struct BlockCursor {
    pub key: Vec<u8>,
    /// The current entry's value is at `value_start..end`, and the next entry starts at `end`.
    value_start: usize,
    pub end: usize,
}

/// The last entry that a seek has passed.
pub(super) struct Skipped {
    /// Its end in the block.
    pub end: usize,
    /// The length of the prefix that its key shares with the target.
    pub common_length: usize,
}

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    std::iter::zip(left, right).take_while(|(left, right)| left == right).count()
}

fn build_block_error() -> Error {
    Error::from_corruption("an index block is malformed")
}

impl BlockCursor {
    /// Moves to the next entry of `block`, and returns whether there is one.
    pub fn advance(&mut self, block: &[u8]) -> Result<bool> {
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
    pub(super) fn seek(&mut self, block: &[u8], target: &[u8]) -> Result<Skipped> {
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

    pub fn get_value<'a>(&self, block: &'a [u8]) -> &'a [u8] {
        &block[self.value_start..self.end]
    }
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    pub bytes: Vec<u8>,
    pub last_key: Vec<u8>,
}

impl BlockBuilder {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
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

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_key.clear();
    }
}
