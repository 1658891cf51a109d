//! Restores the households of one shard through its Raft log, on the shard's leader.
//!
//! The shard serves nothing from `BeginRestore` to `FinishRestore`. Between them it gets its households, each begins
//! the new generation, and the caller backs it up, which starts the generation's archive. Every step may be repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use futures::{StreamExt, TryStreamExt};
use homestate_core::{
    Cursor, HouseholdId,
    membership::directory::is_directory,
    record::Record,
    restore::{Generation, RestoreSource},
    system::SystemKey,
    view::ItemView,
};
use homestate_storage::{HouseholdHandle, RestoreEntry, RestoreStep, ShardChange, ShardPhase, Storage};

use crate::{
    BackupError, BackupId, ClusterId, LedShard, ReplayOptions, Repository, Result, ShardEntry,
    batches::{BATCH_CONCURRENCY, Batch, prefetch_batch, split_into_batches},
    error::{Gaps, ignore_damage},
    generations::{claim_generation, find_last_generation, has_own_claim},
    history::{Base, read_base},
    image::HouseholdImage,
    layout::{build_unrestored_name, locate_stopped_archives},
    manifest::{ManifestHeader, read_newest_header},
    rebuild::{prepare_beginning, read_generation, rebuild_households},
    replay::{ReplayScope, ReplayedHousehold, ShardImage, replay_household, replay_shard},
    repository::run_blocking,
    segment::IncrementReader,
};

/// Bounds the size of one Raft entry.
const MAX_DELETIONS_PER_ENTRY: usize = 10_000;
/// The households of a surviving replica that begin the generation at once, and so share syncs of the Raft log.
const IN_PLACE_CONCURRENCY: usize = 16;

/// What the location of a restore is to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceKind {
    /// Its current record is the cluster's. The restore claims a generation there, and fences the earlier ones.
    Archive,
    /// Any other location. The restore writes nothing to it, and awaits every device.
    Passive,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestoreReport {
    pub restored_count: u64,
    /// The households that the cluster already had. They were left as they are.
    pub existing_count: u64,
    /// The restored households for which the archive was stopped, absent or incomplete.
    pub snapshot_count: u64,
    /// With [`ReplayOptions::allows_gaps`]: the households that were not restored, because their backup is damaged.
    pub skipped_households: Vec<HouseholdId>,
    /// With [`ReplayOptions::allows_gaps`]: descriptions of the first missing or damaged parts.
    pub gaps: Vec<String>,
}

impl RestoreReport {
    fn count_restored(&mut self, household: HouseholdId, source: RestoreSource) {
        self.restored_count += u64::from(!is_directory(household));
        self.snapshot_count += u64::from(!is_directory(household) && source != RestoreSource::ArchiveEnd);
    }
}

