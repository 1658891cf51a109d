//! Mutual TLS 1.3 over any byte stream. The caller applies timeouts.
//!
//! Every verification uses [`FixedTime`], because any one clock may be wrong by years. Only a node
//! checks the expiry of a device's certificate, by an [`ExpiryClock`].

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use homestate_core::{HouseholdId, membership::DeviceRecord};
use rustls::{
    ClientConfig, CommonState, ContentType, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::{CryptoProvider, ring},
    pki_types::{ServerName, UnixTime},
    server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector};

use crate::{
    Credentials, Error, Identity, Priority, Protocol, Result, TlsStream, TrustRoot,
    device_verifier::{DeviceVerifier, ExpiryClock, Rule, get_fixed_time},
    identity::{NODE_SERVER_NAME, format_household_server_name, parse_certificate},
    protocol::BACKGROUND_ALPN,
    socket::Socket,
    verifier::FixedNameVerifier,
};

/// rustls encrypts at most this much ahead of the socket, so a log chunk takes one system call.
const MAX_ENCRYPTED_OUTPUT_BYTES: usize = 512 << 10;
/// A device's records take at most a second at 32 kbit/s, so its receiver reports progress that often.
const MAX_DEVICE_RECORD_BYTES: usize = 4 << 10;

/// AES-128-GCM first: it is the cheapest suite on hardware with AES instructions.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it needs only a C compiler to build")]
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        // The default order starts with P-384, whose generic arithmetic dominates a handshake's CPU time.
        kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
        ..ring::default_provider()
    })
});

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(get_fixed_time())
    }
}

/// The client side of one protocol. Build it once; clones are cheap.
#[derive(Clone)]
pub struct Connector {
    connector: TlsConnector,
    protocol: Protocol,
    /// Sent as SNI. The name in a peer's certificate is not, because it would reveal the household id.
    server_name: Option<ServerName<'static>>,
    revoked_nodes: BTreeSet<u64>,
}

pub struct Connected<S> {
    pub stream: TlsStream<S>,
    /// The negotiated version of the protocol.
    pub version: u16,
    pub identity: Identity,
}

impl Connector {
    /// From a device (`Sync`, or `Enroll` for renewal) or a node (`Proxy`, `Raft`) to any node.
    pub fn for_node(credentials: &Credentials, protocol: Protocol) -> Result<Self> {
        Self::new(&credentials.trust_root, None, Some(credentials), protocol, NODE_SERVER_NAME.to_owned())
    }

    /// From a device that has only an invite to any node.
    pub fn for_enrollment(trust_root: &TrustRoot) -> Result<Self> {
        Self::new(trust_root, None, None, Protocol::Enroll, NODE_SERVER_NAME.to_owned())
    }

    /// From a device to another device of its household. `devices` is the household's device list.
    pub fn for_peer(credentials: &Credentials, devices: Vec<DeviceRecord>) -> Result<Self> {
        let household = parse_household(credentials)?;
        let (rule, server_name) = (Rule::Peer(household, devices), format_household_server_name(household));
        Self::new(&credentials.trust_root, Some(rule), Some(credentials), Protocol::Sync, server_name)
    }

