//! The daemon's HTTP server.
//!
//! Other web pages cannot use it: it listens only on loopback, the API needs a bearer token (never
//! a cookie), no CORS header is sent, and a foreign `Host` (DNS rebinding) or `Origin` is refused.

use std::{convert::Infallible, net::IpAddr, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{FromRequestParts, Path, Request, State},
    http::{HeaderMap, header, request::Parts, uri::Authority},
    middleware::{self, Next},
    response::{
        IntoResponse, Response,
        sse::{Event, KeepAlive, Sse},
    },
    routing::{any, get, post},
};
use futures::StreamExt;
use homestate::{Clock, SystemClock};
use homestate_api::{
    Availability, Error, ErrorCode, LocalBackend, Result,
    http::{
        CHANGE_STREAM_PATH, MemoryBudget, NO_BUFFERING_HEADER, announce_close, build_openapi_document, limit_memory,
        require_utf8_target, serve_operation, verify_bearer_token,
    },
};

use super::{
    command_reads::{COMMAND_READS_PATH, record_command_reads},
    delivery::{RecordingBackend, ResponseReads, record_delivered_reads},
    threads::ThreadLimits,
    transfer::{TransferLimits, export_lines, import_lines},
    waiting::WaitingBudget,
};

const CALLER_HEADER: &str = "homestate-caller";
pub(super) const SESSION_HEADER: &str = "homestate-session";
/// The `User-Agent` of the commands, and of the MCP server, which also has a session.
pub(super) const COMMAND_USER_AGENT: &str = "homestate-command";
/// Of the effect stream's response: the daemon's reading of the clock of `deadline_uptime_ms` when it got the request.
pub(super) const UPTIME_HEADER: &str = "homestate-uptime-ms";
const MEMORY_BUDGET_BYTES: usize = 64 << 20;

pub fn build_router(backend: LocalBackend, token: String, approval_token: String) -> Router {
    let (tokens, budget) = (Arc::new(Tokens { token, approval_token }), MemoryBudget::new(MEMORY_BUDGET_BYTES));
    Router::new()
        .route("/v1/import", post(import_lines))
        .route("/v1/export", get(export_lines))
        .route(&format!("/v1/{COMMAND_READS_PATH}"), post(record_command_reads))
        .route("/v1/effect/stream", get(stream_effects))
        .route("/v1/{*operation}", any(handle_operation).layer(middleware::from_fn_with_state(budget, limit_memory)))
        .route_layer(Extension(WaitingBudget::default()))
        .route_layer(Extension(ThreadLimits::default()))
        .route_layer(Extension(TransferLimits::default()))
        .route_layer(middleware::map_response(record_delivered_reads))
        .route_layer(middleware::from_fn_with_state(tokens, authenticate_request))
        .route("/openapi.json", get(async || Json(build_openapi_document(Availability::Device))))
        .merge(super::console::build_router())
        .fallback(async || Error::new(ErrorCode::NotFound, "there is no such path; see /openapi.json"))
        .layer(middleware::from_fn(async |request: Request, next: Next| -> Result<Response> {
            verify_same_origin(request.headers())?;
            Ok(next.run(request).await)
        }))
        .layer(middleware::from_fn(require_utf8_target))
        .layer(middleware::from_fn(announce_close))
        .with_state(backend)
}

struct Tokens {
    token: String,
    approval_token: String,
}

/// The extension of a request that has the approval token.
#[derive(Clone)]
struct ApproverRights;

async fn authenticate_request(State(tokens): State<Arc<Tokens>>, mut request: Request, next: Next) -> Result<Response> {
    if verify_bearer_token(request.headers(), &tokens.token).is_err() {
        verify_bearer_token(request.headers(), &tokens.approval_token)?;
        request.extensions_mut().insert(ApproverRights);
    }
    Ok(next.run(request).await)
}

/// The backend of the caller that the request names, if it names one.
pub(super) struct CallerBackend(pub LocalBackend);

impl FromRequestParts<LocalBackend> for CallerBackend {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, backend: &LocalBackend) -> Result<Self> {
        let is_command = parts.headers.get(header::USER_AGENT).is_some_and(|name| name == COMMAND_USER_AGENT);
        let backend = backend.clone().with_approver_rights(parts.extensions.get::<ApproverRights>().is_some());
        Ok(Self(match (parts.headers.get(CALLER_HEADER), parts.headers.get(SESSION_HEADER)) {
            (Some(name), _) => backend.with_caller(name.as_bytes())?,
            (None, Some(name)) => backend.with_session(name.as_bytes())?,
            (None, None) if is_command => backend.with_command(),
            (None, None) => backend,
        }))
    }
}

async fn handle_operation(
    CallerBackend(backend): CallerBackend,
    Path(name): Path<String>,
    Extension(waiting_budget): Extension<WaitingBudget>,
    Extension(threads): Extension<ThreadLimits>,
    request: Request,
) -> Result<Response> {
    // A write may cross an event on its way to the caller, so an event is no read.
    let reads = (backend.get_caller().remembers_responses() && name != CHANGE_STREAM_PATH).then(ResponseReads::default);
    let backend = waiting_budget.wrap_backend(RecordingBackend(backend, reads.clone()), threads, &request);
    let response = serve_operation(backend, Availability::Device, &name, request).await?;
    Ok((reads.map(Extension), response).into_response())
}

async fn stream_effects(State(backend): State<LocalBackend>, request: Request) -> Result<Response> {
    let filter = serde_urlencoded::from_str(request.uri().query().unwrap_or("")).map_err(Error::invalid_input)?;
    let headers = [(UPTIME_HEADER, SystemClock.get_boot_time().uptime_ms)];
    let events = backend.subscribe_effects(filter).map(|effect| {
        Ok::<_, Infallible>(Event::default().event("effect").json_data(effect).expect("an effect has only string keys"))
    });
    Ok((headers, NO_BUFFERING_HEADER, Sse::new(events).keep_alive(KeepAlive::default())).into_response())
}

fn verify_same_origin(headers: &HeaderMap) -> Result<()> {
    let host = headers.get(header::HOST).and_then(|value| value.to_str().ok()).unwrap_or("");
    let is_loopback = host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    });
    if !is_loopback {
        return Err(Error::new(ErrorCode::PermissionDenied, format!("Host {host:?} is not a loopback name")));
    }
    match headers.get(header::ORIGIN) {
        Some(origin) if origin.as_bytes().strip_prefix(b"http://") != Some(host.as_bytes()) => {
            Err(Error::new(ErrorCode::PermissionDenied, format!("Origin {origin:?} is not the daemon's own")))
        }
        _ => Ok(()),
    }
}
