//! Changes the node list of a running cluster and writes the nodes' directories. The cluster decides which ids and
//! addresses are in use: this directory may be an old or partial copy.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use homestate_consensus::{Clock, SystemClock};

use super::{ClusterDirectory, ClusterOptions, check_addresses};
use crate::{
    NodeId,
    admin::{AdminClient, ClusterConfiguration, Done, Method, WebhookTargets},
    config::{BootstrapConfig, Config, NodeAddresses},
    credentials::{self, Api, ClusterSecrets},
    files,
};

/// The cluster that a successor replaces is usually gone.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);

impl ClusterDirectory {
    /// Replaces the manifest's node list with the cluster's.
    pub async fn refresh_nodes(&mut self, client: &AdminClient) -> Result<ClusterConfiguration> {
        let configuration = client.get_configuration().await.context("cannot read the cluster's node list")?;
        self.record_nodes(&configuration).map(|()| configuration)
    }

    pub(super) fn record_nodes(&mut self, configuration: &ClusterConfiguration) -> Result<()> {
        let (manifest, highest_node_id) = (&mut self.manifest, configuration.get_highest_node_id());
        let has_new_revocation = configuration.revoked_nodes.iter().any(|id| !manifest.revoked_nodes.contains(id));
        if has_new_revocation
            || manifest.options.nodes != configuration.nodes
            || manifest.highest_node_id < highest_node_id
        {
            manifest.highest_node_id = manifest.highest_node_id.max(highest_node_id);
            manifest.revoked_nodes.extend(&configuration.revoked_nodes);
            manifest.options.nodes = configuration.nodes.clone();
            self.save_manifest()?;
        }
        Ok(())
    }

    /// Makes a node with the addresses, zone and weight of `node` a member, and returns it with its id. If a member
    /// has these addresses already, as after an interrupted call, that member is the result.
    pub async fn add_node(&mut self, node: NodeAddresses) -> Result<NodeAddresses> {
        let (client, secrets) = (self.build_admin_client()?, ClusterSecrets::load(&self.path)?);
        let configuration = self.refresh_nodes(&client).await?;
        self.remove_bootstrap_markers()?;
        let existing = configuration.nodes.iter().find(|member| member.list_addresses() == node.list_addresses());
        let node = NodeAddresses { id: existing.map_or(self.get_highest_node_id() + 1, |member| member.id), ..node };
        if let Some(NodeAddresses { id, zone, weight, .. }) = existing.filter(|member| **member != node) {
            anyhow::bail!("node {id} has these addresses, with zone {zone:?} and weight {weight}");
        }
        check_addresses(&node, &configuration.nodes)?;
        let config = self.build_member_config(&client, &configuration, &node).await?;
        // No certificate exists for an id until the cluster has given the id to these addresses.
        client.with_command(&configuration).call::<Done>(Method::POST, "/v1/admin/cluster/nodes", &node).await?;
        if !self.get_config_path(node.id).exists() {
            self.write_member(&secrets, &configuration, &config)?;
        }
        self.refresh_nodes(&client).await.map(|_| node)
    }

    /// Writes a new certificate for member `id`, and its configuration with the addresses that `choose_addresses`
    /// returns for the current ones. The node announces them when it starts, and its peers then refuse any process
    /// with its earlier credentials.
    pub async fn reissue_node(
        &mut self,
        id: NodeId,
        choose_addresses: impl FnOnce(&NodeAddresses) -> Result<NodeAddresses>,
    ) -> Result<NodeAddresses> {
        let (client, secrets) = (self.build_admin_client()?, ClusterSecrets::load(&self.path)?);
        let configuration = self.refresh_nodes(&client).await?;
        let member = configuration.nodes.iter().find(|member| member.id == id);
        let node = choose_addresses(member.with_context(|| format!("node {id} is not a member of the cluster"))?)?;
        check_addresses(&node, &configuration.nodes)?;
        let (mut config, path) =
            (self.build_member_config(&client, &configuration, &node).await?, self.get_config_path(id));
        if path.exists() {
            // The settings that all nodes share are edited on the hosts, so this copy of them may be outdated.
            let (local, mut webhooks): (Config, _) = (files::read_toml(&path)?, config.webhooks);
            for (kind, webhook) in &mut webhooks {
                if let Some(own) = local.webhooks.get(kind)
                    && (&own.url, own.idempotency_window_s) == (&webhook.url, webhook.idempotency_window_s)
                {
                    *webhook = own.clone();
                }
            }
            let Config { node, cluster, public_addresses, .. } = config;
            let cluster = BootstrapConfig { initial_nodes: cluster.initial_nodes, ..local.cluster };
            config = Config { node, cluster, webhooks, public_addresses, ..local };
        }
        let directory = self.get_credentials_directory(id);
        let running_generation = configuration.node_generations.get(&id).copied().unwrap_or(0);
        let generation = credentials::read_generation(&directory)?.max(running_generation) + 1;
        // The clock only separates the reissues from two copies of this directory, of which neither has run yet.
        credentials::save_generation(&directory, generation.max(SystemClock.get_wall_time_ms()))?;
        self.write_member(&secrets, &configuration, &config)?;
        let listed = self.manifest.options.nodes.iter_mut().find(|member| member.id == id);
        *listed.expect("the list was just refreshed") = node.clone();
        self.save_manifest().map(|()| node)
    }

