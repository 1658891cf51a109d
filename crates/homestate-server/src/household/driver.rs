//! The task of one active household: it wakes its [`Host`] for commands, sockets, Raft, permits and timers.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Fuse, FusedFuture},
};
use homestate_consensus::PendingReply;
use homestate_core::{EpochId, HouseholdId, Position};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, Sleep},
};

use super::{
    Command,
    heartbeat_slots::HeartbeatSlot,
    host::{Host, HostError, Input, Proposal},
    node_io::{Caller, NodeIo},
};
use crate::{
    Node, NodeError,
    admission::{Charge, Permit},
    connection::Connection,
};

/// After this many steps the task yields to other households.
const MAX_STEPS_PER_POLL: usize = 4;

struct ArchiveWait {
    position: Position,
    /// It requests a flush.
    is_urgent: bool,
    future: Fuse<BoxFuture<'static, ()>>,
}

pub(super) struct Driver {
    node: Arc<Node>,
    household: HouseholdId,
    term: u64,
    host: Host<Box<Connection>, Caller, Charge>,
    commands: mpsc::Receiver<Box<Command>>,
    head_sender: Option<watch::Sender<Position>>,
    /// The origin of the host's monotonic time.
    start_time: Instant,
    _heartbeat_slot: HeartbeatSlot,
    /// With the time of the proposal.
    round: Option<(PendingReply, Instant)>,
    round_result: Option<homestate_consensus::Result<()>>,
    permit_request: Option<BoxFuture<'static, Option<Permit>>>,
    permit: Option<Permit>,
    archive_wait: Option<ArchiveWait>,
    /// With the host's time for which it is armed.
    timer: Option<(u64, Pin<Box<Sleep>>)>,
}

impl Driver {
    pub fn new(
        node: Arc<Node>,
        household: HouseholdId,
        term: u64,
        epoch: EpochId,
        reconnect_timeout_ms: u64,
        commands: mpsc::Receiver<Box<Command>>,
    ) -> Self {
        let slots = &node.households.heartbeat_slots;
        let (start_time, heartbeat_slot) = (slots.start_time, slots.allocate_slot());
        Self {
            node,
            household,
            term,
            host: Host::new(household, epoch)
                .with_key_seed(rand::random())
                .with_heartbeat_phase_ms(heartbeat_slot.get_phase_ms())
                .with_reconnect_timeout_ms(reconnect_timeout_ms),
            commands,
            head_sender: None,
            start_time,
            _heartbeat_slot: heartbeat_slot,
            round: None,
            round_result: None,
            permit_request: None,
            permit: None,
            archive_wait: None,
            timer: None,
        }
    }

