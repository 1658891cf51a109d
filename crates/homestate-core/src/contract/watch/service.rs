//! Compares the devices' new writes with the watches of the cloud service's commits, and ends the old watches.

use super::{
    ContestedWatches, DAY_MS, contest_action,
    storage::{MAX_WATCHED_ACTIONS, Queue, StoredWatch, get_watch_count, read_slot},
};
use crate::{
    DeviceId, Position, Result,
    batch::WriteHeader,
    contract::ContestedCause,
    membership::synced_position::{
        MAX_WAIT_MS, MAX_WAITING_WATCHES, find_request, get_synced_position, request_positions,
    },
    restore::Reuploads,
    token::SelectorSet,
    view::{ItemView, Transaction},
};

/// Release 0.1.0 had this many slots, so they may be out of order.
const VERSION_1_SLOT_COUNT: usize = 128;
/// Bounds the queued watches that are in memory at once.
const QUEUE_PAGE_LENGTH: usize = 256;
const CLEANUP_INTERVAL_MS: i64 = 3600 * 1000;
/// Bounds the writes of one cleanup. The record of an evicted watch has about 20 KiB at most.
const MAX_ENDED_PER_CLEANUP: usize = 64;
/// Below [`super::WATCH_DURATION_MS`], so that a device which syncs daily prolongs no watch.
const REQUEST_INTERVAL_MS: i64 = 3 * DAY_MS;

/// An authority's copy of the ring. It is loaded when a device first writes.
#[derive(Debug, Default)]
pub struct ServiceWatches {
    /// With their sequences.
    watches: Vec<(u64, StoredWatch)>,
    loaded_count: u64,
    /// A recent value of [`get_synced_position`].
    synced_position: Position,
    next_cleanup_ms: i64,
    /// False once the service may have added a watch.
    pub is_current: bool,
}

impl ServiceWatches {
    /// Loads the new watches and drops those that have ended. Returns whether any is left.
    pub fn refresh(&mut self, view: &mut dyn ItemView, now_ms: i64) -> Result<bool> {
        if !std::mem::replace(&mut self.is_current, true) {
            let count = get_watch_count(view)?;
            let first_sequence = count.saturating_sub(MAX_WATCHED_ACTIONS as u64);
            self.watches.retain(|(sequence, _)| *sequence >= first_sequence);
            let sequences = first_sequence.max(std::mem::replace(&mut self.loaded_count, count))..count;
            if !sequences.is_empty() {
                self.load_slots(view, sequences, now_ms)?;
            }
        }
        self.watches.retain(|(_, stored)| !stored.watch.has_ended(now_ms, self.synced_position));
        Ok(!self.watches.is_empty() || self.has_queue())
    }

    fn load_slots(&mut self, view: &mut dyn ItemView, sequences: std::ops::Range<u64>, now_ms: i64) -> Result<()> {
        let (reuploads, mut ended_count) = (Reuploads::load(view)?, 0);
        if sequences.end - sequences.start > VERSION_1_SLOT_COUNT as u64 {
            self.synced_position = get_synced_position(view, DeviceId::CLOUD)?;
        }
        for sequence in sequences.rev() {
            for stored in read_slot(view, sequence, &reuploads)? {
                ended_count += usize::from(stored.watch.has_ended(now_ms, self.synced_position));
                self.watches.push((sequence, stored));
            }
            if ended_count >= VERSION_1_SLOT_COUNT {
                break;
            }
        }
        Ok(())
    }

