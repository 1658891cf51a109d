//! The HTTP listener: health, metrics, and the two APIs, each with a token of its own.

use std::{
    cmp::Reverse,
    net::SocketAddr,
    path::Path,
    sync::{Arc, OnceLock},
};

use axum::{
    Extension, Json, Router,
    body::{HttpBody, to_bytes},
    extract::{DefaultBodyLimit, FromRequest, Request, State},
    http::{
        Method,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    middleware::{Next, from_fn, from_fn_with_state, map_response, map_response_with_state},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use homestate_api::http::{MemoryBudget, SMALL_BODY_BYTES, limit_memory};
use homestate_core::{Error, limits::MAX_MESSAGE_BYTES};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Node, NodeError, NodeResult, admin,
    authentication::{check_token, recheck_token},
    connection::Stream,
    credentials::Api,
    events, forward, health,
    http_connections::{HttpConnections, limit_long_requests, track_activity},
    listener::HANDSHAKE_TIMEOUT,
    metrics,
    proxy_protocol::ClientListener,
    service_api,
};

pub(crate) const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES;
/// For clients' requests and responses. Those that other nodes forward have a budget of their own, so that two nodes
/// never wait for each other.
const MEMORY_BUDGET_BYTES: usize = 256 << 20;

tokio::task_local! {
    /// Of the connection that the task serves. A connection from another node has none.
    static CLIENT_ADDRESS: SocketAddr;
}

/// Marks a request that another node forwarded. It is never forwarded again.
#[derive(Clone)]
pub(crate) struct FromNode;

/// The routes for other nodes. They refer to the node, so they are set after it is built.
pub(crate) type ForwardedRoutes = OnceLock<Router>;

/// A JSON body. An invalid one is answered like every other error.
pub(crate) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = NodeError;

    async fn from_request(request: Request, state: &S) -> NodeResult<Self> {
        let body = Bytes::from_request(request, state).await.map_err(NodeError::from_invalid_input)?;
        homestate_api::parse_json(&body)
            .map(Self)
            .map_err(|error| NodeError::from_invalid_input(format!("invalid body: {error}")))
    }
}

/// `connections` is `None` for the requests of other nodes, which share one connection.
fn build_routes(node: &Arc<Node>, connections: Option<&Arc<HttpConnections>>) -> Router<Arc<Node>> {
    let budget = MemoryBudget::new(MEMORY_BUDGET_BYTES);
    let protect = |routes: Router<Arc<Node>>, api: Api| {
        let mut routes = routes
            .route_layer(from_fn_with_state((node.clone(), api), recheck_token))
            .route_layer(from_fn_with_state(node.clone(), forward::forward_to_leader))
            .route_layer(from_fn_with_state(node.clone(), crate::archive::check_route_open))
            .route_layer(from_fn_with_state(budget.clone(), limit_memory));
        if let Some(connections) = connections.filter(|_| api == Api::Service) {
            routes = routes.route_layer(from_fn_with_state(connections.clone(), limit_long_requests));
        }
        routes.route_layer(from_fn_with_state((node.clone(), api), check_token))
    };
    let admin_routes = admin::build_router().route_layer(from_fn_with_state(node.clone(), admin::check_change_tag));
    Router::new()
        .merge(health::build_router())
        .route("/metrics", get(metrics::serve_metrics))
        .route("/v1/admin/openapi.json", get(async || Json(admin::build_openapi_document())))
        .route("/openapi.json", service_api::build_openapi_route())
        .merge(protect(admin_routes, Api::Admin).route_layer(from_fn(log_operation)))
        .merge(protect(service_api::build_router(), Api::Service).route_layer(map_response(redact_service_error)))
        .fallback(async || NodeError::from(Error::NotFound("the path".to_owned())))
        .layer(map_response_with_state(node.clone(), redact_directories))
        .layer(from_fn(homestate_api::http::require_utf8_target))
        .layer(from_fn(homestate_api::http::announce_close))
}

pub(crate) async fn serve_clients(node: Arc<Node>, listener: ClientListener, tls: Option<TlsAcceptor>) {
    let connections = HttpConnections::new(node.config.admission.max_http_connection_count);
    let routes = build_routes(&node, Some(&connections))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(connections.clone(), track_activity))
        .with_state(node);
    loop {
        let (incoming, routes, tls) = (listener.accept_client().await, routes.clone(), tls.clone());
        let (permit, connections) = (connections.acquire_permit().await, connections.clone());
        tokio::spawn(async move {
            let Some((stream, client)) = incoming.identify_client().await else { return };
            match tls {
                None => CLIENT_ADDRESS.scope(client, serve_client(&connections, routes, stream)).await,
                Some(tls) => {
                    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
                        CLIENT_ADDRESS.scope(client, serve_client(&connections, routes, stream)).await;
                    }
                }
            }
            drop(permit);
        });
    }
}

