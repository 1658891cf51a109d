//! Approvals. Only a backend [with the approver's rights](LocalBackend::with_approver_rights) answers one.

use homestate_core::contract::{ActionId, Verdict};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::actions::{format_action_page, parse_action_page};
use crate::{ActionStatus, LocalBackend, PendingApproval, Result, local::ExecuteOnDevice};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListApprovals {
    /// `next_page` of the previous page.
    pub page: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ApprovalList {
    /// By request id.
    pub approvals: Vec<PendingApproval>,
    /// On every page but the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_page: Option<String>,
}

impl ListApprovals {
    /// Returns the action that the page follows.
    pub fn parse_page(&self) -> Result<Option<ActionId>> {
        self.page.as_deref().map(parse_action_page).transpose()
    }
}

impl ApprovalList {
    /// `next` is the stored id that the next page follows.
    pub fn new(approvals: Vec<PendingApproval>, next: Option<ActionId>) -> Self {
        Self { approvals, next_page: next.map(|last| format_action_page(last.device, &last.request_id)) }
    }
}

impl ExecuteOnDevice for ListApprovals {
    async fn execute(self, backend: &LocalBackend) -> Result<ApprovalList> {
        let (approvals, next) = backend.require_cloud()?.list_approvals_page(self.parse_page()?).await?;
        Ok(ApprovalList::new(approvals, next))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ApproveAction {
    /// `DEVICE:REQUEST_ID` names the submitter too.
    pub request_id: String,
    /// From `action/approvals`. The request fails if the action has other content.
    pub content_hash: Option<String>,
}

impl ExecuteOnDevice for ApproveAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        backend.require_approver_rights("approve an action")?;
        Ok(backend.require_cloud()?.answer_approval(&self.request_id, Verdict::Approved, self.content_hash).await?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DenyAction {
    /// `DEVICE:REQUEST_ID` names the submitter too.
    pub request_id: String,
    /// From `action/approvals`. The request fails if the action has other content.
    pub content_hash: Option<String>,
}

impl ExecuteOnDevice for DenyAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        backend.require_approver_rights("deny an action")?;
        Ok(backend.require_cloud()?.answer_approval(&self.request_id, Verdict::Denied, self.content_hash).await?)
    }
}
