//! The key column: everything about a write except its version and its value.
//!
//! A row is the key length, the detail length, the value length, the key and the detail, so a scan
//! skips a row after three integers. The detail is the flags, the read position and timestamp
//! (relative to the first row's) and the superseded versions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Entry, Operation, WriteHeader, actor_index::ActorIndex, frame_cache::FrameCache, varint};
use crate::{ActorId, DeviceId, Position, Version, system::is_system_key};

const OPERATION_MASK: u8 = 0b11;
const CONTINUES_TRANSACTION: u8 = 0b100;
/// These hold a gate decision without a reallocation.
const INITIAL_ROW_BYTES: usize = 120;
const INITIAL_DETAIL_BYTES: usize = 24;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyColumn {
    row_count: u32,
    has_system_key: bool,
    base_read_position: Position,
    base_timestamp_ms: i64,
    /// The actors of the superseded versions.
    actors: SmallVec<[ActorId; 2]>,
    #[serde(with = "crate::shared_bytes")]
    rows: Bytes,
    #[serde(skip)]
    compressed_rows: FrameCache,
}

/// Sums over the rows of a [`KeyColumn`]. The size of a write is that of its key and its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyTotals {
    pub key_bytes: u64,
    pub max_write_bytes: u64,
    pub delete_count: u64,
    /// The versions that the deletes supersede.
    pub deleted_version_count: u64,
    /// The versions that the other writes supersede, and the sum of the sizes of their successors.
    pub replaced_version_count: u64,
    pub replacement_bytes: u64,
}

impl KeyColumn {
    pub fn get_row_count(&self) -> usize {
        self.row_count as usize
    }

    pub fn get_encoded_bytes(&self) -> usize {
        14 + self.actors.len() * 8 + self.rows.len()
    }

    pub fn has_system_key(&self) -> bool {
        self.has_system_key
    }

    /// Returns `false` only if no key starts with `prefix`. It is a SIMD substring search, several
    /// times faster than decoding the rows.
    pub fn may_contain(&self, prefix: &str) -> bool {
        (self.has_system_key || !is_system_key(prefix)) && memchr::memmem::find(&self.rows, prefix.as_bytes()).is_some()
    }

    /// It decodes no detail, and so is several times faster than a pass over the entries. It calls `visit_key`
    /// for each row.
    pub fn compute_totals(&self, mut visit_key: impl FnMut(&[u8])) -> KeyTotals {
        self.load_into_cache();
        let (mut totals, mut decoder) = (KeyTotals::default(), self.decode());
        while let Some(Row { key, detail, value_range, .. }) = decoder.find_row(&mut |_| true) {
            visit_key(key);
            let write_bytes = (key.len() + value_range.len()) as u64;
            // The flags and each integer end with a byte below 0x80. Two integers precede the pairs for the versions.
            let detail_end = self.rows.len() - decoder.input.len();
            let superseded_count = count_low_bytes(&self.rows[..detail_end], detail.len()).saturating_sub(3) / 2;
            totals.key_bytes += key.len() as u64;
            totals.max_write_bytes = totals.max_write_bytes.max(write_bytes);
            if detail.first().is_some_and(|flags| flags & OPERATION_MASK == Operation::Delete as u8) {
                totals.delete_count += 1;
                totals.deleted_version_count += superseded_count;
            } else {
                totals.replaced_version_count += superseded_count;
                totals.replacement_bytes += superseded_count * write_bytes;
            }
        }
        totals
    }

    /// Call it before a scan of rows that were not read recently. Each row's offset depends on the previous row, so the
    /// scan would wait for one cache line after another, while these reads overlap.
    pub fn load_into_cache(&self) {
        std::hint::black_box(self.rows.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
    }

    /// Makes this column and its later clones compress their rows at most once. A sender calls it for a record that goes
    /// to several devices.
    pub fn share_compressed_rows(&mut self) {
        self.compressed_rows.enable(self.rows.len());
    }

    /// Returns the rows as one zstd frame.
    pub(crate) fn compress_rows(&self) -> Option<Bytes> {
        self.compressed_rows.get_or_compress(&self.rows)
    }

    pub(crate) fn get_rows(&self) -> &Bytes {
        &self.rows
    }

    pub(crate) fn replace_rows(&mut self, rows: Bytes) -> Bytes {
        self.compressed_rows = FrameCache::default();
        std::mem::replace(&mut self.rows, rows)
    }

    pub(super) fn decode(&self) -> KeyDecoder<'_> {
        KeyDecoder { column: self, input: &self.rows, index: 0, value_offset: 0 }
    }
}

/// Counts the bytes below 0x80 among the last `length` of `bytes`. A loop would mispredict its end in most rows.
#[inline]
fn count_low_bytes(bytes: &[u8], length: usize) -> u64 {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    match bytes.last_chunk::<16>().filter(|_| (1..=16).contains(&length)) {
        Some(chunk) => {
            let flags = !u128::from_le_bytes(*chunk) >> (8 * (16 - length) + 7);
            ((flags as u64 & LOW_BITS) + ((flags >> 64) as u64 & LOW_BITS)).wrapping_mul(LOW_BITS) >> 56
        }
        None => bytes[bytes.len() - length..].iter().filter(|byte| **byte < 0x80).count() as u64,
    }
}

pub(super) struct Row<'a> {
    pub index: usize,
    key: &'a [u8],
    detail: &'a [u8],
    value_range: std::ops::Range<usize>,
}

pub(super) struct KeyDecoder<'a> {
    column: &'a KeyColumn,
    input: &'a [u8],
    index: usize,
    value_offset: usize,
}

