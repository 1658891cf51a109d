//! The gate benchmark's closed loop, shared by homestate and PostgreSQL.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use homestate_sim::fleet::random::derive_rng;

use crate::Environment;
use crate::report::{Measurements, compute_percentile};

/// The debit of each action, in minor units.
pub const AMOUNT: u64 = 100;
pub const BUDGET_LIMIT: u64 = 1_000_000_000_000;
const WARMUP: Duration = Duration::from_secs(2);
/// Each client cycles through this many sets of declared keys.
const READ_SET_COUNT: usize = 4_096;

pub trait Client: Send + 'static {
    /// Declares the items with `key_indexes`, debits [`AMOUNT`], and fails unless that commits.
    fn commit_action(&mut self, key_indexes: &[usize]) -> impl Future<Output = Result<()>> + Send;
}

pub trait Servers {
    /// Completes the deferred work and returns the CPU time of all server processes so far.
    async fn read_settled_cpu_s(&self) -> Result<f64>;
}

async fn run_clients<C: Client>(
    environment: &Environment,
    clients: &mut Vec<C>,
    duration: Duration,
) -> Result<(Vec<f64>, f64)> {
    let draw_read_sets = |index| {
        let rng = &mut derive_rng(environment.work.workload.seed, "gate", index as u64);
        (0..READ_SET_COUNT)
            .map(|_| environment.work.draw_read_ranks(rng, environment.arguments.gate_item_count))
            .collect::<Vec<_>>()
    };
    let read_sets: Vec<_> = (0..clients.len()).map(draw_read_sets).collect();
    let start = Instant::now();
    let tasks = std::mem::take(clients).into_iter().zip(read_sets).map(|(mut client, read_sets)| {
        tokio::spawn(async move {
            let mut latencies_ms = Vec::new();
            for key_indexes in read_sets.iter().cycle().take_while(|_| start.elapsed() < duration) {
                let submitted = Instant::now();
                client.commit_action(key_indexes).await?;
                latencies_ms.push(submitted.elapsed().as_secs_f64() * 1e3);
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
    Ok((all_latencies_ms, start.elapsed().as_secs_f64()))
}

pub async fn measure_commits(
    environment: &Environment,
    servers: &impl Servers,
    clients: &mut Vec<impl Client>,
) -> Result<Measurements> {
    run_clients(environment, clients, WARMUP).await?;
    let start_cpu_s = servers.read_settled_cpu_s().await?;
    let duration = Duration::from_secs_f64(environment.arguments.gate_duration_s);
    let (latencies_ms, elapsed_s) = run_clients(environment, clients, duration).await?;
    let cpu_s = servers.read_settled_cpu_s().await? - start_cpu_s;
    ensure!(!latencies_ms.is_empty(), "no action committed within --gate-duration-s");
    let commit_count = latencies_ms.len() as f64;
    Ok(vec![
        ("gate_commits_per_server_cpu_s", commit_count / cpu_s),
        ("gate_commits_per_s", commit_count / elapsed_s),
        ("gate_p50_ms", compute_percentile(&latencies_ms, 50.0)),
        ("gate_p99_ms", compute_percentile(&latencies_ms, 99.0)),
    ])
}
