//! The HTTP API of the assistant's cloud service: the daemon's operations, for any household.
//!
//! The listener has checked the token and forwarded the request to the household's leader.
//! Every read follows a quorum barrier. The service is a principal with the member role, and a
//! [JWT](crate::sign_in) is its member.

mod backend;
mod erasure;
mod item_reads;
mod large_actions;
mod scopes;

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{Path, Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{MethodRouter, any, get, post},
};
use homestate_api::{
    Access, Availability, Error, ErrorCode, MemberAccess, Result, find_operation,
    http::{CHANGE_STREAM_PATH, MemoryReservation, build_openapi_document, serve_operation},
};
use homestate_core::{
    Principal, Role, SignIn, contract,
    membership::sign_in::{
        TokenTimes, check_issue_time, check_principal, find_token_role, is_demotion_detectable, is_token_unrecorded,
        resolve_principal,
    },
    request,
};

use self::{
    backend::HouseholdBackend,
    large_actions::{STATUS_OPERATION, get_content_hashes, get_decision_timeout},
};
pub(crate) use self::{backend::redact_paths, large_actions::LargeAction};
use crate::{
    Node, NodeError,
    authentication::Caller,
    forward::{ARRIVAL, Arrival},
    rate_limit::RequestSource,
    sign_in::Claims,
};

pub(crate) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/households/{household}/{*operation}", any(handle_operation))
        .route(homestate_api::EVENTS_PATH, post(crate::events::list_events))
}

pub(crate) fn build_openapi_route() -> MethodRouter<Arc<Node>> {
    get(async || Json(build_openapi_document(Availability::DeviceAndCloud)))
}

/// Reports whether a request of the operation `name` may run twice: if the table says so, or if it has a `request_id`.
pub(crate) fn is_idempotent(name: &str, body: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Identified {
        request_id: Option<serde::de::IgnoredAny>,
    }
    name == CHANGE_STREAM_PATH
        || find_operation(Availability::DeviceAndCloud, name).is_ok_and(|descriptor| descriptor.is_idempotent)
        || serde_json::from_slice(body).is_ok_and(|write: Identified| write.request_id.is_some())
}

fn check_caller(caller: &Caller, name: &str) -> Result<()> {
    if name == CHANGE_STREAM_PATH {
        return Ok(());
    }
    let descriptor = find_operation(Availability::DeviceAndCloud, name)?;
    let token = match caller {
        Caller::Service if descriptor.availability == Availability::SignIn => "a member's JWT",
        Caller::Member(_) if descriptor.member_access == MemberAccess::Denied => "the service token",
        _ => return Ok(()),
    };
    Err(Error::new(ErrorCode::PermissionDenied, format!("operation {name:?} needs {token}")))
}

async fn sign_in_member(
    node: &Arc<Node>,
    Claims { household, member, role, scopes, iat, exp }: Claims,
    is_write: bool,
) -> Result<SignIn> {
    let convert_time = |time_s: f64| (time_s * 1000.0) as i64;
    let times = TokenTimes { issued_at_ms: iat.map(convert_time), expires_at_ms: convert_time(exp) };
    let resolve = node.read_household(household, |log| {
        let mut principal = resolve_principal(log, &member, role)?;
        principal.role = find_token_role(log, &principal, times)?;
        check_issue_time(log, &principal, times.issued_at_ms)?;
        let mut sender = principal.clone();
        let request = match check_principal(log, &principal)? {
            // Any request to the authority records the member. One who only reads must be known too, to be removable.
            None => Some(request::Request::Contract(contract::Request::ListApprovals { after: None })),
            // A read records a demotion, for the member's held actions, but no promotion. A demotion may follow that too.
            Some(record) if role == Role::Owner && !is_write => {
                sender.role = record.role;
                (!is_demotion_detectable(log, &record)?).then_some(request::Request::RecordToken(TokenTimes::EARLIEST))
            }
            Some(record) => {
                is_token_unrecorded(log, &record, role, times)?.then_some(request::Request::RecordToken(times))
            }
        };
        Ok((request, sender, principal))
    });
    let (request, sender, principal) = resolve.await?;
    if let Some(request) = request {
        node.submit_at_leader(household, sender, request).await?;
    }
    Ok(SignIn { principal, scopes })
}

async fn handle_operation(
    State(node): State<Arc<Node>>,
    Path((household, name)): Path<(String, String)>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response> {
    let household = household.parse()?;
    node.check_household_id(household)?;
    let (reservation, decision_timeout) =
        (MemoryReservation::from_extensions(request.extensions()), get_decision_timeout(request.headers()));
    // The status request of a large action has the route of its submission, if this node received that.
    let is_status = decision_timeout.is_some() && request.uri().path().ends_with(STATUS_OPERATION);
    let source = if matches!(caller, Caller::Service) { RequestSource::Service } else { RequestSource::Devices };
    if !is_status && !node.admit_request(household, source) {
        let limit = node.config.admission.max_household_requests_per_second;
        let cause =
            format!("household {household} is above its limit of {limit} requests a second; nothing was changed");
        return Ok((StatusCode::TOO_MANY_REQUESTS, Error::new(ErrorCode::Unavailable, cause)).into_response());
    }
    let name = if is_status { STATUS_OPERATION } else { &name };
    let content_hashes = get_content_hashes(request.headers());
    check_caller(&caller, name)?;
    let sign_in = match caller {
        Caller::Service => None,
        Caller::Member(token) => {
            let operation = find_operation(Availability::DeviceAndCloud, name);
            let is_write = operation.is_ok_and(|descriptor| matches!(descriptor.access, Access::Write));
            Some(Arc::new(sign_in_member(&node, token.claims, is_write).await?))
        }
    };
    let principal = sign_in.as_ref().map_or(Principal::for_cloud(Role::Member), |sign_in| sign_in.principal.clone());
    let backend =
        HouseholdBackend { node, household, principal, sign_in, reservation, decision_timeout, content_hashes };
    let arrival = Arrival::from_headers(request.headers()).unwrap_or_else(Arrival::generate);
    ARRIVAL.scope(arrival, serve_operation(backend, Availability::DeviceAndCloud, name, request)).await
}

impl From<NodeError> for Error {
    fn from(error: NodeError) -> Self {
        match error {
            NodeError::Core(error) => error.into(),
            NodeError::Unauthenticated | NodeError::InvalidToken(_) => Self::new(ErrorCode::Unauthenticated, error),
            NodeError::Conflict(_) => Self::new(ErrorCode::Conflict, error),
            NodeError::Unavailable(_) => Self::new(ErrorCode::Unavailable, error),
        }
    }
}
