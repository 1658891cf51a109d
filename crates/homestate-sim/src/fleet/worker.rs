//! `homestate-sim worker`: runs and verifies a share of a workload's households.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use homestate_check::history::read_clock_ns;
use homestate_server::{config::NodeAddresses, launcher::ClusterDirectory};
use tokio_util::sync::CancellationToken;

use super::{
    arguments::WorkerArguments,
    household::{Context, Household},
    light::{LightHousehold, Topology},
    os,
    plan::{DAY_S, HouseholdPlan, assign_households, plan_households, plan_sync_times},
    results::RunResult,
    schedule::{Barrier, COLD_START_LEAD_S, CONNECT_LEAD_S, Timeline, get_history_clock_s, list_period_boundaries},
    setup_cache::{SetupEntry, SetupMode},
    usage::{self, Source, Usage},
    values::ValueGenerator,
    workload::FaultKind,
};

/// The households that connect at once before the start.
const CONNECT_CONCURRENCY: usize = 96;
/// The time between two light households' connections. Handshakes that queue in the worker would count as round trips.
const LIGHT_CONNECT_INTERVAL: Duration = Duration::from_millis(10);
/// The light households that all workers together set up or verify at once. Each has one HTTP connection to a server.
const LIGHT_CONCURRENCY_PER_SERVER: usize = 32;
/// For stores on a disk. In memory they never wait, and more threads would only take turns with cold caches.
const BLOCKING_THREADS_PER_THREAD: usize = 8;
/// A thread starts only if all others are busy.
const MAX_APPLICATION_THREADS: usize = 256;
/// One block size for each of mimalloc's page sizes, which share no memory, and about the bytes by
/// which one device grows them in a measured phase.
const HEAP_RESERVES: [(usize, usize); 4] =
    [(4 << 10, 128 << 10), (32 << 10, 96 << 10), (256 << 10, 192 << 10), (1 << 20, 16 << 10)];
/// Each thread has its own pages for every block size.
const DEVICE_RESERVES_PER_THREAD: usize = 128;

struct Worker<'a> {
    arguments: &'a WorkerArguments,
    context: Arc<Context>,
    households: Vec<Arc<Household>>,
    light_households: Vec<Arc<LightHousehold>>,
    thread_count: usize,
    result: RunResult,
}

pub fn run_worker(arguments: &WorkerArguments) -> Result<()> {
    let &WorkerArguments { worker_index, worker_count, .. } = arguments;
    ensure!(worker_index < worker_count, "--worker-index is {worker_index}, expected less than {worker_count}");
    let workload = arguments.common.load_workload()?;
    let output_directory = &arguments.common.output_directory;
    if workload.has_fault(FaultKind::PowerLossDevice) && !homestate_powerloss::is_library_loaded(std::process::id())? {
        return restart_with_power_loss_layer(arguments);
    }
    let device_directory = arguments.devices.create_directory(&workload, output_directory)?;
    let cluster = ClusterDirectory::open(&arguments.cluster)?;
    ensure!(
        workload.load_balancer.is_none() || arguments.start_at.is_none(),
        "load_balancer is supported only by `run`"
    );
    let thread_count = arguments.thread_count.unwrap_or(os::list_allowed_cores()?.len()).max(1);
    let plans: Vec<_> =
        assign_households(&plan_households(&workload), worker_index, worker_count).into_iter().cloned().collect();
    let blocking_factor = if os::is_memory_backed(device_directory.path())? { 1 } else { BLOCKING_THREADS_PER_THREAD };
    // A thread of idle priority that holds a household's lock would delay its online devices and the load generator.
    // Beside light devices, the few stores would starve.
    let is_storm =
        |plan: &HouseholdPlan| !plan.is_light && plan.devices.iter().all(|device| !device.outages.is_empty());
    let is_background = !arguments.equal_priority && plans.iter().all(is_storm);
    let store_thread_count = blocking_factor * thread_count;
    // One more blocking thread waits for the barriers.
    let runtime = build_runtime(thread_count, store_thread_count + 1, is_background)?;
    let application_runtime = build_runtime(1, MAX_APPLICATION_THREADS, is_background)?;
    let admin = cluster.build_admin_client()?.with_retry_timeout(Duration::from_secs(60));
    let build_node_admin = |node: &NodeAddresses| admin.with_nodes(vec![(node.id, node.http_address.clone())]);
    let context = Arc::new(Context {
        generators: workload.item_classes.iter().map(ValueGenerator::calibrate).collect(),
        node_admins: cluster.get_nodes().iter().map(build_node_admin).collect(),
        admin,
        source_addresses: arguments.source_addresses.clone(),
        server_addresses: cluster.get_nodes().iter().map(|node| node.device_address.clone()).collect(),
        node_ids: cluster.get_nodes().iter().map(|node| node.id).collect(),
        device_directory: device_directory.path().to_owned(),
        history_directory: arguments.common.get_history_directory(),
        application_runtime: application_runtime.handle().clone(),
        observer_permits: tokio::sync::Semaphore::new(store_thread_count),
        timeline: OnceLock::new(),
        drain: CancellationToken::new(),
        workload,
    });
    let mut worker = Worker {
        arguments,
        context,
        households: Vec::new(),
        light_households: Vec::new(),
        thread_count,
        result: RunResult::default(),
    };
    let outcome = runtime.block_on(worker.run_phases(plans));
    worker.result.errors.extend(outcome.as_ref().err().map(|error| format!("worker {worker_index}: {error:#}")));
    worker.result.save(output_directory, &format!("worker-{worker_index}"))?;
    runtime.shutdown_background();
    application_runtime.shutdown_background();
    outcome
}

