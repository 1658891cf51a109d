//! Keeps the values of the items that a sequence of pages will reach next.
//!
//! Items that were written in random order are spread over all records, so each page alone would decompress most of
//! the household. A *window* of the following items is therefore copied in one pass over the log, into a file without a
//! name. Like the kernel's read-ahead, the window grows while each page continues the previous one, so a list of any
//! household takes a few passes.

use std::io;

use bytes::Bytes;
use homestate_core::{DeviceId, Position};
use homestate_fs::{File, Location, OpenMode};

use super::LogCache;
use crate::{
    Result,
    blocking::{call_blocking, read_exact},
    format::append_serialized,
    index::versions::{Payload, StoredVersion, Versions},
};

const GROWTH_FACTOR: usize = 64;
/// In the measure of [`get_item_bytes`].
const MAX_WINDOW_BYTES: usize = 1 << 30;
/// A version takes 12 bytes of memory, and 40 more during the pass.
const MAX_WINDOW_VERSION_COUNT: usize = 2 << 20;
/// A window takes at most this fraction (1/n) of the free disk space.
const FREE_SPACE_DIVISOR: u64 = 8;
/// The items that are in memory at once during the pass.
const STEP_BYTES: usize = 4 << 20;
const CHECKSUM_BYTES: usize = 4;

#[derive(Default)]
pub struct ReadAhead {
    /// The first and the last key of the window.
    keys: Option<(String, String)>,
    window_bytes: usize,
    /// `None` for the window of a first page, which only detects a second one.
    copy: Option<WindowCopy>,
}

struct WindowCopy {
    /// For each of `positions`: its payload in `postcard`, and a CRC-32 of that.
    file: File,
    /// Ascending.
    positions: Vec<Position>,
    /// One more than `positions`.
    offsets: Vec<u32>,
}

pub fn get_item_bytes(key: &str, versions: &[StoredVersion]) -> usize {
    key.len() + versions.iter().map(|stored| 2 * size_of::<Payload>() + stored.value_length as usize).sum::<usize>()
}

pub fn count_page_bytes(items: &[(String, Versions)]) -> usize {
    items.iter().map(|(key, versions)| get_item_bytes(key, versions)).sum()
}

impl ReadAhead {
    /// Returns the memory in bytes, and the number of open descriptors.
    pub fn get_usage(&self) -> (usize, usize) {
        self.copy.as_ref().map_or((0, 0), |copy| (size_of_val(&copy.positions[..]) + size_of_val(&copy.offsets[..]), 1))
    }

    fn contains_key(&self, key: &str) -> bool {
        self.keys.as_ref().is_some_and(|(first, last)| (first.as_str()..=last.as_str()).contains(&key))
    }
}

/// Returns a file that is deleted when it is closed. One that a crash leaves is not in the catalog.
fn create_unnamed_file(directory: &Location) -> io::Result<File> {
    let path = directory.join(format!("{:016x}.window", directory.get_file_system().generate_id()));
    let file = path.open_file(OpenMode::CreateNew)?;
    path.remove_file().map(|()| file)
}

impl LogCache {
    /// Loads the payloads of a page of user items. If it continues the previous page beyond the window, it starts a
    /// larger window.
    pub(super) fn load_page_payloads(
        &mut self,
        prefix: &str,
        after_key: Option<&str>,
        items: &mut [(String, Versions)],
        is_exhausted: bool,
    ) -> Result<()> {
        if let (Some((first_key, _)), Some((last_key, _))) = (items.first(), items.last())
            && !is_exhausted
            && !self.read_ahead.contains_key(last_key)
        {
            let (previous, page_bytes) = (std::mem::take(&mut self.read_ahead), count_page_bytes(items));
            let keys = Some((first_key.clone(), last_key.clone()));
            self.read_ahead = ReadAhead { keys, window_bytes: page_bytes, copy: None };
            if after_key.is_some_and(|key| previous.contains_key(key)) {
                let window_bytes = previous.window_bytes.max(page_bytes).saturating_mul(GROWTH_FACTOR);
                drop(previous);
                let run_blocking = self.files.run_blocking;
                call_blocking(run_blocking, || self.fill_window(prefix, after_key, window_bytes))?;
            }
        }
        for stored in items.iter_mut().flat_map(|(_, versions)| versions).filter(|stored| stored.payload.is_none()) {
            stored.payload = self.read_copied_payload(stored.position).map(Box::new);
        }
        if is_exhausted {
            self.read_ahead = ReadAhead::default();
        }
        self.load_payloads(items.iter_mut().flat_map(|(_, versions)| versions))
    }

