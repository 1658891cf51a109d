//! The read cache of one household: its manifest, its tail and recently read segment spans.

use std::ops::Range;

use homestate_core::{
    ActorId, Cursor, DeviceId, Position, Version,
    knowledge::EpochHistory,
    log::{ActorEntry, LiveWrite},
    record::Record,
};
use homestate_fs::{Location, PAGE_BYTES};
use rustc_hash::FxHashMap;

use super::{
    OmittedValue, decoded_records::DecodedRecords, overlay::Overlay, read_ahead::ReadAhead, record_parts::RecordParts,
};
use crate::{
    Result,
    format::{
        FILE_HEADER_BYTES,
        catalog::LogState,
        file::{FileExtent, FileSet},
        frame::Frame,
        frame_reader::{FrameReader, LazyFrame},
        lazy_record::LazyRecord,
        manifest::{Manifest, SPAN_BYTES},
    },
    index::{actors::ActorTable, versions::Payload},
};

/// Above this size, whatever a household has cached apart from its tail's keys is dropped.
const MAX_TRANSIENT_BYTES: usize = 4 << 20;
/// A reader that passes over consecutive spans reads about this much at once.
const SEQUENTIAL_READ_BYTES: u64 = 256 << 10;
/// A scan of the keys of large records requests this many from the disk at once.
const PREFETCHED_SPAN_COUNT: usize = 32;
const RECENT_RECORD_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Columns {
    Keys,
    All,
}

/// The part of a cache that lasts for one reader.
#[derive(Default)]
pub(super) struct ReaderState {
    /// A read of a user item with more bytes of values fails.
    pub max_item_bytes: Option<usize>,
    /// If present, such a read returns empty values instead, and lists them here.
    pub omitted_values: Option<FxHashMap<Version, OmittedValue>>,
    pub user_lookup_count: usize,
    pub decoded_records: DecodedRecords,
    /// See [`LogCache::find_record_or_part`].
    pub splits_records: bool,
    /// The writes that scans have found, each with its device and time, by which a refusal names their authors.
    pub scanned_origins: Vec<(Position, DeviceId, i64)>,
}

pub struct LogCache {
    pub files: FileSet,
    pub manifest_file: Option<FileExtent>,
    pub manifest: Manifest,
    pub head: Cursor,
    /// Includes the tail, as does `compaction_horizon`.
    pub epochs: EpochHistory,
    pub compaction_horizon: Position,

    pub tail: Vec<LazyRecord>,
    /// The actor table's entries that are newer than the index.
    pub tail_actors: FxHashMap<ActorId, ActorEntry>,
    /// The frames that `tail` reflects, whether they came from a file or from memory.
    pub tail_frame_count: u64,
    pub(super) tail_bytes: usize,
    /// The uncompressed size of `tail`.
    pub(super) tail_raw_bytes: u64,
    /// How far the tail files were read: file index, offset, and frames before it.
    tail_read_cursor: (usize, u64, u64),

    /// Whether a user key was read, and whether any were deferred then. The reader resets it.
    pub(super) user_key_read: Option<bool>,
    pub(super) reader_state: ReaderState,
    pub(super) read_ahead: ReadAhead,
    pub(super) record_parts: RecordParts,
    pub(super) system_overlay: Overlay,
    pub(super) user_overlay: Overlay,
    pub(super) purgeable_tombstones: Option<Vec<LiveWrite>>,
    pub(super) payloads: FxHashMap<Position, Payload>,
    /// The memory of `payloads` and `spans` beyond the bytes read from files.
    pub(super) decoded_bytes: usize,
    pub(super) spans: FxHashMap<(usize, usize), Vec<LazyRecord>>,
    /// The segment and span indexes that follow the last spans that were read.
    next_span: Option<(usize, usize)>,
    /// The segment and span indexes of the last prefetch.
    prefetched_spans: (usize, Range<usize>),
}

impl LogCache {
    /// Reads the manifest of `log` and the frame headers of its tail.
    pub fn load(directory: Location, log: &LogState) -> Result<Self> {
        let mut files = FileSet::new(directory);
        let manifest = Manifest::read(&mut files, log.manifest)?;
        let mut cache = Self {
            files,
            manifest_file: log.manifest,
            head: log.head,
            epochs: manifest.epochs.clone(),
            compaction_horizon: manifest.compaction_horizon,
            manifest,
            tail: Vec::new(),
            tail_actors: FxHashMap::default(),
            tail_frame_count: 0,
            tail_bytes: 0,
            tail_raw_bytes: 0,
            tail_read_cursor: (0, FILE_HEADER_BYTES, 0),
            user_key_read: None,
            reader_state: ReaderState::default(),
            read_ahead: ReadAhead::default(),
            record_parts: RecordParts::default(),
            system_overlay: Overlay::default(),
            user_overlay: Overlay::default(),
            purgeable_tombstones: None,
            payloads: FxHashMap::default(),
            decoded_bytes: 0,
            spans: FxHashMap::default(),
            next_span: None,
            prefetched_spans: (0, 0..0),
        };
        cache.read_tail(log)?;
        Ok(cache)
    }

