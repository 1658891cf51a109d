//! Bounds the memory of all requests and responses, and the time for which one client can hold it.
//!
//! A request with a large body, or for a page of items, waits in order for a reservation and keeps it until its
//! response has been sent. Other requests never wait, so bulk traffic cannot delay an action.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use super::MAX_BODY_BYTES;
use crate::{Error, ErrorCode, Method, OPERATIONS, Result};

/// A body of at most this size needs no reservation. It is also the size in which a response is handed to the socket.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// A request's body is in memory as text, as parsed values and as the log entry made from them.
const BODY_COPY_COUNT: usize = 4;
/// A full page as items and as text.
const PAGE_BYTES: usize = 16 << 20;
const PAGED_OPERATIONS: [&str; 5] = ["/list", "/changes", "/conflicts", "/unsynced", "/action/list"];
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A body has this long to arrive, and one more second for each `SMALL_BODY_BYTES` that it has delivered.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
const PERMIT_BYTES: usize = 1 << 10;

/// Clones share the budget.
#[derive(Clone)]
pub struct MemoryBudget {
    permits: Arc<Semaphore>,
    max_bytes: usize,
}

impl MemoryBudget {
    /// A request that needs more than `max_bytes` runs alone.
    pub fn new(max_bytes: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_bytes.div_ceil(PERMIT_BYTES))), max_bytes }
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        byte_count.min(self.max_bytes).div_ceil(PERMIT_BYTES).try_into().unwrap_or(u32::MAX)
    }

    async fn reserve_bytes(&self, byte_count: usize, wait: Duration) -> Result<OwnedSemaphorePermit> {
        let permit = timeout(wait, self.permits.clone().acquire_many_owned(self.count_permits(byte_count))).await;
        permit.ok().and_then(|permit| permit.ok()).ok_or_else(|| {
            let message =
                format!("requests use all {} bytes of the memory budget; this one did not run", self.max_bytes);
            Error::new(ErrorCode::Unavailable, message)
        })
    }
}

