//! Outcomes, late reports and refunds.
//!
//! Any replica records an outcome by rewriting the action's record, so it works offline. Only the
//! authority moves money: it credits the difference between the declared amount and the net charge,
//! and notes in the record what it has credited.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionRecord, ActionWrite, Cause, Commit, JsonText, Outcome,
    action::{MAX_RESULT_BYTES, compute_hash, prepare_writes, validate_count, validate_json_size, validate_name},
    check_write_permission, get_record, get_restore_hold,
    record::apply_writes,
    write_record,
};
use crate::{DeviceId, Error, Principal, Result, Role, escrow, request::Context, view::Transaction};

const MAX_REFUNDS_PER_ACTION: usize = 100;

/// What an executor observed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EffectResult {
    pub outcome: Outcome,
    /// What the effect really cost. Ignored if it exceeds the declared amount.
    #[serde(default)]
    pub charged: Option<u64>,
    /// Dropped if it exceeds [`MAX_RESULT_BYTES`].
    #[serde(default)]
    pub result: Option<JsonText>,
}

impl From<Outcome> for EffectResult {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, charged: None, result: None }
    }
}

/// The application's report of a committed action's outcome, at any time after the commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub outcome: Outcome,
    /// What the effect really cost, at most the declared amount.
    #[serde(default)]
    pub charged: Option<u64>,
    #[serde(default)]
    pub result: Option<JsonText>,
    /// Applied atomically with the report.
    #[serde(default)]
    pub writes: Vec<ActionWrite>,
}

impl From<Outcome> for Report {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, charged: None, result: None, writes: Vec::new() }
    }
}

/// Merges an executor's result into `record`, and writes the record if that changed it.
pub fn record_outcome(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: ActionRecord,
    result: EffectResult,
) -> Result<ActionRecord> {
    update_commit(transaction, id, record, |commit| merge_result(commit, result))
}

/// Records that the effect was never started, and why.
pub fn record_not_run(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: ActionRecord,
    cause: Option<Cause>,
) -> Result<ActionRecord> {
    update_commit(transaction, id, record, |commit| {
        merge_result(commit, Outcome::NotRun.into());
        commit.not_run_cause = cause;
    })
}

/// Applies `change` to a committed action, and writes the record if that changed it.
pub fn update_commit(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: ActionRecord,
    change: impl FnOnce(&mut Commit),
) -> Result<ActionRecord> {
    let mut updated = record.clone();
    updated.get_commit_mut().map(change);
    if updated != record {
        write_record(transaction, id, &updated)?;
    }
    Ok(updated)
}

fn merge_result(commit: &mut Commit, result: EffectResult) {
    if commit.outcome > Some(result.outcome) {
        return;
    }
    commit.outcome = Some(result.outcome);
    commit.result = result.result.filter(|text| text.as_str().len() <= MAX_RESULT_BYTES).or(commit.result.take());
    if let Some(charge) = commit.charge.as_mut().filter(|_| result.outcome == Outcome::Succeeded) {
        charge.reported = charge.reported.or(result.charged.filter(|&charged| charged <= charge.spend.amount));
    }
}

/// Applies a report and its writes. Repeating it changes nothing; contradicting a known outcome or
/// charge is an error.
pub fn report_outcome(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    id: &ActionId,
    mut record: ActionRecord,
    report: Report,
) -> Result<ActionRecord> {
    let commit = get_settleable_commit(principal, id, &mut record)?;
    let report_hash = Some(compute_hash(&report)?);
    if commit.report_hash == report_hash {
        return Ok(record);
    }
    validate_json_size("result", report.result.as_ref(), MAX_RESULT_BYTES)?;
    if let Some(known) = commit.outcome.filter(|&known| known != Outcome::Unknown && known != report.outcome) {
        return Err(Error::InvalidInput(format!("action {:?} already has the outcome {known}", id.request_id)));
    }
    if let Some(charged) = report.charged {
        validate_charged(commit, report.outcome, charged)?;
    }
    let writes = prepare_writes(transaction, principal.device, &report.writes, &[])?;
    check_write_permission(transaction, principal, &writes)?;
    apply_writes(transaction, writes)?;
    update_commit(transaction, id, record, |commit| {
        merge_result(commit, EffectResult { outcome: report.outcome, charged: report.charged, result: report.result });
        commit.report_hash = report_hash;
    })
}

fn validate_charged(commit: &Commit, outcome: Outcome, charged: u64) -> Result<()> {
    let declared = commit.charge.as_ref().map_or(0, |charge| charge.spend.amount);
    let problem = match commit.charge.as_ref().and_then(|charge| charge.reported) {
        _ if charged > declared => format!("exceeds the declared amount {declared}"),
        _ if outcome != Outcome::Succeeded && !(outcome.is_void() && charged == 0) => {
            format!("contradicts the outcome {outcome}")
        }
        Some(reported) if reported != charged => format!("contradicts the reported charge {reported}; use a refund"),
        _ => return Ok(()),
    };
    Err(Error::InvalidInput(format!("charged {charged} {problem}")))
}

/// Returns part of a charge. The same `refund_id` with the same amount changes nothing.
pub(super) fn refund_action(
    context: &mut Context<'_>,
    id: &ActionId,
    mut record: ActionRecord,
    refund_id: String,
    amount: u64,
) -> Result<()> {
    validate_name("refund_id", &refund_id)?;
    let commit = get_settleable_commit(context.principal, id, &mut record)?;
    let (Some(net_charge), Some(charge)) = (commit.get_net_charge(), &mut commit.charge) else {
        return Err(Error::InvalidInput(format!("action {:?} spent nothing", id.request_id)));
    };
    match charge.refunds.insert(refund_id.clone(), amount) {
        Some(known) if known == amount => Ok(()),
        Some(known) => Err(Error::InvalidInput(format!("refund_id {refund_id:?} already has the amount {known}"))),
        None if amount == 0 || amount > net_charge => {
            Err(Error::InvalidInput(format!("refund amount {amount} is not in 1..={net_charge}, the remaining charge")))
        }
        None => {
            validate_count("refunds", charge.refunds.len(), MAX_REFUNDS_PER_ACTION)?;
            write_record(context.transaction, id, &record)
        }
    }
}

fn get_settleable_commit<'a>(
    principal: &Principal,
    id: &ActionId,
    record: &'a mut ActionRecord,
) -> Result<&'a mut Commit> {
    if principal.device != id.device && principal.device != DeviceId::CLOUD && principal.role != Role::Owner {
        return Err(Error::PermissionDenied("only an owner may settle another device's action".to_owned()));
    }
    record.get_commit_mut().ok_or_else(|| Error::InvalidInput(format!("action {:?} was refused", id.request_id)))
}

/// Brings the ledger in line with the action's net charge. A restore hold defers it to the hold's end.
pub(super) fn credit_action(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let Some(mut record) = get_record(context.transaction, id)? else { return Ok(()) };
    let Some(commit) = record.get_commit_mut() else { return Ok(()) };
    let (Some(net_charge), Some(charge)) = (commit.get_net_charge(), &mut commit.charge) else { return Ok(()) };
    let due = charge.spend.amount - net_charge;
    if due == charge.credited || get_restore_hold(context.transaction)?.is_some() {
        return Ok(());
    }
    let credit = i128::from(due) - i128::from(charge.credited);
    escrow::credit_budget(context, &charge.spend.budget, charge.funding, credit)?;
    charge.credited = due;
    write_record(context.transaction, id, &record)
}
