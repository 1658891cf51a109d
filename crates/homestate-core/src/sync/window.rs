//! How many unacknowledged bytes a sender may have.
//!
//! The window stays near the link's bandwidth-delay product, so that little is queued on the link.
//! Each round trip scales it by the target latency over the measured one, by a factor of at most two.

const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct WindowOptions {
    pub initial_bytes: usize,
    pub min_bytes: usize,
    /// The target latency of an acknowledgement is this percentage of the round trip, plus `allowance_ms`.
    pub round_trip_percent: u64,
    pub allowance_ms: u64,
}

/// For a transfer that a request or a reply may wait behind.
pub(super) const LATENCY_ROUND_TRIP_PERCENT: u64 = 112;

#[derive(Debug)]
pub(super) struct Window {
    byte_count: usize,
    round_trip_ms: u64,
    options: WindowOptions,
}

impl Window {
    pub fn new(round_trip_ms: u64, options: WindowOptions) -> Self {
        Self { byte_count: options.initial_bytes, round_trip_ms, options }
    }

    pub fn get_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn is_reduced(&self) -> bool {
        self.byte_count < self.options.initial_bytes
    }

    /// Records that a batch of `byte_count` bytes was acknowledged `latency_ms` after it was sent.
    pub fn record_acknowledgement(&mut self, byte_count: usize, latency_ms: u64) {
        let target_ms = self.round_trip_ms * self.options.round_trip_percent / 100 + self.options.allowance_ms;
        let scaled_bytes = (byte_count as u64).saturating_mul(target_ms) / latency_ms.max(1);
        let scaled_bytes = scaled_bytes.clamp(byte_count as u64 / 2, 2 * byte_count as u64) as usize;
        self.byte_count =
            (self.byte_count + scaled_bytes).saturating_sub(byte_count).clamp(self.options.min_bytes, MAX_BYTES);
    }

    pub fn restart(&mut self, options: WindowOptions) {
        *self = Self::new(self.round_trip_ms, options);
    }

    pub fn collapse(&mut self) {
        self.byte_count = self.options.min_bytes;
    }
}

/// The window of an upload that an action may overtake.
#[derive(Debug)]
pub(super) struct LiveWindow {
    window: Window,
    /// The lowest latency so far, which includes the cloud's commit.
    min_latency_ms: u64,
    /// The window has been full since the upload last ran out of writes. Small writes say nothing about the bandwidth.
    pub is_limiting: bool,
}

impl LiveWindow {
    pub fn new(round_trip_ms: u64, min_bytes: usize) -> Self {
        let round_trip_percent = LATENCY_ROUND_TRIP_PERCENT;
        let options = WindowOptions { initial_bytes: min_bytes, min_bytes, round_trip_percent, allowance_ms: 20 };
        Self { window: Window::new(round_trip_ms, options), min_latency_ms: u64::MAX, is_limiting: false }
    }

    pub fn get_bytes(&self) -> usize {
        self.window.get_bytes()
    }

    /// Records the time until an answer that a quorum has confirmed.
    pub fn record_latency(&mut self, latency_ms: u64) {
        self.min_latency_ms = self.min_latency_ms.min(latency_ms);
        self.window.round_trip_ms = self.min_latency_ms;
    }

    pub fn record_acknowledgement(&mut self, byte_count: usize, latency_ms: u64) {
        self.record_latency(latency_ms);
        if self.is_limiting {
            self.window.record_acknowledgement(byte_count, latency_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_latency_of_acknowledgements() {
        let options =
            WindowOptions { initial_bytes: 30_000, min_bytes: 8000, round_trip_percent: 200, allowance_ms: 40 };
        let adjust = |latency_ms| {
            let mut window = Window::new(100, options);
            window.record_acknowledgement(10_000, latency_ms);
            window.get_bytes()
        };
        assert_eq!([100, 160, 240, 300, 900].map(adjust), [40_000, 35_000, 30_000, 28_000, 25_000]);
    }
}
