//! The few small system items that nearly every request reads, kept from one round to the next.

use crate::{Cursor, escrow::BUDGET_PREFIX, item::Item, system::is_system_key};

/// With [`MAX_VALUE_BYTES`], it bounds the memory of an idle household.
const MAX_ITEM_COUNT: usize = 12;
const MAX_VALUE_BYTES: usize = 2048;

/// Shows the items as the round in progress does, its own writes included. Absent items are cached too.
#[derive(Debug, Default)]
pub(super) struct ItemCache {
    /// Between rounds: the end of the log for which `items` are valid.
    pub head: Cursor,
    items: Vec<Item>,
}

impl ItemCache {
    /// Reports whether `key` is a ledger, or a system item of which a household has one.
    pub fn is_cacheable(key: &str) -> bool {
        is_system_key(key) && (!key.contains('/') || key.starts_with(BUDGET_PREFIX))
    }

    pub fn get_item(&self, key: &str) -> Option<&Item> {
        self.items.iter().find(|item| item.key == key)
    }

    pub fn take_item(&mut self, key: &str) -> Option<Item> {
        self.items.iter().position(|item| item.key == key).map(|index| self.items.remove(index))
    }

    /// Evicts the oldest item if the cache is full. `item` is not cached yet.
    pub fn insert_item(&mut self, item: Item) {
        if item.iter_values().map(|value| value.len()).sum::<usize>() <= MAX_VALUE_BYTES {
            if self.items.len() == MAX_ITEM_COUNT {
                self.items.remove(0);
            }
            self.items.push(item);
        }
    }

    pub fn clear(&mut self) {
        self.items.clear();
    }
}
