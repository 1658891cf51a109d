//! The creation of groups.
//!
//! An empty disk cannot tell a new cluster from a lost disk. So a node creates an initial replica only if its map
//! lists the group as new, and every other initial voter agrees and has never left term 0. Otherwise it stays
//! absent, and the leader replaces it with a learner under a new id. It asks all of them again for as long as the
//! map lists the group as new. The initial map lists every group as new, so a node relies on it only once all its peers
//! have shown that they have no later one. It does not know the added nodes, so it gives them time to connect, and then
//! creates only the metadata group. That group's first map has a lineage, which keeps its shards apart from theirs.
//! Added nodes may also be cut off, so the initial map creates nothing without the operator's `Request::Bootstrap`.
//!
//! A shard that is added to a running cluster needs only a quorum. Each initial voter registers its disk and its boot in the
//! map before it creates its replica. In that boot it has forgotten no promise, so it skips recovery. In a later boot it may
//! have missed the start. It then creates its replica once the group has left term 0, and recovers as an old disk does. On
//! another disk it does not, because two of those would form a quorum with an outdated replica.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    LogPosition, Membership, Message, Node, ReplicaRecord, ReplicaState, context::Context, replica::Replica,
    replicas::Replicas,
};
use crate::{ClusterChange, ClusterMap, METADATA_SHARD, NodeId, ReplicaId, ShardId, map_records::VoterRegistration};

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The group is from the initial map, or was added by a release before 0.3.0.
    Unrecorded,
    /// The node creates no replica before it is registered.
    Unregistered,
    AddedInThisBoot,
    /// `has_started`: the group has left term 0, with this node's initial replica as a voter.
    AddedEarlier {
        has_started: bool,
    },
    /// The node has lost its disk since the addition. Another voter agrees only by having a replica in term 0.
    AddedBeforeDiskLoss,
}

pub(super) struct Bootstrap {
    nonce: u64,
    voters: Vec<NodeId>,
    origin: Origin,
    /// The initial voters that have not yet agreed.
    pub unanswered: BTreeSet<NodeId>,
    pub next_query_ms: u64,
    /// The state machine is known to have applied nothing.
    is_empty: bool,
}

impl Bootstrap {
    /// Whether the node creates its initial replica even if the group has started without it.
    pub fn creates_replica(&self) -> bool {
        matches!(self.origin, Origin::Unregistered | Origin::AddedInThisBoot | Origin::AddedEarlier { .. })
    }
}

/// The groups of which this node is an initial voter, and has no replica yet.
#[derive(Default)]
pub(super) struct Bootstraps {
    pub by_shard: BTreeMap<ShardId, Bootstrap>,
}

impl Bootstraps {
    /// Call it when the map has changed.
    pub fn plan_bootstraps(&mut self, replicas: &Replicas, context: &mut Context) {
        let (map, node) = (context.map.clone(), context.node);
        let mut groups: BTreeMap<_, _> =
            map.new_shards.iter().map(|(shard, voters)| (*shard, (voters.clone(), Origin::Unrecorded))).collect();
        for (shard, voters) in map.list_added_shards() {
            let Some((_, registration)) = voters.iter().find(|(voter, _)| *voter == node) else { continue };
            let origin = match *registration {
                VoterRegistration::Pending { .. } => Origin::Unregistered,
                VoterRegistration::Complete { boot_id, .. } if boot_id == context.boot_id => Origin::AddedInThisBoot,
                VoterRegistration::Complete { disk_id, .. } if disk_id == context.disk_id => {
                    Origin::AddedEarlier { has_started: false }
                }
                _ => Origin::AddedBeforeDiskLoss,
            };
            groups.insert(shard, (voters.into_iter().map(|(voter, _)| voter).collect(), origin));
        }
        self.by_shard.retain(|shard, bootstrap| {
            let is_current = |origin: Origin| bootstrap.origin != Origin::Unregistered || origin == bootstrap.origin;
            groups.get(shard).is_some_and(|(voters, origin)| *voters == bootstrap.voters && is_current(*origin))
        });
        for (shard, (voters, origin)) in groups.into_iter().filter(|(_, (voters, _))| voters.contains(&node)) {
            if !replicas.contains_key(&shard) && !replicas.tombstones.contains_key(&shard) {
                let unanswered = voters.iter().copied().filter(|voter| *voter != context.node).collect();
                let nonce = context.generate_nonce();
                self.by_shard.entry(shard).or_insert(Bootstrap {
                    nonce,
                    voters,
                    origin,
                    unanswered,
                    next_query_ms: 0,
                    is_empty: false,
                });
            }
        }
    }

