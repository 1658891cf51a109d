//! The frames of a log file.
//!
//! A frame is a fixed prefix, a header, the key column and the value column. Each of the three has
//! its own checksum, so that a reader can verify one without reading the next. Zeros may follow an uncompressed
//! key column, and count as part of it.

use bytes::Bytes;
use homestate_core::{Position, knowledge::Epoch, log::ActorEntry, record::Record};
use homestate_fs::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use super::{append_serialized, compression::Compression, summary::Summary};

/// Six integers: the checksum of the rest of the prefix and the header, the header's length, and
/// the length and checksum of each column.
pub const PREFIX_BYTES: usize = 24;
/// The approximate memory of a decoded frame, apart from its columns.
pub const FRAME_MEMORY_BYTES: usize = 512;
const MIN_COMPRESSED_ACTORS: usize = 12;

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
pub enum Header<P, V, M> {
    Record(RecordHeader<P, V>),
    Metadata(M),
    /// Since version 2 of the catalog.
    SummarizedRecord(RecordHeader<P, V>, Summary),
    /// A [`RecordHeader`] in the form of [`Compression::encode`]. In old records nearly every write has an actor of its own.
    CompressedRecord(Bytes),
}

#[derive(Serialize, Deserialize)]
pub struct RecordHeader<P, V> {
    pub positions: P,
    pub versions: V,
    pub has_system_key: bool,
    pub raw_value_bytes: u32,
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

    /// With `padded_offset`, the frame's offset in its file, a record ends at a multiple of [`PAGE_BYTES`].
    pub fn encode_for_tail(&self, output: &mut Vec<u8>, padded_offset: Option<u64>) {
        let summary = if let Self::Record(record) = self { Summary::compute(record) } else { None };
        self.encode_padded(output, summary, Compression::Disabled, padded_offset);
    }

    pub fn encode(&self, output: &mut Vec<u8>, summary: Option<Summary>, key_compression: Compression) {
        self.encode_padded(output, summary, key_compression, None);
    }

    fn encode_padded(
        &self,
        output: &mut Vec<u8>,
        summary: Option<Summary>,
        key_compression: Compression,
        padded_offset: Option<u64>,
    ) {
        let (header, batch) = match self {
            Self::Record(Record { positions, batch }) => {
                let (has_system_key, raw_value_bytes) = (batch.keys.has_system_key(), batch.values.get_raw_length());
                let header = RecordHeader { positions, versions: &batch.versions, has_system_key, raw_value_bytes };
                match summary {
                    Some(summary) => (Header::SummarizedRecord(header, summary), Some(batch)),
                    None if key_compression == Compression::Enabled
                        && batch.versions.get_actors().len() >= MIN_COMPRESSED_ACTORS =>
                    {
                        let mut stored = Vec::new();
                        key_compression.encode(&mut stored, |output| append_serialized(output, &header));
                        (Header::CompressedRecord(stored.into()), Some(batch))
                    }
                    None => (Header::Record(header), Some(batch)),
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
            if let Some(offset) = padded_offset {
                let end_offset = offset + (output.len() - start + batch.values.get_stored_bytes().len()) as u64;
                output.resize(output.len() + end_offset.wrapping_neg() as usize % PAGE_BYTES, 0);
            }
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
