//! Accepts the connections of the daemon's HTTP API, and ends them before the runtime shuts down.

use std::{io, pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::header,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, future::ready, stream};
use homestate_api::{
    Access, Availability, CancelAction, CloseEffectStream, DelegatedWrite, Delete, Error, ErrorCode, ExplainAction,
    FinishEffect, ListApprovals, Operation, Put, ReportOutcome, Write, find_operation,
    http::{CHANGE_STREAM_PATH, serve_connection_until},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

/// A connection that sends nothing is closed after this long, so that idle ones cannot use up the descriptors.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the requests in progress may delay the stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// If every connection is occupied and none has ended for this long, they may wait for a client that is not accepted yet.
const STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// During a stall this many further connections serve one request each, from the reserved descriptors.
const MAX_OVERFLOW_CONNECTIONS: usize = 4;
/// The operations with side effects that an overflow connection serves. The others may wait for an effect or the cloud.
const OVERFLOW_WRITES: [&str; 9] = [
    Put::NAME,
    Delete::NAME,
    Write::NAME,
    DelegatedWrite::NAME,
    ExplainAction::NAME,
    CancelAction::NAME,
    ReportOutcome::NAME,
    FinishEffect::NAME,
    CloseEffectStream::NAME,
];

/// Serves up to `max_connections` at a time until `stop` completes, and drains them. Beyond [`DRAIN_TIMEOUT`] it waits
/// for the requests that are in a blocking call, because their tasks would panic if they resumed without a runtime.
pub async fn serve_clients(
    mut listener: TcpListener,
    routes: Router,
    max_connections: usize,
    stop: impl Future<Output = ()>,
) {
    let (mut connections, mut stop) = (JoinSet::new(), pin!(stop));
    let drain = CancellationToken::new();
    let routes = routes.layer(middleware::map_response_with_state(drain.clone(), limit_event_stream));
    let overflow_routes = routes.clone().layer(middleware::from_fn(serve_overflow_request));
    let [slots, overflow_slots] = [max_connections, MAX_OVERFLOW_CONNECTIONS]
        .map(|count| Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS))));
    let (mut is_full, mut changed_at, mut is_stalled) = (false, Instant::now(), false);
    loop {
        if is_full != (slots.available_permits() == 0) {
            (is_full, changed_at) = (!is_full, Instant::now());
        }
        let (slots, routes) =
            if is_full && is_stalled { (&overflow_slots, &overflow_routes) } else { (&slots, &routes) };
        let slot = if is_full && !is_stalled { None } else { slots.clone().try_acquire_owned().ok() };
        tokio::select! {
            () = &mut stop => break,
            Some(_) = connections.join_next() => {}
            // A stall outlasts a free slot, which a submitter's retry would take ahead of the next handler.
            () = sleep_until(changed_at + STALL_TIMEOUT), if is_stalled != is_full => is_stalled = is_full,
            // This retries after an error, such as the descriptor limit.
            (stream, _) = axum::serve::Listener::accept(&mut listener), if slot.is_some() => {
                connections.spawn(serve_client(routes.clone(), stream, drain.clone()).map(|_| slot));
            }
        }
    }
    drop(listener);
    drain.cancel();
    let _ = timeout(DRAIN_TIMEOUT, async { while connections.join_next().await.is_some() {} }).await;
    connections.shutdown().await;
}

/// Frees the connection for the next one in the kernel's queue, which may be that of an effect's handler.
async fn serve_overflow_request(request: Request, next: Next) -> impl IntoResponse {
    let response = match request.uri().path().strip_prefix("/v1/") {
        Some(operation) if is_waiting_operation(operation) => {
            let message = "waiting clients occupy every connection of the daemon; the request has not run";
            Error::new(ErrorCode::Unavailable, message).into_response()
        }
        _ => next.run(request).await,
    };
    ([(header::CONNECTION, "close")], response)
}

fn is_waiting_operation(name: &str) -> bool {
    let is_write = find_operation(Availability::Device, name).is_ok_and(|operation| operation.access == Access::Write);
    (is_write && !OVERFLOW_WRITES.contains(&name))
        || [ListApprovals::NAME, CHANGE_STREAM_PATH, "effect/stream"].contains(&name)
}

/// Makes an event stream fail when `drain` starts, because it has no end to wait for.
async fn limit_event_stream(State(drain): State<CancellationToken>, response: Response) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|value| value != "text/event-stream") {
        return response;
    }
    response.map(|body| {
        let events = body.into_data_stream().take_until(drain.clone().cancelled_owned());
        let error = stream::iter([Err(axum::Error::new(io::Error::other("the daemon is stopping")))]);
        Body::from_stream(events.chain(error.filter(move |_| ready(drain.is_cancelled()))))
    })
}

