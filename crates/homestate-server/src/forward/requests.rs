//! Forwarded requests as HTTP/2 streams, on one connection for each node and [`TrafficClass`], so that their descriptors do
//! not grow with the load.

use std::time::Duration;

use axum::{
    Router,
    body::Body,
    http::{Request, Response},
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use homestate_net::Connector;
use hyper::{
    body::Incoming,
    client::conn::http2::{self, SendRequest},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    Preamble, connect_to_node,
    multiplex::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES},
    port_probe::PortProbes,
    traffic_class::{TrafficClass, classify_request},
};
use crate::connection::Stream;

/// Above the limit of a client's request head.
const MAX_HEADER_BYTES: u32 = 256 << 10;
/// Bounds what a stream holds of a body that the other node does not take.
const MAX_SEND_BUFFER_BYTES: usize = 64 << 10;
/// After a partition, a new connection is faster than the old one's retransmission timer.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
/// With [`PING_TIMEOUT`], bounds how long the responses for a paused or unreachable node keep their memory reservations.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(50);

/// Applies the settings that the client and server builders share. The peer is an authenticated node, whose own limits
/// bound its requests, and which may cancel all of them at once.
macro_rules! configure_builder {
    ($builder:expr) => {
        $builder
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .max_send_buf_size(MAX_SEND_BUFFER_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_concurrent_streams(None)
            .max_pending_accept_reset_streams(usize::MAX)
            .max_local_error_reset_streams(None)
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
    };
}

/// One attempt to connect, which all requests for that node await. `None` means that it failed.
type SharedConnection = Shared<BoxFuture<'static, Option<SendRequest<Body>>>>;

pub(crate) struct HttpForwarder {
    connector: Connector,
    /// By address and class.
    connections: Mutex<FxHashMap<(String, TrafficClass), SharedConnection>>,
    pub(super) port_probes: PortProbes,
}

impl HttpForwarder {
    pub fn new(connector: Connector) -> Self {
        Self { connector, connections: Mutex::default(), port_probes: PortProbes::default() }
    }

    /// Sends `request` to the node in its URI. Returns `None` if no byte of it has left.
    pub(super) async fn send_request(&self, request: Request<Body>) -> hyper::Result<Option<Response<Incoming>>> {
        let address = request.uri().authority().map_or("", |authority| authority.as_str());
        let Some(mut sender) = self.get_connection(address, classify_request(&request)).await else { return Ok(None) };
        match sender.try_send_request(request).await {
            Ok(response) => Ok(Some(response)),
            Err(error) if error.message().is_some() => Ok(None),
            Err(error) => Err(error.into_error()),
        }
    }

    fn get_connection(&self, address: &str, class: TrafficClass) -> SharedConnection {
        let key = (address.to_owned(), class);
        let mut connections = self.connections.lock();
        let is_usable = |connection: &&SharedConnection| {
            connection.peek().is_none_or(|sender| sender.as_ref().is_some_and(|sender| !sender.is_closed()))
        };
        if let Some(connection) = connections.get(&key).filter(is_usable) {
            return connection.clone();
        }
        let connection = connect_requests(self.connector.clone(), address.to_owned()).boxed().shared();
        // The attempt ends on time even if no request awaits it.
        tokio::spawn(connection.clone());
        connections.insert(key, connection.clone());
        connection
    }
}

async fn connect_requests(connector: Connector, address: String) -> Option<SendRequest<Body>> {
    let stream = connect_to_node(&connector, &address, Preamble::Http).await.ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream.get_ref()).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT)).ok()?;
    let handshake = configure_builder!(http2::Builder::new(TokioExecutor::new()))
        .keep_alive_while_idle(true)
        .handshake(TokioIo::new(stream));
    let (sender, connection) = handshake.await.ok()?;
    tokio::spawn(connection);
    Some(sender)
}

/// Serves the requests of another node's [`HttpForwarder`], until the connection ends.
pub(crate) async fn serve_requests(routes: Router, stream: Stream) -> hyper::Result<()> {
    configure_builder!(hyper::server::conn::http2::Builder::new(TokioExecutor::new()))
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes))
        .await
}
