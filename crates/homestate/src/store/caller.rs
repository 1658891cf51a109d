//! Remembers what one caller last read and what it wrote, which its writes without a token supersede.
//!
//! Otherwise a write that sync delivers between a `get` and a `put` would be overwritten unseen.

pub(crate) mod authorship;

use std::{collections::VecDeque, sync::Arc};

use homestate_core::{
    Cursor, Knowledge, Version,
    contract::{self, Action, ActionId},
    item::{CausalContext, Item, PreparedWrite},
    knowledge::VersionVector,
    system::is_system_key,
    token::{Coverage, Read, ReadPoint, ReadToken, Selector, is_under_prefix},
    view::ItemView,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use self::authorship::{Origin, list_origins, record_handle_deletes, record_origin};
use super::{StoreTransaction, Write};
use crate::Result;

/// Each write without a token is compared with every remembered listing.
const MAX_LISTING_COUNT: usize = 256;

/// The reads and writes of one client of a store. The store's own methods use one that belongs to its handle.
pub struct Caller {
    capacity: usize,
    name_hash: Option<u64>,
    is_anonymous: bool,
    table: Mutex<Table>,
    writes: Mutex<OwnWrites>,
}

/// Each queue is oldest first. A forgotten write causes a conflict, but no overwrite.
#[derive(Default)]
struct OwnWrites {
    ranges: VecDeque<VersionRange>,
    /// The key's hash and the request id of each write of an action. The gate may assign its version much later.
    action_writes: VecDeque<(u64, Arc<str>)>,
}

/// Consecutive versions of one actor.
#[derive(Clone, Copy)]
pub(super) struct VersionRange {
    first: Version,
    last_sequence: u64,
}

impl VersionRange {
    fn from_version(version: Version) -> Self {
        Self { first: version, last_sequence: version.sequence }
    }

    fn contains(&self, version: Version) -> bool {
        version.actor == self.first.actor && (self.first.sequence..=self.last_sequence).contains(&version.sequence)
    }

    /// Appends `next` if it follows this range directly, and returns whether it does.
    fn try_extend(&mut self, next: Self) -> bool {
        let is_adjacent = next.first.actor == self.first.actor && next.first.sequence == self.last_sequence + 1;
        if is_adjacent {
            self.last_sequence = next.last_sequence;
        }
        is_adjacent
    }
}

/// A read's number orders it among the caller's reads.
#[derive(Default)]
struct Table {
    read_count: u64,
    /// By the hash of the key. A collision could cause a conflict, but no overwrite.
    keys: FxHashMap<u64, KeyRead>,
    /// Oldest first.
    listings: Vec<Listing>,
    evicted: EvictedReads,
}

struct KeyRead {
    number: u64,
    cursor: Cursor,
    versions: SmallVec<[Version; 1]>,
}

struct Listing {
    number: u64,
    token: ReadToken,
    /// The page has the keys after the first of these, through the second.
    bounds: [Option<String>; 2],
}

impl Listing {
    fn covers_key(&self, key: &str) -> bool {
        let [after_key, last_key] = self.bounds.each_ref().map(Option::as_deref);
        is_under_prefix(key.as_bytes(), self.token.read.get_name())
            && after_key < Some(key)
            && last_key.is_none_or(|last| key <= last)
    }
}

impl Caller {
    /// Remembers the reads of at least the last `capacity / 2` keys, and of at most `capacity`. It also remembers the
    /// last `capacity` transactions, and as many writes of actions.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, name_hash: None, is_anonymous: false, table: Mutex::default(), writes: Mutex::default() }
    }

    /// As [`Self::new`], for a client that may have read through an earlier `Caller` with this `name`, as before a
    /// restart. Until it reads a key, it supersedes only the versions that were written under `name`.
    pub fn with_name(name: &[u8], capacity: usize) -> Self {
        let caller = Self { name_hash: Some(xxh3_64(name)), ..Self::new(capacity) };
        caller.table.lock().evicted.add_read(0, Cursor::default());
        caller
    }

    /// Stands for all clients that have no identity, and remembers nothing. A write supersedes the item's only version
    /// or, in a conflict, this device's versions. That of an action supersedes no write of an earlier held action.
    pub fn for_anonymous_clients() -> Self {
        Self { is_anonymous: true, ..Self::new(0) }
    }

    /// As [`Self::new`], for a store's handle, which inherits the `unsent` writes of earlier handles.
    pub(super) fn for_handle(capacity: usize, unsent: &VersionVector) -> Self {
        let caller = Self::new(capacity);
        for last in unsent.iter() {
            caller.record_range(VersionRange { first: Version { sequence: 1, ..last }, last_sequence: last.sequence });
        }
        caller
    }

    /// Records a read of a key, or of every item under a prefix.
    pub fn record_read(&self, token: &ReadToken) {
        match &token.read.selector {
            Selector::Key { key, versions, .. } => self.record_versions(key, token.point.knowledge.cursor, versions),
            Selector::Prefix(_) if token.read.coverage == Coverage::AllItems => self.record_page(token, [None, None]),
            Selector::Prefix(_) => {}
        }
    }

    fn record_range(&self, range: VersionRange) {
        let ranges = &mut self.writes.lock().ranges;
        if !ranges.back_mut().is_some_and(|last| last.try_extend(range)) {
            ranges.push_back(range);
        }
        truncate_front(ranges, self.capacity);
    }

    pub(super) fn record_page(&self, token: &ReadToken, bounds: [Option<String>; 2]) {
        self.record_with(|table, number| {
            let is_covered = |[after_key, last_key]: &[Option<String>; 2]| {
                *after_key == bounds[0] && (bounds[1].is_none() || (last_key.is_some() && *last_key <= bounds[1]))
            };
            table.listings.retain(|old| !is_covered(&old.bounds) || old.token.read.get_name() != token.read.get_name());
            if table.listings.len() >= MAX_LISTING_COUNT {
                let oldest = table.listings.remove(0);
                table.evicted.add_read(oldest.number, oldest.token.point.knowledge.cursor);
            }
            table.listings.push(Listing { number, token: token.clone().with_coverage(Coverage::AllItems), bounds });
        });
    }

    fn record_versions(&self, key: &str, cursor: Cursor, versions: &[Version]) {
        self.record_with(|table, number| {
            table.keys.insert(xxh3_64(key.as_bytes()), KeyRead { number, cursor, versions: versions.into() });
        });
    }

    fn record_with(&self, record: impl FnOnce(&mut Table, u64)) {
        if self.capacity == 0 {
            return;
        }
        let mut table = self.table.lock();
        if table.keys.len() >= self.capacity {
            table.forget_older_half();
        }
        table.read_count += 1;
        let number = table.read_count;
        record(&mut table, number);
    }
}

