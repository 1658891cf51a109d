//! Fault injection for tests. A node has none unless its configuration names `test_controls_file`.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{NodeId, files};

/// A node reads these at start and saves them whenever the admin API replaces them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestControls {
    /// Added to the wall clock of budget periods and expiry. Certificates use the real clock.
    pub clock_offset_ms: i64,
    /// Delays each Raft message that this node sends.
    pub peer_delay_us: u64,
    /// Nothing is exchanged with these nodes. Devices and HTTP clients still reach this node.
    pub blocked_peers: Vec<NodeId>,
    /// Added to each sync of the Raft log.
    pub sync_delay_ms: u64,
    /// The share of responses to devices that are replaced by a reset of the connection.
    pub drop_reply_share: f64,
}

impl TestControls {
    /// Returns the defaults if `path` does not exist.
    pub fn load(path: &Path) -> Result<Self> {
        if !path.exists() {
            return Ok(Self::default());
        }
        serde_json::from_str(&files::read_text(path)?).with_context(|| format!("{} is invalid", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write_private_file(path, serde_json::to_vec(self)?)
    }
}
