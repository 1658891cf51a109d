//! Marks a recently committed action `contested` when a write arrives that was concurrent with it.
//!
//! Such a write is under one of the action's reads, was not seen by the reader or the gate, and was
//! made by another device before that device had seen the commit.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    Knowledge, Position,
    contract::{ActionId, ActionRecord, MAX_WATCHED_ACTIONS, WATCH_DURATION_MS, get_record_position},
    item::{Item, LiveVersion},
    knowledge::VersionVector,
    token::{ReadSet, Selector, is_under_prefix},
    view::ItemView,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::entry::LocalTime;
use crate::{Result, StoreTransaction};

pub(crate) const SCHEMA: &str = "CREATE TABLE watched_actions (id INTEGER PRIMARY KEY, watch BLOB NOT NULL);";

#[derive(Serialize, Deserialize)]
struct Watch {
    request_id: String,
    reads: ReadSet,
    /// The log prefix against which the reads were checked.
    position: Position,
    is_gated: bool,
    committed_at: LocalTime,
}

pub(super) struct Watches {
    /// With their rows, oldest first.
    watches: Vec<(i64, Watch)>,
    /// Every write through this position has been compared with every watch.
    checked_position: Position,
    /// So has every write without a position that this covers.
    checked_unpositioned: VersionVector,
    selectors: WatchedSelectors,
}

/// How many reads of all watches name each key and each prefix.
#[derive(Default)]
struct WatchedSelectors {
    key_counts: FxHashMap<Box<[u8]>, u32>,
    prefix_counts: BTreeMap<String, u32>,
}

impl WatchedSelectors {
    fn add_reads(&mut self, reads: &ReadSet) {
        for read in reads.iter() {
            match &read.selector {
                Selector::Key { key, .. } => *self.key_counts.entry(key.as_bytes().into()).or_default() += 1,
                Selector::Prefix(prefix) => *self.prefix_counts.entry(prefix.clone()).or_default() += 1,
            }
        }
    }

    fn remove_reads(&mut self, reads: &ReadSet) {
        let release = |count: &mut u32| {
            *count -= 1;
            *count == 0
        };
        for read in reads.iter() {
            match &read.selector {
                Selector::Key { key, .. } if self.key_counts.get_mut(key.as_bytes()).is_some_and(release) => {
                    self.key_counts.remove(key.as_bytes());
                }
                Selector::Prefix(prefix) if self.prefix_counts.get_mut(prefix).is_some_and(release) => {
                    self.prefix_counts.remove(prefix);
                }
                _ => {}
            }
        }
    }

    fn matches(&self, key: &[u8]) -> bool {
        self.key_counts.contains_key(key) || self.prefix_counts.keys().any(|prefix| is_under_prefix(key, prefix))
    }
}

