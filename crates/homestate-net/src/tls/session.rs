//! The record layer of one connection, without I/O.
//!
//! rustls's buffered API keeps a 4 KiB read buffer for the life of a connection. With the unbuffered
//! one the caller lends the buffers, and a session keeps only the bytes that are in transit.

use std::ops::Deref;

use bytes::{Buf, BytesMut};
use rustls::{
    CommonState, Error,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};
use tokio::io::ReadBuf;

/// Twice the largest handshake message of rustls, which leaves room for its record headers.
pub(super) const MAX_INCOMPLETE_BYTES: usize = 128 << 10;

pub(super) enum Connection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Deref for Connection {
    type Target = CommonState;

    fn deref(&self) -> &CommonState {
        match self {
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }
}

/// An empty buffer has no capacity.
pub(super) struct Session {
    pub connection: Connection,
    pub buffers: Buffers,
    /// The start of a record or of a handshake message. Every complete one has been processed.
    incomplete_input: Vec<u8>,
    /// Ends both directions. The alert for it is in `buffers.output`.
    pub failure: Option<Error>,
}

#[derive(Default)]
pub(super) struct Buffers {
    /// Decrypted, and not yet read.
    plaintext: BytesMut,
    /// Records that are not yet sent.
    pub output: BytesMut,
    pub is_peer_closed: bool,
}

/// What to do besides processing the input.
enum Operation<'a, 'b> {
    /// Fills the buffer with plaintext.
    Read(&'a mut ReadBuf<'b>),
    /// Encrypts `plaintext`, or `close_notify` for `None`, and sets `record_bytes`.
    Write { plaintext: Option<&'a [u8]>, records: &'a mut [u8], record_bytes: &'a mut Option<usize> },
}

impl Session {
    pub fn new(connection: Connection) -> Box<Self> {
        Box::new(Self { connection, buffers: Buffers::default(), incomplete_input: Vec::new(), failure: None })
    }

    pub fn get_incomplete_bytes(&self) -> usize {
        self.incomplete_input.len()
    }

    /// Processes new bytes, which follow a gap of [`Self::get_incomplete_bytes`] in `input`. The plaintext that does
    /// not fit into `target` is kept for [`Self::read_plaintext`].
    pub fn receive_records(&mut self, input: &mut [u8], target: &mut ReadBuf<'_>) {
        input[..self.incomplete_input.len()].copy_from_slice(&self.incomplete_input);
        let consumed_bytes = self.process_input(input, Operation::Read(target));
        if input.len() - consumed_bytes > MAX_INCOMPLETE_BYTES {
            self.failure.get_or_insert(Error::InvalidMessage(rustls::InvalidMessage::HandshakePayloadTooLarge));
        }
        self.incomplete_input = if self.failure.is_some() { Vec::new() } else { input[consumed_bytes..].to_vec() };
    }

    /// Returns whether there was any.
    pub fn read_plaintext(&mut self, target: &mut ReadBuf<'_>) -> bool {
        let plaintext = &mut self.buffers.plaintext;
        let (has_plaintext, byte_count) = (!plaintext.is_empty(), plaintext.len().min(target.remaining()));
        target.put_slice(&plaintext[..byte_count]);
        consume_bytes(plaintext, byte_count);
        has_plaintext
    }

    /// Encrypts `plaintext`, or `close_notify` for `None`, into `records`. Returns their length.
    pub fn encrypt_records(&mut self, plaintext: Option<&[u8]>, records: &mut [u8]) -> Result<usize, Error> {
        let mut record_bytes = None;
        if self.failure.is_none() {
            let mut input = std::mem::take(&mut self.incomplete_input);
            let operation = Operation::Write { plaintext, records, record_bytes: &mut record_bytes };
            let consumed_bytes = self.process_input(&mut input, operation);
            input.drain(..consumed_bytes);
            self.incomplete_input = input;
        }
        record_bytes.ok_or_else(|| self.failure.clone().unwrap_or(Error::EncryptError))
    }

    /// Runs rustls until it needs more input, and returns how much of `input` it has consumed.
    fn process_input(&mut self, input: &mut [u8], mut operation: Operation<'_, '_>) -> usize {
        let mut consumed_bytes = 0;
        // After a failure, rustls runs only to encode its alert.
        while self.failure.is_none() || self.connection.wants_write() {
            let (input, buffers) = (&mut input[consumed_bytes..], &mut self.buffers);
            let result = match &mut self.connection {
                Connection::Client(connection) => {
                    buffers.handle_status(connection.process_tls_records(input), &mut operation, &mut consumed_bytes)
                }
                Connection::Server(connection) => {
                    buffers.handle_status(connection.process_tls_records(input), &mut operation, &mut consumed_bytes)
                }
            };
            match result {
                Ok(true) => {}
                Ok(false) => break,
                Err(_) if self.failure.is_some() => break,
                Err(error) => self.failure = Some(error),
            }
        }
        consumed_bytes
    }
}

impl Buffers {
    /// Returns whether rustls has more to do.
    fn handle_status<Data>(
        &mut self,
        status: UnbufferedStatus<'_, '_, Data>,
        operation: &mut Operation<'_, '_>,
        consumed_bytes: &mut usize,
    ) -> Result<bool, Error> {
        *consumed_bytes += status.discard;
        match (status.state?, operation) {
            (ConnectionState::ReadTraffic(mut traffic), operation) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    *consumed_bytes += record.discard;
                    let mut payload = record.payload;
                    if let (Operation::Read(target), true) = (&mut *operation, self.plaintext.is_empty()) {
                        let direct;
                        (direct, payload) = payload.split_at(payload.len().min(target.remaining()));
                        target.put_slice(direct);
                    }
                    self.plaintext.extend_from_slice(payload);
                }
            }
            (ConnectionState::EncodeTlsData(mut record), _) => {
                let start = self.output.len();
                while let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut self.output[start..]) {
                    self.output.resize(start + error.required_size, 0);
                }
            }
            // Later records follow these in `output`.
            (ConnectionState::TransmitTlsData(transmission), _) => transmission.done(),
            (ConnectionState::PeerClosed, _) => self.is_peer_closed = true,
            (ConnectionState::WriteTraffic(mut traffic), Operation::Write { plaintext, records, record_bytes }) => {
                let result = match plaintext {
                    Some(plaintext) => traffic.encrypt(plaintext, records),
                    None => traffic.queue_close_notify(records),
                };
                **record_bytes = Some(result.map_err(|error| Error::General(error.to_string()))?);
                return Ok(false);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// Removes the first `byte_count` bytes, and frees `buffer` if none remain.
pub(super) fn consume_bytes(buffer: &mut BytesMut, byte_count: usize) {
    if byte_count == buffer.len() { *buffer = BytesMut::new() } else { buffer.advance(byte_count) }
}

#[cfg(test)]
impl Session {
    pub fn get_buffer_capacity(&self) -> usize {
        self.incomplete_input.capacity() + self.buffers.plaintext.capacity() + self.buffers.output.capacity()
    }
}
