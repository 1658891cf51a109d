//! Keeps the values of the items that a sequence of pages will reach next.
//!
//! Items that were written in random order are spread over all records, so each page alone would decompress most of
//! the household. Like the kernel's read-ahead, the window grows while each page continues the previous one.

use homestate_core::Position;
use rustc_hash::FxHashMap;

use crate::index::versions::{Payload, StoredVersion, Versions};

const GROWTH_FACTOR: usize = 8;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// Filling a window may decompress the whole household while other queries wait, so a larger one gets none.
pub const MAX_HOUSEHOLD_BYTES: u64 = 16 * MAX_WINDOW_BYTES as u64;

#[derive(Default)]
pub struct ReadAhead {
    /// The first and the last key of the window.
    keys: Option<(String, String)>,
    payloads: FxHashMap<Position, Payload>,
    pub memory_bytes: usize,
}

pub fn get_item_bytes(key: &str, versions: &[StoredVersion]) -> usize {
    key.len() + versions.iter().map(|stored| 2 * size_of::<Payload>() + stored.value_length as usize).sum::<usize>()
}

impl ReadAhead {
    /// `items` are in key order, and have their payloads.
    pub fn new(items: &[(String, Versions)]) -> Self {
        let versions = items.iter().flat_map(|(_, versions)| versions);
        Self {
            keys: items.first().zip(items.last()).map(|(first, last)| (first.0.clone(), last.0.clone())),
            payloads: versions.filter_map(|stored| Some((stored.position, *stored.payload.clone()?))).collect(),
            memory_bytes: items.iter().map(|(key, versions)| get_item_bytes(key, versions)).sum(),
        }
    }

    pub fn contains_key(&self, key: &str) -> bool {
        self.keys.as_ref().is_some_and(|(first, last)| (first.as_str()..=last.as_str()).contains(&key))
    }

    pub fn get_next_window_bytes(&self) -> usize {
        MAX_WINDOW_BYTES.min(self.memory_bytes * GROWTH_FACTOR)
    }

    pub fn copy_payloads(&self, items: &mut [(String, Versions)]) {
        for stored in items.iter_mut().flat_map(|(_, versions)| versions) {
            stored.payload = self.payloads.get(&stored.position).cloned().map(Box::new);
        }
    }
}
