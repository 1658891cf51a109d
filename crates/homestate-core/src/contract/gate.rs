//! The commit gate: a flat sequence of checks at the authority, the duplicate lookup first.
//!
//! The gate keeps no held action. It answers with what the action waits for, and the submitter
//! repeats the request when that item changes. A repeated request for a committed action is also
//! how a late permit is renewed.

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, BARRIERS_KEY, Cause, Charge, Commit, Consistency, ContentHash, Decision, Executor,
    OUTBOX_KEY, Process, Reason, Submission,
    barrier::{Barriers, WaitingAction},
    checks::{Terms, find_changed_state, find_flagged_reads},
    get_lost_commit, get_record, outbox,
    record::{apply_submitted_writes, insert_record},
    watch::add_watch,
};
use crate::{
    DeviceId, Error, Position, Result,
    escrow::{self, Debit},
    request::Context,
    restore::{self, RESTORE_KEY},
    system,
    view::ItemView,
};

const IDEMPOTENCY_PREFIX: &str = "\0idempotency/";

/// What differs between the requests for one submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The time since the action was submitted, as the device measures or estimates it.
    pub age_ms: i64,
    /// A reading of the authority's clock from before the submission. It bounds `age_ms`.
    pub not_before_ms: Option<i64>,
    /// Required for [`Executor::Device`].
    pub process: Option<Process>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    Decided {
        record: ActionRecord,
        permit: Permit,
    },
    /// Repeat the request when the ledger, the barriers or the outbox change, or after the delay.
    Held {
        cause: Cause,
        retry_after_ms: Option<u64>,
    },
}

/// Whether the process that asked may start the effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Permit {
    /// The action has no pending effect for this process.
    None,
    Granted,
    /// The recheck failed. Only the process knows whether it has started, so it records `not_run`.
    Denied(Cause),
}

/// The result of the checks of an action that has no record.
enum Ruling {
    Commit(Option<Charge>),
    Refuse(Cause),
    Hold(Cause, Option<u64>),
}

pub(super) fn submit_action(context: &mut Context<'_>, submission: Submission, attempt: Attempt) -> Result<Verdict> {
    submission.validate()?;
    if submission.executor == Executor::Device && attempt.process.is_none() {
        return Err(Error::InvalidInput("executor \"device\" needs a device; use \"cloud\" or \"none\"".to_owned()));
    }
    let id = ActionId::new(&submission.request_id, context.principal.device);
    let existing = get_record(context.transaction, &id)?;
    let mut barriers = Barriers::load(context.transaction)?;
    let terms = Terms::evaluate(context.transaction, context.principal, &submission)?;
    let submitted_at_ms = context.now_ms.saturating_sub(attempt.age_ms.max(0));
    let submitted_at_ms = attempt.not_before_ms.map_or(submitted_at_ms, |bound| submitted_at_ms.max(bound));
    let expires_at_ms = submitted_at_ms.saturating_add(terms.get_expiry_ms(&submission));

    if let Some(record) = existing {
        id.check_content(&record.content_hash, &submission.content_hash)?;
        let permit = match record.get_commit() {
            Some(commit)
                if commit.process.is_some() && commit.process == attempt.process && commit.outcome.is_none() =>
            {
                let cause = match restore::get_hold_cause(context.transaction)? {
                    None if context.now_ms > expires_at_ms => Some(build_expiry_cause()),
                    None => {
                        let own_writes = commit.get_write_versions();
                        find_changed_state(context.transaction, &terms.policy, &submission.reads, &own_writes)?
                    }
                    cause => cause,
                };
                cause.map_or(Permit::Granted, Permit::Denied)
            }
            _ => Permit::None,
        };
        return Ok(Verdict::Decided { record, permit });
    }

    let position = context.transaction.get_knowledge()?.cursor.position;
    let decision = match check_action(context, &id, &submission, &terms, &mut barriers, expires_at_ms)? {
        Ruling::Hold(cause, retry_after_ms) => return Ok(Verdict::Held { cause, retry_after_ms }),
        Ruling::Refuse(cause) => Decision::Refused(cause),
        Ruling::Commit(charge) => {
            if let Some(key) = build_idempotency_key(&submission)? {
                system::write_value(context.transaction, &key, &id)?;
            }
            if submission.executor == Executor::Cloud {
                outbox::enqueue_effect(context, &id, &submission, expires_at_ms)?;
            }
            if id.device == DeviceId::CLOUD {
                add_watch(context, &id.request_id, &submission.reads, position)?;
            }
            Decision::Committed(Box::new(Commit {
                class: Consistency::Gated,
                executor: submission.executor,
                process: attempt.process.filter(|_| submission.executor == Executor::Device),
                writes: apply_submitted_writes(context.transaction, submission.cursor, submission.writes)?,
                charge,
                ..Commit::default()
            }))
        }
    };
    let is_permitted = matches!(&decision, Decision::Committed(commit) if commit.process.is_some());
    let (content_hash, kind, decided_at_ms) = (submission.content_hash, submission.kind, Some(context.now_ms));
    let record = ActionRecord { content_hash, kind, position, decided_at_ms, decision };
    insert_record(context.transaction, &id, &record)?;
    barriers.remove_action(context, &id)?;
    Ok(Verdict::Decided { record, permit: if is_permitted { Permit::Granted } else { Permit::None } })
}

