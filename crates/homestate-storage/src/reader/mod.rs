//! Reads one household through the core's storage traits.

mod decoded_records;
mod deferred;
mod items;
mod liveness;
mod log_cache;
mod omitted_values;
mod overlay;
mod read_ahead;
mod record_parts;
mod sorted_tail;
mod usage;

use std::{
    cell::LazyCell,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use homestate_core::{
    ActorId, Cursor, DeviceId, HouseholdId, Knowledge, Position, Version,
    batch::Operation,
    item::Item,
    knowledge::EpochHistory,
    limits::MAX_PAGE_VALUE_BYTES,
    log::{ActorEntry, HouseholdLog, LiveWrite, LogSource},
    record::Record,
    token::SelectorSet,
    view::ItemView,
};
use parking_lot::MutexGuard;
use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::log_cache::Columns;
pub use self::omitted_values::OmittedValue;
pub(crate) use self::{
    deferred::{RecordFilter, read_record_filters},
    log_cache::LogCache,
};
use crate::{
    Result, StorageError,
    blocking::call_blocking,
    cache::{CacheKind, CacheSlot},
    format::{key_filter::KeyHash, summary::is_system_key},
    household::Household,
    maintenance::Job,
    storage::Node,
};

/// The later ones are kept, because a refusal names the last write to a key.
const MAX_SCANNED_ORIGIN_COUNT: usize = 1024;

/// Refers to one household on this node. It is cheap to clone and to keep: it holds no cache.
///
/// It stops working when the household is deleted or its shard is replaced by a snapshot.
#[derive(Clone)]
pub struct HouseholdHandle {
    pub(crate) node: Arc<Node>,
    pub(crate) household: Arc<Household>,
}

impl HouseholdHandle {
    pub fn get_id(&self) -> HouseholdId {
        self.household.id
    }

    /// Returns the end of the log, without I/O.
    pub fn get_head(&self) -> Cursor {
        self.household.state.lock().head
    }

    /// Returns the size of the household's files.
    pub fn get_stored_bytes(&self) -> u64 {
        self.household.state.lock().written.get_stored_bytes()
    }

    /// Reports whether `lock` would return without I/O and without waiting for another reader.
    pub fn is_cached(&self) -> bool {
        let Some(slot) = self.household.caches[CacheKind::Authority as usize].try_lock() else { return false };
        let written = &self.household.state.lock().written;
        slot.log.as_ref().is_some_and(|log| {
            log.manifest_file == written.manifest && log.tail_frame_count >= written.get_tail_frame_count()
        })
    }

    /// Returns a view of everything applied so far, which later appends do not change.
    ///
    /// It excludes the other callers for this household, but never `apply`. It may read from disk.
    pub fn lock(&self) -> Result<HouseholdReader<'_>> {
        self.lock_cache(CacheKind::Authority)
    }

    /// As [`Self::lock`], for reads that may take long. Neither waits for the other.
    pub fn lock_for_query(&self) -> Result<HouseholdReader<'_>> {
        self.lock_cache(CacheKind::Query)
    }

    fn lock_cache(&self, kind: CacheKind) -> Result<HouseholdReader<'_>> {
        let cache = &self.household.caches[kind as usize];
        let slot = cache.try_lock().unwrap_or_else(|| call_blocking(self.node.options.run_blocking, || cache.lock()));
        let mut reader = HouseholdReader { handle: self, kind, slot, oversized_item_bytes: None, sign_in: None };
        if let Err(error) = self.refresh_cache(kind, &mut reader.slot) {
            reader.slot.log = None;
            return Err(self.node.report_error(self.get_id(), error));
        }
        Ok(reader)
    }

    fn refresh_cache(&self, kind: CacheKind, slot: &mut CacheSlot) -> Result<()> {
        let mut state = self.household.state.lock();
        if state.is_removed {
            return Err(StorageError::HouseholdRemoved(self.get_id()));
        }
        state.cached_manifests[kind as usize] = state.written.manifest;
        let stale_log = slot.log.take_if(|log| log.manifest_file != state.written.manifest);
        let cached_count = slot.log.as_ref().map(|log| log.tail_frame_count);
        let written_count = state.written.get_tail_frame_count();
        let written = cached_count.is_none_or(|count| count < written_count).then(|| state.written.clone());
        let skipped_count = cached_count.unwrap_or(0).saturating_sub(written_count) as usize;
        let frames: SmallVec<[_; 1]> = state.iter_unwritten().skip(skipped_count).cloned().collect();
        let head = state.head;
        drop((state, stale_log));

        match (&mut slot.log, written) {
            (Some(log), Some(written)) => log.read_tail(&written)?,
            (log, Some(written)) => {
                let (directory, run_blocking) =
                    (self.node.get_household_directory(&self.household), self.node.options.run_blocking);
                let loaded = call_blocking(run_blocking, || LogCache::load(directory, &written))?;
                log.insert(Box::new(loaded)).files.run_blocking = run_blocking;
            }
            (_, None) => {}
        }
        if let Some(log) = &mut slot.log {
            frames.into_iter().for_each(|frame| log.push_frame(frame));
            log.head = head;
        }
        Ok(())
    }
}

