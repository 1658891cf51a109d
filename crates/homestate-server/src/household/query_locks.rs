//! Lets the queries of a household wait for each other without a thread.

use std::sync::{Arc, Weak};

use homestate_core::HouseholdId;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};

#[derive(Default)]
pub(crate) struct QueryLocks(parking_lot::Mutex<FxHashMap<HouseholdId, Weak<Mutex<()>>>>);

impl QueryLocks {
    pub fn lock_household(&self, household: HouseholdId) -> impl Future<Output = OwnedMutexGuard<()>> + use<> {
        let mut locks = self.0.lock();
        if locks.len() == locks.capacity() {
            locks.retain(|_, lock| lock.strong_count() > 0);
        }
        let entry = locks.entry(household).or_default();
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        lock.lock_owned()
    }
}
