//! Checks that every node has the same backup location, before a backup changes anything.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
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
    always_probes: bool,
) -> Result<()> {
    let (request, members) = (BackupLocation { location: location.to_owned() }, client.with_members(&status));
    let count_backups = async |node| {
        let call = members.call_node::<BackupList>(node, Method::POST, "/v1/admin/backups/list", &request);
        Some((timeout(MOUNT_CHECK_TIMEOUT, call).await.ok()?.ok()?.backups.len(), node))
    };
    let mut nodes = Vec::from_iter(status.nodes.into_iter().filter(|node| node.up).map(|node| node.id));
    let counts = join_all(nodes.iter().map(|node| count_backups(*node))).await.into_iter().flatten();
    if client.has_balancer() && counts.clone().next().is_none() {
        // A load balancer hides that the nodes are unreachable, so the comparison would pass without any of them.
        let answers = join_all(nodes.iter().map(|node| members.get_node_status(*node))).await;
        ensure!(answers.iter().any(Result::is_ok), "no node answers at its own address, which this command needs");
    }
    match (counts.clone().min(), counts.clone().max()) {
        // The second listing rules out a concurrent first backup.
        (Some((0, empty_node)), Some((1.., node)))
            if matches!(count_backups(empty_node).await, Some((0, _)) | None) =>
        {
            bail!(
                "{location} has backups on node {node} and none on node {empty_node}; every node must mount the same directory"
            )
        }
        (_, Some((1.., _))) if !always_probes => Ok(()),
        _ => {
            nodes.sort_by_key(|node| counts.clone().all(|(_, responsive)| responsive != *node));
            probe_location(&members, &nodes, location).await
        }
    }
}

/// The first of `nodes` writes a probe, and all look for it.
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
    let Some(&writer) = nodes.first() else { return Ok(()) };
    let failure = match send(writer, ProbeOperation::Write).await {
        Ok(Done {}) => {
            let failures = join_all(nodes.iter().map(|node| read(*node))).await;
            // The node repeats that later.
            let _ = send(writer, ProbeOperation::Delete).await;
            failures.into_iter().flatten().next()
        }
        Err(error) if is_location_error(&error) => Some((writer, error)),
        // The start of the backup reports a silent location.
        Err(_) => None,
    };
    let Some((node, error)) = failure else { return Ok(()) };
    bail!(
        "node {node} cannot use {location}: {error}; every node must mount the same directory, or reach the same store"
    );
}

fn is_location_error(error: &AdminError) -> bool {
    matches!(error, AdminError::Refused { status: 400 | 500, .. })
}
