//! What the driver needs to start, and its test controls.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::TcpListener,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use homestate_executor::Executor;
use homestate_net::Credentials;

use crate::{ClusterMap, NodeId, Options};

/// The wall clock that contributes to the median time. No timeout depends on it.
pub trait Clock: Send + Sync + 'static {
    /// Milliseconds since the Unix epoch.
    fn get_wall_time_ms(&self) -> u64;
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn get_wall_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
    }
}

/// What an injected packet loss costs: the least retransmission timeout of Linux.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);

/// Controls for fault tests. The default injects nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FaultInjection {
    /// Added to every message that this node sends.
    pub send_delay: Duration,
    /// Added for these recipients, as the distance to them.
    pub link_delays: BTreeMap<NodeId, Duration>,
    /// The share of the sent messages that wait for a retransmission. Later ones wait behind them.
    pub send_loss_share: f64,
    /// Every message that this node sends is dropped silently.
    pub drops_sent: bool,
    /// Every message that this node receives is dropped silently.
    pub drops_received: bool,
    /// Messages to and from these nodes are dropped silently.
    pub blocked_peers: BTreeSet<NodeId>,
    /// Messages to and from every node are dropped silently.
    pub is_isolated: bool,
    /// Added to every WAL sync.
    pub sync_delay: Duration,
}

impl FaultInjection {
    /// Returns `None` if the message is dropped.
    pub(super) fn draw_send_delay(&self) -> Option<Duration> {
        let is_lost = self.send_loss_share > 0.0 && rand::random::<f64>() < self.send_loss_share;
        (!self.drops_sent).then(|| self.send_delay + if is_lost { RETRANSMISSION_DELAY } else { Duration::ZERO })
    }
}

pub struct Config {
    pub node: NodeId,
    pub wal_directory: PathBuf,
    /// Bound to the node's `peer_address`. Only consensus uses it.
    pub listener: TcpListener,
    /// Where peers reach `listener`. They prefer it to the address in their map, so a node that has moved is
    /// reachable before a [`ClusterChange::MoveNode`](crate::ClusterChange) commits. `None`: the map's address.
    pub peer_address: Option<String>,
    pub credentials: Credentials,
    /// 0 for a node's first credentials, and higher with each reissue. Once a process has run with it, the peers refuse
    /// this node id with any lower one.
    pub generation: u64,
    /// The map that the cluster was created with. A node that is added later is not in it, and waits until a
    /// [`ClusterChange::AddNode`](crate::ClusterChange) makes its peers contact it.
    pub initial_map: ClusterMap,
    pub options: Options,
    pub clock: Arc<dyn Clock>,
    pub faults: FaultInjection,
    /// Runs the node and its peer connections. Under load the node sets its cycle.
    pub executor: Executor,
}
