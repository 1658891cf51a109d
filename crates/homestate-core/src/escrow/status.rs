//! A budget as one replica knows it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    HolderId, Ledger, PeriodLength,
    holder::Holders,
    ledger::{build_unknown_budget_error, get_ledger},
    list_ledgers,
};
use crate::{DeviceId, Result, view::ItemView};

/// Amounts are in minor units. `spent + escrowed + available = limit + exposure`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BudgetStatus {
    pub name: String,
    pub limit: u64,
    /// Charged to the current period, including the spends that the authority has not seen yet.
    pub spent: u64,
    /// The sum of the outstanding shares.
    pub escrowed: u64,
    /// What the gate can debit without a recall.
    pub available: u64,
    /// What this device may spend offline now.
    pub local_share: u64,
    /// How far spends and unreleased shares exceed the limit.
    pub exposure: u64,
    /// What holders spent beyond their shares after a rollback of both store and guard.
    pub overdraft: u64,
    pub currency: String,
    pub escrow_cap: u64,
    pub period: PeriodLength,
    pub period_start_ms: i64,
    pub period_end_ms: i64,
    pub is_split_automatic: bool,
    /// One entry per holder. A device has several if its store was copied.
    pub shares: Vec<ShareStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShareStatus {
    pub device: DeviceId,
    pub share: u64,
    /// The part of `share` that the holder has been asked to release.
    pub recalled: u64,
    /// The explicit target, or `None` under the automatic split.
    pub target: Option<u64>,
}

/// `local_holder` is the holder whose share is `local_share`, if this replica may spend.
pub fn get_budget_status(view: &mut dyn ItemView, name: &str, local_holder: Option<HolderId>) -> Result<BudgetStatus> {
    super::validate_budget_name(name)?;
    let ledger = get_ledger(view, name)?.ok_or_else(|| build_unknown_budget_error(name))?;
    Ok(build_status(ledger, &Holders::load(view)?, local_holder))
}

pub fn list_budget_statuses(view: &mut dyn ItemView, local_holder: Option<HolderId>) -> Result<Vec<BudgetStatus>> {
    let holders = Holders::load(view)?;
    Ok(list_ledgers(view)?.into_iter().map(|ledger| build_status(ledger, &holders, local_holder)).collect())
}

fn build_status(mut ledger: Ledger, holders: &Holders, local_holder: Option<HolderId>) -> BudgetStatus {
    ledger.absorb_counters(holders);
    let get_target = |device| {
        let target = ledger.targets.as_ref().map(|targets| targets.get(&device).copied().unwrap_or(0));
        if ledger.revoked.contains(&device) { Some(0) } else { target }
    };
    let shares = ledger.accounts.iter().map(|account| ShareStatus {
        device: account.device,
        share: account.share,
        recalled: account.recall_to.map_or(0, |kept| account.share.saturating_sub(kept)),
        target: get_target(account.device),
    });
    BudgetStatus {
        limit: ledger.definition.limit,
        spent: ledger.charged,
        escrowed: ledger.get_outstanding(),
        available: ledger.get_available(),
        local_share: local_holder.map_or(0, |holder| holders.get_usable_share(&ledger, holder)),
        exposure: ledger.charged.saturating_add(ledger.get_outstanding()).saturating_sub(ledger.definition.limit),
        overdraft: ledger.accounts.iter().fold(0, |sum, account| sum.saturating_add(account.overdraft)),
        escrow_cap: ledger.definition.escrow,
        period: ledger.definition.period,
        period_start_ms: ledger.period.start_ms,
        period_end_ms: ledger.period.end_ms,
        is_split_automatic: ledger.targets.is_none(),
        shares: shares.collect(),
        currency: ledger.definition.currency,
        name: ledger.name,
    }
}
