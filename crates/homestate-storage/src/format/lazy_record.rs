//! A record of a log file, whose columns are read on demand.

use bytes::Bytes;
use homestate_core::{
    Position,
    batch::{self, Batch, Entry, KeyColumn, KeyTotals, ValueColumn, VersionColumn},
    record::{Positions, Record},
};

use super::{
    compression::is_compressed,
    file::{Block, FileId, FileSet},
    frame::{FRAME_MEMORY_BYTES, RecordHeader},
    key_filter::{KeyFilter, KeyHash},
    manifest::get_write_bytes,
    summary::{Summary, is_system_key, scan_keys},
};
use crate::Result;

#[derive(Clone, Copy, Debug)]
pub struct Location {
    pub file: FileId,
    /// The start of the frame.
    pub offset: u64,
    pub keys: Block,
    pub values: Block,
}

impl Location {
    /// `frame` is the whole frame.
    pub fn verify_columns(&self, files: &FileSet, frame: &[u8]) -> Result<()> {
        let (keys, values) = frame[(self.keys.offset - self.offset) as usize..].split_at(self.keys.length as usize);
        files.verify_block(self.file, self.keys, keys).and(files.verify_block(self.file, self.values, values))
    }

    pub fn get_end_offset(&self) -> u64 {
        self.values.offset + u64::from(self.values.length)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyKinds {
    System,
    User,
    All,
}

#[derive(Debug)]
pub struct LazyRecord {
    pub positions: Positions,
    pub versions: VersionColumn,
    pub has_system_key: bool,
    /// `None` if the record came from memory, in which case both columns are present.
    pub location: Option<Location>,
    raw_value_bytes: u32,
    totals: Option<KeyTotals>,
    user_keys: Option<KeyFilter>,
    /// The system writes without their values, if the header repeats them.
    system_writes: Option<Box<Self>>,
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
            user_keys: None,
            system_writes: None,
            keys: Some(batch.keys),
            values: Some(batch.values),
        }
    }
}

impl LazyRecord {
    pub fn from_header(
        header: RecordHeader<Positions, VersionColumn>,
        summary: Option<Summary>,
        location: Location,
    ) -> Self {
        let RecordHeader { positions, versions, has_system_key, raw_value_bytes } = header;
        let (totals, user_keys, system_writes) = match summary {
            Some(Summary { totals, user_keys, system_writes }) => (Some(totals), Some(user_keys), system_writes),
            None => (None, None, None),
        };
        let system_writes = system_writes.map(|columns| {
            let (positions, versions, keys) = *columns;
            Box::new(Record { positions, batch: Batch { versions, keys, values: ValueColumn::default() } }.into())
        });
        let (location, keys, values) = (Some(location), None, None);
        Self {
            positions,
            versions,
            has_system_key,
            location,
            raw_value_bytes,
            totals,
            user_keys,
            system_writes,
            keys,
            values,
        }
    }

    /// Verifies and keeps the columns that are within `bytes`, which start at the record's frame.
    pub fn decode_frame(&mut self, files: &mut FileSet, bytes: &Bytes) -> Result<()> {
        let header_bytes = self.location.map_or(0, |location| location.keys.offset - location.offset);
        self.decode_columns(files, &bytes.slice(header_bytes as usize..))
    }

    /// As [`Self::decode_frame`], for `bytes` that start at the key column.
    fn decode_columns(&mut self, files: &mut FileSet, bytes: &Bytes) -> Result<()> {
        let Some(location) = self.location else { return Ok(()) };
        let keys_end = location.keys.length as usize;
        if let Some(keys) = bytes.get(..keys_end) {
            self.decode_keys(files, location, &bytes.slice_ref(keys))?;
        }
        if let Some(values) = bytes.get(keys_end..keys_end + location.values.length as usize) {
            files.verify_block(location.file, location.values, values)?;
            self.values = Some(ValueColumn::from_parts(self.raw_value_bytes, bytes.slice_ref(values)));
        }
        Ok(())
    }

