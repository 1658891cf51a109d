//! The workload of the kind `family`: groups, sequences, approvals, schedules and an allowance, beside the ordinary operations.
//!
//! The actions of one group or sequence all read one key that the history omits, and most write it. So the checker reports a
//! refusal for each other's writes as unjustified.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use homestate::{
    DeviceId, Store,
    action::{
        Action, ActionGroup, ActionId, ActionState, ActionStatus, ActionWrite, Executor, KindPolicy, Outcome, Policy,
        Reason, Spend, Timestamp, Verdict,
    },
};
use homestate_check::history::{self, DeviceIndex, Operation};
use homestate_core::{
    contract::{self, ApprovalAnswer},
    request::Request,
    system::SystemKey,
};
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    choose,
    cloud::Cloud,
    destroyed_actions::ActionParts,
    household::Household,
    policies::PROTECTED_PREFIX,
    requests::Purpose,
    workload::{ACTION_EXPIRY_S, BUDGET, Client},
};

pub const APPROVAL_KIND: &str = "order";

/// A child of [`BUDGET`] with the same limit. The history has only the parent, so the checker applies its bounds to the sum.
pub const ALLOWANCE: &str = "youth";

#[derive(Default)]
pub struct Family {
    actions: Vec<(history::ActionId, DeviceId)>,
    /// The earlier actions of each action's group or sequence.
    predecessors: BTreeMap<history::ActionId, Vec<history::ActionId>>,
    /// The actions of each action's group, or its predecessors if it has none.
    required_actions: BTreeMap<history::ActionId, Vec<history::ActionId>>,
    have_orphans_expired: bool,
    /// The actions whose `not_before` has not come, each with the time of its submission.
    schedules: Vec<(history::ActionId, u64, Timestamp)>,
    /// The keys of the writes that a repair has reported as lost, or that a gap has lost with every full replica's copy.
    pub lost_keys: BTreeSet<String>,
}

pub fn add_approval_rule(policy: &mut Policy) {
    policy
        .kinds
        .insert(APPROVAL_KIND.to_owned(), KindPolicy { approval: Some(Box::default()), ..KindPolicy::default() });
}

fn build_success_key(id: history::ActionId) -> String {
    format!("{PROTECTED_PREFIX}success/{id}")
}

/// Returns the status of an action that has a record, or whose commit only the guard of its submitter shows.
fn find_status(store: &Store, id: &ActionId) -> Result<Option<ActionStatus>> {
    Ok(match store.read(|view| Ok(contract::get_record_or_hold(view, id)?))? {
        Some(record) => Some(record.get_status(id)),
        None if id.device != store.get_principal().device => None,
        None => store.get_action_status(&id.request_id).ok().filter(|status| status.state == ActionState::Committed),
    })
}

impl Client<'_> {
    fn plan_related_action(
        &mut self,
        shared_key: &str,
        not_before: Option<Timestamp>,
    ) -> Result<(Action, history::Action)> {
        let (id, expects_refusal) = (self.workload.generate_id(), self.random.random_bool(0.08));
        let kind = choose(self.random, &["book", "book", APPROVAL_KIND]);
        let build_write = |key| vec![ActionWrite { key, value: Some(id.to_string().into()) }];
        let mut action = Action {
            reads: vec![self.device.store.get(shared_key)?.token],
            writes: if id % 4 == 0 { Vec::new() } else { build_write(shared_key.to_owned()) },
            writes_on_success: build_write(build_success_key(id)),
            executor: choose(self.random, &[Executor::Device, Executor::Device, Executor::Cloud, Executor::None]),
            expires_in_s: Some(if expects_refusal && self.random.random() { 2 } else { ACTION_EXPIRY_S }),
            not_before,
            ..Action::new(id.to_string(), kind)
        };
        let (device, has_executor) = (self.device.history_index, action.executor != Executor::None);
        let mut description = history::Action { id, device, expects_refusal, has_executor, ..Default::default() };
        if self.random.random_bool(0.2) {
            let read = self.read_random()?;
            action.reads.push(read.token);
            description.reads.push(read.id);
        }
        if self.random.random() {
            let amount = self.random.random_range(1..100);
            action.spend = Some(Spend { budget: choose(self.random, &[BUDGET, ALLOWANCE]).into(), amount });
            description.spend = Some(history::Spend { budget: 0, amount });
        }
        if let Some((fresh_device, device)) = self.fresh_device.filter(|_| self.random.random()) {
            action.fresh_from.push(fresh_device);
            self.history.record(Operation::FreshFrom { action: id, device });
        }
        self.history.record(Operation::UnlistedWrites { action: id });
        if kind == APPROVAL_KIND {
            self.history.record(Operation::NeedsApproval { action: id });
        }
        self.history.outcomes.add_action(&action, self.device.get_id(), self.device.has_cloud_link);
        Ok((action, description))
    }

    /// Submits a group or a sequence, and returns the ids of its actions and whether they are a group.
    fn submit_related_actions(&mut self, not_before: Option<Timestamp>) -> Result<(Vec<history::ActionId>, bool)> {
        self.device.revision += 1;
        let group_id = self.workload.generate_id().to_string();
        let shared_key = format!("{PROTECTED_PREFIX}trip/{group_id}");
        let plans = (0..self.random.random_range(1..5)).map(|_| self.plan_related_action(&shared_key, not_before));
        let (mut actions, descriptions): (Vec<_>, Vec<_>) = plans.collect::<Result<_>>()?;
        let ids = Vec::from_iter(descriptions.iter().map(|description| description.id));
        let is_group = self.random.random();
        if is_group {
            self.history.record(Operation::Group { actions: ids.clone() });
            self.history.outcomes.groups.push(ids.clone());
            let group = ActionGroup { group_id, actions };
            self.device.store.submit_group(group.clone())?;
            actions = group.into_actions()?;
        } else {
            for (index, action) in actions.iter_mut().enumerate() {
                // No client reports an action without an executor, so its dependents would await these writes until they expire.
                if action.executor == Executor::None && index + 1 < ids.len() {
                    action.writes_on_success.clear();
                }
                for &dependency in &ids[..index] {
                    self.history.record(Operation::DependsOn { action: ids[index], dependency });
                    action.depends_on.push(dependency.to_string());
                }
            }
        }
        // For the actions of a group this is a retry, which records them.
        for (action, description) in actions.into_iter().zip(descriptions) {
            self.device.submitted.push((action.clone(), description.clone()));
            self.submit_action(action, description)?;
        }
        Ok((ids, is_group))
    }
}

