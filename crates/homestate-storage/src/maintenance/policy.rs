//! Decides when a household is indexed and which of its segments are rewritten.
//!
//! Rewriting a live write costs a decompression and a compression, many times the cost of storing
//! it. So superseded writes stay until they are most of a segment, or until the household's files
//! are too large for its live data.

use std::ops::Range;

use crate::{
    StorageOptions,
    format::{
        catalog::LogState,
        manifest::{Manifest, Segment},
    },
};

/// A segment with a larger superseded share is rewritten whatever the size of the household.
pub const MAX_SUPERSEDED_SHARE: f64 = 0.5;
/// Above this ratio of file bytes to uncompressed live bytes, more segments are rewritten.
const MAX_SPACE_AMPLIFICATION: f64 = 1.1;
/// A segment with a smaller superseded share is not worth rewriting for space.
const MIN_SUPERSEDED_SHARE: f64 = 0.1;
/// This many adjacent small segments are merged.
const SMALL_SEGMENT_MERGE_COUNT: usize = 6;
/// During a burst of writes the tail may grow to this many times its limits.
const MAX_BURST_FACTOR: u64 = 4;
/// A burst adds this fraction of the tail's write limit between two checks.
const BURST_WRITES_DIVISOR: u64 = 64;

pub fn is_indexing_due(log: &LogState, options: &StorageOptions) -> bool {
    has_reached_tail_limit(log, options, 1)
}

/// Reports whether indexing should wait for the end of a burst that has just added
/// `recent_write_count` writes. One large run costs less than several that are merged.
pub fn is_indexing_postponable(log: &LogState, options: &StorageOptions, recent_write_count: u64) -> bool {
    recent_write_count > options.max_tail_writes / BURST_WRITES_DIVISOR
        && !has_reached_tail_limit(log, options, MAX_BURST_FACTOR)
}

fn has_reached_tail_limit(log: &LogState, options: &StorageOptions, factor: u64) -> bool {
    let write_count: u64 = log.tail.iter().map(|tail| tail.write_count).sum();
    // A small delete can supersede a large value, so a write counts as at least an average item.
    let superseded_bytes = write_count.saturating_mul(log.indexed_bytes / log.indexed_key_count.max(1));
    let max_bytes = (log.indexed_bytes / 2).max(options.get_small_file_bytes());
    write_count >= options.max_tail_writes * factor
        || log.get_tail_frame_count() >= options.max_tail_records * factor
        || log.get_tail_bytes() >= (max_bytes * factor).min(options.segment_bytes)
        || superseded_bytes >= max_bytes * factor
}

/// Reports whether `record_count` records in `byte_count` bytes are many and tiny.
pub fn is_fragmented(record_count: u64, byte_count: u64, options: &StorageOptions) -> bool {
    record_count >= (options.max_tail_records / 4).max(1) && byte_count / record_count < options.record_bytes as u64 / 8
}

/// Returns the ranges of segments to rewrite, in order. Several segments share one only within `max_bytes` of output.
pub fn select_segments(
    manifest: &Manifest,
    options: &StorageOptions,
    erases_all: bool,
    max_bytes: u64,
) -> Vec<Range<usize>> {
    let segments = &manifest.segments;
    let mut is_selected: Vec<bool> = segments
        .iter()
        .map(|segment| {
            is_fragmented(segment.record_count, segment.file.length, options)
                || segment.get_superseded_share() > MAX_SUPERSEDED_SHARE
                || (erases_all && segment.live_bytes < segment.raw_bytes)
        })
        .collect();
    select_for_space(manifest, options, &mut is_selected);

    let is_small = |index: &usize| get_live_file_bytes(&segments[*index]) < options.get_small_file_bytes() as f64;
    let indexes: Vec<usize> = (0..segments.len()).collect();
    for group in indexes.chunk_by(|left, right| is_small(left) && is_small(right)) {
        if group.len() >= SMALL_SEGMENT_MERGE_COUNT {
            group.iter().for_each(|index| is_selected[*index] = true);
        }
    }

    let (mut ranges, mut range_bytes) = (Vec::<Range<usize>>::new(), 0.0);
    for index in indexes.into_iter().filter(|index| is_selected[*index]) {
        let segment_bytes = get_live_file_bytes(&segments[index]);
        range_bytes += segment_bytes;
        match ranges.last_mut() {
            Some(range) if range.end == index && range_bytes <= max_bytes as f64 => range.end += 1,
            _ => {
                ranges.push(index..index + 1);
                range_bytes = segment_bytes;
            }
        }
    }
    ranges
}

/// Adds the most superseded segments until the files would be within the allowed size.
fn select_for_space(manifest: &Manifest, options: &StorageOptions, is_selected: &mut [bool]) {
    let segments = &manifest.segments;
    let live_bytes: u64 = segments.iter().map(|segment| segment.live_bytes).sum();
    let allowed_bytes = get_allowed_bytes(live_bytes, options);
    let mut stored_bytes = manifest.iter_files().map(|file| file.length).sum::<u64>() as f64;
    let mut indexes: Vec<usize> = (0..segments.len()).collect();
    indexes.sort_by(|&left, &right| {
        let by_share = segments[right].get_superseded_share().total_cmp(&segments[left].get_superseded_share());
        is_selected[right].cmp(&is_selected[left]).then(by_share)
    });
    for index in indexes {
        let share = segments[index].get_superseded_share();
        is_selected[index] |= stored_bytes > allowed_bytes && share > MIN_SUPERSEDED_SHARE;
        if is_selected[index] {
            stored_bytes -= segments[index].file.length as f64 * share;
        }
    }
}

/// Returns the size of the files above which a household with `live_bytes`, uncompressed, is compacted.
pub fn get_allowed_bytes(live_bytes: u64, options: &StorageOptions) -> f64 {
    live_bytes as f64 * MAX_SPACE_AMPLIFICATION + options.get_small_file_bytes() as f64 / 4.0
}

pub fn get_live_file_bytes(segment: &Segment) -> f64 {
    segment.file.length as f64 * (1.0 - segment.get_superseded_share())
}