/// Restores the shard, unless it is serving and its newest backup in the archive is this cluster's own. If the shard
/// is then not in [`ShardPhase::Serving`], the caller backs it up and calls [`finish_restore`].
pub async fn restore_shard(
    repository: &Repository,
    target: &impl LedShard,
    kind: SourceKind,
    options: ReplayOptions,
) -> Result<RestoreReport> {
    let (shard, storage, cluster) = (target.get_shard(), target.get_storage(), target.get_cluster_id());
    target.confirm_leadership().await?;
    let (status, is_archive) = (storage.get_shard_status(shard), kind == SourceKind::Archive);
    if is_archive {
        repository.check_mounted().await?;
    }
    if is_archive && status.phase == ShardPhase::Serving && has_own_manifest(repository, target).await? {
        let households = storage.list_households(shard).into_iter().filter(|id| !is_directory(*id));
        let (existing_count, skipped_households) =
            (households.count() as u64, storage.list_unrestored_households(shard));
        return Ok(RestoreReport { existing_count, skipped_households, ..RestoreReport::default() });
    }
    let is_rolled_back =
        matches!(status.phase, ShardPhase::RolledBack | ShardPhase::Restoring { is_rolled_back: true });
    let replica_index = storage.get_applied_index(shard);
    if status.phase == ShardPhase::RolledBack {
        // No generation is claimed at a location that lacks the shard, because the operator will name another.
        read_restore_base(repository, target, kind, options, is_rolled_back).await?;
    }
    let generation = match status.phase {
        // An attempt at another location has not fenced the cluster that archives here.
        ShardPhase::Restoring { .. }
            if is_archive && has_own_claim(repository, cluster, shard, status.generation).await? =>
        {
            status.generation
        }
        _ => take_generation(repository, target, kind, find_highest_generation(target).await?, None).await?,
    };
    target.commit_entry(ShardEntry::Change(ShardChange::BeginRestore(generation))).await?;
    let scope = ReplayScope { adds_fences: is_archive, ..ReplayScope::default() };
    let base = read_restore_base(repository, target, kind, options, is_rolled_back).await?;
    let unrestored = read_unrestored_households(repository, shard, &base.manifest).await?;
    let mut image = replay_shard(repository, shard, base, scope, Some(storage), target.get_spool_directory()).await?;
    if is_rolled_back {
        merge_deletions(&mut image, storage, shard, replica_index);
    } else {
        image.households.retain(|id, _| !storage.is_deleted(*id));
        image.deleted_households.retain(|id| storage.get_household(*id).is_none());
    }
    let mut report = apply_image(repository, target, image, generation).await?;
    // The hidden, empty log keeps a repeated creation from taking the id.
    for id in BTreeSet::from_iter(unrestored.into_iter().chain(report.skipped_households.drain(..))) {
        if storage.get_household(id).is_none() && !storage.is_deleted(id) {
            reset_hidden_log(target, id).await?;
            report.skipped_households.push(id);
        }
    }
    Ok(report)
}

/// Gives `household`, which does not exist, an empty hidden log.
async fn reset_hidden_log(target: &impl LedShard, household: HouseholdId) -> Result<()> {
    let entry = RestoreEntry { attempt: rand::random(), step: RestoreStep::Begin };
    target.commit_entry(ShardEntry::Restore(vec![(household, entry)])).await
}

async fn take_generation(
    repository: &Repository,
    target: &impl LedShard,
    kind: SourceKind,
    known_generation: Generation,
    household: Option<HouseholdId>,
) -> Result<Generation> {
    if kind == SourceKind::Archive {
        return claim_generation(repository, target, known_generation, household).await;
    }
    let generation =
        Generation(known_generation.max(find_last_generation(repository, target.get_shard()).await?).0 + 1);
    target.commit_entry(ShardEntry::Change(ShardChange::ReserveGeneration(generation))).await.map(|()| generation)
}

/// Fails if [`restore_shard`] would find a gap in `shard`, which is serving in `storage`. It writes nothing.
pub async fn check_shard_restore(
    repository: &Repository,
    cluster: ClusterId,
    shard: u32,
    backup: Option<BackupId>,
    storage: &Storage,
    spool_directory: &Path,
) -> Result<()> {
    let options = ReplayOptions { backup, allows_gaps: false };
    // The restore leaves an owner's own shard as it is, and its start refuses a former owner.
    if read_newest_header(repository, shard).await?.is_some_and(|manifest| manifest.cluster == Some(cluster))
        || repository.is_former_owner(cluster).await?
        || shard >= repository.read_restore_summary(options).await?.0.shard_count
    {
        return Ok(());
    }
    let base = read_base(repository, shard, options, None).await?;
    let image = replay_shard(repository, shard, base, ReplayScope::default(), None, spool_directory).await?;
    for (id, image) in image.households {
        let Some(household) = storage.get_household(id) else {
            if !storage.is_deleted(id) {
                image.verify_objects(repository, id).await?;
            }
            continue;
        };
        match compare_with_image(household, &image).await? {
            ExistingHousehold::Current => {}
            ExistingHousehold::Replaceable => image.verify_objects(repository, id).await?,
            ExistingHousehold::Conflicting(error) => return Err(error),
        }
    }
    Ok(())
}

/// Returns the households that a restore had skipped at the time of `manifest`.
pub(crate) async fn read_unrestored_households(
    repository: &Repository,
    shard: u32,
    manifest: &ManifestHeader,
) -> Result<Vec<HouseholdId>> {
    let name = build_unrestored_name(shard, manifest);
    let households =
        if repository.has_object(&name).await? { ignore_damage(repository.read_object(&name).await)? } else { None };
    Ok(households.unwrap_or_default())
}

