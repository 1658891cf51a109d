//! What a holder's rollback guard mirrors, and how it is compared with the store.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{
    HolderCounters, HolderId, get_counters,
    holder::{HolderRecord, build_key},
};
use crate::{Result, model::Fingerprint, system, view::ItemView};

/// Each takes 12 bytes of every guard write.
pub const MAX_GUARDED_COMMITS: usize = 10_000;
/// This many stay although the cloud has them, in case the cloud is restored too.
pub const MIN_GUARDED_COMMITS: usize = 500;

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
    /// Refusals do not count against [`MAX_GUARDED_COMMITS`].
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
        let refusal_count = self.count_refusals();
        let mut excess_counts =
            [self.commits.len() - refusal_count, refusal_count].map(|count| count.saturating_sub(retained_count));
        self.commits.retain(|fingerprint| {
            let excess_count = &mut excess_counts[usize::from(fingerprint.get_refusal_reason().is_some())];
            std::mem::replace(excess_count, excess_count.saturating_sub(1)) == 0
        });
    }

    pub fn count_refusals(&self) -> usize {
        self.commits.iter().filter(|fingerprint| fingerprint.get_refusal_reason().is_some()).count()
    }
}
