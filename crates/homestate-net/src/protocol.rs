//! The protocols that share a node's port, and their versions.
//!
//! ALPN carries `homestate-NAME/VERSION`. A client offers every version that it speaks, and the
//! server selects the highest common one, so two releases work together while their ranges overlap.

use std::ops::RangeInclusive;

use homestate_core::wire::PROTOCOL_VERSIONS;

const ENROLL_VERSIONS: RangeInclusive<u16> = 2..=2;
const PROXY_VERSIONS: RangeInclusive<u16> = 2..=2;
const RAFT_VERSIONS: RangeInclusive<u16> = 2..=3;

/// Offered after the protocol by a client of [`Priority::Background`], and never selected.
pub(crate) const BACKGROUND_ALPN: &[u8] = b"homestate-background";

/// The order in which a busy node serves handshakes. It is not authenticated: a client can only
/// lower its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Foreground,
    /// Nothing waits for the connection.
    Background,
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

    /// Returns the versions that this release speaks.
    pub fn get_versions(self) -> RangeInclusive<u16> {
        match self {
            Self::Sync => PROTOCOL_VERSIONS,
            Self::Enroll => ENROLL_VERSIONS,
            Self::Proxy => PROXY_VERSIONS,
            Self::Raft => RAFT_VERSIONS,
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

    /// Returns the ALPN names of `versions`, the highest first.
    pub(crate) fn list_alpn_names(self, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
        versions.rev().map(|version| format!("{}{version}", self.get_alpn_prefix()).into_bytes()).collect()
    }

    /// Returns the version in `name`, if it is an ALPN name of this protocol.
    pub(crate) fn parse_version(self, name: &[u8]) -> Option<u16> {
        str::from_utf8(name).ok()?.strip_prefix(self.get_alpn_prefix())?.parse().ok()
    }
}
