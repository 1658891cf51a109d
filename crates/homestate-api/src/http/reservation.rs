//! The memory budget of a listener, and one request's part of it.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use axum::http::Extensions;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{Error, ErrorCode, Result};

/// A full page as items and as text.
pub const PAGE_BYTES: usize = 16 << 20;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const PERMIT_BYTES: usize = 1 << 10;
/// The requests of one household may take this fraction (1/n) of the budget.
const SHARE_DIVISOR: usize = 2;

/// Clones share the budget.
#[derive(Clone)]
pub struct MemoryBudget {
    pub(super) permits: Arc<Semaphore>,
    max_bytes: usize,
    household_shares: Arc<Mutex<HashMap<String, Weak<Semaphore>>>>,
    /// For the parsed objects of bodies, which are counted only once a body has its reservation.
    pub(super) object_budget: Option<Arc<Self>>,
}

impl MemoryBudget {
    /// A request that needs more than `max_bytes`, or than its household's share, takes all of that.
    pub fn new(max_bytes: usize) -> Self {
        let create_budget = |object_budget| Self {
            permits: build_semaphore(max_bytes),
            max_bytes,
            household_shares: Arc::default(),
            object_budget,
        };
        create_budget(Some(Arc::new(create_budget(None))))
    }

    /// Fails at once if `byte_count` is not free.
    pub async fn try_reserve(&self, byte_count: usize) -> Result<MemoryReservation> {
        let reservation = self.create_reservation(None);
        reservation.reserve_with_timeout(byte_count, Duration::ZERO).await.map(|()| reservation)
    }

    /// Returns an empty reservation.
    pub(super) fn create_reservation(&self, household: Option<&str>) -> MemoryReservation {
        let max_bytes = self.max_bytes / household.map_or(1, |_| SHARE_DIVISOR);
        let share = household.map(|household| {
            let mut shares = self.household_shares.lock().expect("no holder panics");
            if shares.len() == shares.capacity() {
                shares.retain(|_, share| share.strong_count() > 0);
            }
            let entry = shares.entry(household.to_ascii_lowercase()).or_default();
            let share = entry.upgrade().unwrap_or_else(|| build_semaphore(max_bytes));
            *entry = Arc::downgrade(&share);
            share
        });
        let semaphores = share.into_iter().chain([self.permits.clone()]).collect();
        MemoryReservation { semaphores, max_bytes, ..MemoryReservation::default() }
    }
}

fn build_semaphore(byte_count: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(byte_count.div_ceil(PERMIT_BYTES)))
}

/// Clones share the reservation, which ends with the last of them. The default has no limit.
#[derive(Clone, Default)]
pub struct MemoryReservation {
    /// The household's share is first, so that the requests that wait for it delay no other household.
    semaphores: Vec<Arc<Semaphore>>,
    max_bytes: usize,
    permits: Arc<Mutex<Vec<OwnedSemaphorePermit>>>,
    /// In [`MemoryBudget::object_budget`]. It ends when this one shrinks.
    pub(super) object_reservation: Option<Box<Self>>,
}

impl MemoryReservation {
    /// Returns the reservation that [`limit_memory`](super::limit_memory) has given a request.
    pub fn from_extensions(extensions: &Extensions) -> Self {
        extensions.get().cloned().unwrap_or_default()
    }

    /// Releases what is reserved, and then waits for `byte_count`.
    pub async fn reserve_bytes(&self, byte_count: usize) -> Result<()> {
        self.reserve_with_timeout(byte_count, RESERVATION_TIMEOUT).await
    }

    async fn reserve_with_timeout(&self, byte_count: usize, duration: Duration) -> Result<()> {
        self.lock_permits().clear();
        let acquire_permits = async {
            let mut permits = Vec::new();
            for semaphore in &self.semaphores {
                permits.push(semaphore.clone().acquire_many_owned(self.count_permits(byte_count)).await.ok()?);
            }
            Some(permits)
        };
        let permits = timeout(duration, acquire_permits).await.ok().flatten().ok_or_else(|| self.build_refusal())?;
        *self.lock_permits() = permits;
        Ok(())
    }

    pub fn shrink_to(&self, byte_count: usize) {
        self.object_reservation.iter().for_each(|reservation| reservation.shrink_to(0));
        for permit in self.lock_permits().iter_mut() {
            drop(permit.split(permit.num_permits().saturating_sub(self.count_permits(byte_count) as usize)));
        }
    }

    /// Reserves `byte_count` in total, without waiting. A failure leaves the reservation as it was.
    pub(super) fn try_resize(&self, byte_count: usize) -> Result<()> {
        self.shrink_to(byte_count);
        let mut permits = self.lock_permits();
        let missing_count =
            self.count_permits(byte_count) - permits.first().map_or(0, |permit| permit.num_permits() as u32);
        let added = self.semaphores.iter().map(|semaphore| semaphore.clone().try_acquire_many_owned(missing_count));
        let added = added.collect::<std::result::Result<Vec<_>, _>>().map_err(|_| self.build_refusal())?;
        for (index, added) in added.into_iter().enumerate() {
            match permits.get_mut(index) {
                Some(permit) => permit.merge(added),
                None => permits.push(added),
            }
        }
        Ok(())
    }

    fn build_refusal(&self) -> Error {
        let message = format!("requests use all {} bytes of the memory budget; this one did not run", self.max_bytes);
        Error::new(ErrorCode::Unavailable, message)
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        byte_count.min(self.max_bytes).div_ceil(PERMIT_BYTES).try_into().unwrap_or(u32::MAX)
    }

    fn lock_permits(&self) -> MutexGuard<'_, Vec<OwnedSemaphorePermit>> {
        self.permits.lock().expect("no holder panics")
    }
}
