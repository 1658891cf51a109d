//! The device library against a real cluster, over a network that the test can break.

mod contracts;
mod send_deadlines;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use homestate::{
    BoxedStream, CloseReason, ConnectionPhase, Device, DeviceId, Dialer, Error, HouseholdId, Options, Role, TcpDialer,
    Write,
    action::{Action, ActionState, MemoryGuard},
};
use homestate_net::{ClientHello, Priority};
use homestate_server::test_controls::TestControls;
use rand::RngCore;
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    sync::{mpsc, oneshot},
};

use crate::fixture::{Cluster, wait_until};

#[derive(Default)]
struct Faults {
    is_refusing: AtomicBool,
    /// A connection that has lost bytes delivers none after them, as with TCP.
    is_dropping_downloads: AtomicBool,
    /// If not 0, each connection ends after this many downloaded bytes.
    download_limit_bytes: AtomicU64,
    /// If present, each downloaded buffer waits for an approval. Dropping that ends the connection.
    download_approvals: std::sync::Mutex<Option<mpsc::UnboundedSender<oneshot::Sender<()>>>>,
    /// If present, it gets the address and the stream of each dial, and no node does.
    stalled_dials: std::sync::Mutex<Option<mpsc::UnboundedSender<(String, DuplexStream)>>>,
    dial_count: AtomicU64,
    download_bytes: AtomicU64,
}

struct FaultyDialer(Arc<Faults>);

impl Dialer for FaultyDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        Box::pin(async move {
            let faults = self.0.clone();
            faults.dial_count.fetch_add(1, SeqCst);
            if faults.is_refusing.load(SeqCst) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            if let Some(dials) = &*faults.stalled_dials.lock().unwrap() {
                let (device_stream, node_stream) = tokio::io::duplex(16 << 10);
                let _ = dials.send((address.to_owned(), node_stream));
                return Ok(Box::new(device_stream) as BoxedStream);
            }
            let (node_reader, mut node_writer) = tokio::io::split(TcpDialer.dial(address).await?);
            let (device_stream, relay_stream) = tokio::io::duplex(16 << 10);
            let (mut device_reader, device_writer) = tokio::io::split(relay_stream);
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy(&mut device_reader, &mut node_writer) => {}
                    _ = relay_download(&faults, node_reader, device_writer) => {}
                }
            });
            Ok(Box::new(device_stream) as BoxedStream)
        })
    }
}

async fn relay_download(
    faults: &Faults,
    mut node: impl AsyncRead + Unpin,
    mut device: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (mut buffer, mut total_bytes) = (vec![0; 16 << 10], 0);
    while !(1..=total_bytes).contains(&faults.download_limit_bytes.load(SeqCst)) {
        let byte_count = node.read(&mut buffer).await?;
        if faults.is_dropping_downloads.load(SeqCst) {
            return std::future::pending().await;
        }
        if byte_count == 0 {
            break;
        }
        let approvals = faults.download_approvals.lock().unwrap().clone();
        if let Some(approvals) = approvals {
            let (approval, receiver) = oneshot::channel();
            drop(approvals.send(approval));
            receiver.await.map_err(io::Error::other)?;
        }
        device.write_all(&buffer[..byte_count]).await?;
        total_bytes += byte_count as u64;
        faults.download_bytes.fetch_add(byte_count as u64, SeqCst);
    }
    Ok(())
}

struct Household {
    cluster: Cluster,
    id: HouseholdId,
    root: TempDir,
}

fn build_options(faults: &Arc<Faults>) -> Options {
    let (dialer, guard) = (Arc::new(FaultyDialer(faults.clone())), Arc::new(MemoryGuard::default()));
    Options { dialer, guard, request_timeout: Duration::from_secs(90), ..Options::default() }
}

impl Household {
    async fn create() -> Self {
        let cluster = Cluster::start().await;
        Self { id: cluster.create_household().await, cluster, root: tempfile::tempdir().unwrap() }
    }

    async fn join(&self, name: &str) -> (Device, Arc<Faults>) {
        let (invite, faults) =
            (self.cluster.admin.create_invite(self.id, "gisela", Role::Owner).await.unwrap(), Arc::default());
        (Device::join(self.root.path().join(name), name, &invite, build_options(&faults)).await.unwrap(), faults)
    }

