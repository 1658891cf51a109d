//! Measurements that print figures. Run them one at a time, on Linux:
//! `cargo test --release -p homestate-cli --test server -- --ignored --nocapture --test-threads 1`

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use homestate_core::{contract::ActionState, wire::Message};
use serde_json::json;

use crate::fixture::{Client, Cluster, wait_until};

const DEVICES_PER_HOUSEHOLD: u64 = 5;

/// The sum over all nodes.
struct Usage {
    anonymous_bytes: f64,
    cpu_seconds: f64,
}

fn read_usage(cluster: &Cluster) -> Usage {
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
async fn connect_household(cluster: &Cluster, device_count: u64) -> Vec<Client> {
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
