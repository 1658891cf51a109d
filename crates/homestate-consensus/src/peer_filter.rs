//! Decides whose packets count, from a peer's [incarnation](crate::incarnation) and its generation.
//!
//! Each reissue of a node's credentials raises its *generation*. Of two processes with one node id, only that with the
//! higher one counts. A replica votes only after the other voters have stored its generation, so they refuse its
//! predecessor before the map has it.

use std::collections::BTreeMap;

use crate::{
    ClusterMap, NodeId,
    incarnation::{DiskIdentity, DiskRelation, Lineage},
    node::PeerIdentity,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerClass {
    Current,
    /// See [`DiskRelation::MapNeeded`].
    MapNeeded,
    Foreign,
    /// Another process has its node id and a higher generation.
    Superseded,
}

#[derive(Default)]
pub(crate) struct PeerFilter {
    pub generation: u64,
    pub disk: DiskIdentity,
    pub lineage: Lineage,
    /// The highest of each node, from the map and from its packets. 0 has no key.
    generations: BTreeMap<NodeId, u64>,
    /// This node started with a cluster id and no lineage. If it gets the id later, its peers may only lag.
    requires_cluster_id: bool,
}

impl PeerFilter {
    pub fn new(generation: u64, map: &ClusterMap) -> Self {
        let (generations, requires_cluster_id) =
            (map.list_heard_generations(), map.has_cluster_id() && !map.has_lineage());
        let mut filter = Self { generation, generations, requires_cluster_id, ..Self::default() };
        filter.set_map(map);
        filter
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        (self.disk, self.lineage) = (map.get_disk_identity(), map.get_lineage());
        if self.requires_cluster_id && !map.has_lineage() {
            self.lineage.refuse_unmarked_disks();
        }
        map.list_node_generations().into_iter().for_each(|(node, generation)| self.raise_generation(node, generation));
    }

    pub fn get_generation(&self, node: NodeId) -> u64 {
        self.generations.get(&node).copied().unwrap_or(0)
    }

    pub fn list_uncommitted_generations(&self, map: &ClusterMap) -> BTreeMap<NodeId, u64> {
        let (mut generations, committed) = (self.generations.clone(), map.list_node_generations());
        generations.retain(|node, generation| committed.get(node) < Some(generation));
        generations
    }

    fn raise_generation(&mut self, node: NodeId, generation: u64) {
        if generation > self.get_generation(node) {
            self.generations.insert(node, generation);
        }
    }

    /// Also records the generation of a peer that is not foreign.
    pub fn classify_peer(&mut self, node: NodeId, identity: &PeerIdentity) -> PeerClass {
        let relation = match self.disk {
            DiskIdentity::Empty => DiskRelation::Compatible,
            _ => self.lineage.compare_disk(node, identity.disk),
        };
        let class = match relation {
            DiskRelation::Foreign => return PeerClass::Foreign,
            _ if identity.generation < self.get_generation(node) => return PeerClass::Superseded,
            DiskRelation::MapNeeded => PeerClass::MapNeeded,
            DiskRelation::Compatible => PeerClass::Current,
        };
        self.raise_generation(node, identity.generation);
        class
    }

    pub fn build_identity(&self, recipient: NodeId) -> PeerIdentity {
        let (disk, generation, recipient_generation) = (self.disk, self.generation, self.get_generation(recipient));
        PeerIdentity { disk, generation, recipient_generation, ..PeerIdentity::default() }
    }
}
