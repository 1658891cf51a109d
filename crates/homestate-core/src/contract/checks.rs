//! The checks that a device and the gate both make, each against its own state.

use super::{
    ActionId, Cause, Commit, Consistency, Executor, KindPolicy, Policy, Reason, Relations, Spend, Submission,
    build_removal_cause,
    hidden_changes::find_hidden_changes,
    relations::{Readiness, RelatedWrites, check_dependencies, find_failed_relation},
    success_writes::list_success_writes,
};
use crate::{
    DeviceId, Principal, Result, Role,
    delegation::Delegation,
    escrow,
    item::PreparedWrite,
    membership,
    model::policy::find_policy,
    request::Context,
    token::{Coverage, MAX_CHANGED_KEYS, Read, ReadSet, Selector},
    view::ItemView,
};

const DEFAULT_EXPIRY_S: u64 = 7 * 24 * 3600;
/// Bounds the detail of the refusal of an unlisted kind.
const MAX_LISTED_KINDS: usize = 20;

/// The policy of a submission's kind, and its objection to the submission, if any.
pub(super) struct PolicyEvaluation {
    pub policy: KindPolicy,
    pub violation: Option<Cause>,
}

/// What the policy judges of an action, at its decision and before each start of its effect.
struct ActionTerms<'a> {
    kind: &'a str,
    consistency: Option<Consistency>,
    executor: Executor,
    spend: Option<&'a Spend>,
    reads: &'a ReadSet,
    /// Those that are not applied yet.
    writes: [&'a [PreparedWrite]; 2],
}

impl PolicyEvaluation {
    pub fn evaluate(view: &mut dyn ItemView, principal: &Principal, submission: &Submission) -> Result<Self> {
        let terms = ActionTerms {
            kind: &submission.kind,
            consistency: submission.consistency,
            executor: submission.executor,
            spend: submission.spend.as_ref(),
            reads: &submission.reads,
            writes: [&submission.writes, &submission.extension.writes_on_success],
        };
        let scope_violation = crate::scope::find_action_violation(view, principal, submission)?;
        Self::evaluate_terms(view, principal, &terms, scope_violation)
    }

    fn evaluate_terms(
        view: &mut dyn ItemView,
        principal: &Principal,
        terms: &ActionTerms<'_>,
        scope_violation: Option<String>,
    ) -> Result<Self> {
        let mut household_policy = find_policy(view)?;
        // This needs the grants and required reads of every kind, so it precedes the removal of the action's own.
        let (mut writes, mut write_violation) = (terms.writes.into_iter().flatten().peekable(), None);
        let (delegation, default_policy) =
            (writes.peek().and_then(|_| Delegation::from_reads(terms.reads.iter())), Policy::default());
        while let Some(write) = writes.next().filter(|_| write_violation.is_none()) {
            let policy = household_policy.as_ref().unwrap_or(&default_policy);
            write_violation = find_write_violation(view, policy, principal, delegation.as_ref(), write)?;
        }
        let policy = match take_kind_policy(&mut household_policy, terms.kind) {
            Ok(policy) => policy,
            Err(cause) => return Ok(Self { policy: KindPolicy::default(), violation: Some(cause) }),
        };
        let is_budget_allowed = match (terms.spend, &policy.budget) {
            (Some(spend), Some(budget)) => escrow::counts_against(view, &spend.budget, budget)?,
            _ => true,
        };
        let violation = find_policy_violation(&policy, principal, terms, is_budget_allowed)
            .or(write_violation)
            .or(scope_violation)
            .map(|detail| Cause::new(Reason::Policy, detail))
            .or_else(|| find_missing_reads(&policy, terms.reads))
            .or_else(|| find_missing_spend(&policy, terms));
        Ok(Self { policy, violation })
    }

    pub fn needs_approval(&self, submission: &Submission) -> bool {
        self.policy.needs_approval(submission.spend.as_ref())
    }

    pub fn get_expiry_ms(&self, submission: &Submission) -> i64 {
        let expiry_s = submission.expires_in_s.or(self.policy.expires_in_s).unwrap_or(DEFAULT_EXPIRY_S);
        i64::try_from(expiry_s).unwrap_or(i64::MAX).saturating_mul(1000)
    }
}

/// Removes and returns the terms of `kind`, or the refusal of an unlisted kind. With no policy every kind is gated.
fn take_kind_policy(policy: &mut Option<Policy>, kind: &str) -> Result<KindPolicy, Cause> {
    let Some(policy) = policy else { return Ok(KindPolicy::default()) };
    policy.take_kind(kind).ok_or_else(|| {
        let kinds: Vec<&String> = policy.kinds.keys().take(MAX_LISTED_KINDS).collect();
        Cause::new(Reason::Policy, format!("the policy has no kind {kind:?} and no \"*\"; its kinds include {kinds:?}"))
    })
}

