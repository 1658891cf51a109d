//! The facts from which a budget's totals follow. Each is immutable or only grows, so replicas merge them in any order.
//!
//! A fact has a calendar day and never a period, so a change of the period changes none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Account, ChargeFact, Day, Funding, HolderId, Totals};
use crate::{
    DeviceId, Result, membership,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const FACTS_PREFIX: &str = SystemKey::BudgetFacts.get_prefix();
/// Covers a month and the week that overlaps its start.
const RETAINED_DAY_COUNT: i32 = 38;

/// By day, the value that a cumulative counter had reached by the end of that day. The values increase with the days.
/// Each unit of the counter belongs to the earliest day whose mark covers it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<Day, u64>);

impl Marks {
    pub fn get_value(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(_, value)| *value)
    }

    fn get_last_day(&self) -> Option<Day> {
        self.0.last_key_value().map(|(day, _)| *day)
    }

    /// Returns the day of the unit that raised the counter to `value`.
    pub fn find_day(&self, value: u64) -> Option<Day> {
        self.0.iter().find(|(_, mark)| **mark >= value).map(|(day, _)| *day)
    }

    pub fn insert_mark(&mut self, day: Day, value: u64) {
        if value > self.0.range(..=day).next_back().map_or(0, |(_, mark)| *mark) {
            self.0.retain(|later_day, mark| *later_day < day || *mark > value);
            self.0.insert(day, value);
        }
    }

    /// As [`Self::insert_mark`], but every unit that has a day keeps it, and so do its credits.
    pub fn append_mark(&mut self, day: Day, value: u64) {
        if value > self.get_value() {
            self.insert_mark(self.get_last_day().map_or(day, |last_day| last_day.max(day)), value);
        }
    }

    /// Returns the units above `start` by their day.
    fn iter_amounts(&self, start: u64) -> impl Iterator<Item = (Day, u64)> {
        let previous_marks = [&0].into_iter().chain(self.0.values());
        self.0
            .iter()
            .zip(previous_marks)
            .map(move |((day, mark), previous)| (*day, mark.saturating_sub(start.max(*previous))))
    }
}

/// The dated facts of one holder and one budget.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderFacts {
    /// The member of the holder's device.
    pub member: Option<String>,
    /// Of the holder's `spent` counter.
    pub spends: Marks,
    /// Of what the holder was granted or received. All of it that has not provably left the holder is presumed spent.
    pub write_offs: Marks,
    /// Of what the holder has spent twice, because store and guard were rolled back together.
    pub overdrafts: Marks,
    /// Of [`Account::forfeited`]. Only the migration adds a mark.
    pub forfeits: Marks,
    /// The holder has used this much more than its grants, so it must have received that.
    pub expected_transfers: u64,
    /// The value of `expected_transfers` that a forced write-off has accepted.
    pub waived_transfers: u64,
}

impl system::SystemValue for HolderFacts {}

impl HolderFacts {
    fn iter_marks_mut(&mut self) -> impl Iterator<Item = &mut Marks> {
        [&mut self.spends, &mut self.write_offs, &mut self.overdrafts, &mut self.forfeits].into_iter()
    }

    pub fn merge(mut self, mut other: Self) -> Self {
        for (own, theirs) in self.iter_marks_mut().zip(other.iter_marks_mut()) {
            theirs.0.iter().for_each(|(day, value)| own.insert_mark(*day, *value));
        }
        Self {
            member: self.member.max(other.member),
            expected_transfers: self.expected_transfers.max(other.expected_transfers),
            waived_transfers: self.waived_transfers.max(other.waived_transfers),
            ..self
        }
    }

    /// Collapses the marks that no period from `today` on includes into one floor mark.
    pub fn compact_marks(&mut self, today: Day) {
        for marks in self.iter_marks_mut() {
            let expired = marks.0.range(..today.add_days(-RETAINED_DAY_COUNT)).next_back();
            marks.insert_mark(Day::FLOOR, expired.map_or(0, |(_, value)| *value));
        }
    }

