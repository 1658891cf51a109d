//! The protocols that share a node's port. ALPN carries the name and the version.

use homestate_core::wire::PROTOCOL_VERSION;

const ENROLL_VERSION: u16 = 1;
const PROXY_VERSION: u16 = 1;
const RAFT_VERSION: u16 = 1;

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

    pub fn to_alpn(self) -> Vec<u8> {
        match self {
            Self::Sync => format!("homestate-sync/{PROTOCOL_VERSION}"),
            Self::Enroll => format!("homestate-enroll/{ENROLL_VERSION}"),
            Self::Proxy => format!("homestate-proxy/{PROXY_VERSION}.{PROTOCOL_VERSION}"),
            Self::Raft => format!("homestate-raft/{RAFT_VERSION}"),
        }
        .into_bytes()
    }
}
