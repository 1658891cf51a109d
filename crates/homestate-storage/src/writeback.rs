//! Syncs many files without filling the disk's queue, which the Raft log's syncs share.
//!
//! `fdatasync` alone submits all of a file's dirty pages at once, and commits the file system's
//! journal once for each file. So the data is first written back in small steps, and the syncs
//! that follow for a group of files share one journal commit.

use std::{collections::BTreeMap, io, ops::Range};

use homestate_fs::{File, Location, OpenMode};

use crate::{Result, StorageError, error::PathContext};

const MAX_IN_FLIGHT_BYTES: u64 = 512 << 10;
/// A write of any size takes about as long as this many bytes.
const MIN_WRITE_COST_BYTES: u64 = 32 << 10;
const SYNC_GROUP_SIZE: usize = 128;

/// The files and directories that must be synced before a catalog may name them.
#[derive(Default)]
pub struct UnsyncedPaths {
    /// The changed bytes of each file. The range of a directory is empty.
    ranges: BTreeMap<Location, Range<u64>>,
    failure: Option<String>,
}

impl UnsyncedPaths {
    pub fn insert_file(&mut self, path: Location, range: Range<u64>) {
        self.ranges.entry(path).or_insert(range.clone()).end = range.end;
    }

    pub fn insert_directory(&mut self, path: Location) {
        self.ranges.insert(path, 0..0);
    }

    /// After one failed sync, every later call fails.
    pub fn sync_all(&mut self) -> Result<()> {
        while self.failure.is_none() && !self.ranges.is_empty() {
            let mut files = Vec::new();
            for (path, range) in self.ranges.iter().take(SYNC_GROUP_SIZE) {
                match path.open_file(OpenMode::Read) {
                    // It belongs to a removed household, or its next reader reports it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    file => files.push((file.with_path(path)?, range.clone())),
                }
            }
            self.failure = sync_files(&files).err().map(|error| error.to_string());
            (0..SYNC_GROUP_SIZE).for_each(|_| drop(self.ranges.pop_first()));
        }
        self.failure.clone().map_or(Ok(()), |cause| Err(StorageError::SyncFailed(cause)))
    }
}

fn sync_files(files: &[(File, Range<u64>)]) -> io::Result<()> {
    let (mut in_flight, mut in_flight_bytes) = (Vec::new(), 0);
    for (file, range) in files {
        for start in range.clone().step_by(MAX_IN_FLIGHT_BYTES as usize) {
            let step = start..range.end.min(start + MAX_IN_FLIGHT_BYTES);
            let cost_bytes = MIN_WRITE_COST_BYTES.max(step.end - step.start);
            if in_flight_bytes + cost_bytes > MAX_IN_FLIGHT_BYTES {
                in_flight.drain(..).try_for_each(|(file, step): (&File, _)| file.write_back(step, true))?;
                in_flight_bytes = 0;
            }
            file.write_back(step.clone(), false)?;
            in_flight.push((file, step));
            in_flight_bytes += cost_bytes;
        }
    }
    in_flight.into_iter().try_for_each(|(file, step): (&File, _)| file.write_back(step, true))?;
    files.iter().try_for_each(|(file, _)| file.sync_data())
}
