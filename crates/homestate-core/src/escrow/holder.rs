//! A holder's cumulative counters, and the operations that a device performs on its own share.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Account, Funding, Period, find_account, history::Histories, holders::Holders, ledger::get_ledger, list_ledgers,
    validate_amount,
};
use crate::{
    DeviceId, Error, Result,
    id::HolderId,
    item::Item,
    model::{Process, Spend, charge::list_charges, find_repeated_charges},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

pub const HOLDER_PREFIX: &str = SystemKey::Holder.get_prefix();

/// Cumulative amounts by recipient.
pub(super) type Transfers = BTreeMap<HolderId, u64>;

/// One holder's totals for one budget. Each only grows, and versions merge by maximum. Rollback
/// guards store this type, also those that platforms implement, so its encoding is fixed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counters {
    pub spent: u64,
    pub released: u64,
    pub transferred: Transfers,
    /// What the holder tried to spend while offline, whether or not its share sufficed.
    pub offline_demand: u64,
    /// Maps the end of a period to a value of `spent` that a monotonic clock proves to precede it.
    /// Only the last two periods matter: the later one may still be the current one.
    pub spent_before: BTreeMap<i64, u64>,
}

impl Counters {
    fn has_debit_beyond(&self, other: &Self) -> bool {
        self.spent > other.spent
            || self.released > other.released
            || self.transferred.iter().any(|(recipient, amount)| Some(amount) > other.transferred.get(recipient))
    }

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

impl HolderCounters {
    pub fn has_debit_beyond(&self, other: &Self) -> bool {
        self.0.iter().any(|(name, own)| own.has_debit_beyond(other.0.get(name).unwrap_or(&Counters::default())))
    }

    pub fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(name, counters)| self.0.entry(name).or_default().merge(&counters));
        self
    }
}

/// The value of a holder's item.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HolderRecord {
    pub counters: HolderCounters,
    /// By budget name.
    pub histories: BTreeMap<String, Histories>,
}

impl system::SystemValue for HolderRecord {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        Ok(Self { counters: postcard::from_bytes(document)?, histories: BTreeMap::new() })
    }
}

impl HolderRecord {
    pub fn merge(mut self, mut other: Self) -> Self {
        for (budget, theirs) in other.counters.0 {
            let ours = self.counters.0.entry(budget.clone()).or_default();
            let [left, right] = [&mut self.histories, &mut other.histories].map(|all| all.remove(&budget));
            let mut histories =
                Histories::merge((left.unwrap_or_default(), ours.spent), (right.unwrap_or_default(), theirs.spent));
            histories.has_forked |= ours.has_debit_beyond(&theirs) && theirs.has_debit_beyond(ours);
            ours.merge(&theirs);
            self.histories.insert(budget, histories);
        }
        self
    }

    /// Merges the versions of the `item` of `holder`. If it has several, it reads every charge for the overdraft.
    pub fn decode_with_overdraft(view: &mut dyn ItemView, holder: HolderId, item: &Item) -> Result<Option<Self>> {
        let Some(mut record) = system::decode_item(item, Self::merge)? else { return Ok(None) };
        if item.iter_values().nth(1).is_some() {
            let mut spends =
                Vec::from_iter(list_charges(view)?.into_iter().map(|charge| (charge.spend, charge.funding)));
            spends.extend(find_repeated_charges(view)?.into_iter().map(|charge| (charge.spend, charge.funding)));
            for (budget, histories) in &mut record.histories {
                let find_range = |(spend, funding): &(Spend, Funding)| match *funding {
                    Funding::Share { holder: spender, spent } if spender == holder && spend.budget == *budget => {
                        Some(spent.saturating_sub(spend.amount)..spent)
                    }
                    _ => None,
                };
                histories.add_overlap(spends.iter().filter_map(find_range).collect());
            }
        }
        Ok(Some(record))
    }
}

pub(super) fn build_key(holder: HolderId) -> String {
    format!("{HOLDER_PREFIX}{holder}")
}

