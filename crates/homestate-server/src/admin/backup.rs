//! The handlers for backups and the archive. The client drives them, one request for each shard.
//!
//! A step can outlast any HTTP timeout, so it runs as a task. A repeated request joins the task,
//! and on another node starts the step again, which is harmless.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};
use futures::StreamExt;
use homestate_backup::{BackupError, BackupSummary, ReplayOptions, Repository};
use homestate_consensus::{Clock, ShardId, SystemClock};

use super::{
    backup_types::*,
    command::begin_archive_command,
    outdated_copies::{CopyScope, find_copy_gap},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, ArchiveSetting, NodeShard, open_repository, open_responsive_repository, try_write_stop_mark,
        watch_location,
    },
    http::JsonBody,
};

/// The households by which a cluster is recognized as the writer of backups that have no cluster id.
const LEGACY_SAMPLE_COUNT: usize = 32;
/// A store that is silent for this long is not the one that has just answered under another name.
pub(super) const LOCATION_COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn start_backup(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    JsonBody(StartBackup { location, full, move_archive }): JsonBody<StartBackup>,
) -> NodeResult<Json<BackupPlan>> {
    if move_archive {
        begin_archive_command(&node, &headers).await?;
    } else {
        node.check_cluster_not_replaced().await?;
    }
    let (repository, setting) = (open_responsive_repository(&location).await?, node.read_archive_setting().await);
    let previous = setting.clone();
    check_not_restoring(setting.as_ref())?;
    check_legacy_ownership(&node, &repository).await?;
    let (cluster, setting) =
        (node.get_cluster_id().await?, setting.filter(|setting| setting.phase != ArchivePhase::Stopped));
    let is_archive = match &setting {
        Some(setting) => is_archive_location(setting, &location, &repository).await?,
        None => false,
    };
    if is_archive && let Err(error) = repository.check_mounted().await {
        let remedy = "if the archive is lost for good, run `cluster stop-archive` first";
        return Err(NodeError::from_invalid_input(format!("{error}; {remedy}")));
    }
    match is_archive {
        true => _ = repository.renew_ownership(cluster).await?,
        false => repository.acquire_ownership(cluster).await?,
    }
    node.record_replacement_from(&repository).await?;
    match move_archive {
        true => node.dismiss_replacements().await?,
        false => node.check_cluster_not_replaced().await?,
    }
    repository.delete_restore_location(cluster).await?;
    let backup = repository.allocate_backup_id(SystemClock.get_wall_time_ms()).await?;
    // The previous name of the location may be about to disappear.
    let is_renamed =
        move_archive && setting.as_ref().is_some_and(|setting| !is_same_name(&setting.location, &location));
    let archive = match setting {
        // A stop that failed after its mark is completed, and a new archive starts.
        Some(setting) if is_archive && !is_renamed && !repository.is_archive_stopped(setting.id).await? => {
            Some(setting.id)
        }
        Some(_) if !is_archive && !move_archive => None,
        _ => Some(replace_archive(&node, &headers, previous, &location, ArchivePhase::Starting).await?),
    };
    let shard_count = node.consensus.get_cluster_map().shard_count;
    if let Some(archive_id) = archive {
        repository.write_archive_summary(cluster, archive_id, shard_count, node.encode_cluster_state()?).await?;
    }
    Ok(Json(BackupPlan { location, backup, shard_count, archive, full, ..BackupPlan::default() }))
}

/// Starts an archive at `location`, which the location of the `previous` one names, and returns its id.
pub(super) async fn replace_archive(
    node: &Node,
    headers: &HeaderMap,
    previous: Option<ArchiveSetting>,
    location: &str,
    phase: ArchivePhase,
) -> NodeResult<u64> {
    let (command, _) = begin_archive_command(node, headers).await?;
    if let Some(previous) = &previous {
        if previous.phase != ArchivePhase::Stopped {
            node.prepare_archive_stop(previous, Some(location)).await?;
        } else if !is_same_name(&previous.location, location) {
            try_write_stop_mark(previous, Some(location)).await;
        }
        // No backup has recorded the location of a restore, or of release fd4c218.
        if previous.phase != ArchivePhase::Restoring && !is_same_name(&previous.location, location) {
            node.record_backup_location(&previous.location).await;
        }
    }
    node.create_archive(command, previous.map(|previous| previous.id), location.to_owned(), phase).await
}

pub(super) fn check_not_restoring(setting: Option<&ArchiveSetting>) -> NodeResult<()> {
    match setting.filter(|setting| setting.phase == ArchivePhase::Restoring) {
        Some(ArchiveSetting { location, .. }) => Err(NodeError::Conflict(format!(
            "the restore from {location} has not finished; if it was interrupted, run `cluster restore` again"
        ))),
        None => Ok(()),
    }
}

fn is_same_name(location: &str, other: &str) -> bool {
    location.trim_end_matches('/') == other.trim_end_matches('/')
}

pub(super) async fn is_archive_location(
    setting: &ArchiveSetting,
    location: &str,
    repository: &Repository,
) -> NodeResult<bool> {
    if is_same_name(&setting.location, location) {
        return Ok(true);
    }
    let opening = tokio::time::timeout(LOCATION_COMPARISON_TIMEOUT, open_repository(&setting.location));
    let Ok(Ok(archive_repository)) = opening.await else { return Ok(false) };
    Ok(repository.is_same_location(&archive_repository, LOCATION_COMPARISON_TIMEOUT).await?)
}

