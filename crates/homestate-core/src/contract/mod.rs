//! Contracts and the commit gate.
//!
//! [`handle_request`] and [`handle_event`] are the authority's side, and [`evaluate_locally`] and
//! [`commit_locally`] the device's. Every request is idempotent, and [`crate::request::Request::Change`] orders an owner's.

mod approval;
mod audit;
mod checks;
mod copies;
mod erasure;
mod gate;
mod group;
mod hidden_changes;
mod hold;
mod listing;
mod local;
mod log_gap;
mod lookup;
mod lost_report;
mod lost_spend;
mod outbox;
mod outcome;
mod permit;
mod prepare;
mod relations;
pub mod repetition;
mod restore;
mod resume;
mod returned_writes;
mod success_writes;
mod suspension;
mod sync_wait;
mod untrusted;
mod watch;
mod write_basis;

pub use self::{
    approval::build_missing_payload_cause,
    audit::audit_action,
    checks::find_refusal,
    copies::{
        announce_store, answer_sync_waits, clamp_store_sync_times, has_had_copies, has_pending_store_record,
        have_stores_coexisted, record_store_sync,
    },
    erasure::{ERASED_READ_DETAIL, ErasedRange, check_erasure_permission, find_erasure_cause, is_in_deleted_scope},
    gate::has_outdated_executor,
    group::build_group_failure,
    hidden_changes::list_related_actions,
    hold::{
        DependencyState, HoldIndex, MAX_HELD_ACTIONS, MAX_HELD_PER_MEMBER, SCHEDULE_MARKER_KEY,
        build_full_approvals_cause, build_full_dependents_cause, build_full_schedules_cause,
        build_missing_content_cause, build_missing_dependency_cause, count_free_approval_slots, count_free_hold_slots,
        count_free_schedule_slots, find_last_rule_position, get_dependency_state, get_held_submission,
    },
    listing::query_actions,
    local::{
        LocalContext, LocalDecision, UNSENT_DETAIL, build_no_handler_cause, commit_locally, evaluate_locally, is_gated,
        record_locally,
    },
    log_gap::record_log_gap,
    lost_report::{get_lost_commit_status, list_summarized_commits, merge_lost_reports, report_lost_commit},
    lost_spend::GuardedSpends,
    outbox::{OUTBOX_KEY, count_free_outbox_slots, get_outbox},
    outcome::{PreparedReport, record_not_run, record_outcome, report_outcome},
    permit::stop_forgotten_effects,
    relations::{Readiness, check_earlier_effects},
    restore::{
        abandon_forgotten_effects, apply_deferred_charges, apply_reported_writes, build_removal_cause,
        continue_settlement, has_due_reported_writes, has_due_settlement, has_reported_writes, restore_decision,
    },
    resume::{Answer, DeferredRequest, postpone_action, resume_action},
    success_writes::{apply_success_writes, find_pending_predecessors},
    sync_wait::{build_full_gate_cause, get_version_1_restore_hold, has_revertible_write_off, list_sync_wait_ids},
    untrusted::UntrustedResult,
    watch::{
        ContestedWatches, ContestingWrites, LateWrites, MAX_WATCHED_ACTIONS, ReuploadWatches, ServiceWatches,
        WATCH_DURATION_MS, contest_action, decode_watched_id, mark_contested,
    },
    write_basis::{UnreadWrite, prepare_basis},
};
use self::{
    gate::GateInput,
    sync_wait::{Subject, SyncWaits, select_devices, update_sync_waits},
};
pub(crate) use crate::model::find_records;
pub use crate::model::{
    ACTION_PREFIX, Action, ActionAudit, ActionGroup, ActionId, ActionList, ActionQuery, ActionRecord, ActionRecordV1,
    ActionState, ActionStatus, ActionWrite, ApprovalAnswer, ApprovalRule, Approver, Attempt, AuditedRead, Author,
    Cause, Charge, Commit, Consistency, ContentHash, ContestState, ContestedCause, Decision, Dispatch, Effect,
    EffectResult, EffectState, Event, Executor, Extension, Fingerprint, GRANT_PREFIX, GateReply, GroupMembership,
    GroupStatus, GroupedAction, Hold, JsonText, KeyChange, KindPolicy, MAX_GROUP_ACTIONS, MAX_NAMED_CHANGES,
    MAX_OVERWRITES, MAX_RESULT_BYTES, OVERWRITES_PREFIX, OnUnavailable, Outbox, OutboxEntry, Outcome, Overwrites,
    POLICY_KEY, PendingApproval, Permit, Policy, Predecessors, Process, Reason, RecordDetails, Relations,
    RepeatedTransaction, Report, Request, Response, Spend, StoredPolicy, Submission, SummaryPass, Timestamp,
    Transition, Verdict, WriteId, Writers, apply_transition, check_write_permission, get_kind_policy, get_lost_commit,
    get_policy, get_record, get_record_or_hold, get_record_position, has_lost_fingerprint, is_same_content,
    list_actions, list_policies, list_unrefused_actions, may_have_lost_commits, record_lost_commits, resolve_action,
    validate_group_size, write_record,
};
pub use crate::model::{predecessors::MAX_PREDECESSORS, record::limit_read_positions};
use crate::{
    DeviceId, Error, Result, Role, Version,
    escrow::{self, HolderId},
    item::PreparedWrite,
    limits,
    membership::list_devices,
    request::Context,
    view::{ItemView, Transaction},
};

