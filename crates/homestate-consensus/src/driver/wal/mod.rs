//! The write-ahead log of all groups: one direct, synchronous write per group commit.
//!
//! Frames are appended to segments. Segments are freed oldest first, and their files are overwritten by later
//! segments, because syncing an overwrite needs no file system journal commit. Whatever is still live in a freed
//! segment is first copied to the end of the log. See `journal/consensus.md` for the comparison with `raft-engine`.

mod frame;
mod index;
#[cfg(test)]
mod model;
mod pool;
mod replay;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
};

use bytes::Bytes;
use homestate_fs::{AlignedBuffer, File, Location, OpenMode, PAGE_BYTES};
use parking_lot::{Mutex, RwLock};

use self::{
    frame::{FrameHeader, HEADER_BYTES},
    index::{EntryLocation, FileId, Index},
    pool::FilePool,
    replay::{Replayed, get_file_path},
};
use crate::{
    Error, Result, ShardId,
    node::{LogEntry, LogPosition, LogReader, StoredState, WalOperation},
};

pub(crate) const DEFAULT_SEGMENT_BYTES: u64 = 4 << 20;
/// A small write that extends its file also fills this fraction of a segment with zeros, so that the next ones are
/// overwrites.
const PREALLOCATION_DIVISOR: u64 = 32;
/// A write is small if this many fit in the preallocated bytes.
const MIN_PREALLOCATED_WRITE_COUNT: usize = 4;
/// An idle WAL keeps this fraction of a segment written ahead, so that deletions commit on a disk that another program fills.
const ROOM_DIVISOR: u64 = 4;
/// Live entries are relocated only when the segments exceed twice their bytes by this many segments.
const SLACK_SEGMENT_COUNT: u64 = 8;

#[derive(Clone, Copy)]
struct Segment {
    file: FileId,
    first_number: u64,
    length: u64,
}

struct Reader {
    directory: Location,
    index: RwLock<Index>,
    damaged_entries: Mutex<BTreeMap<ShardId, u64>>,
}

/// Whether a read failed because of the stored bytes or their sectors, so that a retry would fail too.
fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound | ErrorKind::UnexpectedEof)
        || error.raw_os_error() == Some(libc::EIO)
}

impl Reader {
    fn read_location(&self, location: EntryLocation) -> io::Result<Bytes> {
        let mut data = vec![0; location.summary.length as usize];
        get_file_path(&self.directory, location.file)
            .open_file(OpenMode::Read)?
            .read_exact_at(&mut data, location.offset)?;
        match crc32fast::hash(&data) == location.checksum {
            true => Ok(data.into()),
            false => Err(io::Error::new(ErrorKind::InvalidData, "an entry has the wrong checksum")),
        }
    }

    fn convert_error(&self, error: io::Error) -> Error {
        Error::Wal(format!("{}: {error}", self.directory.display()))
    }
}

impl LogReader for Reader {
    fn read_payload(&self, shard: ShardId, index: u64) -> Result<Bytes> {
        // Held during the read, so that the file is not reused meanwhile.
        let guard = self.index.read();
        let location = guard.find_entry(shard, index);
        let location = location.ok_or(Error::DamagedEntry { shard, index })?;
        self.read_location(location).map_err(|error| match is_damage(&error) {
            true => Error::DamagedEntry { shard, index },
            false => self.convert_error(error),
        })
    }

    fn take_damaged_entries(&self) -> BTreeMap<ShardId, u64> {
        std::mem::take(&mut self.damaged_entries.lock())
    }
}

pub(crate) struct Wal {
    reader: Arc<Reader>,
    segment_bytes: u64,
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// The file and the id of the last segment. Each start begins a new segment.
    active: Option<(File, u64)>,
    /// The length of that file.
    file_length: u64,
    /// Between writes: the last, partial page of the active segment.
    buffer: AlignedBuffer,
    next_number: u64,
    pool: FilePool,
    /// The segments that start below this frame number are relocated, and their files are not reused.
    erased_number: u64,
    /// See [`ROOM_DIVISOR`]. A failure suspends that until the next [`Self::set_spare_bytes`].
    keeps_room: bool,
    _lock: File,
}

impl Wal {
    pub fn open(directory: &Location, segment_bytes: u64) -> Result<(Self, StoredState)> {
        let reader = Arc::new(Reader {
            directory: directory.to_owned(),
            index: RwLock::default(),
            damaged_entries: Mutex::default(),
        });
        Self::load(reader.clone(), segment_bytes).map_err(|error| reader.convert_error(error))
    }

