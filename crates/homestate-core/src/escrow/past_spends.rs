//! The ended period to which each escrow spend was charged. Its [`Funding`] has only the holder's counter.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Funding, HolderId, Ledger, Period, PeriodLength};
use crate::{
    Result, system,
    view::{ItemView, Transaction},
};

/// The spends that raised the `spent` counter of `holder` from `start` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SpendRange {
    holder: HolderId,
    start: u64,
    end: u64,
    /// Lies in the period that was charged.
    pub time_ms: i64,
}

/// Covers the current week and month, as the ledger's past charges do. One older range shows that it covers all of them.
#[derive(Default, Serialize, Deserialize)]
struct PastSpends(BTreeSet<SpendRange>);

impl system::SystemValue for PastSpends {}

fn build_key(budget: &str) -> String {
    format!("\0past-spends/{budget}")
}

pub(super) fn read_ranges(view: &mut dyn ItemView, budget: &str) -> Result<BTreeSet<SpendRange>> {
    let merge = |left: PastSpends, right: PastSpends| PastSpends(&left.0 | &right.0);
    Ok(system::read_value(view, &build_key(budget), merge)?.unwrap_or_default().0)
}

impl SpendRange {
    /// Returns `None` for an empty range.
    pub fn new(holder: HolderId, start: u64, end: u64, time_ms: i64) -> Option<Self> {
        (start < end).then_some(Self { holder, start, end, time_ms })
    }

    /// Reports whether it has the spend that raised the counter of `holder` to `spent`.
    pub fn contains(&self, holder: HolderId, spent: u64) -> bool {
        self.holder == holder && self.start < spent && spent <= self.end
    }
}

/// Returns a time before the start of each ended period that overlaps the week or the month of the ledger's period.
pub(super) fn find_horizon_ms(ledger: &Ledger) -> Result<i64> {
    let find_start_ms =
        |time_ms| Period::find_containing(time_ms, PeriodLength::Month, &ledger.time_zone).map(|month| month.start_ms);
    find_start_ms(find_start_ms(ledger.period.start_ms)? - 1)
}

pub(super) fn record_past_spends(
    transaction: &mut dyn Transaction,
    ledger: &Ledger,
    added: Vec<SpendRange>,
) -> Result<()> {
    if added.is_empty() {
        return Ok(());
    }
    let horizon_ms = find_horizon_ms(ledger)?;
    let mut ranges = read_ranges(transaction, &ledger.name)?;
    ranges.extend(added);
    let expired = ranges.extract_if(.., |range| range.time_ms < horizon_ms).max_by_key(|range| range.time_ms);
    ranges.extend(expired);
    system::write_value(transaction, &build_key(&ledger.name), &PastSpends(ranges))
}

/// Returns a time in the ended period that `funding` was charged to, if that is known.
pub(super) fn find_charge_time_ms(view: &mut dyn ItemView, budget: &str, funding: Funding) -> Result<Option<i64>> {
    let (holder, spent) = match funding {
        Funding::Gate { period_start_ms } => return Ok(Some(period_start_ms)),
        Funding::Share { holder, spent } => (holder, spent),
    };
    Ok(find_latest_time_ms(&Vec::from_iter(read_ranges(view, budget)?), holder, spent))
}

/// Returns a time in the last period that has charged the spend which raised the counter of `holder` to `spent`.
pub(super) fn find_latest_time_ms(ranges: &[SpendRange], holder: HolderId, spent: u64) -> Option<i64> {
    ranges.iter().filter(|range| range.contains(holder, spent)).map(|range| range.time_ms).max()
}

/// Returns the amounts of `ranges` that the current period does not count, each once and with its latest time.
pub(super) fn list_dated_amounts(ranges: &[SpendRange], ledger: &Ledger) -> Vec<(i64, u64)> {
    let range_bounds = ranges.iter().flat_map(|range| [(range.holder, range.start), (range.holder, range.end)]);
    let period_bounds = ledger.accounts.iter().map(|account| (account.holder, account.spent_before_period));
    let bounds = BTreeSet::from_iter(range_bounds.chain(period_bounds));
    let find_amount = |(&(_, start), &(holder, spent)): (&(HolderId, u64), &(HolderId, u64))| {
        // A range that has `spent` starts below it, so both bounds are of one holder.
        let time_ms = find_latest_time_ms(ranges, holder, spent)?;
        (!ledger.is_charged_now(Funding::Share { holder, spent })).then_some((time_ms, spent - start))
    };
    bounds.iter().zip(bounds.iter().skip(1)).filter_map(find_amount).collect()
}