/// Answers `request` in this step. A hold for a recall is logged at once.
pub fn handle_request(context: &mut Context<'_>, request: Request) -> Result<Response> {
    let mut answer = begin_request(context, request)?;
    loop {
        match answer {
            Answer::Ready(response) => return Ok(response),
            Answer::Deferred(mut deferred) => {
                deferred.end_deferral();
                answer = deferred.resume(context)?;
            }
        }
    }
}

/// As [`handle_request`], but a submission that waits for a recall is left to the caller.
pub fn begin_request(context: &mut Context<'_>, request: Request) -> Result<Answer> {
    check_request_permission(context, &request)?;
    let (input, expects_status) = match request {
        Request::Submit { submission, followers, attempt } => {
            (GateInput { followers, ..GateInput::new(context, *submission, attempt)? }, false)
        }
        Request::SubmitAction(action) => {
            let (view, device) = (&mut *context.transaction, context.principal.device);
            let mut submission = action.prepare_at_gate(view, context.principal)?;
            approval::omit_private_payload(context.principal, &mut submission, false);
            crate::scope::Scopes::check_submitted_id(view, context.principal, &submission)?;
            submission.extension.relations.check_dependency_ids(view, device, |_| false)?;
            (GateInput::new(context, submission, Attempt::default())?, true)
        }
        request => return answer_request(context, request).map(Answer::Ready),
    };
    end_abandoned_actions(context)?;
    Answer::evaluate(context, input, expects_status)
}

/// An expired commit must free its money and its idempotency key before a decision, and an inactive household has no timer.
fn end_abandoned_actions(context: &mut Context<'_>) -> Result<()> {
    let ids = HoldIndex::load(context.transaction)?.list_abandoned_actions(context.now_ms);
    ids.iter().try_for_each(|id| resume::resume_action(context, id))
}

