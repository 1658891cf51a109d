//! Chooses keys by popularity among those that are live on one device.

use homestate_core::{ActorId, Version, knowledge::VersionVector};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::fleet::random::{Rng, draw_zipf_rank};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemId {
    pub class_index: usize,
    pub key_index: u32,
}

/// Every insertion of a household.
#[derive(Default, Serialize, Deserialize)]
pub struct Insertions {
    next_key_index: u32,
    /// Each actor's insertions with their sequences, in the order of recording.
    by_actor: Vec<(ActorId, Vec<(u64, ItemId)>)>,
}

impl Insertions {
    pub fn allocate_item(&mut self, class_index: usize) -> ItemId {
        self.next_key_index += 1;
        ItemId { class_index, key_index: self.next_key_index - 1 }
    }

    /// Returns each actor's latest insertion.
    pub fn list_latest(&self) -> Vec<ItemId> {
        self.by_actor.iter().filter_map(|(_, items)| Some(items.last()?.1)).collect()
    }

    pub fn record_insertion(&mut self, version: Version, item: ItemId) {
        match self.by_actor.iter_mut().find(|(actor, _)| *actor == version.actor) {
            Some((_, items)) => items.push((version.sequence, item)),
            None => self.by_actor.push((version.actor, vec![(version.sequence, item)])),
        }
    }
}

/// The keys that one device has received and not yet found absent. The oldest is the most popular,
/// so the devices of a household agree on the hot keys.
#[derive(Default, Serialize, Deserialize)]
pub struct LiveKeys {
    by_class: FxHashMap<usize, Vec<u32>>,
    /// How many of each actor's insertions are in `by_class`.
    added_counts: FxHashMap<ActorId, usize>,
}

impl LiveKeys {
    pub fn add_visible(&mut self, insertions: &Insertions, visible: &VersionVector) {
        for (actor, items) in &insertions.by_actor {
            let added_count = self.added_counts.entry(*actor).or_default();
            let visible_sequence = visible.get_sequence(*actor);
            for (_, item) in items[*added_count..].iter().take_while(|(sequence, _)| *sequence <= visible_sequence) {
                self.by_class.entry(item.class_index).or_default().push(item.key_index);
                *added_count += 1;
            }
        }
    }

    pub fn list_keys(&self, class_index: usize) -> &[u32] {
        self.by_class.get(&class_index).map_or(&[], Vec::as_slice)
    }

    pub fn draw_item(&self, rng: &mut Rng, class_index: usize, zipf_exponent: f64) -> Option<ItemId> {
        let keys = self.list_keys(class_index);
        (!keys.is_empty())
            .then(|| ItemId { class_index, key_index: keys[draw_zipf_rank(rng, keys.len(), zipf_exponent)] })
    }

    pub fn remove_keys(&mut self, class_index: usize, key_indexes: &FxHashSet<u32>) {
        self.by_class.entry(class_index).or_default().retain(|key_index| !key_indexes.contains(key_index));
    }

    pub fn remove_item(&mut self, item: ItemId) {
        let keys = self.by_class.entry(item.class_index).or_default();
        if let Some(rank) = keys.iter().position(|&key_index| key_index == item.key_index) {
            keys.remove(rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_draws_only_from_the_insertions_that_it_has_seen() {
        let (mut insertions, mut keys) = (Insertions::default(), LiveKeys::default());
        let create_version = |sequence| Version { actor: ActorId(1), sequence };
        for sequence in 1..=3 {
            let item = insertions.allocate_item(0);
            insertions.record_insertion(create_version(sequence), item);
        }
        keys.add_visible(&insertions, &[create_version(2)].into_iter().collect());
        assert_eq!(keys.list_keys(0), [0, 1]);
        keys.remove_item(ItemId { class_index: 0, key_index: 0 });
        keys.add_visible(&insertions, &[create_version(3)].into_iter().collect());
        assert_eq!(keys.list_keys(0), [1, 2]);
    }
}
