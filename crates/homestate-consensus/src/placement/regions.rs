//! Named placements, which confine shards to regions. They are a record of the cluster map.
//!
//! A shard gets its placement when it is added, and keeps it. A placement's regions never change, so any map that has
//! a shard, however old, allows only nodes that the latest map allows too.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};

use crate::{ClusterChange, ClusterMap, Error, NodeId, NodeInfo, NodeState, Result, ShardId};

pub const PLACEMENTS_RECORD: &str = "placements";
const MAX_PLACEMENT_COUNT: usize = 64;
const MAX_NAME_BYTES: usize = 64;

/// Where the shards of one placement may be. The default has no name, and allows every node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementRule {
    pub name: String,
    pub regions: BTreeSet<String>,
    /// One of `regions`. It holds the leaders while it is healthy.
    pub leader_region: Option<String>,
}

impl PlacementRule {
    pub fn allows_node(&self, node: &NodeInfo) -> bool {
        self.regions.is_empty() || node.get_region().is_some_and(|region| self.regions.contains(region))
    }

    /// Returns `None` for the default placement.
    pub fn get_name(&self) -> Option<&str> {
        Some(self.name.as_str()).filter(|name| !name.is_empty())
    }

    fn validate(&self) -> Result<(), String> {
        let is_valid = |character: char| character.is_alphanumeric() || "-_.".contains(character);
        if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) || !self.name.chars().all(is_valid) {
            Err(format!("its name must be 1 to {MAX_NAME_BYTES} bytes of letters, digits, '-', '_' and '.'"))
        } else if self.regions.is_empty() {
            Err("it needs at least one region".to_owned())
        } else if let Some(region) = self.leader_region.as_ref().filter(|region| !self.regions.contains(*region)) {
            Err(format!("its leader region {region:?} is not one of its regions {:?}", self.regions))
        } else {
            Ok(())
        }
    }
}

/// The named placements of a cluster, in the order of their creation, each with its shards in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placements(Vec<(PlacementRule, Vec<Range<ShardId>>)>);

impl Placements {
    /// Reads them from the `records` of a cluster map, or of a backup of one.
    pub fn from_records(records: &BTreeMap<String, Vec<u8>>) -> Result<Self> {
        let decode = |value: &Vec<u8>| postcard::from_bytes(value);
        let placements = records.get(PLACEMENTS_RECORD).map(decode).transpose();
        placements.map(Option::unwrap_or_default).map_err(|error| {
            Error::InvalidChange(format!("the record {PLACEMENTS_RECORD:?} cannot be decoded: {error}"))
        })
    }

    pub fn iter_rules(&self) -> impl Iterator<Item = &PlacementRule> {
        self.0.iter().map(|(rule, _)| rule)
    }

    pub fn get_rule(&self, shard: ShardId) -> &PlacementRule {
        static DEFAULT_RULE: PlacementRule =
            PlacementRule { name: String::new(), regions: BTreeSet::new(), leader_region: None };
        let found = self.0.iter().find(|(_, ranges)| ranges.iter().any(|range| range.contains(&shard)));
        found.map_or(&DEFAULT_RULE, |(rule, _)| rule)
    }

    /// Counts the shards below `end` of placement `name`, or else of the default placement.
    pub fn count_shards(&self, name: Option<&str>, end: ShardId) -> u32 {
        let selected = self.0.iter().filter(|(rule, _)| name.is_none_or(|name| rule.name == name));
        let lengths =
            selected.flat_map(|(_, ranges)| ranges).map(|range| range.end.min(end).saturating_sub(range.start));
        if name.is_some() { lengths.sum() } else { end - lengths.sum::<u32>() }
    }

    /// Lists the shards that [`Self::count_shards`] counts.
    pub fn list_shards(&self, name: Option<&str>, end: ShardId) -> Vec<ShardId> {
        (0..end).filter(|shard| self.get_rule(*shard).get_name() == name).collect()
    }
}

impl ClusterMap {
    pub fn get_placements(&self) -> Placements {
        self.read_record(PLACEMENTS_RECORD)
    }

    /// Fails unless `node` may store `shard`, which has `rule`.
    pub fn check_node_allowed(&self, rule: &PlacementRule, shard: ShardId, node: NodeId) -> Result<()> {
        if rule.regions.is_empty() || self.get_node(node).is_some_and(|info| rule.allows_node(info)) {
            return Ok(());
        }
        Err(Error::InvalidChange(format!(
            "shard {shard} is in placement {:?}, and needs a running node in the regions {:?}",
            rule.name, rule.regions
        )))
    }

    pub(crate) fn list_active_nodes(&self, rule: &PlacementRule) -> Vec<&NodeInfo> {
        let active = self.nodes.values().filter(|record| record.state == NodeState::Active);
        active.map(|record| &record.info).filter(|info| rule.allows_node(info)).collect()
    }

