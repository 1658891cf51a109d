//! Chooses each shard's preferred leader and the order of its successors.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::RangeInclusive,
};

use super::shares::get_allowed_counts;
use crate::{NodeId, NodeInfo};

#[derive(Default)]
struct Load {
    /// 0 outside the preferred zones.
    expected_count: f64,
    leader_count: usize,
    shards: Vec<usize>,
}

struct Assignment<'a> {
    targets: &'a [Vec<NodeId>],
    leaders: Vec<NodeId>,
    loads: BTreeMap<NodeId, Load>,
}

impl Load {
    fn get_allowed_counts(&self) -> RangeInclusive<usize> {
        get_allowed_counts(self.expected_count, self.expected_count)
    }

    /// Whether the node can give up a shard, or take one.
    fn has_slack(&self, gives: bool) -> bool {
        let (minimum, maximum) = self.get_allowed_counts().into_inner();
        if gives { self.leader_count > minimum } else { self.leader_count < maximum }
    }
}

impl Assignment<'_> {
    fn get_load(&mut self, node: NodeId) -> &mut Load {
        self.loads.get_mut(&node).expect("every target is an active node")
    }

    /// Makes `start` give up one shard or take one, along the shortest chain of nodes that ends at one with slack.
    /// Returns `false` if there is none.
    fn shift_leadership(&mut self, start: NodeId, gives: bool) -> bool {
        // By node that the search has reached: the node before it, and the shard that passes between the two.
        let (mut steps, mut queue) = (BTreeMap::from([(start, (start, 0))]), VecDeque::from([start]));
        while let Some(mut node) = queue.pop_front() {
            if node != start && self.loads[&node].has_slack(!gives) {
                while node != start {
                    let (previous, shard) = steps[&node];
                    let (donor, recipient) = if gives { (previous, node) } else { (node, previous) };
                    self.leaders[shard] = recipient;
                    self.get_load(donor).leader_count -= 1;
                    self.get_load(recipient).leader_count += 1;
                    node = previous;
                }
                return true;
            }
            for &shard in self.loads[&node].shards.iter().filter(|shard| (self.leaders[**shard] == node) == gives) {
                let is_next = |next: &&NodeId| {
                    if gives { self.loads[next].expected_count > 0.0 } else { **next == self.leaders[shard] }
                };
                for &next in self.targets[shard].iter().filter(is_next) {
                    if let Entry::Vacant(step) = steps.entry(next) {
                        step.insert((node, shard));
                        queue.push_back(next);
                    }
                }
            }
        }
        false
    }
}

/// Balances the leaders by weight over the `nodes` of `leader_zones`, or over all if those have none. A shard keeps
/// its leader in `previous_targets` where the balance allows it.
pub(super) fn order_targets(
    targets: &mut [Vec<NodeId>],
    previous_targets: &[Vec<NodeId>],
    nodes: &[&NodeInfo],
    leader_zones: &[String],
) {
    let has_preference = nodes.iter().any(|node| leader_zones.contains(&node.zone));
    let get_weight = |node: &NodeInfo| {
        if !has_preference || leader_zones.contains(&node.zone) { f64::from(node.weight) } else { 0.0 }
    };
    let shards_per_weight = targets.len() as f64 / nodes.iter().map(|node| get_weight(node)).sum::<f64>();
    let build_load =
        |node: &&NodeInfo| (node.id, Load { expected_count: get_weight(node) * shards_per_weight, ..Load::default() });
    let mut assignment = Assignment { targets, leaders: Vec::new(), loads: nodes.iter().map(build_load).collect() };
    for (shard, nodes) in assignment.targets.iter().enumerate() {
        let previous_leader = previous_targets.get(shard).and_then(|nodes| nodes.first());
        let get_cost = |node: &NodeId| {
            let load = &assignment.loads[node];
            let is_kept = previous_leader == Some(node) && load.expected_count > 0.0;
            if is_kept { 0.0 } else { (load.leader_count + 1) as f64 / load.expected_count }
        };
        let leader =
            *nodes.iter().min_by(|left, right| get_cost(left).total_cmp(&get_cost(right))).expect("a node is active");
        assignment.leaders.push(leader);
        assignment.get_load(leader).leader_count += 1;
        nodes.iter().for_each(|node| assignment.get_load(*node).shards.push(shard));
    }
    for node in nodes {
        let (minimum, maximum) = assignment.loads[&node.id].get_allowed_counts().into_inner();
        while assignment.loads[&node.id].leader_count > maximum && assignment.shift_leadership(node.id, true) {}
        while assignment.loads[&node.id].leader_count < minimum && assignment.shift_leadership(node.id, false) {}
    }

    // A failed node's shards are spread over its successors.
    let Assignment { leaders, loads, .. } = assignment;
    let mut successor_counts = BTreeMap::<[NodeId; 2], u32>::new();
    for (nodes, leader) in targets.iter_mut().zip(leaders) {
        nodes.sort_by_key(|node| {
            (*node != leader, loads[node].expected_count == 0.0, successor_counts.get(&[leader, *node]).copied())
        });
        nodes.get(1).inspect(|successor| *successor_counts.entry([leader, **successor]).or_default() += 1);
    }
}
