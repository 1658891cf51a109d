//! The runner's own record of a household's writes, from which it computes required bytes.

use std::collections::BTreeMap;

use homestate_core::{ActorId, Version, knowledge::VersionVector};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::fleet::workload::KEY_BYTES;

const DELETION_BYTES: f64 = 32.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerWrite {
    pub version: Version,
    pub key_index: u32,
    /// 0 for a delete.
    pub value_bytes: u32,
    pub compression_ratio: f32,
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry {
    write: LedgerWrite,
    superseded_by: SmallVec<[Version; 1]>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Each actor's writes, in sequence order.
    entries: BTreeMap<ActorId, Vec<Entry>>,
    /// The version that inserted each key, by key index.
    insertions: Vec<Option<Version>>,
}

impl Ledger {
    pub fn record_write(&mut self, write: LedgerWrite, supersedes: &[Version]) {
        for version in supersedes {
            if let Some(entries) = self.entries.get_mut(&version.actor)
                && let Ok(index) = entries.binary_search_by_key(&version.sequence, |entry| entry.write.version.sequence)
            {
                entries[index].superseded_by.push(write.version);
            }
        }
        let key_index = write.key_index as usize;
        self.insertions.resize(self.insertions.len().max(key_index + 1), None);
        self.insertions[key_index].get_or_insert(write.version);
        let entries = self.entries.entry(write.version.actor).or_default();
        let index = entries.partition_point(|entry| entry.write.version.sequence < write.version.sequence);
        entries.insert(index, Entry { write, superseded_by: SmallVec::new() });
    }

    /// Returns the keys and compressed current values of `sender` that `receiver` lacks, plus a
    /// fixed size for each deletion of an item that `receiver` holds.
    pub fn compute_required_bytes(&self, sender: &VersionVector, receiver: &VersionVector) -> f64 {
        let mut deleted_keys = FxHashSet::default();
        let mut put_bytes = 0.0;
        for write in self.list_missing(sender, receiver).filter(|entry| entry.is_live(sender)).map(|entry| &entry.write)
        {
            if write.value_bytes > 0 {
                put_bytes += KEY_BYTES as f64 + f64::from(write.value_bytes) / f64::from(write.compression_ratio);
            } else if self.insertions[write.key_index as usize].is_some_and(|version| receiver.contains(version)) {
                deleted_keys.insert(write.key_index);
            }
        }
        put_bytes + deleted_keys.len() as f64 * DELETION_BYTES
    }

    /// Returns the uncompressed keys and values of the live puts of `replica`.
    pub fn compute_current_bytes(&self, replica: &VersionVector) -> f64 {
        let empty = VersionVector::default();
        let puts =
            self.list_missing(replica, &empty).filter(|entry| entry.write.value_bytes > 0 && entry.is_live(replica));
        puts.map(Entry::get_raw_bytes).sum()
    }

    /// Returns the uncompressed size of every write of `replica` that `cloud` lacks.
    pub fn compute_unsent_bytes(&self, replica: &VersionVector, cloud: &VersionVector) -> f64 {
        self.list_missing(replica, cloud).map(Entry::get_raw_bytes).sum()
    }

    fn list_missing(&self, sender: &VersionVector, receiver: &VersionVector) -> impl Iterator<Item = &Entry> {
        self.entries.iter().flat_map(|(&actor, entries)| {
            let count_seen = |vector: &VersionVector| {
                entries.partition_point(|entry| entry.write.version.sequence <= vector.get_sequence(actor))
            };
            entries.get(count_seen(receiver)..count_seen(sender)).unwrap_or_default()
        })
    }
}

impl Entry {
    fn is_live(&self, replica: &VersionVector) -> bool {
        !self.superseded_by.iter().any(|&version| replica.contains(version))
    }

    fn get_raw_bytes(&self) -> f64 {
        KEY_BYTES as f64 + f64::from(self.write.value_bytes)
    }
}
