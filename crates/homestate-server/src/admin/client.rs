//! The client of the admin API. It keeps connections open and may be shared by many tasks.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use homestate_core::{HouseholdId, Role};
use homestate_net::CertificateAuthority;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, header};
use hyper_rustls::HttpsConnector;
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep, timeout};

use super::{
    COMMAND_HEADER, ClusterConfiguration, SIGNATURE_HEADER, build_signed_message, change_tags::INITIAL_TAG,
    command::generate_command_header, provisioning::INVITE_NONCE_HEADER, types::*,
};
use crate::{NodeId, test_controls::TestControls};

pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// A status request also waits for the nodes that the answering node queries.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const REPLICAS_PATH: &str = "/v1/admin/node/replicas";
/// A node at its connection limit closes idle connections, which a request may cross.
const MAX_READ_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("cannot reach the node at {address}: {cause}")]
    Unreachable { address: String, cause: String },
    #[error("{message} (HTTP status {status})")]
    Refused { status: u16, message: String },
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    #[error("invalid admin API document: {0}")]
    InvalidDocument(String),
    #[error("the cluster is not healthy after {timeout:?}: {state}")]
    Unhealthy { timeout: Duration, state: String },
}

impl AdminError {
    /// The request may or may not have taken effect.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Refused { status: 503, .. })
    }

    /// While token files are replaced node by node, another node may accept the token.
    fn is_unauthenticated(&self) -> bool {
        matches!(self, Self::Refused { status: 401, .. })
    }
}

type Result<T> = std::result::Result<T, AdminError>;

#[derive(Clone)]
pub struct AdminClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    scheme: &'static str,
    nodes: Arc<[(NodeId, String)]>,
    balancer_address: Option<Arc<str>>,
    authorization: Arc<str>,
    /// Signs the requests that a node without a quorum serves.
    authority: Option<Arc<CertificateAuthority>>,
    /// The node that answered last. Requests for the whole cluster start there.
    preferred_index: Arc<AtomicUsize>,
    retry_timeout: Duration,
    has_adaptive_timeout: bool,
    /// The value of [`COMMAND_HEADER`].
    command: Option<String>,
    /// The value of [`INVITE_NONCE_HEADER`].
    invite_nonce: Option<String>,
}

