//! The admin API's documents for backups, the archive and restores.

use std::collections::BTreeSet;

use homestate_core::{DeviceId, HouseholdId, Version};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{NodeId, credentials::TokenHash};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupLocation {
    /// `s3://BUCKET/PREFIX`, or an absolute directory that every node has mounted.
    pub location: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartBackup {
    /// As in [`BackupLocation`]. If the cluster has no archive, it starts one here.
    pub location: String,
    /// Reuses no object of an earlier backup.
    #[serde(default)]
    pub full: bool,
    /// Closes the archive if it is elsewhere, and starts it here. Answers then wait until every shard is uploaded, so
    /// back up here first.
    #[serde(default)]
    pub move_archive: bool,
    /// As in [`StartRestore`].
    #[serde(default)]
    pub lineage_id: Option<u64>,
}

/// The waiver by which a cluster continues although it may lack confirmed changes, or may have been replaced. It also
/// pauses the outbox, and ends pending webhooks as `unknown`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewLineage {
    /// Random.
    pub id: u64,
    /// Of a new token, which becomes the only one that the service API accepts.
    pub service_token_hash: TokenHash,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CompleteAbandonment {
    /// As in [`NewLineage`].
    pub id: u64,
    /// As in [`NewLineage`]. It is ignored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub service_token_hash: Option<TokenHash>,
    /// The shards whose effects were not abandoned. Each sends no webhook until its next leader has done that.
    #[serde(default)]
    pub stalled_shards: Vec<u32>,
}

/// The operator's cluster directory, encrypted with its recovery key. Each backup holds the last one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SealedDirectory {
    pub ciphertext_base64: String,
}

/// What a location shows of the cluster's credentials.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct StoredCredentials {
    /// The SHA-256 hashes of the accepted tokens, or null if the location lacks them.
    pub admin_tokens: Option<Vec<TokenHash>>,
    pub service_tokens: Option<Vec<TokenHash>>,
    pub provisioning_tokens: Option<Vec<TokenHash>>,
    /// Empty if the location is that of other nodes.
    pub revoked_nodes: BTreeSet<NodeId>,
    /// Release 0.4.0 or earlier has stored them, so that release may have replaced them since.
    pub is_from_earlier_release: bool,
    /// Null unless a cluster of release 0.5.0 or later has archived it.
    #[schemars(with = "Option<serde_json::Value>")]
    pub trust_root: Option<homestate_net::TrustRoot>,
    pub sealed_directory: Option<SealedDirectory>,
}

