//! Target placement: which nodes should hold each shard, and which of them should lead it.
//!
//! It is a record of the cluster map. Each change starts from the previous placement, and moves only what the zone
//! constraint and the balance require. The shards are dealt into [`LAYER_COUNT`] layers. In each, a node holds one
//! interval of a [`line`], so its number of peers does not grow with the cluster. That balances counts. On top of
//! the lines, operators and the [balancer](balance) [move](moves) single shards.

mod balance;
mod leaders;
mod line;
mod moves;
mod shares;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::line::Line;
pub(crate) use self::moves::MOVED_SHARDS_RECORD;
pub use self::{
    balance::{ClusterUsage, ShardUsage, plan_moves},
    moves::ShardMove,
};
use crate::{ClusterMap, METADATA_SHARD, NodeId, NodeInfo, NodeState, ShardId};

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
/// The candidates for a witness beside each target. Leaders monitor them during an outage.
const SPARE_NODE_COUNT: usize = 2;

/// The finalizer of SplitMix64. The order of a stored line depends on it, so it must never change.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    lines: Vec<Line>,
    /// By shard: its nodes, in the order in which they should lead.
    targets: Vec<Vec<NodeId>>,
    /// Varies a node's rank on each line. It is chosen when the node is first placed in a small cluster, and is otherwise 0.
    rank_seeds: BTreeMap<NodeId, u8>,
}

impl Layout {
    /// Returns the layout for the active nodes and the shards of `map` that is closest to this one.
    pub(crate) fn adapt(&self, map: &ClusterMap) -> Self {
        let active = map.nodes.values().filter(|record| record.state == NodeState::Active);
        let nodes: Vec<&NodeInfo> = active.map(|record| &record.info).collect();
        let zones = shares::divide_replicas(&nodes, usize::from(map.replication_factor));
        let mut rank_seeds = self.rank_seeds.clone();
        rank_seeds.retain(|node, _| map.nodes.contains_key(node));
        let mut layout = self.fit_lines(&zones, map.shard_count, rank_seeds);
        let is_placed =
            |node: NodeId| self.rank_seeds.contains_key(&node) || self.lines.iter().any(|line| line.contains(node));
        let shared_zones = zones.iter().filter(|zone| zone.nodes.len() > 1 && nodes.len() <= MAX_SEARCHED_NODE_COUNT);
        for &(node, _) in shared_zones.flat_map(|zone| &zone.nodes).filter(|(node, _)| !is_placed(*node)) {
            let fit_with_seed = |seed| {
                let mut rank_seeds = layout.rank_seeds.clone();
                rank_seeds.insert(node, seed);
                self.fit_lines(&zones, map.shard_count, rank_seeds)
            };
            let candidates = (0..RANK_SEED_COUNT).map(fit_with_seed);
            layout = candidates.min_by_key(Self::measure_overlap).expect("RANK_SEED_COUNT is not 0");
        }
        leaders::order_targets(&mut layout.targets, &self.targets, &nodes, &map.get_leader_zones());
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

    /// Returns the layout with `rank_seeds` that is closest to this one. Its targets are not in the order of leadership.
    fn fit_lines(&self, zones: &[shares::Zone], shard_count: u32, rank_seeds: BTreeMap<NodeId, u8>) -> Self {
        let mut targets = vec![Vec::new(); shard_count as usize];
        let (mut lines, mut totals) = (Vec::new(), line::Totals::new(shard_count));
        for layer in 0..LAYER_COUNT {
            let shards = line::list_shards(layer, LAYER_COUNT, shard_count);
            let previous = self.lines.get(layer as usize).and_then(|line| line.extend(&shards, self.targets.len()));
            let get_seed = |node| u64::from(rank_seeds.get(&node).copied().unwrap_or(0));
            let get_rank = |node| mix_bits(mix_bits(node) ^ LAYER_SALTS[layer as usize] ^ (get_seed(node) << 32));
            let line = Line::fit(get_rank, zones, shards.len(), previous.as_ref(), &mut totals);
            for (index, node) in line.iter_slots().enumerate() {
                targets[shards[index % shards.len()] as usize].push(node);
            }
            lines.push(line);
        }
        Self { lines, targets, rank_seeds }
    }

    /// The nodes that should hold `shard`, with the preferred leader first. The metadata group shares those of shard 0.
    pub fn get_targets(&self, shard: ShardId) -> &[NodeId] {
        let index = if shard == METADATA_SHARD { 0 } else { shard as usize };
        self.targets.get(index).map_or(&[], Vec::as_slice)
    }
}

/// The decoded layout of a node's map. Call [`clear`](Self::clear) when the map's layout or nodes change.
#[derive(Debug, Default)]
pub(crate) struct Placement {
    layout: Option<Layout>,
    /// By node: the shards that it should lead.
    led_shards: BTreeMap<NodeId, Vec<ShardId>>,
    ring_successors: Option<[NodeId; 2]>,
    /// By node: the first active nodes that follow it by id, those of its own zone first.
    zone_successors: BTreeMap<NodeId, Vec<NodeId>>,
}

impl Placement {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    fn get_layout(&mut self, map: &ClusterMap) -> &Layout {
        self.layout.get_or_insert_with(|| {
            let layout = map.get_layout();
            for (shard, leader) in (0..).zip(&layout.targets).filter_map(|(shard, nodes)| Some((shard, nodes.first()?)))
            {
                self.led_shards.entry(*leader).or_default().push(shard);
            }
            layout
        })
    }

