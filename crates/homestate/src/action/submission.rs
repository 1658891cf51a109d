//! Submitting an action: the duplicate lookup, the decision on the local copy, and the entry of one that must wait.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use homestate_core::{
    Cursor,
    contract::{
        self, Action, ActionId, ActionRecord, ActionState, ActionStatus, Cause, Commit, Decision, Executor,
        Fingerprint, GuardedSpends, LocalDecision, MAX_PREDECESSORS, OnUnavailable, Predecessors, Reason, Submission,
        UnreadWrite, WATCH_DURATION_MS,
    },
    escrow,
    item::PreparedWrite,
    scope::RequestTag,
    view::ItemView,
};

use super::{
    coordinator::Step,
    entry::{Entry, Progress, build_key_mask},
    kept_payloads::keep_payload,
    lost_cancellations::{has_requested_cancellation, read_lost_status},
    lost_submissions::log_submission,
    operations::find_entry,
    phase::{EffectPhase, Event, Phase},
    progress::{awaits_permit, mark_contested_actions},
};
use crate::{
    Caller, Error, Result, Store,
    store::{
        caller::authorship::{is_own_action, supersede_action_deletes},
        quota::{check_quota, check_record_quota},
    },
};

const MAX_UNFINISHED_ACTIONS: usize = 10_000;
const MAX_UNFINISHED_BYTES: usize = 64 << 20;
/// A saved action with [`OnUnavailable::Refuse`] is refused unless its request leaves within this time.
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// What a submission would do.
enum Evaluation {
    /// The request id names an action with the same content.
    Known(Box<ActionStatus>),
    /// As `Known`, and it has a record but no entry.
    Recorded(Box<Submission>, Box<ActionRecord>),
    /// As `Known`. The gate waits, but a restore has removed the entry through which this store gets the permit.
    Untracked(Box<Submission>, Box<ActionStatus>),
    /// As `Known`. A restore has lost the record of its commit.
    LostCommit(Box<Submission>),
    /// Only the guard shows that the device has refused the action.
    LostRefusal(Box<Submission>, Cause),
    /// With the write that its caller's options refuse.
    New(Box<Submission>, LocalDecision, Option<UnreadWrite>),
}

#[derive(Clone)]
pub(super) struct PreparedWrites {
    writes: Vec<PreparedWrite>,
    writes_on_success: Vec<PreparedWrite>,
    /// Identifies the log to which the read positions of `writes` belong.
    cursor: Cursor,
    /// The download may deliver their writes and end their entries.
    predecessors: Predecessors,
    unread: Option<UnreadWrite>,
}

impl Store {
    /// Returns what [`Self::submit_action`] would return now if the handler has capacity, without side effects.
    pub fn explain_action(&self, action: &Action) -> Result<ActionStatus> {
        self.decode_status(self.preview_action(&self.encode_action(action.clone())?, true))
    }

    /// As [`Self::explain_action`]. Without `checks_refusal` it returns a refusal that the store has no room for.
    pub(super) fn preview_action(&self, action: &Action, checks_refusal: bool) -> Result<ActionStatus> {
        self.actions.lock().run_query(self, |step, entries| {
            let (submission, decision) = match evaluate_action(step, entries, action)? {
                Evaluation::Known(status) | Evaluation::Untracked(_, status) => return Ok(*status),
                Evaluation::LostCommit(_) => {
                    return read_lost_status(
                        step,
                        &ActionId::new(&action.request_id, step.principal.device),
                        &action.kind,
                    );
                }
                Evaluation::Recorded(_, record) => {
                    return Ok(record.get_status(&ActionId::new(&action.request_id, step.principal.device)));
                }
                Evaluation::LostRefusal(submission, cause) => {
                    let status = ActionStatus::for_submission(&submission, step.principal.device, ActionState::Refused);
                    return Ok(status.with_cause(cause));
                }
                Evaluation::New(submission, decision, _) => (submission, decision),
            };
            let device = step.principal.device;
            let build_status = |state| ActionStatus::for_submission(&submission, device, state);
            Ok(match apply_availability(step, action, &submission, decision, find_restore_delay(step)) {
                LocalDecision::Commit(class) => {
                    check_record_quota(step.transaction)?;
                    check_quota(step.transaction, &Vec::from_iter(submission.iter_writes().cloned()))?;
                    ActionStatus { consistency: Some(class), ..build_status(ActionState::Committed) }
                }
                LocalDecision::Refuse(cause) => {
                    if checks_refusal {
                        check_refusal(step, action, &cause)?;
                    }
                    build_status(ActionState::Refused).with_cause(cause)
                }
                LocalDecision::Hold { cause, .. } => build_status(ActionState::Held).with_cause(cause),
            })
        })
    }

