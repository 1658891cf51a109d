//! The answers to "why did it do that?": one action's audit, and the listing of the recent actions.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ActionState, ActionStatus, ActionWrite, JsonText, KindPolicy, Outcome, Reason};
use crate::{DeviceId, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ActionAudit {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub member: Option<String>,
    pub kind: String,
    pub state: ActionState,
    pub status: ActionStatus,
    /// False after about 90 days, and for an action of a release before 0.4.0. It then has no reads, payload or policy.
    pub has_detail: bool,
    /// By the gate's clock, or by the device's until the gate has the action.
    pub submitted_at_ms: Option<i64>,
    /// By the clock of the gate or of the device that decided.
    pub decided_at_ms: Option<i64>,
    pub reads: Vec<AuditedRead>,
    /// The reads beyond the first 1 KiB, and those of unreadable scopes.
    pub omitted_read_count: usize,
    /// Other replicas than the submitter have it only up to 8 KiB, and only for an approval or the cloud executor.
    pub payload: Option<JsonText>,
    /// The terms of its kind when it was last checked.
    pub policy: Option<KindPolicy>,
    pub approved_by: Option<Approver>,
    pub denied_by: Option<Approver>,
    /// Of the approval or the denial.
    pub answered_at_ms: Option<i64>,
    /// What a report has charged beyond both the policy's `above` and the approved amount.
    pub unapproved_amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Approver {
    pub member: String,
    pub device: DeviceId,
}

/// One declared read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AuditedRead {
    /// `None` for the default scope.
    pub scope: Option<String>,
    /// The key, or the prefix.
    pub key: String,
    pub is_prefix: bool,
    /// Those that the read returned. For prefixes: up to 100 together that were live at the first check, and those of `items`.
    pub versions: Vec<Version>,
    /// The values that the read returned and that no write has replaced. An audit has up to 100, of 1 MiB together.
    pub items: Vec<ActionWrite>,
    /// `items` is all that the read returned.
    pub has_all_items: bool,
}

/// Selects the actions that match every field that is present.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ActionQuery {
    pub state: Option<ActionState>,
    pub reason: Option<Reason>,
    pub outcome: Option<Outcome>,
    pub kind: Option<String>,
    /// Of the submitter.
    pub member: Option<String>,
    /// The submitter.
    pub device: Option<DeviceId>,
    /// The empty name is the default scope.
    pub scope: Option<String>,
    /// Of the declared spend.
    pub budget: Option<String>,
    pub contested: Option<bool>,
    pub overcharged: Option<bool>,
    /// The earliest `submitted_at_ms`.
    pub since_ms: Option<i64>,
    /// The first `submitted_at_ms` that is too late.
    pub until_ms: Option<i64>,
    /// The most actions in the page. An HTTP API allows 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
    /// `next_page` of the previous page.
    pub page: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ActionList {
    /// Newest first, by `submitted_at_ms`. It omits unreadable scopes.
    pub actions: Vec<ActionStatus>,
    /// On every page but the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_page: Option<String>,
}

impl ActionQuery {
    /// `status` is in the caller's form, with its member and its time.
    pub(crate) fn matches(&self, status: &ActionStatus) -> bool {
        fn allows<T: PartialEq>(expected: Option<T>, actual: Option<T>) -> bool {
            expected.is_none() || expected == actual
        }
        allows(self.state, Some(status.state))
            && allows(self.reason, status.reason)
            && allows(self.outcome, status.outcome)
            && allows(self.kind.as_ref(), Some(&status.kind))
            && allows(self.member.as_ref(), status.member.as_ref())
            && allows(self.device, Some(status.device))
            && allows(self.scope.as_deref(), Some(status.scope.as_deref().unwrap_or_default()))
            && allows(self.budget.as_ref(), status.spend.as_ref().map(|spend| &spend.budget))
            && allows(self.contested, Some(status.contested))
            && allows(self.overcharged, Some(status.overcharged))
            && status.submitted_at_ms >= self.since_ms
            && self.until_ms.is_none_or(|until_ms| status.submitted_at_ms < Some(until_ms))
    }
}
