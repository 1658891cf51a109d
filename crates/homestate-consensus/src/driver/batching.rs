//! Trades latency for CPU time on a busy node, as interrupt moderation does in a network driver.
//!
//! A WAL sync, a packet and a wakeup each cost many times what a small entry costs. So at a high entry rate the
//! executor handles its inputs in cycles, and sleeps in between without watching its sockets. At a low rate it handles
//! each input at once. See `journal/gate-cost.md`.

use std::time::{Duration, Instant};

/// Below this rate a cycle would collect too few entries to be worth its delay.
const MIN_ENTRIES_PER_SECOND: f64 = 2_000.0;
/// From this rate on a cycle has its maximum length.
const FULL_ENTRIES_PER_SECOND: f64 = 6_000.0;

pub(super) struct BatchTimer {
    max_cycle: Duration,
    /// The entries applied since `sample_start`.
    entry_count: usize,
    sample_start: Instant,
}

impl BatchTimer {
    pub fn new(max_cycle: Duration, now: Instant) -> Self {
        Self { max_cycle, entry_count: 0, sample_start: now }
    }

    pub fn count_entries(&mut self, entry_count: usize) {
        self.entry_count += entry_count;
    }

    /// Returns the cycle's length from the entry rate since the previous call.
    pub fn compute_cycle(&mut self, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.sample_start, now);
        let rate = std::mem::take(&mut self.entry_count) as f64 / elapsed.max(Duration::from_millis(1)).as_secs_f64();
        let share = (rate - MIN_ENTRIES_PER_SECOND) / (FULL_ENTRIES_PER_SECOND - MIN_ENTRIES_PER_SECOND);
        self.max_cycle.mul_f64(share.clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cycle_follows_the_entry_rate() {
        let mut now = Instant::now();
        let mut timer = BatchTimer::new(Duration::from_millis(2), now);
        for (entry_count, expected_us) in [(1_000, 0), (4_000, 1_000), (50_000, 2_000), (0, 0)] {
            now += Duration::from_secs(1);
            timer.count_entries(entry_count);
            assert_eq!(timer.compute_cycle(now).as_micros(), expected_us, "at {entry_count} entries per second");
        }
    }
}
