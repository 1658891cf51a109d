//! The few small system items that nearly every request reads, kept from one round to the next.

use bytes::Bytes;
use homestate_core::{
    Cursor, Position, Result, batch::WriteHeader, escrow::BUDGET_PREFIX, item::Item, system::is_system_key,
};

/// With [`MAX_VALUE_BYTES`], it bounds the memory of an idle household.
const MAX_ITEM_COUNT: usize = 12;
const MAX_VALUE_BYTES: usize = 2048;

/// Shows the items as the round in progress does, its own writes included. Absent items are cached too.
#[derive(Debug, Default)]
pub(super) struct ItemCache {
    /// Between rounds: the end of the log for which `items` are valid.
    pub head: Cursor,
    items: Vec<Item>,
    /// Prefixes, each with whether an item under it was present. A write under one removes it.
    prefixes: Vec<(&'static str, bool)>,
}

impl ItemCache {
    /// Reports whether `key` is a ledger, or a system item of which a household has one.
    pub fn is_cacheable(key: &str) -> bool {
        is_system_key(key) && (!key.contains('/') || key.starts_with(BUDGET_PREFIX))
    }

    pub fn get_item(&self, key: &str) -> Option<&Item> {
        self.items.iter().find(|item| item.key == key)
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &Item> {
        self.items.iter()
    }

    pub fn get_presence(&self, prefix: &str) -> Option<bool> {
        self.prefixes.iter().find(|(known, _)| *known == prefix).map(|(_, is_present)| *is_present)
    }

    pub fn set_presence(&mut self, prefix: &'static str, is_present: bool) {
        self.prefixes.reserve_exact(1);
        self.prefixes.push((prefix, is_present));
    }

    /// Forgets whatever a write to `key` may change.
    pub fn forget_key(&mut self, key: &str) {
        self.items.retain(|item| item.key != key);
        self.prefixes.retain(|(prefix, _)| !key.starts_with(prefix));
    }

    /// Applies a write at `position`, whose `value` is empty unless it is a put.
    pub fn apply_write(&mut self, header: &WriteHeader<'_>, position: Position, value: &Bytes) -> Result<()> {
        self.prefixes.retain(|(prefix, _)| !header.key.starts_with(prefix));
        let Some(item) = self.items.iter_mut().find(|item| item.key == header.key) else { return Ok(()) };
        header.apply_to(&mut item.versions, Some(position), || Ok(value.clone()))?;
        item.versions.sort_unstable_by_key(|live| live.version);
        if !is_small(item) {
            self.forget_key(header.key);
        }
        Ok(())
    }

    /// Evicts the oldest item if the cache is full. `item` is not cached yet.
    pub fn insert_item(&mut self, item: Item) {
        if is_small(&item) {
            if self.items.len() == MAX_ITEM_COUNT {
                self.items.remove(0);
            }
            self.items.push(item);
        }
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.prefixes.clear();
    }
}

fn is_small(item: &Item) -> bool {
    item.iter_values().map(|value| value.len()).sum::<usize>() <= MAX_VALUE_BYTES
}

#[cfg(test)]
mod tests {
    use homestate_core::{
        DeviceId, EpochId,
        memory_log::MemoryLog,
        system::{self, SystemKey},
        view::ItemView,
    };

    use crate::overlay::Overlay;

    /// Only a listing would show that the prefix is empty, and it loads each key that the round has written.
    #[test]
    fn prefix_that_a_round_has_written_is_listed_only_by_the_next_round() {
        const PREFIX: &str = SystemKey::SuccessWrites.get_prefix();
        let (mut log, key) = (MemoryLog::default(), format!("{PREFIX}0"));
        let mut overlay = Overlay::new(&mut log, EpochId(1), 0).unwrap();
        assert!(!overlay.may_have_items(PREFIX).unwrap());
        overlay.run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, &key, &true)).unwrap();
        assert!(overlay.may_have_items(PREFIX).unwrap());
        overlay.run_transaction(DeviceId::CLOUD, |overlay| system::delete_value(overlay, &key)).unwrap();
        assert!(overlay.may_have_items(PREFIX).unwrap());

        let (cache, append) = (overlay.take_item_cache().unwrap(), overlay.finish().unwrap());
        assert!(log.apply(&append).unwrap());
        let mut overlay = Overlay::new(&mut log, EpochId(1), 0).unwrap();
        overlay.set_item_cache(cache);
        assert!(!overlay.may_have_items(PREFIX).unwrap());
    }
}
