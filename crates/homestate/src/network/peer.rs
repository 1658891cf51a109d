//! Sync between two devices of one household, without the cloud.

use std::{convert::Infallible, net::SocketAddr, sync::Arc};

use futures::FutureExt;
use homestate_core::membership::{self, DeviceRecord};
use homestate_net::{Acceptor, Connector, Identity, TlsStream};
use tokio::{
    sync::Semaphore,
    time::{Duration, Instant},
};

use super::{
    BoxedStream, Context, SyncReport, TaskGuard,
    backoff::Backoff,
    enrollment::build_credentials_error,
    link::{Link, Work},
    timed_sync::CallProgress,
    transport::{run_dial, run_handshake},
};
use crate::{Device, Error, Exchange, Result, exchange::Event, platform::Listener};

/// Twice the devices of a household, so that each can reconnect before its old session times out.
const MAX_ACCEPTED_CONNECTIONS: usize = 2 * homestate_core::limits::MAX_DEVICES_PER_HOUSEHOLD;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Names a stream that the caller supplied, in errors.
const SUPPLIED_STREAM_NAME: &str = "the peer";

/// Accepts peers until it is dropped, which also ends their sessions.
#[derive(Debug)]
pub struct PeerListener {
    local_address: SocketAddr,
    _task: TaskGuard,
}

