//! The handlers that recreate a shard which has lost its quorum, and restore it from its replica and the archive.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use homestate_backup::{
    ArchiveState, RegisterRefusal, ReplayOptions, Repository, RestoreReport, SourceKind,
    procedures::{self, ArchiveHost, is_archive_location},
    restore_from_replica,
};
use homestate_consensus::{ClusterChange, ShardId};
use homestate_storage::{ShardChange, ShardPhase};

use super::{
    ClientLease, Done, METADATA_SHARD,
    archive::check_archive_reachable,
    backup_types::*,
    restore::resume_shard,
    restore_losses::{record_losses, tolerate_gap},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchiveSetting, NodeArchive, NodeShard, decode_lineage_id, get_cluster_id, get_running_archive, join_lineage,
        open_repository, open_responsive_repository, read_stored_state, recover_cluster_id, recover_settings,
        watch_location,
    },
    http::JsonBody,
    state_machine::Entry,
};

pub async fn recreate_group(
    State(node): State<Arc<Node>>,
    JsonBody(RecreateGroup { shard }): JsonBody<RecreateGroup>,
) -> NodeResult<Json<Done>> {
    require_stalled_shard(&node, shard).await?;
    let replicas = node.consensus.get_node_report().await?.replicas;
    if shard != METADATA_SHARD && replicas.iter().all(|replica| replica.shard != shard || replica.is_witness) {
        let map = node.consensus.get_cluster_map();
        map.check_node_allowed(map.get_placements().get_rule(shard), shard, node.get_id())?;
        let result = set_backup_required(&node, shard, true).await;
        // `cluster restore` recreates the metadata group first, but the API does not require that order.
        if !require_stalled_shard(&node, shard).await?.contains(&METADATA_SHARD) {
            result?;
        }
    }
    let (first_entry, lease) = (Entry::ChangeShard(ShardChange::RollBack).encode(), ClientLease::get_current());
    node.consensus.recreate_group(shard, first_entry, move || lease.has_expired()).await?;
    Ok(Json(Done {}))
}

/// Returns all stalled shards. Fails unless they include `shard`.
async fn require_stalled_shard(node: &Node, shard: ShardId) -> NodeResult<Vec<ShardId>> {
    let stalled_shards = node.consensus.get_cluster_status().await?.stalled_shards;
    if !stalled_shards.contains(&shard) {
        return Err(NodeError::Conflict(format!("shard {shard} has a quorum, so it needs no restore")));
    }
    Ok(stalled_shards)
}

/// The cluster map has this record while the shard's replica may be empty or partly replaced.
fn format_backup_required_key(shard: ShardId) -> String {
    format!("backup_required/{shard}")
}

async fn set_backup_required(node: &Node, shard: ShardId, is_required: bool) -> NodeResult<()> {
    let key = format_backup_required_key(shard);
    if node.settings.read_cluster_map().await?.records.contains_key(&key) != is_required {
        node.consensus.change_cluster(ClusterChange::SetRecord { key, value: is_required.then(Vec::new) }).await?;
    }
    Ok(())
}

/// Fails unless `repository` is this cluster's, and the cluster map has its shards. Returns the gap that was allowed.
async fn check_recovery_location(
    node: &Node,
    repository: &Repository,
    allows_gaps: bool,
) -> NodeResult<Option<String>> {
    let (cluster, known_count) = (get_cluster_id(node).await?, node.settings.read_cluster_map().await?.shard_count);
    // The new generation would fence the shard of the cluster that has the location now.
    repository.check_ownership(cluster).await?;
    let shard_count = repository.count_shards().await?;
    if shard_count <= known_count {
        return Ok(None);
    }
    let gap = format!("the location has {shard_count} shards, and the surviving nodes know {known_count}");
    tolerate_gap(gap, "empty every disk and restore the whole cluster", allows_gaps).map(Some)
}

/// Nodes that have formed a new cluster on empty disks have no stalled shard, and lack the location's households.
pub async fn check_location_owner(
    State(node): State<Arc<Node>>,
    JsonBody(BackupLocation { location }): JsonBody<BackupLocation>,
) -> NodeResult<Json<BackupProgress>> {
    open_responsive_repository(&location).await?.check_ownership(get_cluster_id(&node).await?).await?;
    Ok(Json(BackupProgress { done: true, ..BackupProgress::default() }))
}

