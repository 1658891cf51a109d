//! Shares the connections of the HTTP listener, so that no idle or waiting client keeps a short request out.
//!
//! At the limit a new connection replaces an idle one, or the next whose response ends. Streams, and requests that last
//! long, get only a part of the connections, of which a household takes at most as many as it leaves free.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{HeaderValue, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use homestate_api::{
    Error, ErrorCode,
    http::{CHANGE_STREAM_PATH, SMALL_BODY_BYTES, find_share_name},
};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

/// A connection is idle after this long without a request, and a request is long after the same time.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const EVICTION_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Long requests leave this fraction (1/n) of the connections to short ones, and streams leave twice as much.
const RESERVE_DIVISOR: usize = 8;

tokio::task_local! {
    static ACTIVITY: Arc<Activity>;
}

/// Of one connection.
#[derive(Default)]
struct Activity {
    /// The starts and ends of requests, so it is odd during a request.
    event_count: AtomicU64,
    /// The connection closes after its current response.
    is_closing: AtomicBool,
}

#[derive(Default)]
struct LongRequests {
    total_count: usize,
    share_counts: HashMap<String, usize>,
}

pub(crate) struct HttpConnections {
    max_count: usize,
    permits: Arc<Semaphore>,
    /// The idle connections wait for it, in the order in which they became idle.
    eviction: Notify,
    /// A new connection waits, and no idle one has closed for it.
    needs_permit: AtomicBool,
    long_requests: Mutex<LongRequests>,
}

/// Counts as a long request until it is dropped.
struct LongRequest {
    connections: Arc<HttpConnections>,
    share_name: String,
}

impl Drop for LongRequest {
    fn drop(&mut self) {
        let LongRequests { total_count, share_counts } = &mut *self.connections.long_requests.lock();
        let share_count = share_counts.get_mut(&self.share_name).expect("the request was counted");
        (*total_count, *share_count) = (*total_count - 1, *share_count - 1);
        if *share_count == 0 {
            share_counts.remove(&self.share_name);
        }
    }
}

impl HttpConnections {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_count,
            permits: Arc::new(Semaphore::new(max_count)),
            eviction: Notify::new(),
            needs_permit: AtomicBool::new(false),
            long_requests: Mutex::default(),
        })
    }

    /// For a connection that has been accepted. At the limit it makes another one close.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return permit;
        }
        loop {
            self.eviction.notify_one();
            let result = timeout(EVICTION_RETRY_INTERVAL, self.permits.clone().acquire_owned()).await;
            self.needs_permit.store(result.is_err(), Relaxed);
            if let Ok(permit) = result {
                return permit.expect("the semaphore is never closed");
            }
        }
    }

    /// Serves a client until it closes or is evicted. `routes` must have the layer [`track_activity`].
    pub async fn serve_connection(
        &self,
        routes: axum::Router,
        stream: impl tokio::io::AsyncRead + tokio::io::AsyncWrite + Send + Unpin + 'static,
    ) -> hyper::Result<()> {
        let activity = Arc::<Activity>::default();
        let serve = homestate_api::http::serve_connection_until(routes, stream, self.wait_for_eviction(&activity));
        ACTIVITY.scope(activity.clone(), serve).await
    }

    async fn wait_for_eviction(&self, activity: &Activity) {
        while !activity.is_closing.load(Relaxed) {
            let event_count = activity.event_count.load(Relaxed);
            let is_idle = || event_count.is_multiple_of(2) && activity.event_count.load(Relaxed) == event_count;
            sleep(CHECK_INTERVAL).await;
            if is_idle() {
                self.eviction.notified().await;
                // A notification that no connection was idle for may outlast its shortage.
                if self.permits.available_permits() > 0 {
                    continue;
                }
                if is_idle() {
                    return;
                }
                self.eviction.notify_one();
            }
        }
        std::future::pending().await
    }

    fn get_reserve_count(&self) -> usize {
        self.max_count.div_ceil(RESERVE_DIVISOR)
    }

    /// Returns `None` if the request would take a part of `reserve_count`, or more than its share.
    fn begin_long_request(self: &Arc<Self>, share_name: &str, reserve_count: usize) -> Option<LongRequest> {
        let LongRequests { total_count, share_counts } = &mut *self.long_requests.lock();
        let free_count = self.max_count.saturating_sub(reserve_count).max(1).saturating_sub(*total_count);
        let share_name = share_name.to_ascii_lowercase();
        if share_counts.get(&share_name).copied().unwrap_or(0) >= free_count {
            return None;
        }
        *total_count += 1;
        *share_counts.entry(share_name.clone()).or_default() += 1;
        Some(LongRequest { connections: self.clone(), share_name })
    }

    fn has_free_reserve(&self) -> bool {
        self.permits.available_permits() >= self.get_reserve_count()
    }

    fn build_refusal(&self, share_name: &str, effect: &str) -> Response {
        let message = format!(
            "the streams and long requests of {share_name} have their share of this node's {} HTTP connections; {effect}",
            self.max_count
        );
        ([(header::CONNECTION, "close")], Error::new(ErrorCode::Unavailable, message)).into_response()
    }
}

/// Middleware for every request of a client.
pub(crate) async fn track_activity(
    State(connections): State<Arc<HttpConnections>>,
    request: Request,
    next: Next,
) -> Response {
    ACTIVITY.with(|activity| activity.event_count.fetch_add(1, Relaxed));
    let mut response = next.run(request).await;
    let is_stream = response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "text/event-stream");
    let is_closing =
        is_stream || connections.needs_permit.load(Relaxed) && connections.needs_permit.swap(false, Relaxed);
    if is_closing {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    ACTIVITY.with(|activity| {
        activity.event_count.fetch_add(1, Relaxed);
        activity.is_closing.store(is_closing, Relaxed);
    });
    response
}

/// Middleware for the service API. A stream beyond its share is refused. So is a long request or a large response to a
/// read, if the connections are nearly used up.
pub(crate) async fn limit_long_requests(
    State(connections): State<Arc<HttpConnections>>,
    request: Request,
    next: Next,
) -> Response {
    let (uri, reserve_count) = (request.uri().clone(), connections.get_reserve_count());
    let (share_name, mut long_request) = (find_share_name(uri.path()).unwrap_or_default(), None);
    if uri.path().ends_with(CHANGE_STREAM_PATH) {
        long_request = connections.begin_long_request(share_name, 2 * reserve_count);
        if long_request.is_none() {
            return connections.build_refusal(share_name, "the stream was not opened");
        }
    }
    // Returns whether the request may continue.
    let mut count_request = || {
        long_request = long_request.take().or_else(|| connections.begin_long_request(share_name, reserve_count));
        long_request.is_some() || connections.has_free_reserve()
    };
    let mut handler = pin!(next.run(request));
    let response = loop {
        match timeout(CHECK_INTERVAL, &mut handler).await {
            Ok(response) => break response,
            Err(_) if count_request() => {}
            Err(_) => return connections.build_refusal(share_name, "the request may have run"),
        }
    };
    if response.body().size_hint().upper().is_some_and(|byte_count| byte_count <= SMALL_BODY_BYTES as u64) {
        return response;
    }
    if !count_request() && homestate_api::http::find_access(uri.path()) != homestate_api::Access::Write {
        return connections.build_refusal(share_name, "repeat the read");
    }
    response.map(|body| Body::new(body.inspect_frame(move |_| _ = &long_request)))
}