    pub fn get_targets(&mut self, map: &ClusterMap, shard: ShardId) -> &[NodeId] {
        self.get_layout(map).get_targets(shard)
    }

    /// Orders the shards that prefer `node`: returns the index of `shard` and their number, or `None` if it is not one
    /// of them.
    pub fn find_turn(&mut self, map: &ClusterMap, shard: ShardId, node: NodeId) -> Option<(u64, u64)> {
        self.get_layout(map);
        let shards = self.led_shards.get(&node)?;
        Some((shards.binary_search(&shard).ok()? as u64, shards.len() as u64))
    }

    /// Returns the successors of `node`, the caller, on a ring of all nodes by id and on one by hash. They connect the
    /// nodes that have no replicas too, and keep every node a few hops from every other.
    pub fn get_ring_successors(&mut self, map: &ClusterMap, node: NodeId) -> [NodeId; 2] {
        let find_successor = |get_key: fn(u64) -> u64| {
            let others = map.nodes.keys().copied().filter(|other| *other != node);
            others.min_by_key(|other| get_key(*other).wrapping_sub(get_key(node))).unwrap_or(node)
        };
        *self.ring_successors.get_or_insert_with(|| [|id| id, mix_bits].map(find_successor))
    }

    /// Returns the nodes that may host witnesses beside `targets`: a few for each target, in its zone where possible. Each
    /// node is the first choice for one other, which spreads the witnesses as evenly as the replicas.
    pub fn list_spare_nodes(&mut self, map: &ClusterMap, targets: &[NodeId]) -> Vec<NodeId> {
        let mut spare_nodes = Vec::new();
        for target in targets.iter().filter_map(|target| map.get_node(*target)) {
            let successors = self.zone_successors.entry(target.id).or_insert_with(|| {
                let active = map.nodes.values().filter(|record| record.state == NodeState::Active);
                let mut nodes: Vec<_> = active.map(|record| &record.info).collect();
                nodes.sort_by_key(|info| (info.zone != target.zone, info.id.wrapping_sub(target.id)));
                let max_count = usize::from(map.replication_factor) + SPARE_NODE_COUNT;
                nodes.into_iter().take(max_count).map(|info| info.id).collect()
            });
            spare_nodes.extend(successors.iter().filter(|node| !targets.contains(node)).take(SPARE_NODE_COUNT));
        }
        spare_nodes
    }

    /// Returns up to `count` nodes that may hold `shard`: the neighbors of its targets on their line, from which it
    /// usually moves, and then all others.
    pub fn list_candidates(&mut self, map: &ClusterMap, shard: ShardId, count: usize) -> BTreeSet<NodeId> {
        let layout = self.get_layout(map);
        let layer = if shard == METADATA_SHARD { 0 } else { shard % LAYER_COUNT };
        let neighbors = layout.lines[layer as usize].list_neighbors(layout.get_targets(shard));
        let inactive = map.nodes.iter().filter(|(_, record)| record.state != NodeState::Active);
        let mut candidates = BTreeSet::new();
        for node in neighbors.into_iter().chain(inactive.chain(&map.nodes).map(|(node, _)| *node)) {
            if candidates.len() < count {
                candidates.insert(node);
            }
        }
        candidates
    }
}
