//! Measures a fleet-wide revocation and re-split while a quarter of the devices spend offline:
//! `cargo test --release -p homestate-cli --test server -- --ignored --nocapture measure_revocation`
//!
//! The devices run in worker processes, because each needs up to six descriptors. Their stores are in
//! memory (`/dev/shm`), so that they do not share the servers' disk. `HOMESTATE_WORKER_COUNT` sets
//! the number of workers, at 2,500 devices each.
//!
//! One more process, the probe, has 100 such households and submits the gated actions. Servers, probe
//! and workers have separate cores (`taskset`), so that the gate's latency includes no wait for the
//! CPU time of other devices. As many actions come from clients that have no store, which time the
//! servers alone. It needs at least four cores.

use std::{
    path::Path,
    process::Stdio,
    time::{Duration, Instant, SystemTime},
};

use futures::{StreamExt, stream};
use homestate::{
    ConnectionPhase, Device,
    action::{Action, ActionState, BudgetDefinition, OnUnavailable, PeriodLength, Spend},
};
use homestate_server::{
    admin::{AdminClient, CreateHousehold},
    launcher::{ClusterDirectory, ClusterOptions},
};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader, Lines},
    process::{ChildStdout, Command},
    task::{JoinSet, block_in_place},
};

use crate::{
    effects::join_device,
    fixture::{Client, Cluster},
    measurements::read_usage,
};

const CLUSTER_VARIABLE: &str = "HOMESTATE_REVOCATION_CLUSTER";
const PROBE_VARIABLE: &str = "HOMESTATE_REVOCATION_PROBE";
/// Tells the lines of a worker from those of its test harness.
const MESSAGE_PREFIX: &str = "worker: ";
const HOUSEHOLDS_PER_WORKER: usize = 500;
const PROBE_HOUSEHOLD_COUNT: usize = 100;
const DEVICES_PER_HOUSEHOLD: usize = 5;
const BUDGET: &str = "weekly";
const SHARE: u64 = 2000;
const SPEND_AMOUNT: u64 = 900;
const GATED_ACTION_INTERVAL: Duration = Duration::from_millis(5);
const SOCKET_CLIENT_COUNT: u32 = 50;
/// Of each worker.
const OFFLINE_SPEND_INTERVAL: Duration = Duration::from_millis(20);
const PHASE_DURATION_S: f64 = 5.0;
/// Each cycle has a quiet phase, a revocation and a re-split.
const CYCLE_COUNT: usize = 3;

/// Times are seconds since 1970, which all processes of the machine share.
#[derive(Default, Serialize, Deserialize)]
struct Samples {
    /// For each connected device, when its share became 0 and when it came back, in each cycle.
    share_changes: Vec<[f64; 2 * CYCLE_COUNT]>,
    /// The start and the duration of each gated action.
    gate_latencies: Vec<[f64; 2]>,
    offline_commit_count: usize,
}

struct Phase {
    start_s: f64,
    /// Of all servers.
    cpu_seconds: f64,
    metadata_entry_count: u64,
}

fn read_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

async fn create_devices(admin: AdminClient, directory: std::path::PathBuf) -> Vec<Device> {
    let policy = Some(json!({ "kinds": { "buy": { "consistency": "escrow" }, "book": {} } }).into());
    let household =
        admin.create_household(&CreateHousehold { name: "home".into(), policy, ..Default::default() }).await.unwrap();
    let mut devices = Vec::new();
    for index in 0..DEVICES_PER_HOUSEHOLD {
        devices.push(join_device(&admin, household, &directory.join(index.to_string())).await);
    }
    let escrow = SHARE * DEVICES_PER_HOUSEHOLD as u64;
    let definition =
        BudgetDefinition { limit: 8 * escrow, currency: "EUR".into(), period: PeriodLength::Month, escrow };
    devices[0].set_budget(BUDGET, definition).await.unwrap();
    for device in &devices {
        device.sync().await.unwrap();
        assert_eq!(device.get_budget(BUDGET).unwrap().local_share, SHARE);
    }
    devices
}

