//! Pauses the upload of a backlog while another device delivers the same writes.
//!
//! After an outage every device of a household holds the history that the hub has relayed. All send it in about the same
//! order, so a second uploader adds bytes and no speed. A device pauses when the authority announces an uploader, or when
//! another device delivers its batch first. It then exchanges pings, and resumes if too few writes were acknowledged in
//! those round trips, so it never waits for a slow or stalled link. A busy node delays the pong as it delays the upload.

use super::window::{Window, WindowOptions};
use crate::wire::Message;

/// No request has this id.
pub(super) const PAUSE_PING_ID: u64 = 0;
const MIN_WINDOW_BYTES: usize = 4 << 10;
/// Per round trip, the other uploader must deliver one part in this many of this link's initial window.
const EXPECTED_PROGRESS_DIVISOR: usize = 8;
/// The first pause outlasts this many round trips without progress.
const INITIAL_SILENT_ROUND_TRIPS: usize = 3;
const MAX_SILENT_ROUND_TRIPS: usize = 24;

#[derive(Debug)]
pub(super) struct SharedBacklog {
    pub window: Window,
    /// The progress per round trip that continues a pause. It halves with each resumption, which also doubles the round
    /// trips that the credit lasts, so that devices behind one slow uplink do not keep competing for it.
    expected_bytes: usize,
    max_credit_bytes: usize,
    /// Present during a pause: what the other uploader has delivered beyond the expected progress.
    credit_bytes: Option<usize>,
    is_ping_unanswered: bool,
}

/// The bytes in flight are wasted when a faster device arrives, so the target latency allows a short queue.
fn build_window_options(initial_bytes: usize) -> WindowOptions {
    WindowOptions { initial_bytes, min_bytes: MIN_WINDOW_BYTES, round_trip_percent: 150, allowance_ms: 30 }
}

impl SharedBacklog {
    pub fn new(round_trip_ms: u64, initial_window_bytes: usize) -> Self {
        let window = Window::new(round_trip_ms, build_window_options(initial_window_bytes));
        let expected_bytes = initial_window_bytes / EXPECTED_PROGRESS_DIVISOR;
        let max_credit_bytes = INITIAL_SILENT_ROUND_TRIPS * expected_bytes;
        Self { window, expected_bytes, max_credit_bytes, credit_bytes: None, is_ping_unanswered: false }
    }

    pub fn is_paused(&self) -> bool {
        self.credit_bytes.is_some()
    }

    pub fn pause_upload(&mut self) {
        self.credit_bytes = self.credit_bytes.or(Some(self.max_credit_bytes));
    }

    /// Ends a pause, because this device's batches have arrived first. Each has its size and its latency.
    pub fn record_own_delivery(&mut self, batches: impl Iterator<Item = (usize, u64)>) {
        self.credit_bytes = None;
        for (byte_count, latency_ms) in batches {
            // A busy node is late too, and smaller batches would only add to its load.
            self.window.record_acknowledgement(byte_count, if self.window.is_reduced() { 0 } else { latency_ms });
        }
    }

    /// Records that about `byte_count` more bytes of the backlog were acknowledged.
    pub fn record_progress(&mut self, byte_count: usize) {
        let max_bytes = self.max_credit_bytes + self.expected_bytes;
        self.credit_bytes = self.credit_bytes.map(|credit| credit.saturating_add(byte_count).min(max_bytes));
    }

    pub fn poll_ping(&mut self) -> Option<Message> {
        let is_due = self.is_paused() && !std::mem::replace(&mut self.is_ping_unanswered, true);
        is_due.then_some(Message::Ping { id: PAUSE_PING_ID })
    }

    pub fn record_pong(&mut self) {
        self.is_ping_unanswered = false;
        let Some(credit_bytes) = self.credit_bytes else { return };
        self.credit_bytes = credit_bytes.checked_sub(self.expected_bytes).filter(|rest| *rest > 0);
        if !self.is_paused() {
            self.window.restart(build_window_options((2 * self.expected_bytes).max(MIN_WINDOW_BYTES)));
            self.expected_bytes = (self.expected_bytes / 2).max(self.max_credit_bytes / MAX_SILENT_ROUND_TRIPS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of at most 100 round trips a pause lasts if each brings `progress_bytes`.
    fn count_paused_round_trips(backlog: &mut SharedBacklog, progress_bytes: usize) -> usize {
        backlog.pause_upload();
        let run_round_trip = |_: &usize| {
            let has_ping = backlog.poll_ping().is_some();
            assert!(backlog.poll_ping().is_none());
            backlog.record_progress(progress_bytes);
            backlog.record_pong();
            has_ping
        };
        (0..100).take_while(run_round_trip).count()
    }

    #[test]
    fn pause_lasts_while_the_other_uploader_is_fast_enough_and_each_resumption_expects_less() {
        let create_backlog = || SharedBacklog::new(50, 160_000);
        assert_eq!(
            [0, 10_000, 20_000].map(|bytes| count_paused_round_trips(&mut create_backlog(), bytes)),
            [3, 6, 100]
        );
        let mut backlog = create_backlog();
        assert_eq!([(); 2].map(|()| count_paused_round_trips(&mut backlog, 10_000)), [6, 100]);
    }
}
