//! The handlers for the cluster as a whole and for the node that receives the request.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use homestate_consensus::{CommandId, NodeState};
use homestate_core::Error;
use tokio::task::block_in_place;

use super::types::*;
use crate::{Node, NodeError, NodeResult, http::JsonBody, test_controls::TestControls};

/// The time for a stepped clock to reach the other replicas, and theirs to reach this node.
const CLOCK_PROPAGATION_DELAY: Duration = Duration::from_millis(300);

pub async fn get_cluster_status(State(node): State<Arc<Node>>) -> NodeResult<Json<ClusterStatus>> {
    let (status, map) = (node.consensus.get_cluster_status().await?, node.consensus.get_cluster_map());
    let summarize = |status: homestate_consensus::NodeStatus| NodeSummary {
        id: status.id,
        up: status.up,
        leader_count: status.leader_count,
        replica_count: status.replica_count,
        witness_count: status.witness_count,
        repair_deferral: status.repair_deferral.map(|deferral| deferral.to_string()),
        zone: map.get_node(status.id).map(|info| info.zone.clone()).unwrap_or_default(),
        draining: status.state == NodeState::Draining,
        safe_to_stop: status.safe_to_stop,
        http_address: map.get_node(status.id).map(|info| info.http_address.clone()).unwrap_or_default(),
        weight: map.get_node(status.id).map_or(0, |info| info.weight),
        revoked: node.consensus.is_node_revoked(status.id),
        different_settings: map.has_different_settings(status.id),
        dependent_group_count: status.dependent_group_count,
        clock_error_ms: status.clock_error_ms,
    };
    let restoring = node.get_archive_setting().is_some_and(|setting| setting.phase.is_restoring());
    let has_blocked_webhooks =
        status.nodes.iter().any(|node| node.leader_count > 0 && map.has_different_settings(node.id));
    Ok(Json(ClusterStatus {
        healthy: status.healthy && !has_blocked_webhooks && !restoring && status.restoring_shards.is_empty(),
        map_version: status.nodes.iter().map(|node| node.map_version).max(),
        nodes: status.nodes.into_iter().map(summarize).collect(),
        leaders_settled: status.leaders_settled,
        shard_count: status.shard_count,
        leader_zones: map.get_leader_zones(),
        placements: map.get_placements().iter_rules().map(Placement::from).collect(),
        escrow_revoked: node.settings.get_directive().is_some_and(|directive| directive.is_escrow_revoked),
        outbox_paused: node.settings.is_outbox_paused_by_operator(),
        stalled_shards: status.stalled_shards,
        degraded_shards: status.degraded_shards,
        restoring_shards: status.restoring_shards,
        restoring,
        awaits_restore: node.awaits_restore(),
        waiting_for_clocks: node.consensus.may_cluster_time_be_behind(),
    }))
}

pub async fn set_escrow(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(body): JsonBody<EscrowSetting>,
) -> NodeResult<Json<Done>> {
    node.archive_setting_change(node.settings.set_escrow_revoked(command, body.revoked)).await?;
    tracing::info!(revoked = body.revoked, "changed the fleet-wide escrow setting");
    Ok(Json(Done {}))
}

pub async fn set_outbox(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(body): JsonBody<OutboxSetting>,
) -> NodeResult<Json<Done>> {
    let change = async {
        if !body.paused {
            node.check_outbox_resumable().await?;
        }
        node.settings.set_outbox_paused(command, body.paused).await
    };
    node.archive_setting_change(change).await?;
    tracing::info!(paused = body.paused, "changed the outbox setting");
    Ok(Json(Done {}))
}

pub async fn get_node_status(State(node): State<Arc<Node>>) -> NodeResult<Json<NodeStatus>> {
    let replicas = node.consensus.get_node_report().await?.replicas;
    let is_applied = replicas.iter().all(|replica| replica.applied_index >= replica.last_index);
    let connections = node.connections.get_status();
    Ok(Json(NodeStatus {
        id: node.get_id(),
        map_version: node.consensus.get_cluster_map().version,
        gate_decision_count: node.metrics.get_gate_decision_count(),
        background_idle: is_applied && node.storage.is_idle(),
        active_household_count: node.households.count_active(),
        connection_count: connections.count,
        connections,
        replicas,
    }))
}

pub async fn confirm_disk(State(node): State<Arc<Node>>) -> NodeResult<Json<DiskConfirmed>> {
    let shards = node.consensus.confirm_disk().await?;
    tracing::warn!(?shards, "the operator confirmed this node's disk");
    Ok(Json(DiskConfirmed { shards }))
}

pub async fn confirm_clock(
    State(node): State<Arc<Node>>,
    JsonBody(ConfirmClock { time_ms }): JsonBody<ConfirmClock>,
) -> NodeResult<Json<Done>> {
    node.consensus.confirm_time(time_ms).await?;
    tracing::warn!(time_ms, "the operator confirmed the time");
    Ok(Json(Done {}))
}

pub async fn set_test_controls(
    State(node): State<Arc<Node>>,
    JsonBody(controls): JsonBody<TestControls>,
) -> NodeResult<Json<Done>> {
    let denied = || Error::PermissionDenied("the node's configuration does not enable test controls".to_owned());
    let active = node.test_controls.as_ref().ok_or_else(denied)?;
    let confirms_clock = controls.confirms_clock;
    let is_clock_stepped = block_in_place(|| active.replace(controls)).map_err(NodeError::from_storage)?;
    node.consensus.set_faults(active.get_faults());
    if confirms_clock {
        node.consensus.confirm_time(homestate_consensus::Clock::get_wall_time_ms(&**active)).await?;
    }
    if is_clock_stepped {
        tokio::spawn(async move {
            tokio::time::sleep(CLOCK_PROPAGATION_DELAY).await;
            node.households.reevaluate_households().await;
        });
    }
    Ok(Json(Done {}))
}
