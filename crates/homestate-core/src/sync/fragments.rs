//! Messages that travel in parts.
//!
//! One device's upload is pushed to the others as fast as it commits. On a slow link that would
//! fill the socket buffers for seconds, ahead of every decision and escrow recall. The sender
//! instead keeps about one bandwidth-delay product in flight, and the rest in the log. In a *paced*
//! session, which a device opens once a reply has waited, that holds for every message of the download.
//!
//! The same [`Fragment`] carries a preview of a slow frame and the remainder of an interrupted
//! message: see [`super::resumption`].

use std::collections::VecDeque;

use bytes::Bytes;

use super::window::{LATENCY_ROUND_TRIP_PERCENT, Window, WindowOptions};
use crate::{
    Result,
    limits::MAX_VALUE_BYTES,
    wire::{
        Fragment, FragmentKind, Hello, Message,
        resumption::{PREVIEW_DELAY_MS, Part, PartialMessage, PrefixHash},
    },
};

/// A message with fewer bulk bytes is sent whole, and is acknowledged only in a paced session.
pub const MIN_FRAGMENTED_BYTES: usize = 4 << 10;
/// Bounds the memory of a sender: a chunk that ends with the largest value. A larger message is sent whole, under
/// admission control.
const MAX_FRAGMENTED_BYTES: usize = MAX_VALUE_BYTES + (384 << 10);
const WINDOW_OPTIONS: WindowOptions = WindowOptions {
    initial_bytes: 32 << 10,
    min_bytes: 32 << 10,
    round_trip_percent: LATENCY_ROUND_TRIP_PERCENT,
    allowance_ms: 20,
};
/// For a link that may have as little as 32 kbit/s, where a reply would wait 8 s behind the usual window.
const LOW_BANDWIDTH_WINDOW_OPTIONS: WindowOptions =
    WindowOptions { initial_bytes: 8 << 10, min_bytes: 4 << 10, round_trip_percent: 190, allowance_ms: 25 };
/// Such a link has at least this round trip, or shows itself by an acknowledgement that is this late.
const LOW_BANDWIDTH_ROUND_TRIP_MS: u64 = 200;
const LOW_BANDWIDTH_LATENCY_MS: u64 = 4_000;
/// The allowance lets the window fill a link whose round trip a proxy hides, and is about what a reply waits.
const PACED_WINDOW_OPTIONS: WindowOptions =
    WindowOptions { initial_bytes: 4 << 10, allowance_ms: 500, ..LOW_BANDWIDTH_WINDOW_OPTIONS };
const FRAGMENTS_PER_WINDOW: usize = 4;
/// Its framing takes 2%.
const MIN_FRAGMENT_BYTES: usize = 2 << 10;

/// Reports whether the link of `hello` may have as little as 32 kbit/s.
pub fn has_low_bandwidth(hello: &Hello) -> bool {
    hello.is_paced || u64::from(hello.round_trip_ms) >= LOW_BANDWIDTH_ROUND_TRIP_MS
}

#[derive(Debug)]
struct SentFragment {
    byte_count: usize,
    sent_at_ms: i64,
}

#[derive(Debug)]
pub struct FragmentSender {
    window: Window,
    is_paced: bool,
    /// The rest of the current message, and its offset.
    unsent: Bytes,
    offset: u32,
    /// Of a remainder, until its first fragment is sent.
    prefix_hash: Option<PrefixHash>,
    in_flight: VecDeque<SentFragment>,
}

