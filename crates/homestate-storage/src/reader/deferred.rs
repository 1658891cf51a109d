//! Reads the user keys of the deferred segments, which no run has.

use std::ops::Range;

use homestate_core::Position;
use serde::{Deserialize, Serialize};

use super::{LogCache, log_cache::Columns};
use crate::{
    Result,
    format::{
        FILE_HEADER_BYTES,
        file::FileSet,
        frame_reader::FrameReader,
        key_filter::{KeyFilter, KeyHash},
        lazy_record::LazyRecord,
        manifest::{Deferred, Run, Segment},
    },
    index::versions::{Versions, WriteSummary},
};

/// A deferred run has one for each of its records.
#[derive(Serialize, Deserialize)]
pub struct RecordFilter {
    pub first_position: Position,
    /// The record's header and key column, in its segment.
    pub key_range: Range<u64>,
    pub user_keys: KeyFilter,
}

pub fn read_record_filters(files: &mut FileSet, run: &Run) -> Result<Vec<RecordFilter>> {
    let bytes = files.read_cached_block(run.file.id, run.summary)?;
    let filters = homestate_core::shared_bytes::with_source(&bytes, |bytes| postcard::from_bytes(bytes));
    filters.map_err(|error| files.build_corrupt(run.file.id, error))
}

impl LogCache {
    /// Applies the deferred writes to `key` to its `versions`. It reads only the records whose filters match.
    pub(super) fn apply_deferred_writes(&mut self, key: &str, versions: &mut Versions) -> Result<()> {
        self.record_user_key_read();
        let (hash, mut matches) = (KeyHash::new(key.as_bytes()), Vec::new());
        for run in &self.manifest.runs[self.manifest.get_complete_runs().len()..] {
            let filters = read_record_filters(&mut self.files, run)?.into_iter();
            matches.extend(filters.filter(|filter| filter.user_keys.may_contain(hash)));
        }
        let uncached = matches.iter().filter_map(|filter| {
            let (segment_index, _) =
                self.manifest.find_span(filter.first_position).filter(|span| !self.spans.contains_key(span))?;
            Some((self.manifest.segments[segment_index].file.id, filter.key_range.clone()))
        });
        self.files.prefetch_ranges(&uncached.collect::<Vec<_>>())?;
        for RecordFilter { first_position, .. } in matches {
            let Some((record, files)) = self.find_record(first_position, Columns::Keys)? else { continue };
            record.load_keys(files)?;
            for (position, entry) in record.find_entries(|_, other| other == key.as_bytes()) {
                WriteSummary::new(position, &entry).apply_to(&entry.header.supersedes, versions, |_| ());
            }
        }
        Ok(())
    }

    /// Returns whether there are deferred writes.
    fn record_user_key_read(&mut self) -> bool {
        let has_deferred = self.manifest.deferred.run_count > 0;
        *self.user_key_read.get_or_insert_default() |= has_deferred;
        has_deferred
    }

    /// Moves the deferred segments from the manifest to the start of the tail, so that the runs that remain and the
    /// tail have every user key.
    pub fn load_deferred_records(&mut self) -> Result<()> {
        if !self.record_user_key_read() {
            return Ok(());
        }
        let run_count = self.manifest.get_complete_runs().len();
        let (actors, mut records) = (self.list_actors(run_count)?, Vec::new());
        let mut filters = Vec::new();
        for run in &self.manifest.runs[run_count..] {
            filters.extend(read_record_filters(&mut self.files, run)?);
        }
        let (mut filters, (indexed_segments, deferred_segments)) =
            (filters.into_iter().peekable(), self.manifest.split_segments());
        for segment @ Segment { file, .. } in deferred_segments {
            let filters =
                std::iter::from_fn(|| filters.next_if(|filter| filter.first_position <= segment.get_last_position()));
            self.files.prefetch_ranges(&Vec::from_iter(filters.map(|filter| (file.id, filter.key_range))))?;
            records.extend(FrameReader::new(file.id, FILE_HEADER_BYTES..file.length).read_records(&mut self.files)?);
        }
        self.manifest.segments.truncate(indexed_segments.len());
        self.manifest.runs.truncate(run_count);
        self.tail_raw_bytes += self.manifest.deferred.raw_bytes;
        self.manifest.deferred = Deferred::default();
        self.tail_actors.extend(actors.into_iter().map(|entry| (entry.actor, entry)));
        self.tail_bytes += records.iter().map(LazyRecord::get_retained_bytes).sum::<usize>();
        self.tail.splice(..0, records);
        (self.system_overlay, self.user_overlay, self.spans) = Default::default();
        Ok(())
    }
}