    /// Commits or refuses `action` on the local copy if its contract allows that, and otherwise holds
    /// it for the gate. Submitting the same action again returns its status.
    pub fn submit_action(&self, action: Action) -> Result<ActionStatus> {
        self.submit_action_as(None, action)
    }

    /// As [`Self::submit_action`]. A write of a key that the action does not declare supersedes what `caller` last
    /// read, or what this handle did if it is `None`.
    pub fn submit_action_as(&self, caller: Option<Arc<Caller>>, action: Action) -> Result<ActionStatus> {
        let status = self.save_action(caller, &self.encode_action(action)?, None, false, SEND_TIMEOUT);
        self.decode_status(status.map(|status| status.expect("it does not wait")))
    }

    /// Fixes what the writes of `action` supersede, ahead of a download that `caller` does not see.
    pub(super) fn prepare_action_writes(&self, caller: Option<Arc<Caller>>, action: &Action) -> Result<PreparedWrites> {
        self.actions.lock().run_query(self, |step, entries| {
            caller.into_iter().for_each(|caller| step.transaction.set_caller(caller));
            let options = step.transaction.get_basis_options();
            let (submission, unread) = action.prepare_with(step.transaction, step.principal.device, &options)?;
            step.transaction.record_action_bases(action)?;
            let (predecessors, _) = find_action_predecessors(step, entries, &submission)?;
            let Submission { writes, cursor, extension, .. } = submission;
            Ok(PreparedWrites { writes, writes_on_success: extension.writes_on_success, cursor, predecessors, unread })
        })
    }

    /// With `may_wait` it saves nothing and returns `None` in place of a refusal for [`find_send_delay`].
    pub(super) fn save_action(
        &self,
        caller: Option<Arc<Caller>>,
        action: &Action,
        prepared: Option<PreparedWrites>,
        may_wait: bool,
        send_timeout: Duration,
    ) -> Result<Option<ActionStatus>> {
        let mut coordinator = self.actions.lock();
        if may_wait && coordinator.run_query(self, |step, entries| lacks_capacity(step, entries, action))? {
            return Ok(None);
        }
        let status = coordinator.run_step(self, |step, entries| {
            caller.into_iter().for_each(|caller| step.transaction.set_caller(caller));
            self.submit_in_step(step, entries, action, prepared, send_timeout)
        })?;
        drop(coordinator);
        // Maintenance may sync the disk, so an effect does not wait for it.
        if action.executor != Executor::Device {
            self.run_maintenance_step();
        }
        Ok(Some(status))
    }

