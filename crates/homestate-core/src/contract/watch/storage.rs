//! The system items that hold the reads of the cloud service's commits.
//!
//! The last commits are a ring, so that a commit rewrites one slot and a new leader finds them. A watch that loses its
//! slot before it ends moves to a queue, which only a write with an older read scans.

use serde::{Deserialize, Serialize};

use super::WATCH_DURATION_MS;
use crate::{
    DeviceId, Position, Result, Version,
    contract::{ActionId, ContestedCause, ErasedRange},
    item::Item,
    membership::synced_position::get_synced_position,
    request::Context,
    restore::Reuploads,
    system::{self, SystemKey},
    token::{Read, ReadSet},
    view::{ItemView, Transaction},
};

/// The size of the ring.
pub const MAX_WATCHED_ACTIONS: usize = 1024;
/// Holds the number of watches ever added. A slot's key appends its index.
const WATCH_COUNT_KEY: &str = SystemKey::Watch.get_key();
/// Holds [`Queue`]. The key of a queued watch appends its index.
const QUEUE_KEY: &str = SystemKey::WatchQueue.get_key();
/// Longer reads are watched as their common prefix.
const MAX_WATCHED_NAME_BYTES: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Watch {
    pub id: ActionId,
    pub reads: Vec<Read>,
    /// The commit is visible from the next position on.
    pub position: Position,
    committed_at_ms: i64,
    /// What a write shows whose author had not read past `position`.
    pub cause: ContestedCause,
}

impl system::SystemValue for Watch {
    const FORMAT_VERSION: u8 = 3;

    fn decode_older(version: u8, document: &[u8]) -> Result<Self> {
        let ((request_id, reads, position, committed_at_ms), rest): ((&str, _, _, _), _) =
            postcard::take_from_bytes(document)?;
        let cause = if version == 1 { ContestedCause::Write } else { postcard::from_bytes(rest)? };
        Ok(Self { id: ActionId::new(request_id, DeviceId::CLOUD), reads, position, committed_at_ms, cause })
    }
}

impl Watch {
    pub fn get_age_ms(&self, now_ms: i64) -> i64 {
        now_ms.saturating_sub(self.committed_at_ms)
    }

    /// Every device has received the log through `synced_position`.
    pub fn has_ended(&self, now_ms: i64, synced_position: Position) -> bool {
        self.get_age_ms(now_ms) > WATCH_DURATION_MS && self.position < synced_position
    }
}

/// A watch with the write that stored it.
#[derive(Debug)]
pub(super) struct StoredWatch {
    pub watch: Watch,
    pub version: Version,
    pub write_position: Position,
}

/// Returns the action in the `value` of a watch's write.
pub fn decode_watched_id(value: &[u8]) -> Result<ActionId> {
    system::decode_value::<Watch>(value).map(|watch| watch.id)
}

/// Returns the watches of a slot or an entry of the queue, with positions of this log. A restore can leave several.
/// `find_fork` returns the fork of the reupload that brought a position.
fn decode_watches(item: &Item, find_fork: impl Fn(Position) -> Option<Position>) -> Result<Vec<StoredWatch>> {
    let (mut watches, is_slot) = (Vec::new(), !item.key.starts_with(QUEUE_KEY));
    for live in &item.versions {
        let (Some(value), Some(write_position)) = (&live.value, live.position) else { continue };
        let mut watch: Watch = system::decode_value(value)?;
        let is_moved = find_fork(write_position).is_some_and(|fork| watch.position >= fork);
        // A slot is written with its commit, and a reupload brings both.
        if is_slot || is_moved {
            watch.position = write_position - 1;
        }
        if is_moved {
            watch.cause = ContestedCause::Unverifiable;
        }
        watches.push(StoredWatch { watch, version: live.version, write_position });
    }
    Ok(watches)
}

/// Returns every watch. It omits an invalid item, whose error would repeat in each round of a reupload.
pub(super) fn list_watches(
    view: &mut dyn ItemView,
    find_fork: impl Fn(Position) -> Option<Position>,
) -> Result<Vec<StoredWatch>> {
    let mut watches = Vec::new();
    for key in [WATCH_COUNT_KEY, QUEUE_KEY] {
        let items = view.list_items(&format!("{key}/"), None, usize::MAX)?;
        watches.extend(items.iter().filter_map(|item| decode_watches(item, &find_fork).ok()).flatten());
    }
    Ok(watches)
}

fn read_watches(view: &mut dyn ItemView, key: &str, reuploads: &Reuploads) -> Result<Vec<StoredWatch>> {
    decode_watches(&view.get_item(key)?, |position| reuploads.find_fork(position))
}

fn build_slot_key(sequence: u64) -> String {
    format!("{WATCH_COUNT_KEY}/{}", sequence % MAX_WATCHED_ACTIONS as u64)
}

pub(super) fn read_slot(view: &mut dyn ItemView, sequence: u64, reuploads: &Reuploads) -> Result<Vec<StoredWatch>> {
    read_watches(view, &build_slot_key(sequence), reuploads)
}

