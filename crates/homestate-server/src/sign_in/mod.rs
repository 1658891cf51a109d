//! Accepts the company's JWTs as bearer tokens of the service API. Each acts as one member of one household.
//!
//! The issuer, the audience and the source of the keys are a record of the cluster map, so the leader's map decides, as
//! for the [other tokens](crate::authentication).

mod algorithm_names;
mod key_cache;
mod keys;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{Extension, Json, extract::State};
use homestate_consensus::CommandId;
use homestate_core::{
    Error, HouseholdId, Role, membership::sign_in::NOT_BEFORE_LEEWAY_S, scope::CLOUD_MEMBER, system::SystemValue,
};
use jsonwebtoken::{AlgorithmFamily, Validation, errors::ErrorKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) use self::key_cache::KeyCache;
use self::keys::KeySet;
use crate::{Node, NodeError, NodeResult, admin::Done, forward, http::JsonBody};

pub(crate) const SIGN_IN_RECORD: &str = "sign_in";
/// Every change of the cluster map copies it to each node.
const MAX_SETTING_BYTES: usize = 24 << 10;
/// An open stream's token is verified again this often, because its key may have been withdrawn.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SetAuth {
    /// `null` refuses every JWT.
    #[serde(deserialize_with = "Option::deserialize")]
    pub auth: Option<AuthSetting>,
}

impl SystemValue for SetAuth {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AuthSetting {
    /// A token's `iss` must equal it.
    pub issuer: String,
    /// A token's `aud` must include it.
    pub audience: String,
    pub jwks: KeySource,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum KeySource {
    /// The JSON text of a JWKS. Only its public signature keys are stored.
    Document(String),
    /// Each node fetches the JWKS.
    Remote(RemoteKeys),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoteKeys {
    /// `https`, or `http` to a loopback address.
    pub url: String,
    /// PEM certificates to trust in place of the public roots.
    pub ca_pem: Option<String>,
}

/// Those of a token's claims that name its rights.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Claims {
    pub household: HouseholdId,
    pub member: String,
    pub role: Role,
    /// If present, the only named scopes that the token opens.
    pub scopes: Option<Vec<String>>,
    pub iat: Option<f64>,
    pub exp: f64,
}

/// A JWT that was valid under `setting`.
#[derive(Clone)]
pub(crate) struct VerifiedToken {
    pub claims: Claims,
    token: Vec<u8>,
    setting: AuthSetting,
}

/// Reports whether `token` has the three parts of a JWT. No generated token has a dot.
pub(crate) fn is_jwt(token: &[u8]) -> bool {
    token.iter().filter(|byte| **byte == b'.').count() == 2
}

pub(crate) fn get_auth_setting(node: &Node) -> Option<AuthSetting> {
    node.settings.get_setting::<SetAuth>(SIGN_IN_RECORD)?.auth
}

fn read_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

fn refuse_token(cause: impl std::fmt::Display) -> NodeError {
    NodeError::InvalidToken(cause.to_string())
}

fn describe_error(error: jsonwebtoken::errors::Error) -> NodeError {
    refuse_token(match error.kind() {
        ErrorKind::ExpiredSignature => "it has expired".to_owned(),
        ErrorKind::ImmatureSignature => "its `nbf` is in the future".to_owned(),
        ErrorKind::InvalidIssuer => "its `iss` is another issuer".to_owned(),
        ErrorKind::InvalidAudience => "its `aud` is another audience".to_owned(),
        _ => error.to_string(),
    })
}

async fn decode_claims(cache: &KeyCache, setting: &AuthSetting, token: &[u8]) -> NodeResult<Claims> {
    let header = algorithm_names::decode_header(token).map_err(describe_error)?;
    if header.alg.family() == AlgorithmFamily::Hmac {
        return Err(refuse_token("its algorithm is symmetric"));
    }
    let mut validation = Validation::new(header.alg);
    validation.set_required_spec_claims(&["exp", "iss", "aud"]);
    validation.set_issuer(&[&setting.issuer]);
    validation.set_audience(&[&setting.audience]);
    validation.validate_nbf = true;
    (validation.leeway, validation.reject_tokens_expiring_in_less_than) =
        (NOT_BEFORE_LEEWAY_S, NOT_BEFORE_LEEWAY_S + 1);
    let decode_with = |keys: &KeySet| {
        let mut refusal = None;
        for key in keys.iter_candidates(&header) {
            match algorithm_names::decode_token(token, key, &validation) {
                Ok(claims) => return Some(Ok(claims)),
                Err(error) if *error.kind() == ErrorKind::InvalidSignature => {}
                Err(error) => refusal = Some(Err(describe_error(error))),
            }
        }
        refusal
    };
    let keys = cache.get_keys(&setting.jwks, &header, false).await?;
    let mut result = decode_with(&keys);
    // Without an id on either side, only the signature shows that the token's key is a new one.
    if result.is_none() && keys.iter_candidates(&header).next().is_some() {
        let latest_keys = cache.get_keys(&setting.jwks, &header, true).await?;
        result = (!Arc::ptr_eq(&keys, &latest_keys)).then(|| decode_with(&latest_keys)).flatten();
    }
    result.unwrap_or_else(|| Err(refuse_token("no key of the JWKS has signed it")))
}

impl VerifiedToken {
    /// Refuses only with a confirmed map, because this node may have missed a new setting.
    pub async fn verify(node: &Arc<Node>, token: &[u8]) -> NodeResult<Self> {
        let setting = get_auth_setting(node);
        let result = Self::verify_with(node, setting.clone(), token).await;
        if result.is_ok() {
            return result;
        }
        if node.health.check_health().await.is_err() || forward::confirm_map(node).await.is_err() {
            return Err(NodeError::from_unavailable("this node refuses the token, and cannot reach the cluster"));
        }
        let (restore_state, latest) = (node.check_restore_complete(), get_auth_setting(node));
        if latest.is_none() {
            restore_state?;
        }
        if latest == setting { result } else { Self::verify_with(node, latest, token).await }
    }