/// Checks the policy, the reads and the grant against `view`, without side effects.
pub fn find_refusal(view: &mut dyn ItemView, principal: &Principal, submission: &Submission) -> Result<Option<Cause>> {
    let terms = PolicyEvaluation::evaluate(view, principal, submission)?;
    match terms
        .violation
        .or(find_forbidden_spend(view, principal, submission)?)
        .or_else(|| find_flagged_reads(submission))
    {
        Some(cause) => Ok(Some(cause)),
        None => match check_dependencies(view, principal.device, &submission.extension.relations.depends_on)? {
            Readiness::Failed(cause) => Ok(Some(cause)),
            _ => find_changed_state(view, &terms.policy, submission, principal.device),
        },
    }
}

/// The gate makes this check with the debit, which has the ledger anyway.
pub(super) fn find_forbidden_spend(
    view: &mut dyn ItemView,
    principal: &Principal,
    submission: &Submission,
) -> Result<Option<Cause>> {
    let Some(spend) = &submission.spend else { return Ok(None) };
    Ok(escrow::find_member_violation(view, &spend.budget, &principal.member)?
        .map(|detail| Cause::new(Reason::Policy, detail)))
}

fn find_policy_violation(
    policy: &KindPolicy,
    principal: &Principal,
    terms: &ActionTerms<'_>,
    is_budget_allowed: bool,
) -> Option<String> {
    let kind = terms.kind;
    let class = terms.consistency.unwrap_or(policy.consistency);
    if class < policy.consistency {
        return Some(format!("kind {kind:?} is at least {}, and the action asks for {class}", policy.consistency));
    }
    if policy.roles.as_ref().is_some_and(|roles| !roles.contains(&principal.role)) {
        return Some(format!("kind {kind:?} is not allowed for the role {}", principal.role));
    }
    if let Some(executor) = policy.executor.filter(|&executor| executor != terms.executor) {
        return Some(format!("kind {kind:?} has the executor {executor}, and the action has {}", terms.executor));
    }
    let spend = terms.spend?;
    let is_local = class == Consistency::Local || (policy.consistency == Consistency::Local && policy.budget.is_none());
    if is_local && spend.amount > 0 {
        return Some("a local action cannot spend".to_owned());
    }
    if let Some(budget) = policy.budget.as_ref().filter(|_| !is_budget_allowed) {
        return Some(format!("kind {kind:?} spends from budget {budget:?}, not {:?}", spend.budget));
    }
    let max_amount = policy.max_amount.filter(|&max_amount| spend.amount > max_amount)?;
    Some(format!("amount {} exceeds the max_amount {max_amount} of kind {kind:?}", spend.amount))
}

/// Describes why an action of `principal`, which has declared the rights of `delegation`, may not make `write`.
pub(super) fn find_write_violation(
    view: &mut dyn ItemView,
    policy: &Policy,
    principal: &Principal,
    delegation: Option<&Delegation>,
    write: &PreparedWrite,
) -> Result<Option<String>> {
    let is_delete = write.value.is_none();
    Ok(match (policy.find_write_violation(principal, &write.key, is_delete), delegation) {
        (None, Some(delegation)) => delegation
            .apply_to_write(view, &write.key, write.value.as_deref())?
            .find_violation(policy, principal, &write.key, is_delete),
        (violation, _) => violation,
    })
}

/// Returns the submitter `device` with the role that it has now, or `None` if it was removed or is not listed.
pub(super) fn find_current_principal(view: &mut dyn ItemView, device: DeviceId) -> Result<Option<Principal>> {
    if device == DeviceId::CLOUD {
        return Ok(Some(Principal::for_cloud(Role::Member)));
    }
    Ok(membership::get_device(view, device)?.filter(|record| !record.is_removed()).map(|record| record.get_principal()))
}

/// Without this check, a caller would avoid `budget`, `max_amount` and `approval` by omitting `spend`.
fn find_missing_spend(policy: &KindPolicy, terms: &ActionTerms<'_>) -> Option<Cause> {
    let has_threshold = || policy.approval.as_ref().is_some_and(|rule| rule.above.is_some());
    if terms.spend.is_some() || (policy.budget.is_none() && policy.max_amount.is_none() && !has_threshold()) {
        return None;
    }
    let source = policy.budget.as_ref().map(|budget| format!(" from budget {budget:?}")).unwrap_or_default();
    let detail = format!("kind {:?} must declare its spend{source}, with amount 0 if it is free", terms.kind);
    Some(Cause::new(Reason::MissingSpend, detail))
}

fn find_missing_reads(policy: &KindPolicy, reads: &ReadSet) -> Option<Cause> {
    let is_covering = |read: &Read, required: &str| match &read.selector {
        Selector::Prefix(prefix) => required.starts_with(prefix),
        Selector::Key { key, .. } => key == required && !required.ends_with('/'),
    };
    let is_missing = |required: &&String| {
        !reads.iter().any(|read| read.coverage == Coverage::AllItems && is_covering(read, required))
    };
    let missing: Vec<String> = policy.required_reads.iter().filter(is_missing).cloned().collect();
    (!missing.is_empty()).then(|| Cause::for_keys(Reason::MissingRead, missing))
}

