//! The byte streams under TLS, and the translation of their errors.

use std::{io, time::Duration};

use futures::future::BoxFuture;
use homestate_net::{HttpProxy, MAX_DIAL_DURATION};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{Error, Result};

/// Bounds the TLS handshake, and by default the dial before it.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const CLOUD_ADVICE: &str = "check the network, or use `homestate cloud set` if the cloud has moved";
const PROXY_VARIABLE: &str = "HOMESTATE_PROXY";

/// A reliable, ordered connection, over which the library runs TLS.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

/// The result of a [`Dialer`].
pub type BoxedStream = Box<dyn ByteStream>;

/// Opens the connections to the cloud and to peers.
pub trait Dialer: Send + Sync {
    /// Opens a stream to the node at `address`, which is `host:port`. The caller applies
    /// [`Self::get_timeout`], and takes the duration as an estimate of the round trip.
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>>;

    /// As [`Self::dial`], to another device.
    fn dial_peer<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        self.dial(address)
    }

    /// Returns the time limit of one connection attempt.
    fn get_timeout(&self) -> Duration {
        STEP_TIMEOUT
    }
}

/// Connects over TCP, and to the cloud through the HTTP proxy in `HOMESTATE_PROXY` if that is set.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        let Some(url) = std::env::var_os(PROXY_VARIABLE).filter(|url| !url.is_empty()) else {
            return Box::pin(async move { Ok(Box::new(homestate_net::connect_tcp(address).await?) as BoxedStream) });
        };
        Box::pin(async move {
            let build_error = |error| io::Error::other(ProxyRefusal(format!("{PROXY_VARIABLE} is invalid: {error}")));
            ProxyDialer::new(&url.to_string_lossy()).map_err(build_error)?.dial(address).await
        })
    }

    fn dial_peer<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        Box::pin(async move {
            // A peer sends no heartbeats.
            let stream = homestate_net::connect_tcp(address).await?;
            homestate_net::enable_keepalive(&stream)?;
            Ok(Box::new(stream) as BoxedStream)
        })
    }

    fn get_timeout(&self) -> Duration {
        MAX_DIAL_DURATION
    }
}

/// A proxy's setting is malformed, or the proxy has refused it. A retry would fail alike.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct ProxyRefusal(String);

/// Connects to the cloud through an HTTP proxy, and to peers directly.
#[derive(Clone, Debug)]
pub struct ProxyDialer(HttpProxy);

impl ProxyDialer {
    /// `url` is `http://[user:password@]host[:port]`.
    pub fn new(url: &str) -> Result<Self> {
        url.parse().map(Self).map_err(|error| Error::from_invalid_input(error.to_string()))
    }
}

impl Dialer for ProxyDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        Box::pin(async move {
            match self.0.connect(address).await {
                Ok(stream) => Ok(Box::new(stream) as BoxedStream),
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    Err(io::Error::other(ProxyRefusal(error.to_string())))
                }
                Err(error) => Err(error),
            }
        })
    }

    fn dial_peer<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        TcpDialer.dial_peer(address)
    }

    fn get_timeout(&self) -> Duration {
        MAX_DIAL_DURATION
    }
}

/// Awaits `dial`, which is from `dialer`, within that dialer's timeout.
pub(super) async fn run_dial(
    dialer: &dyn Dialer,
    address: &str,
    dial: BoxFuture<'_, io::Result<BoxedStream>>,
) -> Result<BoxedStream> {
    run_step(address, "connecting", dialer.get_timeout(), async { Ok(dial.await?) }).await
}

/// Runs `handshake` with `address` within [`STEP_TIMEOUT`]. It is boxed, so that its state does
/// not stay in the task of an idle connection.
pub(super) async fn run_handshake<T>(address: &str, handshake: BoxFuture<'_, homestate_net::Result<T>>) -> Result<T> {
    run_step(address, "the TLS handshake", STEP_TIMEOUT, handshake).await
}

async fn run_step<T>(
    address: &str,
    name: &str,
    timeout: Duration,
    step: impl Future<Output = homestate_net::Result<T>>,
) -> Result<T> {
    let build_error =
        |_| Error::Connection { address: address.to_owned(), cause: format!("{name} timed out after {timeout:?}") };
    tokio::time::timeout(timeout, step).await.map_err(build_error)?.map_err(|error| translate_error(address, error))
}

/// Returns the cause of a failed connection to the cloud, with what the user can do about it.
pub(super) fn describe_cloud_error(error: &Error) -> String {
    match error {
        Error::Connection { .. } => format!("{error}; {CLOUD_ADVICE}"),
        _ => error.to_string(),
    }
}

pub(super) fn translate_error(address: &str, error: homestate_net::Error) -> Error {
    use homestate_net::Error as Net;
    let (address, cause) = (address.to_owned(), error.to_string());
    match error {
        Net::Io(error) if error.get_ref().is_some_and(|inner| inner.is::<ProxyRefusal>()) => {
            homestate_core::Error::PermissionDenied(cause).into()
        }
        Net::CertificateExpired => Error::CertificateExpired,
        Net::ProtocolMismatch
        | Net::VersionMismatch { .. }
        | Net::UntrustedCertificate(_)
        | Net::CertificateRejected(_)
        | Net::InvalidCredentials(_) => Error::Untrusted { address, cause },
        _ => Error::Connection { address, cause },
    }
}
