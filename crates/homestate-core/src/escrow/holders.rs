//! The counters of every holder as one replica knows them, and the balances that follow.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Account, Counters, HOLDER_PREFIX, HolderId, Ledger,
    account::find_account,
    history::Histories,
    holder::{HolderRecord, Transfers},
    received::get_recall_threshold,
    recorded_spends::RecordedSpends,
};
use crate::{DeviceId, Result, item::Item, system, view::ItemView};

#[derive(Default)]
pub(super) struct Holders {
    /// With the device that wrote each.
    records: BTreeMap<HolderId, (DeviceId, HolderRecord)>,
    /// Those whose counters have a version without a position.
    pending_holders: BTreeSet<HolderId>,
}

impl Holders {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        Self::load_records(view, HolderRecord::decode_with_overdraft)
    }

    /// As [`Self::load`], for balances only. It reads no action record, so an overdraft may be too low.
    pub fn load_counters(view: &mut dyn ItemView) -> Result<Self> {
        Self::load_records(view, |_, _, item| system::decode_item(item, HolderRecord::merge))
    }

    fn load_records(
        view: &mut dyn ItemView,
        decode: impl Fn(&mut dyn ItemView, HolderId, &Item) -> Result<Option<HolderRecord>>,
    ) -> Result<Self> {
        let mut holders = Self::default();
        for item in view.list_items(HOLDER_PREFIX, None, usize::MAX)? {
            let Ok(holder) = u64::from_str_radix(&item.key[HOLDER_PREFIX.len()..], 16).map(HolderId) else { continue };
            let record = decode(view, holder, &item)?;
            let device = item.versions.first().map(|live| live.device);
            holders.records.extend(device.zip(record).map(|entry| (holder, entry)));
            holders.pending_holders.extend(item.versions.iter().any(|live| live.position.is_none()).then_some(holder));
        }
        for ((holder, budget), (spent, device)) in RecordedSpends::load(view)?.0 {
            let (_, record) = holders.records.entry(holder).or_insert((device, HolderRecord::default()));
            let counters = record.counters.0.entry(budget).or_default();
            counters.spent = counters.spent.max(spent);
        }
        Ok(holders)
    }

    pub fn get(&self, holder: HolderId, budget: &str) -> Option<&Counters> {
        self.records.get(&holder)?.1.counters.0.get(budget)
    }

    pub fn get_device(&self, holder: HolderId) -> Option<DeviceId> {
        Some(self.records.get(&holder)?.0)
    }

    fn get_histories(&self, holder: HolderId, budget: &str) -> Option<&Histories> {
        self.records.get(&holder)?.1.histories.get(budget)
    }

    pub fn get_overdraft(&self, holder: HolderId, budget: &str) -> u64 {
        self.get_histories(holder, budget).map_or(0, |histories| histories.overdraft)
    }

    pub fn has_forked(&self, holder: HolderId, budget: &str) -> bool {
        self.get_histories(holder, budget).is_some_and(|histories| histories.has_forked)
    }

    fn iter_transfers(&self, budget: &str) -> impl Iterator<Item = (DeviceId, &Transfers)> {
        self.records.values().filter_map(|(device, donor)| Some((*device, &donor.counters.0.get(budget)?.transferred)))
    }

    /// Returns the recipient of each transfer, with the donor's device.
    pub fn iter_recipients(&self, budget: &str) -> impl Iterator<Item = (HolderId, DeviceId)> {
        self.iter_transfers(budget).flat_map(|(device, transfers)| transfers.keys().map(move |&to| (to, device)))
    }

    /// Returns each holder that has counters for `budget` or has received a transfer, at least once.
    pub fn iter_holders(&self, budget: &str) -> impl Iterator<Item = HolderId> {
        let writers = self.records.keys().copied().filter(|&holder| self.get(holder, budget).is_some());
        writers.chain(self.iter_recipients(budget).map(|(recipient, _)| recipient))
    }

    /// Returns what other holders have transferred to `holder`.
    pub fn get_received(&self, holder: HolderId, budget: &str) -> i128 {
        self.iter_donors(holder, budget).map(|(_, amount)| i128::from(amount)).sum()
    }

    /// Returns each holder that has transferred to `recipient`, with the cumulative amount.
    pub fn iter_donors(&self, recipient: HolderId, budget: &str) -> impl Iterator<Item = (HolderId, u64)> {
        self.records
            .keys()
            .filter_map(move |&donor| Some((donor, *self.get(donor, budget)?.transferred.get(&recipient)?)))
    }

    pub fn has_pending_donor(&self, recipient: HolderId, budget: &str) -> bool {
        self.iter_donors(recipient, budget).any(|(donor, _)| self.pending_holders.contains(&donor))
    }

    /// Returns what the holder was granted or received.
    pub fn get_inflow(&self, account: &Account, budget: &str) -> u64 {
        clamp_amount(i128::from(account.granted) + self.get_received(account.holder, budget))
    }

    /// Returns what the holder has spent, released or transferred.
    pub fn get_outflow(&self, account: &Account, budget: &str) -> u64 {
        let own = self.get(account.holder, budget).into_iter();
        let debits = own.flat_map(|own| own.transferred.values().chain([&own.spent, &own.released]));
        debits.fold(account.forfeited, |sum, amount| sum.saturating_add(*amount))
    }

    /// Returns the holder's inflow, minus all that left it or was written off. A debt is negative.
    pub fn get_balance(&self, account: &Account, budget: &str) -> i128 {
        let used = self.get_outflow(account, budget).max(account.write_off_mark);
        i128::from(self.get_inflow(account, budget)) - i128::from(used)
    }

    /// Returns what `account` must release: what was written off, because only a release proves that the holder will not
    /// spend that, and the part of its share that the authority has recalled.
    pub fn get_recalled_share(&self, view: &mut dyn ItemView, ledger: &Ledger, account: &Account) -> Result<u64> {
        let written_off = account.write_off_mark.saturating_sub(self.get_outflow(account, &ledger.name));
        let threshold = get_recall_threshold(view, ledger, self, account)?.unwrap_or(u64::MAX);
        Ok(written_off.saturating_add(clamp_amount(self.get_balance(account, &ledger.name)).saturating_sub(threshold)))
    }

    /// Returns what `holder` may spend. Money from a share that was written off is reserved in no
    /// later period, so it counts only after the authority has seen the transfer. It excludes [`Self::get_recalled_share`].
    pub fn get_usable_share(&self, view: &mut dyn ItemView, ledger: &Ledger, holder: HolderId) -> Result<u64> {
        let Some(account) = ledger.get_account(holder) else { return Ok(0) };
        let mut balance = self.get_balance(account, &ledger.name) - i128::from(account.pending_grant.amount);
        for (donor, transferred) in self.iter_donors(holder, &ledger.name) {
            if let Some(donor) = find_account(view, ledger, donor)? {
                let explained = self.get_outflow(&donor, &ledger.name).min(donor.write_off_mark);
                balance -= i128::from(explained.saturating_sub(donor.explained_write_off).min(transferred));
            }
        }
        Ok(clamp_amount(balance).min(get_recall_threshold(view, ledger, self, account)?.unwrap_or(u64::MAX)))
    }
}

pub(super) fn clamp_amount(amount: i128) -> u64 {
    u64::try_from(amount.max(0)).unwrap_or(u64::MAX)
}