    pub(super) fn submit_in_step(
        &self,
        step: &mut Step<'_, '_>,
        entries: &mut Vec<Entry>,
        action: &Action,
        prepared: Option<PreparedWrites>,
        send_timeout: Duration,
    ) -> Result<ActionStatus> {
        step.holder.related_guards.lock_index(self)?;
        crate::scopes::request_ids::record_request_id(step.transaction, &action.request_id)?;
        let evaluation = evaluate_action(step, entries, action)?;
        step.transaction.record_action_writes(action)?;
        let (mut submission, decision) = match evaluation {
            Evaluation::Known(status) => return Ok(*status),
            Evaluation::LostCommit(submission) => {
                let id = ActionId::new(&action.request_id, step.principal.device);
                step.output.needs_session |=
                    GuardedSpends::record_resubmission(step.transaction, id.device, &submission)?;
                return read_lost_status(step, &id, &action.kind);
            }
            Evaluation::Recorded(submission, record) => {
                return resubmit_action(step, entries, &submission, *record);
            }
            Evaluation::Untracked(submission, status) => {
                let entry = track_submission(step, entries, *submission)?;
                return entry.record_submitter(step.transaction).map(|()| *status);
            }
            Evaluation::LostRefusal(submission, cause) => {
                let decision = Decision::Refused(cause);
                let record = contract::record_locally(
                    step.transaction,
                    step.principal,
                    &submission,
                    decision,
                    [step.now.wall_ms; 2],
                )?;
                return Ok(publish_record(step, action, &record));
            }
            Evaluation::New(submission, decision, unread) => {
                let unread = prepared.as_ref().map_or(unread, |prepared| prepared.unread.clone());
                unread.map_or(Ok(()), |unread| unread.refuse(step.transaction, step.principal))?;
                (*submission, decision)
            }
        };
        if !matches!(decision, LocalDecision::Refuse(_)) && step.lacks_executor(action)? {
            return Err(Error::from_invalid_input(format!(
                "action {:?} has an effect handler, but neither it nor the policy of kind {:?} names an executor; \
                     add \"executor\": \"device\" to run the handler, or \"executor\": \"none\" to run nothing",
                action.request_id, action.kind
            )));
        }
        if let Some(PreparedWrites { mut writes, mut writes_on_success, cursor, predecessors, .. }) = prepared {
            predecessors.supersede_versions(step.transaction, step.principal.device, &mut writes)?;
            predecessors.supersede_versions(step.transaction, step.principal.device, &mut writes_on_success)?;
            contract::limit_read_positions(step.transaction, cursor, writes.iter_mut().chain(&mut writes_on_success))?;
            (submission.writes, submission.extension.writes_on_success) = (writes, writes_on_success);
        }
        supersede_action_deletes(step.transaction, action, &mut submission.writes)?;
        if let (LocalDecision::Hold { cause, .. }, Some(spend)) = (&decision, &submission.spend)
            && cause.reason == Reason::InsufficientShare
            && !step.is_connected
        {
            escrow::record_demand(step.transaction, step.process.holder, spend)?;
        }
        let delay = match action.on_unavailable {
            OnUnavailable::Hold => None,
            OnUnavailable::Refuse => find_send_delay(step, entries, &submission)?,
        };
        let record = match apply_availability(step, action, &submission, decision, delay) {
            LocalDecision::Hold { cause, expiry_ms } => {
                let delay_ms = action.not_before.map_or(0, |time| time.0.saturating_sub(step.now.wall_ms).max(0));
                let expiry_ms = expiry_ms.saturating_add(delay_ms);
                // Another instance of a restored store may have sent it.
                let phase = if step.holder.is_restored { Phase::Sent(cause) } else { Phase::Unsent(cause) };
                let (predecessors, follows_backlog) = find_action_predecessors(step, entries, &submission)?;
                let id = ActionId::new(&action.request_id, step.principal.device);
                if !submission.writes.is_empty() {
                    step.watches.acknowledger.mark_submission(step.transaction, &id)?;
                }
                predecessors.store(step.transaction, &id)?;
                RequestTag::record(step.transaction, &id)?;
                log_submission(step, &submission, expiry_ms)?;
                let may_precede_backlog = !follows_backlog || action.on_unavailable == OnUnavailable::Refuse;
                let has_default_executor = action.executor == Executor::Default;
                let entry = insert_entry(
                    step,
                    entries,
                    submission,
                    has_default_executor,
                    phase,
                    expiry_ms,
                    may_precede_backlog,
                )?;
                entry.record_submitter(step.transaction)?;
                let status = step.publish_status(entry)?;
                if action.on_unavailable == OnUnavailable::Refuse {
                    self.actions.send_deadlines.add_deadline(step, entries, send_timeout)?;
                }
                return Ok(status);
            }
            LocalDecision::Refuse(cause) => {
                check_refusal(step, action, &cause)?;
                if !step.is_removed()? {
                    step.holder.add_refusal(&submission, cause.reason);
                    step.holder.record_revertible_change(step.transaction)?;
                }
                keep_payload(step, &submission)?;
                contract::record_locally(
                    step.transaction,
                    step.principal,
                    &submission,
                    Decision::Refused(cause),
                    [step.now.wall_ms; 2],
                )?
            }
            LocalDecision::Commit(class) => {
                check_record_quota(step.transaction)?;
                check_quota(step.transaction, &Vec::from_iter(submission.iter_writes().cloned()))?;
                if !submission.extension.writes_on_success.is_empty() {
                    let (predecessors, _) = find_action_predecessors(step, entries, &submission)?;
                    predecessors.store(step.transaction, &ActionId::new(&action.request_id, step.principal.device))?;
                }
                let context = step.get_local_context(&submission);
                let record =
                    contract::commit_locally(step.transaction, &context, &submission, class, step.now.wall_ms)?;
                super::declare_overwrites(step.transaction, submission.writes.iter().map(|write| write.key.as_str()))?;
                let id = ActionId::new(&action.request_id, step.principal.device);
                RequestTag::record(step.transaction, &id)?;
                step.holder.add_request_tag(step.transaction, &id)?;
                step.holder.add_commit(Fingerprint::new(&submission));
                step.holder.spends.add_spend(Fingerprint::new(&submission), &record)?;
                step.watches.add_action(step.transaction, &submission, &record, step.now)?;
                log_submission(step, &submission, 0)?;
                if submission.executor == Executor::Device {
                    let phase =
                        Phase::Decided { record: record.clone(), is_replicated: true, effect: EffectPhase::Pending };
                    let entry = insert_entry(step, entries, submission, false, phase, 0, false)?;
                    step.queue_effect(entry, None)?;
                } else {
                    keep_payload(step, &submission)?;
                    step.holder.record_guarded_change(step.transaction)?;
                }
                record
            }
        };
        Ok(publish_record(step, action, &record))
    }
}

