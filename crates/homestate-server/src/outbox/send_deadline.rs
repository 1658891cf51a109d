//! Checks the deadline of a webhook at the first write to its connection, because the node may stall at any earlier step.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use hyper::rt::{Read, ReadBufCursor, Write};
use parking_lot::Mutex;

use crate::archive::LeaseExpiry;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum SendState {
    /// The request has no deadline, or has begun.
    #[default]
    Allowed,
    AllowedUntil(LeaseExpiry),
    /// No byte of the request was written, and none will be.
    Expired,
}

pub(super) struct DeadlineStream<S> {
    pub stream: S,
    pub state: Arc<Mutex<SendState>>,
}

impl<S: Read + Unpin> Read for DeadlineStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: Write + Unpin> Write for DeadlineStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { stream, state } = self.get_mut();
        let mut state = state.lock();
        if matches!(*state, SendState::AllowedUntil(expiry) if expiry.has_passed()) {
            *state = SendState::Expired;
        }
        if *state == SendState::Expired {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        let result = Pin::new(stream).poll_write(context, bytes);
        if result.is_ready() {
            *state = SendState::Allowed;
        }
        result
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
