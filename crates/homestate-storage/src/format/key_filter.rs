//! A Bloom filter of one record's user keys, so that a lookup skips the key columns that cannot have its key.
//!
//! The bits of a key are all in one 64-bit word. About one lookup in a hundred is a false positive.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const BITS_PER_KEY: usize = 12;
const PROBE_COUNT: u32 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyFilter(#[serde(with = "homestate_core::shared_bytes")] Bytes);

pub struct KeyFilterBuilder(Vec<[u8; 8]>);

/// The hash is part of the file format.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let mix = |state: u64, word: u64| {
            let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        let (words, rest) = key.as_chunks();
        let state = words.iter().fold(!(key.len() as u64), |state, word| mix(state, u64::from_le_bytes(*word)));
        Self(mix(mix(state, rest.iter().fold(0, |word, byte| word << 8 | u64::from(*byte))), 0))
    }

    /// Returns the index of the key's word among `word_count`, and its bits in that word.
    #[inline]
    fn locate_bits(self, word_count: usize) -> (usize, u64) {
        let mask = (0..PROBE_COUNT).fold(0, |mask, probe| mask | 1 << (self.0 >> (6 * probe) & 63));
        ((((self.0 >> 32) * word_count as u64) >> 32) as usize, mask)
    }
}

impl KeyFilterBuilder {
    pub fn new(key_count: usize) -> Self {
        Self(vec![[0; 8]; (key_count * BITS_PER_KEY).div_ceil(64).max(1)])
    }

    #[inline]
    pub fn insert_key(&mut self, key: &[u8]) {
        let (index, mask) = KeyHash::new(key).locate_bits(self.0.len());
        self.0[index] = (u64::from_le_bytes(self.0[index]) | mask).to_le_bytes();
    }

    pub fn finish(self) -> KeyFilter {
        KeyFilter(self.0.into_flattened().into())
    }
}

impl KeyFilter {
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let words = self.0.as_chunks().0;
        let (index, mask) = hash.locate_bits(words.len());
        words.get(index).is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_every_inserted_key_and_few_others() {
        for format_key in [|number: u32| format!("{number}"), |number| format!("memory/{number:024x}/note")] {
            let mut builder = KeyFilterBuilder::new(1000);
            (0..1000).for_each(|number| builder.insert_key(format_key(number).as_bytes()));
            let filter = builder.finish();
            let is_match = |number: &u32| filter.may_contain(KeyHash::new(format_key(*number).as_bytes()));
            assert_eq!((0..1000).filter(is_match).count(), 1000);
            let false_positive_count = (1000..101_000).filter(is_match).count();
            assert!(false_positive_count < 1500, "{false_positive_count} false positives");
        }
    }

    #[test]
    fn hash_is_stable() {
        assert_eq!(KeyHash::new(b"memory/0123456789").0, 12_533_814_895_178_858_768);
    }
}
