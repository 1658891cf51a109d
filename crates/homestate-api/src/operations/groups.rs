//! The submission of a group of actions.

use homestate_core::token::ReadToken;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::actions::build_submitter;
use crate::{
    ActionGroup, DEFAULT_ACTION_TIMEOUT_S, GroupStatus, LocalBackend, Result, convert_timeout, item::is_false,
    local::ExecuteOnDevice,
};

/// The other fields are those of `action/submit`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitGroup {
    pub group: ActionGroup,
    #[serde(default)]
    pub offline: bool,
    pub timeout_s: Option<f64>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "homestate_core::limits::deserialize_short_list"
    )]
    pub session_reads: Vec<ReadToken>,
}

impl ExecuteOnDevice for SubmitGroup {
    async fn execute(self, backend: &LocalBackend) -> Result<GroupStatus> {
        let timeout = convert_timeout(self.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let caller = Some(build_submitter(backend, self.overwrite, self.session.as_deref(), &self.session_reads));
        Ok(match backend.require_cloud() {
            Ok(device) if !self.offline => device.run_group_as(caller, self.group, timeout).await?,
            _ => block_in_place(|| backend.get_device().submit_group_as(caller, self.group))?,
        })
    }
}
