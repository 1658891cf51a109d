//! The shards whose targets differ from those of the lines, because an operator or the [balancer](super::balance) has
//! moved them. They are a record of the cluster map.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Layout, PlacementRule};
use crate::{ClusterMap, Error, NodeId, NodeState, Result, ShardId};

pub(crate) const MOVED_SHARDS_RECORD: &str = "moved_shards";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct MovedShard {
    /// Active nodes, as many as the lines give the shard and in as many regions and zones. While a node is down, those of a
    /// pin stay as they were, and the layout has their temporary replacements.
    targets: Vec<NodeId>,
    /// An operator has chosen `targets`, and the balancer leaves them alone.
    is_pinned: bool,
}

/// One shard's part of a step of the balancer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMove {
    pub shard: ShardId,
    /// The step is void unless these are still the shard's targets.
    pub previous_targets: Vec<NodeId>,
    pub targets: Vec<NodeId>,
}

impl ClusterMap {
    fn list_moved_shards(&self) -> BTreeMap<ShardId, MovedShard> {
        self.read_record(MOVED_SHARDS_RECORD)
    }

    pub fn list_pinned_shards(&self) -> BTreeSet<ShardId> {
        self.list_moved_shards().into_iter().filter(|(_, moved)| moved.is_pinned).map(|(shard, _)| shard).collect()
    }

    /// Returns the targets of every shard.
    pub fn get_layout(&self) -> Layout {
        let mut layout = self.get_line_layout();
        for (shard, moved) in self.list_moved_shards() {
            let (line_targets, rule) = (layout.get_targets(shard), layout.placements.get_rule(shard));
            if !moved.is_pinned || !self.has_down_node() {
                layout.targets[shard as usize] = moved.targets;
                continue;
            }
            let targets = self.replace_inactive_targets(&moved.targets, line_targets, rule);
            if self.check_targets(&targets, line_targets, rule).is_ok() {
                layout.targets[shard as usize] = targets;
            }
        }
        layout
    }

    fn has_down_node(&self) -> bool {
        self.nodes.values().any(|record| record.state == NodeState::Down)
    }

    /// Fails with the reason unless `rule` allows `targets`, and they are as tolerant of failures as `line_targets`.
    fn check_targets(&self, targets: &[NodeId], line_targets: &[NodeId], rule: &PlacementRule) -> Result<(), String> {
        let count_largest_domains = |nodes: &[NodeId]| {
            let counts = nodes.iter().map(|node| self.count_domain_nodes(nodes, *node));
            counts.fold((0, 0), |largest, counts| (counts.0.max(largest.0), counts.1.max(largest.1)))
        };
        let [(region_count, zone_count), (max_region_count, max_zone_count)] =
            [targets, line_targets].map(count_largest_domains);
        if let Some(node) = targets.iter().find(|node| self.get_node_state(**node) != Some(NodeState::Active)) {
            Err(format!("node {node} is not an active member"))
        } else if let Some(node) = targets.iter().find(|node| !rule.allows_node(&self.nodes[node].info)) {
            Err(format!("node {node} is outside the regions {:?} of its placement {:?}", rule.regions, rule.name))
        } else if targets.len() != line_targets.len() || BTreeSet::from_iter(targets).len() != targets.len() {
            Err(format!("a shard needs {} different nodes; got {targets:?}", line_targets.len()))
        } else if zone_count > max_zone_count {
            Err(format!("too many of the nodes {targets:?} are in one zone"))
        } else if region_count > max_region_count {
            Err(format!("too many of the nodes {targets:?} are in one region"))
        } else {
            Ok(())
        }
    }

    /// Empty `targets` return the shard to its lines.
    pub(crate) fn pin_shard(&mut self, shard: ShardId, targets: &[NodeId]) -> Result<()> {
        let reject = |reason| Error::InvalidChange(format!("shard {shard} was not moved: {reason}"));
        if shard >= self.shard_count {
            return Err(reject(format!("the cluster has {} shards", self.shard_count)));
        }
        let mut moved_shards = self.list_moved_shards();
        if targets.is_empty() {
            moved_shards.remove(&shard);
        } else {
            let layout = self.get_line_layout();
            self.check_targets(targets, layout.get_targets(shard), layout.placements.get_rule(shard))
                .map_err(reject)?;
            moved_shards.insert(shard, MovedShard { targets: targets.to_vec(), is_pinned: true });
        }
        self.write_record(MOVED_SHARDS_RECORD, &moved_shards);
        Ok(())
    }

    /// Applies all of `moves`, or none if the map has changed under one.
    pub(crate) fn balance_shards(&mut self, moves: &[ShardMove]) {
        let (line_layout, mut moved_shards) = (self.get_line_layout(), self.list_moved_shards());
        for ShardMove { shard, previous_targets, targets } in moves {
            let (line_targets, previous) = (line_layout.get_targets(*shard), moved_shards.remove(shard));
            let is_current = match &previous {
                Some(moved) => !moved.is_pinned && moved.targets == *previous_targets,
                None => *shard < self.shard_count && line_targets == previous_targets,
            };
            if !is_current
                || self.check_targets(targets, line_targets, line_layout.placements.get_rule(*shard)).is_err()
            {
                return;
            }
            if targets != line_targets {
                moved_shards.insert(*shard, MovedShard { targets: targets.clone(), is_pinned: false });
            }
        }
        self.write_record(MOVED_SHARDS_RECORD, &moved_shards);
    }

    /// Follows a change of the lines from `previous` to `layout`. A pinned shard keeps its active nodes. The balancer's
    /// move of a shard ends if the lines move that shard too, because their counts include it.
    pub(crate) fn adapt_moved_shards(&mut self, previous: &Layout, layout: &Layout) {
        let mut moved_shards = self.list_moved_shards();
        moved_shards.retain(|&shard, moved| {
            let (old_targets, line_targets) = (previous.get_targets(shard), layout.get_targets(shard));
            let rule = layout.placements.get_rule(shard);
            if moved.is_pinned && self.has_down_node() {
                return true;
            }
            if moved.is_pinned {
                moved.targets = self.replace_inactive_targets(&moved.targets, line_targets, rule);
            }
            let is_unmoved = old_targets.first() == line_targets.first()
                && BTreeSet::from_iter(old_targets) == BTreeSet::from_iter(line_targets);
            (moved.is_pinned || is_unmoved) && self.check_targets(&moved.targets, line_targets, rule).is_ok()
        });
        self.write_record(MOVED_SHARDS_RECORD, &moved_shards);
    }

    fn replace_inactive_targets(
        &self,
        targets: &[NodeId],
        line_targets: &[NodeId],
        rule: &PlacementRule,
    ) -> Vec<NodeId> {
        let mut targets = targets.to_vec();
        targets.retain(|node| {
            self.get_node_state(*node) == Some(NodeState::Active) && rule.allows_node(&self.nodes[node].info)
        });
        while targets.len() < line_targets.len() {
            let unused = line_targets.iter().copied().filter(|node| !targets.contains(node));
            let node = unused.min_by_key(|node| self.count_domain_nodes(&targets, *node));
            targets.push(node.expect("line_targets has more nodes than targets"));
        }
        targets
    }
}
