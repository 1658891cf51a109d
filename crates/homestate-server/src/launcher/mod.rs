//! Creates cluster directories and runs their nodes as local processes.
//!
//! ```text
//! cluster.toml              the node list
//! admin.token, ca.pem       with cluster.toml, all that `--cluster` needs while a shard has a leader
//! service.token, authority.json
//! nodes/<id>/node.toml      with credentials/, all that a node needs; copy the directory to its host
//! nodes/<id>/credentials/
//! nodes/<id>/data/          at first only with the marker of a new cluster
//! nodes/<id>/node.log       written by `LocalCluster`
//! *.pending                 what an interrupted command has chosen
//! cluster.json              written by `homestate cluster up`
//! ```

mod addresses;
mod archive_record;
mod bootstrap;
mod lineage;
mod local;
mod nodes;
mod pending;
mod rotation;
mod sealed_directory;
mod shard_restore;
mod sign_in;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub(crate) use self::addresses::check_zone;
use self::addresses::{build_loopback_node, check_api_host, find_free_base_port, parse_address};
pub use self::{
    addresses::{check_addresses, choose_loopback_addresses, parse_node_addresses},
    lineage::PendingLineage,
    local::{LocalCluster, ProcessList, ProcessRecord},
    pending::PendingOperation,
};
use crate::{
    NodeId,
    admin::AdminClient,
    config::{
        AdmissionConfig, BootstrapConfig, CONFIG_FORMAT_VERSION, Config, NodeAddresses, PORTS_PER_NODE, WebhookConfig,
        get_host,
    },
    credentials::{self, ClusterSecrets},
    files,
    test_controls::TestControls,
};

const MANIFEST_FILE: &str = "cluster.toml";
const TEST_CONTROLS_FILE: &str = "test-controls.json";
/// The rule for the shard count. Fewer balance coarsely and are rebuilt from few senders; more only add idle cost.
pub const SHARDS_PER_NODE: u32 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterOptions {
    /// The default is 8 for each node.
    pub shard_count: Option<u32>,
    /// The default is 3, or the node count if that is lower.
    pub replication_factor: Option<u8>,
    pub listen_ip: IpAddr,
    pub http_tls: bool,
    #[serde(default)]
    pub public_addresses: Vec<String>,
    /// The host names or IP addresses that every node's certificate also has, for HTTPS through a load balancer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub api_hosts: Vec<String>,
    pub worker_thread_count: Option<usize>,
    pub store_idle_timeout_s: Option<NonZeroU32>,
    #[serde(default)]
    pub enable_test_controls: bool,
    #[serde(default)]
    pub admission: AdmissionConfig,
    #[serde(default)]
    pub consensus: homestate_consensus::Options,
    pub nodes: Vec<NodeAddresses>,
}

impl ClusterOptions {
    /// Nodes on the given addresses, listening on every interface and serving HTTPS.
    pub fn for_hosts(nodes: Vec<NodeAddresses>) -> Self {
        Self {
            shard_count: None,
            replication_factor: None,
            listen_ip: Ipv4Addr::UNSPECIFIED.into(),
            http_tls: true,
            public_addresses: Vec::new(),
            api_hosts: Vec::new(),
            worker_thread_count: None,
            store_idle_timeout_s: None,
            enable_test_controls: false,
            admission: AdmissionConfig::default(),
            consensus: Default::default(),
            nodes,
        }
    }

    /// Nodes 1 to `node_count` on loopback, in three zones. Without `base_port`, free ports are used.
    pub fn for_loopback(node_count: usize, base_port: Option<u16>) -> Result<Self> {
        let mut nodes = Vec::new();
        for index in 0..node_count {
            let port = match base_port {
                Some(port) => u16::try_from(usize::from(port) + (index + 1) * usize::from(PORTS_PER_NODE) - 1)
                    .map(|last_port| last_port - (PORTS_PER_NODE - 1))
                    .ok()
                    .filter(|_| port > 0)
                    .with_context(|| format!("{node_count} nodes from base port {port} leave the range 1 to 65535"))?,
                None => find_free_base_port(&nodes)?,
            };
            nodes.push(build_loopback_node(index as NodeId + 1, port));
        }
        Ok(Self { listen_ip: Ipv4Addr::LOCALHOST.into(), http_tls: false, ..Self::for_hosts(nodes) })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    format_version: u32,
    /// Of the nodes that have left `options.nodes` too.
    #[serde(default)]
    highest_node_id: NodeId,
    /// A cluster that has lost every disk no longer knows them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revoked_nodes: BTreeSet<NodeId>,
    /// Its `nodes` are the members when a command last asked the cluster. They only say where to ask.
    options: ClusterOptions,
    bootstrap: BootstrapConfig,
}

/// The credentials and configuration of a cluster. It starts no process.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    manifest: Manifest,
    balancer_address: Option<String>,
}

