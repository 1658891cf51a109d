//! The handlers that restore a cluster, a shard or a household. As in
//! [`super::backup`], each step runs as a task and may be repeated.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};
use futures::{StreamExt, TryStreamExt};
use homestate_backup::{ClusterId, ReplayOptions, Repository, RestoreReport, finish_restore, restore_from_replica};
use homestate_consensus::{ClusterChange, ShardId};
use homestate_core::{
    HouseholdId,
    membership::{self, directory::is_directory},
    system,
};
use homestate_storage::{ShardChange, ShardPhase};

use super::{
    ClientLease, Done, METADATA_SHARD,
    backup::{is_archive_location, replace_archive, require_archive},
    backup_types::*,
    external_ids::EXTERNAL_ID_CONCURRENCY,
    other_locations::{OtherLocations, adopt_missed_archive, has_archived_elsewhere, has_running_archive},
    outdated_copies::{CopyScope, check_copy_current, find_copy_gap, find_replica_gap},
    restore_losses::{record_gap, record_replica_gaps, tolerate_gap},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, ArchiveSetting, ClusterState, LEASE_DURATION, NodeShard, PING_TIMEOUT, check_archive_unchanged,
        decode_backup_locations, open_repository, open_responsive_repository, watch_location,
    },
    http::JsonBody,
    settings::BACKED_UP_RECORDS,
    state_machine::Entry,
};

/// Gives the cluster the backup's shards and, for a whole restore, the location and the settings that it lacks.
pub async fn start_restore(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<StartRestore>,
) -> NodeResult<Json<BackupPlan>> {
    let StartRestore { location, backup, household, allow_gaps, take_over, known_archive } = request;
    let repository = open_responsive_repository(&location).await?;
    let (summary, gaps) = repository.read_restore_summary(ReplayOptions { backup, allows_gaps: allow_gaps }).await?;
    let ClusterState { initial_shard_count, records } = system::decode_value(&summary.cluster_state)?;
    if initial_shard_count != node.config.cluster.initial_shard_count {
        return Err(NodeError::Conflict(format!(
            "the backup needs a cluster whose initial_shard_count is {initial_shard_count}; this one has {}",
            node.config.cluster.initial_shard_count
        )));
    }
    let shard_count = summary.shard_count;
    let (cluster, setting) = (node.get_cluster_id().await?, node.read_archive_setting().await);
    let (previous, previous_id) = (setting.clone(), setting.as_ref().map(|setting| setting.id));
    let setting = setting.filter(|setting| setting.phase != ArchivePhase::Stopped);
    let ownership @ (_, mut owner) = repository.read_owner().await?;
    let mut replaced_cluster = owner.filter(|owner| *owner != cluster);
    // A restore that failed has taken the ownership. If the archive has left since, the restore begins again.
    if owner == Some(cluster)
        && household.is_none()
        && let Some(writer) = repository.find_other_writer(cluster, 0..shard_count).await?
    {
        replaced_cluster = Some(writer);
        match &setting {
            Some(setting) if is_archive_location(setting, &location, &repository).await? => {}
            _ => owner = Some(writer),
        }
    }
    let (mut copy_gap, mut other_locations) = (None, OtherLocations::default());
    // The replaced cluster may have continued since the last attempt.
    let is_repeated = match replaced_cluster {
        Some(replaced) if owner == Some(cluster) => has_archived_elsewhere(&repository, replaced).await?,
        _ => false,
    };
    if (owner != Some(cluster) || is_repeated) && household.is_none() {
        let open_others = async {
            let stored_locations = decode_backup_locations(&records)?;
            let others =
                OtherLocations::open(&node, &location, known_archive.clone(), stored_locations, is_repeated).await?;
            others.check_cluster_stopped(cluster).await.map(|()| others)
        };
        let (others, replaceability, gap) = tokio::join!(
            open_others,
            check_replaceable(&repository, cluster, owner.filter(|_| !is_repeated), take_over),
            find_copy_gap(&node, &location, CopyScope::Cluster, known_archive.clone())
        );
        copy_gap = replaceability.and(gap)?;
        if copy_gap.is_none() || allow_gaps {
            other_locations = others?;
        }
    }
    // Every refusal precedes the stop mark of an accepted gap.
    if household.is_none() && owner != Some(cluster) && (copy_gap.is_none() || allow_gaps) {
        node.succeed_cluster(&records).await?;
    }
    if let Some(gap) = copy_gap {
        gap.accept_loss(&node, allow_gaps).await?;
    }
    let own_archive =
        previous.clone().filter(|setting| setting.phase != ArchivePhase::Restoring).map(|setting| setting.location);
    let archive = match setting {
        _ if household.is_some() => None,
        Some(setting)
            if setting.phase == ArchivePhase::Restoring
                && is_archive_location(&setting, &location, &repository).await? =>
        {
            Some(setting.id)
        }
        _ if owner == Some(cluster) => {
            // Another copy of the request may have taken the ownership since the setting was read.
            node.read_cluster_map().await?;
            check_archive_unchanged(node.get_archive_setting(), previous_id)?;
            None
        }
        _ => Some(replace_archive(&node, &headers, previous, &location, ArchivePhase::Restoring).await?),
    };
    let map = node.consensus.get_cluster_map();
    if map.shard_count < shard_count {
        node.consensus.change_cluster(ClusterChange::SetShardCount(shard_count)).await?;
    }
    if archive.is_some() {
        if let Some(replaced_cluster) = replaced_cluster {
            // That cluster may have dismissed the marker of an earlier attempt.
            let replacement_id = repository.write_replacement(replaced_cluster).await?;
            other_locations
                .record_restore(&node, &location, replaced_cluster, replacement_id, own_archive.as_deref())
                .await?;
        }
        repository.take_ownership(cluster, ownership).await?;
        repository.delete_restore_location(cluster).await?;
        if let Some(replaced_cluster) = replaced_cluster.filter(|_| other_locations.is_second_location) {
            repository.mark_cluster_continued(replaced_cluster).await?;
        }
        tokio::time::sleep(LEASE_DURATION).await;
        node.raise_directive_generation(&records).await?;
        node.restore_outbox_pause(&records).await?;
        for (key, value) in records.into_iter().filter(|(key, _)| BACKED_UP_RECORDS.contains(&key.as_str())) {
            node.consensus.change_cluster(ClusterChange::InsertRecord { key, value }).await?;
        }
    }
    tracing::warn!(backup = summary.id, ?household, "the operator started a restore");
    let (is_backup_chosen, backup) = (backup.is_some(), summary.id);
    Ok(Json(BackupPlan {
        location,
        backup,
        shard_count,
        household,
        archive,
        full: false,
        is_backup_chosen,
        run_id: rand::random(),
        allow_gaps,
        gaps,
        // A cluster with an archive of its own needs no record, and its leaders may be of a release that refuses one.
        known_archive: known_archive.filter(|_| household.is_some() && previous_id.is_none()),
    }))
}

