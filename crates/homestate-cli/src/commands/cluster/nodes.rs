//! The commands that create a cluster's nodes or change its node list.

use std::{net::IpAddr, path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use homestate_server::{
    NodeId,
    admin::{AdminClient, AdminError, ClusterStatus, Done, Method},
    config::{Config, NodeAddresses},
    launcher::{ClusterDirectory, ClusterOptions, choose_loopback_addresses, parse_node_addresses},
};
use serde_json::json;

use super::{ClusterArgs, NodeArgs, status::wait_for_status};
use crate::output::Output;

const NODES_PATH: &str = "/v1/admin/cluster/nodes";
const STRANDING_WARNING: &str = "No node has an address with which the cluster started, and there is no public address. \
    A device that has not connected since the current nodes were added needs `homestate cloud set ADDRESS`.";

#[derive(clap::Args)]
pub struct InitArgs {
    /// The directory to create. Copy `nodes/<id>` in it to each host
    #[arg(long)]
    dir: PathBuf,
    /// One node, which uses three ports from PORT [default: 7400]. An IPv6 HOST is in brackets. Repeat it for each node
    #[arg(long = "node", required = true, value_name = "[REGION/]ZONE=HOST[:PORT]")]
    nodes: Vec<String>,
    /// [default: 8 per node]
    #[arg(long)]
    shards: Option<u32>,
    /// The replicas of each shard. It cannot be changed later [default: 3, or the node count if that is lower]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=7), conflicts_with = "from")]
    replication_factor: Option<u8>,
    /// The local address on which the nodes listen [default: every interface]
    #[arg(long)]
    listen_ip: Option<IpAddr>,
    /// The HOST:PORT to put in invites, such as a load balancer's [default: the nodes' own]
    ///
    /// Repeat it with {node} in the address, as in node-{node}.sync.example.com:443, if the load balancer routes that
    /// to one node. Sessions then go to their leader and are not relayed.
    #[arg(long = "public-address")]
    public_addresses: Vec<String>,
    /// A load balancer's name or IP address, for which every node's HTTPS certificate is valid too. Repeat it for several
    #[arg(long = "api-host", value_name = "HOST")]
    api_hosts: Vec<String>,
    /// The directory of a lost cluster. The new one gets its authority, tokens and settings, for `cluster restore`
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "shards")]
    from: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The new node [default: free ports on loopback, for `cluster up`]
    #[arg(long, value_name = "[REGION/]ZONE=HOST[:PORT]")]
    node: Option<String>,
    /// The node's share of the replicas is proportional to this
    #[arg(long, default_value_t = 1)]
    weight: u32,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    target: NodeArgs,
    /// The seconds to wait for the replicas to move
    #[arg(long, default_value_t = 3600)]
    wait: u32,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    target: NodeArgs,
    /// The new node [default: free ports on loopback, for `cluster up`]
    #[arg(long, value_name = "HOST[:PORT]")]
    host: Option<String>,
}

#[derive(clap::Args)]
pub struct ReissueArgs {
    #[command(flatten)]
    target: NodeArgs,
    /// The node's new address [default: its current one]
    #[arg(long, value_name = "HOST[:PORT]")]
    host: Option<String>,
    /// A further name for this and every later certificate, as in `cluster init`
    #[arg(long = "api-host", value_name = "HOST")]
    api_hosts: Vec<String>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    target: NodeArgs,
    /// Revoke the node even if a shard loses its quorum
    #[arg(long)]
    force: bool,
}