impl<'a> KeyDecoder<'a> {
    #[inline]
    pub fn find_row(&mut self, is_match: &mut impl FnMut(&[u8]) -> bool) -> Option<Row<'a>> {
        loop {
            let key_length = varint::read_length(&mut self.input)?;
            let detail_length = varint::read_length(&mut self.input)?;
            let value_start = self.value_offset;
            self.value_offset = value_start.checked_add(varint::read_length(&mut self.input)?)?;
            let key = self.input.split_off(..key_length)?;
            let detail = self.input.split_off(..detail_length)?;
            self.index += 1;
            if is_match(key) {
                return Some(Row { index: self.index - 1, key, detail, value_range: value_start..self.value_offset });
            }
        }
    }

    #[inline]
    pub fn decode_entry(&self, row: Row<'a>, version: Version, device: DeviceId) -> Option<Entry<'a>> {
        let mut detail = row.detail;
        let flags = *detail.split_off_first()?;
        let operation = match flags & OPERATION_MASK {
            0 => Operation::Put,
            1 => Operation::Delete,
            2 => Operation::Retire,
            _ => return None,
        };
        let mut header = WriteHeader {
            version,
            device,
            operation,
            key: std::str::from_utf8(row.key).ok()?,
            supersedes: Default::default(),
            read_position: varint::read_delta(&mut detail, self.column.base_read_position)?,
            timestamp_ms: varint::read_delta(&mut detail, self.column.base_timestamp_ms as u64)? as i64,
            ends_transaction: flags & CONTINUES_TRANSACTION == 0,
        };
        while !detail.is_empty() {
            let actor = *self.column.actors.get(varint::read_length(&mut detail)?)?;
            header.supersedes.push(Version { actor, sequence: varint::read_unsigned(&mut detail)? });
        }
        Some(Entry { index: row.index, header, value_range: row.value_range })
    }
}

#[derive(Debug, Default)]
pub(super) struct KeyEncoder {
    column: KeyColumn,
    actor_indexes: ActorIndex,
    rows: Vec<u8>,
    detail: Vec<u8>,
    last_flags_offset: usize,
}

impl KeyEncoder {
    pub fn push(&mut self, header: &WriteHeader<'_>, value_length: usize) {
        let column = &mut self.column;
        if column.row_count == 0 {
            (column.base_read_position, column.base_timestamp_ms) = (header.read_position, header.timestamp_ms);
            self.rows.reserve(INITIAL_ROW_BYTES);
            self.detail.reserve(INITIAL_DETAIL_BYTES);
        }
        column.row_count += 1;
        column.has_system_key |= is_system_key(header.key);

        self.detail.clear();
        self.detail.push(header.operation as u8 | if header.ends_transaction { 0 } else { CONTINUES_TRANSACTION });
        varint::write_delta(&mut self.detail, header.read_position, column.base_read_position);
        varint::write_delta(&mut self.detail, header.timestamp_ms as u64, column.base_timestamp_ms as u64);
        for version in &header.supersedes {
            let actor_index = self.actor_indexes.get_or_insert(version.actor, || column.actors.push(version.actor));
            varint::write_unsigned(&mut self.detail, actor_index as u64);
            varint::write_unsigned(&mut self.detail, version.sequence);
        }

        for length in [header.key.len(), self.detail.len(), value_length] {
            varint::write_unsigned(&mut self.rows, length as u64);
        }
        self.rows.extend_from_slice(header.key.as_bytes());
        self.last_flags_offset = self.rows.len();
        self.rows.extend_from_slice(&self.detail);
    }

    pub fn get_row_count(&self) -> usize {
        self.column.get_row_count()
    }

    pub fn get_byte_count(&self) -> usize {
        self.rows.len()
    }

    pub fn end_transaction(&mut self) {
        if let Some(flags) = self.rows.get_mut(self.last_flags_offset) {
            *flags &= !CONTINUES_TRANSACTION;
        }
    }

    pub fn finish(self) -> KeyColumn {
        KeyColumn { rows: self.rows.into(), ..self.column }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_bytes_are_counted_in_a_suffix_of_any_length() {
        let bytes: Vec<u8> = (0..40u8).map(|index| index.wrapping_mul(index).wrapping_mul(37)).chain([0; 20]).collect();
        for (end, length) in (0..=bytes.len()).flat_map(|end| (0..=end).map(move |length| (end, length))) {
            let expected = bytes[end - length..end].iter().filter(|byte| **byte < 0x80).count() as u64;
            assert_eq!(count_low_bytes(&bytes[..end], length), expected, "{length} bytes before {end}");
        }
    }

    #[test]
    fn totals_count_the_superseded_versions_of_each_operation() {
        let mut encoder = KeyEncoder::default();
        let rows =
            [(Operation::Put, 0, 500), (Operation::Put, 2, 30), (Operation::Delete, 3, 0), (Operation::Retire, 1, 0)];
        for (operation, superseded_count, value_length) in rows {
            let build_version = |number: u64| Version { actor: ActorId(number), sequence: 1 << (7 * number) };
            let header = WriteHeader {
                version: build_version(0),
                device: DeviceId(1),
                operation,
                key: "key",
                supersedes: (0..superseded_count).map(build_version).collect(),
                read_position: superseded_count * 100_000,
                timestamp_ms: -(value_length as i64),
                ends_transaction: false,
            };
            encoder.push(&header, value_length);
        }
        let expected = KeyTotals {
            key_bytes: 12,
            max_write_bytes: 503,
            delete_count: 1,
            deleted_version_count: 3,
            replaced_version_count: 3,
            replacement_bytes: 2 * 33 + 3,
        };
        assert_eq!(encoder.finish().compute_totals(|_| ()), expected);
    }
}
