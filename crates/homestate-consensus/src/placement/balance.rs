//! Evens out bytes and load, which the lines ignore.
//!
//! A step swaps two shards between two nodes, so every count stays balanced. Replicas are swapped within a zone, which
//! keeps any constraint on regions and zones, and leaderships between any two nodes that share both shards and may lead them.
//!
//! A node's *pressure* is its usage divided by its share. A step starts only above [`MAX_PRESSURE`], and must leave both
//! nodes [`MIN_GAIN`] below the pressure that it relieves. So steady usage leads to a layout that no step changes.

use std::collections::{BTreeMap, BTreeSet};

use super::{Layout, ShardMove};
use crate::{ClusterMap, NodeId, NodeInfo, NodeState, ShardId, repair_policy::MAX_USED_SHARE};

const MAX_PRESSURE: f64 = 1.2;
const MIN_GAIN: f64 = 0.05;
/// A smaller share of a node counts as this much, so that nothing moves in a small or idle cluster.
const MIN_SHARE_BYTES: f64 = (1u64 << 30) as f64;
const MIN_SHARE_PER_SECOND: f64 = 200.0;
/// Bounds the transfers that start at once, and the time of the planning.
const MAX_STEP_COUNT: usize = 16;
const MAX_DONOR_COUNT: usize = 64;
const MAX_RECIPIENT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ShardUsage {
    pub stored_bytes: u64,
    /// Every replica applies these.
    pub entries_per_second: f64,
    /// The proposals and read barriers, which only the leader serves.
    pub requests_per_second: f64,
}

#[derive(Default)]
pub struct ClusterUsage {
    /// By shard.
    pub shards: Vec<ShardUsage>,
    pub usable_disk_bytes: BTreeMap<NodeId, u64>,
    /// The shards that must not move now, apart from the pinned ones.
    pub excluded_shards: BTreeSet<ShardId>,
}

/// An amount of each resource that a swap moves.
type Cost = [f64; 2];

#[derive(Clone, Copy, PartialEq)]
enum SwapKind {
    Replica,
    Leadership,
}

impl SwapKind {
    fn get_cost(self, usage: &ShardUsage) -> Cost {
        match self {
            Self::Replica => [usage.stored_bytes as f64, usage.entries_per_second],
            Self::Leadership => [0.0, usage.requests_per_second],
        }
    }
}

struct NodeUsage {
    node: NodeId,
    /// Those that it holds or leads.
    shards: Vec<ShardId>,
    cost: Cost,
    share: Cost,
}

impl NodeUsage {
    fn compute_pressure(&self, added: Cost, removed: Cost) -> f64 {
        let get_ratio = |index: usize| (self.cost[index] + added[index] - removed[index]) / self.share[index];
        get_ratio(0).max(get_ratio(1))
    }

    fn get_pressure(&self) -> f64 {
        self.compute_pressure(Cost::default(), Cost::default())
    }
}

struct Planner<'a> {
    map: &'a ClusterMap,
    layout: Layout,
    usage: &'a ClusterUsage,
    excluded_shards: BTreeSet<ShardId>,
    /// Each node takes part in one step, because the usages are those before any.
    busy_nodes: BTreeSet<NodeId>,
    moves: Vec<ShardMove>,
}

/// Returns the steps to take now, two moves each.
pub fn plan_moves(map: &ClusterMap, usage: &ClusterUsage) -> Vec<ShardMove> {
    assert_eq!(usage.shards.len(), map.shard_count as usize, "usage.shards must have every shard");
    let excluded_shards = &map.list_pinned_shards() | &usage.excluded_shards;
    let mut planner = Planner {
        map,
        layout: map.get_layout(),
        usage,
        excluded_shards,
        busy_nodes: BTreeSet::new(),
        moves: Vec::new(),
    };
    let (mut zones, leader_zones) = (BTreeMap::<_, Vec<_>>::new(), map.get_leader_zones());
    for record in map.nodes.values().filter(|record| record.state == NodeState::Active) {
        zones.entry(&record.info.zone).or_default().push(&record.info);
    }
    zones.values().for_each(|nodes| planner.balance_nodes(nodes, SwapKind::Replica));
    zones.retain(|zone, _| leader_zones.is_empty() || leader_zones.contains(zone));
    planner.balance_nodes(&Vec::from_iter(zones.into_values().flatten()), SwapKind::Leadership);
    planner.moves
}

