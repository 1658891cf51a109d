//! Approvals: the hold of an action above the policy's threshold, and an approver's answer.
//!
//! An answer only stores a verdict and makes the action due. The gate then checks the whole contract again, as after any
//! other hold. The verdict has the content hash, and a request id commits once, so it binds one content, once.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ActionWrite, ApprovalAnswer, ApprovalRule, Cause, ContentHash, Decision, Executor, GroupedAction,
    PendingApproval, Reason, Response, Spend, Submission, Verdict,
    gate::{CheckResult, build_shortfall_cause, build_unknown_budget_cause},
    get_kind_policy, get_policy, get_record_or_hold,
    hold::{self, Condition, Content, HoldIndex},
    resolve_action,
};
use crate::{
    DeviceId, Error, Principal, Result, escrow,
    item::PreparedWrite,
    limits::MAX_PAGE_VALUE_BYTES,
    membership,
    request::Context,
    scope::{self, ScopeId},
    system::{self, SystemKey},
    view::ItemView,
};

const VERDICT_PREFIX: &str = SystemKey::Verdict.get_prefix();

#[derive(Serialize, Deserialize)]
pub(super) struct StoredVerdict {
    pub verdict: Verdict,
    content_hash: ContentHash,
    pub approver: Principal,
    pub time_ms: i64,
    /// [`ApprovalAnswer::nonce`].
    nonce: u64,
}

impl system::SystemValue for StoredVerdict {}

impl StoredVerdict {
    /// Returns the answer to exactly the content that has `content_hash`.
    pub fn load(view: &mut dyn ItemView, id: &ActionId, content_hash: &ContentHash) -> Result<Option<Self>> {
        let merge = |left, right| std::cmp::max_by_key(left, right, |stored: &Self| (stored.verdict, stored.time_ms));
        let stored = system::read_value(view, &id.build_key(VERDICT_PREFIX), merge)?;
        Ok(stored.filter(|stored| stored.content_hash == *content_hash))
    }

    pub fn find_denial(&self) -> Option<Cause> {
        let describe = || format!("member {:?} has denied the action", self.approver.member);
        (self.verdict == Verdict::Denied).then(|| Cause::new(Reason::Denied, describe()))
    }

    /// An approval lapses if the policy drops its approver, or its device is removed, before the commit.
    pub fn satisfies(&self, view: &mut dyn ItemView, rule: &ApprovalRule) -> Result<bool> {
        Ok(self.verdict == Verdict::Approved
            && rule.is_approver(&self.approver.member, self.approver.role)
            && !membership::get_device(view, self.approver.device)?.is_some_and(|record| record.is_removed()))
    }
}

/// Reports whether `principal` is in the audience of the action.
fn may_read(view: &mut dyn ItemView, submission: &Submission, principal: &Principal) -> Result<bool> {
    scope::is_in_audience(view, ScopeId::from_name(&submission.request_id), principal)
}

fn may_approve(
    view: &mut dyn ItemView,
    rule: &ApprovalRule,
    submission: &Submission,
    principal: &Principal,
) -> Result<bool> {
    Ok(principal.has_store()
        && rule.is_approver(&principal.member, principal.role)
        && may_read(view, submission, principal)?)
}

/// The cause of a hold whose submitter did not expect an approval, and so has kept the payload.
pub fn build_missing_payload_cause() -> Cause {
    Cause::new(Reason::NeedsGate, "the action needs an approval, for which its device must send the payload")
}

/// Every replica stores a held action, so a signed-in member's keeps its payload only for a webhook or an approval, as a
/// device's does. Call it for each submission that the gate has prepared itself.
pub(super) fn omit_private_payload(submitter: &Principal, submission: &mut Submission, needs_approval: bool) {
    if submitter.is_signed_in() {
        // With this flag the gate takes the content for complete.
        submission.extension.expects_approval |= needs_approval || submission.payload.is_none();
        submission
            .payload
            .take_if(|_| submission.executor != Executor::Cloud && !submission.extension.expects_approval);
    }
}

/// Returns the index of the first of `submissions` whose spend, added to the earlier ones, no release of a share could fund.
pub(super) fn find_unpayable_spend<'a>(
    context: &mut Context<'_>,
    member: &str,
    submissions: impl IntoIterator<Item = &'a Submission>,
) -> Result<Option<(usize, Cause)>> {
    let mut earlier_spends = Vec::new();
    for (index, submission) in submissions.into_iter().enumerate() {
        let Some(spend) = &submission.spend else { continue };
        if let Some(detail) = escrow::find_member_violation(context.transaction, &spend.budget, member)? {
            return Ok(Some((index, Cause::new(Reason::Policy, detail))));
        }
        match escrow::get_unspent_amount(context.transaction, spend, &earlier_spends, context.now_ms)? {
            None => return Ok(Some((index, build_unknown_budget_cause(spend)))),
            Some(unspent) if spend.amount > unspent => return Ok(Some((index, build_shortfall_cause(spend, unspent)))),
            Some(_) => earlier_spends.push(spend),
        }
    }
    Ok(None)
}

