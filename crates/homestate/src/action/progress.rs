//! Moves each unfinished action forward from what the replica shows, with or without a connection.

use homestate_core::{
    contract::{
        self, ActionId, ActionRecord, Cause, Decision, EffectResult, Executor, Fingerprint, Outcome, Permit, Reason,
    },
    escrow, restore,
    view::ItemView,
};

use super::{
    agent::Step,
    entry::{Entry, Stage},
    operations::find_entry,
};
use crate::Result;

pub(super) fn advance_entries(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    for (request_id, result) in step.results {
        if let Some(index) = find_entry(entries, request_id) {
            finish_effect(step, &mut entries[index], result.clone(), None)?;
        }
    }
    step.output.has_stored_results = true;
    let is_removed = entries.iter().any(|entry| entry.progress.is_held()) && step.is_removed()?;
    for mut entry in std::mem::take(entries) {
        if advance_entry(step, &mut entry, is_removed)? {
            entry.delete(step.transaction)?;
        } else {
            entries.push(entry);
        }
    }
    Ok(())
}

/// Also releases recalled shares and marks contested actions, which only sync can cause.
pub(super) fn advance_actions(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    advance_entries(step, entries)?;
    if !step.holder.is_restored && escrow::release_shares(step.transaction, step.process.holder)? {
        step.holder.record_guarded_change(step.transaction)?;
        step.output.needs_session = true;
    }
    for request_id in step.watches.take_contested(step.transaction, step.now)? {
        let id = ActionId::new(&request_id, step.principal.device);
        let record = match find_entry(entries, &request_id) {
            Some(index) => entries[index].get_record(step.transaction)?,
            None => contract::get_record(step.transaction, &id)?,
        };
        if let Some(record) = record {
            let record = contract::update_commit(step.transaction, &id, record, |commit| commit.is_contested = true)?;
            step.output.statuses.push(record.get_status(&id));
        }
    }
    Ok(())
}

/// Returns whether the entry is no longer needed.
fn advance_entry(step: &mut Step<'_, '_>, entry: &mut Entry, is_removed: bool) -> Result<bool> {
    let Some(record) = entry.get_record(step.transaction)? else { return advance_held_entry(step, entry, is_removed) };
    adopt_decision(step, entry, &record)?;
    // Another instance of this store used the request id for another action.
    if record.content_hash != entry.submission.content_hash {
        return Ok(true);
    }
    let is_replicated = replicate_decision(step, entry, &record)?;
    let Some(commit) = record.get_commit() else { return Ok(is_replicated) };
    match commit.executor {
        Executor::None => Ok(is_replicated),
        Executor::Cloud if is_replicated && commit.outcome.is_some() => step.publish_status(entry).map(|_| true),
        Executor::Cloud => Ok(false),
        Executor::Device => {
            end_abandoned_effect(step, entry, &record)?;
            Ok(is_replicated && entry.progress.is_finished)
        }
    }
}

fn advance_held_entry(step: &mut Step<'_, '_>, entry: &mut Entry, is_removed: bool) -> Result<bool> {
    let Stage::Held(cause) = &entry.progress.stage else { return Ok(false) };
    if !entry.progress.is_sent && (is_removed || entry.progress.is_cancel_requested) {
        step.holder.drop_confirmed_commits(step.transaction)?;
    }
    let cause = match (entry.progress.is_sent, is_removed, entry.progress.is_cancel_requested) {
        (false, true, _) => return refuse_unsent_entry(step, entry, contract::build_removal_cause()),
        (false, _, true) if step.holder.is_guard_full() => {
            Cause::new(Reason::Cancelling, "the rollback guard is full, so the cancellation needs a sync")
        }
        (false, _, true) => return refuse_unsent_entry(step, entry, Cause::new(Reason::Cancelled, "")),
        (true, true, _) => Cause::new(Reason::Cancelling, "the device was removed after it sent the action"),
        (true, _, true) if cause.reason != Reason::CloudRestored => {
            Cause::new(Reason::Cancelling, "the action was sent, so only the gate can cancel it")
        }
        _ if cause.reason == Reason::NoHandler && step.can_execute(&entry.submission) => {
            Cause::new(Reason::NeedsGate, "the action was held, so only the gate decides it")
        }
        _ if step.is_connected && !entry.progress.is_sent && !step.can_execute(&entry.submission) => {
            contract::build_no_handler_cause()
        }
        _ => return Ok(false),
    };
    set_hold_cause(step, entry, cause).map(|()| false)
}

pub(super) fn set_hold_cause(step: &mut Step<'_, '_>, entry: &mut Entry, cause: Cause) -> Result<()> {
    if matches!(&entry.progress.stage, Stage::Held(known) if *known != cause) {
        entry.update(step.transaction, |progress| progress.stage = Stage::Held(cause))?;
        step.publish_status(entry)?;
    }
    Ok(())
}

fn refuse_unsent_entry(step: &mut Step<'_, '_>, entry: &Entry, cause: Cause) -> Result<bool> {
    contract::record_locally(step.transaction, step.principal, &entry.submission, Decision::Refused(cause))?;
    // A backup may still hold the entry, and would send it.
    step.holder.add_commit(Fingerprint::for_cancellation(&entry.submission));
    step.holder.record_guarded_change(step.transaction)?;
    step.publish_status(entry).map(|_| true)
}

