//! Bounds the large frames that a node has in memory. A frame's length is reserved before its body is read.
//!
//! Waiting frames are served by weighted fair queueing, so households get equal bytes and a small frame overtakes large
//! ones. A whole frame is freed by its round, whatever its device does. Any other reservation may last indefinitely, so
//! while frames wait, those older than [`REVOCATION_DELAY`] may keep only half of the budget. The largest are revoked,
//! and their devices resume them in a later session.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::task::AtomicWaker;
use homestate_core::HouseholdId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Long enough for several previews, so that each attempt of a slow upload makes progress.
const REVOCATION_DELAY: Duration = Duration::from_secs(5);
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);

/// The state that a connection shares with its reservations.
#[derive(Default)]
pub(crate) struct ReservationOwner {
    /// Woken by a grant or a revocation.
    pub waker: AtomicWaker,
    /// The connection must close, and drop its frames.
    pub is_revoked: AtomicBool,
    /// No round takes the session's frames, so even whole ones can be revoked.
    pub is_awaiting_archive: AtomicBool,
}

struct Frame {
    owner: Arc<ReservationOwner>,
    household: HouseholdId,
    byte_count: usize,
}

struct Grant {
    frame: Frame,
    time: Instant,
    is_queued_for_round: bool,
}

#[derive(Default)]
struct State {
    last_id: u64,
    granted_bytes: usize,
    grants: FxHashMap<u64, Grant>,
    /// By virtual finish time and id.
    waiters: BTreeMap<(u64, u64), Frame>,
    /// The bytes that each waiter would have been granted so far, if all were served at once.
    virtual_time: u64,
    last_scan_time: Option<Instant>,
}

pub(crate) struct UploadBudget {
    max_bytes: usize,
    has_waiters: AtomicBool,
    state: Mutex<State>,
}

/// A frame's position in the queue, and then its bytes, until it is dropped.
pub(crate) struct UploadReservation {
    budget: Arc<UploadBudget>,
    finish_time: u64,
    id: u64,
}

impl UploadBudget {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, has_waiters: AtomicBool::default(), state: Mutex::default() })
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    pub fn has_waiters(&self) -> bool {
        self.has_waiters.load(SeqCst)
    }

    /// A `byte_count` above the budget takes all of it.
    pub fn request_bytes(
        self: &Arc<Self>,
        owner: Arc<ReservationOwner>,
        household: HouseholdId,
        byte_count: usize,
    ) -> UploadReservation {
        let (mut state, byte_count) = (self.state.lock(), byte_count.min(self.max_bytes));
        let predecessor = state.waiters.iter().rfind(|(_, frame)| frame.household == household);
        let finish_time = predecessor.map_or(0, |((time, _), _)| *time).max(state.virtual_time) + byte_count as u64;
        state.last_id += 1;
        let id = state.last_id;
        state.waiters.insert((finish_time, id), Frame { owner, household, byte_count });
        self.grant_waiters(&mut state, Some(id));
        UploadReservation { budget: self.clone(), finish_time, id }
    }

    /// Makes room for the first waiter. Each waiter calls it periodically.
    pub fn revoke_overdue_grants(&self) {
        let (mut state, max_bytes) = (self.state.lock(), self.max_bytes);
        if state.last_scan_time.is_some_and(|time| time.elapsed() < MIN_SCAN_INTERVAL) {
            return;
        }
        state.last_scan_time = Some(Instant::now());
        let Some(first) = state.waiters.values().next() else { return };
        let is_overdue = |grant: &&Grant| {
            (!grant.is_queued_for_round || grant.frame.owner.is_awaiting_archive.load(SeqCst))
                && grant.time.elapsed() >= REVOCATION_DELAY
        };
        let mut overdue: Vec<_> = state.grants.values().filter(is_overdue).collect();
        overdue.sort_unstable_by_key(|grant| (grant.frame.byte_count, grant.time));
        let mut overdue_bytes = 0;
        for Grant { frame, .. } in overdue {
            overdue_bytes += frame.byte_count;
            if overdue_bytes > (max_bytes / 2).min(max_bytes - first.byte_count) {
                frame.owner.is_revoked.store(true, SeqCst);
                frame.owner.waker.wake();
            }
        }
    }

    /// Wakes the owner of each granted frame but `caller_id`.
    fn grant_waiters(&self, state: &mut State, caller_id: Option<u64>) {
        while let Some(first) = state.waiters.first_entry()
            && state.granted_bytes + first.get().byte_count <= self.max_bytes
        {
            let ((_, id), frame) = first.remove_entry();
            state.granted_bytes += frame.byte_count;
            state.virtual_time += frame.byte_count.div_ceil(state.waiters.len() + 1) as u64;
            if Some(id) != caller_id {
                frame.owner.waker.wake();
            }
            state.grants.insert(id, Grant { frame, time: Instant::now(), is_queued_for_round: false });
        }
        self.has_waiters.store(!state.waiters.is_empty(), SeqCst);
    }
}