async fn watch_share(device: Device) -> [f64; 2 * CYCLE_COUNT] {
    let (mut commits, mut times) = (device.watch_commits(), [0.0; 2 * CYCLE_COUNT]);
    for (time, expected_share) in times.iter_mut().zip([0, SHARE].into_iter().cycle()) {
        while device.get_budget(BUDGET).unwrap().local_share != expected_share {
            commits.changed().await.unwrap();
        }
        *time = read_time_s();
    }
    times
}

/// Returns the start and the duration of a gated action.
async fn time_gated_action(device: Device, request_id: String, scheduled_at: Instant) -> [f64; 2] {
    block_in_place(|| device.submit_action(Action::new(&request_id, "book"))).unwrap();
    assert_eq!(device.wait_for_decision(&request_id).await.unwrap().state, ActionState::Committed);
    let latency_s = scheduled_at.elapsed().as_secs_f64();
    [read_time_s() - latency_s, latency_s]
}

/// Runs until its standard input closes.
async fn run_worker(cluster: &Path, is_probe: bool) {
    let (household_count, interval) = match is_probe {
        true => (PROBE_HOUSEHOLD_COUNT, GATED_ACTION_INTERVAL),
        false => (HOUSEHOLDS_PER_WORKER, OFFLINE_SPEND_INTERVAL),
    };
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (cluster, root) = (ClusterDirectory::open(cluster).unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let create_household = |index: usize| {
        tokio::spawn(create_devices(cluster.build_admin_client().unwrap(), root.path().join(index.to_string())))
    };
    let households = stream::iter(0..household_count).map(create_household).buffered(16).map(Result::unwrap);
    let households: Vec<Vec<Device>> = households.collect().await;
    let (partitioned, connected): (Vec<_>, Vec<_>) =
        households.iter().flatten().enumerate().partition(|(index, _)| index % 4 == 0);
    for (_, device) in &connected {
        device.start_background_sync();
        device.watch_sync_state().wait_for(|state| state.phase == ConnectionPhase::Synced).await.unwrap();
    }
    let watchers: JoinSet<_> = connected.iter().map(|(_, device)| watch_share(Device::clone(device))).collect();
    println!("\n{MESSAGE_PREFIX}ready");

    let (mut gate_actions, mut offline_actions) = (JoinSet::new(), JoinSet::new());
    let (mut ticks, input) =
        (tokio::time::interval(interval), tokio::spawn(async { tokio::io::stdin().read_u8().await }));
    while !input.is_finished() {
        let scheduled_at: Instant = ticks.tick().await.into();
        let request_id = (gate_actions.len() + offline_actions.len()).to_string();
        if is_probe {
            let device = connected.choose(&mut rand::rng()).unwrap().1.clone();
            gate_actions.spawn(time_gated_action(device, request_id, scheduled_at));
            continue;
        }
        let (index, device) = *partitioned.choose(&mut rand::rng()).unwrap();
        let (device, spend) = (device.clone(), Some(Spend { budget: BUDGET.into(), amount: SPEND_AMOUNT }));
        let action = Action { spend, on_unavailable: OnUnavailable::Refuse, ..Action::new(request_id, "buy") };
        offline_actions.spawn_blocking(move || {
            (device.submit_action(action).unwrap().state == ActionState::Committed).then_some(index)
        });
    }

    let spenders: Vec<usize> = offline_actions.join_all().await.into_iter().flatten().collect();
    let (share_changes, gate_latencies) = (watchers.join_all().await, gate_actions.join_all().await);
    for (index, device) in partitioned.iter().rev() {
        let own_count = spenders.iter().filter(|spender| *spender == index).count() as u64;
        assert!(own_count * SPEND_AMOUNT <= SHARE, "device {index} overspent");
        device.sync().await.unwrap();
    }
    for (index, devices) in households.iter().enumerate() {
        devices[0].sync().await.unwrap();
        let budget = devices[0].get_budget(BUDGET).unwrap();
        let spend_count = spenders.iter().filter(|spender| *spender / DEVICES_PER_HOUSEHOLD == index).count() as u64;
        assert_eq!((budget.spent, budget.exposure, budget.overdraft), (spend_count * SPEND_AMOUNT, 0, 0));
    }
    println!(
        "\n{MESSAGE_PREFIX}{}",
        json!(Samples { share_changes, gate_latencies, offline_commit_count: spenders.len() })
    );
}

/// Submits gated actions on one connection until `end_s`, and returns the start and duration of each.
async fn run_socket_client(mut client: Client, index: u32, end_s: f64) -> Vec<[f64; 2]> {
    let first_tick = tokio::time::Instant::now() + GATED_ACTION_INTERVAL * index;
    let mut ticks = tokio::time::interval_at(first_tick, GATED_ACTION_INTERVAL * SOCKET_CLIENT_COUNT);
    let mut latencies = Vec::new();
    while read_time_s() < end_s {
        let scheduled_at = ticks.tick().await;
        let action = json!({ "request_id": latencies.len().to_string(), "kind": "book" });
        assert_eq!(client.submit_action(action).await.unwrap().state, ActionState::Committed);
        let latency_s = scheduled_at.elapsed().as_secs_f64();
        latencies.push([read_time_s() - latency_s, latency_s]);
    }
    latencies
}

/// Returns the p50, the p99 and the maximum in milliseconds.
fn format_distribution(values_s: impl Iterator<Item = f64>) -> String {
    let mut values_ms: Vec<f64> = values_s.map(|value| value * 1000.0).collect();
    values_ms.sort_by(f64::total_cmp);
    let [p50, p99, max] = [50, 99, 100].map(|percent| values_ms[(values_ms.len() - 1) * percent / 100]);
    format!("{p50:.1}/{p99:.1}/{max:.1} ({})", values_ms.len())
}

async fn pin_process(pid: u32, cores: &str) {
    let arguments = ["--all-tasks", "--pid", "--cpu-list", cores, &pid.to_string()];
    assert!(Command::new("taskset").args(arguments).output().await.unwrap().status.success());
}

/// Divides the cores that this process may use among the servers, the probe and the workers.
fn divide_cores() -> [String; 3] {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let ranges = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim().split(',');
    let expand_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        first.parse::<u32>().unwrap()..=last.parse().unwrap()
    };
    let cores: Vec<String> = ranges.flat_map(expand_range).map(|core| core.to_string()).collect();
    let (servers, devices) = cores.split_at(cores.len() * 3 / 8);
    let (probe, workers) = devices.split_at(cores.len().div_ceil(8));
    [servers, probe, workers].map(|cores| cores.join(","))
}

