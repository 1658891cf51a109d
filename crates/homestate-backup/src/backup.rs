//! Backs up one shard from its leader's replica while it keeps serving.

use std::collections::{BTreeSet, HashSet};

use homestate_core::{Cursor, HouseholdId};
use homestate_storage::{ArchiveSession, ArchivedSet, ShardChange, ShardPhase};

use crate::{
    BackupError, BackupId, LedShard, Repository, Result, ShardEntry, UNKNOWN_TIME_MS,
    error::ignore_damage,
    generations::check_generation,
    layout::*,
    manifest::{IndexSummary, Manifest, ManifestHeader, ManifestRoot, encode_manifest, hash_heads},
    packs::PackWriter,
    scrub::{find_damaged_objects, is_scrub_due, record_scrub},
    upload::Uploader,
    witness::find_stream_ranges,
};

/// Only a larger index is shared between backups. A shard with that many households rarely stays unchanged.
const MAX_UNSHARED_INDEX_BYTES: u64 = 8 << 10;

/// The households of a new manifest, once they are in the store.
struct Content {
    summary: IndexSummary,
    index: DataObject,
    /// Each household but the placeholders, with its head and the Unix time at which it had that.
    heads: Vec<(HouseholdId, Cursor, u64)>,
    uploaded_bytes: u64,
}

struct ShardBackup<'a, T> {
    repository: &'a Repository,
    target: &'a T,
    sequence: u64,
    header: ManifestHeader,
    /// The objects that the backup may reuse, as the store lists them.
    intact_objects: HashSet<DataObject>,
}

/// Uploads what the shard has gained since its newest backup here, or everything if `is_full`, and returns the
/// uploaded bytes. With `archive_id`, the shard is archived here from then on. One call runs at a time for a shard.
///
/// Each household is a consistent prefix of its log, as of some time during the call.
pub async fn back_up_shard(
    repository: &Repository,
    target: &impl LedShard,
    backup: BackupId,
    archive_id: Option<u64>,
    is_full: bool,
) -> Result<u64> {
    let (shard, storage, cluster) = (target.get_shard(), target.get_storage(), Some(target.get_cluster_id()));
    let (status, directory) = (storage.get_shard_status(shard), locate_manifests(shard));
    repository.check_mounted().await?;
    check_generation(repository, shard, status.generation).await?;
    let previous_id = repository.list_numbers(&directory).await?.pop();
    let previous = match previous_id {
        Some(id) => ignore_damage(ManifestRoot::read(repository, shard, id).await)?,
        None => None,
    };
    // Only a restore may continue another cluster's backup of the shard.
    let previous_cluster = previous.as_ref().and_then(|previous| previous.header.cluster);
    if previous_cluster.is_some() && previous_cluster != cluster && status.phase == ShardPhase::Serving {
        return Err(BackupError::ForeignCluster(previous_cluster));
    }
    let (generation, sequence) = (status.generation, previous_id.map_or(0, |[_, sequence]| sequence + 1));
    let sequence = sequence.max(target.get_time_ms()? as u64);
    let session = archive_id.map(|archive_id| ArchiveSession { archive_id, generation });
    let continued = previous.as_ref().filter(|previous| previous.header.session == session);
    let is_same_session = continued.is_some();
    let stream_offsets = continued.map(|previous| previous.header.stream_offsets.clone()).unwrap_or_default();
    let mut header = ManifestHeader { cluster, backup, generation, session, stream_offsets, ..Default::default() };
    // The barrier follows the listing, so this replica has whatever the listed segments hold.
    let (found, mut intact_objects) = tokio::try_join!(
        find_stream_ranges(repository, shard, &header, header.get_known_lengths(shard, storage), false),
        list_reusable_objects(repository, shard, previous.is_some() && !is_full)
    )?;
    let is_scrubbed = match previous.as_ref().filter(|_| !is_full) {
        Some(previous) if is_scrub_due(repository, shard, &previous.header, sequence).await? => {
            find_damaged_objects(repository, previous, |_| true)
                .await?
                .iter()
                .for_each(|object| _ = intact_objects.remove(object));
            true
        }
        reused => reused.is_none(),
    };
    header.unbounded_streams = found.unbounded_streams;
    header.stream_offsets = found.ranges.into_iter().map(|(stream, range)| (stream, range.end)).collect();
    target.confirm_leadership().await?;
    header.applied_index = storage.get_applied_index(shard);

    let mut backup = ShardBackup { repository, target, sequence, header, intact_objects };
    let content = match backup.reuse_content(previous.as_ref())? {
        Some(content) => content,
        None => backup.upload_content(previous).await?,
    };
    let uploaded_bytes = content.uploaded_bytes + backup.write_manifest(&content, previous_id).await?;
    if let Some(session) = session.filter(|_| storage.get_established_session(shard) != session) {
        let positions = content.heads.iter().map(|(id, head, _)| (*id, head.position)).collect();
        // The manifest lacks the deleted logs, so the stream archives the deletions if there are any.
        let has_deleted_log = !storage.list_unarchived(shard).deleted_logs.is_empty();
        let deletion_index = if has_deleted_log { 0 } else { backup.header.applied_index };
        let archived = ArchivedSet { positions, deletion_index, ..ArchivedSet::default() };
        // The stream must also continue the manifest of an earlier attempt, so it then starts with every log.
        let archived = if is_same_session { ArchivedSet::default() } else { archived };
        target.commit_entry(ShardEntry::Change(ShardChange::RecordProgress(session, archived))).await?;
    }
    if is_scrubbed {
        record_scrub(repository, shard, &backup.header, sequence.max(backup.header.backup)).await?;
    }
    Ok(uploaded_bytes)
}

