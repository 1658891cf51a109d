//! One seed: setup, load with faults, a drain that must make progress, and the check.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hasher as _},
    num::{NonZeroU64, NonZeroUsize},
};

use anyhow::{Result, bail, ensure};
use homestate::action::PeriodLength;
use homestate_authority::SYSTEM_ALLOWANCE_BYTES;
use homestate_consensus::{
    NodeId,
    simulation::{self, Disk},
};
use rand::{Rng as _, SeedableRng, rngs::SmallRng};

use super::{
    Counts, Options, choose,
    cloud::{Cloud, ORIGIN_MS, WEEK_MS, YEAR_MS},
    household::Household,
    kinds::{Kind, Kinds},
    restores::RestoreCycle,
    workload::ACTION_EXPIRY_S,
};

const STEP_COUNT: usize = 400;
const DRAIN_TIMEOUT_MS: u64 = 120_000;
/// With [`Options::all_features`], a round is full after one step in one seed in this many.
const SMALL_ROUND_INTERVAL: u64 = 7;
/// Likewise for a batch and one transaction.
const SMALL_BATCH_INTERVAL: u64 = 5;

pub(super) struct Scenario {
    pub random: SmallRng,
    pub kinds: Kinds,
    pub cloud: Cloud,
    pub households: Vec<Household>,
    /// The only node of the current cluster that may lose its disk, and the copies of that disk.
    victim: (NodeId, BTreeMap<NodeId, Vec<Disk>>),
    has_stepped_clocks: bool,
    pub restore_cycle: RestoreCycle,
}

/// Returns the trace hash and the counts, or the first violation.
pub fn run_scenario(seed: u64, options: &Options) -> Result<(u64, Counts)> {
    let mut scenario = Scenario::new(seed, options);
    scenario.set_up()?;
    let result = scenario.run_faults().and_then(|()| scenario.drain());
    scenario.households.iter().for_each(|household| household.trace_logs(&scenario.cloud));
    result?;
    scenario.check()
}

