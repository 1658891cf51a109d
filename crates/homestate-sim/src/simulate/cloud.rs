//! The cloud: the current cluster, its archive, and the clusters that restores have replaced and that still run.

use std::{collections::BTreeMap, hash::Hasher as _};

use anyhow::{Context as _, Result};
use homestate_authority::begin_generation;
use homestate_consensus::{NodeId, simulation};
use homestate_core::{
    HouseholdId, Principal,
    escrow::Directive,
    request::Request,
    restore::{Generation, RestoreSource},
};
use homestate_storage::StorageOptions;
use rand::{Rng as _, SeedableRng, rngs::SmallRng, seq::IndexedMutRandom};

use super::{
    archive::Archive,
    choose,
    cluster::{Cluster, draw_epoch},
    host::{Caller, HostSettings},
    kinds::{Kind, Kinds},
    lost_logs::LostLogs,
    reference::Reference,
    restores::RestoreScope,
    socket::Socket,
    storage::{build_setup, draw_storage_options},
};

/// Monday, 2027-01-04, 12:00 UTC. Simulated wall clocks count from here.
pub const ORIGIN_MS: i64 = 1_799_064_000_000;
/// A restored cluster runs alone while it loads the archive, with clocks that start this far behind.
const RESTORE_LEAD_MS: u64 = 300_000;
pub const YEAR_MS: i64 = 365 * 86_400_000;
pub const WEEK_MS: u64 = 7 * 86_400_000;

pub struct Cloud {
    /// Monotonic time.
    pub now_ms: u64,
    random: SmallRng,
    /// How far the true wall clock was stepped.
    clock_step_ms: u64,
    pub settings: HostSettings,
    pub storage_options: StorageOptions,
    pub cluster: Cluster,
    old_clusters: Vec<Cluster>,
    /// Present in the seeds that restore the cloud.
    pub archive: Option<Archive>,
    /// By the generation of the replaced cluster.
    pub lost_logs: BTreeMap<u64, LostLogs>,
    /// The true wall time of the last restore. No gate evaluates a request at an earlier time.
    pub restore_time_ms: i64,
    /// The deletions that have not committed, each with the time of its next proposal.
    pub pending_deletions: BTreeMap<HouseholdId, u64>,
    /// Of the clusters that have stopped.
    trace_hash: u64,
}

