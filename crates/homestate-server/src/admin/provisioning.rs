//! What the provisioning token may do: create households, and the first invite of each.

use axum::{
    extract::{MatchedPath, Request},
    http::{HeaderMap, Method},
};
use homestate_api::http::get_bearer_token;
use homestate_core::{Error, HouseholdId};
use homestate_net::InviteSecret;
use ring::hmac;

use super::households::InviteChoice;
use crate::{NodeResult, credentials::PROVISIONING_TOKEN_PREFIX};

pub(super) const DESCRIPTION: &str = "From `cluster rotate-token provisioning`. It creates only a household's first \
                                      invite. A retry with the same `Idempotency-Key` header returns that invite again.";
const IDEMPOTENCY_HEADER: &str = "idempotency-key";
/// Random for each command, and the same in its retries. A caller's `Idempotency-Key` may be used again, and would then
/// bring back the secret of an invite that was revoked.
pub(super) const INVITE_NONCE_HEADER: &str = "homestate-invite-nonce";

pub(crate) fn is_provisioning_token(token: &[u8]) -> bool {
    token.starts_with(PROVISIONING_TOKEN_PREFIX.as_bytes())
}

pub(super) fn is_provisioning_route(method: &Method, route: &str) -> bool {
    matches!(
        (method.as_str(), route),
        ("POST", "/v1/admin/households" | "/v1/admin/household-ids" | "/v1/admin/households/{household}/invites")
            | ("PUT", "/v1/admin/households/{household}")
    )
}

/// Refuses any other route. It adds a missing idempotency key, because a node repeats a request after a leader change.
pub(crate) fn admit_provisioning_request(request: &mut Request) -> NodeResult<()> {
    let route = request.extensions().get::<MatchedPath>();
    if !route.is_some_and(|route| is_provisioning_route(request.method(), route.as_str())) {
        let cause = "the provisioning token only creates households and their first invites";
        return Err(Error::PermissionDenied(cause.to_owned()).into());
    }
    let generate_key = || crate::credentials::generate_token().try_into().expect("a token is ASCII");
    request.headers_mut().entry(IDEMPOTENCY_HEADER).or_insert_with(generate_key);
    Ok(())
}

/// Returns the secret of the invite that a request creates at `now_ms`. A retry with the same key or nonce gets the same.
pub(super) fn choose_invite_secret(
    headers: &HeaderMap,
    household: HouseholdId,
    lifetime_s: u32,
    now_ms: u64,
) -> InviteChoice {
    let token = get_bearer_token(headers).unwrap_or_default();
    let is_first = is_provisioning_token(token);
    let Some(key) = headers.get(if is_first { IDEMPOTENCY_HEADER } else { INVITE_NONCE_HEADER }) else {
        return InviteChoice { secret: InviteSecret::generate(), is_first };
    };
    // An invite outlasts the period in which it was created, so no retry creates an expired one again.
    let period_index = now_ms / (u64::from(lifetime_s.max(1)) * 1000);
    let period = if is_first { String::new() } else { format!("\0{lifetime_s}\0{period_index}") };
    let message = [household.to_string().as_bytes(), key.as_bytes(), period.as_bytes()].concat();
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, token), &message);
    InviteChoice { secret: InviteSecret(*tag.as_ref().first_chunk().expect("SHA-256 is 32 bytes")), is_first }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_retry_within_the_lifetime_gets_the_same_invite() {
        let choose_secret = |name: &'static str, now_ms| {
            let mut headers = HeaderMap::new();
            headers.insert("authorization", "Bearer admin".try_into().unwrap());
            headers.insert(name, "key".try_into().unwrap());
            choose_invite_secret(&headers, HouseholdId::default(), 4, now_ms).secret.0
        };
        assert_eq!(choose_secret(INVITE_NONCE_HEADER, 8_000), choose_secret(INVITE_NONCE_HEADER, 11_999));
        assert_ne!(choose_secret(INVITE_NONCE_HEADER, 8_000), choose_secret(INVITE_NONCE_HEADER, 12_000));
        assert_ne!(choose_secret(IDEMPOTENCY_HEADER, 8_000), choose_secret(IDEMPOTENCY_HEADER, 8_000));
    }
}