/// As [`read_base`]. It is also a gap if the shard's backup in the archive precedes that archive.
async fn read_restore_base(
    repository: &Repository,
    target: &impl LedShard,
    kind: SourceKind,
    options: ReplayOptions,
    is_rolled_back: bool,
) -> Result<Base> {
    let (shard, is_archive) = (target.get_shard(), kind == SourceKind::Archive);
    let known_session = target.get_storage().get_established_session(shard).filter(|_| is_rolled_back && is_archive);
    let mut base = read_base(repository, shard, options, known_session).await?;
    if is_archive && !base.is_session_open && base.manifest.finished_at_ms > 0 {
        let description = format!("the location's backup of shard {shard} is older than its running archive");
        base.gaps.tolerate_error(BackupError::OutdatedBackup(description))?;
    }
    base.is_session_open &= is_archive;
    Ok(base)
}

async fn has_own_manifest(repository: &Repository, target: &impl LedShard) -> Result<bool> {
    let manifest = read_newest_header(repository, target.get_shard()).await?;
    Ok(manifest.is_some_and(|manifest| manifest.cluster == Some(target.get_cluster_id())))
}

async fn apply_image(
    repository: &Repository,
    target: &impl LedShard,
    image: ShardImage,
    generation: Generation,
) -> Result<RestoreReport> {
    let (shard, storage) = (target.get_shard(), target.get_storage());
    let ShardImage { mut households, deleted_households, source, mut gaps, .. } = image;
    let is_rolled_back = storage.get_shard_status(shard).phase == ShardPhase::Restoring { is_rolled_back: true };
    for households in Vec::from_iter(deleted_households).chunks(MAX_DELETIONS_PER_ENTRY) {
        target.commit_entry(ShardEntry::Change(ShardChange::DeleteHouseholds(households.to_vec()))).await?;
    }
    let mut report = RestoreReport::default();
    let (survivors, existing): (Vec<_>, Vec<_>) = list_replicas(target).into_iter().partition(|_| is_rolled_back);
    for household in existing {
        let id = household.get_id();
        let Some(image) = households.get(&id) else { continue };
        match compare_with_image(household, image).await? {
            ExistingHousehold::Current => {}
            ExistingHousehold::Replaceable => continue,
            ExistingHousehold::Conflicting(error) => gaps.tolerate_error(error)?,
        }
        households.remove(&id);
        report.existing_count += u64::from(!is_directory(id));
    }
    let image_heads = Vec::from_iter(survivors.iter().map(|replica| Some(households.get(&replica.get_id())?.head)));
    let beginnings =
        futures::stream::iter(survivors.into_iter().zip(image_heads)).map(|(household, image_head)| async move {
            let id = household.get_id();
            match is_replica_current(&household, image_head, source).await {
                Ok(true) => Some((id, begin_in_place(target, household, generation, source).await)),
                Ok(false) => None,
                Err(error) => Some((id, Err(error))),
            }
        });
    let mut beginnings = beginnings.buffered(IN_PLACE_CONCURRENCY);
    while let Some(beginning) = beginnings.next().await {
        let Some((id, result)) = beginning else { continue };
        // A damaged copy is replaced, as one that is behind is.
        if !is_replica_damage(&result, storage, id) || !households.contains_key(&id) {
            households.remove(&id);
            keep_or_discard_replica(target, id, result.map(|()| source), &mut gaps, &mut report).await?;
        }
    }
    let allows_gaps = gaps.is_allowed;
    let batches = futures::stream::iter(split_into_batches(households))
        .map(|batch| restore_batch(repository, target, batch, allows_gaps, (generation, source)));
    let mut batches = batches.buffered(BATCH_CONCURRENCY);
    while let Some(results) = batches.try_next().await? {
        for (id, result) in results {
            if gaps.tolerate_result(result)?.is_some() {
                report.count_restored(id, source);
            } else if let Some(household) = storage.get_household(id) {
                let source = RestoreSource::Snapshot;
                let result = begin_in_place(target, household, generation, source).await;
                keep_or_discard_replica(target, id, result.map(|()| source), &mut gaps, &mut report).await?;
            } else if !is_directory(id) {
                tracing::error!(household = %id, "skipping a household whose backup is damaged");
                report.skipped_households.push(id);
            }
        }
    }
    Ok(RestoreReport { gaps: gaps.descriptions, ..report })
}

