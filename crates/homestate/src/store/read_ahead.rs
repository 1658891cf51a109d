//! The writes that the next pages of a listing need.
//!
//! Items that were written in another order than their keys' are spread over the log, so each would cost the
//! decompression of a record. One pass over the log copies them to a [`Spill`] instead. A page still takes its rows from the
//! index, and the write at a position never changes, so writes between the pages invalidate nothing here.

use std::{ops::ControlFlow, path::Path};

use homestate_core::{
    Cursor, DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    item::LiveVersion,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{
    StoreTransaction,
    index::{self, IndexRow, KeyRange, RowFilter},
    records,
    spill::{self, Spill},
};
use crate::Result;

/// More goes to a file, if the disk has room.
const MEMORY_CAPACITY_BYTES: usize = if cfg!(test) { 64 << 10 } else { 8 << 20 };
const FILE_CAPACITY_BYTES: usize = 1 << 30;
/// Bounds the positions and the offsets to 18 MB.
const MAX_WRITE_COUNT: usize = 1_500_000;
/// The usual size of a write's header and checksum.
const WRITE_OVERHEAD_BYTES: usize = 40;
/// A listing reads ahead once its consecutive pages have needed this many other writes.
const MISSES_BEFORE_REFILL: usize = 1500;
/// The buffer of a listing that was abandoned is released by the first write after this time.
const IDLE_TIMEOUT_MS: u64 = 10_000;

/// The value follows it.
#[derive(Serialize, Deserialize)]
struct BufferedHeader {
    version: Version,
    device: DeviceId,
    read_position: Position,
    timestamp_ms: i64,
    is_put: bool,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The first and the last key of the previous page.
    page_bounds: [String; 2],
    miss_count: usize,
    used_at_ms: u64,
    /// The log to which `positions` belong.
    head: Cursor,
    /// Sorted. `writes` has an entry for each.
    positions: Vec<Position>,
    writes: Spill,
}

impl ReadAhead {
    pub fn find_version(&self, position: Position) -> Option<LiveVersion> {
        let entry = self.writes.read_entry(self.positions.binary_search(&position).ok()?)?;
        let (BufferedHeader { version, device, read_position, timestamp_ms, is_put }, value) =
            postcard::take_from_bytes(&entry).ok()?;
        let (value, position) = (is_put.then(|| entry.slice_ref(value)), Some(position));
        Some(LiveVersion { version, device, value, position, read_position, timestamp_ms })
    }

    pub fn release_if_idle(&mut self, now_ms: u64) {
        if now_ms.saturating_sub(self.used_at_ms) > IDLE_TIMEOUT_MS {
            *self = Self::default();
        }
    }
}

/// A page of a listing, before its values are loaded.
pub(super) struct PageRows<'a> {
    pub prefix: &'a str,
    pub after_key: Option<&'a str>,
    pub filter: RowFilter,
    pub rows: &'a [(String, IndexRow)],
    pub is_last: bool,
}

/// Reads ahead from `page` on, if this transaction has a [`ReadAhead`] and its listing needs that.
pub(super) fn update_read_ahead(transaction: &mut StoreTransaction<'_>, page: &PageRows<'_>) -> Result<()> {
    let Some(mut buffer) = transaction.read_ahead.take() else { return Ok(()) };
    if !transaction.contains_cursor(buffer.head)? {
        buffer = ReadAhead::default();
    }
    // A caller may have fetched an item more than it has used.
    let [first_key, last_key] = &buffer.page_bounds;
    let is_continued = page.after_key.is_some_and(|key| (first_key.as_str()..=last_key).contains(&key));
    let entries = page.rows.iter().flat_map(|(_, row)| row.iter_visible(transaction.state.head.position));
    let positions = entries.filter_map(|entry| entry.get_position());
    let miss_count = positions.filter(|position| buffer.positions.binary_search(position).is_err()).count();
    buffer.miss_count = miss_count + if is_continued { buffer.miss_count } else { 0 };
    if is_continued && !page.is_last && buffer.miss_count >= MISSES_BEFORE_REFILL {
        drop(buffer);
        buffer = read_following_writes(transaction, page, transaction.store.get_directory())?;
        // The listing is known to be long, so its next miss reads ahead at once.
        buffer.miss_count = MISSES_BEFORE_REFILL - 1;
    }
    buffer.page_bounds = [page.rows.first(), page.rows.last()].map(|row| row.map_or("", |row| &row.0).to_owned());
    buffer.used_at_ms = transaction.store.get_clock().get_boot_time().uptime_ms;
    transaction.read_ahead = Some(buffer);
    Ok(())
}

/// A large buffer is a file in `directory`. If that fails, a small one is in memory.
fn read_following_writes(
    transaction: &StoreTransaction<'_>,
    page: &PageRows<'_>,
    directory: Option<&Path>,
) -> Result<ReadAhead> {
    let capacity_bytes = directory.map_or(0, spill::get_file_capacity);
    let (positions, byte_count) =
        list_following_positions(transaction, page, capacity_bytes.clamp(MEMORY_CAPACITY_BYTES, FILE_CAPACITY_BYTES))?;
    let mut writes = match directory.filter(|_| byte_count > MEMORY_CAPACITY_BYTES) {
        Some(directory) => Spill::in_directory(directory),
        None => Ok(Spill::in_memory(byte_count)),
    };
    let mut entry = Vec::new();
    records::read_writes(transaction.connection, &positions, drop, |_, header, value| {
        let &WriteHeader { version, device, read_position, timestamp_ms, operation, .. } = header;
        let header =
            BufferedHeader { version, device, read_position, timestamp_ms, is_put: operation == Operation::Put };
        entry.clear();
        entry = postcard::to_extend(&header, std::mem::take(&mut entry)).expect("a vector takes any header");
        entry.extend_from_slice(value);
        if let Ok(Err(error)) = writes.as_mut().map(|writes| writes.append_entry(&entry)) {
            writes = Err(error);
        }
    })?;
    match writes.and_then(|mut writes| writes.flush().map(|()| writes)) {
        Ok(writes) => Ok(ReadAhead { head: transaction.state.head, positions, writes, ..ReadAhead::default() }),
        Err(error) => {
            tracing::debug!(%error, "a listing cannot read ahead into a file");
            read_following_writes(transaction, page, None)
        }
    }
}

/// Returns the sorted positions of the writes that fit `capacity_bytes`, and their size.
fn list_following_positions(
    transaction: &StoreTransaction<'_>,
    page: &PageRows<'_>,
    capacity_bytes: usize,
) -> Result<(Vec<Position>, usize)> {
    let (mut positions, mut byte_count) = (Vec::new(), 0);
    let range = KeyRange::for_prefix(page.prefix, page.after_key);
    index::scan_rows(transaction.connection, &range, page.filter, |_, row, _| {
        for entry in row.iter_visible(transaction.state.head.position).filter(|_| !row.is_absent(&transaction.state)) {
            let Some(position) = entry.get_position() else { continue };
            let write_bytes = WRITE_OVERHEAD_BYTES + entry.value_bytes.unwrap_or(0) as usize;
            if byte_count + write_bytes > capacity_bytes || positions.len() == MAX_WRITE_COUNT {
                return ControlFlow::Break(());
            }
            byte_count += write_bytes;
            positions.push(position);
        }
        ControlFlow::Continue(())
    })?;
    positions.sort_unstable();
    Ok((positions, byte_count))
}
