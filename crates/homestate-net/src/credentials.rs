//! Keys and certificates as nodes and devices store them. Byte fields are base64 in JSON and TOML.

use std::{collections::BTreeSet, fmt};

use rcgen::{CertificateParams, DistinguishedName, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor};
use serde::{Deserialize, Serialize};

use crate::{DEVICE_CERTIFICATE_LIFETIME_S, Error, Identity, Result, identity::parse_certificate};

pub(crate) mod base64_bytes {
    use base64::{Engine, engine::general_purpose::STANDARD};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            STANDARD.encode(bytes).serialize(serializer)
        } else {
            bytes.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        if deserializer.is_human_readable() {
            STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)
        } else {
            Vec::deserialize(deserializer)
        }
    }
}

/// The issuers of a cluster's certificates: the pin in an invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustRoot {
    pub(crate) nodes: Anchor,
    pub(crate) devices: Anchor,
    /// The nodes whose certificates are no longer accepted. It is stored and sent apart from the issuers.
    #[serde(skip)]
    pub revoked_nodes: BTreeSet<u64>,
}

impl TrustRoot {
    /// Returns the public key that verifies node certificates. No rotation changes it.
    pub fn get_node_issuer_key(&self) -> &[u8] {
        &self.nodes.public_key
    }
}

/// The name and public key of one issuer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    #[serde(with = "base64_bytes")]
    subject: Vec<u8>,
    #[serde(with = "base64_bytes")]
    pub(crate) public_key: Vec<u8>,
}

impl Anchor {
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self> {
        let anchor = webpki::anchor_from_trusted_cert(certificate)
            .map_err(|error| Error::InvalidCredentials(error.to_string()))?;
        Ok(Self { subject: anchor.subject.to_vec(), public_key: anchor.subject_public_key_info.to_vec() })
    }

    pub(crate) fn build_store(&self) -> rustls::RootCertStore {
        let anchor = TrustAnchor {
            subject: self.subject.clone().into(),
            subject_public_key_info: self.public_key.clone().into(),
            name_constraints: None,
        };
        rustls::RootCertStore { roots: vec![anchor] }
    }
}

/// A P-256 private key in PKCS #8. It is generated on the device and never leaves it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceKey(#[serde(with = "base64_bytes")] pub(crate) Vec<u8>);

impl DeviceKey {
    pub fn generate() -> Result<Self> {
        Ok(Self(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?.serialize_der()))
    }

    /// Builds a DER certificate signing request. The issuer uses only its public key.
    pub fn build_signing_request(&self) -> Result<Vec<u8>> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = DistinguishedName::new();
        Ok(parameters.serialize_request(&self.parse_key_pair()?)?.der().to_vec())
    }

    pub(crate) fn parse_key_pair(&self) -> Result<KeyPair> {
        Ok(KeyPair::from_pkcs8_der_and_sign_algo(&self.0.as_slice().into(), &PKCS_ECDSA_P256_SHA256)?)
    }
}

impl fmt::Debug for DeviceKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<private key>")
    }
}

/// Everything that one node or device needs for mutual TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub trust_root: TrustRoot,
    /// DER. Renewal replaces it and keeps the key.
    #[serde(with = "base64_bytes")]
    pub certificate: Vec<u8>,
    pub private_key: DeviceKey,
}

impl Credentials {
    pub fn parse_identity(&self) -> Result<Identity> {
        Ok(parse_certificate(&self.certificate)?.identity)
    }

    /// Whether half of the certificate's lifetime has passed at Unix time `now_s`. A wrong clock is
    /// harmless: a device also renews when a node answers [`Error::CertificateExpired`].
    pub fn is_renewal_due(&self, now_s: i64) -> bool {
        parse_certificate(&self.certificate)
            .is_ok_and(|fields| now_s > fields.expires_at_s - DEVICE_CERTIFICATE_LIFETIME_S / 2)
    }

    /// Whether an HTTPS client that connects to `host`, a DNS name or an IP address, accepts the certificate.
    pub fn is_valid_for_host(&self, host: &str) -> bool {
        let certificate = CertificateDer::from(self.certificate.as_slice());
        let (Ok(parsed), Ok(name)) = (webpki::EndEntityCert::try_from(&certificate), host.try_into()) else {
            return false;
        };
        parsed.verify_is_valid_for_subject_name(&name).is_ok()
    }

    pub(crate) fn to_rustls(&self) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
        (vec![self.certificate.clone().into()], PrivateKeyDer::Pkcs8(self.private_key.0.clone().into()))
    }
}
