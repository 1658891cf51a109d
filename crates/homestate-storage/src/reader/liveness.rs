//! Works out which writes are live, for the index builder and for a staged catch-up.

use homestate_core::{
    ActorId, Position, Version,
    batch::{Entry, Operation},
    log::LiveWrite,
    system::is_system_key,
};
use roaring::RoaringTreemap;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{LogCache, log_cache::Columns, sorted_tail::SortedTail};
use crate::{
    Result,
    format::{
        file::FileSet,
        lazy_record::KeyKinds,
        manifest::{Run, Segment, TableKind},
        table::BlockCaching,
    },
    index::{
        IndexCursor, read_live_positions,
        versions::{StoredVersion, Versions},
    },
};

const MAX_SUPERSEDED_SHARE: f64 = 0.5;
/// From behind the compaction horizon a catch-up is staged anyway, so filtering it costs less.
const MAX_STAGED_SUPERSEDED_SHARE: f64 = 0.15;
const SAMPLED_RECORD_COUNT: usize = 64;
const SAMPLED_WRITE_COUNT: usize = 256;

impl LogCache {
    /// Calls `visit`, in key order, for each key that the tail writes, with its live versions
    /// before and after the tail. Returns the live positions after the tail.
    pub fn resolve_tail(&mut self, mut visit: impl FnMut(&str, &[StoredVersion], Versions)) -> Result<RoaringTreemap> {
        self.load_deferred_records()?;
        self.load_tail_keys()?;
        let (mut removed_positions, mut added_positions) = (Vec::new(), Vec::new());
        let tail = SortedTail::new(&self.tail, KeyKinds::All);
        resolve_keys(&mut self.files, &self.manifest.runs, &tail, |key, old_versions, new_versions| {
            removed_positions.extend(old_versions.iter().map(|stored| stored.position));
            added_positions.extend(new_versions.iter().map(|stored| stored.position));
            visit(key, old_versions, new_versions);
        })?;
        let indexed_positions = read_live_positions(&mut self.files, &self.manifest.runs)?;
        Ok((indexed_positions - build_bitmap(removed_positions)) | build_bitmap(added_positions))
    }

    /// Returns the result of [`Self::resolve_tail`], but sorts and looks up only the keys of which a write supersedes or
    /// retires something. The household's gate waits for it, and the writes of an import do neither.
    pub(super) fn compute_live_positions(&mut self) -> Result<RoaringTreemap> {
        self.load_deferred_records()?;
        self.load_tail_keys()?;
        let mut positions = read_live_positions(&mut self.files, &self.manifest.runs)?;
        let mut changed_keys = FxHashSet::default();
        for record in &self.tail {
            let (first, last) = (record.positions.get_first(), record.positions.get_last());
            if last - first + 1 == record.versions.get_write_count() as u64 {
                positions.insert_range(first..=last);
            } else {
                positions.extend(record.positions.iter());
            }
            for (_, Entry { header, .. }) in record.iter_writes(KeyKinds::All) {
                if !header.supersedes.is_empty() || header.operation == Operation::Retire {
                    changed_keys.insert(header.key.as_bytes());
                }
            }
        }
        let writes = self.tail.iter().flat_map(|record| record.find_entries(|_, key| changed_keys.contains(key)));
        let (tail, mut added_positions) = (SortedTail::from_writes(writes, 0), Vec::new());
        let mut removed_positions = Vec::from_iter(tail.iter_positions());
        resolve_keys(&mut self.files, &self.manifest.runs, &tail, |_, old_versions, new_versions| {
            removed_positions.extend(old_versions.iter().map(|stored| stored.position));
            added_positions.extend(new_versions.iter().map(|stored| stored.position));
        })?;
        Ok((positions - build_bitmap(removed_positions)) | build_bitmap(added_positions))
    }

    /// As [`Self::resolve_tail`], for the system keys alone.
    pub fn resolve_system_keys(&mut self, visit: impl FnMut(&str, &[StoredVersion], Versions)) -> Result<()> {
        self.tail.iter_mut().try_for_each(|record| record.load_writes(&mut self.files, KeyKinds::System))?;
        resolve_keys(&mut self.files, &self.manifest.runs, &SortedTail::new(&self.tail, KeyKinds::System), visit)
    }

    pub(super) fn find_purgeable_tombstones(&mut self, limit: usize) -> Result<Vec<LiveWrite>> {
        let mut tombstones = match self.purgeable_tombstones.take() {
            Some(tombstones) => tombstones,
            None => self.read_purgeable_tombstones()?,
        };
        if !tombstones.is_empty() {
            self.load_deferred_records()?;
            self.load_tail_keys()?;
            let keys: FxHashSet<_> = tombstones.iter().map(|tombstone| tombstone.key.as_bytes()).collect();
            let entries = self.tail.iter().flat_map(|record| record.find_entries(|_, key| keys.contains(key)));
            let changed_keys: FxHashSet<_> = entries.map(|(_, entry)| entry.header.key.to_owned()).collect();
            tombstones.retain(|tombstone| !changed_keys.contains(&tombstone.key));
        }
        Ok(self.purgeable_tombstones.insert(tombstones).iter().take(limit).cloned().collect())
    }

    fn read_purgeable_tombstones(&mut self) -> Result<Vec<LiveWrite>> {
        let last_run = self.manifest.get_complete_runs().last();
        let Some((file, block)) = last_run.and_then(|run| Some((run.file.id, run.purgeable_tombstones?))) else {
            return Ok(Vec::new());
        };
        let tombstones: Vec<(Position, Version, String)> = postcard::from_bytes(&self.files.read_block(file, block)?)
            .map_err(|error| self.files.build_corrupt(file, error))?;
        Ok(tombstones.into_iter().map(|(position, version, key)| LiveWrite { key, version, position }).collect())
    }

