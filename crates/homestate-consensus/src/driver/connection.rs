//! The frames of one peer connection, in both directions.

use std::{sync::Arc, time::Duration};

use homestate_net::{Framed, TlsStream};
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, mpsc},
    time::{Instant, timeout_at},
};

use super::{event_loop::Event, shared::Shared};
use crate::{NodeId, node::Packet};

/// Packets are coalesced into one socket write up to this size.
const MAX_WRITE_BYTES: usize = 64 << 10;
/// A connection that takes longer for one write is replaced.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) type ConnectionError = Box<dyn std::error::Error + Send + Sync>;
pub(super) type PeerFrames = Framed<TlsStream<TcpStream>>;

#[derive(Serialize, Deserialize)]
enum Frame {
    Packet(Packet),
    /// Tells the other node that it is revoked.
    Revoked,
}

pub(super) struct QueuedPacket {
    pub packet: Packet,
    pub _permit: OwnedSemaphorePermit,
}

pub(super) struct Connection {
    frames: PeerFrames,
    node: NodeId,
    shared: Arc<Shared>,
    events: mpsc::Sender<Event>,
    /// Present while there is unsent output.
    write_deadline: Option<Instant>,
    has_sent_refusal: bool,
    pub has_received_packet: bool,
}

impl Connection {
    pub fn new(frames: PeerFrames, node: NodeId, shared: Arc<Shared>, events: mpsc::Sender<Event>) -> Self {
        Self { frames, node, shared, events, write_deadline: None, has_sent_refusal: false, has_received_packet: false }
    }

    pub fn queue_packet(&mut self, queued: QueuedPacket) -> Result<(), ConnectionError> {
        Ok(self.frames.queue(&Frame::Packet(queued.packet))?)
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
        let has_room = self.frames.queued_bytes() < MAX_WRITE_BYTES;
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
                    self.frames.queue(&Frame::Revoked)?;
                }
            }
            Some(Frame::Revoked) => {
                self.shared.revoke_nodes([self.shared.node]);
                return Err("this node is revoked".into());
            }
            Some(Frame::Packet(_)) if self.shared.is_blocked(self.node) => {}
            Some(Frame::Packet(packet)) => {
                self.has_received_packet = true;
                self.events.send(Event::Packet(self.node, packet)).await.map_err(|_| "the node has stopped")?;
            }
        }
        Ok(())
    }

    async fn receive_or_flush(&mut self) -> Result<Option<Frame>, ConnectionError> {
        if self.frames.is_flushed() {
            return Ok(Some(self.frames.receive().await?));
        }
        let deadline = *self.write_deadline.get_or_insert_with(|| Instant::now() + WRITE_TIMEOUT);
        Ok(timeout_at(deadline, self.frames.receive_or_flush()).await??)
    }
}
