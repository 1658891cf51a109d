//! The frames of one peer connection, in both directions.

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use homestate_net::{Framed, TlsStream};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{OwnedSemaphorePermit, mpsc},
    time::{Instant, timeout_at},
};

use super::{event_loop::Event, shared::Shared};
use crate::{
    NodeId,
    node::{Packet, PeerIdentity},
    peer_filter::PeerClass,
};

/// Packets are coalesced into one socket write up to this size.
const MAX_WRITE_BYTES: usize = 64 << 10;
/// A connection whose output makes no progress for this long is replaced.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The progress of a packet that arrives slowly is reported at most this often.
const READ_REPORT_INTERVAL: Duration = Duration::from_millis(20);

pub(super) type ConnectionError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are packets, which a box would cost an allocation")]
enum Frame {
    /// The first frame of the node that connects, after the hello.
    Identity(PeerIdentity),
    Packet(Packet),
    /// Tells the other node that it is revoked.
    Revoked(PeerIdentity),
    /// Tells the node that has connected that it is foreign or superseded.
    Refused(PeerIdentity),
}

pub(super) struct QueuedPacket {
    pub packet: Packet,
    pub _permit: OwnedSemaphorePermit,
}

pub(super) struct Connection<S = TlsStream<TcpStream>> {
    frames: Framed<S>,
    node: NodeId,
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    /// Present while there is unsent output.
    write_deadline: Option<Instant>,
    /// While a frame is incomplete: when its progress is next reported.
    next_report_time: Option<Instant>,
    has_sent_refusal: bool,
    pub has_received_packet: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(frames: Framed<S>, node: NodeId, shared: Arc<Shared>, events: mpsc::Sender<Event>) -> Self {
        Self {
            frames,
            node,
            shared,
            events,
            write_deadline: None,
            next_report_time: None,
            has_sent_refusal: false,
            has_received_packet: false,
        }
    }

    /// Starts a connection that this node has opened.
    pub fn queue_first_packet(&mut self, queued: QueuedPacket) -> Result<(), ConnectionError> {
        self.frames.queue(&Frame::Identity(queued.packet.header.identity))?;
        self.queue_packet(queued)
    }

    fn queue_packet(&mut self, queued: QueuedPacket) -> Result<(), ConnectionError> {
        Ok(self.frames.queue(&Frame::Packet(queued.packet))?)
    }

    fn classify_peer(&self, identity: &PeerIdentity) -> PeerClass {
        self.shared.filter.lock().classify_peer(self.node, identity)
    }

    /// Fails if the node that has connected is foreign or superseded, after telling both nodes.
    pub async fn admit_peer(&mut self) -> Result<(), ConnectionError> {
        let Frame::Identity(identity) = self.frames.receive().await? else {
            return Err("expected an identity after the hello".into());
        };
        let class = self.classify_peer(&identity);
        if matches!(class, PeerClass::Current | PeerClass::MapNeeded) {
            return Ok(());
        }
        self.report_refusal(identity).await;
        let is_recipient_foreign = class == PeerClass::Foreign;
        let own_identity = PeerIdentity { is_recipient_foreign, ..self.shared.build_identity(self.node) };
        self.frames.queue(&Frame::Refused(own_identity))?;
        // The peer closes the connection once it has read the refusal.
        while self.receive_or_flush().await.is_ok() {}
        Err(format!("node {} is refused: {class:?}", self.node).into())
    }

    async fn report_refusal(&mut self, identity: PeerIdentity) {
        if !self.shared.is_blocked(self.node) {
            let _ = self.events.send(Event::Refusal(self.node, identity)).await;
        }
    }

    /// Sends the packets of `queue` and delivers the received ones, until the connection fails or `queue` is closed.
    pub async fn exchange_packets(&mut self, queue: &mut mpsc::UnboundedReceiver<QueuedPacket>) -> ConnectionError {
        loop {
            if let Err(error) = self.run_step(queue).await {
                return error;
            }
        }
    }

