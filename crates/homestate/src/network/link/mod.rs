//! Drives a [`Connection`] over TLS.
//!
//! The socket is read and written while a step runs on the blocking pool, so the next step finds
//! all that arrived meanwhile and applies it under one disk sync.

mod socket;

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{self, Poll},
};

use futures::future::OptionFuture;
use homestate_core::{
    Position,
    limits::MAX_MESSAGE_BYTES,
    wire::{AddressList, Message, resumption::MIN_PREVIEWED_BYTES},
};
use homestate_net::{Framed, TlsStream};
use tokio::{
    io::AsyncWriteExt,
    sync::watch,
    time::{Duration, Instant},
};

use self::socket::{ReadState, WriteState};
use super::{
    ApplicationState, BoxedStream, Context, SyncReport,
    application_state::draw_background_interval,
    backoff::{SessionResult, apply_jitter},
    connection::Connection,
    inbox::Inbox,
    liveness::{IdleMode, TimeoutAction},
    transport::translate_error,
};
use crate::{
    CloseReason, Error, Exchange, Result, StoreTransaction, exchange::Event, partial_messages, platform::Tasks,
};

const MAX_OUTPUT_BYTES: usize = 512 << 10;
/// A catch-up is checkpointed after this much input, and otherwise at its end.
const MAINTENANCE_INPUT_BYTES: u64 = 8 << 20;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Why [`Link::wait_for_work`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Step,
    /// The other side is silent, and another connection should be tried.
    Hedge,
    /// The node has ended the session, and waits for [`Link::restart_session`].
    Restart,
    /// A reply waits behind the download, and the connection should be replaced by a paced one.
    Pace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum StepDue {
    /// Only input, a commit or a timer causes one.
    OnEvent,
    /// The last step stopped at its output limit.
    OnOutputRoom,
    Now,
}

enum Remote {
    Cloud {
        _guard: DisconnectGuard,
    },
    Peer {
        /// The cloud's addresses, to pass on.
        address_lists: watch::Receiver<AddressList>,
    },
}

pub(super) struct Link {
    context: Arc<Context>,
    pub address: String,
    framed: Framed<TlsStream<BoxedStream>>,
    read_state: ReadState,
    write_state: WriteState,
    pub connection: Connection,
    step_due: StepDue,
    commits: watch::Receiver<u64>,
    action_changes: watch::Receiver<()>,
    inbox: Arc<Inbox>,
    /// The reads of the socket that brought more than heartbeats.
    pub input_count: u64,
    maintained_input_bytes: u64,
    reported: SyncReport,
    pub position: Position,
    /// Is dropped after `connection`.
    remote: Remote,
}

/// Starts [`enforce_send_deadlines`], however a link to the cloud ends.
struct DisconnectGuard(Arc<Context>);

impl Drop for DisconnectGuard {
    fn drop(&mut self) {
        if Tasks::can_spawn() {
            self.0.tasks.spawn(enforce_send_deadlines(self.0.clone()));
        }
    }
}

/// Refuses each queued action at its send deadline, unless a new link has sent it by then.
async fn enforce_send_deadlines(context: Arc<Context>) {
    while let Some(delay) = context.spawn_blocking(|context| context.store.refuse_overdue_actions()).await {
        if context.shutdown.run_until_cancelled(tokio::time::sleep(delay)).await.is_none() {
            return;
        }
    }
}

impl Link {
    pub fn new(
        context: &Arc<Context>,
        address: &str,
        stream: TlsStream<BoxedStream>,
        exchange: Exchange,
        round_trip: Duration,
    ) -> Self {
        let keepalive_interval = apply_jitter(context.options.keepalive_interval, &*context.options.random);
        let remote = if exchange.is_cloud() {
            Remote::Cloud { _guard: DisconnectGuard(context.clone()) }
        } else {
            let mut address_lists = context.routing.lock().shared_list.subscribe();
            address_lists.mark_changed();
            Remote::Peer { address_lists }
        };
        Self {
            context: context.clone(),
            address: address.to_owned(),
            framed: Framed::new(stream, MAX_MESSAGE_BYTES).with_previews(),
            read_state: ReadState::Open,
            write_state: WriteState::Flushed,
            connection: Connection::new(exchange, round_trip, keepalive_interval, Instant::now()),
            step_due: StepDue::Now,
            commits: context.store.watch_commits(),
            action_changes: context.store.watch_actions(),
            inbox: Arc::default(),
            input_count: 0,
            maintained_input_bytes: 0,
            reported: SyncReport::default(),
            position: 0,
            remote,
        }
    }

    /// Sets what the idle cloud connection sends and expects, from the next step on.
    pub fn set_application_state(&mut self, state: ApplicationState) {
        self.connection.liveness.idle_mode = match state {
            ApplicationState::Foreground => IdleMode::Heartbeats,
            ApplicationState::Background => {
                IdleMode::Background(draw_background_interval(&*self.context.options.random))
            }
        };
        self.step_due = StepDue::Now;
    }

    /// Returns the exchange for queueing something, and schedules the step that sends it.
    pub fn modify_exchange(&mut self) -> &mut Exchange {
        self.step_due = StepDue::Now;
        self.connection.modify_exchange()
    }

    /// Answers [`Work::Restart`] with a new exchange. The next step sends `Hello`.
    pub fn restart_session(&mut self) -> Result<()> {
        self.connection.restart_session(Instant::now());
        (self.reported.sent_writes, self.reported.received_writes) = (0, 0);
        (self.read_state, self.step_due) = (ReadState::Open, StepDue::Now);
        self.framed.queue(&Message::Restart).map_err(|error| translate_error(&self.address, error))
    }

    fn get_exchange(&self) -> &Exchange {
        self.connection.get_exchange()
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.get_exchange().is_awaiting_reply()
    }

    /// Reports whether the other side owes more than the answer to a ping.
    pub fn has_pending_work(&self) -> bool {
        let exchange = self.get_exchange();
        exchange.has_unacknowledged_writes() || exchange.find_awaited_request().is_some()
    }

    /// Returns what the session has achieved, which is nothing if a step has failed.
    pub fn get_result(&self) -> SessionResult {
        self.connection.get_result(Instant::now())
    }

    /// Call it when a cloud session has ended. Without `Welcome`, the next one would send the same batch from its first byte.
    pub fn store_unanswered_upload(&self) -> impl Future<Output = Option<()>> + use<> {
        let is_unanswered = self.connection.has_unanswered_upload();
        OptionFuture::from((is_unanswered && self.framed.sent_bytes() >= MIN_PREVIEWED_BYTES as u64).then(|| {
            self.context.spawn_blocking(|context| {
                let now_ms = context.options.clock.get_wall_time_ms();
                let write = |transaction: &mut StoreTransaction<'_>| {
                    partial_messages::record_interrupted_upload(transaction, now_ms)
                };
                if let Err(error) = context.store.write_without_maintenance(write) {
                    tracing::debug!(%error, "the interruption of the upload was not saved");
                }
            })
        }))
    }

    /// Returns the traffic since the last call.
    pub fn take_report(&mut self) -> SyncReport {
        let statistics = self.get_exchange().get_statistics();
        let total = SyncReport {
            sent_writes: statistics.sent_writes,
            received_writes: statistics.received_writes,
            sent_bytes: self.framed.sent_bytes() + self.framed.queued_bytes() as u64,
            received_bytes: self.framed.received_bytes(),
        };
        total.combine(std::mem::replace(&mut self.reported, total), u64::saturating_sub)
    }

    /// Waits until a step is due or the other side is suspected. It is cancel safe.
    pub async fn wait_for_work(&mut self) -> Result<Work> {
        let store = &self.context.store;
        let deadline = self.get_exchange().get_deadline_ms().map(|deadline_ms| {
            let delay_ms = deadline_ms.saturating_sub(store.get_clock().get_boot_time().uptime_ms);
            Instant::now() + Duration::from_millis(delay_ms).min(self.connection.liveness.get_keepalive_interval())
        });
        let (mut commits, mut action_changes) = (self.commits.clone(), self.action_changes.clone());
        let mut address_lists = match &self.remote {
            Remote::Peer { address_lists } => Some(address_lists.clone()),
            Remote::Cloud { .. } => None,
        };
        let mut commit = pin!(async {
            tokio::select! {
                _ = commits.changed() => {}
                _ = action_changes.changed() => {}
                Some(_) = OptionFuture::from(address_lists.as_mut().map(watch::Receiver::changed)) => {}
            }
        });
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|task_context| {
            self.poll_socket(task_context);
            if self.inbox.is_empty()
                && let Some(error) = self.read_state.take_error()
            {
                return Poll::Ready(Err(error));
            }
            if self.inbox.is_empty() && matches!(self.read_state, ReadState::RestartRequested) {
                return Poll::Ready(Ok(Work::Restart));
            }
            if self.inbox.is_empty() && self.connection.congestion.is_reply_blocked(Instant::now()) {
                return Poll::Ready(Ok(Work::Pace));
            }
            let can_continue =
                self.step_due == StepDue::OnOutputRoom && self.framed.queued_bytes() < MAX_OUTPUT_BYTES / 2;
            if self.step_due == StepDue::Now
                || !self.inbox.is_empty()
                || can_continue
                || commit.as_mut().poll(task_context).is_ready()
            {
                return Poll::Ready(Ok(Work::Step));
            }
            let (timeout_time, _) = self.connection.liveness.get_timeout();
            timer.as_mut().reset(deadline.map_or(timeout_time, |deadline| deadline.min(timeout_time)));
            task::ready!(timer.as_mut().poll(task_context));
            Poll::Ready(self.handle_timeout())
        })
        .await
    }

    fn handle_timeout(&mut self) -> Result<Work> {
        match self.connection.poll_timeout(Instant::now()) {
            None | Some(TimeoutAction::Probe) => {
                self.step_due = StepDue::Now;
                Ok(Work::Step)
            }
            Some(TimeoutAction::Hedge) => Ok(Work::Hedge),
            Some(TimeoutAction::Abandon) => {
                Err(Error::Connection { address: self.address.clone(), cause: "it stopped answering".to_owned() })
            }
        }
    }

    /// Runs one step of the exchange and queues its messages. If the step fails, its events are
    /// returned and the next [`Self::wait_for_work`] fails. Drop the link if this is cancelled.
    pub async fn run_step(&mut self) -> Vec<Event> {
        let step_lock = self.context.step_lock.clone().lock_owned().await;
        let mut exchange = self.connection.begin_step();
        let ((incoming, was_full), inbox) = (self.inbox.take_messages(), self.inbox.clone());
        let has_input = !incoming.is_empty();
        let max_output_bytes = MAX_OUTPUT_BYTES.saturating_sub(self.framed.queued_bytes());
        self.step_due = StepDue::OnEvent;
        self.action_changes.mark_unchanged();
        let needs_maintenance = self.framed.received_bytes() - self.maintained_input_bytes > MAINTENANCE_INPUT_BYTES;
        if needs_maintenance {
            self.maintained_input_bytes = self.framed.received_bytes();
        }
        let mut work = pin!(self.context.spawn_blocking(move |context| {
            // On a thread of its own it would still block the step, and would cost another malloc arena.
            if needs_maintenance {
                context.store.run_maintenance_step();
            }
            let following_messages = was_full.then(|| inbox.take_following_messages()).into_iter().flatten();
            let step = exchange.run_streaming_step(&context.store, incoming, following_messages, max_output_bytes);
            drop(step_lock);
            (exchange, step)
        }));
        let (exchange, mut step) = poll_fn(|task_context| {
            self.poll_socket(task_context);
            work.as_mut().poll(task_context)
        })
        .await;

        if *self.commits.borrow_and_update() > step.handled_commit_count {
            self.step_due = StepDue::Now;
        } else if step.has_more {
            self.step_due = self.step_due.max(StepDue::OnOutputRoom);
        }
        if let Some(action_changes) = step.action_changes.take() {
            self.action_changes = action_changes;
        }
        step.messages.extend(self.take_address_list().filter(|_| step.error.is_none()));
        let queue_message = |message: &Message| {
            let initial_bytes = self.framed.queued_bytes();
            self.framed.queue(message).map_err(|error| translate_error(&self.address, error))?;
            Ok(self.framed.queued_bytes() - initial_bytes)
        };
        match self.connection.finish_step(exchange, &mut step, has_input, queue_message, Instant::now()) {
            Ok(()) => self.position = step.position,
            Err(error) => {
                if matches!(error, Error::Closed(CloseReason::Evicted { .. })) {
                    self.context.routing.lock().route.record_eviction(&self.address);
                }
                self.read_state = ReadState::Failed(error);
                self.inbox.take_messages();
            }
        }
        if has_input {
            self.schedule_maintenance();
        }
        step.events
    }

    /// Returns the cloud's addresses, if a peer lacks them.
    fn take_address_list(&mut self) -> Option<Message> {
        let Remote::Peer { address_lists } = &mut self.remote else { return None };
        (address_lists.has_changed().unwrap_or(false))
            .then(|| Message::Addresses(address_lists.borrow_and_update().clone()))
    }

    /// Sends `Hello` and waits for the cloud's verdict on it, without applying anything.
    pub async fn wait_for_welcome(&mut self) -> Result<()> {
        self.run_step().await;
        poll_fn(|task_context| {
            self.poll_socket(task_context);
            match self.inbox.find_message(|message| !matches!(message, Message::LeaderHint { .. })) {
                Some(Message::Close(reason)) => Poll::Ready(Err(reason.into())),
                Some(_) => Poll::Ready(Ok(())),
                None if matches!(self.read_state, ReadState::RestartRequested) => {
                    Poll::Ready(Err(CloseReason::Unavailable.into()))
                }
                None => self.read_state.take_error().map_or(Poll::Pending, |error| Poll::Ready(Err(error))),
            }
        })
        .await
    }

    /// Sends what is queued and the cause of `error`, and waits briefly for the other side to close.
    /// Closing with unread input would reset the connection and could discard those last frames.
    pub async fn close(mut self, error: Option<&Error>) {
        let _timeout = tokio::time::timeout(CLOSE_TIMEOUT, async {
            if let Some(Error::Core(cause)) = error {
                self.framed.queue(&Message::Close(CloseReason::Failed(cause.clone())))?;
            }
            self.framed.flush().await?;
            let (mut stream, _) = self.framed.into_parts();
            stream.shutdown().await?;
            Ok::<_, homestate_net::Error>(tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?)
        })
        .await;
    }

    fn schedule_maintenance(&mut self) {
        let is_idle = !self.is_awaiting_reply() && self.inbox.is_empty();
        if is_idle && self.context.store.is_maintenance_due() {
            drop(self.context.spawn_blocking(|context| while context.store.run_maintenance_step() {}));
        }
    }
}
