//! Opens TCP connections. Each step has its own timeout.

use std::{error::Error, io, net::SocketAddr, time::Duration};

use http::{Uri, uri::Authority};
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tower::{ServiceExt, service_fn};

/// A resolver whose first name server is down answers after 5 s, or after 10 s with two.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(15);
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const TUNNEL_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that [`connect_tcp`] and [`crate::HttpProxy::connect`] take.
pub const MAX_DIAL_DURATION: Duration = RESOLVE_TIMEOUT.saturating_add(CONNECT_TIMEOUT).saturating_add(TUNNEL_TIMEOUT);
/// RFC 8305, section 5.
pub(crate) const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const KEEPALIVE_IDLE: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ADDRESS_BYTES: usize = 270;

/// Checks that `address` is `host:port`, and returns the host.
pub fn parse_host(address: &str) -> io::Result<&str> {
    let is_authority = |host: &str| {
        let has_one_port = host.starts_with('[') || !host.contains(':');
        !host.is_empty() && !host.contains('@') && has_one_port && address.parse::<Authority>().is_ok()
    };
    match address.rsplit_once(':') {
        Some((host, port))
            if address.len() <= MAX_ADDRESS_BYTES
                && port.parse::<u16>().is_ok_and(|port| port > 0)
                && (address.parse::<SocketAddr>().is_ok() || is_authority(host)) =>
        {
            Ok(host)
        }
        _ => Err(io::Error::new(io::ErrorKind::InvalidInput, format!("address {address:?} is not HOST:PORT"))),
    }
}

/// Opens a TCP connection with Nagle's algorithm disabled, racing a name's addresses as in RFC 8305.
pub async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    connect_with_resolver(address, |name| async move { Ok(tokio::net::lookup_host((name, 0)).await?.collect()) }).await
}

/// Returns at least one address.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    parse_host(address)?;
    let resolved =
        Vec::from_iter(run_step("the name lookup", RESOLVE_TIMEOUT, tokio::net::lookup_host(address)).await?);
    let error = || io::Error::new(io::ErrorKind::NotFound, format!("the name in {address:?} has no address"));
    if resolved.is_empty() { Err(error()) } else { Ok(resolved) }
}

pub(crate) async fn connect_with_resolver<F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static>(
    address: &str,
    resolve: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) -> io::Result<TcpStream> {
    // A URI cannot hold the scope of a link-local address.
    let stream = if let Ok(literal) = address.parse::<SocketAddr>() {
        run_step("connecting", CONNECT_TIMEOUT, TcpStream::connect(literal)).await?
    } else {
        let resolver = service_fn(move |name: Name| {
            let lookup = run_step("the name lookup", RESOLVE_TIMEOUT, resolve(name.to_string()));
            async { lookup.await.map(Vec::into_iter) }
        });
        let mut connector = HttpConnector::new_with_resolver(resolver);
        connector.set_connection_attempt_delay(Some(CONNECTION_ATTEMPT_DELAY));
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.oneshot(build_uri(address)?).await.map_err(|error| flatten_error(&error))?.into_inner()
    };
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Makes the kernel notice within about 21 s that the other machine is gone. It costs 480 packets an hour while idle.
pub fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL).with_retries(3);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)
}

pub(crate) async fn run_step<T>(
    name: &str,
    timeout: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let build_error = |_| io::Error::new(io::ErrorKind::TimedOut, format!("{name} timed out after {timeout:?}"));
    tokio::time::timeout(timeout, step).await.map_err(build_error)?
}

fn build_uri(address: &str) -> io::Result<Uri> {
    parse_host(address)?;
    format!("http://{address}").parse().map_err(io::Error::other)
}

/// The connectors' messages omit their sources.
pub(crate) fn flatten_error(error: &(dyn Error + 'static)) -> io::Error {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    io::Error::other(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};
    use tokio::net::TcpListener;

    use super::*;
    use crate::HttpProxy;

    /// Linux drops the SYNs for a listener whose accept queue is full.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn second_address_of_a_name_connects_when_the_first_drops_packets() {
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let working_address = working.local_addr().unwrap();
        let silent_address = SocketAddr::from(([127, 0, 0, 2], working_address.port()));
        let silent = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        silent.bind(&silent_address.into()).unwrap();
        silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent_address).await.unwrap();

        let address = format!("cloud.test:{}", working_address.port());
        let stream = connect_with_resolver(&address, move |_| async move { Ok(vec![silent_address, working_address]) });
        assert_eq!(stream.await.unwrap().peer_addr().unwrap(), working_address);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_lookup_leaves_the_connection_its_own_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let resolve = move |_| async move {
            tokio::time::sleep(CONNECT_TIMEOUT + Duration::from_secs(1)).await;
            tokio::time::resume();
            Ok(vec![address])
        };
        connect_with_resolver(&format!("cloud.test:{}", address.port()), resolve).await.unwrap();
    }

    #[test]
    fn addresses_and_proxies_are_validated() {
        assert_eq!(["a.test:443", "[::1]:1"].map(|address| parse_host(address).unwrap()), ["a.test", "[::1]"]);
        for address in ["", "a.test", ":1", "a.test:0", "a.test:70000", "::1:1", "u@a.test:1", "a b:1", "http://a:1"] {
            assert!(parse_host(address).is_err(), "{address}");
        }
        assert_eq!("proxy.test".parse::<HttpProxy>().unwrap(), "http://proxy.test:80".parse().unwrap());
        for url in ["socks5://user:secret@proxy.test:1", "http://user:secret@proxy.test:port", "http://"] {
            assert!(!url.parse::<HttpProxy>().unwrap_err().to_string().contains("secret"));
        }
    }
}
