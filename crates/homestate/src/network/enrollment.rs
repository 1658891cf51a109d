//! The device's credentials and node addresses: getting, storing and renewing them.

use std::{sync::Arc, time::Duration};

use homestate_core::wire::CloseReason;
use homestate_net::{
    Connector, Credentials, DeviceIdentity, DeviceKey, Invite, Protocol,
    enrollment::{self, Issued, Refusal, Request},
};
use serde::{Deserialize, Serialize};

use super::{Context, build_timeout_error, convert_error, routing::race_attempts};
use crate::{Error, Options, Result, Store};

const ATTEMPT_STAGGER: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Enrollment {
    pub credentials: Credentials,
    pub addresses: Vec<String>,
    /// The node that last led the household's shard. It is tried first.
    pub leader_address: Option<String>,
}

impl Enrollment {
    pub const DOCUMENT: &str = "enrollment";

    pub fn new(credentials: Credentials, addresses: Vec<String>) -> Self {
        Self { credentials, leader_address: addresses.first().cloned(), addresses }
    }

    pub(super) fn load(store: &Store) -> Result<Self> {
        let enrollment = store.read(|transaction| transaction.read_document(Self::DOCUMENT))?;
        enrollment.ok_or_else(|| Error::from_corruption("it holds no credentials"))
    }

    pub fn parse_identity(&self) -> Result<DeviceIdentity> {
        let identity =
            self.credentials.parse_identity().map_err(|error| Error::from_invalid_input(error.to_string()))?;
        identity.as_device().cloned().ok_or_else(|| Error::from_invalid_input("the certificate is not a device's"))
    }
}

/// Redeems `invite`, retrying within the request timeout. Every retry uses the same key, so a lost
/// reply does not spend the invite.
pub(crate) async fn enroll(invite: &Invite, name: &str, options: &Options) -> Result<Enrollment> {
    let convert = |error| convert_error("the cloud", error);
    let private_key = DeviceKey::generate().map_err(convert)?;
    let connector = Connector::for_enrollment(&invite.trust_root).map_err(convert)?;
    let request = Request::Enroll {
        household: invite.household,
        secret: invite.secret,
        device_name: name.to_owned(),
        signing_request: private_key.build_signing_request().map_err(convert)?,
    };
    let mut last_error = None;
    let retry = async {
        loop {
            match request_certificate(&connector, invite.addresses.clone(), &request, options).await {
                Err(error) if error.is_transient() => last_error = Some(error.to_string()),
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    let result = tokio::time::timeout(options.request_timeout, retry).await;
    let issued = result.map_err(|_| build_timeout_error("join", options.request_timeout, last_error))??;
    let credentials =
        Credentials { trust_root: invite.trust_root.clone(), certificate: issued.certificate, private_key };
    Ok(Enrollment::new(credentials, merge_addresses(issued.addresses, &invite.addresses)))
}

pub(super) async fn renew_certificate(context: &Arc<Context>) -> Result<()> {
    let connector = Connector::for_node(&context.enrollment.lock().credentials, Protocol::Enroll);
    let connector = connector.map_err(|error| convert_error("the cloud", error))?;
    let issued =
        request_certificate(&connector, context.list_candidates(None), &Request::Renew, &context.options).await?;
    update_enrollment(context, |enrollment| {
        enrollment.credentials.certificate = issued.certificate;
        enrollment.addresses = merge_addresses(issued.addresses, &enrollment.addresses);
    })
    .await
}

/// The address is only a hint, so a failure to store it is logged and ignored.
pub(super) async fn save_leader_address(context: &Arc<Context>, address: &str) {
    if context.enrollment.lock().leader_address.as_deref() != Some(address)
        && let Err(error) =
            update_enrollment(context, |enrollment| enrollment.leader_address = Some(address.to_owned())).await
    {
        tracing::warn!(%error, "the leader's address was not saved");
    }
}

async fn update_enrollment(context: &Arc<Context>, update: impl FnOnce(&mut Enrollment)) -> Result<()> {
    update(&mut context.enrollment.lock());
    let shared_context = context.clone();
    context
        .run_on_store(move |store| {
            store.write_without_maintenance(|transaction| {
                transaction.write_document(Enrollment::DOCUMENT, &*shared_context.enrollment.lock())
            })
        })
        .await
}

async fn request_certificate(
    connector: &Connector,
    addresses: Vec<String>,
    request: &Request,
    options: &Options,
) -> Result<Issued> {
    let response = race_attempts(addresses, ATTEMPT_STAGGER, |address| async move {
        let stream = options.dialer.dial(&address).await.map_err(|error| convert_error(&address, error))?;
        match enrollment::send_request(connector, stream, request)
            .await
            .map_err(|error| convert_error(&address, error))?
        {
            Err(Refusal::Unavailable(_)) => Err(CloseReason::Unavailable.into()),
            response => Ok(response),
        }
    });
    response.await?.map_err(|refusal| homestate_core::Error::InvalidInput(refusal.to_string()).into())
}

/// Retains a few of the known addresses, since one of them may be the only reachable one.
fn merge_addresses(mut current: Vec<String>, known: &[String]) -> Vec<String> {
    let retained: Vec<_> = known.iter().rev().filter(|address| !current.contains(address)).take(4).cloned().collect();
    current.extend(retained.into_iter().rev());
    current
}
