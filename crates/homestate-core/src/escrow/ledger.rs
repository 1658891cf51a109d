//! The authority's ledger of one budget, and how it absorbs the holders' counters.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Account, BudgetDefinition, HolderId, Period, PeriodLength,
    holders::{Holders, clamp_amount},
    past::PastCharges,
    past_spends::SpendRange,
};
use crate::{DeviceId, Error, Result, contract::ActionId, item::Item, restore::LastChange, system, view::ItemView};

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
    /// The authority's clock at the last change by an owner. [`LastChange`] orders the changes in a merge.
    pub configured_at_ms: i64,
    /// `None` selects the automatic split.
    pub targets: Option<BTreeMap<DeviceId, u64>>,
    /// Devices whose target is 0 until the next split.
    pub revoked: BTreeSet<DeviceId>,
    pub period: Period,
    /// The start of the calendar period. It precedes `period` after a change to a longer period length.
    pub(super) counted_from_ms: i64,
    pub(super) past_charges: PastCharges,
    /// Charged since `counted_from_ms`, net of credits.
    pub charged: u64,
    /// The part of `charged` that no spend explains: write-offs and overdrafts.
    pub(super) adjustment: i128,
    /// In order of activation. A device's last account is its active one.
    pub accounts: Vec<Account>,
    pub(super) reservations: Vec<Reservation>,
    pub(super) demand_decayed_at_ms: i64,
}

impl system::SystemValue for Ledger {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        super::version_1::decode_ledger(document)
    }
}

impl Ledger {
    pub fn get_account(&self, holder: HolderId) -> Option<&Account> {
        self.accounts.iter().find(|account| account.holder == holder)
    }

    pub fn get_active_account(&self, device: DeviceId) -> Option<&Account> {
        self.accounts.iter().rfind(|account| account.device == device)
    }

