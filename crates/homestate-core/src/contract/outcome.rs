//! Outcomes, late reports and refunds.
//!
//! Any replica records an outcome by rewriting the action's record, so it works offline. Only the
//! authority moves money: it credits the difference between the declared amount and the net charge,
//! and notes in the record what it has credited.

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, Commit, ContentHash, EffectResult, Executor, Report, Submission,
    Transition, WriteId, apply_transition, check_write_permission, get_record, is_same_content,
    permit::skip_stopped_effect,
    success_writes::supersede_success_writes,
    write_basis::{UnreadWrite, WriteBases},
};
use crate::{
    Cursor, DeviceId, Error, Principal, Result, Role, Version, escrow,
    item::{LiveVersion, PreparedWrite},
    model::{
        action::validate_stored_name,
        record::{apply_submitted_writes, find_records, insert_record, replace_contradicting_versions},
        summary::{ActionHash, find_summarized_commits, store_summary, update_summary},
        version_1::{hash_report, parse_byte_arrays},
    },
    request::Context,
    system,
    token::BasisOptions,
    view::{ItemView, Transaction},
};

/// Even a full transaction takes this many writes of a step that continues in the next. Each has about 24 KiB at most.
const MIN_STEP_WRITES: u64 = 32;

/// Merges an executor's result into `record`, and writes the record if that changed it.
pub fn record_outcome(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    mut record: ActionRecord,
    result: EffectResult,
) -> Result<ActionRecord> {
    // The authority reverts a relayed report if its author is removed, so the result must be a concurrent version.
    let is_relayed = |live: &LiveVersion| live.position.is_none() && live.device != id.device;
    if let Some(commit) = record.get_commit_mut().filter(|commit| commit.report_hash.is_some())
        && transaction.get_item(&id.build_key(ACTION_PREFIX))?.versions.iter().any(is_relayed)
    {
        (commit.outcome, commit.result, commit.report_hash) = (None, None, None);
        commit.charge.iter_mut().for_each(|charge| charge.reported = None);
        record.decision.apply(Transition::Finish(result))?;
        insert_record(transaction, id, &record)?;
        return Ok(get_record(transaction, id)?.unwrap_or(record));
    }
    apply_transition(transaction, id, record, Transition::Finish(result))
}

/// Records that the effect was never started, and why.
pub fn record_not_run(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: ActionRecord,
    cause: Option<Cause>,
) -> Result<ActionRecord> {
    apply_transition(transaction, id, record, Transition::Skip(cause))
}

/// Applies a report and its writes. Repeating it changes nothing; contradicting a known outcome or
/// charge is an error.
pub fn report_outcome(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    id: &ActionId,
    record: ActionRecord,
    report: Report,
    options: &BasisOptions,
) -> Result<ActionRecord> {
    let mut prepared = report.prepare(transaction, principal.device, options)?;
    // A principal without a store is one writer.
    prepared.follow_success_writes(transaction, (id, &record), None, |_| id.device == principal.device)?;
    prepared.apply(transaction, principal, id, record)
}

/// A [`Report`] whose writes have a basis, so that they never overwrite a write that arrives later.
#[derive(Debug)]
pub struct PreparedReport {
    result: EffectResult,
    report_hash: ContentHash,
    /// Present if version 1 parsed the writes differently.
    version_1_hash: Option<ContentHash>,
    writes: Vec<PreparedWrite>,
    /// Identifies the log to which the read positions of `writes` belong.
    cursor: Cursor,
    unread: Option<UnreadWrite>,
}

impl Report {
    /// Fixes what the writes supersede, as `device` sees them in `view`.
    pub fn prepare(&self, view: &mut dyn ItemView, device: DeviceId, options: &BasisOptions) -> Result<PreparedReport> {
        self.writes.iter().try_for_each(|write| view.check_subscribed(&write.key))?;
        let mut bases = WriteBases::new(device, &[], options);
        Ok(PreparedReport {
            result: EffectResult { outcome: self.outcome, charged: self.charged, result: self.result.clone() },
            report_hash: hash_report(self)?,
            version_1_hash: parse_byte_arrays(&self.writes)
                .map(|writes| hash_report(&Self { writes, ..self.clone() }))
                .transpose()?,
            writes: bases.prepare_writes(view, &self.writes)?,
            cursor: view.get_knowledge()?.cursor,
            unread: bases.unread,
        })
    }
}

impl PreparedReport {
    pub fn get_writes_mut(&mut self) -> &mut [PreparedWrite] {
        &mut self.writes
    }

