//! Admission control for TLS handshakes and bulk work.
//!
//! An online device's gate requests and live writes never wait here. Any other step takes a [`Permit`] and then
//! yields, so the executor's queues hold at most one such step per permit, and a gate request waits
//! only for the step that is running. A household waits for one permit at a time and queues again after each
//! step, so households share the capacity equally, whatever their backlog.
//!
//! As more households wait, new handshakes get a smaller share, so that the excess load waits before TLS, where it
//! costs almost nothing. An urgent handshake keeps its share. If too many wait even so, or too many bulk bytes are in memory, the node is overloaded and
//! refuses new sessions that need bulk work.
//!
//! Only complete uploads, which a commit frees, stop the reading of large frames. What waits for a slow link or for the
//! archive gets a share of the byte limit, so that it cannot overload the node.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use homestate_core::wire::CloseReason;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::config::AdmissionConfig;

/// One grant in this many serves the classes in reverse order.
const REVERSE_GRANT_INTERVAL: u64 = 4;
/// A class that has waited for this many grants goes first, so that none starves between two busy ones.
const MAX_SKIPPED_GRANT_COUNT: u64 = 64;
/// From a quarter of `max_bulk_waiter_count` on, one grant in this many starts a handshake. A reconnect takes about
/// that many grants.
const BUSY_HANDSHAKE_INTERVAL: u64 = 8;
/// The same from half of it on, so that the waiters become fewer before a session is refused after its handshake.
const OVERLOAD_HANDSHAKE_INTERVAL: u64 = 32;
/// An evicted device that has nothing to send waits this many times `retry_after_ms`, since its return evicts another.
const EVICTION_DELAY_FACTOR: u64 = 5;
const MIN_DELAYED_HANDSHAKES: usize = 16;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    HandshakeEnd,
    /// The start of the handshake of an online device that has lost its node. Its session adds no bulk work.
    UrgentHandshake,
    HandshakeStart,
    /// The start of a handshake that nothing waits for.
    BackgroundHandshake,
    SmallCatchUp,
    /// Held actions wait for it.
    Upload,
    Download,
}

impl Class {
    /// Whether its share of the grants falls as more households wait.
    fn is_throttled(self) -> bool {
        matches!(self, Self::HandshakeStart | Self::BackgroundHandshake)
    }
}

const HANDSHAKE_START_CLASSES: [Class; 3] = [Class::BackgroundHandshake, Class::HandshakeStart, Class::UrgentHandshake];

const CLASSES: [Class; 7] = [
    Class::HandshakeEnd,
    Class::UrgentHandshake,
    Class::HandshakeStart,
    Class::BackgroundHandshake,
    Class::SmallCatchUp,
    Class::Upload,
    Class::Download,
];

#[derive(Default)]
struct State {
    free_permit_count: usize,
    /// Received and not yet committed, or encoded and not yet accepted by a socket.
    byte_count: usize,
    /// The part of `byte_count` that is complete uploads.
    upload_byte_count: usize,
    waiters: [VecDeque<oneshot::Sender<Permit>>; CLASSES.len()],
    grant_count: u64,
    /// By class: `grant_count` when it was last served, or began to wait.
    wait_start_counts: [u64; CLASSES.len()],
}

impl State {
    fn count_waiting_handshakes(&self) -> usize {
        HANDSHAKE_START_CLASSES.iter().map(|class| self.waiters[*class as usize].len()).sum()
    }

    fn count_waiting_households(&self) -> usize {
        self.waiters[Class::SmallCatchUp as usize..].iter().map(VecDeque::len).sum()
    }
}

pub struct Admission {
    config: AdmissionConfig,
    state: Mutex<State>,
    /// Follows `upload_byte_count`, so that a read of a socket takes no lock.
    has_upload_room: AtomicBool,
    /// Follows `byte_count` in the same way.
    is_memory_scarce: AtomicBool,
    /// The time that all bulk steps, and all steps of handshakes, have waited for their permits.
    wait_times_us: [AtomicU64; 2],
}

/// The right to run one step.
pub struct Permit(Arc<Admission>);

/// Counts bytes against the node's limit until it is dropped.
pub struct Charge {
    admission: Arc<Admission>,
    byte_count: usize,
    is_upload: bool,
}

