//! Detects a holder that has stopped responding without closing its connection, so that no recall waits for it.
//!
//! A recall pings each connected device. One that misses the timeout does not count as connected until it answers.

use homestate_core::{DeviceId, escrow::RECALL_TIMEOUT_MS, wire::Message};

use super::{
    Authority,
    session::{Phase, Session},
};

const TIMEOUT_ROUND_TRIP_COUNT: i64 = 4;
/// The timeout is also at least this many times the duration of the last ping, which includes queues and disk syncs.
const TIMEOUT_PING_COUNT: i64 = 2;
/// Covers the device's disk syncs on a fast link.
const MIN_TIMEOUT_MS: i64 = 250;
/// A ping waits behind the download, which is assumed to drain at this rate: 1 Mbit/s.
const MIN_DOWNLOAD_BYTES_PER_MS: usize = 125;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Responsive,
    /// The timeout starts once no round is in flight, so that a slow commit does not count against it.
    Queued,
    Sent {
        deadline_ms: i64,
    },
    Unresponsive,
}

#[derive(Clone, Copy, Debug)]
enum Input {
    Recall,
    /// No round is in flight at this time.
    Time(i64),
    Pong,
    /// Any other message, behind which the pong may be queued.
    Upload,
}

#[derive(Debug, Default)]
pub(super) struct Probe {
    state: State,
    /// As `Hello` has stated it.
    pub round_trip_ms: u32,
    /// 0 if the device has not measured its round trip. It is then never pinged.
    timeout_ms: i64,
    download_end_ms: i64,
    /// When the timeout of the last ping started, until its duration is measured.
    ping_start_ms: Option<i64>,
}

impl Probe {
    pub fn set_round_trip_ms(&mut self, round_trip_ms: u32) {
        self.round_trip_ms = round_trip_ms;
        if round_trip_ms > 0 {
            self.update_timeout(0);
        }
    }

    fn update_timeout(&mut self, ping_duration_ms: i64) {
        let stated_ms = (i64::from(self.round_trip_ms) * TIMEOUT_ROUND_TRIP_COUNT).max(MIN_TIMEOUT_MS);
        self.timeout_ms = stated_ms.max((ping_duration_ms * TIMEOUT_PING_COUNT).min(RECALL_TIMEOUT_MS));
    }

    /// Returns whether `message` makes an unresponsive device responsive again.
    pub fn record_message(&mut self, message: &Message) -> bool {
        self.apply_input(if matches!(message, Message::Pong { .. }) { Input::Pong } else { Input::Upload })
    }

    pub fn record_download(&mut self, byte_count: usize, now_ms: i64) {
        let end_ms = self.download_end_ms.max(now_ms) + (byte_count / MIN_DOWNLOAD_BYTES_PER_MS) as i64;
        self.download_end_ms = end_ms.min(now_ms + RECALL_TIMEOUT_MS);
    }

    pub fn get_deadline_ms(&self) -> Option<i64> {
        match self.state {
            State::Queued => Some(i64::MIN),
            State::Sent { deadline_ms } => Some(deadline_ms),
            State::Responsive => self.ping_start_ms.map(|_| i64::MIN),
            State::Unresponsive => None,
        }
    }

    /// Returns whether the device has become unresponsive, or responsive again.
    fn apply_input(&mut self, input: Input) -> bool {
        let previous = self.state;
        self.state = match (previous, input) {
            (State::Responsive, Input::Recall) | (State::Sent { .. }, Input::Upload) => State::Queued,
            (State::Queued, Input::Time(now_ms)) => State::Sent {
                deadline_ms: *self.ping_start_ms.insert(now_ms.max(self.download_end_ms)) + self.timeout_ms,
            },
            (State::Responsive, Input::Time(now_ms)) => {
                self.ping_start_ms.take().into_iter().for_each(|start_ms| self.update_timeout(now_ms - start_ms));
                State::Responsive
            }
            (State::Sent { deadline_ms }, Input::Time(now_ms)) if deadline_ms <= now_ms => State::Unresponsive,
            (_, Input::Pong) => State::Responsive,
            (state, _) => state,
        };
        (previous == State::Unresponsive) != (self.state == State::Unresponsive)
    }
}

impl Session {
    /// Reports whether the session's device can be granted money, and asked for it.
    pub fn is_connected(&self) -> bool {
        self.phase == Phase::Synchronized
            && self.principal.device != DeviceId::CLOUD
            && self.probe.state != State::Unresponsive
    }

    /// Queues a ping, unless one is unanswered.
    pub fn start_probe(&mut self) {
        if self.is_connected() && self.probe.timeout_ms > 0 && self.probe.state == State::Responsive {
            self.probe.apply_input(Input::Recall);
            self.unconfirmed_replies.push(Message::Ping { id: 0 });
        }
    }
}

impl Authority {
    /// Starts and expires the timeouts. No round may be in flight.
    pub(super) fn advance_probes(&mut self, now_ms: i64) {
        for session in self.sessions.values_mut() {
            self.is_evaluation_requested |= session.probe.apply_input(Input::Time(now_ms));
        }
    }

    pub(super) fn get_probe_deadline_ms(&self) -> Option<i64> {
        self.sessions.values().filter_map(|session| session.probe.get_deadline_ms()).min()
    }
}
