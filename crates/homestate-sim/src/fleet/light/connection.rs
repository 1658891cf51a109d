//! The connections of a light device. Every decision is that of the core's [`Session`] or of
//! [`homestate::connection_policy`]. A hedge replaces a silent connection after its TLS handshake, and not only after
//! its welcome.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use homestate::{
    ConnectionPhase, Error, Options, Result, SystemRandom,
    connection_policy::{
        Backoff, HandshakeProgress, IdleMode, Liveness, Priority, SessionResult, TimeoutAction, URGENT_DURATION,
    },
};
use homestate_core::{
    contract::{self, Attempt, GateReply, Reason},
    limits::MAX_MESSAGE_BYTES,
    request::{Request, Response},
    sync::{Event, Session, SessionConfig},
    wire::{Message, Welcome},
};
use homestate_net::{Connector, Framed, Protocol, TlsStream};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::io::InspectReader;

use super::{LightDevice, LightHousehold, replica::LightReplica};
use crate::fleet::{link::LinkStream, measure::ConnectionLog};

/// The interval of the pings of a device in the background.
const BACKGROUND_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(25 * 60);
const MAX_HEDGE_COUNT: usize = 2;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

type InputRecorder = Box<dyn FnMut(&[u8]) + Send>;
type Stream = TlsStream<InspectReader<LinkStream, InputRecorder>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Synchronize,
    StayConnected,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DialFailure {
    Unreachable,
    /// The node closed the connection during the handshake.
    Shed,
    /// The same after it had started its answer.
    Busy,
}

struct Connection {
    framed: Framed<Stream>,
    address: String,
    round_trip: Duration,
}

/// One session of a connection. A change of the leader starts the next.
struct SessionDriver<'a> {
    household: &'a Arc<LightHousehold>,
    device: &'a LightDevice,
    session: Session,
    liveness: Liveness,
    start_time: Instant,
    phase: ConnectionPhase,
    leader_hint: Option<String>,
    /// The earlier actions have been sent or need not be.
    next_action_index: usize,
    /// The request id and the action index of each unanswered submission.
    submissions: Vec<(u64, usize)>,
}

fn build_error(address: &str, cause: impl ToString) -> Error {
    Error::Connection { address: address.to_owned(), cause: cause.to_string() }
}

impl LightHousehold {
    /// Connects again after each failure, until `goal` is reached. Fails if no retry can succeed.
    pub(super) async fn run_connections(self: &Arc<Self>, device: &LightDevice, goal: Goal) -> Result<()> {
        let mut backoff = Backoff::new(Options::default().max_backoff);
        device.has_synchronized.store(false, Relaxed);
        loop {
            let error = match Box::pin(self.connect_any_node(device, &mut backoff)).await {
                Ok(mut connection) => {
                    let result = Box::pin(self.run_sessions(device, &mut connection, goal, &mut backoff)).await;
                    let state = &mut *self.state.lock();
                    self.record_snapshot(state, device, ConnectionPhase::Offline);
                    let Err(error) = result else { return Ok(()) };
                    device.route.lock().record_failed_session(&connection.address);
                    if matches!(error, Error::Closed(homestate::CloseReason::Evicted { .. })) {
                        device.route.lock().record_eviction(&connection.address);
                    }
                    error
                }
                Err(error) => error,
            };
            if !error.is_transient() {
                return Err(error);
            }
            self.add_count(match error {
                Error::Closed(homestate::CloseReason::Overloaded { .. }) => "light.retries.overloaded",
                Error::Closed(homestate::CloseReason::Evicted { .. }) => "light.retries.evicted",
                Error::Closed(_) => "light.retries.closed",
                _ => "light.retries.connection",
            });
            let idle_delay = match error {
                Error::Closed(homestate::CloseReason::Evicted { retry_after_ms }) => {
                    Duration::from_millis(retry_after_ms)
                }
                _ => backoff.draw_background_delay(&SystemRandom),
            };
            sleep(backoff.take_delay(&error, &SystemRandom)).await;
            if device.has_synchronized.load(Relaxed) {
                self.wait_while_idle(device, idle_delay).await;
            }
        }
    }

