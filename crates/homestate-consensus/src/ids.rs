//! Identifiers and the small value types that both layers use.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A node, from 1 to `u32::MAX`. The id survives the loss of the node's disk.
pub type NodeId = u64;

/// A Raft group. Data shards are `0..shard_count`.
pub type ShardId = u32;

/// The group that replicates the [`ClusterMap`](crate::ClusterMap). It never reaches the state machine.
pub const METADATA_SHARD: ShardId = ShardId::MAX;

/// A member of one Raft group: its node, and the membership version that added it.
/// A node that loses its copy of a shard rejoins under a new id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    pub fn new(node: NodeId, membership_version: u32) -> Self {
        Self(u64::from(membership_version) << 32 | node)
    }

    pub fn get_node(self) -> NodeId {
        self.0 & u64::from(u32::MAX)
    }

    pub fn get_membership_version(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.get_node(), self.get_membership_version())
    }
}

/// The leader of a shard in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub node: NodeId,
    pub term: u64,
}

/// The admission class of a proposal. Proposals of different classes may be reordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Enters the log at once.
    Interactive,
    /// As `Interactive`, but on a moderately busy node it waits some milliseconds for other entries to share its WAL sync.
    /// Any other proposal or barrier ends that wait.
    Deferrable,
    /// Waits while [`Options::max_bulk_bytes`](crate::Options) of bulk entries are uncommitted.
    Bulk,
}
