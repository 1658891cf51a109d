//! Actions: planning from local reads, submission, the wait for the decision, duplicates and retries.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context as _, Result, bail};
use homestate_check::history::{self, ActionId, Operation, RefusalReason, read_clock_ns};
use homestate_core::contract::{Action, ActionState, ActionStatus, ActionWrite, Consistency, Executor, Reason, Spend};
use rand::{Rng as _, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{
    Household,
    device::FleetDevice,
    format_budget_name,
    items::{PlannedWrite, RecordedRead, Session, hash_value},
};
use crate::fleet::{
    measure::{ActionLog, READ_BYTES},
    plan::DAY_S,
    random::{Rng, draw_uniform, draw_weighted_index},
    workload::{ActionClass, Authority, Cohort, KEY_BYTES, Workload},
};

pub const RULE_PREFIX: &str = "rule/";
/// Bounds the draws for each declared read when a few keys are far more popular than the rest.
const DRAWS_PER_READ: usize = 50;

/// An action from its planning until its decision.
#[derive(Clone, Serialize, Deserialize)]
pub struct PlannedAction {
    device_index: usize,
    class_index: usize,
    remaining_retry_count: u32,
    /// Of the draws that follow the planning.
    seed: u64,
    action: Action,
    description: history::Action,
    write: Option<PlannedWrite>,
}

/// An identifier that the runner did not issue maps to an action that the checker does not know.
pub fn parse_action_id(request_id: &str) -> ActionId {
    request_id.parse().unwrap_or(ActionId::MAX)
}

/// Returns the class of one action of the cohort's mix.
pub fn draw_action_class(workload: &Workload, cohort: &Cohort, rng: &mut Rng) -> Option<usize> {
    let shares = workload.action_classes.iter().map(|class| cohort.action_mix.get(&class.name).copied().unwrap_or(0.0));
    draw_weighted_index(rng, shares)
}

pub fn convert_state(status: &ActionStatus) -> history::ActionState {
    match (status.state, status.reason) {
        (ActionState::Held, _) => history::ActionState::Held,
        (ActionState::Committed, _) => history::ActionState::Committed,
        (ActionState::Refused, reason) => history::ActionState::Refused(match reason {
            Some(Reason::StaleRead) => RefusalReason::StaleRead,
            Some(Reason::Conflict) => RefusalReason::Conflict,
            Some(Reason::OverBudget) => RefusalReason::OverBudget,
            Some(Reason::Duplicate) => RefusalReason::Duplicate,
            Some(Reason::Policy) => RefusalReason::Policy(status.detail.clone()),
            Some(Reason::Denied) => RefusalReason::Denied,
            Some(Reason::DependencyFailed) => RefusalReason::DependencyFailed,
            Some(Reason::GroupFailed) => RefusalReason::GroupFailed,
            // A restored store knows of its cancellation, but not why.
            Some(Reason::Cancelled) => RefusalReason::Other(format!("{reason:?}")),
            _ => RefusalReason::Other(format!("{reason:?}: {}", status.detail.as_deref().unwrap_or_default())),
        }),
    }
}

impl Session<'_> {
    /// Returns `None` only while the runner has seen the device neither return `name` nor finish a sync.
    pub(super) fn read_budget(&self, name: &str) -> homestate::Result<Option<homestate::action::BudgetStatus>> {
        let device = self.device;
        let must_exist = device.has_synchronized.load(SeqCst) || device.returned_budgets.lock().contains(name);
        match self.handle.get_budget(name) {
            Err(homestate::Error::Core(homestate_core::Error::NotFound(_))) if !must_exist => Ok(None),
            result => result.inspect(|_| _ = device.returned_budgets.lock().insert(name.to_owned())).map(Some),
        }
    }

    fn read_share(&self, budget: &str) -> homestate::Result<u64> {
        Ok(self.read_budget(budget)?.map_or(0, |status| status.local_share))
    }

    /// Reads up to `read_count` distinct items.
    fn draw_reads(&self, rng: &mut Rng, class: &ActionClass) -> Vec<RecordedRead> {
        self.refresh_live_keys();
        let read_count = class.read_count.draw(rng);
        let mut reads = Vec::<RecordedRead>::new();
        for _ in 0..read_count * DRAWS_PER_READ {
            let Some(class_index) =
                self.household.draw_item_class(rng, self.device, &class.read_mix).filter(|_| reads.len() < read_count)
            else {
                break;
            };
            let is_absent = rng.random_bool(class.absent_read_share);
            if is_absent {
                let item_id = self.household.state.lock().insertions.allocate_item(class_index);
                reads.extend(self.read_item(item_id));
                continue;
            }
            let draws = std::iter::from_fn(|| self.draw_item(rng, class_index)).take(DRAWS_PER_READ);
            let read = draws
                .filter(|&item_id| reads.iter().all(|read| read.item_id != item_id))
                .find_map(|item_id| self.read_live_item(item_id));
            reads.extend(read);
        }
        reads
    }
}