    async fn run_step(&mut self, queue: &mut mpsc::UnboundedReceiver<QueuedPacket>) -> Result<(), ConnectionError> {
        // A write that has begun takes no more packets. Otherwise it would never end on a saturated link, and time out.
        let has_room = self.write_deadline.is_none() && self.frames.queued_bytes() < MAX_WRITE_BYTES;
        let frame = tokio::select! {
            biased;
            queued = queue.recv(), if has_room => return self.queue_packet(queued.ok_or("the transport is closed")?),
            frame = self.receive_or_flush() => frame?,
        };
        match frame {
            None => self.write_deadline = None,
            // Closing with unread input would reset the connection, and the refusal could be lost.
            Some(_) if self.shared.is_revoked(self.node) => {
                if !std::mem::replace(&mut self.has_sent_refusal, true) {
                    self.frames.queue(&Frame::Revoked(self.shared.build_identity(self.node)))?;
                }
            }
            Some(Frame::Identity(_)) => return Err("expected a packet, found a second identity".into()),
            Some(Frame::Refused(identity)) => {
                self.report_refusal(identity).await;
                return Err("this node is refused as foreign or superseded".into());
            }
            Some(Frame::Revoked(identity))
                if matches!(self.classify_peer(&identity), PeerClass::Foreign | PeerClass::Superseded) =>
            {
                return Err("a node that is foreign or superseded has revoked this one".into());
            }
            Some(Frame::Revoked(_)) => {
                self.shared.revoke_nodes([self.shared.node]);
                return Err("this node is revoked".into());
            }
            Some(Frame::Packet(_)) if self.shared.is_blocked(self.node) || self.shared.faults.read().drops_received => {
            }
            Some(Frame::Packet(packet)) => {
                self.has_received_packet = true;
                self.events.send(Event::Packet(self.node, packet)).await.map_err(|_| "the node has stopped")?;
            }
        }
        Ok(())
    }

    async fn receive_or_flush(&mut self) -> Result<Option<Frame>, ConnectionError> {
        if self.frames.is_flushed() {
            return Ok(poll_fn(|context| self.poll_frames(context)).await?);
        }
        loop {
            let deadline = *self.write_deadline.get_or_insert_with(|| Instant::now() + WRITE_TIMEOUT);
            match timeout_at(deadline, poll_fn(|context| self.poll_frames(context))).await {
                Ok(frame) => return Ok(frame?),
                Err(error) if self.write_deadline <= Some(Instant::now()) => return Err(error.into()),
                Err(_) => {}
            }
        }
    }

    /// As [`Framed::receive_or_flush`]. It also records the progress in both directions.
    fn poll_frames(&mut self, context: &mut Context<'_>) -> Poll<homestate_net::Result<Option<Frame>>> {
        let (sent_bytes, received_bytes) = (self.frames.sent_bytes(), self.frames.received_bytes());
        let result = pin!(self.frames.receive_or_flush()).poll(context);
        if result.is_ready() && !matches!(result, Poll::Ready(Ok(None))) {
            self.next_report_time = None;
        } else if self.frames.received_bytes() > received_bytes {
            self.report_partial_packet();
        }
        if self.frames.sent_bytes() > sent_bytes && !self.frames.is_flushed() {
            self.write_deadline = Some(Instant::now() + WRITE_TIMEOUT);
        }
        result
    }

