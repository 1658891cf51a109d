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
//! A node then syncs once per cycle. Clocks that differ cost further syncs, and no correctness.
//!
//! At a moderate rate the cycle is *lazy*: it is longer, it delays only [deferrable](crate::Priority::Deferrable) entries, and
//! the node never sleeps through an input. Any other request or entry is *urgent*, and takes the waiting ones with it.
//! At a low rate there is no cycle. See `journal/gate-cost.md` and `journal/steady-state.md`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::NodeId;

/// From this rate on a cycle has its maximum length, and from half of it half that length. Below that it would collect
/// too few entries to be worth its delay.
const FULL_ENTRIES_PER_SECOND: f64 = 5_000.0;
/// Below half of that rate and from this one on, the cycle is lazy.
const LAZY_ENTRIES_PER_SECOND: f64 = 300.0;
/// A lazy cycle has this many times the maximum length of the others.
const LAZY_LENGTH_FACTOR: u32 = 3;
/// A cycle is halved while it would hold more entries than this. A sync is then a small part of their cost, and a
/// shorter cycle lets the households, Raft and the disk work at the same time.
const MAX_CYCLE_ENTRY_COUNT: f64 = 128.0;
const MAX_HALVING_COUNT: u32 = 2;
/// A write waits for the peers for at most this fraction of a cycle.
const WRITE_DELAY_DIVISOR: u32 = 3;
const LAZY_WRITE_DELAY_DIVISOR: u32 = 5;
/// Entries that arrive in this last fraction of a cycle belong to the next one.
const EARLY_DIVISOR: u32 = 4;

/// How long the event loop may wait for an input.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub deadline: Instant,
    /// Nothing is in flight, so no input is urgent.
    pub may_pause: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    Urgent,
    Deferrable,
}

pub(super) struct BatchCycle {
    max_length: Duration,
    /// Zero if there are no cycles.
    length: Duration,
    end_time: Instant,
    /// One of the collected requests is urgent.
    has_urgent_request: bool,
    /// The next WAL write may have an urgent entry.
    has_urgent_write: bool,
    /// When each peer last sent entries, if that was recently.
    append_times: BTreeMap<NodeId, Instant>,
    /// The entries applied since `sample_start`.
    entry_count: usize,
    sample_start: Instant,
}

impl BatchCycle {
    pub fn new(max_length: Duration, now: Instant) -> Self {
        Self {
            max_length,
            length: Duration::ZERO,
            end_time: now,
            has_urgent_request: false,
            has_urgent_write: false,
            append_times: BTreeMap::new(),
            entry_count: 0,
            sample_start: now,
        }
    }

    fn is_lazy(&self) -> bool {
        self.length > self.max_length
    }

    pub fn count_entries(&mut self, entry_count: usize) {
        self.entry_count += entry_count;
    }

    pub fn record_urgent_request(&mut self) {
        self.has_urgent_request = true;
    }

    pub fn record_append(&mut self, peer: NodeId, is_deferrable: bool, now: Instant) {
        self.has_urgent_write |= !is_deferrable;
        // An urgent entry does not show that the peer will send more at the next start of a lazy cycle.
        if is_deferrable || !self.is_lazy() {
            self.append_times.insert(peer, now);
        }
    }

    pub fn record_write(&mut self) {
        self.has_urgent_write = false;
    }

