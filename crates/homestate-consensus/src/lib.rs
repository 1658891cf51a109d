//! Multi-Raft for one node: replication, recovery, placement and the cluster map.
//!
//! The crate replicates opaque entries and has two layers:
//! - [`node::Node`] is the protocol. It has no I/O, clock or randomness of its own.
//! - [`Consensus`] drives a `Node` with a write-ahead log (WAL), peer connections and a [`StateMachine`].

mod cluster_map;
mod driver;
mod error;
mod ids;
mod incarnation;
mod map_commands;
mod map_records;
pub mod memory;
pub mod node;
mod options;
mod peer_filter;
pub mod placement;
mod repair_policy;
pub mod simulation;
mod state_machine;
mod status;

pub use cluster_map::{ClusterChange, ClusterMap, NodeInfo, NodeRecord, NodeState};
pub use driver::{Clock, Config, Consensus, FaultInjection, PendingReply, SystemClock, set_time_slice};
pub use error::{Error, Result};
pub use ids::{Leader, METADATA_SHARD, NodeId, Priority, ReplicaId, ShardId};
pub use incarnation::DiskIdentity;
pub use map_commands::CommandId;
pub use map_records::{LEADER_ZONES_RECORD, SettingsDigest};
pub use options::Options;
pub use repair_policy::RepairDeferral;
pub use state_machine::{
    CommittedEntry, SnapshotSink, SnapshotSource, StateMachine, StateMachineError, StateMachineHealth,
};
pub use status::{ClusterStatus, NodeReport, NodeStatus, ReplicaRole, ReplicaStatus, ShardStatus};
