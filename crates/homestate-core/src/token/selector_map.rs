//! Finds the keys and prefixes of many reads that cover a key, without comparing it with each.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Read, Selector, is_under_prefix};

/// Groups values by the key or prefix of their read.
pub(crate) struct SelectorMap<'a, G> {
    keys: FxHashMap<&'a str, G>,
    /// In order.
    prefixes: Vec<PrefixEntry<'a, G>>,
}

struct PrefixEntry<'a, G> {
    prefix: &'a str,
    /// Of the longest other entry that `prefix` starts with.
    parent_index: Option<usize>,
    group: G,
}

impl<'a, G: Default> SelectorMap<'a, G> {
    /// Each group has its values in the order of `entries`.
    pub fn new<T>(entries: impl IntoIterator<Item = (&'a Read, T)>, insert: impl Fn(&mut G, T)) -> Self {
        let (mut map, mut prefix_groups) = (Self { keys: FxHashMap::default(), prefixes: Vec::new() }, BTreeMap::new());
        for (read, value) in entries {
            match &read.selector {
                Selector::Key { key, .. } => insert(map.keys.entry(key).or_default(), value),
                Selector::Prefix(prefix) => insert(prefix_groups.entry(prefix.as_str()).or_default(), value),
            }
        }
        for (prefix, group) in prefix_groups {
            map.prefixes.push(PrefixEntry { prefix, parent_index: map.find_longest_prefix(prefix), group });
        }
        map
    }

    /// Returns the groups of `key` and of each prefix that it is under.
    pub fn iter_groups(&self, key: &str) -> impl Iterator<Item = &G> {
        let indexes = std::iter::successors(self.find_longest_prefix(key), |&index| self.prefixes[index].parent_index);
        let entries = indexes.map(|index| &self.prefixes[index]);
        let groups =
            entries.filter(move |entry| is_under_prefix(key.as_bytes(), entry.prefix)).map(|entry| &entry.group);
        self.keys.get(key).into_iter().chain(groups)
    }

    pub fn get_key_group(&mut self, key: &str) -> Option<&mut G> {
        self.keys.get_mut(key)
    }

    /// Calls `visit` with the group of each prefix that `key` is under.
    pub fn visit_prefix_groups(&mut self, key: &str, mut visit: impl FnMut(&mut G)) {
        let mut next_index = self.find_longest_prefix(key);
        while let Some(entry) = next_index.map(|index| &mut self.prefixes[index]) {
            if is_under_prefix(key.as_bytes(), entry.prefix) {
                visit(&mut entry.group);
            }
            next_index = entry.parent_index;
        }
    }

    /// Every prefix of `key` is also one of the last entry that does not follow `key`.
    fn find_longest_prefix(&self, key: &str) -> Option<usize> {
        let last_index = self.prefixes.partition_point(|entry| entry.prefix <= key).checked_sub(1);
        std::iter::successors(last_index, |&index| self.prefixes[index].parent_index)
            .find(|&index| key.starts_with(self.prefixes[index].prefix))
    }
}
