//! Runs homestate and its peers alternately on the same generated work. See `bench/README.md`.

#[cfg(feature = "crdt")]
mod crdt;
mod gate;
mod homestate;
mod postgres;
mod report;
mod work;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use homestate_sim::fleet::os;
use serde::Serialize;

use crate::report::Report;
use crate::work::Work;

const SERVER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
enum System {
    Homestate,
    Postgres,
    Loro,
    Automerge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Benchmark {
    /// Server CPU per reconnect.
    Reconnect,
    /// Gate commits per server CPU second.
    Gate,
    /// homestate's server CPU and disk writes for a household's week of live writes.
    Steady,
}

/// Compares homestate with PostgreSQL, Loro and Automerge.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "homestate,postgres,loro,automerge")]
    systems: Vec<System>,
    #[arg(long, value_delimiter = ',', default_value = "reconnect,gate")]
    benchmarks: Vec<Benchmark>,
    /// How many times each system runs. The systems alternate.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// A workload with the structure of storm-capacity.toml.
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads/storm-capacity.toml"))]
    workload: PathBuf,
    /// Multiplies the household count of the reconnect benchmark.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// homestate archives its log to a local S3 server during the reconnect benchmark.
    #[arg(long)]
    archive: bool,
    /// The households that Loro and Automerge run. Their documents share nothing.
    #[arg(long, default_value_t = 10)]
    crdt_household_count: usize,
    /// The clients of the gate benchmark, each in its own household.
    #[arg(long, default_value_t = 64)]
    client_count: usize,
    #[arg(long, default_value_t = 10.0)]
    gate_duration_s: f64,
    /// The items of each gate client's household.
    #[arg(long, default_value_t = 2_000)]
    gate_item_count: usize,
    /// homestate's gate clients have no store, and wait this long before each action. For profiles and scaling tests.
    #[arg(long, value_name = "DELAY_MS")]
    thin_clients: Option<u64>,
    /// Makes the gate benchmark an open loop that offers this many actions per second, unevenly spread over the clients.
    #[arg(long, value_name = "ACTIONS_PER_S")]
    gate_rate: Option<f64>,
    /// The households of the steady benchmark. Each takes five descriptors.
    #[arg(long, default_value_t = 3_000)]
    steady_household_count: usize,
    /// The writes per second of all those households. The default is a node's average in a fleet of 84.
    #[arg(long, default_value_t = 1_240.0, value_name = "WRITES_PER_S")]
    steady_rate: f64,
    /// The pings per second of all those households, each of which a quorum confirms.
    #[arg(long, default_value_t = 0.0, value_name = "PINGS_PER_S")]
    steady_ping_rate: f64,
    #[arg(long, default_value_t = 60.0)]
    steady_duration_s: f64,
    /// The nodes of homestate's gate benchmark. A single node has no replication.
    #[arg(long, default_value_t = SERVER_COUNT)]
    node_count: usize,
    /// The cores of each server. Defaults to the workload's.
    #[arg(long)]
    server_core_count: Option<NonZeroUsize>,
    /// The directory with the `homestate` and `homestate-sim` binaries.
    #[arg(long, env = "HOMESTATE_BIN", value_name = "DIR")]
    homestate_bin: Option<PathBuf>,
    /// The directory with PostgreSQL's `initdb` and `postgres` binaries, version 15 or later.
    #[arg(long, env = "POSTGRES_BIN", value_name = "DIR")]
    postgres_bin: Option<PathBuf>,
    /// The parent of the servers' temporary data directories. It must be on a real disk.
    #[arg(long, default_value = "/var/tmp", value_name = "DIR")]
    data_directory: PathBuf,
    /// Prints every run's measurements as one JSON object.
    #[arg(long)]
    json: bool,
}

/// The cores of each server and of the clients, assigned as the fleet runner does.
struct Cores {
    all: Vec<usize>,
    servers: Vec<Vec<usize>>,
    clients: Vec<usize>,
}

impl Cores {
    fn assign(server_count: usize, cores_each: usize) -> Result<Self> {
        let all = os::list_allowed_cores()?;
        let list_cores =
            |server| (0..cores_each).map(|offset| all[(server * cores_each + offset) % all.len()]).collect();
        let servers = (0..server_count).map(list_cores).collect();
        let remaining = all.get(server_count * cores_each..).filter(|cores| !cores.is_empty());
        Ok(Self { servers, clients: remaining.unwrap_or(&all).to_vec(), all })
    }
}

