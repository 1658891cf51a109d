//! The device connections of a node, and their eviction at `admission.max_connection_count`.
//!
//! At the limit a new connection evicts the one that has been idle longest. The evicted device returns when it has
//! something to send, or after a delay, so the devices take turns. If no connection is idle, one that has had its turn is
//! evicted, and otherwise the new one is refused.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{MaybeDone, maybe_done},
};
use homestate_core::wire::KEEPALIVE_INTERVAL_MS;
use indexmap::IndexMap;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::Instant,
};

use crate::admin::ConnectionStatus;

/// Longer than the interval of the keepalives of a session that waits for the node.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(KEEPALIVE_INTERVAL_MS * 3 / 2);
/// A connection of this age can be evicted even if it is busy. Its transfers resume in the next session.
const TURN_DURATION: Duration = Duration::from_secs(30);
/// The number of random connections among which one is chosen, so that an eviction takes constant time.
const SAMPLE_COUNT: usize = 32;
/// This fraction (1/n) of the slots is not lent, so that the handshakes in progress evict nothing.
const UNLENT_DIVISOR: usize = 16;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// [`ConnectionStatus::is_at_limit`] holds for this long after a warning.
const LIMIT_REPORT_DURATION: Duration = Duration::from_secs(60);

struct Entry {
    admission_time: Instant,
    activity: Arc<Activity>,
    /// Passes the new connection's handshake permit, which then accounts for the descriptor that is being closed.
    eviction: oneshot::Sender<OwnedSemaphorePermit>,
}

/// The milliseconds from a connection's admission until it counts as idle.
type Activity = AtomicU64;

impl Entry {
    fn get_idle_time(&self) -> Instant {
        self.admission_time + Duration::from_millis(self.activity.load(Relaxed))
    }
}

#[derive(Default)]
struct State {
    /// At most `max_count` entries.
    entries: IndexMap<u64, Entry, rustc_hash::FxBuildHasher>,
    last_id: u64,
    evicted_count: u64,
    refused_count: u64,
    warning_time: Option<Instant>,
}

impl State {
    fn select_evicted_index(&self, now: Instant) -> Option<usize> {
        let entry_count = self.entries.len();
        let sample = rand::seq::index::sample(&mut rand::rng(), entry_count, SAMPLE_COUNT.min(entry_count));
        let find_earliest = |get_time: fn(&Entry) -> Instant| {
            let times = sample.iter().map(|index| (get_time(&self.entries[index]), index));
            times.min().filter(|(time, _)| *time <= now).map(|(_, index)| index)
        };
        find_earliest(Entry::get_idle_time).or_else(|| find_earliest(|entry| entry.admission_time + TURN_DURATION))
    }
}

pub(crate) struct ConnectionTable {
    max_count: usize,
    state: Mutex<State>,
}