    /// Makes the writes whose key satisfies `is_own` supersede the `writes_on_success` that this report applies. Call it directly
    /// before [`Self::apply`], as the submitter of `id`. `submission` is as for [`super::apply_success_writes`].
    pub fn follow_success_writes(
        &mut self,
        transaction: &mut dyn Transaction,
        (id, record): (&ActionId, &ActionRecord),
        submission: Option<&Submission>,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let writes = Vec::from_iter(self.writes.iter_mut().filter(|write| is_own(&write.key)));
        if writes.is_empty() {
            return Ok(());
        }
        let mut record = record.clone();
        match record.decision.apply(Transition::Report(self.result.clone(), self.report_hash)) {
            Ok(_) => supersede_success_writes(transaction, (id, &record), submission, writes),
            // `apply` tells a repetition from a contradiction.
            Err(_) => Ok(()),
        }
    }

    /// See [`report_outcome`]. The record names only the last report, so one with writes or a result gets a receipt.
    pub fn apply(
        self,
        transaction: &mut dyn Transaction,
        principal: &Principal,
        id: &ActionId,
        record: ActionRecord,
    ) -> Result<ActionRecord> {
        self.apply_to_item(transaction, principal, (ACTION_PREFIX, id), record)
    }

    pub(super) fn moves_money(&self) -> bool {
        self.result.outcome.is_void() || self.result.charged.is_some_and(|charged| charged > 0)
    }

    /// Fails with `cause` if the report states a positive charge.
    pub(super) fn check_no_charge(&self, cause: &str) -> Result<()> {
        match self.result.charged {
            Some(charged @ 1..) => Err(Error::InvalidInput(format!("charged {charged} cannot be applied: {cause}"))),
            _ => Ok(()),
        }
    }

    /// As [`Self::apply`], for a `record` whose key starts with `prefix`.
    pub(super) fn apply_to_item(
        self,
        transaction: &mut dyn Transaction,
        principal: &Principal,
        (prefix, id): (&str, &ActionId),
        mut record: ActionRecord,
    ) -> Result<ActionRecord> {
        let Self { result, report_hash, version_1_hash, writes, cursor, unread } = self;
        check_settlement_permission(principal, id)?;
        let known_hash = record.get_commit().and_then(|commit| commit.report_hash);
        let is_known = |hash| known_hash.is_some_and(|known| is_same_content(&known, &hash));
        if is_known(report_hash) {
            return Ok(record);
        }
        if let Some(hash) = version_1_hash
            && (is_known(hash) || WriteId::for_report(id, hash).find_versions(transaction, id.device)?.is_some())
        {
            return Ok(record);
        }
        let needs_receipt = !writes.is_empty() || result.result.is_some();
        let save =
            |transaction: &mut (dyn Transaction + '_)| -> Result<Vec<Version>> {
                check_write_permission(transaction, principal, &writes)?;
                unread.map_or(Ok(()), |unread| unread.refuse(transaction, principal))?;
                record.decision.apply(Transition::Report(result, report_hash))?;
                system::write_value(transaction, &id.build_key(prefix), &record)?;
                // A replica of an earlier release writes no receipt.
                if let Some(known_hash) = known_hash {
                    WriteId::for_report(id, known_hash)
                        .save_once::<_, Error>(transaction, id.device, |_| Ok(Vec::new()))?;
                }
                let versions = apply_submitted_writes(transaction, cursor, writes)?;
                Ok(versions.map_or(Vec::new(), |(last, count)| last.list_through(count)))
            };
        match needs_receipt {
            true => WriteId::for_report(id, report_hash).save_once(transaction, id.device, save)?,
            false => save(transaction)?,
        };
        Ok(record)
    }
}

impl ActionRecord {
    /// Merges concurrent versions, which `records` has in the order of the log.
    pub fn merge_in_order(records: impl Iterator<Item = Self>) -> Option<Self> {
        records.reduce(Self::merge_later)
    }
}

/// Returns part of a charge. The same `refund_id` with the same amount changes nothing. A full refund stops an effect
/// that has not started.
pub(super) fn refund_action(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
    refund_id: String,
    amount: u64,
) -> Result<()> {
    validate_stored_name("refund_id", &refund_id)?;
    check_settlement_permission(context.principal, id)?;
    crate::scope::check_refund_id(&record, &refund_id)?;
    let record = apply_transition(context.transaction, id, record, Transition::Refund { refund_id, amount })?;
    skip_stopped_effect(context, id, record).map(drop)
}

fn check_settlement_permission(principal: &Principal, id: &ActionId) -> Result<()> {
    if principal.device != id.device && principal.device != DeviceId::CLOUD && principal.role != Role::Owner {
        return Err(Error::PermissionDenied("only an owner may settle another device's action".to_owned()));
    }
    Ok(())
}

