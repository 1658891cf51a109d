//! Relayed sessions as HTTP/2 streams, on one connection to each leader.
//!
//! Opening a stream costs no TLS handshake, so a leader change adds no load to the queue in which
//! devices wait. Each stream has its own flow control, so a slow device delays no other.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::http::{Request, Response, StatusCode};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use h2::{Reason, RecvStream, SendStream, client::SendRequest, server::SendResponse};
use homestate_executor::Executor;
use homestate_net::{Connector, DeviceIdentity};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::timeout,
};

use super::{CONNECT_TIMEOUT, Preamble, connect_to_node, restart_pacer::RestartPacer, session::accept_session};
use crate::{Node, NodeId, connection::Stream};

/// Holds the device's identity, in `postcard` and Base64.
const IDENTITY_HEADER: &str = "homestate-device";
/// Holds the fingerprint of the issuer that authenticated the device.
const ISSUER_HEADER: &str = "homestate-issuer";
/// Bounds the unread input of one session, as a socket buffer would.
pub(super) const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The protocol's maximum, so that stalled sessions do not block the others.
pub(super) const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
pub(super) const MAX_FRAME_BYTES: u32 = 64 << 10;

/// Applies the settings that the client and server builders share. The peer is an authenticated
/// node, and it resets every stream of a shard at once, so the limits on resets are lifted.
macro_rules! configure_builder {
    ($builder:expr) => {
        $builder
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .header_table_size(0)
            .max_local_error_reset_streams(None)
            .max_pending_accept_reset_streams(usize::MAX)
    };
}

/// One attempt to connect, which all sessions for that node await. `None` means that it failed.
type SharedConnection = Shared<BoxFuture<'static, Option<SendRequest<Bytes>>>>;

pub(crate) struct SessionForwarder {
    executor: Executor,
    connector: Connector,
    connections: Mutex<FxHashMap<String, Arc<SharedConnection>>>,
    pub(super) restart_pacer: RestartPacer,
}

impl SessionForwarder {
    pub fn new(executor: Executor, connector: Connector, thread_count: usize) -> Self {
        Self { executor, connector, connections: Mutex::default(), restart_pacer: RestartPacer::new(thread_count) }
    }

    /// Returns `None` if the node at `address` is unreachable, does not lead the device's shard, or has another issuer.
    pub(super) async fn open_stream(
        &self,
        address: &str,
        identity: &DeviceIdentity,
        issuer_fingerprint: &str,
    ) -> Option<RelayStream> {
        let connect = || Arc::new(connect_sessions(&self.executor, self.connector.clone(), address.to_owned()));
        let connection = self.connections.lock().entry(address.to_owned()).or_insert_with(connect).clone();
        let exchange = async {
            let mut sender = SharedConnection::clone(&connection).await?.ready().await.ok()?;
            let identity = BASE64_STANDARD.encode(postcard::to_stdvec(identity).ok()?);
            let request = Request::post("https://node/").header(IDENTITY_HEADER, identity);
            let request = request.header(ISSUER_HEADER, issuer_fingerprint).body(()).ok()?;
            let (response, output) = sender.send_request(request, false).ok()?;
            Some((response.await.ok()?, output))
        };
        if let Ok(Some((response, output))) = Box::pin(timeout(CONNECT_TIMEOUT, exchange)).await {
            return response.status().is_success().then(|| RelayStream::new(response.into_body(), output));
        }
        // After a partition, a new connection is faster than the old one's retransmission timer.
        // The old one closes with its last stream.
        let mut connections = self.connections.lock();
        if connections.get(address).is_some_and(|current| Arc::ptr_eq(current, &connection)) {
            connections.remove(address);
        }
        None
    }
}

/// Connects in a task of its own, so that the attempt ends on time even if no session awaits it.
fn connect_sessions(executor: &Executor, connector: Connector, address: String) -> SharedConnection {
    let connection_executor = executor.clone();
    let attempt = executor.spawn(async move {
        let stream = connect_to_node(&connector, &address, Preamble::Sessions).await.ok()?;
        let (sender, connection) = configure_builder!(h2::client::Builder::new()).handshake(stream).await.ok()?;
        connection_executor.spawn(connection).detach();
        Some(sender)
    });
    attempt.boxed().shared()
}

/// Serves the sessions that `peer` relays, until the connection ends.
pub(super) async fn serve_streams(node: &Arc<Node>, peer: NodeId, stream: Stream) -> Result<(), h2::Error> {
    let mut connection = configure_builder!(h2::server::Builder::new()).handshake(stream).await?;
    while let Some((request, response)) = connection.accept().await.transpose()? {
        // An error means that the peer has reset this stream.
        let _ = accept_stream(node, peer, request, response);
    }
    Ok(())
}

fn accept_stream(
    node: &Arc<Node>,
    peer: NodeId,
    request: Request<RecvStream>,
    mut sender: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let trust = node.trust.get_device_trust();
    let identity = parse_identity(&request)
        .filter(|_| {
            request.headers().get(ISSUER_HEADER).is_some_and(|value| trust.accepts_fingerprint(value.as_bytes()))
        })
        .filter(|identity| node.get_led_term(identity.household.shard).is_some() && !node.is_peer_blocked(peer));
    let mut response = Response::new(());
    let Some(identity) = identity else {
        *response.status_mut() = StatusCode::MISDIRECTED_REQUEST;
        return sender.send_response(response, true).map(drop);
    };
    let stream = RelayStream::new(request.into_body(), sender.send_response(response, false)?);
    accept_session(node, identity, trust.issuer_number, stream);
    Ok(())
}

fn parse_identity(request: &Request<RecvStream>) -> Option<DeviceIdentity> {
    postcard::from_bytes(&BASE64_STANDARD.decode(request.headers().get(IDENTITY_HEADER)?).ok()?).ok()
}

/// The bytes of one relayed session.
pub(crate) struct RelayStream {
    input: RecvStream,
    unread: Bytes,
    output: SendStream<Bytes>,
}

impl RelayStream {
    fn new(input: RecvStream, output: SendStream<Bytes>) -> Self {
        Self { input, unread: Bytes::new(), output }
    }

    /// Makes the other node's read fail with [`io::ErrorKind::ConnectionAborted`].
    pub fn abort(mut self) {
        self.output.send_reset(Reason::CONNECT_ERROR);
    }
}

impl AsyncRead for RelayStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            let Some(data) = ready!(self.input.poll_data(context)) else { return Poll::Ready(Ok(())) };
            self.unread = data.map_err(|error| match error.reason() {
                Some(Reason::CONNECT_ERROR) => io::ErrorKind::ConnectionAborted.into(),
                _ => io::Error::other(error),
            })?;
        }
        let byte_count = self.unread.len().min(buffer.remaining());
        // Taking all of the data also releases the connection's read buffer, which it points into.
        buffer.put_slice(&self.unread.split_to(byte_count));
        Poll::Ready(self.input.flow_control().release_capacity(byte_count).map_err(io::Error::other))
    }
}

impl AsyncWrite for RelayStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.output.reserve_capacity(bytes.len());
        while self.output.capacity() == 0 && !bytes.is_empty() {
            ready!(self.output.poll_capacity(context)).ok_or(io::ErrorKind::BrokenPipe)?.map_err(io::Error::other)?;
        }
        let byte_count = self.output.capacity().min(bytes.len());
        self.output.send_data(Bytes::copy_from_slice(&bytes[..byte_count]), false).map_err(io::Error::other)?;
        Poll::Ready(Ok(byte_count))
    }

    /// The connection's task writes what the streams have queued.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.output.send_data(Bytes::new(), true).map_err(io::Error::other))
    }
}
