//! What a restore has skipped. The location keeps it until a client has shown it, so a repeated restore lists it too.

use std::sync::Arc;

use axum::{Json, extract::State};
use homestate_backup::{ClusterId, Repository, RestoreReport};

use super::{Done, backup_types::*};
use crate::{Node, NodeError, NodeResult, archive::open_responsive_repository, http::JsonBody};

pub async fn list_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<BackupProgress>> {
    let report =
        open_responsive_repository(&location).await?.read_losses(node.get_cluster_id().await?, household).await?;
    Ok(Json(BackupProgress { done: true, ..report.into() }))
}

pub async fn delete_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<Done>> {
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