    /// Returns `None` if the window lacks `position`, or if its file fails.
    fn read_copied_payload(&self, position: Position) -> Option<Payload> {
        let copy = self.read_ahead.copy.as_ref()?;
        let index = copy.positions.binary_search(&position).ok()?;
        let (offset, length) = (copy.offsets[index], copy.offsets[index + 1] - copy.offsets[index]);
        let bytes = Bytes::from(read_exact(&copy.file, offset.into(), length as usize, self.files.run_blocking).ok()?);
        let (document, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        let document = Some(document).filter(|document| crc32fast::hash(document).to_le_bytes() == *checksum)?;
        let (device, read_position, timestamp_ms, value): (DeviceId, _, _, &[u8]) =
            postcard::from_bytes(document).ok()?;
        Some(Payload { device, read_position, timestamp_ms, value: bytes.slice_ref(value) })
    }

    /// Copies the items after `after_key`. The window stays as it is if the disk has no room for the copy.
    fn fill_window(&mut self, prefix: &str, after_key: Option<&str>, window_bytes: usize) -> Result<()> {
        let directory = self.files.get_directory();
        let (Ok(space), Ok(file)) =
            (directory.get_file_system().read_disk_space(directory), create_unnamed_file(directory))
        else {
            return Ok(());
        };
        let max_bytes = window_bytes.min(MAX_WINDOW_BYTES).min((space.available_bytes / FREE_SPACE_DIVISOR) as usize);
        let (mut entries, mut last_key, mut window_bytes) = (Vec::new(), after_key.map(str::to_owned), 0);
        while window_bytes < max_bytes && entries.len() < MAX_WINDOW_VERSION_COUNT {
            self.trim_transient();
            let step_bytes = STEP_BYTES.min(max_bytes - window_bytes);
            let mut items = self.list_versions(prefix, last_key.as_deref(), usize::MAX, step_bytes)?;
            window_bytes += count_page_bytes(&items);
            // A page loads a larger item by itself, within its own memory limit.
            let small_items = items.iter().filter(|(key, versions)| get_item_bytes(key, versions) <= STEP_BYTES);
            entries.extend(small_items.flat_map(|(_, versions)| versions).cloned());
            let Some((key, _)) = items.pop() else { break };
            last_key = Some(key);
        }
        entries.sort_unstable_by_key(|entry| entry.position);
        if let (Some(copy), Some((_, window_end)), Some(last_key)) =
            (self.copy_payloads(file, &mut entries)?, &mut self.read_ahead.keys, last_key)
        {
            *window_end = last_key.max(std::mem::take(window_end));
            (self.read_ahead.window_bytes, self.read_ahead.copy) = (window_bytes, Some(copy));
        }
        Ok(())
    }

    /// Returns `None` if a write to `file` fails.
    fn copy_payloads(&mut self, file: File, entries: &mut [StoredVersion]) -> Result<Option<WindowCopy>> {
        let (mut offsets, mut remaining, mut buffer) = (vec![0], &mut *entries, Vec::new());
        while !remaining.is_empty() {
            let mut step_bytes = 0;
            let is_within_step = |versions: &&[StoredVersion]| {
                let previous_bytes = step_bytes;
                step_bytes += get_item_bytes("", versions);
                previous_bytes < STEP_BYTES
            };
            let step_length = remaining.chunks(1).take_while(is_within_step).count();
            let versions = remaining.split_off_mut(..step_length).expect("step_length counts its elements");
            self.trim_transient();
            self.read_payloads(versions.iter_mut().filter(|stored| stored.payload.is_none()).collect(), false)?;
            let start_offset = offsets[offsets.len() - 1];
            buffer.clear();
            for payload in versions.iter_mut().map(|stored| stored.payload.take().expect("read_payloads loads all")) {
                let start = buffer.len();
                append_serialized(
                    &mut buffer,
                    &(payload.device, payload.read_position, payload.timestamp_ms, &payload.value),
                );
                buffer.extend(crc32fast::hash(&buffer[start..]).to_le_bytes());
                offsets.push(start_offset + buffer.len() as u32);
            }
            if file.write_all_at(&buffer, start_offset.into()).is_err() {
                return Ok(None);
            }
        }
        Ok(Some(WindowCopy { file, positions: entries.iter().map(|entry| entry.position).collect(), offsets }))
    }
}
