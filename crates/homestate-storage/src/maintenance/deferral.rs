//! Decides whether a tail's user keys can stay out of the index.
//!
//! Sorting them and looking them up is nearly all of the cost of indexing. Only a read of an item, of the live
//! positions or of the surplus tombstones needs the result, and a compaction. So a replica on which none of these is
//! due indexes only the actors and the system keys, which are what the gate reads.

use roaring::RoaringTreemap;

use super::{
    compaction::compact_segments,
    policy::{MAX_SUPERSEDED_SHARE, get_allowed_bytes, is_fragmented},
};
use crate::{
    Result, StorageOptions,
    format::{
        FILE_HEADER_BYTES,
        catalog::{LogState, TailFile},
        compression::Compression,
        file::FileSet,
        frame_reader::FrameReader,
        lazy_record::LazyRecord,
        manifest::{Deferred, Segment},
    },
    reader::LogCache,
};

/// The deferred writes and bytes are bounded by this many tails, because the first read of a user key scans them.
const MAX_DEFERRED_TAIL_COUNT: u64 = 8;
/// Each is a file.
const MAX_DEFERRED_SEGMENT_COUNT: usize = 32;

/// Returns the deferred part of the manifest with the tail added, or `None` if the user keys must be indexed now.
pub fn defer_tail(cache: &mut LogCache, log: &LogState, options: &StorageOptions) -> Result<Option<Deferred>> {
    let LogCache { manifest, tail, files, .. } = cache;
    let (indexed_segments, deferred_segments) = manifest.split_segments();
    let tail_count = if is_tail_fragmented(log, options) { 0 } else { tail.len() as u64 };
    let record_count = deferred_segments.iter().map(|segment| segment.record_count).sum::<u64>() + tail_count;
    if record_count >= options.max_tail_records || deferred_segments.len() >= MAX_DEFERRED_SEGMENT_COUNT {
        return Ok(None);
    }
    let indexed_live_bytes: u64 = indexed_segments.iter().map(|segment| segment.live_bytes).sum();
    let deferred = count_writes(manifest.deferred, tail, files, indexed_live_bytes / manifest.item_count.max(1))?;

    let tail_bytes: u64 = tail.iter().map(LazyRecord::get_column_bytes).sum();
    let deferred_bytes = deferred_segments.iter().map(|segment| segment.file.length).sum::<u64>() + tail_bytes;
    let stored_bytes = manifest.iter_files().map(|file| file.length).sum::<u64>() + tail_bytes;
    let raw_bytes = indexed_live_bytes + deferred.raw_bytes;
    let is_bounded = deferred.write_count < MAX_DEFERRED_TAIL_COUNT * options.max_tail_writes
        && deferred_bytes < MAX_DEFERRED_TAIL_COUNT * options.segment_bytes;
    let may_need_compaction = deferred.superseded_bytes as f64 > raw_bytes as f64 * MAX_SUPERSEDED_SHARE
        || (deferred.superseded_bytes > 0
            && stored_bytes as f64 > get_allowed_bytes(raw_bytes.saturating_sub(deferred.superseded_bytes), options));
    let may_need_purge = manifest.tombstone_count + deferred.delete_count
        > options.retained_tombstone_count.min(options.max_tombstone_count);
    Ok((is_bounded && !may_need_compaction && !may_need_purge).then_some(deferred))
}

/// Estimates what the tail of a household without an index has superseded.
pub fn estimate_superseded_bytes(cache: &mut LogCache) -> Result<u64> {
    Ok(count_writes(Deferred::default(), &mut cache.tail, &mut cache.files, 0)?.superseded_bytes)
}

fn is_tail_fragmented(log: &LogState, options: &StorageOptions) -> bool {
    is_fragmented(log.get_tail_frame_count(), log.get_tail_bytes(), options)
}

/// Rewrites a tail of tiny records as a file of larger ones, which drops no write and so needs no index. Returns `log`
/// with that file as its tail, which `cache` then has too, or `None` if the tail stays as it is.
pub fn merge_tiny_records(cache: &mut LogCache, log: &LogState, options: &StorageOptions) -> Result<Option<LogState>> {
    let Some(first) = cache.tail.first().filter(|_| is_tail_fragmented(log, options)) else { return Ok(None) };
    let mut positions = RoaringTreemap::new();
    positions.insert_range(first.positions.get_first()..=log.head.position);
    let segments: Vec<_> = log.iter_tail_files().map(Segment::new).collect();
    let compaction = compact_segments(&mut cache.files, &segments, &positions, options, Compression::Disabled)?;
    let Segment { file, record_count, .. } = compaction.segment.expect("every write is retained");
    cache.tail =
        FrameReader::new(file.id, FILE_HEADER_BYTES..file.length).with_full_read().read_records(&mut cache.files)?;
    let write_count = log.tail.iter().map(|tail| tail.write_count).sum();
    Ok(Some(LogState { tail: [TailFile { file, frame_count: record_count, write_count }].into(), ..log.clone() }))
}

/// The size of a superseded write is unknown without a lookup. It is taken to be at least that of an average item, and
/// that of its successor or, after a delete, of the largest write so far.
fn count_writes(
    mut deferred: Deferred,
    tail: &mut [LazyRecord],
    files: &mut FileSet,
    mean_item_bytes: u64,
) -> Result<Deferred> {
    for record in tail {
        let totals = record.load_totals(files)?;
        deferred.max_write_bytes = deferred.max_write_bytes.max(totals.max_write_bytes);
        deferred.superseded_bytes += totals.replacement_bytes.max(totals.replaced_version_count * mean_item_bytes)
            + totals.deleted_version_count * deferred.max_write_bytes.max(mean_item_bytes);
        deferred.delete_count += totals.delete_count;
        deferred.write_count += record.versions.get_write_count() as u64;
        deferred.raw_bytes += record.get_raw_bytes();
    }
    Ok(deferred)
}
