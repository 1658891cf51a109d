//! Finds the writes of a key or a prefix among those of a round, in a time that does not grow with the round.

use std::{collections::BTreeMap, ops::Bound};

/// So many writes at the end are scanned. A typical round has fewer, and builds no index.
const MAX_UNINDEXED_WRITES: usize = 128;

/// The index of a list of writes that only grows and shrinks at its end. Each lookup passes that list.
#[derive(Default)]
pub(super) struct KeyIndex {
    /// The ascending indexes of each key, among the first `indexed_count` writes.
    indexes: BTreeMap<String, Vec<usize>>,
    indexed_count: usize,
}

impl KeyIndex {
    fn add_writes(&mut self, writes: &[impl AsRef<str>]) {
        if writes.len() - self.indexed_count > MAX_UNINDEXED_WRITES {
            for (index, write) in writes.iter().enumerate().skip(self.indexed_count) {
                self.indexes.entry(write.as_ref().to_owned()).or_default().push(index);
            }
            self.indexed_count = writes.len();
        }
    }

    /// Call it when the last write, which has `key` and `index`, is removed from the list.
    pub fn remove_last(&mut self, key: &str, index: usize) {
        if index < self.indexed_count {
            self.indexed_count = index;
            let indexes = self.indexes.get_mut(key).expect("the write is indexed");
            indexes.pop();
            if indexes.is_empty() {
                self.indexes.remove(key);
            }
        }
    }

    /// Iterates over the indexes of the writes of `key`, in ascending order.
    pub fn find_key<'a>(&'a mut self, writes: &'a [impl AsRef<str>], key: &'a str) -> impl Iterator<Item = usize> {
        self.add_writes(writes);
        let unindexed = (self.indexed_count..writes.len()).filter(move |index| writes[*index].as_ref() == key);
        self.indexes.get(key).into_iter().flatten().copied().chain(unindexed)
    }

    /// Iterates over the written keys that start with `prefix`, in any order and with repetitions.
    pub fn find_prefix<'a>(
        &'a mut self,
        writes: &'a [impl AsRef<str>],
        prefix: &'a str,
    ) -> impl Iterator<Item = &'a str> {
        self.add_writes(writes);
        let indexed =
            self.indexes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)).map(|(key, _)| key.as_str());
        let unindexed = writes[self.indexed_count..].iter().map(AsRef::as_ref);
        indexed
            .take_while(move |key| key.starts_with(prefix))
            .chain(unindexed.filter(move |key| key.starts_with(prefix)))
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeSet};

    use super::*;

    /// Counts how often its key is read.
    struct CountedWrite<'a>(String, &'a Cell<usize>);

    impl AsRef<str> for CountedWrite<'_> {
        fn as_ref(&self) -> &str {
            self.1.set(self.1.get() + 1);
            &self.0
        }
    }

    #[test]
    fn lookups_equal_a_scan_across_rollbacks_and_read_a_bounded_number_of_keys() {
        let (read_count, mut index, mut writes) = (Cell::new(0), KeyIndex::default(), Vec::new());
        for step in 0..3000_usize {
            let key = format!("{}/{}", step % 31, step * 7 % 13);
            writes.push(CountedWrite(key.clone(), &read_count));
            for _ in 0..if step % 700 == 699 { 200 } else { 0 } {
                index.remove_last(&writes.pop().unwrap().0, writes.len());
            }
            read_count.set(0);
            let expected = Vec::from_iter((0..writes.len()).filter(|index| writes[*index].0 == key));
            assert_eq!(Vec::from_iter(index.find_key(&writes, &key)), expected);
            let expected = BTreeSet::from_iter(writes.iter().map(|write| &*write.0).filter(|key| key.starts_with("2")));
            assert_eq!(BTreeSet::from_iter(index.find_prefix(&writes, "2")), expected);
            assert!(read_count.get() <= 2 * MAX_UNINDEXED_WRITES, "{} keys were read", read_count.get());
        }
    }
}
