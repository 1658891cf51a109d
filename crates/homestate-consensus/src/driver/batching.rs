//! Group commit across nodes: trades latency for CPU time at a high entry rate.
//!
//! A WAL sync, a packet and a wakeup each cost many times what a small entry costs. So a busy node works in cycles,
//! which start at multiples of their length on the system clock, and so at once on all nodes:
//!
//! 1. At the start, the node appends and sends the proposals that it has collected.
//! 2. It defers its WAL write until the peers that sent entries in the previous cycle have done so again.
//! 3. It handles the sync's end and the acknowledgements at once.
//! 4. With nothing in flight, it sleeps for the rest of the cycle.
//!
//! A node then syncs once per cycle. Clocks that differ cost further syncs, and no correctness. At a low rate there is
//! no cycle. See `journal/gate-cost.md`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::NodeId;

/// From this rate on a cycle has its maximum length, and from half of it half that length. Below that it would collect
/// too few entries to be worth its delay.
const FULL_ENTRIES_PER_SECOND: f64 = 5_000.0;
/// A cycle is halved while it would hold more entries than this. A sync is then a small part of their cost, and a
/// shorter cycle lets the households, Raft and the disk work at the same time.
const MAX_CYCLE_ENTRY_COUNT: f64 = 128.0;
const MAX_HALVING_COUNT: u32 = 2;
/// A write waits for the peers for at most this fraction of a cycle.
const WRITE_DELAY_DIVISOR: u32 = 3;
/// Entries that arrive in this last fraction of a cycle belong to the next one.
const EARLY_DIVISOR: u32 = 4;

/// How long the event loop may wait for an input.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub deadline: Instant,
    /// Nothing is in flight, so no input is urgent.
    pub may_pause: bool,
}

pub(super) struct BatchCycle {
    max_length: Duration,
    /// Zero if there are no cycles.
    length: Duration,
    end_time: Instant,
    /// When each peer last sent entries, if that was recently.
    append_times: BTreeMap<NodeId, Instant>,
    /// The entries applied since `sample_start`.
    entry_count: usize,
    sample_start: Instant,
}

impl BatchCycle {
    pub fn new(max_length: Duration, now: Instant) -> Self {
        let append_times = BTreeMap::new();
        Self { max_length, length: Duration::ZERO, end_time: now, append_times, entry_count: 0, sample_start: now }
    }

    pub fn count_entries(&mut self, entry_count: usize) {
        self.entry_count += entry_count;
    }

    pub fn record_append(&mut self, peer: NodeId, now: Instant) {
        self.append_times.insert(peer, now);
    }

    /// Sets the length from the entry rate since the previous call, and returns it.
    pub fn update_length(&mut self, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.sample_start, now);
        let rate = std::mem::take(&mut self.entry_count) as f64 / elapsed.max(Duration::from_millis(1)).as_secs_f64();
        self.length = match rate / FULL_ENTRIES_PER_SECOND {
            1.0.. => {
                // Each length divides the longer ones, so nodes with different rates still start their cycles together.
                let excess = rate * self.max_length.as_secs_f64() / MAX_CYCLE_ENTRY_COUNT;
                self.max_length / (1 << (excess.log2().ceil() as u32).min(MAX_HALVING_COUNT))
            }
            0.5.. => self.max_length / 2,
            _ => Duration::ZERO,
        };
        self.append_times.retain(|_, time| now - *time < 3 * self.max_length);
        self.length
    }

    /// Returns whether the collected proposals are due, and starts the next cycle if so.
    pub fn advance(&mut self, now: Instant, read_wall_time: impl FnOnce() -> Duration) -> bool {
        let is_due = self.length.is_zero() || now >= self.end_time;
        if is_due && !self.length.is_zero() {
            let remaining =
                self.length - Duration::from_nanos((read_wall_time().as_nanos() % self.length.as_nanos()) as u64);
            // The two clocks drift, so `now` may be just before the start that it stands for.
            self.end_time = now + remaining + if remaining < self.length / 8 { self.length } else { Duration::ZERO };
        }
        is_due
    }

    fn get_end_time(&self) -> Option<Instant> {
        (!self.length.is_zero()).then_some(self.end_time)
    }

    /// Returns the time until which the node waits for its peers' entries in this cycle, if it still does.
    fn get_peer_deadline(&self, now: Instant) -> Option<Instant> {
        let start_time = self.get_end_time()?.checked_sub(self.length)?;
        let first_time = start_time.checked_sub(self.length / EARLY_DIVISOR)?;
        let is_awaited = |time: &Instant| *time < first_time && *time + self.length >= first_time;
        Some(start_time + self.length / WRITE_DELAY_DIVISOR)
            .filter(|deadline| now < *deadline && self.append_times.values().any(is_awaited))
    }

    /// Returns `None` if there are no cycles.
    pub fn get_wait(&self, now: Instant, has_requests: bool, has_write: bool) -> Option<Wait> {
        let (end_time, peer_deadline) = (self.get_end_time()?, self.get_peer_deadline(now));
        let deadline = peer_deadline.filter(|_| has_write).unwrap_or(end_time);
        Some(Wait { deadline, may_pause: !has_requests && !has_write && peer_deadline.is_none() })
    }

    pub fn is_write_deferred(&self, now: Instant) -> bool {
        let is_ending = self.get_end_time().is_some_and(|end_time| now + self.length / EARLY_DIVISOR >= end_time);
        is_ending || self.get_peer_deadline(now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn length_follows_the_entry_rate() {
        let mut now = Instant::now();
        let mut cycle = BatchCycle::new(4 * MILLISECOND, now);
        for (entry_count, expected_ms) in [(2_000, 0), (4_000, 2), (30_000, 4), (50_000, 2), (900_000, 1), (0, 0)] {
            now += Duration::from_secs(1);
            cycle.count_entries(entry_count);
            assert_eq!(cycle.update_length(now).as_millis(), expected_ms, "at {entry_count} entries per second");
        }
        assert!(cycle.advance(now, Duration::default) && !cycle.is_write_deferred(now));
    }

    #[test]
    fn write_waits_for_the_peers_of_the_previous_cycle_until_a_deadline() {
        let start = Instant::now();
        let mut cycle = BatchCycle::new(12 * MILLISECOND, start);
        cycle.count_entries(10);
        cycle.update_length(start);
        // The time in ms, the peers whose entries arrive, whether proposals are due, and whether the write is deferred.
        let steps: [(u32, &[NodeId], bool, bool); 10] = [
            (13, &[2, 3], true, false),
            (20, &[], false, false),
            (22, &[], false, true),
            (24, &[2], true, true),
            (25, &[3], false, false),
            (35, &[2], false, true),
            (36, &[], true, true),
            (40, &[], false, false),
            (48, &[], true, true),
            (49, &[2], false, false),
        ];
        for (time_ms, peers, is_due, is_deferred) in steps {
            let now = start + time_ms * MILLISECOND;
            assert_eq!(cycle.advance(now, || now - start), is_due, "at {time_ms} ms");
            peers.iter().for_each(|peer| cycle.record_append(*peer, now));
            assert_eq!(cycle.is_write_deferred(now), is_deferred, "at {time_ms} ms");
            // A deferred write must be released by a deadline.
            let wait = cycle.get_wait(now, false, true).unwrap();
            assert!(wait.deadline > now && wait.deadline <= cycle.end_time && !wait.may_pause, "at {time_ms} ms");
        }
    }
}
