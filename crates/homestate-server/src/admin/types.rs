//! The request and response documents of the admin API.

use std::collections::BTreeSet;

pub use homestate_consensus::{METADATA_SHARD, ReplicaRole, ReplicaStatus};
use homestate_core::{Cursor, DeviceId, HouseholdId, Role, Version, escrow::BudgetStatus};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The body of every response with an error status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorBody {
    pub error: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterStatus {
    /// Every node is up, every shard has a leader and all its voters recovered and caught up, and
    /// no membership change or restore is pending.
    pub healthy: bool,
    pub nodes: Vec<NodeSummary>,
    /// No leader is about to move to its preferred node.
    pub leaders_settled: bool,
    pub shard_count: u32,
    /// The zones that are preferred for leaders. Empty if there is no preference.
    pub leader_zones: Vec<String>,
    #[serde(default)]
    pub placements: Vec<Placement>,
    pub escrow_revoked: bool,
    pub outbox_paused: bool,
    /// The shards that have no leader, so that their households cannot commit.
    pub stalled_shards: Vec<u32>,
    /// The shards that have a leader and a missing, recovering, lagging or moving replica.
    pub degraded_shards: Vec<u32>,
    /// The shards that have a leader and serve nothing until their restore ends.
    pub restoring_shards: Vec<u32>,
    /// A restore of the whole cluster has started and not finished.
    pub restoring: bool,
    /// The nodes have formed the cluster for a restore that has not started, so it serves no household. It does not
    /// affect `healthy`.
    #[serde(default)]
    pub awaits_restore: bool,
    /// After a stop of all nodes, gated actions, webhooks, grants and invites wait for enough clocks to agree. It does
    /// not affect `healthy`.
    #[serde(default)]
    pub waiting_for_clocks: bool,
    /// The highest version of the cluster map on a node that is up.
    #[serde(default)]
    pub map_version: Option<u64>,
}

impl ClusterStatus {
    /// Whether nodes answer, and have not formed a cluster.
    pub fn is_unformed(&self) -> bool {
        self.map_version == Some(0)
            && self.stalled_shards.contains(&METADATA_SHARD)
            && self.nodes.iter().any(|node| node.up)
    }

    /// As `healthy`, except that a restore may be unfinished, and with every leader on its preferred node.
    pub fn is_replication_settled(&self) -> bool {
        let is_replicated = self.stalled_shards.is_empty() && self.degraded_shards.is_empty();
        is_replicated && self.leaders_settled && self.nodes.iter().all(|node| node.up)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct NodeSummary {
    pub id: NodeId,
    pub up: bool,
    pub leader_count: usize,
    pub replica_count: usize,
    /// The replicas that vote in place of a silent node, and store only the log. `replica_count` excludes them.
    pub witness_count: usize,
    /// Why the replicas of a silent node are not rebuilt on other nodes, although `repair_delay_ms` has passed.
    pub repair_deferral: Option<String>,
    pub zone: String,
    pub draining: bool,
    /// Every shard of the node is known to keep a quorum of caught-up voters, and a majority of its copies, without it.
    pub safe_to_stop: bool,
    pub weight: u32,
    pub http_address: String,
    /// Every other node refuses it.
    pub revoked: bool,
    /// Its webhook targets differ from the cluster's, so it takes no leadership and sends no webhook.
    pub different_settings: bool,
    /// The Raft groups that list the node as a member, or that have no leader to say otherwise.
    pub dependent_group_count: usize,
    /// The median wall clock minus cluster time, while cluster time does not follow it.
    pub clock_error_ms: Option<i64>,
}

/// The devices' sockets on one node. A relayed session counts only on the node that has its socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ConnectionStatus {
    pub count: usize,
    /// `admission.max_connection_count`, or less under a low descriptor limit.
    pub max_count: usize,
    /// Closed since the process started, to admit another.
    pub evicted_count: u64,
    /// Refused since the process started, because none could be evicted.
    pub refused_count: u64,
    /// The node has evicted or refused a connection within about a minute.
    pub is_at_limit: bool,
}

/// What one node knows about itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct NodeStatus {
    pub id: NodeId,
    /// Of this node's copy of the cluster map.
    #[serde(default)]
    pub map_version: u64,
    /// The gate decisions that this process has sent.
    pub gate_decision_count: u64,
    /// No entry waits to be applied, and no indexing, checkpoint or compaction is pending.
    pub background_idle: bool,
    pub active_household_count: usize,
    /// The same as `connections.count`.
    pub connection_count: usize,
    pub connections: ConnectionStatus,
    #[schemars(with = "Vec<serde_json::Map<String, serde_json::Value>>")]
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShardCount {
    pub shard_count: u32,
    /// That of the added shards. Without it they may be on any node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placement: Option<Placement>,
}

/// Confines shards to regions. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    pub name: String,
    pub regions: BTreeSet<String>,
    /// One of `regions`. It holds the leaders while it is healthy.
    pub leader_region: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChooseHouseholdId {
    /// As in the creation.
    pub placement: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConfirmClock {
    /// The current Unix time. Cluster time follows a median wall clock that is within 10 minutes of it.
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct DiskConfirmed {
    /// The shards whose replica on this node was recovering.
    pub shards: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EscrowSetting {
    /// Every share is recalled and none is granted.
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LeaderZones {
    /// An empty list ends the preference. Another zone leads a shard only while these have no healthy replica of it.
    pub zones: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OutboxSetting {
    /// No webhook is started. Committed effects wait in their households' outboxes.
    pub paused: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateHousehold {
    pub name: String,
    /// A retry with the same value returns the same household.
    pub external_id: Option<String>,
    /// An IANA name. The default is UTC.
    pub time_zone: Option<String>,
    /// The document that `homestate policy set` takes.
    #[schemars(with = "Option<homestate_core::contract::Policy>")]
    pub policy: Option<homestate_core::contract::JsonText>,
    #[serde(default)]
    pub budgets: Vec<InitialBudget>,
    /// The name of the placement whose shards store the household. Without it, any node may store it.
    pub placement: Option<String>,
}

/// The arguments of `homestate budget set`. Amounts are in minor units.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InitialBudget {
    pub name: String,
    pub limit: u64,
    pub currency: String,
    /// `day`, `week` or `month`.
    pub period: String,
    #[serde(default)]
    pub escrow: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct HouseholdCreated {
    pub household: HouseholdId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateInvite {
    pub member: String,
    pub role: Role,
    /// The default is 7 days.
    pub expires_in_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct InviteCreated {
    pub invite: String,
    pub expires_at_ms: i64,
}

/// A household's state without its users' keys and values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct HouseholdReport {
    pub household: HouseholdId,
    pub name: String,
    pub external_id: Option<String>,
    pub time_zone: String,
    pub created_at_ms: i64,
    pub placement: Option<String>,
    pub leader: NodeId,
    /// The position of the last write.
    pub head: u64,
    /// On the leader's disk.
    pub stored_bytes: u64,
    pub devices: Vec<DeviceSummary>,
    pub open_invite_count: usize,
    pub budgets: Vec<BudgetStatus>,
    pub pending_effect_count: usize,
    /// The devices with an active store, which a restore from the archive would await.
    pub active_devices: Vec<DeviceId>,
    /// After a restore, the devices that must synchronize before the gate reopens.
    pub restore_hold: Option<Vec<DeviceId>>,
    /// Those of them that have synchronized, and stay awaited because their stores have lost data.
    #[serde(default)]
    pub incomplete_reports: Vec<DeviceId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct DeviceSummary {
    pub device: DeviceId,
    pub name: String,
    pub member: String,
    pub role: Role,
    pub removed: bool,
}

/// The response of an operation that has no result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Done {}

/// Selects a page of [`ReplicaDigest`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaQuery {
    pub after_key: Option<String>,
}

/// The user items of one node's copy of a household, without their values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaDigest {
    pub head: Cursor,
    /// The items that are not absent, in key order.
    pub items: Vec<ItemDigest>,
    /// More items follow the last one.
    pub truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ItemDigest {
    pub key: String,
    pub versions: Vec<VersionDigest>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionDigest {
    pub version: Version,
    pub device: DeviceId,
    /// `None` for a delete.
    pub value: Option<ValueDigest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueDigest {
    pub byte_count: u32,
    pub crc32: u32,
}
