//! When each household of a shard may next have an idle store to deactivate.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{HouseholdId, Position};
use serde::{Deserialize, Serialize};

/// The result of reading one household's activations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleCheck {
    pub household: HouseholdId,
    /// The end of the log that was read.
    pub head: Position,
    /// The cluster time of the first deactivation. `None` if no store is active.
    pub next_time_ms: Option<i64>,
}

/// A household that is not listed has no active store in its archived log. A time is never later than a deactivation,
/// because activity only postpones those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<HouseholdId, i64>")]
pub(crate) struct IdleCheckSchedule {
    times_ms: BTreeMap<HouseholdId, i64>,
    /// The entries of `times_ms`, in order of time.
    #[serde(skip_serializing)]
    queue: BTreeSet<(i64, HouseholdId)>,
}

impl From<BTreeMap<HouseholdId, i64>> for IdleCheckSchedule {
    fn from(times_ms: BTreeMap<HouseholdId, i64>) -> Self {
        Self { queue: times_ms.iter().map(|(household, time_ms)| (*time_ms, *household)).collect(), times_ms }
    }
}

impl IdleCheckSchedule {
    /// Makes `household` due, unless it is listed.
    pub fn add_household(&mut self, household: HouseholdId) {
        if !self.times_ms.contains_key(&household) {
            self.set_time(household, Some(0));
        }
    }

    /// `None` removes `household`.
    pub fn set_time(&mut self, household: HouseholdId, time_ms: Option<i64>) {
        if let Some(previous_ms) = self.times_ms.remove(&household) {
            self.queue.remove(&(previous_ms, household));
        }
        self.times_ms.extend(time_ms.map(|time_ms| (household, time_ms)));
        self.queue.extend(time_ms.map(|time_ms| (time_ms, household)));
    }

    pub fn list_due(&self, now_ms: i64, limit: usize) -> Vec<HouseholdId> {
        let due = self.queue.iter().take_while(|(time_ms, _)| *time_ms <= now_ms);
        due.take(limit).map(|(_, household)| *household).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoded_schedule_lists_households_in_order_of_time() {
        let (households, mut schedule) =
            ([1, 2, 3].map(|suffix| HouseholdId { shard: 0, suffix }), IdleCheckSchedule::default());
        households
            .into_iter()
            .zip([30, 20, 10])
            .for_each(|(household, time_ms)| schedule.set_time(household, Some(time_ms)));
        let decoded: IdleCheckSchedule = postcard::from_bytes(&postcard::to_stdvec(&schedule).unwrap()).unwrap();
        assert_eq!(decoded.list_due(20, 3), [households[2], households[1]]);
    }
}
