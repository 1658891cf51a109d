//! The HTTP listener: health, metrics, and the two APIs, each with a token of its own.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, FromRequest, Request, State},
    http::header,
    middleware::{Next, from_fn, from_fn_with_state},
    response::Response,
    routing::{get, post},
};
use bytes::Bytes;
use homestate_core::{Error, limits::MAX_MESSAGE_BYTES};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Node, NodeError, NodeResult, admin,
    connection::Stream,
    credentials::TokenHash,
    forward,
    listener::{HANDSHAKE_TIMEOUT, accept_connection},
    metrics, service_api,
};

pub(crate) const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES;
const MAX_CONNECTIONS: usize = 16_384;
/// Also closes an idle connection. It exceeds the idle timeout of the clients' pools, so that a
/// request is never sent on a connection that the server is closing.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);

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
        serde_json::from_slice(&body)
            .map(Self)
            .map_err(|error| NodeError::from_invalid_input(format!("invalid body: {error}")))
    }
}

fn build_routes(node: &Arc<Node>) -> Router<Arc<Node>> {
    let protect = |routes: Router<Arc<Node>>, token: &TokenHash| {
        routes
            .route_layer(from_fn_with_state(node.clone(), forward::forward_to_leader))
            .route_layer(from_fn_with_state(token.clone(), check_token))
    };
    Router::new()
        .route("/healthz", get(check_health))
        .route("/metrics", get(metrics::serve_metrics))
        .route("/v1/admin/openapi.json", get(async || Json(admin::build_openapi_document())))
        .route("/openapi.json", service_api::build_openapi_route())
        .merge(protect(admin::build_router(), &node.secrets.admin_token))
        .merge(protect(service_api::build_router(), &node.secrets.service_token))
        .fallback(async || NodeError::from(Error::NotFound("the path".to_owned())))
        .layer(from_fn(homestate_api::http::announce_close))
}

pub(crate) async fn serve_clients(node: Arc<Node>, listener: TcpListener, tls: Option<TlsAcceptor>) {
    let routes = build_routes(&node).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).with_state(node);
    let connections = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = connections.clone().acquire_owned().await {
        let (stream, routes, tls) = (accept_connection(&listener).await, routes.clone(), tls.clone());
        tokio::spawn(async move {
            match tls {
                None => serve_connection(routes, stream).await,
                Some(tls) => {
                    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
                        serve_connection(routes, stream).await;
                    }
                }
            }
            drop(permit);
        });
    }
}

pub(crate) async fn serve_forwarded_connection(node: &Arc<Node>, stream: Stream) {
    let routes = node.forwarded_routes.get_or_init(|| {
        build_routes(node)
            .route(forward::SUBMIT_PATH, post(forward::handle_submit))
            .layer(Extension(FromNode))
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .with_state(node.clone())
    });
    serve_connection(routes.clone(), stream).await;
}

async fn serve_connection(routes: Router, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let connection = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes));
    if let Err(error) = Box::pin(connection).await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

async fn check_token(State(expected): State<TokenHash>, request: Request, next: Next) -> NodeResult<Response> {
    let token =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if !token.is_some_and(|token| expected.matches(token)) {
        return Err(NodeError::Unauthenticated);
    }
    Ok(next.run(request).await)
}

/// Succeeds unless the node's consensus has stopped or none of its replicas knows a leader, so a
/// load balancer avoids a node that is cut off.
async fn check_health(State(node): State<Arc<Node>>) -> NodeResult<Json<serde_json::Value>> {
    let replicas = node.consensus.get_node_report().await?.replicas;
    if !replicas.is_empty() && replicas.iter().all(|replica| replica.leader.is_none()) {
        return Err(NodeError::from_unavailable("no replica on this node knows a leader"));
    }
    Ok(Json(serde_json::json!({ "node": node.get_id(), "status": "ok" })))
}
