//! The policy's approval rule, and what an approver is shown.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ActionWrite, JsonText, Spend, validate_name};
use crate::{DeviceId, Error, Result, Role};

/// Holds an action until an approver has approved it. Without `roles` and `members`, the approvers are the owners.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ApprovalRule {
    /// The largest amount of an action or a group that needs no approval. It makes `spend` mandatory. Without it every action needs one.
    pub above: Option<u64>,
    pub roles: Vec<Role>,
    pub members: Vec<String>,
}

impl ApprovalRule {
    pub(crate) fn validate(&self) -> Result<()> {
        self.members.iter().try_for_each(|member| validate_name("an approval member", member))?;
        if self.members.iter().any(|member| member == "cloud") {
            return Err(Error::InvalidInput("the member \"cloud\" cannot approve".to_owned()));
        }
        Ok(())
    }

    pub fn applies_to(&self, spend: Option<&Spend>) -> bool {
        self.above.is_none_or(|above| spend.is_none_or(|spend| spend.amount > above))
    }

    pub fn is_approver(&self, member: &str, role: Role) -> bool {
        let has_default_approvers = self.roles.is_empty() && self.members.is_empty();
        self.roles.contains(&role)
            || self.members.iter().any(|approver| approver == member)
            || (has_default_approvers && role == Role::Owner)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    Approved,
    /// Wins a merge.
    Denied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalAnswer {
    /// As for a status, `DEVICE:REQUEST_ID` names the submitter too.
    pub request_id: String,
    pub verdict: Verdict,
    /// The [`PendingApproval::content_hash`] of what the approver saw.
    pub content_hash: Option<String>,
    /// Random, and the same in each copy of the request, so that a repetition after a failover succeeds.
    pub nonce: u64,
}

/// An action that waits for an approver, with the content that an approval would bind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PendingApproval {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub member: String,
    pub kind: String,
    /// `None` for the default scope.
    #[serde(default)]
    pub scope: Option<String>,
    /// Identifies the content. An approval that names it fails for any other.
    pub content_hash: String,
    pub spend: Option<Spend>,
    /// Of the spend's budget.
    pub currency: Option<String>,
    pub payload: Option<JsonText>,
    pub writes: Vec<ActionWrite>,
    pub writes_on_success: Vec<ActionWrite>,
    pub group_id: Option<String>,
    /// Every action of its group, this one included. They commit together, also those that need no approval.
    #[serde(default)]
    pub group_actions: Vec<GroupedAction>,
    pub expires_at_ms: i64,
    /// The member that asked is an approver of the action.
    pub is_approver: bool,
}

/// An action that an approval releases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupedAction {
    pub kind: String,
    pub spend: Option<Spend>,
    /// Of the spend's budget.
    pub currency: Option<String>,
}
