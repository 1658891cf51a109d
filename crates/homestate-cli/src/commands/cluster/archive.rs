//! The commands that show, move and stop the archive, and those for the cluster directory's copy in the backups.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use homestate_server::{
    admin::{AdminClient, ArchiveStatus, ArchiveStopped, CompleteAbandonment, Done, Method},
    launcher::ClusterDirectory,
};
use serde_json::json;

use super::{
    ClusterArgs,
    backup::{self, BackupArgs, resolve_location, run_shard_steps, run_step},
    backup_schedule, restore,
    shared_location::check_shared_location,
};
use crate::output::Output;

/// A backup also runs while the metadata group, which stores the copy, has no leader.
const SEALED_COPY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Back up what has changed since the last backup, while the cluster serves. The first backup starts the archive
    Backup(BackupArgs),
    /// Let the cluster back up to its archive's location at an interval, and delete older backups
    ScheduleBackups(backup_schedule::Args),
    /// List the complete backups at a location
    ListBackups(backup::LocationArgs),
    /// Read and check everything that a restore would use, and change nothing
    VerifyBackup(backup::VerifyArgs),
    /// Restore the cluster, its stalled shards or one household. The replaced cluster then confirms nothing further
    Restore(restore::RestoreArgs),
    /// Show where the cluster archives its log, and its scheduled backups
    ShowArchive(ClusterArgs),
    /// Back up to another location, and archive there from now on
    MoveArchive {
        #[command(flatten)]
        backup: BackupArgs,
        #[command(flatten)]
        waiver: WaiverArgs,
    },
    /// Stop the archive until the next backup. What waits for it proceeds, and a restore then loses more
    StopArchive {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[command(flatten)]
        waiver: WaiverArgs,
    },
    /// Print the key that decrypts the cluster directory in the backups. Store it apart from the directory
    ShowRecoveryKey(ClusterArgs),
    /// Write a lost cluster directory again, from the backups and the recovery key
    RecoverDirectory(RecoverArgs),
}

#[derive(clap::Args)]
pub struct WaiverArgs {
    /// Continue although the archive is unreachable. This replaces the service token, pauses the outbox until the
    /// webhook secrets are new, and ends pending webhooks as unknown
    #[arg(long)]
    new_lineage: bool,
}

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// The directory to create
    #[arg(long)]
    dir: PathBuf,
    /// s3://BUCKET/PREFIX, or a directory. This machine reads it
    #[arg(long, value_parser = resolve_location)]
    location: String,
    /// A file with the output of `cluster show-recovery-key`
    #[arg(long, value_name = "FILE")]
    recovery_key_file: PathBuf,
    /// If the location has lost its latest copy: use that of the last backup, which may have revoked credentials
    #[arg(long)]
    allow_gaps: bool,
}

pub async fn run_command(command: Command) -> Result<Output> {
    match command {
        Command::Backup(args) => backup::back_up_cluster(&args, false).await,
        Command::ScheduleBackups(args) => backup_schedule::set_schedule(args).await,
        Command::ListBackups(args) => backup::list_backups(args).await,
        Command::VerifyBackup(args) => backup::verify_backup(args).await,
        Command::Restore(args) => restore::run_restore(args).await,
        Command::ShowArchive(cluster) => show_archive(cluster).await,
        Command::MoveArchive { backup, waiver } => move_archive(backup, waiver.new_lineage).await,
        Command::StopArchive { cluster, waiver } => stop_archive(cluster, waiver.new_lineage).await,
        Command::ShowRecoveryKey(cluster) => {
            let key = cluster.open_directory()?.derive_recovery_key()?;
            Ok(Output::new(&json!({ "recovery_key": key }), key))
        }
        Command::RecoverDirectory(args) => recover_directory(args).await,
    }
}

/// Returns a confirmed status or, if no node reaches the metadata group, that of a node that knows the latest archive.
pub(super) async fn get_archive_status(client: &AdminClient) -> Result<ArchiveStatus> {
    const PATH: &str = "/v1/admin/archive";
    let status: ArchiveStatus = client.call(Method::GET, PATH, &()).await?;
    if status.is_confirmed {
        return Ok(status);
    }
    let cluster = client.get_cluster_status().await?;
    let (client, nodes) = (client.with_members(&cluster), cluster.nodes.iter().filter(|node| node.up && !node.revoked));
    let replies = join_all(nodes.map(|node| client.call_node::<ArchiveStatus>(node.id, Method::GET, PATH, &()))).await;
    let get_rank = |status: &ArchiveStatus| (status.is_confirmed, status.last_archive_id);
    Ok(replies.into_iter().flatten().fold(status, |best, other| std::cmp::max_by_key(other, best, get_rank)))
}

async fn show_archive(cluster: ClusterArgs) -> Result<Output> {
    let status = get_archive_status(&cluster.build_client()?).await?;
    if !status.is_confirmed {
        eprintln!("warning: no node reaches the metadata group, so a later command may have changed this");
    }
    let text = match &status.location {
        _ if status.replaced => "A restore has replaced this cluster. It confirms nothing further.".to_owned(),
        _ if status.drill => "This cluster is a drill. It refuses devices, webhooks and backups.".to_owned(),
        Some(location) if status.restoring => format!("A restore that archives to {location} has not finished."),
        Some(location) => format!("The cluster archives its log to {location}."),
        None => "The cluster has no archive. The next backup starts one.".to_owned(),
    };
    Ok(Output::new(&status, format!("{text}\n{}", backup_schedule::describe_runs(&status))))
}

