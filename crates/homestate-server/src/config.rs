//! A node's configuration file. `docs/operations.md` describes the main fields.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use homestate_api::input::expand_path;
use homestate_consensus::NodeInfo;
use homestate_storage::StorageOptions;
use serde::{Deserialize, Serialize};

use crate::{NodeId, files, rate_limit::MIN_REQUESTS_PER_SECOND};
pub use crate::{outbox::WebhookConfig, proxy_protocol::TrustedProxy};

pub const CONFIG_FORMAT_VERSION: u32 = 1;
/// In a public address it stands for a node's id. A load balancer routes such an address to that node.
pub const NODE_PLACEHOLDER: &str = "{node}";
pub const PORTS_PER_NODE: u16 = 10;

/// Relative paths are resolved against the directory of the file, and `~` is the home directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub format_version: u32,
    pub data_directory: PathBuf,
    /// Holds the node's certificate, the key that signs device certificates, and the API tokens' hashes.
    pub credentials_directory: PathBuf,
    /// The local address of all three listeners.
    pub listen_ip: IpAddr,
    /// Serves HTTPS with the node's certificate. Without it, API tokens cross the network in the clear.
    pub http_tls: bool,
    /// The addresses that devices are given, such as a load balancer's. Empty: the nodes' own.
    /// One with [`NODE_PLACEHOLDER`] leads to a single node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_addresses: Vec<String>,
    /// The load balancers from which the node accepts the PROXY protocol, on two further ports. Empty: it has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<TrustedProxy>,
    /// How long the node keeps serving after SIGTERM while `/healthz` and `/readyz` fail. By default 7 s if
    /// one of them was requested in the last minute, and otherwise 0.
    pub shutdown_delay_ms: Option<u64>,
    /// The threads that serve connections. By default, one per available core.
    pub worker_thread_count: Option<usize>,
    /// A restore does not await a device that has had no session for this long. By default, 7 days.
    pub store_idle_timeout_s: Option<std::num::NonZeroU32>,
    /// Enables fault injection through the admin API, and holds the current
    /// [`crate::test_controls::TestControls`]. Never set it in production.
    pub test_controls_file: Option<PathBuf>,
    pub node: NodeAddresses,
    pub cluster: BootstrapConfig,
    #[serde(default)]
    pub admission: AdmissionConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub consensus: homestate_consensus::Options,
    /// By action kind, or `*` for every other kind. The same on every node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub webhooks: BTreeMap<String, WebhookConfig>,
}

/// A node's identity and where others reach it. Each address is `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeAddresses {
    pub id: NodeId,
    /// The failure domain: `ZONE` or `REGION/ZONE`. A shard's replicas are in different regions and zones where possible.
    pub zone: String,
    /// The node's share of the replicas is proportional to this.
    pub weight: u32,
    /// Devices connect here, and so do nodes that forward a session or request to a leader.
    pub device_address: String,
    /// Health, metrics, the admin API and the cloud service's API.
    pub http_address: String,
    /// Raft traffic from other nodes.
    pub peer_address: String,
}

impl NodeAddresses {
    /// Uses the first three of the [`PORTS_PER_NODE`] ports from `base_port`.
    pub fn from_base_port(id: NodeId, zone: impl Into<String>, host: &str, base_port: u16) -> Self {
        Self::from_ports(id, zone, host, [0, 1, 2].map(|offset| base_port.saturating_add(offset)))
    }

    pub fn from_ports(id: NodeId, zone: impl Into<String>, host: &str, ports: [u16; 3]) -> Self {
        let [device_address, http_address, peer_address] = ports.map(|port| format!("{host}:{port}"));
        Self { id, zone: zone.into(), weight: 1, device_address, http_address, peer_address }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(self.id != 0 && self.weight != 0, "a node's id and weight must be at least 1");
        self.list_addresses().into_iter().try_for_each(|address| parse_port(address).map(drop))
    }

    pub(crate) fn from_node_info(info: &NodeInfo) -> Self {
        let NodeInfo { id, zone, weight, peer_address, address, http_address } = info.clone();
        Self { id, zone, weight, device_address: address, http_address, peer_address }
    }

    pub fn list_addresses(&self) -> [&str; 3] {
        [&self.device_address, &self.http_address, &self.peer_address]
    }

    pub(crate) fn to_node_info(&self) -> NodeInfo {
        let Self { id, zone, weight, device_address, http_address, peer_address } = self.clone();
        NodeInfo { id, zone, weight, peer_address, address: device_address, http_address }
    }
}

