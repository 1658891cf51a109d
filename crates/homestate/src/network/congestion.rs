//! Detects that the reply to a request waits behind the download, without I/O.
//!
//! A node sends a catch-up as fast as its socket accepts it, because a window would cost a fast link round trips.
//! On a slow link those bytes then queue for minutes, in buffers from which no later message can overtake them.
//! Only the receiver sees that. It closes the connection, which discards the queue, and opens a *paced* one: the
//! request is answered first, and the download resumes at the same byte under a small window.

use homestate_core::wire::{Fragment, FragmentKind, Message, resumption::PREVIEW_DELAY_MS};
use tokio::time::{Duration, Instant};

/// With [`RECONNECT_ROUND_TRIP_COUNT`] round trips, about what a new connection costs at 32 kbit/s.
const BASE_WAIT: Duration = Duration::from_secs(1);
const RECONNECT_ROUND_TRIP_COUNT: u32 = 4;
/// A paced session queues about a second. It waits longer only if its link has degraded, or behind a message that is
/// too large for the window.
const PACED_WAIT_FACTOR: u32 = 2;
/// A download that is slower than this, 16 kbit/s, may be occasional pushes from a node that is slow to answer.
const MIN_BYTES_PER_SECOND: f64 = 2_000.0;
/// The same holds for one that arrives in a shorter burst.
const MIN_DOWNLOAD_DURATION: Duration = Duration::from_millis(500);

/// An upload that takes half a second at 32 kbit/s.
const SMALL_UPLOAD_BYTES: usize = 2_000;

/// The time since a request was sent, or since the last message that a reply would not have overtaken.
#[derive(Clone, Copy, Debug)]
struct Wait {
    start_time: Instant,
    first_download_time: Option<Instant>,
    download_bytes: usize,
}

impl Wait {
    fn new(start_time: Instant) -> Self {
        Self { start_time, first_download_time: None, download_bytes: 0 }
    }
}

/// A frame or a fragmented message of the download that is incomplete.
#[derive(Clone, Copy, Debug)]
struct Transfer {
    first_part_time: Instant,
    received_bytes: usize,
    expected_end_time: Instant,
}

impl Transfer {
    /// Adds a part of `byte_count` bytes to `previous`. The first part has taken at least `first_part_duration`.
    fn add_part(
        previous: Option<Self>,
        byte_count: usize,
        missing_bytes: usize,
        first_part_duration: Duration,
        now: Instant,
    ) -> Self {
        let first_part_time = previous.map_or(now, |transfer| transfer.first_part_time);
        let received_bytes = previous.map_or(0, |transfer| transfer.received_bytes) + byte_count;
        let elapsed = now - first_part_time + first_part_duration;
        let expected_end_time = now + elapsed.mul_f64(missing_bytes as f64 / received_bytes.max(1) as f64);
        Self { first_part_time, received_bytes, expected_end_time }
    }
}

#[derive(Debug)]
pub struct CongestionDetector {
    is_paced: bool,
    max_wait: Duration,
    /// Present while a request is unanswered.
    wait: Option<Wait>,
    /// The unacknowledged writes that precede the request.
    upload_bytes: usize,
    slow_frame: Option<Transfer>,
    fragmented_message: Option<Transfer>,
    has_exceeded_wait: bool,
}

impl CongestionDetector {
    pub fn new(round_trip: Duration, is_paced: bool) -> Self {
        let max_wait =
            BASE_WAIT * if is_paced { PACED_WAIT_FACTOR } else { 1 } + round_trip * RECONNECT_ROUND_TRIP_COUNT;
        Self {
            is_paced,
            max_wait,
            wait: None,
            upload_bytes: 0,
            slow_frame: None,
            fragmented_message: None,
            has_exceeded_wait: false,
        }
    }

    pub fn is_paced(&self) -> bool {
        self.is_paced
    }

    /// `awaited_request` is the result of [`crate::Exchange::find_awaited_request`].
    pub fn record_step(&mut self, awaited_request: Option<usize>, now: Instant) {
        self.wait = awaited_request.map(|_| self.wait.unwrap_or(Wait::new(now)));
        self.upload_bytes = awaited_request.unwrap_or(0);
        self.has_exceeded_wait &= awaited_request.is_some();
    }