/// Holds an action that lacks only its approval and its debit. Nobody is asked for one that the budget cannot pay.
pub(super) fn await_approval(context: &mut Context<'_>, rule: &ApprovalRule, content: &Content) -> Result<CheckResult> {
    let Content { principal, submission } = content;
    let mut has_approver = false;
    for record in membership::list_devices(context.transaction)?.iter().filter(|record| !record.is_removed()) {
        has_approver = has_approver || may_approve(context.transaction, rule, submission, &record.get_principal())?;
    }
    if !has_approver {
        let detail =
            format!("kind {:?} needs an approval, and no approver that may read it has a device", submission.kind);
        return Ok(CheckResult::Refuse(Cause::new(Reason::Policy, detail)));
    }
    if let Some((_, cause)) = find_unpayable_spend(context, &principal.member, [submission])? {
        return Ok(CheckResult::Refuse(cause));
    }
    let has_payload = submission.extension.expects_approval
        || submission.payload.is_some()
        || submission.executor == Executor::Cloud
        || principal.device == DeviceId::CLOUD;
    let cause = match rule.above {
        _ if !has_payload && principal.is_signed_in() => {
            Cause::new(Reason::NeedsGate, "the action now needs an approval, for which its member must submit it again")
        }
        _ if !has_payload => build_missing_payload_cause(),
        Some(above) if !rule.applies_to(submission.spend.as_ref()) => {
            Cause::new(Reason::NeedsApproval, format!("a group whose spends total above {above} needs an approval"))
        }
        Some(above) => Cause::new(Reason::NeedsApproval, format!("an amount above {above} needs an approval")),
        None => Cause::new(Reason::NeedsApproval, format!("kind {:?} needs an approval", submission.kind)),
    };
    Ok(CheckResult::Hold(cause, Condition::for_approval(&principal.member)?))
}

fn format_hash(content_hash: ContentHash) -> String {
    format!("{:032x}", u128::from_be_bytes(content_hash))
}

/// Stores the principal's verdict, and returns the action's status.
pub(super) fn answer_approval(context: &mut Context<'_>, answer: ApprovalAnswer) -> Result<Response> {
    let ApprovalAnswer { request_id, verdict, content_hash, nonce } = answer;
    let (view, principal) = (&mut *context.transaction, context.principal);
    let name = qualify_request_id(view, &request_id)?;
    let (id, record) = resolve_action(view, &name, principal.device)?;
    let (status, known) = (record.get_status(&id), StoredVerdict::load(view, &id, &record.content_hash)?);
    if known.as_ref().is_some_and(|known| known.nonce == nonce) {
        return Ok(Response::Status(status.into()));
    }
    let build_error = |problem: &str| Error::InvalidInput(format!("action {request_id:?} {problem}"));
    let Decision::Held(hold) = &record.decision else {
        return Err(build_error(&format!("is already {}", status.state)));
    };
    let content = hold::get_content(view, &id)?.ok_or_else(|| build_error("must be sent again by its submitter"))?;
    let rule = get_kind_policy(view, &record.kind)?.and_then(|policy| policy.approval);
    // The sum of its group may need the approval.
    let rule = rule.filter(|rule| rule.applies_to(hold.spend.as_ref()) || content.submission.get_group().is_some());
    let rule = rule.ok_or_else(|| build_error("needs no approval"))?;
    if !may_approve(view, &rule, &content.submission, principal)? {
        let message = format!("member {:?} is not an approver of action {request_id:?}", principal.member);
        return Err(Error::PermissionDenied(message));
    }
    if content_hash.is_some_and(|hash| hash != format_hash(record.content_hash)) {
        return Err(build_error("has other content than content_hash names; list the approvals again"));
    }
    if known.is_some_and(|known| known.verdict == Verdict::Denied) {
        return Err(build_error("is already denied"));
    }
    // A denial needs no payload, and may take back an approval whose action still waits.
    if verdict == Verdict::Approved && hold.cause.reason != Reason::NeedsApproval {
        return Err(build_error(&format!("does not wait for an approval: {}", hold.cause.detail)));
    }
    let (content_hash, approver, time_ms) = (record.content_hash, principal.clone(), context.now_ms);
    let stored = StoredVerdict { verdict, content_hash, approver, time_ms, nonce };
    system::write_value(view, &id.build_key(VERDICT_PREFIX), &stored)?;
    let mut condition = Condition::for_approval(&content.principal.member)?;
    condition.mark_approval_due();
    let entry = hold::IndexEntry { condition, expires_at_ms: hold.expires_at_ms };
    hold::set_index_entry(context, &id, Some(entry)).map(|()| Response::Status(status.into()))
}

