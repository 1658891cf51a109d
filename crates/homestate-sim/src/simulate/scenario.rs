//! One seed: setup, load with faults, a drain that must make progress, and the check.

use std::{hash::Hasher as _, time::Duration};

use anyhow::{Result, bail, ensure};
use homestate::{
    DeviceId, Principal, Role,
    action::{BudgetDefinition, Outcome, PeriodLength},
};
use homestate_check::history::{Operation, Replica};
use homestate_consensus::simulation;
use homestate_core::{contract, log::LogSource, membership, memory_log::MemoryLog, request::Request, view::ItemView};
use rand::{Rng as _, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    Counts,
    cloud::{Cloud, ORIGIN_MS, SHARD},
    device::SimulatedDevice,
    history::History,
    network::{Connection, StepContext},
    operator::OperatorRequest,
    outbox::Dispatchers,
    workload::{BUDGET, POLICY, Workload},
};
use crate::fleet::household::parse_action_id;

const DRAIN_TIMEOUT_MS: u64 = 120_000;
const BUDGET_LIMIT: u64 = 1_000;
const ESCROW_CAP: u64 = 600;
pub(super) const WEEK_MS: u64 = 7 * 86_400_000;
const YEAR_MS: i64 = 365 * 86_400_000;

/// The fault by which a seed may lose writes that one replica holds. Two kinds together can lose every copy of a
/// decision, which is outside the fault model.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DataLoss {
    None,
    DeviceRestore,
    DeviceRemoval,
    CloudRestore,
}

pub(super) struct Scenario {
    pub random: SmallRng,
    pub history: History,
    pub cloud: Cloud,
    pub dispatchers: Dispatchers,
    pub devices: Vec<SimulatedDevice>,
    pub connections: Vec<Connection>,
    pub workload: Workload,
    max_delay_ms: u64,
    pub has_faults: bool,
    pub data_loss: DataLoss,
    /// With the time at which it was taken.
    pub cloud_backup: Option<(MemoryLog, u64)>,
    /// An unconfirmed removal: the device's index, and the time of the request.
    pub removal: Option<(usize, u64, OperatorRequest)>,
    /// When the clocks were stepped into the next budget period.
    pub rollover_ns: Option<u64>,
}

pub(super) fn choose<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).expect("not empty")
}

pub(super) fn build_split(random: &mut SmallRng, device_count: u64) -> contract::Request {
    let targets = (1..=device_count).map(|id| (DeviceId(id), random.random_range(0..=ESCROW_CAP / device_count)));
    contract::Request::SplitBudget { name: BUDGET.into(), targets: targets.collect() }
}

/// Returns the trace hash and the counts, or the first violation.
pub fn run_scenario(seed: u64, is_tracing: bool) -> Result<(u64, Counts)> {
    let mut scenario = Scenario::new(seed, is_tracing);
    scenario.create_household()?;
    scenario.sync_all_devices()?;
    scenario.run_faults()?;
    scenario.drain()?;
    scenario.history.trace.write_u64(scenario.cloud.world.trace.finish());
    scenario.history.check()
}

impl Scenario {
    fn new(seed: u64, is_tracing: bool) -> Self {
        let (mut random, history) = (SmallRng::seed_from_u64(seed), History::new(is_tracing));
        let world = simulation::generate_world(random.random());
        let mut log = MemoryLog::default();
        log.retained_tombstone_count = choose(&mut random, &[None, None, None, Some(1)]);
        log.max_read_bytes = choose(&mut random, &[None, Some(1), Some(500)]);
        log.omits_superseded = random.random();
        Self {
            workload: Workload::new(choose(&mut random, &[1, 3, 10]), choose(&mut random, &[0.0, 0.0, 0.0, 0.2])),
            max_delay_ms: choose(&mut random, &[0, 20, 150]),
            data_loss: choose(
                &mut random,
                &[DataLoss::None, DataLoss::DeviceRestore, DataLoss::DeviceRemoval, DataLoss::CloudRestore],
            ),
            random,
            history,
            cloud: Cloud::new(world, log),
            devices: Vec::new(),
            connections: Vec::new(),
            has_faults: false,
            dispatchers: Dispatchers::default(),
            cloud_backup: None,
            removal: None,
            rollover_ns: None,
        }
    }

