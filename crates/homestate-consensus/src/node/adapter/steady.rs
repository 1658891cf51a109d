//! Replication in the steady state: a leader whose followers have been sent its whole log.
//!
//! Each function has the effect that the library's has in that state, without the conversions of messages and entries,
//! which cost several times the work itself. Every other state is left to the library.

use raft::{ProgressState, StateRole};
use smallvec::SmallVec;

use super::{ENTRY_OVERHEAD_BYTES, RaftGroup};
use crate::{
    ReplicaId,
    node::{LogEntry, LogPosition, RaftMessage, RaftMessageKind},
};

/// Reports whether the follower was sent the log through `last_index`, and has room in its window.
fn is_steady(progress: &raft::Progress, last_index: u64) -> bool {
    progress.state == ProgressState::Replicate && progress.next_idx == last_index + 1 && !progress.ins.full()
}

impl RaftGroup {
    fn build_message(&self, kind: RaftMessageKind, to: ReplicaId, position: LogPosition) -> RaftMessage {
        RaftMessage {
            shard: self.shard,
            kind,
            from: ReplicaId(self.raw.raft.id),
            to,
            term: self.get_term(),
            position,
            commit: LogPosition { term: 0, index: self.get_commit_index() },
            rejection: None,
            is_transfer: false,
            is_surplus: false,
            entries: Vec::new(),
        }
    }

    pub fn build_append(&self, to: ReplicaId, previous: LogPosition, entries: Vec<LogEntry>) -> RaftMessage {
        RaftMessage { entries, ..self.build_message(RaftMessageKind::Append, to, previous) }
    }

    /// On a leader: appends consecutive entries from [`Self::get_next_position`], and sends them.
    pub fn append_entries(&mut self, entries: Vec<LogEntry>) {
        let (previous, raft) = (self.get_last_position(), &mut self.raw.raft);
        if let Some(membership) = entries.iter().rfind(|entry| entry.is_membership) {
            raft.pending_conf_index = membership.position.index;
        }
        let byte_count: u64 = entries.iter().map(|entry| entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES).sum();
        let (own_id, is_one_message) = (raft.id, entries.len() == 1 || byte_count <= raft.max_msg_size);
        let followers = raft.mut_prs().iter_mut().filter(|(id, _)| **id != own_id).map(|(id, progress)| {
            let is_sent = is_one_message && is_steady(progress, previous.index);
            if is_sent {
                progress.update_state(previous.index + entries.len() as u64);
            }
            (ReplicaId(*id), is_sent)
        });
        let followers: SmallVec<[_; 4]> = followers.collect();
        for &(id, _) in followers.iter().filter(|(_, is_sent)| *is_sent) {
            self.messages.push(self.build_append(id, previous, entries.clone()));
        }
        self.store_entries(entries);
        for (id, _) in followers.into_iter().filter(|(_, is_sent)| !is_sent) {
            self.call_library(|raw| raw.raft.send_append(id.0));
        }
    }

    /// Accepts an append that continues the log of a follower that already follows its sender. Returns whether it did.
    pub fn receive_steady_append(&mut self, append: &mut RaftMessage) -> bool {
        let raft = &self.raw.raft;
        let is_steady = raft.state == StateRole::Follower
            && (raft.term, raft.leader_id) == (append.term, append.from.0)
            && append.position == self.get_last_position();
        if is_steady {
            self.store_entries(std::mem::take(&mut append.entries));
            let index = self.get_last_index();
            self.commit_index(append.commit.index.min(index));
            let reply = self.build_message(RaftMessageKind::AppendReply, append.from, LogPosition { term: 0, index });
            self.messages.push(reply);
        }
        is_steady
    }

    /// Accepts an acknowledgement after which a leader has nothing to send. Returns whether it did.
    pub fn receive_steady_reply(&mut self, reply: &RaftMessage) -> bool {
        let (index, last_index, raft) = (reply.position.index, self.get_last_index(), &mut self.raw.raft);
        let is_plain = raft.state == StateRole::Leader
            && reply.term == raft.term
            && reply.rejection.is_none()
            && index <= last_index
            && raft.lead_transferee.is_none()
            && !raft.has_pending_conf();
        let progress = raft.mut_prs().get_mut(reply.from.0);
        let Some(progress) = progress.filter(|progress| is_plain && is_steady(progress, last_index)) else {
            return false;
        };
        progress.update_committed(reply.commit.index);
        if progress.maybe_update(index) {
            progress.ins.free_to(index);
            if index > raft.raft_log.committed {
                raft.maybe_commit();
            }
        }
        true
    }
}