    /// Adds the frames of `log`, which has the same manifest, that this cache does not have.
    pub fn read_tail(&mut self, log: &LogState) -> Result<()> {
        let (first_file_index, first_offset, mut frame_count) = self.tail_read_cursor;
        for (file_index, tail) in log.tail.iter().enumerate().skip(first_file_index) {
            let offset = if file_index == first_file_index { first_offset } else { FILE_HEADER_BYTES };
            let mut reader = FrameReader::new(tail.file.id, offset..tail.file.length).with_prefetch();
            while let Some(frame) = reader.read_frame(&mut self.files)? {
                frame_count += 1;
                if frame_count > self.tail_frame_count {
                    self.push_lazy_frame(frame);
                }
            }
            self.tail_read_cursor = (file_index, tail.file.length.max(FILE_HEADER_BYTES), frame_count);
        }
        Ok(())
    }

    pub fn push_frame(&mut self, frame: Frame) {
        self.push_lazy_frame(match frame {
            Frame::Record(record) => LazyFrame::Record(record.into()),
            Frame::Metadata(metadata) => LazyFrame::Metadata(metadata),
        });
    }

    fn push_lazy_frame(&mut self, frame: LazyFrame) {
        self.tail_frame_count += 1;
        match frame {
            LazyFrame::Record(record) => {
                let position = record.positions.get_last();
                for range in record.versions.get_actors() {
                    let (actor, device, sequence) = (range.actor, range.device, range.last_sequence);
                    self.tail_actors.insert(actor, ActorEntry { actor, device, sequence, position });
                }
                self.tail_bytes += record.get_retained_bytes();
                self.tail_raw_bytes += record.estimate_raw_bytes();
                self.tail.push(record);
            }
            LazyFrame::Metadata(metadata) => {
                metadata.epochs.into_iter().for_each(|epoch| self.epochs.push(epoch));
                self.tail_actors.extend(metadata.actors.into_iter().map(|entry| (entry.actor, entry)));
                self.compaction_horizon = self.compaction_horizon.max(metadata.compaction_horizon);
            }
        }
    }

    /// Returns the approximate memory in bytes, and the number of open descriptors.
    pub fn get_usage(&self) -> (usize, usize) {
        let (read_ahead_bytes, read_ahead_descriptor_count) = self.read_ahead.get_usage();
        let bytes = size_of::<Self>()
            + self.manifest.get_memory_bytes()
            + self.tail_bytes
            + self.system_overlay.get_memory_bytes()
            + self.user_overlay.get_memory_bytes()
            + self.files.get_read_bytes()
            + read_ahead_bytes
            + self.record_parts.memory_bytes
            + self.decoded_bytes;
        (bytes, self.files.get_descriptor_count() + read_ahead_descriptor_count)
    }

    /// Bounds the memory of a reader that passes over a whole household.
    pub fn trim_transient(&mut self) {
        if self.files.get_read_bytes() + self.decoded_bytes > MAX_TRANSIENT_BYTES {
            self.files.clear_cache();
            (self.spans, self.payloads, self.decoded_bytes) = Default::default();
            self.tail.iter_mut().for_each(LazyRecord::unload_values);
        }
    }

    /// Returns the first record that has a position of at least `position`. If it is not in
    /// memory, `columns` decides how much of it is read at once.
    pub fn find_record(
        &mut self,
        position: Position,
        columns: Columns,
    ) -> Result<Option<(&mut LazyRecord, &mut FileSet)>> {
        let records = match self.manifest.find_span(position) {
            None => &mut self.tail,
            Some((segment_index, span_index)) => {
                if !self.spans.contains_key(&(segment_index, span_index)) {
                    self.load_spans(segment_index, span_index, columns)?;
                }
                self.spans.entry((segment_index, span_index)).or_default()
            }
        };
        let index = count_records_before(records, position);
        Ok(records.get_mut(index).map(|record| (record, &mut self.files)))
    }

    /// Loads one span or, if it follows the previous ones, several.
    fn load_spans(&mut self, segment_index: usize, first_index: usize, columns: Columns) -> Result<()> {
        self.trim_transient();
        let segment = &self.manifest.segments[segment_index];
        let first_range = segment.get_span_range(first_index);
        // Only a span of one large record has enough values to be worth skipping.
        let is_full = columns == Columns::All || first_range.end - first_range.start <= 2 * SPAN_BYTES;
        let is_sequential = is_full && self.next_span == Some((segment_index, first_index));
        let max_offset = first_range.start + if is_sequential { SEQUENTIAL_READ_BYTES } else { 0 };
        let end_index = segment.spans.partition_point(|span| span.end_offset <= max_offset).max(first_index + 1);
        let reader = FrameReader::new(segment.file.id, first_range.start..segment.spans[end_index - 1].end_offset);
        let records = if is_full { reader.with_full_read() } else { reader }.read_records(&mut self.files)?;
        if !is_full && self.next_span == Some((segment_index, first_index)) {
            self.prefetch_key_columns(segment_index, end_index, &records)?;
        }
        let segment = &self.manifest.segments[segment_index];
        self.decoded_bytes += records.iter().map(LazyRecord::get_retained_bytes).sum::<usize>();
        let mut records = records.into_iter().peekable();
        for (span, span_index) in segment.spans[first_index..end_index].iter().zip(first_index..) {
            let is_within = |record: &LazyRecord| record.positions.get_last() <= span.last_position;
            self.spans.insert((segment_index, span_index), std::iter::from_fn(|| records.next_if(is_within)).collect());
        }
        self.next_span = Some((segment_index, end_index));
        Ok(())
    }