/// Returns each household with the result of its image's check. One whose check has failed is unchanged.
async fn restore_batch(
    repository: &Repository,
    target: &impl LedShard,
    mut batch: Batch,
    allows_gaps: bool,
    restore: (Generation, RestoreSource),
) -> Result<Vec<(HouseholdId, Result<()>)>> {
    prefetch_batch(repository, &mut batch).await?;
    let (mut results, mut intact) = (Vec::new(), Vec::new());
    for (id, image) in batch {
        // The first step discards the replica's copy, and a skipped household must leave no records.
        let needs_check = allows_gaps || target.get_storage().get_household(id).is_some();
        let result = if needs_check { image.verify_objects(repository, id).await } else { Ok(()) };
        intact.extend(result.is_ok().then_some((id, image)));
        results.push((id, result));
    }
    rebuild_households(repository, target, intact, RestoreStep::Replace, restore).await.map(|()| results)
}

/// Restores `household`, even if it was deleted, while its shard serves. One that exists is left as it is.
pub async fn restore_household(
    repository: &Repository,
    target: &impl LedShard,
    household: HouseholdId,
    kind: SourceKind,
    options: ReplayOptions,
) -> Result<RestoreReport> {
    let (storage, mut report) = (target.get_storage(), RestoreReport::default());
    target.confirm_leadership().await?;
    // The deletion must precede the restored log in the archive.
    target.wait_until_archived(household, 0).await?;
    if storage.get_household(household).is_some() {
        report.existing_count = 1;
    } else {
        let replayed = replay_household(repository, household, options, None, target.get_spool_directory()).await?;
        let highest_generation = storage.get_shard_status(target.get_shard()).highest_generation;
        let is_complete = has_last_log(repository, highest_generation, kind, &replayed).await?;
        let ReplayedHousehold { image, mut gaps, .. } = replayed;
        if !is_complete {
            let description = format!("the location may lack the last changes of household {household}");
            if !options.allows_gaps {
                return Err(BackupError::OutdatedBackup(description));
            }
            gaps.push(description);
        }
        report.gaps = gaps;
        let generation =
            take_generation(repository, target, kind, get_generation_bound(target)?, Some(household)).await?;
        // A damaged log, or one without an archive, lost its last writes with the deletion, so every device is awaited.
        let source = if report.gaps.is_empty() { RestoreSource::DeletedLog } else { RestoreSource::Snapshot };
        let restore = (generation, source);
        let result =
            rebuild_households(repository, target, vec![(household, image)], RestoreStep::Begin, restore).await;
        // A repetition starts from the first record, so the partial log only takes space.
        if result.is_err() && storage.has_partial_restore(household) {
            reset_hidden_log(target, household).await?;
        }
        result?;
        report.count_restored(household, source);
    }
    let head = storage.get_household(household).map_or(0, |household| household.get_head().position);
    target.wait_until_archived(household, head).await.map(|()| report)
}

/// Reports whether `replayed` is known to reach the household's last deletion. `highest_generation` is that of its shard.
pub(crate) async fn has_last_log(
    repository: &Repository,
    highest_generation: Generation,
    kind: SourceKind,
    replayed: &ReplayedHousehold,
) -> Result<bool> {
    let Some(session) = replayed.session.filter(|_| !replayed.has_later_placeholder) else { return Ok(false) };
    // A deleted household returns only by a restore, which takes a generation.
    if replayed.coverage.is_deleted && highest_generation <= session.generation {
        return Ok(true);
    }
    let last_stopped_id = repository.list_numbers(&locate_stopped_archives()).await?.pop();
    Ok(kind == SourceKind::Archive && last_stopped_id < Some([session.archive_id]))
}