impl FragmentSender {
    pub fn new(round_trip_ms: u64, is_paced: bool) -> Self {
        let options = match round_trip_ms {
            _ if is_paced => PACED_WINDOW_OPTIONS,
            ..LOW_BANDWIDTH_ROUND_TRIP_MS => WINDOW_OPTIONS,
            _ => LOW_BANDWIDTH_WINDOW_OPTIONS,
        };
        let window = Window::new(round_trip_ms, options);
        Self { window, is_paced, unsent: Bytes::new(), offset: 0, prefix_hash: None, in_flight: VecDeque::new() }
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
            let Some(message) = poll_source()? else { return Ok(None) };
            let byte_count = if self.is_paced {
                postcard::experimental::serialized_size(&message)?
            } else {
                message.get_bulk_bytes()
            };
            if !(MIN_FRAGMENTED_BYTES..=MAX_FRAGMENTED_BYTES).contains(&byte_count) {
                if self.is_paced && message.is_download() {
                    self.in_flight.push_back(SentFragment { byte_count, sent_at_ms: now_ms });
                }
                return Ok(Some(message));
            }
            (self.unsent, self.offset, self.prefix_hash) = match message {
                Message::Fragment(Fragment { kind: FragmentKind::Remainder { prefix_hash }, offset, bytes }) => {
                    (bytes, offset, Some(prefix_hash))
                }
                message => (postcard::to_stdvec(&message)?.into(), 0, None),
            };
        }
        let byte_count =
            self.unsent.len().min((self.window.get_bytes() / FRAGMENTS_PER_WINDOW).max(MIN_FRAGMENT_BYTES));
        self.in_flight.push_back(SentFragment { byte_count, sent_at_ms: now_ms });
        let (bytes, offset) = (self.unsent.split_to(byte_count), self.offset);
        self.offset += byte_count as u32;
        if self.unsent.is_empty() {
            // An empty slice would keep the message's buffer alive.
            self.unsent = Bytes::new();
        }
        let kind =
            FragmentKind::Windowed { remaining_bytes: self.unsent.len() as u32, prefix_hash: self.prefix_hash.take() };
        Ok(Some(Message::Fragment(Fragment { kind, offset, bytes })))
    }

    pub fn acknowledge(&mut self, fragment_count: u32, now_ms: i64) {
        for fragment in self.in_flight.drain(..self.in_flight.len().min(fragment_count as usize)) {
            let latency_ms = now_ms.abs_diff(fragment.sent_at_ms);
            if latency_ms >= LOW_BANDWIDTH_LATENCY_MS && !self.is_paced {
                self.window.restart(LOW_BANDWIDTH_WINDOW_OPTIONS);
            }
            self.window.record_acknowledgement(fragment.byte_count, latency_ms);
        }
    }
}

/// A device's buffer for the one partial message of a session.
#[derive(Debug, Default)]
pub(super) struct FragmentReceiver {
    received: Vec<u8>,
    /// The length of the prefix of `received` that the store has.
    stored_bytes: usize,
    /// The store has parts that a part at offset 0 must replace.
    has_stored_parts: bool,
    /// The store is to be brought up to date.
    is_store_due: bool,
    started_at_ms: u64,
    /// The last message was a preview, so the next whole message is the one in `received`.
    is_previewed: bool,
    unacknowledged_count: u32,
    pub is_paced: bool,
}

impl FragmentReceiver {
    /// Continues with the `parts` that an earlier session stored.
    pub fn restore(&mut self, parts: impl IntoIterator<Item = Part>) {
        self.received = Part::assemble(parts);
        (self.stored_bytes, self.has_stored_parts) = (self.received.len(), !self.received.is_empty());
    }

    pub fn has_stored_parts(&self) -> bool {
        self.has_stored_parts
    }

    pub fn describe_partial(&self) -> Option<PartialMessage> {
        PartialMessage::describe(&self.received)
    }

    /// Returns `message` if it is whole, or the message that it completes.
    pub fn receive(&mut self, message: Message, now_ms: u64) -> Result<Option<Message>> {
        if (self.is_paced && message.is_download())
            || matches!(message, Message::Fragment(Fragment { kind: FragmentKind::Windowed { .. }, .. }))
        {
            self.unacknowledged_count = self.unacknowledged_count.saturating_add(1);
        }
        let Message::Fragment(fragment) = message else {
            if std::mem::take(&mut self.is_previewed) {
                self.take_received();
            }
            return Ok(Some(message));
        };
        fragment.validate()?;
        self.is_previewed = fragment.kind == FragmentKind::Preview;
        if let FragmentKind::Windowed { remaining_bytes: 0, .. } | FragmentKind::Remainder { .. } = fragment.kind {
            return fragment.complete_message(self.take_received()).map(Some);
        }
        fragment.check_prefix(&self.received)?;
        let offset = fragment.offset as usize;
        if offset == 0 {
            self.take_received();
            self.started_at_ms = now_ms;
        }
        self.received.truncate(offset);
        self.received.extend_from_slice(&fragment.bytes);
        self.stored_bytes = self.stored_bytes.min(offset);
        self.is_store_due |= self.is_previewed || self.is_paced || now_ms >= self.started_at_ms + PREVIEW_DELAY_MS;
        Ok(None)
    }

