//! Turns stored records into the content of one log chunk for one receiver.
//!
//! A record is forwarded as stored when the receiver needs nearly all of it. Otherwise the needed
//! writes are encoded again, which also lets many small records share one compression window.
//!
//! Storage merges small records at any time, which would change a chunk that its receiver has begun. So a long run of
//! them is a chunk of one merged record, whose bytes depend only on its writes.

use roaring::RoaringTreemap;

use crate::{
    DeviceId, Error, Position, Result, Version,
    batch::{BatchBuilder, Entry},
    knowledge::VersionVector,
    record::{Assignment, Positions, Record},
};

/// A record is encoded again if more than one in this many of its writes is not needed.
const MAX_WASTE_DIVISOR: usize = 8;
/// Small records are merged if a chunk has at least this many.
const MIN_MERGED_RECORD_COUNT: usize = 8;
const SMALL_RECORD_BYTES: usize = 4 << 10;
/// Sending a shorter run again takes under 2 s at 32 kbit/s.
const MIN_SEPARATE_RUN_BYTES: usize = 8 << 10;
/// The positions of a record with fewer writes share one assignment with those of others.
const MIN_UNMERGED_ASSIGNMENT_COUNT: usize = 64;
const MAX_MERGED_RAW_BYTES: usize = 512 << 10;

/// The live positions of the log as it was at `head`.
#[derive(Debug)]
pub(super) struct LiveFilter {
    pub head: Position,
    pub positions: RoaringTreemap,
    /// No superseded write is sent, not even to save encoding its record again.
    pub is_strict: bool,
}

impl LiveFilter {
    /// Reports whether the write at `position` was live at `head`, or follows it.
    pub fn contains(&self, position: Position) -> bool {
        position > self.head || self.positions.contains(position)
    }
}

/// Which writes a receiver needs.
pub(super) struct Selection<'a> {
    pub after: Position,
    pub through: Position,
    /// Writes that the receiver holds, and needs only the positions of.
    pub held: &'a VersionVector,
    pub live_filter: Option<&'a LiveFilter>,
    /// Every record is merged, whatever its size.
    pub merges_all: bool,
}

impl Selection<'_> {
    fn needs_position(&self, position: Position) -> bool {
        position > self.after
            && position <= self.through
            && self.live_filter.is_none_or(|filter| filter.contains(position))
    }

    fn needs_content(&self, position: Position, (version, device): (Version, DeviceId)) -> bool {
        self.needs_position(position) && !self.held.contains(version) && device != DeviceId::PRIVATE
    }

    /// Lowers `through` so that the needed writes of `records` have about `max_raw_bytes`. A larger write is alone.
    pub fn limit_raw_bytes(&mut self, records: &[Record], max_raw_bytes: usize) {
        let mut raw_bytes = 0;
        for (position, entry) in records.iter().flat_map(Record::iter_entries) {
            if self.needs_content(position, (entry.header.version, entry.header.device)) {
                let write_bytes = entry.header.key.len() + entry.value_range.len();
                if raw_bytes > 0 && raw_bytes + write_bytes > max_raw_bytes {
                    self.through = position - 1;
                    return;
                }
                raw_bytes += write_bytes;
            }
        }
    }

    fn needs_all_positions(&self, record: &Record) -> bool {
        self.live_filter.is_none()
            && record.positions.get_first() > self.after
            && record.positions.get_last() <= self.through
    }

    fn needs_all(&self, record: &Record) -> bool {
        let mut actors = record.batch.versions.get_actors().iter();
        self.needs_all_positions(record)
            && actors.all(|range| self.held.get_sequence(range.actor) < range.first_sequence)
    }

    fn needs_only_positions(&self, record: &Record) -> bool {
        let mut last_versions = record.batch.versions.iter_last_versions();
        self.needs_all_positions(record) && last_versions.all(|version| self.held.contains(version))
    }
}

#[derive(Default)]
struct ChunkBuilder {
    records: Vec<Record>,
    assignments: Vec<Assignment>,
    merged_batch: BatchBuilder,
    merged_positions: Vec<Position>,
    assigned_positions: Vec<Position>,
    assigned_versions: Vec<(Version, DeviceId)>,
}

pub(super) fn is_small(record: &Record) -> bool {
    record.batch.get_encoded_bytes() < SMALL_RECORD_BYTES
}

