//! Peer connections over mutual TLS.
//!
//! A connection carries one lane in one direction, and is opened by the first packet. Delivery is best effort: a
//! packet is dropped if the queue is full or the connection fails, and the node retransmits what matters.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use homestate_executor::{Executor, Task};
use homestate_net::{
    Acceptor, Connector, Credentials, Framed, Identity, Protocol, TlsStream, connect_tcp, decode_frame,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{sleep, timeout},
};

use super::{event_loop::Event, shared::Shared};
use crate::{
    ClusterMap, Error, NodeId, Result,
    node::{Lane, Packet},
    options::MAX_ENTRY_BYTES,
};

const MAX_FRAME_BYTES: usize = 2 * MAX_ENTRY_BYTES;
/// Per connection. Each packet counts as at least `MIN_PACKET_BYTES`, which bounds the count too.
const MAX_QUEUED_BYTES: usize = 2 * MAX_ENTRY_BYTES;
const MIN_PACKET_BYTES: usize = 4 << 10;
/// Packets are coalesced into one socket write up to this size.
const MAX_WRITE_BYTES: usize = 64 << 10;
const MAX_HANDSHAKE_COUNT: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(40);
/// A connection whose writes make no progress for this long is replaced.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type ConnectionError = Box<dyn std::error::Error + Send + Sync>;
type Connection = Framed<TlsStream<TcpStream>>;
/// The latest address of each node, from the map or from its `Hello`.
type Addresses = Arc<Mutex<BTreeMap<NodeId, String>>>;

/// The first frame of a connection.
#[derive(Clone, Serialize, Deserialize)]
struct Hello {
    lane: Lane,
    /// Lets a node whose map lacks the sender, or has its previous address, answer it.
    peer_address: Option<String>,
}

/// The only frame that the accepting side ever sends. It tells the other node that it is revoked.
#[derive(Serialize, Deserialize)]
enum Refusal {
    Revoked,
}

struct QueuedPacket {
    packet: Packet,
    _permit: OwnedSemaphorePermit,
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

struct Outbound {
    address: String,
    queue: mpsc::UnboundedSender<QueuedPacket>,
    capacity: Arc<Semaphore>,
    _task: Task<()>,
    last_use_ms: u64,
}

pub(super) struct Transport {
    executor: Executor,
    shared: Arc<Shared>,
    connector: Connector,
    acceptor: Acceptor,
    addresses: Addresses,
    /// The addresses in the last map.
    map_addresses: BTreeMap<NodeId, String>,
    outbound: BTreeMap<(NodeId, Lane), Outbound>,
    delayed: Option<std::sync::mpsc::Sender<DelayedPacket>>,
}

impl Transport {
    pub fn new(shared: Arc<Shared>, credentials: &Credentials, executor: Executor) -> Result<Self> {
        let convert_error = |error: homestate_net::Error| Error::Transport(error.to_string());
        let identity = credentials.parse_identity().map_err(convert_error)?;
        if identity != Identity::Node(shared.node) {
            return Err(Error::InvalidConfig(format!("node {} has the certificate of {identity:?}", shared.node)));
        }
        Ok(Self {
            executor,
            shared,
            connector: Connector::for_node(credentials, Protocol::Raft).map_err(convert_error)?,
            acceptor: Acceptor::for_node(credentials).map_err(convert_error)?,
            addresses: Addresses::default(),
            map_addresses: BTreeMap::new(),
            outbound: BTreeMap::new(),
            delayed: None,
        })
    }

    pub fn update_addresses(&mut self, map: &ClusterMap) {
        for (&node, record) in &map.nodes {
            let address = &record.info.peer_address;
            if self.map_addresses.insert(node, address.clone()).as_ref() != Some(address) {
                self.addresses.lock().insert(node, address.clone());
            }
        }
        self.shared.revoke_nodes(map.list_revoked_nodes());
        self.outbound.retain(|(peer, _), _| !self.shared.is_revoked(*peer));
    }

    pub fn close_idle_connections(&mut self, now_ms: u64) {
        self.outbound.retain(|_, outbound| now_ms - outbound.last_use_ms < IDLE_TIMEOUT.as_millis() as u64);
    }

    /// TCP retransmits ever more slowly during a partition, so a new connection recovers sooner than the old one.
    pub fn reconnect(&mut self, node: NodeId) {
        self.outbound.retain(|(peer, _), _| *peer != node);
    }

    pub fn send_packet(&mut self, to: NodeId, lane: Lane, packet: Packet, now_ms: u64) {
        let addresses = self.addresses.lock();
        let Some(address) = addresses.get(&to).filter(|_| !self.shared.is_blocked(to)) else { return };
        if self.outbound.get(&(to, lane)).is_some_and(|outbound| outbound.address != *address) {
            self.outbound.remove(&(to, lane));
        }
        let outbound = self.outbound.entry((to, lane)).or_insert_with(|| {
            let (queue, receiver) = mpsc::unbounded_channel();
            let peer_address = self.shared.peer_address.as_ref().or(addresses.get(&self.shared.node)).cloned();
            let hello = Hello { lane, peer_address };
            let (shared, connector) = (self.shared.clone(), self.connector.clone());
            let _task =
                self.executor.spawn_critical(run_outbound(shared, connector, to, address.clone(), hello, receiver));
            let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
            Outbound { address: address.clone(), queue, capacity, _task, last_use_ms: now_ms }
        });
        outbound.last_use_ms = now_ms;
        let length = packet.get_payload_bytes().max(MIN_PACKET_BYTES) as u32;
        if let Ok(permit) = outbound.capacity.clone().try_acquire_many_owned(length) {
            let (queued, delay) = (QueuedPacket { packet, _permit: permit }, self.shared.faults.read().send_delay);
            if delay.is_zero() {
                let _ = outbound.queue.send(queued);
            } else {
                let delayed = (Instant::now() + delay, outbound.queue.clone(), queued);
                let _ = self.delayed.get_or_insert_with(start_delay_thread).send(delayed);
            }
        }
    }

