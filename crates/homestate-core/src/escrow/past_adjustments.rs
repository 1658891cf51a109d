//! The ended period to which each write-off and overdraft was charged. No action record has them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{HolderId, Ledger, Period, holders::clamp_amount, past_spends::SpendRange};
use crate::{
    Result, system,
    view::{ItemView, Transaction},
};

/// Beyond this many the oldest are dropped, and their amounts have no period again.
const MAX_ADJUSTMENTS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Adjustment {
    /// `None` for the overdrafts.
    holder: Option<HolderId>,
    pub period: Period,
    pub amount: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct PastAdjustments(BTreeSet<Adjustment>);

impl system::SystemValue for PastAdjustments {}

fn build_key(budget: &str) -> String {
    format!("\0past-adjustments/{budget}")
}

/// Returns the adjustments, latest first. Those of one holder in overlapping periods are from concurrent versions of
/// the ledger, so only the largest counts.
pub(super) fn list_adjustments(view: &mut dyn ItemView, budget: &str) -> Result<Vec<Adjustment>> {
    let merge = |left: PastAdjustments, right: PastAdjustments| PastAdjustments(&left.0 | &right.0);
    let mut adjustments = Vec::from_iter(system::read_value(view, &build_key(budget), merge)?.unwrap_or_default().0);
    adjustments.sort_by_key(|adjustment| (adjustment.holder, adjustment.period.end_ms));
    adjustments.dedup_by(|later, earlier| {
        let is_concurrent = later.holder == earlier.holder && later.period.start_ms < earlier.period.end_ms;
        if is_concurrent && later.amount > earlier.amount {
            *earlier = *later;
        }
        is_concurrent
    });
    adjustments.sort_by_key(|adjustment| std::cmp::Reverse(adjustment.period.end_ms));
    Ok(adjustments)
}

/// Records the adjustments of the period of `ledger`, as if that ended by `end_ms`.
pub(super) fn record_adjustments(transaction: &mut dyn Transaction, ledger: &Ledger, end_ms: i64) -> Result<()> {
    let period = Period { end_ms: end_ms.min(ledger.period.end_ms), ..ledger.period };
    let mut added = Vec::from_iter(ledger.accounts.iter().map(|account| {
        let amount = account.written_off.saturating_sub(account.written_off_before_period);
        Adjustment { holder: Some(account.holder), period, amount }
    }));
    let written_off: i128 = added.iter().map(|adjustment| i128::from(adjustment.amount)).sum();
    added.push(Adjustment { holder: None, period, amount: clamp_amount(ledger.adjustment - written_off) });
    added.retain(|adjustment| adjustment.amount > 0);
    if added.is_empty() {
        return Ok(());
    }
    let adjustments = added.into_iter().chain(list_adjustments(transaction, &ledger.name)?).take(MAX_ADJUSTMENTS);
    system::write_value(transaction, &build_key(&ledger.name), &PastAdjustments(adjustments.collect()))
}

/// As [`Ledger::roll_over`], and records the adjustments of the ended period.
pub(super) fn roll_over_ledger(
    transaction: &mut dyn Transaction,
    ledger: &mut Ledger,
    now_ms: i64,
) -> Result<Vec<SpendRange>> {
    if now_ms >= ledger.period.end_ms {
        record_adjustments(transaction, ledger, now_ms)?;
    }
    ledger.roll_over(now_ms)
}
