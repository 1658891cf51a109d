//! The replicas of one layer, as a line of slots.
//!
//! The line lists the layer's shards once for each replica. Regions are consecutive intervals of it, zones of their
//! region, and nodes of their zone. An interval that is no longer than the list has no shard twice, and it shares
//! shards only with the few that lie a whole list before or after it.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use super::shares::{Region, Zone, get_allowed_counts};
use crate::{NodeId, ShardId};

/// Each node with the end of its interval, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Line(Vec<(NodeId, usize)>);

/// What the earlier layers have placed. A node's deviations from its share add up over the layers.
pub(super) struct Totals {
    cluster_shard_count: f64,
    shard_count: usize,
    replica_counts: BTreeMap<NodeId, usize>,
}

struct Interval {
    length: usize,
    balanced_lengths: RangeInclusive<usize>,
    valid_lengths: RangeInclusive<usize>,
}

/// A region, a zone or a node.
struct Domain {
    /// Where its interval would end without any bounds.
    end: usize,
    balanced_lengths: RangeInclusive<usize>,
    valid_lengths: RangeInclusive<usize>,
    content: DomainContent,
}

enum DomainContent {
    Node(NodeId),
    Domains(Vec<Domain>),
}

impl Domain {
    fn from_children(children: Vec<Domain>, replica_counts: &RangeInclusive<usize>, shard_count: usize) -> Self {
        let bounds = || children.iter().map(|child| &child.balanced_lengths);
        Self {
            end: children.last().expect("a domain has a node").end,
            balanced_lengths: bounds().map(RangeInclusive::start).sum()..=bounds().map(RangeInclusive::end).sum(),
            valid_lengths: replica_counts.start() * shard_count..=replica_counts.end() * shard_count,
            content: DomainContent::Domains(children),
        }
    }
}

/// Lists the shards of `layer` in an order that spreads added ones evenly between the others.
pub(super) fn list_shards(layer: u32, layer_count: u32, shard_count: u32) -> Vec<ShardId> {
    let mut shards: Vec<_> = (layer..shard_count).step_by(layer_count as usize).collect();
    shards.sort_unstable_by_key(|shard| (shard / layer_count).reverse_bits());
    shards
}

impl Totals {
    pub fn new(shard_count: u32) -> Self {
        Self { cluster_shard_count: f64::from(shard_count), shard_count: 0, replica_counts: BTreeMap::new() }
    }

    fn get_balanced_lengths(&self, node: NodeId, share: f64) -> RangeInclusive<usize> {
        let counts = get_allowed_counts(share * self.shard_count as f64, share * self.cluster_shard_count);
        let placed_count = self.replica_counts.get(&node).copied().unwrap_or(0);
        counts.start().saturating_sub(placed_count)..=counts.end().saturating_sub(placed_count)
    }
}

impl Interval {
    fn new(length: usize, balanced: RangeInclusive<usize>, valid_lengths: RangeInclusive<usize>) -> Self {
        let clamp = |length: &usize| *length.clamp(valid_lengths.start(), valid_lengths.end());
        Self { length, balanced_lengths: clamp(balanced.start())..=clamp(balanced.end()), valid_lengths }
    }
}

/// Moves slots between the nearest intervals until every length is valid and, where possible, balanced.
fn balance_lengths(intervals: &mut [Interval]) {
    type GetBounds = fn(&Interval) -> &RangeInclusive<usize>;
    let (balanced, valid): (GetBounds, GetBounds) = (|own| &own.balanced_lengths, |own| &own.valid_lengths);
    for get_bounds in [balanced, valid] {
        for index in 0..intervals.len() {
            let distances = 1..intervals.len();
            for other in distances.flat_map(|distance| [index + distance, index.wrapping_sub(distance)]) {
                let Ok([own, other]) = intervals.get_disjoint_mut([index, other]) else { continue };
                let (needed_count, donor, recipient) = match get_bounds(own).clone().into_inner() {
                    (_, maximum) if own.length > maximum => (own.length - maximum, own, other),
                    (minimum, _) if own.length < minimum => (minimum - own.length, other, own),
                    _ => break,
                };
                let count = needed_count
                    .min(donor.length.saturating_sub(*get_bounds(donor).start()))
                    .min(get_bounds(recipient).end().saturating_sub(recipient.length));
                (donor.length, recipient.length) = (donor.length - count, recipient.length + count);
            }
        }
    }
}

/// Returns the lengths of consecutive intervals that fill `range` and end as near to `ends` as their order allows.
fn convert_to_lengths(ends: &[usize], range: RangeInclusive<usize>) -> Vec<usize> {
    let (mut start, last_end) = range.into_inner();
    let get_length = |(index, end): (usize, &usize)| {
        let end = if index + 1 == ends.len() { last_end } else { (*end).clamp(start, last_end) };
        end - std::mem::replace(&mut start, end)
    };
    ends.iter().enumerate().map(get_length).collect()
}

