//! The records of the cluster map that describe its backups: the cluster's id, its archive and its sealed directory.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use homestate_backup::{ClusterArchive, ClusterId};
use homestate_consensus::{ClusterChange, ClusterMap, CommandId};
use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    ArchivePhase, ArchiveSetting,
    lineage::{LINEAGE_RECORD, Lineage, decode_lineage_id, has_unregistered_replacement},
    open_repository,
};
use crate::{Node, NodeError, NodeResult, admin::SealedDirectory};

const CLUSTER_ID_RECORD: &str = "cluster_id";
pub(super) const ARCHIVE_RECORD: &str = "archive";
/// It has no value. It is the subject of the commands that start, stop or move the archive.
const ARCHIVE_COMMAND_RECORD: &str = "archive_command";
pub(super) const SEALED_DIRECTORY_RECORD: &str = "sealed_directory";
pub(super) const LOST_ENROLLMENTS_RECORD: &str = "lost_enrollments";
const MAX_UPDATE_ATTEMPT_COUNT: usize = 8;
const MAX_SEALED_DIRECTORY_BYTES: usize = 512 << 10;
const METADATA_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ClusterIdRecord(ClusterId);

impl SystemValue for ClusterIdRecord {}

/// The fingerprint of the device issuer at a restore that may have lost enrollments.
#[derive(Serialize, Deserialize)]
struct LostEnrollments(String);

impl SystemValue for LostEnrollments {}

impl SystemValue for SealedDirectory {}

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
    let record = LostEnrollments(node.trust.get_device_trust().compute_fingerprint());
    let map_version = node.consensus.get_cluster_map().version;
    node.settings.set_setting_unless_changed(map_version, LOST_ENROLLMENTS_RECORD, &record).await
}

/// Reports whether a device that no household lists may have a certificate from the current issuer.
pub(crate) fn may_lack_enrollments(node: &Node) -> bool {
    let record = node.settings.get_setting::<LostEnrollments>(LOST_ENROLLMENTS_RECORD);
    record.is_some_and(|record| record.0 == node.trust.get_device_trust().compute_fingerprint())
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
    try_confirm_map(node).await;
    node.get_archive_setting()
}

/// Reports whether the metadata group has confirmed this node's map in time.
pub(crate) async fn try_confirm_map(node: &Node) -> bool {
    matches!(timeout(METADATA_TIMEOUT, node.consensus.change_cluster(ClusterChange::Read)).await, Ok(Ok(_)))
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

fn build_command(command: CommandId, key: &str, value: Option<Vec<u8>>) -> ClusterChange {
    ClusterChange::Command(command, ClusterChange::SetRecord { key: key.to_owned(), value }.into())
}
