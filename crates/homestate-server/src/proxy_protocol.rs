//! The PROXY protocol, versions 1 and 2, by which a load balancer passes on its client's address.
//!
//! The specification forbids guessing whether a connection has the header. So a node has separate ports that require
//! it and accept only `trusted_proxies`, and its other ports never parse one.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use ipnet::IpNet;
use ppp::{v1, v2};
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::listener::accept_connection;

/// From the device port and from the HTTP port to its counterpart with the protocol.
pub(crate) const PROXY_PORT_OFFSET: u16 = 3;
/// The specification asks for at least 3 s.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// The length of `PROXY UNKNOWN\r\n`. No header of either version is shorter.
const MIN_HEADER_BYTES: usize = 15;
const MAX_TEXT_HEADER_BYTES: usize = 107;
/// The signature, the command, the address family and the length of the rest.
const BINARY_PREFIX_BYTES: usize = 16;
const LOCAL_COMMAND: u8 = 0x20;

/// An IP address, or a network such as `10.0.0.0/24`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TrustedProxy(IpNet);

impl std::str::FromStr for TrustedProxy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse().or_else(|_| text.parse::<IpAddr>().map(|address| IpNet::from(address.to_canonical()))) {
            Ok(network) if network.prefix_len() > 0 => Ok(Self(network)),
            Ok(_) => Err(format!("{text} would let any client forge its address; name the load balancers' network")),
            Err(_) => Err(format!("{text:?} is neither an IP address nor a network such as 10.0.0.0/24")),
        }
    }
}

