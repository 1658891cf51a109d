//! A client's first message. Reading it takes no cryptography, so a node can queue handshakes by what they offer.

use rustls::ContentType;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Priority, Protocol, Result};

/// Enough for a hello with a session ticket.
const READ_BYTES: usize = 1536;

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

    /// Sends the first byte of the answer, which is always the same, so that the client can tell a
    /// busy server from a silent one. Call it at most once.
    pub async fn acknowledge(&mut self) -> Result<()> {
        // The answer to an unknown protocol is an alert, which starts with another byte.
        if self.offers_protocol(Protocol::Sync) {
            self.stream.write_u8(ContentType::Handshake.into()).await?;
            self.sent_bytes = 1;
        }
        Ok(())
    }

    /// Reports whether the client offers the version of `protocol` that this release speaks.
    pub(super) fn offers_protocol(&self, protocol: Protocol) -> bool {
        let mut versions = self.alpn_names.iter().filter_map(|name| protocol.parse_version(name));
        versions.any(|version| version == protocol.get_version())
    }

    /// Returns the protocol that the client prefers, and its version.
    pub(super) fn find_preferred_version(&self) -> Option<(Protocol, u16)> {
        let name = self.alpn_names.first()?;
        Protocol::ALL.into_iter().find_map(|protocol| Some((protocol, protocol.parse_version(name)?)))
    }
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
