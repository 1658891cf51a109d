//! The server processes of this machine: start, clocks, cold start, faults and resource use.
//!
//! Every method runs on the main thread, as one of several concurrent futures.

mod faults;
mod process;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use homestate_server::{NodeId, admin::AdminClient, launcher::ClusterDirectory};
use parking_lot::Mutex;
use process::{ProcessOptions, ServerProcess};
use tokio::time::sleep;

use super::{
    measure::AFTER_VERIFICATION_S,
    os::{self, MemoryCgroup},
    random::{derive_rng, draw_uniform},
    results::{RunResult, ServerBytes, ServerResult},
    schedule::{Timeline, get_virtual_origin_s, list_gauge_times, read_unix_time_s},
    usage::{self, Readings, Source, Usage},
    workload::{FaultKind, Metric, Workload},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(60);
const METRICS_TIMEOUT: Duration = Duration::from_millis(900);
const STARTUP_DURATION: Duration = Duration::from_secs(5);
const STORAGE_SAMPLE_INTERVAL_S: f64 = 10.0;
/// The servers count as idle once they report so and use less than this many cores each.
const IDLE_CORE_COUNT: f64 = 0.1;
const IDLE_WINDOW: Duration = Duration::from_millis(250);
/// A server that keeps exiting ends the run.
const MAX_UNSCHEDULED_EXIT_COUNT: u64 = 10;

pub struct ServerOptions<'a> {
    /// The `homestate` binary.
    pub program: &'a Path,
    pub output_directory: &'a Path,
    pub machine: &'a str,
    /// The index and the cores of each server that runs on this machine.
    pub placements: Vec<(usize, Vec<usize>)>,
    pub cgroup_parent: Option<&'a Path>,
    pub environment: Vec<(&'static str, String)>,
}

struct Server {
    /// The workload's index, from 0.
    index: usize,
    id: NodeId,
    process: ServerProcess,
    data_directory: PathBuf,
    clock_skew_ms: f64,
    /// Indexes into `Workload::faults`.
    active_faults: Mutex<Vec<usize>>,
    /// The gate decisions of the processes that faults have ended.
    earlier_decision_count: Mutex<u64>,
    power: faults::PowerState,
}

pub struct Servers<'a> {
    workload: &'a Workload,
    machine: &'a str,
    cluster: ClusterDirectory,
    admin: AdminClient,
    servers: Vec<Server>,
    /// The virtual clock minus the real clock.
    clock_offset_s: Mutex<f64>,
    pub result: Mutex<RunResult>,
}

fn get_memory_limit_bytes(workload: &Workload) -> u64 {
    (workload.servers.memory_gib_each * f64::from(1 << 30)) as u64
}

impl<'a> Servers<'a> {
    /// Starts the processes with clocks that show the virtual time `clock_s`.
    pub fn start(
        workload: &'a Workload,
        cluster: ClusterDirectory,
        options: ServerOptions<'a>,
        clock_s: f64,
    ) -> Result<Self> {
        let mut result = RunResult::default();
        if options.cgroup_parent.is_none() {
            result.unenforced_fields.push("memory_gib_each".to_owned());
            let note =
                "memory_gib_each needs --cgroup-parent: the page cache was unlimited, and only peak RSS was checked";
            result.notes.push(note.to_owned());
        }
        let (expected_factor, factor) = (workload.servers.replication_factor, cluster.get_replication_factor());
        if expected_factor != usize::from(factor) {
            result.unsupported.push(format!(
                "replication_factor = {expected_factor}: the cluster was provisioned with {factor}; affects every criterion"
            ));
        }
        let has_power_loss = workload.has_fault(FaultKind::PowerLossServer);
        let preload_library =
            has_power_loss.then(|| homestate_powerloss::install_library(options.output_directory)).transpose()?;
        let create_server = |(index, cores): (usize, Vec<usize>)| {
            let id = cluster.get_nodes().get(index).with_context(|| format!("the cluster has no server {index}"))?.id;
            let limit_bytes = get_memory_limit_bytes(workload);
            let create_cgroup = |parent| {
                MemoryCgroup::create(parent, &format!("homestate-{}-{index}", std::process::id()), limit_bytes)
            };
            let process = ServerProcess::new(ProcessOptions {
                arguments: cluster.build_command(options.program, id),
                log_path: options.output_directory.join(format!("server-{index}.log")),
                cores,
                cgroup: options.cgroup_parent.map(create_cgroup).transpose()?,
                preload_library: preload_library.clone(),
                environment: options.environment.clone(),
            });
            let skew_ms = workload.clocks.server_offset_ms;
            let clock_skew_ms =
                draw_uniform(&mut derive_rng(workload.seed, "server clock", index as u64), [-skew_ms, skew_ms]);
            let data_directory = cluster.get_data_directory(id);
            anyhow::Ok(Server {
                index,
                id,
                process,
                data_directory,
                clock_skew_ms,
                active_faults: Mutex::default(),
                earlier_decision_count: Mutex::default(),
                power: Default::default(),
            })
        };
        let servers = options.placements.iter().cloned().map(create_server).collect::<Result<_>>()?;
        let clock_offset_s = Mutex::new(get_virtual_origin_s(workload) + clock_s - read_unix_time_s());
        let servers = Self {
            workload,
            machine: options.machine,
            admin: cluster.build_admin_client()?,
            cluster,
            servers,
            clock_offset_s,
            result: Mutex::new(result),
        };
        servers.servers.iter().try_for_each(|server| servers.start_server(server))?;
        Ok(servers)
    }

