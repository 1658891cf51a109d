//! One household's devices, connections and clients, and their history.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use homestate::{
    DeviceId,
    action::{ActionState, ActionStatus, Outcome},
};
use homestate_check::history::{ContestedCause, DeviceIndex, Operation, Replica};
use homestate_core::{
    Cursor, HouseholdId,
    contract::{self, ActionId},
    escrow,
    log::{HouseholdLog, LogSource},
    system,
    view::ItemView,
};
use rand::{Rng as _, SeedableRng, rngs::SmallRng};

use super::{
    Counts, choose,
    cloud::{Cloud, ORIGIN_MS},
    damaged_writes::DamagedWrites,
    device::SimulatedDevice,
    family::Family,
    history::History,
    holds::Holds,
    kinds::Kinds,
    network::{Connection, StepContext},
    outbox::Dispatchers,
    policies::Policies,
    requests::PendingRequest,
    service::Service,
    workload::{BUDGET, Workload},
};
use crate::fleet::household::parse_action_id;

pub struct Household {
    pub id: HouseholdId,
    pub kinds: Kinds,
    pub random: SmallRng,
    pub history: History,
    pub dispatchers: Dispatchers,
    pub service: Service,
    /// One per store, so a copied device has several.
    pub devices: Vec<SimulatedDevice>,
    pub connections: Vec<Connection>,
    pub requests: Vec<PendingRequest>,
    pub workload: Workload,
    pub max_delay_ms: u64,
    /// The bandwidth of each connection and direction, until the faults end.
    link_bytes_per_ms: Option<u64>,
    pub fault_share: f64,
    /// The highest id that a device has taken or an enrollment has proposed.
    pub last_device: DeviceId,
    pub next_history_index: DeviceIndex,
    pub setup_end_ms: u64,
    /// When the clocks were stepped into the next budget period.
    pub rollover_ns: Option<u64>,
    pub has_write_off: bool,
    /// When a restore first left a cluster running that is still running.
    pub old_cluster_start_ns: Option<u64>,
    pub holds: Holds,
    pub damaged_writes: DamagedWrites,
    /// Since when a repair has awaited a device that has lost a guard.
    pub lost_guard_wait_start_ms: Option<u64>,
    pub policies: Policies,
    pub family: Family,
    /// The log's head at the end of the previous pass of a full sync, and whether the pass before ended there too.
    pub synchronized_head: Option<(Cursor, bool)>,
}

