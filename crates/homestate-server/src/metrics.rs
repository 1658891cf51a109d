//! Prometheus metrics. `deploy/` has a dashboard and alerts.

use std::sync::{Arc, OnceLock};

use axum::{extract::State, http::header, response::IntoResponse};
use homestate_consensus::{METADATA_SHARD, ReplicaRole, ReplicaStatus, ShardId};
use homestate_core::{contract, request::Response};
use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{Node, NodeError, NodeResult};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The program that owns the log sets it.
pub static COUNT_DROPPED_LOG_LINES: OnceLock<fn() -> usize> = OnceLock::new();

pub(crate) struct Metrics {
    pub proxied_connections: Gauge,
    pub sessions: Counter,
    pub proxied_sessions: Counter,
    pub restarted_sessions: Counter,
    pub dead_sessions: Counter,
    pub handshakes: Counter,
    pub resumed_handshakes: Counter,
    pub handshake_failures: Counter,
    pub overload_refusals: Counter,
    pub rate_limited_requests: Counter,
    pub household_failures: Counter,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
    pub gate_commits: Counter,
    pub gate_refusals: Counter,
    pub gate_holds: Counter,
    pub round_seconds: Histogram,
    /// The registry of the fields above.
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("homestate");
        let mut register_counter = |name: &str, help: &str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        let mut metrics = Self {
            proxied_connections: Gauge::default(),
            sessions: register_counter("sessions", "Device sessions started at this node as the leader"),
            proxied_sessions: register_counter("proxied_sessions", "Device sessions relayed to another node"),
            restarted_sessions: register_counter("restarted_sessions", "Sessions that outlived a leader"),
            dead_sessions: register_counter("dead_sessions", "Sessions closed because their device did not answer"),
            handshakes: register_counter("handshakes", "TLS handshakes completed on the device port"),
            resumed_handshakes: register_counter("resumed_handshakes", "Handshakes that used a session ticket"),
            handshake_failures: register_counter(
                "handshake_failures",
                "TLS handshakes that failed, timed out or were shed",
            ),
            overload_refusals: register_counter("overload_refusals", "Sessions refused with a retry delay"),
            rate_limited_requests: register_counter("rate_limited_requests", "Requests above their household's rate"),
            household_failures: register_counter(
                "household_failures",
                "Households stopped by a storage error or a failed assertion",
            ),
            received_bytes: register_counter("session_received_bytes", "Frame bytes from devices"),
            sent_bytes: register_counter("session_sent_bytes", "Frame bytes to devices"),
            gate_commits: register_counter("gate_commits", "Replies that an action is committed"),
            gate_refusals: register_counter("gate_refusals", "Replies that an action is refused"),
            gate_holds: register_counter("gate_holds", "Replies that an action is held"),
            round_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 15)),
            registry,
        };
        let registry = &mut metrics.registry;
        registry.register("proxied_connections", "Sessions being relayed", metrics.proxied_connections.clone());
        registry.register("round_seconds", "From a household's proposal to its commit", metrics.round_seconds.clone());
        metrics
    }

    pub fn count_response(&self, response: &Response) {
        use contract::{ActionState, GateReply};
        let state = match response {
            Response::Contract(contract::Response::Status(status)) => status.state,
            Response::Contract(contract::Response::Gate { reply, .. }) => match reply {
                GateReply::Held { .. } | GateReply::Full { .. } => ActionState::Held,
                GateReply::Decided { record, .. } if record.get_commit().is_some() => ActionState::Committed,
                GateReply::Decided { .. } => ActionState::Refused,
            },
            _ => return,
        };
        match state {
            ActionState::Committed => self.gate_commits.inc(),
            ActionState::Refused => self.gate_refusals.inc(),
            ActionState::Held => self.gate_holds.inc(),
        };
    }

    pub fn get_gate_decision_count(&self) -> u64 {
        self.gate_commits.get() + self.gate_refusals.get()
    }
}

