//! A household's log in memory: the reference for the on-disk store, and the store of simulations.

use std::collections::BTreeMap;

use bytes::Bytes;
use roaring::RoaringTreemap;

use crate::{
    ActorId, Cursor, Error, Knowledge, Position, Result, Version,
    batch::BatchBuilder,
    item::{Item, LiveVersion},
    knowledge::{Epoch, EpochHistory},
    log::{ActorEntry, HouseholdLog, LiveWrite, LogSource},
    record::{Append, Positions, Record},
    system::is_system_key,
    token::{SelectorSet, is_under_prefix},
    view::ItemView,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryLog {
    records: Vec<Record>,
    epochs: EpochHistory,
    head: Position,
    compaction_horizon: Position,
    actors: BTreeMap<ActorId, ActorEntry>,
    items: BTreeMap<String, Vec<LiveVersion>>,
    /// Tombstones beyond this many are purgeable. `None` keeps all.
    pub retained_tombstone_count: Option<usize>,
    /// Lowers the size of each read, so that a small log takes several chunks.
    pub max_read_bytes: Option<usize>,
    /// The answer of [`HouseholdLog::is_mostly_superseded`].
    pub omits_superseded: bool,
}

impl MemoryLog {
    /// Applies `append` if the log ends at its expected position, and reports whether it did.
    pub fn apply(&mut self, append: &Append) -> Result<bool> {
        if append.get_expected_position() != self.head {
            return Ok(false);
        }
        self.epochs.push(Epoch { id: append.epoch, first_position: self.head + 1 });
        for record in &append.records {
            record.visit_writes(|position, entry, value| {
                let (Version { actor, sequence }, device) = (entry.header.version, entry.header.device);
                self.actors.insert(actor, ActorEntry { actor, device, sequence, position });
                self.head = position;
                let versions = self.items.entry(entry.header.key.to_owned()).or_default();
                entry.header.apply_to(versions, Some(position), || Ok::<_, Error>(Bytes::copy_from_slice(value)))
            })?;
            self.records.push(record.clone());
        }
        Ok(true)
    }

    /// Drops every write that is not live.
    pub fn compact(&mut self) -> Result<()> {
        let live_positions = self.get_live_positions()?;
        for record in std::mem::take(&mut self.records) {
            let dropped_positions = record.positions.iter().filter(|position| !live_positions.contains(*position));
            self.compaction_horizon = dropped_positions.fold(self.compaction_horizon, Position::max);
            self.records.extend(record.filter(|position, _| live_positions.contains(position))?);
        }
        self.items.retain(|_, versions| !versions.is_empty());
        Ok(())
    }

    /// Rewrites each `record_count` adjacent records as one, as storage does with small ones.
    pub fn merge_records(&mut self, record_count: usize) -> Result<()> {
        for records in std::mem::take(&mut self.records).chunks(record_count) {
            let (mut builder, mut positions) = (BatchBuilder::default(), Vec::new());
            for record in records {
                record.visit_writes(|position, entry, value| {
                    builder.push(&entry.header, value);
                    positions.push(position);
                    Ok::<_, Error>(())
                })?;
            }
            let positions = Positions::from_sorted(&positions);
            self.records.extend(positions.map(|positions| Record { positions, batch: builder.finish() }));
        }
        Ok(())
    }

    /// Iterates over every key that has a live version, system keys and absent items included.
    pub fn iter_items(&self) -> impl Iterator<Item = Item> {
        let items = self.items.iter().filter(|(_, versions)| !versions.is_empty());
        items.map(|(key, versions)| Item::new(key, versions.clone()))
    }

    fn get_records_after(&self, after: Position) -> &[Record] {
        &self.records[self.records.partition_point(|record| record.positions.get_last() <= after)..]
    }
}

impl ItemView for MemoryLog {
    fn get_knowledge(&mut self) -> Result<Knowledge> {
        Ok(Knowledge { cursor: self.get_head()?, ..Knowledge::default() })
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool> {
        Ok(cursor.position <= self.head && self.epochs.get_cursor(cursor.position) == cursor)
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64> {
        Ok(self.actors.get(&actor).map_or(0, |entry| entry.sequence))
    }

    fn has_all_writes_after(&mut self, position: Position) -> Result<bool> {
        Ok(self.compaction_horizon <= position)
    }

    fn get_item(&mut self, key: &str) -> Result<Item> {
        Ok(Item::new(key, self.items.get(key).cloned().unwrap_or_default()))
    }

    /// Omits every user value, as the on-disk store does only for a large conflict.
    fn get_versions(&mut self, key: &str) -> Result<Item> {
        let mut item = self.get_item(key)?;
        if !is_system_key(key) {
            item.versions.iter_mut().filter_map(|live| live.value.as_mut()).for_each(Bytes::clear);
        }
        Ok(item)
    }

    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> Result<Vec<Item>> {
        let candidates = self.items.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(candidates
            .filter(|(key, _)| is_under_prefix(key.as_bytes(), prefix) && Some(key.as_str()) > after_key)
            .map(|(key, versions)| Item::new(key, versions.clone()))
            .filter(|item| !item.is_absent())
            .take(limit)
            .collect())
    }

    fn scan_changes(
        &mut self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Result<()> {
        self.get_records_after(after).iter().for_each(|record| record.scan_changes(after, selectors, visit));
        Ok(())
    }
}

impl LogSource for MemoryLog {
    fn get_head(&mut self) -> Result<Cursor> {
        Ok(self.epochs.get_cursor(self.head))
    }

    fn get_epochs(&mut self) -> Result<EpochHistory> {
        Ok(self.epochs.clone())
    }

    fn get_compaction_horizon(&mut self) -> Result<Position> {
        Ok(self.compaction_horizon)
    }

    fn read_records(&mut self, after: Position, max_bytes: usize) -> Result<Vec<Record>> {
        let max_bytes = self.max_read_bytes.map_or(max_bytes, |limit| limit.min(max_bytes));
        let mut byte_count = 0;
        let records = self.get_records_after(after).iter().take_while(|record| {
            let has_capacity = byte_count == 0 || byte_count < max_bytes;
            byte_count += record.batch.get_encoded_bytes();
            has_capacity
        });
        Ok(records.cloned().collect())
    }

    fn get_live_positions(&mut self) -> Result<RoaringTreemap> {
        Ok(self.items.values().flatten().filter_map(|live| live.position).collect())
    }

    fn get_actor_changes(&mut self, after: Position) -> Result<Vec<ActorEntry>> {
        Ok(self.actors.values().filter(|entry| entry.position > after).copied().collect())
    }
}

impl HouseholdLog for MemoryLog {
    fn read_value(&mut self, key: &str, version: Version, position: Position) -> Result<Option<Bytes>> {
        let mut versions = self.items.get(key).into_iter().flatten();
        let live = versions.find(|live| (live.version, live.position) == (version, Some(position)));
        Ok(live.and_then(|live| live.value.clone()))
    }

    fn find_purgeable_tombstones(&mut self, limit: usize) -> Result<Vec<LiveWrite>> {
        let Some(retained_count) = self.retained_tombstone_count else { return Ok(Vec::new()) };
        let mut tombstones = Vec::new();
        for item in self.iter_items().filter(Item::is_absent) {
            tombstones.extend(item.versions.iter().filter_map(|live| {
                Some(LiveWrite { key: item.key.clone(), version: live.version, position: live.position? })
            }));
        }
        tombstones.sort_unstable_by_key(|tombstone| tombstone.position);
        tombstones.truncate(tombstones.len().saturating_sub(retained_count).min(limit));
        Ok(tombstones)
    }

    fn count_live_bytes(&mut self, _threshold_bytes: u64) -> Result<u64> {
        let versions = self.items.iter().flat_map(|(key, versions)| versions.iter().map(move |live| (key, live)));
        Ok(versions.map(|(key, live)| (key.len() + live.value.as_ref().map_or(0, Bytes::len)) as u64).sum())
    }

    fn is_mostly_superseded(&mut self, after: Position) -> Result<bool> {
        Ok(self.omits_superseded && after < self.head)
    }
}