/// Returns the archive in which recovered shards continue. The cluster map may be that of a survivor that missed a
/// start, a stop, a move or a waiver, so it first follows the registers.
async fn reconcile_archive(node: &Node, body: &RecoverShard) -> NodeResult<Option<ArchiveSetting>> {
    let (host, mut known) = (NodeArchive::new(node, None), Vec::from_iter(body.known_archive.clone()));
    if let Some(location) = &body.location {
        recover_cluster_id(node, location).await?;
        known.extend(adopt_missed_archive(node, &host, location, body).await?);
    }
    node.settings.read_cluster_map().await?;
    check_archive_reachable(node).await?;
    let cluster = procedures::follow_register(&host).await?;
    let build_refusal = |cause: String| {
        NodeError::Conflict(format!(
            "{cause}; name the cluster's archive with --location, or continue without it by --new-lineage"
        ))
    };
    if cluster.check_not_final() == Err(RegisterRefusal::Replaced) {
        return Err(RegisterRefusal::Replaced.into());
    }
    if body.lineage_id.is_some_and(|lineage_id| lineage_id != cluster.lineage_id) {
        return Err(build_refusal("the surviving nodes have missed a --new-lineage command".to_owned()));
    }
    let last_id = cluster.setting.as_ref().map(|setting| setting.id);
    if let Some(missed) = known.iter().find(|known| Some(known.id) > last_id) {
        return Err(build_refusal(format!("the surviving nodes do not know of the archive at {}", missed.location)));
    }
    match (cluster.get_running(), &body.location) {
        (Some(setting), Some(location)) if !is_archive_location(&cluster, &host.read_register(location).await?) => {
            Err(build_refusal(format!("the location may lack changes that the archive at {} has", setting.location)))
        }
        (None, None) if !body.replica_only => Err(NodeError::Conflict(
            "the surviving nodes know of no running archive; name the cluster's last location with --location, or use \
             the replicas alone with --no-archive"
                .to_owned(),
        )),
        (running, _) => Ok(running.cloned()),
    }
}

/// Continues an archive at `location` that the cluster map lacks. Otherwise it returns the archive that was running at
/// the last backup there.
async fn adopt_missed_archive(
    node: &Node,
    host: &NodeArchive<'_>,
    location: &str,
    body: &RecoverShard,
) -> NodeResult<Option<ArchiveRecord>> {
    let repository = open_repository(location).await?;
    let (register, mut cluster) = (repository.read_register().await?, host.read_cluster().await?);
    repository.check_ownership(cluster.cluster_id).await?;
    let lineage_id = body.lineage_id.unwrap_or(cluster.lineage_id);
    let state = read_stored_state(&repository, body.allow_gaps).await?.map(|(_, state)| state);
    let last_id = cluster.setting.as_ref().map(|setting| setting.id);
    let missed = register.get_current().filter(|record| {
        (record.cluster_id, record.lineage_id) == (cluster.cluster_id, lineage_id) && Some(record.archive_id) > last_id
    });
    match missed {
        Some(record) if record.home == register.home => {
            if cluster.lineage_id != lineage_id {
                join_lineage(node, lineage_id, &state.map(|state| state.records).unwrap_or_default()).await?;
                cluster = host.read_cluster().await?;
            }
            let setting = procedures::adopt_record(&cluster, record, location)?;
            if cluster.setting.as_ref().is_none_or(|current| current.id < setting.id) {
                host.replace_setting(cluster.setting.as_ref(), setting).await?;
            }
            Ok(None)
        }
        Some(record) if record.state != ArchiveState::Closed => Err(RegisterRefusal::Copy(record.home.clone()).into()),
        _ => {
            let state = state.filter(|state| decode_lineage_id(node, &state.records) == lineage_id);
            let stored =
                state.and_then(|state| state.get_archive_setting()).filter(|stored| stored.phase.is_archiving());
            Ok(stored.map(|stored| ArchiveRecord { id: stored.id, location: stored.location, has_register: true }))
        }
    }
}

async fn recover_map(node: &Node, archive: Option<&ArchiveSetting>, body: &RecoverShard) -> NodeResult<()> {
    let RecoverShard { location, provisioning_token_hash, allow_gaps, .. } = body;
    recover_settings(node, archive, location.as_ref(), provisioning_token_hash.as_ref(), *allow_gaps).await
}

