//! The watched commits of a device, stored as local documents and indexed by what they read.
//!
//! A watch is one document, and one index document for each key or prefix that it read. Within a selector the index is
//! in commit order, so a lookup reads only the commits that a write's author had not seen, and those whose order a
//! restore has lost. Memory holds a filter of fixed size, which spares most writes the lookup.
//!
//! A watch with many reads is indexed by a few prefixes that cover them, and keeps them in [shared chunks](super::watch_chunks).
//! Beyond the limit of those, the oldest such watches keep only their prefixes.

use std::collections::BTreeSet;

use homestate_core::{
    Knowledge, Position,
    contract::{ACTION_PREFIX, ActionId, ActionRecord, get_record_position},
    limits::MAX_STORED_KEY_BYTES,
    system,
    token::{Read, ReadSet, Selector, is_under_prefix, translate_lost_cursor},
    view::ItemView,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    contested::{commit_positions::read_commit_write, lost_reads::build_universal_reads},
    entry::{LocalTime, build_document_name, deserialize_last_field, parse_document_id},
    watch_chunks::{CHUNK_PREFIX, ChunkId, load_reads, read_total_bytes, release_reads, store_reads},
};
use crate::{Result, StoreTransaction, store::quota::count_used_bytes};

pub(super) const WATCH_PREFIX: &str = "action/watch/";
/// Followed by the selector, the commit order and the watch's id.
const INDEX_PREFIX: &str = "action/watched/";
/// The index documents of one watch.
const MAX_SELECTORS: usize = 8;
/// The chunks may take this much, or the household's usage divided by [`CHUNK_USAGE_DIVISOR`] if that is more.
const MIN_CHUNK_LIMIT_BYTES: u64 = 4 << 20;
const CHUNK_USAGE_DIVISOR: u64 = 4;
const FILTER_WORD_COUNT: usize = 512;
/// A filter is rebuilt once this many index documents, and as many as it was built from, have been deleted.
const MIN_FILTER_DELETIONS: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct Watch {
    pub request_id: String,
    pub reads: ReadSet,
    /// No write through it can contest the commit.
    pub position: Position,
    pub kind: WatchKind,
    pub committed_at: LocalTime,
    /// `reads` has only prefixes that cover the action's reads, so no write proves a contest.
    #[serde(skip)]
    pub is_approximate: bool,
}

/// The document of a watch.
#[derive(Serialize, Deserialize)]
struct StoredWatch {
    watch: Watch,
    /// If present, these have the reads, and the index has [`Watch::list_covering_prefixes`].
    #[serde(deserialize_with = "deserialize_last_field")]
    chunks: Option<Vec<ChunkId>>,
    /// [`Watch::is_approximate`].
    #[serde(deserialize_with = "deserialize_last_field")]
    is_approximate: bool,
}

impl StoredWatch {
    fn read(transaction: &StoreTransaction<'_>, id: u64) -> Result<Option<Self>> {
        transaction.read_document(&build_document_name(WATCH_PREFIX, id))
    }

    /// Returns `None` if damage has destroyed a part of the reads.
    fn load_watch(self, transaction: &StoreTransaction<'_>) -> Result<Option<Watch>> {
        let Some(chunks) = self.chunks else {
            return Ok(Some(Watch { is_approximate: self.is_approximate, ..self.watch }));
        };
        Ok(load_reads(transaction, &chunks)?.map(|reads| Watch { reads, ..self.watch }))
    }
}

/// Stored by index. Releases before 0.4.0 stored the first two, as a boolean.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WatchKind {
    /// As `Local`, but a peer that ran 0.2.0 may have received the commit without an acknowledgement.
    LocalBeforeUpgrade,
    /// The commit directly follows [`Watch::position`].
    Gated,
    /// The commit has the position of its record.
    Local,
    /// The commit was made in a log that a restore has lost, and [`Watch::position`] is the fork.
    Moved,
    /// The store has lost the reads, so every key is watched. The gate may still hold the action.
    WithoutReads,
}

impl WatchKind {
    pub fn for_record(record: &ActionRecord) -> Self {
        if record.decided_at_ms.is_some() { Self::Gated } else { Self::Local }
    }

    pub fn is_local(self) -> bool {
        matches!(self, Self::Local | Self::LocalBeforeUpgrade)
    }
}

