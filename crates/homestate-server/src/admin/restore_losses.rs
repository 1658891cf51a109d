//! What a restore has skipped. The location keeps it until a client has shown it, so a repeated restore lists it too.

use std::sync::Arc;

use axum::{Json, extract::State};
use homestate_backup::{ClusterId, Repository, RestoreReport};
use tokio::time::timeout;

use super::{Done, backup::LOCATION_COMPARISON_TIMEOUT, backup_types::*};
use crate::{Node, NodeError, NodeResult, archive::open_repository, http::JsonBody};

pub async fn list_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<BackupProgress>> {
    let report = open_repository(&location).await?.read_losses(node.get_cluster_id().await?, household).await?;
    Ok(Json(BackupProgress { done: true, ..report.into() }))
}

pub async fn delete_restore_losses(
    State(node): State<Arc<Node>>,
    JsonBody(RestoreScope { location, household }): JsonBody<RestoreScope>,
) -> NodeResult<Json<Done>> {
    open_repository(&location).await?.delete_losses(node.get_cluster_id().await?, household).await?;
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

/// It is a gap if `copy` has a running archive of `owner` that has continued at the location of `known`. The archive in
/// `copy` then counts as stopped. A location that fails or is silent shows nothing.
pub(super) async fn check_copy_current(
    copy: &Repository,
    (cluster, owner): (ClusterId, ClusterId),
    known: &ArchiveRecord,
    allows_gaps: bool,
) -> NodeResult<()> {
    let Some(id) = copy.find_running_archive(owner).await?.filter(|id| *id <= known.id) else { return Ok(()) };
    let opening = timeout(LOCATION_COMPARISON_TIMEOUT, async {
        let original = open_repository(&known.location).await?;
        NodeResult::Ok((original.read_owner().await?.1 == Some(owner)).then_some(original))
    });
    let Ok(Ok(Some(original))) = opening.await else { return Ok(()) };
    // The original is read first, because it may be the same location, and be growing.
    let Ok(original_end) = original.read_archive_end().await else { return Ok(()) };
    if copy.read_archive_end().await?.includes(&original_end) {
        return Ok(());
    }
    let gap = format!("the location is an outdated copy of {}", known.location);
    record_gap(copy, cluster, &tolerate_gap(gap, "restore from there", allows_gaps)?).await?;
    Ok(copy.mark_archive_stopped(id).await?)
}
