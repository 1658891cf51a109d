//! Backs up one shard from its leader's replica while it keeps serving.

use std::{
    collections::{HashMap, HashSet},
    time::Instant,
};

use futures::lock::Mutex;
use homestate_core::{Cursor, HouseholdId, record::Record, view::ItemView};
use homestate_storage::{ArchiveSession, ArchivedSet, HouseholdHandle, RestoreStep, ShardChange, ShardPhase, Storage};

use crate::{
    BackupError, BackupId, LedShard, ReplayOptions, Repository, Result, ShardEntry, UNKNOWN_TIME_MS,
    error::ignore_damage,
    generations::check_generation,
    layout::{
        Chunk, HouseholdBackup, HouseholdState, Manifest, build_read_times_name, build_unrestored_name, locate_data,
        locate_manifests, locate_served_generations,
    },
    replay::replay_household,
    repository::run_blocking,
    segment::{IncrementEnd, IncrementReader, READ_BYTES, count_bytes},
    witness::find_stream_ranges,
};

const CHUNK_BYTES: usize = 4 << 20;
/// A household is backed up in full again once its chunks are this many times its stored size,
/// which bounds the time of a restore.
const MAX_CHAIN_AMPLIFICATION: u64 = 2;
const MAX_INCREMENT_COUNT: usize = 256;
/// No backup reuses an older object, because it may hold values that have since been deleted.
const MAX_REUSE_AGE_MS: u64 = 30 * 24 * 3600 * 1000;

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
    let status = storage.get_shard_status(shard);
    repository.check_mounted().await?;
    check_generation(repository, shard, status.generation).await?;
    let previous_id = repository.list_numbers(&locate_manifests(shard)).await?.pop();
    let previous = match previous_id {
        Some(id) => ignore_damage(repository.read_manifest(shard, id).await)?.unwrap_or_default(),
        None => Manifest::default(),
    };
    // Only a restore may continue another cluster's backup of the shard.
    if previous.cluster.is_some() && previous.cluster != cluster && status.phase == ShardPhase::Serving {
        return Err(BackupError::ForeignCluster(previous.cluster));
    }
    let (generation, sequence) = (status.generation, previous_id.map_or(0, |[_, sequence]| sequence + 1));
    let sequence = sequence.max(target.get_time_ms()? as u64);
    let session = archive_id.map(|archive_id| ArchiveSession { archive_id, generation });
    let is_same_session = previous.session == session;
    let mut manifest = Manifest { cluster, backup, generation, session, ..Manifest::default() };
    if is_same_session {
        manifest.stream_offsets = previous.stream_offsets;
    }
    // The barrier follows the listing, so this replica has whatever the listed segments hold.
    let found =
        find_stream_ranges(repository, shard, &manifest, manifest.get_known_lengths(shard, storage), false).await?;
    manifest.unbounded_streams = found.unbounded_streams;
    manifest.stream_offsets = found.ranges.into_iter().map(|(stream, range)| (stream, range.end)).collect();
    target.confirm_leadership().await?;
    manifest.applied_index = storage.get_applied_index(shard);

    // Within a generation only a deletion removes a household. This manifest would supersede the last copy of one.
    let is_lost = |id| storage.get_household(id).is_none() && !storage.is_deleted(id);
    if status.phase == ShardPhase::Serving
        && previous.generation == generation
        && let Some(lost) = previous.households.iter().find(|household| is_lost(household.id))
    {
        let cause = format!("it lacks household {}, which is in its last backup and was not deleted", lost.id);
        return Err(target.build_interruption(cause));
    }
    let reusable = if is_full { HashMap::new() } else { select_intact(repository, shard, previous.households).await? };
    let mut read_times = HashMap::new();
    let mut uploaded_bytes =
        upload_households(repository, target, sequence, reusable, &mut manifest, &mut read_times).await?;
    if let Some(session) = session.filter(|_| status.session != session) {
        // From this entry on, whatever needs the archive waits for the manifest. The second upload adds what was
        // confirmed without one during the first.
        target.commit_entry(ShardEntry::Change(ShardChange::StartArchive(session, ArchivedSet::default()))).await?;
        target.confirm_leadership().await?;
        if storage.get_shard_status(shard).session != Some(session) {
            return Err(target.build_interruption("its archive was stopped or replaced"));
        }
        manifest.applied_index = storage.get_applied_index(shard);
        let uploaded = manifest.households.drain(..).filter(|backup| !backup.is_placeholder());
        let uploaded = uploaded.map(|backup| (backup.id, backup)).collect();
        uploaded_bytes +=
            upload_households(repository, target, sequence, uploaded, &mut manifest, &mut read_times).await?;
    }
    manifest.deleted_households = storage.list_deleted_households(shard);
    manifest.households.retain(|household| !storage.is_deleted(household.id));
    manifest.finished_at_ms =
        if target.is_clock_unconfirmed() { UNKNOWN_TIME_MS } else { target.get_time_ms()? as u64 };
    // Otherwise the households of a replica that moved away would pass for deleted.
    target.confirm_leadership().await?;
    let changed = manifest.households.iter().filter_map(|backup| {
        let read_at_ms = read_times.get(&backup.id).copied()?.max(sequence);
        let head = storage.get_household(backup.id).map(|household| household.get_head());
        (head != Some(backup.head)).then_some((backup.id, read_at_ms))
    });
    let changed: Vec<_> = changed.collect();
    if !changed.is_empty() && manifest.finished_at_ms != UNKNOWN_TIME_MS {
        uploaded_bytes += repository.write_object(build_read_times_name(shard, &manifest), &changed).await?.byte_count;
    }
    let unrestored = storage.list_unrestored_households(shard);
    if !unrestored.is_empty() {
        uploaded_bytes +=
            repository.write_object(build_unrestored_name(shard, &manifest), &unrestored).await?.byte_count;
    }
    // A prune that follows another manifest may have deleted what this call uploaded or reused.
    if repository.list_numbers(&locate_manifests(shard)).await?.pop() != previous_id {
        return Err(target.build_interruption("another backup of it was written meanwhile"));
    }
    let name = locate_manifests(shard).build_name([generation.0, sequence]);
    let manifest_bytes = repository.write_object(name, &manifest).await?.byte_count;
    repository.write_object(locate_served_generations(shard).build_name([generation.0]), &()).await?;
    if let Some(session) = session.filter(|_| storage.get_established_session(shard) != session) {
        let uploaded = manifest.households.iter().filter(|backup| !backup.is_placeholder());
        let positions = uploaded.map(|backup| (backup.id, backup.head.position)).collect();
        // The manifest lacks the deleted logs, so the stream archives the deletions if there are any.
        let has_deleted_log = !storage.list_unarchived(shard).deleted_logs.is_empty();
        let deletion_index = if has_deleted_log { 0 } else { manifest.applied_index };
        let archived = ArchivedSet { positions, deletion_index, ..ArchivedSet::default() };
        // The stream must also continue the manifest of an earlier attempt, so it then starts with every log.
        let archived = if is_same_session { ArchivedSet::default() } else { archived };
        target.commit_entry(ShardEntry::Change(ShardChange::RecordProgress(session, archived))).await?;
    }
    Ok(uploaded_bytes + manifest_bytes)
}

