//! Keeps the large records of a change feed in small parts, from one page to the next.
//!
//! A record decodes only from its first write, so without them each page would cost as much as the whole record.

use std::collections::BTreeMap;

use homestate_core::{
    Position,
    batch::BatchBuilder,
    record::{Positions, Record},
};

use super::log_cache::{Columns, LogCache};
use crate::{
    Result, StorageError,
    format::{file::FileSet, lazy_record::LazyRecord},
};

const PART_WRITE_COUNT: usize = 512;
/// A record with fewer writes stays whole.
const MIN_WRITE_COUNT: usize = 8 * PART_WRITE_COUNT;
/// No further record is split beyond this. The cache's budget counts the parts.
const MAX_MEMORY_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct RecordParts {
    /// By last position. Each has the position after which it has every write of the log.
    parts: BTreeMap<Position, (Position, LazyRecord)>,
    pub memory_bytes: usize,
}

impl RecordParts {
    fn find_part(&mut self, position: Position) -> Option<&mut LazyRecord> {
        let (after, part) = self.parts.range_mut(position..).next()?.1;
        (*after < position).then_some(part)
    }

    /// The log has no write between `after` and `record`.
    fn insert_record(&mut self, mut after: Position, record: &Record) -> homestate_core::Result<()> {
        let (mut builder, mut positions) = (BatchBuilder::default(), Vec::new());
        record.visit_writes(|position, entry, value| {
            builder.push(&entry.header, value);
            positions.push(position);
            if (positions.len() == PART_WRITE_COUNT || position == record.positions.get_last())
                && let Some(positions) = Positions::from_sorted(&std::mem::take(&mut positions))
            {
                let part = LazyRecord::from(Record { positions, batch: std::mem::take(&mut builder).finish() });
                self.memory_bytes += part.get_retained_bytes();
                self.parts.insert(position, (std::mem::replace(&mut after, position), part));
            }
            Ok(())
        })
    }
}

impl LogCache {
    /// Implements [`homestate_core::log::LogSource::read_record_parts`].
    pub(super) fn read_record_parts(&mut self, mut after: Position, max_bytes: usize) -> Result<Vec<Record>> {
        self.reader_state.splits_records = true;
        if self.record_parts.memory_bytes >= MAX_MEMORY_BYTES && self.record_parts.find_part(after + 1).is_none() {
            self.record_parts = RecordParts::default();
        }
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some((record, files)) = self.find_record_or_part(after + 1)?
        {
            let record = record.load_record(files)?;
            (after, byte_count) = (record.positions.get_last(), byte_count + record.batch.get_encoded_bytes());
            records.push(record);
        }
        Ok(records)
    }

    /// As [`Self::find_record`]. It splits a large record only for a reader that has called [`Self::read_record_parts`].
    pub(super) fn find_record_or_part(
        &mut self,
        position: Position,
    ) -> Result<Option<(&mut LazyRecord, &mut FileSet)>> {
        if !self.reader_state.splits_records {
            return self.find_record(position, Columns::All);
        }
        if self.record_parts.find_part(position).is_none() {
            let has_room = self.record_parts.memory_bytes < MAX_MEMORY_BYTES;
            let is_split = |record: &LazyRecord| {
                has_room
                    && record.versions.get_write_count() >= MIN_WRITE_COUNT
                    && record.get_column_bytes() <= MAX_MEMORY_BYTES as u64
            };
            let Some((record, files)) = self.find_record(position, Columns::All)?.filter(|found| is_split(found.0))
            else {
                return self.find_record(position, Columns::All);
            };
            let record = record.load_record(files)?;
            let result = self.record_parts.insert_record(position.min(record.positions.get_first()) - 1, &record);
            result.map_err(|error| StorageError::build_corrupt(self.files.get_directory(), error))?;
        }
        Ok(self.record_parts.find_part(position).map(|part| (part, &mut self.files)))
    }
}
