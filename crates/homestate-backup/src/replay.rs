//! Combines a shard's manifest with the segments that follow it.
//!
//! Several leaders may have archived overlapping increments of a household. All are committed, so any chain of them
//! is a prefix of the same log, and the longest is used.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

use futures::StreamExt;
use homestate_core::{
    Cursor, HouseholdId, Position, knowledge::Epoch, membership::directory::is_directory, restore::RestoreSource,
};
use homestate_storage::Storage;

use crate::{
    BackupError, BackupId, Repository, Result,
    error::ignore_damage,
    image::{HouseholdImage, Part, Source, Spool},
    layout::{Manifest, locate_manifests, locate_segments, locate_stopped_archives},
    repository::run_blocking,
    segment::{IncrementEnd, Section, Segment},
};

/// Bounds the memory of a replay to this many segments.
const SEGMENT_PREFETCH_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Default)]
pub struct ReplayOptions {
    /// The backup to start from, in place of the newest. The archive is still replayed to its end.
    pub backup: Option<BackupId>,
    /// Continues past missing or damaged segments.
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
    pub allows_gaps: bool,
}

impl ReplayScope {
    fn tolerate_gap<T>(&self, result: Result<T>) -> Result<Option<T>> {
        if self.allows_gaps { ignore_damage(result) } else { result.map(Some) }
    }
}

pub(crate) struct ShardImage {
    pub households: BTreeMap<HouseholdId, HouseholdImage>,
    pub deleted_households: BTreeSet<HouseholdId>,
    pub source: RestoreSource,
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
    shard: u32,
    scope: ReplayScope,
    spool: Spool,
    /// The unfinished increments of the stream that is being read.
    open_parts: HashMap<HouseholdId, Vec<Part>>,
    increments: BTreeMap<HouseholdId, Vec<Increment>>,
    /// The Raft indexes of each household's deletions.
    deletions: BTreeMap<HouseholdId, BTreeSet<u64>>,
}

impl Tail {
    fn add_section(&mut self, section: Section, base_index: u64) -> Result<()> {
        let ReplayScope { household: selected, until_ms, .. } = self.scope;
        let is_selected = |household| selected.is_none_or(|selected| selected == household);
        for (household, index) in section.deletions.into_iter().filter(|(_, index)| *index > base_index) {
            self.deletions.entry(household).or_default().insert(index);
        }
        for piece in section.pieces.into_iter().filter(|piece| is_selected(piece.household)) {
            let mut parts = self.open_parts.remove(&piece.household).unwrap_or_default();
            if parts.last().is_some_and(|last| last.through != piece.after) {
                parts.clear();
            }
            let records = self.spool.append_value(&piece.records)?;
            parts.push(Part { after: piece.after, through: piece.through, records });
            let is_late = until_ms.is_some_and(|until_ms| section.read_at_ms > until_ms);
            let (head, epochs, state) = match piece.end {
                None => {
                    self.open_parts.insert(piece.household, parts);
                    continue;
                }
                Some(_) if section.applied_index <= base_index => continue,
                Some(IncrementEnd::Consecutive { epochs, commit_times }) if is_late => {
                    let earlier = commit_times.into_iter().filter(|(_, time_ms)| Some(*time_ms) <= until_ms);
                    let Some(head) = earlier.map(|(head, _)| head).max() else { continue };
                    (head, epochs, None)
                }
                Some(IncrementEnd::Compacted(_)) if is_late => continue,
                Some(IncrementEnd::Consecutive { epochs, .. }) => (piece.through, epochs, None),
                Some(IncrementEnd::Compacted(state)) => {
                    let epochs = state.epochs.get_range(0, piece.through).last().into_iter().copied().collect();
                    (piece.through, epochs, Some(self.spool.append_value(&state)?))
                }
            };
            let increment = Increment { applied_index: section.applied_index, parts, head, epochs, state };
            self.increments.entry(piece.household).or_default().push(increment);
        }
        Ok(())
    }