    fn has_held_action(&self, device: &LightDevice) -> bool {
        let actions = &self.state.lock().model.actions;
        actions.iter().any(|action| action.plan.device_index == device.index && action.decided_s.is_none())
    }

    /// Reports whether an action is held that the device has recently submitted while online.
    fn has_urgent_action(&self, device: &LightDevice) -> bool {
        let Some(timeline) = self.context.timeline.get() else { return false };
        let start_s = timeline.get_time_s() - URGENT_DURATION.as_secs_f64();
        let actions = &self.state.lock().model.actions;
        let mut held =
            actions.iter().filter(|action| action.plan.device_index == device.index && action.decided_s.is_none());
        device.has_synchronized.load(Relaxed) && held.any(|action| action.submitted_s > start_s)
    }

    fn has_pending_work(&self, device: &LightDevice) -> bool {
        let is_confirmed = {
            let replica = &self.state.lock().model.devices[device.index];
            replica.visible == replica.confirmed
        };
        !is_confirmed || self.has_held_action(device)
    }

    async fn wait_for_pending_work(&self, device: &LightDevice) {
        while !self.has_pending_work(device) {
            device.changed.notified().await;
        }
    }

    /// Returns after `delay`, or once the device has something to send.
    async fn wait_while_idle(&self, device: &LightDevice, delay: Duration) {
        let _ = timeout(delay, self.wait_for_pending_work(device)).await;
    }

    /// Records the node's bytes in `progress`.
    async fn connect_node(
        &self,
        device: &LightDevice,
        address: String,
        priority: Priority,
        progress: HandshakeProgress,
    ) -> Result<Connection, (Error, DialFailure)> {
        let priority = if self.has_urgent_action(device) { Priority::Urgent } else { priority };
        let start_time = Instant::now();
        let stream = self
            .open_stream(&device.link, &address)
            .await
            .map_err(|error| (build_error(&address, error), DialFailure::Unreachable))?;
        let dial_time = start_time.elapsed();
        device.route.lock().record_dial(dial_time);
        let recorder = progress.clone();
        let record_input: InputRecorder = Box::new(move |input| recorder.record_input(input));
        let handshake = async {
            let connector = Connector::for_node(&device.credentials, Protocol::Sync)?.with_priority(priority);
            connector.connect(InspectReader::new(stream, record_input)).await
        };
        let stream = match progress.run_until_silent(Box::pin(handshake)).await {
            Some(Ok(connected)) => connected.stream,
            Some(Err(error)) if progress.has_answered() => {
                return Err((build_error(&address, error), DialFailure::Busy));
            }
            Some(Err(error)) => return Err((build_error(&address, error), DialFailure::Shed)),
            None => return Err((build_error(&address, "the TLS handshake timed out"), DialFailure::Unreachable)),
        };
        let round_trip =
            device.route.lock().record_handshake(dial_time, progress.get_answer_delay(start_time + dial_time));
        if let Some(timeline) = self.context.timeline.get() {
            let instants = [start_time, start_time + dial_time, Instant::now()];
            self.state.lock().logs[device.index].connections.push(ConnectionLog {
                times_s: instants.map(|instant| timeline.convert_instant(instant.into_std())),
                server_index: self.context.server_addresses.iter().position(|known| *known == address),
                relayed_s: None,
            });
        }
        Ok(Connection { framed: Framed::new(stream, MAX_MESSAGE_BYTES), address, round_trip })
    }

    /// A device that has caught up dials in the background, and starts again once it has something to send.
    async fn connect_any_node(&self, device: &LightDevice, backoff: &mut Backoff) -> Result<Connection> {
        if device.has_synchronized.load(Relaxed) {
            tokio::select! {
                biased;
                () = self.wait_for_pending_work(device) => {}
                result = self.run_dial_plan(device, Priority::Background, backoff) => return result,
            }
        }
        let priority = match device.has_synchronized.load(Relaxed) {
            true => Priority::Urgent,
            false if device.is_foreground || self.has_held_action(device) => Priority::Foreground,
            false => Priority::Background,
        };
        self.run_dial_plan(device, priority, backoff).await
    }

