//! The handlers that show, start, stop and move the archive.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, State},
    http::HeaderMap,
};
use homestate_backup::{
    ArchiveState, RegisterRefusal, Repository,
    procedures::{self, is_archive_location},
};
use homestate_consensus::{CommandId, ShardId};
use tokio::time::timeout;

use super::{Done, backup_schedule, backup_types::*, command::begin_archive_command};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, NodeArchive, abandon_effects, complete_lineage, confirm_register, decode_lineage_id,
        end_outdated_session, get_cluster_archive, get_running_archive, has_lineage_record, has_sealed_directory,
        insert_lineage_record, is_same_location, may_lack_enrollments, open_repository, read_archive_setting,
        record_unswept_shards, record_webhook_secrets, set_sealed_directory, try_confirm_map, watch_location,
    },
    http::JsonBody,
};

/// An archive that is silent for this long counts as unreachable. It is within one attempt of a client.
const REACHABILITY_TIMEOUT: Duration = Duration::from_secs(6);
/// A waiver is the remedy for a silent archive, so it waits only briefly for that.
const WAIVER_READ_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn get_archive_status(State(node): State<Arc<Node>>) -> NodeResult<Json<ArchiveStatus>> {
    let is_confirmed = try_confirm_map(&node).await;
    let setting = node.get_archive_setting();
    let phase = setting.as_ref().map(|setting| setting.phase);
    Ok(Json(ArchiveStatus {
        is_confirmed,
        last_archive_id: setting.as_ref().map(|setting| setting.id),
        location: setting.filter(|setting| setting.phase.is_archiving()).map(|setting| setting.location),
        restoring: phase.is_some_and(ArchivePhase::is_restoring),
        replaced: phase == Some(ArchivePhase::Replaced),
        drill: phase.is_some_and(ArchivePhase::is_drill),
        has_sealed_directory: has_sealed_directory(&node),
        may_lack_enrollments: may_lack_enrollments(&node),
        schedule: backup_schedule::get_schedule(&node),
        scheduled_runs: backup_schedule::get_runs(&node),
    }))
}

/// Returns the id of the archive that a backup to `repository` continues, starts or moves there. `None` is a passive backup.
pub(super) async fn select_backup_archive(
    node: &Node,
    headers: &HeaderMap,
    repository: &Repository,
    request: &StartBackup,
) -> NodeResult<Option<u64>> {
    read_archive_setting(node).await;
    let (cluster, mut location) = (get_cluster_archive(node), &request.location);
    if !matches!(cluster.check_not_final(), Err(RegisterRefusal::Replaced)) {
        cluster.check_changeable()?;
    }
    let running = cluster.get_running();
    if let Some(setting) = running
        && is_same_location(repository, location, &setting.location).await
    {
        location = if request.move_archive { location } else { &setting.location };
        let remedy = "if the archive is lost for good, run `cluster stop-archive --new-lineage` first";
        repository
            .check_mounted()
            .await
            .map_err(|error| NodeError::from_invalid_input(format!("{error}; {remedy}")))?;
    }
    // A backup that changes no archive needs no metadata group.
    if let Some(setting) = running.filter(|_| !request.move_archive) {
        if setting.has_location(location) && !has_lineage_record(node) {
            confirm_register(node, repository, setting).await?;
        }
        let register = repository.read_register().await?;
        if setting.has_location(location) && is_archive_location(&cluster, &register) {
            return Ok(Some(setting.id));
        }
        if register.get_open().is_none() && !setting.has_location(location) {
            return Ok(repository.acquire_ownership(cluster.cluster_id).await.map(|()| None)?);
        }
    }
    let host = NodeArchive::new(node, Some(begin_archive_command(node, headers).await?));
    if cluster.setting.is_none() {
        // Emptied disks have lost a later lineage, which the cluster directory still has.
        insert_lineage_record(node, request.lineage_id.unwrap_or(cluster.lineage_id)).await?;
    }
    record_webhook_secrets(node).await?;
    if !request.move_archive {
        return procedures::begin_backup(&host, location).await;
    }
    check_archive_reachable(node).await?;
    procedures::move_archive(&host, location).await.map(Some)
}

