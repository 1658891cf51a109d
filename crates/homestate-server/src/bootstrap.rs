//! When empty nodes may form a cluster.
//!
//! The empty disks of a new cluster look like those that a running cluster has lost. So they form one only on the
//! operator's word: `cluster bootstrap`, or a marker that `cluster init` leaves in the data directory, which is lost
//! with the disk.
//!
//! `cluster restore` forms a cluster too. Until that restore is complete, the cluster cannot tell that a household or a
//! JWT setting does not exist.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use axum::{
    Json,
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};

use crate::{Node, NodeError, NodeResult, admin::Done, archive::ArchivePhase};

pub(crate) fn get_marker_path(data_directory: &Path) -> PathBuf {
    data_directory.join("new-cluster")
}

fn get_restore_marker_path(node: &Node) -> PathBuf {
    node.config.data_directory.join("awaits-restore")
}

/// Removes the marker once the node belongs to a cluster.
pub(crate) async fn consume_marker(node: Arc<Node>) {
    let path = get_marker_path(&node.config.data_directory);
    if node.consensus.watch_cluster_map().wait_for(|map| map.version > 0).await.is_ok()
        && path.exists()
        && let Err(error) = fs::remove_file(&path)
    {
        tracing::warn!(%error, path = %path.display(), "cannot remove the marker of a new cluster");
    }
}

pub(crate) async fn allow_bootstrap(State(node): State<Arc<Node>>) -> NodeResult<Json<Done>> {
    node.consensus.allow_bootstrap().await?;
    Ok(Json(Done {}))
}

/// Records that the cluster which this node is about to form will be restored.
pub(crate) async fn announce_restore(State(node): State<Arc<Node>>) -> NodeResult<Json<Done>> {
    crate::files::write_private_file(&get_restore_marker_path(&node), "").map_err(NodeError::from_unavailable)?;
    Ok(Json(Done {}))
}

/// Fails if a restore has been announced or has started, and is not complete in the archive's `phase`.
pub(crate) fn check_restore_complete(node: &Node, phase: Option<ArchivePhase>) -> NodeResult<()> {
    // A restore starts by creating the archive's setting, which is never removed.
    match phase.map_or_else(|| get_restore_marker_path(node).exists(), ArchivePhase::is_restoring) {
        true => Err(NodeError::from_unavailable("the cluster awaits the completion of `cluster restore`")),
        false => Ok(()),
    }
}

/// For a request about a household, replaces status 404 with 503 while a restore may still bring the household.
pub(crate) async fn defer_not_found(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    if !request.uri().path().contains("/households/") {
        return next.run(request).await;
    }
    // The restore may complete between the lookup and the response.
    let phase = node.get_archive_setting().map(|setting| setting.phase);
    let response = next.run(request).await;
    match (response.status() == StatusCode::NOT_FOUND).then(|| check_restore_complete(&node, phase)) {
        Some(Err(error)) => error.into_response(),
        _ => response,
    }
}