impl Planner<'_> {
    /// Returns the usage of `nodes`, in ascending order of pressure.
    fn measure_nodes(&self, nodes: &[&NodeInfo], kind: SwapKind) -> Vec<NodeUsage> {
        let mut usages: BTreeMap<_, (Vec<_>, Cost)> = nodes.iter().map(|node| (node.id, Default::default())).collect();
        let mut total = Cost::default();
        for ((shard, targets), usage) in (0..).zip(&self.layout.targets).zip(&self.usage.shards) {
            for node in targets.iter().take(if kind == SwapKind::Replica { usize::MAX } else { 1 }) {
                let Some((shards, cost)) = usages.get_mut(node) else { continue };
                shards.push(shard);
                for (index, amount) in kind.get_cost(usage).into_iter().enumerate() {
                    (cost[index], total[index]) = (cost[index] + amount, total[index] + amount);
                }
            }
        }
        let total_weight: f64 = nodes.iter().map(|node| f64::from(node.weight)).sum();
        let build_usage = |node: &&NodeInfo| {
            let (shards, cost) = usages.remove(&node.id).expect("inserted above");
            let [bytes, load] = total.map(|amount| amount * f64::from(node.weight) / total_weight);
            NodeUsage {
                node: node.id,
                shards,
                cost,
                share: [bytes.max(MIN_SHARE_BYTES), load.max(MIN_SHARE_PER_SECOND)],
            }
        };
        let mut usages: Vec<_> = nodes.iter().map(build_usage).collect();
        usages.sort_by(|left, right| left.get_pressure().total_cmp(&right.get_pressure()));
        usages
    }

    fn balance_nodes(&mut self, nodes: &[&NodeInfo], kind: SwapKind) {
        let usages = self.measure_nodes(nodes, kind);
        for donor in usages.iter().rev().take(MAX_DONOR_COUNT).filter(|donor| donor.get_pressure() > MAX_PRESSURE) {
            if self.moves.len() >= 2 * MAX_STEP_COUNT || self.busy_nodes.contains(&donor.node) {
                continue;
            }
            let recipients = usages.iter().filter(|other| !self.busy_nodes.contains(&other.node));
            let recipients =
                recipients.filter(|other| self.iter_movable_shards(donor, other.node, kind).next().is_some());
            let swaps = recipients.take(MAX_RECIPIENT_COUNT).filter_map(|other| self.find_swap(donor, other, kind));
            let Some((_, recipient, shards)) = swaps.min_by(|left, right| left.0.total_cmp(&right.0)) else { continue };
            self.busy_nodes.extend([donor.node, recipient]);
            for shard in shards {
                let previous_targets = self.layout.get_targets(shard).to_vec();
                let swap_node = |&node: &NodeId| match node {
                    _ if node == donor.node => recipient,
                    _ if node == recipient => donor.node,
                    _ => node,
                };
                let targets = previous_targets.iter().map(swap_node).collect();
                self.moves.push(ShardMove { shard, previous_targets, targets });
                self.excluded_shards.insert(shard);
            }
        }
    }

    fn iter_movable_shards(&self, from: &NodeUsage, to: NodeId, kind: SwapKind) -> impl Iterator<Item = ShardId> {
        let usable_bytes = self.usage.usable_disk_bytes.get(&to).copied().unwrap_or(0) as f64;
        let is_movable = move |shard: &ShardId| match (kind, self.layout.get_targets(*shard).contains(&to)) {
            (SwapKind::Replica, has_replica) => {
                !has_replica && (self.usage.shards[*shard as usize].stored_bytes as f64) < MAX_USED_SHARE * usable_bytes
            }
            (SwapKind::Leadership, has_replica) => {
                let leader_region = self.layout.placements.get_rule(*shard).leader_region.as_deref();
                let is_preferred = |region| self.map.nodes[&to].info.get_region() == Some(region);
                has_replica && to != from.node && leader_region.is_none_or(is_preferred)
            }
        };
        from.shards.iter().copied().filter(|shard| !self.excluded_shards.contains(shard)).filter(is_movable)
    }

    /// Returns the best swap: the higher of the two pressures after it, the recipient, and the two shards.
    fn find_swap(&self, donor: &NodeUsage, other: &NodeUsage, kind: SwapKind) -> Option<(f64, NodeId, [ShardId; 2])> {
        let is_led = |shard: ShardId, node: NodeId| self.layout.get_targets(shard)[0] == node;
        let (mut max_pressure, mut best) = (donor.get_pressure() - MIN_GAIN, None);
        for given in self.iter_movable_shards(donor, other.node, kind) {
            let returned_shards = self.iter_movable_shards(other, donor.node, kind);
            for returned in returned_shards.filter(|shard| is_led(*shard, other.node) == is_led(given, donor.node)) {
                let [given_cost, returned_cost] =
                    [given, returned].map(|shard| kind.get_cost(&self.usage.shards[shard as usize]));
                let donor_pressure = donor.compute_pressure(returned_cost, given_cost);
                let pressure = donor_pressure.max(other.compute_pressure(given_cost, returned_cost));
                if pressure < max_pressure {
                    (max_pressure, best) = (pressure, Some((pressure, other.node, [given, returned])));
                }
            }
        }
        best
    }
}
