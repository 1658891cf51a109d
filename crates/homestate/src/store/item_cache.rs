//! Recently read items, and listings of system items such as the budgets, which every step of a
//! session consults. A hit needs no SQL statement and no decompression. Each change to the index
//! invalidates what it affects.

use homestate_core::{item::Item, system::is_system_key};
use rustc_hash::FxHashMap;

/// The allocator's and the map's share of one item.
const ITEM_OVERHEAD_BYTES: usize = 96;
/// A full cache evicts one item in this many. An entry may take as large a share of the capacity.
const EVICTION_DIVISOR: usize = 8;

/// The default has no capacity.
#[derive(Debug, Default)]
pub(super) struct ItemCache {
    /// Absent items included.
    items: FxHashMap<Box<str>, Item>,
    /// Complete listings, with their prefixes.
    listings: Vec<(String, Vec<Item>)>,
    byte_count: usize,
    capacity_bytes: usize,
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
        Self { capacity_bytes, ..Self::default() }
    }

    pub fn get_item(&self, key: &str) -> Option<&Item> {
        self.items.get(key)
    }

    pub fn get_listing(&self, prefix: &str) -> Option<&[Item]> {
        self.listings.iter().find(|(listed_prefix, _)| listed_prefix == prefix).map(|(_, items)| &items[..])
    }

    /// The item is not cached yet.
    pub fn insert_item(&mut self, item: &Item) {
        if self.reserve_bytes(count_bytes(&item.key, std::slice::from_ref(item))) {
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
            self.items.retain(|_, _| {
                index += 1;
                index % EVICTION_DIVISOR != 1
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
            for (prefix, items) in self.listings.extract_if(.., |(prefix, _)| key.starts_with(prefix.as_str())) {
                self.byte_count -= count_bytes(&prefix, &items);
            }
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.capacity_bytes);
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

    #[test]
    fn a_change_invalidates_the_listings_of_its_prefixes() {
        let mut cache = ItemCache::new(64 << 10);
        let prefixes = ["\0a", "\0a/", "\0b/"];
        prefixes.iter().for_each(|prefix| cache.insert_listing(prefix, &[]));
        cache.invalidate_key("\0a/1");
        assert_eq!(prefixes.map(|prefix| cache.get_listing(prefix).is_some()), [false, false, true]);
    }
}
