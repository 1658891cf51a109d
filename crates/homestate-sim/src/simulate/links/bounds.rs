//! The time and the bytes that a link allows for a transfer.

use homestate_core::wire::HEARTBEAT_INTERVAL_MS;

use super::{
    channel::{DOWN, HANDSHAKE_BYTES, Profile, UP},
    scenario::STEP_MS,
};

/// A transfer may take this many fifths of the link's minimum, in time and in bytes.
const ALLOWED_FIFTHS: u64 = 6;
/// The acknowledgements of a transfer may have one byte for this many. At 32 kbit/s they take 2.8%: a frame of 28 bytes
/// for each 250 ms.
const ACKNOWLEDGEMENT_DIVISOR: u64 = 25;
/// Covers a session's `Hello`, `Welcome`, addresses, decisions and acknowledgements, in each direction.
const SESSION_BYTES: u64 = 1_000;
/// `Hello`, a manifest or a lookup, the upload and the download.
const SESSION_ROUND_TRIP_COUNT: u64 = 4;
/// A silent disconnect loses what has arrived since the last preview.
const UNSTORED_MS: u64 = 750;
/// A device notices the silence of a connection that was moving bytes within this time.
const SILENCE_MS: u64 = 12_000;

/// The documented backoff: its first delay, growth factor and limit.
const BACKOFF_MS: (f64, f64, f64) = (25.0, 1.5, 15_000.0);

impl Profile {
    /// Returns how long a device that awaits no reply may stay disconnected, after the link has cut `empty_session_count`
    /// sessions that had nothing to exchange. Only a missing heartbeat tells it of a silent cut.
    pub fn compute_idle_limit_ms(&self, empty_session_count: u32) -> u64 {
        let (initial_ms, growth_factor, max_ms) = BACKOFF_MS;
        let backoff_ms = (initial_ms * growth_factor.powi(empty_session_count as i32)).min(max_ms) as u64;
        self.session_ms
            .map_or(0, |_| backoff_ms + if self.ends_silently { HEARTBEAT_INTERVAL_MS + SILENCE_MS } else { 0 })
    }

    /// Returns the time from a dial until the session's first answer, at an address that works.
    fn get_connection_ms(&self) -> u64 {
        self.round_trip_ms + self.get_tls_ms() + 4 * STEP_MS
    }

    fn get_session_overhead_ms(&self) -> u64 {
        let transfer_ms = self.get_transfer_ms(UP, SESSION_BYTES).max(self.get_transfer_ms(DOWN, SESSION_BYTES));
        SESSION_ROUND_TRIP_COUNT * (self.round_trip_ms + STEP_MS) + transfer_ms
    }

    /// Returns the time to get past `unresponsive_count` addresses: 1, 4, 9... times 150 ms and three round trips.
    fn get_search_ms(&self, unresponsive_count: u64) -> u64 {
        (1..=unresponsive_count).map(|index| index * index * (150 + 3 * self.round_trip_ms.max(100) + STEP_MS)).sum()
    }

    /// Returns how many sessions `transfer_ms` of link time needs.
    fn count_sessions(&self, transfer_ms: u64) -> u64 {
        let lost_ms = self.get_session_overhead_ms() / 2 + if self.ends_silently { UNSTORED_MS } else { 0 };
        self.session_ms.map_or(1, |session_ms| transfer_ms / (session_ms - lost_ms) + 2)
    }

    /// Returns the time in which a device must find the cloud and transfer `byte_counts`.
    pub fn compute_time_limit_ms(&self, byte_counts: [u64; 2], unresponsive_count: u64) -> u64 {
        let transfer_ms = [UP, DOWN].map(|direction| self.get_transfer_ms(direction, byte_counts[direction]));
        let transfer_ms = (transfer_ms[UP] + transfer_ms[DOWN]) * ALLOWED_FIFTHS / 5;
        let session_ms = match self.session_ms {
            Some(session_ms) => session_ms + if self.ends_silently { SILENCE_MS } else { 0 },
            None => transfer_ms + self.get_session_overhead_ms(),
        };
        self.get_search_ms(unresponsive_count)
            + self.count_sessions(transfer_ms) * (self.get_connection_ms() + session_ms)
    }

    /// Returns the time in which a connected device must have a decision, however much its download has queued.
    pub fn compute_decision_limit_ms(&self) -> u64 {
        2_000 + 4 * self.round_trip_ms + self.get_connection_ms() + self.get_session_overhead_ms()
    }

    /// Returns the bytes that may cross the link in `direction` for `required_bytes`.
    pub fn compute_byte_limit(&self, direction: usize, required_bytes: [u64; 2], handshake_count: u64) -> u64 {
        let lost_ms = self.round_trip_ms + if self.ends_silently { UNSTORED_MS } else { STEP_MS };
        required_bytes[direction] * ALLOWED_FIFTHS / 5
            + required_bytes[1 - direction] / ACKNOWLEDGEMENT_DIVISOR
            + handshake_count.max(1) * (HANDSHAKE_BYTES + SESSION_BYTES + lost_ms * self.bytes_per_ms[direction])
    }

    /// Returns how many connections a device may open in `duration_ms`: one for each that is cut, one that it paces, and
    /// one that loses the race between its addresses.
    pub fn compute_handshake_limit(&self, duration_ms: u64) -> u64 {
        2 * (2 + self.session_ms.map_or(0, |session_ms| duration_ms / session_ms))
    }
}
