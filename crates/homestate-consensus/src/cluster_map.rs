//! The cluster map: the state of the metadata group, copied to every node by gossip.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    CommandId, Error, METADATA_SHARD, NodeId, Result, SettingsDigest, ShardId,
    placement::{PlacementRule, ShardMove},
};

const MAX_SHARD_COUNT: u32 = 1 << 20;
/// Of one record. The records share no limit, so none can displace a credential. Each writer bounds its own.
const MAX_RECORD_BYTES: usize = 1 << 20;
const MAX_REPLICATION_FACTOR: u8 = 7;

fn check_record_size(key: &str, value: &[u8]) -> Result<()> {
    match key.len() + value.len() {
        ..=MAX_RECORD_BYTES => Ok(()),
        byte_count => Err(Error::InvalidChange(format!(
            "record {key:?} would have {byte_count} bytes; the limit is {MAX_RECORD_BYTES}"
        ))),
    }
}

/// What the operator configures for a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// A failure domain: `ZONE` or `REGION/ZONE`. A shard's replicas are in different regions and zones where there are enough.
    pub zone: String,
    /// The node's share of replicas is proportional to this. At least 1.
    pub weight: u32,
    /// `host:port` of the consensus listener.
    pub peer_address: String,
    /// `host:port` for devices and proxied connections. Opaque to this crate.
    pub address: String,
    /// `host:port` of the HTTP API. Opaque to this crate.
    pub http_address: String,
}

impl NodeInfo {
    pub fn get_region(&self) -> Option<&str> {
        self.zone.split_once('/').map(|(region, _)| region)
    }

    /// Returns the region, or the zone of a node without one.
    pub(crate) fn get_widest_domain(&self) -> &str {
        self.get_region().unwrap_or(&self.zone)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Silent for longer than the repair delay. Its replicas move; it becomes active again when it returns.
    Down,
    /// Its replicas move, and it gets no new ones.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub info: NodeInfo,
    pub state: NodeState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// 0 for the map built from the configuration file. Every higher version is committed.
    pub version: u64,
    pub replication_factor: u8,
    pub shard_count: u32,
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The initial voters of each group that is not yet known to have elected a leader.
    /// Only these groups may be created from nothing.
    pub new_shards: BTreeMap<ShardId, Vec<NodeId>>,
    /// Small operator records, such as a fleet-wide directive.
    pub records: BTreeMap<String, Vec<u8>>,
}

/// Every change is idempotent, because a retry may apply it twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterChange {
    /// Adds a node, or updates and reactivates the one that has the same id and `peer_address`.
    AddNode(NodeInfo),
    DrainNode(NodeId),
    /// Forgets and revokes a node that is draining or down.
    RemoveNode(NodeId),
    /// Raises the shard count.
    SetShardCount(u32),
    /// `None` deletes the record.
    SetRecord {
        key: String,
        value: Option<Vec<u8>>,
    },
    /// Sent by the nodes themselves, for automatic repair.
    MarkDown(NodeId),
    /// Sent by a node that finds itself marked down.
    MarkUp(NodeId),
    /// Sent by the leaders of new shards.
    MarkStarted(Vec<ShardId>),
    /// Makes every node refuse this one, and drains it if enough other nodes are active.
    RevokeNode(NodeId),
    /// Sent by a node whose configured addresses, zone or weight have changed. Its state stays.
    MoveNode(NodeInfo),
    /// Sent by a node with the digest of its settings that must be equal on all nodes.
    ReportSettings(NodeId, SettingsDigest),
    /// Changes nothing. The reply is a map with every change that was committed before.
    Read,
    /// As `SetRecord`, but an existing record is left as it is.
    InsertRecord {
        key: String,
        value: Vec<u8>,
    },
    /// The zones whose nodes should lead. An empty list stands for all.
    SetLeaderZones(Vec<String>),
    /// Sent by a node of an upgraded cluster once it has stored a map with a lineage.
    ReportMarkedDisk(NodeId),
    /// Sent by a node with the generation of its credentials. Every node then refuses its lower ones.
    RaiseGeneration(NodeId, u64),
    /// Sent by a leader whose term or membership version is far above those that the map knows of.
    RaiseGroupCounters {
        term: u64,
        membership_version: u32,
    },
    /// An operator's change. It applies at most once, and never after a command that its sender did not know.
    Command(CommandId, Box<ClusterChange>),
    /// Sent by the leaders of added shards, once each initial voter has created its replica or has been removed.
    MarkReplicated(Vec<ShardId>),
    /// Sent by an initial voter of added shards below `shard_count`, before it creates their replicas.
    RegisterVoter {
        node: NodeId,
        shard_count: u32,
        disk_id: u64,
        boot_id: u64,
    },
    /// Moves a shard to these nodes, with its preferred leader first, and keeps it there. An empty list ends that.
    PinShard(ShardId, Vec<NodeId>),
    /// Sent by the metadata leader, to balance bytes and load.
    BalanceShards(Vec<ShardMove>),
    /// Raises the shard count, and puts the new shards into that placement.
    AddPlacedShards(u32, PlacementRule),
    /// As `SetRecord` for each, atomically. As a command it applies only if no command has changed any of the records,
    /// and counts as a change of the first.
    SetRecords(Vec<(String, Option<Vec<u8>>)>),
}

