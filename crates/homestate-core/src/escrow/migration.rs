//! Converts the ledgers and closed accounts of releases 0.1.0 to 0.3.0, which charged periods and not days.
//!
//! Each stored version is converted by itself, and its facts are then merged like any others. An amount without a day
//! gets the latest one that it can have had, unless the version's own totals may include it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Account, BudgetDefinition, Day, HolderFacts, HolderId, Ledger, Period, PeriodLength, Totals,
    account::build_closed_prefix,
    archive::PendingGrant,
    get_counters,
    holders::{Holders, clamp_amount},
};
use crate::{
    DeviceId, Result,
    system::{self, SystemKey},
    view::ItemView,
};

/// The layout of 0.2.0 and 0.3.0.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LegacyAccount {
    holder: HolderId,
    device: DeviceId,
    granted: u64,
    pending_grant: PendingGrant,
    /// What write-offs have taken and no later report explains.
    written_off: u64,
    written_off_before_period: u64,
    share: u64,
    recall_to: Option<u64>,
    spent: u64,
    spent_before_period: u64,
    overdraft: u64,
    charged_overdraft: u64,
    /// `offline_demand` and `recent_demand`.
    demand: (u64, u64),
    is_reinstated: bool,
}

impl system::SystemValue for LegacyAccount {}

/// The fields with which every earlier layout of a ledger starts.
#[derive(Serialize, Deserialize)]
struct Settings {
    name: String,
    definition: BudgetDefinition,
    time_zone: String,
    configured_at_ms: i64,
    targets: Option<BTreeMap<DeviceId, u64>>,
    revoked: BTreeSet<DeviceId>,
    period: Period,
}

/// The request id, the device, the amount and the deadline. Every deadline has passed after an upgrade.
type LegacyReservation = (String, DeviceId, u64, i64);

/// The layout of 0.2.0 and 0.3.0.
#[derive(Serialize, Deserialize)]
pub(super) struct LegacyLedger {
    settings: Settings,
    /// `charged` includes the past charges that end after this time.
    counted_from_ms: i64,
    /// The charges of the ended periods that overlap the current week or month.
    past_charges: Vec<(Period, u64)>,
    charged: u64,
    /// The part of `charged` from write-offs and overdrafts.
    adjustment: i128,
    accounts: Vec<LegacyAccount>,
    reservations: Vec<LegacyReservation>,
    demand_decayed_at_ms: i64,
    /// 0.1.0 kept no `past_charges`.
    #[serde(skip)]
    is_version_1: bool,
}

#[derive(Deserialize)]
struct AccountV1 {
    holder: HolderId,
    device: DeviceId,
    granted: u64,
    written_off: u64,
    share: u64,
    recall_to: Option<u64>,
    spent: u64,
    spent_before_period: u64,
    overdraft: u64,
    demand: (u64, u64),
}

impl system::SystemValue for LegacyLedger {
    const FORMAT_VERSION: u8 = 2;

    fn decode_older(_version: u8, document: &[u8]) -> Result<Self> {
        let (settings, charged, adjustment, accounts, reservations, demand_decayed_at_ms) =
            postcard::from_bytes::<(Settings, u64, i128, Vec<AccountV1>, _, _)>(document)?;
        // Version 1 has only the sum of this period's write-offs and overdrafts, which bounds each holder's part.
        let overdraft: i128 = accounts.iter().map(|account| i128::from(account.overdraft)).sum();
        let convert_account = |old: AccountV1| {
            let written_off_in_period = old.written_off.min(clamp_amount(adjustment - overdraft));
            LegacyAccount {
                holder: old.holder,
                device: old.device,
                granted: old.granted,
                pending_grant: PendingGrant::default(),
                written_off: old.written_off,
                written_off_before_period: old.written_off - written_off_in_period,
                share: old.share,
                recall_to: old.recall_to,
                spent: old.spent,
                spent_before_period: old.spent_before_period,
                overdraft: old.overdraft,
                charged_overdraft: 0,
                demand: old.demand,
                is_reinstated: false,
            }
        };
        Ok(Self {
            counted_from_ms: settings.period.start_ms,
            settings,
            past_charges: Vec::new(),
            charged,
            adjustment,
            accounts: accounts.into_iter().map(convert_account).collect(),
            reservations,
            demand_decayed_at_ms,
            is_version_1: true,
        })
    }
}

