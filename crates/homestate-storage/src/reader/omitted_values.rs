//! Reads the versions of a large item without their values, and later one value at a time.

use bytes::Bytes;
use homestate_core::{Position, Version};

use super::{LogCache, log_cache::Columns};
use crate::{
    Result, StorageError,
    index::versions::{Payload, StoredVersion},
};

/// Locates the value of a put. That never changes, but a compaction may drop it once it is superseded.
#[derive(Clone, Copy, Debug)]
pub struct OmittedValue {
    pub version: Version,
    pub(super) position: Position,
    pub(super) value_length: u32,
}

impl LogCache {
    /// Gives each of `versions` a payload with an empty value.
    pub(super) fn load_headers(&mut self, versions: &mut [StoredVersion]) -> Result<()> {
        versions.sort_unstable_by_key(|stored| stored.position);
        let mut remaining = versions.iter_mut().peekable();
        while let Some(first_position) = remaining.peek().map(|stored| stored.position) {
            if let Some((record, files)) = self.find_record(first_position, Columns::Keys)? {
                record.load_keys(files)?;
                for (position, entry) in record.find_entries(|position, _| position >= first_position) {
                    let header = entry.header;
                    if let Some(stored) =
                        remaining.next_if(|stored| (stored.position, stored.version) == (position, header.version))
                    {
                        let (device, read_position, timestamp_ms) =
                            (header.device, header.read_position, header.timestamp_ms);
                        stored.payload =
                            Some(Box::new(Payload { device, read_position, timestamp_ms, value: Bytes::new() }));
                    }
                }
            }
            if remaining.peek().is_some_and(|stored| stored.position == first_position) {
                let cause = format_args!("no record holds the live write at position {first_position}");
                return Err(StorageError::build_corrupt(self.files.get_directory(), cause));
            }
        }
        Ok(())
    }

    /// Returns `None` if the log does not have the put `version` at `position`.
    pub(super) fn read_value(&mut self, version: Version, position: Position) -> Result<Option<Bytes>> {
        let Some((record, files)) = self.find_record(position, Columns::All)? else { return Ok(None) };
        record.load_keys(files)?;
        let entry = record.find_entries(|other, _| other == position).next();
        let Some((_, entry)) = entry.filter(|(_, entry)| entry.header.version == version) else { return Ok(None) };
        let value_length = entry.value_range.len() as u32;
        let mut stored = StoredVersion { version, position, is_put: true, value_length, payload: None };
        self.read_payloads(vec![&mut stored], false)?;
        Ok(stored.payload.map(|payload| payload.value))
    }
}
