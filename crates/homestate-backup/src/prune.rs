//! Deletes old backups, and the part of the archive that only they need.
//!
//! Only the location's owner prunes, and only objects whose names this crate builds or a backup lists.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    path::Path,
};

use futures::{StreamExt, TryStreamExt};
use homestate_core::HouseholdId;

use crate::{
    BackupError, BackupId, BackupSummary, ClusterId, Repository, Result,
    catalog::REQUEST_CONCURRENCY,
    error::ignore_damage,
    layout::*,
    legacy::prune_legacy_backups,
    manifest::{ManifestRoot, read_newest_header},
    replay::verify_shard,
    restore::read_unrestored_households,
    scrub::check_kept_objects,
    stream::encode_fence,
    witness::find_stream_starts,
};

/// What one shard needs of the streams.
#[derive(Default)]
struct StreamUse {
    /// Each stream with the first segment that is needed, which is `u64::MAX` if none is.
    starts: Vec<(StreamId, u64)>,
    /// To delete after the segments, because they are the only record of whose streams those are.
    unused_registrations: Vec<String>,
    deleted_count: u64,
}

/// Keeps the newest `keep_count` complete backups through `last_id`, at least one, and everything since the oldest
/// of them. Returns the number of deleted objects.
pub async fn prune_backups(
    repository: &Repository,
    cluster: ClusterId,
    keep_count: usize,
    last_id: BackupId,
) -> Result<u64> {
    repository.renew_ownership(cluster).await?;
    let mut ids = repository.list_backup_ids().await?;
    ids.retain(|id| *id <= last_id);
    // They may have erased values. A later one than the previous backup may belong to a running write.
    repository.delete_staging_files(ids.iter().nth_back(1).map(|id| locate_summaries().build_name([*id]))).await?;
    let Some(&first_kept_id) = ids.get(ids.len().saturating_sub(keep_count.max(1))) else { return Ok(0) };
    // Any earlier backup may have the household's last intact copy, and `--backup` needs its summary.
    if let Some(household) = list_unrestored_households(repository).await?.first() {
        tracing::warn!(%household, "not pruning until a household that a restore has skipped is restored or deleted");
        return Ok(0);
    }
    let (removed_ids, kept_ids): (Vec<_>, Vec<_>) =
        repository.list_summary_ids().await?.into_iter().partition(|id| *id < first_kept_id);
    let mut kept = Vec::new();
    for id in kept_ids {
        let Some(summary) = ignore_damage(repository.read_summary(Some(id)).await)? else {
            tracing::warn!(backup = id, "not pruning, because the summary of a kept backup is damaged");
            return Ok(0);
        };
        kept.push(summary);
    }
    if ids.first() != Some(&first_kept_id) {
        let shards = futures::stream::iter(0..repository.count_shards().await?).map(Ok);
        shards
            .try_for_each_concurrent(REQUEST_CONCURRENCY, |shard| {
                let manifest = kept.first().and_then(|summary| *summary.manifests.get(shard as usize)?);
                check_kept_objects(repository, shard, first_kept_id, manifest)
            })
            .await?;
    }
    // Summaries go first, so that an interrupted prune leaves no complete backup damaged.
    let summary_names = removed_ids.into_iter().map(|id| locate_summaries().build_name([id])).collect();
    let mut deleted_count = repository.delete_objects(summary_names).await?;
    // A backup of version 1 may be the only one of a missed shard.
    if kept.last().is_some_and(|summary| summary.manifests.iter().all(Option::is_some)) {
        deleted_count += prune_legacy_backups(repository, first_kept_id).await?;
    }

    // The ends are found first, so a shard that joins a stream during the prune writes only after them.
    let mut segments = BTreeMap::new();
    let stream_names = repository.list_children(&format!("{ROOT}/streams")).await?;
    for stream in stream_names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).collect::<Vec<_>>() {
        segments.insert(stream, repository.list_objects(&locate_segments(stream), None).await?);
    }
    let stopped_ids = repository.list_numbers(&locate_stopped_archives()).await?.concat();
    let shards = futures::stream::iter(0..repository.count_shards().await?)
        .map(|shard| prune_shard(repository, shard, &kept, &stopped_ids));
    let uses: Vec<_> = shards.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
    let mut starts = BTreeMap::new();
    for &(stream, start) in uses.iter().flat_map(|stream_use| &stream_use.starts) {
        starts.entry(stream).and_modify(|other: &mut u64| *other = start.min(*other)).or_insert(start);
    }
    let fence_bytes = encode_fence().len() as u64;
    for (stream, start) in starts {
        // A fence stays, because the node that it stops may be paused for any time.
        let unused = segments.remove(&stream).into_iter().flatten();
        let unused = unused.filter(|([sequence], object)| *sequence < start && object.byte_count != fence_bytes);
        deleted_count += repository.delete_objects(unused.map(|(_, object)| object.name).collect()).await?;
    }
    for stream_use in uses {
        deleted_count += stream_use.deleted_count + repository.delete_objects(stream_use.unused_registrations).await?;
    }
    Ok(deleted_count)
}

