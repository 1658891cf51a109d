//! What the provisioning token may do: create households, and the first invite of each.

use axum::{
    extract::{MatchedPath, Request},
    http::{HeaderMap, Method},
};
use homestate_api::http::get_bearer_token;
use homestate_core::{Error, HouseholdId};
use homestate_net::InviteSecret;
use ring::hmac;

use super::{CreateInvite, households::InviteChoice};
use crate::{NodeResult, credentials::PROVISIONING_TOKEN_PREFIX};

pub(super) const DESCRIPTION: &str = "From `cluster rotate-token provisioning`. It creates only a household's first \
                                      invite. A retry with the same `Idempotency-Key` header returns that invite again.";
pub(super) const IDEMPOTENCY_HEADER: &str = "idempotency-key";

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

/// Returns the secret of the invite that a request creates. Each retry with the same idempotency key gets the same one.
pub(super) fn choose_invite_secret(headers: &HeaderMap, household: HouseholdId, body: &CreateInvite) -> InviteChoice {
    let token = get_bearer_token(headers).unwrap_or_default();
    let is_first = is_provisioning_token(token);
    let Some(key) = headers.get(IDEMPOTENCY_HEADER) else {
        return InviteChoice { secret: InviteSecret::generate(), is_first };
    };
    // A household has one first invite. Among others, a key that is used again must not return another member's.
    let invitee = if is_first { String::new() } else { format!("\0{:?}\0{}", body.role, body.member) };
    let message = [household.to_string().as_bytes(), key.as_bytes(), invitee.as_bytes()].concat();
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, token), &message);
    InviteChoice { secret: InviteSecret(*tag.as_ref().first_chunk().expect("SHA-256 is 32 bytes")), is_first }
}