/// Fails unless `cluster` may take the location from `owner`.
async fn check_replaceable(
    repository: &Repository,
    cluster: ClusterId,
    owner: Option<ClusterId>,
    take_over: bool,
) -> NodeResult<()> {
    let Some(owner) = owner else { return Ok(()) };
    let has_running_archive = has_running_archive(repository).await?;
    let cause = if repository.is_former_owner(cluster).await? {
        // A restore changes no household that the cluster has, and the next backup would supersede the newer ones.
        "a restore has replaced this cluster, so its households may be older than the location's; empty every disk \
         before a restore, or continue with them by `cluster move-archive`"
    } else if take_over && !repository.read_losses(cluster, None).await?.gaps.is_empty() {
        // An earlier attempt has passed this check, and may have marked the running archive as stopped.
        return Ok(());
    } else if !has_running_archive && repository.ping_cluster(owner, PING_TIMEOUT).await? {
        "the cluster that wrote the location is running, and even --take-over would not stop its commits and webhooks, \
         because it has no archive there; stop that cluster, or restore from its archive"
    } else if has_running_archive && !take_over && repository.ping_cluster(owner, PING_TIMEOUT).await? {
        "the cluster that archives to the location is running, and a restore would stop its archive, webhooks and \
         grants; for a drill, restore from a copy of the location, and to replace that cluster, stop it or add \
         --take-over"
    } else {
        return Ok(());
    };
    Err(NodeError::Conflict(cause.to_owned()))
}

