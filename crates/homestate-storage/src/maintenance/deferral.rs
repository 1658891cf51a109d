//! Decides whether a tail's user keys can stay out of the index.
//!
//! Sorting them and looking them up is nearly all of the cost of indexing. Only a read of an item, of the live
//! positions or of the surplus tombstones needs the result, and a compaction. So a replica on which none of these is
//! due indexes only the actors and the system keys, which are what the gate reads.

use homestate_core::batch::Operation;

use super::policy::{MAX_SUPERSEDED_SHARE, get_allowed_bytes};
use crate::{
    StorageOptions,
    format::{
        frame::LazyRecord,
        manifest::{Deferred, Manifest, get_write_bytes},
    },
};

/// The deferred writes and bytes are bounded by this many tails, because the first read of a user key scans them.
const MAX_DEFERRED_TAIL_COUNT: u64 = 8;

/// Returns the deferred part of `manifest` with `tail` added, or `None` if the user keys must be indexed now. The keys
/// of `tail` must be loaded.
pub fn defer_tail(manifest: &Manifest, tail: &[LazyRecord], options: &StorageOptions) -> Option<Deferred> {
    let (indexed_segments, deferred_segments) = manifest.split_segments();
    let record_count = deferred_segments.iter().map(|segment| segment.record_count).sum::<u64>() + tail.len() as u64;
    if record_count >= options.max_tail_records {
        return None;
    }
    let indexed_live_bytes: u64 = indexed_segments.iter().map(|segment| segment.live_bytes).sum();
    let deferred = count_writes(manifest.deferred, tail, indexed_live_bytes / manifest.item_count.max(1));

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
    (is_bounded && !may_need_compaction && !may_need_purge).then_some(deferred)
}

/// The size of a superseded write is unknown without a lookup. It is taken to be at least that of an average item, and
/// that of its successor or, after a delete, of the largest write so far.
fn count_writes(mut deferred: Deferred, tail: &[LazyRecord], mean_item_bytes: u64) -> Deferred {
    for (_, entry) in tail.iter().flat_map(|record| record.find_entries(|_, _| true)) {
        let write_bytes = get_write_bytes(entry.header.key.len(), entry.value_range.len());
        deferred.max_write_bytes = deferred.max_write_bytes.max(write_bytes);
        let superseded_bytes = match entry.header.operation {
            Operation::Put => write_bytes.max(mean_item_bytes),
            Operation::Delete => deferred.max_write_bytes.max(mean_item_bytes),
            Operation::Retire => 2 * write_bytes,
        };
        deferred.superseded_bytes += superseded_bytes * entry.header.supersedes.len() as u64;
        deferred.delete_count += u64::from(entry.header.operation == Operation::Delete);
        deferred.write_count += 1;
        deferred.raw_bytes += write_bytes;
    }
    deferred
}
