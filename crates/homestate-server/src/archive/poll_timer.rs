//! Decides when a location that is polled for a replacement marker counts as silent, and so blocks nothing.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::{LEASE_DURATION, LeaseExpiry};

pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A location is silent after this many intervals without a prompt answer. A restore's ping finds a running cluster.
const LATE_INTERVAL_COUNT: u32 = 3;
/// The same after a start or a pause of the node, which may have missed a ping. It exceeds the timeout of a restore's
/// first request.
const INITIAL_LATE_INTERVAL_COUNT: u32 = 10;

pub(super) struct PollTimer {
    /// The location is silent while this is 0.
    remaining_interval_count: u32,
    /// Renewed in every interval, so it passes only in a pause of the node.
    heartbeat: LeaseExpiry,
}

impl PollTimer {
    /// `was_archive`: the node has been answering pings at the location, as that of its archive.
    pub fn new(was_archive: bool) -> Self {
        let remaining_interval_count = if was_archive { LATE_INTERVAL_COUNT } else { INITIAL_LATE_INTERVAL_COUNT };
        Self { remaining_interval_count, heartbeat: LeaseExpiry::compute_from_now(LEASE_DURATION) }
    }

    /// Returns the result of `read` and the lease that it grants. Meanwhile it calls `extend_lease` in each interval in
    /// which the location is silent. It never drops `read`, so a directory that hangs blocks one thread.
    pub async fn run_poll<T>(
        &mut self,
        read: impl Future<Output = T>,
        extend_lease: impl Fn(LeaseExpiry),
    ) -> (T, LeaseExpiry) {
        self.detect_pause();
        let (started_at, expiry, mut was_paused) = (Instant::now(), self.heartbeat, false);
        let mut read = std::pin::pin!(read);
        let result = loop {
            let result = timeout(POLL_INTERVAL, &mut read).await;
            was_paused |= self.detect_pause();
            match result {
                Ok(result) => break result,
                Err(_) => self.remaining_interval_count = self.remaining_interval_count.saturating_sub(1),
            }
            if self.remaining_interval_count == 0 {
                extend_lease(self.heartbeat);
            }
        };
        if !was_paused {
            self.remaining_interval_count = match started_at.elapsed() < POLL_INTERVAL {
                true => LATE_INTERVAL_COUNT,
                false => self.remaining_interval_count.min(LATE_INTERVAL_COUNT),
            };
        }
        (result, if self.remaining_interval_count == 0 { self.heartbeat } else { expiry })
    }

    /// Renews the heartbeat, and reports whether it had passed.
    fn detect_pause(&mut self) -> bool {
        let was_paused =
            std::mem::replace(&mut self.heartbeat, LeaseExpiry::compute_from_now(LEASE_DURATION)).has_passed();
        if was_paused {
            self.remaining_interval_count = INITIAL_LATE_INTERVAL_COUNT;
        }
        was_paused
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    async fn is_silent_during_read(timer: &mut PollTimer, latency_ms: u64) -> bool {
        let is_silent = Cell::new(false);
        timer.run_poll(sleep(Duration::from_millis(latency_ms)), |_| is_silent.set(true)).await;
        is_silent.get()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_location_is_read_after_a_start_and_after_a_pause() {
        let mut timer = PollTimer::new(false);
        for _ in 0..2 {
            assert!(!is_silent_during_read(&mut timer, 8_500).await);
            assert!(is_silent_during_read(&mut timer, 8_500).await);
            sleep(LEASE_DURATION).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn location_without_an_answer_becomes_silent() {
        assert!(is_silent_during_read(&mut PollTimer::new(false), 10_500).await);
        assert!(is_silent_during_read(&mut PollTimer::new(true), 3_500).await);
    }
}
