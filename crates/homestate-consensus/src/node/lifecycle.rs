//! The insertion and removal of replicas, and the queries through which replicas learn of each other's state.

use super::{Membership, Message, Node, ReplicaState, Tombstone, WalOperation, adapter::Role, replica::Replica};
use crate::{Leader, METADATA_SHARD, NodeId, ShardId};

impl Node {
    pub(super) fn insert_replica(&mut self, replica: Replica) {
        let shard = replica.shard;
        self.bootstraps.by_shard.remove(&shard);
        self.replicas.insert(shard, replica);
        self.replicas.update(shard, &mut self.context, |replica, context| replica.tick_recovery(context));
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
        self.replicas.tombstones.insert(shard, tombstone);
        self.snapshot_receiver.cancel_incoming(shard, &mut self.context);
        if has_state {
            self.replicas.pending_removals.insert(shard, write_sequence);
        }
    }

    pub(super) fn receive_query(&mut self, from: NodeId, shard: ShardId, nonce: u64) {
        self.send_state(from, shard, nonce);
        let Some(replica) = self.replicas.get(&shard) else { return };
        let Some(member) = replica.membership.find_member(from) else { return };
        if nonce == 0 && replica.leadership.is_some() {
            self.replicas.update(shard, &mut self.context, |replica, context| {
                replica.followers.send_probe(&mut replica.raft, member, context)
            });
        } else if nonce == 0 && replica.get_term() == 0 {
            self.replicas
                .update(shard, &mut self.context, |replica, context| replica.handle_peer_change(from, false, context));
        }
    }

    /// Recovering replicas answer too, or a restart of the whole cluster would deadlock.
    pub(super) fn send_state(&mut self, to: NodeId, shard: ShardId, nonce: u64) {
        let replica = self.replicas.get(&shard);
        let state = replica.map(Replica::get_state).or_else(|| {
            self.replicas.tombstones.get(&shard).map(|tombstone| ReplicaState {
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
        self.receive_bootstrap_reply(from, shard, nonce, is_new, state.as_ref());
        self.router.record_lookup_reply(from, shard, state.as_ref().map(|state| &state.membership));
        if let Some(state) = &state {
            self.learn_from_state(shard, state);
            if state.is_ready_leader {
                self.router.confirm_leader(
                    shard,
                    Leader { node: from, term: state.term },
                    &self.replicas,
                    &mut self.context,
                );
                self.replicas.remove_orphan(shard, &state.membership, &self.snapshot_receiver, &mut self.context);
            }
        }
        if nonce != 0 {
            self.replicas.update(shard, &mut self.context, |replica, context| {
                replica.receive_recovery_reply(from, nonce, state, context)
            });
        }
    }

    fn learn_from_state(&mut self, shard: ShardId, state: &ReplicaState) {
        let Some(replica) = self.replicas.get(&shard).filter(|replica| !replica.is_frozen) else { return };
        if state.membership.has_retired(replica.id) {
            return self.remove_replica(shard, state.membership.clone());
        }
        self.replicas.update(shard, &mut self.context, |replica, context| {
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