    fn create_household(&mut self) -> Result<()> {
        self.cloud.world.wait_until_settled();
        let definition = BudgetDefinition {
            limit: BUDGET_LIMIT,
            currency: "EUR".into(),
            period: PeriodLength::Week,
            escrow: ESCROW_CAP,
        };
        let setup = vec![
            contract::Request::SetPolicy(serde_json::from_str(POLICY)?),
            contract::Request::SetBudget { name: BUDGET.into(), definition },
        ];
        let (name, time_zone) = ("home".into(), "UTC".into());
        let mut requests = vec![membership::Request::CreateHousehold { name, external_id: None, time_zone, setup }];
        let device_count = self.random.random_range(2..=4);
        for index in 0..device_count {
            let (device, secret_hash) = (DeviceId(u64::from(index) + 1), [index as u8; 32]);
            let (member, role) = ("member".to_owned(), Role::Owner);
            requests.extend([
                membership::Request::CreateInvite { secret_hash, member: member.clone(), role, lifetime_ms: 60_000 },
                membership::Request::Enroll { secret_hash, device, name: "device".into(), key_hash: secret_hash },
            ]);
            let wall_ms = ORIGIN_MS + choose(&mut self.random, &[0, 0, 30_000, -YEAR_MS, YEAR_MS]);
            let principal = Principal { device, member, role };
            self.devices.push(SimulatedDevice::create(principal, index, wall_ms, self.random.random())?);
        }
        let split = Request::Contract(build_split(&mut self.random, device_count.into()));
        for request in requests.into_iter().map(Request::Membership).chain([split]) {
            self.complete_request(request)?;
        }
        self.history.record(Operation::SetBudget { budget: 0, limit: BUDGET_LIMIT, escrow_cap: ESCROW_CAP });
        Ok(())
    }

    /// Runs the cluster alone until the operator's request has succeeded.
    fn complete_request(&mut self, request: Request) -> Result<()> {
        let deadline_ms = self.cloud.world.now_ms + DRAIN_TIMEOUT_MS;
        let mut request = OperatorRequest::send(request, &mut self.cloud);
        while request.poll_response(&mut self.cloud)?.is_none() {
            ensure!(self.cloud.world.now_ms < deadline_ms, "the operator's request got no response");
            self.cloud.world.run_for(5);
            self.cloud.run_step(&mut self.history)?;
        }
        Ok(())
    }

    pub(super) fn run_step(&mut self, duration_ms: u64) -> Result<()> {
        self.cloud.world.run_for(duration_ms);
        let now_ms = self.cloud.world.now_ms;
        self.history.advance_to(now_ms);
        self.devices.iter().for_each(|device| device.clock.advance(duration_ms));
        self.history.outcomes.now_ms = ORIGIN_MS + (now_ms + self.rollover_ns.map_or(0, |_| WEEK_MS)) as i64;
        self.cloud.run_step(&mut self.history)?;
        self.dispatchers.run_step(self.has_faults, &mut self.cloud, &mut self.random, &mut self.history)?;
        if let Some((index, start_ns, request)) = &mut self.removal
            && request.poll_response(&mut self.cloud)?.is_some()
        {
            self.history
                .record_since(*start_ns, Operation::DeviceRemoved { device: self.devices[*index].history_index });
            self.removal = None;
        }
        for index in 0..self.devices.len() {
            self.run_effects(index)?;
            let is_own =
                |connection: &Connection| connection.involves_device(index) && connection.get_cloud_session().is_some();
            let needs_connection = self.devices[index].has_cloud_link && !self.connections.iter().any(is_own);
            if needs_connection && (!self.has_faults || self.random.random_bool(0.3)) {
                let session = self.cloud.open_session(self.devices[index].store.get_principal().clone());
                let round_trip = Duration::from_millis(choose(&mut self.random, &[0, 120]));
                self.connections
                    .extend(session.map(|session| Connection::to_cloud(index, session, round_trip, now_ms)));
            }
        }
        let (max_delay_ms, random, history) = (self.max_delay_ms, &mut self.random, &mut self.history);
        let mut context =
            StepContext { now_ms, max_delay_ms, was_cloud_restored: self.cloud.was_restored(), random, history };
        for mut connection in std::mem::take(&mut self.connections) {
            if connection.run_step(&mut self.devices, &mut self.cloud, &mut context)? {
                self.connections.push(connection);
            } else if let Some(session) = connection.get_cloud_session() {
                self.cloud.close_session(session);
            }
        }
        Ok(())
    }

    /// An effect succeeds, fails without happening, or is interrupted by a crash before or after it happens.
    fn run_effects(&mut self, index: usize) -> Result<()> {
        for started in self.devices[index].store.take_started_effects() {
            let outcomes = [Some(Outcome::Succeeded); 7].into_iter().chain([Some(Outcome::Failed), None]);
            let outcome = choose(&mut self.random, &outcomes.collect::<Vec<_>>());
            if outcome == Some(Outcome::Succeeded) || outcome.is_none() && self.random.random() {
                self.history.record_effect(parse_action_id(&started.effect.request_id));
            }
            self.devices[index].revision += 1;
            match outcome {
                Some(outcome) => self.devices[index].store.finish_effect(&started.effect.request_id, outcome.into())?,
                None => return self.restart_device(index, "device.crash_during_effect"),
            }
        }
        Ok(())
    }

    /// Messages in flight are lost. The cloud notices only some closures.
    pub(super) fn close_connections(&mut self, is_closed: impl Fn(&Connection) -> bool) {
        for connection in self.connections.extract_if(.., |connection| is_closed(connection)) {
            if let Some(session) = connection.get_cloud_session().filter(|_| self.random.random_bool(0.8)) {
                self.cloud.close_session(session);
            }
        }
    }