impl Cloud {
    pub fn new(seed: u64, kinds: &Kinds) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let storage_options = draw_storage_options(&mut random);
        let mut world =
            simulation::generate_world_with(random.random(), build_setup(&storage_options, ORIGIN_MS as u64));
        world.wait_until_settled();
        let household_count = if kinds.contains(Kind::Households) { random.random_range(2..=3) } else { 1 };
        let draw_household = |suffix| HouseholdId { shard: random.random_range(0..world.map.shard_count), suffix };
        let (households, now_ms): (Vec<_>, _) = ((1..=household_count).map(draw_household).collect(), world.now_ms);
        let max_upload_duration_ms = choose(&mut random, &[0, 200, 1_500]);
        let mut cluster = Cluster::new(world, 0, &households);
        cluster.archived_positions = kinds.contains(Kind::CloudRestore).then(BTreeMap::new);
        Self {
            now_ms,
            clock_step_ms: 0,
            settings: HostSettings::draw(&mut random, kinds.contains(Kind::Summaries)),
            archive: kinds
                .contains(Kind::CloudRestore)
                .then(|| Archive::new(Reference::new(&households), now_ms, max_upload_duration_ms)),
            storage_options,
            cluster,
            old_clusters: Vec::new(),
            lost_logs: BTreeMap::new(),
            restore_time_ms: 0,
            pending_deletions: BTreeMap::new(),
            trace_hash: 0,
            random,
        }
    }

    pub fn list_households(&self) -> Vec<HouseholdId> {
        self.cluster.reference.households.keys().copied().collect()
    }

    /// Returns the true wall time.
    pub fn get_wall_time_ms(&self) -> i64 {
        ORIGIN_MS + (self.now_ms + self.clock_step_ms) as i64
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hash ^ self.cluster.world.trace.finish()
    }

    pub fn was_restored(&self) -> bool {
        self.cluster.generation > 0
    }

    pub fn has_old_cluster(&self) -> bool {
        !self.old_clusters.is_empty()
    }

    /// Reports whether no restore can lose what the current cluster had committed at `time_ms`.
    pub fn is_durable_through(&self, time_ms: u64) -> bool {
        self.archive.as_ref().is_none_or(|archive| archive.time_ms >= time_ms)
    }

    /// Returns the logs of the replaced clusters, as they were when those stopped, or are now.
    pub fn iter_replaced_logs(&self) -> impl Iterator<Item = &Reference> {
        let running = self.old_clusters.iter().map(|cluster| &cluster.reference);
        self.lost_logs.values().map(|logs| &logs.replaced).chain(running)
    }

    pub fn iter_clusters(&mut self) -> impl Iterator<Item = &mut Cluster> {
        self.old_clusters.iter_mut().chain([&mut self.cluster])
    }

    pub fn run_step(&mut self, duration_ms: u64) -> Result<()> {
        self.now_ms += duration_ms;
        self.iter_clusters().for_each(|cluster| cluster.world.run_for(duration_ms));
        self.iter_clusters().try_for_each(Cluster::update_reference)?;
        self.advance_deletions();
        if let Some(archive) = &mut self.archive {
            archive.run_step(&mut self.cluster, self.now_ms)?;
        }
        self.old_clusters.iter_mut().chain([&mut self.cluster]).try_for_each(|cluster| cluster.run_step(&self.settings))
    }

    /// Connects to any node that serves the household, which may be a deposed leader or in an old cluster.
    pub fn open_session(&mut self, household: HouseholdId, principal: Principal) -> Option<Socket> {
        let old_cluster = self.old_clusters.choose_mut(&mut self.random).filter(|_| self.random.random_bool(0.4));
        old_cluster.unwrap_or(&mut self.cluster).open_session(&self.settings, household, principal)
    }

    /// Submits to any node that serves the household in the cluster of `generation`.
    pub fn submit_call(
        &mut self,
        generation: u64,
        household: HouseholdId,
        principal: Principal,
        request: Request,
    ) -> Option<(NodeId, Caller)> {
        let mut clusters = self.old_clusters.iter_mut().chain([&mut self.cluster]);
        clusters.find(|cluster| cluster.generation == generation)?.submit_call(
            &self.settings,
            household,
            principal,
            request,
        )
    }

    /// Steps the true wall clock, and has the operator confirm that.
    pub fn step_clocks(&mut self, step_ms: u64) {
        self.clock_step_ms += step_ms;
        for cluster in self.iter_clusters() {
            cluster.world.advance_clocks(step_ms);
            cluster.request_reevaluation();
        }
    }

    pub fn set_escrow_revoked(&mut self, is_escrow_revoked: bool) {
        self.settings.directive = Some(Directive { generation: self.get_wall_time_ms() as u64, is_escrow_revoked });
        self.cluster.request_reevaluation();
    }

    /// Replaces the cluster with a new one that starts from `logs`. The previous one keeps running.
    pub fn restore_cluster(&mut self, mut logs: Reference, scope: RestoreScope, source: RestoreSource) -> Result<()> {
        let (wall_ms, generation) = (self.get_wall_time_ms(), self.cluster.generation + 1);
        let (households, setup) =
            (self.list_households(), build_setup(&self.storage_options, wall_ms as u64 - RESTORE_LEAD_MS));
        let has_shards = |world: &simulation::World| households.iter().all(|id| id.shard < world.map.shard_count);
        let mut worlds =
            std::iter::repeat_with(|| simulation::generate_world_with(self.random.random(), setup.clone()));
        let mut cluster =
            Cluster::new(worlds.find(has_shards).expect("the iterator is endless"), generation, &households);
        let has_gap = scope == RestoreScope::ClusterWithGap;
        self.archive.as_mut().context("the seed has no archive")?.begin_generation(self.cluster.generation, has_gap);
        let lost_logs = LostLogs { kept: logs.clone(), replaced: logs.clone(), has_gap };
        self.lost_logs.insert(self.cluster.generation, lost_logs);
        self.restore_time_ms = wall_ms;
        self.pending_deletions.clear();
        for (_, reference) in logs.households.iter_mut().filter(|(id, log)| scope.contains(**id) && !log.is_deleted) {
            let hold = begin_generation(
                &mut reference.log,
                Generation(generation),
                source,
                draw_epoch(&mut cluster.world),
                wall_ms,
            )?;
            reference.apply_append(hold.context("the restore wrote nothing")?)?;
        }
        cluster.world.wait_until_settled();
        cluster.load_logs(logs)?;
        let catch_up_ms = 500;
        cluster.world.advance_clocks(RESTORE_LEAD_MS - cluster.world.now_ms - catch_up_ms);
        cluster.world.run_for(catch_up_ms);
        cluster.archived_positions = Some(BTreeMap::new());
        cluster.started_host_count = self.cluster.started_host_count;
        self.old_clusters.push(std::mem::replace(&mut self.cluster, cluster));
        Ok(())
    }

    pub fn stop_old_clusters(&mut self) {
        for cluster in std::mem::take(&mut self.old_clusters) {
            self.trace_hash ^= cluster.world.trace.finish();
            self.lost_logs.entry(cluster.generation).and_modify(|logs| logs.replaced = cluster.reference.clone());
            cluster.stop(&self.settings);
        }
    }
}
