//! The caller's JSON, which the store passes through as text.

use std::str::FromStr;

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Value, value::RawValue};

use crate::{Error, Result};

/// A JSON document as its author wrote it, but on one line: numbers, escapes and the order of keys are kept.
///
/// It is nested JSON in JSON, and a string in binary formats. A detour through [`Value`] rounds its numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JsonText(String);

impl JsonText {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the item value that this JSON stands for: a string's content, `None` for `null`, or else the text.
    pub fn into_item_value(self) -> Result<Option<Bytes>> {
        Ok(match self.0.as_str() {
            "null" => None,
            text if text.starts_with('"') => Some(parse_json::<String>(text)?.into()),
            _ => Some(self.0.into()),
        })
    }

    /// Returns the form that content hashes cover: no spaces, sorted keys, and numbers rounded to 64 bits.
    pub(crate) fn normalize(&self) -> Result<Self> {
        parse_json::<Value>(&self.0).map(Self::from)
    }
}

pub(crate) fn parse_json<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| Error::InvalidInput(format!("invalid JSON: {error}")))
}

impl FromStr for JsonText {
    type Err = Error;

    /// Rejects what a reader might not parse: nesting beyond 127 levels, a lone surrogate, or a number above 1.8e308.
    fn from_str(text: &str) -> Result<Self> {
        parse_json::<Value>(text)?;
        // JSON has line breaks only between tokens, and they would split a message of a line-based protocol.
        Ok(Self(text.trim().replace(['\n', '\r'], "")))
    }
}

impl From<Value> for JsonText {
    fn from(mut value: Value) -> Self {
        value.sort_all_objects();
        Self(value.to_string())
    }
}

impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serde_json::from_str::<&RawValue>(&self.0).map_err(ser::Error::custom)?.serialize(serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for JsonText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Box::<RawValue>::deserialize(deserializer)?.get().parse().map_err(de::Error::custom)
        } else {
            String::deserialize(deserializer).map(Self)
        }
    }
}

/// A put or delete that applies atomically with a commit or an outcome report.
#[derive(Clone, Debug, PartialEq, Eq, Hash, JsonSchema)]
#[schemars(with = "JsonWrite")]
pub struct ActionWrite {
    pub key: String,
    /// `None` deletes.
    pub value: Option<Bytes>,
}

/// A put or delete. It has exactly one of `value` and `value_base64`.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "ActionWrite")]
struct JsonWrite {
    key: String,
    /// A string is stored as its content, `null` deletes, and any other JSON is stored as its text.
    #[serde(default, deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    value: Option<JsonText>,
    /// A value that is not UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
}

/// Distinguishes `null` from a missing field, so that an omitted `value` deletes nothing.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<JsonText>, D::Error> {
    JsonText::deserialize(deserializer).map(Some)
}

impl Serialize for ActionWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return (&self.key, &self.value).serialize(serializer);
        }
        let (value, value_base64) = match self.value.as_deref().map(str::from_utf8).transpose() {
            Ok(text) => (Some(Value::from(text).into()), None),
            Err(_) => (None, self.value.as_ref().map(|bytes| STANDARD.encode(bytes))),
        };
        JsonWrite { key: self.key.clone(), value, value_base64 }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ActionWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(|(key, value)| Self { key, value });
        }
        let JsonWrite { key, value, value_base64 } = JsonWrite::deserialize(deserializer)?;
        let value = match (value, value_base64) {
            (Some(text), None) => text.into_item_value().map_err(de::Error::custom)?,
            (None, Some(encoded)) => {
                let build_error = |error| de::Error::custom(format!("invalid value_base64: {error}"));
                Some(STANDARD.decode(encoded).map_err(build_error)?.into())
            }
            (None, None) => return Err(de::Error::missing_field("value")),
            (Some(_), Some(_)) => return Err(de::Error::custom("a write has both value and value_base64")),
        };
        Ok(Self { key, value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_unchanged_through_json_and_postcard() {
        let nested = format!("{}{}", "[".repeat(125), "]".repeat(125));
        for text in ["94.95886283158103", "18446744073709551617", r#"{"b": 1.50, "a": "\u00e9"}"#, &nested] {
            let document = format!("[[[[[{text}]]]]]");
            let parsed: [[[[[JsonText; 1]; 1]; 1]; 1]; 1] = serde_json::from_str(&document).unwrap();
            let stored = postcard::to_stdvec(&parsed).unwrap();
            let loaded: [[[[[JsonText; 1]; 1]; 1]; 1]; 1] = postcard::from_bytes(&stored).unwrap();
            assert_eq!(serde_json::to_string(&loaded).unwrap(), document);
        }
        assert_eq!("{\r\n \"a\": \"\\n\"\n}\n".parse::<JsonText>().unwrap().as_str(), r#"{ "a": "\n"}"#);
        for invalid in [r#""\ud83d""#, "{", &format!("{}{}", "[".repeat(128), "]".repeat(128))] {
            assert!(invalid.parse::<JsonText>().is_err(), "{invalid}");
        }
    }

    #[test]
    fn write_value_is_a_string_content_or_json_text() {
        let parse = |fields: &str| serde_json::from_str::<ActionWrite>(&format!(r#"{{"key": "k"{fields}}}"#));
        for (fields, expected) in [
            (r#", "value": [7, 30]"#, Some(&b"[7, 30]"[..])),
            (r#", "value": 18446744073709551617"#, Some(b"18446744073709551617")),
            (r#", "value": "[7]\n""#, Some(b"[7]\n")),
            (r#", "value_base64": "/w==""#, Some(&[255])),
            (r#", "value": null"#, None),
        ] {
            let write = parse(fields).unwrap();
            assert_eq!(write.value.as_deref(), expected);
            assert_eq!(serde_json::from_str::<ActionWrite>(&serde_json::to_string(&write).unwrap()).unwrap(), write);
            assert_eq!(postcard::from_bytes::<ActionWrite>(&postcard::to_stdvec(&write).unwrap()).unwrap(), write);
        }
        for fields in ["", r#", "value": "a", "value_base64": "/w==""#, r#", "value": "\ud83d""#] {
            assert!(parse(fields).is_err(), "{fields}");
        }
    }
}
