//! The names and contents of a location's objects. Every number in a name is 16 hexadecimal digits.

use bytes::Bytes;
use homestate_core::{HouseholdId, knowledge::EpochHistory, log::ActorEntry};
use serde::{Deserialize, Serialize};

use crate::manifest::ManifestHeader;

pub(crate) const ROOT: &str = "homestate-v2";

/// The Unix time in milliseconds at which a backup started. Later backups have greater ids.
pub type BackupId = u64;
/// Random. A cluster whose disks were all emptied has a new one.
pub type ClusterId = u64;
/// Random. Each process of a node has its own stream.
pub(crate) type StreamId = u64;

/// A list of objects whose names are `N` numbers.
pub(crate) struct Directory<const N: usize>(pub String);

impl<const N: usize> Directory<N> {
    pub fn build_name(&self, numbers: [u64; N]) -> String {
        format!("{}/{}", self.0, numbers.map(|number| format!("{number:016x}")).join("-"))
    }

    /// Returns `None` for any name that [`Self::build_name`] does not produce.
    pub fn parse_name(&self, name: &str) -> Option<[u64; N]> {
        let parts = name.strip_prefix(&self.0)?.strip_prefix('/')?.split('-');
        let numbers: Vec<_> = parts.map(|part| u64::from_str_radix(part, 16).ok()).collect::<Option<_>>()?;
        numbers.try_into().ok().filter(|numbers| self.build_name(*numbers) == name)
    }
}

pub(crate) fn locate_owners() -> Directory<1> {
    Directory(format!("{ROOT}/owners"))
}

pub(crate) fn locate_register() -> Directory<1> {
    Directory(format!("{ROOT}/register"))
}

pub(crate) fn locate_leases() -> Directory<1> {
    Directory(format!("{ROOT}/leases"))
}

/// Objects that exist only while a restore asks whether a cluster is running, or while the store is probed.
pub(crate) fn locate_pings() -> Directory<1> {
    Directory(format!("{ROOT}/pings"))
}

pub(crate) fn locate_replacements() -> Directory<1> {
    Directory(format!("{ROOT}/replacements"))
}

pub(crate) fn locate_restore_locations() -> Directory<1> {
    Directory(format!("{ROOT}/restore-locations"))
}

pub(crate) fn locate_stream_lengths() -> Directory<1> {
    Directory(format!("{ROOT}/stream-lengths"))
}

pub(crate) fn locate_summaries() -> Directory<1> {
    Directory(format!("{ROOT}/backups"))
}

pub(crate) fn locate_archive_summaries() -> Directory<1> {
    Directory(format!("{ROOT}/archives"))
}

pub(crate) fn locate_settings() -> Directory<2> {
    Directory(format!("{ROOT}/settings"))
}

pub(crate) fn locate_stopped_archives() -> Directory<1> {
    Directory(format!("{ROOT}/stopped"))
}

pub(crate) fn locate_successors() -> Directory<1> {
    Directory(format!("{ROOT}/successors"))
}

pub(crate) fn locate_coverage() -> Directory<3> {
    Directory(format!("{ROOT}/coverage"))
}

pub(crate) fn locate_segments(stream: StreamId) -> Directory<1> {
    Directory(format!("{ROOT}/streams/{stream:016x}"))
}

pub(crate) fn locate_manifests(shard: u32) -> Directory<2> {
    Directory(format!("{ROOT}/shards/{shard}/manifests"))
}

pub(crate) fn locate_data(shard: u32) -> Directory<2> {
    Directory(format!("{ROOT}/shards/{shard}/data"))
}

pub(crate) fn locate_scrubs(shard: u32) -> Directory<1> {
    Directory(format!("{ROOT}/shards/{shard}/scrubs"))
}

pub(crate) fn locate_indexes(shard: u32) -> Directory<2> {
    Directory(format!("{ROOT}/shards/{shard}/indexes"))
}

/// The object that lists the households which changed during the upload of `manifest`, each with the Unix time at which
/// it was read. It exists only if there are any.
pub(crate) fn build_read_times_name(shard: u32, manifest: &ManifestHeader) -> String {
    locate_data(shard).build_name([manifest.finished_at_ms, 0])
}

/// The object that lists the households which a restore had skipped at the time of `manifest`, if there are any.
pub(crate) fn build_unrestored_name(shard: u32, manifest: &ManifestHeader) -> String {
    locate_data(shard).build_name([manifest.finished_at_ms, 1])
}

pub(crate) fn locate_generations(shard: u32) -> Directory<1> {
    Directory(format!("{ROOT}/shards/{shard}/generations"))
}

/// Each registration is in both directories.
pub(crate) fn locate_registrations(shard: u32) -> [Directory<4>; 2] {
    ["shards", "witnesses"].map(|parent| Directory(format!("{ROOT}/{parent}/{shard}/streams")))
}

pub(crate) fn locate_served_generations(shard: u32) -> Directory<1> {
    Directory(format!("{ROOT}/witnesses/{shard}/generations"))
}

/// The generation, then a sequence that is at least the Unix time in milliseconds at which its upload started.
pub(crate) type ManifestId = [u64; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSummary {
    pub id: BackupId,
    /// `None` in a backup of format version 1.
    pub cluster: Option<ClusterId>,
    pub shard_count: u32,
    /// The households of the shards that were not missed.
    pub household_count: u64,
    /// The shards that were unavailable. A restore takes each from its previous backup and the archive.
    pub missed_shards: Vec<u32>,
    /// The cluster's own state that a restore must bring back. It is opaque here.
    pub cluster_state: Bytes,
    /// By shard, the newest manifest when the backup was completed.
    pub(crate) manifests: Vec<Option<ManifestId>>,
    /// The households that the backup lacks, because they were damaged. Only their manifests store that.
    #[serde(skip)]
    pub damaged_households: Vec<HouseholdId>,
}

/// An object as the store described it. One that is described otherwise later has been changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DataObject {
    pub name: String,
    pub byte_count: u64,
    pub entity_tag: Option<String>,
}

impl DataObject {
    pub fn new(name: String, byte_count: u64, entity_tag: Option<String>) -> Self {
        Self { name, byte_count, entity_tag: entity_tag.map(|tag| tag.trim_matches('"').to_owned()) }
    }
}

/// What the records of a compacted log do not show.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HouseholdState {
    pub epochs: EpochHistory,
    pub actors: Vec<ActorEntry>,
    /// During a restore hold, also those that [`homestate_core::log::list_retained_positions`] adds.
    pub live_positions: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GenerationClaim {
    pub cluster: ClusterId,
    /// Tells a repeated write of this claim from another restore's.
    pub nonce: u64,
    /// The restore of one household leaves the shard's session running.
    pub household: Option<HouseholdId>,
}
