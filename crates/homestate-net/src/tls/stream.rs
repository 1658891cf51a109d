//! An established TLS connection over a byte stream. Records are decrypted in the reader's buffer and encrypted in the
//! thread's, so an idle connection has none.
//!
//! A receiver can use no byte of a TLS record before its last, and a full record takes 4 s at
//! 32 kbit/s. So a connection starts with records of one packet, and they grow with the bytes sent.

use std::{
    fmt,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    cipher::{MAX_RECORD_BYTES, parse_record_length},
    session::{MAX_EXPANSION_BYTES, Session, consume_bytes},
};
use crate::thread_buffer::with_thread_buffer;

const MIN_RECORD_BYTES: usize = 1300;
/// A record holds at most one in this many of the bytes sent before it.
const RECORD_GROWTH_DIVISOR: usize = 8;
/// An input that fits one record may be a slow link's whole window of fragments. In one record they would all be
/// acknowledged at once, and the link would then be idle for a round trip. So it is split into this many.
const SMALL_INPUT_RECORD_COUNT: usize = 4;
/// A reader whose buffer has fewer initialized bytes gets a copy, from a read of this size.
const MIN_READ_BYTES: usize = 64 << 10;
/// A reader that asks for at most this much may read no further for a long time, so one record's length is read for it.
const MAX_PEEK_BYTES: usize = 4 << 10;
/// This much unsent output, such as a session ticket, goes into one system call with the next write.
const MAX_COMBINED_OUTPUT_BYTES: usize = 4 << 10;

const _: () = assert!(MAX_RECORD_BYTES < MIN_READ_BYTES);

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub struct TlsStream<S> {
    stream: S,
    session: Box<Session>,
    /// The start of a record, or what arrived with the end of the handshake.
    unprocessed_input: Vec<u8>,
    /// Decrypted, and not yet read.
    plaintext: BytesMut,
    max_record_bytes: usize,
    /// Of plaintext.
    sent_bytes: usize,
    received_bytes: u64,
    is_resumed: bool,
}

impl<S> TlsStream<S> {
    pub(super) fn new(
        stream: S,
        session: Box<Session>,
        unprocessed_input: Vec<u8>,
        received_bytes: usize,
        max_record_bytes: usize,
        is_resumed: bool,
    ) -> Self {
        Self {
            stream,
            session,
            unprocessed_input,
            plaintext: BytesMut::new(),
            max_record_bytes,
            sent_bytes: 0,
            received_bytes: received_bytes as u64,
            is_resumed,
        }
    }

    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    /// Reports whether the handshake used a session ticket in place of certificates.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the bytes read from the socket, those of an incomplete record included.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    fn get_record_limit(&self) -> usize {
        (self.sent_bytes / RECORD_GROWTH_DIVISOR).clamp(MIN_RECORD_BYTES, self.max_record_bytes)
    }

    /// Encrypts as much of `inputs` as fits into `records`, and returns the length of those. No record spans two
    /// inputs, so a reply does not wait for the payload that follows it.
    fn encrypt_inputs(&mut self, inputs: &[IoSlice<'_>], records: &mut [u8]) -> io::Result<usize> {
        let mut record_bytes = 0;
        for mut input in inputs.iter().map(|input| &input[..]) {
            let input_limit = match input.len() {
                byte_count @ ..=MAX_RECORD_BYTES => byte_count.div_ceil(SMALL_INPUT_RECORD_COUNT).max(MIN_RECORD_BYTES),
                _ => usize::MAX,
            };
            while !input.is_empty() {
                let (plaintext, target);
                (plaintext, input) = input.split_at(self.get_record_limit().min(input_limit).min(input.len()));
                target = &mut records[record_bytes..];
                if target.len() < plaintext.len() + MAX_EXPANSION_BYTES {
                    return Ok(record_bytes);
                }
                record_bytes += self.session.encrypt_record(plaintext, target).map_err(convert_error)?;
                self.sent_bytes = self.sent_bytes.wrapping_add(plaintext.len());
            }
        }
        Ok(record_bytes)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    /// Sends the alert for a failure if the stream takes it at once.
    fn check_failure(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let Some(error) = self.session.failure.clone() else { return Ok(()) };
        let _ = Pin::new(self).poll_flush(context);
        Err(convert_error(error))
    }

    /// Reads from the stream at most once, and decrypts every record that is then complete. Returns the length of the
    /// plaintext at the start of `buffer`, which has more than [`MAX_RECORD_BYTES`].
    fn poll_records(&mut self, context: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let start = self.unprocessed_input.len().min(buffer.len());
        let mut end = start;
        if parse_record_length(&self.unprocessed_input).is_none_or(|length| start < length.min(MAX_RECORD_BYTES)) {
            let mut input = ReadBuf::new(&mut buffer[start..]);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
            if input.filled().is_empty() {
                let message = "the remote endpoint closed the connection without a TLS close_notify";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
            }
            end += input.filled().len();
            self.received_bytes += input.filled().len() as u64;
        }
        buffer[..start].copy_from_slice(&self.unprocessed_input[..start]);
        let (plaintext_bytes, processed_bytes) = self.session.decrypt_records(&mut buffer[..end]);
        self.unprocessed_input = [&buffer[processed_bytes..end], &self.unprocessed_input[start..]].concat();
        Poll::Ready(Ok(plaintext_bytes))
    }

    fn poll_send_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut unsent = &self.session.output[..];
        let result = poll_send(&mut self.stream, context, &mut unsent);
        let byte_count = self.session.output.len() - unsent.len();
        consume_bytes(&mut self.session.output, byte_count);
        result
    }
}

