//! Numbers the actors of a batch that is being encoded.

use rustc_hash::FxHashMap;

use crate::ActorId;

/// Most batches have no more actors than this, and allocate no map.
const SCANNED_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct ActorIndex {
    count: usize,
    first_actors: [ActorId; SCANNED_COUNT],
    later_indexes: FxHashMap<ActorId, usize>,
}

impl ActorIndex {
    /// Returns the index of `actor`. A new actor gets the next index, after a call of `on_insert`.
    pub fn get_or_insert(&mut self, actor: ActorId, on_insert: impl FnOnce()) -> usize {
        let scanned = self.first_actors.iter().take(self.count).position(|known| *known == actor);
        if let Some(index) = scanned.or_else(|| self.later_indexes.get(&actor).copied()) {
            return index;
        }
        match self.first_actors.get_mut(self.count) {
            Some(slot) => *slot = actor,
            None => _ = self.later_indexes.insert(actor, self.count),
        }
        on_insert();
        self.count += 1;
        self.count - 1
    }
}
