//! Trades latency for CPU time on a busy node, as interrupt moderation does in a network driver.
//!
//! A WAL sync, a packet and a wakeup each cost many times what a small entry costs. So at a high entry rate the Raft
//! thread takes its requests in batches, one per interval. Nothing else waits for the interval, so a commit is delayed
//! only once. At a low rate each request is taken at once.
//!
//! A node also follows its peers, whose appends need a WAL sync too. So a peer's append starts the next batch early,
//! which aligns the nodes without a shared clock, and the batch's WAL write waits briefly for the other peers' appends.
//! See `journal/gate-cost.md`.

use std::time::{Duration, Instant};

/// Below this rate a batch would have too few entries to be worth its delay.
const MIN_ENTRIES_PER_SECOND: f64 = 2_000.0;
/// From this rate on the interval has its maximum length.
const FULL_ENTRIES_PER_SECOND: f64 = 8_000.0;
/// The ratio of the interval to the delay of a batch's WAL write.
const WRITE_DELAY_DIVISOR: u32 = 8;

pub(super) struct BatchTimer {
    max_interval: Duration,
    interval: Duration,
    last_batch_time: Instant,
    /// The entries applied since `sample_start`.
    entry_count: usize,
    sample_start: Instant,
}

impl BatchTimer {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self { max_interval, interval: Duration::ZERO, last_batch_time: now, entry_count: 0, sample_start: now }
    }

    pub fn count_entries(&mut self, entry_count: usize) {
        self.entry_count += entry_count;
    }

    /// Sets the interval from the entry rate since the previous call.
    pub fn update_interval(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.sample_start, now);
        let rate = std::mem::take(&mut self.entry_count) as f64 / elapsed.max(Duration::from_millis(1)).as_secs_f64();
        let share = (rate - MIN_ENTRIES_PER_SECOND) / (FULL_ENTRIES_PER_SECOND - MIN_ENTRIES_PER_SECOND);
        self.interval = self.max_interval.mul_f64(share.clamp(0.0, 1.0));
    }

    /// Returns the time until which requests wait, or `None` if a batch may start.
    pub fn get_next_batch_time(&self, now: Instant, has_peer_entries: bool) -> Option<Instant> {
        let interval = if has_peer_entries { self.interval / 2 } else { self.interval };
        Some(self.last_batch_time + interval).filter(|time| *time > now)
    }

    /// Returns the delay of the batch's WAL write, or `None` at a low rate.
    pub fn start_batch(&mut self, now: Instant) -> Option<Duration> {
        self.last_batch_time = now;
        Some(self.interval / WRITE_DELAY_DIVISOR).filter(|delay| !delay.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_entry_rate_and_a_peer_halves_it() {
        let mut now = Instant::now();
        let mut timer = BatchTimer::new(Duration::from_millis(4), now);
        for (entry_count, expected_us) in [(1_000, 0), (5_000, 2_000), (50_000, 4_000), (0, 0)] {
            now += Duration::from_secs(1);
            timer.count_entries(entry_count);
            timer.update_interval(now);
            assert_eq!(timer.get_next_batch_time(now, false), None, "the first request after a pause does not wait");
            assert_eq!(timer.start_batch(now).is_some(), expected_us > 0);
            let delays_us = [false, true].map(|has_peer_entries| {
                timer.get_next_batch_time(now, has_peer_entries).map_or(0, |time| (time - now).as_micros())
            });
            assert_eq!(delays_us, [expected_us, expected_us / 2], "at {entry_count} entries per second");
        }
    }
}