    fn has_queue(&self) -> bool {
        self.loaded_count > MAX_WATCHED_ACTIONS as u64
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
        let synced_position = self.synced_position;
        let is_unseen = |StoredWatch { watch, .. }: &StoredWatch| {
            watch.position >= oldest_read && !watch.has_ended(now_ms, synced_position)
        };
        let find_contested = |transaction: &T, mut watches: Vec<&StoredWatch>| {
            let mut contested = ContestedWatches::new();
            let selectors = SelectorSet::for_reads(watches.iter().flat_map(|&stored| &stored.watch.reads));
            visit_writes(transaction, &selectors, &mut |write| {
                watches.retain(|StoredWatch { watch, write_position, .. }| {
                    if !write.contests(watch.id.device, &watch.reads, watch.position + 1) {
                        return true;
                    }
                    let found = if write.has_unknown_read() { ContestedCause::Unverifiable } else { watch.cause };
                    let build_entry = || (watch.id.clone(), found, Default::default());
                    let (_, cause, writes) = contested.entry(*write_position).or_insert_with(build_entry);
                    *cause = found.max(*cause);
                    writes.add_write(write.key, write);
                    !writes.is_full()
                });
            });
            contested
        };
        let unseen = self.watches.iter().map(|(_, stored)| stored).filter(|stored| is_unseen(stored));
        let mut contested = find_contested(transaction, unseen.collect());
        self.watches.retain(|(_, stored)| !contested.contains_key(&stored.write_position));
        if !self.has_queue() {
            return Ok(contested);
        }
        // Newest first, up to the first watch that every writer had seen.
        let (queue, reuploads) = (Queue::load(transaction)?, Reuploads::load(transaction)?);
        let (mut indexes, mut has_more) = ((queue.first_index..queue.end_index).rev(), true);
        while has_more {
            let mut page = Vec::new();
            while has_more && page.len() < QUEUE_PAGE_LENGTH {
                let previous_length = page.len();
                if let Some(index) = indexes.next() {
                    page.extend(Queue::read_entry(transaction, index, &reuploads)?.into_iter().filter(is_unseen));
                }
                has_more = page.len() > previous_length;
            }
            contested.extend(find_contested(transaction, page.iter().collect()));
        }
        Ok(contested)
    }

    pub fn is_cleanup_due(&self, now_ms: i64) -> bool {
        self.next_cleanup_ms <= now_ms
    }

    /// Deletes the queued watches that have ended, and asks the devices for their positions.
    pub fn clean_up(&mut self, transaction: &mut dyn Transaction, now_ms: i64) -> Result<()> {
        self.next_cleanup_ms = now_ms.saturating_add(CLEANUP_INTERVAL_MS);
        let count = get_watch_count(transaction)?;
        if count == 0 {
            return Ok(());
        }
        self.synced_position = get_synced_position(transaction, DeviceId::CLOUD)?;
        let (queue, reuploads) = (Queue::load(transaction)?, Reuploads::load(transaction)?);
        let oldest = match queue.get_length() {
            0 => read_slot(transaction, count.saturating_sub(MAX_WATCHED_ACTIONS as u64), &reuploads)?,
            _ => Queue::read_entry(transaction, queue.first_index, &reuploads)?,
        };
        let last_request_ms = find_request(transaction)?.map(|request| request.timestamp_ms);
        if oldest.iter().all(|stored| stored.watch.get_age_ms(now_ms) > REQUEST_INTERVAL_MS)
            && last_request_ms.is_none_or(|time_ms| now_ms.abs_diff(time_ms) > REQUEST_INTERVAL_MS as u64)
        {
            let newest = read_slot(transaction, count - 1, &reuploads)?;
            request_positions(transaction, newest.iter().map(|stored| stored.watch.position).fold(0, Position::max))?;
        }
        self.shorten_queue(transaction, queue, &reuploads, now_ms)
    }

    fn shorten_queue(
        &mut self,
        transaction: &mut dyn Transaction,
        stored_queue: Queue,
        reuploads: &Reuploads,
        now_ms: i64,
    ) -> Result<()> {
        let mut queue = stored_queue;
        while queue.get_length() > 0 {
            if stored_queue.get_length() - queue.get_length() == MAX_ENDED_PER_CLEANUP {
                self.next_cleanup_ms = now_ms;
                break;
            }
            let mut watches = Queue::read_entry(transaction, queue.first_index, reuploads)?;
            watches.retain(|stored| !stored.watch.has_ended(now_ms, self.synced_position));
            let is_evicted = |stored: &StoredWatch| {
                queue.get_length() > MAX_WAITING_WATCHES && stored.watch.get_age_ms(now_ms) > MAX_WAIT_MS
            };
            if !watches.iter().all(is_evicted) {
                break;
            }
            for stored in watches {
                contest_action(transaction, &stored.watch.id, ContestedCause::Unverifiable, Default::default())?;
            }
            queue.delete_first_entry(transaction)?;
        }
        if queue == stored_queue { Ok(()) } else { queue.save(transaction) }
    }
}