impl Charge {
    pub fn resize(&mut self, byte_count: usize) {
        self.resize_within(byte_count, usize::MAX);
    }

    /// For a buffer that waits for a slow link. Returns false, and changes nothing, if the node would then have less
    /// than a quarter of its limit free.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        self.resize_within(byte_count, self.admission.config.max_bulk_bytes / 4 * 3)
    }

    pub fn get_admission(&self) -> &Arc<Admission> {
        &self.admission
    }

    fn resize_within(&mut self, byte_count: usize, max_total_bytes: usize) -> bool {
        let previous_bytes = self.byte_count;
        if byte_count == previous_bytes {
            return true;
        }
        let mut state = self.admission.state.lock();
        let total_bytes = state.byte_count - previous_bytes + byte_count;
        if total_bytes > max_total_bytes {
            return false;
        }
        (state.byte_count, self.byte_count) = (total_bytes, byte_count);
        self.admission.is_memory_scarce.store(total_bytes >= self.admission.config.max_bulk_bytes / 2, Relaxed);
        if self.is_upload {
            state.upload_byte_count = state.upload_byte_count - previous_bytes + byte_count;
            let has_room = state.upload_byte_count < self.admission.config.max_bulk_bytes;
            self.admission.has_upload_room.store(has_room, Relaxed);
        }
        self.admission.grant_permits(state);
        true
    }
}

impl Admission {
    pub fn new(config: AdmissionConfig, permit_count: usize) -> Arc<Self> {
        let state = Mutex::new(State { free_permit_count: permit_count, ..State::default() });
        Arc::new(Self {
            config,
            state,
            has_upload_room: AtomicBool::new(true),
            is_memory_scarce: AtomicBool::new(false),
            wait_times_us: Default::default(),
        })
    }

    /// Queues at once. Each class is served in the order of arrival.
    pub fn acquire_permit(self: &Arc<Self>, class: Class) -> impl Future<Output = Option<Permit>> + use<> {
        let (receiver, start_time) = (self.enqueue(class), Instant::now());
        async move {
            let permit = receiver.await.ok()?;
            // Without this, a permit would be held only while a thread runs the step, so one would
            // always be free and every step would go straight into the executor's queue.
            homestate_executor::yield_before_bulk_step().await;
            let wait_time_us = &permit.0.wait_times_us[usize::from(class < Class::SmallCatchUp)];
            wait_time_us.fetch_add(start_time.elapsed().as_micros() as u64, Relaxed);
            Some(permit)
        }
    }