    /// Without `peer_rule` the server must be a node.
    fn new(
        trust_root: &TrustRoot,
        peer_rule: Option<Rule>,
        credentials: Option<&Credentials>,
        protocol: Protocol,
        name: String,
    ) -> Result<Self> {
        let server_name = ServerName::try_from(name).map_err(|error| Error::InvalidCredentials(error.to_string()))?;
        let verifier: Arc<dyn ServerCertVerifier> = match peer_rule {
            Some(rule) => DeviceVerifier::new(trust_root, rule)?,
            None => {
                WebPkiServerVerifier::builder_with_provider(Arc::new(trust_root.nodes.build_store()), PROVIDER.clone())
                    .build()
                    .map_err(|error| Error::InvalidCredentials(error.to_string()))?
            }
        };
        let builder = ClientConfig::builder_with_details(PROVIDER.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(FixedNameVerifier { verifier, expected_name: server_name }));
        let mut config = match credentials.map(Credentials::to_rustls) {
            Some((chain, key)) => builder.with_client_auth_cert(chain, key)?,
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = protocol.list_alpn_names(protocol.get_versions());
        config.max_fragment_size = (protocol == Protocol::Sync).then_some(MAX_DEVICE_RECORD_BYTES);
        config.resumption = Resumption::disabled();
        Ok(Self {
            connector: Arc::new(config).into(),
            protocol,
            server_name: None,
            revoked_nodes: trust_root.revoked_nodes.clone(),
        })
    }

    /// Sends the host of `address` as SNI if it is a name, so that a load balancer can route by it.
    /// The certificate is verified as without it.
    pub fn with_server_name(mut self, address: &str) -> Self {
        self.server_name = crate::parse_host(address).ok().and_then(|host| ServerName::try_from(host.to_owned()).ok());
        self
    }

    /// Offers `versions` instead of those of this release.
    pub fn with_versions(mut self, versions: RangeInclusive<u16>) -> Self {
        let mut config = ClientConfig::clone(self.connector.config());
        config.alpn_protocols = self.protocol.list_alpn_names(versions);
        self.connector = Arc::new(config).into();
        self
    }

    pub fn with_priority(mut self, priority: Priority) -> Self {
        let mut config = ClientConfig::clone(self.connector.config());
        config.alpn_protocols.retain(|name| name != BACKGROUND_ALPN);
        config.alpn_protocols.extend((priority == Priority::Background).then(|| BACKGROUND_ALPN.to_vec()));
        self.connector = Arc::new(config).into();
        self
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(&self, stream: S) -> Result<Connected<S>> {
        // TLS sends no SNI for an IP address.
        let server_name = self.server_name.clone().unwrap_or_else(|| std::net::Ipv4Addr::UNSPECIFIED.into());
        let mut stream = self.connector.connect(server_name, Socket::new(stream)).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_ENCRYPTED_OUTPUT_BYTES));
        let state = stream.get_ref().1;
        let version = parse_negotiated_version(state, self.protocol)?;
        let identity = parse_remote_identity(state)?.expect("rustls requires a server certificate");
        if matches!(identity, Identity::Node(node) if self.revoked_nodes.contains(&node)) {
            return Err(Error::UntrustedCertificate(format!("{identity} was removed from the cluster")));
        }
        Ok(Connected { stream: TlsStream::new(stream), version, identity })
    }
}

/// The server side. Build it once; clones are cheap.
#[derive(Clone)]
pub struct Acceptor {
    /// The first entry also answers an unknown protocol with an alert.
    endpoints: Arc<[Endpoint]>,
    /// Present on a device: the only household that may connect.
    household: Option<HouseholdId>,
}

struct Endpoint {
    protocol: Protocol,
    config: Arc<ServerConfig>,
}

/// A client's first message. Reading it takes no cryptography.
pub struct ClientHello<S>(Box<StartHandshake<Socket<S>>>);

impl<S: AsyncRead + AsyncWrite + Unpin> ClientHello<S> {
    pub async fn read(stream: S) -> Result<Self> {
        let acceptor = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), Socket::new(stream));
        Ok(Self(Box::new(Box::pin(acceptor).await?)))
    }

    pub fn get_priority(&self) -> Priority {
        if self.offers_name(|name| name == BACKGROUND_ALPN) { Priority::Background } else { Priority::Foreground }
    }

    pub fn get_stream(&self) -> &S {
        self.0.io.get_ref()
    }

    /// Sends the first byte of the answer, which is always the same, so that the client can tell a
    /// busy server from a silent one. Call it at most once.
    pub async fn acknowledge(&mut self) -> Result<()> {
        // The answer to an unknown protocol is an alert, which starts with another byte.
        if self.offers_protocol(Protocol::Sync) {
            self.0.io.write_ahead(ContentType::Handshake.into()).await?;
        }
        Ok(())
    }

    /// Reports whether the client offers a version of `protocol` that this release speaks.
    fn offers_protocol(&self, protocol: Protocol) -> bool {
        self.offers_name(|name| {
            protocol.parse_version(name).is_some_and(|version| protocol.get_versions().contains(&version))
        })
    }

    fn offers_name(&self, predicate: impl Fn(&[u8]) -> bool) -> bool {
        self.0.client_hello().alpn().into_iter().flatten().any(predicate)
    }
}

pub struct Accepted<S> {
    pub stream: TlsStream<S>,
    pub protocol: Protocol,
    /// The negotiated version of `protocol`.
    pub version: u16,
    /// A device for `Sync`, a node for `Proxy` and `Raft`, and a device or `None` for `Enroll`.
    /// For `Enroll` it is only a claim: see [`DeviceIssuer::is_renewable`](crate::DeviceIssuer::is_renewable).
    pub identity: Option<Identity>,
}

