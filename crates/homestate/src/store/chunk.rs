//! Stores a [`LogChunk`], visibly or staged: its records as they are, and its assignments as records
//! built from the pending writes.

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{
    self as core, ActorId, Position, Version,
    batch::WriteHeader,
    log::ActorEntry,
    record::{Assignment, Positions, Record},
    system::PURGE_HORIZON_KEY,
    wire::LogChunk,
};

use super::{
    StoreTransaction, history,
    index::Placement,
    pending::{self, Deletion},
    records::{self, MIN_RECORD_BYTES, RecordBuilder},
};
use crate::Result;

/// What merging one small record into a larger one saves, besides compression.
const RECORD_OVERHEAD_BYTES: usize = 96;
/// A record of about this size is too small to compress, and merging saves no more for a larger one.
const UNCOMPRESSED_RECORD_BYTES: usize = 2048;

#[derive(Clone, Copy)]
enum Part<'a> {
    Record(&'a Record),
    Assignment(&'a Assignment),
}

impl<'a> Part<'a> {
    fn get_positions(self) -> &'a Positions {
        match self {
            Self::Record(record) => &record.positions,
            Self::Assignment(assignment) => &assignment.positions,
        }
    }
}

/// The source of one write of overlapping parts.
enum Source<'a> {
    Record(WriteHeader<'a>, Bytes),
    Pending(Version),
}

/// What storing a chunk leaves for its caller to finish.
#[derive(Debug, Default)]
pub(super) struct ChunkSummary {
    /// The last write of each actor in the chunk.
    pub actors: BTreeMap<ActorId, ActorEntry>,
    pub has_purge_horizon: bool,
    pub deletion: Deletion,
}

pub(super) struct ChunkWriter<'a, 'b> {
    transaction: &'a mut StoreTransaction<'b>,
    /// Writes at or before this position are stored already.
    start: Position,
    is_staged: bool,
    /// The last write from a record did not end its transaction, so no assigned write does. That transaction may
    /// lack a value that it supersedes later, and enclose writes that this store has with their original boundaries.
    is_transaction_open: bool,
    builder: RecordBuilder,
    summary: ChunkSummary,
}

impl<'a, 'b> ChunkWriter<'a, 'b> {
    /// Stores the writes of `chunk` after `start`. They are staged if the head is below the chunk's end.
    pub fn store_chunk(
        transaction: &'a mut StoreTransaction<'b>,
        chunk: &LogChunk,
        start: Position,
    ) -> Result<ChunkSummary> {
        let is_staged = transaction.state.head.position < chunk.through.position;
        history::insert_epochs(transaction.connection, &chunk.epochs)?;
        let mut parts: Vec<Part<'_>> =
            chunk.records.iter().map(Part::Record).chain(chunk.assignments.iter().map(Part::Assignment)).collect();
        if let Some(part) = parts.iter().find(|part| part.get_positions().get_last() > chunk.through.position) {
            let (last, through) = (part.get_positions().get_last(), chunk.through.position);
            return Err(core::Error::Protocol(format!("position {last} is beyond its chunk's end {through}")).into());
        }
        parts.retain(|part| part.get_positions().get_last() > start);
        parts.sort_by_key(|part| part.get_positions().get_first());

        let (is_transaction_open, builder, summary) = Default::default();
        let mut writer = Self { transaction, start, is_staged, is_transaction_open, builder, summary };
        let mut remaining = &parts[..];
        while !remaining.is_empty() {
            let overlapping;
            (overlapping, remaining) = remaining.split_at(count_overlapping(remaining));
            match overlapping {
                [Part::Record(record)] if writer.is_storable_unchanged(record, parts.len()) => {
                    writer.store_record(record)?
                }
                _ => writer.store_merged(overlapping)?,
            }
        }
        writer.count_small_record(writer.builder.get_raw_bytes());
        writer.builder.flush(writer.transaction.connection)?;
        Ok(writer.summary)
    }

    /// A small record is encoded again only if the chunk has other parts to merge it with.
    fn is_storable_unchanged(&self, record: &Record, part_count: usize) -> bool {
        let min_bytes = if part_count == 1 { 0 } else { MIN_RECORD_BYTES };
        record.positions.get_first() > self.start && records::get_raw_bytes(record) >= min_bytes
    }

    /// Counts what a later merge of a record of `raw_bytes` would save.
    fn count_small_record(&mut self, raw_bytes: usize) {
        if (1..MIN_RECORD_BYTES).contains(&raw_bytes) {
            self.transaction.state.reclaimable_bytes +=
                (RECORD_OVERHEAD_BYTES + raw_bytes.min(UNCOMPRESSED_RECORD_BYTES) / 2) as u64;
        }
    }

    fn store_record(&mut self, record: &Record) -> Result<()> {
        self.builder.flush(self.transaction.connection)?;
        record.visit_writes(|position, entry, value| {
            let was_pending = self.delete_pending_copy(entry.header.version)?;
            self.index_write(position, &entry.header, value.len(), was_pending)
        })?;
        self.count_small_record(records::get_raw_bytes(record));
        records::insert_frames(self.transaction.connection, record)
    }

