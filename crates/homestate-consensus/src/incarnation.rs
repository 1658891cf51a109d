//! Which history a disk belongs to.
//!
//! Terms, replica ids and map versions can be compared only within one history. So the map holds its *lineage*: a
//! random id from the cluster's first map, and one more from each recreation of the metadata group. A cluster that is
//! restored from empty disks has a lineage of its own. No clock takes part.
//!
//! A map of a release before 0.3.0 has no lineage, and a disk with such a map is *unmarked*. The metadata leader adds one,
//! with the list of the members. Each leaves the list once it has stored that map, and is then refused with an
//! unmarked disk.
//!
//! A cluster that was restored by such a release has a cluster id, which identifies its disks. A disk without that id
//! may be the lost cluster's, so it is refused from the upgrade on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeId};

const LINEAGE_RECORD: &str = "lineage";
/// The version of the survivor's map from which the last incarnation began.
const SURVIVING_VERSION_RECORD: &str = "surviving_version";
/// Drawn by the server at a cluster's first backup or restore. It identifies the history of a map without a lineage.
const CLUSTER_ID_RECORD: &str = "cluster_id";
/// The versions of each incarnation start at a multiple of this, above all that a lost node may hold.
const VERSIONS_PER_INCARNATION: u64 = 1 << 32;

