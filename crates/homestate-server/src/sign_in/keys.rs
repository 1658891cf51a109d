//! The public signature keys of a JWKS.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Request, header};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use jsonwebtoken::{
    Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind, Header,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyOperations, PublicKeyUse},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::RemoteKeys;
use crate::outbox::{build_https_connector, parse_secure_url};

pub(super) const NO_KEY_CAUSE: &str =
    "the JWKS has no public signature key: RSA of at least 2,048 bits, P-256, P-384 or Ed25519";
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_DOCUMENT_BYTES: usize = 1 << 20;
const MIN_RSA_MODULUS_BYTES: usize = 256;

pub(super) struct KeySet(Vec<(Jwk, DecodingKey)>);

/// Returns `None` for a key that is symmetric, weak, of an unknown type or for another use.
fn parse_key(mut value: Value) -> Option<(Jwk, DecodingKey)> {
    // RFC 7515 requires base64url without padding, but some issuers publish plain base64.
    for name in ["n", "e", "x", "y"] {
        if let Some(Value::String(text)) = value.get_mut(name) {
            *text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
        }
    }
    super::algorithm_names::rename_algorithm(&mut value);
    let jwk: Jwk = serde_json::from_value(value).ok()?;
    let key = DecodingKey::from_jwk(&jwk).ok()?;
    let is_weak =
        matches!(key.kind(), DecodingKeyKind::RsaModulusExponent { n, .. } if n.len() < MIN_RSA_MODULUS_BYTES);
    // The library parses this curve, and has no algorithm for it.
    let is_unsupported =
        matches!(&jwk.algorithm, AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P521);
    let is_for_signatures = jwk.common.public_key_use.as_ref().is_none_or(|usage| *usage == PublicKeyUse::Signature)
        && jwk.common.key_operations.as_ref().is_none_or(|operations| operations.contains(&KeyOperations::Verify));
    (key.family() != AlgorithmFamily::Hmac && !is_weak && !is_unsupported && is_for_signatures).then_some((jwk, key))
}

impl KeySet {
    pub fn parse(document: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Document {
            keys: Vec<Value>,
        }
        let document = document.strip_prefix("\u{feff}".as_bytes()).unwrap_or(document);
        // The parser's message could quote the answer of any server that the URL names.
        let Document { keys } =
            serde_json::from_slice(document).map_err(|_| anyhow!("it is no JSON object with the list `keys`"))?;
        Ok(Self(keys.into_iter().filter_map(parse_key).collect()))
    }

    pub async fn fetch(RemoteKeys { url, ca_pem }: &RemoteKeys) -> Result<Self> {
        let request = Request::get(parse_secure_url(url)?)
            .header(header::ACCEPT, "application/json")
            .header(header::USER_AGENT, concat!("homestate/", env!("CARGO_PKG_VERSION")))
            .body(Empty::<Bytes>::new())?;
        let client =
            Client::builder(TokioExecutor::new()).build(build_https_connector(ca_pem.as_deref(), FETCH_TIMEOUT)?);
        let download = async {
            let response = client.request(request).await?;
            ensure!(response.status().is_success(), "its server answered {}", response.status());
            let body = Limited::new(response.into_body(), MAX_DOCUMENT_BYTES).collect().await;
            Self::parse(&body.map_err(|error| anyhow!(error))?.to_bytes())
        };
        tokio::time::timeout(FETCH_TIMEOUT, download).await.context("its server did not answer")?
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ids(&self) -> Vec<String> {
        self.0.iter().filter_map(|(jwk, _)| jwk.common.key_id.clone()).collect()
    }

    /// Returns a JWKS without any private parameter or certificate chain of the parsed one.
    pub fn encode_public_keys(&self) -> String {
        let mut keys = Vec::from_iter(self.0.iter().map(|(jwk, _)| jwk.clone()));
        keys.iter_mut().for_each(|jwk| jwk.common.x509_chain = None);
        json!({ "keys": keys }).to_string()
    }

    /// Iterates over the keys that may have signed a token with `header`.
    pub fn iter_candidates<'a>(&'a self, header: &'a Header) -> impl Iterator<Item = &'a DecodingKey> {
        let matches = |(jwk, key): &&(Jwk, DecodingKey)| {
            key.family() == header.alg.family()
                && jwk
                    .common
                    .key_algorithm
                    .is_none_or(|algorithm| Algorithm::try_from(algorithm).ok() == Some(header.alg))
                && header.kid.as_ref().zip(jwk.common.key_id.as_ref()).is_none_or(|(named, own)| named == own)
        };
        self.0.iter().filter(matches).map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_plain_base64_is_stored_in_base64url() {
        let build_document = |x: String| json!({ "keys": [{ "crv": "Ed25519", "kty": "OKP", "x": x }] });
        let keys = KeySet::parse(build_document(format!("+/{}=", "A".repeat(41))).to_string().as_bytes()).unwrap();
        let stored: Value = serde_json::from_str(&keys.encode_public_keys()).unwrap();
        assert_eq!(stored, build_document(format!("-_{}", "A".repeat(41))));
    }
}
