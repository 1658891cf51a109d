//! The body of a leader's response. It ends if that node is replaced and silent, as when it is paused.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use homestate_consensus::Leader;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::{
    sync::watch,
    time::{Sleep, sleep},
};

/// A replaced leader that still runs finishes its response.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ForwardedBody {
    body: Incoming,
    is_event_stream: bool,
    leader_change: MaybeDone<BoxFuture<'static, ()>>,
    silence_timer: Option<Pin<Box<Sleep>>>,
}

impl ForwardedBody {
    pub fn new(
        body: Incoming,
        is_event_stream: bool,
        mut leaders: watch::Receiver<Option<Leader>>,
        leader: Leader,
    ) -> Self {
        let leader_change = async move { drop(leaders.wait_for(|current| *current != Some(leader)).await) };
        Self { body, is_event_stream, leader_change: maybe_done(Box::pin(leader_change) as _), silence_timer: None }
    }
}

impl Body for ForwardedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) {
            self.silence_timer = None;
            return Poll::Ready(frame.map(|frame| frame.map_err(axum::Error::new)));
        }
        ready!(Pin::new(&mut self.leader_change).poll(context));
        ready!(self.silence_timer.get_or_insert_with(|| Box::pin(sleep(SILENCE_TIMEOUT))).as_mut().poll(context));
        // A stream may end anywhere, and any other body is incomplete.
        Poll::Ready((!self.is_event_stream).then(|| Err(axum::Error::new("the household's leader has changed"))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