impl Table {
    /// The listings of that age go too.
    fn forget_older_half(&mut self) {
        let mut numbers: Vec<u64> = self.keys.values().map(|read| read.number).collect();
        let median = *numbers.select_nth_unstable((self.keys.len() - 1) / 2).1;
        let keys = self.keys.extract_if(|_, read| read.number <= median).map(|(_, read)| (read.number, read.cursor));
        let listings = self.listings.extract_if(.., |listing| listing.number <= median);
        let reads = keys.chain(listings.map(|listing| (listing.number, listing.token.point.knowledge.cursor)));
        reads.for_each(|(number, cursor)| self.evicted.add_read(number, cursor));
    }

    fn has_read(&self, key: &str) -> bool {
        self.keys.contains_key(&xxh3_64(key.as_bytes())) || self.listings.iter().any(|listing| listing.covers_key(key))
    }

    /// Returns the last read of `key` and the last listing that covers it. The caller sets the tokens' origin.
    fn find_reads(&self, key: &str) -> [Option<ReadToken>; 2] {
        let key_read = self.keys.get(&xxh3_64(key.as_bytes())).map(|read| {
            let selector = Selector::Key { key: key.to_owned(), versions: read.versions[..].into(), is_absent: false };
            build_token(selector, read.cursor)
        });
        [key_read, self.listings.iter().rfind(|listing| listing.covers_key(key)).map(|listing| listing.token.clone())]
    }
}