fn answer_request(context: &mut Context<'_>, request: Request) -> Result<Response> {
    let (device, now_ms) = (context.principal.device, context.now_ms);
    match request {
        Request::Submit { .. } | Request::SubmitAction(_) => unreachable!("begin_request evaluates submissions"),
        Request::CancelSubmission { request_id, content_hash, kind } => {
            let reply = resume::cancel_action(context, &request_id, Some((content_hash, kind)))?;
            return Ok(Response::Gate { reply, now_ms });
        }
        Request::FindSubmission { request_id, content_hash } => {
            return lookup::find_submission(context, &ActionId::new(&request_id, device), &content_hash);
        }
        Request::Cancel { request_id } => {
            return resume::cancel_action(context, &request_id, None)?.into_status(&ActionId::new(&request_id, device));
        }
        Request::GetStatus { request_id } => {
            if let Some(status) = sync_wait::find_version_1_status(context, &ActionId::new(&request_id, device))? {
                return Ok(Response::Status(Box::new(status)));
            }
            let (id, _) = resolve_action(context.transaction, &request_id, device)?;
            resume::expire_action(context, &id)?;
            return credit_and_respond(context, &id);
        }
        Request::Report { request_id, report, on_unread } => {
            let (id, record) = resolve_action(context.transaction, &request_id, device)?;
            report_outcome(context.transaction, context.principal, &id, record, report, &on_unread.into())?;
            return credit_and_respond(context, &id);
        }
        Request::Refund { request_id, refund_id, amount } => {
            let (id, record) = resolve_action(context.transaction, &request_id, device)?;
            outcome::refund_action(context, &id, record, refund_id, amount)?;
            return credit_and_respond(context, &id);
        }
        Request::StartAttempt { id, dispatcher, retry_window_ms } => {
            return outbox::advance_effect(context, &id, Some(dispatcher), retry_window_ms).map(Response::Effect);
        }
        Request::CheckEffect { id, retry_window_ms } => {
            return outbox::advance_effect(context, &id, None, retry_window_ms).map(Response::Effect);
        }
        Request::ReleaseEffect { id, dispatcher } => outbox::release_effect(context, &id, dispatcher),
        Request::RenewAttempt { id } => outbox::renew_attempt(context, &id),
        Request::DeferEffect { id, delay_ms } => outbox::defer_effect(context, &id, delay_ms),
        Request::SubmitGroup(group) => {
            return end_abandoned_actions(context).and_then(|()| group::submit_group(context, group));
        }
        Request::AnswerApproval(answer) => return approval::answer_approval(context, answer),
        Request::ListApprovals { after } => return approval::list_approvals(context, after.as_ref()),
        Request::GetOutbox => return get_outbox(context.transaction).map(Response::Outbox),
        Request::Settle { holder, wait_ids } => settle_holder(context, holder, &wait_ids),
        Request::SetPolicy(policy) => set_policy(context, policy),
        Request::SetBudget { name, definition } => escrow::set_budget(context, &name, definition.into(), [None, None]),
        Request::ChangeBudget { name, change } => escrow::set_budget(context, &name, change, [None, None]),
        Request::ChangeAllowance { name, change, parent, member } => {
            escrow::set_budget(context, &name, change, [parent, member])
        }
        Request::SplitBudget { name, targets } => escrow::split_budget(context, &name, &targets),
        Request::RevokeShare { name, device } => escrow::revoke_share(context, &name, device),
        Request::WriteOffShare { name, device, is_forced } => begin_write_off(context, &name, device, is_forced),
        Request::ApplyDirective(directive) => escrow::apply_directive(context, directive),
        Request::FinishEffect { id, result } => outbox::finish_effect(context, &id, result),
        Request::SkipEffect { id } => {
            let cause = Cause::new(Reason::NoHandler, "the kind has no webhook target");
            return outbox::skip_effect(context, &id, cause).map(Response::Effect);
        }
    }?;
    build_done_response(context)
}

fn build_done_response(context: &mut Context<'_>) -> Result<Response> {
    Ok(Response::Done { position: context.transaction.get_knowledge()?.cursor.position, now_ms: context.now_ms })
}

fn check_request_permission(context: &Context<'_>, request: &Request) -> Result<()> {
    let is_owner = context.principal.role == Role::Owner;
    let is_cloud = context.principal.device == DeviceId::CLOUD;
    let has_store = context.principal.has_store();
    let (is_allowed, requirement) = match request {
        Request::Submit { .. }
        | Request::CancelSubmission { .. }
        | Request::FindSubmission { .. }
        | Request::Settle { .. } => (has_store, "only a device may make this request"),
        Request::AnswerApproval(_) => (has_store, "only an approver's device may approve or deny an action"),
        Request::SubmitAction(_)
        | Request::SubmitGroup(_)
        | Request::ListApprovals { .. }
        | Request::GetStatus { .. }
        | Request::Cancel { .. }
        | Request::Report { .. }
        | Request::Refund { .. } => {
            return Ok(());
        }
        Request::SetPolicy(_) => (is_owner, "only an owner may set the policy"),
        Request::SetBudget { .. }
        | Request::ChangeBudget { .. }
        | Request::ChangeAllowance { .. }
        | Request::SplitBudget { .. }
        | Request::RevokeShare { .. }
        | Request::WriteOffShare { .. } => (is_owner, "only an owner may change a budget"),
        Request::ApplyDirective(_)
        | Request::CheckEffect { .. }
        | Request::ReleaseEffect { .. }
        | Request::RenewAttempt { .. }
        | Request::DeferEffect { .. }
        | Request::StartAttempt { .. }
        | Request::FinishEffect { .. }
        | Request::SkipEffect { .. }
        | Request::GetOutbox => (is_owner && is_cloud, "only the server may make this request"),
    };
    if is_allowed { Ok(()) } else { Err(Error::PermissionDenied(requirement.to_owned())) }
}

fn credit_and_respond(context: &mut Context<'_>, id: &ActionId) -> Result<Response> {
    outcome::credit_action(context, id)?;
    get_action_status(context.transaction, &id.request_id, id.device).map(|status| Response::Status(Box::new(status)))
}

