//! The handlers for backups and the archive. The client drives them, one request for each shard.
//!
//! A step can outlast any HTTP timeout, so it runs as a task. A repeated request joins the task,
//! and on another node starts the step again, which is harmless.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};
use futures::StreamExt;
use homestate_backup::{BackupError, BackupSummary, ReplayOptions, Repository};
use homestate_consensus::{Clock, ShardId, SystemClock};

use super::{
    archive::{complete_archive_start, select_backup_archive},
    backup_types::*,
    restore::read_restorable_register,
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchiveSetting, NodeShard, check_backup_residency, encode_cluster_state, end_outdated_session,
        get_cluster_archive, get_cluster_id, get_first_lineage_id, is_same_location, open_repository,
        open_responsive_repository, read_archive_setting, watch_location, write_archive_summary,
    },
    http::JsonBody,
};

/// The households by which a cluster is recognized as the writer of backups that have no cluster id.
const LEGACY_SAMPLE_COUNT: usize = 32;

pub async fn start_backup(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<StartBackup>,
) -> NodeResult<Json<BackupPlan>> {
    let repository = open_responsive_repository(&request.location).await?;
    if node.awaits_restore() {
        repository.check_ownership(get_cluster_id(&node).await?).await?;
        node.check_no_awaited_restore()?;
    }
    check_legacy_ownership(&node, &repository).await?;
    let archive = select_backup_archive(&node, &headers, &repository, &request).await?;
    let plan = plan_backup(&node, &repository, request.location, archive).await?;
    Ok(Json(BackupPlan { full: request.full, ..plan }))
}

/// Returns the plan of an incremental backup to `repository`, which is at `location`.
pub(super) async fn plan_backup(
    node: &Node,
    repository: &Repository,
    location: String,
    archive: Option<u64>,
) -> NodeResult<BackupPlan> {
    let backup = repository.allocate_backup_id(SystemClock.get_wall_time_ms()).await?;
    if let Some(archive_id) = archive {
        write_archive_summary(node, repository, archive_id).await?;
    }
    let shard_count = node.consensus.get_cluster_map().shard_count;
    Ok(BackupPlan { location, backup, shard_count, archive, ..BackupPlan::default() })
}

/// Backups of format version 1 name no cluster. They are this one's if it has, or has deleted, at least half of their
/// households.
async fn check_legacy_ownership(node: &Arc<Node>, repository: &Repository) -> NodeResult<()> {
    let households = homestate_backup::sample_legacy_households(repository, LEGACY_SAMPLE_COUNT).await?;
    let probes = futures::stream::iter(households).map(|household| node.is_known_household(household));
    let results: Vec<_> = probes.buffer_unordered(LEGACY_SAMPLE_COUNT).collect().await;
    let count = |is_known: bool| results.iter().filter(|result| **result == Ok(is_known)).count();
    match results.is_empty() || count(true) >= count(false).max(1) {
        true => Ok(()),
        false => Err(BackupError::ForeignCluster(None).into()),
    }
}

