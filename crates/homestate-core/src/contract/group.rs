//! The gate's decision on a group: every action is checked against the same state, and then all commit or none does.
//!
//! Each action of a held group has its own record, content and index entry. Evaluating any of them evaluates all.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    ActionGroup, ActionId, ActionRecord, Attempt, Cause, Charge, Executor, GateReply, GroupMembership, GroupStatus,
    Permit, Reason, Response, Spend, Submission, Transition,
    approval::{find_unpayable_spend, omit_private_payload},
    gate::{CheckResult, Evaluation, GateInput},
    get_policy, get_record, get_record_or_hold,
    hold::{self, Condition, Content, HoldIndex, IndexEntry, PlannedHold},
    log_gap,
    relations::advance_group,
    resume::find_queued_reply,
    suspension::find_suspension,
    sync_wait::SyncWaits,
    validate_group_size,
};
use crate::{
    Error, Result,
    escrow::{self, ChargeId, Debit},
    request::Context,
};

/// The undecided actions of a group, as far as the gate has their content.
#[derive(Default)]
struct Members {
    inputs: Vec<GateInput>,
    /// The request id of an action that is refused already.
    refused_id: Option<String>,
    is_content_missing: bool,
}

enum GroupResult {
    /// With each action's charge.
    Commit(Vec<Option<Charge>>),
    /// With the index of the action at fault, unless that was refused earlier.
    Refuse(Option<usize>, Cause),
    /// With each action's hold.
    Hold(Vec<(Cause, Condition)>),
    /// The household has fewer free slots than the group has effects.
    Full { slot_count: usize },
}

pub fn build_group_failure(request_id: &str) -> Cause {
    Cause::new(Reason::GroupFailed, format!("action {request_id:?} of its group was refused"))
}

/// Answers [`super::Request::SubmitGroup`].
pub(super) fn submit_group(context: &mut Context<'_>, group: ActionGroup) -> Result<Response> {
    let (device, group_id, actions) = (context.principal.device, group.group_id.clone(), group.into_actions()?);
    let mut undecided = Vec::new();
    for action in &actions {
        let (id, submission) = (
            ActionId::new(&action.request_id, device),
            action.prepare_at_gate(context.transaction, context.principal)?,
        );
        crate::scope::Scopes::check_submitted_id(context.transaction, context.principal, &submission)?;
        match get_record(context.transaction, &id)? {
            Some(record) => id.check_record(&record, &submission.content_hash)?,
            None => undecided.push(submission),
        }
    }
    validate_group_size(undecided.iter())?;
    for submission in &undecided {
        submission.extension.relations.check_dependency_ids(context.transaction, device, |_| false)?;
    }
    let needs = get_policy(context.transaction)?.list_approval_needs(&Vec::from_iter(&undecided));
    for (submission, needs_approval) in undecided.iter_mut().zip(needs) {
        omit_private_payload(context.principal, submission, needs_approval);
    }
    if let Some(submission) = undecided.pop() {
        submission.get_group().into_iter().try_for_each(|group| group.record_id(context.transaction, device))?;
        let input = GateInput { followers: undecided, ..GateInput::new(context, submission, Attempt::default())? };
        let id = input.id.clone();
        evaluate_group(context, input)?.into_status(&id)?;
    }
    let statuses =
        actions.iter().map(|action| super::get_action_status(context.transaction, &action.request_id, device));
    Ok(Response::Group(GroupStatus::new(group_id, statuses.collect::<Result<_>>()?)))
}

