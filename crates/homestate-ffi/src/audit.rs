//! The audit of an action, and the filtered listing of actions.

use homestate_core::contract::{self, ActionState, Outcome};

use crate::{ActionStatus, ActionWrite, Device, error::Result};

/// A write that has refused an action, stopped its effect or contested its commit.
#[derive(uniffi::Record)]
pub struct KeyChange {
    pub key: String,
    pub scope: Option<String>,
    pub device: String,
    pub member: Option<String>,
    /// By the author's clock.
    pub time_ms: i64,
}

impl From<contract::KeyChange> for KeyChange {
    fn from(contract::KeyChange { key, scope, device, member, time_ms }: contract::KeyChange) -> Self {
        Self { key, scope, device: device.to_string(), member, time_ms }
    }
}

#[derive(uniffi::Record)]
pub struct AuditedRead {
    pub scope: Option<String>,
    /// The key, or the prefix.
    pub key: String,
    pub is_prefix: bool,
    pub versions: Vec<String>,
    /// The values that the read returned and that no write has replaced.
    pub items: Vec<ActionWrite>,
    pub has_all_items: bool,
}

impl From<contract::AuditedRead> for AuditedRead {
    fn from(
        contract::AuditedRead { scope, key, is_prefix, versions, items, has_all_items }: contract::AuditedRead,
    ) -> Self {
        let (versions, items) =
            (versions.iter().map(ToString::to_string).collect(), items.into_iter().map(Into::into).collect());
        Self { scope, key, is_prefix, versions, items, has_all_items }
    }
}

#[derive(uniffi::Record)]
pub struct Approver {
    pub member: String,
    pub device: String,
}

impl From<contract::Approver> for Approver {
    fn from(contract::Approver { member, device }: contract::Approver) -> Self {
        Self { member, device: device.to_string() }
    }
}

#[derive(uniffi::Record)]
pub struct ActionAudit {
    /// With its `member` and `submitted_at_ms`.
    pub status: ActionStatus,
    /// False after about 90 days. It then has no reads, payload or policy.
    pub has_detail: bool,
    pub decided_at_ms: Option<i64>,
    pub reads: Vec<AuditedRead>,
    pub omitted_read_count: u64,
    pub payload_json: Option<String>,
    /// The terms of its kind when it was last checked.
    pub policy_json: Option<String>,
    pub approved_by: Option<Approver>,
    pub denied_by: Option<Approver>,
    pub answered_at_ms: Option<i64>,
    /// What a report has charged beyond both the policy's `above` and the approved amount.
    pub unapproved_amount: u64,
}

/// Selects the actions that match every field that is present.
#[derive(uniffi::Record)]
pub struct ActionQuery {
    #[uniffi(default = None)]
    pub state: Option<ActionState>,
    /// Such as `stale_read`.
    #[uniffi(default = None)]
    pub reason: Option<String>,
    #[uniffi(default = None)]
    pub outcome: Option<Outcome>,
    #[uniffi(default = None)]
    pub kind: Option<String>,
    #[uniffi(default = None)]
    pub member: Option<String>,
    #[uniffi(default = None)]
    pub device: Option<String>,
    /// The empty name is the default scope.
    #[uniffi(default = None)]
    pub scope: Option<String>,
    #[uniffi(default = None)]
    pub budget: Option<String>,
    #[uniffi(default = None)]
    pub contested: Option<bool>,
    #[uniffi(default = None)]
    pub overcharged: Option<bool>,
    #[uniffi(default = None)]
    pub since_ms: Option<i64>,
    #[uniffi(default = None)]
    pub until_ms: Option<i64>,
    #[uniffi(default = None)]
    pub limit: Option<u32>,
    /// `next_page` of the previous page.
    #[uniffi(default = None)]
    pub page: Option<String>,
}

#[derive(uniffi::Record)]
pub struct ActionList {
    /// Newest first.
    pub actions: Vec<ActionStatus>,
    pub next_page: Option<String>,
}

#[uniffi::export]
impl Device {
    /// Returns what the action read, its payload, the policy's terms, its member, its approver and its times.
    pub fn audit_action(&self, request_id: String) -> Result<ActionAudit> {
        let audit = self.get_handle()?.audit_action(&request_id)?;
        Ok(ActionAudit {
            status: audit.status.into(),
            has_detail: audit.has_detail,
            decided_at_ms: audit.decided_at_ms,
            reads: audit.reads.into_iter().map(Into::into).collect(),
            omitted_read_count: audit.omitted_read_count as u64,
            payload_json: audit.payload.map(|payload| payload.as_str().to_owned()),
            policy_json: audit.policy.map(|policy| serde_json::json!(policy).to_string()),
            approved_by: audit.approved_by.map(Into::into),
            denied_by: audit.denied_by.map(Into::into),
            answered_at_ms: audit.answered_at_ms,
            unapproved_amount: audit.unapproved_amount,
        })
    }

    pub fn query_actions(&self, query: ActionQuery) -> Result<ActionList> {
        let list = self.get_handle()?.query_actions(&contract::ActionQuery {
            state: query.state,
            reason: query.reason.as_deref().map(str::parse).transpose()?,
            outcome: query.outcome,
            kind: query.kind,
            member: query.member,
            device: query.device.as_deref().map(str::parse).transpose()?,
            scope: query.scope,
            budget: query.budget,
            contested: query.contested,
            overcharged: query.overcharged,
            since_ms: query.since_ms,
            until_ms: query.until_ms,
            limit: query.limit.map(|limit| limit as usize),
            page: query.page,
        })?;
        Ok(ActionList { actions: list.actions.into_iter().map(Into::into).collect(), next_page: list.next_page })
    }
}
