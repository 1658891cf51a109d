//! The records of the cluster map that this crate interprets: added shards, revoked nodes, and the agreement on settings.
//!
//! Some settings are in each node's own configuration and must be equal on all nodes. A node reports a digest of
//! them, and takes no leadership while it differs from the cluster's. The cluster's digest changes when a majority
//! of the nodes that had it report the same new one. So a rolling restart changes it, and added nodes never do.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ClusterMap, NodeId, ShardId};

pub(crate) const ADDED_SHARDS_RECORD: &str = "added_shards";
/// Followed by a node id. Only release 0.3.0 wrote it, to complete all pending registrations of that node.
const REGISTRATION_RECORD_PREFIX: &str = "voter_registration/";
pub const LEADER_ZONES_RECORD: &str = "leader_zones";
const REVOKED_NODES_RECORD: &str = "revoked_nodes";
const AGREEMENT_RECORD: &str = "settings_agreement";
/// The digest of each node that differs from the agreement.
const DISAGREEMENTS_RECORD: &str = "settings_disagreements";
const GENERATIONS_RECORD: &str = "node_generations";
/// Only in the copy that a node stores in its WAL.
const HEARD_GENERATIONS_RECORD: &str = "heard_generations";
/// Only in that copy too.
const DISK_ID_RECORD: &str = "disk_id";
const GROUP_COUNTERS_RECORD: &str = "group_counters";

/// 0 stands for the default settings, with which a cluster starts.
pub type SettingsDigest = u128;

pub(crate) type InitialVoters = Vec<(NodeId, VoterRegistration)>;

/// Where an initial voter of an added shard may have created its replica.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum VoterRegistration {
    /// Nowhere, unless release 0.3.0 found that it might run an earlier release, which has no registration.
    Pending { may_have_replica: bool },
    /// Only on that disk, and in no boot before `boot_id`. That is 0 if no such boot is known.
    Complete { disk_id: u64, boot_id: u64 },
    /// On any disk: a lost metadata group may have committed a registration.
    Lost,
}

impl VoterRegistration {
    /// Changes only a pending registration.
    fn mark_complete(&mut self, disk_id: u64, boot_id: u64) {
        if let Self::Pending { may_have_replica } = *self {
            *self = Self::Complete { disk_id, boot_id: if may_have_replica { 0 } else { boot_id } };
        }
    }
}

