//! Shows and sets a household's storage quota.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use homestate_core::{HouseholdId, Principal, Role, quota::get_quota_bytes, request::Request};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Node, NodeResult, http::JsonBody};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetQuota {
    /// At least 1 MiB. A household that already has more loses nothing.
    pub quota_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct QuotaUsage {
    pub quota_bytes: u64,
    /// The uncompressed size of the live writes.
    pub used_bytes: u64,
}

pub(super) async fn get_quota(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
) -> NodeResult<Json<QuotaUsage>> {
    let usage = node.read_household(household, |log| {
        Ok(QuotaUsage { quota_bytes: get_quota_bytes(log)?, used_bytes: log.count_live_bytes(0)? })
    });
    usage.await.map(Json)
}

pub(super) async fn set_quota(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(SetQuota { quota_bytes }): JsonBody<SetQuota>,
) -> NodeResult<Json<QuotaUsage>> {
    node.submit_at_leader(household, Principal::for_cloud(Role::Owner), Request::SetQuota { quota_bytes }).await?;
    get_quota(State(node), Path(household)).await
}