impl Household {
    pub(super) fn submit_related_actions(
        &mut self,
        cloud: &Cloud,
        index: usize,
        fresh_device: Option<(DeviceId, Option<DeviceIndex>)>,
    ) -> Result<()> {
        let delay_ms = self.random.random_bool(0.3).then(|| self.random.random_range(-500..5000));
        let (not_before, start_ns) =
            (delay_ms.map(|delay_ms| Timestamp(cloud.get_wall_time_ms() + delay_ms)), self.history.read_clock_ns());
        let device = self.devices[index].get_id();
        let (ids, is_group) = self.build_client(cloud, index, fresh_device).submit_related_actions(not_before)?;
        for (predecessor_count, &id) in ids.iter().enumerate() {
            self.family.predecessors.insert(id, ids[..predecessor_count].to_vec());
            self.family
                .required_actions
                .insert(id, ids[..if is_group { ids.len() } else { predecessor_count }].to_vec());
            self.family.actions.push((id, device));
            self.family.schedules.extend(not_before.map(|time| (id, start_ns, time)));
        }
        Ok(())
    }

    /// Call it before a step that ends at the wall time `end_ms`. No server's clock is ahead of that.
    pub(super) fn record_due_schedules(&mut self, end_ms: i64) {
        for (action, start_ns, _) in self.family.schedules.extract_if(.., |(_, _, time)| time.0 <= end_ms) {
            self.history.count_event("gate.schedule");
            self.history.record_since(start_ns, Operation::NotBefore { action });
        }
    }

    /// A person answers the approvals that one device shows, and reports what became of its `unknown` effects.
    pub(super) fn advance_related_actions(&mut self, cloud: &mut Cloud) -> Result<()> {
        let has_faults = cloud.settings.has_faults;
        if self.family.actions.is_empty() || has_faults && self.random.random_bool(0.7) {
            return Ok(());
        }
        let is_usable = |index: &usize| {
            let device = &self.devices[*index];
            !device.store.is_repairing() && !self.history.outcomes.removed_devices.contains(&device.get_id())
        };
        let Some(&index) = Vec::from_iter((0..self.devices.len()).filter(is_usable)).choose(&mut self.random) else {
            return Ok(());
        };
        // Until then an effect that is `unknown` here may still happen.
        let is_settled =
            !has_faults && self.dispatchers.is_idle() && self.devices[index].store.get_restore_hold()?.is_none();
        for (id, device) in self.family.actions.clone() {
            let (action_id, store) = (ActionId::new(&id.to_string(), device), &self.devices[index].store);
            let Some(status) = find_status(store, &action_id)? else { continue };
            let has_effect = self.history.outcomes.has_effect(id);
            if status.outcome == Some(Outcome::Unknown)
                && (has_effect || is_settled && device == self.devices[index].get_id() && !self.may_start_effect(id)?)
            {
                let outcome = if has_effect { Outcome::Succeeded } else { Outcome::Failed };
                self.history.count_event(&format!("device.report.{outcome}"));
                store.report_outcome(&action_id.request_id, outcome.into())?;
                self.devices[index].revision += 1;
                // A pass of the full sync that began before the report need not upload it.
                self.synchronized_head = None;
            } else if (status.state, status.reason) == (ActionState::Held, Some(Reason::NeedsApproval))
                && !self.has_verdict_request(id)
            {
                let is_approved = id % 5 != 0;
                self.history.record(Operation::Verdict { action: id, is_approved });
                let verdict = if is_approved { Verdict::Approved } else { Verdict::Denied };
                let answer = ApprovalAnswer {
                    request_id: action_id.request_id,
                    verdict,
                    content_hash: None,
                    nonce: self.random.random(),
                };
                self.send_request(
                    cloud,
                    Purpose::Verdict(id),
                    Some(index),
                    Request::Contract(contract::Request::AnswerApproval(answer)),
                );
            }
        }
        Ok(())
    }

