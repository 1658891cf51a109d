//! Status reports of single nodes, and the cluster status that is derived from them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, METADATA_SHARD, NodeId, NodeState, RepairDeferral, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Leader,
    Follower,
    /// Also a follower on a node that is about to stop.
    Learner,
    /// Started, and waiting for enough other voters to rule out an old disk.
    Recovering,
    /// Waiting to be rebuilt from a snapshot.
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub last_index: u64,
    /// That of the entry at `last_index`.
    pub last_term: u64,
    pub applied_index: u64,
    /// The payload bytes in the log that are not yet truncated.
    pub log_bytes: u64,
    /// The size of the state.
    pub stored_bytes: u64,
    /// On the leader: the proposals and read barriers of its term.
    pub request_count: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The voters and learners that store only the log.
    pub witnesses: Vec<NodeId>,
    /// This replica is one of `witnesses`.
    pub is_witness: bool,
    /// The number of full replicas that the placement asks for.
    pub target_count: usize,
    /// The voters before the last change, for as long as a recovery may have to query them.
    pub previous_voters: Vec<NodeId>,
    /// On the leader: the voters, itself included, that are reachable, recovered and caught up.
    pub ready_voters: Vec<NodeId>,
    /// On the leader: the membership differs from the target placement, or a change is not stored as committed.
    pub is_changing_membership: bool,
    /// The parts of the state that wait for a copy from another replica.
    pub damaged_part_count: usize,
    /// The state serves no client until its restore ends.
    pub is_restoring: bool,
    /// On the leader: it is about to hand leadership to the preferred node.
    pub is_moving_leadership: bool,
}

impl ReplicaStatus {
    /// On the leader: a voter is not ready, or fewer than `target_count` ready voters store the state.
    pub fn is_under_replicated(&self) -> bool {
        let copy_count = self.ready_voters.iter().filter(|voter| !self.witnesses.contains(voter)).count();
        self.ready_voters.len() < self.voters.len() || copy_count < self.target_count
    }

    /// Reports whether the group was ever recreated. That raises its term to Unix milliseconds, which elections never reach.
    pub fn is_recreated(&self) -> bool {
        self.term > u64::from(u32::MAX)
    }
}

/// What one node says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: NodeId,
    /// Of the node's durable map.
    pub map_version: u64,
    /// The median wall clock minus cluster time, while that does not follow it.
    pub clock_error_ms: Option<i64>,
    /// The shortest of the recent WAL syncs.
    pub sync_latency_ms: u64,
    pub replicas: Vec<ReplicaStatus>,
    pub usable_disk_bytes: u64,
    /// The monitored peers that it cannot reach.
    pub unreachable_nodes: BTreeSet<NodeId>,
    /// On the metadata leader: the silent nodes that it has not marked down.
    pub repair_deferrals: BTreeMap<NodeId, RepairDeferral>,
}

/// The counts exclude the metadata group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub up: bool,
    pub state: NodeState,
    pub leader_count: usize,
    /// Without witnesses.
    pub replica_count: usize,
    pub witness_count: usize,
    pub repair_deferral: Option<RepairDeferral>,
    /// As in [`NodeReport`].
    pub clock_error_ms: Option<i64>,
    /// The version of the node's durable map, or 0 if it is down.
    pub map_version: u64,
    /// As in [`NodeReport`].
    pub sync_latency_ms: u64,
    /// Every group of which the node may be a voter is known to keep a ready, connected quorum without it, and a majority of its
    /// full replicas.
    pub safe_to_stop: bool,
    /// The groups that list the node as a member, or that have no leader to say otherwise.
    pub dependent_group_count: usize,
}

/// What a shard's leader reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub leader: NodeId,
    /// The voters that store the state.
    pub nodes: Vec<NodeId>,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every node is up, every group has a leader and a full set of ready voters, and no membership is changing.
    pub healthy: bool,
    /// No leader is about to move to its preferred node.
    pub leaders_settled: bool,
    pub shard_count: u32,
    pub nodes: Vec<NodeStatus>,
    /// By data shard. One that has no leader has none.
    pub shards: Vec<Option<ShardStatus>>,
    /// Groups with no leader or no ready quorum. It may include [`METADATA_SHARD`].
    pub stalled_shards: Vec<ShardId>,
    /// Groups with a leader, and a voter that is not ready, a damaged part or a pending membership change.
    pub degraded_shards: Vec<ShardId>,
    /// Groups whose leader is restoring its state. They do not affect `healthy`.
    pub restoring_shards: Vec<ShardId>,
    /// By data shard: no leader with a lower map version can commit, now or later.
    pub min_map_versions: Box<[u64]>,
}

