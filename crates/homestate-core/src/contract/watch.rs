//! The rule for `contested`, and its application to the cloud service's actions. A device applies it to its own.
//!
//! The reads of the service's last commits are a ring of system items, so that a commit rewrites one
//! slot and a new leader finds them. The authority compares them with the headers of the devices' writes.
//! A watch that loses its slot before it expires moves to a queue, which only a write with an older read scans.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ACTION_PREFIX, ActionId, Transition, apply_transition, get_record};
use crate::{
    DeviceId, Position, Result,
    batch::{Operation, WriteHeader},
    item::{Item, LiveVersion},
    request::Context,
    restore::Reuploads,
    system,
    token::{Read, ReadSet, SeenCommits, Selector, SelectorSet, is_under_prefix},
    view::{ItemView, Transaction},
};

/// The size of the ring.
pub const MAX_WATCHED_ACTIONS: usize = 1024;
pub const WATCH_DURATION_MS: i64 = 7 * 24 * 3600 * 1000;
/// Version 1 had this many slots, so they may be out of order.
const VERSION_1_SLOT_COUNT: usize = 128;
/// Holds the number of watches ever added. A slot's key appends its index.
const WATCH_COUNT_KEY: &str = "\0watch";
/// Holds [`Overflow`]. The key of a queued watch appends its index.
const OVERFLOW_KEY: &str = "\0watch-overflow";
/// Bounds the queued watches that are in memory at once.
const OVERFLOW_PAGE_LENGTH: usize = 256;
/// Longer reads are watched as their common prefix, which may mark an action that was not contested.
const MAX_WATCHED_NAME_BYTES: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
struct Watch {
    request_id: String,
    reads: Vec<Read>,
    /// The log prefix against which the reads were checked.
    position: Position,
    committed_at_ms: i64,
    /// The `position` that [`Watch::locate_commit`] has replaced.
    #[serde(skip)]
    stored_position: Option<Position>,
}

impl system::SystemValue for Watch {}

/// The request ids of contested actions, each by the position of its watch's write.
pub type ContestedWatches = BTreeMap<Position, String>;

/// Returns the request id in the `value` of a watch's write.
pub fn decode_watched_id(value: &[u8]) -> Result<String> {
    system::decode_value::<Watch>(value).map(|watch| watch.request_id)
}

impl Watch {
    /// Replaces a stored position that may be of a lost log with that of the watch's write `live`. A slot, which has no
    /// `reuploads`, is written with the commit. A queued watch is so only if a reupload has brought both.
    fn locate_commit(self, live: &LiveVersion, reuploads: Option<&Reuploads>) -> Self {
        let Some(position) = self.find_position(live, reuploads) else { return self };
        Self { position, stored_position: Some(self.position), ..self }
    }

    fn find_position(&self, live: &LiveVersion, reuploads: Option<&Reuploads>) -> Option<Position> {
        let is_with_commit = |position: &Position| {
            reuploads.is_none_or(|reuploads| reuploads.find_fork(*position).is_some_and(|fork| self.position >= fork))
        };
        live.position.filter(is_with_commit).map(|position| position - 1)
    }

    fn build_record_key(&self) -> String {
        ActionId::new(&self.request_id, DeviceId::CLOUD).build_key(ACTION_PREFIX)
    }

    /// `write` is not of a reupload.
    fn is_contested_by(&self, write: &WriteHeader<'_>, (seen, reuploads): &(SeenCommits, Reuploads)) -> bool {
        let is_reported = |_: &Position| reuploads.find_fork(self.position + 1) == Some(write.read_position);
        let find_lost_position = || self.stored_position.filter(is_reported).map(|position| position + 1);
        write.contests(DeviceId::CLOUD, &self.reads, self.position + 1)
            && !seen.was_seen_before_repair(&self.build_record_key(), write, find_lost_position())
    }

    fn is_expired(&self, now_ms: i64) -> bool {
        now_ms.saturating_sub(self.committed_at_ms) > WATCH_DURATION_MS
    }
}

/// The queue of the watches that have left the ring, oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Overflow {
    end_index: u64,
    first_index: u64,
    /// Of the newest watch.
    committed_at_ms: i64,
}

impl system::SystemValue for Overflow {}

impl Overflow {
    fn load(view: &mut dyn ItemView) -> Result<Self> {
        Ok(system::read_value(view, OVERFLOW_KEY, Self::max)?.unwrap_or_default())
    }

    fn build_key(index: u64) -> String {
        format!("{OVERFLOW_KEY}/{index}")
    }

