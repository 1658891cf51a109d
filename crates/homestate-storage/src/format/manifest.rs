//! The manifest: the indexed part of one household's log.

use std::ops::Range;

use homestate_core::{Position, knowledge::EpochHistory};
use homestate_fs::Location;
use serde::{Deserialize, Serialize};

use super::{
    FILE_HEADER_BYTES, decode_document, decode_versioned_document, encode_versioned_document,
    file::{Block, FileExtent, FileId, FileKind, FileSet},
    tombstone_ages::TombstoneAges,
};
use crate::{Result, StorageError, error::PathContext};

const FORMAT_VERSION: u32 = 2;
/// A reader that starts in the middle of a segment decodes at most about this much before its record.
pub const SPAN_BYTES: u64 = 32 << 10;
/// The approximate size of a write's version, lengths and detail.
const WRITE_OVERHEAD_BYTES: u64 = 12;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub epochs: EpochHistory,
    pub compaction_horizon: Position,
    /// In position order. None is empty.
    pub segments: Vec<Segment>,
    /// Oldest first. A key's entry in a later run replaces its entry in an earlier one.
    pub runs: Vec<Run>,
    /// The items that are not absent.
    pub item_count: u64,
    /// The live deletes of absent items.
    pub tombstone_count: u64,
    /// Stored after the other fields, which are those of format version 1.
    #[serde(skip)]
    pub tombstone_ages: TombstoneAges,
    #[serde(skip)]
    pub deferred: Deferred,
}

/// The end of a manifest whose user keys are not indexed. Its runs have only actors and system keys. No count of live
/// bytes, items or tombstones reflects its writes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Deferred {
    pub segment_count: usize,
    pub run_count: usize,
    pub write_count: u64,
    pub delete_count: u64,
    /// The sum and the maximum of [`get_write_bytes`].
    pub raw_bytes: u64,
    pub max_write_bytes: u64,
    /// An estimate of that sum for the writes that these supersede.
    pub superseded_bytes: u64,
}

impl Manifest {
    pub fn read(files: &mut FileSet, extent: Option<FileExtent>) -> Result<Self> {
        let Some(extent) = extent else { return Ok(Self::default()) };
        let path = extent.id.get_path(files.get_directory());
        let bytes = if files.page_caching == super::file::PageCaching::Never {
            path.read_file_uncached()
        } else {
            path.read_file()
        };
        let bytes = bytes.with_committed_path(&path)?;
        match decode_versioned_document(FORMAT_VERSION, &path, &bytes) {
            Err(StorageError::UnsupportedVersion { version: 1, .. }) => decode_document(&path, &bytes),
            result => result.map(|(manifest, tombstone_ages, deferred)| Self { tombstone_ages, deferred, ..manifest }),
        }
    }

    pub fn write(&self, directory: &Location) -> Result<FileExtent> {
        let id = FileId::generate(directory, FileKind::Manifest);
        let bytes = encode_versioned_document(FORMAT_VERSION, &(self, &self.tombstone_ages, self.deferred));
        let path = id.get_path(directory);
        path.write_file(&bytes).with_path(&path)?;
        Ok(FileExtent { id, length: bytes.len() as u64 })
    }

    pub fn iter_files(&self) -> impl Iterator<Item = FileExtent> + '_ {
        self.segments.iter().map(|segment| segment.file).chain(self.runs.iter().map(|run| run.file))
    }

    /// Returns the segments whose user keys are indexed, and the deferred ones.
    pub fn split_segments(&self) -> (&[Segment], &[Segment]) {
        self.segments.split_at(self.segments.len() - self.deferred.segment_count)
    }

    /// Returns the runs that have user keys and live positions.
    pub fn get_complete_runs(&self) -> &[Run] {
        &self.runs[..self.runs.len() - self.deferred.run_count]
    }

    /// Returns the index of the first segment that has a position of at least `position`.
    pub fn find_segment(&self, position: Position) -> usize {
        self.segments.partition_point(|segment| segment.get_last_position() < position)
    }

    /// Returns the segment and span indexes of the first record that reaches `position`.
    pub fn find_span(&self, position: Position) -> Option<(usize, usize)> {
        let segment_index = self.find_segment(position);
        let spans = &self.segments.get(segment_index)?.spans;
        Some((segment_index, spans.partition_point(|span| span.last_position < position)))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.segments.iter().map(|segment| size_of::<Segment>() + size_of_val(&segment.spans[..])).sum()
    }
}

/// An immutable log file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub file: FileExtent,
    pub spans: Vec<Span>,
    pub record_count: u64,
    /// The sum of [`get_write_bytes`] over all writes.
    pub raw_bytes: u64,
    /// The sum of [`get_write_bytes`] over the writes that are live in the index.
    pub live_bytes: u64,
}

/// Consecutive frames that are read together. It starts where the previous span ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub last_position: Position,
    pub end_offset: u64,
}

/// Returns the uncompressed size of a write, as compaction counts it.
pub fn get_write_bytes(key_length: usize, value_length: usize) -> u64 {
    (key_length + value_length) as u64 + WRITE_OVERHEAD_BYTES
}

impl Segment {
    pub fn new(file: FileExtent) -> Self {
        Self { file, spans: Vec::new(), record_count: 0, raw_bytes: 0, live_bytes: 0 }
    }

    pub fn push_record(&mut self, last_position: Position, end_offset: u64) {
        self.record_count += 1;
        if let Some(last_index) = self.spans.len().checked_sub(1) {
            let range = self.get_span_range(last_index);
            if end_offset - range.start <= SPAN_BYTES {
                self.spans.pop();
            }
        }
        self.spans.push(Span { last_position, end_offset });
    }

    pub fn get_last_position(&self) -> Position {
        self.spans.last().map_or(0, |span| span.last_position)
    }

    pub fn get_span_range(&self, span_index: usize) -> Range<u64> {
        let start = span_index.checked_sub(1).map_or(FILE_HEADER_BYTES, |previous| self.spans[previous].end_offset);
        start..self.spans[span_index].end_offset
    }

    pub fn get_superseded_share(&self) -> f64 {
        1.0 - self.live_bytes as f64 / self.raw_bytes as f64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Actors,
    SystemKeys,
    UserKeys,
}

impl TableKind {
    pub fn for_key(key: &str) -> Self {
        if homestate_core::system::is_system_key(key) { Self::SystemKeys } else { Self::UserKeys }
    }
}

/// An index file: the keys and actors that changed in a range of positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub file: FileExtent,
    pub last_position: Position,
    pub entry_count: u64,
    /// The root of each [`TableKind`].
    pub tables: [Option<Block>; 3],
    /// The actors that the key entries refer to by index, 8 bytes each.
    pub actor_dictionary: Block,
    /// The bitmap of the whole household's live positions at `last_position`. A deferred run instead has the key filter
    /// of each record in its range.
    pub summary: Block,
    /// The tombstones that could be purged at `last_position`, oldest first, if any.
    pub purgeable_tombstones: Option<Block>,
}
