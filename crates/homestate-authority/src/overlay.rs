//! The committed log plus the writes of the round that is being prepared.

use std::{collections::BTreeSet, hash::BuildHasher};

use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, EpochId, Error, Knowledge, Position, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader, find_entries},
    erasure::Erasures,
    item::{CausalContext, Item, LiveVersion, PreparedWrite},
    log::HouseholdLog,
    record::{Append, Positions, Record},
    system::{self, Audience, Declaration, RETIREMENT_KEY, SystemKey, Writer, is_system_key},
    token::{SelectorSet, is_under_prefix},
    view::{ItemView, Transaction},
};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::{
    item_cache::ItemCache,
    key_index::KeyIndex,
    quota_enforcer::{count_raw_bytes, count_write_bytes},
    record_index::RecordIndex,
    shared_scan::SharedScan,
};

/// The authority's writes are split into batches at the first transaction boundary after this, or after the size of a full round.
const MAX_BATCH_RAW_BYTES: usize = 256 << 10;
/// Fewer bytes of the authority's values stay uncompressed. That covers one commit with a typical audit trail, to which
/// zstd would add a sixth of its instructions.
const MIN_COMPRESSED_ROUND_BYTES: usize = 1536;
/// A round takes no further request, upload, held action or marker once it has this size. The largest such step, a
/// relayed transaction of 12 MiB with a marker for each value, then still fits a Raft entry of 32 MiB.
pub const DEFAULT_MAX_ROUND_BYTES: u64 = 4 << 20;
/// A larger transaction omits the values of the system writes that it supersedes itself.
const MAX_UNELIDED_TRANSACTION_BYTES: u64 = 256 << 10;

/// A write of the authority that is not in a record yet.
struct PendingWrite {
    version: Version,
    device: DeviceId,
    operation: Operation,
    key: String,
    value: Bytes,
    basis: CausalContext,
    ends_transaction: bool,
}

impl AsRef<str> for PendingWrite {
    fn as_ref(&self) -> &str {
        &self.key
    }
}

impl PendingWrite {
    fn get_header(&self, timestamp_ms: i64) -> WriteHeader<'_> {
        WriteHeader {
            version: self.version,
            device: self.device,
            operation: self.operation,
            key: &self.key,
            supersedes: self.basis.supersedes.as_slice().into(),
            read_position: self.basis.read_position,
            timestamp_ms,
            ends_transaction: self.ends_transaction,
        }
    }
}

pub(super) struct Overlay<'a> {
    pub log: &'a mut dyn HouseholdLog,
    pub now_ms: i64,
    pub max_round_bytes: u64,
    /// Answers the scans that it includes.
    pub shared_scan: Option<SharedScan>,
    /// A put through [`Transaction::write`] from below this position may get a marker, as an uploaded one does.
    pub purge_horizon: Position,
    /// The values of the system writes that this round has ingested, so that no read decompresses an upload again.
    pub system_values: FxHashMap<Version, Bytes>,
    item_cache: ItemCache,
    /// The prefixes under which [`ItemView::may_have_items`] has found a write of this round.
    written_prefixes: Vec<&'static str>,
    /// Of the omitted values that were compared, by position, so that a round does not load each for every comparison.
    value_hashes: FxHashMap<Option<Position>, u64>,
    epoch: EpochId,
    committed_head: Cursor,
    records: Vec<Record>,
    record_index: RecordIndex,
    /// The position of the last record's last write. `writes` follow it.
    record_head: Position,
    writes: Vec<PendingWrite>,
    /// Covers the first of `writes`. A read extends it.
    write_index: KeyIndex,
    /// The size of the uploaded batches as they are encoded, and of the authority's writes before elision and compression.
    round_bytes: u64,
    sequences: FxHashMap<ActorId, u64>,
    /// The device to which user writes are attributed.
    device: DeviceId,
}