impl ClusterDirectory {
    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST_FILE).exists()
    }

    /// Generates new credentials and one configuration for each node.
    pub fn create(path: &Path, options: ClusterOptions) -> Result<Self> {
        Self::create_with(path, options, Vec::new(), &ClusterSecrets::generate()?, &Default::default())
    }

    /// The manifest is written last, so an interrupted call leaves no cluster and may be repeated.
    fn create_with(
        path: &Path,
        options: ClusterOptions,
        revoked_nodes: Vec<NodeId>,
        secrets: &ClusterSecrets,
        webhooks: &BTreeMap<String, WebhookConfig>,
    ) -> Result<Self> {
        ensure!(!Self::exists(path), "{} already holds a cluster", path.display());
        ensure!(!options.nodes.is_empty(), "a cluster needs at least one node");
        if let Some(factor) = options.replication_factor.filter(|factor| usize::from(*factor) > options.nodes.len()) {
            bail!("the replication factor {factor} needs as many nodes; got {}", options.nodes.len());
        }
        for address in &options.public_addresses {
            parse_address(&address.replace(crate::config::NODE_PLACEHOLDER, "1"))?;
        }
        options.api_hosts.iter().try_for_each(|host| check_api_host(host))?;
        let bootstrap = BootstrapConfig {
            replication_factor: options.replication_factor.unwrap_or(options.nodes.len().min(3) as u8),
            initial_shard_count: options.shard_count.unwrap_or(SHARDS_PER_NODE * options.nodes.len() as u32),
            external_id_copy_count: NonZeroU32::new(crate::admin::EXTERNAL_ID_COPY_COUNT),
            initial_nodes: options.nodes.clone(),
            revoked_nodes,
        };
        let manifest = Manifest {
            format_version: CONFIG_FORMAT_VERSION,
            highest_node_id: 0,
            revoked_nodes: BTreeSet::new(),
            options,
            bootstrap,
        };
        let directory = Self { path: std::path::absolute(path)?, manifest, balancer_address: None };
        for node in directory.get_nodes() {
            check_addresses(node, directory.get_nodes())?;
        }
        directory.build_config(&directory.get_nodes()[0]).validate()?;
        secrets.save(path)?;
        if directory.is_successor() {
            credentials::save_successor_id(path, rand::random())?;
        }
        for node in directory.get_nodes() {
            directory.write_node(secrets, &Config { webhooks: webhooks.clone(), ..directory.build_config(node) })?;
            let data_directory = directory.get_data_directory(node.id);
            if directory.is_successor() {
                files::write_private_file(&crate::archive::get_restore_marker_path(&data_directory), "")?;
            }
            files::write_private_file(&crate::bootstrap::get_marker_path(&data_directory), "")?;
        }
        directory.save_manifest()?;
        Ok(directory)
    }

    pub fn open(path: &Path) -> Result<Self> {
        ensure!(Self::exists(path), "{} is not a cluster directory: it has no {MANIFEST_FILE}", path.display());
        let manifest: Manifest = files::read_toml(&path.join(MANIFEST_FILE))?;
        let version = manifest.format_version;
        ensure!(version == CONFIG_FORMAT_VERSION, "{MANIFEST_FILE} has the unknown format version {version}");
        ensure!(!manifest.options.nodes.is_empty(), "{MANIFEST_FILE} lists no node");
        Ok(Self { path: std::path::absolute(path)?, manifest, balancer_address: None })
    }

    /// See [`AdminClient::with_balancer`].
    pub fn with_balancer(self, balancer_address: Option<String>) -> Result<Self> {
        balancer_address.as_deref().map(parse_address).transpose()?;
        Ok(Self { balancer_address, ..self })
    }

    /// Adds to the [`ClusterOptions::api_hosts`] of the certificates that this directory issues from now on.
    pub fn add_api_hosts(&mut self, hosts: Vec<String>) -> Result<()> {
        for host in hosts {
            check_api_host(&host)?;
            if !self.manifest.options.api_hosts.contains(&host) {
                self.manifest.options.api_hosts.push(host);
            }
        }
        Ok(())
    }

    pub fn get_options(&self) -> &ClusterOptions {
        &self.manifest.options
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_nodes(&self) -> &[NodeAddresses] {
        &self.manifest.options.nodes
    }

    pub fn get_replication_factor(&self) -> u8 {
        self.manifest.bootstrap.replication_factor
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.path.join("nodes").join(node.to_string())
    }

    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("node.toml")
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("data")
    }

    /// Returns the one string that `node` needs to run.
    pub fn encode_join_secret(&self, node: NodeId) -> Result<String> {
        ensure!(self.get_nodes().iter().any(|member| member.id == node), "{MANIFEST_FILE} lists no node {node}");
        let path = self.get_config_path(node);
        ensure!(path.exists(), "this cluster directory has no nodes/{node}; `cluster reissue-node` writes a new one");
        crate::join_secret::encode_join_secret(&path)
    }

    /// Returns the argument list that runs a node. `program` is the `homestate` binary.
    pub fn build_command(&self, program: &Path, node: NodeId) -> Vec<String> {
        let config_path = self.get_config_path(node).display().to_string();
        vec![program.display().to_string(), "server".to_owned(), "--config".to_owned(), config_path]
    }

    /// Sets the test controls with which a stopped node starts. For a running node, use
    /// [`AdminClient::set_test_controls`].
    pub fn write_test_controls(&self, node: NodeId, controls: &TestControls) -> Result<()> {
        ensure!(self.manifest.options.enable_test_controls, "the cluster was created without test controls");
        controls.save(&self.get_node_directory(node).join(TEST_CONTROLS_FILE))
    }

    pub fn read_service_token(&self) -> Result<String> {
        credentials::read_token(&self.path.join(credentials::SERVICE_TOKEN_FILE))
    }

    pub fn build_admin_client(&self) -> Result<AdminClient> {
        let token = credentials::read_token(&self.path.join(credentials::ADMIN_TOKEN_FILE))?;
        let root_path = self.manifest.options.http_tls.then(|| self.path.join(credentials::ROOT_CERTIFICATE_FILE));
        let root_pem = root_path.map(|path| files::read_text(&path)).transpose()?;
        let nodes = self.get_nodes().iter().map(|node| (node.id, node.http_address.clone())).collect();
        // A cluster with a leader needs no authority, so an unreadable file fails no command.
        let authority = self.read_authority().ok().flatten();
        let client = AdminClient::new(nodes, &token, root_pem.as_deref())?;
        Ok(client.with_authority(authority).with_balancer(self.balancer_address.clone()))
    }

    fn build_config(&self, node: &NodeAddresses) -> Config {
        let (options, mut cluster) = (&self.manifest.options, self.manifest.bootstrap.clone());
        // An empty disk has no other addresses. The zones and weights stay, because they decide the initial voters.
        for initial in &mut cluster.initial_nodes {
            if let Some(current) = [node].into_iter().chain(&options.nodes).find(|member| member.id == initial.id) {
                *initial = NodeAddresses { zone: initial.zone.clone(), weight: initial.weight, ..current.clone() };
            }
        }
        Config {
            webhooks: Default::default(),
            format_version: CONFIG_FORMAT_VERSION,
            data_directory: "data".into(),
            credentials_directory: "credentials".into(),
            listen_ip: options.listen_ip,
            http_tls: options.http_tls,
            public_addresses: options.public_addresses.clone(),
            trusted_proxies: Vec::new(),
            shutdown_delay_ms: None,
            worker_thread_count: options.worker_thread_count,
            store_idle_timeout_s: options.store_idle_timeout_s,
            test_controls_file: options.enable_test_controls.then(|| TEST_CONTROLS_FILE.into()),
            node: node.clone(),
            cluster,
            admission: options.admission.clone(),
            storage: Default::default(),
            consensus: options.consensus.clone(),
        }
    }

    fn get_credentials_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("credentials")
    }

    /// Issues a certificate for the node's host, and then writes `config`.
    fn write_node(&self, secrets: &ClusterSecrets, config: &Config) -> Result<()> {
        let (id, host) = (config.node.id, get_host(&config.node.http_address).to_owned());
        let hosts = [&[host], &self.manifest.options.api_hosts[..]].concat();
        secrets.issue_node(id, &hosts, &self.get_credentials_directory(id))?;
        if let Some(successor_id) = credentials::read_successor_id(&self.path)? {
            credentials::save_successor_id(&self.get_credentials_directory(id), successor_id)?;
        }
        config.save(&self.get_config_path(id))
    }

    fn save_manifest(&self) -> Result<()> {
        files::write_private_file(&self.path.join(MANIFEST_FILE), toml::to_string(&self.manifest)?)
    }
}
