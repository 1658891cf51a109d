//! Bounds the memory of all requests and responses, and the time for which one client can hold it.
//!
//! A request with a large body, or for a page of items, waits in order for a reservation and keeps it until its
//! response has been sent. Other requests never wait, so bulk traffic cannot delay an action.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::time::{Instant, timeout_at};

use super::{MAX_BODY_BYTES, MemoryBudget, MemoryReservation, PAGE_BYTES};
use crate::{Access, Availability, EVENTS_PATH, Error, Result, list_operations};

/// A body of at most this size needs no reservation. It is also the size in which a response is handed to the socket.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
/// A request's body is in memory as text, as parsed values and as the log entry made from them.
const BODY_COPY_COUNT: usize = 4;
/// What a small write takes beyond its text, once it is parsed and while it is saved.
const OBJECT_BYTES: usize = 640;
/// A body has this long to arrive, and one more second for each `SMALL_BODY_BYTES` that it has delivered.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the access of the operation that `path` names. Any other path may be a write.
pub fn find_access(path: &str) -> Access {
    let is_match = |name: &str| path.strip_suffix(name).is_some_and(|base| base.ends_with('/'));
    let matches = list_operations(Availability::Device).filter(|operation| is_match(operation.name));
    let default = if path == EVENTS_PATH { Access::Read } else { Access::Write };
    matches.max_by_key(|operation| operation.name.len()).map_or(default, |operation| operation.access)
}

/// Returns the household that `path` names. The event feed has a share of its own, as a household does.
pub fn find_share_name(path: &str) -> Option<&str> {
    path.split('/').skip_while(|segment| *segment != "households").nth(1).or((path == EVENTS_PATH).then_some(path))
}