/// Backups of format version 1 name no cluster. They are this one's if it has, or has deleted, at least half of their
/// households.
async fn check_legacy_ownership(node: &Arc<Node>, repository: &Repository) -> NodeResult<()> {
    let households = repository.sample_legacy_households(LEGACY_SAMPLE_COUNT).await?;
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
        require_archive(&task_node, &plan).await?;
        let uploaded_bytes = repository.back_up_shard(&target, plan.backup, plan.archive, plan.full).await?;
        Ok(BackupProgress { uploaded_bytes, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// Returns the setting of the plan's archive, if it has one. Fails if that was stopped or replaced.
pub(super) async fn require_archive(node: &Node, plan: &BackupPlan) -> NodeResult<Option<ArchiveSetting>> {
    let Some(id) = plan.archive else { return Ok(None) };
    let setting = match node.get_archive_setting().filter(|setting| setting.id >= id) {
        None => node.read_archive_setting().await,
        current => current,
    };
    let setting = setting.filter(|setting| setting.id == id && setting.phase != ArchivePhase::Stopped);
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
        let is_new_location = !node.list_backup_locations().contains(&plan.location);
        node.record_backup_location(&plan.location).await;
        if is_new_location && plan.archive.is_none() {
            // The survivor of a shard restore may have missed the record.
            node.archive_setting_change(async { Ok(()) }).await?;
        }
        let (cluster, (version, state)) = (node.get_cluster_id().await?, node.encode_cluster_state()?);
        repository.write_cluster_state(cluster, version, state.clone()).await?;
        let summary = repository.complete_backup(cluster, plan.backup, plan.shard_count, state).await?;
        let BackupSummary { household_count, missed_shards, damaged_households: mut skipped_households, .. } = summary;
        tracing::info!(backup = plan.backup, household_count, ?missed_shards, "completed a backup");
        let setting = require_archive(&node, &plan).await?;
        if let Some(setting) = setting.filter(|setting| setting.phase == ArchivePhase::Starting) {
            node.set_archive_phase(setting, ArchivePhase::Running).await?;
        }
        if let Some(keep_count) = keep_count {
            // The backups of later commands are not this one's to delete.
            repository.prune_backups(cluster, keep_count, plan.backup).await?;
            // They suspend pruning, which the operator must notice.
            skipped_households.extend(repository.list_unrestored_households().await?);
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
        let (repository, cluster) = (open_repository(&body.location).await?, task_node.get_cluster_id().await?);
        repository.prune_verified_backups(cluster, body.keep_count, &task_node.config.data_directory).await?;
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
        // A copy is compared with the archive's location, not with the shard.
        let is_archive = match node.get_archive_setting() {
            Some(setting) if setting.location == body.location => true,
            // The opening bounds the threads that a hung directory takes.
            Some(ArchiveSetting { location, .. }) => {
                matches!(tokio::time::timeout(LOCATION_COMPARISON_TIMEOUT, open_repository(&location)).await, Ok(Ok(_)))
                    && repository.has_name(&location, LOCATION_COMPARISON_TIMEOUT).await
            }
            None => false,
        };
        let replica = is_archive.then_some(&node.storage);
        let report = repository.verify_shard(body.shard, body.backup, replica, &node.config.data_directory).await?;
        let snapshot_count = if report.is_continuous { 0 } else { report.household_count };
        let mut gaps = Vec::new();
        if body.shard == 0 {
            let is_restoring = check_not_restoring(node.get_archive_setting().as_ref()).is_err();
            let scope = if is_restoring { CopyScope::Cluster } else { CopyScope::Verification };
            gaps.extend(
                find_copy_gap(&node, &body.location, scope, body.known_archive).await?.map(|gap| gap.description),
            );
        }
        Ok(BackupProgress {
            household_count: report.household_count,
            snapshot_count,
            gaps,
            ..BackupProgress::default()
        })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// The route runs at the shard's leader, which knows how much was archived.
pub async fn verify_led_shard(node: State<Arc<Node>>, body: JsonBody<VerifyShard>) -> NodeResult<Json<BackupProgress>> {
    verify_shard(node, body).await
}

pub async fn get_archive_status(State(node): State<Arc<Node>>) -> NodeResult<Json<ArchiveStatus>> {
    let setting = node.read_archive_setting().await;
    let last_archive_id = setting.as_ref().map(|setting| setting.id);
    let setting = setting.filter(|setting| setting.phase != ArchivePhase::Stopped);
    let restoring = setting.as_ref().is_some_and(|setting| setting.phase == ArchivePhase::Restoring);
    Ok(Json(ArchiveStatus { location: setting.map(|setting| setting.location), restoring, last_archive_id }))
}

pub async fn stop_archive(State(node): State<Arc<Node>>, headers: HeaderMap) -> NodeResult<Json<ArchiveStopped>> {
    let (_, Some(setting)) = begin_archive_command(&node, &headers).await? else {
        return Ok(Json(ArchiveStopped::default()));
    };
    check_not_restoring(Some(&setting))?;
    node.dismiss_replacements().await?;
    Ok(Json(ArchiveStopped { location: Some(setting.location.clone()), marked: node.stop_archive(setting).await? }))
}