    fn enqueue(self: &Arc<Self>, class: Class) -> oneshot::Receiver<Permit> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if state.waiters[class as usize].is_empty() {
            state.wait_start_counts[class as usize] = state.grant_count;
        }
        state.waiters[class as usize].push_back(sender);
        self.grant_permits(state);
        receiver
    }

    /// Always succeeds. Past the limit, no download gets a permit.
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Charge {
        let mut charge = Charge { admission: self.clone(), byte_count: 0, is_upload: false };
        charge.resize(byte_count);
        charge
    }

    /// As [`Self::charge_bytes`], for an upload that is complete and not yet committed.
    pub fn charge_upload(self: &Arc<Self>, byte_count: usize) -> Charge {
        let mut charge = Charge { admission: self.clone(), byte_count: 0, is_upload: true };
        charge.resize(byte_count);
        charge
    }

    /// Reports whether a session may read a large frame.
    pub fn has_upload_room(&self) -> bool {
        self.has_upload_room.load(Relaxed)
    }

    /// Reports whether half of the byte limit is in use.
    pub fn is_memory_scarce(&self) -> bool {
        self.is_memory_scarce.load(Relaxed)
    }

    /// Reports whether the bytes in use exceed the limit by `margin_bytes`.
    pub fn exceeds_byte_limit(&self, margin_bytes: usize) -> bool {
        self.get_byte_count() >= self.config.max_bulk_bytes.saturating_add(margin_bytes)
    }

    /// Reports whether a new session that needs bulk work should be refused. Its `own_bytes` are not counted, because it
    /// would bring them again at every attempt.
    pub fn is_overloaded(&self, own_bytes: usize) -> bool {
        let state = self.state.lock();
        state.count_waiting_households() >= self.config.max_bulk_waiter_count
            || state.byte_count.saturating_sub(own_bytes) >= self.config.max_bulk_bytes
    }

    /// Reports whether a new handshake may wait so long that its device would take the node for silent.
    pub fn is_handshake_delayed(&self) -> bool {
        self.state.lock().count_waiting_handshakes() >= MIN_DELAYED_HANDSHAKES
    }

    /// Returns a delay that is uniform between half and one and a half times the configured mean.
    pub fn draw_retry_after_ms(&self) -> u64 {
        self.config.retry_after_ms / 2 + rand::random_range(0..=self.config.retry_after_ms)
    }

    pub fn draw_eviction_reason(&self) -> CloseReason {
        CloseReason::Evicted { retry_after_ms: EVICTION_DELAY_FACTOR * self.draw_retry_after_ms() }
    }

    pub fn get_grant_count(&self) -> u64 {
        self.state.lock().grant_count
    }

    pub fn get_waiter_count(&self) -> usize {
        self.state.lock().count_waiting_households()
    }

    /// Returns the time that all bulk steps, and all steps of handshakes, have waited for their permits.
    pub fn get_wait_times_s(&self) -> [f64; 2] {
        self.wait_times_us.each_ref().map(|time_us| time_us.load(Relaxed) as f64 / 1e6)
    }

    pub fn get_upload_byte_count(&self) -> usize {
        self.state.lock().upload_byte_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().byte_count
    }

    fn exceeds_limits(&self, state: &State) -> bool {
        state.count_waiting_households() >= self.config.max_bulk_waiter_count
            || state.byte_count >= self.config.max_bulk_bytes
    }

    /// Returns how many grants there are for each that prefers the start of a handshake.
    fn get_handshake_interval(&self, state: &State) -> u64 {
        let (waiter_count, limit) = (state.count_waiting_households(), self.config.max_bulk_waiter_count);
        if 2 * waiter_count >= limit {
            OVERLOAD_HANDSHAKE_INTERVAL
        } else if 4 * waiter_count >= limit || self.exceeds_limits(state) {
            BUSY_HANDSHAKE_INTERVAL
        } else {
            1
        }
    }

    fn select_class(&self, state: &State) -> Option<Class> {
        let mut classes = CLASSES;
        if state.grant_count % REVERSE_GRANT_INTERVAL == REVERSE_GRANT_INTERVAL - 1 {
            classes.reverse();
        }
        if !state.grant_count.is_multiple_of(self.get_handshake_interval(state)) {
            classes.sort_by_key(|class| class.is_throttled());
        }
        let is_overdue =
            |class: &Class| state.grant_count - state.wait_start_counts[*class as usize] >= MAX_SKIPPED_GRANT_COUNT;
        classes.sort_by_key(|class| !is_overdue(class));
        // An upload is already in memory, and running it is what frees its bytes.
        let adds_bytes = |class| matches!(class, Class::SmallCatchUp | Class::Download);
        // Even a reversed grant serves a foreground handshake first.
        let has_foreground_handshake = !state.waiters[Class::HandshakeStart as usize].is_empty();
        let has_room = state.byte_count < self.config.max_bulk_bytes;
        classes
            .into_iter()
            .filter(|class| *class != Class::BackgroundHandshake || !has_foreground_handshake || is_overdue(class))
            .find(|class| !state.waiters[*class as usize].is_empty() && (has_room || !adds_bytes(*class)))
    }

    fn grant_permits(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        while state.free_permit_count > 0
            && let Some(class) = self.select_class(&state)
        {
            let waiter = state.waiters[class as usize].pop_front();
            if let Some(waiter) = waiter.filter(|waiter| !waiter.is_closed()) {
                state.free_permit_count -= 1;
                state.grant_count += 1;
                state.wait_start_counts[class as usize] = state.grant_count;
                // A permit that is not delivered is dropped, which takes the lock.
                MutexGuard::unlocked(&mut state, || drop(waiter.send(Permit(self.clone()))));
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.free_permit_count += 1;
        self.0.grant_permits(state);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::{Class::*, *};

    fn build_admission(max_bulk_waiter_count: usize) -> Arc<Admission> {
        Admission::new(AdmissionConfig { max_bulk_bytes: 100, max_bulk_waiter_count, ..AdmissionConfig::default() }, 1)
    }

    /// Queues `classes` behind one holder, and returns the indexes of those served, in order.
    fn list_grants(admission: &Arc<Admission>, classes: &[Class]) -> Vec<usize> {
        let holder = admission.enqueue(Download);
        let mut waiters: Vec<_> = classes.iter().map(|class| admission.enqueue(*class)).collect();
        drop(holder);
        std::iter::from_fn(|| waiters.iter_mut().position(|waiter| waiter.try_recv().is_ok())).collect()
    }

    #[test]
    fn permits_follow_class_priority_without_starving_downloads() {
        let classes = [Download, Upload, SmallCatchUp, SmallCatchUp, HandshakeStart, HandshakeEnd];
        assert_eq!(list_grants(&build_admission(100), &classes), [5, 4, 0, 2, 3, 1]);
    }

    #[test]
    fn background_handshakes_wait_for_foreground_ones() {
        let classes = [BackgroundHandshake, HandshakeStart, HandshakeStart, HandshakeStart];
        assert_eq!(list_grants(&build_admission(100), &classes), [1, 2, 3, 0]);
    }

    #[test]
    fn urgent_handshakes_overtake_a_storm_and_starve_no_download() {
        let classes = [vec![HandshakeStart; 200], vec![Download; 200], vec![UrgentHandshake; 30]].concat();
        let grants = list_grants(&build_admission(100), &classes);
        let count_grants =
            |indexes: std::ops::Range<usize>| grants[..40].iter().filter(|index| indexes.contains(index)).count();
        assert_eq!([200..400, 400..430].map(count_grants), [10, 30]);
    }

    #[test]
    fn urgent_handshakes_and_downloads_starve_no_other_class() {
        for limit in [100, 10_000] {
            let others = vec![HandshakeStart, SmallCatchUp, Upload];
            let classes = [others, vec![Download; 200], vec![UrgentHandshake; 200]].concat();
            let grants = list_grants(&build_admission(limit), &classes);
            assert_eq!(grants[..100].iter().filter(|index| **index < 3).count(), 3, "limit {limit}: {grants:?}");
        }
    }

    #[test]
    fn the_share_of_new_handshakes_falls_before_sessions_are_refused() {
        let classes = [vec![HandshakeStart; 64], vec![Download; 200]].concat();
        let count_handshakes =
            |limit| list_grants(&build_admission(limit), &classes)[..64].iter().filter(|index| **index < 64).count();
        assert_eq!([1000, 500, 250, 1].map(count_handshakes), [48, 8, 2, 2]);
    }

    #[test]
    fn long_handshake_queue_is_served_in_order_and_starves_no_background_handshake() {
        let classes = [vec![HandshakeStart; 1000], vec![BackgroundHandshake]].concat();
        let expected = Vec::from_iter((0..64).chain([1000]).chain(64..1000));
        assert_eq!(list_grants(&build_admission(100), &classes), expected);
    }

    #[test]
    fn byte_limit_delays_downloads_and_not_uploads() {
        let admission = build_admission(100);
        let charge = admission.charge_bytes(100);
        assert!(admission.is_overloaded(0));
        let mut download = admission.enqueue(Download);
        assert!(admission.enqueue(Upload).try_recv().is_ok());
        assert!(download.try_recv().is_err());
        drop(charge);
        assert!(download.try_recv().is_ok());
    }

    #[test]
    fn abandoned_waiter_does_not_consume_a_permit() {
        let admission = build_admission(100);
        let holder = admission.enqueue(Upload);
        drop(admission.enqueue(Upload));
        drop(holder);
        assert!(admission.enqueue(Upload).try_recv().is_ok());
    }

    #[tokio::test]
    async fn task_behind_many_bulk_steps_waits_for_few_of_them() {
        let (admission, step_count) = (build_admission(1000), Arc::new(AtomicUsize::new(0)));
        for _ in 0..500 {
            let (admission, step_count) = (admission.clone(), step_count.clone());
            tokio::spawn(async move {
                let _permit = admission.acquire_permit(Download).await;
                step_count.fetch_add(1, Ordering::Relaxed);
            });
        }
        let preceding_step_count = tokio::spawn(async move { step_count.load(Ordering::Relaxed) }).await.unwrap();
        assert!(preceding_step_count <= 1, "{preceding_step_count}");
    }
}
