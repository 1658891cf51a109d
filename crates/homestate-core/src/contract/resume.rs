//! What ends a hold: the end of its cause, its expiry, a cancellation, or the removal of its submitter.

use super::{
    ACTION_PREFIX, ActionId, ActionRecord, Cause, ContentHash, Decision, GateReply, Permit, Reason, Relations,
    Response, Transition, apply_transition, build_removal_cause,
    checks::build_expiry_cause,
    gate::{GateInput, GateOutput, evaluate_action, hold_action},
    get_lost_commit,
    group::{build_group_failure, list_held_members},
    hold::{self, Condition, HoldIndex, IndexEntry},
    outbox,
    permit::{is_unstarted, skip_stopped_effect, skip_unclaimed_effect},
    relations::resume_outcome,
    suspension::find_suspension,
    sync_wait::SyncWaits,
    write_record,
};
use crate::{
    DeviceId, Error, Principal, Result, membership,
    model::{
        action::validate_stored_name,
        record::{build_unknown_action_error, get_record_or_hold},
    },
    request::Context,
    system,
};

/// The result of a request that may wait for a recall.
pub enum Answer {
    Ready(Response),
    Deferred(DeferredRequest),
}

/// A submission that only the authority's memory holds. It is unanswered, so its submitter repeats it after a failure.
#[derive(Debug)]
pub struct DeferredRequest {
    input: Box<GateInput>,
    /// The request is answered by [`Response::Status`].
    expects_status: bool,
}

impl Answer {
    pub(super) fn evaluate(context: &mut Context<'_>, input: GateInput, expects_status: bool) -> Result<Self> {
        let id = expects_status.then(|| input.id.clone());
        Ok(match (evaluate_action(context, input)?, id) {
            (GateOutput::Deferred(input), _) => Self::Deferred(DeferredRequest { input, expects_status }),
            (GateOutput::NeedsOvertakenWrites, _) => Self::Ready(super::build_done_response(context)?),
            (GateOutput::Answered(reply), Some(id)) => Self::Ready(reply.into_status(&id)?),
            (GateOutput::Answered(reply), None) => Self::Ready(Response::Gate { reply, now_ms: context.now_ms }),
        })
    }
}

impl DeferredRequest {
    pub fn get_principal(&self) -> &Principal {
        &self.input.content.principal
    }

    /// Returns when [`Self::resume`] logs the hold and answers.
    pub fn get_deadline_ms(&self) -> i64 {
        self.input.log_deadline_ms
    }

    /// Makes the next [`Self::resume`] answer.
    pub fn end_deferral(&mut self) {
        self.input.log_deadline_ms = i64::MIN;
    }

    /// As [`Self::end_deferral`], when the answer cannot reach the submitter, which so gets no permit.
    pub fn handle_disconnect(&mut self) {
        self.end_deferral();
        self.input.attempt.process = None;
    }

    pub fn resume(self, context: &mut Context<'_>) -> Result<Answer> {
        Answer::evaluate(context, *self.input, self.expects_status)
    }
}

impl GateReply {
    /// Returns the answer to a principal that has no replica, and so cannot keep the action itself.
    pub(super) fn into_status(self, id: &ActionId) -> Result<Response> {
        match self {
            Self::Decided { record, .. } | Self::Held { record, .. } => {
                Ok(Response::Status(record.get_status(id).into()))
            }
            Self::Full { cause, .. }
                if cause == hold::build_full_approvals_cause() || cause == hold::build_full_schedules_cause() =>
            {
                Err(Error::InvalidInput(cause.detail))
            }
            Self::Full { cause, .. } => Err(Error::Unavailable(format!(
                "the action must wait ({}), and the household has {} held actions, the limit",
                cause.reason,
                hold::MAX_HELD_ACTIONS
            ))),
        }
    }
}

