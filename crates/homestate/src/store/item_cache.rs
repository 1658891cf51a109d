//! Recently read items, and listings of system items such as the budgets, which every step of a
//! session consults. A hit needs no SQL statement and no decompression. Each change to the index
//! invalidates what it affects.
//!
//! The cache is small, and grows only while the application reads again what it has evicted, as it does when it plans
//! many large actions.

use std::cell::RefCell;

use homestate_core::{item::Item, system::is_system_key};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::documents::DocumentCache;

/// The allocator's and the map's share of one item.
const ITEM_OVERHEAD_BYTES: usize = 96;
/// A full cache evicts one item in this many. An entry may take as large a share of the capacity.
const EVICTION_DIVISOR: usize = 8;
const MAX_GROWTH_FACTOR: usize = 32;
const EVICTED_KEY_SLOT_COUNT: usize = 1 << 15;
/// The cache returns to its initial capacity after an interval with fewer reads of user items than this.
const MIN_READS_PER_INTERVAL: usize = 1000;
const SHRINK_INTERVAL_MS: u64 = 30_000;

/// The fingerprints of recently evicted keys. It takes no memory before the first eviction.
#[derive(Debug, Default)]
struct EvictedKeys(Vec<u16>);

impl EvictedKeys {
    /// Returns the index and the fingerprint, which is not 0.
    fn compute_slot(key: &str) -> (usize, u16) {
        let hash = xxh3_64(key.as_bytes());
        (hash as usize % EVICTED_KEY_SLOT_COUNT, (hash >> 48) as u16 | 1)
    }

    fn insert(&mut self, key: &str) {
        let (index, fingerprint) = Self::compute_slot(key);
        self.0.resize(EVICTED_KEY_SLOT_COUNT, 0);
        self.0[index] = fingerprint;
    }

    fn remove(&mut self, key: &str) -> bool {
        let (index, fingerprint) = Self::compute_slot(key);
        self.0.get_mut(index).filter(|slot| **slot == fingerprint).map(std::mem::take).is_some()
    }
}

