//! One signed HTTP request to an operator's target, in the Standard Webhooks format.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    HouseholdId,
    contract::{Dispatch, Effect, EffectResult, Outcome},
};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, Uri, header::CONTENT_TYPE};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use ring::{digest, hmac};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};

const SECRET_PREFIX: &str = "whsec_";
const MIN_SECRET_BYTES: usize = 24;
const MAX_RESPONSE_BYTES: usize = 64 << 10;

/// Where the cloud runs the effects of one action kind. Devices never supply any part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    /// `https`, or `http` to a loopback address.
    pub url: String,
    /// Holds the signing secret: `whsec_` and at least 24 bytes in base64.
    pub secret_file: PathBuf,
    /// Declares that the target deduplicates by `Idempotency-Key` for this long. Without it, an
    /// effect is sent once and never retried.
    pub idempotency_window_s: Option<u64>,
    #[serde(default = "get_default_timeout_s")]
    pub timeout_s: u64,
    /// PEM certificates to trust in place of the public roots.
    pub ca_file: Option<PathBuf>,
}

fn get_default_timeout_s() -> u64 {
    30
}

#[derive(Serialize)]
struct Payload<'a> {
    r#type: &'static str,
    /// The time of the commit, so that each retry has the same body.
    timestamp: String,
    data: PayloadData<'a>,
}

#[derive(Serialize)]
struct PayloadData<'a> {
    household: HouseholdId,
    #[serde(flatten)]
    effect: &'a Effect,
}

pub(super) struct Target {
    url: Uri,
    key: hmac::Key,
    timeout: Duration,
    /// How long after the first start an attempt may begin, so that it ends within the target's window.
    pub retry_window_ms: Option<u64>,
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
}

impl Target {
    pub fn new(config: &WebhookConfig) -> Result<Self> {
        let url: Uri = config.url.parse().with_context(|| format!("url {:?} is invalid", config.url))?;
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback = host == "localhost" || host.parse::<std::net::IpAddr>().is_ok_and(|ip| ip.is_loopback());
        let is_secure = url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_loopback);
        ensure!(is_secure, "url {url} must use https, or http with a loopback address");
        ensure!(config.timeout_s > 0, "timeout_s must be at least 1");
        let is_window_valid = config.idempotency_window_s.is_none_or(|window_s| window_s > config.timeout_s);
        ensure!(is_window_valid, "idempotency_window_s must exceed timeout_s ({})", config.timeout_s);
        let secret = std::fs::read_to_string(&config.secret_file)
            .with_context(|| format!("cannot read {}", config.secret_file.display()))?;
        Ok(Self {
            url,
            key: parse_secret(&secret)?,
            timeout: Duration::from_secs(config.timeout_s),
            retry_window_ms: config
                .idempotency_window_s
                .map(|window_s| (window_s - config.timeout_s).saturating_mul(1000)),
            client: build_client(config)?,
        })
    }

    /// Sends the effect once. Only the target's explicit word is `failed`.
    pub async fn send_effect(&self, household: HouseholdId, dispatch: &Dispatch) -> EffectResult {
        let result = tokio::time::timeout(self.timeout, self.post_effect(household, dispatch)).await;
        result.context("no response within timeout_s").flatten().unwrap_or_else(|error| {
            let request_id = &dispatch.effect.request_id;
            tracing::warn!(%household, request_id, "the webhook's outcome is unknown: {error:#}");
            Outcome::Unknown.into()
        })
    }

    async fn post_effect(&self, household: HouseholdId, dispatch: &Dispatch) -> Result<EffectResult> {
        let id = build_message_id(household, &dispatch.effect);
        let body = serde_json::to_vec(&Payload {
            r#type: "action.committed",
            timestamp: jiff::Timestamp::from_millisecond(dispatch.committed_at_ms)?.to_string(),
            data: PayloadData { household, effect: &dispatch.effect },
        })?;
        let timestamp_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let request = Request::post(&self.url)
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", &id)
            .header("webhook-id", &id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", sign_message(&self.key, &id, timestamp_s, &body))
            .body(Full::from(body))?;
        let (head, body) = self.client.request(request).await?.into_parts();
        let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await.map_err(anyhow::Error::from_boxed)?;
        let body = body.to_bytes();
        match serde_json::from_slice::<EffectResult>(&body) {
            Ok(result) if result.outcome == Outcome::Failed => Ok(result),
            _ if !head.status.is_success() => anyhow::bail!("the target answered {}", head.status),
            Ok(result) if result.outcome != Outcome::NotRun => Ok(result),
            Ok(_) => anyhow::bail!("the target reported not_run, which only the cloud can know"),
            Err(error) if has_outcome_field(&body) => anyhow::bail!("the target's outcome is invalid: {error}"),
            Err(_) => Ok(Outcome::Succeeded.into()),
        }
    }
}

fn has_outcome_field(body: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(body).is_ok_and(|document| document.get("outcome").is_some())
}

/// Each request has its own connection: a pooled one that the target has just closed would turn a
/// healthy effect into `unknown`.
fn build_client(config: &WebhookConfig) -> Result<Client<HttpsConnector<HttpConnector>, Full<Bytes>>> {
    let mut roots = rustls::RootCertStore::empty();
    match &config.ca_file {
        None => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
        Some(path) => {
            let describe = || format!("cannot read certificates from {}", path.display());
            for certificate in CertificateDer::pem_file_iter(path).with_context(describe)? {
                roots.add(certificate.with_context(describe)?)?;
            }
        }
    }
    #[expect(deprecated, reason = "ring is the only provider that builds without cmake")]
    let tls = rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().build();
    Ok(Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).retry_canceled_requests(false).build(connector))
}

fn parse_secret(text: &str) -> Result<hmac::Key> {
    let secret = text.trim().strip_prefix(SECRET_PREFIX).and_then(|encoded| STANDARD.decode(encoded).ok());
    let secret = secret.filter(|secret| secret.len() >= MIN_SECRET_BYTES).with_context(|| {
        format!("the secret must be {SECRET_PREFIX} and at least {MIN_SECRET_BYTES} bytes in base64")
    })?;
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

fn sign_message(key: &hmac::Key, id: &str, timestamp_s: u64, body: &[u8]) -> String {
    let mut signer = hmac::Context::with_key(key);
    signer.update(format!("{id}.{timestamp_s}.").as_bytes());
    signer.update(body);
    format!("v1,{}", STANDARD.encode(signer.sign()))
}

/// The same for every attempt on any node, and distinct for every action.
fn build_message_id(household: HouseholdId, effect: &Effect) -> String {
    let digest =
        digest::digest(&digest::SHA256, format!("{household}/{}/{}", effect.device, effect.request_id).as_bytes());
    format!("msg_{:032x}", u128::from_be_bytes(std::array::from_fn(|index| digest.as_ref()[index])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_matches_the_standard_webhooks_test_vector() {
        let key = parse_secret("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n").unwrap();
        let signature = sign_message(&key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, br#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    #[test]
    fn short_or_unprefixed_secret_is_rejected() {
        assert!(parse_secret("whsec_c2hvcnQ=").is_err());
        assert!(parse_secret("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").is_err());
    }
}