pub async fn init_cluster(args: InitArgs) -> Result<Output> {
    let nodes = (1..).zip(&args.nodes).map(|(id, text)| parse_node(id, text)).collect::<Result<Vec<_>>>()?;
    let predecessor = args.from.as_deref().map(ClusterDirectory::open).transpose()?;
    let mut options = match &predecessor {
        Some(predecessor) => ClusterOptions { nodes, ..predecessor.get_options().clone() },
        None => ClusterOptions {
            shard_count: args.shards,
            replication_factor: args.replication_factor,
            ..ClusterOptions::for_hosts(nodes)
        },
    };
    options.listen_ip = args.listen_ip.unwrap_or(options.listen_ip);
    if !args.public_addresses.is_empty() {
        options.public_addresses = args.public_addresses;
    }
    if !args.api_hosts.is_empty() {
        options.api_hosts = args.api_hosts;
    }
    // A repeated command keeps the credentials that the first run may have shown.
    let existing = ClusterDirectory::open(&args.dir).ok().filter(|existing| {
        let renumber =
            |(node, stored): (&NodeAddresses, &NodeAddresses)| NodeAddresses { id: stored.id, ..node.clone() };
        let nodes = options.nodes.iter().zip(existing.get_nodes()).map(renumber).collect();
        let stored = existing.get_options();
        let (shard_count, replication_factor) =
            (args.shards.or(stored.shard_count), args.replication_factor.or(stored.replication_factor));
        options.nodes.len() == stored.nodes.len()
            && predecessor.as_ref().is_none_or(|predecessor| predecessor.is_succeeded_by(existing))
            && *stored == ClusterOptions { nodes, shard_count, replication_factor, ..options.clone() }
    });
    let directory = match (existing, predecessor) {
        (Some(existing), _) => existing,
        (None, Some(mut predecessor)) => {
            predecessor.query_used_node_ids().await;
            predecessor.create_successor(&args.dir, options)?
        }
        (None, None) => ClusterDirectory::create(&args.dir, options)?,
    };
    let (nodes, lines): (Vec<_>, Vec<_>) =
        directory.get_nodes().iter().map(|node| describe_node(&directory, node)).collect::<Result<_>>()?;
    Ok(Output::new(&json!({ "nodes": nodes }), lines.join("\n")))
}

pub fn show_join_secret(NodeArgs { cluster, node }: NodeArgs) -> Result<Output> {
    let secret = cluster.open_directory()?.encode_join_secret(node)?;
    Ok(Output::new(&json!({ "node": node, "join_secret": secret }), secret))
}

pub async fn add_node(args: AddArgs) -> Result<Output> {
    let mut directory = args.cluster.open_directory()?;
    let configuration = directory.refresh_nodes(&directory.build_admin_client()?).await?;
    let id = configuration.get_highest_node_id() + 1;
    let (node, operation) = match &args.node {
        Some(text) => (parse_node(id, text)?, None),
        None => {
            let mut operation = directory.begin_operation("add-node")?;
            (
                operation.get_or_choose(async || choose_loopback_addresses(id, &configuration.nodes)).await?,
                Some(operation),
            )
        }
    };
    let node = directory.add_node(NodeAddresses { weight: args.weight, ..node }).await?;
    operation.map(|operation| operation.finish()).transpose()?;
    build_node_output(&directory, &node)
}

pub async fn drain_node(NodeArgs { cluster, node }: NodeArgs) -> Result<Output> {
    start_drain(&cluster.build_client()?, node).await?;
    Ok(Output::new(&json!({ "node": node }), format!("Node {node} is draining. `cluster status` shows the progress.")))
}

pub async fn remove_node(RemoveArgs { target: NodeArgs { cluster, node }, wait }: RemoveArgs) -> Result<Output> {
    let mut directory = cluster.open_directory()?;
    directory.refresh_nodes(&directory.build_admin_client()?.exclude_node(node)).await?;
    let client = directory.build_admin_client()?.exclude_node(node);
    if client.get_cluster_status().await?.nodes.iter().any(|member| member.id == node) {
        start_drain(&client, node).await?;
    }
    let find_obstacle = |status: &ClusterStatus| {
        let count =
            status.nodes.iter().find(|member| member.id == node).map_or(0, |member| member.dependent_group_count);
        Ok((count > 0).then(|| format!("node {node} is draining; {count} shards have a replica on it or no leader")))
    };
    let start = Instant::now();
    loop {
        let remaining_s = wait.saturating_sub(start.elapsed().as_secs() as u32);
        wait_for_status(&client, remaining_s, find_obstacle).await?;
        match client.call::<Done>(Method::DELETE, &format!("{NODES_PATH}/{node}"), &()).await {
            // The node checks again, and refuses if a shard is between two leaders at that moment.
            Err(AdminError::Refused { status: 409, .. }) if remaining_s > 0 => {}
            result => break result.map(drop)?,
        };
    }
    let configuration = directory.refresh_nodes(&client).await?;
    let may_strand_devices = configuration
        .public_addresses
        .iter()
        .all(|address| address.contains(homestate_server::config::NODE_PLACEHOLDER))
        && !directory.has_initial_address();
    if may_strand_devices {
        eprintln!("warning: {STRANDING_WARNING}");
    }
    let text = format!("Node {node} is removed, and every node refuses it. Stop its process.");
    Ok(Output::new(&json!({ "node": node, "may_strand_devices": may_strand_devices }), text))
}

