//! The server side of a handshake, and who may use which protocol.

use std::sync::Arc;

use homestate_core::{HouseholdId, membership::DeviceRecord};
use rustls::{
    HandshakeKind, ServerConfig,
    server::{UnbufferedServerConnection, WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    ClientHello, MAX_DEVICE_RECORD_BYTES, PROVIDER, TlsStream, build_server_config, check_negotiated_version,
    get_record_limit, get_remote_certificate,
    handshake::{Connection, Handshake},
    parse_household, parse_remote_identity,
    ticket::Ticketer,
};
use crate::{
    Credentials, DeviceIssuer, Error, Identity, Protocol, Result,
    device_verifier::{DeviceVerifier, ExpiryClock, Rule, is_current},
};

/// The server side. Build it once; clones are cheap.
#[derive(Clone)]
pub struct Acceptor {
    /// The first entry also answers an unknown protocol with an alert.
    endpoints: Arc<[Endpoint]>,
    /// Present on a device: the only household that may connect.
    household: Option<HouseholdId>,
    /// Present on a node.
    clock: Option<ExpiryClock>,
}

#[derive(Clone)]
struct Endpoint {
    protocol: Protocol,
    config: Arc<ServerConfig>,
}

pub struct Accepted<S> {
    pub stream: TlsStream<S>,
    pub protocol: Protocol,
    /// A device for `Sync`, a node for `Proxy` and `Raft`, and a device or `None` for `Enroll`.
    /// For `Enroll` it is only a claim: see [`DeviceIssuer::is_renewable`](crate::DeviceIssuer::is_renewable).
    pub identity: Option<Identity>,
    certificate: Option<Vec<u8>>,
}

impl<S> Accepted<S> {
    /// The DER certificate of the client, which has proved that it has the private key.
    pub fn get_certificate(&self) -> Option<&[u8]> {
        self.certificate.as_deref()
    }
}

impl Acceptor {
    /// Accepts every protocol on one port, and no device certificate expires.
    pub fn for_node(credentials: &Credentials) -> Result<Self> {
        Self::for_node_with_clock(credentials, Arc::new(|| None))
    }

    /// Accepts every protocol on one port. A device certificate that has expired by `clock` can only be renewed.
    pub fn for_node_with_clock(credentials: &Credentials, clock: ExpiryClock) -> Result<Self> {
        let build_endpoint = |protocol| match protocol {
            Protocol::Sync => build_endpoint(credentials, protocol, Some(Rule::Session(clock.clone()))),
            Protocol::Enroll => build_endpoint(credentials, protocol, Some(Rule::Renewal)),
            Protocol::Proxy | Protocol::Raft => build_endpoint(credentials, protocol, None),
        };
        let endpoints = Protocol::ALL.into_iter().map(build_endpoint).collect::<Result<_>>()?;
        Ok(Self { endpoints, household: None, clock: Some(clock) })
    }

    /// Issues and accepts session tickets for `Sync`. `issuer` is the one whose certificates this node accepts.
    pub fn with_resumption(mut self, issuer: &DeviceIssuer) -> Self {
        let endpoint =
            Arc::make_mut(&mut self.endpoints).iter_mut().find(|endpoint| endpoint.protocol == Protocol::Sync);
        if let Some((endpoint, clock)) = endpoint.zip(self.clock.clone()) {
            let config = Arc::make_mut(&mut endpoint.config);
            (config.ticketer, config.send_tls13_tickets) = (Arc::new(Ticketer::new(issuer, clock)), 1);
        }
        self
    }

    /// Accepts `Sync` from the devices of the same household. `devices` is the household's device list.
    pub fn for_peer(credentials: &Credentials, devices: Vec<DeviceRecord>) -> Result<Self> {
        let household = parse_household(credentials)?;
        let mut endpoint = build_endpoint(credentials, Protocol::Sync, Some(Rule::Peer(household, devices)))?;
        Arc::make_mut(&mut endpoint.config).max_fragment_size = Some(MAX_DEVICE_RECORD_BYTES);
        Ok(Self { endpoints: Arc::new([endpoint]), household: Some(household), clock: None })
    }

    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(&self, stream: S) -> Result<Accepted<S>> {
        self.answer_hello(ClientHello::read(stream).await?).await
    }

    pub async fn answer_hello<S: AsyncRead + AsyncWrite + Unpin>(&self, hello: ClientHello<S>) -> Result<Accepted<S>> {
        let is_offered = |endpoint: &&Endpoint| hello.offers_protocol(endpoint.protocol);
        let endpoint = self.endpoints.iter().find(is_offered).unwrap_or(&self.endpoints[0]);
        let preferred_version = hello.find_preferred_version();
        let ClientHello { mut stream, input, sent_bytes, .. } = hello;
        let connection = Connection::Server(UnbufferedServerConnection::new(endpoint.config.clone())?);
        let mut handshake = Handshake::new(connection, input);
        let result = handshake.run(&mut stream, sent_bytes).await;
        // A newer client accepts this release's version only to learn it.
        preferred_version.map_or(Ok(()), |(protocol, version)| protocol.check_version(version))?;
        result?;
        let state = &handshake.connection;
        let certificate = get_remote_certificate(state).map(<[u8]>::to_vec);
        // A ticket holds the certificate, but rustls does not verify it again. The next ticket is still unsent,
        // so the device's next handshake is a full one, whose alert makes it renew.
        if let (true, Some(clock)) = (state.handshake_kind() == Some(HandshakeKind::Resumed), &self.clock)
            && !certificate.as_ref().is_some_and(|certificate| is_current(certificate, clock))
        {
            return Err(Error::CertificateExpired);
        }
        check_negotiated_version(state, endpoint.protocol)?;
        let identity = parse_remote_identity(state)?;
        self.authorize_client(endpoint.protocol, identity.as_ref())?;
        let stream = handshake.finish(stream, get_record_limit(endpoint.config.max_fragment_size))?;
        Ok(Accepted { stream, protocol: endpoint.protocol, identity, certificate })
    }

    fn authorize_client(&self, protocol: Protocol, identity: Option<&Identity>) -> Result<()> {
        match (protocol, identity) {
            (Protocol::Sync, Some(Identity::Device(device))) => match self.household {
                Some(expected) if expected != device.household => Err(Error::UntrustedCertificate(format!(
                    "it belongs to another household ({}, expected {expected})",
                    device.household
                ))),
                _ => Ok(()),
            },
            (Protocol::Enroll, None | Some(Identity::Device(_)))
            | (Protocol::Proxy | Protocol::Raft, Some(Identity::Node(_))) => Ok(()),
            _ => Err(Error::UntrustedCertificate(format!("{identity:?} may not use protocol {protocol:?}"))),
        }
    }
}

/// Without `device_rule` the client must be a node.
fn build_endpoint(credentials: &Credentials, protocol: Protocol, device_rule: Option<Rule>) -> Result<Endpoint> {
    let verifier: Arc<dyn ClientCertVerifier> = match device_rule {
        Some(rule) => DeviceVerifier::new(&credentials.trust_root, rule)?,
        None => {
            let roots = Arc::new(credentials.trust_root.nodes.build_store());
            let builder = WebPkiClientVerifier::builder_with_provider(roots, PROVIDER.clone());
            builder.clear_root_hint_subjects().build().map_err(|error| Error::InvalidCredentials(error.to_string()))?
        }
    };
    let alpn_names = vec![protocol.build_alpn_name(protocol.get_version())];
    Ok(Endpoint { protocol, config: build_server_config(credentials, verifier, alpn_names)? })
}

#[cfg(test)]
mod tests {
    use homestate_core::{DeviceId, Principal, Role};

    use super::*;
    use crate::{CertificateAuthority, DeviceIdentity};

    #[test]
    fn peer_acceptor_rejects_a_client_of_another_household() {
        let build_identity = |suffix| DeviceIdentity {
            household: HouseholdId { shard: 0, suffix },
            principal: Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner },
        };
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_device_credentials(&build_identity(1), 1_800_000_000).unwrap();
        let acceptor = Acceptor::for_peer(&credentials, Vec::new()).unwrap();
        let is_authorized = |identity| acceptor.authorize_client(Protocol::Sync, Some(&identity)).is_ok();
        assert!(is_authorized(Identity::Device(build_identity(1))));
        assert!(!is_authorized(Identity::Device(build_identity(2))));
        assert!(!is_authorized(Identity::Node(1)));
    }
}
