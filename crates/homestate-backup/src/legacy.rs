//! The formats without packs. Version 1, of release 0.1.0, has no cluster id and no archive, and other object names.
//! Version 2, of releases 0.2.0 and 0.3.0, differs from the current one only in its manifests.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use homestate_core::{Cursor, HouseholdId, Position, membership::directory::is_directory, restore::Generation};
use homestate_storage::ArchiveSession;
use serde::Deserialize;

use crate::{
    BackupId, BackupSummary, ClusterId, Repository, Result,
    error::ignore_damage,
    layout::{DataObject, ROOT, StreamId, locate_data},
    manifest::{Blob, Chunk, HouseholdBackup, Manifest, ManifestHeader, Pack},
    repository::decode_object,
};

/// The id, the shard count, the household count and the cluster's state.
type StoredSummary = (BackupId, u32, u64, Bytes);
/// The id, the head, each chunk's start, name and size, and the name of the state.
type StoredHousehold = (HouseholdId, Cursor, Vec<(Position, String, u64)>, String);

#[derive(Deserialize)]
struct UnpackedManifest {
    cluster: Option<ClusterId>,
    backup: BackupId,
    generation: Generation,
    session: Option<ArchiveSession>,
    applied_index: u64,
    finished_at_ms: u64,
    stream_offsets: BTreeMap<StreamId, u64>,
    unbounded_streams: Vec<StreamId>,
    households: Vec<UnpackedHousehold>,
    deleted_households: Vec<HouseholdId>,
}

/// The id, the head, each chunk's start and object, and the object of the state.
type UnpackedHousehold = (HouseholdId, Cursor, Vec<(Position, DataObject)>, DataObject);

pub(crate) fn decode_unpacked_manifest(name: &str, bytes: &[u8]) -> Result<Manifest> {
    let stored: UnpackedManifest = decode_object(name, bytes)?;
    let header = ManifestHeader {
        cluster: stored.cluster,
        backup: stored.backup,
        generation: stored.generation,
        session: stored.session,
        applied_index: stored.applied_index,
        finished_at_ms: stored.finished_at_ms,
        stream_offsets: stored.stream_offsets,
        unbounded_streams: stored.unbounded_streams,
        deleted_households: stored.deleted_households,
        packs: Vec::new(),
    };
    Ok(convert_households(header, stored.households))
}

/// Each object becomes a pack of one document.
fn convert_households(mut header: ManifestHeader, households: Vec<UnpackedHousehold>) -> Manifest {
    let convert_household = |(id, head, chunks, state): UnpackedHousehold| {
        if state.name == format!("{ROOT}/damaged-households/{id}") {
            return HouseholdBackup::build_placeholder(id);
        }
        let mut add_pack = |object: DataObject| {
            let read_at_ms = locate_data(id.shard).parse_name(&object.name).map_or(0, |[sequence, _]| sequence);
            let blob = Blob { pack: header.packs.len(), offset: 0, byte_count: object.byte_count };
            header.packs.push(Pack { object, read_at_ms, suffixes: [id.suffix; 2] });
            blob
        };
        let chunks = chunks.into_iter().map(|(after, object)| Chunk { after, records: add_pack(object) }).collect();
        HouseholdBackup { id, head, chunks, state: Some(add_pack(state)) }
    };
    let households = households.into_iter().map(convert_household).collect();
    Manifest { header, households }
}

fn build_summary_name(id: BackupId) -> String {
    format!("backups/{id}")
}

fn build_manifest_name(id: BackupId, shard: u32) -> String {
    format!("shards/{id}/{shard}")
}

