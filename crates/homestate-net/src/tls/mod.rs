//! Mutual TLS 1.3 over any byte stream. The caller applies timeouts.
//!
//! Every verification uses [`FixedTime`], because any one clock may be wrong by years. Only a node
//! checks the expiry of a device's certificate, by an [`ExpiryClock`](crate::ExpiryClock).

mod acceptor;
mod cipher;
mod connector;
mod handshake;
mod hello;
mod session;
mod stream;
mod ticket;

use std::sync::{Arc, LazyLock};

use homestate_core::HouseholdId;
use rustls::{
    ClientConfig, CommonState, ServerConfig,
    crypto::{CryptoProvider, ring},
    pki_types::UnixTime,
    server::{NoServerSessionStorage, danger::ClientCertVerifier},
    time_provider::TimeProvider,
    version::TLS13,
};

pub use self::{
    acceptor::{Accepted, Acceptor},
    connector::{Connected, Connector, StartedHandshake},
    hello::{ACKNOWLEDGEMENT_INTERVAL, ClientHello, MAX_QUEUE_TIME},
    stream::TlsStream,
};
use crate::{
    Credentials, Error, Identity, Protocol, Result, device_verifier::get_fixed_time, identity::parse_certificate,
};

/// A device's records take at most a second at 32 kbit/s, so its receiver reports progress that often.
const MAX_DEVICE_RECORD_BYTES: usize = 4 << 10;

/// Returns the most plaintext in a record. rustls's `max_fragment_size` includes the record's header.
fn get_record_limit(max_fragment_size: Option<usize>) -> usize {
    max_fragment_size.map_or(cipher::MAX_CONTENT_BYTES, |byte_count| byte_count - cipher::HEADER_BYTES)
}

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

/// A server configuration for HTTPS with a node's certificate. Clients authenticate by token. It also accepts
/// TLS 1.2, which is all that some reverse proxies offer.
pub fn build_https_config(credentials: &Credentials) -> Result<Arc<ServerConfig>> {
    #[expect(deprecated, reason = "as for PROVIDER")]
    let provider = CryptoProvider { cipher_suites: ring::default_provider().cipher_suites, ..(**PROVIDER).clone() };
    let (chain, key) = credentials.to_rustls();
    let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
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
    (config.alpn_protocols, config.enable_secret_extraction) = (alpn_names, true);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

fn check_negotiated_version(state: &CommonState, protocol: Protocol) -> Result<()> {
    let version = state.alpn_protocol().and_then(|name| protocol.parse_version(name)).ok_or(Error::ProtocolMismatch)?;
    protocol.check_version(version)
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
