//! Opening a connection to one node, or to the first of several that answers.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use homestate_net::{Connector, Credentials, Priority, Protocol};
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep_until};
use tokio_util::io::InspectReader;

use super::{
    Context,
    link::Link,
    transport::{estimate_round_trip, run_dial, run_handshake},
};
use crate::{BoxedStream, Error, Exchange};

/// Added to three round trips, it is how long a handshake may take before the next node is tried.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// For a node that has started its answer. It is busy, and another node would only relay the session to it.
const BUSY_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// One shed handshake may be a node that has just stopped. This many mean overload.
pub(super) const OVERLOAD_SHED_COUNT: u32 = 2;

pub(super) struct Failure {
    pub error: Error,
    /// The nodes that accepted the connection and closed it during the handshake.
    pub shed_count: u32,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, shed_count: 0 }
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

/// Sets `has_answered` at the node's first byte.
pub(super) async fn connect_node(
    context: Arc<Context>,
    address: String,
    exchange: Exchange,
    priority: Priority,
    has_answered: Arc<AtomicBool>,
) -> Result<Link, Failure> {
    let (start, dialer) = (Instant::now(), &*context.options.dialer);
    let stream = run_dial(dialer, &address, dialer.dial(&address)).await?;
    let dial_time = start.elapsed();
    context.routing.lock().record_dial(dial_time);
    let handshake = async {
        let connector = context.get_connector()?;
        let record_input = move |input: &[u8]| has_answered.store(!input.is_empty(), Relaxed);
        let stream: BoxedStream = Box::new(InspectReader::new(stream, record_input));
        connector
            .with_priority(priority)
            .with_server_name(&address)
            .connect(stream)
            .await
            .map(|connected| connected.stream)
    };
    let mut is_shed = false;
    let result = run_handshake(&address, handshake.inspect(|result| is_shed = result.is_err()).boxed()).await;
    let stream = result.map_err(|error| Failure { shed_count: u32::from(is_shed && error.is_transient()), error })?;
    let round_trip = estimate_round_trip(dial_time, start.elapsed() - dial_time);
    context.routing.lock().round_trip = round_trip;
    Ok(Link::new(&context, &address, stream, exchange, round_trip))
}

/// Waits until `attempt_count` attempts are overdue. A dial that ends meanwhile may show a longer round trip.
async fn wait_for_hedge(context: &Context, priority: Priority, attempt_count: u32, has_answered: &AtomicBool) {
    let start = Instant::now();
    let base_delay = if priority == Priority::Background { BACKGROUND_HEDGE_DELAY } else { HEDGE_DELAY };
    // One silent node is likely a failure, and several are likely an overload.
    let get_deadline = || start + (base_delay + 3 * context.routing.lock().round_trip) * attempt_count.pow(2);
    while Instant::now() < get_deadline() {
        sleep_until(get_deadline()).await;
    }
    if has_answered.load(Relaxed) {
        sleep_until(start + BUSY_HEDGE_DELAY).await;
    }
}

/// Tries each node once, unless they shed handshakes. The next attempt starts when one fails or is slow.
pub(super) async fn connect_any_node(context: &Arc<Context>, priority: Priority) -> Result<Link, Failure> {
    let (mut addresses, mut attempts) = (context.list_addresses().into_iter(), FuturesUnordered::new());
    let mut failure = Failure::from(Error::from_invalid_input("the device knows no node address"));
    loop {
        let has_answered = Arc::<AtomicBool>::default();
        if let Some(address) = addresses.next().filter(|_| failure.shed_count < OVERLOAD_SHED_COUNT) {
            attempts.push(
                connect_node(context.clone(), address, Exchange::for_cloud(), priority, has_answered.clone()).boxed(),
            );
        }
        let hedge_delay = wait_for_hedge(context, priority, attempts.len() as u32, &has_answered);
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(link)) => return Ok(link),
                Some(Err(Failure { error, shed_count })) => {
                    failure.shed_count += shed_count;
                    // One misconfigured address must not end the retries on the others.
                    if error.is_transient() || !failure.error.is_transient() {
                        failure.error = error;
                    }
                }
                None => return Err(failure),
            },
            () = hedge_delay, if addresses.len() > 0 => {}
        }
    }
}
