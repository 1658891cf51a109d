//! Fault injection for tests. A node has none unless its configuration names `test_controls_file`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use homestate_consensus::{Clock, FaultInjection, SystemClock};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{NodeId, files};

/// A node reads these at start and saves them whenever the admin API replaces them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TestControls {
    /// Added to the wall clock that this node contributes to cluster time.
    pub clock_offset_ms: i64,
    /// Confirms a step of `clock_offset_ms`, as `cluster confirm-clock` does.
    pub confirms_clock: bool,
    /// Delays each Raft message that this node sends.
    pub peer_delay_us: u64,
    /// Added to `peer_delay_us` for these recipients.
    pub link_delays_us: BTreeMap<NodeId, u64>,
    /// The share of the sent Raft messages that wait 200 ms for a retransmission.
    pub peer_loss_share: f64,
    /// Drops every Raft message that this node sends. It opens and accepts no forwarded connection.
    pub drops_sent: bool,
    /// The same for the messages that it receives.
    pub drops_received: bool,
    /// Nothing is exchanged with these nodes. Devices and HTTP clients still reach this node.
    pub blocked_peers: Vec<NodeId>,
    /// Added to each sync of the Raft log.
    pub sync_delay_ms: u64,
    /// The share of responses to devices that are replaced by a reset of the connection.
    pub drop_reply_share: f64,
    /// Replaces the ten minutes between two removals of erased writes from the event feeds and the Raft logs.
    pub erasure_pass_interval_ms: Option<u64>,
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

/// The controls of a running node.
pub(crate) struct ActiveTestControls {
    path: PathBuf,
    current: RwLock<TestControls>,
}

impl ActiveTestControls {
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self { path: path.to_owned(), current: RwLock::new(TestControls::load(path)?) })
    }

    /// Returns whether the clock offset changed. Blocks on a disk sync.
    pub fn replace(&self, controls: TestControls) -> Result<bool> {
        controls.save(&self.path)?;
        let clock_offset_ms = controls.clock_offset_ms;
        Ok(std::mem::replace(&mut *self.current.write(), controls).clock_offset_ms != clock_offset_ms)
    }

    pub fn get_faults(&self) -> FaultInjection {
        let controls = self.current.read();
        FaultInjection {
            send_delay: Duration::from_micros(controls.peer_delay_us),
            link_delays: controls.link_delays_us.iter().map(|(node, us)| (*node, Duration::from_micros(*us))).collect(),
            send_loss_share: controls.peer_loss_share,
            drops_sent: controls.drops_sent,
            drops_received: controls.drops_received,
            blocked_peers: controls.blocked_peers.iter().copied().collect(),
            is_isolated: false,
            sync_delay: Duration::from_millis(controls.sync_delay_ms),
        }
    }

    pub fn is_peer_blocked(&self, peer: NodeId) -> bool {
        let controls = self.current.read();
        controls.drops_sent || controls.drops_received || controls.blocked_peers.contains(&peer)
    }

    pub fn get_erasure_pass_interval(&self) -> Option<Duration> {
        self.current.read().erasure_pass_interval_ms.map(Duration::from_millis)
    }

    pub fn draw_reply_drop(&self) -> bool {
        let share = self.current.read().drop_reply_share;
        share > 0.0 && rand::random::<f64>() < share
    }
}

impl Clock for ActiveTestControls {
    fn get_wall_time_ms(&self) -> u64 {
        SystemClock.get_wall_time_ms().saturating_add_signed(self.current.read().clock_offset_ms)
    }
}
