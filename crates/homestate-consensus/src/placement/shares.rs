//! How many replicas of an average shard each zone and node should hold, and how far a count may be from its share.

use std::{collections::BTreeMap, ops::RangeInclusive};

use crate::{NodeId, NodeInfo};

const TOLERANCE: f64 = 0.1;
/// Covers the rounding errors of a share.
const EPSILON: f64 = 1e-6;

pub(super) struct Zone {
    /// How many replicas of each shard it must and may hold. A zone is repeated only if every other is used as often.
    pub replica_counts: RangeInclusive<usize>,
    /// Each node with its share, which is at most 1.
    pub nodes: Vec<(NodeId, f64)>,
}

/// Divides `total` in proportion to the weights, except that each part stays within its bounds.
fn divide_total(total: f64, parts: &[(f64, RangeInclusive<f64>)]) -> Vec<f64> {
    let scale_parts =
        |scale: f64| parts.iter().map(move |(weight, bounds)| (scale * weight).clamp(*bounds.start(), *bounds.end()));
    let (mut low, mut high) = (0.0, total);
    for _ in 0..100 {
        let scale = (low + high) / 2.0;
        *if scale_parts(scale).sum::<f64>() < total { &mut low } else { &mut high } = scale;
    }
    scale_parts(high).collect()
}

/// Returns the zones in the order of their names.
pub(super) fn divide_replicas(nodes: &[&NodeInfo], replication_factor: usize) -> Vec<Zone> {
    let mut zones = BTreeMap::<&str, Vec<&NodeInfo>>::new();
    nodes.iter().for_each(|node| zones.entry(&node.zone).or_default().push(node));
    let replica_count = replication_factor.min(nodes.len());
    let count_replicas = |round_count: usize| zones.values().map(|nodes| nodes.len().min(round_count)).sum::<usize>();
    let round_count = (0..=replica_count).rfind(|count| count_replicas(*count) <= replica_count).unwrap_or(0);
    let max_round_count = round_count + usize::from(count_replicas(round_count) < replica_count);
    let get_counts = |nodes: &[&NodeInfo]| nodes.len().min(round_count)..=nodes.len().min(max_round_count);
    let describe_zone = |nodes: &Vec<&NodeInfo>| {
        let (minimum, maximum) = get_counts(nodes).into_inner();
        (nodes.iter().map(|node| f64::from(node.weight)).sum(), minimum as f64..=maximum as f64)
    };
    let zone_shares = divide_total(replica_count as f64, &zones.values().map(describe_zone).collect::<Vec<_>>());
    let build_zone = |(nodes, share): (&Vec<&NodeInfo>, f64)| {
        let parts: Vec<_> = nodes.iter().map(|node| (f64::from(node.weight), 0.0..=1.0)).collect();
        let shares = divide_total(share, &parts);
        Zone { replica_counts: get_counts(nodes), nodes: nodes.iter().map(|node| node.id).zip(shares).collect() }
    };
    zones.values().zip(zone_shares).map(build_zone).collect()
}

/// Returns the counts that are within a tenth of `full_count` of `expected_count`, or are next to it.
pub(super) fn get_allowed_counts(expected_count: f64, full_count: f64) -> RangeInclusive<usize> {
    let margin = TOLERANCE * full_count + EPSILON;
    let minimum = (expected_count - margin).ceil().min((expected_count + EPSILON).floor());
    let maximum = (expected_count + margin).floor().max((expected_count - EPSILON).ceil());
    minimum as usize..=maximum as usize
}
