//! Sends large messages in acknowledged fragments, so that others can overtake them.
//!
//! One device's upload is pushed to the others as fast as it commits. On a slow link that would
//! fill the socket buffers for seconds, ahead of every decision and escrow recall. The sender
//! instead keeps about one bandwidth-delay product in flight, and the rest in the log.

use std::collections::VecDeque;

use bytes::Bytes;

use super::window::{Window, WindowOptions};
use crate::{Error, Result, limits::MAX_MESSAGE_BYTES, wire::Message};

/// A message with fewer bulk bytes is sent whole, and not acknowledged.
pub(crate) const MIN_FRAGMENTED_BYTES: usize = 4 << 10;
/// Bounds the memory of a sender. A larger message is sent whole, under admission control.
const MAX_FRAGMENTED_BYTES: usize = 1 << 20;
const WINDOW_OPTIONS: WindowOptions = WindowOptions { initial_bytes: 32 << 10, min_bytes: 32 << 10, processing_ms: 20 };
const FRAGMENTS_PER_WINDOW: usize = 4;

#[derive(Debug)]
struct SentFragment {
    byte_count: usize,
    sent_at_ms: i64,
}

#[derive(Debug)]
pub(crate) struct FragmentSender {
    window: Window,
    /// The rest of the current message.
    unsent: Bytes,
    in_flight: VecDeque<SentFragment>,
}

impl FragmentSender {
    pub fn new(round_trip_ms: u64) -> Self {
        Self { window: Window::new(round_trip_ms, WINDOW_OPTIONS), unsent: Bytes::new(), in_flight: VecDeque::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.is_empty() && self.in_flight.is_empty()
    }

    /// Returns the next fragment or whole message if the window has room. It calls `poll_source`
    /// only once the previous message has been sent.
    pub fn poll_message(
        &mut self,
        now_ms: i64,
        poll_source: impl FnOnce() -> Result<Option<Message>>,
    ) -> Result<Option<Message>> {
        if self.in_flight.iter().map(|fragment| fragment.byte_count).sum::<usize>() >= self.window.get_bytes() {
            return Ok(None);
        }
        if self.unsent.is_empty() {
            match poll_source()? {
                Some(message) if (MIN_FRAGMENTED_BYTES..=MAX_FRAGMENTED_BYTES).contains(&message.get_bulk_bytes()) => {
                    self.unsent = postcard::to_stdvec(&message)?.into();
                }
                other => return Ok(other),
            }
        }
        let byte_count = self.unsent.len().min(self.window.get_bytes() / FRAGMENTS_PER_WINDOW);
        self.in_flight.push_back(SentFragment { byte_count, sent_at_ms: now_ms });
        let bytes = self.unsent.split_to(byte_count);
        let is_last = self.unsent.is_empty();
        if is_last {
            // An empty slice would keep the message's buffer alive.
            self.unsent = Bytes::new();
        }
        Ok(Some(Message::Fragment { bytes, is_last }))
    }

    pub fn acknowledge(&mut self, fragment_count: u32, now_ms: i64) {
        for fragment in self.in_flight.drain(..self.in_flight.len().min(fragment_count as usize)) {
            self.window.record_acknowledgement(fragment.byte_count, now_ms.abs_diff(fragment.sent_at_ms));
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct FragmentReceiver {
    received: Vec<u8>,
    unacknowledged_count: u32,
}

impl FragmentReceiver {
    /// Returns the whole message after its last fragment.
    pub fn receive(&mut self, bytes: &[u8], is_last: bool) -> Result<Option<Message>> {
        if self.received.len() + bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Error::Malformed(format!("a fragmented message exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        self.received.extend_from_slice(bytes);
        self.unacknowledged_count = self.unacknowledged_count.saturating_add(1);
        Ok(is_last.then(|| postcard::from_bytes(&std::mem::take(&mut self.received))).transpose()?)
    }

    pub fn poll_acknowledgement(&mut self) -> Option<Message> {
        let fragment_count = std::mem::take(&mut self.unacknowledged_count);
        (fragment_count > 0).then_some(Message::FragmentsReceived { fragment_count })
    }
}