/// Adds the submitter if one waiting action has `request_id`. Otherwise the approver's own action with that id would be meant.
fn qualify_request_id(view: &mut dyn ItemView, request_id: &str) -> Result<String> {
    let index = HoldIndex::load(view)?;
    let names =
        index.iter_ids().filter(|id| id.request_id == request_id).map(|id| format!("{}:{request_id}", id.device));
    match &names.collect::<Vec<_>>()[..] {
        [] => Ok(request_id.to_owned()),
        [name] => Ok(name.clone()),
        names => Err(Error::InvalidInput(format!(
            "several devices have a waiting action with request_id {request_id:?}; name the submitter, as in {names:?}"
        ))),
    }
}

fn find_currency(view: &mut dyn ItemView, spend: Option<&Spend>) -> Result<Option<String>> {
    spend.map(|spend| Ok(escrow::get_budget_status(view, &spend.budget, None)?.currency)).transpose()
}

fn list_grouped_actions(
    view: &mut dyn ItemView,
    device: DeviceId,
    request_ids: &[String],
) -> Result<Vec<GroupedAction>> {
    let mut actions = Vec::new();
    for request_id in request_ids {
        if let Some(Content { submission, .. }) = hold::get_content(view, &ActionId::new(request_id, device))? {
            let currency = find_currency(view, submission.spend.as_ref())?;
            actions.push(GroupedAction { kind: submission.kind, spend: submission.spend, currency });
        }
    }
    Ok(actions)
}

/// Returns a page of the actions after `after` that wait for an approver, and that the principal may read.
pub(super) fn list_approvals(context: &mut Context<'_>, after: Option<&ActionId>) -> Result<Response> {
    let (view, principal) = (&mut *context.transaction, context.principal);
    let (policy, mut entries) = (get_policy(view)?, HoldIndex::load(view)?.0);
    entries.retain(|(id, entry)| Some(id) > after && context.now_ms < entry.expires_at_ms);
    entries.sort_by(|(left, _), (right, _)| left.cmp(right));
    let (mut approvals, mut byte_count, mut groups) = (Vec::new(), 0, BTreeMap::new());
    for (id, entry) in entries {
        if matches!(entry.condition, Condition::Approval { is_due: false, .. })
            && let Some(Decision::Held(hold)) = get_record_or_hold(view, &id)?.map(|record| record.decision)
            && hold.cause.reason == Reason::NeedsApproval
            && let Some(Content { principal: submitter, submission }) = hold::get_content(view, &id)?
            && let Some(rule) = policy.get_kind(&submission.kind).and_then(|terms| terms.approval.as_ref())
            && may_read(view, &submission, principal)?
        {
            if byte_count >= MAX_PAGE_VALUE_BYTES {
                return Ok(Response::Approvals { approvals, has_more: true });
            }
            let group_actions = match submission.get_group() {
                Some(group) => match groups.entry((id.device, group.request_ids.clone())) {
                    Entry::Occupied(entry) => Vec::clone(entry.get()),
                    Entry::Vacant(entry) => {
                        entry.insert(list_grouped_actions(view, id.device, &group.request_ids)?).clone()
                    }
                },
                None => Vec::new(),
            };
            let convert = |write: PreparedWrite| ActionWrite { key: write.key, value: write.value };
            let approval = PendingApproval {
                is_approver: may_approve(view, rule, &submission, principal)?,
                request_id: id.request_id,
                device: id.device,
                member: submitter.member,
                kind: submission.kind,
                scope: None,
                content_hash: format_hash(submission.content_hash),
                currency: find_currency(view, submission.spend.as_ref())?,
                spend: submission.spend,
                group_actions,
                payload: submission.payload,
                writes: submission.writes.into_iter().map(convert).collect(),
                writes_on_success: submission.extension.writes_on_success.into_iter().map(convert).collect(),
                group_id: submission.extension.relations.group.map(|group| group.group_id),
                expires_at_ms: hold.expires_at_ms,
            };
            byte_count += postcard::experimental::serialized_size(&approval)?;
            approvals.push(approval);
        }
    }
    Ok(Response::Approvals { approvals, has_more: false })
}
