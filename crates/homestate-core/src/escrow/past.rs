//! The charges of a budget's ended periods in the current week and month.
//!
//! A budget whose period becomes longer counts them again, so no change of the period resets `spent`.

use serde::{Deserialize, Serialize};

use super::{Period, PeriodLength, holders::clamp_amount};
use crate::Result;

/// Oldest first. Adjacent periods that every period length treats alike are one entry, so there are about three.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PastCharges(Vec<(Period, u64)>);

impl PastCharges {
    /// Returns the charges of the periods that end after `time_ms`.
    pub fn get_total_after(&self, time_ms: i64) -> u64 {
        let overlapping = self.0.iter().filter(|(period, _)| period.end_ms > time_ms);
        overlapping.fold(0, |sum, (_, charged)| sum.saturating_add(*charged))
    }

    /// Adds a period that has ended, and drops those that neither the week nor the month of `now_ms` overlaps.
    pub fn add_period(&mut self, ended: Period, charged: u64, now_ms: i64, time_zone: &str) -> Result<()> {
        let week = Period::find_containing(now_ms, PeriodLength::Week, time_zone)?;
        let month = Period::find_containing(now_ms, PeriodLength::Month, time_zone)?;
        let get_overlaps = |period: &Period| [week, month].map(|current| period.end_ms > current.start_ms);
        self.0.push((ended, charged));
        self.0.retain(|(period, charged)| *charged > 0 && get_overlaps(period).contains(&true));
        self.0.dedup_by(|later, earlier| {
            let is_alike = get_overlaps(&later.0) == get_overlaps(&earlier.0);
            if is_alike {
                *earlier = (Period { end_ms: later.0.end_ms, ..earlier.0 }, earlier.1.saturating_add(later.1));
            }
            is_alike
        });
        Ok(())
    }

    /// Adds `amount`, which is negative for a credit, to the period that contains `time_ms`.
    pub fn add_charge(&mut self, time_ms: i64, amount: i128) {
        let index = self.0.partition_point(|(period, _)| period.end_ms <= time_ms);
        match self.0.get_mut(index).filter(|(period, _)| period.start_ms <= time_ms) {
            Some((_, charged)) => *charged = clamp_amount(i128::from(*charged) + amount),
            None if amount > 0 => {
                self.0.insert(index, (Period { start_ms: time_ms, end_ms: time_ms + 1 }, clamp_amount(amount)));
            }
            None => {}
        }
    }
}
