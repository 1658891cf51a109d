//! Orders a tail's writes by key, and then by position.

use homestate_core::{Position, Version, batch::Entry};

use crate::{
    format::lazy_record::{KeyKinds, LazyRecord},
    index::versions::WriteSummary,
};

/// A sort key is this many bytes of a write's key, their count, and the write's index.
const CHUNK_BYTES: usize = 11;
const INDEX_BITS: u32 = 32;

pub struct SortedTail<'a> {
    /// In position order.
    writes: Vec<TailWrite<'a>>,
    superseded: Vec<Version>,
    /// The indexes of `writes` in key order, each with whether its key differs from the next one's.
    order: Vec<(u32, bool)>,
}

pub struct TailWrite<'a> {
    pub key: &'a str,
    pub summary: WriteSummary,
    superseded_range: [u32; 2],
}

impl<'a> SortedTail<'a> {
    /// The writes of `kinds` must be loaded.
    pub fn new(records: &'a [LazyRecord], kinds: KeyKinds) -> Self {
        let write_count = records.iter().map(|record| record.versions.get_write_count()).sum();
        let entries = records.iter().flat_map(|record| record.iter_writes(kinds));
        Self::from_writes(entries, if kinds == KeyKinds::All { write_count } else { 0 })
    }

    /// `entries` are in position order.
    pub fn from_writes(entries: impl Iterator<Item = (Position, Entry<'a>)>, capacity: usize) -> Self {
        let (mut writes, mut superseded) = (Vec::with_capacity(capacity), Vec::new());
        entries.for_each(|(position, entry)| {
            let start = superseded.len() as u32;
            superseded.extend_from_slice(&entry.header.supersedes);
            let (key, summary) = (entry.header.key, WriteSummary::new(position, &entry));
            writes.push(TailWrite { key, summary, superseded_range: [start, superseded.len() as u32] });
        });
        let order = sort_keys(writes.len(), |index| writes[index].key.as_bytes());
        Self { writes, superseded, order }
    }

    pub fn iter_positions(&self) -> impl Iterator<Item = Position> {
        self.writes.iter().map(|write| write.summary.position)
    }

    /// Yields the writes of each key.
    pub fn iter_keys(&self) -> impl Iterator<Item = impl Iterator<Item = &TailWrite<'a>> + Clone> {
        let groups = self.order.split_inclusive(|(_, is_last)| *is_last);
        groups.map(|group| group.iter().map(|(index, _)| &self.writes[*index as usize]))
    }

    pub fn get_superseded(&self, write: &TailWrite<'_>) -> &[Version] {
        &self.superseded[write.superseded_range[0] as usize..write.superseded_range[1] as usize]
    }
}

/// A stable sort by one chunk of the keys at a time, because integers sort without branches or cache misses.
fn sort_keys<'a>(count: usize, get_key: impl Fn(usize) -> &'a [u8]) -> Vec<(u32, bool)> {
    let mut rows: Vec<u128> = (0..count as u128).collect();
    let mut order = vec![(0, false); count];
    // Ranges of `rows` whose keys are equal up to an offset.
    let mut unsorted = vec![(0..count, 0)];
    while let Some((range, offset)) = unsorted.pop() {
        let mut start = range.start;
        let rows = &mut rows[range];
        rows.iter_mut().for_each(|row| *row = build_row(&get_key(*row as u32 as usize)[offset..], *row as u32));
        rows.sort_unstable();
        for group in rows.chunk_by(|left, right| left >> INDEX_BITS == right >> INDEX_BITS) {
            let range = start..start + group.len();
            start = range.end;
            if group.len() > 1 && usize::from((group[0] >> INDEX_BITS) as u8) == CHUNK_BYTES {
                unsorted.push((range, offset + CHUNK_BYTES));
            } else {
                order[range].iter_mut().zip(group).for_each(|(entry, row)| entry.0 = *row as u32);
                order[start - 1].1 = true;
            }
        }
    }
    order
}

#[inline]
fn build_row(key: &[u8], index: u32) -> u128 {
    let mut bytes = [0; 16];
    match key.first_chunk::<CHUNK_BYTES>() {
        Some(chunk) => bytes[..CHUNK_BYTES].copy_from_slice(chunk),
        None => bytes[..key.len()].copy_from_slice(key),
    }
    bytes[CHUNK_BYTES] = key.len().min(CHUNK_BYTES) as u8;
    u128::from_be_bytes(bytes) | u128::from(index)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn keys_sort_stably_and_equal_keys_are_grouped(keys in vec((0..25usize, vec(0..2u8, 0..4)), 0..60)) {
            let keys: Vec<_> = keys.into_iter().map(|(length, suffix)| [vec![0; length], suffix].concat()).collect();
            let mut indexes = Vec::from_iter(0..keys.len());
            indexes.sort_by_key(|index| &keys[*index]);
            let groups = indexes.chunk_by(|left, right| keys[*left] == keys[*right]);
            let expected = groups.flat_map(|group| group.iter().map(move |index| (*index as u32, Some(index) == group.last())));
            prop_assert_eq!(sort_keys(keys.len(), |index| &keys[index]), Vec::from_iter(expected));
        }
    }
}