    /// Records a received `message` of `frame_bytes`. If it is a preview, its frame lacks `missing_bytes`.
    pub fn record_message(&mut self, message: &Message, frame_bytes: usize, missing_bytes: usize, now: Instant) {
        if let Message::Fragment(Fragment { kind: FragmentKind::Windowed { remaining_bytes, .. }, bytes, .. }) = message
        {
            let transfer = Transfer::add_part(
                self.fragmented_message,
                bytes.len(),
                *remaining_bytes as usize,
                Duration::ZERO,
                now,
            );
            self.fragmented_message = (*remaining_bytes > 0).then_some(transfer);
        }
        let slow_frame = self.slow_frame.take();
        let byte_count = match message {
            Message::Fragment(Fragment { kind: FragmentKind::Preview, bytes, .. }) if !bytes.is_empty() => {
                let delay = Duration::from_millis(PREVIEW_DELAY_MS);
                self.slow_frame = Some(Transfer::add_part(slow_frame, bytes.len(), missing_bytes, delay, now));
                bytes.len()
            }
            _ if message.is_download() => {
                frame_bytes.saturating_sub(slow_frame.map_or(0, |frame| frame.received_bytes))
            }
            _ => {
                (self.wait, self.has_exceeded_wait) = (self.wait.map(|_| Wait::new(now)), false);
                return;
            }
        };
        if let Some(wait) = &mut self.wait {
            wait.download_bytes += byte_count;
            let (elapsed, download_duration) =
                (now - wait.start_time, now - *wait.first_download_time.get_or_insert(now));
            self.has_exceeded_wait = elapsed >= self.max_wait
                && download_duration >= MIN_DOWNLOAD_DURATION
                && wait.download_bytes as f64 >= elapsed.as_secs_f64() * MIN_BYTES_PER_SECOND;
        }
    }

    /// Returns when the current message of a slow download is expected to be complete.
    pub fn estimate_download_end(&self) -> Option<Instant> {
        self.slow_frame.iter().chain(&self.fragmented_message).map(|transfer| transfer.expected_end_time).max()
    }

    /// Reports whether a new connection would bring the reply sooner.
    pub fn is_reply_blocked(&self, now: Instant) -> bool {
        let is_frame_long = self.slow_frame.is_some_and(|frame| frame.expected_end_time >= now + self.max_wait);
        // An uplink is seldom faster than its downlink, so until then the request may not have arrived.
        self.wait.is_some_and(|wait| wait.download_bytes + SMALL_UPLOAD_BYTES >= self.upload_bytes)
            && (self.has_exceeded_wait || is_frame_long)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_fragment(kind: FragmentKind, byte_count: usize) -> Message {
        Message::Fragment(Fragment { kind, offset: 0, bytes: vec![0; byte_count].into() })
    }

    /// Receives `messages` of `byte_count` bytes `interval_ms` apart, and returns the time until a reply is blocked.
    fn find_blocked_ms(messages: &[Message], byte_count: usize, interval_ms: u64) -> Option<u64> {
        let (start, mut detector) = (Instant::now(), CongestionDetector::new(Duration::ZERO, false));
        detector.record_step(Some(0), start);
        let times_ms = (1..100).map(|index| index * interval_ms);
        let is_blocked = |(time_ms, message): &(u64, &Message)| {
            let now = start + Duration::from_millis(*time_ms);
            detector.record_message(message, byte_count, 0, now);
            detector.is_reply_blocked(now)
        };
        times_ms.zip(messages.iter().cycle()).find(is_blocked).map(|(time_ms, _)| time_ms)
    }

    #[test]
    fn only_a_continuous_download_without_replies_blocks_a_reply() {
        let download = [build_fragment(FragmentKind::Windowed { remaining_bytes: 0, prefix_hash: None }, 1)];
        assert_eq!(find_blocked_ms(&download, 1_000, 250), Some(1_000));
        assert_eq!(find_blocked_ms(&download, 200, 250), None);
        assert_eq!(find_blocked_ms(&download, 100_000, 1), None);
        assert_eq!(find_blocked_ms(&[download[0].clone(), Message::build_keepalive()], 4_000, 400), None);
    }

    #[test]
    fn a_frame_that_will_take_long_blocks_a_request_at_once_unless_that_waits_for_its_upload() {
        for (missing_bytes, upload_bytes, is_blocked) in
            [(2_000, 0, false), (100_000, 0, true), (100_000, 50_000, false)]
        {
            let (now, mut detector) = (Instant::now(), CongestionDetector::new(Duration::ZERO, false));
            detector.record_message(&build_fragment(FragmentKind::Preview, 2_000), 2_000, missing_bytes, now);
            assert!(!detector.is_reply_blocked(now));
            detector.record_step(Some(upload_bytes), now);
            assert_eq!(detector.is_reply_blocked(now), is_blocked);
        }
    }
}
