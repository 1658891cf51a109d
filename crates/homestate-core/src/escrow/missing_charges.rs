//! The charges of ended periods according to the action records, because a ledger of format version 1 kept none.

use std::collections::BTreeMap;

use super::{
    Funding, HolderId, Ledger, Period, PeriodLength, get_counters,
    holders::clamp_amount,
    past_spends::{SpendRange, find_horizon_ms, read_ranges, record_past_spends},
};
use crate::{
    Position, Result,
    contract::{ACTION_PREFIX, ActionId, ActionRecord, Charge, find_records},
    membership::get_device,
    view::{ItemView, Transaction},
};

fn find_charge<'a>(record: &'a ActionRecord, ledger: &Ledger) -> Option<&'a Charge> {
    let charge = record.get_commit()?.charge.as_ref()?;
    let funding = ledger.resolve_funding(charge.funding, record.decided_at_ms);
    (charge.spend.budget == ledger.name && !ledger.is_charged_now(funding)).then_some(charge)
}

/// Returns the net charges of the ended periods of `ledger`, by a time in the period.
pub(super) fn list_past_charges(transaction: &mut dyn Transaction, ledger: &Ledger) -> Result<BTreeMap<i64, i128>> {
    let records = find_records(transaction, |_, _| true)?;
    let horizon_ms = find_horizon_ms(ledger)?;
    let mut ranges = Vec::from_iter(read_ranges(transaction, &ledger.name)?);
    if ranges.iter().all(|range| range.time_ms >= horizon_ms) {
        let estimated = estimate_missing_ranges(transaction, ledger, &records, &ranges)?;
        ranges.extend(&estimated);
        // A refund must find the period, and changes the record's timestamp.
        record_past_spends(transaction, ledger, estimated)?;
    }
    let mut charges = BTreeMap::new();
    for (_, record) in &records {
        let Some(charge) = find_charge(record, ledger) else { continue };
        let time_ms = match charge.funding {
            // A week that overlaps the month may start before it.
            Funding::Gate { period_start_ms } if record.decided_at_ms >= Some(ledger.counted_from_ms) => {
                Some(period_start_ms.max(ledger.counted_from_ms))
            }
            Funding::Gate { period_start_ms } => Some(period_start_ms),
            Funding::Share { holder, spent } => {
                ranges.iter().filter(|range| range.contains(holder, spent)).map(|range| range.time_ms).min()
            }
        };
        if let Some(time_ms) = time_ms {
            *charges.entry(time_ms).or_default() += i128::from(charge.spend.amount) - i128::from(charge.credited);
        }
    }
    Ok(charges)
}

/// Returns the total of the recent escrow spends of ended periods that `ranges` lacks.
pub(super) fn sum_undated_spends(view: &mut dyn ItemView, ledger: &Ledger, ranges: &[SpendRange]) -> Result<u64> {
    let records = find_records(view, |_, _| true)?;
    // The range of a week that starts before the horizon has expired.
    let first_week = Period::find_containing(find_horizon_ms(ledger)?, PeriodLength::Week, &ledger.time_zone)?;
    let spends = collect_spends(view, ledger, &records, ranges)?.into_values().flat_map(BTreeMap::into_values);
    let recent = spends
        .filter(|spend| spend.is_undated && spend.latest_ms >= first_week.end_ms)
        .filter(|spend| spend.written_at_ms >= first_week.end_ms || spend.written_at_ms < spend.earliest_ms);
    Ok(recent.fold(0, |sum, spend| sum.saturating_add(spend.net_amount)))
}

/// What the log shows of the time of one escrow spend.
struct RecordedSpend {
    amount: u64,
    /// Without its credits.
    net_amount: u64,
    /// It was charged to an ended period, and no range has it.
    is_undated: bool,
    /// The timestamp of its record, which is by the device's wall clock unless the authority has rewritten that.
    written_at_ms: i64,
    /// Bounds by the authority's clock.
    earliest_ms: i64,
    latest_ms: i64,
}