impl Household {
    /// Returns the class and the device of one action of the cohort's mix.
    fn draw_action(&self, rng: &mut Rng) -> Option<(usize, Arc<FleetDevice>)> {
        draw_action_class(self.get_workload(), self.get_cohort(), rng).zip(self.draw_device(rng))
    }

    /// Plans and submits one action of the history.
    pub(super) fn start_history_action(self: &Arc<Self>, mut rng: Rng) {
        if let Some((class_index, device)) = self.draw_action(&mut rng) {
            let retry_count = self.get_workload().action_classes[class_index].retry_limit;
            self.start_attempt(device, class_index, retry_count, rng, None);
        }
    }

    /// Plans one action of the measured phase, and schedules its submission.
    pub(super) async fn start_action(self: Arc<Self>, mut rng: Rng, scheduled_s: f64) -> Result<()> {
        let Some((class_index, device)) = self.draw_action(&mut rng) else { return Ok(()) };
        let retry_count = self.get_workload().action_classes[class_index].retry_limit;
        self.spawn_attempt(device, class_index, retry_count, rng, Some(scheduled_s)).await
    }

    async fn spawn_attempt(
        self: Arc<Self>,
        device: Arc<FleetDevice>,
        class_index: usize,
        retry_count: u32,
        rng: Rng,
        scheduled_s: Option<f64>,
    ) -> Result<()> {
        self.run_application(move |household| {
            household.start_attempt(device, class_index, retry_count, rng, scheduled_s)
        })
        .await
    }

    fn start_attempt(
        self: &Arc<Self>,
        device: Arc<FleetDevice>,
        class_index: usize,
        retry_count: u32,
        mut rng: Rng,
        scheduled_s: Option<f64>,
    ) {
        let Some(planned) = self.plan_action(&device, class_index, retry_count, &mut rng) else { return };
        let household = self.clone();
        let Some(scheduled_s) = scheduled_s else {
            let log_index = self.log_submission(&planned, f64::NEG_INFINITY);
            self.state.lock().held_actions.insert(log_index, planned.clone());
            let status = self.submit_action(&planned);
            return self.spawn_task(async move { household.finish_action(planned, log_index, status?).await });
        };
        let planning_ms = draw_uniform(&mut rng, self.get_workload().action_classes[class_index].planning_ms);
        let submitted_s = scheduled_s + planning_ms / 1e3;
        self.spawn_task(async move {
            if submitted_s >= household.get_workload().run.measured_duration_s {
                return Ok(());
            }
            household.wait_for_schedule(submitted_s).await;
            if !device.accepts_work() {
                return Ok(());
            }
            let log_index = household.log_submission(&planned, submitted_s);
            let submitter = household.clone();
            let (status, planned) =
                tokio::task::spawn_blocking(move || (submitter.submit_action(&planned), planned)).await?;
            household.finish_action(planned, log_index, status?).await
        });
    }