impl Line {
    /// Returns the line for `shard_count` shards whose intervals are closest to those of `previous`. `get_rank`
    /// orders the nodes of a zone.
    pub fn fit(
        get_rank: impl Fn(NodeId) -> u64,
        regions: &[Region],
        shard_count: usize,
        previous: Option<&Line>,
        totals: &mut Totals,
    ) -> Self {
        totals.shard_count += shard_count;
        let previous_ends = previous.map(|line| line.0.iter().copied().collect::<BTreeMap<_, _>>());
        let (mut end, mut exact_end) = (0, 0.0);
        let mut describe_node = |(node, share): (NodeId, f64)| {
            let placed_count = totals.replica_counts.get(&node).copied().unwrap_or(0);
            exact_end += share * totals.shard_count as f64 - placed_count as f64;
            end = match &previous_ends {
                Some(ends) => ends.get(&node).copied().unwrap_or(end),
                None => exact_end.round() as usize,
            };
            let balanced_lengths = totals.get_balanced_lengths(node, share);
            Domain { end, balanced_lengths, valid_lengths: 0..=shard_count, content: DomainContent::Node(node) }
        };
        let mut describe_zone = |zone: &Zone| {
            let mut nodes = zone.nodes.clone();
            nodes.sort_unstable_by_key(|(node, _)| get_rank(*node));
            Domain::from_children(
                nodes.into_iter().map(&mut describe_node).collect(),
                &zone.replica_counts,
                shard_count,
            )
        };
        let describe_region = |region: &Region| {
            let zones = region.zones.iter().map(&mut describe_zone).collect();
            Domain::from_children(zones, &region.replica_counts, shard_count)
        };
        let domains = Vec::from_iter(regions.iter().map(describe_region));
        let nodes = regions.iter().flat_map(|region| &region.zones).flat_map(|zone| &zone.nodes);
        let replica_count = nodes.map(|(_, share)| share).sum::<f64>().round() as usize;
        let mut line = Self::default();
        line.append_domains(&domains, replica_count * shard_count, totals);
        line
    }

    /// Divides the next `length` slots among `domains`.
    fn append_domains(&mut self, domains: &[Domain], length: usize, totals: &mut Totals) {
        let start = self.get_length();
        let lengths =
            convert_to_lengths(&Vec::from_iter(domains.iter().map(|domain| domain.end)), start..=start + length);
        let build_interval = |(domain, length): (&Domain, usize)| {
            Interval::new(length, domain.balanced_lengths.clone(), domain.valid_lengths.clone())
        };
        let mut intervals = Vec::from_iter(domains.iter().zip(lengths).map(build_interval));
        balance_lengths(&mut intervals);
        for (domain, Interval { length, .. }) in domains.iter().zip(intervals) {
            match &domain.content {
                DomainContent::Domains(children) => self.append_domains(children, length, totals),
                DomainContent::Node(node) => {
                    *totals.replica_counts.entry(*node).or_default() += length;
                    self.0.push((*node, self.get_length() + length));
                }
            }
        }
    }

    fn get_length(&self) -> usize {
        self.0.last().map_or(0, |(_, end)| *end)
    }

    /// Returns the line for `shards` on which those below `previous_shard_count` keep their nodes, if there are any.
    pub fn extend(&self, shards: &[ShardId], previous_shard_count: usize) -> Option<Self> {
        let indexes: Vec<_> =
            (0..shards.len()).filter(|index| (shards[*index] as usize) < previous_shard_count).collect();
        let convert_end = |end: usize| end / indexes.len() * shards.len() + indexes[end % indexes.len()];
        (!indexes.is_empty()).then(|| Self(self.0.iter().map(|(node, end)| (*node, convert_end(*end))).collect()))
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.iter().any(|(other, _)| *other == node)
    }

    /// Iterates over the node of each slot.
    pub fn iter_slots(&self) -> impl Iterator<Item = NodeId> {
        let starts = [0].into_iter().chain(self.0.iter().map(|(_, end)| *end));
        self.0.iter().zip(starts).flat_map(|((node, end), start)| std::iter::repeat_n(*node, end - start))
    }

    /// Lists the nodes within two intervals of one of `nodes`, nearest first.
    pub fn list_neighbors(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let indexes = || (0..self.0.len()).filter(|index| nodes.contains(&self.0[*index].0));
        let neighbors =
            [1, -1, 2, -2].into_iter().flat_map(|step| indexes().map(move |index| index.wrapping_add_signed(step)));
        neighbors.filter_map(|index| Some(self.0.get(index)?.0)).collect()
    }
}
