//! Keeps the read caches of all households within a memory and a descriptor budget.
//!
//! Eviction is the clock algorithm over whole households. A cache holds nothing that cannot be read
//! again, so dropping it is always safe.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::{StorageOptions, household::Household, reader::LogCache};

/// A household has one cache of each kind, so that a long query never delays its gate.
#[derive(Clone, Copy)]
pub enum CacheKind {
    Authority,
    Query,
}

#[derive(Default)]
pub struct CacheSlot {
    pub log: Option<Box<LogCache>>,
    /// What `log` has added to the [`CacheBudget`].
    charged_bytes: usize,
    charged_descriptors: usize,
    is_queued: bool,
    is_recently_used: bool,
}

pub struct CacheBudget {
    max_bytes: usize,
    max_descriptors: usize,
    used_bytes: AtomicUsize,
    used_descriptors: AtomicUsize,
    queue: Mutex<VecDeque<(Weak<Household>, CacheKind)>>,
}

impl CacheBudget {
    pub fn new(options: &StorageOptions) -> Self {
        let (used_bytes, used_descriptors, queue) = Default::default();
        Self {
            max_bytes: options.cache_bytes,
            max_descriptors: options.max_open_files,
            used_bytes,
            used_descriptors,
            queue,
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn get_used_descriptors(&self) -> usize {
        self.used_descriptors.load(Relaxed)
    }

    /// Accounts for a reader's use of `slot`, and evicts caches until the budget is met.
    pub fn release_slot(&self, household: &Arc<Household>, kind: CacheKind, slot: &mut CacheSlot) {
        slot.is_recently_used = true;
        self.update_charge(slot);
        if !std::mem::replace(&mut slot.is_queued, true) {
            self.queue.lock().push_back((Arc::downgrade(household), kind));
        }
        if self.is_exceeded() {
            let max_step_count = 2 * self.queue.lock().len();
            (0..max_step_count).take_while(|_| self.is_exceeded()).for_each(|_| self.advance_clock());
        }
        if self.is_exceeded() {
            self.clear_slot(slot);
        }
    }

    pub fn clear_slot(&self, slot: &mut CacheSlot) {
        slot.log = None;
        self.update_charge(slot);
    }

    /// Evicts the caches that were not used since the previous call.
    pub fn evict_idle(&self) {
        let step_count = self.queue.lock().len();
        (0..step_count).for_each(|_| self.advance_clock());
    }

    fn is_exceeded(&self) -> bool {
        self.get_used_bytes() > self.max_bytes || self.get_used_descriptors() > self.max_descriptors
    }

    fn update_charge(&self, slot: &mut CacheSlot) {
        let (bytes, descriptors) = slot.log.as_ref().map_or((0, 0), |log| log.get_usage());
        for (total, charged, used) in [
            (&self.used_bytes, &mut slot.charged_bytes, bytes),
            (&self.used_descriptors, &mut slot.charged_descriptors, descriptors),
        ] {
            if used != *charged {
                total.fetch_add(used.wrapping_sub(std::mem::replace(charged, used)), Relaxed);
            }
        }
    }

    fn advance_clock(&self) {
        let Some((household, kind)) = self.queue.lock().pop_front() else { return };
        let Some(household) = household.upgrade() else { return };
        if let Some(mut slot) = household.caches[kind as usize].try_lock()
            && !std::mem::take(&mut slot.is_recently_used)
        {
            slot.is_queued = false;
            return self.clear_slot(&mut slot);
        }
        self.queue.lock().push_back((Arc::downgrade(&household), kind));
    }
}