    fn plan_action(
        &self,
        device: &FleetDevice,
        class_index: usize,
        remaining_retry_count: u32,
        rng: &mut Rng,
    ) -> Option<PlannedAction> {
        let (workload, session) = (self.get_workload(), self.open_session(device)?);
        let class = &workload.action_classes[class_index];
        let id = {
            let mut state = self.state.lock();
            state.action_count += 1;
            state.action_count
        };
        let mut action = Action::new(id.to_string(), &class.name);
        action.executor = Executor::Device;
        action.expires_in_s = Some(((workload.run.history_days + 7.0) * DAY_S) as u64);
        let mut description =
            history::Action { id, device: device.get_history_index(), has_executor: true, ..Default::default() };
        if let (Some(amount), Some(budget)) =
            (class.amount_cents, workload.budget.as_ref().filter(|budget| budget.budget_count > 0))
        {
            let (budget_index, amount) = (rng.random_range(0..budget.budget_count), amount.draw(rng).max(1) as u64);
            action.spend = Some(Spend { budget: format_budget_name(budget_index), amount });
            description.spend = Some(history::Spend { budget: budget_index as u32, amount });
        }
        let mut write = None;
        if class.authority == Authority::Escrow {
            description.consistency = history::Consistency::Escrow;
        } else {
            let reads = session.draw_reads(rng, class);
            let prefix_read =
                if rng.random_bool(class.prefix_read_share) { session.read_prefix(RULE_PREFIX) } else { None };
            (action.reads, description.reads) =
                reads.iter().map(|read| (read.token.clone(), read.read_id)).chain(prefix_read).unzip();
            write = reads
                .into_iter()
                .next()
                .filter(|_| class.writes_read_item)
                .map(|read| session.plan_overwrite(rng, read));
        }
        if let Some(PlannedWrite { item_id, value, .. }) = &write {
            let key = self.format_key(*item_id);
            description.writes.push(history::Write {
                key: key.clone(),
                value: value.as_ref().map(hash_value),
                version: None,
                replaces: None,
            });
            action.writes.push(ActionWrite { key, value: value.clone() });
        }
        let (device_index, seed) = (device.index, rng.random());
        Some(PlannedAction { device_index, class_index, remaining_retry_count, seed, action, description, write })
    }

    fn log_submission(&self, planned: &PlannedAction, submitted_s: f64) -> usize {
        let workload = self.get_workload();
        let write_bytes = planned.write.as_ref().map_or(0.0, |write| {
            let compression_ratio = workload.item_classes[write.item_id.class_index].compression_ratio;
            KEY_BYTES as f64 + write.value.as_ref().map_or(0, |value| value.len()) as f64 / compression_ratio
        });
        let actions = &mut self.state.lock().log.actions;
        actions.push(ActionLog {
            device_index: planned.device_index,
            is_gate_sample: workload.action_classes[planned.class_index].authority == Authority::Fresh,
            submitted_s,
            decided_s: f64::INFINITY,
            upload_bytes: planned.action.reads.len() as f64 * READ_BYTES + write_bytes,
        });
        actions.len() - 1
    }

    /// Returns `None` if the device has no power, or lost it during the call.
    pub(super) fn submit_action(&self, planned: &PlannedAction) -> Result<Option<ActionStatus>> {
        let (PlannedAction { action, description, .. }, device) = (planned, &*self.get_device(planned.device_index));
        let Some(session) = self.open_session(device) else { return Ok(None) };
        // Another submission between the two calls would spend the share that is recorded here.
        let mut escrow_spends = description
            .spend
            .filter(|_| description.consistency == history::Consistency::Escrow)
            .map(|spend| (spend, device.escrow_spends.lock()));
        if let (Some((spend, _)), Some(Spend { budget, .. })) = (&escrow_spends, &action.spend) {
            let start_ns = read_clock_ns();
            if let Some(amount) = session.check_read(start_ns, session.read_share(budget)) {
                self.record(
                    start_ns,
                    Operation::Share { device: description.device, budget: spend.budget, amount, is_usable: true },
                );
            }
        }
        let start_ns = read_clock_ns();
        let result = session.handle.submit_action(action.clone());
        self.record(start_ns, Operation::Submit(Box::new(description.clone())));
        let status = match result {
            Err(_) if !device.is_powered() => return Ok(None),
            result => {
                result.with_context(|| format!("submission of action {} on device {}", description.id, device.index))?
            }
        };
        self.record(start_ns, Operation::Reply { action: description.id, state: convert_state(&status) });
        if let Some((spend, spends)) = &mut escrow_spends
            && status.consistency == Some(Consistency::Escrow)
        {
            spends[spend.budget as usize].insert(description.id, spend.amount);
        }
        Ok(Some(status))
    }