impl ClusterMap {
    /// Builds version 0. Every node of a cluster must pass the same arguments, at every start.
    pub fn new(nodes: Vec<NodeInfo>, shard_count: u32, replication_factor: u8) -> Result<Self> {
        if !(1..=MAX_REPLICATION_FACTOR).contains(&replication_factor) || nodes.is_empty() {
            return Err(Error::InvalidConfig(format!(
                "a cluster needs at least 1 node and a replication factor from 1 to {MAX_REPLICATION_FACTOR}; \
                 got {} nodes and {replication_factor}",
                nodes.len()
            )));
        }
        let mut map = Self {
            version: 0,
            replication_factor,
            shard_count: 0,
            nodes: BTreeMap::new(),
            new_shards: BTreeMap::new(),
            records: BTreeMap::new(),
        };
        for info in nodes {
            map.change_fields(&ClusterChange::AddNode(info))?;
        }
        map.apply_change(&ClusterChange::SetShardCount(shard_count))?;
        map.new_shards.insert(METADATA_SHARD, map.get_layout().get_targets(METADATA_SHARD).to_vec());
        Ok(map)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&NodeInfo> {
        self.nodes.get(&node).map(|record| &record.info)
    }

    /// Counts the `nodes` in the region of `node`, and those in its zone.
    pub(crate) fn count_domain_nodes(&self, nodes: &[NodeId], node: NodeId) -> (usize, usize) {
        let count_nodes = |get_domain: fn(&NodeInfo) -> &str| {
            let domain = self.get_node(node).map(get_domain);
            nodes.iter().filter(|other| self.get_node(**other).map(get_domain) == domain).count()
        };
        (count_nodes(NodeInfo::get_widest_domain), count_nodes(|info| &info.zone))
    }

    pub fn contains_shard(&self, shard: ShardId) -> bool {
        shard < self.shard_count || shard == METADATA_SHARD
    }

    pub fn get_node_state(&self, node: NodeId) -> Option<NodeState> {
        self.nodes.get(&node).map(|record| record.state)
    }

    /// Leaves `version` alone, and the whole map on an error.
    pub fn apply_change(&mut self, change: &ClusterChange) -> Result<()> {
        let previous = self.clone();
        self.change_fields(change).map(|()| self.update_layout(&previous))
    }

    /// Completes any number of [`Self::change_fields`] since `previous`. Its cost follows the nodes and the shards.
    pub(crate) fn update_layout(&mut self, previous: &Self) {
        let get_inputs = |map: &Self| (map.shard_count, map.get_leader_zones());
        if self.nodes != previous.nodes || get_inputs(self) != get_inputs(previous) {
            let previous_layout = previous.get_line_layout();
            let layout = previous_layout.adapt(self);
            self.adapt_moved_shards(&previous_layout, &layout);
            let added_shards = previous.shard_count..self.shard_count;
            self.new_shards.extend(added_shards.map(|shard| (shard, layout.get_targets(shard).to_vec())));
            self.set_layout(layout);
        }
    }

    pub(crate) fn change_fields(&mut self, change: &ClusterChange) -> Result<()> {
        let reject = |reason: String| Err(Error::InvalidChange(reason));
        match *change {
            ClusterChange::AddNode(ref info) => {
                if info.id == 0 || info.id > u64::from(u32::MAX) || info.weight == 0 {
                    return reject(format!("node id {} and weight {} must be from 1 to 2^32-1", info.id, info.weight));
                }
                let is_other_host = |existing: &NodeInfo| existing.peer_address != info.peer_address;
                if self.get_node(info.id).is_some_and(is_other_host) || self.list_revoked_nodes().contains(&info.id) {
                    return reject(format!("node id {} belongs to another node or to a removed one", info.id));
                }
                self.check_placements(info.id, Some(info))?;
                self.nodes.insert(info.id, NodeRecord { info: info.clone(), state: NodeState::Active });
            }
            ClusterChange::DrainNode(node) => return self.deactivate_node(node, NodeState::Draining),
            ClusterChange::MarkDown(node) if self.get_node_state(node) == Some(NodeState::Active) => {
                return self.deactivate_node(node, NodeState::Down);
            }
            ClusterChange::MarkDown(_) => {}
            ClusterChange::MarkUp(node) => {
                if let Some(record) = self.nodes.get_mut(&node).filter(|record| record.state == NodeState::Down) {
                    record.state = NodeState::Active;
                }
            }
            ClusterChange::RemoveNode(node) => {
                if self.get_node_state(node) == Some(NodeState::Active) {
                    return reject(format!("node {node} is active; drain it first"));
                }
                self.nodes.remove(&node);
                self.revoke_nodes([node]);
            }
            ClusterChange::RevokeNode(node) => {
                // Without a spare node it stays active, as a dead node does, until it is replaced.
                let _ = self.deactivate_node(node, NodeState::Draining);
                self.revoke_nodes([node]);
            }
            ClusterChange::MoveNode(ref moved) => {
                self.check_placements(moved.id, Some(moved))?;
                if let Some(NodeRecord { info, .. }) = self.nodes.get_mut(&moved.id) {
                    *info = NodeInfo { weight: moved.weight.max(1), ..moved.clone() };
                }
            }
            ClusterChange::ReportSettings(node, digest) => self.report_settings(node, digest),
            ClusterChange::SetLeaderZones(ref zones) => {
                let is_known = |zone: &&String| self.nodes.values().any(|record| record.info.zone == **zone);
                if let Some(zone) = zones.iter().find(|zone| !is_known(zone)) {
                    return reject(format!("no node is in zone {zone:?}"));
                }
                self.set_leader_zones(zones);
            }
            ClusterChange::ReportMarkedDisk(node) => self.remove_unmarked_node(node),
            ClusterChange::RaiseGeneration(node, generation) => self.raise_node_generation(node, generation),
            ClusterChange::RaiseGroupCounters { term, membership_version } => {
                self.raise_group_counters(term, membership_version);
            }
            ClusterChange::Command(command, ref change) => return self.apply_command(command, change),
            ClusterChange::MarkReplicated(ref shards) => self.remove_added_shards(shards),
            ClusterChange::RegisterVoter { node, shard_count, disk_id, boot_id } => {
                self.register_voter(node, shard_count, disk_id, boot_id);
            }
            ClusterChange::PinShard(shard, ref targets) => return self.pin_shard(shard, targets),
            ClusterChange::BalanceShards(ref moves) => self.balance_shards(moves),
            ClusterChange::AddPlacedShards(shard_count, ref rule) => return self.add_placed_shards(shard_count, rule),
            ClusterChange::Read => {}
            ClusterChange::InsertRecord { ref key, .. } if self.records.contains_key(key) => {}
            ClusterChange::InsertRecord { ref key, ref value } => {
                return self.change_fields(&ClusterChange::SetRecord { key: key.clone(), value: Some(value.clone()) });
            }
            ClusterChange::SetShardCount(count) => {
                let minimum = self.shard_count.max(1);
                if !(minimum..=MAX_SHARD_COUNT).contains(&count) {
                    return reject(format!("shard count {count} is not in the range {minimum} to {MAX_SHARD_COUNT}"));
                }
                self.shard_count = count;
            }
            ClusterChange::SetRecord { ref key, value: Some(ref value) } => {
                check_record_size(key, value)?;
                self.records.insert(key.clone(), value.clone());
            }
            ClusterChange::SetRecord { ref key, value: None } => {
                self.records.remove(key);
            }
            ClusterChange::SetRecords(ref records) => {
                records.iter().try_for_each(|(key, value)| check_record_size(key, value.as_deref().unwrap_or(&[])))?;
                for (key, value) in records.iter().cloned() {
                    self.change_fields(&ClusterChange::SetRecord { key, value })?;
                }
            }
            ClusterChange::MarkStarted(ref shards) => {
                for shard in shards {
                    self.new_shards.remove(shard);
                }
            }
        }
        Ok(())
    }

    /// As [`Self::change_fields`]. If no spare is left for the drain of a node that `is_silent`, a down node becomes active
    /// again. The map is then as if the drain had preceded the automatic repair that took the spare.
    pub(crate) fn apply_request(&mut self, change: &ClusterChange, is_silent: impl Fn(NodeId) -> bool) -> Result<()> {
        let Err(error) = self.change_fields(change) else { return Ok(()) };
        let inner_change = if let ClusterChange::Command(_, inner_change) = change { inner_change } else { change };
        if !matches!(inner_change, &ClusterChange::DrainNode(node) if is_silent(node)) {
            return Err(error);
        }
        let apply_without_repair = |down: &NodeRecord| {
            let mut map = self.clone();
            map.change_fields(&ClusterChange::MarkUp(down.info.id)).and_then(|()| map.change_fields(change)).ok()?;
            Some(map)
        };
        let mut down_nodes = self.nodes.values().filter(|record| record.state == NodeState::Down);
        down_nodes.find_map(apply_without_repair).map(|map| *self = map).ok_or(error)
    }

    fn deactivate_node(&mut self, node: NodeId, state: NodeState) -> Result<()> {
        self.check_placements(node, None)?;
        let other_count =
            self.nodes.iter().filter(|(id, record)| **id != node && record.state == NodeState::Active).count();
        let Some(record) = self.nodes.get_mut(&node) else {
            return Err(Error::InvalidChange(format!("node {node} is not in the cluster")));
        };
        if record.state == NodeState::Active && other_count < usize::from(self.replication_factor) {
            return Err(Error::InvalidChange(format!(
                "without node {node} there are {other_count} active nodes, and the replication factor is {}",
                self.replication_factor
            )));
        }
        record.state = state;
        Ok(())
    }
}
