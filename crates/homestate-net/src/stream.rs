//! An established TLS connection.
//!
//! A receiver can use no byte of a TLS record before its last, and a full record takes 4 s at
//! 32 kbit/s. So a connection starts with records of one packet, and they grow with the bytes sent.

use std::{
    io::{self, IoSlice, Write},
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustls::CommonState;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::socket::Socket;

const MIN_RECORD_BYTES: usize = 1300;
const MAX_RECORD_BYTES: usize = 16 << 10;
/// A record holds at most one in this many of the bytes sent before it.
const RECORD_GROWTH_DIVISOR: usize = 8;

#[derive(Debug)]
pub struct TlsStream<S> {
    stream: tokio_rustls::TlsStream<Socket<S>>,
    sent_bytes: usize,
}

impl<S> TlsStream<S> {
    pub(crate) fn new(stream: impl Into<tokio_rustls::TlsStream<Socket<S>>>) -> Self {
        Self { stream: stream.into(), sent_bytes: 0 }
    }

    pub(crate) fn get_state(&self) -> &CommonState {
        self.stream.get_ref().1
    }

    /// Returns the bytes read from the socket, those of an incomplete record included.
    pub fn get_received_bytes(&self) -> u64 {
        self.stream.get_ref().0.get_received_bytes()
    }

    fn get_record_limit(&self) -> usize {
        (self.sent_bytes / RECORD_GROWTH_DIVISOR).clamp(MIN_RECORD_BYTES, MAX_RECORD_BYTES)
    }

    /// Encrypts `inputs` into small records until they have the full size. The next write or flush sends them.
    fn write_small_records(&mut self, inputs: &[IoSlice<'_>]) -> io::Result<usize> {
        let initial_bytes = self.sent_bytes;
        for mut input in inputs.iter().map(|input| &input[..]) {
            while !input.is_empty() {
                let limit = self.get_record_limit();
                let mut writer = match &mut self.stream {
                    tokio_rustls::TlsStream::Client(stream) => stream.get_mut().1.writer(),
                    tokio_rustls::TlsStream::Server(stream) => stream.get_mut().1.writer(),
                };
                let byte_count =
                    if limit < MAX_RECORD_BYTES { writer.write(&input[..limit.min(input.len())])? } else { 0 };
                if byte_count == 0 {
                    return Ok(self.sent_bytes - initial_bytes);
                }
                (input, self.sent_bytes) = (&input[byte_count..], self.sent_bytes + byte_count);
            }
        }
        Ok(self.sent_bytes - initial_bytes)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, output)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, input: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(input)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        inputs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if inputs.iter().map(|input| input.len()).sum::<usize>() > self.get_record_limit()
            && let byte_count @ 1.. = self.write_small_records(inputs)?
        {
            return Poll::Ready(Ok(byte_count));
        }
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, inputs))?;
        self.sent_bytes = self.sent_bytes.saturating_add(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
