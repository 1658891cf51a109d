//! The commit gate: a flat sequence of checks at the authority, the duplicate lookup first.
//!
//! An action that it cannot decide yet becomes a held record, and [`super::resume`] brings it back here when its
//! cause has ended.

use super::{
    ActionId, ActionRecord, Attempt, Cause, Charge, Commit, Consistency, ContestState, Decision, Executor, GateReply,
    Hold, Permit, Predecessors, Reason, Submission, Transition,
    checks::{PolicyEvaluation, build_expiry_cause, find_changed_state, find_flagged_reads},
    get_lost_commit,
    hold::{self, Condition, Content, HoldIndex, IndexEntry},
    outbox,
    permit::request_permit,
    suspension::find_suspension,
    sync_wait::{SyncWaits, WaitingAction},
    watch::add_watch,
    write_basis::resolve_listed_writes,
    write_record,
};
use crate::{
    DeviceId, Error, Position, Result,
    escrow::{self, ChargeId, Debit},
    item::LiveVersion,
    model::{
        idempotency::{build_idempotency_key, find_duplicate, take_idempotency_key},
        policy::{POLICY_KEY, get_kind_policy},
        record::{apply_submitted_writes, get_record_or_hold, insert_record},
    },
    request::Context,
    view::ItemView,
};

/// Most recalls end within a round trip, so their hold is logged only after this long.
const RECALL_LOG_DELAY_MS: i64 = 1000;

/// A submission on its way through the gate.
#[derive(Debug)]
pub(super) struct GateInput {
    pub id: ActionId,
    pub content: Content,
    pub attempt: Attempt,
    /// Fixed by the first evaluation.
    pub expires_at_ms: Option<i64>,
    /// Until then, a hold for a recall is not logged.
    pub log_deadline_ms: i64,
}

pub(super) enum GateOutput {
    Answered(GateReply),
    /// The action waits for a recall, and has no record. Pass it in again.
    Deferred(Box<GateInput>),
}

enum CheckResult {
    Commit(Option<Charge>),
    Refuse(Cause),
    Hold(Cause, Condition),
}

impl GateInput {
    pub fn new(context: &Context<'_>, submission: Submission, attempt: Attempt) -> Result<Self> {
        submission.validate()?;
        if submission.executor == Executor::Device && context.principal.device == DeviceId::CLOUD {
            return Err(Error::InvalidInput(
                "executor \"device\" needs a device; use \"cloud\" or \"none\"".to_owned(),
            ));
        }
        Ok(Self {
            id: ActionId::new(&submission.request_id, context.principal.device),
            content: Content { principal: context.principal.clone(), submission },
            attempt,
            expires_at_ms: None,
            log_deadline_ms: context.now_ms.saturating_add(RECALL_LOG_DELAY_MS).max(context.reconnect_deadline_ms),
        })
    }
}

/// Reports whether a new submission of `device` has another executor than a policy that was set after it was prepared.
pub fn has_outdated_executor(view: &mut dyn ItemView, device: DeviceId, submission: &Submission) -> Result<bool> {
    let is_newer = |live: &LiveVersion| live.position > Some(submission.cursor.position);
    Ok(view.get_item(POLICY_KEY)?.versions.iter().any(is_newer)
        && get_kind_policy(view, &submission.kind)?
            .and_then(|policy| policy.executor)
            .is_some_and(|executor| executor != submission.executor)
        && get_record_or_hold(view, &ActionId::new(&submission.request_id, device))?.is_none())
}

