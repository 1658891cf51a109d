//! Devices that sync with each other over mutual TLS on loopback, with no cloud.

use std::{
    net::UdpSocket,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use homestate::{
    BoxedStream, Device, DeviceId, Dialer, DiscoveryOptions, Error, HouseholdId, Options, Principal, Role,
    action::MemoryGuard,
};
use homestate_core::wire::PROTOCOL_VERSION;
use homestate_net::{CertificateAuthority, Credentials, DeviceIdentity};
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
};

/// Only ends a test that would otherwise hang.
const TIMEOUT: Duration = Duration::from_secs(90);

struct Fixture {
    authority: CertificateAuthority,
    root: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self { authority: CertificateAuthority::generate().unwrap(), root: tempfile::tempdir().unwrap() }
    }

    fn issue_credentials(&self, household_suffix: u64, device: u64) -> Credentials {
        let principal = Principal { device: DeviceId(device), member: "gisela".to_owned(), role: Role::Owner };
        let identity = DeviceIdentity { household: HouseholdId { shard: 0, suffix: household_suffix }, principal };
        self.authority.issue_device_credentials(&identity, 1_800_000_000).unwrap()
    }

    fn create_device(&self, household_suffix: u64, device: u64) -> Device {
        let credentials = self.issue_credentials(household_suffix, device);
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        Device::create(self.root.path().join(device.to_string()), credentials, Vec::new(), options).unwrap()
    }
}

