//! Combines a shard's manifest with the segments that follow it.
//!
//! Several leaders may have archived overlapping increments of a household. All are committed, so any chain of them
//! is a prefix of the same log, and the longest is used.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    path::Path,
};

use futures::{StreamExt, TryStreamExt};
use homestate_core::{
    Cursor, HouseholdId, Position,
    knowledge::Epoch,
    membership::directory::is_directory,
    restore::{Generation, RestoreSource},
};
use homestate_storage::{ArchiveSession, Storage};

use crate::{
    BackupError, BackupId, Repository, Result, UNKNOWN_TIME_MS,
    batches::{BATCH_CONCURRENCY, prefetch_batch, split_into_batches},
    collect::is_household_idle,
    coverage::{Coverage, LateIncrement, find_first_stream},
    error::Gaps,
    export::read_exact_time_ms,
    history::{Base, open_history, read_base},
    image::{HouseholdImage, Part},
    layout::{StreamId, locate_segments},
    manifest::Manifest,
    repository::run_blocking,
    segment::{IncrementEnd, Section, Segment, count_bytes},
    spool::{PieceAddress, Source, Spool},
    witness::find_stream_ranges,
};

/// Bounds the memory of a replay to this many segments.
const SEGMENT_PREFETCH_COUNT: usize = 16;
/// Bounds the attempts of a verification beside continuous backups.
const MAX_VERIFICATION_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct ReplayOptions {
    /// The backup to start from, in place of the newest. The archive is still replayed to its end.
    pub backup: Option<BackupId>,
    /// Continues past missing or damaged objects.
    pub allows_gaps: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    pub household_count: u64,
    /// The archive has everything that the cluster was told is archived.
    pub is_continuous: bool,
}

/// What a replay reads, and up to when.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReplayScope {
    /// Only this household is read, and as it was before any deletion.
    pub household: Option<HouseholdId>,
    pub until_ms: Option<u64>,
    pub adds_fences: bool,
}

pub(crate) struct ShardImage {
    pub households: BTreeMap<HouseholdId, HouseholdImage>,
    pub deleted_households: BTreeSet<HouseholdId>,
    pub source: RestoreSource,
    pub generation: Generation,
    /// For each household, a Raft index of `generation` at which it existed or was deleted, as the image has it.
    pub applied_indexes: BTreeMap<HouseholdId, u64>,
    pub gaps: Gaps,
    pub coverage: Coverage,
}

pub(crate) struct ReplayedHousehold {
    pub image: HouseholdImage,
    pub gaps: Vec<String>,
    pub coverage: Coverage,
    /// As in the [`Base`] of the replay.
    pub session: Option<ArchiveSession>,
    pub is_session_open: bool,
    /// In a replay to a time: the Unix time at which the household was as its manifest has it.
    pub base_time_ms: u64,
    /// A later backup lacks the household, because that was damaged.
    pub has_later_placeholder: bool,
    /// The first manifest that was finished after the replay's time.
    pub next_manifest: Option<Manifest>,
}

struct Increment {
    applied_index: u64,
    parts: Vec<Part>,
    head: Position,
    epochs: Vec<Epoch>,
    state: Option<Source>,
}

/// Collects the increments and deletions of one session.
struct Tail {
    scope: ReplayScope,
    spool: Spool,
    /// The unfinished increments of the stream that is being read.
    open_parts: HashMap<HouseholdId, Vec<Part>>,
    increments: BTreeMap<HouseholdId, Vec<Increment>>,
    /// The Raft indexes of each household's deletions.
    deletions: BTreeMap<HouseholdId, BTreeSet<u64>>,
    coverage: Coverage,
    /// As [`crate::coverage::find_first_stream`] returns it.
    first_stream: Option<(StreamId, Range<u64>)>,
    /// The increments that were read at an unknown time. One counts if a later section precedes the replay's time.
    undated_increments: Vec<(HouseholdId, Increment)>,
    /// The highest Raft index of a section that precedes the replay's time.
    early_index: u64,
}

