//! Issues device certificates: the first for an invite, and later ones for the previous certificate.
//! Their expiry follows cluster time, never this node's clock.

use std::sync::Arc;

use homestate_core::{
    Error, HouseholdId, Principal, Role,
    membership::{self, DeviceRecord},
};
use homestate_net::{
    Accepted, DeviceIdentity, Framed, Identity,
    enrollment::{self, Issued, Refusal, Request},
};
use tokio::net::TcpStream;

use crate::{Node, NodeError, NodeResult};

pub(crate) async fn serve_request(node: &Arc<Node>, accepted: Accepted<TcpStream>) -> homestate_net::Result<()> {
    let client = accepted.identity.clone().zip(accepted.get_certificate().map(<[u8]>::to_vec));
    let mut framed = Framed::new(accepted.stream, enrollment::MAX_FRAME_BYTES);
    let (request, restore_state) = (framed.receive().await?, node.check_restore_complete());
    let result = issue_certificate(node, request, client).await;
    // A restore may still bring the invite or the device.
    let result = result.map_err(|error| restore_state.err().unwrap_or(error));
    let response: enrollment::Response = match result {
        Ok(issued) => Ok(issued),
        Err(NodeError::Unavailable(cause)) => Err(Refusal::Unavailable(cause)),
        Err(NodeError::Core(Error::PermissionDenied(cause))) => Err(Refusal::Rejected(cause)),
        Err(error) => Err(Refusal::Rejected(error.to_string())),
    };
    let mut framed = Framed::new(framed.into_parts().0, enrollment::MAX_RESPONSE_BYTES);
    framed.queue(&response)?;
    framed.shutdown().await
}

async fn issue_certificate(
    node: &Arc<Node>,
    request: Request,
    client: Option<(Identity, Vec<u8>)>,
) -> NodeResult<Issued> {
    if node.is_drill() {
        return Err(NodeError::from_unavailable("this cluster is a drill, and serves no device"));
    }
    let trust = node.trust.get_device_trust();
    let mut policy = None;
    let (household, certificate) = match (request, client) {
        (Request::Enroll { household, secret, device_name, signing_request, is_leaf }, _) => {
            let device = enrollment::derive_device_id(&signing_request).map_err(NodeError::from_invalid_input)?;
            let key_hash = enrollment::compute_key_hash(&signing_request).map_err(NodeError::from_invalid_input)?;
            let request =
                membership::Request::Enroll { secret_hash: secret.compute_hash(), device, name: device_name, key_hash };
            let record = submit_device_request(node, household, request).await?;
            if is_leaf {
                let declaration = homestate_core::request::Request::DeclareLeaf(device);
                node.submit_request(household, Principal::for_cloud(Role::Owner), declaration).await?;
            }
            policy = match node.submit_membership_request(household, membership::Request::GetPolicy).await? {
                membership::Response::Policy(policy) => policy,
                other => return Err(NodeError::from_unexpected(other)),
            };
            tracing::info!(%household, %device, "enrolled a device");
            let identity = DeviceIdentity { household, principal: record.get_principal() };
            (
                household,
                trust.issuer.issue_device_certificate(&signing_request, &identity, record.enrolled_at_ms / 1000),
            )
        }
        (Request::Renew, Some((Identity::Device(identity), certificate))) => {
            let request = membership::Request::CheckRenewal { device: identity.principal.device };
            let (record, now_ms) = match node.submit_membership_request(identity.household, request).await? {
                membership::Response::Renewal { record, now_ms } => (record, now_ms),
                other => return Err(NodeError::from_unexpected(other)),
            };
            if !trust.issuer.is_renewable(&certificate, identity.household, record.as_ref()) {
                let cause = "the certificate is not from the current issuer, and the household does not list its key";
                return Err(Error::PermissionDenied(cause.to_owned()).into());
            }
            (identity.household, trust.issuer.renew_device_certificate(&certificate, now_ms / 1000))
        }
        (Request::Renew, _) => return Err(Error::PermissionDenied("renewal needs a device certificate".into()).into()),
    };
    let leader = node.consensus.get_leader(household.shard);
    Ok(Issued {
        certificate: certificate.map_err(NodeError::from_invalid_input)?,
        trust_root: trust.issuer.trust_root().clone(),
        revoked_nodes: node.consensus.get_cluster_map().list_revoked_nodes(),
        addresses: node.public_addresses.get_address_list(household).addresses,
        leader_address: leader.and_then(|leader| node.public_addresses.get_public_address(leader.node)),
        policy,
    })
}

async fn submit_device_request(
    node: &Arc<Node>,
    household: HouseholdId,
    request: membership::Request,
) -> NodeResult<DeviceRecord> {
    match node.submit_membership_request(household, request).await? {
        membership::Response::Device(record) => Ok(record),
        other => Err(NodeError::from_unexpected(other)),
    }
}
