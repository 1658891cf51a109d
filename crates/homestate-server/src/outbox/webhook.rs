//! An operator's target, and one HTTP request to it.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use homestate_authority::dispatcher::{Delivery, TargetTerms};
use homestate_core::{
    HouseholdId,
    contract::{Dispatch, Outcome},
};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{StatusCode, Uri, client::conn::http1};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::{HttpConnector, dns::GaiResolver};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use tower_service::Service;

use super::{
    message::{Secrets, build_request},
    resolver::SharedResolver,
    response::{interpret_response, is_compressed, parse_retry_after},
    send_deadline::{DeadlineStream, SendState},
};
use crate::archive::LeaseExpiry;

const MAX_RESPONSE_BYTES: usize = 64 << 10;
const MAX_RESPONSE_HEADERS: usize = 4096;
const MAX_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a target that answered 410 gets no request, unless the operator pauses and resumes the outbox.
const GONE_SUSPENSION: Duration = Duration::from_secs(3600);
/// Bounds the delay that one response's `Retry-After` imposes on other effects.
const MAX_THROTTLE_SUSPENSION: Duration = Duration::from_secs(60);
/// The least time between two warnings about one target's connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

type Connector = HttpsConnector<HttpConnector<SharedResolver>>;

/// Where the cloud runs the effects of one action kind. Devices never supply any part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    /// `https`, or `http` to a loopback address.
    pub url: String,
    /// Holds one signing secret per line: `whsec_` and at least 24 bytes in base64. It is read for each request.
    pub secret_file: PathBuf,
    /// Declares that the target deduplicates by `Idempotency-Key` for this long. Without it, a
    /// request that may have arrived is never repeated.
    pub idempotency_window_s: Option<u64>,
    #[serde(default = "get_default_timeout_s")]
    pub timeout_s: u64,
    /// PEM certificates to trust in place of the public roots.
    pub ca_file: Option<PathBuf>,
}

fn get_default_timeout_s() -> u64 {
    30
}

pub(super) struct Target {
    url: Uri,
    secret_file: PathBuf,
    /// The last valid content of `secret_file`.
    secrets: Mutex<Secrets>,
    timeout: Duration,
    /// How long after the first start an attempt may begin, so that it ends within the target's window.
    retry_window_ms: Option<u64>,
    connector: Connector,
    /// When a failed connection was last logged.
    warning_time: Mutex<Option<Instant>>,
    suspended_until: Mutex<Option<Instant>>,
}

/// Carries one request. A pooled connection that the target has just closed would turn a healthy effect into `unknown`.
pub(super) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    send_state: Arc<Mutex<SendState>>,
    _task: AbortOnDropHandle<hyper::Result<()>>,
}

impl Connection {
    /// A request that has not begun by `expiry` is [`Delivery::NotSent`].
    pub fn set_deadline(&self, expiry: Option<LeaseExpiry>) {
        *self.send_state.lock() = expiry.map_or(SendState::Allowed, SendState::AllowedUntil);
    }
}

impl Target {
    pub fn new(config: &WebhookConfig) -> Result<Self> {
        let url = parse_secure_url(&config.url)?;
        ensure!(config.timeout_s > 0, "timeout_s must be at least 1");
        let is_window_valid = config.idempotency_window_s.is_none_or(|window_s| window_s > config.timeout_s);
        ensure!(is_window_valid, "idempotency_window_s must exceed timeout_s ({})", config.timeout_s);
        Ok(Self {
            url,
            secret_file: config.secret_file.clone(),
            secrets: Mutex::new(Secrets::load(&config.secret_file)?),
            timeout: Duration::from_secs(config.timeout_s),
            retry_window_ms: config
                .idempotency_window_s
                .map(|window_s| (window_s - config.timeout_s).saturating_mul(1000)),
            connector: build_connector(config)?,
            warning_time: Mutex::new(None),
            suspended_until: Mutex::new(None),
        })
    }

