//! Target placement: a pure function of the cluster map.
//!
//! Weighted rendezvous hashing ranks the nodes for each shard, and the shard takes the best nodes of distinct
//! zones. Adding or removing a node therefore moves only replicas from or to that node.

use std::collections::BTreeMap;

use crate::{ClusterMap, METADATA_SHARD, NodeId, NodeInfo, NodeState, ShardId};

/// Up to this many nodes, preferred leaders are balanced over all shards. That costs nodes x shards hashes on
/// every node at each change of the node list, so larger clusters prefer each shard's best-ranked node.
const MAX_BALANCED_NODE_COUNT: usize = 64;

/// The finalizer of SplitMix64. Placement depends on it, so it must never change.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// An exponential variate with rate `info.weight`. The lowest wins.
fn compute_score(shard: ShardId, info: &NodeInfo) -> f64 {
    let hash = mix_bits(mix_bits(info.id << 32 | u64::from(shard)).wrapping_add(0x9e37_79b9_7f4a_7c15));
    let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    -uniform.ln() / f64::from(info.weight)
}

/// Every node of the map, whatever its state, best first. Former holders of the shard are near the front.
pub fn rank_nodes(map: &ClusterMap, shard: ShardId) -> Vec<NodeId> {
    let mut scores: Vec<_> = map.nodes.iter().map(|(id, record)| (compute_score(shard, &record.info), *id)).collect();
    scores.sort_by(|left, right| left.0.total_cmp(&right.0));
    scores.into_iter().map(|(_, id)| id).collect()
}

/// The active nodes that should hold `shard`. A zone is repeated only if every other zone is used as often.
pub fn select_nodes(map: &ClusterMap, shard: ShardId) -> Vec<NodeId> {
    let active = map.nodes.values().filter(|record| record.state == NodeState::Active);
    let mut candidates: Vec<_> = active.map(|record| (0u8, compute_score(shard, &record.info), &record.info)).collect();
    let mut selected = Vec::new();
    while selected.len() < usize::from(map.replication_factor) {
        let best = (0..candidates.len()).min_by(|&left, &right| {
            let (left, right) = (&candidates[left], &candidates[right]);
            left.0.cmp(&right.0).then(left.1.total_cmp(&right.1))
        });
        let Some(best) = best else { break };
        let (_, _, info) = candidates.swap_remove(best);
        selected.push(info.id);
        for (zone_use_count, _, other) in &mut candidates {
            *zone_use_count += u8::from(other.zone == info.zone);
        }
    }
    selected
}

/// A cache of targets. Call [`clear`](Self::clear) when the map's nodes or shard count change.
#[derive(Debug, Default)]
pub struct Placement {
    targets: BTreeMap<ShardId, Vec<NodeId>>,
}

impl Placement {
    pub fn clear(&mut self) {
        self.targets.clear();
    }

    /// The nodes that should hold `shard`, with the preferred leader first.
    pub fn get_targets(&mut self, map: &ClusterMap, shard: ShardId) -> &[NodeId] {
        if self.targets.is_empty() && map.nodes.len() <= MAX_BALANCED_NODE_COUNT {
            self.balance_leaders(map);
        }
        self.targets.entry(shard).or_insert_with(|| select_nodes(map, shard))
    }

    /// Orders the shards that prefer `node`: returns the index of `shard` and their number, or `None` if it is not one
    /// of them. In a large cluster both are estimates, because the exact ones need the targets of every shard.
    pub(crate) fn find_turn(&mut self, map: &ClusterMap, shard: ShardId, node: NodeId) -> Option<(u64, u64)> {
        if shard == METADATA_SHARD || self.get_targets(map, shard).first() != Some(&node) {
            return None;
        }
        if map.nodes.len() > MAX_BALANCED_NODE_COUNT {
            let turn_count = u64::from(map.shard_count).div_ceil(map.nodes.len() as u64);
            return Some((mix_bits(shard.into()) % turn_count, turn_count));
        }
        let count_preferring =
            |end| self.targets.range(..end).filter(|(_, targets)| targets.first() == Some(&node)).count() as u64;
        Some((count_preferring(shard), count_preferring(map.shard_count)))
    }

    /// Gives each shard in turn to the target that leads the fewest shards for its weight. The
    /// other targets succeed it in order, so a node's shards are spread over its successors too.
    fn balance_leaders(&mut self, map: &ClusterMap) {
        let mut successor_counts = BTreeMap::<[NodeId; 2], u32>::new();
        let mut leader_counts = BTreeMap::<NodeId, u32>::new();
        for shard in (0..map.shard_count).chain([METADATA_SHARD]) {
            let mut nodes = select_nodes(map, shard);
            let compute_load = |index: usize| {
                let leader_count = leader_counts.get(&nodes[index]).copied().unwrap_or(0);
                f64::from(leader_count + 1) / f64::from(map.nodes[&nodes[index]].info.weight)
            };
            let best = (0..nodes.len()).min_by(|&left, &right| compute_load(left).total_cmp(&compute_load(right)));
            if let Some(best) = best {
                nodes[..=best].rotate_right(1);
                *leader_counts.entry(nodes[0]).or_default() += 1;
            }
            if let [leader, successors @ ..] = &mut nodes[..] {
                successors.sort_by_key(|successor| successor_counts.get(&[*leader, *successor]).copied());
                successors.first().inspect(|first| *successor_counts.entry([*leader, **first]).or_default() += 1);
            }
            self.targets.insert(shard, nodes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_succeeds_to_more_than_half_of_another_nodes_shards() {
        let build_node = |id: NodeId| NodeInfo {
            id,
            zone: (id % 3).to_string(),
            weight: 1,
            peer_address: String::new(),
            address: String::new(),
            http_address: String::new(),
        };
        let (map, mut placement) =
            (ClusterMap::new((1..=6).map(build_node).collect::<Vec<_>>(), 48, 3).unwrap(), Placement::default());
        let mut shard_counts = BTreeMap::<_, u32>::new();
        for shard in 0..map.shard_count {
            *shard_counts.entry(placement.get_targets(&map, shard)[..2].to_vec()).or_default() += 1;
        }
        assert!(shard_counts.values().all(|count| *count <= 4), "{shard_counts:?}");
    }
}