impl Watches {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let mut statement =
            transaction.get_connection().prepare("SELECT id, watch FROM watched_actions ORDER BY id")?;
        let rows =
            statement.query_and_then([], |row| Ok((row.get(0)?, postcard::from_bytes(&row.get::<_, Vec<u8>>(1)?)?)))?;
        let watches: Vec<(i64, Watch)> = rows.collect::<Result<_>>()?;
        let checked_position = watches.iter().map(|(_, watch)| watch.position).min().unwrap_or(Position::MAX);
        let mut selectors = WatchedSelectors::default();
        watches.iter().for_each(|(_, watch)| selectors.add_reads(&watch.reads));
        Ok(Self { watches, checked_position, checked_unpositioned: VersionVector::default(), selectors })
    }

    /// Starts watching the reads of a committed action, and stops watching the oldest actions.
    pub fn add_action(
        &mut self,
        transaction: &StoreTransaction<'_>,
        request_id: &str,
        reads: &ReadSet,
        record: &ActionRecord,
        now: LocalTime,
    ) -> Result<()> {
        if reads.groups.is_empty() || record.get_commit().is_none() {
            return Ok(());
        }
        let excess_count = (self.watches.len() + 1).saturating_sub(MAX_WATCHED_ACTIONS);
        self.remove_watches(transaction, |index, watch| index < excess_count || watch.is_expired(now))?;
        let (position, is_gated) = (record.position, record.decided_at_ms.is_some());
        let watch =
            Watch { request_id: request_id.to_owned(), reads: reads.clone(), position, is_gated, committed_at: now };
        let mut statement =
            transaction.get_connection().prepare_cached("INSERT INTO watched_actions VALUES (NULL, ?)")?;
        self.watches.push((statement.insert([postcard::to_stdvec(&watch)?])?, watch));
        self.selectors.add_reads(reads);
        (self.checked_position, self.checked_unpositioned) = (self.checked_position.min(position), Default::default());
        Ok(())
    }

    /// Returns the request ids of the newly contested actions, and stops watching them.
    pub fn take_contested(&mut self, transaction: &mut StoreTransaction<'_>, now: LocalTime) -> Result<Vec<String>> {
        let active = || self.watches.iter().map(|(_, watch)| watch).filter(|watch| !watch.is_expired(now));
        let mut changed_keys = BTreeSet::new();
        if active().next().is_some() {
            let is_watched = |key: &[u8]| self.selectors.matches(key);
            transaction.scan_unseen_writes(
                self.checked_position,
                &self.checked_unpositioned,
                is_watched,
                |key, _| {
                    if !changed_keys.contains(key) {
                        changed_keys.insert(key.to_owned());
                    }
                },
            )?;
        }
        let mut contested = BTreeSet::new();
        for key in changed_keys {
            let item = transaction.get_item(&key)?;
            for watch in active() {
                if !contested.contains(&watch.request_id) && watch.is_contested_by(transaction, &item)? {
                    contested.insert(watch.request_id.clone());
                }
            }
        }
        let Knowledge { cursor, unpositioned } = transaction.get_knowledge()?;
        (self.checked_position, self.checked_unpositioned) = (cursor.position, unpositioned);
        if !contested.is_empty() {
            self.remove_watches(transaction, |_, watch| contested.contains(&watch.request_id))?;
        }
        Ok(contested.into_iter().collect())
    }

    fn remove_watches(
        &mut self,
        transaction: &StoreTransaction<'_>,
        filter: impl Fn(usize, &Watch) -> bool,
    ) -> Result<()> {
        for index in (0..self.watches.len()).rev() {
            if filter(index, &self.watches[index].1) {
                let mut statement =
                    transaction.get_connection().prepare_cached("DELETE FROM watched_actions WHERE id = ?")?;
                let (id, watch) = self.watches.remove(index);
                self.selectors.remove_reads(&watch.reads);
                statement.execute([id])?;
            }
        }
        Ok(())
    }
}

impl Watch {
    fn is_expired(&self, now: LocalTime) -> bool {
        now.estimate_age_ms(self.committed_at) > WATCH_DURATION_MS
    }

    fn is_contested_by(&self, transaction: &mut StoreTransaction<'_>, item: &Item) -> Result<bool> {
        let device = transaction.get_store().get_principal().device;
        let is_unseen = |live: &LiveVersion, knowledge: &Knowledge| {
            live.device != device
                && live.position.is_none_or(|position| position > self.position)
                && !knowledge.unpositioned.contains(live.version)
        };
        let groups = self.reads.groups.iter();
        let covering_groups =
            groups.filter(|(_, reads)| reads.iter().any(|read| read.is_changed_by(&item.key, item.is_absent())));
        let unseen =
            covering_groups.flat_map(|(knowledge, _)| item.versions.iter().filter(|live| is_unseen(live, knowledge)));
        let Some(writer_position) = unseen.map(|live| live.read_position).min() else { return Ok(false) };
        if self.is_gated {
            return Ok(writer_position <= self.position);
        }
        let commit_position = get_record_position(transaction, &ActionId::new(&self.request_id, device))?;
        Ok(commit_position.is_none_or(|position| writer_position < position))
    }
}
