//! One scan of the log for reads of any number of read points.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{MAX_CHANGED_KEYS, Read, SelectorMap, SelectorSet};
use crate::{ActorId, Knowledge, Position, Result, Version, knowledge::VersionVector, view::ItemView};

#[derive(Default)]
pub(super) struct UnseenChanges {
    /// The first [`MAX_CHANGED_KEYS`] keys that have a write which a read of their prefix had not seen, each with
    /// the position of the last such write.
    pub listed_keys: BTreeMap<String, Option<Position>>,
    /// For each key that was read, each actor's last write after the oldest cursor, newest first.
    last_writes: FxHashMap<String, Vec<(Position, Version)>>,
}

impl UnseenChanges {
    /// The `ignored` writes count as seen.
    pub fn scan_log(
        view: &mut (impl ItemView + ?Sized),
        mut reads: Vec<(&Read, &Knowledge)>,
        ignored: &FxHashSet<Version>,
    ) -> Result<Self> {
        let mut changes = Self::default();
        reads.sort_by_key(|(_, knowledge)| knowledge.cursor.position);
        let Some(after) = reads.first().map(|(_, knowledge)| knowledge.cursor.position) else { return Ok(changes) };
        let selectors = SelectorSet::for_reads(reads.iter().map(|(read, _)| *read));
        // Most scans find no write.
        let mut readers = None;
        view.scan_changes(after, &selectors, &mut |key, version, position| {
            if ignored.contains(&version) {
                return;
            }
            let readers = readers.get_or_insert_with(|| SelectorMap::new(reads.iter().copied(), Readers::add_reader));
            let position = position.unwrap_or(Position::MAX);
            if readers.get_key_group(key).is_some_and(|readers| readers.is_missed(position, version)) {
                changes.last_writes.entry(key.to_owned()).or_default().push((position, version));
            }
            let mut is_missed = false;
            readers.visit_prefix_groups(key, |readers| is_missed = is_missed || readers.is_missed(position, version));
            if is_missed {
                let last_position = changes.listed_keys.entry(key.to_owned()).or_default();
                *last_position = Some(position).max(*last_position);
                if changes.listed_keys.len() > MAX_CHANGED_KEYS {
                    changes.listed_keys.pop_last();
                }
            }
        })?;
        for writes in changes.last_writes.values_mut() {
            writes.sort_unstable_by(|left, right| right.cmp(left));
            let mut later_versions = VersionVector::default();
            writes.retain(|&(_, version)| {
                let is_last = !later_versions.contains(version);
                later_versions.insert(version);
                is_last
            });
        }
        Ok(changes)
    }

    /// Reports whether any read of a key had not seen one of its writes.
    pub fn has_key_writes(&self) -> bool {
        !self.last_writes.is_empty()
    }

    /// Returns the position of the last write to `key` that a read with `knowledge`, which the scan included, had not seen.
    pub fn find_unseen_write(&self, key: &str, knowledge: &Knowledge) -> Option<Position> {
        let writes = self.last_writes.get(key).into_iter().flatten();
        let mut later_writes = writes.take_while(|(position, _)| *position > knowledge.cursor.position);
        later_writes.find(|(_, version)| !knowledge.unpositioned.contains(*version)).map(|(position, _)| *position)
    }
}

/// What the reads of one key or prefix had seen.
#[derive(Default)]
struct Readers<'a> {
    /// In the order of their cursors.
    knowledges: SmallVec<[&'a Knowledge; 1]>,
    /// At index `i`, an actor's lowest sequence in `knowledges[..=i]`. The trailing zeros are omitted.
    min_sequences: FxHashMap<ActorId, Vec<u64>>,
}

impl<'a> Readers<'a> {
    fn add_reader(&mut self, knowledge: &'a Knowledge) {
        self.knowledges.push(knowledge);
    }

    /// Reports whether any of the reads had not seen the write.
    fn is_missed(&mut self, position: Position, version: Version) -> bool {
        let earlier_count = self.knowledges.partition_point(|knowledge| knowledge.cursor.position < position);
        let Some(last_index) = earlier_count.checked_sub(1) else { return false };
        if !self.knowledges[0].unpositioned.contains(version) {
            return true;
        }
        let min_sequences = self.min_sequences.entry(version.actor).or_insert_with(|| {
            let sequences = self.knowledges.iter().scan(u64::MAX, |min_sequence, knowledge| {
                *min_sequence = knowledge.unpositioned.get_sequence(version.actor).min(*min_sequence);
                (*min_sequence > 0).then_some(*min_sequence)
            });
            sequences.collect()
        });
        min_sequences.get(last_index).copied().unwrap_or(0) < version.sequence
    }
}