/// Decides or holds an action. `context` attributes user writes to its submitter.
pub(super) fn evaluate_action(context: &mut Context<'_>, input: GateInput) -> Result<GateOutput> {
    let GateInput { id, content: Content { principal, submission }, attempt, .. } = &input;
    let stored = get_record_or_hold(context.transaction, id)?;
    let mut waits = SyncWaits::load(context.transaction)?;
    let terms = PolicyEvaluation::evaluate(context.transaction, principal, submission)?;
    let submitted_at_ms = context.now_ms.saturating_sub(attempt.age_ms.max(0));
    let submitted_at_ms = attempt.not_before_ms.map_or(submitted_at_ms, |bound| submitted_at_ms.max(bound));
    let expires_at_ms = input.expires_at_ms.unwrap_or(submitted_at_ms.saturating_add(terms.get_expiry_ms(submission)));

    let is_stored = stored.is_some();
    let mut record = stored.unwrap_or_else(|| {
        ActionRecord::for_arrival(submission.content_hash, &submission.kind, submission.spend.clone(), expires_at_ms)
    });
    id.check_content(&record.content_hash, &submission.content_hash)?;
    let Decision::Held(hold) = &record.decision else {
        return request_permit(context, &input, record, expires_at_ms).map(GateOutput::Answered);
    };
    // The timer of a stored hold fires at `expires_at_ms` itself.
    let (expires_at_ms, is_expired) = (hold.expires_at_ms, context.now_ms + i64::from(is_stored) > hold.expires_at_ms);
    let position = context.transaction.get_knowledge()?.cursor.position;
    let transition = match check_action(context, &input, &terms, &mut waits, hold, is_expired)? {
        CheckResult::Hold(_, Condition::Recall { .. }) if !is_stored && context.now_ms < input.log_deadline_ms => {
            return Ok(GateOutput::Deferred(GateInput { expires_at_ms: Some(expires_at_ms), ..input }.into()));
        }
        CheckResult::Hold(cause, condition) => {
            let reply = hold_action(context, id, record, cause, IndexEntry { condition, expires_at_ms })?;
            if matches!(reply, GateReply::Held { .. }) {
                hold::store_content(context, id, &input.content)?;
            }
            return Ok(GateOutput::Answered(reply));
        }
        CheckResult::Refuse(cause) => Transition::Refuse(cause),
        CheckResult::Commit(charge) => {
            Transition::Commit(apply_commit(context, &input, charge, position, expires_at_ms)?)
        }
    };
    record.decide(transition, position, context.now_ms)?;
    if is_stored {
        write_record(context.transaction, id, &record)?;
        hold::delete_content(context, id)?;
    } else {
        insert_record(context.transaction, id, &record)?;
    }
    waits.remove_action(context, id)?;
    if !submission.writes.is_empty() {
        Predecessors::delete(context.transaction, id)?;
    }
    let is_unclaimed = record.get_commit().is_some_and(Commit::is_unclaimed);
    if is_stored || is_unclaimed {
        let entry = IndexEntry { condition: Condition::Submitter, expires_at_ms };
        hold::set_index_entry(context, id, is_unclaimed.then_some(entry))?;
    }
    let has_permit = record.get_commit().is_some_and(|commit| commit.process.is_some());
    let permit = if has_permit { Permit::Granted } else { Permit::None };
    Ok(GateOutput::Answered(GateReply::Decided { record, permit }))
}