    /// Estimates the superseded share of the stored bytes after `after`: from the index's counts for
    /// the indexed segments, and from a sample for the deferred ones and the tail.
    pub(super) fn is_mostly_superseded(&mut self, after: Position, min_write_count: u64) -> Result<bool> {
        if self.head.position.saturating_sub(after) < min_write_count {
            return Ok(false);
        }
        let indexed_position = self.manifest.split_segments().0.last().map_or(0, Segment::get_last_position);
        let unindexed_after = after.max(indexed_position);
        let (unindexed_bytes, max_superseding_share) = self.bound_superseding_share(unindexed_after)?;
        let (mut total_bytes, mut superseded_bytes) = (unindexed_bytes, 0.0);
        if let Some((first_index, mut span_index)) = self.manifest.find_span(after + 1) {
            for segment in self.manifest.split_segments().0.iter().skip(first_index) {
                let byte_count =
                    (segment.file.length - segment.get_span_range(std::mem::take(&mut span_index)).start) as f64;
                total_bytes += byte_count;
                superseded_bytes += byte_count * segment.get_superseded_share();
            }
        }
        let max_share =
            if after < self.compaction_horizon { MAX_STAGED_SUPERSEDED_SHARE } else { MAX_SUPERSEDED_SHARE };
        let is_exceeded = |share: f64| superseded_bytes + unindexed_bytes * share > total_bytes * max_share;
        Ok(is_exceeded(max_superseding_share) && is_exceeded(self.sample_superseding_share(unindexed_after)?))
    }

    /// Returns the stored bytes of the records after `after`, and the versions that they supersede for each write.
    fn bound_superseding_share(&mut self, after: Position) -> Result<(f64, f64)> {
        let (mut byte_count, mut write_count, mut superseded_count) = (0, 0, 0);
        self.visit_records(after, Columns::Keys, |record, files| {
            let totals = record.load_totals(files)?;
            byte_count += record.get_column_bytes();
            write_count += record.versions.get_write_count();
            superseded_count += totals.deleted_version_count + totals.replaced_version_count;
            Ok(true)
        })?;
        Ok((byte_count as f64, superseded_count as f64 / write_count.max(1) as f64))
    }

    /// Returns the share of the writes after `after` that supersede another one of them.
    fn sample_superseding_share(&mut self, after: Position) -> Result<f64> {
        let segments = &self.manifest.segments[self.manifest.find_segment(after + 1)..];
        let record_count = segments.iter().map(|segment| segment.record_count as usize).sum::<usize>()
            + (self.tail.len() - self.find_tail_index(after));
        let record_step = record_count.div_ceil(SAMPLED_RECORD_COUNT).max(1);
        let position_step =
            (self.head.position.saturating_sub(after) / (record_step * SAMPLED_WRITE_COUNT) as u64).max(1);
        let mut first_sequences = FxHashMap::<ActorId, u64>::default();
        let (mut record_index, mut sample_count, mut superseding_count) = (0, 0u32, 0u32);
        self.visit_records(after, Columns::Keys, |record, files| {
            for range in record.versions.get_actors() {
                first_sequences.entry(range.actor).or_insert(range.first_sequence);
            }
            record_index += 1;
            if (record_index - 1) % record_step != 0 {
                return Ok(true);
            }
            record.load_keys(files)?;
            let mut next_position = record.positions.get_first().next_multiple_of(position_step);
            let is_sampled = move |position, _: &[u8]| {
                let is_due = position >= next_position;
                next_position += if is_due { position_step } else { 0 };
                is_due
            };
            for (_, entry) in record.find_entries(is_sampled) {
                let is_in_range = |version: &Version| {
                    first_sequences.get(&version.actor).is_some_and(|first| version.sequence >= *first)
                };
                sample_count += 1;
                superseding_count += u32::from(entry.header.supersedes.iter().any(is_in_range));
            }
            Ok(true)
        })?;
        Ok(f64::from(superseding_count) / f64::from(sample_count.max(1)))
    }
}

/// Calls `visit` for each key of `tail`, with its live versions in `runs` and after `tail`.
fn resolve_keys(
    files: &mut FileSet,
    runs: &[Run],
    tail: &SortedTail<'_>,
    mut visit: impl FnMut(&str, &[StoredVersion], Versions),
) -> Result<()> {
    let (mut system_cursor, mut user_cursor) = (None, None);
    for writes in tail.iter_keys() {
        let key = writes.clone().next().expect("a key has a write").key;
        let cursor = match if is_system_key(key) { &mut system_cursor } else { &mut user_cursor } {
            Some(cursor) => cursor,
            closed => closed.insert(IndexCursor::open(files, runs, TableKind::for_key(key), BlockCaching::Disabled)?),
        };
        cursor.find_key(files, key.as_bytes())?;
        let old_versions = cursor.read_versions(files)?;
        let mut new_versions = if old_versions.is_empty() { Versions::new() } else { old_versions.clone() };
        for write in writes {
            write.summary.apply_to(tail.get_superseded(write), &mut new_versions, |_| ());
        }
        visit(key, &old_versions, new_versions);
    }
    Ok(())
}

fn build_bitmap(mut positions: Vec<Position>) -> RoaringTreemap {
    positions.sort_unstable();
    RoaringTreemap::from_sorted_iter(positions).expect("two live writes never have the same position")
}
