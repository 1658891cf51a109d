//! How many unacknowledged bytes a sender may have.
//!
//! The window stays near the link's bandwidth-delay product, so that little is queued on the link.
//! It doubles while acknowledgements come without queueing delay, and shrinks when they are late.

const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct WindowOptions {
    pub initial_bytes: usize,
    pub min_bytes: usize,
    /// The receiver's time to acknowledge, beyond the link's round trip.
    pub processing_ms: u64,
}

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
        let target_latency_ms = self.round_trip_ms * 3 / 2 + self.options.processing_ms;
        let adjusted_bytes = if latency_ms <= target_latency_ms {
            self.byte_count + byte_count
        } else if latency_ms > target_latency_ms * 3 / 2 {
            self.byte_count.saturating_sub(byte_count / 2)
        } else {
            self.byte_count
        };
        self.byte_count = adjusted_bytes.clamp(self.options.min_bytes, MAX_BYTES);
    }

    /// Reports whether an acknowledgement came before its batch can have arrived.
    pub fn is_premature(&self, latency_ms: u64) -> bool {
        latency_ms < self.round_trip_ms * 3 / 4
    }

    pub fn restart(&mut self, options: WindowOptions) {
        *self = Self::new(self.round_trip_ms, options);
    }

    pub fn collapse(&mut self) {
        self.byte_count = self.options.min_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_latency_of_acknowledgements() {
        let options = WindowOptions { initial_bytes: 30_000, min_bytes: 8000, processing_ms: 20 };
        let adjust = |latency_ms| {
            let mut window = Window::new(100, options);
            window.record_acknowledgement(10_000, latency_ms);
            window.get_bytes()
        };
        assert_eq!([120, 200, 400].map(adjust), [40_000, 30_000, 25_000]);
        assert_eq!([50, 120].map(|latency_ms| Window::new(100, options).is_premature(latency_ms)), [true, false]);
    }
}
