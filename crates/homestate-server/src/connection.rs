//! An authenticated connection that carries one device's session, directly or from a relaying node.

use std::{
    future::poll_fn,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{CloseReason, Message},
};
use homestate_net::{DeviceIdentity, Framed, TlsStream};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{net::TcpStream, time::timeout};
use tokio_util::either::Either;

use crate::{connection_table::Slot, forward::RelayStream};

pub(crate) type Stream = TlsStream<TcpStream>;

const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// An evicted connection holds a handshake permit, and is usually idle or dead.
const EVICTED_CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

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

/// What only the node that has the device's socket holds.
struct DirectState {
    identity: DeviceIdentity,
    slot: Slot,
}

pub(crate) struct Connection {
    pub framed: Framed<Either<Stream, RelayStream>>,
    /// Of the device issuer that authenticated the device.
    pub issuer_number: u32,
    direct: Option<DirectState>,
}

impl Connection {
    pub fn from_device(stream: Stream, issuer_number: u32, identity: DeviceIdentity, slot: Slot) -> Box<Self> {
        // A relaying node forwards the previews of its own connection.
        let framed = Framed::new(Either::Left(stream), MAX_MESSAGE_BYTES).with_previews();
        Box::new(Self { framed, issuer_number, direct: Some(DirectState { identity, slot }) })
    }

    pub fn from_node(stream: RelayStream, issuer_number: u32) -> Box<Self> {
        Box::new(Self { framed: Framed::new(Either::Right(stream), MAX_MESSAGE_BYTES), issuer_number, direct: None })
    }

    /// Tells a device that has no slot when to retry.
    pub async fn refuse_device(stream: Stream, reason: CloseReason) {
        let framed = Framed::new(Either::Left(stream), MAX_MESSAGE_BYTES);
        Box::new(Self { framed, issuer_number: 0, direct: None }).close(Some(reason)).await;
    }

    /// Returns the identity if the device is connected to this node, which then routes its next session too.
    pub fn get_direct_identity(&self) -> Option<&DeviceIdentity> {
        self.direct.as_ref().map(|direct| &direct.identity)
    }

    /// Postpones the connection's eviction. Any input does that too.
    pub fn record_activity(&self) {
        self.direct.iter().for_each(|direct| direct.slot.record_activity());
    }

    /// Is ready once the connection must be closed, to make room for another.
    pub fn poll_eviction(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.direct.as_mut().map_or(Poll::Pending, |direct| direct.slot.poll_eviction(context))
    }

    pub fn poll_receive_frame(&mut self, context: &mut Context<'_>) -> Poll<homestate_net::Result<Bytes>> {
        let initial_bytes = self.framed.received_bytes();
        let result = self.framed.poll_receive_frame(context);
        if self.framed.received_bytes() != initial_bytes {
            self.record_activity();
        }
        result
    }

    /// Closes the device's socket at once, also on a relaying node.
    pub fn abort(self: Box<Self>) {
        if let (Either::Right(stream), _) = self.framed.into_parts() {
            stream.abort();
        }
    }

    /// Sends what is queued and `reason`, and discards input until the other side closes. Closing a
    /// socket that has unread input would reset it, and the device could lose the reason.
    pub async fn close(mut self: Box<Self>, reason: Option<CloseReason>) {
        let Self { framed, direct, .. } = &mut *self;
        let exchange = async {
            reason.map(|reason| framed.queue(&Message::Close(reason))).transpose()?;
            framed.shutdown().await?;
            while framed.receive_frame().await.is_ok() {}
            Ok::<_, homestate_net::Error>(())
        };
        let eviction = async {
            let Some(DirectState { slot, .. }) = direct else { return std::future::pending().await };
            slot.record_closing();
            poll_fn(|context| slot.poll_eviction(context)).await;
            tokio::time::sleep(EVICTED_CLOSE_TIMEOUT).await;
        };
        tokio::select! {
            _ = timeout(CLOSE_TIMEOUT, exchange) => {}
            () = eviction => {}
        }
    }

    /// Ends the session, and discards its input until the device starts the next one. Returns false after an eviction.
    pub async fn exchange_restarts(&mut self) -> homestate_net::Result<bool> {
        self.framed.queue(&Message::Restart)?;
        poll_fn(|context| {
            if self.poll_eviction(context).is_ready() {
                return Poll::Ready(Ok(false));
            }
            let _ = self.framed.poll_flush(context)?;
            while homestate_net::decode_frame::<Message>(&ready!(self.poll_receive_frame(context))?)?
                != Message::Restart
            {}
            Poll::Ready(Ok(true))
        })
        .await
    }
}