impl<'a> Overlay<'a> {
    pub fn new(log: &'a mut dyn HouseholdLog, epoch: EpochId, now_ms: i64) -> Result<Self> {
        let committed_head = log.get_head()?;
        Ok(Self {
            log,
            now_ms,
            max_round_bytes: DEFAULT_MAX_ROUND_BYTES,
            shared_scan: None,
            purge_horizon: 0,
            system_values: FxHashMap::default(),
            item_cache: ItemCache::default(),
            written_prefixes: Vec::new(),
            value_hashes: FxHashMap::default(),
            epoch,
            committed_head,
            records: Vec::with_capacity(1),
            record_index: RecordIndex::default(),
            record_head: committed_head.position,
            writes: Vec::new(),
            write_index: KeyIndex::default(),
            round_bytes: 0,
            sequences: FxHashMap::default(),
            device: DeviceId::CLOUD,
        })
    }

    /// Adopts the cache of an earlier round, if the log still ends where that round did. Call it before any write.
    pub fn set_item_cache(&mut self, cache: ItemCache) {
        if cache.head == self.committed_head {
            self.item_cache = cache;
        }
    }

    /// Returns the cache for the round that follows this one. Call it after the last write.
    pub fn take_item_cache(&mut self) -> Result<ItemCache> {
        self.item_cache.head = self.get_knowledge()?.cursor;
        let cache = std::mem::take(&mut self.item_cache);
        for cached in cache.iter_items() {
            debug_assert_eq!(*cached, self.load_item(&cached.key)?, "the cached item differs from the log's");
        }
        Ok(cache)
    }

    pub fn get_head_position(&self) -> Position {
        self.record_head + self.writes.len() as u64
    }

    pub fn get_write_count(&self) -> u64 {
        self.get_head_position() - self.committed_head.position
    }

    /// Reports whether the round may take a further step whose size depends on a user's input.
    pub fn has_capacity(&self) -> bool {
        self.count_free_bytes() > 0
    }

    pub fn count_free_bytes(&self) -> u64 {
        self.max_round_bytes.saturating_sub(self.round_bytes)
    }