/// A consistent view of one household.
pub struct HouseholdReader<'a> {
    handle: &'a HouseholdHandle,
    kind: CacheKind,
    slot: MutexGuard<'a, CacheSlot>,
    oversized_item_bytes: Option<usize>,
    /// The member for whom this view is read.
    pub sign_in: Option<std::sync::Arc<homestate_core::SignIn>>,
}

impl Drop for HouseholdReader<'_> {
    fn drop(&mut self) {
        if let Some(log) = &mut self.slot.log {
            log.reader_state = Default::default();
            log.trim_transient();
        }
        self.handle.node.cache_budget.release_slot(&self.handle.household, self.kind, &mut self.slot);
    }
}

impl HouseholdReader<'_> {
    /// Makes each read of a user item whose values exceed `max_bytes` together fail before it loads them.
    /// With `omits_values` it returns empty values instead.
    pub fn set_max_item_bytes(&mut self, max_bytes: usize, omits_values: bool) {
        if let Some(log) = &mut self.slot.log {
            log.reader_state.max_item_bytes = Some(max_bytes);
            log.reader_state.omitted_values = omits_values.then(Default::default);
        }
    }

    pub fn list_omitted_values(&self) -> Vec<OmittedValue> {
        self.get_omitted_values().into_iter().flat_map(|values| values.values().copied()).collect()
    }

    /// Reads a value that any reader of this household has omitted. Returns `None` if a compaction has dropped it.
    pub fn read_omitted_value(&mut self, omitted: OmittedValue) -> homestate_core::Result<Option<bytes::Bytes>> {
        self.read(|log| log.read_value(omitted.version, omitted.position))
    }

    fn get_omitted_values(&self) -> Option<&FxHashMap<Version, OmittedValue>> {
        self.slot.log.as_ref()?.reader_state.omitted_values.as_ref()
    }

    /// Returns the size of the item that has exceeded [`Self::set_max_item_bytes`].
    pub fn get_oversized_item_bytes(&self) -> Option<usize> {
        self.oversized_item_bytes
    }

    fn read<T>(&mut self, operation: impl FnOnce(&mut LogCache) -> Result<T>) -> homestate_core::Result<T> {
        let log = self.slot.log.as_mut().expect("lock loads the cache before it returns a reader");
        log.trim_transient();
        let (result, HouseholdHandle { node, household }) = (operation(log), self.handle);
        if let Some(has_deferred) = log.user_key_read.take() {
            household.are_user_keys_read.store(true, Relaxed);
            if has_deferred {
                node.signals.queue_job(household, Job::Index);
            }
        }
        if let Err(error @ StorageError::ItemTooLarge(byte_count)) = result {
            self.oversized_item_bytes = Some(byte_count);
            return Err(error.into());
        }
        result.map_err(|error| node.report_error(household.id, error).into())
    }
}

