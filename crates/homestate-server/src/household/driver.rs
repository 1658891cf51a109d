//! The task of one active household: it moves messages between sockets, the authority and Raft.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use homestate_consensus::Priority;
use homestate_core::{
    EpochId, HouseholdId, Position, Principal, Role,
    authority::{Authority, Round, SessionId},
    contract,
    log::HouseholdLog,
    membership::directory::is_directory,
    request::{Request, Response},
    wire::{CloseReason, Message},
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, Sleep},
};

use super::{
    Command,
    keepalive::Keepalives,
    session::{Ending, MAX_LIVE_BYTES, Session},
};
use crate::{
    Node, NodeError, NodeResult,
    admission::{Charge, Class, Permit},
    connection::Connection,
    state_machine::Entry,
};

/// How long a household without sessions stays active, because requests come in bursts.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A long wait for a deadline is split, because the shard's clock can be stepped.
const MAX_DEADLINE_WAIT: Duration = Duration::from_secs(3600);
/// A further session replaces the device's oldest, which a silent disconnect may have left.
const MAX_SESSIONS_PER_DEVICE: usize = 4;
/// Above this much unsent output, the household's downloads wait. It holds several of the largest
/// transactions, so one slow device delays no other, and it is a small part of the node's limit.
const MAX_HOUSEHOLD_OUTPUT_BYTES: usize = 32 << 20;
const MAX_PENDING_CALLS: usize = 1024;
/// After a fleet-wide revocation every device releases its share. For this long those uploads wait,
/// so that they share one round. It is shorter than the time after which a device probes its node.
const RELEASE_BATCH_DELAY: Duration = Duration::from_millis(50);
/// After this many steps the task yields to other households.
const MAX_STEPS_PER_POLL: usize = 4;

struct PendingRound {
    commit: BoxFuture<'static, homestate_consensus::Result<()>>,
    started_at: Instant,
    _charge: Option<Charge>,
}

/// A request that has no device session.
struct Call {
    id: SessionId,
    reply: oneshot::Sender<NodeResult<Response>>,
}

pub(super) struct Driver {
    node: Arc<Node>,
    household: HouseholdId,
    term: u64,
    authority: Authority,
    commands: mpsc::Receiver<Box<Command>>,
    sessions: Vec<Session>,
    calls: Vec<Call>,
    last_session_id: SessionId,
    /// The end of the log after the last round.
    head: Position,
    head_sender: Option<watch::Sender<Position>>,
    round: Option<PendingRound>,
    permit_request: Option<(BoxFuture<'static, Option<Permit>>, Keepalives)>,
    /// The fleet-wide directive may not have been applied to the household yet.
    is_directive_pending: bool,
    /// Armed only for the authority's deadline.
    deadline_timer: Option<(i64, Pin<Box<Sleep>>)>,
    /// Armed only for [`RELEASE_BATCH_DELAY`].
    release_timer: Option<Pin<Box<Sleep>>>,
    /// Armed only while there is no session.
    idle_timer: Option<Pin<Box<Sleep>>>,
}

impl Driver {
    pub fn new(
        node: Arc<Node>,
        household: HouseholdId,
        term: u64,
        epoch: EpochId,
        commands: mpsc::Receiver<Box<Command>>,
    ) -> Self {
        Self {
            node,
            household,
            term,
            authority: Authority::new(epoch),
            commands,
            sessions: Vec::new(),
            calls: Vec::new(),
            last_session_id: 0,
            head: 0,
            head_sender: None,
            round: None,
            permit_request: None,
            is_directive_pending: true,
            deadline_timer: None,
            release_timer: None,
            idle_timer: None,
        }
    }

    pub async fn run(mut self) {
        crate::outbox::observe_activation(&self.node, self.household);
        let Err(error) = poll_fn(|context| self.poll_steps(context)).await else { return };
        if !matches!(error, NodeError::Unavailable(_)) {
            tracing::error!(household = %self.household, %error, "closing the household's sessions");
            self.node.metrics.household_failures.inc();
        }
        self.node.households.remove_failed_driver(self.household, &self.commands);
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(*command);
        }
        for call in self.calls {
            let _ = call.reply.send(Err(NodeError::from_unavailable(&error)));
        }
        for session in self.sessions {
            crate::forward::restart_session(self.node.clone(), session.connection);
        }
    }