pub(super) fn get_watch_count(view: &mut dyn ItemView) -> Result<u64> {
    Ok(system::read_value(view, WATCH_COUNT_KEY, u64::max)?.unwrap_or(0))
}

/// The watches that have left the ring, oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Queue {
    pub end_index: u64,
    pub first_index: u64,
}

impl system::SystemValue for Queue {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        let (end_index, first_index, _committed_at_ms): (_, _, i64) = postcard::from_bytes(document)?;
        Ok(Self { end_index, first_index })
    }
}

impl Queue {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, QUEUE_KEY, Self::max)?.unwrap_or_default())
    }

    pub fn save(&self, transaction: &mut dyn Transaction) -> Result<()> {
        system::write_value(transaction, QUEUE_KEY, self)
    }

    pub fn get_length(&self) -> usize {
        (self.end_index - self.first_index) as usize
    }

    fn build_key(index: u64) -> String {
        format!("{QUEUE_KEY}/{index}")
    }

    pub fn read_entry(view: &mut dyn ItemView, index: u64, reuploads: &Reuploads) -> Result<Vec<StoredWatch>> {
        read_watches(view, &Self::build_key(index), reuploads)
    }

    pub fn delete_first_entry(&mut self, transaction: &mut dyn Transaction) -> Result<()> {
        assert!(self.first_index < self.end_index, "the queue of watches is empty");
        self.first_index += 1;
        system::delete_value(transaction, &Self::build_key(self.first_index - 1))
    }

    /// Appends the watches of the slot of `sequence` that have not ended.
    fn take_slot(transaction: &mut dyn Transaction, sequence: u64, now_ms: i64) -> Result<()> {
        let reuploads = Reuploads::load(transaction)?;
        for StoredWatch { watch, .. } in read_slot(transaction, sequence, &reuploads)? {
            if watch.get_age_ms(now_ms) <= WATCH_DURATION_MS
                || !watch.has_ended(now_ms, get_synced_position(transaction, DeviceId::CLOUD)?)
            {
                let queue = Self::load(transaction)?;
                system::write_value(transaction, &Self::build_key(queue.end_index), &watch)?;
                Self { end_index: queue.end_index + 1, ..queue }.save(transaction)?;
            }
        }
        Ok(())
    }
}

/// Starts watching the reads of an action that a principal without a store has committed against `position`.
pub(in crate::contract) fn add_watch(
    context: &mut Context<'_>,
    id: &ActionId,
    reads: &ReadSet,
    position: Position,
) -> Result<()> {
    let Some(first) = reads.iter().next() else { return Ok(()) };
    let (reads, cause) = if reads.iter().map(|read| read.get_name().len()).sum::<usize>() > MAX_WATCHED_NAME_BYTES {
        let prefix = reads.iter().map(Read::get_name).fold(first.get_name(), find_common_prefix);
        (vec![Read::for_prefix(prefix, false)], ContestedCause::Unverifiable)
    } else {
        (reads.iter().cloned().collect(), ContestedCause::Write)
    };
    let watch = Watch { id: id.clone(), reads, position, committed_at_ms: context.now_ms, cause };
    let sequence = get_watch_count(context.transaction)?;
    if sequence >= MAX_WATCHED_ACTIONS as u64 {
        Queue::take_slot(context.transaction, sequence, context.now_ms)?;
    }
    system::write_value(context.transaction, &build_slot_key(sequence), &watch)?;
    system::write_value(context.transaction, WATCH_COUNT_KEY, &(sequence + 1))
}

/// Removes the reads of each watch that names a key of `range`. No later write can be compared with them, so a commit that is
/// still watched becomes contested. Returns `false` if the transaction has no room for all.
pub(in crate::contract) fn clear_watches(
    transaction: &mut dyn Transaction,
    range: &ErasedRange<'_>,
    now_ms: i64,
) -> Result<bool> {
    let synced_position = get_synced_position(transaction, DeviceId::CLOUD)?;
    for key in [WATCH_COUNT_KEY, QUEUE_KEY] {
        for item in transaction.list_items(&format!("{key}/"), None, usize::MAX)? {
            let mut watches = decode_watches(&item, |_| None)?;
            if !watches.iter().flat_map(|stored| &stored.watch.reads).any(|read| range.has_name(read.get_name())) {
                continue;
            }
            if !transaction.has_capacity() {
                return Ok(false);
            }
            for StoredWatch { watch, .. } in
                watches.iter().filter(|stored| !stored.watch.has_ended(now_ms, synced_position))
            {
                super::contest_action(transaction, &watch.id, ContestedCause::Unverifiable, Default::default())?;
            }
            // The scan of the queue would stop at a missing entry.
            let watch = watches.swap_remove(0).watch;
            system::write_value(transaction, &item.key, &Watch { reads: Vec::new(), ..watch })?;
        }
    }
    Ok(true)
}

fn find_common_prefix<'a>(left: &'a str, right: &'a str) -> &'a str {
    let pairs = left.chars().zip(right.chars());
    &left[..pairs.take_while(|(left, right)| left == right).map(|(shared, _)| shared.len_utf8()).sum()]
}
