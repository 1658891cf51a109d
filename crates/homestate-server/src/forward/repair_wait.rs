//! A leader that finds its copy of a household damaged repairs it from another replica, and the request waits for that.

use std::time::Duration;

use axum::{
    http::{HeaderValue, StatusCode},
    response::{IntoResponse, Response},
};
use homestate_core::HouseholdId;

use crate::{Node, NodeError, NodeResult};

/// Marks a 503 whose cause has ended. It stays between nodes.
pub(super) const REPAIRED_HEADER: &str = "homestate-repaired";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A longer repair is left to the client's retries.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// Returns `false` if no replica can repair this leader's copy of `household`.
    pub(crate) async fn wait_for_repair(&self, household: HouseholdId) -> NodeResult<bool> {
        while self.storage.list_damaged_households().contains(&household) {
            self.require_led_term(household.shard)?;
            if self.consensus.has_repair_failed(household.shard, household.suffix).await? {
                return Ok(false);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    }
}

/// Replaces the leader's `response` by a 503 if damage caused it, unless that damage is beyond repair.
pub(super) async fn replace_damage_error(node: &Node, household: HouseholdId, response: Response) -> Response {
    if response.status() != StatusCode::INTERNAL_SERVER_ERROR
        || !node.storage.list_damaged_households().contains(&household)
    {
        return response;
    }
    let cause = format!("the leader's copy of household {household} was damaged, and is copied from another replica");
    let mut replacement = NodeError::Unavailable(cause).into_response();
    match tokio::time::timeout(REQUEST_TIMEOUT, node.wait_for_repair(household)).await {
        Ok(Ok(false)) => return response,
        Ok(Ok(true)) => _ = replacement.headers_mut().insert(REPAIRED_HEADER, HeaderValue::from_static("true")),
        Ok(Err(_)) | Err(_) => {}
    }
    replacement
}