/// The value of an index document. Each variant has a section of the index.
#[derive(Serialize, Deserialize)]
enum IndexEntry {
    /// Holds [`Watch::position`], by which the section is ordered.
    Gated(Position),
    /// Holds the request id. The section is ordered by the id of the watch.
    Local(String),
    Unordered,
}

impl IndexEntry {
    const SECTIONS: [char; 3] = ['g', 'l', 'u'];

    fn get_section(&self) -> char {
        match self {
            Self::Gated(_) => 'g',
            Self::Local(_) => 'l',
            Self::Unordered => 'u',
        }
    }

    /// Returns a position from which on others see the commit and the earlier ones of its section.
    fn find_position(&self, transaction: &mut StoreTransaction<'_>) -> Result<Position> {
        Ok(match self {
            Self::Gated(position) => position + 1,
            Self::Local(request_id) => {
                let id = ActionId::new(request_id, transaction.get_store().get_principal().device);
                match read_commit_write(transaction, request_id)? {
                    Some(write) => write.position,
                    None => get_record_position(transaction, &id)?.unwrap_or(Position::MAX),
                }
            }
            Self::Unordered => Position::MAX,
        })
    }
}

/// Returns the position of the oldest live version of the record of `id` that is a commit, or else [`Position::MAX`].
pub(super) fn find_commit_position(transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<Position> {
    let mut position = Position::MAX;
    for live in transaction.get_item(&id.build_key(ACTION_PREFIX))?.versions {
        let record = live.value.as_deref().map(system::decode_value::<ActionRecord>).transpose()?;
        if record.is_some_and(|record| record.get_commit().is_some()) {
            position = live.position.map_or(position, |found| found.min(position));
        }
    }
    Ok(position)
}

/// Identifies a key or a prefix. A collision only adds candidates to a lookup.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SelectorId(u64);

impl SelectorId {
    /// The low bits hold 0 for a key, and the length plus 1 for a prefix.
    const LENGTH_BITS: u32 = 11;

    pub fn for_key(key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, 0) << Self::LENGTH_BITS)
    }

    fn for_prefix(prefix: &[u8]) -> Self {
        Self(xxh3_64_with_seed(prefix, 1) << Self::LENGTH_BITS | (prefix.len().min(MAX_STORED_KEY_BYTES) as u64 + 1))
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

    fn build_name_prefix(self, section: char) -> String {
        format!("{INDEX_PREFIX}{:016x}/{section}/", self.0)
    }

    fn parse_name(name: &str) -> Option<Self> {
        u64::from_str_radix(name.strip_prefix(INDEX_PREFIX)?.split('/').next()?, 16).ok().map(Self)
    }
}

impl Watch {
    pub fn build_action_id(&self, transaction: &StoreTransaction<'_>) -> ActionId {
        ActionId::new(&self.request_id, transaction.get_store().get_principal().device)
    }

    /// Returns a position from which on others see the commit, or [`Position::MAX`] if it has none.
    pub fn find_commit_position(&self, transaction: &mut StoreTransaction<'_>) -> Result<Position> {
        match self.build_index_entry() {
            IndexEntry::Unordered => find_commit_position(transaction, &self.build_action_id(transaction)),
            entry => entry.find_position(transaction),
        }
    }

    /// Returns the watch of a commit of a lost log. `fork` is at most the last position that this log shares with it.
    pub fn move_to_fork(mut self, transaction: &mut StoreTransaction<'_>, fork: Position) -> Result<Self> {
        // The lost writes that the action has read follow the fork too.
        for (knowledge, _) in &mut self.reads.groups {
            if let Some(translated) = translate_lost_cursor(transaction, knowledge)? {
                *knowledge = translated;
            }
        }
        Ok(Self { position: fork, kind: WatchKind::Moved, ..self })
    }

    fn build_index_entry(&self) -> IndexEntry {
        match self.kind {
            WatchKind::Gated => IndexEntry::Gated(self.position),
            WatchKind::Local | WatchKind::LocalBeforeUpgrade => IndexEntry::Local(self.request_id.clone()),
            WatchKind::Moved | WatchKind::WithoutReads => IndexEntry::Unordered,
        }
    }

