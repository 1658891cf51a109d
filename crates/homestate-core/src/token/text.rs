//! The text form of a token: its format version, and a `postcard` document with a checksum in Base64.
//!
//! A token of version 1 is written as it was read, because an action's content hash covers its text.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Coverage, Read, ReadPoint, ReadToken};
use crate::{Error, Result, limits};

const VERSION_1_PREFIX: &str = "r1";
const VERSION_2_PREFIX: &str = "r2";
/// A listing formats a token for each item, and this size needs no reallocation.
const TYPICAL_DOCUMENT_BYTES: usize = 128;
/// In the order of their codes. Version 1 stored only the conflict flag, which is the code's lowest bit.
impl Coverage {
    /// By discriminant.
    pub(crate) const ALL: [Self; 3] = [Self::AllItems, Self::Conflicts, Self::NoItems];
}

impl Serialize for Read {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.selector, (self.coverage as u8) << 1 | u8::from(self.is_flagged)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Read {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (selector, flags): (_, u8) = Deserialize::deserialize(deserializer)?;
        let coverage =
            Coverage::ALL.get(usize::from(flags >> 1)).ok_or_else(|| de::Error::custom("unknown coverage"))?;
        Ok(Self { selector, is_flagged: flags & 1 == 1, coverage: *coverage })
    }
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { read, point: ReadPoint { origin, knowledge, journal_range }, last_page_point } = self;
        let buffer = Vec::with_capacity(TYPICAL_DOCUMENT_BYTES);
        let (prefix, document) = match origin {
            None => (VERSION_1_PREFIX, postcard::to_extend(&(read, knowledge), buffer)),
            Some(origin) => (VERSION_2_PREFIX, postcard::to_extend(&(origin, read, knowledge, journal_range), buffer)),
        };
        let mut bytes = document.map_err(|_| fmt::Error)?;
        if let Some(point) = last_page_point {
            bytes = postcard::to_extend(&(&point.knowledge, point.journal_range), bytes).map_err(|_| fmt::Error)?;
        }
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        write!(formatter, "{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

fn decode_token(text: &str) -> Option<ReadToken> {
    let (prefix, encoded) = text.trim().split_at_checked(VERSION_2_PREFIX.len())?;
    let bytes = URL_SAFE_NO_PAD.decode(encoded).ok()?;
    let (document, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(document) == u32::from_le_bytes(*checksum)).then_some(())?;
    let ((origin, read, knowledge, journal_range), rest) = match prefix {
        VERSION_1_PREFIX => (decode_exactly(document).map(|(read, knowledge)| (None, read, knowledge, None))?, &[][..]),
        VERSION_2_PREFIX => {
            let ((origin, read, knowledge, range), rest) = postcard::take_from_bytes(document).ok()?;
            ((Some(origin), read, knowledge, range), rest)
        }
        _ => return None,
    };
    let build_point = |(knowledge, journal_range)| ReadPoint { origin, knowledge, journal_range };
    let last_page_point = if rest.is_empty() { None } else { Some(Box::new(build_point(decode_exactly(rest)?))) };
    Some(ReadToken { read, point: build_point((knowledge, journal_range)), last_page_point })
}

fn decode_exactly<T: de::DeserializeOwned>(document: &[u8]) -> Option<T> {
    postcard::take_from_bytes(document).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

impl FromStr for ReadToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let token = decode_token(text).ok_or_else(|| {
            Error::InvalidInput(format!(
                "read token {:?} is damaged; pass the token of a get or list unchanged",
                text.chars().take(40).collect::<String>()
            ))
        })?;
        limits::validate_stored_prefix(token.read.get_name())?;
        Ok(token)
    }
}

impl Serialize for ReadToken {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ReadToken {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
