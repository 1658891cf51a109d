//! The cluster's certificate authority.

use homestate_core::DeviceId;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType, IsCa,
    Issuer, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SubjectPublicKeyInfo,
};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{
    Credentials, DeviceIdentity, DeviceKey, Error, Identity, Result, TrustRoot,
    identity::{NODE_SERVER_NAME, format_household_server_name, parse_certificate},
    validate_member,
};

/// After this a node accepts a device certificate only for renewal.
pub const DEVICE_CERTIFICATE_LIFETIME_S: i64 = 90 * 86_400;

/// Every node holds it, because any node may enroll a device. Store it with mode 0600.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateAuthority {
    private_key: DeviceKey,
    trust_root: TrustRoot,
    certificate_pem: String,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let private_key = DeviceKey::generate()?;
        let certificate = build_authority_parameters().self_signed(&private_key.parse_key_pair()?)?;
        let trust_root = TrustRoot::from_certificate(certificate.der())?;
        Ok(Self { private_key, trust_root, certificate_pem: certificate.pem() })
    }

    pub fn trust_root(&self) -> &TrustRoot {
        &self.trust_root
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
        let certificate = self.sign_certificate(&parameters, &private_key.parse_key_pair()?)?.der().to_vec();
        Ok(Credentials { trust_root: self.trust_root.clone(), certificate, private_key })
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

    /// Generates a device's key and certificate without enrollment, for tests and provisioning.
    pub fn issue_device_credentials(&self, identity: &DeviceIdentity, now_s: i64) -> Result<Credentials> {
        let private_key = DeviceKey::generate()?;
        let certificate = self.sign_device_certificate(&private_key.parse_key_pair()?, identity, now_s)?;
        Ok(Credentials { trust_root: self.trust_root.clone(), certificate, private_key })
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
        Ok(self.sign_certificate(&parameters, public_key)?.der().to_vec())
    }

    fn sign_certificate(&self, parameters: &CertificateParams, public_key: &impl PublicKeyData) -> Result<Certificate> {
        let issuer = Issuer::new(build_authority_parameters(), self.private_key.parse_key_pair()?);
        Ok(parameters.signed_by(public_key, &issuer)?)
    }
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

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = build_parameters("homestate", Vec::new()).expect("there are no subject names to parse");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
