//! Decides which device certificates a node or a peer accepts.
//!
//! The issuer's key can be replaced while devices are offline, so a signature is not the only proof of identity:
//! the household's device list holds the hash of each device's public key, which a renewal never changes.

use std::{
    collections::HashSet,
    fmt,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use homestate_core::{HouseholdId, membership::DeviceRecord};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};

use crate::{
    Error, Identity, Result, TrustRoot,
    identity::{CertificateFields, parse_certificate},
    invite::compute_sha256,
    tls::PROVIDER,
};

/// 1980-01-01, which is within the validity of every certificate that the authority issues.
pub(crate) const FIXED_TIME_S: i64 = 315_532_800;
/// About twice the devices of a node that leads 20,000 households, in 9 MB.
const MAX_VERIFIED_HASH_COUNT: usize = 200_000;

/// Returns the Unix time in seconds by which certificates expire, or `None` if it is unknown.
pub type ExpiryClock = Arc<dyn Fn() -> Option<i64> + Send + Sync>;

pub(crate) enum Rule {
    /// At a node: signed by the issuer and not expired. Any other certificate is reported as expired, so that
    /// the device asks for a renewal.
    Session(ExpiryClock),
    /// At a node: any certificate, or none. The handshake proves only that the client has its private key.
    Renewal,
    /// At a device: signed by the issuer, or with the key and identity of a device of this list.
    Peer(HouseholdId, Vec<DeviceRecord>),
}

pub(crate) struct DeviceVerifier {
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
    rule: Rule,
    /// The SHA-256 of certificates that have the issuer's signature. Checking one is a quarter of a full handshake, and
    /// a device that restarts has no session ticket. Another issuer has another verifier.
    verified_hashes: Mutex<HashSet<[u8; 32]>>,
}

impl DeviceVerifier {
    pub fn new(trust_root: &TrustRoot, rule: Rule) -> Result<Arc<Self>> {
        let roots = Arc::new(trust_root.devices.build_store());
        let convert_error = |error: rustls::server::VerifierBuilderError| Error::InvalidCredentials(error.to_string());
        let client_builder = WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone());
        let server_builder = WebPkiServerVerifier::builder_with_provider(roots, PROVIDER.clone());
        Ok(Arc::new(Self {
            client_verifier: client_builder.build().map_err(convert_error)?,
            server_verifier: server_builder.build().map_err(convert_error)?,
            rule,
            verified_hashes: Mutex::default(),
        }))
    }

    /// Checks the issuer's signature, and ignores the expiry.
    pub fn verify_issuer(&self, certificate: &CertificateDer<'_>) -> Result<ClientCertVerified, rustls::Error> {
        let hash = compute_sha256(certificate);
        let lock_hashes = || self.verified_hashes.lock().unwrap_or_else(PoisonError::into_inner);
        if lock_hashes().contains(&hash) {
            return Ok(ClientCertVerified::assertion());
        }
        let verified = self.client_verifier.verify_client_cert(certificate, &[], get_fixed_time())?;
        let mut hashes = lock_hashes();
        if hashes.len() >= MAX_VERIFIED_HASH_COUNT {
            hashes.clear();
        }
        hashes.insert(hash);
        Ok(verified)
    }

    fn is_listed_peer(&self, certificate: &[u8]) -> bool {
        let Rule::Peer(household, devices) = &self.rule else { return false };
        parse_certificate(certificate).is_ok_and(|fields| {
            devices.iter().any(|record| !record.is_removed() && fields.matches_record(*household, record))
        })
    }
}

impl CertificateFields<'_> {
    pub(crate) fn matches_record(&self, household: HouseholdId, record: &DeviceRecord) -> bool {
        let Identity::Device(identity) = &self.identity else { return false };
        (identity.household, &identity.principal, self.compute_key_hash())
            == (household, &record.get_principal(), record.key_hash)
    }
}

pub(crate) fn get_fixed_time() -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(FIXED_TIME_S as u64))
}

pub(crate) fn is_current(certificate: &[u8], clock: &ExpiryClock) -> bool {
    parse_certificate(certificate).is_ok_and(|fields| clock().is_none_or(|now_s| now_s <= fields.expires_at_s))
}

/// The handshake's signature is verified alike on both sides, and under every rule.
macro_rules! delegate_handshake_signatures {
    ($($method:ident),*) => {
        $(fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.client_verifier.$method(message, certificate, signature)
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.client_verifier.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for DeviceVerifier {
    fn client_auth_mandatory(&self) -> bool {
        !matches!(self.rule, Rule::Renewal)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        match &self.rule {
            Rule::Session(clock) => {
                let verified = self.verify_issuer(certificate).ok().filter(|_| is_current(certificate, clock));
                verified.ok_or(CertificateError::Expired.into())
            }
            Rule::Renewal => Ok(ClientCertVerified::assertion()),
            Rule::Peer(..) if self.is_listed_peer(certificate) => Ok(ClientCertVerified::assertion()),
            Rule::Peer(..) => self.verify_issuer(certificate),
        }
    }

    delegate_handshake_signatures!(verify_tls12_signature, verify_tls13_signature);
}

impl ServerCertVerifier for DeviceVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.is_listed_peer(certificate) {
            return Ok(ServerCertVerified::assertion());
        }
        self.server_verifier.verify_server_cert(certificate, &[], server_name, &[], get_fixed_time())
    }

    delegate_handshake_signatures!(verify_tls12_signature, verify_tls13_signature);
}

impl fmt::Debug for DeviceVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DeviceVerifier")
    }
}