    fn poll_steps(&mut self, context: &mut Context<'_>) -> Poll<NodeResult<()>> {
        for _ in 0..MAX_STEPS_PER_POLL {
            if !self.run_step(context)? {
                return self.poll_idle(context).map(Ok);
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Returns whether another step may find work. If not, every source of work has the waker.
    fn run_step(&mut self, context: &mut Context<'_>) -> NodeResult<bool> {
        self.apply_directive();
        while let Poll::Ready(command) = self.commands.poll_recv(context) {
            let command = command.ok_or_else(|| NodeError::from_unavailable("the household's leader has changed"))?;
            self.handle_command(*command);
            self.apply_directive();
        }
        self.poll_round(context)?;
        let mut has_progress = self.send_live_output(context)?;
        self.read_messages(context);
        let permit = self.poll_permit(context);
        if permit.is_some() {
            self.run_bulk_step(context)?;
            has_progress = true;
        }
        has_progress |= self.start_round(context)?;
        drop(permit);
        Ok(self.remove_ended_sessions() || has_progress)
    }

    fn handle_command(&mut self, command: Command) {
        self.idle_timer = None;
        match command {
            Command::OpenSession { principal, connection } => self.open_session(principal, connection),
            Command::Submit { reply, .. } if self.calls.len() >= MAX_PENDING_CALLS => {
                let _ = reply.send(Err(NodeError::from_unavailable("the household has too many pending requests")));
            }
            Command::Submit { principal, request, reply } => self.start_call(principal, request, reply),
            Command::Watch { reply } => {
                let _ = reply.send(self.head_sender.get_or_insert_with(|| watch::Sender::new(self.head)).subscribe());
            }
            Command::Reevaluate => (self.is_directive_pending, self.deadline_timer) = (true, None),
        }
    }

    fn open_authority_session(&mut self, principal: Principal) -> SessionId {
        self.last_session_id += 1;
        self.authority.open_session(self.last_session_id, principal);
        self.last_session_id
    }

    fn open_session(&mut self, principal: Principal, connection: Box<Connection>) {
        let device = principal.device;
        let own_sessions = self.sessions.iter_mut().filter(|session| session.device == device);
        let mut own_sessions: Vec<_> = own_sessions.collect();
        own_sessions.sort_unstable_by_key(|session| std::cmp::Reverse(session.id));
        for session in own_sessions.into_iter().skip(MAX_SESSIONS_PER_DEVICE - 1) {
            session.ending = Some(Ending::Close(CloseReason::Unavailable));
        }
        let id = self.open_authority_session(principal);
        self.sessions.push(Session::new(id, device, connection));
        self.node.metrics.sessions.inc();
    }

    fn start_call(&mut self, principal: Principal, request: Request, reply: oneshot::Sender<NodeResult<Response>>) {
        let id = self.open_authority_session(principal);
        self.authority.receive(id, Message::Request { id, request });
        self.calls.push(Call { id, reply });
    }

    /// The directive precedes the requests of every session that opens later.
    fn apply_directive(&mut self) {
        if !self.is_directive_pending || self.node.storage.get_household(self.household).is_none() {
            return;
        }
        self.is_directive_pending = false;
        if let Some(directive) = self.node.get_directive().filter(|_| !is_directory(self.household)) {
            let expects_releases = directive.is_escrow_revoked && self.sessions.len() > 1;
            self.release_timer = expects_releases.then(|| Box::pin(tokio::time::sleep(RELEASE_BATCH_DELAY)));
            let request = Request::Contract(contract::Request::ApplyDirective(directive));
            self.start_call(Principal::for_cloud(Role::Owner), request, oneshot::channel().0);
        }
    }

    fn read_messages(&mut self, context: &mut Context<'_>) {
        self.sessions
            .iter_mut()
            .for_each(|session| session.read_messages(context, &self.node, &mut self.authority, false));
    }

    /// Finishes the round in flight if it has committed, and queues its replies.
    fn poll_round(&mut self, context: &mut Context<'_>) -> NodeResult<()> {
        let Some(round) = &mut self.round else { return Ok(()) };
        let Poll::Ready(result) = round.commit.poll_unpin(context) else { return Ok(()) };
        result.map_err(NodeError::from_unavailable)?;
        self.node.metrics.round_seconds.observe(round.started_at.elapsed().as_secs_f64());
        self.round = None;
        self.queue_replies(true)
    }

    /// Queues the authority's replies, after finishing its round if one `has_committed`.
    fn queue_replies(&mut self, has_committed: bool) -> NodeResult<()> {
        let node = &self.node;
        let mut output_bytes = self.count_output_bytes();
        node.with_log(self.household, |log| {
            if has_committed {
                self.authority.finish_round(log)?;
            }
            self.head = log.get_head()?.position;
            for session in &mut self.sessions {
                // A push that follows a reply shares its write to the socket.
                session.is_log_pending = true;
                let has_live_push = session.has_live_push(&self.authority, self.head);
                while let Some(reply) = self.authority.poll_reply(session.id) {
                    session.queue_message(node, reply);
                }
                if has_live_push && output_bytes < MAX_HOUSEHOLD_OUTPUT_BYTES {
                    queue_log(node, &mut self.authority, log, session)?;
                    output_bytes += session.connection.framed.queued_bytes();
                }
            }
            Ok(())
        })?;
        for call in std::mem::take(&mut self.calls) {
            let result = match self.authority.poll_reply(call.id) {
                None => {
                    self.calls.push(call);
                    continue;
                }
                Some(Message::Response { result, .. }) => {
                    node.metrics.count_response(&result);
                    result.map_err(NodeError::from)
                }
                Some(other) => Err(NodeError::from_unavailable(format!("the authority answered {other:?}"))),
            };
            self.authority.close_session(call.id);
            let _ = call.reply.send(result);
        }
        if let Some(sender) = &self.head_sender {
            sender.send_if_modified(|head| std::mem::replace(head, self.head) != self.head);
        }
        Ok(())
    }

    /// Flushes every session, and continues the downloads that need no permit. Returns whether
    /// such a download may have more.
    fn send_live_output(&mut self, context: &mut Context<'_>) -> NodeResult<bool> {
        let mut has_more = false;
        self.sessions.iter_mut().for_each(|session| _ = session.flush_output(context, &self.node));
        for index in 0..self.sessions.len() {
            if self.sessions[index].has_live_push(&self.authority, self.head) && self.has_output_room() {
                let session = &mut self.sessions[index];
                self.node.with_log(self.household, |log| queue_log(&self.node, &mut self.authority, log, session))?;
                has_more |= session.flush_output(context, &self.node) && session.is_log_pending;
            }
        }
        Ok(has_more)
    }

    fn count_output_bytes(&self) -> usize {
        self.sessions.iter().map(|session| session.connection.framed.queued_bytes()).sum()
    }

    fn has_output_room(&self) -> bool {
        self.count_output_bytes() < MAX_HOUSEHOLD_OUTPUT_BYTES
    }

    fn get_bulk_class(&self, session: &Session) -> Option<Class> {
        let upload = (session.has_upload() && self.round.is_none()).then_some(Class::Upload);
        upload.or_else(|| session.get_download_class(&self.authority, self.head).filter(|_| self.has_output_room()))
    }

    /// Requests a permit if a session has bulk work, or refuses new sessions under overload.
    fn poll_permit(&mut self, context: &mut Context<'_>) -> Option<Permit> {
        if self.permit_request.is_none() {
            let mut best_class = None;
            for index in 0..self.sessions.len() {
                let Some(class) = self.get_bulk_class(&self.sessions[index]) else { continue };
                if self.sessions[index].is_admitted || !self.node.admission.is_overloaded() {
                    self.sessions[index].is_admitted = true;
                    best_class = Some(best_class.map_or(class, |best| class.min(best)));
                } else {
                    self.sessions[index].ending = Some(Ending::Close(self.node.refuse_for_overload()));
                }
            }
            self.permit_request = Some((self.node.admission.acquire_permit(best_class?).boxed(), Keepalives::new()));
        }
        let (request, keepalives) = self.permit_request.as_mut()?;
        let Poll::Ready(permit) = request.poll_unpin(context) else {
            keepalives.poll_sessions(context, &self.node, &mut self.sessions);
            return None;
        };
        self.permit_request = None;
        permit
    }

    /// Admits one upload or sends one chunk. The session then goes last, so sessions take turns.
    fn run_bulk_step(&mut self, context: &mut Context<'_>) -> NodeResult<()> {
        // An upload whose permit arrives during a round is admitted too: gate traffic cannot starve it.
        let classes = self.sessions.iter().enumerate().filter_map(|(index, session)| {
            Some((if session.has_upload() { Class::Upload } else { self.get_bulk_class(session)? }, index))
        });
        let Some((class, index)) = classes.min() else { return Ok(()) };
        self.sessions[index..].rotate_left(1);
        let session = self.sessions.last_mut().expect("the index is valid");
        if class == Class::Upload {
            session.admit_upload(&mut self.authority);
            session.read_messages(context, &self.node, &mut self.authority, true);
        } else {
            self.node.with_log(self.household, |log| queue_log(&self.node, &mut self.authority, log, session))?;
            session.flush_output(context, &self.node);
        }
        Ok(())
    }

    /// Starts a round if none is in flight and the authority has work. Returns whether it did.
    fn start_round(&mut self, context: &mut Context<'_>) -> NodeResult<bool> {
        self.release_timer.take_if(|timer| timer.poll_unpin(context).is_ready());
        if self.round.is_some() || (self.release_timer.is_some() && self.authority.has_only_system_uploads()) {
            return Ok(false);
        }
        let now_ms = self.node.get_time_ms(self.household.shard)?;
        if !self.authority.has_work(now_ms) {
            return Ok(self.poll_deadline(context, now_ms));
        }
        let round = self.node.with_log(self.household, |log| self.authority.prepare_round(log, now_ms))?;
        self.sessions.iter_mut().for_each(|session| session.release_inbox(&self.authority));
        let (consensus, shard, term) = (self.node.consensus.clone(), self.household.shard, self.term);
        let (commit, charge) = match round {
            None => return self.queue_replies(false).map(|()| true),
            Some(Round::Barrier) => (async move { consensus.read_barrier(shard, term).await }.boxed(), None),
            Some(Round::Append(append)) => {
                crate::outbox::observe_append(&self.node, self.household, &append);
                let data = Entry::Append { household: self.household, append }.encode();
                let charge = (data.len() > MAX_LIVE_BYTES).then(|| self.node.admission.charge_bytes(data.len()));
                let priority = if charge.is_some() { Priority::Bulk } else { Priority::Interactive };
                (async move { consensus.propose(shard, term, data, priority).await.map(drop) }.boxed(), charge)
            }
        };
        self.round = Some(PendingRound { commit, started_at: Instant::now(), _charge: charge });
        Ok(true)
    }

    /// Returns whether the timer for the authority's deadline has expired.
    fn poll_deadline(&mut self, context: &mut Context<'_>, now_ms: i64) -> bool {
        let deadline_ms = self.authority.get_deadline_ms();
        if self.deadline_timer.as_ref().map(|(armed_ms, _)| *armed_ms) != deadline_ms {
            self.deadline_timer = deadline_ms.map(|deadline_ms| {
                let wait = Duration::from_millis(deadline_ms.saturating_sub(now_ms).max(1) as u64);
                (deadline_ms, Box::pin(tokio::time::sleep(wait.min(MAX_DEADLINE_WAIT))))
            });
        }
        self.deadline_timer.take_if(|(_, timer)| timer.poll_unpin(context).is_ready()).is_some()
    }

    /// Returns whether it removed any, which may have made room for the others' output.
    fn remove_ended_sessions(&mut self) -> bool {
        let session_count = self.sessions.len();
        for session in self.sessions.extract_if(.., |session| session.ending.is_some()) {
            self.authority.close_session(session.id);
            if let Some(Ending::Close(reason)) = session.ending {
                tracing::debug!(household = %self.household, device = %session.device, %reason, "closing a session");
                tokio::spawn(session.connection.close(Some(reason)));
            }
        }
        self.sessions.len() < session_count
    }

    /// Resolves once the household has been unused for [`IDLE_TIMEOUT`] and is no longer registered.
    fn poll_idle(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if !self.sessions.is_empty() || !self.calls.is_empty() || self.round.is_some() {
            return Poll::Pending;
        }
        let timer = self.idle_timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(IDLE_TIMEOUT)));
        std::task::ready!(timer.poll_unpin(context));
        self.head_sender.take_if(|sender| sender.is_closed());
        if self.head_sender.is_none() && self.node.households.retire_driver(self.household, &self.commands) {
            return Poll::Ready(());
        }
        self.idle_timer = None;
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

/// Queues the session's next chunks, until they are no longer small or the device has everything.
fn queue_log(
    node: &Node,
    authority: &mut Authority,
    log: &mut dyn HouseholdLog,
    session: &mut Session,
) -> homestate_core::Result<()> {
    while session.ending.is_none() {
        let Some(message) = authority.poll_message(log, session.id)? else {
            (session.is_log_pending, session.is_admitted) = (false, true);
            break;
        };
        session.queue_message(node, message);
        if session.connection.framed.queued_bytes() > MAX_LIVE_BYTES {
            break;
        }
    }
    Ok(())
}