    pub fn is_idempotent(&self) -> bool {
        self.get_terms().retry_window_ms.is_some()
    }

    pub fn get_terms(&self) -> TargetTerms {
        TargetTerms { retry_window_ms: self.retry_window_ms }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_until.lock().is_some_and(|end| Instant::now() < end)
    }

    pub fn end_suspension(&self) {
        *self.suspended_until.lock() = None;
    }

    /// Returns true at most once in [`WARNING_INTERVAL`].
    pub fn admit_warning(&self) -> bool {
        let mut warning_time = self.warning_time.lock();
        warning_time.take_if(|time| time.elapsed() >= WARNING_INTERVAL);
        let is_due = warning_time.is_none();
        warning_time.get_or_insert_with(Instant::now);
        is_due
    }

    /// Resolves the host and completes the TCP and TLS handshakes. An error proves that no request left.
    pub async fn open_connection(&self) -> Result<Connection> {
        ensure!(!self.is_suspended(), "the target is suspended after a 410 or a Retry-After");
        let connect = async {
            let stream = self.connector.clone().call(self.url.clone()).await.map_err(anyhow::Error::from_boxed)?;
            let send_state = Arc::<Mutex<SendState>>::default();
            let (mut sender, connection) =
                build_client().handshake(DeadlineStream { stream, state: send_state.clone() }).await?;
            let task = AbortOnDropHandle::new(tokio::spawn(connection));
            sender.ready().await?;
            Ok(Connection { sender, send_state, _task: task })
        };
        timeout(self.timeout.min(MAX_CONNECT_TIMEOUT), connect).await.context("the connection timed out")?
    }

    pub async fn send_effect(&self, connection: Connection, household: HouseholdId, dispatch: &Dispatch) -> Delivery {
        let result = timeout(self.timeout, self.post_effect(connection, household, dispatch)).await;
        result.context("no response within timeout_s").flatten().unwrap_or_else(|error| {
            let request_id = &dispatch.effect.request_id;
            tracing::warn!(%household, request_id, "the webhook may have arrived: {error:#}");
            Delivery::Inconclusive { result: Outcome::Unknown.into(), retry_after_ms: None }
        })
    }

    async fn post_effect(
        &self,
        mut connection: Connection,
        household: HouseholdId,
        dispatch: &Dispatch,
    ) -> Result<Delivery> {
        let timestamp_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let request = build_request(&self.url, &self.reload_secrets().await, household, dispatch, timestamp_s)?;
        let (head, body) = match connection.sender.try_send_request(request).await {
            Ok(response) => response.into_parts(),
            // `hyper` returns the request only if it has serialized none of it.
            Err(error) if error.message().is_some() => return Ok(Delivery::NotSent),
            Err(_) if *connection.send_state.lock() == SendState::Expired => {
                tracing::warn!(%household, "the lease on the archive's location expired before the webhook was sent");
                return Ok(Delivery::NotSent);
            }
            Err(error) => return Err(error.into_error().into()),
        };
        let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await.ok().map(|body| body.to_bytes());
        let body = body.filter(|body| body.is_empty() || !is_compressed(&head.headers));
        let retry_after = parse_retry_after(&head.headers, SystemTime::now());
        let delivery = interpret_response(head.status, retry_after, body.as_deref());
        if !matches!(&delivery, Delivery::Final(result) if result.outcome != Outcome::Unknown) {
            let (request_id, status) = (&dispatch.effect.request_id, head.status);
            tracing::warn!(%household, request_id, %status, "the webhook's response has no valid outcome");
            self.suspend_if_requested(status, retry_after);
        }
        Ok(delivery)
    }

    fn suspend_if_requested(&self, status: StatusCode, retry_after: Option<Duration>) {
        let duration = match (status, retry_after) {
            (StatusCode::GONE, _) => GONE_SUSPENSION,
            // Each further request that such a target rejects would be `unknown` for good.
            (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, Some(delay))
                if self.retry_window_ms.is_none() =>
            {
                delay.min(MAX_THROTTLE_SUSPENSION)
            }
            _ => return,
        };
        let mut suspended_until = self.suspended_until.lock();
        *suspended_until = (*suspended_until).max(Some(Instant::now() + duration));
    }

