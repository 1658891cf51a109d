//! The watched commits of a device, stored as local documents and indexed by what they read.
//!
//! A watch is one document, and one index document for each key or prefix that it read. Within a selector the index is
//! in commit order, so a lookup reads only the commits that a write's author had not seen. Memory holds a filter of
//! fixed size, which spares most writes the lookup.

use std::collections::BTreeSet;

use homestate_core::{
    Position,
    contract::{ActionId, WATCH_DURATION_MS, get_record_position},
    limits::MAX_KEY_BYTES,
    token::{Read, ReadSet, Selector},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::entry::{LocalTime, build_document_name, parse_document_id};
use crate::{Result, StoreTransaction};

const WATCH_PREFIX: &str = "action/watch/";
/// Followed by the selector, the commit order and the watch's id.
const INDEX_PREFIX: &str = "action/watched/";
const FILTER_WORD_COUNT: usize = 512;
/// Bounds the work of one step. It exceeds the one watch that a commit adds.
const MAX_EXPIRED_PER_CALL: usize = 16;
/// A filter is rebuilt once this many index documents, and as many as it was built from, have been deleted.
const MIN_FILTER_DELETIONS: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct Watch {
    pub request_id: String,
    pub reads: ReadSet,
    /// The log prefix against which the reads were checked.
    pub position: Position,
    pub is_gated: bool,
    pub committed_at: LocalTime,
}

/// The value of an index document.
#[derive(Serialize, Deserialize)]
pub(super) enum Commit {
    /// Holds [`Watch::position`].
    Gated(Position),
    /// Holds the request id.
    Local(String),
}

impl Commit {
    /// Returns a position from which on others see the commit. For a local commit it is that of its record.
    pub fn find_position(&self, transaction: &mut StoreTransaction<'_>) -> Result<Position> {
        Ok(match self {
            Self::Gated(position) => position + 1,
            Self::Local(request_id) => {
                let id = ActionId::new(request_id, transaction.get_store().get_principal().device);
                get_record_position(transaction, &id)?.unwrap_or(Position::MAX)
            }
        })
    }
}

/// Identifies a key or a prefix. A collision only adds candidates to a lookup.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SelectorId(u64);

impl SelectorId {
    /// The low bits hold 0 for a key, and the length plus 1 for a prefix.
    const LENGTH_BITS: u32 = 11;

    pub fn for_key(key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, 0) << Self::LENGTH_BITS)
    }

    fn for_prefix(prefix: &[u8]) -> Self {
        Self(xxh3_64_with_seed(prefix, 1) << Self::LENGTH_BITS | (prefix.len().min(MAX_KEY_BYTES) as u64 + 1))
    }

    fn for_read(read: &Read) -> Self {
        match &read.selector {
            Selector::Key { key, .. } => Self::for_key(key.as_bytes()),
            Selector::Prefix(prefix) => Self::for_prefix(prefix.as_bytes()),
        }
    }

    fn get_prefix_length(self) -> Option<usize> {
        (self.0 as usize % (1 << Self::LENGTH_BITS)).checked_sub(1)
    }

    /// Gated and local commits are ordered separately: by position and by id.
    fn build_name_prefix(self, is_gated: bool) -> String {
        format!("{INDEX_PREFIX}{:016x}/{}/", self.0, if is_gated { 'g' } else { 'l' })
    }

    fn parse_name(name: &str) -> Option<Self> {
        u64::from_str_radix(name.strip_prefix(INDEX_PREFIX)?.split('/').next()?, 16).ok().map(Self)
    }
}

impl Watch {
    pub fn is_expired(&self, now: LocalTime) -> bool {
        is_expired(self.committed_at, now)
    }

    pub fn get_commit(&self) -> Commit {
        if self.is_gated { Commit::Gated(self.position) } else { Commit::Local(self.request_id.clone()) }
    }

    /// Calls `write_document` with the name and the bytes of each document of the watch `id`.
    pub fn write_documents(&self, id: u64, write_document: impl Fn(&str, &[u8]) -> Result<()>) -> Result<()> {
        let commit = postcard::to_stdvec(&self.get_commit())?;
        self.iter_index_names(id).try_for_each(|name| write_document(&name, &commit))?;
        write_document(&build_document_name(WATCH_PREFIX, id), &postcard::to_stdvec(self)?)
    }

