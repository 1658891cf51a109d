//! Splits the records from which single values are read often.
//!
//! A read of one value decompresses its whole record. Small records make that several times cheaper, but they compress
//! less well, and encoding every received record again would slow a catch-up. So a record is split once such reads
//! have cost about as much as splitting it does. A compaction may merge it again.

use std::sync::atomic::Ordering;

use homestate_core::Position;
use rustc_hash::FxHashMap;

use super::{
    Store, StoreTransaction,
    records::{self, MIN_RECORD_BYTES, RecordBuilder, RecordUse},
};
use crate::Result;

const READS_BEFORE_SPLIT: u8 = 8;
/// A read is sparse if it uses at most one write in this many of its record.
const SPARSE_READ_DIVISOR: usize = 8;
/// Bounds the memory of the counts to about 64 KiB.
const MAX_COUNTED_RECORDS: usize = 3500;
/// Bounds a step to about 2 ms.
const MAX_SPLITS_PER_STEP: usize = 4;

/// A record is named by its last position.
#[derive(Default)]
pub(super) struct HotRecords {
    sparse_read_counts: FxHashMap<Position, u8>,
    due_positions: Vec<Position>,
}

impl Store {
    pub(super) fn count_record_use(&self, record: RecordUse) {
        if !is_splittable(record.raw_bytes) || record.used_write_count * SPARSE_READ_DIVISOR > record.write_count {
            return;
        }
        let hot = &mut *self.hot_records.lock();
        if hot.sparse_read_counts.len() >= MAX_COUNTED_RECORDS {
            hot.sparse_read_counts.clear();
        }
        let read_count = hot.sparse_read_counts.entry(record.last_position).or_default();
        *read_count = read_count.saturating_add(1);
        if *read_count == READS_BEFORE_SPLIT && hot.due_positions.len() < MAX_COUNTED_RECORDS {
            hot.due_positions.push(record.last_position);
            self.is_maintenance_due.store(true, Ordering::Relaxed);
        }
    }

    pub(super) fn has_hot_records(&self) -> bool {
        !self.hot_records.lock().due_positions.is_empty()
    }
}

fn is_splittable(raw_bytes: usize) -> bool {
    raw_bytes >= 3 * MIN_RECORD_BYTES
}

/// Splits some of the records that are due.
pub(super) fn split_hot_records(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    for _ in 0..MAX_SPLITS_PER_STEP {
        let mut hot = transaction.store.hot_records.lock();
        let Some(last_position) = hot.due_positions.pop() else { break };
        hot.sparse_read_counts.remove(&last_position);
        drop(hot);
        split_record(transaction, last_position)?;
    }
    Ok(())
}

fn split_record(transaction: &mut StoreTransaction<'_>, last_position: Position) -> Result<()> {
    // A compaction or a rewind may have replaced the record since it was read.
    let Some(stored) = records::read_next_record(transaction.connection, last_position - 1)?.filter(|stored| {
        stored.record.positions.get_last() == last_position && is_splittable(records::get_raw_bytes(&stored.record))
    }) else {
        return Ok(());
    };
    records::delete_record(transaction.connection, last_position)?;
    let mut builder = RecordBuilder::default();
    stored.visit_writes(|position, header, value| {
        if builder.get_raw_bytes() >= MIN_RECORD_BYTES {
            builder.flush(transaction.connection)?;
        }
        builder.store_write(transaction.connection, position, header, value)
    })?;
    builder.flush(transaction.connection)
}