/// Runs the checks in order. The debit is the last, so that no later check can fail.
fn check_action(
    context: &mut Context<'_>,
    id: &ActionId,
    submission: &Submission,
    terms: &Terms,
    barriers: &mut Barriers,
    expires_at_ms: i64,
) -> Result<Ruling> {
    // The lost part of the log may hold this action's decision, so nothing is final yet.
    if let Some(cause) = restore::get_hold_cause(context.transaction)? {
        return Ok(Ruling::Hold(cause, None));
    }
    // Whatever the action's class is now: the policy may have changed since the lost commit.
    if get_lost_commit(context.transaction, id)?.is_some() {
        let detail = "the action committed before the device's store was restored, which lost its record";
        return Ok(Ruling::Refuse(Cause::new(Reason::Duplicate, detail)));
    }
    if context.now_ms > expires_at_ms {
        return Ok(Ruling::Refuse(build_expiry_cause()));
    }
    if let Some(cause) = terms.violation.clone().or_else(|| find_flagged_reads(submission)) {
        return Ok(Ruling::Refuse(cause));
    }
    if !submission.fresh_from.is_empty() || !terms.policy.fresh_from.is_empty() {
        let (content_hash, kind) = (submission.content_hash, submission.kind.clone());
        let action = WaitingAction { id: id.clone(), content_hash, kind, expires_at_ms };
        match barriers.wait_for_devices(context, action, &submission.fresh_from, &terms.policy.fresh_from)? {
            Some(cause) if cause.reason == Reason::Policy => return Ok(Ruling::Refuse(cause)),
            Some(cause) => return Ok(Ruling::Hold(cause, None)),
            None => {}
        }
    }
    if let Some(cause) = find_duplicate(context, submission)? {
        return Ok(Ruling::Refuse(cause));
    }
    if let Some(cause) = find_changed_state(context.transaction, &terms.policy, &submission.reads, &[])? {
        return Ok(Ruling::Refuse(cause));
    }
    if submission.executor == Executor::Cloud && outbox::is_full(context.transaction)? {
        return Ok(Ruling::Hold(Cause::new(Reason::QueueFull, "the outbox is full"), None));
    }
    let Some(spend) = &submission.spend else { return Ok(Ruling::Commit(None)) };
    Ok(match escrow::debit_budget(context, id, spend)? {
        Debit::Charged(funding) => Ruling::Commit(Some(Charge::new(spend.clone(), funding))),
        Debit::Recalling { timeout_ms } => {
            let detail = format!("connected devices are releasing their shares of budget {:?}", spend.budget);
            Ruling::Hold(Cause::new(Reason::EscrowRecall, detail), Some(timeout_ms))
        }
        Debit::Insufficient { available } => {
            let detail = format!("budget {:?} has {available} available; the amount is {}", spend.budget, spend.amount);
            Ruling::Refuse(Cause::new(Reason::OverBudget, detail))
        }
        Debit::UnknownBudget => {
            Ruling::Refuse(Cause::new(Reason::Policy, format!("no budget is named {:?}", spend.budget)))
        }
    })
}

