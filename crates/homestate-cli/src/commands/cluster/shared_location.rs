//! Checks that every node has the same backup location, before a backup changes anything.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use homestate_server::{
    NodeId,
    admin::{
        AdminClient, AdminError, BackupList, BackupLocation, ClusterStatus, Done, Method, MountProbe, ProbeOperation,
    },
};
use tokio::time::timeout;

/// A node that does not answer within this time is left out of the comparison.
const MOUNT_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_PATH: &str = "/v1/admin/backups/probe";

/// Fails if only some nodes have `location`. One of the others would start a second repository, or archive nothing.
pub(super) async fn check_shared_location(
    client: &AdminClient,
    status: ClusterStatus,
    location: &str,
    moves_archive: bool,
) -> Result<()> {
    let (request, members) = (BackupLocation { location: location.to_owned() }, client.with_members(&status));
    let count_backups = async |node| {
        let call = members.call_node::<BackupList>(node, Method::POST, "/v1/admin/backups/list", &request);
        Some((timeout(MOUNT_CHECK_TIMEOUT, call).await.ok()?.ok()?.backups.len(), node))
    };
    let mut nodes = Vec::from_iter(status.nodes.into_iter().filter(|node| node.up).map(|node| node.id));
    let counts = join_all(nodes.iter().map(|node| count_backups(*node))).await.into_iter().flatten();
    match (counts.clone().min(), counts.clone().max()) {
        // The second listing rules out a concurrent first backup.
        (Some((0, empty_node)), Some((1.., node)))
            if matches!(count_backups(empty_node).await, Some((0, _)) | None) =>
        {
            bail!(
                "{location} has backups on node {node} and none on node {empty_node}; every node must mount the same directory"
            )
        }
        (_, Some((1.., _))) if !moves_archive => Ok(()),
        _ => {
            nodes.sort_by_key(|node| counts.clone().all(|(_, responsive)| responsive != *node));
            probe_location(&members, &nodes, location).await
        }
    }
}

/// The first of `nodes` that can write a probe does so, and all look for it. Those of release fd4c218 are left out.
async fn probe_location(client: &AdminClient, nodes: &[NodeId], location: &str) -> Result<()> {
    let id = rand::random();
    let send = async |node, operation| {
        let request = MountProbe { location: location.to_owned(), id, operation };
        client.call_node::<Done>(node, Method::POST, PROBE_PATH, &request).await
    };
    let read = async |node| match timeout(MOUNT_CHECK_TIMEOUT, send(node, ProbeOperation::Read)).await {
        Ok(Err(error)) if is_location_error(&error) => Some((node, error)),
        _ => None,
    };
    for &writer in nodes {
        let failure = match send(writer, ProbeOperation::Write).await {
            Ok(Done {}) => {
                let failures = join_all(nodes.iter().map(|node| read(*node))).await;
                // The node repeats that later.
                let _ = send(writer, ProbeOperation::Delete).await;
                failures.into_iter().flatten().next()
            }
            Err(error) if is_location_error(&error) => Some((writer, error)),
            Err(AdminError::Refused { status: 404, .. }) => continue,
            // The start of the backup reports a silent location.
            Err(_) => None,
        };
        let Some((node, error)) = failure else { break };
        bail!(
            "node {node} cannot use {location}: {error}; every node must mount the same directory, or reach the same store"
        );
    }
    Ok(())
}

fn is_location_error(error: &AdminError) -> bool {
    matches!(error, AdminError::Refused { status: 400 | 500, .. })
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::post};
    use homestate_server::admin::NodeSummary;

    use super::*;

    /// A node of release fd4c218 counts no shards there, and lacks the probe's route.
    #[tokio::test]
    async fn location_with_an_incomplete_first_backup_is_accepted_by_mixed_releases() {
        let (mut addresses, mut status) = (Vec::new(), ClusterStatus::default());
        for (id, shard_count) in [(1, 1), (2, 0)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push((id, listener.local_addr().unwrap().to_string()));
            status.nodes.push(NodeSummary { id, up: true, ..Default::default() });
            let list_backups = post(async move || Json(BackupList { backups: Vec::new(), shard_count }));
            tokio::spawn(
                axum::serve(listener, Router::new().route("/v1/admin/backups/list", list_backups)).into_future(),
            );
        }
        let client = AdminClient::new(addresses, "token", None).unwrap();
        check_shared_location(&client, status, "/backups", false).await.unwrap();
    }
}
