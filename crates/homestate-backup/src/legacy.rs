//! Reads and deletes the backups of format version 1, which have no cluster id and no archive.

use std::collections::HashSet;

use bytes::Bytes;
use homestate_core::{Cursor, HouseholdId, Position, membership::directory::is_directory};

use crate::{
    BackupId, BackupSummary, Repository, Result,
    error::ignore_damage,
    layout::{Chunk, DataObject, HouseholdBackup, Manifest},
};

/// The id, the shard count, the household count and the cluster's state.
type StoredSummary = (BackupId, u32, u64, Bytes);
/// The id, the head, each chunk's start, name and size, and the name of the state.
type StoredHousehold = (HouseholdId, Cursor, Vec<(Position, String, u64)>, String);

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
        let chunks = chunks
            .into_iter()
            .map(|(after, name, byte_count)| Chunk { after, records: DataObject::new(name, byte_count, None) });
        HouseholdBackup { id, head, chunks: chunks.collect(), state: DataObject::new(state_name, 0, None) }
    });
    let households = households.collect();
    Ok(Manifest { backup: summary.id, finished_at_ms: summary.id, households, ..Manifest::default() })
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
    manifest.households.iter().flat_map(HouseholdBackup::iter_objects).map(|object| object.name.clone()).collect()
}
