//! What the connections report to the application.

use homestate_core::Position;
use serde::{Deserialize, Serialize};

/// How far the connection to the cloud has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionPhase {
    /// Nothing needs a connection.
    #[default]
    Offline,
    /// Connecting, or waiting to retry.
    Connecting,
    /// The cloud accepted the session, and the backlogs are in transfer.
    Syncing,
    /// Each side has what the other held when the session started. New writes flow as they happen.
    Synced,
    /// The device was removed from its household.
    Removed,
}

/// The state of the connection to the cloud.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncState {
    /// The progress of the current connection.
    pub phase: ConnectionPhase,
    /// The node of the current session.
    pub address: Option<String>,
    /// How much of the log has arrived, whether visible or staged.
    pub position: Position,
    /// The end of the cloud's log when the session started.
    pub target_position: Position,
    /// Why the last attempt or session failed, in this process or an earlier one. Cleared on catching up.
    pub last_error: Option<String>,
    /// The same for the peers that this device connects to.
    pub last_peer_error: Option<String>,
    /// The session waits until the cloud has archived the activation of this store, or a removal.
    pub is_awaiting_archive: bool,
    /// The open sessions with other devices.
    pub peer_count: usize,
}

impl SyncState {
    /// Returns why the connection to the cloud failed, or else the one to a peer.
    pub fn get_last_error(&self) -> Option<&str> {
        self.last_error.as_deref().or(self.last_peer_error.as_deref())
    }

    /// Reports whether the cloud has accepted the current session.
    pub fn is_connected(&self) -> bool {
        matches!(self.phase, ConnectionPhase::Syncing | ConnectionPhase::Synced)
    }
}

/// The user writes and the frame bytes, without TLS overhead, that one sync exchanged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    /// The number of uploaded writes.
    pub sent_writes: u64,
    /// The number of downloaded writes.
    pub received_writes: u64,
    /// The size of the upload.
    pub sent_bytes: u64,
    /// The size of the download.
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