/// Decides or holds the group of an undecided action, and returns the answer for that action. A commit has no permit.
pub(super) fn evaluate_group(context: &mut Context<'_>, input: GateInput) -> Result<GateReply> {
    if let Some(reply) = find_queued_reply(context, &input)? {
        return Ok(reply);
    }
    let (id, group) =
        (input.id.clone(), input.content.submission.get_group().cloned().expect("the action has a group"));
    let members = collect_members(context, input, &group)?;
    let evaluations = members.inputs.iter().map(|input| Evaluation::begin(context, input));
    let (mut evaluations, mut waits) =
        (evaluations.collect::<Result<Vec<_>>>()?, SyncWaits::load(context.transaction)?);
    let submissions = Vec::from_iter(members.inputs.iter().map(|input| &input.content.submission));
    let needs = get_policy(context.transaction)?.list_approval_needs(&submissions);
    evaluations.iter_mut().zip(needs).for_each(|(evaluation, is_needed)| evaluation.needs_approval = is_needed);
    let returned_writes = Vec::from_iter(evaluations.iter().flat_map(|evaluation| evaluation.returned_writes.clone()));
    evaluations.iter_mut().for_each(|evaluation| evaluation.returned_writes.clone_from(&returned_writes));
    let own_index = members.inputs.iter().position(|input| input.id == id).expect("the group lists the action");
    let result = check_group(context, &members, &evaluations, &mut waits)?;
    let position = context.transaction.get_knowledge()?.cursor.position;
    let mut entries = Vec::new();
    match result {
        GroupResult::Hold(holds) => return hold_group(context, evaluations, holds, own_index, waits),
        GroupResult::Full { slot_count } => {
            return Ok(GateReply::Full { cause: super::build_full_gate_cause(), position, slot_count });
        }
        GroupResult::Refuse(fault_index, cause) => {
            let other_cause =
                fault_index.map_or(cause.clone(), |index| build_group_failure(&members.inputs[index].id.request_id));
            for (index, evaluation) in evaluations.iter_mut().enumerate() {
                let cause = if Some(index) == fault_index { &cause } else { &other_cause };
                evaluation.decide(context, &mut waits, Transition::Refuse(cause.clone()), position)?;
                entries.push((evaluation.input.id.clone(), None));
            }
        }
        GroupResult::Commit(charges) => {
            for (evaluation, charge) in evaluations.iter_mut().zip(charges) {
                let commit = evaluation.apply_commit(context, charge, position)?;
                let entry = IndexEntry { condition: Condition::Submitter, expires_at_ms: evaluation.expires_at_ms };
                entries.push((
                    evaluation.input.id.clone(),
                    (commit.is_pending() && !evaluation.may_repeat_webhook).then_some(entry),
                ));
                evaluation.decide(context, &mut waits, Transition::Commit(commit), position)?;
            }
        }
    }
    hold::set_index_entries(context, entries.iter().map(|(id, entry)| (id, *entry)))?;
    advance_group(context, id.device, &group)?;
    Ok(GateReply::Decided { record: evaluations.swap_remove(own_index).record, permit: Permit::None })
}

/// Takes each action from the request, or else from its hold. Only a restore with damage leaves some of them committed.
fn collect_members(context: &mut Context<'_>, input: GateInput, group: &GroupMembership) -> Result<Members> {
    let GateInput { id: own_id, content: Content { principal, submission }, followers, attempt, is_requested, .. } =
        input;
    let (mut members, mut supplied) = (Members::default(), BTreeMap::new());
    for submission in followers.into_iter().chain([submission]) {
        GateInput::validate(&principal, &submission)?;
        if submission.get_group() != Some(group) {
            return Err(Error::InvalidInput(format!(
                "action {:?} is not in group {:?}",
                submission.request_id, group.group_id
            )));
        }
        supplied.insert(submission.request_id.clone(), submission);
    }
    for request_id in &group.request_ids {
        let id = ActionId::new(request_id, own_id.device);
        if let Some(record) = get_record(context.transaction, &id)? {
            members.refused_id = members.refused_id.or(record.get_commit().is_none().then_some(id.request_id));
            continue;
        }
        let submission = match supplied.remove(request_id) {
            None => hold::get_held_submission(context.transaction, &id)?,
            submission => submission,
        };
        match submission.filter(|submission| submission.get_group() == Some(group)) {
            Some(submission) => {
                let content = Content { principal: principal.clone(), submission };
                let attempt = Attempt { process: None, is_expired: attempt.is_expired && id == own_id, ..attempt };
                members.inputs.push(GateInput { attempt, is_requested, ..GateInput::for_held_action(id, content) });
            }
            None => members.is_content_missing = true,
        }
    }
    Ok(members)
}

