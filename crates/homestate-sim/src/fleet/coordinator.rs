//! `homestate-sim run`: runs the servers and the workers of a workload on this machine.
//!
//! A worker prints each [`Barrier`] that it reaches as a line of JSON, and continues when it reads a
//! line with the start time (0 until that is known). Nothing else passes between the processes.

use std::{
    fs,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use homestate_server::launcher::{ClusterDirectory, ClusterOptions};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdin, ChildStdout, Command},
    signal::unix::{SignalKind, signal},
    time::timeout,
};

use super::{
    archive::Archive,
    arguments::RunArguments,
    os,
    plan::{DAY_S, HouseholdPlan, count_workers, plan_households},
    report::{Report, write_reports},
    results::is_result_file,
    schedule::{Barrier, Timeline, get_history_clock_s, read_unix_time_s},
    servers::{ServerOptions, Servers},
    setup_cache::{SetupEntry, SetupMode, copy_cluster},
    usage::{Source, Usage},
    workload::Workload,
};

const CORES_PER_WORKER: usize = 2;
/// The time that one core is given to connect one online device before the start.
const CONNECT_CORE_S: f64 = 0.008;
const LIGHT_CONNECT_CORE_S: f64 = 0.003;
const SOURCE_ADDRESSES_PER_WORKER: usize = 4;
/// Lets the workers report their own timeout, which names the unfinished households.
const TIMEOUT_GRACE_S: f64 = 10.0;
const MAX_UNREPORTED_STOLEN_CORES: f64 = 0.25;
/// Above this, the stores of returning devices wait for cores. The load generator's lag does not show that, because
/// its threads have a higher priority.
const MAX_UNREPORTED_DEVICE_UTILIZATION: f64 = 0.8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

