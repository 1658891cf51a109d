//! A leader's replication state for each follower. Every method ignores an id that is no member.

use raft::ProgressState;

use super::RaftGroup;
use crate::ReplicaId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicationState {
    /// One append at a time, until the logs are known to match.
    Probe,
    Replicate,
    /// No append is sent.
    Snapshot,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub state: ReplicationState,
    pub matched_index: u64,
    pub next_index: u64,
    /// The commit index that the follower has acknowledged.
    pub commit_index: u64,
    /// A probe is unanswered.
    pub is_paused: bool,
    pub is_window_full: bool,
}

impl RaftGroup {
    pub fn get_progress(&self, id: ReplicaId) -> Option<Progress> {
        self.raw.raft.prs().get(id.0).map(|progress| Progress {
            state: match progress.state {
                ProgressState::Probe => ReplicationState::Probe,
                ProgressState::Replicate => ReplicationState::Replicate,
                ProgressState::Snapshot => ReplicationState::Snapshot,
            },
            matched_index: progress.matched,
            next_index: progress.next_idx,
            commit_index: progress.committed_index,
            is_paused: progress.paused,
            is_window_full: progress.ins.full(),
        })
    }

    fn update_progress(&mut self, id: ReplicaId, update: impl FnMut(&mut raft::Progress)) {
        self.raw.raft.mut_prs().get_mut(id.0).into_iter().for_each(update);
    }

    /// Sets the number of appends that may be unacknowledged.
    pub fn set_window(&mut self, id: ReplicaId, length: usize) {
        self.update_progress(id, |progress| progress.ins.set_cap(length));
    }

    pub fn start_replication(&mut self, id: ReplicaId) {
        self.update_progress(id, raft::Progress::become_replicate);
    }

    pub fn pause_for_snapshot(&mut self, id: ReplicaId) {
        self.update_progress(id, |progress| progress.become_snapshot(u64::MAX));
    }

    /// Assumes that the appends in flight are lost, and sends no other until [`Self::send_probe`].
    pub fn suspend_replication(&mut self, id: ReplicaId) {
        self.update_progress(id, |progress| {
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
        });
    }

    /// As [`Self::suspend_replication`], and forgets what the follower has acknowledged.
    pub fn reset_progress(&mut self, id: ReplicaId) {
        let next_index = self.get_last_index() + 1;
        self.update_progress(id, |progress| {
            *progress =
                raft::Progress { commit_group_id: progress.commit_group_id, ..raft::Progress::new(next_index, 1) };
        });
        self.suspend_replication(id);
    }

    /// While `pair` is set, an entry commits only once a quorum and both of these voters hold it.
    pub fn require_acknowledgements(&mut self, pair: Option<[ReplicaId; 2]>) {
        self.call_library(|raw| {
            raw.raft.clear_commit_group();
            if let Some([first, second]) = pair {
                raw.raft.assign_commit_groups(&[(first.0, 1), (second.0, 2)]);
            }
            if raw.raft.group_commit() != pair.is_some() {
                raw.raft.enable_group_commit(pair.is_some());
            }
        });
    }

    pub fn send_probe(&mut self, id: ReplicaId) {
        if let Some(progress) = self.raw.raft.mut_prs().get_mut(id.0) {
            progress.resume();
            self.call_library(|raw| raw.raft.send_append(id.0));
        }
    }
}
