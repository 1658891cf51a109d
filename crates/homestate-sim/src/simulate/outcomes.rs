//! Checks of what a history does not record: expiry, cancellation, outcomes and refunds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use homestate::{
    DeviceId, Store,
    action::{Action, ActionState, ActionStatus, Executor, Outcome, Reason},
};
use homestate_check::history::{self, ActionId, Version};
use homestate_core::{contract, view::ItemView};

use super::time_lag::TimeLag;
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
    /// The keys and prefixes of its reads, in order.
    read_names: Vec<String>,
    amount: u64,
    refund: Option<Refund>,
    executor: Executor,
    not_before_ms: Option<i64>,
    expires_at_ms: i64,
    /// Since the submission.
    time_lag: TimeLag,
    /// A restore lost an outcome that made the charge void.
    has_lost_void_outcome: bool,
    /// A restore lost a change of the charge.
    has_lost_credit: bool,
    /// A hold ended without a decision that the submitter may never report, so the final record may be of another.
    has_forgotten_decision: bool,
    /// A gap in the archive has lost its commit, which no store has reported.
    has_gap_loss: bool,
    /// Its device knew that the household was deleted, and so spent nothing.
    is_refused_for_deletion: bool,
    /// Its device had a link to the cloud between the submission and the expiry.
    had_link: bool,
    /// Damage destroyed one of its local documents, and the repair reported that.
    has_destroyed_document: bool,
    /// When a store first lost its watch.
    watch_loss_ns: Option<u64>,
    /// Its store lost its watch, and at the next sync found only a summary that was not contested.
    is_unwatched: bool,
    is_cancelled: bool,
    /// It depends on an effect that only its expiry ends.
    is_blocked: bool,
    has_group_failure: bool,
    /// A store that has lost that refusal and its guard has cancelled the action, as its status asked.
    is_cancelled_again: bool,
    has_effect: bool,
    /// From the last status that was seen.
    write_versions: Vec<Version>,
    /// Those of earlier statuses, each with the index of its write.
    earlier_write_versions: BTreeSet<(usize, Version)>,
}

impl TrackedAction {
    /// Without `has_item`, `status` is from a summary.
    fn record_resumed_watch(&mut self, status: Option<ActionStatus>, has_item: bool) {
        self.is_unwatched |= !has_item && status.is_some_and(|status| !status.contested);
    }

    fn has_executor(&self) -> bool {
        matches!(self.executor, Executor::Device | Executor::Cloud)
    }
}

#[derive(Default)]
pub struct OutcomeChecker {
    /// The true wall time. No server's clock is ahead of it.
    pub now_ms: i64,
    /// The devices whose removal was requested.
    pub removed_devices: BTreeSet<DeviceId>,
    /// The actions of each group.
    pub groups: Vec<Vec<ActionId>>,
    actions: BTreeMap<ActionId, TrackedAction>,
    /// By request id: whether each submission so far has overtaken writes of its device.
    has_only_overtaken: BTreeMap<String, bool>,
}

impl OutcomeChecker {
    pub fn add_action(&mut self, action: &Action, device: DeviceId, has_link: bool) {
        let mut read_names = Vec::from_iter(action.reads.iter().map(|token| token.read.get_name().to_owned()));
        read_names.sort();
        let tracked = TrackedAction {
            read_names,
            device,
            fresh_from: action.fresh_from.clone(),
            amount: action.spend.as_ref().map_or(0, |spend| spend.amount),
            refund: None,
            executor: action.executor,
            not_before_ms: action.not_before.map(|time| time.0),
            expires_at_ms: action.not_before.map_or(self.now_ms, |time| self.now_ms.max(time.0))
                + 1_000 * action.expires_in_s.expect("the workload sets it") as i64,
            time_lag: TimeLag::default(),
            has_lost_void_outcome: false,
            has_lost_credit: false,
            has_forgotten_decision: false,
            has_gap_loss: false,
            is_refused_for_deletion: false,
            had_link: has_link,
            has_destroyed_document: false,
            watch_loss_ns: None,
            is_unwatched: false,
            is_cancelled: false,
            is_blocked: false,
            has_group_failure: false,
            is_cancelled_again: false,
            has_effect: false,
            write_versions: Vec::new(),
            earlier_write_versions: BTreeSet::new(),
        };
        self.actions.insert(parse_action_id(&action.request_id), tracked);
    }

