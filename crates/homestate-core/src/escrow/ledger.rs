//! The authority's ledger of one budget, and how it absorbs the holders' counters.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    BudgetDefinition, HolderId, Period,
    holder::{Holders, clamp_amount},
};
use crate::{DeviceId, Error, Result, contract::ActionId, system, view::ItemView};

pub const BUDGET_PREFIX: &str = "\0budget/";
const DAY_MS: i64 = 24 * 3600 * 1000;
/// Demand loses one part in this many each day, which is a half-life of about two weeks.
const DEMAND_DECAY_DIVISOR: u64 = 20;

/// Where a committed action's money came from. It determines the period that was charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Funding {
    Gate {
        period_start_ms: i64,
    },
    /// `spent` is the holder's counter after the spend.
    Share {
        holder: HolderId,
        spent: u64,
    },
}

/// What the authority knows about one holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    pub holder: HolderId,
    pub device: DeviceId,
    /// Cumulative.
    pub granted: u64,
    /// Taken from the holder by a write-off, and charged then.
    pub written_off: u64,
    /// max(0, balance) at the last reconciliation: the amount that stays reserved for the holder.
    pub share: u64,
    /// Asks the holder to release what it has above this amount.
    pub recall_to: Option<u64>,
    /// The holder's `spent` counter that has been charged.
    pub spent: u64,
    /// The part of `spent` that was charged to earlier periods.
    pub spent_before_period: u64,
    /// Spends that the counter does not show, because store and guard were rolled back together.
    pub overdraft: u64,
    /// The holder's `offline_demand` counter that `recent_demand` includes.
    pub offline_demand: u64,
    pub recent_demand: u64,
}

impl Account {
    pub(super) fn new(holder: HolderId, device: DeviceId) -> Self {
        Self {
            holder,
            device,
            granted: 0,
            written_off: 0,
            share: 0,
            recall_to: None,
            spent: 0,
            spent_before_period: 0,
            overdraft: 0,
            offline_demand: 0,
            recent_demand: 0,
        }
    }

    pub(super) fn get_net_grant(&self) -> i128 {
        i128::from(self.granted) - i128::from(self.written_off)
    }
}

/// A gated spend for which shares are being recalled.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Reservation {
    pub action: ActionId,
    pub amount: u64,
    /// The action is refused after this time. The shares stay with their holders.
    pub deadline_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    pub name: String,
    pub definition: BudgetDefinition,
    pub time_zone: String,
    /// The authority's clock at the last change by an owner. The later change wins a merge.
    pub configured_at_ms: i64,
    /// `None` selects the automatic split.
    pub targets: Option<BTreeMap<DeviceId, u64>>,
    /// Devices whose target is 0 until the next split.
    pub revoked: BTreeSet<DeviceId>,
    pub period: Period,
    /// Charged to `period`, net of credits.
    pub charged: u64,
    /// The part of `charged` that no spend explains: write-offs and overdrafts.
    pub(super) adjustment: i128,
    /// In order of activation. A device's last account is its active one.
    pub accounts: Vec<Account>,
    pub(super) reservations: Vec<Reservation>,
    pub(super) demand_decayed_at_ms: i64,
}

impl system::SystemValue for Ledger {}

impl Ledger {
    pub fn get_account(&self, holder: HolderId) -> Option<&Account> {
        self.accounts.iter().find(|account| account.holder == holder)
    }

    pub fn get_active_account(&self, device: DeviceId) -> Option<&Account> {
        self.accounts.iter().rfind(|account| account.device == device)
    }

    /// Returns the sum of the shares. A negative balance offsets nothing.
    pub fn get_outstanding(&self) -> u64 {
        self.accounts.iter().fold(0, |sum, account| sum.saturating_add(account.share))
    }

    /// Returns the free pool: what the gate may debit or grant.
    pub fn get_available(&self) -> u64 {
        self.definition.limit.saturating_sub(self.charged).saturating_sub(self.get_outstanding())
    }

    /// Reports whether money from `funding` was charged to the current period.
    pub(super) fn is_charged_now(&self, funding: Funding) -> bool {
        match funding {
            Funding::Gate { period_start_ms } => period_start_ms == self.period.start_ms,
            Funding::Share { holder, spent } => {
                self.get_account(holder).is_some_and(|account| spent > account.spent_before_period)
            }
        }
    }

    /// Starts the period that contains `now_ms`, if the current one has ended. Shares carry over.
    pub(super) fn roll_over(&mut self, now_ms: i64) -> Result<()> {
        if now_ms >= self.period.end_ms {
            let next = Period::find_containing(now_ms, self.definition.period, &self.time_zone)?;
            self.period = Period { start_ms: next.start_ms.max(self.period.end_ms), end_ms: next.end_ms };
            (self.charged, self.adjustment) = (0, 0);
            self.accounts.iter_mut().for_each(|account| account.spent_before_period = account.spent);
        }
        Ok(())
    }

    /// Charges the spends that the holders have reported since the last call, and updates the shares.
    pub(super) fn absorb_counters(&mut self, holders: &Holders) {
        for account in &mut self.accounts {
            let balance = account.get_net_grant() + holders.get_net_flow(account.holder, &self.name);
            // A write-off has already paid for what its holder reports afterwards.
            let prepaid = clamp_amount(-balance).min(account.written_off);
            account.written_off -= prepaid;
            account.share = clamp_amount(balance);
            let Some(counters) = holders.get(account.holder, &self.name) else { continue };
            let is_charged_now = account.spent > account.spent_before_period;
            let proven = counters.spent_before.range(..=self.period.start_ms).map(|(_, &spent)| spent).max();
            if let Some(proven) = proven.filter(|&proven| !is_charged_now && proven > account.spent) {
                account.spent = proven.min(counters.spent);
                account.spent_before_period = account.spent;
            }
            let new_spend = counters.spent.saturating_sub(account.spent);
            self.charged = self.charged.saturating_add(new_spend.saturating_sub(prepaid));
            self.adjustment -= i128::from(new_spend.min(prepaid));
            account.spent += new_spend;
        }
    }

