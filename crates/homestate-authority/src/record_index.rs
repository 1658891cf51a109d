//! Finds the writes of a key or a prefix among the batches of a round, in an amortized time that does not grow with them.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
};

use bytes::Bytes;
use homestate_core::{
    Error, Position, Result, Version,
    batch::{WriteHeader, find_entries},
    item::LiveVersion,
    record::Record,
    system::is_system_key,
};
use rustc_hash::FxHashMap;

/// Indexing a batch costs about as much as this many scans. A typical round has fewer, and builds no index.
const MAX_SCAN_COUNT: usize = 128;
/// Of the decompressed value columns, before the last one is added.
const MAX_VALUE_BYTES: usize = 32 << 20;

struct IndexedWrite {
    /// Its `key` is empty.
    header: WriteHeader<'static>,
    position: Position,
    record_index: usize,
    value_range: Range<usize>,
}

/// The index of a list of records that only grows. Each lookup passes that list.
#[derive(Default)]
pub(super) struct RecordIndex {
    /// The writes of the first `indexed_count` records, in the log's order.
    writes: BTreeMap<String, Vec<IndexedWrite>>,
    indexed_count: usize,
    /// The lookups that have scanned the other records.
    scan_count: usize,
    /// By index of the record.
    values: FxHashMap<usize, Vec<u8>>,
    value_bytes: usize,
}

impl RecordIndex {
    /// Returns the records that a lookup of the key or prefix `name` has to scan.
    fn begin_lookup<'a>(&mut self, records: &'a [Record], name: &str) -> &'a [Record] {
        let unindexed = &records[self.indexed_count..];
        // A lookup of a system key skips a batch of user writes without reading it.
        let is_scan = unindexed.len() > MAX_SCAN_COUNT
            || unindexed.iter().any(|record| record.batch.keys.has_system_key() || !is_system_key(name));
        self.scan_count += usize::from(is_scan);
        if self.scan_count > MAX_SCAN_COUNT {
            for (record_index, record) in (self.indexed_count..).zip(unindexed) {
                for (position, entry) in record.iter_entries() {
                    let writes =
                        self.writes.entry(entry.header.key.to_owned()).or_insert_with(|| Vec::with_capacity(1));
                    let header = WriteHeader { key: "", supersedes: entry.header.supersedes, ..entry.header };
                    writes.push(IndexedWrite { header, position, record_index, value_range: entry.value_range });
                }
            }
            (self.indexed_count, self.scan_count) = (records.len(), 0);
        }
        &records[self.indexed_count..]
    }

    /// As [`Record::apply_to_item`] for each of `records`.
    pub fn apply_to_item(
        &mut self,
        records: &[Record],
        key: &str,
        versions: &mut Vec<LiveVersion>,
        known_values: &FxHashMap<Version, Bytes>,
    ) -> Result<()> {
        let unindexed = self.begin_lookup(records, key);
        for IndexedWrite { header, position, record_index, value_range } in self.writes.get(key).into_iter().flatten() {
            header.apply_to(versions, Some(*position), || {
                if let Some(value) = known_values.get(&header.version) {
                    return Ok(value.clone());
                }
                if !self.values.contains_key(record_index) {
                    if self.value_bytes > MAX_VALUE_BYTES {
                        (self.values, self.value_bytes) = Default::default();
                    }
                    let values = records[*record_index].batch.values.with_stored_values(<[u8]>::to_vec)?;
                    self.value_bytes += values.len();
                    self.values.insert(*record_index, values);
                }
                let value = self.values[record_index].get(value_range.clone());
                let build_error = || Error::Malformed(format!("the value at position {position} exceeds its batch"));
                value.map(Bytes::copy_from_slice).ok_or_else(build_error)
            })?;
        }
        unindexed.iter().try_for_each(|record| record.apply_to_item(key, versions, known_values))
    }

    /// Iterates over the written keys that start with `prefix`, in any order and with repetitions.
    pub fn find_prefix<'a>(&'a mut self, records: &'a [Record], prefix: &'a str) -> impl Iterator<Item = &'a str> {
        let batches = self.begin_lookup(records, prefix).iter().map(|record| &record.batch);
        let unindexed = batches.filter(move |batch| batch.keys.may_contain(prefix)).flat_map(move |batch| {
            find_entries(&batch.versions, &batch.keys, move |key| key.starts_with(prefix.as_bytes()))
        });
        let indexed =
            self.writes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)).map(|(key, _)| key.as_str());
        indexed.take_while(move |key| key.starts_with(prefix)).chain(unindexed.map(|entry| entry.header.key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use homestate_core::{
        ActorId, DeviceId,
        batch::{BatchBuilder, Operation},
        record::Positions,
    };

    use super::*;

    #[test]
    fn lookups_equal_a_scan_and_scan_each_record_a_bounded_number_of_times() {
        let (mut index, mut records, known_values) = (RecordIndex::default(), Vec::new(), FxHashMap::default());
        let build_version = |sequence| Version { actor: ActorId(1), sequence };
        let mut scanned_count = 0;
        for first_position in (1..2000).step_by(100) {
            let mut builder = BatchBuilder::default();
            for position in first_position..first_position + 100 {
                let header = WriteHeader {
                    version: build_version(position),
                    device: DeviceId(1),
                    operation: if position % 7 == 0 { Operation::Delete } else { Operation::Put },
                    key: &(position % 150).to_string(),
                    supersedes: Vec::from_iter((position > 300).then(|| build_version(position - 300)))
                        .as_slice()
                        .into(),
                    read_position: 0,
                    timestamp_ms: 0,
                    ends_transaction: true,
                };
                builder.push(&header, position.to_string().repeat(if position % 7 == 0 { 0 } else { 9 }).as_bytes());
            }
            records.push(Record { positions: Positions::new_contiguous(first_position, 100), batch: builder.finish() });
            for key in (0..150).map(|number| number.to_string()) {
                let (mut versions, mut expected) = (Vec::new(), Vec::new());
                index.apply_to_item(&records, &key, &mut versions, &known_values).unwrap();
                records.iter().for_each(|record| record.apply_to_item(&key, &mut expected, &known_values).unwrap());
                assert_eq!(versions, expected);
                scanned_count += records.len() - index.indexed_count;
            }
            let keys = records.iter().flat_map(Record::iter_entries).map(|(_, entry)| entry.header.key);
            let expected = BTreeSet::from_iter(keys.filter(|key| key.starts_with("1")));
            assert_eq!(BTreeSet::from_iter(index.find_prefix(&records, "1")), expected);
        }
        assert!(scanned_count <= records.len() * MAX_SCAN_COUNT, "{scanned_count} scans of a record");
    }
}