/// See [`ClusterStatus::min_map_versions`]. An unreachable node may be running, with any map.
fn compute_min_map_versions(map: &ClusterMap, reports: &BTreeMap<NodeId, &NodeReport>) -> Box<[u64]> {
    let get_version = |node: &NodeId| reports.get(node).map_or(0, |report| report.map_version);
    let revoked_nodes = map.list_revoked_nodes();
    let members_version = map.nodes.keys().filter(|node| !revoked_nodes.contains(node)).map(get_version).min();
    // The replica with the highest term knows the only leader that can commit. A later one gets its quorum's map.
    let mut newest = BTreeMap::<ShardId, &ReplicaStatus>::new();
    let mut holders = BTreeSet::new();
    let get_rank =
        |replica: &&ReplicaStatus| (replica.term, replica.role == ReplicaRole::Leader, replica.applied_index);
    for (node, replica) in
        reports.iter().flat_map(|(node, report)| report.replicas.iter().map(move |replica| (*node, replica)))
    {
        holders.insert((replica.shard, node));
        let known = newest.entry(replica.shard).or_insert(replica);
        *known = std::cmp::max_by_key(*known, replica, get_rank);
    }
    let layout = map.get_layout();
    let get_group_version = |shard: ShardId| {
        let replica = newest.get(&shard)?;
        let get_quorum_version = |nodes: &[NodeId]| {
            let get_holder_version =
                |node: &NodeId| if holders.contains(&(shard, *node)) { get_version(node) } else { 0 };
            let mut versions: Vec<_> = nodes.iter().map(get_holder_version).collect();
            versions.sort_unstable();
            versions.iter().rev().nth(versions.len() / 2).copied()
        };
        // The voters of a replica that does not lead may be outdated, and the group may have moved to its targets.
        let nodes = if replica.role == ReplicaRole::Leader { &replica.voters } else { layout.get_targets(shard) };
        let quorum_version = get_quorum_version(&replica.voters).min(get_quorum_version(nodes))?;
        Some(replica.leader.iter().map(get_version).fold(quorum_version, u64::min))
    };
    (0..map.shard_count).map(|shard| get_group_version(shard).max(members_version).unwrap_or(0)).collect()
}

impl ClusterStatus {
    /// A group starts only when all its first voters have answered, so each node that may be chosen must be up.
    pub fn find_node_blocking_new_shards(&self) -> Option<NodeId> {
        self.nodes.iter().find(|node| !node.up && node.state == NodeState::Active).map(|node| node.id)
    }

    /// A node with no report is down.
    pub fn from_reports(map: &ClusterMap, reports: &[NodeReport]) -> Self {
        let mut leaders = BTreeMap::<ShardId, &ReplicaStatus>::new();
        for replica in reports.iter().flat_map(|report| &report.replicas) {
            let is_newest = leaders.get(&replica.shard).is_none_or(|other| other.term < replica.term);
            if replica.role == ReplicaRole::Leader && is_newest {
                leaders.insert(replica.shard, replica);
            }
        }
        let reports: BTreeMap<_, _> = reports.iter().map(|report| (report.node, report)).collect();
        // A leader lists a voter as ready until it notices a failure or a restart, so the voter must agree.
        let mut voting_replicas = BTreeSet::new();
        for report in reports.values() {
            let is_voting =
                |replica: &&ReplicaStatus| matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Follower);
            voting_replicas
                .extend(report.replicas.iter().filter(is_voting).map(|replica| (report.node, replica.shard)));
        }
        let count_ready_voters = |leader: &ReplicaStatus| {
            leader.ready_voters.iter().filter(|voter| voting_replicas.contains(&(**voter, leader.shard))).count()
        };
        // The next leader needs a quorum that it reaches itself.
        let keeps_connected_quorum = |leader: &ReplicaStatus, stopped: NodeId| {
            let is_voting = |voter: &&NodeId| voting_replicas.contains(&(**voter, leader.shard)) && **voter != stopped;
            let remaining = || leader.ready_voters.iter().filter(is_voting);
            let reaches = |from: &NodeId, to: &NodeId| !reports[from].unreachable_nodes.contains(to);
            remaining().filter(|voter| !leader.witnesses.contains(voter)).any(|candidate| {
                let connected = remaining().filter(|voter| reaches(candidate, voter) && reaches(voter, candidate));
                connected.count() > leader.voters.len() / 2
            })
        };
        // A witness or a demotion keeps a quorum, but replaces no copy of the state.
        let keeps_copies = |leader: &ReplicaStatus, stopped: NodeId| {
            let is_full = |voter: &&NodeId| !leader.witnesses.contains(voter);
            let is_voting = |voter: &&NodeId| voting_replicas.contains(&(**voter, leader.shard)) && **voter != stopped;
            leader.voters.iter().filter(is_full).all(|voter| *voter != stopped)
                || leader.ready_voters.iter().filter(is_full).filter(is_voting).count() > leader.target_count / 2
        };
        // Only the leader may know that the last change of voters is committed.
        let keeps_previous_quorum = |leader: &ReplicaStatus, stopped: NodeId| {
            let is_voting = |voter: &&NodeId| voting_replicas.contains(&(**voter, leader.shard)) && **voter != stopped;
            let voters = &leader.previous_voters;
            voters.is_empty() || voters.iter().filter(is_voting).count() > voters.len() / 2
        };
        // The leader may promote a learner before it notices that the learner has stopped.
        let keeps_next_quorum = |leader: &ReplicaStatus, stopped: NodeId| {
            let may_be_promoted = leader.learners.contains(&stopped) && reports.contains_key(&stopped);
            !may_be_promoted || 2 * count_ready_voters(leader) > leader.voters.len() + 1
        };
        let has_quorum = |leader: &&ReplicaStatus| count_ready_voters(leader) > leader.voters.len() / 2;
        let all_shards = (0..map.shard_count).chain([METADATA_SHARD]);
        let stalled_shards: Vec<_> = all_shards.filter(|shard| !leaders.get(shard).is_some_and(has_quorum)).collect();
        let replicas = reports.values().flat_map(|report| &report.replicas);
        let damaged_shards: BTreeSet<_> =
            replicas.filter(|replica| replica.damaged_part_count > 0).map(|replica| replica.shard).collect();
        let is_degraded = |leader: &&&ReplicaStatus| {
            leader.is_changing_membership
                || count_ready_voters(leader) < leader.voters.len()
                || damaged_shards.contains(&leader.shard)
        };
        let degraded_shards: Vec<_> = leaders.values().filter(is_degraded).map(|leader| leader.shard).collect();

