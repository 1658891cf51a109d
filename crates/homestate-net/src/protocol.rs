//! The protocols that share a node's port, and their versions.
//!
//! ALPN carries `homestate-NAME/VERSION`. A release speaks one version of each protocol. A client also offers the earlier
//! versions, only to name the one that an older server selects.

use homestate_core::wire::PROTOCOL_VERSION;

use crate::{Error, Result};

const ENROLL_VERSION: u16 = 3;
const PROXY_VERSION: u16 = 3;
const RAFT_VERSION: u16 = 5;

/// The order in which a busy node serves handshakes. It is not authenticated, so no priority can starve the others' work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A device that was caught up has something new to send, so someone waits and the session is cheap.
    Urgent,
    Foreground,
    /// Nothing waits for the connection.
    Background,
}

impl Priority {
    pub(crate) const ALL: [Self; 3] = [Self::Urgent, Self::Foreground, Self::Background];

    /// Returns the ALPN name that a client offers after its protocol, and that is never selected.
    pub(crate) fn get_alpn_name(self) -> Option<&'static [u8]> {
        match self {
            Self::Urgent => Some(b"homestate-urgent"),
            Self::Foreground => None,
            Self::Background => Some(b"homestate-background"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// A device to a node, or to a device of its household.
    Sync,
    /// Enrollment (no client certificate) and renewal (a device certificate, even an expired one).
    Enroll,
    /// A node forwards device sessions and requests to a leader.
    Proxy,
    /// Consensus traffic between nodes.
    Raft,
}

impl Protocol {
    pub(crate) const ALL: [Self; 4] = [Self::Sync, Self::Enroll, Self::Proxy, Self::Raft];

    /// Returns the version that this release speaks.
    pub fn get_version(self) -> u16 {
        match self {
            Self::Sync => PROTOCOL_VERSION,
            Self::Enroll => ENROLL_VERSION,
            Self::Proxy => PROXY_VERSION,
            Self::Raft => RAFT_VERSION,
        }
    }

    fn get_alpn_prefix(self) -> &'static str {
        match self {
            Self::Sync => "homestate-sync/",
            Self::Enroll => "homestate-enroll/",
            Self::Proxy => "homestate-proxy/",
            Self::Raft => "homestate-raft/",
        }
    }

    pub(crate) fn build_alpn_name(self, version: u16) -> Vec<u8> {
        format!("{}{version}", self.get_alpn_prefix()).into_bytes()
    }

    /// Fails unless this release speaks `remote_version`.
    pub(crate) fn check_version(self, remote_version: u16) -> Result<()> {
        match self.get_version() {
            local_version if local_version == remote_version => Ok(()),
            local_version => Err(Error::VersionMismatch { protocol: self, local_version, remote_version }),
        }
    }

    /// Returns the version in `name`, if it is an ALPN name of this protocol.
    pub(crate) fn parse_version(self, name: &[u8]) -> Option<u16> {
        str::from_utf8(name).ok()?.strip_prefix(self.get_alpn_prefix())?.parse().ok()
    }
}
