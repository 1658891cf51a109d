//! The cluster's id and the location of its archive, which are records of the cluster map.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use homestate_backup::{BackupError, ClusterId, Repository};
use homestate_consensus::{Clock, ClusterChange, ClusterMap, CommandId, SystemClock};
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    backup_locations::{LOCATIONS_RECORD, decode_backup_locations, merge_locations},
    open_repository,
    replacement::is_dismissal,
};
use crate::{Node, NodeError, NodeResult, settings::BACKED_UP_RECORDS};

const DIRECTIVE_RECORD: &str = BACKED_UP_RECORDS[0];
const OUTBOX_PAUSED_RECORD: &str = BACKED_UP_RECORDS[1];
const CLUSTER_ID_RECORD: &str = "cluster_id";
const ARCHIVE_RECORD: &str = "archive";
/// It has no value. It is the subject of the commands that start, stop or move the archive.
const ARCHIVE_COMMAND_RECORD: &str = "archive_command";
const MAX_UPDATE_ATTEMPT_COUNT: usize = 8;
/// Followed by the id of a stopped archive whose location has no record of the stop yet.
const UNMARKED_RECORD_PREFIX: &str = "unmarked_archive/";
const STATE_VERSION_OFFSET_RECORD: &str = "cluster_state_version_offset";
pub(super) const METADATA_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_MARK_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
struct ClusterIdRecord(ClusterId);

impl SystemValue for ClusterIdRecord {}

/// Keeps the stored states of a cluster map that was rolled back above the earlier ones.
#[derive(Serialize, Deserialize)]
struct StateVersionOffset(u64);