    /// A rotation needs no restart. A file that is being rewritten leaves the previous secrets in use.
    async fn reload_secrets(&self) -> Secrets {
        let path = self.secret_file.clone();
        match tokio::task::spawn_blocking(move || Secrets::load(&path))
            .await
            .context("the read was cancelled")
            .flatten()
        {
            Ok(secrets) => *self.secrets.lock() = secrets,
            Err(error) => tracing::warn!("signing with the previous webhook secrets: {error:#}"),
        }
        self.secrets.lock().clone()
    }
}

/// A header that does not affect the outcome must not make it `unknown`.
fn build_client() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .max_headers(MAX_RESPONSE_HEADERS)
        .allow_obsolete_multiline_headers_in_responses(true)
        .allow_spaces_after_header_name_in_responses(true)
        .ignore_invalid_headers_in_responses(true);
    builder
}

pub(crate) fn parse_secure_url(text: &str) -> Result<Uri> {
    let url: Uri = text.parse().with_context(|| format!("url {text:?} is invalid"))?;
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_loopback());
    let is_secure = url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_loopback);
    ensure!(is_secure, "url {url} must use https, or http with a loopback address");
    Ok(url)
}

fn build_connector(config: &WebhookConfig) -> Result<Connector> {
    let timeout = Duration::from_secs(config.timeout_s);
    let Some(path) = &config.ca_file else { return build_https_connector(None, timeout) };
    let connector = build_https_connector(Some(&crate::files::read_text(path)?), timeout);
    connector.with_context(|| format!("cannot read certificates from {}", path.display()))
}

/// It trusts the certificates in `ca_pem`, or else the public roots.
pub(crate) fn build_https_connector(ca_pem: Option<&str>, timeout: Duration) -> Result<Connector> {
    let mut roots = rustls::RootCertStore::empty();
    match ca_pem {
        None => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
        Some(text) => {
            for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
                roots.add(certificate?)?;
            }
            ensure!(!roots.is_empty(), "the text has no PEM certificate");
        }
    }
    #[expect(deprecated, reason = "ring is the only provider that builds without cmake")]
    let tls = rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = build_tcp_connector(SharedResolver::new(GaiResolver::new()), timeout);
    Ok(HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().wrap_connector(connector))
}

/// `hyper-util` divides the connect timeout among the addresses of a name, so each of them is tried.
fn build_tcp_connector<R>(resolver: R, timeout: Duration) -> HttpConnector<R> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_connect_timeout(Some(timeout.min(MAX_CONNECT_TIMEOUT)));
    connector
}

#[cfg(test)]
mod header_tests;

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{future::Ready, io, net::SocketAddr, task::Poll};

    use hyper_util::client::legacy::connect::dns::Name;
    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    use super::*;

    #[derive(Clone)]
    struct FixedResolver(Vec<SocketAddr>);

    impl Service<Name> for FixedResolver {
        type Response = std::vec::IntoIter<SocketAddr>;
        type Error = io::Error;
        type Future = Ready<io::Result<Self::Response>>;

        fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: Name) -> Self::Future {
            std::future::ready(Ok(self.0.clone().into_iter()))
        }
    }

    #[tokio::test]
    async fn second_address_is_tried_while_the_first_drops_packets() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listeners = [socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap()];
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        // Linux drops each SYN while the accept queue is full.
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let mut connector = build_tcp_connector(FixedResolver(addresses.into()), MAX_CONNECT_TIMEOUT);
        let connect = connector.call(Uri::from_static("http://target.test/"));
        let stream = timeout(3 * MAX_CONNECT_TIMEOUT, connect).await.unwrap().unwrap();
        assert_eq!(stream.inner().peer_addr().unwrap(), addresses[1]);
    }
}
