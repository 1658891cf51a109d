//! Accepts the connections of the daemon's HTTP API, and ends them before the runtime shuts down.

use std::{pin::pin, time::Duration};

use axum::Router;
use homestate_api::http::serve_connection;
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};

/// A connection that sends nothing is closed after this long, so that idle ones cannot use up the descriptors.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves up to `max_connections` at a time until `stop` completes. It then waits for the requests that are in a
/// blocking call, because their tasks would panic if they resumed without a runtime.
pub async fn serve_clients(
    mut listener: TcpListener,
    routes: Router,
    max_connections: usize,
    stop: impl Future<Output = ()>,
) {
    let (mut connections, mut stop) = (JoinSet::new(), pin!(stop));
    loop {
        tokio::select! {
            () = &mut stop => break,
            Some(_) = connections.join_next() => {}
            // This retries after an error, such as the descriptor limit.
            (stream, _) = axum::serve::Listener::accept(&mut listener), if connections.len() < max_connections => {
                connections.spawn(serve_client(routes.clone(), stream));
            }
        }
    }
    drop(listener);
    connections.shutdown().await;
}

async fn serve_client(routes: Router, stream: TcpStream) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(Duration::from_secs(60))).ok()?;
    timeout(FIRST_BYTE_TIMEOUT, stream.peek(&mut [0])).await.ok()?.ok()?;
    serve_connection(routes, stream).await.ok()
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use futures::FutureExt;
    use tokio::{io::AsyncWriteExt, sync::Notify, task::block_in_place};

    use super::*;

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