/// Brings the summary in line with the action's outcome, and the ledger with its net charge. A restore hold defers the
/// latter to the hold's end.
pub(super) fn credit_action(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let Some(record) = get_record(context.transaction, id)? else { return Ok(()) };
    replace_contradicting_versions(context.transaction, id, &record)?;
    update_summary(context.transaction, id, &record)?;
    // A report may have ended an unclaimed effect. A restore hold can still revert that report.
    let has_ended =
        |commit: &Commit| commit.executor == Executor::Device && commit.process.is_none() && !commit.is_pending();
    if record.get_commit().is_some_and(has_ended) && crate::restore::get_awaited_devices(context.transaction)?.is_none()
    {
        super::hold::set_index_entry(context, id, None)?;
    }
    if note_recorded_spend(context.transaction, id, &record)? {
        escrow::reconcile_ledgers(context, None)?;
    }
    let record = match apply_credit(context, &record)? {
        Some(credit) => apply_transition(context.transaction, id, record, credit)?,
        None => record,
    };
    super::relations::handle_outcome(context, id, &record)
}

/// Tells the ledger of an escrow spend in `record` that its holder's counters lack. Returns whether there was one.
pub(super) fn note_recorded_spend(
    transaction: &mut dyn Transaction,
    id: &ActionId,
    record: &ActionRecord,
) -> Result<bool> {
    let Some(charge) = record.get_commit().and_then(|commit| commit.charge.as_ref()) else { return Ok(false) };
    escrow::note_recorded_spend(transaction, id.device, &charge.spend, charge.funding)
}

/// Calls `step` for each of `items`, until the transaction is full and these calls have made [`MIN_STEP_WRITES`] writes.
/// Returns whether it has reached the end.
pub(super) fn apply_while_room<T>(
    context: &mut Context<'_>,
    items: impl IntoIterator<Item = T>,
    mut step: impl FnMut(&mut Context<'_>, T) -> Result<()>,
) -> Result<bool> {
    let min_position = context.transaction.get_knowledge()?.cursor.position + MIN_STEP_WRITES;
    for item in items {
        if !context.transaction.has_capacity() && context.transaction.get_knowledge()?.cursor.position >= min_position {
            return Ok(false);
        }
        step(context, item)?;
    }
    Ok(true)
}

/// As [`credit_action`], for every action. Returns whether the transaction had room for all.
pub(super) fn credit_actions(context: &mut Context<'_>) -> Result<bool> {
    super::lost_report::settle_lost_reports(context)?;
    let unsettled =
        find_records(context.transaction, |_, commit| commit.is_void() || commit.find_due_credit().is_some())?;
    Ok(apply_while_room(context, unsettled, |context, (id, _)| credit_action(context, &id))?
        && credit_summarized_actions(context)?)
}

/// As [`credit_actions`], for those that have no item. The summaries from two logs may merge into an unsettled one.
fn credit_summarized_actions(context: &mut Context<'_>) -> Result<bool> {
    let mut unsettled = find_summarized_commits(context.transaction, |commit| commit.charge.is_some())?;
    unsettled.retain(|_, record| record.get_commit().and_then(Commit::find_due_credit).is_some());
    if !unsettled.is_empty() {
        let stored = find_records(context.transaction, |id, _| unsettled.contains_key(&ActionHash::new(id)))?;
        stored.iter().for_each(|(id, _)| _ = unsettled.remove(&ActionHash::new(id)));
    }
    apply_while_room(context, unsettled, |context, (action, mut record)| {
        let Some(credit) = apply_credit(context, &record)? else { return Ok(()) };
        record.decision.apply(credit)?;
        store_summary(context.transaction, action, record)
    })
}

/// Credits what is due to the ledger, and returns the transition that notes it in `record`.
pub(super) fn apply_credit(context: &mut Context<'_>, record: &ActionRecord) -> Result<Option<Transition>> {
    let Some(commit) = record.get_commit() else { return Ok(None) };
    let (Some(due), Some(charge), Some(funding)) = (commit.find_due_credit(), &commit.charge, record.find_funding())
    else {
        return Ok(None);
    };
    if crate::restore::get_awaited_devices(context.transaction)?.is_some()
        || escrow::defer_if_time_lags(context, escrow::Deferral::Charges)?
    {
        return Ok(None);
    }
    let credit = i128::from(due) - i128::from(charge.credited);
    let funding = escrow::credit_budget(context, &charge.spend, funding, credit)?;
    Ok(Some(Transition::Credit(due, funding)))
}
