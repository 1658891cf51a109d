//! Decisions that a device makes on its own copy: local and escrow commits, and early refusals.

use super::{
    ActionId, ActionRecord, Cause, Charge, Commit, Consistency, ContestState, Decision, Executor, Process, Reason,
    RecordDetails, Submission,
    checks::{PolicyEvaluation, find_changed_state, find_flagged_reads, find_forbidden_spend},
    erasure::clear_refusal,
    get_kind_policy,
    relations::{Readiness, RelatedWrites, check_dependencies},
    success_writes::store_success_writes,
};
use crate::{
    Error, Principal, Result,
    delegation::Delegation,
    escrow,
    model::{
        record::{apply_writes, insert_record},
        replacements::Replacements,
        trail::{ListedVersions, Trail, TrailHeader},
    },
    token::Read,
    view::{ItemView, Transaction},
};

/// The detail of a hold that the device foresees, and the gate has not confirmed.
pub const UNSENT_DETAIL: &str = "the gate has not received the action yet";

/// What a device knows about itself when it evaluates an action.
#[derive(Clone, Copy, Debug)]
pub struct LocalContext<'a> {
    pub principal: &'a Principal,
    pub process: Process,
    /// The store is a restore or a copy, and has not synchronized since.
    pub is_restored: bool,
    /// The rollback guard has no room for another commit that the cloud lacks.
    pub is_guard_full: bool,
    pub is_connected: bool,
    /// The action needs no effect handler, or this process has one for it.
    pub has_handler: bool,
    /// The time since the copy was last confirmed current by a quorum, or `None` if unknown.
    pub staleness_ms: Option<u64>,
    /// An upper bound of the authority's clock that a monotonic clock proves.
    pub latest_cloud_ms: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LocalDecision {
    Commit(Consistency),
    Refuse(Cause),
    /// Only the gate decides the action. `expiry_ms` is its lifetime under this copy's policy.
    Hold {
        cause: Cause,
        expiry_ms: i64,
    },
}

/// Evaluates an action that has no record, without side effects.
pub fn evaluate_locally(
    view: &mut dyn ItemView,
    context: &LocalContext<'_>,
    submission: &Submission,
) -> Result<LocalDecision> {
    let terms = PolicyEvaluation::evaluate(view, context.principal, submission)?;
    let hold = |cause| Ok(LocalDecision::Hold { cause, expiry_ms: terms.get_expiry_ms(submission) });
    if submission.extension.not_before.is_some_and(|time| context.latest_cloud_ms.is_none_or(|now_ms| now_ms < time.0))
    {
        return hold(Cause::new(Reason::Scheduled, UNSENT_DETAIL));
    }
    // This copy of the policy or the grant may be outdated, so a reachable gate has the last word.
    // After a restore, the gate may already have committed the action.
    // Only the gate decides a group, so that all its actions get the same decision.
    let is_grouped = submission.get_group().is_some();
    let refuse_unless_connected = |cause: Cause| match context.is_connected || context.is_restored || is_grouped {
        true => hold(Cause { reason: Reason::NeedsGate, ..cause }),
        false => Ok(LocalDecision::Refuse(cause)),
    };
    if let Some(cause) = terms.violation.clone().or(find_forbidden_spend(view, context.principal, submission)?) {
        return refuse_unless_connected(cause);
    }
    if let Some(cause) = find_flagged_reads(submission).filter(|_| !is_grouped) {
        return Ok(LocalDecision::Refuse(cause));
    }
    let depends_on = &submission.extension.relations.depends_on;
    let is_waiting = match check_dependencies(view, context.principal.device, depends_on)? {
        Readiness::Failed(cause) => return refuse_unless_connected(cause),
        readiness => readiness == Readiness::Waiting,
    };
    if is_waiting || terms.needs_approval(submission) {
        return hold(Cause::new(if is_waiting { Reason::Dependency } else { Reason::NeedsApproval }, UNSENT_DETAIL));
    }
    if let Some(detail) = find_leaf_gap(view, &terms, submission)? {
        return hold(Cause::new(Reason::NeedsGate, detail));
    }
    let class = get_class(&terms, submission);
    if let Some(detail) = find_gate_requirement(&terms, submission) {
        // The keys only warn the caller: the gate decides against its own state.
        let changed_keys = if context.is_connected { Vec::new() } else { submission.reads.find_stale_keys(view)? };
        return hold(Cause { changed_keys, ..Cause::new(Reason::NeedsGate, detail) });
    }
    if context.is_restored {
        return hold(Cause::new(Reason::StoreRestored, "the store was restored or copied and must synchronize"));
    }
    if context.is_guard_full {
        let detail = "the rollback guard is full of local and escrow commits that may not have reached the cloud";
        return hold(Cause::new(Reason::QueueFull, detail));
    }
    match find_changed_state(view, &terms.policy, submission, context.principal.device)? {
        Some(cause) if cause.reason == Reason::NoGrant => return refuse_unless_connected(cause),
        Some(cause) => return Ok(LocalDecision::Refuse(cause)),
        None => {}
    }
    if let Some(limit_s) = terms.policy.max_staleness_s
        && context.staleness_ms.is_none_or(|staleness_ms| staleness_ms > limit_s.saturating_mul(1000))
    {
        let age = context.staleness_ms.map_or("unknown".to_owned(), |age_ms| format!("{} s", age_ms / 1000));
        return hold(Cause::new(Reason::StaleCopy, format!("the copy's age is {age}; max_staleness_s is {limit_s}")));
    }
    if let Some(spend) = &submission.spend {
        let share = escrow::get_share(view, &spend.budget, context.process.holder)?;
        if share.is_none_or(|share| spend.amount > share) {
            let detail = format!("the share of budget {:?} is {}", spend.budget, share.unwrap_or(0));
            return hold(Cause::new(Reason::InsufficientShare, format!("{detail}; the amount is {}", spend.amount)));
        }
    }
    if context.has_handler { Ok(LocalDecision::Commit(class)) } else { hold(build_no_handler_cause()) }
}

