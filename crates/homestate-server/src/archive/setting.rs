//! The cluster's id, the location of its archive, and the other records of the cluster map that a backup holds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use homestate_backup::{BackupError, ClusterArchive, ClusterId, LineageId, Repository};
use homestate_consensus::{
    ClusterChange, ClusterMap, CommandId,
    placement::{PLACEMENTS_RECORD, Placements},
};
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    ArchivePhase, ArchiveSetting,
    lineage::{LINEAGE_RECORD, Lineage, WEBHOOK_SECRETS_RECORD, decode_lineage_id, has_unregistered_replacement},
    open_repository,
    predecessor::encode_deployment_record,
};
use crate::{
    Node, NodeError, NodeResult,
    admin::{BACKUP_SCHEDULE_RECORD, SealedDirectory},
    credentials::{ADMIN_TOKEN_FILE, Api, PROVISIONING_TOKEN_FILE, SERVICE_TOKEN_FILE, TokenHash},
    settings::BACKED_UP_RECORDS,
    sign_in::SIGN_IN_RECORD,
    trust::TokensRecord,
};

const DIRECTIVE_RECORD: &str = BACKED_UP_RECORDS[0];
pub(super) const OUTBOX_PAUSED_RECORD: &str = BACKED_UP_RECORDS[1];
const CLUSTER_ID_RECORD: &str = "cluster_id";
const ARCHIVE_RECORD: &str = "archive";
/// It has no value. It is the subject of the commands that start, stop or move the archive.
const ARCHIVE_COMMAND_RECORD: &str = "archive_command";
const SEALED_DIRECTORY_RECORD: &str = "sealed_directory";
const LOST_ENROLLMENTS_RECORD: &str = "lost_enrollments";
/// A restored cluster takes them from the backup unless it has them, as it does [`BACKED_UP_RECORDS`].
const INHERITED_RECORDS: [&str; 3] = [WEBHOOK_SECRETS_RECORD, SEALED_DIRECTORY_RECORD, LOST_ENROLLMENTS_RECORD];
/// They are inherited too, and a stored value replaces an earlier one in a surviving map.
const REPLACEABLE_RECORDS: [&str; 3] = [SIGN_IN_RECORD, PROVISIONING_TOKEN_FILE, BACKUP_SCHEDULE_RECORD];
/// A backup also has them, and a restored cluster takes its own from the cluster directory.
const IDENTITY_RECORDS: [&str; 3] = [LINEAGE_RECORD, ADMIN_TOKEN_FILE, SERVICE_TOKEN_FILE];
const MAX_UPDATE_ATTEMPT_COUNT: usize = 8;
const MAX_SEALED_DIRECTORY_BYTES: usize = 256 << 10;
const STATE_VERSION_OFFSET_RECORD: &str = "cluster_state_version_offset";
const METADATA_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ClusterIdRecord(ClusterId);

impl SystemValue for ClusterIdRecord {}

/// Keeps the stored states of a cluster map that was rolled back above the earlier ones.
#[derive(Serialize, Deserialize)]
struct StateVersionOffset(u64);

impl SystemValue for StateVersionOffset {}

/// The fingerprint of the device issuer at a restore that may have lost enrollments.
#[derive(Serialize, Deserialize)]
struct LostEnrollments(String);

impl SystemValue for LostEnrollments {}

impl SystemValue for SealedDirectory {}

/// What a backup holds of the cluster itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterState {
    pub initial_shard_count: u32,
    pub records: BTreeMap<String, Vec<u8>>,
}

impl SystemValue for ClusterState {}

impl ClusterState {
    pub fn get_archive_setting(&self) -> Option<ArchiveSetting> {
        decode_record(&self.records, ARCHIVE_RECORD)
    }

    pub fn get_sealed_directory(&self) -> Option<SealedDirectory> {
        decode_record(&self.records, SEALED_DIRECTORY_RECORD)
    }

    pub fn get_lineage_id(&self) -> Option<LineageId> {
        decode_record(&self.records, LINEAGE_RECORD).map(|Lineage { id, .. }| id)
    }

    /// Reports whether a rotation or a waiver has made the cluster refuse `token` at `api`.
    pub fn is_token_revoked(&self, api: Api, token: &str) -> bool {
        decode_record(&self.records, api.get_token_file())
            .is_some_and(|TokensRecord(hashes)| !hashes.contains(&TokenHash::compute(token.as_bytes())))
    }
}

pub(super) fn decode_record<T: SystemValue>(records: &BTreeMap<String, Vec<u8>>, key: &str) -> Option<T> {
    let value = system::decode_value(records.get(key)?);
    value.inspect_err(|error| tracing::error!(key, %error, "cannot decode a cluster setting")).ok()
}

