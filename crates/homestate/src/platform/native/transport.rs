//! TCP, directly or through an HTTP proxy.

use std::{io, net::SocketAddr, time::Duration};

use futures::future::BoxFuture;
use homestate_net::{HttpProxy, MAX_DIAL_DURATION};
use tokio::net::TcpListener;

use crate::{BoxedStream, Dialer, Error, Result, network::ProxyRefusal};

const PROXY_VARIABLE: &str = "HOMESTATE_PROXY";

/// Connects over TCP, and to the cloud through the HTTP proxy in `HOMESTATE_PROXY` if that is set.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        let Some(url) = read_proxy_url() else {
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

    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn get_fast_open_dialer(&self) -> Option<&dyn crate::FastOpenDialer> {
        read_proxy_url().is_none().then_some(self)
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
impl crate::FastOpenDialer for TcpDialer {
    fn dial_with_data<'a>(
        &'a self,
        address: &'a str,
        data: &'a [u8],
    ) -> BoxFuture<'a, io::Result<(BoxedStream, Option<Duration>)>> {
        Box::pin(async move {
            let (stream, round_trip) = homestate_net::connect_fast_open(address, data).await?;
            Ok((Box::new(stream) as BoxedStream, round_trip))
        })
    }
}

fn read_proxy_url() -> Option<std::ffi::OsString> {
    std::env::var_os(PROXY_VARIABLE).filter(|url| !url.is_empty())
}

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

/// Accepts the connections of peers.
pub struct Listener(TcpListener);

impl Listener {
    pub async fn bind(address: &str) -> io::Result<Self> {
        TcpListener::bind(address).await.map(Self)
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    pub async fn accept(&self) -> io::Result<(BoxedStream, SocketAddr)> {
        let (stream, address) = self.0.accept().await?;
        stream.set_nodelay(true)?;
        Ok((Box::new(stream), address))
    }
}