/// The runtime's threads generate the load and emulate the links; its blocking pool runs the
/// devices' stores. A storm can saturate the cores with store work, which in a real fleet delays
/// no other device. With `is_background`, that work yields to every other thread of the run.
fn build_runtime(
    thread_count: usize,
    blocking_thread_count: usize,
    is_background: bool,
) -> std::io::Result<tokio::runtime::Runtime> {
    let started_count = AtomicUsize::new(0);
    let set_priority = move || {
        // The runtime starts its own threads before any of the blocking pool.
        if started_count.fetch_add(1, Ordering::Relaxed) >= thread_count && is_background {
            let _ = os::set_idle_priority();
        }
    };
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).max_blocking_threads(blocking_thread_count);
    // A new thread would fault in its own allocator pages and compression contexts.
    builder.thread_keep_alive(Duration::from_secs(3600));
    builder.on_thread_start(set_priority).enable_all().build()
}

/// Leaves the allocator free memory that is resident. In a virtual machine, the first access to a huge
/// page can stall a thread for 10 ms.
fn prefault_heap(device_count: usize) {
    std::hint::black_box(HEAP_RESERVES.map(|(block_bytes, bytes_per_device)| {
        vec![vec![1u8; block_bytes]; device_count * bytes_per_device / block_bytes]
    }));
}

/// Replaces this process by one in which a power loss can discard unsynced writes.
fn restart_with_power_loss_layer(arguments: &WorkerArguments) -> Result<()> {
    use std::os::unix::process::CommandExt;
    let library = homestate_powerloss::install_library(&arguments.common.output_directory)?;
    let is_restarted = std::env::var("LD_PRELOAD").is_ok_and(|list| list.contains(&*library.to_string_lossy()));
    ensure!(!is_restarted, "the worker cannot preload {}, so a power loss would discard nothing", library.display());
    let mut command = std::process::Command::new(std::env::current_exe()?);
    Err(command
        .args(std::env::args_os().skip(1))
        .env("LD_PRELOAD", homestate_powerloss::build_preload_list(&library))
        .exec())
    .context("cannot restart the worker")
}

/// Runs `job` for each item in its own task, `concurrency` at a time.
async fn run_jobs<T, Job>(
    items: impl IntoIterator<Item = T>,
    concurrency: usize,
    job: impl Fn(T) -> Job,
) -> Result<Vec<Job::Ok>>
where
    Job: futures::TryFuture<Ok: Send + 'static> + Future<Output = Result<Job::Ok>> + Send + 'static,
{
    stream::iter(items)
        .map(|item| tokio::spawn(job(item)))
        .buffer_unordered(concurrency)
        .map(|outcome| outcome?)
        .try_collect()
        .await
}

