//! Drops superseded writes and merges small records, a bounded step at a time.
//!
//! A pass takes one snapshot of the live positions, and then walks the log once. It reads the key column of every record,
//! and rewrites only those that are small or hold enough superseded bytes.
//!
//! Appends keep the snapshot valid, because a superseded write never becomes live. Every other change of the log (a rewind, a
//! catch-up, a leaf's reload or unsubscription) rewrites the index, and the pass then starts again.

use std::{ops::ControlFlow, sync::atomic::Ordering};

use homestate_core::{Position, log::LogSource};
use roaring::RoaringTreemap;

use super::{
    StoreTransaction, database,
    levels::MapEditor,
    records::{self, MIN_RECORD_BYTES, RecordBuilder, RecordHeader},
};
use crate::{Error, Result};

/// No pass starts for fewer reclaimable bytes.
const MIN_RECLAIMABLE_BYTES: u64 = 256 << 10;
/// One step reads this many bytes of key columns and rewritten values.
const STEP_BYTES: usize = 1 << 20;
/// An automatic pass rewrites a record if one part in this many of its bytes is superseded.
const SUPERSEDED_SHARE_DIVISOR: usize = 16;

#[derive(Debug)]
pub(super) struct CompactionPass {
    live_positions: RoaringTreemap,
    /// The head and the store's count when `live_positions` was read.
    end: Position,
    index_rewrite_count: u64,
    /// The records through this position are done.
    position: Position,
    /// The store's count at the start. It is subtracted only at the end, so that a pass which its
    /// process does not finish is still due at the next open.
    reclaimable_bytes: u64,
    /// Drops every superseded write, whatever the cost.
    pub is_exhaustive: bool,
    started_at_ms: i64,
}

impl CompactionPass {
    fn needs_rewrite(&self, record: &RecordHeader, value_bytes: usize) -> bool {
        let raw_bytes = record.keys.get_encoded_bytes() + value_bytes;
        let live_count =
            self.live_positions.range_cardinality(record.positions.get_first()..=record.positions.get_last());
        if raw_bytes < MIN_RECORD_BYTES {
            return true;
        }
        if live_count == record.keys.get_row_count() as u64 {
            return false;
        }
        let superseded = record.iter_entries().filter(|(position, _)| !self.live_positions.contains(*position));
        let superseded_bytes: usize =
            superseded.map(|(_, entry)| entry.header.key.len() + entry.value_range.len()).sum();
        self.is_exhaustive || superseded_bytes * SUPERSEDED_SHARE_DIVISOR >= raw_bytes
    }
}

/// A pass is due when half the live size is reclaimable, or an eighth if values compress so
/// poorly that the file is already larger than the live keys and values.
pub(super) fn is_compaction_due(transaction: &StoreTransaction<'_>) -> Result<bool> {
    let (reclaimable_bytes, live_bytes) = (transaction.state.reclaimable_bytes, transaction.state.live_bytes);
    if reclaimable_bytes < MIN_RECLAIMABLE_BYTES.max(live_bytes / 8) || transaction.state.staged.is_some() {
        return Ok(false);
    }
    let file_bytes = database::query_count(transaction.connection, "PRAGMA page_count")?
        * database::query_count(transaction.connection, "PRAGMA page_size")?;
    Ok(reclaimable_bytes > live_bytes / 2 || file_bytes > live_bytes + live_bytes / 8)
}

pub(super) fn start_compaction(transaction: &mut StoreTransaction<'_>, is_exhaustive: bool) -> Result<CompactionPass> {
    // Without a position, a contest is only unverifiable. An erasure must proceed.
    if let Err(error) = crate::action::contested::commit_positions::save_commit_positions(transaction) {
        tracing::warn!(%error, "the positions of the watched commits were not saved");
    }
    let live_positions = transaction.get_live_positions()?;
    if is_exhaustive {
        MapEditor::new(transaction.connection, usize::MAX)?.finish()?;
        crate::partial_messages::discard_all_parts(transaction)?;
        super::search::discard_indexes(transaction.store)?;
    }
    let (end, reclaimable_bytes) = (transaction.state.head.position, transaction.state.reclaimable_bytes);
    let started_at_ms = transaction.store.get_clock().get_wall_time_ms();
    let index_rewrite_count = transaction.store.index_rewrite_count.load(Ordering::SeqCst);
    Ok(CompactionPass {
        live_positions,
        end,
        index_rewrite_count,
        position: 0,
        reclaimable_bytes,
        is_exhaustive,
        started_at_ms,
    })
}

/// Runs one step of `pass`, and returns whether the pass is complete.
pub(super) fn continue_compaction(transaction: &mut StoreTransaction<'_>, pass: &mut CompactionPass) -> Result<bool> {
    if pass.index_rewrite_count != transaction.store.index_rewrite_count.load(Ordering::SeqCst) {
        *pass = start_compaction(transaction, pass.is_exhaustive)?;
    }
    let (mut plan, mut step_bytes) = (Vec::new(), 0);
    records::scan_headers(transaction.connection, pass.position, pass.end, |record, value_bytes| {
        let needs_rewrite = pass.needs_rewrite(&record, value_bytes);
        plan.push((record.positions.get_last(), needs_rewrite));
        step_bytes += record.keys.get_encoded_bytes() + if needs_rewrite { value_bytes } else { 0 };
        if step_bytes < STEP_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    let mut builder = RecordBuilder::default();
    for (last_position, needs_rewrite) in plan {
        pass.position = last_position;
        if needs_rewrite {
            rewrite_record(transaction, last_position, &pass.live_positions, &mut builder)?;
        } else {
            builder.flush(transaction.connection)?;
        }
    }
    builder.flush(transaction.connection)?;
    let is_complete = step_bytes < STEP_BYTES;
    if is_complete {
        transaction.state.reclaimable_bytes =
            transaction.state.reclaimable_bytes.saturating_sub(pass.reclaimable_bytes);
        if pass.is_exhaustive {
            transaction.state.erased_at_ms = pass.started_at_ms;
        }
    }
    Ok(is_complete)
}

fn rewrite_record(
    transaction: &mut StoreTransaction<'_>,
    last_position: Position,
    live_positions: &RoaringTreemap,
    builder: &mut RecordBuilder,
) -> Result<()> {
    let stored = records::read_next_record(transaction.connection, last_position - 1)?
        .ok_or_else(|| Error::from_corruption(format!("the record that ends at {last_position} is missing")))?;
    records::delete_record(transaction.connection, last_position)?;
    stored.visit_writes(|position, header, value| {
        if live_positions.contains(position) {
            return builder.store_write(transaction.connection, position, header, value);
        }
        builder.skip_write(transaction.connection, position, header)?;
        transaction.state.compaction_horizon = transaction.state.compaction_horizon.max(position);
        Ok(())
    })
}
