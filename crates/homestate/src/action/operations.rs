//! The operations on actions and budgets that need no network. Each is durable when it returns.

use std::sync::Arc;

use homestate_core::{
    DeviceId,
    contract::{
        self, Action, ActionId, ActionRecord, ActionState, ActionStatus, Cause, Commit, Decision, EffectResult,
        Executor, Fingerprint, LocalVerdict, OnUnavailable, Policy, Reason, Report, Submission,
    },
    escrow::{self, BudgetStatus, HolderId},
};
use tokio::sync::broadcast;

use super::{
    EffectHandler, StartedEffect,
    agent::Step,
    entry::{Entry, Progress},
    phase::{EffectPhase, Event, Phase},
    progress::{advance_actions, advance_entries, cancel_entry},
};
use crate::{Error, Result, Store};

const MAX_UNFINISHED_ACTIONS: usize = 10_000;
const MAX_UNFINISHED_BYTES: usize = 64 << 20;

/// What a submission would do.
enum Evaluation {
    /// The request id names an action with the same content.
    Known(Box<ActionStatus>),
    /// As `Known`. The gate waits, but a restore has removed the entry through which this store gets the permit.
    Untracked(Box<Submission>, Box<ActionStatus>),
    New(Box<Submission>, LocalVerdict),
}

impl Store {
    /// Returns what [`Self::submit_action`] would return now, without side effects.
    pub fn explain_action(&self, action: &Action) -> Result<ActionStatus> {
        self.actions.lock().run_query(self, |step, entries| {
            let (submission, verdict) = match evaluate_action(step, entries, action)? {
                Evaluation::Known(status) | Evaluation::Untracked(_, status) => return Ok(*status),
                Evaluation::New(submission, verdict) => (submission, verdict),
            };
            let build_status = |state| ActionStatus::for_submission(&submission, step.principal.device, state);
            Ok(match apply_availability(step, action, &submission, verdict) {
                LocalVerdict::Commit(class) => {
                    ActionStatus { consistency: Some(class), ..build_status(ActionState::Committed) }
                }
                LocalVerdict::Refuse(cause) => build_status(ActionState::Refused).with_cause(cause),
                LocalVerdict::Hold { cause, .. } => build_status(ActionState::Held).with_cause(cause),
            })
        })
    }

    /// Commits or refuses `action` on the local copy if its contract allows that, and otherwise holds
    /// it for the gate. Submitting the same action again returns its status.
    pub fn submit_action(&self, action: Action) -> Result<ActionStatus> {
        let action = &action;
        let status = self.actions.lock().run_step(self, |step, entries| {
            let (submission, verdict) = match evaluate_action(step, entries, action)? {
                Evaluation::Known(status) => return Ok(*status),
                Evaluation::Untracked(submission, status) => {
                    return track_submission(step, entries, *submission).map(|()| *status);
                }
                Evaluation::New(submission, verdict) => (*submission, verdict),
            };
            if let (LocalVerdict::Hold { cause, .. }, Some(spend)) = (&verdict, &submission.spend)
                && cause.reason == Reason::InsufficientShare
                && !step.is_connected
            {
                escrow::record_demand(step.transaction, step.process.holder, spend)?;
            }
            let record = match apply_availability(step, action, &submission, verdict) {
                LocalVerdict::Hold { cause, expiry_ms } => {
                    // Another instance of a restored store may have sent it.
                    let phase = if step.holder.is_restored { Phase::Sent(cause) } else { Phase::Unsent(cause) };
                    let entry = insert_entry(step, entries, submission, phase, expiry_ms)?;
                    return step.publish_status(entry);
                }
                // A refusal would tell the caller that no effect ran.
                LocalVerdict::Refuse(cause) if cause.reason == Reason::Unavailable && step.holder.is_restored => {
                    return Err(Error::from_invalid_input(format!(
                        "the store is a restore or a copy, so action {:?} may already be committed; synchronize, then \
                         submit it again",
                        action.request_id
                    )));
                }
                LocalVerdict::Refuse(cause) => {
                    contract::record_locally(step.transaction, step.principal, &submission, Decision::Refused(cause))?
                }
                LocalVerdict::Commit(class) => {
                    let context = step.get_local_context(&submission);
                    let record = contract::commit_locally(step.transaction, &context, &submission, class)?;
                    step.holder.add_commit(Fingerprint::new(&submission));
                    step.watches.add_action(step.transaction, &submission, &record, step.now)?;
                    if submission.executor == Executor::Device {
                        let phase = Phase::Decided {
                            record: record.clone(),
                            is_replicated: true,
                            effect: EffectPhase::Pending,
                        };
                        let entry = insert_entry(step, entries, submission, phase, 0)?;
                        step.start_effect(entry)?;
                    } else {
                        step.holder.record_guarded_change(step.transaction)?;
                    }
                    record
                }
            };
            let status = record.get_status(&ActionId::new(&action.request_id, step.principal.device));
            step.output.statuses.push(status.clone());
            Ok(status)
        })?;
        // Maintenance may sync the disk, so an effect does not wait for it.
        if action.executor != Executor::Device {
            self.run_maintenance_step();
        }
        Ok(status)
    }