/// The default has no capacity.
#[derive(Debug, Default)]
pub(super) struct ItemCache {
    /// Absent items included.
    items: FxHashMap<Box<str>, Item>,
    /// Complete listings, with their prefixes.
    listings: Vec<(String, Vec<Item>)>,
    /// Prefixes of system keys, each with whether an item under it is present.
    presences: Vec<(&'static str, bool)>,
    pub documents: RefCell<DocumentCache>,
    byte_count: usize,
    capacity_bytes: usize,
    initial_capacity_bytes: usize,
    evicted_keys: EvictedKeys,
    /// Since `interval_start_ms`.
    user_read_count: usize,
    interval_start_ms: i64,
}

fn count_bytes(key: &str, items: &[Item]) -> usize {
    let count_item_bytes = |item: &Item| {
        let value_bytes: usize = item.iter_values().map(|value| value.len()).sum();
        size_of::<Item>() + item.key.len() + size_of_val(&item.versions[..]) + value_bytes
    };
    ITEM_OVERHEAD_BYTES + key.len() + items.iter().map(count_item_bytes).sum::<usize>()
}

impl ItemCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, initial_capacity_bytes: capacity_bytes, ..Self::default() }
    }

    pub fn get_item(&mut self, key: &str) -> Option<&Item> {
        self.user_read_count += usize::from(!is_system_key(key));
        self.items.get(key)
    }

    pub fn find_system_item(&self, key: &str) -> Option<&Item> {
        self.items.get(key).filter(|_| is_system_key(key))
    }

    pub fn get_listing(&self, prefix: &str) -> Option<&[Item]> {
        self.listings.iter().find(|(listed_prefix, _)| listed_prefix == prefix).map(|(_, items)| &items[..])
    }

    /// Returns `None` unless it is known whether an item under `prefix` is present.
    pub fn get_presence(&self, prefix: &str) -> Option<bool> {
        self.presences.iter().find(|(known, _)| *known == prefix).map(|(_, is_present)| *is_present)
    }

    pub fn insert_presence(&mut self, prefix: &'static str, is_present: bool) {
        self.presences.push((prefix, is_present));
    }

    /// Reports whether this is the writer's cache. That of another connection lasts for one transaction.
    pub fn has_capacity(&self) -> bool {
        self.capacity_bytes > 0
    }

    /// The item is not cached yet.
    pub fn insert_item(&mut self, item: &Item) {
        let byte_count = count_bytes(&item.key, std::slice::from_ref(item));
        if self.evicted_keys.remove(&item.key) {
            // Room for this item, and for one that is read once between its reads.
            self.capacity_bytes =
                (self.capacity_bytes + 2 * byte_count).min(self.initial_capacity_bytes * MAX_GROWTH_FACTOR);
        }
        if self.reserve_bytes(byte_count) {
            self.items.insert(item.key.as_str().into(), item.clone());
        }
    }

    /// Ignores a prefix of user keys: each write would have to be compared with it.
    pub fn insert_listing(&mut self, prefix: &str, items: &[Item]) {
        if is_system_key(prefix) && self.reserve_bytes(count_bytes(prefix, items)) {
            self.listings.push((prefix.to_owned(), items.to_vec()));
        }
    }

    /// Returns whether an entry of `byte_count` is to be cached. Eviction follows the order of the hashes.
    fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        if byte_count > self.capacity_bytes / EVICTION_DIVISOR {
            return false;
        }
        while self.byte_count + byte_count > self.capacity_bytes {
            let mut index = 0;
            self.items.retain(|key, _| {
                index += 1;
                let is_evicted = index % EVICTION_DIVISOR == 1;
                if is_evicted {
                    self.evicted_keys.insert(key);
                }
                !is_evicted
            });
            self.listings.clear();
            self.byte_count = self.items.iter().map(|(key, item)| count_bytes(key, std::slice::from_ref(item))).sum();
        }
        self.byte_count += byte_count;
        true
    }

    pub fn invalidate_key(&mut self, key: &str) {
        self.byte_count -= self.items.remove(key).map_or(0, |item| count_bytes(key, &[item]));
        if is_system_key(key) {
            self.presences.retain(|(prefix, _)| !key.starts_with(prefix));
            for (prefix, items) in self.listings.extract_if(.., |(prefix, _)| key.starts_with(prefix.as_str())) {
                self.byte_count -= count_bytes(&prefix, &items);
            }
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.initial_capacity_bytes);
    }

    /// Releases the memory of a cache that has grown and is now rarely read.
    pub fn shrink_if_idle(&mut self, now_ms: i64) {
        if now_ms.abs_diff(self.interval_start_ms) < SHRINK_INTERVAL_MS {
            return;
        }
        if self.capacity_bytes > self.initial_capacity_bytes && self.user_read_count < MIN_READS_PER_INTERVAL {
            self.clear();
        }
        (self.interval_start_ms, self.user_read_count) = (now_ms, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_stays_within_its_capacity_and_mostly_full() {
        let mut cache = ItemCache::new(64 << 10);
        for index in 0..5000 {
            cache.insert_item(&Item::new(format!("{index:04}"), Vec::new()));
            cache.invalidate_key(&format!("{:04}", index / 2));
        }
        let item_bytes = count_bytes("0000", &[Item::new("0000", Vec::new())]);
        assert_eq!(cache.byte_count, cache.items.len() * item_bytes);
        assert!((48 << 10..=64 << 10).contains(&cache.byte_count), "{}", cache.byte_count);
    }

    /// Returns the number of misses.
    fn read_items(cache: &mut ItemCache, item_count: usize) -> usize {
        let mut miss_count = 0;
        for key in (0..item_count).map(|index| format!("{index:05}")) {
            if cache.get_item(&key).is_none() {
                cache.insert_item(&Item::new(key, Vec::new()));
                miss_count += 1;
            }
        }
        miss_count
    }

    #[test]
    fn the_cache_grows_for_repeated_reads_up_to_its_limit_and_shrinks_after_them() {
        let mut cache = ItemCache::new(64 << 10);
        let miss_counts = [(); 4].map(|()| read_items(&mut cache, 5000));
        assert!(miss_counts[0] == 5000 && miss_counts[3] < 50, "{miss_counts:?}");
        (0..3).for_each(|_| _ = read_items(&mut cache, 20_000));
        cache.shrink_if_idle(30_000);
        cache.shrink_if_idle(59_000);
        assert!((1 << 20..=2 << 20).contains(&cache.byte_count), "{}", cache.byte_count);
        cache.shrink_if_idle(60_000);
        assert_eq!((cache.byte_count, cache.capacity_bytes), (0, 64 << 10));
    }

    #[test]
    fn a_change_invalidates_the_listings_of_its_prefixes() {
        let mut cache = ItemCache::new(64 << 10);
        let prefixes = ["\0a", "\0a/", "\0b/"];
        prefixes.iter().for_each(|prefix| cache.insert_listing(prefix, &[]));
        cache.invalidate_key("\0a/1");
        assert_eq!(prefixes.map(|prefix| cache.get_listing(prefix).is_some()), [false, false, true]);
    }
}