pub fn get_counters(view: &mut dyn ItemView, holder: HolderId) -> Result<HolderCounters> {
    Ok(system::read_value(view, &build_key(holder), HolderRecord::merge)?.unwrap_or_default().counters)
}

/// Raises the stored counters of `holder` to those of its rollback guard, and replaces concurrent versions.
pub fn merge_counters(transaction: &mut dyn Transaction, holder: HolderId, guarded: HolderCounters) -> Result<()> {
    let item = transaction.get_item(&build_key(holder))?;
    let stored = HolderRecord::decode_with_overdraft(transaction, holder, &item)?.unwrap_or_default();
    let merged = HolderRecord { counters: stored.counters.clone().merge(guarded), ..stored.clone() };
    let is_forked = item.iter_values().nth(1).is_some();
    if merged == stored && !is_forked { Ok(()) } else { system::write_value(transaction, &item.key, &merged) }
}

/// Deletes the counters of a replaced holder if they record only demand and no ledger lists it.
pub fn discard_unused_counters(transaction: &mut dyn Transaction, holder: HolderId) -> Result<()> {
    let counters = get_counters(transaction, holder)?.0;
    let is_unused = !counters.is_empty()
        && counters.values().all(|own| !own.has_debit_beyond(&Counters::default()))
        && list_ledgers(transaction)?.iter().all(|ledger| ledger.get_account(holder).is_none());
    if is_unused { system::delete_value(transaction, &build_key(holder)) } else { Ok(()) }
}

fn update_record<T>(
    transaction: &mut dyn Transaction,
    holder: HolderId,
    change: impl FnOnce(&mut HolderRecord) -> Result<T>,
) -> Result<T> {
    let item = transaction.get_item(&build_key(holder))?;
    let mut record = HolderRecord::decode_with_overdraft(transaction, holder, &item)?.unwrap_or_default();
    let cursor_position = transaction.get_knowledge()?.cursor.position;
    if item.versions.iter().all(|live| live.position.is_some_and(|position| position <= cursor_position)) {
        record.histories.values_mut().for_each(Histories::confirm_spends);
    }
    let output = change(&mut record)?;
    system::write_value(transaction, &item.key, &record)?;
    Ok(output)
}

fn update_counters<T>(
    transaction: &mut dyn Transaction,
    holder: HolderId,
    budget: &str,
    change: impl FnOnce(&mut Counters) -> Result<T>,
) -> Result<T> {
    update_record(transaction, holder, |record| change(record.counters.0.entry(budget.to_owned()).or_default()))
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
    Holders::load_counters(view)?.get_usable_share(view, &ledger, holder).map(Some)
}