/// Fails unless the cluster can close its archive, if it has one.
pub(super) async fn check_archive_reachable(node: &Node) -> NodeResult<()> {
    let Some(setting) = get_running_archive(node) else { return Ok(()) };
    let opening = async {
        let repository = open_repository(&setting.location).await?;
        repository.check_mounted().await?;
        repository.is_archive_stopped(setting.id).await?;
        NodeResult::Ok(repository)
    };
    let cause = match timeout(REACHABILITY_TIMEOUT, opening).await {
        Ok(Ok(repository)) if !has_lineage_record(node) => {
            return confirm_register(node, &repository, &setting).await.map(drop);
        }
        Ok(Ok(_)) => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("it did not answer in {REACHABILITY_TIMEOUT:?}"),
    };
    Err(NodeError::Conflict(format!(
        "the archive at {} is unreachable ({cause}), so a restore from there may have replaced this cluster; make it \
         reachable, or continue without it by --new-lineage",
        setting.location
    )))
}

pub async fn stop_archive(State(node): State<Arc<Node>>, headers: HeaderMap) -> NodeResult<Json<ArchiveStopped>> {
    let host = NodeArchive::new(&node, Some(begin_archive_command(&node, &headers).await?));
    let location = node.get_archive_setting().map(|setting| setting.location);
    check_archive_reachable(&node).await?;
    procedures::stop_archive(&host).await?;
    Ok(Json(ArchiveStopped { location, marked: true }))
}

pub async fn abandon_archive(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    JsonBody(lineage): JsonBody<NewLineage>,
) -> NodeResult<Json<ArchiveStopped>> {
    node.check_no_awaited_restore()?;
    let host = NodeArchive::new(&node, Some(begin_archive_command(&node, &headers).await?));
    let location = node.get_archive_setting().map(|setting| setting.location);
    // It only shows the operator a claim that the cluster has not read yet.
    let _ = timeout(WAIVER_READ_TIMEOUT, procedures::follow_register(&host)).await;
    procedures::abandon_archive(&host, &lineage).await?;
    Ok(Json(ArchiveStopped { location, marked: false }))
}

/// The shard's leader does the same by itself if it has archived. The step also covers the other shards, and tells the
/// client that later effects are not affected.
pub async fn abandon_shard_effects(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(lineage): JsonBody<NewLineage>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("abandon {shard} {}", lineage.id), node.clone());
    let task = async move {
        let node = &task_node;
        if decode_lineage_id(node, &node.settings.read_cluster_map().await?.records) != lineage.id {
            return Err(NodeError::Conflict("another command has begun a lineage".to_owned()));
        }
        abandon_effects(node, shard, || true).await?;
        end_outdated_session(node, shard).await.map(|()| BackupProgress::default())
    };
    node.backup_tasks.poll_progress(name, task).await
}

pub async fn complete_abandonment(
    State(node): State<Arc<Node>>,
    JsonBody(CompleteAbandonment { id, stalled_shards, .. }): JsonBody<CompleteAbandonment>,
) -> NodeResult<Json<Done>> {
    if decode_lineage_id(&node, &node.consensus.get_cluster_map().records) == id {
        record_unswept_shards(&node, &stalled_shards).await?;
    }
    complete_lineage(&node, Some(id)).await.map(|()| Json(Done {}))
}

pub async fn put_sealed_directory(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(sealed): JsonBody<SealedDirectory>,
) -> NodeResult<Json<Done>> {
    set_sealed_directory(&node, command, &sealed).await.map(|()| Json(Done {}))
}

pub async fn archive_settings(State(node): State<Arc<Node>>) -> NodeResult<Json<Done>> {
    node.archive_setting_change(async { Ok(()) }).await.map(|()| Json(Done {}))
}

/// Activates the archive of `plan` if every shard is uploaded. Otherwise the missing ones upload themselves.
pub(super) async fn complete_archive_start(node: &Node, repository: &Repository, plan: &BackupPlan) -> NodeResult<()> {
    let Some(setting) = super::backup::require_archive(node, plan).await? else { return Ok(()) };
    let is_prepared = confirm_register(node, repository, &setting).await?.state == ArchiveState::Prepared;
    if is_prepared || setting.phase != ArchivePhase::Running {
        let host = NodeArchive::new(node, None);
        let cluster = watch_location(Some(setting.location), procedures::follow_register(&host)).await?;
        if let Some(setting) = cluster.setting.filter(|setting| setting.phase == ArchivePhase::Starting) {
            node.set_archive_phase(setting, ArchivePhase::Running).await?;
        }
    }
    Ok(())
}