/// The cluster as it was created. It is the same on every node, those added later included, and
/// never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BootstrapConfig {
    pub replication_factor: u8,
    pub initial_shard_count: u32,
    /// The shards that register each external id. A cluster that release 0.1.0 created has no value: it uses the default
    /// count, and copies its earlier ids after the upgrade.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub external_id_copy_count: Option<std::num::NonZeroU32>,
    pub initial_nodes: Vec<NodeAddresses>,
    /// The nodes of the cluster that this one replaces. Their certificates have the same authority.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// Further device connections are refused with a retry delay.
    pub max_connection_count: usize,
    /// The TLS handshakes in progress. Further connections wait in the listen queue.
    pub max_handshake_count: usize,
    /// The connections to the HTTP listener. A further one replaces an idle one, or waits in the listen queue.
    pub max_http_connection_count: usize,
    /// The webhook requests in progress. Further effects wait.
    pub max_webhook_connection_count: usize,
    /// The bulk bytes that the node holds between receiving and committing or sending them.
    pub max_bulk_bytes: usize,
    /// The disk space for the frames of slow links that have no room in `max_bulk_bytes`.
    pub max_spool_bytes: u64,
    /// While this many households wait for bulk capacity, new sessions that need it are refused.
    pub max_bulk_waiter_count: usize,
    /// For each household's devices together, and again for the cloud service. Further requests are refused.
    pub max_household_requests_per_second: u32,
    /// The mean delay after which a refused device retries.
    pub retry_after_ms: u64,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            max_connection_count: 250_000,
            max_handshake_count: 8192,
            max_http_connection_count: 16_384,
            max_webhook_connection_count: crate::outbox::MAX_CONNECTIONS,
            max_bulk_bytes: 256 << 20,
            max_spool_bytes: 16 << 30,
            max_bulk_waiter_count: 512,
            max_household_requests_per_second: 5000,
            retry_after_ms: 2000,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// The memory of the households' read caches.
    pub cache_bytes: usize,
    /// The descriptors that the read caches keep open.
    pub max_open_files: usize,
    /// Below this much free disk space, households' growth is limited. By default a quarter of the disk, up to 1 GiB.
    pub reserve_bytes: Option<u64>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        let StorageOptions { cache_bytes, max_open_files, .. } = StorageOptions::default();
        Self { cache_bytes, max_open_files, reserve_bytes: None }
    }
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        files::read_toml::<Self>(path)?.resolve_paths(path)
    }

    /// Validates a configuration from the file at `path`, and makes its paths absolute.
    pub(crate) fn resolve_paths(self, path: &Path) -> Result<Self> {
        let mut config = self;
        config.validate().with_context(|| format!("{} is invalid", path.display()))?;
        let path = std::path::absolute(path)?;
        let base = path.parent().unwrap_or(&path);
        let mut paths = vec![
            ("data_directory", &mut config.data_directory),
            ("credentials_directory", &mut config.credentials_directory),
        ];
        paths.extend(config.test_controls_file.as_mut().map(|path| ("test_controls_file", path)));
        for webhook in config.webhooks.values_mut() {
            paths.push(("secret_file", &mut webhook.secret_file));
            paths.extend(webhook.ca_file.as_mut().map(|path| ("ca_file", path)));
        }
        for (name, value) in paths {
            *value = base
                .join(expand_path(value, base).with_context(|| format!("{name} in {} is invalid", path.display()))?);
        }
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_private_file(path, self.to_toml()?)
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.format_version == CONFIG_FORMAT_VERSION,
            "format_version is {}; this release reads version {CONFIG_FORMAT_VERSION}",
            self.format_version
        );
        ensure!(self.cluster.initial_shard_count > 0, "cluster.initial_shard_count must be at least 1");
        ensure!(!self.cluster.initial_nodes.is_empty(), "cluster.initial_nodes is empty");
        ensure!(self.worker_thread_count != Some(0), "worker_thread_count must be at least 1");
        let limits = &self.admission;
        ensure!(
            [
                limits.max_connection_count,
                limits.max_handshake_count,
                limits.max_http_connection_count,
                limits.max_webhook_connection_count,
                limits.max_bulk_bytes,
                limits.max_bulk_waiter_count
            ]
            .iter()
            .all(|limit| *limit > 0),
            "every limit in [admission] must be at least 1"
        );
        ensure!(
            limits.max_household_requests_per_second >= MIN_REQUESTS_PER_SECOND,
            "admission.max_household_requests_per_second must be at least {MIN_REQUESTS_PER_SECOND}"
        );
        let mut ids: Vec<_> = self.cluster.initial_nodes.iter().map(|node| node.id).collect();
        ids.sort_unstable();
        ensure!(ids.windows(2).all(|pair| pair[0] != pair[1]), "cluster.initial_nodes repeats an id");
        self.cluster.initial_nodes.iter().try_for_each(NodeAddresses::validate)?;
        crate::launcher::check_addresses(&self.node, &[])
    }
}

pub(crate) fn parse_port(address: &str) -> Result<u16> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("address {address:?} is not of the form host:port"))
}

/// Returns the host of `host:port`, without the brackets of an IPv6 address.
pub(crate) fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
