//! `homestate cluster restore`, for a cluster, for its stalled shards, or for one household.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use homestate_core::HouseholdId;
use homestate_server::{
    NodeId,
    admin::{
        AdminClient, AdminError, ArchiveRecord, ArchiveStatus, BackupLocation, BackupPlan, BackupProgress,
        CheckRestore, ClusterStatus, Done, METADATA_SHARD, Method, RecoverShard, RecreateGroup, ReplicaRole,
        ReplicaStatus, RestoreScope, StartRestore,
    },
};
use serde_json::json;

use super::{
    ClusterArgs,
    backup::{record_archive, resolve_location, run_shard_steps, run_step},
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
    if !is_shard_restore && args.household.is_none() {
        directory.bootstrap_cluster().await?;
    }
    let client =
        if is_shard_restore { directory.build_survivor_client().await? } else { directory.build_admin_client()? };
    let archive: ArchiveStatus = client.call(Method::GET, "/v1/admin/archive", &()).await?;
    if is_shard_restore {
        return restore_stalled_shards(&client, &args, archive).await;
    }
    let location = args.location.clone().or(archive.location);
    let location = location.context("the cluster has no archive; name the backups with --location")?;
    directory.prepare_restore(args.household.is_none()).await?;
    let RestoreArgs { backup, household, allow_gaps, take_over, .. } = args;
    if household.is_none() && !allow_gaps {
        check_serving_shards(&client, &args, &location).await?;
    }
    let start_client = client.begin_command().await?.with_adaptive_timeout();
    let start = async |known_archive| {
        let request =
            StartRestore { location: location.clone(), backup, household, allow_gaps, take_over, known_archive };
        start_client.call(Method::POST, "/v1/admin/restores/start", &request).await
    };
    let known_archive = directory.read_archive_record()?.filter(|known| known.has_other_location(&location));
    let plan: BackupPlan = send_with_archive_record(known_archive.clone(), start).await?;
    let previous = known_archive.into_iter().flat_map(ArchiveRecord::into_archives);
    record_archive(&directory, &plan, previous.filter(|known| known.location != location).collect());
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
    record_archive(&directory, &plan, Vec::new());
    collect_losses(&client, RestoreScope { location: Some(plan.location.clone()), household }, &mut total).await?;
    Ok(build_output(total, "backup", json!(plan.backup)))
}

/// Fails before anything has changed if the restore would fail in a shard that serves households, which would stop it.
async fn check_serving_shards(client: &AdminClient, args: &RestoreArgs, location: &str) -> Result<()> {
    let status = client.get_cluster_status().await?;
    let shards = (0..status.shard_count).filter(|shard| !status.stalled_shards.contains(shard));
    let request = CheckRestore { run_id: rand::random(), location: location.to_owned(), backup: args.backup };
    let check =
        async |shard| run_optional_step(client, &format!("/v1/admin/shards/{shard}/check-restore"), &request).await;
    run_shard_steps(shards, "check", args.concurrency, check).await.context("nothing was changed").map(drop)
}

/// Adds what interrupted runs have skipped to `total`. The location or the cluster keeps that until it has been printed.
async fn collect_losses(client: &AdminClient, scope: RestoreScope, total: &mut BackupProgress) -> Result<()> {
    let client = &client.with_adaptive_timeout();
    let stored = run_optional_step(client, "/v1/admin/restores/losses/list", &scope).await?;
    let is_stored = !stored.gaps.is_empty() || !stored.skipped_households.is_empty();
    merge_distinct(&mut total.gaps, stored.gaps);
    merge_distinct(&mut total.skipped_households, stored.skipped_households);
    if is_stored {
        eprint!("{}", format_losses(&total.gaps, &total.skipped_households));
        client.call::<Done>(Method::POST, "/v1/admin/restores/losses/delete", &scope).await?;
    }
    Ok(())
}

fn merge_distinct<T: Clone + Ord>(values: &mut Vec<T>, others: Vec<T>) {
    let mut seen = BTreeSet::new();
    values.extend(others);
    values.retain(|value| seen.insert(value.clone()));
}

