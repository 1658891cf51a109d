//! What the authority knows about one holder, and how the accounts of former holders leave the ledger.
//!
//! Every gated spend rewrites the ledger, so it lists only the accounts that matter now. A former
//! holder may still report a spend or receive a transfer, which opens its account again.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Day, HolderId, Ledger, archive::PendingGrant, holders::Holders, migration::LegacyAccount};
use crate::{
    DeviceId, Result,
    item::Item,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const CLOSED_PREFIX: &str = SystemKey::ClosedAccount.get_prefix();

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    pub holder: HolderId,
    pub device: DeviceId,
    /// Cumulative.
    pub granted: u64,
    pub pending_grant: PendingGrant,
    /// The last write-off's mark: what the holder had been granted or had received by then.
    pub write_off_mark: u64,
    /// The part of `write_off_mark` that the holder's counters showed as spent, released or transferred.
    pub explained_write_off: u64,
    /// Written off before 0.4.0, after which the holder got another share. It stays charged, and counts as outflow.
    pub forfeited: u64,
    /// max(0, balance) at the last reconciliation: the amount that stays reserved for the holder.
    pub share: u64,
    /// Asks the holder to release what it has above this amount.
    pub recall_to: Option<u64>,
    /// The holder's `spent` counter that has been charged.
    pub spent: u64,
    /// The overdraft in the holder's histories that has been charged.
    pub charged_overdraft: u64,
    /// What one history of the holder used after another had released it. `granted` includes it.
    pub covered_overdraft: u64,
    /// The last day on which the holder has a spend, a write-off or an overdraft.
    pub last_fact_day: Option<Day>,
    /// The holder's `offline_demand` counter that `recent_demand` includes.
    pub offline_demand: u64,
    pub recent_demand: u64,
    /// The holder was replaced and is still in use, so its guard is not one that is lost at each start.
    pub is_reinstated: bool,
}

/// Of a closed account. [`LegacyAccount`] decodes version 1, whose conversion reads other items.
impl system::SystemValue for Account {
    const FORMAT_VERSION: u8 = 2;
}

impl Account {
    pub(super) fn new(holder: HolderId, device: DeviceId) -> Self {
        Self {
            holder,
            device,
            granted: 0,
            pending_grant: PendingGrant::default(),
            write_off_mark: 0,
            explained_write_off: 0,
            forfeited: 0,
            share: 0,
            recall_to: None,
            spent: 0,
            charged_overdraft: 0,
            covered_overdraft: 0,
            last_fact_day: None,
            offline_demand: 0,
            recent_demand: 0,
            is_reinstated: false,
        }
    }

    /// Returns what write-offs have charged and the holder's counters do not explain.
    pub fn get_written_off(&self) -> u64 {
        self.write_off_mark.saturating_sub(self.explained_write_off)
    }

    /// Combines versions that a cloud restore made concurrent.
    pub(super) fn merge(mut self, other: Self) -> Self {
        let spendable = (self.granted - self.pending_grant.amount).max(other.granted - other.pending_grant.amount);
        self.granted = self.granted.max(other.granted);
        self.pending_grant = PendingGrant::new_unlogged(self.granted - spendable);
        // The holder may have released a write-off that one version has as a mark. It must not count as outflow twice.
        let has_mark_only = [&self, &other].iter().any(|own| own.write_off_mark > 0 && own.forfeited == 0);
        self.forfeited = if has_mark_only { 0 } else { self.forfeited.max(other.forfeited) };
        self.write_off_mark = self.write_off_mark.max(other.write_off_mark);
        self.explained_write_off = self.explained_write_off.max(other.explained_write_off);
        self.share = self.share.max(other.share);
        self.spent = self.spent.max(other.spent);
        self.charged_overdraft = self.charged_overdraft.max(other.charged_overdraft);
        self.covered_overdraft = self.covered_overdraft.max(other.covered_overdraft);
        self.last_fact_day = self.last_fact_day.max(other.last_fact_day);
        self
    }

