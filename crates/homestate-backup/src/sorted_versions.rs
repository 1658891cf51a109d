//! An external sort of a log's writes into the live versions of each key.
//!
//! Writes are folded by key in a buffer. A full buffer becomes a sorted run in a temporary file, and a [`Merge`] folds
//! each key's entries in the order of their runs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    io::{Read, Seek, SeekFrom, Write},
    ops::Range,
    path::PathBuf,
};

use homestate_core::{
    DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
};
use homestate_fs::{FileSystem, SystemFileSystem};
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use crate::{
    Result,
    repository::{decode_object, encode_object},
};

/// A larger [`RangeFile`] moves from memory to the disk.
const MAX_MEMORY_BYTES: usize = 16 << 20;
const RUN_BYTES: usize = 8 << 20;
/// A merge holds one block of each run.
const BLOCK_BYTES: usize = 8 << 10;
/// The free space is read again after this many bytes.
const SPACE_CHECK_BYTES: u64 = 1 << 20;

/// Where temporary files go.
#[derive(Clone, Debug)]
pub(crate) struct SpoolDirectory {
    pub path: PathBuf,
    /// A write that would leave less free space fails.
    pub reserve_bytes: u64,
}

/// An append-only temporary file.
#[derive(Debug)]
pub(crate) struct RangeFile {
    file: SpooledTempFile,
    directory: SpoolDirectory,
    /// The length for which the file is known to have room.
    checked_length: u64,
}

impl RangeFile {
    pub fn new(directory: &SpoolDirectory) -> Self {
        let file = tempfile::spooled_tempfile_in(MAX_MEMORY_BYTES, &directory.path);
        Self { file, directory: directory.clone(), checked_length: MAX_MEMORY_BYTES as u64 }
    }

    pub fn get_length(&mut self) -> Result<u64> {
        Ok(self.file.seek(SeekFrom::End(0))?)
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let length = self.get_length()?;
        let end = length + bytes.len() as u64;
        if end > self.checked_length {
            let SpoolDirectory { path, reserve_bytes } = &self.directory;
            let required_bytes = end + SPACE_CHECK_BYTES - if self.file.is_rolled() { length } else { 0 };
            let free_bytes = SystemFileSystem::default().read_disk_space(path)?.available_bytes;
            if free_bytes < reserve_bytes.saturating_add(required_bytes) {
                let cause =
                    format!("the node's disk has {free_bytes} bytes free, and a reserve of {reserve_bytes} bytes");
                return Err(std::io::Error::new(std::io::ErrorKind::StorageFull, cause).into());
            }
            self.checked_length = end + SPACE_CHECK_BYTES;
        }
        Ok(self.file.write_all(bytes)?)
    }

    pub fn read_range(&mut self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.seek(SeekFrom::Start(range.start))?;
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

/// As [`homestate_core::item::LiveVersion`], with the location of a put's value.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LocatedVersion {
    pub version: Version,
    pub device: DeviceId,
    pub value_range: Option<Range<u64>>,
    pub position: Position,
    pub read_position: Position,
    pub timestamp_ms: i64,
}

/// The effect of consecutive writes of one key.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyState {
    /// The versions that these writes supersede and did not make.
    superseded: Vec<Version>,
    pub versions: Vec<LocatedVersion>,
    /// Set by [`SortedVersions::mark_key`].
    pub is_marked: bool,
}

impl KeyState {
    pub fn is_absent(&self) -> bool {
        self.versions.iter().all(|live| live.value_range.is_none())
    }

    fn count_bytes(&self, key: &str) -> usize {
        size_of::<(String, Self)>() + key.len() + size_of_val(&self.superseded[..]) + size_of_val(&self.versions[..])
    }

    fn apply_later_state(&mut self, mut later: Self) {
        later.superseded.sort_unstable();
        self.versions.retain(|live| later.superseded.binary_search(&live.version).is_err());
        self.versions.append(&mut later.versions);
        self.is_marked |= later.is_marked;
    }
}