impl TryFrom<String> for TrustedProxy {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TrustedProxy> for String {
    fn from(proxy: TrustedProxy) -> Self {
        proxy.0.to_string()
    }
}

/// The ports of one service.
pub(crate) struct ClientListener {
    pub direct: TcpListener,
    pub proxied: Option<TcpListener>,
    pub trusted_proxies: Vec<TrustedProxy>,
}

/// A connection from which nothing has been read.
pub(crate) struct Incoming {
    stream: TcpStream,
    peer: SocketAddr,
    has_header: bool,
}

impl ClientListener {
    pub async fn accept_client(&self) -> Incoming {
        let Some(proxied) = &self.proxied else { return accept_incoming(&self.direct, false).await };
        loop {
            let incoming = tokio::select! {
                incoming = accept_incoming(&self.direct, false) => return incoming,
                incoming = accept_incoming(proxied, true) => incoming,
            };
            let peer = incoming.peer;
            if self.trusted_proxies.iter().any(|proxy| proxy.0.contains(&peer.ip())) {
                return incoming;
            }
            static FIRST_REFUSAL: std::sync::Once = std::sync::Once::new();
            FIRST_REFUSAL.call_once(|| tracing::warn!(%peer, "closing connections from outside trusted_proxies"));
        }
    }
}

async fn accept_incoming(listener: &TcpListener, has_header: bool) -> Incoming {
    let (stream, peer) = accept_connection(listener).await;
    // An IPv6 listener reports an IPv4 peer as a mapped address.
    Incoming { stream, peer: SocketAddr::new(peer.ip().to_canonical(), peer.port()), has_header }
}

impl Incoming {
    /// Returns the stream after its header, with the client's address, or `None` without a valid header.
    pub async fn identify_client(self) -> Option<(TcpStream, SocketAddr)> {
        let Self { mut stream, peer, has_header } = self;
        if !has_header {
            return Some((stream, peer));
        }
        let header = timeout(HEADER_TIMEOUT, Box::pin(read_header(&mut stream))).await;
        match header.map_err(io::Error::from).flatten().and_then(parse_source) {
            Ok(source) => Some((stream, source.unwrap_or(peer))),
            Err(error) => {
                tracing::debug!(%peer, %error, "closing a connection without a valid PROXY header");
                None
            }
        }
    }
}

/// Consumes no byte after the header, because the TLS handshake reads from the socket itself.
async fn read_header(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    append_bytes(stream, &mut header, MIN_HEADER_BYTES).await?;
    if header.starts_with(v2::PROTOCOL_PREFIX) {
        header.push(stream.read_u8().await?);
        let length = u16::from_be_bytes([header[BINARY_PREFIX_BYTES - 2], header[BINARY_PREFIX_BYTES - 1]]);
        append_bytes(stream, &mut header, length.into()).await?;
    }
    while header.starts_with(b"PROXY ") && !header.contains(&b'\n') && header.len() < MAX_TEXT_HEADER_BYTES {
        let mut buffer = vec![0; MAX_TEXT_HEADER_BYTES - header.len()];
        // At the end of the stream, reading one byte fails.
        let available_count = stream.peek(&mut buffer).await?.max(1);
        let line_end = buffer[..available_count].iter().position(|byte| *byte == b'\n');
        append_bytes(stream, &mut header, line_end.map_or(available_count, |index| index + 1)).await?;
    }
    Ok(header)
}

async fn append_bytes(stream: &mut TcpStream, header: &mut Vec<u8>, byte_count: usize) -> io::Result<()> {
    let start = header.len();
    header.resize(start + byte_count, 0);
    stream.read_exact(&mut header[start..]).await.map(drop)
}

/// Returns `None` if the connection's own address applies.
///
/// `ppp` 2.3 differs from the specification in four cases, which precede its calls: it checks the address family of
/// `LOCAL` and the text after `UNKNOWN`, and it accepts a line end without CR and a port with a sign.
fn parse_source(header: Vec<u8>) -> io::Result<Option<SocketAddr>> {
    if let Some(fields) = header.strip_prefix(v2::PROTOCOL_PREFIX) {
        if fields[0] == LOCAL_COMMAND {
            return Ok(None);
        }
        let header = v2::Header::try_from(&header[..]).map_err(io::Error::other)?;
        return Ok(match (header.protocol, header.addresses) {
            (v2::Protocol::Stream, v2::Addresses::IPv4(pair)) => Some((pair.source_address, pair.source_port).into()),
            (v2::Protocol::Stream, v2::Addresses::IPv6(pair)) => Some((pair.source_address, pair.source_port).into()),
            _ => None,
        });
    }
    let line = header.strip_suffix(b"\r\n").ok_or_else(|| io::Error::other("no signature, or no CRLF"))?;
    if line.starts_with(b"PROXY UNKNOWN ") {
        return Ok(None);
    }
    if line.contains(&b'+') {
        return Err(io::Error::other("a port has a sign"));
    }
    Ok(match v1::Header::try_from(&header[..]).map_err(io::Error::other)?.addresses {
        v1::Addresses::Tcp4(pair) => Some((pair.source_address, pair.source_port).into()),
        v1::Addresses::Tcp6(pair) => Some((pair.source_address, pair.source_port).into()),
        v1::Addresses::Unknown => None,
    })
}

/// The cases follow sections 2.1 and 2.2 of HAProxy's `proxy-protocol.txt`.
#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    const PAYLOAD: &[u8] = b"GET / HTTP/1.1\r\n\r\n";
    const OWN_ADDRESS: Option<&str> = Some("own");
    const IPV4_ADDRESSES: [u8; 12] = [192, 0, 2, 1, 192, 0, 2, 2, 0x12, 0x34, 1, 187];

