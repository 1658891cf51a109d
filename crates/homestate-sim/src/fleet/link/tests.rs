//! Only lower bounds on time are asserted, so a slow machine cannot fail these tests.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::*;
use crate::fleet::{
    random::derive_rng,
    schedule::{Timeline, read_unix_time_s},
    workload::{Workload, tests::STORM},
};

async fn connect_link(profile: LinkProfile) -> (Arc<Link>, DuplexStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = Link::new(derive_rng(1, "test", 0));
    link.set_profile(profile);
    link.set_state(LinkState::Up);
    let device = link.connect(&[listener.local_addr().unwrap().to_string()], |_| ServerPath::default()).await.unwrap();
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
    let error = link.connect(&[server.local_addr().unwrap().to_string()], |_| ServerPath::default()).await.unwrap_err();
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

#[test]
fn a_server_fault_delays_only_its_own_direction_server_and_interval() {
    let faults = [
        "kind = 'slow_server'\ndelay_ms = 500",
        "kind = 'lossy_server'\nloss_share = 1.0",
        "kind = 'cut_server'\ndirection = 'outbound'",
        "kind = 'cut_server'\ndirection = 'inbound'",
        "kind = 'cut_server'\ndirection = 'inbound'\nlinks = 'servers'",
    ];
    for (fault, expected_ms) in faults.into_iter().zip([[0, 500], [0, 200], [0, 3000], [3000, 0], [0, 0]]) {
        let table = format!("[[faults]]\nat_s = 1\nduration_s = 4\nservers = [1]\n{fault}");
        let workload = Workload::parse(&format!("{STORM}\n{table}")).unwrap();
        let timeline = Timeline::start_at(read_unix_time_s() + 3600.0);
        let get_delays_ms = |server_index, time_s| {
            let (path, arrival) = (ServerPath::new(&workload, &timeline, server_index), timeline.get_instant(time_s));
            [Direction::Upload, Direction::Download].map(|direction| {
                (path.delay_arrival(direction, 1, arrival, &mut derive_rng(1, "test", 0)) - arrival)
                    .as_secs_f64()
                    .mul_add(1e3, 0.5) as u64
            })
        };
        assert_eq!(
            [get_delays_ms(1, 2.0), get_delays_ms(0, 2.0), get_delays_ms(1, 5.0)],
            [expected_ms, [0; 2], [0; 2]]
        );
    }
}
