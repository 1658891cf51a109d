//! Runs rustls until its handshake ends, and hands the connection to a [`TlsStream`].
//!
//! rustls gets one record at a time, so that it decrypts nothing that follows the handshake.

use std::ops::Deref;

use bytes::{Buf, BytesMut};
use rustls::{
    CommonState, Error, HandshakeKind, InvalidMessage,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{
    TlsStream,
    cipher::parse_record_length,
    hello::split_answer,
    session::{KeySchedule, Session},
};

/// Enough for one flight.
const READ_BYTES: usize = 2 << 10;
/// Twice the largest handshake message of rustls, which leaves room for its record headers.
const MAX_INPUT_BYTES: usize = 128 << 10;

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

pub(super) struct Handshake {
    pub connection: Connection,
    input: Vec<u8>,
    /// How much of `input` rustls has been given.
    offered_bytes: usize,
    received_bytes: usize,
    output: BytesMut,
}

impl Handshake {
    /// `input` was already read from the stream.
    pub fn new(connection: Connection, input: Vec<u8>) -> Box<Self> {
        Box::new(Self { connection, offered_bytes: 0, received_bytes: input.len(), input, output: BytesMut::new() })
    }

    /// Returns a client's first flight, which stays in the output.
    pub fn build_client_hello(&mut self) -> Result<Vec<u8>, Error> {
        self.process_input().map(|()| self.output.to_vec())
    }

    /// The first `sent_bytes` of the output were already written to `stream`. The last records of this side stay
    /// unsent, until the first write or flush after [`Self::finish`].
    pub async fn run<S: AsyncRead + AsyncWrite + Unpin>(
        &mut self,
        stream: &mut S,
        mut sent_bytes: usize,
    ) -> crate::Result<()> {
        loop {
            let result = self.process_input();
            if matches!(self.connection, Connection::Server(_)) {
                split_answer(&mut self.output, sent_bytes);
            }
            self.output.advance(std::mem::take(&mut sent_bytes).min(self.output.len()));
            if result.is_ok() && !self.connection.is_handshaking() {
                return Ok(());
            }
            let written = async { stream.write_all_buf(&mut self.output).await.and(stream.flush().await) }.await;
            result?;
            written?;
            self.input.reserve(READ_BYTES);
            match stream.read_buf(&mut self.input).await? {
                0 => return Err(crate::Error::Closed),
                byte_count => self.received_bytes += byte_count,
            }
        }
    }

    /// Runs rustls until the handshake has ended or needs more input. After an error, the alert is in `output`.
    fn process_input(&mut self) -> Result<(), Error> {
        loop {
            if let Err(error) = self.process_offered_records() {
                while self.connection.wants_write() && self.run_step().is_ok() {}
                return Err(error);
            }
            let end = parse_record_length(&self.input[self.offered_bytes..]).map(|length| self.offered_bytes + length);
            match end {
                _ if !self.connection.is_handshaking() => return Ok(()),
                Some(end) if end > MAX_INPUT_BYTES => return Err(InvalidMessage::HandshakePayloadTooLarge.into()),
                Some(end) if end <= self.input.len() => self.offered_bytes = end,
                _ => return Ok(()),
            }
        }
    }

    fn process_offered_records(&mut self) -> Result<(), Error> {
        while self.run_step()? {}
        Ok(())
    }

    /// Returns whether rustls has more to do.
    fn run_step(&mut self) -> Result<bool, Error> {
        let (records, output) = (&mut self.input[..self.offered_bytes], &mut self.output);
        let (consumed_bytes, result) = match &mut self.connection {
            Connection::Client(connection) => handle_status(connection.process_tls_records(records), output),
            Connection::Server(connection) => handle_status(connection.process_tls_records(records), output),
        };
        self.input.drain(..consumed_bytes);
        self.offered_bytes -= consumed_bytes;
        result
    }

    /// `max_record_bytes` limits the plaintext of the records that the stream sends.
    pub fn finish<S>(mut self: Box<Self>, stream: S, max_record_bytes: usize) -> crate::Result<TlsStream<S>> {
        if self.offered_bytes > 0 {
            return Err(Error::from(rustls::PeerMisbehaved::KeyEpochWithPendingFragment).into());
        }
        let is_resumed = self.connection.handshake_kind() == Some(HandshakeKind::Resumed);
        let (secrets, schedule) = match self.connection {
            Connection::Client(connection) => connection
                .dangerous_into_kernel_connection()
                .map(|(secrets, keys)| (secrets, KeySchedule::Client(keys))),
            Connection::Server(connection) => connection
                .dangerous_into_kernel_connection()
                .map(|(secrets, keys)| (secrets, KeySchedule::Server(keys))),
        }?;
        let session = Session::new(secrets, schedule, self.output)?;
        self.input.shrink_to_fit();
        Ok(TlsStream::new(stream, session, self.input, self.received_bytes, max_record_bytes, is_resumed))
    }
}

/// Returns how much input rustls has consumed, and whether it has more to do.
fn handle_status<Data>(status: UnbufferedStatus<'_, '_, Data>, output: &mut BytesMut) -> (usize, Result<bool, Error>) {
    let result = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            let start = output.len();
            while let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut output[start..]) {
                output.resize(start + error.required_size, 0);
            }
            Ok(true)
        }
        // Later records follow these in `output`.
        ConnectionState::TransmitTlsData(transmission) => {
            transmission.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(Error::HandshakeNotComplete),
    });
    (status.discard, result)
}
