//! The frames of a log file.
//!
//! A frame is a fixed prefix, a header, the key column and the value column. Each of the three has
//! its own checksum, so that a reader can verify one without reading the next.

use bytes::Bytes;
use homestate_core::{
    Position,
    batch::{self, Batch, Entry, KeyColumn, KeyTotals, ValueColumn, VersionColumn},
    knowledge::Epoch,
    log::ActorEntry,
    record::{Positions, Record},
};
use serde::{Deserialize, Serialize};

use super::{
    append_serialized,
    compression::Compression,
    file::{Block, FileId, FileSet},
    manifest::get_write_bytes,
};
use crate::Result;

/// Six integers: the checksum of the rest of the prefix and the header, the header's length, and
/// the length and checksum of each column.
const PREFIX_BYTES: usize = 24;
const MIN_READ_BYTES: usize = 4 << 10;
const SMALL_FRAME_READ_BYTES: usize = 64 << 10;
/// A record with this many writes has their totals in its header, so that deferring it reads no key column.
const MIN_TOTALED_WRITE_COUNT: usize = 32;
/// The approximate memory of a decoded frame, apart from its columns.
pub const FRAME_MEMORY_BYTES: usize = 512;

/// What a log knows beyond its records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Metadata {
    pub epochs: Vec<Epoch>,
    /// Actors whose last writes the log does not hold. Only a restore sets them.
    pub actors: Vec<ActorEntry>,
    pub compaction_horizon: Position,
}

#[derive(Clone, Debug)]
pub enum Frame {
    Record(Record),
    Metadata(Metadata),
}

#[derive(Serialize, Deserialize)]
enum Header<P, V, M> {
    Record(RecordHeader<P, V>),
    Metadata(M),
    /// Since version 2 of the catalog.
    TotaledRecord(RecordHeader<P, V>, KeyTotals),
}

#[derive(Serialize, Deserialize)]
struct RecordHeader<P, V> {
    positions: P,
    versions: V,
    has_system_key: bool,
    raw_value_bytes: u32,
}

