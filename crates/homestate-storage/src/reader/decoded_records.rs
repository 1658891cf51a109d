//! Keeps the large records that one reader visits again and again in decoded form.
//!
//! Loading one payload scans the record's key column and decompresses its values, so loading each of them in turn would
//! take quadratic time.

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{DeviceId, Position, Version};
use rustc_hash::FxHashMap;

use crate::{
    Result, StorageError,
    format::{file::FileSet, lazy_record::LazyRecord},
    index::versions::{Payload, StoredVersion},
};

/// Decoding a record costs about as much as this many visits.
const VISITS_PER_DECODE: u32 = 16;
/// A visit to a record below both limits is cheap.
const MIN_RECORD_BYTES: u64 = 64 << 10;
const MIN_WRITE_COUNT: usize = 1024;
const MAX_MEMORY_BYTES: usize = 128 << 20;

struct Row {
    position: Position,
    version: Version,
    device: DeviceId,
    read_position: Position,
    timestamp_ms: i64,
    value_offset: u32,
    value_length: u32,
}

#[derive(Default)]
pub struct DecodedRecords {
    /// The rows and the values of each record, by its last position.
    records: BTreeMap<Position, (Vec<Row>, Vec<u8>)>,
    visit_counts: FxHashMap<Position, u32>,
    memory_bytes: usize,
}

impl DecodedRecords {
    pub fn find_payload(&self, stored: &StoredVersion) -> Option<Payload> {
        let (rows, values) = self.records.range(stored.position..).next()?.1;
        let row = &rows[rows.binary_search_by_key(&stored.position, |row| row.position).ok()?];
        let Row { version, device, read_position, timestamp_ms, value_offset, value_length, .. } = *row;
        (version == stored.version && value_length == stored.value_length).then(|| {
            let value = Bytes::copy_from_slice(&values[value_offset as usize..][..value_length as usize]);
            Payload { device, read_position, timestamp_ms, value }
        })
    }

    /// Decodes `record` once its visits have cost as much as that.
    pub fn record_visit(&mut self, record: &mut LazyRecord, files: &mut FileSet) -> Result<()> {
        if record.estimate_raw_bytes() < MIN_RECORD_BYTES && record.versions.get_write_count() < MIN_WRITE_COUNT {
            return Ok(());
        }
        let last_position = record.positions.get_last();
        let visit_count = self.visit_counts.entry(last_position).or_default();
        *visit_count += 1;
        if *visit_count != VISITS_PER_DECODE {
            return Ok(());
        }
        if self.memory_bytes > MAX_MEMORY_BYTES {
            *self = Self::default();
        }
        let (mut rows, mut values) = (Vec::with_capacity(record.versions.get_write_count()), Vec::new());
        let record = record.load_record(files)?;
        let result = record.batch.values.with_stored_values(|bytes| values.extend_from_slice(bytes));
        result.map_err(|error| StorageError::build_corrupt(files.get_directory(), error))?;
        let entries = record.iter_entries().take_while(|(_, entry)| entry.value_range.end <= values.len());
        rows.extend(entries.map(|(position, entry)| Row {
            position,
            version: entry.header.version,
            device: entry.header.device,
            read_position: entry.header.read_position,
            timestamp_ms: entry.header.timestamp_ms,
            value_offset: entry.value_range.start as u32,
            value_length: entry.value_range.len() as u32,
        }));
        self.memory_bytes += size_of_val(&rows[..]) + values.len();
        self.records.insert(last_position, (rows, values));
        Ok(())
    }
}