impl ConnectionTable {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self { max_count, state: Mutex::default() })
    }

    /// Returns `handshake_permit` if the table is full and no connection can be evicted.
    pub fn admit_connection(
        self: &Arc<Self>,
        handshake_permit: OwnedSemaphorePermit,
    ) -> Result<Slot, OwnedSemaphorePermit> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.entries.len() == self.max_count {
            let evicted = state.select_evicted_index(now).and_then(|index| state.entries.swap_remove_index(index));
            *(if evicted.is_some() { &mut state.evicted_count } else { &mut state.refused_count }) += 1;
            self.warn_of_limit(&mut state, now);
            let Some((_, evicted)) = evicted else { return Err(handshake_permit) };
            let _ = evicted.eviction.send(handshake_permit);
        }
        Ok(self.insert_entry(&mut state, now, MIN_IDLE_DURATION))
    }

    /// Returns a slot for a connection that waits for its handshake, unless the table is nearly full. It counts as idle.
    pub fn lend_slot(self: &Arc<Self>) -> Option<Slot> {
        let mut state = self.state.lock();
        let has_room = state.entries.len() < self.max_count - self.max_count.div_ceil(UNLENT_DIVISOR);
        has_room.then(|| self.insert_entry(&mut state, Instant::now(), Duration::ZERO))
    }

    fn insert_entry(self: &Arc<Self>, state: &mut State, now: Instant, active_duration: Duration) -> Slot {
        state.last_id += 1;
        let (id, (sender, receiver)) = (state.last_id, oneshot::channel());
        let activity = Arc::new(Activity::new(active_duration.as_millis() as u64));
        state.entries.insert(id, Entry { admission_time: now, activity: activity.clone(), eviction: sender });
        Slot { table: self.clone(), id, admission_time: now, activity, eviction: maybe_done(receiver) }
    }

    fn warn_of_limit(&self, state: &mut State, now: Instant) {
        if state.warning_time.is_none_or(|time| now >= time + WARNING_INTERVAL) {
            state.warning_time = Some(now);
            tracing::warn!(
                max_connection_count = self.max_count,
                evicted_count = state.evicted_count,
                refused_count = state.refused_count,
                "the node is at its connection limit, so devices take turns; add nodes, or raise \
                 admission.max_connection_count and the descriptor limit"
            );
        }
    }

    pub fn get_status(&self) -> ConnectionStatus {
        let state = self.state.lock();
        ConnectionStatus {
            count: state.entries.len(),
            max_count: self.max_count,
            evicted_count: state.evicted_count,
            refused_count: state.refused_count,
            is_at_limit: state.warning_time.is_some_and(|time| time.elapsed() < LIMIT_REPORT_DURATION),
        }
    }
}

/// A connection's entry in the table, which is removed when this is dropped.
pub(crate) struct Slot {
    table: Arc<ConnectionTable>,
    id: u64,
    admission_time: Instant,
    activity: Arc<Activity>,
    eviction: MaybeDone<oneshot::Receiver<OwnedSemaphorePermit>>,
}

impl Slot {
    pub fn record_activity(&self) {
        self.activity.store((self.admission_time.elapsed() + MIN_IDLE_DURATION).as_millis() as u64, Relaxed);
    }

    /// Makes the connection count as idle since its admission.
    pub fn record_closing(&self) {
        self.activity.store(0, Relaxed);
    }

    /// Stays ready once the connection has been evicted.
    pub fn poll_eviction(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.eviction.poll_unpin(context)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.state.lock().entries.swap_remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::{sync::Semaphore, time::advance};

    use super::*;

    fn admit_connection(table: &Arc<ConnectionTable>, handshakes: &Arc<Semaphore>) -> Option<Slot> {
        table.admit_connection(handshakes.clone().try_acquire_owned().unwrap()).ok()
    }

    fn list_evictions(slots: &mut [Slot]) -> Vec<bool> {
        slots.iter_mut().map(|slot| slot.poll_eviction(&mut Context::from_waker(Waker::noop())).is_ready()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_idle_connection_is_evicted_and_holds_the_permit_until_it_is_closed() {
        let (table, handshakes) = (ConnectionTable::new(3), Arc::new(Semaphore::new(2)));
        let mut slots = [(); 3].map(|()| admit_connection(&table, &handshakes).unwrap());
        assert!(admit_connection(&table, &handshakes).is_none());
        for index in [2, 0] {
            advance(Duration::from_millis(10)).await;
            slots[index].record_activity();
        }
        advance(MIN_IDLE_DURATION).await;
        let _admitted = admit_connection(&table, &handshakes).unwrap();
        assert_eq!((list_evictions(&mut slots), handshakes.available_permits()), (vec![false, true, false], 1));
        drop(slots);
        let expected =
            ConnectionStatus { count: 1, max_count: 3, evicted_count: 1, refused_count: 1, is_at_limit: true };
        assert_eq!((table.get_status(), handshakes.available_permits()), (expected, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_connection_is_evicted_only_after_its_turn() {
        let (table, handshakes) = (ConnectionTable::new(1), Arc::new(Semaphore::new(1)));
        let mut slots = [admit_connection(&table, &handshakes).unwrap()];
        for expected_eviction in [false, true] {
            advance(TURN_DURATION / 2).await;
            slots[0].record_activity();
            assert_eq!(admit_connection(&table, &handshakes).is_some(), expected_eviction);
            assert_eq!(list_evictions(&mut slots), [expected_eviction]);
        }
    }
}