    /// Sends `header` and [`PAYLOAD`], whole and then byte by byte, and compares the client's address.
    async fn check_header(header: &[u8], expected: Option<&str>) {
        for chunk_bytes in [usize::MAX, 1] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (own_address, bytes) = (client.local_addr().unwrap(), [header, PAYLOAD].concat());
            client.set_nodelay(true).unwrap();
            tokio::spawn(async move {
                for chunk in bytes.chunks(chunk_bytes) {
                    client.write_all(chunk).await?;
                    tokio::task::yield_now().await;
                }
                io::Result::Ok(())
            });
            let mut actual = None;
            if let Some((mut stream, address)) = accept_incoming(&listener, true).await.identify_client().await {
                let mut rest = Vec::new();
                stream.read_to_end(&mut rest).await.unwrap();
                assert_eq!(rest, PAYLOAD);
                actual = Some(if address == own_address { "own".to_owned() } else { address.to_string() });
            }
            assert_eq!(actual.as_deref(), expected, "{}", header.escape_ascii());
        }
    }

    #[tokio::test]
    async fn text_headers_follow_the_specification() {
        let address = ["ffff"; 8].join(":");
        let longest = format!("PROXY UNKNOWN {address} {address} 65535 65535\r\n");
        assert_eq!(longest.len(), MAX_TEXT_HEADER_BYTES);
        for (header, expected) in [
            ("PROXY TCP4 192.0.2.1 192.0.2.2 56324 443\r\n", Some("192.0.2.1:56324")),
            ("PROXY TCP6 2001:DB8::1 ::2 0 65535\r\n", Some("[2001:db8::1]:0")),
            ("PROXY UNKNOWN\r\n", OWN_ADDRESS),
            ("PROXY UNKNOWN a b c d e f g +\r\n", OWN_ADDRESS),
            (&longest, OWN_ADDRESS),
            (&longest.replace("\r", "5\r"), None),
            ("", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 1 2 \n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r", None),
            ("PROXY TCP4 192.0.2.1  192.0.2.2 1 2\r\n", None),
            ("PROXY TCP4 192.0.2.01 192.0.2.2 1 2\r\n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 01 2\r\n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 +1 2\r\n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 65536 2\r\n", None),
            ("PROXY TCP4 192.0.2.1 192.0.2.2 1 2 3\r\n", None),
            ("PROXY TCP4 2001:db8::1 2001:db8::2 1 2\r\n", None),
            ("PROXY UDP4 192.0.2.1 192.0.2.2 1 2\r\n", None),
        ] {
            check_header(header.as_bytes(), expected).await;
        }
    }

    #[tokio::test]
    async fn binary_headers_follow_the_specification() {
        let with_padding = [&IPV4_ADDRESSES[..], &[4, 4, 0], &[0; 1024]].concat();
        let ipv6_addresses = [&[0x20, 1, 0x0d, 0xb8][..], &[0; 11], &[1], &[0; 16], &[0, 7, 1, 187]].concat();
        for (command, family, body, expected) in [
            (0x21, 0x11, &IPV4_ADDRESSES[..], Some("192.0.2.1:4660")),
            (0x21, 0x11, &with_padding, Some("192.0.2.1:4660")),
            (0x21, 0x21, &ipv6_addresses, Some("[2001:db8::1]:7")),
            (0x21, 0x00, &IPV4_ADDRESSES, OWN_ADDRESS),
            (0x21, 0x12, &IPV4_ADDRESSES, OWN_ADDRESS),
            (0x21, 0x31, &[0; 216], OWN_ADDRESS),
            (0x20, 0x00, &[], OWN_ADDRESS),
            (0x20, 0x11, &[], OWN_ADDRESS),
            (0x20, 0x11, &IPV4_ADDRESSES, OWN_ADDRESS),
            (0x21, 0x11, &IPV4_ADDRESSES[..11], None),
            (0x22, 0x11, &IPV4_ADDRESSES, None),
            (0x11, 0x11, &IPV4_ADDRESSES, None),
            (0x21, 0x41, &IPV4_ADDRESSES, None),
            (0x21, 0x13, &IPV4_ADDRESSES, None),
        ] {
            let length = (body.len() as u16).to_be_bytes();
            check_header(&[b"\r\n\r\n\0\r\nQUIT\n", &[command, family][..], &length, body].concat(), expected).await;
        }
    }

    #[test]
    fn a_trusted_proxy_is_an_address_or_a_proper_network() {
        for text in ["10.0.0.1", "10.0.0.0/8", "2001:db8::/32"] {
            text.parse::<TrustedProxy>().unwrap();
        }
        for text in ["0.0.0.0/0", "::/0", "", "balancer.example.com", "10.0.0.0/33"] {
            text.parse::<TrustedProxy>().unwrap_err();
        }
    }
}