    /// Calls `write_document` with the name and the bytes of each document of the watch `id`, with an index document for each read.
    pub fn write_documents(&self, id: u64, write_document: impl Fn(&str, &[u8]) -> Result<()>) -> Result<()> {
        self.write_index_documents(id, &self.list_selectors(false), &write_document)?;
        write_document(&build_document_name(WATCH_PREFIX, id), &postcard::to_stdvec(self)?)
    }

    fn write_index_documents(
        &self,
        id: u64,
        selectors: &[SelectorId],
        write_document: impl Fn(&str, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let entry = postcard::to_stdvec(&self.build_index_entry())?;
        self.iter_index_names(id, selectors).try_for_each(|name| write_document(&name, &entry))
    }

    /// Stores the watch as `id`, and returns the selectors under which it is indexed.
    fn store(&self, transaction: &StoreTransaction<'_>, id: u64, is_chunked: bool) -> Result<Vec<SelectorId>> {
        let write_document = |name: &str, bytes: &[u8]| transaction.write_document_bytes(name, bytes);
        let selectors = self.list_selectors(is_chunked);
        self.write_index_documents(id, &selectors, write_document)?;
        let chunks = is_chunked.then(|| store_reads(transaction, &self.reads)).transpose()?;
        let reads = if is_chunked { ReadSet::default() } else { self.reads.clone() };
        let watch = Self { request_id: self.request_id.clone(), reads, ..*self };
        let stored = StoredWatch { watch, chunks, is_approximate: self.is_approximate };
        transaction.write_document(&build_document_name(WATCH_PREFIX, id), &stored).map(|()| selectors)
    }

    /// Deletes the documents of the watch `id`, and returns the number of its selectors.
    fn delete(&self, transaction: &StoreTransaction<'_>, id: u64) -> Result<usize> {
        let chunks = StoredWatch::read(transaction, id)?.and_then(|stored| stored.chunks);
        let selectors = self.list_selectors(chunks.is_some());
        self.iter_index_names(id, &selectors).try_for_each(|name| transaction.delete_document(&name))?;
        chunks.map_or(Ok(()), |chunks| release_reads(transaction, &chunks))?;
        transaction.delete_document(&build_document_name(WATCH_PREFIX, id)).map(|()| selectors.len())
    }

    /// The index may then name it for writes that none of its reads covers.
    pub fn is_large(&self) -> bool {
        self.reads.iter().nth(MAX_SELECTORS).is_some()
    }

    fn list_selectors(&self, is_chunked: bool) -> Vec<SelectorId> {
        match is_chunked {
            true => self.list_covering_prefixes().into_iter().map(SelectorId::for_prefix).collect(),
            false => self.reads.iter().map(SelectorId::for_read).collect(),
        }
    }

    /// Returns the watch with at most [`MAX_SELECTORS`] reads, which every write under the present ones changes.
    fn approximate_reads(self) -> Self {
        let select_text = |prefix| <[u8]>::utf8_chunks(prefix).next().map_or("", |chunk| chunk.valid());
        let prefixes = BTreeSet::from_iter(self.list_covering_prefixes().into_iter().map(select_text));
        // The empty prefix does not cover a named scope.
        let is_covered =
            |read: &Read| prefixes.iter().any(|prefix| is_under_prefix(read.get_name().as_bytes(), prefix));
        let reads = match self.reads.iter().all(is_covered) {
            true => prefixes.iter().map(|prefix| Read::for_prefix(prefix, false)).collect(),
            false => build_universal_reads().into(),
        };
        Self { reads: ReadSet { groups: vec![(Knowledge::default(), reads)] }, is_approximate: true, ..self }
    }

    /// Splits the sorted names of the reads where neighbours have least in common, and returns each part's common prefix.
    /// The result is stored, so it must not change.
    fn list_covering_prefixes(&self) -> Vec<&[u8]> {
        let mut names = Vec::from_iter(self.reads.iter().map(|read| read.get_name().as_bytes()));
        names.sort_unstable();
        let count_common_bytes = |left: &[u8], right: &[u8]| left.iter().zip(right).take_while(|(a, b)| a == b).count();
        let mut boundaries =
            Vec::from_iter((1..names.len()).map(|index| (count_common_bytes(names[index - 1], names[index]), index)));
        boundaries.sort_unstable();
        let mut starts = Vec::from_iter(boundaries.iter().take(MAX_SELECTORS - 1).map(|(_, index)| *index));
        starts.extend([0, names.len()]);
        starts.sort_unstable();
        let find_prefix = |bounds: &[usize]| {
            let (first, last) = (names[bounds[0]], names[bounds[1] - 1]);
            &first[..count_common_bytes(first, last)]
        };
        starts.windows(2).map(find_prefix).collect()
    }

    fn iter_index_names(&self, id: u64, selectors: &[SelectorId]) -> impl Iterator<Item = String> {
        let order = if self.kind == WatchKind::Gated { self.position } else { 0 };
        let section = self.build_index_entry().get_section();
        selectors.iter().map(move |selector| format!("{}{order:016x}/{id:016x}", selector.build_name_prefix(section)))
    }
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
    /// No watch with a lower id has chunks.
    first_chunked_id: u64,
    /// [`Self::limit_chunks`] has yet to see the last chunk.
    has_new_chunks: bool,
}

impl WatchIndex {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        let newest = transaction.find_last_document::<()>(WATCH_PREFIX, None)?;
        let next_id = newest.and_then(|(name, ())| parse_document_id(&name)).map_or(0, |id| id + 1);
        Ok(Self {
            next_id,
            oldest: find_oldest_watch(transaction)?,
            filter: None,
            first_chunked_id: 0,
            has_new_chunks: true,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.oldest.is_none()
    }

    /// Returns the id and the commit time of the oldest watch.
    pub fn get_oldest(&self) -> Option<(u64, LocalTime)> {
        self.oldest
    }

    /// Counts the watches that were added after the watch `id`.
    pub fn count_later_watches(&self, id: u64) -> u64 {
        self.next_id - id - 1
    }

    pub fn load_filter(&mut self, transaction: &StoreTransaction<'_>) -> Result<&SelectorFilter> {
        let filter = self.filter.take().map_or_else(|| SelectorFilter::load(transaction), Ok)?;
        Ok(self.filter.insert(filter))
    }

    pub fn insert_watch(&mut self, transaction: &StoreTransaction<'_>, watch: &Watch) -> Result<()> {
        let selectors = watch.store(transaction, self.next_id, watch.is_large())?;
        if let Some(filter) = &mut self.filter {
            selectors.into_iter().for_each(|selector| filter.insert(selector));
        }
        self.oldest.get_or_insert((self.next_id, watch.committed_at));
        self.next_id += 1;
        self.has_new_chunks |= watch.is_large();
        Ok(())
    }

    /// Makes the oldest large watches approximate until the chunks are within their limit.
    pub fn limit_chunks(&mut self, transaction: &StoreTransaction<'_>) -> Result<()> {
        let Some((oldest_id, _)) = self.oldest.filter(|_| std::mem::take(&mut self.has_new_chunks)) else {
            return Ok(());
        };
        let limit_bytes = MIN_CHUNK_LIMIT_BYTES.max(count_used_bytes(transaction)? / CHUNK_USAGE_DIVISOR);
        for id in self.first_chunked_id.max(oldest_id)..self.next_id {
            if read_total_bytes(transaction)? <= limit_bytes {
                break;
            }
            if let Some(stored) = StoredWatch::read(transaction, id)?.filter(|stored| stored.chunks.is_some())
                && let Some(watch) = stored.load_watch(transaction)?
            {
                watch.delete(transaction, id)?;
                let selectors = watch.approximate_reads().store(transaction, id, false)?;
                self.filter.iter_mut().for_each(|filter| selectors.iter().for_each(|id| filter.insert(*id)));
            }
            self.first_chunked_id = id + 1;
        }
        Ok(())
    }

    pub fn remove_watch(&mut self, transaction: &StoreTransaction<'_>, id: u64, watch: &Watch) -> Result<()> {
        let selector_count = watch.delete(transaction, id)?;
        self.filter.take_if(|filter| {
            filter.deletions_until_rebuild = filter.deletions_until_rebuild.saturating_sub(selector_count);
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
        for (id, watch) in list_watches(transaction)?.into_iter().filter(|(_, watch)| watch.kind.is_local()) {
            watches.push((watch.find_commit_position(transaction)?, id, watch));
        }
        watches.sort_by_key(|&(position, id, _)| (position, id));
        let sorted_count = 1 + watches.windows(2).take_while(|pair| pair[0].1 < pair[1].1).count();
        for (_, id, watch) in watches.iter().skip(sorted_count) {
            self.remove_watch(transaction, *id, watch)?;
            self.insert_watch(transaction, watch)?;
        }
        Ok(())
    }
}

/// Derives the index from the watches again. Call it after a repair, which may have lost documents of either.
pub(super) fn rebuild_watch_index(transaction: &StoreTransaction<'_>) -> Result<()> {
    let watches = list_watches(transaction)?;
    for prefix in [INDEX_PREFIX, CHUNK_PREFIX, WATCH_PREFIX] {
        for (name, ()) in transaction.list_documents::<()>(prefix)? {
            transaction.delete_document(&name)?;
        }
    }
    watches.iter().try_for_each(|(id, watch)| watch.store(transaction, *id, watch.is_large()).map(drop))
}

/// Returns `None` for an id whose document was lost to damage.
pub(super) fn read_watch(transaction: &StoreTransaction<'_>, id: u64) -> Result<Option<Watch>> {
    StoredWatch::read(transaction, id)?.map_or(Ok(None), |stored| stored.load_watch(transaction))
}

pub(super) fn has_watches(transaction: &StoreTransaction<'_>) -> Result<bool> {
    Ok(transaction.find_first_document::<()>(WATCH_PREFIX)?.is_some())
}

/// Returns the watch of the commit `request_id` that has `read`, with its id.
pub(super) fn find_watch(
    transaction: &mut StoreTransaction<'_>,
    request_id: &str,
    read: &Read,
) -> Result<Option<(u64, Watch)>> {
    let (name, mut found) = (read.get_name().as_bytes(), None);
    let covering = (0..=name.len()).rev().map(|length| SelectorId::for_prefix(&name[..length]));
    let has_large_watch = transaction.find_first_document::<()>(CHUNK_PREFIX)?.is_some();
    for selector in [SelectorId::for_read(read)].into_iter().chain(covering.take_while(|_| has_large_watch)) {
        visit_unseen_watches(transaction, selector, 0, Position::MAX, |transaction, id| {
            if let Some(stored) =
                StoredWatch::read(transaction, id)?.filter(|stored| stored.watch.request_id == request_id)
            {
                let has_read = |watch: &Watch| {
                    watch.is_approximate
                        || watch.reads.iter().any(|known| SelectorId::for_read(known) == SelectorId::for_read(read))
                };
                found = stored.load_watch(transaction)?.filter(has_read).map(|watch| (id, watch));
            }
            Ok(found.is_none())
        })?;
        if found.is_some() {
            break;
        }
    }
    Ok(found)
}

pub(super) fn list_watches(transaction: &StoreTransaction<'_>) -> Result<Vec<(u64, Watch)>> {
    let mut watches = Vec::new();
    for (name, stored) in transaction.list_documents::<StoredWatch>(WATCH_PREFIX)? {
        watches.extend(parse_document_id(&name).zip(stored.load_watch(transaction)?));
    }
    Ok(watches)
}

/// Gives the watch `id` the `fork` of a restore that has lost its position.
pub(super) fn move_watch(transaction: &StoreTransaction<'_>, id: u64, watch: Watch, fork: Position) -> Result<()> {
    // The loaded filter has its selectors, so they must stay the same.
    let is_chunked = StoredWatch::read(transaction, id)?.is_some_and(|stored| stored.chunks.is_some());
    watch.delete(transaction, id)?;
    let kind = if watch.kind == WatchKind::Gated { WatchKind::Moved } else { watch.kind };
    let moved = Watch { position: watch.position.min(fork), kind, ..watch };
    moved.store(transaction, id, is_chunked).map(drop)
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
    for section in IndexEntry::SECTIONS {
        let prefix = selector.build_name_prefix(section);
        let mut end = format!("{prefix}{write_position:016x}");
        while let Some((name, entry)) = transaction.find_last_document::<IndexEntry>(&prefix, Some(&end))? {
            // Whoever has seen a commit has seen the earlier ones.
            if entry.find_position(transaction)? <= read_position {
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
