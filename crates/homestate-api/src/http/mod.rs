//! The HTTP binding: `POST <base>/<operation>` with a JSON body, or GET with a query string for a
//! read. The daemon and the cloud nodes supply the base path, the token and the [`Backend`].

mod budget;
mod connection;
mod deferred;
mod keep_alive;
mod limits;
mod openapi;
mod reservation;
mod stream;

use axum::{
    body::{Body, to_bytes},
    extract::Request as HttpRequest,
    http::{self, HeaderMap, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response as HttpResponse},
};
use percent_encoding::percent_decode_str;
use subtle::ConstantTimeEq;

pub use self::{
    budget::{SMALL_BODY_BYTES, find_access, find_share_name, limit_memory},
    connection::{serve_connection, serve_connection_until},
    keep_alive::announce_close,
    openapi::build_openapi_document,
    reservation::{MemoryBudget, MemoryReservation, PAGE_BYTES},
};
use crate::{Access, Availability, Backend, Error, ErrorCode, Response, Result, find_operation};

/// A full transaction, with room for JSON escapes and read tokens.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// Makes nginx pass each event of a stream on at once.
pub const NO_BUFFERING_HEADER: [(&str, &str); 1] = [("x-accel-buffering", "no")];
pub const CHANGE_STREAM_PATH: &str = "changes/stream";

impl IntoResponse for Error {
    fn into_response(self) -> HttpResponse {
        let status = match self.code {
            ErrorCode::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::QuotaExceeded => StatusCode::INSUFFICIENT_STORAGE,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let retry_after = (self.code == ErrorCode::Unavailable).then_some([(header::RETRY_AFTER, "1")]);
        (status, retry_after, axum::Json(self)).into_response()
    }
}

/// Returns the token of the `Authorization` header. The name of its scheme is case-insensitive.
pub fn get_bearer_token(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().as_bytes())
}

/// Middleware. A decoder would replace the invalid bytes of a path or a query, and so name another key.
pub async fn require_utf8_target(request: HttpRequest, next: Next) -> Result<HttpResponse> {
    let target = request.uri().path_and_query().map_or("", |target| target.as_str());
    if percent_decode_str(target).decode_utf8().is_err() {
        return Err(Error::invalid_input("the path or the query is not percent-encoded UTF-8; a literal % is %25"));
    }
    Ok(next.run(request).await)
}

fn reject_method(name: &str, method: &http::Method, allowed: &'static str) -> HttpResponse {
    let error = Error::invalid_input(format!("operation {name:?} does not accept {method}; it accepts {allowed}"));
    (StatusCode::METHOD_NOT_ALLOWED, [(header::ALLOW, allowed)], error).into_response()
}

fn take_items(response: Response) -> Vec<crate::Item> {
    match response {
        Response::Get(item) => vec![item],
        Response::List(page) => page.items,
        Response::Changes(page) => page.items,
        _ => Vec::new(),
    }
}

/// Checks the `Authorization: Bearer` header in constant time.
pub fn verify_bearer_token(headers: &HeaderMap, expected: &str) -> Result<()> {
    match get_bearer_token(headers) {
        Some(token) if token.ct_eq(expected.as_bytes()).into() => Ok(()),
        _ => Err(Error::new(ErrorCode::Unauthenticated, "the Authorization header has no valid bearer token")),
    }
}

/// Serves one authenticated request. `name` is the path after the base. A cloud node passes
/// [`Availability::DeviceAndCloud`], which excludes the operations that only a device has.
pub async fn serve_operation(
    backend: impl Backend,
    availability: Availability,
    name: &str,
    request: HttpRequest,
) -> Result<HttpResponse> {
    let (parts, body) = request.into_parts();
    let query = parts.uri.query().unwrap_or("");
    let reservation = MemoryReservation::from_extensions(&parts.extensions);
    if name == CHANGE_STREAM_PATH {
        if parts.method != http::Method::GET {
            return Ok(reject_method(name, &parts.method, "GET"));
        }
        return stream::stream_changes(backend, availability, query, &parts.headers, reservation).await;
    }
    let descriptor = find_operation(availability, name)?;
    let request = match parts.method {
        http::Method::GET if descriptor.access != Access::Write => (descriptor.parse_query)(query)?,
        http::Method::POST if !query.is_empty() => {
            return Err(Error::invalid_input("a POST takes its parameters in the JSON body, not in the query string"));
        }
        http::Method::POST => {
            let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(|error| {
                Error::invalid_input(format!("cannot read the body (limit {MAX_BODY_BYTES} bytes): {error}"))
            })?;
            (descriptor.parse_body)(if body.is_empty() { b"{}" } else { &body })?
        }
        method => {
            return Ok(reject_method(
                name,
                &method,
                if descriptor.access != Access::Write { "GET, POST" } else { "POST" },
            ));
        }
    };
    let (response, values) = backend.execute_deferred(request).await?;
    let body = serde_json::to_vec(&response).map_err(|error| Error::new(ErrorCode::Internal, error))?;
    let body = match values.is_empty() {
        true => Body::from(body),
        false => Body::from_stream(deferred::insert_values(body.into(), take_items(response), values, &reservation)),
    };
    Ok(([(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")], body).into_response())
}
