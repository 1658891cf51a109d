//! `homestate cluster list-shards` and `move-shard`.

use anyhow::Result;
use homestate_server::{
    NodeId,
    admin::{Method, ShardList, ShardSummary, ShardTargets},
};

use super::ClusterArgs;
use crate::output::Output;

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

pub async fn list_shards(cluster: ClusterArgs) -> Result<Output> {
    let list: ShardList = cluster.build_client()?.call(Method::GET, "/v1/admin/cluster/shards", &()).await?;
    let mut lines = vec![format!("{:>6} {:>7} {:>14}  {:<14} targets", "shard", "leader", "bytes", "nodes")];
    for ShardSummary { shard, leader, nodes, targets, pinned, stored_bytes } in &list.shards {
        let [leader, bytes] =
            [leader, stored_bytes].map(|value| value.map_or("-".to_owned(), |value| value.to_string()));
        let (nodes, targets) = (nodes.as_deref().map_or("-".to_owned(), format_nodes), format_nodes(targets));
        let suffix = if *pinned { " (pinned)" } else { "" };
        lines.push(format!("{shard:>6} {leader:>7} {bytes:>14}  {nodes:<14} {targets}{suffix}"));
    }
    Ok(Output::new(&list, lines.join("\n")))
}

pub async fn move_shard(MoveArgs { cluster, shard, nodes, .. }: MoveArgs) -> Result<Output> {
    let text = "The shard is moving. `cluster list-shards` shows the progress.";
    cluster.put_setting(&format!("shards/{shard}/targets"), &ShardTargets { nodes }, text).await
}
