//! Obtaining and renewing the device's certificate.

use std::{path::Path, sync::Arc};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use homestate_core::{self as core, membership};
use homestate_net::{
    Connector, Credentials, DeviceIdentity, DeviceKey, Identity, Invite, Protocol,
    enrollment::{self, Issued, Refusal, Request},
};
use serde::{Deserialize, Serialize};
use tokio::time::Duration;

use super::{
    Context,
    backoff::Backoff,
    transport::{run_dial, run_handshake},
};
use crate::{CloseReason, Error, Options, Result, Store};

/// How long a node may be silent before the request also goes to the next one.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const REVOKED_NODES_DOCUMENT: &str = "revoked_nodes";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Enrollment {
    pub credentials: Credentials,
    /// The nodes that the cloud named at enrollment or at the last renewal. They only initialize the address book.
    pub addresses: Vec<String>,
}

impl Enrollment {
    pub const DOCUMENT: &str = "enrollment";

    pub(super) fn load(store: &Store) -> Result<Self> {
        let (enrollment, revoked_nodes): (Option<Self>, _) = store.read(|transaction| {
            Ok((transaction.read_document(Self::DOCUMENT)?, transaction.read_document(REVOKED_NODES_DOCUMENT)?))
        })?;
        let mut enrollment = enrollment
            .ok_or_else(|| Error::NotJoined { directory: store.get_directory().map(Into::into).unwrap_or_default() })?;
        enrollment.credentials.trust_root.revoked_nodes = revoked_nodes.unwrap_or_default();
        Ok(enrollment)
    }

    /// Creates a store with this enrollment and the initial `policy`, in one transaction.
    pub fn create_store(&self, directory: &Path, policy: Option<Vec<u8>>, options: &Options) -> Result<Store> {
        let mut documents = vec![(Self::DOCUMENT, postcard::to_stdvec(self)?)];
        let revoked_nodes = &self.credentials.trust_root.revoked_nodes;
        if !revoked_nodes.is_empty() {
            documents.push((REVOKED_NODES_DOCUMENT, postcard::to_stdvec(revoked_nodes)?));
        }
        if let Some(policy) = policy {
            documents.push((crate::join::INITIAL_POLICY_DOCUMENT, postcard::to_stdvec(&policy)?));
        }
        Store::create_with_documents(directory, self.parse_identity()?, options, &documents)
    }

    /// Makes this the enrollment of the device.
    pub fn save(self, context: &Context) -> Result<()> {
        *context.enrollment.lock() = self.clone();
        context.store.write(|transaction| {
            transaction.write_document(REVOKED_NODES_DOCUMENT, &self.credentials.trust_root.revoked_nodes)?;
            transaction.write_document(Self::DOCUMENT, &self)
        })
    }

    pub fn parse_identity(&self) -> Result<DeviceIdentity> {
        match self.credentials.parse_identity().map_err(build_credentials_error)? {
            Identity::Device(identity) => Ok(identity),
            node => Err(Error::from_invalid_input(format!("expected a device certificate, found {node}"))),
        }
    }

    fn accept_issued(&mut self, issued: Issued) {
        self.credentials.certificate = issued.certificate;
        // A revocation is final, and the node that answers may have missed one.
        let revoked_nodes = &self.credentials.trust_root.revoked_nodes | &issued.revoked_nodes;
        self.credentials.trust_root = issued.trust_root;
        self.credentials.trust_root.revoked_nodes = revoked_nodes;
        if !issued.addresses.is_empty() {
            self.addresses = issued.addresses;
        }
    }
}

pub(crate) fn build_credentials_error(error: homestate_net::Error) -> Error {
    Error::from_invalid_input(error.to_string())
}