    /// Starts to read the headers and keys of some spans from `first_index` on, unless that was just done. They are
    /// assumed to take about the same share of each span as in the preceding `records`.
    fn prefetch_key_columns(&mut self, segment_index: usize, first_index: usize, records: &[LazyRecord]) -> Result<()> {
        let segment = &self.manifest.segments[segment_index];
        let is_prefetched = self.prefetched_spans.0 == segment_index && self.prefetched_spans.1.contains(&first_index);
        let Some(location) = records.first().and_then(|record| record.location).filter(|_| !is_prefetched) else {
            return Ok(());
        };
        let key_share =
            (location.values.offset - location.offset) as f64 / (location.get_end_offset() - location.offset) as f64;
        let indexes = first_index..segment.spans.len().min(first_index + PREFETCHED_SPAN_COUNT);
        let ranges = indexes.clone().map(|index| {
            let Range { start, end } = segment.get_span_range(index);
            (segment.file.id, start..end.min(start + ((end - start) as f64 * key_share) as u64 + PAGE_BYTES as u64))
        });
        self.prefetched_spans = (segment_index, indexes);
        self.files.prefetch_ranges(&Vec::from_iter(ranges))
    }

    /// Calls `visit` with each record that has a position greater than `after`, until it returns
    /// `false`.
    pub fn visit_records(
        &mut self,
        mut after: Position,
        columns: Columns,
        mut visit: impl FnMut(&mut LazyRecord, &mut FileSet) -> Result<bool>,
    ) -> Result<()> {
        while self.manifest.segments.last().is_some_and(|segment| segment.get_last_position() > after) {
            let Some((record, files)) = self.find_record(after + 1, columns)? else { break };
            after = record.positions.get_last();
            if !visit(record, files)? {
                return Ok(());
            }
        }
        let first_index = self.find_tail_index(after);
        for record in &mut self.tail[first_index..] {
            if !visit(record, &mut self.files)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns the records after `after`, up to the first that reaches `max_bytes`.
    pub fn read_records(&mut self, after: Position, max_bytes: usize) -> Result<Vec<Record>> {
        // A live push is one record.
        let (mut records, mut byte_count) = (Vec::with_capacity(1), 0);
        self.visit_records(after, Columns::All, |record, files| {
            let record = record.load_record(files)?;
            byte_count += record.batch.get_encoded_bytes();
            records.push(record);
            Ok(byte_count < max_bytes)
        })?;
        Ok(records)
    }

    /// Returns the index of the first tail record that has a position greater than `after`.
    pub fn find_tail_index(&self, after: Position) -> usize {
        count_records_before(&self.tail, after.saturating_add(1))
    }

    pub fn load_tail_keys(&mut self) -> Result<()> {
        self.files.prefetch_ranges(&Vec::from_iter(self.tail.iter().filter_map(LazyRecord::locate_unloaded_keys)))?;
        self.tail.iter_mut().try_for_each(|record| record.load_keys(&mut self.files).map(drop))
    }

    pub fn find_actor(&mut self, actor: ActorId) -> Result<Option<ActorEntry>> {
        if let Some(entry) = self.tail_actors.get(&actor) {
            return Ok(Some(*entry));
        }
        for table in self.manifest.runs.iter().rev().filter_map(ActorTable::for_run) {
            if let Some(entry) =
                table.read_group(&mut self.files, actor)?.into_iter().find(|entry| entry.actor == actor)
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Returns, in actor order, the entries of the tail and of the runs from `first_run_index`.
    pub fn list_actors(&mut self, first_run_index: usize) -> Result<Vec<ActorEntry>> {
        let mut entries: Vec<_> = self.tail_actors.values().copied().collect();
        for table in self.manifest.runs[first_run_index..].iter().rev().filter_map(ActorTable::for_run) {
            table.read_entries(&mut self.files, &mut entries)?;
        }
        // The sort is stable, so each actor's newest entry stays.
        entries.sort_by_key(|entry| entry.actor);
        entries.dedup_by_key(|entry| entry.actor);
        Ok(entries)
    }
}

/// Counts the records that end before `position`. It tries the newest ones first: most lookups are for those, and a
/// search of the whole tail would miss the processor's cache at each step.
fn count_records_before(records: &[LazyRecord], position: Position) -> usize {
    let is_before = |record: &LazyRecord| record.positions.get_last() < position;
    let recent_index = records.len().saturating_sub(RECENT_RECORD_COUNT);
    let start = if records.get(recent_index).is_some_and(is_before) { recent_index } else { 0 };
    start + records[start..].partition_point(is_before)
}