/// Middleware for authenticated requests. The handler gets a complete body, and a [`MemoryReservation`].
pub async fn limit_memory(State(budget): State<MemoryBudget>, request: Request, next: Next) -> Result<Response> {
    let (mut parts, body) = request.into_parts();
    let (access, share_name) = (find_access(parts.uri.path()), find_share_name(parts.uri.path()));
    let (is_paged, is_read) = (access == Access::ReadPage, access != Access::Write || parts.method == Method::GET);
    let mut reservation = budget.create_reservation(share_name);
    let declared_bytes = body.size_hint().exact().map(|length| length as usize);
    let mut reader = BodyReader { body, start: Instant::now(), byte_count: 0 };
    let mut bytes = Vec::new();
    let is_small = reader.read_until(SMALL_BODY_BYTES, |chunk| bytes.extend_from_slice(chunk)).await?;
    if is_paged || !is_small {
        let body_bytes = if is_small { 0 } else { declared_bytes.unwrap_or(MAX_BODY_BYTES).min(MAX_BODY_BYTES) };
        let byte_count = BODY_COPY_COUNT * body_bytes + if is_paged { PAGE_BYTES } else { 0 };
        let result = reservation.reserve_bytes(byte_count).await;
        reader.start = Instant::now();
        // A refused body is read too. Otherwise the connection would be reset before the client has read the refusal.
        bytes.reserve(declared_bytes.filter(|_| result.is_ok()).map_or(0, |_| body_bytes));
        let store_chunk = |chunk: &[u8]| result.iter().for_each(|_| bytes.extend_from_slice(chunk));
        if !is_small && !reader.read_until(MAX_BODY_BYTES, store_chunk).await? {
            return Err(Error::invalid_input(format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes")));
        }
        result?;
    }

    if let Some(object_budget) = budget.object_budget.as_ref().filter(|_| !is_small) {
        let object_bytes = OBJECT_BYTES * bytes.iter().filter(|byte| **byte == b'{').count();
        // The body's own reservation covers a few objects.
        if object_bytes > bytes.len() {
            let object_reservation = object_budget.create_reservation(share_name);
            object_reservation.reserve_bytes(object_bytes).await?;
            reservation.object_reservation = Some(Box::new(object_reservation));
        }
    }

    parts.extensions.insert(reservation.clone());
    let response = next.run(Request::from_parts(parts, bytes.into())).await;
    let response_bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
    if response_bytes <= SMALL_BODY_BYTES {
        return Ok(response);
    }
    // Waiting would keep the response in memory. A request that has changed nothing can be repeated.
    let result = reservation.try_resize(response_bytes);
    if is_read || response.status().is_client_error() {
        result?;
    }
    Ok(response.map(|body| Body::new(ReservedBody { body, unsent: Bytes::new(), _reservation: reservation })))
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
    _reservation: MemoryReservation,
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
    use crate::http::reservation::PERMIT_BYTES;

    const MIB: usize = 1 << 20;

    /// `/put` answers with the length of its body, and the others with 5 MiB.
    async fn send_request(budget: &MemoryBudget, path: &str, body: impl Into<Body>) -> Response {
        let router = Router::new()
            .route("/put", post(async |body: Body| to_bytes(body, usize::MAX).await.unwrap().len().to_string()))
            .route("/{*other}", post(async || vec![7; 5 * MIB]))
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
    async fn one_household_takes_at_most_half_of_the_budget() {
        let (budget, mut unread) = (MemoryBudget::new(64 * MIB), Vec::new());
        for path in ["/v1/households/a/list", "/v1/households/a/get"].repeat(16) {
            unread.push(send_request(&budget, path, "").await);
        }
        assert_eq!(unread.iter().filter(|response| response.status() == StatusCode::OK).count(), 6);
        assert_eq!(read_body(send_request(&budget, "/v1/households/b/list", "").await).await.len(), 5 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn unread_event_pages_take_one_share_of_the_budget() {
        let (budget, mut unread) = (MemoryBudget::new(64 * MIB), Vec::new());
        for _ in 0..32 {
            unread.push(send_request(&budget, EVENTS_PATH, "").await);
        }
        assert_eq!(unread.iter().filter(|response| response.status() == StatusCode::OK).count(), 6);
        assert_eq!(read_body(send_request(&budget, "/v1/households/b/list", "").await).await.len(), 5 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn page_above_its_reservation_is_counted_whole() {
        let budget = MemoryBudget::new(64 * MIB);
        let router = Router::new()
            .route("/list", post(async || vec![7; 40 * MIB]))
            .layer(from_fn_with_state(budget.clone(), limit_memory));
        let request_page = || router.clone().oneshot(Request::post("/list").body(Body::empty()).unwrap());
        let responses = [request_page().await.unwrap(), request_page().await.unwrap()];
        assert_eq!(responses.each_ref().map(Response::status), [StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE]);
        assert_eq!(budget.permits.available_permits() * PERMIT_BYTES, 24 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_of_many_objects_do_not_run_at_once() {
        let handle_slowly = async || tokio::time::sleep(Duration::from_secs(60)).await;
        let router = Router::new()
            .route("/write", post(handle_slowly))
            .layer(from_fn_with_state(MemoryBudget::new(64 * MIB), limit_memory));
        let send_body =
            |text: &str| router.clone().oneshot(Request::post("/write").body(text.repeat(100_000)).unwrap());
        let responses = futures::future::join_all(["{},", "{},", "xyz"].map(send_body)).await;
        let statuses = Vec::from_iter(responses.iter().flatten().map(|response| response.status().as_u16()));
        assert_eq!(statuses, [200, 503, 200]);
    }

    /// Every page of its changes has 5 MiB.
    #[derive(Clone)]
    struct BackloggedBackend;

    impl crate::Backend for BackloggedBackend {
        async fn execute(&self, request: crate::Request) -> Result<crate::Response> {
            if let crate::Request::ListActionChanges(crate::ListActionChanges { after: cursor }) = request {
                let changes = crate::ActionChanges { actions: Vec::new(), cursor, reset: false };
                return Ok(crate::Response::ListActionChanges(changes));
            }
            let point = homestate_core::token::ReadPoint::new(Default::default(), Default::default());
            let item = crate::Item::new(homestate_core::item::Item::new("key".to_owned(), Default::default()), point);
            let items = vec![crate::Item { key: "k".repeat(5 * MIB), ..item }];
            Ok(crate::Response::Changes(crate::ChangePage {
                items,
                cursor: "cursor".to_owned(),
                has_more: true,
                reset: false,
            }))
        }

        async fn subscribe(&self) -> Result<futures::stream::BoxStream<'static, ()>> {
            Ok(Box::pin(futures::stream::pending()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_unsent_page_of_a_change_stream_counts_against_the_budget() {
        use crate::http::{CHANGE_STREAM_PATH, serve_operation};
        let serve =
            |request| serve_operation(BackloggedBackend, crate::Availability::Device, CHANGE_STREAM_PATH, request);
        let router = Router::new()
            .route("/changes/stream", axum::routing::get(serve))
            .layer(from_fn_with_state(MemoryBudget::new(22 * MIB), limit_memory));
        let open_stream = || router.clone().oneshot(Request::get("/changes/stream").body(Body::empty()).unwrap());
        // A page has two events.
        for event_count in [0, 3] {
            let mut unread = [open_stream().await.unwrap(), open_stream().await.unwrap()];
            for response in &mut unread {
                assert_eq!(response.status(), StatusCode::OK);
                for _ in 0..event_count {
                    response.frame().await.unwrap().unwrap();
                }
            }
            assert_eq!(open_stream().await.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
        }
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
