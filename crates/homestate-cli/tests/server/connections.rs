//! Dead sessions, the connection limit, and heartbeats.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::{BoxFuture, join_all};
use homestate::{
    ApplicationState, BoxedStream, ConnectionPhase, Device, Dialer, Options, TcpDialer,
    action::{Action, ActionState, MemoryGuard},
};
use homestate_core::{
    DeviceId, HouseholdId,
    wire::{CloseReason, Message},
};
use homestate_server::NodeId;
use serde_json::json;
use tempfile::TempDir;
use tokio_util::io::InspectReader;

use crate::fixture::{Cluster, wait_until};

/// Counts the bytes that its device receives.
#[derive(Default)]
struct CountingDialer(Arc<AtomicUsize>);

impl Dialer for CountingDialer {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxedStream>> {
        let byte_count = self.0.clone();
        let count_bytes = move |input: &[u8]| _ = byte_count.fetch_add(input.len(), SeqCst);
        Box::pin(async { Ok(Box::new(InspectReader::new(TcpDialer.dial(address).await?, count_bytes)) as BoxedStream) })
    }
}

struct TestDevice {
    device: Device,
    received_bytes: Arc<AtomicUsize>,
    _directory: TempDir,
}

/// Creates a device that knows only `node` at first, and whose own pings come after any test has timed out.
fn create_device(cluster: &Cluster, node: NodeId, household: HouseholdId, id: u64) -> TestDevice {
    let (directory, received_bytes) = (tempfile::tempdir().unwrap(), Arc::<AtomicUsize>::default());
    let options = Options {
        dialer: Arc::new(CountingDialer(received_bytes.clone())),
        guard: Arc::new(MemoryGuard::default()),
        keepalive_interval: Duration::from_secs(3600),
        request_timeout: Duration::from_secs(90),
        ..Options::default()
    };
    let (credentials, address) =
        (cluster.issue_credentials(household, DeviceId(id), 0), &cluster.get_node(node).device_address);
    let device = Device::create(directory.path(), credentials, vec![address.clone()], options).unwrap();
    TestDevice { device, received_bytes, _directory: directory }
}

async fn wait_for_key(device: &Device, key: &str) {
    wait_until("the write arrives", async || !device.get(key).unwrap().item.is_absent()).await;
}

async fn read_connection_counts(cluster: &Cluster, nodes: [NodeId; 2]) -> Vec<u64> {
    join_all(nodes.map(|node| cluster.read_metric(node, "connections"))).await
}

#[tokio::test]
async fn a_new_session_displaces_the_dead_ones_of_its_device_on_every_node() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    // A client that is not polled answers nothing, and keeps its socket open.
    let mut clients = Vec::new();
    for (node, device) in [(follower, 2), (follower, 1), (leader, 1), (follower, 1)] {
        clients.push(cluster.connect(node, household, device).await);
        clients.last_mut().unwrap().put("key", "value").await.unwrap();
    }
    wait_until("the dead sessions are closed", async || {
        // After a leader change, a session stays open only if its client answers the restart.
        for index in [0, 3] {
            clients[index].put("key", "value").await.unwrap();
        }
        read_connection_counts(&cluster, [leader, follower]).await == [0, 2]
    })
    .await;
    for index in [0, 3] {
        clients[index].put("key", "value").await.unwrap();
    }
}

#[tokio::test]
async fn at_the_limit_a_new_connection_evicts_an_idle_one_and_status_shows_it() {
    let cluster = Cluster::start_with(|options| options.admission.max_connection_count = 1).await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    // The relayed session does not count on the leader.
    let mut idle_clients = [cluster.connect(follower, household, 1).await, cluster.connect(leader, household, 2).await];
    for client in &mut idle_clients {
        client.put("key", "value").await.unwrap();
    }
    for (node, idle_client) in [follower, leader].into_iter().zip(&mut idle_clients) {
        wait_until("a new connection is admitted", async || {
            match cluster.connect(node, household, 10 + node).await.put("key", "value").await {
                Err(Some(CloseReason::Overloaded { retry_after_ms: 1000..=3000 })) => false,
                result => result.map(|()| true).unwrap(),
            }
        })
        .await;
        let closed = idle_client.wait_for_close().await;
        assert!(matches!(closed, Some(CloseReason::Evicted { retry_after_ms: 5000..=15000 })), "{closed:?}");
        assert_eq!(cluster.read_metric(node, "evicted_connections_total").await, 1);
        let log_path = cluster.processes.get_directory().get_node_directory(node).join("node.log");
        assert!(std::fs::read_to_string(log_path).unwrap().contains("at its connection limit"));
        wait_until("cluster status shows the eviction", async || {
            let connections = &cluster.run_command("cluster status").await.1["nodes"][node as usize - 1]["connections"];
            [&connections["max_count"], &connections["evicted_count"]] == [&json!(1); 2]
        })
        .await;
    }
}