    fn start_server(&self, server: &Server) -> Result<()> {
        self.cluster.write_test_controls(server.id, &self.build_controls(server))?;
        server.process.start()
    }

    /// Waits until every shard has all its replicas and its preferred leader.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        let deadline = tokio::time::Instant::now() + HEALTH_TIMEOUT;
        loop {
            let status = self.admin.wait_until_healthy(HEALTH_TIMEOUT).await?;
            if status.leaders_settled || tokio::time::Instant::now() >= deadline {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the virtual time that the servers' clocks show.
    pub fn get_clock_s(&self) -> f64 {
        *self.clock_offset_s.lock() + read_unix_time_s() - get_virtual_origin_s(self.workload)
    }

    /// Makes the servers' clocks show the virtual time `clock_s` now.
    pub async fn set_clocks(&self, clock_s: f64) -> Result<()> {
        *self.clock_offset_s.lock() = get_virtual_origin_s(self.workload) + clock_s - read_unix_time_s();
        try_join_all(self.servers.iter().map(|server| self.send_controls(server))).await.map(drop)
    }

    /// Ends setup: lets its deferred work finish, and restarts cold if the workload asks for it.
    pub async fn prepare_measurement(&self) -> Result<()> {
        // On several machines the clock decides when the servers restart and when the run starts.
        let has_all_servers = self.servers.len() == self.cluster.get_nodes().len();
        if has_all_servers {
            self.wait_until_idle().await;
        }
        self.record_storage(f64::NEG_INFINITY).await?;
        if self.workload.run.cold_start {
            self.stop(libc::SIGTERM).await?;
        }
        for server in &self.servers {
            if self.workload.run.cold_start {
                os::evict_directory(&server.data_directory)?;
                server.process.take_peak_resident_bytes();
                self.start_server(server)?;
            }
        }
        if has_all_servers {
            self.wait_until_healthy().await?;
            self.wait_until_idle().await;
        } else {
            sleep(STARTUP_DURATION).await;
        }
        for server in &self.servers {
            if self.workload.run.cold_start {
                // Startup may have read household files.
                os::evict_directory(&server.data_directory)?;
            }
            server.process.check_preload_library()?;
            server.power.track_writes(self.workload, &server.data_directory)?;
        }
        Ok(())
    }

    pub async fn stop(&self, signal: libc::c_int) -> Result<()> {
        try_join_all(self.servers.iter().map(|server| server.process.stop(signal))).await.map(drop)
    }

    /// Ends the processes and returns the measurements.
    pub async fn kill(self) -> Result<RunResult> {
        self.stop(libc::SIGKILL).await?;
        Ok(self.result.into_inner())
    }

    /// Counts and restarts the servers that exit unasked. Returns only with an error.
    pub async fn supervise(&self) -> Result<()> {
        loop {
            sleep(4 * POLL_INTERVAL).await;
            for server in &self.servers {
                let Some(status) = server.process.poll_unscheduled_exit() else { continue };
                let message =
                    format!("server {} exited with {status}: {}", server.index, server.process.read_last_log_lines());
                let mut result = self.result.lock();
                result.pass.unscheduled_exit_count += 1;
                ensure!(result.pass.unscheduled_exit_count < MAX_UNSCHEDULED_EXIT_COUNT, message);
                result.findings.push(message);
                self.start_server(server)?;
            }
        }
    }

    /// Injects the faults and measures the servers from 0 s until `drained` has completed and
    /// deferred work has stopped.
    pub async fn measure(&self, timeline: Timeline, drained: impl Future<Output = Result<()>>) -> Result<()> {
        let initial_term_count = self.count_terms().await;
        timeline.sleep_until(0.0).await;
        let start_cpu_s: Vec<f64> = self.servers.iter().map(|server| server.process.read_cpu_time_s()).collect();
        let read_cpu_s = |index: usize| self.servers[index].process.read_cpu_time_s() - start_cpu_s[index];
        let sample_usage = async {
            let (machine, end_s) = (self.machine, self.workload.run.measured_duration_s);
            let record_server = |server| {
                let server: &Server = server;
                Usage::record(machine, Source::Server(server.index), timeline, end_s, async move || {
                    self.read_usage(server).await
                })
            };
            let (mut usages, machine_usage) = tokio::join!(
                join_all(self.servers.iter().map(record_server)),
                Usage::record(machine, Source::Machine, timeline, end_s, async || usage::read_machine()),
            );
            usages.push(machine_usage);
            self.result.lock().usages = usages;
            Ok(())
        };
        let sample_storage = async {
            let periodic_times = (1..).map(|index| f64::from(index) * STORAGE_SAMPLE_INTERVAL_S);
            let mut times = list_gauge_times(self.workload, Metric::StorageAmplification);
            times.extend(periodic_times.take_while(|&time_s| time_s < self.workload.run.measured_duration_s));
            times.sort_by(f64::total_cmp);
            times.dedup();
            for time_s in times {
                timeline.sleep_until(time_s).await;
                self.record_storage(time_s).await?;
            }
            Ok(())
        };
        tokio::try_join!(self.run_faults(timeline), sample_usage, sample_storage, drained)?;
        let drained_s = timeline.get_time_s();
        self.wait_until_idle().await;
        let term_count = self.count_terms().await.saturating_sub(initial_term_count);
        let mut result = self.result.lock();
        if self.is_reporting() {
            result.add_count("raft_terms", term_count);
        }
        result.phase_durations_s.push(("5_deferred_work".to_owned(), timeline.get_time_s() - drained_s));
        for (index, server) in self.servers.iter().enumerate() {
            let (cpu_s, peak_resident_bytes) = (read_cpu_s(index), server.process.take_peak_resident_bytes());
            // With a cgroup the kernel enforces the limit, and RSS includes pages that other processes are charged for.
            if !server.process.has_memory_limit() && peak_resident_bytes > get_memory_limit_bytes(self.workload) {
                let limit_gib = self.workload.servers.memory_gib_each;
                result.errors.push(format!(
                    "server {} had {peak_resident_bytes} resident bytes, above memory_gib_each = {limit_gib}",
                    server.index
                ));
            }
            result.servers.push(ServerResult { index: server.index, cpu_s, peak_resident_bytes });
        }
        Ok(())
    }

    /// A server that is stopped or too busy to answer has no metrics.
    async fn read_usage(&self, server: &Server) -> Readings {
        let mut readings = server.process.get_pid().map(usage::read_process).unwrap_or_default();
        if let Ok(Ok(text)) = tokio::time::timeout(METRICS_TIMEOUT, self.admin.get_metrics(server.id)).await {
            readings.extend(usage::parse_metrics(&text));
        }
        readings
    }

    /// With several machines, one of them reports for the cluster.
    fn is_reporting(&self) -> bool {
        self.servers.iter().any(|server| server.index == 0)
    }

    /// Returns the sum of the shards' Raft terms. Each leader change adds at least 1.
    async fn count_terms(&self) -> u64 {
        let nodes = self.cluster.get_nodes().iter().filter(|_| self.is_reporting());
        let statuses = join_all(nodes.map(|node| self.admin.get_node_status(node.id))).await;
        let mut terms = BTreeMap::<_, u64>::new();
        for replica in statuses.into_iter().flatten().flat_map(|status| status.replicas) {
            terms.entry(replica.shard).and_modify(|term| *term = replica.term.max(*term)).or_insert(replica.term);
        }
        terms.values().sum()
    }

    pub async fn record_final_storage(&self) -> Result<()> {
        self.record_storage(AFTER_VERIFICATION_S).await
    }

    /// Records an error if the servers are still busy after `drain_timeout_s`.
    pub async fn wait_until_idle(&self) {
        let read_cpu_s = || self.servers.iter().map(|server| server.process.read_cpu_time_s()).sum::<f64>();
        let poll = async {
            loop {
                let start_cpu_s = read_cpu_s();
                sleep(IDLE_WINDOW).await;
                let core_count = (read_cpu_s() - start_cpu_s) / IDLE_WINDOW.as_secs_f64() / self.servers.len() as f64;
                let statuses =
                    try_join_all(self.servers.iter().map(|server| self.admin.get_node_status(server.id))).await;
                if core_count < IDLE_CORE_COUNT
                    && statuses.is_ok_and(|statuses| statuses.iter().all(|status| status.background_idle))
                {
                    return;
                }
            }
        };
        let timeout = Duration::from_secs_f64(self.workload.run.drain_timeout_s);
        if tokio::time::timeout(timeout, poll).await.is_err() {
            self.result.lock().errors.push(format!("the servers still had deferred work after {timeout:?}"));
        }
    }

    async fn record_storage(&self, time_s: f64) -> Result<()> {
        let directories: Vec<PathBuf> = self.servers.iter().map(|server| server.data_directory.clone()).collect();
        let measure =
            move || directories.iter().map(|path| os::measure_directory_bytes(path) as f64).collect::<Vec<_>>();
        let byte_counts = tokio::task::spawn_blocking(measure).await?;
        let mut result = self.result.lock();
        result.pass.peak_storage_gb = result.pass.peak_storage_gb.max(byte_counts.iter().sum::<f64>() / 1e9);
        for (server, byte_count) in self.servers.iter().zip(byte_counts) {
            result.server_stored_bytes.push(ServerBytes { server_index: server.index, time_s, byte_count });
        }
        Ok(())
    }
}