async fn list_reusable_objects(repository: &Repository, shard: u32, may_reuse: bool) -> Result<HashSet<DataObject>> {
    if !may_reuse {
        return Ok(HashSet::new());
    }
    let (data, indexes) = (locate_data(shard), locate_indexes(shard));
    let (packs, indexes) =
        tokio::try_join!(repository.list_objects(&data, None), repository.list_objects(&indexes, None))?;
    Ok(packs.into_values().chain(indexes.into_values()).collect())
}

impl<T: LedShard> ShardBackup<'_, T> {
    /// Returns the session that the backup must start, if there is one.
    fn find_new_session(&self) -> Option<ArchiveSession> {
        let current = self.target.get_storage().get_shard_status(self.target.get_shard()).session;
        self.header.session.filter(|session| Some(*session) != current)
    }

    /// Returns the content of `previous` if that is intact, and the shard has not changed. It reads nothing.
    fn reuse_content(&mut self, previous: Option<&ManifestRoot>) -> Result<Option<Content>> {
        let (shard, storage) = (self.target.get_shard(), self.target.get_storage());
        let shareable = previous.and_then(|root| Some((root, root.get_index_object()?)));
        let Some((previous, index)) = shareable.filter(|(_, index)| index.byte_count > MAX_UNSHARED_INDEX_BYTES) else {
            return Ok(None);
        };
        let (deleted_households, read_at_ms) = (storage.list_deleted_households(shard), self.target.get_time_ms()?);
        let heads = storage.list_households(shard).into_iter().filter_map(|id| storage.get_household(id));
        let heads = Vec::from_iter(heads.map(|household| (household.get_id(), household.get_head())));
        let mut objects = previous.header.packs.iter().map(|pack| &pack.object).chain([index]);
        if self.find_new_session().is_some()
            || !previous.summary.placeholders.is_empty()
            || previous.summary.expires_at_ms < self.sequence
            || previous.summary.heads_hash != hash_heads(heads.iter().copied())
            || previous.header.deleted_households != deleted_households
            || !objects.all(|object| self.intact_objects.contains(object))
        {
            return Ok(None);
        }
        (self.header.deleted_households, self.header.packs) = (deleted_households, previous.header.packs.clone());
        let heads = heads.into_iter().map(|(id, head)| (id, head, read_at_ms as u64)).collect();
        Ok(Some(Content { summary: previous.summary.clone(), index: index.clone(), heads, uploaded_bytes: 0 }))
    }

    async fn upload_content(&mut self, previous: Option<ManifestRoot>) -> Result<Content> {
        let (repository, target, new_session) = (self.repository, self.target, self.find_new_session());
        let (shard, storage) = (target.get_shard(), target.get_storage());
        let Manifest { header: previous, households: mut reusable } = match previous {
            Some(previous) => ignore_damage(previous.load_index(repository).await)?.unwrap_or_default(),
            None => Manifest::default(),
        };
        // Within a generation only a deletion removes a household. This manifest would supersede the last copy of one.
        let is_lost = |id| storage.get_household(id).is_none() && !storage.is_deleted(id);
        if storage.get_shard_status(shard).phase == ShardPhase::Serving
            && previous.generation == self.header.generation
            && let Some(lost) = reusable.iter().find(|household| is_lost(household.id))
        {
            let cause = format!("it lacks household {}, which is in its last backup and was not deleted", lost.id);
            return Err(target.build_interruption(cause));
        }
        let are_intact = Vec::from_iter(previous.packs.iter().map(|pack| self.intact_objects.contains(&pack.object)));
        reusable.retain(|backup| {
            self.sequence <= backup.get_expiry_ms(&previous.packs)
                && backup.iter_blobs().all(|blob| are_intact[blob.pack])
        });
        let writer = PackWriter::new(repository, shard, self.sequence, previous.packs);
        let (session, (read_times, erased_households)) = (self.header.session, Default::default());
        let mut uploader = Uploader { repository, target, session, writer, read_times, erased_households };
        let mut households = uploader.upload_households(reusable).await?;
        if let Some(session) = new_session {
            // From this entry on, whatever needs the archive waits for the manifest. The second upload adds what was
            // confirmed without one during the first.
            uploader.writer.flush_packs().await?;
            target.commit_entry(ShardEntry::Change(ShardChange::StartArchive(session, ArchivedSet::default()))).await?;
            target.confirm_leadership().await?;
            if storage.get_shard_status(shard).session != Some(session) {
                return Err(target.build_interruption("its archive was stopped or replaced"));
            }
            self.header.applied_index = storage.get_applied_index(shard);
            households.retain(|backup| !backup.is_placeholder());
            households = uploader.upload_households(households).await?;
        }
        let Uploader { mut writer, read_times, erased_households, .. } = uploader;
        self.header.deleted_households = storage.list_deleted_households(shard);
        let mut deleted_suffixes = BTreeSet::from_iter(self.header.deleted_households.iter().map(|id| id.suffix));
        households.retain(|household| !deleted_suffixes.contains(&household.id.suffix));
        // The previous backup's packs lack those that it lists.
        previous
            .deleted_households
            .iter()
            .filter(|id| !read_times.contains_key(id))
            .for_each(|id| _ = deleted_suffixes.remove(&id.suffix));
        deleted_suffixes.extend(erased_households.iter().map(|id| id.suffix));
        writer.compact_packs(&mut households, &deleted_suffixes).await?;

        let name = locate_indexes(shard).build_name([self.sequence, rand::random()]);
        let index = repository.write_object(name, &households).await?;
        let uploaded = households.iter().filter(|backup| !backup.is_placeholder());
        let heads = uploaded.map(|backup| (backup.id, backup.head, read_times[&backup.id])).collect();
        let summary = IndexSummary::new(&households, &writer.packs);
        self.header.packs = writer.packs;
        Ok(Content { summary, uploaded_bytes: writer.uploaded_bytes + index.byte_count, index, heads })
    }

    /// Returns the uploaded bytes.
    async fn write_manifest(&mut self, content: &Content, previous_id: Option<ManifestId>) -> Result<u64> {
        let (repository, target, header) = (self.repository, self.target, &mut self.header);
        let (shard, storage, mut uploaded_bytes) = (target.get_shard(), target.get_storage(), 0);
        header.finished_at_ms =
            if target.is_clock_unconfirmed() { UNKNOWN_TIME_MS } else { target.get_time_ms()? as u64 };
        // Otherwise the households of a replica that moved away would pass for deleted.
        target.confirm_leadership().await?;
        let changed = content.heads.iter().filter_map(|&(id, head, read_at_ms)| {
            let current_head = storage.get_household(id).map(|household| household.get_head());
            (current_head != Some(head)).then_some((id, read_at_ms.max(self.sequence)))
        });
        let changed: Vec<_> = changed.collect();
        if !changed.is_empty() && header.finished_at_ms != UNKNOWN_TIME_MS {
            uploaded_bytes += repository.write_object(build_read_times_name(shard, header), &changed).await?.byte_count;
        }
        let unrestored = storage.list_unrestored_households(shard);
        if !unrestored.is_empty() {
            uploaded_bytes +=
                repository.write_object(build_unrestored_name(shard, header), &unrestored).await?.byte_count;
        }
        // A prune that follows another manifest may have deleted what this call uploaded or reused.
        if repository.list_numbers(&locate_manifests(shard)).await?.pop() != previous_id {
            return Err(target.build_interruption("another backup of it was written meanwhile"));
        }
        let name = locate_manifests(shard).build_name([header.generation.0, self.sequence]);
        let manifest = repository.write_bytes(name, encode_manifest(header, &content.summary, &content.index)).await?;
        repository.write_object(locate_served_generations(shard).build_name([header.generation.0]), &()).await?;
        Ok(uploaded_bytes + manifest.byte_count)
    }
}