/// An idempotency key is taken while the action that it names has not ended without an effect.
fn find_duplicate(context: &mut Context<'_>, submission: &Submission) -> Result<Option<Cause>> {
    let Some(key) = build_idempotency_key(submission)? else { return Ok(None) };
    for value in context.transaction.get_item(&key)?.iter_values() {
        let id: ActionId = system::decode_value(value)?;
        let record = get_record(context.transaction, &id)?;
        if !record.as_ref().and_then(ActionRecord::get_commit).is_some_and(Commit::is_void) {
            let detail = format!("action {:?} of device {} has the idempotency_key", id.request_id, id.device);
            return Ok(Some(Cause::new(Reason::Duplicate, detail)));
        }
    }
    Ok(None)
}

/// Refuses an action unless it is decided. `content` is its hash and kind, which a device knows
/// even if the gate has never received the action.
pub(super) fn cancel_action(
    context: &mut Context<'_>,
    request_id: &str,
    content: Option<(ContentHash, String)>,
) -> Result<Verdict> {
    super::action::validate_name("request_id", request_id)?;
    let id = ActionId::new(request_id, context.principal.device);
    if let Some(record) = get_record(context.transaction, &id)? {
        return Ok(Verdict::Decided { record, permit: Permit::None });
    }
    let mut barriers = Barriers::load(context.transaction)?;
    if let Some(cause) = restore::get_hold_cause(context.transaction)? {
        return Ok(Verdict::Held { cause, retry_after_ms: None });
    }
    let waiting = barriers.remove_action(context, &id)?.map(|action| (action.content_hash, action.kind));
    let (content_hash, kind) =
        content.or(waiting).ok_or_else(|| Error::NotFound(format!("no action has request_id {request_id:?}")))?;
    let record = refuse_action(context, &id, content_hash, kind, Cause::new(Reason::Cancelled, ""))?;
    Ok(Verdict::Decided { record, permit: Permit::None })
}

/// Records the refusal of an action that has no record.
pub(super) fn refuse_action(
    context: &mut Context<'_>,
    id: &ActionId,
    content_hash: ContentHash,
    kind: String,
    cause: Cause,
) -> Result<ActionRecord> {
    let position = context.transaction.get_knowledge()?.cursor.position;
    let decision = Decision::Refused(cause);
    let record = ActionRecord { content_hash, kind, position, decided_at_ms: Some(context.now_ms), decision };
    insert_record(context.transaction, id, &record)?;
    Ok(record)
}

/// Reports whether an item that a hold of `submission` may depend on has changed after `position`.
pub fn has_hold_changed(view: &mut dyn ItemView, submission: &Submission, position: Position) -> Result<bool> {
    let budget_key = submission.spend.as_ref().map(|spend| escrow::build_budget_key(&spend.budget));
    let outbox_key = (submission.executor == Executor::Cloud).then_some(OUTBOX_KEY);
    for key in [Some(BARRIERS_KEY), Some(RESTORE_KEY), budget_key.as_deref(), outbox_key].into_iter().flatten() {
        if view.get_item(key)?.versions.iter().any(|live| live.position > Some(position)) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn build_expiry_cause() -> Cause {
    Cause::new(Reason::Expired, "")
}

/// Returns the system key that stands for the submission's idempotency key, if it has one.
pub(super) fn build_idempotency_key(submission: &Submission) -> Result<Option<String>> {
    let hash = submission.idempotency_key.as_ref().map(super::action::compute_hash).transpose()?;
    Ok(hash.map(|hash| format!("{IDEMPOTENCY_PREFIX}{:032x}", u128::from_be_bytes(hash))))
}