    fn iter_index_names(&self, id: u64) -> impl Iterator<Item = String> {
        let order = if self.is_gated { self.position } else { 0 };
        self.reads.iter().map(move |read| {
            format!("{}{order:016x}/{id:016x}", SelectorId::for_read(read).build_name_prefix(self.is_gated))
        })
    }
}

fn is_expired(committed_at: LocalTime, now: LocalTime) -> bool {
    now.estimate_age_ms(committed_at) > WATCH_DURATION_MS
}

/// A Bloom filter of the watched selectors.
pub(super) struct SelectorFilter {
    words: [u64; FILTER_WORD_COUNT],
    prefix_lengths: BTreeSet<usize>,
    deletions_until_rebuild: usize,
}

impl SelectorFilter {
    fn load(transaction: &StoreTransaction<'_>) -> Result<Box<Self>> {
        let (words, prefix_lengths) = ([0; FILTER_WORD_COUNT], BTreeSet::new());
        let mut filter = Box::new(Self { words, prefix_lengths, deletions_until_rebuild: MIN_FILTER_DELETIONS });
        transaction.visit_document_names(INDEX_PREFIX, |name| {
            SelectorId::parse_name(name).into_iter().for_each(|selector| filter.insert(selector));
            filter.deletions_until_rebuild += 1;
        })?;
        Ok(filter)
    }

    /// Returns the index of a word and the selector's bits in it.
    fn locate_bits(SelectorId(hash): SelectorId) -> (usize, u64) {
        ((hash >> 32) as usize % FILTER_WORD_COUNT, 1 << (hash >> 58) | 1 << (hash >> 52 & 63))
    }

    fn insert(&mut self, selector: SelectorId) {
        let (index, bits) = Self::locate_bits(selector);
        self.words[index] |= bits;
        self.prefix_lengths.extend(selector.get_prefix_length());
    }

    /// Returns the selectors that cover `key` and may be watched.
    pub fn iter_selectors(&self, key: &[u8]) -> impl Iterator<Item = SelectorId> {
        let prefixes = self.prefix_lengths.range(..=key.len()).map(|&length| SelectorId::for_prefix(&key[..length]));
        prefixes.chain([SelectorId::for_key(key)]).filter(|&selector| {
            let (index, bits) = Self::locate_bits(selector);
            self.words[index] & bits == bits
        })
    }
}

pub(super) struct WatchIndex {
    next_id: u64,
    /// The id and commit time of the oldest watch.
    oldest: Option<(u64, LocalTime)>,
    /// Loaded when it is first needed.
    filter: Option<Box<SelectorFilter>>,
}

impl WatchIndex {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let newest = transaction.find_last_document::<()>(WATCH_PREFIX, None)?;
        let next_id = newest.and_then(|(name, ())| parse_document_id(&name)).map_or(0, |id| id + 1);
        Ok(Self { next_id, oldest: find_oldest_watch(transaction)?, filter: None })
    }

    pub fn is_empty(&self) -> bool {
        self.oldest.is_none()
    }

    pub fn load_filter(&mut self, transaction: &StoreTransaction<'_>) -> Result<&SelectorFilter> {
        let filter = self.filter.take().map_or_else(|| SelectorFilter::load(transaction), Ok)?;
        Ok(self.filter.insert(filter))
    }

    pub fn insert_watch(&mut self, transaction: &StoreTransaction<'_>, watch: &Watch) -> Result<()> {
        watch.write_documents(self.next_id, |name, bytes| transaction.write_document_bytes(name, bytes))?;
        if let Some(filter) = &mut self.filter {
            watch.reads.iter().for_each(|read| filter.insert(SelectorId::for_read(read)));
        }
        self.oldest.get_or_insert((self.next_id, watch.committed_at));
        self.next_id += 1;
        Ok(())
    }

    pub fn remove_watch(&mut self, transaction: &StoreTransaction<'_>, id: u64, watch: &Watch) -> Result<()> {
        watch.iter_index_names(id).try_for_each(|name| transaction.delete_document(&name))?;
        transaction.delete_document(&build_document_name(WATCH_PREFIX, id))?;
        self.filter.take_if(|filter| {
            filter.deletions_until_rebuild = filter.deletions_until_rebuild.saturating_sub(watch.reads.iter().count());
            filter.deletions_until_rebuild == 0
        });
        if self.oldest.is_some_and(|(oldest_id, _)| oldest_id == id) {
            self.oldest = find_oldest_watch(transaction)?;
        }
        Ok(())
    }

    /// Call it after adding the watch of an older commit. [`visit_unseen_watches`] needs local ones in the log's order.
    pub fn sort_local_watches(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        let mut watches = Vec::new();
        for (id, watch) in list_watches(transaction)?.into_iter().filter(|(_, watch)| !watch.is_gated) {
            watches.push((watch.get_commit().find_position(transaction)?, id, watch));
        }
        watches.sort_by_key(|&(position, id, _)| (position, id));
        let sorted_count = 1 + watches.windows(2).take_while(|pair| pair[0].1 < pair[1].1).count();
        for (_, id, watch) in watches.iter().skip(sorted_count) {
            self.remove_watch(transaction, *id, watch)?;
            self.insert_watch(transaction, watch)?;
        }
        Ok(())
    }

    /// Removes some of the expired watches.
    pub fn remove_expired(&mut self, transaction: &StoreTransaction<'_>, now: LocalTime) -> Result<()> {
        for _ in 0..MAX_EXPIRED_PER_CALL {
            let Some((id, _)) = self.oldest.filter(|&(_, committed_at)| is_expired(committed_at, now)) else { break };
            let Some(watch) = read_watch(transaction, id)? else { break };
            self.remove_watch(transaction, id, &watch)?;
        }
        Ok(())
    }
}

