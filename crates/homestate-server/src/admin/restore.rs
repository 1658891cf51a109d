//! The handlers that restore a cluster or a household. As in [`super::backup`], each step runs as a task and may be
//! repeated.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};
use futures::{StreamExt, TryStreamExt};
use homestate_backup::{
    ArchiveState, LineageId, Register, RegisterRecord, Registrant, ReplayOptions, Repository, RestoreReport,
    SourceKind, finish_restore,
    procedures::{self, is_archive_location},
};
use homestate_consensus::{ShardId, placement::Placements};
use homestate_core::{
    HouseholdId,
    membership::{self, directory::is_directory},
    system,
};
use homestate_storage::ShardPhase;

use super::{
    Done, backup::require_archive, backup_types::*, command::begin_archive_command,
    external_id_check::select_unregistered, external_ids::EXTERNAL_ID_CONCURRENCY, restore_losses::record_losses,
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        ArchivePhase, ArchiveSetting, ClusterState, LEASE_DURATION, NodeArchive, NodeShard, PING_TIMEOUT,
        SettingsSource, check_no_retired_credential, clear_awaited_restore, complete_lineage, end_outdated_session,
        get_cluster_archive, get_cluster_id, get_first_lineage_id, inherit_settings, open_repository,
        open_responsive_repository, read_archive_setting, read_stored_state, succeed_cluster, watch_location,
    },
    credentials::Api,
    http::JsonBody,
};

type Records = BTreeMap<String, Vec<u8>>;

/// The last backup's settings stand in for damaged ones. The restore itself reports damage and an empty location.
pub async fn read_stored_credentials(
    State(node): State<Arc<Node>>,
    JsonBody(BackupLocation { location }): JsonBody<BackupLocation>,
) -> NodeResult<Json<StoredCredentials>> {
    let repository = open_responsive_repository(&location).await?;
    let state = match read_stored_state(&repository, true).await? {
        Some((_, state)) => state,
        None => match repository.read_restore_summary(ReplayOptions { backup: None, allows_gaps: true }).await {
            Err(homestate_backup::BackupError::NotFound(_)) => return Ok(Json(StoredCredentials::default())),
            result => system::decode_value::<ClusterState>(&result?.0.cluster_state)?,
        },
    };
    state.describe_credentials(&node).map(Json)
}

/// Gives the cluster the backup's shards and, for a whole restore, an archive and the settings that it lacks.
pub async fn start_restore(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<StartRestore>,
) -> NodeResult<Json<BackupPlan>> {
    let StartRestore { ref location, backup, household, allow_gaps, .. } = request;
    if request.new_lineage.is_some() && household.is_some()
        || request.archive_location.is_some() && request.new_lineage.is_none()
    {
        return Err(NodeError::from_invalid_input("archive_location needs new_lineage, which excludes household"));
    }
    let repository = open_responsive_repository(location).await?;
    let (summary, gaps) = repository.read_restore_summary(ReplayOptions { backup, allows_gaps: allow_gaps }).await?;
    let ClusterState { initial_shard_count, records } = system::decode_value(&summary.cluster_state)?;
    if initial_shard_count != node.config.cluster.initial_shard_count {
        return Err(NodeError::Conflict(format!(
            "the backup needs a cluster whose initial_shard_count is {initial_shard_count}; this one has {}",
            node.config.cluster.initial_shard_count
        )));
    }
    let (is_passive, shard_count) = (request.new_lineage.is_some(), summary.shard_count);
    let placements = Placements::from_records(&records)?;
    let plan_shards = || node.consensus.get_cluster_map().plan_shard_restore(&placements, shard_count);
    plan_shards()?;
    let archive = match household {
        Some(_) => node.check_no_awaited_restore().map(|()| None)?,
        None => begin_whole_restore(&node, &headers, &repository, &request, &records).await?,
    };
    for change in plan_shards()? {
        node.consensus.change_cluster(change).await?;
    }
    if archive.is_some() || is_passive {
        let has_lost_settings = allow_gaps && read_stored_state(&repository, true).await?.is_none();
        let source = match archive.is_some() && (is_passive || has_lost_settings) {
            true => SettingsSource::Unconfirmed(request.provisioning_token_hash.as_ref()),
            false => SettingsSource::Confirmed,
        };
        inherit_settings(&node, &records, source, archive).await?;
    }
    tracing::warn!(backup = summary.id, ?household, "the operator started a restore");
    Ok(Json(BackupPlan {
        location: request.location,
        backup: summary.id,
        shard_count,
        household,
        archive,
        full: false,
        is_backup_chosen: backup.is_some(),
        run_id: rand::random(),
        allow_gaps,
        gaps,
        is_passive,
    }))
}