async fn move_archive(args: BackupArgs, new_lineage: bool) -> Result<Output> {
    let (directory, location) = (args.target.cluster.open_directory()?, &args.target.location);
    let client = directory.build_admin_client()?;
    check_shared_location(&client, client.get_cluster_status().await?, location, true).await?;
    if new_lineage {
        abandon_archive(&directory, &client).await?;
    } else if get_archive_status(&client).await?.location.is_some_and(|current| current != *location) {
        // Answers wait during the move, whose upload this makes incremental.
        let missed_shards = backup::back_up_passively(&args).await?;
        ensure!(missed_shards.is_empty(), "shards {missed_shards:?} are unavailable, so the archive was not moved");
    }
    backup::back_up_cluster(&args, true).await
}

async fn stop_archive(cluster: ClusterArgs, new_lineage: bool) -> Result<Output> {
    let directory = cluster.open_directory()?;
    let client = directory.build_admin_client()?;
    let (stopped, stalled_shards) = match new_lineage {
        true => abandon_archive(&directory, &client).await?,
        false => {
            let client = client.begin_command().await?.with_adaptive_timeout();
            (client.call(Method::DELETE, "/v1/admin/archive", &()).await?, Vec::new())
        }
    };
    let mut output = Output::new(&stopped, "The cluster has no archive now. The next backup starts one.");
    if !stalled_shards.is_empty() {
        eprintln!(
            "error: shards {stalled_shards:?} have no reachable quorum, and may accept the earlier service token and \
             send webhooks until they are back or restored"
        );
        output.exit_code = 1;
    }
    Ok(output)
}

/// Begins a new lineage in a running cluster. The result includes the stalled shards, which may not know of it yet.
pub(super) async fn abandon_archive(
    directory: &ClusterDirectory,
    client: &AdminClient,
) -> Result<(ArchiveStopped, Vec<u32>)> {
    let (pending, command) = (directory.draw_lineage()?, client.begin_command().await?.with_adaptive_timeout());
    let stopped = command.call(Method::POST, "/v1/admin/archive/abandon", &pending.lineage).await?;
    report_new_lineage(pending.commit(false)?);
    let status = client.get_cluster_status().await?;
    let shards = (0..status.shard_count).filter(|shard| !status.stalled_shards.contains(shard));
    let run = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/abandon"), &pending.lineage).await;
    run_shard_steps(client, shards, "change of lineage", None, run).await?;
    let completion =
        CompleteAbandonment { id: pending.lineage.id, service_token_hash: None, stalled_shards: status.stalled_shards };
    command.call::<Done>(Method::POST, "/v1/admin/archive/abandon/complete", &completion).await?;
    Ok((stopped, completion.stalled_shards))
}

pub(super) fn report_new_lineage(token_file: &str) {
    eprintln!(
        "A new lineage has begun. Give the cloud service the new {token_file}, and update every copy of the cluster \
         directory. The outbox is paused: replace each webhook secret, remove the old one at its target, and run \
         `cluster resume-outbox`."
    );
}

/// Updates the directory's copy in the cluster map. A partial or outdated directory cannot, which is only a warning.
async fn upload_directory(directory: &ClusterDirectory) -> Result<()> {
    let upload = tokio::time::timeout(SEALED_COPY_TIMEOUT, directory.upload_sealed_copy()).await;
    upload.context("the metadata group did not answer")??.unwrap_or_else(warn_of_outdated_copy);
    Ok(())
}

pub(super) fn warn_of_outdated_copy(cause: anyhow::Error) {
    eprintln!("warning: the backups' copy of the cluster directory was not updated: {cause:#}");
}

/// As [`upload_directory`], for a backup or a restore, which must not depend on it.
pub(super) async fn try_upload_directory(directory: &ClusterDirectory) {
    upload_directory(directory).await.unwrap_or_else(warn_of_outdated_copy);
}

/// Follows a command that has replaced a credential with `result`, and fails unless the archive has the directory. A
/// failed command may have saved its credential too, so the cluster gets the copy for when the archive returns.
pub(super) async fn archive_directory(directory: &ClusterDirectory, result: Result<()>) -> Result<()> {
    let upload = upload_directory(directory).await;
    result?;
    let store = async {
        upload?;
        anyhow::Ok(directory.build_admin_client()?.call::<Done>(Method::PUT, "/v1/admin/archive/settings", &()).await?)
    };
    store
        .await
        .map(drop)
        .context("the change applies, but the backups lack the cluster directory; run `cluster backup`")
}

async fn recover_directory(
    RecoverArgs { dir, location, recovery_key_file, allow_gaps }: RecoverArgs,
) -> Result<Output> {
    let key = homestate_api::input::read_text_file(&recovery_key_file)?;
    let (directory, replaced_files) = ClusterDirectory::recover_from_backup(&dir, &location, &key, allow_gaps).await?;
    for file in replaced_files {
        eprintln!("warning: the credential in the stored {file} was replaced since, so the result does not have it");
    }
    let text = format!(
        "{} is a cluster directory again. For new hosts, run `cluster init --from` with it.",
        directory.get_path().display()
    );
    Ok(Output::new(&json!({ "directory": directory.get_path() }), text))
}
