//! Sessions between two devices of one household, with no cloud involved.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use homestate_net::{Acceptor, Connector, Identity, TlsStream};
use tokio::{net::TcpListener, sync::Semaphore};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{BoxedStream, Context, SyncReport, build_timeout_error, connection::Connection, convert_error};
use crate::{Device, Error, Exchange, Result, exchange::Event};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Two connections for each device of a full household.
const MAX_INBOUND_CONNECTIONS: usize = 2 * homestate_core::limits::MAX_DEVICES_PER_HOUSEHOLD;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const STREAM_ADDRESS: &str = "the peer";

/// Stops a background task when it is dropped.
#[must_use = "the task stops when the guard is dropped"]
pub struct TaskGuard {
    _stop: DropGuard,
}

/// Accepts peers until it is dropped.
pub struct PeerListener {
    address: SocketAddr,
    _task: TaskGuard,
}

impl PeerListener {
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

impl Device {
    /// Exchanges history with the device at `address`, within [`crate::Options::request_timeout`].
    pub async fn sync_peer(&self, address: &str) -> Result<SyncReport> {
        self.sync_peer_with_timeout(address, self.context.options.request_timeout).await
    }

    /// As [`Self::sync_peer`]. Progress made before the timeout is kept.
    pub async fn sync_peer_with_timeout(&self, address: &str, timeout: Duration) -> Result<SyncReport> {
        let sync = async { run_one_sync(dial_peer(&self.context, address).await?).await };
        tokio::time::timeout(timeout, sync).await.map_err(|_| build_timeout_error("peer sync", timeout, None))?
    }

    /// As [`Self::sync_peer`], over a stream whose other end is in [`Self::serve_peer_stream`].
    pub async fn sync_peer_stream(&self, stream: BoxedStream) -> Result<SyncReport> {
        run_one_sync(connect_peer(&self.context, STREAM_ADDRESS, stream).await?).await
    }

    /// Serves the peer at the other end of `stream` until it disconnects.
    pub async fn serve_peer_stream(&self, stream: BoxedStream) -> Result<()> {
        serve_peer(&self.context, STREAM_ADDRESS, stream).await
    }

    /// Accepts peers on `address`, and keeps each in sync for as long as it stays connected.
    pub async fn listen_for_peers(&self, address: &str) -> Result<PeerListener> {
        let listener = TcpListener::bind(address).await.map_err(|error| convert_error(address, error))?;
        let (address, context) = (listener.local_addr()?, self.context.clone());
        let task = self.context.spawn_task(|stop| accept_peers(context, listener, stop));
        Ok(PeerListener { address, _task: task })
    }

    /// Stays connected to the device at `address`, reconnecting as needed.
    pub fn follow_peer(&self, address: &str) -> TaskGuard {
        let (context, address) = (self.context.clone(), address.to_owned());
        self.context.spawn_task(|_| follow_peer(context, address))
    }
}

impl Context {
    /// Runs a task until its guard is dropped or the device is closed.
    pub(super) fn spawn_task<F>(&self, build_task: impl FnOnce(CancellationToken) -> F) -> TaskGuard
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let stop = self.shutdown.child_token();
        self.tasks.spawn(stop.clone().run_until_cancelled_owned(build_task(stop.clone())));
        TaskGuard { _stop: stop.drop_guard() }
    }
}

async fn accept_peers(context: Arc<Context>, listener: TcpListener, stop: CancellationToken) {
    let permits = Arc::new(Semaphore::new(MAX_INBOUND_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let session_context = context.clone();
        context.tasks.spawn(stop.clone().run_until_cancelled_owned(async move {
            drop(stream.set_nodelay(true));
            if let Err(error) = serve_peer(&session_context, &address.to_string(), Box::new(stream)).await {
                tracing::debug!(%error, "a peer session failed");
            }
            drop(permit);
        }));
    }
}

pub(super) async fn follow_peer(context: Arc<Context>, address: String) {
    let (mut network_changes, mut failure_count) = (context.network_changes.subscribe(), 0);
    loop {
        let session = async {
            let mut connection = dial_peer(&context, &address).await?;
            run_until_event(&mut connection, Some(Event::Synchronized)).await?;
            failure_count = 0;
            run_until_event(&mut connection, None).await
        };
        if let Err(error) = session.await {
            tracing::debug!(%error, "a peer session failed");
        }
        failure_count += 1;
        tokio::select! {
            () = tokio::time::sleep(context.draw_backoff(failure_count)) => {}
            _ = network_changes.changed() => failure_count = 0,
        }
    }
}

async fn dial_peer(context: &Arc<Context>, address: &str) -> Result<Connection> {
    let stream = run_handshake(address, async { Ok(context.options.dialer.dial(address).await?) }).await?;
    connect_peer(context, address, stream).await
}

async fn connect_peer(context: &Arc<Context>, address: &str, stream: BoxedStream) -> Result<Connection> {
    let connector = Connector::for_peer(&context.enrollment.lock().credentials);
    let connected = run_handshake(address, async { connector?.connect(stream).await }).await?;
    start_connection(context, address, connected.stream, Some(connected.identity))
}

async fn serve_peer(context: &Arc<Context>, address: &str, stream: BoxedStream) -> Result<()> {
    let acceptor = Acceptor::for_peer(&context.enrollment.lock().credentials);
    let accepted = run_handshake(address, async { acceptor?.accept(stream).await }).await?;
    let mut connection = start_connection(context, address, accepted.stream, accepted.identity)?;
    match run_until_event(&mut connection, None).await {
        Err(Error::Connection { .. }) => Ok(()),
        result => result,
    }
}

async fn run_handshake<T>(address: &str, handshake: impl Future<Output = homestate_net::Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
    let result = result.map_err(|_| build_timeout_error("the peer handshake", HANDSHAKE_TIMEOUT, None))?;
    result.map_err(|error| convert_error(address, error))
}

fn start_connection(
    context: &Arc<Context>,
    address: &str,
    stream: TlsStream<BoxedStream>,
    identity: Option<Identity>,
) -> Result<Connection> {
    let peer = identity.as_ref().and_then(Identity::as_device).filter(|peer| peer.household == context.household);
    let peer = peer.ok_or_else(|| Error::Untrusted {
        address: address.to_owned(),
        cause: "it is not a device of this household".to_owned(),
    })?;
    Ok(Connection::new(context.clone(), address.to_owned(), stream, Exchange::for_peer(peer.principal.device)))
}

async fn run_one_sync(mut connection: Connection) -> Result<SyncReport> {
    connection.get_exchange().request_sync();
    run_until_event(&mut connection, Some(Event::SyncCompleted)).await?;
    let report = connection.take_traffic();
    connection.run_maintenance().await;
    // Both sides have confirmed the exchange, so a failure to close loses nothing.
    drop(connection.shut_down().await);
    Ok(report)
}

/// Runs the session until `expected` happens or, with `None`, until it fails.
async fn run_until_event(connection: &mut Connection, expected: Option<Event>) -> Result<()> {
    loop {
        let result = connection.run_step().await;
        if std::mem::take(&mut connection.events).iter().any(|event| Some(event) == expected.as_ref()) {
            return result;
        }
        result?;
        connection.run_maintenance().await;
        connection.wait_for_input().await;
    }
}
