//! Errors of the consensus API.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request had no effect.
    #[error("this node is not the leader of shard {shard} in the requested term")]
    NotLeader { shard: ShardId },
    /// The entry is in the log and may still commit under another leader.
    #[error("this node lost the leadership of shard {shard} before the entry committed; the outcome is unknown")]
    OutcomeUnknown { shard: ShardId },
    /// The request had no effect.
    #[error("the proposal queue of shard {shard} is full")]
    Overloaded { shard: ShardId },
    #[error("the entry has {length} bytes; the allowed range is 1 to {limit}")]
    InvalidEntryLength { length: usize, limit: usize },
    #[error("shard {shard} does not exist")]
    UnknownShard { shard: ShardId },
    #[error("node {node} is not a voter of shard {shard}")]
    NotVoter { shard: ShardId, node: NodeId },
    #[error("invalid cluster change: {0}")]
    InvalidChange(String),
    #[error("invalid consensus configuration: {0}")]
    InvalidConfig(String),
    #[error("timed out waiting for {0}")]
    Timeout(String),
    #[error("write-ahead log: {0}")]
    Wal(String),
    #[error("entry {index} of shard {shard} is missing from the write-ahead log, or has the wrong checksum")]
    DamagedEntry { shard: ShardId, index: u64 },
    #[error("peer transport: {0}")]
    Transport(String),
    /// A proposal that gets this error may still commit.
    #[error("consensus has stopped on this node")]
    Stopped,
}
