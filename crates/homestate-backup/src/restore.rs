//! Restores the households of one shard through its Raft log, on the shard's leader.
//!
//! The shard serves nothing from `BeginRestore` to `FinishRestore`. Between them it gets its households, each begins
//! the new generation, and the caller backs it up, which starts the generation's archive. Every step may be repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use homestate_authority::begin_generation;
use homestate_core::{
    EpochId, HouseholdId,
    membership::directory::is_directory,
    record::Append,
    restore::{Generation, RestoreSource, get_restore_id},
    view::ItemView,
};
use homestate_storage::{HouseholdHandle, RestoreEntry, RestoreStep, ShardChange, ShardPhase, Storage};

use crate::{
    BackupError, BackupId, ClusterId, LedShard, ReplayOptions, Repository, Result, ShardEntry,
    error::{Gaps, ignore_damage},
    generations::claim_generation,
    generations::find_last_generation,
    generations::has_own_claim,
    history::Base,
    history::read_base,
    image::HouseholdImage,
    layout::{Manifest, build_unrestored_name, locate_stopped_archives},
    replay::replay_household,
    replay::replay_shard,
    replay::{ReplayScope, ReplayedHousehold, ShardImage},
    repository::run_blocking,
    segment::IncrementReader,
};

/// Bounds the size of one Raft entry.
const MAX_DELETIONS_PER_ENTRY: usize = 10_000;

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
        self.snapshot_count += u64::from(!is_directory(household) && source == RestoreSource::Snapshot);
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
        return Ok(RestoreReport { existing_count: households.count() as u64, ..RestoreReport::default() });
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
            let entry = RestoreEntry { attempt: rand::random(), step: RestoreStep::Begin };
            target.commit_entry(ShardEntry::Restore(id, entry)).await?;
            report.skipped_households.push(id);
        }
    }
    Ok(report)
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
    if repository.read_newest_manifest(shard).await?.is_some_and(|manifest| manifest.cluster == Some(cluster))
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
        if !is_directory(id) && is_restored_behind(household, &image).await? {
            return Err(BackupError::OutdatedHousehold(id));
        }
    }
    Ok(())
}

/// Returns the households that a restore had skipped at the time of `manifest`.
pub(crate) async fn read_unrestored_households(
    repository: &Repository,
    shard: u32,
    manifest: &Manifest,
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
    let manifest = repository.read_newest_manifest(target.get_shard()).await?;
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
    for id in storage.list_households(shard) {
        let Some(household) = storage.get_household(id) else { continue };
        if !is_rolled_back {
            let Some(image) = households.remove(&id).filter(|_| !is_directory(id)) else { continue };
            if is_restored_behind(household, &image).await? {
                gaps.tolerate_error(BackupError::OutdatedHousehold(id))?;
            }
            report.existing_count += 1;
            continue;
        }
        let result = match is_replica_current(&household, households.get(&id), source).await {
            Ok(true) => begin_in_place(target, household, generation, source).await,
            Ok(false) => continue,
            Err(error) => Err(error),
        };
        // A damaged copy is replaced, as one that is behind is.
        if !is_replica_damage(&result, storage, id) || !households.contains_key(&id) {
            households.remove(&id);
            keep_or_discard_replica(target, id, result.map(|()| source), &mut gaps, &mut report).await?;
        }
    }
    for (id, image) in households {
        // The first step discards the replica's copy, and a skipped household must leave no records.
        let replica = storage.get_household(id);
        let needs_check = replica.is_some() || gaps.is_allowed;
        if !needs_check || gaps.tolerate_result(image.verify_objects(repository, id).await)?.is_some() {
            rebuild_household(repository, target, id, &image, RestoreStep::Replace, (generation, source)).await?;
            report.count_restored(id, source);
        } else if let Some(household) = replica {
            let result = begin_in_place(target, household, generation, RestoreSource::Snapshot).await;
            keep_or_discard_replica(target, id, result.map(|()| RestoreSource::Snapshot), &mut gaps, &mut report)
                .await?;
        } else if !is_directory(id) {
            tracing::error!(household = %id, "skipping a household whose backup is damaged");
            report.skipped_households.push(id);
        }
    }
    Ok(RestoreReport { gaps: gaps.descriptions, ..report })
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
        let is_complete = has_last_log(repository, target, kind, &replayed).await?;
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
        let restore = (generation, RestoreSource::Snapshot);
        rebuild_household(repository, target, household, &image, RestoreStep::Begin, restore).await?;
        report.count_restored(household, RestoreSource::Snapshot);
    }
    let head = storage.get_household(household).map_or(0, |household| household.get_head().position);
    target.wait_until_archived(household, head).await.map(|()| report)
}