/// Its methods may block on the disk.
#[derive(Debug)]
pub(crate) struct SortedVersions {
    buffer: BTreeMap<String, KeyState>,
    buffer_bytes: usize,
    run_bytes: usize,
    file: RangeFile,
    /// Each run is a sequence of blocks, and each block follows its length as a little-endian `u64`.
    runs: Vec<Range<u64>>,
}

impl SortedVersions {
    pub fn new(spool_directory: &SpoolDirectory) -> Self {
        let file = RangeFile::new(spool_directory);
        Self { buffer: BTreeMap::new(), buffer_bytes: 0, run_bytes: RUN_BYTES, file, runs: Vec::new() }
    }

    /// Call it in position order.
    pub fn add_write(&mut self, position: Position, header: &WriteHeader<'_>, value_range: Range<u64>) -> Result<()> {
        let WriteHeader { version, device, operation, read_position, timestamp_ms, .. } = *header;
        self.update_key(header.key, |KeyState { superseded, versions, .. }| {
            for &replaced in &header.supersedes {
                if versions.extract_if(.., |live| live.version == replaced).count() == 0 {
                    superseded.push(replaced);
                }
            }
            if operation != Operation::Retire {
                let value_range = (operation == Operation::Put).then_some(value_range);
                versions.push(LocatedVersion { version, device, value_range, position, read_position, timestamp_ms });
            }
        })
    }

    pub fn mark_key(&mut self, key: &str) -> Result<()> {
        self.update_key(key, |state| state.is_marked = true)
    }

    /// Returns a merge of everything that was added so far.
    pub fn start_merge(&mut self) -> Result<Merge> {
        self.write_run()?;
        let readers = self.runs.iter().map(|run| RunReader { unread: run.clone(), block: VecDeque::new() });
        let mut merge = Merge { readers: readers.collect(), next_keys: BinaryHeap::new() };
        (0..self.runs.len()).try_for_each(|index| merge.queue_run(&mut self.file, index))?;
        Ok(merge)
    }

    /// Returns the next key of `merge`, in key order.
    pub fn read_next_key(&mut self, merge: &mut Merge) -> Result<Option<(String, KeyState)>> {
        let mut state = KeyState::default();
        while let Some(Reverse((key, index))) = merge.next_keys.pop() {
            let (_, later) = merge.readers[index].block.pop_front().expect("a queued run has an entry");
            state.apply_later_state(later);
            merge.queue_run(&mut self.file, index)?;
            if merge.next_keys.peek().is_none_or(|Reverse((next_key, _))| *next_key != key) {
                return Ok(Some((key, state)));
            }
        }
        Ok(None)
    }

    /// Returns the positions of the live versions of the keys that `is_selected` accepts.
    pub fn find_live_positions(mut self, is_selected: impl Fn(&KeyState) -> bool) -> Result<roaring::RoaringTreemap> {
        let (mut merge, mut positions) = (self.start_merge()?, roaring::RoaringTreemap::new());
        while let Some((_, state)) = self.read_next_key(&mut merge)? {
            if is_selected(&state) {
                positions.extend(state.versions.iter().map(|live| live.position));
            }
        }
        Ok(positions)
    }

    fn update_key(&mut self, key: &str, update: impl FnOnce(&mut KeyState)) -> Result<()> {
        let state = self.buffer.entry(key.to_owned()).or_insert_with(|| {
            let state = KeyState { versions: Vec::with_capacity(1), ..KeyState::default() };
            self.buffer_bytes += state.count_bytes(key);
            state
        });
        self.buffer_bytes -= state.count_bytes(key);
        update(state);
        self.buffer_bytes += state.count_bytes(key);
        if self.buffer_bytes >= self.run_bytes { self.write_run() } else { Ok(()) }
    }