/// Debits an amount that is within the holder's share.
pub(crate) fn spend_share(
    transaction: &mut dyn Transaction,
    Process { holder, nonce }: Process,
    spend: &Spend,
    latest_cloud_ms: Option<i64>,
    is_connected: bool,
) -> Result<Funding> {
    let proven_period = get_ledger(transaction, &spend.budget)?.zip(latest_cloud_ms).and_then(|(ledger, time_ms)| {
        // The spend follows its grant, so it cannot precede the period that this replica knows.
        Period::find_containing(time_ms.max(ledger.day_end_ms - 1), ledger.definition.period, &ledger.time_zone).ok()
    });
    release_shares(transaction, holder)?;
    update_record(transaction, holder, |record| {
        let counters = record.counters.0.entry(spend.budget.clone()).or_default();
        increase_counter(&mut counters.spent, spend.amount)?;
        record.histories.entry(spend.budget.clone()).or_default().add_spend(nonce, spend.amount);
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
    let mut accounts = Vec::new();
    for ledger in list_ledgers(view)? {
        let account = find_account(view, &ledger, holder)?;
        let is_recalled = |account: &Account| account.recall_to.is_some() || account.get_written_off() > 0;
        accounts.extend(account.filter(is_recalled).map(|account| (ledger, account)));
    }
    if accounts.is_empty() {
        return Ok(Vec::new());
    }
    let holders = Holders::load_counters(view)?;
    let mut recalls = Vec::new();
    for (ledger, account) in accounts {
        let amount = holders.get_recalled_share(view, &ledger, &account)?;
        recalls.extend((amount > 0).then_some(Spend { budget: ledger.name, amount }));
    }
    Ok(recalls)
}

pub fn has_recalls(view: &mut dyn ItemView, holder: HolderId) -> Result<bool> {
    Ok(!find_recalls(view, holder)?.is_empty())
}

/// Releases every recalled amount, and returns whether there was any. It precedes each spend, which would
/// otherwise debit the recalled amount and leave the usable share unchanged.
pub fn release_shares(transaction: &mut dyn Transaction, holder: HolderId) -> Result<bool> {
    let recalls = find_recalls(transaction, holder)?;
    for recall in &recalls {
        update_counters(transaction, holder, &recall.budget, |own| increase_counter(&mut own.released, recall.amount))?;
    }
    Ok(!recalls.is_empty())
}

/// Returns as much of the holder's share as the free pool lacks for a gated `spend`.
pub fn find_release_for_spend(view: &mut dyn ItemView, holder: HolderId, spend: &Spend) -> Result<u64> {
    let Some(ledger) = get_ledger(view, &spend.budget)? else { return Ok(0) };
    let shortfall = spend.amount.saturating_sub(ledger.get_available());
    if shortfall == 0 || shortfall > ledger.get_outstanding() {
        return Ok(0);
    }
    Ok(Holders::load_counters(view)?.get_usable_share(view, &ledger, holder)?.min(shortfall))
}

/// Returns the counters of `holder` after it has released every recalled amount, and what [`find_release_for_spend`]
/// returns for each of `spends`. [`merge_counters`] saves them.
pub fn compute_release(view: &mut dyn ItemView, holder: HolderId, spends: &[Spend]) -> Result<HolderCounters> {
    let (mut counters, mut releases) = (get_counters(view, holder)?, find_recalls(view, holder)?);
    let mut released_amounts = BTreeMap::<&str, u64>::new();
    for spend in spends {
        let (budget, share) = (spend.budget.clone(), get_share(view, &spend.budget, holder)?.unwrap_or(0));
        let total = released_amounts.entry(&spend.budget).or_default();
        let amount = find_release_for_spend(view, holder, spend)?.min(share - *total);
        *total += amount;
        releases.extend((amount > 0).then_some(Spend { budget, amount }));
    }
    for Spend { budget, amount } in releases {
        increase_counter(&mut counters.0.entry(budget).or_default().released, amount)?;
    }
    Ok(counters)
}

/// Returns the counters of `holder` after a transfer to `recipient`, which can spend `amount` once they reach it.
pub fn compute_transfer(
    view: &mut dyn ItemView,
    holder: HolderId,
    budget: &str,
    recipient: DeviceId,
    amount: u64,
) -> Result<HolderCounters> {
    validate_amount("amount", amount)?;
    let ledger = get_ledger(view, budget)?.ok_or_else(|| super::ledger::build_unknown_budget_error(budget))?;
    let record = crate::membership::get_device(view, recipient)?.filter(|record| !record.is_removed());
    let is_enrolled = record.is_some();
    if let Some(detail) =
        record.map_or(Ok(None), |record| super::find_member_violation(view, budget, &record.member))?
    {
        return Err(Error::PermissionDenied(detail));
    }
    let account = ledger.get_active_account(recipient).filter(|_| is_enrolled).ok_or_else(|| {
        Error::NotFound(format!("device {recipient} is removed or has not synchronized budget {budget:?}"))
    })?;
    if account.holder == holder {
        return Err(Error::InvalidInput("a device cannot transfer to itself".to_owned()));
    }
    let share = Holders::load_counters(view)?.get_usable_share(view, &ledger, holder)?;
    if amount == 0 || amount > share {
        return Err(Error::InvalidInput(format!("amount {amount} is not in 1..={share}, this device's share")));
    }
    let mut counters = compute_release(view, holder, &[])?;
    let transferred = &mut counters.0.entry(budget.to_owned()).or_default().transferred;
    increase_counter(transferred.entry(account.holder).or_default(), amount).map(|()| counters)
}