pub async fn back_up_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("back up {shard} {plan:?}"), node.clone());
    let watched_location = Some(plan.location.clone());
    let task = async move {
        let (repository, target) =
            (open_repository(&plan.location).await?, NodeShard::acquire(&task_node, shard).await?);
        task_node.check_serving(shard)?;
        match require_archive(&task_node, &plan).await? {
            Some(_) => end_outdated_session(&task_node, shard).await?,
            // A manifest without a session would end the replay of an archive that has started here since.
            None if repository.read_register().await?.get_open().is_some() => {
                return Err(NodeError::Conflict("an archive has started at the location; start again".to_owned()));
            }
            None => {}
        }
        let uploaded_bytes =
            homestate_backup::back_up_shard(&repository, &target, plan.backup, plan.archive, plan.full).await?;
        Ok(BackupProgress { uploaded_bytes, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// Returns the setting of the plan's archive, if it has one. Fails if that was stopped or replaced.
pub(super) async fn require_archive(node: &Node, plan: &BackupPlan) -> NodeResult<Option<ArchiveSetting>> {
    let Some(id) = plan.archive else { return Ok(None) };
    let setting = match node.get_archive_setting().filter(|setting| setting.id >= id) {
        None => read_archive_setting(node).await,
        current => current,
    };
    let setting = setting.filter(|setting| setting.id == id && setting.phase.is_archiving());
    let build_conflict = || NodeError::Conflict("the archive was stopped or moved; start again".to_owned());
    setting.map(Some).ok_or_else(build_conflict)
}

pub async fn complete_backup(
    State(node): State<Arc<Node>>,
    JsonBody(CompleteBackup { plan, keep_count }): JsonBody<CompleteBackup>,
) -> NodeResult<Json<BackupProgress>> {
    if keep_count == Some(0) {
        return Err(NodeError::from_invalid_input("keep_count must be at least 1"));
    }
    let (name, task_node) = (format!("complete {plan:?} {keep_count:?}"), node.clone());
    let watched_location = Some(plan.location.clone());
    let task = async move {
        let (node, repository) = (task_node, open_repository(&plan.location).await?);
        let (cluster, (version, state)) = (get_cluster_id(&node).await?, encode_cluster_state(&node).await?);
        repository.write_cluster_state(cluster, version, state.clone()).await?;
        let summary = repository.complete_backup(cluster, plan.backup, plan.shard_count, state).await?;
        let BackupSummary { household_count, missed_shards, damaged_households: mut skipped_households, .. } = summary;
        tracing::info!(backup = plan.backup, household_count, ?missed_shards, "completed a backup");
        complete_archive_start(&node, &repository, &plan).await?;
        if let Some(keep_count) = keep_count {
            // The backups of later commands are not this one's to delete.
            homestate_backup::prune_backups(&repository, cluster, keep_count, plan.backup).await?;
            // They suspend pruning, which the operator must notice.
            skipped_households.extend(homestate_backup::list_unrestored_households(&repository).await?);
        }
        Ok(BackupProgress { household_count, missed_shards, skipped_households, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

pub async fn prune_backups(
    State(node): State<Arc<Node>>,
    JsonBody(body): JsonBody<PruneBackups>,
) -> NodeResult<Json<BackupProgress>> {
    if body.keep_count == 0 {
        return Err(NodeError::from_invalid_input("keep_count must be at least 1"));
    }
    let (name, task_node) = (format!("prune {body:?}"), node.clone());
    let watched_location = Some(body.location.clone());
    let task = async move {
        let (repository, cluster) = (open_repository(&body.location).await?, get_cluster_id(&task_node).await?);
        homestate_backup::prune_verified_backups(
            &repository,
            cluster,
            body.keep_count,
            &task_node.config.data_directory,
        )
        .await?;
        Ok(BackupProgress::default())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

pub async fn list_backups(JsonBody(body): JsonBody<BackupLocation>) -> NodeResult<Json<BackupList>> {
    let repository = open_responsive_repository(&body.location).await?;
    let (backups, mut shard_count) = (repository.list_backup_ids().await?, repository.count_shards().await?);
    if let Ok((summary, _)) = repository.read_restore_summary(ReplayOptions { backup: None, allows_gaps: true }).await {
        shard_count = shard_count.max(summary.shard_count);
    }
    Ok(Json(BackupList { backups, shard_count }))
}

pub async fn verify_shard(
    State(node): State<Arc<Node>>,
    JsonBody(body): JsonBody<VerifyShard>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("verify {body:?}"), node.clone());
    let watched_location = Some(body.location.clone());
    let task = async move {
        let (node, repository) = (task_node, open_repository(&body.location).await?);
        if body.shard == 0 {
            repository.read_restore_summary(ReplayOptions { backup: body.backup, allows_gaps: false }).await?;
            repository.read_owner().await?;
        }
        check_backup_residency(&node, &repository, body.shard).await?;
        let cluster = get_cluster_archive(&node);
        let is_archive = match &cluster.setting {
            Some(setting) => {
                !setting.phase.is_drill() && is_same_location(&repository, &body.location, &setting.location).await
            }
            None => false,
        };
        let replica = is_archive.then_some(&node.storage);
        let report =
            homestate_backup::verify_shard(&repository, body.shard, body.backup, replica, &node.config.data_directory)
                .await?;
        let lineage_id =
            body.lineage_id.unwrap_or(if is_archive { cluster.lineage_id } else { get_first_lineage_id(&node) });
        let (register, _) =
            read_restorable_register(&repository, &body.location, lineage_id, body.known_archive.as_ref()).await?;
        let cause = register.require_restorable(lineage_id).err().map(|refusal| refusal.to_string());
        let snapshot_count = if report.is_continuous && cause.is_none() { 0 } else { report.household_count };
        let new_lineage_cause = cause.filter(|_| body.shard == 0);
        // Any other location is expected to need a new lineage.
        let gaps = Vec::from_iter(new_lineage_cause.clone().filter(|_| is_archive && cluster.get_running().is_some()));
        Ok(BackupProgress {
            household_count: report.household_count,
            snapshot_count,
            gaps,
            new_lineage_cause,
            ..BackupProgress::default()
        })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// The route runs at the shard's leader, which knows how much was archived.
pub async fn verify_led_shard(node: State<Arc<Node>>, body: JsonBody<VerifyShard>) -> NodeResult<Json<BackupProgress>> {
    verify_shard(node, body).await
}