impl SystemValue for StateVersionOffset {}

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
        state.records.extend([self.encode_deployment_record(&map)?]);
        let fencing_records =
            map.records.iter().filter(|(key, value)| *key == LOCATIONS_RECORD || is_dismissal(key, value));
        state.records.extend(fencing_records.map(|(key, value)| (key.clone(), value.clone())));
        Ok((map.version + get_state_version_offset(&map)?, system::encode_value(&state)?))
    }

    /// Stores the settings that commands have changed. During a restore the map may lack the others, so they are kept.
    pub(super) async fn write_commanded_settings(&self, setting: &ArchiveSetting) -> NodeResult<()> {
        let (repository, cluster) = (open_repository(&setting.location).await?, self.get_cluster_id().await?);
        let stored = repository.read_cluster_state().await?;
        let ((version, mut encoded_state), map) = (self.encode_cluster_state()?, self.consensus.get_cluster_map());
        if let Some((stored_version, stored_state)) = stored {
            let mut state: ClusterState = system::decode_value(&encoded_state)?;
            for (key, value) in system::decode_value::<ClusterState>(&stored_state)?.records {
                if (setting.phase == ArchivePhase::Restoring || BACKED_UP_RECORDS.contains(&key.as_str()))
                    && is_command_later(&map, &key, stored_version)? != Some(true)
                {
                    state.records.insert(key, value);
                }
            }
            encoded_state = system::encode_value(&state)?;
        }
        Ok(repository.write_cluster_state(cluster, version, encoded_state).await?)
    }

    /// Adds the settings that `repository` has and a surviving cluster map may lack. A pause in either of them stays,
    /// unless the other is known to be later.
    /// A setting that a command changes during the call keeps that value.
    pub(crate) async fn recover_settings(&self, repository: &Repository, allows_gaps: bool) -> NodeResult<()> {
        let map = self.read_cluster_map().await?;
        let map_version = map.version;
        let stored = match repository.read_cluster_state().await {
            Err(BackupError::Damaged { .. }) if allows_gaps => None,
            result => result?,
        };
        let Some((version, state)) = stored else { return Ok(()) };
        let ClusterState { records, .. } = system::decode_value(&state)?;
        let directive = records.get(DIRECTIVE_RECORD).map(|value| system::decode_value(value)).transpose()?;
        if let Some(directive) = directive.filter(|_| directive > self.get_directive()) {
            self.set_setting_unless_changed(map_version, DIRECTIVE_RECORD, &directive).await?;
        }
        let is_paused = records.get(OUTBOX_PAUSED_RECORD).map(|value| system::decode_value(value)).transpose()?;
        if let Some(is_paused) = is_paused.filter(|is_paused: &bool| *is_paused != self.is_outbox_paused_by_operator())
            && is_command_later(&map, OUTBOX_PAUSED_RECORD, version)?.map_or(is_paused, |is_later| !is_later)
        {
            self.set_setting_unless_changed(map_version, OUTBOX_PAUSED_RECORD, &is_paused).await?;
        }
        let mut locations = decode_backup_locations(&records)?;
        if is_command_later(&map, LOCATIONS_RECORD, version)? == Some(true) {
            locations = merge_locations(&decode_backup_locations(&map.records)?, &locations);
        }
        self.add_backup_locations(&locations).await?;
        for (key, value) in records {
            if is_dismissal(&key, &value) && map.records.get(&key) != Some(&value) {
                self.change_cluster(ClusterChange::SetRecord { key, value: Some(value) }).await?;
            }
        }
        if version > self.encode_cluster_state()?.0 {
            self.set_setting(STATE_VERSION_OFFSET_RECORD, &StateVersionOffset(version)).await?;
        }
        Ok(())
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

    /// Takes the cluster's id from `location`, if the cluster map is that of a survivor that missed the first backup.
    pub(crate) async fn recover_cluster_id(&self, location: &str) -> NodeResult<()> {
        if !self.consensus.change_cluster(ClusterChange::Read).await?.records.contains_key(ARCHIVE_RECORD)
            && let Some(id) = open_repository(location).await?.identify_cluster(&self.storage).await?
        {
            tracing::warn!(id, location, "continuing with a cluster id that the cluster map lacked");
            self.set_setting(CLUSTER_ID_RECORD, &ClusterIdRecord(id)).await?;
        }
        Ok(())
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

    /// Replaces the current setting with the result of `update`, atomically, and returns that. With `command`, it fails
    /// if another command has started, stopped or moved the archive since.
    pub(crate) async fn update_archive_setting(
        &self,
        command: Option<CommandId>,
        update: impl Fn(Option<ArchiveSetting>) -> NodeResult<Option<ArchiveSetting>>,
    ) -> NodeResult<Option<ArchiveSetting>> {
        let build_change = |command, key: &str, value| {
            ClusterChange::Command(command, ClusterChange::SetRecord { key: key.to_owned(), value }.into())
        };
        let mut attempt_count = 0;
        loop {
            let read =
                command.map_or(ClusterChange::Read, |command| build_change(command, ARCHIVE_COMMAND_RECORD, None));
            let map = self.consensus.change_cluster(read).await?;
            let setting =
                update(map.records.get(ARCHIVE_RECORD).map(|value| system::decode_value(value)).transpose()?)?;
            let value = setting.as_ref().map(system::encode_value).transpose()?.map(Vec::from);
            let condition = CommandId { id: rand::random(), map_version: map.version };
            attempt_count += 1;
            match self.change_cluster(build_change(condition, ARCHIVE_RECORD, value)).await {
                Err(NodeError::Conflict(_)) if attempt_count < MAX_UPDATE_ATTEMPT_COUNT => {}
                result => return result.map(|()| setting),
            }
        }
    }

    /// Fails if the archive of `setting` was replaced, or if `phase` would resume it after its stop.
    pub(crate) async fn set_archive_phase(&self, setting: ArchiveSetting, phase: ArchivePhase) -> NodeResult<()> {
        let is_changeable = |current: &ArchiveSetting| {
            current.id == setting.id && (current.phase != ArchivePhase::Stopped || phase == ArchivePhase::Stopped)
        };
        let update = |current: Option<ArchiveSetting>| match current.filter(is_changeable) {
            Some(current) => Ok(Some(ArchiveSetting { phase, ..current })),
            None => Err(NodeError::Conflict("the archive was stopped or moved; start again".to_owned())),
        };
        self.update_archive_setting(None, update).await.map(drop)
    }

    /// Replaces the archive `previous_id`, which may be stopped, with one at `location`, and returns its id. It fails
    /// after another copy of `command` has done that.
    pub(crate) async fn create_archive(
        &self,
        command: CommandId,
        previous_id: Option<u64>,
        location: String,
        phase: ArchivePhase,
    ) -> NodeResult<u64> {
        let update = |current: Option<ArchiveSetting>| {
            check_archive_unchanged(current, previous_id)?;
            let id = SystemClock.get_wall_time_ms().max(previous_id.map_or(0, |id| id + 1));
            Ok(Some(ArchiveSetting { id, location: location.clone(), phase }))
        };
        let id = self.update_archive_setting(Some(command), update).await?.expect("`update` returns a setting").id;
        tracing::info!(id, location, "starting an archive");
        Ok(id)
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
            let found = ArchiveSetting { id, location: location.to_owned(), phase: ArchivePhase::Running };
            let update = |current: Option<ArchiveSetting>| {
                Ok(current.filter(|current| current.id >= id).or(Some(found.clone())))
            };
            let current = self.update_archive_setting(None, update).await?;
            return Ok(current.filter(|current| current.phase != ArchivePhase::Stopped));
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
    /// Otherwise [`Self::mark_stopped_archive`] writes it later.
    pub(crate) async fn stop_archive(&self, setting: ArchiveSetting) -> NodeResult<bool> {
        let is_marked = self.prepare_archive_stop(&setting, None).await?;
        self.set_archive_phase(setting, ArchivePhase::Stopped).await.map(|()| is_marked)
    }

    /// As [`Self::stop_archive`], but the caller replaces the setting, by one at `successor`. So no shard discards its
    /// deleted logs.
    pub(crate) async fn prepare_archive_stop(
        &self,
        setting: &ArchiveSetting,
        successor: Option<&str>,
    ) -> NodeResult<bool> {
        // The mark precedes the stop, so it is written only if the metadata group can commit that.
        self.consensus.change_cluster(ClusterChange::Read).await?;
        let is_marked = try_write_stop_mark(setting, successor).await;
        if !is_marked {
            self.defer_stop_mark(setting).await?;
        }
        tracing::warn!(id = setting.id, location = setting.location, is_marked, "stopping the archive");
        Ok(is_marked)
    }

    /// Makes [`Self::mark_stopped_archive`] run for `setting` until it succeeds.
    pub(crate) async fn defer_stop_mark(&self, setting: &ArchiveSetting) -> NodeResult<()> {
        self.set_setting(&format!("{UNMARKED_RECORD_PREFIX}{}", setting.id), setting).await
    }

    /// Returns the keys of the stopped archives whose locations lack a record of that.
    pub(super) fn list_unmarked_archives(&self) -> Vec<String> {
        let map = self.consensus.get_cluster_map();
        map.records.keys().filter(|key| key.starts_with(UNMARKED_RECORD_PREFIX)).cloned().collect()
    }

    /// Tries to record the stop of the archive under `key`. A restore would take that archive for complete.
    pub(super) async fn mark_stopped_archive(&self, key: String) {
        let (Some(setting), current) = (self.get_setting::<ArchiveSetting>(&key), self.get_archive_setting()) else {
            return;
        };
        // The next archive would not record itself as the successor of one whose start the cluster map has missed.
        let is_missed = current.as_ref().is_none_or(|current| current.id < setting.id);
        let successor = current.filter(|current| current.id > setting.id).map(|current| current.location);
        if write_stop_mark(&setting, successor.as_deref()).await && !is_missed {
            tracing::info!(id = setting.id, location = setting.location, "recorded the archive's stop");
            // After a failure the mark is written again.
            let _ = self.consensus.change_cluster(ClusterChange::SetRecord { key, value: None }).await;
        }
    }
}

fn get_state_version_offset(map: &ClusterMap) -> NodeResult<u64> {
    let offset = map.records.get(STATE_VERSION_OFFSET_RECORD).map(|value| system::decode_value(value)).transpose()?;
    Ok(offset.map_or(0, |StateVersionOffset(offset)| offset))
}

/// Reports whether the last command for `key` in `map` is at least as recent as the value in a stored state. Returns `None`
/// if there is none, as after a change by release fd4c218, unless the whole map precedes that state.
fn is_command_later(map: &ClusterMap, key: &str, stored_version: u64) -> NodeResult<Option<bool>> {
    let offset = get_state_version_offset(map)?;
    Ok(map
        .get_command_version(key)
        .map(|version| map.is_in_current_incarnation(version) || version + offset > stored_version)
        .or(map.has_lost_version(stored_version.saturating_sub(offset)).then_some(false)))
}

/// The error is transient, because a client that is still waiting can continue with the `current` archive.
pub(crate) fn check_archive_unchanged(current: Option<ArchiveSetting>, expected_id: Option<u64>) -> NodeResult<()> {
    match current.map(|current| current.id) == expected_id {
        true => Ok(()),
        false => Err(NodeError::from_unavailable("another request has started an archive meanwhile")),
    }
}

/// Reports whether the location of `setting` now has a record that the archive ends early, and continues at `successor`.
async fn write_stop_mark(setting: &ArchiveSetting, successor: Option<&str>) -> bool {
    let mark = async {
        let repository = open_repository(&setting.location).await?;
        if let Some(successor) = successor {
            repository.write_successor(setting.id, successor).await?;
        }
        NodeResult::Ok(repository.mark_archive_stopped(setting.id).await?)
    };
    mark.await.is_ok()
}

/// As [`write_stop_mark`], within [`STOP_MARK_TIMEOUT`].
pub(crate) async fn try_write_stop_mark(setting: &ArchiveSetting, successor: Option<&str>) -> bool {
    timeout(STOP_MARK_TIMEOUT, write_stop_mark(setting, successor)).await == Ok(true)
}
