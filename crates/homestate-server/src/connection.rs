//! An authenticated connection that carries one device's session, directly or from a proxy.

use std::time::Duration;

use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{CloseReason, Message},
};
use homestate_net::{DeviceIdentity, Framed, TlsStream};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{net::TcpStream, time::timeout};
use tokio_util::either::Either;

use crate::{Node, forward::RelayStream};

pub(crate) type Stream = TlsStream<TcpStream>;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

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

pub(crate) type SessionFrames = Framed<Either<Stream, RelayStream>>;

pub(crate) struct Connection {
    pub framed: SessionFrames,
    /// Present if the device is connected to this node, which then routes its next session too.
    pub direct_identity: Option<DeviceIdentity>,
    /// Of the device issuer that authenticated the device.
    pub issuer_number: u32,
    _count: GaugeGuard,
}

impl Connection {
    pub fn from_device(node: &Node, identity: DeviceIdentity, issuer_number: u32, stream: Stream) -> Box<Self> {
        let mut connection = Self::new(node, Either::Left(stream), Some(identity));
        connection.issuer_number = issuer_number;
        connection
    }

    pub fn from_node(node: &Node, stream: RelayStream) -> Box<Self> {
        Self::new(node, Either::Right(stream), None)
    }

    fn new(node: &Node, stream: Either<Stream, RelayStream>, direct_identity: Option<DeviceIdentity>) -> Box<Self> {
        let _count = GaugeGuard::new(&node.metrics.connections);
        let framed = Framed::new(stream, MAX_MESSAGE_BYTES);
        // A relaying node forwards the previews of its own connection.
        let framed = if direct_identity.is_some() { framed.with_previews() } else { framed };
        Box::new(Self { framed, direct_identity, issuer_number: 0, _count })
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
}