/// As [`run_step`], for a route that the nodes of release fd4c218 lack.
async fn run_optional_step(
    client: &AdminClient,
    path: &str,
    body: &impl serde::Serialize,
) -> Result<BackupProgress, AdminError> {
    match run_step(client, path, body).await {
        Err(AdminError::Refused { status: 404, .. }) => Ok(BackupProgress::default()),
        result => result,
    }
}

/// Calls `send` with `known_archive`, and again without it if the node is of release fd4c218, which refuses the field.
pub async fn send_with_archive_record<T>(
    known_archive: Option<ArchiveRecord>,
    send: impl AsyncFn(Option<ArchiveRecord>) -> Result<T, AdminError>,
) -> Result<T, AdminError> {
    match (send(known_archive.clone()).await, known_archive) {
        (Err(AdminError::Refused { status: 400, message }), Some(known))
            if message.contains("unknown field `known_archive`") =>
        {
            eprintln!("warning: a node of an earlier release cannot compare the location with {}", known.location);
            send(None).await
        }
        (result, _) => result,
    }
}

/// Fails if the cluster map is that of a new cluster, or of survivors that missed the start of the archive in `known`. Returns the gap that
/// `args` allows.
fn check_archive_known(
    args: &RestoreArgs,
    archive: &ArchiveStatus,
    known: Option<ArchiveRecord>,
) -> Result<Option<String>> {
    let is_missed = |known: &ArchiveRecord| {
        Some(known.id) > archive.last_archive_id && archive.location.as_ref() != Some(&known.location)
    };
    let Some(known) = known.filter(|known| args.location.is_none() && is_missed(known)) else { return Ok(None) };
    let gap = format!("the surviving nodes do not know of the archive at {}", known.location);
    ensure!(args.allow_gaps, "{gap}; name it with --location, or accept the loss with --allow-gaps");
    Ok(Some(gap))
}

