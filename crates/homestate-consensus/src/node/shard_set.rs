//! A set of shards that is filled and emptied at each batch of inputs, without allocating.

use std::collections::VecDeque;

use crate::ShardId;

/// Sorted, so that the order of processing does not depend on that of the inputs.
#[derive(Default)]
pub(super) struct ShardSet(VecDeque<ShardId>);

impl ShardSet {
    pub fn insert(&mut self, shard: ShardId) {
        if let Err(index) = self.0.binary_search(&shard) {
            self.0.insert(index, shard);
        }
    }

    pub fn extend(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        shards.into_iter().for_each(|shard| self.insert(shard));
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().copied()
    }

    pub fn pop_first(&mut self) -> Option<ShardId> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
