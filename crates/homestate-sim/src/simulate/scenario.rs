//! One seed: setup, load with faults, a drain that must make progress, and the check.

use std::{collections::BTreeMap, hash::Hasher as _};

use anyhow::{Result, bail};
use homestate::{
    DeviceId, Principal, Role,
    action::{BudgetDefinition, Outcome, PeriodLength},
};
use homestate_check::history::{Operation, Replica};
use homestate_consensus::{
    NodeId,
    simulation::{self, Disk},
};
use homestate_core::{contract, log::LogSource, membership, memory_log::MemoryLog, request::Request, view::ItemView};
use rand::{Rng as _, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    Counts,
    cloud::{Cloud, ORIGIN_MS, SHARD},
    device::SimulatedDevice,
    history::History,
    network::{Connection, StepContext},
    workload::{BUDGET, Client, POLICY, Workload},
};
use crate::fleet::household::parse_action_id;

const STEP_COUNT: usize = 400;
const DRAIN_TIMEOUT_MS: u64 = 120_000;
const BUDGET_LIMIT: u64 = 1_000;
const ESCROW_CAP: u64 = 600;
const WEEK_MS: u64 = 7 * 86_400_000;
const YEAR_MS: i64 = 365 * 86_400_000;

struct Scenario {
    random: SmallRng,
    history: History,
    cloud: Cloud,
    devices: Vec<SimulatedDevice>,
    connections: Vec<Connection>,
    workload: Workload,
    max_delay_ms: u64,
    has_faults: bool,
    allows_restores: bool,
    /// The node that may lose its disk, and the copies of that disk.
    victim: NodeId,
    disk_backups: BTreeMap<NodeId, Vec<Disk>>,
    /// When the clocks were stepped into the next budget period.
    rollover_ns: Option<u64>,
}

fn choose<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).expect("not empty")
}