impl Household {
    pub fn new(id: HouseholdId, seed: u64, kinds: Kinds, is_tracing: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            id,
            kinds,
            history: History::new(is_tracing.then_some(id.suffix)),
            dispatchers: Dispatchers::default(),
            service: Service::default(),
            devices: Vec::new(),
            connections: Vec::new(),
            requests: Vec::new(),
            workload: Workload::draw(&mut random),
            max_delay_ms: choose(&mut random, &[0, 20, 150]),
            link_bytes_per_ms: [None, Some(32), Some(200)][seed as usize % 3],
            fault_share: choose(&mut random, &[0.05, 0.2]),
            last_device: DeviceId(0),
            next_history_index: 0,
            setup_end_ms: 0,
            rollover_ns: None,
            has_write_off: false,
            old_cluster_start_ns: None,
            holds: Holds::default(),
            damaged_writes: DamagedWrites::default(),
            lost_guard_wait_start_ms: None,
            policies: Policies::default(),
            family: Family::default(),
            synchronized_head: None,
            random,
        }
    }

    pub fn take_history_index(&mut self) -> DeviceIndex {
        self.next_history_index += 1;
        self.next_history_index - 1
    }

    /// Follows a step of the cloud.
    pub fn run_step(&mut self, cloud: &mut Cloud, duration_ms: u64) -> Result<()> {
        self.history.advance_to(cloud.now_ms);
        self.devices.iter().for_each(|device| device.clock.advance(duration_ms));
        self.history.outcomes.now_ms = cloud.get_wall_time_ms();
        self.record_time_lags(cloud);
        self.advance_hold(cloud)?;
        self.dispatchers.run_step(self.id, cloud, &mut self.random, &mut self.history)?;
        self.service.run_step(self.id, cloud, &mut self.workload, &mut self.random, &mut self.history)?;
        self.advance_related_actions(cloud)?;
        self.advance_requests(cloud)?;
        for index in 0..self.devices.len() {
            self.run_effects(index)?;
            let is_own =
                |connection: &Connection| connection.involves_device(index) && connection.get_socket().is_some();
            let needs_connection = self.devices[index].has_cloud_link && !self.connections.iter().any(is_own);
            if needs_connection && (!cloud.settings.has_faults || self.random.random_bool(0.3)) {
                let socket = cloud.open_session(self.id, self.devices[index].store.get_principal().clone());
                let round_trip = Duration::from_millis(choose(&mut self.random, &[0, 120]));
                self.connections
                    .extend(socket.map(|socket| Connection::to_cloud(index, socket, round_trip, cloud.now_ms)));
            }
        }
        self.record_put_progress(cloud);
        self.record_protected_downloads()?;
        let (max_delay_ms, random, history) = (self.max_delay_ms, &mut self.random, &mut self.history);
        let mut context = StepContext {
            now_ms: cloud.now_ms,
            max_delay_ms,
            link_bytes_per_ms: self.link_bytes_per_ms,
            max_batch_bytes: cloud.settings.max_batch_bytes,
            has_had_disk_shortage: cloud.settings.has_had_disk_shortage,
            generation: cloud.cluster.generation,
            household: self.id,
            archive: cloud.archive.as_mut(),
            random,
            history,
        };
        for mut connection in std::mem::take(&mut self.connections) {
            if connection.run_step(&mut self.devices, &mut context)? {
                self.connections.push(connection);
            } else if let Some(socket) = connection.get_socket() {
                socket.close();
            }
        }
        (0..self.devices.len()).try_for_each(|index| self.check_repair(cloud, index))
    }

    fn record_time_lags(&mut self, cloud: &mut Cloud) {
        let mut times_ms = Vec::new();
        for cluster in cloud.iter_clusters() {
            let nodes = cluster.list_serving_nodes(self.id.shard).into_iter();
            times_ms.extend(nodes.filter_map(|node| Some(cluster.world.get_cluster_time_ms(node)? as i64)));
        }
        if let Some((&earliest_ms, &latest_ms)) = times_ms.iter().min().zip(times_ms.iter().max()) {
            self.history.outcomes.record_shard_times(earliest_ms, latest_ms.max(cloud.restore_time_ms));
        }
    }

    /// An effect succeeds, fails without happening, or is interrupted by a crash before or after it happens.
    fn run_effects(&mut self, index: usize) -> Result<()> {
        while let Some(started) = self.devices[index].store.take_next_effect() {
            let outcomes = [Some(Outcome::Succeeded); 7].into_iter().chain([Some(Outcome::Failed), None]);
            let outcome = choose(&mut self.random, &outcomes.collect::<Vec<_>>());
            if outcome == Some(Outcome::Succeeded) || outcome.is_none() && self.random.random() {
                match homestate_core::scope::ScopeId::from_name(&started.effect.request_id) {
                    Some(_) => self.history.scopes.record_effect(&started.effect),
                    None => {
                        let (action, device) =
                            (parse_action_id(&started.effect.request_id), self.devices[index].history_index);
                        self.history.record_effect(action);
                        self.history.record(Operation::EffectRunner { action, device });
                    }
                }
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
    pub fn close_connections(&mut self, is_closed: impl Fn(&Connection) -> bool) {
        for connection in self.connections.extract_if(.., |connection| is_closed(connection)) {
            if let Some(socket) = connection.get_socket().filter(|_| self.random.random_bool(0.8)) {
                socket.close();
            }
        }
    }

    pub fn restart_device(&mut self, index: usize, event_name: &str) -> Result<()> {
        self.history.count_event(event_name);
        self.close_connections(|connection| connection.involves_device(index));
        self.devices[index].restart(self.random.random())
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns true once every action is decided, every webhook has ended, and a sync of all devices has left the
    /// authority's log unchanged.
    pub fn poll_full_sync(&mut self, cloud: &mut Cloud) -> Result<bool> {
        self.remove_awaited_device(cloud)?;
        let head = Some(cloud.cluster.reference.get_log(self.id).get_head()?);
        let is_idle = self.dispatchers.is_idle()
            && self.service.is_idle()
            // A session whose closure the cloud has not noticed may still have input.
            && !cloud.cluster.has_busy_host(self.id)
            && !self.has_requests()
            && self.are_related_actions_settled()?
            && self.list_blocked_actions()?.is_some();
        if is_idle && self.synchronized_head.is_some_and(|(known, is_stable)| is_stable && Some(known) == head) {
            return Ok(true);
        }
        let is_pass_complete =
            self.connections.len() == self.devices.len() && self.connections.iter().all(Connection::has_completed_sync);
        if is_pass_complete {
            (0..self.devices.len()).try_for_each(|index| self.resubmit_destroyed_actions(cloud, index))?;
            let is_stable = is_idle && self.synchronized_head.map(|(known, _)| known) == head;
            self.synchronized_head = head.map(|head| (head, is_stable));
            if is_stable && head.is_some() {
                return Ok(true);
            }
        }
        for connection in
            self.connections.iter_mut().filter(|connection| is_pass_complete || !connection.has_completed_sync())
        {
            connection.request_sync(&mut self.history);
        }
        Ok(false)
    }

    /// Also logs each device's state.
    pub fn describe_pending_work(&self) -> Result<String> {
        let mut held = Vec::new();
        for device in &self.devices {
            let (hold, knowledge) =
                (device.store.get_restore_hold()?, device.store.read(|view| Ok(view.get_knowledge()?))?);
            self.history.log(format_args!("{:?}: restore hold {hold:?}, {knowledge:?}", device.get_replica()));
            for request_id in device.held.values() {
                held.push((request_id, device.store.get_action_status(request_id)?.reason));
            }
        }
        let (requests, service) = (&self.requests, &self.service);
        Ok(format!(
            "held actions: {held:?}; requests: {requests:?}; {service:?}; outbox idle: {}",
            self.dispatchers.is_idle()
        ))
    }

    pub fn end_faults(&mut self) {
        (self.max_delay_ms, self.link_bytes_per_ms, self.synchronized_head) = (0, None, None);
        self.close_connections(|connection| connection.get_socket().is_none());
        self.devices.iter_mut().for_each(|device| device.set_links(true, false, &mut self.history));
    }

    pub fn discard_removed_devices(&mut self) {
        let removed_devices = self.history.outcomes.removed_devices.clone();
        if !removed_devices.is_empty() || self.devices[0].store.is_leaf() {
            // Connections name devices by index.
            self.close_connections(|_| true);
            self.devices.retain(|device| !removed_devices.contains(&device.get_id()));
            // The final checks read every action from the first store.
            self.devices.sort_by_key(|device| device.store.is_leaf());
        }
    }

    /// Lists the effects that have no outcome because a restore made their store forget the action. They must end at expiry.
    pub fn list_orphaned_effects(&self) -> Result<Vec<homestate_check::history::ActionId>> {
        let is_forgotten = |status: &&ActionStatus| {
            let id = parse_action_id(&status.request_id);
            self.devices.iter().any(|device| device.forgotten_actions.contains(&id))
                && self.history.outcomes.lacks_outcome(status)
        };
        let statuses = self.devices[0].store.list_actions()?;
        Ok(statuses.iter().filter(is_forgotten).map(|status| parse_action_id(&status.request_id)).collect())
    }

    /// Records the final states, and returns the trace hash and the counts, or the first violation.
    pub fn check(mut self, cloud: &mut Cloud) -> Result<(u64, Counts)> {
        if let Some(start_ns) = self.rollover_ns {
            self.history.record_since(start_ns, Operation::PeriodBoundary);
        }
        self.record_lost_records(cloud)?;
        self.service.record_repetitions(self.id, cloud, &mut self.history)?;
        self.record_final_states()?;
        self.check_servers(cloud)?;
        if self.history.scopes.is_enabled {
            self.check_scopes(cloud)?;
        }
        if self.kinds.contains(super::kinds::Kind::Erasure) {
            self.check_erasures(cloud)?;
        }
        self.check_surviving_writes(cloud)?;
        self.record_copies(cloud)?;
        self.check_protected_writes(cloud)?;
        self.check_success_writes()?;
        self.check_audits(cloud)?;
        let outcomes = self.check_outcomes();
        // This follows every other read of a store, because maintenance would hide erased bytes that a sync has left.
        for device in &self.devices {
            device.store.finish_maintenance();
            ensure!(device.store.verify()?.repair.is_none(), "the log of {} lacks an indexed write", device.get_id());
        }
        let result = self.history.check()?;
        outcomes.map(|()| result)
    }

    /// Records each replica's final state, and compares all of its items, system items too, with the reference model.
    fn check_servers(&mut self, cloud: &mut Cloud) -> Result<()> {
        let cluster = &mut cloud.cluster;
        cluster.update_reference()?;
        let reference = cluster.reference.get_log(self.id);
        let (expected_items, purge_horizon): (Vec<_>, _) =
            (reference.iter_items().collect(), system::get_purge_horizon(reference)?);
        for node in cluster.world.list_nodes() {
            if cluster.world.get_replica(node, self.id.shard).is_none() {
                continue;
            }
            let read_items = |log: &mut dyn HouseholdLog| {
                let stored: homestate_core::Result<Vec<_>> =
                    expected_items.iter().map(|item| log.get_item(&item.key)).collect();
                Ok((stored?, log.list_items("", None, usize::MAX)?))
            };
            let (stored_items, listed_items) = cluster
                .read_log(node, self.id, read_items)?
                .with_context(|| format!("node {node} is still damaged"))?;
            if let Some((stored, expected)) =
                stored_items.iter().zip(&expected_items).find(|(stored, expected)| stored != expected)
            {
                bail!("node {node} has {stored:?}, and the reference model has {expected:?}");
            }
            self.history.record_final_state(Replica::Server(node as u32), &listed_items);
        }
        // Without a purge no put may be flagged for a purged delete. A purge in a lost log leaves no trace.
        let may_purge = cloud.storage_options.retained_tombstone_count == 1;
        ensure!(
            may_purge || purge_horizon == 0,
            "tombstones within the retention were purged, through {purge_horizon}"
        );
        if purge_horizon > 0 || may_purge && cloud.was_restored() {
            self.history.count_event("cloud.purge");
            self.history.record(Operation::TombstoneRetention { count: 0 });
        }
        Ok(())
    }

    fn check_outcomes(&mut self) -> Result<()> {
        let store = &self.devices[0].store;
        let (statuses, summarized_count) = self.history.outcomes.list_statuses(store)?;
        (0..summarized_count).for_each(|_| self.history.count_event("checked.summarized_action_count"));
        for status in &statuses[statuses.len() - summarized_count..] {
            self.history.record(Operation::ActionSummarized { action: parse_action_id(&status.request_id) });
        }
        for status in &statuses {
            self.history.log(format_args!("{status:?}"));
            self.history.outcomes.check_final_status(status).with_context(|| {
                let id = ActionId::new(&status.request_id, status.device);
                format!("{:?}", store.read(|view| Ok(contract::get_record(view, &id)?)))
            })?;
            let action = parse_action_id(&status.request_id);
            if let Some(loss_ns) = self.history.outcomes.find_end_of_watch(action).filter(|_| !status.contested) {
                self.history.record_between([loss_ns; 2], Operation::WatchLost { action });
            }
            if status.state == ActionState::Committed {
                let cause = status.contested_cause.map(|cause| match cause {
                    contract::ContestedCause::Write => ContestedCause::Write,
                    contract::ContestedCause::Unverifiable => ContestedCause::Unverifiable,
                });
                status
                    .contested_cause
                    .into_iter()
                    .for_each(|cause| self.history.count_event(&format!("contested.{cause}")));
                self.history.record(Operation::FinalContest { action, cause });
            }
            if let Some(outcome) = status.outcome {
                let reason = status.reason.map(|reason| format!(".{reason}")).unwrap_or_default();
                self.history.count_event(&format!("outcome.{outcome}{reason}"));
            }
        }
        let budget = store.get_budget(BUDGET)?;
        let charged: u64 = statuses.iter().filter_map(|status| status.charged).sum();
        // After a rollover, only the gate's decisions show their period.
        let is_first_period = self.rollover_ns.is_none() || budget.period_start_ms <= ORIGIN_MS;
        let is_current =
            |status: &&ActionStatus| is_first_period || status.decided_at_ms >= Some(budget.period_start_ms);
        let min_spent: u64 = statuses.iter().filter(is_current).filter_map(|status| status.charged).sum();
        // The guard keeps the debit of a spend whose record its store has lost.
        let lost_amount =
            if self.has_lost_device_data() { self.history.outcomes.sum_unrecorded_spends(&statuses) } else { 0 };
        let written_off = self.sum_write_offs()?;
        let (spent, expected) = (budget.spent, min_spent + written_off..=charged + written_off + lost_amount);
        ensure!(expected.contains(&spent), "the ledger shows {spent} spent, but the actions were charged {expected:?}");
        self.history.count_event("checked.ledger_count");
        if self.has_write_off && expected.start() == expected.end() {
            self.history.count_event(if written_off > 0 {
                "checked.kept_write_off"
            } else {
                "checked.ended_write_off"
            });
        }
        Ok(())
    }

    /// Returns what the period is charged for the write-offs of lost holders. Every other holder has ended its own.
    fn sum_write_offs(&self) -> Result<u64> {
        let ledger = self.devices[0].store.read(|view| Ok(escrow::list_ledgers(view)?))?.remove(0);
        for account in self.devices.iter().filter_map(|device| ledger.get_active_account(device.get_id())) {
            ensure!(account.get_written_off() == 0, "a holder has returned, and is still written off: {account:?}");
        }
        let amount = ledger.accounts.iter().map(|account| ledger.get_charged_write_off(account)).sum();
        ensure!(self.has_write_off || amount == 0, "{amount} is written off without a request");
        Ok(amount)
    }
}
