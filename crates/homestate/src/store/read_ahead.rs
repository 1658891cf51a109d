//! The writes that the next pages of a listing need.
//!
//! Items that were written in another order than their keys' are spread over the log, so each would cost the
//! decompression of a record. One pass over the log serves many pages instead. A page still takes its rows from the
//! index, and the write at a position never changes, so writes between the pages invalidate nothing here.

use std::ops::ControlFlow;

use bytes::Bytes;
use homestate_core::{Cursor, DeviceId, Position, Version, batch::Operation, item::LiveVersion, view::ItemView};
use serde::{Deserialize, Serialize};

use super::{
    StoreTransaction,
    index::{self, IndexRow, KeyRange, RowFilter},
    records,
};
use crate::Result;

const CAPACITY_BYTES: usize = 32 << 20;
/// The usual size of a write's header in `bytes`, its position and its offset.
const WRITE_OVERHEAD_BYTES: usize = 56;
/// A listing reads ahead once its consecutive pages have needed this many other writes.
const MISSES_BEFORE_REFILL: usize = 1500;
/// The memory of a listing that was abandoned is released by the first write after this time.
const IDLE_TIMEOUT_MS: u64 = 10_000;

/// The value follows it.
#[derive(Serialize, Deserialize)]
struct BufferedHeader {
    version: Version,
    device: DeviceId,
    read_position: Position,
    timestamp_ms: i64,
    /// `None` for a delete.
    value_bytes: Option<usize>,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The first and the last key of the previous page.
    page_bounds: [String; 2],
    miss_count: usize,
    used_at_ms: u64,
    /// The log to which `positions` belong.
    head: Cursor,
    /// Sorted. `offsets` has the start of each write in `bytes`.
    positions: Vec<Position>,
    offsets: Vec<u32>,
    bytes: Vec<u8>,
}

impl ReadAhead {
    pub fn find_version(&self, position: Position) -> Result<Option<LiveVersion>> {
        let Ok(index) = self.positions.binary_search(&position) else { return Ok(None) };
        let (BufferedHeader { version, device, read_position, timestamp_ms, value_bytes }, rest) =
            postcard::take_from_bytes(&self.bytes[self.offsets[index] as usize..])?;
        let (value, position) = (value_bytes.map(|length| Bytes::copy_from_slice(&rest[..length])), Some(position));
        Ok(Some(LiveVersion { version, device, value, position, read_position, timestamp_ms }))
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

impl StoreTransaction<'_> {
    /// Reads ahead from `page` on, if this transaction has a [`ReadAhead`] and its listing needs that.
    pub(super) fn update_read_ahead(&mut self, page: &PageRows<'_>) -> Result<()> {
        let Some(mut buffer) = self.read_ahead.take() else { return Ok(()) };
        if !self.contains_cursor(buffer.head)? {
            buffer = ReadAhead::default();
        }
        // A caller may have fetched an item more than it has used.
        let [first_key, last_key] = &buffer.page_bounds;
        let is_continued = page.after_key.is_some_and(|key| (first_key.as_str()..=last_key).contains(&key));
        let entries = page.rows.iter().flat_map(|(_, row)| row.iter_visible(self.state.head.position));
        let positions = entries.filter_map(|entry| entry.get_position());
        let miss_count = positions.filter(|position| buffer.positions.binary_search(position).is_err()).count();
        buffer.miss_count = miss_count + if is_continued { buffer.miss_count } else { 0 };
        if is_continued && !page.is_last && buffer.miss_count >= MISSES_BEFORE_REFILL {
            drop(buffer);
            buffer = self.read_following_writes(page)?;
            // The listing is known to be long, so its next miss reads ahead at once.
            buffer.miss_count = MISSES_BEFORE_REFILL - 1;
        }
        buffer.page_bounds = [page.rows.first(), page.rows.last()].map(|row| row.map_or("", |row| &row.0).to_owned());
        buffer.used_at_ms = self.store.get_clock().get_boot_time().uptime_ms;
        self.read_ahead = Some(buffer);
        Ok(())
    }

    fn read_following_writes(&self, page: &PageRows<'_>) -> Result<ReadAhead> {
        let (mut buffer, mut byte_count) = (ReadAhead { head: self.state.head, ..ReadAhead::default() }, 0);
        let range = KeyRange::for_prefix(page.prefix, page.after_key);
        index::scan_rows(self.connection, &range, page.filter, |_, row, _| {
            for entry in row.iter_visible(self.state.head.position).filter(|_| !row.is_absent(&self.state)) {
                let Some(position) = entry.get_position() else { continue };
                byte_count += WRITE_OVERHEAD_BYTES + entry.value_bytes.unwrap_or(0) as usize;
                if byte_count > CAPACITY_BYTES {
                    return ControlFlow::Break(());
                }
                buffer.positions.push(position);
            }
            ControlFlow::Continue(())
        })?;
        buffer.positions.sort_unstable();
        let ReadAhead { positions, offsets, bytes, .. } = &mut buffer;
        offsets.reserve_exact(positions.len());
        bytes.reserve_exact(byte_count.min(CAPACITY_BYTES));
        records::read_writes(self.connection, positions, drop, |_, header, value| {
            let header = BufferedHeader {
                version: header.version,
                device: header.device,
                read_position: header.read_position,
                timestamp_ms: header.timestamp_ms,
                value_bytes: (header.operation == Operation::Put).then_some(value.len()),
            };
            offsets.push(bytes.len() as u32);
            *bytes = postcard::to_extend(&header, std::mem::take(bytes)).expect("a vector takes any header");
            bytes.extend_from_slice(value);
        })?;
        Ok(buffer)
    }
}
