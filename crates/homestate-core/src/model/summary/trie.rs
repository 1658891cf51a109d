//! Stores summaries by a 64-bit hash, many to an item.
//!
//! The items form a trie on the hash's hexadecimal digits. New entries go to the root, and a full node moves all of its
//! entries to its children. No node is ever deleted, and a lookup reads every node on its hash's path. So concurrent
//! versions of a node, which a restore can leave, merge by union however differently the two logs had split it.
//!
//! Each leaf has a trie of its own, with a copy of its entries, and reads that one in place of the household's.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Summary,
    columns::{decode_summaries, encode_summaries},
};
use crate::{
    DeviceId, Error, Position, Result,
    batch::ValueColumn,
    item::Item,
    leaf::build_summary_root,
    system::{self, SystemKey},
    token::SelectorSet,
    view::{ItemView, Transaction},
};

const ROOT_KEY: &str = SystemKey::Summaries.get_key();
const DIGIT_BITS: u32 = 4;
const MAX_DEPTH: u32 = u64::BITS / DIGIT_BITS;
/// A node is full beyond this size before compression, which is about 300 actions.
const MAX_NODE_BYTES: usize = 24 << 10;
const PAGE_NODE_COUNT: usize = 64;

pub(super) type Entry = (u64, Summary);

/// A lookup that finds nothing decompresses nothing.
#[derive(Serialize, Deserialize)]
struct Node {
    /// Big-endian and sorted.
    #[serde(with = "crate::shared_bytes")]
    hashes: Bytes,
    /// With `fields`, one [`Summary`] for each hash.
    rows: ValueColumn,
    #[serde(with = "crate::shared_bytes")]
    fields: Bytes,
}

impl system::SystemValue for Node {}

impl Node {
    fn encode(entries: Vec<Entry>) -> Result<Self> {
        let hashes = entries.iter().flat_map(|(hash, _)| hash.to_be_bytes()).collect();
        let (rows, fields) = encode_summaries(entries.into_iter().map(|(_, summary)| summary).collect())?;
        Ok(Self { hashes, rows, fields: fields.into() })
    }

    fn get_hashes(&self) -> &[[u8; 8]] {
        self.hashes.as_chunks().0
    }

    fn decode(&self) -> Result<Vec<Entry>> {
        let summaries = decode_summaries(&self.rows, &self.fields)?;
        if summaries.len() != self.get_hashes().len() {
            let (hash_count, summary_count) = (self.get_hashes().len(), summaries.len());
            return Err(Error::Malformed(format!("a node has {hash_count} hashes and {summary_count} summaries")));
        }
        Ok(self.get_hashes().iter().map(|hash| u64::from_be_bytes(*hash)).zip(summaries).collect())
    }
}

fn get_root_key(view: &(impl ItemView + ?Sized)) -> Cow<'static, str> {
    view.get_leaf_device().map_or(ROOT_KEY.into(), |device| build_summary_root(device).into())
}

/// Returns the key of the node at `depth` on the path of `hash`.
fn build_key(root_key: &str, hash: u64, depth: u32) -> String {
    match depth {
        0 => root_key.to_owned(),
        _ => format!("{root_key}/{:01$x}", hash >> (u64::BITS - depth * DIGIT_BITS), depth as usize),
    }
}

fn decode_entries(item: &Item) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for value in item.iter_values() {
        entries.extend(system::decode_value::<Node>(value)?.decode()?);
    }
    Ok(entries)
}

pub(super) fn is_empty(view: &mut (impl ItemView + ?Sized)) -> Result<bool> {
    Ok(view.get_item(&get_root_key(view))?.is_absent())
}

/// Returns the summaries of the hash that `compute_hash` returns, newest first. An empty trie does not call it.
pub(super) fn find_summaries(
    view: &mut (impl ItemView + ?Sized),
    compute_hash: impl FnOnce() -> u64,
) -> Result<Vec<Summary>> {
    Ok(locate_summaries(view, compute_hash)?.into_iter().map(|(summary, _)| summary).collect())
}

