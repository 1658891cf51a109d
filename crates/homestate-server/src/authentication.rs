//! Checks the bearer token of an HTTP request: where it arrives, where it takes effect, and while its stream is open.
//!
//! A confirmed rotation is in the map of every leader that can commit. A service request has an effect or a result only
//! through its leader's quorum, so that leader's map decides. An admin request first confirms the node's map.
//!
//! A node without a quorum cannot tell whether its map lacks a rotation. It serves only the requests that diagnose and
//! repair the cluster, and only with a signature by the operator's authority key, which is never replaced.

use std::sync::Arc;

use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::Response,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::StreamExt;
use homestate_core::Error;

use crate::{
    Node, NodeError, NodeResult,
    admin::{
        ClientLease, SIGNATURE_HEADER, admit_provisioning_request, attach_command, build_signed_message, check_nonce,
        is_provisioning_token, needs_command,
    },
    credentials::{AUTHORITY_FILE, Api},
    forward,
    http::FromNode,
    sign_in::{VerifiedToken, is_jwt},
};

/// Who has sent a request of the service API. Its handler refuses a request without one.
#[derive(Clone)]
pub(crate) enum Caller {
    Service,
    Member(Box<VerifiedToken>),
}

struct Credential {
    node: Arc<Node>,
    api: Api,
    token: Vec<u8>,
    is_forwarded: bool,
}

impl Credential {
    fn from_request(node: Arc<Node>, api: Api, request: &Request) -> NodeResult<Self> {
        let token = homestate_api::http::get_bearer_token(request.headers()).ok_or(NodeError::Unauthenticated)?;
        let api = if api == Api::Admin && is_provisioning_token(token) { Api::Provisioning } else { api };
        Ok(Self { node, api, token: token.to_vec(), is_forwarded: request.extensions().get::<FromNode>().is_some() })
    }

    fn has_known_hash(&self) -> bool {
        self.node.trust.list_token_hashes(self.api).iter().any(|hash| hash.matches(&self.token))
    }

    /// Until the first rotation, the files of the node that received the request decide.
    fn is_accepted(&self) -> bool {
        self.is_forwarded && self.api != Api::Provisioning && !self.node.trust.has_rotated_token(self.api)
            || self.has_known_hash()
    }

    /// It must precede [`Self::is_accepted`], which may accept any forwarded token.
    fn is_jwt(&self) -> bool {
        self.api == Api::Service && is_jwt(&self.token) && !self.has_known_hash()
    }

    fn check_locally(&self) -> NodeResult<()> {
        self.is_accepted().then_some(()).ok_or(NodeError::Unauthenticated)
    }

    /// Refuses only with a confirmed map, because this node may have missed a new token.
    async fn check_with_refresh(&self) -> NodeResult<()> {
        if self.is_accepted() {
            return Ok(());
        }
        if self.node.health.check_health().await.is_err() || forward::confirm_map(&self.node).await.is_err() {
            return Err(NodeError::from_unavailable("this node refuses the token, and cannot reach the cluster"));
        }
        match self.check_locally() {
            // The restore may bring the token. The operator, who runs it, must learn of a wrong admin token.
            Err(error) if self.api != Api::Admin => self.node.check_restore_complete().and(Err(error)),
            result => result,
        }
    }

    async fn wait_until_revoked(self) {
        let mut maps = self.node.consensus.watch_cluster_map();
        while self.is_accepted() && maps.changed().await.is_ok() {}
    }
}

/// On a node with test controls, it ends the partitions that it has injected, so it needs no quorum.
const TEST_CONTROLS_PATH: &str = "/v1/admin/node/test-controls";

/// Middleware before the body is read. It also ends a change stream when the token is revoked.
pub(crate) async fn check_token(
    State((node, api)): State<(Arc<Node>, Api)>,
    mut request: Request,
    next: Next,
) -> NodeResult<Response> {
    let credential = Credential::from_request(node, api, &request)?;
    if !credential.is_forwarded {
        credential.node.health.check_membership()?;
    }
    if credential.is_jwt() {
        let token = VerifiedToken::verify(&credential.node, &credential.token).await?;
        let household = request.uri().path().strip_prefix("/v1/households/").and_then(|rest| rest.split('/').next());
        if household.and_then(|household| household.parse().ok()) != Some(token.claims.household) {
            let cause = format!("the token is only for /v1/households/{}", token.claims.household);
            return Err(Error::PermissionDenied(cause).into());
        }
        request.extensions_mut().insert(token.clone());
        return Ok(limit_stream(next.run(request).await, token.wait_until_invalid(credential.node)));
    }
    if !credential.is_forwarded {
        credential.check_with_refresh().await?;
    }
    if credential.api == Api::Provisioning {
        admit_provisioning_request(&mut request)?;
    }
    Ok(limit_stream(next.run(request).await, credential.wait_until_revoked()))
}

