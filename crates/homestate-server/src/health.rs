//! Whether this node can serve, for load balancers and for the log.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use homestate_consensus::{Consensus, METADATA_SHARD};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{Node, NodeError, NodeId, NodeResult, config::Config, trust::Trust};

const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that has no leader at two checks in a row is logged as stalled.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// HAProxy's default is three failed checks, 2 s apart.
const DEFAULT_SHUTDOWN_DELAY: Duration = Duration::from_secs(7);
/// A node that has not been checked for this long is not behind a load balancer that would notice a failure.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Health {
    id: NodeId,
    consensus: Consensus,
    trust: Arc<Trust>,
    shutdown_delay_ms: Option<u64>,
    pub is_stopping: Arc<AtomicBool>,
    last_check_time: Mutex<Option<Instant>>,
}

impl Health {
    pub fn new(config: &Config, consensus: Consensus, trust: Arc<Trust>, is_stopping: Arc<AtomicBool>) -> Self {
        let (id, shutdown_delay_ms) = (config.node.id, config.shutdown_delay_ms);
        Self { id, consensus, trust, shutdown_delay_ms, is_stopping, last_check_time: Mutex::default() }
    }

    /// Fails the health check from now on, and waits until a load balancer has stopped sending connections.
    pub async fn leave_load_balancer(&self) {
        self.is_stopping.store(true, Relaxed);
        let is_checked = self.last_check_time.lock().is_some_and(|time| time.elapsed() < MAX_CHECK_INTERVAL);
        let default_delay = if is_checked { DEFAULT_SHUTDOWN_DELAY } else { Duration::ZERO };
        sleep(self.shutdown_delay_ms.map_or(default_delay, Duration::from_millis)).await;
    }

    /// Answers `/healthz`.
    pub async fn answer_health_check(&self) -> NodeResult<()> {
        *self.last_check_time.lock() = Some(Instant::now());
        if self.is_stopping.load(Relaxed) {
            return Err(NodeError::from_unavailable("this node is stopping"));
        }
        self.check_health().await
    }

    /// Fails if this node is no member, its consensus has stopped, or it can reach no household.
    pub async fn check_health(&self) -> NodeResult<()> {
        self.check_membership()?;
        let mut replicas = self.consensus.get_node_report().await?.replicas;
        replicas.retain(|replica| replica.shard != METADATA_SHARD);
        // A node with no replica only relays.
        let knows_leader = replicas.iter().any(|replica| replica.leader.is_some())
            || replicas.is_empty() && (self.knows_any_leader() || self.find_any_leader().await);
        knows_leader.then_some(()).ok_or_else(|| NodeError::from_unavailable("this node knows no shard's leader"))
    }

    pub fn check_membership(&self) -> NodeResult<()> {
        let id = self.id;
        let describe =
            || NodeError::Unavailable(format!("node {id} was removed from the cluster, or has not joined it"));
        self.trust.is_member(id).then_some(()).ok_or_else(describe)
    }

    /// While it is false, this node's map may be out of date.
    pub fn knows_any_leader(&self) -> bool {
        (0..self.consensus.get_cluster_map().shard_count).any(|shard| self.consensus.get_leader(shard).is_some())
    }

    async fn find_any_leader(&self) -> bool {
        let shard = rand::random_range(0..self.consensus.get_cluster_map().shard_count);
        matches!(timeout(LEADER_LOOKUP_TIMEOUT, self.consensus.find_leader(shard)).await, Ok(Ok(_)))
    }
}

pub(crate) async fn log_stalled_shards(node: Arc<Node>) {
    let (mut previous, mut logged) = (BTreeSet::new(), Vec::new());
    while let Ok(report) = node.consensus.get_node_report().await {
        let leaderless = report.replicas.iter().filter(|replica| replica.leader.is_none());
        let leaderless: BTreeSet<_> = leaderless.map(|replica| replica.shard).collect();
        let stalled: Vec<_> = leaderless.intersection(&previous).copied().collect();
        if stalled != logged && stalled.is_empty() {
            tracing::info!("every shard on this node has a leader again");
        } else if stalled != logged {
            tracing::warn!(shards = ?stalled, "shards are stalled: their replicas on this node know no leader");
        }
        (previous, logged) = (leaderless, stalled);
        sleep(STALL_CHECK_INTERVAL).await;
    }
}
