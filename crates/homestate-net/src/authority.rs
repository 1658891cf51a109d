//! The cluster's certificate authority, which has two unrelated keys.
//!
//! Any node enrolls and renews devices, so every node holds the [`DeviceIssuer`]. The key that signs
//! node certificates stays with the operator, so a node cannot issue one.

use homestate_core::{DeviceId, HouseholdId, membership::DeviceRecord};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType, IsCa, Issuer,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SigningKey, SubjectPublicKeyInfo,
};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{
    Credentials, DeviceIdentity, DeviceKey, Error, Identity, Result, TrustRoot,
    credentials::Anchor,
    device_verifier::{DeviceVerifier, FIXED_TIME_S, Rule},
    identity::{NODE_SERVER_NAME, format_household_server_name, parse_certificate},
    validate_member,
};

/// After this a node accepts a device certificate only for renewal.
pub const DEVICE_CERTIFICATE_LIFETIME_S: i64 = 90 * 86_400;

const NODE_ISSUER_NAME: &str = "homestate";
const DEVICE_ISSUER_NAME: &str = "homestate devices";
/// No certificate starts with it, so the signature of a message is never valid for one.
const MESSAGE_PREFIX: &[u8] = b"homestate operator\0";
/// An uncompressed P-256 point, which ends a `SubjectPublicKeyInfo`.
const PUBLIC_KEY_BYTES: usize = 65;

/// Only the operator holds it. Store it with mode 0600.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateAuthority {
    node_key: DeviceKey,
    certificate_pem: String,
    device_issuer: DeviceIssuer,
    /// False if release 0.4.0 or earlier generated `device_issuer`. Those kept no record of a replacement.
    #[serde(default)]
    is_issuer_tracked: bool,
}

/// Signs device certificates only. Store it with mode 0600.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceIssuer {
    private_key: DeviceKey,
    trust_root: TrustRoot,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let node_key = DeviceKey::generate()?;
        let node_root = build_authority_parameters(NODE_ISSUER_NAME).self_signed(&node_key.parse_key_pair()?)?;
        let device_issuer = DeviceIssuer::generate(Anchor::from_certificate(node_root.der())?)?;
        Ok(Self { node_key, certificate_pem: node_root.pem(), device_issuer, is_issuer_tracked: true })
    }

    /// Returns this authority with a new key for device certificates. Node certificates stay valid.
    pub fn replace_device_issuer(self) -> Result<Self> {
        Ok(Self {
            device_issuer: DeviceIssuer::generate(self.trust_root().nodes.clone())?,
            is_issuer_tracked: true,
            ..self
        })
    }

    /// Reports whether a cluster that has replaced the device issuer lists it as replaced.
    pub fn is_issuer_tracked(&self) -> bool {
        self.is_issuer_tracked
    }

    /// Returns a secret that only the holder of this authority has, and that differs for each `label`. It never changes.
    pub fn derive_secret(&self, label: &[u8]) -> [u8; 32] {
        let (key, mut secret) = (Salt::new(HKDF_SHA256, label).extract(&self.node_key.0), [0; 32]);
        key.expand(&[], HKDF_SHA256).and_then(|output| output.fill(&mut secret)).expect("SHA-256 is 32 bytes");
        secret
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

    /// Returns a signature that no node can produce, for [`TrustRoot::verify_message`].
    pub fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        Ok(self.node_key.parse_key_pair()?.sign(&[MESSAGE_PREFIX, message].concat())?)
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

impl TrustRoot {
    /// Whether `signature` is a result of [`CertificateAuthority::sign_message`] for `message`.
    pub fn verify_message(&self, message: &[u8], signature: &[u8]) -> bool {
        self.nodes.public_key.last_chunk::<PUBLIC_KEY_BYTES>().is_some_and(|key| {
            let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key);
            key.verify(&[MESSAGE_PREFIX, message].concat(), signature).is_ok()
        })
    }
}

impl DeviceIssuer {
    fn generate(nodes: Anchor) -> Result<Self> {
        let private_key = DeviceKey::generate()?;
        let root = build_authority_parameters(DEVICE_ISSUER_NAME).self_signed(&private_key.parse_key_pair()?)?;
        let devices = Anchor::from_certificate(root.der())?;
        Ok(Self { private_key, trust_root: TrustRoot { nodes, devices, revoked_nodes: Default::default() } })
    }