/// Returns the status of an action that has `record`. The reads of `submission` replace a lost watch.
fn resubmit_action(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    submission: &Submission,
    mut record: ActionRecord,
) -> Result<ActionStatus> {
    let id = ActionId::new(&submission.request_id, step.principal.device);
    let now_ms = step.holder.get_latest_cloud_ms(step.now.boot_time).unwrap_or(step.now.wall_ms);
    let is_expired = record.decided_at_ms.is_some_and(|time_ms| now_ms.saturating_sub(time_ms) > WATCH_DURATION_MS);
    if !is_expired && step.watches.recover_watch(step.transaction, submission, &record, step.now)? {
        mark_contested_actions(step, entries)?;
        record = contract::get_record(step.transaction, &id)?.unwrap_or(record);
    }
    Ok(record.get_status(&id))
}

/// Fails if the device must not refuse `action` for `cause`, or if the store or its guard has no room for that.
fn check_refusal(step: &mut Step<'_, '_>, action: &Action, cause: &Cause) -> Result<()> {
    // A refusal would tell the caller that no effect ran.
    if cause.reason == Reason::Unavailable && step.holder.is_restored {
        return Err(Error::from_invalid_input(format!(
            "the store is a restore or a copy, so action {:?} may already be committed; synchronize, then submit it \
             again",
            action.request_id
        )));
    }
    check_record_quota(step.transaction)?;
    // No replica commits an action of a removed device, and no sync makes room in its guard.
    if step.is_removed()? {
        return Ok(());
    }
    step.holder.drop_confirmed_commits(step.transaction)?;
    step.holder.check_refusal_capacity()
}

