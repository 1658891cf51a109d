//! The policy of one active household at its leader, without I/O, threads or a clock.
//!
//! A [`Host`] owns the household's authority and its sessions. Its driver passes it new sessions and
//! calls, and runs [`Host::run_step`] when any of these happens:
//!
//! - a connection has input, or has room for output;
//! - the [`Proposal`] has committed or failed, or the requested permit is granted;
//! - the archive has reached [`Step::awaited_archive_position`];
//! - the time of [`Step::wake_ms`] has come, or the last step returned [`Step::has_more`].
//!
//! After an error, or when the node no longer leads the shard in the same term, the driver calls [`Host::stop`].

mod bulk;
mod io;
mod keepalive;
mod limits;
mod presence;
mod round;
mod session;
#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use homestate_authority::{Authority, SessionId};
use homestate_consensus::Priority;
use homestate_core::{
    EpochId, HouseholdId, Position, Principal, Role, contract,
    membership::directory::is_directory,
    request::Request,
    wire::{AddressList, CloseReason, HEARTBEAT_INTERVAL_MS, Message},
};

use self::session::Session;
pub use self::{
    io::{Ending, HostIo, OutputBuffer},
    limits::Limits,
};
use crate::NodeError;
pub use crate::admission::Class;

/// What has happened since the last step.
#[derive(Debug, Default)]
pub struct Input {
    /// Monotonic time.
    pub now_ms: u64,
    /// The result of the proposal in flight. After `Ok`, the log has its entry.
    pub round_result: Option<homestate_consensus::Result<()>>,
    /// The requested permit is granted. The driver holds it until the step returns.
    pub has_permit: bool,
}

/// What the driver does after a step.
#[derive(Debug, Default)]
pub struct Step {
    /// To submit in the term in which the host was created. At most one is in flight.
    pub proposal: Option<Proposal>,
    /// Input waits behind a [deferrable](Priority::Deferrable) proposal, so that should wait no longer.
    pub expedites_proposal: bool,
    /// At most one request is outstanding.
    pub permit_request: Option<PermitRequest>,
    /// The monotonic time of the next step, unless something else causes one.
    pub wake_ms: Option<u64>,
    /// The lowest position of the log for whose archiving something waits.
    pub awaited_archive_position: Option<Position>,
    /// Otherwise the archive's next regular flush is soon enough.
    pub is_archive_wait_urgent: bool,
    /// Another step may find work.
    pub has_more: bool,
    /// The household has been unused for [`Limits::idle_timeout_ms`], so the driver may drop the host.
    pub is_idle: bool,
}

#[derive(Debug)]
pub struct PermitRequest {
    pub class: Class,
    /// The monotonic time of a step that sends keepalives. It is needed only if the request has to queue.
    pub keepalive_ms: u64,
}

#[derive(Debug)]
pub enum Proposal {
    Entry { data: Bytes, priority: Priority },
    ReadBarrier { is_deferrable: bool },
}

#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The household's code panicked. Its state in memory is discarded, and the node keeps running.
    #[error("an assertion failed: {0}")]
    AssertionFailed(String),
}

/// A request that has no device session. The host's own requests have no caller.
struct Call<Caller> {
    id: SessionId,
    caller: Option<Caller>,
}

enum RoundState<Charge> {
    Idle,
    InFlight { is_deferrable: bool, _charge: Option<Charge> },
}

/// Times in `Option<u64>` fields are monotonic.
pub struct Host<Connection, Caller, Charge> {
    household: HouseholdId,
    authority: Authority,
    sessions: Vec<Session<Connection, Charge>>,
    calls: Vec<Call<Caller>>,
    last_session_id: SessionId,
    /// The end of the log after the last round.
    head: Position,
    round: RoundState<Charge>,
    /// While a permit is requested: the time of the first keepalive.
    keepalive_start_ms: Option<u64>,
    /// The monotonic time of the next heartbeats.
    heartbeat_ms: u64,
    heartbeat_phase_ms: u64,
    /// The fleet-wide directive may not have been applied to the household yet.
    is_directive_pending: bool,
    /// The authority's deadline in shard time, and the monotonic time at which to check it.
    deadline: Option<(i64, u64)>,
    /// The end of [`Limits::release_batch_delay_ms`].
    release_batch_end_ms: Option<u64>,
    /// Set only while there is no session, call or round.
    idle_end_ms: Option<u64>,
}

