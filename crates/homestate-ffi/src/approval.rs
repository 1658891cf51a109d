//! The record of an action that waits for an approver.

use homestate_core::contract::{self, Spend};

use crate::ActionWrite;

#[derive(uniffi::Record)]
pub struct PendingApproval {
    pub request_id: String,
    /// The submitter.
    pub device: String,
    pub member: String,
    pub kind: String,
    /// Identifies the content. An answer that names it fails for any other.
    pub content_hash: String,
    pub spend: Option<Spend>,
    pub currency: Option<String>,
    pub payload_json: Option<String>,
    pub writes: Vec<ActionWrite>,
    pub writes_on_success: Vec<ActionWrite>,
    pub group_id: Option<String>,
    pub expires_at_ms: i64,
    /// This device's member is an approver of the action.
    pub is_approver: bool,
    pub scope: Option<String>,
}

impl From<contract::PendingApproval> for PendingApproval {
    fn from(approval: contract::PendingApproval) -> Self {
        Self {
            request_id: approval.request_id,
            device: approval.device.to_string(),
            member: approval.member,
            kind: approval.kind,
            scope: approval.scope,
            content_hash: approval.content_hash,
            spend: approval.spend,
            currency: approval.currency,
            payload_json: approval.payload.map(|payload| payload.as_str().to_owned()),
            writes: approval.writes.into_iter().map(Into::into).collect(),
            writes_on_success: approval.writes_on_success.into_iter().map(Into::into).collect(),
            group_id: approval.group_id,
            expires_at_ms: approval.expires_at_ms,
            is_approver: approval.is_approver,
        }
    }
}
