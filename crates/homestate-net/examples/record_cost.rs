//! Compares this crate's record layer with `tokio-rustls`: the CPU time of an exchange of frames through memory, for both
//! sides together, and the resident memory of an idle connection's two ends.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use homestate_net::{Acceptor, CertificateAuthority, Connector, Framed, Protocol, Result, build_https_config};
use rustix::time::{ClockId, clock_gettime};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, duplex};

const MAX_FRAME_BYTES: usize = 200_000;
const IDLE_CONNECTION_COUNT: usize = 2_000;

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

fn read_resident_kib() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next()?.parse().ok());
    Ok(value.expect("the status has RssAnon"))
}

/// Returns the idle connections, so that the next measurement cannot reuse their memory.
async fn measure_streams<S: AsyncRead + AsyncWrite + Unpin>(
    name: &str,
    connect: impl AsyncFn((DuplexStream, DuplexStream)) -> Result<[S; 2]>,
) -> Result<Vec<[Framed<S>; 2]>> {
    let exchange_frames = async |ends: &mut [Framed<S>; 2], frame: &Bytes| {
        for _ in 0..2 {
            let [sender, receiver] = ends;
            sender.queue_frame(frame)?;
            tokio::try_join!(sender.flush(), receiver.receive_frame())?;
            ends.reverse();
        }
        Ok::<_, homestate_net::Error>(())
    };
    let (start_kib, mut connections) = (read_resident_kib()?, Vec::with_capacity(IDLE_CONNECTION_COUNT));
    for _ in 0..IDLE_CONNECTION_COUNT {
        let mut ends = connect(duplex(256)).await?.map(|stream| Framed::new(stream, MAX_FRAME_BYTES));
        exchange_frames(&mut ends, &vec![7; 500].into()).await?;
        connections.push(ends);
    }
    print!("{name}: {:.1} KiB idle", (read_resident_kib()? - start_kib) / IDLE_CONNECTION_COUNT as f64);
    let mut ends = connect(duplex(1 << 20)).await?.map(|stream| Framed::new(stream, MAX_FRAME_BYTES));
    for (frame_bytes, exchange_count) in [(500, 100_000), (150_000, 2_000)] {
        let (frame, start_time) = (Bytes::from(vec![7; frame_bytes]), read_cpu_time());
        for _ in 0..exchange_count {
            exchange_frames(&mut ends, &frame).await?;
        }
        print!(", {:.1?} for {frame_bytes} bytes", (read_cpu_time() - start_time) / exchange_count);
    }
    println!();
    Ok(connections)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let authority = CertificateAuthority::generate()?;
    let node = authority.issue_node_credentials(1, &[])?;
    let (connector, acceptor) = (Connector::for_node(&node, Protocol::Proxy)?, Acceptor::for_node(&node)?);
    let connect_own = async |(client, server)| {
        let (client, server) = tokio::try_join!(connector.connect(client), acceptor.accept(server))?;
        Ok([client.stream, server.stream])
    };

    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.certificate_pem().as_bytes())?)?;
    let mut server = Arc::unwrap_or_clone(build_https_config(&node)?);
    let builder = ClientConfig::builder_with_provider(server.crypto_provider().clone());
    let mut client = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    (client.resumption, server.send_tls13_tickets) = (rustls::client::Resumption::disabled(), 0);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(client));
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(server));
    let connect_rustls = async |(client, server)| {
        let name = "node.homestate".try_into().expect("the name is valid");
        let (client, server) = tokio::try_join!(connector.connect(name, client), acceptor.accept(server))?;
        Ok([tokio_rustls::TlsStream::from(client), server.into()])
    };

    let mut connections = Vec::new();
    for _ in 0..3 {
        let own = measure_streams("own", connect_own).await?;
        connections.push((own, measure_streams("tokio-rustls", connect_rustls).await?));
    }
    Ok(())
}