    /// Sets the length from the entry rate since the previous call. Returns the longest delay of an urgent request.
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
            _ if rate >= LAZY_ENTRIES_PER_SECOND => self.max_length * LAZY_LENGTH_FACTOR,
            _ => Duration::ZERO,
        };
        // A shorter cycle must not wait for the end of a lazy one.
        self.end_time = self.end_time.min(now + self.length.max(self.max_length));
        self.append_times.retain(|_, time| now - *time < 3 * self.length.max(self.max_length));
        if self.is_lazy() { Duration::ZERO } else { self.length }
    }

    /// Starts the next cycle if this one has ended. If the collected requests are due, returns their urgency.
    pub fn advance(&mut self, now: Instant, read_wall_time: impl FnOnce() -> Duration) -> Option<Urgency> {
        let has_ended = self.length.is_zero() || now >= self.end_time;
        if has_ended && !self.length.is_zero() {
            let remaining =
                self.length - Duration::from_nanos((read_wall_time().as_nanos() % self.length.as_nanos()) as u64);
            // The two clocks drift, so `now` may be just before the start that it stands for.
            self.end_time = now + remaining + if remaining < self.length / 8 { self.length } else { Duration::ZERO };
        }
        (has_ended || self.has_urgent_request && self.is_lazy()).then(|| {
            let is_urgent = std::mem::take(&mut self.has_urgent_request);
            self.has_urgent_write |= is_urgent;
            if is_urgent { Urgency::Urgent } else { Urgency::Deferrable }
        })
    }

    fn get_end_time(&self) -> Option<Instant> {
        (!self.length.is_zero()).then_some(self.end_time)
    }

    /// Returns the time until which the node waits for its peers' entries in this cycle, if it still does.
    fn get_peer_deadline(&self, now: Instant) -> Option<Instant> {
        let start_time = self.get_end_time()?.checked_sub(self.length)?;
        let first_time = start_time.checked_sub(self.length / EARLY_DIVISOR)?;
        let is_awaited = |time: &Instant| *time < first_time && *time + self.length >= first_time;
        Some(start_time + self.length / if self.is_lazy() { LAZY_WRITE_DELAY_DIVISOR } else { WRITE_DELAY_DIVISOR })
            .filter(|deadline| now < *deadline && self.append_times.values().any(is_awaited))
    }

    /// Returns `None` if there are no cycles.
    pub fn get_wait(&self, now: Instant, has_requests: bool, has_write: bool) -> Option<Wait> {
        let (end_time, peer_deadline) = (self.get_end_time()?, self.get_peer_deadline(now));
        let deadline = peer_deadline.filter(|_| has_write).unwrap_or(end_time);
        Some(Wait { deadline, may_pause: !self.is_lazy() && !has_requests && !has_write && peer_deadline.is_none() })
    }

    pub fn is_write_deferred(&self, now: Instant) -> bool {
        let is_ending = self.get_end_time().is_some_and(|end_time| now + self.length / EARLY_DIVISOR >= end_time);
        !(self.is_lazy() && self.has_urgent_write) && (is_ending || self.get_peer_deadline(now).is_some())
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
        assert!(cycle.advance(now, Duration::default).is_some() && !cycle.is_write_deferred(now));
    }

    #[test]
    fn lazy_cycle_delays_only_deferrable_entries() {
        let start = Instant::now();
        let get_time = |time_ms: u32| start + time_ms * MILLISECOND;
        let mut cycle = BatchCycle::new(5 * MILLISECOND, start);
        cycle.count_entries(15);
        assert_eq!(cycle.update_length(get_time(15)), Duration::ZERO);
        let advance = |cycle: &mut BatchCycle, time_ms| cycle.advance(get_time(time_ms), || time_ms * MILLISECOND);
        assert_eq!(advance(&mut cycle, 15), Some(Urgency::Deferrable));
        cycle.record_append(2, true, get_time(16));
        cycle.record_append(3, false, get_time(17));
        cycle.record_write();
        assert_eq!(advance(&mut cycle, 20), None);
        assert_eq!(cycle.get_wait(get_time(20), false, false), Some(Wait { deadline: get_time(30), may_pause: false }));

        // The write is deferred at the end of a cycle, until an urgent request is due.
        assert!(cycle.is_write_deferred(get_time(28)));
        cycle.record_urgent_request();
        assert_eq!(advance(&mut cycle, 28), Some(Urgency::Urgent));
        assert!(!cycle.is_write_deferred(get_time(28)));
        cycle.record_write();

        // In the next cycle it waits for node 2, until that sends or an urgent entry arrives.
        assert_eq!(advance(&mut cycle, 30), Some(Urgency::Deferrable));
        assert!(cycle.is_write_deferred(get_time(31)) && !cycle.is_write_deferred(get_time(33)));
        cycle.record_append(3, false, get_time(31));
        assert!(!cycle.is_write_deferred(get_time(31)));
        cycle.record_write();
        assert!(cycle.is_write_deferred(get_time(31)));
        cycle.record_append(2, true, get_time(31));
        assert!(!cycle.is_write_deferred(get_time(31)));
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
            assert_eq!(cycle.advance(now, || now - start).is_some(), is_due, "at {time_ms} ms");
            peers.iter().for_each(|peer| cycle.record_append(*peer, false, now));
            assert_eq!(cycle.is_write_deferred(now), is_deferred, "at {time_ms} ms");
            // A deferred write must be released by a deadline.
            let wait = cycle.get_wait(now, false, true).unwrap();
            assert!(wait.deadline > now && wait.deadline <= cycle.end_time && !wait.may_pause, "at {time_ms} ms");
        }
    }
}