/// Why an action whose executor is `device` is neither run nor sent.
pub fn build_no_handler_cause() -> Cause {
    Cause::new(Reason::NoHandler, "this process has no effect handler for the action")
}

/// Reports whether only the gate may decide the action, whatever the state of this copy.
pub fn is_gated(view: &mut dyn ItemView, principal: &Principal, submission: &Submission) -> Result<bool> {
    Ok(find_gate_requirement(&PolicyEvaluation::evaluate(view, principal, submission)?, submission).is_some())
}

/// Describes what a leaf lacks to check the action.
fn find_leaf_gap(view: &mut dyn ItemView, terms: &PolicyEvaluation, submission: &Submission) -> Result<Option<String>> {
    for name in submission.reads.iter().map(Read::get_name).chain(terms.policy.grant.as_deref()) {
        match view.check_subscribed(name) {
            Err(Error::InvalidInput(_)) => return Ok(Some("this leaf lacks a read or the grant".to_owned())),
            result => result?,
        }
    }
    Ok(None)
}

fn get_class(terms: &PolicyEvaluation, submission: &Submission) -> Consistency {
    submission.consistency.unwrap_or(terms.policy.consistency)
}

fn find_gate_requirement(terms: &PolicyEvaluation, submission: &Submission) -> Option<&'static str> {
    if get_class(terms, submission) == Consistency::Gated {
        Some("the action is gated")
    } else if submission.get_group().is_some() {
        Some("a group forces the gate")
    } else if terms.needs_approval(submission) {
        Some("an approval forces the gate")
    } else if submission.extension.not_before.is_some() {
        Some("not_before forces the gate")
    } else if submission.idempotency_key.is_some() {
        Some("idempotency_key forces the gate")
    } else if !submission.fresh_from.is_empty() || !terms.policy.fresh_from.is_empty() {
        Some("fresh_from forces the gate")
    } else {
        (submission.executor == Executor::Cloud).then_some("the cloud executor forces the gate")
    }
}

/// Debits the share, applies the writes and records the commit. [`evaluate_locally`] has returned
/// `Commit(class)` in the same transaction.
pub fn commit_locally(
    transaction: &mut dyn Transaction,
    context: &LocalContext<'_>,
    submission: &Submission,
    class: Consistency,
    wall_ms: i64,
) -> Result<ActionRecord> {
    let contest = ContestState::for_reads(&submission.reads);
    let mut commit = Commit { class, executor: submission.executor, contest, ..Commit::default() };
    commit.process = (submission.executor == Executor::Device).then_some(context.process);
    if let Some(spend) = &submission.spend {
        let funding =
            escrow::spend_share(transaction, context.process, spend, context.latest_cloud_ms, context.is_connected)?;
        commit.charge = Some(Charge::new(spend.clone(), funding));
    }
    if let Some(delegation) = Delegation::from_reads(submission.reads.iter()) {
        let writes = submission.writes.iter().map(|write| (write.key.as_str(), write.value.as_deref()));
        delegation.declare_for_writes(transaction, writes)?;
    }
    let (id, mut writes) = (ActionId::new(&submission.request_id, context.principal.device), submission.writes.clone());
    RelatedWrites::load(transaction, id.device, &submission.extension.relations)?
        .extend_bases(transaction, &mut writes)?;
    let listed = ListedVersions::collect(transaction, &submission.reads)?;
    let replacements = Replacements::collect(transaction, &writes)?;
    commit.writes = apply_writes(transaction, writes)?;
    let details = RecordDetails { replacements: replacements.for_versions(commit.writes), ..RecordDetails::default() };
    store_success_writes(transaction, &id, submission)?;
    insert_local_record(
        transaction,
        context.principal,
        submission,
        Decision::Committed(Box::new(commit)),
        (details, listed),
        [wall_ms; 2],
    )
}

/// Records the device's own decision on an action that has no record and was never sent.
pub fn record_locally(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    submission: &Submission,
    decision: Decision,
    times_ms: [i64; 2],
) -> Result<ActionRecord> {
    let listed = ListedVersions::collect(transaction, &submission.reads)?;
    insert_local_record(transaction, principal, submission, decision, (RecordDetails::default(), listed), times_ms)
}

fn insert_local_record(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    submission: &Submission,
    decision: Decision,
    (details, listed): (RecordDetails, ListedVersions),
    [submitted_at_ms, decided_at_ms]: [i64; 2],
) -> Result<ActionRecord> {
    let position = transaction.get_knowledge()?.cursor.position;
    let (content_hash, kind) = (submission.content_hash, submission.kind.clone());
    let header = TrailHeader {
        decided_at_ms: Some(decided_at_ms),
        ..TrailHeader::new(submission, &principal.member, submitted_at_ms)
    };
    let policy = get_kind_policy(transaction, &kind)?.unwrap_or_default();
    let trail = Trail::new(header, submission, Some(&policy), false, &listed)?;
    let details = RecordDetails { trail: Some(trail), ..details };
    let mut record = ActionRecord { content_hash, kind, position, decided_at_ms: None, decision, details };
    clear_refusal(transaction, &submission.reads, &mut record)?;
    let id = ActionId::new(&submission.request_id, principal.device);
    insert_record(transaction, &id, &record)?;
    if record.get_commit().is_none() && submission.iter_writes().next().is_some() {
        super::Predecessors::delete(transaction, &id)?;
    }
    Ok(record)
}
