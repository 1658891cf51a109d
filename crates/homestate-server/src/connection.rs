//! An authenticated connection that carries one device's session, directly or from a proxy.

use std::{sync::Arc, time::Duration};

use homestate_consensus::ShardId;
use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{CloseReason, Message},
};
use homestate_net::{Framed, TlsStream};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{net::TcpStream, time::timeout};

use crate::Node;

pub(crate) type Stream = TlsStream<TcpStream>;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// A planned change of leader is known within this time. An election after a failure is not awaited.
const HINT_TIMEOUT: Duration = Duration::from_millis(30);

/// Counts itself in a gauge until it is dropped.
pub(crate) struct GaugeGuard(Gauge);

impl GaugeGuard {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

pub(crate) struct Connection {
    pub framed: Framed<Stream>,
    /// Another node relays the session, and sends the device its hints.
    is_proxied: bool,
    _count: GaugeGuard,
}

impl Connection {
    pub fn from_device(node: &Node, stream: Stream) -> Box<Self> {
        let _count = GaugeGuard::new(&node.metrics.connections);
        Box::new(Self { framed: Framed::new(stream, MAX_MESSAGE_BYTES), is_proxied: false, _count })
    }

    pub fn from_node(node: &Node, framed: Framed<Stream>) -> Box<Self> {
        Box::new(Self { framed, is_proxied: true, _count: GaugeGuard::new(&node.metrics.connections) })
    }

    /// Sends what is queued and `reason`, and discards input until the other side closes. Closing a
    /// socket that has unread input would reset it, and the device could lose the reason.
    pub async fn close(mut self: Box<Self>, reason: Option<CloseReason>) {
        let exchange = async {
            reason.map(|reason| self.framed.queue(&Message::Close(reason))).transpose()?;
            self.framed.shutdown().await?;
            while self.framed.receive_frame().await.is_ok() {}
            Ok::<_, homestate_net::Error>(())
        };
        let _ = timeout(CLOSE_TIMEOUT, exchange).await;
    }

    /// Closes a session whose leader in `term` is gone, and names the next one if it is known.
    pub async fn close_with_hint(mut self: Box<Self>, node: Arc<Node>, shard: ShardId, term: u64) {
        if !self.is_proxied {
            let mut leaders = node.consensus.watch_leader(shard);
            let next_leader = leaders.wait_for(|leader| leader.is_some_and(|leader| leader.term >= term));
            let leader = timeout(HINT_TIMEOUT, next_leader).await.ok().and_then(|leader| *leader.ok()?);
            if let Some(address) = leader.and_then(|leader| node.get_device_address(leader.node)) {
                let _ = self.framed.queue(&Message::LeaderHint { address });
            }
        }
        self.close(Some(CloseReason::Unavailable)).await;
    }
}