    pub async fn run(mut self) {
        crate::outbox::observe_activation(&self.node, self.household);
        let Err(error) = poll_fn(|context| self.poll_steps(context)).await else { return };
        if !matches!(error, HostError::Node(NodeError::Unavailable(_))) {
            tracing::error!(household = %self.household, %error, "closing the household's sessions");
            self.node.metrics.household_failures.inc();
        }
        self.node.households.remove_failed_driver(self.household, &self.commands);
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(*command, 0);
        }
        self.host.stop(&NodeIo { node: &self.node, household: self.household, waker: Waker::noop() }, &error);
    }

    /// Resolves once the household is idle and no longer registered.
    fn poll_steps(&mut self, context: &mut Context<'_>) -> Poll<Result<(), HostError>> {
        for _ in 0..MAX_STEPS_PER_POLL {
            let now = Instant::now();
            let now_ms = (now - self.start_time).as_millis() as u64;
            while let Poll::Ready(command) = self.commands.poll_recv(context) {
                let command = command.ok_or_else(|| NodeError::from_unavailable("the household's leader has changed"));
                self.handle_command(*command.map_err(HostError::from)?, now_ms);
            }
            self.poll_permit(context);
            self.poll_round(context, now);
            let (round_result, permit) = (self.round_result.take(), self.permit.take());
            let io = NodeIo { node: &self.node, household: self.household, waker: context.waker() };
            let previous_head = self.host.get_head();
            let step = self.host.run_step(&io, Input { now_ms, round_result, has_permit: permit.is_some() })?;
            drop(permit);
            if self.host.get_head() > previous_head {
                self.node.record_commit_time(self.household, self.host.get_head());
                self.node.feed.raise_version();
            }
            if let Some(sender) = &self.head_sender {
                let head = self.host.get_head();
                sender.send_if_modified(|sent_head| std::mem::replace(sent_head, head) != head);
            }
            if step.is_idle && self.retire() {
                return Poll::Ready(Ok(()));
            }
            if let Some(proposal) = step.proposal {
                self.submit_proposal(proposal);
                self.poll_round(context, now);
            }
            if step.expedites_proposal {
                // A barrier is urgent, so it takes the node's deferred proposals with it.
                drop(self.node.consensus.start_read_barrier(self.household.shard, self.term));
            }
            let mut wake_ms = step.wake_ms;
            if let Some(request) = step.permit_request {
                self.permit_request = Some(self.node.admission.acquire_permit(request.class).boxed());
                self.poll_permit(context);
                if self.node.admission.get_waiter_count() > 0 {
                    wake_ms = wake_ms.into_iter().chain([request.keepalive_ms]).min();
                }
            }
            let has_more =
                self.poll_archive(context, step.awaited_archive_position, step.is_archive_wait_urgent) || step.has_more;
            if !has_more && self.permit.is_none() && self.round_result.is_none() && !self.poll_timer(context, wake_ms) {
                return Poll::Pending;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn handle_command(&mut self, command: Command, now_ms: u64) {
        // These calls poll no socket.
        let io = NodeIo { node: &self.node, household: self.household, waker: Waker::noop() };
        match command {
            // The issuer was replaced after the session's check, and possibly before this driver's start.
            Command::OpenSession { connection, .. }
                if connection.issuer_number != self.node.trust.get_device_trust().issuer_number =>
            {
                crate::forward::restart_session(self.node.clone(), connection);
            }
            Command::OpenSession { principal, connection } => {
                self.host.open_session(&io, now_ms, principal, connection);
                self.node.metrics.sessions.inc();
            }
            Command::Submit { principal, request, reply } => {
                self.host.submit_call(&io, now_ms, principal, request, reply)
            }
            Command::Watch { reply } => {
                let sender = self.head_sender.get_or_insert_with(|| watch::Sender::new(self.host.get_head()));
                let _ = reply.send(sender.subscribe());
            }
            Command::SendAddresses => {
                self.host.send_addresses(&io, &self.node.public_addresses.get_address_list(self.household))
            }
            Command::Reevaluate => self.host.request_reevaluation(),
        }
    }

    fn submit_proposal(&mut self, proposal: Proposal) {
        let (consensus, shard) = (&self.node.consensus, self.household.shard);
        let reply = match proposal {
            Proposal::ReadBarrier { is_deferrable: false } => consensus.start_read_barrier(shard, self.term),
            Proposal::ReadBarrier { is_deferrable: true } => consensus.start_deferrable_barrier(shard, self.term),
            Proposal::Entry { data, priority } => consensus.start_proposal(shard, self.term, data, priority),
        };
        self.round = Some((reply, Instant::now()));
    }

    fn poll_round(&mut self, context: &mut Context<'_>, now: Instant) {
        let Some((reply, proposed_at)) = &mut self.round else { return };
        let Poll::Ready(result) = reply.poll_unpin(context) else { return };
        if result.is_ok() {
            self.node.metrics.round_seconds.observe((now - *proposed_at).as_secs_f64());
        }
        (self.round, self.round_result) = (None, Some(result.map(drop)));
    }

    fn poll_permit(&mut self, context: &mut Context<'_>) {
        if let Some(Poll::Ready(permit)) = self.permit_request.as_mut().map(|request| request.poll_unpin(context)) {
            (self.permit_request, self.permit) = (None, permit);
        }
    }

    /// Returns true once when the archive reaches `awaited_position`.
    fn poll_archive(&mut self, context: &mut Context<'_>, awaited_position: Option<Position>, is_urgent: bool) -> bool {
        let (node, household) = (&self.node, self.household);
        self.archive_wait.take_if(|wait| {
            Some(wait.position) != awaited_position
                || is_urgent && !wait.is_urgent
                || wait.future.is_terminated() && node.get_archive_progress(household).get_position() < wait.position
        });
        let Some(position) = awaited_position else { return false };
        let wait = self.archive_wait.get_or_insert_with(|| {
            let node = node.clone();
            let future = async move {
                let mut progress = node.archive.watch_progress();
                while !is_urgent && node.get_archive_progress(household).get_position() < position {
                    let _ = progress.changed().await;
                }
                node.wait_until_archived(household, position).await
            };
            ArchiveWait { position, is_urgent, future: future.boxed().fuse() }
        });
        wait.future.poll_unpin(context).is_ready()
    }

    /// Returns whether the time has come. A timer that is already armed for an earlier time is kept.
    fn poll_timer(&mut self, context: &mut Context<'_>, wake_ms: Option<u64>) -> bool {
        self.timer.take_if(|(armed_ms, _)| wake_ms.is_none_or(|wake_ms| wake_ms < *armed_ms));
        let Some(wake_ms) = wake_ms else { return false };
        let wake_time = self.start_time + Duration::from_millis(wake_ms);
        self.timer.get_or_insert_with(|| (wake_ms, Box::pin(tokio::time::sleep_until(wake_time))));
        self.timer.take_if(|(_, timer)| timer.poll_unpin(context).is_ready()).is_some()
    }

    /// Returns whether the household is no longer registered. A watcher keeps it active.
    fn retire(&mut self) -> bool {
        self.head_sender.take_if(|sender| sender.is_closed());
        self.head_sender.is_none() && self.node.households.retire_driver(self.household, &self.commands)
    }
}