    fn extend_image(mut self, image: &mut ShardImage) -> Result<()> {
        for (household, mut increments) in self.increments {
            // An increment after a deletion belongs to a restored household, which is archived from its start.
            let last_index = increments.iter().map(|increment| increment.applied_index).max().unwrap_or(0);
            let deletions = self.deletions.remove(&household).unwrap_or_default();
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
                if !self.scope.allows_gaps {
                    return Err(BackupError::Gap { household, cause });
                }
                tracing::warn!(shard = self.shard, %household, cause, "ignoring the archive after a gap");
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

impl Repository {
    /// Returns the manifest of `shard` in `backup` or, without one, the newest.
    pub(crate) async fn read_base(&self, shard: u32, backup: Option<BackupId>) -> Result<Manifest> {
        let summary = self.read_summary(backup).await?;
        let named_id = summary.manifests.get(shard as usize).copied().flatten();
        let newest_id = self.list_numbers(&locate_manifests(shard)).await?.pop();
        // A shard that was added after the backup has no manifest in it.
        let is_pinned = backup.is_some() && (named_id.is_some() || summary.cluster.is_none());
        match if is_pinned { named_id } else { newest_id.max(named_id) } {
            Some(id) => self.read_manifest(shard, id).await,
            None => match self.list_legacy_summaries().await?.into_iter().rfind(|other| other.id <= summary.id) {
                Some(legacy_summary) => self.read_legacy_manifest(&legacy_summary, shard).await,
                None => Ok(Manifest::default()),
            },
        }
    }

    /// Returns the newest manifest of `shard` that `is_suitable` accepts, in either format.
    pub(crate) async fn find_base(
        &self,
        shard: u32,
        is_suitable: impl Fn(&Manifest) -> bool,
    ) -> Result<Option<Manifest>> {
        for id in self.list_numbers(&locate_manifests(shard)).await?.into_iter().rev() {
            if let Some(manifest) = Some(self.read_manifest(shard, id).await?).filter(&is_suitable) {
                return Ok(Some(manifest));
            }
        }
        for summary in self.list_legacy_summaries().await?.iter().rev() {
            if let Some(manifest) = Some(self.read_legacy_manifest(summary, shard).await?).filter(&is_suitable) {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    /// Reports whether the session of `base` is the shard's last one, and the cluster never went on without it.
    async fn is_continuous(&self, shard: u32, base: &Manifest) -> Result<bool> {
        let Some(session) = base.session else { return Ok(false) };
        let newest_id = self.list_numbers(&locate_manifests(shard)).await?.pop();
        let is_stopped = self.list_numbers(&locate_stopped_archives()).await?.contains(&[session.archive_id]);
        Ok(!is_stopped && newest_id.is_some_and(|[generation, _]| generation == session.generation.0))
    }

    /// With `replica`, the archive must have every segment that this copy of the shard knows of.
    pub(crate) async fn replay_shard(
        &self,
        shard: u32,
        base: Manifest,
        scope: ReplayScope,
        replica: Option<&Storage>,
        spool_directory: &Path,
    ) -> Result<ShardImage> {
        let known_lengths = replica.map(|storage| base.get_known_lengths(shard, storage)).unwrap_or_default();
        let found = self.find_stream_ranges(shard, &base, known_lengths, scope.adds_fences).await?;
        let completeness = self.check_newest_generation(shard).await.and(found.check_complete(shard, &base));
        let is_complete = scope.tolerate_gap(completeness)?.is_some();
        let mut is_continuous = is_complete && self.is_continuous(shard, &base).await?;
        let (open_parts, increments, deletions) = Default::default();
        let mut tail = Tail { shard, scope, spool: Spool::create(spool_directory)?, open_parts, increments, deletions };
        let (session, base_index) = (base.session, base.applied_index);
        for (stream, range) in found.ranges {
            let reads = futures::stream::iter(range).map(|sequence| async move {
                self.read_object::<Segment>(&locate_segments(stream).build_name([sequence])).await
            });
            let mut segments = reads.buffered(SEGMENT_PREFETCH_COUNT);
            tail.open_parts.clear();
            while let Some(result) = segments.next().await {
                let segment = scope.tolerate_gap(result)?;
                is_continuous &= segment.is_some();
                let Some(Segment::Sections(mut sections)) = segment else { continue };
                sections.retain(|section| section.shard == shard && Some(section.session) == session);
                for section in sections {
                    tail = run_blocking(move || tail.add_section(section, base_index).map(|()| tail)).await?;
                }
            }
        }
        let mut image = ShardImage {
            households: base.households.into_iter().map(|backup| (backup.id, backup.into())).collect(),
            deleted_households: base.deleted_households.into_iter().collect(),
            source: if is_continuous { RestoreSource::ArchiveEnd } else { RestoreSource::Snapshot },
        };
        tail.extend_image(&mut image)?;
        Ok(image)
    }

    /// Reads and checks everything that a restore of `shard` would use. It writes nothing. `replica` is as in a
    /// replay, so it is `None` for a copy of the archive's location.
    pub async fn verify_shard(
        &self,
        shard: u32,
        backup: Option<BackupId>,
        replica: Option<&Storage>,
        spool_directory: &Path,
    ) -> Result<VerifyReport> {
        let base = self.read_base(shard, backup).await?;
        let image = self.replay_shard(shard, base, ReplayScope::default(), replica, spool_directory).await?;
        let mut report = VerifyReport { household_count: 0, is_continuous: image.source == RestoreSource::ArchiveEnd };
        for (household, household_image) in &image.households {
            household_image.emit_steps(self, *household, |_| std::future::ready(Ok(()))).await?;
            report.household_count += u64::from(!is_directory(*household));
        }
        Ok(report)
    }
}
