//! `homestate cluster status` and `safe-to-stop`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use homestate_server::admin::{AdminClient, ClusterStatus, ConnectionStatus, METADATA_SHARD};

use super::{ClusterArgs, NodeArgs};
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A shard that has no leader for less than this may be in an election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that takes longer to report its connections is listed without them.
const NODE_STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_REQUESTS: usize = 128;
const MAX_LISTED_SHARDS: usize = 32;

#[derive(clap::Args)]
pub struct SafeToStopArgs {
    #[command(flatten)]
    target: NodeArgs,
    /// Wait this many seconds for the answer to become yes
    #[arg(long, default_value_t = 0)]
    wait: u32,
}

pub async fn show_status(cluster: ClusterArgs) -> Result<Output> {
    let (client, deadline) = (cluster.build_client()?, Instant::now() + ELECTION_TIMEOUT);
    let mut status = client.get_cluster_status().await?;
    while (!status.stalled_shards.is_empty() || status.waiting_for_clocks) && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.get_cluster_status().await?;
    }
    let is_healthy = status.healthy && !status.waiting_for_clocks;
    let connections = list_connections(&client, &status).await;
    let mut lines = vec![
        format!("{}, {} shards", if is_healthy { "healthy" } else { "NOT HEALTHY" }, status.shard_count),
        format!(
            "{:>5}  {:<12} {:<9} {:>7} {:>8} {:>15}  safe to stop",
            "node", "zone", "state", "leaders", "replicas", "connections"
        ),
    ];
    for (node, connections) in status.nodes.iter().zip(&connections) {
        let state = match (node.up, node.draining) {
            _ if node.revoked => "revoked",
            (false, _) => "down",
            (true, true) => "draining",
            (true, false) => "up",
        };
        let (id, zone, safe) = (node.id, &node.zone, if node.safe_to_stop { "yes" } else { "no" });
        let usage = connections.map_or("-".to_owned(), |status| format!("{}/{}", status.count, status.max_count));
        let (leader_count, replica_count) = (node.leader_count, node.replica_count);
        lines.push(format!("{id:>5}  {zone:<12} {state:<9} {leader_count:>7} {replica_count:>8} {usage:>15}  {safe}"));
    }
    lines.extend(format_shards("stalled (no leader)", &status.stalled_shards));
    lines.extend(format_shards("degraded", &status.degraded_shards));
    lines.extend(describe_restore(&status));
    lines.extend(describe_clock_wait(&status));
    let leader_zones = Some(&status.leader_zones).filter(|zones| !zones.is_empty());
    lines.extend(leader_zones.map(|zones| format!("preferred for leaders: {}", zones.join(", "))));
    lines.extend(status.placements.iter().map(|placement| {
        let regions = Vec::from_iter(placement.regions.iter().cloned()).join(", ");
        let leaders = placement.leader_region.as_ref().map(|region| format!("; led from {region}")).unwrap_or_default();
        format!("placement {}: {regions}{leaders}", placement.name)
    }));
    lines.extend(status.awaits_restore.then(|| super::maintenance::AWAITED_RESTORE_ADVICE.to_owned()));
    lines.extend(status.escrow_revoked.then(|| "escrow is revoked fleet-wide".to_owned()));
    lines.extend(status.outbox_paused.then(|| "the outbox is paused".to_owned()));
    for (node, connections) in status.nodes.iter().zip(&connections) {
        let id = node.id;
        lines.extend(connections.filter(|status| status.is_at_limit).map(|status| {
            let ConnectionStatus { evicted_count, refused_count, .. } = status;
            format!(
                "node {id} is at its connection limit: {evicted_count} evicted, {refused_count} refused since its start"
            )
        }));
        lines.extend((node.witness_count > 0).then(|| {
            format!(
                "node {id} has {} witnesses, which vote in place of silent nodes and hold no data",
                node.witness_count
            )
        }));
        lines.extend(node.repair_deferral.as_ref().map(|reason| {
            format!(
                "the replicas of node {id} are not being rebuilt, because {reason}; draining the node rebuilds them"
            )
        }));
        lines.extend(node.different_settings.then(|| {
            format!("node {id} has other [webhooks] than the cluster, and sends none for the shards that it leads")
        }));
        lines.extend(node.clock_error_ms.map(|error_ms| {
            format!("the clocks around node {id} are {} s from cluster time; see `confirm-clock`", error_ms / 1000)
        }));
    }
    let mut document = serde_json::to_value(&status)?;
    for (index, connections) in connections.iter().enumerate() {
        document["nodes"][index]["connections"] = serde_json::to_value(connections)?;
    }
    let mut output = Output::new(&document, lines.join("\n"));
    let no_node_error = (!has_answer(&status)).then(|| describe_missing_answer(&client));
    let cause = no_node_error
        .or_else(|| describe_unformed_cluster(&status))
        .or_else(|| format_shards("stalled", &status.stalled_shards));
    if let Some(cause) = cause.or_else(|| describe_restore(&status)).or_else(|| describe_clock_wait(&status)) {
        eprintln!("error: {cause}");
        output.exit_code = 1;
    }
    Ok(output)
}

