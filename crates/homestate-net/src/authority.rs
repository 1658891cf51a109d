//! The cluster's certificate authority, which has two unrelated keys.
//!
//! Any node enrolls and renews devices, so every node holds the [`DeviceIssuer`]. The key that signs
//! node certificates stays with the operator, so a node cannot issue one.

use homestate_core::DeviceId;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType, IsCa, Issuer,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SubjectPublicKeyInfo,
};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{
    Credentials, DeviceIdentity, DeviceKey, Error, Identity, Result, TrustRoot,
    credentials::Anchor,
    identity::{NODE_SERVER_NAME, format_household_server_name, parse_certificate},
    validate_member,
};

/// After this a node accepts a device certificate only for renewal.
pub const DEVICE_CERTIFICATE_LIFETIME_S: i64 = 90 * 86_400;

const NODE_ISSUER_NAME: &str = "homestate";
const DEVICE_ISSUER_NAME: &str = "homestate devices";

/// Only the operator holds it. Store it with mode 0600.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateAuthority {
    node_key: DeviceKey,
    certificate_pem: String,
    device_issuer: DeviceIssuer,
}

/// Signs device certificates only. Store it with mode 0600.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceIssuer {
    private_key: DeviceKey,
    trust_root: TrustRoot,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let (node_key, private_key) = (DeviceKey::generate()?, DeviceKey::generate()?);
        let node_root = build_authority_parameters(NODE_ISSUER_NAME).self_signed(&node_key.parse_key_pair()?)?;
        let device_root = build_authority_parameters(DEVICE_ISSUER_NAME).self_signed(&private_key.parse_key_pair()?)?;
        let trust_root = TrustRoot {
            nodes: Anchor::from_certificate(node_root.der())?,
            devices: Anchor::from_certificate(device_root.der())?,
        };
        Ok(Self { node_key, certificate_pem: node_root.pem(), device_issuer: DeviceIssuer { private_key, trust_root } })
    }

    pub fn trust_root(&self) -> &TrustRoot {
        self.device_issuer.trust_root()
    }

    pub fn device_issuer(&self) -> &DeviceIssuer {
        &self.device_issuer
    }

    /// The root certificate for HTTPS clients.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Generates a node's key and certificate. `host_names` (DNS names or IP addresses, may be
    /// empty) are needed only by HTTPS clients that verify the address they connect to.
    pub fn issue_node_credentials(&self, node_id: u64, host_names: &[String]) -> Result<Credentials> {
        let private_key = DeviceKey::generate()?;
        let names = [&[NODE_SERVER_NAME.to_owned()], host_names].concat();
        let parameters = build_parameters(&Identity::Node(node_id).to_string(), names)?;
        let certificate =
            sign_certificate(NODE_ISSUER_NAME, &self.node_key, &parameters, &private_key.parse_key_pair()?)?;
        Ok(Credentials { trust_root: self.trust_root().clone(), certificate, private_key })
    }

    /// Generates a device's key and certificate without enrollment, for tests and provisioning.
    pub fn issue_device_credentials(&self, identity: &DeviceIdentity, now_s: i64) -> Result<Credentials> {
        let private_key = DeviceKey::generate()?;
        let certificate =
            self.device_issuer.sign_device_certificate(&private_key.parse_key_pair()?, identity, now_s)?;
        Ok(Credentials { trust_root: self.trust_root().clone(), certificate, private_key })
    }
}

impl DeviceIssuer {
    pub fn trust_root(&self) -> &TrustRoot {
        &self.trust_root
    }

    /// Verifies a DER signing request and issues a DER certificate at Unix time `now_s`.
    pub fn issue_device_certificate(
        &self,
        signing_request: &[u8],
        identity: &DeviceIdentity,
        now_s: i64,
    ) -> Result<Vec<u8>> {
        self.sign_device_certificate(&parse_signing_request(signing_request)?, identity, now_s)
    }

