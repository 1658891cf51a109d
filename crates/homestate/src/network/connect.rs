//! Opening a connection to one node, or to the first of several that answers.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use homestate_net::{Connector, Credentials, Priority, Protocol};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::io::InspectReader;

use super::{
    Context,
    handshake_progress::HandshakeProgress,
    link::Link,
    route::DialPlan,
    transport::{STEP_TIMEOUT, build_timeout_error, run_dial, translate_error},
};
use crate::{BoxedStream, Error, Exchange};

pub(super) struct Failure {
    pub error: Error,
    /// The nodes that accepted the connection and closed it during the handshake.
    pub shed_count: u32,
    /// The node had started its answer.
    has_answered: bool,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, shed_count: 0, has_answered: false }
    }
}

/// The connector for the current credentials, which holds their session ticket. A renewal replaces both.
#[derive(Default)]
pub(super) struct CachedConnector(Mutex<Option<(Credentials, Connector)>>);

impl Context {
    fn get_connector(&self) -> homestate_net::Result<Connector> {
        let (credentials, mut cached) = (self.enrollment.lock().credentials.clone(), self.connector.0.lock());
        if let Some((_, connector)) = cached.as_ref().filter(|(cached, _)| *cached == credentials) {
            return Ok(connector.clone());
        }
        let connector = Connector::for_node(&credentials, Protocol::Sync)?;
        let connector = if self.options.resume_tls_sessions { connector.with_resumption() } else { connector };
        Ok(cached.insert((credentials, connector)).1.clone())
    }
}

/// Records the node's bytes in `progress`. With `uses_fast_open` the `ClientHello` may travel in the TCP SYN.
pub(super) async fn connect_node(
    context: Arc<Context>,
    address: String,
    exchange: Exchange,
    priority: Priority,
    uses_fast_open: bool,
    progress: HandshakeProgress,
) -> Result<Link, Failure> {
    let convert_error = |error| translate_error(&address, error);
    let connector = context.get_connector().map_err(convert_error)?.with_priority(priority).with_server_name(&address);
    let (start, dialer) = (Instant::now(), &*context.options.dialer);
    let (started, (stream, syn_round_trip)) = match dialer.get_fast_open_dialer().filter(|_| uses_fast_open) {
        Some(fast_open) => {
            let started = connector.start_handshake().map_err(convert_error)?;
            let dialed =
                run_dial(dialer, &address, fast_open.dial_with_data(&address, started.get_client_hello())).await?;
            (Some(started), dialed)
        }
        None => (None, (run_dial(dialer, &address, dialer.dial(&address)).await?, None)),
    };
    let dial_time = start.elapsed();
    context.routing.lock().route.record_dial(dial_time);
    let handshake = async {
        let progress = progress.clone();
        let record_input = move |input: &[u8]| progress.record_input(input);
        let stream: BoxedStream = Box::new(InspectReader::new(stream, record_input));
        let connected = match started {
            Some(started) => connector.finish_handshake(started, stream).await,
            None => connector.connect(stream).await,
        };
        connected.map(|connected| connected.stream)
    };
    // Boxed, so that its state does not stay in the task of an idle connection.
    let result = progress.run_until_silent(handshake.boxed()).await;
    let result = result.ok_or_else(|| build_timeout_error(&address, "the TLS handshake", STEP_TIMEOUT))?;
    let stream = result.map_err(convert_error).map_err(|error| Failure {
        shed_count: u32::from(error.is_transient()),
        has_answered: progress.has_answered(),
        error,
    })?;
    // The answer to a `ClientHello` in the SYN has travelled during the dial.
    let tls_time = progress.get_answer_delay(start + dial_time).max(syn_round_trip.unwrap_or_default());
    let round_trip = context.routing.lock().route.record_handshake(dial_time, tls_time);
    Ok(Link::new(&context, &address, stream, exchange, round_trip))
}

/// Waits until the next attempt of `plan` is due. The delay may grow meanwhile.
async fn wait_for_hedge(context: &Context, plan: &DialPlan, progress: &HandshakeProgress) {
    let attempt_time = Instant::now();
    loop {
        let start = progress.get_silence_start(attempt_time);
        let delay = plan.get_hedge_delay(&context.routing.lock().route, progress.has_answered());
        match delay {
            Some(delay) if start.elapsed() >= delay => return,
            Some(delay) => sleep_until(start + delay).await,
            None => std::future::pending().await,
        }
    }
}

/// Runs one [`DialPlan`], and returns the first connection.
pub(super) async fn connect_any_node(context: &Arc<Context>, priority: Priority) -> Result<Link, Failure> {
    let (addresses, mut attempts) = (context.list_addresses(), FuturesUnordered::new());
    let mut plan = context.routing.lock().route.plan_dial(addresses, priority);
    let mut last_error = Error::from_invalid_input("the device knows no node address");
    loop {
        let progress = HandshakeProgress::default();
        if let Some(address) = plan.start_attempt() {
            let (uses_fast_open, exchange) = (context.routing.lock().route.begin_dial(&plan), Exchange::for_cloud());
            attempts.push(
                connect_node(context.clone(), address, exchange, priority, uses_fast_open, progress.clone()).boxed(),
            );
        }
        let result = tokio::select! {
            result = attempts.next() => result,
            () = wait_for_hedge(context, &plan, &progress) => continue,
        };
        match result {
            Some(Ok(link)) => {
                context.routing.lock().route.record_dial_winner(&plan, &link.address);
                return Ok(link);
            }
            Some(Err(Failure { error, shed_count, has_answered })) => {
                plan.record_failure(shed_count > 0);
                if shed_count > 0 && has_answered {
                    context.routing.lock().route.record_busy_shed(&mut plan);
                }
                // One misconfigured address must not end the retries on the others.
                if error.is_transient() || !last_error.is_transient() {
                    last_error = error;
                }
            }
            None => return Err(Failure { shed_count: plan.get_shed_count(), ..last_error.into() }),
        }
    }
}
