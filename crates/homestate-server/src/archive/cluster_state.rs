//! What a location holds of the cluster itself, and how a restore takes it back.
//!
//! The map of a restoring cluster or of a recreated metadata group may lack what the archive has. No state is encoded
//! from such a map until the archive's has been [merged](super::setting_versions) into it.

use bytes::Bytes;
use homestate_backup::{BackupError, LineageId, Repository};
use homestate_consensus::{
    ClusterChange, ClusterMap, CommandId,
    placement::{PLACEMENTS_RECORD, Placements},
};
use homestate_core::system::{self, SystemValue};
use homestate_net::TrustRoot;
use serde::{Deserialize, Serialize};

use super::{
    ArchivePhase, ArchiveSetting, confirm_register,
    lineage::{LINEAGE_RECORD, Lineage},
    open_repository,
    predecessor::{encode_node_records, list_revoked_nodes, refuse_replaced_nodes},
    setting::{ARCHIVE_RECORD, SEALED_DIRECTORY_RECORD, decode_archive_setting, decode_record, get_cluster_id},
    setting_versions::{Records, export_settings, has_current_command, has_setting_versions, merge_settings},
};
use crate::{
    Node, NodeError, NodeResult,
    admin::{SealedDirectory, StoredCredentials},
    credentials::{Api, PROVISIONING_TOKEN_FILE, TokenHash},
    sign_in::{SIGN_IN_RECORD, SetAuth, get_auth_setting},
    trust::{TokensRecord, compute_fingerprint, find_trust_root, format_retired_key},
};

/// A state has them beside the merged settings. A restore has a rule of its own for each.
const DESCRIPTIVE_RECORDS: [&str; 2] = [LINEAGE_RECORD, PLACEMENTS_RECORD];
const RECOVERY_RECORD: &str = "settings_recovery";
/// Only in a stored state, once the operator has set a device issuer. Release 0.4.0 and earlier wrote none.
const TRUST_ROOT_RECORD: &str = "trust_root";
const MAX_MERGE_ATTEMPT_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
struct TrustRootRecord(TrustRoot);

impl SystemValue for TrustRootRecord {}

/// The last recovery of the settings.
#[derive(PartialEq, Serialize, Deserialize)]
struct Recovery {
    incarnation_start: u64,
    /// `None` if the cluster had no archive.
    archive_id: Option<u64>,
}

impl SystemValue for Recovery {}

impl Recovery {
    fn new(map: &ClusterMap, archive_id: Option<u64>) -> Self {
        Self { incarnation_start: map.get_incarnation_start(), archive_id }
    }

    /// Returns the last recovery since the metadata group began or was recreated.
    fn from_map(map: &ClusterMap) -> Option<Self> {
        decode_record::<Self>(&map.records, RECOVERY_RECORD)
            .filter(|recovery| recovery.incarnation_start == map.get_incarnation_start())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterState {
    pub initial_shard_count: u32,
    pub records: Records,
}

impl SystemValue for ClusterState {
    /// Every restore decodes the state first. So release 0.4.0, which has version 1 and would ignore parts of the logs
    /// and of `records`, refuses a location at which this release has archived.
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> homestate_core::Result<Self> {
        Self::decode_current(document)
    }
}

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
        self.get_token_hashes(api).is_some_and(|hashes| !hashes.contains(&TokenHash::compute(token.as_bytes())))
    }

    /// Release 0.4.0 and earlier stored them only after a rotation.
    fn get_token_hashes(&self, api: Api) -> Option<Vec<TokenHash>> {
        decode_record(&self.records, api.get_token_file()).map(|TokensRecord(hashes)| hashes)
    }

    pub fn describe_credentials(&self, node: &Node) -> NodeResult<StoredCredentials> {
        Ok(StoredCredentials {
            admin_tokens: self.get_token_hashes(Api::Admin),
            service_tokens: self.get_token_hashes(Api::Service),
            provisioning_tokens: self.get_token_hashes(Api::Provisioning),
            trust_root: self.get_trust_root(),
            sealed_directory: self.get_sealed_directory(),
            revoked_nodes: list_revoked_nodes(node, &self.records)?,
            is_from_earlier_release: !has_setting_versions(&self.records),
        })
    }

    pub fn get_trust_root(&self) -> Option<TrustRoot> {
        decode_record(&self.records, TRUST_ROOT_RECORD).map(|TrustRootRecord(trust_root)| trust_root)
    }

    /// `trust_root` is one that the cluster has had.
    pub fn is_issuer_replaced(&self, trust_root: &TrustRoot) -> bool {
        self.records.contains_key(&format_retired_key(&compute_fingerprint(trust_root)))
            || self.get_trust_root().is_some_and(|current| current != *trust_root)
    }
}

