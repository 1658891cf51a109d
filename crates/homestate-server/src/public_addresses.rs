//! Chooses the node addresses that a device is given.

use std::sync::Arc;

use homestate_consensus::{ClusterMap, NodeState};
use homestate_core::{HouseholdId, wire::AddressList};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{Node, household::Command};

/// Keeps an invite short, and the start of every session.
const MAX_ADDRESS_COUNT: usize = 6;

impl Node {
    /// Returns the addresses at which the devices of `household` connect. They change only with the cluster.
    pub(crate) fn get_address_list(&self, household: HouseholdId) -> AddressList {
        let addresses = if self.has_public_addresses() {
            self.config.public_addresses.clone()
        } else {
            choose_addresses(iter_active_nodes(&self.consensus.get_cluster_map()), household.suffix)
        };
        AddressList { issued_at_ms: self.consensus.get_cluster_time_ms().unwrap_or(0) as i64, addresses }
    }

    /// If so, devices may be unable to reach the nodes' own addresses, and get no leader hints.
    pub(crate) fn has_public_addresses(&self) -> bool {
        !self.config.public_addresses.is_empty()
    }
}

/// Iterates over the zone and the address of each node that is not draining.
fn iter_active_nodes(map: &ClusterMap) -> impl Iterator<Item = (&str, &str)> {
    let nodes = map.nodes.values().filter(|record| record.state == NodeState::Active);
    nodes.map(|record| (record.info.zone.as_str(), record.info.address.as_str()))
}

/// Tells connected devices when the nodes change. A session could otherwise outlive every address that its device knows.
pub(crate) async fn push_address_lists(node: Arc<Node>) {
    let (mut maps, mut previous) = (node.consensus.watch_cluster_map(), node.consensus.get_cluster_map());
    while !node.has_public_addresses() && maps.changed().await.is_ok() {
        let map = node.consensus.get_cluster_map();
        if !iter_active_nodes(&map).eq(iter_active_nodes(&previous)) {
            node.notify_households(|| Command::SendAddresses).await;
        }
        previous = map;
    }
}

/// Returns the addresses of the `nodes` that `seed` selects, which are pairs of a zone and an address. The zones take
/// turns, so a device that tries the addresses in order passes a lost zone at its next attempt.
fn choose_addresses<'a>(nodes: impl Iterator<Item = (&'a str, &'a str)>, seed: u64) -> Vec<String> {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.shuffle(&mut SmallRng::seed_from_u64(seed));
    let mut zones: Vec<(&str, Vec<&str>)> = Vec::new();
    for (zone, address) in nodes {
        match zones.iter_mut().find(|(name, _)| *name == zone) {
            Some((_, addresses)) => addresses.push(address),
            None => zones.push((zone, vec![address])),
        }
    }
    let list_turn = |index: usize| zones.iter().filter_map(move |(_, addresses)| addresses.get(index).copied());
    (0..MAX_ADDRESS_COUNT).flat_map(list_turn).take(MAX_ADDRESS_COUNT).map(str::to_owned).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn consecutive_addresses_are_in_different_zones_and_every_node_is_used() {
        let nodes: Vec<String> = (0..48).map(|index| format!("{}{index}", ["a", "b", "c"][index % 3])).collect();
        let mut used = BTreeSet::new();
        for seed in 0..1000 {
            let addresses = choose_addresses(nodes.iter().map(|address| (&address[..1], address.as_str())), seed);
            assert_eq!(addresses.iter().collect::<BTreeSet<_>>().len(), MAX_ADDRESS_COUNT);
            let mut pairs = addresses.iter().zip(addresses.iter().cycle().skip(1));
            assert!(pairs.all(|(address, next)| address[..1] != next[..1]), "{addresses:?}");
            used.extend(addresses);
        }
        assert_eq!(used.len(), nodes.len());
    }
}
