//! Peer connections over mutual TLS.
//!
//! A connection carries one lane, and is opened by the first packet. The node with the higher id sends its live packets
//! on the connection that the other has opened, if there is one, so that packets carry TCP's acknowledgements.
//!
//! Delivery is best effort: a packet is dropped if the queue is full or the connection fails, and the node retransmits
//! what matters.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use homestate_executor::{Executor, Task};
use homestate_net::{Acceptor, Connector, Credentials, Framed, Identity, Protocol, connect_tcp, decode_frame};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc},
    time::{sleep, timeout},
};

use super::{
    connection::{Connection, ConnectionError, QueuedPacket},
    event_loop::Event,
    shared::Shared,
};
use crate::{
    ClusterMap, Error, NodeId, Result,
    node::{Lane, Packet},
    options::MAX_ENTRY_BYTES,
};

const MAX_FRAME_BYTES: usize = 2 * MAX_ENTRY_BYTES;
/// Per connection. Each packet counts as at least `MIN_PACKET_BYTES`, which bounds the count too.
const MAX_QUEUED_BYTES: usize = 2 * MAX_ENTRY_BYTES;
const MIN_PACKET_BYTES: usize = 4 << 10;
const MAX_HANDSHAKE_COUNT: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(40);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The first frame of a connection.
#[derive(Clone, Serialize, Deserialize)]
struct Hello {
    lane: Lane,
    /// Lets a node whose map lacks the sender, or has its previous address, answer it.
    peer_address: Option<String>,
}

type DelayedPacket = (Instant, mpsc::UnboundedSender<QueuedPacket>, QueuedPacket);

/// Implements the injected send delay. Tokio's timers round up to milliseconds, which would triple a typical one.
fn start_delay_thread() -> std::sync::mpsc::Sender<DelayedPacket> {
    let (sender, receiver) = std::sync::mpsc::channel::<DelayedPacket>();
    std::thread::spawn(move || {
        for (due, queue, packet) in receiver {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = queue.send(packet);
        }
    });
    sender
}

/// TCP retransmits ever more slowly during a partition, and nothing else replaces the connection of an unmonitored peer.
fn configure_stream(stream: &TcpStream) -> std::io::Result<()> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(super::connection::WRITE_TIMEOUT))?;
    stream.set_nodelay(true)
}

/// The sending side of one connection, which ends when this is dropped.
struct Link {
    queue: mpsc::UnboundedSender<QueuedPacket>,
    capacity: Arc<Semaphore>,
    _task: Task<()>,
}

impl Link {
    fn start<F: Future<Output = ()> + Send + 'static>(
        executor: &Executor,
        run: impl FnOnce(mpsc::UnboundedReceiver<QueuedPacket>) -> F,
    ) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        Self {
            queue,
            capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            _task: executor.spawn_critical(run(receiver)),
        }
    }
}

struct Outbound {
    address: String,
    link: Link,
    last_use_ms: u64,
}

/// What the transport shares with its tasks.
struct Endpoint {
    executor: Executor,
    shared: Arc<Shared>,
    connector: Connector,
    acceptor: Acceptor,
    /// The latest address of each node, from the map or from its `Hello`.
    addresses: Mutex<BTreeMap<NodeId, String>>,
    events: mpsc::Sender<Event>,
    handshakes: Semaphore,
    /// A new connection replaces the previous one of its node and lane.
    inbound: Mutex<BTreeMap<(NodeId, Lane), Link>>,
}

pub(super) struct Transport {
    endpoint: Arc<Endpoint>,
    /// The addresses in the last map.
    map_addresses: BTreeMap<NodeId, String>,
    outbound: BTreeMap<(NodeId, Lane), Outbound>,
    /// By link delay, because a thread sends in order.
    delayed: BTreeMap<Duration, std::sync::mpsc::Sender<DelayedPacket>>,
}