impl Tail {
    fn new(scope: ReplayScope, spool: Spool) -> Self {
        let (open_parts, increments, deletions, coverage, first_stream, undated_increments, early_index) =
            Default::default();
        Self {
            scope,
            spool,
            open_parts,
            increments,
            deletions,
            coverage,
            first_stream,
            undated_increments,
            early_index,
        }
    }

    /// `start` is the address of the section's first piece. `is_idle`: the selected household had nothing to archive
    /// when `section` was read.
    fn add_section(&mut self, start: PieceAddress, section: Section, base_index: u64, is_idle: bool) {
        let (ReplayScope { household: selected, until_ms, .. }, stream) = (self.scope, start.stream);
        let is_selected = |household| selected.is_none_or(|selected| selected == household);
        let is_late = until_ms.is_some_and(|until_ms| section.read_at_ms > until_ms);
        let is_undated = is_late && section.read_at_ms == UNKNOWN_TIME_MS;
        self.coverage.streams.extend(until_ms.map(|_| (section.applied_index, stream)));
        if self
            .first_stream
            .as_ref()
            .is_some_and(|(first, times)| *first == stream && times.contains(&section.read_at_ms))
        {
            self.coverage.streams.insert(0, stream);
        }
        if !is_late {
            self.early_index = self.early_index.max(section.applied_index);
        }
        if is_late && is_idle && !is_undated {
            let index = self.coverage.idle_index.get_or_insert(u64::MAX);
            *index = section.applied_index.min(*index);
        }
        for (household, index) in section.deletions.into_iter().filter(|(_, index)| *index > base_index) {
            self.deletions.entry(household).or_default().insert(index);
        }
        for (piece_index, piece) in
            section.pieces.into_iter().enumerate().filter(|(_, piece)| is_selected(piece.household))
        {
            let address = PieceAddress { piece_index, ..start };
            let mut parts = self.open_parts.remove(&piece.household).unwrap_or_default();
            if parts.last().is_some_and(|last| last.through != piece.after) {
                parts.clear();
            }
            let records = self.spool.store_value(&piece.records, address);
            parts.push(Part {
                after: piece.after,
                through: piece.through,
                records,
                archived_bytes: count_bytes(&piece.records),
            });
            if let Some(end) = piece.end.as_ref().filter(|_| is_late && section.applied_index > base_index) {
                let (applied_index, after, through) = (section.applied_index, parts[0].after, piece.through);
                let (commit_times, has_leader_change) = match end {
                    IncrementEnd::Consecutive { commit_times, epochs } => {
                        (commit_times.clone(), epochs.iter().any(|epoch| epoch.first_position > after + 1))
                    }
                    IncrementEnd::Compacted(_) => Default::default(),
                };
                let increment =
                    LateIncrement { stream, applied_index, after, through, commit_times, has_leader_change };
                self.coverage.increments.push(increment);
            }
            if let Some(end) = piece.end.as_ref().filter(|_| is_undated && section.applied_index > base_index) {
                let increment = self.build_increment(section.applied_index, parts.clone(), end, address);
                self.undated_increments.push((piece.household, increment));
            }
            let increment = match piece.end {
                None => {
                    self.open_parts.insert(piece.household, parts);
                    continue;
                }
                Some(_) if section.applied_index <= base_index => continue,
                Some(IncrementEnd::Consecutive { epochs, commit_times }) if is_late => {
                    let earlier = commit_times.into_iter().filter(|(_, time_ms)| Some(*time_ms) <= until_ms);
                    let heads = earlier.map(|(head, _)| head);
                    let Some(head) = heads.filter(|head| (parts[0].after + 1..=piece.through).contains(head)).max()
                    else {
                        continue;
                    };
                    Increment { applied_index: section.applied_index, parts, head, epochs, state: None }
                }
                Some(IncrementEnd::Compacted(_)) if is_late => continue,
                Some(end) => self.build_increment(section.applied_index, parts, &end, address),
            };
            self.increments.entry(piece.household).or_default().push(increment);
        }
    }