struct Worker {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

/// Gives each server its own cores and the devices the rest, or shares all of them if too few.
struct CoreAssignment {
    servers: Vec<(usize, Vec<usize>)>,
    devices: Vec<usize>,
    is_shared: bool,
}

fn assign_cores(workload: &Workload, cores: &[usize]) -> CoreAssignment {
    let cores_each = workload.servers.cores_each;
    let shared_core_count = workload.servers.shared_core_count;
    let server_core_count = shared_core_count.unwrap_or(workload.servers.count * cores_each);
    let is_shared = server_core_count >= cores.len();
    let list_cores = |index: usize| match shared_core_count {
        Some(count) => cores.iter().copied().take(count).collect(),
        None => (0..cores_each).map(|offset| cores[(index * cores_each + offset) % cores.len()]).collect(),
    };
    let servers = (0..workload.servers.count).map(|index| (index, list_cores(index))).collect();
    CoreAssignment { servers, devices: cores[if is_shared { 0 } else { server_core_count }..].to_vec(), is_shared }
}

pub async fn run_workload(arguments: &RunArguments) -> Result<Report> {
    let workload = arguments.common.load_workload()?;
    let allowed_cores = os::list_allowed_cores()?;
    let mut mode = SetupMode::Generate;
    if let Some(cache_directory) = &arguments.setup_cache {
        let entry = SetupEntry::locate(cache_directory, &arguments.common)?;
        if !entry.0.exists() {
            fs::create_dir_all(cache_directory)?;
            let partial = tempfile::Builder::new().prefix("partial-").tempdir_in(cache_directory)?;
            let mode = SetupMode::Save(SetupEntry(partial.path().to_owned()));
            let errors = run_processes(arguments, &workload, &allowed_cores, &mode).await?;
            ensure!(errors.is_empty(), "the setup was not saved: {}", errors.join("; "));
            fs::rename(partial.path(), &entry.0).with_context(|| format!("cannot create {}", entry.0.display()))?;
        }
        mode = SetupMode::Restore(entry);
    }
    run_processes(arguments, &workload, &allowed_cores, &mode).await?;
    write_reports(&workload, &arguments.common.output_directory)
}

/// Starts the servers and the workers, and saves the servers' results. Returns the errors among them.
async fn run_processes(
    arguments: &RunArguments,
    workload: &Workload,
    allowed_cores: &[usize],
    mode: &SetupMode,
) -> Result<Vec<String>> {
    let setup_start = Instant::now();
    let output_directory = &arguments.common.output_directory;
    let program = arguments.servers.find_program()?;
    let cluster_path = output_directory.join("cluster");
    remove_earlier_run(arguments, &cluster_path)?;
    let cores = assign_cores(workload, allowed_cores);
    os::restrict_cores(&cores.devices)?;
    let device_directory = arguments.devices.create_directory(workload, output_directory)?;
    let mut cluster_options = ClusterOptions {
        enable_test_controls: true,
        admission: workload.servers.admission.clone(),
        worker_thread_count: workload.servers.shared_core_count.map(|_| workload.servers.cores_each),
        store_idle_timeout_s: arguments.store_idle_timeout_s,
        public_addresses: workload.load_balancer.iter().flat_map(|balancer| balancer.list_public_addresses()).collect(),
        replication_factor: Some(workload.servers.replication_factor.try_into().context("replication_factor")?),
        ..ClusterOptions::for_loopback(workload.servers.count, None)?
    };
    for (index, node) in cluster_options.nodes.iter_mut().enumerate() {
        workload.servers.get_zone(index).inspect(|zone| node.zone = zone.to_string());
    }
    let (cluster, clock_s) = if let SetupMode::Restore(entry) = mode {
        copy_cluster(&entry.get_path("cluster"), &cluster_path)?;
        (ClusterDirectory::open(&cluster_path)?, entry.read_state("clock")?)
    } else {
        let history_start_s = get_history_clock_s(workload, -workload.run.history_days * DAY_S);
        (ClusterDirectory::create(&cluster_path, cluster_options)?, history_start_s)
    };
    let (admin, archive) = (
        cluster.build_admin_client()?,
        arguments.archive.map(|kind| Archive::create(kind, &cluster_path)).transpose()?,
    );
    let server_options = ServerOptions {
        program: &program,
        output_directory,
        machine: &arguments.common.machine,
        placements: cores.servers.clone(),
        cgroup_parent: arguments.servers.cgroup_parent.as_deref(),
        environment: archive.as_ref().map(|archive| archive.environment.clone()).unwrap_or_default(),
    };
    let servers = Servers::start(workload, cluster, server_options, clock_s)?;
    if cores.is_shared {
        let note =
            format!("servers and devices shared {} cores, so latency results are not comparable", cores.devices.len());
        servers.result.lock().notes.push(note);
        servers.result.lock().unenforced_fields.push("cores_each".to_owned());
    }

    let mut workers = Vec::new();
    let phases = async {
        servers.wait_until_healthy().await?;
        if let Some(archive) = &archive {
            archive.start(&admin).await?;
        }
        workers = start_workers(arguments, workload, &cluster_path, device_directory.path(), &cores, mode)?;
        let timeout_s = workload.run.setup_timeout_s;
        let setup = run_setup(workload, &servers, &mut workers, mode, setup_start);
        timeout(get_timeout(arguments, timeout_s).saturating_sub(setup_start.elapsed()), setup)
            .await
            .with_context(|| format!("setup exceeded setup_timeout_s = {timeout_s}"))??;
        if let SetupMode::Save(entry) = mode {
            servers.stop(libc::SIGTERM).await?;
            entry.write_state("clock", &servers.get_clock_s())?;
            return copy_cluster(&cluster_path, &entry.get_path("cluster"));
        }
        run_phases(arguments, workload, &servers, archive.as_ref(), &mut workers, cores.devices.len()).await
    };
    let mut terminate = signal(SignalKind::terminate())?;
    let outcome = tokio::select! {
        outcome = phases => outcome,
        outcome = servers.supervise() => outcome,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted by SIGINT")),
        _ = terminate.recv() => Err(anyhow::anyhow!("interrupted by SIGTERM")),
    };
    for worker in &mut workers {
        let _ = worker.child.kill().await;
    }
    let mut result = servers.kill().await?;
    result.errors.extend(outcome.err().map(|error| format!("{error:#}")));
    result.save(output_directory, "servers")?;
    if !arguments.keep_data {
        fs::remove_dir_all(&cluster_path)?;
    }
    Ok(result.errors)
}

/// Removes only what an earlier run of this command left in the output directory.
fn remove_earlier_run(arguments: &RunArguments, cluster_path: &Path) -> Result<()> {
    let output_directory = &arguments.common.output_directory;
    let marker = output_directory.join(".homestate-sim");
    let directories = [cluster_path.to_owned(), arguments.common.get_history_directory()];
    for directory in directories.iter().filter(|directory| directory.exists()) {
        ensure!(marker.exists(), "{} exists and is not from an earlier run", directory.display());
        fs::remove_dir_all(directory)?;
    }
    for entry in fs::read_dir(output_directory)?.flatten().filter(|_| marker.exists()) {
        let name = entry.file_name().to_string_lossy().into_owned();
        if is_result_file(&entry.path()) || (name.starts_with("server-") && name.ends_with(".log")) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(fs::write(marker, "")?)
}

fn start_workers(
    arguments: &RunArguments,
    workload: &Workload,
    cluster_path: &Path,
    device_directory: &Path,
    assignment: &CoreAssignment,
    mode: &SetupMode,
) -> Result<Vec<Worker>> {
    let cores = &assignment.devices;
    let descriptor_limit = homestate_server::raise_descriptor_limit()? as usize;
    let default_count = count_workers(&plan_households(workload), cores.len() / CORES_PER_WORKER, descriptor_limit);
    let worker_count = arguments.worker_count.unwrap_or(default_count).min(workload.count_households()).max(1);
    // Workers are unevenly loaded, so each can use more than its share of the cores.
    let thread_count = (3 * cores.len()).div_ceil(worker_count);
    let start_worker = |worker_index: usize| {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("worker").args(arguments.common.format_arguments());
        command.arg("--cluster").arg(cluster_path).arg("--device-directory").arg(device_directory);
        command.args([
            format!("--worker-index={worker_index}"),
            format!("--worker-count={worker_count}"),
            format!("--thread-count={thread_count}"),
        ]);
        match mode {
            SetupMode::Generate => &mut command,
            SetupMode::Save(entry) => command.arg("--save-setup").arg(&entry.0),
            SetupMode::Restore(entry) => command.arg("--restore-setup").arg(&entry.0),
        };
        let source_indexes =
            (0..SOURCE_ADDRESSES_PER_WORKER).map(|offset| worker_index * SOURCE_ADDRESSES_PER_WORKER + offset);
        command.args(source_indexes.map(|index| format!("--source-address=127.1.{}.{}", index / 250, 1 + index % 250)));
        // Memory that the allocator returned would soon be faulted in again, a huge page at a time.
        command.env("MIMALLOC_PURGE_DELAY", "-1");
        command.args(assignment.is_shared.then_some("--equal-priority"));
        os::confine_child(command.stdin(Stdio::piped()).stdout(Stdio::piped()), cores, None)?;
        let mut child = command.spawn().context("cannot start a worker")?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
        Ok(Worker { child, input, output: BufReader::new(output).lines() })
    };
    (0..worker_count).map(start_worker).collect()
}

/// The timeouts of setup and verification are for the single-machine size.
fn get_timeout(arguments: &RunArguments, timeout_s: f64) -> Duration {
    if arguments.common.multi_machine { Duration::MAX } else { Duration::from_secs_f64(timeout_s) }
}

fn record_phase(workload: &Workload, servers: &Servers<'_>, name: &str, duration_s: f64) {
    eprintln!("{}: {} took {duration_s:.1} s", workload.name, &name[2..]);
    servers.result.lock().phase_durations_s.push((name.to_owned(), duration_s));
}

async fn run_setup(
    workload: &Workload,
    servers: &Servers<'_>,
    workers: &mut [Worker],
    mode: &SetupMode,
    setup_start: Instant,
) -> Result<()> {
    let mut last_progress = setup_start;
    while let Barrier::History { time_s } = wait_for_barrier(servers, workers).await? {
        if last_progress.elapsed() > PROGRESS_INTERVAL {
            eprintln!("{}: generating day {:.1} after {:.0?}", workload.name, time_s / DAY_S, setup_start.elapsed());
            last_progress = Instant::now();
        }
        if workload.run.settles_history {
            servers.wait_until_idle().await;
        }
        servers.set_clocks(get_history_clock_s(workload, time_s)).await?;
        release_barrier(workers, 0.0).await?;
    }
    let name = if matches!(mode, SetupMode::Restore(_)) { "1_cached_history" } else { "1_history" };
    record_phase(workload, servers, name, setup_start.elapsed().as_secs_f64());
    if matches!(mode, SetupMode::Save(_)) {
        servers.wait_until_idle().await;
        return Ok(());
    }
    let restart_start = Instant::now();
    servers.prepare_measurement().await?;
    record_phase(workload, servers, "2_cold_start", restart_start.elapsed().as_secs_f64());
    Ok(())
}

async fn run_phases(
    arguments: &RunArguments,
    workload: &Workload,
    servers: &Servers<'_>,
    archive: Option<&Archive>,
    workers: &mut [Worker],
    device_core_count: usize,
) -> Result<()> {
    let run = &workload.run;
    let record_phase = |name, duration_s| record_phase(workload, servers, name, duration_s);
    let estimate_connect_s = |plan: &HouseholdPlan| {
        let online_count = plan.devices.iter().filter(|device| !device.is_offline_at(0.0)).count();
        online_count as f64 * if plan.is_light { LIGHT_CONNECT_CORE_S } else { CONNECT_CORE_S }
    };
    let connect_core_s: f64 = plan_households(workload).iter().map(estimate_connect_s).sum();
    let start_unix_s = read_unix_time_s() + 2.0 + connect_core_s / device_core_count as f64;
    let timeline = Timeline::start_at(start_unix_s);
    servers.set_clocks(timeline.get_time_s()).await?;
    release_barrier(workers, start_unix_s).await?;
    let drained = async {
        timeline.sleep_until(0.0).await;
        archive.inspect(|archive| archive.begin_measurement());
        let initial_steal_s = os::read_steal_time_s().unwrap_or(0.0);
        let pids = Vec::from_iter(workers.iter().filter_map(|worker| worker.child.id()));
        let read_cpu = async || vec![("cpu_s", pids.iter().filter_map(|&pid| os::read_cpu_time_s(pid)).sum())];
        let machine = &arguments.common.machine;
        let device_usage = Usage::record(machine, Source::Machine, timeline, run.measured_duration_s, read_cpu).await;
        timeline.sleep_until(run.measured_duration_s).await;
        servers.result.lock().notes.extend(describe_device_saturation(&device_usage, device_core_count));
        servers.result.lock().notes.extend(archive.map(Archive::end_measurement));
        let stolen_cores = (os::read_steal_time_s().unwrap_or(0.0) - initial_steal_s) / run.measured_duration_s;
        if stolen_cores > MAX_UNREPORTED_STOLEN_CORES {
            let note = format!("steal time averaged {stolen_cores:.1} cores, which inflates latencies and CPU times");
            servers.result.lock().notes.push(note);
        }
        record_phase("3_measured", run.measured_duration_s);
        let drain =
            timeout(Duration::from_secs_f64(run.drain_timeout_s + TIMEOUT_GRACE_S), wait_for_barrier(servers, workers));
        drain.await.with_context(|| format!("the drain exceeded drain_timeout_s = {}", run.drain_timeout_s))??;
        record_phase("4_drain", timeline.get_time_s() - run.measured_duration_s);
        Ok(())
    };
    servers.measure(timeline, drained).await?;

    let verify_start = Instant::now();
    release_barrier(workers, start_unix_s).await?;
    let exits = timeout(
        get_timeout(arguments, run.verify_timeout_s),
        try_join_all(workers.iter_mut().map(|worker| worker.child.wait())),
    );
    let statuses =
        exits.await.with_context(|| format!("verification exceeded verify_timeout_s = {}", run.verify_timeout_s))??;
    ensure!(statuses.iter().all(|status| status.success()), "a worker failed in verification: {statuses:?}");
    record_phase("6_verify", verify_start.elapsed().as_secs_f64());
    servers.record_final_storage().await
}

/// Returns a note if the workers' `cpu_s` in any second exceeds `MAX_UNREPORTED_DEVICE_UTILIZATION` of `core_count`.
fn describe_device_saturation(usage: &Usage, core_count: usize) -> Option<String> {
    let compute_utilization = |&[[start_s, before_s], [end_s, after_s]]: &[[f64; 2]; 2]| {
        // Readings that follow a late one are too close to it for a rate.
        (start_s, (after_s - before_s) / (end_s - start_s).max(1.0) / core_count as f64)
    };
    let utilizations = usage.series.get("cpu_s")?.array_windows().map(compute_utilization);
    let (time_s, utilization) = utilizations.max_by(|left, right| left.1.total_cmp(&right.1))?;
    (utilization > MAX_UNREPORTED_DEVICE_UTILIZATION).then(|| {
        let percent = 100.0 * utilization;
        format!("the devices used {percent:.0}% of their {core_count} cores at {time_s:.0} s, which inflates latencies")
    })
}

async fn wait_for_barrier(servers: &Servers<'_>, workers: &mut [Worker]) -> Result<Barrier> {
    let read_barrier = async |(index, worker): (usize, &mut Worker)| {
        let Some(line) = worker.output.next_line().await? else {
            let status = worker.child.wait().await?;
            servers.result.lock().pass.unscheduled_exit_count += 1;
            bail!("worker {index} exited with {status}");
        };
        serde_json::from_str(&line).with_context(|| format!("worker {index} printed {line:?}"))
    };
    Ok(try_join_all(workers.iter_mut().enumerate().map(read_barrier)).await?[0])
}

async fn release_barrier(workers: &mut [Worker], start_unix_s: f64) -> Result<()> {
    for worker in workers {
        worker.input.write_all(format!("{start_unix_s}\n").as_bytes()).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_second_of_saturated_device_cores_is_noted() {
        let readings = vec![[0.0, 50.0], [1.0, 50.5], [2.0, 54.1], [3.0, 54.6], [3.001, 54.61]];
        let series = [("cpu_s".to_owned(), readings)].into();
        let usage = Usage { machine: "localhost".to_owned(), source: Source::Machine, series };
        let expected = "the devices used 90% of their 4 cores at 1 s, which inflates latencies";
        assert_eq!(describe_device_saturation(&usage, 4).as_deref(), Some(expected));
        assert_eq!(describe_device_saturation(&usage, 5), None);
    }
}
