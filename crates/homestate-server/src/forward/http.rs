//! Takes HTTP requests, and requests to an authority, to the leader of the household's shard.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::{
    RequestExt,
    body::{Body, to_bytes},
    extract::{RawPathParams, Request, State},
    http::{HeaderValue, StatusCode, header::CONTENT_TYPE, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::TryFutureExt;
use homestate_consensus::Leader;
use homestate_core::{
    HouseholdId, Principal, limits::MAX_MESSAGE_BYTES, membership::directory::get_directory_id, request,
};

use super::{
    Arrival, CONNECT_TIMEOUT, HttpForwarder, LeaderSearch,
    archive_wait::{ARCHIVE_HEADER, is_confirmation, wait_at_leader},
    body::ForwardedBody,
    repair_wait::{REPAIRED_HEADER, replace_damage_error},
    wait_for_leader_change,
};
use crate::{
    Node, NodeError, NodeId, NodeResult, authentication::check_repeated_response, http::FromNode,
    service_api::LargeAction,
};

/// Served only to other nodes. The body is a [`Submission`] in `postcard`.
pub(crate) const SUBMIT_PATH: &str = "/internal/submit";

type Submission = (HouseholdId, Principal, request::Request);

/// Middleware for routes with a `{household}` or `{shard}` parameter: the handler runs only at the leader.
/// An idempotent request that a leader change interrupts runs again at the next leader, as does one that meets damage
/// after the repair.
pub(crate) async fn forward_to_leader(
    State(node): State<Arc<Node>>,
    mut request: Request,
    next: Next,
) -> NodeResult<Response> {
    let parameters: RawPathParams = request.extract_parts().await.map_err(NodeError::from_invalid_input)?;
    let household = match parameters.iter().find(|(name, _)| ["household", "shard"].contains(name)) {
        None => return Ok(next.run(request).await),
        Some(("shard", shard)) => {
            let directory = get_directory_id(shard.parse().map_err(NodeError::from_invalid_input)?);
            node.confirm_shard(directory).await.map(|()| directory)?
        }
        Some((_, household)) => {
            let household: HouseholdId = household.parse()?;
            node.confirm_shard(household).await?;
            node.check_household_id(household).map(|()| household)?
        }
    };
    if request.extensions().get::<FromNode>().is_some() {
        if node.get_led_term(household.shard).is_none() {
            return Ok(StatusCode::MISDIRECTED_REQUEST.into_response());
        }
        let mut response = replace_damage_error(&node, household, next.run(request).await).await;
        if node.has_active_archive() {
            response.headers_mut().insert(ARCHIVE_HEADER, HeaderValue::from_static("active"));
        }
        return Ok(response);
    }
    let get_parameter = |name| parameters.iter().find(|(other, _)| *other == name).map(|(_, value)| value);
    let awaits_archive = get_parameter("household").is_some()
        && is_confirmation(request.method(), request.uri().path(), get_parameter("operation"));
    let (parts, body) = request.into_parts();
    let body = to_bytes(body, homestate_api::http::MAX_BODY_BYTES).await.map_err(NodeError::from_invalid_input)?;
    let (leader_has_archive, arrival) = (AtomicBool::new(false), Arrival::generate());
    let operation = get_parameter("operation");
    let send = |parts, body| {
        run_at_leader(&node, household, operation, arrival, parts, body, next.clone()).map_ok(|mut response| {
            leader_has_archive.fetch_or(response.headers_mut().remove(ARCHIVE_HEADER).is_some(), Relaxed);
            response
        })
    };
    let response = match LargeAction::parse_request(parts.uri.path(), &body) {
        Some(action) => action.submit_and_wait(household, parts, body, send).await?,
        None => send(parts, body).await?,
    };
    let has_archive = leader_has_archive.load(Relaxed) || node.has_active_archive();
    if !awaits_archive || !response.status().is_success() || !has_archive {
        return Ok(response);
    }
    // A body that is still being forwarded would end with its leader.
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.map_err(NodeError::from_unavailable)?;
    wait_at_leader(&node, household).await.map(|()| Response::from_parts(head, body.into()))
}

/// `operation` is that of the service API, and `None` in the admin API.
async fn run_at_leader(
    node: &Node,
    household: HouseholdId,
    operation: Option<&str>,
    arrival: Arrival,
    mut parts: Parts,
    body: Bytes,
    next: Next,
) -> NodeResult<Response> {
    let (mut search, mut is_repeated) = (LeaderSearch::new(node, household.shard), false);
    loop {
        let leader = search.find_next().await?;
        arrival.set_header(&mut parts.headers);
        let mut response = if leader.node == node.get_id() {
            let response = next.clone().run(Request::from_parts(parts.clone(), body.clone().into())).await;
            replace_damage_error(node, household, response).await
        } else {
            let result = send_request(node, household, leader, &parts, body.clone()).await;
            let Some(result) = result.transpose() else { continue };
            result.into_response()
        };
        let is_repaired = response.headers_mut().remove(REPAIRED_HEADER).is_some() && !is_repeated;
        let is_interrupted = response.status() == StatusCode::SERVICE_UNAVAILABLE
            && operation.is_none_or(|name| crate::service_api::is_idempotent(name, &body))
            && (is_repaired || search.confirm_leader_change().await);
        if is_repaired {
            search = LeaderSearch::new(node, household.shard);
        }
        if !is_interrupted {
            return if is_repeated { check_repeated_response(response) } else { Ok(response) };
        }
        is_repeated = true;
    }
}

/// Evaluates a request at the household's leader. It is repeated if it certainly had no effect, and
/// a membership request, which is idempotent, also if a leader change interrupts it.
pub(crate) async fn submit_request(node: &Arc<Node>, submission: Submission) -> NodeResult<request::Response> {
    let mut search = LeaderSearch::new(node, submission.0.shard);
    let is_idempotent = matches!(submission.2, request::Request::Membership(_));
    loop {
        match submit_to_node(node, search.find_next().await?, &submission).await {
            Err(NodeError::Unavailable(_)) if is_idempotent && search.confirm_leader_change().await => {}
            Err(error) => return Err(error),
            Ok(Some(response)) => return Ok(response),
            Ok(None) => {}
        }
    }
}

/// Returns `None` if the request did not reach an authority.
async fn submit_to_node(
    node: &Arc<Node>,
    leader: Leader,
    submission: &Submission,
) -> NodeResult<Option<request::Response>> {
    let household = submission.0;
    if leader.node == node.get_id() {
        if node.get_led_term(household.shard).is_none() {
            return Ok(None);
        }
        return node.submit_at_leader(household, submission.1.clone(), submission.2.clone()).await.map(Some);
    }
    let (parts, ()) = Request::post(SUBMIT_PATH).body(()).expect("the path is valid").into_parts();
    let body = postcard::to_stdvec(submission).map_err(NodeError::from_invalid_input)?;
    let Some(response) = send_request(node, household, leader, &parts, body.into()).await? else { return Ok(None) };
    let body = to_bytes(response.into_body(), MAX_MESSAGE_BYTES).await.map_err(NodeError::from_unavailable)?;
    postcard::from_bytes::<NodeResult<_>>(&body).map_err(NodeError::from_unavailable)?.map(Some)
}

/// Returns the successful response of the leader of `shard` to an idempotent request, or `None` if this node leads.
pub(crate) async fn post_to_leader(node: &Node, shard: u32, path: &str, body: Bytes) -> NodeResult<Option<Response>> {
    let (parts, ()) = Request::post(path).body(()).expect("the path is valid").into_parts();
    let mut search = LeaderSearch::new(node, shard);
    loop {
        let leader = search.find_next().await?;
        if leader.node == node.get_id() {
            return Ok(None);
        }
        match send_request(node, get_directory_id(shard), leader, &parts, body.clone()).await {
            Ok(Some(response)) if response.status().is_success() => return Ok(Some(response)),
            _ => {}
        }
    }
}

/// The handler of [`SUBMIT_PATH`].
pub(crate) async fn handle_submit(State(node): State<Arc<Node>>, body: Bytes) -> NodeResult<Response> {
    let (household, principal, request): Submission =
        postcard::from_bytes(&body).map_err(NodeError::from_invalid_input)?;
    if node.get_led_term(household.shard).is_none() {
        return Ok(StatusCode::MISDIRECTED_REQUEST.into_response());
    }
    let result = node.submit_at_leader(household, principal, request).await;
    Ok(postcard::to_stdvec(&result).map_err(NodeError::from_unavailable)?.into_response())
}

/// Returns `None` if the address of `target` is unknown.
fn address_request(node: &Node, target: NodeId, parts: &Parts, body: Body) -> NodeResult<Option<Request>> {
    let Some(address) = node.get_forward_address(target) else { return Ok(None) };
    let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
    let mut request = Request::new(body);
    (*request.method_mut(), *request.headers_mut()) = (parts.method.clone(), parts.headers.clone());
    *request.uri_mut() = format!("http://{address}{path}").parse().map_err(NodeError::from_invalid_input)?;
    Ok(Some(request))
}

/// Runs `request` on the node `target`. Returns `None` if it did not reach that node.
pub(crate) async fn forward_to_node(node: &Node, target: NodeId, request: Request) -> NodeResult<Option<Response>> {
    let (parts, body) = request.into_parts();
    let Some(request) = address_request(node, target, &parts, body)? else { return Ok(None) };
    match node.http_forwarder.send_request(request).await {
        Ok(response) => Ok(response.map(|response| response.map(Body::new))),
        Err(error) => Err(NodeError::Unavailable(format!("the connection to node {target} failed: {error}"))),
    }
}

/// Returns `None` if the request did not reach a handler, so that it can be sent elsewhere.
pub(super) async fn send_request(
    node: &Node,
    household: HouseholdId,
    leader: Leader,
    parts: &Parts,
    body: Bytes,
) -> NodeResult<Option<Response>> {
    let Some(request) = address_request(node, leader.node, parts, body.into())? else { return Ok(None) };
    let forwarder @ HttpForwarder { port_probes, .. } = &node.http_forwarder;
    // An open connection to a port that drops packets fails only after some seconds.
    let probe_late = async {
        tokio::time::sleep(CONNECT_TIMEOUT).await;
        port_probes.start_probe(node, leader.node);
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        result = forwarder.send_request(request) => result,
        result = probe_late => result,
        () = wait_for_leader_change(node, household.shard, leader) => {
            return Err(NodeError::from_unavailable("the household's leader has changed"));
        }
    };
    match result {
        Ok(Some(response)) if response.status() == StatusCode::MISDIRECTED_REQUEST => Ok(None),
        Ok(Some(response)) => {
            let leaders = node.consensus.watch_leader(household.shard);
            let is_event_stream =
                response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "text/event-stream");
            Ok(Some(response.map(|body| Body::new(ForwardedBody::new(body, is_event_stream, leaders, leader)))))
        }
        Ok(None) => {
            port_probes.start_probe(node, leader.node);
            Ok(None)
        }
        Err(error) => Err(NodeError::Unavailable(format!("the connection to node {} failed: {error}", leader.node))),
    }
}
