//! `homestate cluster restore`, for a cluster, for a drill, or for one household.

use std::{collections::BTreeSet, num::NonZeroUsize};

use anyhow::{Context, Result, ensure};
use homestate_core::HouseholdId;
use homestate_server::{
    admin::{
        AdminClient, BackupLocation, BackupPlan, BackupProgress, CheckRestore, Done, Method, RestoreScope,
        StartRestore, StoredCredentials,
    },
    credentials::Api,
};
use serde_json::json;

use super::{
    ClusterArgs,
    archive::{get_archive_status, report_new_lineage, try_upload_directory},
    backup::{record_archive, resolve_location, run_shard_steps, run_step},
    shard_restore::restore_stalled_shards,
    shared_location::check_shared_location,
};
use crate::output::Output;

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    pub cluster: ClusterArgs,
    /// s3://BUCKET/PREFIX, or a directory that every node has mounted at the same path. By default, the archive's
    #[arg(long, value_parser = resolve_location)]
    pub location: Option<String>,
    /// The backup from which the archive is replayed to its end. By default, the newest
    #[arg(long)]
    pub backup: Option<u64>,
    /// Restore only this household, even if it was deleted
    #[arg(long)]
    household: Option<HouseholdId>,
    /// Restore only the shards that have lost their quorum for good, while the others serve
    #[arg(long, conflicts_with = "household")]
    stalled_shards: bool,
    /// As --stalled-shards, for this shard alone. It may be repeated
    #[arg(long, conflicts_with_all = ["household", "stalled_shards"])]
    pub shard: Vec<u32>,
    /// Restore what precedes a missing or damaged part of the location, and list what was skipped
    #[arg(long)]
    pub allow_gaps: bool,
    /// Restore even if the cluster that archives to the location is running. That cluster then confirms nothing
    #[arg(long, conflicts_with_all = ["household", "stalled_shards", "shard"])]
    take_over: bool,
    /// Restore from a location that may lack confirmed changes. This replaces the service token, and pauses the outbox
    /// until the webhook secrets are new. A restore of shards first abandons the archive
    #[arg(long, conflicts_with = "household")]
    pub new_lineage: bool,
    /// With --new-lineage: the unused location at which the restored cluster archives
    #[arg(long, value_name = "LOCATION", value_parser = resolve_location, requires = "new_lineage",
        conflicts_with_all = ["stalled_shards", "shard"])]
    archive: Option<String>,
    /// Test a restore, and write to no location. The cluster then refuses devices, webhooks and backups for good
    #[arg(long, conflicts_with_all = ["household", "stalled_shards", "shard", "take_over", "new_lineage"])]
    drill: bool,
    /// With --stalled-shards or --shard: assert that the cluster has no archive, and use the surviving replicas alone
    #[arg(long, conflicts_with = "location")]
    pub no_archive: bool,
    /// Assert that this directory's tokens and device issuer are current. A restore of shards makes the cluster accept
    /// only those
    #[arg(long, conflicts_with = "household")]
    pub reset_credentials: bool,
    /// The shards in progress at once. A node works on at most 4 [default: 8 per node]
    #[arg(long)]
    pub concurrency: Option<NonZeroUsize>,
}

