//! `homestate cluster restore`, for a cluster, for its stalled shards, or for one household.

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use homestate_core::HouseholdId;
use homestate_server::{
    NodeId,
    admin::{
        AdminClient, AdminError, ArchiveStatus, BackupPlan, BackupProgress, ClusterStatus, Done, METADATA_SHARD,
        Method, RecoverShard, RecreateGroup, ReplicaRole, ReplicaStatus, StartRestore,
    },
};
use serde_json::json;

use super::{
    ClusterArgs,
    backup::{resolve_location, run_shard_steps, run_step},
};
use crate::output::Output;

/// A shard counts as stalled only if no election ends that within this time.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// s3://BUCKET/PREFIX, or a directory that every node has mounted at the same path. By default, the archive's
    #[arg(long, value_parser = resolve_location)]
    location: Option<String>,
    /// The backup from which the archive is replayed to its end. By default, the newest
    #[arg(long)]
    backup: Option<u64>,
    /// Restore only this household, even if it was deleted
    #[arg(long)]
    household: Option<HouseholdId>,
    /// Restore only the shards that have lost their quorum for good, while the others serve
    #[arg(long, conflicts_with = "household")]
    stalled_shards: bool,
    /// As --stalled-shards, for this shard alone. It may be repeated
    #[arg(long, conflicts_with_all = ["household", "stalled_shards"])]
    shard: Vec<u32>,
    /// Restore what precedes a missing or damaged part, and list what was skipped. Webhooks after it can be sent again
    #[arg(long)]
    allow_gaps: bool,
    /// Restore even if the cluster that archives to the location is running. That cluster then sends no webhook
    #[arg(long, conflicts_with_all = ["household", "stalled_shards", "shard"])]
    take_over: bool,
    /// With --stalled-shards or --shard: make the cluster accept only this directory's tokens and device issuer
    #[arg(long)]
    reset_credentials: bool,
    /// The shards in progress at once
    #[arg(long, default_value = "16")]
    concurrency: NonZeroUsize,
}

pub async fn run_restore(args: RestoreArgs) -> Result<Output> {
    let (directory, is_shard_restore) = (args.cluster.open_directory()?, args.stalled_shards || !args.shard.is_empty());
    ensure!(is_shard_restore || !args.reset_credentials, "--reset-credentials needs --stalled-shards or --shard");
    let client =
        if is_shard_restore { directory.build_survivor_client().await? } else { directory.build_admin_client()? };
    let archive: ArchiveStatus = client.call(Method::GET, "/v1/admin/archive", &()).await?;
    let location = args.location.clone().or(archive.location);
    if is_shard_restore {
        return restore_stalled_shards(&client, &args, location.is_some()).await;
    }
    let location = location.context("the cluster has no archive; name the backups with --location")?;
    directory.prepare_restore(args.household.is_none()).await?;
    let RestoreArgs { backup, household, allow_gaps, take_over, .. } = args;
    let request = StartRestore { location, backup, household, allow_gaps, take_over };
    let plan: BackupPlan =
        client.begin_command().await?.call(Method::POST, "/v1/admin/restores/start", &request).await?;
    if let Some(household) = args.household {
        ensure!(household.shard < plan.shard_count, "the backup location has no household {household}");
    }
    let run_phase = async |phase: &str| {
        let shards = args.household.map_or(0..plan.shard_count, |household| household.shard..household.shard + 1);
        let run = async |shard| run_step(&client, &format!("/v1/admin/shards/{shard}/{phase}"), &plan).await;
        run_shard_steps(shards, "restore", args.concurrency, run).await
    };
    let mut total = run_phase("restore").await?;
    total.gaps.extend(plan.gaps.clone());
    total.external_id_conflicts = run_phase("external-ids").await?.external_id_conflicts;
    client.call::<Done>(Method::POST, "/v1/admin/restores/complete", &plan).await?;
    Ok(build_output(total, "backup", json!(plan.backup)))
}