fn describe_unformed_cluster(status: &ClusterStatus) -> Option<String> {
    status.is_unformed().then(|| {
        "every shard is stalled, because the nodes that answer have empty disks; run `cluster bootstrap` to start a new \
         cluster, or `cluster restore` to recover one"
            .to_owned()
    })
}

/// Asks each node of `status` that is up.
async fn list_connections(client: &AdminClient, status: &ClusterStatus) -> Vec<Option<ConnectionStatus>> {
    let requests = status.nodes.iter().map(|node| async {
        let request = node.up.then(|| tokio::time::timeout(NODE_STATUS_TIMEOUT, client.get_node_status(node.id)))?;
        Some(request.await.ok()?.ok()?.connections)
    });
    stream::iter(requests).buffered(MAX_CONCURRENT_REQUESTS).collect().await
}

fn describe_restore(status: &ClusterStatus) -> Option<String> {
    if status.restoring {
        return Some("a restore has not finished; if it was interrupted, run `cluster restore` again".to_owned());
    }
    let shards = format_shards("being restored", &status.restoring_shards)?;
    Some(format!("{shards}; if that was interrupted, run `cluster restore --stalled-shards` again"))
}

fn describe_missing_answer(client: &AdminClient) -> String {
    let hint = "; a node that reaches no leader answers only a cluster directory with authority.json";
    format!("no node of the cluster answers{}", if client.has_authority() { "" } else { hint })
}

fn describe_clock_wait(status: &ClusterStatus) -> Option<String> {
    status.waiting_for_clocks.then(|| {
        "gated actions, webhooks and invites wait until enough clocks agree on the downtime; start the other nodes, \
         correct the clocks, or run `cluster confirm-clock`"
            .to_owned()
    })
}

fn has_answer(status: &ClusterStatus) -> bool {
    status.nodes.iter().any(|node| node.up)
}

fn format_shards(description: &str, shards: &[u32]) -> Option<String> {
    let format_shard = |shard: &u32| if *shard == METADATA_SHARD { "metadata".to_owned() } else { shard.to_string() };
    let names: Vec<_> = shards.iter().take(MAX_LISTED_SHARDS).map(format_shard).collect();
    let more = if shards.len() > names.len() { " ..." } else { "" };
    (!shards.is_empty()).then(|| format!("{} shards {description}: {}{more}", shards.len(), names.join(" ")))
}

pub async fn check_safe_to_stop(SafeToStopArgs { target, wait }: SafeToStopArgs) -> Result<Output> {
    let id = target.node;
    wait_for_status(&target.cluster.build_client()?, wait, |status| {
        let node = status.nodes.iter().find(|node| node.id == id).with_context(|| format!("there is no node {id}"))?;
        Ok((!node.safe_to_stop)
            .then(|| format!("a shard has no leader, or would have no quorum of caught-up voters without node {id}")))
    })
    .await?;
    Ok(Output::new(&serde_json::json!({ "node": id, "safe_to_stop": true }), format!("Node {id} is safe to stop.")))
}

/// Polls until `find_obstacle` returns `None`. After `timeout_s`, the obstacle is the error. A status that
/// no node has given is an obstacle.
pub async fn wait_for_status(
    client: &AdminClient,
    timeout_s: u32,
    find_obstacle: impl Fn(&ClusterStatus) -> Result<Option<String>>,
) -> Result<ClusterStatus> {
    let deadline = Instant::now() + Duration::from_secs(timeout_s.into());
    loop {
        let status = client.get_cluster_status().await?;
        match if has_answer(&status) { find_obstacle(&status)? } else { Some(describe_missing_answer(client)) } {
            None => return Ok(status),
            Some(obstacle) if Instant::now() >= deadline => bail!(obstacle),
            Some(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
