//! Bounds a node's webhook connections so that one household cannot delay another.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use homestate_core::HouseholdId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A household's first connection comes from this pool, for which its later ones do not compete.
const MAX_FIRST_CONNECTIONS: usize = 1024;
const MAX_FURTHER_CONNECTIONS: usize = 256;
pub(crate) const MAX_CONNECTIONS: usize = MAX_FIRST_CONNECTIONS + MAX_FURTHER_CONNECTIONS;
pub(super) const MAX_CONNECTIONS_PER_HOUSEHOLD: usize = 32;

pub(super) struct Capacity {
    first: Arc<Semaphore>,
    further: Arc<Semaphore>,
    households: Mutex<HashMap<HouseholdId, Weak<HouseholdCapacity>>>,
}

struct HouseholdCapacity {
    first: Arc<Semaphore>,
    further: Arc<Semaphore>,
}

/// The right to one connection.
pub(super) struct Permit {
    _permits: [OwnedSemaphorePermit; 2],
    _household: Arc<HouseholdCapacity>,
}

impl Capacity {
    pub fn new() -> Self {
        let [first, further] = [MAX_FIRST_CONNECTIONS, MAX_FURTHER_CONNECTIONS].map(Semaphore::new).map(Arc::new);
        Self { first, further, households: Mutex::default() }
    }

    /// Resizes both pools in proportion, to `connection_count` together. Call it before the first permit is taken.
    pub fn set_limit(&self, connection_count: usize) {
        for (pool, default_count) in [(&self.first, MAX_FIRST_CONNECTIONS), (&self.further, MAX_FURTHER_CONNECTIONS)] {
            pool.forget_permits(default_count);
            pool.add_permits((connection_count.saturating_mul(default_count) / MAX_CONNECTIONS).max(1));
        }
    }

    pub async fn acquire_permit(&self, household: HouseholdId) -> Permit {
        let household = self.get_household_capacity(household);
        let permits = tokio::select! {
            biased;
            permits = acquire_both(&household.first, &self.first) => permits,
            permits = acquire_both(&household.further, &self.further) => permits,
        };
        Permit { _permits: permits, _household: household }
    }

    fn get_household_capacity(&self, household: HouseholdId) -> Arc<HouseholdCapacity> {
        let mut households = self.households.lock();
        if let Some(capacity) = households.get(&household).and_then(Weak::upgrade) {
            return capacity;
        }
        // Unused entries are dropped whenever the table would otherwise grow.
        if households.len() == households.capacity() {
            households.retain(|_, capacity| capacity.strong_count() > 0);
        }
        let [first, further] = [1, MAX_CONNECTIONS_PER_HOUSEHOLD - 1].map(Semaphore::new).map(Arc::new);
        let capacity = Arc::new(HouseholdCapacity { first, further });
        households.insert(household, Arc::downgrade(&capacity));
        capacity
    }
}

async fn acquire_both(household: &Arc<Semaphore>, node: &Arc<Semaphore>) -> [OwnedSemaphorePermit; 2] {
    let acquire = async |semaphore: &Arc<Semaphore>| semaphore.clone().acquire_owned().await.expect("never closed");
    [acquire(household).await, acquire(node).await]
}
