//! Serves one HTTP/1.1 connection, with bounded buffers and timeouts.

use std::time::Duration;

use axum::Router;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::io::{AsyncRead, AsyncWrite};

/// Also closes an idle connection. It exceeds the idle timeout of the clients' pools, so that a
/// request is never sent on a connection that the server is closing.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Also bounds a request's head.
const MAX_BUFFER_BYTES: usize = 128 << 10;

pub async fn serve_connection(
    routes: Router,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> hyper::Result<()> {
    serve_connection_until(routes, stream, std::future::pending()).await
}

/// Once `stop` completes, finishes the request in progress and reads no other.
pub async fn serve_connection_until(
    routes: Router,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    stop: impl Future<Output = ()>,
) -> hyper::Result<()> {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    let mut connection = Box::pin(builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)));
    tokio::select! {
        biased;
        result = &mut connection => return result,
        () = stop => connection.as_mut().graceful_shutdown(),
    }
    connection.await
}
