//! Witnesses: replicas that vote and store the log, and have no state.
//!
//! A witness starts at, and is truncated to, the *copied index*: the highest committed index that two full voters hold. So
//! its log continues that of the remaining one if the other loses its disk. While a group has only one running full voter,
//! the copied index stands still, and the leader refuses proposals once the log after it exceeds `retained_log_bytes`.
//! A full replica keeps that log too: if its state is damaged, it can send no snapshot to the replica that would repair it.
//!
//! A witness campaigns, because its log may be the longest. As a leader it never becomes ready: it replicates its log, and
//! hands leadership to a full voter.

use std::collections::BTreeMap;

use super::{LogPosition, Message, SnapshotHeader, context::Context, planner::TOLERANT_VOTER_COUNT, replica::Replica};
use crate::{METADATA_SHARD, NodeId, ReplicaId, ShardId};

/// On a leader: the highest index that `copy_count` full voters other than `excluded` hold.
///
/// A learner can acknowledge, be rolled back, and recover without the leader. So a promoted replica counts only once it
/// has acknowledged a later membership entry.
pub(super) fn find_copied_index(leader: &Replica, copy_count: usize, excluded: Option<ReplicaId>) -> Option<u64> {
    let (membership, latest_voters) = (&leader.membership, leader.get_latest_voters());
    let is_counted = |voter: &ReplicaId| {
        Some(*voter) != excluded
            && latest_voters.contains(voter)
            && (membership.previous_voters.is_empty() || membership.previous_voters.contains(voter))
    };
    let progresses = membership.iter_full_voters().filter(is_counted).filter_map(|id| leader.raft.get_progress(id));
    let mut indexes: Vec<_> = progresses.map(|progress| progress.matched_index).collect();
    indexes.retain(|index| *index >= membership.position.index);
    indexes.sort_unstable();
    indexes.into_iter().nth_back(copy_count - 1)
}

/// The nodes that may host witnesses of a led shard, and that the leader therefore monitors. It is empty while every
/// member and target is reachable.
pub(super) fn list_spare_nodes(replica: &Replica, targets: &[NodeId], context: &mut Context) -> Vec<NodeId> {
    let mut nodes = replica.membership.iter_members().map(ReplicaId::get_node).chain(targets.iter().copied());
    match targets.len() >= TOLERANT_VOTER_COUNT && nodes.any(|node| !context.peers.is_reachable(node)) {
        true => context.placement.list_spare_nodes(&context.map, replica.shard, targets),
        false => Vec::new(),
    }
}

fn find_start_index(leader: &Replica, witness: ReplicaId) -> Option<u64> {
    // If no other full voter can be awaited, the group may need this witness to commit anything.
    let mut others =
        leader.iter_followers().filter(|(id, ..)| leader.membership.iter_full_voters().any(|voter| voter == *id));
    let is_last_resort = leader.membership.voters.contains(&witness)
        && others.all(|(id, follower, _)| follower.is_absent || leader.is_member_ready(id));
    let copied_index = find_copied_index(leader, 2, None).map(|index| index.min(leader.applied_index));
    copied_index.or(is_last_resort.then_some(leader.raft.get_log().truncated.index))
}

/// Sends its starting position to each witness that does not exist yet, or is behind the leader's truncated log.
pub(super) fn start_witnesses(leader: &mut Replica, context: &mut Context) {
    let (now_ms, membership) = (context.get_now_ms(), &leader.membership);
    let (truncated_index, rebuilds_voter) = (leader.raft.get_log().truncated.index, leader.rebuilds_absent_voter());
    let recipients = leader.iter_followers().filter(|(id, follower, progress)| {
        let is_missing = match membership.learners.contains(id) {
            true => progress.matched_index == 0,
            false => follower.is_absent && rebuilds_voter,
        };
        membership.is_witness(*id)
            && (is_missing || progress.next_index <= truncated_index)
            && now_ms >= follower.next_start_ms
            && context.peers.is_reachable(id.get_node())
    });
    for recipient in recipients.map(|(id, ..)| id).collect::<Vec<_>>() {
        let Some(index) = find_start_index(leader, recipient) else { continue };
        let Some(term) = leader.raft.get_log().find_term(index) else { continue };
        let header = SnapshotHeader::new(leader, 0, recipient, LogPosition { term, index }, 0, context);
        context.send(recipient.get_node(), Message::StartWitness(Box::new(header)));
        let follower = leader.followers.by_id.get_mut(&recipient).expect("listed above");
        follower.next_start_ms = now_ms + context.options.peer_timeout_ms;
        // A probe then finds out what the witness has.
        let is_absent = follower.is_absent;
        leader.followers.reset_progress(&mut leader.raft, recipient, is_absent);
    }
}

/// Advances the copied index of each led group that has witnesses, tells its members, and applies the limit on their logs.
pub(super) fn update_retention(replicas: &mut BTreeMap<ShardId, Replica>, context: &mut Context) {
    let (mut retained_bytes, mut pinned_shards) = (0, Vec::new());
    for replica in replicas.values_mut() {
        let Some(leadership) = &mut replica.leadership else { continue };
        leadership.is_log_full = false;
        if replica.membership.witnesses.is_empty() {
            continue;
        }
        let copied_index = find_copied_index(replica, 2, None).unwrap_or(0).min(replica.applied_index);
        replica.copied_index = replica.copied_index.max(copied_index);
        for member in replica.membership.iter_members().filter(|member| *member != replica.id) {
            let message = Message::CopiedIndex { shard: replica.shard, member, index: replica.copied_index };
            context.send(member.get_node(), message);
        }
        let running = replica.membership.iter_full_voters().filter(|voter| replica.can_member_append(*voter, context));
        // The metadata group's entries are small, and a repair needs them.
        if running.count() < 2 && replica.shard != METADATA_SHARD {
            retained_bytes += replica.raft.get_log().count_bytes_after(replica.copied_index);
            pinned_shards.push(replica.shard);
        }
    }
    for shard in pinned_shards.into_iter().filter(|_| retained_bytes > context.options.retained_log_bytes) {
        replicas.get_mut(&shard).and_then(|replica| replica.leadership.as_mut()).expect("listed above").is_log_full =
            true;
    }
}
