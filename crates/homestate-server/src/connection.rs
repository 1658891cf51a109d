//! An authenticated connection that carries one device's session, directly or from a relaying node.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{CloseReason, Message},
};
use homestate_net::{DeviceIdentity, Framed, TlsStream};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    net::TcpStream,
    time::{Sleep, timeout},
};
use tokio_util::either::Either;

use crate::{
    Node,
    budgeted_frames::{BudgetedFrames, Frame},
    connection_table::Slot,
    forward::RelayStream,
};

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
    /// The device has asked for them, so it is in the foreground.
    has_heartbeats: bool,
}

pub(crate) struct Connection {
    pub framed: BudgetedFrames<Either<Stream, RelayStream>>,
    /// Of the device issuer that authenticated the device.
    pub issuer_number: u32,
    direct: Option<DirectState>,
    /// Present once a request has exceeded the household's rate. No further input is read, and the session ends with it.
    pub overload_timer: Option<Pin<Box<Sleep>>>,
}

impl Connection {
    fn new(node: &Node, stream: Either<Stream, RelayStream>, issuer_number: u32) -> Self {
        let mut framed = Framed::new(stream, MAX_MESSAGE_BYTES);
        // A relaying node forwards the previews of its own connection.
        if matches!(framed.get_ref(), Either::Left(_)) {
            framed = framed.with_previews();
        }
        Self {
            framed: BudgetedFrames::new(framed, &node.admission, node.spool.clone()),
            issuer_number,
            direct: None,
            overload_timer: None,
        }
    }

    pub fn from_device(
        node: &Node,
        stream: Stream,
        issuer_number: u32,
        identity: DeviceIdentity,
        slot: Slot,
    ) -> Box<Self> {
        let connection = Self::new(node, Either::Left(stream), issuer_number);
        Box::new(Self { direct: Some(DirectState { identity, slot, has_heartbeats: false }), ..connection })
    }

    pub fn from_node(node: &Node, stream: RelayStream, issuer_number: u32) -> Box<Self> {
        Box::new(Self::new(node, Either::Right(stream), issuer_number))
    }

    /// Tells a device that has no slot when to retry.
    pub async fn refuse_device(node: &Node, stream: Stream) {
        Box::new(Self::new(node, Either::Left(stream), 0)).close(Some(node.refuse_for_overload())).await;
    }

    /// Returns the identity if the device is connected to this node, which then routes its next session too.
    pub fn get_direct_identity(&self) -> Option<&DeviceIdentity> {
        self.direct.as_ref().map(|direct| &direct.identity)
    }

    pub fn has_heartbeats(&self) -> bool {
        self.direct.as_ref().is_some_and(|direct| direct.has_heartbeats)
    }

    /// Postpones the connection's eviction. Any input does that too.
    pub fn record_activity(&self) {
        self.direct.iter().for_each(|direct| direct.slot.record_activity());
    }

    /// Is ready once the connection must be closed, to make room for another.
    pub fn poll_eviction(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.direct.as_mut().map_or(Poll::Pending, |direct| direct.slot.poll_eviction(context))
    }

    pub fn poll_receive_frame(&mut self, context: &mut Context<'_>) -> Poll<homestate_net::Result<Frame>> {
        let initial_bytes = self.framed.get_received_bytes();
        let result = self.framed.poll_receive_frame(context);
        if self.framed.get_received_bytes() != initial_bytes {
            self.record_activity();
        }
        // That message is only its variant's index and a flag.
        if let (Poll::Ready(Ok(Frame::Resident(body))), Some(direct)) = (&result, &mut self.direct)
            && body.len() == 2
            && let Ok(Message::SetHeartbeats { is_enabled }) = homestate_net::decode_frame(body)
        {
            direct.has_heartbeats = is_enabled;
        }
        result
    }

    /// Closes the device's socket at once, also on a relaying node.
    pub fn abort(self: Box<Self>) {
        if let Either::Right(stream) = self.framed.into_stream() {
            stream.abort();
        }
    }

    /// Sends what is queued and `reason`, and discards input until the other side closes. Closing a
    /// socket that has unread input would reset it, and the device could lose the reason.
    pub async fn close(self: Box<Self>, reason: Option<CloseReason>) {
        let Self { mut framed, mut direct, .. } = *self;
        let exchange = async {
            reason.map(|reason| framed.queue(&Message::Close(reason))).transpose()?;
            framed.shutdown().await?;
            let mut stream = framed.into_stream();
            Ok::<_, homestate_net::Error>(tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?)
        };
        let eviction = async {
            let Some(DirectState { slot, .. }) = &mut direct else { return std::future::pending().await };
            slot.record_closing();
            poll_fn(|context| slot.poll_eviction(context)).await;
            tokio::time::sleep(EVICTED_CLOSE_TIMEOUT).await;
        };
        tokio::select! {
            _ = timeout(CLOSE_TIMEOUT, exchange) => {}
            () = eviction => {}
        }
    }

    /// Resolves when the device sends a byte, or the connection is evicted. It discards that input.
    async fn wait_for_input(&mut self) -> homestate_net::Result<()> {
        let initial_bytes = self.framed.get_received_bytes();
        poll_fn(|context| {
            let _ = self.framed.poll_flush(context)?;
            let has_frame = self.poll_receive_frame(context)?.is_ready();
            let has_input = has_frame || self.framed.get_received_bytes() != initial_bytes;
            if has_input { Poll::Ready(Ok(())) } else { self.poll_eviction(context).map(Ok) }
        })
        .await
    }

    /// Ends the session after `max_delay` or at the device's next input, and discards its input until the device starts the
    /// next one. Returns false after an eviction.
    pub async fn exchange_restarts(&mut self, max_delay: Duration) -> homestate_net::Result<bool> {
        self.overload_timer = None;
        if !max_delay.is_zero() {
            timeout(max_delay, self.wait_for_input()).await.unwrap_or(Ok(()))?;
        }
        self.framed.queue(&Message::Restart)?;
        poll_fn(|context| {
            if self.poll_eviction(context).is_ready() {
                return Poll::Ready(Ok(false));
            }
            let _ = self.framed.poll_flush(context)?;
            loop {
                // A spooled frame is too large for a `Restart`.
                if let Frame::Resident(body) = ready!(self.poll_receive_frame(context))?
                    && homestate_net::decode_frame::<Message>(&body)? == Message::Restart
                {
                    return Poll::Ready(Ok(true));
                }
            }
        })
        .await
    }
}