/// Returns the running archive if it may have settings that `map` lacks.
pub(super) fn find_unrecovered_archive(map: &ClusterMap) -> Option<ArchiveSetting> {
    decode_archive_setting(map).filter(|setting| {
        setting.phase.is_archiving()
            && (map.is_recreated() || setting.phase == ArchivePhase::Restoring)
            && Recovery::from_map(map) != Some(Recovery::new(map, Some(setting.id)))
    })
}

/// Reports whether `map` has the settings of the restore or the drill that `setting` stands for.
pub(super) fn has_inherited_settings(map: &ClusterMap, setting: &ArchiveSetting) -> bool {
    Recovery::from_map(map) == Some(Recovery::new(map, Some(setting.id).filter(|_| !setting.phase.is_drill())))
}

/// Returns the version of this node's map, and the [`ClusterState`] in it. It first recovers the settings if need be.
pub(crate) async fn encode_cluster_state(node: &Node) -> NodeResult<(u64, Bytes)> {
    if let Some(setting) = find_unrecovered_archive(&node.consensus.get_cluster_map()) {
        let repository = open_repository(&setting.location).await?;
        // A survivor may have missed a stop or a move, after which this location has outdated settings.
        confirm_register(node, &repository, &setting).await?;
        recover_from_location(node, &repository, Some(&setting), false).await?;
        record_recovery(node, Some(setting.id)).await?;
    }
    let map = node.consensus.get_cluster_map();
    if find_unrecovered_archive(&map).is_some() {
        return Err(NodeError::from_unavailable("the archive has changed during the recovery of its settings"));
    }
    let (version, mut records) = export_settings(&map)?;
    // The operator may have reinstated a token.
    for api in [Api::Admin, Api::Service, Api::Provisioning] {
        let accepted =
            decode_record(&map.records, api.get_token_file()).map_or(Vec::new(), |TokensRecord(hashes)| hashes);
        accepted.iter().for_each(|hash| _ = records.remove(&format_retired_key(hash.as_str())));
    }
    if let Some(trust_root) = find_trust_root(&map) {
        records.remove(&format_retired_key(&compute_fingerprint(&trust_root)));
    }
    let trust_root = find_trust_root(&map).unwrap_or_else(|| node.trust.get_device_trust().issuer.trust_root().clone());
    records.insert(TRUST_ROOT_RECORD.to_owned(), system::encode_value(&TrustRootRecord(trust_root))?.into());
    records
        .extend(DESCRIPTIVE_RECORDS.iter().filter_map(|key| Some((key.to_string(), map.records.get(*key)?.clone()))));
    for api in [Api::Admin, Api::Service] {
        let encode_own_hashes =
            || system::encode_value(&TokensRecord(node.trust.list_token_hashes(api))).map(Vec::from);
        let value = map.records.get(api.get_token_file()).cloned().map_or_else(encode_own_hashes, Ok)?;
        records.insert(api.get_token_file().to_owned(), value);
    }
    records.extend(encode_node_records(node, &map)?);
    if let Some(setting) = decode_archive_setting(&map) {
        records.insert(ARCHIVE_RECORD.to_owned(), system::encode_value(&setting)?.into());
    }
    let state = ClusterState { initial_shard_count: node.config.cluster.initial_shard_count, records };
    Ok((version, system::encode_value(&state)?))
}

/// Records what a restore needs of the cluster until a backup has completed at `repository`.
pub(crate) async fn write_archive_summary(node: &Node, repository: &Repository, archive_id: u64) -> NodeResult<()> {
    let (cluster, shard_count) = (get_cluster_id(node).await?, node.consensus.get_cluster_map().shard_count);
    Ok(repository.write_archive_summary(cluster, archive_id, shard_count, encode_cluster_state(node).await?).await?)
}

/// Fails unless the placement that `shard` has in the backups at `repository` allows this node.
pub(crate) async fn check_backup_residency(node: &Node, repository: &Repository, shard: u32) -> NodeResult<()> {
    let Some((_, state)) = repository.read_cluster_state().await? else { return Ok(()) };
    let placements = Placements::from_records(&system::decode_value::<ClusterState>(&state)?.records)?;
    let result = node.consensus.get_cluster_map().check_node_allowed(placements.get_rule(shard), shard, node.get_id());
    // The client then tries another node.
    result.map_err(NodeError::from_unavailable)
}

