//! The requests that a node accepts and the outputs that it produces.

use std::sync::Arc;

use bytes::Bytes;

use super::{ClusterClock, Lane, Packet, Task, WalOperation};
use crate::{
    ClusterChange, ClusterMap, ClusterStatus, CommittedEntry, Leader, NodeId, NodeReport, Priority, Result, ShardId,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Never decreases within one boot.
    pub monotonic_ms: u64,
    /// Only contributes to the median that cluster time follows.
    pub wall_ms: u64,
}

/// Chosen by the caller, and unique among its outstanding requests.
pub type RequestId = u64;

/// The methods of [`Consensus`](crate::Consensus) document these. Each gets exactly one [`Output::Reply`].
#[derive(Clone, Debug)]
pub enum Request {
    Propose {
        shard: ShardId,
        term: u64,
        data: Bytes,
        priority: Priority,
    },
    ReadBarrier {
        shard: ShardId,
        term: u64,
    },
    FindLeader {
        shard: ShardId,
    },
    ChangeCluster(ClusterChange),
    GetNodeReport,
    CheckRepairFailed {
        shard: ShardId,
        part: u64,
    },
    GetClusterStatus,
    TransferLeadership {
        shard: ShardId,
        node: NodeId,
    },
    /// Lets this node's empty disk take part in forming a cluster, until the node stops.
    Bootstrap,
    ConfirmDisk,
    RecreateGroup {
        shard: ShardId,
        first_entry: Bytes,
    },
    ConfirmTime {
        time_ms: u64,
    },
    ReportPort {
        node: NodeId,
        is_closed: bool,
    },
    ReportArchive {
        is_reachable: Option<bool>,
    },
    /// Hands over every leadership and accepts no new one. The reply comes when none is left, or after a timeout.
    Resign,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Done,
    Index(u64),
    Leader(Leader),
    Map(Arc<ClusterMap>),
    NodeReport(NodeReport),
    RepairFailed(bool),
    ArchiveUnreachable(bool),
    ClusterStatus(Box<ClusterStatus>),
    Shards(Vec<ShardId>),
}

/// A driver handles outputs in order. A packet is output only once everything that it depends on is durable.
#[derive(Debug)]
pub enum Output {
    Send {
        to: NodeId,
        lane: Lane,
        packet: Packet,
    },
    /// The node has been unreachable for a while, so the connections to it may be stuck.
    Reconnect(NodeId),
    /// Make the operations durable, each atomically and in order, then call `complete_write`. One write is
    /// outstanding at a time. Retry a failed write; the node treats the delay as a slow disk.
    Write(Vec<WalOperation>),
    /// Apply before any later task, change of a leader, or reply that may depend on the shard. On an error call
    /// `report_apply_failure`, at the latest before the next task completes.
    Apply {
        shard: ShardId,
        entries: Vec<CommittedEntry>,
    },
    Task(Task),
    Reply {
        request_id: RequestId,
        result: Result<Reply>,
    },
    /// This node is named only once it has applied all entries of earlier terms.
    LeaderChanged {
        shard: ShardId,
        leader: Option<Leader>,
    },
    MapChanged(Arc<ClusterMap>),
    ClockChanged(ClusterClock),
    /// The node is superseded, for this reason. Handle no further output, and end it.
    Stop(String),
}
