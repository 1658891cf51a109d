//! Splits a large `action/submit` into a submission that does not wait and a status request that does.
//!
//! A held action may wait for days. Only the submission needs the body, on this node and on the leader.

use std::time::Duration;

use axum::{
    body::to_bytes,
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    response::Response,
};
use bytes::Bytes;
use homestate_api::{
    ActionState, DEFAULT_ACTION_TIMEOUT_S, Reason, SubmitAction, convert_timeout,
    http::{MAX_BODY_BYTES, MemoryReservation, SMALL_BODY_BYTES},
};
use homestate_core::{HouseholdId, contract::ContentHash};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::{NodeError, NodeResult, authentication::check_repeated_response};

/// Only nodes send it.
const TIMEOUT_HEADER: &str = "homestate-decision-timeout-ms";
/// Only nodes send it. The status request fails if the action has none of these hashes.
const CONTENT_HEADER: &str = "homestate-content-hashes";
pub(super) const STATUS_OPERATION: &str = "action/status";
/// The least time between two status requests, in case one is answered before its timeout.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Submission {
    action: StatusRequest,
    timeout_s: Option<f64>,
}

#[derive(Serialize, Deserialize)]
struct StatusRequest {
    request_id: String,
}

#[derive(Deserialize)]
struct Status {
    state: ActionState,
    reason: Option<Reason>,
}

pub(crate) struct LargeAction {
    status_request: Bytes,
    deadline: Instant,
}

pub(super) fn get_decision_timeout(headers: &HeaderMap) -> Option<Duration> {
    convert_timeout(headers.get(TIMEOUT_HEADER)?.to_str().ok()?.parse::<f64>().ok()? / 1000.0).ok()
}

pub(super) fn get_content_hashes(headers: &HeaderMap) -> Option<Vec<ContentHash>> {
    serde_json::from_slice(headers.get(CONTENT_HEADER)?.as_bytes()).ok()
}

/// Returns `None` if `body` is no valid submission, or if its stored form depends on the household's scopes.
fn encode_content_hashes(body: &[u8]) -> Option<HeaderValue> {
    let SubmitAction { action, .. } = serde_json::from_slice(body).ok()?;
    let action = action.scope.is_none().then_some(action)?;
    serde_json::to_string(&action.list_content_hashes().ok()?).ok()?.parse().ok()
}

impl LargeAction {
    /// Returns `None` for any other request, and for an invalid one.
    pub fn parse_request(path: &str, body: &[u8]) -> Option<Self> {
        let body = (path.ends_with("/action/submit") && body.len() > SMALL_BODY_BYTES).then_some(body)?;
        let Submission { action, timeout_s } = serde_json::from_slice(body).ok()?;
        let deadline = Instant::now() + convert_timeout(timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S)).ok()?;
        Some(Self { status_request: serde_json::to_vec(&action).ok()?.into(), deadline })
    }

    /// `send_request` takes a request to the leader.
    pub async fn submit_and_wait<F: Future<Output = NodeResult<Response>>>(
        self,
        household: HouseholdId,
        mut parts: Parts,
        body: Bytes,
        send_request: impl Fn(Parts, Bytes) -> F,
    ) -> NodeResult<Response> {
        parts.headers.insert(TIMEOUT_HEADER, 0.into());
        let (mut response, mut poll_time) = (send_request(parts.clone(), body.clone()).await?, Instant::now());
        let mut submission = Some(body);
        parts.uri = format!("/v1/households/{household}/{STATUS_OPERATION}").parse().expect("the path is valid");
        parts.headers.remove(header::CONTENT_LENGTH);
        while response.status() == StatusCode::OK && Instant::now() < self.deadline {
            let (head, body) = response.into_parts();
            let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(NodeError::from_unavailable)?;
            let Status { state, reason } = serde_json::from_slice(&body).map_err(NodeError::from_unavailable)?;
            if state != ActionState::Held || reason == Some(Reason::Scheduled) {
                return Ok(Response::from_parts(head, body.into()));
            }
            drop((head, body));
            if let Some(hashes) = submission.take().and_then(|body| encode_content_hashes(&body)) {
                parts.headers.insert(CONTENT_HEADER, hashes);
            }
            MemoryReservation::from_extensions(&parts.extensions).shrink_to(0);
            sleep_until(poll_time.min(self.deadline)).await;
            poll_time = Instant::now() + POLL_INTERVAL;
            let timeout_ms = (self.deadline - Instant::now()).as_millis() as u64;
            parts.headers.insert(TIMEOUT_HEADER, timeout_ms.into());
            response = check_repeated_response(send_request(parts.clone(), self.status_request.clone()).await?)?;
        }
        Ok(response)
    }
}
