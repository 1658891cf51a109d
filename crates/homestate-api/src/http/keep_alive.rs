//! Tells a client when its connection cannot be reused.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{HeaderValue, header},
    middleware::Next,
    response::Response,
};
use http_body_util::BodyExt;

/// Middleware that adds `Connection: close` to a response whose request body was not read to its
/// end. hyper closes such a connection, and a client that is not told sends its next request on it.
pub async fn announce_close(request: Request, next: Next) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    let is_read = Arc::new(AtomicBool::new(false));
    let record_end = {
        let is_read = is_read.clone();
        async move {
            is_read.store(true, Ordering::Relaxed);
            None
        }
    };
    let mut response = next.run(request.map(|body| Body::new(body.with_trailers(record_end)))).await;
    if !is_read.load(Ordering::Relaxed) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
