//! No admin request that a later one could reverse runs without proof that it is current.
//!
//! Such a request without `If-Match` gets status 428, and one with an invalid tag 412. Both carry a tag in `ETag`, with
//! which a client that still waits repeats the request. A copy that a paused node runs later has a void tag. There are
//! three kinds of tag: a [command](super::command) for the cluster map, a [change tag](super::change_tags) for a
//! household, and a [nonce](super::nonces) for a node, a backup or a restore.

use axum::{
    Json,
    extract::Request,
    http::{HeaderMap, HeaderValue, Method, StatusCode, header},
    response::{IntoResponse, Response},
};

use super::{COMMAND_HEADER, ErrorBody, command::generate_command_header, nonces::parse_issuer, parse_command};
use crate::{Node, NodeResult, forward, http::FromNode};

pub(super) fn build_precondition_failure(headers: &HeaderMap, tag: HeaderValue) -> Response {
    let has_tag = headers.contains_key(header::IF_MATCH);
    let status = if has_tag { StatusCode::PRECONDITION_FAILED } else { StatusCode::PRECONDITION_REQUIRED };
    let error = "nothing was changed; repeat the request with this response's ETag in If-Match".to_owned();
    (status, [(header::ETAG, tag)], Json(ErrorBody { error })).into_response()
}

/// Whether a request for `route`, a path without its prefix, changes the cluster map.
pub(crate) fn needs_command(method: &Method, route: &str) -> bool {
    method != Method::GET && (route.starts_with("/cluster/") || route.starts_with("/archive"))
}

/// Adds the request's [`homestate_consensus::CommandId`] to it, or returns the response that issues one.
pub(crate) async fn attach_command(node: &Node, request: &mut Request) -> NodeResult<Option<Response>> {
    let (map_version, headers) = (node.settings.read_cluster_map().await?.version, request.headers_mut());
    if !headers.contains_key(COMMAND_HEADER) {
        let tag = headers.get(header::IF_MATCH).and_then(|tag| tag.to_str().ok()).filter(|tag| tag.contains('/'));
        let Some(Ok(command)) = tag.map(|tag| HeaderValue::from_str(tag.trim_matches('"'))) else {
            let tag = format!("\"{}\"", generate_command_header(map_version));
            return Ok(Some(build_precondition_failure(headers, tag.try_into().expect("the tag is ASCII"))));
        };
        headers.insert(COMMAND_HEADER, command);
    }
    let command = parse_command(headers, map_version)?;
    request.extensions_mut().insert(command);
    Ok(None)
}

/// Whether a request for `route` changes a node, a backup or a restore.
fn needs_nonce(method: &Method, route: &str) -> bool {
    let is_query = ["/list", "/verify", "/check-restore", "/owner"].iter().any(|suffix| route.ends_with(suffix))
        || route.starts_with("/node/replicas/");
    method != Method::GET && !is_query && (route.starts_with("/node/") || is_backup_or_restore_step(route))
}

fn is_backup_or_restore_step(route: &str) -> bool {
    ["/backups/", "/restores/", "/shards/"].iter().any(|prefix| route.starts_with(prefix))
}

/// Returns `request` if it may run on this node, and otherwise its response. With `accepts_nonce`, a query may present a
/// nonce too, for its signature.
pub(crate) async fn check_nonce(
    node: &Node,
    route: &str,
    accepts_nonce: bool,
    request: Request,
) -> Result<Request, Response> {
    let presented = request.headers().get(header::IF_MATCH);
    let is_step = is_backup_or_restore_step(route);
    if !(needs_nonce(request.method(), route) || presented.is_some() && (accepts_nonce || is_step)) {
        return Ok(request);
    }
    let Err(issued) = node.nonces.consume_nonce(node.get_id(), request.uri().path(), presented) else {
        return Ok(request);
    };
    let failure = build_precondition_failure(request.headers(), issued);
    // A load balancer sends the repetition to any node. A shard's step already runs at its leader.
    let is_for_any_node = !route.starts_with("/shards/") && !route.starts_with("/node");
    let may_forward = is_for_any_node && request.extensions().get::<FromNode>().is_none();
    match presented.and_then(parse_issuer).filter(|issuer| may_forward && *issuer != node.get_id()) {
        Some(issuer) => Err(forward::forward_to_node(node, issuer, request)
            .await
            .transpose()
            .map_or(failure, IntoResponse::into_response)),
        None => Err(failure),
    }
}