    async fn run_dial_plan(
        &self,
        device: &LightDevice,
        priority: Priority,
        backoff: &mut Backoff,
    ) -> Result<Connection> {
        let addresses = device.route.lock().list_addresses(self.plan.index + device.index);
        let mut plan = device.route.lock().plan_dial(addresses, priority);
        let (mut attempts, mut last_error) = (FuturesUnordered::new(), build_error("", "no node has an address"));
        loop {
            let (progress, attempt_time) = (HandshakeProgress::default(), Instant::now());
            attempts.extend(
                plan.start_attempt().map(|address| self.connect_node(device, address, priority, progress.clone())),
            );
            let hedge = async {
                while let Some(delay) = { plan.get_hedge_delay(&device.route.lock(), progress.has_answered()) } {
                    let start_time = progress.get_silence_start(attempt_time);
                    if start_time.elapsed() >= delay {
                        return;
                    }
                    sleep_until(start_time + delay).await;
                }
                std::future::pending().await
            };
            let result = tokio::select! {
                result = attempts.next() => result,
                () = hedge => continue,
            };
            match result {
                Some(Ok(connection)) => {
                    device.route.lock().record_dial_winner(&plan, &connection.address);
                    return Ok(connection);
                }
                Some(Err((error, failure))) => {
                    last_error = error;
                    plan.record_failure(failure != DialFailure::Unreachable);
                    if failure == DialFailure::Busy {
                        device.route.lock().record_busy_shed(&mut plan);
                    }
                }
                None => {
                    if plan.get_shed_count() > 1 {
                        backoff.record_overload();
                    }
                    return Err(last_error);
                }
            }
        }
    }

    async fn run_sessions(
        self: &Arc<Self>,
        device: &LightDevice,
        connection: &mut Connection,
        goal: Goal,
        backoff: &mut Backoff,
    ) -> Result<()> {
        let mut driver = SessionDriver::new(self, device, connection.round_trip);
        let result = driver.run(connection, goal, backoff).await;
        let has_made_progress = driver.session.get_statistics().has_made_progress;
        let has_awaited_request = !driver.submissions.is_empty();
        let outcome = SessionResult { has_made_progress, duration: driver.start_time.elapsed(), has_awaited_request };
        backoff.record_session(outcome, driver.phase == ConnectionPhase::Synced);
        result
    }
}

impl<'a> SessionDriver<'a> {
    fn new(household: &'a Arc<LightHousehold>, device: &'a LightDevice, round_trip: Duration) -> Self {
        let (mut session, start_time, holder) = (Session::for_cloud(), Instant::now(), device.holder);
        let round_trip_ms = round_trip.as_millis() as u64;
        session.configure(SessionConfig { round_trip_ms, holder: Some(holder), ..SessionConfig::default() });
        session.send_request(Request::Contract(contract::Request::Settle { holder, wait_ids: Vec::new() }));
        let mut liveness = Liveness::new(round_trip, KEEPALIVE_INTERVAL, start_time);
        if !device.is_foreground {
            liveness.idle_mode = IdleMode::Background(BACKGROUND_KEEPALIVE_INTERVAL);
        }
        Self {
            household,
            device,
            session,
            liveness,
            start_time,
            phase: ConnectionPhase::Connecting,
            leader_hint: None,
            next_action_index: 0,
            submissions: Vec::new(),
        }
    }