/// An item in which 0.3.0 has recorded the ended periods of some charges.
#[derive(Serialize, Deserialize)]
struct PastEntries<T: Ord>(BTreeSet<T>);

impl<T: Ord + Serialize + DeserializeOwned> system::SystemValue for PastEntries<T> {}

/// A holder, the start and the end of a range of its `spent` counter, and a time in the period that was charged for it.
type PastSpend = (HolderId, u64, u64, i64);
/// A holder, a period, and what it charged for that holder's write-off. The overdrafts have no holder.
type PastAdjustment = (Option<HolderId>, Period, u64);

fn read_past_entries<T: Ord + Serialize + DeserializeOwned>(view: &mut dyn ItemView, key: &str) -> Result<BTreeSet<T>> {
    let merge = |left: PastEntries<T>, right: PastEntries<T>| PastEntries(left.0.into_iter().chain(right.0).collect());
    Ok(system::read_value(view, key, merge)?.map_or(BTreeSet::new(), |entries| entries.0))
}

impl LegacyAccount {
    fn get_charged_write_off(&self) -> u64 {
        self.written_off.saturating_sub(self.written_off_before_period)
    }

    pub fn convert(&self, view: &mut dyn ItemView, budget: &str) -> Result<Account> {
        // A mark would take the spends from a later share for parts of the earlier write-off.
        let forfeited = if self.share > 0 { self.written_off_before_period.min(self.written_off) } else { 0 };
        let mut account = Account {
            granted: self.granted,
            pending_grant: self.pending_grant,
            forfeited,
            share: self.share,
            recall_to: self.recall_to,
            spent: self.spent,
            charged_overdraft: self.charged_overdraft,
            covered_overdraft: self.overdraft.saturating_sub(self.charged_overdraft),
            offline_demand: self.demand.0,
            recent_demand: self.demand.1,
            is_reinstated: self.is_reinstated,
            ..Account::new(self.holder, self.device)
        };
        let written_off = self.written_off - forfeited;
        if written_off > 0 {
            // The two were equal when this version was written. Either may have grown since.
            let holders = Holders::load_counters(view)?;
            let by_inflow = holders.get_inflow(&account, budget).saturating_sub(self.share);
            let by_outflow = holders.get_outflow(&account, budget).saturating_add(written_off);
            account.write_off_mark = by_inflow.min(by_outflow).max(written_off);
            account.explained_write_off = account.write_off_mark - written_off;
        }
        Ok(account)
    }
}

impl LegacyLedger {
    fn find_day(&self, time_ms: i64) -> Result<Day> {
        Day::find_containing(time_ms, &self.settings.time_zone)
    }

    fn sum_charged_write_offs(&self) -> i128 {
        self.accounts.iter().map(|old| i128::from(old.get_charged_write_off())).sum()
    }

    /// Returns the last day that the version can have charged by `today`.
    fn find_last_day(&self, today: Day) -> Result<Day> {
        let Settings { period, definition, .. } = &self.settings;
        let end_day = self.find_day(period.end_ms - 1)?;
        Ok(today.min(end_day).max(self.find_day(period.start_ms)?).max(end_day.get_period_start(definition.period)))
    }

