//! The items of an export, whose values may exceed the memory.

use std::{
    collections::{BTreeMap, HashMap},
    io::{Read, Seek, SeekFrom, Write},
    path::Path,
};

use bytes::Bytes;
use homestate_core::{
    Position,
    item::{Item, LiveVersion},
    record::Record,
    system::is_system_key,
};
use tempfile::SpooledTempFile;

use crate::{BackupError, Result};

/// More values than this go to a temporary file.
const MAX_MEMORY_BYTES: usize = 16 << 20;

/// Yields the user items in key order. It may block on the disk.
#[derive(Debug)]
pub struct ExportedItems {
    /// Their values are empty.
    versions: BTreeMap<String, Vec<LiveVersion>>,
    /// The offset and the length in `values` of each live write.
    ranges: HashMap<Position, (u64, usize)>,
    values: SpooledTempFile,
}

impl ExportedItems {
    pub(crate) fn new(spool_directory: &Path) -> Self {
        let values = tempfile::spooled_tempfile_in(MAX_MEMORY_BYTES, spool_directory);
        Self { versions: BTreeMap::new(), ranges: HashMap::new(), values }
    }

    pub(crate) fn add_versions(&mut self, record: &Record) -> Result<()> {
        for (position, entry) in record.iter_entries().filter(|(_, entry)| !is_system_key(entry.header.key)) {
            let versions = self.versions.entry(entry.header.key.to_owned()).or_insert_with(|| Vec::with_capacity(1));
            entry.header.apply_to(versions, Some(position), || Ok(Bytes::new()))?;
        }
        Ok(())
    }

    /// Call it after [`Self::add_versions`] has had every record.
    pub(crate) fn add_values(&mut self, record: &Record) -> Result<()> {
        let (offset, mut buffer) = (self.values.stream_position()?, Vec::new());
        record.visit_writes(|position, entry, value| {
            if self.versions.get(entry.header.key).into_iter().flatten().any(|live| live.position == Some(position)) {
                self.ranges.insert(position, (offset + buffer.len() as u64, value.len()));
                buffer.extend_from_slice(value);
            }
            Ok::<_, BackupError>(())
        })?;
        Ok(self.values.write_all(&buffer)?)
    }

    pub fn contains_key(&self, key: &str) -> bool {
        self.versions.get(key).is_some_and(|versions| !Item::new(key, versions.clone()).is_absent())
    }

    fn read_item(&mut self, key: String, mut versions: Vec<LiveVersion>) -> Result<Item> {
        for live in versions.iter_mut().filter(|live| live.value.is_some()) {
            let (offset, length) = self.ranges[&live.position.expect("`add_versions` sets it")];
            let mut value = vec![0; length];
            self.values.seek(SeekFrom::Start(offset))?;
            self.values.read_exact(&mut value)?;
            live.value = Some(value.into());
        }
        Ok(Item::new(key, versions))
    }
}

impl Iterator for ExportedItems {
    type Item = Result<Item>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (key, versions) = self.versions.pop_first()?;
            let result = self.read_item(key, versions);
            if !result.as_ref().is_ok_and(Item::is_absent) {
                return Some(result);
            }
        }
    }
}