    /// Returns the status of this device's action, or else of the household's only action with that id.
    pub fn get_action_status(&self, request_id: &str) -> Result<ActionStatus> {
        self.actions.lock().run_query(self, |step, entries| match find_entry(entries, request_id) {
            Some(index) => entries[index].get_status(step.transaction),
            None => {
                let id = ActionId::new(request_id, step.principal.device);
                let is_recorded = contract::get_record_or_hold(step.transaction, &id)?.is_some();
                if !is_recorded && step.holder.find_lost_commit(step.transaction, &id)?.is_some() {
                    return Ok(ActionStatus::for_lost_commit(&id, ""));
                }
                Ok(contract::get_action_status(step.transaction, request_id, id.device)?)
            }
        })
    }

    /// Returns this device's held actions and those that the household's log records, by request id.
    pub fn list_actions(&self) -> Result<Vec<ActionStatus>> {
        self.list_actions_page(None, usize::MAX)
    }

    /// Returns up to `limit` of the actions that follow `after` in the order of [`Self::list_actions`].
    pub fn list_actions_page(&self, after: Option<&ActionId>, limit: usize) -> Result<Vec<ActionStatus>> {
        self.actions.lock().run_query(self, |step, entries| {
            let device = step.principal.device;
            let unfinished = entries.iter().filter(|entry| Some(&entry.get_action_id(device)) > after);
            let mut statuses =
                unfinished.map(|entry| entry.get_status(step.transaction)).collect::<Result<Vec<_>>>()?;
            statuses.extend(contract::list_actions(step.transaction, after, limit)?);
            statuses.sort_by(|left, right| (&left.request_id, left.device).cmp(&(&right.request_id, right.device)));
            statuses.dedup_by(|left, right| (&left.request_id, left.device) == (&right.request_id, right.device));
            statuses.truncate(limit);
            Ok(statuses)
        })
    }

    /// Refuses a held action that was never sent. One that was sent stays held until the gate has
    /// cancelled it, unless the gate committed it first; its effect then does not start.
    pub fn cancel_action(&self, request_id: &str) -> Result<ActionStatus> {
        self.actions.lock().run_step(self, |step, entries| {
            let id = ActionId::new(request_id, step.principal.device);
            if find_entry(entries, request_id).is_none()
                && let Some(submission) = contract::get_held_submission(step.transaction, &id)?
            {
                track_submission(step, entries, submission)?;
            }
            if let Some(index) = find_entry(entries, request_id) {
                cancel_entry(step, entries, index)?;
            }
            Ok(())
        })?;
        self.get_action_status(request_id)
    }

    /// Records the outcome of a committed action, and applies the report's writes with it. The
    /// authority returns the difference to the budget when the report reaches it.
    pub fn report_outcome(&self, request_id: &str, report: Report) -> Result<ActionStatus> {
        self.actions.lock().run_step(self, |step, entries| {
            let (id, record) = resolve_decided_action(step, entries, request_id)?;
            let status =
                contract::report_outcome(step.transaction, step.principal, &id, record, report)?.get_status(&id);
            step.output.statuses.push(status.clone());
            Ok(status)
        })
    }

    /// Returns a receiver of each change to this device's actions: holds, decisions, outcomes and
    /// `contested`. A receiver that lags gets an error, and reads the statuses instead.
    pub fn subscribe_actions(&self) -> broadcast::Receiver<Arc<ActionStatus>> {
        self.actions.lock().subscribe()
    }

