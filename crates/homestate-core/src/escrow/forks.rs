//! Assigns charges to periods after a cloud restore has made versions of a ledger concurrent.
//!
//! Each version may have charges and credits that the others lack, and periods of another length.

use std::collections::BTreeMap;

use super::{
    Funding, Ledger, Period,
    account::list_closed_accounts,
    missing_charges::sum_undated_spends,
    past::PastCharges,
    past_adjustments::{list_adjustments, roll_over_ledger},
    past_spends::{SpendRange, find_latest_time_ms, list_dated_amounts, read_ranges},
};
use crate::{
    Result,
    contract::{ActionRecord, Charge, list_lost_charges},
    view::{ItemView, Transaction},
};

/// Returns the budget's charges according to the action records, each with its `decided_at_ms`.
pub(super) fn list_charges(view: &mut dyn ItemView, ledger: &Ledger) -> Result<Vec<(Charge, Option<i64>)>> {
    let is_match = |charge: &Charge| charge.spend.budget == ledger.name;
    let mut charges = ActionRecord::find_dated_charges(view, is_match)?;
    charges.extend(list_lost_charges(view)?.into_iter().filter(is_match).map(|charge| (charge, None)));
    for (charge, decided_at_ms) in &mut charges {
        charge.funding = ledger.resolve_funding(charge.funding, *decided_at_ms);
    }
    Ok(charges)
}

/// As [`Ledger::roll_over`], if the period of one of `versions` outlasts the merged one. The escrow spends and write-offs
/// that only such versions have charged may be as late as their end, so they move to the period of that time.
pub(super) fn roll_over_shorter_period(
    transaction: &mut dyn Transaction,
    ledger: &mut Ledger,
    versions: &[Ledger],
    now_ms: i64,
) -> Result<Vec<SpendRange>> {
    let last_time_ms = versions.iter().map(|version| now_ms.min(version.period.end_ms - 1)).max();
    let Some(time_ms) = last_time_ms.filter(|time_ms| *time_ms >= ledger.period.end_ms) else { return Ok(Vec::new()) };
    let next = Period::find_containing(time_ms, ledger.definition.period, &ledger.time_zone)?;
    let start_ms = next.start_ms.max(ledger.period.end_ms);
    let totals = Vec::from_iter(ledger.accounts.iter().map(|account| (account.spent, account.written_off)));
    for (account, &(spent, written_off)) in ledger.accounts.iter_mut().zip(&totals) {
        (account.spent, account.written_off) = (account.spent_before_period, account.written_off_before_period);
        for version in versions {
            let Some(mut known) = version.get_account(account.holder).cloned() else { continue };
            if version.period.end_ms <= start_ms {
                known.end_period();
            }
            account.spent = account.spent.max(known.spent_before_period);
            account.written_off = account.written_off.max(known.written_off_before_period);
        }
        (account.spent, account.written_off) = (account.spent.min(spent), account.written_off.min(written_off));
        ledger.adjustment -= i128::from(written_off - account.written_off);
    }
    let past_spends = roll_over_ledger(transaction, ledger, time_ms)?;
    for (account, (spent, written_off)) in ledger.accounts.iter_mut().zip(totals) {
        let write_off = written_off - account.written_off;
        ledger.charged = ledger.charged.saturating_add(spent - account.spent).saturating_add(write_off);
        ledger.adjustment += i128::from(write_off);
        (account.spent, account.written_off) = (spent, written_off);
    }
    Ok(past_spends)
}

/// Computes the charges of the ended periods again. Afterwards `charged` is outdated.
///
/// An earlier release recorded no period for an adjustment or an escrow spend. Up to their total, a period keeps what one
/// of `versions` has charged beyond its dated amounts.
pub(super) fn rebuild_past_charges(
    view: &mut dyn ItemView,
    ledger: &mut Ledger,
    versions: &[Ledger],
    charges: &[(Charge, Option<i64>)],
) -> Result<()> {
    let ranges = Vec::from_iter(read_ranges(view, &ledger.name)?);
    let build_period = |start_ms: i64| Period { start_ms, end_ms: start_ms + 1 };
    let escrow_spends = list_dated_amounts(&ranges, ledger).into_iter();
    let mut amounts =
        Vec::from_iter(escrow_spends.map(|(time_ms, amount)| (build_period(time_ms), i128::from(amount))));
    for (charge, decided_at_ms) in charges.iter().filter(|(charge, _)| !ledger.is_charged_now(charge.funding)) {
        let credit = i128::from(charge.credited);
        amounts.extend(match charge.funding {
            Funding::Gate { period_start_ms } => {
                let period = build_period(period_start_ms.max(decided_at_ms.unwrap_or(i64::MIN)));
                Some((period, i128::from(charge.spend.amount) - credit))
            }
            Funding::Share { holder, spent } => {
                find_latest_time_ms(&ranges, holder, spent).map(|time_ms| (build_period(time_ms), -credit))
            }
        });
    }
    let mut accounts: BTreeMap<_, _> = list_closed_accounts(view, &ledger.name)?;
    accounts.extend(ledger.accounts.iter().map(|account| (account.holder, account.clone())));
    let adjustments = accounts.values().flat_map(|account| [account.written_off_before_period, account.overdraft]);
    let mut undated_amount = adjustments.fold(sum_undated_spends(view, ledger, &ranges)?, u64::saturating_add);
    for adjustment in list_adjustments(view, &ledger.name)? {
        // A holder's report may have replaced its write-off with spends.
        let amount = adjustment.amount.min(undated_amount);
        if amount > 0 && adjustment.period.end_ms <= ledger.period.start_ms {
            undated_amount -= amount;
            amounts.push((adjustment.period, i128::from(amount)));
        }
    }
    let list_ended_periods = |version: &Ledger| {
        let has_ended = version.period.end_ms <= ledger.period.start_ms;
        let own_charge = if has_ended { version.charged.saturating_sub(version.get_carried_charge()) } else { 0 };
        version.past_charges.with_period(version.period, own_charge)
    };
    let estimates = Vec::from_iter(versions.iter().chain([&*ledger]).map(list_ended_periods));
    ledger.past_charges =
        PastCharges::from_amounts(&amounts, &estimates, undated_amount, ledger.period.start_ms, &ledger.time_zone)?;
    Ok(())
}

/// Returns the escrow spends that `versions` have charged to their own periods, and that the merge has taken as past.
pub(super) fn list_ended_spends(ledger: &Ledger, versions: &[Ledger]) -> Vec<SpendRange> {
    let mut ranges = Vec::new();
    for version in versions.iter().filter(|version| version.period.end_ms <= ledger.period.start_ms) {
        ranges.extend(version.accounts.iter().filter_map(|account| {
            let end = account.spent.min(ledger.get_account(account.holder)?.spent_before_period);
            SpendRange::new(account.holder, account.spent_before_period, end, version.period.start_ms)
        }));
    }
    ranges
}