/// Returns the id of the restore's archive. A drill has none, nor has a restore that has finished before.
async fn begin_whole_restore(
    node: &Node,
    headers: &HeaderMap,
    source: &Repository,
    request: &StartRestore,
    records: &Records,
) -> NodeResult<Option<u64>> {
    let command = begin_archive_command(node, headers).await?;
    let host = NodeArchive::new(node, Some(command)).with_restored_records(records.clone());
    let (cluster_id, cluster) = (get_cluster_id(node).await?, get_cluster_archive(node));
    if source.read_owner().await?.1 != Some(cluster_id) && source.is_former_owner(cluster_id).await? {
        // A restore changes no household that the cluster has, and the next backup would supersede the newer ones.
        return Err(homestate_backup::RegisterRefusal::Replaced.into());
    }
    let Some(lineage) = &request.new_lineage else {
        return claim_location(node, &host, source, request, records).await;
    };
    // The new lineage replaces the service token.
    check_no_retired_credential(node, records, &[Api::Admin])?;
    let Some(archive_location) = &request.archive_location else {
        return procedures::begin_drill(&host, &request.location, lineage).await.map(|()| None);
    };
    // Another copy of the request has done the rest.
    if let Some(setting) = cluster.get_running().filter(|_| cluster.lineage_id == lineage.id) {
        return Ok(Some(setting.id));
    }
    let archive = open_responsive_repository(archive_location).await?;
    if archive.resolve_home().await? == source.resolve_home().await? {
        return Err(NodeError::from_invalid_input(
            "--archive must name another location than --location, such as an empty one",
        ));
    }
    archive.check_ownership(cluster_id).await?;
    succeed_cluster(node, records).await?;
    procedures::begin_lineage_restore(&host, archive_location, lineage).await.map(Some)
}

/// Continues the lineage of the archive at `source`.
async fn claim_location(
    node: &Node,
    host: &NodeArchive<'_>,
    source: &Repository,
    request: &StartRestore,
    records: &Records,
) -> NodeResult<Option<u64>> {
    let (cluster_id, lineage_id) =
        (get_cluster_id(node).await?, request.lineage_id.unwrap_or(get_first_lineage_id(node)));
    let (register, migration) =
        read_restorable_register(source, &request.location, lineage_id, request.known_archive.as_ref()).await?;
    let record = register.require_restorable(lineage_id).map_err(|refusal| {
        NodeError::Conflict(format!(
            "{refusal}; restore from the cluster's archive, test this location with --drill, or accept the loss of \
             later changes with --new-lineage --archive LOCATION"
        ))
    })?;
    if record.cluster_id != cluster_id {
        check_no_retired_credential(node, records, &[Api::Admin, Api::Service, Api::Provisioning])?;
        // The ping only guards against an operator's error.
        if !request.take_over && source.ping_cluster(record.cluster_id, PING_TIMEOUT).await? {
            return Err(NodeError::Conflict(
                "the cluster that archives to the location is running, and a restore would stop it for good; for a \
                 test add --drill, and to replace that cluster, stop it or add --take-over"
                    .to_owned(),
            ));
        }
        succeed_cluster(node, records).await?;
    }
    if let Some((empty_register, record)) = migration {
        source.append_record(&empty_register, record).await?;
    }
    let ownership = source.read_owner().await?;
    let Some(id) = procedures::claim_archive(host, &request.location, &register, lineage_id).await? else {
        return Ok(None);
    };
    source.take_ownership(cluster_id, ownership).await?;
    // A lease that is announced after this read is renewed after the claim, which refuses it.
    tokio::time::sleep(LEASE_DURATION.max(source.read_longest_lease().await?)).await;
    Ok(Some(id))
}

