//! Days and periods in the household's time zone.

use jiff::{
    SignedDuration, Timestamp, ToSpan,
    civil::{Date, date},
    tz::{TimeZone, TimeZoneDatabase},
};
use serde::{Deserialize, Serialize};

use super::PeriodLength;
use crate::{Error, Result};

const EPOCH: Date = date(1970, 1, 1);
/// The earliest and the latest time that has a day: the years 1900 and 9000.
const TIME_RANGE_MS: (i64, i64) = (-2_208_988_800_000, 221_845_392_000_000);

/// A calendar day in the household's time zone, counted from 1970-01-01.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(pub i32);

fn find_time_zone(name: &str) -> Result<TimeZone> {
    TimeZoneDatabase::bundled().get(name).map_err(|error| Error::InvalidInput(format!("time zone {name:?}: {error}")))
}

impl Day {
    /// Precedes every period.
    pub const FLOOR: Self = Self(i32::MIN);

    pub fn find_containing(time_ms: i64, time_zone: &str) -> Result<Self> {
        let time = Timestamp::from_millisecond(time_ms.clamp(TIME_RANGE_MS.0, TIME_RANGE_MS.1));
        let date = time.expect("the time is in range").to_zoned(find_time_zone(time_zone)?).date();
        Ok(Self((date.duration_since(EPOCH).as_hours() / 24) as i32))
    }

    pub fn add_days(self, day_count: i32) -> Self {
        Self(self.0.saturating_add(day_count))
    }

    fn to_date(self) -> Date {
        EPOCH.saturating_add(SignedDuration::from_hours(i64::from(self.0) * 24))
    }

    /// Returns the first day of the period of `length` that contains this day.
    pub fn get_period_start(self, length: PeriodLength) -> Self {
        self.add_days(match length {
            PeriodLength::Day => 0,
            PeriodLength::Week => -i32::from(self.to_date().weekday().to_monday_zero_offset()),
            PeriodLength::Month => 1 - i32::from(self.to_date().day()),
        })
    }

    /// Returns the period of `length` that contains this day.
    pub fn find_period(self, length: PeriodLength, time_zone: &str) -> Result<Period> {
        let (zone, first_date) = (find_time_zone(time_zone)?, self.get_period_start(length).to_date());
        let span = match length {
            PeriodLength::Day => 1.day(),
            PeriodLength::Week => 1.week(),
            PeriodLength::Month => 1.month(),
        };
        let find_start_ms = |date: Date| match date.to_zoned(zone.clone()) {
            Ok(start) => Ok(start.timestamp().as_millisecond()),
            Err(error) => Err(Error::InvalidInput(format!("{date} has no start in time zone {time_zone:?}: {error}"))),
        };
        Ok(Period { start_ms: find_start_ms(first_date)?, end_ms: find_start_ms(first_date.saturating_add(span))? })
    }
}

/// A half-open interval of the authority's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Period {
    pub start_ms: i64,
    pub end_ms: i64,
}

impl Period {
    /// Returns the calendar period of `time_zone` that contains `time_ms`.
    pub fn find_containing(time_ms: i64, length: PeriodLength, time_zone: &str) -> Result<Self> {
        let period = Day::find_containing(time_ms, time_zone)?.find_period(length, time_zone)?;
        // A transition that sets the clock back across midnight repeats the end of the period.
        Ok(if period.end_ms > time_ms { period } else { Self { end_ms: time_ms.saturating_add(3_600_000), ..period } })
    }
}
