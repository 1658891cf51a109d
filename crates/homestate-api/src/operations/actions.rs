//! The submission, the status and the settlement of actions.

use std::sync::Arc;

use homestate::Caller;
pub use homestate_core::contract::{ActionAudit, ActionList, ActionQuery as ListActions};
use homestate_core::{DeviceId, contract::ActionId, token::ReadToken};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::{read::build_page_error, sync::OPTIONAL_SYNC_TIMEOUT};
use crate::{
    Action, ActionState, ActionStatus, LocalBackend, Outcome, Report, Result, convert_timeout, item::is_false,
    local::ExecuteOnDevice, resolve_limit,
};

pub const DEFAULT_ACTION_TIMEOUT_S: f64 = 15.0;

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitAction {
    pub action: Action,
    /// Do not connect or wait for the gate. Ignored by a cloud node.
    #[serde(default)]
    pub offline: bool,
    /// How long to wait for a decision before the action is returned as held. By default 15.
    pub timeout_s: Option<f64>,
    /// Allows a write that no read covers to supersede another writer's version. Otherwise the submission is refused with
    /// the current item.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
    /// As the header `Homestate-Session`, for a request without one. Ignored by a cloud node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
    /// The client's reads of keys that the action writes. They select what those writes supersede,
    /// and the gate does not check them.
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "homestate_core::limits::deserialize_short_list"
    )]
    pub session_reads: Vec<ReadToken>,
}

impl ExecuteOnDevice for SubmitAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        let timeout = convert_timeout(self.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let caller = Some(build_submitter(backend, self.overwrite, self.session.as_deref(), &self.session_reads));
        Ok(match backend.require_cloud() {
            Ok(device) if !self.offline => device.run_action_as(caller, self.action, timeout).await?,
            _ => backend.get_device().run_action_offline_as(caller, self.action).await?,
        })
    }
}

/// Returns the caller of a submission with these fields of [`SubmitAction`].
pub(super) fn build_submitter(
    backend: &LocalBackend,
    overwrite: bool,
    session: Option<&str>,
    session_reads: &[ReadToken],
) -> Arc<Caller> {
    let caller = backend.get_caller();
    let session = session.filter(|_| caller.is_anonymous()).map(|name| Caller::for_session(name.as_bytes()));
    let caller = session.as_ref().unwrap_or(&caller).with_session_reads(session_reads);
    Arc::new(if overwrite { caller.with_overwrite() } else { caller })
}

pub(super) fn format_action_page(device: DeviceId, request_id: &str) -> String {
    format!("{device}:{request_id}")
}

pub(super) fn parse_action_page(text: &str) -> Result<ActionId> {
    text.split_once(':')
        .and_then(|(device, id)| Some(ActionId::new(id, device.parse().ok()?)))
        .ok_or_else(build_page_error)
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainAction {
    pub action: Action,
}

impl ExecuteOnDevice for ExplainAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        Ok(block_in_place(|| backend.get_device().explain_action(&self.action))?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GetActionStatus {
    pub request_id: String,
}

impl ExecuteOnDevice for GetActionStatus {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        Ok(block_in_place(|| backend.get_device().get_action_status(&self.request_id))?)
    }
}

impl ExecuteOnDevice for ListActions {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionList> {
        let query = Self { limit: Some(resolve_limit(self.limit)?), ..self };
        Ok(block_in_place(|| backend.get_device().query_actions(&query))?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AuditAction {
    /// `DEVICE:REQUEST_ID` names the submitter too.
    pub request_id: String,
}

impl ExecuteOnDevice for AuditAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionAudit> {
        Ok(block_in_place(|| backend.get_device().audit_action(&self.request_id))?)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelAction {
    pub request_id: String,
    /// Do not connect; a later sync sends the cancellation. Ignored by a cloud node.
    #[serde(default, skip_serializing_if = "is_false")]
    pub offline: bool,
}

impl ExecuteOnDevice for CancelAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        let status = block_in_place(|| backend.get_device().cancel_action(&self.request_id))?;
        // The `unknown` of a commit that a restore has lost may hide a pending effect.
        let may_be_pending = status.outcome.is_none_or(|outcome| outcome == Outcome::Unknown);
        // The gate decides an action that was sent. If it is unreachable, a later sync sends the cancellation.
        if (status.state == ActionState::Held || (status.state == ActionState::Committed && may_be_pending))
            && !self.offline
            && let Ok(device) = backend.require_cloud()
            && let Err(error) = device.sync_without_effects(OPTIONAL_SYNC_TIMEOUT).await
        {
            tracing::warn!("the change is saved on this device and has not reached the cloud: {error}");
        }
        GetActionStatus { request_id: self.request_id }.execute(backend).await
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReportOutcome {
    pub request_id: String,
    pub report: Report,
    /// Allows the report's writes to supersede another writer's version. Otherwise it is refused with the current item.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
}

impl ExecuteOnDevice for ReportOutcome {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        let Self { request_id, report, overwrite } = self;
        let caller = Some(backend.get_reporter(overwrite));
        Ok(match backend.require_cloud() {
            Ok(device) => device.sync_and_report_outcome(caller, &request_id, report, OPTIONAL_SYNC_TIMEOUT).await?,
            Err(_) => block_in_place(|| backend.get_device().report_outcome_as(caller, &request_id, report))?,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RefundAction {
    pub request_id: String,
    /// A retry with the same id refunds once.
    pub refund_id: String,
    pub amount: u64,
}

impl ExecuteOnDevice for RefundAction {
    async fn execute(self, backend: &LocalBackend) -> Result<ActionStatus> {
        Ok(backend.require_cloud()?.refund_action(&self.request_id, &self.refund_id, self.amount).await?)
    }
}
