//! Rewrites adjacent segments as one, without their superseded writes.
//!
//! Liveness comes from the index's bitmap, never from the writes that the segments still hold, so
//! dropping a write cannot revive one that it superseded.
//!
//! Compressing is most of the cost. So the output's records are small, and one that has lost no write is copied as it
//! is stored, with its checksums.

use homestate_core::{
    Position,
    batch::BatchBuilder,
    record::{Positions, Record},
};
use roaring::RoaringTreemap;

use crate::{
    Result, StorageOptions,
    format::{
        FILE_HEADER_BYTES,
        compression::Compression,
        file::{FileKind, FileSet, FileWriter},
        frame::Frame,
        frame_reader::{FrameReader, LazyFrame},
        manifest::Segment,
    },
};

/// A rank scans the bitmap from its start, which costs as much as this many lookups.
const MAX_PROBED_POSITIONS: u64 = 64;

pub struct Compaction {
    /// `None` if no write is live.
    pub segment: Option<Segment>,
    /// The highest dropped position, or 0.
    pub last_dropped_position: Position,
}

pub fn compact_segments(
    files: &mut FileSet,
    segments: &[Segment],
    live_positions: &RoaringTreemap,
    options: &StorageOptions,
    key_compression: Compression,
) -> Result<Compaction> {
    let output = FileWriter::create(files.get_directory(), FileKind::Log)?;
    let mut writer = SegmentWriter {
        segment: Segment::new(output.get_extent()),
        output,
        key_compression,
        builder: BatchBuilder::default(),
        positions: Vec::new(),
    };
    let mut last_dropped_position = 0;
    for segment in segments {
        let mut reader = FrameReader::new(segment.file.id, FILE_HEADER_BYTES..segment.file.length).with_full_read();
        while let Some((frame, stored_bytes)) = reader.read_stored_frame(files)? {
            let LazyFrame::Record(mut lazy_record) = frame else { continue };
            let last_position = lazy_record.positions.get_last();
            let live_count = count_live_positions(&lazy_record.positions, live_positions);
            if live_count == 0 {
                last_dropped_position = last_position;
                continue;
            }
            let is_retained = live_count == lazy_record.versions.get_write_count() as u64
                && lazy_record.estimate_raw_bytes() >= options.record_bytes as u64 / 2;
            if is_retained && lazy_record.is_compacted(&stored_bytes) {
                writer.flush_builder()?;
                writer.write_frame(&stored_bytes, last_position)?;
                continue;
            }
            lazy_record.decode_frame(files, &stored_bytes)?;
            let record = lazy_record.load_record(files)?;
            if is_retained {
                writer.flush_builder()?;
                writer.write_record(record)?;
                continue;
            }
            let mut write_result = Ok(());
            let visit_result = record.visit_writes(|position, entry, value| {
                if live_positions.contains(position) {
                    writer.builder.push(&entry.header, value);
                    writer.positions.push(position);
                } else {
                    last_dropped_position = position;
                }
                if entry.header.ends_transaction {
                    writer.builder.end_transaction();
                    if writer.builder.get_raw_bytes() >= options.record_bytes && write_result.is_ok() {
                        write_result = writer.flush_builder();
                    }
                }
                Ok::<_, homestate_core::Error>(())
            });
            visit_result.map_err(|error| files.build_corrupt(segment.file.id, error))?;
            write_result?;
        }
    }
    writer.flush_builder()?;
    let live_bytes = segments.iter().map(|segment| segment.live_bytes).sum();
    let segment = Segment { file: writer.output.finish()?, raw_bytes: live_bytes, live_bytes, ..writer.segment };
    Ok(Compaction { segment: (segment.record_count > 0).then_some(segment), last_dropped_position })
}

fn count_live_positions(positions: &Positions, live_positions: &RoaringTreemap) -> u64 {
    let (first, last) = (positions.get_first(), positions.get_last());
    if last - first < MAX_PROBED_POSITIONS {
        positions.iter().filter(|position| live_positions.contains(*position)).count() as u64
    } else {
        live_positions.rank(last) - live_positions.rank(first - 1)
    }
}

struct SegmentWriter {
    output: FileWriter,
    key_compression: Compression,
    segment: Segment,
    builder: BatchBuilder,
    /// The positions of the writes in `builder`.
    positions: Vec<Position>,
}

impl SegmentWriter {
    fn flush_builder(&mut self) -> Result<()> {
        let Some(positions) = Positions::from_sorted(&self.positions) else { return Ok(()) };
        self.positions.clear();
        let batch = std::mem::take(&mut self.builder).finish();
        self.write_record(Record { positions, batch })
    }

    fn write_record(&mut self, record: Record) -> Result<()> {
        let (last_position, mut bytes) =
            (record.positions.get_last(), Vec::with_capacity(record.batch.get_encoded_bytes()));
        Frame::Record(record).encode(&mut bytes, None, self.key_compression);
        self.write_frame(&bytes, last_position)
    }

    fn write_frame(&mut self, bytes: &[u8], last_position: Position) -> Result<()> {
        self.output.write_bytes(bytes)?;
        self.segment.push_record(last_position, self.output.get_extent().length);
        Ok(())
    }
}