    /// Returns what the version charges to the periods of `day`. It has no total for one that starts within its own.
    fn compute_totals(&self, day: Day) -> Result<Totals> {
        let sum_past_charges = |start_ms| -> i128 {
            let overlapping = self.past_charges.iter().filter(|(period, _)| period.end_ms > start_ms);
            overlapping.map(|(_, charged)| i128::from(*charged)).sum()
        };
        let own_charge = (i128::from(self.charged) - sum_past_charges(self.counted_from_ms)).max(0);
        let mut amounts = [0; 3];
        for length in PeriodLength::ALL {
            let start_ms = day.find_period(length, &self.settings.time_zone)?.start_ms;
            if length == self.settings.definition.period {
                amounts[length as usize] = self.charged.into();
            } else if start_ms <= self.settings.period.start_ms {
                amounts[length as usize] = own_charge + sum_past_charges(start_ms);
            }
        }
        Ok(Totals::from_amounts(day, |length| amounts[length as usize]))
    }

    fn convert(&self, view: &mut dyn ItemView) -> Result<Ledger> {
        let Settings { name, definition, time_zone, configured_at_ms, targets, revoked, .. } = &self.settings;
        let day = self.find_last_day(Day::FLOOR)?;
        let mut ledger = Ledger {
            targets: targets.clone(),
            revoked: revoked.clone(),
            totals: self.compute_totals(day)?,
            demand_decayed_at_ms: self.demand_decayed_at_ms,
            ..Ledger::new(name.clone(), definition.clone(), time_zone.clone(), *configured_at_ms)?
        };
        for old in &self.accounts {
            let is_charged = old.spent > old.spent_before_period || old.get_charged_write_off() > 0;
            ledger.accounts.push(Account { last_fact_day: is_charged.then_some(day), ..old.convert(view, name)? });
        }
        ledger.update_period().map(|()| ledger)
    }

    /// Returns the latest day of an undated amount of an ended period. If the period was lengthened, the version's own total
    /// has the amounts since its start, which [`Ledger::undated_totals`] keeps only of a sole version.
    fn find_undated_day(&self, is_sole_version: bool) -> Result<Day> {
        let first_day = self.find_day(self.settings.period.start_ms)?;
        let counted_day = self.find_last_day(Day::FLOOR)?.get_period_start(self.settings.definition.period);
        let is_in_total = is_sole_version || self.past_charges.is_empty();
        Ok(if is_in_total { first_day.min(counted_day) } else { first_day }.add_days(-1))
    }