/// Reports whether `action` would be refused now, because the link or the handler has no capacity for it.
fn lacks_capacity(step: &mut Step<'_, '_>, entries: &[Entry], action: &Action) -> Result<bool> {
    Ok(match evaluate_action(step, entries, action)? {
        Evaluation::New(submission, LocalDecision::Hold { .. }, _) => {
            step.can_execute(&submission) && find_send_delay(step, entries, &submission)?.is_some()
        }
        _ => false,
    })
}

fn publish_record(step: &mut Step<'_, '_>, action: &Action, record: &ActionRecord) -> ActionStatus {
    let status = record.get_status(&ActionId::new(&action.request_id, step.principal.device));
    step.output.statuses.push(status.clone());
    status
}

fn evaluate_action(step: &mut Step<'_, '_>, entries: &[Entry], action: &Action) -> Result<Evaluation> {
    let options = step.transaction.get_basis_options();
    let (submission, unread) = action.prepare_with(step.transaction, step.principal.device, &options)?;
    let id = ActionId::new(&action.request_id, step.principal.device);
    homestate_core::scope::Scopes::check_unique_id(step.transaction, id.device, &submission, |form| {
        find_entry(entries, form).is_some()
    })?;
    let record = contract::get_record_or_hold(step.transaction, &id)?;
    if let Some(record) = &record {
        id.check_record(record, &submission.content_hash)?;
    }
    if let Some(entry) = find_entry(entries, &action.request_id).map(|index| &entries[index]) {
        let known_hash = entry.submission.content_hash;
        let version_1_hash = action.find_version_1_hash(|| Ok(Some(known_hash)))?;
        id.check_content(&known_hash, &version_1_hash.unwrap_or(submission.content_hash))?;
        return Ok(Evaluation::Known(entry.get_status(step.transaction)?.into()));
    }
    if let Some(record) = record {
        let is_waiting = record.is_held() || record.get_commit().is_some_and(Commit::is_unclaimed);
        return Ok(if is_waiting {
            Evaluation::Untracked(submission.into(), record.get_status(&id).into())
        } else {
            Evaluation::Recorded(submission.into(), record.into())
        });
    }
    let lost_commit = step.holder.find_lost_commit(step.transaction, &id)?;
    if let Some(lost) = lost_commit {
        if lost != Fingerprint::for_gate_commit(&submission) && lost != Fingerprint::new(&submission) {
            return Err(id.build_content_error().into());
        }
        // Otherwise the store holds the action, and its next sync usually delivers the gate's record.
        if !step.holder.awaits_record(step.transaction, &id)? {
            return Ok(Evaluation::LostCommit(submission.into()));
        }
    }
    if let Some(reason) = step.holder.find_lost_refusal(step.transaction, id.device, &submission)? {
        let cause = Cause::new(reason, "the device refused the action before its store was restored or repaired");
        return Ok(Evaluation::LostRefusal(submission.into(), cause));
    }
    if lost_commit.is_none() {
        step.holder.check_unique_id(step.transaction, &id)?;
        let mut lost_ids = Vec::new();
        for request_id in &submission.extension.relations.depends_on {
            let lost = step.holder.find_lost_commit(step.transaction, &ActionId::new(request_id, id.device))?;
            lost_ids.extend(lost.map(|_| request_id.as_str()));
        }
        let is_known = |request_id: &str| lost_ids.contains(&request_id) || find_entry(entries, request_id).is_some();
        submission.extension.relations.check_dependency_ids(step.transaction, id.device, is_known)?;
        step.holder.related_guards.check_orphans(step.transaction, &submission)?;
    }
    let decision = if step.is_removed()? {
        LocalDecision::Refuse(contract::build_removal_cause())
    } else if submission.spend.is_some() && step.is_household_deleted()? {
        LocalDecision::Refuse(Cause::new(Reason::Cancelled, "the household was deleted"))
    } else if step.holder.has_recorded(step.transaction, id.device, Fingerprint::for_cancellation(&submission))? {
        LocalDecision::Refuse(Cause::new(Reason::Cancelled, ""))
    } else if step.holder.has_recorded(step.transaction, id.device, Fingerprint::for_request(&submission))?
        || has_requested_cancellation(step, &id)?
        || (lost_commit.is_some() && !step.holder.is_restored)
    {
        let status = ActionStatus::for_submission(&submission, id.device, ActionState::Held);
        return Ok(Evaluation::Untracked(submission.into(), status.with_cause(build_sent_cause()).into()));
    } else {
        let scope_id = homestate_core::scope::ScopeId::from_name(&submission.request_id);
        scope_id.iter().try_for_each(|id| step.transaction.check_subscribed(&id.build_prefix()))?;
        submission.iter_writes().try_for_each(|write| step.transaction.check_subscribed(&write.key))?;
        step.holder.drop_confirmed_commits(step.transaction)?;
        let context = step.get_local_context(&submission);
        contract::evaluate_locally(step.transaction, &context, &submission)?
    };
    if lost_commit.is_some() && matches!(decision, LocalDecision::Refuse(_)) {
        return Ok(Evaluation::LostCommit(submission.into()));
    }
    Ok(Evaluation::New(submission.into(), decision, unread.filter(|_| lost_commit.is_none())))
}

