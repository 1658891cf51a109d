//! The credentials in a restore of stalled shards. A recreated metadata group continues from a survivor's map, which
//! lacks the rotations and revocations that the survivor missed.

use std::collections::BTreeSet;

use anyhow::{Context, Result};

use super::{ClusterDirectory, rotation::repeat_revocation};
use crate::{
    NodeId,
    admin::{AdminClient, ClusterConfiguration, METADATA_SHARD},
    credentials::{self, Api, TokenHash},
    files,
};

const REPLACED_ADMIN_TOKENS_FILE: &str = "replaced-admin-tokens.json";

impl ClusterDirectory {
    /// Returns a client with the newest of this directory's admin tokens that a node accepts.
    pub async fn build_survivor_client(&self) -> Result<AdminClient> {
        let (current, replaced_tokens) = (self.build_admin_client()?, self.read_replaced_admin_tokens()?);
        let earlier = replaced_tokens.iter().rev().map(|token| current.with_token(token));
        for client in [current.clone()].into_iter().chain(earlier) {
            if let Ok(status) = client.get_cluster_status().await
                && status.nodes.iter().any(|node| node.up)
            {
                if status.stalled_shards.contains(&METADATA_SHARD) {
                    self.require_credential_files()?;
                }
                return Ok(client);
            }
        }
        Ok(current)
    }

    pub fn is_node_revoked(&self, node: NodeId) -> bool {
        self.manifest.revoked_nodes.contains(&node)
    }

    /// Makes the cluster accept only the tokens and the device issuer in this directory.
    pub async fn reset_credentials(&self, survivor_client: &AdminClient) -> Result<()> {
        // The confirmations are ignored: a shard that is still stalled gets the map when it is recreated.
        for (api, client) in [(Api::Admin, survivor_client), (Api::Service, &self.build_admin_client()?)] {
            let hash =
                TokenHash::compute(credentials::read_token(&self.get_path().join(api.get_token_file()))?.as_bytes());
            let _ = self.set_accepted_tokens(&client.begin_command().await?, api, &[hash]).await?;
        }
        if let Some(hash) = self.read_provisioning_hash()? {
            let client = self.build_admin_client()?.begin_command().await?;
            let _ = self.set_accepted_tokens(&client, Api::Provisioning, &[hash]).await?;
        }
        if let Some(authority) = self.read_authority()? {
            let _ = self.send_device_issuer(&self.build_admin_client()?.begin_command().await?, &authority).await?;
        }
        Ok(())
    }

    /// Revokes the nodes that this directory lists as revoked, and `archived_nodes`. Call it before a data shard is
    /// recreated, which would replicate to them.
    pub async fn repeat_revocations(&self, client: &AdminClient, archived_nodes: &BTreeSet<NodeId>) -> Result<()> {
        let known_nodes = client.get_configuration().await?.revoked_nodes;
        for node in self.manifest.revoked_nodes.union(archived_nodes).filter(|node| !known_nodes.contains(node)) {
            repeat_revocation(client, *node).await?;
        }
        Ok(())
    }

    /// Call it before the recreated shards serve. It fails if the cluster has other credentials than this directory.
    /// Only the operator can tell which are the current ones.
    pub async fn prepare_shard_restore(
        &self,
        client: &AdminClient,
        is_metadata_recreated: bool,
    ) -> Result<ClusterConfiguration> {
        let configuration = client.get_configuration().await?;
        let check = async {
            let apis = [Api::Admin, Api::Service];
            self.check_secrets(&configuration, is_metadata_recreated, &apis)?;
            // The archive decides whether its rotation has finished, and without one only this directory's token stays.
            self.check_secrets(&configuration, false, &[Api::Provisioning])?;
            if is_metadata_recreated {
                self.check_each_node(client, &client.get_cluster_status().await?, true, &apis).await?;
            }
            anyhow::Ok(())
        };
        check.await.context(
            "the surviving nodes may have missed the replacement of a token or of the device issuer; repeat the \
             command with --reset-credentials if this directory is current, and otherwise from a current copy",
        )?;
        Ok(configuration)
    }

    pub(super) fn save_replaced_admin_token(&self, token: String) -> Result<()> {
        let mut tokens = self.read_replaced_admin_tokens()?;
        tokens.push(token);
        tokens.dedup();
        files::write_private_file(&self.get_path().join(REPLACED_ADMIN_TOKENS_FILE), serde_json::to_vec(&tokens)?)
    }

    /// Oldest first.
    fn read_replaced_admin_tokens(&self) -> Result<Vec<String>> {
        let path = self.get_path().join(REPLACED_ADMIN_TOKENS_FILE);
        if path.try_exists()? { credentials::read_json(&path) } else { Ok(Vec::new()) }
    }
}