fn check_group(
    context: &mut Context<'_>,
    members: &Members,
    evaluations: &[Evaluation<'_>],
    waits: &mut SyncWaits,
) -> Result<GroupResult> {
    let hold_all = |cause: Cause, condition| GroupResult::Hold(vec![(cause, condition); evaluations.len()]);
    if let Some(cause) = find_suspension(context, members.inputs[0].id.device)? {
        return Condition::for_suspension(&cause).map(|condition| hold_all(cause, condition));
    }
    if let Some(request_id) = &members.refused_id {
        return Ok(GroupResult::Refuse(None, build_group_failure(request_id)));
    }
    let submissions = members.inputs.iter().map(|input| &input.content.submission);
    if let Err(error) = validate_group_size(submissions.clone()) {
        return Ok(GroupResult::Refuse(Some(0), Cause::new(Reason::Policy, error.to_string())));
    }
    let (mut holds, mut idempotency_keys) = (Vec::new(), BTreeSet::new());
    for (index, (evaluation, submission)) in evaluations.iter().zip(submissions.clone()).enumerate() {
        if submission.idempotency_key.as_ref().is_some_and(|key| !idempotency_keys.insert(key)) {
            let cause = Cause::new(Reason::Duplicate, "an earlier action of its group has the idempotency_key");
            return Ok(GroupResult::Refuse(Some(index), cause));
        }
        match evaluation.check_contract(context, waits)? {
            Some(CheckResult::Refuse(cause)) => return Ok(GroupResult::Refuse(Some(index), cause)),
            Some(CheckResult::Hold(cause, condition)) => holds.push(Some((cause, condition))),
            Some(CheckResult::Commit(_)) | None => holds.push(None),
        }
    }
    if members.is_content_missing {
        return Ok(hold_all(hold::build_missing_content_cause(), Condition::Submitter));
    }
    if let Some(index) = holds.iter().position(Option::is_some) {
        let cause = Cause::new(
            Reason::Dependency,
            format!("action {:?} of its group is held", members.inputs[index].id.request_id),
        );
        // The whole group counts against the limit of its approvals.
        let mut conditions = holds.iter().flatten().map(|(_, condition)| *condition);
        let condition = conditions.find(|condition| matches!(condition, Condition::Approval { .. }));
        if condition.is_some()
            && let Some((index, cause)) =
                find_unpayable_spend(context, &members.inputs[0].content.principal.member, submissions)?
        {
            return Ok(GroupResult::Refuse(Some(index), cause));
        }
        let passive_hold = (cause, condition.unwrap_or(Condition::Group));
        return Ok(GroupResult::Hold(
            holds.into_iter().map(|hold| hold.unwrap_or_else(|| passive_hold.clone())).collect(),
        ));
    }
    // Each effect has an index entry until it starts.
    let effects = members.inputs.iter().filter(|input| input.content.submission.executor != Executor::None);
    let index = HoldIndex::load(context.transaction)?;
    let conditions = effects.filter(|input| index.get_entry(&input.id).is_none()).map(|_| Condition::Submitter);
    if let Some((_, slot_count)) = hold::find_full_limit(context.transaction, &index, conditions)? {
        return Ok(GroupResult::Full { slot_count });
    }
    debit_budgets(context, &members.inputs[0], &Vec::from_iter(submissions))
}

/// Charges each budget once, with the sum of its spends, and only if every budget can pay.
fn debit_budgets(context: &mut Context<'_>, first: &GateInput, submissions: &[&Submission]) -> Result<GroupResult> {
    let spends =
        submissions.iter().enumerate().filter_map(|(index, submission)| Some((index, submission.spend.as_ref()?)));
    let mut totals = BTreeMap::<&str, Spend>::new();
    for (_, Spend { budget, amount }) in spends.clone() {
        totals.entry(budget).or_insert_with(|| Spend { budget: budget.clone(), amount: 0 }).amount += amount;
    }
    let member = &first.content.principal.member;
    let (charge_id, mut refusals, mut recall) = (ChargeId::for_action(&first.id), BTreeMap::new(), None);
    for total in totals.values() {
        let debit = escrow::reserve_amount(context, total, member, charge_id)?;
        match CheckResult::for_debit(context, total, debit) {
            CheckResult::Commit(_) => {}
            CheckResult::Hold(cause, condition) => recall = Some((cause, condition)),
            CheckResult::Refuse(cause) => {
                let (indexes, ordered): (Vec<_>, Vec<_>) = spends.clone().unzip();
                let mut fault_offset = None;
                // After a recall that has timed out, only the free pool counts.
                for devices in
                    [context.connected_devices, &[]].into_iter().filter(|_| cause.reason == Reason::OverBudget)
                {
                    fault_offset = fault_offset.or(escrow::find_first_excess(
                        context.transaction,
                        &ordered,
                        devices,
                        context.now_ms,
                    )?);
                }
                let fault_offset = fault_offset.or(ordered.iter().position(|spend| spend.budget == total.budget));
                refusals.entry(indexes[fault_offset.unwrap_or(0)]).or_insert(cause);
            }
        }
    }
    if let Some((index, cause)) = refusals.pop_first() {
        return Ok(GroupResult::Refuse(Some(index), cause));
    }
    if let Some((cause, condition)) = recall {
        let mut holds = vec![(cause, Condition::Group); submissions.len()];
        holds[0].1 = condition;
        return Ok(GroupResult::Hold(holds));
    }
    let mut charges = vec![None; submissions.len()];
    for total in totals.values() {
        let Debit::Charged(funding) = escrow::debit_budget(context, total, member, || charge_id)? else {
            return Err(Error::Malformed(format!("budget {:?} lacks the amount that it has reserved", total.budget)));
        };
        for (index, spend) in spends.clone().filter(|(_, spend)| spend.budget == total.budget) {
            charges[index] = Some(Charge::new(spend.clone(), funding));
        }
    }
    Ok(GroupResult::Commit(charges))
}

fn hold_group(
    context: &mut Context<'_>,
    mut evaluations: Vec<Evaluation<'_>>,
    holds: Vec<(Cause, Condition)>,
    own_index: usize,
    waits: SyncWaits,
) -> Result<GateReply> {
    let planned =
        Vec::from_iter(evaluations.iter().zip(&holds).map(|(Evaluation { input, .. }, (cause, condition))| {
            PlannedHold { id: &input.id, submission: Some(&input.content.submission), cause, condition: *condition }
        }));
    if let Some(reply) = hold::find_full_reply(context.transaction, &planned)? {
        return Ok(reply);
    }
    let conditions = holds.iter().map(|(_, condition)| *condition);
    let decision_delay_ms = conditions.filter_map(|condition| condition.get_decision_delay_ms(context.now_ms)).max();
    let mut entries = Vec::new();
    evaluations.iter_mut().try_for_each(Evaluation::update_trail)?;
    for (Evaluation { input, record, expires_at_ms, .. }, (cause, condition)) in evaluations.iter_mut().zip(holds) {
        hold::store_cause(context, &input.id, record, cause)?;
        hold::store_content(context, &input.id, &input.content, condition)?;
        entries.push((&input.id, Some(IndexEntry { condition, expires_at_ms: *expires_at_ms })));
    }
    hold::set_index_entries(context, entries)?;
    waits.store_satisfied_waits(context)?;
    let first_holds = evaluations.iter().filter(|evaluation| !evaluation.is_stored);
    log_gap::record_first_holds(context, first_holds.map(|evaluation| evaluation.input))?;
    Ok(GateReply::Held { record: evaluations.swap_remove(own_index).record, decision_delay_ms })
}

/// Returns the held actions that the refusal of the held action `id` refuses too.
pub(super) fn list_held_members(context: &mut Context<'_>, id: &ActionId) -> Result<Vec<(ActionId, ActionRecord)>> {
    let group =
        hold::get_held_submission(context.transaction, id)?.and_then(|submission| submission.extension.relations.group);
    let mut members = Vec::new();
    for request_id in
        group.iter().flat_map(|group| &group.request_ids).filter(|request_id| **request_id != id.request_id)
    {
        let id = ActionId::new(request_id, id.device);
        members.extend(
            get_record_or_hold(context.transaction, &id)?.filter(ActionRecord::is_held).map(|record| (id, record)),
        );
    }
    Ok(members)
}
