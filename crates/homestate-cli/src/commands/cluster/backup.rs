//! `homestate cluster backup`, `list-backups` and `restore`.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use homestate_core::HouseholdId;
use homestate_server::admin::{
    AdminClient, BackupList, BackupLocation, BackupPlan, BackupProgress, CompleteBackup, Method, StartRestore,
};
use serde_json::json;

use super::ClusterArgs;
use crate::output::Output;

#[derive(clap::Args)]
pub struct LocationArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// s3://BUCKET/PREFIX, or an existing directory that every node has mounted at the same path
    #[arg(long)]
    location: String,
}

impl LocationArgs {
    fn resolve_location(&self) -> Result<String> {
        if self.location.contains("://") {
            return Ok(self.location.clone());
        }
        Ok(std::path::absolute(&self.location)?.to_string_lossy().into_owned())
    }
}

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: LocationArgs,
    /// Afterwards, delete all but this many of the newest backups
    #[arg(long, value_name = "COUNT")]
    keep: Option<std::num::NonZeroUsize>,
    /// The shards in progress at once
    #[arg(long, default_value = "16")]
    concurrency: std::num::NonZeroUsize,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    source: LocationArgs,
    /// The backup's id. By default, the newest
    #[arg(long)]
    backup: Option<u64>,
    /// Restore only this household
    #[arg(long)]
    household: Option<HouseholdId>,
    /// The shards in progress at once
    #[arg(long, default_value = "16")]
    concurrency: std::num::NonZeroUsize,
}

pub async fn back_up_cluster(args: BackupArgs) -> Result<Output> {
    let (client, location) = (args.target.cluster.build_client()?, args.target.resolve_location()?);
    let plan: BackupPlan = client.call(Method::POST, "/v1/admin/backups/start", &BackupLocation { location }).await?;
    let uploaded_bytes = run_shard_steps(&client, &plan, "backup", args.concurrency.get()).await?.uploaded_bytes;
    let (backup, completion) = (plan.backup, CompleteBackup { plan, keep_count: args.keep.map(usize::from) });
    let household_count = run_step(&client, "/v1/admin/backups/complete", &completion).await?.household_count;
    Ok(Output::new(
        &json!({ "backup": backup, "household_count": household_count, "uploaded_bytes": uploaded_bytes }),
        format!("Backup {backup} has {household_count} households; {uploaded_bytes} bytes were uploaded."),
    ))
}

pub async fn list_backups(args: LocationArgs) -> Result<Output> {
    let body = BackupLocation { location: args.resolve_location()? };
    let list: BackupList = args.cluster.build_client()?.call(Method::POST, "/v1/admin/backups/list", &body).await?;
    Ok(Output::new(&list, list.backups.iter().map(u64::to_string).collect::<Vec<_>>().join("\n")))
}

pub async fn restore_cluster(args: RestoreArgs) -> Result<Output> {
    let (client, location) = (args.source.cluster.build_client()?, args.source.resolve_location()?);
    let request = StartRestore { location, backup: args.backup, household: args.household };
    let plan: BackupPlan = client.call(Method::POST, "/v1/admin/restores/start", &request).await?;
    let total = run_shard_steps(&client, &plan, "restore", args.concurrency.get()).await?;
    let (backup, restored_count, existing_count) = (plan.backup, total.household_count, total.existing_count);
    if let Some(household) = args.household {
        ensure!(restored_count + existing_count > 0, "backup {backup} has no household {household}");
    }
    Ok(Output::new(
        &json!({ "backup": backup, "restored_count": restored_count, "existing_count": existing_count }),
        format!(
            "Restored {restored_count} households from backup {backup}; {existing_count} already existed.\n\
             A restored household's gate is held until each of its devices has synchronized."
        ),
    ))
}

/// Runs the step called `operation` for each shard of `plan`, and adds up the results.
async fn run_shard_steps(
    client: &AdminClient,
    plan: &BackupPlan,
    operation: &str,
    concurrency: usize,
) -> Result<BackupProgress> {
    let shards = (0..plan.shard_count).filter(|shard| plan.household.is_none_or(|household| household.shard == *shard));
    let steps = futures::stream::iter(shards).map(|shard| async move {
        let result = run_step(client, &format!("/v1/admin/shards/{shard}/{operation}"), plan).await;
        result.with_context(|| format!("the {operation} of shard {shard} failed; the command may be repeated"))
    });
    let total = steps.buffer_unordered(concurrency).try_fold(BackupProgress::default(), |mut total, step| async move {
        total.uploaded_bytes += step.uploaded_bytes;
        total.household_count += step.household_count;
        total.existing_count += step.existing_count;
        Ok(total)
    });
    total.await
}

async fn run_step(client: &AdminClient, path: &str, body: &impl serde::Serialize) -> Result<BackupProgress> {
    loop {
        let progress: BackupProgress = client.call(Method::POST, path, body).await?;
        if progress.done {
            return Ok(progress);
        }
    }
}
