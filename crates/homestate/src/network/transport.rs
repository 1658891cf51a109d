//! The byte streams under TLS, and the translation of their errors.

use std::{io, time::Duration};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{Error, Result};

/// Bounds one attempt to connect and authenticate.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

pub type BoxedStream = Box<dyn ByteStream>;

pub trait Dialer: Send + Sync {
    /// Opens a stream to `address`, which is `host:port`. The caller applies timeouts, and takes
    /// the duration as an estimate of the round trip.
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        Box::pin(async move { Ok(Box::new(homestate_net::connect_tcp(address).await?) as BoxedStream) })
    }
}

/// Runs `handshake` with `address` within [`HANDSHAKE_TIMEOUT`]. It is boxed, so that its state does
/// not stay in the task of an idle connection.
pub(super) async fn run_handshake<T>(address: &str, handshake: BoxFuture<'_, homestate_net::Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
    result
        .unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::TimedOut).into()))
        .map_err(|error| translate_error(address, error))
}

/// Estimates the round trip from the durations of the two handshakes, which take one each.
pub(super) fn estimate_round_trip(dial_time: Duration, tls_time: Duration) -> Duration {
    // A busy node delays TLS, but its kernel answers TCP at once. An instant dial ended at a local proxy.
    if dial_time < Duration::from_millis(1) { tls_time / 2 } else { dial_time.min(tls_time) }
}

pub(super) fn translate_error(address: &str, error: homestate_net::Error) -> Error {
    use homestate_net::Error as Net;
    let (address, cause) = (address.to_owned(), error.to_string());
    match error {
        Net::CertificateExpired => Error::CertificateExpired,
        Net::ProtocolMismatch
        | Net::UntrustedCertificate(_)
        | Net::CertificateRejected(_)
        | Net::InvalidCredentials(_) => Error::Untrusted { address, cause },
        _ => Error::Connection { address, cause },
    }
}