    /// Fails unless this issuer belongs to the cluster of `trust_root`, and its key matches its public half.
    pub fn validate(&self, trust_root: &TrustRoot) -> Result<()> {
        let root = build_authority_parameters(DEVICE_ISSUER_NAME).self_signed(&self.private_key.parse_key_pair()?)?;
        if self.trust_root.nodes != trust_root.nodes || self.trust_root.devices != Anchor::from_certificate(root.der())?
        {
            return Err(Error::InvalidCredentials("the device issuer belongs to another cluster".to_owned()));
        }
        Ok(())
    }

    pub fn trust_root(&self) -> &TrustRoot {
        &self.trust_root
    }

    /// Returns the private key, from which the keys of session tickets are derived.
    pub(crate) fn get_secret(&self) -> &[u8] {
        &self.private_key.0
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

    /// Whether a client that has the key of `certificate` may renew it. Either this issuer has signed it, or
    /// `record`, from the device list of `household`, has its key and identity. That covers a certificate from
    /// a replaced issuer, and one whose dates came from a wrong clock.
    pub fn is_renewable(&self, certificate: &[u8], household: HouseholdId, record: Option<&DeviceRecord>) -> bool {
        let is_listed = |record| parse_certificate(certificate).is_ok_and(|own| own.matches_record(household, record));
        record.is_some_and(is_listed)
            || DeviceVerifier::new(&self.trust_root, Rule::Renewal)
                .is_ok_and(|verifier| verifier.verify_issuer(&certificate.into()).is_ok())
    }

    /// Reissues `certificate` with the same key and identity. The caller checks [`Self::is_renewable`], and that
    /// the device was not removed.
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
        // Signatures are verified at `FIXED_TIME_S`, so no clock may put the expiry before it.
        let expires_at_s = now_s.max(FIXED_TIME_S).saturating_add(DEVICE_CERTIFICATE_LIFETIME_S);
        parameters.not_after = OffsetDateTime::from_unix_timestamp(expires_at_s)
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

/// The default validity is from 1975 to 4096.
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
    async fn certificate_that_expired_in_1970_is_renewable_by_its_listed_key_only() {
        let authority = CertificateAuthority::generate().unwrap();
        let (issuer, private_key) = (authority.device_issuer(), DeviceKey::generate().unwrap());
        let record = DeviceRecord {
            device: DeviceId(7),
            name: "phone".to_owned(),
            member: "gisela".to_owned(),
            role: homestate_core::Role::Member,
            key_hash: crate::enrollment::compute_key_hash(&private_key.build_signing_request().unwrap()).unwrap(),
            enrolled_at_ms: 0,
            removed_at_ms: None,
        };
        let identity =
            DeviceIdentity { household: HouseholdId { shard: 0, suffix: 1 }, principal: record.get_principal() };
        let mut parameters = build_parameters(&Identity::Device(identity.clone()).to_string(), Vec::new()).unwrap();
        parameters.not_after = OffsetDateTime::from_unix_timestamp(DEVICE_CERTIFICATE_LIFETIME_S).unwrap();
        let key_pair = private_key.parse_key_pair().unwrap();
        let certificate = sign_certificate(DEVICE_ISSUER_NAME, &issuer.private_key, &parameters, &key_pair).unwrap();
        let is_renewable = |record| issuer.is_renewable(&certificate, identity.household, record);
        let other_key = DeviceRecord { key_hash: [0; 32], ..record.clone() };
        let other_role = DeviceRecord { role: homestate_core::Role::Owner, ..record.clone() };
        assert_eq!(
            [Some(&record), Some(&other_key), Some(&other_role), None].map(is_renewable),
            [true, false, false, false]
        );

        let renewed_in_1970 = issuer.renew_device_certificate(&certificate, 0).unwrap();
        assert!(issuer.is_renewable(&renewed_in_1970, identity.household, None));
        let device = Credentials { trust_root: issuer.trust_root.clone(), certificate, private_key };
        assert!(can_connect(&device, &authority.issue_node_credentials(1, &[]).unwrap(), Protocol::Enroll).await);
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