impl<Connection: OutputBuffer, Caller, Charge> Host<Connection, Caller, Charge> {
    /// See [`Authority::new`] for `epoch`.
    pub fn new(household: HouseholdId, epoch: EpochId) -> Self {
        Self {
            household,
            authority: Authority::new(epoch),
            sessions: Vec::new(),
            calls: Vec::new(),
            last_session_id: 0,
            head: 0,
            round: RoundState::Idle,
            keepalive_start_ms: None,
            heartbeat_ms: 0,
            heartbeat_phase_ms: household.suffix % HEARTBEAT_INTERVAL_MS,
            is_directive_pending: true,
            deadline: None,
            release_batch_end_ms: None,
            idle_end_ms: None,
        }
    }

    /// See [`Authority::set_reconnect_timeout_ms`].
    pub fn with_reconnect_timeout_ms(mut self, timeout_ms: u64) -> Self {
        self.authority.set_reconnect_timeout_ms(timeout_ms);
        self
    }

    /// Hosts with the same `phase_ms` send their heartbeats at the same monotonic times.
    pub fn with_heartbeat_phase_ms(self, phase_ms: u64) -> Self {
        Self { heartbeat_phase_ms: phase_ms, ..self }
    }

    /// See [`Authority::set_key_seed`].
    pub fn with_key_seed(mut self, seed: [u8; 32]) -> Self {
        self.authority.set_key_seed(seed);
        self
    }

    /// Returns a lower bound of the end of the log.
    pub fn get_head(&self) -> Position {
        self.head
    }

    pub fn open_session(
        &mut self,
        io: &impl HostIo<Connection = Connection>,
        now_ms: u64,
        principal: Principal,
        connection: Connection,
    ) {
        self.apply_directive(io, now_ms);
        let device = principal.device;
        let mut own_sessions: Vec<_> = self.sessions.iter_mut().filter(|session| session.device == device).collect();
        own_sessions.sort_unstable_by_key(|session| std::cmp::Reverse(session.id));
        for (index, session) in own_sessions.into_iter().enumerate() {
            if index + 1 < io.get_limits().max_sessions_per_device {
                session.start_probe(io, now_ms, io.get_limits().displacement_timeout_ms);
            } else {
                session.ending = Some(Ending::Close(CloseReason::Unavailable));
            }
        }
        let id = self.open_authority_session(principal);
        self.sessions.push(Session::new(id, device, connection));
    }

    /// Queues a request that has no session. [`HostIo::answer_call`] gets exactly one result for it.
    pub fn submit_call(
        &mut self,
        io: &impl HostIo<Caller = Caller>,
        now_ms: u64,
        principal: Principal,
        request: Request,
        caller: Caller,
    ) {
        self.apply_directive(io, now_ms);
        if self.calls.len() >= io.get_limits().max_pending_call_count {
            return io
                .answer_call(caller, Err(NodeError::from_unavailable("the household has too many pending requests")));
        }
        self.start_call(principal, request, Some(caller));
    }

    /// Queues `list` for every session. The next step sends it.
    pub fn send_addresses(&mut self, io: &impl HostIo<Connection = Connection>, list: &AddressList) {
        self.sessions.iter_mut().for_each(|session| session.queue_message(io, Message::Addresses(list.clone())));
    }

    /// Called when the shard's clock was stepped or the fleet-wide directive has changed.
    pub fn request_reevaluation(&mut self) {
        (self.is_directive_pending, self.deadline) = (true, None);
    }

