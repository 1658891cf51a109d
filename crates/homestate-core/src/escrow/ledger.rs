//! A budget's ledger: its settings, its open accounts, and a cache of the totals of its [facts](super::facts).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Account, BudgetDefinition, ChargeId, Day, HolderId, PeriodLength, Totals,
    holders::{Holders, clamp_amount},
    migration::{LegacyLedger, Migration},
};
use crate::{
    DeviceId, Error, Result,
    item::Item,
    restore::LastChange,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};

pub const BUDGET_PREFIX: &str = SystemKey::Budget.get_prefix();
const DAY_MS: i64 = 24 * 3600 * 1000;
/// Demand loses one part in this many each day, which is a half-life of about two weeks.
const DEMAND_DECAY_DIVISOR: u64 = 20;

/// A gated spend for which shares are being recalled.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Reservation {
    pub charge: ChargeId,
    pub amount: u64,
    /// The action is refused after this time. The shares stay with their holders.
    pub deadline_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    pub name: String,
    pub definition: BudgetDefinition,
    /// The budget against which the spends and shares of an allowance count too. See [`super::tree`].
    pub parent: Option<String>,
    /// The member whose allowance this is.
    pub member: Option<String>,
    /// Spares every other ledger the search for its descendants.
    pub(super) has_had_children: bool,
    pub time_zone: String,
    /// The authority's clock at the last change by an owner. [`LastChange`] orders the changes in a merge.
    pub configured_at_ms: i64,
    /// `None` selects the automatic split.
    pub targets: Option<BTreeMap<DeviceId, u64>>,
    /// Devices whose target is 0 until the next split.
    pub revoked: BTreeSet<DeviceId>,
    /// The devices that were below their explicit targets at the last change by an owner or an operator, and have not
    /// connected since. No money is set aside for them.
    pub(super) absent_devices: BTreeSet<DeviceId>,
    /// The sums of the facts and of `undated_totals`. Their day never moves back.
    pub(super) totals: Totals,
    /// The ends of the day of `totals`, and of the period that contains it.
    pub(super) day_end_ms: i64,
    pub(super) period_end_ms: i64,
    /// What a release before 0.4.0 had charged beyond the amounts that have a day.
    pub(super) undated_totals: Option<Totals>,
    /// A fact of such a release on an earlier day has only the latest day that it can have had.
    pub(super) undated_before_day: Option<Day>,
    /// In order of activation. A device's last account is its active one.
    pub accounts: Vec<Account>,
    pub(super) reservations: Vec<Reservation>,
    pub(super) demand_decayed_at_ms: i64,
}

/// [`LegacyLedger`] decodes the earlier versions, whose conversion reads other items.
impl SystemValue for Ledger {
    const FORMAT_VERSION: u8 = 3;
}

impl Ledger {
    pub(super) fn new(name: String, definition: BudgetDefinition, time_zone: String, now_ms: i64) -> Result<Self> {
        let mut ledger = Self {
            name,
            definition,
            parent: None,
            member: None,
            has_had_children: false,
            totals: Totals::new(Day::find_containing(now_ms, &time_zone)?),
            time_zone,
            configured_at_ms: now_ms,
            targets: None,
            revoked: BTreeSet::new(),
            absent_devices: BTreeSet::new(),
            day_end_ms: 0,
            period_end_ms: 0,
            undated_totals: None,
            undated_before_day: None,
            accounts: Vec::new(),
            reservations: Vec::new(),
            demand_decayed_at_ms: now_ms,
        };
        ledger.update_period().map(|()| ledger)
    }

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

    /// Returns what is charged to the current period, net of credits.
    pub fn get_spent(&self) -> u64 {
        clamp_amount(self.totals.get_amount(self.definition.period))
    }

    /// Returns the sum of the shares. A negative balance offsets nothing.
    pub fn get_outstanding(&self) -> u64 {
        self.accounts.iter().fold(0, |sum, account| sum.saturating_add(account.share))
    }

    /// Returns the free pool of a budget without relatives: what the gate may debit or grant.
    pub fn get_available(&self) -> u64 {
        self.definition.limit.saturating_sub(self.get_spent()).saturating_sub(self.get_outstanding())
    }

    /// Returns the first day of the current period.
    pub(super) fn get_first_day(&self) -> Day {
        self.totals.get_day().get_period_start(self.definition.period)
    }

    /// Reports whether `account` has a fact in the current period.
    pub(super) fn has_current_fact(&self, account: &Account) -> bool {
        account.last_fact_day >= Some(self.get_first_day())
    }