    /// Reports whether `account` is the active one of a device that is not removed.
    pub(super) fn is_current_holder(&self, account: &Account, enrolled_devices: &[DeviceId]) -> bool {
        enrolled_devices.contains(&account.device)
            && self.get_active_account(account.device).is_some_and(|active| active.holder == account.holder)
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

    /// Returns `funding`, but names the current period if the gate decided within it and named an earlier start.
    /// That happens only in a concurrent version of the ledger whose longer period overlaps this one.
    pub(super) fn resolve_funding(&self, funding: Funding, decided_at_ms: Option<i64>) -> Funding {
        let start_ms = self.period.start_ms;
        match funding {
            Funding::Gate { period_start_ms } if decided_at_ms >= Some(start_ms) => {
                Funding::Gate { period_start_ms: period_start_ms.max(start_ms) }
            }
            _ => funding,
        }
    }

    /// Returns the part of `charged` that was charged before `period`.
    pub(super) fn get_carried_charge(&self) -> u64 {
        self.past_charges.get_total_after(self.counted_from_ms)
    }

    /// Applies `change` to the past charges or to `counted_from_ms`, and keeps `charged` in line.
    fn change_past(&mut self, change: impl FnOnce(&mut Self)) {
        let own_charge = self.charged.saturating_sub(self.get_carried_charge());
        change(self);
        self.charged = own_charge.saturating_add(self.get_carried_charge());
    }

    /// Adds `amount`, which is negative for a credit, to the period that `funding` was charged to. If that has
    /// ended, it contains `charge_time_ms`.
    pub(super) fn add_charge(&mut self, funding: Funding, charge_time_ms: Option<i64>, amount: i128) {
        if self.is_charged_now(funding) {
            self.charged = clamp_amount(i128::from(self.charged) + amount);
        } else if let Some(time_ms) = charge_time_ms {
            self.change_past(|ledger| ledger.past_charges.add_charge(time_ms, amount));
        }
    }

    /// Continues the current period as the calendar period of `length` that contains `now_ms`.
    pub(super) fn change_period_length(&mut self, length: PeriodLength, now_ms: i64) -> Result<()> {
        let calendar = Period::find_containing(now_ms.max(self.period.start_ms), length, &self.time_zone)?;
        self.period.end_ms = calendar.end_ms;
        self.change_past(|ledger| ledger.counted_from_ms = calendar.start_ms.min(ledger.period.start_ms));
        Ok(())
    }

    /// Raises the past charges that the period counts to at least `charges`, which are by a time in their periods.
    /// A ledger of format version 1 kept none.
    pub(super) fn add_missing_charges(&mut self, charges: &BTreeMap<i64, i128>) {
        let (counted_range, mut expected) = (self.counted_from_ms..self.period.start_ms, 0);
        for (&start_ms, amount) in charges.iter().rev().filter(|(start_ms, _)| counted_range.contains(start_ms)) {
            expected += amount;
            let missing = expected - i128::from(self.past_charges.get_total_after(start_ms));
            self.change_past(|ledger| ledger.past_charges.add_charge(start_ms, missing.max(0)));
        }
    }

    /// Starts the period that contains `now_ms`, if the current one has ended. Shares carry over.
    /// Returns the escrow spends of the ended period.
    pub(super) fn roll_over(&mut self, now_ms: i64) -> Result<Vec<SpendRange>> {
        let mut past_spends = Vec::new();
        if now_ms >= self.period.end_ms {
            past_spends.extend(self.accounts.iter().filter_map(|account| {
                SpendRange::new(account.holder, account.spent_before_period, account.spent, self.period.start_ms)
            }));
            let next = Period::find_containing(now_ms, self.definition.period, &self.time_zone)?;
            let own_charge = self.charged.saturating_sub(self.get_carried_charge());
            self.past_charges.add_period(self.period, own_charge, now_ms, &self.time_zone)?;
            self.period = Period { start_ms: next.start_ms.max(self.period.end_ms), end_ms: next.end_ms };
            (self.counted_from_ms, self.charged, self.adjustment) = (self.period.start_ms, 0, 0);
            self.accounts.iter_mut().for_each(Account::end_period);
        }
        Ok(past_spends)
    }

    /// Charges the spends that the holders have reported since the last call, and updates the shares.
    /// Returns those that it has charged to the previous period.
    pub(super) fn absorb_counters(&mut self, holders: &Holders) -> Vec<SpendRange> {
        let (mut charge, mut past_charge, mut past_spends) = (0, 0, Vec::new());
        for account in &mut self.accounts {
            let balance = holders.get_balance(account, &self.name);
            account.share = clamp_amount(balance);
            // A write-off guessed that the share was spent. What its holder reports afterwards replaces
            // the guess. A closed period keeps its charge, which pays only for a spend that provably fell there.
            let debt = clamp_amount(-balance);
            let explained = debt.min(account.written_off);
            let prepaid = explained.min(account.written_off_before_period);
            account.written_off -= explained;
            account.written_off_before_period -= prepaid;
            let mut adjustment = -i128::from(explained - prepaid);
            if holders.has_forked(account.holder, &self.name) {
                // One history used what another released. Uncovered, the debt would block every later grant.
                account.granted = account.granted.saturating_add(debt - explained);
                account.overdraft = account.overdraft.saturating_add(debt - explained);
            }
            let overdraft = holders.get_overdraft(account.holder, &self.name).saturating_sub(account.charged_overdraft);
            account.charged_overdraft += overdraft;
            account.overdraft = account.overdraft.saturating_add(overdraft);
            adjustment += i128::from(overdraft);

            if let Some(counters) = holders.get(account.holder, &self.name) {
                let reported = counters.spent.saturating_sub(account.spent);
                let proofs = counters.spent_before.range(..=self.period.start_ms);
                let proven = proofs.map(|(_, spent)| spent.saturating_sub(account.spent)).max().unwrap_or(0);
                let earlier = if account.spent > account.spent_before_period { 0 } else { proven.min(reported) };
                if prepaid == 0 {
                    let (start, time_ms) = (account.spent_before_period, self.period.start_ms - 1);
                    past_spends.extend(SpendRange::new(account.holder, start, start + earlier, time_ms));
                }
                account.spent_before_period += earlier;
                past_charge += i128::from(earlier.saturating_sub(prepaid));
                charge += i128::from(reported - earlier);
                account.spent += reported;
            }
            self.adjustment += adjustment;
            charge += adjustment;
        }
        self.charged = clamp_amount(i128::from(self.charged) + charge);
        if past_charge > 0 {
            self.change_past(|ledger| ledger.past_charges.add_charge(ledger.period.start_ms - 1, past_charge));
        }
        past_spends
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
            account.is_reinstated |= denied.contains(&account.holder);
            account.recent_demand = decayed.saturating_add(new_demand);
            account.offline_demand += new_demand;
        }
    }

