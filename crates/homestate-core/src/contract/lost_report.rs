//! Reports on [lost commits](crate::model::lost). They have an item of their own, because a peer may still deliver the record.

use super::{
    ActionId, ActionRecord, ActionStatus, Cause, Commit, Consistency, Decision, Executor, Fingerprint, Outcome,
    PreparedReport, Transition, get_lost_commit, get_record,
    lost_spend::{LOST_SPEND_PREFIX, UnknownSpends, get_lost_charge},
    outcome::{apply_credit, credit_action},
    write_record,
};
use crate::{
    DeviceId, Error, Principal, Result,
    model::{
        lost_report::{LOST_REPORT_PREFIX, find_reports, is_submitter_removed, list_reported_ids},
        summary::{ActionHash, find_summarized_commits},
    },
    request::Context,
    restore, system,
    view::{ItemView, Transaction},
};

/// Returns a record that has only the charge of the lost commit `id`, and what the reports on it have stated.
fn read_reports(view: &mut dyn ItemView, id: &ActionId) -> Result<ActionRecord> {
    let decision = Decision::Committed(Commit { outcome: Some(Outcome::Unknown), ..Commit::default() }.into());
    let (content_hash, kind, details) = Default::default();
    let unreported = ActionRecord { content_hash, kind, position: 0, decided_at_ms: None, decision, details };
    let mut record = find_reports(view, id)?.unwrap_or(unreported);
    if let Some(commit) = record.get_commit_mut().filter(|commit| commit.charge.is_none()) {
        commit.charge = get_lost_charge(view, id)?;
    }
    Ok(record)
}

/// Returns the transition that refuses the held `record` of `id` for `cause`. If that action has a lost commit, it has run, so the
/// transition restores that commit instead.
pub(super) fn build_refusal(
    view: &mut dyn ItemView,
    id: &ActionId,
    record: &ActionRecord,
    cause: Cause,
) -> Result<Transition> {
    let lost = get_lost_commit(view, id)?.filter(|lost| {
        // The gate's commit and a device's differ in this hash.
        let mut expected = Fingerprint::from_hash(&id.request_id, &record.content_hash);
        expected.request_hash = lost.request_hash;
        *lost == expected
    });
    let Some(lost) = lost else { return Ok(Transition::Refuse(cause)) };
    let charge = get_lost_charge(view, id)?;
    let class = match charge {
        _ if lost.is_gate_commit(&id.request_id) => Consistency::Gated,
        Some(_) => Consistency::Escrow,
        None => Consistency::Local,
    };
    let is_cancel_requested = matches!(&record.decision, Decision::Held(hold) if hold.is_cancel_requested);
    // Only a report can tell what became of it, as of a device's effect.
    let (executor, outcome) = (Executor::Device, Some(Outcome::Unknown));
    Ok(Transition::Commit(Commit { class, executor, outcome, charge, is_cancel_requested, ..Commit::default() }.into()))
}

/// Returns the fingerprints of the commits of `device` that have a summary. It reads every summary.
pub fn list_summarized_commits(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<Fingerprint>> {
    let commits = find_summarized_commits(view, |_| true)?.into_iter().filter(|(action, _)| action.device == device);
    let build_fingerprint = |(action, record): (ActionHash, ActionRecord)| {
        let mut fingerprint = Fingerprint::from_hash("", &record.content_hash);
        fingerprint.request_hash = action.request_hash;
        fingerprint
    };
    Ok(commits.map(build_fingerprint).collect())
}

pub fn get_lost_commit_status(view: &mut dyn ItemView, id: &ActionId, kind: &str) -> Result<ActionStatus> {
    let ActionStatus { outcome, result, reason, spend, charged, overcharged, .. } =
        read_reports(view, id)?.get_status(id);
    Ok(ActionStatus { outcome, result, reason, spend, charged, overcharged, ..ActionStatus::for_lost_commit(id, kind) })
}

/// As [`PreparedReport::apply`], for a lost commit. It moves money once the log has the spend or the record.
pub fn report_lost_commit(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    id: &ActionId,
    report: PreparedReport,
) -> Result<ActionStatus> {
    if report.moves_money() && UnknownSpends::find(transaction, id)?.is_some() {
        return Err(Error::InvalidInput(format!(
            "a restore has lost the amount of action {:?}; submit the same action again, which runs nothing, and then \
             repeat the report",
            id.request_id
        )));
    }
    let record = read_reports(transaction, id)?;
    if record.get_commit().is_none_or(|commit| commit.charge.is_none()) {
        report.check_no_charge("this restored store knows no spend of the action, or has yet to synchronize")?;
    }
    report.apply_to_item(transaction, principal, (LOST_REPORT_PREFIX, id), record)?;
    get_lost_commit_status(transaction, id, "")
}

/// Moves the reports on `id` into its record, if that has arrived and has no pending effect. Returns whether it has.
fn move_reports(transaction: &mut dyn Transaction, id: &ActionId) -> Result<bool> {
    let record = get_record(transaction, id)?.filter(|record| !record.get_commit().is_some_and(Commit::is_pending));
    let Some(record) = record else { return Ok(false) };
    write_record(transaction, id, &record)?;
    system::delete_value(transaction, &id.build_key(LOST_REPORT_PREFIX)).map(|()| true)
}

/// Moves the reports on the lost commits of `device` into the records that have arrived. Returns whether any had.
pub fn merge_lost_reports(transaction: &mut dyn Transaction, device: DeviceId) -> Result<bool> {
    let mut ids = list_reported_ids(transaction)?.into_iter().filter(|id| id.device == device);
    ids.try_fold(false, |has_merged, id| Ok(move_reports(transaction, &id)? || has_merged))
}

/// Settles the reports that an upload of `keys` affects.
pub(super) fn settle_uploaded_reports(context: &mut Context<'_>, keys: &[String]) -> Result<()> {
    if keys.iter().any(|key| key.starts_with(LOST_SPEND_PREFIX)) {
        return settle_lost_reports(context);
    }
    let parse_key =
        |key: &String| ActionId::parse_key(key).or_else(|| ActionId::parse_prefixed_key(LOST_REPORT_PREFIX, key));
    keys.iter().filter_map(parse_key).try_for_each(|id| settle_reports(context, &id))
}

pub(super) fn settle_lost_reports(context: &mut Context<'_>) -> Result<()> {
    list_reported_ids(context.transaction)?.iter().try_for_each(|id| settle_reports(context, id))
}

/// Credits what the reports on the lost commit `id` state. A restore hold defers that, because it may reveal a removal.
fn settle_reports(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    if find_reports(context.transaction, id)?.is_none() || restore::get_awaited_devices(context.transaction)?.is_some()
    {
        return Ok(());
    }
    if get_record(context.transaction, id)?.is_some() {
        move_reports(context.transaction, id)?;
        return credit_action(context, id);
    }
    let mut record = read_reports(context.transaction, id)?;
    if !is_submitter_removed(context.transaction, id)?
        && let Some(credit) = apply_credit(context, &record)?
    {
        record.decision.apply(credit)?;
        system::write_value(context.transaction, &id.build_key(LOST_REPORT_PREFIX), &record)?;
    }
    Ok(())
}
