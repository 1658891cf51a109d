//! The rule for `contested`, and its application to the cloud service's actions. A device applies it to its own.
//!
//! The reads of the service's last commits are a ring of system items, so that a commit rewrites one
//! slot and a new leader finds them. The authority compares them with the headers of the devices' writes.

use serde::{Deserialize, Serialize};

use super::{ActionId, Transition, apply_transition, get_record};
use crate::{
    DeviceId, Position, Result,
    batch::{Operation, WriteHeader},
    request::Context,
    system,
    token::{Read, ReadSet, Selector, SelectorSet, is_under_prefix},
    view::{ItemView, Transaction},
};

/// Of each submitter.
pub const MAX_WATCHED_ACTIONS: usize = 1024;
pub const WATCH_DURATION_MS: i64 = 7 * 24 * 3600 * 1000;
/// Version 1 had this many slots, so they may be out of order.
const VERSION_1_SLOT_COUNT: usize = 128;
/// Holds the number of watches ever added. A slot's key appends its index.
const WATCH_COUNT_KEY: &str = "\0watch";
/// Longer reads are watched as their common prefix, which may mark an action that was not contested.
const MAX_WATCHED_NAME_BYTES: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
struct Watch {
    request_id: String,
    reads: Vec<Read>,
    /// The log prefix against which the reads were checked.
    position: Position,
    committed_at_ms: i64,
}

impl system::SystemValue for Watch {}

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
    let watch = Watch { request_id: request_id.to_owned(), reads, position, committed_at_ms: context.now_ms };
    let sequence = get_watch_count(context.transaction)?;
    system::write_value(context.transaction, &build_slot_key(sequence), &watch)?;
    system::write_value(context.transaction, WATCH_COUNT_KEY, &(sequence + 1))
}

fn find_common_prefix<'a>(left: &'a str, right: &'a str) -> &'a str {
    let pairs = left.chars().zip(right.chars());
    &left[..pairs.take_while(|(left, right)| left == right).map(|(shared, _)| shared.len_utf8()).sum()]
}

/// An authority's copy of the watches. It is loaded when a device first writes.
#[derive(Debug, Default)]
pub(crate) struct ServiceWatches {
    /// With their sequences.
    watches: Vec<(u64, Watch)>,
    loaded_count: u64,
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
            let mut expired_count = 0;
            for sequence in (first_sequence.max(std::mem::replace(&mut self.loaded_count, count))..count).rev() {
                for value in view.get_item(&build_slot_key(sequence))?.iter_values() {
                    let watch: Watch = system::decode_value(value)?;
                    expired_count += usize::from(now_ms.saturating_sub(watch.committed_at_ms) > WATCH_DURATION_MS);
                    self.watches.push((sequence, watch));
                }
                if expired_count >= VERSION_1_SLOT_COUNT {
                    break;
                }
            }
        }
        self.watches.retain(|(_, watch)| now_ms.saturating_sub(watch.committed_at_ms) <= WATCH_DURATION_MS);
        Ok(!self.watches.is_empty())
    }

    pub fn build_selectors(&self) -> SelectorSet<'_> {
        SelectorSet::for_reads(self.watches.iter().flat_map(|(_, watch)| &watch.reads))
    }

    /// Returns the request ids of the actions that `write` contests.
    pub fn find_contested<'a>(&'a self, write: &WriteHeader<'_>) -> impl Iterator<Item = &'a str> {
        let is_contested = move |watch: &&Watch| write.contests(DeviceId::CLOUD, &watch.reads, watch.position + 1);
        self.watches.iter().map(|(_, watch)| watch).filter(is_contested).map(|watch| watch.request_id.as_str())
    }

    /// Marks the action in its record, and stops watching it.
    pub fn mark_contested(&mut self, transaction: &mut dyn Transaction, request_id: &str) -> Result<()> {
        self.watches.retain(|(_, watch)| watch.request_id != request_id);
        let id = ActionId::new(request_id, DeviceId::CLOUD);
        let Some(record) = get_record(transaction, &id)?.filter(|record| record.get_commit().is_some()) else {
            return Ok(());
        };
        apply_transition(transaction, &id, record, Transition::Contest).map(drop)
    }
}
