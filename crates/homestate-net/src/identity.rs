//! The identity in a certificate's common name: `node/<id>` or
//! `device/<household>/<device>/<role>/<member>`.

use std::{borrow::Cow, fmt};

use homestate_core::{HouseholdId, Principal};
use serde::{Deserialize, Serialize};
use x509_parser::{certificate::X509CertificateParser, nom::Parser};

use crate::{Error, Result, invite::compute_sha256};

pub const MAX_MEMBER_BYTES: usize = 64;

/// The DNS name in every node certificate and in no device certificate, so any address works.
pub(crate) const NODE_SERVER_NAME: &str = "node.homestate";

/// The DNS name in the certificates of one household's devices.
pub(crate) fn format_household_server_name(household: HouseholdId) -> String {
    format!("h{household}.device.homestate")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceIdentity {
    pub household: HouseholdId,
    pub principal: Principal,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    Node(u64),
    Device(DeviceIdentity),
}

impl Identity {
    fn parse_common_name(common_name: &str) -> Option<Self> {
        match *common_name.splitn(5, '/').collect::<Vec<_>>() {
            ["node", node_id] => node_id.parse().ok().map(Self::Node),
            ["device", household, device, role, member] => Some(Self::Device(DeviceIdentity {
                household: household.parse().ok()?,
                principal: Principal { device: device.parse().ok()?, member: member.into(), role: role.parse().ok()? },
            })),
            _ => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node_id) => write!(formatter, "node/{node_id}"),
            Self::Device(DeviceIdentity { household, principal: Principal { device, member, role } }) => {
                write!(formatter, "device/{household}/{device}/{role}/{member}")
            }
        }
    }
}

/// Checks that `member` can be written into a certificate.
pub fn validate_member(member: &str) -> Result<()> {
    if member.is_empty() || member.len() > MAX_MEMBER_BYTES || member.chars().any(char::is_control) {
        return Err(Error::InvalidMember(member.to_owned()));
    }
    Ok(())
}

pub(crate) struct CertificateFields<'a> {
    pub identity: Identity,
    pub expires_at_s: i64,
    /// The DER `SubjectPublicKeyInfo`.
    pub public_key: &'a [u8],
    /// The point in `public_key`.
    key_bits: Cow<'a, [u8]>,
}

impl CertificateFields<'_> {
    /// Equals [`compute_key_hash`](crate::enrollment::compute_key_hash) of a signing request with the same key.
    pub fn compute_key_hash(&self) -> [u8; 32] {
        compute_sha256(&self.key_bits)
    }
}

/// Parses a DER certificate without verifying it.
pub(crate) fn parse_certificate(certificate: &[u8]) -> Result<CertificateFields<'_>> {
    let (_, parsed) = X509CertificateParser::new()
        .with_deep_parse_extensions(false)
        .parse(certificate)
        .map_err(|error| Error::InvalidCredentials(error.to_string()))?;
    let common_name = parsed.subject().iter_common_name().next().and_then(|name| name.as_str().ok()).unwrap_or("");
    let identity = Identity::parse_common_name(common_name)
        .ok_or_else(|| Error::InvalidCredentials(format!("common name {common_name:?} is not an identity")))?;
    Ok(CertificateFields {
        identity,
        expires_at_s: parsed.validity().not_after.timestamp(),
        public_key: parsed.tbs_certificate.subject_pki.raw,
        key_bits: parsed.tbs_certificate.subject_pki.subject_public_key.data.clone(),
    })
}