        let leaderless_count = (map.shard_count as usize + 1).saturating_sub(leaders.len());
        let mut memberships = BTreeMap::<NodeId, Vec<&ReplicaStatus>>::new();
        for &leader in leaders.values() {
            let members = [&leader.voters, &leader.learners, &leader.previous_voters].into_iter().flatten();
            for member in members.collect::<BTreeSet<_>>() {
                memberships.entry(*member).or_default().push(leader);
            }
        }
        let deferrals: BTreeMap<_, _> = reports.values().flat_map(|report| &report.repair_deferrals).collect();
        let build_node_status = |(&id, record): (&NodeId, &crate::NodeRecord)| {
            let (report, groups) = (reports.get(&id), memberships.get(&id).map_or(&[][..], Vec::as_slice));
            let replicas = report.map_or(&[][..], |report| &report.replicas);
            let data_replicas = || replicas.iter().filter(|replica| replica.shard != METADATA_SHARD);
            let new_shards = map.new_shards.iter().filter(|(_, voters)| voters.contains(&id)).map(|(shard, _)| shard);
            let mut shards = replicas.iter().map(|replica| &replica.shard).chain(new_shards);
            let may_be_in_leaderless_group = match report {
                Some(_) => shards.any(|shard| !leaders.contains_key(shard)),
                None => leaderless_count > 0,
            };
            NodeStatus {
                id,
                up: report.is_some(),
                clock_error_ms: report.and_then(|report| report.clock_error_ms),
                state: record.state,
                leader_count: data_replicas().filter(|replica| replica.role == ReplicaRole::Leader).count(),
                replica_count: data_replicas().filter(|replica| !replica.is_witness).count(),
                witness_count: data_replicas().filter(|replica| replica.is_witness).count(),
                repair_deferral: deferrals.get(&id).filter(|_| report.is_none()).map(|deferral| (*deferral).clone()),
                map_version: report.map_or(0, |report| report.map_version),
                sync_latency_ms: report.map_or(0, |report| report.sync_latency_ms),
                safe_to_stop: !may_be_in_leaderless_group
                    && groups.iter().all(|leader| {
                        keeps_connected_quorum(leader, id)
                            && keeps_copies(leader, id)
                            && keeps_previous_quorum(leader, id)
                            && keeps_next_quorum(leader, id)
                    }),
                dependent_group_count: groups.len() + leaderless_count,
            }
        };
        let nodes: Vec<_> = map.nodes.iter().map(build_node_status).collect();
        let build_shard_status = |shard| {
            let leader = leaders.get(&shard)?;
            let nodes = leader.voters.iter().copied().filter(|voter| !leader.witnesses.contains(voter)).collect();
            Some(ShardStatus { leader: leader.leader?, nodes, stored_bytes: leader.stored_bytes })
        };
        Self {
            shards: (0..map.shard_count).map(build_shard_status).collect(),
            healthy: nodes.iter().all(|node| node.up) && stalled_shards.is_empty() && degraded_shards.is_empty(),
            leaders_settled: leaders.values().all(|leader| !leader.is_moving_leadership),
            shard_count: map.shard_count,
            nodes,
            min_map_versions: compute_min_map_versions(map, &reports),
            stalled_shards,
            degraded_shards,
            restoring_shards: leaders
                .values()
                .filter(|leader| leader.is_restoring)
                .map(|leader| leader.shard)
                .collect(),
        }
    }
}
