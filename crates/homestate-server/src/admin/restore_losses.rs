//! What a restore has skipped. The location, or without one the cluster map, keeps it until a client has shown it, so a
//! repeated restore lists it too.

use std::sync::Arc;

use axum::{Json, extract::State};
use homestate_backup::{ClusterId, Repository, RestoreReport};
use homestate_consensus::{ClusterChange, ShardId};
use homestate_core::system::SystemValue;
use serde::{Deserialize, Serialize};

use super::{Done, backup_types::*};
use crate::{Node, NodeError, NodeResult, archive::open_responsive_repository, http::JsonBody};

/// Followed by a shard.
const REPLICA_GAPS_RECORD_PREFIX: &str = "replica_gaps/";

#[derive(Default, Serialize, Deserialize)]
struct ReplicaGaps(Vec<String>);

impl SystemValue for ReplicaGaps {}

fn list_replica_gap_keys(node: &Node) -> Vec<String> {
    let map = node.consensus.get_cluster_map();
    map.records.keys().filter(|key| key.starts_with(REPLICA_GAPS_RECORD_PREFIX)).cloned().collect()
}

pub(super) async fn record_replica_gaps(node: &Node, shard: ShardId, gaps: &[String]) -> NodeResult<()> {
    let key = format!("{REPLICA_GAPS_RECORD_PREFIX}{shard}");
    let ReplicaGaps(mut stored) = node.get_setting(&key).unwrap_or_default();
    stored.retain(|gap| !gaps.contains(gap));
    if gaps.is_empty() { Ok(()) } else { node.set_setting(&key, &ReplicaGaps([&stored, gaps].concat())).await }
}

pub async fn list_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<BackupProgress>> {
    let Some(location) = location else {
        node.read_cluster_map().await?;
        let records = list_replica_gap_keys(&node).into_iter().filter_map(|key| node.get_setting(&key));
        let gaps = records.flat_map(|ReplicaGaps(gaps)| gaps).collect();
        return Ok(Json(BackupProgress { done: true, gaps, ..BackupProgress::default() }));
    };
    let report =
        open_responsive_repository(&location).await?.read_losses(node.get_cluster_id().await?, household).await?;
    Ok(Json(BackupProgress { done: true, ..report.into() }))
}

pub async fn delete_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<Done>> {
    let Some(location) = location else {
        node.read_cluster_map().await?;
        for key in list_replica_gap_keys(&node) {
            node.consensus.change_cluster(ClusterChange::SetRecord { key, value: None }).await?;
        }
        return Ok(Json(Done {}));
    };
    open_responsive_repository(&location).await?.delete_losses(node.get_cluster_id().await?, household).await?;
    Ok(Json(Done {}))
}

/// Fails unless `allows_gaps`, and otherwise returns `gap`.
pub(super) fn tolerate_gap(gap: String, remedy: &str, allows_gaps: bool) -> NodeResult<String> {
    match allows_gaps {
        true => Ok(gap),
        false => Err(NodeError::Conflict(format!("{gap}; {remedy}, or accept the loss with --allow-gaps"))),
    }
}

pub(super) async fn record_gap(repository: &Repository, cluster: ClusterId, gap: &str) -> NodeResult<()> {
    let report = RestoreReport { gaps: vec![gap.to_owned()], ..RestoreReport::default() };
    Ok(repository.record_losses(cluster, None, &report).await?)
}