    /// Replaces the effect handler. Call it again when the answers of `can_handle` change.
    pub fn replace_effect_handler(&self, handler: Option<Arc<dyn EffectHandler>>) {
        self.actions.lock().handler = handler;
        self.actions.changes.send_replace(());
    }

    /// Returns the effects that have started since the last call. [`crate::Device`] runs them by itself.
    pub fn take_started_effects(&self) -> Vec<StartedEffect> {
        std::mem::take(&mut self.actions.lock().started_effects)
    }

    /// Records the result of a [`StartedEffect`]. After an error, a later step stores it.
    pub fn finish_effect(&self, request_id: &str, result: EffectResult) -> Result<()> {
        let mut agent = self.actions.lock();
        agent.results.push((request_id.to_owned(), result));
        agent.running.remove(request_id);
        let stored = agent.run_step(self, advance_entries);
        agent.outcome_revision = agent.revision;
        drop(agent);
        self.actions.changes.send_replace(());
        self.run_maintenance_step();
        stored
    }

    /// Reacts to what a peer has delivered: decisions, recalls and writes that contest an action.
    pub(crate) fn advance_actions(&self) {
        if let Err(error) = self.actions.lock().run_step(self, advance_actions) {
            tracing::warn!(%error, "actions are suspended");
        }
    }

    /// Returns when the rollback guard covers every write that was committed before the call. Call it
    /// between reading writes and sending them, so that no restore can undo a release that was sent.
    pub(crate) fn wait_for_guard(&self) {
        drop(self.actions.lock());
    }

    pub fn get_policy(&self) -> Result<Policy> {
        self.read(|transaction| Ok(contract::get_policy(transaction)?))
    }

    /// Returns the budget as this replica knows it.
    pub fn get_budget(&self, name: &str) -> Result<BudgetStatus> {
        self.actions.lock().run_query(self, |step, _| {
            let holder = get_spending_holder(step)?;
            Ok(escrow::get_budget_status(step.transaction, name, holder)?)
        })
    }

    pub fn list_budgets(&self) -> Result<Vec<BudgetStatus>> {
        self.actions.lock().run_query(self, |step, _| {
            let holder = get_spending_holder(step)?;
            Ok(escrow::list_budget_statuses(step.transaction, holder)?)
        })
    }

    /// Moves `amount` of this device's share to `recipient`, which can spend it after its next sync
    /// with any replica that has the transfer.
    pub fn transfer_share(&self, name: &str, recipient: DeviceId, amount: u64) -> Result<BudgetStatus> {
        self.actions.lock().run_step(self, |step, _| {
            let holder = get_spending_holder(step)?.ok_or_else(|| {
                Error::from_invalid_input(
                    "the store is a restore or a copy that has not synchronized, or the device was removed",
                )
            })?;
            escrow::transfer_share(step.transaction, holder, name, recipient, amount)?;
            step.output.needs_session = true;
            step.holder.record_guarded_change(step.transaction)
        })?;
        self.get_budget(name)
    }

    /// Returns the devices for which the hold after a cloud restore waits, or `None` if there is none.
    pub fn get_restore_hold(&self) -> Result<Option<Vec<DeviceId>>> {
        self.read(|transaction| Ok(homestate_core::restore::get_awaited_devices(transaction)?))
    }
}

fn get_spending_holder(step: &mut Step<'_, '_>) -> Result<Option<HolderId>> {
    Ok((!step.holder.is_restored && !step.is_removed()?).then_some(step.process.holder))
}

pub(super) fn find_entry(entries: &[Entry], request_id: &str) -> Option<usize> {
    entries.iter().rposition(|entry| entry.submission.request_id == request_id)
}

fn resolve_decided_action(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    request_id: &str,
) -> Result<(ActionId, ActionRecord)> {
    let Some(entry) = find_entry(entries, request_id).map(|index| &entries[index]) else {
        return Ok(contract::resolve_action(step.transaction, request_id, step.principal.device)?);
    };
    let record = entry.get_record(step.transaction)?;
    let record = record.ok_or_else(|| Error::from_invalid_input(format!("action {request_id:?} is still held")))?;
    Ok((entry.get_action_id(step.principal.device), record))
}

