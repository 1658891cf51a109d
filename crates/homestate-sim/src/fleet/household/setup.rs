//! Setup: enrollment, the preload, and the history on the virtual clock.
//!
//! Links are not emulated here, and are up only during a synchronization.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use futures::future::try_join_all;
use homestate_check::history::{HistoryWriter, Operation, Replica, SyncDirection, read_clock_ns};
use homestate_core::{HouseholdId, knowledge::VersionVector};
use homestate_server::admin::{CreateHousehold, InitialBudget};
use parking_lot::{Mutex, RwLock};
use serde_json::json;

use super::{
    Context, Household, State, Step, clock::VirtualClock, device::FleetDevice, format_budget_name,
    format_household_name, plan_steps,
};
use crate::fleet::{
    link::LinkState,
    measure::contains_all,
    plan::{DAY_S, HouseholdPlan},
    random::{Rng, derive_rng},
    schedule::get_history_margin_s,
    workload::{Authority, Budget, Workload},
};

/// A second pass delivers what later devices uploaded, and a third what that made others write.
const MAX_SYNC_PASS_COUNT: usize = 3;

impl Budget {
    pub fn get_escrow_cents(&self) -> u64 {
        (self.weekly_cents as f64 * self.escrow_share).round() as u64
    }
}

pub fn build_request(workload: &Workload, index: usize) -> CreateHousehold {
    let describe_kind =
        |authority| json!({ "consistency": if authority == Authority::Escrow { "escrow" } else { "gated" } });
    let kinds: serde_json::Map<_, _> =
        workload.action_classes.iter().map(|class| (class.name.clone(), describe_kind(class.authority))).collect();
    let list_budgets = |budget: &Budget| {
        let (limit, escrow) = (budget.weekly_cents, budget.get_escrow_cents());
        (0..budget.budget_count).map(move |index| InitialBudget {
            name: format_budget_name(index),
            limit,
            currency: "EUR".into(),
            period: "week".into(),
            escrow,
        })
    };
    CreateHousehold {
        placement: None,
        name: format_household_name(index),
        external_id: Some(format!("{}-{index}", workload.seed)),
        time_zone: None,
        policy: Some(json!({ "kinds": kinds }).into()),
        budgets: workload.budget.iter().flat_map(list_budgets).collect(),
    }
}

impl Household {
    /// Returns a household without devices, whose virtual clock shows `time_s`.
    pub(super) fn new(
        context: Arc<Context>,
        plan: HouseholdPlan,
        id: HouseholdId,
        rng: Rng,
        time_s: f64,
    ) -> Result<Arc<Self>> {
        let state = State {
            rng,
            log: Default::default(),
            insertions: Default::default(),
            action_count: 0,
            held_actions: Default::default(),
            result: Default::default(),
        };
        Ok(Arc::new(Self {
            id,
            history: Arc::new(HistoryWriter::create(&context.history_directory, &format_household_name(plan.index))?),
            read_count: Default::default(),
            clock: Arc::new(VirtualClock::new(time_s)),
            devices: RwLock::default(),
            state: Mutex::new(state),
            tasks: Default::default(),
            administration: Default::default(),
            context,
            plan,
        }))
    }

    /// Creates the household in the cloud, enrolls its devices and preloads every replica.
    pub async fn create(context: Arc<Context>, plan: HouseholdPlan) -> Result<Arc<Self>> {
        let (workload, name) = (&context.workload, format_household_name(plan.index));
        let (request, start_ns) = (build_request(workload, plan.index), read_clock_ns());
        let rng = derive_rng(workload.seed, "household", plan.index as u64);
        let id = context.admin.create_household(&request).await.with_context(|| format!("cannot create {name}"))?;
        let time_s = -workload.run.history_days * DAY_S - get_history_margin_s(workload);
        let household = Self::new(context, plan, id, rng, time_s)?;
        for (index, budget) in request.budgets.iter().enumerate() {
            household.record(
                start_ns,
                Operation::SetBudget { budget: index as u32, limit: budget.limit, escrow_cap: budget.escrow },
            );
        }
        household.preload().await.context(name)?;
        Ok(household)
    }

    async fn preload(self: &Arc<Self>) -> Result<()> {
        for plan in &self.plan.devices {
            self.enroll_device(plan.clone()).await?;
        }
        let devices = self.list_devices();
        if let Some(budget) = &self.get_workload().budget {
            let targets = vec![budget.get_escrow_cents() / devices.len() as u64; devices.len()];
            devices[0].set_links(LinkState::Up, false);
            self.split_escrow(&devices[0], targets, true).await?;
        }
        if self.get_cohort().private_scope_count > 0 {
            devices[0].set_links(LinkState::Up, false);
            self.create_private_scopes(&devices[0]).await?;
        }
        let (household, writer) = (self.clone(), devices[0].clone());
        let insert_items = move || {
            let rng = &mut household.fork_rng();
            for (name, &item_count) in &household.get_cohort().item_counts {
                let class_index = household.get_workload().find_item_class(name)?;
                household.open_session(&writer)?.insert_items(rng, class_index, item_count);
            }
            Some(())
        };
        tokio::task::spawn_blocking(insert_items).await?;
        self.sync_devices(&devices, &[]).await
    }

