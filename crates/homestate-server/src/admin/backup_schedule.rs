//! Scheduled backups. The metadata group's leader drives the same steps as `cluster backup --keep`.
//!
//! A scheduled backup only continues the running archive, so it never undoes `stop-archive` or `move-archive`. The
//! schedule and its last run are in the cluster map, so a new leader neither skips an interval nor repeats one. A former
//! leader may still run a step, which is as safe as a second `cluster backup`.

use std::{
    num::{NonZeroU32, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension, Json,
    body::to_bytes,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use homestate_backup::FULL_LOCATION_CAUSE;
use homestate_consensus::{CommandId, METADATA_SHARD, ShardId};
use homestate_core::system::SystemValue;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Done, MAX_RUNNING_STEP_COUNT, backup, backup_types::*};
use crate::{
    Node, NodeError, NodeResult,
    archive::{
        confirm_register, get_cluster_archive, get_cluster_id, open_repository, open_responsive_repository,
        watch_location,
    },
    forward::post_to_leader,
    http::{JsonBody, MAX_BODY_BYTES},
};

pub(crate) const BACKUP_SCHEDULE_RECORD: &str = "backup_schedule";
const BACKUP_RUNS_RECORD: &str = "backup_runs";
/// Served only to other nodes. The body is a shard and a [`BackupPlan`].
pub(crate) const SHARD_BACKUP_PATH: &str = "/internal/backup";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A run that has completed no backup is repeated after this long, or after the interval if that is shorter.
const RETRY_DELAY_MS: u64 = 60_000;
/// A shard that stays unavailable for this long is missed.
const SHARD_RETRY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupSchedule {
    /// From the start of one backup to that of the next.
    pub interval_s: NonZeroU32,
    /// After each backup, all but this many of the location's newest are deleted.
    pub keep_count: NonZeroUsize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetBackupSchedule {
    /// Null ends the schedule.
    pub schedule: Option<BackupSchedule>,
}

#[derive(Serialize, Deserialize)]
struct ScheduleRecord {
    schedule: Option<BackupSchedule>,
    set_at_ms: u64,
}

impl SystemValue for ScheduleRecord {}

/// Times are cluster time, in Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct BackupRuns {
    /// The id of the last backup that the schedule has completed, with or without an error.
    pub last_backup: Option<u64>,
    pub last_backup_started_at_ms: Option<u64>,
    /// The start of the last run that has ended without an error.
    pub last_success_started_at_ms: Option<u64>,
    /// Why the last run failed, missed a shard, skipped a household or could not prune.
    pub last_error: Option<String>,
}

impl SystemValue for BackupRuns {}

pub(super) fn get_schedule(node: &Node) -> Option<BackupSchedule> {
    node.settings.get_setting::<ScheduleRecord>(BACKUP_SCHEDULE_RECORD)?.schedule
}

pub(super) fn get_runs(node: &Node) -> BackupRuns {
    node.settings.get_setting(BACKUP_RUNS_RECORD).unwrap_or_default()
}

pub(crate) fn sample_schedule_metrics(node: &Node) -> [(&'static str, &'static str, u64); 2] {
    let record = node.settings.get_setting::<ScheduleRecord>(BACKUP_SCHEDULE_RECORD);
    let sample = || {
        let ScheduleRecord { schedule, set_at_ms } = record?;
        let start_ms = get_runs(node).last_success_started_at_ms.unwrap_or(0).max(set_at_ms);
        let age_ms = node.consensus.get_cluster_time_ms().unwrap_or(0).saturating_sub(start_ms);
        Some((schedule?.interval_s.get().into(), age_ms / 1000))
    };
    let (interval_s, age_s) = sample().unwrap_or_default();
    [
        ("backup_interval_seconds", "The interval of scheduled backups, or 0", interval_s),
        ("backup_age_seconds", "Since the last scheduled backup without an error began, or the schedule", age_s),
    ]
}

pub async fn set_backup_schedule(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(SetBackupSchedule { schedule }): JsonBody<SetBackupSchedule>,
) -> NodeResult<Json<Done>> {
    if schedule.is_some() {
        require_archive_setting(&node)?;
    }
    let record = ScheduleRecord { schedule, set_at_ms: node.get_time_ms(METADATA_SHARD)? as u64 };
    node.archive_setting_change(node.settings.enforce_setting(command, BACKUP_SCHEDULE_RECORD, &record)).await?;
    Ok(Json(Done {}))
}

fn require_archive_setting(node: &Node) -> NodeResult<homestate_backup::ArchiveSetting> {
    let cluster = get_cluster_archive(node);
    cluster.check_changeable()?;
    let cause = "scheduled backups go to the archive's location, and the cluster has no archive; run `cluster backup`";
    cluster.get_running().cloned().ok_or_else(|| NodeError::Conflict(cause.to_owned()))
}

pub(crate) async fn run_backup_schedule(node: Arc<Node>) {
    let mut leaders = node.consensus.watch_leader(METADATA_SHARD);
    while leaders.wait_for(|leader| leader.is_some_and(|leader| leader.node == node.get_id())).await.is_ok() {
        tokio::select! {
            _ = leaders.wait_for(|leader| leader.is_none_or(|leader| leader.node != node.get_id())) => {}
            () = run_due_backups(&node) => {}
        }
    }
}

async fn run_due_backups(node: &Arc<Node>) {
    let mut failed_at_ms = None;
    // Returns the time, if a backup is due.
    let find_due_time = |failed_at_ms: Option<u64>| {
        let (interval_ms, now_ms) =
            (u64::from(get_schedule(node)?.interval_s.get()) * 1000, node.consensus.get_cluster_time_ms()?);
        let retry_ms = failed_at_ms.map(|time_ms| time_ms + RETRY_DELAY_MS.min(interval_ms));
        let due_ms = get_runs(node).last_backup_started_at_ms.map(|time_ms| time_ms + interval_ms);
        (Some(now_ms) >= due_ms.max(retry_ms)).then_some(now_ms)
    };
    loop {
        sleep(POLL_INTERVAL).await;
        if find_due_time(failed_at_ms).is_none() || node.settings.read_cluster_map().await.is_err() {
            continue;
        }
        let Some(started_at_ms) = find_due_time(failed_at_ms) else { continue };
        let mut runs = get_runs(node);
        runs.last_error = run_backup(node, started_at_ms, &mut runs).await.err().map(|error| error.to_string());
        match &runs.last_error {
            None => (runs.last_success_started_at_ms, failed_at_ms) = (Some(started_at_ms), None),
            Some(error) => {
                tracing::error!(error, "a scheduled backup has failed");
                failed_at_ms = node.consensus.get_cluster_time_ms();
            }
        }
        if runs != get_runs(node)
            && let Err(error) = node.settings.set_setting(BACKUP_RUNS_RECORD, &runs).await
        {
            tracing::warn!(%error, "cannot record a scheduled backup");
        }
    }
}

async fn run_backup(node: &Arc<Node>, started_at_ms: u64, runs: &mut BackupRuns) -> NodeResult<()> {
    let setting = require_archive_setting(node)?;
    let location = Some(setting.location.clone());
    let start = async {
        let repository = open_responsive_repository(&setting.location).await?;
        repository.check_mounted().await?;
        confirm_register(node, &repository, &setting).await?;
        backup::plan_backup(node, &repository, setting.location.clone(), Some(setting.id)).await
    };
    let backup = async {
        let plan = watch_location(location.clone(), start).await?;
        back_up_shards(node, &plan).await?;
        let completion = CompleteBackup { plan, keep_count: None };
        let progress = poll_step(|| backup::complete_backup(State(node.clone()), JsonBody(completion.clone()))).await?;
        NodeResult::Ok((completion.plan.backup, progress))
    };
    let (id, progress) = match backup.await {
        Err(error) if error.to_string().contains(FULL_LOCATION_CAUSE) => {
            // It makes room for the next attempt, and deletes nothing unless the kept backups restore.
            let keep_count = confirm_keep_count(node).await?;
            let request = PruneBackups { run_id: rand::random(), location: setting.location, keep_count };
            poll_step(|| backup::prune_backups(State(node.clone()), JsonBody(request.clone()))).await?;
            return Err(error);
        }
        result => result?,
    };
    // An incomplete backup is not repeated early, because each one displaces the oldest that is kept.
    (runs.last_backup, runs.last_backup_started_at_ms) = (Some(id), Some(started_at_ms));
    node.settings.set_setting(BACKUP_RUNS_RECORD, runs).await?;
    let prune = async {
        let (repository, cluster) = (open_repository(&setting.location).await?, get_cluster_id(node).await?);
        homestate_backup::prune_backups(&repository, cluster, confirm_keep_count(node).await?, id).await?;
        Ok(homestate_backup::list_unrestored_households(&repository).await?)
    };
    let unrestored_households = watch_location(location, prune).await?;
    let BackupProgress { missed_shards, skipped_households, .. } = progress;
    let cause = match (missed_shards.first(), skipped_households.first().or(unrestored_households.first())) {
        (Some(shard), _) => format!("misses {} unavailable shards, such as {shard}", missed_shards.len()),
        (None, Some(household)) => format!("lacks household {household}, which is damaged or was not restored"),
        (None, None) => return Ok(()),
    };
    Err(NodeError::Conflict(format!("backup {id} {cause}; the last copy in an earlier backup is kept")))
}

/// The operator may have ended the schedule or raised the count while the backup ran.
async fn confirm_keep_count(node: &Node) -> NodeResult<usize> {
    node.settings.read_cluster_map().await?;
    Ok(get_schedule(node).map_or(usize::MAX, |schedule| schedule.keep_count.get()))
}

/// A shard that is refused does not stop the others. One that is unavailable is left out.
async fn back_up_shards(node: &Arc<Node>, plan: &BackupPlan) -> NodeResult<()> {
    let steps = futures::stream::iter(0..plan.shard_count).map(|shard| async move {
        let mut deadline = Instant::now() + SHARD_RETRY_TIMEOUT;
        loop {
            match poll_shard(node, shard, plan).await {
                Ok(progress) if progress.done => return Ok(()),
                Ok(_) => deadline = Instant::now() + SHARD_RETRY_TIMEOUT,
                Err(error) if error.get_status_code() != StatusCode::SERVICE_UNAVAILABLE => return Err(error),
                Err(_) if Instant::now() >= deadline => return Ok(()),
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    });
    let concurrency = 2 * MAX_RUNNING_STEP_COUNT * node.consensus.get_cluster_map().nodes.len();
    steps.buffer_unordered(concurrency).collect::<Vec<_>>().await.into_iter().collect()
}

async fn poll_shard(node: &Arc<Node>, shard: ShardId, plan: &BackupPlan) -> NodeResult<BackupProgress> {
    let body = serde_json::to_vec(&(shard, plan)).expect("a plan has only string keys");
    let Some(response) = post_to_leader(node, shard, SHARD_BACKUP_PATH, body.into()).await? else {
        return Ok(backup::back_up_shard(State(node.clone()), Path(shard), JsonBody(plan.clone())).await?.0);
    };
    let body = to_bytes(response.into_body(), MAX_BODY_BYTES).await.map_err(NodeError::from_unavailable)?;
    serde_json::from_slice(&body).map_err(NodeError::from_unavailable)?
}

/// The handler of [`SHARD_BACKUP_PATH`].
pub(crate) async fn handle_shard_backup(
    State(node): State<Arc<Node>>,
    JsonBody((shard, plan)): JsonBody<(ShardId, BackupPlan)>,
) -> Response {
    if node.get_led_term(shard).is_none() {
        return StatusCode::MISDIRECTED_REQUEST.into_response();
    }
    Json(backup::back_up_shard(State(node), Path(shard), JsonBody(plan)).await.map(|progress| progress.0))
        .into_response()
}

async fn poll_step<F: Future<Output = NodeResult<Json<BackupProgress>>>>(
    poll: impl Fn() -> F,
) -> NodeResult<BackupProgress> {
    loop {
        let Json(progress) = poll().await?;
        if progress.done {
            return Ok(progress);
        }
    }
}
