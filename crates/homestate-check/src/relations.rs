//! P5 and P6 for approvals, groups, dependencies and schedules. A waived decision may have been made twice, so it proves nothing.

use rustc_hash::FxHashMap;

use crate::history::{ActionId, ActionState, Operation, RefusalReason};
use crate::household::{ActionRecord, Household};
use crate::report::{Category, Report};

#[derive(Default)]
struct Relations<'a> {
    records: FxHashMap<ActionId, &'a ActionRecord<'a>>,
    /// The time of the first answer of each kind, by action and `is_approved`.
    verdict_times_ns: FxHashMap<(ActionId, bool), u64>,
    dependencies: FxHashMap<ActionId, Vec<ActionId>>,
    groups: FxHashMap<ActionId, &'a [ActionId]>,
}

/// Returns the actions that precede `action` in its group.
pub fn list_earlier_members<'a>(household: &Household<'a>, action: ActionId) -> &'a [ActionId] {
    let earlier = household.events.iter().find_map(|event| match &event.operation {
        Operation::Group { actions } => Some(&actions[..actions.iter().position(|id| *id == action)?]),
        _ => None,
    });
    earlier.unwrap_or_default()
}

/// Returns the first time at which the action was known to have committed.
fn find_commit_time(record: &ActionRecord) -> Option<u64> {
    let replies = record.replies.iter().filter(|(_, state)| **state == ActionState::Committed);
    replies.map(|(time_ns, _)| *time_ns).chain(record.effect_times_ns.iter().copied()).min()
}

fn is_refused(record: &ActionRecord) -> bool {
    matches!(record.find_decision(), Some((_, ActionState::Refused(_))))
}

/// Reports whether the action cannot have committed, with any effect succeeded, by `time_ns`.
fn is_incomplete(record: &ActionRecord, time_ns: u64) -> bool {
    is_refused(record) && !record.is_waived
        || record.action.has_executor && record.effect_times_ns.iter().all(|effect_ns| *effect_ns > time_ns)
}

pub fn check_relations(household: &Household, report: &mut Report) {
    let records = household.actions.iter().map(|record| (record.action.id, record)).collect();
    let mut relations = Relations { records, ..Relations::default() };
    for event in household.events {
        match &event.operation {
            Operation::Verdict { action, is_approved } => {
                let time_ns = relations.verdict_times_ns.entry((*action, *is_approved)).or_insert(event.start_ns);
                *time_ns = event.start_ns.min(*time_ns);
            }
            Operation::DependsOn { action, dependency } => {
                relations.dependencies.entry(*action).or_default().push(*dependency)
            }
            Operation::Group { actions } => relations.groups.extend(actions.iter().map(|id| (*id, &actions[..]))),
            _ => {}
        }
    }
    for event in household.events {
        let problem = match &event.operation {
            Operation::NeedsApproval { action } => relations.check_approval(*action, report),
            Operation::DependsOn { action, dependency } => relations.check_dependency(*action, *dependency, report),
            Operation::NotBefore { action } => relations.check_schedule(*action, event.end_ns, report),
            Operation::Group { actions } => relations.check_group(actions, report),
            _ => None,
        };
        problem.into_iter().for_each(|message| report.add_finding(Category::P5, message));
    }
    for record in household.actions.iter().filter(|record| !relations.is_refusal_justified(record)) {
        let message =
            format!("action {} was decided as {:?} without a cause", record.action.id, record.find_decision());
        report.add_finding(Category::P6, message);
    }
}

impl Relations<'_> {
    fn has_verdict(&self, action: ActionId, is_approved: bool, time_ns: u64) -> bool {
        self.verdict_times_ns.get(&(action, is_approved)).is_some_and(|sent_ns| *sent_ns <= time_ns)
    }

    fn check_approval(&self, action: ActionId, report: &mut Report) -> Option<String> {
        let time_ns = find_commit_time(self.records.get(&action)?)?;
        report.coverage.relation_count += 1;
        (!self.has_verdict(action, true, time_ns)).then(|| format!("action {action} committed without an approval"))
    }

    fn check_schedule(&self, action: ActionId, not_before_ns: u64, report: &mut Report) -> Option<String> {
        let time_ns = find_commit_time(self.records.get(&action)?)?;
        report.coverage.relation_count += 1;
        (time_ns < not_before_ns).then(|| format!("action {action} committed before its not_before"))
    }

    fn check_dependency(&self, action: ActionId, dependency: ActionId, report: &mut Report) -> Option<String> {
        let time_ns = find_commit_time(self.records.get(&action)?)?;
        report.coverage.relation_count += 1;
        is_incomplete(self.records.get(&dependency)?, time_ns)
            .then(|| format!("action {action} committed before its dependency {dependency} had succeeded"))
    }

    fn check_group(&self, actions: &[ActionId], report: &mut Report) -> Option<String> {
        let members = Vec::from_iter(actions.iter().filter_map(|id| self.records.get(id).copied()));
        if members.iter().any(|record| record.is_waived) {
            return None;
        }
        report.coverage.relation_count += u64::from(members.iter().any(|record| record.find_decision().is_some()));
        if members.iter().any(|record| is_refused(record))
            && members.iter().any(|record| find_commit_time(record).is_some())
        {
            return Some(format!("only some actions of the group {actions:?} committed"));
        }
        members.iter().enumerate().find_map(|(index, record)| {
            let effect_ns = *record.effect_times_ns.iter().min()?;
            let earlier = members[..index].iter().find(|earlier| is_incomplete(earlier, effect_ns))?;
            Some(format!("action {} took effect before action {} of its group", record.action.id, earlier.action.id))
        })
    }

    fn is_refusal_justified(&self, record: &ActionRecord) -> bool {
        let (id, Some((time_ns, ActionState::Refused(reason)))) = (record.action.id, record.find_decision()) else {
            return true;
        };
        let has_any = |ids: Option<&[ActionId]>, is_cause: &dyn Fn(&ActionRecord) -> bool| {
            let mut others = ids.into_iter().flatten().filter_map(|id| self.records.get(id));
            others.any(|other| other.is_waived || is_cause(other))
        };
        match reason {
            RefusalReason::Denied => self.has_verdict(id, false, time_ns),
            RefusalReason::DependencyFailed => has_any(self.dependencies.get(&id).map(Vec::as_slice), &|other| {
                other.find_decision().is_none() || is_incomplete(other, time_ns)
            }),
            RefusalReason::GroupFailed => has_any(self.groups.get(&id).copied(), &|other| {
                !matches!(
                    other.find_decision(),
                    Some((_, ActionState::Committed | ActionState::Refused(RefusalReason::GroupFailed)))
                )
            }),
            _ => true,
        }
    }
}
