//! The cluster's id and the location of its archive, which are records of the cluster map.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use homestate_backup::ClusterId;
use homestate_consensus::{Clock, ClusterChange, SystemClock};
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::open_repository;
use crate::{Node, NodeError, NodeResult, settings::BACKED_UP_RECORDS};

const CLUSTER_ID_RECORD: &str = "cluster_id";
const ARCHIVE_RECORD: &str = "archive";
/// Followed by the id of a stopped archive whose location has no record of the stop yet.
const UNMARKED_RECORD_PREFIX: &str = "unmarked_archive/";
const METADATA_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_MARK_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
struct ClusterIdRecord(ClusterId);

impl SystemValue for ClusterIdRecord {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ArchivePhase {
    /// The first backup is incomplete. It starts each shard's archive. If it is interrupted, the shards do that.
    Starting,
    /// A restore is incomplete. It starts each shard's archive, and backups and new households are refused.
    Restoring,
    /// A shard without an archive, such as a new one, starts it by itself.
    Running,
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchiveSetting {
    /// Greater than that of every earlier archive of the cluster.
    pub id: u64,
    pub location: String,
    pub phase: ArchivePhase,
}

impl SystemValue for ArchiveSetting {}

/// What a backup holds of the cluster itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterState {
    pub initial_shard_count: u32,
    pub records: BTreeMap<String, Vec<u8>>,
}

impl SystemValue for ClusterState {}

impl Node {
    /// Returns the version of this node's map, and the [`ClusterState`] in it.
    pub(crate) fn encode_cluster_state(&self) -> NodeResult<(u64, Bytes)> {
        let map = self.consensus.get_cluster_map();
        let mut state =
            ClusterState { initial_shard_count: self.config.cluster.initial_shard_count, records: map.records.clone() };
        state.records.retain(|key, _| BACKED_UP_RECORDS.contains(&key.as_str()));
        Ok((map.version, system::encode_value(&state)?))
    }

    /// Returns the cluster's id, which is drawn at its first use.
    pub(crate) async fn get_cluster_id(&self) -> NodeResult<ClusterId> {
        if !self.consensus.get_cluster_map().records.contains_key(CLUSTER_ID_RECORD) {
            let value = system::encode_value(&ClusterIdRecord(rand::random()))?.into();
            self.consensus
                .change_cluster(ClusterChange::InsertRecord { key: CLUSTER_ID_RECORD.to_owned(), value })
                .await?;
        }
        let record = self.get_setting(CLUSTER_ID_RECORD).map(|ClusterIdRecord(id)| id);
        record.ok_or_else(|| NodeError::from_unavailable("the cluster map has no readable cluster id"))
    }

    /// Returns this node's copy, which may be outdated.
    pub(crate) fn get_archive_setting(&self) -> Option<ArchiveSetting> {
        self.get_setting(ARCHIVE_RECORD)
    }

    /// Returns the current setting or, while the metadata group has no leader, this node's copy.
    pub(crate) async fn read_archive_setting(&self) -> Option<ArchiveSetting> {
        let _ = timeout(METADATA_TIMEOUT, self.consensus.change_cluster(ClusterChange::Read)).await;
        self.get_archive_setting()
    }

    pub(crate) async fn set_archive_phase(&self, setting: ArchiveSetting, phase: ArchivePhase) -> NodeResult<()> {
        self.set_setting(ARCHIVE_RECORD, &ArchiveSetting { phase, ..setting }).await
    }

    /// Replaces a stopped archive, if any, with one at `location`, and returns its id.
    pub(crate) async fn create_archive(&self, location: String, phase: ArchivePhase) -> NodeResult<u64> {
        let id = SystemClock.get_wall_time_ms().max(self.get_archive_setting().map_or(0, |previous| previous.id + 1));
        tracing::info!(id, location, "starting an archive");
        self.set_setting(ARCHIVE_RECORD, &ArchiveSetting { id, location, phase }).await.map(|()| id)
    }

