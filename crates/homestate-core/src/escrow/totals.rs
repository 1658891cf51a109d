//! The sums of dated amounts over a day, its week and its month.

use serde::{Deserialize, Serialize};

use super::{Day, PeriodLength};

/// The net charges of the day, the week and the month that contain `day`. The order of the additions does not matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Totals {
    /// No added amount has a later one.
    day: Day,
    /// In the order of [`PeriodLength::ALL`].
    amounts: [i128; 3],
}

impl Totals {
    pub fn new(day: Day) -> Self {
        Self { day, amounts: [0; 3] }
    }

    pub(super) fn from_amounts(day: Day, get_amount: impl FnMut(PeriodLength) -> i128) -> Self {
        Self { day, amounts: PeriodLength::ALL.map(get_amount) }
    }

    pub fn get_day(&self) -> Day {
        self.day
    }

    pub fn get_amount(&self, length: PeriodLength) -> i128 {
        self.amounts[length as usize]
    }

    pub(super) fn is_zero(&self) -> bool {
        self.amounts == [0; 3]
    }

    /// Does nothing unless `day` is later.
    pub(super) fn advance_to(&mut self, day: Day) {
        if day > self.day {
            let is_continued = |length| day.get_period_start(length) <= self.day;
            *self = Self::from_amounts(day, |length| if is_continued(length) { self.get_amount(length) } else { 0 });
        }
    }

    /// `amount` is negative for a credit.
    pub fn add_amount(&mut self, day: Day, amount: i128) {
        self.advance_to(day);
        for (length, total) in PeriodLength::ALL.into_iter().zip(&mut self.amounts) {
            if day == self.day || day >= self.day.get_period_start(length) {
                *total = total.saturating_add(amount);
            }
        }
    }

    /// Applies `combine` to the two amounts of each period that contains the later day.
    pub(super) fn combine(mut self, mut other: Self, combine: impl Fn(i128, i128) -> i128) -> Self {
        self.advance_to(other.day);
        other.advance_to(self.day);
        Self::from_amounts(self.day, |length| combine(self.get_amount(length), other.get_amount(length)))
    }
}