async fn restore_stalled_shards(client: &AdminClient, args: &RestoreArgs, archive: ArchiveStatus) -> Result<Output> {
    let location = args.location.clone().or(archive.location.clone());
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
        let mut report = match report {
            Err(_) if !is_up || stalled_shards.is_empty() => continue,
            result => result.with_context(|| {
                format!("node {node} is up and may have the most advanced replicas; make it reachable, or stop it")
            })?,
        };
        up_nodes.push(report.id);
        report.replicas.iter_mut().zip(report.last_terms).for_each(|(replica, term)| replica.last_term = Some(term));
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
        lost_shards.is_empty() || location.is_some() || args.allow_gaps,
        "shards {lost_shards:?} have no replica, and the cluster has no archive; name a backup with --location, or \
         give up their households with --allow-gaps"
    );
    // An earlier run, from any copy of the directory, may have recreated it and then failed.
    let is_metadata_recreated = stalled_shards.contains(&METADATA_SHARD)
        || replicas.get(&METADATA_SHARD).is_none_or(|group| group.iter().any(|(_, replica)| replica.is_recreated()));
    let known_archive = directory.read_archive_record()?;
    let archive_gap = check_archive_known(args, &archive, known_archive.clone())?;
    // The metadata group goes first, because the others' restores read the cluster map.
    for &shard in stalled_shards.iter().rev() {
        let best = replicas.get(&shard).and_then(|survivors| select_survivor(survivors));
        recreate_group(client, shard, best.map_or(up_nodes.clone(), |node| vec![node])).await?;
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
        known_archive: None,
    };
    let known_archive = known_archive.filter(|known| location.as_ref().is_some_and(|used| *used != known.location));
    let build_request = |known_archive| RecoverShard { known_archive, ..request.clone() };
    let run = async |shard| {
        let path = format!("/v1/admin/shards/{shard}/recover");
        let recover = async |known_archive| run_step(client, &path, &build_request(known_archive)).await;
        send_with_archive_record(known_archive.clone(), recover).await
    };
    let mut total = run_shard_steps(shards, "restore", args.concurrency, run).await?;
    total.gaps.extend(archive_gap);
    if is_metadata_recreated && stalled_shards.iter().all(|shard| *shard == METADATA_SHARD) {
        let request = build_request(known_archive.clone());
        // Only a node with households recognizes the location of a first backup that it has missed.
        let data_replicas = replicas.range(..METADATA_SHARD).flat_map(|(_, group)| group);
        let survivor = data_replicas.max_by_key(|(_, replica)| replica.applied_index).map(|(node, _)| *node);
        let others = status.nodes.iter().filter(|node| survivor.is_some_and(|id| id != node.id));
        let client = &others.fold(client.clone(), |client, node| client.exclude_node(node.id));
        total.gaps.extend(run_optional_step(client, "/v1/admin/restores/metadata", &request).await?.gaps);
    } else if let Some(location) = args.location.clone().filter(|_| stalled_shards.is_empty()) {
        let client = &client.with_adaptive_timeout();
        run_optional_step(client, "/v1/admin/restores/owner", &BackupLocation { location }).await?;
    }
    // A restored directory may have lost external ids. The restore of the last stalled shard registers them again.
    let status = client.get_cluster_status().await?;
    if args.shard.is_empty() || status.stalled_shards.is_empty() && status.restoring_shards.is_empty() {
        let plan = BackupPlan { run_id: rand::random(), ..BackupPlan::default() };
        let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/external-ids"), &plan).await;
        let registration = run_shard_steps(0..shard_count, "restore", args.concurrency, run).await?;
        total.external_id_conflicts = registration.external_id_conflicts;
    }
    for location in [None].into_iter().chain(location.map(Some)) {
        collect_losses(client, RestoreScope { location, household: None }, &mut total).await?;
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

/// Compares logs as an election does. A follower may not know that its last entries are committed.
fn select_survivor(survivors: &[(NodeId, ReplicaStatus)]) -> Option<NodeId> {
    // A node of release fd4c218 reports no term.
    let has_terms = survivors.iter().all(|(_, replica)| replica.last_term.is_some());
    let best = survivors.iter().max_by_key(|(_, replica)| {
        (has_terms.then_some((replica.last_term, replica.last_index)), replica.applied_index, replica.last_index)
    });
    best.map(|(node, _)| *node)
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

fn format_losses(gaps: &[String], skipped_households: &[HouseholdId]) -> String {
    let format_household =
        |household| format!("Household {household} was not restored; try --household with an older --backup.\n");
    gaps.iter()
        .map(|gap| format!("Skipped a gap: {gap}.\n"))
        .chain(skipped_households.iter().map(format_household))
        .collect()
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
    text += &format_losses(&gaps, &skipped_households);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn survivor_with_the_latest_log_is_selected() {
        let select = |logs: [(Option<u64>, u64, u64); 2]| {
            let replicas = logs.map(|(last_term, last_index, applied_index)| {
                let status = json!({
                    "shard": 0, "role": ReplicaRole::Follower, "term": 3, "last_index": last_index,
                    "applied_index": applied_index, "log_bytes": 0, "voters": [], "learners": [], "previous_voters": [],
                    "ready_voters": [], "is_changing_membership": false, "damaged_part_count": 0, "is_restoring": false,
                    "is_moving_leadership": false,
                });
                ReplicaStatus { last_term, ..serde_json::from_value(status).unwrap() }
            });
            select_survivor(&Vec::from_iter((1..).zip(replicas)))
        };
        assert_eq!(select([(Some(2), 11, 9), (Some(2), 10, 10)]), Some(1));
        assert_eq!(select([(Some(3), 10, 9), (Some(2), 20, 9)]), Some(1));
        assert_eq!(select([(None, 10, 10), (Some(2), 9, 9)]), Some(1));
    }

    #[tokio::test]
    async fn archive_record_is_omitted_only_for_a_node_that_refuses_the_field() {
        let record = ArchiveRecord::new(1, "/backups".to_owned());
        for (status, message, is_repeated) in [
            (400, "invalid body: unknown field `known_archive`, expected one of `location`, `backup`", true),
            (400, "the location does not exist", false),
            (409, "the location is an outdated copy of /backups", false),
        ] {
            let send = async |known_archive: Option<ArchiveRecord>| match known_archive {
                Some(_) => Err(AdminError::Refused { status, message: message.to_owned() }),
                None => Ok(()),
            };
            assert_eq!(send_with_archive_record(Some(record.clone()), send).await.is_ok(), is_repeated, "{message}");
        }
    }
}
