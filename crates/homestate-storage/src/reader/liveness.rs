//! Works out which writes are live, for the index builder and for a staged catch-up.

use std::hint::black_box;

use homestate_core::{ActorId, Position, Version, log::LiveWrite};
use roaring::RoaringTreemap;
use rustc_hash::{FxHashMap, FxHashSet};

use super::LogCache;
use crate::{
    Result,
    format::{manifest::TableKind, table::BlockCaching},
    index::{
        IndexCursor, read_live_positions,
        versions::{KeyChange, StoredVersion, Versions},
    },
};

/// Fewer writes than this are sent as they are, whatever share of them is superseded.
const MIN_FILTERED_WRITES: u64 = 256;
const PREFETCH_COUNT: usize = 64;
const SAMPLED_RECORD_COUNT: usize = 64;
const SAMPLED_WRITE_COUNT: usize = 256;

impl LogCache {
    /// Calls `visit`, in key order, for each key that the tail writes, with its live versions
    /// before and after the tail. Returns the live positions after the tail.
    pub fn resolve_tail(&mut self, mut visit: impl FnMut(&str, &[StoredVersion], Versions)) -> Result<RoaringTreemap> {
        self.load_tail_keys()?;
        let (files, runs) = (&mut self.files, &self.manifest.runs);
        let mut writes = Vec::with_capacity(self.tail.iter().map(|record| record.versions.get_write_count()).sum());
        self.tail.iter().for_each(|record| writes.extend(record.find_entries(|_, _| true)));
        // Most comparisons are decided by the first 16 bytes, without following a pointer.
        let mut order: Vec<_> =
            writes.iter().enumerate().map(|(index, (_, entry))| (get_sort_prefix(entry.header.key), index)).collect();
        let get_key = |index: usize| writes[index].1.header.key;
        order.sort_unstable_by(|left, right| {
            left.0.cmp(&right.0).then_with(|| (get_key(left.1), left.1).cmp(&(get_key(right.1), right.1)))
        });

        let mut system_cursor = IndexCursor::open(files, runs, TableKind::SystemKeys, BlockCaching::Disabled)?;
        let mut user_cursor = IndexCursor::open(files, runs, TableKind::UserKeys, BlockCaching::Disabled)?;
        let (mut removed_positions, mut added_positions) = (Vec::new(), Vec::new());
        let (mut visited_count, mut prefetched_count) = (0, 0);
        for group in order.chunk_by(|left, right| left.0 == right.0 && get_key(left.1) == get_key(right.1)) {
            // Key order is random memory order. Independent loads overlap their cache misses.
            visited_count += group.len();
            if visited_count > prefetched_count {
                for (position, entry) in order[prefetched_count..].iter().take(PREFETCH_COUNT).map(|row| &writes[row.1])
                {
                    let (header, key) = (&entry.header, entry.header.key.as_bytes());
                    black_box((
                        *position,
                        header.version,
                        header.supersedes.len(),
                        entry.value_range.end,
                        key.first().copied(),
                        key.last().copied(),
                    ));
                    prefetched_count += 1;
                }
            }
            let (key, mut change) = (get_key(group[0].1), KeyChange::default());
            group.iter().for_each(|&(_, index)| change.push(writes[index].0, &writes[index].1));
            let is_system = TableKind::for_key(key) == TableKind::SystemKeys;
            let cursor = if is_system { &mut system_cursor } else { &mut user_cursor };
            cursor.find_key(files, key.as_bytes())?;
            let old_versions = cursor.read_versions(files)?;
            let mut new_versions = old_versions.clone();
            change.apply_to(&mut new_versions);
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

    /// Estimates the superseded share of the writes after `after`: from the index's counts for the
    /// segments, and from a sample for the tail.
    pub(super) fn estimate_superseded_share(&mut self, after: Position) -> Result<f64> {
        let write_count = self.head.position.saturating_sub(after);
        if write_count < MIN_FILTERED_WRITES {
            return Ok(0.0);
        }
        let (mut superseded_count, mut start) = (0.0, after);
        for segment in &self.manifest.segments[self.manifest.find_segment(after + 1)..] {
            superseded_count += (segment.get_last_position() - start) as f64 * segment.get_superseded_share();
            start = segment.get_last_position();
        }
        superseded_count += (self.head.position - start) as f64 * self.sample_superseding_share(after)?;
        Ok(superseded_count / write_count as f64)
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

fn get_sort_prefix(key: &str) -> u128 {
    let (mut prefix, length) = ([0; 16], key.len().min(16));
    prefix[..length].copy_from_slice(&key.as_bytes()[..length]);
    u128::from_be_bytes(prefix)
}

fn build_bitmap(mut positions: Vec<Position>) -> RoaringTreemap {
    positions.sort_unstable();
    RoaringTreemap::from_sorted_iter(positions).expect("two live writes never have the same position")
}