    /// Appends the unexpired watches of the slot `slot_key`, and deletes up to two expired ones.
    fn take_slot(transaction: &mut dyn Transaction, slot_key: &str, now_ms: i64) -> Result<()> {
        let previous = Self::load(transaction)?;
        let mut overflow = previous;
        for index in (overflow.first_index..overflow.end_index).take(2) {
            if read_watches(transaction, &Self::build_key(index))?.iter().any(|watch| !watch.is_expired(now_ms)) {
                break;
            }
            system::delete_value(transaction, &Self::build_key(index))?;
            overflow.first_index += 1;
        }
        for watch in read_slot(transaction, slot_key)?.iter().filter(|watch| !watch.is_expired(now_ms)) {
            system::write_value(transaction, &Self::build_key(overflow.end_index), watch)?;
            overflow.end_index += 1;
            overflow.committed_at_ms = overflow.committed_at_ms.max(watch.committed_at_ms);
        }
        if overflow == previous { Ok(()) } else { system::write_value(transaction, OVERFLOW_KEY, &overflow) }
    }
}

/// A cloud restore can leave several watches in one item.
fn read_watches(view: &mut dyn ItemView, key: &str) -> Result<Vec<Watch>> {
    Ok(decode_watches(&view.get_item(key)?)?.into_iter().map(|(_, watch)| watch).collect())
}

fn read_slot(view: &mut dyn ItemView, key: &str) -> Result<Vec<Watch>> {
    let locate = |(live, watch): (LiveVersion, Watch)| watch.locate_commit(&live, None);
    Ok(decode_watches(&view.get_item(key)?)?.into_iter().map(locate).collect())
}

/// Returns each queued watch at `index` with the position of its write.
fn read_queued(view: &mut dyn ItemView, index: u64, reuploads: &Reuploads) -> Result<Vec<(Position, Watch)>> {
    let locate = |(live, watch): (LiveVersion, Watch)| {
        (live.position.unwrap_or_default(), watch.locate_commit(&live, Some(reuploads)))
    };
    Ok(decode_watches(&view.get_item(&Overflow::build_key(index))?)?.into_iter().map(locate).collect())
}

/// Returns each watch with its write.
fn decode_watches(item: &Item) -> Result<Vec<(LiveVersion, Watch)>> {
    let puts = item.versions.iter().filter_map(|live| Some((live, live.value.as_ref()?)));
    puts.map(|(live, value)| Ok((live.clone(), system::decode_value(value)?))).collect()
}

impl Read {
    /// Reports whether a write that leaves `key` absent or present changes what this read saw.
    fn is_changed_by(&self, key: &str, is_left_absent: bool) -> bool {
        match &self.selector {
            Selector::Key { key: read_key, is_absent, .. } => read_key == key && !(*is_absent && is_left_absent),
            Selector::Prefix(prefix) => is_under_prefix(key.as_bytes(), prefix),
        }
    }
}

impl WriteHeader<'_> {
    /// Reports whether this write changes one of the `reads` of an action of `submitter`, and its author had not seen
    /// the commit, which is visible from `commit_position` on. The action's reader had not seen the write.
    pub fn contests(&self, submitter: DeviceId, reads: &[Read], commit_position: Position) -> bool {
        // A device's `Retire` is a put whose value was left out of the upload, and the cloud's is a purge.
        let is_purge = self.operation == Operation::Retire && self.device == DeviceId::CLOUD;
        self.device != submitter
            && !is_purge
            && self.read_position < commit_position
            && reads.iter().any(|read| read.is_changed_by(self.key, self.operation == Operation::Delete))
            && self.find_carried_version().is_none()
    }
}

fn build_slot_key(sequence: u64) -> String {
    format!("{WATCH_COUNT_KEY}/{}", sequence % MAX_WATCHED_ACTIONS as u64)
}

fn get_watch_count(view: &mut dyn ItemView) -> Result<u64> {
    Ok(system::read_value(view, WATCH_COUNT_KEY, u64::max)?.unwrap_or(0))
}

/// Starts watching the reads of an action that the service has committed against `position`.
pub(super) fn add_watch(
    context: &mut Context<'_>,
    request_id: &str,
    reads: &ReadSet,
    position: Position,
) -> Result<()> {
    let Some(first) = reads.iter().next() else { return Ok(()) };
    let reads = if reads.iter().map(|read| read.get_name().len()).sum::<usize>() > MAX_WATCHED_NAME_BYTES {
        let prefix = reads.iter().map(Read::get_name).fold(first.get_name(), find_common_prefix);
        vec![Read::for_prefix(prefix, false)]
    } else {
        reads.iter().cloned().collect()
    };
    let watch = Watch {
        request_id: request_id.to_owned(),
        reads,
        position,
        committed_at_ms: context.now_ms,
        stored_position: None,
    };
    let sequence = get_watch_count(context.transaction)?;
    if sequence >= MAX_WATCHED_ACTIONS as u64 {
        Overflow::take_slot(context.transaction, &build_slot_key(sequence), context.now_ms)?;
    }
    system::write_value(context.transaction, &build_slot_key(sequence), &watch)?;
    system::write_value(context.transaction, WATCH_COUNT_KEY, &(sequence + 1))
}

