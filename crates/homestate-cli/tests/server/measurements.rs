//! Measurements that print figures. Run them one at a time, on Linux:
//! `cargo test --release -p homestate-cli --test server -- --ignored --nocapture --test-threads 1`

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use homestate::{
    Device, Options, Role,
    action::{Action, FileGuard, MemoryGuard, RollbackGuard},
};
use homestate_core::{DeviceId, contract::ActionState, item::PreparedWrite, request::Request, wire::Message};
use homestate_net::Credentials;
use serde_json::json;

use crate::fixture::{Client, Cluster, wait_until};

const DEVICES_PER_HOUSEHOLD: u64 = 5;

/// The sum over all nodes.
pub struct Usage {
    anonymous_bytes: f64,
    pub cpu_seconds: f64,
}

pub fn read_usage(cluster: &Cluster) -> Usage {
    let mut usage = Usage { anonymous_bytes: 0.0, cpu_seconds: 0.0 };
    for process in cluster.processes.list_processes().nodes {
        let read = |name| std::fs::read_to_string(format!("/proc/{}/{name}", process.pid)).unwrap();
        let parse_field = |text: &str, index| text.split_whitespace().nth(index).unwrap().parse::<f64>().unwrap();
        usage.anonymous_bytes += parse_field(read("status").split_once("RssAnon:").unwrap().1, 0) * 1024.0;
        let stat = read("stat");
        usage.cpu_seconds += (parse_field(&stat, 13) + parse_field(&stat, 14)) / 100.0;
    }
    usage
}

async fn measure_idle_cores(cluster: &Cluster) -> f64 {
    const DURATION: Duration = Duration::from_secs(20);
    for node in cluster.processes.list_processes().nodes {
        wait_until("the node is idle", async || cluster.admin.get_node_status(node.id).await.unwrap().background_idle)
            .await;
    }
    let before = read_usage(cluster).cpu_seconds;
    tokio::time::sleep(DURATION).await;
    (read_usage(cluster).cpu_seconds - before) / DURATION.as_secs_f64()
}

