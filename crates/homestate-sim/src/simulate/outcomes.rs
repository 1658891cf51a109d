//! Checks of what a history does not record: expiry, cancellation, outcomes and the budget's ledger.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use homestate::{
    DeviceId,
    action::{Action, ActionState, ActionStatus, Executor, Outcome, Reason},
};
use homestate_check::history::{self, ActionId, Version};

use crate::fleet::household::{convert_version, parse_action_id};

struct TrackedAction {
    device: DeviceId,
    has_executor: bool,
    expires_at_ms: i64,
    /// Its device had a link to the cloud between the submission and the expiry.
    had_link: bool,
    is_cancelled: bool,
    has_effect: bool,
    /// From the final status.
    write_versions: Vec<Version>,
}

#[derive(Default)]
pub struct OutcomeChecker {
    /// The true wall time. No server's clock is ahead of it.
    pub now_ms: i64,
    /// Set when its removal is requested.
    pub removed_device: Option<DeviceId>,
    actions: BTreeMap<ActionId, TrackedAction>,
}

impl OutcomeChecker {
    pub fn add_action(&mut self, action: &Action, device: DeviceId, has_link: bool) {
        let tracked = TrackedAction {
            device,
            has_executor: action.executor != Executor::None,
            expires_at_ms: self.now_ms + 1_000 * action.expires_in_s.expect("the workload sets it") as i64,
            had_link: has_link,
            is_cancelled: false,
            has_effect: false,
            write_versions: Vec::new(),
        };
        self.actions.insert(parse_action_id(&action.request_id), tracked);
    }

    pub fn record_cloud_link(&mut self, device: DeviceId) {
        for action in self.actions.values_mut().filter(|action| action.device == device) {
            action.had_link |= self.now_ms <= action.expires_at_ms;
        }
    }

    pub fn record_cancellation(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.is_cancelled = true);
    }

    pub fn record_effect(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_effect = true);
    }

    /// Checks the decision of an action that was held.
    pub fn check_decision(&self, status: &ActionStatus) -> Result<()> {
        let action = &self.actions[&parse_action_id(&status.request_id)];
        let is_valid = match (status.state, status.reason) {
            (ActionState::Committed, _) => action.had_link || status.decided_at_ms <= Some(action.expires_at_ms),
            (_, Some(Reason::Expired)) => self.now_ms >= action.expires_at_ms,
            (_, Some(Reason::Cancelled)) => action.is_cancelled || self.removed_device == Some(action.device),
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

    /// After the drain every effect has an outcome, and none contradicts what happened.
    pub fn check_final_status(&mut self, status: &ActionStatus) -> Result<()> {
        let action = self.actions.get_mut(&parse_action_id(&status.request_id)).context("no device submitted it")?;
        action.write_versions = status.write_versions.iter().copied().map(convert_version).collect();
        let is_valid = match status.outcome {
            // Only the removed device itself could end an effect that it committed.
            None if self.removed_device == Some(action.device) && status.decided_at_ms.is_none() => true,
            None => !action.has_effect && (!action.has_executor || status.state == ActionState::Refused),
            Some(Outcome::Unknown) => true,
            Some(Outcome::Succeeded) => action.has_effect,
            Some(Outcome::Failed | Outcome::NotRun) => !action.has_effect,
        };
        ensure!(is_valid, "the final status is wrong for an action with has_effect {}: {status:?}", action.has_effect);
        Ok(())
    }

    /// Without them the checker identifies an action's write by its value, which the authority may copy.
    pub fn add_write_versions(&self, action: &mut history::Action) {
        for (write, version) in action.writes.iter_mut().zip(&self.actions[&action.id].write_versions) {
            write.version = Some(*version);
        }
    }
}
