//! Counts metadata: every stored byte outside the value columns, except one copy of each live user key, plus the
//! uncompressed values of system items.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use homestate_core::{batch::Operation, log::LogSource, system::is_system_key};
use postcard::experimental::serialized_size;

use crate::measure::{get_directory_bytes, list_files};

/// A log file's header, and a frame's prefix. That is six integers, with the lengths of its three parts at 1, 2 and 4.
const FILE_HEADER_BYTES: usize = 8;
const PREFIX_BYTES: usize = 24;

/// Returns the stored size of the key columns in a log file.
fn count_key_column_bytes(path: &Path) -> Result<u64> {
    let (bytes, mut offset, mut key_bytes) = (std::fs::read(path)?, FILE_HEADER_BYTES, 0);
    while let Some(prefix) = bytes.get(offset..offset + PREFIX_BYTES) {
        let [header, keys, values] = [1, 2, 4].map(|index| u32::from_le_bytes(prefix.as_chunks().0[index]) as usize);
        (offset, key_bytes) = (offset + PREFIX_BYTES + header + keys + values, key_bytes + keys as u64);
    }
    ensure!(bytes.is_empty() || offset == bytes.len(), "{path:?} does not end with a frame");
    Ok(key_bytes)
}

#[derive(Default)]
pub struct LogSizes {
    /// The keys and values of the live user puts, uncompressed.
    pub state_bytes: u64,
    pub tombstone_count: u64,
    /// The live values under `\0summaries`.
    pub summary_bytes: u64,
    /// The value columns as stored, and the part of them that is system values.
    value_bytes: u64,
    system_value_bytes: u64,
    /// The key columns before compression, and the part of them that is live user keys.
    key_column_bytes: u64,
    state_key_bytes: u64,
}

impl LogSizes {
    pub fn measure(log: &mut dyn LogSource) -> homestate_core::Result<Self> {
        let (mut sizes, mut after, live_positions) = (Self::default(), 0, log.get_live_positions()?);
        loop {
            let records = log.read_records(after, 1 << 20)?;
            let Some(last_record) = records.last() else { return Ok(sizes) };
            after = last_record.positions.get_last();
            for record in &records {
                sizes.value_bytes += record.batch.values.get_stored_bytes().len() as u64;
                sizes.key_column_bytes += serialized_size(&record.batch.keys)? as u64;
                for (position, entry) in record.iter_entries() {
                    let (key, value_bytes) = (entry.header.key, entry.value_range.len() as u64);
                    let is_live = live_positions.contains(position);
                    if is_system_key(key) {
                        sizes.system_value_bytes += value_bytes;
                        sizes.summary_bytes += if is_live && key.starts_with("\0summaries") { value_bytes } else { 0 };
                    } else if is_live && entry.header.operation == Operation::Put {
                        sizes.state_key_bytes += key.len() as u64;
                        sizes.state_bytes += key.len() as u64 + value_bytes;
                    } else {
                        sizes.tombstone_count += u64::from(is_live);
                    }
                }
            }
        }
    }

    pub fn compute_percent(&self, byte_count: u64) -> f64 {
        100.0 * byte_count as f64 / self.state_bytes as f64
    }

    /// Returns the metadata of a node by where it is: the index, headers, key columns and system values. A compressed
    /// key column is shared between keys and metadata in proportion to their uncompressed bytes.
    pub fn split_server_metadata(&self, directory: &Path) -> Result<[u64; 4]> {
        let is_log = |path: &PathBuf| path.extension().is_some_and(|name| name == "log");
        let (log_paths, index_paths): (Vec<_>, Vec<_>) = list_files(directory)?.into_iter().partition(is_log);
        let index_bytes = index_paths.iter().map(|path| Ok(path.metadata()?.len())).sum::<Result<u64>>()?;
        let stored_key_bytes = log_paths.iter().map(|path| count_key_column_bytes(path)).sum::<Result<u64>>()?;
        let header_bytes = get_directory_bytes(directory)? - index_bytes - stored_key_bytes - self.value_bytes;
        let key_bytes = (self.key_column_bytes - self.state_key_bytes) * stored_key_bytes / self.key_column_bytes;
        Ok([index_bytes, header_bytes, key_bytes, self.system_value_bytes])
    }

    /// It includes the unused space in the database's pages.
    pub fn count_device_metadata(&self, database_bytes: u64) -> u64 {
        database_bytes - self.value_bytes - self.state_key_bytes + self.system_value_bytes
    }
}