    /// Calls `visit` for the writes of this round that match `selectors`.
    pub fn visit_headers(&self, selectors: &SelectorSet<'_>, mut visit: impl FnMut(&WriteHeader<'_>)) {
        for Record { batch, .. } in &self.records {
            find_entries(&batch.versions, &batch.keys, |key| selectors.matches(key))
                .for_each(|entry| visit(&entry.header));
        }
        let writes = self.writes.iter().filter(|write| selectors.matches(write.key.as_bytes()));
        writes.for_each(|write| visit(&write.get_header(self.now_ms)));
    }

    /// Reports whether [`Self::visit_headers`] would visit any.
    pub fn has_writes(&self, selectors: &SelectorSet<'_>) -> bool {
        let has_match = |Record { batch, .. }: &Record| {
            find_entries(&batch.versions, &batch.keys, |key| selectors.matches(key)).next().is_some()
        };
        self.records.iter().any(has_match) || self.writes.iter().any(|write| selectors.matches(write.key.as_bytes()))
    }

    /// Returns at least the size of the keys and values of this round's writes, as a quota counts them.
    pub fn count_raw_bytes(&self) -> u64 {
        let batches = self.records.iter().map(|record| count_raw_bytes(&record.batch));
        batches.chain(self.writes.iter().map(|write| count_write_bytes(&write.key, write.value.len()))).sum()
    }

    /// Iterates over the authority's own writes after `position`, each with its value's length. No batch may follow them.
    pub fn iter_writes_after(&self, position: Position) -> impl Iterator<Item = (WriteHeader<'_>, usize)> {
        let writes = self.writes[(position - self.record_head) as usize..].iter();
        writes.map(|write| (write.get_header(self.now_ms), write.value.len()))
    }

    pub fn has_system_writes(&self) -> bool {
        self.writes.iter().any(|write| is_system_key(&write.key))
            || self.records.iter().any(|record| record.batch.keys.has_system_key())
    }

    /// Runs `step` as one transaction on behalf of `device`. An error discards its writes.
    pub fn run_transaction<T>(&mut self, device: DeviceId, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (write_count, round_bytes) = (self.writes.len(), self.round_bytes);
        self.device = device;
        let result = step(self);
        if result.is_err() {
            self.item_cache.clear();
            for (offset, write) in self.writes.drain(write_count..).enumerate().rev() {
                self.write_index.remove_last(&write.key, write_count + offset);
                self.sequences.insert(write.version.actor, write.version.sequence - 1);
            }
            self.round_bytes = round_bytes;
        } else if self.round_bytes - round_bytes > MAX_UNELIDED_TRANSACTION_BYTES {
            self.elide_system_values(write_count);
        }
        self.writes.last_mut().into_iter().for_each(|write| write.ends_transaction = true);
        result
    }

    /// Drops the value of each system put from `first_index` on that a later one supersedes. A transaction that ends many
    /// actions rewrites an index or a ledger for each, so its size would be quadratic in their number.
    fn elide_system_values(&mut self, first_index: usize) {
        let mut superseded = FxHashSet::default();
        for write in self.writes.iter_mut().skip(first_index).rev().filter(|write| is_system_key(&write.key)) {
            if write.operation == Operation::Put && superseded.contains(&write.version) {
                write.operation = Operation::Retire;
                write.value = Bytes::new();
            }
            superseded.extend(write.basis.supersedes.iter().copied());
        }
    }

    /// Adds a write that supersedes `version` of `key` and is not live itself.
    pub fn retire(&mut self, key: &str, version: Version) -> Result<()> {
        let basis = CausalContext { supersedes: vec![version], read_position: 0 };
        self.push_write(Operation::Retire, key.to_owned(), Bytes::new(), basis).map(drop)
    }

    /// Call it after [`Self::retire`] has removed live versions of user items other than by a purge. A change feed does not
    /// list such a write, and a replica may drop it before the feed reads it.
    pub fn record_retirement(&mut self) -> Result<()> {
        system::write_value(self, RETIREMENT_KEY, &true)
    }

    /// Reports whether a live put of `key` is among `supersedes`.
    pub fn has_superseded_value(&mut self, key: &str, supersedes: &[Version]) -> Result<bool> {
        let versions = self.get_versions(key)?.versions;
        Ok(versions.iter().any(|live| live.value.is_some() && supersedes.contains(&live.version)))
    }

    /// Returns the value of `live`, which is from [`ItemView::get_versions`] of this overlay or of its log.
    pub fn load_value(&mut self, key: &str, live: &LiveVersion) -> Result<Option<Bytes>> {
        match (&live.value, live.position) {
            (Some(value), Some(position)) if value.is_empty() && position <= self.committed_head.position => {
                let build_error = || Error::Storage(format!("the log lacks the live put at position {position}"));
                self.log.read_value(key, live.version, position)?.ok_or_else(build_error).map(Some)
            }
            (value, _) => Ok(value.clone()),
        }
    }

    /// Returns the first of `versions` that has `value`. They are as in [`Self::load_value`].
    pub fn find_equal_value<'v>(
        &mut self,
        key: &str,
        versions: impl IntoIterator<Item = &'v LiveVersion>,
        value: &Bytes,
    ) -> Result<Option<Version>> {
        let mut hash = None;
        for live in versions {
            let known_hash = self.value_hashes.get(&live.position);
            if known_hash.is_some_and(|known| known != hash.get_or_insert_with(|| FxBuildHasher.hash_one(value))) {
                continue;
            }
            let Some(other) = self.load_value(key, live)? else { continue };
            if other == value {
                return Ok(Some(live.version));
            }
            if live.value.as_ref().is_some_and(|listed| listed.len() < other.len()) {
                self.value_hashes.insert(live.position, FxBuildHasher.hash_one(&other));
            }
        }
        Ok(None)
    }

    /// Adds a write of the cloud that supersedes nothing, so that `key` is in conflict after its next write.
    pub fn add_marker(&mut self, key: String, value: Option<Bytes>) -> Result<Version> {
        let operation = if value.is_some() { Operation::Put } else { Operation::Delete };
        let basis = CausalContext { supersedes: Vec::new(), read_position: self.get_head_position() };
        let author = (self.get_marker_actor(), DeviceId::CLOUD);
        self.push_write_of(author, operation, key, value.unwrap_or_default(), basis)
    }

    /// Adds a marker with `value` to the open transaction of `builder`, whose batch must be appended before any other write.
    pub fn add_marker_to_batch(&mut self, builder: &mut BatchBuilder, key: &str, value: &[u8]) -> Result<Version> {
        let header = WriteHeader {
            version: self.allocate_version(self.get_marker_actor())?,
            device: DeviceId::CLOUD,
            operation: Operation::Put,
            key,
            supersedes: Default::default(),
            read_position: self.get_head_position(),
            timestamp_ms: self.now_ms,
            ends_transaction: false,
        };
        builder.push(&header, value);
        Ok(header.version)
    }

    /// Markers have their own actor, because the writes of one action must have consecutive sequences.
    fn get_marker_actor(&self) -> ActorId {
        ActorId(!self.epoch.0)
    }

    fn allocate_version(&mut self, actor: ActorId) -> Result<Version> {
        let version = Version { actor, sequence: self.get_highest_sequence(actor)? + 1 };
        self.sequences.insert(actor, version.sequence);
        Ok(version)
    }

    /// Replaces a system item that no device receives. Without a value it leaves no tombstone.
    pub fn replace_authority_only_item(&mut self, key: &str, value: Option<Bytes>) -> Result<()> {
        let basis = CausalContext { supersedes: self.get_item(key)?.get_version_ids(), read_position: 0 };
        if value.is_none() && basis.supersedes.is_empty() {
            return Ok(());
        }
        let operation = if value.is_some() { Operation::Put } else { Operation::Retire };
        let author = (self.get_actor(DeviceId::PRIVATE), DeviceId::PRIVATE);
        self.run_transaction(DeviceId::CLOUD, |overlay| {
            overlay.push_write_of(author, operation, key.to_owned(), value.unwrap_or_default(), basis).map(drop)
        })
    }

    /// Appends a validated batch of writes that the log does not have.
    pub fn append_batch(&mut self, batch: Batch) {
        self.seal_writes();
        if batch.keys.has_system_key() {
            for entry in find_entries(&batch.versions, &batch.keys, |key| !is_under_prefix(key, "")) {
                self.item_cache.forget_key(entry.header.key);
            }
        }
        self.sequences.extend(batch.versions.iter_last_versions().map(|version| (version.actor, version.sequence)));
        self.round_bytes += batch.get_encoded_bytes() as u64;
        self.push_record(batch);
    }

    pub fn finish(mut self) -> Option<Append> {
        self.seal_writes();
        (!self.records.is_empty()).then_some(Append { epoch: self.epoch, records: self.records })
    }

    fn push_write(&mut self, operation: Operation, key: String, value: Bytes, basis: CausalContext) -> Result<Version> {
        let device = if is_system_key(&key) { DeviceId::CLOUD } else { self.device };
        self.push_write_of((self.get_actor(device), device), operation, key, value, basis)
    }

    /// An actor belongs to one device. Both ids are random, and no epoch survives a restart.
    pub fn get_actor(&self, device: DeviceId) -> ActorId {
        ActorId::for_authority(self.epoch, device)
    }

    fn push_write_of(
        &mut self,
        (actor, device): (ActorId, DeviceId),
        operation: Operation,
        key: String,
        value: Bytes,
        basis: CausalContext,
    ) -> Result<Version> {
        let audience = if device == DeviceId::PRIVATE { Audience::Authority } else { Audience::Household };
        let is_allowed = |kind: Declaration| kind.audience == audience && kind.writer != Writer::Device;
        debug_assert!(operation != Operation::Put || SystemKey::check_declaration(&key, is_allowed), "{key:?}");
        let version = self.allocate_version(actor)?;
        let write = PendingWrite { version, device, operation, key, value, basis, ends_transaction: false };
        self.item_cache.apply_write(&write.get_header(self.now_ms), self.get_head_position() + 1, &write.value)?;
        self.round_bytes += count_write_bytes(&write.key, write.value.len());
        self.writes.push(write);
        Ok(version)
    }

    fn push_record(&mut self, batch: Batch) {
        let positions = Positions::new_contiguous(self.record_head + 1, batch.get_write_count());
        self.record_head = positions.get_last();
        self.records.push(Record { positions, batch });
    }

    fn seal_writes(&mut self) {
        let value_bytes: usize = self.writes.iter().map(|write| write.value.len()).sum();
        let max_batch_bytes = self.max_round_bytes.min(MAX_BATCH_RAW_BYTES as u64) as usize;
        let mut builder = BatchBuilder::with_value_capacity(value_bytes.min(max_batch_bytes));
        let finish_batch = match value_bytes {
            ..MIN_COMPRESSED_ROUND_BYTES => BatchBuilder::finish_uncompressed,
            _ => BatchBuilder::finish,
        };
        self.write_index = KeyIndex::default();
        for write in std::mem::take(&mut self.writes) {
            builder.push(&write.get_header(self.now_ms), &write.value);
            if write.ends_transaction && builder.get_raw_bytes() >= max_batch_bytes {
                self.push_record(finish_batch(std::mem::take(&mut builder)));
            }
        }
        if !builder.is_empty() {
            self.push_record(finish_batch(builder));
        }
    }

    fn load_item(&mut self, key: &str) -> Result<Item> {
        let item = self.log.get_item(key)?;
        self.apply_round_writes(item)
    }

    fn apply_round_writes(&mut self, Item { key, mut versions }: Item) -> Result<Item> {
        self.record_index.apply_to_item(&self.records, &key, &mut versions, &self.system_values)?;
        for index in self.write_index.find_key(&self.writes, &key) {
            let (position, write) = (self.record_head + 1 + index as u64, &self.writes[index]);
            write.get_header(self.now_ms).apply_to(&mut versions, Some(position), || Ok(write.value.clone()))?;
        }
        Ok(Item::new(key, versions))
    }

    fn find_pending_keys(&mut self, prefix: &str, after_key: Option<&str>) -> BTreeSet<String> {
        let is_match = |key: &[u8]| is_under_prefix(key, prefix) && Some(key) > after_key.map(str::as_bytes);
        let record_keys = self.record_index.find_prefix(&self.records, prefix);
        let keys = record_keys.chain(self.write_index.find_prefix(&self.writes, prefix));
        keys.filter(|key| is_match(key.as_bytes())).map(str::to_owned).collect()
    }
}

