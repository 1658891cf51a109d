//! Measures a fleet-wide revocation and re-split while a quarter of the devices spend offline:
//! `cargo test --release -p homestate-cli --test server -- --ignored --nocapture measure_revocation`
//!
//! The devices run in worker processes, because each needs up to six descriptors. Their stores are in
//! memory (`/dev/shm`), so that they do not share the servers' disk.
//! `HOMESTATE_WORKER_COUNT` sets how many, at 2,500 devices each.

use std::{
    path::Path,
    process::Stdio,
    sync::Arc,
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
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    task::{JoinSet, block_in_place},
};

use crate::{effects::join_device, fixture::Cluster};

const CLUSTER_VARIABLE: &str = "HOMESTATE_REVOCATION_CLUSTER";
const HOUSEHOLDS_PER_WORKER: usize = 500;
const DEVICES_PER_HOUSEHOLD: usize = 5;
const BUDGET: &str = "weekly";
const SHARE: u64 = 2000;
const SPEND_AMOUNT: u64 = 900;
/// Each worker submits one gated action and one offline spend in this time.
const ACTION_INTERVAL: Duration = Duration::from_millis(20);
const PHASE_DURATION: Duration = Duration::from_secs(10);

/// Times are seconds since 1970, which all processes of the machine share.
#[derive(Default, Serialize, Deserialize)]
struct Samples {
    /// For each connected device, when its share became 0 and when it came back.
    share_changes: Vec<[f64; 2]>,
    /// The start and the duration of each gated action.
    gate_latencies: Vec<[f64; 2]>,
    offline_commit_count: usize,
}

fn read_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

async fn create_devices(admin: AdminClient, directory: std::path::PathBuf) -> Vec<Device> {
    let policy = Some(json!({ "kinds": { "buy": { "consistency": "escrow" } } }));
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

async fn watch_share(device: Device) -> [f64; 2] {
    let (mut commits, mut times) = (device.watch_commits(), [0.0; 2]);
    for (time, expected_share) in times.iter_mut().zip([0, SHARE]) {
        while device.get_budget(BUDGET).unwrap().local_share != expected_share {
            commits.changed().await.unwrap();
        }
        *time = read_time_s();
    }
    times
}

/// Runs until its standard input closes.
async fn run_worker(cluster: &Path) {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (cluster, root) = (ClusterDirectory::open(cluster).unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let create_household = |index: usize| {
        tokio::spawn(create_devices(cluster.build_admin_client().unwrap(), root.path().join(index.to_string())))
    };
    let households = stream::iter(0..HOUSEHOLDS_PER_WORKER).map(create_household).buffered(16).map(Result::unwrap);
    let households: Vec<Vec<Device>> = households.collect().await;
    let (partitioned, connected): (Vec<_>, Vec<_>) =
        households.iter().flatten().enumerate().partition(|(index, _)| index % 4 == 0);
    for (_, device) in &connected {
        device.start_background_sync();
        device.watch_sync_state().wait_for(|state| state.phase == ConnectionPhase::Synced).await.unwrap();
    }
    let watchers: JoinSet<_> = connected.iter().map(|(_, device)| watch_share(Device::clone(device))).collect();
    println!("\nready");

    let (mut gate_actions, mut offline_actions) = (JoinSet::new(), JoinSet::new());
    let (mut ticks, input) =
        (tokio::time::interval(ACTION_INTERVAL), tokio::spawn(async { tokio::io::stdin().read_u8().await }));
    while !input.is_finished() {
        let scheduled_at: Instant = ticks.tick().await.into();
        let request_id: Arc<str> = gate_actions.len().to_string().into();
        let (device, action) =
            (connected.choose(&mut rand::rng()).unwrap().1.clone(), Action::new(&*request_id, "book"));
        gate_actions.spawn(async move {
            let status = block_in_place(|| device.submit_action(action)).unwrap();
            assert_eq!(device.wait_for_decision(&status.request_id).await.unwrap().state, ActionState::Committed);
            let latency_s = scheduled_at.elapsed().as_secs_f64();
            [read_time_s() - latency_s, latency_s]
        });
        let (index, device) = *partitioned.choose(&mut rand::rng()).unwrap();
        let (device, spend) = (device.clone(), Some(Spend { budget: BUDGET.into(), amount: SPEND_AMOUNT }));
        let action = Action { spend, on_unavailable: OnUnavailable::Refuse, ..Action::new(&*request_id, "buy") };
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
    println!("{}", json!(Samples { share_changes, gate_latencies, offline_commit_count: spenders.len() }));
}

fn print_distribution(name: &str, values_s: impl Iterator<Item = f64>) {
    let mut values_ms: Vec<f64> = values_s.map(|value| value * 1000.0).collect();
    values_ms.sort_by(f64::total_cmp);
    let [p50, p99, max] = [50, 99, 100].map(|percent| values_ms[(values_ms.len() - 1) * percent / 100]);
    println!("{name}: {} samples, p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms", values_ms.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_revocation() {
    if let Some(cluster) = std::env::var_os(CLUSTER_VARIABLE) {
        return run_worker(cluster.as_ref()).await;
    }
    let cluster = Cluster::start_with(|options| {
        *options = ClusterOptions { worker_thread_count: Some(2), ..ClusterOptions::for_loopback(6, None).unwrap() };
    })
    .await;
    let spawn_worker = |_| {
        let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--ignored", "--nocapture", "measure_revocation"]).env(CLUSTER_VARIABLE, cluster.get_path());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        (BufReader::new(child.stdout.take().unwrap()).lines(), child)
    };
    let worker_count = std::env::var("HOMESTATE_WORKER_COUNT").map_or(8, |text| text.parse().unwrap());
    let mut workers: Vec<_> = (0..worker_count).map(spawn_worker).collect();
    for (lines, _) in &mut workers {
        while lines.next_line().await.unwrap().unwrap() != "ready" {}
    }
    let mut phase_starts_s = Vec::new();
    for command in [None, None, Some("cluster revoke-escrow"), Some("cluster resume-escrow")] {
        phase_starts_s.push(read_time_s());
        if let Some(command) = command {
            assert_eq!(cluster.run_command(command).await.0, 0);
        }
        tokio::time::sleep(PHASE_DURATION).await;
    }
    workers.iter_mut().for_each(|(_, child)| drop(child.stdin.take()));
    let mut total = Samples::default();
    for (lines, child) in &mut workers {
        let samples: Samples = serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap();
        total.share_changes.extend(samples.share_changes);
        total.gate_latencies.extend(samples.gate_latencies);
        total.offline_commit_count += samples.offline_commit_count;
        assert!(child.wait().await.unwrap().success());
    }

    let select_latencies = |start_s: f64, end_s: f64| {
        total
            .gate_latencies
            .iter()
            .filter(move |[time_s, _]| (start_s..end_s).contains(time_s))
            .map(|[_, latency_s]| *latency_s)
    };
    print_distribution("gate, quiet", select_latencies(phase_starts_s[1], phase_starts_s[2]));
    for (index, name) in ["revocation", "re-split"].into_iter().enumerate() {
        let (start_s, times_s) = (phase_starts_s[index + 2], total.share_changes.iter().map(|times| times[index]));
        print_distribution(name, times_s.clone().map(|time_s| time_s - start_s));
        print_distribution(&format!("gate, during the {name}"), select_latencies(start_s, times_s.fold(0.0, f64::max)));
    }
    println!("{} offline spends committed, and none beyond a share", total.offline_commit_count);
}
