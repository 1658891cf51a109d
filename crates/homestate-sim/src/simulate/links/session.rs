//! One connection of a device: its exchange, the two channels, and the node's end.

use std::time::Duration;

use anyhow::{Result, bail};
use homestate::{
    CloseReason, Error, Exchange, Options,
    connection_policy::{CongestionDetector, IdleMode, Liveness, Route, SessionResult, TimeoutAction},
    exchange::Event,
};
use homestate_core::wire::{AddressList, Message};

use super::{
    Environment,
    channel::{Channel, DOWN, HANDSHAKE_BYTES, Profile, Received, UP},
    directory::Behavior,
};
use crate::simulate::{device::SimulatedDevice, socket::Socket};

pub enum SessionEnd {
    /// A reply waits behind the download.
    Congested,
    /// The connection is silent, and the device opens another.
    Hedged,
    Failed(Error),
}

pub struct Session {
    pub address: String,
    pub is_synchronized: bool,
    profile: Profile,
    exchange: Exchange,
    pub liveness: Liveness,
    congestion: CongestionDetector,
    socket: Socket,
    channels: [Channel; 2],
    /// The last list that the node has sent.
    sent_list: Option<AddressList>,
    /// Of the second connections that were cancelled, in each direction.
    hedge_bytes: u64,
    opened_ms: u64,
    welcomed_ms: Option<u64>,
    /// When the link stopped carrying this connection.
    cut_ms: Option<u64>,
    /// The device's revision at the last step, or `None` if a step is due anyway.
    revision: Option<u64>,
}

impl Session {
    /// `round_trip` is what the device has measured. Returns `None` if no node serves the household.
    pub fn open(
        device: &SimulatedDevice,
        address: &str,
        profile: Profile,
        round_trip: Duration,
        is_paced: bool,
        environment: &mut Environment<'_>,
    ) -> Option<Self> {
        let mut exchange = Exchange::for_cloud().with_round_trip(round_trip);
        if is_paced {
            exchange.pace_download();
        }
        let mut liveness = Liveness::new(round_trip, Options::default().keepalive_interval, environment.get_instant());
        liveness.idle_mode = IdleMode::Heartbeats;
        let mut channels = [UP, DOWN].map(|direction| Channel::new(&profile, direction));
        let request = Message::SetHeartbeats { is_enabled: true };
        channels[UP].send_message(&request, environment.cloud.now_ms).expect("a message is serializable");
        Some(Self {
            address: address.to_owned(),
            is_synchronized: false,
            profile,
            exchange,
            liveness,
            congestion: CongestionDetector::new(round_trip, is_paced),
            socket: environment.cloud.open_session(environment.household, device.store.get_principal().clone())?,
            channels,
            sent_list: None,
            hedge_bytes: 0,
            opened_ms: environment.cloud.now_ms,
            welcomed_ms: None,
            cut_ms: None,
            revision: None,
        })
    }

    pub fn count_bytes(&self, now_ms: u64) -> [u64; 2] {
        self.channels
            .each_ref()
            .map(|channel| self.hedge_bytes + channel.count_transmitted_bytes(self.cut_ms.unwrap_or(now_ms)))
    }

    pub fn get_result(&self, now_ms: u64) -> SessionResult {
        let duration = Duration::from_millis(self.welcomed_ms.map_or(0, |time_ms| now_ms - time_ms));
        let has_awaited_request = self.exchange.find_awaited_request().is_some();
        SessionResult {
            has_made_progress: self.exchange.get_statistics().has_made_progress,
            duration,
            has_awaited_request,
        }
    }

    /// The node does not learn the end of a connection that was cut silently.
    pub fn close(&self) {
        if self.cut_ms.is_none() || !self.profile.ends_silently {
            self.socket.close();
        }
    }