impl Node {
    /// Returns this node's copy, which may be outdated.
    pub(crate) fn get_archive_setting(&self) -> Option<ArchiveSetting> {
        self.consensus.with_cluster_map(decode_archive_setting)
    }

    pub(crate) fn is_drill(&self) -> bool {
        get_archive_phase(self).is_some_and(ArchivePhase::is_drill)
    }

    /// Commits `command`, and voids any write of the setting that an earlier one still has in flight.
    pub(crate) async fn commit_archive_command(&self, command: CommandId) -> NodeResult<()> {
        let map = read_map_for_command(self, Some(command)).await?;
        let condition = CommandId { id: rand::random(), map_version: map.version };
        let rewrite = build_command(condition, ARCHIVE_RECORD, map.records.get(ARCHIVE_RECORD).cloned());
        match self.settings.change_cluster(rewrite).await {
            // Another write has had the same effect.
            Err(NodeError::Conflict(_)) => Ok(()),
            result => result,
        }
    }

    /// Does nothing if the setting has changed since `setting` was read.
    pub(crate) async fn set_archive_phase(&self, setting: ArchiveSetting, phase: ArchivePhase) -> NodeResult<()> {
        let update = |current: Option<ArchiveSetting>| {
            current.filter(|current| *current == setting).map(|_| setting.with_phase(phase))
        };
        update_archive_setting(self, None, update).await.map(drop)
    }
}

/// Returns the version of this node's map, and the [`ClusterState`] in it.
pub(crate) fn encode_cluster_state(node: &Node) -> NodeResult<(u64, Bytes)> {
    let map = node.consensus.get_cluster_map();
    let mut state =
        ClusterState { initial_shard_count: node.config.cluster.initial_shard_count, records: map.records.clone() };
    state
        .records
        .retain(|key, _| is_inherited(key) || IDENTITY_RECORDS.contains(&key.as_str()) || key == PLACEMENTS_RECORD);
    state.records.extend([encode_deployment_record(node, &map)?]);
    if let Some(setting) = decode_archive_setting(&map) {
        state.records.insert(ARCHIVE_RECORD.to_owned(), system::encode_value(&setting)?.into());
    }
    Ok((map.version + get_state_version_offset(&map)?, system::encode_value(&state)?))
}

/// Records what a restore needs of the cluster until a backup has completed at `repository`.
pub(crate) async fn write_archive_summary(node: &Node, repository: &Repository, archive_id: u64) -> NodeResult<()> {
    let (cluster, shard_count) = (get_cluster_id(node).await?, node.consensus.get_cluster_map().shard_count);
    Ok(repository.write_archive_summary(cluster, archive_id, shard_count, encode_cluster_state(node)?).await?)
}

/// Fails unless the placement that `shard` has in the backups at `repository` allows this node.
pub(crate) async fn check_backup_residency(node: &Node, repository: &Repository, shard: u32) -> NodeResult<()> {
    let Some((_, state)) = repository.read_cluster_state().await? else { return Ok(()) };
    let placements = Placements::from_records(&system::decode_value::<ClusterState>(&state)?.records)?;
    let result = node.consensus.get_cluster_map().check_node_allowed(placements.get_rule(shard), shard, node.get_id());
    // The client then tries another node.
    result.map_err(NodeError::from_unavailable)
}

/// Adds those of a backup's `records` that the cluster map lacks.
pub(crate) async fn inherit_records(node: &Node, records: &BTreeMap<String, Vec<u8>>) -> NodeResult<()> {
    node.settings.raise_directive_generation(records).await?;
    node.settings.restore_outbox_pause(records).await?;
    insert_records(node, records, is_inherited).await
}

async fn insert_records(
    node: &Node,
    records: &BTreeMap<String, Vec<u8>>,
    is_selected: impl Fn(&str) -> bool,
) -> NodeResult<()> {
    for (key, value) in records.clone().into_iter().filter(|(key, _)| is_selected(key)) {
        node.consensus.change_cluster(ClusterChange::InsertRecord { key, value }).await?;
    }
    Ok(())
}

pub(crate) fn has_sealed_directory(node: &Node) -> bool {
    node.consensus.get_cluster_map().records.contains_key(SEALED_DIRECTORY_RECORD)
}

pub(crate) async fn set_sealed_directory(node: &Node, command: CommandId, sealed: &SealedDirectory) -> NodeResult<()> {
    if sealed.ciphertext_base64.len() > MAX_SEALED_DIRECTORY_BYTES {
        return Err(NodeError::from_invalid_input(format!(
            "ciphertext_base64 exceeds {MAX_SEALED_DIRECTORY_BYTES} bytes"
        )));
    }
    node.settings
        .change_cluster(build_command(command, SEALED_DIRECTORY_RECORD, Some(system::encode_value(sealed)?.into())))
        .await
}