/// Returns `None` if the location has no state, or with `allows_damage` none that is intact.
pub(crate) async fn read_stored_state(
    repository: &Repository,
    allows_damage: bool,
) -> NodeResult<Option<(u64, ClusterState)>> {
    let stored = match repository.read_cluster_state().await {
        Err(BackupError::Damaged { .. }) if allows_damage => None,
        result => result?,
    };
    Ok(stored.map(|(version, state)| system::decode_value(&state).map(|state| (version, state))).transpose()?)
}

/// Fails if this node accepts its device issuer or a token of `apis` although a stored state's `records` list that as
/// retired. A location has neither the issuer's key nor the right to name an admin token, so no merge replaces them.
pub(crate) fn check_no_retired_credential(node: &Node, records: &Records, apis: &[Api]) -> NodeResult<()> {
    let is_retired = |id: &str| records.contains_key(&format_retired_key(id));
    let has_retired_token =
        |api: &&Api| node.trust.list_token_hashes(**api).iter().any(|hash| is_retired(hash.as_str()));
    let credential = match apis.iter().find(has_retired_token) {
        Some(api) => format!("a revoked {} token", api.get_name()),
        None if is_retired(&node.trust.get_device_trust().compute_fingerprint()) => "a replaced device issuer".into(),
        None => return Ok(()),
    };
    Err(NodeError::Conflict(format!(
        "the backup location shows that the nodes accept {credential}; use a current cluster directory, such as that \
         of `cluster recover-directory`, with `cluster init --from` or with `restore --stalled-shards \
         --reset-credentials`"
    )))
}

async fn merge_state(node: &Node, state_version: u64, records: &Records) -> NodeResult<()> {
    for _ in 0..MAX_MERGE_ATTEMPT_COUNT {
        let map = node.settings.read_cluster_map().await?;
        let changes = merge_settings(&map, state_version, records)?;
        if changes.is_empty() {
            return Ok(());
        }
        let condition = CommandId { id: rand::random(), map_version: map.version };
        match node
            .settings
            .change_cluster(ClusterChange::Command(condition, ClusterChange::SetRecords(changes).into()))
            .await
        {
            Err(NodeError::Conflict(_)) => {}
            result => return result,
        }
    }
    Err(NodeError::from_unavailable("other commands keep changing the settings that the restore recovers"))
}

async fn record_recovery(node: &Node, archive_id: Option<u64>) -> NodeResult<()> {
    let map = node.consensus.get_cluster_map();
    let recovery = Recovery::new(&map, archive_id);
    if Recovery::from_map(&map).as_ref() == Some(&recovery) {
        return Ok(());
    }
    node.settings.set_setting(RECOVERY_RECORD, &recovery).await
}

/// How far a whole restore may trust the credentials in its backup's settings.
pub(crate) enum SettingsSource<'a> {
    /// The archive's last state, or any state in a drill.
    Confirmed,
    /// It may lack a revocation. The hash is that of the cluster directory's provisioning token.
    Unconfirmed(Option<&'a TokenHash>),
}

/// Gives a cluster that is being restored the settings in a backup's `records`. `archive_id` is that of the restore.
pub(crate) async fn inherit_settings(
    node: &Node,
    records: &Records,
    source: SettingsSource<'_>,
    archive_id: Option<u64>,
) -> NodeResult<()> {
    node.trust.pin_credentials().await?;
    // The states of each owner of a location have versions of their own.
    merge_state(node, 0, records).await?;
    // A drill may have the node ids of the cluster that it copies.
    if archive_id.is_some() {
        refuse_replaced_nodes(node, records).await?;
    }
    if let SettingsSource::Unconfirmed(provisioning_hash) = source {
        revoke_unconfirmed_credentials(node, provisioning_hash).await?;
        retire_replaced_credentials(node, records).await?;
    }
    record_recovery(node, archive_id).await
}

/// Retires each credential in a backup's `records` in whose place this node accepts another. The backup may precede the
/// replacement, whose record was lost with the archive.
async fn retire_replaced_credentials(node: &Node, records: &Records) -> NodeResult<()> {
    let own_fingerprint = node.trust.get_device_trust().compute_fingerprint();
    let fingerprint = decode_record(records, TRUST_ROOT_RECORD).map(|TrustRootRecord(root)| compute_fingerprint(&root));
    let mut ids = Vec::from_iter(fingerprint.filter(|fingerprint| *fingerprint != own_fingerprint));
    for api in [Api::Admin, Api::Service, Api::Provisioning] {
        let accepted = node.trust.list_token_hashes(api);
        let stored = decode_record(records, api.get_token_file()).map_or(Vec::new(), |TokensRecord(hashes)| hashes);
        let replaced = stored.iter().filter(|hash| !accepted.is_empty() && !accepted.contains(hash));
        ids.extend(replaced.map(|hash| hash.as_str().to_owned()));
    }
    if ids.is_empty() {
        return Ok(());
    }
    let changes = ids.iter().map(|id| (format_retired_key(id), Some(Vec::new()))).collect();
    node.settings.change_cluster(ClusterChange::SetRecords(changes)).await
}

