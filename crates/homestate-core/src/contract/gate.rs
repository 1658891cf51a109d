//! The commit gate: a flat sequence of checks at the authority, the duplicate lookup first.
//!
//! An action that it cannot decide yet becomes a held record, and [`super::resume`] brings it back here when its
//! cause has ended.

use super::{
    ActionId, ActionRecord, Attempt, Cause, Charge, Commit, Consistency, ContestState, Decision, Executor, GateReply,
    Outcome, Permit, Predecessors, Reason, Relations, Spend, Submission, Transition,
    approval::{StoredVerdict, await_approval},
    checks::{PolicyEvaluation, build_expiry_cause, find_current_principal, find_flagged_reads, find_foreign_change},
    erasure::{clear_refusal, find_logged_erasure_cause},
    get_lost_commit,
    group::evaluate_group,
    hold::{self, Condition, Content, IndexEntry, PlannedHold},
    log_gap,
    lost_report::build_refusal,
    outbox,
    permit::request_permit,
    relations::{Readiness, RelatedWrites, check_dependencies},
    resume::find_queued_reply,
    returned_writes::find_returned_writes,
    success_writes::{find_pending_predecessors, store_success_writes},
    suspension::find_suspension,
    sync_wait::{SyncWaits, WaitingAction},
    watch::add_watch,
    write_basis::resolve_listed_writes,
    write_record,
};
use crate::{
    DeviceId, Error, Position, Principal, Result, Version,
    escrow::{self, ChargeId, Debit},
    model::{
        idempotency::{build_idempotency_key, find_duplicate, take_idempotency_key},
        policy::{POLICY_KEY, get_kind_policy},
        record::{apply_submitted_writes, get_record_or_hold, insert_record},
        replacements::Replacements,
        trail::{ListedVersions, Trail, TrailHeader},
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
    /// The other actions of its group that the request has.
    pub followers: Vec<Submission>,
    pub attempt: Attempt,
    /// A request of the submitter has brought it, behind the submitter's writes.
    pub is_requested: bool,
    /// Fixed by the first evaluation.
    pub expires_at_ms: Option<i64>,
    /// Until then, a hold for a recall is not logged.
    pub log_deadline_ms: i64,
}

pub(super) enum GateOutput {
    Answered(GateReply),
    /// The action waits for a recall, and has no record. Pass it in again.
    Deferred(Box<GateInput>),
    /// The submission has overtaken writes that may affect its decision. It has no new record, and its device sends it
    /// again behind them.
    NeedsOvertakenWrites,
}

pub(super) enum CheckResult {
    Commit(Option<Charge>),
    Refuse(Cause),
    Hold(Cause, Condition),
}

impl GateInput {
    pub fn validate(principal: &Principal, submission: &Submission) -> Result<()> {
        submission.validate()?;
        if submission.executor == Executor::Device && !principal.has_store() {
            return Err(Error::InvalidInput(
                "executor \"device\" needs a device; use \"cloud\" or \"none\"".to_owned(),
            ));
        }
        Ok(())
    }

    pub fn for_held_action(id: ActionId, content: Content) -> Self {
        let (followers, attempt, expires_at_ms) = Default::default();
        Self { id, content, followers, attempt, is_requested: false, expires_at_ms, log_deadline_ms: i64::MIN }
    }

    pub fn new(context: &Context<'_>, submission: Submission, attempt: Attempt) -> Result<Self> {
        Self::validate(context.principal, &submission)?;
        Ok(Self {
            followers: Vec::new(),
            id: ActionId::new(&submission.request_id, context.principal.device),
            content: Content { principal: context.principal.clone(), submission },
            attempt,
            is_requested: true,
            expires_at_ms: None,
            log_deadline_ms: context.now_ms.saturating_add(RECALL_LOG_DELAY_MS).max(context.reconnect_deadline_ms),
        })
    }
}

fn has_newer_policy(view: &mut dyn ItemView, position: Position) -> Result<bool> {
    Ok(view.get_item(POLICY_KEY)?.versions.iter().any(|live| live.position > Some(position)))
}

/// Reports whether a new submission of `device` has another executor than a policy that was set after it was prepared.
pub fn has_outdated_executor(
    view: &mut dyn ItemView,
    device: DeviceId,
    submission: &Submission,
    followers: &[Submission],
) -> Result<bool> {
    if has_newer_policy(view, submission.cursor.position)? {
        for Submission { request_id, kind, executor, .. } in followers.iter().chain([submission]) {
            if get_kind_policy(view, kind)?.and_then(|policy| policy.executor).is_some_and(|named| named != *executor)
                && get_record_or_hold(view, &ActionId::new(request_id, device))?.is_none()
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// An action with its record, and the policy's terms for it.
pub(super) struct Evaluation<'a> {
    pub input: &'a GateInput,
    pub record: ActionRecord,
    /// That of a stored hold, or else the one that this request implies.
    pub expires_at_ms: i64,
    submitted_at_ms: i64,
    /// For its own spend, or for the sum of its group.
    pub needs_approval: bool,
    terms: PolicyEvaluation,
    listed_versions: ListedVersions,
    /// It had a held record before this evaluation.
    pub is_stored: bool,
    /// Its commit has the outcome `unknown`. See [`log_gap`].
    pub may_repeat_webhook: bool,
    /// See [`find_returned_writes`]. In a group they are those of every action.
    pub returned_writes: Vec<Version>,
}

/// Decides or holds an action. `context` attributes user writes to its submitter.
pub(super) fn evaluate_action(context: &mut Context<'_>, mut input: GateInput) -> Result<GateOutput> {
    // The role of a device is that of its enrollment. That of a signed-in member may change while its action waits.
    if input.content.principal.is_signed_in()
        && let Some(current) = find_current_principal(context.transaction, input.id.device)?
    {
        input.content.principal = current;
    }
    let (mut evaluation, id) = (Evaluation::begin(context, &input)?, &input.id);
    let (expires_at_ms, is_stored) = (evaluation.expires_at_ms, evaluation.is_stored);
    if !evaluation.record.is_held() {
        return request_permit(context, &input, evaluation.record, expires_at_ms).map(GateOutput::Answered);
    }
    if input.content.submission.get_group().is_some() {
        return evaluate_group(context, input).map(GateOutput::Answered);
    }
    if is_stored && let Some(reply) = find_queued_reply(context, &input)? {
        return Ok(GateOutput::Answered(reply));
    }
    // The device has compared the overtaken writes only with the grant that its own policy names.
    if let Some(cursor) = input.attempt.overtaking_cursor
        && (!context.transaction.contains_cursor(cursor)? || has_newer_policy(context.transaction, cursor.position)?)
    {
        return Ok(GateOutput::NeedsOvertakenWrites);
    }
    let mut waits = SyncWaits::load(context.transaction)?;
    let position = context.transaction.get_knowledge()?.cursor.position;
    // The debit is the last check, so that no later one can fail.
    let result = match (evaluation.check_contract(context, &mut waits)?, &input.content.submission.spend) {
        (Some(result), _) => result,
        (None, None) => CheckResult::Commit(None),
        (None, Some(spend)) => {
            let debit =
                escrow::debit_budget(context, spend, &input.content.principal.member, || ChargeId::for_action(id))?;
            CheckResult::for_debit(context, spend, debit)
        }
    };
    let transition = match result {
        CheckResult::Hold(_, Condition::Recall { .. }) if !is_stored && context.now_ms < input.log_deadline_ms => {
            return Ok(GateOutput::Deferred(GateInput { expires_at_ms: Some(expires_at_ms), ..input }.into()));
        }
        // A held action is decided under a later policy, and an overtaken release or refund may cover the spend.
        CheckResult::Hold(..) | CheckResult::Refuse(Cause { reason: Reason::OverBudget, .. })
            if input.attempt.overtaking_cursor.is_some() =>
        {
            return Ok(GateOutput::NeedsOvertakenWrites);
        }
        CheckResult::Hold(cause, condition) => {
            evaluation.update_trail()?;
            let (entry, submission) = (IndexEntry { condition, expires_at_ms }, Some(&input.content.submission));
            let reply = hold_submission(context, id, submission, evaluation.record, cause, entry)?;
            if matches!(reply, GateReply::Held { .. }) {
                hold::store_content(context, id, &input.content, condition)?;
                waits.store_satisfied_waits(context)?;
                log_gap::record_first_holds(context, (!is_stored).then_some(&input))?;
            }
            return Ok(GateOutput::Answered(reply));
        }
        CheckResult::Refuse(cause) => Transition::Refuse(cause),
        CheckResult::Commit(charge) => Transition::Commit(evaluation.apply_commit(context, charge, position)?),
    };
    evaluation.decide(context, &mut waits, transition, position)?;
    let record = evaluation.record;
    let is_unclaimed = record.get_commit().is_some_and(Commit::is_unclaimed);
    if is_stored || is_unclaimed {
        let entry = IndexEntry { condition: Condition::Submitter, expires_at_ms };
        hold::set_index_entry(context, id, is_unclaimed.then_some(entry))?;
    }
    let has_permit = record.get_commit().is_some_and(|commit| commit.process.is_some());
    let permit = if has_permit { Permit::Granted } else { Permit::None };
    Ok(GateOutput::Answered(GateReply::Decided { record, permit }))
}

impl<'a> Evaluation<'a> {
    /// Fails if the request id has other content.
    pub fn begin(context: &mut Context<'_>, input: &'a GateInput) -> Result<Self> {
        let GateInput { id, content: Content { principal, submission }, attempt, .. } = input;
        let stored = get_record_or_hold(context.transaction, id)?;
        let terms = PolicyEvaluation::evaluate(context.transaction, principal, submission)?;
        let submitted_at_ms = attempt.compute_submission_time_ms(context.now_ms);
        let start_ms = submission.extension.not_before.map_or(submitted_at_ms, |time| submitted_at_ms.max(time.0));
        let expires_at_ms = input.expires_at_ms.unwrap_or(start_ms.saturating_add(terms.get_expiry_ms(submission)));
        let expires_at_ms = if attempt.is_expired { expires_at_ms.min(context.now_ms - 1) } else { expires_at_ms };
        let is_stored = stored.is_some();
        let record = stored.unwrap_or_else(|| {
            ActionRecord::for_arrival(
                submission.content_hash,
                &submission.kind,
                submission.spend.clone(),
                expires_at_ms,
            )
        });
        id.check_record(&record, &submission.content_hash)?;
        let may_repeat_webhook = log_gap::may_have_sent_webhook(context.transaction, input, is_stored)?;
        let expires_at_ms =
            if let Decision::Held(hold) = &record.decision { hold.expires_at_ms } else { expires_at_ms };
        let stored_header = record.details.trail.as_ref().and_then(Trail::decode_header);
        let submitted_at_ms = stored_header.map_or(submitted_at_ms, |header| header.submitted_at_ms);
        let stored_content = record.details.trail.as_ref().filter(|_| record.is_held()).and_then(Trail::decode_content);
        let listed_versions = match stored_content.map(|content| content.listed) {
            Some(listed) if !listed.0.is_empty() => listed,
            _ if record.is_held() => ListedVersions::collect(context.transaction, &submission.reads)?,
            _ => ListedVersions::default(),
        };
        Ok(Self {
            input,
            listed_versions,
            returned_writes: find_returned_writes(context.transaction, input, submitted_at_ms)?,
            record,
            expires_at_ms,
            submitted_at_ms,
            needs_approval: terms.needs_approval(submission),
            terms,
            is_stored,
            may_repeat_webhook,
        })
    }

    /// Runs the checks of an undecided action in order, and returns `None` if only its debit remains.
    pub fn check_contract(&self, context: &mut Context<'_>, waits: &mut SyncWaits) -> Result<Option<CheckResult>> {
        let result = self.run_checks(context, waits)?;
        // These holds precede the check of the reads, and would keep an erased key in the log until their end.
        if let Some(CheckResult::Hold(
            Cause { reason: Reason::Scheduled | Reason::Dependency | Reason::FreshFrom, .. },
            _,
        )) = result
            && let Some(cause) = find_logged_erasure_cause(context.transaction, &self.input.content.submission)?
        {
            return Ok(Some(CheckResult::Refuse(cause)));
        }
        Ok(result)
    }

    fn run_checks(&self, context: &mut Context<'_>, waits: &mut SyncWaits) -> Result<Option<CheckResult>> {
        let Self { input: GateInput { id, content, .. }, terms, .. } = self;
        let (submission, refuse) = (&content.submission, |cause| Ok(Some(CheckResult::Refuse(cause))));
        let hold = |cause, condition| Ok(Some(CheckResult::Hold(cause, condition)));
        if let Some(cause) = find_suspension(context, id.device)? {
            let condition = Condition::for_suspension(&cause)?;
            return hold(cause, condition);
        }
        // Whatever the action's class is now: the policy may have changed since the lost commit. See `build_refusal`.
        if get_lost_commit(context.transaction, id)?.is_some() {
            let detail = "the action committed before the device's store was restored, which lost its record";
            return refuse(Cause::new(Reason::Duplicate, detail));
        }
        if matches!(&self.record.decision, Decision::Held(hold) if hold.is_cancel_requested) {
            return refuse(Cause::new(Reason::Cancelled, ""));
        }
        // The timer of a stored hold fires at `expires_at_ms` itself.
        if context.now_ms + i64::from(self.is_stored) > self.expires_at_ms {
            return refuse(build_expiry_cause());
        }
        let verdict =
            if self.is_stored { StoredVerdict::load(context.transaction, id, &submission.content_hash)? } else { None };
        if let Some(cause) = verdict.as_ref().and_then(StoredVerdict::find_denial) {
            return refuse(cause);
        }
        if let Err(error) = submission.validate_total_size() {
            return refuse(Cause::new(Reason::Policy, error.to_string()));
        }
        if let Some(time) = submission.extension.not_before.filter(|time| context.now_ms < time.0) {
            let cause = Cause::new(Reason::Scheduled, format!("the action is checked at {time}"));
            return hold(cause, Condition::for_schedule(&content.principal.member, time.0)?);
        }
        if let Some(cause) = terms.violation.clone().or_else(|| find_flagged_reads(submission)) {
            return refuse(cause);
        }
        let depends_on = &submission.extension.relations.depends_on;
        match check_dependencies(context.transaction, id.device, depends_on)? {
            Readiness::Ready => {}
            Readiness::Waiting => {
                let detail = format!("waiting for these actions to succeed: {depends_on:?}");
                return hold(Cause::new(Reason::Dependency, detail), Condition::Dependencies);
            }
            Readiness::Failed(cause) => return refuse(cause),
        }
        if !submission.fresh_from.is_empty() || !terms.policy.fresh_from.is_empty() {
            let (content_hash, kind) = (submission.content_hash, submission.kind.clone());
            let action = WaitingAction { id: id.clone(), content_hash, kind, expires_at_ms: self.expires_at_ms };
            match waits.wait_for_devices(
                context,
                action,
                submission,
                &terms.policy.fresh_from,
                self.input.is_requested,
            )? {
                Some(cause) if cause.reason == Reason::Policy => return refuse(cause),
                Some(cause) => {
                    return hold(cause, Condition::Devices { awaited_count: waits.count_awaited_devices(id) });
                }
                None => {}
            }
        }
        if let Some(cause) = find_duplicate(context.transaction, submission)? {
            return refuse(cause);
        }
        if let Some(cause) =
            find_foreign_change(context.transaction, &terms.policy, submission, id.device, &self.returned_writes)?
        {
            return refuse(cause);
        }
        if let Some(rule) = terms.policy.approval.as_ref().filter(|_| self.needs_approval)
            && !verdict.map_or(Ok(false), |verdict| verdict.satisfies(context.transaction, rule))?
        {
            return await_approval(context, rule, content).map(Some);
        }
        if submission.executor == Executor::Cloud && outbox::is_full(context.transaction)? {
            return hold(Cause::new(Reason::QueueFull, "the outbox is full"), Condition::OutboxRoom);
        }
        Ok(None)
    }

    /// Call it before the record is stored.
    pub fn update_trail(&mut self) -> Result<()> {
        let Content { principal, submission } = &self.input.content;
        let header = TrailHeader::new(submission, &principal.member, self.submitted_at_ms);
        let is_payload_shared =
            self.needs_approval || submission.executor == Executor::Cloud || principal.device == DeviceId::CLOUD;
        self.record.details.trail =
            Some(Trail::new(header, submission, Some(&self.terms.policy), is_payload_shared, &self.listed_versions)?);
        Ok(())
    }

    /// Makes every write of a commit except its record.
    pub fn apply_commit(
        &mut self,
        context: &mut Context<'_>,
        charge: Option<Charge>,
        position: Position,
    ) -> Result<Box<Commit>> {
        let GateInput { id, content: Content { submission, .. }, attempt, .. } = self.input;
        if let Some(key) = build_idempotency_key(submission)? {
            take_idempotency_key(context.transaction, key, id)?;
        }
        if submission.executor == Executor::Cloud && !self.may_repeat_webhook {
            outbox::enqueue_effect(context, id, submission, self.expires_at_ms)?;
        }
        if !self.input.content.principal.has_store() {
            add_watch(context, id, &submission.reads, position)?;
            let pending = find_pending_predecessors(context.transaction, id, submission)?;
            Predecessors::append(context.transaction, id, pending.into_iter().map(|(_, action)| action).collect())?;
        }
        store_success_writes(context.transaction, id, submission)?;
        let mut writes = resolve_listed_writes(context.transaction, submission, &submission.writes)?;
        Predecessors::extend_bases(context.transaction, id, &mut writes)?;
        let mut related = RelatedWrites::load(context.transaction, id.device, &submission.extension.relations)?;
        related.own.extend(&self.returned_writes);
        related.extend_bases(context.transaction, &mut writes)?;
        self.record.details.earlier_writes.extend(self.returned_writes.iter().map(|version| (*version, 1)));
        let replacements = Replacements::collect(context.transaction, &writes)?;
        let writes = apply_submitted_writes(context.transaction, submission.cursor, writes)?;
        self.record.details.replacements = replacements.for_versions(writes);
        Ok(Box::new(Commit {
            class: Consistency::Gated,
            executor: submission.executor,
            process: attempt.process.filter(|_| submission.executor == Executor::Device),
            writes,
            charge,
            contest: ContestState::for_reads(&submission.reads),
            ..Commit::default()
        }))
    }

    /// Stores the decision against the log through `position`, and removes what the hold kept, except its index entry.
    pub fn decide(
        &mut self,
        context: &mut Context<'_>,
        waits: &mut SyncWaits,
        transition: Transition,
        position: Position,
    ) -> Result<()> {
        let GateInput { id, content: Content { submission, .. }, .. } = self.input;
        let transition = match transition {
            Transition::Refuse(cause) => build_refusal(context.transaction, id, &self.record, cause)?,
            other => other,
        };
        self.record.decide(transition, position, context.now_ms)?;
        let has_open_outcome = self.record.get_commit().is_some_and(Commit::is_pending);
        if has_open_outcome && self.may_repeat_webhook {
            self.record.decision.apply(Transition::Finish(Outcome::Unknown.into()))?;
        }
        self.update_trail()?;
        clear_refusal(context.transaction, &submission.reads, &mut self.record)?;
        if self.is_stored {
            write_record(context.transaction, id, &self.record)?;
            hold::delete_content(context, id)?;
        } else {
            insert_record(context.transaction, id, &self.record)?;
        }
        waits.remove_action(context, id)?;
        if submission.iter_writes().next().is_some() {
            Predecessors::delete(context.transaction, id)?;
        }
        match &submission.extension.relations {
            relations if relations.is_empty() => Ok(()),
            relations if has_open_outcome => relations.store(context.transaction, id),
            _ => Relations::delete(context.transaction, id),
        }
    }
}

impl CheckResult {
    pub fn for_debit(context: &Context<'_>, spend: &Spend, debit: Debit) -> Self {
        match debit {
            Debit::Charged(funding) => Self::Commit(Some(Charge::new(spend.clone(), funding))),
            Debit::Recalling { timeout_ms } => {
                let detail = format!("connected devices are releasing their shares of budget {:?}", spend.budget);
                let deadline_ms = context.now_ms.saturating_add_unsigned(timeout_ms);
                Self::Hold(Cause::new(Reason::EscrowRecall, detail), Condition::Recall { deadline_ms })
            }
            Debit::Insufficient { available } => Self::Refuse(build_shortfall_cause(spend, available)),
            Debit::Forbidden(detail) => Self::Refuse(Cause::new(Reason::Policy, detail)),
            Debit::UnknownBudget => Self::Refuse(build_unknown_budget_cause(spend)),
        }
    }
}

pub(super) fn build_shortfall_cause(spend: &Spend, available: u64) -> Cause {
    let detail = format!("budget {:?} has {available} available; the amount is {}", spend.budget, spend.amount);
    Cause::new(Reason::OverBudget, detail)
}

pub(super) fn build_unknown_budget_cause(spend: &Spend) -> Cause {
    Cause::new(Reason::Policy, format!("no budget is named {:?}", spend.budget))
}

/// Stores the held `record` with `cause`, and its index entry, if the index has room.
pub(super) fn hold_action(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
    cause: Cause,
    entry: IndexEntry,
) -> Result<GateReply> {
    hold_submission(context, id, None, record, cause, entry)
}

/// As [`hold_action`], with the [`PlannedHold::submission`].
fn hold_submission(
    context: &mut Context<'_>,
    id: &ActionId,
    submission: Option<&Submission>,
    mut record: ActionRecord,
    cause: Cause,
    entry: IndexEntry,
) -> Result<GateReply> {
    let planned = PlannedHold { id, submission, cause: &cause, condition: entry.condition };
    if let Some(reply) = hold::find_full_reply(context.transaction, &[planned])? {
        return Ok(reply);
    }
    hold::store_cause(context, id, &mut record, cause)?;
    hold::set_index_entry(context, id, Some(entry))?;
    Ok(GateReply::Held { record, decision_delay_ms: entry.condition.get_decision_delay_ms(context.now_ms) })
}