/// Does for the cluster map what [`recover_shard`] does, if the metadata group was the only one to be recreated.
pub async fn recover_metadata(
    State(node): State<Arc<Node>>,
    JsonBody(body): JsonBody<RecoverShard>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("recover metadata {body:?}"), node.clone());
    let watched_location = body.location.clone().or_else(|| Some(get_running_archive(&node)?.location));
    let task = async move {
        let node = &task_node;
        let archive = reconcile_archive(node, &body).await?;
        let recovery = async {
            let mut gap = None;
            if let Some(location) = archive.as_ref().map(|archive| &archive.location).or(body.location.as_ref()) {
                gap = check_recovery_location(node, &open_repository(location).await?, body.allow_gaps).await?;
            }
            recover_map(node, archive.as_ref(), &body).await.map(|()| gap)
        };
        let gap = watch_archive(node, archive.as_ref(), recovery).await?;
        Ok(BackupProgress { gaps: Vec::from_iter(gap), ..BackupProgress::default() })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// Restores the households of a recreated shard from `source`, or else from its replica alone.
async fn recover_households(
    node: &Node,
    target: &NodeShard,
    shard: ShardId,
    source: Option<(&String, SourceKind)>,
    options: ReplayOptions,
) -> NodeResult<RestoreReport> {
    target.record_recovery_term().await?;
    let (map, mut gaps) = (node.settings.read_cluster_map().await?, Vec::new());
    let mut report = if let Some((location, kind)) = source {
        let repository = open_repository(location).await?;
        gaps.extend(check_recovery_location(node, &repository, options.allows_gaps).await?);
        set_backup_required(node, shard, true).await?;
        homestate_backup::restore_shard(&repository, target, kind, options).await?
    } else {
        if map.records.contains_key(&format_backup_required_key(shard)) {
            let gap = format!("shard {shard} needs a backup, because it had no replica or its restore from one failed");
            gaps.push(tolerate_gap(gap, "name one with --location", options.allows_gaps)?);
        }
        restore_from_replica(target, options.allows_gaps).await?
    };
    report.gaps.append(&mut gaps);
    record_losses(node, shard, None, &report).await?;
    set_backup_required(node, shard, false).await.map(|()| report)
}

/// Does nothing unless the shard's group was recreated and its restore has not finished.
pub async fn recover_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(body): JsonBody<RecoverShard>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("recover {shard} {body:?}"), node.clone());
    let watched_location = body.location.clone().or_else(|| Some(get_running_archive(&node)?.location));
    let task = async move {
        let node = &task_node;
        let phase = node.storage.get_shard_status(shard).phase;
        if !matches!(phase, ShardPhase::RolledBack | ShardPhase::Restoring { is_rolled_back: true }) {
            let skipped_households = node.storage.list_unrestored_households(shard);
            return Ok(BackupProgress { skipped_households, ..BackupProgress::default() });
        }
        let archive = reconcile_archive(node, &body).await?;
        let target = NodeShard::acquire(node, shard).await?;
        let kind = if archive.is_some() { SourceKind::Archive } else { SourceKind::Passive };
        let options = ReplayOptions { backup: body.backup, allows_gaps: body.allow_gaps };
        let location = body.location.as_ref().or(archive.as_ref().map(|archive| &archive.location));
        let report =
            recover_households(node, &target, shard, location.map(|location| (location, kind)), options).await?;
        let resumption = async {
            recover_map(node, archive.as_ref(), &body).await?;
            resume_shard(node, &target, shard, archive.as_ref()).await
        };
        watch_archive(node, archive.as_ref(), resumption).await?;
        Ok(report.into())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// Runs `step`, and drops it once `archive` hangs, or is stopped or moved. The restore may be from another location.
async fn watch_archive<T>(
    node: &Node,
    archive: Option<&ArchiveSetting>,
    step: impl Future<Output = NodeResult<T>>,
) -> NodeResult<T> {
    let Some(archive) = archive else { return step.await };
    let is_current = |setting: ArchiveSetting| setting.id == archive.id && setting.phase.is_archiving();
    let end = async {
        let mut maps = node.consensus.watch_cluster_map();
        while node.get_archive_setting().is_some_and(is_current) && maps.changed().await.is_ok() {}
    };
    tokio::select! {
        result = watch_location(Some(archive.location.clone()), step) => result,
        () = end => Err(NodeError::from_unavailable("the archive was stopped or moved during the restore")),
    }
}