/// As [`prune_backups`] without a new backup. It deletes nothing unless the oldest kept one restores.
pub async fn prune_verified_backups(
    repository: &Repository,
    cluster: ClusterId,
    keep_count: usize,
    spool_directory: &Path,
) -> Result<()> {
    let ids = repository.list_backup_ids().await?;
    let kept_ids = &ids[ids.len().saturating_sub(keep_count)..];
    let Some((&first_id, &last_id)) = kept_ids.first().zip(kept_ids.last()) else { return Ok(()) };
    for shard in 0..repository.read_summary(Some(last_id)).await?.shard_count {
        verify_shard(repository, shard, Some(first_id), None, spool_directory).await?;
    }
    prune_backups(repository, cluster, keep_count, last_id).await.map(drop)
}

/// Returns the households that a restore had skipped at the time of each shard's newest manifest.
pub async fn list_unrestored_households(repository: &Repository) -> Result<Vec<HouseholdId>> {
    let reads = futures::stream::iter(0..repository.count_shards().await?).map(|shard| async move {
        let Some(manifest) = read_newest_header(repository, shard).await? else { return Ok(Vec::new()) };
        read_unrestored_households(repository, shard, &manifest).await
    });
    reads.buffered(REQUEST_CONCURRENCY).try_concat().await
}

/// Deletes the manifests before those that `kept` names, and the indexes and packs that no other manifest uses.
async fn prune_shard(
    repository: &Repository,
    shard: u32,
    kept: &[BackupSummary],
    stopped_ids: &[u64],
) -> Result<StreamUse> {
    let (directory, mut stream_use) = (locate_manifests(shard), StreamUse::default());
    let named_ids: Vec<_> = kept.iter().map(|summary| *summary.manifests.get(shard as usize)?).collect();
    let mut ids = BTreeSet::from_iter(repository.list_numbers(&directory).await?);
    ids.extend(named_ids.iter().flatten());
    let newest_id = ids.last().copied();
    let first_kept_id = named_ids.into_iter().chain([newest_id]).min().flatten();
    let (mut used_names, mut sessions, mut unused_names) = (HashSet::new(), HashSet::new(), Vec::new());
    for id in ids {
        if Some(id) < first_kept_id {
            unused_names.push(directory.build_name(id));
            continue;
        }
        let manifest = ignore_damage(ManifestRoot::read(repository, shard, id).await)?;
        if manifest.is_none() && Some(id) == newest_id {
            return Err(BackupError::build_damaged(&directory.build_name(id), "the prune needs it"));
        }
        let Some(root) = manifest.filter(|root| root.summary.placeholders.is_empty()) else {
            // The failure may be transient, and an earlier manifest may have a damaged household's last copy. So the
            // shard keeps everything for as long as that backup is kept.
            for directory in locate_registrations(shard) {
                let registrations = repository.list_numbers(&directory).await?.into_iter();
                stream_use.starts.extend(registrations.map(|[_, _, stream, sequence]| (stream, sequence)));
            }
            return Ok(stream_use);
        };
        let manifest = &root.header;
        let objects = manifest.packs.iter().map(|pack| &pack.object).chain(root.get_index_object());
        used_names.extend(objects.map(|object| object.name.clone()));
        used_names.extend([build_read_times_name(shard, manifest), build_unrestored_name(shard, manifest)]);
        if manifest.session.is_some_and(|session| sessions.insert([session.generation.0, session.archive_id])) {
            stream_use.starts.extend(find_stream_starts(repository, shard, manifest).await?);
        }
    }
    stream_use.deleted_count = repository.delete_objects(unused_names).await?;
    let indexes = repository.list_objects(&locate_indexes(shard), None).await?;
    let data = repository.list_objects(&locate_data(shard), None).await?.into_iter().chain(indexes);
    // A later sequence belongs to a backup that is still running.
    let finished = data.filter(|([sequence, _], _)| newest_id.is_some_and(|[_, newest]| *sequence <= newest));
    let unused_names = finished.map(|(_, object)| object.name).filter(|name| !used_names.contains(name));
    stream_use.deleted_count += repository.delete_objects(unused_names.collect()).await?;

    let oldest_session = sessions.iter().min().copied();
    let mut registrations = Vec::new();
    for directory in locate_registrations(shard) {
        registrations.extend(repository.list_objects(&directory, None).await?);
    }
    for ([archive_id, generation, stream, sequence], object) in registrations {
        // The backups at a second location have no session.
        let is_left_behind =
            sessions.is_empty() && stopped_ids.contains(&archive_id) && Some([generation, archive_id]) < newest_id;
        if is_left_behind || oldest_session.is_some_and(|oldest| [generation, archive_id] < oldest) {
            stream_use.starts.push((stream, u64::MAX));
            stream_use.unused_registrations.push(object.name);
        } else if !sessions.contains(&[generation, archive_id]) {
            // The session's first manifest is still being written.
            stream_use.starts.push((stream, sequence));
        }
    }
    Ok(stream_use)
}