/// Returns the status of the recorded action that `request_id` names for `device`.
pub fn get_action_status(view: &mut dyn ItemView, request_id: &str, device: DeviceId) -> Result<ActionStatus> {
    resolve_action(view, request_id, device).map(|(id, record)| record.get_status(&id))
}

fn settle_holder(context: &mut Context<'_>, holder: HolderId, wait_ids: &[i64]) -> Result<()> {
    update_sync_waits(context, |context, waits| {
        waits.remove_device(context.principal.device, |wait_id, _| wait_ids.contains(&wait_id));
        // A holder that reports is not lost.
        waits.remove_subjects(|subject| matches!(subject, Subject::WriteOff { holder: lost, .. } if *lost == holder));
        Ok(())
    })?;
    escrow::reconcile_ledgers(context, Some(holder))
}

/// A lost holder may have transferred its share, which only the recipient can tell.
fn begin_write_off(context: &mut Context<'_>, name: &str, device: DeviceId, is_forced: bool) -> Result<()> {
    let holders = escrow::prepare_write_off(context, name, device, is_forced)?;
    let other_devices = select_devices(&list_devices(context.transaction)?, |record| record.device != device);
    update_sync_waits(context, |context, waits| {
        for holder in holders {
            let subject = Subject::WriteOff { budget: name.to_owned(), holder };
            waits.remove_subjects(|known| *known == subject);
            waits.open_wait(context.now_ms, subject, other_devices.clone());
        }
        Ok(())
    })
}

pub fn handle_event(context: &mut Context<'_>, event: Event) -> Result<()> {
    match event {
        Event::SystemWrites(keys) => {
            if keys.iter().any(|key| escrow::is_escrow_key(key)) {
                escrow::reconcile_ledgers(context, None)?;
            }
            // A device uploads the outbox only after a restore.
            if keys.iter().any(|key| key == OUTBOX_KEY) {
                outbox::abandon_uploaded_effects(context)?;
            }
            if keys.iter().any(|key| key.starts_with(restore::REPORTED_WRITES_PREFIX)) {
                restore::apply_reported_writes(context)?;
            }
            lost_report::settle_uploaded_reports(context, &keys)?;
            keys.iter().filter_map(|key| ActionId::parse_key(key)).try_for_each(|id| {
                outbox::abandon_unlisted_effect(context, &id)?;
                permit::skip_uploaded_effect(context, &id)?;
                outcome::credit_action(context, &id)
            })
        }
        Event::RestoreBegan => outbox::abandon_effects(context, None),
        Event::RestoreEnded => restore::finish_restore(context),
        Event::LateReport => restore::merge_reports(context, false),
        Event::DeviceRemoved(device) => {
            resume::resume_actions_of(context, device)?;
            hold::mark_approvals_due(context)?;
            restore::handle_removal(context, device)
        }
        Event::Timer => {
            update_sync_waits(context, |_, _| Ok(()))?;
            escrow::reconcile_ledgers(context, None)
        }
    }
}

/// Returns when [`Event::Timer`] is next needed.
pub fn get_next_deadline_ms(view: &mut dyn ItemView) -> Result<Option<i64>> {
    let waits = SyncWaits::load(view)?;
    if crate::restore::get_awaited_devices(view)?.is_some() {
        return Ok(None);
    }
    Ok(waits.get_deadline_ms().into_iter().chain(escrow::get_deadline_ms(view)?).min())
}

fn set_policy(context: &mut Context<'_>, policy: Policy) -> Result<()> {
    policy.validate()?;
    sync_wait::extend_waits(context, &policy)?;
    hold::mark_approvals_due(context)?;
    crate::restore::RuleOrigins::record_rule(context.transaction, context.now_ms)?;
    crate::restore::LastChange::record_change(context.transaction, POLICY_KEY, context.now_ms)?;
    StoredPolicy { set_at_ms: context.now_ms, policy }.write(context.transaction)
}

/// Applies the transaction of a principal that has no replica.
pub fn save_writes(context: &mut Context<'_>, id: Option<WriteId>, writes: Vec<PreparedWrite>) -> Result<Vec<Version>> {
    limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
    let principal = context.principal;
    let save = |transaction: &mut (dyn Transaction + '_)| {
        check_write_permission(transaction, principal, &writes)?;
        writes.into_iter().map(|write| transaction.write(write)).collect()
    };
    match id {
        Some(id) => id.save_once(context.transaction, principal.device, save),
        None => save(context.transaction),
    }
}