    pub(super) fn restart_device(&mut self, index: usize, event_name: &str) -> Result<()> {
        self.history.count_event(event_name);
        self.close_connections(|connection| connection.involves_device(index));
        self.devices[index].restart(self.random.random())
    }

    /// Repeats until every action is decided, every webhook has ended, and a sync of all devices leaves the authority's log unchanged.
    fn sync_all_devices(&mut self) -> Result<()> {
        let deadline_ms = self.cloud.world.now_ms + DRAIN_TIMEOUT_MS;
        // The log's head at the end of the previous pass.
        let mut previous_head = None;
        loop {
            let is_connected = self.connections.len() == self.devices.len();
            if is_connected && self.connections.iter().all(Connection::has_completed_sync) {
                let leader = self.cloud.world.list_leaders(SHARD).into_iter().max_by_key(|leader| leader.term);
                let head = leader.map(|leader| anyhow::Ok(self.cloud.get_log(leader.node)?.get_head()?)).transpose()?;
                let is_idle = self.dispatchers.is_idle() && self.devices.iter().all(|device| device.held.is_empty());
                if head.is_some() && head == previous_head && is_idle {
                    return Ok(());
                }
                previous_head = head;
                self.connections.iter_mut().for_each(|connection| connection.request_sync(&mut self.history));
            }
            for connection in self.connections.iter_mut().filter(|connection| !connection.has_completed_sync()) {
                connection.request_sync(&mut self.history);
            }
            if self.cloud.world.now_ms >= deadline_ms {
                self.cloud.world.build_reports().iter().for_each(|report| self.history.log(format_args!("{report:?}")));
                for device in &self.devices {
                    let (hold, knowledge) =
                        (device.store.get_restore_hold()?, device.store.read(|view| Ok(view.get_knowledge()?))?);
                    self.history.log(format_args!("{:?}: restore hold {hold:?}, {knowledge:?}", device.get_replica()));
                }
                let held: Vec<_> = self.devices.iter().flat_map(|device| device.held.keys()).collect();
                bail!("the devices did not finish a sync; held actions: {held:?}");
            }
            self.run_step(20)?;
        }
    }

    fn drain(&mut self) -> Result<()> {
        self.history.log(format_args!("the faults end"));
        (self.has_faults, self.max_delay_ms) = (false, 0);
        simulation::end_faults(&mut self.cloud.world);
        self.close_connections(|connection| connection.get_cloud_session().is_none());
        self.devices.iter_mut().for_each(|device| device.set_links(true, false, &mut self.history));
        self.discard_removed_device()?;
        self.sync_all_devices()?;
        if let Some(start_ns) = self.rollover_ns {
            self.history.record_since(start_ns, Operation::PeriodBoundary);
        }
        self.cloud.world.wait_until_settled();
        self.cloud.world.check_convergence();
        for device in &self.devices {
            self.history.record_final_state(device.get_replica(), &device.store.list("")?.items);
        }
        for node in self.cloud.world.list_nodes() {
            if self.cloud.world.get_replica(node, SHARD).is_some() {
                let items = self.cloud.get_log(node)?.list_items("", None, usize::MAX)?;
                self.history.record_final_state(Replica::Server(node as u32), &items);
            }
        }
        if let Some(count) = self.cloud.get_retained_tombstone_count() {
            // Each outbox entry leaves a tombstone, which counts against the retention as a user's does.
            let count = count.saturating_sub(self.dispatchers.enqueued.len()) as u64;
            self.history.record(Operation::TombstoneRetention { count });
        }
        self.check_outcomes()
    }

    fn discard_removed_device(&mut self) -> Result<()> {
        let Some(removed) = self.history.outcomes.removed_device else { return Ok(()) };
        let deadline_ms = self.cloud.world.now_ms + DRAIN_TIMEOUT_MS;
        while self.removal.is_some() {
            ensure!(self.cloud.world.now_ms < deadline_ms, "the removal of device {removed} got no response");
            self.run_step(20)?;
        }
        // Connections name devices by index.
        self.close_connections(|_| true);
        self.devices.retain(|device| device.store.get_principal().device != removed);
        Ok(())
    }

    fn check_outcomes(&mut self) -> Result<()> {
        let store = &self.devices[0].store;
        let statuses = store.list_actions()?;
        for status in &statuses {
            self.history.outcomes.check_final_status(status)?;
            if let Some(outcome) = status.outcome {
                let reason = status.reason.map(|reason| format!(".{reason}")).unwrap_or_default();
                self.history.count_event(&format!("outcome.{outcome}{reason}"));
            }
        }
        // Each period has its own total, and a restored store has lost the records of some spends.
        if self.rollover_ns.is_none() && self.data_loss != DataLoss::DeviceRestore {
            let (spent, charged) =
                (store.get_budget(BUDGET)?.spent, statuses.iter().filter_map(|status| status.charged).sum::<u64>());
            ensure!(spent == charged, "the ledger shows {spent} spent, but the actions were charged {charged}");
            self.history.count_event("checked.ledger_count");
        }
        Ok(())
    }
}