fn evaluate_action(step: &mut Step<'_, '_>, entries: &[Entry], action: &Action) -> Result<Evaluation> {
    let submission = action.prepare(step.transaction, step.principal.device)?;
    let id = ActionId::new(&action.request_id, step.principal.device);
    let record = contract::get_record_or_hold(step.transaction, &id)?;
    if let Some(record) = &record {
        id.check_content(&record.content_hash, &submission.content_hash)?;
    }
    if let Some(entry) = find_entry(entries, &action.request_id).map(|index| &entries[index]) {
        id.check_content(&entry.submission.content_hash, &submission.content_hash)?;
        return Ok(Evaluation::Known(entry.get_status(step.transaction)?.into()));
    }
    if let Some(record) = record {
        let status = record.get_status(&id).into();
        let is_waiting = record.is_held() || record.get_commit().is_some_and(Commit::is_unclaimed);
        return Ok(if is_waiting {
            Evaluation::Untracked(submission.into(), status)
        } else {
            Evaluation::Known(status)
        });
    }
    if let Some(lost) = step.holder.find_lost_commit(step.transaction, &id)? {
        id.check_content(&lost, &Fingerprint::new(&submission))?;
        return Ok(Evaluation::Known(ActionStatus::for_lost_commit(&id, &action.kind).into()));
    }
    let verdict = if step.is_removed()? {
        LocalVerdict::Refuse(contract::build_removal_cause())
    } else if step.holder.has_cancelled(&submission)
        || contract::has_lost_cancellation(step.transaction, id.device, &submission)?
    {
        LocalVerdict::Refuse(Cause::new(Reason::Cancelled, ""))
    } else {
        step.holder.drop_confirmed_commits(step.transaction)?;
        let context = step.get_local_context(&submission);
        contract::evaluate_locally(step.transaction, &context, &submission)?
    };
    Ok(Evaluation::New(submission.into(), verdict))
}

/// Turns a hold into a refusal if the action cannot be sent now and asked not to be held.
fn apply_availability(
    step: &Step<'_, '_>,
    action: &Action,
    submission: &Submission,
    verdict: LocalVerdict,
) -> LocalVerdict {
    let LocalVerdict::Hold { cause, expiry_ms } = verdict else { return verdict };
    let cause = if step.can_execute(submission) { cause } else { contract::build_no_handler_cause() };
    if action.on_unavailable == OnUnavailable::Hold || (step.is_connected && step.can_execute(submission)) {
        return LocalVerdict::Hold { cause, expiry_ms };
    }
    let detail = format!("the action cannot be sent to the gate now, and {}", cause.detail);
    LocalVerdict::Refuse(Cause::new(Reason::Unavailable, detail))
}

/// Adds the entry of an action that the gate has already received.
fn track_submission(step: &mut Step<'_, '_>, entries: &mut Vec<Entry>, submission: Submission) -> Result<()> {
    step.output.needs_session = true;
    let phase = Phase::Sent(Cause::new(Reason::NeedsGate, "the gate has received the action"));
    insert_entry(step, entries, submission, phase, i64::MAX).map(drop)
}

fn insert_entry<'a>(
    step: &mut Step<'_, '_>,
    entries: &'a mut Vec<Entry>,
    submission: Submission,
    phase: Phase,
    expiry_ms: i64,
) -> Result<&'a mut Entry> {
    let is_held = phase.is_held();
    let byte_count: usize = entries.iter().map(|entry| entry.encoded_bytes).sum();
    if is_held && (entries.len() >= MAX_UNFINISHED_ACTIONS || byte_count >= MAX_UNFINISHED_BYTES) {
        return Err(Error::from_invalid_input(format!(
            "this device has {} unfinished actions of {byte_count} bytes; the limits are {MAX_UNFINISHED_ACTIONS} \
             and {MAX_UNFINISHED_BYTES} bytes",
            entries.len()
        )));
    }
    let is_live = is_held && step.is_connected && step.can_execute(&submission);
    let progress = Progress {
        // The session sends a live action next, and so needs no write of its own.
        phase: if is_live { phase.apply(Event::Send) } else { phase },
        submitted_at: step.now,
        not_before_ms: step.holder.document.clock_reading.map(|reading| reading.cloud_ms),
        expiry_ms,
        senders: Some(is_live.then_some(step.process.nonce).into_iter().collect()),
    };
    let id = entries.last().map_or(0, |entry| entry.id + 1);
    entries.push(Entry {
        revision: step.revision,
        is_live,
        ..Entry::insert(step.transaction, id, submission, progress)?
    });
    Ok(entries.last_mut().expect("pushed above"))
}
