//! The commands that create a cluster's nodes or change its node list.

use std::{net::IpAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use homestate_server::{
    NodeId,
    admin::{AdminClient, Done, Method},
    config::NodeAddresses,
    launcher::{ClusterDirectory, ClusterOptions},
};
use serde_json::json;

use super::{ClusterArgs, NodeArgs, status::wait_for_status};
use crate::output::Output;

const DEFAULT_BASE_PORT: u16 = 7400;
const NODES_PATH: &str = "/v1/admin/cluster/nodes";

#[derive(clap::Args)]
pub struct InitArgs {
    /// The directory to create. Copy `nodes/<id>` in it to each host
    #[arg(long)]
    dir: PathBuf,
    /// One node, which uses three ports from PORT [default: 7400]. Repeat it for each node
    #[arg(long = "node", required = true, value_name = "ZONE=HOST[:PORT]")]
    nodes: Vec<String>,
    /// [default: 8 per node]
    #[arg(long)]
    shards: Option<u32>,
    /// The local address on which the nodes listen
    #[arg(long, default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// The HOST:PORT to put in invites, such as a load balancer's [default: the nodes' own]
    #[arg(long = "public-address")]
    public_addresses: Vec<String>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The new node [default: free ports on loopback, for `cluster up`]
    #[arg(long, value_name = "ZONE=HOST[:PORT]")]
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

pub fn init_cluster(args: InitArgs) -> Result<Output> {
    let nodes = (1..).zip(&args.nodes).map(|(id, text)| parse_node(id, text)).collect::<Result<_>>()?;
    let options = ClusterOptions {
        shard_count: args.shards,
        listen_ip: args.listen_ip,
        public_addresses: args.public_addresses,
        ..ClusterOptions::for_hosts(nodes)
    };
    let directory = ClusterDirectory::create(&args.dir, options)?;
    let (nodes, lines): (Vec<_>, Vec<_>) =
        directory.get_nodes().iter().map(|node| describe_node(&directory, node)).collect::<Result<_>>()?;
    Ok(Output::new(&json!({ "nodes": nodes }), lines.join("\n")))
}

pub async fn add_node(args: AddArgs) -> Result<Output> {
    let mut directory = args.cluster.open_directory()?;
    let node = NodeAddresses { weight: args.weight, ..build_node(&directory, args.node.as_deref())? };
    register_node(&mut directory, node).await
}

pub async fn drain_node(NodeArgs { cluster, node }: NodeArgs) -> Result<Output> {
    start_drain(&cluster.build_client()?, node).await?;
    Ok(Output::new(&json!({ "node": node }), format!("Node {node} is draining. `cluster status` shows the progress.")))
}

pub async fn remove_node(RemoveArgs { target: NodeArgs { cluster, node }, wait }: RemoveArgs) -> Result<Output> {
    let (mut directory, client) = (cluster.open_directory()?, cluster.build_client()?);
    start_drain(&client, node).await?;
    wait_for_status(&client, wait, |status| {
        let replica_count = status.nodes.iter().find(|other| other.id == node).map_or(0, |other| other.replica_count);
        let moving_count = replica_count.max(status.stalled_shards.len() + status.degraded_shards.len());
        Ok((moving_count > 0).then(|| format!("node {node} is draining, and {moving_count} shards have not settled")))
    })
    .await?;
    client.call::<Done>(Method::DELETE, &format!("{NODES_PATH}/{node}"), &()).await?;
    directory.remove_node(node)?;
    Ok(Output::new(&json!({ "node": node }), format!("Node {node} is removed. Stop its process.")))
}

pub async fn replace_node(ReplaceArgs { target, host }: ReplaceArgs) -> Result<Output> {
    let mut directory = target.cluster.open_directory()?;
    let old = directory.get_nodes().iter().find(|node| node.id == target.node).cloned();
    let old = old.with_context(|| format!("there is no node {}", target.node))?;
    let node = build_node(&directory, host.map(|host| format!("{}={host}", old.zone)).as_deref())?;
    let output = register_node(&mut directory, NodeAddresses { zone: old.zone, weight: old.weight, ..node }).await?;
    start_drain(&directory.build_admin_client()?, old.id).await?;
    Ok(output)
}

async fn start_drain(client: &AdminClient, node: NodeId) -> Result<Done> {
    Ok(client.call(Method::POST, &format!("{NODES_PATH}/{node}/drain"), &()).await?)
}

async fn register_node(directory: &mut ClusterDirectory, node: NodeAddresses) -> Result<Output> {
    let client = directory.build_admin_client()?;
    directory.add_node(node.clone())?;
    if let Err(error) = client.call::<Done>(Method::POST, NODES_PATH, &node).await {
        directory.remove_node(node.id)?;
        return Err(error.into());
    }
    describe_node(directory, &node).map(|(document, text)| Output::new(&document, text))
}

fn build_node(directory: &ClusterDirectory, text: Option<&str>) -> Result<NodeAddresses> {
    text.map_or_else(|| directory.build_next_loopback_node(), |text| parse_node(directory.find_unused_id(), text))
}

fn parse_node(id: NodeId, text: &str) -> Result<NodeAddresses> {
    let (zone, address) = text.split_once('=').with_context(|| format!("{text:?} is not ZONE=HOST[:PORT]"))?;
    let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
        Some((host, port)) => (host, port.parse().with_context(|| format!("{text:?} has an invalid port"))?),
        None => (address, DEFAULT_BASE_PORT),
    };
    ensure!(!zone.is_empty() && !host.is_empty(), "{text:?} has an empty zone or host");
    ensure!((1..u16::MAX - 1).contains(&port), "{text:?} leaves no room for three ports");
    Ok(NodeAddresses::from_base_port(id, zone, host, port))
}

fn describe_node(directory: &ClusterDirectory, node: &NodeAddresses) -> Result<(serde_json::Value, String)> {
    let (path, command) =
        (directory.get_node_directory(node.id), directory.build_command(&std::env::current_exe()?, node.id));
    let text = format!(
        "node {} ({}): copy {} to its host and run `homestate server --config node.toml` there",
        node.id,
        node.device_address,
        path.display()
    );
    let (id, address, http_address) = (node.id, &node.device_address, &node.http_address);
    let document =
        json!({ "id": id, "address": address, "http_address": http_address, "directory": path, "command": command });
    Ok((document, text))
}
