//! What the gate is asked, what it answers, and the events to which it reacts.

use serde::{Deserialize, Serialize};

use super::{
    Action, ActionGroup, ActionId, ActionRecord, ActionState, ActionStatus, ApprovalAnswer, Cause, ContentHash,
    EffectResult, EffectState, GroupStatus, Outbox, PendingApproval, Permit, Policy, Process, Report, Submission,
};
use crate::{
    DeviceId, Position,
    id::HolderId,
    item::OnUnread,
    model::budget::{BudgetChange, BudgetDefinition, Directive},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a request is moved once and never stored")]
pub enum Request {
    /// From a device. Answered by [`Response::Gate`], or by [`Response::Done`] if the device must send it again with the
    /// current policy's executor and without overtaking.
    Submit {
        submission: Box<Submission>,
        /// The other undecided actions of its group.
        followers: Vec<Submission>,
        attempt: Attempt,
    },
    /// From a device, for an action that it may have sent. Answered by [`Response::Gate`].
    CancelSubmission {
        request_id: String,
        content_hash: ContentHash,
        kind: String,
    },
    /// From a device: registers its holder, rebalances the shares and returns the ids of sync waits.
    Settle {
        holder: HolderId,
        wait_ids: Vec<i64>,
    },

    /// From a principal that has no replica. Answered, like the next four, by [`Response::Status`].
    SubmitAction(Action),
    /// Applies the expiry of a held action, which a read of the log does not.
    GetStatus {
        request_id: String,
    },
    Cancel {
        request_id: String,
    },
    Report {
        request_id: String,
        report: Report,
        on_unread: OnUnread,
    },
    Refund {
        request_id: String,
        refund_id: String,
        amount: u64,
    },

    /// Owner only, like the next six.
    SetPolicy(Policy),
    SetBudget {
        name: String,
        definition: BudgetDefinition,
    },
    /// As [`Self::SetBudget`], with options.
    ChangeBudget {
        name: String,
        change: BudgetChange,
    },
    /// As [`Self::ChangeBudget`]. `None` keeps the parent or the member, and an empty name removes it.
    ChangeAllowance {
        name: String,
        change: BudgetChange,
        parent: Option<String>,
        member: Option<String>,
    },
    /// Replaces the target shares. An empty list returns to the automatic split.
    SplitBudget {
        name: String,
        targets: Vec<(DeviceId, u64)>,
    },
    /// Sets the device's target to 0 until the next split.
    RevokeShare {
        name: String,
        device: DeviceId,
    },
    /// Charges a lost holder's share, once every other device has synchronized.
    WriteOffShare {
        name: String,
        device: DeviceId,
        /// Accepts that a transfer which no donor has reported may be charged twice.
        is_forced: bool,
    },

    /// Operator only, like the rest.
    ApplyDirective(Directive),
    /// Rechecks an effect. `retry_window_ms` is present for an idempotent target. Answered, like
    /// [`Self::StartAttempt`] and [`Self::SkipEffect`], by [`Response::Effect`].
    CheckEffect {
        id: ActionId,
        retry_window_ms: Option<u64>,
    },
    /// Takes back the start record of an attempt that sent nothing.
    ReleaseEffect {
        id: ActionId,
        dispatcher: u64,
    },
    /// Changes the time in the start record, to show a new leader that the attempt still runs.
    RenewAttempt {
        id: ActionId,
    },
    /// Also writes the start record. `dispatcher` is a random id of one attempt, other than 0.
    StartAttempt {
        id: ActionId,
        dispatcher: u64,
        retry_window_ms: Option<u64>,
    },
    FinishEffect {
        id: ActionId,
        result: EffectResult,
    },
    /// Ends an effect for whose kind no target is configured.
    SkipEffect {
        id: ActionId,
    },
    /// Answered by [`Response::Outbox`].
    GetOutbox,

    /// From a device, ahead of a large [`Self::Submit`] that an earlier session may have delivered. Answered by
    /// [`Response::Gate`] without a permit, by [`Response::Done`] if the record is large, or by an error.
    FindSubmission {
        request_id: String,
        content_hash: ContentHash,
    },
    /// Operator only. Stores a target's `Retry-After` for later leaders. It is never sent to another node.
    DeferEffect {
        id: ActionId,
        delay_ms: u64,
    },
    /// As [`Self::SubmitAction`]. Answered by [`Response::Group`].
    SubmitGroup(ActionGroup),
    /// From an approver's device. The gate decides the action at the end of the round. Answered by [`Response::Status`]
    /// with the status before that.
    AnswerApproval(ApprovalAnswer),
    /// Answered by [`Response::Approvals`].
    ListApprovals {
        after: Option<ActionId>,
    },
}

impl Request {
    /// Reports whether the request changes the policy or a budget, so that a late copy could undo a later change.
    pub fn is_owner_change(&self) -> bool {
        matches!(
            self,
            Self::SetPolicy(_)
                | Self::SetBudget { .. }
                | Self::ChangeBudget { .. }
                | Self::ChangeAllowance { .. }
                | Self::SplitBudget { .. }
                | Self::RevokeShare { .. }
                | Self::WriteOffShare { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// A replica shows the request's result once its cursor has reached `position`.
    Done {
        position: Position,
        now_ms: i64,
    },
    Gate {
        reply: GateReply,
        now_ms: i64,
    },
    Status(Box<ActionStatus>),
    Effect(EffectState),
    Outbox(Outbox),
    Group(GroupStatus),
    Approvals {
        /// By request id.
        approvals: Vec<PendingApproval>,
        has_more: bool,
    },
}

impl Response {
    pub fn is_decision(&self) -> bool {
        match self {
            Self::Gate { reply, .. } => matches!(reply, GateReply::Decided { .. }),
            Self::Status(status) => status.state != ActionState::Held,
            _ => false,
        }
    }
}

/// A change in the household that held actions, budgets or effects may be waiting for.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The principal uploaded writes to these system keys.
    SystemWrites(Vec<String>),
    /// The cloud has lost part of its log.
    RestoreBegan,
    /// No store is awaited any more. It follows [`Self::RestoreBegan`] at once if none was.
    RestoreEnded,
    /// A store that was not awaited has uploaded what it had from before a restore.
    LateReport,
    /// A membership request removed this device.
    DeviceRemoved(DeviceId),
    /// The time that the last call of [`super::get_next_deadline_ms`] returned has come, or the server
    /// asked for an evaluation.
    Timer,
}

/// What differs between the requests for one submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The time since the action was submitted, as the device measures or estimates it.
    pub age_ms: i64,
    /// A reading of the authority's clock from before the submission. It bounds `age_ms`.
    pub not_before_ms: Option<i64>,
    /// The time of the submission by the authority's clock. It takes the place of `age_ms`.
    pub submitted_at_ms: Option<i64>,
    /// The action has expired under the policy of its submission, and is sent only to be refused. It does not apply to the
    /// followers.
    pub is_expired: bool,
    /// No other session has had a request for this submission.
    pub is_first_session: bool,
    /// The process that asks for the permit of [`Executor::Device`].
    pub process: Option<Process>,
    /// The submitter's cursor, if the request has overtaken pending writes. None of those can affect its decision.
    pub overtaking_cursor: Option<crate::Cursor>,
}

impl Attempt {
    /// Returns the time of the submission by the authority's clock, for a request that arrives at `now_ms`.
    pub fn compute_submission_time_ms(&self, now_ms: i64) -> i64 {
        let time_ms = self.submitted_at_ms.unwrap_or(now_ms.saturating_sub(self.age_ms.max(0)));
        self.not_before_ms.map_or(time_ms, |bound_ms| time_ms.max(bound_ms))
    }
}

impl Request {
    /// Removes from the reads of an overtaking submission the writes that `view` still lacks, which would make each of
    /// its prefixes stale. A log that lacks the submitter's cursor may lack other writes too, so nothing is removed then.
    pub fn remove_overtaken_writes(&mut self, view: &mut dyn crate::view::ItemView) -> crate::Result<()> {
        if let Self::Submit { submission, attempt: Attempt { overtaking_cursor: Some(cursor), .. }, .. } = self
            && view.contains_cursor(*cursor)?
        {
            for (knowledge, _) in &mut submission.reads.groups {
                let limit_version = |version: crate::Version| {
                    Ok(crate::Version {
                        sequence: version.sequence.min(view.get_highest_sequence(version.actor)?),
                        ..version
                    })
                };
                knowledge.unpositioned =
                    knowledge.unpositioned.iter().map(limit_version).collect::<crate::Result<_>>()?;
            }
        }
        Ok(())
    }
}

/// The gate's answer to a submission or a cancellation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GateReply {
    Decided {
        record: ActionRecord,
        permit: Permit,
    },
    /// The gate has stored the action. Its decision arrives with the log.
    Held {
        record: ActionRecord,
        /// Present if the wait is bounded by seconds.
        decision_delay_ms: Option<u64>,
    },
    /// The action must wait, and the gate held [`super::MAX_HELD_ACTIONS`] others at `position`. Nothing was stored.
    Full {
        cause: Cause,
        position: Position,
        /// The slots that the request needs under the limit that `cause` names.
        slot_count: usize,
    },
}