async fn read_message(lines: &mut Lines<BufReader<ChildStdout>>) -> String {
    loop {
        let line = lines.next_line().await.unwrap().expect("a worker has failed");
        if let Some(message) = line.strip_prefix(MESSAGE_PREFIX) {
            return message.to_owned();
        }
    }
}

async fn read_metadata_log_index(cluster: &Cluster) -> u64 {
    let mut highest_index = 0;
    for node in cluster.processes.list_processes().nodes {
        let (_, text) = cluster.send_http_get(node.id, "/metrics", None).await;
        let value = text.lines().find_map(|line| line.strip_prefix("homestate_metadata_log_index ")).unwrap();
        highest_index = highest_index.max(value.parse().unwrap());
    }
    highest_index
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_revocation() {
    if let Some(cluster) = std::env::var_os(CLUSTER_VARIABLE) {
        return run_worker(cluster.as_ref(), std::env::var_os(PROBE_VARIABLE).is_some()).await;
    }
    let cluster = Cluster::start_with(|options| {
        *options = ClusterOptions { worker_thread_count: Some(2), ..ClusterOptions::for_loopback(6, None).unwrap() };
    })
    .await;
    let [server_cores, probe_cores, worker_cores] = divide_cores();
    println!("cores: servers {server_cores}; probe {probe_cores}; workers {worker_cores}");
    for node in cluster.processes.list_processes().nodes {
        pin_process(node.pid, &server_cores).await;
    }
    pin_process(std::process::id(), &probe_cores).await;
    let spawn_worker = |index| {
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", if index == 0 { &probe_cores } else { &worker_cores }]);
        command.arg(std::env::current_exe().unwrap()).args(["--ignored", "--nocapture", "measure_revocation"]);
        command.env(CLUSTER_VARIABLE, cluster.get_path()).envs((index == 0).then_some((PROBE_VARIABLE, "1")));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        (BufReader::new(child.stdout.take().unwrap()).lines(), child)
    };
    let worker_count = std::env::var("HOMESTATE_WORKER_COUNT").map_or(8, |text| text.parse().unwrap());
    let mut workers: Vec<_> = (0..=worker_count).map(spawn_worker).collect();
    for (lines, _) in &mut workers {
        read_message(lines).await;
    }
    let mut clients = Vec::new();
    for _ in 0..SOCKET_CLIENT_COUNT {
        let household = cluster.create_household().await;
        clients.push(cluster.connect(cluster.inspect_household(household).await.leader, household, 1).await);
    }
    let first_start_s = read_time_s() + 2.0 * PHASE_DURATION_S;
    let get_start_s = |index: usize| first_start_s + index as f64 * PHASE_DURATION_S;
    let run_client = |(client, index)| run_socket_client(client, index, get_start_s(3 * CYCLE_COUNT));
    let clients: JoinSet<_> = clients.into_iter().zip(0..).map(run_client).collect();
    let sleep_until = |time_s: f64| tokio::time::sleep(Duration::from_secs_f64((time_s - read_time_s()).max(0.0)));
    sleep_until(first_start_s).await;
    let mut phases = Vec::new();
    for command in [None, Some("cluster revoke-escrow"), Some("cluster resume-escrow")].repeat(CYCLE_COUNT) {
        let (first_index, usage, start_s) =
            (read_metadata_log_index(&cluster).await, read_usage(&cluster), read_time_s());
        if let Some(command) = command {
            assert_eq!(cluster.run_command(command).await.0, 0);
        }
        sleep_until(get_start_s(phases.len() + 1)).await;
        let cpu_seconds = read_usage(&cluster).cpu_seconds - usage.cpu_seconds;
        phases.push(Phase {
            start_s,
            cpu_seconds,
            metadata_entry_count: read_metadata_log_index(&cluster).await - first_index,
        });
    }
    let socket_latencies = clients.join_all().await.concat();
    workers.iter_mut().for_each(|(_, child)| drop(child.stdin.take()));
    let mut total = Samples::default();
    for (lines, child) in &mut workers {
        let samples: Samples = serde_json::from_str(&read_message(lines).await).unwrap();
        total.share_changes.extend(samples.share_changes);
        total.gate_latencies.extend(samples.gate_latencies);
        total.offline_commit_count += samples.offline_commit_count;
        assert!(child.wait().await.unwrap().success());
    }
    print_report(&total, &socket_latencies, &phases);
}

fn print_report(samples: &Samples, socket_latencies: &[[f64; 2]], phases: &[Phase]) {
    println!("p50/p99/max in ms (samples)");
    println!("phase | reaches a device | gate at a device | gate at a socket | server CPU s | metadata entries");
    for (index, Phase { start_s, cpu_seconds, metadata_entry_count }) in phases.iter().enumerate() {
        let (mut end_s, mut propagation) = (start_s + PHASE_DURATION_S, "-".to_owned());
        if index % 3 > 0 {
            let times_s = samples.share_changes.iter().map(|times| times[index - index / 3 - 1]);
            end_s = times_s.clone().fold(0.0, f64::max);
            propagation = format_distribution(times_s.map(|time_s| time_s - start_s));
        }
        let [at_device, at_socket] = [&samples.gate_latencies, socket_latencies].map(|latencies| {
            let selected = latencies.iter().filter(|[time_s, _]| (*start_s..end_s).contains(time_s));
            format_distribution(selected.map(|[_, latency_s]| *latency_s))
        });
        let name = ["quiet", "revocation", "re-split"][index % 3];
        println!("{name} | {propagation} | {at_device} | {at_socket} | {cpu_seconds:.1} | {metadata_entry_count}");
    }
    println!("{} offline spends committed, and none beyond a share", samples.offline_commit_count);
}