/// Turns a hold into a refusal if the action cannot be sent now and asked not to be held.
fn apply_availability(
    step: &Step<'_, '_>,
    action: &Action,
    submission: &Submission,
    decision: LocalDecision,
    delay: Option<&str>,
) -> LocalDecision {
    let LocalDecision::Hold { cause, expiry_ms } = decision else { return decision };
    let cause = if step.can_send(submission) { cause } else { contract::build_no_handler_cause() };
    let is_reachable = step.is_connected && step.can_send(submission);
    if action.on_unavailable == OnUnavailable::Hold || (is_reachable && delay.is_none()) {
        return LocalDecision::Hold { cause, expiry_ms };
    }
    let obstacle = delay.filter(|_| is_reachable).unwrap_or(&cause.detail);
    let detail = format!("the action cannot be sent to the gate now, and {obstacle}");
    LocalDecision::Refuse(Cause::new(Reason::Unavailable, detail))
}

/// A restored store could not refuse an action at its send deadline, because another instance may have sent it.
fn find_restore_delay(step: &Step<'_, '_>) -> Option<&'static str> {
    step.holder.describe_restore()
}

/// Describes why a connected device would not send `submission` at once.
fn find_send_delay(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    submission: &Submission,
) -> Result<Option<&'static str>> {
    if let Some(delay) = find_restore_delay(step) {
        return Ok(Some(delay));
    }
    if step.transaction.get_store().actions.is_upload_waiting() {
        return Ok(Some("earlier writes are still waiting for their upload"));
    }
    Ok((!has_free_slot(step, entries, submission)?).then_some("the handler has no capacity for another effect"))
}

/// Reports whether the handler could start the effect of `submission`, beside those that get their permits first.
fn has_free_slot(step: &mut Step<'_, '_>, entries: &[Entry], submission: &Submission) -> Result<bool> {
    if submission.executor != Executor::Device || !step.is_connected {
        return Ok(true);
    }
    let mut take_slot = step.get_capacity();
    for entry in entries.iter().filter(|entry| entry.submission.executor == Executor::Device) {
        let goes_first = match &entry.progress.phase {
            Phase::Unsent(_) => entry.is_live,
            phase @ Phase::Sent(_) => !phase.is_held_by_gate(),
            _ => awaits_permit(step, entry)?,
        };
        if goes_first && step.can_submit(entry) {
            take_slot(&entry.submission.request_id, &entry.submission.kind);
        }
    }
    Ok(take_slot(&submission.request_id, &submission.kind))
}

/// As [`find_predecessors`], with the caller's committed actions whose `writes_on_success` may precede those of `submission`.
fn find_action_predecessors(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    submission: &Submission,
) -> Result<(Predecessors, bool)> {
    let (mut predecessors, is_in_backlog) = find_predecessors(step, entries, submission.iter_writes())?;
    let id = ActionId::new(&submission.request_id, step.principal.device);
    for (key, action) in contract::find_pending_predecessors(step.transaction, &id, submission)? {
        if !predecessors.0.contains(&action) && is_own_action(step.transaction, &key, &action.0)? {
            predecessors.0.push(action);
        }
    }
    Ok((predecessors, is_in_backlog))
}