/// Leaves in `unsent` what the stream has not taken.
fn poll_send<S: AsyncWrite + Unpin>(
    stream: &mut S,
    context: &mut Context<'_>,
    unsent: &mut &[u8],
) -> Poll<io::Result<()>> {
    while !unsent.is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(context, unsent))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            byte_count => *unsent = &unsent[byte_count..],
        }
    }
    Poll::Ready(Ok(()))
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, target: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.plaintext.is_empty() {
            this.check_failure(context)?;
            if this.session.is_peer_closed {
                return Poll::Ready(Ok(()));
            }
            let (filled_bytes, initialized_bytes) = (target.filled().len(), target.initialized().len());
            if initialized_bytes - filled_bytes < MIN_READ_BYTES {
                let read_bytes =
                    if target.remaining() <= MAX_PEEK_BYTES { MAX_RECORD_BYTES + 1 } else { MIN_READ_BYTES };
                this.plaintext = ready!(with_thread_buffer(|buffer| {
                    let buffer = &mut buffer[..read_bytes];
                    this.poll_records(context, buffer).map_ok(|byte_count| buffer[..byte_count].into())
                }))?;
            } else if let byte_count @ 1.. =
                ready!(this.poll_records(context, &mut target.initialized_mut()[filled_bytes..]))?
            {
                target.advance(byte_count);
                return Poll::Ready(Ok(()));
            }
        }
        let byte_count = this.plaintext.len().min(target.remaining());
        target.put_slice(&this.plaintext[..byte_count]);
        consume_bytes(&mut this.plaintext, byte_count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, input: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(input)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        inputs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        // After a failure, encryption returns that error.
        if this.session.is_closed && this.session.failure.is_none() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if this.session.output.len() > MAX_COMBINED_OUTPUT_BYTES {
            ready!(this.poll_send_output(context))?;
        }
        with_thread_buffer(|buffer| {
            let (initial_bytes, start) = (this.sent_bytes, this.session.output.len());
            let end = start + this.encrypt_inputs(inputs, &mut buffer[start..])?;
            buffer[..start].copy_from_slice(&this.session.output);
            let mut unsent = &buffer[..end];
            let result = poll_send(&mut this.stream, context, &mut unsent);
            this.session.output = unsent.into();
            match result {
                Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
                _ => Poll::Ready(Ok(this.sent_bytes.wrapping_sub(initial_bytes))),
            }
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send_output(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.session.queue_close_notify();
        ready!(self.poll_send_output(context))?;
        match ready!(Pin::new(&mut self.stream).poll_shutdown(context)) {
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }
}

impl<S> fmt::Debug for TlsStream<S> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsStream").field("received_bytes", &self.received_bytes).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
