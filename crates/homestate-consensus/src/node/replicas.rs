//! A node's replicas, and what remains of those that were removed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut},
};

use super::{
    Membership, Message, Output, SnapshotHeader, Task, Tombstone, context::Context, replica::Replica,
    shard_set::ShardSet, snapshot::SnapshotReceiver,
};
use crate::ShardId;

#[derive(Default)]
pub(super) struct Replicas {
    pub by_shard: BTreeMap<ShardId, Replica>,
    pub tombstones: BTreeMap<ShardId, Tombstone>,
    pub orphans: BTreeSet<ShardId>,
    /// Removed replicas whose data remains, each with the write that holds its tombstone.
    pub pending_removals: BTreeMap<ShardId, u64>,
    /// The shards below this have been checked for orphans.
    pub scanned_shard_count: u32,
    /// Replicas that have had an input since the last flush.
    pub dirty_shards: ShardSet,
    /// Replicas that need ticks.
    pub active_shards: ShardSet,
    /// Replicas that wait for a WAL write.
    pub writing_shards: ShardSet,
}

impl Deref for Replicas {
    type Target = BTreeMap<ShardId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.by_shard
    }
}

impl DerefMut for Replicas {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.by_shard
    }
}

impl Replicas {
    pub fn activate_all(&mut self) {
        self.active_shards.extend(self.by_shard.keys().copied());
    }

    pub fn has_full_replica(&self, shard: ShardId) -> bool {
        self.get(&shard).is_some_and(|replica| !replica.is_witness)
    }

    /// Changes a replica, and schedules its processing and its next tick.
    pub fn update<T>(
        &mut self,
        shard: ShardId,
        context: &mut Context,
        update: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> Option<T> {
        let replica = self.by_shard.get_mut(&shard)?;
        self.dirty_shards.insert(shard);
        self.active_shards.insert(shard);
        Some(update(replica, context))
    }

    pub fn get_local_term(&self, shard: ShardId) -> u64 {
        let tombstone_term = || self.tombstones.get(&shard).map_or(0, |tombstone| tombstone.term);
        self.get(&shard).map_or_else(tombstone_term, Replica::get_term)
    }

    /// Deletes the data of each replica whose tombstone is durable. After a power loss before that, the others may
    /// no longer know that the removal was committed, and then need this replica's vote.
    pub fn complete_removals(&mut self, receiver: &SnapshotReceiver, context: &mut Context) {
        let durable_sequence = context.wal.durable_sequence;
        for (shard, _) in self.pending_removals.extract_if(.., |_, sequence| *sequence <= durable_sequence) {
            if self.by_shard.contains_key(&shard) || receiver.is_receiving(shard) {
                // A snapshot replaces the data. If it fails, the data is removed as an orphan's.
                self.orphans.insert(shard);
            } else {
                context.outputs.push(Output::Task(Task::RemoveShard { shard }));
            }
        }
    }

    /// An orphan is state machine data with no replica, left by a crash during an installation or a removal, or by
    /// the loss of the WAL. It may be the last copy, so it is kept until a leader is found that does not need it.
    pub fn query_orphans(&mut self, has_stored_data: &dyn Fn(ShardId) -> bool, context: &mut Context) {
        let shard_count = context.map.shard_count;
        let unscanned = std::mem::replace(&mut self.scanned_shard_count, shard_count)..shard_count;
        self.orphans.extend(unscanned.filter(|shard| has_stored_data(*shard)));
        self.orphans.retain(|shard| self.by_shard.get(shard).is_none_or(|replica| replica.is_witness));
        for &shard in &self.orphans {
            for node in context.get_targets(shard) {
                context.send(node, Message::Query { shard, nonce: 1 });
            }
        }
    }

    pub fn remove_orphan(
        &mut self,
        shard: ShardId,
        membership: &Membership,
        receiver: &SnapshotReceiver,
        context: &mut Context,
    ) {
        let is_unneeded = membership.find_member(context.node).is_none_or(|member| membership.is_witness(member))
            && !self.has_full_replica(shard)
            && !receiver.is_receiving(shard);
        if is_unneeded && self.orphans.remove(&shard) {
            context.outputs.push(Output::Task(Task::RemoveShard { shard }));
        }
    }

    /// `Some(true)` if the snapshot is needed, `Some(false)` if the log has it, and `None` if it is obsolete.
    pub fn evaluate_snapshot(&self, header: &SnapshotHeader) -> Option<bool> {
        let Some(replica) = self.get(&header.shard) else {
            let tombstone = self.tombstones.get(&header.shard);
            return tombstone
                .is_none_or(|tombstone| !tombstone.membership.has_retired(header.recipient))
                .then_some(true);
        };
        if replica.id > header.recipient || replica.get_term() > header.leader_term {
            return None;
        }
        let (raft, position) = (&replica.raft, header.position);
        if replica.id == header.recipient && replica.is_damaged {
            // A damaged voter must not lose its acknowledged entries under the same id.
            let local = replica.get_state().membership;
            let latest = if header.membership.version > local.version { &header.membership } else { &local };
            return (!latest.voters.contains(&replica.id) || header.rebuilds_voter).then_some(true);
        }
        Some(
            replica.id < header.recipient
                || position.index > raft.get_commit_index() && !raft.contains_position(position),
        )
    }
}
