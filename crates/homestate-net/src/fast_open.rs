//! TCP Fast Open (RFC 7413): the first bytes travel in the SYN, if the kernel has a cookie from that address.
//!
//! They may be delivered twice, so they are only ever a TLS `ClientHello`. Without a cookie, or if the server ignores the
//! data, the kernel sends them after the TCP handshake.

use std::{io, net::SocketAddr, time::Duration};

use socket2::{Domain, Socket, Type};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::Instant};

use crate::dial::{CONNECT_TIMEOUT, CONNECTION_ATTEMPT_DELAY, connect_with_resolver, resolve_address, run_step};

/// A longer TCP handshake may include a retransmission (RFC 6298, section 2.1).
const INITIAL_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);

/// Opens a connection as [`crate::connect_tcp`] does, and writes `data` to it. Also returns the round trip if the SYN has
/// carried data, because the answer then takes none of its own.
pub async fn connect_fast_open(address: &str, data: &[u8]) -> io::Result<(TcpStream, Option<Duration>)> {
    connect_addresses(address, resolve_address(address).await?, data).await
}

/// Only the first of `resolved` gets a SYN with data.
async fn connect_addresses(
    address: &str,
    mut resolved: Vec<SocketAddr>,
    data: &[u8],
) -> io::Result<(TcpStream, Option<Duration>)> {
    let first = resolved.remove(0);
    let mut fast_open = std::pin::pin!(run_step("connecting", CONNECT_TIMEOUT, send_syn_data(first, data)));
    if resolved.is_empty() {
        return fast_open.await;
    }
    // RFC 8305, section 4: the other address family is next.
    resolved.sort_by_key(|other| other.is_ipv6() == first.is_ipv6());
    let connect_others = async {
        let mut stream = connect_with_resolver(address, move |_| std::future::ready(Ok(resolved.clone()))).await?;
        stream.write_all(data).await.map(|()| (stream, None))
    };
    let mut connect_others = std::pin::pin!(connect_others);
    match tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, &mut fast_open).await {
        Ok(Ok(connected)) => Ok(connected),
        Ok(Err(_)) => connect_others.await,
        Err(_) => tokio::select! {
            result = &mut fast_open => if result.is_ok() { result } else { connect_others.await },
            result = &mut connect_others => if result.is_ok() { result } else { fast_open.await },
        },
    }
}

async fn send_syn_data(address: SocketAddr, data: &[u8]) -> io::Result<(TcpStream, Option<Duration>)> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    let start = Instant::now();
    let (mut stream, sent_bytes) =
        match socket.send_to_with_flags(data, &address.into(), libc::MSG_FASTOPEN | libc::MSG_NOSIGNAL) {
            Ok(sent_bytes) => (wait_until_established(socket).await?, sent_bytes),
            // The SYN asks for a cookie.
            Err(error) if error.raw_os_error() == Some(libc::EINPROGRESS) => (wait_until_established(socket).await?, 0),
            // `net.ipv4.tcp_fastopen` or a sandbox has disabled it. An ordinary connection reports any other cause again.
            Err(_) => (TcpStream::connect(address).await?, 0),
        };
    let round_trip = Some(start.elapsed()).filter(|time| sent_bytes > 0 && *time < INITIAL_RETRANSMISSION_TIMEOUT);
    stream.set_nodelay(true)?;
    stream.write_all(&data[sent_bytes..]).await?;
    Ok((stream, round_trip))
}

async fn wait_until_established(socket: Socket) -> io::Result<TcpStream> {
    let stream = TcpStream::from_std(socket.into())?;
    stream.writable().await?;
    stream.take_error()?.map_or(Ok(stream), Err)
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;

    async fn read_connection(listener: &TcpListener) -> Vec<u8> {
        let mut received = Vec::new();
        listener.accept().await.unwrap().0.read_to_end(&mut received).await.unwrap();
        received
    }

    #[tokio::test]
    async fn data_arrives_once_and_a_refusal_is_reported_by_the_dial() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, data) = (listener.local_addr().unwrap().to_string(), vec![7; 3000]);
        for _ in 0..2 {
            drop(connect_fast_open(&address, &data).await.unwrap());
            assert_eq!(read_connection(&listener).await, data);
        }
        drop(listener);
        assert_eq!(connect_fast_open(&address, &data).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    /// Linux drops the SYNs for a listener whose accept queue is full.
    #[tokio::test]
    async fn second_address_gets_the_data_when_the_first_refuses_or_drops_packets() {
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let working_address = working.local_addr().unwrap();
        let failing_address = SocketAddr::from(([127, 0, 0, 2], working_address.port()));
        let failing = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        failing.bind(&failing_address.into()).unwrap();
        let (name, mut queued) = (format!("cloud.test:{}", working_address.port()), Vec::new());
        for _ in 0..2 {
            drop(connect_addresses(&name, vec![failing_address, working_address], b"hello").await.unwrap());
            assert_eq!(read_connection(&working).await, b"hello");
            if queued.is_empty() {
                failing.listen(0).unwrap();
                queued.push(TcpStream::connect(failing_address).await.unwrap());
            }
        }
    }
}
