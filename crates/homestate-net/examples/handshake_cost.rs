//! Prints the CPU time, kernel included, that each side spends on a connection over loopback TCP.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use homestate_core::{DeviceId, HouseholdId, Principal, Role};
use homestate_net::{Acceptor, CertificateAuthority, Connector, DeviceIdentity, Framed, Protocol, Result};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::{TcpListener, TcpStream};

const CONNECTION_COUNT: u32 = 2000;
const NOW_S: i64 = 1_800_000_000;
const MAX_FRAME_BYTES: usize = 200_000;

/// Runs `connect` for each connection on this thread, and returns the thread's CPU time for one.
fn measure_connections(mut connect: impl AsyncFnMut() -> Result<()>) -> Result<Duration> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (runtime, start) = (tokio::runtime::Builder::new_current_thread().enable_io().build()?, get_cpu_time());
    (0..CONNECTION_COUNT).try_for_each(|_| runtime.block_on(connect()))?;
    Ok((get_cpu_time() - start) / CONNECTION_COUNT)
}

/// The device sends one frame of `frame_bytes`, and receives four.
fn measure_exchange(connector: &Connector, acceptor: &Acceptor, frame_bytes: usize) -> Result<(Duration, Duration)> {
    let (listener, frame) = (std::net::TcpListener::bind("127.0.0.1:0")?, Bytes::from(vec![7; frame_bytes]));
    listener.set_nonblocking(true)?;
    let (address, mut registered_listener) = (listener.local_addr()?, None);
    let serve_device = async || {
        if registered_listener.is_none() {
            registered_listener = Some(TcpListener::from_std(listener.try_clone()?)?);
        }
        let stream = registered_listener.as_ref().expect("it is set above").accept().await?.0;
        stream.set_nodelay(true)?;
        let mut framed = Framed::new(acceptor.accept(stream).await?.stream, MAX_FRAME_BYTES);
        framed.receive_frame().await?;
        (0..4).try_for_each(|_| framed.queue_frame(&frame))?;
        framed.flush().await
    };
    let connect_device = async || {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut framed = Framed::new(connector.connect(stream).await?.stream, MAX_FRAME_BYTES);
        framed.queue_frame(&frame)?;
        framed.flush().await?;
        for _ in 0..4 {
            framed.receive_frame().await?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let node = scope.spawn(|| measure_connections(serve_device));
        let device_time = measure_connections(connect_device)?;
        Ok((node.join().expect("the node's thread panicked")?, device_time))
    })
}

fn main() -> Result<()> {
    let authority = CertificateAuthority::generate()?;
    let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
    let identity = DeviceIdentity { household: HouseholdId::default(), principal };
    let connector = Connector::for_node(&authority.issue_device_credentials(&identity, NOW_S)?, Protocol::Sync)?;
    let acceptor = Acceptor::for_node_with_clock(&authority.issue_node_credentials(1, &[])?, Arc::new(|| Some(NOW_S)))?;
    let acceptor = acceptor.with_resumption(authority.device_issuer());
    let resuming_connector = connector.clone().with_resumption();
    for (name, connector, frame_bytes) in [
        ("full handshake", &connector, 10),
        ("resumed handshake", &resuming_connector, 10),
        ("full handshake, 150 KB up and 600 KB down", &connector, 150_000),
    ] {
        let (node_time, device_time) = measure_exchange(connector, &acceptor, frame_bytes)?;
        println!("{name}: node {node_time:.0?}, device {device_time:.0?}");
    }
    Ok(())
}