/// Creates a household and connects its devices to its leader.
pub async fn connect_household(cluster: &Cluster, device_count: u64) -> Vec<Client> {
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let mut clients = Vec::new();
    for device in 1..=device_count {
        let mut client = cluster.connect(leader, household, device).await;
        client.put("key", vec![device as u8; 250]).await.unwrap();
        while !matches!(client.receive().await.unwrap(), Message::Log(_)) {}
        clients.push(client);
    }
    clients
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_idle_connections() {
    let descriptor_limit = rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let household_count = (descriptor_limit - 1000).min(25_000) / DEVICES_PER_HOUSEHOLD;
    let cluster = Cluster::start().await;
    let (empty_cores, before) = (measure_idle_cores(&cluster).await, read_usage(&cluster));
    let households = stream::iter(0..household_count).map(|_| connect_household(&cluster, DEVICES_PER_HOUSEHOLD));
    let clients = households.buffer_unordered(32).concat().await;
    let (cores, after) = (measure_idle_cores(&cluster).await, read_usage(&cluster));
    let kilobytes = (after.anonymous_bytes - before.anonymous_bytes) / clients.len() as f64 / 1000.0;
    println!("{} connections: {kilobytes:.1} KB each; {cores:.4} cores, and {empty_cores:.4} with none", clients.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_gate_commits() {
    const CLIENT_COUNT: usize = 64;
    const DURATION: Duration = Duration::from_secs(10);
    let cluster = Cluster::start().await;
    let clients = stream::iter(0..CLIENT_COUNT).then(|_| connect_household(&cluster, 1)).concat().await;
    let (before, deadline) = (read_usage(&cluster), Instant::now() + DURATION);
    let run_client = move |mut client: Client| async move {
        let mut latencies = Vec::new();
        while Instant::now() < deadline {
            let (action, started_at) =
                (json!({ "request_id": latencies.len().to_string(), "kind": "book" }), Instant::now());
            assert_eq!(client.submit_action(action).await.unwrap().state, ActionState::Committed);
            latencies.push(started_at.elapsed());
        }
        latencies
    };
    let tasks = clients.into_iter().map(|client| tokio::spawn(run_client(client)));
    let mut latencies = futures::future::try_join_all(tasks).await.unwrap().concat();
    latencies.sort_unstable();
    let (count, cpu_seconds) = (latencies.len(), read_usage(&cluster).cpu_seconds - before.cpu_seconds);
    println!(
        "{count} commits in {DURATION:?}: {:.0} us of CPU each; p50 {:?}, p99 {:?}",
        cpu_seconds * 1e6 / count as f64,
        latencies[count / 2],
        latencies[count * 99 / 100]
    );
}

/// Compares the rollback guard's file, which is synced before each new action is sent, with a guard in memory.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_guard_latency() {
    const ACTION_COUNT: usize = 1000;
    let cluster = Cluster::start().await;
    for is_file in [true, false].repeat(3) {
        let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
        let guard: Arc<dyn RollbackGuard> = if is_file {
            Arc::new(FileGuard::new(root.path().join("guards")))
        } else {
            Arc::new(MemoryGuard::default())
        };
        let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
        let options = Options { guard, ..Options::default() };
        let device = Device::join(root.path().join("store"), "hub", &invite, options).await.unwrap();
        device.start_background_sync();
        device.sync().await.unwrap();
        let mut latencies = Vec::new();
        for request_id in (0..ACTION_COUNT).map(|index| index.to_string()) {
            let started_at = Instant::now();
            device.submit_action(Action::new(&request_id, "book")).unwrap();
            assert_eq!(device.wait_for_decision(&request_id).await.unwrap().state, ActionState::Committed);
            latencies.push(started_at.elapsed());
        }
        device.close().await;
        latencies.sort_unstable();
        let (median, tail) = (latencies[ACTION_COUNT / 2], latencies[ACTION_COUNT * 99 / 100]);
        println!("guard in {}: p50 {median:.2?}, p99 {tail:.2?}", if is_file { "a file" } else { "memory" });
    }
}

/// A household of 4,000 writes, which a new device downloads in about 500 KB.
struct CatchUp {
    address: String,
    credentials: Vec<Credentials>,
    head: u64,
}

impl CatchUp {
    async fn create(cluster: &Cluster) -> Self {
        let household = cluster.create_household().await;
        let (leader, _) = cluster.find_leader_and_follower(household).await;
        let mut client = cluster.connect(leader, household, 1).await;
        for batch in 0..4 {
            let writes = (0..1000).map(|index| {
                let value = Vec::from_iter(rand::random_iter().take(100).chain([0; 150]));
                PreparedWrite {
                    key: format!("memory/{batch}/{index}"),
                    value: Some(value.into()),
                    basis: Default::default(),
                }
            });
            client.send_request(Request::Write(writes.collect())).await.unwrap();
        }
        let credentials = (1..=64).map(|device| cluster.issue_credentials(household, DeviceId(device), 0)).collect();
        let (address, head) =
            (cluster.get_node(leader).device_address.clone(), cluster.inspect_household(household).await.head);
        Self { address, credentials, head }
    }

    /// Returns whether the download finished, and was not refused.
    async fn download(&self, device_index: usize) -> bool {
        let mut client = Client::connect(&self.address, &self.credentials[device_index % 64]).await;
        while let Ok(message) = client.framed.receive().await {
            match message {
                Message::Log(chunk) if chunk.through.position >= self.head => return true,
                Message::Close(_) => break,
                _ => {}
            }
        }
        false
    }
}

/// Offers catch-ups at fixed rates to one node on one core, while an online device uses the gate.
#[tokio::test(flavor = "multi_thread", worker_threads = 12)]
#[ignore = "a measurement"]
async fn measure_overload() {
    const DURATION: Duration = Duration::from_secs(3);
    const HOUSEHOLD_COUNT: usize = 1000;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let cluster =
        Cluster::start_with(|options| (options.shard_count, options.worker_thread_count) = (Some(1), Some(1))).await;
    let catch_ups: Arc<Vec<_>> = Arc::new(
        stream::iter(0..HOUSEHOLD_COUNT).map(|_| CatchUp::create(&cluster)).buffer_unordered(8).collect().await,
    );
    let mut online = connect_household(&cluster, 1).await.remove(0);
    for (core, process) in cluster.processes.list_processes().nodes.iter().enumerate() {
        let arguments = ["-apc", &(2 * core).to_string(), &process.pid.to_string()];
        assert!(std::process::Command::new("taskset").args(arguments).output().unwrap().status.success());
    }
    for rate in [500, 1000, 2000, 5000] {
        let (started_at, catch_ups) = (tokio::time::Instant::now(), catch_ups.clone());
        let storm = tokio::spawn(async move {
            let mut downloads = tokio::task::JoinSet::new();
            for index in 0..rate * DURATION.as_secs() as usize {
                tokio::time::sleep_until(started_at + Duration::from_secs_f64(index as f64 / rate as f64)).await;
                let catch_ups = catch_ups.clone();
                downloads
                    .spawn(async move { catch_ups[index % HOUSEHOLD_COUNT].download(index / HOUSEHOLD_COUNT).await });
            }
            let mut results = Vec::new();
            while let Some(result) = downloads.join_next().await {
                results.push(result.unwrap_or(false));
            }
            results
        });
        let mut latencies = Vec::new();
        while !storm.is_finished() {
            let (action, sent_at) =
                (json!({ "request_id": format!("{rate}/{}", latencies.len()), "kind": "book" }), Instant::now());
            online.submit_action(action).await.unwrap();
            latencies.push(sent_at.elapsed());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let (elapsed, results) = (started_at.elapsed(), storm.await.unwrap());
        let finished_count = results.iter().filter(|is_finished| **is_finished).count();
        latencies.sort_unstable();
        println!(
            "offered {rate}/s: {:.0}/s finished in {elapsed:.1?}, {} refused; gate p50 {:.1?}, p99 {:.1?}; {:.0} MB in all nodes",
            finished_count as f64 / elapsed.as_secs_f64(),
            results.len() - finished_count,
            latencies[latencies.len() / 2],
            latencies[latencies.len() * 99 / 100],
            read_usage(&cluster).anonymous_bytes / 1e6
        );
    }
}
