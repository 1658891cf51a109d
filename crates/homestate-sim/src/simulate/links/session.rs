//! Drives a device's [`Connection`] over two simulated channels, to the node's end.

use std::time::Duration;

use anyhow::{Result, bail};
use homestate::{
    CloseReason, Error, Exchange, Options,
    connection_policy::{Connection, IdleMode, Input, Route, TimeoutAction},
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
    pub connection: Connection,
    socket: Socket,
    channels: [Channel; 2],
    /// The last list that the node has sent.
    sent_list: Option<AddressList>,
    /// Of the second connections that were cancelled, in each direction.
    hedge_bytes: u64,
    opened_ms: u64,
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
        let (keepalive_interval, now) = (Options::default().keepalive_interval, environment.get_instant());
        let mut connection = Connection::new(Exchange::for_cloud(), round_trip, keepalive_interval, now);
        if is_paced {
            connection.pace_download();
        }
        connection.liveness.idle_mode = IdleMode::Heartbeats;
        Some(Self {
            address: address.to_owned(),
            is_synchronized: false,
            profile,
            connection,
            socket: environment.cloud.open_session(environment.household, device.store.get_principal().clone())?,
            channels: [UP, DOWN].map(|direction| Channel::new(&profile, direction)),
            sent_list: None,
            hedge_bytes: 0,
            opened_ms: environment.cloud.now_ms,
            cut_ms: None,
            revision: None,
        })
    }

    pub fn count_bytes(&self, now_ms: u64) -> [u64; 2] {
        self.channels
            .each_ref()
            .map(|channel| self.hedge_bytes + channel.count_transmitted_bytes(self.cut_ms.unwrap_or(now_ms)))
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
            self.connection.liveness.record_input(environment.get_instant());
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
            match self.connection.receive_message(message, frame_bytes, missing_bytes, now) {
                Input::Heartbeat => environment.history.count_event("link.heartbeat"),
                Input::Keepalive => {}
                Input::Restart => bail!("the node at {} restarted the session, which only a relay does", self.address),
                Input::Addresses(list) => route.accept_from_cloud(list),
                Input::Message(message) => messages.push(message),
            }
        }
        let has_input = !messages.is_empty();
        if has_input || self.revision.replace(device.revision) != Some(device.revision) {
            let mut exchange = self.connection.begin_step();
            let mut step = exchange.run_step(&device.store, messages, usize::MAX);
            let queue_message = |message: &Message| {
                if self.cut_ms.is_some() {
                    return Ok(0);
                }
                environment.log_message(device, "sends", message);
                environment.record_message(message);
                Ok(self.channels[UP].send_message(message, now_ms).expect("a message is serializable"))
            };
            if let Err(error) = self.connection.finish_step(exchange, &mut step, has_input, queue_message, now) {
                bail!("the session at {} failed: {error}", self.address);
            }
            self.is_synchronized |= step.events.contains(&Event::Synchronized);
            if step.events.iter().any(|event| matches!(event, Event::Welcomed { .. })) {
                route.record_welcome(&self.address, None);
            }
        }
        if self.cut_ms.is_some() && !self.profile.ends_silently {
            return Ok(Some(SessionEnd::Failed(CloseReason::Unavailable.into())));
        }
        if self.connection.congestion.is_reply_blocked(now) {
            environment.history.count_event("link.paced");
            return Ok(Some(SessionEnd::Congested));
        }
        Ok(self.handle_timeout(environment))
    }

    fn handle_timeout(&mut self, environment: &mut Environment<'_>) -> Option<SessionEnd> {
        match self.connection.poll_timeout(environment.get_instant())? {
            TimeoutAction::Probe => {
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