fn find_common_prefix<'a>(left: &'a str, right: &'a str) -> &'a str {
    let pairs = left.chars().zip(right.chars());
    &left[..pairs.take_while(|(left, right)| left == right).map(|(shared, _)| shared.len_utf8()).sum()]
}

/// An authority's copy of the watches. It is loaded when a device first writes.
#[derive(Debug, Default)]
pub struct ServiceWatches {
    /// With their sequences.
    watches: Vec<(u64, Watch)>,
    loaded_count: u64,
    overflow: Overflow,
    /// False once the service may have added a watch.
    pub is_current: bool,
}

impl ServiceWatches {
    /// Loads the new watches and drops the old ones. Returns whether any is left.
    pub fn refresh(&mut self, view: &mut dyn ItemView, now_ms: i64) -> Result<bool> {
        if !std::mem::replace(&mut self.is_current, true) {
            let count = get_watch_count(view)?;
            let first_sequence = count.saturating_sub(MAX_WATCHED_ACTIONS as u64);
            self.watches.retain(|(sequence, _)| *sequence >= first_sequence);
            if first_sequence > 0 {
                self.overflow = Overflow::load(view)?;
            }
            let mut expired_count = 0;
            for sequence in (first_sequence.max(std::mem::replace(&mut self.loaded_count, count))..count).rev() {
                for watch in read_slot(view, &build_slot_key(sequence))? {
                    expired_count += usize::from(watch.is_expired(now_ms));
                    self.watches.push((sequence, watch));
                }
                if expired_count >= VERSION_1_SLOT_COUNT {
                    break;
                }
            }
        }
        self.watches.retain(|(_, watch)| !watch.is_expired(now_ms));
        Ok(!self.watches.is_empty() || self.has_overflow(now_ms))
    }

    /// Reports whether an unexpired watch has left the ring.
    fn has_overflow(&self, now_ms: i64) -> bool {
        self.overflow.end_index > 0 && now_ms.saturating_sub(self.overflow.committed_at_ms) <= WATCH_DURATION_MS
    }

    /// Returns the actions that the new writes of `transaction` contest, and stops watching them. `oldest_read` is the
    /// lowest read position among those writes, and `visit_writes` visits the ones that match its selectors.
    pub fn take_contested<T: Transaction>(
        &mut self,
        transaction: &mut T,
        oldest_read: Position,
        now_ms: i64,
        visit_writes: impl Fn(&T, &SelectorSet<'_>, &mut dyn FnMut(&WriteHeader<'_>)),
    ) -> Result<ContestedWatches> {
        let is_unseen = |watch: &Watch| watch.position >= oldest_read && !watch.is_expired(now_ms);
        let compare_writes = |transaction: &T, mut watches: Vec<(Position, &Watch)>, lost_logs: &_| {
            let mut contested = ContestedWatches::new();
            let selectors = SelectorSet::for_reads(watches.iter().flat_map(|&(_, watch)| &watch.reads));
            visit_writes(transaction, &selectors, &mut |write| {
                let is_contested = |(_, watch): &mut (Position, &Watch)| watch.is_contested_by(write, lost_logs);
                let found = watches.extract_if(.., is_contested);
                contested.extend(found.map(|(position, watch)| (position, watch.request_id.clone())));
            });
            contested
        };
        let find_contested = |transaction: &mut T, watches: Vec<(Position, &Watch)>| -> Result<_> {
            // Most rounds contest nothing, and so read no item.
            if compare_writes(transaction, watches.clone(), &Default::default()).is_empty() {
                return Ok(ContestedWatches::new());
            }
            let lost_logs = (SeenCommits::load(transaction)?, Reuploads::load(transaction)?);
            Ok(compare_writes(transaction, watches, &lost_logs))
        };
        let unseen = self.watches.iter().map(|(_, watch)| watch).filter(|watch| is_unseen(watch));
        let mut contested = find_contested(transaction, unseen.map(|watch| (watch.position + 1, watch)).collect())?;
        self.watches.retain(|(_, watch)| !contested.contains_key(&(watch.position + 1)));
        // Newest first, up to the first watch that every writer had seen.
        let mut indexes = (self.overflow.first_index..self.overflow.end_index).rev();
        let mut has_more = self.has_overflow(now_ms);
        let reuploads = if has_more { Reuploads::load(transaction)? } else { Reuploads::default() };
        while has_more {
            let mut page = Vec::new();
            while has_more && page.len() < OVERFLOW_PAGE_LENGTH {
                let previous_length = page.len();
                if let Some(index) = indexes.next() {
                    let watches = read_queued(transaction, index, &reuploads)?.into_iter();
                    page.extend(watches.filter(|(_, watch)| is_unseen(watch)));
                }
                has_more = page.len() > previous_length;
            }
            let watches = page.iter().map(|(position, watch)| (*position, watch));
            contested.extend(find_contested(transaction, watches.collect())?);
        }
        Ok(contested)
    }
}