async fn wait_for_key(device: &Device, key: &str) {
    let mut subscription = device.subscribe(key).unwrap();
    while device.get(key).unwrap().item.is_absent() {
        tokio::time::timeout(TIMEOUT, subscription.receive_changes()).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_hub_relays_writes_and_keeps_concurrent_ones() {
    let fixture = Fixture::new();
    let [hub, laptop, phone] = [1, 2, 3].map(|device| fixture.create_device(1, device));
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().to_string();
    laptop.put("seat", "aisle").unwrap();
    phone.put("seat", "window").unwrap();
    assert_eq!(laptop.sync_peer(&address).await.unwrap().sent_writes, 1);
    let report = phone.sync_peer(&address).await.unwrap();
    assert_eq!((report.sent_writes, report.received_writes), (1, 1));
    assert!(phone.get("seat").unwrap().item.is_conflict());
    assert_eq!(phone.get_status().unwrap().unsynced_writes, 2);

    let _sessions = [laptop.follow_peer(&address), phone.follow_peer(&address)];
    phone.put("live", "1").unwrap();
    wait_for_key(&laptop, "live").await;
}

#[tokio::test]
async fn a_listener_refuses_other_households_and_malformed_input_and_keeps_serving() {
    let fixture = Fixture::new();
    let (hub, phone, neighbor) =
        (fixture.create_device(1, 1), fixture.create_device(1, 2), fixture.create_device(2, 3));
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().to_string();
    hub.put("private", "1").unwrap();
    assert!(matches!(neighbor.sync_peer(&address).await, Err(Error::Untrusted { .. })));
    assert!(neighbor.list("").unwrap().items.is_empty());
    TcpStream::connect(&address).await.unwrap().write_all(b"not a TLS record").await.unwrap();
    assert_eq!(phone.sync_peer(&address).await.unwrap().received_writes, 1);
}

#[tokio::test]
async fn a_peer_with_another_protocol_version_is_a_clear_refusal_that_changes_nothing() {
    let fixture = Fixture::new();
    let phone = fixture.create_device(1, 2);
    phone.put("seat", "aisle").unwrap();
    let expected = phone.list("").unwrap();
    for (version, expected_message) in [
        (
            PROTOCOL_VERSION - 1,
            "version 4 of the Sync protocol, and the remote endpoint version 3; upgrade the older one",
        ),
        (PROTOCOL_VERSION + 1, "no protocol version in common; upgrade the older one"),
    ] {
        let mut config = homestate_net::build_https_config(&fixture.issue_credentials(1, 1)).unwrap();
        Arc::make_mut(&mut config).alpn_protocols = vec![format!("homestate-sync/{}", version).into()];
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { tokio_rustls::TlsAcceptor::from(config).accept(listener.accept().await?.0).await };
        let error = tokio::join!(phone.sync_peer(&address), accept).0.unwrap_err();
        assert!(matches!(error, Error::Untrusted { .. }) && error.to_string().contains(expected_message), "{error}");
        assert_eq!(phone.list("").unwrap(), expected);
    }
}

#[tokio::test]
async fn devices_find_their_hub_by_mdns_on_loopback() {
    let fixture = Fixture::new();
    let (hub, phone) = (fixture.create_device(1, 1), fixture.create_device(1, 2));
    let port = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let options = DiscoveryOptions { is_loopback_only: true, port };
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let _discovery =
        [hub.discover_peers(Some(&listener), &options).unwrap(), phone.discover_peers(None, &options).unwrap()];
    hub.put("from/hub", "1").unwrap();
    phone.put("from/phone", "1").unwrap();
    wait_for_key(&phone, "from/hub").await;
    wait_for_key(&hub, "from/phone").await;
}

/// Serves each connection for an instant of simulated time, which is enough for a whole exchange.
struct DisconnectingHub {
    hub: Device,
    dial_count: AtomicUsize,
}

impl Dialer for DisconnectingHub {
    fn dial<'a>(&'a self, _: &'a str) -> BoxFuture<'a, std::io::Result<BoxedStream>> {
        let (hub, (device_end, hub_end)) = (self.hub.clone(), tokio::io::duplex(64 << 10));
        self.dial_count.fetch_add(1, Ordering::SeqCst);
        tokio::spawn(async move {
            tokio::time::timeout(Duration::from_millis(10), hub.serve_peer_stream(Box::new(hub_end))).await
        });
        Box::pin(async { Ok(Box::new(device_end) as BoxedStream) })
    }
}

#[tokio::test(start_paused = true)]
async fn connections_that_die_after_an_empty_exchange_are_retried_with_backoff() {
    let fixture = Fixture::new();
    let dialer = Arc::new(DisconnectingHub { hub: fixture.create_device(1, 1), dial_count: AtomicUsize::new(0) });
    let options = Options { guard: Arc::new(MemoryGuard::default()), dialer: dialer.clone(), ..Options::default() };
    let phone =
        Device::create(fixture.root.path().join("2"), fixture.issue_credentials(1, 2), Vec::new(), options).unwrap();
    dialer.hub.put("seat", "aisle").unwrap();
    let _session = phone.follow_peer("hub:1");
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert!(!phone.get("seat").unwrap().item.is_absent());
    let dial_count = dialer.dial_count.load(Ordering::SeqCst);
    assert!((10..=20).contains(&dial_count), "{dial_count}");
    assert!(phone.get_sync_state().get_last_error().unwrap().contains("hub:1"));
}

#[tokio::test]
async fn one_sync_succeeds_whichever_page_is_damaged() {
    const PAGE_BYTES: usize = 4096;
    let fixture = Fixture::new();
    let hub = fixture.create_device(1, 1);
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().to_string();
    hub.put("seat", "aisle").unwrap();
    let phone = fixture.create_device(1, 2);
    phone.put("seat", "window").unwrap();
    phone.sync_peer(&address).await.unwrap();
    phone.close().await;

    let original = fixture.root.path().join("2");
    let database = std::fs::read(original.join("store.sqlite")).unwrap();
    for start in (0..database.len()).step_by(PAGE_BYTES) {
        let directory = tempfile::tempdir().unwrap();
        for entry in std::fs::read_dir(&original).unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let mut damaged = database.clone();
        damaged[start + PAGE_BYTES - 16..start + PAGE_BYTES].fill(0x55);
        std::fs::write(directory.path().join("store.sqlite"), damaged).unwrap();
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let phone = Device::open(directory.path(), options).unwrap();
        let outcome = phone.sync_peer_for(&address, TIMEOUT).await;
        assert!(outcome.as_ref().is_ok_and(|outcome| outcome.is_complete()), "offset {start}: {outcome:?}");
    }
}