    /// Returns an upper bound of what the current period is charged for a write-off of `account`.
    pub fn get_charged_write_off(&self, account: &Account) -> u64 {
        Some(account.get_written_off()).filter(|amount| *amount > 0 && self.has_current_fact(account)).unwrap_or(0)
    }

    /// Moves the totals to the day of `now_ms`, if that is later.
    pub(super) fn advance_time(&mut self, now_ms: i64) -> Result<()> {
        if now_ms < self.day_end_ms {
            return Ok(());
        }
        // A transition that sets the clock back across midnight repeats the end of a day.
        self.totals.advance_to(Day::find_containing(now_ms, &self.time_zone)?.max(self.totals.get_day().add_days(1)));
        self.update_period()
    }

    /// Call it after a change of the totals' day or of the period's length.
    pub(super) fn update_period(&mut self) -> Result<()> {
        let today = self.totals.get_day();
        self.day_end_ms = today.find_period(PeriodLength::Day, &self.time_zone)?.end_ms;
        self.period_end_ms = today.find_period(self.definition.period, &self.time_zone)?.end_ms;
        self.undated_totals.iter_mut().for_each(|totals| totals.advance_to(today));
        self.undated_totals.take_if(|totals| totals.is_zero());
        let is_past = |day: &mut Day| PeriodLength::ALL.iter().all(|length| *day <= today.get_period_start(*length));
        self.undated_before_day.take_if(is_past);
        Ok(())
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

    /// Combines versions that a cloud restore made concurrent. The totals are then an estimate for readers, and the
    /// authority computes them from the facts before it debits or grants.
    fn merge(self, other: Self, last_change: LastChange) -> Self {
        let (mut merged, older) = if other.period_end_ms > self.period_end_ms { (other, self) } else { (self, other) };
        merged.totals = merged.totals.combine(older.totals, i128::max);
        let undated_totals = merged.undated_totals.into_iter().chain(older.undated_totals);
        merged.undated_totals = undated_totals.reduce(|left, right| left.combine(right, i128::max));
        merged.has_had_children |= older.has_had_children;
        merged.undated_before_day = merged.undated_before_day.max(older.undated_before_day);
        if last_change.is_later(older.configured_at_ms, merged.configured_at_ms) {
            (merged.configured_at_ms, merged.definition) = (older.configured_at_ms, older.definition);
            (merged.parent, merged.member) = (older.parent, older.member);
            (merged.targets, merged.revoked) = (older.targets, older.revoked);
            merged.absent_devices = older.absent_devices;
        }
        for account in older.accounts {
            match merged.accounts.iter_mut().find(|known| known.holder == account.holder) {
                Some(known) => *known = known.clone().merge(account),
                None => merged.accounts.push(account),
            }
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

/// The merge of the live versions of a ledger.
pub(super) struct StoredLedger {
    pub ledger: Ledger,
    /// Present if the totals must be computed from the facts: the item has concurrent versions, or one of an earlier release.
    pub migration: Option<Migration>,
}

enum Version {
    Current(Ledger),
    Legacy(LegacyLedger),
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

fn decode_versions<V: ItemView + ?Sized>(view: &V, item: &Item) -> Result<Vec<Version>> {
    let decode_version = |value: &[u8]| match value.first() {
        Some(1..Ledger::FORMAT_VERSION) => system::decode_value(value).map(Version::Legacy),
        _ => system::decode_value(value).map(Version::Current),
    };
    match view.find_out_of_band_ledger(&item.key).filter(|_| !item.is_absent()) {
        Some(value) => Ok(vec![decode_version(value)?]),
        None => item.iter_values().map(|value| decode_version(value)).collect(),
    }
}

fn merge_versions(view: &mut dyn ItemView, versions: Vec<Version>) -> Result<Option<StoredLedger>> {
    let (mut merged, mut migration) = (None::<Ledger>, Migration::new(versions.len()));
    for version in versions {
        let ledger = match version {
            Version::Current(ledger) => ledger,
            Version::Legacy(legacy) => migration.add_version(view, legacy)?,
        };
        merged = Some(match merged {
            None => ledger,
            Some(earlier) => {
                let mut ledger =
                    earlier.merge(ledger.clone(), LastChange::load(view, &build_budget_key(&ledger.name))?);
                ledger.update_period().map(|()| ledger)?
            }
        });
    }
    Ok(merged.map(|ledger| StoredLedger { ledger, migration: Some(migration).filter(Migration::is_needed) }))
}