impl<S> Accepted<S> {
    /// The DER certificate of the client, which has proved that it has the private key.
    pub fn get_certificate(&self) -> Option<&[u8]> {
        get_remote_certificate(self.stream.get_state())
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
        Ok(Self { endpoints: Protocol::ALL.into_iter().map(build_endpoint).collect::<Result<_>>()?, household: None })
    }

    /// Accepts `Sync` from the devices of the same household. `devices` is the household's device list.
    pub fn for_peer(credentials: &Credentials, devices: Vec<DeviceRecord>) -> Result<Self> {
        let household = parse_household(credentials)?;
        let mut endpoint = build_endpoint(credentials, Protocol::Sync, Some(Rule::Peer(household, devices)))?;
        Arc::make_mut(&mut endpoint.config).max_fragment_size = Some(MAX_DEVICE_RECORD_BYTES);
        Ok(Self { endpoints: Arc::new([endpoint]), household: Some(household) })
    }

    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(&self, stream: S) -> Result<Accepted<S>> {
        self.answer_hello(ClientHello::read(stream).await?).await
    }

    pub async fn answer_hello<S: AsyncRead + AsyncWrite + Unpin>(&self, hello: ClientHello<S>) -> Result<Accepted<S>> {
        // Boxed, so that the handshake state does not stay in the task of an idle connection.
        Box::pin(self.run_handshake(hello)).await
    }

    async fn run_handshake<S: AsyncRead + AsyncWrite + Unpin>(&self, hello: ClientHello<S>) -> Result<Accepted<S>> {
        let is_offered = |endpoint: &&Endpoint| hello.offers_protocol(endpoint.protocol);
        let endpoint = self.endpoints.iter().find(is_offered).unwrap_or(&self.endpoints[0]);
        let mut stream = hello.0.into_stream(endpoint.config.clone()).await?;
        stream.get_mut().1.set_buffer_limit(Some(MAX_ENCRYPTED_OUTPUT_BYTES));
        let state = stream.get_ref().1;
        let version = parse_negotiated_version(state, endpoint.protocol)?;
        let identity = parse_remote_identity(state)?;
        self.authorize_client(endpoint.protocol, identity.as_ref())?;
        Ok(Accepted { stream: TlsStream::new(stream), protocol: endpoint.protocol, version, identity })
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

/// A server configuration for HTTPS with a node's certificate. Clients authenticate by token.
pub fn build_https_config(credentials: &Credentials) -> Result<Arc<ServerConfig>> {
    let verifier = WebPkiClientVerifier::no_client_auth();
    build_server_config(credentials, verifier, vec![b"http/1.1".to_vec()])
}

/// A client configuration for HTTPS that trusts only `root_pem`, or nothing without it.
pub fn build_https_client_config(root_pem: Option<&str>) -> Result<ClientConfig> {
    use rustls::pki_types::{CertificateDer, pem::PemObject};
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(root_pem.unwrap_or_default().as_bytes()) {
        roots.add(certificate.map_err(|error| Error::InvalidCredentials(error.to_string()))?)?;
    }
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone()).with_protocol_versions(&[&TLS13])?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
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
    let alpn_names = protocol.list_alpn_names(protocol.get_versions());
    Ok(Endpoint { protocol, config: build_server_config(credentials, verifier, alpn_names)? })
}

fn build_server_config(
    credentials: &Credentials,
    verifier: Arc<dyn ClientCertVerifier>,
    alpn_names: Vec<Vec<u8>>,
) -> Result<Arc<ServerConfig>> {
    let (chain, key) = credentials.to_rustls();
    let mut config = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(FixedTime))
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    config.alpn_protocols = alpn_names;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

fn parse_negotiated_version(state: &CommonState, protocol: Protocol) -> Result<u16> {
    state.alpn_protocol().and_then(|name| protocol.parse_version(name)).ok_or(Error::ProtocolMismatch)
}

fn get_remote_certificate(state: &CommonState) -> Option<&[u8]> {
    Some(state.peer_certificates()?.first()?.as_ref())
}

fn parse_remote_identity(state: &CommonState) -> Result<Option<Identity>> {
    get_remote_certificate(state).map(|certificate| Ok(parse_certificate(certificate)?.identity)).transpose()
}

fn parse_household(credentials: &Credentials) -> Result<HouseholdId> {
    match credentials.parse_identity()? {
        Identity::Device(device) => Ok(device.household),
        node => Err(Error::InvalidCredentials(format!("expected a device certificate, found {node}"))),
    }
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