/// Runs the checks in order. The debit is the last, so that no later check can fail.
fn check_action(
    context: &mut Context<'_>,
    GateInput { id, content: Content { submission, .. }, .. }: &GateInput,
    terms: &PolicyEvaluation,
    waits: &mut SyncWaits,
    hold: &Hold,
    is_expired: bool,
) -> Result<CheckResult> {
    if let Some(cause) = find_suspension(context, id.device)? {
        return Condition::for_suspension(&cause).map(|condition| CheckResult::Hold(cause, condition));
    }
    // Whatever the action's class is now: the policy may have changed since the lost commit.
    if get_lost_commit(context.transaction, id)?.is_some() {
        let detail = "the action committed before the device's store was restored, which lost its record";
        return Ok(CheckResult::Refuse(Cause::new(Reason::Duplicate, detail)));
    }
    if hold.is_cancel_requested {
        return Ok(CheckResult::Refuse(Cause::new(Reason::Cancelled, "")));
    }
    if is_expired {
        return Ok(CheckResult::Refuse(build_expiry_cause()));
    }
    if let Err(error) = submission.validate_total_size() {
        return Ok(CheckResult::Refuse(Cause::new(Reason::Policy, error.to_string())));
    }
    if let Some(cause) = terms.violation.clone().or_else(|| find_flagged_reads(submission)) {
        return Ok(CheckResult::Refuse(cause));
    }
    if !submission.fresh_from.is_empty() || !terms.policy.fresh_from.is_empty() {
        let (content_hash, kind) = (submission.content_hash, submission.kind.clone());
        let action = WaitingAction { id: id.clone(), content_hash, kind, expires_at_ms: hold.expires_at_ms };
        match waits.wait_for_devices(context, action, submission, &terms.policy.fresh_from)? {
            Some(cause) if cause.reason == Reason::Policy => return Ok(CheckResult::Refuse(cause)),
            Some(cause) => {
                let awaited_count = waits.count_awaited_devices(id);
                return Ok(CheckResult::Hold(cause, Condition::Devices { awaited_count }));
            }
            None => {}
        }
    }
    if let Some(cause) = find_duplicate(context.transaction, submission)? {
        return Ok(CheckResult::Refuse(cause));
    }
    if let Some(cause) = find_changed_state(context.transaction, &terms.policy, &submission.reads, &[])? {
        return Ok(CheckResult::Refuse(cause));
    }
    if submission.executor == Executor::Cloud && outbox::is_full(context.transaction)? {
        return Ok(CheckResult::Hold(Cause::new(Reason::QueueFull, "the outbox is full"), Condition::OutboxRoom));
    }
    let Some(spend) = &submission.spend else { return Ok(CheckResult::Commit(None)) };
    Ok(match escrow::debit_budget(context, spend, || ChargeId::for_action(id))? {
        Debit::Charged(funding) => CheckResult::Commit(Some(Charge::new(spend.clone(), funding))),
        Debit::Recalling { timeout_ms } => {
            let detail = format!("connected devices are releasing their shares of budget {:?}", spend.budget);
            let deadline_ms = context.now_ms.saturating_add_unsigned(timeout_ms);
            CheckResult::Hold(Cause::new(Reason::EscrowRecall, detail), Condition::Recall { deadline_ms })
        }
        Debit::Insufficient { available } => {
            let detail = format!("budget {:?} has {available} available; the amount is {}", spend.budget, spend.amount);
            CheckResult::Refuse(Cause::new(Reason::OverBudget, detail))
        }
        Debit::UnknownBudget => {
            CheckResult::Refuse(Cause::new(Reason::Policy, format!("no budget is named {:?}", spend.budget)))
        }
    })
}

/// Makes every write of a commit except its record.
fn apply_commit(
    context: &mut Context<'_>,
    GateInput { id, content: Content { submission, .. }, attempt, .. }: &GateInput,
    charge: Option<Charge>,
    position: Position,
    expires_at_ms: i64,
) -> Result<Box<Commit>> {
    if let Some(key) = build_idempotency_key(submission)? {
        take_idempotency_key(context.transaction, key, id)?;
    }
    if submission.executor == Executor::Cloud {
        outbox::enqueue_effect(context, id, submission, expires_at_ms)?;
    }
    if id.device == DeviceId::CLOUD {
        add_watch(context, &id.request_id, &submission.reads, position)?;
    }
    let mut writes = resolve_listed_writes(context.transaction, submission)?;
    Predecessors::extend_bases(context.transaction, id, &mut writes)?;
    Ok(Box::new(Commit {
        class: Consistency::Gated,
        executor: submission.executor,
        process: attempt.process.filter(|_| submission.executor == Executor::Device),
        writes: apply_submitted_writes(context.transaction, submission.cursor, writes)?,
        charge,
        contest: ContestState::for_reads(&submission.reads),
        ..Commit::default()
    }))
}

/// Stores the held `record` with `cause`, and its index entry, if the index has room.
pub(super) fn hold_action(
    context: &mut Context<'_>,
    id: &ActionId,
    mut record: ActionRecord,
    cause: Cause,
    entry: IndexEntry,
) -> Result<GateReply> {
    if !HoldIndex::load(context.transaction)?.has_room_for(id) {
        return Ok(GateReply::Full { cause, position: context.transaction.get_knowledge()?.cursor.position });
    }
    record.decision.apply(Transition::Hold(cause))?;
    if get_record_or_hold(context.transaction, id)?.as_ref() != Some(&record) {
        write_record(context.transaction, id, &record)?;
    }
    hold::set_index_entry(context, id, Some(entry))?;
    let decision_delay_ms = match entry.condition {
        Condition::Recall { deadline_ms } => Some(deadline_ms.abs_diff(context.now_ms)),
        _ => None,
    };
    Ok(GateReply::Held { record, decision_delay_ms })
}