impl ItemView for Overlay<'_> {
    fn get_household(&self) -> homestate_core::HouseholdId {
        self.log.get_household()
    }

    fn get_knowledge(&mut self) -> Result<Knowledge> {
        let position = self.get_head_position();
        let epoch = if position == self.committed_head.position { self.committed_head.epoch } else { self.epoch };
        Ok(Knowledge { cursor: Cursor { epoch, position }, ..Knowledge::default() })
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool> {
        if cursor.position <= self.committed_head.position {
            return self.log.contains_cursor(cursor);
        }
        Ok(cursor.epoch == self.epoch && cursor.position <= self.get_head_position())
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64> {
        self.sequences.get(&actor).map_or_else(|| self.log.get_highest_sequence(actor), |sequence| Ok(*sequence))
    }

    fn get_item(&mut self, key: &str) -> Result<Item> {
        if let Some(cached) = self.item_cache.get_item(key).cloned() {
            debug_assert_eq!(cached, self.load_item(key)?, "the cached item differs from the log's");
            return Ok(cached);
        }
        let item = self.load_item(key)?;
        if ItemCache::is_cacheable(key) {
            self.item_cache.insert_item(item.clone());
        }
        Ok(item)
    }

    fn get_versions(&mut self, key: &str) -> Result<Item> {
        let item = self.log.get_versions(key)?;
        self.apply_round_writes(item)
    }

    fn has_all_writes_after(&mut self, position: Position) -> Result<bool> {
        self.log.has_all_writes_after(position)
    }

    fn find_write_origin(&mut self, position: Position) -> Result<Option<(DeviceId, i64)>> {
        if position <= self.committed_head.position {
            return self.log.find_write_origin(position);
        }
        let record = self.records.iter().find(|record| position <= record.positions.get_last());
        let entry = record.and_then(|Record { positions, batch }| {
            // A round's positions have no gaps.
            let mut row_positions = positions.get_first()..;
            find_entries(&batch.versions, &batch.keys, move |_| row_positions.next() == Some(position)).next()
        });
        Ok(entry.map(|entry| (entry.header.device, entry.header.timestamp_ms)))
    }

    fn find_cached_item(&self, key: &str) -> Option<&Item> {
        self.item_cache.get_item(key)
    }

    fn may_have_items(&mut self, prefix: &'static str) -> Result<bool> {
        if let Some(is_present) = self.item_cache.get_presence(prefix) {
            debug_assert_eq!(is_present, !self.list_items(prefix, None, 1)?.is_empty(), "the cache of {prefix:?}");
            return Ok(is_present);
        }
        // A listing loads each key that the round has written, and the next write under `prefix` would outdate it.
        if self.written_prefixes.contains(&prefix) {
            return Ok(true);
        }
        if !self.find_pending_keys(prefix, None).is_empty() {
            self.written_prefixes.push(prefix);
            return Ok(true);
        }
        let is_present = !self.list_items(prefix, None, 1)?.is_empty();
        self.item_cache.set_presence(prefix, is_present);
        Ok(is_present)
    }

    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> Result<Vec<Item>> {
        // Each pending key can remove at most one committed item from the page.
        let pending_keys = self.find_pending_keys(prefix, after_key);
        let mut items = self.log.list_items(prefix, after_key, limit.saturating_add(pending_keys.len()))?;
        items.retain(|item| !pending_keys.contains(&item.key));
        let max_count = items.len().saturating_add(limit);
        for key in &pending_keys {
            if items.len() == max_count {
                break;
            }
            items.extend(Some(self.get_item(key)?).filter(|item| !item.is_absent()));
        }
        items.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        items.truncate(limit);
        Ok(items)
    }

    fn list_version_ids(&mut self, prefix: &str, limit: usize) -> Result<Vec<(Version, Option<Position>)>> {
        let pending_keys = self.find_pending_keys(prefix, None);
        let mut versions = self.log.list_version_ids(prefix, limit)?;
        for key in pending_keys.iter().take(limit) {
            let committed = self.log.get_versions(key)?;
            versions.retain(|(version, _)| committed.versions.iter().all(|live| live.version != *version));
            let item = Some(self.apply_round_writes(committed)?).filter(|item| !item.is_absent());
            versions.extend(item.iter().flat_map(|item| &item.versions).map(|live| (live.version, live.position)));
        }
        Ok(versions)
    }

    fn scan_changes(
        &mut self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Result<()> {
        let after = self.shared_scan.as_ref().map_or(after, |scan| scan.replay(after, selectors, visit));
        if after < self.committed_head.position {
            self.log.scan_changes(after, selectors, visit)?;
        }
        let records = self.records.iter().filter(|record| record.positions.get_last() > after);
        records.for_each(|record| record.scan_changes(after, selectors, visit));
        for (position, write) in (self.record_head + 1..).zip(&self.writes) {
            if position > after && write.operation != Operation::Retire && selectors.matches(write.key.as_bytes()) {
                visit(&write.key, write.version, Some(position));
            }
        }
        Ok(())
    }
}

impl Transaction for Overlay<'_> {
    fn set_author(&mut self, device: DeviceId) {
        self.device = device;
    }

    fn add_delete_marker(&mut self, key: &str) -> Result<()> {
        self.add_marker(key.to_owned(), None).map(drop)
    }

    fn retire_versions(&mut self, versions: Vec<(String, Version)>) -> Result<()> {
        crate::ingest::retire_live_versions(self, versions)
    }

    fn has_capacity(&self) -> bool {
        Overlay::has_capacity(self)
    }

    fn write(&mut self, write: PreparedWrite) -> Result<Version> {
        let operation = if write.value.is_some() { Operation::Put } else { Operation::Delete };
        if operation == Operation::Put
            && !is_system_key(&write.key)
            && (write.basis.read_position < self.purge_horizon
                || Erasures::load_after(self, write.basis.read_position)?.covers(&write.key, 0))
            && !self.has_superseded_value(&write.key, &write.basis.supersedes)?
        {
            self.add_marker(write.key.clone(), None)?;
        }
        self.push_write(operation, write.key, write.value.unwrap_or_default(), write.basis)
    }
}