/// Only a shard's leader reports it, so that a sum over the nodes counts each shard once.
fn register_shard_metrics<'a>(registry: &mut Registry, replicas: impl Iterator<Item = &'a ReplicaStatus>) {
    type ByShard<Metric> = Family<[(&'static str, ShardId); 1], Metric>;
    let (requests, entries, bytes): (ByShard<Counter>, ByShard<Counter>, ByShard<Gauge>) = Default::default();
    for leader in replicas.filter(|replica| replica.role == ReplicaRole::Leader) {
        let labels = [("shard", leader.shard)];
        requests.get_or_create(&labels).inc_by(leader.request_count);
        entries.get_or_create(&labels).inc_by(leader.applied_index);
        bytes.get_or_create(&labels).set(leader.stored_bytes as i64);
    }
    registry.register("shard_requests", "Commits and reads that the shard's leader has begun in its term", requests);
    registry.register("shard_entries", "Entries that the shard has applied", entries);
    registry.register("shard_stored_bytes", "Size of the shard's files at the leader's last checkpoint", bytes);
}

/// The handler of `/metrics`. Gauges of the node's state are sampled here, never on a timer.
pub(crate) async fn serve_metrics(State(node): State<Arc<Node>>) -> NodeResult<impl IntoResponse> {
    let report = node.consensus.get_node_report().await?;
    let data_replicas = || report.replicas.iter().filter(|replica| replica.shard != METADATA_SHARD);
    let count =
        |is_match: fn(&ReplicaStatus) -> bool| data_replicas().filter(|replica| is_match(replica)).count() as u64;
    let is_degraded = |replica: &ReplicaStatus| replica.role == ReplicaRole::Leader && replica.is_under_replicated();
    let metadata_replica = report.replicas.iter().find(|replica| replica.shard == METADATA_SHARD);
    let metadata_log_index = metadata_replica.map_or(0, |replica| replica.last_index);
    let connections = node.connections.get_status();
    let samples = [
        ("connections", "Devices' sockets on this node, relayed or not", connections.count as u64),
        ("connection_limit", "The connections at which devices take turns", connections.max_count as u64),
        ("replicas", "Shard replicas on this node, without witnesses", count(|replica| !replica.is_witness)),
        ("witnesses", "Log-only replicas that vote in place of a silent node", count(|replica| replica.is_witness)),
        ("led_shards", "Shards that this node leads", count(|replica| replica.role == ReplicaRole::Leader)),
        ("leaderless_replicas", "Replicas that know no leader", count(|replica| replica.leader.is_none())),
        (
            "recovering_replicas",
            "Replicas that may not vote yet",
            count(|replica| replica.role == ReplicaRole::Recovering),
        ),
        ("damaged_replicas", "Replicas that await a rebuild", count(|replica| replica.role == ReplicaRole::Damaged)),
        (
            "damaged_households",
            "Households that await a copy from another replica",
            data_replicas().map(|replica| replica.damaged_part_count as u64).sum(),
        ),
        (
            "clock_error_seconds",
            "How far the median wall clock is from cluster time, while that does not follow it",
            report.clock_error_ms.map_or(0, |error_ms| error_ms.unsigned_abs() / 1_000),
        ),
        ("degraded_shards", "Led shards with a missing or lagging replica", count(is_degraded)),
        ("raft_log_bytes", "Entries not yet truncated", data_replicas().map(|replica| replica.log_bytes).sum()),
        ("metadata_log_index", "Entries ever appended to the metadata group, on its replicas", metadata_log_index),
        ("wal_sync_milliseconds", "The shortest recent sync of the Raft log", report.sync_latency_ms),
        ("active_households", "Households with a session or request", node.households.count_active() as u64),
        ("bulk_waiters", "Households that wait for bulk capacity", node.admission.get_waiter_count() as u64),
        ("bulk_bytes", "Bulk bytes in memory", node.admission.get_byte_count() as u64),
        ("spool_bytes", "Frames of slow links on disk", node.spool.get_byte_count()),
        (
            "bulk_upload_bytes",
            "Complete uploads that wait for their commit",
            node.admission.get_upload_byte_count() as u64,
        ),
        ("stored_bytes", "Size of the households' files", node.storage.get_stored_bytes()),
        (
            "disk_short",
            "1 while the free disk space or inodes are below their reserve",
            (node.disk_reserve.get_own_allowance().is_some() || node.disk_reserve.lacks_inodes()).into(),
        ),
        ("storage_buffered_bytes", "Applied and not yet written", node.storage.get_buffered_bytes() as u64),
        ("storage_cache_bytes", "Memory of the read caches", node.storage.get_cache_bytes() as u64),
        ("outbox_paused", "1 while webhooks are paused", node.settings.is_outbox_paused_by_operator().into()),
        (
            "different_settings",
            "1 while the webhook targets are not the cluster's",
            node.settings.has_different_settings().into(),
        ),
    ];
    let mut sampled = Registry::with_prefix("homestate");
    samples
        .into_iter()
        .chain(node.sample_archive_metrics())
        .chain(crate::admin::sample_schedule_metrics(&node))
        .for_each(|(name, help, value)| sampled.register(name, help, ConstGauge::new(value as i64)));
    let evictions = ConstCounter::new(connections.evicted_count);
    sampled.register("evicted_connections", "Connections closed at the limit, to admit another", evictions);
    let [bulk_wait, handshake_wait] = node.admission.get_wait_times_s().map(ConstCounter::new);
    sampled.register("bulk_wait_seconds", "Time that households have waited for bulk capacity", bulk_wait);
    sampled.register("handshake_wait_seconds", "Time that served TLS handshakes have waited", handshake_wait);
    let dropped_lines = ConstCounter::new(COUNT_DROPPED_LOG_LINES.get().map_or(0, |count| count() as u64));
    sampled.register("dropped_log_lines", "Log lines dropped because stderr was not read", dropped_lines);
    node.outbox.register_metrics(&mut sampled);
    register_shard_metrics(&mut sampled, data_replicas());
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, &node.metrics.registry)
        .and_then(|()| prometheus_client::encoding::text::encode(&mut text, &sampled))
        .map_err(NodeError::from_unavailable)?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}