    /// Call it if `replica` is a member of a group that has left term 0. Returns whether this node creates that replica,
    /// or may do so once its map has the shard.
    pub fn join_added_shard(&mut self, shard: ShardId, replica: ReplicaId, context: &mut Context) -> bool {
        if replica != ReplicaId::new(context.node, 0) {
            return false;
        }
        let Some(bootstrap) = self.by_shard.get_mut(&shard) else { return !context.map.contains_shard(shard) };
        if let Origin::AddedEarlier { has_started } = &mut bootstrap.origin {
            *has_started = true;
        }
        bootstrap.creates_replica()
    }

    /// Reports whether a snapshot for `recipient` must wait until this node has created that replica durably. A crash in the
    /// installation would otherwise leave an orphan, beside which the node never creates it.
    pub fn awaits_initial_replica(
        &mut self,
        shard: ShardId,
        recipient: ReplicaId,
        replicas: &Replicas,
        context: &mut Context,
    ) -> bool {
        let Some(replica) = replicas.get(&shard) else {
            return self.by_shard.contains_key(&shard) && self.join_added_shard(shard, recipient, context);
        };
        replica.raft.get_last_index() == 0 && replica.last_write_sequence > context.wal.durable_sequence
    }
}

impl Context {
    /// Otherwise the voters of a group that have all lost their disks would create it again, without its data.
    pub fn may_have_outdated_initial_map(&self) -> bool {
        let (map, peers) = (&self.map, &self.peers.table);
        let mut headers = peers.values().filter(|peer| peer.is_monitored()).map(|peer| peer.header);
        map.new_shards.contains_key(&METADATA_SHARD)
            && headers.any(|header| header.boot_id == 0 || header.map_version > map.version)
    }

    pub fn awaits_added_nodes(&self, shard: ShardId) -> bool {
        let (context, delay_ms) = (self, self.options.bootstrap_delay_ms);
        self.may_lack_added_nodes() && (shard != METADATA_SHARD || context.get_now_ms() - context.started_ms < delay_ms)
    }

    pub fn may_lack_added_nodes(&self) -> bool {
        self.map.version == 0 && self.options.bootstrap_delay_ms > 0
    }
}

impl Node {
    /// The disk id is stored with the map.
    pub(super) fn request_registration(&mut self) {
        if self.metadata.is_map_durable(&self.context)
            && self.bootstraps.by_shard.values().any(|bootstrap| bootstrap.origin == Origin::Unregistered)
        {
            let Context { node, disk_id, boot_id, .. } = self.context;
            let shard_count = self.context.map.shard_count;
            self.request_change_once(ClusterChange::RegisterVoter { node, shard_count, disk_id, boot_id });
        }
    }

    pub(super) fn tick_bootstraps(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let context = &mut self.context;
        self.bootstraps.by_shard.retain(|&shard, bootstrap| {
            bootstrap.is_empty = bootstrap.is_empty || shard == METADATA_SHARD || get_durable_index(shard) == 0;
            if !bootstrap.is_empty {
                tracing::warn!(
                    shard,
                    "the state machine has applied entries and the WAL is empty; not creating the group"
                );
            } else if context.get_now_ms() >= bootstrap.next_query_ms {
                bootstrap.next_query_ms = context.get_now_ms() + context.options.peer_timeout_ms;
                for node in &bootstrap.unanswered {
                    context.send(*node, Message::Query { shard, nonce: bootstrap.nonce });
                }
            }
            bootstrap.is_empty
        });
        for shard in self.bootstraps.by_shard.keys().copied().collect::<Vec<_>>() {
            self.complete_bootstrap(shard);
        }
    }