    fn take_received(&mut self) -> Vec<u8> {
        (self.stored_bytes, self.is_store_due) = (0, self.has_stored_parts);
        std::mem::take(&mut self.received)
    }

    /// Returns the part that brings the store up to date.
    pub fn take_unstored_part(&mut self) -> Option<Part> {
        std::mem::take(&mut self.is_store_due).then(|| {
            let offset = std::mem::replace(&mut self.stored_bytes, self.received.len());
            self.has_stored_parts = !self.received.is_empty();
            Part { offset: offset as u32, bytes: self.received[offset..].to_vec() }
        })
    }

    pub fn poll_acknowledgement(&mut self) -> Option<Message> {
        let fragment_count = std::mem::take(&mut self.unacknowledged_count);
        (fragment_count > 0).then_some(Message::FragmentsReceived { fragment_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ActorId, Cursor, DeviceId, Version,
        batch::{BatchBuilder, Operation, WriteHeader},
        wire::Writes,
    };

    fn build_bulk_message() -> Message {
        let header = WriteHeader {
            version: Version { actor: ActorId(1), sequence: 1 },
            device: DeviceId(1),
            operation: Operation::Put,
            key: "photo",
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        let value: Vec<u8> =
            (0..12_000u32).flat_map(|index| crate::wire::resumption::compute_hash(&index.to_le_bytes())).collect();
        let mut builder = BatchBuilder::default();
        builder.push(&header, &value);
        Message::Writes(Writes { cursor: Cursor::default(), batch: builder.finish() })
    }

    /// Pushes for 60 s, and returns the milliseconds of data queued at each acknowledgement, and the bytes delivered.
    fn simulate_push(mut sender: FragmentSender, round_trip_ms: u64, bytes_per_ms: usize) -> (Vec<i64>, usize) {
        let (message, mut acknowledgements) = (build_bulk_message(), VecDeque::new());
        let (mut now_ms, mut idle_at_ms, mut delays_ms, mut delivered_bytes) = (0, 0, Vec::new(), 0);
        while now_ms < 60_000 {
            let poll_source = || Ok(Some(message.clone()));
            while let Some(Message::Fragment(fragment)) = sender.poll_message(now_ms, poll_source).unwrap() {
                idle_at_ms = idle_at_ms.max(now_ms) + (fragment.bytes.len() / bytes_per_ms) as i64;
                acknowledgements.push_back((idle_at_ms + round_trip_ms as i64, fragment.bytes.len()));
            }
            delays_ms.push(idle_at_ms - now_ms);
            let (time_ms, byte_count) = acknowledgements.pop_front().unwrap();
            (now_ms, delivered_bytes) = (time_ms, delivered_bytes + byte_count);
            sender.acknowledge(1, now_ms);
        }
        (delays_ms, delivered_bytes)
    }

    #[test]
    fn a_reply_waits_little_behind_a_push_that_fills_the_link() {
        // With a short round trip, the first window has the usual size.
        for (round_trip_ms, bytes_per_ms, skipped_count) in [(300, 4, 0), (300, 50, 0), (100, 4, 4)] {
            let (delays_ms, delivered_bytes) =
                simulate_push(FragmentSender::new(round_trip_ms, false), round_trip_ms, bytes_per_ms);
            assert!(delays_ms[skipped_count..].iter().all(|delay_ms| *delay_ms <= 2_100), "{delays_ms:?}");
            assert!(delivered_bytes >= bytes_per_ms * 54_000, "{delivered_bytes} at {bytes_per_ms} bytes per ms");
        }
    }

    #[test]
    fn a_paced_session_fills_any_link_and_queues_little_even_if_its_round_trip_is_unknown() {
        for (round_trip_ms, bytes_per_ms) in [(0, 4), (300, 4), (300, 32), (100, 1_000)] {
            let (delays_ms, delivered_bytes) = simulate_push(FragmentSender::new(0, true), round_trip_ms, bytes_per_ms);
            assert!(delays_ms.iter().all(|delay_ms| *delay_ms <= 1_500), "{delays_ms:?}");
            assert!(delivered_bytes >= bytes_per_ms * 54_000, "{delivered_bytes} at {bytes_per_ms} bytes per ms");
        }
    }
}
