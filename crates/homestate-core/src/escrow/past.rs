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
    /// Returns the charges before `now_ms`, with one entry for the periods of `amounts` and `estimates` that overlap.
    /// An entry has its `amounts`, or up to `undated_amount` more if one of the `estimates` has.
    pub fn from_amounts(
        amounts: &[(Period, i128)],
        estimates: &[Self],
        mut undated_amount: u64,
        now_ms: i64,
        time_zone: &str,
    ) -> Result<Self> {
        let [week, month] = find_week_and_month(now_ms, time_zone)?;
        // A period without a charge would only join an earlier week or month to the current one.
        let charged_estimates = estimates.iter().flat_map(|estimate| &estimate.0).filter(|(_, charged)| *charged > 0);
        let estimated_periods = charged_estimates.map(|(period, _)| *period);
        let mut periods = Vec::from_iter(estimated_periods.chain(amounts.iter().map(|(period, _)| *period)));
        periods.retain(|period| period.start_ms < now_ms && period.end_ms > week.start_ms.min(month.start_ms));
        periods.sort_unstable_by_key(|period| period.start_ms);
        periods.dedup_by(|later, earlier| {
            let is_overlapping = later.start_ms < earlier.end_ms;
            if is_overlapping {
                earlier.end_ms = earlier.end_ms.max(later.end_ms);
            }
            is_overlapping
        });
        let (mut entries, mut past_charges) = (Vec::new(), Self::default());
        // The latest period counts for every period length, so it has the first claim on `undated_amount`.
        for Period { start_ms, end_ms } in periods.into_iter().rev() {
            let is_inside = |period: &Period| (start_ms..end_ms).contains(&(period.end_ms - 1));
            let inside = amounts.iter().filter(|(period, _)| is_inside(period));
            let dated = clamp_amount(inside.map(|(_, amount)| amount).sum());
            let sum_estimate = |estimate: &Self| {
                let inside = estimate.0.iter().filter(|(period, _)| is_inside(period));
                inside.fold(0, |sum: u64, (_, charged)| sum.saturating_add(*charged))
            };
            let undated = (estimates.iter().map(sum_estimate).fold(dated, u64::max) - dated).min(undated_amount);
            undated_amount -= undated;
            entries.push((Period { start_ms, end_ms: end_ms.min(now_ms) }, dated + undated));
        }
        for (period, charged) in entries.into_iter().rev() {
            past_charges.add_period(period, charged, now_ms, time_zone)?;
        }
        Ok(past_charges)
    }

    /// Returns these charges, followed by those of `period`.
    pub fn with_period(&self, period: Period, charged: u64) -> Self {
        Self([&self.0[..], &[(period, charged)]].concat())
    }

    /// Returns the charges of the periods that end after `time_ms`.
    pub fn get_total_after(&self, time_ms: i64) -> u64 {
        let overlapping = self.0.iter().filter(|(period, _)| period.end_ms > time_ms);
        overlapping.fold(0, |sum, (_, charged)| sum.saturating_add(*charged))
    }

    pub fn contains_time(&self, time_ms: i64) -> bool {
        self.0.iter().any(|(period, _)| (period.start_ms..period.end_ms).contains(&time_ms))
    }

    /// Adds a period that has ended, and drops those that neither the week nor the month of `now_ms` overlaps.
    pub fn add_period(&mut self, ended: Period, charged: u64, now_ms: i64, time_zone: &str) -> Result<()> {
        let [week, month] = find_week_and_month(now_ms, time_zone)?;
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

fn find_week_and_month(time_ms: i64, time_zone: &str) -> Result<[Period; 2]> {
    let find_period = |length| Period::find_containing(time_ms, length, time_zone);
    Ok([find_period(PeriodLength::Week)?, find_period(PeriodLength::Month)?])
}
