//! The charges of ended periods according to the action records, because a ledger of format version 1 kept none.

use std::collections::BTreeMap;

use super::{
    Funding, HolderId, Ledger, get_counters,
    past_spends::{SpendRange, find_horizon_ms, read_ranges, record_past_spends},
};
use crate::{
    Position, Result,
    contract::{ACTION_PREFIX, ActionId, ActionRecord, Charge, find_records},
    view::{ItemView, Transaction},
};

fn find_charge<'a>(record: &'a ActionRecord, ledger: &Ledger) -> Option<&'a Charge> {
    let charge = record.get_commit()?.charge.as_ref()?;
    (charge.spend.budget == ledger.name && !ledger.is_charged_now(charge.funding)).then_some(charge)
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

/// Dates the escrow spends of ended periods that `known_ranges` lacks. A spend has the timestamp of its record, but
/// follows the last decision of the gate that its device had, and precedes what its holder's counters prove and spent next.
fn estimate_missing_ranges(
    view: &mut dyn ItemView,
    ledger: &Ledger,
    records: &[(ActionId, ActionRecord)],
    known_ranges: &[SpendRange],
) -> Result<Vec<SpendRange>> {
    let decision_times_ms: BTreeMap<Position, i64> =
        records.iter().filter_map(|(_, record)| Some((record.position, record.decided_at_ms?))).collect();
    let mut spends: BTreeMap<HolderId, BTreeMap<u64, _>> = BTreeMap::new();
    for (id, record) in records {
        if let Some(Charge { funding: Funding::Share { holder, spent }, spend, .. }) = find_charge(record, ledger)
            && spend.amount > 0
            && !known_ranges.iter().any(|range| range.contains(*holder, *spent))
        {
            spends.entry(*holder).or_default().insert(*spent, (id, record.position, spend.amount));
        }
    }
    let untracked_end_ms = known_ranges.iter().map(|range| range.time_ms).fold(ledger.period.start_ms - 1, i64::min);
    let mut ranges = Vec::new();
    for (holder, spends) in spends {
        let proofs = get_counters(view, holder)?.0.remove(&ledger.name).unwrap_or_default().spent_before;
        let mut time_ms = untracked_end_ms;
        for (spent, (id, position, amount)) in spends.into_iter().rev() {
            let versions = view.get_item(&id.build_key(ACTION_PREFIX))?.versions;
            let written_at_ms = versions.iter().map(|live| live.timestamp_ms).min();
            let decided_at_ms = decision_times_ms.range(..position).next_back().map(|(_, time_ms)| *time_ms);
            let proven_ms = proofs.iter().find(|(_, proven)| spent <= **proven).map(|(end_ms, _)| end_ms - 1);
            time_ms = written_at_ms.max(decided_at_ms).into_iter().chain(proven_ms).fold(time_ms, i64::min);
            ranges.extend(SpendRange::new(holder, spent.saturating_sub(amount), spent, time_ms));
        }
    }
    Ok(ranges)
}
