//! `cluster bootstrap`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::ClusterDirectory;
use crate::{
    admin::{AdminClient, AdminError, Done, Method},
    bootstrap::get_marker_path,
};

const FORMATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl ClusterDirectory {
    /// Lets empty nodes form a cluster, and waits until every shard has a leader. Returns false, and changes nothing, if
    /// a node already belongs to one.
    pub async fn bootstrap_cluster(&self) -> Result<bool> {
        let (client, deadline) = (self.build_admin_client()?, Instant::now() + FORMATION_TIMEOUT);
        let mut has_sent = false;
        loop {
            let status = client.get_cluster_status().await?;
            let is_formed = status.map_version > Some(0);
            if is_formed && (!has_sent || status.stalled_shards.is_empty()) {
                return self.remove_bootstrap_markers().map(|()| has_sent);
            }
            let down_nodes = Vec::from_iter(status.nodes.iter().filter(|node| !node.up).map(|node| node.id));
            ensure!(
                Instant::now() < deadline,
                "no cluster has formed after {FORMATION_TIMEOUT:?}. That needs authority.json in the cluster directory, \
                 and every initial node; these do not answer: {down_nodes:?}"
            );
            if status.is_unformed() {
                has_sent |= self.send_bootstrap(&client).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends the request to each initial node, once. Returns whether any accepted it.
    pub(super) async fn send_bootstrap(&self, client: &AdminClient) -> Result<bool> {
        let calls = self.manifest.bootstrap.initial_nodes.iter().map(async |node| {
            match client.call_node::<Done>(node.id, Method::POST, "/v1/admin/node/bootstrap", &()).await {
                Ok(_) => Ok(true),
                Err(error) if error.is_transient() || matches!(error, AdminError::UnknownNode(_)) => Ok(false),
                Err(error) => Err(error).with_context(|| format!("node {} refuses to form a cluster", node.id)),
            }
        });
        Ok(try_join_all(calls).await?.contains(&true))
    }

    /// A node's directory that is copied to a host again must not start a second cluster.
    pub(super) fn remove_bootstrap_markers(&self) -> Result<()> {
        let paths = self.get_nodes().iter().map(|node| get_marker_path(&self.get_data_directory(node.id)));
        for path in paths {
            match std::fs::remove_file(&path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result.with_context(|| format!("cannot remove {}", path.display()))?,
            }
        }
        Ok(())
    }
}
