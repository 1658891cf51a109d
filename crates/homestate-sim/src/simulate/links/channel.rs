//! A device's link: its bandwidth and delay, and the frames in transit in one direction.

use std::collections::VecDeque;

use anyhow::Result;
use homestate_core::wire::{
    Message,
    resumption::{MIN_PREVIEWED_BYTES, PREVIEW_DELAY_MS, PREVIEW_INTERVAL_MS, build_preview},
};
use rand::{Rng as _, rngs::SmallRng};

use crate::simulate::choose;

/// The length of a frame, and the header and tag of its TLS record.
const FRAME_OVERHEAD_BYTES: u64 = 26;
/// Of a TLS handshake with certificates, in each direction.
pub const HANDSHAKE_BYTES: u64 = 1_200;
pub const UP: usize = 0;
pub const DOWN: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// Indexed by [`UP`] and [`DOWN`].
    pub bytes_per_ms: [u64; 2],
    pub round_trip_ms: u64,
    /// The device dials a local proxy, and so takes the link for a fast one.
    pub hides_round_trip: bool,
    /// Each connection ends this long after its handshake.
    pub session_ms: Option<u64>,
    /// It ends without a reset, so neither side is told.
    pub ends_silently: bool,
}

impl Profile {
    pub const FAST: Self = Self {
        bytes_per_ms: [10_000; 2],
        round_trip_ms: 10,
        hides_round_trip: false,
        session_ms: None,
        ends_silently: false,
    };

    /// Draws a link of 32 to 256 kbit/s.
    pub fn draw(random: &mut SmallRng) -> Self {
        Self {
            bytes_per_ms: choose(random, &[[4, 4], [4, 32], [8, 8], [32, 32]]),
            round_trip_ms: choose(random, &[10, 100, 300]),
            hides_round_trip: random.random_bool(0.3),
            session_ms: choose(random, &[None, None, Some(3_000), Some(6_000)]),
            ends_silently: random.random_bool(0.3),
        }
    }

    pub fn get_transfer_ms(&self, direction: usize, byte_count: u64) -> u64 {
        byte_count / self.bytes_per_ms[direction]
    }

    /// Returns the duration of the TLS handshake.
    pub fn get_tls_ms(&self) -> u64 {
        self.round_trip_ms + self.get_transfer_ms(UP, HANDSHAKE_BYTES) + self.get_transfer_ms(DOWN, HANDSHAKE_BYTES)
    }
}

struct Frame {
    bytes: Vec<u8>,
    is_heartbeat: bool,
    /// When its first and its last byte arrive.
    arrival_ms: [u64; 2],
    previewed_bytes: usize,
    next_preview_ms: u64,
}

/// A received frame, or the preview of one.
pub struct Received {
    pub message: Message,
    pub frame_bytes: usize,
    pub missing_bytes: usize,
}

/// One direction of a connection. Its buffers accept any number of bytes, as those of a socket and a proxy nearly do.
pub struct Channel {
    bytes_per_ms: u64,
    delay_ms: u64,
    frames: VecDeque<Frame>,
    /// When the frames that were sent have left, in bytes of link time.
    busy_until_bytes: u64,
    sent_bytes: u64,
}

impl Channel {
    pub fn new(profile: &Profile, direction: usize) -> Self {
        let (bytes_per_ms, delay_ms) = (profile.bytes_per_ms[direction], profile.round_trip_ms / 2);
        Self { bytes_per_ms, delay_ms, frames: VecDeque::new(), busy_until_bytes: 0, sent_bytes: 0 }
    }

    /// Returns the length of the frame.
    pub fn send_message(&mut self, message: &Message, now_ms: u64) -> Result<usize> {
        let bytes = postcard::to_stdvec(message)?;
        let (byte_count, start_bytes) = (bytes.len(), self.busy_until_bytes.max(now_ms * self.bytes_per_ms));
        self.busy_until_bytes = start_bytes + byte_count as u64 + FRAME_OVERHEAD_BYTES;
        self.sent_bytes += byte_count as u64 + FRAME_OVERHEAD_BYTES;
        let arrival_ms = [start_bytes, self.busy_until_bytes].map(|bytes| bytes / self.bytes_per_ms + self.delay_ms);
        self.frames.push_back(Frame {
            bytes,
            is_heartbeat: *message == Message::Heartbeat,
            arrival_ms,
            previewed_bytes: 0,
            next_preview_ms: arrival_ms[0] + PREVIEW_DELAY_MS,
        });
        Ok(byte_count)
    }

    /// Returns the bytes that have used the link, without those that are still buffered.
    pub fn count_transmitted_bytes(&self, now_ms: u64) -> u64 {
        self.sent_bytes - self.busy_until_bytes.saturating_sub(now_ms * self.bytes_per_ms)
    }

    /// Reports whether bytes other than a heartbeat's are arriving.
    pub fn is_active(&self, now_ms: u64) -> bool {
        self.frames.iter().find(|frame| !frame.is_heartbeat).is_some_and(|frame| frame.arrival_ms[0] <= now_ms)
    }

    /// Returns the whole frames that have arrived, and a preview of the next if one is due or the channel `is_reset`.
    pub fn receive_frames(&mut self, now_ms: u64, is_reset: bool) -> Result<Vec<Received>> {
        let mut received = Vec::new();
        while let Some(Frame { bytes, .. }) = self.frames.pop_front_if(|frame| frame.arrival_ms[1] <= now_ms) {
            received.push(Received {
                message: postcard::from_bytes(&bytes)?,
                frame_bytes: bytes.len(),
                missing_bytes: 0,
            });
        }
        if let Some(Frame { bytes, arrival_ms: [start_ms, end_ms], previewed_bytes, next_preview_ms, .. }) =
            self.frames.front_mut()
            && bytes.len() >= MIN_PREVIEWED_BYTES
            && now_ms > if is_reset { *start_ms } else { *next_preview_ms }
        {
            let byte_count = bytes.len() * (now_ms - *start_ms) as usize / (*end_ms - *start_ms) as usize;
            if let Some(message) = build_preview(&bytes[..byte_count], *previewed_bytes) {
                received.push(Received {
                    message,
                    frame_bytes: byte_count - *previewed_bytes,
                    missing_bytes: bytes.len() - byte_count,
                });
                (*previewed_bytes, *next_preview_ms) = (byte_count, now_ms + PREVIEW_INTERVAL_MS);
            }
        }
        Ok(received)
    }
}