    /// Returns what the holder is charged, by day, if `outflow` is what it has spent, released and transferred.
    pub fn iter_charges(&self, outflow: u64) -> impl Iterator<Item = (Day, u64)> {
        let certain =
            [&self.spends, &self.overdrafts, &self.forfeits].into_iter().flat_map(|marks| marks.iter_amounts(0));
        certain.chain(self.write_offs.iter_amounts(outflow))
    }

    /// Returns the day of the escrow spend of `amount` that left the counter at `spent`. A spend of 0 does not move the
    /// counter, so it has the day of the next one.
    pub fn find_spend_day(&self, spent: u64, amount: u64) -> Option<Day> {
        self.spends.find_day(spent.saturating_add(u64::from(amount == 0)))
    }

    /// Adds what `account` has cached and these facts lack, as on a device whose ledger is ahead of its log.
    pub(super) fn include_account(&mut self, account: &Account) {
        let values = [account.spent, account.write_off_mark, account.charged_overdraft];
        let day = account.last_fact_day.unwrap_or(Day::FLOOR);
        self.iter_marks_mut().zip(values).for_each(|(marks, value)| marks.append_mark(day, value));
    }

    pub(super) fn cache_in_account(&self, account: &mut Account) {
        let all_marks = [&self.spends, &self.write_offs, &self.overdrafts];
        [account.spent, account.write_off_mark, account.charged_overdraft] = all_marks.map(Marks::get_value);
        account.last_fact_day = all_marks.into_iter().filter_map(Marks::get_last_day).max();
    }
}

/// Returns the totals of one budget on `today`, or on the last day of a fact if that is later.
/// `holders` has each holder's facts with its outflow.
pub fn compute_totals(
    today: Day,
    time_zone: &str,
    charges: &[ChargeFact],
    holders: &BTreeMap<HolderId, (&HolderFacts, u64)>,
) -> Result<Totals> {
    let mut totals = Totals::new(today);
    for (day, amount) in holders.values().flat_map(|(facts, outflow)| facts.iter_charges(*outflow)) {
        totals.add_amount(day, amount.into());
    }
    for ChargeFact { spend, funding, credited, .. } in charges {
        let (day, debit) = match *funding {
            Funding::Gate { time_ms } => (Some(Day::find_containing(time_ms, time_zone)?), spend.amount),
            Funding::Share { holder, spent } => {
                (holders.get(&holder).and_then(|(facts, _)| facts.find_spend_day(spent, spend.amount)), 0)
            }
        };
        totals.add_amount(day.unwrap_or(today), i128::from(debit) - i128::from(*credited));
    }
    Ok(totals)
}

fn build_prefix(budget: &str) -> String {
    format!("{FACTS_PREFIX}{budget}\u{1}")
}

pub(super) fn get_facts(view: &mut dyn ItemView, budget: &str, holder: HolderId) -> Result<HolderFacts> {
    Ok(system::read_value(view, &format!("{}{holder}", build_prefix(budget)), HolderFacts::merge)?.unwrap_or_default())
}

pub(super) fn list_facts(view: &mut dyn ItemView, budget: &str) -> Result<BTreeMap<HolderId, HolderFacts>> {
    let (prefix, mut facts) = (build_prefix(budget), BTreeMap::new());
    for item in view.list_items(&prefix, None, usize::MAX)? {
        let holder = u64::from_str_radix(&item.key[prefix.len()..], 16).map(HolderId);
        facts.extend(holder.ok().zip(system::decode_item(&item, HolderFacts::merge)?));
    }
    Ok(facts)
}

/// The new facts of the holder of an account.
pub(super) struct FactsUpdate {
    pub holder: HolderId,
    pub device: DeviceId,
    pub facts: HolderFacts,
}

impl FactsUpdate {
    pub fn store(mut self, transaction: &mut dyn Transaction, budget: &str, today: Day) -> Result<()> {
        if self.facts.member.is_none() {
            self.facts.member = membership::get_device(transaction, self.device)?.map(|record| record.member);
        }
        self.facts.compact_marks(today);
        system::write_value(transaction, &format!("{}{}", build_prefix(budget), self.holder), &self.facts)
    }
}