    /// Generates the history in `[start_s, end_s)` and synchronizes the reachable replicas at `end_s`.
    pub async fn run_history(self: Arc<Self>, window: [f64; 2]) -> Result<()> {
        let cohort = self.get_cohort();
        let rates_per_s = [cohort.history_writes_per_day / DAY_S, cohort.history_actions_per_day / DAY_S];
        let mut steps = plan_steps(&self.plan, &mut self.fork_rng(), window, rates_per_s).into_iter().peekable();
        // A device is also up to date at the moment that its outage begins.
        let outage_starts = self.plan.devices.iter().filter_map(|device| Some(device.outages.first()?.start_s));
        let mut sync_times: Vec<f64> =
            outage_starts.filter(|&time_s| window[0] < time_s && time_s < window[1]).chain([window[1]]).collect();
        sync_times.sort_by(f64::total_cmp);
        sync_times.dedup();
        let (margin_s, rng) = (get_history_margin_s(self.get_workload()), &mut self.fork_rng());
        for sync_s in sync_times {
            while let Some((time_s, step)) = steps.next_if(|&(time_s, _)| time_s < sync_s) {
                self.clock.advance_to(time_s - margin_s);
                match step {
                    Step::Write => self.run_write(rng, None),
                    Step::Action => self.start_history_action(self.fork_rng()),
                    Step::Event(index) => self.clone().run_event(index, time_s, self.fork_rng()).await?,
                }
                tokio::task::coop::consume_budget().await;
            }
            self.clock.advance_to(sync_s - margin_s);
            let is_reachable = |device: &Arc<FleetDevice>| {
                !device.plan.is_offline_at(sync_s) || device.plan.outages[0].start_s == sync_s
            };
            let (reachable, offline): (Vec<_>, Vec<_>) = self.list_devices().into_iter().partition(is_reachable);
            self.sync_devices(&reachable, &offline).await.with_context(|| self.get_name())?;
        }
        Ok(())
    }

    /// Returns the device with which `device` synchronizes while it is offline.
    pub(super) fn find_peer(&self, device: &FleetDevice) -> Option<Arc<FleetDevice>> {
        let peer = self.list_devices().into_iter().find(|peer| Some(peer.plan.kind) == device.plan.peer_kind);
        // Days of a peer's pending writes exceed what a leaf takes.
        peer.filter(|peer| peer.index != device.index && !self.is_leaf(peer) && !self.is_leaf(device))
    }

    /// Synchronizes `reachable` with the cloud and `offline` with their peers, until they agree.
    async fn sync_devices(&self, reachable: &[Arc<FleetDevice>], offline: &[Arc<FleetDevice>]) -> Result<()> {
        let pairs: Vec<_> = offline.iter().filter_map(|device| Some((device, self.find_peer(device)?))).collect();
        let has_peers = !pairs.is_empty();
        reachable.iter().for_each(|device| device.set_links(LinkState::Up, has_peers));
        offline.iter().for_each(|device| device.set_links(LinkState::Down, has_peers));
        let get_visible = |device: &FleetDevice| anyhow::Ok(device.require_handle()?.get_version_summary()?.visible);
        // One connection serves all passes, which saves most of setup's handshakes.
        let hold_connection = |device: &Arc<FleetDevice>| anyhow::Ok(device.require_handle()?.hold_connection());
        let connections = reachable.iter().map(hold_connection).collect::<Result<Vec<_>>>()?;
        for pass in 0..MAX_SYNC_PASS_COUNT {
            for (device, peer) in &pairs {
                if get_visible(device)? != get_visible(peer)? {
                    self.sync_with_peer(device, &device.require_handle()?, peer, &peer.require_handle()?).await?;
                }
            }
            let get_summary = |device: &Arc<FleetDevice>| anyhow::Ok(device.require_handle()?.get_version_summary()?);
            let summaries = reachable.iter().map(get_summary).collect::<Result<Vec<_>>>()?;
            let all_versions: VersionVector = summaries.iter().flat_map(|summary| summary.visible.iter()).collect();
            let behind = reachable
                .iter()
                .zip(summaries)
                .filter(|(_, summary)| pass == 0 || !contains_all(&summary.confirmed, &all_versions));
            try_join_all(behind.map(|(device, _)| self.sync_with_cloud(device)).collect::<Vec<_>>()).await?;
        }
        drop(connections);
        reachable.iter().chain(offline).for_each(|device| device.set_links(LinkState::Down, false));
        Ok(())
    }

    pub(super) async fn sync_with_cloud(&self, device: &FleetDevice) -> Result<()> {
        let start_ns = read_clock_ns();
        device.require_handle()?.sync().await.with_context(|| format!("sync of device {}", device.index))?;
        device.has_synchronized.store(true, std::sync::atomic::Ordering::SeqCst);
        self.record(
            start_ns,
            Operation::Sync {
                device: device.get_history_index(),
                peer: Replica::Cloud,
                direction: SyncDirection::Both,
            },
        );
        Ok(())
    }

    pub(super) async fn sync_with_peer(
        &self,
        device: &FleetDevice,
        handle: &homestate::Device,
        peer: &FleetDevice,
        peer_handle: &homestate::Device,
    ) -> Result<()> {
        let (start_ns, (near_end, far_end)) = (read_clock_ns(), device.peer_link.connect_pair());
        let (result, _) =
            tokio::join!(handle.sync_peer_stream(Box::new(near_end)), peer_handle.serve_peer_stream(Box::new(far_end)));
        result.with_context(|| format!("sync of device {} with device {}", device.index, peer.index))?;
        self.record(
            start_ns,
            Operation::Sync {
                device: device.get_history_index(),
                peer: peer.get_replica(),
                direction: SyncDirection::Both,
            },
        );
        Ok(())
    }
}