impl AdminClient {
    /// `nodes` holds the id and `http_address` of at least one node. With `root_pem`, the cluster's
    /// root certificate, the client uses HTTPS.
    pub fn new(nodes: Vec<(NodeId, String)>, admin_token: &str, root_pem: Option<&str>) -> Result<Self> {
        assert!(!nodes.is_empty(), "an admin client needs the address of a node");
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(STATUS_TIMEOUT));
        connector.enforce_http(false);
        let tls_config = homestate_net::build_https_client_config(root_pem).map_err(build_document_error)?;
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(HttpsConnector::from((connector, tls_config))),
            scheme: if root_pem.is_some() { "https" } else { "http" },
            preferred_index: Arc::new(AtomicUsize::new(rand::random_range(0..nodes.len()))),
            nodes: nodes.into(),
            balancer_address: None,
            authorization: format!("Bearer {admin_token}").into(),
            authority: None,
            retry_timeout: Duration::from_secs(20),
            has_adaptive_timeout: false,
            command: None,
            invite_nonce: None,
        })
    }

    /// Sets how long a request for the whole cluster is retried while it is unavailable.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Returns a client for requests whose duration depends on a backup location. If an attempt times out at a node that
    /// still answers, the next one has twice the timeout, and `retry_timeout` starts again.
    pub fn with_adaptive_timeout(&self) -> Self {
        Self { has_adaptive_timeout: true, ..self.clone() }
    }

    pub(crate) fn with_authority(self, authority: Option<CertificateAuthority>) -> Self {
        Self { authority: authority.map(Arc::new), ..self }
    }

    /// Sends the requests that any node may serve to a load balancer at `address`. Those for one node still go to that
    /// node, as do all requests of a client from [`Self::with_nodes`].
    pub fn with_balancer(self, address: Option<String>) -> Self {
        Self { balancer_address: address.map(Arc::from), ..self }
    }

    pub fn has_balancer(&self) -> bool {
        self.balancer_address.is_some()
    }

    /// Returns where a request goes for which the node at `index` is as good as any.
    fn get_shared_address(&self, index: usize) -> &str {
        self.balancer_address.as_deref().unwrap_or(&self.nodes[index].1)
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    /// If not, a node that reaches no leader answers none of this client's requests.
    pub fn has_authority(&self) -> bool {
        self.authority.is_some()
    }

    pub(crate) fn with_token(&self, admin_token: &str) -> Self {
        Self { authorization: format!("Bearer {admin_token}").into(), ..self.clone() }
    }

    /// Returns a client for one change of the cluster. No copy of its request takes effect after a command that has
    /// changed the same setting since `configuration`.
    pub fn with_command(&self, configuration: &ClusterConfiguration) -> Self {
        self.with_command_at(configuration.map_version)
    }

    /// As [`Self::with_command`], since `map_version`. A status has none if no node is up.
    pub fn with_command_at(&self, map_version: Option<u64>) -> Self {
        Self { command: map_version.map(generate_command_header), ..self.clone() }
    }

    /// As [`Self::with_command`], with the current configuration.
    pub async fn begin_command(&self) -> Result<Self> {
        Ok(self.with_command(&self.get_configuration().await?))
    }

    /// Returns a client of `nodes`, which must not be empty, with the same credentials.
    pub fn with_nodes(&self, nodes: Vec<(NodeId, String)>) -> Self {
        let preferred_index = Arc::new(AtomicUsize::new(rand::random_range(0..nodes.len())));
        Self { nodes: nodes.into(), preferred_index, balancer_address: None, ..self.clone() }
    }

    /// Returns a client that also has the members in `status`. For one that is up, it uses the address in `status`.
    pub fn with_members(&self, status: &ClusterStatus) -> Self {
        let mut nodes = std::collections::BTreeMap::from_iter(self.nodes.iter().cloned());
        for node in status.nodes.iter().filter(|node| !node.revoked && !node.http_address.is_empty()) {
            if node.up || !nodes.contains_key(&node.id) {
                nodes.insert(node.id, node.http_address.clone());
            }
        }
        self.with_nodes(nodes.into_iter().collect())
    }

    /// Returns a client that never sends its token to `node`, unless it knows no other.
    pub fn exclude_node(&self, node: NodeId) -> Self {
        let others: Vec<_> = self.nodes.iter().filter(|(id, _)| *id != node).cloned().collect();
        if others.is_empty() { self.clone() } else { self.with_nodes(others) }
    }

    /// Asks each node in turn until one answers that reaches most nodes, and otherwise returns the answer with the
    /// most nodes up. If none answers, every node is reported as down.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        let count_up = |status: &ClusterStatus| status.nodes.iter().filter(|node| node.up).count();
        let nodes = self.nodes.iter().map(|(id, _)| NodeSummary { id: *id, ..Default::default() }).collect();
        let (mut best, mut refusal) = (ClusterStatus { nodes, ..Default::default() }, None);
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        for index in (first_index..self.nodes.len()).chain(0..first_index) {
            match self
                .send(self.get_shared_address(index), Method::GET, "/v1/admin/cluster", Bytes::new(), STATUS_TIMEOUT)
                .await
            {
                Ok(body) => best = std::cmp::max_by_key(decode_json(&body)?, best, count_up),
                Err(error) if error.is_transient() => {}
                Err(error) => refusal = Some(error),
            }
            if count_up(&best) > best.nodes.len() / 2 {
                self.preferred_index.store(index, Ordering::Relaxed);
                break;
            }
        }
        refusal.filter(|_| count_up(&best) == 0).map_or(Ok(best), Err)
    }

    /// Fails unless the metadata group confirms it.
    pub async fn get_configuration(&self) -> Result<ClusterConfiguration> {
        self.call(Method::GET, "/v1/admin/cluster/configuration", &()).await
    }

    /// Also waits until every leader is on its preferred node.
    pub async fn wait_until_healthy(&self, timeout: Duration) -> Result<ClusterStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            let status = self.get_cluster_status().await?;
            if status.healthy && status.leaders_settled {
                return Ok(status);
            }
            if Instant::now() >= deadline {
                return Err(AdminError::Unhealthy { timeout, state: format!("{status:?}") });
            }
            // Each status request makes the answering node query every other node.
            sleep(RETRY_INTERVAL * (self.nodes.len() as u32).div_ceil(6)).await;
        }
    }

    /// A retry after a lost response creates no second household.
    pub async fn create_household(&self, request: &CreateHousehold) -> Result<HouseholdId> {
        if request.external_id.is_none() {
            return self
                .create_household_with_id(self.choose_household_id(request.placement.clone()).await?, request)
                .await;
        }
        Ok(self.call::<HouseholdCreated>(Method::POST, "/v1/admin/households", request).await?.household)
    }

    pub async fn choose_household_id(&self, placement: Option<String>) -> Result<HouseholdId> {
        let query = serde_urlencoded::to_string(ChooseHouseholdId { placement }).expect("it is a flat struct");
        Ok(self
            .call::<HouseholdCreated>(Method::POST, &format!("/v1/admin/household-ids?{query}"), &())
            .await?
            .household)
    }

    pub async fn create_household_with_id(&self, id: HouseholdId, request: &CreateHousehold) -> Result<HouseholdId> {
        Ok(self.call::<HouseholdCreated>(Method::PUT, &format!("/v1/admin/households/{id}"), request).await?.household)
    }

    pub async fn create_invite(&self, household: HouseholdId, member: &str, role: Role) -> Result<String> {
        let request = CreateInvite { member: member.to_owned(), role, expires_in_s: None };
        Ok(self.request_invite(household, &request).await?.invite)
    }

    /// Creates one invite, however often the request is repeated.
    pub async fn request_invite(&self, household: HouseholdId, request: &CreateInvite) -> Result<InviteCreated> {
        let client = Self { invite_nonce: Some(crate::credentials::generate_token()), ..self.clone() };
        client.call(Method::POST, &format!("/v1/admin/households/{household}/invites"), request).await
    }

    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        self.call_node(node, Method::GET, "/v1/admin/node", &()).await
    }

    /// Returns the text of the node's `/metrics`.
    pub async fn get_metrics(&self, node: NodeId) -> Result<String> {
        let body = self.send(self.get_address(node)?, Method::GET, "/metrics", Bytes::new(), ATTEMPT_TIMEOUT).await?;
        String::from_utf8(body.into()).map_err(build_document_error)
    }

    /// Replaces the node's test controls. They stay in effect across restarts.
    pub async fn set_test_controls(&self, node: NodeId, controls: &TestControls) -> Result<()> {
        self.call_node::<Done>(node, Method::PUT, "/v1/admin/node/test-controls", controls).await.map(drop)
    }

    /// Reads the node's own copy of a household, or returns `None` if it has none. A long list is
    /// read in pages and starts again if the household changes meanwhile.
    pub async fn get_replica_digest(&self, node: NodeId, household: HouseholdId) -> Result<Option<ReplicaDigest>> {
        let (address, path) = (self.get_address(node)?, format!("{REPLICAS_PATH}/{household}"));
        let mut digest = ReplicaDigest::default();
        loop {
            let query = ReplicaQuery { after_key: digest.items.last().map(|item| item.key.clone()) };
            let page = match self.send(address, Method::POST, &path, encode_json(&query)?, 6 * ATTEMPT_TIMEOUT).await {
                Err(AdminError::Refused { status: 404, .. }) => return Ok(None),
                result => postcard::from_bytes::<ReplicaDigest>(&result?).map_err(build_document_error)?,
            };
            if query.after_key.is_some() && page.head != digest.head {
                digest.items.clear();
                continue;
            }
            digest.head = page.head;
            digest.items.extend(page.items);
            if !page.truncated {
                return Ok(Some(digest));
            }
        }
    }

    /// Sends an idempotent request to any node, and retries while the cluster is unavailable.
    /// `()` is an empty body.
    pub async fn call<T: DeserializeOwned>(&self, method: Method, path: &str, body: &impl Serialize) -> Result<T> {
        let (body, mut deadline) = (encode_json(body)?, Instant::now() + self.retry_timeout);
        let (mut unreachable_count, mut unauthenticated_count) = (0, 0);
        let (mut untried_count, mut attempt_timeout) = (self.nodes.len(), ATTEMPT_TIMEOUT);
        loop {
            let attempt_start = Instant::now();
            let error = match self.send_to_preferred(method.clone(), path, body.clone(), attempt_timeout).await {
                Ok(response) => return decode_json(&response),
                Err(error) => error,
            };
            if let AdminError::Unreachable { address, .. } = &error
                && self.has_adaptive_timeout
                && attempt_start.elapsed() >= attempt_timeout
                && self.is_responsive(address).await
            {
                (attempt_timeout, deadline) = (2 * attempt_timeout, Instant::now() + self.retry_timeout);
                untried_count = self.nodes.len();
                continue;
            }
            unreachable_count = if matches!(error, AdminError::Unreachable { .. }) { unreachable_count + 1 } else { 0 };
            untried_count = untried_count.saturating_sub(1);
            // Unresponsive nodes must not use up `retry_timeout` before every node has been tried.
            if unreachable_count > 0 && untried_count > 0 {
                deadline += attempt_start.elapsed();
            }
            unauthenticated_count += usize::from(error.is_unauthenticated());
            let may_retry =
                error.is_transient() || error.is_unauthenticated() && unauthenticated_count < self.nodes.len();
            if !may_retry || unreachable_count >= 16 * self.nodes.len() || Instant::now() >= deadline {
                return Err(error);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// A node answers the path `/` with status 404, without a quorum or any I/O.
    async fn is_responsive(&self, address: &str) -> bool {
        !self
            .send(address, Method::GET, "/", Bytes::new(), STATUS_TIMEOUT)
            .await
            .is_err_and(|error| error.is_transient())
    }

    /// Sends a request to one node. Only a read is repeated, if its connection closes before the response.
    pub async fn call_node<T: DeserializeOwned>(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        decode_json(&self.send(self.get_address(node)?, method, path, encode_json(body)?, ATTEMPT_TIMEOUT).await?)
    }

    fn get_address(&self, node: NodeId) -> Result<&str> {
        let entry = self.nodes.iter().find(|(id, _)| *id == node);
        entry.map(|(_, address)| address.as_str()).ok_or(AdminError::UnknownNode(node))
    }

    async fn send_to_preferred(&self, method: Method, path: &str, body: Bytes, limit: Duration) -> Result<Bytes> {
        let index = self.preferred_index.load(Ordering::Relaxed);
        let result = self.send(self.get_shared_address(index), method, path, body, limit).await;
        if result.as_ref().is_err_and(|error| error.is_transient() || error.is_unauthenticated()) {
            let next_index = (index + 1) % self.nodes.len();
            let _ = self.preferred_index.compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed);
        }
        result
    }

    /// `limit` bounds each silence, so a response that makes progress may take longer.
    async fn send(&self, address: &str, method: Method, path: &str, body: Bytes, limit: Duration) -> Result<Bytes> {
        let is_read = method.is_safe() || path.starts_with(REPLICAS_PATH);
        let mut attempt_count = if is_read { MAX_READ_ATTEMPT_COUNT } else { 1 };
        let request = [(COMMAND_HEADER, &self.command), (INVITE_NONCE_HEADER, &self.invite_nonce)]
            .into_iter()
            .filter_map(|(name, value)| Some((name, value.as_ref()?)))
            .fold(Request::builder(), |builder, (name, value)| builder.header(name, value))
            .method(method)
            .uri(format!("{}://{address}{path}", self.scheme))
            .header(header::AUTHORIZATION, &*self.authorization)
            .header(header::CONTENT_TYPE, "application/json")
            .body(Full::new(body))
            .map_err(build_document_error)?;
        let build_timeout = |_| anyhow::anyhow!("no response in {limit:?}");
        let exchange = async {
            let (mut tag, started_at) = (INITIAL_TAG, Instant::now());
            loop {
                let mut request = request.clone();
                if let Some(authority) = self.authority.as_ref().filter(|_| tag != INITIAL_TAG) {
                    let signature = authority.sign_message(&build_signed_message(path, &tag))?;
                    request.headers_mut().insert(SIGNATURE_HEADER, BASE64_STANDARD.encode(signature).try_into()?);
                }
                request.headers_mut().insert(header::IF_MATCH, tag.clone());
                let response = timeout(limit, self.client.request(request)).await.map_err(build_timeout)?;
                if response.as_ref().is_err_and(|error| !error.is_connect()) && attempt_count > 1 {
                    attempt_count -= 1;
                    continue;
                }
                let (mut head, mut frames) = response?.into_parts();
                let mut body = Vec::new();
                while let Some(frame) = timeout(limit, frames.frame()).await.map_err(build_timeout)? {
                    body.extend_from_slice(frame?.data_ref().map_or(&[], |data| data));
                }
                match head.headers.remove(header::ETAG).filter(|_| head.status == StatusCode::PRECONDITION_FAILED) {
                    Some(_) if started_at.elapsed() > limit => anyhow::bail!("no response in {limit:?}"),
                    Some(issued) => tag = issued,
                    None => return anyhow::Ok((head.status, Bytes::from(body))),
                }
            }
        };
        match exchange.await {
            Ok((status, body)) if status.is_success() => Ok(body),
            Ok((status, body)) => Err(build_refusal(status, &body)),
            Err(error) => {
                Err(AdminError::Unreachable { address: address.to_owned(), cause: error.root_cause().to_string() })
            }
        }
    }
}

fn build_refusal(status: StatusCode, body: &[u8]) -> AdminError {
    let message =
        decode_json::<ErrorBody>(body).map_or_else(|_| String::from_utf8_lossy(body).into(), |body| body.error);
    AdminError::Refused { status: status.as_u16(), message }
}

fn encode_json(body: &impl Serialize) -> Result<Bytes> {
    let bytes = serde_json::to_vec(body).map_err(build_document_error)?;
    Ok(if bytes == b"null" { Bytes::new() } else { bytes.into() })
}

fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(build_document_error)
}

