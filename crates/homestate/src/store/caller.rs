//! Remembers what one caller last read, which its writes without a token supersede.
//!
//! Otherwise a write that sync delivers between a `get` and a `put` would be overwritten unseen.

use homestate_core::{
    Cursor, Knowledge, Version,
    item::{Basis, Item, LiveVersion},
    token::{Coverage, Read, ReadPoint, ReadToken, Selector},
    view::ItemView,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::StoreTransaction;
use crate::Result;

/// Each write without a token is compared with every remembered listing.
const MAX_LISTING_COUNT: usize = 256;

/// The reads of one client of a store. The store's own methods use one that belongs to its handle.
pub struct Caller {
    capacity: usize,
    table: Mutex<Table>,
}

/// A read's number orders it among the caller's reads.
#[derive(Default)]
struct Table {
    read_count: u64,
    /// By the hash of the key. A collision could cause a conflict, but no overwrite.
    keys: FxHashMap<u64, KeyRead>,
    /// Oldest first.
    listings: Vec<Listing>,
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
        key.starts_with(self.token.read.get_name()) && after_key < Some(key) && last_key.is_none_or(|last| key <= last)
    }
}

impl Caller {
    /// Remembers the reads of at least the last `capacity / 2` keys, and of at most `capacity`.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, table: Mutex::default() }
    }

    /// Records a read of a key, or of every item under a prefix.
    pub fn record_read(&self, token: &ReadToken) {
        match &token.read.selector {
            Selector::Key { key, versions, .. } => self.record_versions(key, token.point.knowledge.cursor, versions),
            Selector::Prefix(_) if token.read.coverage == Coverage::AllItems => self.record_page(token, [None, None]),
            Selector::Prefix(_) => {}
        }
    }

    /// Records the caller's own write, so that its next one supersedes it.
    pub fn record_write(&self, key: &str, version: Version) {
        let cursor = self.table.lock().find_read(key).map(|token| token.point.knowledge.cursor);
        cursor.into_iter().for_each(|cursor| self.record_versions(key, cursor, &[version]));
    }

    pub(super) fn record_page(&self, token: &ReadToken, bounds: [Option<String>; 2]) {
        self.record_with(|table, number| {
            table.listings.retain(|old| old.bounds != bounds || old.token.read.get_name() != token.read.get_name());
            if table.listings.len() >= MAX_LISTING_COUNT {
                table.listings.remove(0);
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
    /// The listings of that age go too, because they would stand in for the newer reads of their keys.
    fn forget_older_half(&mut self) {
        let mut numbers: Vec<u64> = self.keys.values().map(|read| read.number).collect();
        let median = *numbers.select_nth_unstable((self.keys.len() - 1) / 2).1;
        self.keys.retain(|_, read| read.number > median);
        self.listings.retain(|listing| listing.number > median);
    }

    /// Returns the last read that covers `key`. The caller sets the token's origin.
    fn find_read(&self, key: &str) -> Option<ReadToken> {
        let listing = self.listings.iter().rfind(|listing| listing.covers_key(key));
        match self.keys.get(&xxh3_64(key.as_bytes())) {
            Some(read) if listing.is_none_or(|listing| listing.number < read.number) => {
                let selector =
                    Selector::Key { key: key.to_owned(), versions: read.versions.to_vec(), is_absent: false };
                let point = ReadPoint::from(Knowledge { cursor: read.cursor, ..Knowledge::default() });
                Some(ReadToken { read: Read { selector, is_flagged: false, coverage: Coverage::AllItems }, point })
            }
            _ => listing.map(|listing| listing.token.clone()),
        }
    }
}

impl StoreTransaction<'_> {
    /// Makes the reads and writes of this transaction those of `caller`, and not of the store's handle.
    pub fn set_caller(&mut self, caller: std::sync::Arc<Caller>) {
        self.caller = Some(caller);
    }

    pub(super) fn get_caller(&self) -> &Caller {
        self.caller.as_deref().unwrap_or(&self.store.caller)
    }

    /// Returns the basis of a write to `item` that names no read, if the caller's last read of it is remembered.
    pub(super) fn find_remembered_basis(&mut self, item: &Item) -> Result<Option<Basis>> {
        let Some(mut token) = self.get_caller().table.lock().find_read(&item.key) else { return Ok(None) };
        token.point.origin = Some(self.get_household().into());
        let mut basis = match token.get_basis(self, item) {
            // A restored cloud has lost what the caller read.
            Err(homestate_core::Error::InvalidInput(_)) => Basis { supersedes: Vec::new(), read_position: 0 },
            basis => basis?,
        };
        // The handle has the store to itself, so this device's writes are its own, those of its actions too.
        if self.caller.is_none() && item.versions.iter().any(|live| !basis.supersedes.contains(&live.version)) {
            let (device, versions) = (self.store.get_principal().device, self.get_item(&item.key)?.versions);
            let is_known = |live: &&LiveVersion| live.device == device || basis.supersedes.contains(&live.version);
            let known: Vec<Version> = versions.iter().filter(is_known).map(|live| live.version).collect();
            basis = item.get_read_basis(&known, basis.read_position, self.state.head.position);
        }
        Ok(Some(basis))
    }
}
