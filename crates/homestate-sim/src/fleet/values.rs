//! Keys, and values with a given compression ratio.
//!
//! A value is a fixed text template in which some segments are replaced by random characters. The
//! share of random segments is calibrated against zstd level 3 over a batch of values.

use bytes::Bytes;
use rand::{Rng as _, RngCore};

use super::{
    random::{Rng, derive_rng, mix_bits},
    workload::{ItemClass, KEY_BYTES, LogNormal},
};

const TEMPLATE: &[u8] = br#"{"id":"................","type":"note","source":"assistant","confidence":0.9,"tags":["home","travel","food"],"text":"The household prefers quiet evenings, aisle seats and deliveries before noon.","updated":"2027-01-07T08:00:00Z","visibility":"members"}"#;
const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const SEGMENT_BYTES: usize = 12;
/// Text over `ALPHABET` always compresses by about 8/6, so lower ratios need binary values.
const MIN_TEXT_RATIO: f64 = 1.35;
const CALIBRATION_BATCH_BYTES: usize = 128 * 1024;

/// Returns the key of the item that has `key_index` in its household. Keys are in no useful order.
pub fn format_key(class_name: &str, key_index: u32) -> String {
    let mut key =
        format!("{class_name}/{:08x}{:016x}000000", key_index.wrapping_mul(0x9e37_79b1), mix_bits(key_index.into()));
    key.truncate(KEY_BYTES);
    key
}

#[derive(Clone, Debug)]
pub struct ValueGenerator {
    size: LogNormal,
    random_segment_share: f64,
    is_binary: bool,
}

impl ValueGenerator {
    pub fn calibrate(class: &ItemClass) -> Self {
        let is_binary = class.compression_ratio < MIN_TEXT_RATIO;
        let mut generator = Self { size: class.value_bytes, random_segment_share: 0.5, is_binary };
        let mut step = 0.25;
        for _ in 0..10 {
            let ratio = generator.measure_ratio(&mut derive_rng(0, "calibration", 0));
            generator.random_segment_share += if ratio > class.compression_ratio { step } else { -step };
            step /= 2.0;
        }
        generator
    }

    /// The first segment is always random, which makes a value of 12 bytes or more unique.
    pub fn generate_value(&self, rng: &mut Rng) -> Bytes {
        let mut value = vec![0; self.size.draw(rng).max(1)];
        self.fill_value(rng, &mut value);
        value.into()
    }

    /// Returns `previous` with one contiguous `rewritten_share` of its bytes generated again.
    pub fn rewrite_value(&self, rng: &mut Rng, previous: &[u8], rewritten_share: f64) -> Bytes {
        let mut value = previous.to_vec();
        let length = ((value.len() as f64 * rewritten_share) as usize).max(SEGMENT_BYTES).min(value.len());
        let start = rng.random_range(0..=value.len() - length);
        self.fill_value(rng, &mut value[start..start + length]);
        value.into()
    }

    fn fill_value(&self, rng: &mut Rng, value: &mut [u8]) {
        for chunk in value.chunks_mut(TEMPLATE.len()) {
            chunk.copy_from_slice(&TEMPLATE[..chunk.len()]);
        }
        for (index, segment) in value.chunks_mut(SEGMENT_BYTES).enumerate() {
            if index == 0 || rng.random_bool(self.random_segment_share) {
                rng.fill_bytes(segment);
                if !self.is_binary {
                    segment.iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte % 64)]);
                }
            }
        }
    }

    fn measure_ratio(&self, rng: &mut Rng) -> f64 {
        let mut batch = Vec::new();
        while batch.len() < CALIBRATION_BATCH_BYTES {
            batch.extend_from_slice(&self.generate_value(rng));
        }
        let compressed = zstd::bulk::compress(&batch, 3).expect("compression into a vector cannot fail");
        batch.len() as f64 / compressed.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::fleet::workload::{Workload, tests::STORM};

    #[test]
    fn values_have_the_compression_ratio_of_their_class() {
        let mut classes = Workload::parse(STORM).unwrap().item_classes;
        classes.extend([1.0, 1.2, 6.0].map(|compression_ratio| ItemClass { compression_ratio, ..classes[3].clone() }));
        for class in classes {
            let ratio = ValueGenerator::calibrate(&class).measure_ratio(&mut derive_rng(7, "test", 0));
            assert!((ratio / class.compression_ratio - 1.0).abs() < 0.04, "{class:?} has ratio {ratio}");
        }
    }

    #[test]
    fn keys_are_distinct_and_have_a_fixed_length() {
        for class_name in ["a", "twenty_three_characters"] {
            let keys: HashSet<String> = (0..10_000).map(|index| format_key(class_name, index)).collect();
            assert_eq!(keys.len(), 10_000);
            assert!(keys.iter().all(|key| key.len() == KEY_BYTES && key.starts_with(&format!("{class_name}/"))));
        }
    }

    #[test]
    fn rewrite_changes_at_most_its_share() {
        let generator = ValueGenerator::calibrate(&Workload::parse(STORM).unwrap().item_classes[0]);
        let value = generator.rewrite_value(&mut derive_rng(7, "test", 0), &[0; 1000], 0.1);
        assert_eq!((value.len(), value.iter().filter(|&&byte| byte != 0).count()), (1000, 100));
    }
}
