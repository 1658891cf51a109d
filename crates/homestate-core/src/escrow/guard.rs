//! What a holder's rollback guard mirrors, and how it is compared with the store.

use serde::{Deserialize, Serialize};

use super::{HolderCounters, HolderId, get_counters};
use crate::{Result, view::ItemView};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GuardState {
    /// Counts the holder's local commits, effect starts, releases and transfers.
    pub sequence: u64,
    /// Only the counters that safety depends on.
    pub counters: HolderCounters,
}

impl GuardState {
    /// Returns the state that mirrors a store whose own count of guarded changes is `sequence`.
    pub fn read(view: &mut dyn ItemView, holder: HolderId, sequence: u64) -> Result<Self> {
        let mut counters = get_counters(view, holder)?;
        for budget in counters.0.values_mut() {
            budget.offline_demand = 0;
            budget.spent_before.clear();
        }
        Ok(Self { sequence, counters })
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
}
