//! A client's first message. Reading it takes no cryptography, so a node can queue handshakes by what they offer.

use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::cipher::HEADER_BYTES;
use crate::{Error, Priority, Protocol, Result};

/// Enough for a hello with a session ticket.
const READ_BYTES: usize = 1536;
/// The start of every `ServerHello`, if its first two bytes each have a record of their own, as RFC 8446 section 5.1
/// allows. They are the message's type and the high byte of its length.
const ANSWER_PREFIX: [u8; 15] = [22, 3, 3, 0, 1, 2, 22, 3, 3, 0, 1, 0, 22, 3, 3];
/// The start of a handshake record's header, which does not depend on the record's length.
const HEADER_PREFIX_BYTES: usize = 3;

/// A node that queues a handshake calls [`ClientHello::acknowledge`] this often.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(4);
/// A node sheds a handshake that it has queued for this long.
pub const MAX_QUEUE_TIME: Duration = ACKNOWLEDGEMENT_INTERVAL.saturating_mul(ANSWER_PREFIX.len() as u32);

pub struct ClientHello<S> {
    pub(super) stream: S,
    /// Everything that was read. The connection parses it again, once its configuration is known.
    pub(super) input: Vec<u8>,
    /// How much of the answer [`Self::acknowledge`] has sent.
    pub(super) sent_bytes: usize,
    alpn_names: Vec<Vec<u8>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> ClientHello<S> {
    pub async fn read(mut stream: S) -> Result<Self> {
        let (mut parser, mut input) = (Box::<rustls::server::Acceptor>::default(), Vec::new());
        loop {
            input.reserve(READ_BYTES);
            let start = input.len();
            if stream.read_buf(&mut input).await? == 0 {
                return Err(Error::Closed);
            }
            match parse_alpn_names(&mut parser, &input[start..]) {
                Ok(None) => {}
                Ok(Some(alpn_names)) => return Ok(Self { stream, input, sent_bytes: 0, alpn_names }),
                Err((error, alert)) => {
                    let _ = stream.write_all(&alert).await;
                    return Err(error);
                }
            }
        }
    }

    pub fn get_priority(&self) -> Priority {
        let is_offered =
            |priority: &Priority| self.alpn_names.iter().any(|name| Some(&name[..]) == priority.get_alpn_name());
        Priority::ALL.into_iter().find(is_offered).unwrap_or(Priority::Foreground)
    }

    pub fn get_stream(&self) -> &S {
        &self.stream
    }

    /// Returns the memory that the message occupies.
    pub fn get_buffered_bytes(&self) -> usize {
        self.input.capacity() + self.alpn_names.iter().map(|name| size_of_val(name) + name.len()).sum::<usize>()
    }

    /// Sends the next byte of the answer, whose start is always the same, so that the client can tell a busy server from
    /// a silent one. It sends nothing once that start is used up, which takes [`MAX_QUEUE_TIME`].
    pub async fn acknowledge(&mut self) -> Result<()> {
        // The answer to an unknown protocol is an alert, which starts with another byte.
        if let Some(byte) = ANSWER_PREFIX.get(self.sent_bytes).filter(|_| self.offers_protocol(Protocol::Sync)) {
            self.stream.write_u8(*byte).await?;
            self.sent_bytes += 1;
        }
        Ok(())
    }

    /// Reports whether the client offers the version of `protocol` that this release speaks.
    pub fn offers_protocol(&self, protocol: Protocol) -> bool {
        let mut versions = self.alpn_names.iter().filter_map(|name| protocol.parse_version(name));
        versions.any(|version| version == protocol.get_version())
    }

    /// Returns the protocol that the client prefers, and its version.
    pub(super) fn find_preferred_version(&self) -> Option<(Protocol, u16)> {
        let name = self.alpn_names.first()?;
        Protocol::ALL.into_iter().find_map(|protocol| Some((protocol, protocol.parse_version(name)?)))
    }
}

/// Splits the first record of `answer`, so that `answer` starts with `sent_bytes` of [`ANSWER_PREFIX`]. An alert stays as it is.
pub(super) fn split_answer(answer: &mut BytesMut, sent_bytes: usize) {
    let record_count = sent_bytes.saturating_sub(HEADER_PREFIX_BYTES).div_ceil(HEADER_BYTES + 1);
    if record_count == 0 || !answer.starts_with(&ANSWER_PREFIX[..HEADER_PREFIX_BYTES]) {
        return;
    }
    let remaining_bytes = u16::from_be_bytes([answer[3], answer[4]]) - record_count as u16;
    let prefix = &ANSWER_PREFIX[..record_count * (HEADER_BYTES + 1) + HEADER_PREFIX_BYTES];
    *answer = [prefix, &remaining_bytes.to_be_bytes(), &answer[HEADER_BYTES + record_count..]].concat()[..].into();
}

/// An error, and the alert record that reports it.
type Refusal = (Error, Vec<u8>);

/// Returns `None` while the hello is incomplete. `parser` refuses one above 64 KiB.
fn parse_alpn_names(parser: &mut rustls::server::Acceptor, mut input: &[u8]) -> Result<Option<Vec<Vec<u8>>>, Refusal> {
    while !input.is_empty() {
        parser.read_tls(&mut input).map_err(|error| (error.into(), Vec::new()))?;
        let hello = parser.accept().map_err(|(error, mut alert)| {
            let mut record = Vec::new();
            alert.write_all(&mut record).expect("a write to a vector cannot fail");
            (error.into(), record)
        })?;
        if let Some(hello) = hello {
            return Ok(Some(hello.client_hello().alpn().into_iter().flatten().map(<[u8]>::to_vec).collect()));
        }
    }
    Ok(None)
}
