//! A holder's cumulative counters, and the operations that a device performs on its own share.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use super::{Funding, Ledger, Period, ledger::get_ledger, list_ledgers, validate_amount};
use crate::{
    DeviceId, Error, Result,
    contract::Spend,
    system,
    view::{ItemView, Transaction},
};

pub const HOLDER_PREFIX: &str = "\0holder/";

/// A store together with its rollback guard. A copy of a store is a new holder of the same device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u64);

impl fmt::Display for HolderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// One holder's totals for one budget. Each only grows, and versions merge by maximum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counters {
    pub spent: u64,
    pub released: u64,
    /// By recipient.
    pub transferred: BTreeMap<HolderId, u64>,
    /// What the holder tried to spend while offline, whether or not its share sufficed.
    pub offline_demand: u64,
    /// Maps the end of a period to a value of `spent` that a monotonic clock proves to precede it.
    /// Only the last two periods matter: the later one may still be the current one.
    pub spent_before: BTreeMap<i64, u64>,
}

impl Counters {
    fn merge(&mut self, other: &Self) {
        self.spent = self.spent.max(other.spent);
        self.released = self.released.max(other.released);
        self.offline_demand = self.offline_demand.max(other.offline_demand);
        merge_by_maximum(&mut self.transferred, &other.transferred);
        merge_by_maximum(&mut self.spent_before, &other.spent_before);
    }
}

fn merge_by_maximum<K: Copy + Ord>(target: &mut BTreeMap<K, u64>, source: &BTreeMap<K, u64>) {
    for (key, value) in source {
        let known = target.entry(*key).or_default();
        *known = (*value).max(*known);
    }
}

/// One holder's counters, by budget name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCounters(pub BTreeMap<String, Counters>);

impl system::SystemValue for HolderCounters {}

impl HolderCounters {
    pub fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(name, counters)| self.0.entry(name).or_default().merge(&counters));
        self
    }
}

/// The counters of every holder, as one replica knows them.
#[derive(Default)]
pub(super) struct Holders {
    counters: BTreeMap<HolderId, HolderCounters>,
    /// The holders whose counters have concurrent versions, which only a restore causes.
    pub forked: Vec<HolderId>,
}

impl Holders {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let mut holders = Self::default();
        for item in view.list_items(HOLDER_PREFIX, None, usize::MAX)? {
            let Ok(holder) = u64::from_str_radix(&item.key[HOLDER_PREFIX.len()..], 16).map(HolderId) else { continue };
            holders.forked.extend(item.iter_values().nth(1).map(|_| holder));
            holders.counters.extend(system::decode_item(&item, HolderCounters::merge)?.map(|value| (holder, value)));
        }
        Ok(holders)
    }

    pub fn get(&self, holder: HolderId, budget: &str) -> Option<&Counters> {
        self.counters.get(&holder)?.0.get(budget)
    }

    /// Returns what `holder` received from other holders, minus all that left it.
    pub fn get_net_flow(&self, holder: HolderId, budget: &str) -> i128 {
        let transfers = self.counters.values().filter_map(|donor| donor.0.get(budget)?.transferred.get(&holder));
        let received: i128 = transfers.map(|&amount| i128::from(amount)).sum();
        let Some(own) = self.get(holder, budget) else { return received };
        let debits = own.transferred.values().chain([&own.spent, &own.released]);
        received - debits.map(|&amount| i128::from(amount)).sum::<i128>()
    }

    /// Returns the share of `holder`, and the part of it that the authority has recalled.
    fn get_balance(&self, ledger: &Ledger, holder: HolderId) -> Option<(u64, u64)> {
        let account = ledger.get_account(holder)?;
        let share = clamp_amount(account.get_net_grant() + self.get_net_flow(holder, &ledger.name));
        Some((share, account.recall_to.map_or(0, |kept| share.saturating_sub(kept))))
    }

    /// Returns what `holder` may spend.
    pub fn get_usable_share(&self, ledger: &Ledger, holder: HolderId) -> u64 {
        self.get_balance(ledger, holder).map_or(0, |(share, recalled)| share - recalled)
    }
}

pub(super) fn clamp_amount(amount: i128) -> u64 {
    u64::try_from(amount.max(0)).unwrap_or(u64::MAX)
}

fn build_key(holder: HolderId) -> String {
    format!("{HOLDER_PREFIX}{holder}")
}

pub fn get_counters(view: &mut dyn ItemView, holder: HolderId) -> Result<HolderCounters> {
    Ok(system::read_value(view, &build_key(holder), HolderCounters::merge)?.unwrap_or_default())
}

/// Raises the stored counters of `holder` to those of its rollback guard. It also replaces concurrent
/// versions, for which the authority would otherwise audit the action records at each reconciliation.
pub fn merge_counters(transaction: &mut dyn Transaction, holder: HolderId, guarded: HolderCounters) -> Result<()> {
    let item = transaction.get_item(&build_key(holder))?;
    let stored = system::decode_item(&item, HolderCounters::merge)?.unwrap_or_default();
    let merged = stored.clone().merge(guarded);
    let is_forked = item.iter_values().nth(1).is_some();
    if merged == stored && !is_forked { Ok(()) } else { system::write_value(transaction, &item.key, &merged) }
}

