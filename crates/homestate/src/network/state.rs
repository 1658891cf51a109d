//! What applications can observe of a device's connections.

use homestate_core::Position;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionPhase {
    /// Nothing needs the cloud, or the device waits before its next attempt.
    #[default]
    Offline,
    Connecting,
    /// The cloud has accepted the session, and history is being exchanged.
    Syncing,
    /// The exchange is complete, and changes flow in both directions as they happen.
    Synced,
    /// The device was removed from its household, and does not retry.
    Removed,
}

/// The state of the connection to the cloud.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncState {
    pub phase: ConnectionPhase,
    /// The end of the received log, a staged catch-up included.
    pub position: Position,
    /// The end of the cloud's log when the session began.
    pub target_position: Position,
    /// Why the last attempt or session failed. Cleared by a complete exchange.
    pub last_error: Option<String>,
}

impl SyncState {
    /// Reports whether the cloud has accepted the current session.
    pub fn is_connected(&self) -> bool {
        matches!(self.phase, ConnectionPhase::Syncing | ConnectionPhase::Synced)
    }
}

/// The traffic of one sync. Bytes are frames, without TLS overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    pub sent_writes: u64,
    pub received_writes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl SyncReport {
    pub(super) fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            sent_writes: operation(self.sent_writes, other.sent_writes),
            received_writes: operation(self.received_writes, other.received_writes),
            sent_bytes: operation(self.sent_bytes, other.sent_bytes),
            received_bytes: operation(self.received_bytes, other.received_bytes),
        }
    }
}
