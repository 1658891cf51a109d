//! A budget as one replica knows it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{
    HolderId, PeriodLength,
    account::reopen_accounts,
    authority::list_enrolled_devices,
    holders::{Holders, clamp_amount},
    ledger::{Ledger, StoredLedger, build_unknown_budget_error, get_stored_ledger, list_stored_ledgers},
    list_ledgers,
    tree::{Level, Relatives},
};
use crate::{DeviceId, Result, model::Spend, view::ItemView};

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
    /// The budget against which this one's spends and shares count too. Its `spent` and `escrowed` include them.
    #[serde(default)]
    pub parent: Option<String>,
    /// The only member whose devices may spend it.
    #[serde(default)]
    pub member: Option<String>,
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
    /// The device is removed, or its store has a newer holder. Only a release or a write-off frees the share.
    pub is_stranded: bool,
    /// The part of `share` that the holder has been asked to release.
    pub recalled: u64,
    /// The part of `share` that the holder cannot spend until the cloud has archived its grant.
    pub awaiting_archive: u64,
    /// The explicit target, or `None` under the automatic split.
    pub target: Option<u64>,
}

/// `local_holder` is the holder whose share is `local_share`, if this replica may spend.
pub fn get_budget_status(view: &mut dyn ItemView, name: &str, local_holder: Option<HolderId>) -> Result<BudgetStatus> {
    super::validate_budget_name(name)?;
    let stored = get_stored_ledger(view, name)?.ok_or_else(|| build_unknown_budget_error(name))?;
    let holders = Holders::load(view)?;
    build_status(view, stored, &holders, local_holder)
}

pub fn list_budget_statuses(view: &mut dyn ItemView, local_holder: Option<HolderId>) -> Result<Vec<BudgetStatus>> {
    let (holders, ledgers) = (Holders::load(view)?, list_stored_ledgers(view)?);
    ledgers.into_iter().map(|stored| build_status(view, stored, &holders, local_holder)).collect()
}

/// Returns, by budget, what the holders of `device` other than `local_holder` have.
pub fn list_stranded_shares(view: &mut dyn ItemView, device: DeviceId, local_holder: HolderId) -> Result<Vec<Spend>> {
    let holders = Holders::load_counters(view)?;
    let get_stranded = |ledger: Ledger| {
        let others =
            ledger.accounts.iter().filter(|account| account.device == device && account.holder != local_holder);
        let amount = clamp_amount(others.map(|account| holders.get_balance(account, &ledger.name).max(0)).sum());
        (amount > 0).then_some(Spend { budget: ledger.name, amount })
    };
    Ok(list_ledgers(view)?.into_iter().filter_map(get_stranded).collect())
}

fn build_status(
    view: &mut dyn ItemView,
    StoredLedger { mut ledger, migration }: StoredLedger,
    holders: &Holders,
    local_holder: Option<HolderId>,
) -> Result<BudgetStatus> {
    let local_share = local_holder.map_or(Ok(0), |holder| holders.get_usable_share(view, &ledger, holder))?;
    let enrolled = list_enrolled_devices(view)?;
    let merge = migration.filter(|migration| migration.is_concurrent);
    reopen_accounts(view, &mut ledger, holders, merge.is_some())?;
    if let Some(migration) = merge {
        ledger.recompute_totals(view, &migration)?;
    }
    ledger.absorb_counters(view, holders)?;
    let mut relatives = Relatives::load(view, &ledger, None)?;
    relatives.ledgers.iter_mut().try_for_each(|relative| relative.absorb_counters(view, holders).map(drop))?;
    let levels = relatives.build_tree(&ledger).list_levels();
    let (spent, escrowed) = (levels[0].spent, levels[0].outstanding);
    let available = levels.iter().map(Level::get_available).fold(u64::MAX, u64::min);
    let period = ledger.totals.get_day().find_period(ledger.definition.period, &ledger.time_zone)?;
    let overdrafts = ledger.accounts.iter().flat_map(|account| [account.charged_overdraft, account.covered_overdraft]);
    let get_target = |device| {
        let target = ledger.targets.as_ref().map(|targets| targets.get(&device).copied().unwrap_or(0));
        if ledger.revoked.contains(&device) { Some(0) } else { target }
    };
    let shares = ledger.accounts.iter().map(|account| ShareStatus {
        device: account.device,
        share: account.share,
        is_stranded: account.share > 0 && !ledger.is_current_holder(account, &enrolled),
        recalled: account.recall_to.map_or(0, |kept| account.share.saturating_sub(kept)),
        awaiting_archive: account.pending_grant.amount.min(account.share),
        target: get_target(account.device),
    });
    Ok(BudgetStatus {
        limit: ledger.definition.limit,
        spent,
        escrowed,
        available,
        local_share,
        exposure: spent.saturating_add(escrowed).saturating_sub(ledger.definition.limit),
        overdraft: overdrafts.fold(0, u64::saturating_add),
        escrow_cap: ledger.definition.escrow,
        period: ledger.definition.period,
        period_start_ms: period.start_ms,
        period_end_ms: period.end_ms,
        is_split_automatic: ledger.targets.is_none(),
        shares: shares.collect(),
        currency: ledger.definition.currency,
        parent: ledger.parent,
        member: ledger.member,
        name: ledger.name,
    })
}