    async fn verify_with(node: &Node, setting: Option<AuthSetting>, token: &[u8]) -> NodeResult<Self> {
        let setting = setting.ok_or_else(|| refuse_token("the cluster accepts no JWT before `cluster set-auth`"))?;
        let claims = decode_claims(&node.trust.key_cache, &setting, token).await?;
        // Such a token would pass for one that was issued after any removal of its member.
        if claims.iat.is_some_and(|issued_at_s| issued_at_s > read_time_s() + NOT_BEFORE_LEEWAY_S as f64) {
            return Err(refuse_token("its `iat` is in the future, or is not in seconds"));
        }
        homestate_net::validate_member(&claims.member).map_err(refuse_token)?;
        if claims.member == CLOUD_MEMBER {
            return Err(Error::PermissionDenied(format!("a token cannot act as the member {CLOUD_MEMBER:?}")).into());
        }
        Ok(Self { claims, token: token.to_vec(), setting })
    }

    fn get_remaining_lifetime(&self) -> Duration {
        Duration::try_from_secs_f64((self.claims.exp - read_time_s()).max(0.0)).unwrap_or(Duration::MAX)
    }

    /// Verifies the token again if it has expired, or if the setting has changed.
    pub async fn refresh(self, node: &Arc<Node>) -> NodeResult<Self> {
        if self.get_remaining_lifetime().is_zero() {
            return Err(describe_error(ErrorKind::ExpiredSignature.into()));
        }
        if get_auth_setting(node).as_ref() == Some(&self.setting) {
            Ok(self)
        } else {
            Self::verify(node, &self.token).await
        }
    }

    pub async fn wait_until_invalid(mut self, node: Arc<Node>) {
        let mut maps = node.consensus.watch_cluster_map();
        while !self.get_remaining_lifetime().is_zero() {
            let change = async {
                while get_auth_setting(&node).as_ref() == Some(&self.setting) && maps.changed().await.is_ok() {}
            };
            let _ = tokio::time::timeout(STREAM_CHECK_INTERVAL.min(self.get_remaining_lifetime()), change).await;
            match Self::verify_with(&node, get_auth_setting(&node), &self.token).await {
                Ok(verified) if maps.has_changed().is_ok() => self = verified,
                _ => return,
            }
        }
    }
}

pub(crate) async fn set_auth(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
    JsonBody(mut body): JsonBody<SetAuth>,
) -> NodeResult<Json<Done>> {
    if let Some(AuthSetting { issuer, audience, jwks }) = &mut body.auth {
        if issuer.is_empty() || audience.is_empty() {
            return Err(NodeError::from_invalid_input("`issuer` and `audience` must not be empty"));
        }
        let keys = match jwks {
            KeySource::Document(text) => KeySet::parse(text.as_bytes()),
            KeySource::Remote(remote) => KeySet::fetch(remote).await,
        };
        let keys = keys.map_err(|error| NodeError::from_invalid_input(format!("the JWKS is unusable: {error:#}")))?;
        if keys.is_empty() {
            return Err(NodeError::from_invalid_input(keys::NO_KEY_CAUSE));
        }
        if let KeySource::Document(text) = jwks {
            *text = keys.encode_public_keys();
        }
    }
    let byte_count = homestate_core::system::encode_value(&body)?.len();
    homestate_core::limits::validate_size("the setting, with its keys,", byte_count, MAX_SETTING_BYTES)?;
    node.archive_setting_change(node.settings.enforce_setting(command, SIGN_IN_RECORD, &body)).await?;
    tracing::info!(issuer = body.auth.map(|auth| auth.issuer), "changed the accepted JWTs");
    Ok(Json(Done {}))
}