impl Worker<'_> {
    async fn run_phases(&mut self, plans: Vec<HouseholdPlan>) -> Result<()> {
        let setup_start = Instant::now();
        match self.arguments.get_setup_mode() {
            SetupMode::Generate => self.run_setup(plans).await.context("setup")?,
            SetupMode::Save(entry) => {
                self.run_setup(plans).await.context("setup")?;
                self.save_households(&entry).await.context("saving the setup")?;
                return self.pass_barrier(Barrier::SetupDone).await.map(drop);
            }
            SetupMode::Restore(entry) => self.restore_households(plans, &entry).await.context("restoring the setup")?,
        }
        self.sample_storage();
        let device_count: usize = self.households.iter().map(|household| household.plan.devices.len()).sum();
        let thread_count = if self.light_households.is_empty() { self.thread_count } else { 0 };
        prefault_heap(device_count + thread_count * DEVICE_RESERVES_PER_THREAD);
        self.record_phase("1_history", setup_start);
        let timeline = Timeline::start_at(self.pass_barrier(Barrier::SetupDone).await?);
        let (context, households) = (self.context.clone(), self.households.clone());
        let run = &context.workload.run;
        context.timeline.get_or_init(|| timeline);

        let connects =
            run_jobs(households.clone(), CONNECT_CONCURRENCY, |household| household.connect_online_devices());
        let light_households = self.light_households.clone();
        let is_online = |household: &LightHousehold| household.plan.devices.iter().any(|plan| !plan.is_offline_at(0.0));
        let online_count = light_households.iter().filter(|household| is_online(household)).count().max(1);
        let interval = LIGHT_CONNECT_INTERVAL.min(Duration::from_secs_f64(CONNECT_LEAD_S / 2.0 / online_count as f64));
        let scheduled_households = light_households.iter().scan(tokio::time::Instant::now(), |time, household| {
            *time += if is_online(household) { interval } else { Duration::ZERO };
            Some((*time, household.clone()))
        });
        let light_connects = run_jobs(scheduled_households, 4 * CONNECT_CONCURRENCY, |(time, household)| async move {
            tokio::time::sleep_until(time).await;
            household.connect_online_devices().await
        });
        tokio::try_join!(connects, light_connects).context("connecting the online devices")?;
        if timeline.get_time_s() > 0.0 {
            self.result.notes.push("some online devices connected after 0 s".to_owned());
        }
        let scripts = run_jobs(households.clone(), usize::MAX, |household| household.run_measured_phase());
        let light_scripts = run_jobs(light_households, usize::MAX, LightHousehold::run_measured_phase);
        let start_cpu_s = async {
            timeline.sleep_until(0.0).await;
            let cpu_s = os::read_cpu_time_s(std::process::id());
            timeline.sleep_until(run.measured_duration_s).await;
            context.drain.cancel();
            Ok(cpu_s)
        };
        let (machine, end_s) = (&self.arguments.common.machine, run.measured_duration_s);
        let usages = async {
            let source = Source::Worker(self.arguments.worker_index);
            Ok(tokio::join!(
                Usage::record(machine, Source::Machine, timeline, end_s, async || usage::read_machine()),
                Usage::record(machine, source, timeline, end_s, async || usage::read_process(std::process::id())),
            ))
        };
        let (undrained, light_undrained, start_cpu_s, usages) =
            tokio::try_join!(scripts, light_scripts, start_cpu_s, usages).context("measured phase")?;
        self.result.usages.extend(<[_; 2]>::from(usages));
        self.result.device_cpu_s =
            os::read_cpu_time_s(std::process::id()).zip(start_cpu_s).map_or(0.0, |(end_s, start_s)| end_s - start_s);
        self.result.device_resident_bytes = os::read_peak_resident_bytes(std::process::id()).unwrap_or(0);
        let timeouts = undrained.into_iter().chain(light_undrained).flatten().take(3);
        self.result.errors.extend(
            timeouts.map(|state| format!("the drain exceeded drain_timeout_s = {}: {state}", run.drain_timeout_s)),
        );

        self.pass_barrier(Barrier::Drained).await?;
        self.sample_storage();
        self.households.clear();
        let verify_start = Instant::now();
        if !self.light_households.is_empty() {
            // The samples of a run whose cluster has not recovered show why.
            let topology = Topology::wait_for_leaders(&context).await.map(Arc::new);
            let topology = topology.map_err(|error| self.result.errors.push(format!("verification: {error:#}"))).ok();
            let (households, concurrency) = (std::mem::take(&mut self.light_households), self.get_light_concurrency());
            let results = run_jobs(households, concurrency, |household| household.verify(topology.clone())).await;
            results.context("verification")?.into_iter().for_each(|result| self.result.merge(result));
        }
        let results =
            run_jobs(households, self.thread_count, |household| household.verify()).await.context("verification")?;
        results.into_iter().for_each(|result| self.result.merge(result));
        self.record_phase("6_verify", verify_start);
        Ok(())
    }

    fn get_light_concurrency(&self) -> usize {
        (LIGHT_CONCURRENCY_PER_SERVER * self.context.node_ids.len()).div_ceil(self.arguments.worker_count)
    }

    /// Does nothing in a child of `run`, which times the phases itself.
    fn record_phase(&mut self, name: &str, start: Instant) {
        if self.arguments.start_at.is_some() {
            let duration_s = start.elapsed().as_secs_f64();
            eprintln!("worker {}: {} took {duration_s:.1} s", self.arguments.worker_index, &name[2..]);
            self.result.phase_durations_s.push((name.to_owned(), duration_s));
        }
    }

    async fn run_setup(&mut self, plans: Vec<HouseholdPlan>) -> Result<()> {
        let (context, concurrency) = (self.context.clone(), 2 * self.thread_count);
        let workload = &context.workload;
        // They enroll before the servers' clocks advance, which would expire their invites.
        let (light_plans, plans): (Vec<_>, Vec<_>) = plans.into_iter().partition(|plan| plan.is_light);
        // On several machines the servers start with the workers.
        let topology = Arc::new(Topology::wait_for_leaders(&context).await?);
        let create = |plan| LightHousehold::create(context.clone(), topology.clone(), plan);
        self.light_households = run_jobs(light_plans, self.get_light_concurrency(), create).await?;
        self.households = run_jobs(plans, concurrency, |plan| Household::create(context.clone(), plan)).await?;
        // The busiest households start first, so that none finishes a step long after the others.
        self.households.sort_by(|left, right| right.plan.rate_multiplier.total_cmp(&left.plan.rate_multiplier));
        let mut start_s = -workload.run.history_days * DAY_S;
        for end_s in plan_sync_times(workload) {
            // Only budget periods depend on the servers' clocks, and only `run` advances them.
            let advances_clocks = workload.budget.is_some() && self.arguments.start_at.is_none();
            let start_ns = read_clock_ns();
            if advances_clocks {
                self.pass_barrier(Barrier::History { time_s: end_s }).await?;
            }
            run_jobs(self.households.clone(), concurrency, |household| household.run_history([start_s, end_s])).await?;
            if advances_clocks {
                // The step's operations have virtual times on both sides of the boundary.
                for _ in list_period_boundaries(
                    workload,
                    get_history_clock_s(workload, start_s),
                    get_history_clock_s(workload, end_s),
                ) {
                    self.households
                        .iter()
                        .for_each(|household| household.record_period_boundary(start_ns, read_clock_ns()));
                }
            }
            start_s = end_s;
        }
        Ok(())
    }

    async fn save_households(&mut self, entry: &SetupEntry) -> Result<()> {
        run_jobs(self.households.drain(..), self.thread_count, |household| household.save(entry.clone())).await?;
        self.light_households.drain(..).try_for_each(|household| household.save(entry))
    }

    async fn restore_households(&mut self, plans: Vec<HouseholdPlan>, entry: &SetupEntry) -> Result<()> {
        let (light_plans, plans): (Vec<_>, Vec<_>) = plans.into_iter().partition(|plan| plan.is_light);
        let restore_light = |plan| LightHousehold::restore(self.context.clone(), plan, entry);
        self.light_households = light_plans.into_iter().map(restore_light).collect::<Result<_>>()?;
        let restore = |plan| {
            let (context, entry) = (self.context.clone(), entry.clone());
            async move { tokio::task::spawn_blocking(move || Household::restore(context, plan, &entry)).await? }
        };
        self.households = run_jobs(plans, self.thread_count, restore).await?;
        Ok(())
    }

    /// Waits for the other workers and the servers, and returns the start time.
    async fn pass_barrier(&mut self, barrier: Barrier) -> Result<f64> {
        let Some(start_unix_s) = self.arguments.start_at else {
            println!("{}", serde_json::to_string(&barrier)?);
            let line = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await?;
            return line.context("standard input is closed; pass --start-at")??.parse().context("invalid start time");
        };
        let (timeline, run) = (Timeline::start_at(start_unix_s), &self.context.workload.run);
        if barrier == Barrier::SetupDone {
            let late_s = timeline.get_time_s() + COLD_START_LEAD_S;
            if late_s > 0.0 {
                // The run fails, but these households are still checked.
                self.result.errors.push(format!("setup ended {late_s:.0} s too late for --start-at"));
            }
            timeline.sleep_until(-CONNECT_LEAD_S).await;
        } else {
            // The hosts measure CPU time until shortly after the drain's timeout.
            timeline.sleep_until(run.measured_duration_s + run.drain_timeout_s + 2.0).await;
        }
        Ok(start_unix_s)
    }

    fn sample_storage(&mut self) {
        let stored_gb = os::measure_directory_bytes(&self.context.device_directory) as f64 / 1e9;
        self.result.pass.peak_storage_gb = self.result.pass.peak_storage_gb.max(stored_gb);
    }
}