impl Transport {
    /// The accepted connections close with the receiver of `events`.
    pub fn new(
        shared: Arc<Shared>,
        credentials: &Credentials,
        executor: Executor,
        events: mpsc::Sender<Event>,
    ) -> Result<Self> {
        let convert_error = |error: homestate_net::Error| Error::Transport(error.to_string());
        let identity = credentials.parse_identity().map_err(convert_error)?;
        if identity != Identity::Node(shared.node) {
            return Err(Error::InvalidConfig(format!("node {} has the certificate of {identity:?}", shared.node)));
        }
        let endpoint = Arc::new(Endpoint {
            executor,
            shared,
            connector: Connector::for_node(credentials, Protocol::Raft).map_err(convert_error)?,
            acceptor: Acceptor::for_node(credentials).map_err(convert_error)?,
            addresses: Mutex::default(),
            events,
            handshakes: Semaphore::new(MAX_HANDSHAKE_COUNT),
            inbound: Mutex::default(),
        });
        Ok(Self { endpoint, map_addresses: BTreeMap::new(), outbound: BTreeMap::new(), delayed: BTreeMap::new() })
    }

    pub fn update_addresses(&mut self, map: &ClusterMap) {
        for (&node, record) in &map.nodes {
            let address = &record.info.peer_address;
            if self.map_addresses.insert(node, address.clone()).as_ref() != Some(address) {
                self.endpoint.addresses.lock().insert(node, address.clone());
            }
        }
        self.endpoint.shared.revoke_nodes(map.list_revoked_nodes());
        self.outbound.retain(|(peer, _), _| !self.endpoint.shared.is_revoked(*peer));
    }

    pub fn close_idle_connections(&mut self, now_ms: u64) {
        self.outbound.retain(|_, outbound| now_ms - outbound.last_use_ms < IDLE_TIMEOUT.as_millis() as u64);
    }

    /// TCP retransmits ever more slowly during a partition, so a new connection recovers sooner than the old one.
    pub fn reconnect(&mut self, node: NodeId) {
        self.outbound.retain(|(peer, _), _| *peer != node);
        if self.endpoint.prefers_inbound(node, Lane::Live) {
            self.endpoint.inbound.lock().remove(&(node, Lane::Live));
        }
    }

    pub fn send_packet(&mut self, to: NodeId, lane: Lane, packet: Packet, now_ms: u64) {
        let endpoint = &self.endpoint;
        let addresses = endpoint.addresses.lock();
        let Some(address) = addresses.get(&to).filter(|_| !endpoint.shared.is_blocked(to)) else { return };
        if self.outbound.get(&(to, lane)).is_some_and(|outbound| outbound.address != *address) {
            self.outbound.remove(&(to, lane));
        }
        // It is kept while the inbound connection is used, since the peer would take its end for this node's exit.
        let outbound = self.outbound.entry((to, lane)).or_insert_with(|| {
            let peer_address = endpoint.shared.peer_address.as_ref().or(addresses.get(&endpoint.shared.node)).cloned();
            let run = |queue| endpoint.clone().run_outbound(to, address.clone(), Hello { lane, peer_address }, queue);
            Outbound { address: address.clone(), link: Link::start(&endpoint.executor, run), last_use_ms: now_ms }
        });
        outbound.last_use_ms = now_ms;
        let inbound = endpoint.inbound.lock();
        let inbound =
            inbound.get(&(to, lane)).filter(|link| endpoint.prefers_inbound(to, lane) && !link.queue.is_closed());
        let link = inbound.unwrap_or(&outbound.link);
        let length = packet.get_payload_bytes().max(MIN_PACKET_BYTES) as u32;
        if let Ok(permit) = link.capacity.clone().try_acquire_many_owned(length) {
            let queued = QueuedPacket { packet, _permit: permit };
            let faults = endpoint.shared.faults.read();
            let link_delay = faults.link_delays.get(&to).copied().unwrap_or_default();
            let Some(delay) = faults.draw_send_delay().map(|delay| delay + link_delay) else { return };
            if delay.is_zero() {
                let _ = link.queue.send(queued);
            } else {
                let delayed = (Instant::now() + delay, link.queue.clone(), queued);
                let _ = self.delayed.entry(link_delay).or_insert_with(start_delay_thread).send(delayed);
            }
        }
    }

