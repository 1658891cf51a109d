//! The creation of groups, the removal of replicas, and the queries that both rely on.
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
    LogPosition, Membership, Message, Node, Output, ReplicaRecord, ReplicaState, Task, Tombstone, WalOperation,
    adapter::Role, context::Context, replica::Replica,
};
use crate::{
    ClusterChange, ClusterMap, Leader, METADATA_SHARD, NodeId, ReplicaId, ShardId, map_records::VoterRegistration,
};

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

impl Node {
    /// Call it when the map has changed.
    pub(super) fn plan_bootstraps(&mut self) {
        let (map, node) = (self.context.map.clone(), self.context.node);
        let mut groups: BTreeMap<_, _> =
            map.new_shards.iter().map(|(shard, voters)| (*shard, (voters.clone(), Origin::Unrecorded))).collect();
        for (shard, voters) in map.list_added_shards() {
            let Some((_, registration)) = voters.iter().find(|(voter, _)| *voter == node) else { continue };
            let origin = match *registration {
                VoterRegistration::Pending { .. } => Origin::Unregistered,
                VoterRegistration::Complete { boot_id, .. } if boot_id == self.context.boot_id => {
                    Origin::AddedInThisBoot
                }
                VoterRegistration::Complete { disk_id, .. } if disk_id == self.context.disk_id => {
                    Origin::AddedEarlier { has_started: false }
                }
                _ => Origin::AddedBeforeDiskLoss,
            };
            groups.insert(shard, (voters.into_iter().map(|(voter, _)| voter).collect(), origin));
        }
        self.bootstraps.retain(|shard, bootstrap| {
            let is_current = |origin: Origin| bootstrap.origin != Origin::Unregistered || origin == bootstrap.origin;
            groups.get(shard).is_some_and(|(voters, origin)| *voters == bootstrap.voters && is_current(*origin))
        });
        for (shard, (voters, origin)) in groups.into_iter().filter(|(_, (voters, _))| voters.contains(&node)) {
            if !self.replicas.contains_key(&shard) && !self.tombstones.contains_key(&shard) {
                let unanswered = voters.iter().copied().filter(|voter| *voter != self.context.node).collect();
                let nonce = self.context.generate_nonce();
                self.bootstraps.entry(shard).or_insert(Bootstrap {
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

    /// The disk id is stored with the map.
    pub(super) fn request_registration(&mut self) {
        if self.is_map_durable() && self.bootstraps.values().any(|bootstrap| bootstrap.origin == Origin::Unregistered) {
            let Context { node, disk_id, boot_id, .. } = self.context;
            let shard_count = self.context.map.shard_count;
            self.request_change_once(ClusterChange::RegisterVoter { node, shard_count, disk_id, boot_id });
        }
    }

    pub(super) fn tick_bootstraps(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let context = &mut self.context;
        self.bootstraps.retain(|&shard, bootstrap| {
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
        for shard in self.bootstraps.keys().copied().collect::<Vec<_>>() {
            self.complete_bootstrap(shard);
        }
    }

    /// Otherwise the voters of a group that have all lost their disks would create it again, without its data.
    fn may_have_outdated_initial_map(&self) -> bool {
        let (map, peers) = (&self.context.map, &self.context.peers.table);
        let mut headers = peers.values().filter(|peer| peer.is_monitored()).map(|peer| peer.header);
        map.new_shards.contains_key(&METADATA_SHARD)
            && headers.any(|header| header.boot_id == 0 || header.map_version > map.version)
    }

    fn awaits_added_nodes(&self, shard: ShardId) -> bool {
        let (context, delay_ms) = (&self.context, self.context.options.bootstrap_delay_ms);
        self.may_lack_added_nodes() && (shard != METADATA_SHARD || context.get_now_ms() - context.started_ms < delay_ms)
    }

    fn may_lack_added_nodes(&self) -> bool {
        self.context.map.version == 0 && self.context.options.bootstrap_delay_ms > 0
    }

    /// Call it before adopting `map`. If that is an existing cluster's, a metadata replica from the initial map is not.
    pub(super) fn abandon_initial_group(&mut self, map: &ClusterMap) {
        if self.may_lack_added_nodes()
            && map.nodes.keys().any(|node| !self.context.map.nodes.contains_key(node))
            && let Some(replica) = self.replicas.get(&METADATA_SHARD)
        {
            self.remove_replica(METADATA_SHARD, replica.membership.clone());
        }
    }

    fn complete_bootstrap(&mut self, shard: ShardId) {
        let bootstrap = &self.bootstraps[&shard];
        let may_create =
            matches!(bootstrap.origin, Origin::AddedInThisBoot | Origin::AddedEarlier { has_started: true })
                || bootstrap.unanswered.is_empty()
                    && bootstrap.origin != Origin::Unregistered
                    && self.context.map.new_shards.contains_key(&shard)
                    && !self.may_have_outdated_initial_map()
                    && !(self.context.map.version == 0 && self.context.options.awaits_bootstrap)
                    && !self.awaits_added_nodes(shard);
        if !may_create || !bootstrap.is_empty || self.snapshots.is_receiving(shard) {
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

    /// Call it if `replica` is a member of a group that has left term 0. Returns whether this node creates that replica,
    /// or may do so once its map has the shard.
    pub(super) fn join_added_shard(&mut self, shard: ShardId, replica: ReplicaId) -> bool {
        if replica != ReplicaId::new(self.context.node, 0) {
            return false;
        }
        let Some(bootstrap) = self.bootstraps.get_mut(&shard) else { return !self.context.map.contains_shard(shard) };
        if let Origin::AddedEarlier { has_started } = &mut bootstrap.origin {
            *has_started = true;
        }
        bootstrap.creates_replica()
    }

    /// Reports whether a snapshot for `recipient` must wait until this node has created that replica durably. A crash in the
    /// installation would otherwise leave an orphan, beside which the node never creates it.
    pub(super) fn awaits_initial_replica(&mut self, shard: ShardId, recipient: ReplicaId) -> bool {
        let Some(replica) = self.replicas.get(&shard) else {
            return self.bootstraps.contains_key(&shard) && self.join_added_shard(shard, recipient);
        };
        replica.raft.get_last_index() == 0 && replica.last_write_sequence > self.context.wal.durable_sequence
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

    pub(super) fn insert_replica(&mut self, replica: Replica) {
        let shard = replica.shard;
        self.bootstraps.remove(&shard);
        self.replicas.insert(shard, replica);
        self.update_replica(shard, |replica, context| replica.tick_recovery(context));
    }

    /// Replaces the replica with a tombstone. `membership` is committed and excludes it.
    pub(super) fn remove_replica(&mut self, shard: ShardId, membership: Membership) {
        let mut replica = self.replicas.remove(&shard).expect("checked by the caller");
        if let Some(leadership) = replica.leadership.take() {
            leadership.fail_requests(shard, &mut self.context);
        }
        let commit_position = replica.raft.get_commit_position().max(membership.position);
        let has_state = shard != METADATA_SHARD && !replica.is_witness;
        let tombstone = Tombstone { term: replica.get_term().max(commit_position.term), commit_position, membership };
        let write_sequence =
            self.context.wal.push_operation(WalOperation::Remove { shard, tombstone: tombstone.clone() });
        self.context.has_membership_change = true;
        self.tombstones.insert(shard, tombstone);
        self.cancel_incoming(shard);
        if has_state {
            self.pending_removals.insert(shard, write_sequence);
        }
    }

    /// Deletes the data of each replica whose tombstone is durable. After a power loss before that, the others may
    /// no longer know that the removal was committed, and then need this replica's vote.
    pub(super) fn complete_removals(&mut self) {
        let durable_sequence = self.context.wal.durable_sequence;
        for (shard, _) in self.pending_removals.extract_if(.., |_, sequence| *sequence <= durable_sequence) {
            if self.replicas.contains_key(&shard) || self.snapshots.is_receiving(shard) {
                // A snapshot replaces the data. If it fails, the data is removed as an orphan's.
                self.orphans.insert(shard);
            } else {
                self.context.outputs.push(Output::Task(Task::RemoveShard { shard }));
            }
        }
    }

    /// An orphan is state machine data with no replica, left by a crash during an installation or a removal, or by
    /// the loss of the WAL. It may be the last copy, so it is kept until a leader is found that does not need it.
    pub(super) fn query_orphans(&mut self, get_durable_index: &dyn Fn(ShardId) -> u64) {
        let shard_count = self.context.map.shard_count;
        let unscanned = std::mem::replace(&mut self.scanned_shard_count, shard_count)..shard_count;
        self.orphans.extend(unscanned.filter(|shard| get_durable_index(*shard) > 0));
        self.orphans.retain(|shard| self.replicas.get(shard).is_none_or(|replica| replica.is_witness));
        for &shard in &self.orphans {
            for node in self.context.get_targets(shard) {
                self.context.send(node, Message::Query { shard, nonce: 1 });
            }
        }
    }

    fn remove_orphan(&mut self, shard: ShardId, membership: &Membership) {
        let is_unneeded = membership.find_member(self.context.node).is_none_or(|member| membership.is_witness(member))
            && !self.has_full_replica(shard)
            && !self.snapshots.is_receiving(shard);
        if is_unneeded && self.orphans.remove(&shard) {
            self.context.outputs.push(Output::Task(Task::RemoveShard { shard }));
        }
    }

    pub(super) fn get_local_term(&self, shard: ShardId) -> u64 {
        let tombstone_term = || self.tombstones.get(&shard).map_or(0, |tombstone| tombstone.term);
        self.replicas.get(&shard).map_or_else(tombstone_term, Replica::get_term)
    }

    pub(super) fn receive_query(&mut self, from: NodeId, shard: ShardId, nonce: u64) {
        self.send_state(from, shard, nonce);
        let Some(replica) = self.replicas.get(&shard) else { return };
        let Some(member) = replica.membership.find_member(from) else { return };
        if nonce == 0 && replica.leadership.is_some() {
            self.update_replica(shard, |replica, context| replica.probe_follower(member, context));
        } else if nonce == 0 && replica.get_term() == 0 {
            self.update_replica(shard, |replica, context| replica.handle_peer_change(from, false, context));
        }
    }

    /// Recovering replicas answer too, or a restart of the whole cluster would deadlock.
    pub(super) fn send_state(&mut self, to: NodeId, shard: ShardId, nonce: u64) {
        let replica = self.replicas.get(&shard);
        let state = replica.map(Replica::get_state).or_else(|| {
            self.tombstones.get(&shard).map(|tombstone| ReplicaState {
                term: tombstone.term,
                last_position: tombstone.membership.position,
                commit_position: tombstone.commit_position,
                is_electable: false,
                is_ready_leader: false,
                membership: tombstone.membership.clone(),
                pending_memberships: Vec::new(),
            })
        });
        // A new replica says that it exists only once that is durable.
        let write_sequence = replica.filter(|replica| replica.get_term() == 0).map_or(0, |new| new.last_write_sequence);
        let write_sequence = write_sequence.max(self.fencing.get_generation_write_sequence(to));
        let is_new = self.context.map.new_shards.contains_key(&shard);
        let reply = Message::QueryReply { shard, nonce, is_new, state: state.map(Box::new) };
        self.context.send_after_write(write_sequence, to, reply);
    }

    pub(super) fn receive_query_reply(
        &mut self,
        from: NodeId,
        shard: ShardId,
        nonce: u64,
        is_new: bool,
        state: Option<ReplicaState>,
    ) {
        if let Some(bootstrap) = self.bootstraps.get_mut(&shard).filter(|bootstrap| bootstrap.nonce == nonce) {
            if let Some(state) = state.as_ref().filter(|state| state.term > 0) {
                // That term may not be durable. If a power loss undoes it, the other voters wait for this replica.
                bootstrap.unanswered.extend(bootstrap.voters.iter().filter(|voter| **voter != self.context.node));
                bootstrap.nonce = self.context.generate_nonce();
                if let Some(member) = state.membership.find_member(self.context.node) {
                    self.join_added_shard(shard, member);
                }
            } else if is_new && (state.is_some() || bootstrap.origin != Origin::AddedBeforeDiskLoss) {
                bootstrap.unanswered.remove(&from);
                self.complete_bootstrap(shard);
            }
        }
        self.record_lookup_reply(from, shard, state.as_ref().map(|state| &state.membership));
        if let Some(state) = &state {
            self.learn_from_state(shard, state);
            if state.is_ready_leader {
                self.confirm_leader(shard, Leader { node: from, term: state.term });
                self.remove_orphan(shard, &state.membership);
            }
        }
        if nonce != 0 {
            self.update_replica(shard, |replica, context| replica.receive_recovery_reply(from, nonce, state, context));
        }
    }

    fn learn_from_state(&mut self, shard: ShardId, state: &ReplicaState) {
        let Some(replica) = self.replicas.get(&shard).filter(|replica| !replica.is_frozen) else { return };
        if state.membership.has_retired(replica.id) {
            return self.remove_replica(shard, state.membership.clone());
        }
        self.update_replica(shard, |replica, context| {
            if replica.leadership.is_some() && state.term > replica.get_term() {
                replica.step_down(state.term, context);
            }
            // A leader that removed itself or was replaced cannot announce the commit, and the old voters may lack a
            // quorum: for an election, or for the next leader to commit the removal again.
            if replica.raft.commit_position(state.membership.position) {
                let is_campaigning = replica.leadership.is_none() && replica.raft.get_role() != Role::Follower;
                if is_campaigning {
                    replica.step_down(replica.get_term(), context);
                }
            }
        });
    }
}
