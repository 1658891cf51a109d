//! `homestate cluster backup`, `list-backups`, `verify-backup` and the commands for the archive.

use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use homestate_server::{
    admin::{
        AdminClient, AdminError, ArchiveRecord, ArchiveStatus, ArchiveStopped, BackupList, BackupLocation, BackupPlan,
        BackupProgress, CompleteBackup, FULL_LOCATION_CAUSE, Method, PruneBackups, StartBackup, VerifyShard,
    },
    launcher::ClusterDirectory,
};
use serde_json::json;

use super::{ClusterArgs, restore::send_with_archive_record, shared_location::check_shared_location};
use crate::output::Output;

#[derive(clap::Args)]
pub struct LocationArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// s3://BUCKET/PREFIX, or an existing directory that every node has mounted at the same path
    #[arg(long, value_parser = resolve_location)]
    location: String,
}

pub fn resolve_location(location: &str) -> std::io::Result<String> {
    if location.contains("://") {
        return Ok(location.to_owned());
    }
    let directory = homestate_api::input::expand_path(location.as_ref(), ".".as_ref())?;
    Ok(std::path::absolute(directory)?.to_string_lossy().into_owned())
}

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: LocationArgs,
    /// Afterwards, delete all but this many of the newest backups, and the archive before them
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// Upload everything again, and reuse no object of an earlier backup
    #[arg(long)]
    full: bool,
    /// The shards in progress at once
    #[arg(long, default_value = "16")]
    concurrency: NonZeroUsize,
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    #[command(flatten)]
    source: LocationArgs,
    /// The backup's id. By default, the newest
    #[arg(long)]
    backup: Option<u64>,
    /// The shards in progress at once
    #[arg(long, default_value = "16")]
    concurrency: NonZeroUsize,
}

pub async fn back_up_cluster(args: BackupArgs, move_archive: bool) -> Result<Output> {
    match (run_backup(&args, move_archive).await, args.keep) {
        (Err(error), Some(keep)) if format!("{error:#}").contains(FULL_LOCATION_CAUSE) => {
            let location = args.target.location.clone();
            let request = PruneBackups { run_id: rand::random(), location, keep_count: keep.get() };
            let result = run_step(&args.target.cluster.build_client()?, "/v1/admin/backups/prune", &request).await;
            result.with_context(|| format!("{error:#}; no earlier backup can be deleted"))?;
            run_backup(&args, move_archive).await
        }
        (result, _) => result,
    }
}

async fn run_backup(args: &BackupArgs, move_archive: bool) -> Result<Output> {
    let directory = args.target.cluster.open_directory()?;
    let client = directory.build_admin_client()?;
    let status = client.get_cluster_status().await?;
    // A backup needs no metadata group. If no node has answered, version 0 precedes every command.
    let map_version = if status.nodes.iter().any(|node| node.up) { status.map_version } else { Some(0) };
    check_shared_location(&client, status, &args.target.location, move_archive).await?;
    let request = StartBackup { location: args.target.location.clone(), full: args.full, move_archive };
    let start_client = if move_archive { client.begin_command().await? } else { client.with_command_at(map_version) };
    let foreign_archives = list_foreign_archives(&directory, &client, &args.target.location).await;
    let plan: BackupPlan =
        start_client.with_adaptive_timeout().call(Method::POST, "/v1/admin/backups/start", &request).await?;
    record_archive(&directory, &plan, foreign_archives);
    // A shard that is already stalled gets one attempt.
    let stalled_shards = client.get_cluster_status().await?.stalled_shards;
    let single_attempt_client = client.clone().with_retry_timeout(Duration::ZERO);
    let back_up_shard = async |shard| {
        let client = if stalled_shards.contains(&shard) { &single_attempt_client } else { &client };
        match run_step(client, &format!("/v1/admin/shards/{shard}/backup"), &plan).await {
            Err(AdminError::Refused { status: 503, .. } | AdminError::Unreachable { .. }) => Ok(Default::default()),
            result => result,
        }
    };
    let uploaded_bytes =
        run_shard_steps(0..plan.shard_count, "backup", args.concurrency, back_up_shard).await?.uploaded_bytes;
    let (backup, is_archived) = (plan.backup, plan.archive.is_some());
    let completion = CompleteBackup { plan, keep_count: args.keep.map(usize::from) };
    let BackupProgress { household_count, missed_shards, skipped_households, .. } =
        run_step(&client, "/v1/admin/backups/complete", &completion).await?;
    let mut text = format!("Backup {backup} has {household_count} households; {uploaded_bytes} bytes were uploaded.\n");
    if !is_archived {
        text += "The archive is at another location, so a restore from here ends at this backup.\n";
    }
    let document = json!({
        "backup": backup,
        "household_count": household_count,
        "uploaded_bytes": uploaded_bytes,
        "archived": is_archived,
        "missed_shards": missed_shards,
        "skipped_households": skipped_households,
    });
    let mut output = Output::new(&document, text);
    if !missed_shards.is_empty() {
        eprintln!(
            "error: backup {backup} does not cover shards {missed_shards:?}, which are unavailable; any earlier \
             backups of them are kept"
        );
        output.exit_code = 1;
    }
    for household in &skipped_households {
        eprintln!(
            "error: backup {backup} lacks household {household}, which is damaged; any earlier backup of it is kept"
        );
        output.exit_code = 1;
    }
    Ok(output)
}