pub async fn replace_node(
    ReplaceArgs { target: NodeArgs { cluster, node: old_id }, host }: ReplaceArgs,
) -> Result<Output> {
    let mut directory = cluster.open_directory()?;
    let configuration = directory.refresh_nodes(&directory.build_admin_client()?).await?;
    let (client, id) = (directory.build_admin_client()?, configuration.get_highest_node_id() + 1);
    let old =
        client.get_cluster_status().await?.nodes.into_iter().find(|member| member.id == old_id && member.weight > 0);
    let old = old.with_context(|| format!("there is no node {old_id}"))?;
    let node = match host {
        Some(host) => parse_node_addresses(id, &old.zone, &host)?,
        // The choice is kept, because a node has one replacement however often the command runs.
        None => {
            let mut operation = directory.begin_operation(&format!("replace-node-{old_id}"))?;
            operation.get_or_choose(async || choose_loopback_addresses(id, &configuration.nodes)).await?
        }
    };
    ensure!(
        node.http_address != old.http_address,
        "node {old_id} has this address; for a new disk it needs no command"
    );
    let node = directory.add_node(NodeAddresses { zone: old.zone, weight: old.weight, ..node }).await?;
    start_drain(&client, old_id).await?;
    build_node_output(&directory, &node)
}

pub async fn reissue_node(ReissueArgs { target, host, api_hosts }: ReissueArgs) -> Result<Output> {
    let mut directory = target.cluster.open_directory()?;
    directory.add_api_hosts(api_hosts)?;
    let choose_addresses = |current: &NodeAddresses| match &host {
        Some(host) => {
            Ok(NodeAddresses { weight: current.weight, ..parse_node_addresses(current.id, &current.zone, host)? })
        }
        None => Ok(current.clone()),
    };
    let node = directory.reissue_node(target.node, choose_addresses).await?;
    build_node_output(&directory, &node)
}

pub async fn revoke_node(RevokeArgs { target: NodeArgs { cluster, node }, force }: RevokeArgs) -> Result<Output> {
    let unreached_nodes = cluster.open_directory()?.revoke_node(node, force).await?.unreached_nodes;
    let refusal = match unreached_nodes.is_empty() {
        true => format!("Every node refuses node {node}"),
        false => format!(
            "Every reachable node refuses node {node}. Nodes {unreached_nodes:?} may accept it until they reach one of those"
        ),
    };
    let text = format!(
        "{refusal}. If it was stolen, run `replace-device-issuer`, rotate both tokens and change the webhook secrets. \
         Then replace or remove it."
    );
    Ok(Output::new(&json!({ "node": node, "unreached_nodes": unreached_nodes }), text))
}

async fn start_drain(client: &AdminClient, node: NodeId) -> Result<Done> {
    Ok(client.begin_command().await?.call(Method::POST, &format!("{NODES_PATH}/{node}/drain"), &()).await?)
}

fn parse_node(id: NodeId, text: &str) -> Result<NodeAddresses> {
    let (zone, address) = text.split_once('=').with_context(|| format!("{text:?} is not [REGION/]ZONE=HOST[:PORT]"))?;
    parse_node_addresses(id, zone, address)
}

fn build_node_output(directory: &ClusterDirectory, node: &NodeAddresses) -> Result<Output> {
    describe_node(directory, node).map(|(document, text)| Output::new(&document, text))
}

fn describe_node(directory: &ClusterDirectory, node: &NodeAddresses) -> Result<(serde_json::Value, String)> {
    let (path, command) =
        (directory.get_node_directory(node.id), directory.build_command(&std::env::current_exe()?, node.id));
    let has_webhooks =
        Config::load(&directory.get_config_path(node.id)).is_ok_and(|config| !config.webhooks.is_empty());
    let text = format!(
        "node {} ({}): copy {}{} to its host and run `homestate server --config node.toml` there, or use \
         `cluster show-join-secret`",
        node.id,
        node.device_address,
        path.display(),
        if has_webhooks { " and the files that its [webhooks] names" } else { "" },
    );
    let (id, address, http_address) = (node.id, &node.device_address, &node.http_address);
    let document =
        json!({ "id": id, "address": address, "http_address": http_address, "directory": path, "command": command });
    Ok((document, text))
}
