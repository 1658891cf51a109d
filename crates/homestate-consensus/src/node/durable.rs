//! What a node stores in its WAL, and what it gets back at a start.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LogPosition, Membership};
use crate::{ClusterMap, ReplicaId, Result, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    /// `data` is an encoded [`Membership`].
    pub is_membership: bool,
    #[serde(with = "homestate_net::shared_bytes")]
    pub data: Bytes,
}

impl LogEntry {
    pub fn summarize(&self) -> EntrySummary {
        EntrySummary { term: self.position.term, length: self.data.len() as u32, is_membership: self.is_membership }
    }
}

/// An entry without its payload, which [`LogReader`] provides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntrySummary {
    pub term: u64,
    pub length: u32,
    pub is_membership: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub replica: ReplicaId,
    pub term: u64,
    pub vote: u64,
    pub commit_index: u64,
    /// The last entry that is no longer in the log.
    pub truncated: LogPosition,
    /// Committed, and at least as new as any membership entry up to `truncated`.
    pub membership: Membership,
}

/// What remains of a removed replica. It leads a peer with an old disk to the current members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub term: u64,
    /// The last entry that the replica knew to be committed. No other replica may know that.
    pub commit_position: LogPosition,
    /// A committed membership without the replica.
    pub membership: Membership,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WalOperation {
    /// Replaces the record and drops the entries up to `record.truncated`. `entries` replace all entries from
    /// their first index on. `is_reset` first drops everything stored for the shard, a tombstone included.
    Update {
        shard: ShardId,
        is_reset: bool,
        record: ReplicaRecord,
        entries: Vec<LogEntry>,
    },
    /// Replaces everything stored for the shard.
    Remove {
        shard: ShardId,
        tombstone: Tombstone,
    },
    SetMap(Arc<ClusterMap>),
    /// Cluster time, in Unix milliseconds.
    SetTime(u64),
    /// An `Update` of a stored replica in whose record only `commit_index` has changed.
    Append {
        shard: ShardId,
        commit_index: u64,
        entries: Vec<LogEntry>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredReplica {
    pub record: ReplicaRecord,
    /// The entries that follow `record.truncated`.
    pub entries: Vec<EntrySummary>,
}

/// The result of every durable [`WalOperation`]. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredState {
    pub map: Option<Arc<ClusterMap>>,
    pub time_ms: Option<u64>,
    pub replicas: BTreeMap<ShardId, StoredReplica>,
    pub tombstones: BTreeMap<ShardId, Tombstone>,
}

/// Reads durable entries: at a start, and for a follower that is behind the entries in memory.
pub trait LogReader: Send + Sync {
    /// Returns the payload of one entry. Only [`DamagedEntry`](crate::Error::DamagedEntry) is permanent.
    fn read_payload(&self, shard: ShardId, index: u64) -> Result<Bytes>;

    /// Returns, by shard, the last entry that the WAL has failed to relocate since the previous call. It frees no
    /// space until the log is truncated past them.
    fn take_damaged_entries(&self) -> BTreeMap<ShardId, u64> {
        BTreeMap::new()
    }
}

pub(super) fn encode_payload(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("memberships and cluster maps are serializable").into()
}