/// Returns the recorded archives of an earlier cluster. A backup of the one that formed from its emptied disks must not hide
/// them from the restore.
async fn list_foreign_archives(
    directory: &ClusterDirectory,
    client: &AdminClient,
    location: &str,
) -> Vec<ArchiveRecord> {
    let Ok(Some(record)) = directory.read_archive_record() else { return Vec::new() };
    let is_foreign = record.location != location
        && client
            .call(Method::GET, "/v1/admin/archive", &())
            .await
            .is_ok_and(|own: ArchiveStatus| own.last_archive_id.is_none());
    if is_foreign { record.into_archives() } else { record.previous }
}

/// A directory that cannot be written prevents no backup or restore.
pub(super) fn record_archive(directory: &ClusterDirectory, plan: &BackupPlan, previous: Vec<ArchiveRecord>) {
    if let Some(id) = plan.archive
        && let Err(error) =
            directory.write_archive_record(&ArchiveRecord { id, location: plan.location.clone(), previous })
    {
        eprintln!("warning: a restore will not know of the archive at {}: {error:#}", plan.location);
    }
}

pub async fn list_backups(args: LocationArgs) -> Result<Output> {
    let list = request_list(&args.cluster.build_client()?, &args.location).await?;
    Ok(Output::new(&list, list.backups.iter().map(u64::to_string).collect::<Vec<_>>().join("\n")))
}

async fn request_list(client: &AdminClient, location: &str) -> Result<BackupList> {
    let request = BackupLocation { location: location.to_owned() };
    Ok(client.with_adaptive_timeout().call(Method::POST, "/v1/admin/backups/list", &request).await?)
}

pub async fn verify_backup(args: VerifyArgs) -> Result<Output> {
    let (client, location) = (args.source.cluster.build_client()?, args.source.location);
    let known_archive = args
        .source
        .cluster
        .open_directory()?
        .read_archive_record()?
        .filter(|known| known.has_other_location(&location));
    let list = request_list(&client, &location).await?;
    let backup = args.backup.or(list.backups.last().copied());
    match backup {
        Some(id) => ensure!(list.backups.contains(&id), "the location has no complete backup with id {id}"),
        None => ensure!(list.shard_count > 0, "the location has no complete backup"),
    }
    let status = client.get_cluster_status().await?;
    let verify_shard = async |shard| {
        let build_request = |known_archive| VerifyShard {
            run_id: rand::random(),
            location: location.clone(),
            backup: args.backup,
            shard,
            verification_id: rand::random(),
            known_archive,
        };
        let has_leader = shard < status.shard_count && !status.stalled_shards.contains(&shard);
        let path = if has_leader { &format!("/v1/admin/shards/{shard}/verify") } else { "/v1/admin/backups/verify" };
        let verify = async |known_archive| run_step(&client, path, &build_request(known_archive)).await;
        send_with_archive_record(known_archive.clone().filter(|_| shard == 0), verify).await
    };
    let BackupProgress { household_count, snapshot_count, gaps, .. } =
        run_shard_steps(0..list.shard_count.max(1), "verification", args.concurrency, verify_shard).await?;
    let source = backup.map_or("The incomplete first backup".to_owned(), |id| format!("Backup {id}"));
    let mut output = Output::new(
        &json!({ "backup": backup, "household_count": household_count, "snapshot_count": snapshot_count, "gaps": gaps }),
        format!(
            "{source} and the archive restore {household_count} households, of which {snapshot_count} have no \
             continuous archive."
        ),
    );
    for gap in gaps {
        eprintln!("error: {gap}, so a restore needs --allow-gaps");
        output.exit_code = 1;
    }
    Ok(output)
}