impl Frame {
    pub fn get_write_count(&self) -> usize {
        match self {
            Self::Record(record) => record.batch.get_write_count(),
            Self::Metadata(_) => 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Record(record) => FRAME_MEMORY_BYTES + record.batch.get_encoded_bytes(),
            Self::Metadata(metadata) => FRAME_MEMORY_BYTES + size_of_val(&metadata.actors[..]),
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>, key_compression: Compression) {
        let (header, batch) = match self {
            Self::Record(Record { positions, batch }) => {
                let (has_system_key, raw_value_bytes) = (batch.keys.has_system_key(), batch.values.get_raw_length());
                let header = RecordHeader { positions, versions: &batch.versions, has_system_key, raw_value_bytes };
                match batch.get_write_count() >= MIN_TOTALED_WRITE_COUNT {
                    true => (Header::TotaledRecord(header, batch.keys.compute_totals()), Some(batch)),
                    false => (Header::Record(header), Some(batch)),
                }
            }
            Self::Metadata(metadata) => (Header::Metadata(metadata), None),
        };
        let start = output.len();
        output.resize(start + PREFIX_BYTES, 0);
        append_serialized(output, &header);
        let keys_start = output.len();
        if let Some(batch) = batch {
            key_compression.encode(output, |output| append_serialized(output, &batch.keys));
        }
        let (keys, values) = (&output[keys_start..], batch.map_or(&[][..], |batch| batch.values.get_stored_bytes()));
        let fields = [
            (keys_start - start - PREFIX_BYTES) as u32,
            keys.len() as u32,
            crc32fast::hash(keys),
            values.len() as u32,
            crc32fast::hash(values),
        ];
        output[start + 4..start + PREFIX_BYTES].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        let checksum = crc32fast::hash(&output[start + 4..keys_start]);
        output[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
        output.extend_from_slice(values);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Location {
    pub file: FileId,
    pub keys: Block,
    pub values: Block,
}

impl Location {
    pub fn get_end_offset(&self) -> u64 {
        self.values.offset + u64::from(self.values.length)
    }
}

/// A record whose columns are read on demand.
#[derive(Debug)]
pub struct LazyRecord {
    pub positions: Positions,
    pub versions: VersionColumn,
    pub has_system_key: bool,
    /// `None` if the record came from memory, in which case both columns are present.
    pub location: Option<Location>,
    raw_value_bytes: u32,
    totals: Option<KeyTotals>,
    keys: Option<KeyColumn>,
    values: Option<ValueColumn>,
}

impl From<Record> for LazyRecord {
    fn from(Record { positions, batch }: Record) -> Self {
        Self {
            positions,
            versions: batch.versions,
            has_system_key: batch.keys.has_system_key(),
            location: None,
            raw_value_bytes: batch.values.get_raw_length(),
            totals: None,
            keys: Some(batch.keys),
            values: Some(batch.values),
        }
    }
}

impl LazyRecord {
    pub fn load_keys(&mut self, files: &mut FileSet) -> Result<&KeyColumn> {
        if let (None, Some(location)) = (&self.keys, self.location) {
            let bytes = files.read_bytes(location.file, location.keys.offset, location.keys.length as usize)?;
            self.decode_keys(files, location, &bytes)?;
        }
        Ok(self.get_keys())
    }

    pub fn load_values(&mut self, files: &mut FileSet) -> Result<&ValueColumn> {
        if let (None, Some(location)) = (&self.values, self.location) {
            let bytes = files.read_bytes(location.file, location.values.offset, location.values.length as usize)?;
            files.verify_block(location.file, location.values, &bytes)?;
            self.values = Some(ValueColumn::from_parts(self.raw_value_bytes, bytes));
        }
        Ok(self.values.as_ref().expect("a record without a location has its values"))
    }

    pub fn load_record(&mut self, files: &mut FileSet) -> Result<Record> {
        let (keys, values) = (self.load_keys(files)?.clone(), self.load_values(files)?.clone());
        Ok(Record { positions: self.positions.clone(), batch: Batch { versions: self.versions.clone(), keys, values } })
    }

    /// Frees the value column if it can be read again.
    pub fn unload_values(&mut self) {
        if self.location.is_some() {
            self.values = None;
        }
    }

    /// Returns the writes whose position and key satisfy `is_match`. The keys must be loaded.
    pub fn find_entries<'a>(
        &'a self,
        mut is_match: impl FnMut(Position, &[u8]) -> bool + 'a,
    ) -> impl Iterator<Item = (Position, Entry<'a>)> {
        let (mut row_positions, mut entry_positions) = (self.positions.iter(), self.positions.iter());
        let first = self.positions.get_first();
        let is_contiguous = self.positions.get_last() - first + 1 == self.versions.get_write_count() as u64;
        let (mut row_count, mut next_index) = (0, 0);
        let entries = batch::find_entries(&self.versions, self.get_keys(), move |key| {
            row_count += 1;
            is_match(if is_contiguous { first + row_count - 1 } else { row_positions.next().unwrap_or(0) }, key)
        });
        entries.map_while(move |entry| {
            let skipped_count = entry.index - std::mem::replace(&mut next_index, entry.index + 1);
            let position =
                if is_contiguous { first + entry.index as u64 } else { entry_positions.nth(skipped_count)? };
            Some((position, entry))
        })
    }

    /// Reads the keys only if the header has no totals.
    pub fn load_totals(&mut self, files: &mut FileSet) -> Result<KeyTotals> {
        if self.totals.is_none() {
            self.load_keys(files)?;
        }
        Ok(self.get_totals())
    }

    /// Returns the sum of [`get_write_bytes`] over the writes. The keys or the totals must be loaded.
    pub fn get_raw_bytes(&self) -> u64 {
        let overhead_bytes = self.versions.get_write_count() as u64 * get_write_bytes(0, 0);
        self.get_totals().key_bytes + u64::from(self.raw_value_bytes) + overhead_bytes
    }

    fn get_totals(&self) -> KeyTotals {
        self.totals.unwrap_or_else(|| self.get_keys().compute_totals())
    }

    /// Returns about [`Self::get_raw_bytes`], without loading the keys.
    pub fn estimate_raw_bytes(&self) -> u64 {
        let key_bytes = match self.location {
            Some(location) => location.keys.length as usize,
            None => self.get_keys().get_encoded_bytes(),
        };
        key_bytes as u64 + u64::from(self.raw_value_bytes)
    }

    /// Returns the stored size of the key and value columns.
    pub fn get_column_bytes(&self) -> u64 {
        match self.location {
            Some(location) => location.get_end_offset() - location.keys.offset,
            None => self.get_retained_bytes().saturating_sub(FRAME_MEMORY_BYTES) as u64,
        }
    }

    /// Returns the memory of this record with its keys loaded, without values that can be unloaded.
    pub fn get_retained_bytes(&self) -> usize {
        let column_bytes = match self.location {
            Some(location) => location.keys.length as usize,
            None => {
                self.get_keys().get_encoded_bytes() + self.values.as_ref().map_or(0, ValueColumn::get_encoded_bytes)
            }
        };
        FRAME_MEMORY_BYTES + self.versions.get_encoded_bytes() + column_bytes
    }

    fn get_keys(&self) -> &KeyColumn {
        self.keys.as_ref().expect("load_keys precedes the use of the key column")
    }

    fn decode_keys(&mut self, files: &mut FileSet, location: Location, stored: &Bytes) -> Result<()> {
        let bytes = files.decode_block(location.file, location.keys, stored)?;
        self.keys = Some(postcard::from_bytes(&bytes).map_err(|error| files.build_corrupt(location.file, error))?);
        Ok(())
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly every frame is a record")]
pub enum LazyFrame {
    Record(LazyRecord),
    Metadata(Metadata),
}

/// Reads the frames in a range of a log file. It reads small frames many at a time, and only the
/// header of a large one.
pub struct FrameReader {
    file: FileId,
    offset: u64,
    end_offset: u64,
    /// The bytes from `offset` that were already read.
    buffer: Bytes,
    read_ahead_bytes: usize,
}

impl FrameReader {
    pub fn new(file: FileId, range: std::ops::Range<u64>) -> Self {
        Self {
            file,
            offset: range.start,
            end_offset: range.end,
            buffer: Bytes::new(),
            read_ahead_bytes: MIN_READ_BYTES,
        }
    }

    /// Reads the whole range with the first frame, for a caller that needs every column.
    pub fn with_full_read(self) -> Self {
        Self { read_ahead_bytes: usize::MAX, ..self }
    }

    pub fn read_frame(&mut self, files: &mut FileSet) -> Result<Option<LazyFrame>> {
        if self.offset >= self.end_offset {
            return Ok(None);
        }
        self.fill_buffer(files, PREFIX_BYTES)?;
        let fields = self.buffer[..PREFIX_BYTES].as_chunks().0;
        let [checksum, header_length, keys_length, keys_checksum, values_length, values_checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(fields[index]));
        let keys_start = PREFIX_BYTES + header_length as usize;
        let values_start = keys_start + keys_length as usize;
        let frame_length = values_start + values_length as usize;

        self.fill_buffer(files, keys_start)?;
        let header_block = Block { offset: self.offset, length: keys_start as u32, checksum };
        files.verify_block(self.file, header_block, &self.buffer[4..keys_start])?;
        let header = postcard::from_bytes(&self.buffer[PREFIX_BYTES..keys_start]);
        let header = header.map_err(|error| files.build_corrupt(self.file, error))?;
        let totals = if let Header::TotaledRecord(_, totals) = header { Some(totals) } else { None };
        let frame = match header {
            Header::Metadata(metadata) => LazyFrame::Metadata(metadata),
            Header::Record(header) | Header::TotaledRecord(header, _) => {
                let RecordHeader { positions, versions, has_system_key, raw_value_bytes } = header;
                let build_block =
                    |start, length, checksum| Block { offset: self.offset + start as u64, length, checksum };
                let location = Location {
                    file: self.file,
                    keys: build_block(keys_start, keys_length, keys_checksum),
                    values: build_block(values_start, values_length, values_checksum),
                };
                let mut record = LazyRecord {
                    positions,
                    versions,
                    has_system_key,
                    location: Some(location),
                    raw_value_bytes,
                    totals,
                    keys: None,
                    values: None,
                };
                if let Some(keys) = self.buffer.get(keys_start..values_start) {
                    record.decode_keys(files, location, &self.buffer.slice_ref(keys))?;
                }
                if let Some(values) = self.buffer.get(values_start..frame_length) {
                    files.verify_block(self.file, location.values, values)?;
                    record.values = Some(ValueColumn::from_parts(raw_value_bytes, self.buffer.slice_ref(values)));
                }
                LazyFrame::Record(record)
            }
        };
        self.offset += frame_length as u64;
        self.buffer = self.buffer.slice(frame_length.min(self.buffer.len())..);
        let is_small = frame_length < MIN_READ_BYTES && !matches!(frame, LazyFrame::Metadata(_));
        self.read_ahead_bytes = if is_small {
            (self.read_ahead_bytes.saturating_add(4 * frame_length)).min(SMALL_FRAME_READ_BYTES)
        } else {
            MIN_READ_BYTES
        };
        Ok(Some(frame))
    }

    /// Reads the remaining records.
    pub fn read_records(mut self, files: &mut FileSet) -> Result<Vec<LazyRecord>> {
        let mut records = Vec::new();
        while let Some(frame) = self.read_frame(files)? {
            if let LazyFrame::Record(record) = frame {
                records.push(record);
            }
        }
        Ok(records)
    }

    fn fill_buffer(&mut self, files: &mut FileSet, min_bytes: usize) -> Result<()> {
        let remaining_bytes = (self.end_offset - self.offset) as usize;
        if min_bytes > remaining_bytes {
            return Err(files.build_corrupt(self.file, format_args!("the frame at offset {} is too long", self.offset)));
        }
        if self.buffer.len() < min_bytes {
            let length = self.read_ahead_bytes.clamp(min_bytes, remaining_bytes);
            self.buffer = files.read_bytes(self.file, self.offset, length)?;
        }
        Ok(())
    }
}
