//! `cluster bootstrap`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::ClusterDirectory;
use crate::{
    admin::{AdminClient, Done, Method},
    bootstrap::get_marker_path,
    credentials::AUTHORITY_FILE,
};

const FORMATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl ClusterDirectory {
    /// Lets empty nodes form a cluster, and waits until every shard has a leader. Returns false, and changes nothing, if
    /// a node already belongs to one. The new cluster awaits its restore with `precedes_restore`, and if this directory
    /// knows of a backup or of a predecessor.
    pub async fn bootstrap_cluster(&self, precedes_restore: bool) -> Result<bool> {
        let (client, deadline) = (self.build_admin_client()?, Instant::now() + FORMATION_TIMEOUT);
        let mut has_sent = false;
        loop {
            let status = client.get_cluster_status().await?;
            let obstacle = if status.is_unformed() {
                self.check_initial_nodes()?;
                has_sent = true;
                let result = self.send_bootstrap(&client, precedes_restore).await;
                result.err().unwrap_or_else(|| anyhow!("the nodes do not reach each other"))
            } else if status.nodes.iter().all(|node| !node.up) {
                anyhow!("no node answers; empty nodes answer only a cluster directory with {AUTHORITY_FILE}")
            } else if has_sent && !status.stalled_shards.is_empty() {
                anyhow!("{} shards have no leader", status.stalled_shards.len())
            } else {
                return self.remove_bootstrap_markers().map(|()| has_sent);
            };
            if Instant::now() >= deadline {
                return Err(obstacle.context(format!("no cluster serves after {FORMATION_TIMEOUT:?}")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Empty nodes form a cluster only with all initial nodes, and a removed one must get no token and no data.
    fn check_initial_nodes(&self) -> Result<()> {
        let is_member = |id| self.get_nodes().iter().any(|node| node.id == id) && !self.is_node_revoked(id);
        match self.manifest.bootstrap.initial_nodes.iter().find(|node| !is_member(node.id)) {
            None => Ok(()),
            Some(node) => Err(anyhow!(
                "initial node {} was removed, so the empty nodes cannot form a cluster; create the nodes again with \
                 `cluster init --from`, which may name the same hosts",
                node.id
            )),
        }
    }

    pub(super) async fn send_bootstrap(&self, client: &AdminClient, precedes_restore: bool) -> Result<()> {
        if precedes_restore || self.is_successor() || !matches!(self.read_archive_record(), Ok(None)) {
            self.call_initial_nodes(client, "/v1/admin/node/announce-restore").await?;
        }
        self.call_initial_nodes(client, "/v1/admin/node/bootstrap").await
    }

    /// Lets a cluster that awaits its restore serve as an empty one.
    pub async fn cancel_awaited_restore(&self) -> Result<()> {
        let client = self.build_admin_client()?.begin_command().await?;
        Ok(client.call::<Done>(Method::DELETE, "/v1/admin/cluster/awaited-restore", &()).await.map(drop)?)
    }

    /// Reports whether [`Self::create_successor`] has created this directory.
    pub(super) fn is_successor(&self) -> bool {
        !self.manifest.bootstrap.revoked_nodes.is_empty()
    }

    /// Posts to `path` on each initial node once.
    async fn call_initial_nodes(&self, client: &AdminClient, path: &str) -> Result<()> {
        let calls = self.manifest.bootstrap.initial_nodes.iter().map(async |node| {
            let result = client.call_node::<Done>(node.id, Method::POST, path, &()).await;
            result.map(drop).with_context(|| format!("node {} has not accepted the request", node.id))
        });
        join_all(calls).await.into_iter().collect()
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