/// Middleware for authenticated requests. The handler gets a complete body.
pub async fn limit_memory(State(budget): State<MemoryBudget>, request: Request, next: Next) -> Result<Response> {
    let (parts, body) = request.into_parts();
    let path = parts.uri.path();
    let is_paged = PAGED_OPERATIONS.iter().any(|name| path.ends_with(name));
    let is_read = OPERATIONS.iter().any(|operation| operation.method == Method::Get && path.ends_with(operation.name));
    let declared_bytes = body.size_hint().exact().map(|length| length as usize);
    let mut reader = BodyReader { body, start: Instant::now(), byte_count: 0 };
    let mut bytes = Vec::new();
    let is_small = reader.read_until(SMALL_BODY_BYTES, |chunk| bytes.extend_from_slice(chunk)).await?;
    let mut permit = None;
    if is_paged || !is_small {
        let body_bytes = if is_small { 0 } else { declared_bytes.unwrap_or(MAX_BODY_BYTES).min(MAX_BODY_BYTES) };
        let byte_count = BODY_COPY_COUNT * body_bytes + if is_paged { PAGE_BYTES } else { 0 };
        let reservation = budget.reserve_bytes(byte_count, RESERVATION_TIMEOUT).await;
        reader.start = Instant::now();
        // A refused body is read too. Otherwise the connection would be reset before the client has read the refusal.
        bytes.reserve(declared_bytes.filter(|_| reservation.is_ok()).map_or(0, |_| body_bytes));
        let store_chunk = |chunk: &[u8]| reservation.iter().for_each(|_| bytes.extend_from_slice(chunk));
        if !is_small && !reader.read_until(MAX_BODY_BYTES, store_chunk).await? {
            return Err(Error::invalid_input(format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes")));
        }
        permit = Some(reservation?);
    }

    let response = next.run(Request::from_parts(parts, bytes.into())).await;
    let response_bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
    if response_bytes <= SMALL_BODY_BYTES {
        return Ok(response);
    }
    match &mut permit {
        Some(permit) => {
            drop(permit.split(permit.num_permits().saturating_sub(budget.count_permits(response_bytes) as usize)));
        }
        // Waiting would keep the response in memory, and a read can be repeated.
        None if is_read => permit = Some(budget.reserve_bytes(response_bytes, Duration::ZERO).await?),
        None => {}
    }
    Ok(response.map(|body| Body::new(ReservedBody { body, unsent: Bytes::new(), _permit: permit })))
}

struct BodyReader {
    body: Body,
    start: Instant,
    byte_count: usize,
}

impl BodyReader {
    /// Returns `true` at the end of the body, and `false` once it has exceeded `max_bytes`.
    async fn read_until(&mut self, max_bytes: usize, mut store_chunk: impl FnMut(&[u8])) -> Result<bool> {
        while self.byte_count <= max_bytes {
            let deadline = self.start + BODY_TIMEOUT + Duration::from_secs((self.byte_count / SMALL_BODY_BYTES) as u64);
            let frame = timeout_at(deadline, self.body.frame()).await.map_err(|_| {
                Error::invalid_input(format!("timed out waiting for the body after {} bytes", self.byte_count))
            })?;
            let Some(frame) = frame else { return Ok(true) };
            let frame = frame.map_err(|error| Error::invalid_input(format!("cannot read the body: {error}")))?;
            let chunk = frame.into_data().unwrap_or_default();
            self.byte_count += chunk.len();
            store_chunk(&chunk);
        }
        Ok(false)
    }
}

/// Yields small copies, so that the connection's buffer keeps nothing large alive after the reservation has ended.
struct ReservedBody {
    body: Body,
    unsent: Bytes,
    _permit: Option<OwnedSemaphorePermit>,
}

impl HttpBody for ReservedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) if frame.is_data() => self.unsent = frame.into_data().unwrap_or_default(),
                other => return Poll::Ready(other),
            }
        }
        let length = self.unsent.len().min(SMALL_BODY_BYTES);
        Poll::Ready(Some(Ok(Frame::data(Bytes::copy_from_slice(&self.unsent.split_to(length))))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.size_hint().lower() + self.unsent.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use axum::{
        Router,
        body::to_bytes,
        http::{StatusCode, header},
        middleware::from_fn_with_state,
        routing::post,
    };
    use tower::ServiceExt;

    use super::*;

    const MIB: usize = 1 << 20;

    /// `/put` answers with the length of its body, and the others with 5 MiB.
    async fn send_request(budget: &MemoryBudget, path: &str, body: impl Into<Body>) -> Response {
        let router = Router::new()
            .route("/put", post(async |body: Body| to_bytes(body, usize::MAX).await.unwrap().len().to_string()))
            .route("/{other}", post(async || vec![7; 5 * MIB]))
            .layer(from_fn_with_state(budget.clone(), limit_memory));
        router.oneshot(Request::post(path).body(body.into()).unwrap()).await.unwrap()
    }

    async fn read_body(response: Response) -> Bytes {
        assert_eq!(response.status(), StatusCode::OK);
        to_bytes(response.into_body(), usize::MAX).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn unread_responses_refuse_bulk_requests_and_no_small_one() {
        let budget = MemoryBudget::new(22 * MIB);
        let mut unread = Vec::new();
        for path in ["/list", "/list", "/get", "/get"] {
            unread.push(send_request(&budget, path, "").await);
        }
        for (path, byte_count) in [("/list", 0), ("/get", 0), ("/put", MIB)] {
            let response = send_request(&budget, path, vec![0; byte_count]).await;
            assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE, "{path}");
            assert!(response.headers().contains_key(header::RETRY_AFTER));
        }
        assert_eq!(read_body(send_request(&budget, "/put", "abc").await).await, "3");

        for response in unread {
            assert_eq!(read_body(response).await, vec![7; 5 * MIB]);
        }
        assert_eq!(read_body(send_request(&budget, "/put", vec![0; 8 * MIB]).await).await, "8388608");
    }

    #[tokio::test(start_paused = true)]
    async fn unfinished_or_oversized_body_is_refused_and_frees_its_reservation() {
        use futures::{StreamExt, stream};
        let budget = MemoryBudget::new(MIB);
        for (chunk_count, expected) in [(0, "timed out"), (2, "timed out"), (65, "exceeds the limit")] {
            let chunks = stream::repeat(Bytes::from(vec![0; MIB])).take(chunk_count).chain(stream::pending());
            let response = send_request(&budget, "/put", Body::from_stream(chunks.map(Ok::<_, Error>))).await;
            let text = to_bytes(response.into_body(), usize::MAX).await.unwrap();
            assert!(String::from_utf8_lossy(&text).contains(expected), "{text:?}");
            assert_eq!(budget.permits.available_permits() * PERMIT_BYTES, MIB);
        }
    }
}
