//! Only lower bounds on time are asserted, so a slow machine cannot fail these tests.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;
use crate::fleet::random::derive_rng;

async fn connect_link(profile: LinkProfile) -> (Arc<Link>, DuplexStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = Link::new(derive_rng(1, "test", 0));
    link.set_profile(profile);
    link.set_state(LinkState::Up);
    let device = link.connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
    (link, device, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn upload_takes_the_handshake_the_transfer_time_and_the_loss_stalls() {
    let start = Instant::now();
    let profile = LinkProfile { round_trip_ms: 20.0, download_mbit_s: 1.0, upload_mbit_s: 16.0, loss_share: 0.05 };
    let (link, mut device, mut server) = connect_link(profile).await;
    let sent: Vec<u8> = (0..200_000u32).map(|index| (index % 251) as u8).collect();
    let mut received = vec![0; sent.len()];
    tokio::try_join!(device.write_all(&sent), server.read_exact(&mut received)).unwrap();
    let stall_count = link.get_loss_stalls().len() as u64;
    assert!(received == sent && stall_count > 0);
    assert!(start.elapsed() >= Duration::from_millis(20 + 100 + 10 + 20 * stall_count));
    assert_eq!(link.get_byte_counts(), [200_000, 0]);
}

#[tokio::test]
async fn a_down_link_closes_connections_and_refuses_new_ones() {
    let (link, mut device, server) = connect_link(LinkProfile::default()).await;
    link.set_state(LinkState::Down);
    assert_eq!(device.read(&mut [0]).await.unwrap(), 0);
    let error = link.connect(&server.local_addr().unwrap().to_string()).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::NetworkUnreachable);
}

#[tokio::test]
async fn a_silent_link_drops_bytes_without_closing() {
    let (link, mut device, mut server) = connect_link(LinkProfile::default()).await;
    link.set_state(LinkState::Silent);
    device.write_all(b"request").await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(50), server.read(&mut [0])).await.is_err());
}

#[tokio::test]
async fn a_closed_connection_leaves_the_bottlenecks_queue_on_the_link() {
    let profile = LinkProfile { round_trip_ms: 20.0, download_mbit_s: 0.1, upload_mbit_s: 16.0, loss_share: 0.0 };
    let (link, mut device, mut server) = connect_link(profile).await;
    let start = Instant::now();
    server.write_all(&[0; 16 * PACKET_BYTES]).await.unwrap();
    device.read_exact(&mut [0]).await.unwrap();
    drop(device);
    // The emulator resets its socket once it has freed the link.
    let _ = server.read(&mut [0]).await;
    let queue_duration =
        Duration::from_secs_f64(profile.get_transfer_s(Direction::Download, 4.0 * PACKET_BYTES as f64));
    assert!(link.channel.lock().busy_until[Direction::Download as usize] >= start + queue_duration);
}