pub async fn show_archive(cluster: ClusterArgs) -> Result<Output> {
    let status: ArchiveStatus = cluster.build_client()?.call(Method::GET, "/v1/admin/archive", &()).await?;
    let text = match &status.location {
        Some(location) if status.restoring => format!("A restore from {location} has not finished."),
        Some(location) => format!("The cluster archives its log to {location}."),
        None => "The cluster has no archive. The next backup starts one.".to_owned(),
    };
    Ok(Output::new(&status, text))
}

pub async fn stop_archive(cluster: ClusterArgs) -> Result<Output> {
    let client = cluster.build_client()?.begin_command().await?;
    let stopped: ArchiveStopped = client.call(Method::DELETE, "/v1/admin/archive", &()).await?;
    let mut text = "The cluster has no archive now. The next backup starts one.\n".to_owned();
    if let Some(location) = stopped.location.as_ref().filter(|_| !stopped.marked) {
        text += &format!(
            "{location} is unreachable. The cluster records the stop there when it is back; do not restore from it before."
        );
    }
    Ok(Output::new(&stopped, text))
}

/// Runs `run_step` for each of `shards`, and adds up the results. A shard that is refused does not stop the others.
pub(super) async fn run_shard_steps(
    shards: impl IntoIterator<Item = u32>,
    operation: &str,
    concurrency: NonZeroUsize,
    run_step: impl AsyncFn(u32) -> Result<BackupProgress, AdminError>,
) -> Result<BackupProgress> {
    let run_step = &run_step;
    let steps = futures::stream::iter(shards).map(|shard| async move { (shard, run_step(shard).await) });
    let mut steps = steps.buffer_unordered(concurrency.get());
    let (mut total, mut errors) = (BackupProgress::default(), BTreeMap::new());
    while let Some((shard, result)) = steps.next().await {
        let step = match result {
            Ok(step) => step,
            Err(error) => {
                let is_unavailable = error.is_transient();
                errors.insert(shard, error);
                if is_unavailable { break } else { continue }
            }
        };
        total.uploaded_bytes += step.uploaded_bytes;
        total.household_count += step.household_count;
        total.existing_count += step.existing_count;
        total.snapshot_count += step.snapshot_count;
        total.external_id_conflicts.extend(step.external_id_conflicts);
        total.skipped_households.extend(step.skipped_households);
        total.gaps.extend(step.gaps);
    }
    let Some((shard, error)) = errors.pop_first() else { return Ok(total) };
    let others = if errors.is_empty() { String::new() } else { format!(", as did that of shards {:?}", errors.keys()) };
    let context = format!("the {operation} of shard {shard} failed{others}; the command may be repeated");
    Err(anyhow::Error::new(error).context(context))
}

pub(super) async fn run_step(
    client: &AdminClient,
    path: &str,
    body: &impl serde::Serialize,
) -> Result<BackupProgress, AdminError> {
    loop {
        let progress: BackupProgress = client.call(Method::POST, path, body).await?;
        if progress.done {
            return Ok(progress);
        }
    }
}
