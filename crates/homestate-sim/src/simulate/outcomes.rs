//! Checks of what a history does not record: expiry, cancellation, outcomes and refunds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use homestate::{
    DeviceId,
    action::{Action, ActionState, ActionStatus, Executor, Outcome, Reason},
};
use homestate_check::history::{self, ActionId, Version};

use crate::fleet::household::{convert_version, parse_action_id};

#[derive(Clone, Copy)]
enum Refund {
    Requested(u64),
    Confirmed(u64),
    /// The authority said that nothing was charged.
    Refused(u64),
}

struct TrackedAction {
    device: DeviceId,
    fresh_from: Vec<DeviceId>,
    refund: Option<Refund>,
    has_executor: bool,
    expires_at_ms: i64,
    /// How far a leader's time has been behind since the submission. The gate dates an action by that time.
    max_time_lag_ms: i64,
    /// Its device had a link to the cloud between the submission and the expiry.
    had_link: bool,
    is_cancelled: bool,
    has_effect: bool,
    /// From the last status that was seen.
    write_versions: Vec<Version>,
}

#[derive(Default)]
pub struct OutcomeChecker {
    /// The true wall time. No server's clock is ahead of it.
    pub now_ms: i64,
    /// The devices whose removal was requested.
    pub removed_devices: BTreeSet<DeviceId>,
    actions: BTreeMap<ActionId, TrackedAction>,
}

impl OutcomeChecker {
    pub fn add_action(&mut self, action: &Action, device: DeviceId, has_link: bool) {
        let tracked = TrackedAction {
            device,
            fresh_from: action.fresh_from.clone(),
            refund: None,
            has_executor: matches!(action.executor, Executor::Device | Executor::Cloud),
            expires_at_ms: self.now_ms + 1_000 * action.expires_in_s.expect("the workload sets it") as i64,
            max_time_lag_ms: 0,
            had_link: has_link,
            is_cancelled: false,
            has_effect: false,
            write_versions: Vec::new(),
        };
        self.actions.insert(parse_action_id(&action.request_id), tracked);
    }

    pub fn record_shard_time(&mut self, time_ms: i64) {
        self.actions
            .values_mut()
            .for_each(|action| action.max_time_lag_ms = action.max_time_lag_ms.max(self.now_ms - time_ms));
    }

    pub fn record_cloud_link(&mut self, device: DeviceId) {
        for action in self.actions.values_mut().filter(|action| action.device == device) {
            action.had_link |= self.now_ms <= action.expires_at_ms;
        }
    }

    /// A store that has lost the action counts its expiry from this submission.
    pub fn record_resubmission(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.had_link = true);
    }

    pub fn record_cancellation(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.is_cancelled = true);
    }

    pub fn record_effect(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_effect = true);
    }

    /// Returns false if the action has had a refund.
    pub fn request_refund(&mut self, id: ActionId, amount: u64) -> bool {
        let action = self.actions.get_mut(&id).filter(|action| action.refund.is_none());
        action.map(|action| action.refund = Some(Refund::Requested(amount))).is_some()
    }

    pub fn confirm_refund(&mut self, id: ActionId) {
        if let Some(refund @ &mut Refund::Requested(amount)) =
            self.actions.get_mut(&id).and_then(|action| action.refund.as_mut())
        {
            *refund = Refund::Confirmed(amount);
        }
    }

    pub fn refuse_refund(&mut self, id: ActionId, amount: u64) {
        self.actions.entry(id).and_modify(|action| action.refund = Some(Refund::Refused(amount)));
    }

    /// A restore can lose the outcome that made a charge void.
    pub fn record_restore(&mut self) {
        for refund in self.actions.values_mut().filter_map(|action| action.refund.as_mut()) {
            if let Refund::Refused(amount) = *refund {
                *refund = Refund::Requested(amount);
            }
        }
    }

    pub fn record_write_versions(&mut self, status: &ActionStatus) {
        if let Some(action) =
            self.actions.get_mut(&parse_action_id(&status.request_id)).filter(|_| !status.write_versions.is_empty())
        {
            action.write_versions = status.write_versions.iter().copied().map(convert_version).collect();
        }
    }

    /// Checks the decision of an action that was held.
    pub fn check_decision(&mut self, status: &ActionStatus) -> Result<()> {
        self.record_write_versions(status);
        let action = &self.actions[&parse_action_id(&status.request_id)];
        let is_valid = match (status.state, status.reason) {
            (ActionState::Committed, _) => action.had_link || status.decided_at_ms <= Some(action.expires_at_ms),
            (_, Some(Reason::Expired)) => self.now_ms + action.max_time_lag_ms >= action.expires_at_ms,
            (_, Some(Reason::Cancelled)) => action.is_cancelled || self.removed_devices.contains(&action.device),
            (_, Some(Reason::Policy)) => action.fresh_from.iter().any(|device| self.removed_devices.contains(device)),
            (_, reason) => {
                matches!(reason, Some(Reason::StaleRead | Reason::Conflict | Reason::OverBudget | Reason::Duplicate))
            }
        };
        ensure!(
            is_valid,
            "an action that expires at {} was decided at {}: {status:?}",
            action.expires_at_ms,
            self.now_ms
        );
        Ok(())
    }

    pub fn lacks_outcome(&self, status: &ActionStatus) -> bool {
        let action = self.actions.get(&parse_action_id(&status.request_id));
        action.is_some_and(|action| action.has_executor)
            && status.state != ActionState::Refused
            && status.outcome.is_none()
    }

    /// After the drain every effect has an outcome, and none contradicts what happened.
    pub fn check_final_status(&mut self, status: &ActionStatus, was_cloud_restored: bool) -> Result<()> {
        self.record_write_versions(status);
        let action = self.actions.get(&parse_action_id(&status.request_id)).context("no device submitted it")?;
        let is_valid = match status.outcome {
            // Only the removed device itself could end an effect that it committed.
            None if self.removed_devices.contains(&action.device) && status.decided_at_ms.is_none() => true,
            None => !action.has_effect && (!action.has_executor || status.state == ActionState::Refused),
            Some(Outcome::Unknown) => true,
            Some(Outcome::Succeeded) => action.has_effect,
            Some(Outcome::Failed | Outcome::NotRun) => !action.has_effect,
        };
        ensure!(is_valid, "the final status is wrong for an action with has_effect {}: {status:?}", action.has_effect);
        let (Some(spend), Some(charged)) = (&status.spend, status.charged) else { return Ok(()) };
        let is_valid = match action.refund {
            _ if status.outcome.is_some_and(Outcome::is_void) => charged == 0,
            None => charged == spend.amount,
            Some(Refund::Confirmed(amount)) if !was_cloud_restored => charged == spend.amount - amount,
            // A restore loses a refund that had reached no device.
            Some(Refund::Requested(amount) | Refund::Confirmed(amount)) => {
                [spend.amount, spend.amount - amount].contains(&charged)
            }
            Some(Refund::Refused(_)) => false,
        };
        ensure!(is_valid, "the final charge contradicts the action's outcome and refund: {status:?}");
        Ok(())
    }

    /// Without them the checker identifies an action's write by its value, which the authority may copy.
    pub fn add_write_versions(&self, action: &mut history::Action) {
        // No status has shown such a delete, so a delete that a read returns is another one.
        for write in action.writes.iter_mut().filter(|write| write.value.is_none()) {
            write.version = Some(Version { actor: 0, sequence: action.id });
        }
        for (write, version) in action.writes.iter_mut().zip(&self.actions[&action.id].write_versions) {
            write.version = Some(*version);
        }
    }
}