/// Evaluates an action of the hold index again. `context` attributes user writes to its submitter.
pub fn resume_action(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let Some(entry) = HoldIndex::load(context.transaction)?.get_entry(id) else { return Ok(()) };
    let record = get_record_or_hold(context.transaction, id)?;
    let is_waiting = match record.as_ref().map(|record| &record.decision) {
        Some(Decision::Committed(commit)) => is_unstarted(context.transaction, id, commit)?,
        decision => matches!(decision, Some(Decision::Held(_))),
    };
    let record = match record {
        Some(record) if is_waiting => record,
        // A device has uploaded the decision or the outcome, or an earlier step has left the outcome to this one.
        record => {
            let has_capacity = context.transaction.has_capacity();
            hold::delete_content(context, id)?;
            hold::set_index_entry(context, id, None)?;
            outbox::discard_waiting_effect(context, id)?;
            return match record.filter(|record| record.get_commit().is_some()) {
                Some(record) => resume_outcome(context, id, &record, has_capacity),
                None => Relations::delete(context.transaction, id),
            };
        }
    };
    let wait_for = |condition| IndexEntry { condition, ..entry };
    if let Some(cause) = find_suspension(context, id.device)? {
        let entry = wait_for(Condition::for_suspension(&cause)?);
        return match record.is_held() {
            true => hold_action(context, id, record, cause, entry).map(drop),
            false => hold::set_index_entry(context, id, Some(entry)),
        };
    }
    // Any decision would contradict the lost one, which the submitter reports from the fingerprint.
    if record.is_held() && get_lost_commit(context.transaction, id)?.is_some() {
        system::delete_value(context.transaction, &id.build_key(ACTION_PREFIX))?;
        delete_hold_items(context, id)?;
        return hold::set_index_entry(context, id, None);
    }
    let is_removed = membership::get_device(context.transaction, id.device)?.is_some_and(|device| device.is_removed());
    let end_cause = match &record.decision {
        _ if is_removed => Some(build_removal_cause()),
        Decision::Held(hold) if hold.is_cancel_requested => Some(Cause::new(Reason::Cancelled, "")),
        Decision::Committed(commit) if commit.stop_cause.is_some() => commit.stop_cause.clone(),
        _ => (context.now_ms >= entry.expires_at_ms).then(build_expiry_cause),
    };
    let content = if end_cause.is_none() { hold::get_content(context.transaction, id)? } else { None };
    match (end_cause, content) {
        (Some(cause), _) if record.is_held() => refuse_action(context, id, record, cause).map(drop),
        (Some(cause), _) => skip_unclaimed_effect(context, id, record, cause).map(drop),
        (None, Some(content)) if record.is_held() => {
            evaluate_action(context, GateInput::for_held_action(id.clone(), content)).map(drop)
        }
        (None, None) if record.is_held() => {
            let cause = hold::build_missing_content_cause();
            hold_action(context, id, record, cause, wait_for(Condition::Submitter)).map(drop)
        }
        (None, _) => hold::set_index_entry(context, id, Some(wait_for(Condition::Submitter))),
    }
}

/// Returns the answer to a repeated request that must not decide its held action, or its group. The gate is about to resume
/// that, behind earlier actions of its submitter, whose writes it then supersedes.
pub(super) fn find_queued_reply(context: &mut Context<'_>, input: &GateInput) -> Result<Option<GateReply>> {
    let (id, submission) = (&input.id, &input.content.submission);
    if !input.is_requested || input.followers.iter().chain([submission]).all(|own| own.iter_writes().next().is_none()) {
        return Ok(None);
    }
    let is_member =
        |other: &ActionId| other == id || submission.get_group().is_some_and(|group| group.contains(&other.request_id));
    let mut entries = HoldIndex::load(context.transaction)?.0;
    entries.retain(|(other, _)| other.device == id.device);
    let Some(offset @ 1..) = entries.iter().position(|(other, _)| is_member(other)) else { return Ok(None) };
    let own = entries.drain(offset..).filter(|(other, _)| is_member(other)).collect();
    // An action that waits for a recall is due in every round.
    entries.retain(|(_, entry)| !matches!(entry.condition, Condition::Recall { .. }));
    for entries in [own, entries] {
        if HoldIndex(entries).list_due_actions(context)?.is_empty() {
            return Ok(None);
        }
    }
    let record = get_record_or_hold(context.transaction, id)?.filter(ActionRecord::is_held);
    Ok(record.map(|record| GateReply::Held { record, decision_delay_ms: None }))
}

/// Leaves an action whose evaluation failed to its submitter's next request, or else to its expiry.
pub fn postpone_action(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    let entry =
        HoldIndex::load(context.transaction)?.get_entry(id).filter(|entry| context.now_ms < entry.expires_at_ms);
    hold::set_index_entry(context, id, entry.map(|entry| IndexEntry { condition: Condition::Submitter, ..entry }))
}