    fn build_increment(
        &mut self,
        applied_index: u64,
        parts: Vec<Part>,
        end: &IncrementEnd,
        address: PieceAddress,
    ) -> Increment {
        let head = parts.last().expect("an increment has the part that ends it").through;
        let (epochs, state) = match end {
            IncrementEnd::Consecutive { epochs, .. } => (epochs.clone(), None),
            IncrementEnd::Compacted(state) => {
                let epochs = state.epochs.get_range(0, head).last().into_iter().copied().collect();
                (epochs, Some(self.spool.store_value(state, address)))
            }
        };
        Increment { applied_index, parts, head, epochs, state }
    }

    fn extend_image(mut self, image: &mut ShardImage) -> Result<()> {
        for (household, increment) in std::mem::take(&mut self.undated_increments) {
            if increment.applied_index <= self.early_index {
                self.coverage.increments.retain(|late| late.applied_index != increment.applied_index);
                self.increments.entry(household).or_default().push(increment);
            }
        }
        if let Some(household) = self.scope.household {
            let increments = self.increments.get(&household).into_iter().flatten();
            let last_index = increments.map(|increment| increment.applied_index).max().unwrap_or(0);
            let deletion = self.deletions.get(&household).and_then(|indexes| indexes.range(last_index + 1..).next());
            let is_restored = |late: &mut LateIncrement| deletion.is_some_and(|index| late.applied_index >= *index);
            let has_later_restore = self.coverage.increments.extract_if(.., is_restored).count() > 0;
            image.coverage = Coverage { is_deleted: deletion.is_some(), has_later_restore, ..self.coverage };
        }
        let last_deletions = self.deletions.iter().filter_map(|(id, indexes)| Some((*id, *indexes.last()?)));
        image.applied_indexes.extend(last_deletions);
        for (household, mut increments) in self.increments {
            // An increment after a deletion belongs to a restored household, which is archived from its start.
            let last_index = increments.iter().map(|increment| increment.applied_index).max().unwrap_or(0);
            let deletions = self.deletions.remove(&household).unwrap_or_default();
            image
                .applied_indexes
                .insert(household, deletions.last().map_or(last_index, |index| last_index.max(*index)));
            if let Some(deletion_index) = deletions.range(..=last_index).next_back() {
                increments.retain(|increment| increment.applied_index >= *deletion_index);
                image.households.remove(&household);
            }
            // The backup's record of a deletion may be later than its index.
            let is_recreated = increments.iter().any(|increment| increment.parts[0].after == 0);
            if image.deleted_households.contains(&household) && !is_recreated {
                continue;
            }
            image.deleted_households.remove(&household);
            image.deleted_households.extend(deletions.last().filter(|index| **index > last_index).map(|_| household));
            let household_image = image.households.entry(household).or_default();
            if let Err(cause) = chain_increments(household_image, increments) {
                image.gaps.tolerate_error(BackupError::Gap { household, cause })?;
                image.source = RestoreSource::Snapshot;
            }
        }
        image.deleted_households.extend(self.deletions.into_keys());
        image.households.retain(|household, household_image| {
            let is_included = match self.scope.household {
                Some(selected) => selected == *household,
                None => !image.deleted_households.contains(household),
            };
            is_included && household_image.head.position > 0
        });
        Ok(())
    }
}