/// Merges the state at `repository`, which is that of `archive` or else passive. Reports whether there was one.
async fn recover_from_location(
    node: &Node,
    repository: &Repository,
    archive: Option<&ArchiveSetting>,
    allows_gaps: bool,
) -> NodeResult<bool> {
    let phase = archive.map(|archive| archive.phase);
    // Such an archive has confirmed nothing, and the location has at most the state of an earlier one.
    let is_new = matches!(phase, Some(ArchivePhase::Starting | ArchivePhase::Moving));
    let Some((version, ClusterState { records, .. })) = read_stored_state(repository, allows_gaps || is_new).await?
    else {
        if phase == Some(ArchivePhase::Running) && !allows_gaps {
            let cause = "the archive has lost the cluster's settings, which the surviving nodes may lack; accept that \
                         by `restore --stalled-shards --allow-gaps`";
            return Err(NodeError::Conflict(cause.to_owned()));
        }
        return Ok(false);
    };
    refuse_replaced_nodes(node, &records).await?;
    merge_state(node, version, &records).await?;
    check_no_retired_credential(node, &records, &[Api::Admin, Api::Service, Api::Provisioning]).map(|()| true)
}

/// Recovers the settings of a recreated metadata group in a restore of shards, from `archive` or else from `location`.
/// `provisioning_hash` is that of the cluster directory's token, whose other credentials this node must have.
pub(crate) async fn recover_settings(
    node: &Node,
    archive: Option<&ArchiveSetting>,
    location: Option<&String>,
    provisioning_hash: Option<&TokenHash>,
    allows_gaps: bool,
) -> NodeResult<()> {
    let (map, archive_id) = (node.settings.read_cluster_map().await?, archive.map(|archive| archive.id));
    if !map.is_recreated() {
        return Ok(());
    }
    node.trust.pin_credentials().await?;
    let last_recovery = Recovery::from_map(&map);
    if archive.is_some() && last_recovery == Some(Recovery::new(&map, archive_id)) {
        return Ok(());
    }
    let mut is_confirmed = last_recovery.is_some();
    if let Some(location) = archive.map(|archive| &archive.location).or(location) {
        let repository = open_repository(location).await?;
        is_confirmed |= recover_from_location(node, &repository, archive, allows_gaps).await? && archive.is_some();
    }
    if !is_confirmed {
        revoke_unconfirmed_credentials(node, provisioning_hash).await?;
    }
    record_recovery(node, archive_id).await
}

/// Without an archive, nothing shows whether the survivors or a backup have missed a revocation through the admin API. So the
/// cluster refuses JWTs, and every provisioning token but `provisioning_hash`, until a command sets them again.
async fn revoke_unconfirmed_credentials(node: &Node, provisioning_hash: Option<&TokenHash>) -> NodeResult<()> {
    let map = node.settings.read_cluster_map().await?;
    if get_auth_setting(node).is_some() && !has_current_command(&map, SIGN_IN_RECORD) {
        tracing::warn!("refusing every JWT until `cluster set-auth`, because no archive confirms the setting");
        node.settings.set_setting_unless_changed(map.version, SIGN_IN_RECORD, &SetAuth { auth: None }).await?;
    }
    let accepted = node.trust.list_token_hashes(Api::Provisioning);
    let is_current =
        |hash: &&TokenHash| accepted.contains(hash) || !map.records.contains_key(&format_retired_key(hash.as_str()));
    let confirmed = Vec::from_iter(provisioning_hash.filter(is_current).cloned());
    if confirmed != accepted && !has_current_command(&map, PROVISIONING_TOKEN_FILE) {
        node.settings
            .set_setting_unless_changed(map.version, PROVISIONING_TOKEN_FILE, &TokensRecord(confirmed))
            .await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The type of release 0.4.0 and earlier.
    #[derive(Serialize, Deserialize)]
    struct EarlierClusterState(u32, Records);

    impl SystemValue for EarlierClusterState {}

    #[test]
    fn earlier_release_refuses_the_state_and_its_own_is_read() {
        let records = Records::from([("key".to_owned(), vec![1, 2])]);
        let earlier = system::encode_value(&EarlierClusterState(8, records.clone())).unwrap();
        let state: ClusterState = system::decode_value(&earlier).unwrap();
        assert_eq!((state.initial_shard_count, &state.records), (8, &records));
        assert!(system::decode_value::<EarlierClusterState>(&system::encode_value(&state).unwrap()).is_err());
    }
}