/// Returns the escrow spends of the budget, by holder and by its `spent` counter after each.
fn collect_spends(
    view: &mut dyn ItemView,
    ledger: &Ledger,
    records: &[(ActionId, ActionRecord)],
    known_ranges: &[SpendRange],
) -> Result<BTreeMap<HolderId, BTreeMap<u64, RecordedSpend>>> {
    let decision_times_ms: BTreeMap<Position, i64> =
        records.iter().filter_map(|(_, record)| Some((record.position, record.decided_at_ms?))).collect();
    let mut spends: BTreeMap<HolderId, BTreeMap<u64, _>> = BTreeMap::new();
    for (id, record) in records {
        if let Some(Charge { funding: funding @ Funding::Share { holder, spent }, spend, credited, .. }) =
            record.get_commit().and_then(|commit| commit.charge.as_ref())
            && spend.budget == ledger.name
            && spend.amount > 0
        {
            let versions = view.get_item(&id.build_key(ACTION_PREFIX))?.versions;
            let upload_position = versions.iter().filter_map(|live| live.position).min();
            let previous_decision = decision_times_ms.range(..record.position).next_back();
            let next_decision = upload_position.and_then(|position| decision_times_ms.range(position..).next());
            let enrolled_at_ms = get_device(view, id.device)?.map_or(i64::MIN, |device| device.enrolled_at_ms);
            let recorded = RecordedSpend {
                amount: spend.amount,
                net_amount: clamp_amount(i128::from(spend.amount) - i128::from(*credited)),
                is_undated: !ledger.is_charged_now(*funding)
                    && !known_ranges.iter().any(|range| range.contains(*holder, *spent)),
                written_at_ms: versions.iter().map(|live| live.timestamp_ms).min().unwrap_or(i64::MAX),
                earliest_ms: previous_decision.map_or(i64::MIN, |(_, time_ms)| *time_ms).max(enrolled_at_ms),
                latest_ms: next_decision.map_or(i64::MAX, |(_, time_ms)| *time_ms),
            };
            spends.entry(*holder).or_default().insert(*spent, recorded);
        }
    }
    Ok(spends)
}

/// Dates the escrow spends of ended periods that `known_ranges` lacks, each at the latest time that it can have had.
///
/// A holder's counters prove only the last two periods with a spend. An older spend is dated by the device's wall clock,
/// plus the largest lag of that clock which those proofs allow.
fn estimate_missing_ranges(
    view: &mut dyn ItemView,
    ledger: &Ledger,
    records: &[(ActionId, ActionRecord)],
    known_ranges: &[SpendRange],
) -> Result<Vec<SpendRange>> {
    let untracked_end_ms = known_ranges.iter().map(|range| range.time_ms).fold(ledger.period.start_ms - 1, i64::min);
    let mut ranges = Vec::new();
    for (holder, spends) in collect_spends(view, ledger, records, known_ranges)? {
        let proofs = get_counters(view, holder)?.0.remove(&ledger.name).unwrap_or_default().spent_before;
        let find_lag_ms = |(end_ms, spent): (&i64, _)| Some(end_ms.saturating_sub(spends.get(spent)?.written_at_ms));
        let max_lag_ms = proofs.iter().filter_map(find_lag_ms).fold(1, i64::max) - 1;
        let oldest_proven = proofs.values().next().filter(|_| proofs.len() > 1);
        let mut time_ms = untracked_end_ms;
        for (spent, spend) in spends.iter().rev().filter(|(_, spend)| spend.is_undated) {
            let proven_ms = proofs.iter().find(|(_, proven)| spent <= proven).map(|(end_ms, _)| end_ms - 1);
            let estimate_ms = Some(spend.written_at_ms.saturating_add(max_lag_ms))
                .filter(|estimate_ms| Some(spent) < oldest_proven && *estimate_ms >= spend.earliest_ms);
            time_ms = [proven_ms, estimate_ms].into_iter().flatten().fold(time_ms.min(spend.latest_ms), i64::min);
            ranges.extend(SpendRange::new(holder, spent.saturating_sub(spend.amount), *spent, time_ms));
        }
    }
    Ok(ranges)
}
