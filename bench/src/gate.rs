//! The gate benchmark's load, shared by homestate and PostgreSQL.
//!
//! In the closed loop a client submits an action when the previous one is decided. In the open loop its actions are due
//! at random times, whatever the servers do, and latency counts from those times. So it includes the wait behind the
//! client's earlier actions.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use homestate_sim::fleet::os;
use homestate_sim::fleet::random::derive_rng;
use rand::Rng;
use tokio::runtime::Handle;

use crate::Environment;
use crate::report::{Measurements, compute_percentile};

/// The debit of each action, in minor units.
pub const AMOUNT: u64 = 100;
pub const BUDGET_LIMIT: u64 = 1_000_000_000_000;
const WARMUP: Duration = Duration::from_secs(2);
/// The sets of declared keys of all clients together. Each client cycles through its own.
const READ_SET_COUNT: usize = 64 * 4_096;
/// A client's share of the open loop's rate is its rank to this power. The busiest of 1,024 has 32 times the last one's.
const RATE_EXPONENT: f64 = -0.5;

pub trait Client: Send + 'static {
    /// Declares the items with `key_indexes`, debits [`AMOUNT`], and fails unless that commits.
    fn commit_action(&mut self, key_indexes: &[usize]) -> impl Future<Output = Result<()>> + Send;

    /// Returns the runtime that runs the client's loop.
    fn get_runtime(&self) -> Handle {
        Handle::current()
    }
}

pub trait Servers {
    /// Completes the deferred work and returns the CPU time of all server processes so far.
    async fn read_settled_cpu_s(&self) -> Result<f64>;
}

/// Returns each client's actions per second.
pub fn split_rate(total_rate: f64, client_count: usize) -> Vec<f64> {
    let weights: Vec<_> = (1..=client_count).map(|rank| (rank as f64).powf(RATE_EXPONENT)).collect();
    let total_weight: f64 = weights.iter().sum();
    weights.iter().map(|weight| total_rate * weight / total_weight).collect()
}

/// Returns the latencies in milliseconds, the elapsed seconds, and the clients' CPU seconds.
async fn run_clients<C: Client>(
    environment: &Environment,
    clients: &mut Vec<C>,
    duration: Duration,
) -> Result<(Vec<f64>, f64, f64)> {
    let client_count = clients.len();
    let rates = environment.arguments.gate_rate.map(|rate| split_rate(rate, client_count));
    let draw_read_sets = |index| {
        let rng = &mut derive_rng(environment.work.workload.seed, "gate", index as u64);
        (0..READ_SET_COUNT.div_ceil(client_count))
            .map(|_| environment.work.draw_read_ranks(rng, environment.arguments.gate_item_count))
            .collect::<Vec<_>>()
    };
    let read_sets: Vec<_> = (0..clients.len()).map(draw_read_sets).collect();
    let read_cpu_s = || os::read_cpu_time_s(std::process::id()).context("cannot read the clients' CPU time");
    let (start_cpu_s, start) = (read_cpu_s()?, Instant::now());
    let tasks =
        std::mem::take(clients).into_iter().zip(read_sets).enumerate().map(|(index, (mut client, read_sets))| {
            let rate = rates.as_ref().map(|rates| rates[index]);
            let mut rng = derive_rng(environment.work.workload.seed, "gate arrivals", index as u64);
            client.get_runtime().spawn(async move {
                let (mut latencies_ms, mut due_time) = (Vec::new(), start);
                for key_indexes in read_sets.iter().cycle().take_while(|_| start.elapsed() < duration) {
                    due_time = match rate {
                        Some(rate) => due_time + Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate),
                        None => Instant::now(),
                    };
                    if due_time >= start + duration {
                        break;
                    } else if due_time > Instant::now() {
                        tokio::time::sleep_until(due_time.into()).await;
                    }
                    client.commit_action(key_indexes).await?;
                    latencies_ms.push(due_time.elapsed().as_secs_f64() * 1e3);
                }
                anyhow::Ok((client, latencies_ms))
            })
        });
    let mut all_latencies_ms = Vec::new();
    for result in try_join_all(tasks).await? {
        let (client, latencies_ms) = result?;
        clients.push(client);
        all_latencies_ms.extend(latencies_ms);
    }
    Ok((all_latencies_ms, start.elapsed().as_secs_f64(), read_cpu_s()? - start_cpu_s))
}

pub async fn measure_commits(
    environment: &Environment,
    servers: &impl Servers,
    clients: &mut Vec<impl Client>,
) -> Result<Measurements> {
    run_clients(environment, clients, WARMUP).await?;
    let start_cpu_s = servers.read_settled_cpu_s().await?;
    let duration = Duration::from_secs_f64(environment.arguments.gate_duration_s);
    eprintln!("measuring the gate for {duration:?}");
    let (latencies_ms, elapsed_s, client_cpu_s) = run_clients(environment, clients, duration).await?;
    let cpu_s = servers.read_settled_cpu_s().await? - start_cpu_s;
    ensure!(!latencies_ms.is_empty(), "no action committed within --gate-duration-s");
    let commit_count = latencies_ms.len() as f64;
    Ok(vec![
        ("gate_commits_per_server_cpu_s", commit_count / cpu_s),
        ("gate_commits_per_s", commit_count / elapsed_s),
        ("gate_server_cores_used", cpu_s / elapsed_s),
        ("gate_client_cpu_ms_per_commit", client_cpu_s * 1e3 / commit_count),
        ("gate_p50_ms", compute_percentile(&latencies_ms, 50.0)),
        ("gate_p99_ms", compute_percentile(&latencies_ms, 99.0)),
    ])
}