    pub fn locate_unloaded_keys(&self) -> Option<(FileId, std::ops::Range<u64>)> {
        let location = self.location.filter(|_| self.keys.is_none())?;
        Some((location.file, location.keys.offset..location.values.offset))
    }

    pub fn has_summary(&self) -> bool {
        self.user_keys.is_some()
    }

    /// Reports whether the frame, whose bytes are `frame`, has no summary and has compressed keys.
    pub fn is_compacted(&self, frame: &[u8]) -> bool {
        let keys = self.location.and_then(|location| frame.get((location.keys.offset - location.offset) as usize..));
        !self.has_summary() && keys.is_some_and(is_compressed)
    }

    /// Returns `false` only if the record has no write to the user key of `hash`.
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        self.user_keys.as_ref().is_none_or(|filter| filter.may_contain(hash))
    }

    /// Reads the keys only if the header has no summary.
    pub fn load_key_filter(&mut self, files: &mut FileSet) -> Result<KeyFilter> {
        match &self.user_keys {
            Some(filter) => Ok(filter.clone()),
            None => Ok(scan_keys(self.load_keys(files)?).1),
        }
    }

    /// Loads what [`Self::iter_writes`] needs.
    pub fn load_writes(&mut self, files: &mut FileSet, kinds: KeyKinds) -> Result<()> {
        if kinds != KeyKinds::System || (self.has_system_key && self.system_writes.is_none()) {
            self.load_keys(files)?;
        }
        Ok(())
    }

    pub fn iter_writes(&self, kinds: KeyKinds) -> impl Iterator<Item = (Position, Entry<'_>)> {
        let record = match kinds {
            KeyKinds::System => self.has_system_key.then(|| self.system_writes.as_deref().unwrap_or(self)),
            KeyKinds::User | KeyKinds::All => Some(self),
        };
        let is_match = move |_, key: &[u8]| kinds == KeyKinds::All || is_system_key(key) == (kinds == KeyKinds::System);
        record.into_iter().flat_map(move |record| record.find_entries(is_match))
    }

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
        if let (None, None, Some(location)) = (&self.keys, &self.values, self.location) {
            let bytes = files.read_bytes(location.file, location.keys.offset, self.get_column_bytes() as usize)?;
            self.decode_columns(files, &bytes)?;
        }
        self.load_keys(files)?;
        self.keys.iter_mut().for_each(KeyColumn::share_compressed_rows);
        let (keys, values) = (self.get_keys().clone(), self.load_values(files)?.clone());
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
        self.get_keys().load_into_cache();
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
            self.totals = Some(self.load_keys(files)?.compute_totals(|_| ()));
        }
        Ok(self.get_totals())
    }

    /// Returns the sum of [`get_write_bytes`] over the writes. The keys or the totals must be loaded.
    pub fn get_raw_bytes(&self) -> u64 {
        let overhead_bytes = self.versions.get_write_count() as u64 * get_write_bytes(0, 0);
        self.get_totals().key_bytes + u64::from(self.raw_value_bytes) + overhead_bytes
    }

    fn get_totals(&self) -> KeyTotals {
        self.totals.unwrap_or_else(|| self.get_keys().compute_totals(|_| ()))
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

    /// Returns the memory of this record with its keys loaded, without values that can be unloaded. A download on a slow
    /// link adds the compressed keys, which are about a tenth of a record.
    pub fn get_retained_bytes(&self) -> usize {
        let column_bytes = match self.location {
            Some(location) => location.keys.length as usize,
            None => {
                self.get_keys().get_encoded_bytes() + self.values.as_ref().map_or(0, ValueColumn::get_encoded_bytes)
            }
        };
        let system_bytes = self.system_writes.as_ref().map_or(0, |record| record.get_retained_bytes());
        let summary_bytes = self.user_keys.as_ref().map_or(0, KeyFilter::get_byte_count) + system_bytes;
        FRAME_MEMORY_BYTES + self.versions.get_encoded_bytes() + column_bytes + summary_bytes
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
