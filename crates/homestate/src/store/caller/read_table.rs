//! The reads that a caller remembers in memory, and the deferral of a read that may never reach its caller.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use homestate_core::{
    Cursor, Knowledge, Version,
    token::{Coverage, Read, ReadPoint, ReadToken, Selector, is_under_prefix},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// Each write without a token is compared with every remembered listing.
const MAX_LISTING_COUNT: usize = 256;

thread_local! {
    static DEFERRED_READS: RefCell<Option<DeferredReads>> = const { RefCell::new(None) };
}

/// The reads that a thread has made between [`Self::begin`] and [`Self::end`]. They count only from [`Self::record`] on.
#[doc(hidden)]
#[derive(Default)]
pub struct DeferredReads(Vec<(Arc<Mutex<ReadTable>>, ReadEntry)>);

impl DeferredReads {
    pub fn begin() {
        DEFERRED_READS.set(Some(Self::default()));
    }

    pub fn end() -> Self {
        DEFERRED_READS.take().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record(self) {
        self.0.into_iter().for_each(|(table, entry)| table.lock().insert(entry));
    }
}

pub(super) enum ReadEntry {
    Key { key_hash: u64, cursor: Cursor, versions: SmallVec<[Version; 1]> },
    Page { token: Box<ReadToken>, bounds: [Option<String>; 2] },
}

impl ReadEntry {
    pub fn for_key(key: &str, cursor: Cursor, versions: &[Version]) -> Self {
        Self::Key { key_hash: xxh3_64(key.as_bytes()), cursor, versions: versions.into() }
    }

    /// Adds this read to `table`, or to the [`DeferredReads`] of this thread.
    pub fn record(self, table: &Arc<Mutex<ReadTable>>) {
        DEFERRED_READS.with_borrow_mut(|deferred| match deferred {
            Some(DeferredReads(entries)) => entries.push((table.clone(), self)),
            None => table.lock().insert(self),
        })
    }
}

/// A read's number orders it among the caller's reads.
#[derive(Default)]
pub(super) struct ReadTable {
    capacity: usize,
    read_count: u64,
    /// By the hash of the key. A collision could cause a conflict, but no overwrite.
    keys: FxHashMap<u64, KeyRead>,
    /// Oldest first.
    listings: Vec<Listing>,
    /// The first export of each prefix, which may have ended early.
    begun_listings: Vec<ReadToken>,
    evicted: EvictedReads,
    /// The hashes of the page cursors whose earlier pages were all delivered, oldest first.
    continuations: VecDeque<u64>,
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

impl ReadTable {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn insert(&mut self, entry: ReadEntry) {
        if self.capacity == 0 {
            return;
        }
        if self.keys.len() >= self.capacity {
            self.forget_older_half();
        }
        self.read_count += 1;
        let number = self.read_count;
        match entry {
            ReadEntry::Key { key_hash, cursor, versions } => {
                self.keys.insert(key_hash, KeyRead { number, cursor, versions });
            }
            ReadEntry::Page { token, bounds } => {
                let is_covered = |[after_key, last_key]: &[Option<String>; 2]| {
                    *after_key == bounds[0] && (bounds[1].is_none() || (last_key.is_some() && *last_key <= bounds[1]))
                };
                let prefix = token.read.get_name();
                self.listings.retain(|old| !is_covered(&old.bounds) || old.token.read.get_name() != prefix);
                if self.listings.len() >= MAX_LISTING_COUNT {
                    let oldest = self.listings.remove(0);
                    self.evicted.add_read(oldest.number, oldest.token.point.knowledge.cursor);
                }
                self.listings.push(Listing { number, token: token.with_coverage(Coverage::AllItems), bounds });
            }
        }
    }

    pub fn begin_listings(&mut self, tokens: &[ReadToken]) {
        for token in tokens.iter().filter(|_| self.capacity > 0) {
            if self.begun_listings.iter().all(|begun| begun.read.get_name() != token.read.get_name()) {
                self.begun_listings.push(token.clone());
            }
        }
    }

    /// Returns a group for each begun listing that covers `key`.
    pub fn find_begun_listings(&self, key: &str) -> Vec<Vec<ReadToken>> {
        let tokens = self.begun_listings.iter().filter(|token| is_under_prefix(key.as_bytes(), token.read.get_name()));
        tokens.map(|token| vec![token.clone()]).collect()
    }

    /// Notes the delivery of the page with the cursor `page`, and reports whether all earlier pages were delivered too.
    pub fn continue_listing(&mut self, page: Option<&str>, next_page: Option<&str>) -> bool {
        let [hash, next_hash] = [page, next_page].map(|cursor| cursor.map(|text| xxh3_64(text.as_bytes())));
        let is_complete = hash.is_none_or(|hash| self.continuations.contains(&hash));
        self.continuations.extend(next_hash.filter(|_| is_complete));
        super::truncate_front(&mut self.continuations, MAX_LISTING_COUNT);
        is_complete
    }

    /// The listings of that age go too.
    fn forget_older_half(&mut self) {
        let mut numbers: Vec<u64> = self.keys.values().map(|read| read.number).collect();
        let median = *numbers.select_nth_unstable((self.keys.len() - 1) / 2).1;
        let keys = self.keys.extract_if(|_, read| read.number <= median).map(|(_, read)| (read.number, read.cursor));
        let listings = self.listings.extract_if(.., |listing| listing.number <= median);
        let reads = keys.chain(listings.map(|listing| (listing.number, listing.token.point.knowledge.cursor)));
        reads.for_each(|(number, cursor)| self.evicted.add_read(number, cursor));
    }

    pub fn has_read(&self, key: &str) -> bool {
        self.keys.contains_key(&xxh3_64(key.as_bytes())) || self.listings.iter().any(|listing| listing.covers_key(key))
    }

    /// Returns the last read of `key` and the last listing that covers it. The caller sets the tokens' origin.
    pub fn find_reads(&self, key: &str) -> [Option<ReadToken>; 2] {
        let key_read = self.keys.get(&xxh3_64(key.as_bytes()));
        let listing = self.listings.iter().rfind(|listing| listing.covers_key(key));
        [
            key_read.map(|read| build_key_token(key, &read.versions, read.cursor)),
            listing.map(|listing| listing.token.clone()),
        ]
    }

    /// Returns a cursor that every evicted read has seen, or `None` if no read was evicted.
    pub fn get_evicted_cursor(&self) -> Option<Cursor> {
        self.evicted.get_cursor()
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

pub(super) fn build_key_token(key: &str, versions: &[Version], cursor: Cursor) -> ReadToken {
    build_token(Selector::Key { key: key.to_owned(), versions: versions.into(), is_absent: false }, cursor)
}

pub(super) fn build_token(selector: Selector, cursor: Cursor) -> ReadToken {
    let point = ReadPoint::from(Knowledge { cursor, ..Knowledge::default() });
    ReadToken::new(Read { selector, is_flagged: false, coverage: Coverage::AllItems }, point)
}
