//! The messages of [`Protocol::Enroll`](crate::Protocol::Enroll): one request and one response.

use std::collections::BTreeSet;

use homestate_core::{DeviceId, HouseholdId};
use rcgen::PublicKeyData;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{
    Connector, Framed, InviteSecret, Result, TrustRoot, authority::parse_signing_request, invite::compute_sha256,
};

/// The frame limit of a request. The client is not authenticated yet, so it is small.
pub const MAX_FRAME_BYTES: usize = 16 << 10;
/// A response also holds the policy, of up to 64 KiB.
pub const MAX_RESPONSE_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// A retry with the same key is idempotent: see [`derive_device_id`].
    Enroll {
        household: HouseholdId,
        secret: InviteSecret,
        device_name: String,
        signing_request: Vec<u8>,
        is_leaf: bool,
    },
    /// Reissues the client certificate of the connection.
    Renew,
}

pub type Response = Result<Issued, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// DER.
    pub certificate: Vec<u8>,
    /// It changes when the operator replaces the device issuer.
    pub trust_root: TrustRoot,
    pub revoked_nodes: BTreeSet<u64>,
    /// The current `host:port` of nodes.
    pub addresses: Vec<String>,
    /// The node that leads the household's shard, so that the first session needs no proxy.
    pub leader_address: Option<String>,
    /// For `Enroll`, the value of the household's policy item, which binds the device before its first sync.
    pub policy: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    /// Final: an unknown, used or expired invite, a full household or a removed device.
    #[error("{0}")]
    Rejected(String),
    /// The request may be retried, on any node.
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
}

/// Verifies a signing request and derives the device id from its public key, so that a device that
/// lost the response enrolls again as the same device. The id is never [`DeviceId::CLOUD`].
pub fn derive_device_id(signing_request: &[u8]) -> Result<DeviceId> {
    let hash = compute_key_hash(signing_request)?;
    Ok(DeviceId(u64::from_le_bytes(*hash.first_chunk().expect("SHA-256 is 32 bytes")).max(1)))
}

/// Verifies a signing request and returns the SHA-256 of its public key.
pub fn compute_key_hash(signing_request: &[u8]) -> Result<[u8; 32]> {
    Ok(compute_sha256(parse_signing_request(signing_request)?.der_bytes()))
}

/// Runs the client side on `stream`. `connector` is [`Connector::for_enrollment`] for `Enroll`, and
/// [`Connector::for_node`] with `Protocol::Enroll` for `Renew`.
pub async fn send_request<S: AsyncRead + AsyncWrite + Unpin>(
    connector: &Connector,
    stream: S,
    request: &Request,
) -> Result<Response> {
    let mut framed = Framed::new(connector.connect(stream).await?.stream, MAX_RESPONSE_BYTES);
    framed.send(request).await?;
    framed.receive().await
}