/// Restores a shard that was rolled back, in a cluster without an archive. The caller then calls [`finish_restore`].
pub async fn restore_from_replica(target: &impl LedShard, allows_gaps: bool) -> Result<RestoreReport> {
    let (shard, storage, mut report) = (target.get_shard(), target.get_storage(), RestoreReport::default());
    let (status, mut gaps) = (storage.get_shard_status(shard), Gaps::new(allows_gaps));
    // An interrupted restore may have discarded them.
    report.skipped_households = storage.list_unrestored_households(shard);
    let generation = match status.phase {
        ShardPhase::RolledBack => Generation(find_highest_generation(target).await?.0 + 1),
        _ => status.generation,
    };
    target.commit_entry(ShardEntry::Change(ShardChange::BeginRestore(generation))).await?;
    let (households, source) = (list_replicas(target), RestoreSource::Snapshot);
    let beginnings = futures::stream::iter(households).map(|household| async move {
        (household.get_id(), begin_in_place(target, household, generation, source).await)
    });
    let mut beginnings = beginnings.buffered(IN_PLACE_CONCURRENCY);
    while let Some((id, result)) = beginnings.next().await {
        keep_or_discard_replica(target, id, result.map(|()| source), &mut gaps, &mut report).await?;
    }
    Ok(RestoreReport { gaps: gaps.descriptions, ..report })
}

fn list_replicas(target: &impl LedShard) -> Vec<HouseholdHandle> {
    let storage = target.get_storage();
    storage.list_households(target.get_shard()).into_iter().filter_map(|id| storage.get_household(id)).collect()
}

fn is_replica_damage<T>(result: &Result<T>, storage: &Storage, id: HouseholdId) -> bool {
    matches!(result, Err(BackupError::Storage(_) | BackupError::Core(_)))
        && storage.list_damaged_households().contains(&id)
}

/// Adds household `id`, which has no other copy than the replica's, to `report`. `result` is that of [`begin_in_place`].
/// A damaged copy has no hold, so it must not serve even if it becomes readable.
async fn keep_or_discard_replica(
    target: &impl LedShard,
    id: HouseholdId,
    result: Result<RestoreSource>,
    gaps: &mut Gaps,
    report: &mut RestoreReport,
) -> Result<()> {
    if !is_replica_damage(&result, target.get_storage(), id) {
        return result.map(|source| report.count_restored(id, source));
    }
    let attempt = rand::random();
    let commit_step = |step| target.commit_entry(ShardEntry::Restore(vec![(id, RestoreEntry { attempt, step })]));
    if is_directory(id) {
        // The restore's last step registers every external id again.
        commit_step(RestoreStep::Replace).await?;
        return commit_step(RestoreStep::Publish { after: 0, append: None }).await;
    }
    gaps.tolerate_error(BackupError::DamagedReplica(id))?;
    report.skipped_households.push(id);
    commit_step(RestoreStep::Replace).await
}

/// Lets the shard serve its households again.
pub async fn finish_restore(target: &impl LedShard) -> Result<()> {
    target.commit_entry(ShardEntry::Change(ShardChange::FinishRestore)).await
}

/// Where `image` and a replica that was rolled back to `replica_index` disagree on whether a household is deleted, removes
/// the household from `image` unless that is the later of the two.
fn merge_deletions(image: &mut ShardImage, storage: &Storage, shard: u32, replica_index: u64) {
    let unarchived_deletions = BTreeMap::from_iter(storage.list_unarchived(shard).deletions);
    // An earlier generation may have had another Raft log.
    let is_comparable =
        storage.get_established_session(shard).is_none_or(|session| session.generation <= image.generation);
    let has_reached = |id: &HouseholdId, index: u64| is_comparable && image.applied_indexes.get(id) >= Some(&index);
    let is_later = |id: &HouseholdId| image.source == RestoreSource::ArchiveEnd || has_reached(id, replica_index);
    image.households.retain(|id, _| {
        !storage.is_deleted(*id) || unarchived_deletions.get(id).map_or(is_later(id), |index| has_reached(id, *index))
    });
    let has_returned = |id: &HouseholdId| storage.has_tombstone(*id) && !storage.is_deleted(*id);
    image.deleted_households.retain(|id| !has_returned(id) || is_later(id));
}

/// Returns a generation that the next one must exceed. The clock orders restores that share no location.
fn get_generation_bound(target: &impl LedShard) -> Result<Generation> {
    let highest_generation = target.get_storage().get_shard_status(target.get_shard()).highest_generation;
    Ok(highest_generation.max(Generation(target.get_time_ms()? as u64)))
}