    /// Creates a device that knows only `address`, with a certificate that is `age_days` old.
    fn provision(&self, address: &str, age_days: i64) -> Device {
        let credentials = self.cluster.issue_credentials(self.id, DeviceId(7), age_days);
        let options = build_options(&Arc::default());
        Device::create(self.root.path().join("provisioned"), credentials, vec![address.to_owned()], options).unwrap()
    }
}

fn has_key(device: &Device, key: &str) -> bool {
    !device.get(key).unwrap().item.is_absent()
}

/// Saves `item_count` incompressible values of 10 kB.
fn save_random_items(device: &Device, item_count: usize) {
    for index in 0..item_count / 10 {
        let build_write = |offset| {
            let mut value = vec![0; 10_000];
            rand::rng().fill_bytes(&mut value);
            Write::put(format!("bulk/{index}/{offset}"), value)
        };
        device.save_transaction(&(0..10).map(build_write).collect::<Vec<_>>()).unwrap();
    }
}

async fn wait_for_phase(device: &Device, phase: ConnectionPhase) {
    wait_until("the phase changes", async || device.get_sync_state().phase == phase).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn devices_sync_once_and_live_and_an_empty_reconnect_is_small() {
    let household = Household::create().await;
    let ((laptop, _), (phone, _)) = (household.join("laptop").await, household.join("phone").await);
    let version = laptop.put("rule/a", "1").unwrap();
    assert!(!laptop.is_confirmed(version).unwrap());
    assert_eq!(laptop.sync().await.unwrap().sent_writes, 1);
    assert!(laptop.is_confirmed(version).unwrap());
    assert_eq!(phone.sync().await.unwrap().received_writes, 1);
    let empty = phone.sync().await.unwrap();
    assert!(empty.sent_bytes + empty.received_bytes <= 300, "{empty:?}");

    let mut subscription = phone.subscribe("rule/").unwrap();
    phone.start_background_sync();
    laptop.start_background_sync();
    let version = laptop.put("rule/b", "2").unwrap();
    assert_eq!(subscription.receive_changes().await.unwrap().changes[0].version, version);

    laptop.close().await;
    let laptop = Device::open(household.root.path().join("laptop"), build_options(&Arc::default())).unwrap();
    assert_eq!(laptop.list_devices().unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backlog_above_every_limit_uploads_and_an_interrupted_bootstrap_resumes() {
    let household = Household::create().await;
    let ((laptop, _), (watch, faults)) = (household.join("laptop").await, household.join("watch").await);
    save_random_items(&laptop, 4000);
    assert_eq!(laptop.sync().await.unwrap().sent_writes, 4000);

    faults.download_limit_bytes.store(6_000_000, SeqCst);
    watch.sync().await.unwrap();
    assert!(faults.dial_count.load(SeqCst) >= 7);
    assert!(faults.download_bytes.load(SeqCst) < 48_000_000, "the download restarted instead of resuming");
    assert_eq!(watch.list("").unwrap().items, laptop.list("").unwrap().items);
    let state = watch.get_sync_state();
    assert!(state.position >= state.target_position && state.target_position > 4000, "{state:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sync_resumes_after_refused_connections_and_after_a_one_way_partition() {
    let household = Household::create().await;
    let (laptop, faults) = household.join("laptop").await;
    faults.is_refusing.store(true, SeqCst);
    let error = laptop.sync_with_timeout(Duration::from_secs(2)).await.unwrap_err();
    assert!(matches!(&error, Error::Timeout { cause, .. } if cause.contains("refused")), "{error}");
    // Without backoff there would be thousands. Each round tries three nodes.
    assert!(faults.dial_count.load(SeqCst) <= 3 * 14);

    laptop.start_background_sync();
    faults.is_refusing.store(false, SeqCst);
    laptop.notify_network_available();
    wait_for_phase(&laptop, ConnectionPhase::Synced).await;

    faults.is_dropping_downloads.store(true, SeqCst);
    let (version, dial_count) = (laptop.put("a", "1").unwrap(), faults.dial_count.load(SeqCst));
    wait_until("the device hedges", async || faults.dial_count.load(SeqCst) > dial_count).await;
    faults.is_dropping_downloads.store(false, SeqCst);
    wait_until("the write is confirmed", async || laptop.is_confirmed(version).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_action_repeats_the_background_hedge_of_an_idle_device_as_an_urgent_one() {
    let household = Household::create().await;
    let (laptop, faults) = household.join("laptop").await;
    laptop.start_background_sync();
    laptop.sync().await.unwrap();
    let (sender, mut dials) = mpsc::unbounded_channel();
    *faults.stalled_dials.lock().unwrap() = Some(sender);
    faults.is_dropping_downloads.store(true, SeqCst);
    let mut hellos = Vec::new();
    let mut wait_for_dial = async |priority| loop {
        let (address, stream) = dials.recv().await.unwrap();
        // An attempt may be replaced before it has sent anything.
        hellos.extend(ClientHello::read(stream).await.ok().map(|hello| (hello.get_priority(), address, hello)));
        if let Some((_, address, _)) = hellos.iter().find(|hello| hello.0 == priority) {
            return address.clone();
        }
    };
    let first_address = wait_for_dial(Priority::Background).await;
    laptop.submit_action(Action::new("trip", "book")).unwrap();
    // The hedge of the next timeout would go to the next node.
    assert_eq!(wait_for_dial(Priority::Urgent).await, first_address);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_action_commits_when_the_connected_leader_is_paused_or_killed() {
    let mut household = Household::create().await;
    let (laptop, _) = household.join("laptop").await;
    laptop.start_background_sync();
    for request_id in ["paused", "killed"] {
        household.cluster.processes.wait_until_healthy().await.unwrap();
        laptop.sync().await.unwrap();
        let (leader, _) = household.cluster.find_leader_and_follower(household.id).await;
        match request_id {
            "paused" => household.cluster.processes.signal_node(leader, libc::SIGSTOP).unwrap(),
            _ => household.cluster.processes.kill_node(leader).unwrap(),
        }
        let start = Instant::now();
        laptop.submit_action(Action::new(request_id, "book")).unwrap();
        assert_eq!(laptop.wait_for_decision(request_id).await.unwrap().state, ActionState::Committed);
        println!("gate wait with a {request_id} leader: {:?}", start.elapsed());
        if request_id == "paused" {
            household.cluster.processes.signal_node(leader, libc::SIGCONT).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_device_keeps_its_connection_when_its_node_loses_the_leadership() {
    let household = Household::create().await;
    let cluster = &household.cluster;
    let (leader, _) = cluster.find_leader_and_follower(household.id).await;
    let (laptop, _) = household.join("laptop").await;
    let hub = household.provision(&cluster.get_node(leader).device_address, 0);
    hub.start_background_sync();
    wait_for_phase(&hub, ConnectionPhase::Synced).await;
    // A stalled disk makes the node hand over its shards.
    cluster
        .admin
        .set_test_controls(leader, &TestControls { sync_delay_ms: 2_000, ..Default::default() })
        .await
        .unwrap();
    laptop.put("rule/a", "1").unwrap();
    laptop.sync().await.unwrap();
    wait_until("the session restarts", async || cluster.read_metric(leader, "restarted_sessions_total").await > 0)
        .await;
    laptop.put("rule/b", "2").unwrap();
    laptop.sync().await.unwrap();
    wait_until("the hub has the write", async || has_key(&hub, "rule/b")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn enrollment_names_the_leader_and_the_store_keeps_it() {
    let household = Household::create().await;
    let mut checked_count = 0;
    for index in 0.. {
        let (leader, _) = household.cluster.find_leader_and_follower(household.id).await;
        let name = format!("phone-{index}");
        household.join(&name).await.0.close().await;
        let device = Device::open(household.root.path().join(name), build_options(&Arc::default())).unwrap();
        let _connection = device.hold_connection();
        device.sync().await.unwrap();
        if household.cluster.find_leader_and_follower(household.id).await.0 == leader {
            let expected = &household.cluster.get_node(leader).device_address;
            assert_eq!(device.get_sync_state().address.as_ref(), Some(expected));
            checked_count += 1;
        }
        // A device that chose a node at random would pass once in three times.
        if checked_count == 6 {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_proxied_session_moves_to_the_leader() {
    let household = Household::create().await;
    let (_, follower) = household.cluster.find_leader_and_follower(household.id).await;
    let device = household.provision(&household.cluster.get_node(follower).device_address, 0);
    device.start_background_sync();
    wait_until("the session is with the leader", async || {
        let (leader, _) = household.cluster.find_leader_and_follower(household.id).await;
        device.get_sync_state().address.as_ref() == Some(&household.cluster.get_node(leader).device_address)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_certificate_that_expired_while_offline_is_renewed() {
    let household = Household::create().await;
    let (laptop, _) = household.join("laptop").await;
    let age_days = homestate_net::DEVICE_CERTIFICATE_LIFETIME_S / 86_400 + 200;
    let credentials = household.cluster.issue_credentials(household.id, laptop.get_device_id(), age_days);
    let addresses = vec![household.cluster.get_node(1).device_address.clone()];
    // The device's clock is as old as its certificate, so only the node can tell.
    #[derive(Debug)]
    struct StoppedClock;
    impl homestate::Clock for StoppedClock {
        fn get_wall_time_ms(&self) -> i64 {
            0
        }
        fn get_boot_time(&self) -> homestate::BootTime {
            homestate::SystemClock.get_boot_time()
        }
    }
    let options = Options { clock: Arc::new(StoppedClock), ..build_options(&Arc::default()) };
    let returning = Device::create(household.root.path().join("old"), credentials, addresses, options).unwrap();
    returning.put("a", "1").unwrap();
    returning.sync().await.unwrap();
    laptop.sync().await.unwrap();
    assert!(has_key(&laptop, "a"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_device_cannot_sync_with_cloud_or_hub_but_can_export() {
    let household = Household::create().await;
    let ((hub, _), (phone, _)) = (household.join("hub").await, household.join("phone").await);
    hub.remove_device(phone.get_device_id()).await.unwrap();
    phone.put("unsent", "text").unwrap();
    assert!(matches!(phone.sync().await, Err(Error::Closed(CloseReason::DeviceRemoved))));
    let listener = hub.listen_for_peers("127.0.0.1:0").await.unwrap();
    let result = phone.sync_peer(&listener.get_address().to_string()).await;
    assert!(matches!(result, Err(Error::Closed(CloseReason::DeviceRemoved))), "{result:?}");
    assert!(!has_key(&hub, "unsent"));

    let mut exported = Vec::new();
    phone.export(&mut exported).unwrap();
    assert_eq!(String::from_utf8(exported).unwrap(), "{\"key\":\"unsent\",\"value\":\"text\"}\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_ticket_does_not_admit_a_removed_device() {
    let household = Household::create().await;
    let ((hub, _), (phone, _)) = (household.join("hub").await, household.join("phone").await);
    let count_resumptions = async || {
        let nodes = household.cluster.processes.list_processes().nodes;
        let counts = nodes.iter().map(|node| household.cluster.read_metric(node.id, "resumed_handshakes_total"));
        futures::future::join_all(counts).await.into_iter().sum::<u64>()
    };
    phone.sync().await.unwrap();
    hub.remove_device(phone.get_device_id()).await.unwrap();
    hub.close().await;
    let initial_count = count_resumptions().await;
    assert!(matches!(phone.sync().await, Err(Error::Closed(CloseReason::DeviceRemoved))));
    assert!(count_resumptions().await > initial_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_syncs_through_its_phone_and_then_through_both_at_once() {
    let household = Household::create().await;
    let ((phone, _), (watch, _)) = (household.join("phone").await, household.join("watch").await);
    let (laptop, _) = household.join("laptop").await;
    let listener = phone.listen_for_peers("127.0.0.1:0").await.unwrap();
    let _peer = watch.follow_peer(&listener.get_address().to_string());
    phone.start_background_sync();
    laptop.start_background_sync();
    for round in 0..40 {
        if round == 20 {
            wait_until("the watch has the laptop's writes", async || has_key(&watch, "laptop/19")).await;
            wait_until("the laptop has the watch's writes", async || has_key(&laptop, "watch/19")).await;
            watch.start_background_sync();
        }
        watch.put(&format!("watch/{round}"), "1").unwrap();
        laptop.put(&format!("laptop/{round}"), "1").unwrap();
    }
    wait_until("every write has its position everywhere", async || {
        let [first, second, third] = [&phone, &watch, &laptop].map(|device| device.list("").unwrap().items);
        first.len() == 80 && first == second && first == third
    })
    .await;
}
