//! On the metadata leader: measures the shards at intervals, and requests the [balancer's](crate::placement) steps.
//!
//! A shard's load is the lower of its last two intervals', so that a burst moves nothing. Nothing moves while the
//! cluster is degraded or is still following earlier changes.

use std::collections::BTreeMap;

use super::Node;
use crate::{
    ClusterChange, ClusterMap, ClusterStatus, METADATA_SHARD, NodeId, NodeReport, ReplicaRole, ShardId,
    placement::{ClusterUsage, ShardMove, ShardUsage, plan_moves},
};

/// A shard that has moved stays for this many intervals.
const COOLDOWN_INTERVAL_COUNT: u64 = 12;

#[derive(Clone, Copy)]
struct Sample {
    time_ms: u64,
    term: u64,
    applied_index: u64,
    request_count: u64,
    /// Over the interval that ends with this sample. The first sample has none.
    usage: Option<ShardUsage>,
}

#[derive(Default)]
pub(super) struct Balancer {
    /// `None` on any other node than the metadata leader.
    next_survey_ms: Option<u64>,
    /// The time at which the awaited survey was requested.
    survey_request_ms: Option<u64>,
    samples: BTreeMap<ShardId, Sample>,
    cooldown_ends_ms: BTreeMap<ShardId, u64>,
}

impl Balancer {
    /// Returns the usage of every shard, if each has been measured over two intervals.
    fn record_samples(&mut self, reports: &[NodeReport], shard_count: u32, now_ms: u64) -> Option<Vec<ShardUsage>> {
        let (previous_samples, mut usages) = (std::mem::take(&mut self.samples), BTreeMap::new());
        let replicas = reports.iter().flat_map(|report| &report.replicas);
        for leader in replicas.filter(|replica| replica.role == ReplicaRole::Leader) {
            let (previous, stored_bytes) = (previous_samples.get(&leader.shard), leader.stored_bytes);
            let usage = previous.map(|previous| {
                let to_rate = |count: u64| count as f64 * 1_000.0 / (now_ms - previous.time_ms).max(1) as f64;
                let previous_count = if previous.term == leader.term { previous.request_count } else { 0 };
                ShardUsage {
                    stored_bytes,
                    entries_per_second: to_rate(leader.applied_index.saturating_sub(previous.applied_index)),
                    requests_per_second: to_rate(leader.request_count.saturating_sub(previous_count)),
                }
            });
            if let Some((last, earlier)) = usage.zip(previous.and_then(|previous| previous.usage)) {
                let entries_per_second = last.entries_per_second.min(earlier.entries_per_second);
                let requests_per_second = last.requests_per_second.min(earlier.requests_per_second);
                usages.insert(leader.shard, ShardUsage { stored_bytes, entries_per_second, requests_per_second });
            }
            let (term, applied_index, request_count) = (leader.term, leader.applied_index, leader.request_count);
            self.samples.insert(leader.shard, Sample { time_ms: now_ms, term, applied_index, request_count, usage });
        }
        (0..shard_count).map(|shard| usages.remove(&shard)).collect()
    }

    fn plan_moves(&mut self, map: &ClusterMap, reports: &BTreeMap<NodeId, NodeReport>, now_ms: u64) -> Vec<ShardMove> {
        let reports = Vec::from_iter(reports.values().cloned());
        let Some(shards) = self.record_samples(&reports, map.shard_count, now_ms) else { return Vec::new() };
        let status = ClusterStatus::from_reports(map, &reports);
        if !status.healthy || !status.leaders_settled || !status.restoring_shards.is_empty() {
            return Vec::new();
        }
        self.cooldown_ends_ms.retain(|_, end_ms| now_ms < *end_ms);
        let usable_disk_bytes = reports.iter().map(|report| (report.node, report.usable_disk_bytes)).collect();
        // The metadata group would follow shard 0, and its next leader would know no cooldown.
        let excluded_shards = self.cooldown_ends_ms.keys().copied().chain([0]).collect();
        plan_moves(map, &ClusterUsage { shards, usable_disk_bytes, excluded_shards })
    }
}

impl Node {
    pub(super) fn tick_balancer(&mut self) {
        let (now_ms, interval_ms) = (self.context.get_now_ms(), self.context.options.balance_interval_ms);
        if interval_ms == 0 || !self.replicas.get(&METADATA_SHARD).is_some_and(|replica| replica.is_ready_leader()) {
            return self.balancer = Balancer::default();
        }
        let balancer = &mut self.balancer;
        if let Some(reports) = balancer.survey_request_ms.and_then(|time_ms| self.dead_nodes.get_survey(time_ms)) {
            let moves = balancer.plan_moves(&self.context.map, reports, now_ms);
            (balancer.survey_request_ms, balancer.next_survey_ms) = (None, None);
            let end_ms = now_ms.saturating_add(COOLDOWN_INTERVAL_COUNT.saturating_mul(interval_ms));
            balancer.cooldown_ends_ms.extend(moves.iter().map(|shard_move| (shard_move.shard, end_ms)));
            if !moves.is_empty() {
                tracing::info!(?moves, "balancing bytes and load");
                self.request_change_once(ClusterChange::BalanceShards(moves));
            }
        } else if now_ms >= *balancer.next_survey_ms.get_or_insert(now_ms.saturating_add(interval_ms)) {
            (balancer.survey_request_ms, balancer.next_survey_ms) = (Some(now_ms), None);
            self.collections.start_collection(None, &mut self.dead_nodes, &mut self.context);
        }
    }
}
