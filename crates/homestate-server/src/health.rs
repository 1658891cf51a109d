//! Whether this node can serve, for load balancers, orchestrators and the log.
//!
//! | Path | A failure means |
//! |---|---|
//! | `/livez` | Restart the process. It depends on no other node, because a restart prolongs a stall |
//! | `/healthz` | Send clients to another node |
//! | `/readyz` | As `/healthz`, or the node has not caught up since its start, so restart no other |

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Json, Router, extract::State, routing::get};
use homestate_consensus::{Consensus, METADATA_SHARD, NodeState, ReplicaRole, ReplicaStatus, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::{Node, NodeError, NodeId, NodeResult, config::Config, trust::Trust};

const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that has no leader at two checks in a row is logged as stalled.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// HAProxy's default is three failed checks, 2 s apart.
const DEFAULT_SHUTDOWN_DELAY: Duration = Duration::from_secs(7);
/// A node that has not been checked for this long is not behind a load balancer that would notice a failure.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// After this uptime, a shard without a leader no longer delays readiness. It could otherwise keep every node unready.
const STALLED_SHARD_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn build_router() -> Router<Arc<Node>> {
    let build_reply = |node: &Node| Json(serde_json::json!({ "node": node.get_id(), "status": "ok" }));
    let check_liveness = async move |State(node): State<Arc<Node>>| {
        node.consensus.get_node_report().await?;
        NodeResult::Ok(build_reply(&node))
    };
    let check_health =
        async move |State(node): State<Arc<Node>>| node.health.answer_health_check().await.map(|()| build_reply(&node));
    let check_readiness = async move |State(node): State<Arc<Node>>| {
        node.health.answer_health_check().await?;
        node.health.has_caught_up.get_or_try_init(|| node.health.check_caught_up()).await.map(|()| build_reply(&node))
    };
    Router::new()
        .route("/livez", get(check_liveness))
        .route("/healthz", get(check_health))
        .route("/readyz", get(check_readiness))
}

pub(crate) struct Health {
    id: NodeId,
    consensus: Consensus,
    trust: Arc<Trust>,
    shutdown_delay_ms: Option<u64>,
    pub is_stopping: Arc<AtomicBool>,
    last_check_time: Mutex<Option<Instant>>,
    start_time: Instant,
    /// It stays set, because replicas that move to every node at once must not make them all unready.
    has_caught_up: OnceCell<()>,
}

impl Health {
    pub fn new(config: &Config, consensus: Consensus, trust: Arc<Trust>, is_stopping: Arc<AtomicBool>) -> Self {
        let (id, shutdown_delay_ms) = (config.node.id, config.shutdown_delay_ms);
        let (last_check_time, start_time, has_caught_up) = (Mutex::default(), Instant::now(), OnceCell::new());
        Self { id, consensus, trust, shutdown_delay_ms, is_stopping, last_check_time, start_time, has_caught_up }
    }

    /// Fails the health check from now on, and waits until a load balancer has stopped sending connections.
    pub async fn leave_load_balancer(&self) {
        self.is_stopping.store(true, Relaxed);
        let is_checked = self.last_check_time.lock().is_some_and(|time| time.elapsed() < MAX_CHECK_INTERVAL);
        let default_delay = if is_checked { DEFAULT_SHUTDOWN_DELAY } else { Duration::ZERO };
        sleep(self.shutdown_delay_ms.map_or(default_delay, Duration::from_millis)).await;
    }

    async fn answer_health_check(&self) -> NodeResult<()> {
        *self.last_check_time.lock() = Some(Instant::now());
        if self.is_stopping.load(Relaxed) {
            return Err(NodeError::from_unavailable("this node is stopping"));
        }
        self.check_health().await
    }

    /// Fails unless this node votes in each shard that is placed on it, by its own view and by the leader's.
    async fn check_caught_up(&self) -> NodeResult<()> {
        let (status, report) = (self.consensus.get_cluster_status().await?, self.consensus.get_node_report().await?);
        let map = self.consensus.get_cluster_map();
        // The placement of a node that was marked down lacks the shards that return to it.
        if status.nodes.iter().any(|node| node.map_version > map.version)
            || map.nodes.get(&self.id).is_none_or(|record| record.state == NodeState::Down)
        {
            return Err(NodeError::from_unavailable("this node is rejoining the cluster"));
        }
        let is_voting = |replica: &&ReplicaStatus| {
            matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower) && !replica.is_witness
        };
        let voting_shards: BTreeSet<_> =
            report.replicas.iter().filter(is_voting).map(|replica| replica.shard).collect();
        let is_behind = |shard: &ShardId| {
            if status.stalled_shards.contains(shard) {
                return self.start_time.elapsed() < STALLED_SHARD_TIMEOUT;
            }
            let leader_view = status.shards.get(*shard as usize).and_then(Option::as_ref);
            !voting_shards.contains(shard) || leader_view.is_some_and(|view| !view.nodes.contains(&self.id))
        };
        let (layout, shards) = (map.get_layout(), (0..map.shard_count).chain([METADATA_SHARD]));
        match shards.filter(|shard| layout.get_targets(*shard).contains(&self.id)).filter(is_behind).count() {
            0 => Ok(()),
            shard_count => Err(NodeError::Unavailable(format!("this node is catching up in {shard_count} shards"))),
        }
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