    /// Adds newly reported offline demand to the weights. Changes nothing if there is none.
    pub(super) fn absorb_demand(&mut self, holders: &Holders, now_ms: i64) {
        let get_new_demand = |account: &Account| {
            let counters = holders.get(account.holder, &self.name);
            counters.map_or(0, |counters| counters.offline_demand.saturating_sub(account.offline_demand))
        };
        if self.accounts.iter().all(|account| get_new_demand(account) == 0) {
            return;
        }
        // A replaced holder that was denied a spend is still in use, and becomes active again. Otherwise
        // a copy of its store that synchronized once would keep the device's target forever.
        let is_denied = |account: &&Account| {
            let is_replaced = self.get_active_account(account.device).is_some_and(|active| active != *account);
            is_replaced && account.share == 0 && get_new_demand(account) > 0
        };
        let denied: Vec<HolderId> = self.accounts.iter().filter(is_denied).map(|account| account.holder).collect();
        self.accounts.sort_by_key(|account| denied.contains(&account.holder));
        let day_count = (now_ms.saturating_sub(self.demand_decayed_at_ms) / DAY_MS).max(0);
        self.demand_decayed_at_ms += day_count * DAY_MS;
        for account in &mut self.accounts {
            let decayed = (0..day_count.min(365))
                .fold(account.recent_demand, |demand, _| demand - demand.div_ceil(DEMAND_DECAY_DIVISOR));
            let new_demand = get_new_demand(account);
            account.recent_demand = decayed.saturating_add(new_demand);
            account.offline_demand += new_demand;
        }
    }

    /// Combines versions that a cloud restore made concurrent. `charged` is then an estimate,
    /// which the authority computes again from the action records.
    fn merge(self, other: Self) -> Self {
        let (mut merged, mut older) = if other.period > self.period { (other, self) } else { (self, other) };
        let is_same_period = merged.period.start_ms == older.period.start_ms;
        if is_same_period {
            merged.charged = merged.charged.max(older.charged);
            merged.adjustment = merged.adjustment.max(older.adjustment);
        } else {
            older.accounts.iter_mut().for_each(|account| account.spent_before_period = account.spent);
        }
        if older.configured_at_ms > merged.configured_at_ms {
            merged.configured_at_ms = older.configured_at_ms;
            (merged.definition, merged.targets, merged.revoked) = (older.definition, older.targets, older.revoked);
        }
        for account in older.accounts {
            let Some(known) = merged.accounts.iter_mut().find(|known| known.holder == account.holder) else {
                merged.accounts.push(account);
                continue;
            };
            known.granted = known.granted.max(account.granted);
            known.written_off = known.written_off.max(account.written_off);
            known.share = known.share.max(account.share);
            known.spent = known.spent.max(account.spent);
            known.overdraft = known.overdraft.max(account.overdraft);
            if is_same_period {
                known.spent_before_period = known.spent_before_period.max(account.spent_before_period);
            }
        }
        merged
    }
}

pub(crate) fn build_budget_key(name: &str) -> String {
    format!("{BUDGET_PREFIX}{name}")
}

pub(super) fn build_unknown_budget_error(name: &str) -> Error {
    Error::NotFound(format!("no budget is named {name:?}"))
}

pub(super) fn get_ledger(view: &mut dyn ItemView, name: &str) -> Result<Option<Ledger>> {
    Ok(get_stored_ledger(view, name)?.map(|stored| stored.ledger))
}

pub fn list_ledgers(view: &mut dyn ItemView) -> Result<Vec<Ledger>> {
    Ok(list_stored_ledgers(view)?.into_iter().map(|stored| stored.ledger).collect())
}

pub fn count_budgets(view: &mut dyn ItemView) -> Result<usize> {
    Ok(view.list_items(BUDGET_PREFIX, None, usize::MAX)?.len())
}

pub(super) struct StoredLedger {
    pub ledger: Ledger,
    /// The item has concurrent versions.
    pub is_forked: bool,
}

pub(super) fn get_stored_ledger(view: &mut dyn ItemView, name: &str) -> Result<Option<StoredLedger>> {
    let item = view.get_item(&build_budget_key(name))?;
    decode_ledger(view, &item)
}

pub(super) fn list_stored_ledgers(view: &mut dyn ItemView) -> Result<Vec<StoredLedger>> {
    let items = view.list_items(BUDGET_PREFIX, None, usize::MAX)?;
    items.iter().filter_map(|item| decode_ledger(view, item).transpose()).collect()
}

fn decode_ledger(view: &dyn ItemView, item: &crate::item::Item) -> Result<Option<StoredLedger>> {
    if let Some(value) = view.find_early_ledger(&item.key).filter(|_| !item.is_absent()) {
        return Ok(Some(StoredLedger { ledger: system::decode_value(value)?, is_forked: false }));
    }
    let is_forked = item.iter_values().nth(1).is_some();
    Ok(system::decode_item(item, Ledger::merge)?.map(|ledger| StoredLedger { ledger, is_forked }))
}
