//! The client side of a handshake.

use std::{collections::BTreeSet, sync::Arc};

use homestate_core::membership::DeviceRecord;
use rustls::{
    ClientConfig,
    client::{Resumption, UnbufferedClientConnection, WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::ServerName,
    version::TLS13,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::{
    FixedTime, MAX_DEVICE_RECORD_BYTES, PROVIDER, TlsStream, check_negotiated_version, get_record_limit,
    handshake::{Connection, Handshake},
    parse_household, parse_remote_identity,
};
use crate::{
    Credentials, Error, Identity, Priority, Protocol, Result, TrustRoot,
    device_verifier::{DeviceVerifier, Rule},
    identity::{NODE_SERVER_NAME, format_household_server_name},
    verifier::FixedNameVerifier,
};

/// rustls divides this by eight to get the number of server names for which it keeps tickets.
const MAX_TICKET_COUNT: usize = 64;

/// The client side of one protocol. Build it once; clones are cheap.
#[derive(Clone)]
pub struct Connector {
    config: Arc<ClientConfig>,
    protocol: Protocol,
    /// Sent as SNI. The name in a peer's certificate is not, because it would reveal the household id.
    server_name: Option<ServerName<'static>>,
    revoked_nodes: BTreeSet<u64>,
}

pub struct Connected<S> {
    pub stream: TlsStream<S>,
    pub identity: Identity,
}

/// See [`Connector::start_handshake`].
pub struct StartedHandshake {
    handshake: Box<Handshake>,
    client_hello: Vec<u8>,
}

impl StartedHandshake {
    pub fn get_client_hello(&self) -> &[u8] {
        &self.client_hello
    }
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
        config.alpn_protocols =
            (1..=protocol.get_version()).rev().map(|version| protocol.build_alpn_name(version)).collect();
        config.max_fragment_size = (protocol == Protocol::Sync).then_some(MAX_DEVICE_RECORD_BYTES);
        (config.resumption, config.enable_secret_extraction) = (Resumption::disabled(), true);
        Ok(Self {
            config: Arc::new(config),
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

    /// Keeps a node's session ticket in memory for the next connection of this connector or a clone. A ticket
    /// is used once. It is valid at any node, but only with the same SNI.
    pub fn with_resumption(mut self) -> Self {
        Arc::make_mut(&mut self.config).resumption = Resumption::in_memory_sessions(MAX_TICKET_COUNT);
        self
    }

    /// Offers only `version`, as another release does.
    pub fn with_version(mut self, version: u16) -> Self {
        Arc::make_mut(&mut self.config).alpn_protocols = vec![self.protocol.build_alpn_name(version)];
        self
    }

    pub fn with_priority(mut self, priority: Priority) -> Self {
        let config = Arc::make_mut(&mut self.config);
        config.alpn_protocols.retain(|name| Priority::ALL.iter().all(|other| other.get_alpn_name() != Some(name)));
        config.alpn_protocols.extend(priority.get_alpn_name().map(<[u8]>::to_vec));
        self
    }

    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(&self, stream: S) -> Result<Connected<S>> {
        self.run_handshake(self.create_handshake()?, stream, 0).await
    }

    /// Builds the `ClientHello` ahead of the connection, which uses up the session ticket.
    pub fn start_handshake(&self) -> Result<StartedHandshake> {
        let mut handshake = self.create_handshake()?;
        Ok(StartedHandshake { client_hello: handshake.build_client_hello()?, handshake })
    }

    /// As [`Self::connect`], on a `stream` to which the `ClientHello` of `started` was written.
    pub async fn finish_handshake<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        started: StartedHandshake,
        stream: S,
    ) -> Result<Connected<S>> {
        self.run_handshake(started.handshake, stream, started.client_hello.len()).await
    }

    fn create_handshake(&self) -> Result<Box<Handshake>> {
        // TLS sends no SNI for an IP address.
        let server_name = self.server_name.clone().unwrap_or_else(|| std::net::Ipv4Addr::UNSPECIFIED.into());
        let connection = Connection::Client(UnbufferedClientConnection::new(self.config.clone(), server_name)?);
        Ok(Handshake::new(connection, Vec::new()))
    }

    async fn run_handshake<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut handshake: Box<Handshake>,
        mut stream: S,
        sent_bytes: usize,
    ) -> Result<Connected<S>> {
        handshake.run(&mut stream, sent_bytes).await?;
        let state = &handshake.connection;
        check_negotiated_version(state, self.protocol)?;
        let identity = parse_remote_identity(state)?.expect("rustls requires a server certificate");
        if matches!(identity, Identity::Node(node) if self.revoked_nodes.contains(&node)) {
            return Err(Error::UntrustedCertificate(format!("{identity} was removed from the cluster")));
        }
        let mut stream = handshake.finish(stream, get_record_limit(self.config.max_fragment_size))?;
        stream.flush().await?;
        Ok(Connected { stream, identity })
    }
}
