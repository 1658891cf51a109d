//! Moves each unfinished action forward from what the replica shows, with or without a connection.

use std::cell::Cell;

use homestate_core::{
    contract::{
        self, ActionId, ActionRecord, Cause, Decision, EffectResult, Executor, Fingerprint, Outcome, Permit, Readiness,
        Reason, Transition,
    },
    escrow,
    membership::synced_position,
    restore,
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::{
    contested::WritesByAction,
    coordinator::Step,
    entry::Entry,
    lost_submissions::recover_watches,
    operations::find_entry,
    phase::{EffectPhase, Event, Phase},
    retained_predecessors::{delete_entry, release_predecessors},
    session::PERMIT_LIFETIME_MS,
};
use crate::{
    BootTime, Result,
    store::{integrity::arrivals::answer_sync_requests, rewind::is_reuploading},
};

/// A permit that is valid at the start record stays so for at least this long, in which that record becomes durable.
const MIN_START_TIMEOUT_MS: u64 = 2000;
/// The audited position is saved once a check has read this many records, so that no later process reads them again.
const MAX_REAUDITED_RECORDS: usize = 32;

pub(super) fn advance_entries(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    store_effect_results(step, entries)?;
    let is_removed = entries.iter().any(|entry| entry.is_held()) && step.is_removed()?;
    advance_selected_entries(step, entries, is_removed, |_| true)
}

/// As [`advance_entries`], for only the actions whose effects have ended. An outcome changes no other entry.
pub(super) fn advance_finished_entries(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    let finished_ids = store_effect_results(step, entries)?;
    advance_selected_entries(step, entries, false, |entry| finished_ids.contains(&entry.id))
}

/// Returns the ids of the entries that had a result.
fn store_effect_results(step: &mut Step<'_, '_>, entries: &mut [Entry]) -> Result<FxHashSet<u64>> {
    let mut finished_ids = FxHashSet::default();
    for (request_id, result) in step.results {
        if let Some(entry) = find_entry(entries, request_id).map(|index| &mut entries[index]) {
            finish_effect(step, entry, result.clone(), None)?;
            step.transaction.end_local_transaction()?;
            finished_ids.insert(entry.id);
        }
    }
    step.output.has_stored_results = true;
    Ok(finished_ids)
}

/// The writes of each action are a transaction of their own, because those of all may exceed a batch.
fn advance_selected_entries(
    step: &mut Step<'_, '_>,
    entries: &mut Vec<Entry>,
    is_removed: bool,
    is_selected: impl Fn(&Entry) -> bool,
) -> Result<()> {
    let (mut ended_ids, mut has_ended_writes) = (Vec::new(), false);
    for entry in entries.iter_mut().filter(|entry| is_selected(entry)) {
        if advance_entry(step, entry, is_removed)? {
            delete_entry(step, entry)?;
            ended_ids.push(entry.id);
            has_ended_writes |= !entry.submission.writes.is_empty();
        }
        step.transaction.end_local_transaction()?;
    }
    let mut ended_ids = ended_ids.into_iter().peekable();
    if ended_ids.peek().is_some() {
        entries.retain(|entry| ended_ids.next_if_eq(&entry.id).is_none());
    }
    if has_ended_writes { release_predecessors(step, entries) } else { Ok(()) }
}

/// Also releases recalled shares, answers another store's repair and marks contested actions, which only sync can cause.
pub(super) fn advance_actions(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>) -> Result<()> {
    advance_entries(step, entries)?;
    super::lost_cancellations::apply_cancellations(step, entries)?;
    if step.holder.is_restored {
        step.watches.acknowledger.acknowledge_inherited_commits(step.transaction)?;
    }
    step.output.has_recall = !step.holder.is_restored && escrow::has_recalls(step.transaction, step.process.holder)?;
    // A connected store may download its replacement, and be offline before its next confirmation.
    step.output.needs_session |= !step.holder.is_restored && step.holder.record_store_sync(step.transaction)?;
    step.output.needs_session |= answer_sync_requests(step.transaction, Some(step.process.holder))?;
    step.output.needs_session |=
        !is_reuploading(step.transaction) && synced_position::answer_request(step.transaction, step.principal.device)?;
    step.transaction.end_local_transaction()?;
    step.watches.record_possible_loss(step.transaction, step.holder, step.now)?;
    // The recovered watches have positions of this log, so a rewind is applied first.
    mark_contested_actions(step, entries)?;
    if recover_watches(step, entries)? { mark_contested_actions(step, entries) } else { Ok(()) }
}

pub(super) fn mark_contested_actions(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<()> {
    let mut writes = WritesByAction::new();
    for (request_id, cause) in step.watches.take_contested(step.transaction, step.now, &mut writes)? {
        let id = ActionId::new(&request_id, step.principal.device);
        let record = match find_entry(entries, &request_id) {
            Some(index) => entries[index].get_record(step.transaction)?,
            None => contract::get_record(step.transaction, &id)?,
        };
        if let Some(record) = record.filter(|record| record.get_commit().is_some()) {
            let writes = writes.get(&request_id).cloned().unwrap_or_default();
            let record = contract::mark_contested(step.transaction, &id, record, cause, writes)?;
            step.transaction.end_local_transaction()?;
            step.output.statuses.push(record.get_status(&id));
        }
    }
    Ok(())
}

/// Returns whether the entry is no longer needed.
fn advance_entry(step: &mut Step<'_, '_>, entry: &mut Entry, is_removed: bool) -> Result<bool> {
    if enforce_send_deadline(step, entry)? {
        return Ok(true);
    }
    // Without a handler the action is not sent, so the gate cannot report a change of the policy.
    if matches!(entry.progress.phase, Phase::Unsent(_)) && !step.can_execute(&entry.submission) {
        entry.update_default_executor(step.transaction)?;
        step.output.needs_session |= step.can_execute(&entry.submission);
    }
    // The open session is about to send it, and the gate's answer says more than a lookup here.
    if let Phase::Unsent(cause) = &entry.progress.phase
        && step.is_connected
        && !is_removed
        && cause.reason != Reason::NoHandler
        && step.can_execute(&entry.submission)
    {
        return Ok(false);
    }
    let Some(mut record) = entry.get_record(step.transaction)? else {
        return advance_held_entry(step, entry, is_removed);
    };
    adopt_decision(step, entry, &record)?;
    // Another instance of this store used the request id for another action.
    if !contract::is_same_content(&record.content_hash, &entry.submission.content_hash) {
        return Ok(true);
    }
    if entry.progress.phase.is_cancelling() {
        record = record_late_cancellation(step, &entry.get_action_id(step.principal.device), record)?;
    }
    let is_replicated = replicate_decision(step, entry, &record)?;
    let Some(commit) = record.get_commit() else { return Ok(is_replicated) };
    // The entry stays as a second copy of the writes that a restore has lost, until the authority has applied them.
    let is_applied = is_replicated
        && !(commit.writes.is_some()
            && contract::has_reported_writes(step.transaction, &entry.get_action_id(step.principal.device))?);
    match commit.executor {
        Executor::None | Executor::Default => Ok(is_applied),
        Executor::Cloud if is_applied && commit.outcome.is_some() => step.publish_status(entry).map(|_| true),
        Executor::Cloud => Ok(false),
        Executor::Device => {
            end_abandoned_effect(step, entry, &record)?;
            Ok(is_applied && entry.progress.phase.get_effect() == Some(EffectPhase::Finished))
        }
    }
}

fn advance_held_entry(step: &mut Step<'_, '_>, entry: &mut Entry, is_removed: bool) -> Result<bool> {
    let id = entry.get_action_id(step.principal.device);
    let stored = contract::get_record_or_hold(step.transaction, &id)?;
    // The store was restored to a state before this commit, and the cloud lacks it too.
    if entry.is_held()
        && let Some(lost) = contract::get_lost_commit(step.transaction, &id)?
        && [Fingerprint::new(&entry.submission), Fingerprint::for_gate_commit(&entry.submission)].contains(&lost)
    {
        if entry.progress.phase.is_cancelling() {
            super::lost_cancellations::save_cancellation(step, &id.request_id)?;
        }
        step.output.needs_session |=
            contract::GuardedSpends::record_resubmission(step.transaction, id.device, &entry.submission)?;
        let status = super::lost_cancellations::read_lost_status(step, &id, &entry.submission.kind)?;
        step.output.statuses.push(status);
        return Ok(true);
    }
    let cause = match (&entry.progress.phase, stored.map(|record| record.decision)) {
        (Phase::Unsent(_), None) if is_removed => {
            return refuse_unsent_entry(step, entry, contract::build_removal_cause());
        }
        _ if is_removed => Cause::new(Reason::Cancelling, "the device was removed after it sent the action"),
        (Phase::Cancelling(_), Some(Decision::Held(hold))) if hold.is_cancel_requested => hold.get_visible_cause(),
        (Phase::Cancelling(_), _) | (Phase::Decided { .. }, _) => return Ok(false),
        // A copy of this store may have sent it.
        (_, Some(Decision::Held(hold))) => {
            entry.record_gate_hold(step.transaction)?;
            if hold.cause == contract::build_missing_payload_cause() {
                entry.expect_approval(step.transaction)?;
            }
            hold.get_visible_cause()
        }
        _ if entry.is_inherited_by(step.process.holder) => Cause::new(
            Reason::StoreRestored,
            "the action was unsent when this store was copied, so only the original store sends it; \
             if that is gone, cancel the action and submit it with a new request id",
        ),
        (Phase::Unsent(cause) | Phase::Sent(cause), _)
            if cause.reason == Reason::NoHandler && step.can_execute(&entry.submission) =>
        {
            Cause::new(Reason::NeedsGate, "the action was held, so only the gate decides it")
        }
        (Phase::Unsent(_), _) if step.is_connected && !step.can_send(&entry.submission) => {
            contract::build_no_handler_cause()
        }
        _ => return Ok(false),
    };
    set_hold_cause(step, entry, cause).map(|()| false)
}

/// Reports whether the device may refuse the action of `entry`, provided that no request for `entry` has left.
fn can_refuse_locally(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    step.holder.drop_confirmed_commits(step.transaction)?;
    // A store that a hold still awaits may have lost an earlier submission, whose commit the restore lost too.
    let may_have_sent = restore::get_awaited_devices(step.transaction)?.is_some()
        && restore::find_due_report(step.transaction, step.principal.device, step.process.holder)?.is_some();
    Ok(!may_have_sent
        && !step.holder.is_guard_full()
        && contract::get_record_or_hold(step.transaction, &entry.get_action_id(step.principal.device))?.is_none())
}

/// Refuses an action that has not left by its [`Entry::send_deadline`], and returns whether it has done so.
/// It cancels one that only the gate can refuse.
fn enforce_send_deadline(step: &mut Step<'_, '_>, entry: &mut Entry) -> Result<bool> {
    let is_due = entry.get_send_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= step.now.boot_time.uptime_ms);
    let Some(deadline) = entry.send_deadline.as_ref().filter(|_| is_due) else { return Ok(false) };
    step.output.needs_session = true;
    // A copy of this store has sent the action.
    if contract::get_record_or_hold(step.transaction, &entry.get_action_id(step.principal.device))?.is_some() {
        deadline.release_submission();
    }
    if !deadline.withdraw_submission() {
        return Ok(false);
    }
    if !can_refuse_locally(step, entry)? || step.holder.check_refusal_capacity().is_err() {
        entry.apply(step.transaction, Event::Cancel)?;
        return step.publish_status(entry).map(|_| false);
    }
    refuse_unsent_entry(
        step,
        entry,
        Cause::new(Reason::Unavailable, "the action could not be sent to the gate in time"),
    )
}

/// Refuses an action that was never sent. Any other waits for the gate, as does one that the guard has no room for.
pub(super) fn cancel_entry(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>, index: usize) -> Result<()> {
    step.output.needs_session = true;
    if refuse_if_unsent(step, entries, index, Cause::new(Reason::Cancelled, ""))? {
        return Ok(());
    }
    let entry = &mut entries[index];
    entry.apply(step.transaction, Event::Cancel)?;
    if advance_entry(step, entry, false)? {
        delete_entry(step, &entries.remove(index))?;
        return release_predecessors(step, entries);
    }
    step.publish_status(entry).map(drop)
}

/// Refuses and removes the entry at `index` with its group, unless only the gate can. Returns whether it has.
pub(super) fn refuse_if_unsent(
    step: &mut Step<'_, '_>,
    entries: &mut Vec<Entry>,
    index: usize,
    cause: Cause,
) -> Result<bool> {
    let entry = &entries[index];
    if !(can_refuse_locally(step, entry)? && matches!(entry.progress.phase, Phase::Unsent(_))) {
        return Ok(false);
    }
    step.output.needs_session = true;
    refuse_unsent_entry(step, entry, cause)?;
    let refused = entries.remove(index);
    delete_entry(step, &refused)?;
    refuse_unsent_members(step, entries, &refused)?;
    release_predecessors(step, entries).map(|()| true)
}

/// Refuses the unsent actions of the group of `refused`. The gate refuses any other.
fn refuse_unsent_members(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>, refused: &Entry) -> Result<()> {
    let Some(group_id) = refused.get_held_group_id() else { return Ok(()) };
    for entry in std::mem::take(entries) {
        if entry.get_held_group_id() == Some(group_id)
            && matches!(entry.progress.phase, Phase::Unsent(_))
            && can_refuse_locally(step, &entry)?
        {
            refuse_unsent_entry(step, &entry, contract::build_group_failure(&refused.submission.request_id))?;
            delete_entry(step, &entry)?;
        } else {
            entries.push(entry);
        }
    }
    Ok(())
}

/// Notes a cancellation in the record of a commit, from which every replica and interface reports it.
pub(super) fn record_late_cancellation(
    step: &mut Step<'_, '_>,
    id: &ActionId,
    record: ActionRecord,
) -> Result<ActionRecord> {
    if record.get_commit().is_none_or(|commit| commit.is_cancel_requested || commit.outcome == Some(Outcome::NotRun)) {
        return Ok(record);
    }
    let record = contract::apply_transition(step.transaction, id, record, Transition::Cancel)?;
    step.output.statuses.push(record.get_status(id));
    Ok(record)
}

pub(super) fn set_hold_cause(step: &mut Step<'_, '_>, entry: &mut Entry, cause: Cause) -> Result<()> {
    if matches!(&entry.progress.phase, Phase::Unsent(known) | Phase::Sent(known) | Phase::Cancelling(known) if *known != cause)
    {
        entry.apply(step.transaction, Event::Wait(cause))?;
        step.publish_status(entry)?;
    }
    Ok(())
}

fn refuse_unsent_entry(step: &mut Step<'_, '_>, entry: &Entry, cause: Cause) -> Result<bool> {
    let reason = cause.reason;
    let times_ms = [entry.progress.submitted_at.wall_ms, step.now.wall_ms];
    contract::record_locally(step.transaction, step.principal, &entry.submission, Decision::Refused(cause), times_ms)?;
    step.holder.drop_confirmed_commits(step.transaction)?;
    // A backup may still hold the entry, and would send it.
    match reason {
        Reason::Unavailable => step.holder.add_refusal(&entry.submission, reason),
        // The guard has the cancellation that refuses its group again.
        Reason::GroupFailed => {}
        _ => step.holder.add_commit(Fingerprint::for_cancellation(&entry.submission)),
    }
    step.holder.record_revertible_change(step.transaction)?;
    step.publish_status(entry).map(|_| true)
}

/// Ends the hold of an entry with the decision that a reply or the log has delivered.
pub(super) fn adopt_decision(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<()> {
    if entry.is_held() {
        entry.apply(step.transaction, Event::Decide(record.clone()))?;
        if record.get_commit().is_some()
            && contract::is_same_content(&record.content_hash, &entry.submission.content_hash)
        {
            step.holder.record_gate_commit(step.transaction, &entry.submission)?;
        }
        step.watches.add_action(step.transaction, &entry.submission, record, step.now)?;
        step.publish_status(entry)?;
    }
    Ok(())
}

/// Returns whether the replica shows the decision and its writes. If a cloud restore lost them
/// before they were downloaded, the entry's copy is the only one, and is written to the log.
fn replicate_decision(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<bool> {
    let id = entry.get_action_id(step.principal.device);
    // Damage and a cloud restore together can lose a record that the replica had.
    if entry.progress.phase.is_replicated() && contract::get_record(step.transaction, &id)?.is_some() {
        return Ok(true);
    }
    // The gate may answer with a record that another instance of this store wrote.
    if record.decided_at_ms.is_none() {
        return Ok(contract::get_record(step.transaction, &id)?.is_some());
    }
    let is_due = step.transaction.get_knowledge()?.cursor.position > record.position
        || restore::find_due_report(step.transaction, id.device, step.process.holder)?.is_some()
        // A restore that does not await this store may have lost the decision too.
        || record.precedes_restore(step.transaction)?;
    if is_due {
        let origin = (step.principal.member.as_str(), entry.progress.submitted_at.wall_ms);
        step.output.needs_session |=
            contract::restore_decision(step.transaction, &id, &entry.submission, record, origin)?;
        entry.apply(step.transaction, Event::Replicate)?;
    }
    Ok(is_due)
}

/// Ends an effect that this process is not running and will never get a permit for.
fn end_abandoned_effect(step: &mut Step<'_, '_>, entry: &mut Entry, record: &ActionRecord) -> Result<()> {
    let (Some(commit), Some(effect)) = (record.get_commit(), entry.progress.phase.get_effect()) else { return Ok(()) };
    let (outcome, cause) = match (effect, commit.process) {
        // Damage has lost the write of the outcome.
        (EffectPhase::Finished, Some(process)) if commit.outcome.is_none() && process.holder == step.process.holder => {
            (Outcome::Unknown, None)
        }
        (EffectPhase::Finished, _) => return Ok(()),
        (EffectPhase::Started { nonce }, _) if nonce == step.process.nonce => return Ok(()),
        (EffectPhase::Started { .. }, _) => (Outcome::Unknown, None),
        // No permit was issued, so the gate records the outcome.
        (_, None) if commit.outcome.is_none() => return Ok(()),
        (_, None) => {
            return entry.apply(step.transaction, Event::Finish).and_then(|()| step.publish_status(entry).map(drop));
        }
        (_, Some(process)) if process == step.process => match commit.outcome {
            None if effect == EffectPhase::Cancelling => (Outcome::NotRun, Some(Cause::new(Reason::Cancelled, ""))),
            None => return Ok(()),
            Some(_) => (Outcome::NotRun, None),
        },
        (_, Some(process)) => match &entry.progress.senders {
            None => (Outcome::Unknown, None),
            // An earlier process asked for this entry, and ended before it wrote a start record.
            Some(senders) if senders.contains(&process.nonce) => (Outcome::NotRun, None),
            // A restore has removed the entry for which it asked, and the action was submitted again.
            Some(_) if process.holder == step.process.holder => (Outcome::Unknown, None),
            // A copy of this store has the permit.
            Some(_) => return entry.apply(step.transaction, Event::Finish),
        },
    };
    finish_effect(step, entry, outcome.into(), cause)
}

/// Ends the pending effects that a sync has delivered and for which a restore has removed the entry.
/// The guard does not show a restore that preceded no effect start, so every sync checks.
pub(super) fn abandon_forgotten_effects(step: &mut Step<'_, '_>, entries: &[Entry]) -> Result<bool> {
    let cursor_position = step.transaction.get_knowledge()?.cursor.position;
    let audited_position = step.holder.document.audited_position.replace(cursor_position);
    let Some(position) = audited_position.or(step.holder.is_restored.then_some(0)) else { return Ok(false) };
    let record_count = Cell::new(0);
    let tracked_ids = std::cell::LazyCell::new(|| {
        entries.iter().map(|entry| entry.submission.request_id.as_str()).collect::<FxHashSet<_>>()
    });
    let is_tracked = |request_id: &str| {
        record_count.set(record_count.get() + 1);
        tracked_ids.contains(request_id)
    };
    let submitter = (step.principal.device, step.process);
    let now_ms = step.holder.get_latest_cloud_ms(step.now.boot_time).unwrap_or(step.now.wall_ms);
    let expired_before_ms = now_ms.saturating_sub_unsigned(PERMIT_LIFETIME_MS);
    let (has_abandoned, has_deferred) =
        contract::abandon_forgotten_effects(step.transaction, submitter, position, expired_before_ms, is_tracked)?;
    if has_deferred {
        step.holder.document.audited_position = Some(position);
    } else if record_count.get() > MAX_REAUDITED_RECORDS {
        step.holder.save(step.transaction)?;
    }
    Ok(has_abandoned)
}

fn finish_effect(step: &mut Step<'_, '_>, entry: &mut Entry, result: EffectResult, cause: Option<Cause>) -> Result<()> {
    let Some(record) = entry.get_record(step.transaction)? else { return Ok(()) };
    let id = entry.get_action_id(step.principal.device);
    let record = match result.outcome {
        Outcome::NotRun => contract::record_not_run(step.transaction, &id, record, cause)?,
        _ => contract::record_outcome(step.transaction, &id, record, result)?,
    };
    super::early_writes::apply_success_writes(step.transaction, &id, &record, Some(&entry.submission))?;
    entry.apply(step.transaction, Event::Finish)?;
    step.publish_status(entry).map(drop)
}

/// Reports whether the entry is a commit whose effect only waits for a permit for this process.
pub(super) fn awaits_permit(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    Ok(is_effect_startable(step, entry)? && !step.is_effect_accepted(&entry.submission.request_id))
}

/// Reports whether this process may start the effect of the entry, given a permit.
pub(super) fn is_effect_startable(step: &mut Step<'_, '_>, entry: &Entry) -> Result<bool> {
    if entry.submission.executor != Executor::Device || entry.progress.phase.get_effect() != Some(EffectPhase::Pending)
    {
        return Ok(false);
    }
    let record = entry.get_record(step.transaction)?;
    let commit = record.as_ref().and_then(ActionRecord::get_commit);
    if !commit.is_some_and(|commit| commit.is_pending() && commit.process.is_none_or(|process| process == step.process))
    {
        return Ok(false);
    }
    let Some(group) = entry.submission.get_group() else { return Ok(true) };
    let id = entry.get_action_id(step.principal.device);
    Ok(match contract::check_earlier_effects(step.transaction, &id, group)? {
        Readiness::Ready => true,
        Readiness::Waiting => false,
        // The gate answers with `not_run`. It cannot end the effect by itself if a restore has lost the group's relations.
        Readiness::Failed(_) => commit.is_some_and(|commit| commit.process.is_none()),
    })
}

/// Starts the effect if the permit is granted and still valid, and the handler has capacity. Otherwise it is requested again.
pub(super) fn use_permit(
    step: &mut Step<'_, '_>,
    entry: &mut Entry,
    permit: Permit,
    requested_at: BootTime,
) -> Result<()> {
    if !awaits_permit(step, entry)? {
        return Ok(());
    }
    let submission = &entry.submission;
    let can_start = step.can_execute(submission) && step.get_capacity()(&submission.request_id, &submission.kind);
    let now = step.now.boot_time;
    let remaining_ms = now.get_elapsed_ms(requested_at).map_or(0, |age_ms| PERMIT_LIFETIME_MS.saturating_sub(age_ms));
    match permit {
        Permit::Granted if remaining_ms > 0 && can_start => {
            let expiry = BootTime { uptime_ms: now.uptime_ms + remaining_ms.max(MIN_START_TIMEOUT_MS), ..now };
            step.queue_effect(entry, Some(expiry))
        }
        Permit::Granted | Permit::Postponed => Ok(()),
        Permit::Denied(cause) => finish_effect(step, entry, Outcome::NotRun.into(), Some(*cause)),
        // The authority already has an outcome, which this replica has not downloaded.
        Permit::None => finish_effect(step, entry, Outcome::NotRun.into(), None),
    }
}
