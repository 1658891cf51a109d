//! Catches up a full voter from a witness's log, if the leader can send it neither the entries nor a snapshot.
//!
//! A full replica truncates what the witnesses still retain if its disk is full or an entry is damaged. If a part of its
//! state is damaged too, only the other full voter can repair that, and must catch up first. So the leader requests the
//! entries from a witness and passes them on. They are committed, and so equal those that it has truncated.

use super::{LogEntry, LogPosition, Message, adapter::ReplicationState, context::Context, replica::Replica};
use crate::{NodeId, ReplicaId};

impl Replica {
    /// On a leader. Each follower has one request outstanding, and each attempt asks a random witness.
    pub fn request_truncated_entries(&mut self, context: &mut Context) {
        let (membership, truncated_index) = (&self.membership, self.raft.get_log().truncated.index);
        let witnesses: Vec<_> = membership.witnesses.iter().copied().filter(|id| self.is_member_ready(*id)).collect();
        if witnesses.is_empty() {
            return;
        }
        let is_delayed = witnesses.iter().any(|witness| context.peers.has_incoming_transit(witness.get_node()));
        let recipients = self.iter_followers().filter(|(id, follower, progress)| {
            let (requested_index, deadline_ms) = follower.relay_request;
            membership.iter_full_voters().any(|voter| voter == *id)
                && (self.copied_index + 1..=truncated_index).contains(&progress.next_index)
                && progress.state != ReplicationState::Snapshot
                && context.peers.is_reachable(id.get_node())
                && !follower.is_absent
                && !follower.has_append_in_transit(*id, context)
                && (requested_index != progress.next_index || context.get_now_ms() >= deadline_ms && !is_delayed)
        });
        for (recipient, index) in recipients.map(|(id, _, progress)| (id, progress.next_index)).collect::<Vec<_>>() {
            let witness = witnesses[context.generate_nonce() as usize % witnesses.len()].get_node();
            let timeout_ms = 2 * (context.options.peer_timeout_ms + self.find_longest_round_trip_ms(context));
            let follower = self.followers.by_id.get_mut(&recipient).expect("listed above");
            follower.relay_request = (index, context.get_now_ms() + timeout_ms);
            let (shard, term) = (self.shard, self.get_term());
            context.send(witness, Message::RelayRequest { shard, term, recipient, index });
        }
    }

    /// On a witness.
    pub fn send_committed_entries(
        &self,
        leader: NodeId,
        term: u64,
        recipient: ReplicaId,
        index: u64,
        context: &mut Context,
    ) {
        if self.is_participating()
            && (self.get_followed_node(), self.get_term()) == (Some(leader), term)
            && let Some((previous, entries)) = self.raft.read_committed_entries(index)
        {
            let shard = self.shard;
            context.send_in_background(leader, Message::RelayEntries { shard, term, recipient, previous, entries });
        }
    }

    pub fn relay_entries(
        &mut self,
        term: u64,
        recipient: ReplicaId,
        previous: LogPosition,
        mut entries: Vec<LogEntry>,
        context: &mut Context,
    ) {
        let next_index = self.raft.get_progress(recipient).map(|progress| progress.next_index);
        let is_expected = term == self.get_term() && next_index == previous.index.checked_add(1);
        if let Some(follower) = self.followers.by_id.get_mut(&recipient).filter(|_| is_expected) {
            entries.retain(|entry| entry.position.index <= self.raft.get_commit_index());
            follower.send_in_background(self.raft.build_append(recipient, previous, entries), context);
        }
    }
}
