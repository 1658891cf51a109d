//! Whether the replicas of a silent node are rebuilt on other nodes.
//!
//! A lost zone or region usually returns with its data, and witnesses carry its shards meanwhile. Rebuilding it would move a third
//! of all data into two zones, and back again. So that waits much longer than the loss of single nodes, and no rebuild
//! starts that would fill a disk. An operator's drain is not subject to either check.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, METADATA_SHARD, NodeId, NodeInfo, NodeReport, NodeState, ReplicaStatus, ShardId};

/// A zone outage is repaired after this many repair delays: 6 hours by default, after which no log is kept for it.
pub(crate) const ZONE_OUTAGE_DELAY_COUNT: u64 = 72;
/// A rebuild may take this share of a node's usable space. The rest covers growth.
pub(crate) const MAX_USED_SHARE: f64 = 0.8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairDeferral {
    ZoneOutage { zone: String, silent_count: usize, node_count: usize },
    NoCapacity { node: NodeId, required_bytes: u64, usable_bytes: u64 },
    RegionOutage { region: String, silent_count: usize, node_count: usize },
    NoSpareNode { placement: String },
}

impl fmt::Display for RepairDeferral {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ZoneOutage { zone, silent_count, node_count } => {
                write!(formatter, "{silent_count} of the {node_count} nodes of zone {zone:?} are silent")
            }
            Self::RegionOutage { region, silent_count, node_count } => {
                write!(formatter, "{silent_count} of the {node_count} nodes of region {region:?} are silent")
            }
            Self::NoSpareNode { placement } => write!(formatter, "placement {placement:?} has no spare node"),
            Self::NoCapacity { node, required_bytes, usable_bytes } => {
                write!(formatter, "node {node} would receive about {required_bytes} bytes, and has {usable_bytes} free")
            }
        }
    }
}

/// Fails if several nodes of the zone or the region of `node`, and more than half of them, have no report.
pub(crate) fn check_domains(
    map: &ClusterMap,
    node: NodeId,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> Result<(), RepairDeferral> {
    let Some(info) = map.get_node(node) else { return Ok(()) };
    let find_outage = |get_domain: fn(&NodeInfo) -> &str| {
        let members = map.nodes.values().filter(|record| record.state != NodeState::Draining);
        let members = members.filter(|record| get_domain(&record.info) == get_domain(info));
        let silent_count = members.clone().filter(|record| !reports.contains_key(&record.info.id)).count();
        let node_count = members.count();
        (silent_count > 1 && 2 * silent_count > node_count)
            .then(|| (get_domain(info).to_owned(), silent_count, node_count))
    };
    if let Some((zone, silent_count, node_count)) = find_outage(|info| &info.zone) {
        Err(RepairDeferral::ZoneOutage { zone, silent_count, node_count })
    } else if let Some((region, silent_count, node_count)) = find_outage(NodeInfo::get_widest_domain) {
        Err(RepairDeferral::RegionOutage { region, silent_count, node_count })
    } else {
        Ok(())
    }
}

fn iter_stored_shards(report: &NodeReport) -> impl Iterator<Item = ShardId> {
    let has_state = |replica: &&ReplicaStatus| !replica.is_witness && replica.shard != METADATA_SHARD;
    report.replicas.iter().filter(has_state).map(|replica| replica.shard)
}

/// Fails if a node has no room for the replicas that the layout of `next_map` adds to it, those of earlier repairs
/// included. A shard's size is that of its largest replica.
pub(crate) fn check_capacity(
    next_map: &ClusterMap,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> Result<(), RepairDeferral> {
    let mut shard_bytes = BTreeMap::<ShardId, u64>::new();
    for replica in reports.values().flat_map(|report| &report.replicas).filter(|replica| replica.stored_bytes > 0) {
        let bytes = shard_bytes.entry(replica.shard).or_default();
        *bytes = replica.stored_bytes.max(*bytes);
    }
    let (layout, mut added_bytes) = (next_map.get_layout(), BTreeMap::<NodeId, u64>::new());
    for (&shard, bytes) in &shard_bytes {
        let targets = layout.get_targets(shard).iter().filter_map(|node| reports.get(node));
        for report in targets.filter(|report| iter_stored_shards(report).all(|stored| stored != shard)) {
            *added_bytes.entry(report.node).or_default() += bytes;
        }
    }
    added_bytes.into_iter().try_for_each(|(node, required_bytes)| {
        let usable_bytes = reports[&node].usable_disk_bytes;
        match required_bytes as f64 > MAX_USED_SHARE * usable_bytes as f64 {
            true => Err(RepairDeferral::NoCapacity { node, required_bytes, usable_bytes }),
            false => Ok(()),
        }
    })
}
