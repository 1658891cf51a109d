//! The byte streams under TLS, and the translation of their errors.

use std::{io, time::Duration};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{Error, Result};

/// Bounds the TLS handshake, and by default the dial before it.
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const CLOUD_ADVICE: &str = "check the network, or use `homestate cloud set` if the cloud has moved";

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

    /// Returns `Some` if a connection to a node can carry data in its first packet, which saves a round trip.
    fn get_fast_open_dialer(&self) -> Option<&dyn FastOpenDialer> {
        None
    }
}

/// Opens a connection whose first packet may carry data, as TCP Fast Open does.
pub trait FastOpenDialer: Send + Sync {
    /// As [`Dialer::dial`], and writes `data` to the stream. `data` is safe to replay. Also returns the link's round trip
    /// if the first packet has carried data.
    fn dial_with_data<'a>(
        &'a self,
        address: &'a str,
        data: &'a [u8],
    ) -> BoxFuture<'a, io::Result<(BoxedStream, Option<Duration>)>>;
}

/// A proxy's setting is malformed, or the proxy has refused it. A retry would fail alike.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ProxyRefusal(pub String);

/// Awaits `dial`, which is from `dialer`, within that dialer's timeout.
pub(super) async fn run_dial<T>(dialer: &dyn Dialer, address: &str, dial: BoxFuture<'_, io::Result<T>>) -> Result<T> {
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
    let result = tokio::time::timeout(timeout, step).await.map_err(|_| build_timeout_error(address, name, timeout))?;
    result.map_err(|error| translate_error(address, error))
}

pub(super) fn build_timeout_error(address: &str, step_name: &str, timeout: Duration) -> Error {
    Error::Connection { address: address.to_owned(), cause: format!("{step_name} timed out after {timeout:?}") }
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
