//! What a node keeps in memory for every household, active or not: enough to append without a read.

use std::{
    io::ErrorKind,
    sync::{Arc, atomic::AtomicBool},
};

use homestate_core::{Cursor, HouseholdId, Position, knowledge::Epoch, record::Append};
use homestate_fs::{AlignedBuffer, File, Location, MIN_DIRECT_BYTES, OpenMode, PAGE_BYTES};
use parking_lot::Mutex;

use crate::{
    Result, StorageError,
    background::get_unix_time_s,
    cache::CacheSlot,
    error::PathContext,
    format::{
        catalog::{HouseholdEntry, LogState, TailFile},
        encode_file_header,
        file::{FileExtent, FileSet},
        frame::{Frame, Metadata},
        manifest::Manifest,
    },
    outbox_index::may_write_outbox,
    writeback::UnsyncedPaths,
};

/// Bounds the buffer in which frames are encoded.
const MAX_WRITE_BYTES: usize = 1 << 20;

pub struct Household {
    pub id: HouseholdId,
    pub generation: u32,
    /// Never held during I/O.
    pub state: Mutex<HouseholdState>,
    /// By [`CacheKind`](crate::cache::CacheKind). Held by a reader for as long as it reads the household's files.
    pub caches: [Mutex<CacheSlot>; 2],
    /// Held while the household is indexed or compacted.
    pub maintenance: Mutex<()>,
    /// A reader has needed the index of user keys since the household was last indexed.
    pub are_user_keys_read: AtomicBool,
}

#[derive(Default)]
pub struct HouseholdState {
    /// Changed only under the node's writer lock.
    pub written: LogState,
    /// Applied after `written`, and shared with the writer.
    captured: Option<Arc<Vec<Frame>>>,
    /// Applied after `captured`.
    pending: Vec<Frame>,
    /// The memory of the unwritten frames that are [retained](crate::small_tails).
    pub retained_bytes: usize,
    /// The head after `pending`.
    pub head: Cursor,
    pub restore_attempt: Option<u64>,
    pub is_removed: bool,
    pub is_maintenance_queued: bool,
    /// The manifest whose files the current or last reader of each cache uses.
    pub cached_manifests: [Option<FileExtent>; 2],
    /// The writes to the tail that have had an erasure, since the start.
    pub erasure_count: u32,
    /// The written head at which a shortage of disk space has last compacted it.
    pub reclaimed_position: Position,
    /// The state of each [`PinnedFiles`].
    pub pinned_logs: Vec<Arc<LogState>>,
    /// During a repair: the frames applied since its start, with their Raft indexes.
    pub repair_frames: Option<Vec<(u64, Frame)>>,
}

/// The written state of a household. None of its files is deleted until this is dropped.
pub struct PinnedFiles {
    pub household: Arc<Household>,
    pub log: Arc<LogState>,
}

impl PinnedFiles {
    pub fn new(household: Arc<Household>) -> Self {
        let mut state = household.state.lock();
        let log = Arc::new(state.written.clone());
        state.pinned_logs.push(log.clone());
        drop(state);
        Self { household, log }
    }
}

impl Drop for PinnedFiles {
    fn drop(&mut self) {
        let pinned_logs = &mut self.household.state.lock().pinned_logs;
        pinned_logs.retain(|log| !Arc::ptr_eq(log, &self.log));
        pinned_logs.shrink_to_fit();
    }
}

/// The pending frames of a household at one Raft index.
pub struct PendingWrite {
    pub frames: Arc<Vec<Frame>>,
    head: Cursor,
    restore_attempt: Option<u64>,
}

impl HouseholdState {
    /// Queues `append` if it starts at the head, and returns the memory that it takes.
    pub fn push_append(&mut self, append: Append) -> Option<usize> {
        let mut last_position = self.head.position;
        for record in &append.records {
            let write_count = record.batch.get_write_count() as u64;
            let positions = (record.positions.get_first(), record.positions.get_last());
            if write_count == 0 || positions != (last_position + 1, last_position + write_count) {
                return None;
            }
            last_position += write_count;
        }
        if append.records.is_empty() || self.restore_attempt.is_some() {
            return None;
        }
        let epoch = Epoch { id: append.epoch, first_position: self.head.position + 1 };
        let metadata = (append.epoch != self.head.epoch || self.head.position == 0)
            .then(|| Frame::Metadata(Metadata { epochs: vec![epoch], ..Metadata::default() }));
        self.head = Cursor { epoch: append.epoch, position: last_position };
        Some(self.push_frames(metadata.into_iter().chain(append.records.into_iter().map(Frame::Record))))
    }

    pub fn push_frames(&mut self, frames: impl Iterator<Item = Frame>) -> usize {
        let start = self.pending.len();
        self.pending.extend(frames);
        self.pending[start..].iter().map(Frame::get_memory_bytes).sum()
    }

    /// Calls `push` for the Raft entry at `index`, and records its frames if a repair is running. Returns the result of
    /// `push`, and whether the frames may write the outbox.
    pub fn apply_entry(&mut self, index: u64, push: impl FnOnce(&mut Self) -> Option<usize>) -> Option<(usize, bool)> {
        let start = self.pending.len();
        let byte_count = push(self);
        if let Some(frames) = &mut self.repair_frames {
            frames.extend(self.pending[start..].iter().map(|frame| (index, frame.clone())));
        }
        Some((byte_count?, self.pending[start..].iter().any(may_write_outbox)))
    }

