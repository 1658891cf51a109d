//! The invite: `homestate1_` and the base64url of a postcard payload and its CRC-32.
//!
//! The ids of the revoked nodes, if any, follow the invite in the payload, where earlier releases ignore them.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use homestate_core::HouseholdId;
use ring::{
    digest::{SHA256, digest},
    rand::SystemRandom,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, TrustRoot};

const PREFIX: &str = "homestate1_";

/// Single use. The household's log stores only its hash.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteSecret(pub [u8; 16]);

impl InviteSecret {
    pub fn generate() -> Self {
        Self(ring::rand::generate(&SystemRandom::new()).expect("the system random generator failed").expose())
    }

    /// SHA-256.
    pub fn compute_hash(&self) -> [u8; 32] {
        compute_sha256(&self.0)
    }
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 is 32 bytes")
}

impl fmt::Debug for InviteSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<invite secret>")
    }
}

/// All that a device needs to join. `Display` and `FromStr` give the one-string form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// `host:port` of one or more nodes.
    pub addresses: Vec<String>,
    pub trust_root: TrustRoot,
    pub household: HouseholdId,
    pub secret: InviteSecret,
}

impl fmt::Display for Invite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        if !self.trust_root.revoked_nodes.is_empty() {
            bytes = postcard::to_extend(&self.trust_root.revoked_nodes, bytes).map_err(|_| fmt::Error)?;
        }
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invite {
    type Err = Error;

    /// Ignores white space, which mail clients and terminals insert into long lines.
    fn from_str(text: &str) -> Result<Self> {
        const CORRUPT: &str = "the text is truncated or altered; copy the whole invite";
        let text: String = text.split_whitespace().collect();
        let encoded = text.strip_prefix(PREFIX).ok_or(Error::InvalidInvite("it must start with \"homestate1_\""))?;
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(encoded).ok()?;
            let (payload, checksum) = bytes.split_last_chunk()?;
            (crc32fast::hash(payload).to_le_bytes() == *checksum).then_some(())?;
            let (mut invite, revoked_nodes) = postcard::take_from_bytes::<Self>(payload).ok()?;
            if !revoked_nodes.is_empty() {
                invite.trust_root.revoked_nodes = postcard::from_bytes(revoked_nodes).ok()?;
            }
            Some(invite)
        };
        let invite = decode().ok_or(Error::InvalidInvite(CORRUPT))?;
        if invite.addresses.is_empty() {
            return Err(Error::InvalidInvite("it has no node address"));
        }
        Ok(invite)
    }
}
