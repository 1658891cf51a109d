//! The listener for devices and forwarding nodes: TLS handshake, then dispatch by protocol.

mod handshake_queue;

use std::{io, net::SocketAddr, pin::pin, sync::Arc, task::Poll, time::Duration};

use homestate_net::{Accepted, Acceptor, ClientHello, Identity, Protocol};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::OwnedSemaphorePermit,
    time::timeout,
};

use self::handshake_queue::HandshakeQueue;
use crate::{
    Node,
    admission::{Class, Permit},
    connection::Connection,
    enrollment, forward,
    proxy_protocol::{ClientListener, Incoming},
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const LISTEN_BACKLOG: i32 = 65_535;
/// The kernel closes a connection whose data stays unacknowledged or unread for this long.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than the interval of the pings of a device in the background, so that a live device gets no probe.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30 * 60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// Binds a listener whose connections inherit its options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    configure_socket(&socket)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    #[cfg(target_os = "linux")]
    if let Err(error) = enable_fast_open(&socket) {
        tracing::info!(%error, %address, "TCP Fast Open is unavailable");
    }
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

/// Lets a SYN carry the `ClientHello`, if `net.ipv4.tcp_fastopen` allows that for servers.
#[cfg(target_os = "linux")]
fn enable_fast_open(socket: &Socket) -> io::Result<()> {
    /// Beyond this many unfinished TCP handshakes with data, the kernel answers a SYN as an ordinary one.
    const QUEUE_LENGTH: libc::c_int = 4096;
    let (descriptor, length) = (std::os::fd::AsRawFd::as_raw_fd(socket), QUEUE_LENGTH);
    let (value, value_bytes) = ((&raw const length).cast(), size_of_val(&length) as libc::socklen_t);
    // SAFETY: `value` points to an integer of `value_bytes` bytes, which outlives the call.
    let result = unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_FASTOPEN, value, value_bytes) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(crate) fn configure_socket(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL))
}

/// Waits for the next connection. An error, such as the descriptor limit, only delays it.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Closes `listener` if the node is revoked, so that devices go on to other nodes at once.
pub(crate) async fn serve_devices(node: Arc<Node>, listener: ClientListener) {
    let max_handshake_count = node.config.admission.max_handshake_count;
    let queue = Arc::new(HandshakeQueue::new(node.admission.clone(), node.connections.clone(), max_handshake_count));
    let accept_connections = async {
        while let Ok(permit) = queue.handshakes.clone().acquire_owned().await {
            let incoming = listener.accept_client().await;
            node.executor.spawn(serve_connection(node.clone(), queue.clone(), incoming, permit)).detach();
        }
    };
    tokio::select! {
        () = accept_connections => {}
        () = node.consensus.wait_until_revoked(node.get_id()) => {
            tracing::error!("this node was removed from the cluster and serves nothing; stop its process");
        }
    }
}

/// Each step of the handshake runs under a permit, the first under `permit`.
async fn run_handshake(
    node: &Node,
    acceptor: &Acceptor,
    hello: ClientHello<TcpStream>,
    permit: Permit,
) -> homestate_net::Result<Accepted<TcpStream>> {
    let (mut handshake, mut permit) = (pin!(acceptor.answer_hello(hello)), Some(permit));
    loop {
        if let Poll::Ready(result) = futures::poll!(&mut handshake) {
            return result;
        }
        drop(permit);
        // The handshake has registered the task's waker.
        futures::pending!();
        permit = node.admission.acquire_permit(Class::HandshakeEnd).await;
    }
}

/// Resolves if the client closes `stream` before it sends anything further.
async fn wait_for_disconnect(stream: &TcpStream) {
    if stream.peek(&mut [0]).await.is_ok_and(|byte_count| byte_count > 0) {
        std::future::pending().await
    }
}

async fn serve_connection(
    node: Arc<Node>,
    queue: Arc<HandshakeQueue>,
    incoming: Incoming,
    permit: OwnedSemaphorePermit,
) {
    let Some((stream, client)) = incoming.identify_client().await else { return };
    let handshake = async {
        let mut hello = timeout(HANDSHAKE_TIMEOUT, ClientHello::read(stream)).await.map_err(io::Error::from)??;
        let turn = queue.wait_for_turn(&mut hello, permit, wait_for_disconnect).await;
        let (step_permit, permit) = turn.ok_or_else(|| io::Error::other("the handshake has left its queue"))?;
        let trust = node.trust.get_device_trust();
        // Boxed, so that a waiter does not hold its state.
        let handshake = Box::pin(timeout(HANDSHAKE_TIMEOUT, run_handshake(&node, &trust.acceptor, hello, step_permit)));
        Ok((handshake.await.map_err(io::Error::from)??, trust.issuer_number, permit))
    };
    let (accepted, issuer_number, permit) = match handshake.await {
        Ok(result) => result,
        Err(error) => {
            match error {
                homestate_net::Error::VersionMismatch { .. } => {
                    // Every device that awaits its upgrade keeps reconnecting.
                    static FIRST_MISMATCH: std::sync::Once = std::sync::Once::new();
                    FIRST_MISMATCH.call_once(|| tracing::warn!(%error, "refusing the clients of another release"));
                }
                _ => tracing::debug!(?error, %client, "handshake failed"),
            }
            node.metrics.handshake_failures.inc();
            return;
        }
    };
    node.metrics.handshakes.inc();
    node.metrics.resumed_handshakes.inc_by(accepted.stream.is_resumed().into());
    match (accepted.protocol, accepted.identity.clone()) {
        (Protocol::Sync, Some(Identity::Device(identity))) => {
            tracing::debug!(%client, household = %identity.household, device = %identity.principal.device, "a device has connected");
            match node.connections.admit_connection(permit) {
                Ok(slot) => {
                    let connection =
                        Connection::from_device(&node, accepted.stream, issuer_number, identity.clone(), slot);
                    forward::route_session(node, identity, connection).await;
                }
                // A refused connection keeps its permit, which bounds the descriptors of those that are closing.
                Err(_permit) => Connection::refuse_device(&node, accepted.stream).await,
            }
        }
        (Protocol::Proxy, Some(Identity::Node(peer))) if !node.is_peer_blocked(peer) => {
            drop(permit);
            tokio::select! {
                () = forward::serve_node(node.clone(), peer, accepted.stream) => {}
                () = node.consensus.wait_until_revoked(peer) => {}
            }
        }
        // The client is not authenticated, so it counts as a handshake until it is done.
        (Protocol::Enroll, _) => {
            let enrolling_node = node.clone();
            let enroll = async move {
                _ = timeout(HANDSHAKE_TIMEOUT, enrollment::serve_request(&enrolling_node, accepted)).await
            };
            node.run_on_runtime(Box::pin(enroll)).await;
        }
        _ => {}
    }
}
