//! How many unacknowledged bytes an upload may have.
//!
//! After an outage several devices hold the same relayed history, and bytes that one of them has
//! queued on its link are wasted if another delivers them first. So the window stays near the
//! link's bandwidth-delay product: it doubles while acknowledgements come without queueing delay,
//! shrinks when they are late, and collapses when another device is ahead.

const MIN_BYTES: usize = 8 << 10;
const INITIAL_BYTES: usize = 32 << 10;
const MAX_BYTES: usize = 1 << 20;
/// The time to commit a batch, beyond the link's round trip.
const COMMIT_ALLOWANCE_MS: u64 = 20;

#[derive(Debug)]
pub(super) struct Window {
    byte_count: usize,
    round_trip_ms: u64,
}

impl Window {
    pub fn new(round_trip_ms: u64) -> Self {
        Self { byte_count: INITIAL_BYTES, round_trip_ms }
    }

    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    /// Records that a batch of `byte_count` bytes was acknowledged `latency_ms` after it was sent.
    pub fn record_acknowledgement(&mut self, byte_count: usize, latency_ms: u64) {
        let target_latency_ms = self.round_trip_ms * 3 / 2 + COMMIT_ALLOWANCE_MS;
        let adjusted_bytes = if latency_ms < self.round_trip_ms * 3 / 4 {
            // The batch cannot have arrived yet, so another device delivered its writes.
            MIN_BYTES
        } else if latency_ms <= target_latency_ms {
            self.byte_count + byte_count
        } else if latency_ms > target_latency_ms * 3 / 2 {
            self.byte_count.saturating_sub(byte_count / 2)
        } else {
            self.byte_count
        };
        self.byte_count = adjusted_bytes.clamp(MIN_BYTES, MAX_BYTES);
    }

    /// Records that the receiver got writes from another device before this one had sent them.
    pub fn record_overtaking(&mut self) {
        self.byte_count = MIN_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_latency_of_acknowledgements() {
        let adjust = |latency_ms| {
            let mut window = Window::new(100);
            window.record_acknowledgement(10_000, latency_ms);
            window.get_bytes()
        };
        let expected = [MIN_BYTES, INITIAL_BYTES + 10_000, INITIAL_BYTES, INITIAL_BYTES - 5_000];
        assert_eq!([50, 120, 200, 400].map(adjust), expected);
    }
}
