//! Holds an answer at the client's node until the archive has its change. It is a request of its own, which the next
//! leader continues, so a leader change does not fail a write that is already committed.

use std::sync::Arc;

use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::{HeaderName, Method},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use homestate_consensus::Leader;
use homestate_core::{HouseholdId, limits::MAX_MESSAGE_BYTES};

use super::{LeaderSearch, http::send_request};
use crate::{Node, NodeError, NodeResult, archive::wait_for_archived_head};

/// Served only to other nodes. The body is a [`HouseholdId`] in `postcard`.
pub(crate) const ARCHIVE_WAIT_PATH: &str = "/internal/archive-wait";

/// In a leader's response if its shard has an archive, which the map of the client's node may lack.
pub(super) const ARCHIVE_HEADER: HeaderName = HeaderName::from_static("homestate-archive");

/// Reports whether a successful answer about a household confirms a change or shows a decision. `operation` is that of
/// the service API, and `None` in the admin API.
pub(super) fn is_confirmation(method: &Method, path: &str, operation: Option<&str>) -> bool {
    operation.map_or(method != Method::GET && !path.ends_with("/export"), |name| {
        ["put", "delete", "write", "device/invite"].contains(&name) || name.starts_with("action/")
    })
}

/// As [`Node::wait_for_archived_head`], from any node.
pub(crate) async fn wait_for_archive(node: &Node, household: HouseholdId) -> NodeResult<()> {
    if node.has_active_archive() { wait_at_leader(node, household).await } else { Ok(()) }
}

/// As [`wait_for_archive`], also if this node's map lacks the archive.
pub(super) async fn wait_at_leader(node: &Node, household: HouseholdId) -> NodeResult<()> {
    let (mut search, is_map_outdated) = (LeaderSearch::new(node, household.shard), !node.has_active_archive());
    while is_map_outdated || node.has_active_archive() {
        match wait_at_node(node, search.find_next().await?, household).await {
            Err(NodeError::Unavailable(_)) if search.confirm_leader_change().await => {}
            Ok(None) => {}
            result => return result.map(drop),
        }
    }
    Ok(())
}

/// Returns `None` if the request did not reach a leader.
async fn wait_at_node(node: &Node, leader: Leader, household: HouseholdId) -> NodeResult<Option<()>> {
    if leader.node == node.get_id() {
        return wait_if_leader(node, household).await;
    }
    let (parts, ()) = Request::post(ARCHIVE_WAIT_PATH).body(()).expect("the path is valid").into_parts();
    let body = postcard::to_stdvec(&household).map_err(NodeError::from_unavailable)?;
    let Some(response) = send_request(node, household, leader, &parts, body.into()).await? else { return Ok(None) };
    let body = to_bytes(response.into_body(), MAX_MESSAGE_BYTES).await.map_err(NodeError::from_unavailable)?;
    postcard::from_bytes(&body).map_err(NodeError::from_unavailable)?
}

async fn wait_if_leader(node: &Node, household: HouseholdId) -> NodeResult<Option<()>> {
    if node.get_led_term(household.shard).is_none() {
        return Ok(None);
    }
    wait_for_archived_head(node, household).await.map(Some)
}

/// The handler of [`ARCHIVE_WAIT_PATH`].
pub(crate) async fn handle_archive_wait(State(node): State<Arc<Node>>, body: Bytes) -> NodeResult<Response> {
    let household = postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    let result = wait_if_leader(&node, household).await;
    Ok(postcard::to_stdvec(&result).map_err(NodeError::from_unavailable)?.into_response())
}