/// Returns `None` for an id whose document was lost to damage.
pub(super) fn read_watch(transaction: &StoreTransaction<'_>, id: u64) -> Result<Option<Watch>> {
    transaction.read_document(&build_document_name(WATCH_PREFIX, id))
}

pub(super) fn has_watches(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(transaction.find_first_document::<()>(WATCH_PREFIX)?.is_some())
}

/// Reports whether the commit `request_id`, whose first read is `read`, is watched.
pub(super) fn has_watch(transaction: &mut StoreTransaction<'_>, request_id: &str, read: &Read) -> Result<bool> {
    let mut is_found = false;
    visit_unseen_watches(transaction, SelectorId::for_read(read), 0, Position::MAX, |transaction, id| {
        is_found = read_watch(transaction, id)?.is_some_and(|watch| watch.request_id == request_id);
        Ok(!is_found)
    })?;
    Ok(is_found)
}

pub(super) fn list_watches(transaction: &StoreTransaction<'_>) -> Result<Vec<(u64, Watch)>> {
    let documents = transaction.list_documents::<Watch>(WATCH_PREFIX)?;
    Ok(documents.into_iter().filter_map(|(name, watch)| Some((parse_document_id(&name)?, watch))).collect())
}

pub(super) fn set_watch_position(
    transaction: &StoreTransaction<'_>,
    id: u64,
    watch: Watch,
    position: Position,
) -> Result<()> {
    watch.iter_index_names(id).try_for_each(|name| transaction.delete_document(&name))?;
    Watch { position, ..watch }.write_documents(id, |name, bytes| transaction.write_document_bytes(name, bytes))
}

fn find_oldest_watch(transaction: &StoreTransaction<'_>) -> Result<Option<(u64, LocalTime)>> {
    let oldest = transaction.find_first_document::<Watch>(WATCH_PREFIX)?;
    Ok(oldest.and_then(|(name, watch)| Some((parse_document_id(&name)?, watch.committed_at))))
}

/// Calls `visit` with the id of each watch of `selector` whose commit a reader at `read_position` had not seen, newest
/// first, until it returns false. Gated commits that were checked against `write_position` are left out.
pub(super) fn visit_unseen_watches(
    transaction: &mut StoreTransaction<'_>,
    selector: SelectorId,
    read_position: Position,
    write_position: Position,
    mut visit: impl FnMut(&StoreTransaction<'_>, u64) -> Result<bool>,
) -> Result<()> {
    for is_gated in [true, false] {
        let prefix = selector.build_name_prefix(is_gated);
        let mut end = format!("{prefix}{write_position:016x}");
        while let Some((name, commit)) = transaction.find_last_document::<Commit>(&prefix, Some(&end))? {
            // Whoever has seen a commit has seen the earlier ones.
            if commit.find_position(transaction)? <= read_position {
                break;
            }
            if !parse_document_id(&name).map_or(Ok(true), |id| visit(transaction, id))? {
                return Ok(());
            }
            end = name;
        }
    }
    Ok(())
}