/// A lower bound of what the evicted reads saw.
#[derive(Default)]
struct EvictedReads {
    /// The number and the cursor of the earliest one.
    first: Option<(u64, Cursor)>,
    min_position: u64,
}

impl EvictedReads {
    fn add_read(&mut self, number: u64, cursor: Cursor) {
        self.min_position = self.first.map_or(cursor.position, |_| self.min_position.min(cursor.position));
        self.first = self.first.filter(|(first_number, _)| *first_number < number).or(Some((number, cursor)));
    }

    /// A later read has a lower position if the cloud was restored. The two cursors are then not comparable.
    fn get_cursor(&self) -> Option<Cursor> {
        self.first.map(|(_, cursor)| if cursor.position == self.min_position { cursor } else { Cursor::default() })
    }
}

fn build_token(selector: Selector, cursor: Cursor) -> ReadToken {
    let point = ReadPoint::from(Knowledge { cursor, ..Knowledge::default() });
    ReadToken::new(Read { selector, is_flagged: false, coverage: Coverage::AllItems }, point)
}

impl StoreTransaction<'_> {
    /// Makes the reads and writes of this transaction those of `caller`, and not of the store's handle.
    pub fn set_caller(&mut self, caller: Arc<Caller>) {
        self.caller = Some(caller);
    }

    /// Attributes the writes of `action`, whenever it commits, to this transaction's caller.
    pub(crate) fn record_action_writes(&mut self, action: &Action) -> Result<()> {
        record_handle_deletes(self, action)?;
        if self.get_caller().capacity == 0 {
            return Ok(());
        }
        self.record_action_bases(action)?;
        for write in &action.writes {
            record_origin(self, &write.key, Origin::Action { request_id: action.request_id.clone() })?;
        }
        let caller = self.get_caller();
        let (request_id, mut writes) = (Arc::<str>::from(action.request_id.as_str()), caller.writes.lock());
        let keys = action.writes.iter().map(|write| xxh3_64(write.key.as_bytes()));
        writes.action_writes.extend(keys.map(|key_hash| (key_hash, request_id.clone())));
        truncate_front(&mut writes.action_writes, caller.capacity);
        Ok(())
    }

    /// Calls [`Self::record_basis`] for each write of `action`.
    pub(crate) fn record_action_bases(&mut self, action: &Action) -> Result<()> {
        for write in &action.writes {
            let basis = self.prepare_write(&Write::delete(&write.key))?.basis;
            self.record_basis(&write.key, &basis);
        }
        Ok(())
    }

    /// Records a write of this transaction's caller to a user's key.
    pub(super) fn record_item_write(&mut self, write: &PreparedWrite, version: Version) -> Result<()> {
        if is_system_key(&write.key) {
            return Ok(());
        }
        self.record_basis(&write.key, &write.basis);
        let origin = if write.value.is_some() { Origin::Put(version) } else { Origin::Delete(version) };
        record_origin(self, &write.key, origin)
    }

    /// Counts a write as a read of what it supersedes, so that the caller's next write keeps any later version. That
    /// also holds if this write is rolled back or refused.
    fn record_basis(&self, key: &str, basis: &CausalContext) {
        let (caller, head) = (self.get_caller(), self.state.head);
        if !caller.table.lock().has_read(key) {
            let cursor = if basis.read_position == head.position { head } else { Cursor::default() };
            caller.record_versions(key, cursor, &basis.supersedes);
        }
    }

    /// Attributes `version` to this transaction's caller, which learns of it at the commit.
    pub(super) fn record_local_write(&mut self, version: Version) {
        let (caller, range) = (self.caller.as_ref().unwrap_or(&self.store.caller), VersionRange::from_version(version));
        let last = self.caller_writes.last_mut();
        if !last.is_some_and(|(writer, last)| Arc::ptr_eq(writer, caller) && last.try_extend(range)) {
            self.caller_writes.push((caller.clone(), range));
        }
    }

    /// Call it only after the commit.
    pub(super) fn publish_caller_writes(&mut self) {
        self.caller_writes.drain(..).for_each(|(caller, range)| caller.record_range(range));
    }

    /// Reports whether this transaction's caller caused `version` of `key`, which is a write of this device.
    fn is_own_write(&mut self, key: &str, version: Version) -> Result<bool> {
        let caller = self.caller.as_ref().unwrap_or(&self.store.caller).clone();
        if self.caller_writes.iter().any(|(writer, range)| Arc::ptr_eq(writer, &caller) && range.contains(version))
            || caller.writes.lock().ranges.iter().rev().any(|range| range.contains(version))
        {
            return Ok(true);
        }
        let key_hash = xxh3_64(key.as_bytes());
        let mut request_ids: Vec<Arc<str>> = {
            let writes = caller.writes.lock();
            writes.action_writes.iter().rev().filter(|write| write.0 == key_hash).map(|write| write.1.clone()).collect()
        };
        for origin in list_origins(self, key)? {
            match origin {
                Origin::Put(own) | Origin::Delete(own) if own == version => return Ok(true),
                Origin::Put(_) | Origin::Delete(_) => {}
                Origin::Action { request_id } => request_ids.push(request_id.into()),
            }
        }
        for request_id in request_ids {
            let id = ActionId::new(&request_id, self.store.get_principal().device);
            let record = contract::get_record(self, &id)?;
            let commit = record.as_ref().and_then(|record| record.get_commit());
            if commit.is_some_and(|commit| commit.get_write_versions().contains(&version)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reports whether [`Self::set_caller`] was called.
    pub(crate) fn has_caller(&self) -> bool {
        self.caller.is_some()
    }

    pub(super) fn get_caller(&self) -> &Caller {
        self.caller.as_deref().unwrap_or(&self.store.caller)
    }

    /// Returns the basis of a write to `item` that names no read, unless the caller has neither read nor written it.
    pub(super) fn find_remembered_basis(&mut self, item: &Item) -> Result<Option<CausalContext>> {
        let table = self.get_caller().table.lock();
        let (mut tokens, evicted_cursor) = (table.find_reads(&item.key), table.evicted.get_cursor());
        drop(table);
        if tokens.iter().all(Option::is_none) {
            let is_anonymous = self.caller.as_ref().is_none_or(|caller| caller.is_anonymous);
            let cursor = match evicted_cursor {
                None if is_anonymous || !item.is_conflict() => return Ok(None),
                Some(cursor) if !item.is_conflict() => cursor,
                // The caller may never have read the key, so in a conflict it supersedes only its own versions.
                _ => Cursor::default(),
            };
            tokens[0] = Some(build_token(Selector::Prefix(item.key.clone()), cursor));
        }
        let mut basis = CausalContext::default();
        for mut token in tokens.into_iter().flatten() {
            token.point.origin = Some(self.get_household().into());
            let seen = match token.get_basis(self, item) {
                // A restored cloud has lost what the caller read.
                Err(homestate_core::Error::InvalidInput(_)) => continue,
                seen => seen?,
            };
            basis.supersedes.retain(|version| !seen.supersedes.contains(version));
            basis.supersedes.extend(seen.supersedes);
            basis.read_position = basis.read_position.max(seen.read_position);
        }
        if item.versions.iter().any(|live| !basis.supersedes.contains(&live.version)) {
            let (device, mut known) = (self.store.get_principal().device, Vec::new());
            for live in self.get_item(&item.key)?.versions {
                if basis.supersedes.contains(&live.version)
                    || (live.device == device && self.is_own_write(&item.key, live.version)?)
                {
                    known.push(live.version);
                }
            }
            basis = item.get_read_basis(&known, basis.read_position, self.state.head.position);
        }
        Ok(Some(basis))
    }
}

fn truncate_front<T>(queue: &mut VecDeque<T>, capacity: usize) {
    queue.drain(..queue.len().saturating_sub(capacity));
}