    /// Learns the ids that other copies of this directory have used, if the cluster still answers. It writes nothing.
    pub async fn query_used_node_ids(&mut self) {
        let Ok(client) = self.build_admin_client() else { return };
        let query = |node: &NodeAddresses| {
            let (client, id) = (&client, node.id);
            Box::pin(async move { client.call_node(id, Method::GET, "/v1/admin/cluster/configuration", &()).await })
        };
        let first_reply = futures::future::select_ok(self.get_nodes().iter().map(query));
        let configuration: Option<ClusterConfiguration> =
            tokio::time::timeout(PREDECESSOR_TIMEOUT, first_reply).await.ok().and_then(|reply| Some(reply.ok()?.0));
        let highest_node_id = configuration.map_or(0, |configuration| configuration.get_highest_node_id());
        self.manifest.highest_node_id = self.manifest.highest_node_id.max(highest_node_id);
    }

    /// Creates the directory of an empty cluster on `options.nodes`, for a restore. It has this cluster's authority
    /// and tokens, so devices trust it, and the record of its archive. Its nodes get new ids, and it refuses the
    /// nodes of this cluster.
    pub fn create_successor(&self, path: &Path, mut options: ClusterOptions) -> Result<Self> {
        let (highest_node_id, bootstrap) = (self.get_highest_node_id(), &self.manifest.bootstrap);
        let (node_count, replication_factor) = (options.nodes.len(), bootstrap.replication_factor);
        ensure!(
            node_count >= replication_factor.into(),
            "{node_count} nodes cannot hold {replication_factor} replicas"
        );
        options.nodes.iter_mut().zip(highest_node_id + 1..).for_each(|(node, id)| node.id = id);
        (options.shard_count, options.replication_factor) =
            (Some(bootstrap.initial_shard_count), Some(replication_factor));
        let configs = self.get_nodes().iter().filter_map(|node| Config::load(&self.get_config_path(node.id)).ok());
        let webhooks = configs.map(|config| config.webhooks).find(|webhooks| !webhooks.is_empty()).unwrap_or_default();
        // The record precedes the manifest, after which a repeated command changes nothing.
        if !Self::exists(path) {
            self.copy_archive_record(path)?;
            self.copy_provisioning_token(path)?;
        }
        Self::create_with(path, options, (1..=highest_node_id).collect(), &ClusterSecrets::load(&self.path)?, &webhooks)
    }

    /// Whether `other` is a result of [`Self::create_successor`].
    pub fn is_succeeded_by(&self, other: &Self) -> bool {
        let read_root =
            |directory: &Self| files::read_text(&directory.path.join(credentials::ROOT_CERTIFICATE_FILE)).ok();
        read_root(self) == read_root(other)
            && other.manifest.bootstrap.revoked_nodes.contains(&self.get_highest_node_id())
    }

    /// Whether one of the addresses with which the cluster started is still a member's.
    pub fn has_initial_address(&self) -> bool {
        let initial_nodes = &self.manifest.bootstrap.initial_nodes;
        self.get_nodes()
            .iter()
            .any(|node| initial_nodes.iter().any(|first| first.device_address == node.device_address))
    }

    /// Release 0.1.0 recorded a removed node only as its directory in `nodes/`.
    fn get_highest_node_id(&self) -> NodeId {
        let entries = std::fs::read_dir(self.path.join("nodes")).into_iter().flatten().flatten();
        let local_ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let listed = self.get_nodes().iter().chain(&self.manifest.bootstrap.initial_nodes);
        listed.map(|node| node.id).chain(local_ids).fold(self.manifest.highest_node_id, NodeId::max)
    }

    async fn build_member_config(
        &self,
        client: &AdminClient,
        configuration: &ClusterConfiguration,
        node: &NodeAddresses,
    ) -> Result<Config> {
        let WebhookTargets { webhooks } = client.call(Method::GET, "/v1/admin/cluster/webhooks", &()).await?;
        Ok(Config { webhooks, public_addresses: configuration.public_addresses.clone(), ..self.build_config(node) })
    }

    fn write_member(
        &self,
        secrets: &ClusterSecrets,
        configuration: &ClusterConfiguration,
        config: &Config,
    ) -> Result<()> {
        self.write_node(secrets, config)?;
        let directory = self.get_credentials_directory(config.node.id);
        let save_hashes = |api| credentials::save_token_hashes(&directory, api, configuration.get_token_hashes(api));
        [Api::Admin, Api::Service].into_iter().try_for_each(save_hashes)
    }
}