fn format_registration_key(node: NodeId) -> String {
    format!("{REGISTRATION_RECORD_PREFIX}{node}")
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Agreement {
    digest: SettingsDigest,
    /// The nodes that have reported `digest`. `None`, before the first change, stands for every node.
    voters: Option<BTreeSet<NodeId>>,
}

impl ClusterMap {
    /// The shards that were added to the running cluster, and of which an initial voter may not have created its replica.
    pub(crate) fn list_added_shards(&self) -> BTreeMap<ShardId, InitialVoters> {
        let mut added_shards: BTreeMap<ShardId, InitialVoters> = self.read_record(ADDED_SHARDS_RECORD);
        for (voter, registration) in added_shards.values_mut().flatten() {
            if let Some((disk_id, boot_id)) = self.read_record(&format_registration_key(*voter)) {
                registration.mark_complete(disk_id, boot_id);
            }
        }
        added_shards
    }

    /// `added_shards` must derive from [`Self::list_added_shards`], which includes the registration records.
    fn set_added_shards(&mut self, added_shards: &BTreeMap<ShardId, InitialVoters>) {
        self.records.retain(|key, _| !key.starts_with(REGISTRATION_RECORD_PREFIX));
        self.write_record(ADDED_SHARDS_RECORD, added_shards);
    }

    /// Records the shards from `first_shard` on, which no committed map may have.
    pub(crate) fn record_added_shards(&mut self, first_shard: ShardId) {
        let registration = VoterRegistration::Pending { may_have_replica: false };
        let mut added_shards = self.list_added_shards();
        for (shard, voters) in self.new_shards.range(first_shard..self.shard_count) {
            added_shards.insert(*shard, voters.iter().map(|node| (*node, registration)).collect());
        }
        self.set_added_shards(&added_shards);
    }

    /// Returns the added shards of which `node` is an initial voter.
    pub(crate) fn list_registrations(&self, node: NodeId) -> BTreeMap<ShardId, VoterRegistration> {
        let find_own =
            |(shard, voters): (_, InitialVoters)| Some((shard, voters.iter().find(|voter| voter.0 == node)?.1));
        self.list_added_shards().into_iter().filter_map(find_own).collect()
    }

    /// Completes the pending registrations of `node` in the shards below `shard_count`.
    pub(crate) fn register_voter(&mut self, node: NodeId, shard_count: u32, disk_id: u64, boot_id: u64) {
        let mut added_shards = self.list_added_shards();
        let voters = added_shards.range_mut(..shard_count).flat_map(|(_, voters)| voters);
        for (_, registration) in voters.filter(|(voter, _)| *voter == node) {
            registration.mark_complete(disk_id, boot_id);
        }
        self.set_added_shards(&added_shards);
    }

    /// For the first map of a recreated metadata group.
    pub(crate) fn mark_registrations_lost(&mut self) {
        let mut added_shards = self.list_added_shards();
        for (_, registration) in added_shards.values_mut().flatten() {
            if matches!(registration, VoterRegistration::Pending { .. }) {
                *registration = VoterRegistration::Lost;
            }
        }
        self.set_added_shards(&added_shards);
    }

    pub(crate) fn remove_added_shards(&mut self, shards: &[ShardId]) {
        let mut added_shards = self.list_added_shards();
        shards.iter().for_each(|shard| _ = added_shards.remove(shard));
        self.set_added_shards(&added_shards);
    }

    pub fn get_leader_zones(&self) -> Vec<String> {
        self.read_record(LEADER_ZONES_RECORD)
    }

    pub(crate) fn set_leader_zones(&mut self, zones: &[String]) {
        self.write_record(LEADER_ZONES_RECORD, &zones.iter().cloned().collect::<BTreeSet<_>>());
    }

    /// The nodes that every other node refuses. Their ids are never used again.
    pub fn list_revoked_nodes(&self) -> BTreeSet<NodeId> {
        self.read_record(REVOKED_NODES_RECORD)
    }

    /// Only for version 0, with the same `nodes` on every node. Later versions change by `ClusterChange`.
    pub fn revoke_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let mut revoked = self.list_revoked_nodes();
        revoked.extend(nodes);
        self.write_record(REVOKED_NODES_RECORD, &revoked);
    }

    /// The highest generation with which each reissued node has run.
    pub fn list_node_generations(&self) -> BTreeMap<NodeId, u64> {
        self.read_record(GENERATIONS_RECORD)
    }

    pub(crate) fn raise_node_generation(&mut self, node: NodeId, generation: u64) {
        let mut generations = self.list_node_generations();
        generations.entry(node).and_modify(|known| *known = generation.max(*known)).or_insert(generation);
        self.write_record(GENERATIONS_RECORD, &generations);
    }

    /// The generations that the node which stored this map had heard, and that were not committed.
    pub(crate) fn list_heard_generations(&self) -> BTreeMap<NodeId, u64> {
        self.read_record(HEARD_GENERATIONS_RECORD)
    }

    pub(crate) fn copy_with_local_records(&self, generations: &BTreeMap<NodeId, u64>, disk_id: u64) -> Self {
        let mut map = self.clone();
        map.write_record(HEARD_GENERATIONS_RECORD, generations);
        map.write_record(DISK_ID_RECORD, &disk_id);
        map
    }

    pub(crate) fn get_disk_id(&self) -> u64 {
        self.read_record(DISK_ID_RECORD)
    }

    /// The highest term and the highest membership version that any group has reported.
    pub(crate) fn get_group_counters(&self) -> (u64, u32) {
        self.read_record(GROUP_COUNTERS_RECORD)
    }

    pub(crate) fn raise_group_counters(&mut self, term: u64, membership_version: u32) {
        let (known_term, known_version) = self.get_group_counters();
        self.write_record(GROUP_COUNTERS_RECORD, &(term.max(known_term), membership_version.max(known_version)));
    }

    pub fn get_settings_digest(&self) -> SettingsDigest {
        self.read_record::<Agreement>(AGREEMENT_RECORD).digest
    }

    /// Whether the last report of `node` differs from the cluster's settings.
    pub fn has_different_settings(&self, node: NodeId) -> bool {
        self.read_disagreements().contains_key(&node)
    }

    /// Whether `ClusterChange::ReportSettings` would change the map.
    pub fn needs_settings_report(&self, node: NodeId, digest: SettingsDigest) -> bool {
        let mut map = self.clone();
        map.report_settings(node, digest);
        map.records != self.records
    }

    pub(crate) fn report_settings(&mut self, node: NodeId, digest: SettingsDigest) {
        let (mut agreement, mut disagreements) =
            (self.read_record::<Agreement>(AGREEMENT_RECORD), self.read_disagreements());
        let revoked = self.list_revoked_nodes();
        let is_member = |node: &NodeId| self.nodes.contains_key(node) && !revoked.contains(node);
        disagreements.insert(node, digest);
        disagreements.retain(|node, _| is_member(node));

        let is_voter = |node: &&NodeId| agreement.voters.as_ref().is_none_or(|voters| voters.contains(node));
        let voters: Vec<_> = self.nodes.keys().filter(is_voter).filter(|node| is_member(node)).collect();
        let vote_count = voters.iter().filter(|node| disagreements.get(node) == Some(&digest)).count();
        if digest != agreement.digest && (vote_count > voters.len() / 2 || voters.is_empty() && is_member(&node)) {
            agreement = Agreement { digest, voters: Some(BTreeSet::new()) };
        }
        let agreeing = disagreements.extract_if(.., |_, digest| *digest == agreement.digest);
        let agreeing: Vec<_> = agreeing.map(|(node, _)| node).collect();
        if let Some(voters) = &mut agreement.voters {
            voters.retain(is_member);
            voters.extend(agreeing);
        }
        self.write_record(AGREEMENT_RECORD, &agreement);
        self.write_record(DISAGREEMENTS_RECORD, &disagreements);
    }

    fn read_disagreements(&self) -> BTreeMap<NodeId, SettingsDigest> {
        self.read_record(DISAGREEMENTS_RECORD)
    }

    pub(crate) fn read_record<T: DeserializeOwned + Default>(&self, key: &str) -> T {
        let decode = |value: &Vec<u8>| postcard::from_bytes(value).expect("only write_record writes this record");
        self.records.get(key).map(decode).unwrap_or_default()
    }

    /// A default value is stored as no record.
    pub(crate) fn write_record<T: Serialize + Default + PartialEq>(&mut self, key: &str, value: &T) {
        if *value == T::default() {
            self.records.remove(key);
        } else {
            self.records.insert(key.to_owned(), postcard::to_stdvec(value).expect("a record is serializable"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterChange, NodeInfo, simulation::build_node_info};

    fn build_map() -> ClusterMap {
        ClusterMap::new((1..=3).map(build_node_info).collect(), 1, 3).unwrap()
    }

    fn list_different_nodes(map: &ClusterMap) -> Vec<NodeId> {
        map.nodes.keys().copied().filter(|node| map.has_different_settings(*node)).collect()
    }

    #[test]
    fn rolling_change_switches_the_settings_and_added_nodes_do_not() {
        let mut map = build_map();
        assert!(!map.needs_settings_report(1, 0));
        map.report_settings(1, 7);
        assert_eq!((map.get_settings_digest(), list_different_nodes(&map)), (0, vec![1]));
        map.report_settings(2, 7);
        map.report_settings(3, 0);
        assert_eq!((map.get_settings_digest(), list_different_nodes(&map)), (7, vec![3]));
        map.report_settings(3, 7);
        for node in 4..=9 {
            map.apply_change(&ClusterChange::AddNode(build_node_info(node))).unwrap();
            map.report_settings(node, 0);
            assert!(!map.needs_settings_report(node, 0));
        }
        assert_eq!((map.get_settings_digest(), list_different_nodes(&map)), (7, (4..=9).collect()));
    }

    #[test]
    fn records_that_grow_with_the_cluster_displace_no_credential() {
        let mut map = build_map();
        let mut set_record = |key: String, byte_count| {
            map.change_fields(&ClusterChange::SetRecord { key, value: Some(vec![0; byte_count]) })
        };
        set_record("sealed_directory".to_owned(), 256 << 10).unwrap();
        (0..8_000).for_each(|shard| set_record(format!("backup_required/{shard}"), 0).unwrap());
        set_record("device_issuer".to_owned(), 2 << 10).unwrap();
        assert!(set_record("oversized".to_owned(), 1 << 20).is_err());
    }

    #[test]
    fn id_of_a_live_or_removed_node_is_not_reused() {
        let mut map = build_map();
        let other_host = NodeInfo { peer_address: "other:7402".to_owned(), ..build_node_info(1) };
        assert!(map.apply_change(&ClusterChange::AddNode(other_host)).is_err());
        for change in
            [ClusterChange::AddNode(build_node_info(4)), ClusterChange::DrainNode(1), ClusterChange::RemoveNode(1)]
        {
            map.apply_change(&change).unwrap();
        }
        assert_eq!(map.list_revoked_nodes(), [1].into());
        assert!(map.apply_change(&ClusterChange::AddNode(build_node_info(1))).is_err());
    }
}
