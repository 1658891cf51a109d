//! A budget's definition, and its periods in the household's time zone.

use std::{fmt, str::FromStr};

use jiff::{Timestamp, ToSpan, tz::TimeZoneDatabase};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, contract::validate_name};

/// The largest limit or amount. It is exact in a JSON number.
pub const MAX_AMOUNT: u64 = 1_000_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeriodLength {
    Day,
    /// Starts on Monday.
    Week,
    Month,
}

impl fmt::Display for PeriodLength {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for PeriodLength {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::deserialize(serde::de::value::StrDeserializer::<serde::de::value::Error>::new(text))
            .map_err(|error| Error::InvalidInput(format!("invalid period: {error}")))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BudgetDefinition {
    /// Per period, in minor units.
    pub limit: u64,
    /// Three capital letters, as in ISO 4217. It cannot change.
    pub currency: String,
    pub period: PeriodLength,
    /// The cap on the sum of outstanding shares.
    #[serde(default)]
    pub escrow: u64,
}

impl BudgetDefinition {
    pub fn validate(&self) -> Result<()> {
        validate_amount("limit", self.limit)?;
        if self.escrow > self.limit {
            return Err(Error::InvalidInput(format!("escrow {} exceeds the limit {}", self.escrow, self.limit)));
        }
        if self.currency.len() != 3 || !self.currency.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(Error::InvalidInput(format!("currency {:?} is not three capital letters", self.currency)));
        }
        Ok(())
    }
}

/// A half-open interval of the authority's clock. Its start identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Period {
    pub start_ms: i64,
    pub end_ms: i64,
}

impl Period {
    /// Returns the calendar period of `time_zone` that contains `time_ms`.
    pub fn find_containing(time_ms: i64, length: PeriodLength, time_zone: &str) -> Result<Self> {
        let compute = || {
            let zone = TimeZoneDatabase::bundled().get(time_zone)?;
            let date = Timestamp::from_millisecond(time_ms)?.to_zoned(zone.clone()).date();
            let (first_day, span) = match length {
                PeriodLength::Day => (date, 1.day()),
                PeriodLength::Week => (date.checked_sub(date.weekday().to_monday_zero_offset().days())?, 1.week()),
                PeriodLength::Month => (date.first_of_month(), 1.month()),
            };
            let start_ms = first_day.to_zoned(zone.clone())?.timestamp().as_millisecond();
            let end_ms = first_day.checked_add(span)?.to_zoned(zone)?.timestamp().as_millisecond();
            // A transition that sets the clock back across midnight repeats the end of the period.
            Ok(Self { start_ms, end_ms: if end_ms > time_ms { end_ms } else { time_ms + 3_600_000 } })
        };
        compute().map_err(|error: jiff::Error| {
            Error::InvalidInput(format!("no {length} of time zone {time_zone:?} contains {time_ms} ms: {error}"))
        })
    }
}

pub(crate) fn validate_amount(field: &str, amount: u64) -> Result<()> {
    if amount > MAX_AMOUNT {
        return Err(Error::InvalidInput(format!("{field} is {amount}; the limit is {MAX_AMOUNT}")));
    }
    Ok(())
}

pub(crate) fn validate_budget_name(name: &str) -> Result<()> {
    validate_name("a budget name", name)
}