/// As [`get_generation_bound`], with the generations of the households. The record of a shard that an earlier release
/// restored may lack a household's.
async fn find_highest_generation(target: &impl LedShard) -> Result<Generation> {
    let (shard, storage) = (target.get_shard(), target.get_storage());
    let mut highest_generation = get_generation_bound(target)?;
    for id in storage.list_households(shard) {
        let Some(household) = storage.get_household(id) else { continue };
        match run_blocking(move || read_generation(&household)).await {
            // It is replaced, or it fails the restore later.
            Err(_) if storage.list_damaged_households().contains(&id) => {}
            result => highest_generation = highest_generation.max(result?),
        }
    }
    Ok(highest_generation)
}

/// How a household that the shard has before its restore relates to the image with the same id.
enum ExistingHousehold {
    /// It has all of the image, or it is a directory, whose entries the restore's last step registers again.
    Current,
    /// It has nothing but its own creation, so the image replaces it.
    Replaceable,
    /// Each of the two has writes that the other lacks, or may have.
    Conflicting(BackupError),
}

async fn compare_with_image(household: HouseholdHandle, image: &HouseholdImage) -> Result<ExistingHousehold> {
    let (id, head) = (household.get_id(), image.head);
    if is_directory(id) || image.is_placeholder {
        return Ok(ExistingHousehold::Current);
    }
    run_blocking(move || {
        if household.lock_for_query()?.contains_cursor(head)? {
            return Ok(ExistingHousehold::Current);
        }
        Ok(match read_generation(&household)? {
            Generation(0) if has_only_creation(&household)? => ExistingHousehold::Replaceable,
            Generation(0) => ExistingHousehold::Conflicting(BackupError::RecreatedHousehold(id)),
            _ => ExistingHousehold::Conflicting(BackupError::OutdatedHousehold(id)),
        })
    })
    .await
}

/// Reports whether the log has only the keys that a household's creation writes. It may read from disk.
fn has_only_creation(household: &HouseholdHandle) -> Result<bool> {
    use SystemKey::{Budget, Directive, Household, Policy};
    let is_initial_key = |key: &str| {
        [Household.get_key(), Policy.get_key(), Directive.get_key()].contains(&key)
            || key.starts_with(Budget.get_prefix())
    };
    let mut reader = IncrementReader::new(0, false);
    loop {
        let (records, end) = reader.read_records(&mut household.lock_for_query()?)?;
        let is_initial =
            records.iter().flat_map(Record::iter_entries).all(|(_, entry)| is_initial_key(entry.header.key));
        if !is_initial || end.is_some() {
            return Ok(is_initial);
        }
    }
}

/// Reports whether the surviving replica's log is to be kept in place of the image that ends at `image_head`.
async fn is_replica_current(
    household: &HouseholdHandle,
    image_head: Option<Cursor>,
    source: RestoreSource,
) -> Result<bool> {
    let (Some(head), household) = (image_head, household.clone()) else { return Ok(true) };
    run_blocking(move || {
        let is_current = match source {
            // A longer log may end in entries that were never committed.
            RestoreSource::ArchiveEnd => household.lock_for_query()?.contains_cursor(head)?,
            RestoreSource::Snapshot | RestoreSource::DeletedLog => household.get_head().position >= head.position,
        };
        // Damage must show while the image can replace the log, because the shard has no other replica.
        let mut reader = IncrementReader::new(0, true);
        while is_current && reader.read_records(&mut household.lock_for_query()?)?.1.is_none() {}
        Ok(is_current)
    })
    .await
}

async fn begin_in_place(
    target: &impl LedShard,
    household: HouseholdHandle,
    generation: Generation,
    source: RestoreSource,
) -> Result<()> {
    let (handle, now_ms) = (household.clone(), target.get_time_ms()?);
    let beginning = run_blocking(move || prepare_beginning(&handle, generation, source, now_ms)).await?;
    let Some(append) = beginning else { return Ok(()) };
    let epoch = append.epoch;
    target.commit_entry(ShardEntry::Append(household.get_id(), append)).await?;
    (household.get_head().epoch == epoch).then_some(()).ok_or_else(|| target.build_interruption("its log has changed"))
}