    /// Adds the facts of this version to `all_facts`, and returns the last day that it has given to an undated amount.
    fn add_facts(
        &self,
        view: &mut dyn ItemView,
        today: Day,
        is_sole_version: bool,
        all_facts: &mut BTreeMap<HolderId, HolderFacts>,
    ) -> Result<Option<Day>> {
        let name = &self.settings.name;
        let (last_day, undated_day) = (self.find_last_day(today)?, self.find_undated_day(is_sole_version)?);
        let ranges = read_past_entries::<PastSpend>(view, &format!("{}{name}", SystemKey::PastSpends.get_prefix()))?;
        let adjustments =
            read_past_entries::<PastAdjustment>(view, &format!("{}{name}", SystemKey::PastAdjustments.get_prefix()))?;
        let mut accounts = self.accounts.clone();
        for item in view.list_items(&build_closed_prefix(name), None, usize::MAX)? {
            accounts.extend(item.iter_values().filter_map(|value| system::decode_value::<LegacyAccount>(value).ok()));
        }
        let mut unassigned_overdraft = clamp_amount(self.adjustment - self.sum_charged_write_offs());
        let mut last_undated_day = None;
        for old in accounts {
            let (account, facts) = (old.convert(view, name)?, all_facts.entry(old.holder).or_default());
            let mut undated_spent = old.spent_before_period;
            let own_ranges = ranges.iter().filter(|range| range.0 == old.holder && range.2 <= old.spent_before_period);
            for &(_, start, end, time_ms) in own_ranges {
                let period =
                    self.past_charges.iter().find(|(period, _)| (period.start_ms..period.end_ms).contains(&time_ms));
                facts.spends.insert_mark(self.find_day(period.map_or(time_ms, |(period, _)| period.end_ms - 1))?, end);
                undated_spent = undated_spent.min(start);
            }
            facts.spends.insert_mark(undated_day, undated_spent);
            for (end_ms, spent) in get_counters(view, old.holder)?.0.remove(name).unwrap_or_default().spent_before {
                facts.spends.insert_mark(self.find_day(end_ms.saturating_sub(1))?, spent.min(undated_spent));
            }
            let overdraft = old.charged_overdraft.min(unassigned_overdraft);
            unassigned_overdraft -= overdraft;
            facts.overdrafts.insert_mark(undated_day, old.charged_overdraft - overdraft);
            facts.overdrafts.insert_mark(last_day, old.charged_overdraft);
            facts.spends.insert_mark(last_day, old.spent);

            // Beside another version, transfers that followed this one may have raised the mark.
            let own_mark = old.granted.saturating_sub(old.share).max(old.spent.saturating_add(old.written_off));
            let mark = account.write_off_mark.min(if is_sole_version { u64::MAX } else { own_mark });
            let (past_marks, mut undated_write_off, explained) = match account.forfeited {
                0 => (
                    &mut facts.write_offs,
                    mark.saturating_sub(old.get_charged_write_off()),
                    mark.saturating_sub(old.written_off),
                ),
                forfeited => (&mut facts.forfeits, forfeited, 0),
            };
            for (holder, period, amount) in adjustments.iter().rev() {
                if *holder == Some(old.holder) && period.end_ms <= self.settings.period.start_ms {
                    past_marks.insert_mark(self.find_day(period.end_ms - 1)?, undated_write_off);
                    undated_write_off = undated_write_off.saturating_sub(*amount);
                }
            }
            if undated_write_off > explained {
                past_marks.insert_mark(undated_day, undated_write_off);
                last_undated_day = last_undated_day.max(past_marks.find_day(undated_write_off));
            }
            facts.write_offs.insert_mark(last_day, mark);
            facts.write_offs.insert_mark(today, account.write_off_mark);
            for (marks, value) in
                [(&facts.spends, undated_spent), (&facts.overdrafts, old.charged_overdraft - overdraft)]
            {
                last_undated_day = last_undated_day.max(marks.find_day(value).filter(|_| value > 0));
            }
        }
        Ok(last_undated_day)
    }
}

/// The versions of an earlier release among the live versions of one ledger.
#[derive(Default)]
pub(super) struct Migration {
    versions: Vec<LegacyLedger>,
    /// The item has several live versions.
    pub is_concurrent: bool,
}

impl Migration {
    pub fn new(live_version_count: usize) -> Self {
        Self { versions: Vec::new(), is_concurrent: live_version_count > 1 }
    }

    pub fn is_needed(&self) -> bool {
        self.is_concurrent || !self.versions.is_empty()
    }

    /// Returns `version` in the current layout, with the totals that it had.
    pub fn add_version(&mut self, view: &mut dyn ItemView, mut version: LegacyLedger) -> Result<Ledger> {
        // It is unknown whose write-off the period is charged for, so only the undated totals get that amount.
        if !self.is_concurrent && version.is_version_1 && version.sum_charged_write_offs() > version.adjustment {
            version.accounts.iter_mut().for_each(|old| old.written_off_before_period = old.written_off);
        }
        let ledger = version.convert(view)?;
        self.versions.push(version);
        Ok(ledger)
    }

    pub fn add_facts(
        &self,
        view: &mut dyn ItemView,
        ledger: &mut Ledger,
        all_facts: &mut BTreeMap<HolderId, HolderFacts>,
    ) -> Result<()> {
        for version in &self.versions {
            let undated_day = version.add_facts(view, ledger.totals.get_day(), !self.is_concurrent, all_facts)?;
            ledger.undated_before_day = ledger.undated_before_day.max(undated_day.map(|day| day.add_days(1)));
        }
        Ok(())
    }

    /// Returns the totals of the only version. Beside another one, the log has charges that those totals lack.
    pub fn find_exact_totals(&self, ledger: &Ledger) -> Result<Option<Totals>> {
        let version = self.versions.first().filter(|_| !self.is_concurrent);
        version.map(|version| version.compute_totals(version.find_last_day(ledger.totals.get_day())?)).transpose()
    }
}