    /// The accepted connections close with the receiver of `events`.
    pub fn start_listening(&self, listener: TcpListener, events: mpsc::Sender<Event>) -> Task<()> {
        let inbound = Arc::new(Inbound {
            executor: self.executor.clone(),
            acceptor: self.acceptor.clone(),
            shared: self.shared.clone(),
            addresses: self.addresses.clone(),
            events,
            handshakes: Semaphore::new(MAX_HANDSHAKE_COUNT),
            connections: Mutex::default(),
        });
        self.executor.spawn_critical(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        inbound.executor.spawn_critical(inbound.clone().accept_connection(stream)).detach()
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

async fn run_outbound(
    shared: Arc<Shared>,
    connector: Connector,
    node: NodeId,
    address: String,
    hello: Hello,
    mut queue: mpsc::UnboundedReceiver<QueuedPacket>,
) {
    while let Some(first) = queue.recv().await {
        let result: Result<(), ConnectionError> = async {
            let connection = timeout(CONNECT_TIMEOUT, connect(&connector, node, &address, &hello)).await??;
            write_packets(&shared, connection, first, &mut queue).await
        }
        .await;
        if let Err(error) = result {
            tracing::debug!(node, address, %error, "peer connection failed");
            while queue.try_recv().is_ok() {}
            sleep(RECONNECT_DELAY).await;
        }
    }
}

async fn connect(
    connector: &Connector,
    node: NodeId,
    address: &str,
    hello: &Hello,
) -> Result<Connection, ConnectionError> {
    let connected = connector.connect(connect_tcp(address).await?).await?;
    if connected.identity != Identity::Node(node) {
        return Err(format!("expected node {node}, found {:?}", connected.identity).into());
    }
    let mut connection = Framed::new(connected.stream, MAX_FRAME_BYTES);
    connection.queue(hello)?;
    Ok(connection)
}

async fn write_packets(
    shared: &Shared,
    mut connection: Connection,
    mut next: QueuedPacket,
    queue: &mut mpsc::UnboundedReceiver<QueuedPacket>,
) -> Result<(), ConnectionError> {
    loop {
        connection.queue(&next.packet)?;
        drop(next);
        if queue.is_empty() || connection.queued_bytes() >= MAX_WRITE_BYTES {
            timeout(WRITE_TIMEOUT, connection.flush()).await??;
        }
        next = tokio::select! {
            biased;
            packet = queue.recv() => packet.ok_or("the transport is closed")?,
            // This also detects the peer's exit before a packet is lost.
            refusal = connection.receive() => {
                let Refusal::Revoked = refusal?;
                shared.revoke_nodes([shared.node]);
                return Err("this node is revoked".into());
            }
        };
    }
}

struct Inbound {
    executor: Executor,
    acceptor: Acceptor,
    shared: Arc<Shared>,
    addresses: Addresses,
    events: mpsc::Sender<Event>,
    handshakes: Semaphore,
    /// A new connection replaces the previous one of its node and lane.
    connections: Mutex<BTreeMap<(NodeId, Lane), Task<()>>>,
}

impl Inbound {
    async fn accept_connection(self: Arc<Self>, stream: TcpStream) {
        let Ok(_permit) = self.handshakes.try_acquire() else { return };
        let result = timeout(CONNECT_TIMEOUT, self.run_handshake(stream)).await;
        match result.map_err(ConnectionError::from).flatten() {
            Ok((node, lane, connection)) => {
                let inbound = self.clone();
                let task = self.executor.spawn_critical(async move {
                    tokio::select! {
                        biased;
                        () = inbound.events.closed() => {}
                        () = inbound.read_packets(node, lane, connection) => {}
                    }
                });
                self.connections.lock().insert((node, lane), task);
            }
            Err(error) => tracing::debug!(%error, "rejected a peer connection"),
        }
    }

    async fn run_handshake(&self, stream: TcpStream) -> Result<(NodeId, Lane, Connection), ConnectionError> {
        let accepted = self.acceptor.accept(stream).await?;
        let (Protocol::Raft, Some(Identity::Node(node))) = (accepted.protocol, accepted.identity) else {
            return Err("the peer port serves only the Raft protocol".into());
        };
        let mut connection = Framed::new(accepted.stream, MAX_FRAME_BYTES);
        let frame = connection.receive_frame().await?;
        let Hello { lane, peer_address } = decode_frame(&frame)?;
        if let Some(address) = peer_address.filter(|_| !self.shared.is_revoked(node)) {
            self.addresses.lock().insert(node, address);
        }
        Ok((node, lane, connection))
    }

    async fn read_packets(&self, node: NodeId, lane: Lane, mut connection: Connection) {
        let mut is_refused = false;
        let error = loop {
            match connection.receive().await {
                // Closing with unread input would reset the connection, and the refusal could be lost.
                Ok(_) if !is_refused && self.shared.is_revoked(node) => {
                    is_refused = true;
                    let _ = connection.send(&Refusal::Revoked).await;
                }
                Ok(_) if self.shared.is_blocked(node) => {}
                Ok(packet) => drop(self.events.send(Event::Packet(node, packet)).await),
                Err(error) => break error,
            }
        };
        tracing::debug!(node, %error, "peer connection closed");
        if lane == Lane::Live {
            let _ = self.events.send(Event::Disconnected(node)).await;
        }
    }
}
