//! One household in a worker: its devices, the load on them, and the record of what they did.
//!
//! `setup` enrolls the devices and generates the history, `measured` runs the measured phase and
//! the drain, and `verify` checks the result. All three use `items`, `actions` and `events`.

mod actions;
mod clock;
mod device;
mod events;
mod items;
mod keys;
mod leaves;
mod measured;
mod observe;
mod saved;
mod setup;
mod verify;

pub(crate) use self::{
    actions::{RULE_PREFIX, convert_state, draw_action_class, parse_action_id},
    items::{convert_item, convert_version, hash_value},
    setup::build_request,
    verify::{build_samples, fetch_replicas},
};

use std::{
    collections::BTreeMap,
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use anyhow::Result;
use clock::VirtualClock;
use device::FleetDevice;
use homestate::HouseholdId;
use homestate_check::history::{HistoryWriter, Operation, read_clock_ns};
use homestate_server::{NodeId, admin::AdminClient};
use parking_lot::{Mutex, RwLock};
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    measure::HouseholdLog,
    plan::HouseholdPlan,
    random::{Rng, draw_arrivals, draw_weighted_index},
    results::RunResult,
    schedule::Timeline,
    values::ValueGenerator,
    workload::{Cohort, Workload},
};

/// What the households of a worker share.
pub struct Context {
    pub workload: Workload,
    /// By item class.
    pub generators: Vec<ValueGenerator>,
    pub admin: AdminClient,
    /// By server index.
    pub node_ids: Vec<NodeId>,
    /// The same for the addresses to which devices connect.
    pub server_addresses: Vec<String>,
    /// The same for clients that ask only that server.
    pub node_admins: Vec<AdminClient>,
    /// The local addresses from which light devices connect.
    pub source_addresses: Vec<IpAddr>,
    pub device_directory: PathBuf,
    pub history_directory: PathBuf,
    /// Its blocking pool makes the applications' store calls.
    pub application_runtime: tokio::runtime::Handle,
    /// One for each store thread. Without this limit, observers that wait for a core start hundreds of threads, which
    /// take the stores' CPU time. A snapshot has the time at which it is read, so a wait here counts in the latencies.
    pub observer_permits: tokio::sync::Semaphore,
    /// Set when setup has ended.
    pub timeline: OnceLock<Timeline>,
    /// Cancelled when the drain begins.
    pub drain: CancellationToken,
}

impl Context {
    pub fn draw_source_address(&self) -> Option<IpAddr> {
        self.source_addresses.choose(&mut rand::rng()).copied()
    }
}

pub struct Household {
    context: Arc<Context>,
    pub plan: HouseholdPlan,
    id: HouseholdId,
    history: Arc<HistoryWriter>,
    /// The id of the next read in the history.
    read_count: AtomicU64,
    clock: Arc<VirtualClock>,
    /// By device index. Retired devices stay in the list.
    devices: RwLock<Vec<Arc<FleetDevice>>>,
    state: Mutex<State>,
    /// The operations, events and undecided actions that the drain waits for.
    tasks: TaskTracker,
    /// Serializes the events that change devices or target shares.
    administration: tokio::sync::Mutex<()>,
}

struct State {
    rng: Rng,
    log: HouseholdLog,
    insertions: keys::Insertions,
    action_count: u64,
    /// The undecided actions of the history, by their index in `log`.
    held_actions: BTreeMap<usize, actions::PlannedAction>,
    result: RunResult,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Write,
    Action,
    /// The index is into `Workload::events`.
    Event(usize),
}

impl Household {
    fn get_workload(&self) -> &Workload {
        &self.context.workload
    }

    fn get_cohort(&self) -> &Cohort {
        &self.get_workload().cohorts[self.plan.cohort_index]
    }

    fn get_name(&self) -> String {
        format_household_name(self.plan.index)
    }

    fn get_history_path(&self) -> PathBuf {
        self.context.history_directory.join(self.get_name()).with_extension("history")
    }

    /// Runs `work` as a device's application would, on a thread of its own. A store call waits for the store's lock, and
    /// on a thread of the runtime it would delay the links and the load of every other device.
    async fn run_application<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> Result<T> {
        let (household, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let work = move || {
            let _context = runtime.enter();
            work(&household)
        };
        Ok(self.context.application_runtime.spawn_blocking(work).await?)
    }

    /// Returns negative infinity during setup.
    fn get_time_s(&self) -> f64 {
        self.context.timeline.get().map_or(f64::NEG_INFINITY, Timeline::get_time_s)
    }

    /// Returns a stream for one operation, so that what it draws does not affect the others.
    fn fork_rng(&self) -> Rng {
        Rng::seed_from_u64(self.state.lock().rng.random())
    }

    fn record(&self, start_ns: u64, operation: Operation) {
        self.history.record(start_ns, read_clock_ns(), operation);
    }

    pub fn record_period_boundary(&self, start_ns: u64, end_ns: u64) {
        self.history.record(start_ns, end_ns, Operation::PeriodBoundary);
    }

    fn add_count(&self, name: &str, count: u64) {
        self.state.lock().result.add_count(name, count);
    }

    fn record_lag(&self, scheduled_s: f64) {
        let lag_ms = (self.get_time_s() - scheduled_s) * 1e3;
        self.state.lock().result.lags_ms.push(lag_ms as f32);
    }

    fn record_outcome(&self, outcome: Result<()>) {
        if let Err(error) = outcome {
            self.state.lock().result.errors.push(format!("{}: {error:#}", self.get_name()));
        }
    }

    /// Runs `task` in the background. Its error fails the run but does not stop it.
    fn spawn_task(self: &Arc<Self>, task: impl Future<Output = Result<()>> + Send + 'static) {
        let household = self.clone();
        self.tasks.spawn(async move { household.record_outcome(task.await) });
    }

    fn get_device(&self, index: usize) -> Arc<FleetDevice> {
        self.devices.read()[index].clone()
    }

    fn list_devices(&self) -> Vec<Arc<FleetDevice>> {
        self.devices.read().iter().filter(|device| !device.is_retired()).cloned().collect()
    }

    /// Chooses the device that originates an operation, by the weight of its kind.
    fn draw_device(&self, rng: &mut Rng) -> Option<Arc<FleetDevice>> {
        let devices = self.devices.read();
        let get_weight = |device: &Arc<FleetDevice>| match device.accepts_work() {
            true => self.get_cohort().get_weight(device.plan.kind),
            false => 0.0,
        };
        draw_weighted_index(rng, devices.iter().map(get_weight)).map(|index| devices[index].clone())
    }
}

/// Draws the writes and the actions in `window`, at their `rates_per_s`, and merges them with the events.
pub fn plan_steps(plan: &HouseholdPlan, rng: &mut Rng, window: [f64; 2], rates_per_s: [f64; 2]) -> Vec<(f64, Step)> {
    let events = plan.events.iter().filter(|event| (window[0]..window[1]).contains(&event.time_s));
    let mut steps: Vec<_> = events.map(|event| (event.time_s, Step::Event(event.event_index))).collect();
    for (rate_per_s, step) in rates_per_s.into_iter().zip([Step::Write, Step::Action]) {
        let times = draw_arrivals(rng, rate_per_s * plan.rate_multiplier, window);
        steps.extend(times.into_iter().map(|time_s| (time_s, step)));
    }
    steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    steps
}

pub fn format_household_name(index: usize) -> String {
    format!("household-{index}")
}

pub fn format_budget_name(index: usize) -> String {
    format!("weekly-{index}")
}