    /// Returns the frames that reach the device.
    fn transfer_frames(&mut self, environment: &mut Environment<'_>) -> Result<Vec<Received>> {
        let (now_ms, list) = (environment.cloud.now_ms, &environment.directory.list);
        if self.profile.session_ms.is_some_and(|session_ms| now_ms >= self.opened_ms + session_ms)
            || environment.directory.get_behavior(&self.address) != Behavior::Working
        {
            environment.history.count_event("link.cut");
            self.cut_ms = Some(now_ms);
        }
        if self.sent_list.as_ref() != Some(list) {
            self.channels[DOWN]
                .send_message(&Message::Addresses(self.sent_list.insert(list.clone()).clone()), now_ms)?;
        }
        while let Some(message) = self.socket.take_message() {
            self.channels[DOWN].send_message(&message, now_ms)?;
        }
        let is_reset = self.cut_ms.is_some() && !self.profile.ends_silently;
        self.channels[UP]
            .receive_frames(now_ms, is_reset)?
            .into_iter()
            .for_each(|frame| self.socket.deliver_message(frame.message));
        if self.channels[DOWN].is_active(now_ms) {
            self.liveness.record_input(environment.get_instant());
        }
        self.channels[DOWN].receive_frames(now_ms, is_reset)
    }

    pub fn run_step(
        &mut self,
        device: &SimulatedDevice,
        route: &mut Route,
        environment: &mut Environment<'_>,
    ) -> Result<Option<SessionEnd>> {
        let (now_ms, now) = (environment.cloud.now_ms, environment.get_instant());
        let frames = if self.cut_ms.is_none() { self.transfer_frames(environment)? } else { Vec::new() };
        let mut messages = Vec::new();
        for Received { message, frame_bytes, missing_bytes } in frames {
            environment.log_message(device, "receives", &message);
            if message == Message::Heartbeat {
                environment.history.count_event("link.heartbeat");
                self.liveness.record_heartbeat(now);
                continue;
            }
            self.congestion.record_message(&message, frame_bytes, missing_bytes, now);
            self.liveness.record_message(&message, now);
            match message {
                Message::Addresses(list) => route.accept_from_cloud(list),
                message => messages.push(message),
            }
        }
        if !messages.is_empty() || self.revision.replace(device.revision) != Some(device.revision) {
            let step = self.exchange.run_step(&device.store, messages, usize::MAX);
            let mut sent_bytes = 0;
            for message in step.messages.iter().filter(|_| self.cut_ms.is_none()) {
                environment.log_message(device, "sends", message);
                environment.record_message(message);
                sent_bytes += self.channels[UP].send_message(message, now_ms)?;
            }
            if !self.exchange.has_unacknowledged_writes() {
                self.liveness.record_upload_acknowledged(now);
            }
            self.liveness.record_step(sent_bytes, self.exchange.is_awaiting_reply(), now);
            self.congestion.record_step(self.exchange.find_awaited_request(), now);
            self.is_synchronized |= step.events.contains(&Event::Synchronized);
            if step.events.iter().any(|event| matches!(event, Event::Welcomed { .. })) {
                self.welcomed_ms = Some(now_ms);
                route.record_welcome(&self.address, None);
            }
            if let Some(error) = step.error {
                bail!("the session at {} failed: {error}", self.address);
            }
        }
        if self.cut_ms.is_some() && !self.profile.ends_silently {
            return Ok(Some(SessionEnd::Failed(CloseReason::Unavailable.into())));
        }
        if self.congestion.is_reply_blocked(now) {
            environment.history.count_event("link.paced");
            return Ok(Some(SessionEnd::Congested));
        }
        Ok(self.handle_timeout(environment))
    }

    fn handle_timeout(&mut self, environment: &mut Environment<'_>) -> Option<SessionEnd> {
        let now = environment.get_instant();
        let (_, action) = Some(self.liveness.get_timeout()).filter(|(time, _)| *time <= now)?;
        self.liveness.acknowledge_timeout(now);
        match action {
            TimeoutAction::Probe => {
                self.exchange.send_probe();
                self.revision = None;
                None
            }
            // The next byte on a working connection cancels the second one.
            TimeoutAction::Hedge if self.cut_ms.is_none() => {
                environment.history.count_event("link.needless_hedge");
                self.hedge_bytes += HANDSHAKE_BYTES;
                None
            }
            TimeoutAction::Hedge => Some(SessionEnd::Hedged),
            TimeoutAction::Abandon => Some(SessionEnd::Failed(CloseReason::Unavailable.into())),
        }
    }
}
