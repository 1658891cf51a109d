//! `homestate cluster`: creates, runs and operates a cluster.

mod archive;
mod auth;
mod backup;
mod backup_schedule;
mod maintenance;
mod nodes;
mod restore;
mod shard_restore;
mod shards;
mod shared_location;
mod status;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use homestate_server::{
    NodeId,
    admin::{AdminClient, Done, EscrowSetting, LeaderZones, Method, OutboxSetting},
    launcher::ClusterDirectory,
};

pub use self::backup::resolve_location;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster on this machine until SIGINT or SIGTERM
    Up(up::Args),
    /// Write the credentials and configuration of a cluster on other hosts
    Init(nodes::InitArgs),
    /// Print the secret with which one node runs, in place of a copy of its directory
    ShowJoinSecret(NodeArgs),
    /// Let empty nodes form a cluster. If it has had a backup or a predecessor, it then awaits its restore
    Bootstrap(maintenance::BootstrapArgs),
    /// Show the nodes, and the shards that are stalled or degraded. Exit 1 if one is stalled, a restore is
    /// unfinished or no node answers
    Status(ClusterArgs),
    /// Exit 0 if every shard keeps a quorum without the node, and 1 otherwise
    SafeToStop(status::SafeToStopArgs),
    /// Write a new node's configuration and make it a member
    AddNode(nodes::AddArgs),
    /// Move a node's replicas to the other nodes
    DrainNode(NodeArgs),
    /// Drain a node, wait until its replicas have moved, and make every node refuse it
    RemoveNode(nodes::RemoveArgs),
    /// Add a node with the zone and weight of another, and drain that one
    ReplaceNode(nodes::ReplaceArgs),
    /// Write a new certificate and configuration for a node, optionally with a new address
    ReissueNode(nodes::ReissueArgs),
    /// Make every node refuse a stolen node now, before its replicas have moved
    RevokeNode(nodes::RevokeArgs),
    /// Accept a new token beside the old one, and with --finish refuse the old one. No node restarts
    RotateToken(maintenance::RotateTokenArgs),
    /// Accept an issuer's JWTs at the service API, each as one member of one household
    SetAuth(auth::Args),
    /// Replace the key that signs device certificates. Offline devices renew when they return
    ReplaceDeviceIssuer(maintenance::ReplaceIssuerArgs),
    /// Assert that this machine's clock is right, so that cluster time jumps ahead to it. It cannot be undone
    ConfirmClock(ClusterArgs),
    /// Raise the number of shards on which new households are placed
    AddShards(shards::AddArgs),
    /// Show each shard's nodes and size
    ListShards(ClusterArgs),
    /// Move a shard to other nodes, and pin it there
    MoveShard(shards::MoveArgs),
    /// Move the shards' leaders to the zones of one region, and keep them there while those are healthy
    PreferLeaders {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// A preferred zone. Repeat it for several, or omit it to spread the leaders over all
        #[arg(long = "zone", value_name = "ZONE")]
        zones: Vec<String>,
    },
    /// Assert that a node's disk is current, so that it forms a quorum while a peer is dead.
    /// A wrong assertion can lose confirmed data
    ConfirmDisk(NodeArgs),
    /// Recall every device's escrow share and grant no new ones
    RevokeEscrow(ClusterArgs),
    /// Grant escrow shares again
    ResumeEscrow(ClusterArgs),
    /// Stop sending webhooks. Committed effects wait
    PauseOutbox(ClusterArgs),
    /// Send webhooks again
    ResumeOutbox(ClusterArgs),
    #[command(flatten)]
    Archive(archive::Command),
}

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// The directory with the cluster's addresses and admin token
    #[arg(long, env = "HOMESTATE_CLUSTER", value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// A load balancer in front of the nodes' HTTP ports. A request for one node still goes to that node
    #[arg(long, env = "HOMESTATE_API_ADDRESS", value_name = "HOST:PORT")]
    api_address: Option<String>,
}

impl ClusterArgs {
    pub fn open_directory(&self) -> Result<ClusterDirectory> {
        ClusterDirectory::open(&self.cluster)?.with_balancer(self.api_address.clone())
    }

    pub fn build_client(&self) -> Result<AdminClient> {
        self.open_directory()?.build_admin_client()
    }

    async fn put_setting(&self, name: &str, body: &impl serde::Serialize, text: &str) -> Result<Output> {
        let client = self.build_client()?.begin_command().await?;
        client.call::<Done>(Method::PUT, &format!("/v1/admin/cluster/{name}"), body).await?;
        Ok(Output::new(body, text))
    }
}

#[derive(clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The node's id
    #[arg(long)]
    node: NodeId,
}

pub fn run_async(command: impl Future<Output = Result<Output>>) -> Result<Output> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

pub fn run_command(command: Command) -> Result<Output> {
    run_async(async {
        match command {
            Command::Up(args) => up::run_cluster(args).await,
            Command::Init(args) => nodes::init_cluster(args).await,
            Command::ShowJoinSecret(args) => nodes::show_join_secret(args),
            Command::Bootstrap(args) => maintenance::bootstrap_cluster(args).await,
            Command::Status(cluster) => status::show_status(cluster).await,
            Command::SafeToStop(args) => status::check_safe_to_stop(args).await,
            Command::AddNode(args) => nodes::add_node(args).await,
            Command::DrainNode(args) => nodes::drain_node(args).await,
            Command::RemoveNode(args) => nodes::remove_node(args).await,
            Command::ReplaceNode(args) => nodes::replace_node(args).await,
            Command::ReissueNode(args) => nodes::reissue_node(args).await,
            Command::RevokeNode(args) => nodes::revoke_node(args).await,
            Command::RotateToken(args) => maintenance::rotate_token(args).await,
            Command::SetAuth(args) => auth::set_auth(args).await,
            Command::ReplaceDeviceIssuer(args) => maintenance::replace_device_issuer(args).await,
            Command::ConfirmClock(cluster) => maintenance::confirm_clock(&cluster.build_client()?).await,
            Command::AddShards(args) => shards::add_shards(args).await,
            Command::ListShards(cluster) => shards::list_shards(cluster).await,
            Command::MoveShard(args) => shards::move_shard(args).await,
            Command::PreferLeaders { cluster, zones } => {
                let text = "The leaders are moving. `cluster status` shows the progress.";
                cluster.put_setting("leader-zones", &LeaderZones { zones }, text).await
            }
            Command::ConfirmDisk(args) => maintenance::confirm_disk(args).await,
            Command::Archive(command) => archive::run_command(command).await,
            Command::RevokeEscrow(cluster) => {
                let text = "Shares are being recalled. An offline device releases its share at its next sync.";
                cluster.put_setting("escrow", &EscrowSetting { revoked: true }, text).await
            }
            Command::ResumeEscrow(cluster) => {
                cluster.put_setting("escrow", &EscrowSetting { revoked: false }, "Shares are granted again.").await
            }
            Command::PauseOutbox(cluster) => {
                cluster.put_setting("outbox", &OutboxSetting { paused: true }, "The outbox is paused.").await
            }
            Command::ResumeOutbox(cluster) => {
                cluster.put_setting("outbox", &OutboxSetting { paused: false }, "The outbox is running.").await
            }
        }
    })
}