impl PeerListener {
    /// Returns the address on which peers connect.
    pub fn get_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Device {
    /// Exchanges history once with the device that listens on `address`, within
    /// [`crate::Options::request_timeout`]. It makes one attempt.
    pub async fn sync_peer(&self, address: &str) -> Result<SyncReport> {
        self.sync_peer_with_timeout(address, self.context.options.request_timeout).await
    }

    /// As [`Self::sync_peer`]. Progress made before the timeout is kept.
    pub async fn sync_peer_with_timeout(&self, address: &str, timeout: Duration) -> Result<SyncReport> {
        super::timed_sync::retry_after_damage(timeout, |remaining| async move {
            self.require_complete(sync_once(&self.context, address, None, remaining).await?, timeout).await
        })
        .await
    }

    /// As [`Self::sync_peer`], on a stream whose other end goes to [`Self::serve_peer_stream`].
    pub async fn sync_peer_stream(&self, stream: BoxedStream) -> Result<SyncReport> {
        let timeout = self.context.options.request_timeout;
        self.require_complete(sync_once(&self.context, SUPPLIED_STREAM_NAME, Some(stream), timeout).await?, timeout)
            .await
    }

    /// Stays connected to the device that listens on `address`, until the guard is dropped.
    pub fn follow_peer(&self, address: &str) -> TaskGuard {
        self.context.spawn_task(stay_connected(self.context.clone(), vec![address.to_owned()])).into()
    }

    /// Authenticates the device at the other end of `stream`, and syncs with it until it disconnects.
    pub async fn serve_peer_stream(&self, stream: BoxedStream) -> Result<()> {
        let session = serve_stream(&self.context, SUPPLIED_STREAM_NAME, stream);
        self.context.shutdown.run_until_cancelled(session).await.unwrap_or(Err(Error::DeviceClosed))
    }

    /// Accepts the household's other devices on `address`. A hub is a device that does this.
    pub async fn listen_for_peers(&self, address: &str) -> Result<PeerListener> {
        let listener = Listener::bind(address)
            .await
            .map_err(|error| std::io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
        let local_address = listener.get_address()?;
        Ok(PeerListener {
            local_address,
            _task: self.context.spawn_task(accept_peers(self.context.clone(), listener)).into(),
        })
    }
}

/// Stays connected to one peer, trying its `addresses` in turn.
pub(super) async fn stay_connected(context: Arc<Context>, addresses: Vec<String>) {
    let (mut backoff, mut network_changes) =
        (Backoff::new(context.options.max_backoff), context.network_changes.subscribe());
    for address in addresses.iter().cycle() {
        context.wait_for_suspension(false).await;
        let session =
            async { stay_synchronized(&context, connect_peer(&context, address, None).await?, &mut backoff).await };
        let error = tokio::select! {
            Err(error) = context.run_unless_suspended(session) => error,
            _ = network_changes.changed() => continue,
        };
        if matches!(error, Error::Suspended) {
            continue;
        }
        tracing::debug!(%error, "the peer connection failed");
        context.update_sync_state(|state| state.last_peer_error = Some(describe_peer_error(&error)));
        let delay = backoff.take_delay(&error, &*context.options.random);
        if tokio::time::timeout(delay, network_changes.changed()).await.is_ok() {
            backoff.reset();
        }
    }
}

async fn accept_peers(context: Arc<Context>, listener: Listener) {
    let (permits, cancellation) = (Arc::new(Semaphore::new(MAX_ACCEPTED_CONNECTIONS)), context.shutdown.child_token());
    let _sessions = TaskGuard::from(cancellation.clone());
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, address)) => {
                let session_context = context.clone();
                context.tasks.spawn(cancellation.clone().run_until_cancelled_owned(async move {
                    if let Err(error) = serve_stream(&session_context, &address.to_string(), stream).await {
                        tracing::info!(%error, "a peer session failed");
                    }
                    drop(permit);
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "accepting a peer failed");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// The list identifies the peers whose certificates have another issuer than this device's.
async fn list_devices(context: &Arc<Context>) -> Result<Vec<DeviceRecord>> {
    let list = context.spawn_blocking(|context| context.store.read(|view| Ok(membership::list_devices(view)?)));
    match list.await {
        // The session repairs the store.
        Err(Error::Damaged(_)) => Ok(Vec::new()),
        result => result,
    }
}

async fn connect_peer(context: &Arc<Context>, address: &str, stream: Option<BoxedStream>) -> Result<Link> {
    let devices = list_devices(context).await?;
    let connector =
        Connector::for_peer(&context.enrollment.lock().credentials, devices).map_err(build_credentials_error)?;
    let (start, dialer) = (Instant::now(), &*context.options.dialer);
    let stream = match stream {
        Some(stream) => stream,
        None => run_dial(dialer, address, dialer.dial_peer(address)).await?,
    };
    let connected = run_handshake(address, connector.connect(stream).boxed()).await?;
    build_link(context, address, connected.stream, Some(connected.identity), start.elapsed())
}

async fn serve_stream(context: &Arc<Context>, address: &str, stream: BoxedStream) -> Result<()> {
    context.run_unless_suspended(run_accepted_session(context, address, stream).boxed()).await
}

async fn run_accepted_session(context: &Arc<Context>, address: &str, stream: BoxedStream) -> Result<()> {
    let devices = list_devices(context).await?;
    let acceptor =
        Acceptor::for_peer(&context.enrollment.lock().credentials, devices).map_err(build_credentials_error)?;
    let start = Instant::now();
    let accepted = run_handshake(address, acceptor.accept(stream).boxed()).await?;
    let link = build_link(context, address, accepted.stream, accepted.identity, start.elapsed())?;
    match stay_synchronized(context, link, &mut Backoff::new(Duration::ZERO)).await {
        // A peer ends its session by disconnecting.
        Err(Error::Connection { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}

fn build_link(
    context: &Arc<Context>,
    address: &str,
    stream: TlsStream<BoxedStream>,
    identity: Option<Identity>,
    round_trip: Duration,
) -> Result<Link> {
    match identity {
        Some(Identity::Device(peer)) if peer.household == context.household => {
            Ok(Link::new(context, address, stream, Exchange::for_peer(peer.principal.device), round_trip))
        }
        _ => Err(Error::Untrusted {
            address: address.to_owned(),
            cause: "it is not a device of this household".to_owned(),
        }),
    }
}

fn describe_peer_error(error: &Error) -> String {
    match error {
        Error::Connection { .. } => format!("peer {error}; check that it runs `homestate serve --listen` there"),
        _ => format!("peer sync failed: {error}"),
    }
}

/// Returns the events of the next step.
async fn run_next_step(context: &Arc<Context>, link: &mut Link) -> Result<Vec<Event>> {
    while link.wait_for_work().await? != Work::Step {}
    let events = link.run_step().await;
    if events.contains(&Event::Synchronized) {
        context.update_sync_state(|state| state.last_peer_error = None);
        drop(context.save_changes());
    }
    Ok(events)
}

/// A timeout is reported in [`CallProgress::incomplete_cause`].
pub(super) async fn sync_once(
    context: &Arc<Context>,
    address: &str,
    stream: Option<BoxedStream>,
    timeout: Duration,
) -> Result<CallProgress> {
    let mut progress = CallProgress::default();
    let exchange = async {
        let (can_dial, mut stream) = (stream.is_none(), stream);
        loop {
            let mut link = connect_peer(context, address, stream.take()).await?;
            link.modify_exchange().request_sync();
            match run_until_completed(context, &mut link, &mut progress).await {
                Err(error) if can_dial && is_resubscription(&error) => link.close(Some(&error)).await,
                result => return Ok::<_, Error>((link, result)),
            }
        }
    };
    let result = match tokio::time::timeout(timeout, context.run_unless_suspended(exchange.boxed())).await {
        Ok(Ok((link, result))) => {
            link.close(result.as_ref().err()).await;
            result
        }
        Ok(Err(error)) => Err(error),
        Err(_) => {
            progress.incomplete_cause = Some(format!("the peer at {address} has not finished answering"));
            Ok(())
        }
    };
    let silence = progress.incomplete_cause.clone().filter(|_| progress.target_position.is_none());
    context
        .update_sync_state(|state| state.last_peer_error = result.as_ref().err().map(describe_peer_error).or(silence));
    context.save_changes().await;
    result.map(|()| progress)
}

/// Reports whether the leaf at either end has changed its subscription, as it does when it learns of a subscribed scope.
fn is_resubscription(error: &Error) -> bool {
    matches!(error, Error::Core(cause) | Error::Closed(crate::CloseReason::Failed(cause))
        if *cause == homestate_core::sync::build_resubscription_error())
}

async fn run_until_completed(context: &Arc<Context>, link: &mut Link, progress: &mut CallProgress) -> Result<()> {
    loop {
        let events = run_next_step(context, link).await?;
        progress.report = progress.report.combine(link.take_report(), u64::saturating_add);
        for event in events {
            match event {
                Event::Welcomed { head } => progress.target_position = Some(head),
                Event::SyncCompleted => return Ok(()),
                _ => {}
            }
        }
    }
}

async fn stay_synchronized(context: &Arc<Context>, mut link: Link, backoff: &mut Backoff) -> Result<Infallible> {
    let _count = PeerCount::new(context);
    let mut has_synchronized = false;
    loop {
        match run_next_step(context, &mut link).await {
            Ok(events) => has_synchronized |= events.contains(&Event::Synchronized),
            Err(error) => {
                backoff.record_session(link.get_result(), has_synchronized);
                link.close(Some(&error)).await;
                return Err(error);
            }
        }
    }
}

/// Counts one session in [`crate::SyncState::peer_count`].
struct PeerCount<'a>(&'a Context);

impl<'a> PeerCount<'a> {
    fn new(context: &'a Context) -> Self {
        context.update_sync_state(|state| state.peer_count += 1);
        Self(context)
    }
}

impl Drop for PeerCount<'_> {
    fn drop(&mut self) {
        self.0.update_sync_state(|state| state.peer_count -= 1);
    }
}