    /// Cancels each held action that needs one which damage has destroyed, and which the application has not submitted
    /// again: a restore has made it forget that one, or it was refused. Only its expiry would end such an action.
    pub(super) fn cancel_incomplete_actions(&mut self, index: usize) -> Result<()> {
        let has_reported_loss = self.has_reported_loss(self.devices[index].get_id());
        let (device, outcomes) = (&mut self.devices[index], &mut self.history.outcomes);
        for (id, request_id) in device.held.iter().filter(|_| device.damage_ns.is_none() && has_reported_loss) {
            let is_lost = |required: &history::ActionId| {
                device.forgotten_actions.contains(required)
                    && matches!(
                        device.store.get_action_status(&required.to_string()),
                        Err(homestate::Error::Core(homestate_core::Error::NotFound(_)))
                    )
            };
            if self.family.required_actions.get(id).is_some_and(|required| required.iter().any(is_lost)) {
                outcomes.record_cancellation(*id);
                device.store.cancel_action(request_id)?;
                device.revision += 1;
            }
        }
        device.record_decisions(&mut self.history)
    }

    /// Reports whether a store still has the entry of the action. Its copy shows `unknown` before the effect starts.
    fn may_start_effect(&self, id: history::ActionId) -> Result<bool> {
        let mut has_entry = false;
        for device in &self.devices {
            has_entry |= ActionParts::read(&device.store)?.has_document(id);
        }
        Ok(has_entry)
    }

    /// Returns the held actions if each depends on an orphaned effect, which only its expiry ends.
    pub(super) fn list_blocked_actions(&self) -> Result<Option<Vec<history::ActionId>>> {
        let mut ids = Vec::new();
        for device in &self.devices {
            for (id, request_id) in &device.held {
                if !device
                    .store
                    .get_action_status(request_id)
                    .is_ok_and(|status| status.reason == Some(Reason::Dependency))
                {
                    return Ok(None);
                }
                ids.push(*id);
            }
        }
        if ids.is_empty() {
            return Ok(Some(ids));
        }
        if self.family.have_orphans_expired || self.devices[0].store.is_repairing() {
            return Ok(None);
        }
        let orphans = self.list_orphaned_effects()?;
        let is_blocked = |id| self.family.predecessors[id].iter().any(|predecessor| orphans.contains(predecessor));
        Ok(ids.iter().all(is_blocked).then_some(ids))
    }

    /// Call it when the clocks step past every expiry.
    pub(super) fn expire_blocked_actions(&mut self) -> Result<()> {
        self.list_blocked_actions()?.into_iter().flatten().for_each(|id| self.history.outcomes.expect_expiry(id));
        self.family.have_orphans_expired = true;
        Ok(())
    }

    /// Reports whether no related action waits for its `not_before` or a report, as the first device shows them.
    /// The gate holds a schedule even if a restore has made its store forget it.
    pub(super) fn are_related_actions_settled(&self) -> Result<bool> {
        for (id, device) in &self.family.actions {
            if self.devices[0].store.is_repairing() {
                return Ok(false);
            }
            let id = ActionId::new(&id.to_string(), *device);
            let record = self.devices[0].store.read(|view| Ok(contract::get_record_or_hold(view, &id)?))?;
            let is_waiting = record.map(|record| record.get_status(&id)).is_some_and(|status| {
                status.outcome == Some(Outcome::Unknown)
                    || (status.state, status.reason) == (ActionState::Held, Some(Reason::Scheduled))
            });
            if is_waiting && !self.history.outcomes.removed_devices.contains(device) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The writes of an action exist if it has succeeded, and only if its effect has happened.
    pub(super) fn check_success_writes(&mut self) -> Result<()> {
        let store = &self.devices[0].store;
        for &(id, device) in &self.family.actions {
            let action_id = ActionId::new(&id.to_string(), device);
            let outcome = store
                .read(|view| Ok(contract::get_record(view, &action_id)?))?
                .and_then(|record| record.get_commit()?.outcome);
            let item = store.get(&build_success_key(id))?.item;
            let stored_key = action_id.build_key(SystemKey::SuccessWrites.get_prefix());
            let is_valid = match item.iter_values().next() {
                Some(_) => self.history.outcomes.has_effect(id),
                None => {
                    outcome != Some(Outcome::Succeeded)
                        || [&item.key, &stored_key].iter().any(|key| self.family.lost_keys.contains(*key))
                }
            };
            ensure!(is_valid, "action {id} has the outcome {outcome:?}, and its writes_on_success left {item:?}");
            if outcome == Some(Outcome::Succeeded) {
                self.history.count_event(if item.iter_values().count() > 1 {
                    "checked.repeated_success_write"
                } else {
                    "checked.success_write"
                });
            }
        }
        Ok(())
    }
}
