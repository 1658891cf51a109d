//! How many replicas of an average shard each region, zone and node should hold, and how far a count may be from its share.

use std::{cmp::Ordering, collections::BTreeMap, ops::RangeInclusive};

use crate::{NodeId, NodeInfo};

const TOLERANCE: f64 = 0.1;
/// Covers the rounding errors of a share.
const EPSILON: f64 = 1e-6;

type ZoneNodes<'a> = BTreeMap<&'a str, Vec<&'a NodeInfo>>;

/// A zone without a region is a region of its own.
pub(super) struct Region {
    /// As for a zone.
    pub replica_counts: RangeInclusive<usize>,
    pub zones: Vec<Zone>,
}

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

/// Returns how many of `replica_count` replicas each domain must and may hold, if they are dealt in rounds.
fn deal_replicas(replica_count: usize, node_counts: &[usize]) -> Vec<RangeInclusive<usize>> {
    let count_replicas = |round_count: usize| node_counts.iter().map(|count| round_count.min(*count)).sum::<usize>();
    let round_count = (0..=replica_count).rfind(|count| count_replicas(*count) <= replica_count).unwrap_or(0);
    let max_round_count = round_count + usize::from(count_replicas(round_count) < replica_count);
    node_counts.iter().map(|count| round_count.min(*count)..=max_round_count.min(*count)).collect()
}

/// Narrows `counts`, so that the replicas of the last, incomplete round go to the domains with the lowest `costs`.
fn assign_last_round(replica_count: usize, counts: &mut [RangeInclusive<usize>], costs: &[impl Ord]) {
    let remaining_count = replica_count - counts.iter().map(RangeInclusive::start).sum::<usize>();
    let candidates = counts.iter().zip(costs).filter(|(counts, _)| counts.start() < counts.end());
    let mut candidate_costs = Vec::from_iter(candidates.map(|(_, cost)| cost));
    candidate_costs.sort_unstable();
    let Some(last_cost) = remaining_count.checked_sub(1).map(|index| candidate_costs[index]) else { return };
    for (counts, cost) in counts.iter_mut().zip(costs) {
        match cost.cmp(last_cost) {
            Ordering::Less => *counts = *counts.end()..=*counts.end(),
            Ordering::Equal => {}
            Ordering::Greater => *counts = *counts.start()..=*counts.start(),
        }
    }
}

fn describe_domain<'a>(
    nodes: impl IntoIterator<Item = &'a &'a NodeInfo>,
    counts: &RangeInclusive<usize>,
) -> (f64, RangeInclusive<f64>) {
    (nodes.into_iter().map(|node| f64::from(node.weight)).sum(), *counts.start() as f64..=*counts.end() as f64)
}

fn count_zone_nodes(zones: &ZoneNodes) -> Vec<usize> {
    zones.values().map(Vec::len).collect()
}

fn build_region(zones: &ZoneNodes, replica_counts: RangeInclusive<usize>, share: f64) -> Region {
    let [lowest, highest] =
        [replica_counts.start(), replica_counts.end()].map(|count| deal_replicas(*count, &count_zone_nodes(zones)));
    let counts = Vec::from_iter(lowest.iter().zip(highest).map(|(lowest, highest)| *lowest.start()..=*highest.end()));
    let parts = Vec::from_iter(zones.values().zip(&counts).map(|(nodes, counts)| describe_domain(nodes, counts)));
    // A rounding error would change the initial layout of a cluster without regions.
    let zone_shares = if zones.len() == 1 { vec![share] } else { divide_total(share, &parts) };
    let build_zone = |((nodes, replica_counts), share): ((&Vec<&NodeInfo>, _), f64)| {
        let parts: Vec<_> = nodes.iter().map(|node| (f64::from(node.weight), 0.0..=1.0)).collect();
        Zone { replica_counts, nodes: nodes.iter().map(|node| node.id).zip(divide_total(share, &parts)).collect() }
    };
    Region { replica_counts, zones: zones.values().zip(counts).zip(zone_shares).map(build_zone).collect() }
}

/// Returns the regions and their zones in the order of their names. Where the regions cannot hold equally many replicas
/// of a shard, those with an unused zone come first, and then `leader_region`.
pub(super) fn divide_replicas(
    nodes: &[&NodeInfo],
    replication_factor: usize,
    leader_region: Option<&str>,
) -> Vec<Region> {
    let mut regions = BTreeMap::<&str, ZoneNodes>::new();
    for node in nodes {
        regions.entry(node.get_widest_domain()).or_default().entry(&node.zone).or_default().push(node);
    }
    let replica_count = replication_factor.min(nodes.len());
    let node_counts = Vec::from_iter(regions.values().map(|zones| zones.values().map(Vec::len).sum()));
    let mut counts = deal_replicas(replica_count, &node_counts);
    let get_cost = |((name, zones), counts): ((&&str, &ZoneNodes), &RangeInclusive<usize>)| {
        let zone_counts = deal_replicas(*counts.end(), &count_zone_nodes(zones));
        (zone_counts.iter().map(|counts| *counts.end()).max(), leader_region != Some(name))
    };
    let costs = Vec::from_iter(regions.iter().zip(&counts).map(get_cost));
    assign_last_round(replica_count, &mut counts, &costs);
    let parts = regions.values().zip(&counts).map(|(zones, counts)| describe_domain(zones.values().flatten(), counts));
    let shares = divide_total(replica_count as f64, &Vec::from_iter(parts));
    regions
        .values()
        .zip(counts)
        .zip(shares)
        .map(|((zones, counts), share)| build_region(zones, counts, share))
        .collect()
}

/// Returns the counts that are within a tenth of `full_count` of `expected_count`, or are next to it.
pub(super) fn get_allowed_counts(expected_count: f64, full_count: f64) -> RangeInclusive<usize> {
    let margin = TOLERANCE * full_count + EPSILON;
    let minimum = (expected_count - margin).ceil().min((expected_count + EPSILON).floor());
    let maximum = (expected_count + margin).floor().max((expected_count - EPSILON).ceil());
    minimum as usize..=maximum as usize
}