/// What every benchmark needs.
struct Environment {
    arguments: Arguments,
    cores: Cores,
    work: Work,
}

impl Environment {
    fn create_data_directory(&self) -> Result<tempfile::TempDir> {
        let parent = &self.arguments.data_directory;
        let directory = tempfile::Builder::new().prefix("homestate-bench-").tempdir_in(parent);
        directory.with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}

async fn run_benchmarks(environment: &Environment) -> Result<Report> {
    let arguments = &environment.arguments;
    let mut report = Report::default();
    for repeat in 1..=arguments.repeats {
        for &benchmark in &arguments.benchmarks {
            for &system in &arguments.systems {
                let measurements = match (benchmark, system) {
                    (Benchmark::Reconnect, System::Homestate) => homestate::run_reconnects(environment).await,
                    (Benchmark::Reconnect, System::Postgres) => postgres::run_reconnects(environment).await,
                    #[cfg(not(feature = "crdt"))]
                    (Benchmark::Reconnect, System::Loro | System::Automerge) => {
                        anyhow::bail!("{system:?} needs the feature crdt")
                    }
                    #[cfg(feature = "crdt")]
                    (Benchmark::Reconnect, System::Loro) => crdt::run_reconnects::<crdt::Loro>(environment),
                    #[cfg(feature = "crdt")]
                    (Benchmark::Reconnect, System::Automerge) => crdt::run_reconnects::<crdt::Automerge>(environment),
                    (Benchmark::Gate, System::Homestate) => homestate::run_gate(environment).await,
                    (Benchmark::Gate, System::Postgres) => postgres::run_gate(environment).await,
                    (Benchmark::Gate, System::Loro | System::Automerge) => continue,
                    (Benchmark::Steady, System::Homestate) => homestate::run_steady_state(environment).await,
                    (Benchmark::Steady, _) => continue,
                };
                let label = format!("run {repeat} of {benchmark:?} on {system:?}");
                let measurements = measurements.with_context(|| format!("{label} failed"))?;
                eprintln!("{label}: {measurements:.2?}");
                report.add_run(system, measurements);
            }
        }
    }
    Ok(report)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    for (name, value) in [
        ("--repeats", arguments.repeats as f64),
        ("--scale", arguments.scale),
        ("--crdt-household-count", arguments.crdt_household_count as f64),
        ("--client-count", arguments.client_count as f64),
        ("--gate-item-count", arguments.gate_item_count as f64),
        ("--gate-duration-s", arguments.gate_duration_s),
        ("--gate-rate", arguments.gate_rate.unwrap_or(1.0)),
        ("--steady-household-count", arguments.steady_household_count as f64),
        ("--steady-rate", arguments.steady_rate),
        ("--steady-duration-s", arguments.steady_duration_s),
        ("--node-count", arguments.node_count as f64),
    ] {
        ensure!(value.is_finite() && value > 0.0, "{name} is {value}, expected a number above 0");
    }
    ensure!(
        arguments.node_count == SERVER_COUNT
            || (arguments.systems == [System::Homestate] && arguments.benchmarks == [Benchmark::Gate]),
        "--node-count {} needs --systems homestate and --benchmarks gate",
        arguments.node_count
    );
    let ping_rate = arguments.steady_ping_rate;
    ensure!(ping_rate.is_finite() && ping_rate >= 0.0, "--steady-ping-rate is {ping_rate}, expected a number from 0");
    let work = Work::load(&arguments.workload, arguments.scale)?;
    let cores_each = arguments.server_core_count.map_or(work.workload.servers.cores_each, usize::from);
    let cores = Cores::assign(arguments.node_count, cores_each)?;
    os::restrict_cores(&cores.clients)?;
    let environment = Environment { arguments, cores, work };
    let report = tokio::runtime::Runtime::new()?.block_on(async {
        // Dropping the benchmark stops its servers and deletes their data.
        tokio::select! {
            report = run_benchmarks(&environment) => report,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        }
    })?;
    println!("{}", if environment.arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