/// Reports whether `replayed` is known to reach the household's last deletion.
async fn has_last_log(
    repository: &Repository,
    target: &impl LedShard,
    kind: SourceKind,
    replayed: &ReplayedHousehold,
) -> Result<bool> {
    let Some(session) = replayed.session.filter(|_| !replayed.has_later_placeholder) else { return Ok(false) };
    // A deleted household returns only by a restore, which takes a generation.
    let highest_generation = target.get_storage().get_shard_status(target.get_shard()).highest_generation;
    if replayed.coverage.is_deleted && highest_generation <= session.generation {
        return Ok(true);
    }
    let last_stopped_id = repository.list_numbers(&locate_stopped_archives()).await?.pop();
    Ok(kind == SourceKind::Archive && last_stopped_id < Some([session.archive_id]))
}

async fn rebuild_household(
    repository: &Repository,
    target: &impl LedShard,
    id: HouseholdId,
    image: &HouseholdImage,
    first_step: RestoreStep,
    (generation, source): (Generation, RestoreSource),
) -> Result<()> {
    let (attempt, storage) = (rand::random(), target.get_storage());
    let commit_step = |step| target.commit_entry(ShardEntry::Restore(id, RestoreEntry { attempt, step }));
    let compacted = image.compact_tail(repository, id).await?;
    let image = compacted.as_ref().unwrap_or(image);
    commit_step(first_step).await?;
    image.emit_steps(repository, id, commit_step).await?;
    let build_conflict = || target.build_interruption("another restore or a change of leader interfered");
    let household = storage.get_restoring_household(id, attempt).filter(|other| other.get_head() == image.head);
    let household = household.ok_or_else(build_conflict)?;
    // The claim of a household that was once restored alone may be at another location.
    let generation = generation.max(Generation(read_generation(household.clone()).await?.0 + 1));
    if generation > storage.get_shard_status(id.shard).highest_generation {
        target.commit_entry(ShardEntry::Change(ShardChange::ReserveGeneration(generation))).await?;
    }
    let append = prepare_beginning(target, household, generation, source).await?;
    commit_step(RestoreStep::Publish { after: image.head.position, append }).await?;
    storage.get_household(id).map(drop).ok_or_else(build_conflict)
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
    for household in storage.list_households(shard).into_iter().filter_map(|id| storage.get_household(id)) {
        let (id, source) = (household.get_id(), RestoreSource::Snapshot);
        let result = begin_in_place(target, household, generation, source).await;
        keep_or_discard_replica(target, id, result.map(|()| source), &mut gaps, &mut report).await?;
    }
    Ok(RestoreReport { gaps: gaps.descriptions, ..report })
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
    let commit_step = |step| target.commit_entry(ShardEntry::Restore(id, RestoreEntry { attempt, step }));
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
        match read_generation(household).await {
            // It is replaced, or it fails the restore later.
            Err(_) if storage.list_damaged_households().contains(&id) => {}
            result => highest_generation = highest_generation.max(result?),
        }
    }
    Ok(highest_generation)
}

async fn read_generation(household: HouseholdHandle) -> Result<Generation> {
    run_blocking(move || Ok(get_restore_id(&mut household.lock()?)?.generation)).await
}

/// Reports whether `household` came from an earlier restore, and lacks the end of `image`.
async fn is_restored_behind(household: HouseholdHandle, image: &HouseholdImage) -> Result<bool> {
    let head = image.head;
    Ok(!image.is_placeholder
        && read_generation(household.clone()).await? > Generation(0)
        && run_blocking(move || Ok(!household.lock()?.contains_cursor(head)?)).await?)
}

/// Reports whether the surviving replica's log is to be kept in place of `image`.
async fn is_replica_current(
    household: &HouseholdHandle,
    image: Option<&HouseholdImage>,
    source: RestoreSource,
) -> Result<bool> {
    let (Some(head), household) = (image.map(|image| image.head), household.clone()) else { return Ok(true) };
    run_blocking(move || {
        let is_current = match source {
            // A longer log may end in entries that were never committed.
            RestoreSource::ArchiveEnd => household.lock()?.contains_cursor(head)?,
            RestoreSource::Snapshot => household.get_head().position >= head.position,
        };
        // Damage must show while `image` can replace the log, because the shard has no other replica.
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
    let Some(append) = prepare_beginning(target, household.clone(), generation, source).await? else { return Ok(()) };
    let epoch = append.epoch;
    target.commit_entry(ShardEntry::Append(household.get_id(), append)).await?;
    (household.get_head().epoch == epoch).then_some(()).ok_or_else(|| target.build_interruption("its log has changed"))
}

async fn prepare_beginning(
    target: &impl LedShard,
    household: HouseholdHandle,
    generation: Generation,
    source: RestoreSource,
) -> Result<Option<Append>> {
    if is_directory(household.get_id()) {
        // The read reveals damage.
        return read_generation(household).await.map(|_| None);
    }
    let (epoch, now_ms) = (EpochId(rand::random_range(1..=u64::MAX)), target.get_time_ms()?);
    run_blocking(move || Ok(begin_generation(&mut household.lock()?, generation, source, epoch, now_ms)?)).await
}
