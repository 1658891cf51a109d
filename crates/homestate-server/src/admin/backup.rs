//! The handlers for backup and restore. The client drives them, one request for each shard.
//!
//! A step can outlast any HTTP timeout, so it runs as a task. A repeated request joins the task,
//! and on another node starts the step again, which is harmless.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Json,
    extract::{Path, State},
};
use homestate_backup::{BackupError, Repository, RestoreTarget};
use homestate_consensus::{Clock, ClusterChange, Priority, ShardId, SystemClock};
use homestate_core::{Error, HouseholdId, system};
use homestate_storage::{RestoreEntry, Storage};
use serde::{Deserialize, Serialize};

use super::types::*;
use crate::{Node, NodeError, NodeResult, http::JsonBody, state_machine::Entry};

/// What a backup holds of the cluster itself.
#[derive(Serialize, Deserialize)]
struct ClusterState {
    initial_shard_count: u32,
    records: BTreeMap<String, Vec<u8>>,
}

impl system::SystemValue for ClusterState {}

impl From<BackupError> for NodeError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::InvalidLocation { .. } => Self::from_invalid_input(error),
            BackupError::NotFound(_) => Error::NotFound(error.to_string()).into(),
            BackupError::Interrupted { .. } => Self::from_unavailable(error),
            _ => Self::from_storage(error),
        }
    }
}

fn open_repository(location: &str) -> NodeResult<Repository> {
    let environment =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    Ok(tokio::task::block_in_place(|| Repository::open(location, environment))?)
}

pub async fn start_backup(
    State(node): State<Arc<Node>>,
    JsonBody(BackupLocation { location }): JsonBody<BackupLocation>,
) -> NodeResult<Json<BackupPlan>> {
    let backup = open_repository(&location)?.allocate_backup_id(SystemClock.get_wall_time_ms()).await?;
    Ok(Json(BackupPlan {
        location,
        backup,
        shard_count: node.consensus.get_cluster_map().shard_count,
        household: None,
    }))
}

pub async fn back_up_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<BackupProgress>> {
    let (name, task_node) = (format!("back up {shard} {plan:?}"), node.clone());
    let task = async move {
        task_node.consensus.read_barrier(shard, task_node.require_led_term(shard)?).await?;
        let report = open_repository(&plan.location)?.back_up_shard(&task_node.storage, shard, plan.backup).await?;
        Ok(BackupProgress { uploaded_bytes: report.uploaded_bytes, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_task(name, task).await.map(Json)
}

pub async fn complete_backup(
    State(node): State<Arc<Node>>,
    JsonBody(CompleteBackup { plan, keep_count }): JsonBody<CompleteBackup>,
) -> NodeResult<Json<BackupProgress>> {
    if keep_count == Some(0) {
        return Err(NodeError::from_invalid_input("keep_count must be at least 1"));
    }
    let mut records = node.consensus.get_cluster_map().records.clone();
    records.retain(|key, _| crate::settings::BACKED_UP_RECORDS.contains(&key.as_str()));
    let state = ClusterState { initial_shard_count: node.config.cluster.initial_shard_count, records };
    let name = format!("complete {plan:?} {keep_count:?}");
    let task = async move {
        let repository = open_repository(&plan.location)?;
        let summary = repository.complete_backup(plan.backup, plan.shard_count, system::encode_value(&state)?).await?;
        tracing::info!(backup = plan.backup, household_count = summary.household_count, "completed a backup");
        if let Some(keep_count) = keep_count {
            repository.prune_backups(keep_count).await?;
        }
        Ok(BackupProgress { household_count: summary.household_count, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_task(name, task).await.map(Json)
}

pub async fn list_backups(JsonBody(body): JsonBody<BackupLocation>) -> NodeResult<Json<BackupList>> {
    Ok(Json(BackupList { backups: open_repository(&body.location)?.list_backup_ids().await? }))
}

/// Gives the cluster the backup's shards and, for a whole restore, the settings that it lacks.
pub async fn start_restore(
    State(node): State<Arc<Node>>,
    JsonBody(StartRestore { location, backup, household }): JsonBody<StartRestore>,
) -> NodeResult<Json<BackupPlan>> {
    let summary = open_repository(&location)?.read_summary(backup).await?;
    let ClusterState { initial_shard_count, records } = system::decode_value(&summary.cluster_state)?;
    if initial_shard_count != node.config.cluster.initial_shard_count {
        return Err(NodeError::Conflict(format!(
            "the backup needs a cluster whose initial_shard_count is {initial_shard_count}; this one has {}",
            node.config.cluster.initial_shard_count
        )));
    }
    let map = node.consensus.get_cluster_map();
    if map.shard_count < summary.shard_count {
        node.consensus.change_cluster(ClusterChange::SetShardCount(summary.shard_count)).await?;
    }
    for (key, value) in records.into_iter().filter(|(key, _)| household.is_none() && !map.records.contains_key(key)) {
        node.consensus.change_cluster(ClusterChange::SetRecord { key, value: Some(value) }).await?;
    }
    tracing::warn!(backup = summary.id, ?household, "the operator started a restore");
    Ok(Json(BackupPlan { location, backup: summary.id, shard_count: summary.shard_count, household }))
}

pub async fn restore_shard(
    State(node): State<Arc<Node>>,
    Path(shard): Path<ShardId>,
    JsonBody(plan): JsonBody<BackupPlan>,
) -> NodeResult<Json<BackupProgress>> {
    let target = LedShard { node: node.clone(), shard, term: node.require_led_term(shard)? };
    let name = format!("restore {shard} {} {plan:?}", target.term);
    let task = async move {
        target.node.consensus.read_barrier(shard, target.term).await?;
        let report =
            open_repository(&plan.location)?.restore_shard(&target, shard, plan.backup, plan.household).await?;
        let (household_count, existing_count) = (report.restored_count, report.existing_count);
        Ok(BackupProgress { household_count, existing_count, ..BackupProgress::default() })
    };
    node.backup_tasks.poll_task(name, task).await.map(Json)
}

struct LedShard {
    node: Arc<Node>,
    shard: ShardId,
    term: u64,
}

impl RestoreTarget for LedShard {
    fn get_storage(&self) -> &Storage {
        &self.node.storage
    }

    fn get_time_ms(&self) -> Option<i64> {
        self.node.get_time_ms(self.shard).ok()
    }

    async fn commit_entry(&self, household: HouseholdId, entry: RestoreEntry) -> Result<(), String> {
        let data = Entry::Restore { household, entry }.encode();
        self.node
            .consensus
            .propose(self.shard, self.term, data, Priority::Bulk)
            .await
            .map(drop)
            .map_err(|error| error.to_string())
    }
}