impl UploadReservation {
    pub fn is_granted(&self) -> bool {
        self.budget.state.lock().grants.contains_key(&self.id)
    }

    /// Records that the frame is whole, and waits only for its household's next rounds.
    pub fn mark_queued_for_round(&self) {
        self.budget.state.lock().grants.entry(self.id).and_modify(|grant| grant.is_queued_for_round = true);
    }
}

impl Drop for UploadReservation {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        match state.grants.remove(&self.id) {
            Some(grant) => state.granted_bytes -= grant.frame.byte_count,
            None => drop(state.waiters.remove(&(self.finish_time, self.id))),
        }
        self.budget.grant_waiters(&mut state, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request_bytes(
        budget: &Arc<UploadBudget>,
        shard: u8,
        byte_count: usize,
    ) -> (UploadReservation, Arc<ReservationOwner>) {
        let (owner, household) =
            (Arc::<ReservationOwner>::default(), HouseholdId { shard: shard.into(), ..HouseholdId::default() });
        (budget.request_bytes(owner.clone(), household, byte_count), owner)
    }

    #[test]
    fn frame_waits_for_one_frame_of_a_household_with_many() {
        let budget = UploadBudget::new(100);
        let mut flood: Vec<_> = (0..50).map(|_| request_bytes(&budget, 1, 1_000)).collect();
        let (other, _) = request_bytes(&budget, 2, 100);
        assert!(flood.remove(0).0.is_granted());
        assert!(!other.is_granted());
        assert!(flood.remove(0).0.is_granted());
        assert!(other.is_granted());
    }

    #[test]
    fn small_frames_do_not_starve_a_large_one() {
        let budget = UploadBudget::new(100);
        let mut small = vec![request_bytes(&budget, 1, 10)];
        let (large, _) = request_bytes(&budget, 2, 100);
        for _ in 0..25 {
            small.push(request_bytes(&budget, 1, 10));
            small.remove(0);
        }
        assert!(large.is_granted());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_largest_overdue_frames_that_no_round_frees_are_revoked() {
        let budget = UploadBudget::new(100);
        let holders = [10, 20, 30, 40].map(|byte_count| request_bytes(&budget, 1, byte_count));
        holders[3].0.mark_queued_for_round();
        let _waiter = request_bytes(&budget, 2, 10);
        let revoke_grants = || {
            budget.revoke_overdue_grants();
            holders.each_ref().map(|(_, owner)| owner.is_revoked.load(SeqCst))
        };
        assert_eq!(revoke_grants(), [false; 4]);
        tokio::time::advance(REVOCATION_DELAY).await;
        assert_eq!(revoke_grants(), [false, false, true, false]);
        holders[3].1.is_awaiting_archive.store(true, SeqCst);
        tokio::time::advance(MIN_SCAN_INTERVAL).await;
        assert_eq!(revoke_grants(), [false, false, true, true]);
    }
}
