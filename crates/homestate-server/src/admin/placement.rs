//! Where each shard is, and an operator's move of one.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use homestate_consensus::{ClusterChange, CommandId, ShardId, placement::PlacementRule};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Done, Placement, configuration::change_nodes};
use crate::{Node, NodeError, NodeId, NodeResult, http::JsonBody};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ShardList {
    pub shards: Vec<ShardSummary>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ShardSummary {
    pub shard: ShardId,
    /// Absent while the shard has none. `nodes` and `stored_bytes` are then unknown, and absent too.
    pub leader: Option<NodeId>,
    /// The nodes that have a voting replica.
    pub nodes: Option<Vec<NodeId>>,
    /// The nodes that should have one, with the preferred leader first.
    pub targets: Vec<NodeId>,
    /// An operator has chosen `targets`.
    pub pinned: bool,
    /// The name of the placement that confines it to regions.
    pub placement: Option<String>,
    /// The size of one replica.
    pub stored_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ShardTargets {
    /// One active node for each replica, in different zones, with the preferred leader first. An empty list returns the
    /// shard to automatic placement.
    pub nodes: Vec<NodeId>,
}

impl From<&PlacementRule> for Placement {
    fn from(rule: &PlacementRule) -> Self {
        let PlacementRule { name, regions, leader_region } = rule.clone();
        Self { name, regions, leader_region }
    }
}

impl From<Placement> for PlacementRule {
    fn from(Placement { name, regions, leader_region }: Placement) -> Self {
        Self { name, regions, leader_region }
    }
}

pub async fn list_shards(State(node): State<Arc<Node>>) -> NodeResult<Json<ShardList>> {
    let (status, map) = (node.consensus.get_cluster_status().await?, node.settings.read_cluster_map().await?);
    let (layout, pinned_shards, placements) = (map.get_layout(), map.list_pinned_shards(), map.get_placements());
    let summarize = |shard: ShardId| {
        let status = status.shards.get(shard as usize).and_then(Option::as_ref);
        ShardSummary {
            shard,
            leader: status.map(|status| status.leader),
            nodes: status.map(|status| status.nodes.clone()),
            targets: layout.get_targets(shard).to_vec(),
            pinned: pinned_shards.contains(&shard),
            placement: placements.get_rule(shard).get_name().map(str::to_owned),
            stored_bytes: status.map(|status| status.stored_bytes),
        }
    };
    Ok(Json(ShardList { shards: (0..map.shard_count).map(summarize).collect() }))
}

/// The parameter is not named `shard`, because a shard that has no leader must still accept new targets.
pub async fn move_shard(
    State(node): State<Arc<Node>>,
    Path(number): Path<String>,
    Extension(command): Extension<CommandId>,
    JsonBody(ShardTargets { nodes }): JsonBody<ShardTargets>,
) -> NodeResult<Json<Done>> {
    let shard = number.parse().map_err(|_| NodeError::from_invalid_input(format!("{number:?} is no shard number")))?;
    change_nodes(&node, command, ClusterChange::PinShard(shard, nodes)).await
}
