//! `homestate cluster add-shards`, `list-shards` and `move-shard`.

use anyhow::{Context, Result};
use homestate_server::{
    NodeId,
    admin::{ClusterStatus, Done, Method, Placement, ShardCount, ShardList, ShardSummary, ShardTargets},
};

use super::{ClusterArgs, status::wait_for_status};
use crate::output::Output;

const SHARD_START_TIMEOUT_S: u32 = 60;

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The new total of all shards [default: 8 per node]
    #[arg(long)]
    total: Option<u32>,
    /// Put the new shards into this placement, for `household create --placement`
    #[arg(long, value_name = "NAME", requires = "total")]
    placement: Option<String>,
    /// The only regions that store the shards of a new placement. They cannot be changed later
    #[arg(long, value_delimiter = ',', value_name = "REGION,...", requires = "placement")]
    regions: Vec<String>,
    /// The one of them that holds the leaders while it is healthy
    #[arg(long, value_name = "REGION", requires = "regions")]
    leader_region: Option<String>,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The shard's number
    #[arg(long)]
    shard: u32,
    /// One node for each replica, in different zones, with the leader first
    #[arg(long, value_delimiter = ',', value_name = "NODE,...", required_unless_present = "unpin")]
    nodes: Vec<NodeId>,
    /// Return the shard to automatic placement
    #[arg(long, conflicts_with = "nodes")]
    unpin: bool,
}

fn format_nodes(nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
}

pub async fn add_shards(AddArgs { cluster, total, placement, regions, leader_region }: AddArgs) -> Result<Output> {
    let client = cluster.build_client()?;
    let ClusterStatus { shard_count: previous_count, nodes, placements, .. } =
        wait_for_status(&client, 0, |_| Ok(None)).await?;
    let node_count = nodes.iter().filter(|node| !node.draining && !node.revoked).count() as u32;
    let total = total.unwrap_or(previous_count.max(homestate_server::launcher::SHARDS_PER_NODE * node_count));
    let build_placement = |name: String| {
        if !regions.is_empty() {
            return Ok(Placement { name, regions: regions.into_iter().collect(), leader_region });
        }
        let existing = placements.into_iter().find(|placement| placement.name == name);
        existing.with_context(|| format!("the new placement {name:?} needs --regions"))
    };
    let body = ShardCount { shard_count: total, placement: placement.map(build_placement).transpose()? };
    client.call::<Done>(Method::PUT, "/v1/admin/cluster/shards", &body).await?;
    // A repeated command does not know which shards are new.
    let new_shards = if previous_count < total { previous_count..total } else { 0..total };
    wait_for_status(&client, SHARD_START_TIMEOUT_S, |status| {
        let count = status.stalled_shards.iter().filter(|shard| new_shards.contains(shard)).count();
        Ok((count > 0).then(|| format!("the shards are added, and {count} have no leader; see `cluster status`")))
    })
    .await?;
    Ok(Output::new(&body, format!("The cluster has {total} shards.")))
}

pub async fn list_shards(cluster: ClusterArgs) -> Result<Output> {
    let list: ShardList = cluster.build_client()?.call(Method::GET, "/v1/admin/cluster/shards", &()).await?;
    let mut lines = vec![format!("{:>6} {:>7} {:>14}  {:<14} targets", "shard", "leader", "bytes", "nodes")];
    for ShardSummary { shard, leader, nodes, targets, pinned, placement, stored_bytes } in &list.shards {
        let [leader, bytes] =
            [leader, stored_bytes].map(|value| value.map_or("-".to_owned(), |value| value.to_string()));
        let (nodes, targets) = (nodes.as_deref().map_or("-".to_owned(), format_nodes), format_nodes(targets));
        let suffix = if *pinned { " (pinned)" } else { "" };
        let placement = placement.as_ref().map(|name| format!(" in {name}")).unwrap_or_default();
        lines.push(format!("{shard:>6} {leader:>7} {bytes:>14}  {nodes:<14} {targets}{placement}{suffix}"));
    }
    Ok(Output::new(&list, lines.join("\n")))
}

pub async fn move_shard(MoveArgs { cluster, shard, nodes, .. }: MoveArgs) -> Result<Output> {
    let text = "The shard is moving. `cluster list-shards` shows the progress.";
    cluster.put_setting(&format!("shards/{shard}/targets"), &ShardTargets { nodes }, text).await
}
