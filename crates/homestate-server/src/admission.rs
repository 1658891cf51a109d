//! Admission control for bulk work.
//!
//! Gate requests and live writes never wait here. Any larger step of a household first takes a
//! [`Permit`]. Few permits exist, so the runtime's queues stay short and a gate request waits for at
//! most those steps. A household waits for one permit at a time and queues again after each step,
//! so households share the capacity equally, whatever their backlog.
//!
//! Bulk bytes in memory are counted too. Past their limit, downloads wait and new bulk sessions are
//! refused. Consensus separately bounds the bulk bytes ahead of a gate entry.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::config::AdmissionConfig;

/// One grant in this many serves the classes in reverse order, so that none starves.
const REVERSE_GRANT_INTERVAL: u64 = 4;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    SmallCatchUp,
    /// Held actions wait for it.
    Upload,
    Download,
}

#[derive(Default)]
struct State {
    free_permit_count: usize,
    /// Received and not yet committed, or encoded and not yet accepted by a socket.
    byte_count: usize,
    waiters: [VecDeque<oneshot::Sender<Permit>>; 3],
    grant_count: u64,
}

pub struct Admission {
    config: AdmissionConfig,
    state: Mutex<State>,
}

/// The right to run one bulk step.
pub struct Permit(Arc<Admission>);

/// Counts bytes against a limit until it is dropped.
pub struct Charge {
    admission: Arc<Admission>,
    byte_count: usize,
}

impl Admission {
    pub fn new(config: AdmissionConfig, permit_count: usize) -> Arc<Self> {
        Arc::new(Self { config, state: Mutex::new(State { free_permit_count: permit_count, ..State::default() }) })
    }

    /// Returns a permit at once, or a receiver that gets one in turn.
    pub fn request_permit(self: &Arc<Self>, class: Class) -> Result<Permit, oneshot::Receiver<Permit>> {
        let mut state = self.state.lock();
        if state.waiters[class as usize].is_empty() && self.has_capacity(&state, class) {
            state.free_permit_count -= 1;
            return Ok(Permit(self.clone()));
        }
        let (sender, receiver) = oneshot::channel();
        state.waiters[class as usize].push_back(sender);
        Err(receiver)
    }

    /// Always succeeds. Past the limit, no download gets a permit.
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Charge {
        self.state.lock().byte_count += byte_count;
        Charge { admission: self.clone(), byte_count }
    }

    /// Reports whether a new session that needs bulk work should be refused.
    pub fn is_overloaded(&self) -> bool {
        self.get_waiter_count() >= self.config.max_bulk_waiter_count
            || self.get_byte_count() >= self.config.max_bulk_bytes
    }

    /// Returns a delay that is uniform between half and one and a half times the configured mean.
    pub fn draw_retry_after_ms(&self) -> u64 {
        self.config.retry_after_ms / 2 + rand::random_range(0..=self.config.retry_after_ms)
    }

    pub fn get_waiter_count(&self) -> usize {
        self.state.lock().waiters.iter().map(VecDeque::len).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().byte_count
    }

    fn has_capacity(&self, state: &State, class: Class) -> bool {
        // An upload is already in memory, and running it is what frees its bytes.
        state.free_permit_count > 0 && (class == Class::Upload || state.byte_count < self.config.max_bulk_bytes)
    }

    fn grant_permits(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        loop {
            let mut classes = [Class::SmallCatchUp, Class::Upload, Class::Download];
            if state.grant_count % REVERSE_GRANT_INTERVAL == REVERSE_GRANT_INTERVAL - 1 {
                classes.reverse();
            }
            let is_ready =
                |class: &Class| !state.waiters[*class as usize].is_empty() && self.has_capacity(&state, *class);
            let Some(class) = classes.into_iter().find(is_ready) else { return };
            let waiter = state.waiters[class as usize].pop_front().expect("checked above");
            if !waiter.is_closed() {
                state.free_permit_count -= 1;
                state.grant_count += 1;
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
        let mut state = self.admission.state.lock();
        state.byte_count -= self.byte_count;
        self.admission.grant_permits(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_admission() -> Arc<Admission> {
        let config = AdmissionConfig { max_bulk_bytes: 100, max_bulk_waiter_count: 3, ..AdmissionConfig::default() };
        Admission::new(config, 1)
    }

    #[test]
    fn permits_follow_class_priority_without_starving_downloads() {
        let admission = build_admission();
        let mut permit = admission.request_permit(Class::Download).ok();
        let mut classes = vec![Class::Download, Class::Upload];
        classes.extend([Class::SmallCatchUp; 4]);
        let mut waiters: Vec<_> = classes.iter().map(|class| admission.request_permit(*class).err().unwrap()).collect();
        assert!(admission.is_overloaded());
        let mut order = Vec::new();
        for _ in 0..classes.len() {
            drop(permit.take());
            let granted =
                waiters.iter_mut().enumerate().find_map(|(index, waiter)| Some((index, waiter.try_recv().ok()?)));
            let (index, granted_permit) = granted.unwrap();
            order.push(index);
            permit = Some(granted_permit);
        }
        assert_eq!(order, [2, 3, 4, 0, 5, 1]);
        assert!(!admission.is_overloaded());
    }

    #[test]
    fn byte_limit_delays_downloads_and_not_uploads() {
        let admission = build_admission();
        let charge = admission.charge_bytes(100);
        assert!(admission.is_overloaded());
        let mut download = admission.request_permit(Class::Download).err().unwrap();
        assert!(admission.request_permit(Class::Upload).is_ok());
        assert!(download.try_recv().is_err());
        drop(charge);
        assert!(download.try_recv().is_ok());
    }

    #[test]
    fn abandoned_waiter_does_not_consume_a_permit() {
        let admission = build_admission();
        let permit = admission.request_permit(Class::Upload).ok();
        drop(admission.request_permit(Class::Upload));
        drop(permit);
        assert!(admission.request_permit(Class::Upload).is_ok());
    }
}