pub async fn run_restore(args: RestoreArgs) -> Result<Output> {
    let (directory, is_shard_restore) = (args.cluster.open_directory()?, args.stalled_shards || !args.shard.is_empty());
    ensure!(is_shard_restore || !args.no_archive, "--no-archive needs --stalled-shards or --shard");
    if is_shard_restore {
        return restore_stalled_shards(&directory, &args).await;
    }
    let RestoreArgs { backup, household, allow_gaps, take_over, new_lineage, drill, .. } = args;
    ensure!(!new_lineage || args.archive.is_some(), "--new-lineage needs --archive, with an unused location");
    if household.is_none() {
        directory.bootstrap_cluster(true).await?;
    }
    let client = directory.build_admin_client()?;
    let location = args.location.clone().or(get_archive_status(&client).await?.location);
    let location = location.context("the cluster has no archive; name the backups with --location")?;
    if household.is_none() && (drill || !allow_gaps) {
        check_serving_shards(&client, &args, &location).await?;
    }
    let mut stored = StoredCredentials::default();
    if household.is_none() {
        // A new lineage, as in a drill, replaces the service token.
        let apis = if new_lineage || drill { &[Api::Admin][..] } else { &[Api::Admin, Api::Service] };
        stored = read_stored_credentials(&client, &location).await?;
        directory.check_untracked_credentials(&stored, apis, args.reset_credentials)?;
        if directory.has_untracked_credential() {
            directory.check_finished_rotations(&stored, &client.get_configuration().await?, apis)?;
        }
    }
    if !drill {
        directory.prepare_restore(household.is_none(), new_lineage).await?;
    }
    if let Some(archive) = &args.archive {
        check_shared_location(&client, client.get_cluster_status().await?, archive, true).await?;
    }
    let pending = (new_lineage || drill).then(|| directory.draw_lineage()).transpose()?;
    let request = StartRestore {
        location,
        backup,
        household,
        allow_gaps,
        take_over,
        lineage_id: directory.read_lineage_id(),
        new_lineage: pending.as_ref().map(|pending| pending.lineage.clone()),
        provisioning_token_hash: directory.read_unrevoked_provisioning_hash(&stored, args.reset_credentials)?,
        archive_location: args.archive.clone(),
        known_archive: directory.read_archive_record()?,
    };
    let start_client = client.begin_command().await?.with_adaptive_timeout();
    let plan: BackupPlan = start_client.call(Method::POST, "/v1/admin/restores/start", &request).await?;
    match pending.map(|pending| pending.commit(drill)).transpose()? {
        Some(token_file) if drill => eprintln!("The drill's service token is in {token_file}."),
        Some(token_file) => report_new_lineage(token_file),
        None => {}
    }
    if new_lineage || household.is_none() && !drill && !plan.gaps.is_empty() {
        eprintln!(
            "Without the archive's settings, JWTs are refused until `cluster set-auth`, and so is every provisioning \
             token but this directory's, unless the location shows that as replaced."
        );
    }
    record_archive(&directory, plan.archive, args.archive.as_ref().unwrap_or(&plan.location));
    if plan.archive.is_some() {
        try_upload_directory(&directory).await;
    }
    if let Some(household) = args.household {
        ensure!(household.shard < plan.shard_count, "the backup location has no household {household}");
    }
    let run_phase = async |phase: &str| {
        let shards = args.household.map_or(0..plan.shard_count, |household| household.shard..household.shard + 1);
        let run = async |shard| run_step(&client, &format!("/v1/admin/shards/{shard}/{phase}"), &plan).await;
        run_shard_steps(&client, shards, "restore", args.concurrency, run).await
    };
    let mut total = run_phase("restore").await?;
    total.gaps.extend(plan.gaps.clone());
    total.external_id_conflicts = run_phase("external-ids").await?.external_id_conflicts;
    client.call::<Done>(Method::POST, "/v1/admin/restores/complete", &plan).await?;
    collect_losses(&client, household, &mut total).await?;
    Ok(build_output(total, "backup", json!(plan.backup)))
}

pub(super) async fn read_stored_credentials(client: &AdminClient, location: &str) -> Result<StoredCredentials> {
    let request = BackupLocation { location: location.to_owned() };
    Ok(client.with_adaptive_timeout().call(Method::POST, "/v1/admin/restores/credentials", &request).await?)
}

/// Fails before anything has changed if the restore would fail in a shard that serves households, which would stop it.
async fn check_serving_shards(client: &AdminClient, args: &RestoreArgs, location: &str) -> Result<()> {
    let status = client.get_cluster_status().await?;
    let shards = (0..status.shard_count).filter(|shard| !status.stalled_shards.contains(shard));
    let request =
        CheckRestore { run_id: rand::random(), location: location.to_owned(), backup: args.backup, drill: args.drill };
    let check = async |shard| run_step(client, &format!("/v1/admin/shards/{shard}/check-restore"), &request).await;
    run_shard_steps(client, shards, "check", args.concurrency, check).await.context("nothing was changed").map(drop)
}

/// Adds what interrupted runs have skipped to `total`. The cluster keeps that until it has been printed.
pub(super) async fn collect_losses(
    client: &AdminClient,
    household: Option<HouseholdId>,
    total: &mut BackupProgress,
) -> Result<()> {
    let scope = RestoreScope { household };
    let stored = run_step(client, "/v1/admin/restores/losses/list", &scope).await?;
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

fn format_losses(gaps: &[String], skipped_households: &[HouseholdId]) -> String {
    let format_household =
        |household| format!("Household {household} was not restored; try --household with an older --backup.\n");
    gaps.iter()
        .map(|gap| format!("Skipped a gap: {gap}.\n"))
        .chain(skipped_households.iter().map(format_household))
        .collect()
}

pub(super) fn build_output(total: BackupProgress, source_name: &str, source: serde_json::Value) -> Output {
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
