//! The gated actions of a light household: their planning, and the check of each decision against the log's order.

use homestate_core::{
    Position, Result,
    contract::{Action, ActionId, ActionRecord, Consistency, Decision, Executor, Reason, Spend, Submission},
    token::{Coverage, Read, ReadPoint, ReadToken, Selector},
};
use rand::Rng as _;
use serde::{Deserialize, Serialize};

use super::{
    model::{Model, Sequences, WriteIndex},
    replica::LightReplica,
};
use crate::fleet::{
    household::{RULE_PREFIX, format_budget_name},
    plan::DAY_S,
    random::Rng,
    workload::{Authority, Workload},
};

/// Bounds the draws for each declared read when a few keys are far more popular than the rest.
const DRAWS_PER_READ: usize = 8;

/// What an action has read, before it has a request id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActionPlan {
    pub device_index: usize,
    pub class_index: usize,
    pub remaining_retry_count: u32,
    pub is_duplicated: bool,
    pub key_indexes: Vec<u32>,
    pub reads_rules: bool,
    /// The writes that the device showed at its reads.
    pub seen: Sequences,
    /// A budget's index and an amount.
    pub spend: Option<(usize, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// `None` for a commit.
    pub reason: Option<Reason>,
    /// The end of the log against which the gate claims to have decided.
    pub position: Position,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActionEntry {
    pub plan: ActionPlan,
    /// Kept until the gate has answered it for the last time.
    pub submission: Option<Box<Submission>>,
    pub submitted_s: f64,
    /// When its device first learned the decision.
    pub decided_s: Option<f64>,
    /// The longest log that a device had when the action was first sent.
    pub min_position: Option<Position>,
    pub verdict: Option<Verdict>,
    /// Of the decision's record in the log.
    pub record_position: Option<Position>,
}

impl LightReplica<'_> {
    /// Reads the items of one action. It reads no flagged item, for which a device would refuse the action itself.
    pub fn plan_action(&mut self, rng: &mut Rng, class_index: usize, retry_count: u32) -> (ActionPlan, Action) {
        let (model, workload, device_index) = (&mut *self.model, self.content.workload, self.device_index);
        let class = &workload.action_classes[class_index];
        let is_fresh = class.authority == Authority::Fresh;
        let (read_count, mut key_indexes, mut reads) = (class.read_count.draw(rng), Vec::new(), Vec::new());
        for _ in 0..if is_fresh { read_count * DRAWS_PER_READ } else { 0 } {
            let Some(item_class) =
                self.content.draw_item_class(rng, &class.read_mix).filter(|_| reads.len() < read_count)
            else {
                break;
            };
            let item = match rng.random_bool(class.absent_read_share) {
                true => Some((model.allocate_key(item_class), Default::default())),
                false => model.draw_live_item(workload, rng, device_index, item_class),
            };
            if let Some((key_index, live)) = item.filter(|(key, live)| live.len() < 2 && !key_indexes.contains(key)) {
                let versions = live.iter().map(|&index| model.get_version(index)).collect();
                let key = model.format_key(workload, key_index);
                let selector = Selector::Key { key, versions, is_absent: live.is_empty() };
                reads.push(Read { selector, is_flagged: false, coverage: Coverage::AllItems });
                key_indexes.push(key_index);
            }
        }
        let reads_rules = is_fresh && rng.random_bool(class.prefix_read_share);
        reads.extend(reads_rules.then(|| Read::for_prefix(RULE_PREFIX, false)));
        let budget = workload.budget.as_ref().filter(|budget| budget.budget_count > 0);
        let spend = budget
            .zip(class.amount_cents)
            .map(|(budget, amount)| (rng.random_range(0..budget.budget_count), amount.draw(rng).max(1) as u64));
        let point = ReadPoint::new(model.household, model.get_knowledge(device_index));
        let action = Action {
            consistency: Some(Consistency::Gated),
            reads: reads.into_iter().map(|read| ReadToken::new(read, point.clone())).collect(),
            spend: spend.map(|(index, amount)| Spend { budget: format_budget_name(index), amount }),
            expires_in_s: Some(((workload.run.history_days + 7.0) * DAY_S) as u64),
            executor: Executor::None,
            ..Action::new("", &class.name)
        };
        let plan = ActionPlan {
            device_index,
            class_index,
            remaining_retry_count: retry_count,
            is_duplicated: rng.random_bool(class.duplicate_share),
            key_indexes,
            reads_rules,
            seen: model.devices[device_index].visible.clone(),
            spend,
        };
        (plan, action)
    }

    /// Holds the action until a session sends it.
    pub fn submit_action(&mut self, (plan, action): (ActionPlan, Action), submitted_s: f64) -> Result<()> {
        let (request_id, device) = (self.model.actions.len().to_string(), self.model.devices[self.device_index].id);
        let submission = Some(Box::new(Action { request_id, ..action }.prepare(self, device)?));
        self.model.actions.push(ActionEntry { plan, submission, submitted_s, ..ActionEntry::default() });
        Ok(())
    }
}

