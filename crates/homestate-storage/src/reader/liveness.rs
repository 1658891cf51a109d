//! Works out which writes are live, for the index builder and for a staged catch-up.

use std::ops::Range;

use homestate_core::{ActorId, Position, Version, log::LiveWrite, system::is_system_key};
use roaring::RoaringTreemap;
use rustc_hash::{FxHashMap, FxHashSet};

use super::LogCache;
use crate::{
    Result,
    format::{frame::LazyRecord, manifest::TableKind, table::BlockCaching},
    index::{
        IndexCursor, read_live_positions,
        versions::{StoredVersion, Versions, WriteSummary},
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
        self.load_tail_keys()?;
        let (files, runs) = (&mut self.files, &self.manifest.runs);
        let tail = SortedTail::new(&self.tail);
        let mut system_cursor = IndexCursor::open(files, runs, TableKind::SystemKeys, BlockCaching::Disabled)?;
        let mut user_cursor = IndexCursor::open(files, runs, TableKind::UserKeys, BlockCaching::Disabled)?;
        let (mut removed_positions, mut added_positions) = (Vec::new(), Vec::with_capacity(tail.writes.len()));
        for writes in tail.writes.chunk_by(|left, right| left.key_prefix == right.key_prefix && left.key == right.key) {
            let key = writes[0].key;
            let cursor = if is_system_key(key) { &mut system_cursor } else { &mut user_cursor };
            cursor.find_key(files, key.as_bytes())?;
            let old_versions = cursor.read_versions(files)?;
            let mut new_versions = if old_versions.is_empty() { Versions::new() } else { old_versions.clone() };
            for write in writes {
                let supersedes =
                    &tail.superseded[write.superseded_range.start as usize..write.superseded_range.end as usize];
                write.summary.apply_to(supersedes, &mut new_versions, |_| ());
            }
            removed_positions.extend(old_versions.iter().map(|stored| stored.position));
            added_positions.extend(new_versions.iter().map(|stored| stored.position));
            visit(key, &old_versions, new_versions);
        }
        Ok((read_live_positions(files, runs)? - build_bitmap(removed_positions)) | build_bitmap(added_positions))
    }

    pub(super) fn find_purgeable_tombstones(&mut self, limit: usize) -> Result<Vec<LiveWrite>> {
        let mut tombstones = match self.purgeable_tombstones.take() {
            Some(tombstones) => tombstones,
            None => self.read_purgeable_tombstones()?,
        };
        if !tombstones.is_empty() {
            self.load_tail_keys()?;
            let keys: FxHashSet<_> = tombstones.iter().map(|tombstone| tombstone.key.as_bytes()).collect();
            let entries = self.tail.iter().flat_map(|record| record.find_entries(|_, key| keys.contains(key)));
            let changed_keys: FxHashSet<_> = entries.map(|(_, entry)| entry.header.key.to_owned()).collect();
            tombstones.retain(|tombstone| !changed_keys.contains(&tombstone.key));
        }
        Ok(self.purgeable_tombstones.insert(tombstones).iter().take(limit).cloned().collect())
    }

    fn read_purgeable_tombstones(&mut self) -> Result<Vec<LiveWrite>> {
        let last_run = self.manifest.runs.last();
        let Some((file, block)) = last_run.and_then(|run| Some((run.file.id, run.purgeable_tombstones?))) else {
            return Ok(Vec::new());
        };
        let tombstones: Vec<(Position, Version, String)> = postcard::from_bytes(&self.files.read_block(file, block)?)
            .map_err(|error| self.files.build_corrupt(file, error))?;
        Ok(tombstones.into_iter().map(|(position, version, key)| LiveWrite { key, version, position }).collect())
    }

    /// Estimates the superseded share of the stored bytes after `after`: from the index's counts for
    /// the segments, and from a sample for the tail.
    pub(super) fn is_mostly_superseded(&mut self, after: Position, min_write_count: u64) -> Result<bool> {
        if self.head.position.saturating_sub(after) < min_write_count {
            return Ok(false);
        }
        let tail_records = &self.tail[self.find_tail_index(after)..];
        let mut total_bytes = tail_records.iter().map(LazyRecord::get_column_bytes).sum::<u64>() as f64;
        let mut superseded_bytes = total_bytes * self.sample_superseding_share(after)?;
        if let Some((first_index, mut span_index)) = self.manifest.find_span(after + 1) {
            for segment in &self.manifest.segments[first_index..] {
                let byte_count =
                    (segment.file.length - segment.get_span_range(std::mem::take(&mut span_index)).start) as f64;
                total_bytes += byte_count;
                superseded_bytes += byte_count * segment.get_superseded_share();
            }
        }
        let max_share =
            if after < self.compaction_horizon { MAX_STAGED_SUPERSEDED_SHARE } else { MAX_SUPERSEDED_SHARE };
        Ok(superseded_bytes > total_bytes * max_share)
    }

    /// Returns the share of the tail's writes after `after` that supersede another one of them.
    fn sample_superseding_share(&mut self, after: Position) -> Result<f64> {
        let first_index = self.find_tail_index(after);
        let records = &mut self.tail[first_index..];
        let mut first_sequences = FxHashMap::<ActorId, u64>::default();
        for range in records.iter().flat_map(|record| record.versions.get_actors()) {
            first_sequences.entry(range.actor).or_insert(range.first_sequence);
        }
        let record_step = records.len().div_ceil(SAMPLED_RECORD_COUNT).max(1);
        let write_count: usize = records.iter().map(|record| record.versions.get_write_count()).sum();
        let position_step = (write_count / record_step / SAMPLED_WRITE_COUNT).max(1) as u64;
        let (mut sample_count, mut superseding_count) = (0u32, 0u32);
        for record in records.iter_mut().step_by(record_step) {
            record.load_keys(&mut self.files)?;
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
        }
        Ok(f64::from(superseding_count) / f64::from(sample_count.max(1)))
    }
}