    /// Call it before adopting `map`. If that is an existing cluster's, a metadata replica from the initial map is not.
    pub(super) fn abandon_initial_group(&mut self, map: &ClusterMap) {
        if self.context.may_lack_added_nodes()
            && map.nodes.keys().any(|node| !self.context.map.nodes.contains_key(node))
            && let Some(replica) = self.replicas.get(&METADATA_SHARD)
        {
            self.remove_replica(METADATA_SHARD, replica.membership.clone());
        }
    }

    fn complete_bootstrap(&mut self, shard: ShardId) {
        let bootstrap = &self.bootstraps.by_shard[&shard];
        let may_create =
            matches!(bootstrap.origin, Origin::AddedInThisBoot | Origin::AddedEarlier { has_started: true })
                || bootstrap.unanswered.is_empty()
                    && bootstrap.origin != Origin::Unregistered
                    && self.context.map.new_shards.contains_key(&shard)
                    && !self.context.may_have_outdated_initial_map()
                    && !(self.context.map.version == 0 && self.context.options.awaits_bootstrap)
                    && !self.context.awaits_added_nodes(shard);
        if !may_create || !bootstrap.is_empty || self.snapshot_receiver.is_receiving(shard) {
            return;
        }
        let record = ReplicaRecord {
            replica: ReplicaId::new(self.context.node, 0),
            term: 0,
            vote: 0,
            commit_index: 0,
            truncated: LogPosition::default(),
            membership: Membership::new(&bootstrap.voters),
        };
        let mut replica = Replica::create(shard, record, &mut self.context);
        if bootstrap.origin == Origin::AddedInThisBoot {
            replica.skip_recovery(&mut self.context);
        }
        // The other voters are waiting for this replica to exist.
        for voter in replica.membership.voters.iter().filter(|voter| **voter != replica.id) {
            self.context.send_after_write(
                replica.last_write_sequence,
                voter.get_node(),
                Message::Query { shard, nonce: 0 },
            );
        }
        self.insert_replica(replica);
    }

    /// After this report, an initial voter without a replica has lost its disk.
    pub(super) fn report_replicated_shards(&mut self) {
        let is_replicated = |replica: &Replica| {
            let mut initial = replica.iter_followers().filter(|(id, ..)| id.get_membership_version() == 0);
            replica.is_ready_leader() && initial.all(|(_, _, progress)| progress.matched_index > 0)
        };
        let mut shards = Vec::from_iter(self.context.map.list_added_shards().into_keys());
        shards.retain(|shard| self.replicas.get(shard).is_some_and(is_replicated));
        if !shards.is_empty() {
            self.request_change_once(ClusterChange::MarkReplicated(shards));
        }
    }

    pub(super) fn receive_bootstrap_reply(
        &mut self,
        from: NodeId,
        shard: ShardId,
        nonce: u64,
        is_new: bool,
        state: Option<&ReplicaState>,
    ) {
        if let Some(bootstrap) = self.bootstraps.by_shard.get_mut(&shard).filter(|bootstrap| bootstrap.nonce == nonce) {
            if let Some(state) = state.filter(|state| state.term > 0) {
                // That term may not be durable. If a power loss undoes it, the other voters wait for this replica.
                bootstrap.unanswered.extend(bootstrap.voters.iter().filter(|voter| **voter != self.context.node));
                bootstrap.nonce = self.context.generate_nonce();
                if let Some(member) = state.membership.find_member(self.context.node) {
                    self.bootstraps.join_added_shard(shard, member, &mut self.context);
                }
            } else if is_new && (state.is_some() || bootstrap.origin != Origin::AddedBeforeDiskLoss) {
                bootstrap.unanswered.remove(&from);
                self.complete_bootstrap(shard);
            }
        }
    }
}
