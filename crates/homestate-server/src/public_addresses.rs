//! Chooses the node addresses that a device is given.

use std::sync::Arc;

use homestate_consensus::{ClusterMap, Consensus, NodeState, placement::Layout};
use homestate_core::{HouseholdId, wire::AddressList};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{Node, NodeId, config::NODE_PLACEHOLDER, household::Command};

/// Keeps an invite short, and the start of every session.
const MAX_ADDRESS_COUNT: usize = 6;

pub(crate) struct PublicAddresses {
    /// `public_addresses` of the node's configuration.
    configured: Vec<String>,
    consensus: Consensus,
    /// With the map from which it was computed.
    layout: Mutex<Option<(Arc<ClusterMap>, Arc<Layout>)>>,
}

impl PublicAddresses {
    pub fn new(configured: Vec<String>, consensus: Consensus) -> Self {
        Self { configured, consensus, layout: Mutex::default() }
    }

    fn get_layout(&self, map: &Arc<ClusterMap>) -> Arc<Layout> {
        let mut layout = self.layout.lock();
        layout.take_if(|(known, _)| !Arc::ptr_eq(known, map));
        layout.get_or_insert_with(|| (map.clone(), Arc::new(map.get_layout()))).1.clone()
    }

    /// Returns the addresses at which the devices of `household` connect. They change only with the cluster.
    pub fn get_address_list(&self, household: HouseholdId) -> AddressList {
        let mut addresses = self.list_shared_addresses();
        if addresses.is_empty() {
            let map = self.consensus.get_cluster_map();
            // A session that another region relayed would leave the household's placement.
            let placements = map.get_placements();
            let is_allowed = |node: NodeId| placements.get_rule(household.shard).allows_node(&map.nodes[&node].info);
            let nodes =
                iter_active_nodes(&map).map(|(zone, (node, _))| (zone, node)).filter(|(_, node)| is_allowed(*node));
            let nodes = choose_nodes(nodes, self.get_layout(&map).get_targets(household.shard), household.suffix);
            addresses.extend(nodes.into_iter().filter_map(|node| self.get_public_address(node)));
        }
        AddressList { issued_at_ms: self.consensus.get_cluster_time_ms().unwrap_or(0) as i64, addresses }
    }

    /// Returns the address at which a device reaches exactly `node`. Behind a load balancer there may be none.
    pub fn get_public_address(&self, node: NodeId) -> Option<String> {
        let addresses = &self.configured;
        match addresses.iter().find(|address| address.contains(NODE_PLACEHOLDER)) {
            Some(template) => Some(template.replace(NODE_PLACEHOLDER, &node.to_string())),
            None if addresses.is_empty() => Some(self.consensus.get_cluster_map().get_node(node)?.address.clone()),
            None => None,
        }
    }

    /// Returns the public addresses that lead to any node.
    fn list_shared_addresses(&self) -> Vec<String> {
        self.configured.iter().filter(|address| !address.contains(NODE_PLACEHOLDER)).cloned().collect()
    }
}

/// Iterates over the zone, the id and the address of each node that is neither draining nor revoked.
fn iter_active_nodes(map: &ClusterMap) -> impl Iterator<Item = (&str, (NodeId, &str))> {
    let revoked_nodes = map.list_revoked_nodes();
    let nodes = map
        .nodes
        .values()
        .filter(move |record| record.state == NodeState::Active && !revoked_nodes.contains(&record.info.id));
    nodes.map(|record| (record.info.zone.as_str(), (record.info.id, record.info.address.as_str())))
}

/// Tells connected devices when the nodes change. A session could otherwise outlive every address that its device knows.
pub(crate) async fn push_address_lists(node: Arc<Node>) {
    let (mut maps, mut previous) = (node.consensus.watch_cluster_map(), node.consensus.get_cluster_map());
    while node.public_addresses.list_shared_addresses().is_empty() && maps.changed().await.is_ok() {
        let map = node.consensus.get_cluster_map();
        if !iter_active_nodes(&map).eq(iter_active_nodes(&previous)) {
            node.households.notify_households(|| Command::SendAddresses).await;
        }
        previous = map;
    }
}

/// Returns the shard's `targets`, and further `nodes` that `seed` selects. Each of `nodes` comes with its zone. The zones
/// take turns, so a device that tries the addresses in order passes a lost zone at its next attempt. The targets campaign
/// in their order, so that attempt usually reaches the next leader.
fn choose_nodes<'a, T: Copy + PartialEq>(
    nodes: impl Iterator<Item = (&'a str, T)>,
    targets: &[T],
    seed: u64,
) -> Vec<T> {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.shuffle(&mut SmallRng::seed_from_u64(seed));
    nodes.sort_by_key(|(_, node)| targets.iter().position(|target| target == node).unwrap_or(usize::MAX));
    let mut zones: Vec<(&str, Vec<T>)> = Vec::new();
    for (zone, address) in nodes {
        match zones.iter_mut().find(|(name, _)| *name == zone) {
            Some((_, addresses)) => addresses.push(address),
            None => zones.push((zone, vec![address])),
        }
    }
    let list_turn = |index: usize| zones.iter().filter_map(move |(_, addresses)| addresses.get(index).copied());
    (0..MAX_ADDRESS_COUNT).flat_map(list_turn).take(MAX_ADDRESS_COUNT).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn targets_come_first_consecutive_addresses_are_in_different_zones_and_every_node_is_used() {
        let nodes: Vec<String> = (0..48).map(|index| format!("{}{index}", ["a", "b", "c"][index % 3])).collect();
        let mut used = BTreeSet::new();
        for seed in 0..1000 {
            let targets = ["b4", "a9", "c2"];
            let addresses = choose_nodes(nodes.iter().map(|address| (&address[..1], address.as_str())), &targets, seed);
            assert_eq!(addresses[..3], targets);
            assert_eq!(addresses.iter().collect::<BTreeSet<_>>().len(), MAX_ADDRESS_COUNT);
            let mut pairs = addresses.iter().zip(addresses.iter().cycle().skip(1));
            assert!(pairs.all(|(address, next)| address[..1] != next[..1]), "{addresses:?}");
            used.extend(addresses);
        }
        assert_eq!(used.len(), nodes.len());
    }
}
