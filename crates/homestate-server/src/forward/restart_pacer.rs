//! Limits the rate at which a node restarts the sessions of idle devices in the background.
//!
//! An overloaded node can lose all its shards at once. Restarting and relaying all their sessions within a second would
//! overload it further, and delay the few devices that wait for an answer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A restart takes about ten packets, so this is a small part of what a thread can send.
const RESTARTS_PER_THREAD_SECOND: u32 = 500;
/// The restarts of this time are not delayed, which covers the move of one shard.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// Beyond it the rate rises, and not the delay.
const MAX_DELAY: Duration = Duration::from_secs(10);

pub(super) struct RestartPacer {
    interval: Duration,
    /// When the reserved restarts would have ended without a burst.
    end_time: Mutex<Instant>,
}

impl RestartPacer {
    pub fn new(thread_count: usize) -> Self {
        let interval = Duration::from_secs(1) / RESTARTS_PER_THREAD_SECOND / thread_count as u32;
        Self { interval, end_time: Mutex::new(Instant::now()) }
    }

    /// Returns for how long after `now` one more restart waits.
    pub fn reserve_restart(&self, now: Instant) -> Duration {
        let mut end_time = self.end_time.lock();
        let delay = end_time.saturating_duration_since(now + BURST_DURATION);
        if delay >= MAX_DELAY {
            return MAX_DELAY.mul_f64(rand::random());
        }
        *end_time = now.max(*end_time) + self.interval;
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_beyond_a_burst_are_spread_over_a_bounded_time() {
        let (pacer, now) = (RestartPacer::new(2), Instant::now());
        let delays = Vec::from_iter((0..20_000).map(|_| pacer.reserve_restart(now)));
        assert_eq!([1_000, 1_001, 6_000].map(|index| delays[index].as_millis()), [0, 1, 5_000]);
        assert!(delays.iter().all(|delay| *delay <= MAX_DELAY));
        assert_eq!(pacer.reserve_restart(now + MAX_DELAY), Duration::ZERO);
    }
}