pub async fn check_shard_restore(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(body): JsonBody<CheckRestore>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("check {shard} {body:?}"), node.clone());
    let watched_location = Some(body.location.clone());
    let task = async move {
        let node = &task_node;
        if node.check_serving(shard).is_ok() && !list_user_households(node, shard).is_empty() {
            let (repository, cluster) =
                (open_responsive_repository(&body.location).await?, node.get_cluster_id().await?);
            repository
                .check_shard_restore(cluster, shard, body.backup, &node.storage, &node.config.data_directory)
                .await?;
        }
        Ok(BackupProgress::default())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

pub async fn restore_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("{} {shard} {plan:?}", format_restore_prefix(plan.household)), node.clone());
    let watched_location = Some(plan.location.clone());
    let task = async move {
        let (node, repository) = (task_node, open_repository(&plan.location).await?);
        if let Some(household) = plan.household.filter(|household| household.shard == shard) {
            // The deletion may wait for a session's first backup, which needs the shard's lock.
            node.wait_until_archived(household, 0).await;
        }
        let (target, setting) = (NodeShard::acquire(&node, shard).await?, require_archive(&node, &plan).await?);
        let options =
            ReplayOptions { backup: plan.is_backup_chosen.then_some(plan.backup), allows_gaps: plan.allow_gaps };
        let report = match (plan.household, &setting) {
            (Some(household), _) if household.shard != shard => RestoreReport::default(),
            (Some(household), _) => {
                node.check_household_id(household).and(node.check_serving(shard))?;
                if node.storage.get_household(household).is_none() {
                    let scope = CopyScope::Household(household);
                    check_copy_current(&node, &plan.location, scope, plan.known_archive, plan.allow_gaps).await?;
                }
                repository.restore_household(&target, household, options).await?
            }
            (None, Some(setting)) => {
                let report = repository.restore_shard(&target, options).await?;
                resume_shard(&node, &target, shard, Some(setting)).await.map(|()| report)?
            }
            (None, None) => {
                node.check_serving(shard)?;
                RestoreReport { existing_count: list_user_households(&node, shard).len() as u64, ..Default::default() }
            }
        };
        Ok(report.into())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

fn format_restore_prefix(household: Option<HouseholdId>) -> String {
    format!("restore {household:?}")
}

/// At the household's leader: ends the restores of `household` that are running or on their way.
pub(super) async fn cancel_household_restores(node: &Node, household: HouseholdId) {
    node.nonces.void_nonces(&format!("/v1/admin/shards/{}/restore", household.shard));
    node.backup_tasks.cancel_tasks(&format_restore_prefix(Some(household))).await;
}

/// Starts the archive of a restored shard, and only then lets it serve.
async fn resume_shard(
    node: &Node,
    target: &NodeShard,
    shard: ShardId,
    archive: Option<&ArchiveSetting>,
) -> NodeResult<()> {
    if node.storage.get_shard_status(shard).phase == ShardPhase::Serving {
        return Ok(());
    }
    if let Some(archive) = archive {
        open_repository(&archive.location).await?.back_up_shard(target, 0, Some(archive.id), false).await?;
    }
    Ok(finish_restore(target).await?)
}

/// Runs `step`, and drops it once `archive` hangs, or is stopped or moved. The restore may be from another location.
async fn watch_archive<T>(
    node: &Node,
    archive: Option<&ArchiveSetting>,
    step: impl Future<Output = NodeResult<T>>,
) -> NodeResult<T> {
    let Some(archive) = archive else { return step.await };
    let is_current = |setting: ArchiveSetting| setting.id == archive.id && setting.phase != ArchivePhase::Stopped;
    let end = async {
        let mut maps = node.consensus.watch_cluster_map();
        while node.get_archive_setting().is_some_and(is_current) && maps.changed().await.is_ok() {}
    };
    tokio::select! {
        result = watch_location(Some(archive.location.clone()), step) => result,
        () = end => Err(NodeError::from_unavailable("the archive was stopped or moved during the restore")),
    }
}

fn get_archive_location(node: &Node) -> Option<String> {
    node.get_archive_setting().filter(|setting| setting.phase != ArchivePhase::Stopped).map(|setting| setting.location)
}

fn list_user_households(node: &Node, shard: ShardId) -> Vec<HouseholdId> {
    node.storage.list_households(shard).into_iter().filter(|household| !is_directory(*household)).collect()
}

impl From<RestoreReport> for BackupProgress {
    fn from(report: RestoreReport) -> Self {
        let RestoreReport { restored_count, existing_count, snapshot_count, skipped_households, gaps } = report;
        Self {
            household_count: restored_count,
            existing_count,
            snapshot_count,
            skipped_households,
            gaps,
            ..Self::default()
        }
    }
}

/// A household's own record decides its external id. The directory's may be lost, released or in another shard.
pub async fn restore_external_ids(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("external ids {shard} {plan:?}"), node.clone());
    let task = async move {
        let node = &task_node;
        node.consensus.read_barrier(shard, node.require_led_term(shard)?).await?;
        let mut households = list_user_households(node, shard);
        households.retain(|household| plan.household.is_none_or(|selected| selected == *household));
        let reservations = futures::stream::iter(households).map(|household| async move {
            let record = node.read_replica(household, |log| membership::get_household(log))?;
            let Some(external_id) = record.and_then(|record| record.external_id) else { return Ok(None) };
            let mut owner = node.reserve_external_id(&external_id, household).await?;
            // A directory may have missed the release by a deleted household.
            while owner != household && !node.probe_household(owner).await? {
                node.release_external_id(&external_id, owner).await?;
                owner = node.reserve_external_id(&external_id, household).await?;
            }
            NodeResult::Ok((owner != household).then_some(household))
        });
        let conflicts: Vec<_> = reservations.buffered(EXTERNAL_ID_CONCURRENCY).try_collect().await?;
        Ok(BackupProgress { external_id_conflicts: conflicts.into_iter().flatten().collect(), ..Default::default() })
    };
    node.backup_tasks.poll_progress(name, task).await
}