    /// Waits for the decision. After a power loss the application submits the action again.
    async fn wait_for_decision(
        self: &Arc<Self>,
        planned: &PlannedAction,
        mut status: Option<ActionStatus>,
    ) -> Result<ActionStatus> {
        let (device, request_id) = (self.get_device(planned.device_index), &planned.action.request_id);
        loop {
            match status {
                Some(status) if status.state != ActionState::Held => return Ok(status),
                Some(_) => {
                    let start_ns = read_clock_ns();
                    if let Some(result) = device
                        .run_while_powered(|handle| async move { handle.wait_for_decision(request_id).await })
                        .await
                    {
                        let status = result.with_context(|| format!("decision of action {request_id}"))?;
                        self.record(
                            start_ns,
                            Operation::Reply { action: planned.description.id, state: convert_state(&status) },
                        );
                        return Ok(status);
                    }
                }
                None => {}
            }
            if device.run_while_powered(|_| async {}).await.is_none() && device.is_retired() {
                bail!("device {} was retired before action {request_id} was decided", device.index);
            }
            status = self.repeat_submission(planned).await?;
        }
    }

    async fn repeat_submission(self: &Arc<Self>, planned: &PlannedAction) -> Result<Option<ActionStatus>> {
        let planned = planned.clone();
        self.run_application(move |household| household.submit_action(&planned)).await?
    }

    pub(super) async fn finish_action(
        self: Arc<Self>,
        planned: PlannedAction,
        log_index: usize,
        status: Option<ActionStatus>,
    ) -> Result<()> {
        let class = &self.get_workload().action_classes[planned.class_index];
        // Half of the duplicates race the first submission, and half follow its decision.
        let mut rng = Rng::seed_from_u64(planned.seed);
        let duplicate_draw = rng.random::<f64>();
        if duplicate_draw < class.duplicate_share / 2.0 {
            self.repeat_submission(&planned).await?;
        }
        let was_held = status.as_ref().is_none_or(|status| status.state == ActionState::Held);
        let status = self.wait_for_decision(&planned, status).await?;
        let decided_s = self.get_time_s();
        {
            let log = &mut self.state.lock().log.actions[log_index];
            log.decided_s = decided_s;
            // A refusal by the device itself takes no round trip, and would lower the gate's percentiles.
            log.is_gate_sample &= was_held;
        }
        if (class.duplicate_share / 2.0..class.duplicate_share).contains(&duplicate_draw) {
            self.repeat_submission(&planned).await?;
        }
        let reason = status.reason.filter(|_| status.state == ActionState::Refused);
        let phase = if decided_s < 0.0 { "setup_actions" } else { "actions" };
        self.add_count(&reason.map_or(format!("{phase}.committed"), |reason| format!("{phase}.refused.{reason}")), 1);
        if let (Some(write), Some(&version)) = (&planned.write, status.write_versions.first()) {
            self.record_in_ledger(write, version);
        }
        self.state.lock().held_actions.remove(&log_index);
        if reason == Some(Reason::StaleRead) && planned.remaining_retry_count > 0 && !self.context.drain.is_cancelled()
        {
            let PlannedAction { device_index, class_index, remaining_retry_count, .. } = planned;
            let device = self.get_device(device_index);
            let scheduled_s = Some(decided_s).filter(|time_s| time_s.is_finite());
            let _turn = device.retry_lock.lock().await;
            self.spawn_attempt(device.clone(), class_index, remaining_retry_count - 1, rng, scheduled_s).await?;
        }
        Ok(())
    }
}