async fn serve_client(routes: Router, stream: TcpStream, drain: CancellationToken) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(Duration::from_secs(60))).ok()?;
    drain.run_until_cancelled(timeout(FIRST_BYTE_TIMEOUT, stream.peek(&mut [0]))).await?.ok()?.ok()?;
    serve_connection_until(routes, stream, drain.cancelled()).await.ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use axum::{
        response::sse::{Event, Sse},
        routing::get,
    };
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        sync::Notify,
        task::block_in_place,
    };

    use super::*;

    /// The clock is paused, and a blocking task keeps it from advancing, so no timeout expires.
    #[tokio::test(start_paused = true)]
    async fn a_stop_finishes_a_request_and_waits_for_no_stream_or_idle_connection() {
        let (_clock_guard, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let (start, release, stop) = (Arc::new(Notify::new()), Arc::new(Notify::new()), Notify::new());
        let (handler_start, handler_release) = (start.clone(), release.clone());
        let submit_action = move || async move {
            handler_start.notify_one();
            handler_release.notified().await;
            "succeeded"
        };
        let stream_events = async || Sse::new(futures::stream::pending::<std::io::Result<Event>>());
        let routes = Router::new().route("/submit", get(submit_action)).route("/stream", get(stream_events));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let send_request = async |path: &str| {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).await.unwrap();
            client
        };
        let run_clients = async {
            let unused = TcpStream::connect(address).await.unwrap();
            let (mut stream, mut idle) = (send_request("/stream").await, send_request("/other").await);
            for client in [&mut stream, &mut idle] {
                client.read_u8().await.unwrap();
            }
            let mut submitter = send_request("/submit").await;
            start.notified().await;
            stop.notify_one();
            for mut client in [unused, stream, idle] {
                client.read_to_end(&mut Vec::new()).await.unwrap();
            }
            release.notify_one();
            let mut response = String::new();
            submitter.read_to_string(&mut response).await.unwrap();
            assert!(response.ends_with("succeeded"), "{response:?}");
        };
        tokio::join!(serve_clients(listener, routes, 4, stop.notified()), run_clients);
    }

    #[tokio::test]
    async fn a_handler_is_served_behind_submitters_that_occupy_every_connection() {
        const MAX_CONNECTIONS: usize = 3;
        let effect_end = CancellationToken::new();
        let finish_effect = {
            let effect_end = effect_end.clone();
            move || async move { effect_end.cancel() }
        };
        let routes = Router::new()
            .route("/v1/action/submit", get(move || effect_end.cancelled_owned()))
            .route("/v1/effect/finish", get(finish_effect));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let requests = [
            ("action/submit", 200, MAX_CONNECTIONS),
            ("action/submit", 503, 10),
            ("action/submit-group", 503, 5),
            ("erase", 503, 1),
            ("put", 404, 1),
            ("get", 404, 10),
        ];
        let run_clients = async {
            let mut clients = Vec::new();
            for (operation, expected, count) in requests.into_iter().chain([("effect/finish", 200, 1)]) {
                for _ in 0..count {
                    let mut client = TcpStream::connect(address).await.unwrap();
                    let request = format!("GET /v1/{operation} HTTP/1.1\r\nHost: localhost\r\n\r\n");
                    client.write_all(request.as_bytes()).await.unwrap();
                    clients.push((client, expected));
                }
            }
            for (client, expected) in &mut clients {
                let mut status_line = [0; 12];
                timeout(10 * STALL_TIMEOUT, client.read_exact(&mut status_line)).await.unwrap().unwrap();
                assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected}"));
            }
        };
        serve_clients(listener, routes, MAX_CONNECTIONS, run_clients).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_server_stops_only_after_a_blocking_call_has_returned() {
        let (start, release, stop) = (Arc::new(Notify::new()), Arc::new(Barrier::new(2)), Notify::new());
        let (handler_start, handler_release) = (start.clone(), release.clone());
        let routes = Router::new().fallback(move || async move {
            handler_start.notify_one();
            block_in_place(|| handler_release.wait());
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
        let mut server = pin!(serve_clients(listener, routes, 1, stop.notified()));
        tokio::select! {
            () = &mut server => panic!("the server stopped by itself"),
            () = start.notified() => stop.notify_one(),
        }
        let has_stopped = server.as_mut().now_or_never().is_some();
        release.wait();
        assert!(!has_stopped);
        server.await;
    }
}