pub(crate) async fn record_lost_enrollments(node: &Node) -> NodeResult<()> {
    if may_lack_enrollments(node) {
        return Ok(());
    }
    node.settings
        .set_setting(LOST_ENROLLMENTS_RECORD, &LostEnrollments(node.trust.get_device_trust().compute_fingerprint()))
        .await
}

/// Reports whether a device that no household lists may have a certificate from the current issuer.
pub(crate) fn may_lack_enrollments(node: &Node) -> bool {
    let record = node.settings.get_setting::<LostEnrollments>(LOST_ENROLLMENTS_RECORD);
    record.is_some_and(|record| record.0 == node.trust.get_device_trust().compute_fingerprint())
}

/// Stores the settings that commands have changed. During a restore the map may lack the others, so they are kept.
pub(super) async fn write_commanded_settings(node: &Node, setting: &ArchiveSetting) -> NodeResult<()> {
    let (repository, cluster) = (open_repository(&setting.location).await?, get_cluster_id(node).await?);
    let stored = repository.read_cluster_state().await?;
    let ((version, mut encoded_state), map) = (encode_cluster_state(node)?, node.consensus.get_cluster_map());
    if let Some((stored_version, stored_state)) = stored {
        let mut state: ClusterState = system::decode_value(&encoded_state)?;
        for (key, value) in system::decode_value::<ClusterState>(&stored_state)?.records {
            if (setting.phase == ArchivePhase::Restoring
                || [&BACKED_UP_RECORDS[..], &REPLACEABLE_RECORDS].concat().contains(&key.as_str()))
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
pub(crate) async fn recover_settings(node: &Node, repository: &Repository, allows_gaps: bool) -> NodeResult<()> {
    let map = node.settings.read_cluster_map().await?;
    let map_version = map.version;
    let stored = match repository.read_cluster_state().await {
        Err(BackupError::Damaged { .. }) if allows_gaps => None,
        result => result?,
    };
    let Some((version, state)) = stored else { return Ok(()) };
    let ClusterState { records, .. } = system::decode_value(&state)?;
    let directive = records.get(DIRECTIVE_RECORD).map(|value| system::decode_value(value)).transpose()?;
    if let Some(directive) = directive.filter(|_| directive > node.settings.get_directive()) {
        node.settings.set_setting_unless_changed(map_version, DIRECTIVE_RECORD, &directive).await?;
    }
    let is_paused = records.get(OUTBOX_PAUSED_RECORD).map(|value| system::decode_value(value)).transpose()?;
    if let Some(is_paused) =
        is_paused.filter(|is_paused: &bool| *is_paused != node.settings.is_outbox_paused_by_operator())
        && is_command_later(&map, OUTBOX_PAUSED_RECORD, version)?.map_or(is_paused, |is_later| !is_later)
    {
        node.settings.set_setting_unless_changed(map_version, OUTBOX_PAUSED_RECORD, &is_paused).await?;
    }
    for (key, value) in records.iter().filter(|(key, _)| REPLACEABLE_RECORDS.contains(&key.as_str())) {
        if !map.records.contains_key(key) || is_command_later(&map, key, version)? == Some(false) {
            node.settings.set_record_unless_changed(map_version, key, value.clone()).await?;
        }
    }
    insert_records(node, &records, |key| INHERITED_RECORDS.contains(&key) && !map.records.contains_key(key)).await?;
    if version > encode_cluster_state(node)?.0 {
        node.settings.set_setting(STATE_VERSION_OFFSET_RECORD, &StateVersionOffset(version)).await?;
    }
    Ok(())
}

/// Returns the cluster's id, which is drawn at its first use.
pub(crate) async fn get_cluster_id(node: &Node) -> NodeResult<ClusterId> {
    if !node.consensus.get_cluster_map().records.contains_key(CLUSTER_ID_RECORD) {
        let value = system::encode_value(&ClusterIdRecord(rand::random()))?.into();
        node.consensus.change_cluster(ClusterChange::InsertRecord { key: CLUSTER_ID_RECORD.to_owned(), value }).await?;
    }
    let record = node.settings.get_setting(CLUSTER_ID_RECORD).map(|ClusterIdRecord(id)| id);
    record.ok_or_else(|| NodeError::from_unavailable("the cluster map has no readable cluster id"))
}

/// Takes the cluster's id from `location`, if the cluster map is that of a survivor that missed the first backup.
pub(crate) async fn recover_cluster_id(node: &Node, location: &str) -> NodeResult<()> {
    if !node.consensus.change_cluster(ClusterChange::Read).await?.records.contains_key(ARCHIVE_RECORD)
        && let Some(id) = open_repository(location).await?.identify_cluster(&node.storage).await?
    {
        tracing::warn!(id, location, "continuing with a cluster id that the cluster map lacked");
        node.settings.set_setting(CLUSTER_ID_RECORD, &ClusterIdRecord(id)).await?;
    }
    Ok(())
}

pub(super) fn decode_archive_setting(map: &ClusterMap) -> Option<ArchiveSetting> {
    let mut setting: ArchiveSetting = decode_record(&map.records, ARCHIVE_RECORD)?;
    let abandoned_id =
        decode_record::<Lineage>(&map.records, LINEAGE_RECORD).map(|lineage| lineage.abandoned_archive_id);
    if Some(setting.id) <= abandoned_id && !setting.phase.is_drill() {
        setting.phase = ArchivePhase::Stopped;
    } else if has_unregistered_replacement(map) {
        // No register confirms it, so everything waits until a waiver.
        setting.phase = ArchivePhase::Running;
    }
    Some(setting)
}

pub(super) fn decode_cluster_archive(node: &Node, map: &ClusterMap) -> ClusterArchive {
    let cluster_id = decode_record(&map.records, CLUSTER_ID_RECORD).map_or(0, |ClusterIdRecord(id)| id);
    ClusterArchive {
        cluster_id,
        lineage_id: decode_lineage_id(node, &map.records),
        setting: decode_archive_setting(map),
    }
}

/// Returns this node's copy, which may be outdated. The cluster's id is 0 until its first use.
pub(crate) fn get_cluster_archive(node: &Node) -> ClusterArchive {
    decode_cluster_archive(node, &node.consensus.get_cluster_map())
}

pub(crate) fn get_archive_phase(node: &Node) -> Option<ArchivePhase> {
    node.get_archive_setting().map(|setting| setting.phase)
}

pub(crate) fn get_running_archive(node: &Node) -> Option<ArchiveSetting> {
    node.get_archive_setting().filter(|setting| setting.phase.is_archiving())
}

/// Returns the current setting or, while the metadata group has no leader, this node's copy.
pub(crate) async fn read_archive_setting(node: &Node) -> Option<ArchiveSetting> {
    let _ = timeout(METADATA_TIMEOUT, node.consensus.change_cluster(ClusterChange::Read)).await;
    node.get_archive_setting()
}

/// Returns a current map. With `command`, it fails if another command has started, stopped or moved the archive since.
pub(super) async fn read_map_for_command(node: &Node, command: Option<CommandId>) -> NodeResult<Arc<ClusterMap>> {
    let Some(command) = command else { return node.settings.read_cluster_map().await };
    Ok(node.consensus.change_cluster(build_command(command, ARCHIVE_COMMAND_RECORD, None)).await?)
}

/// Atomically replaces the setting with the result of `update`, unless that is `None`. Reports whether it did so.
pub(super) async fn update_archive_setting(
    node: &Node,
    command: Option<CommandId>,
    update: impl Fn(Option<ArchiveSetting>) -> Option<ArchiveSetting>,
) -> NodeResult<bool> {
    for _ in 0..MAX_UPDATE_ATTEMPT_COUNT {
        let map = read_map_for_command(node, command).await?;
        let Some(setting) = update(decode_archive_setting(&map)) else { return Ok(false) };
        let condition = CommandId { id: rand::random(), map_version: map.version };
        let value = Some(system::encode_value(&setting)?.into());
        match node.settings.change_cluster(build_command(condition, ARCHIVE_RECORD, value)).await {
            Err(NodeError::Conflict(_)) => {}
            result => return result.map(|()| true),
        }
    }
    Err(homestate_backup::RegisterRefusal::Changed.into())
}

fn is_inherited(key: &str) -> bool {
    BACKED_UP_RECORDS.contains(&key) || INHERITED_RECORDS.contains(&key) || REPLACEABLE_RECORDS.contains(&key)
}

fn build_command(command: CommandId, key: &str, value: Option<Vec<u8>>) -> ClusterChange {
    ClusterChange::Command(command, ClusterChange::SetRecord { key: key.to_owned(), value }.into())
}

fn get_state_version_offset(map: &ClusterMap) -> NodeResult<u64> {
    let offset = map.records.get(STATE_VERSION_OFFSET_RECORD).map(|value| system::decode_value(value)).transpose()?;
    Ok(offset.map_or(0, |StateVersionOffset(offset)| offset))
}

/// Reports whether the last command for `key` in `map` is at least as recent as the value in a stored state. Returns `None`
/// if there is none, as after a change by release 0.2.0, unless the whole map precedes that state.
fn is_command_later(map: &ClusterMap, key: &str, stored_version: u64) -> NodeResult<Option<bool>> {
    let offset = get_state_version_offset(map)?;
    Ok(map
        .get_command_version(key)
        .map(|version| map.is_in_current_incarnation(version) || version + offset > stored_version)
        .or(map.has_lost_version(stored_version.saturating_sub(offset)).then_some(false)))
}