/// The tail's writes, ordered by key and then by position.
struct SortedTail<'a> {
    writes: Vec<TailWrite<'a>>,
    superseded: Vec<Version>,
}

#[derive(Clone)]
struct TailWrite<'a> {
    /// The first 16 bytes of the key, which decide most comparisons without following a pointer.
    key_prefix: [u64; 2],
    key: &'a str,
    summary: WriteSummary,
    superseded_range: Range<u32>,
}

impl<'a> SortedTail<'a> {
    fn new(records: &'a [LazyRecord]) -> Self {
        let mut writes = Vec::with_capacity(records.iter().map(|record| record.versions.get_write_count()).sum());
        let mut superseded = Vec::new();
        for record in records {
            for (position, entry) in record.find_entries(|_, _| true) {
                let (key, start) = (entry.header.key, superseded.len() as u32);
                superseded.extend_from_slice(&entry.header.supersedes);
                let (summary, superseded_range) = (WriteSummary::new(position, &entry), start..superseded.len() as u32);
                writes.push(TailWrite { key_prefix: get_key_prefix(key), key, summary, superseded_range });
            }
        }
        // Integers sort without branches. Only writes with equal prefixes then compare their keys.
        let mut order: Vec<(_, u32)> = writes.iter().map(|write| write.key_prefix).zip(0..).collect();
        order.sort_unstable_by_key(|([high, low], _)| u128::from(*high) << 64 | u128::from(*low));
        let mut sorted: Vec<_> = order.iter().map(|(_, index)| writes[*index as usize].clone()).collect();
        for group in sorted.chunk_by_mut(|left, right| left.key_prefix == right.key_prefix) {
            group.sort_unstable_by_key(|write| write.summary.position);
            group.sort_by_key(|write| write.key);
        }
        Self { writes: sorted, superseded }
    }
}

fn get_key_prefix(key: &str) -> [u64; 2] {
    let prefix = key.as_bytes().first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key.as_bytes());
        padded
    });
    let prefix = u128::from_be_bytes(prefix);
    [(prefix >> 64) as u64, prefix as u64]
}

fn build_bitmap(mut positions: Vec<Position>) -> RoaringTreemap {
    positions.sort_unstable();
    RoaringTreemap::from_sorted_iter(positions).expect("two live writes never have the same position")
}
