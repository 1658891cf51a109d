//! Rewrites adjacent segments as one, without their superseded writes.
//!
//! Liveness comes from the index's bitmap, never from the writes that the segments still hold, so
//! dropping a write cannot revive one that it superseded.

use homestate_core::{
    Position,
    batch::BatchBuilder,
    record::{Positions, Record},
};
use roaring::RoaringTreemap;

use crate::{
    Result, StorageOptions,
    format::{
        compression::Compression,
        file::{FileKind, FileSet, FileWriter},
        frame::{Frame, FrameReader},
        manifest::Segment,
    },
};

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
        buffer: Vec::new(),
    };
    let mut last_dropped_position = 0;
    for segment in segments {
        for span_index in 0..segment.spans.len() {
            let reader = FrameReader::new(segment.file.id, segment.get_span_range(span_index)).with_full_read();
            for mut lazy_record in reader.read_records(files)? {
                let positions = &lazy_record.positions;
                let live_count = positions.iter().filter(|position| live_positions.contains(*position)).count();
                if live_count == 0 {
                    last_dropped_position = positions.get_last();
                    continue;
                }
                let is_large = lazy_record.get_raw_bytes() >= options.record_bytes as u64 / 2;
                let record = lazy_record.load_record(files)?;
                if is_large && live_count == record.batch.get_write_count() {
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
    }
    writer.flush_builder()?;
    let live_bytes = segments.iter().map(|segment| segment.live_bytes).sum();
    let segment = Segment { file: writer.output.finish()?, raw_bytes: live_bytes, live_bytes, ..writer.segment };
    Ok(Compaction { segment: (segment.record_count > 0).then_some(segment), last_dropped_position })
}

struct SegmentWriter {
    output: FileWriter,
    key_compression: Compression,
    segment: Segment,
    builder: BatchBuilder,
    /// The positions of the writes in `builder`.
    positions: Vec<Position>,
    buffer: Vec<u8>,
}

impl SegmentWriter {
    fn flush_builder(&mut self) -> Result<()> {
        let Some(positions) = Positions::from_sorted(&self.positions) else { return Ok(()) };
        self.positions.clear();
        let batch = std::mem::take(&mut self.builder).finish();
        self.write_record(Record { positions, batch })
    }

    fn write_record(&mut self, record: Record) -> Result<()> {
        let last_position = record.positions.get_last();
        self.buffer.clear();
        Frame::Record(record).encode(&mut self.buffer, self.key_compression);
        self.output.write_bytes(&self.buffer)?;
        self.segment.push_record(last_position, self.output.get_extent().length);
        Ok(())
    }
}