impl Model {
    /// Records what `device_index` has learned of an action. Every reply and every log must have the same decision.
    pub fn record_decision(&mut self, action_index: usize, record: &ActionRecord, device_index: usize, time_s: f64) {
        let reason = match &record.decision {
            Decision::Held(_) => return,
            Decision::Committed(_) => None,
            Decision::Refused(cause) => Some(cause.reason),
        };
        self.record_verdict(action_index, Verdict { reason, position: record.position }, device_index, time_s);
    }

    pub fn record_verdict(&mut self, action_index: usize, verdict: Verdict, device_index: usize, time_s: f64) {
        let action = &mut self.actions[action_index];
        if action.plan.device_index == device_index {
            action.decided_s.get_or_insert(time_s);
        }
        let first = *action.verdict.get_or_insert(verdict);
        if first != verdict {
            self.record_violation(format!("action {action_index} has the decisions {first:?} and {verdict:?}"));
        }
    }

    pub fn record_logged_decision(
        &mut self,
        id: &ActionId,
        record: &ActionRecord,
        position: Position,
        device_index: usize,
        time_s: f64,
    ) {
        let is_submitted = |&index: &usize| {
            self.actions.get(index).is_some_and(|action| self.devices[action.plan.device_index].id == id.device)
        };
        let Some(action_index) = id.request_id.parse().ok().filter(is_submitted) else {
            return self.record_violation(format!("the log has a record of {id:?}, which no device submitted"));
        };
        if !record.is_held() {
            self.actions[action_index].record_position.get_or_insert(position);
        }
        self.record_decision(action_index, record, device_index, time_s);
    }

    /// Returns the lowest and the highest possible position of a write. They differ if a compaction dropped it before
    /// any device had received it.
    fn bound_position(&self, index: WriteIndex) -> [Position; 2] {
        let write = self.get_write(index);
        if write.position > 0 {
            return [write.position; 2];
        }
        let own_writes = &self.devices[usize::from(write.device_index)].own_writes;
        let (earlier, later) = own_writes.split_at(write.sequence as usize);
        let get_position = |&other: &WriteIndex| Some(self.get_write(other).position).filter(|&position| position > 0);
        [
            earlier.iter().rev().find_map(get_position).unwrap_or(0),
            later.iter().find_map(get_position).unwrap_or(u64::MAX),
        ]
    }

    /// Returns the bounds of the first position at which the log had a write that made a read of `plan` stale.
    fn bound_stale_position(&self, workload: &Workload, plan: &ActionPlan) -> [Position; 2] {
        let rule_class = workload.find_item_class(RULE_PREFIX.trim_end_matches('/')).filter(|_| plan.reads_rules);
        let keys = plan.key_indexes.iter().chain(rule_class.into_iter().flat_map(|class| &self.class_keys[class]));
        keys.flat_map(|&key_index| self.iter_key_writes(key_index))
            .filter(|&index| !self.get_write(index).is_covered_by(&plan.seen))
            .map(|index| self.bound_position(index))
            .fold([Position::MAX; 2], |first, other| [first[0].min(other[0]), first[1].min(other[1])])
    }

    /// Evaluates every action again, in the order of the log, and compares the result with the gate's.
    pub fn check_decisions(&mut self, workload: &Workload) {
        let mut order: Vec<usize> = (0..self.actions.len()).collect();
        order.sort_by_key(|&index| self.actions[index].record_position);
        let (limit, budget_count) =
            workload.budget.as_ref().map_or((0, 0), |budget| (budget.weekly_cents, budget.budget_count));
        let mut spent = vec![0; budget_count];
        for index in order {
            let action = &self.actions[index];
            let (Some(Verdict { reason, position }), Some(_)) = (action.verdict, action.decided_s) else {
                self.result.pass.undecided_action_count += 1;
                self.add_finding(format!("action {index} is undecided"));
                continue;
            };
            let Some(record_position) = action.record_position else {
                self.record_violation(format!("the log lacks the decision of action {index}"));
                continue;
            };
            let [earliest_stale, latest_stale] = self.bound_stale_position(workload, &action.plan);
            let (spend, min_position) = (action.plan.spend, action.min_position.unwrap_or(Position::MAX));
            let is_over_budget = spend.is_some_and(|(budget, amount)| spent[budget] + amount > limit);
            let problem = match reason {
                _ if position < min_position => Some("was decided against a log older than its submission"),
                None if latest_stale < record_position => Some("committed with a stale read"),
                None if is_over_budget => Some("committed above its budget"),
                _ => None,
            };
            problem.into_iter().for_each(|problem| self.record_violation(format!("action {index} {problem}")));
            match reason {
                None => spend.into_iter().for_each(|(budget, amount)| spent[budget] += amount),
                Some(Reason::StaleRead) if earliest_stale <= position => {}
                Some(Reason::OverBudget) if is_over_budget => {}
                Some(reason) => {
                    self.result.pass.unjustified_refusal_count += 1;
                    self.add_finding(format!("action {index} was refused as {reason} without cause"));
                }
            }
            let name = reason.map_or("actions.committed".to_owned(), |reason| format!("actions.refused.{reason}"));
            self.result.add_count(&name, 1);
            self.result.add_count("light.checked_decisions", 1);
            if earliest_stale < record_position && record_position <= latest_stale {
                self.result.add_count("light.decisions_beside_compacted_writes", 1);
            }
        }
    }
}