    /// Adds to `listed` the actions that `view` has only as summaries, which no listing shows. Returns their number.
    pub fn add_summarized(
        &self,
        view: &mut dyn ItemView,
        listed: &mut Vec<ActionStatus>,
    ) -> homestate_core::Result<usize> {
        let listed_ids: BTreeSet<_> = listed.iter().map(|status| parse_action_id(&status.request_id)).collect();
        let listed_count = listed.len();
        for (id, action) in self.actions.iter().filter(|(id, _)| !listed_ids.contains(id)) {
            let id = contract::ActionId::new(&id.to_string(), action.device);
            listed.extend(contract::get_record(view, &id)?.map(|record| record.get_status(&id)));
        }
        Ok(listed.len() - listed_count)
    }

    /// Returns every action that `store` knows, and the number of summarized ones.
    pub fn list_statuses(&self, store: &Store) -> Result<(Vec<ActionStatus>, usize)> {
        let mut statuses = store.list_actions()?;
        statuses.retain(|status| status.scope.is_none());
        let summarized_count = store.read(|view| Ok(self.add_summarized(view, &mut statuses)?))?;
        Ok((statuses, summarized_count))
    }

    pub fn list_actions(&self, device: DeviceId) -> BTreeSet<ActionId> {
        self.actions.iter().filter(|(_, action)| action.device == device).map(|(id, _)| *id).collect()
    }

    /// Call it when a store that may have lost the watches of `ids` has synchronized. It cannot find summaries in `view`.
    pub fn record_resumed_watches(
        &mut self,
        view: &mut dyn ItemView,
        ids: BTreeSet<ActionId>,
    ) -> homestate_core::Result<()> {
        for id in ids {
            let action = self.actions.get_mut(&id).expect("the ids are from `list_actions`");
            let id = contract::ActionId::new(&id.to_string(), action.device);
            let has_item = !view.get_item(&id.build_key(contract::ACTION_PREFIX))?.is_absent();
            action
                .record_resumed_watch(contract::get_record(view, &id)?.map(|record| record.get_status(&id)), has_item);
        }
        Ok(())
    }

    pub fn record_lost_watches(&mut self, ids: &BTreeSet<ActionId>, time_ns: u64) {
        for (_, action) in self.actions.iter_mut().filter(|(id, _)| ids.contains(id)) {
            action.watch_loss_ns.get_or_insert(time_ns);
        }
    }

    /// Returns the time from which a write may have failed to contest the action `id`, by the limit on summarized commits.
    pub fn find_end_of_watch(&self, id: ActionId) -> Option<u64> {
        self.actions.get(&id).filter(|action| action.is_unwatched)?.watch_loss_ns
    }

    pub fn record_shard_times(&mut self, earliest_ms: i64, latest_ms: i64) {
        let lags_ms = (self.now_ms - latest_ms, self.now_ms - earliest_ms);
        self.actions.values_mut().for_each(|action| action.time_lag.record_lags(lags_ms.0, lags_ms.1));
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

    pub fn record_destroyed_document(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_destroyed_document = true);
    }

    /// Returns whether `status` asks for content that the gate still lacks. Fails unless faults have lost both copies.
    pub fn needs_resubmission(
        &self,
        status: &ActionStatus,
        was_restored: bool,
        has_gate_content: bool,
    ) -> Result<bool> {
        if status.detail.as_deref() != Some(&*contract::build_missing_content_cause().detail) {
            return Ok(false);
        }
        // Every action of a group has this cause if the gate lacks the content of one.
        let id = parse_action_id(&status.request_id);
        let group = self.groups.iter().filter(|group| has_gate_content && group.contains(&id)).flatten();
        let has_destroyed_document =
            group.chain([&id]).any(|id| self.actions.get(id).is_some_and(|action| action.has_destroyed_document));
        ensure!(
            was_restored && has_destroyed_document,
            "an action lost its content with was_restored {was_restored} and has_destroyed_document \
             {has_destroyed_document}: {status:?}"
        );
        Ok(!has_gate_content)
    }

    /// Call it when a device sends `submission` to the gate.
    pub fn record_send(&mut self, submission: &contract::Submission, is_overtaking: bool) -> Result<()> {
        let contract::Submission { request_id, writes, extension, idempotency_key, .. } = submission;
        let is_independent = writes.is_empty()
            && extension.writes_on_success.is_empty()
            && extension.relations.is_empty()
            && idempotency_key.is_none();
        ensure!(
            is_independent || !is_overtaking,
            "action {request_id} has overtaken writes, although it has writes, relations or an idempotency key"
        );
        *self.has_only_overtaken.entry(request_id.clone()).or_insert(true) &= is_overtaking;
        Ok(())
    }