impl Scenario {
    fn new(seed: u64, options: &Options) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let drawn_kinds = Kinds::draw(&mut random);
        let mut kinds = options.kinds.as_ref().map_or(drawn_kinds, |kinds| Kinds(kinds.iter().copied().collect()));
        kinds.0.extend(&options.add_kinds);
        let (mut max_round_bytes, mut max_batch_bytes) = (options.max_round_bytes, options.max_batch_bytes);
        if options.all_features {
            kinds.add_features(seed);
            max_round_bytes = max_round_bytes.or(seed.is_multiple_of(SMALL_ROUND_INTERVAL).then_some(NonZeroU64::MIN));
            max_batch_bytes =
                max_batch_bytes.or(seed.is_multiple_of(SMALL_BATCH_INTERVAL).then_some(NonZeroUsize::MIN));
        }
        if options.trace {
            eprintln!("{kinds:?}, max_round_bytes {max_round_bytes:?}, max_batch_bytes {max_batch_bytes:?}");
        }
        let mut cloud = Cloud::new(random.random(), &kinds);
        if let Some(max_round_bytes) = max_round_bytes {
            cloud.settings.limits.max_round_bytes = max_round_bytes.get();
        }
        cloud.settings.max_batch_bytes = max_batch_bytes.map_or(usize::MAX, usize::from);
        cloud.settings.max_entry_bytes = options.max_entry_bytes.unwrap_or(usize::MAX);
        let create_household = |id| {
            let mut household = Household::new(id, random.random(), kinds.clone(), options.trace);
            household.history.scopes.leak = options.leak;
            household
        };
        let households = cloud.list_households().into_iter().map(create_household).collect();
        let (victim, restore_cycle) = Default::default();
        Self { random, kinds, cloud, households, victim, has_stepped_clocks: false, restore_cycle }
    }

    pub(super) fn run_step(&mut self, duration_ms: u64) -> Result<()> {
        let end_ms = self.cloud.get_wall_time_ms() + duration_ms as i64;
        self.households.iter_mut().for_each(|household| household.record_due_schedules(end_ms));
        self.cloud.run_step(duration_ms)?;
        self.households.iter_mut().try_for_each(|household| household.run_step(&mut self.cloud, duration_ms))
    }

    /// Runs until `condition` holds for every household at once.
    pub(super) fn run_until(
        &mut self,
        goal: &str,
        condition: fn(&mut Household, &mut Cloud) -> Result<bool>,
    ) -> Result<()> {
        let deadline_ms = self.cloud.now_ms + DRAIN_TIMEOUT_MS;
        loop {
            let mut unfinished = None;
            for (index, household) in self.households.iter_mut().enumerate() {
                unfinished = unfinished.or((!condition(household, &mut self.cloud)?).then_some(index));
            }
            let Some(index) = unfinished else { return Ok(()) };
            if self.cloud.now_ms >= deadline_ms {
                let household = &mut self.households[index];
                let reports = self.cloud.cluster.world.build_reports();
                reports.iter().for_each(|report| household.history.log(format_args!("{report:?}")));
                bail!("timed out waiting for {goal}; {}", household.describe_pending_work()?);
            }
            self.run_step(20)?;
        }
    }

    fn set_up(&mut self) -> Result<()> {
        self.households.iter_mut().try_for_each(|household| household.request_creation(&mut self.cloud))?;
        self.run_until("the households' creation", |household, _| Ok(!household.has_requests()))?;
        self.households.iter_mut().for_each(|household| household.request_devices(&mut self.cloud));
        self.run_until("the devices' enrollment", |household, _| Ok(!household.has_requests()))?;
        for household in self.households.iter_mut().filter(|household| household.history.scopes.is_enabled) {
            household.request_scope(&mut self.cloud, None)?;
            household.save_control_value()?;
        }
        self.households.iter_mut().for_each(|household| household.request_split(&mut self.cloud));
        self.run_until("the first sync", Household::poll_full_sync)?;
        // A restore returns to no earlier state than this.
        self.households.iter_mut().for_each(|household| household.setup_end_ms = self.cloud.now_ms);
        self.run_until("the archive", |household, cloud| Ok(cloud.is_durable_through(household.setup_end_ms)))
    }

    pub(super) fn start_cluster_faults(&mut self) {
        simulation::degrade_network(&mut self.cloud.cluster.world);
        self.victim = (choose(&mut self.random, &self.cloud.cluster.world.list_nodes()), BTreeMap::new());
    }

    pub(super) fn count_event(&mut self, name: &str) {
        self.households[0].history.count_event(name);
    }

    fn run_faults(&mut self) -> Result<()> {
        self.cloud.settings.has_faults = true;
        self.start_cluster_faults();
        let server_fault_share = choose(&mut self.random, &[0.0, 0.02, 0.05, 0.15]);
        let cloud_event_share = choose(&mut self.random, &[0.023, 0.057]);
        for _ in 0..STEP_COUNT {
            self.households.iter_mut().try_for_each(|household| household.inject_events(&mut self.cloud))?;
            if self.random.random_bool(server_fault_share) {
                self.count_event("cloud.fault_or_repair");
                simulation::inject_fault(&mut self.cloud.cluster.world, self.victim.0, &mut self.victim.1);
            }
            let duration_ms = self.random.random_range(1..40);
            self.run_step(duration_ms)?;
            if self.random.random_bool(cloud_event_share) {
                self.inject_cloud_event()?;
            }
            self.inject_restore_events()?;
            if self.kinds.contains(Kind::Degradation) && self.random.random_bool(0.04) {
                self.change_degradation();
            }
        }
        Ok(())
    }

    fn change_degradation(&mut self) {
        let (random, world) = (&mut self.random, &mut self.cloud.cluster.world);
        let node = choose(random, &world.list_nodes());
        let event = match random.random_range(0..6) {
            0 => {
                world.network.slow_node = choose(random, &[None, Some((node, 5)), Some((node, 50))]);
                "cloud.slow_link"
            }
            1 => {
                world.get_machine(node).sync_delay_ms = choose(random, &[0, 2_000, 8_000]);
                "cloud.hung_disk"
            }
            _ => {
                let allowances = [0, 300, SYSTEM_ALLOWANCE_BYTES, SYSTEM_ALLOWANCE_BYTES + 300];
                self.cloud.settings.disk_allowance_bytes = random.random_bool(0.6).then(|| choose(random, &allowances));
                self.cloud.settings.has_had_disk_shortage |= self.cloud.settings.disk_allowance_bytes.is_some();
                "cloud.disk_shortage"
            }
        };
        self.count_event(event);
    }

    fn inject_cloud_event(&mut self) -> Result<()> {
        match self.random.random_range(0..16) {
            // A holder that spends a write-off of an ended period may exceed the limit.
            0 if self.households.iter().any(|household| household.has_write_off) => {}
            0 if !self.has_stepped_clocks && self.random.random_bool(0.5) => {
                self.count_event("cloud.next_budget_period");
                self.has_stepped_clocks = true;
                self.step_clocks(WEEK_MS);
            }
            1 | 2 => self.cloud.settings.is_overloaded = self.random.random_bool(0.3),
            3 if self.kinds.contains(Kind::Directive) => {
                self.count_event("cloud.directive");
                self.cloud.set_escrow_revoked(self.random.random());
            }
            4..7 if !self.kinds.contains(Kind::RestoreCycle) => self.toggle_archive(),
            7 | 8 if self.cloud.archive.is_some() && !self.kinds.contains(Kind::ArchiveGap) => self.restore_cloud()?,
            9 if self.cloud.has_old_cluster() => self.stop_old_clusters()?,
            10 | 11 if self.kinds.contains(Kind::ServerDamage) => {
                self.count_event("cloud.damaged_file");
                self.cloud.cluster.damage_file(self.victim.0)?;
            }
            12 | 13 if self.kinds.contains(Kind::ServerClock) => {
                self.count_event("cloud.wrong_clock");
                let error_ms = choose(&mut self.random, &[-ORIGIN_MS, YEAR_MS, 0]);
                for machine in self.cloud.cluster.world.machines.values_mut().filter(|_| self.random.random()) {
                    machine.clock_error_ms = error_ms;
                }
            }
            14 | 15 if self.kinds.contains(Kind::DescriptorLimit) => {
                self.count_event("cloud.descriptor_limit");
                self.cloud.cluster.toggle_descriptor_limit();
            }
            _ => {}
        }
        Ok(())
    }

    fn step_clocks(&mut self, step_ms: u64) {
        self.cloud.step_clocks(step_ms);
        self.households.iter_mut().for_each(|household| household.step_clocks(&self.cloud, step_ms));
    }

    fn drain(&mut self) -> Result<()> {
        self.count_event("cloud.faults_end");
        (self.cloud.settings.has_faults, self.cloud.settings.is_overloaded) = (false, false);
        self.cloud.settings.disk_allowance_bytes = None;
        self.cloud.archive.iter_mut().for_each(|archive| archive.is_available = true);
        self.stop_old_clusters()?;
        simulation::end_faults(&mut self.cloud.cluster.world);
        self.cloud.cluster.world.machines.values_mut().for_each(|machine| machine.clock_error_ms = 0);
        self.cloud.cluster.repair_nodes()?;
        self.cloud.step_clocks(0);
        self.households.iter_mut().for_each(Household::end_faults);
        self.restore_deleted_households()?;
        self.run_procedures()?;
        self.run_until("the answers to all requests", |household, _| Ok(!household.has_requests()))?;
        self.households.iter_mut().for_each(Household::discard_removed_devices);
        self.run_until("a sync of all devices", Household::poll_full_sync)?;
        if self.kinds.contains(Kind::Ledger) {
            // The month includes every day of the run, so `spent` must equal the sum of all charges.
            self.households
                .iter_mut()
                .for_each(|household| household.request_period(&mut self.cloud, PeriodLength::Month));
            self.run_until("the change of the period", Household::poll_full_sync)?;
        }
        if self.households.iter().try_fold(false, |is_found, household| {
            anyhow::Ok(is_found | !household.list_orphaned_effects()?.is_empty())
        })? {
            self.count_event("cloud.expiry_of_orphaned_effects");
            self.households.iter_mut().try_for_each(Household::expire_blocked_actions)?;
            self.step_clocks(ACTION_EXPIRY_S * 1_000);
            self.run_step(1_000)?;
            self.households.iter_mut().for_each(Household::end_faults);
            self.run_until("the expiry of orphaned effects", Household::poll_full_sync)?;
        }
        // A node reports the damage that a scrub has found at its next tick. No household may append meanwhile.
        let tick_interval_ms = self.cloud.cluster.world.options.tick_interval_ms;
        self.cloud.cluster.world.run_for(tick_interval_ms);
        self.cloud.cluster.world.wait_until_settled();
        self.cloud.cluster.world.check_convergence();
        Ok(())
    }

    fn check(mut self) -> Result<(u64, Counts)> {
        let mut trace = DefaultHasher::new();
        let mut counts = Counts::from([("cloud.host_started".to_owned(), self.cloud.cluster.started_host_count)]);
        trace.write_u64(self.cloud.get_trace_hash());
        self.cloud.cluster.check_feed()?;
        counts.insert("feed.event".to_owned(), self.cloud.cluster.feed.event_count);
        for household in self.households {
            let (trace_hash, household_counts) = household.check(&mut self.cloud)?;
            trace.write_u64(trace_hash);
            household_counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
        }
        let Cloud { cluster, settings, .. } = self.cloud;
        cluster.stop(&settings);
        ensure!(
            settings.charged_bytes.get() == 0,
            "{} bytes stay charged after every host has stopped",
            settings.charged_bytes.get()
        );
        Ok((trace.finish(), counts))
    }
}