    fn write_run(&mut self) -> Result<()> {
        let (start, mut block, mut block_bytes) = (self.file.get_length()?, Vec::new(), 0);
        while let Some((key, state)) = self.buffer.pop_first() {
            block_bytes += state.count_bytes(&key);
            block.push((key, state));
            if block_bytes >= BLOCK_BYTES || self.buffer.is_empty() {
                let bytes = encode_object(&std::mem::take(&mut block));
                self.file.append_bytes(&[&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat())?;
                block_bytes = 0;
            }
        }
        self.buffer_bytes = 0;
        self.runs.push(start..self.file.get_length()?);
        Ok(())
    }
}

#[derive(Debug)]
struct RunReader {
    unread: Range<u64>,
    /// The key of the first entry has moved to [`Merge::next_keys`].
    block: VecDeque<(String, KeyState)>,
}

impl RunReader {
    fn read_bytes(&mut self, file: &mut RangeFile, byte_count: u64) -> Result<Vec<u8>> {
        if byte_count > self.unread.end - self.unread.start {
            return Err(std::io::Error::other(format!("a block of {byte_count} bytes exceeds its run")).into());
        }
        self.unread.start += byte_count;
        file.read_range(self.unread.start - byte_count..self.unread.start)
    }
}

/// The progress of one pass over a [`SortedVersions`].
#[derive(Debug)]
pub(crate) struct Merge {
    readers: Vec<RunReader>,
    /// The next key of each unfinished run, with the run's index.
    next_keys: BinaryHeap<Reverse<(String, usize)>>,
}

impl Merge {
    fn queue_run(&mut self, file: &mut RangeFile, index: usize) -> Result<()> {
        let reader = &mut self.readers[index];
        if reader.block.is_empty() && !reader.unread.is_empty() {
            let length = reader.read_bytes(file, 8)?.try_into().expect("8 bytes were read");
            reader.block = decode_object("the temporary file", &reader.read_bytes(file, u64::from_le_bytes(length))?)?;
        }
        self.next_keys.extend(reader.block.front_mut().map(|(key, _)| Reverse((std::mem::take(key), index))));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{ActorId, item::LiveVersion};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn file_takes_nothing_of_the_disk_reserve() {
        for (reserve_bytes, expected_error) in [(0, false), (u64::MAX / 2, true)] {
            let mut file = RangeFile::new(&SpoolDirectory { path: std::env::temp_dir(), reserve_bytes });
            file.append_bytes(&vec![0; MAX_MEMORY_BYTES]).unwrap();
            let result = file.append_bytes(&[0]);
            assert_eq!((result.is_err(), file.file.is_rolled()), (expected_error, !expected_error));
        }
    }

    #[test]
    fn merge_equals_a_fold_in_memory_for_any_run_size() {
        for run_bytes in [1, 5_000, 50_000, RUN_BYTES] {
            let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
            let mut sorted = SortedVersions {
                run_bytes,
                ..SortedVersions::new(&SpoolDirectory { path: directory.path().into(), reserve_bytes: 0 })
            };
            let mut expected = BTreeMap::<String, (Vec<LiveVersion>, bool)>::new();
            for position in 1..3_000 {
                let key = "é".repeat(random.random_range(0..200));
                let (versions, is_marked) = expected.entry(key.clone()).or_default();
                let header = WriteHeader {
                    version: Version { actor: ActorId(random.random_range(1..4)), sequence: position },
                    device: DeviceId::CLOUD,
                    operation: [Operation::Put, Operation::Delete, Operation::Retire][random.random_range(0..3)],
                    key: &key,
                    supersedes: versions.iter().map(|live| live.version).filter(|_| random.random_bool(0.4)).collect(),
                    read_position: 0,
                    timestamp_ms: 0,
                    ends_transaction: true,
                };
                header.apply_to(versions, Some(position), || Ok(Default::default())).unwrap();
                sorted.add_write(position, &header, 0..0).unwrap();
                if random.random_bool(0.05) {
                    *is_marked = true;
                    sorted.mark_key(&key).unwrap();
                }
                assert!(sorted.buffer_bytes < run_bytes);
            }
            let mut merge = sorted.start_merge().unwrap();
            for (expected_key, (versions, is_marked)) in expected {
                let (key, state) = sorted.read_next_key(&mut merge).unwrap().unwrap();
                assert_eq!((key, state.is_marked), (expected_key, is_marked));
                let actual = state.versions.iter().map(|live| (live.version, live.value_range.is_some()));
                assert!(actual.eq(versions.iter().map(|live| (live.version, live.value.is_some()))), "{run_bytes}");
            }
            assert!(sorted.read_next_key(&mut merge).unwrap().is_none());
        }
    }
}