pub(super) fn find_flagged_reads(submission: &Submission) -> Option<Cause> {
    let flagged = submission.reads.iter().filter(|read| read.is_flagged && !submission.accept_conflicts);
    let keys: Vec<String> = flagged.map(|read| read.get_name().to_owned()).take(MAX_CHANGED_KEYS).collect();
    (!keys.is_empty()).then(|| Cause::for_keys(Reason::Conflict, keys))
}

/// Returns why an attempt of a committed action's effect must not start now. The commit has settled its class, its debit,
/// its approval and its `fresh_from`. Every other term is that of the current policy, for the submitter's current role.
pub(super) fn recheck_commit(
    context: &mut Context<'_>,
    id: &ActionId,
    kind: &str,
    commit: &Commit,
    (reads, relations): (&ReadSet, &Relations),
    expires_at_ms: i64,
) -> Result<Option<Cause>> {
    if let Some(cause) = commit.stop_cause.clone().or((context.now_ms > expires_at_ms).then(build_expiry_cause)) {
        return Ok(Some(cause));
    }
    let view = &mut *context.transaction;
    let principal = match find_current_principal(view, id.device)? {
        Some(principal) => principal,
        // A restore has lost its enrollment.
        None if context.principal.device == id.device && membership::get_device(view, id.device)?.is_none() => {
            context.principal.clone()
        }
        None => return Ok(Some(build_removal_cause())),
    };
    let terms = ActionTerms {
        kind,
        consistency: Some(Consistency::Gated),
        executor: commit.executor,
        spend: commit.charge.as_ref().map(|charge| &charge.spend),
        reads,
        writes: [&[], &list_success_writes(view, id)?],
    };
    let PolicyEvaluation { policy, violation } = PolicyEvaluation::evaluate_terms(view, &principal, &terms, None)?;
    if let Some(cause) = violation.or(find_failed_relation(view, id, relations)?) {
        return Ok(Some(cause));
    }
    let mut related = RelatedWrites::load(view, id.device, relations)?;
    related.own.extend(commit.get_write_versions());
    if crate::restore::ReturnedWrite::may_exist(view)?
        && let Some(record) = super::get_record(view, id)?
    {
        related.own.extend(record.list_written_versions(view, id)?);
    }
    // The commit has checked what the dependencies' writes had superseded.
    check_reads_and_grant(view, &policy, reads, &related, (id.device, &[]))
}

pub(super) fn build_expiry_cause() -> Cause {
    Cause::new(Reason::Expired, "")
}

/// Checks the reads and the grant of an action of `submitter` that has not committed.
pub(super) fn find_changed_state(
    view: &mut dyn ItemView,
    policy: &KindPolicy,
    submission: &Submission,
    submitter: DeviceId,
) -> Result<Option<Cause>> {
    find_foreign_change(view, policy, submission, submitter, &[])
}

/// As [`find_changed_state`], for an action whose lost commit has made `own_writes`.
pub(super) fn find_foreign_change(
    view: &mut dyn ItemView,
    policy: &KindPolicy,
    submission: &Submission,
    submitter: DeviceId,
    own_writes: &[crate::Version],
) -> Result<Option<Cause>> {
    let relations = &submission.extension.relations;
    let mut related = RelatedWrites::load(view, submitter, relations)?;
    related.own.extend(own_writes);
    check_reads_and_grant(view, policy, &submission.reads, &related, (submitter, &relations.depends_on))
}

/// A dependency that has deleted the grant has revoked it.
fn check_reads_and_grant(
    view: &mut dyn ItemView,
    policy: &KindPolicy,
    reads: &ReadSet,
    related: &RelatedWrites,
    dependencies: (DeviceId, &[String]),
) -> Result<Option<Cause>> {
    let ignored = related.list_versions();
    let mut stale_keys = reads.find_changes(view, &ignored)?;
    if stale_keys.is_empty() {
        stale_keys.extend(find_hidden_changes(view, reads, dependencies, &ignored)?.into_iter().map(|key| (key, None)));
    }
    if !stale_keys.is_empty() {
        return Cause::for_changes(view, Reason::StaleRead, stale_keys, &ignored).map(Some);
    }
    let Some(grant) = &policy.grant else { return Ok(None) };
    let item = view.get_versions(grant)?;
    let is_own = matches!(&item.versions[..], [live] if related.own.contains(&live.version));
    let is_granted = is_own || !(item.is_absent() || item.is_conflict());
    (!is_granted)
        .then(|| Cause::for_changes(view, Reason::NoGrant, vec![(grant.clone(), None)], &related.own))
        .transpose()
}
