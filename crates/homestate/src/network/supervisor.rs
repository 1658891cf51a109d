//! Keeps one session with the cloud, and answers callers from it.
//!
//! A broken connection is replaced after a jittered backoff. A silent one gets a standby session
//! through another node, which replaces it only if a quorum answers there first. An idle session
//! that a node proxies moves to the leader in the same way.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, OptionFuture};
use homestate_core::{
    request::{Request, Response},
    wire::CloseReason,
};
use tokio::{
    sync::{OwnedMutexGuard, mpsc, oneshot, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use super::{
    ConnectionPhase, Context, SyncState,
    connection::Connection,
    enrollment::{renew_certificate, save_leader_address},
    routing::{SERVER_REPLY_ALLOWANCE, connect_cloud, connect_standby},
};
use crate::{Error, Exchange, Result, exchange::Event};

/// A node under load may queue a catch-up, so silence during one is tolerated for longer.
const CATCH_UP_ALLOWANCE: Duration = Duration::from_millis(500);
/// An idle proxied session moves to the leader at a random time within this window.
const MIGRATION_WINDOW: Duration = Duration::from_secs(5);
const MAX_HEDGE_DOUBLINGS: u32 = 5;

pub(super) enum Call {
    Sync(oneshot::Sender<Result<()>>),
    Request(Box<Request>, oneshot::Sender<Result<Response>>),
}

impl Call {
    fn is_abandoned(&self) -> bool {
        match self {
            Self::Sync(reply) => reply.is_closed(),
            Self::Request(_, reply) => reply.is_closed(),
        }
    }

    fn fail(self, error: Error) {
        match self {
            Self::Sync(reply) => drop(reply.send(Err(error))),
            Self::Request(_, reply) => drop(reply.send(Err(error))),
        }
    }

    /// Passes the call to `exchange`, and returns the id of its request, or 0 for a sync.
    fn submit(&self, exchange: &mut Exchange) -> u64 {
        match self {
            Self::Sync(_) => {
                exchange.request_sync();
                0
            }
            Self::Request(request, _) => exchange.send_request((**request).clone()),
        }
    }
}

enum SessionEnd {
    Stopped,
    Replaced(Box<Connection>),
}

/// What is known about the node of the active connection.
#[derive(Default)]
struct Route {
    leader_hint: Option<String>,
    migrate_at: Option<Instant>,
    /// After a failed standby, the earliest time for the next.
    hedge_not_before: Option<Instant>,
}

pub(super) struct Supervisor {
    context: Arc<Context>,
    call_receiver: OwnedMutexGuard<mpsc::Receiver<Call>>,
    stop: CancellationToken,
    network_changes: watch::Receiver<()>,
    /// The unanswered calls, with their ids in the active exchange.
    calls: Vec<(u64, Call)>,
    failure_count: u32,
    /// The standby sessions since the cloud last owed nothing. Each doubles the tolerated silence.
    hedge_count: u32,
    /// The node whose connection failed last.
    suspect: Option<String>,
    has_renewed: bool,
}

impl Supervisor {
    pub fn new(
        context: Arc<Context>,
        call_receiver: OwnedMutexGuard<mpsc::Receiver<Call>>,
        stop: CancellationToken,
    ) -> Self {
        Self {
            network_changes: context.network_changes.subscribe(),
            context,
            call_receiver,
            stop,
            calls: Vec::new(),
            failure_count: 0,
            hedge_count: 0,
            suspect: None,
            has_renewed: false,
        }
    }

    pub async fn run(mut self) {
        while let Err(error) = self.run_sessions().await {
            tracing::debug!(%error, "the cloud connection failed");
            let delay = self.handle_failure(error).await;
            tokio::select! {
                () = self.stop.cancelled() => break,
                Some(()) = OptionFuture::from(delay.map(tokio::time::sleep)) => {}
                _ = self.network_changes.changed() => self.failure_count = 0,
                Some(call) = self.call_receiver.recv() => self.calls.push((0, call)),
            }
        }
        // A supervisor that is being stopped may have taken a call that was meant for its successor.
        for (_, call) in self.calls.drain(..).filter(|(_, call)| !call.is_abandoned()) {
            self.context.demand.requeue_call(call);
        }
        self.update_state(|state| {
            if state.phase != ConnectionPhase::Removed {
                state.phase = ConnectionPhase::Offline;
            }
        });
    }

    /// Connects, and runs sessions until one fails or the supervisor is stopped.
    async fn run_sessions(&mut self) -> Result<()> {
        self.update_state(|state| state.phase = ConnectionPhase::Connecting);
        let mut connection = loop {
            self.network_changes.mark_unchanged();
            let addresses = self.context.list_candidates(self.suspect.as_deref());
            tokio::select! {
                biased;
                () = self.stop.cancelled() => return Ok(()),
                _ = self.network_changes.changed() => {}
                connection = connect_cloud(&self.context, addresses, Exchange::for_cloud()) => break connection?,
            }
        };
        loop {
            match self.run_session(&mut connection).await {
                Ok(SessionEnd::Stopped) => return Ok(()),
                Ok(SessionEnd::Replaced(standby)) => {
                    connection = *standby;
                    connection.get_exchange().activate();
                }
                Err(error) => {
                    self.suspect = matches!(error, Error::Connection { .. }).then_some(connection.address);
                    return Err(error);
                }
            }
        }
    }

    async fn run_session(&mut self, connection: &mut Connection) -> Result<SessionEnd> {
        self.calls.retain(|(_, call)| !call.is_abandoned());
        self.calls.iter_mut().for_each(|(id, call)| *id = call.submit(connection.get_exchange()));
        let mut route = Route::default();
        let mut standby: Option<(BoxFuture<'static, Result<Connection>>, Option<Instant>)> = None;
        loop {
            while let Ok(call) = self.call_receiver.try_recv() {
                self.accept_call(call, connection);
            }
            let result = connection.run_step().await;
            self.handle_events(connection, &mut route).await;
            result?;
            connection.run_maintenance().await;
            // Waits for the next step, and meanwhile runs a standby attempt if one is due.
            loop {
                let hedge_at = self.get_hedge_time(connection, &route);
                // The purpose of a standby has passed if the silence that it was started for has ended.
                standby.take_if(|(_, started_for)| *started_for != hedge_at);
                let standby_at = hedge_at.or(route.migrate_at).filter(|_| standby.is_none());
                tokio::select! {
                    biased;
                    () = self.stop.cancelled() => return Ok(SessionEnd::Stopped),
                    () = connection.wait_for_input() => break,
                    Some(call) = self.call_receiver.recv() => {
                        self.accept_call(call, connection);
                        break;
                    }
                    _ = self.network_changes.changed() => {
                        connection.get_exchange().send_probe();
                        break;
                    }
                    Some(result) = OptionFuture::from(standby.as_mut().map(|(attempt, _)| attempt)) => {
                        standby = None;
                        self.hedge_count += u32::from(hedge_at.is_some());
                        match result {
                            Ok(standby) => return Ok(SessionEnd::Replaced(Box::new(standby))),
                            Err(_) => {
                                route.migrate_at = None;
                                route.hedge_not_before = Some(Instant::now() + self.context.draw_backoff(self.hedge_count));
                            }
                        }
                    }
                    Some(()) = OptionFuture::from(standby_at.map(tokio::time::sleep_until)) => {
                        if self.get_hedge_time(connection, &route) == hedge_at {
                            let addresses = match hedge_at {
                                Some(_) => self.context.list_candidates(Some(&connection.address)),
                                None => route.leader_hint.iter().cloned().collect(),
                            };
                            standby = Some((Box::pin(connect_standby(self.context.clone(), addresses)), hedge_at));
                        }
                    }
                }
            }
        }
    }

    fn accept_call(&mut self, call: Call, connection: &mut Connection) {
        self.calls.retain(|(_, call)| !call.is_abandoned());
        if !call.is_abandoned() {
            self.calls.push((call.submit(connection.get_exchange()), call));
        }
    }

    /// Returns when the connection counts as silent, or `None` if the cloud owes no reply.
    fn get_hedge_time(&mut self, connection: &mut Connection, route: &Route) -> Option<Instant> {
        let is_catching_up = self.context.sync_state.borrow().phase == ConnectionPhase::Syncing;
        let allowance = if is_catching_up { CATCH_UP_ALLOWANCE } else { SERVER_REPLY_ALLOWANCE };
        let timeout =
            (self.context.get_round_trip() * 2 + allowance) * 2u32.pow(self.hedge_count.min(MAX_HEDGE_DOUBLINGS));
        let deadline = connection.get_silence_deadline(timeout);
        if deadline.is_none() {
            self.hedge_count = 0;
        }
        Some(deadline?.max(route.hedge_not_before.unwrap_or(deadline?)))
    }

    async fn handle_events(&mut self, connection: &mut Connection, route: &mut Route) {
        {
            let mut cloud_traffic = self.context.cloud_traffic.lock();
            *cloud_traffic = cloud_traffic.combine(connection.take_traffic(), u64::saturating_add);
        }
        self.update_state(|state| state.position = connection.position);
        for event in std::mem::take(&mut connection.events) {
            match event {
                Event::Welcomed { head } => {
                    self.update_state(|state| (state.phase, state.target_position) = (ConnectionPhase::Syncing, head));
                }
                Event::Synchronized => {
                    (self.failure_count, self.suspect) = (0, None);
                    self.update_state(|state| (state.phase, state.last_error) = (ConnectionPhase::Synced, None));
                    if route.leader_hint.is_none() {
                        save_leader_address(&self.context, &connection.address).await;
                    }
                    self.renew_certificate_if_due();
                }
                Event::LeaderHint { address } => {
                    save_leader_address(&self.context, &address).await;
                    route.migrate_at = (address != connection.address)
                        .then(|| Instant::now() + self.context.draw_delay(MIGRATION_WINDOW));
                    route.leader_hint = Some(address);
                }
                Event::SyncCompleted => {
                    for (_, call) in self.calls.extract_if(.., |(_, call)| matches!(call, Call::Sync(_))) {
                        let Call::Sync(reply) = call else { continue };
                        drop(reply.send(Ok(())));
                    }
                }
                Event::Response { id, result } => {
                    if let Some((_, Call::Request(_, reply))) =
                        self.calls.extract_if(.., |(other, _)| *other == id).next()
                    {
                        drop(reply.send(result.map_err(Error::Core)));
                    }
                }
                Event::Rewound { fork } => tracing::warn!(fork, "the cloud was restored; uploading what it lost"),
            }
        }
    }

    /// Returns the delay before the next attempt, or `None` if only a caller should cause one.
    async fn handle_failure(&mut self, error: Error) -> Option<Duration> {
        let is_removed = matches!(error, Error::Closed(CloseReason::DeviceRemoved));
        let phase = if is_removed { ConnectionPhase::Removed } else { ConnectionPhase::Offline };
        self.update_state(|state| (state.phase, state.last_error) = (phase, Some(error.to_string())));
        let backoff = self.context.draw_backoff(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        let error = match error {
            Error::CertificateExpired { .. } => {
                let renewal = self.stop.run_until_cancelled(renew_certificate(&self.context)).await;
                match renewal {
                    Some(Err(error)) => error,
                    _ => return Some(backoff),
                }
            }
            error => error,
        };
        if let Error::Closed(CloseReason::Overloaded { retry_after_ms }) = error {
            return Some(Duration::from_millis(retry_after_ms) + backoff);
        }
        // A protocol error can come from a race between two senders, so it gets one more attempt.
        if error.is_permanent() || (!error.is_transient() && self.failure_count > 1) {
            while let Ok(call) = self.call_receiver.try_recv() {
                self.calls.push((0, call));
            }
            self.calls.drain(..).for_each(|(_, call)| call.fail(error.duplicate()));
        }
        (!is_removed).then_some(backoff)
    }

    /// Renews at most once for each supervisor, because the device's clock may be wrong.
    fn renew_certificate_if_due(&mut self) {
        let now_s = self.context.options.clock.get_wall_time_ms() / 1000;
        if self.context.enrollment.lock().credentials.is_renewal_due(now_s)
            && !std::mem::replace(&mut self.has_renewed, true)
        {
            let context = self.context.clone();
            self.context.tasks.spawn(async move {
                if let Some(Err(error)) = context.shutdown.run_until_cancelled(renew_certificate(&context)).await {
                    tracing::warn!(%error, "certificate renewal failed and will be retried");
                }
            });
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut SyncState)) {
        self.context.sync_state.send_if_modified(|state| {
            let previous = state.clone();
            update(state);
            *state != previous
        });
    }
}
