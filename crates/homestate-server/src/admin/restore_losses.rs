//! What a restore has skipped. The cluster map keeps it until a client has shown it, so a repeated restore lists it too.

use std::sync::Arc;

use axum::{Json, extract::State};
use homestate_backup::RestoreReport;
use homestate_consensus::{ClusterChange, ShardId};
use homestate_core::{HouseholdId, system::SystemValue};
use serde::{Deserialize, Serialize};

use super::{Done, backup_types::*};
use crate::{Node, NodeError, NodeResult, archive::record_lost_enrollments, http::JsonBody};

#[derive(Default, Serialize, Deserialize)]
struct Losses {
    gaps: Vec<String>,
    skipped_households: Vec<HouseholdId>,
}

impl SystemValue for Losses {}

/// `household` is `None` for the restores of the cluster and of its shards. A shard follows the result.
fn format_key_prefix(household: Option<HouseholdId>) -> String {
    format!("restore_losses/{}/", household.map(|household| household.to_string()).unwrap_or_default())
}

async fn list_loss_keys(node: &Node, household: Option<HouseholdId>) -> NodeResult<Vec<String>> {
    let (map, prefix) = (node.settings.read_cluster_map().await?, format_key_prefix(household));
    Ok(map.records.keys().filter(|key| key.starts_with(&prefix)).cloned().collect())
}

/// Call it before the households of `report` serve.
pub(super) async fn record_losses(
    node: &Node,
    shard: ShardId,
    household: Option<HouseholdId>,
    report: &RestoreReport,
) -> NodeResult<()> {
    let has_losses = !report.gaps.is_empty() || !report.skipped_households.is_empty();
    // A household that returns without a gap has its whole log.
    if has_losses || household.is_none() && report.snapshot_count > 0 {
        record_lost_enrollments(node).await?;
    }
    if !has_losses {
        return Ok(());
    }
    let key = format!("{}{shard}", format_key_prefix(household));
    let Losses { mut gaps, mut skipped_households } = node.settings.get_setting(&key).unwrap_or_default();
    gaps.retain(|gap| !report.gaps.contains(gap));
    gaps.extend(report.gaps.iter().cloned());
    skipped_households.extend(&report.skipped_households);
    skipped_households.sort_unstable();
    skipped_households.dedup();
    node.settings.set_setting(&key, &Losses { gaps, skipped_households }).await
}

pub async fn list_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<BackupProgress>> {
    let mut total = BackupProgress { done: true, ..BackupProgress::default() };
    for losses in
        list_loss_keys(&node, household).await?.iter().filter_map(|key| node.settings.get_setting::<Losses>(key))
    {
        total.gaps.extend(losses.gaps);
        total.skipped_households.extend(losses.skipped_households);
    }
    Ok(Json(total))
}

pub async fn delete_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<Done>> {
    for key in list_loss_keys(&node, household).await? {
        node.consensus.change_cluster(ClusterChange::SetRecord { key, value: None }).await?;
    }
    Ok(Json(Done {}))
}

/// Fails unless `allows_gaps`, and otherwise returns `gap`.
pub(super) fn tolerate_gap(gap: String, remedy: &str, allows_gaps: bool) -> NodeResult<String> {
    match allows_gaps {
        true => Ok(gap),
        false => Err(NodeError::Conflict(format!("{gap}; {remedy}, or accept the loss with --allow-gaps"))),
    }
}