/// As [`find_summaries`], each with the position of the node's version that has it.
pub(super) fn locate_summaries(
    view: &mut (impl ItemView + ?Sized),
    compute_hash: impl FnOnce() -> u64,
) -> Result<Vec<(Summary, Option<Position>)>> {
    let root_key = get_root_key(view);
    let (mut item, mut summaries) = (view.get_item(&root_key)?, Vec::new());
    if item.is_absent() {
        return Ok(summaries);
    }
    let hash = compute_hash();
    for depth in 1.. {
        for (value, position) in item.versions.iter().filter_map(|live| Some((live.value.as_ref()?, live.position))) {
            let node: Node = system::decode_value(value)?;
            if node.get_hashes().binary_search(&hash.to_be_bytes()).is_ok() {
                summaries.extend(
                    node.decode()?.into_iter().filter(|entry| entry.0 == hash).map(|entry| (entry.1, position)),
                );
            }
        }
        if item.is_absent() || depth > MAX_DEPTH {
            break;
        }
        item = view.get_item(&build_key(&root_key, hash, depth))?;
    }
    Ok(summaries)
}

/// Calls `visit` for every entry. One subject may have several.
pub(super) fn visit_entries(view: &mut dyn ItemView, mut visit: impl FnMut(Entry)) -> Result<()> {
    let mut after_key = None;
    loop {
        let mut items = view.list_items(&get_root_key(view), after_key.as_deref(), PAGE_NODE_COUNT)?;
        for item in &items {
            decode_entries(item)?.into_iter().for_each(&mut visit);
        }
        let Some(last) = items.pop() else { return Ok(()) };
        after_key = Some(last.key);
    }
}

/// Calls `visit` for the entries of the nodes that have changed after `position`.
pub(super) fn visit_changed_entries(
    view: &mut dyn ItemView,
    position: Position,
    mut visit: impl FnMut(Entry),
) -> Result<()> {
    let (selectors, mut keys) = (SelectorSet { prefixes: vec![ROOT_KEY], ..Default::default() }, BTreeSet::new());
    view.scan_changes(position, &selectors, &mut |key, _, _| _ = keys.insert(key.to_owned()))?;
    for key in keys {
        decode_entries(&view.get_item(&key)?)?.into_iter().for_each(&mut visit);
    }
    Ok(())
}

pub(super) fn insert_entries(transaction: &mut dyn Transaction, entries: Vec<Entry>) -> Result<()> {
    insert_under_root(transaction, ROOT_KEY, entries)
}

/// Adds `entries` to the trie of the leaf `device`.
pub(super) fn insert_leaf_entries(
    transaction: &mut dyn Transaction,
    device: DeviceId,
    entries: Vec<Entry>,
) -> Result<()> {
    insert_under_root(transaction, &build_summary_root(device), entries)
}

/// It empties at most one node of each depth, the largest, which bounds the size of the transaction.
fn insert_under_root(transaction: &mut dyn Transaction, root_key: &str, mut entries: Vec<Entry>) -> Result<()> {
    for depth in 0..=MAX_DEPTH {
        let mut nodes = BTreeMap::<String, Vec<Entry>>::new();
        for entry in std::mem::take(&mut entries) {
            nodes.entry(build_key(root_key, entry.0, depth)).or_default().push(entry);
        }
        let mut largest = (MAX_NODE_BYTES, None);
        for (key, node_entries) in &mut nodes {
            node_entries.extend(decode_entries(&transaction.get_item(key)?)?);
            *node_entries = merge_entries(std::mem::take(node_entries));
            let byte_count = postcard::experimental::serialized_size(node_entries)?;
            if byte_count > largest.0 && node_entries.len() > 1 && depth < MAX_DEPTH {
                largest = (byte_count, Some(node_entries));
            }
        }
        entries = largest.1.map(std::mem::take).unwrap_or_default();
        for (key, node_entries) in nodes {
            system::write_value(transaction, &key, &Node::encode(node_entries)?)?;
        }
    }
    Ok(())
}

/// Sorts `entries` by hash, and combines those of one subject. Among equal hashes the order is kept.
fn merge_entries(mut entries: Vec<Entry>) -> Vec<Entry> {
    entries.sort_by_key(|(hash, _)| *hash);
    let mut merged: Vec<Entry> = Vec::with_capacity(entries.len());
    for (hash, summary) in entries {
        let mut same_hash = merged.iter_mut().rev().take_while(|entry| entry.0 == hash);
        if !same_hash.any(|(_, known)| known.try_merge(&summary)) {
            merged.push((hash, summary));
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_has_one_digit_of_the_hash_for_each_level() {
        let keys = [0, 1, 3, MAX_DEPTH].map(|depth| build_key(ROOT_KEY, 0x0a1b_2c3d_4e5f_6789, depth));
        assert_eq!(keys, ["\0summaries", "\0summaries/0", "\0summaries/0a1", "\0summaries/0a1b2c3d4e5f6789"]);
    }
}