/// Other programs may use the directory `backups` too, so only an intact summary counts.
pub(crate) async fn list_legacy_summaries(repository: &Repository) -> Result<Vec<BackupSummary>> {
    // An id is a Unix time in milliseconds.
    let names = repository.list_children("backups").await?.into_iter().filter(|name| name.len() == 13);
    let mut summaries = Vec::new();
    for id in names.filter_map(|name| name.parse().ok()).collect::<Vec<_>>() {
        let stored = ignore_damage(repository.read_object::<StoredSummary>(&build_summary_name(id)).await)?;
        summaries.extend(stored.map(|(_, shard_count, household_count, cluster_state)| BackupSummary {
            id,
            cluster: None,
            shard_count,
            household_count,
            missed_shards: Vec::new(),
            cluster_state,
            manifests: Vec::new(),
            damaged_households: Vec::new(),
        }));
    }
    summaries.sort_unstable_by_key(|summary| summary.id);
    Ok(summaries)
}

pub(crate) async fn read_legacy_manifest(
    repository: &Repository,
    summary: &BackupSummary,
    shard: u32,
) -> Result<Manifest> {
    if shard >= summary.shard_count {
        return Ok(Manifest::default());
    }
    let stored: Vec<StoredHousehold> = repository.read_object(&build_manifest_name(summary.id, shard)).await?;
    let households = stored.into_iter().map(|(id, head, chunks, state_name)| {
        let chunks =
            chunks.into_iter().map(|(after, name, byte_count)| (after, DataObject::new(name, byte_count, None)));
        // The size of the state is unknown. A blob of its pack's size stands for the whole object.
        (id, head, chunks.collect(), DataObject::new(state_name, 0, None))
    });
    let header = ManifestHeader { backup: summary.id, finished_at_ms: summary.id, ..ManifestHeader::default() };
    Ok(convert_households(header, households.collect()))
}

/// If the location has only backups of version 1, returns up to `limit` households of the newest that has any.
/// A cluster that has none of them did not write those backups.
pub async fn sample_legacy_households(repository: &Repository, limit: usize) -> Result<Vec<HouseholdId>> {
    let mut households = Vec::new();
    if !repository.list_summary_ids().await?.is_empty() {
        return Ok(households);
    }
    let summaries = list_legacy_summaries(repository).await?;
    if let Some(summary) = summaries.iter().rfind(|summary| summary.household_count > 0) {
        for shard in 0..summary.shard_count {
            let ids =
                read_legacy_manifest(repository, summary, shard).await?.households.into_iter().map(|stored| stored.id);
            households.extend(ids.filter(|id| !is_directory(*id)).take(limit - households.len()));
            if households.len() == limit {
                break;
            }
        }
    }
    Ok(households)
}

/// Deletes the backups whose id is below `first_kept_id`: exactly the objects that they name and no later one does.
pub(crate) async fn prune_legacy_backups(repository: &Repository, first_kept_id: BackupId) -> Result<u64> {
    let summaries = list_legacy_summaries(repository).await?;
    let (removed, kept) = summaries.split_at(summaries.partition_point(|summary| summary.id < first_kept_id));
    let mut deleted_count = 0;
    for shard in 0..removed.iter().map(|summary| summary.shard_count).max().unwrap_or(0) {
        let (mut unused_names, mut used_names) = (HashSet::new(), HashSet::new());
        for summary in kept {
            used_names.extend(list_data_names(read_legacy_manifest(repository, summary, shard).await?));
        }
        for summary in removed {
            let manifest = ignore_damage(read_legacy_manifest(repository, summary, shard).await)?;
            unused_names.extend(list_data_names(manifest.unwrap_or_default()));
        }
        deleted_count += repository.delete_objects(unused_names.difference(&used_names).cloned().collect()).await?;
        let holders = removed.iter().filter(|summary| shard < summary.shard_count);
        let manifest_names = holders.map(|summary| build_manifest_name(summary.id, shard)).collect();
        deleted_count += repository.delete_objects(manifest_names).await?;
    }
    // The summaries go last: without them, a repeated prune could not tell which objects are this cluster's.
    let summary_names = removed.iter().map(|summary| build_summary_name(summary.id)).collect();
    Ok(deleted_count + repository.delete_objects(summary_names).await?)
}

fn list_data_names(manifest: Manifest) -> Vec<String> {
    manifest.header.packs.into_iter().map(|pack| pack.object.name).collect()
}