    fn store_merged(&mut self, parts: &[Part<'_>]) -> Result<()> {
        let mut sources: Vec<(Position, Source<'_>)> = Vec::new();
        for part in parts {
            match part {
                Part::Record(record) => {
                    record.visit_writes(|_, _, _| Ok::<_, core::Error>(()))?;
                    let values = record.batch.values.decompress()?;
                    sources.extend(record.iter_entries().map(|(position, entry)| {
                        (position, Source::Record(entry.header, values.slice(entry.value_range)))
                    }));
                }
                Part::Assignment(Assignment { positions, versions }) => {
                    versions.validate()?;
                    positions.validate(versions.get_write_count())?;
                    for (position, (version, device)) in positions.iter().zip(versions.iter()) {
                        self.record_actor(position, version, device);
                        sources.push((position, Source::Pending(version)));
                    }
                }
            }
        }
        sources.retain(|(position, _)| *position > self.start);
        sources.sort_by_key(|(position, _)| *position);
        let is_same_run = |(_, left): &(_, Source<'_>), (_, right): &(_, Source<'_>)| {
            matches!((left, right), (Source::Pending(left), Source::Pending(right))
                if left.actor == right.actor && left.sequence + 1 == right.sequence)
        };
        for run in sources.chunk_by(is_same_run) {
            match &run[0] {
                (position, Source::Record(header, value)) => {
                    let was_pending = self.delete_pending_copy(header.version)?;
                    self.is_transaction_open = !header.ends_transaction;
                    self.store_write(*position, header, value, was_pending)?;
                }
                (_, Source::Pending(first)) => self.store_assigned(*first, run)?,
            }
        }
        Ok(())
    }

    /// `run` has the positions of consecutive versions from `first`.
    fn store_assigned(&mut self, first: Version, run: &[(Position, Source<'_>)]) -> Result<()> {
        let connection = self.transaction.connection;
        let (mut next_index, mut found_count, mut last_missing_index) = (0, 0, None);
        pending::scan_run(connection, first, run.len(), |header, value| {
            let index = (header.version.sequence - first.sequence) as usize;
            if index > next_index {
                last_missing_index = Some(index - 1);
            }
            (next_index, found_count) = (index + 1, found_count + 1);
            let header =
                WriteHeader { ends_transaction: header.ends_transaction && !self.is_transaction_open, ..header };
            self.store_write(run[index].0, &header, value, true)
        })?;
        // This store dropped these writes as superseded, before a restored cloud received them again.
        if let Some(index) = (next_index < run.len()).then_some(run.len() - 1).or(last_missing_index) {
            let state = &mut self.transaction.state;
            state.compaction_horizon = state.compaction_horizon.max(run[index].0);
        }
        if self.is_staged {
            Ok(())
        } else {
            self.summary.deletion.delete_run(connection, first, run.len(), found_count)
        }
    }

    /// Returns whether the write was pending. A staged write stays pending until its catch-up ends.
    fn delete_pending_copy(&mut self, version: Version) -> Result<bool> {
        Ok(!self.is_staged
            && self.transaction.state.unpositioned.contains(version)
            && self.summary.deletion.delete_write(self.transaction.connection, version)?)
    }

    fn store_write(
        &mut self,
        position: Position,
        header: &WriteHeader<'_>,
        value: &[u8],
        was_pending: bool,
    ) -> Result<()> {
        self.builder.store_write(self.transaction.connection, position, header, value)?;
        self.index_write(position, header, value.len(), was_pending)
    }

    fn index_write(
        &mut self,
        position: Position,
        header: &WriteHeader<'_>,
        value_bytes: usize,
        was_pending: bool,
    ) -> Result<()> {
        let placement = if self.is_staged {
            Placement::Staged { position }
        } else {
            self.record_actor(position, header.version, header.device);
            self.summary.has_purge_horizon |= header.key == PURGE_HORIZON_KEY;
            Placement::Log { position, was_pending }
        };
        self.transaction.update_index(header, value_bytes, placement)
    }

    fn record_actor(&mut self, position: Position, Version { actor, sequence }: Version, device: core::DeviceId) {
        let entry = self.summary.actors.entry(actor).or_insert(ActorEntry { actor, device, sequence, position });
        (entry.sequence, entry.position) = (entry.sequence.max(sequence), entry.position.max(position));
    }
}

/// Returns the length of the first run of `parts` whose ranges of positions overlap.
fn count_overlapping(parts: &[Part<'_>]) -> usize {
    let mut end = parts[0].get_positions().get_last();
    let overlapping = parts.iter().map(|part| part.get_positions()).take_while(|positions| {
        let is_overlapping = positions.get_first() <= end;
        end = end.max(positions.get_last());
        is_overlapping
    });
    overlapping.count().max(1)
}