    async fn run(&mut self, connection: &mut Connection, goal: Goal, backoff: &Backoff) -> Result<()> {
        let (mut incoming, mut hedges, mut hedge_count) = (None, FuturesUnordered::new(), 0);
        let mut has_background_hedge = false;
        loop {
            if incoming.take_if(|message| matches!(message, Message::Restart)).is_some() {
                self.household.add_count("light.session_restarts");
                if self.phase == ConnectionPhase::Synced {
                    self.household.wait_while_idle(self.device, backoff.draw_background_delay(&SystemRandom)).await;
                }
                *self = Self::new(self.household, self.device, connection.round_trip);
                connection.framed.queue(&Message::Restart).map_err(|error| build_error(&connection.address, error))?;
            }
            self.run_step(connection, incoming.take())?;
            if goal == Goal::Synchronize && self.phase == ConnectionPhase::Synced && !self.session.is_awaiting_reply() {
                return Ok(());
            }
            if has_background_hedge && !self.is_idle() {
                hedges.push(Box::pin(self.start_hedge(&connection.address, 0)));
                (has_background_hedge, hedge_count) = (false, 1);
            }
            let (deadline, action) = self.liveness.get_timeout();
            tokio::select! {
                biased;
                result = receive_message(&mut connection.framed) => {
                    incoming = Some(result.map_err(|error| build_error(&connection.address, error))?);
                    hedges.clear();
                    has_background_hedge = false;
                }
                Some(result) = hedges.next() => {
                    let Ok(replacement) = result else { continue };
                    self.replace_connection(connection, replacement);
                    hedges.clear();
                    has_background_hedge = false;
                }
                () = self.device.changed.notified() => {}
                () = sleep_until(deadline) => {
                    self.liveness.acknowledge_timeout(Instant::now());
                    match action {
                        TimeoutAction::Probe => _ = self.session.send_ping(),
                        TimeoutAction::Hedge => {
                            if hedges.len() >= MAX_HEDGE_COUNT {
                                hedges.clear();
                            }
                            hedges.push(Box::pin(self.start_hedge(&connection.address, hedge_count)));
                            (has_background_hedge, hedge_count) = (self.is_idle(), hedge_count + 1);
                        }
                        TimeoutAction::Abandon => return Err(build_error(&connection.address, "the node is silent")),
                    }
                }
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.phase == ConnectionPhase::Synced && self.submissions.is_empty()
    }

    /// Dials the other nodes in turn.
    fn start_hedge(
        &self,
        active_address: &str,
        hedge_count: usize,
    ) -> impl Future<Output = Result<Connection, (Error, DialFailure)>> + use<'a> {
        let (household, device) = (self.household, self.device);
        household.add_count("light.hedges");
        let mut addresses = device.route.lock().list_addresses(household.plan.index + device.index);
        addresses.sort_by_key(|address| (address == active_address, self.leader_hint.as_ref() == Some(address)));
        let is_idle = self.is_idle();
        let priority = if is_idle { Priority::Background } else { self.liveness.priority };
        household.connect_node(
            device,
            addresses.swap_remove(hedge_count % addresses.len()),
            priority,
            HandshakeProgress::default(),
        )
    }

    fn replace_connection(&mut self, connection: &mut Connection, replacement: Connection) {
        self.device.route.lock().record_failed_session(&connection.address);
        *connection = replacement;
        let replaced = std::mem::replace(self, Self::new(self.household, self.device, connection.round_trip));
        self.liveness.inherit_delays(&replaced.liveness, Instant::now());
    }

    fn run_step(&mut self, connection: &mut Connection, incoming: Option<Message>) -> Result<()> {
        let (household, now) = (self.household, Instant::now());
        let state = &mut *household.state.lock();
        let mut replica = household.open_replica(&mut state.model, self.device.index);
        self.session.set_time_ms((now - self.start_time).as_millis() as u64);
        match incoming {
            None => {}
            Some(Message::Heartbeat) => self.liveness.record_heartbeat(now),
            Some(message) => self.apply_message(&mut replica, message, now)?,
        }
        if self.device.is_probe_due.swap(false, Relaxed) && self.phase == ConnectionPhase::Synced {
            _ = self.session.send_ping();
        }
        let mut outgoing = Vec::new();
        while let Some(event) = self.session.poll_event(&mut replica)? {
            outgoing.extend(self.handle_event(&mut replica, event, &connection.address)?);
        }
        while self.next_action_index < replica.model.actions.len() {
            let action = &replica.model.actions[self.next_action_index];
            if action.plan.device_index == self.device.index && action.decided_s.is_none() {
                self.send_submission(&mut replica, self.next_action_index);
            }
            self.next_action_index += 1;
        }
        while let Some(message) = self.session.poll_message(&mut replica)? {
            outgoing.push(message);
        }
        let queued_bytes = connection.framed.queued_bytes();
        for message in outgoing {
            connection.framed.queue(&message).map_err(|error| build_error(&connection.address, error))?;
        }
        if !self.session.has_unacknowledged_writes() {
            self.liveness.record_upload_acknowledged(now);
        }
        let is_urgent = self.device.is_foreground || !self.submissions.is_empty();
        self.liveness.priority = if is_urgent { Priority::Foreground } else { Priority::Background };
        self.liveness.record_step(
            connection.framed.queued_bytes() - queued_bytes,
            self.session.is_awaiting_reply(),
            now,
        );
        if let Some(log) = state.logs[self.device.index].connections.last_mut().filter(|_| self.leader_hint.is_some()) {
            log.relayed_s.get_or_insert_with(|| household.get_timeline().get_time_s());
        }
        household.record_snapshot(state, self.device, self.phase);
        Ok(())
    }

    fn apply_message(&mut self, replica: &mut LightReplica<'_>, message: Message, now: Instant) -> Result<()> {
        self.liveness.record_input(now);
        self.liveness.record_message(&message, now);
        let Some(message) = self.session.expand_message(message) else { return Ok(()) };
        match &message {
            Message::Welcome(Welcome { seen, .. }) | Message::Seen(seen) => replica.record_acknowledgement(seen),
            Message::Addresses(list) => self.device.route.lock().accept_from_cloud(list.clone()),
            _ => {}
        }
        Ok(self.session.receive(replica, message)?)
    }

    /// Returns a message that is not the session's.
    fn handle_event(&mut self, replica: &mut LightReplica<'_>, event: Event, address: &str) -> Result<Option<Message>> {
        match event {
            Event::Welcomed { .. } => {
                self.phase = ConnectionPhase::Syncing;
                self.device.route.lock().record_welcome(address, self.leader_hint.as_deref());
            }
            Event::LeaderHint { address: leader } => {
                replica.model.result.add_count("light.relayed_sessions", 1);
                self.device.route.lock().record_welcome(address, Some(&leader));
                self.leader_hint = Some(leader);
            }
            Event::Synchronized => {
                self.phase = ConnectionPhase::Synced;
                self.device.has_synchronized.store(true, Relaxed);
                if self.device.is_foreground {
                    self.liveness.idle_mode = IdleMode::Heartbeats;
                    self.liveness.record_heartbeat(Instant::now());
                    return Ok(Some(Message::SetHeartbeats { is_enabled: true }));
                }
            }
            Event::Response { id, result } => {
                let (response, action_index) = (result?, self.submissions.extract_if(.., |entry| entry.0 == id).next());
                if let Some((_, action_index)) = action_index {
                    self.handle_reply(replica, action_index, response)?;
                }
            }
            Event::Closed(reason) => return Err(reason.into()),
            Event::Pong { .. } | Event::Rewound { .. } => {}
        }
        Ok(None)
    }

    fn send_submission(&mut self, replica: &mut LightReplica<'_>, action_index: usize) {
        let longest_log = replica.model.devices.iter().map(|device| device.head.position).max();
        let action = &mut replica.model.actions[action_index];
        let Some(submission) = action.submission.clone() else { return };
        action.min_position = action.min_position.or(longest_log);
        let attempt = Attempt { age_ms: ((replica.time_s - action.submitted_s) * 1e3) as i64, ..Attempt::default() };
        let id = self.session.send_request(Request::Contract(contract::Request::Submit {
            submission,
            attempt,
            followers: Vec::new(),
        }));
        self.submissions.push((id, action_index));
    }

    fn handle_reply(&mut self, replica: &mut LightReplica<'_>, action_index: usize, response: Response) -> Result<()> {
        let Response::Contract(contract::Response::Gate {
            reply: GateReply::Decided { record, .. } | GateReply::Held { record, .. },
            ..
        }) = response
        else {
            return Err(homestate_core::Error::Protocol(format!("a submission was answered with {response:?}")).into());
        };
        replica.model.record_decision(action_index, &record, self.device.index, replica.time_s);
        let action = &mut replica.model.actions[action_index];
        let Some(verdict) = action.verdict else { return Ok(()) };
        if std::mem::take(&mut action.plan.is_duplicated) {
            self.send_submission(replica, action_index);
            return Ok(());
        }
        action.submission = None;
        if verdict.reason == Some(Reason::StaleRead) && action.plan.remaining_retry_count > 0 {
            self.household.retry_action(&action.plan);
        }
        Ok(())
    }
}

/// Also writes the queued messages.
async fn receive_message(framed: &mut Framed<Stream>) -> homestate_net::Result<Message> {
    framed.flush().await?;
    framed.receive().await
}