/// Compares the watches with the writes that a reupload brings, and the watches that it brings with earlier writes.
#[derive(Debug)]
pub struct ReuploadWatches {
    watches: Vec<ReuploadWatch>,
    seen_commits: SeenCommits,
    upload_position: Position,
    pub contested: ContestedWatches,
}

#[derive(Debug)]
struct ReuploadWatch {
    /// Its `position` may be of a lost log.
    watch: Watch,
    origin: CommitOrigin,
    /// Of the watch's write.
    position: Position,
    /// In this log.
    commit_position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CommitOrigin {
    /// The uploader's log had the commit, or an earlier reupload has brought it.
    Earlier,
    Upload,
    /// This log decided it after the fork, so no author of the upload has seen it.
    RestoredLog,
}

impl ReuploadWatches {
    /// The upload follows `upload_position`, and is from a log that agrees with this one through `fork`.
    pub fn load(view: &mut dyn ItemView, fork: Position, upload_position: Position, now_ms: i64) -> Result<Self> {
        let (mut watches, reuploads) = (Vec::new(), Reuploads::load(view)?);
        for key in [WATCH_COUNT_KEY, OVERFLOW_KEY] {
            let items = view.list_items(&format!("{key}/"), None, usize::MAX)?;
            // A decoding error would repeat in each round, and block the household.
            let decoded = items.iter().filter_map(|item| decode_watches(item).ok()).flatten();
            for (live, mut watch) in decoded.filter(|(_, watch)| !watch.is_expired(now_ms)) {
                let located_position =
                    watch.find_position(&live, (key == OVERFLOW_KEY).then_some(&reuploads)).unwrap_or(watch.position);
                if live.position <= Some(fork) {
                    watch.position = located_position;
                }
                let origin = if located_position < fork {
                    CommitOrigin::Earlier
                } else if live.position > Some(upload_position) {
                    CommitOrigin::Upload
                } else if watch.position >= fork && view.is_requested_write(live.version, live.device, live.position)? {
                    CommitOrigin::RestoredLog
                } else {
                    CommitOrigin::Earlier
                };
                let position = live.position.unwrap_or_default();
                watches.push(ReuploadWatch { watch, origin, position, commit_position: located_position + 1 });
            }
        }
        Ok(Self {
            watches,
            seen_commits: SeenCommits::load(view)?,
            upload_position,
            contested: ContestedWatches::new(),
        })
    }

    /// `write` follows the fork. If it `was_positioned` in the uploader's log, that log has compared it with its commits.
    pub fn check_write(&mut self, position: Position, write: &WriteHeader<'_>, was_positioned: bool) {
        let is_contested = |ReuploadWatch { watch, origin, commit_position, .. }: &mut ReuploadWatch| {
            if !write.contests(DeviceId::CLOUD, &watch.reads, Position::MAX) {
                return false;
            }
            match (position > self.upload_position, *origin) {
                (true, CommitOrigin::RestoredLog) => true,
                _ if was_positioned => false,
                (true, _) => {
                    let (seen, key, stored_position) =
                        (&self.seen_commits, watch.build_record_key(), watch.position + 1);
                    write.read_position
                        < seen.translate_position(&key, write.version, *commit_position, stored_position)
                        && !seen.was_seen_before_repair(&key, write, Some(stored_position))
                }
                // An author that had seen the commit would have uploaded it first.
                (false, origin) => origin == CommitOrigin::Upload,
            }
        };
        let found = self.watches.extract_if(.., is_contested);
        self.contested.extend(found.map(|found| (found.position, found.watch.request_id)));
    }
}

/// Marks the cloud service's action `request_id` as contested, if it has committed.
pub fn contest_action(transaction: &mut dyn Transaction, request_id: &str) -> Result<()> {
    let id = ActionId::new(request_id, DeviceId::CLOUD);
    if let Some(record) = get_record(transaction, &id)?.filter(|record| record.get_commit().is_some()) {
        apply_transition(transaction, &id, record, Transition::Contest)?;
    }
    Ok(())
}
