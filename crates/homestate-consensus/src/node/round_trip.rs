//! The round trip to one peer, from timestamps that each packet header echoes.

use std::collections::VecDeque;

/// The estimate is the shortest sample of this many periods, so that only sustained delay counts.
const PERIOD_COUNT: usize = 4;
const PERIOD_MS: u64 = 200;

#[derive(Default)]
pub(super) struct RoundTrip {
    /// The send time of the peer's latest packet, minus this node's monotonic clock at its arrival.
    echo_offset_ms: Option<i64>,
    /// The start of each period with its shortest sample, newest first.
    periods: VecDeque<(u64, u64)>,
    pub latest_ms: Option<u64>,
}

impl RoundTrip {
    /// The send time of the peer's latest packet, plus the time for which this node has held it.
    pub fn get_echo_ms(&self, now_ms: u64) -> Option<u64> {
        self.echo_offset_ms.map(|offset_ms| now_ms.saturating_add_signed(offset_ms))
    }

    /// `echo_ms` must be from this boot's clock.
    pub fn record_packet(&mut self, sent_ms: u64, echo_ms: Option<u64>, now_ms: u64) {
        self.echo_offset_ms = Some((sent_ms as i64).wrapping_sub(now_ms as i64));
        let Some(sample_ms) = echo_ms.map(|echo_ms| now_ms.saturating_sub(echo_ms)) else { return };
        self.latest_ms = Some(sample_ms);
        match self.periods.front_mut().filter(|(start_ms, _)| now_ms - start_ms < PERIOD_MS) {
            Some((_, shortest_ms)) => *shortest_ms = sample_ms.min(*shortest_ms),
            None => {
                self.periods.truncate(PERIOD_COUNT - 1);
                self.periods.push_front((now_ms, sample_ms));
            }
        }
    }

    pub fn get_estimate_ms(&self) -> Option<u64> {
        self.periods.iter().map(|(_, shortest_ms)| *shortest_ms).min().filter(|_| self.periods.len() == PERIOD_COUNT)
    }
}
