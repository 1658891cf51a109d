//! What a holder's rollback guard mirrors, and how it is compared with the store.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{HolderCounters, HolderId, get_counters};
use crate::{
    Result,
    contract::{ContentHash, Submission},
    view::ItemView,
};

/// Each takes 32 bytes of every guard write.
const MAX_GUARDED_COMMITS: usize = 500;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuardState {
    /// Counts the holder's local commits, effect starts, releases and transfers.
    pub sequence: u64,
    /// Only the counters that safety depends on.
    pub counters: HolderCounters,
    /// The last local and escrow commits, oldest first, as hashes of request id and content. A
    /// restore can destroy their only duplicate records.
    pub commits: VecDeque<(ContentHash, ContentHash)>,
}

fn hash_request_id(request_id: &str) -> ContentHash {
    let digest = Sha256::digest(request_id);
    std::array::from_fn(|index| digest[index])
}

impl GuardState {
    /// Returns the state that mirrors a store whose own count of guarded changes is `sequence`.
    pub fn read(view: &mut dyn ItemView, holder: HolderId, sequence: u64) -> Result<Self> {
        let mut counters = get_counters(view, holder)?;
        for budget in counters.0.values_mut() {
            budget.offline_demand = 0;
            budget.spent_before.clear();
        }
        Ok(Self { sequence, counters, commits: VecDeque::new() })
    }

    /// Reports whether the guard has seen something that the store has not, which proves a restore.
    pub fn is_ahead_of(&self, stored: &Self) -> bool {
        self.sequence > stored.sequence || stored.counters.clone().merge(self.counters.clone()) != stored.counters
    }

    /// Counts one guarded change, after which the store has the state `stored`.
    pub fn advance(&mut self, stored: Self) {
        self.sequence = self.sequence.max(stored.sequence) + 1;
        self.counters = std::mem::take(&mut self.counters).merge(stored.counters);
    }

    /// Adds a commit that the device decided, and drops the oldest one if the list is full.
    pub fn add_commit(&mut self, submission: &Submission) {
        if self.commits.len() >= MAX_GUARDED_COMMITS {
            self.commits.pop_front();
        }
        self.commits.push_back((hash_request_id(&submission.request_id), submission.content_hash));
    }

    /// Returns the content hash of the commit that has `request_id`.
    pub fn find_commit(&self, request_id: &str) -> Option<ContentHash> {
        let request_hash = hash_request_id(request_id);
        self.commits.iter().find(|(known, _)| *known == request_hash).map(|(_, content_hash)| *content_hash)
    }
}