fn build_document_error(error: impl std::fmt::Display) -> AdminError {
    AdminError::InvalidDocument(error.to_string())
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::get};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn unresponsive_node_does_not_use_up_the_retry_timeout() {
        let unresponsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let responsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&unresponsive, &responsive].map(|listener| listener.local_addr().unwrap().to_string());
        tokio::spawn(axum::serve(responsive, Router::new().route("/", get(async || Json(7)))).into_future());
        let client = AdminClient::new((1..).zip(addresses).collect(), "token", None).unwrap();
        client.preferred_index.store(0, Ordering::Relaxed);
        let response = client.with_retry_timeout(ATTEMPT_TIMEOUT).call::<u32>(Method::GET, "/", &()).await;
        assert_eq!(response.unwrap(), 7);
    }

    #[tokio::test]
    async fn only_a_read_is_repeated_when_its_pooled_connection_closes() {
        use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = AdminClient::new(vec![(1, listener.local_addr().unwrap().to_string())], "token", None).unwrap();
        // Each connection answers its first request, and closes at its second.
        tokio::spawn(async move {
            loop {
                let mut stream = BufReader::new(listener.accept().await.unwrap().0);
                tokio::spawn(async move {
                    let mut line = String::new();
                    while !line.ends_with("\r\n\r\n") && stream.read_line(&mut line).await.unwrap() > 0 {}
                    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n7").await.unwrap();
                    stream.read_line(&mut line).await.unwrap();
                });
            }
        });
        let mut failed_change_count = 0;
        for _ in 0..10 {
            assert_eq!(client.call_node::<u32>(1, Method::GET, "/", &()).await.unwrap(), 7);
            assert_eq!(client.call_node::<u32>(1, Method::POST, REPLICAS_PATH, &()).await.unwrap(), 7);
            failed_change_count += usize::from(client.call_node::<u32>(1, Method::POST, "/", &()).await.is_err());
        }
        assert!(failed_change_count > 0);
    }

    #[tokio::test]
    async fn adaptive_timeout_grows_only_for_a_responsive_node() {
        let unresponsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let responsive = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&unresponsive, &responsive].map(|listener| listener.local_addr().unwrap().to_string());
        let respond_slowly = async || {
            sleep(ATTEMPT_TIMEOUT + Duration::from_secs(2)).await;
            Json(7)
        };
        tokio::spawn(axum::serve(responsive, Router::new().route("/start", get(respond_slowly))).into_future());
        let calls = addresses.map(async |address| {
            let client = AdminClient::new(vec![(1, address)], "token", None).unwrap();
            let client = client.with_retry_timeout(Duration::ZERO).with_adaptive_timeout();
            client.call::<u32>(Method::GET, "/start", &()).await.ok()
        });
        assert_eq!(futures::future::join_all(calls).await, [None, Some(7)]);
    }

    #[tokio::test]
    async fn response_that_makes_progress_may_outlast_the_timeout() {
        use futures::StreamExt;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let send_slowly = async || {
            let delays = futures::stream::iter(0..60).then(|_| sleep(STATUS_TIMEOUT / 50));
            axum::body::Body::from_stream(delays.map(|()| Ok::<_, std::io::Error>("x")))
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/", get(send_slowly))).into_future());
        let client = AdminClient::new(vec![(1, address.clone())], "token", None).unwrap();
        assert_eq!(client.send(&address, Method::GET, "/", Bytes::new(), STATUS_TIMEOUT).await.unwrap().len(), 60);
    }
}