/// Ends a stream of server-sent events with `end`.
fn limit_stream(response: Response, end: impl Future<Output = ()> + Send + 'static) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|value| value != "text/event-stream") {
        return response;
    }
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(end)))
}

/// Middleware directly before the handler. It gives a change of the cluster its [`homestate_consensus::CommandId`].
pub(crate) async fn recheck_token(
    State((node, api)): State<(Arc<Node>, Api)>,
    mut request: Request,
    next: Next,
) -> NodeResult<Response> {
    let credential = Credential::from_request(node.clone(), api, &request)?;
    if credential.is_jwt() {
        let token = request.extensions_mut().remove::<VerifiedToken>().ok_or(NodeError::Unauthenticated)?;
        request.extensions_mut().insert(Caller::Member(token.refresh(&node).await?.into()));
        return Ok(next.run(request).await);
    }
    let path = request.uri().path();
    if path == homestate_api::EVENTS_PATH {
        // The feed reads no shard through its quorum, and may have waited for long.
        let response = next.run(request).await;
        forward::confirm_map(&node).await?;
        return credential.check_locally().map(|()| response);
    }
    if api == Api::Service || path == TEST_CONTROLS_PATH && node.test_controls.is_some() {
        credential.check_with_refresh().await?;
        request.extensions_mut().insert(Caller::Service);
        return Ok(next.run(request).await);
    }
    let route = path.strip_prefix("/v1/admin").unwrap_or(path).to_owned();
    // The lease starts before the nonce shows that the client is waiting.
    let (is_recovery, lease) = (is_served_without_quorum(request.method(), &route), ClientLease::start());
    if is_recovery && !request.headers().contains_key(header::IF_MATCH) {
        confirm_recovery_token(&node).await?;
    }
    let mut request = match check_nonce(&node, &route, is_recovery, request).await {
        Ok(request) => request,
        Err(response) => return Ok(response),
    };
    if is_recovery {
        let nonce = request.headers().get(header::IF_MATCH);
        if nonce.is_some_and(|nonce| !has_authority_signature(&node, &request, nonce)) {
            confirm_recovery_token(&node).await?;
        }
    } else if needs_command(request.method(), &route) {
        if let Some(response) = attach_command(&node, &mut request).await? {
            return Ok(response);
        }
    } else {
        forward::confirm_map(&node).await?;
    }
    credential.check_locally()?;
    Ok(lease.run_future(next.run(request)).await)
}

async fn confirm_recovery_token(node: &Arc<Node>) -> NodeResult<()> {
    forward::confirm_map(node).await.map_err(|_| {
        NodeError::Unavailable(format!(
            "this node reaches no leader that confirms the token; without one it serves only commands from a cluster \
             directory with {AUTHORITY_FILE}"
        ))
    })
}

/// Replaces status 401, which promises that nothing changed, for a request of which an earlier attempt may have run.
pub(crate) fn check_repeated_response(response: Response) -> NodeResult<Response> {
    if response.status() == StatusCode::UNAUTHORIZED {
        return Err(NodeError::from_unavailable(
            "the token was revoked during the request, which may have taken effect",
        ));
    }
    if response.status() == StatusCode::TOO_MANY_REQUESTS {
        return Err(NodeError::from_unavailable("the leader changed during the request, which may have taken effect"));
    }
    Ok(response)
}

/// The admin requests that diagnose and repair a cluster in which no group has a leader.
fn is_served_without_quorum(method: &Method, route: &str) -> bool {
    match route {
        "/cluster" | "/archive" => method == Method::GET,
        "/node" | "/backups/list" | "/backups/verify" | "/restores/credentials" => true,
        route => route.starts_with("/node/"),
    }
}

fn has_authority_signature(node: &Node, request: &Request, nonce: &HeaderValue) -> bool {
    let signature = request.headers().get(SIGNATURE_HEADER).and_then(|value| BASE64_STANDARD.decode(value).ok());
    let (trust, message) = (node.trust.get_device_trust(), build_signed_message(request.uri().path(), nonce));
    signature.is_some_and(|signature| trust.issuer.trust_root().verify_message(&message, &signature))
}