pub(crate) async fn serve_forwarded_connection(node: &Arc<Node>, stream: Stream) {
    let routes = node.forwarded_routes.get_or_init(|| {
        build_routes(node, None)
            .route(forward::SUBMIT_PATH, post(forward::handle_submit))
            .route(forward::ARCHIVE_WAIT_PATH, post(forward::handle_archive_wait))
            .route(forward::MAP_VERSION_PATH, get(forward::handle_map_version))
            .route(crate::erasure::CLEAR_PATH, post(crate::erasure::handle_clear))
            .route(events::READ_PATH, post(events::handle_read))
            .route(events::WAIT_PATH, post(events::handle_wait))
            .route(admin::SHARD_HOUSEHOLDS_PATH, post(admin::handle_shard_households))
            .route(admin::SHARD_BACKUP_PATH, post(admin::handle_shard_backup))
            .route(admin::FIND_EXTERNAL_IDS_PATH, post(admin::handle_find_external_ids))
            .layer(Extension(FromNode))
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .with_state(node.clone())
    });
    if let Err(error) = forward::serve_requests(routes.clone(), stream).await {
        tracing::debug!(%error, "a connection with forwarded requests failed");
    }
}

async fn serve_client(
    connections: &HttpConnections,
    routes: Router,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) {
    if let Err(error) = connections.serve_connection(routes, stream).await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

/// Logs each admin request that may change something, at the node that received it. Bodies may hold secrets.
async fn log_operation(request: Request, next: Next) -> Response {
    if request.method() == Method::GET || request.extensions().get::<FromNode>().is_some() {
        return next.run(request).await;
    }
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let client = CLIENT_ADDRESS.try_get().ok().map(tracing::field::display);
    let response = next.run(request).await;
    tracing::info!(client, %method, path = uri.path(), status = response.status().as_u16(), "admin operation");
    response
}

/// Gives the error in `response` to `edit`. The plain text of an extractor's rejection becomes such an error too.
async fn edit_error(response: Response, edit: impl FnOnce(homestate_api::Error) -> homestate_api::Error) -> Response {
    let (status, byte_count) = (response.status(), response.body().size_hint().exact());
    // A larger body is a conflict with its item.
    if status.as_u16() < 400 || byte_count.is_none_or(|count| count == 0 || count > SMALL_BODY_BYTES as u64) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let body = to_bytes(body, SMALL_BODY_BYTES).await.unwrap_or_default();
    let is_text = parts.headers.get(CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/plain"));
    let error = match serde_json::from_slice::<homestate_api::Error>(&body) {
        Ok(error) if error.item.is_none() => error,
        Err(_) if is_text => homestate_api::Error::invalid_input(String::from_utf8_lossy(&body)),
        _ => return Response::from_parts(parts, body.into()),
    };
    [CONTENT_LENGTH, CONTENT_TYPE].into_iter().for_each(|name| _ = parts.headers.remove(name));
    (parts, Json(edit(error))).into_response()
}

/// The errors of the layers around the service API's handler may name a backup location.
async fn redact_service_error(response: Response) -> Response {
    edit_error(response, service_api::redact_paths).await
}

/// Replaces this node's directories in an error with the names of their settings.
async fn redact_directories(State(node): State<Arc<Node>>, response: Response) -> Response {
    let (credentials_directory, data_directory) = (&node.config.credentials_directory, &node.config.data_directory);
    let edit = |error: homestate_api::Error| homestate_api::Error {
        message: replace_directories(&error.message, credentials_directory, data_directory),
        ..error
    };
    edit_error(response, edit).await
}

fn replace_directories(text: &str, credentials_directory: &Path, data_directory: &Path) -> String {
    let mut names = [(credentials_directory, "<credentials_directory>"), (data_directory, "<data_directory>")];
    // One directory may contain the other.
    names.sort_by_key(|(path, _)| Reverse(path.as_os_str().len()));
    names.iter().fold(text.to_owned(), |text, (path, name)| match path.to_string_lossy().trim_end_matches('/') {
        "" => text,
        path => text.replace(path, name),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_names_the_setting_of_the_innermost_directory() {
        let text = "cannot write /node/data/wal: disk full";
        for credentials_directory in ["/etc/homestate", "/node", "/"] {
            let redacted = replace_directories(text, Path::new(credentials_directory), Path::new("/node/data/"));
            assert_eq!(redacted, "cannot write <data_directory>/wal: disk full");
        }
    }
}