/// What a node tells its peers about its map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskIdentity {
    /// The node has only the map of its configuration file.
    #[default]
    Empty,
    Unmarked {
        map_version: u64,
    },
    /// `index` and `id` are those of the last incarnation, and `first_id` is that of the first.
    Marked {
        first_id: u64,
        index: u32,
        id: u64,
        shard_count: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskRelation {
    Compatible,
    /// One of the two nodes must adopt the other's map before they exchange anything else.
    MapNeeded,
    Foreign,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Incarnation {
    id: u64,
    /// The term in which the metadata group was recreated, or 0.
    first_term: u64,
    /// The shards at its start. A further shard of an earlier incarnation is unrelated to this one's with the same id.
    shard_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    incarnations: Vec<Incarnation>,
    /// The members that may have an unmarked disk.
    pub unmarked_nodes: BTreeSet<NodeId>,
    max_unmarked_version: u64,
}

impl Lineage {
    pub fn get_first_metadata_term(&self) -> u64 {
        self.incarnations.last().map_or(0, |incarnation| incarnation.first_term)
    }

    pub fn refuse_unmarked_disks(&mut self) {
        self.max_unmarked_version = 0;
    }

    pub fn compare_disk(&self, node: NodeId, disk: DiskIdentity) -> DiskRelation {
        use DiskRelation::{Compatible, Foreign, MapNeeded};
        let Some(first) = self.incarnations.first() else {
            return if matches!(disk, DiskIdentity::Marked { .. }) { MapNeeded } else { Compatible };
        };
        let is_listed = self.unmarked_nodes.contains(&node);
        match disk {
            DiskIdentity::Empty => Compatible,
            DiskIdentity::Unmarked { map_version } if is_listed && map_version <= self.max_unmarked_version => {
                MapNeeded
            }
            DiskIdentity::Marked { first_id, index, id, shard_count } if first_id == first.id => {
                match self.incarnations.get(index as usize..).unwrap_or_default() {
                    [] => MapNeeded,
                    [last] if last.id == id => Compatible,
                    [earlier, next, ..] if earlier.id == id && shard_count <= next.shard_count => MapNeeded,
                    _ => Foreign,
                }
            }
            _ => Foreign,
        }
    }
}

impl ClusterMap {
    pub(crate) fn has_lineage(&self) -> bool {
        self.records.contains_key(LINEAGE_RECORD)
    }

    pub(crate) fn has_cluster_id(&self) -> bool {
        self.records.contains_key(CLUSTER_ID_RECORD)
    }

    pub(crate) fn get_lineage(&self) -> Lineage {
        if self.has_lineage() || self.version == 0 {
            return self.read_record(LINEAGE_RECORD);
        }
        let derive_incarnation = |cluster_id: &Vec<u8>| Incarnation {
            id: crc32fast::hash(cluster_id).into(),
            first_term: 0,
            shard_count: self.shard_count,
        };
        Lineage {
            incarnations: self.records.get(CLUSTER_ID_RECORD).map(derive_incarnation).into_iter().collect(),
            unmarked_nodes: self.nodes.keys().copied().collect(),
            max_unmarked_version: self.version,
        }
    }

    pub(crate) fn get_disk_identity(&self) -> DiskIdentity {
        let incarnations = self.get_lineage().incarnations;
        match incarnations.first().zip(incarnations.last()) {
            Some((first, last)) => DiskIdentity::Marked {
                first_id: first.id,
                index: incarnations.len() as u32 - 1,
                id: last.id,
                shard_count: self.shard_count,
            },
            None if self.version == 0 => DiskIdentity::Empty,
            None => DiskIdentity::Unmarked { map_version: self.version },
        }
    }

    /// Whether this is a later map of the history to which `previous`, the map of `node`, belongs.
    pub(crate) fn is_successor_of(&self, previous: &Self, node: NodeId) -> bool {
        let lineage = self.get_lineage();
        self.version > previous.version
            && lineage.incarnations.len() >= previous.get_lineage().incarnations.len()
            && lineage.compare_disk(node, previous.get_disk_identity()) != DiskRelation::Foreign
    }

    /// Stores the lineage of a map that has none. `id` must be random.
    pub fn create_lineage(&mut self, id: u64) {
        let mut lineage = self.get_lineage();
        if lineage.incarnations.is_empty() {
            lineage.incarnations.push(Incarnation { id, first_term: 0, shard_count: self.shard_count });
        } else {
            lineage.refuse_unmarked_disks();
        }
        self.write_record(LINEAGE_RECORD, &lineage);
        // A recreation by a release before 0.3.0 may have left a lost node with a higher version.
        self.version = self.version.next_multiple_of(VERSIONS_PER_INCARNATION);
    }

    /// Makes this the first map of a metadata group that is recreated in `first_term`. `id` must be random.
    pub fn add_incarnation(&mut self, id: u64, first_term: u64) {
        if !self.has_lineage() {
            self.create_lineage(id);
        }
        let mut lineage = self.get_lineage();
        lineage.incarnations.push(Incarnation { id, first_term, shard_count: self.shard_count });
        self.write_record(LINEAGE_RECORD, &lineage);
        self.write_record(SURVIVING_VERSION_RECORD, &Some(self.version));
        self.version = (self.version + 1).next_multiple_of(VERSIONS_PER_INCARNATION);
    }

    /// Reports whether the metadata group has ever been recreated, so that the map may lack confirmed changes.
    pub fn is_recreated(&self) -> bool {
        self.records.contains_key(SURVIVING_VERSION_RECORD)
    }

    /// Returns the version at which the metadata group was last recreated, or began.
    pub fn get_incarnation_start(&self) -> u64 {
        self.version - self.version % VERSIONS_PER_INCARNATION
    }

    /// Reports whether the last recreation of the metadata group began from a map that precedes `version`.
    pub fn has_lost_version(&self, version: u64) -> bool {
        let surviving_version: Option<u64> = self.read_record(SURVIVING_VERSION_RECORD);
        surviving_version.is_some_and(|surviving| surviving < version) && !self.is_in_current_incarnation(version)
    }

    /// Reports whether the metadata group has not been recreated since it had `version`.
    pub fn is_in_current_incarnation(&self, version: u64) -> bool {
        version / VERSIONS_PER_INCARNATION == self.version / VERSIONS_PER_INCARNATION
    }

    pub(crate) fn remove_unmarked_node(&mut self, node: NodeId) {
        let mut lineage: Lineage = self.read_record(LINEAGE_RECORD);
        lineage.unmarked_nodes.remove(&node);
        self.write_record(LINEAGE_RECORD, &lineage);
    }
}

#[cfg(test)]
mod tests {
    use super::{DiskRelation::*, *};
    use crate::simulation::build_node_info;

    fn build_unmarked_map(version: u64, cluster_id: Option<u8>) -> ClusterMap {
        let mut map = ClusterMap { version, ..ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap() };
        map.records.extend(cluster_id.map(|id| (CLUSTER_ID_RECORD.to_owned(), vec![id])));
        map
    }

    fn compare_maps(own: &ClusterMap, node: NodeId, other: &ClusterMap) -> DiskRelation {
        own.get_lineage().compare_disk(node, other.get_disk_identity())
    }

    #[test]
    fn cluster_restored_before_the_upgrade_refuses_the_lost_clusters_disks() {
        let restored = build_unmarked_map(5, Some(1));
        let mut upgraded = restored.clone();
        upgraded.create_lineage(7);
        assert!(upgraded.is_successor_of(&restored, 3) && compare_maps(&upgraded, 3, &restored) == Compatible);
        for (node, version, cluster_id) in [(3, 2, Some(2)), (3, 50, Some(2)), (3, 50, None), (4, 2, None)] {
            let lost = build_unmarked_map(version, cluster_id);
            for current in [&restored, &upgraded] {
                assert_eq!(compare_maps(current, node, &lost), Foreign);
                assert!(!lost.is_successor_of(current, 1) && !current.is_successor_of(&lost, node));
            }
        }
    }

    #[test]
    fn member_may_be_unmarked_only_until_it_has_stored_the_lineage() {
        let (lagging, mut map) = (build_unmarked_map(4, None), build_unmarked_map(5, None));
        map.create_lineage(7);
        let compare = |map: &ClusterMap| compare_maps(map, 3, &lagging);
        assert_eq!((compare(&map), map.is_successor_of(&lagging, 3)), (MapNeeded, true));
        map.remove_unmarked_node(3);
        assert_eq!((compare(&map), map.is_successor_of(&lagging, 3)), (Foreign, false));
    }

    #[test]
    fn recreation_loses_only_the_versions_after_that_of_the_survivor() {
        let mut map = build_unmarked_map(5, None);
        map.create_lineage(7);
        let version = map.version;
        assert!(!map.has_lost_version(version + 1));
        map.add_incarnation(8, 1);
        assert_eq!([version, version + 1, map.version].map(|other| map.has_lost_version(other)), [false, true, false]);
    }

    #[test]
    fn recreation_succeeds_only_the_incarnation_and_the_shards_that_it_knew() {
        let mut original = build_unmarked_map(0, None);
        original.create_lineage(7);
        let [first, mut second] = [8, 9].map(|id| {
            let mut map = original.clone();
            map.add_incarnation(id, 1);
            map
        });
        (original.version, second.version) = (1_000, second.version + 1);
        assert!(first.is_successor_of(&original, 1) && !original.is_successor_of(&first, 1));
        assert!(compare_maps(&first, 2, &second) == Foreign && !second.is_successor_of(&first, 1));
        original.shard_count += 1;
        assert!(compare_maps(&first, 2, &original) == Foreign && !first.is_successor_of(&original, 2));
    }
}