/// A backup or restore in progress. Pass it unchanged to the step of each shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupPlan {
    pub location: String,
    /// The backup's id: the Unix time in milliseconds at which it started.
    pub backup: u64,
    pub shard_count: u32,
    /// Limits a restore to one household.
    #[schemars(with = "Option<String>")]
    pub household: Option<HouseholdId>,
    /// The archive that the steps write. Null in a passive backup, in a drill, and if there is nothing to restore.
    pub archive: Option<u64>,
    #[serde(default)]
    pub full: bool,
    /// A restore starts from `backup`, even where a shard has a newer one.
    #[serde(default)]
    pub is_backup_chosen: bool,
    /// Tells the restores of one backup apart.
    #[serde(default)]
    pub run_id: u32,
    #[serde(default)]
    pub allow_gaps: bool,
    /// With `allow_gaps`: the missing or damaged objects that belong to no shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<String>,
    /// A restore writes nothing to `location`, and awaits every device.
    #[serde(default)]
    pub is_passive: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CompleteBackup {
    pub plan: BackupPlan,
    /// Deletes all but this many of the newest backups. By default all are kept.
    pub keep_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PruneBackups {
    /// As in [`RecoverShard`].
    pub run_id: u64,
    pub location: String,
    pub keep_count: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MountProbe {
    pub location: String,
    /// Random, and the same in each operation.
    pub id: u64,
    pub operation: ProbeOperation,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProbeOperation {
    Write,
    /// Fails unless the node finds the probe.
    Read,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckRestore {
    /// As in [`RecoverShard`].
    pub run_id: u64,
    pub location: String,
    /// As in [`StartRestore`].
    pub backup: Option<u64>,
    /// Fails if the shard has any household, unless the cluster is a drill already.
    #[serde(default)]
    pub drill: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartRestore {
    pub location: String,
    /// The backup from which the archive is replayed. By default, the newest.
    pub backup: Option<u64>,
    /// By default, every household that the cluster lacks and that was not deleted.
    #[schemars(with = "Option<String>")]
    pub household: Option<HouseholdId>,
    /// Restores what precedes a missing or damaged part of the archive.
    #[serde(default)]
    pub allow_gaps: bool,
    /// Takes the location even from a cluster that is running and archiving there.
    #[serde(default)]
    pub take_over: bool,
    /// That of the cluster directory. Null is the first lineage of its certificate authority.
    #[serde(default)]
    pub lineage_id: Option<u64>,
    /// With `archive_location`: restores from a location that may lack confirmed changes, and writes nothing to it.
    /// Without: makes the cluster a drill.
    #[serde(default)]
    pub new_lineage: Option<NewLineage>,
    /// Of the cluster directory's token. Without the archive's settings, the cluster accepts no other one, and no JWT.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provisioning_token_hash: Option<TokenHash>,
    /// Where the new lineage archives.
    #[serde(default)]
    pub archive_location: Option<String>,
    /// The last archive that the cluster directory has recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_archive: Option<ArchiveRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ArchiveRecord {
    /// As `archive` in [`BackupPlan`].
    pub id: u64,
    pub location: String,
    /// False in a record of release 0.3.0 or earlier.
    #[serde(default)]
    pub has_register: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreScope {
    /// Null for the restores of the cluster and of its shards.
    #[schemars(with = "Option<String>")]
    pub household: Option<HouseholdId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverShard {
    /// Random, and the same in each repetition of the request. It keeps an abandoned run's result from a later run.
    pub run_id: u64,
    /// By default, that of the archive. Only a cluster without an archive may name another.
    pub location: Option<String>,
    /// Without a location or an archive, the surviving replica alone may be used.
    #[serde(default)]
    pub replica_only: bool,
    /// Of the cluster directory's token. Without an archive, a recreated metadata group accepts no other one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provisioning_token_hash: Option<TokenHash>,
    /// That of the cluster directory, if it is not the first.
    #[serde(default)]
    pub lineage_id: Option<u64>,
    pub backup: Option<u64>,
    #[serde(default)]
    pub allow_gaps: bool,
    /// As in [`StartRestore`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_archive: Option<ArchiveRecord>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecreateGroup {
    /// A stalled shard, or 4294967295 for the metadata group.
    pub shard: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyShard {
    /// As in [`RecoverShard`].
    pub run_id: u64,
    pub location: String,
    /// By default, the newest.
    pub backup: Option<u64>,
    pub shard: u32,
    /// Random for each verification, and the same in its polls, so that it never gets an abandoned one's result.
    pub verification_id: u32,
    /// As in [`StartRestore`].
    #[serde(default)]
    pub lineage_id: Option<u64>,
    /// As in [`StartRestore`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_archive: Option<ArchiveRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct BackupProgress {
    /// While it is false, repeat the request. The other fields are empty until then.
    pub done: bool,
    pub uploaded_bytes: u64,
    /// The households in the backup, or those that were restored.
    pub household_count: u64,
    /// The households that a restore left as they are, because the cluster has them.
    pub existing_count: u64,
    /// Those of `household_count` that have no continuous archive, so that a restore awaits all their devices.
    pub snapshot_count: u64,
    /// The shards that the completed backup does not cover.
    pub missed_shards: Vec<u32>,
    /// The households whose external id now names another household.
    #[schemars(with = "Vec<String>")]
    pub external_id_conflicts: Vec<HouseholdId>,
    /// The households that the completed backup lacks because they are damaged or, with `allow_gaps`, those that were
    /// not restored because their backup is.
    #[serde(default)]
    #[schemars(with = "Vec<String>")]
    pub skipped_households: Vec<HouseholdId>,
    /// With `allow_gaps`: the first 16 missing or damaged parts of the shard.
    #[serde(default)]
    pub gaps: Vec<String>,
    /// In the verification of shard 0: why a restore from the location needs a new lineage.
    #[serde(default)]
    pub new_lineage_cause: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct BackupList {
    /// The ids of the complete backups, oldest first.
    pub backups: Vec<u64>,
    /// The shards that a restore from the location has.
    pub shard_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ArchiveStatus {
    /// False if the node has not reached the metadata group, and so may have missed a change.
    #[serde(default)]
    pub is_confirmed: bool,
    /// Null if the cluster has no archive.
    pub location: Option<String>,
    /// A restore of the cluster has started and not finished.
    pub restoring: bool,
    /// The id of the cluster's last archive, even if that was stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_archive_id: Option<u64>,
    /// A restore has replaced the cluster, which confirms nothing further.
    pub replaced: bool,
    pub drill: bool,
    /// The cluster's backups hold an encrypted copy of its cluster directory.
    pub has_sealed_directory: bool,
    /// A restore may have lost the enrollment of a device, which a new device issuer would lock out.
    pub may_lack_enrollments: bool,
    #[serde(default)]
    pub schedule: Option<super::BackupSchedule>,
    #[serde(default)]
    pub scheduled_runs: super::BackupRuns,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ArchiveStopped {
    /// Null if the cluster has never had an archive.
    pub location: Option<String>,
    /// The location's register has a record of the stop. After a new lineage it has none.
    pub marked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportHousehold {
    /// As in [`RecoverShard`].
    pub run_id: u64,
    /// Unix time in milliseconds.
    pub time_ms: u64,
    /// By default, that of the archive.
    pub location: Option<String>,
    /// By default, the default scope. The items of a private one stay encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
    /// Also lists the keys that exist now and did not then.
    #[serde(default)]
    pub with_deletions: bool,
    /// As in [`StartRestore`].
    #[serde(default)]
    pub lineage_id: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct HouseholdExport {
    /// While it is false, repeat the request.
    pub done: bool,
    /// In key order.
    pub items: Vec<ExportedItem>,
    pub later_keys: Vec<String>,
    /// The named scopes that the household had, if the request names none.
    #[serde(default)]
    pub omitted_scopes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ExportedItem {
    pub key: String,
    pub versions: Vec<ExportedVersion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ExportedVersion {
    #[schemars(with = "String")]
    pub version: Version,
    pub device: DeviceId,
    /// Null for a delete.
    pub value_base64: Option<String>,
}