    /// Reissues `certificate`, which a handshake has verified, with the same key and identity.
    /// The caller checks that the device was not removed.
    pub fn renew_device_certificate(&self, certificate: &[u8], now_s: i64) -> Result<Vec<u8>> {
        let fields = parse_certificate(certificate)?;
        let Identity::Device(identity) = fields.identity else {
            return Err(Error::InvalidCredentials("only a device certificate can be renewed".to_owned()));
        };
        self.sign_device_certificate(&SubjectPublicKeyInfo::from_der(fields.public_key)?, &identity, now_s)
    }

    fn sign_device_certificate(
        &self,
        public_key: &impl PublicKeyData,
        identity: &DeviceIdentity,
        now_s: i64,
    ) -> Result<Vec<u8>> {
        validate_member(&identity.principal.member)?;
        if identity.principal.device == DeviceId::CLOUD {
            return Err(Error::InvalidCredentials("device id 0 is reserved for the cloud".to_owned()));
        }
        let names = vec![format_household_server_name(identity.household)];
        let mut parameters = build_parameters(&Identity::Device(identity.clone()).to_string(), names)?;
        parameters.not_after = OffsetDateTime::from_unix_timestamp(now_s.saturating_add(DEVICE_CERTIFICATE_LIFETIME_S))
            .map_err(|error| Error::InvalidCredentials(format!("now_s {now_s}: {error}")))?;
        sign_certificate(DEVICE_ISSUER_NAME, &self.private_key, &parameters, public_key)
    }
}

/// Returns the certificate in DER.
fn sign_certificate(
    issuer_name: &str,
    issuer_key: &DeviceKey,
    parameters: &CertificateParams,
    public_key: &impl PublicKeyData,
) -> Result<Vec<u8>> {
    let issuer = Issuer::new(build_authority_parameters(issuer_name), issuer_key.parse_key_pair()?);
    Ok(parameters.signed_by(public_key, &issuer)?.der().to_vec())
}

/// Verifies the signature of a DER signing request and returns its P-256 public key.
pub(crate) fn parse_signing_request(signing_request: &[u8]) -> Result<impl PublicKeyData + use<>> {
    let public_key = CertificateSigningRequestParams::from_der(&signing_request.into())?.public_key;
    if public_key.algorithm() != &PKCS_ECDSA_P256_SHA256 {
        return Err(Error::InvalidCredentials("the signing request must use ECDSA P-256".to_owned()));
    }
    Ok(public_key)
}

/// The default validity starts in 1975, so no clock can be before it.
fn build_parameters(common_name: &str, subject_names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(subject_names)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

fn build_authority_parameters(name: &str) -> CertificateParams {
    let mut parameters = build_parameters(name, Vec::new()).expect("there are no subject names to parse");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Acceptor, Connector, Protocol};

    async fn can_connect(client: &Credentials, server: &Credentials, protocol: Protocol) -> bool {
        let (connector, acceptor) =
            (Connector::for_node(client, protocol).unwrap(), Acceptor::for_node(server).unwrap());
        let (client_stream, server_stream) = tokio::io::duplex(64 << 10);
        let (connected, accepted) = tokio::join!(connector.connect(client_stream), acceptor.accept(server_stream));
        connected.is_ok() && accepted.is_ok()
    }

    #[tokio::test]
    async fn the_key_that_nodes_hold_cannot_issue_a_node_certificate() {
        let authority = CertificateAuthority::generate().unwrap();
        let node = authority.issue_node_credentials(1, &[]).unwrap();
        let parameters = build_parameters("node/2", vec![NODE_SERVER_NAME.to_owned()]).unwrap();
        let (issuer_key, key_pair) = (&authority.device_issuer.private_key, node.private_key.parse_key_pair().unwrap());
        for issuer_name in [NODE_ISSUER_NAME, DEVICE_ISSUER_NAME] {
            let certificate = sign_certificate(issuer_name, issuer_key, &parameters, &key_pair).unwrap();
            let forged = Credentials { certificate, ..node.clone() };
            for protocol in [Protocol::Raft, Protocol::Proxy] {
                assert!(can_connect(&node, &node, protocol).await);
                assert!(!can_connect(&forged, &node, protocol).await && !can_connect(&node, &forged, protocol).await);
            }
        }
    }
}