#[tokio::test]
async fn at_the_limit_without_an_idle_connection_a_new_one_is_refused_with_a_retry_delay() {
    let cluster = Cluster::start_with(|options| options.admission.max_connection_count = 1).await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut admitted = Vec::new();
    // If the previous connection has become idle, the new one evicts it, and the next attempt follows.
    wait_until("a new connection is refused", async || {
        let mut client = cluster.connect(leader, household, admitted.len() as u64 + 1).await;
        match client.put("key", "value").await {
            Err(Some(CloseReason::Overloaded { retry_after_ms: 1000..=3000 })) => return true,
            result => result.unwrap(),
        }
        admitted.push(client);
        false
    })
    .await;
    admitted.last_mut().unwrap().put("key", "value").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_devices_than_connections_all_commit_and_converge() {
    let cluster = Cluster::start_with(|options| {
        (options.admission.max_connection_count, options.admission.retry_after_ms) = (2, 200);
    })
    .await;
    let household = cluster.create_household().await;
    let devices: Vec<_> = (1..=10).map(|id| create_device(&cluster, id % 3 + 1, household, id)).collect();
    for (index, TestDevice { device, .. }) in devices.iter().enumerate() {
        device.put(&format!("from/{index}"), "value").unwrap();
        device.submit_action(Action::new("trip", "book")).unwrap();
        device.start_background_sync();
    }
    for TestDevice { device, .. } in &devices {
        let is_committed = async || device.get_action_status("trip").unwrap().state == ActionState::Committed;
        wait_until("the action commits", is_committed).await;
        wait_until("every write arrives", async || device.list("from/").unwrap().items.len() == devices.len()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_evicted_device_in_the_background_returns_after_the_retry_delay() {
    let cluster = Cluster::start_with(|options| {
        options.nodes.truncate(1);
        (options.admission.max_connection_count, options.admission.retry_after_ms) = (1, 200);
    })
    .await;
    let household = cluster.create_household().await;
    let phone = create_device(&cluster, 1, household, 1);
    phone.device.start_background_sync();
    phone.device.sync().await.unwrap();
    phone.device.set_application_state(ApplicationState::Background);
    wait_until("a new connection evicts the phone", async || {
        cluster.connect(1, household, 2).await.put("rule/lock", "closed").await.is_ok()
    })
    .await;
    wait_for_key(&phone.device, "rule/lock").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_device_in_the_foreground_leaves_a_paused_node() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let hub = create_device(&cluster, leader, household, 1);
    hub.device.start_background_sync();
    hub.device.sync().await.unwrap();
    cluster.processes.signal_node(leader, libc::SIGSTOP).unwrap();
    let writer = create_device(&cluster, follower, household, 2);
    writer.device.put("rule/lock", "closed").unwrap();
    writer.device.sync().await.unwrap();
    wait_for_key(&hub.device, "rule/lock").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_session_has_its_address_before_its_welcome() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let phone = create_device(&cluster, 1, household, 1);
    [2, 3].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    phone.device.start_background_sync();
    wait_until("the session waits for a quorum", async || {
        let state = phone.device.get_sync_state();
        state.phase == ConnectionPhase::Connecting && state.address.is_some()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_in_the_background_gets_writes_and_no_heartbeats() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let read_term = async || {
        let replicas = cluster.admin.get_node_status(leader).await.unwrap().replicas;
        replicas.iter().find(|replica| replica.shard == household.shard).unwrap().term
    };
    let mut connected_term = read_term().await;
    let phone = create_device(&cluster, leader, household, 1);
    phone.device.start_background_sync();
    phone.device.sync().await.unwrap();
    phone.device.set_application_state(ApplicationState::Background);

    // The sessions of a household get their heartbeats together.
    let mut hub = cluster.connect(leader, household, 2).await;
    wait_until("the phone receives nothing during three heartbeats", async || {
        hub.framed.send(&Message::SetHeartbeats { is_enabled: true }).await.unwrap();
        let (initial_bytes, initial_restart_count) = (phone.received_bytes.load(SeqCst), hub.restart_count);
        let mut heartbeat_count = 0;
        while heartbeat_count < 3 {
            heartbeat_count += usize::from(hub.receive().await.unwrap() == Message::Heartbeat);
            if hub.restart_count != initial_restart_count {
                return false;
            }
        }
        phone.received_bytes.load(SeqCst) == initial_bytes
    })
    .await;
    // A long election closes the connection, and in the background only a call replaces it at once.
    let is_disconnected = || phone.device.get_sync_state().phase == ConnectionPhase::Connecting;
    let mut attempt_count = 0;
    wait_until("a write is pushed to the phone", async || {
        if is_disconnected() {
            wait_until("an election explains the disconnection", async || read_term().await > connected_term).await;
            connected_term += 1;
            phone.device.sync().await.unwrap();
        }
        attempt_count += 1;
        let key = format!("rule/{attempt_count}");
        hub.put(&key, "closed").await.unwrap();
        let has_key = || !phone.device.get(&key).unwrap().item.is_absent();
        wait_until("the write arrives or the connection ends", async || has_key() || is_disconnected()).await;
        has_key()
    })
    .await;

    // Entering the foreground finds a failure that the background has not.
    cluster.processes.signal_node(leader, libc::SIGSTOP).unwrap();
    phone.device.set_application_state(ApplicationState::Foreground);
    wait_until("the phone has moved", async || {
        let state = phone.device.get_sync_state();
        state.phase == ConnectionPhase::Synced && state.address != Some(cluster.get_node(leader).device_address.clone())
    })
    .await;
}