    pub fn run_step(
        &mut self,
        io: &impl HostIo<Connection = Connection, Caller = Caller, Charge = Charge>,
        input: Input,
    ) -> Result<Step, HostError> {
        // No state is observed after a panic: `stop` only hands over the connections and the callers.
        let result = catch_unwind(AssertUnwindSafe(|| self.advance_state(io, input)));
        let step = result.map_err(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            HostError::AssertionFailed(message.unwrap_or_default().to_owned())
        })?;
        Ok(step?)
    }

    /// Fails every call and ends every session. A round in flight may still commit.
    pub fn stop(self, io: &impl HostIo<Connection = Connection, Caller = Caller>, error: &HostError) {
        for caller in self.calls.into_iter().filter_map(|call| call.caller) {
            io.answer_call(caller, Err(NodeError::from_unavailable(error)));
        }
        for session in self.sessions {
            let ending = match error {
                HostError::Node(_) => Ending::Restart,
                // The same input may fail again, so the device reconnects with its backoff.
                HostError::AssertionFailed(_) => Ending::Close(CloseReason::Unavailable),
            };
            io.end_session(session.device, session.connection, session.ending.unwrap_or(ending));
        }
    }

    fn advance_state(
        &mut self,
        io: &impl HostIo<Connection = Connection, Caller = Caller, Charge = Charge>,
        Input { now_ms, round_result, has_permit }: Input,
    ) -> Result<Step, NodeError> {
        let mut step = Step::default();
        self.apply_directive(io, now_ms);
        if let Some(result) = round_result {
            self.finish_round(io, result)?;
        }
        step.has_more = self.send_live_output(io)?;
        self.sessions.iter_mut().for_each(|session| session.read_messages(io, &mut self.authority, false));
        let mut keepalive_ms = None;
        if has_permit {
            self.run_bulk_step(io)?;
            step.has_more = true;
        } else {
            step.permit_request = self.request_permit(io, now_ms);
            keepalive_ms = (self.keepalive_start_ms)
                .and_then(|start_ms| keepalive::send_keepalives(io, &mut self.sessions, start_ms, now_ms));
        }
        self.start_round(io, now_ms, &mut step)?;
        step.expedites_proposal = self.expedite_round();
        let upload_ms = self.postpone_blocked_uploads(io, now_ms);
        let presence_ms = self.check_presence(io, now_ms);
        step.has_more |= self.remove_ended_sessions(io);
        step.is_idle = self.check_idleness(io.get_limits(), now_ms);
        if !self.is_round_in_flight() {
            step.awaited_archive_position = self.authority.get_awaited_archive_position();
            step.is_archive_wait_urgent = self.authority.is_archive_wait_urgent();
        }
        // A round's end causes a step anyway.
        let deadline_ms = self.deadline.map(|(_, wake_ms)| wake_ms).filter(|wake_ms| *wake_ms > now_ms);
        step.wake_ms = [keepalive_ms, upload_ms, presence_ms, deadline_ms, self.release_batch_end_ms, self.idle_end_ms]
            .into_iter()
            .flatten()
            .min();
        Ok(step)
    }

    fn open_authority_session(&mut self, principal: Principal) -> SessionId {
        (self.last_session_id, self.idle_end_ms) = (self.last_session_id + 1, None);
        self.authority.open_session(self.last_session_id, principal);
        self.last_session_id
    }

    fn start_call(&mut self, principal: Principal, request: Request, caller: Option<Caller>) {
        let id = self.open_authority_session(principal);
        self.authority.receive(id, Message::Request { id, request });
        self.calls.push(Call { id, caller });
    }

    /// The directive precedes the requests of every session that opens later.
    fn apply_directive(&mut self, io: &impl HostIo, now_ms: u64) {
        if !self.is_directive_pending || !io.has_log() {
            return;
        }
        self.is_directive_pending = false;
        if let Some(directive) = io.get_directive().filter(|_| !is_directory(self.household)) {
            let expects_releases = directive.is_escrow_revoked && self.sessions.len() > 1;
            self.release_batch_end_ms = expects_releases.then(|| now_ms + io.get_limits().release_batch_delay_ms);
            let request = Request::Contract(contract::Request::ApplyDirective(directive));
            self.start_call(Principal::for_cloud(Role::Owner), request, None);
        }
    }

    /// Returns whether it removed any, which may have made room for the others' output.
    fn remove_ended_sessions(&mut self, io: &impl HostIo<Connection = Connection>) -> bool {
        let session_count = self.sessions.len();
        for session in self.sessions.extract_if(.., |session| session.ending.is_some()) {
            self.authority.close_session(session.id);
            io.end_session(session.device, session.connection, session.ending.expect("the filter requires it"));
        }
        self.sessions.len() < session_count
    }

    /// Returns true once per [`Limits::idle_timeout_ms`] of disuse.
    fn check_idleness(&mut self, limits: &Limits, now_ms: u64) -> bool {
        if !self.sessions.is_empty() || !self.calls.is_empty() || self.is_round_in_flight() {
            self.idle_end_ms = None;
            return false;
        }
        let is_idle = self.idle_end_ms.take_if(|end_ms| *end_ms <= now_ms).is_some();
        self.idle_end_ms.get_or_insert(now_ms + limits.idle_timeout_ms);
        is_idle
    }

    fn is_round_in_flight(&self) -> bool {
        matches!(self.round, RoundState::InFlight { .. })
    }
}
