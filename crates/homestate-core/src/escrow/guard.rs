//! What a holder's rollback guard mirrors, and how it is compared with the store.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{
    HolderCounters, HolderId, get_counters,
    holder::{HolderRecord, build_key},
};
use crate::{Result, model::Fingerprint, system, view::ItemView};

/// In a guard of a fixed size. Each takes 12 bytes of every guard write.
pub const MAX_GUARDED_COMMITS: usize = 10_000;
/// This many stay although the cloud has them, in case the cloud is restored too.
pub const MIN_GUARDED_COMMITS: usize = 500;

/// How many entries a guard can store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GuardCapacity {
    /// As [`MAX_GUARDED_COMMITS`].
    pub commit_count: usize,
    /// As [`GuardState::MAX_REFUSALS`].
    pub refusal_count: usize,
    /// As [`GuardState::MAX_ENTRY_COUNT`].
    pub entry_count: usize,
}

impl GuardCapacity {
    /// For a state of at most 256 KiB.
    pub const FIXED: Self = Self {
        commit_count: MAX_GUARDED_COMMITS,
        refusal_count: GuardState::MAX_REFUSALS,
        entry_count: GuardState::MAX_ENTRY_COUNT,
    };
    /// Every commit has room for its request tag and its spend.
    pub const GROWING: Self = Self { commit_count: 1_000_000, refusal_count: 500_000, entry_count: 6_000_000 };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuardState {
    /// Counts the holder's local commits, effect starts, releases and transfers.
    pub sequence: u64,
    /// Only the counters that safety depends on.
    pub counters: HolderCounters,
    /// The last commits, refusals, cancellations and requests, oldest first. It has every one that the
    /// cloud may lack, because a restore can destroy its only duplicate record.
    pub commits: VecDeque<Fingerprint>,
}

impl GuardState {
    /// With its counters, a guard of this many entries fits in 256 KiB. The oldest spends and request tags make room.
    pub const MAX_ENTRY_COUNT: usize = 19_000;
    /// Refusals and request tags do not count against [`MAX_GUARDED_COMMITS`].
    pub const MAX_REFUSALS: usize = 5_000;
    /// Requests to the gate and their cancellations may exceed [`MAX_GUARDED_COMMITS`] by this many entries.
    pub const RESERVED_REQUEST_COUNT: usize = 4_000;

    /// Returns the state that mirrors a store whose own count of guarded changes is `sequence`.
    pub fn read(view: &mut dyn ItemView, holder: HolderId, sequence: u64) -> Result<Self> {
        Ok(Self::from_counters(get_counters(view, holder)?, sequence))
    }

    /// Raises the counters to those of a put of `value` under `key`, if that is the item of `holder`.
    pub fn merge_write(&mut self, holder: HolderId, key: &str, value: &[u8]) -> Result<()> {
        if key == build_key(holder) {
            let written = system::decode_value::<HolderRecord>(value)?.counters;
            self.counters = Self::from_counters(written, 0).counters.merge(std::mem::take(&mut self.counters));
        }
        Ok(())
    }

    pub fn from_counters(mut counters: HolderCounters, sequence: u64) -> Self {
        for budget in counters.0.values_mut() {
            budget.offline_demand = 0;
            budget.spent_before.clear();
        }
        Self { sequence, counters, commits: VecDeque::new() }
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

    /// Drops the oldest commits that the cloud has. `unconfirmed_count` covers the store's held actions and its
    /// writes that the cloud lacks, and each commit is at least one write. Refusals are retained separately.
    pub fn drop_confirmed_commits(&mut self, unconfirmed_count: u64) {
        let retained_count = usize::try_from(unconfirmed_count).unwrap_or(usize::MAX).max(MIN_GUARDED_COMMITS);
        let mut excess_counts =
            [self.count_limited_entries(), self.count_refusals()].map(|count| count.saturating_sub(retained_count));
        self.commits.retain(|fingerprint| {
            let excess_count = &mut excess_counts
                [usize::from(fingerprint.get_refusal_reason().is_some() || fingerprint.is_refusal_content())];
            // A tag precedes its commit or refusal, and goes with it.
            let dropped_count = usize::from(!fingerprint.is_tag());
            std::mem::replace(excess_count, excess_count.saturating_sub(dropped_count)) == 0
        });
    }

    /// Drops the oldest tags while the guard has more entries than `capacity`.
    pub fn drop_excess_tags(&mut self, capacity: GuardCapacity) {
        // These must not displace a request tag or a spend.
        if self.commits.len() > capacity.commit_count {
            self.commits.retain(|entry| !entry.is_refusal_content());
        }
        let mut excess_count = self.commits.len().saturating_sub(capacity.entry_count);
        if excess_count > 0 {
            self.commits.retain(|entry| {
                let is_dropped = excess_count > 0 && entry.is_tag();
                excess_count -= usize::from(is_dropped);
                !is_dropped
            });
        }
    }

    /// Returns the number of entries that count against [`MAX_GUARDED_COMMITS`].
    pub fn count_limited_entries(&self) -> usize {
        self.commits.iter().filter(|entry| entry.get_refusal_reason().is_none() && !entry.is_tag()).count()
    }

    pub fn count_refusals(&self) -> usize {
        self.commits.iter().filter(|fingerprint| fingerprint.get_refusal_reason().is_some()).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_tags_take_no_room_from_commits() {
        let mut state = GuardState::default();
        for index in 0..MAX_GUARDED_COMMITS {
            state.commits.push_back(Fingerprint::for_request_tag((index as u64).to_be_bytes()));
            state.commits.push_back(Fingerprint::from_hash(&index.to_string(), &[0; 16]));
        }
        state.drop_excess_tags(GuardCapacity::FIXED);
        assert_eq!(
            (state.commits.len(), state.count_limited_entries()),
            (GuardState::MAX_ENTRY_COUNT, MAX_GUARDED_COMMITS)
        );
        assert!(!state.commits[0].is_tag() && state.commits[GuardState::MAX_ENTRY_COUNT - 2].is_tag());
        state.drop_confirmed_commits(0);
        assert_eq!(
            (state.commits.len(), state.count_limited_entries()),
            (2 * MIN_GUARDED_COMMITS, MIN_GUARDED_COMMITS)
        );
    }
}
