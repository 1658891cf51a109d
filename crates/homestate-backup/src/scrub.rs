//! Reads the objects that a shard's backups share again, because damage need not change an object's size or tag.
//!
//! A small shard is read at each backup. A large one is read once among the backups that a prune keeps, and at least
//! every [`MAX_SCRUB_AGE_MS`]. So one kept backup was intact when it was made. A prune also reads the packs whose
//! predecessors it deletes.

use futures::{StreamExt, TryStreamExt};

use crate::{
    BackupError, BackupId, Repository, Result,
    error::ignore_damage,
    layout::{DataObject, ManifestId, locate_data, locate_manifests, locate_scrubs},
    manifest::{HouseholdBackup, ManifestHeader, ManifestRoot},
    repository::{decode_object, run_blocking},
};

/// Of the packs of a shard that each backup reads.
const MAX_SMALL_SHARD_BYTES: u64 = 8 << 20;
const MAX_SCRUB_AGE_MS: u64 = 7 * 24 * 3600 * 1000;
const READ_CONCURRENCY: usize = 4;

fn is_small(manifest: &ManifestHeader) -> bool {
    manifest.packs.iter().map(|pack| pack.object.byte_count).sum::<u64>() <= MAX_SMALL_SHARD_BYTES
}

async fn read_scrub_time_ms(repository: &Repository, shard: u32) -> Result<u64> {
    Ok(repository.list_numbers(&locate_scrubs(shard)).await?.pop().map_or(0, |[time_ms]| time_ms))
}

/// Reports whether a backup at `now_ms` must read the objects of `previous` before it reuses them.
pub(crate) async fn is_scrub_due(
    repository: &Repository,
    shard: u32,
    previous: &ManifestHeader,
    now_ms: u64,
) -> Result<bool> {
    if is_small(previous) {
        return Ok(true);
    }
    let (scrub_time_ms, ids) = tokio::try_join!(read_scrub_time_ms(repository, shard), repository.list_summary_ids())?;
    // Under a constant `--keep`, the prune after this backup deletes the oldest one.
    Ok(ids.get(1).is_none_or(|first_kept_id| scrub_time_ms < *first_kept_id)
        || scrub_time_ms + MAX_SCRUB_AGE_MS < now_ms)
}

/// Records that every object of `manifest`, the shard's newest, was intact at `time_ms`.
pub(crate) async fn record_scrub(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
    time_ms: u64,
) -> Result<()> {
    if is_small(manifest) {
        return Ok(());
    }
    let current = repository.write_object(locate_scrubs(shard).build_name([time_ms]), &()).await?;
    delete_scrub_records(repository, shard, Some(&current.name)).await
}

async fn delete_scrub_records(repository: &Repository, shard: u32, kept_name: Option<&String>) -> Result<()> {
    let objects = repository.list_objects(&locate_scrubs(shard), None).await?;
    let names = objects.into_values().map(|object| object.name).filter(|name| Some(name) != kept_name);
    repository.delete_objects(names.collect()).await.map(drop)
}

/// Returns the index of `root` if that is damaged, and otherwise the selected packs in which a used document is.
pub(crate) async fn find_damaged_objects(
    repository: &Repository,
    root: &ManifestRoot,
    is_selected: impl Fn(&DataObject) -> bool,
) -> Result<Vec<DataObject>> {
    let Some(manifest) = ignore_damage(root.clone().load_index(repository).await)? else {
        return Ok(Vec::from_iter(root.get_index_object().cloned()));
    };
    let mut packs = Vec::from_iter(manifest.header.packs.into_iter().map(|pack| (pack.object, Vec::new())));
    for blob in manifest.households.iter().flat_map(HouseholdBackup::iter_blobs) {
        packs[blob.pack].1.push(blob.offset as usize..(blob.offset + blob.byte_count) as usize);
    }
    packs.retain(|(object, _)| is_selected(object));
    let checks = futures::stream::iter(packs).map(|(object, ranges)| async move {
        let name = object.name.clone();
        let check = async {
            let content = repository.read_bytes(&name).await?;
            run_blocking(move || {
                // Decoding as `()` verifies only the checksum.
                let check_document = |range| decode_object::<()>(&name, content.get(range).unwrap_or_default());
                ranges.into_iter().try_for_each(check_document)
            })
            .await
        };
        Ok::<_, BackupError>(Vec::from_iter(ignore_damage(check.await)?.is_none().then_some(object)))
    });
    checks.buffer_unordered(READ_CONCURRENCY).try_concat().await
}

/// Call it before a prune keeps only the backups from `first_kept_id` on, of which the first has `first_kept_manifest`.
/// Fails if they may all share a damaged object.
pub(crate) async fn check_kept_objects(
    repository: &Repository,
    shard: u32,
    first_kept_id: BackupId,
    first_kept_manifest: Option<ManifestId>,
) -> Result<()> {
    let ids = repository.list_numbers(&locate_manifests(shard)).await?;
    let (Some(&[_, oldest_sequence]), Some(&newest_id)) = (ids.first(), ids.last()) else { return Ok(()) };
    let root = ignore_damage(ManifestRoot::read(repository, shard, newest_id).await)?;
    let Some(root) = root.filter(|root| !is_small(&root.header)) else { return Ok(()) };
    let scrub_time_ms = read_scrub_time_ms(repository, shard).await?;
    // Every kept backup has such a pack, and a deleted one has an earlier copy of its households.
    let is_last_copy = |object: &DataObject| {
        let sequence = locate_data(shard).parse_name(&object.name).map_or(0, |[sequence, _]| sequence);
        sequence > oldest_sequence && first_kept_manifest.is_some_and(|[_, kept_sequence]| sequence <= kept_sequence)
    };
    let is_selected =
        |object: &DataObject| scrub_time_ms < first_kept_id || scrub_time_ms < newest_id[1] && is_last_copy(object);
    if !root.header.packs.iter().any(|pack| is_selected(&pack.object)) {
        return Ok(());
    }
    let Some(damaged) = find_damaged_objects(repository, &root, is_selected).await?.pop() else { return Ok(()) };
    delete_scrub_records(repository, shard, None).await?;
    Err(BackupError::build_damaged(&damaged.name, "no backup was deleted; the next one uploads its content again"))
}