    fn load(reader: Arc<Reader>, segment_bytes: u64) -> io::Result<(Self, StoredState)> {
        let lock = replay::lock_directory(&reader.directory)?;
        let mut files = replay::list_files(&reader.directory)?;
        let replayed = replay::replay_files(&reader.directory, &files)?;
        if replayed.is_none() {
            replay::quarantine_files(&reader.directory, &std::mem::take(&mut files))?;
        }
        // A crash may have left a file whose name is not durable.
        reader.directory.sync_directory()?;
        let Replayed { index, stored, segments, next_number } = replayed.unwrap_or_default();
        *reader.index.write() = index;
        let next_file = files.iter().max().map_or(0, |file| file + 1);
        files.retain(|file| segments.iter().all(|segment| segment.file != *file));
        let pool = FilePool::new(&reader.directory, segment_bytes, files, segments.len(), next_file);
        let wal = Self {
            reader,
            segment_bytes,
            segments,
            active: None,
            file_length: 0,
            buffer: AlignedBuffer::default(),
            next_number,
            pool,
            erased_number: 0,
            keeps_room: false,
            _lock: lock,
        };
        Ok((wal, stored))
    }

    pub fn get_reader(&self) -> Arc<dyn LogReader> {
        self.reader.clone()
    }

    /// Returns the file and the offset of an entry's payload.
    pub fn locate_payload(&self, shard: ShardId, index: u64) -> Option<(Location, u64)> {
        let location = self.reader.index.read().find_entry(shard, index)?;
        Some((get_file_path(&self.reader.directory, location.file), location.offset))
    }

    /// After an error, the same operations may be written again.
    pub fn write_operations(&mut self, operations: &[WalOperation]) -> Result<()> {
        let encode =
            |output: &mut Vec<u8>| operations.iter().for_each(|operation| frame::encode_operation(operation, output));
        self.write_frame(0, encode).map_err(|error| self.reader.convert_error(error))
    }

    /// The frame declares the first `freed_count` segments free.
    fn write_frame(&mut self, freed_count: usize, encode: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        // With a free file, the last small frame of a segment extends no file.
        let margin_bytes = if self.pool.has_free_file() { self.segment_bytes / PREALLOCATION_DIVISOR } else { 0 };
        let is_full = |segment: &Segment| segment.length + margin_bytes >= self.segment_bytes;
        if self.active.is_none() || self.segments.back().is_some_and(is_full) {
            self.start_segment()?;
        }
        let (file, segment_id) = self.active.as_ref().expect("started above");
        let oldest_number = self.segments[freed_count].first_number;
        let segment = self.segments.back_mut().expect("started above");
        let (start, buffer) = (self.buffer.len(), &mut self.buffer);
        buffer.resize(start + HEADER_BYTES);
        buffer.append(encode);
        let end = buffer.len();
        let header = FrameHeader { segment_id: *segment_id, number: self.next_number, oldest_number };
        frame::write_header(header, &mut buffer[start..]);
        let (offset, preallocated_bytes) =
            (segment.length - start as u64, (self.segment_bytes / PREALLOCATION_DIVISOR) as usize);
        let is_preallocating =
            offset + end as u64 > self.file_length && end * MIN_PREALLOCATED_WRITE_COUNT <= preallocated_bytes;
        buffer.resize(if is_preallocating { preallocated_bytes } else { end }.next_multiple_of(PAGE_BYTES));
        // A failed sync may drop the dirty pages. The retry writes all of them again.
        if let Err(error) = file.write_durably_at(buffer, offset) {
            buffer.resize(start);
            return Err(error);
        }
        self.file_length = self.file_length.max(offset + buffer.len() as u64);
        let (body_offset, body) = (segment.length + HEADER_BYTES as u64, &buffer[start + HEADER_BYTES..end]);
        self.reader.index.write().apply_frame(segment.file, body_offset, body).expect("the frame was encoded here");
        segment.length += (end - start) as u64;
        self.next_number += 1;
        buffer.resize(end);
        buffer.remove_prefix(end - end % PAGE_BYTES);
        for segment in self.segments.drain(..freed_count) {
            assert!(
                !self.reader.index.read().live_bytes.contains_key(&segment.file),
                "freed file {} has live entries",
                segment.file
            );
            self.pool.release_file(segment.file, segment.first_number < self.erased_number);
        }
        Ok(())
    }

    fn start_segment(&mut self) -> io::Result<()> {
        let (file_id, file, file_length) = self.pool.take_file()?;
        self.segments.push_back(Segment { file: file_id, first_number: self.next_number, length: 0 });
        self.active = Some((file, self.reader.directory.get_file_system().generate_id()));
        self.file_length = file_length;
        self.buffer.resize(0);
        Ok(())
    }

    /// Makes large writes cheaper, for 2 MiB of memory. Call it before the first write.
    pub fn use_huge_pages(&mut self) {
        assert!(self.active.is_none(), "the buffer holds the last page of the active segment");
        self.buffer = AlignedBuffer::with_huge_pages();
    }

    /// Keeps about `byte_count` of written files, so that a log of that size extends none.
    pub fn set_spare_bytes(&mut self, byte_count: u64) {
        self.pool.set_spare_bytes(byte_count);
        self.keeps_room = true;
    }

    pub fn has_work(&self) -> bool {
        self.pool.has_work() || self.is_erasing() || self.lacks_room()
    }