    /// Returns the zones that should lead the shards of `rule`. An empty list stands for all.
    pub(crate) fn list_leader_zones(&self, rule: &PlacementRule) -> Vec<String> {
        let Some(region) = rule.leader_region.as_deref() else { return self.get_leader_zones() };
        let nodes = self.nodes.values().map(|record| &record.info).filter(|info| info.get_region() == Some(region));
        BTreeSet::from_iter(nodes.map(|info| &info.zone)).into_iter().cloned().collect()
    }

    /// Returns a placement that would have too few active nodes if `node` became inactive, or became `replacement`.
    pub(crate) fn find_dependent_placement(&self, node: NodeId, replacement: Option<&NodeInfo>) -> Option<String> {
        let is_dependent = |rule: &&PlacementRule| {
            let nodes = self.list_active_nodes(rule);
            nodes.len() <= usize::from(self.replication_factor)
                && nodes.iter().any(|info| info.id == node)
                && !replacement.is_some_and(|info| rule.allows_node(info))
        };
        self.get_placements().iter_rules().find(is_dependent).map(|rule| rule.name.clone())
    }

    pub(crate) fn check_placements(&self, node: NodeId, replacement: Option<&NodeInfo>) -> Result<()> {
        self.find_dependent_placement(node, replacement).map_or(Ok(()), |name| {
            Err(Error::InvalidChange(format!(
                "without node {node}, placement {name:?} has fewer active nodes than the replication factor {}; add a \
                 node in its regions first",
                self.replication_factor
            )))
        })
    }

    /// Raises the shard count to `shard_count`, and gives `rule` to the new shards.
    pub(crate) fn add_placed_shards(&mut self, shard_count: u32, rule: &PlacementRule) -> Result<()> {
        let reject = |reason| Error::InvalidChange(format!("placement {:?} got no shards: {reason}", rule.name));
        rule.validate().map_err(reject)?;
        let (mut placements, first_shard) = (self.get_placements(), self.shard_count);
        let index = placements.iter_rules().position(|other| other.name == rule.name);
        if let Some(existing) = index.map(|index| &placements.0[index].0).filter(|existing| *existing != rule) {
            let leaders = existing
                .leader_region
                .as_ref()
                .map_or("no leader region".to_owned(), |region| format!("the leader region {region:?}"));
            return Err(reject(format!(
                "it has the regions {:?} and {leaders}, which cannot change",
                existing.regions
            )));
        }
        if shard_count <= first_shard {
            let is_repeated = shard_count == first_shard && placements.get_rule(shard_count.saturating_sub(1)) == rule;
            let reason = format!("the total {shard_count} must exceed the cluster's {first_shard} shards");
            return if is_repeated { Ok(()) } else { Err(reject(reason)) };
        }
        let node_count = self.list_active_nodes(rule).len();
        if node_count < usize::from(self.replication_factor) {
            return Err(reject(format!(
                "the regions {:?} have {node_count} active nodes, and the replication factor is {}",
                rule.regions, self.replication_factor
            )));
        }
        if index.is_none() && placements.0.len() >= MAX_PLACEMENT_COUNT {
            return Err(reject(format!("a cluster has at most {MAX_PLACEMENT_COUNT} placements")));
        }
        self.change_fields(&ClusterChange::SetShardCount(shard_count))?;
        let index = index.unwrap_or_else(|| {
            placements.0.push((rule.clone(), Vec::new()));
            placements.0.len() - 1
        });
        let ranges = &mut placements.0[index].1;
        let start = ranges.pop_if(|range| range.end == first_shard).map_or(first_shard, |range| range.start);
        ranges.push(start..shard_count);
        self.write_record(PLACEMENTS_RECORD, &placements);
        Ok(())
    }

    /// Returns the changes after which this map has the first `shard_count` shards of a backup with `placements`. Fails
    /// if one would be refused, or if an existing shard has another placement.
    pub fn plan_shard_restore(&self, placements: &Placements, shard_count: u32) -> Result<Vec<ClusterChange>> {
        let (own_placements, mut changes) = (self.get_placements(), Vec::new());
        for shard in 0..shard_count {
            let (rule, end) = (placements.get_rule(shard), shard + 1);
            if shard < self.shard_count && own_placements.get_rule(shard) != rule {
                return Err(Error::InvalidChange(format!(
                    "shard {shard} has another placement in the backup than in this cluster; restore into a cluster \
                     without added shards"
                )));
            }
            if shard >= self.shard_count && (end == shard_count || placements.get_rule(end) != rule) {
                changes.push(match rule.get_name() {
                    Some(_) => ClusterChange::AddPlacedShards(end, rule.clone()),
                    None => ClusterChange::SetShardCount(end),
                });
            }
        }
        let mut map = self.clone();
        changes.iter().try_for_each(|change| map.change_fields(change)).map(|()| changes)
    }
}