    /// Returns the part of `adjustment` that no account's write-off explains.
    fn get_unassigned_adjustment(&self) -> i128 {
        self.adjustment - self.accounts.iter().map(Account::get_charged_write_off).sum::<i128>()
    }

    /// Combines versions that a cloud restore made concurrent. `charged` is then an estimate,
    /// which the authority computes again from the action records.
    fn merge(self, other: Self, last_change: LastChange) -> Self {
        let (mut merged, mut older) = if other.period > self.period { (other, self) } else { (self, other) };
        let is_same_period = merged.period.start_ms == older.period.start_ms;
        let is_overlapping = !is_same_period && older.period.end_ms > merged.period.start_ms;
        if is_same_period {
            merged.charged = merged.charged.max(older.charged);
            merged.adjustment += (older.get_unassigned_adjustment() - merged.get_unassigned_adjustment()).max(0);
        } else if is_overlapping {
            // The periods overlap, so nothing proves that an escrow spend precedes the later one.
            older.accounts.iter_mut().for_each(|account| account.written_off_before_period = account.written_off);
        } else {
            older.accounts.iter_mut().for_each(Account::end_period);
        }
        if is_same_period
            && older.past_charges.get_total_after(i64::MIN) > merged.past_charges.get_total_after(i64::MIN)
        {
            merged.past_charges = older.past_charges;
        }
        if last_change.is_later(older.configured_at_ms, merged.configured_at_ms) {
            merged.configured_at_ms = older.configured_at_ms;
            if is_same_period {
                (merged.period, merged.counted_from_ms) = (older.period, older.counted_from_ms);
            }
            (merged.definition, merged.targets, merged.revoked) = (older.definition, older.targets, older.revoked);
        }
        for account in older.accounts {
            let Some(known) = merged.accounts.iter_mut().find(|known| known.holder == account.holder) else {
                merged.adjustment += account.get_charged_write_off();
                merged.accounts.push(account);
                continue;
            };
            // A write-off leaves this period only if an ended period has charged the same share.
            let is_same_share = (known.granted, known.spent) == (account.granted, account.spent);
            let (write_off, spent_before_period) = (known.get_charged_write_off(), known.spent_before_period);
            let min_write_off =
                if is_same_share && !is_overlapping { 0 } else { write_off.max(account.get_charged_write_off()) };
            *known = known.clone().merge(account);
            if !is_same_period {
                known.spent_before_period = spent_before_period;
            }
            merged.adjustment += known.get_charged_write_off().max(min_write_off) - write_off;
        }
        merged
    }
}

pub(crate) fn build_budget_key(name: &str) -> String {
    [BUDGET_PREFIX, name].concat()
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
    /// The period is from a version with another period length than the merged definition, or it counts the earlier
    /// period of another version.
    pub has_outdated_period: bool,
    /// Empty if the item has only one.
    pub concurrent_versions: Vec<Ledger>,
}

pub(super) fn get_stored_ledger(view: &mut dyn ItemView, name: &str) -> Result<Option<StoredLedger>> {
    let versions = system::with_item(view, &build_budget_key(name), decode_versions)?;
    merge_versions(view, versions)
}