/// Extends `image` as far as `increments` reach without a gap, and describes the gap if there is one.
fn chain_increments(image: &mut HouseholdImage, mut increments: Vec<Increment>) -> Result<(), String> {
    increments.sort_by_key(|increment| increment.parts[0].after);
    // The archive has the household from its start once a replica has repaired it.
    if image.is_placeholder {
        if increments.first().is_none_or(|increment| increment.parts[0].after > 0) {
            return Ok(());
        }
        *image = HouseholdImage::default();
    }
    for Increment { parts, head, epochs, state, .. } in increments {
        let (position, start) = (image.head.position, parts[0].after);
        if head <= position {
            continue;
        }
        if start > position {
            return Err(format!("positions {} to {start} are missing", position + 1));
        }
        let parts = parts.into_iter().map(|part| Part {
            after: part.after.max(position),
            through: part.through.min(head),
            ..part
        });
        image.parts.extend(parts.filter(|part| part.after < part.through));
        let started = epochs.into_iter().filter(|epoch| (position + 1..=head).contains(&epoch.first_position));
        let started: Vec<_> = started.collect();
        image.head = Cursor { epoch: started.last().map_or(image.head.epoch, |epoch| epoch.id), position: head };
        image.epochs.extend(started);
        image.state = state.map(|state| (head, state)).or(image.state.take());
    }
    Ok(())
}

/// Returns the last log that `household` had by Unix time `until_ms`, even if it was then deleted.
pub(crate) async fn replay_household(
    repository: &Repository,
    household: HouseholdId,
    options: ReplayOptions,
    until_ms: Option<u64>,
    spool_directory: &Path,
) -> Result<ReplayedHousehold> {
    let (shard, scope) = (household.shard, ReplayScope { household: Some(household), until_ms, adds_fences: false });
    let (mut history, mut replayed_session) = (open_history(repository, shard, options).await?, None);
    let (mut gaps, mut has_base) = (Vec::new(), false);
    // The household may have returned after a manifest that lists it as deleted, and have been deleted again.
    let is_deleted = |manifest: &Manifest| manifest.deleted_households.contains(&household);
    let is_sufficient = |manifest: &Manifest| !is_deleted(manifest) && !manifest.has_placeholder(household);
    let mut has_later_placeholder = false;
    while let Some(base) = history.find_base(until_ms.unwrap_or(u64::MAX), is_sufficient).await? {
        let session = &base.manifest.session;
        let has_unread_segments = session.is_some() && *session != std::mem::replace(&mut replayed_session, *session);
        has_base = true;
        if has_unread_segments || base.manifest.find_household(household).is_some() {
            let (session, is_session_open) = (*session, base.is_session_open);
            let base_time_ms = match until_ms {
                Some(_) => read_exact_time_ms(repository, household, &base.manifest).await?,
                None => base.manifest.finished_at_ms,
            };
            let mut image = replay_shard(repository, shard, base, scope, None, spool_directory).await?;
            image.gaps.descriptions.retain(|description| !gaps.contains(description));
            gaps.append(&mut image.gaps.descriptions);
            let household_image = image.households.remove(&household);
            has_later_placeholder |= household_image.as_ref().is_some_and(|image| image.is_placeholder);
            if let Some(household_image) = household_image.filter(|image| !image.is_placeholder) {
                let (image, coverage, next_manifest) = (household_image, image.coverage, history.next_manifest);
                return Ok(ReplayedHousehold {
                    has_later_placeholder,
                    image,
                    gaps,
                    coverage,
                    session,
                    is_session_open,
                    base_time_ms,
                    next_manifest,
                });
            }
        }
    }
    Err(match until_ms.filter(|_| !has_base) {
        Some(time_ms) => BackupError::TooEarly { shard, time_ms },
        None if has_later_placeholder => BackupError::DamagedHousehold(household),
        None => BackupError::UnknownHousehold(household),
    })
}