    pub fn record_cancellation(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.is_cancelled = true);
    }

    /// As [`Self::record_cancellation`], by a store that has inherited the action.
    pub fn record_inherited_cancellation(&mut self, id: ActionId) {
        self.record_cancellation(id);
        self.actions.entry(id).and_modify(|action| action.is_cancelled_again = action.has_group_failure);
    }

    /// Reports whether `status` is the cancellation of an action whose lost store had refused it with `group_failed`.
    pub fn is_repeated_refusal(&self, id: ActionId, status: &ActionStatus) -> bool {
        let is_cancelled = (status.state, status.reason) == (ActionState::Refused, Some(Reason::Cancelled));
        is_cancelled && self.actions[&id].is_cancelled_again
    }

    pub fn expect_expiry(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.is_blocked = true);
    }

    pub fn record_effect(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_effect = true);
    }

    pub fn get_read_names(&self, id: ActionId) -> &[String] {
        &self.actions[&id].read_names
    }

    pub fn has_effect(&self, id: ActionId) -> bool {
        self.actions[&id].has_effect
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

    pub fn record_losses(&mut self, id: ActionId, is_void_outcome_lost: bool, is_credit_lost: bool) {
        if let Some(action) = self.actions.get_mut(&id) {
            action.has_lost_void_outcome |= is_void_outcome_lost;
            action.has_lost_credit |= is_credit_lost;
        }
    }

    pub fn record_forgotten_decision(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_forgotten_decision = true);
    }

    pub fn record_gap_loss(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.has_gap_loss = true);
    }

    pub fn record_deletion_refusal(&mut self, id: ActionId) {
        self.actions.entry(id).and_modify(|action| action.is_refused_for_deletion = true);
    }

    pub fn record_write_versions(&mut self, status: &ActionStatus) {
        if let Some(action) =
            self.actions.get_mut(&parse_action_id(&status.request_id)).filter(|_| !status.write_versions.is_empty())
        {
            action.earlier_write_versions.extend(action.write_versions.iter().copied().enumerate());
            action.write_versions = status.write_versions.iter().copied().map(convert_version).collect();
        }
    }

    /// Returns each earlier version of a write that the gate has applied again, with its last version.
    pub fn iter_reapplied_versions(&self) -> impl Iterator<Item = (Version, Version)> {
        let pairs = self.actions.values().flat_map(|action| {
            let earlier = action.earlier_write_versions.iter();
            earlier.filter_map(|&(index, version)| Some((version, *action.write_versions.get(index)?)))
        });
        pairs.filter(|(earlier, last)| earlier != last)
    }

    pub fn get_write_versions(&self, id: ActionId) -> Vec<Version> {
        self.actions.get(&id).map(|action| action.write_versions.clone()).unwrap_or_default()
    }

    /// Takes the versions from `status`, which a restore has lost. They count as earlier ones if another status has shown any,
    /// and if `was_in_damaged_store` accepts them.
    pub fn record_lost_write_versions(
        &mut self,
        status: &ActionStatus,
        was_in_damaged_store: impl Fn(homestate::Version) -> bool,
    ) {
        let Some(action) = self.actions.get_mut(&parse_action_id(&status.request_id)) else { return };
        if action.write_versions.is_empty() {
            return self.record_write_versions(status);
        }
        let versions = status.write_versions.iter().copied().enumerate();
        let versions = versions.filter(|(_, version)| was_in_damaged_store(*version));
        action.earlier_write_versions.extend(versions.map(|(index, version)| (index, convert_version(version))));
    }

    /// Checks the decision of an action that was held.
    pub fn check_decision(&mut self, status: &ActionStatus) -> Result<()> {
        self.record_write_versions(status);
        ensure!(
            status.reason != Some(Reason::OverBudget) || self.has_only_overtaken.get(&status.request_id) != Some(&true),
            "an action that has overtaken its device's writes, and any release among them, was refused: {status:?}"
        );
        let action = self.actions.get_mut(&parse_action_id(&status.request_id)).context("no device submitted it")?;
        action.has_group_failure |= (status.reason, status.decided_at_ms) == (Some(Reason::GroupFailed), None);
        let is_early = status.decided_at_ms < action.not_before_ms;
        let is_valid = match (status.state, status.reason) {
            (_, reason) if is_early && !matches!(reason, Some(Reason::Cancelled | Reason::GroupFailed)) => false,
            (ActionState::Committed, _) => action.had_link || status.decided_at_ms <= Some(action.expires_at_ms),
            (_, Some(Reason::Expired)) => {
                self.now_ms + action.time_lag.get_allowed_earliness_ms() >= action.expires_at_ms
            }
            (_, Some(Reason::Cancelled)) => action.is_cancelled || self.removed_devices.contains(&action.device),
            (_, Some(Reason::Policy)) => action.fresh_from.iter().any(|device| self.removed_devices.contains(device)),
            (_, reason) => {
                use Reason::{Conflict, Denied, DependencyFailed, Duplicate, GroupFailed, OverBudget, StaleRead};
                matches!(
                    reason,
                    Some(StaleRead | Conflict | OverBudget | Duplicate | Denied | DependencyFailed | GroupFailed)
                )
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
        action.is_some_and(TrackedAction::has_executor)
            && status.state != ActionState::Refused
            && status.outcome.is_none()
    }

    /// After the drain every effect has an outcome, and none contradicts what happened.
    pub fn check_final_status(&mut self, status: &ActionStatus) -> Result<()> {
        self.record_write_versions(status);
        let action = self.actions.get(&parse_action_id(&status.request_id)).context("no device submitted it")?;
        // A webhook is sent only for a commit that only a gap in the archive loses.
        let is_effect_known = action.has_effect
            && !(action.has_forgotten_decision && action.executor == Executor::Device)
            && !(action.has_gap_loss && action.executor == Executor::Cloud);
        let is_valid = match status.outcome {
            // Only the removed device itself could end an effect that it committed.
            None if self.removed_devices.contains(&action.device) && status.decided_at_ms.is_none() => true,
            None => !is_effect_known && (!action.has_executor() || status.state == ActionState::Refused),
            Some(Outcome::Unknown) => true,
            Some(Outcome::Succeeded) => action.has_effect,
            Some(Outcome::Failed | Outcome::NotRun) => !is_effect_known,
        };
        ensure!(is_valid, "the final status is wrong for an action with has_effect {}: {status:?}", action.has_effect);
        let (Some(spend), Some(charged)) = (&status.spend, status.charged) else { return Ok(()) };
        let is_valid = match action.refund {
            _ if status.outcome.is_some_and(Outcome::is_void) => charged == 0,
            None => charged == spend.amount,
            Some(Refund::Confirmed(amount)) if !action.has_lost_credit => charged == spend.amount - amount,
            Some(Refund::Refused(_)) if !action.has_lost_void_outcome => false,
            // An attempt whose answer was lost may have been applied.
            Some(Refund::Requested(amount) | Refund::Confirmed(amount) | Refund::Refused(amount)) => {
                [spend.amount, spend.amount - amount].contains(&charged)
            }
        };
        ensure!(is_valid, "the final charge contradicts the action's outcome and refund: {status:?}");
        Ok(())
    }

    /// Returns the total amount of the spends whose final record, if any, shows neither a charge nor a refusal.
    pub fn sum_unrecorded_spends(&self, statuses: &[ActionStatus]) -> u64 {
        let recorded =
            statuses.iter().filter(|status| status.charged.is_some() || status.state == ActionState::Refused);
        let recorded_ids: BTreeSet<_> = recorded.map(|status| parse_action_id(&status.request_id)).collect();
        self.actions.iter().filter(|(id, _)| !recorded_ids.contains(id)).map(|(_, action)| action.amount).sum()
    }

    /// Adds what was unknown at the submission. Without its version the checker identifies a write by its value, which
    /// the authority may copy.
    pub fn complete_submission(&self, action: &mut history::Action) {
        let tracked = &self.actions[&action.id];
        action.expects_refusal |= tracked.is_refused_for_deletion || tracked.is_cancelled || tracked.is_blocked;
        // No status has shown such a delete, so a delete that a read returns is another one.
        for write in action.writes.iter_mut().filter(|write| write.value.is_none()) {
            write.version = Some(Version { actor: 0, sequence: action.id });
        }
        for (write, version) in action.writes.iter_mut().zip(&self.actions[&action.id].write_versions) {
            write.version = Some(*version);
        }
    }
}

#[cfg(test)]
mod tests {
    use homestate::action::Spend;
    use homestate_core::contract;

    use super::*;

    #[test]
    fn request_for_a_resubmission_needs_the_loss_of_both_copies() {
        let mut checker = OutcomeChecker::default();
        checker.add_action(&Action { expires_in_s: Some(1), ..Action::new("1", "book") }, DeviceId(1), true);
        let build_status = |detail: &str| ActionStatus {
            state: ActionState::Held,
            detail: Some(detail.into()),
            ..ActionStatus::for_lost_commit(&contract::ActionId::new("1", DeviceId(1)), "book")
        };
        let status = build_status(&contract::build_missing_content_cause().detail);
        assert!(checker.needs_resubmission(&status, true, false).is_err());
        checker.record_destroyed_document(1);
        assert!(checker.needs_resubmission(&status, true, false).unwrap());
        assert!(checker.needs_resubmission(&status, false, false).is_err());
        assert!(!checker.needs_resubmission(&status, true, true).unwrap());
        assert!(!checker.needs_resubmission(&build_status("submit it again"), true, false).unwrap());

        let sibling_status = ActionStatus { request_id: "2".into(), ..status };
        assert!(checker.needs_resubmission(&sibling_status, true, true).is_err());
        checker.groups.push(vec![1, 2]);
        assert!(!checker.needs_resubmission(&sibling_status, true, true).unwrap());
        assert!(checker.needs_resubmission(&sibling_status, true, false).is_err());
    }

    fn build_checker() -> (OutcomeChecker, ActionStatus) {
        let mut checker = OutcomeChecker::default();
        checker.add_action(&Action { expires_in_s: Some(1), ..Action::new("1", "book") }, DeviceId(1), true);
        (checker, ActionStatus::for_lost_commit(&contract::ActionId::new("1", DeviceId(1)), "book"))
    }

    #[test]
    fn commit_is_unwatched_only_if_its_store_finds_a_summary_that_is_not_contested() {
        let is_unwatched = |has_record: bool, has_item: bool, contested: bool| {
            let (mut checker, status) = build_checker();
            let status = has_record.then_some(ActionStatus { contested, ..status });
            checker.actions.get_mut(&1).unwrap().record_resumed_watch(status, has_item);
            checker.record_lost_watches(&[1].into(), 7);
            checker.find_end_of_watch(1) == Some(7)
        };
        assert!(is_unwatched(true, false, false));
        assert!(
            !is_unwatched(true, true, false) && !is_unwatched(true, false, true) && !is_unwatched(false, false, false)
        );
    }

    #[test]
    fn version_that_only_a_lost_log_shows_counts_only_if_a_damaged_store_had_it() {
        for was_in_damaged_store in [false, true] {
            let (mut checker, status) = build_checker();
            let [lost, last] = [1, 2].map(|actor| ActionStatus {
                write_versions: vec![homestate::Version { actor: homestate_core::ActorId(actor), sequence: 1 }],
                ..status.clone()
            });
            checker.record_write_versions(&last);
            checker.record_lost_write_versions(&lost, |_| was_in_damaged_store);
            assert_eq!(checker.iter_reapplied_versions().count(), usize::from(was_in_damaged_store));
        }
    }

    #[test]
    fn refund_is_excused_only_by_the_loss_of_the_record_that_its_answer_relied_on() {
        let is_full_charge_valid = |is_refused: bool, is_void_outcome_lost: bool, is_credit_lost: bool| {
            let (mut checker, spend) = (OutcomeChecker::default(), Some(Spend { budget: "weekly".into(), amount: 9 }));
            checker.add_action(&Action { expires_in_s: Some(1), ..Action::new("1", "book") }, DeviceId(1), true);
            checker.request_refund(1, 4);
            if is_refused {
                checker.refuse_refund(1, 4)
            } else {
                checker.confirm_refund(1)
            }
            checker.record_losses(1, is_void_outcome_lost, is_credit_lost);
            let status = ActionStatus::for_lost_commit(&contract::ActionId::new("1", DeviceId(1)), "book");
            checker.check_final_status(&ActionStatus { spend, charged: Some(9), ..status }).is_ok()
        };
        assert!(is_full_charge_valid(true, true, true) && !is_full_charge_valid(true, false, true));
        assert!(is_full_charge_valid(false, false, true) && !is_full_charge_valid(false, false, false));
    }
}
