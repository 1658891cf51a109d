//! A TLS connection over a byte stream. Records pass through one buffer per thread, so an idle connection has none.
//!
//! A receiver can use no byte of a TLS record before its last, and a full record takes 4 s at
//! 32 kbit/s. So a connection starts with records of one packet, and they grow with the bytes sent.

use std::{
    cell::Cell,
    fmt,
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustls::CommonState;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::session::{Connection, MAX_INCOMPLETE_BYTES, Session, consume_bytes};

const MIN_RECORD_BYTES: usize = 1300;
const MAX_RECORD_BYTES: usize = 16 << 10;
/// A record holds at most one in this many of the bytes sent before it.
const RECORD_GROWTH_DIVISOR: usize = 8;
/// Exceeds the headers and tags of one plaintext of [`MAX_RECORD_BYTES`], and a key update before it.
const MAX_RECORD_OVERHEAD_BYTES: usize = 1 << 10;
const MAX_READ_BYTES: usize = 64 << 10;
/// A log chunk takes one system call, and its records stay in the processor's cache until then.
const THREAD_BUFFER_BYTES: usize = 288 << 10;
/// This much unsent output, such as a session ticket, goes into one system call with the next write.
const MAX_COMBINED_OUTPUT_BYTES: usize = 4 << 10;

const _: () = assert!(MAX_INCOMPLETE_BYTES + MAX_READ_BYTES <= THREAD_BUFFER_BYTES);

/// A nested call, from TLS over TLS, allocates its own buffer.
fn with_thread_buffer<T>(operation: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: Cell<Option<Vec<u8>>> = const { Cell::new(None) });
    let mut buffer = BUFFER.take().unwrap_or_else(|| vec![0; THREAD_BUFFER_BYTES]);
    let result = operation(&mut buffer);
    BUFFER.set(Some(buffer));
    result
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub struct TlsStream<S> {
    stream: S,
    session: Box<Session>,
    /// Of plaintext.
    sent_bytes: usize,
    received_bytes: u64,
    is_closing: bool,
}

impl<S> TlsStream<S> {
    /// `input` was already read from `stream`. The first `sent_bytes` of the answer were already written to it.
    pub(super) fn new(stream: S, connection: Connection, input: &mut [u8], sent_bytes: usize) -> Self {
        let mut session = Session::new(connection);
        session.receive_records(input, &mut ReadBuf::new(&mut []));
        let sent_bytes = sent_bytes.min(session.buffers.output.len());
        consume_bytes(&mut session.buffers.output, sent_bytes);
        Self { stream, session, sent_bytes: 0, received_bytes: input.len() as u64, is_closing: false }
    }

    pub(crate) fn get_state(&self) -> &CommonState {
        &self.session.connection
    }

    /// Reports whether the handshake used a session ticket in place of certificates.
    pub fn is_resumed(&self) -> bool {
        self.get_state().handshake_kind() == Some(rustls::HandshakeKind::Resumed)
    }

    /// Returns the bytes read from the socket, those of an incomplete record included.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    fn get_record_limit(&self) -> usize {
        (self.sent_bytes / RECORD_GROWTH_DIVISOR).clamp(MIN_RECORD_BYTES, MAX_RECORD_BYTES)
    }

    /// Encrypts as much of `inputs` as fits into `records`, and returns the length of those.
    fn encrypt_inputs(&mut self, inputs: &[IoSlice<'_>], records: &mut [u8]) -> io::Result<usize> {
        let mut record_bytes = 0;
        for mut input in inputs.iter().map(|input| &input[..]) {
            while !input.is_empty() {
                let (plaintext, target);
                (plaintext, input) = input.split_at(self.get_record_limit().min(input.len()));
                target = &mut records[record_bytes..];
                if target.len() < plaintext.len() + MAX_RECORD_OVERHEAD_BYTES {
                    return Ok(record_bytes);
                }
                record_bytes += self.session.encrypt_records(Some(plaintext), target).map_err(convert_error)?;
                self.sent_bytes = self.sent_bytes.wrapping_add(plaintext.len());
            }
        }
        Ok(record_bytes)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    /// The last records of this side are sent by the next write or flush.
    pub(super) async fn run_handshake(&mut self) -> io::Result<()> {
        poll_fn(|context| {
            while self.get_state().is_handshaking() {
                self.check_failure(context)?;
                ready!(Pin::new(&mut *self).poll_flush(context))?;
                ready!(self.poll_records(context, &mut ReadBuf::new(&mut [])))?;
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    /// Sends the alert for a failure if the stream takes it at once.
    fn check_failure(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let Some(error) = self.session.failure.clone() else { return Ok(()) };
        let _ = Pin::new(self).poll_flush(context);
        Err(convert_error(error))
    }

    /// Reads from the stream once, and processes every record that is then complete.
    fn poll_records(&mut self, context: &mut Context<'_>, target: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        with_thread_buffer(|buffer| {
            let start = self.session.get_incomplete_bytes();
            let mut input = ReadBuf::new(&mut buffer[start..][..MAX_READ_BYTES]);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
            let byte_count = input.filled().len();
            if byte_count == 0 {
                let message = "the remote endpoint closed the connection without a TLS close_notify";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
            }
            self.received_bytes += byte_count as u64;
            self.session.receive_records(&mut buffer[..start + byte_count], target);
            Poll::Ready(Ok(()))
        })
    }

    fn poll_send_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut unsent = &self.session.buffers.output[..];
        let result = poll_send(&mut self.stream, context, &mut unsent);
        let byte_count = self.session.buffers.output.len() - unsent.len();
        consume_bytes(&mut self.session.buffers.output, byte_count);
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
        let (this, initial_bytes) = (self.get_mut(), target.filled().len());
        while target.filled().len() == initial_bytes && !this.session.read_plaintext(target) {
            this.check_failure(context)?;
            if this.session.buffers.is_peer_closed {
                break;
            }
            ready!(this.poll_records(context, target))?;
        }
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
        if this.is_closing {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if this.session.buffers.output.len() > MAX_COMBINED_OUTPUT_BYTES {
            ready!(this.poll_send_output(context))?;
        }
        with_thread_buffer(|buffer| {
            let (initial_bytes, start) = (this.sent_bytes, this.session.buffers.output.len());
            let end = start + this.encrypt_inputs(inputs, &mut buffer[start..])?;
            buffer[..start].copy_from_slice(&this.session.buffers.output);
            let mut unsent = &buffer[..end];
            let result = poll_send(&mut this.stream, context, &mut unsent);
            this.session.buffers.output = unsent.into();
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
        if !std::mem::replace(&mut self.is_closing, true) && self.session.failure.is_none() {
            let mut records = [0; MAX_RECORD_OVERHEAD_BYTES];
            let record_bytes = self.session.encrypt_records(None, &mut records).map_err(convert_error)?;
            self.session.buffers.output.extend_from_slice(&records[..record_bytes]);
        }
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
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::{Acceptor, CertificateAuthority, Connector, Protocol};

    #[tokio::test]
    async fn bytes_arrive_in_order_and_an_idle_connection_has_no_buffer() {
        let node = CertificateAuthority::generate().unwrap().issue_node_credentials(1, &[]).unwrap();
        let (connector, acceptor) =
            (Connector::for_node(&node, Protocol::Proxy).unwrap(), Acceptor::for_node(&node).unwrap());
        for (pipe_bytes, read_bytes) in [(7, 100_000), (5000, 3), (1 << 21, 4096), (1 << 21, 1 << 20)] {
            let (client, server) = tokio::io::duplex(pipe_bytes);
            let (connected, accepted) = tokio::join!(connector.connect(client), acceptor.accept(server));
            let (mut sender, mut receiver) = (connected.unwrap().stream, accepted.unwrap().stream);
            for byte_count in [1, 1301, 700_000.min(pipe_bytes * 1000), 10] {
                let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
                let mut actual = vec![0; byte_count];
                let send = async { sender.write_all(&expected).await.and(sender.flush().await).unwrap() };
                let receive = async {
                    for chunk in actual.chunks_mut(read_bytes) {
                        receiver.read_exact(chunk).await.unwrap();
                    }
                };
                tokio::join!(send, receive);
                assert!(actual == expected, "pipe_bytes {pipe_bytes}, byte_count {byte_count}");
                assert_eq!([&sender, &receiver].map(|stream| stream.session.get_buffer_capacity()), [0, 0]);
            }
        }
    }
}