fn update_counters<T>(
    transaction: &mut dyn Transaction,
    holder: HolderId,
    budget: &str,
    change: impl FnOnce(&mut Counters) -> Result<T>,
) -> Result<T> {
    let mut counters = get_counters(transaction, holder)?;
    let output = change(counters.0.entry(budget.to_owned()).or_default())?;
    system::write_value(transaction, &build_key(holder), &counters)?;
    Ok(output)
}

fn increase_counter(counter: &mut u64, amount: u64) -> Result<()> {
    *counter = counter
        .checked_add(amount)
        .ok_or_else(|| Error::InvalidInput(format!("amount {amount} overflows an escrow counter")))?;
    Ok(())
}

/// Returns what `holder` may spend of `budget`, or `None` if this replica has no such budget.
pub fn get_share(view: &mut dyn ItemView, budget: &str, holder: HolderId) -> Result<Option<u64>> {
    let Some(ledger) = get_ledger(view, budget)? else { return Ok(None) };
    Ok(Some(Holders::load(view)?.get_usable_share(&ledger, holder)))
}

/// Debits an amount that is within the holder's share.
pub(crate) fn spend_share(
    transaction: &mut dyn Transaction,
    holder: HolderId,
    spend: &Spend,
    latest_cloud_ms: Option<i64>,
    is_connected: bool,
) -> Result<Funding> {
    let proven_period = get_ledger(transaction, &spend.budget)?.zip(latest_cloud_ms).and_then(|(ledger, time_ms)| {
        // The spend follows its grant, so it cannot precede the period that this replica knows.
        Period::find_containing(time_ms.max(ledger.period.start_ms), ledger.definition.period, &ledger.time_zone).ok()
    });
    update_counters(transaction, holder, &spend.budget, |counters| {
        increase_counter(&mut counters.spent, spend.amount)?;
        counters.offline_demand = counters.offline_demand.saturating_add(if is_connected { 0 } else { spend.amount });
        counters.spent_before.extend(proven_period.map(|period| (period.end_ms, counters.spent)));
        while counters.spent_before.len() > 2 {
            counters.spent_before.pop_first();
        }
        Ok(Funding::Share { holder, spent: counters.spent })
    })
}

/// Notes an offline spend that the share did not cover, so that the next split weighs it.
pub fn record_demand(transaction: &mut dyn Transaction, holder: HolderId, spend: &Spend) -> Result<()> {
    let Some(ledger) = get_ledger(transaction, &spend.budget)? else { return Ok(()) };
    if spend.amount > ledger.definition.escrow {
        return Ok(());
    }
    update_counters(transaction, holder, &spend.budget, |counters| {
        counters.offline_demand = counters.offline_demand.saturating_add(spend.amount);
        Ok(())
    })
}

/// Returns the amounts that the authority asks `holder` to release.
fn find_recalls(view: &mut dyn ItemView, holder: HolderId) -> Result<Vec<Spend>> {
    let mut ledgers = list_ledgers(view)?;
    ledgers.retain(|ledger| ledger.get_account(holder).is_some_and(|account| account.recall_to.is_some()));
    if ledgers.is_empty() {
        return Ok(Vec::new());
    }
    let holders = Holders::load(view)?;
    let find_recall = |ledger: Ledger| {
        let (_, amount) = holders.get_balance(&ledger, holder)?;
        (amount > 0).then_some(Spend { budget: ledger.name, amount })
    };
    Ok(ledgers.into_iter().filter_map(find_recall).collect())
}

/// Releases every recalled amount, and returns whether there was any.
pub fn release_shares(transaction: &mut dyn Transaction, holder: HolderId) -> Result<bool> {
    let recalls = find_recalls(transaction, holder)?;
    for recall in &recalls {
        update_counters(transaction, holder, &recall.budget, |own| increase_counter(&mut own.released, recall.amount))?;
    }
    Ok(!recalls.is_empty())
}

/// Debits the holder's share in favor of `recipient`, which can spend it once this write reaches it.
pub fn transfer_share(
    transaction: &mut dyn Transaction,
    holder: HolderId,
    budget: &str,
    recipient: DeviceId,
    amount: u64,
) -> Result<()> {
    validate_amount("amount", amount)?;
    let ledger = get_ledger(transaction, budget)?.ok_or_else(|| super::ledger::build_unknown_budget_error(budget))?;
    let is_enrolled = crate::membership::get_device(transaction, recipient)?.is_some_and(|record| !record.is_removed());
    let account = ledger.get_active_account(recipient).filter(|_| is_enrolled).ok_or_else(|| {
        Error::NotFound(format!("device {recipient} is removed or has not synchronized budget {budget:?}"))
    })?;
    if account.holder == holder {
        return Err(Error::InvalidInput("a device cannot transfer to itself".to_owned()));
    }
    let share = Holders::load(transaction)?.get_usable_share(&ledger, holder);
    if amount == 0 || amount > share {
        return Err(Error::InvalidInput(format!("amount {amount} is not in 1..={share}, this device's share")));
    }
    update_counters(transaction, holder, budget, |counters| {
        increase_counter(counters.transferred.entry(account.holder).or_default(), amount)
    })
}