pub async fn complete_restore(
    State(node): State<Arc<Node>>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<Done>> {
    if let Some(setting) = require_archive(&node, &plan).await? {
        node.set_archive_phase(setting, ArchivePhase::Running).await?;
    }
    Ok(Json(Done {}))
}

pub async fn recreate_group(
    State(node): State<Arc<Node>>,
    JsonBody(RecreateGroup { shard }): JsonBody<RecreateGroup>,
) -> NodeResult<Json<Done>> {
    require_stalled_shard(&node, shard).await?;
    let replicas = node.consensus.get_node_report().await?.replicas;
    if shard != METADATA_SHARD && replicas.iter().all(|replica| replica.shard != shard) {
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
    if node.read_cluster_map().await?.records.contains_key(&key) != is_required {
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
    let (cluster, known_count) = (node.get_cluster_id().await?, node.read_cluster_map().await?.shard_count);
    // The new generation would fence the shard of the cluster that has the location now.
    repository.check_ownership(cluster).await?;
    repository.check_mounted().await?;
    let shard_count = repository.count_shards().await?;
    if shard_count <= known_count {
        return Ok(None);
    }
    let gap = format!("the location has {shard_count} shards, and the surviving nodes know {known_count}");
    let gap = tolerate_gap(gap, "empty every disk and restore the whole cluster", allows_gaps)?;
    record_gap(repository, cluster, &gap).await.map(|()| Some(gap))
}

/// Nodes that have formed a new cluster on empty disks have no stalled shard, and lack the location's households.
pub async fn check_location_owner(
    State(node): State<Arc<Node>>,
    JsonBody(BackupLocation { location }): JsonBody<BackupLocation>,
) -> NodeResult<Json<BackupProgress>> {
    open_responsive_repository(&location).await?.check_ownership(node.get_cluster_id().await?).await?;
    Ok(Json(BackupProgress { done: true, ..BackupProgress::default() }))
}

/// A cluster map that missed the known archive continues it, for every shard: at `location` if it runs there.
async fn check_adopted_location(node: &Node, location: &str, body: &RecoverShard) -> NodeResult<()> {
    adopt_missed_archive(node, location, body.known_archive.as_ref()).await?;
    let last_id = node.read_archive_setting().await.map(|setting| setting.id);
    let Some(known) = body.known_archive.clone().filter(|known| Some(known.id) > last_id) else { return Ok(()) };
    check_copy_current(node, location, CopyScope::Metadata, Some(known), body.allow_gaps).await
}

/// Does for the cluster map what [`recover_shard`] does, if the metadata group was the only one to be recreated.
pub async fn recover_metadata(
    State(node): State<Arc<Node>>,
    JsonBody(body): JsonBody<RecoverShard>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("recover metadata {body:?}"), node.clone());
    let watched_location = body.location.clone().or_else(|| get_archive_location(&node));
    let task = async move {
        let node = &task_node;
        if let Some(location) = &body.location {
            node.recover_cluster_id(location).await?;
            check_adopted_location(node, location, &body).await?;
        }
        let archive = node.reconcile_archive_setting(body.location.as_deref()).await?;
        let Some(location) = archive.as_ref().map(|archive| &archive.location).or(body.location.as_ref()) else {
            return Ok(BackupProgress::default());
        };
        let recovery = async {
            let repository = open_repository(location).await?;
            let gap = check_recovery_location(node, &repository, body.allow_gaps).await?;
            node.recover_settings(&repository, body.allow_gaps).await.map(|()| gap)
        };
        let gap = watch_archive(node, archive.as_ref(), recovery).await?;
        Ok(BackupProgress { gaps: Vec::from_iter(gap), ..BackupProgress::default() })
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

/// Restores the households of a recreated shard from `location`, or else from its replica alone.
async fn recover_households(
    node: &Node,
    target: &NodeShard,
    shard: ShardId,
    location: Option<&String>,
    options: ReplayOptions,
) -> NodeResult<RestoreReport> {
    target.record_recovery_term().await?;
    let (map, mut gaps) = (node.read_cluster_map().await?, Vec::new());
    let mut report = if let Some(location) = location {
        let repository = open_repository(location).await?;
        gaps.extend(check_recovery_location(node, &repository, options.allows_gaps).await?);
        set_backup_required(node, shard, true).await?;
        repository.restore_shard(target, options).await?
    } else {
        if map.records.contains_key(&format_backup_required_key(shard)) {
            let gap = format!("shard {shard} needs a backup, because it had no replica or its restore from one failed");
            gaps.push(tolerate_gap(gap, "name one with --location", options.allows_gaps)?);
        } else if let Some(gap) = find_replica_gap(node, shard).await? {
            gaps.push(tolerate_gap(gap, "name that with --location", options.allows_gaps)?);
        }
        restore_from_replica(target, options.allows_gaps).await?
    };
    report.gaps.append(&mut gaps);
    if location.is_none() {
        record_replica_gaps(node, shard, &report.gaps).await?;
    }
    set_backup_required(node, shard, false).await.map(|()| report)
}

/// Does nothing unless the shard's group was recreated and its restore has not finished.
pub async fn recover_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(body): JsonBody<RecoverShard>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("recover {shard} {body:?}"), node.clone());
    let watched_location = body.location.clone().or_else(|| get_archive_location(&node));
    let task = async move {
        let node = &task_node;
        let phase = node.storage.get_shard_status(shard).phase;
        if !matches!(phase, ShardPhase::RolledBack | ShardPhase::Restoring { is_rolled_back: true }) {
            return Ok(BackupProgress::default());
        }
        if let Some(location) = &body.location {
            node.recover_cluster_id(location).await?;
            check_adopted_location(node, location, &body).await?;
        }
        // It precedes the reconciliation, which may make a copy the cluster's archive, as that of another shard may have.
        if let Some(location) = body.location.clone().or_else(|| get_archive_location(node)) {
            check_copy_current(node, &location, CopyScope::Shard(shard), body.known_archive, body.allow_gaps).await?;
        }
        let target = NodeShard::acquire(node, shard).await?;
        let archive = node.reconcile_archive_setting(body.location.as_deref()).await?;
        let options = ReplayOptions { backup: body.backup, allows_gaps: body.allow_gaps };
        let location = body.location.as_ref().or(archive.as_ref().map(|archive| &archive.location));
        let report = recover_households(node, &target, shard, location, options).await?;
        let resumption = async {
            if let Some(location) = archive.as_ref().map(|archive| &archive.location).or(location) {
                node.recover_settings(&open_repository(location).await?, body.allow_gaps).await?;
            }
            resume_shard(node, &target, shard, archive.as_ref()).await
        };
        watch_archive(node, archive.as_ref(), resumption).await?;
        Ok(report.into())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}