    /// Returns the archive in which a recovered shard continues. The cluster map may be that of a survivor that missed a
    /// stop or a move, so the setting is first corrected from `named_location`, or else from its own location.
    pub(crate) async fn reconcile_archive_setting(
        &self,
        named_location: Option<&str>,
    ) -> NodeResult<Option<ArchiveSetting>> {
        let setting = self.read_archive_setting().await;
        let active = setting.clone().filter(|setting| setting.phase != ArchivePhase::Stopped);
        let Some(location) = named_location.or(setting.as_ref().map(|setting| setting.location.as_str())) else {
            return Ok(None);
        };
        let search = async {
            let (repository, cluster) = (open_repository(location).await?, self.get_cluster_id().await?);
            NodeResult::Ok(repository.find_running_archive(cluster).await?)
        };
        let running_id = match named_location.is_some() || active.is_some() {
            true => search.await?,
            // The location of a stopped archive may be gone.
            false => timeout(STOP_MARK_TIMEOUT, search).await.ok().and_then(Result::ok).flatten(),
        };
        if let Some(id) = running_id.filter(|id| setting.as_ref().is_none_or(|setting| *id > setting.id)) {
            tracing::warn!(id, location, "continuing an archive that the cluster map lacked");
            let current = ArchiveSetting { id, location: location.to_owned(), phase: ArchivePhase::Running };
            return self.set_setting(ARCHIVE_RECORD, &current).await.map(|()| Some(current));
        }
        let Some(active) = active else { return Ok(None) };
        let check =
            async { NodeResult::Ok(open_repository(&active.location).await?.is_archive_stopped(active.id).await?) };
        if named_location.is_some() {
            return match timeout(STOP_MARK_TIMEOUT, check).await {
                Ok(Ok(true)) => self.set_archive_phase(active, ArchivePhase::Stopped).await.map(|()| None),
                _ => Ok(Some(active)),
            };
        }
        match check.await? {
            false => Ok(Some(active)),
            true => Err(NodeError::Conflict(format!(
                "the archive at {location} was stopped or moved, and the surviving nodes missed that; name the cluster's \
                 last location with --location"
            ))),
        }
    }

    /// Stops the archive, even if its location is unreachable. Returns whether the location has a record of that.
    /// Otherwise [`Self::mark_stopped_archives`] writes it later.
    pub(crate) async fn stop_archive(&self, setting: ArchiveSetting) -> NodeResult<bool> {
        let is_marked = write_stop_mark(&setting).await;
        if !is_marked {
            self.set_setting(&format!("{UNMARKED_RECORD_PREFIX}{}", setting.id), &setting).await?;
        }
        tracing::warn!(id = setting.id, location = setting.location, is_marked, "stopping the archive");
        self.set_archive_phase(setting, ArchivePhase::Stopped).await.map(|()| is_marked)
    }

    /// Tries each location that lacks the record of its archive's stop. A restore would take that archive for complete.
    pub(super) async fn mark_stopped_archives(&self) {
        let map = self.consensus.get_cluster_map();
        for key in map.records.keys().filter(|key| key.starts_with(UNMARKED_RECORD_PREFIX)) {
            if let Some(setting) = self.get_setting::<ArchiveSetting>(key)
                && write_stop_mark(&setting).await
            {
                tracing::info!(id = setting.id, location = setting.location, "recorded the archive's stop");
                // After a failure the mark is written again.
                let _ = self.consensus.change_cluster(ClusterChange::SetRecord { key: key.clone(), value: None }).await;
            }
        }
    }
}

/// Reports whether the location of `setting` now has a record that the archive ends early.
async fn write_stop_mark(setting: &ArchiveSetting) -> bool {
    let mark =
        async { NodeResult::Ok(open_repository(&setting.location).await?.mark_archive_stopped(setting.id).await?) };
    matches!(timeout(STOP_MARK_TIMEOUT, mark).await, Ok(Ok(())))
}
