//! `homestate cluster backup`, `list-backups` and `verify-backup`.

use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use homestate_server::{
    admin::{
        AdminClient, AdminError, ArchiveRecord, BackupList, BackupLocation, BackupPlan, BackupProgress, CompleteBackup,
        FULL_LOCATION_CAUSE, MAX_RUNNING_STEP_COUNT, METADATA_SHARD, Method, PruneBackups, StartBackup, VerifyShard,
    },
    launcher::ClusterDirectory,
};
use serde_json::json;

use super::{
    ClusterArgs,
    archive::{get_archive_status, try_upload_directory, warn_of_outdated_copy},
    shared_location::check_shared_location,
};
use crate::output::Output;

#[derive(clap::Args)]
pub struct LocationArgs {
    #[command(flatten)]
    pub cluster: ClusterArgs,
    /// s3://BUCKET/PREFIX, or an existing directory that every node has mounted at the same path
    #[arg(long, value_parser = resolve_location)]
    pub location: String,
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
    pub target: LocationArgs,
    /// Afterwards, delete all but this many of the newest backups, and the archive before them
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    /// Upload everything again, and reuse no object of an earlier backup
    #[arg(long)]
    full: bool,
    /// The shards in progress at once. A node works on at most 4 [default: 8 per node]
    #[arg(long)]
    concurrency: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct VerifyArgs {
    #[command(flatten)]
    source: LocationArgs,
    /// The backup's id. By default, the newest
    #[arg(long)]
    backup: Option<u64>,
    /// The shards in progress at once. A node works on at most 4 [default: 8 per node]
    #[arg(long)]
    concurrency: Option<NonZeroUsize>,
}

pub(super) async fn back_up_cluster(args: &BackupArgs, move_archive: bool) -> Result<Output> {
    let directory = args.target.cluster.open_directory()?;
    let had_copy = get_archive_status(&directory.build_admin_client()?).await?.has_sealed_directory;
    let (plan, progress) = run_with_pruning(args, args.full && !move_archive, move_archive).await?;
    let BackupProgress { household_count, uploaded_bytes, missed_shards, skipped_households, .. } = progress;
    let (backup, is_archived) = (plan.backup, plan.archive.is_some());
    let mut text = format!("Backup {backup} has {household_count} households; {uploaded_bytes} bytes were uploaded.\n");
    if !is_archived {
        text += "The archive is at another location, so a restore from here ends at this backup.\n";
    }
    let has_new_copy = !had_copy && get_archive_status(&directory.build_admin_client()?).await?.has_sealed_directory;
    if let (true, Ok(key)) = (has_new_copy, directory.derive_recovery_key()) {
        text +=
            &format!("Backups hold the cluster directory, encrypted. Store this recovery key apart from it:\n{key}\n");
        eprintln!("Store the output of `cluster show-recovery-key` apart from the cluster directory.");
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

/// Returns the shards that the backup has missed.
pub(super) async fn back_up_passively(args: &BackupArgs) -> Result<Vec<u32>> {
    Ok(run_with_pruning(args, args.full, false).await?.1.missed_shards)
}

async fn run_with_pruning(args: &BackupArgs, full: bool, move_archive: bool) -> Result<(BackupPlan, BackupProgress)> {
    match (run_backup(args, full, move_archive).await, args.keep) {
        (Err(error), Some(keep)) if format!("{error:#}").contains(FULL_LOCATION_CAUSE) => {
            let location = args.target.location.clone();
            let request = PruneBackups { run_id: rand::random(), location, keep_count: keep.get() };
            let result = run_step(&args.target.cluster.build_client()?, "/v1/admin/backups/prune", &request).await;
            result.with_context(|| format!("{error:#}; no earlier backup can be deleted"))?;
            run_backup(args, full, move_archive).await
        }
        (result, _) => result,
    }
}

async fn run_backup(args: &BackupArgs, full: bool, move_archive: bool) -> Result<(BackupPlan, BackupProgress)> {
    let directory = args.target.cluster.open_directory()?;
    let client = directory.build_admin_client()?;
    let status = client.get_cluster_status().await?;
    // A backup needs no metadata group. If no node has answered, version 0 precedes every command.
    let map_version = if status.nodes.iter().any(|node| node.up) { status.map_version } else { Some(0) };
    check_shared_location(&client, status, &args.target.location, false).await?;
    let (location, lineage_id) = (args.target.location.clone(), directory.read_lineage_id());
    let request = StartBackup { location, full, move_archive, lineage_id };
    let start_client = if move_archive { client.begin_command().await? } else { client.with_command_at(map_version) };
    let plan: BackupPlan =
        start_client.with_adaptive_timeout().call(Method::POST, "/v1/admin/backups/start", &request).await?;
    record_archive(&directory, plan.archive, &plan.location);
    // A shard that is already stalled gets one attempt.
    let stalled_shards = client.get_cluster_status().await?.stalled_shards;
    match stalled_shards.contains(&METADATA_SHARD) {
        true => warn_of_outdated_copy(anyhow::anyhow!("the metadata group has no leader")),
        false => try_upload_directory(&directory).await,
    }
    let single_attempt_client = client.clone().with_retry_timeout(Duration::ZERO);
    let back_up_shard = async |shard| {
        let client = if stalled_shards.contains(&shard) { &single_attempt_client } else { &client };
        match run_step(client, &format!("/v1/admin/shards/{shard}/backup"), &plan).await {
            Err(error) if error.is_transient() => {
                eprintln!("warning: the backup of shard {shard} failed: {error}");
                Ok(Default::default())
            }
            result => result,
        }
    };
    let uploaded_bytes =
        run_shard_steps(&client, 0..plan.shard_count, "backup", args.concurrency, back_up_shard).await?.uploaded_bytes;
    let completion = CompleteBackup { plan: plan.clone(), keep_count: args.keep.map(usize::from) };
    let progress = run_step(&client, "/v1/admin/backups/complete", &completion).await?;
    Ok((plan, BackupProgress { uploaded_bytes, ..progress }))
}

/// A directory that cannot be written prevents no backup or restore.
pub(super) fn record_archive(directory: &ClusterDirectory, archive_id: Option<u64>, location: &str) {
    if let Some(id) = archive_id
        && let Err(error) =
            directory.write_archive_record(&ArchiveRecord { id, location: location.to_owned(), has_register: true })
    {
        eprintln!("warning: a shard restore will not know of the archive at {location}: {error:#}");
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
    let directory = args.source.cluster.open_directory()?;
    let (client, location) = (directory.build_admin_client()?, args.source.location);
    let (known_archive, lineage_id) = (directory.read_archive_record()?, directory.read_lineage_id());
    let list = request_list(&client, &location).await?;
    let backup = args.backup.or(list.backups.last().copied());
    match backup {
        Some(id) => ensure!(list.backups.contains(&id), "the location has no complete backup with id {id}"),
        None => ensure!(list.shard_count > 0, "the location has no complete backup"),
    }
    let status = client.get_cluster_status().await?;
    let verify_shard = async |shard| {
        let request = VerifyShard {
            run_id: rand::random(),
            location: location.clone(),
            backup: args.backup,
            shard,
            verification_id: rand::random(),
            lineage_id,
            known_archive: known_archive.clone(),
        };
        let has_leader = shard < status.shard_count && !status.stalled_shards.contains(&shard);
        let path = if has_leader { &format!("/v1/admin/shards/{shard}/verify") } else { "/v1/admin/backups/verify" };
        run_step(&client, path, &request).await
    };
    let BackupProgress { household_count, snapshot_count, gaps, new_lineage_cause, .. } =
        run_shard_steps(&client, 0..list.shard_count.max(1), "verification", args.concurrency, verify_shard).await?;
    let source = backup.map_or("The incomplete first backup".to_owned(), |id| format!("Backup {id}"));
    let mut text = format!(
        "{source} and the archive restore {household_count} households, of which {snapshot_count} have no continuous \
         archive.\n"
    );
    text.extend(new_lineage_cause.iter().map(|cause| format!("A restore from here needs --new-lineage: {cause}.\n")));
    let document = json!({
        "backup": backup,
        "household_count": household_count,
        "snapshot_count": snapshot_count,
        "gaps": gaps,
        "new_lineage_cause": new_lineage_cause,
    });
    let mut output = Output::new(&document, text);
    for gap in gaps {
        eprintln!("error: {gap}; run `cluster backup`");
        output.exit_code = 1;
    }
    Ok(output)
}

/// Runs `run_step` for each of `shards`, and adds up the results. A shard that is refused does not stop the others.
pub(super) async fn run_shard_steps(
    client: &AdminClient,
    shards: impl IntoIterator<Item = u32>,
    operation: &str,
    concurrency: Option<NonZeroUsize>,
    run_step: impl AsyncFn(u32) -> Result<BackupProgress, AdminError>,
) -> Result<BackupProgress> {
    let run_step = &run_step;
    let steps = futures::stream::iter(shards).map(|shard| async move { (shard, run_step(shard).await) });
    // Twice what the nodes run leaves a step queued at each, although their shards come in any order.
    let default_count = 2 * MAX_RUNNING_STEP_COUNT * client.count_nodes();
    let mut steps = steps.buffer_unordered(concurrency.map_or(default_count, NonZeroUsize::get));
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
        total.new_lineage_cause = total.new_lineage_cause.or(step.new_lineage_cause);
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
