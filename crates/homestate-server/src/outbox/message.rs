//! A webhook's body and headers, in the Standard Webhooks format.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate_core::{
    DeviceId, HouseholdId,
    contract::{Dispatch, Effect, JsonText, Spend},
};
use http_body_util::Full;
use hyper::{
    Request, Uri,
    header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT},
};
use percent_encoding::percent_decode_str;
use ring::{digest, hmac};
use serde::Serialize;

const SECRET_PREFIX: &str = "whsec_";
const MIN_SECRET_BYTES: usize = 24;

/// Every attempt has the same bytes, on any node and across an upgrade: a target may reject a known key with another body.
#[derive(Serialize)]
struct Payload<'a> {
    r#type: &'static str,
    /// The time of the commit.
    timestamp: String,
    data: PayloadData<'a>,
}

#[derive(Serialize)]
struct PayloadData<'a> {
    household: HouseholdId,
    request_id: &'a str,
    device: DeviceId,
    kind: &'a str,
    spend: &'a Option<Spend>,
    idempotency_key: &'a Option<String>,
    payload: &'a Option<JsonText>,
}

/// The signing secrets of one target. It has two during a rotation.
#[derive(Clone)]
pub(super) struct Secrets(Vec<hmac::Key>);

impl Secrets {
    pub fn load(path: &Path) -> Result<Self> {
        let text = crate::files::read_text(path)?;
        Self::parse(&text).with_context(|| format!("{} is invalid", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let parse_secret = |word: &str| {
            let secret = word.strip_prefix(SECRET_PREFIX).and_then(|encoded| STANDARD.decode(encoded).ok());
            let secret = secret.filter(|secret| secret.len() >= MIN_SECRET_BYTES).with_context(|| {
                format!("a secret must be {SECRET_PREFIX} and at least {MIN_SECRET_BYTES} bytes in base64")
            })?;
            Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
        };
        let keys = text.split_whitespace().map(parse_secret).collect::<Result<Vec<_>>>()?;
        ensure!(!keys.is_empty(), "it has no secret");
        Ok(Self(keys))
    }

    fn sign_message(&self, id: &str, timestamp_s: u64, body: &[u8]) -> String {
        let content = [format!("{id}.{timestamp_s}.").as_bytes(), body].concat();
        let signatures = self.0.iter().map(|key| format!("v1,{}", STANDARD.encode(hmac::sign(key, &content))));
        signatures.collect::<Vec<_>>().join(" ")
    }
}

pub(super) fn build_request(
    url: &Uri,
    secrets: &Secrets,
    household: HouseholdId,
    dispatch: &Dispatch,
    timestamp_s: u64,
) -> Result<Request<Full<Bytes>>> {
    let Effect { request_id, device, kind, spend, idempotency_key, payload, .. } = &dispatch.effect;
    let body = serde_json::to_vec(&Payload {
        r#type: "action.committed",
        timestamp: jiff::Timestamp::from_millisecond(dispatch.committed_at_ms)?.to_string(),
        data: PayloadData { household, request_id, device: *device, kind, spend, idempotency_key, payload },
    })?;
    let id = build_message_id(household, &dispatch.effect);
    let host = url.host().unwrap_or_default();
    // The draft's value is a quoted string. Release 0.1.0 sent it bare, and a retry must not look like a new key.
    let key = if dispatch.is_from_version_1 { id.clone() } else { format!("\"{id}\"") };
    let query = url.query().map(|query| format!("?{query}")).unwrap_or_default();
    let mut request = Request::post(format!("{}{query}", url.path()))
        .header(HOST, url.port().map_or_else(|| host.to_owned(), |port| format!("{host}:{port}")))
        .header(CONTENT_TYPE, "application/json")
        .header(USER_AGENT, concat!("homestate/", env!("CARGO_PKG_VERSION")))
        .header(ACCEPT, "application/json, */*;q=0.1")
        .header("accept-encoding", "identity")
        .header("idempotency-key", key)
        .header("webhook-id", &id)
        .header("webhook-timestamp", timestamp_s)
        .header("webhook-signature", secrets.sign_message(&id, timestamp_s, &body));
    if let Some((user_info, _)) = url.authority().and_then(|authority| authority.as_str().rsplit_once('@')) {
        let (user, password) = user_info.split_once(':').unwrap_or((user_info, ""));
        let credentials: Vec<u8> = percent_decode_str(&format!("{user}:{password}")).collect();
        request = request.header(AUTHORIZATION, format!("Basic {}", STANDARD.encode(credentials)));
    }
    Ok(request.body(Full::from(body))?)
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
        let secrets = Secrets::parse("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n").unwrap();
        let signature = secrets.sign_message("msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, br#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }

    #[test]
    fn short_unprefixed_or_missing_secret_is_rejected() {
        for text in ["whsec_c2hvcnQ=", "MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", "\n"] {
            assert!(Secrets::parse(text).is_err(), "{text}");
        }
    }
}