/// Returns the caller's earlier actions that write a key of `writes`, and whose writes the replica does not show.
/// Also returns whether one of them is in the backlog.
pub(super) fn find_predecessors<'a>(
    step: &mut Step<'_, '_>,
    entries: &[Entry],
    writes: impl Iterator<Item = &'a PreparedWrite> + Clone,
) -> Result<(Predecessors, bool)> {
    let mut free_counts = BTreeMap::from_iter(writes.clone().map(|write| (&write.key, MAX_PREDECESSORS)));
    let (mut predecessors, mut is_in_backlog) = (Predecessors::default(), false);
    let key_mask = build_key_mask(writes);
    for entry in entries.iter().rev().filter(|entry| entry.key_mask & key_mask != 0) {
        if entry.is_applied(step.transaction)? {
            continue;
        }
        let (Submission { request_id, content_hash, .. }, mut is_predecessor) = (&*entry.submission, false);
        let is_inherited = entry.is_from_caller(step.transaction);
        for write in entry.submission.iter_writes() {
            if let Some(free_count @ 1..) = free_counts.get_mut(&write.key)
                && (is_inherited || is_own_action(step.transaction, &write.key, request_id)?)
            {
                (*free_count, is_predecessor) = (*free_count - 1, true);
            }
        }
        if is_predecessor {
            predecessors.0.push((request_id.clone(), *content_hash));
            is_in_backlog |= entry.is_held() && !entry.is_live;
        }
    }
    Ok((predecessors, is_in_backlog))
}

/// Adds the entry of an action that was already sent to the gate.
pub(super) fn track_submission<'a>(
    step: &mut Step<'_, '_>,
    entries: &'a mut Vec<Entry>,
    submission: Submission,
) -> Result<&'a mut Entry> {
    step.output.needs_session = true;
    let mut phase = Phase::Sent(build_sent_cause());
    if has_requested_cancellation(step, &ActionId::new(&submission.request_id, step.principal.device))? {
        phase = phase.apply(Event::Cancel);
    }
    insert_entry(step, entries, submission, false, phase, i64::MAX, true)
}

fn build_sent_cause() -> Cause {
    Cause::new(Reason::NeedsGate, "the action was sent to the gate")
}

fn insert_entry<'a>(
    step: &mut Step<'_, '_>,
    entries: &'a mut Vec<Entry>,
    submission: Submission,
    has_default_executor: bool,
    phase: Phase,
    expiry_ms: i64,
    may_precede_backlog: bool,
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
    let is_live = is_held && may_precede_backlog && step.is_connected && step.can_execute(&submission);
    let is_sent_next = is_live && has_free_slot(step, entries, &submission)?;
    if is_sent_next {
        step.request_release(&submission)?;
        step.holder.record_send(step.transaction, &submission)?;
    }
    let first_session = (!matches!(phase, Phase::Unsent(_))).then(std::sync::Weak::new);
    let progress = Progress {
        // The session then needs no write of its own.
        phase: if is_sent_next { phase.apply(Event::Send) } else { phase },
        submitted_at: step.now,
        not_before_ms: step.holder.document.clock_reading.map(|reading| reading.cloud_ms),
        expiry_ms,
        restriction: None,
        is_unstored: false,
        follows_restore: step.holder.is_restored,
        senders: Some(is_sent_next.then_some(step.process.nonce).into_iter().collect()),
    };
    let id = entries.last().map_or(0, |entry| entry.id + 1);
    entries.push(Entry {
        revision: step.revision,
        is_live,
        first_session,
        ..Entry::insert(step.transaction, id, submission, has_default_executor, progress)?
    });
    Ok(entries.last_mut().expect("pushed above"))
}
