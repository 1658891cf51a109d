//! History files: one per household, named `<household>.history`.
//!
//! A file is a sequence of self-contained blocks, each appended by one `write` call, so several
//! processes may record into one file. A block is the magic bytes `HSHI`, the format version and
//! the payload length (both little-endian `u32`), and a checksummed zstd frame of postcard-encoded
//! events.

use std::fs::{self, OpenOptions};
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{Event, Item, Operation, ReadId, Replica, Selector};

/// The version of the block payload encoding.
pub const FORMAT_VERSION: u32 = 1;
const MAGIC: [u8; 4] = *b"HSHI";
const HEADER_BYTES: usize = 12;
const BLOCK_BYTES: usize = 32 * 1024;
const EXTENSION: &str = "history";

/// A history file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("{path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path}: format version {version} is not supported (expected {FORMAT_VERSION})")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("{path}: invalid block at offset {offset}: {cause}")]
    InvalidBlock { path: PathBuf, offset: usize, cause: String },
    #[error("{path}: the directory contains no .{EXTENSION} file")]
    NoHistories { path: PathBuf },
}

fn wrap_io_error(path: &Path) -> impl FnOnce(io::Error) -> HistoryError {
    move |source| HistoryError::Io { path: path.to_owned(), source }
}

/// Records one household's events. It is thread-safe and holds no file descriptor.
#[derive(Debug)]
pub struct HistoryWriter {
    path: Option<PathBuf>,
    next_read_id: AtomicU64,
    state: Mutex<WriterState>,
}

#[derive(Debug, Default)]
struct WriterState {
    buffer: Vec<u8>,
    /// Digests of the final states whose items are already recorded.
    listed_digests: Vec<u128>,
    /// The first failure to append a block, which `flush` reports.
    error: Option<io::Error>,
}

impl HistoryWriter {
    /// Creates a writer that appends to `<directory>/<household>.history`.
    pub fn create(directory: &Path, household: &str) -> Result<Self, HistoryError> {
        fs::create_dir_all(directory).map_err(wrap_io_error(directory))?;
        Ok(Self::with_path(Some(directory.join(format!("{household}.{EXTENSION}")))))
    }

    /// Creates a writer that keeps its events for [`Self::take_events`].
    pub fn create_in_memory() -> Self {
        Self::with_path(None)
    }

    fn with_path(path: Option<PathBuf>) -> Self {
        Self { path, next_read_id: AtomicU64::new(0), state: Mutex::default() }
    }

    /// Records an operation. An I/O error is reported by [`Self::flush`].
    pub fn record(&self, start_ns: u64, end_ns: u64, operation: Operation) {
        let event = Event { start_ns, end_ns, operation };
        let mut state = self.state.lock();
        postcard::to_io(&event, &mut state.buffer).expect("encoding into a Vec cannot fail");
        if state.buffer.len() >= BLOCK_BYTES {
            self.append_buffer(&mut state);
        }
    }

    /// Records a read under a new identifier, which is unique within this writer.
    pub fn record_read(
        &self,
        start_ns: u64,
        end_ns: u64,
        replica: Replica,
        selector: Selector,
        items: Vec<Item>,
    ) -> ReadId {
        let id = self.next_read_id.fetch_add(1, Ordering::Relaxed);
        self.record(start_ns, end_ns, Operation::Read { replica, id, selector, items });
        id
    }

    /// Records all items of `replica` after the drain, in any order. Equal states are stored once.
    pub fn record_final_state(&self, time_ns: u64, replica: Replica, mut items: Vec<Item>) {
        items.retain(|item| item.versions.iter().any(|(_, value)| value.is_some()));
        let mut encoded = Vec::new();
        let mut digest = 0u128;
        for item in &mut items {
            item.versions.sort_unstable();
            encoded.clear();
            postcard::to_io(item, &mut encoded).expect("encoding into a Vec cannot fail");
            digest = digest.wrapping_add(xxh3_128(&encoded));
        }
        let mut state = self.state.lock();
        let is_listed = state.listed_digests.contains(&digest);
        state.listed_digests.push(digest);
        drop(state);
        let items = (!is_listed).then_some(items);
        self.record(time_ns, time_ns, Operation::FinalState { replica, digest, items });
    }

    /// Appends the buffered events to the file, and reports any earlier failure to do so.
    pub fn flush(&self) -> Result<(), HistoryError> {
        let mut state = self.state.lock();
        self.append_buffer(&mut state);
        match (state.error.take(), &self.path) {
            (Some(error), Some(path)) => Err(wrap_io_error(path)(error)),
            _ => Ok(()),
        }
    }

    /// Removes and returns the events of an in-memory writer.
    pub fn take_events(&self) -> Vec<Event> {
        let buffer = std::mem::take(&mut self.state.lock().buffer);
        let mut events = Vec::new();
        decode_events(&buffer, &mut events).expect("the buffer holds only encoded events");
        events
    }

    fn append_buffer(&self, state: &mut WriterState) {
        let Some(path) = &self.path else { return };
        let buffer = std::mem::take(&mut state.buffer);
        if !buffer.is_empty()
            && let Err(error) = append_block(path, &buffer)
        {
            state.error.get_or_insert(error);
        }
    }
}

impl Drop for HistoryWriter {
    fn drop(&mut self) {
        if let Err(error) = self.flush() {
            eprintln!("cannot write history: {error}");
        }
    }
}

fn append_block(path: &Path, events: &[u8]) -> io::Result<()> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    let payload = compressor.compress(events)?;
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
    let block = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &length.to_le_bytes(), &payload].concat();
    OpenOptions::new().create(true).append(true).open(path)?.write_all(&block)
}

fn decode_events(mut encoded: &[u8], events: &mut Vec<Event>) -> postcard::Result<()> {
    while !encoded.is_empty() {
        let (event, remainder) = postcard::take_from_bytes(encoded)?;
        events.push(event);
        encoded = remainder;
    }
    Ok(())
}

/// Reads all events of a history file.
pub fn read_history(path: &Path) -> Result<Vec<Event>, HistoryError> {
    let bytes = fs::read(path).map_err(wrap_io_error(path))?;
    let mut events = Vec::new();
    let mut offset = 0;
    while offset < bytes.len() {
        let build_error = |cause: String| HistoryError::InvalidBlock { path: path.to_owned(), offset, cause };
        let (header, remainder) = bytes[offset..]
            .split_first_chunk::<HEADER_BYTES>()
            .ok_or_else(|| build_error("truncated header".into()))?;
        let (fields, _) = header.as_chunks::<4>();
        if fields[0] != MAGIC {
            return Err(build_error("incorrect magic bytes".into()));
        }
        let version = u32::from_le_bytes(fields[1]);
        if version != FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion { path: path.to_owned(), version });
        }
        let length = u32::from_le_bytes(fields[2]) as usize;
        let payload = remainder.get(..length).ok_or_else(|| build_error("truncated payload".into()))?;
        let encoded = zstd::decode_all(payload).map_err(|error| build_error(error.to_string()))?;
        decode_events(&encoded, &mut events).map_err(|error| build_error(error.to_string()))?;
        offset += HEADER_BYTES + length;
    }
    Ok(events)
}

/// Lists the history files of `directory` in name order. A directory without any is an error.
pub fn list_history_files(directory: &Path) -> Result<Vec<PathBuf>, HistoryError> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).map_err(wrap_io_error(directory))? {
        let path = entry.map_err(wrap_io_error(directory))?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            paths.push(path);
        }
    }
    if paths.is_empty() {
        return Err(HistoryError::NoHistories { path: directory.to_owned() });
    }
    paths.sort();
    Ok(paths)
}
