//! The layout of one placement's shards, which are numbered from 0 here.
//!
//! The shards are dealt into [`LAYER_COUNT`] layers. In each, a node holds one interval of a [`line`], so its number of
//! peers does not grow with the cluster. That balances counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    PlacementRule, leaders,
    line::{self, Line},
    shares,
};
use crate::{ClusterMap, NodeId};

/// A layer gives a node two to four peers. More layers rebuild a node faster, but cost heartbeats, and let more pairs
/// of failures stall a shard. `journal/placement.md` compares them.
const LAYER_COUNT: u32 = LAYER_SALTS.len() as u32;
/// With these, no two of 6, 9 or 12 consecutively numbered nodes in three zones meet in more than two layers.
const LAYER_SALTS: [u64; 4] = [280, 479, 201, 221];
/// Up to this size, two nodes may each hold half of the shards, and their ranks may give them the same half. Their
/// failure would then stall a majority of an external id's directories.
const MAX_SEARCHED_NODE_COUNT: usize = 8;
/// A quarter of the seeds separate a third zone of two nodes from the other two.
const RANK_SEED_COUNT: u8 = 32;

/// The finalizer of SplitMix64. The order of a stored line depends on it, so it must never change.
pub(super) fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layers {
    lines: Vec<Line>,
    /// By shard: its nodes, in the order in which they should lead.
    pub(super) targets: Vec<Vec<NodeId>>,
    /// Varies a node's rank on each line. It is chosen when the node is first placed in a small cluster, and is otherwise 0.
    rank_seeds: BTreeMap<NodeId, u8>,
}

impl Layers {
    /// Returns the layers that are closest to these, for `shard_count` shards on the active nodes that `rule` allows.
    pub(super) fn adapt(&self, map: &ClusterMap, rule: &PlacementRule, shard_count: u32) -> Self {
        let nodes = map.list_active_nodes(rule);
        let regions = shares::divide_replicas(&nodes, map.replication_factor.into(), rule.leader_region.as_deref());
        let mut rank_seeds = self.rank_seeds.clone();
        rank_seeds.retain(|node, _| map.nodes.contains_key(node));
        let mut layout = self.fit_lines(&regions, shard_count, rank_seeds);
        let is_placed =
            |node: NodeId| self.rank_seeds.contains_key(&node) || self.lines.iter().any(|line| line.contains(node));
        let shared_zones = regions
            .iter()
            .flat_map(|region| &region.zones)
            .filter(|zone| zone.nodes.len() > 1 && nodes.len() <= MAX_SEARCHED_NODE_COUNT);
        for &(node, _) in shared_zones.flat_map(|zone| &zone.nodes).filter(|(node, _)| !is_placed(*node)) {
            let fit_with_seed = |seed| {
                let mut rank_seeds = layout.rank_seeds.clone();
                rank_seeds.insert(node, seed);
                self.fit_lines(&regions, shard_count, rank_seeds)
            };
            let candidates = (0..RANK_SEED_COUNT).map(fit_with_seed);
            layout = candidates.min_by_key(Self::measure_overlap).expect("RANK_SEED_COUNT is not 0");
        }
        leaders::order_targets(&mut layout.targets, &self.targets, &nodes, &map.list_leader_zones(rule));
        layout
    }

    /// Returns the sum, over all pairs of nodes, of the squared number of shards that they share.
    fn measure_overlap(&self) -> usize {
        let mut shard_counts = BTreeMap::<_, usize>::new();
        for nodes in &self.targets {
            let pairs = nodes.iter().flat_map(|left| nodes.iter().map(move |right| (left, right)));
            pairs.filter(|(left, right)| left < right).for_each(|pair| *shard_counts.entry(pair).or_default() += 1);
        }
        shard_counts.values().map(|count| count * count).sum()
    }

    /// Returns the layers with `rank_seeds` that are closest to these. Their targets are not in the order of leadership.
    fn fit_lines(&self, regions: &[shares::Region], shard_count: u32, rank_seeds: BTreeMap<NodeId, u8>) -> Self {
        let mut targets = vec![Vec::new(); shard_count as usize];
        let (mut lines, mut totals) = (Vec::new(), line::Totals::new(shard_count));
        for layer in 0..LAYER_COUNT {
            let shards = line::list_shards(layer, LAYER_COUNT, shard_count);
            let previous = self.lines.get(layer as usize).and_then(|line| line.extend(&shards, self.targets.len()));
            let get_seed = |node| u64::from(rank_seeds.get(&node).copied().unwrap_or(0));
            let get_rank = |node| mix_bits(mix_bits(node) ^ LAYER_SALTS[layer as usize] ^ (get_seed(node) << 32));
            let line = Line::fit(get_rank, regions, shards.len(), previous.as_ref(), &mut totals);
            for (index, node) in line.iter_slots().enumerate() {
                targets[shards[index % shards.len()] as usize].push(node);
            }
            lines.push(line);
        }
        Self { lines, targets, rank_seeds }
    }

    /// Lists the neighbors of `nodes` on the line of shard `index`.
    pub(super) fn list_neighbors(&self, index: usize, nodes: &[NodeId]) -> Vec<NodeId> {
        self.lines[index % LAYER_COUNT as usize].list_neighbors(nodes)
    }
}
