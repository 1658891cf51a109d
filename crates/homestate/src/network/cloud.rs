//! The connection to the cloud: connecting, running the session, and retrying.

use std::{convert::Infallible, sync::Arc};

use futures::{FutureExt, StreamExt};
use homestate_net::{Connector, Protocol};
use tokio::{
    sync::watch,
    time::{Duration, Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{
    ConnectionPhase, Context,
    backoff::{Backoff, get_retry_after},
    demand::Call,
    enrollment::{build_credentials_error, renew_certificate},
    link::{Link, Work},
    standby::{Attempts, Standbys},
    transport::run_handshake,
};
use crate::{CloseReason, Error, Exchange, Result, exchange::Event};

/// Added to three round trips, it is how long a handshake may take before the next node is tried.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(150);

struct Driver<'a> {
    context: &'a Arc<Context>,
    cancellation: &'a CancellationToken,
    calls: Vec<Call>,
    backoff: Backoff,
    network_changes: watch::Receiver<()>,
}

pub(super) async fn stay_connected(context: &Arc<Context>, cancellation: &CancellationToken) -> Infallible {
    let (backoff, network_changes) = (Backoff::new(context.options.max_backoff), context.network_changes.subscribe());
    let mut driver = Driver { context, cancellation, calls: Vec::new(), backoff, network_changes };
    context.update_sync_state(|state| (state.phase, state.last_error) = (ConnectionPhase::Connecting, None));
    loop {
        let Err(mut error) = driver.run_connection().await;
        if matches!(error, Error::CertificateExpired) {
            error = renew_certificate(context).await.err().unwrap_or(error);
        }
        driver.wait_after_failure(error).await;
    }
}

pub(super) async fn connect_node(context: Arc<Context>, address: String, exchange: Exchange) -> Result<Link> {
    let connector =
        Connector::for_node(&context.enrollment.lock().credentials, Protocol::Sync).map_err(build_credentials_error)?;
    let start = Instant::now();
    let handshake = async { connector.connect(context.options.dialer.dial(&address).await?).await };
    let connected = run_handshake(&address, handshake.boxed()).await?;
    // TCP and TLS take one round trip each.
    let round_trip = start.elapsed() / 2;
    context.routing.lock().round_trip = round_trip;
    Ok(Link::new(&context, &address, connected.stream, exchange, round_trip))
}

impl Driver<'_> {
    async fn run_connection(&mut self) -> Result<Infallible> {
        self.renew_certificate_if_due().await;
        let mut link = self.connect_any_node().await?;
        loop {
            let result = self.run_session(&mut link).await;
            self.context.routing.lock().failed_address = Some(link.address.clone());
            let mut replacement = result?;
            link.liveness.double_delays();
            replacement.liveness.delay_factor = link.liveness.delay_factor;
            link = replacement;
            link.modify_exchange().activate();
        }
    }

    async fn renew_certificate_if_due(&mut self) {
        let now_s = self.context.options.clock.get_wall_time_ms() / 1000;
        let is_due = self.context.enrollment.lock().credentials.is_renewal_due(now_s);
        if is_due && !self.context.routing.lock().has_attempted_renewal {
            let result = renew_certificate(self.context).await;
            self.context.routing.lock().has_attempted_renewal = true;
            if let Err(error) = result {
                tracing::debug!(%error, "early certificate renewal failed");
            }
        }
    }

    /// Tries each node once. The next attempt starts when one fails or is slow.
    async fn connect_any_node(&mut self) -> Result<Link> {
        let (mut addresses, mut attempts) = (self.context.list_addresses().into_iter(), Attempts::new());
        let mut last_error = Error::from_invalid_input("the device knows no node address");
        self.network_changes.mark_unchanged();
        loop {
            if let Some(address) = addresses.next() {
                attempts.push(connect_node(self.context.clone(), address, Exchange::for_cloud()).boxed());
            }
            let hedge_delay =
                (CONNECT_HEDGE_DELAY + 3 * self.context.routing.lock().round_trip) * attempts.len() as u32;
            tokio::select! {
                result = attempts.next() => match result {
                    Some(Ok(link)) => return Ok(link),
                    // One misconfigured address must not end the retries on the others.
                    Some(Err(error)) if last_error.is_transient() && !error.is_transient() => {}
                    Some(Err(error)) => last_error = error,
                    None => return Err(last_error),
                },
                () = sleep(hedge_delay), if addresses.len() > 0 => {}
                _ = self.network_changes.changed() => {
                    (addresses, attempts) = (self.context.list_addresses().into_iter(), Attempts::new());
                    self.backoff.reset();
                }
            }
        }
    }

    /// Runs the session until it fails, or returns the connection that replaces it.
    async fn run_session(&mut self, link: &mut Link) -> Result<Link> {
        self.calls.retain(|call| !call.reply.is_closed());
        self.submit_calls(link, 0);
        let mut standbys = Standbys::new(self.context, &link.address);
        loop {
            tokio::select! {
                biased;
                () = self.context.demand.call_added.notified() => self.submit_calls(link, self.calls.len()),
                Some(result) = standbys.attempts.next() => match result {
                    Ok(replacement) => return Ok(replacement),
                    Err(error) => standbys.handle_failure(&error, link),
                },
                work = link.wait_for_work() => match work? {
                    Work::Hedge => standbys.start_hedge(link),
                    Work::Step => {
                        let events = link.run_step().await;
                        self.handle_events(link, events, &mut standbys);
                        standbys.cancel_if_needless(link);
                    }
                },
                () = sleep_until(standbys.move_time.unwrap_or_else(Instant::now)), if standbys.move_time.is_some() => {
                    standbys.start_move(link);
                }
                // The connection may belong to the previous network.
                _ = self.network_changes.changed() => {
                    link.modify_exchange().send_probe();
                    standbys.start_attempt(link.address.clone(), link, false);
                }
            }
        }
    }

    /// Takes the new calls, and returns whether there was one.
    fn take_calls(&mut self) -> bool {
        let initial_count = self.calls.len();
        self.calls.extend(self.context.demand.take_calls(self.cancellation));
        self.calls.len() > initial_count
    }

    /// Takes the new calls, and submits all from `first_index` on.
    fn submit_calls(&mut self, link: &mut Link, first_index: usize) {
        self.take_calls();
        for call in &mut self.calls[first_index..] {
            let exchange = link.modify_exchange();
            call.request_id = call.request.clone().map(|request| exchange.send_request(request));
            exchange.request_sync();
        }
    }

    fn handle_events(&mut self, link: &mut Link, events: Vec<Event>, standbys: &mut Standbys<'_>) {
        let report = link.take_report();
        self.calls.iter_mut().for_each(|call| call.report = call.report.combine(report, u64::saturating_add));
        self.context.update_sync_state(|state| state.position = link.position);
        for event in events {
            match event {
                Event::Welcomed { head } => {
                    let leader_address = standbys.leader_hint.clone().unwrap_or_else(|| link.address.clone());
                    let mut routing = self.context.routing.lock();
                    (routing.leader_address, routing.failed_address) = (Some(leader_address), None);
                    self.context.update_sync_state(|state| {
                        (state.phase, state.target_position) = (ConnectionPhase::Syncing, head);
                        state.address = Some(link.address.clone());
                    });
                }
                Event::Synchronized => {
                    self.backoff.reset();
                    self.context
                        .update_sync_state(|state| (state.phase, state.last_error) = (ConnectionPhase::Synced, None));
                    self.context.save_leader_address();
                }
                Event::SyncCompleted => self.calls.drain(..).for_each(|call| call.finish(Ok(()))),
                Event::Response { id, result } => {
                    if let Some(call) = self.calls.iter_mut().find(|call| call.request_id == Some(id)) {
                        (call.request, call.response) = (None, Some(result));
                    }
                }
                Event::Rewound { fork } => tracing::warn!(fork, "the cloud was restored; uploading what it lost"),
                Event::LeaderHint { address } => {
                    self.context.routing.lock().leader_address = Some(address.clone());
                    standbys.schedule_move(address, link);
                }
            }
        }
    }

    async fn wait_after_failure(&mut self, error: Error) {
        tracing::debug!(%error, "the cloud connection failed");
        let is_removed = matches!(error, Error::Closed(CloseReason::DeviceRemoved));
        self.context.update_sync_state(|state| {
            state.phase = if is_removed { ConnectionPhase::Removed } else { ConnectionPhase::Connecting };
            (state.address, state.last_error) = (None, Some(error.to_string()));
        });
        self.take_calls();
        self.calls.retain(|call| !call.reply.is_closed());
        if !error.is_transient() {
            self.calls.drain(..).for_each(|call| call.finish(Err(error.duplicate())));
        }
        let retry_time = Instant::now() + self.backoff.take_delay(&error, &*self.context.options.random);
        sleep(get_retry_after(&error)).await;
        loop {
            tokio::select! {
                () = sleep_until(retry_time) => return,
                _ = self.network_changes.changed() => break,
                () = self.context.demand.call_added.notified() => if self.take_calls() { break },
            }
        }
        self.backoff.reset();
    }
}
