//! When a node writes its next segment. It has no I/O and no clock.

/// What nobody waits for is archived within this time, plus that of the write.
const IDLE_INTERVAL_MS: u64 = 1_000;
/// Bounds the request rate while somebody waits for the archive.
const URGENT_INTERVAL_MS: u64 = 25;
const FIRST_RETRY_MS: u64 = 100;
const MAX_RETRY_MS: u64 = 2_000;

/// Times are monotonic. One flush runs at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlushSchedule {
    last_start_ms: u64,
    /// The end of the backoff, with its length, if the last flush failed.
    backoff: Option<(u64, u64)>,
}

impl FlushSchedule {
    /// Returns the time of the next flush. `is_urgent`: somebody waits, or the last segment was full.
    pub fn get_flush_time_ms(&self, is_urgent: bool) -> u64 {
        match self.backoff {
            Some((end_ms, _)) => end_ms,
            None => self.last_start_ms + if is_urgent { URGENT_INTERVAL_MS } else { IDLE_INTERVAL_MS },
        }
    }

    pub fn record_success(&mut self, start_ms: u64) {
        *self = Self { last_start_ms: start_ms, backoff: None };
    }

    pub fn record_failure(&mut self, now_ms: u64) {
        let delay_ms = self.backoff.map_or(FIRST_RETRY_MS, |(_, delay_ms)| MAX_RETRY_MS.min(2 * delay_ms));
        self.backoff = Some((now_ms + delay_ms, delay_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_waiter_advances_the_flush_but_not_a_retry() {
        let mut schedule = FlushSchedule::default();
        schedule.record_success(5_000);
        assert_eq!((schedule.get_flush_time_ms(false), schedule.get_flush_time_ms(true)), (6_000, 5_025));
        let delays_ms = [(); 7].map(|()| {
            schedule.record_failure(9_000);
            schedule.get_flush_time_ms(true) - 9_000
        });
        assert_eq!(delays_ms, [100, 200, 400, 800, 1_600, 2_000, 2_000]);
    }
}