    /// The length of the active segment once it has used the room. Beyond `segment_bytes`, that continues in a free file.
    fn get_room_end(&self) -> Option<u64> {
        let segment = self.segments.back().filter(|_| self.keeps_room && self.active.is_some())?;
        Some(segment.length + self.segment_bytes / ROOM_DIVISOR)
    }

    fn lacks_room(&self) -> bool {
        self.get_room_end().is_some_and(|end| {
            self.file_length < end.min(self.segment_bytes) || end > self.segment_bytes && !self.pool.has_free_file()
        })
    }

    /// Makes one write of zeros, to the active file or to a spare one.
    fn add_room(&mut self) -> io::Result<()> {
        let (Some((file, _)), Some(end)) = (&self.active, self.get_room_end()) else { return Ok(()) };
        if self.file_length >= end.min(self.segment_bytes) {
            return self.pool.fill_spare_file();
        }
        let (offset, mut zeros) = (self.file_length.next_multiple_of(PAGE_BYTES as u64), AlignedBuffer::default());
        zeros.resize(((self.segment_bytes / PREALLOCATION_DIVISOR) as usize).max(1).next_multiple_of(PAGE_BYTES));
        file.write_durably_at(&zeros, offset)?;
        self.file_length = offset + zeros.len() as u64;
        Ok(())
    }

    /// Does a bounded amount of work, and usually none. Call it after each write, and repeatedly while idle.
    pub fn reclaim_space(&mut self, is_idle: bool) -> Result<()> {
        let (freed, deleted) = (self.free_segments(), self.pool.run_step(is_idle));
        let filled = if is_idle && self.lacks_room() { self.add_room() } else { Ok(()) };
        self.keeps_room &= filled.is_ok();
        freed.and(deleted).and(filled).map_err(|error| self.reader.convert_error(error))
    }

    /// Starts to remove every byte that is not live from the directory: entries hold values that were since deleted.
    /// Call [`Self::reclaim_space`] while [`Self::has_work`] to finish.
    pub fn start_erasure(&mut self) -> Result<()> {
        let mut start = || {
            replay::remove_old_quarantine(&self.reader.directory)?;
            self.pool.erase_free_files();
            // An empty segment may hold a frame whose write failed, and no two segments may start with the same number.
            self.active.take_if(|_| self.segments.back().is_some_and(|segment| segment.length > 0));
            self.erased_number = self.next_number;
            self.write_frame(0, |_| ())
        };
        start().map_err(|error| self.reader.convert_error(error))
    }

    /// Deletes the damaged files that an earlier start has set aside.
    pub fn remove_quarantine(&self) -> Result<()> {
        replay::remove_quarantine(&self.reader.directory).map_err(|error| self.reader.convert_error(error))
    }

    /// Reports whether a file from before [`Self::start_erasure`] remains.
    pub fn has_erased_files(&self) -> bool {
        self.is_erasing() || self.pool.has_erased_files()
    }

    /// Returns the last index that the log of `shard` has dropped, or `None` if this node has no replica of it.
    pub fn find_truncated_index(&self, shard: ShardId) -> Option<u64> {
        self.reader.index.read().find_truncated_index(shard)
    }

    /// Counts the removals of replicas whose entries the files may hold. It never decreases.
    pub fn count_removed_replicas(&self) -> u64 {
        self.reader.index.read().removal_count
    }

    fn is_erasing(&self) -> bool {
        self.segments.front().is_some_and(|segment| segment.first_number < self.erased_number)
    }

    fn free_segments(&mut self) -> io::Result<()> {
        let index = self.reader.index.read();
        let sealed = self.segments.iter().take(self.segments.len().saturating_sub(1)).map(|segment| segment.file);
        let mut files: Vec<_> = sealed.clone().take_while(|file| !index.live_bytes.contains_key(file)).collect();
        let mut entries = Vec::new();
        let total_bytes: u64 = self.segments.iter().map(|segment| segment.length).sum();
        let is_sparse =
            total_bytes > 2 * index.live_bytes.values().sum::<u64>() + SLACK_SEGMENT_COUNT * self.segment_bytes;
        if files.is_empty() && (is_sparse || self.is_erasing()) {
            files.extend(sealed.take(1));
            let mut result = Ok(());
            for (shard, entry_index, location) in files.iter().flat_map(|file| index.list_entries(*file)) {
                let position = LogPosition { term: location.summary.term, index: entry_index };
                let is_membership = location.summary.is_membership;
                match self.reader.read_location(location) {
                    Ok(data) => entries.push((shard, LogEntry { position, is_membership, data })),
                    Err(error) if is_damage(&error) => {
                        self.reader.damaged_entries.lock().insert(shard, entry_index);
                        result = Err(error);
                    }
                    Err(error) => return Err(error),
                }
            }
            result?;
        }
        if files.is_empty() {
            return Ok(());
        }
        let records = index.list_records(&files);
        drop(index);
        self.write_frame(files.len(), |output| {
            records.iter().for_each(|record| frame::encode_record(record, output));
            entries.iter().for_each(|(shard, entry)| frame::encode_entry(*shard, entry, true, output));
        })
    }
}