impl ItemView for HouseholdReader<'_> {
    fn get_sign_in(&self) -> Option<&homestate_core::SignIn> {
        self.sign_in.as_deref()
    }

    fn has_all_writes_after(&mut self, position: Position) -> homestate_core::Result<bool> {
        Ok(self.get_compaction_horizon()? <= position)
    }

    fn get_household(&self) -> HouseholdId {
        self.handle.get_id()
    }

    fn get_knowledge(&mut self) -> homestate_core::Result<Knowledge> {
        Ok(Knowledge { cursor: self.get_head()?, ..Knowledge::default() })
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> homestate_core::Result<bool> {
        self.read(|log| Ok(cursor.position <= log.head.position && log.epochs.get_cursor(cursor.position) == cursor))
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> homestate_core::Result<u64> {
        self.read(|log| Ok(log.find_actor(actor)?.map_or(0, |entry| entry.sequence)))
    }

    fn get_item(&mut self, key: &str) -> homestate_core::Result<Item> {
        self.read(|log| log.get_item(key))
    }

    fn get_versions(&mut self, key: &str) -> homestate_core::Result<Item> {
        self.read(|log| log.get_versions(key))
    }

    fn find_write_origin(&mut self, position: Position) -> homestate_core::Result<Option<(DeviceId, i64)>> {
        self.read(|log| {
            let mut scanned_origins = log.reader_state.scanned_origins.iter();
            if let Some(&(_, device, timestamp_ms)) = scanned_origins.rfind(|(other, ..)| *other == position) {
                return Ok(Some((device, timestamp_ms)));
            }
            let Some((record, files)) = log.find_record(position, Columns::Keys)? else { return Ok(None) };
            record.load_keys(files)?;
            let entry = record.find_entries(|other, _| other == position).next();
            Ok(entry.map(|(_, entry)| (entry.header.device, entry.header.timestamp_ms)))
        })
    }

    fn count_value_bytes(&self, item: &Item) -> usize {
        let omitted = item.versions.iter().filter_map(|live| self.get_omitted_values()?.get(&live.version));
        item.iter_values().map(|value| value.len()).chain(omitted.map(|value| value.value_length as usize)).sum()
    }

    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> homestate_core::Result<Vec<Item>> {
        self.read(|log| Ok(log.list_items(prefix, after_key, limit, usize::MAX)?.0))
    }

    fn list_version_ids(
        &mut self,
        prefix: &str,
        limit: usize,
    ) -> homestate_core::Result<Vec<(Version, Option<Position>)>> {
        let items = self.read(|log| log.list_versions(prefix, None, limit, usize::MAX))?;
        Ok(items
            .iter()
            .flat_map(|(_, versions)| versions)
            .map(|stored| (stored.version, Some(stored.position)))
            .collect())
    }

    fn fetch_items(
        &mut self,
        prefix: &str,
        after_key: Option<&str>,
        limit: usize,
    ) -> homestate_core::Result<(Vec<Item>, bool)> {
        self.read(|log| log.list_items(prefix, after_key, limit, MAX_PAGE_VALUE_BYTES))
    }

    fn scan_changes(
        &mut self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> homestate_core::Result<()> {
        // A record's filter has only its user keys.
        let is_filterable = selectors.prefixes.is_empty() && !selectors.keys.iter().any(|key| is_system_key(key));
        let hashes = LazyCell::new(|| Vec::from_iter(selectors.keys.iter().map(|key| KeyHash::new(key))));
        self.read(|log| {
            let mut origins = std::mem::take(&mut log.reader_state.scanned_origins);
            let result = log.visit_records(after, Columns::Keys, |record, files| {
                if is_filterable && record.has_summary() && !hashes.iter().any(|hash| record.may_contain(*hash)) {
                    return Ok(true);
                }
                record.load_keys(files)?;
                for (position, entry) in record.find_entries(|position, key| position > after && selectors.matches(key))
                {
                    if entry.header.operation != Operation::Retire {
                        visit(entry.header.key, entry.header.version, Some(position));
                        if origins.len() == MAX_SCANNED_ORIGIN_COUNT {
                            origins.drain(..MAX_SCANNED_ORIGIN_COUNT / 2);
                        }
                        origins.push((position, entry.header.device, entry.header.timestamp_ms));
                    }
                }
                Ok(true)
            });
            log.reader_state.scanned_origins = origins;
            result
        })
    }
}

impl LogSource for HouseholdReader<'_> {
    fn get_head(&mut self) -> homestate_core::Result<Cursor> {
        self.read(|log| Ok(log.head))
    }

    fn get_epochs(&mut self) -> homestate_core::Result<EpochHistory> {
        self.read(|log| Ok(log.epochs.clone()))
    }

    fn get_compaction_horizon(&mut self) -> homestate_core::Result<Position> {
        self.read(|log| Ok(log.compaction_horizon))
    }

    fn read_records(&mut self, after: Position, max_bytes: usize) -> homestate_core::Result<Vec<Record>> {
        let max_bytes = max_bytes.min(self.handle.node.options.max_read_bytes);
        self.read(|log| log.read_records(after, max_bytes))
    }

    fn read_record_parts(&mut self, after: Position, max_bytes: usize) -> homestate_core::Result<Vec<Record>> {
        self.read(|log| log.read_record_parts(after, max_bytes))
    }

    fn get_live_positions(&mut self) -> homestate_core::Result<RoaringTreemap> {
        self.read(|log| call_blocking(log.files.run_blocking, || log.compute_live_positions()))
    }

    fn get_actor_changes(&mut self, after: Position) -> homestate_core::Result<Vec<ActorEntry>> {
        self.read(|log| {
            let mut entries = log.list_actors(log.manifest.runs.partition_point(|run| run.last_position <= after))?;
            entries.retain(|entry| entry.position > after);
            Ok(entries)
        })
    }
}

impl HouseholdLog for HouseholdReader<'_> {
    fn read_value(
        &mut self,
        _key: &str,
        version: Version,
        position: Position,
    ) -> homestate_core::Result<Option<bytes::Bytes>> {
        self.read(|log| log.read_value(version, position))
    }

    fn find_purgeable_tombstones(&mut self, limit: usize) -> homestate_core::Result<Vec<LiveWrite>> {
        self.read(|log| log.find_purgeable_tombstones(limit))
    }

    fn count_live_bytes(&mut self, threshold_bytes: u64) -> homestate_core::Result<u64> {
        self.read(|log| log.count_live_bytes(threshold_bytes))
    }

    fn is_mostly_superseded(&mut self, after: Position) -> homestate_core::Result<bool> {
        let min_write_count = self.handle.node.options.min_filtered_write_count;
        self.read(|log| log.is_mostly_superseded(after, min_write_count))
    }
}
