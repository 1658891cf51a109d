//! Recreates a group that has lost its quorum for good, at the operator's request.
//!
//! This node becomes the only voter, with its own log or an empty one, so committed entries may be lost and
//! uncommitted ones kept. The caller's first entry tells the state machine so before anything else can be proposed. The
//! group then grows to its placement as usual, and a former member that returns learns that it was removed.

use bytes::Bytes;

use super::{
    LogEntry, LogPosition, Membership, Node, ReplicaRecord, context::Context, recovery::Recovery, replica::Replica,
};
use crate::{Error, METADATA_SHARD, ReplicaId, Result, ShardId};

/// How far the lost replicas' terms and membership versions may be ahead of those that this node knows.
const UNKNOWN_CHANGE_COUNT: u32 = 1 << 12;

impl Node {
    /// `first_entry` is ignored for the metadata group, which continues from this node's map.
    pub(super) fn recreate_group(&mut self, shard: ShardId, first_entry: Bytes) -> Result<()> {
        if !self.context.map.contains_shard(shard) {
            return Err(Error::UnknownShard { shard });
        }
        let replica = self.replicas.get(&shard);
        let has_unusable_data = replica.is_some_and(|replica| !replica.has_usable_state())
            || replica.is_none() && (self.orphans.contains(&shard) || self.pending_removals.contains_key(&shard))
            || self.snapshots.is_receiving(shard);
        if has_unusable_data {
            return Err(Error::InvalidChange(format!("this node's copy of shard {shard} is damaged or incomplete")));
        }
        // A node without a replica knows nothing of the group's history, so the clock gives a lower bound too.
        let wall_ms = self.context.time.wall_ms;
        let term = wall_ms.max(self.get_local_term(shard) + u64::from(UNKNOWN_CHANGE_COUNT));
        let known_membership = replica.map(|replica| &replica.membership);
        let known_membership = known_membership.or(self.tombstones.get(&shard).map(|tombstone| &tombstone.membership));
        let version = known_membership.map_or(0, |membership| membership.version) + UNKNOWN_CHANGE_COUNT;
        let version = version.max((wall_ms / 1_000).min(u64::from(u32::MAX - (1 << 24))) as u32);
        if replica.is_none() {
            let id = ReplicaId::new(self.context.node, version);
            let record = ReplicaRecord {
                replica: id,
                term,
                vote: 0,
                commit_index: 0,
                truncated: LogPosition::default(),
                membership: Membership { version, voters: vec![id], ..Membership::new(&[]) },
            };
            self.tombstones.remove(&shard);
            self.bootstraps.remove(&shard);
            self.replicas.insert(shard, Replica::create(shard, record, &mut self.context));
        }
        tracing::warn!(shard, term, "recreating the group with this node as its only voter");
        self.update_replica(shard, |replica, context| replica.become_sole_voter(term, version, first_entry, context));
        Ok(())
    }
}

impl Replica {
    /// The membership and `first_entry` go to the WAL in one operation.
    fn become_sole_voter(&mut self, term: u64, version: u32, first_entry: Bytes, context: &mut Context) {
        self.step_down(term, context);
        let position = self.membership.position;
        let membership = Membership { version, position, voters: vec![self.id], ..Membership::new(&[]) };
        self.raft.change_members(&self.membership, &membership);
        self.membership = membership;
        let position = self.raft.get_next_position();
        let data = if self.shard == METADATA_SHARD { Bytes::new() } else { first_entry };
        self.raft.force_entry(LogEntry { position, is_membership: false, data });
        (self.needs_write, context.has_membership_change) = (true, true);
        // The replies of the former members, and the log floor that they set, no longer count.
        self.recovery = Recovery::new(context);
        self.tick_recovery(context);
    }
}