fn build_split(random: &mut SmallRng, device_count: u64) -> contract::Request {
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
        let (mut random, mut history) = (SmallRng::seed_from_u64(seed), History::new(is_tracing));
        let world = simulation::generate_world(random.random());
        let mut log = MemoryLog::default();
        log.retained_tombstone_count = choose(&mut random, &[None, None, None, Some(1)]);
        log.max_read_bytes = choose(&mut random, &[None, Some(1), Some(500)]);
        log.omits_superseded = random.random();
        if let Some(count) = log.retained_tombstone_count {
            history.record(Operation::TombstoneRetention { count: count as u64 });
        }
        Self {
            victim: choose(&mut random, &world.list_nodes()),
            workload: Workload::new(choose(&mut random, &[1, 3, 10])),
            max_delay_ms: choose(&mut random, &[0, 20, 150]),
            allows_restores: random.random_bool(0.3),
            random,
            history,
            cloud: Cloud::new(world, log),
            devices: Vec::new(),
            connections: Vec::new(),
            has_faults: false,
            disk_backups: BTreeMap::new(),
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
            self.cloud.complete_request(request, &mut self.history)?;
        }
        self.history.record(Operation::SetBudget { budget: 0, limit: BUDGET_LIMIT, escrow_cap: ESCROW_CAP });
        Ok(())
    }

    fn run_step(&mut self, duration_ms: u64) -> Result<()> {
        self.cloud.world.run_for(duration_ms);
        let now_ms = self.cloud.world.now_ms;
        self.history.advance_to(now_ms);
        self.devices.iter().for_each(|device| device.clock.advance(duration_ms));
        self.cloud.run_step(&mut self.history)?;
        for index in 0..self.devices.len() {
            self.run_effects(index)?;
            let is_own =
                |connection: &Connection| connection.involves_device(index) && connection.get_cloud_session().is_some();
            let needs_connection = self.devices[index].has_cloud_link && !self.connections.iter().any(is_own);
            if needs_connection && (!self.has_faults || self.random.random_bool(0.3)) {
                let session = self.cloud.open_session(self.devices[index].store.get_principal().clone());
                self.connections.extend(session.map(|session| Connection::to_cloud(index, session, now_ms)));
            }
        }
        let (max_delay_ms, random, history) = (self.max_delay_ms, &mut self.random, &mut self.history);
        let mut context = StepContext { now_ms, max_delay_ms, random, history };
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
                self.history.record(Operation::Effect { action: parse_action_id(&started.effect.request_id) });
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
    fn close_connections(&mut self, is_closed: impl Fn(&Connection) -> bool) {
        for connection in self.connections.extract_if(.., |connection| is_closed(connection)) {
            if let Some(session) = connection.get_cloud_session().filter(|_| self.random.random_bool(0.8)) {
                self.cloud.close_session(session);
            }
        }
    }

    fn restart_device(&mut self, index: usize, event_name: &str) -> Result<()> {
        self.history.count_event(event_name);
        self.close_connections(|connection| connection.involves_device(index));
        self.devices[index].restart(self.random.random())
    }

    fn run_faults(&mut self) -> Result<()> {
        self.has_faults = true;
        simulation::degrade_network(&mut self.cloud.world);
        let server_fault_share = choose(&mut self.random, &[0.0, 0.02, 0.05, 0.15]);
        let device_fault_share = choose(&mut self.random, &[0.05, 0.2]);
        for _ in 0..STEP_COUNT {
            let index = self.random.random_range(0..self.devices.len());
            if self.random.random_bool(0.25) {
                let (workload, device) = (&mut self.workload, &mut self.devices[index]);
                Client { workload, device, random: &mut self.random, history: &mut self.history }.run_operation()?;
            }
            if self.random.random_bool(server_fault_share) {
                self.history.count_event("cloud.fault_or_repair");
                simulation::inject_fault(&mut self.cloud.world, self.victim, &mut self.disk_backups);
            }
            if self.random.random_bool(device_fault_share) {
                self.inject_household_event(index)?;
            }
            let duration_ms = self.random.random_range(1..40);
            self.run_step(duration_ms)?;
        }
        Ok(())
    }

    fn inject_household_event(&mut self, index: usize) -> Result<()> {
        let other = (index + self.random.random_range(1..self.devices.len())) % self.devices.len();
        self.devices[index].revision += 1;
        match self.random.random_range(0..20) {
            0..4 => {
                let (cloud, peers) = (self.random.random_bool(0.55), self.random.random_bool(0.6));
                self.close_connections(|connection| connection.involves_device(index));
                self.devices[index].set_links(cloud, peers, &mut self.history);
            }
            4 | 5 => self.close_connections(|connection| connection.involves_device(index)),
            6..9 if self.devices[index].has_peer_link && self.devices[other].has_peer_link => {
                self.close_connections(|connection| {
                    connection.involves_device(index) && connection.involves_device(other)
                });
                let mut connection = Connection::to_peer(index, other, &self.devices, self.cloud.world.now_ms);
                connection.request_sync(&mut self.history);
                self.connections.push(connection);
            }
            9 | 10 => self.connections.iter_mut().for_each(|connection| connection.request_sync(&mut self.history)),
            11 => {
                if self.random.random() {
                    self.devices[index].clock.reboot();
                }
                self.restart_device(index, "device.restart")?;
            }
            12 => {
                self.history.count_event("device.compaction");
                self.devices[index].store.compact()?;
            }
            13 | 14 => {
                self.history.count_event("cloud.compaction");
                for leader in self.cloud.world.list_leaders(SHARD) {
                    self.cloud.get_log(leader.node)?.compact()?;
                }
            }
            15 => drop(
                self.cloud.submit_request(Request::Contract(build_split(&mut self.random, self.devices.len() as u64))),
            ),
            16 => {
                // An amount above the share is refused, which is as good a test.
                let (recipient, amount) = (DeviceId(other as u64 + 1), self.random.random_range(1..100));
                if self.devices[index].store.transfer_share(BUDGET, recipient, amount).is_ok() {
                    self.history.count_event("device.share_transfer");
                }
            }
            17 | 18 if self.allows_restores && self.devices[index].has_backup() => {
                self.history.count_event("device.restore");
                self.close_connections(|connection| connection.involves_device(index));
                let history_index =
                    self.devices.iter().map(|device| device.history_index + 1).max().expect("not empty");
                self.devices[index].restore_backup(history_index, self.random.random(), &mut self.history)?;
            }
            17 | 18 if self.allows_restores => self.devices[index].take_backup(self.random.random())?,
            19 if self.rollover_ns.is_none() && self.random.random_bool(0.2) => {
                self.history.count_event("cloud.next_budget_period");
                self.rollover_ns = Some(self.history.read_clock_ns());
                self.cloud.world.machines.values_mut().for_each(|machine| machine.clock_offset_ms += WEEK_MS);
                self.devices.iter().for_each(|device| device.clock.advance(WEEK_MS));
            }
            _ => {}
        }
        Ok(())
    }

    /// Repeats until every action is decided, and a sync of all devices leaves the authority's log unchanged.
    fn sync_all_devices(&mut self) -> Result<()> {
        let deadline_ms = self.cloud.world.now_ms + DRAIN_TIMEOUT_MS;
        // The log's head at the end of the previous pass.
        let mut previous_head = None;
        loop {
            let is_connected = self.connections.len() == self.devices.len();
            if is_connected && self.connections.iter().all(Connection::has_completed_sync) {
                let leader = self.cloud.world.list_leaders(SHARD).into_iter().max_by_key(|leader| leader.term);
                let head = leader.map(|leader| anyhow::Ok(self.cloud.get_log(leader.node)?.get_head()?)).transpose()?;
                if head.is_some() && head == previous_head && self.devices.iter().all(|device| device.held.is_empty()) {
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
        Ok(())
    }
}
