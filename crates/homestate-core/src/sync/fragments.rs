//! Messages that travel in parts.
//!
//! One device's upload is pushed to the others as fast as it commits. On a slow link that would
//! fill the socket buffers for seconds, ahead of every decision and escrow recall. The sender
//! instead keeps about one bandwidth-delay product in flight, and the rest in the log.
//!
//! The same [`Fragment`] carries a preview of a slow frame and the remainder of an interrupted
//! message: see [`super::resumption`].

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    resumption::{PREVIEW_DELAY_MS, Part, PartialMessage, PrefixHash, compute_hash},
    window::{Window, WindowOptions},
};
use crate::{Error, Result, limits::MAX_MESSAGE_BYTES, shared_bytes, wire::Message};

/// A message with fewer bulk bytes is sent whole, and not acknowledged.
pub(crate) const MIN_FRAGMENTED_BYTES: usize = 4 << 10;
/// Bounds the memory of a sender. A larger message is sent whole, under admission control.
const MAX_FRAGMENTED_BYTES: usize = 1 << 20;
const WINDOW_OPTIONS: WindowOptions = WindowOptions { initial_bytes: 32 << 10, min_bytes: 32 << 10, processing_ms: 20 };
/// For a link that may have as little as 32 kbit/s, where a reply would wait 8 s behind the usual window.
const LOW_BANDWIDTH_WINDOW_OPTIONS: WindowOptions =
    WindowOptions { initial_bytes: 8 << 10, min_bytes: 4 << 10, ..WINDOW_OPTIONS };
/// Such a link has at least this round trip, or shows itself by an acknowledgement that is this late.
const LOW_BANDWIDTH_ROUND_TRIP_MS: u64 = 200;
const LOW_BANDWIDTH_LATENCY_MS: u64 = 4_000;
const FRAGMENTS_PER_WINDOW: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentKind {
    /// A copy of bytes of the next frame, which is still arriving. An empty one at offset 0 tells
    /// the receiver to discard its partial message.
    Preview,
    /// Sent under a window, and acknowledged by [`Message::FragmentsReceived`].
    Windowed { is_last: bool },
    /// The rest of a message whose prefix the receiver holds from an earlier session.
    Remainder { prefix_hash: PrefixHash },
}

/// A byte range of an encoded [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub kind: FragmentKind,
    pub offset: u32,
    #[serde(with = "shared_bytes")]
    pub bytes: Bytes,
}

impl Fragment {
    pub(crate) fn validate(&self) -> Result<()> {
        if self.offset as usize + self.bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Error::Malformed(format!("a fragmented message exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        Ok(())
    }

    /// Decodes the message that this fragment completes. `received` holds the bytes before it.
    pub(crate) fn complete_message(&self, mut received: Vec<u8>) -> Result<Message> {
        received.truncate(self.offset as usize);
        if received.len() != self.offset as usize
            || matches!(self.kind, FragmentKind::Remainder { prefix_hash } if prefix_hash != compute_hash(&received))
        {
            return Err(build_prefix_error(self.offset));
        }
        received.extend_from_slice(&self.bytes);
        match shared_bytes::with_source(&received.into(), |bytes| postcard::from_bytes(bytes))? {
            Message::Fragment(_) => Err(Error::Malformed("a fragmented message is itself a fragment".to_owned())),
            message => Ok(message),
        }
    }
}

fn build_prefix_error(offset: u32) -> Error {
    Error::Protocol(format!("the {offset} bytes before a fragment are missing, or another session replaced them"))
}

#[derive(Debug)]
struct SentFragment {
    byte_count: usize,
    sent_at_ms: i64,
}

#[derive(Debug)]
pub(crate) struct FragmentSender {
    window: Window,
    /// The rest of the current message, and its offset.
    unsent: Bytes,
    offset: u32,
    in_flight: VecDeque<SentFragment>,
}

impl FragmentSender {
    pub fn new(round_trip_ms: u64) -> Self {
        let options =
            if round_trip_ms < LOW_BANDWIDTH_ROUND_TRIP_MS { WINDOW_OPTIONS } else { LOW_BANDWIDTH_WINDOW_OPTIONS };
        let window = Window::new(round_trip_ms, options);
        Self { window, unsent: Bytes::new(), offset: 0, in_flight: VecDeque::new() }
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
                Some(Message::Fragment(fragment)) => return Ok(Some(Message::Fragment(fragment))),
                Some(message) if (MIN_FRAGMENTED_BYTES..=MAX_FRAGMENTED_BYTES).contains(&message.get_bulk_bytes()) => {
                    (self.unsent, self.offset) = (postcard::to_stdvec(&message)?.into(), 0);
                }
                other => return Ok(other),
            }
        }
        let byte_count = self.unsent.len().min(self.window.get_bytes() / FRAGMENTS_PER_WINDOW);
        self.in_flight.push_back(SentFragment { byte_count, sent_at_ms: now_ms });
        let (bytes, offset) = (self.unsent.split_to(byte_count), self.offset);
        self.offset += byte_count as u32;
        let is_last = self.unsent.is_empty();
        if is_last {
            // An empty slice would keep the message's buffer alive.
            self.unsent = Bytes::new();
        }
        Ok(Some(Message::Fragment(Fragment { kind: FragmentKind::Windowed { is_last }, offset, bytes })))
    }

