//! Reads the frames of a log file.

use std::ops::Range;

use bytes::Bytes;
use homestate_fs::MIN_DIRECT_BYTES;

use super::{
    compression::decode_stored,
    file::{Block, FileId, FileSet},
    frame::{Header, Metadata, PREFIX_BYTES},
    lazy_record::{LazyRecord, Location},
};
use crate::Result;

const MIN_READ_BYTES: usize = 4 << 10;
/// Small frames were written through the page cache, and are read through it.
const SMALL_FRAME_READ_BYTES: usize = MIN_DIRECT_BYTES - 1;
const FULL_READ_BYTES: usize = 1 << 20;
/// A pass with fewer reads is not prefetched.
const MIN_PREFETCH_READ_COUNT: u64 = 16;
/// Nor is one that advances further with each read: reading this much costs about as much as one more request.
const MAX_PREFETCH_BYTES_PER_READ: u64 = 48 << 10;
/// Bounds what a sync of the WAL may wait for in the disk's queue.
const PREFETCH_BYTES: u64 = 1 << 20;

/// Decides what to prefetch for a pass over frames whose offsets are unknown. Each offset follows from the previous
/// header, so a cold tail would otherwise wait for the disk up to a thousand times in sequence.
struct Prefetcher {
    start_offset: u64,
    read_count: u64,
    prefetched_offset: u64,
}

impl Prefetcher {
    /// Returns what to prefetch before a read at the start of `remaining`.
    fn record_read(&mut self, remaining: Range<u64>) -> Option<Range<u64>> {
        self.read_count += 1;
        let is_dense = self.read_count >= MIN_PREFETCH_READ_COUNT
            && remaining.start - self.start_offset <= self.read_count * MAX_PREFETCH_BYTES_PER_READ;
        let range = self.prefetched_offset.max(remaining.start)..remaining.end.min(remaining.start + PREFETCH_BYTES);
        let is_due = is_dense && !range.is_empty() && range.start < remaining.start + PREFETCH_BYTES / 2;
        is_due.then_some(range).inspect(|range| self.prefetched_offset = range.end)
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
    is_full_read: bool,
    prefetcher: Option<Prefetcher>,
}

impl FrameReader {
    pub fn new(file: FileId, range: Range<u64>) -> Self {
        Self {
            file,
            offset: range.start,
            end_offset: range.end,
            buffer: Bytes::new(),
            read_ahead_bytes: MIN_READ_BYTES,
            is_full_read: false,
            prefetcher: None,
        }
    }

    /// Prefetches the rest of the range if its frames turn out to be many.
    pub fn with_prefetch(self) -> Self {
        Self { prefetcher: Some(Prefetcher { start_offset: self.offset, read_count: 0, prefetched_offset: 0 }), ..self }
    }

    /// Reads every frame whole, in large steps.
    pub fn with_full_read(self) -> Self {
        Self { read_ahead_bytes: FULL_READ_BYTES, is_full_read: true, ..self }
    }

    pub fn read_frame(&mut self, files: &mut FileSet) -> Result<Option<LazyFrame>> {
        let Some((mut frame, bytes)) = self.read_stored_frame(files)? else { return Ok(None) };
        if let LazyFrame::Record(record) = &mut frame {
            record.decode_frame(files, &bytes)?;
        }
        Ok(Some(frame))
    }

    /// Returns a frame whose columns are neither decoded nor verified, and as many of its bytes as were read.
    pub fn read_stored_frame(&mut self, files: &mut FileSet) -> Result<Option<(LazyFrame, Bytes)>> {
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
        let build_block = |start, length, checksum| Block { offset: self.offset + start as u64, length, checksum };
        let location = Location {
            file: self.file,
            offset: self.offset,
            keys: build_block(keys_start, keys_length, keys_checksum),
            values: build_block(values_start, values_length, values_checksum),
        };
        let frame = match header.map_err(|error| files.build_corrupt(self.file, error))? {
            Header::Metadata(metadata) => LazyFrame::Metadata(metadata),
            Header::Record(header) => LazyFrame::Record(LazyRecord::from_header(header, None, location)),
            Header::CompressedRecord(stored) => {
                let header = decode_stored(&stored).and_then(|bytes| postcard::from_bytes(&bytes).ok());
                let header =
                    header.ok_or_else(|| files.build_corrupt(self.file, "a record's header does not decode"))?;
                LazyFrame::Record(LazyRecord::from_header(header, None, location))
            }
            Header::SummarizedRecord(header, summary) => {
                LazyFrame::Record(LazyRecord::from_header(header, Some(summary), location))
            }
        };
        if self.is_full_read {
            self.fill_buffer(files, frame_length)?;
        } else if frame_length < MIN_READ_BYTES && !matches!(frame, LazyFrame::Metadata(_)) {
            self.read_ahead_bytes = (self.read_ahead_bytes + 4 * frame_length).min(SMALL_FRAME_READ_BYTES);
        } else {
            self.read_ahead_bytes = MIN_READ_BYTES;
        }
        self.offset += frame_length as u64;
        Ok(Some((frame, self.buffer.split_to(frame_length.min(self.buffer.len())))))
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
            if let Some(range) =
                self.prefetcher.as_mut().and_then(|prefetcher| prefetcher.record_read(self.offset..self.end_offset))
            {
                files.read_ahead(self.file, range)?;
            }
            let length = self.read_ahead_bytes.clamp(min_bytes, remaining_bytes);
            self.buffer = files.read_bytes(self.file, self.offset, length)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_prefetched_kib(frame_kib: usize, end_kib: u64) -> Vec<Range<u64>> {
        let mut prefetcher = Prefetcher { start_offset: 0, read_count: 0, prefetched_offset: 0 };
        let ranges = (0..end_kib).step_by(frame_kib).filter_map(|kib| prefetcher.record_read(kib << 10..end_kib << 10));
        ranges.map(|range| range.start >> 10..range.end >> 10).collect()
    }

    #[test]
    fn only_a_long_dense_pass_is_prefetched_and_each_byte_once() {
        assert_eq!(list_prefetched_kib(8, 2000), [120..1144, 1144..1664, 1664..2000]);
        assert_eq!(list_prefetched_kib(8, 120), []);
        assert_eq!(list_prefetched_kib(150, 8000), []);
    }
}