    pub fn start_listening(&self, listener: TcpListener) -> Task<()> {
        let endpoint = self.endpoint.clone();
        self.endpoint.executor.spawn_critical(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        endpoint.executor.spawn_critical(endpoint.clone().accept_connection(stream)).detach()
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a peer connection");
                        sleep(RECONNECT_DELAY).await;
                    }
                }
            }
        })
    }
}

impl Endpoint {
    fn prefers_inbound(&self, node: NodeId, lane: Lane) -> bool {
        lane == Lane::Live && node < self.shared.node
    }

    async fn run_outbound(
        self: Arc<Self>,
        node: NodeId,
        address: String,
        hello: Hello,
        mut queue: mpsc::UnboundedReceiver<QueuedPacket>,
    ) {
        while let Some(first) = queue.recv().await {
            let connect = timeout(CONNECT_TIMEOUT, self.connect(node, &address, &hello, first));
            match connect.await.map_err(ConnectionError::from).flatten() {
                Ok(mut connection) => {
                    let error = connection.exchange_packets(&mut queue).await;
                    tracing::debug!(node, address, %error, "peer connection failed");
                    if connection.has_received_packet {
                        let _ = self.events.send(Event::Disconnected(node)).await;
                    }
                }
                Err(error) => tracing::debug!(node, address, %error, "cannot connect to a peer"),
            }
            while queue.try_recv().is_ok() {}
            sleep(RECONNECT_DELAY).await;
        }
    }

    async fn connect(
        &self,
        node: NodeId,
        address: &str,
        hello: &Hello,
        first: QueuedPacket,
    ) -> Result<Connection, ConnectionError> {
        let stream = connect_tcp(address).await?;
        configure_stream(&stream)?;
        let connected = self.connector.connect(stream).await?;
        if connected.identity != Identity::Node(node) {
            return Err(format!("expected node {node}, found {:?}", connected.identity).into());
        }
        let mut frames = Framed::new(connected.stream, MAX_FRAME_BYTES);
        frames.queue(hello)?;
        let mut connection = Connection::new(frames, node, self.shared.clone(), self.events.clone());
        connection.queue_first_packet(first)?;
        Ok(connection)
    }

    async fn accept_connection(self: Arc<Self>, stream: TcpStream) {
        let Ok(_permit) = self.handshakes.try_acquire() else { return };
        let result = timeout(CONNECT_TIMEOUT, self.run_handshake(stream)).await;
        let (node, lane, mut connection) = match result.map_err(ConnectionError::from).flatten() {
            Ok(accepted) => accepted,
            Err(error) => return tracing::debug!(%error, "rejected a peer connection"),
        };
        let events = self.events.clone();
        let link = Link::start(&self.executor, |mut queue| async move {
            let error = tokio::select! {
                biased;
                () = events.closed() => return,
                error = connection.exchange_packets(&mut queue) => error,
            };
            tracing::debug!(node, %error, "peer connection closed");
            // A closed queue means that a newer connection has replaced this one.
            if !queue.is_closed() && lane == Lane::Live {
                queue.close();
                let _ = events.send(Event::Disconnected(node)).await;
            }
        });
        self.inbound.lock().insert((node, lane), link);
    }

    async fn run_handshake(&self, stream: TcpStream) -> Result<(NodeId, Lane, Connection), ConnectionError> {
        configure_stream(&stream)?;
        let accepted = self.acceptor.accept(stream).await?;
        let (Protocol::Raft, Some(Identity::Node(node))) = (accepted.protocol, accepted.identity) else {
            return Err("the peer port serves only the Raft protocol".into());
        };
        let mut frames = Framed::new(accepted.stream, MAX_FRAME_BYTES);
        let frame = frames.receive_frame().await?;
        let Hello { lane, peer_address } = decode_frame(&frame)?;
        let mut connection = Connection::new(frames, node, self.shared.clone(), self.events.clone());
        connection.admit_peer().await?;
        if let Some(address) = peer_address.filter(|_| !self.shared.is_revoked(node)) {
            self.addresses.lock().insert(node, address);
        }
        Ok((node, lane, connection))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unacknowledged_data_ends_a_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        configure_stream(&stream).unwrap();
        assert_eq!(socket2::SockRef::from(&stream).tcp_user_timeout().unwrap(), Some(Duration::from_secs(10)));
    }
}