    pub fn acknowledge(&mut self, fragment_count: u32, now_ms: i64) {
        for fragment in self.in_flight.drain(..self.in_flight.len().min(fragment_count as usize)) {
            let latency_ms = now_ms.abs_diff(fragment.sent_at_ms);
            if latency_ms >= LOW_BANDWIDTH_LATENCY_MS {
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
}

impl FragmentReceiver {
    /// Continues with the `parts` that an earlier session stored.
    pub fn restore(parts: impl IntoIterator<Item = Part>) -> Self {
        let received = Part::assemble(parts);
        Self { stored_bytes: received.len(), has_stored_parts: !received.is_empty(), received, ..Self::default() }
    }

    pub fn has_stored_parts(&self) -> bool {
        self.has_stored_parts
    }

    pub fn describe_partial(&self) -> Option<PartialMessage> {
        PartialMessage::describe(&self.received)
    }

    /// Returns `message` if it is whole, or the message that it completes.
    pub fn receive(&mut self, message: Message, now_ms: u64) -> Result<Option<Message>> {
        let Message::Fragment(fragment) = message else {
            if std::mem::take(&mut self.is_previewed) {
                self.take_received();
            }
            return Ok(Some(message));
        };
        fragment.validate()?;
        self.is_previewed = fragment.kind == FragmentKind::Preview;
        if let FragmentKind::Windowed { .. } = fragment.kind {
            self.unacknowledged_count = self.unacknowledged_count.saturating_add(1);
        }
        if let FragmentKind::Windowed { is_last: true } | FragmentKind::Remainder { .. } = fragment.kind {
            return fragment.complete_message(self.take_received()).map(Some);
        }
        let offset = fragment.offset as usize;
        if offset > self.received.len() {
            return Err(build_prefix_error(fragment.offset));
        }
        if offset == 0 {
            self.take_received();
            self.started_at_ms = now_ms;
        }
        self.received.truncate(offset);
        self.received.extend_from_slice(&fragment.bytes);
        self.stored_bytes = self.stored_bytes.min(offset);
        self.is_store_due |= self.is_previewed || now_ms >= self.started_at_ms + PREVIEW_DELAY_MS;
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
        let value: Vec<u8> = (0..12_000u32).flat_map(|index| compute_hash(&index.to_le_bytes())).collect();
        let mut builder = BatchBuilder::default();
        builder.push(&header, &value);
        Message::Writes(Writes { cursor: Cursor::default(), batch: builder.finish() })
    }

    /// Pushes for 60 s, and returns the milliseconds of data queued at each acknowledgement, and the bytes delivered.
    fn simulate_push(round_trip_ms: u64, bytes_per_ms: usize) -> (Vec<i64>, usize) {
        let message = build_bulk_message();
        let (mut sender, mut acknowledgements) = (FragmentSender::new(round_trip_ms), VecDeque::new());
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
            let (delays_ms, delivered_bytes) = simulate_push(round_trip_ms, bytes_per_ms);
            assert!(delays_ms[skipped_count..].iter().all(|delay_ms| *delay_ms <= 2_100), "{delays_ms:?}");
            assert!(delivered_bytes >= bytes_per_ms * 54_000, "{delivered_bytes} at {bytes_per_ms} bytes per ms");
        }
    }
}