/// Reads the register at `location`. An archive of release 0.3.0 or earlier has none, and counts as active if `known`
/// names it. The result then includes its record, and is followed by the append that stores that.
pub(super) async fn read_restorable_register(
    repository: &Repository,
    location: &str,
    lineage_id: LineageId,
    known: Option<&ArchiveRecord>,
) -> NodeResult<(Register, Option<(Register, RegisterRecord)>)> {
    let register = repository.read_register().await?;
    let is_named = |known: &&ArchiveRecord| known.location.trim_end_matches('/') == location.trim_end_matches('/');
    if let Some(known) = known.filter(is_named).filter(|known| !known.has_register && register.last_number == 0)
        && let Some((cluster_id, archive_id)) = repository.find_unregistered_archive().await?
        && archive_id >= known.id
        && let Some(record) =
            register.decide_migration(Registrant { cluster_id, lineage_id }, archive_id, ArchiveState::Active)
    {
        return Ok((register.with_record(record.clone()), Some((register, record))));
    }
    Ok((register, None))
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
        // A drill keeps the shards that it has restored, while the archive advances.
        let is_repeated_drill = body.drill && node.is_drill();
        if node.check_serving(shard).is_ok() && !list_user_households(node, shard).is_empty() && !is_repeated_drill {
            if body.drill {
                return Err(NodeError::Conflict(
                    "a drill needs an empty cluster, and this one has households".to_owned(),
                ));
            }
            let (repository, cluster) =
                (open_responsive_repository(&body.location).await?, get_cluster_id(node).await?);
            homestate_backup::check_shard_restore(
                &repository,
                cluster,
                shard,
                body.backup,
                &node.storage,
                &node.config.data_directory,
            )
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
                let is_archive = is_archive_location(&get_cluster_archive(&node), &repository.read_register().await?);
                let kind = if is_archive { SourceKind::Archive } else { SourceKind::Passive };
                let gap = find_namesake_gap(&node, &repository, household, plan.allow_gaps).await?;
                let mut report =
                    homestate_backup::restore_household(&repository, &target, household, kind, options).await?;
                report.gaps.extend(gap.filter(|_| report.gaps.is_empty()));
                record_losses(&node, shard, Some(household), &report).await.map(|()| report)?
            }
            (None, setting) if setting.is_some() || plan.is_passive && !is_restored_by_drill(&node, shard) => {
                let phase = if setting.is_some() { ArchivePhase::Restoring } else { ArchivePhase::RestoringDrill };
                if plan.is_passive && read_archive_setting(&node).await.is_none_or(|setting| setting.phase != phase) {
                    return Err(NodeError::Conflict("the restore has ended; start again".to_owned()));
                }
                let kind = if plan.is_passive { SourceKind::Passive } else { SourceKind::Archive };
                end_outdated_session(&node, shard).await?;
                let report = homestate_backup::restore_shard(&repository, &target, kind, options).await?;
                record_losses(&node, shard, None, &report).await?;
                resume_shard(&node, &target, shard, setting.as_ref()).await.map(|()| report)?
            }
            (None, _) => {
                node.check_serving(shard)?;
                RestoreReport { existing_count: list_user_households(&node, shard).len() as u64, ..Default::default() }
            }
        };
        Ok(report.into())
    };
    node.backup_tasks.poll_progress(name, watch_location(watched_location, task)).await
}

fn is_restored_by_drill(node: &Node, shard: ShardId) -> bool {
    let status = node.storage.get_shard_status(shard);
    node.is_drill() && status.phase == ShardPhase::Serving && status.generation.0 > 0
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
pub(super) async fn resume_shard(
    node: &Node,
    target: &NodeShard,
    shard: ShardId,
    archive: Option<&ArchiveSetting>,
) -> NodeResult<()> {
    if node.storage.get_shard_status(shard).phase == ShardPhase::Serving {
        return Ok(());
    }
    if let Some(archive) = archive {
        homestate_backup::back_up_shard(&open_repository(&archive.location).await?, target, 0, Some(archive.id), false)
            .await?;
    }
    Ok(finish_restore(target).await?)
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
        let reading_node = node.clone();
        let read_entry = move |household| {
            let record = reading_node.read_replica(household, |log| membership::get_household(log));
            record.map(|record| Some((record?.external_id?, household))).transpose()
        };
        let entries = tokio::task::spawn_blocking(move || households.into_iter().filter_map(read_entry).collect());
        let entries: NodeResult<Vec<_>> = entries.await.map_err(NodeError::from_unavailable)?;
        let unregistered = select_unregistered(node, &entries?).await;
        let reservations = futures::stream::iter(unregistered).map(|(external_id, household)| async move {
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
    require_archive(&node, &plan).await?;
    if plan.is_passive {
        complete_lineage(&node, None).await?;
    }
    if plan.archive.is_some() || plan.is_passive {
        procedures::complete_restore(&NodeArchive::new(&node, None), plan.archive).await?;
        clear_awaited_restore(&node).await?;
    }
    Ok(Json(Done {}))
}

/// A shard that was never restored has no household of another cluster's location. So if it has deleted `household`, it has
/// created that id again, and `repository` lacks all of that log although it may show an earlier deletion.
async fn find_namesake_gap(
    node: &Node,
    repository: &Repository,
    household: HouseholdId,
    allows_gaps: bool,
) -> NodeResult<Option<String>> {
    if !node.storage.is_deleted(household) || node.storage.get_shard_status(household.shard).highest_generation.0 > 0 {
        return Ok(None);
    }
    let (cluster_id, owner) = (get_cluster_id(node).await?, repository.read_owner().await?.1);
    if owner.is_none_or(|owner| owner == cluster_id) || repository.is_former_owner(cluster_id).await? {
        return Ok(None);
    }
    let gap = format!(
        "the location may lack the last changes of household {household}, which this cluster has created again"
    );
    if allows_gaps { Ok(Some(gap)) } else { Err(homestate_backup::BackupError::OutdatedBackup(gap).into()) }
}