    /// Returns every unwritten frame, those of a failed write included. The caller holds the writer lock.
    pub fn capture_pending(&mut self) -> Option<PendingWrite> {
        let frames = match self.captured.take() {
            None if self.pending.is_empty() => return None,
            None => std::mem::take(&mut self.pending),
            Some(frames) => Arc::unwrap_or_clone(frames).into_iter().chain(self.pending.drain(..)).collect(),
        };
        let frames = self.captured.insert(Arc::new(frames)).clone();
        Some(PendingWrite { frames, head: self.head, restore_attempt: self.restore_attempt })
    }

    /// Reports whether an erasure or an interrupted compaction has left superseded writes in the files.
    pub fn is_erase_requested(&self) -> bool {
        self.written.modified_since_s == Some(crate::erasure::DUE_TIME_S)
    }

    pub fn iter_unwritten(&self) -> impl Iterator<Item = &Frame> {
        self.captured.as_deref().map_or(&[][..], Vec::as_slice).iter().chain(&self.pending)
    }

    /// Returns the memory that the frames took, and the retained part of it.
    pub fn discard_unwritten(&mut self) -> (usize, usize) {
        let byte_count = self.iter_unwritten().map(Frame::get_memory_bytes).sum();
        (self.captured, self.pending) = Default::default();
        (byte_count, std::mem::take(&mut self.retained_bytes))
    }
}

impl Household {
    pub fn new(HouseholdEntry { id, generation, log }: HouseholdEntry) -> Arc<Self> {
        let state =
            HouseholdState { head: log.head, restore_attempt: log.restore_attempt, written: log, ..Default::default() };
        Arc::new(Self {
            id,
            generation,
            state: Mutex::new(state),
            caches: Default::default(),
            maintenance: Mutex::new(()),
            are_user_keys_read: AtomicBool::new(false),
        })
    }

    /// Returns a household with `log` and a directory name of its own.
    pub fn generate(directory: &Location, id: HouseholdId, log: LogState) -> Arc<Self> {
        Self::new(HouseholdEntry { id, generation: directory.get_file_system().generate_id() as u32, log })
    }

    pub fn get_directory(&self, households_directory: &Location) -> Location {
        households_directory.join(format!("{}.{:08x}", self.id, self.generation))
    }

    pub fn get_entry(&self) -> HouseholdEntry {
        HouseholdEntry { id: self.id, generation: self.generation, log: self.state.lock().written.clone() }
    }

    /// Appends `write` to the last tail file, over any bytes that a crash left there.
    /// The caller holds the writer lock.
    pub fn write_pending(
        &self,
        households_directory: &Location,
        write: &PendingWrite,
        buffer: &mut AlignedBuffer,
        unsynced_paths: &mut UnsyncedPaths,
    ) -> Result<()> {
        let mut tail = {
            let files = &mut self.state.lock().written.tail;
            if files.is_empty() {
                files.push(TailFile::generate(households_directory));
            }
            files[files.len() - 1]
        };
        let directory = self.get_directory(households_directory);
        let path = tail.file.id.get_path(&directory);
        // The bytes have the same offset within a page in memory as in the file.
        buffer.resize(tail.file.length as usize % PAGE_BYTES);
        let file = if tail.file.length == 0 {
            match directory.create_directory() {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error).with_path(&directory),
                Err(_) => {}
                Ok(()) => unsynced_paths.insert_directory(households_directory.to_owned()),
            }
            unsynced_paths.insert_directory(directory);
            buffer.append(|output| output.extend(encode_file_header()));
            path.open_file(OpenMode::Truncate).with_path(&path)?
        } else {
            open_truncated(&path, tail.file.length)?
        };
        let first_offset = tail.file.length;
        for (index, frame) in write.frames.iter().enumerate() {
            let is_last = index + 1 == write.frames.len();
            // A direct write takes only whole pages, and the rest would cost two more writes: here and in the next append.
            let is_padded = is_last && buffer.len() + frame.get_memory_bytes() >= MIN_DIRECT_BYTES;
            let offset = tail.file.length - tail.file.length % PAGE_BYTES as u64 + buffer.len() as u64;
            buffer.append(|output| frame.encode_for_tail(output, is_padded.then_some(offset)));
            if buffer.len() >= MAX_WRITE_BYTES || is_last {
                let bytes = &buffer[tail.file.length as usize % PAGE_BYTES..];
                file.write_uncached(bytes, tail.file.length).with_path(&path)?;
                tail.file.length += bytes.len() as u64;
                buffer.resize(tail.file.length as usize % PAGE_BYTES);
            }
        }
        unsynced_paths.insert_file(path, first_offset..tail.file.length);

        tail.frame_count += write.frames.len() as u64;
        tail.write_count += write.frames.iter().map(Frame::get_write_count).sum::<usize>() as u64;
        let mut state = self.state.lock();
        state.captured = None;
        let written = &mut state.written;
        written.tail.pop();
        written.tail.push(tail);
        (written.head, written.restore_attempt) = (write.head, write.restore_attempt);
        written.modified_since_s.get_or_insert_with(|| get_unix_time_s(households_directory));
        Ok(())
    }
}

/// Opens a tail file for writing and cuts off what follows its committed `length`.
pub fn open_truncated(path: &Location, length: u64) -> Result<File> {
    let file = path.open_file(OpenMode::Write).with_committed_path(path)?;
    let actual_length = file.get_length().with_path(path)?;
    if actual_length < length {
        return Err(StorageError::build_corrupt(path, format_args!("{actual_length} bytes, expected {length}")));
    }
    if actual_length > length {
        file.set_length(length).with_path(path)?;
    }
    Ok(file)
}

/// Returns every file that `log` refers to.
pub fn list_files(directory: &Location, log: &LogState) -> Result<Vec<FileExtent>> {
    let manifest = Manifest::read(&mut FileSet::new(directory.to_owned()), log.manifest)?;
    Ok(log.manifest.into_iter().chain(manifest.iter_files()).chain(log.iter_tail_files()).collect())
}
