//! Target placement: which nodes should hold each shard, and which of them should lead it.
//!
//! It is a record of the cluster map. Each change starts from the previous layout, and moves only what the failure
//! domains and the balance require. Each [placement](regions) has its own [`layers`], over the nodes that it allows. On
//! top of those, operators and the [balancer](balance) [move](moves) single shards.

mod balance;
mod layers;
mod leaders;
mod line;
mod moves;
mod regions;
mod shares;

use std::collections::{BTreeMap, BTreeSet};

use self::layers::{Layers, mix_bits};
pub(crate) use self::moves::MOVED_SHARDS_RECORD;
pub use self::{
    balance::{ClusterUsage, ShardUsage, plan_moves},
    moves::ShardMove,
    regions::{PLACEMENTS_RECORD, PlacementRule, Placements},
};
use crate::{ClusterMap, METADATA_SHARD, NodeId, NodeState, ShardId};

/// The layers of the default placement.
pub(crate) const LAYOUT_RECORD: &str = "layout";
/// Those of the others, by name.
pub(crate) const PLACED_LAYOUTS_RECORD: &str = "placed_layouts";
/// The candidates for a witness beside each target. Leaders monitor them during an outage.
const SPARE_NODE_COUNT: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    placements: Placements,
    /// By the name of the placement.
    layers: BTreeMap<String, Layers>,
    /// By shard: its nodes, in the order in which they should lead.
    targets: Vec<Vec<NodeId>>,
}

impl Layout {
    fn from_layers(map: &ClusterMap, layers: BTreeMap<String, Layers>) -> Self {
        let placements = map.get_placements();
        let mut remaining = BTreeMap::from_iter(layers.iter().map(|(name, layers)| (name, layers.targets.iter())));
        let take_targets = |shard| {
            let targets = remaining.get_mut(&placements.get_rule(shard).name).and_then(Iterator::next);
            targets.expect("the layers have every shard").clone()
        };
        let targets = (0..map.shard_count).map(take_targets).collect();
        Self { placements, layers, targets }
    }

    /// Returns the layout for the active nodes and the shards of `map` that is closest to this one.
    pub(crate) fn adapt(&self, map: &ClusterMap) -> Self {
        let (placements, default_rule, empty) = (map.get_placements(), PlacementRule::default(), Layers::default());
        let adapt_layers = |rule: &PlacementRule| {
            let shard_count = placements.count_shards(rule.get_name(), map.shard_count);
            (rule.name.clone(), self.layers.get(&rule.name).unwrap_or(&empty).adapt(map, rule, shard_count))
        };
        Self::from_layers(map, placements.iter_rules().chain([&default_rule]).map(adapt_layers).collect())
    }

    /// The nodes that should hold `shard`, with the preferred leader first. The metadata group shares those of shard 0.
    pub fn get_targets(&self, shard: ShardId) -> &[NodeId] {
        let index = if shard == METADATA_SHARD { 0 } else { shard as usize };
        self.targets.get(index).map_or(&[], Vec::as_slice)
    }

    /// Lists the neighbors of the targets of `shard` on its line.
    fn list_neighbors(&self, shard: ShardId) -> Vec<NodeId> {
        let rule = self.placements.get_rule(shard);
        let index = if shard == METADATA_SHARD { 0 } else { self.placements.count_shards(rule.get_name(), shard) };
        self.layers[&rule.name].list_neighbors(index as usize, self.get_targets(shard))
    }
}

impl ClusterMap {
    /// A map of release 0.1.0 has none until its nodes or shards change, and stands for the layout of a new cluster.
    pub(crate) fn get_line_layout(&self) -> Layout {
        let mut layers: BTreeMap<String, Layers> = self.read_record(PLACED_LAYOUTS_RECORD);
        let mut default_layers: Layers = self.read_record(LAYOUT_RECORD);
        if !self.records.contains_key(LAYOUT_RECORD) && self.shard_count > 0 {
            default_layers = default_layers.adapt(self, &PlacementRule::default(), self.shard_count);
        }
        layers.insert(String::new(), default_layers);
        Layout::from_layers(self, layers)
    }

    pub(crate) fn set_layout(&mut self, Layout { mut layers, .. }: Layout) {
        self.write_record(LAYOUT_RECORD, &layers.remove("").unwrap_or_default());
        self.write_record(PLACED_LAYOUTS_RECORD, &layers);
    }

    pub(crate) fn has_same_layout(&self, other: &Self) -> bool {
        let keys = [LAYOUT_RECORD, PLACED_LAYOUTS_RECORD, MOVED_SHARDS_RECORD];
        keys.iter().all(|key| self.records.get(*key) == other.records.get(*key))
    }
}

/// The decoded layout of a node's map. Call [`clear`](Self::clear) when the map's layout or nodes change.
#[derive(Debug, Default)]
pub(crate) struct Placement {
    layout: Option<Layout>,
    /// By node: the shards that it should lead.
    led_shards: BTreeMap<NodeId, Vec<ShardId>>,
    ring_successors: Option<[NodeId; 2]>,
    /// By placement and node: the first active nodes that follow it by id, those of its own zone and region first.
    zone_successors: BTreeMap<(String, NodeId), Vec<NodeId>>,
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

    /// Returns the nodes that may host witnesses beside the `targets` of `shard`: a few for each target, in its zone where
    /// possible. Each node is the first choice for one other, which spreads the witnesses as evenly as the replicas.
    pub fn list_spare_nodes(&mut self, map: &ClusterMap, shard: ShardId, targets: &[NodeId]) -> Vec<NodeId> {
        let (rule, mut spare_nodes) = (self.get_layout(map).placements.get_rule(shard).clone(), Vec::new());
        for target in targets.iter().filter_map(|target| map.get_node(*target)) {
            let successors = self.zone_successors.entry((rule.name.clone(), target.id)).or_insert_with(|| {
                let mut nodes = map.list_active_nodes(&rule);
                nodes.sort_by_key(|info| {
                    let is_remote = info.get_widest_domain() != target.get_widest_domain();
                    (is_remote, info.zone != target.zone, info.id.wrapping_sub(target.id))
                });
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
        let neighbors = self.get_layout(map).list_neighbors(shard);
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