/// Returns how many of `records` one chunk may have: those before the first long run of small ones, or else that run.
/// A chunk that `may_be_interrupted` has only small records or only others, which compaction seldom changes.
pub(super) fn count_chunk_records(records: &[Record], held: &VersionVector, may_be_interrupted: bool) -> usize {
    if may_be_interrupted {
        return records.chunk_by(|left, right| is_small(left) == is_small(right)).next().map_or(0, <[_]>::len);
    }
    let mut record_count = 0;
    for run in records.chunk_by(|left, right| is_small(left) && is_small(right)) {
        let run_bytes: usize = run.iter().map(|record| record.batch.get_encoded_bytes()).sum();
        if run.len() >= MIN_MERGED_RECORD_COUNT && run_bytes >= MIN_SEPARATE_RUN_BYTES {
            return if record_count > 0 { record_count } else { run.len() };
        }
        record_count += run.len();
    }
    // Storage merges the small records at the end of the log soonest. A record in `held` adds few bytes to lose.
    let is_sent = |record: &Record| !record.batch.versions.iter_last_versions().all(|version| held.contains(version));
    let last_large_index = records.iter().rposition(|record| !is_small(record));
    last_large_index.filter(|index| records[..=*index].iter().any(is_sent)).map_or(record_count, |index| index + 1)
}

pub(super) fn build_content(
    mut records: Vec<Record>,
    selection: &Selection<'_>,
) -> Result<(Vec<Record>, Vec<Assignment>)> {
    records.retain(|record| record.positions.get_first() <= selection.through);
    let merges_small_records = records.iter().filter(|record| is_small(record)).count() >= MIN_MERGED_RECORD_COUNT;
    let mut builder = ChunkBuilder { records: Vec::with_capacity(records.len()), ..ChunkBuilder::default() };
    for record in records {
        let is_merged = selection.merges_all || (merges_small_records && is_small(&record));
        builder.add_record(record, selection, is_merged)?;
    }
    builder.finish_merged_record();
    let assignment = Positions::from_sorted(&builder.assigned_positions)
        .map(|positions| Assignment { positions, versions: builder.assigned_versions.into_iter().collect() });
    builder.assignments.extend(assignment);
    Ok((builder.records, builder.assignments))
}

impl ChunkBuilder {
    fn add_record(&mut self, record: Record, selection: &Selection<'_>, is_merged: bool) -> Result<()> {
        // The receiver's own upload needs no work per write.
        if record.batch.get_write_count() >= MIN_UNMERGED_ASSIGNMENT_COUNT && selection.needs_only_positions(&record) {
            self.assignments.push(Assignment { positions: record.positions, versions: record.batch.versions });
            return Ok(());
        }
        let iter_versions = || record.positions.iter().zip(record.batch.versions.iter());
        let write_count = record.batch.get_write_count();
        let is_private = record.batch.versions.get_actors().iter().any(|range| range.device == DeviceId::PRIVATE);
        let needed_count = if !is_private && selection.needs_all(&record) {
            write_count
        } else {
            iter_versions().filter(|(position, author)| selection.needs_content(*position, *author)).count()
        };
        let is_strict = selection.live_filter.is_some_and(|filter| filter.is_strict);
        let is_withheld = is_private || (is_strict && needed_count < write_count);
        let is_forwardable =
            !is_merged && !is_withheld && !record.is_oversized() && record.positions.get_last() <= selection.through;
        if is_forwardable && (write_count - needed_count) * MAX_WASTE_DIVISOR <= write_count {
            self.finish_merged_record();
            self.records.push(record);
            return Ok(());
        }
        for (position, (version, device)) in iter_versions() {
            if selection.held.contains(version) && selection.needs_position(position) {
                self.assigned_positions.push(position);
                self.assigned_versions.push((version, device));
            }
        }
        if needed_count > 0 {
            let is_needed = |position, entry: &Entry<'_>| {
                selection.needs_content(position, (entry.header.version, entry.header.device))
            };
            record.visit_selected_writes(is_needed, |position, entry, value| {
                self.merged_batch.push(&entry.header, value);
                self.merged_positions.push(position);
                Ok::<_, Error>(())
            })?;
            self.merged_batch.end_transaction();
        }
        if self.merged_batch.get_raw_bytes() >= MAX_MERGED_RAW_BYTES {
            self.finish_merged_record();
        }
        Ok(())
    }

    fn finish_merged_record(&mut self) {
        if let Some(positions) = Positions::from_sorted(&std::mem::take(&mut self.merged_positions)) {
            self.records
                .push(Record { positions, batch: std::mem::take(&mut self.merged_batch).finish_for_transfer() });
        }
    }
}
