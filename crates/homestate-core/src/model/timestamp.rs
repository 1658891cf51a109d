//! A point in time that callers state as text.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Error, Result};

/// Milliseconds since 1970. Its text is RFC 3339 with an offset, such as `2027-03-01T08:00:00Z`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, JsonSchema)]
#[schemars(with = "String", extend("format" = "date-time"))]
pub struct Timestamp(pub i64);

impl FromStr for Timestamp {
    type Err = Error;

    /// Rounds up, so that nothing happens before the stated time.
    fn from_str(text: &str) -> Result<Self> {
        let time: jiff::Timestamp = text.parse().map_err(|error| {
            Error::InvalidInput(format!("{text:?} is not a time with an offset, such as 2027-03-01T08:00:00Z: {error}"))
        })?;
        Ok(Self(time.as_millisecond() + i64::from(time.subsec_nanosecond() % 1_000_000 > 0)))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_millisecond(self.0) {
            Ok(time) => time.fmt(formatter),
            Err(_) => write!(formatter, "{} ms", self.0),
        }
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            i64::deserialize(deserializer).map(Self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_needs_an_offset_and_is_rounded_up() {
        assert_eq!("1970-01-01T01:00:01.0001+01:00".parse(), Ok(Timestamp(1001)));
        assert_eq!(serde_json::to_string(&Timestamp(1001)).unwrap(), r#""1970-01-01T00:00:01.001Z""#);
        assert!(
            ["2027-03-01T08:00:00", "2027-03-01", "tomorrow"].iter().all(|text| text.parse::<Timestamp>().is_err())
        );
    }
}