/// With `replica`, the archive must have every segment that this copy of the shard knows of.
pub(crate) async fn replay_shard(
    repository: &Repository,
    shard: u32,
    Base { manifest: base, mut gaps, is_session_open }: Base,
    scope: ReplayScope,
    replica: Option<&Storage>,
    spool_directory: &Path,
) -> Result<ShardImage> {
    let known_lengths = replica.map(|storage| base.get_known_lengths(shard, storage)).unwrap_or_default();
    let found = find_stream_ranges(repository, shard, &base, known_lengths, scope.adds_fences).await?;
    gaps.tolerate_result(found.check_complete(shard, &base))?;
    let mut tail = Tail::new(scope, Spool::create(spool_directory));
    // The log of a deleted household may be archived after a manifest that has the deletion.
    let is_deleted = scope.household.is_some_and(|household| base.deleted_households.contains(&household));
    let (session, base_index) = (base.session, if is_deleted { 0 } else { base.applied_index });
    if scope.until_ms.is_some() {
        tail.first_stream = find_first_stream(repository, shard, &base).await?;
    }
    for (stream, range) in found.ranges {
        let reads = futures::stream::iter(range).map(|sequence| async move {
            (sequence, repository.read_object::<Segment>(&locate_segments(stream).build_name([sequence])).await)
        });
        let mut segments = reads.buffered(SEGMENT_PREFETCH_COUNT);
        tail.open_parts.clear();
        while let Some((sequence, result)) = segments.next().await {
            let Some(Segment::Sections(sections)) = gaps.tolerate_result(result)? else { continue };
            let is_idle = scope.household.is_some_and(|household| is_household_idle(&sections, household));
            let is_own = |section: &Section| section.shard == shard && Some(section.session) == session;
            for (section_index, section) in sections.into_iter().enumerate().filter(|(_, section)| is_own(section)) {
                let start = PieceAddress { stream, sequence, section_index, piece_index: 0 };
                tail = run_blocking(move || {
                    tail.add_section(start, section, base_index, is_idle);
                    Ok(tail)
                })
                .await?;
            }
        }
    }
    let is_continuous = is_session_open && gaps.descriptions.is_empty();
    let ids = base.households.iter().map(|backup| backup.id).chain(base.deleted_households.iter().copied());
    let mut image = ShardImage {
        generation: base.generation,
        applied_indexes: ids.map(|id| (id, base_index)).collect(),
        gaps,
        coverage: Coverage::default(),
        households: base.build_images(|id| scope.household.is_none_or(|selected| selected == id)),
        deleted_households: base.header.deleted_households.into_iter().collect(),
        source: if is_continuous { RestoreSource::ArchiveEnd } else { RestoreSource::Snapshot },
    };
    tail.extend_image(&mut image)?;
    Ok(image)
}

/// Reads and checks everything that a restore of `shard` would use. It writes nothing. `replica` is as in a
/// replay, so it is `None` for a copy of the archive's location.
pub async fn verify_shard(
    repository: &Repository,
    shard: u32,
    backup: Option<BackupId>,
    replica: Option<&Storage>,
    spool_directory: &Path,
) -> Result<VerifyReport> {
    let mut backup_ids = repository.list_summary_ids().await?;
    for _ in 1..MAX_VERIFICATION_COUNT {
        let result = verify_shard_once(repository, shard, backup, replica, spool_directory).await;
        // A prune follows a new backup, and deletes the summaries before the objects that this attempt needed.
        if result.is_ok() || std::mem::replace(&mut backup_ids, repository.list_summary_ids().await?) == backup_ids {
            return result;
        }
    }
    verify_shard_once(repository, shard, backup, replica, spool_directory).await
}

async fn verify_shard_once(
    repository: &Repository,
    shard: u32,
    backup: Option<BackupId>,
    replica: Option<&Storage>,
    spool_directory: &Path,
) -> Result<VerifyReport> {
    let known_session = replica.and_then(|storage| storage.get_established_session(shard));
    let base = read_base(repository, shard, ReplayOptions { backup, allows_gaps: false }, known_session).await?;
    let image = replay_shard(repository, shard, base, ReplayScope::default(), replica, spool_directory).await?;
    let household_count = image.households.keys().filter(|id| !is_directory(**id)).count() as u64;
    let verifications = futures::stream::iter(split_into_batches(image.households)).map(|mut batch| async move {
        prefetch_batch(repository, &mut batch).await?;
        for (household, image) in batch {
            image.verify_objects(repository, household).await?;
        }
        Ok::<_, BackupError>(())
    });
    verifications.buffered(BATCH_CONCURRENCY).try_collect::<()>().await?;
    Ok(VerifyReport { household_count, is_continuous: image.source == RestoreSource::ArchiveEnd })
}
