//! One authenticated connection without I/O: its exchange, and when it is probed, hedged, paced or abandoned.
//!
//! A driver passes each frame to [`Connection::receive_message`], and brackets each step of the exchange with
//! [`Connection::begin_step`] and [`Connection::finish_step`]. The step may run on another thread while frames arrive.

use homestate_core::wire::{AddressList, Message};
use tokio::time::{Duration, Instant};

use super::{
    backoff::SessionResult,
    congestion::CongestionDetector,
    liveness::{IdleMode, Liveness, TimeoutAction},
};
use crate::{
    CloseReason, Error, Exchange, Result,
    exchange::{Event, Step},
};

/// What a received message asks of the driver.
#[allow(clippy::large_enum_variant, reason = "it is consumed at once, and usually has a message")]
pub enum Input {
    /// It shows that the node runs, but not that it receives anything.
    Heartbeat,
    Keepalive,
    /// The node has ended the session, and waits for [`Connection::restart_session`].
    Restart,
    Addresses(AddressList),
    /// For the next step.
    Message(Message),
}

#[derive(Clone, Copy)]
enum Remote {
    /// With what this session has last sent in [`Message::SetHeartbeats`].
    Cloud {
        has_heartbeats: bool,
    },
    Peer,
}

pub struct Connection {
    pub liveness: Liveness,
    pub congestion: CongestionDetector,
    /// `None` only while a step runs.
    exchange: Option<Exchange>,
    remote: Remote,
    round_trip: Duration,
    has_run_step: bool,
    /// When the other side accepted the session.
    welcome_time: Option<Instant>,
    has_made_progress: bool,
}

impl Connection {
    pub fn new(exchange: Exchange, round_trip: Duration, keepalive_interval: Duration, now: Instant) -> Self {
        Self {
            liveness: Liveness::new(round_trip, keepalive_interval, now),
            congestion: CongestionDetector::new(round_trip, false),
            remote: if exchange.is_cloud() { Remote::Cloud { has_heartbeats: false } } else { Remote::Peer },
            exchange: Some(exchange.with_round_trip(round_trip)),
            round_trip,
            has_run_step: false,
            welcome_time: None,
            has_made_progress: false,
        }
    }

    pub fn is_cloud(&self) -> bool {
        matches!(self.remote, Remote::Cloud { .. })
    }

    pub fn get_exchange(&self) -> &Exchange {
        self.exchange.as_ref().expect("no step is running")
    }

    /// The next step sends what the caller queues.
    pub fn modify_exchange(&mut self) -> &mut Exchange {
        self.exchange.as_mut().expect("no step is running")
    }

    /// Makes the cloud send the whole download under a window. Call it before the first step.
    pub fn pace_download(&mut self) {
        self.congestion = CongestionDetector::new(self.round_trip, true);
        self.modify_exchange().pace_download();
    }

    /// Answers [`Input::Restart`] with a new exchange. The driver sends [`Message::Restart`], and the next step `Hello`.
    pub fn restart_session(&mut self, now: Instant) {
        self.exchange = Some(Exchange::for_cloud().with_round_trip(self.round_trip));
        self.remote = Remote::Cloud { has_heartbeats: false };
        (self.welcome_time, self.has_made_progress) = (None, false);
        self.liveness.restart(now);
        if self.congestion.is_paced() {
            self.pace_download();
        } else {
            self.congestion = CongestionDetector::new(self.round_trip, false);
        }
    }

    /// Returns what the session has achieved, which is nothing if a step has failed.
    pub fn get_result(&self, now: Instant) -> SessionResult {
        let duration = self.welcome_time.map_or(Duration::ZERO, |time| now - time);
        let has_awaited_request = self.exchange.as_ref().and_then(Exchange::find_awaited_request).is_some();
        SessionResult { has_made_progress: self.has_made_progress, duration, has_awaited_request }
    }

    /// Reports whether writes have left, and the other side has not accepted the session.
    pub fn has_unanswered_upload(&self) -> bool {
        self.welcome_time.is_none() && self.exchange.as_ref().is_some_and(Exchange::has_unacknowledged_writes)
    }

    /// `missing_bytes` are those that an incomplete frame lacks.
    pub fn receive_message(
        &mut self,
        message: Message,
        frame_bytes: usize,
        missing_bytes: usize,
        now: Instant,
    ) -> Input {
        if matches!(message, Message::Heartbeat) {
            self.liveness.record_heartbeat(now);
            return Input::Heartbeat;
        }
        self.liveness.record_message(&message, now);
        self.congestion.record_message(&message, frame_bytes, missing_bytes, now);
        match message {
            Message::Restart if self.is_cloud() => Input::Restart,
            message if self.is_cloud() && message.is_keepalive() => Input::Keepalive,
            Message::Addresses(list) => Input::Addresses(list),
            message => Input::Message(message),
        }
    }

    /// Returns the action of the timeout that is due, if any. For a probe it has queued the ping, and a step must follow.
    pub fn poll_timeout(&mut self, now: Instant) -> Option<TimeoutAction> {
        let (_, action) = Some(self.liveness.get_timeout()).filter(|(time, _)| *time <= now)?;
        self.liveness.acknowledge_timeout(now);
        if action == TimeoutAction::Probe {
            self.modify_exchange().send_probe();
        }
        Some(action)
    }

    /// Lends the exchange for one step.
    pub fn begin_step(&mut self) -> Exchange {
        self.exchange.take().expect("no step is running")
    }

    /// Passes the messages of `step` to `queue_message`, which returns each one's size. `has_input` says whether the step had
    /// any. An error ends the session.
    pub fn finish_step(
        &mut self,
        exchange: Exchange,
        step: &mut Step,
        has_input: bool,
        queue_message: impl FnMut(&Message) -> Result<usize>,
        now: Instant,
    ) -> Result<()> {
        step.messages.extend(self.take_heartbeat_request().filter(|_| step.error.is_none()));
        if step.events.iter().any(|event| matches!(event, Event::Welcomed { .. })) {
            self.welcome_time = Some(now);
        }
        self.has_made_progress = exchange.get_statistics().has_made_progress;
        let queued_bytes: Result<usize> = step.messages.iter().map(queue_message).sum();
        if !exchange.has_unacknowledged_writes() {
            self.liveness.record_upload_acknowledged(now);
        }
        if !std::mem::replace(&mut self.has_run_step, true) || has_input {
            // The time of this side's own work is not silence.
            self.liveness.record_input(now);
        }
        self.liveness.record_step(*queued_bytes.as_ref().unwrap_or(&0), exchange.is_awaiting_reply(), now);
        self.congestion.record_step(exchange.find_awaited_request(), now);
        self.exchange = Some(exchange);
        let Some(error) = step.error.take().or(queued_bytes.err()) else { return Ok(()) };
        // The same failure is likely to follow the same transfer in the next session.
        if !matches!(error, Error::Closed(CloseReason::Unavailable)) {
            (self.welcome_time, self.has_made_progress) = (None, false);
        }
        Err(error)
    }

    fn take_heartbeat_request(&mut self) -> Option<Message> {
        let Remote::Cloud { has_heartbeats } = &mut self.remote else { return None };
        let is_enabled = self.liveness.idle_mode == IdleMode::Heartbeats;
        (std::mem::replace(has_heartbeats, is_enabled) != is_enabled).then_some(Message::SetHeartbeats { is_enabled })
    }
}
