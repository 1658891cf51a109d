//! Keeps the large records that one reader visits again and again in decoded form.
//!
//! Loading one payload scans the record's key column and decompresses its values, so loading each of them in turn would
//! take quadratic time.

use std::collections::BTreeMap;

use bytes::Bytes;
use homestate_core::{DeviceId, Position, batch::WriteHeader, record::Record};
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

/// What the consecutive writes from `position` on have in common. A transaction usually is one run.
struct HeaderRun {
    position: Position,
    device: DeviceId,
    read_position: Position,
    timestamp_ms: i64,
}

struct Values {
    /// The position of each write, and the offset of its value in `bytes`.
    offsets: Vec<(Position, u32)>,
    bytes: Vec<u8>,
}

struct DecodedRecord {
    runs: Vec<HeaderRun>,
    /// Dropped first when memory is short, so that lookups of versions across any number of records stay fast.
    values: Option<Values>,
}

#[derive(Default)]
pub struct DecodedRecords {
    /// By last position.
    records: BTreeMap<Position, DecodedRecord>,
    visit_counts: FxHashMap<Position, u32>,
    run_bytes: usize,
    value_bytes: usize,
}

impl DecodedRecords {
    /// Returns the payload of the write at `position` with an empty value.
    pub fn find_header(&self, position: Position) -> Option<Payload> {
        let runs = &self.records.range(position..).next()?.1.runs;
        let &HeaderRun { device, read_position, timestamp_ms, .. } =
            runs[..runs.partition_point(|run| run.position <= position)].last()?;
        Some(Payload { device, read_position, timestamp_ms, value: Bytes::new() })
    }

    pub fn find_payload(&self, stored: &StoredVersion) -> Option<Payload> {
        let Values { offsets, bytes } = self.records.range(stored.position..).next()?.1.values.as_ref()?;
        let index = offsets.binary_search_by_key(&stored.position, |(position, _)| *position).ok()?;
        let end = offsets.get(index + 1).map_or(bytes.len(), |(_, offset)| *offset as usize);
        let value =
            bytes.get(offsets[index].1 as usize..end).filter(|value| value.len() == stored.value_length as usize)?;
        Some(Payload { value: Bytes::copy_from_slice(value), ..self.find_header(stored.position)? })
    }

    /// Decodes `record` once its visits have cost as much as that.
    pub fn record_visit(&mut self, record: &mut LazyRecord, files: &mut FileSet) -> Result<()> {
        if record.estimate_raw_bytes() < MIN_RECORD_BYTES && record.versions.get_write_count() < MIN_WRITE_COUNT {
            return Ok(());
        }
        let visit_count = self.visit_counts.entry(record.positions.get_last()).or_default();
        *visit_count += 1;
        if *visit_count != VISITS_PER_DECODE {
            return Ok(());
        }
        let result = self.insert_record(&record.load_record(files)?, MAX_MEMORY_BYTES);
        result.map_err(|error| StorageError::build_corrupt(files.get_directory(), error))
    }

    fn insert_record(&mut self, record: &Record, max_bytes: usize) -> homestate_core::Result<()> {
        if self.run_bytes > max_bytes / 2 {
            *self = Self::default();
        } else if self.run_bytes + self.value_bytes > max_bytes {
            for (last_position, decoded) in &mut self.records {
                decoded.values = None;
                self.visit_counts.remove(last_position);
            }
            self.value_bytes = 0;
        }
        let bytes = record.batch.values.with_stored_values(<[u8]>::to_vec)?;
        let (mut runs, mut offsets) = (Vec::<HeaderRun>::new(), Vec::with_capacity(record.batch.get_write_count()));
        for (position, entry) in record.iter_entries() {
            let WriteHeader { device, read_position, timestamp_ms, .. } = entry.header;
            let is_same = |run: &HeaderRun| {
                (run.device, run.read_position, run.timestamp_ms) == (device, read_position, timestamp_ms)
            };
            if !runs.last().is_some_and(is_same) {
                runs.push(HeaderRun { position, device, read_position, timestamp_ms });
            }
            offsets.push((position, entry.value_range.start as u32));
        }
        runs.shrink_to_fit();
        self.run_bytes += size_of_val(&runs[..]);
        self.value_bytes += size_of_val(&offsets[..]) + bytes.len();
        let decoded = DecodedRecord { runs, values: Some(Values { offsets, bytes }) };
        let previous = self.records.insert(record.positions.get_last(), decoded);
        self.run_bytes -= previous.map_or(0, |previous| size_of_val(&previous.runs[..]));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{
        ActorId, Version,
        batch::{BatchBuilder, Operation},
        record::Positions,
    };

    use super::*;

    #[test]
    fn headers_of_every_record_outlast_the_memory_for_values() {
        const WRITE_COUNT: u64 = 1000;
        let (mut decoded, max_bytes) = (DecodedRecords::default(), 100_000);
        let build_stored = |position: Position| StoredVersion {
            version: Version { actor: ActorId(1), sequence: position },
            position,
            is_put: true,
            value_length: 8,
            payload: None,
        };
        for first_position in (1..30 * WRITE_COUNT).step_by(WRITE_COUNT as usize) {
            let mut builder = BatchBuilder::default();
            for position in first_position..first_position + WRITE_COUNT {
                let header = WriteHeader {
                    version: build_stored(position).version,
                    device: DeviceId(1),
                    operation: Operation::Put,
                    key: &position.to_string(),
                    supersedes: Default::default(),
                    read_position: position / 300,
                    timestamp_ms: first_position as i64,
                    ends_transaction: true,
                };
                builder.push(&header, &position.to_le_bytes());
            }
            let positions = Positions::new_contiguous(first_position, WRITE_COUNT as usize);
            decoded.insert_record(&Record { positions, batch: builder.finish() }, max_bytes).unwrap();
            assert!(decoded.run_bytes + decoded.value_bytes < 2 * max_bytes);
        }
        for position in 1..=30 * WRITE_COUNT {
            let Payload { read_position, timestamp_ms, .. } = decoded.find_header(position).unwrap();
            assert_eq!((read_position, timestamp_ms as u64), (position / 300, position - (position - 1) % WRITE_COUNT));
            match decoded.find_payload(&build_stored(position)) {
                Some(payload) => assert_eq!(payload.value[..], position.to_le_bytes()),
                None => assert!(position <= 29 * WRITE_COUNT),
            }
        }
    }
}