/// Redeems `invite`, and also returns the leader's address and the policy. It may be repeated with the same `private_key`.
pub(crate) async fn enroll(
    invite: &Invite,
    device_name: &str,
    private_key: DeviceKey,
    options: &Options,
) -> Result<(Enrollment, Option<String>, Option<Vec<u8>>)> {
    let request = Request::Enroll {
        household: invite.household,
        secret: invite.secret,
        device_name: device_name.to_owned(),
        signing_request: private_key.build_signing_request().map_err(build_credentials_error)?,
        is_leaf: options.leaf.is_some(),
    };
    let connector = Connector::for_enrollment(&invite.trust_root).map_err(build_credentials_error)?;
    let credentials = Credentials { trust_root: invite.trust_root.clone(), certificate: Vec::new(), private_key };
    let mut enrollment = Enrollment { credentials, addresses: invite.addresses.clone() };
    let (mut cause, mut backoff) = ("no node answered".to_owned(), Backoff::new(options.max_backoff));
    let attempts = async {
        loop {
            let delay = match send_request(&connector, &invite.addresses, &request, options).await {
                Err(error) if error.is_transient() => {
                    cause = error.to_string();
                    backoff.take_delay(&error, &*options.random)
                }
                result => return result,
            };
            tokio::time::sleep(delay).await;
        }
    };
    let result = tokio::time::timeout(options.request_timeout, attempts).await;
    let mut issued = result.map_err(|_| Error::from_timeout("join", options.request_timeout, cause))??;
    let (leader_address, policy) = (issued.leader_address.take(), issued.policy.take());
    enrollment.accept_issued(issued);
    Ok((enrollment, leader_address, policy))
}

/// Replaces the certificate. The cloud accepts the old one for this even if it has expired.
pub(super) async fn renew_certificate(context: &Arc<Context>) -> Result<()> {
    let mut enrollment = context.enrollment.lock().clone();
    let connector = Connector::for_node(&enrollment.credentials, Protocol::Enroll).map_err(build_credentials_error)?;
    let addresses = context.list_addresses();
    match send_request(&connector, &addresses, &Request::Renew, &context.options).await {
        Ok(issued) => enrollment.accept_issued(issued),
        Err(error) => {
            // Without a certificate the device gets no session, which would tell it the same.
            let reason = find_close_reason(context, &error).ok_or(error)?;
            let stored_reason = reason.clone();
            context.spawn_blocking(move |context| context.store.record_close_reason(stored_reason)).await?;
            return Err(reason.into());
        }
    }
    enrollment.parse_identity()?;
    context.spawn_blocking(move |context| enrollment.save(context)).await
}

/// Returns the equivalent of `error` if it refuses a renewal because of a removal or the household's deletion.
fn find_close_reason(context: &Context, error: &Error) -> Option<CloseReason> {
    let Error::Core(error @ core::Error::PermissionDenied(cause)) = error else { return None };
    if *error == membership::build_removal_error(context.store.get_principal().device) {
        return Some(CloseReason::DeviceRemoved);
    }
    (*cause == membership::build_deletion_error(context.household).to_string()).then_some(CloseReason::HouseholdDeleted)
}

/// Tries `addresses` in order, until one issues a certificate or rejects the request.
async fn send_request(
    connector: &Connector,
    addresses: &[String],
    request: &Request,
    options: &Options,
) -> Result<Issued> {
    let (mut remaining, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = Error::from_invalid_input("the device knows no node address");
    loop {
        if let Some(address) = remaining.next() {
            attempts.push(send_to_node(connector, address, request, options).boxed());
        }
        match tokio::time::timeout(HEDGE_DELAY, attempts.next()).await {
            Ok(Some(result @ (Ok(_) | Err(Error::Core(_))))) => return result,
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

async fn send_to_node(connector: &Connector, address: &str, request: &Request, options: &Options) -> Result<Issued> {
    let stream = run_dial(&*options.dialer, address, options.dialer.dial(address)).await?;
    let connector = connector.clone().with_server_name(address);
    let exchange = enrollment::send_request(&connector, stream, request);
    run_handshake(address, exchange.boxed()).await?.map_err(|refusal| match refusal {
        Refusal::Rejected(cause) => core::Error::PermissionDenied(cause).into(),
        unavailable => Error::Connection { address: address.to_owned(), cause: unavailable.to_string() },
    })
}
