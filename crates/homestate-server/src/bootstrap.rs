//! When empty nodes may form a cluster.
//!
//! The empty disks of a new cluster look like those that a running cluster has lost. So they form one only on the
//! operator's word: `cluster bootstrap`, or a marker that `cluster init` leaves in the data directory, which is lost
//! with the disk.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use axum::{Json, extract::State};

use crate::{Node, NodeResult, admin::Done};

pub(crate) fn get_marker_path(data_directory: &Path) -> PathBuf {
    data_directory.join("new-cluster")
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
