//! The HTTP API of the assistant's cloud service: the daemon's operations, for any household.
//!
//! The listener has checked the service token and forwarded the request to the household's leader.
//! Every read follows a quorum barrier. The service is a principal with the member role.

mod backend;
mod item_reads;
mod large_actions;
mod scopes;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Path, Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{MethodRouter, any, get, post},
};
use homestate_api::{
    Availability, Error, ErrorCode, Result,
    http::{MemoryReservation, build_openapi_document, serve_operation},
};

pub(crate) use self::large_actions::LargeAction;
use self::{
    backend::HouseholdBackend,
    large_actions::{STATUS_OPERATION, get_content_hashes, get_decision_timeout},
};
use crate::{Node, NodeError, rate_limit::RequestSource};

pub(crate) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/households/{household}/{*operation}", any(handle_operation))
        .route(homestate_api::EVENTS_PATH, post(crate::events::list_events))
}

pub(crate) fn build_openapi_route() -> MethodRouter<Arc<Node>> {
    get(async || Json(build_openapi_document(Availability::DeviceAndCloud)))
}

/// Reports whether the request to `path` may run twice. Only a write without a `request_id` may not.
pub(crate) fn is_idempotent(path: &str, body: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Identified {
        request_id: Option<serde::de::IgnoredAny>,
    }
    // The router decodes escapes, so an escaped name may be that of a write.
    let is_write = path.contains('%') || ["/put", "/delete", "/write"].iter().any(|name| path.ends_with(name));
    !is_write || serde_json::from_slice(body).is_ok_and(|write: Identified| write.request_id.is_some())
}

async fn handle_operation(
    State(node): State<Arc<Node>>,
    Path((household, name)): Path<(String, String)>,
    request: Request,
) -> Result<Response> {
    let household = household.parse()?;
    node.check_household_id(household)?;
    let (reservation, decision_timeout) =
        (MemoryReservation::from_extensions(request.extensions()), get_decision_timeout(request.headers()));
    // The status request of a large action has the route of its submission, if this node received that.
    let is_status = decision_timeout.is_some() && request.uri().path().ends_with(STATUS_OPERATION);
    if !is_status && !node.admit_request(household, RequestSource::Service) {
        let limit = node.config.admission.max_household_requests_per_second;
        let cause =
            format!("household {household} is above its limit of {limit} requests a second; nothing was changed");
        return Ok((StatusCode::TOO_MANY_REQUESTS, Error::new(ErrorCode::Unavailable, cause)).into_response());
    }
    let name = if is_status { STATUS_OPERATION } else { &name };
    let content_hashes = get_content_hashes(request.headers());
    let backend = HouseholdBackend { node, household, reservation, decision_timeout, content_hashes };
    serve_operation(backend, Availability::DeviceAndCloud, name, request).await
}

impl From<NodeError> for Error {
    fn from(error: NodeError) -> Self {
        match error {
            NodeError::Core(error) => error.into(),
            NodeError::Unauthenticated => Self::new(ErrorCode::Unauthenticated, error),
            NodeError::Conflict(_) => Self::new(ErrorCode::Conflict, error),
            NodeError::Unavailable(_) => Self::new(ErrorCode::Unavailable, error),
        }
    }
}
