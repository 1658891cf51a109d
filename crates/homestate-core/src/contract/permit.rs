//! Permits: the gate's consent that one process starts a committed action's effect now.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, Cause, Commit, Executor, GateReply, Permit, Reason, Submission, Transition,
    apply_transition,
    checks::recheck_commit,
    copies::may_other_store_have_action,
    gate::GateInput,
    get_outbox, get_record,
    hold::{self, HoldIndex},
    outbox,
    outcome::credit_action,
    relations::{Readiness, check_earlier_effects},
    suspension::find_suspension,
    write_record,
};
use crate::{
    DeviceId, Position, Result,
    id::HolderId,
    request::Context,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const EXPIRIES_KEY: &str = SystemKey::PermitExpiries.get_key();
/// Two requests of one entry yield expiries that differ by their delays on the link.
const EXPIRY_TOLERANCE_MS: i64 = 1000;

/// The expiries of claimed effects for which a renewal would compute later ones, as that of a restored store does.
#[derive(Default, Serialize, Deserialize)]
struct PermitExpiries(BTreeMap<ActionId, i64>);

impl system::SystemValue for PermitExpiries {}

impl PermitExpiries {
    fn load(view: &mut dyn ItemView) -> Result<Self> {
        let merge = |left: Self, right: Self| Self(left.0.into_iter().chain(right.0).collect());
        Ok(system::read_value(view, EXPIRIES_KEY, merge)?.unwrap_or_default())
    }

    /// Also drops the effects that have ended.
    fn store_expiry(self, transaction: &mut dyn Transaction, id: &ActionId, expires_at_ms: i64) -> Result<()> {
        let mut retained = BTreeMap::from([(id.clone(), expires_at_ms)]);
        for (id, expires_at_ms) in self.0 {
            if get_record(transaction, &id)?.is_some_and(|record| record.get_commit().is_some_and(Commit::is_pending)) {
                retained.insert(id, expires_at_ms);
            }
        }
        system::write_value(transaction, EXPIRIES_KEY, &Self(retained))
    }
}

/// Answers a repeated submission of a decided action, which claims or renews its permit.
pub(super) fn request_permit(
    context: &mut Context<'_>,
    GateInput { id, content, attempt, .. }: &GateInput,
    mut record: ActionRecord,
    expires_at_ms: i64,
) -> Result<GateReply> {
    let (Some(commit), Some(process)) = (record.get_commit(), attempt.process) else {
        return Ok(GateReply::Decided { record, permit: Permit::None });
    };
    let is_unclaimed = commit.is_unclaimed();
    if !(is_unclaimed || (commit.is_pending() && commit.process == Some(process))) {
        return Ok(GateReply::Decided { record, permit: Permit::None });
    }
    if let Some(cause) = find_suspension(context, id.device)? {
        let permit = if is_unclaimed { Permit::Postponed } else { Permit::Denied(cause.into()) };
        return Ok(GateReply::Decided { record, permit });
    }
    let Submission { reads, extension, .. } = &content.submission;
    if let Some(group) = extension.relations.group.as_ref().filter(|_| is_unclaimed) {
        match check_earlier_effects(context.transaction, id, group)? {
            Readiness::Ready => {}
            Readiness::Waiting => return Ok(GateReply::Decided { record, permit: Permit::Postponed }),
            Readiness::Failed(cause) => {
                let record = skip_unclaimed_effect(context, id, record, cause)?;
                return Ok(GateReply::Decided { record, permit: Permit::None });
            }
        }
    }
    // The first evaluation fixed the expiry. A restored store counts the age from its own repetition.
    let entry = HoldIndex::load(context.transaction)?.get_entry(id);
    let expiries = PermitExpiries::load(context.transaction)?;
    let fixed_expiry_ms = entry.map(|entry| entry.expires_at_ms).or(expiries.0.get(id).copied());
    let (computed_expiry_ms, expires_at_ms) = (expires_at_ms, fixed_expiry_ms.unwrap_or(i64::MAX).min(expires_at_ms));
    let permit = match recheck_commit(context, id, &record.kind, commit, (reads, &extension.relations), expires_at_ms)?
    {
        None if is_unclaimed => {
            record = apply_transition(context.transaction, id, record, Transition::IssuePermit(process))?;
            hold::set_index_entry(context, id, None)?;
            if computed_expiry_ms > expires_at_ms.saturating_add(EXPIRY_TOLERANCE_MS) {
                expiries.store_expiry(context.transaction, id, expires_at_ms)?;
            }
            Permit::Granted
        }
        None => Permit::Granted,
        Some(cause) if is_unclaimed => {
            record = skip_unclaimed_effect(context, id, record, cause)?;
            Permit::None
        }
        Some(cause) => Permit::Denied(cause.into()),
    };
    Ok(GateReply::Decided { record, permit })
}

/// Reports whether the effect has no permit, or is a webhook that waits for an earlier effect of its group.
pub(super) fn is_unstarted(view: &mut dyn ItemView, id: &ActionId, commit: &Commit) -> Result<bool> {
    Ok(commit.is_unclaimed()
        || (commit.executor == Executor::Cloud && commit.is_pending() && outbox::is_waiting(view, id)?))
}

/// Ends an effect that [`is_unstarted`] as `not_run`.
pub(super) fn skip_unclaimed_effect(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
    cause: Cause,
) -> Result<ActionRecord> {
    let record = apply_transition(context.transaction, id, record, Transition::Skip(Some(cause)))?;
    hold::set_index_entry(context, id, None)?;
    credit_action(context, id)?;
    Ok(get_record(context.transaction, id)?.unwrap_or(record))
}

/// Ends the effect of `record` as `not_run` if it has a [`Commit::stop_cause`] and provably has not started.
pub(super) fn skip_stopped_effect(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
) -> Result<ActionRecord> {
    let Some(commit @ Commit { stop_cause: Some(cause), outcome: None, .. }) = record.get_commit() else {
        return Ok(record);
    };
    if find_suspension(context, id.device)?.is_some() {
        return Ok(record);
    }
    let cause = cause.clone();
    if is_unstarted(context.transaction, id, commit)? {
        return skip_unclaimed_effect(context, id, record, cause);
    }
    if get_outbox(context.transaction)?.get(id).is_some_and(|entry| entry.start.is_none()) {
        outbox::skip_effect(context, id, cause)?;
    }
    Ok(get_record(context.transaction, id)?.unwrap_or(record))
}

/// Applies [`skip_stopped_effect`] to a record that a device has uploaded, if no permit was issued.
pub(super) fn skip_uploaded_effect(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    match get_record(context.transaction, id)? {
        Some(record)
            if record.get_commit().map_or(Ok(false), |commit| is_unstarted(context.transaction, id, commit))? =>
        {
            skip_stopped_effect(context, id, record).map(drop)
        }
        _ => Ok(()),
    }
}

/// Asks the gate to end the unclaimed effects of `device` whose request id `is_tracked` rejects, unless another
/// store of that device may have their payloads. `find_position` returns the cursor's position at which `holder`
/// submitted a request id, if it did. `has_handler` gets the request id and the kind. Returns whether it wrote.
pub fn stop_forgotten_effects(
    transaction: &mut dyn Transaction,
    (device, holder): (DeviceId, HolderId),
    is_tracked: impl Fn(&str) -> bool,
    find_position: impl Fn(&str) -> Option<Position>,
    mut has_handler: impl FnMut(&str, &str) -> bool,
) -> Result<bool> {
    let (index, mut has_stopped) = (HoldIndex::load(transaction)?, false);
    for id in index.iter_ids().filter(|id| id.device == device && !is_tracked(&id.request_id)) {
        if let Some(mut record) = get_record(transaction, id)?
            && record.get_commit().is_some_and(|commit| commit.is_unclaimed() && commit.stop_cause.is_none())
            && let submitted_at_ms =
                record.details.trail.as_ref().and_then(|trail| Some(trail.decode_header()?.submitted_at_ms))
            && !may_other_store_have_action(
                transaction,
                (device, holder),
                find_position(&id.request_id),
                submitted_at_ms,
            )?
            && has_handler(&id.request_id, &record.kind)
            && let Some(commit) = record.get_commit_mut()
        {
            let detail = "a restore, a repair or a replacement of the submitter's store has lost the action's content";
            commit.stop_cause = Some(Cause::new(Reason::Cancelled, detail));
            write_record(transaction, id, &record)?;
            has_stopped = true;
        }
    }
    Ok(has_stopped)
}