pub(super) fn list_stored_ledgers(view: &mut dyn ItemView) -> Result<Vec<StoredLedger>> {
    let mut ledgers = Vec::new();
    for item in view.list_items(BUDGET_PREFIX, None, usize::MAX)? {
        let versions = decode_versions(view, &item)?;
        ledgers.extend(merge_versions(view, versions)?);
    }
    Ok(ledgers)
}

fn decode_versions<V: ItemView + ?Sized>(view: &V, item: &Item) -> Result<Vec<Ledger>> {
    match view.find_out_of_band_ledger(&item.key).filter(|_| !item.is_absent()) {
        Some(value) => Ok(vec![system::decode_value(value)?]),
        None => item.iter_values().map(|value| system::decode_value(value)).collect(),
    }
}

fn merge_versions(view: &mut dyn ItemView, mut versions: Vec<Ledger>) -> Result<Option<StoredLedger>> {
    if versions.len() < 2 {
        return Ok(versions.pop().map(|ledger| StoredLedger {
            ledger,
            is_forked: false,
            has_outdated_period: false,
            concurrent_versions: Vec::new(),
        }));
    }
    let last_change = LastChange::load(view, &build_budget_key(&versions[0].name))?;
    let get_period = |ledger: &Ledger| (ledger.period, ledger.definition.period);
    let periods = Vec::from_iter(versions.iter().map(get_period));
    Ok(versions.iter().cloned().reduce(|left, right| left.merge(right, last_change)).map(|ledger| {
        let is_carried = |(period, _): &(Period, _)| {
            period.start_ms.max(ledger.counted_from_ms) < period.end_ms.min(ledger.period.start_ms)
        };
        let has_outdated_period = !periods.contains(&get_period(&ledger)) || periods.iter().any(is_carried);
        StoredLedger { ledger, is_forked: true, has_outdated_period, concurrent_versions: versions }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Builds a ledger for `days` with two shares of `granted`, of which that of `holder_index` is written off.
    fn build_ledger(days: std::ops::Range<i64>, granted: u64, holder_index: usize) -> Ledger {
        let mut accounts = [1, 2].map(|id| Account { granted, ..Account::new(HolderId(id), DeviceId::CLOUD) });
        accounts[holder_index].written_off = granted;
        Ledger {
            name: "food".into(),
            definition: BudgetDefinition {
                limit: 1000,
                currency: "EUR".into(),
                period: PeriodLength::Day,
                escrow: 800,
            },
            time_zone: "UTC".into(),
            configured_at_ms: 0,
            targets: None,
            revoked: BTreeSet::new(),
            period: Period { start_ms: days.start * DAY_MS, end_ms: days.end * DAY_MS },
            counted_from_ms: days.start * DAY_MS,
            past_charges: PastCharges::default(),
            charged: granted,
            adjustment: granted.into(),
            accounts: accounts.into(),
            reservations: Vec::new(),
            demand_decayed_at_ms: 0,
        }
    }

    #[test]
    fn merge_charges_each_write_off_once() {
        let cases = [
            ("other holder", build_ledger(1..2, 300, 1), 600),
            ("same holder", build_ledger(1..2, 300, 0), 300),
            ("same share in an ended period", build_ledger(0..1, 300, 0), 0),
            ("other holder in an ended period", build_ledger(0..1, 300, 1), 300),
            ("other grant in an ended period", build_ledger(0..1, 200, 0), 300),
            ("overlapping period", build_ledger(0..7, 300, 0), 300),
        ];
        let expected = cases.each_ref().map(|(name, _, adjustment)| (*name, *adjustment));
        let merge_version = |other| build_ledger(1..2, 300, 0).merge(other, LastChange::default());
        assert_eq!(cases.map(|(name, other, _)| (name, merge_version(other).adjustment)), expected);
    }
}
