//! Timeouts and limits of the protocol.

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The largest entry that can be proposed.
pub(crate) const MAX_ENTRY_BYTES: usize = 32 << 20;
/// The connections to an unreachable peer are replaced after every this many peer timeouts.
pub(crate) const RECONNECT_TIMEOUT_COUNT: u64 = 10;
/// A running node connects to a peer whose host has returned within this many.
pub(crate) const MAX_RECONNECT_TIMEOUT_COUNT: u64 = RECONNECT_TIMEOUT_COUNT + 2;

/// The defaults suit round trips of up to 100 ms between nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// The interval between ticks, and between heartbeats to each peer node.
    pub tick_interval_ms: u64,
    /// The silence after which a peer counts as unreachable and its shards elect another leader.
    pub peer_timeout_ms: u64,
    /// The silence after which a node is marked down and its replicas are rebuilt on other nodes.
    pub repair_delay_ms: u64,
    /// The time that a node must be reachable before leadership returns to it.
    pub leader_return_delay_ms: u64,
    /// The time between two shards' returns to one node. Each return restarts all of a shard's
    /// sessions. 0 returns all shards at once.
    pub leader_return_interval_ms: u64,
    /// The time between two measurements of the shards, after each of which a few may move to balance bytes and load.
    /// 0 turns that off.
    pub balance_interval_ms: u64,
    /// The uncommitted bulk bytes that may precede an interactive entry. One larger entry is admitted alone.
    pub max_bulk_bytes: usize,
    /// How long a node that applies thousands of entries a second collects proposals, so that they share WAL syncs
    /// and packets. It works best if it is equal on all nodes. 0 turns it off.
    pub max_batch_delay_us: u64,
    /// The proposal bytes of one shard that may be queued or uncommitted.
    pub max_queued_bytes: usize,
    /// The payload limit of one append message or snapshot chunk.
    pub max_message_bytes: usize,
    /// The applied bytes after which the state machine is asked for a checkpoint.
    pub checkpoint_bytes: u64,
    /// The log bytes that the node retains for lagging followers. Beyond that they get snapshots.
    pub retained_log_bytes: u64,
    /// The rate at which the node sends snapshots, over all shards.
    pub snapshot_bytes_per_second: u64,
    /// The snapshots that the node sends at once, and that it receives at once.
    pub max_snapshot_count: usize,
    /// A node whose WAL syncs persistently take longer, and 4 times as long as a peer's, gives up leadership. Two
    /// round trips to that peer are subtracted first.
    pub slow_sync_ms: u64,
    /// A node whose round trip to the nearest other zone is persistently longer, and 4 times a peer's, gives up leadership.
    pub slow_round_trip_ms: u64,
    /// The longest stop of all nodes after which cluster time follows the wall clocks without `cluster confirm-clock`.
    pub max_downtime_ms: u64,
    /// Empty disks form no cluster before [`Request::Bootstrap`](crate::node::Request::Bootstrap). It is no setting,
    /// because it holds for one start.
    #[serde(skip)]
    pub awaits_bootstrap: bool,
    /// How long an empty disk waits for the nodes of an existing cluster that the initial map lacks. 0 declares that
    /// there are none. It is no setting, because it holds for one start.
    #[serde(skip)]
    pub bootstrap_delay_ms: u64,
}

impl Options {
    /// The time within which a running node connects to a peer whose host has returned.
    pub fn get_max_reconnect_delay_ms(&self) -> u64 {
        MAX_RECONNECT_TIMEOUT_COUNT * self.peer_timeout_ms
    }

    pub fn validate(&self) -> Result<()> {
        let reason = if self.tick_interval_ms == 0 || self.peer_timeout_ms < 3 * self.tick_interval_ms {
            "tick_interval_ms must be positive, and peer_timeout_ms at least 3 times as long"
        } else if !(1..=MAX_ENTRY_BYTES / 4).contains(&self.max_message_bytes) {
            "max_message_bytes must be from 1 byte to 8 MiB"
        } else if self.max_batch_delay_us / 1_000 > self.tick_interval_ms {
            "max_batch_delay_us must not exceed tick_interval_ms"
        } else if self.max_snapshot_count == 0 || self.snapshot_bytes_per_second < 1_000 {
            "max_snapshot_count must be positive, and snapshot_bytes_per_second at least 1000"
        } else {
            return Ok(());
        };
        Err(Error::InvalidConfig(format!("{reason}; got {self:?}")))
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tick_interval_ms: 100,
            peer_timeout_ms: 350,
            repair_delay_ms: 300_000,
            leader_return_delay_ms: 1_000,
            leader_return_interval_ms: 1_000,
            balance_interval_ms: 300_000,
            max_bulk_bytes: 256 << 10,
            max_batch_delay_us: 3_500,
            max_queued_bytes: 256 << 20,
            max_message_bytes: 256 << 10,
            checkpoint_bytes: 256 << 20,
            retained_log_bytes: 1 << 30,
            snapshot_bytes_per_second: 512 << 20,
            max_snapshot_count: 4,
            slow_sync_ms: 15,
            slow_round_trip_ms: 50,
            max_downtime_ms: 3_600_000,
            awaits_bootstrap: false,
            bootstrap_delay_ms: 0,
        }
    }
}