/// Ends the hold of an entry with the decision that a reply or the log has delivered.
pub(super) fn adopt_decision(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<()> {
    if entry.progress.is_held() {
        entry.update(step.transaction, |progress| progress.stage = Stage::Decided(record.clone()))?;
        let submission = &entry.submission;
        step.watches.add_action(step.transaction, &submission.request_id, &submission.reads, record, step.now)?;
        step.publish_status(entry)?;
    }
    Ok(())
}

/// Returns whether the replica shows the decision and its writes. If a cloud restore lost them
/// before they were downloaded, the entry's copy is the only one, and is written to the log.
fn replicate_decision(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<bool> {
    if entry.progress.is_replicated {
        return Ok(true);
    }
    let id = entry.get_action_id(step.principal.device);
    // The gate may answer with a record that another instance of this store wrote.
    if record.decided_at_ms.is_none() {
        return Ok(contract::get_record(step.transaction, &id)?.is_some());
    }
    let is_due = step.transaction.get_knowledge()?.cursor.position > record.position
        || restore::find_due_report(step.transaction, id.device, step.process.holder)?.is_some();
    if is_due {
        step.output.needs_session |= contract::restore_decision(step.transaction, &id, &entry.submission, record)?;
        entry.update(step.transaction, |progress| progress.is_replicated = true)?;
    }
    Ok(is_due)
}

/// Ends an effect that this process is not running and will never get a permit for.
fn end_abandoned_effect(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<()> {
    let (Some(commit), progress) = (record.get_commit(), &entry.progress) else { return Ok(()) };
    let (outcome, cause) = match progress.started_by {
        _ if progress.is_finished => return Ok(()),
        Some(nonce) if nonce == step.process.nonce => return Ok(()),
        Some(_) => (Outcome::Unknown, None),
        None if commit.process == Some(step.process) => match commit.outcome {
            None if progress.is_cancel_requested => (Outcome::NotRun, Some(Cause::new(Reason::Cancelled, ""))),
            None => return Ok(()),
            Some(_) => (Outcome::NotRun, None),
        },
        None if progress.may_have_run => (Outcome::Unknown, None),
        // An earlier process asked for this entry, and ended before it wrote a start record.
        None if commit.process.is_some_and(|process| progress.senders.contains(&process.nonce)) => {
            (Outcome::NotRun, None)
        }
        // A restore has removed the entry for which it asked, and the action was submitted again.
        None if commit.process.is_some_and(|process| process.holder == step.process.holder) => (Outcome::Unknown, None),
        // A copy of this store has the permit.
        None => return entry.update(step.transaction, |progress| progress.is_finished = true),
    };
    finish_effect(step, entry, outcome.into(), cause)
}

/// Ends the pending effects that a sync has delivered and for which a restore has removed the entry.
/// The guard does not show a restore that preceded no effect start, so every sync checks.
pub(super) fn abandon_forgotten_effects(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<bool> {
    let cursor_position = step.transaction.get_knowledge()?.cursor.position;
    let audited_position = step.holder.document.audited_position.replace(cursor_position);
    let Some(position) = audited_position.or(step.holder.is_restored.then_some(0)) else { return Ok(false) };
    let (submitter, is_tracked) = ((step.principal.device, step.process), |id: &str| find_entry(entries, id).is_some());
    Ok(contract::abandon_forgotten_effects(step.transaction, submitter, position, is_tracked)?)
}

fn finish_effect(step: &mut Step<'_, '_>, entry: &mut Entry, result: EffectResult, cause: Option<Cause>) -> Result<()> {
    let Some(record) = entry.get_record(step.transaction)? else { return Ok(()) };
    let id = entry.get_action_id(step.principal.device);
    match result.outcome {
        Outcome::NotRun => contract::record_not_run(step.transaction, &id, record, cause)?,
        _ => contract::record_outcome(step.transaction, &id, record, result)?,
    };
    entry.update(step.transaction, |progress| progress.is_finished = true)?;
    step.publish_status(entry).map(drop)
}

/// Reports whether the entry is a commit whose effect only waits for a permit for this process.
pub(super) fn awaits_permit(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    let progress = &entry.progress;
    if progress.is_held() || progress.started_by.is_some() || progress.is_finished || progress.is_cancel_requested {
        return Ok(false);
    }
    let record = entry.get_record(step.transaction)?;
    let commit = record.as_ref().and_then(ActionRecord::get_commit);
    Ok(commit.is_some_and(|commit| commit.process == Some(step.process) && commit.outcome.is_none()))
}

/// Starts the effect if the permit is granted and still valid. A late one is requested again.
pub(super) fn use_permit(step: &mut Step<'_, '_>, entry: &mut Entry, permit: Permit, is_valid: bool) -> Result<()> {
    if !awaits_permit(step, entry)? {
        return Ok(());
    }
    match permit {
        Permit::Granted if is_valid && step.can_execute(&entry.submission) => step.start_effect(entry),
        Permit::Granted => Ok(()),
        Permit::Denied(cause) => finish_effect(step, entry, Outcome::NotRun.into(), Some(cause)),
        // The authority already has an outcome, which this replica has not downloaded.
        Permit::None => finish_effect(step, entry, Outcome::NotRun.into(), None),
    }
}