    /// Reports whether the holder has no money, and nothing new in its counters.
    fn is_settled(&self, holders: &Holders, budget: &str) -> bool {
        let reported = holders.get(self.holder, budget).map_or((0, 0), |own| (own.spent, own.offline_demand));
        holders.get_balance(self, budget) == 0
            && holders.get_outflow(self, budget).min(self.write_off_mark) == self.explained_write_off
            && reported.0 <= self.spent
            && reported.1 <= self.offline_demand
            && holders.get_overdraft(self.holder, budget) <= self.charged_overdraft
    }
}

pub(super) fn build_closed_prefix(budget: &str) -> String {
    format!("{CLOSED_PREFIX}{budget}\u{1}")
}

fn build_closed_key(budget: &str, holder: HolderId) -> String {
    format!("{}{holder}", build_closed_prefix(budget))
}

/// Returns the open or closed account of `holder`.
pub fn find_account(view: &mut dyn ItemView, ledger: &Ledger, holder: HolderId) -> Result<Option<Account>> {
    match ledger.get_account(holder) {
        Some(account) => Ok(Some(account.clone())),
        None => {
            let item = view.get_item(&build_closed_key(&ledger.name, holder))?;
            decode_closed_account(view, &ledger.name, &item)
        }
    }
}

fn decode_closed_account(view: &mut dyn ItemView, budget: &str, item: &Item) -> Result<Option<Account>> {
    let decode_version = |value: &Bytes| match value.first() {
        Some(1) => system::decode_value::<LegacyAccount>(value)?.convert(view, budget),
        _ => system::decode_value(value),
    };
    Ok(item.iter_values().map(decode_version).collect::<Result<Vec<_>>>()?.into_iter().reduce(Account::merge))
}

pub(super) fn list_closed_accounts(view: &mut dyn ItemView, budget: &str) -> Result<BTreeMap<HolderId, Account>> {
    let mut closed = BTreeMap::new();
    for item in view.list_items(&build_closed_prefix(budget), None, usize::MAX)? {
        closed.extend(decode_closed_account(view, budget, &item)?.map(|account| (account.holder, account)));
    }
    Ok(closed)
}

/// Brings back the accounts of former holders whose counters or received transfers have changed.
pub(super) fn reopen_accounts(
    view: &mut dyn ItemView,
    ledger: &mut Ledger,
    holders: &Holders,
    is_merged: bool,
) -> Result<()> {
    if !is_merged && holders.iter_holders(&ledger.name).all(|holder| ledger.get_account(holder).is_some()) {
        return Ok(());
    }
    let closed = list_closed_accounts(view, &ledger.name)?;
    for account in closed.values() {
        match ledger.accounts.iter_mut().find(|open| open.holder == account.holder) {
            // The merged ledger may have the account from before it was closed.
            Some(open) if is_merged => *open = open.clone().merge(account.clone()),
            None if !account.is_settled(holders, &ledger.name) => ledger.accounts.insert(0, account.clone()),
            _ => {}
        }
    }
    for (recipient, donor_device) in holders.iter_recipients(&ledger.name.clone()) {
        if ledger.get_account(recipient).is_none() && !closed.contains_key(&recipient) {
            ledger.accounts.insert(0, Account::new(recipient, holders.get_device(recipient).unwrap_or(donor_device)));
        }
    }
    Ok(())
}

/// Removes the settled accounts of removed devices and replaced holders from the ledger. Their facts remain.
pub(super) fn close_accounts(
    transaction: &mut dyn Transaction,
    ledger: &mut Ledger,
    holders: &Holders,
    enrolled_devices: &[DeviceId],
) -> Result<()> {
    let is_closable = |account: &&Account| {
        !ledger.is_current_holder(account, enrolled_devices)
            && !ledger.has_current_fact(account)
            && account.is_settled(holders, &ledger.name)
    };
    let closable: Vec<Account> = ledger.accounts.iter().filter(is_closable).cloned().collect();
    for account in closable {
        ledger.accounts.retain(|open| open.holder != account.holder);
        // A holder that never had money leaves nothing behind.
        if account.granted > 0 || holders.get_received(account.holder, &ledger.name) > 0 {
            system::write_value(transaction, &build_closed_key(&ledger.name, account.holder), &account)?;
        }
    }
    Ok(())
}