/// Ends the holds and the unclaimed effects of a removed device. Those for which the transaction has no room become overdue,
/// so that the next rounds end them.
pub(super) fn resume_actions_of(context: &mut Context<'_>, device: DeviceId) -> Result<()> {
    let index = HoldIndex::load(context.transaction)?;
    for id in index.iter_ids().filter(|id| id.device == device) {
        if !context.transaction.has_capacity() {
            let (index, now_ms) = (HoldIndex::load(context.transaction)?, context.now_ms);
            let remainder = index.0.iter().filter(|(id, _)| id.device == device);
            let overdue = remainder.map(|(id, entry)| (id, Some(IndexEntry { expires_at_ms: now_ms, ..*entry })));
            return hold::set_index_entries(context, overdue);
        }
        resume_action(context, id)?;
    }
    Ok(())
}

/// Ends the hold or the unclaimed effect of `id` if it has expired, which an inactive household has not noticed.
pub(super) fn expire_action(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    match HoldIndex::load(context.transaction)?.get_entry(id) {
        Some(entry) if context.now_ms >= entry.expires_at_ms => resume_action(context, id),
        _ => Ok(()),
    }
}

/// Refuses the principal's action unless it is decided, and otherwise stops its effect if that has not started.
/// `content` is its hash and kind, which a device knows even if the gate has never received the action.
pub(super) fn cancel_action(
    context: &mut Context<'_>,
    request_id: &str,
    content: Option<(ContentHash, String)>,
) -> Result<GateReply> {
    validate_stored_name("request_id", request_id)?;
    let id = ActionId::new(request_id, context.principal.device);
    let mut record = match get_record_or_hold(context.transaction, &id)? {
        Some(record) => record,
        None => {
            // Version 1 kept only the wait of an action that waited for `fresh_from`.
            let waiting = SyncWaits::load(context.transaction)?.find_action(&id);
            let content = content.or(waiting.map(|action| (action.content_hash, action.kind)));
            let (content_hash, kind) = content.ok_or_else(|| build_unknown_action_error(request_id))?;
            ActionRecord::for_arrival(content_hash, &kind, None, i64::MAX)
        }
    };
    let Decision::Held(hold) = &record.decision else {
        let record = apply_transition(context.transaction, &id, record, Transition::Cancel)?;
        return Ok(GateReply::Decided { record: skip_stopped_effect(context, &id, record)?, permit: Permit::None });
    };
    if let Some(cause) = find_suspension(context, id.device)? {
        let entry = IndexEntry { condition: Condition::for_suspension(&cause)?, expires_at_ms: hold.expires_at_ms };
        record.decision.apply(Transition::Cancel)?;
        return hold_action(context, &id, record, cause, entry);
    }
    record.decision.apply(Transition::Cancel)?;
    let record = refuse_action(context, &id, record, Cause::new(Reason::Cancelled, ""))?;
    Ok(GateReply::Decided { record, permit: Permit::None })
}

/// Refuses the held `record` and the rest of its group, and removes whatever the gate keeps for them.
pub(super) fn refuse_action(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
    cause: Cause,
) -> Result<ActionRecord> {
    let mut ids = Vec::new();
    let record = store_group_refusal(context, id, record, cause, &mut ids)?;
    hold::set_index_entries(context, ids.iter().map(|id| (id, None))).map(|()| record)
}

/// As [`refuse_action`], but the caller removes the index entries. It adds the refused actions to `ids`.
pub(super) fn store_group_refusal(
    context: &mut Context<'_>,
    id: &ActionId,
    record: ActionRecord,
    cause: Cause,
    ids: &mut Vec<ActionId>,
) -> Result<ActionRecord> {
    let members = list_held_members(context, id)?;
    let record = store_refusal(context, id, record, cause)?;
    ids.push(id.clone());
    for (member_id, member) in members {
        store_refusal(context, &member_id, member, build_group_failure(&id.request_id))?;
        ids.push(member_id);
    }
    Ok(record)
}

fn store_refusal(
    context: &mut Context<'_>,
    id: &ActionId,
    mut record: ActionRecord,
    cause: Cause,
) -> Result<ActionRecord> {
    let position = context.transaction.get_knowledge()?.cursor.position;
    let transition = super::lost_report::build_refusal(context.transaction, id, &record, cause)?;
    record.decide(transition, position, context.now_ms)?;
    write_record(context.transaction, id, &record)?;
    delete_hold_items(context, id).map(|()| record)
}

/// Deletes what the gate keeps for a held action beside its record and its index entry.
fn delete_hold_items(context: &mut Context<'_>, id: &ActionId) -> Result<()> {
    SyncWaits::load(context.transaction)?.remove_action(context, id)?;
    hold::delete_content(context, id)?;
    super::Predecessors::delete(context.transaction, id)?;
    Relations::delete(context.transaction, id)
}
