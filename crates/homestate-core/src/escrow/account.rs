//! What the authority knows about one holder, and how the accounts of former holders leave the ledger.
//!
//! Every gated spend rewrites the ledger, so it lists only the accounts that matter now. A former
//! holder may still report a spend or receive a transfer, which opens its account again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{HolderId, Ledger, archive::PendingGrant, holders::Holders};
use crate::{
    DeviceId, Result, system,
    view::{ItemView, Transaction},
};

const CLOSED_PREFIX: &str = "\0closed/";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    pub holder: HolderId,
    pub device: DeviceId,
    /// Cumulative.
    pub granted: u64,
    pub pending_grant: PendingGrant,
    /// Taken from the holder by a write-off, and charged then.
    pub written_off: u64,
    /// The part of `written_off` that was charged to earlier periods.
    pub written_off_before_period: u64,
    /// max(0, balance) at the last reconciliation: the amount that stays reserved for the holder.
    pub share: u64,
    /// Asks the holder to release what it has above this amount.
    pub recall_to: Option<u64>,
    /// The holder's `spent` counter that has been charged.
    pub spent: u64,
    /// The part of `spent` that was charged to earlier periods.
    pub spent_before_period: u64,
    /// What the holder used twice, because store and guard were rolled back together.
    pub overdraft: u64,
    /// The overdraft in the holder's histories that has been charged.
    pub charged_overdraft: u64,
    /// The holder's `offline_demand` counter that `recent_demand` includes.
    pub offline_demand: u64,
    pub recent_demand: u64,
    /// The holder was replaced and is still in use, so its guard is not one that is lost at each start.
    pub is_reinstated: bool,
}

impl system::SystemValue for Account {}

impl Account {
    pub(super) fn new(holder: HolderId, device: DeviceId) -> Self {
        Self {
            holder,
            device,
            granted: 0,
            pending_grant: PendingGrant::default(),
            written_off: 0,
            written_off_before_period: 0,
            share: 0,
            recall_to: None,
            spent: 0,
            spent_before_period: 0,
            overdraft: 0,
            charged_overdraft: 0,
            offline_demand: 0,
            recent_demand: 0,
            is_reinstated: false,
        }
    }

    pub(super) fn get_net_grant(&self) -> i128 {
        i128::from(self.granted) - i128::from(self.written_off)
    }

    /// Reports whether the current period is charged for a write-off of this holder.
    pub(crate) fn has_charged_write_off(&self) -> bool {
        self.written_off > self.written_off_before_period
    }

    /// Returns the part of `written_off` that is charged to the current period.
    pub(super) fn get_charged_write_off(&self) -> i128 {
        i128::from(self.written_off.saturating_sub(self.written_off_before_period))
    }

    /// Marks everything that was charged so far as belonging to an earlier period.
    pub(super) fn end_period(&mut self) {
        (self.spent_before_period, self.written_off_before_period) = (self.spent, self.written_off);
    }

    /// Combines versions that a cloud restore made concurrent.
    pub(super) fn merge(mut self, other: Self) -> Self {
        let spendable = (self.granted - self.pending_grant.amount).max(other.granted - other.pending_grant.amount);
        self.granted = self.granted.max(other.granted);
        self.pending_grant = PendingGrant::new_unlogged(self.granted - spendable);
        self.written_off = self.written_off.max(other.written_off);
        self.written_off_before_period = self.written_off_before_period.max(other.written_off_before_period);
        self.share = self.share.max(other.share);
        self.spent = self.spent.max(other.spent);
        self.spent_before_period = self.spent_before_period.max(other.spent_before_period);
        self.overdraft = self.overdraft.max(other.overdraft);
        self.charged_overdraft = self.charged_overdraft.max(other.charged_overdraft);
        self
    }

    /// Reports whether the holder has no money, no charge in this period and nothing new in its counters.
    fn is_settled(&self, holders: &Holders, budget: &str) -> bool {
        let reported = holders.get(self.holder, budget).map_or((0, 0), |own| (own.spent, own.offline_demand));
        holders.get_balance(self, budget) == 0
            && (self.spent, self.written_off) == (self.spent_before_period, self.written_off_before_period)
            && reported.0 <= self.spent
            && reported.1 <= self.offline_demand
            && holders.get_overdraft(self.holder, budget) <= self.charged_overdraft
    }
}

fn build_closed_prefix(budget: &str) -> String {
    format!("{CLOSED_PREFIX}{budget}\u{1}")
}

fn build_closed_key(budget: &str, holder: HolderId) -> String {
    format!("{}{holder}", build_closed_prefix(budget))
}

/// Returns the open or closed account of `holder`.
pub fn find_account(view: &mut dyn ItemView, ledger: &Ledger, holder: HolderId) -> Result<Option<Account>> {
    match ledger.get_account(holder) {
        Some(account) => Ok(Some(account.clone())),
        None => system::read_value(view, &build_closed_key(&ledger.name, holder), Account::merge),
    }
}

pub(super) fn list_closed_accounts(view: &mut dyn ItemView, budget: &str) -> Result<BTreeMap<HolderId, Account>> {
    let mut closed = BTreeMap::new();
    for item in view.list_items(&build_closed_prefix(budget), None, usize::MAX)? {
        closed.extend(system::decode_item(&item, Account::merge)?.map(|account| (account.holder, account)));
    }
    Ok(closed)
}

/// Brings back the accounts of former holders whose counters or received transfers have changed.
pub(super) fn reopen_accounts(
    view: &mut dyn ItemView,
    ledger: &mut Ledger,
    holders: &Holders,
    is_forked: bool,
) -> Result<()> {
    if !is_forked && holders.iter_holders(&ledger.name).all(|holder| ledger.get_account(holder).is_some()) {
        return Ok(());
    }
    let closed = list_closed_accounts(view, &ledger.name)?;
    for account in closed.values() {
        match ledger.accounts.iter_mut().find(|open| open.holder == account.holder) {
            // The merged ledger may have the account from before it was closed.
            Some(open) if is_forked => *open = open.clone().merge(account.clone()),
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

/// Removes the settled accounts of removed devices and replaced holders from the ledger.
pub(super) fn close_accounts(
    transaction: &mut dyn Transaction,
    ledger: &mut Ledger,
    holders: &Holders,
    enrolled_devices: &[DeviceId],
) -> Result<()> {
    let is_closable = |account: &&Account| {
        !ledger.is_current_holder(account, enrolled_devices) && account.is_settled(holders, &ledger.name)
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