async fn restore_stalled_shards(client: &AdminClient, args: &RestoreArgs, has_location: bool) -> Result<Output> {
    let directory = args.cluster.open_directory()?;
    let (mut stalled_shards, mut status) = find_stalled_shards(client, &args.shard).await?;
    status.nodes.iter_mut().for_each(|node| node.revoked |= directory.is_node_revoked(node.id));
    let (client, shard_count) = (&client.with_members(&status), status.shard_count);
    if let Some(shard) = args.shard.iter().find(|shard| **shard >= shard_count && **shard != METADATA_SHARD) {
        bail!("the cluster has no shard {shard}");
    }
    // Every node is asked, because the one that reported the status may itself be cut off from a working quorum.
    let nodes: Vec<_> = status.nodes.iter().filter(|node| !node.revoked).map(|node| (node.id, node.up)).collect();
    let reports = futures::future::join_all(nodes.iter().map(|(node, _)| client.get_node_status(*node))).await;
    let (mut up_nodes, mut replicas) = (Vec::new(), BTreeMap::<u32, Vec<(NodeId, ReplicaStatus)>>::new());
    for ((node, is_up), report) in nodes.into_iter().zip(reports) {
        let report = match report {
            Err(_) if !is_up || stalled_shards.is_empty() => continue,
            result => result.with_context(|| {
                format!("node {node} is up and may have the most advanced replicas; make it reachable, or stop it")
            })?,
        };
        up_nodes.push(report.id);
        for replica in report.replicas.into_iter().filter(|replica| replica.role != ReplicaRole::Damaged) {
            let has_quorum = replica.ready_voters.len() > replica.voters.len() / 2;
            stalled_shards.retain(|shard| *shard != replica.shard || !has_quorum);
            replicas.entry(replica.shard).or_default().push((report.id, replica));
        }
    }
    ensure!(!up_nodes.is_empty(), "no node of the cluster is reachable");
    let lost_shards: Vec<_> =
        stalled_shards.iter().filter(|shard| **shard != METADATA_SHARD && !replicas.contains_key(shard)).collect();
    ensure!(
        lost_shards.is_empty() || has_location || args.allow_gaps,
        "shards {lost_shards:?} have no replica, and the cluster has no archive; name a backup with --location, or \
         give up their households with --allow-gaps"
    );
    // An earlier run, from any copy of the directory, may have recreated it and then failed.
    let is_metadata_recreated = stalled_shards.contains(&METADATA_SHARD)
        || replicas.get(&METADATA_SHARD).is_none_or(|group| group.iter().any(|(_, replica)| replica.is_recreated()));
    // The metadata group goes first, because the others' restores read the cluster map.
    for &shard in stalled_shards.iter().rev() {
        let survivors = replicas.get(&shard).into_iter().flatten();
        let best = survivors.max_by_key(|(_, replica)| (replica.applied_index, replica.last_index));
        recreate_group(client, shard, best.map_or(up_nodes.clone(), |(node, _)| vec![*node])).await?;
    }
    let client = &if args.reset_credentials {
        directory.reset_credentials(client).await?;
        directory.build_admin_client()?.with_members(&status)
    } else {
        client.clone()
    };
    directory.prepare_shard_restore(client, is_metadata_recreated).await?;
    // A shard whose restore was interrupted has a leader again, and its step continues the restore.
    let shards = (0..shard_count).filter(|shard| args.shard.is_empty() || args.shard.contains(shard));
    let request = RecoverShard {
        run_id: rand::random(),
        location: args.location.clone(),
        backup: args.backup,
        allow_gaps: args.allow_gaps,
    };
    let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/recover"), &request).await;
    let mut total = run_shard_steps(shards, "restore", args.concurrency, run).await?;
    // A restored directory may have lost external ids. The restore of the last stalled shard registers them again.
    let status = client.get_cluster_status().await?;
    if args.shard.is_empty() || status.stalled_shards.is_empty() && status.restoring_shards.is_empty() {
        let plan = BackupPlan { run_id: rand::random(), ..BackupPlan::default() };
        let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/external-ids"), &plan).await;
        let registration = run_shard_steps(0..shard_count, "restore", args.concurrency, run).await?;
        total.external_id_conflicts = registration.external_id_conflicts;
    }
    Ok(build_output(total, "shards", json!(stalled_shards)))
}

/// Returns the shards among `selected`, or among all, that stay stalled, and the cluster's last status.
async fn find_stalled_shards(client: &AdminClient, selected: &[u32]) -> Result<(Vec<u32>, ClusterStatus)> {
    let (mut status, deadline) = (client.get_cluster_status().await?, Instant::now() + ELECTION_TIMEOUT);
    let mut shards = status.stalled_shards.clone();
    shards.retain(|shard| selected.is_empty() || selected.contains(shard) || *shard == METADATA_SHARD);
    while !shards.is_empty() && Instant::now() < deadline {
        tokio::time::sleep(STATUS_INTERVAL).await;
        status = client.get_cluster_status().await?;
        shards.retain(|shard| status.stalled_shards.contains(shard));
    }
    Ok((shards, status))
}

/// Uses the first of `nodes` that accepts. The start depends on `shard`, which spreads the restores.
async fn recreate_group(client: &AdminClient, shard: u32, mut nodes: Vec<NodeId>) -> Result<()> {
    let start_index = shard as usize % nodes.len();
    nodes.rotate_left(start_index);
    let mut result = Ok(Done {});
    for node in nodes {
        result = client.call_node(node, Method::POST, "/v1/admin/node/recreate-group", &RecreateGroup { shard }).await;
        // After any other error the node may have done it, and a second one must not.
        if !matches!(result, Err(AdminError::Refused { status: 409, .. })) {
            break;
        }
    }
    result.map(drop).with_context(|| format!("cannot recreate shard {shard}; the command may be repeated"))
}

fn build_output(total: BackupProgress, source_name: &str, source: serde_json::Value) -> Output {
    let BackupProgress {
        household_count,
        existing_count,
        snapshot_count,
        external_id_conflicts,
        skipped_households,
        gaps,
        ..
    } = total;
    let mut text =
        format!("Restored {household_count} households ({source_name} {source}); {existing_count} already existed.\n");
    if household_count > 0 {
        text += "A restored household's gate is held until its recently active devices have synchronized.\n";
    }
    if snapshot_count > 0 {
        text += &format!("{snapshot_count} had no continuous archive, and wait for every device.\n");
    }
    for household in &external_id_conflicts {
        text += &format!("The external id of household {household} now names another household.\n");
    }
    for gap in &gaps {
        text += &format!("Skipped a gap: {gap}.\n");
    }
    for household in &skipped_households {
        text += &format!("Household {household} was not restored; try --household with an older --backup.\n");
    }
    let document = json!({
        source_name: source,
        "restored_count": household_count,
        "existing_count": existing_count,
        "snapshot_count": snapshot_count,
        "external_id_conflicts": external_id_conflicts,
        "skipped_households": skipped_households,
        "gaps": gaps,
    });
    Output::new(&document, text)
}