/// Returns the households whose objects are all present and unchanged.
async fn select_intact(
    repository: &Repository,
    shard: u32,
    households: Vec<HouseholdBackup>,
) -> Result<ReusableBackups> {
    let objects: HashSet<_> = repository.list_objects(&locate_data(shard), None).await?.into_values().collect();
    let intact = households.into_iter().filter(|backup| backup.iter_objects().all(|other| objects.contains(other)));
    Ok(intact.map(|backup| (backup.id, backup)).collect())
}

async fn upload_households(
    repository: &Repository,
    target: &impl LedShard,
    sequence: u64,
    mut reusable: ReusableBackups,
    manifest: &mut Manifest,
    read_times: &mut HashMap<HouseholdId, u64>,
) -> Result<u64> {
    let (storage, mut uploaded_bytes) = (target.get_storage(), 0);
    for id in storage.list_households(target.get_shard()) {
        let Some(household) = storage.get_household(id) else { continue };
        let mut result =
            upload_household(repository, &household, reusable.remove(&id), sequence, &mut uploaded_bytes).await;
        if matches!(result, Err(BackupError::Storage(_) | BackupError::Core(_)))
            && storage.list_damaged_households().contains(&id)
            && is_archived(storage, manifest, id)
        {
            match copy_archived_household(repository, target, &household, sequence, &mut uploaded_bytes).await {
                Ok(copy) => result = Ok(copy),
                Err(error @ (BackupError::ObjectStore(_) | BackupError::Spool(_))) => return Err(error),
                Err(error) => {
                    tracing::warn!(household = %id, %error, "the archive cannot replace a damaged household")
                }
            }
        }
        match result {
            Ok((backup, read_at)) => {
                manifest.households.push(backup);
                read_times
                    .insert(id, (target.get_time_ms()? as u64).saturating_sub(read_at.elapsed().as_millis() as u64));
            }
            Err(_) if storage.is_deleted(id) => {}
            Err(BackupError::Storage(_) | BackupError::Core(_))
                if storage.list_damaged_households().contains(&id) && !target.wait_for_repair(id).await? =>
            {
                tracing::error!(household = %id, "the backup lacks a damaged household");
                manifest.households.push(HouseholdBackup::build_placeholder(id));
            }
            // This replica is damaged, or was repaired or replaced. The other shards are backed up without it.
            Err(error @ (BackupError::Storage(_) | BackupError::Core(_))) => {
                return Err(target.build_interruption(error));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(uploaded_bytes)
}

/// As [`upload_household`], from the previous backup and the archive. Fails unless they reach its head.
async fn copy_archived_household(
    repository: &Repository,
    target: &impl LedShard,
    household: &HouseholdHandle,
    sequence: u64,
    uploaded_bytes: &mut u64,
) -> Result<(HouseholdBackup, Instant)> {
    let (id, read_at, head) = (household.get_id(), Instant::now(), household.get_head());
    let image =
        replay_household(repository, id, ReplayOptions::default(), None, target.get_spool_directory()).await?.image;
    let image = image.compact_log(repository, id).await?;
    if image.head != head {
        return Err(target.build_interruption(format!("household {id} has unarchived writes")));
    }
    let build_name = || locate_data(id.shard).build_name([sequence, rand::random()]);
    let chunks = Mutex::new(Vec::new());
    let upload_step = |step| async {
        // Each record is in a step of this kind, because the image has no tail.
        if let RestoreStep::Records { after, records } = { step } {
            let records = repository.write_object(build_name(), &records).await?;
            chunks.lock().await.push(Chunk { after, records });
        }
        Ok(())
    };
    image.emit_steps(repository, id, upload_step).await?;
    let state = image.state.expect("a compacted image has a state").1.load_state(repository).await?;
    let backup = HouseholdBackup {
        id,
        head,
        state: repository.write_object(build_name(), &state).await?,
        chunks: chunks.into_inner(),
    };
    *uploaded_bytes += backup.iter_objects().map(|object| object.byte_count).sum::<u64>();
    Ok((backup, read_at))
}

/// Also returns the time at which the household had the uploaded head.
async fn upload_household(
    repository: &Repository,
    household: &HouseholdHandle,
    previous: Option<HouseholdBackup>,
    sequence: u64,
    uploaded_bytes: &mut u64,
) -> Result<(HouseholdBackup, Instant)> {
    let (id, mut reader, mut chunks) = (household.get_id(), IncrementReader::new(0, true), Vec::new());
    if let Some(previous) = previous.filter(|previous| !is_expired(previous, sequence)) {
        let (previous_head, handle) = (previous.head, household.clone());
        if previous_head == household.get_head() {
            return Ok((previous, Instant::now()));
        }
        if is_extensible(&previous, household.get_stored_bytes())
            && run_blocking(move || accepts_increment(&handle, previous_head)).await?
        {
            (reader, chunks) = (IncrementReader::new(previous_head.position, true), previous.chunks);
        }
    }
    let build_name = || locate_data(id.shard).build_name([sequence, rand::random()]);
    loop {
        let (after, handle, records, state);
        (after, handle) = (reader.position, household.clone());
        (reader, records, state) = run_blocking(move || read_chunk(&handle, reader)).await?;
        if !records.is_empty() {
            let records = repository.write_object(build_name(), &records).await?;
            *uploaded_bytes += records.byte_count;
            chunks.push(Chunk { after, records });
        }
        if let Some((state, read_at)) = state {
            let head: Cursor = state.epochs.get_cursor(reader.position);
            let state = repository.write_object(build_name(), &state).await?;
            *uploaded_bytes += state.byte_count;
            return Ok((HouseholdBackup { id, head, chunks, state }, read_at));
        }
    }
}

type DatedState = (HouseholdState, Instant);
type ReusableBackups = HashMap<HouseholdId, HouseholdBackup>;

/// Reports whether the session of `manifest` has a part of `household`, which an earlier manifest can still restore.
fn is_archived(storage: &Storage, manifest: &Manifest, household: HouseholdId) -> bool {
    manifest.session.is_some()
        && manifest.session == storage.get_shard_status(household.shard).session
        && storage.get_archive_progress(household).get_position() > 0
}

/// `sequence` is the Unix time of the new backup. The limit varies by household, so that they do not all expire at once.
fn is_expired(previous: &HouseholdBackup, sequence: u64) -> bool {
    let max_age_ms = MAX_REUSE_AGE_MS - previous.id.suffix % (MAX_REUSE_AGE_MS / 2);
    let directory = locate_data(previous.id.shard);
    let mut names = previous.iter_objects().filter_map(|object| directory.parse_name(&object.name));
    names.any(|[written_at_ms, _]| sequence.saturating_sub(written_at_ms) > max_age_ms)
}

/// A held household is uploaded in full, with the superseded writes that a report may bring back.
fn accepts_increment(household: &HouseholdHandle, previous_head: Cursor) -> Result<bool> {
    let mut log = household.lock()?;
    Ok(log.contains_cursor(previous_head)? && homestate_core::restore::get_awaited_devices(&mut log)?.is_none())
}

fn is_extensible(previous: &HouseholdBackup, stored_bytes: u64) -> bool {
    let chain_bytes: u64 = previous.chunks.iter().map(|chunk| chunk.records.byte_count).sum();
    previous.chunks.len() < MAX_INCREMENT_COUNT + chain_bytes as usize / CHUNK_BYTES
        && chain_bytes <= MAX_CHAIN_AMPLIFICATION * stored_bytes.max(READ_BYTES as u64)
}

/// Returns the next records and, if they reach the head, the household's state at that same head, with its time.
fn read_chunk(
    household: &HouseholdHandle,
    mut reader: IncrementReader,
) -> Result<(IncrementReader, Vec<Record>, Option<DatedState>)> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES {
        let (mut log, read_at) = (household.lock_for_query()?, Instant::now());
        let (records, end) = reader.read_records(&mut log)?;
        byte_count += count_bytes(&records);
        chunk.extend(records);
        if let Some(IncrementEnd::Compacted(state)) = end {
            return Ok((reader, chunk, Some((state, read_at))));
        }
    }
    Ok((reader, chunk, None))
}