    fn report_partial_packet(&mut self) {
        let now = Instant::now();
        if now >= *self.next_report_time.get_or_insert(now + READ_REPORT_INTERVAL) {
            self.next_report_time = Some(now + READ_REPORT_INTERVAL);
            if !self.shared.is_blocked(self.node) && !self.shared.faults.read().drops_received {
                let _ = self.events.try_send(Event::PartialPacket(self.node));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use homestate_net::CertificateAuthority;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        sync::Semaphore,
        time::{error::Elapsed, sleep},
    };

    use super::*;
    use crate::{
        ClusterMap, Config, NodeInfo, SystemClock,
        node::{Message, RepairChunk},
    };

    fn create_shared() -> Arc<Shared> {
        let node = NodeInfo {
            id: 1,
            zone: "a".to_owned(),
            weight: 1,
            peer_address: "127.0.0.1:1".to_owned(),
            address: String::new(),
            http_address: String::new(),
        };
        let config = Config {
            node: 1,
            wal_directory: Default::default(),
            listener: std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
            peer_address: None,
            credentials: CertificateAuthority::generate().unwrap().issue_node_credentials(1, &[]).unwrap(),
            generation: 0,
            initial_map: ClusterMap::new(vec![node], 1, 1).unwrap(),
            options: Default::default(),
            clock: Arc::new(SystemClock),
            faults: Default::default(),
            executor: homestate_executor::Executor::start(std::num::NonZeroUsize::MIN, || ()).unwrap(),
        };
        Arc::new(Shared::new(&config, Arc::new(config.initial_map.clone())))
    }

    #[tokio::test(start_paused = true)]
    async fn a_packet_that_takes_longer_than_the_timeout_arrives_and_its_progress_is_reported() {
        let chunk = RepairChunk { transfer_id: 1, index: 1, offset: 0, data: vec![0; 1 << 20].into(), is_last: true };
        let packet = Packet { header: Default::default(), messages: vec![Message::RepairChunk(chunk)] };
        let ((sender, mut queue), (_sender, mut empty_queue)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        assert!(sender.send(QueuedPacket { packet, _permit: permit }).is_ok());
        let [(local, mut link_input), (mut link_output, remote)] = [(); 2].map(|()| tokio::io::duplex(4096));
        let (events, mut receiver) = mpsc::channel(1024);
        let [mut local, mut remote] = [local, remote]
            .map(|stream| Connection::new(Framed::new(stream, 2 << 20), 2, create_shared(), events.clone()));
        let run_link = async {
            loop {
                let mut buffer = Vec::with_capacity(4096);
                link_input.read_buf(&mut buffer).await.unwrap();
                link_output.write_all(&buffer).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        };
        let count_reports = async {
            let mut report_count = 0;
            while let Some(Event::PartialPacket(2)) = receiver.recv().await {
                report_count += 1;
            }
            report_count
        };
        tokio::select! {
            error = local.exchange_packets(&mut queue) => panic!("the sender failed: {error}"),
            error = remote.exchange_packets(&mut empty_queue) => panic!("the recipient failed: {error}"),
            () = run_link => {}
            report_count = count_reports => assert!(report_count > 200, "{report_count} reports"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_saturated_connection_times_out_only_after_the_peer_stops_reading() {
        const READ_DURATION: Duration = WRITE_TIMEOUT.saturating_mul(2);
        let build_heartbeat = || Packet { header: Default::default(), messages: Vec::new() };
        let ((sender, mut queue), capacity) = (mpsc::unbounded_channel(), Arc::new(Semaphore::new(100_000)));
        while let Ok(permit) = capacity.clone().try_acquire_owned() {
            assert!(sender.send(QueuedPacket { packet: build_heartbeat(), _permit: permit }).is_ok());
        }
        let ((local, remote), (events, _receiver)) = (tokio::io::duplex(1024), mpsc::channel(1024));
        let mut connection = Connection::new(Framed::new(local, 1024), 2, create_shared(), events);
        let ((mut reader, writer), start) = (tokio::io::split(remote), Instant::now());
        let run_peer = async {
            let mut writer = Framed::new(writer, 1024);
            while start.elapsed() < READ_DURATION + 2 * WRITE_TIMEOUT {
                if start.elapsed() < READ_DURATION {
                    reader.read_exact(&mut [0; 2048]).await.unwrap();
                }
                writer.send(&Frame::Packet(build_heartbeat())).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        };
        let error = tokio::select! {
            error = connection.exchange_packets(&mut queue) => error,
            () = run_peer => panic!("the write did not time out"),
        };
        assert!(error.is::<Elapsed>() && start.elapsed() > READ_DURATION, "{error} after {:?}", start.elapsed());
    }
}
